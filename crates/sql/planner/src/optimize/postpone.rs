//! Computes the subqueries in a view's columns after an inner join, for only the rows that it keeps.

use super::join::{FEW_ROWS, Input, guess, own_conjuncts, reads};
use super::{Optimized, Wish};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Node, Slots};

/// Computed columns that have been taken out of a join's input.
#[derive(Default)]
pub(super) struct Postponed(Vec<(Slot, Expr)>);

impl Postponed {
    /// Takes the columns that nothing in the join reads, of an input whose partners have few rows. With many partners,
    /// a column might be computed more often after the join than before it.
    pub fn take(inputs: &mut [Input], conjuncts: &[Expr], wish: &Wish) -> Postponed {
        let is_costly = |value: &Expr| {
            !value.is_volatile()
                && value.any(&mut |part| matches!(part.op, Op::Subquery(_)) && !part.arguments.is_empty())
        };
        let has_costly = |input: &Input| matches!(&input.plan.node, Node::Project(values) if values.iter().any(|value| is_costly(&value.1)));
        let Some(place) = inputs.iter().position(has_costly) else { return Postponed::default() };
        let slots = Slots::from_iter(inputs.iter().flat_map(|input| &input.writes).copied());
        let has_few_rows = |input: &Input| {
            guess(&input.plan, &own_conjuncts(input, conjuncts, &slots), &Wish::default(), false) <= FEW_ROWS
        };
        if !inputs[..place].iter().chain(&inputs[place + 1..]).all(has_few_rows) || !only_reads(inputs) {
            return Postponed::default();
        }
        let mut needed = Slots::from_iter(inputs.iter().flat_map(|input| &input.needs).copied());
        needed.extend(wish.order.iter().map(|key| key.slot));
        let Input { plan, writes, .. } = &mut inputs[place];
        // A WITH query of this input has the rows of its latest run, and a join may be many runs ahead of its output.
        let mut own_queries = Slots::new();
        plan.walk(&mut |plan| {
            if let Node::With { generation, .. } = plan.node {
                own_queries.insert(generation);
            }
        });
        let Node::Project(values) = &mut plan.node else { unreachable!("it has computed columns") };
        conjuncts
            .iter()
            .chain(values.iter().map(|value| &value.1))
            .for_each(|it| it.add_slots_to(&mut needed));
        let taken = Vec::from_iter(values.extract_if(.., |(slot, value)| {
            !needed.contains(slot) && is_costly(value) && !reads(value, &own_queries)
        }));
        if values.is_empty() {
            *plan = plan.inputs.remove(0);
        }
        *writes = plan.written();
        Postponed(taken)
    }

    pub fn compute_after(self, joined: Optimized) -> Optimized {
        if self.0.is_empty() {
            return joined;
        }
        Optimized { plan: joined.plan.then(Node::Project(self.0)), ..joined }
    }
}

/// False if the inputs belong to a statement that writes or locks, where it matters when a subquery runs.
fn only_reads(inputs: &mut [Input]) -> bool {
    let mut only_reads = true;
    for input in inputs {
        input
            .plan
            .walk(&mut |plan| only_reads &= !matches!(&plan.node, Node::Scan(scan) if !scan.may_join_sets));
    }
    only_reads
}
