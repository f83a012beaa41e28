//! Leases on hidden storage, by which the rows of a load that never commits are reclaimed.
//!
//! A lease is a row that names some storage and says at which epoch it expires. Its engine renews it for as
//! long as a transaction holds it. Exactly one commit removes the row: that of the load, which puts the storage
//! to use, or that of whoever reclaims it, which retires the storage.
//!
//! Invariant: rows are committed to hidden storage, and the storage is published, only while its lease's row
//! exists. So expiry may fail a load whose gateway was out of touch, but no timing can lose a published row or
//! leave an unlisted one.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::{Rc, Weak};

use bytes::Bytes;
use catalog::{FIRST_DATABASE, LEASES, Oid, corrupt};
use futures_util::future::select;
use protocol::message::read::Scan;
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, Key, KeyRange};
use transaction::{Reading, Transaction};
use types::{Error, code};

use super::Services;
use crate::catalog_store::retire;
use crate::client::Signal;
use crate::failure::{Failure, Outcome};

/// So many renewals in a row must fail before a lease expires.
const RENEWALS_PER_LEASE: u32 = 10;
/// The most leases that one look for expired ones reads.
const MOST_LEASES: u32 = 4096;

/// The right to fill some storage. Once it is dropped, the storage is reclaimed unless it has been published.
pub struct Lease {
    key: Key,
    pub(crate) storages: Vec<Oid>,
    is_renewed: std::cell::Cell<bool>,
    dropped: Rc<Signal>,
}

/// The leases that one engine has taken.
#[derive(Default)]
pub(crate) struct Leases {
    held: RefCell<Vec<(Key, Weak<Lease>)>>,
    dropped: Rc<Signal>,
}

/// What a lease's row holds.
struct Terms {
    expires: Epoch,
    storages: Vec<Oid>,
}

impl Terms {
    fn encode(&self) -> Bytes {
        let storages = self.storages.iter().map(|&storage| Cell::integer(storage.into()));
        row::from_cells(std::iter::once(Cell::integer(self.expires.0 as i64)).chain(storages))
    }

    fn decode(row: &[u8]) -> types::Result<Terms> {
        let number = |cell| if let Ok(Cell::Number { mantissa, .. }) = cell { Some(mantissa) } else { None };
        match row::cells(row).map(number).collect::<Option<Vec<_>>>().as_deref() {
            Some([expires, storages @ ..]) => Ok(Terms {
                expires: Epoch(*expires as u64),
                storages: storages.iter().map(|&storage| storage as Oid).collect(),
            }),
            _ => Err(corrupt("a lease cannot be read")),
        }
    }

    async fn read(transaction: &Transaction, key: &Key) -> Outcome<Option<Terms>> {
        let row = transaction.get(std::slice::from_ref(key), Reading::Untracked).await?.remove(0);
        Ok(row.as_deref().map(Terms::decode).transpose()?)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.dropped.raise();
    }
}

impl Lease {
    /// Fails if the lease is gone, and has `transaction` fail if it goes first. Renewals do not disturb that.
    pub(crate) async fn require(&self, transaction: &Transaction) -> Outcome<()> {
        transaction.require_existence(&self.key);
        Terms::read(transaction, &self.key).await?.map(drop).ok_or_else(expired)
    }

    /// A renewal writes the lease's row, so renewals could keep the commit that removes it from ever winning.
    pub(crate) fn stop_renewing(&self) {
        self.is_renewed.set(false);
    }

    /// Ends the lease when `transaction` commits.
    pub(crate) fn end(&self, transaction: &Transaction) -> Outcome<()> {
        remove(transaction, &self.key)
    }
}

fn remove(transaction: &Transaction, key: &Key) -> Outcome<()> {
    transaction.retire(key)?;
    Ok(transaction.delete(key.clone())?)
}

fn expired() -> Failure {
    Error::new(code::SERIALIZATION_FAILURE, "the load was given up while its gateway was out of touch").into()
}

