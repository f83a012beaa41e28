//! One slot for each key of which anything is known, found by hashing.
//!
//! A message's keys are looked up once, as it arrives. From then on history, intents and locks hold
//! the slots themselves, and a slot lasts for as long as one of them does. Only a range that was read
//! needs keys in order, so a table is sorted when a range first asks, and stays so while ranges do.

use crate::history::Record;
use crate::intents::Pending;
use crate::lock_table::Queue;
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use protocol::message::check::{self, Access, Counter, Image, RangeRead, Refusal};
use protocol::{Epoch, Generation, Key, KeyRange};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::rc::{Rc, Weak};

/// About 50 ms of work, well within the sequencer's timeout.
const MOST_SORTED_AT_ONCE: usize = 150_000;

pub struct Slot {
    pub key: Key,
    pub hash: u64,
    pub table: Rc<Table>,
    pub record: RefCell<Record>,
    pub pending: RefCell<Option<Box<Pending>>>,
    pub queue: RefCell<Queue>,
}

/// The slots of one table in one bucket. Being many and small, tables grow without long pauses.
pub struct Table {
    pub prefix: Prefix,
    /// These two spare a range the sorting of a table in which it can meet nothing.
    pub changed: Cell<Epoch>,
    pub pending: Cell<usize>,
    /// The slot of the key that has no columns, at which all of the table's rows are locked at once.
    pub whole: RefCell<Weak<Slot>>,
    slots: RefCell<HashTable<(u64, Weak<Slot>)>>,
    sorted: RefCell<Option<BTreeMap<Key, Weak<Slot>>>>,
    order_was_used: Cell<bool>,
}

/// A key's bucket and table. Of two keys, the smaller never has the greater prefix.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Prefix(u64);

impl Prefix {
    pub fn of(key: &[u8]) -> Prefix {
        let byte = |place| u64::from(key.get(place).copied().unwrap_or(0));
        Prefix((0..Key::PREFIX_LENGTH).fold(0, |prefix, place| prefix << 8 | byte(place)))
    }

    /// Those of a range that is not empty. A whole table ends where the next begins, and has none of it.
    pub fn all_in(range: &KeyRange) -> RangeInclusive<Prefix> {
        let (first, end) = (Prefix::of(&range.start), Prefix::of(&range.end));
        let stops_short = first < end && range.end.len() <= Key::PREFIX_LENGTH;
        first..=Prefix(end.0 - u64::from(stops_short))
    }

    pub fn number(self) -> u64 {
        self.0
    }

    pub fn numbers_in(range: &KeyRange) -> RangeInclusive<u64> {
        let prefixes = Prefix::all_in(range);
        prefixes.start().0..=prefixes.end().0
    }

    pub fn table(self) -> u32 {
        self.0 as u32
    }

    /// The tables that some of these prefixes may be of.
    pub fn tables_in(prefixes: &RangeInclusive<Prefix>) -> RangeInclusive<u32> {
        let (first, last) = (prefixes.start(), prefixes.end());
        if first.0 >> u32::BITS == last.0 >> u32::BITS { first.table()..=last.table() } else { 0..=u32::MAX }
    }
}

/// A [`check::ReadWriteSet`] whose keys have been looked up.
pub struct ReadWriteSet {
    pub generation: Generation,
    pub snapshot: Epoch,
    pub keys: Vec<(Rc<Slot>, Access)>,
    /// None is empty.
    pub ranges: Vec<RangeRead>,
    pub images: Vec<(Key, Image)>,
    pub counters: Vec<(Rc<Slot>, Counter)>,
}

#[derive(Default)]
pub struct Keys {
    tables: BTreeMap<Prefix, Rc<Table>>,
    /// The same. There are 256 for each of SQL's tables, and to search the tree for every key would miss the cache several times.
    tables_by_number: protocol::HashMap<u64, Rc<Table>>,
}

impl Keys {
    pub fn slot(&mut self, key: &[u8]) -> Rc<Slot> {
        let (prefix, hash) = (Prefix::of(key), FixedState::default().hash_one(key));
        let add_table = || self.tables.entry(prefix).or_insert_with(|| Rc::new(Table::new(prefix))).clone();
        let table = self.tables_by_number.entry(prefix.0).or_insert_with(add_table);
        let mut slots = table.slots.borrow_mut();
        let alike = slots.iter_hash(hash).filter(|(other, _)| *other == hash);
        if let Some(slot) = alike.filter_map(|(_, slot)| slot.upgrade()).find(|slot| *slot.key == *key) {
            return slot;
        }
        let (record, pending, queue) = Default::default();
        let slot = Rc::new(Slot { key: key.into(), hash, table: table.clone(), record, pending, queue });
        slots.insert_unique(hash, (hash, Rc::downgrade(&slot)), |(hash, _)| *hash);
        if key.len() == Key::PREFIX_LENGTH {
            table.whole.replace(Rc::downgrade(&slot));
        }
        if let Some(sorted) = &mut *table.sorted.borrow_mut() {
            sorted.insert(key.into(), Rc::downgrade(&slot));
        }
        slot
    }

