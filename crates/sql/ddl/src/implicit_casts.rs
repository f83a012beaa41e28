//! Writes down the casts that a table's expressions only imply, before one of their columns gets another type.
//!
//! PostgreSQL stores those casts, so there `price / 2` stays a division of numerics when `price` becomes an integer.
//!
//! Invariant: over the old columns, each expression computes just what it did.

use catalog::{Object, Sql, Table};
use context::stale::compute_alike;
use introspection::CatalogView;
use parser::{Syntax, ast, expression_text, node, parse_expression, required, unpack};
use planner::expression::Expr;
use types::{Cast, Coercion, Result, Type};

use crate::Editor;

/// The types to which PostgreSQL casts an operand where we do. Between the others it has operators of their own.
const TARGETS: [Type; 3] = [Type::NUMERIC, Type::FLOAT8, Type::TEXT];

/// A part of an expression. Parts are numbered in the order of a walk.
struct Part {
    /// The lowest number within it.
    first: usize,
    group: Group,
}

/// Like items of a list get the same cast, so one trial serves them all.
#[derive(Clone, Copy, PartialEq)]
struct Group {
    /// The number of the list, or of a part that is in none.
    list: usize,
    ty: Type,
    is_constant: bool,
}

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

    fn bound_over(&self, table: &Table, syntax: &Syntax) -> Option<Expr> {
        self.binder().over_table(table).row_expression("expression", &node(syntax.clone())).ok()
    }

    /// A cast is implied if to write it changes nothing in the nearest condition around it, or else in the whole.
    /// `None` if there is no such cast.
    fn with_cast_operands(&self, table: &Table, text: &str) -> Result<Option<String>> {
        let mut whole = required(&parse_expression(text)?.node)?.clone();
        if self.bound_over(table, &whole).is_none() {
            return Ok(None);
        }
        let targets = TARGETS.into_iter().map(|to| Ok((to, cast_to(&to.to_string())?)));
        let (targets, last) = (targets.collect::<Result<Vec<_>>>()?, count_parts(&mut whole) - 1);
        let (mut parts, mut untried, mut casts) = (Vec::<Part>::new(), Vec::new(), Vec::new());
        parser::walk(&mut whole, &mut |syntax| {
            let (number, bound) = (parts.len(), self.bound_over(table, syntax));
            let (first, ty) =
                (number + 1 - count_parts(syntax), bound.as_ref().map_or(Type::UNKNOWN, |it| it.ty));
            let mut end = number;
            while end > first && matches!(syntax, Syntax::List(_) | Syntax::AArrayExpr(_)) {
                parts[end - 1].group.list = number;
                end = parts[end - 1].first;
            }
            let is_constant = bound.as_ref().is_some_and(is_constant);
            parts.push(Part { first, group: Group { list: number, ty, is_constant } });
            casts.push(None);
            let Some(meant) = bound.filter(|_| ty == Type::BOOL || number == last).map(|it| [it]) else {
                return untried.extend((ty != Type::UNKNOWN).then_some(number));
            };
            let mut operands = untried.split_off(untried.partition_point(|&it| it < first));
            while let Some(group) = operands.last().map(|&it| parts[it].group) {
                let members = Vec::from_iter(operands.extract_if(.., |it| parts[*it].group == group));
                let may_be_implied = |to: Type| {
                    group.ty != to
                        && Cast::find(group.ty, to, Coercion::Implicit).is_some()
                        && meant[0].any(&mut |it| it.ty == to)
                };
                for (_, cast) in targets.iter().filter(|it| may_be_implied(it.0)) {
                    members.iter().for_each(|&it| casts[it] = Some(cast));
                    let trial = self.bound_over(table, &with_casts(syntax.clone(), &casts[first..]));
                    if trial.is_some_and(|bound| compute_alike(&meant, &[bound], &|_, _| false)) {
                        break;
                    }
                    members.iter().for_each(|&it| casts[it] = None);
                }
            }
        });
        casts
            .iter()
            .any(Option::is_some)
            .then(|| expression_text(&node(with_casts(whole, &casts))))
            .transpose()
    }

    /// Writes the `IN` lists of strings in these drafts as arrays, as PostgreSQL stores them. A list would take the new
    /// type of what it is compared with, and with it another rule for trailing spaces.
    pub(super) fn fix_types_of_lists(&self, table: &mut Table, numbers: &[usize]) -> Result<()> {
        for &number in numbers {
            let mut whole = required(&parse_expression(&table.sql_mut()[number].text)?.node)?.clone();
            let (is_over_table, mut has_changed) = (self.bound_over(table, &whole).is_some(), Ok(false));
            parser::walk(&mut whole, &mut |part| match self.list_as_array(table, part, is_over_table) {
                Ok(Some(new)) if has_changed.is_ok() => (*part, has_changed) = (new, Ok(true)),
                Ok(_) => {}
                Err(error) => has_changed = Err(error),
            });
            if has_changed? {
                *table.sql_mut()[number] = Sql::redraft(&expression_text(&node(whole))?);
            }
        }
        Ok(())
    }

    /// Unless the expression `is_over_table` alone, only the casts of the strings tell the list's type.
    fn list_as_array(&self, table: &Table, part: &Syntax, is_over_table: bool) -> Result<Option<Syntax>> {
        use ast::{AExprKind::*, BoolExprType::*};
        let test = match part {
            Syntax::AExpr(test) if test.kind() == AexprIn => test,
            _ => return Ok(None),
        };
        let bound = |it: &ast::Node| self.bound_over(table, it.node.as_ref()?);
        let mut types =
            Vec::from_iter(bound(required(&test.lexpr)?).filter(|_| is_over_table).map(|it| it.ty));
        let (mut constants, mut items) = (Vec::new(), Vec::new());
        for item in &unpack!(required(&test.rexpr)?, List)?.items {
            if let Some(value) = bound(item).filter(is_constant) {
                types.push(value.ty);
                constants.push(item.clone());
            } else {
                items.push(item.clone());
            }
        }
        types.retain(|&ty| ty != Type::UNKNOWN);
        // Each of these converts to the others, so the first is the type of all.
        let are_strings = types.iter().all(|&ty| matches!(ty, Type::TEXT | Type::VARCHAR | Type::BPCHAR));
        let Some(&ty) = types.first().filter(|_| are_strings && constants.len() > 1) else { return Ok(None) };
        let cast = cast_to(&format!("{}[]", CatalogView::of(self.context).name_for_cast(ty)))?;
        let array = Syntax::AArrayExpr(ast::AArrayExpr { elements: constants, ..Default::default() });
        let is_in = unpack!(test.name.first().ok_or_else(parser::malformed)?, String)?.sval == "=";
        let (kind, joint) = if is_in { (AexprOpAny, OrExpr) } else { (AexprOpAll, AndExpr) };
        let compared = |kind: ast::AExprKind, right| {
            let rexpr = Some(Box::new(node(right)));
            Syntax::AExpr(Box::new(ast::AExpr { kind: kind.into(), rexpr, ..ast::AExpr::clone(test) }))
        };
        let listed = compared(kind, with_cast(array, &cast));
        if items.is_empty() {
            return Ok(Some(listed));
        }
        let args = vec![node(listed), node(compared(AexprIn, Syntax::List(ast::List { items })))];
        Ok(Some(Syntax::BoolExpr(Box::new(ast::BoolExpr {
            boolop: joint.into(),
            args,
            ..Default::default()
        }))))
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

fn is_constant(value: &Expr) -> bool {
    !value.reads(|_| true)
}

fn count_parts(whole: &mut Syntax) -> usize {
    let mut count = 0;
    parser::walk(whole, &mut |_| count += 1);
    count
}

fn cast_to(name: &str) -> Result<ast::TypeCast> {
    let model = parse_expression(&format!("NULL::{name}"))?;
    Ok(ast::TypeCast::clone(unpack!(&model, TypeCast)?))
}

fn with_cast(part: Syntax, cast: &ast::TypeCast) -> Syntax {
    Syntax::TypeCast(Box::new(ast::TypeCast { arg: Some(Box::new(node(part))), ..cast.clone() }))
}

/// `casts` has an item for each part of `whole`, in the order of a walk.
fn with_casts(mut whole: Syntax, casts: &[Option<&ast::TypeCast>]) -> Syntax {
    let mut casts = casts.iter();
    parser::walk(&mut whole, &mut |part| {
        if let Some(Some(cast)) = casts.next() {
            *part = with_cast(part.clone(), cast);
        }
    });
    whole
}
