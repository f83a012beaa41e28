//! The writes of one flush, which another thread sorts and hands to the engine.

use super::entry::{Entry, Link, Stamp, Value};
use super::history::{History, HistoryWriter};
use super::log::{Chunk, WriteLog};
use super::slots::word_at;
use super::tree::WARMED_KEYS;
use super::wipes::Wipe;
use crate::engine::{BatchWriter, Result, Scratch};
use crate::record::Record;
use protocol::KeySet;
use std::sync::Arc;

/// The writes after `after`, up to and including `through`. The chunks may have others too.
pub struct Batch {
    pub(super) after: Stamp,
    pub(super) through: Stamp,
    pub(super) chunks: Vec<Chunk>,
    pub(super) wipes: Vec<Wipe>,
}

/// One write, with enough of its key that sorting seldom has to read the rest.
struct Write {
    head: [u64; 3],
    chunk: u32,
    offset: u16,
    /// Whether the engine is to get it. That is the last version of its key, if any.
    is_stored: bool,
    /// Of the key, or one more than the head holds.
    length: u8,
}

const HEAD_BYTES: usize = size_of::<[u64; 3]>();

impl Batch {
    /// Adds a write that only the engine is to get.
    pub fn put(&mut self, key: &[u8], row: &[u8]) {
        let mut log = WriteLog::new();
        log.append(Entry { key, stamp: self.through, link: Link::NONE, value: Value::Row(row) });
        self.chunks.append(&mut log.share());
    }

    /// Gives the engine the last version of each key, and `scratch` all versions.
    pub fn flush(
        self,
        engine: impl BatchWriter,
        scratch: Arc<dyn Scratch>,
        page_bytes: usize,
    ) -> Result<History> {
        let mut history =
            HistoryWriter::new(self.after, self.through, self.wipes.clone(), scratch, page_bytes);
        self.write(engine, Some(&mut history))?;
        history.finish()
    }

    /// Only gives the engine the last versions. It may have some of the writes already.
    pub fn salvage(self, engine: impl BatchWriter) -> Result<()> {
        self.write(engine, None)
    }

    fn write(&self, engine: impl BatchWriter, mut history: Option<&mut HistoryWriter>) -> Result<()> {
        let wiped: KeySet = self.wipes.iter().map(|wipe| wipe.keys.clone()).collect();
        let mut wipes = Vec::from_iter(&self.wipes);
        wipes.sort_by_key(|wipe| &wipe.keys.start);
        let (mut writes, row_log) = (self.sorted(), Record::RowLog.all());
        let (mut rest, mut warmed) = (&mut writes[..], 0usize);
        while let Some(next) = rest.first() {
            if warmed == 0 {
                warmed = self.warm(&rest[..WARMED_KEYS.min(rest.len())]).len();
            }
            let count = 1 + rest[1..].iter().take_while(|it| self.compare_keys(next, it).is_eq()).count();
            let versions = rest.split_off_mut(..count).expect("they are among the rest");
            warmed = warmed.saturating_sub(count);
            let (first, last) = (self.entry(&versions[0]), self.entry(&versions[versions.len() - 1]));
            let is_wiped = wiped.around(last.key).is_some_and(|run| {
                let first = wipes.partition_point(|wipe| wipe.keys.start < run.start);
                let mut near = wipes[first..].iter().take_while(|wipe| *wipe.keys.start <= *last.key);
                near.any(|wipe| wipe.hides(last.key, last.stamp, self.through))
            });
            // A queue's rows come and go between two flushes, and need leave no tombstones.
            let came_and_went =
                history.is_some() && first.link == Link::ABSENT && last.value == Value::Deleted;
            versions[versions.len() - 1].is_stored = !is_wiped && !came_and_went;
            if let Some(history) = &mut history {
                // The row log is only ever read as it is now.
                let versions = if row_log.contains(last.key) { &[] } else { &*versions };
                let versions = versions
                    .iter()
                    .map(|write| (self.entry(write).stamp, self.row(write).1, write.is_stored));
                history.add(last.key, versions, rest.is_empty())?;
            }
        }
        let writes = writes.chunks(WARMED_KEYS).flat_map(|group| self.warm(group));
        engine.write(wiped.ranges(), writes.filter(|write| write.is_stored).map(|write| self.row(write)))
    }

    /// Reads a little of each, so that their cache misses overlap.
    fn warm<'a>(&self, writes: &'a [Write]) -> &'a [Write] {
        let touch = |write: &Write| {
            let entry = &self.chunks[write.chunk as usize].entries[write.offset.into()..];
            entry[0] ^ entry.get(56).unwrap_or(&0)
        };
        std::hint::black_box(writes.iter().fold(0, |sum, write| sum ^ touch(write)));
        writes
    }

    /// By key, and each key's in the order in which they were made.
    fn sorted(&self) -> Vec<Write> {
        let mut writes = Vec::new();
        for (chunk, Chunk { entries, .. }) in (0..).zip(&self.chunks) {
            let own =
                Entry::read_all(entries).filter(|(_, it)| self.after < it.stamp && it.stamp <= self.through);
            writes.extend(own.map(|(offset, Entry { key, .. })| Write {
                head: [0, 8, 16].map(|start| word_at(key, start)),
                chunk,
                offset: offset.try_into().expect("an entry starts within a chunk's usual size"),
                is_stored: false,
                length: key.len().min(HEAD_BYTES + 1) as u8,
            }));
        }
        writes.sort_unstable_by(|one, other| {
            self.compare_keys(one, other)
                .then_with(|| (one.chunk, one.offset).cmp(&(other.chunk, other.offset)))
        });
        writes
    }

    #[inline]
    fn compare_keys(&self, one: &Write, other: &Write) -> std::cmp::Ordering {
        let rank = |Write { head, length, .. }: &Write| {
            (u128::from(head[0]) << 64 | u128::from(head[1]), head[2], *length)
        };
        match rank(one).cmp(&rank(other)) {
            order if order.is_ne() || usize::from(one.length) <= HEAD_BYTES => order,
            _ => self.entry(one).key.cmp(self.entry(other).key),
        }
    }

    #[inline]
    fn entry(&self, write: &Write) -> Entry<'_> {
        Entry::read(&self.chunks[write.chunk as usize].entries[write.offset.into()..])
    }

    #[inline]
    fn row(&self, write: &Write) -> (&[u8], Option<&[u8]>) {
        let entry = self.entry(write);
        match entry.value {
            Value::Row(row) => (entry.key, Some(row)),
            Value::Apart => (entry.key, Some(&self.chunks[write.chunk as usize].long_row)),
            Value::Deleted => (entry.key, None),
        }
    }
}
