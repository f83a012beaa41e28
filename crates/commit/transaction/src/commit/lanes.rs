//! Makes large commits take turns.
//!
//! A *lane* is a key that a large commit locks before it makes an attempt. Too many at once would all miss their
//! deadlines and be made again, whereas a lock request can wait for any time at no cost.
//!
//! Routers and stores must also hold each commit whole. So the lanes of *huge* commits are the same for all checkers,
//! and a commit takes more of them the larger it is.

use super::attempts::Fate;
use super::machine::Machine;
use crate::admission::limiter::Permit;
use crate::{Cost, Result, Transaction, Wait};
use protocol::message::check::{QueueMode, Refusal};
use protocol::{Key, Node, Role, TableId};
use std::hash::BuildHasher;
use std::time::Duration;

/// How many large commits each checker's partition lets be under way at once.
const LANES_OF_A_PARTITION: u64 = 4;
/// How many batches of loads may be under way at once, for each journal.
const LANES_OF_A_JOURNAL: u64 = 4 * LANES_OF_A_PARTITION;
/// For each set of stores that could keep a range. Each stands for [`huge_commit_bytes`](crate::Config::huge_commit_bytes).
const LANES_OF_A_REPLICA_SET: usize = 4;

impl Transaction {
    pub(super) fn entry_bytes(&self) -> usize {
        let state = self.state();
        state.writes.bytes() + state.loaded.as_bytes().len()
    }

    pub(super) fn is_huge(&self) -> bool {
        self.entry_bytes() > self.database.config().huge_commit_bytes
    }

    /// In the order in which everybody takes them.
    pub(super) fn lanes(&self) -> Vec<Key> {
        let (bytes, config) = (self.entry_bytes(), self.database.config());
        if bytes <= config.large_commit_bytes {
            return Vec::new();
        }
        let (is_huge, topology) = (self.is_huge(), self.database.topology());
        let state = self.state();
        let chance = foldhash::fast::FixedState::default().hash_one(state.id);
        if is_huge {
            let replicas = topology.ranges.values().map(|range| range.replicas.len()).min().unwrap_or(1);
            let sets = topology.nodes_in(Role::Storage).count() / replicas.max(1);
            let set = (chance % sets.max(1) as u64).to_be_bytes();
            let lane =
                |lane| Key::new(Key::bucket_for(&set), TableId::LANES, &[&set[..], &[lane as u8]].concat());
            let count = bytes.div_ceil(config.huge_commit_bytes).min(LANES_OF_A_REPLICA_SET);
            let first = (chance >> 32) as usize % (LANES_OF_A_REPLICA_SET / count) * count;
            return (first..first + count).map(lane).collect();
        }
        if state.writes.bytes() <= config.large_commit_bytes {
            // Checkers never see a load's rows, so it is journals that its batches queue for.
            let lane = (chance % (LANES_OF_A_JOURNAL * topology.journals.len().max(1) as u64)).to_be_bytes();
            return vec![Key::new(Key::bucket_for(&lane), TableId::LANES, &lane)];
        }
        // The partition of a key taken at random, so that partitions are queued for as much as they are used.
        let mut keys = state.writes.iter().map(|(key, _)| &key[..]);
        let bucket =
            keys.nth(chance as usize % keys.len()).map(|key| topology.checkers.get(key).0.start.bucket());
        let lane = ((chance >> 32) % LANES_OF_A_PARTITION) as u8;
        Vec::from_iter(bucket.map(|bucket| Key::new(bucket, TableId::LANES, &[lane])))
    }

    /// A large commit, or that of a long statement, is a step of background work. The gateway's own have had their turn.
    pub(super) async fn pay_for_commit(&self) {
        let rows = {
            let state = self.state();
            state.writes.iter().len() + state.loaded.iter().count()
        };
        let cost = Cost::of_writing(rows, self.entry_bytes());
        cost.count_for_statement();
        if !self.is_internal() {
            self.database.await_step().await;
        }
        self.database.charge_step(cost);
    }

    /// Waits for the lanes, and then until storage can take the commit. Returns how long the lanes took.
    pub(super) async fn enter_lanes(&self, lanes: &[Key]) -> Result<Duration> {
        let began = self.database.now();
        for lane in lanes {
            // The commit is right without it, and will find out for itself if a checker is gone.
            if self.queue_for_key(lane, QueueMode::Exclusive, Wait::Forever).await.is_err() {
                return self.await_room().await.map(|()| Duration::ZERO);
            }
        }
        let waited = self.database.now() - began;
        self.await_room().await.map(|()| waited)
    }

    pub(super) fn leave_lanes(&self, lanes: &[Key]) {
        lanes.iter().for_each(|lane| self.leave_queue(lane));
    }

    pub(super) async fn attempt_in_lanes(
        &self,
        lanes: &[Key],
        machine: &Machine,
        may_hurry: bool,
        permit: Option<Permit>,
    ) -> Result<Fate> {
        let fate = self.attempt(machine.validation.covers_reads(), machine.voids, may_hurry, permit).await?;
        if let Fate::Refused(Refusal::Changed(key) | Refusal::Locked(key) | Refusal::Pending(key)) = &fate {
            self.database.note_contention(key);
        }
        match &fate {
            // We may have to wait for the row, and whoever has it may be waiting for this lane.
            Fate::Refused(Refusal::Changed(_) | Refusal::Locked(_)) => self.leave_lanes(lanes),
            // We have to read all rows again, and if those behind us waited for that, their snapshots would grow too old in
            // turn. But a huge commit that passed us would make the checkers forget once more.
            Fate::Refused(Refusal::TooOld) if !self.is_huge() => self.leave_lanes(lanes),
            _ => {}
        }
        Ok(fate)
    }
}