    pub fn look_up(&mut self, read_write_set: check::ReadWriteSet) -> ReadWriteSet {
        let check::ReadWriteSet { generation, snapshot, keys, mut ranges, images, counters, .. } =
            read_write_set;
        ranges.retain(|read| !read.range.is_empty());
        let keys = keys.iter().map(|(key, access)| (self.slot(key), *access)).collect();
        let counters = counters.iter().map(|(key, counter)| (self.slot(key), *counter)).collect();
        ReadWriteSet { generation, snapshot, keys, ranges, images, counters }
    }

    /// The slots in `range` that pass `test`, from the tables that are `worth` looking in.
    pub fn within<'a>(
        &'a self,
        range: &'a KeyRange,
        worth: impl Fn(&Table) -> bool + 'a,
        test: impl Fn(&Slot) -> bool + 'a,
    ) -> impl Iterator<Item = Rc<Slot>> + 'a {
        self.tables(range).filter(move |table| worth(table)).flat_map(move |table| table.within(range, &test))
    }

    /// Sorts the tables that the read and write set's ranges will look in. Beside a bulk load that is too much
    /// for one turn, and the asker has to come back.
    pub fn sort_for(&self, read_write_set: &ReadWriteSet) -> Result<(), Refusal> {
        let is_worth =
            |table: &&Table| table.changed.get() > read_write_set.snapshot || table.pending.get() > 0;
        let mut sorted = 0;
        for table in read_write_set.ranges.iter().flat_map(|read| self.tables(&read.range)).filter(is_worth) {
            if sorted >= MOST_SORTED_AT_ONCE {
                return Err(Refusal::NotNow);
            }
            sorted += table.sort();
        }
        Ok(())
    }

    pub fn tables(&self, range: &KeyRange) -> impl Iterator<Item = &Table> {
        self.tables.range(Prefix::all_in(range)).map(|(_, table)| &**table)
    }

    /// Gives back the memory, and stops keeping the order, that nothing has needed since the last call.
    pub fn tidy(&mut self) {
        self.tables.retain(|_, table| {
            let mut slots = table.slots.borrow_mut();
            let ample = 4 * slots.len();
            slots.shrink_to(ample, |(hash, _)| *hash);
            if !table.order_was_used.take() {
                table.sorted.take();
            }
            if slots.is_empty() {
                self.tables_by_number.remove(&table.prefix.0);
            }
            !slots.is_empty()
        });
    }
}

impl Table {
    fn new(prefix: Prefix) -> Table {
        let (changed, pending, whole, slots, sorted, order_was_used) = Default::default();
        Table { prefix, changed, pending, whole, slots, sorted, order_was_used }
    }

    pub fn has_any(&self, test: impl Fn(&Slot) -> bool) -> bool {
        self.slots.borrow().iter().filter_map(|(_, slot)| slot.upgrade()).any(|slot| test(&slot))
    }

    /// Returns how many keys that took.
    fn sort(&self) -> usize {
        self.order_was_used.set(true);
        if self.sorted.borrow().is_some() {
            return 0;
        }
        let slots = self.slots.borrow();
        let keyed = slots.iter().filter_map(|(_, slot)| Some((slot.upgrade()?.key.clone(), slot.clone())));
        self.sorted.replace(Some(keyed.collect()));
        slots.len()
    }

    fn within(&self, range: &KeyRange, test: impl Fn(&Slot) -> bool) -> Vec<Rc<Slot>> {
        self.sort();
        let sorted = self.sorted.borrow();
        let slots = sorted.iter().flat_map(|sorted| sorted.range::<Key, _>(&range.start..&range.end));
        let slots = slots.filter_map(|(_, slot)| slot.upgrade());
        slots.filter(|slot| test(slot)).collect()
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut slots = self.table.slots.borrow_mut();
        let listing = slots.find_entry(self.hash, |(_, slot)| std::ptr::eq(slot.as_ptr(), self));
        listing.unwrap_or_else(|_| panic!("{:?} is not in its table", self.key)).remove();
        if let Some(sorted) = &mut *self.table.sorted.borrow_mut() {
            sorted.remove(&self.key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::TableId;
    use protocol::row::Columns;

    #[test]
    fn much_is_sorted_over_several_turns_and_a_slot_goes_with_its_last_holder() {
        let mut keys = Keys::default();
        let key = |number: usize| Key::new(number as u8, TableId::FIRST_FOR_SQL, &number.to_be_bytes());
        let slots: Vec<_> = (0..MOST_SORTED_AT_ONCE * 3 / 2).map(|number| keys.slot(&key(number))).collect();
        slots.iter().for_each(|slot| slot.table.changed.set(Epoch(1)));
        let ranges = vec![RangeRead::unfiltered(KeyRange::all(), Columns::ALL)];
        let read_write_set = keys.look_up(check::ReadWriteSet { ranges, ..Default::default() });
        assert_eq!([(); 2].map(|()| keys.sort_for(&read_write_set)), [Err(Refusal::NotNow), Ok(())]);

        let count = |keys: &Keys| keys.within(&KeyRange::all(), |_| true, |_| true).count();
        assert_eq!(count(&keys), slots.len());
        drop(slots);
        assert_eq!(count(&keys), 0);
        keys.tidy();
        assert!(keys.tables.is_empty());
    }
}
