//! Linearizable reads, with no lease and no entry in the log.
//!
//! Invariant: a ticket is confirmed only after a quorum has said, later than the ticket was given
//! out, that it knows no newer term, and all that was committed by then has been applied.

use super::Group;
use protocol::message::replication::Body;
use protocol::{Context, NodeId};

/// Stands for all the reads that began in one turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadTicket(u64);

#[derive(Default)]
pub struct Reads {
    /// The newest round that the followers have been asked about.
    asked: u64,
    /// The newest round that the owner has been told is confirmed.
    reported: u64,
    wants_round: bool,
}

impl Group {
    /// Starts a read, if this replica leads. If it stops leading, the ticket may never be confirmed.
    pub fn begin_read(&mut self) -> Option<ReadTicket> {
        self.leading()?;
        self.reads.wants_round = true;
        Some(ReadTicket(self.reads.asked + 1))
    }

    /// With `again`, repeats an open question, in case it was lost.
    pub(super) fn ask_for_confirmation(&mut self, again: bool, context: &mut Context) {
        let wants_round = std::mem::take(&mut self.reads.wants_round);
        self.reads.asked += u64::from(wants_round);
        let Some(term) = self.leading() else { return };
        if wants_round || (again && self.reads.reported < self.reads.asked) {
            let voters = &self.log().members().voters;
            for voter in voters.iter().filter(|voter| **voter != self.config.me) {
                self.send(*voter, Body::Confirm { term, round: self.reads.asked }, context);
            }
            if voters.len() == 1 {
                context.waker.wake_by_ref();
            }
        }
    }

    pub(super) fn confirm(&mut self, leader: NodeId, term: u64, round: u64, context: &mut Context) {
        if self.term() <= term {
            self.send(leader, Body::Confirmed { term, round }, context);
        }
    }

    pub(super) fn take_confirmation(&mut self, from: NodeId, term: u64, round: u64) {
        if term == self.term() {
            let peer = self.peer(from);
            peer.confirmed_round = peer.confirmed_round.max(round);
        }
    }

    /// To be called only when all that is committed has been applied.
    pub(super) fn newly_confirmed(&mut self) -> Option<ReadTicket> {
        self.leading().filter(|_| self.reads.reported < self.reads.asked)?;
        let round_of = |voter: &NodeId| match self.peers.get(voter) {
            _ if *voter == self.config.me => self.reads.asked,
            peer => peer.map_or(0, |peer| peer.confirmed_round),
        };
        let rounds = || self.log().members().voters.iter().map(round_of);
        let has_quorum = |round: &u64| 2 * rounds().filter(|other| other >= round).count() > rounds().count();
        self.reads.reported =
            rounds().filter(has_quorum).max().filter(|round| *round > self.reads.reported)?;
        Some(ReadTicket(self.reads.reported))
    }
}
