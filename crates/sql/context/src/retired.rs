//! Deletes the rows of tables, indexes and sequences that are gone, in the background.
//!
//! Invariant: the transaction that stops using some storage also lists it here, and it stays listed
//! until it is empty. Nothing can write it any more, and older snapshots still see it, so any gateway
//! may do the work at any time. That is one small commit, however many rows there are: see [`Key::to_empty`].
//!
//! The rights to a dropped object are listed too, but older snapshots are judged by the newest rights. So those are
//! deleted only once every gateway has said that it has no such snapshot.
//!
//! A transaction that is rolled back can list nothing. Its own engine deletes the positions of the sequences that it made.

use std::time::Duration;

use catalog::{Catalog, FIRST_DATABASE, Oid, RETIRED, Sequence};
use futures_util::future::select;
use protocol::row::{Cell, Columns};
use protocol::{Epoch, HashSet, Key, TableId};
use transaction::Reading;

use crate::catalog_store::{RETIRED_RIGHTS, object_key, rights_key, scan_first_rows, scan_first_under};
use crate::context::Context;
use crate::failure::Outcome;
use crate::sequence::position_key;
use crate::services::Services;
use crate::survey::{Answer, Question};

/// How often, on average, an engine looks for work that another left unfinished.
const LOOK_EVERY: Duration = Duration::from_secs(600);
/// Rights stay for at least this long, since a snapshot that is on its way to a gateway is not in use there yet.
const LEAST_STAY_OF_RIGHTS: Duration = Duration::from_secs(2);
const DELETED_AT_ONCE: usize = 1024;

impl Context {
    /// To be called before a position is written for a `sequence` that only this transaction knows.
    pub(crate) fn note_own_position(&self, sequence: &Sequence) {
        // The last steps of an online change come after its transaction, and no rollback tells what became of them.
        if self.has_snapshot.get() {
            self.own_positions.borrow_mut().insert(sequence.incarnation);
        }
    }

    /// Has the [`Self::own_positions`] deleted that are not `kept`. The transaction has ended, and not in doubt.
    pub fn abandon_positions(&self, kept: Option<&Catalog>) {
        let mut undone = self.own_positions.take();
        if let Some(catalog) = kept.filter(|_| !undone.is_empty()) {
            catalog.sequences().for_each(|sequence| _ = undone.remove(&sequence.incarnation));
        }
        if !undone.is_empty() {
            self.services.undone_positions.borrow_mut().entry(self.database).or_default().extend(undone);
            self.services.untidy.raise();
        }
    }
}

impl Services {
    /// Never returns.
    pub async fn empty_retired(&self) {
        loop {
            let pause = LOOK_EVERY.mul_f64(0.5 + f64::from(self.host.random() as u16) / 65_536.0);
            let woken = std::future::poll_fn(|task| self.untidy.poll(task));
            select(std::pin::pin!(self.database.sleep(pause)), std::pin::pin!(woken)).await;
            self.untidy.lower();
            // After a failure, the rest waits for the next look.
            while let Ok(true) = self.empty_one().await {}
            for (database, incarnations) in self.undone_positions.take() {
                for some in incarnations.chunks(DELETED_AT_ONCE) {
                    _ = self.delete_undone_positions(database, some).await;
                }
            }
        }
    }

    async fn delete_undone_positions(&self, database: Oid, incarnations: &[u64]) -> Outcome<()> {
        self.patiently(async |transaction| {
            // A living sequence would count from its start again, so nobody's word is taken for it.
            let catalog = self.catalog(transaction, database).await?;
            let living: HashSet<u64> = catalog.sequences().map(|sequence| sequence.incarnation).collect();
            let mut undone = incarnations.iter().filter(|it| !living.contains(it));
            Ok(undone.try_for_each(|&it| transaction.delete(position_key(it)))?)
        })
        .await
    }

