//! The sound entries that lie beyond a log's damage.
//!
//! Invariant: a remnant is only ever appended to a log that ends at the position which it followed in its leader's log.
//! Two logs that agree on a position agree on all before it, so the result is a log that this leader really had.

use super::record::{Record, Salt};
use crate::group::recency;
use crate::{Disk, FileId};
use protocol::Position;
use protocol::message::replication::LogEntry;
use std::collections::BTreeMap;

/// Each is filed under the position that it follows.
#[derive(Default)]
pub struct Remnants {
    places: BTreeMap<Position, Place>,
    /// The most recent of them.
    pub end: Position,
}

struct Place {
    file: FileId,
    salt: Salt,
    offset: usize,
    length: usize,
}

/// Where the last sound record of a file ends, and the last entry up to there, unless damage has come since.
#[derive(Clone, Copy, Default)]
pub struct Trail {
    pub offset: usize,
    pub entry: Option<Position>,
}

impl Remnants {
    /// Notes the entries of a file that are more recent than `last`. The `trail` is that of its header.
    pub fn search(
        &mut self,
        file: FileId,
        salt: Salt,
        bytes: &[u8],
        mut trail: Trail,
        last: Position,
    ) -> Trail {
        loop {
            while let Ok(Some((record, length))) = salt.unframe(&bytes[trail.offset..]) {
                if let Record::Entry { index, entry, .. } = record {
                    let position = Position { index, term: entry.term };
                    // A term has one leader, so the entry before it in the same term is its predecessor too.
                    let in_its_term = Position { index: index - 1, ..position };
                    let before = trail.entry.replace(position).filter(|it| it.index == in_its_term.index);
                    if recency(position) > recency(last) {
                        let place = Place { file, salt, offset: trail.offset, length };
                        self.places.insert(before.unwrap_or(in_its_term), place);
                        self.end = std::cmp::max_by_key(self.end, position, |it| recency(*it));
                    }
                }
                trail.offset += length;
            }
            let Some(gap) = salt.find_sound(&bytes[trail.offset..]) else { return trail };
            trail = Trail { offset: trail.offset + gap, entry: None };
        }
    }

    /// Removes and returns the entries that continue a log which ends at `last`, until they pass `limit_bytes`.
    pub fn take_after(&mut self, mut last: Position, limit_bytes: u64, disk: &dyn Disk) -> Vec<LogEntry> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while bytes < limit_bytes
            && let Some(place) = self.places.remove(&last)
            && let Some(entry) = place.read(disk)
        {
            last = Position { index: last.index + 1, term: entry.term };
            bytes += place.length as u64;
            entries.push(entry);
        }
        entries
    }
}

impl Place {
    /// `None` if a trim has since freed the file.
    fn read(&self, disk: &dyn Disk) -> Option<LogEntry> {
        let bytes = disk.read(self.file, self.offset as u64, self.length).ok()?;
        let Ok(Some((Record::Entry { entry, .. }, _))) = self.salt.unframe(&bytes) else { return None };
        Some(entry)
    }
}
