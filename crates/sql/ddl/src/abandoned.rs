//! Undoes the loads and builds that will never be finished, by reclaiming their [leases](context::services::leases).
//!
//! An engine reclaims its own leases as soon as they are dropped, and anybody's once they have expired. It does not
//! wait for that if every gateway says that it does not hold the lease, as one that has been restarted does. So only the
//! lease of a gateway that is silent, and may be alive, lasts its full time.

use std::future::poll_fn;
use std::pin::pin;

use catalog::{FIRST_DATABASE, LEASES, Oid};
use context::catalog_store::{retire, scan_first_rows};
use context::failure::{Failure, Outcome};
use context::services::Services;
use context::services::leases::{self, Part, Terms};
use context::survey::{Answer, Question};
use futures_util::future::{Either, select};
use protocol::{Attachment, ClusterVersion, Epoch, Key};
use transaction::{Reading, Transaction};
use types::code;

use crate::stage::keys_of;

/// The most leases that one look for abandoned ones reads.
const MOST_LEASES: u32 = 4096;
/// Only its renewals show that a command such as `ledgerline upgrade` is still at work.
const RENEWALS_THAT_A_COMMAND_MAY_MISS: u32 = 3;

/// Never returns. What fails is tried again once its lease has expired.
pub async fn reclaim_leases(services: &Services) {
    loop {
        // Not at the same time as the other engines.
        let pause =
            services.renewal_interval().mul_f64(0.5 + f64::from(services.host.random() as u16) / 65_536.0);
        let mut next_look = pin!(services.database.sleep(pause));
        while let Either::Right(_) =
            select(next_look.as_mut(), poll_fn(|task| services.leases.dropped.poll(task))).await
        {
            for key in services.leases.take_dropped() {
                _ = reclaim(services, &key, |_, _| true).await;
            }
        }
        _ = reclaim_abandoned(services).await;
    }
}

async fn reclaim_abandoned(services: &Services) -> Outcome<()> {
    let listed = services.aside(async |transaction| {
        let leases = scan_first_rows(transaction, LEASES, MOST_LEASES, Reading::Untracked).await?;
        if !leases.is_empty() {
            // This fails during a restore, which may have loaded a lease and not yet its rows.
            services.catalog(transaction, FIRST_DATABASE).await?;
        }
        Ok((transaction.snapshot().await?, leases))
    });
    // No live lease lasts twice its time. It has come with a backup, from a cluster whose epochs were further on.
    let is_over = |terms: &Terms, now: Epoch| {
        now >= terms.expires || terms.expires > now.after(2 * services.bulk.lease)
    };
    let (now, leases) = listed.await?;
    for (key, terms) in leases.iter().filter_map(|(key, row)| Some((key, Terms::decode(row)?))) {
        let renewals = if terms.is_commands { RENEWALS_THAT_A_COMMAND_MAY_MISS } else { 1 };
        let has_missed_renewal =
            terms.expires < now.after(services.bulk.lease - renewals * services.renewal_interval());
        if terms.expires == leases::UNDATED && (terms.is_commands || !is_held_by_nobody(services, key).await)
        {
            _ = services.aside(async |transaction| services.renew(transaction, key).await).await;
        } else if is_over(&terms, now) {
            _ = reclaim(services, key, is_over).await;
        } else if has_missed_renewal && is_held_by_nobody(services, key).await {
            _ = reclaim(services, key, |_, _| true).await;
        }
    }
    Ok(())
}

/// False if some gateway is silent.
async fn is_held_by_nobody(services: &Services, lease: &Key) -> bool {
    let survey = services.host.survey(&Question::Lease(lease.clone())).await;
    survey.is_complete() && survey.answers.iter().all(|it| matches!(it, Answer::Lease { is_held: false }))
}

/// Ends a lease and undoes its work, if it is still there and `is_over` at the present epoch.
async fn reclaim(services: &Services, key: &Key, is_over: impl Fn(&Terms, Epoch) -> bool) -> Outcome<()> {
    let reclaim = async |transaction: &Transaction| {
        let now = transaction.snapshot().await?;
        let terms = Terms::read(transaction, key).await?.filter(|terms| is_over(terms, now));
        let Some(terms) = terms else { return Ok(false) };
        terms.storages.iter().try_for_each(|&storage| retire(transaction, storage))?;
        attach_nothing(services, transaction, &terms.storages)?;
        if let Some(part) = terms.purpose.part() {
            remove_if_unfinished(services, transaction, part).await?;
        }
        leases::remove(transaction, key).map(|()| true)
    };
    if services.aside(reclaim).await? {
        services.untidy.raise();
    }
    Ok(())
}

/// If all replicas have missed a file of these storages, its range is stuck until something else is attached there. No
/// store can be asked whether they have, since the last attachment may commit just before this transaction does.
fn attach_nothing(services: &Services, transaction: &Transaction, storages: &[Oid]) -> Outcome<()> {
    if services.database.cluster_version() >= ClusterVersion::V10 {
        for keys in (0..=u8::MAX).flat_map(|bucket| keys_of(storages, bucket).ranges().to_vec()) {
            transaction.delete(Attachment { keys, file: None }.key())?;
        }
    }
    Ok(())
}

async fn remove_if_unfinished(services: &Services, transaction: &Transaction, part: Part) -> Outcome<()> {
    match services.catalog(transaction, part.database).await {
        // It has gone with its database.
        Err(Failure::Sql(error)) if error.code == code::INVALID_CATALOG_NAME => Ok(()),
        catalog => {
            crate::remove_if_unfinished(transaction, &*catalog?, part, services.database.cluster_version())
                .await
        }
    }
}
