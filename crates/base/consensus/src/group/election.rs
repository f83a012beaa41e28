//! When to stand for election, when to step down, and when to hand over.
//!
//! The library's own clock never ticks, because it draws timeouts from a generator that no seed
//! controls. Nothing here bears on safety.

use super::Group;
use super::library::{node_id, raft_id};
use super::recovery::recency;
use protocol::message::replication::{Body, Raft};
use protocol::{Context, NodeId, Time};
use raft::eraftpb::{Message, MessageType};
use raft::{CAMPAIGN_PRE_ELECTION, INVALID_ID, ProgressState, StateRole};
use rand::Rng;
use std::time::Duration;

#[derive(Default)]
pub struct Timers {
    /// A leader's next heartbeat, or anyone else's next campaign.
    pub next: Time,
    /// Until then, a follower ignores those who would replace its leader.
    pub loyal_until: Time,
    /// Until then, a follower leaves it to its leader to make up for lost messages.
    pub settle_at: Time,
    /// Campaigns since a leader was last known.
    campaigns: u32,
    /// A leader takes no proposals while it hands over, so it gives that up after a while.
    hand_over_until: Time,
    /// The term that the leader's side of all this was last set up for.
    led_term: u64,
    /// A leader's commit index at its last heartbeat.
    committed_at_beat: u64,
    /// A leader's heartbeats since a sync last finished, while it had something to sync.
    pub beats_without_sync: u32,
    /// This process is about to stop, and must not lead.
    pub retiring: bool,
    /// Who the leader has been asked to hand over to, in this turn.
    pub heir: Option<NodeId>,
}

fn up_to(limit: Duration, context: &mut Context) -> Duration {
    limit.mul_f64(context.random.random())
}

impl Group {
    pub(super) fn before_step(&mut self, from: NodeId, message: &Raft, context: &mut Context) {
        let Raft::RequestVote { trial, last, .. } = message else { return };
        if self.raft.state == StateRole::Follower && context.now >= self.timers.loyal_until {
            self.raft.leader_id = INVALID_ID;
        }
        // Of two who stand at once, one gives way, or they would split the vote.
        let is_better = (recency(*last), self.config.me) > (recency(self.last()), from);
        if *trial && is_better && self.raft.state == StateRole::PreCandidate {
            self.raft.become_follower(self.term(), INVALID_ID);
        }
    }

    pub(super) fn after_step(&mut self, from: NodeId, term: u64, kind: MessageType, context: &mut Context) {
        use MessageType::*;
        let timing = self.config.timing;
        match kind {
            MsgAppend | MsgHeartbeat | MsgSnapshot if term == self.term() && self.leader() == Some(from) => {
                self.expect_leader_within(timing.election, context);
                self.put_off_settling(context.now);
                (self.timers.campaigns, self.doze.is_dozing) = (0, false);
            }
            MsgAppendResponse | MsgHeartbeatResponse if term == self.term() => self.peer(from).unanswered = 0,
            MsgRequestVote if self.raft.vote == raft_id(from) => {
                self.timers.next = context.now + timing.election
            }
            MsgRequestPreVoteResponse | MsgTimeoutNow if self.raft.state == StateRole::Candidate => {
                self.timers.next = context.now + self.random_timeout(8 * timing.election, context);
            }
            _ => {}
        }
    }

    pub(super) fn expect_leader_within(&mut self, time: Duration, context: &mut Context) {
        // Loyalty ends first, so that the first follower to give up finds the other willing.
        self.timers.loyal_until = context.now + time * 3 / 4;
        self.timers.next = context.now + time + up_to(self.config.timing.heartbeat, context);
    }

    /// Stands soon, but a `step` after each who comes earlier in the wanted list.
    pub(super) fn expect_no_leader(&mut self, step: Duration, context: &mut Context) {
        let others = self.wanted.replicas.iter().filter(|replica| Some(**replica) != self.leader());
        let rank = others.take_while(|replica| **replica != self.config.me).count() as u32;
        self.timers.next = context.now + self.config.timing.heartbeat / 4 + step * rank;
        self.timers.loyal_until = Time::ZERO;
    }

