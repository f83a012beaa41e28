//! When each key last changed, and by how much each counter has.
//!
//! Invariant: every change up to `position` is either remembered, or no later than the floor of its
//! table in its bucket. A snapshot below a floor is refused, never guessed at.

use crate::Config;
use protocol::message::check::{Access, Counter, Footprint, Refusal};
use protocol::row::Columns;
use protocol::{Change, Epoch, Key, KeyRange, Operation};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// Past this many floors, all are merged into one.
const MAX_FLOORS: usize = 1 << 16;

pub struct History {
    records: BTreeMap<Key, Record>,
    /// One for each key and epoch in which it changed, oldest first.
    changes: VecDeque<(Epoch, Key)>,
    /// The newest change forgotten, by bucket and table. A busy table thus shortens the life of no
    /// transaction but those that use it.
    floors: BTreeMap<Key, Epoch>,
    highest_floor: Epoch,
    start: Epoch,
    position: Epoch,
}

#[derive(Default)]
struct Record {
    changed: Epoch,
    overwritten: Epoch,
    tallies: Vec<Tally>,
}

/// The running total of one column's deltas. Only differences between totals mean anything.
struct Tally {
    column: u16,
    before_first: i128,
    /// The total after each epoch that changed it.
    totals: VecDeque<(Epoch, i128)>,
}

impl Tally {
    fn total_at(&self, epoch: Epoch) -> i128 {
        let count = self.totals.partition_point(|(changed, _)| *changed <= epoch);
        count.checked_sub(1).map_or(self.before_first, |last| self.totals[last].1)
    }

    fn add(&mut self, epoch: Epoch, amount: i128) {
        let total = self.totals.back().map_or(self.before_first, |(_, total)| *total).wrapping_add(amount);
        self.totals.pop_back_if(|(last, _)| *last == epoch);
        self.totals.push_back((epoch, total));
    }

    fn forget_through(&mut self, epoch: Epoch) {
        while let Some((_, total)) = self.totals.pop_front_if(|(changed, _)| *changed <= epoch) {
            self.before_first = total;
        }
    }
}

impl Record {
    fn disturbs(&self, access: Access, snapshot: Epoch) -> bool {
        let read_and_added = |tally: &Tally| {
            access.reads.overlaps(Columns::only(tally.column))
                && tally.totals.back().is_some_and(|last| last.0 > snapshot)
        };
        self.changed > snapshot
            && (access.exclusive || self.overwritten > snapshot || self.tallies.iter().any(read_and_added))
    }

    fn tally(&mut self, column: u16) -> &mut Tally {
        let place = self.tallies.iter().position(|tally| tally.column == column).unwrap_or_else(|| {
            self.tallies.reserve_exact(1);
            self.tallies.push(Tally { column, before_first: 0, totals: VecDeque::with_capacity(1) });
            self.tallies.len() - 1
        });
        &mut self.tallies[place]
    }
}

fn prefix(key: &[u8]) -> &[u8] {
    &key[..key.len().min(Key::PREFIX_LENGTH)]
}

impl History {
    pub fn starting_after(start: Epoch) -> History {
        History {
            records: BTreeMap::new(),
            changes: VecDeque::new(),
            floors: BTreeMap::new(),
            highest_floor: start,
            start,
            position: start,
        }
    }

