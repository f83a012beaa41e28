//! Places everything but ranges: the sequencer, journals, routers, checkers and gateways.
//!
//! Invariant: a Raft group has one member replaced at a time, and only while the others answer.
//! The member that leaves stays in the topology, draining, until its group has moved on without it.

use crate::node::Steps;
use crate::sites::{add_on, crowding, recruit, recruit_in_zone};
use crate::survey::Survey;
use crate::{Config, stand_ins};
use protocol::{BUCKETS, ClusterVersion, HashSet, NodeId, NodeSpec, RangeMap, Removal, Role, Topology};

pub fn plan(topology: &mut Topology, survey: &Survey, config: &Config, steps: &mut Steps) {
    stand_ins::review(topology, survey, steps);
    let mut planner = Planner { topology, survey, steps };
    planner.remove_drained(config);
    planner.list_absent_gateways(config);
    planner.open_and_close_journals();
    planner.replace_members();
    planner.replace_checkers();
    planner.relieve_stores();
    planner.reshape_shards();
    planner.reshape_partitions();
}

/// Those that are closed in `current`. The sequencer keeps them until their entries can no longer be replayed.
pub fn remove_closed_journals(next: &mut Topology, current: &Topology) {
    next.journals.retain(|id, _| current.journals.get(id).is_none_or(|it| it.open || it.founding));
}

pub fn members(topology: &Topology, role: Role) -> Vec<NodeId> {
    match role {
        Role::Sequencer => topology.sequencer.clone(),
        Role::Journal => topology.journals.values().flat_map(|journal| journal.replicas.clone()).collect(),
        Role::Router => topology.shards.values().flatten().copied().collect(),
        Role::Checker => topology.checkers.values().flatten().map(|owner| owner.node).collect(),
        Role::Storage => topology.ranges.values().flat_map(|range| range.all_replicas()).collect(),
        Role::Gateway => Vec::new(),
    }
}

/// The nodes of a role that have no place, and could be given one.
pub fn spares(topology: &Topology, role: Role) -> impl Iterator<Item = NodeId> {
    let members: HashSet<_> = members(topology, role).into_iter().collect();
    in_service(topology, role).filter(move |node| !members.contains(node))
}

/// The nodes of a role that are neither on their way out, nor kept for a stand-in's place.
fn in_service(topology: &Topology, role: Role) -> impl Iterator<Item = NodeId> {
    topology.nodes_in(role).filter(|node| !topology.nodes[node].draining && !topology.is_relief(*node))
}

/// A third of the checkers stand by, and at least one. So losing any one neither stops commits nor
/// doubles another's work, and a third of their machines can be relieved at once.
pub fn checkers_for(partitions: usize) -> usize {
    partitions + (partitions / 2).max(1)
}

pub fn partitions_for(checkers: usize) -> usize {
    (1..=BUCKETS).take_while(|partitions| checkers_for(*partitions) <= checkers).last().unwrap_or(1)
}

pub fn wanted_partitions(topology: &Topology) -> usize {
    partitions_for(in_service(topology, Role::Checker).count())
}

struct Planner<'a> {
    topology: &'a mut Topology,
    survey: &'a Survey,
    steps: &'a mut Steps,
}

