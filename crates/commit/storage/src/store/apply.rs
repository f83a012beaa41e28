//! Applies an epoch, in as many turns as it takes.
//!
//! Invariant: all its rows have its stamp. So no reader of an earlier epoch sees them, and no flush takes any before it has ended.

use super::Store;
use crate::engine::{Effort, Engine, Error, Result, Snapshot};
use crate::fold::{Operations, Outcome, by_key, emptied, fold};
use crate::index::{Caching, Stamp};
use protocol::{Changes, Epoch, KeyRange, Operation};
use smallvec::{SmallVec, smallvec};

/// An epoch that has been taken from the stream.
pub struct PendingEpoch {
    pub epoch: Epoch,
    pub changes: Changes,
    /// What has yet to go to the row log, then to the change log, and then to the rows.
    to_row_log: Changes,
    to_change_log: Changes,
    /// The last part first. What has been written [ahead](super::ahead) is left out.
    pub(super) to_write: SmallVec<[Changes; 1]>,
}

impl PendingEpoch {
    pub fn new(epoch: Epoch, changes: Changes) -> PendingEpoch {
        let [to_row_log, to_change_log, to_write] = [&changes; 3].map(Changes::clone);
        PendingEpoch { epoch, changes, to_row_log, to_change_log, to_write: smallvec![to_write] }
    }
}

impl<E: Engine> Store<E> {
    /// Whether an epoch has been begun and not ended. What is held must not change meanwhile.
    pub fn is_amid_epoch(&self) -> bool {
        self.is_amid_epoch
    }

    /// Goes through about `bytes` more of the next epoch. Returns whether that was the last of it.
    pub fn apply(&mut self, pending: &mut PendingEpoch, bytes: usize) -> Result<bool> {
        let epoch = pending.epoch;
        assert!(self.applied < epoch, "{epoch} came after {}", self.applied);
        self.is_amid_epoch = true;
        if self.row_log.is_wanted() && !pending.to_row_log.is_empty() {
            let logged = self.log_rows(epoch, &take_front(&mut pending.to_row_log.clone(), bytes))?;
            pending.to_row_log = pending.to_row_log.between(logged..pending.to_row_log.as_bytes().len());
            if !pending.to_row_log.is_empty() {
                return Ok(false);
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
            self.write_rows(epoch, &front)?;
        }
        if !pending.to_write.is_empty() || !pending.to_change_log.is_empty() {
            return Ok(false);
        }
        self.index.enter(epoch);
        let mut slice = pending.changes.slicer();
        for replica in &mut self.replicas {
            if replica.absorb(epoch, &slice(&replica.keys)) {
                replica.save(&mut self.index);
            }
        }
        (self.applied, self.is_amid_epoch) = (epoch, false);
        self.commit(epoch);
        Ok(true)
    }

    pub(super) fn write_rows(&mut self, epoch: Epoch, changes: &Changes) -> Result<()> {
        let (stamp, caches_loads) = (Stamp::of(epoch), self.index.has_room_for_loads());
        let mut upcoming = changes.iter().filter(|it| it.operation.is_stored()).map(|change| change.key);
        let mut warmed = None;
        for (key, operations) in by_key(changes) {
            // A load's keys are neighbours, or else in blocks that it has just made.
            if warmed < Some(key) && !matches!(operations[0], Operation::Load(_)) {
                warmed =
                    self.index.warm(upcoming.by_ref().skip_while(|next| *next < key).map(|key| (key, 1)));
            }
            if let Some(table) = emptied(key, &operations) {
                let stored = self.held.union(self.gaps.keys()).within(Some(table));
                stored.ranges().iter().try_for_each(|keys| self.empty(keys, stamp))?;
            }
            let bypasses = matches!(operations[..], [Operation::Load(_)]) && !caches_loads;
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
            Ok(Outcome::Row(row)) => {
                self.empty_ranges.write(key, &row);
                Some(row)
            }
            // A delta that does not fit shows that the row changed in a gap, so a peer's will take its place.
            Err(Error::Misfit(_)) if !is_held => return Ok(()),
            Err(error) => return Err(error),
        };
        self.index.write(stamp, key, row, caching);
        self.rows_written += 1;
        Ok(())
    }

    /// Deletes the rows that `keys` had before `stamp`, in a time that does not depend on how many there are.
    pub(super) fn empty(&mut self, keys: &KeyRange, stamp: Stamp) -> Result<()> {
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

/// Takes off at least `bytes`, and never parts the changes of one key.
fn take_front(changes: &mut Changes, bytes: usize) -> Changes {
    let (all, mut previous) = (std::mem::take(changes), None);
    let length = all.as_bytes().len();
    if length <= bytes {
        return all;
    }
    let first_left = all.with_offsets().find(|(offset, change)| {
        previous.replace(change.key).is_some_and(|previous| previous != change.key) && *offset >= bytes
    });
    let end = first_left.map_or(length, |(offset, _)| offset);
    *changes = all.between(end..length);
    all.between(0..end)
}
