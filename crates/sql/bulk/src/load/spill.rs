//! Lets a transaction of many statements write more than one journal entry holds.
//!
//! Between two statements, its write set is moved to [staged](ddl::stage) storage. A table that it has written much is
//! first *copied*: it gets new storage, with the rows that the transaction sees. From then on the table's writes are just
//! stored there. So memory is bounded, and no commit is larger than a load's. If a consumer is owed
//! each of those writes, the [change list](transaction::ChangeList) is staged first.
//!
//! Invariant: a table's reads and writes are forgotten only if nobody else knows its storage, or the commit fails should
//! anybody else have written that storage.

use std::cmp::Reverse;
use std::rc::Rc;

use catalog::Table;
use context::Context;
use context::failure::Outcome;
use context::services::leases::Lease;
use context::table_locks;
use ddl::stage::{Stage, StagedSteps, store_writes};
use executor::change_list::{is_rewritten_reluctantly, is_watched, may_stage_steps};
use planner::bind::Binder;
use protocol::TableId;
use transaction::{Departures, Error, Reading, Transaction};

use super::rewrite::is_worth_copying;
use super::{adopt_copy, copy_into, is_empty, replace_empty, with_new_storage};

/// A reason to move a transaction's writes to staged storage. Afterwards they cannot be undone one by one.
#[derive(Clone, Copy, PartialEq)]
pub enum Spill {
    /// It has staged tables, and their later writes would make its commit a large one.
    Staged,
    /// Its write set does not fit in one entry.
    Overflow,
    /// Its commit was so large that it timed out, or outlasted its checkers. A load of an empty table needs neither.
    FailedCommit,
}

/// A table that is to get new storage.
struct Copied {
    table: Rc<Table>,
    /// Its old storage has no committed row.
    is_empty: bool,
}

impl Spill {
    /// Why the transaction should spill before its next statement, or before its commit, if it should.
    #[inline]
    pub fn due(context: &Context, transaction: &Transaction, is_committing: bool) -> Option<Spill> {
        let (bytes, sizes) = (transaction.written_bytes(), &context.services.bulk);
        let has_long_change_list =
            transaction.check_size().is_err() && !told_storages(context, transaction).is_empty();
        if has_long_change_list || bytes > sizes.changed_bytes.max(sizes.shared_table_bytes) {
            return Some(Spill::Overflow);
        }
        let worthwhile_bytes = if is_committing { sizes.stride.batch_bytes } else { sizes.buffer_bytes };
        let has_many_staged = || {
            let staged = &context.state.borrow().staged;
            staged.has_rows() && bytes > staged.unspilled_bytes + worthwhile_bytes
        };
        (bytes > worthwhile_bytes && has_many_staged()).then_some(Spill::Staged)
    }

    /// Whether a commit that has failed for want of time may get through after a spill.
    pub fn may_rescue(context: &Context, transaction: &Transaction) -> bool {
        transaction.written_bytes() > context.services.bulk.buffer_bytes
    }

    /// Calls `begin` before it does anything that a savepoint cannot undo. If it fails after that, the transaction must
    /// not commit. Before that, it may ask to be run again.
    pub async fn run(
        self,
        context: &Context,
        transaction: &Transaction,
        begin: impl FnOnce(),
    ) -> Outcome<()> {
        transaction.expect_writes();
        let told = told_storages(context, transaction);
        let leases = leases_to_store_under(context, transaction, &told);
        let mut spilled: Vec<_> = leases.iter().flat_map(|it| &it.storages).copied().map(TableId).collect();
        let copies = self.choose_copies(context, transaction, &spilled, &told).await?;
        let is_leaving = |storage: &TableId| {
            spilled.contains(storage) || copies.iter().any(|it| it.table.indexes[0].storage == storage.0)
        };
        let leaving: Vec<_> = told.iter().copied().filter(is_leaving).collect();
        // The change list alone may be too long, if rows have been changed again and again.
        let stages_steps = !leaving.is_empty() || !told.is_empty() && self == Spill::Overflow;
        if !leases.is_empty() || !copies.is_empty() || stages_steps {
            for Copied { table, .. } in copies.iter().filter(|_| context.locks_keys()) {
                let lock = table_locks::lock_for_copy(context, transaction, table.oid);
                match self {
                    // No statement follows, and the commit fails if the table has been written.
                    Spill::FailedCommit => transaction.lock_unseen(lock).await?,
                    _ => lock.await?,
                }
            }
            match transaction.confirm_earlier_statements().await {
                // The commit of a load may do without the checkers' past.
                Err(Error::SnapshotTooOld) if self != Spill::Overflow => return Ok(()),
                Err(Error::SnapshotTooOld) => Box::pin(transaction.vouch_for_earlier_statements()).await?,
                confirmed => confirmed?,
            }
            begin();
            if stages_steps {
                Box::pin(StagedSteps::spill(context, transaction, &leaving)).await?;
            }
            for lease in leases {
                store_writes(context, transaction, lease).await?;
            }
            transaction.forget_tables(&spilled);
            for copied in &copies {
                let is_told = leaving.contains(&TableId(copied.table.indexes[0].storage));
                copied.copy(context, transaction, is_told).await?;
            }
            spilled = copies.iter().flat_map(|copied| storages(&copied.table)).collect();
            transaction.forget_tables(&spilled);
            for Copied { table, .. } in copies.iter().filter(|copied| !copied.is_empty) {
                transaction.require_table(TableId(table.indexes[0].storage));
            }
        }
        context.state.borrow_mut().staged.unspilled_bytes = transaction.written_bytes();
        Ok(transaction.check_size()?)
    }

