//! One thread's way into the cache. It counts what the thread asks for, and tells the feeder now and then.

use crate::part::{Lack, Part};
use crate::{Cache, MOST_MISSES, Miss, PartId, Tally, table_of};
use bytes::{Bytes, BytesMut};
use protocol::message::read::{Answer, Lookup};
use protocol::{Epoch, Key, KeyRange, Time};
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

/// Misses are passed on after this long, so that the feeder is not woken for each.
const MISS_DELAY: Duration = Duration::from_millis(2);

/// What the cache has to say about a lookup.
pub enum Found<T = Answer> {
    Answer(T),
    /// It has the keys, but has yet to reach the snapshot.
    Behind,
    /// Ask storage.
    Nothing,
}

/// How much a thread may still look at before it lets others run. The rest of its lookups then go to storage.
pub struct Budget {
    bytes: usize,
}

impl Budget {
    /// What looking at a row costs besides its bytes.
    const ROW_BYTES: usize = 256;

    /// Counts one row. Returns whether anything is left.
    pub(crate) fn spend(&mut self, row_bytes: usize) -> bool {
        self.bytes = self.bytes.saturating_sub(Budget::ROW_BYTES + row_bytes);
        self.bytes > 0
    }
}

impl Default for Budget {
    /// About half a millisecond's work.
    fn default() -> Budget {
        Budget { bytes: 4 << 20 }
    }
}

/// Copies rows out of the cache. To share them would have all threads write to the reference counts of the same hot rows.
#[derive(Default)]
pub struct Copier(BytesMut);

impl Copier {
    /// Rows share an allocation of this size, all of which lives for as long as one of them does.
    const CHUNK_BYTES: usize = 4 << 10;

    pub fn copy(&mut self, row: &[u8]) -> Bytes {
        if self.0.capacity() < row.len() {
            self.0 = BytesMut::with_capacity(row.len().max(Copier::CHUNK_BYTES));
        }
        self.0.extend_from_slice(row);
        self.0.split().freeze()
    }
}

/// Looks rows up in a [`Cache`], for one thread.
pub struct Reader {
    cache: Cache,
    copier: Copier,
    usage: Tally,
    misses: Vec<Miss>,
    newest: Epoch,
    reported_at: Time,
    pub hits: u64,
}

impl Reader {
    pub fn new(cache: Cache) -> Reader {
        let (copier, usage, misses, newest, reported_at) = Default::default();
        Reader { cache, copier, usage, misses, newest, reported_at, hits: 0 }
    }

    /// `snapshot` must be a committed epoch.
    pub fn look_up(&mut self, snapshot: Epoch, lookup: &Lookup, budget: &mut Budget) -> Found {
        let first = match lookup {
            Lookup::Key(key) => key,
            Lookup::Scan(scan) if !scan.bulk && budget.bytes > 0 && is_in_one_part(&scan.range) => {
                &scan.range.start
            }
            _ => return Found::Nothing,
        };
        self.ask_part(first, snapshot, |part, is_behind, copier| match lookup {
            // An answer from a cache that is behind is of no use, so a scan is only tried at its first key.
            Lookup::Scan(scan) if !is_behind => part.scan(scan, snapshot, budget, copier).map(Answer::Page),
            _ => part.get(first, snapshot).map(|row| Answer::Row(row.map(|row| copier.copy(row)))),
        })
    }

    /// Whether the cache knows of every change to `keys` after the first epoch and up to the second, and
    /// `is_harmless` passes each key that has one, given its row at those two epochs. A lock counts as a change.
    pub fn all_changes_pass(
        &mut self,
        keys: &KeyRange,
        (from, to): (Epoch, Epoch),
        budget: &mut Budget,
        is_harmless: impl FnMut(&Key, Option<&[u8]>, Option<&[u8]>) -> bool,
    ) -> bool {
        let test =
            |part: &Part, _, _: &mut Copier| part.all_changes_pass(keys, (from, to), budget, is_harmless);
        matches!(self.ask_part(&keys.start, to, test), Found::Answer(true))
    }