    /// How long to wait for a campaign. It doubles each time, so that slow disks can finish one.
    fn random_timeout(&self, limit: Duration, context: &mut Context) -> Duration {
        let wait = (self.config.timing.heartbeat * (1 << self.timers.campaigns.min(8))).min(limit);
        self.distance + wait + up_to(wait, context)
    }

    pub(super) fn run_timers(&mut self, context: &mut Context) {
        let heir = self.timers.heir.take();
        if self.raft.state != StateRole::Leader {
            if context.now >= self.timers.next {
                self.campaign(context);
            }
            return;
        }
        if self.timers.led_term != self.term() {
            self.take_office(context);
        }
        if context.now >= self.timers.hand_over_until {
            self.raft.abort_leader_transfer();
        }
        if context.now >= self.timers.next {
            self.beat(context);
        }
        if self.raft.state == StateRole::Leader && !self.is_handing_over() && !self.has_reservation() {
            self.consider_handing_over(heir, context);
        }
    }

    fn campaign(&mut self, context: &mut Context) {
        self.doze = Default::default();
        self.timers.next = context.now + self.random_timeout(self.config.timing.election / 2, context);
        // The library insists that a new leader's log is durable, and a lone voter wins at once.
        let is_durable =
            self.raft.raft_log.persisted == self.last().index && self.log().unsynced_bytes() == 0;
        if self.raft.promotable() && is_durable && !self.timers.retiring {
            self.timers.campaigns += 1;
            self.raft.campaign(CAMPAIGN_PRE_ELECTION);
            self.settle(None);
            if self.raft.state == StateRole::Leader {
                self.take_office(context);
            }
        }
    }

    fn take_office(&mut self, context: &mut Context) {
        (self.timers.led_term, self.timers.campaigns) = (self.term(), 0);
        self.timers.next = context.now + self.config.timing.heartbeat;
        self.peers.values_mut().for_each(|peer| (peer.unanswered, peer.steady, peer.lapses) = (0, 0, [0; 2]));
        self.counters.elections_won += 1;
        tracing::info!(term = self.term(), "elected leader");
    }

    pub(super) fn heartbeats_in(&self, time: Duration) -> u32 {
        time.div_duration_f64(self.config.timing.heartbeat).ceil() as u32
    }

    /// Whether a leader has gone without this replica's answer for longer than a stall explains.
    pub(super) fn is_silent(&self, replica: NodeId) -> bool {
        let limit = self.heartbeats_in(self.config.timing.election);
        self.peers.get(&replica).is_some_and(|peer| peer.unanswered >= limit)
    }

    /// Whether a follower answers, and lacks no more of the log than one message holds.
    pub(super) fn keeps_up(&self, replica: NodeId) -> bool {
        let progress = self.raft.prs().get(raft_id(replica));
        // The library leaves a follower on probation until it accepts another entry, and an idle log has none.
        let progress = progress.filter(|progress| {
            progress.state == ProgressState::Replicate || progress.matched == self.last().index
        });
        let lag =
            |matched| self.log().bytes_after(matched) - self.log().bytes_after(matched.max(self.committed()));
        self.peers.get(&replica).is_some_and(|peer| peer.unanswered <= 2)
            && progress.is_some_and(|progress| lag(progress.matched) <= self.config.message_bytes)
    }

    /// Whether every follower has lately lapsed, and one of them twice. Then it is likely that our own machine loses
    /// packets, and that they hear each other better. They are seldom silent at the same time, for all that.
    fn is_hard_to_reach(&self) -> bool {
        let lapses = |follower| {
            self.peers.get(follower).map_or(0, |it| it.lapses.iter().filter(|left| **left > 0).count())
        };
        let followers = self.followers();
        followers.len() > 1
            && followers.iter().all(|it| lapses(it) > 0)
            && followers.iter().any(|it| lapses(it) > 1)
    }

