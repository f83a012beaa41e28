//! When each key last changed, and by how much each counter has.
//!
//! Invariant: every change up to `position` is either remembered, or no later than the floor of its
//! table in its bucket. A snapshot below a floor is refused, never guessed at, unless a single key is
//! asked about and [`Traces`] or the [`InheritedHistory`] reach back far enough.
//!
//! Invariant: nothing is said of a key for a time in which the stream did not bring its changes.

use crate::Config;
use crate::inherited::{ENTRY_BYTES, InheritedHistory, MOST_SUMMED_BYTES};
use crate::keys::{Keys, Prefix, ReadWriteSet, Slot};
use crate::moves::Moves;
use crate::recent::Recent;
use crate::traces::Traces;
use bytes::Bytes;
use protocol::message::check::{
    Access, Allowance, Counter, Fate, LastChanges, RangeRead, Refusal, Unchanged,
};
use protocol::row::Columns;
use protocol::{Epoch, HashMap, Key, KeyRange, Operation, RangeMap, limits};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::rc::Rc;

/// Past this many floors, those of each table are merged into one. Past this many of those, the older half go.
const MAX_FLOORS: usize = limits::LONG_QUEUE;
/// A turn forgets this many more changes than it recorded, at most. A bulk load's all grow old in
/// the same epoch, and forgetting them at once would take long enough to lose the partition.
const FORGOTTEN_AT_ONCE: usize = limits::KEYS_PER_TURN;

/// Those of a read and write set's counters.
pub type Values = SmallVec<[i128; 2]>;

pub struct History {
    /// One for each key and epoch in which it changed, oldest first.
    changes: VecDeque<(Epoch, Rc<Slot>)>,
    /// How many were left when some were last forgotten.
    kept: usize,
    /// The newest change forgotten, by bucket and table. A busy table thus shortens the life of no
    /// transaction but those that use it.
    floors: BTreeMap<Prefix, Epoch>,
    /// The same for all buckets of a table, once floors have been merged. Storage that is retired leaves its floors
    /// behind, and must not make the snapshots of other tables too old.
    table_floors: BTreeMap<u32, Epoch>,
    pub recent: Recent,
    pub inherited: InheritedHistory,
    moves: Moves,
    highest_floor: Epoch,
    traces: Traces,
    /// The epoch after which each key has been in the stream without a break. `None` if it is not now.
    followed_after: RangeMap<Option<Epoch>>,
    start: Epoch,
    position: Epoch,
}

/// All zero for a key of which no change is remembered.
#[derive(Default)]
pub struct Record {
    changed: Epoch,
    /// The last epoch before `changed` in which it changed too.
    changed_before: Epoch,
    overwritten: Epoch,
    /// The last change that was more than the mark of a lock.
    stored: Epoch,
    deleted: Epoch,
    /// Where in the stream the last change is.
    offset: u64,
    tallies: Vec<Tally>,
}

/// The running total of one column's deltas. Only differences between totals mean anything.
struct Tally {
    column: u16,
    before_first: i128,
    /// The total after each epoch that changed it.
    totals: VecDeque<(Epoch, i128)>,
    /// The column's value at some epoch, as worked out from what a gateway read.
    known: Option<(i128, Epoch)>,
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
    pub fn changed_after(&self, snapshot: Epoch) -> bool {
        self.changed > snapshot
    }

    /// A later deletion must not count. Whoever reads at `to` still has the row, and learns of that when it locks it.
    fn was_last_deleted_between(&self, from: Epoch, to: Epoch) -> bool {
        from < self.deleted && self.deleted <= to
    }

    /// Whether nothing but holders of a shared lock have committed to the key since `snapshot`.
    pub fn is_only_shared_after(&self, snapshot: Epoch) -> bool {
        self.overwritten <= snapshot && self.tallies.is_empty()
    }

