//! Tells what a transaction did to the tables that its change list follows.
//!
//! A step knows the row that it found, and the log knows what the transaction left. So the steps at each key are walked
//! backwards.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::table_event::{Definition, TableEvent, Truncation};
use catalog::{Catalog, Object, Oid, Table, corrupt};
use protocol::{AttemptId, HashMap, Key, TableId, row};
use transaction::{ChangeList, ChangeListReader, Found, Step};
use types::Result;

use super::events::{Arranging, Phase, Place};
use super::gathered::{Fact, FactKey, Facts, Finds, StagedPieces, held_bytes};
use super::{Event, TransactionInfo};
use crate::overflow::{Image, Overflow};

/// The position after every step.
const END: u64 = u64::MAX;

/// The definitions of a table, each with the position at which it was replaced, in order.
#[derive(Default)]
struct History(Vec<(u64, Rc<Table>)>);

impl History {
    fn at(&self, position: u64) -> &Rc<Table> {
        &self.0[self.0.partition_point(|it| it.0 < position).min(self.0.len() - 1)].1
    }
}

/// One transaction's change list, without the steps that change rows.
#[derive(Default)]
pub struct Retracing {
    pub time: i64,
    /// The definitions that the transaction has replaced, in order.
    pub former: Vec<Definition>,
    /// The truncations, loads and splits, each after its position and table.
    table_events: Vec<(u64, Oid, TableEvent)>,
    followed: HashMap<Oid, History>,
    withheld: Vec<TableId>,
    /// Each storage that a followed table had at some point, with the definitions by which its rows are read.
    storages: HashMap<TableId, History>,
}

fn unreadable<T>(_: T) -> types::Error {
    corrupt("the trail of a transaction cannot be read")
}

/// Goes through one transaction's steps, in their order.
struct Walk<'a, 'b, 'c> {
    attempt: AttemptId,
    staged: &'a StagedPieces,
    overflow: &'a Overflow<'b>,
    facts: &'a mut Facts<'c>,
    table_events: Vec<(u64, Oid, TableEvent)>,
    position: u64,
    /// Some that were staged are not at hand.
    lacks_steps: bool,
}

impl<'a> Walk<'a, '_, '_> {
    fn read<'p>(
        &mut self,
        reader: &mut ChangeListReader,
        pieces: impl Iterator<Item = &'p Image>,
    ) -> Result<()> {
        for piece in pieces {
            reader.extend(&self.overflow.read(piece)?);
            while let Some(step) = reader.next_step().map_err(unreadable)? {
                governor::work(1);
                self.position += 1;
                self.take(step)?;
            }
        }
        if reader.is_exhausted() { Ok(()) } else { Err(unreadable(())) }
    }

    fn take(&mut self, step: Step) -> Result<()> {
        let keep = |row| self.overflow.take(row);
        match step {
            Step::Insert(key) => self.add_step(key, None, true),
            Step::Update(key, found) => self.add_step(key, Some(found), true),
            Step::Delete(key, found) => self.add_step(key, Some(found), false),
            Step::Move(old, new, found) => {
                self.add_step(old, Some(found), false);
                self.add_step(new, None, true);
            }
            Step::TableEvent(table, table_event) => {
                self.table_events.push((self.position, table.0, TableEvent::decode(&table_event)?))
            }
            Step::Staged(storage, count) => {
                let staged: &'a StagedPieces = self.staged;
                let pieces = staged.range((storage, 0)..(storage, count)).map(|it| it.1);
                if pieces.clone().count() == count as usize {
                    self.read(&mut ChangeListReader::headless(), pieces)?;
                } else {
                    self.lacks_steps = true;
                }
            }
            Step::Settled { key, found, left } => {
                let (before, after) = (found.map(keep), left.map(keep));
                self.add(key, held_bytes([&before, &after]), Fact::Settled { before, after });
            }
            Step::Copied { key, found, left, is_moved } => {
                let (before, after) = (found.map(keep), left.map(keep));
                self.add(key, held_bytes([&before, &after]), Fact::Copied { before, after, is_moved });
            }
        }
        Ok(())
    }

    fn add_step(&mut self, key: Key, found: Option<Found>, leaves: bool) {
        let (finds, bytes) = found.map(|found| put_away(found, self.overflow)).unzip();
        self.add(key, bytes.unwrap_or(0), Fact::Step { finds, leaves });
    }

    fn add(&mut self, key: Key, held_bytes: usize, fact: Fact) {
        let bytes = key.len() + held_bytes;
        self.facts.push((self.attempt, key, Reverse(self.position)), fact, bytes);
    }
}

