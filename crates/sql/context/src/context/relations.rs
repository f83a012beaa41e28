//! The relations that a transaction has written or locked, which `pg_locks` shows as PostgreSQL's locks on them.
//!
//! Invariant: a relation is listed before its statement draws a number or writes a row, and stays so until the commit is
//! visible or the work is given up for good. A transaction that is silently run again is the same one to others, and keeps its list.
//! An attempt that outlives its session's transaction is [waited for](transaction::Database::await_verdicts) in place of a listing.

use std::cell::{Cell, RefCell};

use catalog::Oid;
use planner::plan::{Program, RowUse};

use crate::table_locks::Mode;

/// Nothing is sent anywhere until somebody reads `pg_locks`.
#[derive(Default)]
pub struct UsedRelations {
    /// In the order of first use. Each pair is there once, so the catalog's size bounds it.
    list: RefCell<Vec<(Oid, Mode)>>,
    /// No rollback to a savepoint takes a number back, so these stay until the transaction ends.
    sequences: RefCell<Vec<Oid>>,
    /// How long the list was at each savepoint.
    savepoints: RefCell<Vec<usize>>,
    /// How many of the session's transactions have ended.
    ended: Cell<u64>,
}

impl UsedRelations {
    #[inline]
    pub fn note(&self, relation: Oid, mode: Mode) {
        let list = &mut *self.list.borrow_mut();
        if !list.iter().rev().any(|known| *known == (relation, mode)) {
            list.push((relation, mode));
        }
    }

    #[inline]
    pub fn note_writer(&self, relation: Oid) {
        self.note(relation, Mode::RowExclusiveLock);
    }

    #[inline]
    pub fn note_sequence(&self, sequence: Oid) {
        let sequences = &mut *self.sequences.borrow_mut();
        if !sequences.contains(&sequence) {
            sequences.push(sequence);
        }
    }

    /// Notes the tables and views whose rows a statement may write or lock, whether or not it finds any.
    #[inline]
    pub fn note_statement(&self, program: &Program) {
        let view_use = if program.changes_rows { RowUse::Write } else { RowUse::Lock };
        let views = program.nesting.guarded_views.iter().map(|&view| (view, view_use));
        for (relation, row_use) in program.row_uses.iter().copied().chain(views) {
            self.note(
                relation,
                if row_use == RowUse::Write { Mode::RowExclusiveLock } else { Mode::RowShareLock },
            );
        }
    }

    /// A savepoint is made after `depth` others.
    pub fn save(&self, depth: usize) {
        let savepoints = &mut *self.savepoints.borrow_mut();
        savepoints.truncate(depth);
        savepoints.push(self.list.borrow().len());
    }

    pub fn roll_back_to(&self, depth: usize) {
        if let Some(&length) = self.savepoints.borrow().get(depth) {
            self.list.borrow_mut().truncate(length);
        }
    }

    #[inline]
    pub fn end_transaction(&self) {
        self.list.borrow_mut().clear();
        self.sequences.borrow_mut().clear();
        self.ended.update(|count| count + 1);
    }

    /// The number of the transaction within its session, and the list.
    pub(crate) fn report(&self) -> (u64, Vec<(Oid, Mode)>) {
        let (sequences, list) = (self.sequences.borrow(), self.list.borrow());
        let drawn = sequences.iter().map(|&sequence| (sequence, Mode::RowExclusiveLock));
        let others = list.iter().copied().filter(|known| !drawn.clone().any(|it| it == *known));
        (self.ended.get() + 1, drawn.clone().chain(others).collect())
    }

    /// Those for which the transaction is shown as a writer.
    pub(crate) fn written(&self) -> Vec<Oid> {
        self.report().1.into_iter().filter(|it| it.1 == Mode::RowExclusiveLock).map(|it| it.0).collect()
    }
}
