//! Applies an epoch, in as many turns as it takes.
//!
//! Invariant: all its rows have its stamp. So no reader of an earlier epoch sees them, and no flush takes any before it has ended.

use super::Store;
use super::job::{Job, Made};
use crate::engine::{Effort, Engine, Error, Result, Snapshot};
use crate::fold::{Operations, Outcome, by_key, emptied, fold, runs};
use crate::index::{Caching, Stamp};
use protocol::{Attachment, Changes, Epoch, Key, KeyRange, Operation, limits};
use smallvec::{SmallVec, smallvec};
use std::borrow::Cow;

/// Another thread puts together the changes of a key that take more than this.
const HUGE_BYTES: usize = limits::BYTES_PER_TURN;

#[derive(PartialEq)]
pub enum Progress {
    Working,
    /// For another thread.
    Waiting,
    Applied,
}

/// An epoch that has been taken from the stream.
pub struct PendingEpoch {
    pub epoch: Epoch,
    pub changes: Changes,
    /// If this is not zero, the changes are only an outline, which can be foreseen but not applied.
    pub omitted_bytes: u64,
    /// Those that have yet to be [begun](super::attach).
    pub attachments: Vec<Attachment>,
    /// What has yet to go to the row log, then to the change log, and then to the rows.
    to_row_log: Changes,
    to_change_log: Changes,
    /// The last part first. What has been written [ahead](super::ahead) is left out.
    pub(super) to_write: SmallVec<[Changes; 1]>,
}

impl PendingEpoch {
    pub fn new(epoch: Epoch, changes: Changes) -> PendingEpoch {
        let [to_row_log, to_change_log, to_write] = [&changes; 3].map(Changes::clone);
        let omitted_bytes = changes.omitted_bytes();
        PendingEpoch {
            epoch,
            attachments: Attachment::all_in(&changes).collect(),
            changes,
            omitted_bytes,
            to_row_log,
            to_change_log,
            to_write: smallvec![to_write],
        }
    }

    /// Whether none of its rows has gone to the index.
    pub fn is_unwritten(&self) -> bool {
        self.to_write.iter().map(|part| part.as_bytes().len()).sum::<usize>() == self.changes.as_bytes().len()
    }

    /// Replaces an outline with the `whole` changes. The keys that have been written ahead stay left out.
    pub fn complete(&mut self, whole: Changes) {
        let keys_of = |part: &Changes| {
            let last = Key::from(part.iter().last().expect("no part is empty").key);
            KeyRange { start: part.key_at(0).into(), end: last.successor() }
        };
        let mut slice = whole.slicer();
        let mut to_write: SmallVec<_> =
            self.to_write.iter().rev().map(|part| slice(&keys_of(part))).collect();
        to_write.reverse();
        *self = PendingEpoch { to_write, ..PendingEpoch::new(self.epoch, whole.clone()) };
    }
}

impl<E: Engine> Store<E> {
    /// Whether an epoch has been begun and not ended. What is held must not change meanwhile.
    pub fn is_amid_epoch(&self) -> bool {
        self.is_amid_epoch
    }

    /// Goes through about `bytes` more of the next epoch.
    pub fn apply(&mut self, pending: &mut PendingEpoch, bytes: usize) -> Result<Progress> {
        let epoch = pending.epoch;
        assert!(self.applied < epoch, "{epoch} came after {}", self.applied);
        self.is_amid_epoch = true;
        if !self.finish_job(epoch)? {
            return Ok(Progress::Waiting);
        }
        if self.row_log.is_wanted() && !pending.to_row_log.is_empty() {
            let logged = self.log_rows(epoch, &take_front(&mut pending.to_row_log.clone(), bytes))?;
            pending.to_row_log = pending.to_row_log.between(logged..pending.to_row_log.as_bytes().len());
            if !pending.to_row_log.is_empty() || self.job.is_some() {
                return Ok(Progress::Working);
            }
        }
        self.log.append(epoch, &take_front(&mut pending.to_change_log, bytes), &mut self.index);
        let mut budget = bytes;
        while let Some(part) = pending.to_write.last_mut().filter(|_| budget > 0) {
            let front = take_front(part, budget);
            budget = budget.saturating_sub(front.as_bytes().len());
            if part.is_empty() {
                pending.to_write.pop();
            }
            match front.as_bytes().len() > HUGE_BYTES.min(4 * bytes) && by_key(&front).nth(1).is_none() {
                true => self.start_huge_row(epoch, front)?,
                false => self.write_rows(epoch, &front)?,
            }
        }
        if self.job.is_some() || !pending.to_write.is_empty() || !pending.to_change_log.is_empty() {
            return Ok(Progress::Working);
        }
        self.index.enter(epoch);
        self.settle_attached();
        let mut slice = pending.changes.slicer();
        for replica in &mut self.replicas {
            if replica.absorb(epoch, &slice(&replica.keys)) {
                replica.save(&mut self.index);
            }
        }
        (self.applied, self.is_amid_epoch) = (epoch, false);
        self.commit(epoch);
        Ok(Progress::Applied)
    }

