//! A cluster that changes shape: the supervisors, and an operator who adds and drains nodes.
//!
//! Placement itself is the production code. With thresholds of a few hundred bytes and a few reads a
//! second it splits, moves and merges all the time, and takes most faults for deaths.

use crate::dice::Dice;
use crate::nemesis::Repair;
use crate::run::Run;
use protocol::message::admin::Admin;
use protocol::message::stream::ToRouter;
use protocol::{Context, Fatal, Message, Node, NodeId, NodeSpec, Report, Role, Time, Topology};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Answers an operator's questions for a node, as the runtime does.
pub struct Inspectable {
    pub node: Box<dyn Node>,
    /// That of its machine.
    pub lateness: Rc<Cell<Duration>>,
    pub crashes: Rc<Cell<u32>>,
}

impl Node for Inspectable {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            Message::Admin(Admin::Inspect) => {
                let mut report = self.node.report();
                report.metrics.retain(|(name, _)| name == Report::SYNC_TIME);
                report.metrics.push((Report::LATENESS.to_owned(), self.lateness.get().as_micros() as u64));
                if !context.processor_time.is_zero() {
                    let micros = context.processor_time.as_micros() as u64;
                    report.metrics.push((Report::PROCESSOR_TIME.to_owned(), micros));
                }
                if self.crashes.get() > 0 {
                    report.metrics.push((Report::CRASHES.to_owned(), self.crashes.get().into()));
                }
                context
                    .send(from, Admin::Report { report, pid: 0, topology_version: self.topology().version });
            }
            Message::Admin(Admin::GetTopology) => context.send(from, Admin::Topology(self.topology())),
            Message::Admin(Admin::GetUpdate { known }) => {
                context.send(from, Admin::Update(self.topology().update_from(known)))
            }
            message => self.node.receive(from, message, context),
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        self.node.tick(context)
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.node.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.node.topology()
    }

    fn report(&self) -> Report {
        self.node.report()
    }
}

/// A visitor that makes one proposal, which may well be lost or come too late.
struct Proposer {
    proposal: Arc<Topology>,
    router: Option<NodeId>,
}

impl Node for Proposer {
    fn receive(&mut self, _: NodeId, _: Message, _: &mut Context) {}

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        if let Some(router) = self.router.take() {
            context.send(router, ToRouter::Propose(self.proposal.clone()));
        }
        Ok(Time::NEVER)
    }

    fn topology(&self) -> Arc<Topology> {
        self.proposal.clone()
    }

    fn report(&self) -> Report {
        Report::default()
    }
}

impl Run {
    /// Starts the nodes that a new topology names, and ends those that it has dropped.
    pub fn follow_topology(&mut self) {
        let topology = self.cluster.topology();
        if topology.version == self.supervised.version {
            return;
        }
        check_apart(&topology);
        let before = std::mem::replace(&mut self.supervised, topology.clone());
        for &id in before.nodes.keys().filter(|id| !topology.nodes.contains_key(id)) {
            self.note(format_args!("{id} is removed"));
            self.cluster.crash(id, true);
            self.damage.forget(id);
        }
        for (&id, spec) in topology.nodes.iter().filter(|(id, _)| !before.nodes.contains_key(id)) {
            self.note(format_args!("{id} is added: {spec:?}"));
            match self.lost_until.get(&spec.machine).filter(|until| **until > self.now()) {
                Some(until) => self.repairs.push((*until, Repair::Restart(id))),
                None => self.cluster.start_node(id),
            }
        }
    }

    /// Asks for one change, of the kinds that `ledgerline scale` makes.
    pub fn rearrange(&mut self) {
        let mut next = Topology::clone(&self.cluster.topology());
        let (dice, mut machines) = (&mut self.dice, self.cluster.plan.machines.clone());
        dice.shuffle(&mut machines);
        let plan = &self.cluster.plan;
        let mut add = |next: &mut Topology, role| {
            let machine = machines.pop().expect("there are three machines");
            next.add_node(NodeSpec {
                zone: plan.zone_of(&machine),
                ..NodeSpec::new(role, format!("{machine}:0"), machine)
            })
        };
        match dice.between(0..=8) {
            0 | 1 => (0..dice.between(1..=3)).for_each(|_| _ = add(&mut next, Role::Storage)),
            2 => _ = add(&mut next, Role::Checker),
            3 => (0..2).for_each(|_| _ = add(&mut next, Role::Router)),
            4 => {
                let replicas = (0..3).map(|_| add(&mut next, Role::Journal)).collect();
                next.found_journal(replicas);
            }
            5 => drain_group(&mut next, dice),
            _ => replace_one(&mut next, dice),
        }
        self.propose(next);
    }