    /// Never returns.
    pub async fn delete_retired_rights(&self) {
        loop {
            std::future::poll_fn(|task| self.has_retired_rights.poll(task)).await;
            self.has_retired_rights.lower();
            // After a failure, the rest waits for the next look.
            while let Ok(true) = self.delete_some_rights().await {}
        }
    }

    /// Returns whether there were any.
    async fn delete_some_rights(&self) -> Outcome<bool> {
        let listed = self.aside(async |transaction| {
            let prefix = Key::new(0, RETIRED, &RETIRED_RIGHTS);
            let listings = scan_first_under(transaction, prefix, DELETED_AT_ONCE as u32, Reading::Untracked);
            Ok((Vec::from_iter(listings.await?.into_keys()), transaction.snapshot().await?))
        });
        let (listings, listed_by) = listed.await?;
        if listings.is_empty() {
            return Ok(false);
        }
        self.outwait_snapshots_before(listed_by).await;
        let objects = listings.iter().filter_map(|key| key.columns().last_chunk().copied());
        let objects = Vec::from_iter(objects.map(Oid::from_be_bytes));
        self.patiently(async |transaction| {
            // This fails during a restore, which may have loaded an object's rights and not yet the object.
            self.catalog(transaction, FIRST_DATABASE).await?;
            let (keys, reading) =
                (Vec::from_iter(objects.iter().copied().map(object_key)), Reading::Required(Columns::ALL));
            let (listed, living) =
                (transaction.get(&listings, reading).await?, transaction.get(&keys, reading).await?);
            // If another engine has finished meanwhile, the oid may by now be that of a living object.
            for place in (0..listings.len()).filter(|&place| listed[place].is_some()) {
                if living[place].is_none() {
                    transaction.delete(rights_key(objects[place]))?;
                }
                transaction.delete(listings[place].clone())?;
            }
            Ok(true)
        })
        .await
    }

    async fn outwait_snapshots_before(&self, epoch: Epoch) {
        let is_past =
            |answer: &Answer| matches!(answer, Answer::OldestSnapshot(it) if it.is_none_or(|it| it >= epoch));
        let mut pause = LEAST_STAY_OF_RIGHTS;
        loop {
            self.database.sleep(pause).await;
            let survey = self.host.survey(&Question::OldestSnapshot).await;
            if survey.is_complete() && survey.answers.iter().all(is_past) {
                return;
            }
            pause = LOOK_EVERY.min(2 * pause);
        }
    }

    /// Returns whether there was any storage to empty that no other engine is busy with.
    async fn empty_one(&self) -> Outcome<bool> {
        let listed = self.aside(async |transaction| {
            // This fails during a restore, which may have loaded a listing and not yet its rows.
            self.catalog(transaction, FIRST_DATABASE).await?;
            scan_first_rows(transaction, RETIRED, 16, Reading::Untracked).await
        });
        for (key, stored) in listed.await? {
            let doomed = match Cell::take(&mut &stored[..]) {
                Ok(Cell::Number { mantissa, .. }) => {
                    (0..=u8::MAX).map(|bucket| Key::to_empty(bucket, TableId(mantissa as Oid))).collect()
                }
                Ok(Cell::Bytes(position)) => vec![Key::from(position)],
                _ => {
                    self.has_retired_rights.raise();
                    continue;
                }
            };
            if self.empty(key, &doomed).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns false if another engine is at it.
    async fn empty(&self, listing: Key, doomed: &[Key]) -> Outcome<bool> {
        self.patiently(async |transaction| {
            if !transaction.hint_if_free(&listing).await? {
                return Ok(false);
            }
            // If another engine has finished meanwhile, the oid may by now be that of a living table.
            let listed =
                transaction.get(std::slice::from_ref(&listing), Reading::Required(Columns::ALL)).await?;
            if listed[0].is_none() {
                return Ok(true);
            }
            doomed.iter().try_for_each(|key| transaction.delete(key.clone()))?;
            transaction.delete(listing.clone())?;
            Ok(true)
        })
        .await
    }
}
