//! Drops a left join that can change no row: it finds one partner at most, of which nothing is read.

use std::collections::BTreeMap;

use super::{Wish, each_operator, each_subquery, join, optimize};
use crate::plan::expression::{Expr, Slot};
use crate::plan::{Join, JoinKind, Node, Plan, Program};

/// Returns whether it has dropped any.
pub(super) fn drop_all(program: &mut Program) -> bool {
    let mut has_left_join = false;
    each_operator(program, &mut |plan| has_left_join |= is_left_join(plan));
    if !has_left_join {
        return false;
    }
    let mut readers = Readers::default();
    readers.add(&mut program.plan, &mut program.outputs);
    program.ctes.iter_mut().for_each(|cte| readers.add(&mut cte.plan, &mut cte.outputs));
    let mut has_dropped = false;
    each_operator(program, &mut |plan| {
        if is_left_join(plan) && is_unused(plan, &readers) {
            *plan = plan.inputs.remove(0);
            has_dropped = true;
        }
    });
    has_dropped
}

/// How many operators and outputs read each slot.
#[derive(Default)]
struct Readers(BTreeMap<Slot, usize>);

impl Readers {
    fn add(&mut self, plan: &mut Plan, outputs: &mut [Expr]) {
        let mut read = Vec::new();
        outputs.iter().for_each(|output| output.add_slots_to(&mut read));
        plan.walk(&mut |plan| read.extend(plan.node.parts().read()));
        read.into_iter().for_each(|slot| *self.0.entry(slot).or_default() += 1);
        each_subquery(plan, outputs, &mut |plan, output| self.add(plan, output));
    }
}

fn is_left_join(plan: &Plan) -> bool {
    matches!(plan.node, Node::Join(Join { kind: JoinKind::Left, .. }))
}

fn is_unused(plan: &mut Plan, readers: &Readers) -> bool {
    let Node::Join(Join { condition, .. }) = &plan.node else { return false };
    let mut own = Plan::default().join(JoinKind::Left, plan.inputs[1].clone(), condition.clone());
    let mut own_readers = Readers::default();
    own_readers.add(&mut own, &mut []);
    own.written().iter().all(|slot| readers.0.get(slot) == own_readers.0.get(slot))
        && !own.is_volatile()
        && join::size(&own) <= join::LARGEST_TRIAL
        && join::has_one_row_at_most(
            &optimize(own.inputs.remove(1), condition.clone(), &Wish::default()).plan,
        )
}
