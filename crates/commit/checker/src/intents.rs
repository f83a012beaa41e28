//! The attempts that may yet commit, indexed by what they touch.
//!
//! Invariant (escrow): every granted delta stays within its own bounds whichever of the other
//! pending deltas commit before it.

use crate::keys::{Keys, ReadWriteSet, Slot};
use protocol::message::check::{Access, Counter, Image, RangeRead, image_of};
use protocol::{AttemptId, Epoch, HashMap, Key, KeyRange, TransactionId};
use smallvec::SmallVec;
use std::cell::Cell;
use std::collections::BTreeSet;

pub struct Intent {
    pub attempt: AttemptId,
    pub revision: u32,
    pub transaction: TransactionId,
    pub deadline: Epoch,
    pub read_write_set: ReadWriteSet,
    pub granted: bool,
    pub is_early: bool,
    /// Its gateway has been asked to take it back.
    pub is_recalled: Cell<bool>,
    /// An attempt that has to be gone before this one can be granted.
    pub behind: Option<AttemptId>,
}

/// A transaction and the number of its attempt. The oldest sorts first.
pub type Holder = (TransactionId, u64);

/// The intents on one key.
#[derive(Default)]
pub struct Pending {
    /// A hot key has thousands of holders but only a few kinds of access, so they are grouped by kind.
    groups: SmallVec<[Group; 1]>,
    escrows: Vec<Escrow>,
}

struct Group {
    access: Access,
    oldest: Holder,
    others: BTreeSet<Holder>,
}

#[derive(Default)]
pub struct Intents {
    by_attempt: HashMap<AttemptId, Box<Intent>>,
    ranges: Ranges,
}

impl Intents {
    pub fn len(&self) -> usize {
        self.by_attempt.len()
    }