    /// Whether the row itself has been written, added to or locked exclusively since `snapshot`.
    pub fn disturbs_sharers_after(&self, snapshot: Epoch) -> bool {
        self.disturbs(Access::reading(Columns::ALL), snapshot)
    }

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
            self.tallies.push(Tally {
                column,
                before_first: 0,
                totals: VecDeque::with_capacity(1),
                known: None,
            });
            self.tallies.len() - 1
        });
        &mut self.tallies[place]
    }
}

impl History {
    pub fn starting_after(start: Epoch) -> History {
        History {
            changes: VecDeque::new(),
            kept: 0,
            floors: BTreeMap::new(),
            table_floors: BTreeMap::new(),
            recent: Recent::default(),
            inherited: InheritedHistory::default(),
            moves: Moves::default(),
            highest_floor: start,
            traces: Traces::starting_after(start),
            followed_after: RangeMap::even(vec![None]),
            start,
            position: start,
        }
    }

    pub fn restart_after(&mut self, start: Epoch) {
        self.changes.drain(..).for_each(|(_, slot)| drop(slot.record.take()));
        *self = History { inherited: std::mem::take(&mut self.inherited), ..History::starting_after(start) };
    }

    /// From `position` on, the stream brings the changes of just these keys.
    pub fn follow(&mut self, ranges: &[KeyRange]) {
        let old = self.followed_after.pieces().iter().map(|(range, _)| range);
        let bounds = old.chain(ranges).flat_map(|range| [range.start.clone(), range.end.clone()]).collect();
        self.followed_after = RangeMap::between(bounds, |key| {
            let after = self.followed_after.get(key).1.unwrap_or(self.position);
            ranges.iter().any(|range| range.contains(key)).then_some(after)
        });
    }

    /// Whether the stream has brought every change to `range` since `epoch`.
    pub fn has_followed(&self, range: &KeyRange, epoch: Epoch) -> bool {
        self.followed_after.divide(range).all(|(_, after)| after.is_some_and(|after| after <= epoch))
    }

    fn has_followed_key(&self, key: &Key, epoch: Epoch) -> bool {
        self.followed_after.get(key).1.is_some_and(|after| after <= epoch)
    }

