//! Decides which flushed rows the tree keeps.
//!
//! An empty store starts out with complete blocks, and they stay so as it grows until the memory is used up. After that
//! the blocks that nobody reads give up their flushed entries, and a sample of the misses makes others complete.
//!
//! Rows that have come past the cache, or were on the disk at a start, are *cold*. If they fit, the store reads them in
//! unasked. That and all wide fills go at the [pace](crate::pace) of background work.

use super::Index;
use super::block::Block;
use super::entry::{Entry, Link, Stamp, Value};
use crate::engine::{Delay, Effort, Engine, Error, Result, Snapshot, Walk};
use crate::pace::Pace;
use crate::store::PageLimit;
use protocol::{Context, Key, KeyRange, KeySet, Time, limits, timing};
use std::cell::{Cell, RefCell};
use std::ops::ControlFlow::{Break, Continue};
use std::ops::Range;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};

/// A fill costs as much as a few misses, so one miss in so many makes one. Whatever is hot soon gets in.
const MISSES_PER_FILL: u64 = 4;
/// While the cache is full or dwarfed, or the store is short of time.
const MISSES_PER_FILL_WHEN_FULL: u64 = 64;
/// A store whose files take this many times as much *dwarfs* its cache. Few of the neighbours of a miss will ever be read.
const DWARFING: u64 = 2;
const FILL_ROWS: usize = 32;
/// A fill also ends after the bytes, or the bounds, of so many blocks.
const FILL_BLOCKS: usize = 8;
/// How many fills other threads may be reading. Further wishes are dropped.
const MOST_FILLS: usize = 8;
/// Until the cache is half full, the background reads a few fills at a time that are up to this many times as wide.
/// A row then costs a tenth as much, so a crowd soon warms a store that has just started.
const MOST_WIDENING: usize = 64;
const MOST_WIDE_FILLS: usize = 2;
const CACHE_BYTES_PER_WIDENING: usize = 1 << 20;

#[derive(Default)]
pub struct Cache {
    /// Where eviction goes on.
    hand: Key,
    /// What the tree took after the last eviction.
    last_bytes: usize,
    /// Where to fill at the end of this turn. Beyond a short list, wishes are dropped.
    wishes: RefCell<Vec<Key>>,
    /// Those that other threads are reading, each with the number of the snapshot that it reads.
    fills: Vec<(u64, Receiver<Result<Fill>>)>,
    pub misses: Cell<u64>,
    is_short_of_time: bool,
    is_dwarfed: bool,
    next_measurement: Time,
    next_wide_fill: Time,
    /// Rows from this key on may be cold. They can be read once the stamp has been flushed.
    cold: Option<(Key, Stamp)>,
    /// How many wide fills were made unasked. As many may be made for readers, however full those have left the cache.
    unasked_fills: usize,
}

impl Cache {
    pub fn note_cold(&mut self, key: &[u8], stamp: Stamp) {
        let (first, latest) = self.cold.get_or_insert_with(|| (key.into(), stamp));
        *latest = stamp.max(*latest);
        if key < &first[..] {
            *first = key.into();
        }
    }

    /// Waits until no other thread is reading the engine for it.
    pub fn abandon_fills(&mut self) {
        self.fills.drain(..).for_each(|(_, fill)| _ = fill.recv());
    }
}

/// All the rows that the engine has among some keys.
struct Fill {
    keys: KeyRange,
    /// Each with its place in `bytes`, unless it is long.
    rows: Vec<(Key, Option<Range<usize>>)>,
    bytes: Vec<u8>,
}

impl Fill {
    fn empty(keys: &KeyRange) -> Fill {
        Fill { keys: keys.clone(), rows: Vec::new(), bytes: Vec::new() }
    }

    /// Reads a few rows from the start of `keys`.
    fn read(keys: &KeyRange, engine: &impl Snapshot, most: PageLimit, effort: Effort) -> Result<Fill> {
        let mut fill = Fill::empty(keys);
        engine.skim(keys, Walk { effort, bulk: most.rows > FILL_ROWS, ..Walk::default() }, |key, row| {
            if fill.rows.len() == most.rows || fill.bytes.len() > most.bytes {
                fill.keys.end = key.into();
                return Break(());
            }
            let start = fill.bytes.len();
            fill.bytes.extend_from_slice(row.unwrap_or_default());
            fill.rows.push((key.into(), row.map(|row| start..start + row.len())));
            Continue(())
        })?;
        Ok(fill)
    }
}

