//! Between a subscriber and a router. The `subscriber` crate speaks this for every role.

use super::Credit;
use super::cut::Snapshot;
use crate::{Changes, CutId, Epoch, KeyRange, Throttled, Topology, TopologyUpdate};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// A place in a stream. Every router yields the same bytes, so it means the same to them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// All of this epoch lies before it…
    pub epoch: Epoch,
    /// …and this much of the next.
    pub bytes: u64,
}

/// Opens a session, or renews it. A router forgets one that is not renewed for a few seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Subscribe {
    pub session: u64,
    /// In order, without overlap, and all in the router's shard.
    pub ranges: Vec<KeyRange>,
    /// The subscriber has everything up to here, perhaps from another router.
    pub after: Place,
    /// In [`Batch::cost_bytes`].
    pub credit: Credit,
    /// If not, the router serves it only from its ring. That spares a backup session the work of
    /// a replay that the first is already getting.
    pub may_replay: bool,
    /// If the router's topology is newer, it sends that before any batch.
    pub topology_version: u64,
    pub stride: Stride,
    /// Each epoch is sent as its [outline](Changes::outline).
    pub wants_outlines: bool,
    /// The newest cut that the subscriber knows of. A router of another history sends it no batch.
    pub seen: CutId,
}

/// How often a subscriber wants a batch: whenever the stream enters a new run of this many epochs. The runs are the
/// same for everyone, so the batches for one machine share a packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stride(pub u32);

impl Stride {
    /// A batch for every cut.
    pub const EVERY_CUT: Stride = Stride(0);

    /// Whether a subscriber that has got `through` is owed a batch, once there is a cut of `epoch`.
    pub fn is_due(self, through: Epoch, epoch: Epoch) -> bool {
        let run_of = |epoch: Epoch| epoch.0 / u64::from(self.0.max(1));
        run_of(epoch) > run_of(through)
    }

    /// About how long a run lasts.
    pub fn duration(self) -> std::time::Duration {
        Epoch(self.0.into()).since(Epoch(0))
    }
}

/// Every committed change to a session's ranges in the epochs after `after`, up to `through`.
///
/// An epoch that is larger than the credit is spread over several batches.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Batch {
    pub session: u64,
    pub after: Epoch,
    pub through: Epoch,
    /// How much of the first epoch is left out, because earlier batches had it.
    pub skipped_bytes: u64,
    /// Oldest first, and only those with changes. If the last is after `through`, more of it follows.
    pub epochs: Vec<(Epoch, Changes)>,
    /// At least the version that was in force at `through`.
    pub topology_version: u64,
    pub throttled: Throttled,
    /// The session has no credit left. A router may allow a smaller window than was asked for.
    pub exhausted: bool,
    /// The history that this is part of: a cut that is no older than anything in the batch.
    pub cut: CutId,
}

impl Batch {
    pub fn start(&self) -> Place {
        Place { epoch: self.after, bytes: self.skipped_bytes }
    }

    pub fn end(&self) -> Place {
        let unfinished = self.epochs.last().filter(|(epoch, _)| *epoch > self.through);
        let earlier = if self.through == self.after { self.skipped_bytes } else { 0 };
        Place {
            epoch: self.through,
            bytes: earlier + unfinished.map_or(0, |(_, changes)| changes.as_bytes().len() as u64),
        }
    }

    /// What it costs in credit. Even an empty batch costs some, so that a frozen subscriber is sent few.
    pub fn cost_bytes(&self) -> u64 {
        128 + self.epochs.iter().map(|(_, changes)| changes.cost_bytes()).sum::<u64>()
    }
}

/// How far a storage node has got with a range of which it has a whole copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeReport {
    pub keys: KeyRange,
    /// Or, behind a large epoch, how far the node has looked ahead.
    pub applied: Epoch,
    /// After a crash it would resume from here.
    pub durable: Epoch,
}

/// What a subscriber has to tell the sequencer. Routers gather these and pass them on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// Offers this checker's process as the owner of a partition. `epoch` is how far its slowest stream has got.
    Checker {
        incarnation: u64,
        epoch: Option<Epoch>,
        /// How much it has received of a huge epoch that is arriving in parts, while `epoch` stands still.
        arriving_bytes: u64,
        /// How much longer than usual it may be silent, because it has huge attempts to deal with.
        grace: Duration,
    },
    Storage(Vec<RangeReport>),
    /// A router's own word about a storage node, which has fallen off its ring. Since version 10.
    Replayed,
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
        /// How long it may wait for others to share a request to the sequencer.
        patience: Duration,
    },
    Progress(Progress),
    /// Answered only if there is a version after `known`. Sequencers and storage answer it too.
    GetTopology {
        known: u64,
    },
    /// Takes effect only if its version is the one after the current one. The sequencer fills in
    /// the generation and every `since`.
    Propose(Arc<Topology>),
    /// From a subscriber that has been given a snapshot of another history. See [`Subscribe::seen`].
    Seen(CutId),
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
        snapshot: Snapshot,
    },
    Topology(TopologyUpdate),
}
