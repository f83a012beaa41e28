//! Decides which checker should have which keys, and hands them over without a cold start.
//!
//! Nobody can go around a checker, so its keys move: off a machine that is [starved](starvation), and away from
//! a bucket that is [hot](heat). Either way the checkers that gain keys first *prepare*: they follow those keys in
//! the stream until they have their recent history. Only then is the new generation proposed.
//!
//! None of this bears on safety. A checker that is given a partition unprepared reads the history then, and commits wait.

mod heat;
mod starvation;

use crate::Config;
use crate::node::Steps;
use heat::Heat;
use protocol::message::admin::Admin;
use protocol::message::cut::ToSequencer;
use protocol::message::load::Partitioning;
use protocol::{
    Context, Epoch, Generation, KeyRange, NodeId, PartitionOwner, RangeMap, Report, Role, Time, Topology,
    timing,
};
pub use starvation::CONTRAST;
use starvation::{Move, Starvation};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// A hand-over for which the checkers are not prepared by then is given up.
const HANDOVER_TIMEOUT: Duration = timing::LEASE;

type PartitionMap = RangeMap<Option<PartitionOwner>>;

/// The part of placement that acts between its rounds, at each *glance* at the checkers and the sequencer.
#[derive(Default)]
pub struct Partitions {
    starvation: Starvation,
    heat: Heat,
    handover: Option<Handover>,
    /// The checkers and replicas of the sequencer that have said since the last glance that they are ready.
    ready: BTreeSet<NodeId>,
    /// The newest that any of them has named.
    epoch: Epoch,
}

struct Handover {
    /// What it counts as, among placement's steps.
    step: &'static str,
    /// The generation whose partitions it was worked out from.
    generation: Generation,
    partitions: PartitionMap,
    unprepared: BTreeSet<NodeId>,
    deadline: Time,
    is_proposed: bool,
}

impl Partitions {
    /// `leader` has just come to lead the sequencer, so whatever we knew is stale.
    pub fn take_over(&mut self, leader: NodeId, topology: &Topology, now: Time) {
        *self = Partitions { starvation: std::mem::take(&mut self.starvation), ..Partitions::default() };
        self.starvation.take_over(topology.nodes.get(&leader).map(|spec| &spec.machine[..]), now);
    }

    pub fn hear_report(&mut self, node: NodeId, report: &Report, topology: &Topology, now: Time) {
        let is_watched = |role| matches!(role, Role::Checker | Role::Sequencer);
        let Some(spec) = topology.nodes.get(&node).filter(|spec| is_watched(spec.role)) else { return };
        self.epoch = self.epoch.max(report.epoch.unwrap_or_default());
        self.ready.extend((report.ready && !spec.draining).then_some(node));
        report.lateness().into_iter().for_each(|lateness| self.starvation.hear(&spec.machine, lateness));
        if let (Role::Checker, Some(micros)) = (spec.role, report.metric(Report::PROCESSOR_TIME)) {
            self.heat.hear_processor_time(node, Duration::from_micros(micros), now);
        }
    }

    /// `leader` is the sequencer's.
    pub fn hear_checker(
        &mut self,
        checker: NodeId,
        message: Partitioning,
        leader: NodeId,
        topology: &Topology,
        steps: &mut Steps,
        context: &mut Context,
    ) {
        match (message, &mut self.handover) {
            (Partitioning::Load { requests_per_second, keys }, _) => {
                self.heat.hear(checker, requests_per_second, keys)
            }
            (Partitioning::Prepared { ranges }, Some(handover)) => {
                let is_news = ranges == ranges_of(checker, &handover.partitions)
                    && handover.unprepared.remove(&checker);
                if is_news {
                    handover.propose_if_prepared(leader, topology, steps, context);
                }
            }
            _ => {}
        }
    }

    /// Weighs what the checkers have said of their load, and asks again.
    fn review_load(&mut self, topology: &Topology, config: &Config, context: &mut Context) {
        if let Some(partitions) = self.heat.plan(topology, config).filter(|_| self.handover.is_none()) {
            self.handover = Some(Handover::new("seat_reshapes", partitions, topology, context.now));
        }
        owners(&topology.checkers)
            .into_iter()
            .for_each(|checker| context.send(checker, Partitioning::GetLoad));
    }