/// Whether an entry is of no more use once it has been flushed.
pub fn is_litter(value: Value, is_block_complete: bool) -> bool {
    value == Value::Deleted || (value == Value::Apart && !is_block_complete)
}

impl<S: Snapshot + Send + Sync + 'static> Index<S> {
    /// Fills where this turn's readers have missed, among the `held` keys. What cannot be read at once is left to other threads.
    pub fn learn_from_misses(
        &mut self,
        held: &KeySet,
        engine: &impl Engine,
        pace: &Pace,
        context: &Context,
    ) -> Result<()> {
        self.cache.is_short_of_time = pace.is_short_of_time;
        // A large epoch needs that memory for itself.
        self.cache_bytes = self.own_cache_bytes + engine.spare_bytes().saturating_sub(self.expected_bytes());
        for (base_number, receiver) in std::mem::take(&mut self.cache.fills) {
            match receiver.try_recv() {
                // After a flush, the tree may have let go of writes that those rows lack.
                Ok(fill) if base_number == self.base_number => self.fill(fill?),
                Ok(_) | Err(TryRecvError::Disconnected) => {}
                Err(TryRecvError::Empty) => self.cache.fills.push((base_number, receiver)),
            }
        }
        if !self.cache.wishes.get_mut().is_empty() && context.now >= self.cache.next_measurement {
            self.cache.is_dwarfed = engine.size_bytes(&KeyRange::all()) / DWARFING > self.cache_bytes as u64;
            self.cache.next_measurement = context.now + timing::RENEWAL_INTERVAL;
        }
        while let Some(start) = self.cache.wishes.get_mut().pop() {
            let Some(run) = held.around(&start) else { continue };
            let onward = KeyRange { start, end: run.end.clone() };
            let Some(keys) = self.incomplete_part(&onward, FILL_BLOCKS) else { continue };
            let is_half_empty = self.tree.memory_bytes() < self.cache_bytes / 2;
            if self.widening() > 1
                && !self.cache.is_dwarfed
                && (is_half_empty || self.cache.unasked_fills > 0)
                && self.cache.fills.len() < MOST_WIDE_FILLS
                && context.now >= self.cache.next_wide_fill
            {
                self.cache.unasked_fills -= usize::from(!is_half_empty);
                self.start_wide_fill(&onward, engine, pace, context);
                continue;
            }
            match Fill::read(&keys, &**self.base(), self.fill_limit(1), Effort::Memory) {
                Err(Error::Slow(_)) if self.cache.fills.len() >= MOST_FILLS => {}
                Err(Error::Slow(Delay::DeletedRows)) => {
                    engine.run_in_background(self.fill_job(keys, 1, context))
                }
                Err(Error::Slow(_)) => engine.read_from_disk(self.fill_job(keys, 1, context)),
                fill => self.fill(fill?),
            }
        }
        Ok(())
    }

    /// Takes a step through the cold rows among the `held` keys. Returns when it wants to take the next.
    pub fn warm_up(&mut self, held: &KeySet, engine: &impl Engine, pace: &Pace, context: &Context) -> Time {
        // The end of a flush or of a fill wakes the node.
        let Some((from, stamp)) = self.cache.cold.as_ref().filter(|(_, stamp)| *stamp <= self.flushed) else {
            return Time::NEVER;
        };
        if !self.cache.fills.is_empty() || self.is_ingesting() {
            return Time::NEVER;
        } else if context.now < self.cache.next_wide_fill {
            return self.cache.next_wide_fill;
        } else if pace.must_yield(context.now) {
            return context.now + timing::REVIEW_INTERVAL;
        }
        // Of a store that is far larger than its cache, only readers can tell which rows are worth having.
        let is_worth_it = || {
            self.widening() > 1
                && self.tree.memory_bytes() < self.cache_bytes / 4 * 3
                && engine.size_bytes(&KeyRange::all()) <= self.cache_bytes as u64
        };
        let Some(run) = held.ranges().iter().find(|run| run.end > *from).filter(|_| is_worth_it()) else {
            self.cache.cold = None;
            return Time::NEVER;
        };
        let mut onward = KeyRange { start: from.max(&run.start).clone(), end: run.end.clone() };
        let leaves = self.tree.leaves(&onward, false).take(limits::SHORT_QUEUE);
        let warm_end = leaves.take_while(|leaf| leaf.block.is_complete).last().map(|leaf| leaf.end.clone());
        onward.start = warm_end.map_or(onward.start, |end| end.min(run.end.clone()));
        self.cache.cold = Some((onward.start.clone(), *stamp));
        if !self.start_wide_fill(&onward, engine, pace, context) {
            return context.now;
        }
        self.cache.unasked_fills += 1;
        Time::NEVER
    }

    fn widening(&self) -> usize {
        (self.cache_bytes / CACHE_BYTES_PER_WIDENING).min(MOST_WIDENING)
    }

    /// False if `keys` begin with a complete block.
    fn start_wide_fill(
        &mut self,
        keys: &KeyRange,
        engine: &impl Engine,
        pace: &Pace,
        context: &Context,
    ) -> bool {
        let Some(keys) = self.incomplete_part(keys, self.widening() * FILL_BLOCKS) else { return false };
        self.cache.next_wide_fill = context.now + pace.rest_of_warming(context.now);
        engine.run_in_background(self.fill_job(keys, self.widening(), context));
        true
    }

    /// The beginning of `keys`, up to the first complete block or for `most_blocks`.
    fn incomplete_part(&self, keys: &KeyRange, most_blocks: usize) -> Option<KeyRange> {
        let leaves = self.tree.leaves(keys, false).take(most_blocks);
        let last = leaves.take_while(|leaf| !leaf.block.is_complete).last()?;
        Some(KeyRange { start: keys.start.clone(), end: last.end.min(&keys.end).clone() })
    }

    fn fill_limit(&self, widening: usize) -> PageLimit {
        PageLimit { rows: widening * FILL_ROWS, bytes: widening * FILL_BLOCKS * self.tree.block_bytes() }
    }

    /// A job that must be run.
    fn fill_job(&mut self, keys: KeyRange, widening: usize, context: &Context) -> impl FnOnce() + use<S> {
        // Otherwise the next reader's turn will do.
        let waker = self.cache.cold.as_ref().map(|_| context.waker.clone());
        let ((sender, receiver), base, most) =
            (sync_channel(1), self.base().clone(), self.fill_limit(widening));
        self.cache.fills.push((self.base_number, receiver));
        move || {
            let fill = match Fill::read(&keys, &*base, most, Effort::Disk) {
                Err(Error::Slow(_)) => Fill::read(&base.first_part(&keys, false), &*base, most, Effort::Any),
                fill => fill,
            };
            // Whoever has the outcome may close the engine.
            drop(base);
            _ = sender.send(fill);
            waker.inspect(|waker| waker.wake_by_ref());
        }
    }
}

