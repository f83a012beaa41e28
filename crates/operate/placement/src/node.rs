//! The rounds: ask, wait for the answers, plan, propose. Between them, glances at what has to move quickly.

use crate::distance::Distance;
use crate::followers::Followers;
use crate::partitions::Partitions;
use crate::starved_stores::StarvedStores;
use crate::survey::Survey;
use crate::{Config, groups, ranges};
use protocol::message::admin::Admin;
use protocol::message::cut::{Awaited, ToSequencer};
use protocol::message::load::GetLoad;
use protocol::{ClusterVersion, Context, Fatal, Message, Node, NodeId, Report, Role, Time, Topology};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many times each kind of step has been proposed.
#[derive(Default)]
pub struct Steps {
    counts: BTreeMap<&'static str, u64>,
    /// For the steps that start a copy: how large their ranges were.
    copy_bytes: BTreeMap<&'static str, u64>,
}

impl Steps {
    pub fn count(&mut self, step: &'static str) {
        *self.counts.entry(step).or_default() += 1;
    }

    pub fn count_copy_bytes(&mut self, step: &'static str, bytes: u64) {
        *self.copy_bytes.entry(step).or_default() += bytes;
    }

    fn add(&mut self, other: Steps) {
        other.counts.into_iter().for_each(|(step, count)| *self.counts.entry(step).or_default() += count);
        other.copy_bytes.into_iter().for_each(|(step, bytes)| self.count_copy_bytes(step, bytes));
    }

    fn metrics(&self) -> Vec<(String, u64)> {
        let counts = self.counts.iter().map(|(step, count)| (format!("placement_{step}_total"), *count));
        let name = |step| format!("placement_copy_bytes_total{{reason=\"{step}\"}}");
        counts.chain(self.copy_bytes.iter().map(|(step, bytes)| (name(step), *bytes))).collect()
    }
}

/// A visitor that runs beside each replica of the sequencer, and acts while that replica leads.
pub struct Placement {
    config: Config,
    host: NodeId,
    topology: Arc<Topology>,
    host_leads: bool,
    /// The whole cluster has restarted, and not everybody has been heard.
    host_waits: bool,
    /// It outlasts the host's leadership for as long as it is [timing](Survey::is_timing) something. Otherwise frequent
    /// elections would put off every repair for good.
    survey: Option<Survey>,
    history: ranges::Memory,
    partitions: Partitions,
    followers: Followers,
    starved_stores: StarvedStores,
    /// What storage has served each second, by its answers in this round.
    reads: u64,
    distance: Distance,
    next_round: Time,
    next_glance: Time,
    /// The host has yet to answer in this round. Its later answers, to glances, would make storage look behind.
    awaits_host: bool,
    /// When to stop waiting for this round's answers.
    plan_at: Time,
    steps: Steps,
}

impl Placement {
    pub fn new(host: NodeId, seed: Arc<Topology>, config: Config) -> Placement {
        let (survey, history, partitions, next_round, steps) = Default::default();
        Placement {
            config,
            host,
            topology: seed,
            host_leads: false,
            host_waits: false,
            survey,
            history,
            partitions,
            followers: Followers::default(),
            starved_stores: StarvedStores::default(),
            reads: 0,
            distance: Distance::default(),
            next_round,
            next_glance: Time::ZERO,
            awaits_host: false,
            plan_at: Time::NEVER,
            steps,
        }
    }

    fn ask(&mut self, context: &mut Context) {
        self.next_round = context.now + self.config.round;
        let Some(survey) = &mut self.survey else { return };
        context.send(self.host, Admin::Inspect);
        self.awaits_host = true;
        survey.open_round(&self.topology);
        if self.host_leads {
            self.distance.open_round(context.now);
        }
        self.plan_at = context.now + self.config.round / 2;
        for (&node, spec) in self.topology.nodes.iter().filter(|(node, _)| **node != self.host) {
            match spec.role {
                // A store tells of each read only once, and that is for the leader.
                Role::Storage if self.host_leads => {
                    let large_bytes = self.history.range_bytes.max(self.config.most_range_bytes);
                    context.send(node, GetLoad { large_bytes })
                }
                _ => context.send(node, Admin::Inspect),
            }
        }
        // Where hardly anybody reads, it does not matter which stores are starved.
        if std::mem::take(&mut self.reads) >= self.config.least_excess_reads {
            self.starved_stores
                .lookouts(&self.topology)
                .iter()
                .for_each(|node| context.send(*node, Admin::Inspect));
        }
    }

