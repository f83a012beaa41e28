//! When the writes of a WITH run.
//!
//! As in PostgreSQL, one that is read changes each row as it is asked for, and those that nobody has read come at the
//! end, last first. But one is run whole unless its reader is sure to ask for every row, or is a LIMIT that ends it.
//! So is one with several readers, unless they are the branches of a UNION ALL under an exception handler.
//!
//! Invariant: each runs once, and to its end.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use catalog::Oid;
use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::{Action, Node, Plan};
use transaction::Wait;

use super::apply::{Change, Changes, write_part};
use super::change_list::Noted;
use crate::{Cursor, Execution};

#[derive(Default)]
pub(crate) struct Progress {
    /// The WITH queries that have begun to take turns with their readers, and have not ended.
    under_way: RefCell<BTreeSet<usize>>,
    /// The one among them whose reader wants no more rows.
    unwanted: Cell<Option<usize>>,
    /// How many rows of a table had been changed when a write began that PostgreSQL too makes after all of those.
    borders: RefCell<Vec<(Oid, usize)>>,
}

/// The operators whose rows `plan` passes on one by one, if it does not drop them. Each ends before the next begins.
fn sources(plan: &Plan) -> Vec<&Plan> {
    governor::work(1);
    match plan.node {
        Node::With { .. } | Node::Project(_) | Node::Filter(_) | Node::Limit(_) | Node::Append(_) => {
            plan.inputs.iter().flat_map(sources).collect()
        }
        _ => vec![plan],
    }
}

/// The WITH query that each of the [`sources`] of `plan` reads, if any.
fn source_ctes(plan: &Plan) -> impl Iterator<Item = usize> {
    sources(plan).into_iter().filter_map(|source| match source.node {
        Node::CteScan { cte, .. } => Some(cte),
        _ => None,
    })
}

fn count_rows(all: &[Changes], table: Oid) -> usize {
    all.iter().filter(|changes| changes.layout.table.oid == table).map(|changes| changes.rows.len()).sum()
}

impl Execution<'_> {
    /// Whether `plan`, if it is run to its end, opens `scan` once, takes its rows one by one, and runs it to its end.
    fn drains(&self, plan: &Plan, scan: &Plan) -> bool {
        governor::work(1);
        let passes_all = match &plan.node {
            Node::With { .. } | Node::Project(_) | Node::Filter(_) => true,
            Node::Write(write) => matches!(write.action, Action::Insert { on_conflict: None, .. }),
            Node::Append(_) => self.returned().is_some(),
            Node::Limit(_) => {
                return self.returned().is_some()
                    && sources(plan).into_iter().any(|it| std::ptr::eq(it, scan));
            }
            _ => false,
        };
        std::ptr::eq(plan, scan) || passes_all && plan.inputs.iter().any(|input| self.drains(input, scan))
    }

    /// For a LIMIT that has had enough `rows` of its `input`. If those come from a write, that makes the rest unseen.
    pub(crate) async fn end_limited_write(&self, input: &Plan, mut rows: Cursor<'_>) -> Outcome<()> {
        let write = source_ctes(input).find(|cte| self.with_writes.under_way.borrow().contains(cte));
        if let Some(cte) = write {
            let outer = self.with_writes.unwanted.replace(Some(cte));
            assert!(!rows.next().await?, "WITH query {cte} has given a row that nobody wants");
            self.with_writes.unwanted.set(outer);
        }
        Ok(())
    }

    /// Whether that write has just ended. A UNION ALL between it and the LIMIT must then begin no other branch.
    pub(crate) fn has_ended_limited_write(&self) -> bool {
        self.with_writes.unwanted.get().is_some_and(|cte| !self.with_writes.under_way.borrow().contains(&cte))
    }

    /// Whether `cte` has yet to run, and none of its readers can begin while another is under way.
    fn awaits_successive_readers(&self, cte: usize) -> bool {
        source_ctes(&self.program.plan).filter(|&read| read == cte).count()
            == self.program.ctes[cte].references
            && !self.ctes.borrow().contains_key(&cte)
    }

    /// Whether `cte` is a write that takes turns with its reader, `scan`. It does only where that could show.
    pub(crate) fn writes_in_turns(&self, cte: usize, scan: &Plan) -> bool {
        let (program, nesting) = (self.program, &self.program.nesting);
        let mut writes = program.ctes.iter().filter(|cte| cte.writes);
        // A routine may want only the first row of a query.
        let runs_to_its_end = program.tag != "SELECT" || self.caller.is_none() || self.returned().is_some();
        program.ctes[cte].writes
            && (program.ctes[cte].references == 1
                || self.returned().is_some() && self.awaits_successive_readers(cte))
            && (nesting.has_effects
                || nesting.is_interleaved
                || self.agenda.has_steps()
                || self.returned().is_some())
            && (runs_to_its_end && self.drains(&program.plan, scan)
                || writes.any(|it| self.drains(&it.plan, scan)))
    }

    pub(crate) async fn write_in_turns(&self, cte: usize, slots: &[Slot]) -> Outcome<()> {
        let is_first_run =
            !self.ctes.borrow().contains_key(&cte) && self.with_writes.under_way.borrow_mut().insert(cte);
        assert!(is_first_run, "a write runs once");
        let body = &self.program.ctes[cte];
        let (mut cursor, mut row) = (self.open(&body.plan), Vec::new());
        let (mut for_later_readers, mut memory) = (Vec::new(), self.reservation());
        while cursor.next().await? {
            self.evaluate_all(&body.outputs, &mut row).await?;
            if body.references > 1 {
                memory.add_row(&row)?;
                for_later_readers.push(row.clone());
            }
            if self.with_writes.unwanted.get() != Some(cte) {
                self.emit_row(slots, &row).await;
            }
        }
        self.with_writes.under_way.borrow_mut().remove(&cte);
        self.ctes.borrow_mut().insert(cte, for_later_readers.into());
        Ok(())
    }

    pub(crate) async fn run_unread_writes(&self) -> Outcome<()> {
        assert!(self.with_writes.under_way.borrow().is_empty(), "a write runs to its end");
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
            self.cte_rows(cte).await?;
        }
        Ok(())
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
