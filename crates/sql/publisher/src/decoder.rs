//! Turns each epoch's changes of keys into transactions on tables, under the catalog of that epoch.
//!
//! Invariant: the result, LSNs included, depends on nothing but the epoch's changes and the catalog. Which tables are
//! published plays no part here.
//!
//! A transaction's [trail](transaction::Trail) says what it did to the tables that it follows. Of any other table only
//! the net effect is known. That is so if the table is in no publication, and the write was very large.
//!
//! A change of schema and a write to the same table by another transaction never share an epoch, since the checkers
//! grant neither while the other is pending. So an epoch's rows are read under the catalog that it leaves, unless their
//! own transaction has gone on to change their table.

mod order;
mod retrace;

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{CATALOG, Catalog, LEASES, Object, Oid, Table};
use executor::context::Context;
use executor::replication::{Definition, LSN_BITS_WITHIN_EPOCH, OpenLoad, Past};
use planner::plan::Layout;
use protocol::{AttemptId, Epoch, HashMap, HashSet, Key, TableId};
use types::{Lsn, Result};

use self::retrace::Retracing;
use crate::image::{self, Image, RowChange};

/// A transaction's id has the low bits of its epoch, and this many for its place in that.
const ID_BITS_WITHIN_EPOCH: u32 = 10;
/// PostgreSQL gives smaller ids other meanings.
const FIRST_ID: u32 = 3;

/// No load stages rows faster than this.
const MOST_ROWS_PER_EPOCH: u64 = 1 << 12;

/// A committed transaction.
#[derive(Default)]
pub struct Commit {
    pub epoch: Epoch,
    /// Unique among those of about an hour.
    pub id: u32,
    /// Microseconds since 1970, unless it has no trail.
    pub time: Option<i64>,
    /// That of its beginning. Its events have the numbers that follow.
    pub first_lsn: Lsn,
    /// A stream that starts here or earlier has this transaction. The next number is its end.
    pub lsn: Lsn,
    /// In an order that breaks no unique index on the way.
    pub events: Vec<Event>,
    /// Those of its events' tables that it has gone on to change.
    pub former: Vec<Definition>,
}

impl Commit {
    pub fn end(&self) -> Lsn {
        Lsn(self.lsn.0 + 1)
    }
}

pub enum Event {
    Truncate(Vec<Rc<Table>>),
    /// Up to so many rows were loaded in bulk. The log has them after the epoch `began`.
    Load {
        table: Rc<Table>,
        began: Epoch,
        rows: u64,
    },
    Row(Change),
}

impl Event {
    pub fn tables(&self) -> &[Rc<Table>] {
        match self {
            Event::Truncate(tables) => tables,
            Event::Load { table, .. } | Event::Row(Change { table, .. }) => std::slice::from_ref(table),
        }
    }

    /// How many LSNs it takes.
    pub fn width(&self) -> u64 {
        if let Event::Load { rows, .. } = self { (*rows).max(1) } else { 1 }
    }
}

/// An insert, an update or a delete, with rows as they are stored.
pub struct Change {
    /// As it was defined at the change.
    pub table: Rc<Table>,
    pub before: Option<Image>,
    pub after: Option<Image>,
    /// An update has changed the primary key.
    pub is_moved: bool,
}