    fn glance(&mut self, context: &mut Context) {
        self.next_glance = context.now + self.config.glance;
        context.send(self.host, Admin::Inspect);
        if self.host_leads {
            self.partitions.glance(self.host, &self.topology, &self.config, &mut self.steps, context);
        }
    }

    fn hear_host(&mut self, report: &Report, topology_version: u64, context: &mut Context) {
        self.host_waits = !Awaited::from_metrics(report.metrics.iter().map(|(name, _)| name)).is_empty();
        if std::mem::replace(&mut self.host_leads, report.leader) != report.leader {
            (self.history, self.followers) = Default::default();
            self.plan_at = Time::NEVER;
            self.survey.get_or_insert_with(|| Survey::new(&self.config)).keep_only_times();
            if report.leader {
                self.partitions.take_over(self.host, &self.topology, context.now);
            }
        }
        if topology_version > self.topology.version {
            context.send(self.host, Admin::GetUpdate { known: self.topology.version });
        }
    }

    fn plan(&mut self, context: &mut Context) {
        let Some(survey) = &mut self.survey else { return };
        let is_trusted = survey.close_round(self.host, &self.topology);
        if !self.host_leads {
            self.survey.take_if(|survey| !survey.is_timing(&self.topology));
            return;
        }
        if !is_trusted || self.host_waits || !self.topology.awaited.is_empty() {
            return;
        }
        let (mut next, mut steps) = (Topology::clone(&self.topology), Steps::default());
        let has_nodes = |machine: &String| self.topology.nodes.values().any(|spec| spec.machine == *machine);
        next.maintenance.retain(|machine, until| survey.epoch < *until && has_nodes(machine));
        self.distance.plan(&mut next);
        next.full_disks = survey.full_disks(&next);
        groups::plan(&mut next, survey, &self.config, &mut steps);
        self.followers.plan(&mut next, survey, &self.config, &mut steps);
        if next.cluster_version >= ClusterVersion::V10 {
            self.starved_stores.plan(&mut next, &mut steps);
        }
        ranges::plan(&mut next, survey, &mut self.history, &self.config, &mut steps);
        self.history.census.questions.drain(..).for_each(|(node, question)| context.send(node, question));
        if next.tier_edges != self.topology.tier_edges {
            tracing::info!(edges = ?next.tier_edges.0, "other tables belong on the hot machines");
        }
        if next != *self.topology {
            tracing::info!(version = next.version + 1, steps = ?steps.counts, "proposing a topology");
        }
        groups::remove_closed_journals(&mut next, &self.topology);
        if next != *self.topology {
            next.version += 1;
            context.send(self.host, ToSequencer::Propose(Arc::new(next)));
        }
        self.steps.add(steps);
    }
}

impl Node for Placement {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            Message::Admin(Admin::Report { report, topology_version, .. }) => {
                if from == self.host {
                    self.hear_host(&report, topology_version, context);
                }
                let Some(survey) = &mut self.survey else { return };
                if from != self.host || std::mem::take(&mut self.awaits_host) {
                    survey.hear_report(from, &report);
                }
                if !self.host_leads {
                    return;
                }
                self.partitions.hear_report(from, &report, &self.topology, context.now);
                if let Some((spec, lateness)) = self.topology.nodes.get(&from).zip(report.lateness()) {
                    self.followers.hear(&spec.machine, lateness);
                    self.starved_stores.hear(&spec.machine, lateness);
                }
            }
            Message::Partitioning(message) if self.host_leads => {
                self.partitions.hear_checker(
                    from,
                    message,
                    self.host,
                    &self.topology,
                    &mut self.steps,
                    context,
                );
            }
            Message::Admin(Admin::Update(update)) => {
                update.apply(&self.topology).into_iter().for_each(|topology| self.topology = topology);
            }
            Message::Tables(answer) => self.history.census.hear(answer),
            Message::Congested(_) => self.survey.iter_mut().for_each(|it| it.hear_of_congestion(from)),
            Message::Load(load) => {
                self.reads = self.reads.saturating_add(load.reads_per_second);
                if let Some(survey) = &mut self.survey {
                    if survey.hear_load(from, load) {
                        context.send(from, Admin::Inspect);
                    }
                    self.distance.hear(from, &self.topology, context.now);
                }
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        if context.now >= self.plan_at {
            self.plan(context);
            self.survey.iter_mut().for_each(Survey::forget_answers);
            self.plan_at = Time::NEVER;
        }
        if context.now >= self.next_round {
            self.ask(context);
        }
        if context.now >= self.next_glance {
            self.glance(context);
        }
        Ok(self.next_round.min(self.next_glance).min(self.plan_at))
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        Report { ready: true, leader: self.host_leads, epoch: None, metrics: self.steps.metrics() }
    }
}
