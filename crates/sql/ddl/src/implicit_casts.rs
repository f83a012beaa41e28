//! Writes down the casts that a table's expressions only imply, before one of their columns gets another type.
//!
//! PostgreSQL stores those casts, so there `price / 2` stays a division of numerics when `price` becomes an integer.
//!
//! Invariant: over the old columns, each expression computes just what it did.

use catalog::{Object, Sql, Table};
use context::stale::compute_alike;
use introspection::CatalogView;
use parser::{Syntax, ast, expression_text, node, parse_expression, required};
use types::{Cast, Coercion, Result, Type};

use crate::Editor;

/// The types to which PostgreSQL casts an operand where we do. Between the others it has operators of their own.
const TARGETS: [Type; 3] = [Type::NUMERIC, Type::FLOAT8, Type::TEXT];

impl Editor<'_> {
    /// For the drafts with these `numbers` among a table's SQL.
    pub(super) fn spell_out_casts(&self, table: &mut Table, numbers: &[usize]) -> Result<()> {
        for &number in numbers {
            let text = table.sql_mut()[number].text.clone();
            if let Some(text) = self.with_cast_operands(table, &text)? {
                *table.sql_mut()[number] = Sql::redraft(&text);
            }
        }
        self.cast_strings(table, numbers)
    }

    /// A cast is implied if to write it changes nothing. `None` if there is no such cast.
    fn with_cast_operands(&self, table: &Table, text: &str) -> Result<Option<String>> {
        let bind = |syntax: &Syntax| {
            self.binder().over_table(table).row_expression("expression", &node(syntax.clone())).ok()
        };
        let (mut whole, mut has_changed) = (required(&parse_expression(text)?.node)?.clone(), false);
        let Some(meant) = bind(&whole).map(|it| [it]) else { return Ok(None) };
        let mut types = Vec::new();
        parser::walk(&mut whole, &mut |part| types.push(bind(part).map_or(Type::UNKNOWN, |it| it.ty)));
        // From the last, so that a new cast does not renumber the parts that are yet to come.
        for (number, from) in types.into_iter().enumerate().rev().filter(|it| it.1 != Type::UNKNOWN) {
            let may_be_implied = |&to: &Type| {
                from != to
                    && Cast::find(from, to, Coercion::Implicit).is_some()
                    && meant[0].any(&mut |it| it.ty == to)
            };
            for to in TARGETS.into_iter().filter(may_be_implied) {
                let trial = with_cast(whole.clone(), number, to)?;
                if bind(&trial).is_some_and(|bound| compute_alike(&meant, &[bound], &|_, _| false)) {
                    (whole, has_changed) = (trial, true);
                    break;
                }
            }
        }
        has_changed.then(|| expression_text(&node(whole))).transpose()
    }

    /// Has the strings in the drafts with these `numbers` among a table's SQL say which types they have now.
    fn cast_strings(&self, table: &mut Table, numbers: &[usize]) -> Result<()> {
        let (object, resolver, names) =
            (Object::from(table.clone()), self.resolver()?, CatalogView::of(self.context));
        let (drafts, mut edited) = (object.sql(), table.sql_mut());
        for &number in numbers {
            let (holder, draft) = drafts[number];
            // One that cannot be bound has no meaning to keep, and is judged when it is resolved.
            if let Ok(text) = resolver.with_casts(&object, holder, draft, |ty| names.name_for_cast(ty)) {
                *edited[number] = Sql::redraft(&text);
            }
        }
        Ok(())
    }
}

/// Casts the part of `whole` that a walk meets after `number` others.
fn with_cast(mut whole: Syntax, number: usize, to: Type) -> Result<Syntax> {
    let model = parse_expression(&format!("NULL::{to}"))?;
    let (model, mut met) = (parser::unpack!(&model, TypeCast)?, 0..);
    parser::walk(&mut whole, &mut |part| {
        if met.next() == Some(number) {
            let arg = Some(Box::new(node(part.clone())));
            *part = Syntax::TypeCast(Box::new(ast::TypeCast { arg, ..ast::TypeCast::clone(model) }));
        }
    });
    Ok(whole)
}
