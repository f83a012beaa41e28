//! Moves the membership towards a wanted list of replicas.
//!
//! Invariant: each change adds or removes at most one voter, and is proposed only when the one
//! before it and an entry of the leader's own term are committed. What follows a change is committed
//! by the new voters alone, since those are all that a replica which comes back will ask.

use super::Group;
use super::library::{node_id, raft_id};
use protocol::NodeId;
use protocol::message::replication::{Content, Members};
use raft::StateRole;
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfChangeV2};

#[derive(Default)]
pub struct Wanted {
    pub version: u64,
    pub replicas: Vec<NodeId>,
    /// How many this replica has sent, as a leader, since it was given that list.
    pub heartbeats: u32,
}

impl Wanted {
    /// The list, unless the members come from a newer one: a replica starts with a stale list.
    pub fn for_members(&self, members: &Members) -> Option<&Vec<NodeId>> {
        (self.version >= members.version && !self.replicas.is_empty()).then_some(&self.replicas)
    }
}

impl Group {
    pub(super) fn change_members(&mut self) {
        if self.leading().is_some()
            && !self.has_reservation()
            && self.log().pending_change().is_none()
            && let Some(members) = self.next_members()
            && let Some(position) = self.append(Content::Members(members.clone()))
        {
            tracing::info!(?members.voters, ?members.learners, "changing the membership");
            // Makes the library tell the followers at once when this is committed.
            self.raft.pending_conf_index = position.index;
            self.counters.member_changes += 1;
        }
    }

    fn next_members(&self) -> Option<Members> {
        let current @ Members { voters, learners, .. } = self.log().members();
        let wanted = self.wanted.for_members(current)?;
        if learners.is_empty() && voters.len() == wanted.len() && wanted.iter().all(|id| voters.contains(id))
        {
            return None;
        }
        let missing: Vec<_> = wanted.iter().copied().filter(|replica| !voters.contains(replica)).collect();
        let mut unwanted = voters.iter().filter(|voter| !wanted.contains(voter) && **voter != self.config.me);
        let others_answer = |leaver| voters.iter().all(|voter| voter == leaver || !self.is_silent(*voter));

        // One that is only slow or paused is still a vote, for the moment when another dies.
        let limit = self.heartbeats_in(super::LONGEST_SYNC);
        let is_dead = |voter| self.peers.get(voter).is_some_and(|peer| peer.unanswered >= limit);
        let mut next =
            Members { version: self.wanted.version, voters: voters.clone(), learners: missing.clone() };
        if let Some(dead) = unwanted.clone().find(|voter| is_dead(*voter) && voters.len() > 2) {
            // It goes first, because nobody can restart for as long as a voter is silent. But two voters survive no
            // loss, so it has one more heartbeat in which to show that it has come back.
            if self.wanted.heartbeats < 2 {
                return None;
            }
            next.voters.retain(|voter| voter != dead);
        } else if let Some(ready) = missing.iter().find(|id| learners.contains(id) && self.keeps_up(**id)) {
            next.learners.retain(|learner| learner != ready);
            next.voters.push(*ready);
        } else if let Some(leaver) =
            unwanted.find(|voter| voters.len() > wanted.len() && others_answer(*voter))
        {
            next.voters.retain(|voter| voter != leaver);
        }
        assert!(
            next.voters.len().abs_diff(voters.len()) <= 1 && next.voters.contains(&self.config.me),
            "a leader would change the voters from {voters:?} to {:?}",
            next.voters
        );
        (next.voters != *voters || next.learners != *learners).then_some(next)
    }

    /// Takes back what the library has just committed past `index`, before anyone hears of it.
    pub(super) fn limit_commit(&mut self, index: u64) {
        self.raft.raft_log.committed = self.raft.raft_log.committed.min(index);
        self.raft.msgs.iter_mut().for_each(|message| message.commit = message.commit.min(index));
    }

    /// Tells the library the membership that is in force in the log.
    pub(super) fn adopt_members(&mut self) {
        let members = self.log().members().clone();
        let known = self.raft.prs().iter().filter_map(|(id, _)| node_id(*id));
        let gone = known.filter(|id| !members.voters.contains(id) && !members.learners.contains(id));
        let changes: Vec<_> = (members.voters.iter().map(|id| (ConfChangeType::AddNode, *id)))
            .chain(members.learners.iter().map(|id| (ConfChangeType::AddLearnerNode, *id)))
            .chain(gone.map(|id| (ConfChangeType::RemoveNode, id)))
            .collect();
        for (change_type, id) in changes {
            let change =
                ConfChangeSingle { change_type, node_id: raft_id(id), ..ConfChangeSingle::default() };
            let change = ConfChangeV2 { changes: vec![change].into(), ..ConfChangeV2::default() };
            self.raft.apply_conf_change(&change).expect("each step changes at most one voter");
        }
        // The library counts after each step, when the voters may still be the old ones.
        self.limit_commit(self.committed());
        // A leader may have inherited its own removal, and the library would lead on and panic.
        if !self.raft.promotable() && self.raft.state != StateRole::Follower {
            self.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        if self.raft.state == StateRole::Leader {
            self.raft.maybe_commit();
        }
        self.adopted = members;
    }
}