    fn beat(&mut self, context: &mut Context) {
        self.timers.next = context.now + self.config.timing.heartbeat;
        let voters = &self.log().members().voters;
        let is_alone = 2 * voters.iter().filter(|voter| !self.is_silent(**voter)).count() <= voters.len();
        if is_alone || self.is_hard_to_reach() {
            tracing::warn!(term = self.term(), is_alone, "stepping down: no quorum answers in time");
            self.followers()
                .into_iter()
                .for_each(|follower| self.send(follower, Body::Resign { term: self.term() }, context));
            self.raft.msgs.clear();
            self.timers.next = context.now + self.config.timing.election;
            return self.raft.become_follower(self.term(), INVALID_ID);
        }
        self.consider_dozing();
        let election = self.config.timing.election;
        let (lapse, memory) = (self.heartbeats_in(election * 3 / 4), self.heartbeats_in(election * 5));
        for follower in self.followers() {
            let matched = self.raft.prs().get(raft_id(follower)).map_or(0, |progress| progress.matched);
            let is_prompt = self.keeps_up(follower) && matched >= self.timers.committed_at_beat;
            let peer = self.peer(follower);
            peer.steady = if is_prompt { peer.steady.saturating_add(1) } else { 0 };
            peer.unanswered = peer.unanswered.saturating_add(1);
            peer.lapses = peer.lapses.map(|left| left.saturating_sub(1));
            if peer.unanswered == lapse {
                peer.lapses = [memory, peer.lapses[0]];
            }
        }
        self.timers.committed_at_beat = self.committed();
        self.wanted.heartbeats = self.wanted.heartbeats.saturating_add(1);
        self.timers.beats_without_sync += u32::from(self.log().unsynced_bytes() > 0);
        // The library waits for the answer to a base for ever, and it may have been lost.
        let stuck =
            self.raft.mut_prs().iter_mut().filter(|(_, progress)| progress.state == ProgressState::Snapshot);
        stuck.for_each(|(_, progress)| progress.become_probe());
        self.raft.ping();
        self.announce_dozing(context);
    }

    pub(super) fn followers(&self) -> Vec<NodeId> {
        self.raft.prs().iter().filter_map(|(id, _)| node_id(*id)).filter(|id| *id != self.config.me).collect()
    }

    fn consider_handing_over(&mut self, heir: Option<NodeId>, context: &mut Context) {
        // After one that failed, take proposals for at least as long as it held them up.
        if context.now < self.timers.hand_over_until + self.config.timing.election && !self.timers.retiring {
            return;
        }
        let Some(successor) = self.successor(heir) else { return };
        tracing::info!(%successor, "handing over leadership");
        self.timers.hand_over_until = context.now + self.config.timing.election / 2;
        let msg_type = MessageType::MsgTransferLeader;
        _ = self.raft.step(Message { msg_type, from: raft_id(successor), ..Message::default() });
        self.peer(successor).steady = 0;
        self.counters.hand_overs += 1;
    }

    fn successor(&self, heir: Option<NodeId>) -> Option<NodeId> {
        let (me, members) = (self.config.me, self.log().members());
        let is_fit =
            |replica: &NodeId| *replica != me && members.voters.contains(replica) && self.keeps_up(*replica);
        let wanted = self.wanted.for_members(members).unwrap_or(&members.voters);
        // Its followers commit without it, but what it cannot sync piles up in its memory.
        let disk_hangs =
            self.timers.beats_without_sync > self.heartbeats_in(10 * self.config.timing.election);
        if self.timers.retiring || disk_hangs || !wanted.contains(&me) {
            return wanted.iter().copied().find(is_fit);
        }
        if heir.is_some() {
            return heir.filter(is_fit).filter(|heir| wanted.contains(heir));
        }
        let heartbeats = self.heartbeats_in(self.config.return_leadership_after?);
        let is_steady = |first: &NodeId| self.peers.get(first).is_some_and(|peer| peer.steady >= heartbeats);
        wanted.first().copied().filter(is_steady).filter(is_fit)
    }
}