    pub fn position(&self) -> Epoch {
        self.position
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn record(&mut self, epoch: Epoch, slot: &Rc<Slot>, operation: Operation<'_>, offset: u64) {
        let mut record = slot.record.borrow_mut();
        assert!(
            self.position < epoch,
            "a change at {epoch} came after the stream had reached {}",
            self.position
        );
        assert!(record.changed <= epoch, "{:?} changed at {epoch} after {}", slot.key, record.changed);
        record.offset = offset;
        if record.changed != epoch {
            record.changed_before = std::mem::replace(&mut record.changed, epoch);
            self.changes.push_back((epoch, slot.clone()));
            slot.table.changed.set(epoch);
        }
        if operation.is_stored() {
            record.stored = epoch;
        }
        match operation {
            Operation::Add(delta) => {
                delta.amounts().for_each(|(column, amount)| record.tally(column).add(epoch, amount))
            }
            Operation::SharedTouch => {}
            Operation::Delete => (record.overwritten, record.deleted) = (epoch, epoch),
            _ => record.overwritten = epoch,
        }
    }

    /// Must come before the commit's write of `from` is recorded.
    pub fn record_move(&mut self, epoch: Epoch, from: Key, to: Key, keys: &mut Keys) {
        let [row, beside] = slots_of_row(&from, keys).map(|slot| slot.record.borrow().deleted);
        self.moves.record(epoch, from, to, row.max(beside));
    }

    /// What first became of the row that was at `key` at `from`, by `to`.
    pub fn fate(&self, key: &Key, from: Epoch, to: Epoch, keys: &mut Keys) -> Fate {
        let slots = slots_of_row(key, keys);
        if slots.iter().any(|slot| self.remembers_key(slot, from).is_err()) {
            return Fate::Unknown;
        }
        let records = slots.each_ref().map(|slot| slot.record.borrow());
        match self.moves.fate(key, from, to) {
            Some(fate) => fate,
            None if records.iter().any(|it| it.was_last_deleted_between(from, to)) => Fate::Deleted,
            None if records.iter().any(|it| it.deleted > to) => Fate::SeemsToStay,
            None => Fate::Stays,
        }
    }

    /// Everything up to `position` has been recorded.
    pub fn advance(&mut self, position: Epoch) {
        self.position = position;
    }

    /// Called once in each turn.
    pub fn forget_some(&mut self, config: &Config) {
        let least = self.kept.saturating_sub(FORGOTTEN_AT_ONCE);
        while let Some(&(oldest, _)) = self.changes.front() {
            let limit = if self.position.since(oldest) > config.history_time {
                config.small_history
            } else {
                config.max_history
            };
            if self.changes.len() <= limit.max(least) {
                break;
            }
            self.forget_oldest(config);
        }
        self.kept = self.changes.len();
    }

    fn forget_oldest(&mut self, config: &Config) {
        let Some((epoch, slot)) = self.changes.pop_front() else { return };
        assert!(self.highest_floor <= epoch, "{epoch} is forgotten after {}", self.highest_floor);
        self.floors.insert(slot.table.prefix, epoch);
        self.highest_floor = epoch;
        // A popular parent is shared all the time, which must not fail a slow child.
        let is_shared = slot.record.borrow().is_only_shared_after(Epoch(epoch.0 - 1));
        self.traces.leave(if is_shared { !slot.hash } else { slot.hash }, epoch, config.traces);
        if self.floors.len() > MAX_FLOORS {
            self.merge_floors();
        }
        let mut record = slot.record.borrow_mut();
        assert!(epoch <= record.changed, "{:?} has lost its change at {epoch}", slot.key);
        if record.changed == epoch {
            *record = Record::default();
        } else {
            record.tallies.iter_mut().for_each(|tally| tally.forget_through(epoch));
        }
    }

    fn merge_floors(&mut self) {
        for (prefix, floor) in std::mem::take(&mut self.floors) {
            let merged = self.table_floors.entry(prefix.table()).or_default();
            *merged = floor.max(*merged);
        }
        if self.table_floors.len() > MAX_FLOORS {
            let mut floors: Vec<Epoch> = self.table_floors.values().copied().collect();
            self.start = self.start.max(*floors.select_nth_unstable(MAX_FLOORS / 2).1);
            self.table_floors.retain(|_, floor| *floor > self.start);
        }
    }

    /// The row as of `position`, if it has changed since `snapshot` and is still at hand.
    pub fn row_if_newer(&self, slot: &Slot, snapshot: Epoch) -> Option<Option<Bytes>> {
        let record = slot.record.borrow();
        let is_last_change = self.has_followed_key(&slot.key, record.changed);
        (record.changed_after(snapshot) && is_last_change).then(|| self.recent.row_at(record.offset))?
    }

    /// Confirms that nothing in the read and write set has changed since its snapshot, and that its counters
    /// are within their bounds at `epoch`. Returns their values there.
    pub fn validate(
        &self,
        read_write_set: &ReadWriteSet,
        epoch: Epoch,
        keys: &Keys,
    ) -> Result<Values, Refusal> {
        assert!(epoch <= self.position, "{epoch} is judged from a history that ends at {}", self.position);
        let snapshot = read_write_set.snapshot;
        for (slot, access) in &read_write_set.keys {
            self.remembers_key_for(slot, *access, snapshot)?;
            if slot.record.borrow().disturbs(*access, snapshot) {
                return Err(Refusal::Changed(slot.key.clone()));
            }
        }
        for read @ RangeRead { range, .. } in &read_write_set.ranges {
            self.has_followed(range, snapshot).then_some(()).ok_or(Refusal::TooOld)?;
            self.remembers(Prefix::all_in(range), snapshot)?;
            let disturbs = |slot: &Slot| self.disturbs_range(&slot.record.borrow(), read, snapshot, epoch);
            if let Some(slot) = keys.within(range, |table| table.changed.get() > snapshot, disturbs).next() {
                return Err(Refusal::Changed(slot.key.clone()));
            }
        }
        read_write_set.counters.iter().map(|(slot, counter)| self.value_at(slot, counter, epoch)).collect()
    }

    /// Whether a key within the range may make `read` go otherwise at `epoch` than at `snapshot`.
    fn disturbs_range(&self, record: &Record, read: &RangeRead, snapshot: Epoch, epoch: Epoch) -> bool {
        if !record.disturbs(Access::reading(read.columns), snapshot) {
            return false;
        }
        // A row that was only locked matches as it did, and the reader lists those that matched.
        if record.stored <= snapshot && !read.filters.is_empty() {
            return false;
        }
        // Only a key's last row is at hand, and a refresh may ask about an earlier one.
        if record.changed > epoch {
            return record.changed_before > snapshot;
        }
        !read.ignores(|| self.recent.row_at(record.offset))
    }

    /// Notes the values that [`Self::validate`] has just found at `position`, for the sake of later allowances.
    pub fn learn_values(&self, read_write_set: &ReadWriteSet, values: &Values) {
        for ((slot, counter), value) in read_write_set.counters.iter().zip(values) {
            slot.record.borrow_mut().tally(counter.column).known = Some((*value, self.position));
        }
    }

    /// The allowance as a delta, if the counter's value is known. As a rule only a contended one's is.
    pub fn as_counter(&self, slot: &Slot, allowance: Allowance) -> Option<Counter> {
        let Allowance { column, amount, low, high } = allowance;
        let (base, as_of) = {
            let record = slot.record.borrow();
            let known = record.tallies.iter().find(|tally| tally.column == column)?.known;
            known.filter(|(_, as_of)| record.overwritten <= *as_of)?
        };
        self.remembers_key(slot, as_of).is_ok().then_some(Counter { column, amount, low, high, base, as_of })
    }

    fn value_at(&self, slot: &Slot, counter: &Counter, epoch: Epoch) -> Result<i128, Refusal> {
        self.remembers_key(slot, counter.as_of)?;
        let record = slot.record.borrow();
        let tally = record.tallies.iter().find(|tally| tally.column == counter.column);
        let since =
            tally.map_or(0, |tally| tally.total_at(epoch).wrapping_sub(tally.total_at(counter.as_of)));
        let value = counter.base.wrapping_add(since);
        if record.overwritten > counter.as_of || !(counter.low..=counter.high).contains(&value) {
            return Err(Refusal::Changed(slot.key.clone()));
        }
        Ok(value)
    }

    /// The longest stretch up to `position` in which the key is known not to have changed.
    pub fn unchanged(&self, slot: &Slot) -> Option<Unchanged> {
        let prefix = slot.table.prefix;
        let floor = self.floors.get(&prefix).max(self.table_floors.get(&prefix.table()));
        let known_after = self.followed_after.get(&slot.key).1?.max(*floor.max(Some(&self.start))?);
        let earlier = slot.queue.borrow().unchanged.as_deref().copied();
        let after = earlier.filter(|it| it.through >= known_after).map_or(known_after, |it| it.after);
        Some(Unchanged { after: after.max(slot.record.borrow().changed), through: self.position })
    }

    /// When each key in `ranges` last changed, as far as that is known. Only the newest changes are told key by key.
    pub fn sum_up(&self, ranges: &[KeyRange], keys: &Keys) -> Vec<LastChanges> {
        let pieces = ranges.iter().flat_map(|range| self.followed_after.divide(range));
        let mut parts = Vec::from_iter(pieces.filter_map(|(range, after)| {
            let (start, through) = (self.start.max((*after)?), self.position);
            let (keys, tables) = Default::default();
            (start < through).then_some(LastChanges { range, through, keys, tables, start })
        }));
        if parts.is_empty() {
            return parts;
        }
        let (mut bytes, mut untold) = (0, Epoch::default());
        for (epoch, slot) in self.changes.iter().rev() {
            bytes += ENTRY_BYTES + slot.key.len();
            if bytes > MOST_SUMMED_BYTES {
                untold = *epoch;
                break;
            }
            if let Some(part) = parts.iter_mut().find(|part| part.range.contains(&slot.key)) {
                part.keys.entry(slot.key.clone()).or_insert(*epoch);
            }
        }
        for part in &mut parts {
            // Merged floors are rare, and would have to be repeated for each bucket.
            part.start = self.table_floors.values().copied().fold(part.start, Epoch::max);
            let forgotten =
                self.floors.range(Prefix::all_in(&part.range)).map(|(prefix, floor)| (*prefix, *floor));
            let remembered = keys.tables(&part.range).map(|it| (it.prefix, it.changed.get().min(untold)));
            let mut tables = HashMap::<u64, Epoch>::default();
            for (prefix, epoch) in forgotten.chain(remembered).filter(|(_, epoch)| *epoch > part.start) {
                let last = tables.entry(prefix.number()).or_default();
                *last = epoch.max(*last);
            }
            part.tables = tables;
        }
        parts
    }

    fn remembers_key(&self, slot: &Slot, snapshot: Epoch) -> Result<(), Refusal> {
        self.remembers_key_for(slot, Access::reading(Columns::ALL), snapshot)
    }

    /// A forgotten change of the key itself counts as a change of all of it. A sharer's mark counts only against
    /// exclusive `access`.
    fn remembers_key_for(&self, slot: &Slot, access: Access, snapshot: Epoch) -> Result<(), Refusal> {
        let earlier = slot.queue.borrow().unchanged.as_deref().copied();
        let snapshot = match self.has_followed_key(&slot.key, snapshot) {
            true => snapshot,
            false => self.inherited.unchanged_through(slot, snapshot),
        };
        let snapshot =
            earlier.filter(|it| it.after <= snapshot).map_or(snapshot, |it| it.through.max(snapshot));
        self.has_followed_key(&slot.key, snapshot).then_some(()).ok_or(Refusal::TooOld)?;
        let prefix = slot.table.prefix;
        self.remembers(prefix..=prefix, snapshot).or_else(|too_old| {
            let was_shared =
                || access.exclusive && self.traces.show_change(!slot.hash, snapshot) == Some(true);
            match self.traces.show_change(slot.hash, snapshot).map(|has_changed| has_changed || was_shared())
            {
                Some(true) => Err(Refusal::Changed(slot.key.clone())),
                Some(false) => Ok(()),
                None => Err(too_old),
            }
        })
    }

    /// Whether every change after `snapshot` is remembered, for these tables.
    fn remembers(&self, tables: RangeInclusive<Prefix>, snapshot: Epoch) -> Result<(), Refusal> {
        let above = |(_, floor): (&Prefix, &Epoch)| *floor > snapshot;
        let is_merged_above =
            || self.table_floors.range(Prefix::tables_in(&tables)).any(|it| *it.1 > snapshot);
        let forgotten = snapshot < self.highest_floor
            && (self.floors.range(tables.clone()).any(above) || is_merged_above());
        if forgotten || snapshot < self.start { Err(Refusal::TooOld) } else { Ok(()) }
    }
}

/// Its own, and that of the key beside it. A commit that puts another row in its place deletes only the second.
fn slots_of_row(key: &Key, keys: &mut Keys) -> [Rc<Slot>; 2] {
    [keys.slot(key), keys.slot(&key.successor())]
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::TableId;

    #[test]
    fn a_row_only_seems_to_stay_if_a_later_deletion_may_hide_an_earlier() {
        let (mut history, mut keys) = (History::starting_after(Epoch(1)), Keys::default());
        let key = Key::new(0, TableId::FIRST_FOR_SQL, b"row");
        history.follow(&[KeyRange::all()]);
        for epoch in [Epoch(10), Epoch(30)] {
            history.record(epoch, &keys.slot(&key.successor()), Operation::Delete, 0);
            history.advance(epoch);
        }
        let mut fate = |from, to| history.fate(&key, Epoch(from), Epoch(to), &mut keys);
        assert_eq!([fate(5, 20), fate(5, 30), fate(30, 30)], [Fate::SeemsToStay, Fate::Deleted, Fate::Stays]);
    }

    #[test]
    fn a_sharer_passes_the_commit_of_a_sharer_but_not_of_an_exclusive_holder() {
        let (mut history, mut keys) = (History::starting_after(Epoch(1)), Keys::default());
        let slot = keys.slot(&Key::new(0, TableId::FIRST_FOR_SQL, b"row"));
        let shared = Access { reads: Columns::NONE, adds: Columns::ALL, exclusive: false };
        history.record(Epoch(10), &slot, Operation::Touch, 0);
        history.record(Epoch(20), &slot, Operation::SharedTouch, 0);
        assert_eq!(
            [9, 10].map(|snapshot| slot.record.borrow().disturbs(shared, Epoch(snapshot))),
            [true, false]
        );
    }

    #[test]
    fn a_forgotten_mark_of_a_sharer_counts_only_against_exclusive_access() {
        let (mut history, mut keys) = (History::starting_after(Epoch(1)), Keys::default());
        let slot = keys.slot(&Key::new(0, TableId::FIRST_FOR_SQL, b"row"));
        history.follow(&[KeyRange::all()]);
        history.record(Epoch(10), &slot, Operation::SharedTouch, 0);
        history.advance(Epoch(10));
        history.forget_oldest(&Config::default());
        assert_eq!(history.remembers_key(&slot, Epoch(5)), Ok(()));
        let refusal = Refusal::Changed(slot.key.clone());
        assert_eq!(history.remembers_key_for(&slot, Access::EXCLUSIVE, Epoch(5)), Err(refusal));
    }

    #[test]
    fn a_summary_hides_no_change_however_old() {
        let (mut history, mut keys) = (History::starting_after(Epoch(1)), Keys::default());
        let key = |table, number: u64| Key::new(0, TableId(table), &number.to_be_bytes());
        history.follow(&[KeyRange::all()]);
        // The first is forgotten, and the second too far back to be told by itself.
        for (epoch, table, count) in [(10, 100, 1), (20, 101, 1), (30, 102, 100_000), (40, 102, 1)] {
            for number in 0..count {
                history.record(Epoch(epoch), &keys.slot(&key(table, number)), Operation::Touch, 0);
            }
            history.advance(Epoch(epoch));
        }
        history.forget_oldest(&Config::default());
        let mut inherited = InheritedHistory::default();
        inherited.add(history.sum_up(&[KeyRange::all()], &keys));
        for (table, number, last_change) in
            [(99, 0, 1), (100, 0, 10), (101, 0, 20), (102, 1, 30), (102, 99_999, 30)]
        {
            let through =
                |epoch| inherited.unchanged_through(&keys.slot(&key(table, number)), Epoch(epoch)).0;
            assert_eq!(
                [last_change - 1, last_change].map(through),
                [last_change - 1, 40],
                "{table}, {number}"
            );
        }
        assert_eq!(inherited.unchanged_through(&keys.slot(&key(102, 0)), Epoch(39)), Epoch(39));
    }

    #[test]
    fn the_floors_of_many_tables_leave_an_idle_one_its_past() {
        let (mut history, mut keys) = (History::starting_after(Epoch(1)), Keys::default());
        let config = Config { max_history: 0, ..Config::default() };
        let key = |bucket, table| Key::new(bucket, TableId(table), &[]);
        for table in 100..400 {
            let epoch = Epoch(table.into());
            (0..=u8::MAX)
                .for_each(|it| history.record(epoch, &keys.slot(&key(it, table)), Operation::Delete, 0));
            history.advance(epoch);
            history.forget_some(&config);
        }
        let remembers =
            |table| history.remembers(Prefix::all_in(&KeyRange::with_prefix(key(7, table))), Epoch(2));
        assert_eq!([99, 100, 399].map(|table| remembers(table).is_ok()), [true, false, false]);
    }
}
