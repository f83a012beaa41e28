//! Keeps the committed stream on disk while the topology has a slot, for logical replication and continuous backup.
//!
//! Invariant: for the keys and epochs of each [`Span`], but for those of a [`Hole`], the log has every change, and the
//! row that it found. An epoch's entries are committed with its rows or before them, so this holds after a crash too.
//!
//! A node owes the slots the whole past of the keys that it logs. What lies before their arrival is a hole, until the
//! [copier](crate::log_copier) has filled it.
//!
//! Nothing waits for a reader. The log is trimmed to the oldest slot, and beyond it if it outgrows its bounds.
//! With no slot, nothing is read or written.

mod holes;
mod reading;
mod repair;
mod trimming;

pub use holes::Hole;
pub use reading::PageReader;
pub use trimming::Trimmer;

use crate::engine::{Effort, Engine, Error, Result, Snapshot};
use crate::fold::runs;
use crate::index::Index;
use crate::record::Record;
use bytes::Bytes;
use protocol::message::probe::LogPosition;
use protocol::message::row_log::{FOUND, LogPage, ReadLog};
use protocol::{Change, Changes, ChangesBuilder, Epoch, Key, KeyRange, KeySet, Operation, TableId};
use serde::{Deserialize, Serialize};

/// A large epoch is divided into entries of about this size, so that a page can end in the middle of it.
const ENTRY_BYTES: usize = crate::LOG_ENTRY_BYTES;

/// Some keys, and the epochs for which the node logged their changes or has to fetch them.
#[derive(Serialize, Deserialize)]
struct Span {
    keys: KeySet,
    after: Epoch,
    /// `None` while it goes on. A span outlasts its range's stay on this node.
    through: Option<Epoch>,
}

/// What the entries cover.
#[derive(Default, Serialize, Deserialize)]
pub struct RowLog {
    /// The position of the oldest slot, if there is any.
    wanted_after: Option<Epoch>,
    /// The epochs up to here have been trimmed.
    start: Epoch,
    spans: Vec<Span>,
    holes: Vec<Hole>,
    /// The keys of the spans that go on.
    logged: KeySet,
    /// How far it has been trimmed past a slot.
    pub overrun_through: Epoch,
}

impl RowLog {
    pub fn load(rows: &impl Snapshot) -> Result<RowLog> {
        Ok(Record::RowLogCoverage.read(&[], rows)?.unwrap_or_default())
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted_after.is_some()
    }

    pub fn logged(&self) -> &KeySet {
        &self.logged
    }

    /// Notes the position of the oldest slot. With none, the whole log goes.
    pub fn want_after(
        &mut self,
        oldest_slot: Option<Epoch>,
        applied: Epoch,
        index: &mut Index<impl Snapshot>,
    ) {
        let was_wanted = std::mem::replace(&mut self.wanted_after, oldest_slot).is_some();
        match (was_wanted, oldest_slot) {
            (false, None) => return,
            (false, Some(oldest_slot)) => {
                tracing::info!(%applied, "starting the row log, because there is a slot");
                self.start = applied.min(oldest_slot);
            }
            (true, None) => {
                tracing::info!(%applied, "deleting the row log, because the last slot is gone");
                *self = RowLog::default();
                index.delete_range(&Record::RowLog.all());
            }
            (true, Some(_)) => {}
        }
        Record::RowLogCoverage.write(&[], self, index);
    }

    /// From the epoch after `applied` on, it logs `keys` and no others.
    pub fn follow(&mut self, keys: KeySet, applied: Epoch, index: &mut Index<impl Snapshot>) {
        if keys == self.logged {
            return;
        }
        let (new, after) = (keys.without(&self.logged), self.owed_after().min(applied));
        let mut holes = vec![Hole::new(new.clone(), after, applied)];
        for Span { keys, after, through } in &self.spans {
            through.inspect(|through| {
                _ = holes::cut_out(&mut holes, &Hole::new(keys.clone(), *after, *through))
            });
        }
        self.holes.extend(holes.into_iter().filter(|hole| !hole.is_empty()));
        let mut changed = vec![Span { keys: new, after, through: None }];
        for span in self.spans.iter_mut().filter(|span| span.through.is_none()) {
            assert!(span.after <= applied, "a span after {} would end at {applied}", span.after);
            changed.push(Span { keys: span.keys.without(&keys), after: span.after, through: Some(applied) });
            span.keys = span.keys.intersection(&keys);
        }
        self.spans.append(&mut changed);
        self.spans.retain(|span| !span.keys.is_empty() && span.through != Some(span.after));
        self.logged = keys;
        Record::RowLogCoverage.write(&[], self, index);
    }

    /// Whether this change belongs in the log.
    pub fn takes(&self, change: &Change) -> bool {
        let writes = !matches!(change.operation, Operation::Touch | Operation::SharedTouch | Operation::Mark);
        let is_of_sql =
            change.key.get(1..Key::PREFIX_LENGTH) >= Some(&TableId::FIRST_FOR_SQL.0.to_be_bytes());
        writes
            && change.moves_row_to().is_none()
            && (is_of_sql
                || matches!(change.operation, Operation::Note(_))
                || KeyRange::emptied_by(change.key).is_some())
            && self.logged.around(change.key).is_some()
    }