    /// The `changes` are those of one key.
    fn start_huge_row(&mut self, epoch: Epoch, changes: Changes) -> Result<()> {
        let first = changes.iter().find(|change| change.operation.is_stored());
        let is_put = first.is_some_and(|it| matches!(it.operation, Operation::Put(_) | Operation::Load(_)));
        if !is_put || self.held.around(changes.key_at(0)).is_none() {
            return self.write_rows(epoch, &changes);
        }
        self.job = Some(Job::start(&self.engine, move || {
            let (key, operations) = by_key(&changes).next().expect("it has a change");
            Ok(match fold(key, operations, || Ok(None))? {
                Outcome::Row(row) => Made::Row(key.into(), Some(row.into_owned())),
                Outcome::Deleted => Made::Row(key.into(), None),
                Outcome::Unchanged => unreachable!("{:?} is put", Key::from(key)),
            })
        }));
        Ok(())
    }

    /// Writes what another thread has made for `epoch`. Returns false if it is still at work.
    fn finish_job(&mut self, epoch: Epoch) -> Result<bool> {
        let Some(job) = &self.job else { return Ok(true) };
        match job.poll()? {
            None => return Ok(false),
            Some(Made::Row(key, row)) => {
                self.set_row(&key, row.map(Cow::Owned), Stamp::of(epoch), Caching::Keep)
            }
            Some(Made::RowLogEntry(key, entry)) => self.index.put_uncached(&key, entry),
        }
        self.job = None;
        Ok(true)
    }

    pub(super) fn write_rows(&mut self, epoch: Epoch, changes: &Changes) -> Result<()> {
        let (stamp, caches_loads) = (Stamp::of(epoch), self.index.has_room_for_loads());
        let is_swamped = self.index.is_swamped();
        // Where a bucket has very many changes, they are as a rule neighbours, and one stands for all.
        let stride = if changes.as_bytes().len() > limits::FULL_BUFFER_BYTES { 8 } else { 1 };
        let stored = changes.iter().filter(|change| change.operation.is_stored());
        let (mut upcoming, mut warmed) =
            (stored.step_by(stride).map(|change| (change.key, 1)), Some(&[][..]));
        for (key, operations) in by_key(changes) {
            if warmed.is_some_and(|warmed| warmed < key) {
                warmed = self.index.warm(upcoming.by_ref());
            }
            if let Some(table) = emptied(key, &operations) {
                let stored = self.held.union(self.gaps.keys()).within(Some(table));
                stored.ranges().iter().try_for_each(|keys| self.empty(keys, stamp))?;
            }
            let bypasses = is_swamped || matches!(operations[..], [Operation::Load(_)]) && !caches_loads;
            self.write(key, operations, stamp, if bypasses { Caching::Bypass } else { Caching::Keep })?;
        }
        Ok(())
    }

    fn write(&mut self, key: &[u8], operations: Operations, stamp: Stamp, caching: Caching) -> Result<()> {
        let is_held = self.held.around(key).is_some();
        if !is_held && self.gaps.keys().around(key).is_none() {
            return Ok(());
        }
        let row = match fold(key, operations, || self.index.at(stamp).get(key)) {
            Ok(Outcome::Unchanged) => return Ok(()),
            Ok(Outcome::Deleted) => None,
            Ok(Outcome::Row(row)) => Some(row),
            // A delta that does not fit shows that the row changed in a gap, so a peer's will take its place.
            Err(Error::Misfit(_)) if !is_held => return Ok(()),
            Err(error) => return Err(error),
        };
        self.set_row(key, row, stamp, caching);
        Ok(())
    }

    fn set_row(&mut self, key: &[u8], row: Option<Cow<[u8]>>, stamp: Stamp, caching: Caching) {
        if let Some(row) = &row {
            self.empty_ranges.write(key, row);
        }
        self.index.write(stamp, key, row, caching);
        self.rows_written += 1;
    }

    /// Deletes the rows that `keys` had before `stamp`, in a time that does not depend on how many there are.
    pub(super) fn empty(&mut self, keys: &KeyRange, stamp: Stamp) -> Result<()> {
        // To look at the rows of so many large tables would keep the turn for seconds.
        if self.index.has_many_wipes() {
            self.index.wipe(stamp, keys);
            return Ok(());
        }
        let most = self.config.most_rows_deleted_singly;
        match self.index.at(stamp).first_keys_with(keys, most + 1, Effort::Disk) {
            Ok(rows) if rows.len() <= most => {
                rows.iter().for_each(|key| self.index.write(stamp, key, None, Caching::Keep));
            }
            Ok(_) | Err(Error::Slow(_)) => self.index.wipe(stamp, keys),
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// Takes off about `bytes`, and never parts the changes of one key. A key that has more than that is taken alone.
fn take_front(changes: &mut Changes, bytes: usize) -> Changes {
    let all = std::mem::take(changes);
    let length = all.as_bytes().len();
    if length <= bytes {
        return all;
    }
    let fitting = runs(&all, |key| key)
        .take_while(|(offsets, ..)| offsets.start == 0 || offsets.start.max(offsets.len()) < bytes);
    let end = fitting.last().map_or(length, |(offsets, ..)| offsets.end);
    *changes = all.between(end..length);
    all.between(0..end)
}
