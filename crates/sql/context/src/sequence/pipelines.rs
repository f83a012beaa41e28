//! What a pipeline's inserts tell about its draws before they run.
//!
//! Invariant: no number is taken for a statement that has not begun. It may never run, its role may have no right to the
//! sequence, and `pg_locks` does not list it yet.

use catalog::{Object, Oid, Sequence};
use planner::expression::{Effect, Expr, Op};
use planner::plan::{Action, Node, Program};
use types::Value;

use super::draws::Batch;
use crate::context::Context;

/// Numbers that are taken and not used become gaps, so no more than this are taken for a query's rows on a guess.
const MOST_GUESSED_ROWS: u32 = 8;

/// How many of one sequence's numbers the last few queries in a thread's pipelines have used.
#[derive(Clone, Copy, Default)]
pub struct Habits([u8; 16]);

impl Habits {
    pub(super) fn with(mut self, batch: &Batch) -> Habits {
        self.0.rotate_right(1);
        self.0[0] = batch.used.min(MOST_GUESSED_ROWS) as u8;
        self
    }

    /// As many as any has used, unless most of those would be wasted.
    fn likely_rows(self) -> u32 {
        let rows = self.0.into_iter().map(u32::from);
        let twice_the_mean = 2 * rows.clone().sum::<u32>() / self.0.len() as u32;
        rows.max().unwrap_or(0).min(twice_the_mean).max(1)
    }
}

/// The sequence, if `value` is its next number.
pub fn drawn_from(value: &Expr) -> Option<Oid> {
    match (&value.op, value.arguments.first()?) {
        (Op::Cast(_), argument) => drawn_from(argument),
        (Op::Effect(Effect::NextValue), Expr { op: Op::Constant(Value::Int(oid)), .. }) => Some(*oid as u32),
        _ => None,
    }
}

/// Present for an insert: how many rows it has, if its text says so.
pub(super) fn inserted_rows(program: &Program) -> Option<Option<u32>> {
    let Node::Write(write) = &program.plan.node else { return None };
    matches!(write.action, Action::Insert { .. }).then(|| match &program.plan.inputs[0].node {
        Node::Unit => Some(1),
        Node::Values { rows, .. } => Some(rows.len().max(1) as u32),
        _ => None,
    })
}

impl Context {
    /// Adds a statement that has arrived behind the others, by its plan if that is known.
    pub fn foresee_draws(&self, program: Option<&Program>) {
        let sequence = program.and_then(|program| {
            let (Node::Write(write), _) = (&program.plan.node, inserted_rows(program)??) else { return None };
            let Action::Insert { values, .. } = &write.action else { return None };
            values.iter().find_map(drawn_from)
        });
        self.draws.borrow_mut().later.push_back(sequence);
    }

    /// No statement is known to follow the next, which may be long in coming.
    #[inline]
    pub fn forget_later_draws(&self) {
        self.draws.borrow_mut().later.clear();
        self.draws.borrow_mut().is_followed = false;
        self.give_back_numbers();
    }

    /// Whether a statement that has arrived is sure to draw a number whose order could be seen.
    pub fn has_later_ordered_draw(&self) -> bool {
        let is_ordered =
            |oid: &Oid| matches!(self.catalog().get(*oid), Some(Object::Sequence(it)) if !it.takes_blocks());
        self.draws.borrow().later.iter().flatten().any(is_ordered)
    }

    /// After a statement that has succeeded: gives back its numbers, and goes on to the next that has arrived.
    #[inline]
    pub fn end_statements_draws(&self) {
        let is_followed = self.draws.borrow_mut().later.pop_front().is_some();
        self.draws.borrow_mut().is_followed = is_followed;
        self.give_back_numbers();
    }

    /// Due before a statement is answered. One that has succeeded leaves that wait to the last of its pipeline.
    pub async fn settle_numbers_unless_followed(&self, has_succeeded: bool) {
        if !has_succeeded || !self.draws.borrow().is_followed {
            self.forget_later_draws();
            self.settle_numbers().await;
        }
    }

    /// What to ask for, for so many `rows` if that is known.
    pub(super) fn batch_for(&self, sequence: &Sequence, rows: Option<u32>) -> Batch {
        let (incarnation, is_of_query) =
            (sequence.incarnation, rows.is_none() && !self.draws.borrow().later.is_empty());
        let guess =
            is_of_query.then(|| self.services.sequences.stock(incarnation).habits.get().likely_rows());
        Batch { incarnation, wanted: rows.or(guess).unwrap_or(1), is_of_query, ..Batch::default() }
    }
}
