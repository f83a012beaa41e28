//! Which of the lives that stand for one replica counts.
//!
//! A machine that hangs and is replaced may wake, and a disk may be cloned. Two lives with one id could then each
//! make a majority with a different peer. So every life claims a *tenure*, higher than any before it, and rejoins only
//! once every other voter has that on its disk.
//!
//! Invariant: a replica believes nothing from a life whose tenure is below the latest that it knows. Each message
//! brings what its sender knows, so that also holds for voters who join later. A life that learns of a later one stops.

use super::Group;
use super::recovery::recency;
use protocol::message::replication::{Roll, Tenure};
use protocol::{Context, Fatal, NodeId};

/// Why a replica stops that has been taking part, and hears of a successor. That one may be gone by now.
pub const SUPERSEDED: &str = "a later life of this replica has joined its group";
/// Why a replica stops whose successor is running. Starting it again can only disturb that one.
pub const REPLACED: &str = "another machine has taken this replica's place, and is running";
/// Why a replica stops that has entries which its group went on without. The stores beside it may have them too.
pub const FORKED: &str =
    "this replica has entries that were lost when its group was forced to go on without it";

fn far_beyond(term: u64) -> u64 {
    ((term >> 32) + 1) << 32
}

fn sum(tenures: impl Iterator<Item = Tenure>) -> u64 {
    tenures.fold(0, |sum, tenure| sum.wrapping_add(tenure.number))
}

impl Group {
    /// The latest that is known here.
    pub fn tenure_of(&self, replica: NodeId) -> Tenure {
        self.log().tenures().get(&replica).copied().unwrap_or_default()
    }

    /// A claim is told only once it is durable, so a disk that has lost nothing is never taken for an earlier one.
    pub(super) fn own_tenure(&self) -> Tenure {
        self.log().synced_tenure(self.config.me)
    }

    pub(super) fn roll_for(&self, peer: NodeId) -> Roll {
        let others = || self.log().tenures().iter().filter(|(replica, _)| **replica != self.config.me);
        let own_sum = sum(others().map(|(_, tenure)| *tenure).chain([self.own_tenure()]));
        match self.peers.get(&peer).and_then(|peer| peer.roll_sum) == Some(own_sum) {
            true => Roll::Sum(own_sum),
            false => Roll::Whole(others().map(|(replica, tenure)| (*replica, *tenure)).collect()),
        }
    }

    pub(super) fn take_roll(&mut self, from: NodeId, tenure: Tenure, roll: Roll, context: &mut Context) {
        let (roll_sum, others) = match roll {
            Roll::Sum(sum) => (sum, Vec::new()),
            Roll::Whole(others) => (sum(others.iter().map(|(_, tenure)| *tenure).chain([tenure])), others),
        };
        self.peer(from).roll_sum = Some(roll_sum);
        for (replica, tenure) in others.into_iter().chain([(from, tenure)]) {
            if replica == self.config.me {
                self.successor = self.successor.max(tenure);
            } else if tenure > self.tenure_of(replica) {
                self.raft.mut_store().raise_tenure(replica, tenure);
                self.forget(replica, context);
                self.recovery.iter_mut().for_each(|recovery| recovery.forget(replica));
            }
        }
    }

    /// Whether some other life has claimed a later tenure than this disk has.
    pub(super) fn is_superseded(&self) -> bool {
        self.successor > self.tenure_of(self.config.me)
    }

    /// Keeps what shows that two lives of `peer` run at once. A life that ended before the outsider was seen cannot
    /// repeat the stamp that we have had since, so its messages are not `believed`.
    pub(super) fn watch_for_twins(&mut self, peer: NodeId, life: u64, tenure: Tenure, is_believed: bool) {
        let is_outdated = tenure < self.tenure_of(peer);
        match &mut self.peer(peer).outsider {
            Some((outsider, _)) if *outsider == life => {}
            outsider if is_outdated => *outsider = Some((life, false)),
            Some((_, is_taken)) => *is_taken |= is_believed,
            None => {}
        }
    }

    pub(super) fn is_place_taken(&self, peer: NodeId) -> bool {
        self.peers
            .get(&peer)
            .is_some_and(|it| it.stamp.is_some_and(|stamp| it.outsider == Some((stamp.life, true))))
    }

    /// For a replica that is forced to rejoin without `silent` voters: fences them, and returns the term to go on in.
    /// No earlier history can have used that, even if our disk is an old one.
    pub(super) fn give_up_on(&mut self, silent: &[NodeId], term: u64, context: &mut Context) -> u64 {
        let end = self.last();
        for &voter in silent {
            // One that has not been back since an earlier override must be measured against the log of that time.
            let tenure = self.tenure_of(voter);
            if !tenure.is_given_up() {
                self.raft.mut_store().raise_tenure(voter, tenure.given_up(end));
            }
            self.forget(voter, context);
        }
        far_beyond(term)
    }

    /// Whether the group gave this replica up, and lacked something that is here. A disk does not know of its last commits.
    fn has_another_history(&self) -> bool {
        self.successor.given_up_at.is_some_and(|end| {
            self.is_superseded()
                && recency(self.last()) > recency(end)
                && self.last().term < far_beyond(end.term)
        })
    }

    pub(super) fn stop_if_superseded(&self) -> Result<(), Fatal> {
        match &self.recovery {
            _ if self.has_another_history() => Err(Fatal(FORKED.into())),
            None if self.is_superseded() => Err(Fatal(SUPERSEDED.into())),
            Some(recovery) if recovery.is_replaced => Err(Fatal(REPLACED.into())),
            _ => Ok(()),
        }
    }
}
