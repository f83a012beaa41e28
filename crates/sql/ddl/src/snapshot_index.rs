//! Fills a large index beside writers from one snapshot, so that its entries reach storage sorted, and as a rule as files.
//!
//! 1. The entries of the snapshot's rows are [staged](crate::stage) in new storage, of which writers know nothing.
//! 2. A commit gives the index that storage. From then on writers keep their own rows' entries there.
//! 3. Storage's change logs name the rows that were written in between, and each gets the entries that it should have.
//!
//! Until then the index has entries that are out of date. No query uses it yet, but they would make a unique one refuse rows.
//!
//! Invariant: the index gets empty storage again before any other way of filling it takes over from step 3.

use std::rc::Rc;

use catalog::{Catalog, IndexKind, Object, Oid, Table};
use context::Context;
use context::failure::{Failure, Outcome};
use context::services::leases::Lease;
use executor::Batches;
use planner::bind::Binder;
use planner::plan::Layout;
use protocol::{ClusterVersion, HashSet, Key, KeySet};
use transaction::{ChangedKeys, Reading, Transaction};
use types::Value;

use super::task::{Protection, Task, given_up, layout_of, load_entries, own_catalog, place_of_index};
use super::writers::Manner;
use super::{Editor, writers};
use crate::stage::{Stage, keys_of};

/// So many rows are brought up to date in one commit. A batch that loses to a writer is halved.
const ROWS_PER_BATCH: usize = 512;
/// Beside other clients, the scan reads so many at once.
const ROWS_BESIDE_CLIENTS: usize = 4096;

pub struct SnapshotIndex<'a> {
    pub context: &'a Context,
    pub task: &'a Task,
    pub table: Oid,
    pub index: Oid,
    pub is_concurrent: bool,
}

