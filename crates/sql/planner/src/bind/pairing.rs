//! Volatile conditions that read several inputs of some joins. The optimizer tests them above all the inner joins.
//!
//! Invariant: an input that such a condition does not read, or that is outside the join whose ON has it, adds no calls.

use super::Binder;
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{JoinKind, Node, Plan, Slots};

impl Binder<'_> {
    /// For the joins of `rows`, and the `conjuncts` of the WHERE above them.
    pub(super) fn once_for_each_pairing(&mut self, conjuncts: &mut [Expr], rows: &mut Plan) {
        for conjunct in conjuncts.iter_mut().filter(|it| may_be_repeated(it)) {
            if let Some(identity) = self.identity_of_pairing(conjunct, std::slice::from_mut(rows)) {
                self.remember_answers(conjunct, identity);
            }
        }
        if rows.is_volatile() {
            let joined = rows.written();
            self.pair_within_joins(rows, &joined, true);
        }
    }

    /// For each ON within `plan`, which is a part of the joins that write the slots `joined`, unless it `is_whole`.
    fn pair_within_joins(&mut self, plan: &mut Plan, joined: &Slots, is_whole: bool) {
        governor::work(1);
        let is_due = match &plan.node {
            Node::Join(join) => join.kind != JoinKind::Full && join.condition.iter().any(may_be_repeated),
            Node::Filter(_) | Node::Project(_) => false,
            _ => return,
        };
        // A LATERAL one has other rows for each of its partners.
        if is_due
            && plan.free(&[]).is_disjoint(joined)
            && let Plan { node: Node::Join(join), inputs, .. } = plan
        {
            let is_meant = |it: &&mut Expr| may_be_repeated(it) && it.reads(|slot| joined.contains(&slot));
            for conjunct in join.condition.iter_mut().filter(is_meant) {
                let identity = match self.identity_of_pairing(conjunct, inputs) {
                    Some(identity) => identity,
                    None if is_whole => continue,
                    None => inputs.iter_mut().flat_map(|input| self.identity_of(input)).collect(),
                };
                self.remember_answers(conjunct, identity);
            }
        }
        plan.inputs.iter_mut().for_each(|input| self.pair_within_joins(input, joined, false));
    }

    /// What tells apart the rows of the inputs of these `joins` that `conjunct` reads, if that is several but not all.
    fn identity_of_pairing(&mut self, conjunct: &Expr, joins: &mut [Plan]) -> Option<Vec<Slot>> {
        let (mut inputs, mut slots) = (Vec::new(), Slots::new());
        joins.iter_mut().for_each(|plan| take_apart(plan, &mut inputs));
        conjunct.add_slots_to(&mut slots);
        let (count, mut read, mut others) = (inputs.len(), Vec::new(), Slots::new());
        for (input, is_nullable) in inputs {
            let written = input.written();
            if is_nullable || written.is_disjoint(&slots) { others.extend(written) } else { read.push(input) }
        }
        let is_pairing = (2..count).contains(&read.len())
            && slots.is_disjoint(&others)
            && read.iter_mut().all(|input| input.free(&[]).is_disjoint(&others));
        is_pairing.then(|| read.into_iter().flat_map(|input| self.identity_of(input)).collect())
    }
}

fn may_be_repeated(conjunct: &Expr) -> bool {
    conjunct.is_volatile() && !matches!(&conjunct.op, Op::Subquery(it) if it.keeps_all_answers)
}

/// Finds the `inputs` of some joins, each with whether an outer join may give NULLs for it.
fn take_apart<'p>(plan: &'p mut Plan, inputs: &mut Vec<(&'p mut Plan, bool)>) {
    governor::work(1);
    let opened = match &plan.node {
        Node::Join(join) if join.kind == JoinKind::Inner => 2,
        Node::Join(join) if join.kind == JoinKind::Left => 1,
        Node::Filter(own) if !own.iter().any(Expr::is_volatile) => 1,
        _ => return inputs.push((plan, false)),
    };
    let (open, nullable) = plan.inputs.split_at_mut(opened);
    open.iter_mut().for_each(|input| take_apart(input, inputs));
    inputs.extend(nullable.iter_mut().map(|input| (input, true)));
}
