//! Two `tsquery` values that differ only in weights or prefixes are equal, although their bytes are not. So whatever
//! sorts or groups them goes by a [sort key](Op::SortKey), which has no such marks.

use catalog::Rules;
use types::{Collation, Function, Result, Type};

use super::Binder;
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{AggregateCall, Node, Plan};

impl Binder<'_> {
    pub(super) fn ignores_marks_of(&self, ty: Type) -> bool {
        ty.element_or_self() == Type::TSQUERY && self.rules() != Rules::OfVersion8
    }

    /// What stands for a `value` of any type where equal ones are to meet.
    pub(super) fn unmarked(&self, value: Expr) -> Expr {
        match value.ty {
            ty if self.ignores_marks_of(ty) => Expr::new(Op::SortKey(Collation::C), vec![value], ty),
            _ => value,
        }
    }

    /// Replaces those of the `keys` of some `rows` that hold queries. Each such key must be among the `typed` slots.
    pub(super) fn unmark_keys(&mut self, rows: Plan, keys: &mut [Slot], typed: &[(Slot, Type)]) -> Plan {
        let mut projected = Vec::new();
        for (slot, ty) in self.queries_among(typed) {
            let unmarked = self.new_slot("key");
            keys.iter_mut().filter(|key| **key == slot).for_each(|key| *key = unmarked);
            projected.push((unmarked, self.unmarked(Expr::slot(slot, ty))));
        }
        rows.project(projected)
    }

    /// Groups `rows` by such `keys`. A group shows the least marked of its queries.
    pub(super) fn aggregate_by(
        &mut self,
        rows: Plan,
        mut keys: Vec<Slot>,
        typed: &[(Slot, Type)],
        mut calls: Vec<AggregateCall>,
    ) -> Result<Plan> {
        for (slot, ty) in self.queries_among(typed) {
            // SQL has it only for arrays of queries, but it takes any value as it is.
            let function = Function::resolve("min", &[Type::TSQUERY.array().expect("it has one")])?.into();
            let arguments = vec![Expr::slot(slot, ty)];
            calls.push(AggregateCall {
                function,
                arguments,
                distinct: false,
                filter: None,
                order: Vec::new(),
                slot,
            });
        }
        let rows = self.unmark_keys(rows, &mut keys, typed);
        Ok(rows.then(Node::Aggregate { keys, calls, is_sorted: false }))
    }

    fn queries_among(&self, typed: &[(Slot, Type)]) -> std::collections::BTreeMap<Slot, Type> {
        typed.iter().copied().filter(|it| self.ignores_marks_of(it.1)).collect()
    }
}
