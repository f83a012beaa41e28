//! Undoes the loads and builds that will never be finished, by reclaiming their [leases](crate::services::leases).
//!
//! An engine reclaims its own leases as soon as they are dropped, and anybody's once they have expired.

use std::future::poll_fn;
use std::pin::pin;

use catalog::{FIRST_DATABASE, LEASES};
use futures_util::future::{Either, select};
use protocol::message::read::Scan;
use protocol::{Epoch, Key, KeyRange};
use transaction::{Reading, Transaction};
use types::code;

use crate::catalog_store::retire;
use crate::ddl;
use crate::failure::{Failure, Outcome};
use crate::services::Services;
use crate::services::leases::{self, Part, Terms};

/// The most leases that one look for expired ones reads.
const MOST_LEASES: u32 = 4096;

impl Services {
    /// Never returns. What fails is tried again once its lease has expired.
    pub async fn reclaim_leases(&self) {
        loop {
            // About once in the life of a lease, and not at the same time as the other engines.
            let pause = self.bulk.lease.mul_f64(0.5 + f64::from(self.host.random() as u16) / 65_536.0);
            let mut next_look = pin!(self.database.sleep(pause));
            while let Either::Right(_) =
                select(next_look.as_mut(), poll_fn(|task| self.leases.dropped.poll(task))).await
            {
                for key in self.leases.take_dropped() {
                    _ = self.reclaim(&key, |_, _| true).await;
                }
            }
            _ = self.reclaim_expired().await;
        }
    }

    async fn reclaim_expired(&self) -> Outcome<()> {
        let listed = self.aside(async |transaction| {
            let scan =
                Scan { limit: MOST_LEASES, ..Scan::whole(KeyRange::with_prefix(Key::new(0, LEASES, &[]))) };
            let leases = transaction.scan(&[scan], Reading::Untracked).await?.remove(0).rows;
            if !leases.is_empty() {
                // This fails during a restore, which may have loaded a lease and not yet its rows.
                self.catalog(transaction, FIRST_DATABASE).await?;
            }
            Ok(leases)
        });
        // No live lease lasts so long. It has come with a backup, from a cluster whose epochs were further on.
        let is_foreign = |terms: &Terms, now: Epoch| terms.expires > now.after(2 * self.bulk.lease);
        for (key, _) in listed.await? {
            _ = self.reclaim(&key, |terms, now| now >= terms.expires || is_foreign(terms, now)).await;
        }
        Ok(())
    }

    /// Ends a lease and undoes its work, if it is still there and `is_over` at the present epoch.
    async fn reclaim(&self, key: &Key, is_over: impl Fn(&Terms, Epoch) -> bool) -> Outcome<()> {
        let reclaim = async |transaction: &Transaction| {
            let now = transaction.snapshot().await?;
            let terms = Terms::read(transaction, key).await?.filter(|terms| is_over(terms, now));
            let Some(terms) = terms else { return Ok(false) };
            terms.storages.iter().try_for_each(|&storage| retire(transaction, storage))?;
            if let Some(part) = terms.part {
                self.remove_if_unfinished(transaction, part).await?;
            }
            leases::remove(transaction, key).map(|()| true)
        };
        if self.aside(reclaim).await? {
            self.untidy.raise();
        }
        Ok(())
    }

    async fn remove_if_unfinished(&self, transaction: &Transaction, part: Part) -> Outcome<()> {
        match self.catalog(transaction, part.database).await {
            // It has gone with its database.
            Err(Failure::Sql(error)) if error.code == code::INVALID_CATALOG_NAME => Ok(()),
            catalog => ddl::remove_if_unfinished(transaction, &*catalog?, part),
        }
    }
}
