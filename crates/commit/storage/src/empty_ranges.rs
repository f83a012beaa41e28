//! Remembers stretches of keys in which no row passes a scan's filters, so that scans can jump them.
//!
//! A table that serves as a queue is asked for its first free row over and over, and each time the
//! scan would walk all the taken ones again.
//!
//! Invariant: no row of a stretch passes its filters at any epoch from its `since` on. A stretch is
//! learned from the newest rows, and is cut by any later write that passes.

use crate::engine::{Effort, Error, Result, Snapshot, Walk};
use protocol::row::Filter;
use protocol::{Epoch, Key, KeyRange, limits, timing};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Included, Unbounded};
use std::ops::ControlFlow;
use std::time::Duration;

/// Every write is tested against each set of filters. Beyond the most, no more is learned.
const MOST_FILTER_SETS: usize = 8;
/// For each set. Beyond the most, it starts afresh.
const MOST_STRETCHES: usize = limits::HINTS;
/// Stretches are joined once they are so old that short transactions can use both.
const JOINED_AFTER: Duration = crate::SHORT_TRANSACTION;

#[derive(Clone)]
struct Stretch {
    end: Key,
    since: Epoch,
}

struct Stretches {
    filters: Vec<Filter>,
    /// They never overlap.
    by_start: BTreeMap<Key, Stretch>,
    used_at: Cell<Epoch>,
}

impl Stretches {
    fn around(&self, key: &[u8]) -> Option<(&Key, &Stretch)> {
        let last = self.by_start.range::<[u8], _>((Unbounded, Included(key))).next_back();
        last.filter(|(_, stretch)| key < &stretch.end[..])
    }

    fn cut_out(&mut self, key: &[u8]) {
        let Some((start, whole)) = self.around(key).map(|(start, whole)| (start.clone(), whole.clone()))
        else {
            return;
        };
        self.by_start.remove(&start);
        self.insert(KeyRange { start, end: key.into() }, whole.since);
        self.insert(KeyRange { start: Key::from(key).successor(), end: whole.end }, whole.since);
    }

    fn insert(&mut self, keys: KeyRange, since: Epoch) {
        if self.by_start.len() >= MOST_STRETCHES {
            self.by_start.clear();
        }
        if !keys.is_empty() {
            self.by_start.insert(keys.start, Stretch { end: keys.end, since });
        }
    }

    fn join_those_before(&mut self, epoch: Epoch) {
        let mut stretches: Vec<_> = std::mem::take(&mut self.by_start).into_iter().collect();
        stretches.dedup_by(|(start, next), (_, kept)| {
            let since = kept.since.max(next.since);
            let joins = kept.end == *start && since < epoch;
            if joins {
                *kept = Stretch { end: next.end.clone(), since };
            }
            joins
        });
        self.by_start = stretches.into_iter().collect();
    }
}

#[derive(Default)]
pub struct EmptyRangeCache {
    least_rows: usize,
    sets: Vec<Stretches>,
    /// Where scans have lately begun with many rows that fail. The oldest make way.
    sightings: RefCell<VecDeque<(Key, Vec<Filter>)>>,
    /// One that has been seen twice, and is to be learned at the end of this turn.
    wish: RefCell<Option<(KeyRange, Vec<Filter>)>>,
    pub jumps: Cell<u64>,
}

impl EmptyRangeCache {
    pub fn new(least_rows: usize) -> EmptyRangeCache {
        EmptyRangeCache { least_rows, ..EmptyRangeCache::default() }
    }

    /// The key at which a scan from `start` can go on without missing a row, if that is further.
    pub fn jump(&self, start: &Key, filters: &[Filter], snapshot: Epoch) -> Option<&Key> {
        let set = self.sets.iter().find(|set| set.filters == filters)?;
        let past = |key: &Key| {
            set.around(key).filter(|(_, stretch)| stretch.since <= snapshot).map(|(_, it)| &it.end)
        };
        let end = std::iter::successors(past(start), |key| past(key)).last()?;
        set.used_at.update(|used_at| used_at.max(snapshot));
        self.jumps.update(|jumps| jumps + 1);
        Some(end)
    }

    /// Notes that a scan of `keys` began with so many rows that fail. Once may be an audit.
    pub fn sight(&self, keys: &KeyRange, filters: &[Filter], failures: usize) {
        if failures < self.least_rows {
            return;
        }
        let mut sightings = self.sightings.borrow_mut();
        if sightings.iter().any(|(start, seen)| *start == keys.start && seen == filters) {
            self.wish.borrow_mut().get_or_insert_with(|| (keys.clone(), filters.to_vec()));
        } else {
            sightings.truncate(limits::SHORT_LIST - 1);
            sightings.push_front((keys.start.clone(), filters.to_vec()));
        }
    }

    pub fn take_wish(&mut self) -> Option<(KeyRange, Vec<Filter>)> {
        self.wish.get_mut().take()
    }

    /// Learns how far from their start `keys` have no row that passes the filters. The `rows` hold from `now` on.
    pub fn learn(
        &mut self,
        mut keys: KeyRange,
        filters: Vec<Filter>,
        rows: &impl Snapshot,
        now: Epoch,
    ) -> Result<()> {
        if self.sets.len() < MOST_FILTER_SETS && self.sets.iter().all(|set| set.filters != filters) {
            self.sets.push(Stretches {
                filters: filters.clone(),
                by_start: BTreeMap::new(),
                used_at: now.into(),
            });
        }
        let set = self.sets.iter_mut().find(|set| set.filters == filters);
        let Some(set) = set.filter(|set| set.around(&keys.start).is_none()) else { return Ok(()) };
        if let Some((next, _)) = set.by_start.range::<Key, _>(&keys.start..&keys.end).next() {
            keys.end = next.clone();
        }
        let (mut end, mut budget) = (keys.end.clone(), 0..limits::KEYS_PER_TURN);
        let outcome = rows.scan(&keys, Walk { effort: Effort::Disk, ..Walk::default() }, |key, row| {
            if budget.next().is_some() && !passes(&filters, row) {
                return ControlFlow::Continue(());
            }
            end = key.into();
            ControlFlow::Break(())
        });
        match outcome {
            Err(Error::Slow(_)) => return Ok(()),
            outcome => outcome?,
        }
        set.join_those_before(now.before(JOINED_AFTER));
        set.insert(KeyRange { end, ..keys }, now);
        Ok(())
    }

    pub fn write(&mut self, key: &[u8], row: &[u8]) {
        self.sets.iter_mut().filter(|set| passes(&set.filters, row)).for_each(|set| set.cut_out(key));
    }

    pub fn forget_unused(&mut self, now: Epoch) {
        self.sets.retain(|set| now.since(set.used_at.get()) < timing::IDLE_TIMEOUT);
    }

    /// For when keys are dropped, since their writes will no longer be seen.
    pub fn forget_all(&mut self) {
        self.sets.clear();
    }
}

pub fn passes(filters: &[Filter], row: &[u8]) -> bool {
    filters.iter().all(|filter| filter.may_pass(row))
}
