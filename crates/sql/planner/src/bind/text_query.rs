//! Two `tsquery` values that differ only in weights or prefixes are equal, although their bytes are not. So whatever
//! sorts or groups them, or compares rows or arrays that hold them, goes by a
//! [sort key](crate::expression::Op::SortKey), which has no such marks.

use catalog::Rules;
use types::{Collation, Function, Result, Type};

use super::{Binder, Output};
use crate::plan::expression::{Expr, Slot};
use crate::plan::{AggregateCall, Node, Plan};

impl Binder<'_> {
    fn ignores_marks_of(&self, value: &Expr) -> bool {
        let may_hold_query = match value.ty.element_or_self() {
            Type::RECORD => self.shapes([value]).may_have(&|ty| self.catalog.holds_text_query(ty)),
            ty => self.catalog.holds_text_query(ty),
        };
        may_hold_query && self.rules() != Rules::OfVersion8
    }

    /// For `values` that are compared with each other.
    pub(super) fn ignores_marks_among(&self, values: &[Expr]) -> bool {
        !values.is_empty() && values.iter().all(|value| self.ignores_marks_of(value))
    }

    /// What stands for a `value` of any type where equal ones are to meet.
    pub(super) fn unmarked(&self, value: Expr) -> Expr {
        if self.ignores_marks_of(&value) { value.sort_key(Some(Collation::C)) } else { value }
    }

    /// Likewise for the `sides` of a comparison.
    pub(super) fn unmark_sides(&self, sides: &mut [Expr]) {
        if self.ignores_marks_among(sides) {
            sides.iter_mut().for_each(|side| *side = self.fold(side.clone().sort_key(Some(Collation::C))));
        }
    }

    /// The `min` or `max` that orders its `arguments` as a sort would, given the `collation` that orders them.
    pub(super) fn extreme_of(
        &self,
        mut function: Function,
        arguments: &[Expr],
        collation: Option<Collation>,
    ) -> Function {
        function.ignores_marks = self.ignores_marks_among(arguments);
        match collation.or(function.ignores_marks.then_some(Collation::C)) {
            Some(collation) => function.extreme_under(collation),
            None => function,
        }
    }

    /// The places and types of those `outputs` that hold queries.
    pub(super) fn columns_with_queries(&self, outputs: &[Output]) -> Vec<(usize, Type)> {
        let columns = outputs.iter().enumerate().filter(|(_, it)| self.ignores_marks_of(&it.value));
        columns.map(|(place, it)| (place, it.value.ty)).collect()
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
        typed.iter().copied().filter(|it| self.ignores_marks_of(&Expr::slot(it.0, it.1))).collect()
    }
}
