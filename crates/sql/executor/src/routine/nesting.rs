//! Statements that run in the middle of another, on behalf of its functions and triggers.
//!
//! In PostgreSQL the outer statement never sees what the inner ones write, while a volatile routine sees all that
//! the outer one has written so far. Here they share one buffer of writes, and two rules give the same answers:
//!
//! - Before an inner statement touches a table, the changes that its callers have gathered for it are written.
//! - An outer statement, and each stable function that it calls, reads that buffer as it was when the statement began.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;

use catalog::{Oid, Table};
use context::failure::Outcome;
use planner::plan::{JoinMethod, Layout, Node, Plan, Program, Scan};
use protocol::Key;
use protocol::row::Columns;
use types::{Error, Result, Value, code};

use crate::write::apply::{self, Changes};
use crate::write::change_list;
use crate::write::exclusion::Broken;
use crate::write::first_error::Unreached;
use crate::write::returned::Returned;
use crate::{Cursor, Execution};

/// The statement on whose behalf another runs.
#[derive(Clone, Copy)]
pub(crate) struct Caller<'a> {
    pub execution: &'a Execution<'a>,
    /// The routine between the two is volatile. Any other sees the database as its caller does.
    pub is_volatile: bool,
    /// In PostgreSQL the routine could commit.
    pub is_outside_block: bool,
}

/// What a statement's routines have done to it.
#[derive(Default)]
pub(crate) struct Interference {
    /// The tables that are no longer as they were when the statement began, and how often each has been written.
    written: RefCell<BTreeMap<Oid, usize>>,
    /// Its own changes that had to be written early. Their foreign keys are checked at its end, and an upsert in
    /// another of its parts must know them.
    pub unchecked: RefCell<Vec<Changes>>,
    pub broken: Broken,
    /// Present if its rows are kept even if it fails.
    pub returned: OnceCell<Box<Returned>>,
    pub unreached: Cell<Option<Box<Unreached>>>,
}

