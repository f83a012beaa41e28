//! Turns each epoch's changes of keys into transactions on tables, under the catalog of that epoch.
//!
//! Invariant: the result, LSNs included, depends on nothing but the epoch's changes and the catalog. Which tables are
//! published plays no part here.
//!
//! A change of schema and a write to the same table by another transaction never share an epoch, since the checkers
//! grant neither while the other is pending. So all of an epoch's rows are read under the catalog that it leaves.

mod order;

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use catalog::{CATALOG, Catalog, LEASES, Object, Table};
use executor::context::Context;
use executor::replication::{LSN_BITS_WITHIN_EPOCH, OpenLoad, Past};
use planner::bind::Binder;
use planner::plan::Layout;
use protocol::{AttemptId, Epoch, HashMap, HashSet, Key, TableId};
use transaction::RowChange;
use types::{Lsn, Result};

/// A transaction's id has the low bits of its epoch, and this many for its place in that.
const ID_BITS_WITHIN_EPOCH: u32 = 10;
/// PostgreSQL gives smaller ids other meanings.
const FIRST_ID: u32 = 3;

/// A committed transaction, with its net effect on each row.
#[derive(Default)]
pub struct Commit {
    pub epoch: Epoch,
    /// Unique among those of about an hour.
    pub id: u32,
    /// That of its beginning, its truncations and its loads.
    pub first_lsn: Lsn,
    /// A stream that starts here or earlier has this transaction. The next number is its end.
    pub lsn: Lsn,
    /// These come first…
    pub truncated: Vec<Rc<Table>>,
    /// …then the rows that it loaded in bulk, which the log has after the epoch that is given with each table…
    pub loads: Vec<(Rc<Table>, Epoch)>,
    /// …and then these, in an order that breaks no unique index on the way.
    pub changes: Vec<Change>,
}

impl Commit {
    pub fn end(&self) -> Lsn {
        Lsn(self.lsn.0 + 1)
    }
}

/// An insert, an update or a delete, with rows as they are stored.
pub struct Change {
    pub table: Rc<Table>,
    pub lsn: Lsn,
    pub before: Option<Bytes>,
    pub after: Option<Bytes>,
}

/// What some storage holds. Other indexes are of no interest.
enum Contents {
    Rows(Rc<Table>),
    UniqueIndex,
}

pub struct Decoder<'a> {
    /// Its catalog is the decoder's, so that values are written with the labels and names of their time.
    context: &'a Context,
    past: Past,
    storages: HashMap<TableId, Contents>,
}

