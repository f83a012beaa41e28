//! Fills storage that no other transaction can see yet, with any number of rows, in bounded memory.
//!
//! A few rows become ordinary writes of the client's transaction. More are *staged*: they are committed ahead of
//! it in many small transactions, under a lease. They are hidden because only the client's uncommitted catalog
//! names their storage, so they appear all at once with its commit, or never.
//!
//! Very many are sorted in a [spool], and reach storage as [files]. One function chooses that [route].
//!
//! Invariant: storage is staged by one statement, which also gave it its id. So a rollback to any savepoint
//! either keeps all of its rows or forgets the storage. Only a spill changes it later.

mod buffer;
mod files;
mod loss;
mod pipeline;
mod route;
mod seen;
mod spool;
mod steps;

use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use catalog::IndexKind;
use context::failure::{Failure, Outcome};
use context::services::leases::{Lease, Purpose};
use context::{Context, pace};
use executor::{change_list, duplicate_in_new_index, duplicate_key};
use planner::plan::Layout;
use protocol::{Epoch, Key, TableId, limits};
use transaction::runs::Record;
use transaction::{Reading, Transaction};
use types::Value;

use self::buffer::Batch;
pub use self::buffer::Buffer;
use self::files::Builder;
pub use self::files::keys_of;
pub use self::loss::{LONGEST_REPEATED, age, explain_loss};
use self::pipeline::{Fault, Pipeline};
use self::route::{Moment, Route};
use self::spool::{Merge, Spool};
pub use self::steps::StagedSteps;

/// While rows keep coming, the commits in flight take their next steps after this many.
const ROWS_BETWEEN_STEPS: u64 = 16;
/// The buffer takes one of these at most. The rest is for its growth, the commits in flight and the filter of keys.
const SHARES_OF_MEMORY: usize = 8;

/// Takes the rows for some indexes of one table, whose storage must be new and empty.
pub struct Stage<'a> {
    context: &'a Context,
    transaction: &'a Transaction,
    layout: Rc<Layout>,
    indexes: Range<usize>,
    /// Nothing is staged while this is set, however many rows are pushed.
    pub is_holding_back: bool,
    /// While this is set the rows are no copies, so consumers are sent them, in the order in which they are pushed.
    pub are_rows_new: bool,
    /// The rows are what a `DELETE` leaves of a table, so full disks take them for as long as they can.
    pub frees_room: bool,
    /// How many have been pushed.
    rows: u64,
    buffer: Buffer,
    /// Storage that the rows come from, and that others may write. That fails the commit, so it is watched.
    source: Option<TableId>,
    /// How much has been staged since it was last looked at.
    unwatched_bytes: usize,
    /// Present once anything is staged.
    pipeline: Option<Pipeline<'a>>,
    /// The rows that are to become files. While it is there, no batch of rows has been sent.
    spool: Option<Spool>,
    /// Readers of the row log take no batch from now on for new rows.
    is_settled: bool,
    scratch: Vec<u8>,
}

