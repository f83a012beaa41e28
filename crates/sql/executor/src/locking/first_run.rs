//! Under READ COMMITTED, a statement that has waited for a row, and cannot [look again](super::found_rows) by itself.
//!
//! It is run again whole, but reads at the snapshot of its first run. Only the rows that it is to lock or change are
//! then brought up to date. Conditions see them both so and [as they were found](super::as_found).
//!
//! Invariant: as in PostgreSQL, such a statement meets no row that was inserted while it waited.

use std::cell::{Cell, OnceCell, RefCell};
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use context::failure::{Failure, Outcome};
use planner::expression::Slot;
use planner::plan::{Partitions, Scan};
use protocol::{Epoch, HashMap, Key, KeyRange, TableId};
use transaction::{FirstRun, Isolation, Past, Reading, Transaction, existence_key};

use super::as_found::FirstSearch;
use super::migrants::{Migrant, Migrants};
use crate::Execution;
use crate::query::reader::Reader;

/// How rows that were found at an earlier snapshot are read again.
#[derive(Clone)]
pub struct Renewal {
    found_at: Epoch,
    reading: Reading,
    changed: Changed,
    /// Only their keys are to be locked, so a row stays as it was unless somebody has locked its key too.
    shares_keys: bool,
    /// Present if the rows are read by way of a partitioned table.
    migrants: Option<Migrants>,
}

/// The rows that have been found to differ by now, as they were at first, by their present keys.
type Changed = Rc<RefCell<HashMap<Key, Bytes>>>;

/// What one run of a statement knows of the others.
#[derive(Default)]
pub(crate) struct Runs {
    /// The snapshot of the first, if this one is to keep to that.
    first: OnceCell<Option<Epoch>>,
    /// It is a routine's statement, and can be run again while the client's stands.
    pub may_repeat_alone: bool,
    /// Its snapshot, if that has become necessary.
    pub must_repeat: Cell<Option<Epoch>>,
    /// Present if it can also start afresh by itself: whether that has become necessary.
    pub starts_afresh: Option<Cell<bool>>,
    changed: OnceCell<Changed>,
    pub(super) migrants: OnceCell<Migrants>,
    /// The stored row that a scan of renewed rows gave last.
    pub last_row: RefCell<Bytes>,
    /// For now, no row is brought up to date.
    pub leaves_rows_as_found: Cell<bool>,
    /// For the scans of partitions that are about to look for a changed row's partners, by their addresses.
    pub first_searches: RefCell<Vec<(usize, FirstSearch)>>,
}

impl Runs {
    /// Whether its routine can undo all that it has done, and not only its locks.
    pub fn can_be_undone_alone(&self) -> bool {
        self.starts_afresh.is_some()
    }
}