    /// Puts a question about `snapshot` to the part of `key`, telling it whether the cache is behind. Counts the outcome.
    fn ask_part<T>(
        &mut self,
        key: &Key,
        snapshot: Epoch,
        question: impl FnOnce(&Part, bool, &mut Copier) -> Result<T, Lack>,
    ) -> Found<T> {
        let Some(id) = PartId::of(key) else { return Found::Nothing };
        self.newest = self.newest.max(snapshot);
        let is_behind = self.cache.position() < snapshot;
        let place = match self
            .cache
            .bucket(id.bucket)
            .get(&id.table)
            .map(|part| question(part, is_behind, &mut self.copier))
        {
            Some(Ok(_)) if is_behind => return Found::Behind,
            Some(Ok(answer)) => {
                let is_hot = self.cache.has_hot_part(id.bucket).load(Ordering::Relaxed);
                self.usage.entry((id.table, is_hot.then_some(id.bucket))).or_default().hits += 1;
                self.hits += 1;
                return Found::Answer(answer);
            }
            Some(Err(Lack::Unsuitable)) => return Found::Nothing,
            Some(Err(Lack::Rows(place))) => Some(place),
            None => None,
        };
        let is_repeat = self.cache.0.repeats.note(key);
        let usage = self.usage.entry((id.table, is_repeat.then_some(id.bucket))).or_default();
        usage.misses += 1;
        usage.repeats += u64::from(is_repeat);
        if let Some(place) = place.filter(|_| self.misses.len() < MOST_MISSES) {
            self.misses.push(Miss { part: id, place, is_repeat });
        }
        Found::Nothing
    }

    /// Whether the cache knows about `key`, and so is likely to answer a lookup of it.
    pub fn has(&self, key: &Key) -> bool {
        let has = |id: PartId| self.cache.bucket(id.bucket).get(&id.table).is_some_and(|it| it.covers(key));
        PartId::of(key).is_some_and(has)
    }

    pub fn has_reached(&self, epoch: Epoch) -> bool {
        self.cache.position() >= epoch
    }

    /// Wakes `waker` when the cache reaches `epoch`, in place of any earlier request for that waker. The cache may
    /// never get there, and may have already, so look at [`Self::has_reached`] after this call.
    pub fn wake_at(&self, epoch: Epoch, waker: &Waker) {
        let mut waiters = self.cache.waiters();
        waiters.retain(|(_, other)| !other.will_wake(waker));
        waiters.push((epoch, waker.clone()));
    }

    /// Notes a key that a commit writes. From those, the feeder guesses what a table's stream would cost.
    pub fn count_write(&mut self, key: &Key) {
        table_of(key).into_iter().for_each(|table| self.usage.entry((table, None)).or_default().writes += 1);
    }

    /// To be called in each of the thread's turns.
    pub fn report(&mut self, now: Time) {
        let delay = if self.misses.is_empty() { self.cache.config().review_interval / 2 } else { MISS_DELAY };
        if self.usage.is_empty() || now < self.reported_at + delay {
            return;
        }
        self.reported_at = now;
        let mut demand = self.cache.demand();
        self.usage.drain().for_each(|(place, usage)| demand.usage.entry(place).or_default().add(usage));
        let room = MOST_MISSES - demand.misses.len();
        demand.misses.extend(self.misses.drain(..).take(room));
        demand.newest = demand.newest.max(self.newest);
        let is_urgent = !demand.is_awaited || !demand.misses.is_empty();
        let feeder = demand.feeder.take_if(|_| is_urgent);
        drop(demand);
        feeder.into_iter().for_each(Waker::wake);
    }
}

fn is_in_one_part(keys: &KeyRange) -> bool {
    let prefix = keys.start.get(..Key::PREFIX_LENGTH);
    !keys.is_empty() && prefix.is_some_and(|prefix| keys.end <= Key::from(prefix).prefix_end())
}
