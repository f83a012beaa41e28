//! The write log: every write that has yet to reach the engine, in memory and in the order of arrival.
//!
//! Each entry links to the version before it, which is how a reader gets from a key's newest version to its own. A closed chunk
//! never changes, so the thread that flushes it shares nothing else with the node.

use super::entry::{Entry, Link, Stamp, Value};
use bytes::Bytes;
use std::collections::VecDeque;

/// A link is a chunk's number, followed by this many bits for the offset in it.
const OFFSET_BITS: u32 = 16;
const CHUNK_BYTES: usize = 1 << OFFSET_BITS;

#[derive(Clone, Default)]
pub struct Chunk {
    pub entries: Bytes,
    /// A long row is not copied. Its entry says [`Value::Apart`], and has the chunk to itself.
    pub long_row: Bytes,
    newest: Stamp,
}

pub struct WriteLog {
    /// The flushed ones are empty, and go once they are first.
    closed: VecDeque<Chunk>,
    /// The number of the first of those.
    first: u64,
    open: Vec<u8>,
    newest_in_open: Stamp,
    /// The chunks of the last flush, to be filled again. The allocator would give them back to the system before the next
    /// are needed, and in a virtual machine a fresh page costs as much as the rows that fill it.
    spare: Vec<Vec<u8>>,
}

impl WriteLog {
    pub fn new() -> WriteLog {
        let (closed, open, newest_in_open, spare) = Default::default();
        WriteLog { closed, first: 1, open, newest_in_open, spare }
    }

    #[inline]
    pub fn append(&mut self, entry: Entry) -> Link {
        if self.open.len() + entry.size_bytes() > CHUNK_BYTES {
            self.close(Bytes::new());
            self.open = self.spare.pop().unwrap_or_default();
            self.open.reserve_exact(CHUNK_BYTES.max(entry.size_bytes()));
        }
        let link = Link((self.first + self.closed.len() as u64) << OFFSET_BITS | self.open.len() as u64);
        entry.append_to(&mut self.open);
        self.newest_in_open = self.newest_in_open.max(entry.stamp);
        link
    }

    pub fn append_long(&mut self, entry: Entry, row: Bytes) -> Link {
        self.close(Bytes::new());
        let link = self.append(Entry { value: Value::Apart, ..entry });
        self.close(row);
        link
    }

    fn close(&mut self, long_row: Bytes) {
        if self.open.len() < self.open.capacity() / 8 * 7 {
            self.open.shrink_to_fit();
        }
        if !self.open.is_empty() {
            let (entries, newest) =
                (std::mem::take(&mut self.open), std::mem::take(&mut self.newest_in_open));
            self.closed.push_back(Chunk { entries: entries.into(), long_row, newest });
        }
    }

    /// The entry at `link` and its row, if that is long. `None` if it has been released.
    pub fn get(&self, link: Link) -> Option<(Entry<'_>, Option<&Bytes>)> {
        let chunk = self.closed.get((link.0 >> OFFSET_BITS).checked_sub(self.first)? as usize);
        let entries = chunk.map_or(&self.open[..], |chunk| &chunk.entries);
        let read = || Entry::read(&entries[link.0 as usize % CHUNK_BYTES..]);
        (!entries.is_empty()).then(|| (read(), chunk.map(|chunk| &chunk.long_row)))
    }

    /// All that it has, for another thread to read.
    pub fn share(&mut self) -> Vec<Chunk> {
        self.close(Bytes::new());
        self.closed.iter().cloned().collect()
    }

    /// Frees the chunks that have nothing later than `flushed`, but for up to `spare_bytes` of them.
    pub fn release(&mut self, flushed: Stamp, spare_bytes: usize) {
        let released = self.closed.iter_mut().filter(|it| it.newest <= flushed).map(std::mem::take);
        self.spare.clear();
        for entries in released.filter_map(|chunk| chunk.entries.try_into_mut().ok()) {
            let mut room = Vec::from(entries);
            if room.capacity() == CHUNK_BYTES && self.spare.len() < spare_bytes / CHUNK_BYTES {
                room.clear();
                self.spare.push(room);
            }
        }
        while self.closed.pop_front_if(|chunk| chunk.entries.is_empty()).is_some() {
            self.first += 1;
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.closed.iter().map(|it| it.entries.len() + it.long_row.len()).sum::<usize>() + self.open.len()
    }
}
