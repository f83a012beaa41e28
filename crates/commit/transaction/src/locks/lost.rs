//! Telling a client that a fault has taken its lock away.
//!
//! Invariant: a transaction that has only locked rows commits only if it still holds them, and nobody changed
//! them or their tables meanwhile. Its client may have acted outside the database in the belief that it was alone.
//!
//! A lock that merely goes with a write needs no such care, since the write is checked at commit. If no rival
//! wrote the key, it does not matter that one could have.

use crate::{Error, Result, Transaction};
use futures_util::future::{try_join, try_join_all};
use protocol::message::check::{Question, Reply};
use protocol::{Key, Node, NodeId, TableId};
use std::collections::BTreeMap;
use std::time::Duration;

impl Transaction {
    /// Says that the client has asked for these locks for their own sake, and has been granted them.
    pub fn promise_locks(&self, keys: &[Key]) {
        let places = &mut self.state().places;
        keys.iter().for_each(|key| places.promise(key));
    }

    /// Whether the client has asked for any lock for its own sake.
    pub fn has_promised_locks(&self) -> bool {
        self.state().places.promised().next().is_some()
    }

    /// Whether the client has asked for any lock on a key of `table`.
    pub fn has_promised_locks_in(&self, table: TableId) -> bool {
        self.state().places.promised().any(|key| key.table() == Some(table))
    }

    /// Stands in for the check at commit, when there is nothing to write.
    pub(crate) async fn confirm_locks_without_writes(&self) -> Result<()> {
        // The stream then tells of any checker that has been replaced.
        let (now, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        self.check_required_guards(self.working_snapshot().await?, now)?;
        self.state().leave_snapshot_for(now);
        // Holding a lock all along is no proof by itself. A checker that has forgotten the snapshot grants the
        // lock without knowing whether the row had changed before.
        try_join(self.confirm_locks(), self.confirm_earlier_statements()).await.map(drop)
    }

    /// Fails unless the checkers still have the transaction down for all its promised locks.
    pub(crate) async fn confirm_locks(&self) -> Result<()> {
        let confirm = async |(checker, keys): (NodeId, Vec<Key>)| match self
            .database
            .inquire(checker, Question::Holds { transaction: self.id(), keys })
            .await
        {
            Some(Reply::Held(held)) => held.map(|()| true).map_err(Error::LockLost),
            Some(Reply::Moved) => Ok(false),
            _ => Err(Error::Unavailable("a checker")),
        };
        let mut paused = Duration::ZERO;
        loop {
            // Whoever has the keys now is asked, since a checker that has been replaced may not know it yet.
            let topology = self.database.seated_topology().await?;
            let mut locks = BTreeMap::<NodeId, Vec<Key>>::new();
            for key in self.state().places.promised() {
                let checker = topology.checkers.get(key).1.expect("every partition has a checker");
                locks.entry(checker.node).or_default().push(key.clone());
            }
            match try_join_all(locks.into_iter().map(confirm)).await {
                Ok(answered) if !answered.contains(&false) => return Ok(()),
                Err(error) if self.database.topology().generation == topology.generation => {
                    return Err(error);
                }
                _ => self.database.pause_for_move(&mut paused).await?,
            }
        }
    }
}
