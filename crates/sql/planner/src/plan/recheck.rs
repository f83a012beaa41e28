//! What is done again for a row that a rival has changed between its scan and its lock, under READ COMMITTED.
//!
//! The steps repeat the query's conditions and computations for one row of its joins. No scan and no join runs, so the
//! row keeps the partners that it had.
//!
//! Invariant: after the steps, no value that has reached the lock is computed from the row as it was before the change.

use super::expression::{Expr, Op, Slot};
use super::parts::Parts;
use super::{Node, Plan, Slots};

#[derive(Clone, Debug, Default)]
pub struct Recheck {
    /// The first slot of each pair is given what the second held when the row was found.
    pub as_found: Vec<(Slot, Slot)>,
    pub steps: Vec<Step>,
    /// These are computed again whichever column has changed, since their routines see what the rival has done elsewhere.
    pub always_due: Slots,
}

#[derive(Clone, Debug)]
pub enum Step {
    /// The row is left out unless it passes.
    Test(Expr),
    Compute(Slot, Expr),
    /// A function or a subquery that is not run again has made its `output`, or with `None` all its rows, from `inputs`.
    /// If those have changed, the statement must start afresh.
    Source {
        output: Option<Slot>,
        inputs: Vec<Slot>,
        is_volatile: bool,
    },
    OuterJoin(OuterJoin),
}

/// The side of an outer join that may have no row.
#[derive(Clone, Debug)]
pub struct OuterJoin {
    /// It is NULL if the side had none.
    pub presence: Slot,
    /// The side reads no rows, so it may have one now although it had none.
    pub is_only_computed: bool,
    pub steps: Vec<Step>,
    /// These become NULL if a step fails.
    pub slots: Vec<Slot>,
}

fn add_parts<'a>(steps: &'a mut [Step], parts: &mut Parts<'a>) {
    for step in governor::paced(steps) {
        match step {
            Step::Test(expr) | Step::Compute(_, expr) => parts.expressions.push(expr),
            Step::Source { inputs, .. } => parts.reads.extend(&*inputs),
            Step::OuterJoin(side) => {
                parts.reads.push(side.presence);
                add_parts(&mut side.steps, parts);
            }
        }
    }
}

/// Whether `test` holds for one of `steps`, or for one within them.
pub(crate) fn any_step(steps: &[Step], test: &impl Fn(&Step) -> bool) -> bool {
    governor::paced(steps)
        .any(|step| test(step) || matches!(step, Step::OuterJoin(side) if any_step(&side.steps, test)))
}

/// Drops the computations whose slots are not `read`, and returns whether there were any.
pub(crate) fn prune(steps: &mut Vec<Step>, read: &Slots) -> bool {
    let mut has_pruned = false;
    steps.retain_mut(|step| {
        governor::work(1);
        if let Step::OuterJoin(side) = step {
            has_pruned |= prune(&mut side.steps, read);
        }
        let is_unread =
            matches!(step, Step::Compute(slot, value) if !read.contains(slot) && !value.is_volatile());
        has_pruned |= is_unread;
        !is_unread
    });
    has_pruned
}

/// Whether `expr` may read tables at a snapshot of its own.
pub fn sees_rivals(expr: &Expr) -> bool {
    expr.is_volatile() && expr.any(&mut |it| matches!(it.op, Op::Routine(_) | Op::Subquery(_)))
}

impl Recheck {
    /// All that it reads counts as read by its lock, and so each row brings that along.
    pub(super) fn add_parts<'a>(&'a mut self, parts: &mut Parts<'a>) {
        parts.writes.extend(self.as_found.iter().map(|pair| pair.0));
        parts.reads.extend(self.as_found.iter().map(|pair| pair.1));
        add_parts(&mut self.steps, parts);
    }

    pub fn is_volatile(&self) -> bool {
        any_step(
            &self.steps,
            &|step| matches!(step, Step::Test(it) | Step::Compute(_, it) if it.is_volatile()),
        )
    }

    /// Whether a row may come out otherwise although a rival has left its values as they were.
    pub fn sees_rivals(&self) -> bool {
        !self.always_due.is_empty()
            || any_step(&self.steps, &|step| matches!(step, Step::Test(it) if sees_rivals(it)))
    }

    pub fn may_start_afresh(&self) -> bool {
        any_step(&self.steps, &|step| matches!(step, Step::Source { .. }))
    }

    /// For verification: the slots of `input` that the steps must not read unless they have filled them. Those are what
    /// its rows do not bring along, and what its operators compute from the `locked` slots.
    pub fn unreliable_slots(&self, input: &Plan, mut locked: Slots) -> Slots {
        let mut plan = input.clone();
        let mut unreliable = &plan.written() - &input.live.iter().copied().collect();
        let starts_afresh = |slot| {
            any_step(
                &self.steps,
                &|it| matches!(it, Step::Source { output: None, inputs, .. } if inputs.contains(&slot)),
            )
        };
        plan.walk(&mut |plan| {
            let Node::Project(values) = &plan.node else { return };
            for (slot, value) in values {
                let is_watched =
                    |step: &Step| matches!(step, Step::Source { output, .. } if *output == Some(*slot));
                if value.reads(|read| locked.contains(&read) && !starts_afresh(read)) {
                    locked.insert(*slot);
                    unreliable.extend(
                        (!value.is_volatile() && !any_step(&self.steps, &is_watched)).then_some(slot),
                    );
                }
            }
        });
        unreliable
    }
}
