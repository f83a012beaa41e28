//! Fills storage that no other transaction can see yet, with any number of rows, in bounded memory.
//!
//! A few rows become ordinary writes of the client's transaction. More are *staged*: they are committed ahead of
//! it in many small transactions, under a lease. They are hidden because only the client's uncommitted catalog
//! names their storage, so they appear all at once with its commit, or never.
//!
//! Invariant: storage is staged by one statement, which also gave it its id. So a rollback to any savepoint
//! either keeps all of its rows or forgets the storage.

mod pipeline;
mod seen;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use catalog::IndexKind;
use planner::plan::Layout;
use protocol::{Key, TableId};
use transaction::Transaction;
use types::Value;

use self::pipeline::{Fault, Pipeline, Record};
use crate::context::Context;
use crate::execute::{duplicate_in_new_index, duplicate_key, pace};
use crate::failure::{Failure, Outcome};

/// What a transaction counts for a write, beside its key and its value.
const RECORD_OVERHEAD_BYTES: usize = 32;

/// Takes the rows for some indexes of one table, whose storage must be new and empty.
pub struct Stage<'a> {
    context: &'a Context,
    transaction: &'a Transaction,
    layout: Rc<Layout>,
    indexes: Range<usize>,
    /// Nothing is staged until this many bytes have been pushed.
    threshold_bytes: usize,
    total_bytes: usize,
    /// Full batches that wait for the threshold.
    held: VecDeque<Vec<Record>>,
    batch: Vec<Record>,
    batch_bytes: usize,
    /// Present once anything is staged.
    pipeline: Option<Pipeline<'a>>,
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
            threshold_bytes: 0,
            total_bytes: 0,
            held: VecDeque::new(),
            batch: Vec::new(),
            batch_bytes: 0,
            pipeline: None,
            scratch: Vec::new(),
        }
    }

    /// Stages nothing unless there turn out to be more than `bytes`.
    pub fn holding_back(self, bytes: usize) -> Stage<'a> {
        Stage { threshold_bytes: bytes, ..self }
    }

    pub fn has_staged(&self) -> bool {
        self.pipeline.is_some()
    }

    /// Adds a row that has passed its checks. A duplicate key may be reported by any later call.
    pub async fn push(&mut self, row: &[Value]) -> Outcome<()> {
        pace(1);
        let layout = &*self.layout;
        let pointer =
            (self.indexes.end > 1).then(|| Layout::encode_entry(&layout.row_key(row, &mut self.scratch)));
        for index in self.indexes.clone() {
            let Some(entry) = layout.entry(index, row, self.context, &mut self.scratch)? else { continue };
            let value = match &pointer {
                Some(pointer) if index > 0 => pointer.clone(),
                _ => layout.encode(row, &mut self.scratch),
            };
            self.batch_bytes += RECORD_OVERHEAD_BYTES + entry.key.len() + value.len();
            let is_unique = entry.unique && layout.table.indexes[index].kind != IndexKind::RowId;
            self.batch.push(Record { key: entry.key, value, is_unique });
        }
        if self.batch_bytes >= self.context.services.bulk.batch_bytes {
            Box::pin(self.seal_batch()).await?;
        }
        self.alongside(async { Ok(()) }).await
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

    /// Afterwards the transaction sees every row, and its commit makes them visible.
    pub async fn finish(mut self) -> Outcome<()> {
        if !self.has_staged() {
            let mut records: Vec<_> = self.take_records().collect();
            pipeline::sort(&mut records).map_err(|fault| self.explain(fault))?;
            return Ok(records.into_iter().try_for_each(|it| self.transaction.put(it.key, it.value))?);
        }
        self.seal_batch().await?;
        let mut pipeline = self.pipeline.take().expect("something has been staged");
        pipeline.drain_to(0).await.map_err(|fault| self.explain(fault))?;
        let epoch = self.context.services.patiently(async |latest| Ok(latest.snapshot().await?)).await?;
        pipeline.lease.storages.iter().for_each(|&storage| self.transaction.adopt(TableId(storage), epoch));
        self.context.state.borrow_mut().staged.leases.push(pipeline.lease);
        Ok(())
    }

    /// Gives back the encoded rows, in the order in which they were pushed. None may have been staged.
    pub fn into_rows(mut self) -> impl Iterator<Item = Bytes> + use<> {
        assert!(!self.has_staged(), "rows of {} have been staged already", self.layout.table.name);
        let storage = self.layout.indexes[0].storage;
        self.take_records().filter(move |record| record.key.table() == Some(storage)).map(|row| row.value)
    }

    fn take_records(&mut self) -> impl Iterator<Item = Record> + use<> {
        std::mem::take(&mut self.held).into_iter().flatten().chain(std::mem::take(&mut self.batch))
    }

    async fn seal_batch(&mut self) -> Outcome<()> {
        let next = Vec::with_capacity(self.batch.len());
        self.held.push_back(std::mem::replace(&mut self.batch, next));
        self.total_bytes += std::mem::take(&mut self.batch_bytes);
        if self.total_bytes < self.threshold_bytes {
            return Ok(());
        }
        let services = &*self.context.services;
        if !self.has_staged() {
            let storages = self.layout.indexes[self.indexes.clone()].iter().map(|index| index.storage.0);
            self.pipeline = Some(Pipeline::new(services, services.lease(storages.collect()).await?));
        }
        while let (Some(batch), Some(pipeline)) = (self.held.pop_front(), &mut self.pipeline) {
            pipeline.send(batch).await.map_err(|fault| self.explain(fault))?;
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
        let values = layout.indexes[index].keys.iter();
        let values: Vec<_> =
            values.map(|part| types::key::decode(part.ty, &mut columns).unwrap_or_default()).collect();
        let error = duplicate_key(layout, index, &values, self.context);
        if self.indexes.start == 0 { error } else { duplicate_in_new_index(error, layout, index) }
    }
}