impl Execution<'_> {
    /// If `locking` has the statement run again, that keeps to the rows of this run.
    pub(crate) async fn keeping_to_its_rows<T>(
        &self,
        locking: impl Future<Output = Outcome<T>>,
    ) -> Outcome<T> {
        let (transaction, is_alone, locking) = (self.transaction, self.runs.may_repeat_alone, pin!(locking));
        if transaction.isolation() != Isolation::ReadCommitted || self.caller.is_some() && !is_alone {
            return locking.await;
        }
        let snapshot = transaction.working_snapshot().await?;
        let locked = if is_alone { transaction.lock_apart(locking).await } else { locking.await };
        let is_rerun = locked.as_ref().is_err_and(Failure::is_rerun);
        if is_rerun && is_alone {
            self.runs.must_repeat.set(Some(snapshot));
        } else if is_rerun && transaction.first_run().is_none() {
            transaction.set_first_run(Some(transaction.first_run_at(snapshot)));
        }
        locked
    }

    /// The same for the waits of a client's write for keys and parents, which are a part of `writing`.
    pub async fn keeping_to_its_source<T>(&self, writing: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let (transaction, program) = (self.transaction, self.program);
        let is_clients_write = self.caller.is_none() && program.changes_rows;
        let start = match is_clients_write && transaction.isolation() == Isolation::ReadCommitted {
            true => Some((transaction.working_snapshot().await?, transaction.fresh_starts())),
            false => None,
        };
        let written = writing.await;
        if let Some((snapshot, fresh_starts)) = start
            && written.as_ref().is_err_and(Failure::is_rerun)
            && transaction.first_run().is_none()
            && transaction.fresh_starts() == fresh_starts
        {
            transaction.set_first_run(Some(transaction.first_run_at(snapshot)));
        }
        written
    }

    /// For a routine's statement, whose caller will heed [`Runs::must_repeat`], undo its effects, and name the `first_run`.
    pub(crate) async fn prepare_to_repeat(&mut self, first_run: Option<&FirstRun>) -> Outcome<()> {
        self.runs.may_repeat_alone = true;
        let Some(first_run) = first_run else { return Ok(()) };
        Box::pin(self.keep_to(first_run)).await
    }

    /// From now on it reads as `first_run` did. If it cannot, the client's statement starts afresh.
    pub(super) async fn keep_to(&self, first_run: &FirstRun) -> Outcome<()> {
        let is_kept = self.try_to_keep_to(first_run).await?;
        if is_kept { Ok(()) } else { Err(self.transaction.restart_statement().into()) }
    }

    /// The same, or else false.
    pub async fn try_to_keep_to(&self, first_run: &FirstRun) -> Outcome<bool> {
        let is_kept = Box::pin(self.had_same_tables_at(first_run.snapshot)).await?;
        if is_kept {
            let first = self.runs.first.get_or_init(|| Some(first_run.snapshot));
            assert_eq!(*first, Some(first_run.snapshot), "a statement has one first run");
        }
        Ok(is_kept)
    }

    /// The snapshot of the first run, if this one reads as that did.
    pub(super) fn snapshot_kept_to(&self) -> Option<Epoch> {
        self.runs.first.get().copied().flatten()
    }

    /// Whether each table that it may read was there at `first`, as it is now. Any other would seem to lack rows.
    pub(super) async fn had_same_tables_at(&self, first: Epoch) -> Outcome<bool> {
        // It still has the catalog of that run, and to use a table that has changed since will fail the transaction.
        if self.transaction.schema_version().await? <= first {
            return Ok(true);
        }
        let (context, nesting) = (self.context, &self.program.nesting);
        let (database, now) = (&context.services.database, self.transaction.snapshot().await?);
        let earlier = context.services.catalog(&database.begin_reading_at(first), context.database).await?;
        let (catalog, state) = (context.catalog(), context.state.borrow());
        let is_same = |definition: TableId| {
            (earlier.exists(definition.0) || state.staged.own_objects.contains(&definition.0))
                && !database.may_have_changed(definition, first, now)
        };
        let is_in_reach = |schema| !catalog.is_temporary(schema) || catalog.temporary_schema == Some(schema);
        let may_read_any = nesting.calls_stable || nesting.fires_stable;
        let others = catalog.tables().filter(|table| may_read_any && is_in_reach(table.schema));
        let named = nesting.tables.iter().flat_map(|layout| layout.definitions.iter().copied());
        Ok(named.chain(others.map(|table| TableId(table.oid))).all(is_same))
    }

    /// The statement whose view of the rows this one has, if that has been run before.
    #[inline]
    pub(crate) fn repeated_statement(&self) -> Option<&Execution<'_>> {
        match self.caller {
            _ if self.runs.first.get().is_some() => Some(self),
            Some(caller) if caller.is_volatile => None,
            Some(caller) => caller.execution.repeated_statement(),
            None if self.program.nesting.targets.is_empty() && !self.program.changes_rows => None,
            None => self.transaction.first_run().map(|_| self),
        }
    }

    /// Has `reader` find what the first run of `statement` would have.
    pub(crate) async fn read_as_at_first(
        &self,
        statement: &Execution<'_>,
        scan: &Scan,
        reader: &mut Reader,
    ) -> Outcome<()> {
        if let Some(first_run) = self.transaction.first_run().filter(|_| statement.runs.first.get().is_none())
        {
            let is_kept = Box::pin(statement.had_same_tables_at(first_run.snapshot)).await?;
            _ = statement.runs.first.set(is_kept.then_some(first_run.snapshot));
            self.transaction.set_first_run(is_kept.then_some(first_run));
        }
        if let Some(&Some(found_at)) = statement.runs.first.get() {
            let is_target = self.is_target(scan.first) && !self.runs.leaves_rows_as_found.get();
            reader.reading = Reading::Earlier(found_at);
            reader.renewal = is_target.then(|| {
                let changed = self.runs.changed.get_or_init(Changed::default).clone();
                let shares_keys = self.program.nesting.shared_keys.contains(&scan.first);
                let is_leaf = !self.program.nesting.targets.contains(&(scan.layout.table.oid, scan.first));
                let migrants = is_leaf.then(|| self.runs.migrants.get_or_init(Migrants::default).clone());
                Renewal { found_at, reading: scan.reading, changed, shares_keys, migrants }
            });
            if is_target {
                reader.bounds = reader.keys_to_read();
            }
        }
        Ok(())
    }

    /// Whether the scan's index would lead to the row as it is now. Its filter leaves out what the index ensures.
    pub(crate) fn is_within(&self, bounds: &[KeyRange], scan: &Scan, stored: &[u8]) -> Outcome<bool> {
        let row = scan.layout.decode_all(stored)?;
        let entry = scan.layout.entry(scan.access.index, &row, self.context, &mut Vec::new())?;
        Ok(entry.is_some_and(|entry| {
            let range = bounds.get(bounds.partition_point(|range| range.end <= entry.key));
            range.is_some_and(|range| range.contains(&entry.key))
        }))
    }

    /// Whether any row may differ from [what was found](Self::row_as_found).
    #[inline]
    pub(crate) fn has_renewed_rows(&self) -> bool {
        self.runs.changed.get().is_some()
    }

    /// The row of `scan` that is in the frame, if a rival has changed it since.
    pub(super) fn row_as_found(&self, scan: &Scan) -> Option<Bytes> {
        let changed = self.runs.changed.get().filter(|_| self.is_target(scan.first))?.borrow();
        let row = &self.frame.borrow()[scan.first..];
        let is_present = !changed.is_empty() && !row[scan.layout.key[0]].is_null();
        changed.get(&is_present.then(|| scan.layout.row_key(row, &mut Vec::new()))?).cloned()
    }

    /// The same for a row of a partitioned table, which is stored as its leaf has it.
    pub(super) fn row_as_found_in_leaf(&self, node: &Partitions) -> Option<Bytes> {
        let changed = self.runs.changed.get().filter(|_| self.is_target(node.first))?.borrow();
        let row = &self.frame.borrow()[node.first..];
        let is_present = !changed.is_empty() && !row[node.family.oid_place].is_null();
        changed.get(&is_present.then(|| node.layout.row_key(row, &mut Vec::new()))?).cloned()
    }

    /// Has [`Self::row_as_found`] know these rows, and returns those that it knew.
    pub(super) fn swap_rows_as_found(&self, rows: HashMap<Key, Bytes>) -> HashMap<Key, Bytes> {
        self.runs.changed.get_or_init(Changed::default).replace(rows)
    }

    pub(super) fn is_target(&self, first: Slot) -> bool {
        // The leaves of a partitioned table have its slots.
        self.program.nesting.targets.iter().any(|target| target.1 == first)
    }
}