impl<'a> Stage<'a> {
    pub fn new(
        context: &'a Context,
        transaction: &'a Transaction,
        layout: Rc<Layout>,
        indexes: Range<usize>,
    ) -> Stage<'a> {
        transaction.guard_schema(TableId(layout.table.oid));
        Stage {
            context,
            transaction,
            layout,
            indexes,
            is_holding_back: false,
            are_rows_new: false,
            frees_room: false,
            rows: 0,
            buffer: Buffer::default(),
            source: None,
            unwatched_bytes: 0,
            pipeline: None,
            spool: None,
            is_settled: false,
            scratch: Vec::new(),
        }
    }

    /// Has it fail soon after `storage` is written, and not only at the commit, which must require all of that storage.
    pub fn watch(&mut self, storage: TableId) {
        let is_own = self.context.state.borrow().staged.own_storage.contains(&storage.0);
        self.source = (!is_own).then_some(storage);
    }

    /// What the rows that are not on their way yet would count for as ordinary writes.
    pub fn unsent_bytes(&self) -> usize {
        self.buffer.bytes()
    }

    /// The memory that the rows so far would take in a transaction's write set.
    pub fn memory_as_writes(&self) -> usize {
        self.buffer.memory_as_writes
    }

    /// What the new rows so far would add to a transaction's change list.
    pub fn step_bytes(&self) -> usize {
        self.buffer.step_bytes
    }

    /// The memory that the rows take here.
    pub fn memory(&self) -> usize {
        self.buffer.memory()
    }

    /// The encoded new rows that have not been staged, in no order.
    pub fn held_rows(&self) -> impl Iterator<Item = &[u8]> {
        self.buffer.rows()
    }

    /// Whether the rows so far are too many to become ordinary writes.
    fn is_large(&self) -> bool {
        self.pipeline.is_some() || self.buffer.bytes() >= self.context.services.bulk.stride.batch_bytes
    }

    /// Adds a row that has passed its checks. A duplicate key may be reported by any later call.
    pub async fn push(&mut self, row: &[Value]) -> Outcome<()> {
        pace(1);
        let layout = &*self.layout;
        let mut row_key =
            if self.indexes.start > 0 { layout.row_key(row, &mut self.scratch) } else { Key::default() };
        for index in self.indexes.clone() {
            for entry in layout.entries(index, row, self.context, &mut self.scratch)? {
                let value = if index == 0 {
                    row_key.clone_from(&entry.key);
                    Layout::write_row(row, &mut self.scratch)
                } else {
                    layout.write_entry(index, &row_key, row, &mut self.scratch)
                };
                let is_unique = entry.unique && layout.table.indexes[index].kind != IndexKind::RowId;
                let place = (index == 0 && self.are_rows_new).then_some(self.rows);
                self.buffer.push(Record { key: &entry.key, value, is_unique, place });
            }
        }
        self.rows += 1;
        let affordable = governor::memory_left().saturating_add(self.buffer.bytes()) / SHARES_OF_MEMORY;
        let room = self.context.services.bulk.buffer_bytes.min(affordable);
        if self.buffer.bytes() > room && self.is_large() && !self.is_holding_back {
            Box::pin(self.send_all_but(room)).await?;
        }
        if self.rows.is_multiple_of(ROWS_BETWEEN_STEPS) {
            self.alongside(async { Ok(()) }).await
        } else {
            Ok(())
        }
    }

    /// Waits for `work`, such as the next rows, while the staged batches go on committing.
    pub async fn alongside<T>(&mut self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let mut work = pin!(work);
        poll_fn(|task| match self.pipeline.as_mut().map(|pipeline| pipeline.advance(task)) {
            Some(Err(fault)) => Poll::Ready(Err(self.explain(fault))),
            _ => work.as_mut().poll(task),
        })
        .await
    }

    /// Returns an epoch that has every batch of the rows so far, and none of those that are pushed afterwards. Rows that
    /// are in the spool will be in no batch, and are known by their places.
    pub async fn settle(&mut self) -> Outcome<Epoch> {
        self.send_all_but(0).await?;
        self.is_settled = true;
        let settled = self.pipeline.as_mut().expect("something has been staged").settle().await;
        settled.map_err(|fault| self.explain(fault))
    }

    /// Afterwards the transaction sees every row, and its commit makes them visible.
    pub async fn finish(mut self) -> Outcome<()> {
        if !self.is_large() {
            let batch = self.buffer.take_batch(usize::MAX).map_err(|key| self.duplicate(&key))?;
            if self.are_rows_new {
                change_list::note_inserts(
                    self.context,
                    self.transaction,
                    &self.layout.table,
                    batch.keys_in_order(),
                );
            }
            return Ok(batch.put_into(self.transaction)?);
        }
        self.finish_staged().await
    }

    /// As [`Self::finish`], but the rows are staged however few they are.
    pub async fn finish_staged(self) -> Outcome<()> {
        let context = self.context;
        let lease = self.finish_leased().await?;
        context.state.borrow_mut().staged.leases.push(lease);
        Ok(())
    }

    /// The same, and it is for the caller to end the lease.
    pub async fn finish_leased(mut self) -> Outcome<Rc<Lease>> {
        self.send_all_but(0).await?;
        self.take_route(Moment::End).await?;
        let pipeline = self.pipeline.take().expect("something has been staged");
        pipeline.finish(self.transaction).await.map_err(|fault| self.explain(fault))
    }

    /// Gives back the encoded new rows in their order. None may have been staged.
    pub fn into_rows(self) -> impl Iterator<Item = Vec<u8>> + use<> {
        assert!(self.pipeline.is_none(), "rows of {} have been staged already", self.layout.table.name);
        self.buffer.into_rows()
    }

    /// Begins or ends the spool, as the route says.
    async fn take_route(&mut self, moment: Moment) -> Outcome<()> {
        let route = self.route(moment);
        let pipeline = self.pipeline.as_mut().expect("something is being staged");
        let ended = match (route, self.spool.take()) {
            (Route::Spool, spool) => {
                self.spool = spool.or_else(|| Some(Spool::new(self.context)).filter(|it| !it.is_full()));
                Ok(())
            }
            (_, None) => Ok(()),
            (Route::Files, Some(spool)) => Box::pin(Builder::new(self.context, pipeline, spool).run()).await,
            (Route::Batches, Some(spool)) => Box::pin(self.send_as_rows(spool)).await,
        };
        ended.map_err(|fault| self.explain(fault))
    }

    async fn send_as_rows(&mut self, spool: Spool) -> Result<(), Fault> {
        assert!(!self.is_settled, "new rows of {} would pass for copies", self.layout.table.name);
        let (services, pipeline) =
            (&*self.context.services, self.pipeline.as_mut().expect("a spool has one"));
        for runs in spool.runs {
            let mut merge = Merge::of(runs)?;
            while let Some(head) = merge.next()? {
                pace(1);
                // The merge has seen any duplicate, so storage need not be asked.
                self.buffer.push(Record { is_unique: false, ..head.record() });
                if self.buffer.bytes() >= services.stride().batch_bytes {
                    pipeline.send(self.buffer.take_batch(usize::MAX).map_err(Fault::Duplicate)?).await?;
                }
            }
        }
        if self.buffer.bytes() > 0 {
            pipeline.send(self.buffer.take_batch(usize::MAX).map_err(Fault::Duplicate)?).await?;
        }
        Ok(())
    }

    /// Spools the buffer or starts to commit batches, until no more than `kept_bytes` are left in the buffer.
    async fn send_all_but(&mut self, kept_bytes: usize) -> Outcome<()> {
        let services = &*self.context.services;
        let moment = if self.pipeline.is_none() { Moment::Beginning } else { Moment::Midway };
        if self.pipeline.is_none() {
            let storages = self.layout.indexes[self.indexes.clone()].iter().map(|index| index.storage.0);
            let is_temporary = self.context.catalog().is_temporary(self.layout.table.schema);
            let purpose = match self.indexes.start {
                0 if !is_temporary => Purpose::Rows { database: self.context.database },
                _ => Purpose::Unpublished,
            };
            let lease =
                services.lease(storages.collect(), self.context.catalog().wraparound, purpose).await?;
            self.pipeline = Some(Pipeline::new(services, lease, self.frees_room));
        }
        self.take_route(moment).await?;
        let kept_bytes = if self.spool.is_some() { 0 } else { kept_bytes };
        self.unwatched_bytes +=
            self.buffer.bytes().saturating_sub(kept_bytes).max(services.stride().batch_bytes);
        if let Some(source) = self.source.filter(|_| self.unwatched_bytes > services.bulk.buffer_bytes) {
            let (context, transaction) = (self.context, self.transaction);
            self.unwatched_bytes = 0;
            let check = async {
                match transaction.check_table(source).await {
                    Err(transaction::Error::Unavailable(_) | transaction::Error::Overloaded) => Ok(()),
                    checked => checked.map_err(|error| explain_loss(context, error.into())),
                }
            };
            self.alongside(check).await?;
        }
        if let Some((spool, pipeline)) = self.spool.as_mut().zip(self.pipeline.as_mut()) {
            pipeline.note_keys(self.buffer.records().filter(|it| it.is_unique).map(|it| it.key));
            let added = spool.add(self.context, &mut self.buffer);
            return added.map_err(|trouble| self.explain(trouble.into()));
        }
        while let Some(pipeline) = self.pipeline.as_mut().filter(|_| self.buffer.bytes() > kept_bytes) {
            let sent = match self.buffer.take_batch(services.stride().batch_bytes) {
                Ok(batch) => pipeline.send(batch).await,
                Err(key) => Err(Fault::Duplicate(key)),
            };
            sent.map_err(|fault| self.explain(fault))?;
        }
        Ok(())
    }

    fn explain(&self, fault: Fault) -> Failure {
        match fault {
            Fault::Duplicate(key) => self.duplicate(&key).into(),
            Fault::Other(failure) => failure,
        }
    }

    fn duplicate(&self, key: &Key) -> types::Error {
        let layout = &*self.layout;
        let index = layout.indexes.iter().position(|index| key.table() == Some(index.storage));
        let (index, mut columns) = (index.expect("every record is in one of the indexes"), key.columns());
        let own = &layout.indexes[index];
        let values: Vec<_> =
            (0..own.keys.len()).map(|place| own.decode(place, &mut columns).unwrap_or_default()).collect();
        let error = duplicate_key(layout, index, &values, self.context);
        if self.indexes.start == 0 { error } else { duplicate_in_new_index(error, layout, index) }
    }
}

/// Commits what `transaction` has since written to the storage under `lease`. The caller then has it forget those writes.
pub async fn store_writes(context: &Context, transaction: &Transaction, lease: Rc<Lease>) -> Outcome<()> {
    let services = &*context.services;
    let keys = transaction.changed_keys(&Vec::from_iter(lease.storages.iter().copied().map(TableId)));
    if keys.is_empty() {
        return Ok(());
    }
    // A batch whose outcome was unknown may still be on its way, and would put an older row back.
    services.patiently(async |fence| lease.fence(fence).await).await?;
    let mut pipeline = Pipeline::of_writes(services, lease);
    for keys in keys.chunks(limits::KEYS_PER_TURN) {
        let rows = transaction.get(keys, Reading::Schema).await?;
        let mut writes = keys.iter().zip(rows.iter().map(Option::as_deref)).peekable();
        while writes.peek().is_some() {
            let batch = Batch::of_writes(&mut writes, services.stride().batch_bytes);
            pipeline.send(batch).await.map_err(Fault::of_writes)?;
        }
    }
    pipeline.finish(transaction).await.map(drop).map_err(Fault::of_writes)
}