impl Retracing {
    /// Adds the steps that change rows to `facts`. `catalog` is the one that its epoch leaves.
    pub fn new(
        attempt: AttemptId,
        pieces: BTreeMap<Key, Image>,
        staged: &StagedPieces,
        catalog: &Catalog,
        overflow: &Overflow,
        facts: &mut Facts,
    ) -> Result<Retracing> {
        let (table_events, mut reader) = (Vec::new(), ChangeListReader::default());
        let mut walk =
            Walk { attempt, staged, overflow, facts, table_events, position: 0, lacks_steps: false };
        walk.read(&mut reader, pieces.values())?;
        let own =
            Retracing::from_table_events(reader.finish().map_err(unreadable)?, walk.table_events, catalog);
        // The staged steps of another database are not fetched.
        if walk.lacks_steps && !own.followed.is_empty() { Err(unreadable(())) } else { Ok(own) }
    }

    /// The tables of other databases are left out.
    fn from_table_events(
        change_list: ChangeList,
        table_events: Vec<(u64, Oid, TableEvent)>,
        catalog: &Catalog,
    ) -> Retracing {
        let ChangeList { time, followed, withheld } = change_list;
        let mut own = Retracing { time, withheld, ..Retracing::default() };
        for (position, table, table_event) in
            table_events.into_iter().filter(|it| followed.contains(&TableId(it.1)))
        {
            match table_event {
                TableEvent::Redefined(old) if old.database != catalog.database => {}
                TableEvent::Redefined(old) => {
                    own.define(position, &old.table);
                    own.former.push(*old);
                }
                other => own.table_events.push((position, table, other)),
            }
        }
        for TableId(table) in followed {
            if let Some(Object::Table(table)) = catalog.get(table) {
                own.define(END, table);
            }
        }
        // A publication is as the next change of it found it, whichever table event tells of that.
        let mut later = HashMap::<Oid, BTreeMap<_, _>>::default();
        for old in own.former.iter_mut().rev() {
            let publications = later.entry(old.table.oid).or_default();
            publications.append(&mut old.publications);
            old.publications = publications.clone();
        }
        own
    }

    fn define(&mut self, until: u64, table: &Rc<Table>) {
        self.followed.entry(table.oid).or_default().0.push((until, table.clone()));
        self.storages.entry(TableId(table.indexes[0].storage)).or_default().0.push((until, table.clone()));
    }

    /// Whether nothing is to be sent of `table` but what this tells.
    pub fn speaks_for(&self, table: &Table) -> bool {
        self.followed.contains_key(&table.oid) || self.withheld.contains(&TableId(table.oid))
    }

    pub fn followed_tables(&self) -> impl Iterator<Item = Oid> {
        self.followed.keys().copied()
    }

    /// The tables of which some updates are told as a delete and an insert, as they were defined then.
    pub fn split_tables(&self) -> impl Iterator<Item = Rc<Table>> {
        let splits = self.table_events.iter().filter(|it| matches!(it.2, TableEvent::Split));
        splits.filter_map(|(position, table, _)| Some(self.followed.get(table)?.at(*position).clone()))
    }

    pub fn has_row_at(&self, key: &Key) -> bool {
        key.table().is_some_and(|storage| self.storages.contains_key(&storage))
    }

    /// Adds its truncations, and the loads that were staged ahead of its commit.
    pub fn add_table_events(&self, info: &TransactionInfo, events: &mut Arranging) -> Result<()> {
        for (position, table, table_event) in &self.table_events {
            let Some(history) = self.followed.get(table) else { continue };
            let load = match *table_event {
                TableEvent::Loaded { storage, rows } => Some((storage, rows, None)),
                TableEvent::Appended { storage, rows, copied_after } => {
                    Some((storage, rows, Some(copied_after)))
                }
                TableEvent::Split => continue,
                TableEvent::Truncated(_) | TableEvent::Redefined(_) => None,
            };
            let event = if let Some((storage, rows, copied_after)) = load {
                let Some(&(_, began)) = info.staged.iter().find(|it| it.0 == storage) else { continue };
                let history = self.storages.get(&TableId(storage)).ok_or_else(|| unreadable(()))?;
                Event::Load { table: history.at(*position).clone(), began, copied_after, rows }
            } else {
                let how =
                    if let TableEvent::Truncated(how) = *table_event { how } else { Truncation::default() };
                Event::Truncate(vec![history.at(*position).clone()], how)
            };
            events.add_whole(info.rank, (Phase::ChangeList, *position), event);
        }
        Ok(())
    }

