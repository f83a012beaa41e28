//! Between the replicas of one Raft group.

use crate::{NodeId, Position};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Names both ends, so that nothing said by or to a replica's earlier process is believed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replication {
    pub from: Stamp,
    /// The last stamp that the sender saw from the receiver.
    pub to: Option<Stamp>,
    /// The last that the sender's disk has claimed.
    pub incarnation: Incarnation,
    pub roll: Roll,
    pub rollback_counters: RollbackCounters,
    pub body: Body,
}

/// Orders the processes that have stood for one replica, on whichever disks. Zero is before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The upper half counts. The lower tells apart two processes that claim at once.
    pub number: u64,
}

impl Incarnation {
    /// The lot of an incarnation that no process holds. It beats any claim that was made at the same time.
    const GIVEN_UP: u32 = u32::MAX;

    /// The one that a process claims.
    pub fn next(self, lot: u32) -> Incarnation {
        self.next_with(lot.min(Incarnation::GIVEN_UP - 1))
    }

    /// The one that an override puts over a silent voter.
    pub fn given_up(self) -> Incarnation {
        self.next_with(Incarnation::GIVEN_UP)
    }

    fn next_with(self, lot: u32) -> Incarnation {
        Incarnation { number: ((self.number >> 32) + 1) << 32 | u64::from(lot) }
    }
}

/// An operator has forced the group to go on without a silent voter. A disk with more may come back at any time, so
/// none of these is ever forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Override {
    /// The term in which it went on.
    pub term: u64,
    /// Where its log ended.
    pub end: Position,
}

/// The highest that the sender knows. A replica's rollback counter only rises, unless its machine is put back with
/// its memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RollbackCounters {
    pub sender: u64,
    pub receiver: u64,
    /// Those of the other voters, in a heartbeat or a status.
    pub others: Vec<(NodeId, u64)>,
}

/// The latest incarnations that a replica knows of the others, and all overrides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Roll {
    /// The receiver has shown that it knows the same. This is their sum, with the sender's own.
    Sum(u64),
    Whole {
        others: Vec<(NodeId, Incarnation)>,
        overrides: BTreeSet<Override>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// Drawn at random when the replica starts.
    pub process_nonce: u64,
    /// How often this replica has seen the other end's process nonce change.
    pub changes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Raft {
        term: u64,
        message: Raft,
    },
    /// A leader that hears nobody may still be heard, and spares its followers their timeout.
    Resign {
        term: u64,
    },
    /// A replica that has just started asks for a [`Status`], and perhaps for the log after an index.
    Probe {
        copy_after: Option<u64>,
    },
    Status {
        status: Box<Status>,
        copy: Option<Transfer>,
    },
    /// The sender synced its log through this entry, during the entry's own term.
    Synced(Position),
    /// Follows a heartbeat of an idle group's leader, and says that the next will be late.
    Doze {
        term: u64,
    },
    /// Somebody wants the group, so the usual times apply again.
    Rouse,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Raft {
    Transfer(Transfer),
    Accepted {
        index: u64,
        commit: u64,
    },
    Rejected {
        index: u64,
        hint: Position,
        commit: u64,
    },
    Heartbeat {
        commit: u64,
    },
    HeartbeatReply {
        commit: u64,
    },
    /// `invited`: the leader asked for this election, so nobody need stay loyal to it.
    RequestVote {
        trial: bool,
        last: Position,
        invited: bool,
    },
    Vote {
        trial: bool,
        granted: bool,
    },
    TakeOver,
}

/// A piece of one replica's log, for another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Transfer {
    Entries { after: Position, entries: Vec<LogEntry>, commit: u64 },
    Base(Box<Base>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    pub term: u64,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Command(Bytes),
    Members(Members),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// The version of the wanted list that led to these, so that an older list cannot undo them.
    pub version: u64,
    pub voters: Vec<NodeId>,
    pub learners: Vec<NodeId>,
}

/// What stands in for the part of a log that has been trimmed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub position: Position,
    pub members: Members,
    pub state: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub term: u64,
    pub last: Position,
    pub commit: u64,
    /// The voters in force, then those of a change that is in the log but not known to be committed.
    /// Empty if the log is.
    pub electorates: Vec<Vec<NodeId>>,
    /// The receiver's latest incarnation that is durable on the sender's disk.
    pub granted: Incarnation,
    /// Another process, with a later incarnation than the receiver's, has spoken since the receiver first did.
    pub is_taken: bool,
}