    /// Acts on the answers to the last glance, and asks again. `leader` is the sequencer's, and is asked anyway.
    pub fn glance(
        &mut self,
        leader: NodeId,
        topology: &Topology,
        config: &Config,
        steps: &mut Steps,
        context: &mut Context,
    ) {
        let is_over = |it: &mut Handover| it.generation != topology.generation || context.now >= it.deadline;
        if let Some(handover) = self.handover.take_if(is_over).filter(|it| !it.is_proposed) {
            tracing::info!(handover.step, unprepared = ?handover.unprepared, "giving up a hand-over of partitions");
        }
        let ready = std::mem::take(&mut self.ready);
        self.starvation.observe(config, context.now);
        if self.handover.is_none() {
            match self.starvation.plan(topology, leader, &ready, config, context.now) {
                Some(Move::Leader(heir)) => {
                    tracing::info!(%heir, "asking the sequencer's leader to leave its starved machine");
                    context.send(leader, Admin::HandOver(heir));
                    steps.count("leader_moves");
                }
                Some(Move::Partitions(partitions)) => {
                    self.handover = Some(Handover::new("seat_moves", partitions, topology, context.now));
                }
                None => {}
            }
        }
        self.review_load(topology, config, context);
        if let Some(handover) = &mut self.handover {
            // Those that are prepared are asked again too, or they would soon stop following.
            for checker in gainers(&handover.partitions, topology) {
                let ranges = ranges_of(checker, &handover.partitions);
                context.send(checker, Partitioning::Prepare { ranges, through: self.epoch });
            }
            handover.propose_if_prepared(leader, topology, steps, context);
        }
        let watched = topology.nodes_in(Role::Checker).chain(topology.sequencer.iter().copied());
        watched.filter(|node| *node != leader).for_each(|node| context.send(node, Admin::Inspect));
    }
}

impl Handover {
    fn new(step: &'static str, partitions: PartitionMap, topology: &Topology, now: Time) -> Handover {
        let (generation, unprepared) = (topology.generation, gainers(&partitions, topology));
        Handover {
            step,
            generation,
            partitions,
            unprepared,
            deadline: now + HANDOVER_TIMEOUT,
            is_proposed: false,
        }
    }

    /// It may lose to another proposal, so it is repeated until the generation changes.
    fn propose_if_prepared(
        &mut self,
        leader: NodeId,
        topology: &Topology,
        steps: &mut Steps,
        context: &mut Context,
    ) {
        if !self.unprepared.is_empty() || self.generation != topology.generation {
            return;
        }
        if !std::mem::replace(&mut self.is_proposed, true) {
            tracing::info!(self.step, gainers = ?gainers(&self.partitions, topology), "handing over checkers' keys");
            steps.count(self.step);
        }
        let next =
            Topology { version: topology.version + 1, checkers: self.partitions.clone(), ..topology.clone() };
        context.send(leader, ToSequencer::Propose(Arc::new(next)));
    }
}

fn owners(partitions: &PartitionMap) -> BTreeSet<NodeId> {
    partitions.values().flatten().map(|owner| owner.node).collect()
}

fn ranges_of(checker: NodeId, partitions: &PartitionMap) -> Vec<KeyRange> {
    let own =
        partitions.pieces().iter().filter(|(_, owner)| owner.is_some_and(|owner| owner.node == checker));
    own.map(|(range, _)| range.clone()).collect()
}

/// The checkers to which `partitions` gives some key that they do not have in `topology`.
fn gainers(partitions: &PartitionMap, topology: &Topology) -> BTreeSet<NodeId> {
    let gainer = |(range, owner): &(KeyRange, Option<PartitionOwner>)| {
        let node = (*owner)?.node;
        topology.checkers.divide(range).any(|(_, old)| old.is_none_or(|old| old.node != node)).then_some(node)
    };
    partitions.pieces().iter().filter_map(gainer).collect()
}