impl SnapshotIndex<'_> {
    /// Returns false if the index has to be filled in another way. It then has no entries but those of writers.
    pub async fn fill(&self, rows_storage: Oid) -> Outcome<bool> {
        let (context, services) = (self.context, &self.context.services);
        let past = services.database.begin_internal();
        let built = async {
            past.expect_writes();
            let catalog = own_catalog(context, &past).await?;
            context.state.borrow_mut().catalog = catalog.clone();
            match self.table_in(&catalog, rows_storage) {
                Some(table) if self.suits(table, &past).await? => {
                    self.build(&catalog, table, &past).await.map(Some)
                }
                _ => Ok(None),
            }
        };
        let lease = match built.await {
            Ok(Some(lease)) => lease,
            Err(failure) if !is_passing(&failure) => return Err(failure),
            _ => return Ok(false),
        };
        if !self.give_storage(rows_storage, lease.storages[0], Some(&lease)).await? {
            return Ok(false);
        }
        match self.catch_up(rows_storage, &past).await {
            Err(failure) if is_passing(&failure) => {
                let empty = services.draw_oids(1, context.catalog().wraparound).await?;
                self.give_storage(rows_storage, empty.into_iter().next().expect("one was drawn"), None)
                    .await
                    .map(|_| false)
            }
            caught_up => caught_up,
        }
    }

    /// `None` if its rows have been rewritten, which has filled the index anew, or if the index is gone.
    fn table_in<'b>(&self, catalog: &'b Catalog, rows_storage: Oid) -> Option<&'b Rc<Table>> {
        let Some(Object::Table(table)) = catalog.get(self.table) else { return None };
        let is_same = table.indexes[0].storage == rows_storage && self.task.is_upheld(catalog);
        is_same.then_some(table)
    }

    async fn suits(&self, table: &Table, past: &Transaction) -> Outcome<bool> {
        let (services, place) = (&self.context.services, place_of_index(table, self.index));
        let index = &layout_of(self.context, self.table)?.indexes[place];
        Ok(services.database.cluster_version() >= ClusterVersion::V10
            && table.indexes[place].kind == IndexKind::Plain
            && table.indexes[place].exclusion.is_none()
            && table.successor.is_none()
            && !(index.is_inverted() || index.is_unsteady || index.reads_clock)
            && past.size_bytes(all_keys(table.indexes[0].storage).ranges().to_vec()).await?
                >= services.bulk.least_bytes_for_files as u64)
    }

    async fn build(&self, catalog: &Catalog, table: &Table, past: &Transaction) -> Outcome<Rc<Lease>> {
        let (context, place) = (self.context, place_of_index(table, self.index));
        let (mut catalog, mut table) = (catalog.clone(), table.clone());
        let storages = context.services.draw_oids(1, catalog.wraparound).await?;
        table.indexes[place].storage = storages.into_iter().next().expect("one was drawn");
        catalog.put(table);
        let layout = Binder::new(context, &catalog).layout(catalog.table(self.table))?;
        let mut stage = Stage::new(context, past, layout.clone(), place..place + 1);
        let mut reader = self.task.reader(&layout, Reading::Untracked);
        let mut next_rows = async || {
            let _permit = context.services.database.await_step().await;
            let batches = if context.services.must_be_gentle() {
                Batches::Small { rows: ROWS_BESIDE_CLIENTS }
            } else {
                Batches::Usual
            };
            let position = std::mem::take(reader.position());
            reader.resume(&position, batches);
            reader.next(past, &layout).await
        };
        while let Some(rows) = stage.alongside(next_rows()).await? {
            for row in &rows {
                stage.push(row).await?;
            }
            context.count_progress(rows.len(), 0);
        }
        stage.finish_leased().await
    }

    /// Returns false if the table is no longer the one that was scanned.
    async fn give_storage(&self, rows_storage: Oid, storage: Oid, lease: Option<&Lease>) -> Outcome<bool> {
        let context = self.context;
        if self.is_concurrent {
            writers::await_writers(context, &[self.table]).await?;
        }
        lease.inspect(|lease| lease.stop_renewing());
        let give = async |transaction: &Transaction| {
            let catalog = own_catalog(context, transaction).await?;
            context.state.borrow_mut().catalog = catalog.clone();
            let Some(table) = self.table_in(&catalog, rows_storage) else { return Ok(false) };
            let (mut table, place) = (Table::clone(table), place_of_index(table, self.index));
            // An earlier try may have committed unbeknown to us.
            if std::mem::replace(&mut table.indexes[place].storage, storage) == storage {
                return Ok(true);
            }
            if let Some(lease) = lease {
                lease.require(transaction).await?;
                lease.end(transaction)?;
            }
            let mut editor = Editor::new(context, transaction);
            editor.manner = Manner::after_scan(context, self.is_concurrent);
            editor.catalog.put(table);
            editor.publish().await.map(|()| true)
        };
        let is_given = context.services.patiently(give).await?;
        context.services.untidy.raise();
        Ok(is_given)
    }

    /// Returns false if the table has been rewritten meanwhile.
    async fn catch_up(&self, rows_storage: Oid, past: &Transaction) -> Outcome<bool> {
        let (services, after) = (&self.context.services, past.snapshot().await?);
        let through = services.patiently(async |present| Ok(present.snapshot().await?)).await?;
        let mut changed = ChangedKeys::new(&services.database, all_keys(rows_storage), after, through);
        while let Some(mut keys) = changed.next().await? {
            keys.sort();
            let mut rest = &keys[..];
            while !rest.is_empty() {
                let mut rows = 2 * ROWS_PER_BATCH.min(rest.len());
                let batch = async |transaction: &Transaction| {
                    rows = (rows / 2).max(1);
                    self.renew_entries(rows_storage, &rest[..rows], past, transaction).await
                };
                let _permit = services.database.await_step().await;
                if !services.patiently(batch).await? {
                    return Ok(false);
                }
                rest = &rest[rows..];
            }
        }
        Ok(true)
    }

    /// Whoever changes one of these rows meanwhile writes or deletes its entry, and so fails this transaction.
    async fn renew_entries(
        &self,
        rows_storage: Oid,
        keys: &[Key],
        past: &Transaction,
        transaction: &Transaction,
    ) -> Outcome<bool> {
        let context = self.context;
        // A writer may only delete an entry that is absent, which a checker sees and no comparison of values does.
        transaction.export_snapshot().await?;
        let catalog = own_catalog(context, transaction).await?;
        context.state.borrow_mut().catalog = catalog.clone();
        self.task.is_upheld(&catalog).then_some(()).ok_or_else(given_up)?;
        let Some(table) = self.table_in(&catalog, rows_storage) else { return Ok(false) };
        let (layout, place) = (layout_of(context, self.table)?, place_of_index(table, self.index));
        let (old, new) = (rows_at(past, &layout, keys).await?, rows_at(transaction, &layout, keys).await?);
        let entries_of = |rows: &[Vec<Value>]| {
            let entries = governor::paced(rows).map(|row| layout.entry(place, row, context, &mut Vec::new()));
            entries
                .filter_map(|entry| entry.map(|it| it.map(|it| it.key)).transpose())
                .collect::<Result<Vec<_>, _>>()
        };
        let wanted = HashSet::from_iter(entries_of(&new)?);
        entries_of(&old)?
            .into_iter()
            .filter(|key| !wanted.contains(key))
            .try_for_each(|key| transaction.delete(key))?;
        load_entries(context, transaction, &layout, place, &new, Protection::Entries).map(|()| true)
    }
}

async fn rows_at(transaction: &Transaction, layout: &Layout, keys: &[Key]) -> Outcome<Vec<Vec<Value>>> {
    let stored = transaction.get(keys, Reading::Untracked).await?;
    Ok(governor::paced(stored).flatten().map(|row| layout.decode_all(&row)).collect::<Result<_, _>>()?)
}

fn all_keys(storage: Oid) -> KeySet {
    (0..=u8::MAX).flat_map(|bucket| keys_of(&[storage], bucket).ranges().to_vec()).collect()
}

/// Whether it says nothing against a scan in batches, each with a snapshot of its own.
fn is_passing(failure: &Failure) -> bool {
    use transaction::Error::{HistoryLost, SnapshotTooOld};
    failure.is_timeout()
        || matches!(failure, Failure::Transaction(error) if matches!(**error, HistoryLost | SnapshotTooOld))
}