impl<'a> Execution<'a> {
    /// This statement and those that it runs for, innermost first.
    pub(super) fn lineage(&self) -> impl Iterator<Item = &Execution<'a>> {
        governor::paced(std::iter::successors(Some(self), |inner| Some(inner.caller?.execution)))
    }

    pub(crate) fn returned(&self) -> Option<&Returned> {
        self.interference.returned.get().map(Box::as_ref)
    }

    /// The statement that the client sent.
    pub(crate) fn outermost(&self) -> &Execution<'a> {
        if self.caller.is_none() { self } else { self.lineage().last().unwrap_or(self) }
    }

    /// Whether the volatile routines that this statement calls may write.
    pub(super) fn lets_routines_write(&self) -> bool {
        self.lineage().all(|it| it.caller.map_or(it.program.writes, |caller| caller.is_volatile))
    }

    /// Begins a statement of one of its routines. If that `pauses`, the routine goes on before it has ended.
    pub(super) async fn inner<'b>(
        caller: Caller<'b>,
        program: &'b Program,
        parameters: &'b [Value],
        pauses: bool,
    ) -> Outcome<Execution<'b>> {
        let (outer, nesting) = (caller.execution, &program.nesting);
        let has_own_past = nesting.may_be_overtaken() || pauses && nesting.reads();
        let has_own_past = has_own_past && caller.is_volatile;
        // Written any later, the callers' changes would be hidden from it.
        if has_own_past && (nesting.calls_stable || nesting.fires_stable) {
            outer.write_early(None).await?;
        } else if has_own_past {
            for layout in &nesting.tables {
                outer.write_early(Some(&layout.table)).await?;
            }
        }
        let past = match caller.is_volatile {
            true => has_own_past.then(|| outer.transaction.past()),
            false => outer.past.clone(),
        };
        let execution = Execution::new(outer.context, outer.transaction, program, parameters);
        let first_catalog = match caller.is_volatile {
            true => (pauses || nesting.is_interleaved).then(|| outer.context.catalog()),
            false => outer.first_catalog.clone(),
        };
        Ok(Execution { caller: Some(caller), past, first_catalog, ..execution })
    }

    /// Writes what this statement and its callers have gathered for a table, or for all tables. The other partitions of its
    /// root go with it, since a consumer is sent their rows in the order in which they were gathered.
    pub(super) fn write_early(&self, table: Option<&Table>) -> impl Future<Output = Outcome<()>> {
        self.write_early_for(true, table)
    }

    /// As [`Self::write_early`], for a routine of this statement's that `is_volatile`, or is not. The changes of a statement
    /// that could not hide them from its stable routine stay unwritten.
    pub(super) async fn write_early_for(&self, mut is_volatile: bool, table: Option<&Table>) -> Outcome<()> {
        let root = |table: &Table| *table.ancestors.last().unwrap_or(&table.oid);
        for execution in self.lineage() {
            let is_due =
                |changes: &mut Changes| table.is_none_or(|it| root(&changes.layout.table) == root(it));
            let may_write =
                is_volatile || execution.program.nesting.is_interleaved && execution.past.is_some();
            is_volatile = execution.caller.is_some_and(|caller| caller.is_volatile);
            if !may_write {
                let is_missed = table.is_some() && execution.changes.borrow_mut().iter_mut().any(is_due);
                let what = "a volatile function that is reached in this way, and reads the table that is being written,";
                parser::refuse([(is_missed, what)])?;
                continue;
            }
            let due: Vec<_> = execution.changes.borrow_mut().extract_if(.., is_due).collect();
            if self.context.locks_keys() {
                execution.require_no_old_values(&due)?;
                execution.note_inserted_keys(&due);
            }
            let steps = change_list::note_in_order(execution, &due)?;
            for changes in due {
                let wait = Some(self.context.lock_wait());
                let broken = Some(&execution.interference.broken);
                apply::write_part(
                    self.context,
                    self.transaction,
                    &changes,
                    wait,
                    steps,
                    broken,
                    execution.returned(),
                )
                .await?;
                execution.end_crossings_to(&changes.layout);
                execution.note_written(&changes.layout);
                let mut unchecked = execution.interference.unchecked.borrow_mut();
                match unchecked.iter_mut().find(|known| known.layout.table.oid == changes.layout.table.oid) {
                    Some(known) => known.rows.extend(changes.rows),
                    None if changes.layout.is_in_foreign_key() || !execution.program.ctes.is_empty() => {
                        unchecked.push(changes)
                    }
                    None => {}
                }
            }
        }
        Ok(())
    }

    pub(crate) fn note_written(&self, layout: &Layout) {
        for execution in self.lineage() {
            *execution.interference.written.borrow_mut().entry(layout.table.oid).or_default() += 1;
        }
    }

    /// How often [`Self::note_written`] has been told of a table.
    pub(crate) fn writes_to(&self, table: Oid) -> usize {
        self.interference.written.borrow().get(&table).copied().unwrap_or(0)
    }

    /// Whether a table differs from what this statement is meant to see.
    pub(super) fn is_disturbed(&self, layout: &Layout) -> bool {
        self.writes_to(layout.table.oid) > 0
            || self.caller.is_some_and(|caller| !caller.is_volatile && caller.execution.is_disturbed(layout))
    }

    /// Applies this module's first rule to an operator.
    pub(crate) async fn keep_apart(&self, plan: &Plan, mut cursor: Cursor<'_>) -> Outcome<()> {
        if let Node::Write(write) = &plan.node {
            self.prepare_to_touch(&write.layout, None).await?;
        } else {
            for scan in plan.inputs.get(1).unwrap_or(plan).looked_up() {
                self.prepare_to_touch(&scan.layout, Some(scan)).await?;
            }
        }
        while cursor.next().await? {
            self.emit().await;
        }
        Ok(())
    }

    /// For a `scan` of a table, or else a write to it.
    async fn prepare_to_touch(&self, layout: &Layout, scan: Option<&Scan>) -> Outcome<()> {
        // A stable function sees what its caller does.
        if let Some(caller) = self.lineage().filter_map(|it| it.caller).find(|caller| caller.is_volatile) {
            let may_touch_others = scan.is_none() && (layout.is_in_foreign_key() || layout.family.is_some());
            if self.past.is_none() || scan.is_none() {
                caller.execution.write_early((!may_touch_others).then_some(&layout.table)).await?;
            }
        }
        if scan.is_some() && self.past.is_none() && self.is_disturbed(layout) {
            let what =
                format!("a stable trigger that reads \"{}\" after another has changed it", layout.table.name);
            return Err(Error::unsupported(what).into());
        }
        Ok(())
    }

    /// Whether [`Self::keep_apart`] must watch over an operator.
    #[inline]
    pub(crate) fn may_interfere(&self, plan: &Plan) -> bool {
        self.caller.is_some()
            && match &plan.node {
                Node::Join(join) => matches!(join.method, JoinMethod::Lookup),
                node => matches!(node, Node::Scan(_) | Node::Write(_)),
            }
    }

    /// Whether the transaction has written the row at `key` since this statement began, or the statement is about to.
    pub(crate) fn is_overtaken_at(&self, key: &Key) -> bool {
        self.past.as_ref().is_some_and(|past| self.transaction.has_replaced_since(past, key))
            || self.is_hidden_from_locks(key)
    }

    /// Fails if a routine has changed a row that this statement read and is about to change. One that it has rewritten with
    /// the same values passes: nothing is lost, and PostgreSQL, whose order of rows is not ours, may have come to it first.
    pub(crate) async fn require_unchanged(&self, layout: &Layout, old: &[Value]) -> Outcome<()> {
        if !self.is_disturbed(layout) {
            return Ok(());
        }
        let key = layout.row_key(old, &mut Vec::new());
        let stored = self.transaction.get(std::slice::from_ref(&key), Columns::ALL).await?.remove(0);
        let now = stored.map(|stored| layout.decode_all(&stored)).transpose()?;
        if now
            .is_some_and(|now| layout.table.visible().all(|(place, _)| now[place].is_identical(&old[place])))
        {
            return Ok(());
        }
        Err(already_changed().into())
    }

    /// Fails if a routine has redefined a table that this statement or one of its callers uses.
    pub(super) fn require_same_tables(&self) -> Result<()> {
        let catalog = self.context.catalog();
        for layout in self.lineage().flat_map(|execution| &execution.program.nesting.tables) {
            let (oid, name) = (layout.table.oid, &layout.table.name);
            let is_same =
                matches!(catalog.get(oid), Some(catalog::Object::Table(now)) if *now == layout.table);
            if !is_same || catalog.references_to(oid).next().is_some() != layout.is_referenced {
                let message = format!("cannot change \"{name}\" because it is being used by active queries");
                return Err(Error::new(code::OBJECT_IN_USE, message));
            }
        }
        Ok(())
    }
}

pub(super) fn already_changed() -> Error {
    let message = "tuple to be changed was already modified by an operation triggered by the current command";
    let hint =
        "Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.";
    Error::new(code::TRIGGERED_DATA_CHANGE_VIOLATION, message).with_hint(hint)
}