/// What a transaction did, besides changing rows.
#[derive(Default)]
struct Deeds {
    trail: Option<Retracing>,
    /// The tables that have lost their rows with their storage.
    replaced: Vec<Rc<Table>>,
    /// The storage whose leases it ended, each with an epoch before its first row.
    staged: Vec<(Oid, Epoch)>,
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
        for change in governor::paced(&changes).filter(|it| matches!(it.key.table(), Some(CATALOG | LEASES)))
        {
            self.past.apply(&image::read(change)?);
        }
        if changes.iter().any(|change| change.key.table() == Some(CATALOG)) {
            self.load_catalog()?;
        }
        let mut trails = BTreeMap::<AttemptId, Vec<u8>>::new();
        for piece in changes.extract_if(.., |change| change.key.table() == Some(TableId::TRAILS)) {
            trails
                .entry(piece.attempt)
                .or_default()
                .extend_from_slice(&image::read(&piece)?.after.unwrap_or_default());
        }
        let mut deeds = BTreeMap::<AttemptId, Deeds>::new();
        for (attempt, trail) in trails {
            deeds.entry(attempt).or_default().trail =
                Some(Retracing::new(&trail, [&before, &self.context.catalog()])?);
        }
        for change in changes.iter().filter(|change| change.key.bucket() == 0) {
            if let Some(table) = self.replaced_by(change, &before, &changes) {
                deeds.entry(change.attempt).or_default().replaced.push(table);
            }
            for staged in self.loads_ended_by(change)? {
                deeds.entry(change.attempt).or_default().staged.push(staged);
            }
        }
        let is_followed = |it: &RowChange| {
            deeds
                .get(&it.attempt)
                .and_then(|it| it.trail.as_ref())
                .is_some_and(|trail| trail.has_row_at(&it.key))
        };
        changes.retain(|change| self.contents(&change.key).is_some() || is_followed(change));
        let mut decoded = Vec::new();
        for (attempt, own) in order::by_transaction(changes, deeds.keys().copied()) {
            decoded.push(self.commit(epoch, deeds.remove(&attempt).unwrap_or_default(), own, &before)?);
        }
        number(epoch, &mut decoded);
        Ok(decoded)
    }

    /// What its trail tells comes between the loads of the other tables and their changes.
    fn commit(
        &self,
        epoch: Epoch,
        deeds: Deeds,
        mut changes: Vec<RowChange>,
        before: &Catalog,
    ) -> Result<Commit> {
        let Deeds { trail, mut replaced, staged } = deeds;
        let is_followed = |table: &Table| trail.as_ref().is_some_and(|trail| trail.follows(table));
        replaced.retain(|table| !is_followed(table));
        let mut events = Vec::from_iter((!replaced.is_empty()).then_some(Event::Truncate(replaced)));
        for &(storage, began) in &staged {
            if let Some(Contents::Rows(table)) = self.storages.get(&TableId(storage))
                && !is_followed(table)
            {
                let rows = epoch.0.saturating_sub(began.0) * MOST_ROWS_PER_EPOCH;
                events.push(Event::Load { table: table.clone(), began, rows });
            }
        }
        let time = trail.as_ref().map(|trail| trail.time);
        let former = trail.as_ref().map(|trail| trail.former.clone()).unwrap_or_default();
        if let Some(trail) = trail {
            let followed = changes.extract_if(.., |change| trail.has_row_at(&change.key)).collect();
            events.append(&mut trail.events(followed, &staged, before)?);
        }
        events.extend(self.net_effect(changes)?.into_iter().map(Event::Row));
        Ok(Commit { time, events, former, ..Commit::default() })
    }

    fn contents(&self, key: &Key) -> Option<&Contents> {
        self.storages.get(&key.table()?)
    }

    /// Without a trail, nothing tells the rows that were copied to new storage from any others. So the table counts as
    /// truncated and filled again. Only a load finds it empty, unless its own transaction has just deleted the rows.
    fn replaced_by(&self, change: &RowChange, before: &Catalog, all: &[RowChange]) -> Option<Rc<Table>> {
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
    fn loads_ended_by(&self, change: &RowChange) -> Result<Vec<(Oid, Epoch)>> {
        let (Some(LEASES), Some(lease), None) = (change.key.table(), &change.before, &change.after) else {
            return Ok(Vec::new());
        };
        let Some(OpenLoad { began, storages }) = OpenLoad::from_lease(&lease.read()?, self.context.database)?
        else {
            return Ok(Vec::new());
        };
        Ok(storages.into_iter().map(|storage| (storage, began)).collect())
    }

    /// Without a trail the order of statements is not known. So deletes come first, then updates, then inserts, and an
    /// update whose unique value another row takes over is a delete and an insert. Parents are mostly created before
    /// their children, so going by oids also suits most foreign keys.
    fn net_effect(&self, changes: Vec<RowChange>) -> Result<Vec<Change>> {
        let mut displaced = HashSet::default();
        for change in &changes {
            if let (Some(Contents::UniqueIndex), Some(old), Some(new)) =
                (self.contents(&change.key), &change.before, &change.after)
                && old != new
            {
                displaced.insert(Layout::decode_entry(&old.read()?)?);
            }
        }
        let mut net = Vec::with_capacity(changes.len());
        for RowChange { key, mut before, after, .. } in governor::paced(changes) {
            let Some(Contents::Rows(table)) = self.contents(&key) else { continue };
            let change = |before, after| Change { table: table.clone(), before, after, is_moved: false };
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
}

/// Gives each change an LSN of its own. Those of a transaction that has more changes than its epoch has room for
/// begin before that, as those of a long transaction do in PostgreSQL.
fn number(epoch: Epoch, commits: &mut [Commit]) {
    // Its beginning, its commit and its end.
    const LSNS_PER_COMMIT: u64 = 3;
    let spare = ((1 << LSN_BITS_WITHIN_EPOCH) - 1u64).checked_sub(commits.len() as u64 * LSNS_PER_COMMIT);
    let mut spare = spare.unwrap_or_else(|| panic!("{epoch} has {} transactions", commits.len()));
    let mut end = epoch.0 << LSN_BITS_WITHIN_EPOCH;
    for (place, commit) in commits.iter_mut().enumerate() {
        let width: u64 = commit.events.iter().map(Event::width).sum();
        let taken = if width <= spare { width } else { 0 };
        (spare, end) = (spare - taken, end + LSNS_PER_COMMIT + taken);
        let id = ((epoch.0 << ID_BITS_WITHIN_EPOCH) + place as u64) as u32;
        (commit.epoch, commit.id, commit.lsn) = (epoch, id.max(FIRST_ID), Lsn(end - 1));
        commit.first_lsn = Lsn(commit.lsn.0.saturating_sub(width + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_of_any_size_has_an_lsn_for_each_row_and_commits_within_its_epoch() {
        let load = |rows| Event::Load { table: Rc::default(), began: Epoch(0), rows };
        let sizes = [5, 1 << 30, 7];
        let mut commits = sizes.map(|rows| Commit { events: vec![load(rows)], ..Commit::default() });
        number(Epoch(9_000), &mut commits);
        assert!(commits.iter().zip(sizes).all(|(it, rows)| it.lsn.0 - it.first_lsn.0 == rows + 1));
        assert!(commits.iter().all(|it| it.end().0 >> LSN_BITS_WITHIN_EPOCH == 9_000));
        assert!(commits[0].end() < commits[1].lsn && commits[1].end() < commits[2].first_lsn);
    }
}
