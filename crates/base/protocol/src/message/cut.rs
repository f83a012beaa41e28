//! Between the sequencer and those who talk to it: routers, the replicas of journals, and gateways' proxies.

pub use super::awaited::Awaited;
pub use super::losses::Losses;

use super::replication::Incarnation;
use super::stream::Progress;
use super::tail::{BatchDigest, Trim};
use crate::{
    Basis, CutId, Difference, Epoch, Era, Generation, JournalId, KeyRange, Link, NodeId, Position, Throttled,
    Time, Timeline, Topology, timing,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// One entry of the sequencer's log. It orders every journal entry that it is the first to cover.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    /// The epoch of the cut before.
    pub previous: Epoch,
    pub epoch: Epoch,
    pub era: Era,
    pub generation: Generation,
    /// By journal. None ever moves back.
    pub positions: Vec<(JournalId, Position)>,
    /// No change of schema is ordered after this epoch, up to this cut. It may be later than the last that was.
    pub schema_changed: Epoch,
    /// The change of topology that comes into force with this cut, if any. The first cut's is from an empty one.
    pub topology: Option<Arc<Difference>>,
    pub throttled: Throttled,
    /// Nobody is expected to ask for the epochs up to here.
    pub unwanted: Epoch,
    pub link: Link,
}

/// What a reader needs to know of a cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Snapshot {
    /// It comes first, so that no lost cut seems newer than one of the present era.
    pub era: Era,
    pub epoch: Epoch,
    pub generation: Generation,
    /// See [`Cut::schema_changed`]. Whoever has streamed this far knows the snapshot's schema.
    pub schema_changed: Epoch,
    pub timeline: Timeline,
}

impl Snapshot {
    /// One of which only the epoch is known.
    pub fn at(epoch: Epoch) -> Snapshot {
        Snapshot { epoch, schema_changed: epoch, ..Snapshot::default() }
    }
}

impl Cut {
    /// The time between cuts when there is nothing new.
    pub const IDLE_INTERVAL: Duration = timing::STALL;

    pub fn snapshot(&self) -> Snapshot {
        let Cut { era, epoch, generation, schema_changed, .. } = *self;
        Snapshot { era, epoch, generation, schema_changed, timeline: self.id().timeline }
    }

    pub fn id(&self) -> CutId {
        CutId { timeline: self.link.timeline.in_era(self.era), epoch: self.epoch, digest: self.link.digest }
    }

    /// Whether this is the very next cut after `last`, in the same history.
    pub fn follows(&self, last: &Cut) -> bool {
        self.previous == last.epoch && self.link.previous_digest == last.link.digest
    }

    pub fn position(&self, journal: JournalId) -> Position {
        position_in(&self.positions, journal)
    }
}

/// `positions` are in order of journal. One that is left out is at its beginning.
pub fn position_in(positions: &[(JournalId, Position)], journal: JournalId) -> Position {
    let found = positions.binary_search_by_key(&journal, |(id, _)| *id);
    found.map_or(Position::default(), |index| positions[index].1)
}

/// Sent when a router comes to hold more, and as a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub shard: KeyRange,
    /// The newest epoch that it has merged.
    pub merged: Epoch,
    /// It has its shard's slice of these journals, from its last merged cut up to here, committed or not.
    pub positions: Vec<(JournalId, Position)>,
    /// How much of that it knows to be committed. The journal's own report is usually further, but does not
    /// help a router whose credit has run out on the entries of an earlier term.
    pub committed: Vec<(JournalId, Position)>,
    /// Some entry that it holds, and that no cut it knows of has covered, changes the schema.
    pub changes_schema: bool,
    /// What its subscribers have said since the last time.
    pub progress: Vec<(NodeId, Progress)>,
    /// The newest cut that it has. All else counts only if the sequencer has that too.
    pub seen: CutId,
    /// The cuts that its subscribers have shown since the last time, and that it does not know.
    pub unknown_cuts: Vec<(NodeId, CutId)>,
    /// Indexes that the cuts up to `seen` cover, and that their journals say they lack.
    pub forgotten: Vec<(JournalId, u64)>,
}

