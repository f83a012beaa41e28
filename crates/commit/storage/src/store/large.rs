//! Applies a large epoch over many turns, so that reads go on meanwhile.
//!
//! Invariant: its rows reach the engine in one commit, like any epoch's. So until that commit, nothing else may commit,
//! and nothing may be learned from the engine's newest rows, which the cache is already ahead of.

use super::Store;
use crate::engine::{Engine, Result};
use crate::record::Record;
use protocol::{Changes, Epoch};

pub struct LargeEpoch {
    pub epoch: Epoch,
    pub changes: Changes,
    /// What has yet to go to the row log, and then to the engine.
    to_log: Changes,
    to_stage: Changes,
    pub rows_written: u64,
}

pub enum Progress {
    Working,
    /// Another thread is making the commit.
    Committing,
    Applied,
}

impl<E: Engine> Store<E> {
    pub fn begin_large(&self, epoch: Epoch, changes: Changes) -> LargeEpoch {
        assert!(self.applied < epoch, "{epoch} came after {}", self.applied);
        let to_log = if self.row_log.is_wanted() { changes.clone() } else { Changes::default() };
        LargeEpoch { epoch, to_log, to_stage: changes.clone(), changes, rows_written: 0 }
    }

    /// Goes through about `bytes` more of it.
    pub fn continue_large(&mut self, large: &mut LargeEpoch, bytes: usize) -> Result<Progress> {
        let epoch = large.epoch;
        if !large.to_log.is_empty() {
            self.log_rows(epoch, &take_front(&mut large.to_log, bytes))?;
        } else if !large.to_stage.is_empty() {
            large.rows_written += self.stage_rows(epoch, &take_front(&mut large.to_stage, bytes))?;
            if large.to_stage.is_empty() {
                self.stage_bookkeeping(epoch, &large.changes);
                Record::Applied.write(&[], &epoch, &mut self.engine);
                self.engine.start_commit();
            }
        } else if self.engine.is_committing() {
            return Ok(Progress::Committing);
        } else {
            self.applied = epoch;
            return self.publish(epoch).map(|()| Progress::Applied);
        }
        Ok(Progress::Working)
    }
}

/// Takes off at least `bytes`, and never parts the changes of one key.
fn take_front(changes: &mut Changes, bytes: usize) -> Changes {
    let (all, mut previous) = (std::mem::take(changes), None);
    let length = all.as_bytes().len();
    let first_left = all.with_offsets().find(|(offset, change)| {
        previous.replace(change.key).is_some_and(|previous| previous != change.key) && *offset >= bytes
    });
    let end = first_left.map_or(length, |(offset, _)| offset);
    *changes = all.between(end..length);
    all.between(0..end)
}
