//! Commits a part of a transaction's [change list](transaction::ChangeList) ahead of it, as the rows of hidden storage.
//!
//! Only readers of the row log want these rows. No catalog names their storage, so the commit retires it.
//!
//! Invariant: the rows are numbered from 0 without a gap, and one that has been written never changes.

use std::rc::Rc;

use context::Context;
use context::failure::Outcome;
use context::services::leases::{Lease, Purpose};
use protocol::{Key, TableId, limits};
use transaction::{Reading, Step, Transaction};

use super::buffer::Batch;
use super::pipeline::{Fault, Pipeline};

const PIECE_BYTES: usize = 64 << 10;

pub struct StagedSteps<'a> {
    context: &'a Context,
    lease: Rc<Lease>,
    /// How many rows have been committed.
    pieces: u32,
    /// No more than a step beyond what may be in flight at once.
    unsent: Vec<u8>,
}

impl<'a> StagedSteps<'a> {
    /// In new storage.
    pub async fn begin(context: &'a Context) -> Outcome<StagedSteps<'a>> {
        let (services, wraparound) = (&context.services, context.catalog().wraparound);
        let storages = services.draw_oids(1, wraparound).await?.into_iter().collect();
        let lease =
            services.lease(storages, wraparound, Purpose::ChangeList { database: context.database }).await?;
        context.state.borrow_mut().staged.leases.push(lease.clone());
        Ok(StagedSteps { context, lease, pieces: 0, unsent: Vec::new() })
    }

    /// Stages the change list so far, after which the writes to the `leaving` storages of rows may be forgotten. It
    /// must come before they are stored. If it fails, the transaction must not commit.
    pub async fn spill(context: &'a Context, transaction: &Transaction, leaving: &[TableId]) -> Outcome<()> {
        let mut steps = match transaction.staged_steps() {
            None => StagedSteps::begin(context).await?,
            Some((TableId(storage), pieces)) => {
                let leases = &context.state.borrow().staged.leases;
                let lease = leases.iter().find(|it| it.storages == [storage]).expect("no spill is undone");
                StagedSteps { context, lease: lease.clone(), pieces, unsent: Vec::new() }
            }
        };
        steps.unsent = transaction.take_steps();
        steps.flush().await?;
        for &storage in leaving {
            steps.settle(transaction, storage).await?;
        }
        let (storage, pieces) = steps.finish().await?;
        transaction.note_staged_steps(storage, pieces, leaving);
        Ok(())
    }

    /// Adds what the transaction has found and left at each key that it has changed in `storage`.
    async fn settle(&mut self, transaction: &Transaction, storage: TableId) -> Outcome<()> {
        let (keys, beneath) = (transaction.changed_keys(&[storage]), transaction.beneath_writes_to(storage));
        beneath.expect_writes();
        // A deleted row may be of any length, so few are read at once until they are known to be short.
        let (mut rest, mut at_once) = (&keys[..], 1);
        while let Some(keys) = rest.split_off(..at_once.min(rest.len())).filter(|it| !it.is_empty()) {
            let found = beneath.get(keys, Reading::Schema).await?;
            let left = transaction.get(keys, Reading::Schema).await?;
            let bytes: usize = found.iter().flatten().map(|row| row.len()).sum();
            let is_short = bytes < self.context.services.bulk.stride.batch_bytes;
            at_once = if is_short { limits::KEYS_PER_TURN.min(2 * at_once) } else { at_once.div_ceil(2) };
            for ((key, found), left) in keys.iter().cloned().zip(found).zip(left) {
                self.push(&Step::Settled { key, found, left }).await?;
            }
        }
        Ok(())
    }

    /// Leaves no batch in flight, so the caller need not keep it going.
    pub async fn push(&mut self, step: &Step) -> Outcome<()> {
        governor::work(1);
        step.write(&mut self.unsent);
        let stride = self.context.services.stride();
        if self.unsent.len() >= stride.batch_bytes * stride.batches_in_flight {
            Box::pin(self.flush()).await?;
        }
        Ok(())
    }

    /// Returns the storage, and how many rows it has.
    pub async fn finish(mut self) -> Outcome<(TableId, u32)> {
        self.flush().await.map(|()| (TableId(self.lease.storages[0]), self.pieces))
    }

    async fn flush(&mut self) -> Outcome<()> {
        let (services, storage) = (&*self.context.services, TableId(self.lease.storages[0]));
        let mut pipeline = Pipeline::of_writes(services, self.lease.clone());
        for part in std::mem::take(&mut self.unsent).chunks(services.stride().batch_bytes) {
            let (bucket, pieces) = (Key::bucket_for(&self.pieces.to_be_bytes()), part.chunks(PIECE_BYTES));
            let numbers = self.pieces..self.pieces + pieces.len() as u32;
            self.pieces = numbers.end;
            let keys: Vec<_> = numbers.map(|it| Key::new(bucket, storage, &it.to_be_bytes())).collect();
            let batch = Batch::of_writes(keys.iter().zip(pieces.map(Some)), usize::MAX);
            pipeline.send(batch).await.map_err(Fault::of_writes)?;
        }
        pipeline.settle().await.map(drop).map_err(Fault::of_writes)
    }
}