    /// Destroys a machine if three would be left, and expects its replicas to be rebuilt unaided.
    pub fn perhaps_destroy_a_machine(&mut self) {
        let topology = self.cluster.topology();
        let machines: BTreeSet<_> = topology.nodes.values().map(|spec| &spec.machine).collect();
        if self.cluster.planners.is_empty() || machines.len() <= 3 {
            return;
        }
        let machine = self.machine_to_spare();
        self.note(format_args!("FAULT {machine} is destroyed"));
        self.stage.count("machines_destroyed_total");
        self.cluster.plan.machines.retain(|other| *other != machine);
        self.cluster.destroyed = Some(machine.clone());
        self.stage
            .damaged_stores
            .borrow_mut()
            .extend(topology.nodes_in(Role::Storage).filter(|id| topology.nodes[id].machine == machine));
        self.rush();
        self.kill(&self.on_machine(&machine), false, Time::NEVER);
        let is_lost = |run: &Run, id: &NodeId| run.cluster.topology().nodes[id].machine == machine;
        self.await_none("these are never replaced", |run| {
            groups(&run.cluster.topology()).flatten().copied().filter(|id| is_lost(run, id)).collect()
        });
        // Only now does the operator strike it off the list.
        for _ in 0..100 {
            let mut next = Topology::clone(&self.cluster.topology());
            let listed: Vec<_> = next.nodes.keys().copied().filter(|id| is_lost(self, id)).collect();
            if listed.is_empty() {
                return self.recover();
            }
            listed.into_iter().for_each(|id| next.drain(id));
            self.propose(next);
            self.pass(Duration::from_millis(250));
        }
        panic!("no progress: the nodes of {machine} are never removed");
    }

    pub fn propose(&mut self, mut next: Topology) {
        next.version += 1;
        self.note(format_args!("the operator proposes {next:?}"));
        let router = Some(self.dice.pick(&next.shards.values().flatten().copied().collect::<Vec<_>>()));
        self.visit(Box::new(Proposer { proposal: Arc::new(next), router }));
    }

    /// The nodes that keep the cluster from being as the operator wants it.
    pub fn unsettled(&self) -> Vec<NodeId> {
        let topology = self.cluster.topology();
        let draining = topology.nodes.iter().filter(|(_, spec)| spec.draining).map(|(id, _)| *id);
        let joining = topology.ranges.values().flat_map(|range| &range.joining).map(|join| join.node);
        let unopened = topology.journals.values().filter(|it| !it.open).map(|journal| journal.replicas[0]);
        draining.chain(joining).chain(unopened).chain(topology.stand_ins.keys().copied()).collect()
    }
}

/// Drains a whole journal or shard, unless it is the last.
fn drain_group(topology: &mut Topology, dice: &mut Dice) {
    let mut groups: Vec<_> = match dice.percent(50) {
        true => topology.journals.values().filter(|it| it.open).map(|it| it.replicas.clone()).collect(),
        false => topology.shards.values().cloned().collect(),
    };
    groups.retain(|group| group.iter().all(|id| !topology.nodes[id].draining));
    if groups.len() > 1 {
        dice.pick(&groups).into_iter().for_each(|id| topology.drain(id));
    }
}

/// Drains any node, and adds its like on the same machine, where there is always a place for it.
fn replace_one(topology: &mut Topology, dice: &mut Dice) {
    let staying = topology.nodes.iter().filter(|(_, spec)| !spec.draining).map(|(id, _)| *id);
    let id = dice.pick(&staying.collect::<Vec<_>>());
    topology.add_node(topology.nodes[&id].clone());
    topology.drain(id);
}

/// The replicas of each range, of each journal and of the sequencer.
pub fn groups(topology: &Topology) -> impl Iterator<Item = &Vec<NodeId>> {
    let ranges = topology.ranges.values().map(|range| &range.replicas);
    let journals = topology.journals.values().map(|journal| &journal.replicas);
    ranges.chain(journals).chain([&topology.sequencer])
}

fn check_apart(topology: &Topology) {
    for group in groups(topology) {
        let machines: BTreeSet<_> = group.iter().map(|id| &topology.nodes[id].machine).collect();
        assert!(machines.len() == group.len().max(3), "misplaced: {group:?} are on {machines:?}");
    }
}
