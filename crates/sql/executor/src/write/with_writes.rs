//! When the writes of a WITH run.
//!
//! As in PostgreSQL, one that is read changes each row as it is asked for, and those that nobody has read come at the
//! end, last first. One whose only reader is sure to ask for every row takes turns with that. Any other is
//! [resumable](super::resumable), unless PostgreSQL's plan would decide how its rows are asked for. Then it is run whole.
//!
//! Invariant: each runs once, and to its end.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;

use catalog::Oid;
use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::{Action, Layout, Node, Plan};
use protocol::{Key, Seldom};
use transaction::{Wait, existence_key};

use super::apply::{Change, Changes, write_part};
use super::change_list::Noted;
use super::resumable::Resumable;
use crate::Execution;

#[derive(Default)]
pub(crate) struct Progress {
    /// The WITH queries that have begun to take turns with their readers, and have not ended.
    under_way: RefCell<BTreeSet<usize>>,
    pub(super) resumable: OnceCell<Box<Resumable>>,
    have_ended: Cell<bool>,
    /// A WITH query that may have several readers has failed.
    pub(crate) has_failed: Cell<bool>,
    /// The keys by which the rows that have been replaced or deleted would be locked, if a lock is to pass over those.
    replaced: RefCell<Seldom<BTreeSet<Key>>>,
    /// How many rows of a table had been changed when a write began that PostgreSQL too makes after all of those.
    borders: RefCell<Vec<(Oid, usize)>>,
}

fn count_rows(all: &[Changes], table: Oid) -> usize {
    all.iter().filter(|changes| changes.layout.table.oid == table).map(|changes| changes.rows.len()).sum()
}

/// Whether `plan`, if it is run to its end, opens `scan` once, takes its rows one by one, and runs it to its end.
fn drains(plan: &Plan, scan: &Plan) -> bool {
    governor::work(1);
    let passes_all = match &plan.node {
        Node::With { .. } | Node::Project(_) | Node::Filter(_) => true,
        Node::Write(write) => matches!(write.action, Action::Insert { on_conflict: None, .. }),
        _ => false,
    };
    std::ptr::eq(plan, scan) || passes_all && plan.inputs.iter().any(|input| drains(input, scan))
}

impl Execution<'_> {
    /// Whether `cte` is a write that takes turns with its reader, `scan`.
    pub(crate) fn writes_in_turns(&self, cte: usize, scan: &Plan) -> bool {
        let program = self.program;
        let mut writes = program.ctes.iter().filter(|cte| cte.writes);
        // A routine may want only the first row of a query.
        let runs_to_its_end = program.tag != "SELECT" || self.caller.is_none() || self.returned().is_some();
        program.ctes[cte].writes
            && program.ctes[cte].references == 1
            && (runs_to_its_end && drains(&program.plan, scan) || writes.any(|it| drains(&it.plan, scan)))
    }

    pub(crate) async fn write_in_turns(&self, cte: usize, slots: &[Slot]) -> Outcome<()> {
        let is_first_run =
            !self.ctes.borrow().contains_key(&cte) && self.with_writes.under_way.borrow_mut().insert(cte);
        assert!(is_first_run, "a write runs once");
        let body = &self.program.ctes[cte];
        let (mut cursor, mut row) = (self.open(&body.plan), Vec::new());
        while cursor.next().await? {
            self.evaluate_all(&body.outputs, &mut row).await?;
            self.emit_row(slots, &row).await;
        }
        self.with_writes.under_way.borrow_mut().remove(&cte);
        self.ctes.borrow_mut().insert(cte, Default::default());
        Ok(())
    }

    pub(crate) async fn run_unread_writes(&self) -> Outcome<()> {
        if self.resumable().is_none() {
            self.end_writes().await?;
        }
        let Progress { under_way, have_ended, .. } = &self.with_writes;
        assert!(have_ended.get() && under_way.borrow().is_empty(), "a write runs to its end");
        Ok(())
    }

    pub(super) async fn end_writes(&self) -> Outcome<()> {
        let ctes = &self.program.ctes;
        // When PostgreSQL runs a write that has a reader depends on its plan.
        let first_with_reader = ctes.iter().position(|cte| cte.writes && cte.references > 0);
        for cte in (0..ctes.len()).rev().filter(|&cte| ctes[cte].writes) {
            if first_with_reader.is_none_or(|first| cte < first) {
                let (written, gathered) = (self.interference.unchecked.borrow(), self.changes.borrow());
                self.with_writes.borders.borrow_mut().extend(gathered.iter().map(|changes| {
                    let table = changes.layout.table.oid;
                    (table, count_rows(&written, table) + changes.rows.len())
                }));
            }
            match self.resumable().filter(|it| it.has(cte)) {
                Some(resumable) => _ = resumable.has_row(cte, usize::MAX).await?,
                None => {
                    assert!(!self.with_writes.under_way.borrow().contains(&cte), "a write runs once");
                    self.cte_rows(cte).await?;
                }
            }
        }
        self.with_writes.have_ended.set(true);
        Ok(())
    }

    /// Must be told of each change that is gathered.
    #[inline]
    pub(super) fn hide_from_locks(&self, layout: &Layout, change: &Change) {
        if self.program.nesting.locks_pass_over_changes
            && let Change::Row { old: Some(old), .. } = change
        {
            let key = layout.row_key(old, &mut Vec::new());
            self.with_writes.replaced.borrow_mut().extend([existence_key(&key), key]);
        }
    }

    pub(crate) fn is_hidden_from_locks(&self, key: &Key) -> bool {
        self.with_writes.replaced.borrow().contains(key)
    }

    pub(super) fn has_borders(&self) -> bool {
        !self.with_writes.borders.borrow().is_empty()
    }

    /// Writes `changes`, which follow those that were `written` early. No row gets a key that only a later write frees.
    pub(super) async fn write_in_order(
        &self,
        changes: &mut Changes,
        written: &[Changes],
        wait: Option<Wait>,
        steps: Noted,
    ) -> Outcome<()> {
        let (layout, mut rest) = (changes.layout.clone(), std::mem::take(&mut changes.rows));
        let skipped = count_rows(written, layout.table.oid);
        let last_to_free = rest.iter().rposition(|change| matches!(change, Change::Row { old: Some(_), .. }));
        let ends: BTreeSet<usize> = (self.with_writes.borders.borrow().iter())
            .filter(|&&(table, border)| table == layout.table.oid && border > skipped)
            .map(|&(_, border)| border - skipped)
            .filter(|&end| last_to_free.is_some_and(|last| end <= last))
            .chain([rest.len()])
            .collect();
        for end in ends {
            let later = rest.split_off(end - changes.rows.len());
            let part = Changes { layout: layout.clone(), rows: std::mem::replace(&mut rest, later) };
            let broken = (!rest.is_empty()).then_some(&self.interference.broken);
            write_part(self.context, self.transaction, &part, wait, steps, broken, self.returned()).await?;
            changes.rows.extend(part.rows);
        }
        Ok(())
    }
}