impl<S> Index<S> {
    /// Whether taking more in would soon push something out.
    fn is_cache_full(&self) -> bool {
        self.tree.memory_bytes() > self.cache_bytes / 8 * 7
    }

    /// Whether the rows of bulk loads are to be kept. A small table is then ready for use, whereas a large one
    /// would push out what is hot.
    pub fn has_room_for_loads(&self) -> bool {
        self.tree.memory_bytes() < self.own_cache_bytes / 16
    }

    /// Whether the tree can keep no more rows, since it could evict none of them until a large epoch has been flushed.
    pub fn is_swamped(&self) -> bool {
        self.is_cache_full() && self.unflushed_bytes() > self.cache_bytes / 2
    }

    /// Whether the newest version of `key` is in memory.
    pub fn knows(&self, key: &[u8]) -> bool {
        let block = self.tree.block(key);
        block.is_complete || block.search(key).is_ok()
    }

    pub(super) fn note_miss(&self, key: &[u8]) {
        let (misses, mut wishes) = (&self.cache.misses, self.cache.wishes.borrow_mut());
        misses.update(|misses| misses + 1);
        let interval = if self.is_cache_full() || self.cache.is_dwarfed || self.cache.is_short_of_time {
            MISSES_PER_FILL_WHEN_FULL
        } else {
            MISSES_PER_FILL
        };
        if misses.get().is_multiple_of(interval) && wishes.len() < limits::SHORT_LIST {
            wishes.push(key.into());
        }
    }

    /// Notes that `keys` have no rows, so that the tree can answer for all that they will get.
    pub fn note_empty(&mut self, keys: &KeyRange) {
        // Under a wipe that is not flushed, the engine still has rows.
        if !self.is_cache_full() && !self.wipes.overlaps(keys) {
            self.fill(Fill::empty(keys));
        }
    }

