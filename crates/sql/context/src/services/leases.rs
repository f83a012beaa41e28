//! Leases on hidden storage, by which the rows of a load that never commits are reclaimed.
//!
//! A lease is a row that names some storage and says at which epoch it expires. Its engine renews it for as
//! long as a transaction holds it. Exactly one commit removes the row: that of the load, which puts the storage
//! to use, or that of whoever reclaims it, which retires the storage.
//!
//! Invariant: rows are committed to hidden storage, and the storage is published, only while its lease's row
//! exists. So expiry may fail a load whose gateway was out of touch, but no timing can lose a published row or
//! leave an unlisted one.
//!
//! A lease may instead name an index or a constraint that is being built beside writers. Whoever reclaims that
//! lease removes the part, unless it has been finished. A temporary schema is leased as a part that is never finished.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use catalog::{LEASES, Oid, OidWraparound, corrupt};
use protocol::row::{self, Cell};
use protocol::{ClusterVersion, Epoch, Key};
use serde::{Deserialize, Serialize};
use transaction::{Reading, Transaction};
use types::{Error, code};

use super::Services;
use super::oids::present_wraparound;
use crate::client::Signal;
use crate::failure::{Failure, Outcome};

/// So many renewals in a row must fail before a lease expires.
const RENEWALS_PER_LEASE: u32 = 10;

/// The expiry of a lease that a client's transaction takes. Nobody can renew it before that commits, which may be hours
/// later. So its time begins with its first renewal, by its holder or by whoever would reclaim it.
pub const UNDATED: Epoch = Epoch(0);

/// The right to fill some storage. Once it is dropped, the storage is reclaimed unless it has been published.
pub struct Lease {
    key: Key,
    /// A row under its key that began later is of another lease, which has been given the same oid.
    began: Epoch,
    pub storages: Vec<Oid>,
    is_renewed: std::cell::Cell<bool>,
    dropped: Rc<Signal>,
}

/// The leases that one engine has taken.
#[derive(Default)]
pub struct Leases {
    held: RefCell<Vec<(Key, Weak<Lease>)>>,
    pub dropped: Rc<Signal>,
}

impl Leases {
    /// Forgets the leases that have been dropped, and returns their keys.
    pub fn take_dropped(&self) -> Vec<Key> {
        self.dropped.lower();
        self.held
            .borrow_mut()
            .extract_if(.., |(_, lease)| lease.strong_count() == 0)
            .map(|(key, _)| key)
            .collect()
    }
}

/// What a lease's row holds.
pub struct Terms {
    /// An epoch before any of its work was committed.
    pub began: Epoch,
    pub expires: Epoch,
    pub storages: Vec<Oid>,
    pub purpose: Purpose,
    /// Its holder is no gateway, so no survey shows whether it is still held. From version 11 on, a byte after the purpose says so.
    pub is_commands: bool,
}

/// What a lease is for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// Storage that no replication slot sends: that of an index alone, or of a temporary table.
    Unpublished,
    Part(Part),
    /// The rows of a table. The slots of its database keep their log until the lease ends.
    Rows {
        database: Oid,
    },
    /// A table's successor, whose `rows` are sent like those of a load if the lease ends with the rewrite.
    Rewrite {
        part: Part,
        rows: Oid,
    },
    /// A part of a transaction's change list, whose log is kept like that of `Rows`.
    ChangeList {
        database: Oid,
    },
}

/// An index, a constraint or a successor that is being built beside writers. For a temporary schema, both oids are its own.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub database: Oid,
    pub table: Oid,
    pub oid: Oid,
}

impl Purpose {
    pub fn part(self) -> Option<Part> {
        match self {
            Purpose::Part(part) | Purpose::Rewrite { part, .. } => Some(part),
            Purpose::Unpublished | Purpose::Rows { .. } | Purpose::ChangeList { .. } => None,
        }
    }
}

impl Terms {
    fn encode(&self) -> Bytes {
        let mut purpose = postcard::to_stdvec(&self.purpose).expect("oids can be serialized");
        purpose.extend(self.is_commands.then_some(1));
        let storages = self.storages.iter().map(|&storage| Cell::integer(storage.into()));
        row::from_cells(
            [Cell::integer(self.began.0 as i64), Cell::integer(self.expires.0 as i64), Cell::Bytes(&purpose)]
                .into_iter()
                .chain(storages),
        )
    }

    pub fn decode(row: &[u8]) -> Option<Terms> {
        let number = |cell| if let Ok(Cell::Number { mantissa, .. }) = cell { Some(mantissa) } else { None };
        let mut cells = row::cells(row);
        let began = Epoch(number(cells.next()?)? as u64);
        let expires = Epoch(number(cells.next()?)? as u64);
        let Ok(Cell::Bytes(purpose)) = cells.next()? else { return None };
        let storages = cells.map(|cell| Some(number(cell)? as Oid)).collect::<Option<_>>()?;
        let (purpose, rest) = postcard::take_from_bytes(purpose).ok()?;
        Some(Terms { began, expires, storages, purpose, is_commands: !rest.is_empty() })
    }

