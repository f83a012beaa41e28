//! Telling a client that a fault has taken its lock away.
//!
//! Invariant: a transaction commits only if it has held each of its locks ever since that was granted. Its client may
//! have acted, inside the database or outside, in the belief that it was alone. The one exception is a loss during
//! which it is [proved](super::regaining) to have been alone all the same.
//!
//! Each lock grant names a [`LockLeaseId`]. An attempt needs a grant from the checker of each lock, and the grant names
//! one too. As a rule they are the same, and that is proof enough. Otherwise keys have moved or a lock is lost, and
//! the checkers are asked which. They are always asked if there is nothing to write.

use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::state::State;
use crate::{Error, Result, Transaction};
use futures_util::future::{try_join, try_join_all};
use governor::Pace;
use protocol::message::check::{LockLeaseId, Question, Reply};
use protocol::{Key, Node, NodeId, Topology};
use smallvec::SmallVec;
use std::time::Duration;

/// A transaction's locks at one checker, under one lease id.
pub(crate) struct Holding<Keys = Key> {
    pub checker: NodeId,
    pub lease_id: LockLeaseId,
    /// One of them, unless all are needed.
    pub keys: Keys,
}

impl State {
    pub(crate) fn holdings(&self, topology: &Topology, pace: &Pace) -> SmallVec<[Holding; 2]> {
        gather_with(
            pace.over(self.queue_entries.locks().chain(self.hints_on_loaded_parents())),
            topology,
            Key::clone,
            |_, _| {},
        )
    }
}

pub(super) fn gather<'a>(
    locks: impl IntoIterator<Item = (&'a Key, LockLeaseId)>,
    topology: &Topology,
) -> SmallVec<[Holding<Vec<Key>>; 2]> {
    gather_with(locks, topology, |key| vec![key.clone()], |keys, key| keys.push(key.clone()))
}

fn gather_with<'a, Keys>(
    locks: impl IntoIterator<Item = (&'a Key, LockLeaseId)>,
    topology: &Topology,
    first: impl Fn(&Key) -> Keys,
    add: impl Fn(&mut Keys, &Key),
) -> SmallVec<[Holding<Keys>; 2]> {
    let mut holdings = SmallVec::<[Holding<Keys>; 2]>::new();
    for (key, lease_id) in locks {
        // Whoever has the key now counts, since a checker that has been replaced may not know it yet.
        let checker = topology.checkers.get(key).1.expect("every partition has a checker").node;
        match holdings.iter_mut().rfind(|it| it.checker == checker && it.lease_id == lease_id) {
            Some(holding) => add(&mut holding.keys, key),
            None => holdings.push(Holding { checker, lease_id, keys: first(key) }),
        }
    }
    holdings
}

impl Transaction {
    /// Stands in for the check at commit, when there is nothing to write.
    pub(crate) async fn confirm_locks_without_writes(&self) -> Result<()> {
        // The stream then tells of any checker that has been replaced.
        let (now, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        self.check_locks_are_known()?;
        let snapshot = self.working_snapshot().await?;
        self.check_required_guards(snapshot, now)?;
        self.state().leave_snapshot_for(now);
        // Holding a lock all along is no proof by itself. A checker that has forgotten the snapshot grants the
        // lock without knowing whether the row had changed before.
        match try_join(self.confirm_locks(), self.confirm_earlier_statements()).await {
            Err(Error::SnapshotTooOld) => Box::pin(self.vouch_for_locked_rows(snapshot)).await?,
            confirmed => return confirmed.map(drop),
        }
        self.confirm_locks().await
    }

    /// Fails unless each of its locks has lasted until now. The rows that it has locked are then the same at its
    /// snapshot as when it locked them.
    pub async fn confirm_locks_so_far(&self) -> Result<()> {
        // The stream then tells of any checker that has been replaced.
        self.database.fresh_epoch(Duration::ZERO).await?;
        self.confirm_locks().await
    }

    /// Fails unless the checkers have had the transaction down for each of its locks all along.
    pub(crate) async fn confirm_locks(&self) -> Result<()> {
        self.confirm_holdings(|topology| {
            self.go_through(|state, pace| gather(pace.over(state.queue_entries.locks()), topology))
        })
        .await
    }

    pub(super) async fn confirm_holdings(
        &self,
        holdings: impl Fn(&Topology) -> SmallVec<[Holding<Vec<Key>>; 2]>,
    ) -> Result<()> {
        let confirm = async |Holding { checker, lease_id, keys }: Holding<Vec<Key>>| {
            for keys in keys.chunks(MOST_KEYS_AT_ONCE) {
                let question = Question::Holds { transaction: self.id(), lease_id, keys: keys.to_vec() };
                let present = match self.database.ask_checker(checker, question).await {
                    Some(Reply::Held(held)) => held.map_err(Error::LockLost)?,
                    Some(Reply::Moved) => return Ok(false),
                    _ => return Err(Error::Unavailable("a checker")),
                };
                self.in_slices(keys).for_each(|key| self.state().queue_entries.note_lease_id(key, present));
            }
            Ok(true)
        };
        let mut paused = Duration::ZERO;
        loop {
            let topology = self.database.assigned_topology().await?;
            match try_join_all(holdings(&topology).into_iter().map(confirm)).await {
                Ok(answered) if !answered.contains(&false) => return Ok(()),
                Err(error) if self.database.topology().generation == topology.generation => {
                    return Err(error);
                }
                _ => self.database.pause_for_move(&mut paused).await?,
            }
        }
    }
}
