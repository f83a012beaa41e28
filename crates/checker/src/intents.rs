//! The attempts that may yet commit, indexed by what they touch.
//!
//! Invariant (escrow): every granted delta stays within its own bounds whichever of the other
//! pending deltas commit before it.

use crate::history::within;
use protocol::message::check::{Access, Check, Counter, Footprint};
use protocol::row::Columns;
use protocol::{AttemptId, HashMap, Key, KeyRange, TransactionId};
use smallvec::SmallVec;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

pub struct Intent {
    pub check: Check,
    pub granted: bool,
}

/// A transaction and the number of its attempt. The oldest sorts first.
type Holder = (TransactionId, u64);

/// A hot key has thousands of holders but only a few kinds of access, so they are grouped by kind.
type Holders = SmallVec<[(Access, BTreeSet<Holder>); 1]>;

#[derive(Default)]
pub struct Intents {
    by_attempt: HashMap<AttemptId, Intent>,
    keys: BTreeMap<Key, Holders>,
    ranges: Ranges,
    escrows: HashMap<(Key, u16), Escrow>,
}

impl Intents {
    pub fn len(&self) -> usize {
        self.by_attempt.len()
    }

    pub fn contains(&self, attempt: AttemptId) -> bool {
        self.by_attempt.contains_key(&attempt)
    }

    pub fn undecided(&self, attempt: AttemptId) -> Option<&Check> {
        self.by_attempt.get(&attempt).filter(|intent| !intent.granted).map(|intent| &intent.check)
    }

    pub fn checks(&self) -> impl Iterator<Item = &Check> {
        self.by_attempt.values().map(|intent| &intent.check)
    }

    pub fn insert(&mut self, intent: Intent) {
        let Check { attempt, transaction, footprint, .. } = &intent.check;
        let holder = (*transaction, attempt.number);
        for (key, access) in &footprint.keys {
            let groups = self.keys.entry(key.clone()).or_default();
            match groups.iter_mut().find(|(kind, _)| kind == access) {
                Some((_, holders)) => drop(holders.insert(holder)),
                None => groups.push((*access, BTreeSet::from([holder]))),
            }
        }
        footprint.ranges.iter().for_each(|(range, columns)| self.ranges.insert(range, *columns, holder));
        for (key, counter) in &footprint.counters {
            self.escrows.entry((key.clone(), counter.column)).or_default().insert(counter);
        }
        self.by_attempt.insert(*attempt, intent);
    }

    pub fn remove(&mut self, attempt: AttemptId) -> Option<Intent> {
        let intent = self.by_attempt.remove(&attempt)?;
        let (holder, footprint) = ((intent.check.transaction, attempt.number), &intent.check.footprint);
        for (key, _) in &footprint.keys {
            let Entry::Occupied(mut groups) = self.keys.entry(key.clone()) else { continue };
            groups.get_mut().retain(|(_, holders)| !(holders.remove(&holder) && holders.is_empty()));
            if groups.get().is_empty() {
                groups.remove();
            }
        }
        footprint.ranges.iter().for_each(|(range, _)| self.ranges.remove(range, holder));
        for (key, counter) in &footprint.counters {
            let name = (key.clone(), counter.column);
            if self.escrows.get_mut(&name).is_some_and(|escrow| escrow.remove(counter)) {
                self.escrows.remove(&name);
            }
        }
        Some(intent)
    }

    /// The oldest transaction whose pending attempt stands in the way, and the key where it does.
    /// `values` are the present values of the footprint's counters.
    pub fn oldest_rival(&self, footprint: &Footprint, values: &[i128]) -> Option<(TransactionId, Key)> {
        let on_keys = footprint.keys.iter().flat_map(|(key, access)| {
            let readers = access.changes().then(|| self.ranges.oldest_disturbed(key, *access)).flatten();
            [self.keys.get(key).and_then(|holders| oldest_conflicting(holders, *access)), readers]
                .map(|rival| (rival, key))
        });
        let on_ranges =
            footprint.ranges.iter().filter(|(range, _)| !range.is_empty()).flat_map(|(range, columns)| {
                within(&self.keys, range)
                    .map(|(key, holders)| (oldest_conflicting(holders, Access::reading(*columns)), key))
            });
        let on_counters = footprint.counters.iter().zip(values).map(|((key, counter), &value)| {
            let escrow = self.escrows.get(&(key.clone(), counter.column));
            let crowded = escrow.is_some_and(|escrow| !escrow.admits(counter, value));
            let holders = self.keys.get(key).filter(|_| crowded);
            (holders.and_then(|holders| oldest_conflicting(holders, Access::EXCLUSIVE)), key)
        });
        let rivals =
            on_keys.chain(on_ranges).chain(on_counters).filter_map(|(rival, key)| Some((rival?, key)));
        rivals.min_by_key(|(rival, _)| *rival).map(|(rival, key)| (rival, key.clone()))
    }

