//! An idle group *dozes*: its heartbeats are far apart, and its followers wait that much longer for them.
//!
//! A leader that fails meanwhile is missed only once somebody wants the group. That somebody turns to a follower,
//! which *rouses* the others, and they give the leader what is left of the usual time. So a client waits no longer for
//! an election than it would have in a busy group. Nothing here bears on safety.

use super::Group;
use super::library::raft_id;
use protocol::message::replication::Body;
use protocol::{Context, NodeId};
use raft::StateRole;
use std::time::Duration;

/// A dozing leader sends one heartbeat in place of this many.
const SLOWDOWN: u32 = 10;

#[derive(Default)]
pub struct Doze {
    pub is_dozing: bool,
    /// A leader's heartbeats since the group was last wanted.
    pub idle_beats: u32,
}

impl Group {
    pub fn is_dozing(&self) -> bool {
        self.doze.is_dozing
    }

    /// To be called when a client comes, and when anybody takes a follower for the leader.
    pub fn rouse(&mut self, context: &mut Context) {
        self.doze.idle_beats = 0;
        if !std::mem::take(&mut self.doze.is_dozing) {
            return;
        }
        if self.raft.state == StateRole::Leader {
            self.timers.next = context.now;
            return;
        }
        self.expect_leader_within(self.config.timing.election * 3 / 5, context);
        for &voter in self.voters().iter().filter(|voter| **voter != self.config.me) {
            self.send(voter, Body::Rouse, context);
        }
    }

    fn nap(&self) -> Duration {
        self.config.timing.heartbeat * (SLOWDOWN - 1)
    }

    /// For a leader that is about to send a heartbeat.
    pub(super) fn consider_dozing(&mut self) {
        let (me, last, members) = (self.config.me, self.last().index, self.log().members());
        let has_all = |voter: &NodeId| {
            self.raft.prs().get(raft_id(*voter)).is_some_and(|progress| progress.matched == last)
                && self.peers.get(voter).is_none_or(|peer| peer.unanswered == 0)
        };
        let is_as_wanted =
            |wanted: &Vec<NodeId>| wanted.first() == Some(&me) && wanted.len() == members.voters.len();
        let is_at_rest = self.is_ready()
            && !self.timers.retiring
            && members.learners.is_empty()
            && members.voters.iter().all(has_all)
            && self.wanted.for_members(members).is_none_or(is_as_wanted);
        self.doze.idle_beats = if is_at_rest { self.doze.idle_beats.saturating_add(1) } else { 0 };
        self.doze.is_dozing =
            self.config.doze_after.is_some_and(|time| self.doze.idle_beats > self.heartbeats_in(time));
    }

    /// For a leader that has just queued a heartbeat.
    pub(super) fn announce_dozing(&mut self, context: &mut Context) {
        if self.doze.is_dozing {
            self.timers.next = self.timers.next + self.nap();
            self.send_raft_messages(context);
            self.followers()
                .into_iter()
                .for_each(|to| self.send(to, Body::Doze { term: self.term() }, context));
        }
    }

    pub(super) fn hear_doze(&mut self, from: NodeId, term: u64) {
        if term == self.term()
            && self.leader() == Some(from)
            && !std::mem::replace(&mut self.doze.is_dozing, true)
        {
            self.timers.next = self.timers.next + self.nap();
            self.timers.loyal_until = self.timers.loyal_until + self.nap();
        }
    }
}
