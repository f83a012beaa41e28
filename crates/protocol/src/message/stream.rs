//! Between a subscriber and a router. The `subscriber` crate speaks this for every role.

use crate::{Changes, Epoch, KeyRange, Topology};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Opens a session, or renews it. A router forgets one that is not renewed for a few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub session: u64,
    /// In order, without overlap, and all in the router's shard.
    pub ranges: Vec<KeyRange>,
    /// The subscriber has everything up to here, perhaps from another router.
    pub after: Epoch,
    /// The sum of [`Batch::cost_bytes`] that the subscriber has dealt with in this session.
    pub consumed_bytes: u64,
    /// The router stops once it has sent this much more.
    pub window_bytes: u64,
    /// If not, the router serves it only from its ring. That spares a backup session the work of
    /// a replay that the first is already getting.
    pub may_replay: bool,
    /// If the router's topology is newer, it sends that before any batch.
    pub topology_version: u64,
}

/// Every committed change to a session's ranges in the epochs after `after`, up to `through`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub session: u64,
    pub after: Epoch,
    pub through: Epoch,
    /// Oldest first, and only those with changes.
    pub epochs: Vec<(Epoch, Changes)>,
    /// Those that came into force in these epochs, oldest first.
    pub topologies: Vec<Arc<Topology>>,
    /// At least the version that was in force at `through`.
    pub topology_version: u64,
    /// Storage is falling behind, so new commits should be refused.
    pub throttled: bool,
    /// The session has no credit left. A router may allow a smaller window than was asked for.
    pub exhausted: bool,
}

impl Batch {
    /// What it costs in credit. Even an empty batch costs some, so that a frozen subscriber is sent few.
    pub fn cost_bytes(&self) -> u64 {
        128 + self.epochs.iter().map(|(_, changes)| 32 + changes.as_bytes().len() as u64).sum::<u64>()
    }
}

/// How far a storage node has got with a range of which it has a whole copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeReport {
    pub keys: KeyRange,
    pub applied: Epoch,
    /// After a crash it would resume from here.
    pub durable: Epoch,
}

/// What a subscriber has to tell the sequencer. Routers gather these and pass them on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// Offers this life of a checker for a seat. `epoch` is how far its slowest stream has got.
    Checker {
        incarnation: u64,
        epoch: Option<Epoch>,
    },
    Storage(Vec<RangeReport>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToRouter {
    Subscribe(Subscribe),
    Unsubscribe {
        session: u64,
    },
    /// Asks for an epoch no older than any commit that has been acknowledged by now.
    GetSnapshot {
        request: u64,
    },
    Progress(Progress),
    /// Answered only if there is a version after `known`. Sequencers answer it too.
    GetTopology {
        known: u64,
    },
    /// Takes effect only if its version is the one after the current one. The sequencer fills in
    /// the generation and every `since`.
    Propose(Arc<Topology>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromRouter {
    Batch(Batch),
    /// The history that follows `after` is gone.
    Trimmed {
        session: u64,
        after: Epoch,
    },
    Snapshot {
        request: u64,
        epoch: Epoch,
    },
    Topology(Arc<Topology>),
}