    pub async fn read(transaction: &Transaction, key: &Key) -> Outcome<Option<Terms>> {
        let row = transaction.get(std::slice::from_ref(key), Reading::Untracked).await?.remove(0);
        Ok(row.map(|row| Terms::decode(&row).ok_or_else(|| corrupt("a lease cannot be read"))).transpose()?)
    }
}

pub fn key_of(oid: Oid) -> Key {
    Key::new(0, LEASES, &oid.to_be_bytes())
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.dropped.raise();
    }
}

impl Lease {
    /// Fails if the lease is gone, and has `transaction` fail if it goes first. Renewals do not disturb that.
    pub async fn require(&self, transaction: &Transaction) -> Outcome<()> {
        transaction.require_existence(&self.key);
        let terms = Terms::read(transaction, &self.key).await?;
        terms.filter(|terms| terms.began <= self.began).map(drop).ok_or_else(expired)
    }

    /// Once `transaction` has committed, nothing that [required](Self::require) the lease before can commit any more.
    pub async fn fence(&self, transaction: &Transaction) -> Outcome<()> {
        self.require(transaction).await?;
        Ok(transaction.retire(&self.key)?)
    }

    /// A renewal writes the lease's row, so renewals could keep the commit that removes it from ever winning.
    pub fn stop_renewing(&self) {
        self.is_renewed.set(false);
    }

    /// Ends the lease when `transaction` commits.
    pub fn end(&self, transaction: &Transaction) -> Outcome<()> {
        remove(transaction, &self.key)
    }
}

pub fn remove(transaction: &Transaction, key: &Key) -> Outcome<()> {
    transaction.retire(key)?;
    Ok(transaction.delete(key.clone())?)
}

fn expired() -> Failure {
    Error::new(code::SERIALIZATION_FAILURE, "the load was given up while its gateway was out of touch").into()
}

impl Services {
    /// Takes a lease on storage that nothing has used yet, whose oids were reserved in `wraparound`.
    pub async fn lease(
        &self,
        storages: Vec<Oid>,
        wraparound: OidWraparound,
        purpose: Purpose,
    ) -> Outcome<Rc<Lease>> {
        let (key, mut first_expiry) = (key_of(storages[0]), None);
        let take = async |transaction: &Transaction| {
            // Exported, so that the commit cannot move it past the test below.
            let now = transaction.export_snapshot().await?;
            let expires = *first_expiry.get_or_insert(now.after(self.bulk.lease));
            // An earlier try may have committed unbeknown to us. What has been reclaimed must not be leased again.
            if now >= expires || present_wraparound(transaction).await? != wraparound {
                return Err(expired());
            }
            let terms = Terms {
                began: now,
                expires,
                storages: storages.clone(),
                purpose,
                is_commands: self.is_command(),
            };
            transaction.put(key.clone(), terms.encode())?;
            Ok(now)
        };
        let began = self.patiently(take).await?;
        Ok(self.hold(key, began, storages))
    }

    /// Takes a lease on a part that `transaction` adds to a table, and which is to be finished after its commit.
    pub async fn lease_part(&self, transaction: &Transaction, purpose: Purpose) -> Outcome<Rc<Lease>> {
        let part = purpose.part().expect("a lease on storage is not taken in the client's transaction");
        let (key, began) = (key_of(part.oid), transaction.snapshot().await?);
        let terms =
            Terms { began, expires: UNDATED, storages: Vec::new(), purpose, is_commands: self.is_command() };
        transaction.put(key.clone(), terms.encode())?;
        Ok(self.hold(key, began, Vec::new()))
    }

    fn is_command(&self) -> bool {
        !self.host.is_surveyed() && self.database.cluster_version() >= ClusterVersion::V11
    }

    fn hold(&self, key: Key, began: Epoch, storages: Vec<Oid>) -> Rc<Lease> {
        let dropped = self.leases.dropped.clone();
        let lease = Rc::new(Lease { key: key.clone(), began, storages, is_renewed: true.into(), dropped });
        self.leases.held.borrow_mut().push((key, Rc::downgrade(&lease)));
        lease
    }

    /// Whether some session of this engine still uses the lease under `key`.
    pub fn holds_lease(&self, key: &Key) -> bool {
        self.leases.held.borrow().iter().any(|(held, lease)| held == key && lease.strong_count() > 0)
    }

    pub fn renewal_interval(&self) -> Duration {
        self.bulk.lease / RENEWALS_PER_LEASE
    }

    /// Never returns. A renewal that fails is made up for by the next.
    pub async fn renew_leases(&self) {
        loop {
            self.database.sleep(self.renewal_interval()).await;
            let held = self.leases.held.borrow().clone();
            for (key, lease) in held {
                if lease.upgrade().is_some_and(|lease| lease.is_renewed.get()) {
                    _ = self.aside(async |transaction| self.renew(transaction, &key).await).await;
                }
            }
        }
    }

    pub async fn renew(&self, transaction: &Transaction, key: &Key) -> Outcome<()> {
        let Some(terms) = Terms::read(transaction, key).await? else { return Ok(()) };
        let expires = transaction.snapshot().await?.after(self.bulk.lease);
        Ok(transaction.put(key.clone(), Terms { expires, ..terms }.encode())?)
    }
}
