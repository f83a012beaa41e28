//! Adding exclusion constraints.

use catalog::{Deferral, Exclusion, Index, IndexKind, IndexMethod, Table};
use introspection::expression_label;
use parser::{ast, malformed, refuse, strings, unpack};
use types::{Error, Result, code};

use super::Editor;
use super::constraint::{index_key, index_method, places};
use super::options::with_parameters;
use super::text::draft;

impl Editor<'_> {
    pub(super) fn add_exclusion(&mut self, table: &mut Table, constraint: &ast::Constraint) -> Result<()> {
        let method = index_method(&constraint.access_method)?;
        refuse([(
            matches!(method, IndexMethod::Gin | IndexMethod::Brin),
            "an exclusion constraint with this access method",
        )])?;
        let (mut parts, mut labels) = (Vec::new(), Vec::new());
        for (written_at, pair) in constraint.exclusions.iter().enumerate() {
            let [element, operator] = &unpack!(pair, List)?.items[..] else { return Err(malformed()) };
            let (element, operator) = (
                unpack!(element, IndexElem)?,
                strings(&unpack!(operator, List)?.items)?.pop().unwrap_or_default(),
            );
            let key = index_key(self, table, method, element, true)?;
            check_operator(operator, method)?;
            parts.push((written_at, key, operator.to_owned()));
            labels.push(element.expr.as_deref().map_or(&*element.name, expression_label));
        }
        parts.sort_by_key(|part| part.2 != "=");
        let mut declared_order = Vec::from_iter(0..parts.len());
        declared_order.sort_by_key(|&place| parts[place].0);
        let (keys, operators) = parts.into_iter().map(|(_, key, operator)| (key, operator)).unzip();
        let deferral = Deferral::new(constraint.deferrable, constraint.initdeferred);

        labels.extend(strings(&constraint.including)?);
        let name = match constraint.conname.as_str() {
            "" => self.invent_name(table, &labels, "excl"),
            given => given.to_owned(),
        };
        self.is_free(table.schema, &name, false)?;
        let index = Index {
            method,
            included: places(table, &constraint.including)?,
            predicate: constraint.where_clause.as_deref().map(draft).transpose()?,
            options: with_parameters(&constraint.options, Some(method))?,
            exclusion: Some(Box::new(Exclusion { operators, declared_order, deferral })),
            ..self.new_index(name, IndexKind::Exclusion, keys)
        };
        self.add_index(table, index);
        Ok(())
    }
}

fn check_operator(operator: &str, method: IndexMethod) -> Result<()> {
    let why = match (operator, method) {
        ("=", _) | ("<>" | "&&" | "-|-", IndexMethod::Gist) => return Ok(()),
        ("<>" | "&&" | "-|-", _) => "is not a member of the index's operator family",
        _ => "is not commutative",
    };
    Err(Error::new(code::WRONG_OBJECT_TYPE, format!("operator {operator} {why}")))
}
