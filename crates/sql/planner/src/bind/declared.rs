//! What an expression keeps of how its inputs were declared: a modifier such as `(5, 2)`, and a domain.
//!
//! No value carries either. They show in the description of a result, in `pg_typeof`, and in the columns of a table
//! or a view that is made from a query. Collations have their own rules, in [`super::collation`].

use catalog::Oid;
use types::NO_MODIFIER;

use super::Binder;
use crate::plan::OutputColumn;
use crate::plan::expression::{Expr, Op, Slot};

impl Binder<'_> {
    pub(super) fn modifier(&self, expr: &Expr) -> i32 {
        governor::work(1);
        match &expr.op {
            Op::Slot(slot) => self.slots[*slot].modifier,
            Op::Cast(cast) => cast.modifier,
            Op::Domain(_) | Op::Collate(_) | Op::Subscript | Op::Slice => self.modifier(&expr.arguments[0]),
            Op::Subquery(subquery) if subquery.output.ty == expr.ty => self.modifier(&subquery.output),
            Op::Field(_) => self.selected_field(expr).map_or(NO_MODIFIER, |field| field.modifier),
            Op::Let if is_null_if(expr) => self.modifier(&expr.arguments[0]),
            Op::Array => self.common_modifier(&expr.arguments),
            _ => self.common_modifier(branches(expr)),
        }
    }

    fn common_modifier<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> i32 {
        common(values.into_iter().map(|value| self.modifier(value))).unwrap_or(NO_MODIFIER)
    }

    /// The domain that an expression would have as its type in PostgreSQL.
    pub(super) fn domain_of(&self, expr: &Expr) -> Option<Oid> {
        governor::work(1);
        let domain = match &expr.op {
            Op::Slot(slot) => self.slots[*slot].domain,
            Op::Domain(test) => Some(test.oid),
            Op::Collate(_) => self.domain_of(&expr.arguments[0]),
            Op::Subquery(subquery) => self.domain_of(&subquery.output),
            Op::Field(_) => self.selected_field(expr)?.domain,
            Op::Parameter(place) => self.scope?.declaration(self.references[*place]).domain,
            _ => self.common_domain(branches(expr)),
        };
        domain.filter(|&oid| self.catalog.user_type(oid).is_some_and(|domain| domain.ty() == expr.ty))
    }

    /// Whether it has neither a modifier nor a domain.
    pub(super) fn is_undeclared(&self, expr: &Expr) -> bool {
        self.modifier(expr) == NO_MODIFIER && self.domain_of(expr).is_none()
    }

    pub(super) fn common_domain<'e>(&self, values: impl IntoIterator<Item = &'e Expr>) -> Option<Oid> {
        common(values.into_iter().map(|value| self.domain_of(value))).flatten()
    }

    /// Gives a slot the modifier, domain and collation that are common to the values that it will hold.
    pub(super) fn declare_like(&mut self, slot: Slot, values: &[&Expr]) -> types::Result<()> {
        self.slots[slot].modifier = self.common_modifier(values.iter().copied());
        self.slots[slot].domain = self.common_domain(values.iter().copied());
        self.slots[slot].shapes = self.shapes(values.iter().copied());
        self.derive_slot(slot, values.iter().copied())
    }

    /// Gives a slot the modifier, domain and collation of a column.
    pub(super) fn declare_as(&mut self, slot: Slot, column: &OutputColumn) {
        let slot = &mut self.slots[slot];
        (slot.modifier, slot.domain) = (column.modifier, column.domain);
        slot.collation = super::collation::Derived::of_column(column.collation);
    }

    /// For an [`Op::Field`], how the field was declared, if the shape of its record is known.
    pub(super) fn selected_field(&self, expr: &Expr) -> Option<OutputColumn> {
        let Op::Field(place) = expr.op else { return None };
        let mut record = &expr.arguments[0];
        while let Op::Subquery(subquery) = &record.op {
            record = &subquery.output;
        }
        if let (Op::Record(_), None) = (&record.op, record.ty.composite_id()) {
            let value = record.arguments[place].clone();
            return Some(self.describe(&super::Output { name: Default::default(), value }));
        }
        self.declared_fields(record)?.get(place).cloned()
    }

    /// The fields of a value of a composite type, of a routine's result or of a routine's variable.
    pub(super) fn declared_fields(&self, record: &Expr) -> Option<std::rc::Rc<[OutputColumn]>> {
        match (&record.op, record.ty.element_or_self().composite_id()) {
            (_, Some(oid)) => super::row_type(self.catalog.get(oid)?),
            (Op::Routine(callee), _) => callee.columns.clone(),
            (Op::Parameter(place), _) => {
                let reference = *self.references.get(*place).filter(|it| it.field.is_none())?;
                self.scope?.variables[reference.variable].fields.clone()
            }
            _ => None,
        }
    }
}

/// Whether an [`Op::Let`] is a NULLIF, whose subject is also its last branch. That of a CASE is only compared.
pub(super) fn is_null_if(expr: &Expr) -> bool {
    expr.arguments[1].arguments.last().is_some_and(|last| last.op == Op::Operand)
}

/// The values among which CASE, COALESCE, GREATEST or LEAST chooses. Any other expression has none.
pub(super) fn branches(expr: &Expr) -> impl Iterator<Item = &Expr> {
    let expr = if matches!(expr.op, Op::Let) { &expr.arguments[1] } else { expr };
    let is_branch = move |(place, _): &(usize, &Expr)| match expr.op {
        Op::Case => place % 2 == 1 || place + 1 == expr.arguments.len(),
        _ => matches!(expr.op, Op::Coalesce | Op::Extreme(_) | Op::CollatedExtreme { .. }),
    };
    expr.arguments.iter().enumerate().filter(is_branch).map(|(_, branch)| branch)
}

/// The value of all the items, if there are any and they are equal.
pub(super) fn common<T: PartialEq>(mut items: impl Iterator<Item = T>) -> Option<T> {
    items.next().filter(|first| items.all(|item| item == *first))
}