impl Services {
    /// Takes a lease on storage that nothing has used yet.
    pub(crate) async fn lease(&self, storages: Vec<Oid>) -> Outcome<Rc<Lease>> {
        let (key, mut first_expiry) = (Key::new(0, LEASES, &storages[0].to_be_bytes()), None);
        let take = async |transaction: &Transaction| {
            // Exported, so that the commit cannot move it past the test below.
            let now = transaction.export_snapshot().await?;
            let expires = *first_expiry.get_or_insert(now.after(self.bulk.lease));
            // An earlier try may have committed unbeknown to us. What has been reclaimed must not be leased again.
            if now >= expires {
                return Err(expired());
            }
            Ok(transaction.put(key.clone(), Terms { expires, storages: storages.clone() }.encode())?)
        };
        self.patiently(take).await?;
        let lease = Rc::new(Lease {
            key: key.clone(),
            storages,
            is_renewed: true.into(),
            dropped: self.leases.dropped.clone(),
        });
        self.leases.held.borrow_mut().push((key, Rc::downgrade(&lease)));
        Ok(lease)
    }

    /// Renews this engine's leases, and reclaims those that it has dropped or that anybody has let expire.
    /// Whatever fails is tried again, here or by expiry. Never returns.
    pub async fn tend_leases(&self) {
        let interval = self.bulk.lease / RENEWALS_PER_LEASE;
        loop {
            let dropped = std::future::poll_fn(|task| self.leases.dropped.poll(task));
            select(pin!(self.database.sleep(interval)), pin!(dropped)).await;
            self.leases.dropped.lower();
            let held = self.leases.held.borrow().clone();
            for (key, lease) in held {
                match lease.upgrade().map(|lease| lease.is_renewed.get()) {
                    Some(true) => _ = self.renew(&key).await,
                    Some(false) => {}
                    None => {
                        _ = self.reclaim(&key, |_, _| true).await;
                        self.leases.held.borrow_mut().retain(|(other, _)| *other != key);
                    }
                }
            }
            // About once in the life of a lease, and not at the same time as the other engines.
            if self.host.random().is_multiple_of(RENEWALS_PER_LEASE.into()) {
                _ = self.reclaim_expired().await;
            }
        }
    }

    async fn renew(&self, key: &Key) -> Outcome<()> {
        self.aside(async |transaction| {
            let Some(terms) = Terms::read(transaction, key).await? else { return Ok(()) };
            let expires = transaction.snapshot().await?.after(self.bulk.lease);
            Ok(transaction.put(key.clone(), Terms { expires, ..terms }.encode())?)
        })
        .await
    }

    /// Retires a lease's storage, if the lease is still there and `is_over` at the present epoch.
    async fn reclaim(&self, key: &Key, is_over: impl Fn(&Terms, Epoch) -> bool) -> Outcome<()> {
        let reclaim = async |transaction: &Transaction| {
            let now = transaction.snapshot().await?;
            let terms = Terms::read(transaction, key).await?.filter(|terms| is_over(terms, now));
            let Some(terms) = terms else { return Ok(false) };
            terms.storages.iter().try_for_each(|&storage| retire(transaction, storage))?;
            remove(transaction, key).map(|()| true)
        };
        if self.aside(reclaim).await? {
            self.untidy.raise();
        }
        Ok(())
    }

    async fn reclaim_expired(&self) -> Outcome<()> {
        let listed = self.aside(async |transaction| {
            let range = KeyRange::with_prefix(Key::new(0, LEASES, &[]));
            let scan = Scan { limit: MOST_LEASES, ..Scan::whole(range) };
            let leases = transaction.scan(&[scan], Columns::ALL).await?.remove(0).rows;
            if !leases.is_empty() {
                // This fails during a restore, which may have loaded a lease and not yet its rows.
                self.catalog(transaction, FIRST_DATABASE).await?;
            }
            Ok(leases)
        });
        for (key, _) in listed.await? {
            self.reclaim(&key, |terms, now| now >= terms.expires).await?;
        }
        Ok(())
    }
}