    /// Adds the changes at a `key` at which this [has a row](Self::has_row_at). `earlier` is the catalog that it found.
    pub fn add_steps(
        &self,
        info: &TransactionInfo,
        key: &Key,
        facts: impl Iterator<Item = Result<(FactKey, Fact)>>,
        earlier: &Catalog,
        events: &mut Arranging,
    ) -> Result<()> {
        let storage = key.table().expect("a row is in a table");
        let history = &self.storages[&storage];
        // What the transaction found, and what is there at the step that the walk has got back to.
        let (mut committed, mut present) = (None, None);
        for fact in facts {
            match fact? {
                (_, Fact::Logged { before, after } | Fact::Settled { before, after }) => {
                    (committed, present) = (before, after)
                }
                ((.., Reverse(position)), Fact::Copied { before, mut after, is_moved }) => {
                    let place = (info.rank, (Phase::ChangeList, position), Key::default());
                    events.add_row(place.clone(), history.at(position), [None, after.take_if(|_| is_moved)]);
                    events.add_row(place, history.at(position), [before, after]);
                }
                ((.., Reverse(position)), Fact::Step { finds, leaves }) => {
                    let after = present.take_if(|_| leaves);
                    let before = finds.map(|it| found_row(it, &committed, events.overflow())).transpose()?;
                    present = before.clone().or(present);
                    let place = (info.rank, (Phase::ChangeList, position), Key::default());
                    events.add_row(place, history.at(position), [before, after]);
                }
            }
        }
        if present != committed
            && let Some((place, table)) = self.place_without_step(info, storage, earlier)
        {
            events.add_row((info.rank, place, key.clone()), table, [committed, present]);
        }
        Ok(())
    }

    /// Where a row of `storage` belongs that no step explains. In an older log it may be one of a load that was not staged. Should
    /// some other write have left no step, the consumer still gets its effect. Only a rewrite's rows are not news.
    fn place_without_step(
        &self,
        info: &TransactionInfo,
        storage: TableId,
        earlier: &Catalog,
    ) -> Option<(Place, &Rc<Table>)> {
        let history = &self.storages[&storage];
        let is_load = |table_event: &TableEvent| matches!(table_event, TableEvent::Loaded { storage: it, .. } if *it == storage.0);
        if let Some(&(position, ..)) = self.table_events.iter().find(|it| is_load(&it.2))
            && info.staged.iter().all(|it| it.0 != storage.0)
        {
            return Some(((Phase::ChangeList, position), history.at(position)));
        }
        let table = history.at(END);
        matches!(earlier.get(table.oid), Some(Object::Table(it)) if it.indexes[0].storage == storage.0)
            .then_some(((Phase::Unexplained, table.oid.into()), table))
    }
}

/// Also returns how much memory that still refers to.
fn put_away(found: Found, overflow: &Overflow) -> (Finds, usize) {
    match found {
        Found::Committed(amounts) => {
            let bytes = size_of_val(&amounts[..]);
            (Finds::Committed(amounts), bytes)
        }
        Found::Own(row) => {
            let row = overflow.take(row);
            let bytes = row.held_bytes();
            (Finds::Own(row), bytes)
        }
    }
}

/// The row that a step changed, at a key where its transaction found the `committed` one.
fn found_row(finds: Finds, committed: &Option<Image>, overflow: &Overflow) -> Result<Image> {
    match (finds, committed) {
        (Finds::Own(row), _) => Ok(row),
        (Finds::Committed(amounts), Some(row)) if amounts.is_empty() => Ok(row.clone()),
        (Finds::Committed(amounts), Some(row)) => {
            Ok(overflow.take(row::add(&overflow.read(row)?, amounts.into_iter()).map_err(unreadable)?.into()))
        }
        (Finds::Committed(_), None) => Err(unreadable(())),
    }
}
