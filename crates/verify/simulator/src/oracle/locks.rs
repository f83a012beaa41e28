//! Who was told of which lock, and when.
//!
//! Of two transactions that held one key at the same time, in modes that conflict, at most one may commit. A lock is
//! held from when its client is told until that client asks to commit, and also until the commit has its epoch.

use protocol::message::check::QueueMode;
use protocol::{Epoch, Key, Time, TransactionId};
use std::collections::BTreeMap;

/// A lock of which a client has been told.
#[derive(Clone, Debug)]
pub struct Told {
    pub key: Key,
    pub mode: QueueMode,
    pub time: Time,
    /// The newest epoch that there was at that time.
    pub epoch: Epoch,
}

#[derive(Clone, Copy, Debug)]
pub struct Commit {
    pub transaction: TransactionId,
    pub asked_at: Time,
    /// `None` if it had nothing to write.
    pub epoch: Option<Epoch>,
}

impl Told {
    fn is_before(&self, commit: &Commit) -> bool {
        self.time < commit.asked_at || Some(self.epoch) < commit.epoch
    }
}

/// The locks of all transactions that have committed.
#[derive(Default)]
pub struct Holders(BTreeMap<Key, Vec<(Told, Commit)>>);

impl Holders {
    pub fn note_commit(&mut self, commit: Commit, locks: Vec<Told>) {
        for told in locks {
            let holders = self.0.entry(told.key.clone()).or_default();
            let rival = holders.iter().find(|(other, its_commit)| {
                its_commit.transaction != commit.transaction
                    && other.mode.conflicts_with(told.mode)
                    && other.is_before(&commit)
                    && told.is_before(its_commit)
            });
            assert!(rival.is_none(), "two holders: {commit:?} had {told:?} together with {rival:?}");
            holders.push((told, commit));
        }
    }
}
