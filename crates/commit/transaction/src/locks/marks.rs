//! What a commit leaves at the keys that it has locked and not written.
//!
//! A lock grant tells its new holder whether the key has changed since that one's snapshot, which then has to move. So
//! whoever commits under a lock must leave a *mark* at its key: a touch, or a shared touch that other sharers pass.
//!
//! Invariant: a commit that writes anything has a write or a mark at each row that it has locked, and at each
//! [parent lock](super::parents) that it shares. That holds at every level, since the next holder's may be another.

use crate::Transaction;
use crate::state::State;
use crate::state::buffer::{Read, Sharing};
use governor::Pace;
use protocol::message::check::QueueMode;
use protocol::{Key, TableId};

/// The mark that goes with a shared lock on `key`. A row's or its existence's has one, and a table's or a name's has none.
pub(super) fn sharing_of(key: &Key) -> Option<Sharing> {
    key.table().filter(|&table| table >= TableId::FIRST_FOR_USERS).map(|_| Sharing::Row)
}

impl State {
    /// The keys that get a shared touch beside the write set, in order.
    pub(crate) fn shared_marks(&self, pace: &Pace) -> Vec<&Key> {
        let is_shared = |read: &&Read| read.sharing.is_some() || self.loaded_parents.are_required_by(read);
        let keys = pace.over(self.reads.iter()).filter(is_shared).map(|read| read.target.start());
        let mut keys =
            Vec::from_iter(keys.filter(|key| self.writes.get(key).is_none() && !self.staged.contains(key)));
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// The parent locks that the transaction holds only from its commit on. Every exclusive holder so far has come before
    /// it, so the snapshot may pass them.
    pub(crate) fn parent_locks_due_at_commit(&self) -> protocol::HashSet<&Key> {
        let shared_so = |sharing| {
            self.reads
                .iter()
                .filter(move |read| read.sharing == Some(sharing))
                .map(|read| read.target.start())
        };
        let mut keys = protocol::HashSet::from_iter(shared_so(Sharing::AtCommit));
        shared_so(Sharing::FromNow).for_each(|key| _ = keys.remove(key));
        keys
    }
}

impl Transaction {
    /// Touches each row that was locked in order to be written, and then was not. An upsert's condition or a trigger may
    /// pass over a row, which stays locked.
    pub(crate) async fn touch_unwritten_rows(&self) {
        if !self.has_locks() {
            return;
        }
        let unwritten = |state: &State, pace: &Pace| {
            let is_unwritten = |(key, mode): &(&Key, QueueMode)| {
                *mode == QueueMode::Exclusive
                    && state.writes.get(key).is_none()
                    && key
                        .table()
                        .is_some_and(|it| it >= TableId::FIRST_FOR_USERS && !state.staged.is_copied(it))
            };
            Vec::from_iter(
                pace.over(state.queue_entries.lock_modes()).filter(is_unwritten).map(|it| it.0.clone()),
            )
        };
        for key in self.in_turns(unwritten).await {
            self.state().writes.touch(&key);
        }
    }
}
