//! A pipeline draws the numbers of consecutive inserts in one round trip.
//!
//! Invariant: this decides only what is asked for. Whether a number may still be used is for [its batch](super::draws) to
//! say, and any lock, snapshot or wait for the client in between makes it void.

use std::rc::Rc;

use catalog::{Object, Oid, Sequence};
use planner::expression::{Effect, Expr, Op};
use planner::plan::{Action, Node, Program};
use types::Value;

use super::draws::Batch;
use crate::context::Context;

/// Numbers that are taken and not used become gaps, so no more than this are taken for a query's rows on a guess.
const MOST_GUESSED_ROWS: u32 = 8;
/// After numbers that were taken ahead in vain, so many pipelines do without.
const PAUSE_AFTER_MISS: u8 = 64;

/// A statement that waits behind the running one.
#[derive(Clone, Copy)]
pub(super) enum Later {
    /// With the ordered sequence from which it has yet to draw, and how many rows it has, if its text says so.
    Insert(Option<(Oid, Option<u32>)>),
    Other,
}

/// What a thread's pipelines have made of one sequence's batches.
#[derive(Clone, Copy, Default)]
pub struct Habits {
    /// How many numbers the last few queries have used.
    rows: [u8; 16],
    pause: u8,
}

impl Habits {
    pub(super) fn with(mut self, batch: &Batch) -> Habits {
        if batch.is_ahead && batch.used == 0 && batch.unused.count > 0 {
            self.pause = PAUSE_AFTER_MISS;
        } else if batch.is_of_query {
            self.rows.rotate_right(1);
            self.rows[0] = batch.used.min(MOST_GUESSED_ROWS) as u8;
        }
        self
    }

    /// As many as any has used, unless most of those would be wasted.
    fn likely_rows(self) -> u32 {
        let rows = self.rows.into_iter().map(u32::from);
        let twice_the_mean = 2 * rows.clone().sum::<u32>() / self.rows.len() as u32;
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
        let insert = program.and_then(|program| {
            let (Node::Write(write), rows) = (&program.plan.node, inserted_rows(program)?) else {
                return None;
            };
            let Action::Insert { values, .. } = &write.action else { return None };
            Some(Later::Insert(values.iter().find_map(drawn_from).map(|oid| (oid, rows))))
        });
        self.draws.borrow_mut().later.push_back(insert.unwrap_or(Later::Other));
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
        let is_ordered = |later: &Later| match later {
            Later::Insert(Some((oid, Some(_)))) => self.ordered_sequence(*oid).is_some(),
            _ => false,
        };
        self.draws.borrow().later.iter().any(is_ordered)
    }

    /// After a statement that has succeeded: gives back its numbers, unless an insert follows at once.
    #[inline]
    pub fn pass_numbers_on(&self) {
        let next = self.draws.borrow_mut().later.pop_front();
        self.draws.borrow_mut().is_followed = next.is_some();
        if !matches!(next, Some(Later::Insert(_))) {
            self.give_back_numbers();
        }
    }

    /// Due before a statement is answered. One that has succeeded leaves that wait to the last of its pipeline.
    pub async fn settle_numbers_unless_followed(&self, has_succeeded: bool) {
        if !has_succeeded || !self.draws.borrow().is_followed {
            self.forget_later_draws();
            self.settle_numbers().await;
        }
    }

    fn ordered_sequence(&self, oid: Oid) -> Option<Rc<Sequence>> {
        let catalog = self.catalog();
        let Object::Sequence(sequence) = catalog.get(oid)? else { return None };
        (!sequence.takes_blocks()).then(|| sequence.clone())
    }

    /// What to ask for, for so many `rows` if that is known.
    pub(super) fn batch_for(&self, sequence: &Sequence, rows: Option<u32>) -> Batch {
        let (incarnation, is_of_query) =
            (sequence.incarnation, rows.is_none() && !self.draws.borrow().later.is_empty());
        let guess =
            is_of_query.then(|| self.services.sequences.stock(incarnation).habits.get().likely_rows());
        Batch { incarnation, wanted: rows.or(guess).unwrap_or(1), is_of_query, ..Batch::default() }
    }

    /// What the inserts that follow the running statement will draw from other sequences than `own`.
    pub(super) fn take_later_draws(&self, own: &Sequence) -> Vec<(Rc<Sequence>, Batch)> {
        let mut wanted = Vec::new();
        // Each statement has a snapshot of its own there.
        for later in self.draws.borrow_mut().later.iter_mut().take_while(|_| !self.locks_keys()) {
            let Later::Insert(draw) = later else { break };
            wanted.extend(draw.take());
        }
        let mut batches = Vec::<(Rc<Sequence>, Batch)>::new();
        for (oid, rows) in wanted {
            let Some(sequence) = self.ordered_sequence(oid).filter(|it| it.oid != own.oid) else { continue };
            let (stock, batch) =
                (self.services.sequences.stock(sequence.incarnation), self.batch_for(&sequence, rows));
            let habits = stock.habits.get();
            stock.habits.set(Habits { pause: habits.pause.saturating_sub(1), ..habits });
            let has_batch = self.draws.borrow().batches.iter().any(|it| it.incarnation == batch.incarnation);
            match batches.iter_mut().find(|(known, _)| known.oid == oid) {
                Some((_, known)) => known.wanted += batch.wanted,
                None if has_batch || habits.pause > 0 || stock.successor.borrow().is_some() => {}
                None => batches.push((sequence, Batch { is_ahead: true, ..batch })),
            }
        }
        batches
    }
}
