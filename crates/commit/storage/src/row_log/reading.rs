//! Reads the entries for one page of the row log. That needs nothing but the rows, so any thread can do it.

use crate::engine::{Delay, Effort, Error, Result, Snapshot, Walk};
use crate::record::Record;
use protocol::codec::Malformed;
use protocol::message::probe::LogPosition;
use protocol::message::row_log::{FOUND, LogPage, ReadLog, Tables};
use protocol::{Change, ChangesBuilder, Epoch, Key, KeyRange, Operation, limits};
use std::ops::ControlFlow::{Break, Continue};

pub struct PageReader {
    /// As it would be if there were no entries.
    pub(super) page: LogPage,
    pub entries: KeyRange,
    pub(super) question: ReadLog,
    pub(super) most_bytes: usize,
}

impl PageReader {
    /// Whether the log has none of the keys that were asked for.
    pub fn is_empty(&self) -> bool {
        self.page.keys.is_empty()
    }

    /// Looks at the entries up to `end` at most. `None` if that gets the asker no further.
    pub fn read(&self, rows: &impl Snapshot, end: &Key, effort: Effort) -> Result<Option<LogPage>> {
        let (mut page, ReadLog { tables, from, wants_old_rows, .. }) = (self.page.clone(), &self.question);
        if page.keys.is_empty() {
            return Ok(Some(page));
        }
        let (mut seen_bytes, mut rest, mut outcome) = (0, None, Ok(Continue(())));
        let mut visit = |name: &[u8], entry: &[u8]| {
            if entry.len() > limits::BYTES_PER_TURN && effort != Effort::Any {
                return Err(Error::Slow(Delay::LongRow));
            }
            let (epoch, last) = name[Record::RowLog.key(&[]).len()..].split_first_chunk().ok_or(Malformed)?;
            let epoch = Epoch(u64::from_be_bytes(*epoch));
            let is_wanted = |key: &[u8]| {
                (epoch, key) >= (from.epoch, &from.key[..])
                    && page.keys.around(key).is_some()
                    && tables.include(key)
            };
            let (mut wanted, mut changes) = (ChangesBuilder::default(), Change::read_all(entry).peekable());
            while let Some(change) = changes.next().transpose()? {
                let is_needed = *wants_old_rows
                    || change.attempt != FOUND
                    || matches!(changes.peek(), Some(Ok(Change { operation: Operation::Add(_), .. })));
                if is_needed && is_wanted(change.key) {
                    wanted.push(change);
                }
            }
            if wanted.offset() > 0 {
                page.changes.push((epoch, wanted.finish()));
            }
            seen_bytes += entry.len();
            rest = Some(LogPosition { epoch, key: Key::from(last).successor() });
            Ok(if seen_bytes < self.most_bytes { Continue(()) } else { Break(()) })
        };
        let keys = KeyRange { start: self.entries.start.clone(), end: end.clone() };
        // Only a peer that wants to delete its own log asks for no table.
        let checks_files = matches!(tables, Tables::Only(tables) if tables.is_empty());
        rows.scan(&keys, Walk { effort, checks_files, ..Walk::BULK }, |name, entry| {
            outcome = visit(name, entry);
            *outcome.as_ref().unwrap_or(&Break(()))
        })?;
        if outcome?.is_continue() && *end == self.entries.end {
            return Ok(Some(page));
        }
        Ok(rest.map(|rest| LogPage { rest, ..page }))
    }
}
