//! Deletes the rows of tables, indexes and sequences that are gone, in the background.
//!
//! Invariant: the transaction that stops using some storage also lists it here, and it stays listed
//! until it is empty. Nothing can write it any more, and older snapshots still see it, so any gateway
//! may do the work at any time. That is one small commit, however many rows there are: see [`Key::to_empty`].

use std::time::Duration;

use catalog::{FIRST_DATABASE, Oid, RETIRED};
use futures_util::future::select;
use protocol::row::{Cell, Columns};
use protocol::{Key, TableId};
use transaction::Reading;

use crate::catalog_store::scan_first_rows;
use crate::failure::Outcome;
use crate::services::Services;

/// How often, on average, an engine looks for work that another left unfinished.
const LOOK_EVERY: Duration = Duration::from_secs(600);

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
                _ => continue,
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