/// What one replica knows. A router or a proxy puts a snapshot together from a majority of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadIndex {
    /// Those of the last change in its log, committed or not.
    pub voters: Vec<NodeId>,
    /// The latest that it knows of each voter, itself included.
    pub incarnations: Vec<Incarnation>,
    /// Likewise, their highest [rollback counters](super::replication::RollbackCounters).
    pub rollback_counters: Vec<u64>,
    /// The newest cut that it knows to be committed.
    pub committed: Snapshot,
    /// The newest epoch on its disk, committed or not. Never less than `committed`.
    pub synced: Epoch,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToSequencer {
    /// Asks where to start. `seen` is the newest cut that the router has ever had.
    Join {
        seen: CutId,
    },
    Holdings(Box<Holdings>),
    /// From a replica of `journal`: its log is committed up to `position`.
    Committed {
        journal: JournalId,
        position: Position,
        /// The last entry before those of the term of `position`, or else the last that has been trimmed.
        term_follows: Position,
        /// That of the sequencer's leader as the sender knows it. A newer leader makes itself known.
        sequencer_term: u64,
    },
    /// Sent to every replica, and answered by each with its [`ReadIndex`].
    GetSnapshot {
        request: u64,
    },
    /// Any replica answers this.
    GetCuts {
        request: u64,
        after: Epoch,
    },
    Propose(Arc<Topology>),
    /// Sent to every replica a few times a second, so that each goes on pushing cuts. A gateway's thread sends it to
    /// its proxy, while it has writers.
    Listen,
    /// From a replica of a journal or of the sequencer, and from whoever answers a roll call. See [`crate::CutsSeen`].
    Seen([CutId; 2]),
    /// Between the sequencer's replicas.
    Alarm(Losses),
    /// From a journal's leader, when its pace changes and now and then. Answered by [`FromSequencer::Clock`].
    Pace(Pace),
    /// From a checker whose process has been asked to stop, so that its partitions and locks move first. Since version 9.
    Leaving {
        incarnation: u64,
    },
    /// To a fellow replica that is rejoining: the group has not restarted as a whole, so no roll is to be called.
    /// Since version 9.
    Vouch,
    /// Goes ahead of each `Committed`: those of the last few committed batches that have entries. Since version 9.
    Digests(JournalId, Vec<BatchDigest>),
    /// In place of a `Vouch`, from a replica that has kept its log and may have missed cuts. Since version 10.
    KeptLog,
    /// Answers [`FromSequencer::GetUncovered`]. Since version 10.
    Uncovered(Box<Uncovered>),
}

/// After a start of the whole cluster, the sequencer's leader asks each open journal what it has beyond the last cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GetUncovered {
    /// That of the leader. No earlier start had the same.
    pub timeline: Timeline,
    /// The last cut, how far it covers the journal, and the last batch with entries up to there.
    pub last: Basis,
    pub covered: Position,
    pub digest: Option<BatchDigest>,
}

/// From a journal's leader, whose log has what the last cut covers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Uncovered {
    pub journal: JournalId,
    /// That of the question.
    pub timeline: Timeline,
    /// It is committed, and no earlier than anything that was when the question came.
    pub through: Position,
    /// If some uncovered entry up to there names a later cut than the last: that cut.
    pub later: Option<Basis>,
    /// As in [`ToSequencer::Seen`].
    pub seen: [CutId; 2],
}

/// How soon a journal's batches need a cut. One that has said nothing lately needs it at once.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    pub journal: JournalId,
    /// They can wait for the next multiple of this, by the clock of the sequencer's leader.
    pub period: Duration,
    /// Those up to this index cannot.
    pub urgent_through: u64,
    /// By the journal's clock, if it wants to know the sequencer's.
    pub sent: Option<Time>,
}

impl Pace {
    pub const LIFETIME: Duration = timing::RENEWAL_INTERVAL;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromSequencer {
    /// Whom to talk to. A follower's answer, and a new leader's greeting.
    Leader {
        leader: NodeId,
        term: u64,
    },
    /// The newest cut, and the topology in force at it.
    Start {
        cut: Arc<Cut>,
        topology: Arc<Topology>,
        /// Those up to the cut, oldest first.
        timelines: Vec<Timeline>,
    },
    /// Pushed by each replica, as soon as it knows that the cut is committed.
    Cut(Arc<Cut>),
    ReadIndex {
        request: u64,
        reply: ReadIndex,
    },
    /// The last cut at or before `after`, then some that follow. If that one is gone, they begin
    /// with the oldest that is kept.
    Cuts {
        request: u64,
        cuts: Vec<Arc<Cut>>,
    },
    /// For one router to pass on to every journal replica.
    Trim(Vec<(JournalId, Trim)>),
    /// The [`Pace`] that was `sent` then has `arrived` at this time, by the leader's clock.
    Clock {
        sent: Time,
        arrived: Time,
    },
    /// These of a router's [`Holdings::unknown_cuts`], which are older than its own, are of no second history. Since version 9.
    KnownCuts(Vec<(NodeId, CutId)>),
    /// A `Start`, with the digest of each journal's last covered batch. Since version 9.
    StartWithDigests {
        cut: Arc<Cut>,
        topology: Arc<Topology>,
        timelines: Vec<Timeline>,
        digests: Vec<(JournalId, BatchDigest)>,
    },
    /// A `Cut` for a router. Since version 10.
    CutWithDigests(DigestedCut),
    /// `Cuts` for a router. Since version 10.
    CutsWithDigests {
        request: u64,
        cuts: Vec<DigestedCut>,
    },
    /// To each replica of a journal. Only its leader answers. Since version 10.
    GetUncovered(Box<GetUncovered>),
    /// The same, since version 11. It also goes to replicas that may be of another journal.
    GetUncoveredOf(JournalId, Box<GetUncovered>),
}

/// A cut, which names entries only by their positions, and what tells those from a second history's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DigestedCut {
    pub cut: Arc<Cut>,
    /// Of each journal, the last batch that this cut is the first to cover, if the sequencer has heard its digest.
    pub digests: Vec<(JournalId, BatchDigest)>,
}

impl From<Arc<Cut>> for DigestedCut {
    fn from(cut: Arc<Cut>) -> DigestedCut {
        DigestedCut { cut, digests: Vec::new() }
    }
}
