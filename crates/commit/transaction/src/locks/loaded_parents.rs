//! The parents of a load's rows, where keys are locked and `FOR UPDATE` takes a parent's existence key.
//!
//! A load holds those keys only as hints, since it is to outlast a checker, and it holds only so many. So each table of
//! parents has a second [guard](crate::state::schema), which `FOR UPDATE` requires. Nobody else does, so to touch it fails
//! only those who hold a row of that table.
//!
//! Invariant: when a load commits, it has held the existence key of each parent since before its check, or it touches the
//! guard of that parent's table. The checkers prove the former as they do for a [lock](super::lost).

use super::lost::gather;
use crate::state::State;
use crate::state::buffer::Read;
use crate::state::schema::{guard_key, guarded_table};
use crate::{Result, Transaction};
use protocol::message::check::{LockLeaseId, QueueMode};
use protocol::{Key, Seldom, TableId};
use std::collections::BTreeSet;

/// If a table has this bit in its own id, the two share a guard, which costs only needless conflicts.
const OF_PARENTS: u32 = 1 << 31;

/// What `FOR UPDATE` of a row in `storage` must [guard](Transaction::guard_schema), where keys are locked.
pub fn parents_guard(storage: TableId) -> TableId {
    TableId(storage.0 | OF_PARENTS)
}

pub(crate) fn is_parents_guard(key: &Key) -> bool {
    key.table() == Some(TableId::SCHEMA) && guarded_table(key).is_some_and(|it| it.0 & OF_PARENTS != 0)
}

/// A rollback to a savepoint takes nothing out of these.
#[derive(Default)]
pub(crate) struct LoadedParents {
    /// Their existence keys.
    keys: Seldom<BTreeSet<Key>>,
    /// The storage of further ones, which the transaction is not known to hold.
    unheld: Seldom<BTreeSet<TableId>>,
}

impl LoadedParents {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.unheld.is_empty()
    }

    /// Whether `read` is of the existence of one.
    pub(super) fn are_required_by(&self, read: &Read) -> bool {
        read.is_existence && self.keys.contains(read.target.start())
    }

    pub(super) fn note(&mut self, keys: &[Key], most: usize) {
        for key in keys {
            if self.keys.len() < most {
                self.keys.insert(key.clone());
            } else if !self.keys.contains(key) {
                self.unheld.extend(key.table());
            }
        }
    }
}

impl State {
    /// The hints that a commit relies on.
    pub(super) fn hints_on_loaded_parents(&self) -> impl Iterator<Item = (&Key, LockLeaseId)> {
        let hints = self.loaded_parents.keys.iter().filter(|key| !self.queue_entries.is_lock(key));
        hints.filter_map(|key| Some((key, self.queue_entries.lease_id_of(key)?)))
    }

    /// Must come before each attempt, since a hint is given up where it makes a cycle.
    pub(crate) fn touch_guards_of_unheld_parents(&mut self) {
        let State { loaded_parents: LoadedParents { keys, unheld }, queue_entries, writes, .. } = self;
        let is_unheld = |key: &&Key| !queue_entries.holds(key, QueueMode::Share);
        unheld.extend(keys.iter().filter(is_unheld).filter_map(Key::table));
        keys.retain(|key| key.table().is_some_and(|storage| !unheld.contains(&storage)));
        for &storage in unheld.iter() {
            (0..=u8::MAX).for_each(|bucket| writes.touch(&guard_key(bucket, parents_guard(storage))));
        }
    }
}

impl Transaction {
    /// For a commit that has met another lease id. A lost lock fails it, and a lost hint does not.
    pub(crate) async fn confirm_locks_and_loaded_parents(&self) -> Result<()> {
        let hints = |topology: &_| gather(self.state().hints_on_loaded_parents(), topology);
        if !self.state().loaded_parents.is_empty() && self.confirm_holdings(hints).await.is_err() {
            let LoadedParents { keys, unheld } = &mut self.state().loaded_parents;
            unheld.extend(std::mem::take(keys).iter().filter_map(Key::table));
        }
        self.confirm_locks().await
    }
}