impl Renewal {
    /// Brings rows up to date, and leaves out those that have gone. So has one that was deleted and inserted again.
    pub(crate) async fn renew(
        &self,
        transaction: &Transaction,
        past: Option<&Past>,
        batches: Vec<&mut Vec<(Key, Bytes)>>,
    ) -> Outcome<()> {
        let found = Vec::from_iter(batches.iter().flat_map(|batch| batch.iter()).map(|row| row.0.clone()));
        let keys = transaction.follow_rows(&found, self.found_at).await?;

        let lasting = Vec::from_iter(keys.iter().flatten().cloned());
        let mut rows = transaction.get_as_of(past, &lasting, &[], self.reading).await?;
        if self.shares_keys {
            let now = transaction.snapshot().await?;
            let found = batches.iter().flat_map(|batch| batch.iter()).zip(&keys).filter(|it| it.1.is_some());
            for (((key, as_found), present), row) in found.zip(&mut rows) {
                if present.as_ref() == Some(key)
                    && row.as_ref().is_some_and(|row| row != as_found)
                    && !transaction.may_have_changed(&[existence_key(key)], self.found_at, now).await?
                {
                    *row = Some(as_found.clone());
                }
            }
        }
        let (mut keys, mut rows, mut changed) =
            (keys.into_iter(), rows.into_iter(), self.changed.borrow_mut());
        for batch in batches {
            batch.retain_mut(|(key, row)| {
                let Some(present) = keys.next().flatten() else { return false };
                let Some(now) = rows.next().flatten() else { return false };
                if present.table() != key.table() {
                    let Some(migrants) = &self.migrants else { return false };
                    migrants
                        .borrow_mut()
                        .insert(key.clone(), Migrant { as_found: row.clone(), key: present, now });
                    return true;
                }
                *key = present;
                if now == *row {
                    changed.remove(key);
                } else {
                    changed.insert(key.clone(), std::mem::replace(row, now));
                }
                true
            });
        }
        Ok(())
    }
}