    /// Logs changes of the next epoch, with the rows that they find, until it has written about `most_bytes`. It stops short of a key
    /// that alone would take more. Returns the offset of the first change that is left.
    pub fn append(
        &self,
        epoch: Epoch,
        changes: &Changes,
        most_bytes: usize,
        index: &mut Index<impl Snapshot>,
    ) -> Result<usize> {
        assert!(self.start < epoch, "{epoch} is logged after trimming through {}", self.start);
        let (mut entry, mut last, mut written_bytes, mut end) = (ChangesBuilder::default(), &[][..], 0, 0);
        for (offsets, key, _) in runs(changes, |key| key) {
            let of_key = changes.between(offsets.clone());
            if of_key.iter().any(|change| self.takes(&change)) {
                let found = match index.newest().get_with(key, Effort::Disk) {
                    Err(Error::Slow(_)) => break,
                    found => found?,
                };
                if written_bytes.max(offsets.len() + found.as_ref().map_or(0, Bytes::len)) > most_bytes {
                    break;
                }
                push_key(
                    &mut entry,
                    key,
                    found.as_deref(),
                    of_key.iter().filter(|change| self.takes(change)),
                );
                last = key;
            }
            if entry.offset() >= ENTRY_BYTES {
                written_bytes += entry.offset();
                index.put_uncached(&entry_key(epoch, last), into_vec(std::mem::take(&mut entry)));
            }
            end = offsets.end;
        }
        if entry.offset() > 0 {
            index.put_uncached(&entry_key(epoch, last), into_vec(entry));
        }
        Ok(end)
    }

    /// For the `changes` of one key at which [`Self::append`] has stopped short. Returns what makes their entry and its
    /// name, on any thread, given the row that they find.
    pub fn long_entry(
        &self,
        epoch: Epoch,
        changes: Changes,
    ) -> impl FnOnce(Option<Bytes>) -> (Key, Vec<u8>) + use<> {
        let are_taken = Vec::from_iter(changes.iter().map(|change| self.takes(&change)));
        move |found| {
            let (key, found_bytes) = (changes.key_at(0), found.as_ref().map_or(0, Bytes::len));
            let mut entry =
                ChangesBuilder::with_capacity(ENTRY_BYTES + found_bytes + changes.as_bytes().len());
            let taken =
                changes.iter().zip(are_taken).filter_map(|(change, is_taken)| is_taken.then_some(change));
            push_key(&mut entry, key, found.as_deref(), taken);
            (entry_key(epoch, key), into_vec(entry))
        }
    }

    /// Deletes what was written ahead of an epoch that a crash kept from being applied.
    pub fn forget_after(&self, applied: Epoch, index: &mut Index<impl Snapshot>) {
        if self.is_wanted() {
            index.delete_range(&KeyRange { start: end_of(applied), ..Record::RowLog.all() });
        }
    }

    pub fn size_bytes(&self, engine: &impl Engine) -> u64 {
        engine.size_bytes(&KeyRange { start: end_of(self.start), ..Record::RowLog.all() })
    }

    /// The first epoch, from `epoch` on, after which the log of any of `keys` may begin or go on.
    fn next_beginning(&self, keys: &KeySet, epoch: Epoch) -> Option<Epoch> {
        let spans = self.spans.iter().map(|span| (&span.keys, span.after.max(self.start)));
        let all = spans.chain(self.holes.iter().map(|hole| (&hole.keys, hole.through)));
        all.filter(|(own, after)| *after >= epoch && !own.intersection(keys).is_empty()).map(|it| it.1).min()
    }

    /// Prepares to answer `question` up to the end of epoch `through`, which must be applied. The page ends once
    /// `most_bytes` have been looked at.
    pub fn reader(&self, question: &ReadLog, mut through: Epoch, most_bytes: usize) -> PageReader {
        let ReadLog { keys: asked, from, .. } = question;
        let mut keys = KeySet::default();
        for span in self.spans.iter().filter(|span| self.start.max(span.after) < from.epoch) {
            let (covered, end) = (span.keys.intersection(asked), span.through.unwrap_or(through));
            if from.epoch <= end && !covered.is_empty() {
                (keys, through) = (keys.union(&covered), through.min(end));
            }
        }
        let open = || self.holes.iter().filter(|hole| hole.is_open_at(from.epoch));
        keys = open().fold(keys, |keys, hole| keys.without(&hole.keys));
        let ahead =
            self.holes.iter().filter(|it| from.epoch <= it.after && !it.keys.intersection(&keys).is_empty());
        through = ahead.map(|hole| hole.after).fold(through, Epoch::min);
        let lost: KeySet =
            open().filter(|hole| hole.is_lost).flat_map(|hole| hole.keys.ranges()).cloned().collect();
        let page = LogPage {
            is_overrun: from.epoch <= self.overrun_through,
            keys,
            awaited: self.awaited_keys(Some(from.epoch)).intersection(asked),
            lost: if from.epoch <= self.start { &self.logged } else { &lost }.intersection(asked),
            lacks_through: self.next_beginning(asked, from.epoch),
            changes: Vec::new(),
            rest: LogPosition::start_of(through.next()),
        };
        let entries = KeyRange { start: entry_key(from.epoch, &from.key), end: end_of(through) };
        PageReader { page, entries, question: question.clone(), most_bytes }
    }
}

fn push_key<'a>(
    entry: &mut ChangesBuilder,
    key: &[u8],
    found: Option<&[u8]>,
    changes: impl Iterator<Item = Change<'a>>,
) {
    found
        .into_iter()
        .for_each(|row| entry.push(Change { key, attempt: FOUND, operation: Operation::Put(row) }));
    changes.for_each(|change| entry.push(change));
}

/// Without a copy, because nothing else has the bytes once the changes have been dropped.
fn into_vec(entry: ChangesBuilder) -> Vec<u8> {
    let bytes = entry.finish().as_bytes().clone();
    bytes.into()
}

/// An entry is filed under its last key, so a search for any position finds the entry that has it.
fn entry_key(epoch: Epoch, last: &[u8]) -> Key {
    let mut key = Record::RowLog.key(&epoch.0.to_be_bytes());
    key.extend(last);
    key
}

fn end_of(epoch: Epoch) -> Key {
    entry_key(epoch, &[]).prefix_end()
}