    /// Makes the blocks of some keys complete, given what the engine's newest snapshot has there.
    fn fill(&mut self, Fill { keys, rows, bytes }: Fill) {
        let (flushed, block_bytes) = (self.flushed, self.tree.block_bytes());
        self.split_at(&keys.start);
        self.split_at(&keys.end);
        let entries = |places: Range<usize>| {
            rows[places].iter().map(|(key, row)| {
                let value = row.clone().map_or(Value::Apart, |row| Value::Row(&bytes[row]));
                Entry { key, stamp: flushed, link: Link::NONE, value }
            })
        };
        let mut start = 0;
        while let Some((first, _)) = rows.get(start) {
            let leaf = self.tree.leaf(first, false);
            let beyond = rows.partition_point(|(key, _)| key < leaf.end);
            if leaf.block.is_complete {
                start = beyond;
                continue;
            }
            let end = start + Block::how_many_fit(entries(start..beyond), block_bytes);
            if end < beyond {
                self.split_at(&rows[end].0);
            }
            let middle = self.tree.edit(first, |block| {
                // An entry that is there already is at least as new.
                block.add_missing(entries(start..end));
                block.is_overfull(block_bytes).then(|| Key::from(block.entry(block.len() / 2).key))
            });
            middle.inspect(|middle| self.split_at(middle));
            start = end;
        }
        self.edit_blocks(&keys, usize::MAX, |block| {
            if !block.is_complete {
                (block.is_complete, block.since) = (true, flushed);
            }
        });
    }

    /// Changes up to `most` of the blocks that have any of `keys`. Returns where the next begins, if any is left.
    pub(super) fn edit_blocks(
        &mut self,
        keys: &KeyRange,
        most: usize,
        change: impl Fn(&mut Block),
    ) -> Option<Key> {
        let starts = self.tree.leaves(keys, false).map(|leaf| leaf.start.clone());
        let mut starts = Vec::from_iter(starts.take(most.saturating_add(1)));
        let next = if starts.len() > most { starts.pop() } else { None };
        starts.iter().for_each(|start| self.tree.edit(start, &change));
        starts.iter().for_each(|start| self.tree.join_around(start));
        next
    }

    /// Frees a little of what flushes have made useless. Returns whether more is waiting.
    pub fn sweep(&mut self, most_blocks: usize) -> bool {
        let flushed = self.flushed;
        if most_blocks == 0 {
            return false;
        } else if let Some(wipe) = self.wipes.oldest().filter(|wipe| wipe.stamp <= flushed).cloned() {
            let next = self.edit_blocks(&wipe.keys, most_blocks, |block| {
                block.retain(|entry| !wipe.hides(entry.key, entry.stamp, flushed));
                block.since = block.since.max(wipe.stamp);
            });
            self.wipes.note_swept(next);
            return true;
        }
        for _ in 0..most_blocks {
            let Some((_, key)) = self.littered.pop_front_if(|(after, _)| *after <= flushed) else {
                return false;
            };
            let again = self.tree.edit(&key, |block| {
                block.sweep_after.take_if(|after| *after <= flushed)?;
                let is_complete = block.is_complete;
                block.retain(|entry| entry.stamp > flushed || !is_litter(entry.value, is_complete));
                // An older reader would take the deleted keys never to have had a row.
                block.since = flushed;
                let has_more = block.entries().any(|entry| is_litter(entry.value, is_complete));
                block.sweep_after = has_more.then_some(block.newest);
                block.sweep_after
            });
            self.tree.join_around(&key);
            self.littered.extend(again.map(|after| (after, key)));
        }
        true
    }

    /// Second chance: the hand goes round, and empties the blocks that are unread since it last came by.
    /// Unflushed entries have to stay, so the work is bounded by how much the tree has grown, and not by the goal.
    pub fn evict(&mut self) {
        let grown = self.tree.memory_bytes().saturating_sub(self.cache.last_bytes);
        let (flushed, most_bytes) = (self.flushed, self.cache_bytes.max(2 * self.unflushed_bytes()));
        for _ in 0..limits::SHORT_LIST + grown / 64 {
            if self.tree.memory_bytes() <= most_bytes {
                break;
            }
            let leaf = self.tree.leaf(&self.cache.hand, false);
            let next = if *leaf.end < Key::end() { leaf.end.clone() } else { Key::start() };
            let hand = std::mem::replace(&mut self.cache.hand, next);
            if !leaf.block.was_read.replace(false) {
                self.tree.edit(&hand, |block| {
                    block.is_complete = false;
                    block.retain(|entry| entry.stamp > flushed);
                });
                self.tree.join_around(&hand);
            }
        }
        self.cache.last_bytes = self.tree.memory_bytes();
    }
}
