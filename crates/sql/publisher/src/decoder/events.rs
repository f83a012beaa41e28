//! Puts the events of an epoch's transactions in the order in which they are sent, however many they are.

use std::rc::Rc;

use catalog::Table;
use protocol::{HashMap, Key};
use serde::{Deserialize, Serialize};
use types::Result;

use super::gathered::held_bytes;
use super::{Change, Commit, Event};
use crate::overflow::{Image, Overflow};
use crate::sorter::{Sorted, Sorter};

/// The parts of a transaction, in order. All but the two in the middle are for tables that its change list does not follow.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Replaced,
    Loaded,
    /// Changes that have left no step.
    Unexplained,
    ChangeList,
    Deleted,
    Updated,
    Inserted,
}

/// Where an event stands in its transaction. Rows at one place go by their keys.
pub type Place = (Phase, u64);

/// After the rank of its transaction. Only the two halves of a row's move have the same.
type EventKey = (usize, Place, Key);

/// An event, without what only memory can hold.
#[derive(Serialize, Deserialize)]
enum Record {
    Row { table: usize, before: Option<Image>, after: Option<Image> },
    Whole(usize),
}

/// Takes events in any order.
pub struct Arranging<'a> {
    overflow: Rc<Overflow<'a>>,
    records: Sorter<'a, EventKey, Record>,
    tables: Vec<Rc<Table>>,
    /// Into `tables`.
    indexes: HashMap<*const Table, usize>,
    /// The events that are about whole tables.
    wholes: Vec<Option<Event>>,
    /// By rank.
    widths: Vec<u64>,
}

/// Gives them out in an order that breaks no unique index on the way.
pub struct Events<'a> {
    overflow: Rc<Overflow<'a>>,
    records: Sorted<'a, EventKey, Record>,
    tables: Vec<Rc<Table>>,
    wholes: Vec<Option<Event>>,
    /// One that has been taken to see whether a truncation goes on.
    ahead: Option<(Place, Event)>,
}

impl<'a> Arranging<'a> {
    pub fn new(overflow: &Rc<Overflow<'a>>, transactions: usize) -> Arranging<'a> {
        let (records, widths, (tables, indexes, wholes)) =
            (Sorter::new(overflow), vec![0; transactions], Default::default());
        Arranging { overflow: overflow.clone(), records, tables, indexes, wholes, widths }
    }

    pub fn overflow(&self) -> &Rc<Overflow<'a>> {
        &self.overflow
    }

    pub fn width_of(&self, rank: usize) -> u64 {
        self.widths[rank]
    }

    pub fn add_whole(&mut self, rank: usize, place: Place, event: Event) {
        self.widths[rank] += event.width();
        self.records.push((rank, place, Key::default()), Record::Whole(self.wholes.len()), 0);
        self.wholes.push(Some(event));
    }

    /// Nothing is added if there is no row on either side.
    pub fn add_row(&mut self, key: EventKey, table: &Rc<Table>, [before, after]: [Option<Image>; 2]) {
        if before.is_none() && after.is_none() {
            return;
        }
        let table = *self.indexes.entry(Rc::as_ptr(table)).or_insert_with(|| {
            self.tables.push(table.clone());
            self.tables.len() - 1
        });
        self.widths[key.0] += 1;
        let bytes = key.2.len() + held_bytes([&before, &after]);
        self.records.push(key, Record::Row { table, before, after }, bytes);
    }

    pub fn finish(self) -> Result<Events<'a>> {
        let Arranging { overflow, records, tables, wholes, .. } = self;
        Ok(Events { overflow, records: records.finish()?, tables, wholes, ahead: None })
    }
}

impl<'a> Events<'a> {
    /// Where their rows are.
    pub fn overflow(&self) -> &Overflow<'a> {
        &self.overflow
    }

    /// It passes over earlier transactions. One that has been begun must be taken to its end.
    pub fn next_of(&mut self, commit: &Commit) -> Result<Option<Event>> {
        while self.records.next_if(|key| key.0 < commit.rank)?.is_some() {}
        let Some(((phase, first), mut event)) = self.take(commit.rank)? else { return Ok(None) };
        // Tables that refer to each other can only be truncated together. In a change list, the truncations of one
        // statement are adjacent, and come after the definitions that it replaced. Without a change list, any may
        // belong together.
        while let Event::Truncate(tables, _) = &mut event {
            let adjacent = (phase, first + tables.len() as u64);
            match self.take(commit.rank)? {
                Some((place, Event::Truncate(more, _)))
                    if phase != Phase::ChangeList || place == adjacent =>
                {
                    tables.extend(more)
                }
                other => {
                    self.ahead = other;
                    break;
                }
            }
        }
        Ok(Some(event))
    }

    fn take(&mut self, rank: usize) -> Result<Option<(Place, Event)>> {
        if self.ahead.is_some() {
            return Ok(self.ahead.take());
        }
        let (key, table, mut before, mut after) = match self.records.next_if(|key| key.0 == rank)? {
            None => return Ok(None),
            Some((key, Record::Whole(index))) => return Ok(self.wholes[index].take().map(|it| (key.1, it))),
            Some((key, Record::Row { table, before, after })) => (key, table, before, after),
        };
        let half = self.records.next_if(|next| *next == key)?;
        let is_moved = half.is_some();
        if let Some((_, Record::Row { before: old, after: new, .. })) = half {
            (before, after) = (before.or(old), after.or(new));
        }
        Ok(Some((key.1, Event::Row(Change { table: self.tables[table].clone(), before, after, is_moved }))))
    }
}