impl<'a> Decoder<'a> {
    /// `past` is of the epoch before the first to be decoded.
    pub fn new(context: &'a Context, past: Past) -> Result<Decoder<'a>> {
        let mut decoder = Decoder { context, past, storages: HashMap::default() };
        decoder.load_catalog().map(|()| decoder)
    }

    fn load_catalog(&mut self) -> Result<()> {
        let catalog = Rc::new(self.past.catalog(self.context.database)?);
        self.storages.clear();
        for table in catalog.tables().filter(|table| !catalog.is_temporary(table.schema)) {
            let unique = table.indexes.iter().skip(1).filter(|index| index.is_unique());
            self.storages.extend(unique.map(|index| (TableId(index.storage), Contents::UniqueIndex)));
            self.storages.insert(TableId(table.indexes[0].storage), Contents::Rows(table.clone()));
        }
        self.context.state.borrow_mut().catalog = catalog;
        Ok(())
    }

    /// The loads that are under way at the end of the last epoch.
    pub fn open_loads(&self) -> Result<Vec<OpenLoad>> {
        self.past.loads(self.context.database)
    }

    /// The transactions of the next epoch that has any changes, in order.
    pub fn decode(&mut self, epoch: Epoch, mut changes: Vec<RowChange>) -> Result<Vec<Commit>> {
        let before = self.context.catalog();
        governor::paced(&changes).for_each(|change| self.past.apply(change));
        if changes.iter().any(|change| change.key.table() == Some(CATALOG)) {
            self.load_catalog()?;
        }
        let mut commits = BTreeMap::<AttemptId, Commit>::new();
        for change in changes.iter().filter(|change| change.key.bucket() == 0) {
            if let Some(table) = self.truncated_by(change, &before, &changes) {
                commits.entry(change.attempt).or_default().truncated.push(table);
            }
            for load in self.loads_ended_by(change)? {
                commits.entry(change.attempt).or_default().loads.push(load);
            }
        }
        changes.retain(|change| self.contents(&change.key).is_some());
        let mut decoded = Vec::new();
        for (attempt, own) in order::by_transaction(changes, commits.keys().copied()) {
            let commit =
                Commit { changes: self.net_effect(own)?, ..commits.remove(&attempt).unwrap_or_default() };
            decoded.push(commit);
        }
        number(epoch, &mut decoded);
        Ok(decoded)
    }

    fn contents(&self, key: &Key) -> Option<&Contents> {
        self.storages.get(&key.table()?)
    }

    /// Whatever gives a table new storage has truncated it, and inserted the rows that are there. So has a rewrite,
    /// since nothing tells its rows from any others that its transaction wrote. Only a load finds the table empty,
    /// unless its own transaction has just deleted the rows.
    fn truncated_by(&self, change: &RowChange, before: &Catalog, all: &[RowChange]) -> Option<Rc<Table>> {
        let (oid, after) = (Past::object_defined_by(&change.key)?, self.context.catalog());
        let (Object::Table(old), Object::Table(new)) = (before.get(oid)?, after.get(oid)?) else {
            return None;
        };
        let storage = old.indexes[0].storage;
        let had_rows = || {
            let is_deleted =
                |other: &RowChange| other.key.table() == Some(TableId(storage)) && other.before.is_some();
            new.loaded_over != Some(storage) || governor::paced(all).any(is_deleted)
        };
        (storage != new.indexes[0].storage && !after.is_temporary(new.schema) && had_rows())
            .then(|| new.clone())
    }

    /// The commit that removes a load's lease has either put its storage into the catalog, or abandoned it.
    fn loads_ended_by(&self, change: &RowChange) -> Result<Vec<(Rc<Table>, Epoch)>> {
        let (Some(LEASES), Some(lease), None) = (change.key.table(), &change.before, &change.after) else {
            return Ok(Vec::new());
        };
        let Some(OpenLoad { began, storages }) = OpenLoad::from_lease(lease, self.context.database)? else {
            return Ok(Vec::new());
        };
        let loaded =
            storages.into_iter().filter_map(|storage| match self.storages.get(&TableId(storage))? {
                Contents::Rows(table) => Some((table.clone(), began)),
                Contents::UniqueIndex => None,
            });
        Ok(loaded.collect())
    }

    /// The order of a transaction's statements is not kept. So deletes come first, then updates, then inserts, and an
    /// update whose unique value another row takes over is a delete and an insert. Parents are mostly created before
    /// their children, so going by oids also suits most foreign keys.
    fn net_effect(&self, changes: Vec<RowChange>) -> Result<Vec<Change>> {
        let mut displaced = HashSet::default();
        for change in &changes {
            if let (Some(Contents::UniqueIndex), Some(old), Some(new)) =
                (self.contents(&change.key), &change.before, &change.after)
                && old != new
            {
                displaced.insert(Layout::decode_entry(old)?);
            }
        }
        let mut net = Vec::with_capacity(changes.len());
        for RowChange { key, mut before, after, .. } in governor::paced(changes) {
            let Some(Contents::Rows(table)) = self.contents(&key) else { continue };
            let change = |before, after| Change { table: table.clone(), lsn: Lsn(0), before, after };
            if displaced.contains(&key) {
                net.push(change(before.take(), None));
            }
            if before.is_some() || after.is_some() {
                net.push(change(before, after));
            }
        }
        net.sort_by_key(|change| match (&change.before, &change.after) {
            (_, None) => (0, !change.table.oid),
            (Some(_), Some(_)) => (1, change.table.oid),
            (None, Some(_)) => (2, change.table.oid),
        });
        Ok(net)
    }

    pub fn layout(&self, table: &Rc<Table>) -> Result<Rc<Layout>> {
        Binder::new(self.context, &self.context.catalog()).unrestricted().layout(table)
    }
}

/// Gives each change an LSN of its own, unless the epoch has too many. They then share that of their transaction.
fn number(epoch: Epoch, commits: &mut [Commit]) {
    // Its beginning, its commit and its end.
    const LSNS_PER_COMMIT: usize = 3;
    let room = 1 << LSN_BITS_WITHIN_EPOCH;
    assert!(commits.len() * LSNS_PER_COMMIT < room, "{epoch} has {} transactions", commits.len());
    let wanted: usize = commits.iter().map(|commit| LSNS_PER_COMMIT + commit.changes.len()).sum();
    let step = u64::from(wanted < room);
    let mut lsn = epoch.0 << LSN_BITS_WITHIN_EPOCH;
    for (place, commit) in commits.iter_mut().enumerate() {
        lsn += 1;
        commit.first_lsn = Lsn(lsn);
        for change in &mut commit.changes {
            lsn += step;
            change.lsn = Lsn(lsn);
        }
        let id = ((epoch.0 << ID_BITS_WITHIN_EPOCH) + place as u64) as u32;
        (commit.epoch, commit.id, commit.lsn) = (epoch, id.max(FIRST_ID), Lsn(lsn + 1));
        lsn = commit.end().0;
    }
}
