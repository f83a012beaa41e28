//! Remembers on disk which keys each epoch changed, for far longer than journals keep the changes.
//!
//! Invariant: the log names every change to a key in the epochs for which [`ChangeLog::covered`] has that key.
//! An epoch's entries are committed with its rows, so this holds after a crash too.
//!
//! The log tells what may differ between then and now, to a peer that was away and to the saving of a snapshot. And it
//! tells a statement that has waited which rows were deleted or moved meanwhile. It has no rows, so it costs one small
//! sequential write for each epoch.
//!
//! An entry is a list of keys. One whose row has departed is followed by [`DEPARTED`] and by the row's new key, which
//! is empty for a deletion.

use crate::engine::{Engine, Result, Snapshot};
use crate::index::{Caching, Index, Stamp};
use crate::record::Record;
use protocol::codec::{Malformed, put_bytes, take_bytes};
use protocol::message::probe::LogPosition;
use protocol::{Change, Changes, Epoch, Key, KeyRange, KeySet, Operation, timing};
use serde::{Deserialize, Serialize};
use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

/// A large epoch is divided into entries of about this size, so that a reader can begin in the middle of it.
const ENTRY_BYTES: usize = crate::LOG_ENTRY_BYTES;
/// Each trimming is a range deletion, which the engine does not want many of. So the log is trimmed
/// in steps of this fraction of its length.
const TRIMMING_STEPS: u32 = 16;
/// How often, at least, the log's size is looked at.
const TRIMMING_POLL: Duration = timing::IDLE_TIMEOUT;

/// No key is empty, so none begins with this length.
const DEPARTED: u8 = 0;

/// What an epoch did at a key.
#[derive(Clone, Copy)]
pub enum Logged<'a> {
    Written,
    /// The row that was there went to this key, or else was deleted.
    Departed(Option<&'a [u8]>),
}

/// What the entries cover.
#[derive(Default, Serialize, Deserialize)]
pub struct ChangeLog {
    /// The epochs up to here have been trimmed, or were never seen.
    start: Epoch,
    /// The assigned keys, each part with the epoch after which the node has followed its stream without a break.
    followed: Vec<(KeySet, Epoch)>,
    #[serde(skip)]
    next_trimming: Epoch,
}

impl ChangeLog {
    pub fn load(rows: &impl Snapshot) -> Result<ChangeLog> {
        Ok(Record::LogCoverage.read(&[], rows)?.unwrap_or_default())
    }

    pub fn start(&self) -> Epoch {
        self.start
    }

    /// The keys whose changes are all in the log from `epoch` on.
    pub fn covered(&self, epoch: Epoch) -> KeySet {
        let parts = self.followed.iter().filter(|(_, since)| self.start.max(*since) < epoch);
        parts.flat_map(|(keys, _)| keys.ranges()).cloned().collect()
    }

    /// From the epoch after `applied` on, the node follows the `assigned` keys and no others.
    pub fn follow(&mut self, assigned: &KeySet, applied: Epoch, index: &mut Index<impl Snapshot>) {
        let mut new = assigned.clone();
        for (keys, _) in &mut self.followed {
            *keys = keys.intersection(assigned);
            new = new.without(keys);
        }
        self.followed.push((new, applied));
        self.followed.retain(|(keys, _)| !keys.is_empty());
        Record::LogCoverage.write(&[], self, index);
    }

    pub fn append(&self, epoch: Epoch, changes: &Changes, index: &mut Index<impl Snapshot>) {
        assert!(self.start < epoch, "{epoch} is logged after trimming through {}", self.start);
        let is_logged = |change: &Change| change.operation.is_stored() || change.moves_row_to().is_some();
        let mut entry = Vec::with_capacity(changes.as_bytes().len().min(ENTRY_BYTES));
        let mut changes = changes.iter().filter(is_logged).peekable();
        while let Some(&Change { key, .. }) = changes.peek() {
            put_bytes(&mut entry, key);
            let mut has_departed = false;
            while let Some(change) = changes.next_if(|change| change.key == key) {
                let to = change.moves_row_to();
                if !has_departed && (to.is_some() || change.operation == Operation::Delete) {
                    has_departed = true;
                    entry.push(DEPARTED);
                    put_bytes(&mut entry, to.unwrap_or_default());
                }
            }
            if entry.len() >= ENTRY_BYTES || changes.peek().is_none() {
                index.write(
                    Stamp::of(epoch),
                    &entry_key(epoch, key),
                    Some(entry[..].into()),
                    Caching::Bypass,
                );
                entry.clear();
            }
        }
    }