    pub fn get(&self, attempt: AttemptId) -> Option<&Intent> {
        self.by_attempt.get(&attempt).map(Box::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Intent> {
        self.by_attempt.values().map(Box::as_ref)
    }

    pub fn insert(&mut self, intent: Box<Intent>) {
        let (holder, read_write_set) = ((intent.transaction, intent.attempt.number), &intent.read_write_set);
        for (slot, access) in &read_write_set.keys {
            slot.change_pending(|pending| pending.hold(*access, holder));
        }
        for (slot, counter) in &read_write_set.counters {
            slot.change_pending(|pending| pending.escrow(counter.column).insert(counter));
        }
        read_write_set.ranges.iter().for_each(|read| self.ranges.insert(read, holder));
        let attempt = intent.attempt;
        assert!(self.by_attempt.insert(attempt, intent).is_none(), "{attempt:?} holds its intents twice");
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Box<Intent>> {
        let intent = self.by_attempt.remove(&attempt)?;
        let (holder, read_write_set) = ((intent.transaction, attempt.number), &intent.read_write_set);
        for (slot, counter) in &read_write_set.counters {
            slot.change_pending(|pending| pending.escrows.retain_mut(|escrow| escrow.outlasts(counter)));
        }
        for (slot, access) in &read_write_set.keys {
            let outlasts = |group: &mut Group| group.access != *access || group.outlasts(holder);
            slot.change_pending(|pending| pending.groups.retain(outlasts));
        }
        read_write_set.ranges.iter().for_each(|read| self.ranges.remove(&read.range, holder));
        let ranges = self.ranges.by_prefix.len();
        assert!(ranges == 0 || self.len() > 0, "ranges under {ranges} prefixes have outlived all intents");
        Some(intent)
    }

    /// The oldest pending attempt that stands in the way, and the key where it does.
    /// `values` are the present values of the read and write set's counters.
    pub fn oldest_rival(
        &self,
        read_write_set: &ReadWriteSet,
        values: &[i128],
        keys: &Keys,
    ) -> Option<(Holder, Key)> {
        let mut rivals = Vec::new();
        let mut meet = |rival: Option<_>, slot: &Slot| rivals.extend(rival.map(|it| (it, slot.key.clone())));
        for (slot, access) in &read_write_set.keys {
            meet(slot.oldest_conflicting(*access), slot);
            if access.changes() {
                meet(self.ranges.oldest_disturbed(&slot.key, *access, &read_write_set.images), slot);
            }
        }
        for read @ RangeRead { range, .. } in &read_write_set.ranges {
            let rival = |slot: &Slot| self.oldest_disturbing(slot, read);
            let held = keys.within(range, |table| table.pending.get() > 0, |slot| rival(slot).is_some());
            held.for_each(|slot| meet(rival(&slot), &slot));
        }
        for ((slot, counter), &value) in read_write_set.counters.iter().zip(values) {
            let crowded = |escrow: &Escrow| escrow.column == counter.column && !escrow.admits(counter, value);
            if slot.pending.borrow().iter().flat_map(|pending| &pending.escrows).any(crowded) {
                meet(slot.oldest_conflicting(Access::EXCLUSIVE), slot);
            }
        }
        rivals.into_iter().min()
    }

    /// The oldest attempt whose write of a key within the range may matter to `read`.
    fn oldest_disturbing(&self, slot: &Slot, read: &RangeRead) -> Option<Holder> {
        let image = |(transaction, number): Holder| {
            let writer = self.get(AttemptId { gateway: transaction.gateway, number })?;
            image_of(&writer.read_write_set.images, &slot.key)
        };
        let (pending, reading) = (slot.pending.borrow(), Access::reading(read.columns));
        let conflicting =
            pending.as_ref()?.groups.iter().filter(|group| group.access.conflicts_with(reading));
        conflicting.filter_map(|group| group.holders().find(|&holder| !read.ignores(|| image(holder)))).min()
    }
}

impl Slot {
    /// Whether some other transaction's attempt holds the key in a way that `matters`.
    pub fn is_held(&self, me: TransactionId, matters: impl Fn(Access) -> bool) -> bool {
        let by_another = |group: &Group| group.holders().any(|it| it.0 != me);
        let pending = self.pending.borrow();
        pending.iter().flat_map(|it| &it.groups).any(|group| matters(group.access) && by_another(group))
    }

    /// The attempts for which [`Self::is_held`] says so.
    pub fn attempts_of_others(&self, me: TransactionId, matters: impl Fn(Access) -> bool) -> Vec<AttemptId> {
        let pending = self.pending.borrow();
        let groups = pending.iter().flat_map(|it| &it.groups).filter(|group| matters(group.access));
        let others = groups.flat_map(Group::holders).filter(|holder| holder.0 != me);
        others.map(|(transaction, number)| AttemptId { gateway: transaction.gateway, number }).collect()
    }

    fn oldest_conflicting(&self, access: Access) -> Option<Holder> {
        let pending = self.pending.borrow();
        let conflicting = pending.as_ref()?.groups.iter().filter(|group| group.access.conflicts_with(access));
        conflicting.map(|group| group.oldest).min()
    }

    fn change_pending(&self, change: impl FnOnce(&mut Pending)) {
        let mut pending = self.pending.borrow_mut();
        let others = self.table.pending.get() - usize::from(pending.is_some());
        change(pending.get_or_insert_default());
        pending.take_if(|pending| pending.groups.is_empty() && pending.escrows.is_empty());
        self.table.pending.set(others + usize::from(pending.is_some()));
    }
}

impl Pending {
    fn hold(&mut self, access: Access, holder: Holder) {
        let Some(group) = self.groups.iter_mut().find(|group| group.access == access) else {
            return self.groups.push(Group { access, oldest: holder, others: BTreeSet::new() });
        };
        if holder != group.oldest {
            group.others.insert(holder.max(group.oldest));
            group.oldest = holder.min(group.oldest);
        }
    }

    fn escrow(&mut self, column: u16) -> &mut Escrow {
        let place = self.escrows.iter().position(|escrow| escrow.column == column).unwrap_or_else(|| {
            self.escrows.reserve_exact(1);
            self.escrows.push(Escrow { column, ..Escrow::default() });
            self.escrows.len() - 1
        });
        &mut self.escrows[place]
    }
}

impl Group {
    /// Oldest first.
    fn holders(&self) -> impl Iterator<Item = Holder> {
        [&self.oldest].into_iter().chain(&self.others).copied()
    }

    /// Removes the holder, and returns whether any is left.
    fn outlasts(&mut self, holder: Holder) -> bool {
        if holder != self.oldest {
            self.others.remove(&holder);
            return true;
        }
        self.others.pop_first().map(|next| self.oldest = next).is_some()
    }
}

/// Ranges read, filed under the bytes that their two ends share. A range can hold a key only if
/// those are a prefix of it, so a write looks in a few short lists instead of at every range.
#[derive(Default)]
struct Ranges {
    by_prefix: HashMap<Key, Vec<(RangeRead, Holder)>>,
    prefix_lengths: Multiset<usize>,
}

fn shared_prefix(range: &KeyRange) -> &[u8] {
    &range.start[..range.start.iter().zip(range.end.iter()).take_while(|(a, b)| a == b).count()]
}

impl Ranges {
    fn insert(&mut self, read: &RangeRead, holder: Holder) {
        let prefix = shared_prefix(&read.range);
        let list = self.by_prefix.entry(prefix.into()).or_insert_with(|| {
            self.prefix_lengths.insert(prefix.len());
            Vec::new()
        });
        list.push((read.clone(), holder));
    }

    fn remove(&mut self, range: &KeyRange, holder: Holder) {
        let prefix = shared_prefix(range);
        let Some(list) = self.by_prefix.get_mut(prefix) else { return };
        list.retain(|(_, other)| *other != holder);
        if list.is_empty() {
            self.by_prefix.remove(prefix);
            self.prefix_lengths.remove(prefix.len());
        }
    }

    fn oldest_disturbed(&self, key: &Key, access: Access, images: &[(Key, Image)]) -> Option<Holder> {
        let lists =
            self.prefix_lengths.distinct().filter_map(|length| self.by_prefix.get(key.get(..length)?));
        let disturbed = |(read, _): &&(RangeRead, Holder)| {
            read.range.contains(key)
                && access.conflicts_with(Access::reading(read.columns))
                && !read.ignores(|| image_of(images, key))
        };
        lists.flatten().filter(disturbed).map(|(_, holder)| *holder).min()
    }
}

/// The pending deltas of one counter.
#[derive(Default)]
struct Escrow {
    column: u16,
    taken: i128,
    given: i128,
    /// For each delta, the least that the counter may be with every subtraction applied, its own too.
    floors: Multiset<i128>,
    /// Likewise the most, with every addition applied.
    ceilings: Multiset<i128>,
}

fn floor(counter: &Counter) -> i128 {
    counter.low.saturating_add(counter.amount.min(0))
}

fn ceiling(counter: &Counter) -> i128 {
    counter.high.saturating_add(counter.amount.max(0))
}

impl Escrow {
    fn admits(&self, counter: &Counter, value: i128) -> bool {
        let sum = |pending: i128, own: i128| value.checked_add(pending.checked_add(own)?);
        let highest_floor = self.floors.distinct().next_back().into_iter().fold(floor(counter), i128::max);
        let lowest_ceiling = self.ceilings.distinct().next().into_iter().fold(ceiling(counter), i128::min);
        sum(self.taken, counter.amount.min(0)).is_some_and(|least| least >= highest_floor)
            && sum(self.given, counter.amount.max(0)).is_some_and(|most| most <= lowest_ceiling)
    }

    fn insert(&mut self, counter: &Counter) {
        self.taken = self.taken.wrapping_add(counter.amount.min(0));
        self.given = self.given.wrapping_add(counter.amount.max(0));
        self.floors.insert(floor(counter));
        self.ceilings.insert(ceiling(counter));
    }

    /// Removes the delta if it is to this column, and returns whether any is left.
    fn outlasts(&mut self, counter: &Counter) -> bool {
        if counter.column != self.column {
            return true;
        }
        self.taken = self.taken.wrapping_sub(counter.amount.min(0));
        self.given = self.given.wrapping_sub(counter.amount.max(0));
        self.floors.remove(floor(counter));
        self.ceilings.remove(ceiling(counter));
        let (is_needed, pending) = (!self.floors.0.is_empty(), (self.taken, self.given));
        assert!(is_needed || pending == (0, 0), "an escrow with no deltas has {pending:?} pending");
        is_needed
    }
}

/// In order, with counts. It seldom has more than one distinct item.
#[derive(Default)]
struct Multiset<T>(SmallVec<[(T, u32); 1]>);

impl<T: Ord + Copy> Multiset<T> {
    fn distinct(&self) -> impl DoubleEndedIterator<Item = T> {
        self.0.iter().map(|(item, _)| *item)
    }

    fn insert(&mut self, item: T) {
        match self.0.binary_search_by_key(&item, |(other, _)| *other) {
            Ok(place) => self.0[place].1 += 1,
            Err(place) => self.0.insert(place, (item, 1)),
        }
    }

    fn remove(&mut self, item: T) {
        let Ok(place) = self.0.binary_search_by_key(&item, |(other, _)| *other) else { return };
        self.0[place].1 -= 1;
        if self.0[place].1 == 0 {
            self.0.remove(place);
        }
    }
}
