//! Turns each epoch's changes of keys into transactions on tables, under the catalog of that epoch.
//!
//! Invariant: the result, LSNs included, depends on nothing but the epoch's changes and the catalog. Which tables are
//! published plays no part here.
//!
//! An epoch may be larger than memory. So its changes are [sorted](crate::sorter) by transaction and key, turned into
//! events there, and sorted once more into the order in which they are sent. Memory holds only a little for each
//! transaction, and the changes of schema.
//!
//! A transaction's [change list](transaction::ChangeList) says what it did to the tables that it follows. Of any
//! other table only the net effect is known. That is so if the write was very large, and no consumer was to be sent
//! the table. A stream that wants it for a publication that was made later stops there.
//!
//! A change of schema and a write to the same table by another transaction never share an epoch, since the checkers
//! grant neither while the other is pending. So an epoch's rows are read under the catalog that it leaves, unless their
//! own transaction has gone on to change their table.

mod events;
mod gathered;
mod net;
mod order;
mod retrace;

use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::table_event::{Definition, Truncation};
use catalog::{CATALOG, Catalog, LEASES, Object, Oid, Table};
use context::Context;
use context::replication::{LSN_BITS_WITHIN_EPOCH, OpenLoad, Past};
use protocol::{AttemptId, Epoch, HashMap, HashSet, Key, TableId};
use transaction::RowChange;
use types::{Lsn, Result};

pub use self::events::Events;
use self::events::{Arranging, Phase};
pub use self::gathered::Gathered;
use self::gathered::{Fact, Facts};
use self::net::NetEffect;
use self::retrace::Retracing;
use crate::overflow::Image;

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
    /// Microseconds since 1970, unless it has no change list.
    pub time: Option<i64>,
    /// That of its beginning. Its events have the numbers that follow.
    pub first_lsn: Lsn,
    /// A stream that starts here or earlier has this transaction. The next number is its end.
    pub lsn: Lsn,
    /// Its place among the transactions of its epoch, by which its [events](Events) are found.
    rank: usize,
    /// How many LSNs they take at most.
    width: u64,
    /// Those of its events' tables that it has gone on to change.
    pub former: Vec<Definition>,
    /// The tables whose events are what it did. Those of any other are only its net effect.
    pub followed: HashSet<Oid>,
    /// Those of which some updates come as a delete and an insert, as they were defined then.
    pub split: Vec<Rc<Table>>,
}

impl Commit {
    pub fn end(&self) -> Lsn {
        Lsn(self.lsn.0 + 1)
    }
}

pub enum Event {
    /// A table may be there several times, under different publications.
    Truncate(Vec<Rc<Table>>, Truncation),
    /// Up to so many rows were loaded in bulk. The log has them after the epoch `began`, and anything else in their storage after `copied_after`.
    Load {
        table: Rc<Table>,
        began: Epoch,
        copied_after: Option<Epoch>,
        rows: u64,
    },
    Row(Change),
}

impl Event {
    pub fn tables(&self) -> &[Rc<Table>] {
        match self {
            Event::Truncate(tables, _) => tables,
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
struct TransactionInfo {
    rank: usize,
    change_list: Option<Retracing>,
    /// The tables that have lost their rows with their storage.
    replaced: Vec<Rc<Table>>,
    /// The storage whose leases it ended, each with an epoch before its first row.
    staged: Vec<(Oid, Epoch)>,
}

impl TransactionInfo {
    /// Whether all that is sent of `table` comes from the change list.
    fn is_told_by_change_list(&self, table: &Table) -> bool {
        self.change_list.as_ref().is_some_and(|change_list| change_list.speaks_for(table))
    }
}

/// What some storage holds. Other indexes are of no interest.
enum Contents {
    Rows(Rc<Table>),
    UniqueIndex(Rc<Table>),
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
            self.storages
                .extend(unique.map(|index| (TableId(index.storage), Contents::UniqueIndex(table.clone()))));
            self.storages.insert(TableId(table.indexes[0].storage), Contents::Rows(table.clone()));
        }
        self.context.state.borrow_mut().catalog = catalog;
        Ok(())
    }

    /// The loads that are under way at the end of the last epoch.
    pub fn open_loads(&self) -> Result<Vec<OpenLoad>> {
        self.past.loads(self.context.database)
    }

    /// The transactions of the next epoch that has any changes, in order, and what they did.
    pub fn decode<'b>(&mut self, epoch: Epoch, gathered: Gathered<'b>) -> Result<(Vec<Commit>, Events<'b>)> {
        let Gathered { overflow, schema, change_lists, staged, mut facts, order, had_rows, .. } = gathered;
        let before = self.context.catalog();
        governor::paced(&schema).for_each(|change| self.past.apply(change));
        if schema.iter().any(|change| change.key.table() == Some(CATALOG)) {
            self.load_catalog()?;
        }
        let ranked = |(rank, attempt)| (attempt, TransactionInfo { rank, ..TransactionInfo::default() });
        let mut info: BTreeMap<_, _> = order.finish().into_iter().enumerate().map(ranked).collect();
        for (attempt, pieces) in change_lists {
            let change_list =
                Retracing::new(attempt, pieces, &staged, &self.context.catalog(), &overflow, &mut facts)?;
            info.get_mut(&attempt).expect("each is in the order").change_list = Some(change_list);
        }
        for change in schema.iter().filter(|change| change.key.bucket() == 0) {
            let own = info.get_mut(&change.attempt).expect("each is in the order");
            own.replaced.extend(self.replaced_by(change, &before, &had_rows));
            if let Some(OpenLoad { began, storages, .. }) = load_ended_by(change, self.context.database)? {
                own.staged.extend(storages.into_iter().map(|storage| (storage, began)));
            }
        }
        let mut events = Arranging::new(&overflow, info.len());
        for own in info.values() {
            self.add_whole_tables(epoch, own, &mut events)?;
        }
        self.add_rows(facts, &info, &before, &mut events)?;
        let mut commits: Vec<_> = info.into_values().filter_map(|own| commit(own, &events)).collect();
        commits.sort_by_key(|commit| commit.rank);
        number(epoch, &mut commits);
        Ok((commits, events.finish()?))
    }