    /// Whether some other transaction's attempt holds `key` in a way that `matters`.
    pub fn is_held(&self, key: &Key, me: TransactionId, matters: impl Fn(Access) -> bool) -> bool {
        let mut groups = self.keys.get(key).into_iter().flatten();
        groups.any(|(access, holders)| matters(*access) && holders.iter().any(|(holder, _)| *holder != me))
    }
}

fn oldest_conflicting(holders: &Holders, access: Access) -> Option<TransactionId> {
    let conflicting = holders.iter().filter(|(kind, _)| kind.conflicts_with(access));
    conflicting.filter_map(|(_, holders)| Some(holders.first()?.0)).min()
}

/// Ranges read, filed under the bytes that their two ends share. A range can hold a key only if
/// those are a prefix of it, so a write looks in a few short lists instead of at every range.
#[derive(Default)]
struct Ranges {
    by_prefix: HashMap<Key, Vec<(KeyRange, Columns, Holder)>>,
    prefix_lengths: Multiset<usize>,
}

fn shared_prefix(range: &KeyRange) -> &[u8] {
    &range.start[..range.start.iter().zip(range.end.iter()).take_while(|(a, b)| a == b).count()]
}

impl Ranges {
    fn insert(&mut self, range: &KeyRange, columns: Columns, holder: Holder) {
        let prefix = shared_prefix(range);
        let list = self.by_prefix.entry(prefix.into()).or_insert_with(|| {
            self.prefix_lengths.insert(prefix.len());
            Vec::new()
        });
        list.push((range.clone(), columns, holder));
    }

    fn remove(&mut self, range: &KeyRange, holder: Holder) {
        let prefix = shared_prefix(range);
        let Some(list) = self.by_prefix.get_mut(prefix) else { return };
        list.retain(|(_, _, other)| *other != holder);
        if list.is_empty() {
            self.by_prefix.remove(prefix);
            self.prefix_lengths.remove(prefix.len());
        }
    }

    fn oldest_disturbed(&self, key: &Key, access: Access) -> Option<TransactionId> {
        let lists = self.prefix_lengths.0.keys().filter_map(|&length| self.by_prefix.get(key.get(..length)?));
        let disturbed = |(range, columns, _): &&(KeyRange, Columns, Holder)| {
            range.contains(key) && access.conflicts_with(Access::reading(*columns))
        };
        lists.flatten().filter(disturbed).map(|(_, _, holder)| holder.0).min()
    }
}

/// The pending deltas of one counter.
#[derive(Default)]
struct Escrow {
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
        let highest_floor =
            self.floors.0.keys().next_back().map_or(floor(counter), |it| floor(counter).max(*it));
        let lowest_ceiling =
            self.ceilings.0.keys().next().map_or(ceiling(counter), |it| ceiling(counter).min(*it));
        sum(self.taken, counter.amount.min(0)).is_some_and(|least| least >= highest_floor)
            && sum(self.given, counter.amount.max(0)).is_some_and(|most| most <= lowest_ceiling)
    }

    fn insert(&mut self, counter: &Counter) {
        self.taken = self.taken.wrapping_add(counter.amount.min(0));
        self.given = self.given.wrapping_add(counter.amount.max(0));
        self.floors.insert(floor(counter));
        self.ceilings.insert(ceiling(counter));
    }

    /// Returns whether that was the last.
    fn remove(&mut self, counter: &Counter) -> bool {
        self.taken = self.taken.wrapping_sub(counter.amount.min(0));
        self.given = self.given.wrapping_sub(counter.amount.max(0));
        self.floors.remove(floor(counter));
        self.ceilings.remove(ceiling(counter));
        self.floors.0.is_empty()
    }
}

#[derive(Default)]
struct Multiset<T>(BTreeMap<T, u32>);

impl<T: Ord> Multiset<T> {
    fn insert(&mut self, item: T) {
        *self.0.entry(item).or_default() += 1;
    }

    fn remove(&mut self, item: T) {
        if let Entry::Occupied(mut count) = self.0.entry(item) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
