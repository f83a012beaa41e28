//! The catalog and the bulk loads as they were at an epoch that storage may no longer have a snapshot of.
//!
//! They are read at the present, and taken back by the rows that the log says each later change found.

use std::collections::BTreeMap;

use bytes::Bytes;
use catalog::{CATALOG, Catalog, LEASES, Oid, corrupt};
use protocol::{Epoch, Key, KeyRange};
use transaction::{LogQuery, Reading, RowChange, Tables, Transaction};
use types::Result;

use crate::catalog_store::{self, scan_rows};
use crate::failure::Outcome;
use crate::services::Services;
use crate::services::leases::{Purpose, Terms};

/// The rows of the catalog and of the leases, at one epoch.
pub struct Past {
    catalog: BTreeMap<Key, Bytes>,
    leases: BTreeMap<Key, Bytes>,
}

/// Rows that are being committed to hidden storage.
pub struct OpenLoad {
    /// All of them are in later epochs than this.
    pub began: Epoch,
    pub storages: Vec<Oid>,
    /// They are [staged steps](transaction::Step::Staged).
    pub is_change_list: bool,
}

impl OpenLoad {
    /// `None` for the lease of anything that the slots of `database` would not send.
    pub fn from_lease(row: &[u8], database: Oid) -> Result<Option<OpenLoad>> {
        let Terms { began, storages, purpose, .. } =
            Terms::decode(row).ok_or_else(|| corrupt("a lease cannot be read"))?;
        let storages = match purpose {
            Purpose::Rows { database: own } | Purpose::ChangeList { database: own } if own == database => {
                storages
            }
            Purpose::Rewrite { part, rows } if part.database == database => vec![rows],
            _ => return Ok(None),
        };
        Ok(Some(OpenLoad { began, storages, is_change_list: matches!(purpose, Purpose::ChangeList { .. }) }))
    }
}

impl Past {
    /// Some slot must be keeping the log after `epoch`.
    pub async fn at(services: &Services, epoch: Epoch) -> Outcome<Past> {
        let transaction = services.database.begin_internal();
        let present = transaction.export_snapshot().await?;
        if epoch > present {
            return Err(transaction::Error::InTheFuture("the position to start from").into());
        }
        let catalog = scan_rows(&transaction, CATALOG, Reading::Schema).await?;
        let mut past = Past { catalog, leases: scan_rows(&transaction, LEASES, Reading::Untracked).await? };

        let keys = KeyRange { start: Key::new(0, CATALOG, &[]), end: Key::new(0, LEASES, &[]).prefix_end() };
        let mut reader =
            services.database.read_log(LogQuery { keys, tables: Tables::Only(vec![CATALOG, LEASES]) }, epoch);
        let mut originals = BTreeMap::new();
        while reader.position() < present {
            for change in reader.next(present).await?.epochs.into_iter().flat_map(|(_, changes)| changes) {
                originals.entry(change.key).or_insert(change.before);
            }
        }
        originals.into_iter().for_each(|(key, row)| past.set(key, row));
        Ok(past)
    }

    /// Moves it on by one change. Most are of other tables, and do nothing.
    pub fn apply(&mut self, change: &RowChange) {
        if matches!(change.key.table(), Some(CATALOG | LEASES)) {
            // The change's row is a slice of a whole page of the log.
            self.set(change.key.clone(), change.after.as_deref().map(Bytes::copy_from_slice));
        }
    }

    pub fn catalog(&self, database: Oid) -> Result<Catalog> {
        catalog_store::from_rows(self.catalog.clone(), database)
    }

    pub fn loads(&self, database: Oid) -> Result<Vec<OpenLoad>> {
        loads_in(&self.leases, database)
    }

    /// The object whose definition is stored under `key`, if any is.
    pub fn object_defined_by(key: &Key) -> Option<Oid> {
        let oid = Oid::from_be_bytes(key.columns().try_into().ok()?);
        (*key == catalog_store::object_key(oid)).then_some(oid)
    }

    fn set(&mut self, key: Key, row: Option<Bytes>) {
        let rows = if key.table() == Some(CATALOG) { &mut self.catalog } else { &mut self.leases };
        match row {
            Some(row) => rows.insert(key, row),
            None => rows.remove(&key),
        };
    }
}

pub async fn open_loads(transaction: &Transaction, database: Oid) -> Outcome<Vec<OpenLoad>> {
    Ok(loads_in(&scan_rows(transaction, LEASES, Reading::Untracked).await?, database)?)
}

fn loads_in(leases: &BTreeMap<Key, Bytes>, database: Oid) -> Result<Vec<OpenLoad>> {
    leases.values().filter_map(|row| OpenLoad::from_lease(row, database).transpose()).collect()
}
