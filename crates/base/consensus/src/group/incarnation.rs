//! Which of the processes that stand for one replica counts.
//!
//! A machine that hangs and is replaced may wake, and a disk may be cloned. Two processes with one id could then
//! each make a majority with a different peer. So every process claims an *incarnation*, higher than any before it,
//! and rejoins only once every other voter has that on its disk.
//!
//! Invariant: a replica believes nothing from a process whose incarnation is below the latest that it knows. Each message
//! brings what its sender knows, so that also holds for voters who join later. A process that learns of a later one stops.

use super::Group;
use super::recovery::recency;
use crate::log::Incarnations;
use protocol::message::replication::{Incarnation, Override, Roll};
use protocol::{Context, Era, FORKED, Fatal, NodeId};
use std::collections::BTreeSet;

/// Why a replica stops that has been taking part, and hears of a successor. That one may be gone by now.
pub const SUPERSEDED: &str = "a later life of this replica has joined its group";
/// Why a replica stops whose peers have heard more from this very process than it remembers having said.
pub const PUT_BACK: &str = "this machine has been put back to an earlier moment, or cloned, with its memory";
/// Why a replica stops whose successor is running. Starting it again can only disturb that one.
pub const REPLACED: &str = "another machine has taken this replica's place, and is running";

fn far_beyond(term: u64) -> u64 {
    Era(Era::of(term).0 + 1).first_number()
}

fn sum(incarnations: impl Iterator<Item = Incarnation>, overrides: &BTreeSet<Override>) -> u64 {
    let overrides = overrides.iter().flat_map(|it| [it.term, it.end.term, it.end.index]);
    incarnations.map(|incarnation| incarnation.number).chain(overrides).fold(0, u64::wrapping_add)
}

impl Group {
    /// The latest that is known here.
    pub fn incarnation_of(&self, replica: NodeId) -> Incarnation {
        self.log().incarnations().latest.get(&replica).copied().unwrap_or_default()
    }

    /// A claim is told only once it is durable, so a disk that has lost nothing is never taken for an earlier one.
    pub(super) fn own_incarnation(&self) -> Incarnation {
        self.log().synced_incarnation(self.config.me)
    }

    pub(super) fn roll_for(&self, peer: NodeId) -> Roll {
        let Incarnations { latest, overrides } = self.log().incarnations();
        let others = || latest.iter().filter(|(replica, _)| **replica != self.config.me);
        let own_sum =
            sum(others().map(|(_, incarnation)| *incarnation).chain([self.own_incarnation()]), overrides);
        match self.peers.get(&peer).and_then(|peer| peer.roll_sum) == Some(own_sum) {
            true => Roll::Sum(own_sum),
            false => {
                let others = others().map(|(replica, incarnation)| (*replica, *incarnation)).collect();
                Roll::Whole { others, overrides: overrides.clone() }
            }
        }
    }

    pub(super) fn take_roll(
        &mut self,
        from: NodeId,
        incarnation: Incarnation,
        roll: Roll,
        context: &mut Context,
    ) {
        let (roll_sum, others) = match roll {
            Roll::Sum(sum) => (sum, Vec::new()),
            Roll::Whole { others, overrides } => {
                overrides.iter().for_each(|it| self.hear_of_override(*it));
                (
                    sum(others.iter().map(|(_, incarnation)| *incarnation).chain([incarnation]), &overrides),
                    others,
                )
            }
        };
        self.peer(from).roll_sum = Some(roll_sum);
        for (replica, incarnation) in others.into_iter().chain([(from, incarnation)]) {
            if replica == self.config.me {
                self.successor = self.successor.max(incarnation);
            } else if incarnation > self.incarnation_of(replica) {
                self.raft.mut_store().raise_incarnation(replica, incarnation);
                self.forget(replica, context);
                self.recovery.iter_mut().for_each(|recovery| recovery.forget(replica));
            }
        }
    }

    fn hear_of_override(&mut self, forced: Override) {
        let (last, committed) = (self.last(), self.committed());
        let is_news = !self.log().incarnations().overrides.contains(&forced);
        if is_news && recency(last) > recency(forced.end) && last.term < forced.term {
            tracing::warn!(?last, committed, ?forced.end, "the log has entries that were lost by an operator's override");
            // A disk does not know of its last commits, so these may be some.
            self.raft.mut_store().set_aside_uncommitted();
        }
        self.raft.mut_store().note_override(forced);
    }

    /// Whether some other process has claimed a later incarnation than this disk has.
    pub(super) fn is_superseded(&self) -> bool {
        self.successor > self.incarnation_of(self.config.me)
    }

    /// Keeps what shows that two processes of `peer` run at once. A process that ended before the outsider was seen cannot
    /// repeat the stamp that we have had since, so its messages are not `believed`.
    pub(super) fn watch_for_duplicates(
        &mut self,
        peer: NodeId,
        process_nonce: u64,
        incarnation: Incarnation,
        is_believed: bool,
    ) {
        let is_outdated = incarnation < self.incarnation_of(peer);
        match &mut self.peer(peer).outsider {
            Some((outsider, _)) if *outsider == process_nonce => {}
            outsider if is_outdated => *outsider = Some((process_nonce, false)),
            Some((_, is_taken)) => *is_taken |= is_believed,
            None => {}
        }
    }

    pub(super) fn is_place_taken(&self, peer: NodeId) -> bool {
        self.peers
            .get(&peer)
            .is_some_and(|it| it.stamp.is_some_and(|stamp| it.outsider == Some((stamp.process_nonce, true))))
    }

    /// For a replica that is forced to rejoin without `silent` voters: fences them, and returns the term to go on in.
    /// No earlier history can have used that, even if our disk is an old one.
    pub(super) fn give_up_on(&mut self, silent: &[NodeId], term: u64, context: &mut Context) -> u64 {
        let forced = Override { end: self.last(), term: far_beyond(term) };
        self.raft.mut_store().note_override(forced);
        for &voter in silent {
            let incarnation = self.incarnation_of(voter).given_up();
            self.raft.mut_store().raise_incarnation(voter, incarnation);
            self.forget(voter, context);
        }
        forced.term
    }

    /// Whether the group was forced to go on without an entry that is known here to be committed. Any leader that loses
    /// its power may have further entries, which no follower took.
    pub(super) fn has_another_history(&self) -> bool {
        let lacks_ours = |it: &Override| {
            let index = self.committed();
            let is_lost = index > it.end.index || self.term_at(index) > Some(it.end.term);
            is_lost && self.last().term < it.term
        };
        self.is_superseded() && self.log().incarnations().overrides.iter().any(lacks_ours)
    }

    pub(super) fn stop_if_superseded(&self) -> Result<(), Fatal> {
        match &self.recovery {
            _ if self.has_another_history() => Err(Fatal(FORKED.into())),
            _ if self.has_taken_part() && self.is_superseded() => Err(Fatal(SUPERSEDED.into())),
            _ if self.rollback_counter.is_put_back => Err(Fatal(PUT_BACK.into())),
            Some(recovery) if recovery.is_replaced => Err(Fatal(REPLACED.into())),
            _ => Ok(()),
        }
    }
}