    pub fn position(&self) -> Epoch {
        self.position
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn record(&mut self, epoch: Epoch, change: &Change<'_>) {
        if change.operation == Operation::Mark {
            return;
        }
        let record = self.records.entry(change.key.into()).or_default();
        if std::mem::replace(&mut record.changed, epoch) != epoch {
            self.changes.push_back((epoch, change.key.into()));
        }
        match change.operation {
            Operation::Add(delta) => {
                delta.amounts().for_each(|(column, amount)| record.tally(column).add(epoch, amount))
            }
            _ => record.overwritten = epoch,
        }
    }

    /// Everything up to `position` has been recorded.
    pub fn advance(&mut self, position: Epoch, config: &Config) {
        self.position = position;
        while let Some(&(oldest, _)) = self.changes.front() {
            let limit = if position.since(oldest) > config.history_time {
                config.small_history
            } else {
                config.max_history
            };
            if self.changes.len() <= limit {
                break;
            }
            self.forget_oldest();
        }
    }

    fn forget_oldest(&mut self) {
        let Some((epoch, key)) = self.changes.pop_front() else { return };
        self.floors.insert(prefix(&key).into(), epoch);
        self.highest_floor = epoch;
        if self.floors.len() > MAX_FLOORS {
            self.floors.clear();
            self.start = epoch;
        }
        let Entry::Occupied(mut record) = self.records.entry(key) else { return };
        if record.get().changed == epoch {
            record.remove();
        } else {
            record.get_mut().tallies.iter_mut().for_each(|tally| tally.forget_through(epoch));
        }
    }

    /// The epoch of the key's last change, if that is after `snapshot` and remembered.
    pub fn changed_after(&self, key: &Key, snapshot: Epoch) -> Option<Epoch> {
        self.records.get(key).map(|record| record.changed).filter(|&changed| changed > snapshot)
    }

    /// Confirms that nothing in the footprint has changed since its snapshot, and that its counters
    /// are within their bounds at `epoch`. Returns their values there.
    pub fn validate(&self, footprint: &Footprint, epoch: Epoch) -> Result<Vec<i128>, Refusal> {
        let snapshot = footprint.snapshot;
        for (key, access) in &footprint.keys {
            self.remembers(key, key, snapshot)?;
            if self.records.get(key).is_some_and(|record| record.disturbs(*access, snapshot)) {
                return Err(Refusal::Changed(key.clone()));
            }
        }
        for (range, columns) in footprint.ranges.iter().filter(|(range, _)| !range.is_empty()) {
            self.remembers(&range.start, &range.end, snapshot)?;
            let disturbs =
                |(_, record): &(&Key, &Record)| record.disturbs(Access::reading(*columns), snapshot);
            if let Some((key, _)) = within(&self.records, range).find(disturbs) {
                return Err(Refusal::Changed(key.clone()));
            }
        }
        footprint.counters.iter().map(|(key, counter)| self.value_at(key, counter, epoch)).collect()
    }

    fn value_at(&self, key: &Key, counter: &Counter, epoch: Epoch) -> Result<i128, Refusal> {
        self.remembers(key, key, counter.as_of)?;
        let record = self.records.get(key);
        let tally =
            record.and_then(|record| record.tallies.iter().find(|tally| tally.column == counter.column));
        let since =
            tally.map_or(0, |tally| tally.total_at(epoch).wrapping_sub(tally.total_at(counter.as_of)));
        let value = counter.base.wrapping_add(since);
        let overwritten = record.is_some_and(|record| record.overwritten > counter.as_of);
        if overwritten || !(counter.low..=counter.high).contains(&value) {
            return Err(Refusal::Changed(key.clone()));
        }
        Ok(value)
    }

    /// Whether every change after `snapshot` is remembered, for the keys from `first` to `last`.
    fn remembers(&self, first: &Key, last: &Key, snapshot: Epoch) -> Result<(), Refusal> {
        let prefixes = (Bound::Included(prefix(first)), Bound::Included(prefix(last)));
        let above = |(_, floor): (&Key, &Epoch)| *floor > snapshot;
        let forgotten = snapshot < self.highest_floor && self.floors.range::<[u8], _>(prefixes).any(above);
        if forgotten || snapshot < self.start { Err(Refusal::TooOld) } else { Ok(()) }
    }
}

/// The range must not be empty.
pub fn within<'a, T>(
    map: &'a BTreeMap<Key, T>,
    range: &KeyRange,
) -> impl Iterator<Item = (&'a Key, &'a T)> + use<'a, T> {
    map.range::<Key, _>((Bound::Included(&range.start), Bound::Excluded(&range.end)))
}