    /// Adds a transaction's truncations and loads.
    fn add_whole_tables(&self, epoch: Epoch, info: &TransactionInfo, events: &mut Arranging) -> Result<()> {
        let replaced = info.replaced.iter().filter(|table| !info.is_told_by_change_list(table));
        for table in replaced {
            let place = (Phase::Replaced, table.oid.into());
            events.add_whole(info.rank, place, Event::Truncate(vec![table.clone()], Truncation::default()));
        }
        for &(storage, began) in &info.staged {
            if let Some(Contents::Rows(table)) = self.storages.get(&TableId(storage))
                && !info.is_told_by_change_list(table)
            {
                let rows = epoch.0.saturating_sub(began.0) * MOST_ROWS_PER_EPOCH;
                let load = Event::Load { table: table.clone(), began, copied_after: None, rows };
                events.add_whole(info.rank, (Phase::Loaded, table.oid.into()), load);
            }
        }
        info.change_list.as_ref().map_or(Ok(()), |change_list| change_list.add_table_events(info, events))
    }

    /// Adds what each transaction did to each key. `before` is the catalog that the epoch found.
    fn add_rows(
        &self,
        facts: Facts,
        info: &BTreeMap<AttemptId, TransactionInfo>,
        before: &Catalog,
        events: &mut Arranging,
    ) -> Result<()> {
        let (mut facts, mut net) = (facts.finish()?, NetEffect::new(events.overflow()));
        while let Some((attempt, key, _)) = facts.peek().cloned() {
            let own = &info[&attempt];
            let mut of_key =
                std::iter::from_fn(|| facts.next_if(|it| it.0 == attempt && it.1 == key).transpose());
            if let Some(change_list) =
                own.change_list.as_ref().filter(|change_list| change_list.has_row_at(&key))
            {
                change_list.add_steps(own, &key, of_key, before, events)?;
                continue;
            }
            while let Some((_, fact)) = of_key.next().transpose()? {
                let Fact::Logged { before, after } = fact else { continue };
                match self.contents(&key) {
                    Some(Contents::Rows(table)) if !own.is_told_by_change_list(table) => {
                        net.add_row(own.rank, &key, before, after)
                    }
                    Some(Contents::UniqueIndex(table)) if !own.is_told_by_change_list(table) => {
                        net.add_entry(own.rank, before, after)?
                    }
                    _ => {}
                }
            }
        }
        let table_at = |key: &Key| match self.contents(key) {
            Some(Contents::Rows(table)) => Some(table),
            _ => None,
        };
        net.finish(table_at, events)
    }

    fn contents(&self, key: &Key) -> Option<&Contents> {
        self.storages.get(&key.table()?)
    }

    /// Without a change list, nothing tells the rows that were copied to new storage from any others. So the table
    /// counts as truncated and filled again. Only a load finds it empty, unless its own transaction has just
    /// deleted the rows.
    fn replaced_by(
        &self,
        change: &RowChange,
        before: &Catalog,
        had_rows: &HashSet<TableId>,
    ) -> Option<Rc<Table>> {
        let (oid, after) = (Past::object_defined_by(&change.key)?, self.context.catalog());
        let (Object::Table(old), Object::Table(new)) = (before.get(oid)?, after.get(oid)?) else {
            return None;
        };
        let storage = old.indexes[0].storage;
        let had_rows = new.loaded_over != Some(storage) || had_rows.contains(&TableId(storage));
        (storage != new.indexes[0].storage && !after.is_temporary(new.schema) && had_rows)
            .then(|| new.clone())
    }
}

/// The commit that removes a load's lease has either put its storage into the catalog, or abandoned it.
fn load_ended_by(change: &RowChange, database: Oid) -> Result<Option<OpenLoad>> {
    match (change.key.bucket(), change.key.table(), &change.before, &change.after) {
        (0, Some(LEASES), Some(lease), None) => OpenLoad::from_lease(lease, database),
        _ => Ok(None),
    }
}

/// `None` for a transaction without events. It has no numbers yet.
fn commit(TransactionInfo { rank, change_list, .. }: TransactionInfo, events: &Arranging) -> Option<Commit> {
    let followed = change_list.iter().flat_map(Retracing::followed_tables).collect();
    let split = change_list.iter().flat_map(Retracing::split_tables).collect();
    let (time, former) =
        change_list.map(|change_list| (Some(change_list.time), change_list.former)).unwrap_or_default();
    let width = events.width_of(rank);
    (width > 0).then(|| Commit { time, former, followed, split, rank, width, ..Commit::default() })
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
        let width = commit.width;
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
        let sizes = [5, 1 << 30, 7];
        let mut commits = sizes.map(|width| Commit { width, ..Commit::default() });
        number(Epoch(9_000), &mut commits);
        assert!(commits.iter().zip(sizes).all(|(it, rows)| it.lsn.0 - it.first_lsn.0 == rows + 1));
        assert!(commits.iter().all(|it| it.end().0 >> LSN_BITS_WITHIN_EPOCH == 9_000));
        assert!(commits[0].end() < commits[1].lsn && commits[1].end() < commits[2].first_lsn);
    }
}