impl Planner<'_> {
    fn is_draining(&self, node: NodeId) -> bool {
        self.topology.nodes[&node].draining
    }

    fn remove_drained(&mut self, config: &Config) {
        for role in
            [Role::Gateway, Role::Checker, Role::Journal, Role::Sequencer, Role::Router, Role::Storage]
        {
            let members: HashSet<_> = members(self.topology, role).into_iter().collect();
            // A former voter may still be needed, until every group has settled on its new members.
            let is_needed = matches!(role, Role::Journal | Role::Sequencer)
                && !members.iter().all(|member| self.survey.is_ready(*member));
            // One round lets the news reach everyone who might still turn to it.
            let grace = if role == Role::Gateway { config.rounds_of_grace } else { 1 };
            // A long reader finds the past of a range that has moved only where the range was.
            let is_drained = |node: &NodeId| {
                self.survey.draining_rounds(*node) > grace
                    && !members.contains(node)
                    && match role {
                        Role::Gateway => !self.is_only_way_in(*node),
                        Role::Storage => !self.survey.may_hold_history(*node, self.topology),
                        _ => true,
                    }
            };
            for node in
                self.topology.nodes_in(role).filter(|node| !is_needed && is_drained(node)).collect::<Vec<_>>()
            {
                let machine = self.topology.nodes.remove(&node).expect("it has been listed").machine;
                // `scale` must still know of the machine when it leaves the cluster's file.
                if self.topology.cluster_version >= ClusterVersion::V10
                    && self.topology.nodes.values().all(|spec| spec.machine != machine)
                {
                    self.topology.removals.entry(machine).or_insert(Removal::Begun);
                }
                self.steps.count("nodes_removed");
            }
        }
    }

    /// Whether a draining gateway serves, and none that is to stay does. A successor on its machine waits for its port.
    fn is_only_way_in(&self, gateway: NodeId) -> bool {
        let machine = |node: NodeId| &self.topology.nodes[&node].machine;
        let mut staying = self.topology.nodes_in(Role::Gateway).filter(|node| !self.is_draining(*node));
        !self.survey.is_dead(gateway)
            && !staying.any(|node| self.survey.is_ready(node) || machine(node) == machine(gateway))
    }

    /// A gateway that has returned may be hidden from us only by a cut link. Each listing fails its open transactions, so the
    /// next waits ten times as long as a death takes.
    fn list_absent_gateways(&mut self, config: &Config) {
        let (topology, survey) = (&*self.topology, self.survey);
        let pause = 10 * config.rounds_until_dead * config.round;
        let is_due = |gateway: &NodeId| {
            topology.cluster_version >= protocol::ClusterVersion::V11
                && survey.is_dead(*gateway)
                && !survey.is_ready(*gateway)
                && topology.is_present_gateway(*gateway)
                && topology.returns.get(gateway).is_none_or(|epoch| epoch.after(pause) <= survey.epoch)
        };
        for gateway in Vec::from_iter(topology.nodes_in(Role::Gateway).filter(is_due)) {
            self.topology.absent_gateways.insert(gateway);
            self.steps.count("gateways_found_absent");
        }
    }

    fn open_and_close_journals(&mut self) {
        for (id, mut journal) in self.topology.journals.clone() {
            let mut replicas = journal.replicas.iter().copied();
            if journal.founding && journal.open {
                // It is one of the cluster's first, and there may be no other. So it is waited for.
                journal.founding = !replicas.any(|node| self.survey.is_ready(node));
            } else if journal.founding && replicas.clone().all(|node| self.survey.is_ready(node)) {
                (journal.founding, journal.open) = (false, true);
                self.steps.count("journals_opened");
            } else if journal.founding && replicas.clone().any(|node| self.survey.is_dead(node)) {
                // A replacement would found a second group of the same name, so this one is given up.
                journal.founding = false;
                replicas.for_each(|node| self.topology.drain(node));
                self.steps.count("journals_closed");
            } else if journal.open
                && replicas.all(|node| self.is_draining(node))
                && self.topology.journals.values().filter(|other| other.open).count() > 1
            {
                journal.open = false;
                self.steps.count("journals_closed");
            }
            self.topology.journals.insert(id, journal);
        }
    }

    fn replace_members(&mut self) {
        self.topology.sequencer = self.mended(Role::Sequencer, self.topology.sequencer.clone());
        for (id, mut journal) in
            self.topology.journals.clone().into_iter().filter(|(_, journal)| journal.open)
        {
            journal.replicas = self.mended(Role::Journal, journal.replicas);
            self.topology.journals.insert(id, journal);
        }
        for index in 0..self.topology.shards.pieces().len() {
            let routers = self.topology.shards.pieces()[index].1.clone();
            if !self.is_retiring(&routers) {
                let routers = self.mended(Role::Router, routers);
                *self.topology.shards.values_mut().nth(index).expect("counted above") = routers;
            }
        }
    }

    /// The ranges of a store that stood in then move to its relief, which is in the least crowded zone.
    fn relieve_stores(&mut self) {
        for store in in_service(self.topology, Role::Storage).collect::<Vec<_>>() {
            if let Some(relief) = stand_ins::ready_relief(self.topology, self.survey, store) {
                self.retire(store, relief, "members_returned");
            }
        }
    }

    fn replace_checkers(&mut self) {
        for checker in in_service(self.topology, Role::Checker).collect::<Vec<_>>() {
            if let Some(relief) = stand_ins::ready_relief(self.topology, self.survey, checker) {
                self.retire(checker, relief, "members_returned");
            } else if self.survey.is_dead(checker) {
                let others: Vec<_> =
                    self.topology.nodes_in(Role::Checker).filter(|it| *it != checker).collect();
                let mut recruit = |others| recruit(self.topology, self.survey, checker, others);
                if let Some(successor) = recruit(&others).or_else(|| recruit(&[])) {
                    self.retire(checker, successor, "members_replaced");
                }
            }
        }
    }

    /// The group with one member replaced, if one should be and can be.
    fn mended(&mut self, role: Role, mut group: Vec<NodeId>) -> Vec<NodeId> {
        let dead = group.iter().position(|node| self.survey.is_dead(*node));
        let Some(place) = dead.or_else(|| group.iter().position(|node| self.is_draining(*node))) else {
            return self.improved(group);
        };
        let leaver = group.remove(place);
        let may_go = match dead {
            // Routers have no state to lose, so a dead one is replaced whatever its peer router is doing.
            Some(_) if role == Role::Router => true,
            // If it died while it was joining, the others will not be ready until it is replaced.
            // One of them must lead, or the list could move on until it names no voter at all.
            Some(_) => {
                group.iter().all(|node| self.survey.is_ready(*node))
                    || group.iter().all(|node| self.survey.is_sound(*node))
                        && group.iter().any(|node| self.survey.leads(*node))
            }
            None => group.iter().all(|node| self.survey.is_ready(*node)),
        };
        let successor = may_go.then(|| self.successor(role, &group, leaver)).flatten();
        successor.into_iter().for_each(|successor| self.retire(leaver, successor, "members_replaced"));
        group.insert(place, successor.unwrap_or(leaver));
        group
    }

    /// A whole group, with one stand-in relieved, or one slow disk or crowded zone left, if that can be done.
    fn improved(&mut self, mut group: Vec<NodeId>) -> Vec<NodeId> {
        if !group.iter().all(|node| self.survey.is_ready(*node)) {
            return group;
        }
        stand_ins::untangle(self.topology, &group);
        for (place, leaver) in group.clone().into_iter().enumerate() {
            let others: Vec<_> = group.iter().copied().filter(|node| *node != leaver).collect();
            let is_apart =
                |node: &NodeId| crowding(self.topology, &self.topology.nodes[node], &others).is_some();
            let (successor, step) =
                match stand_ins::ready_relief(self.topology, self.survey, leaver).filter(is_apart) {
                    None if self.survey.has_slow_disk(leaver) => {
                        (recruit_in_zone(self.topology, self.survey, leaver, &others), "members_replaced")
                    }
                    None => (self.exchange_for_spare(leaver, &others), "moves_for_zones"),
                    relief => (relief, "members_returned"),
                };
            if let Some(successor) = successor {
                self.retire(leaver, successor, step);
                group[place] = successor;
                break;
            }
        }
        group
    }

    /// A spare of the sequencer in a less crowded zone than `leaver`, whose machine gets a spare in its turn.
    fn exchange_for_spare(&mut self, leaver: NodeId, others: &[NodeId]) -> Option<NodeId> {
        let NodeSpec { role, machine, .. } = self.topology.nodes[&leaver].clone();
        // A relief will part them, in the way that the operator chose.
        if role != Role::Sequencer
            || self.topology.sequencer.iter().any(|it| self.topology.stand_ins.contains_key(it))
        {
            return None;
        }
        let crowding = |node| crowding(self.topology, &self.topology.nodes[&node], others);
        let fit = spares(self.topology, role)
            .filter(|it| self.survey.is_sound(*it) && self.topology.zone_of(*it).is_some());
        let (least, spare) = fit.filter_map(|it| Some((crowding(it)?, it))).min()?;
        if Some(least) >= crowding(leaver) {
            return None;
        }
        add_on(self.topology, self.survey, &machine, role).map(|_| spare)
    }

    fn retire(&mut self, leaver: NodeId, successor: NodeId, step: &'static str) {
        stand_ins::note_succession(self.topology, self.survey, leaver, successor);
        self.topology.drain(leaver);
        self.steps.count(step);
    }

    fn successor(&mut self, role: Role, others: &[NodeId], leaver: NodeId) -> Option<NodeId> {
        // A spare that is still starting up is worth waiting for.
        let mut living =
            spares(self.topology, role).filter(|node| *node != leaver && !self.survey.is_away(*node));
        let crowding = |node: NodeId| crowding(self.topology, &self.topology.nodes[&node], others);
        let best =
            (&mut living).filter_map(|node| Some((!self.survey.is_sound(node), crowding(node)?, node))).min();
        drop(living);
        match best {
            Some((is_unproven, _, node)) => (!is_unproven).then_some(node),
            None => recruit(self.topology, self.survey, leaver, others),
        }
    }

    fn is_retiring(&self, routers: &[NodeId]) -> bool {
        let is_draining = |routers: &[NodeId]| routers.iter().all(|node| self.is_draining(*node));
        is_draining(routers) && !self.topology.shards.values().all(|others| is_draining(others))
    }

    /// Every router restarts its stream when the shards change, so it is done in one step.
    fn reshape_shards(&mut self) {
        let mut spares: Vec<_> =
            spares(self.topology, Role::Router).filter(|it| !self.survey.is_away(*it)).collect();
        let mut shards: Vec<_> =
            self.topology.shards.values().filter(|it| !self.is_retiring(it)).cloned().collect();
        // A dead router of a retiring shard is never replaced, so it must not be waited for.
        if !spares.iter().all(|node| self.survey.is_sound(*node))
            || shards.iter().flatten().any(|it| self.survey.is_dead(*it))
        {
            return;
        }
        while let Some(first) = spares.pop().filter(|_| shards.len() < BUCKETS) {
            let crowding = |node: &NodeId| crowding(self.topology, &self.topology.nodes[node], &[first]);
            let peer =
                spares.iter().enumerate().filter_map(|(place, node)| Some((crowding(node)?, place))).min();
            shards.extend(peer.map(|(_, place)| vec![first, spares.remove(place)]));
        }
        if !shards.iter().eq(self.topology.shards.values()) {
            self.topology.shards = RangeMap::even(shards);
            self.steps.count("reshardings");
        }
    }

    /// Makes the right number of partitions, and leaves it to the sequencer to assign them.
    fn reshape_partitions(&mut self) {
        let staying = in_service(self.topology, Role::Checker);
        let (wanted, are_sound) =
            (wanted_partitions(self.topology), { staying }.all(|node| self.survey.is_sound(node)));
        if are_sound && wanted != self.topology.checkers.pieces().len() {
            self.topology.checkers = RangeMap::even(vec![None; wanted]);
            self.steps.count("reseatings");
        }
    }
}