    /// The tables that have been written most, until the rest fits. The others stay ordinary writes, so a hot counter
    /// that the transaction has also changed does not make it lose. The writes to `staged` storage need no copy.
    async fn choose_copies(
        self,
        context: &Context,
        transaction: &Transaction,
        staged: &[TableId],
        told: &[TableId],
    ) -> Outcome<Vec<Copied>> {
        let (catalog, sizes) = (context.catalog(), &context.services.bulk);
        let mut written = transaction.written_bytes_by_table();
        written.retain(|storage, _| *storage >= TableId::FIRST_FOR_USERS && !staged.contains(storage));
        let mut left_bytes: usize = written.values().sum();
        let fitting_bytes = match self {
            Spill::Staged => return Ok(Vec::new()),
            // The rest is changes of schema, which no copy would take out of the write set.
            Spill::Overflow if left_bytes <= sizes.changed_bytes && transaction.check_size().is_ok() => {
                return Ok(Vec::new());
            }
            Spill::Overflow => sizes.changed_bytes - sizes.buffer_bytes.min(sizes.changed_bytes / 2),
            Spill::FailedCommit => 0,
        };
        if left_bytes <= fitting_bytes {
            return Ok(Vec::new());
        }
        let bytes_of = |table: &Table| storages(table).filter_map(|it| written.get(&it)).sum::<usize>();
        let may_copy =
            |table: &&Rc<Table>| bytes_of(table) > 0 && !must_stay(context, transaction, table, told);
        let mut tables: Vec<_> = catalog.tables().filter(may_copy).collect();
        tables.sort_by_key(|table| Reverse(bytes_of(table)));
        let (mut copies, committed) = (Vec::new(), transaction.without_own_writes());
        committed.expect_writes();
        for table in tables.into_iter().take_while(|table| bytes_of(table) >= sizes.stride.batch_bytes) {
            let storage = TableId(table.indexes[0].storage);
            let is_own = context.state.borrow().staged.own_storage.contains(&storage.0);
            if !is_own && left_bytes <= fitting_bytes {
                continue;
            }
            let is_empty = !is_own && is_empty(&committed, storage).await?;
            if is_own || is_empty || self == Spill::Overflow && is_worth_copying(transaction, storage).await?
            {
                left_bytes -= bytes_of(table);
                copies.push(Copied { table: table.clone(), is_empty });
            }
        }
        Ok(copies)
    }
}

impl Copied {
    /// `is_told` says that the change list has all that was written to the old storage.
    async fn copy(&self, context: &Context, transaction: &Transaction, is_told: bool) -> Outcome<()> {
        let old = Binder::new(context, &context.catalog()).unrestricted().layout(&self.table)?;
        let (mut catalog, layout) = with_new_storage(context, self.table.oid).await?;
        let mut stage = Stage::new(context, transaction, layout.clone(), 0..layout.indexes.len());
        if !self.is_empty {
            stage.watch(old.indexes[0].storage);
            transaction.note_copy(layout.indexes[0].storage, old.indexes[0].storage);
        }
        // The caller has the commit validate the whole table.
        copy_into(&mut stage, transaction, &old, Reading::Schema, async |_| Ok(())).await?;
        // Only the commit of a transaction with a lease looks at the storage that it has replaced.
        stage.finish_staged().await?;
        if self.is_empty {
            replace_empty(context, &mut catalog, &old);
        }
        adopt_copy(context, transaction, (catalog, self.is_empty || is_told), &old, Departures::default())
    }
}

/// The storage of the rows of each table that has been changed, and [whose steps may be staged](may_stage_steps).
fn told_storages(context: &Context, transaction: &Transaction) -> Vec<TableId> {
    let (catalog, followed) = (context.catalog(), transaction.followed_tables());
    let changed = catalog.tables().filter(|table| followed.contains(&TableId(table.oid)));
    let told = changed.filter(|table| may_stage_steps(context, transaction, table));
    told.map(|table| TableId(table.indexes[0].storage)).collect()
}

/// Whether the writes to `table` stay in the write set, for the sake of a publication. `told` is from [`told_storages`].
fn must_stay(context: &Context, transaction: &Transaction, table: &Table, told: &[TableId]) -> bool {
    match transaction.check_size() {
        _ if told.contains(&TableId(table.indexes[0].storage)) => false,
        Ok(()) => is_rewritten_reluctantly(context, transaction, table),
        Err(_) => is_watched(context, transaction, table),
    }
}

fn storages(table: &Table) -> impl Iterator<Item = TableId> {
    table.indexes.iter().map(|index| TableId(index.storage))
}

/// Those of the transaction's leases whose storage has been written since it was staged. Storage is left out if its writes
/// [must stay](must_stay), or if the change list refers to them and its table has since got other storage.
fn leases_to_store_under(context: &Context, transaction: &Transaction, told: &[TableId]) -> Vec<Rc<Lease>> {
    let (catalog, written) = (context.catalog(), transaction.written_bytes_by_table());
    let watched = catalog.tables().filter(|table| must_stay(context, transaction, table, told));
    let watched: Vec<_> = watched.map(|table| table.indexes[0].storage).collect();
    let is_wanted = |lease: &&Rc<Lease>| {
        lease.storages.iter().any(|&storage| written.contains_key(&TableId(storage)))
            && !watched.contains(&lease.storages[0])
            && (told.contains(&TableId(lease.storages[0]))
                || !transaction.must_keep_writes_to(TableId(lease.storages[0])))
    };
    context.state.borrow().staged.leases.iter().filter(is_wanted).cloned().collect()
}