    pub fn forget_through(&mut self, epoch: Epoch, index: &mut Index<impl Snapshot>) {
        self.start = self.start.max(epoch);
        index.delete_range(&KeyRange { start: Record::Log.key(&[]), end: end_of(self.start) });
        Record::LogCoverage.write(&[], self, index);
    }

    /// Keeps the log to about `retention` and `most_bytes`. It takes effect with the next commit.
    pub fn trim(
        &mut self,
        applied: Epoch,
        retention: Duration,
        most_bytes: u64,
        engine: &impl Engine,
        index: &mut Index<impl Snapshot>,
    ) {
        if applied <= self.next_trimming {
            return;
        }
        let length = applied.since(self.start).min(retention);
        let step = length / TRIMMING_STEPS;
        self.next_trimming = applied.after(step.min(TRIMMING_POLL));
        if self.size_bytes(engine) > most_bytes {
            self.forget_through(applied.before(length - 2 * step), index);
        } else if applied.since(self.start) > retention + step {
            self.forget_through(applied.before(retention), index);
        }
    }

    pub fn size_bytes(&self, engine: &impl Engine) -> u64 {
        engine.size_bytes(&KeyRange { start: end_of(self.start), ..Record::Log.all() })
    }
}

/// An entry is filed under the last key that it names, so a search for any position finds the entry that has it.
fn entry_key(epoch: Epoch, last: &[u8]) -> Key {
    let mut key = Record::Log.key(&epoch.0.to_be_bytes());
    key.extend(last);
    key
}

fn end_of(epoch: Epoch) -> Key {
    entry_key(epoch, &[]).prefix_end()
}

/// Shows `visit` each change from `from` to the end of epoch `through`, in order, until it breaks off.
pub fn walk(
    rows: &impl Snapshot,
    from: &LogPosition,
    through: Epoch,
    mut visit: impl FnMut(Epoch, &[u8]) -> ControlFlow<()>,
) -> Result<()> {
    walk_in_detail(rows, from, through, |epoch, key, _| visit(epoch, key))
}

/// As [`walk`], and also shows what was done.
pub fn walk_in_detail(
    rows: &impl Snapshot,
    from: &LogPosition,
    through: Epoch,
    mut visit: impl FnMut(Epoch, &[u8], Logged) -> ControlFlow<()>,
) -> Result<()> {
    if from.epoch > through {
        return Ok(());
    }
    let epoch_offset = Record::Log.key(&[]).len();
    let visit_entry = |name: &[u8], mut entry: &[u8]| {
        let epoch = Epoch(u64::from_be_bytes(*name[epoch_offset..].first_chunk().ok_or(Malformed)?));
        while !entry.is_empty() {
            let key = take_bytes(&mut entry)?;
            let mut logged = Logged::Written;
            if let Some(rest) = entry.strip_prefix(&[DEPARTED]) {
                entry = rest;
                logged = Logged::Departed(Some(take_bytes(&mut entry)?).filter(|to| !to.is_empty()));
            }
            if (epoch, key) >= (from.epoch, &from.key[..]) && visit(epoch, key, logged).is_break() {
                return Ok(Break(()));
            }
        }
        Ok::<_, Malformed>(Continue(()))
    };
    let entries = KeyRange { start: entry_key(from.epoch, &from.key), end: end_of(through) };
    rows.scan_and_decode(&entries, visit_entry)
}
