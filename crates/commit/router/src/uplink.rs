//! Finds the sequencer's leader, and tells it what we hold and what our subscribers say.

use crate::Config;
use crate::merge::Merger;
use protocol::message::cut::{Cut, Holdings, ToSequencer};
use protocol::message::stream::{Progress, ToRouter};
use protocol::{Context, CutId, JournalId, NodeId, Role, Time, Topology, limits, timing};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct Uplink {
    pub leader: Option<NodeId>,
    term: u64,
    heard_at: Time,
    /// When each replica last pushed a cut.
    pushed_at: BTreeMap<NodeId, Time>,
    reported_at: Time,
    has_news: bool,
    /// The least time between reports that travel alone.
    spacing: Duration,
    /// The version of the topology that it follows from.
    spaced_for: Option<u64>,
    /// The latest from each member, so it cannot outgrow the topology.
    progress: BTreeMap<NodeId, Progress>,
    /// The stores that have been off the ring since the last report.
    pub replayed: BTreeSet<NodeId>,
    /// Shown by subscribers. When it is full, others are dropped, and are shown again with the next renewal.
    unknown_cuts: BTreeMap<NodeId, CutId>,
    /// For each journal that says so, a covered index that it lacks.
    pub forgotten: BTreeMap<JournalId, u64>,
    /// The newest cut that this process has had. It outlasts a restart of the stream.
    pub seen: CutId,
    next_search: Time,
    /// When to remind all replicas that we want their cuts.
    listen_at: Time,
}

impl Uplink {
    /// Returns whether this is a new leader.
    pub fn follow(&mut self, leader: NodeId, term: u64) -> bool {
        let is_new = term > self.term;
        if is_new {
            (self.leader, self.term, self.has_news) = (Some(leader), term, true);
        }
        is_new
    }

    pub fn heard(&mut self, now: Time) {
        self.heard_at = now;
    }

    pub fn note_cut_from(&mut self, replica: NodeId, now: Time) {
        self.pushed_at.insert(replica, now);
        if self.leader == Some(replica) {
            self.heard(now);
        }
    }

    /// The sequencer's replicas that are pushing cuts, or all of them if none is. A checker that replaces another
    /// may need a replay at once, and cannot wait for a replica that was lost with the same machine.
    pub fn live_replicas(&mut self, topology: &Topology, now: Time) -> Vec<NodeId> {
        self.pushed_at.retain(|_, at| now - *at < Cut::IDLE_INTERVAL + timing::HEARTBEAT);
        let is_live = |replica: &NodeId| self.pushed_at.is_empty() || self.pushed_at.contains_key(replica);
        topology.sequencer.iter().copied().filter(is_live).collect()
    }

    fn is_silent(&self, config: &Config, now: Time) -> bool {
        now - self.heard_at > config.replica_timeout
    }

    pub fn note_news(&mut self) {
        self.has_news = true;
    }

    /// Storage's word can wait for the next heartbeat. A checker's partition may depend on its own.
    pub fn relay(&mut self, node: NodeId, progress: Progress) {
        self.has_news |= matches!(progress, Progress::Checker { .. });
        self.progress.insert(node, progress);
    }

    /// Only the sequencer's leader can tell whether we are behind, or a history has been lost.
    pub fn relay_unknown_cut(&mut self, node: NodeId, cut: CutId) {
        if self.unknown_cuts.len() < limits::BACKLOG {
            self.unknown_cuts.insert(node, cut);
        }
    }

    /// With no merger, we have yet to be told where to start.
    pub fn tick(
        &mut self,
        merger: Option<&Merger>,
        topology: &Topology,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        // Beside a request for a snapshot, a report costs no packet.
        let has_company = || context.outbox.iter().any(|(to, _)| Some(*to) == self.leader);
        let spacing = match self.has_news {
            true if has_company() => Duration::ZERO,
            true => self.spacing,
            false => config.heartbeat_interval,
        };
        if context.now < self.reported_at + spacing {
            return self.reported_at + spacing;
        }
        let replayed = std::mem::take(&mut self.replayed).into_iter().map(|node| (node, Progress::Replayed));
        let message = merger.map_or(ToSequencer::Join { seen: self.seen }, |merger| {
            ToSequencer::Holdings(Box::new(Holdings {
                shard: merger.range.clone(),
                merged: merger.merged().epoch,
                positions: merger.uncovered(),
                committed: merger.uncovered_and_committed(),
                changes_schema: merger.holds_uncovered_schema_change(),
                progress: std::mem::take(&mut self.progress).into_iter().chain(replayed).collect(),
                seen: self.seen,
                unknown_cuts: std::mem::take(&mut self.unknown_cuts).into_iter().collect(),
                forgotten: std::mem::take(&mut self.forgotten).into_iter().collect(),
            }))
        });
        if let Some(leader) = self.leader {
            context.send(leader, message);
        }
        if context.now >= self.listen_at {
            self.listen_at = context.now + config.heartbeat_interval * 5;
            topology.sequencer.iter().for_each(|replica| context.send(*replica, ToSequencer::Listen));
        }
        if self.leader.is_none() || self.is_silent(config, context.now) {
            self.search(topology, config, context);
        }
        if self.spaced_for.replace(topology.version) != Some(topology.version) {
            self.spacing = config.report_spacing(topology);
        }
        (self.reported_at, self.has_news) = (context.now, false);
        context.now + config.heartbeat_interval
    }

    /// Any replica will name the leader. If they have all been replaced since our topology was
    /// current, another router knows their successors, or else a store does.
    fn search(&mut self, topology: &Topology, config: &Config, context: &mut Context) {
        if context.now < self.next_search {
            return;
        }
        self.next_search = context.now + config.heartbeat_interval * 2;
        topology
            .sequencer
            .iter()
            .for_each(|replica| context.send(*replica, ToSequencer::Join { seen: self.seen }));
        let me = context.me;
        let others = topology.nodes_in(Role::Router).chain(topology.nodes_in(Role::Storage));
        if let Some(other) = others.filter(|other| *other != me).choose(&mut context.random) {
            context.send(other, ToRouter::GetTopology { known: topology.version });
        }
    }
}
