//! Commits batches of records to hidden storage, several at a time, each as a transaction of its own.
//!
//! A batch always writes the same values, so it can be repeated after any failure. Nobody else knows its
//! storage, so checkers are asked only whether the lease still stands.
//!
//! Invariant: no unique key is committed by two batches. An earlier batch that has the key is either still
//! in flight, and is searched here, or it has committed, and storage is asked before this batch is written.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use context::failure::Failure;
use context::services::Services;
use context::services::leases::Lease;
use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use protocol::{Epoch, Key, TableId};
use transaction::{Reading, Transaction};

use super::buffer::Batch;
use super::seen::Seen;

/// Why a load cannot go on.
pub enum Fault {
    Duplicate(Key),
    Other(Failure),
}

impl<T: Into<Failure>> From<T> for Fault {
    fn from(failure: T) -> Fault {
        Fault::Other(failure.into())
    }
}

impl Fault {
    /// For batches that were made [of writes](Batch::of_writes).
    pub fn of_writes(self) -> Failure {
        match self {
            Fault::Duplicate(key) => {
                unreachable!("{key:?} is taken for a duplicate in a batch without unique keys")
            }
            Fault::Other(failure) => failure,
        }
    }
}

pub struct Pipeline<'a> {
    pub services: &'a Services,
    pub lease: Rc<Lease>,
    seen: Seen,
    /// By number.
    in_flight: BTreeMap<u64, Rc<Batch>>,
    commits: FuturesUnordered<LocalBoxFuture<'a, Result<u64, Fault>>>,
    sent: u64,
    frees_room: bool,
}

impl<'a> Pipeline<'a> {
    pub fn new(services: &'a Services, lease: Rc<Lease>, frees_room: bool) -> Pipeline<'a> {
        Pipeline {
            seen: Seen::new(services.bulk.filter_bytes),
            frees_room,
            ..Pipeline::of_writes(services, lease)
        }
    }

    /// For batches that are made [of writes](Batch::of_writes), and so have no key to look for.
    pub fn of_writes(services: &'a Services, lease: Rc<Lease>) -> Pipeline<'a> {
        let (in_flight, commits) = Default::default();
        Pipeline { services, lease, seen: Seen::new(1), in_flight, commits, sent: 0, frees_room: false }
    }

    /// Notes unique keys that reach storage in another way, before any later batch is sent.
    pub fn note_keys<'b>(&mut self, keys: impl Iterator<Item = &'b [u8]>) {
        governor::paced(keys).for_each(|key| _ = self.seen.insert(&key.into()));
    }

    /// Starts to commit `batch`, once there is room for it.
    pub async fn send(&mut self, batch: Batch) -> Result<(), Fault> {
        self.drain_to(self.services.stride().batches_in_flight - 1).await?;
        let unique = governor::paced(batch.unique_keys()).map(Key::from);
        let suspects: Vec<Key> = unique.filter(|key| self.seen.insert(key)).collect();
        let is_in_flight = |key: &&Key| self.in_flight.values().any(|batch| batch.has_unique(key));
        if let Some(key) = governor::paced(&suspects).find(is_in_flight) {
            return Err(Fault::Duplicate(key.clone()));
        }
        self.sent += 1;
        let (services, lease, batch, number) = (self.services, self.lease.clone(), Rc::new(batch), self.sent);
        self.in_flight.insert(number, batch.clone());
        let frees_room = self.frees_room;
        let step = async move {
            let _permit = services.database.await_step().await;
            commit(services, &lease, &batch, suspects, frees_room).await.map(|()| number)
        };
        self.commits.push(Box::pin(step));
        Ok(())
    }

    /// Waits until no more than `most` batches are in flight.
    pub async fn drain_to(&mut self, most: usize) -> Result<(), Fault> {
        poll_fn(|task| {
            self.advance(task)?;
            if self.in_flight.len() <= most { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// Waits for every batch. Returns an epoch that has them all, and none that is sent afterwards.
    pub async fn settle(&mut self) -> Result<Epoch, Fault> {
        self.drain_to(0).await?;
        // While the lease stands, no row has been reclaimed.
        let whole_at = async |latest: &Transaction| {
            self.lease.require(latest).await?;
            Ok(latest.snapshot().await?)
        };
        self.services.patiently(whole_at).await.map_err(Fault::Other)
    }

    /// Waits for every batch, and has `transaction` read the leased storage as they have left it.
    pub async fn finish(mut self, transaction: &Transaction) -> Result<Rc<Lease>, Fault> {
        let epoch = self.settle().await?;
        self.lease.storages.iter().for_each(|&storage| transaction.adopt(TableId(storage), epoch));
        Ok(self.lease)
    }

    /// Lets each commit take its next step.
    pub fn advance(&mut self, task: &mut std::task::Context) -> Result<(), Fault> {
        // A commit's messages are freed between the statement's turns, so it would seem to hold them for ever.
        while let Poll::Ready(Some(number)) = governor::uncharged(|| self.commits.poll_next_unpin(task)) {
            self.in_flight.remove(&number?);
        }
        Ok(())
    }
}

async fn commit(
    services: &Services,
    lease: &Lease,
    batch: &Batch,
    mut suspects: Vec<Key>,
    frees_room: bool,
) -> Result<(), Fault> {
    // To read it is to wait until its storage has applied all earlier commits, so a load never runs ahead of storage.
    let first_key =
        batch.rows.iter().find(|change| change.operation.is_stored()).map(|change| Key::from(change.key));
    let write = async |transaction: &Transaction| {
        transaction.expect_writes();
        if frees_room {
            transaction.note_freeing_room();
        }
        let (leased, found, caught_up) = futures_util::future::join3(
            lease.require(transaction),
            transaction.get(&suspects, Reading::Untracked),
            transaction.get(first_key.as_slice(), Reading::Untracked),
        )
        .await;
        leased?;
        caught_up?;
        if let Some(place) = found?.iter().position(Option::is_some) {
            return Ok(Some(suspects[place].clone()));
        }
        // After a commit whose outcome is unknown, the next try could find this batch's own keys.
        suspects.clear();
        transaction.load(&batch.rows)?;
        batch.deleted.iter().try_for_each(|key| transaction.delete(key.clone()))?;
        Ok(None)
    };
    match services.patiently(write).await.map_err(Fault::Other)? {
        Some(duplicate) => Err(Fault::Duplicate(duplicate)),
        None => Ok(()),
    }
}
