//! Works out the next step from a topology towards the machines that are wanted.
//!
//! Placement decides which spare goes where, and repairs on its own. So no step counts on how an
//! earlier one ended: each starts from the topology alone, and asks only for what can be done.

use crate::cluster_file::{self, Machine, Ports};
use anyhow::{Context, Result, ensure};
use protocol::{
    BUCKETS, ClusterVersion, NodeId, NodeSpec, REPLICAS, ROUTERS_PER_SHARD, Role, Tier, Topology,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// `topology` after the next step. It is unchanged if placement has to act first, or if it is what
/// `machines` say.
pub fn reconcile(topology: &Topology, machines: &[Machine], ports: Ports) -> Result<Topology> {
    ensure!(
        topology.cluster_version >= ClusterVersion::V10 || machines.iter().all(|it| it.tier == Tier::Hot),
        "a cluster can have cold machines only after `ledgerline upgrade`"
    );
    let mut next = topology.clone();
    // The machines that are wanted say anew where each process belongs.
    next.stand_ins.clear();
    // Placement cannot balance a machine whose old and new processes disagree about its zone or its tier.
    for spec in next.nodes.values_mut() {
        if let Some(machine) = machines.iter().find(|machine| machine.host == spec.machine) {
            spec.zone.clone_from(&machine.zone);
            spec.tier = machine.tier;
        }
    }
    for role in [Role::Gateway, Role::Checker, Role::Journal, Role::Sequencer, Role::Router, Role::Storage] {
        let machines = machines.iter().filter(|machine| machine.count(role) > 0).collect();
        let mut step = Step { topology: &mut next, role, machines, ports };
        match role {
            Role::Sequencer if step.wanted() > REPLICAS => step.keep_spares()?,
            Role::Journal | Role::Sequencer => step.regroup(REPLICAS)?,
            Role::Router => step.regroup(ROUTERS_PER_SHARD)?,
            Role::Gateway | Role::Checker | Role::Storage => step.recount()?,
        }
    }
    Ok(next)
}

/// As [`reconcile`], but a machine that is wanted and away keeps its claim on the places that others hold for it. So its
/// zone gets them back even if `scale` no longer runs by then.
pub fn reconcile_around_outages(
    topology: &Topology,
    machines: &[Machine],
    ports: Ports,
    is_up: impl Fn(NodeId) -> bool,
) -> Result<Topology> {
    let listed = |node: NodeId| {
        let spec = topology.nodes.get(&node).filter(|spec| !spec.draining)?;
        Some((spec.role, machines.iter().find(|machine| machine.host == spec.machine)?))
    };
    let mut claims = topology.stand_ins.clone();
    claims.retain(|stand_in, relief| {
        let is_wanted = listed(*relief).is_some_and(|(role, machine)| machine.count(role) > 0);
        is_wanted && !is_up(*relief) && listed(*stand_in).is_some()
    });
    // The step is worked out as if they had been honoured already.
    let mut honoured = topology.clone();
    exchange_members(&mut honoured, &claims);
    claims.keys().for_each(|stand_in| honoured.drain(*stand_in));
    let mut next = reconcile(&honoured, machines, ports)?;
    exchange_members(&mut next, &claims.iter().map(|(stand_in, relief)| (*relief, *stand_in)).collect());
    for (stand_in, relief) in claims {
        let draining = next.nodes[&relief].draining;
        next.nodes.entry(stand_in).and_modify(|spec| spec.draining = draining);
        next.stand_ins.extend((!draining).then_some((stand_in, relief)));
    }
    Ok(next)
}

fn exchange_members(topology: &mut Topology, successors: &BTreeMap<NodeId, NodeId>) {
    let journals = topology.journals.values_mut().map(|journal| &mut journal.replicas);
    for member in journals.chain(topology.shards.values_mut()).chain([&mut topology.sequencer]).flatten() {
        *member = successors.get(member).copied().unwrap_or(*member);
    }
}

/// The groups of `role` that work together, and so come and go together.
pub fn groups(topology: &Topology, role: Role) -> Vec<Vec<NodeId>> {
    let all: Vec<_> = match role {
        Role::Sequencer => return vec![topology.sequencer.clone()],
        Role::Journal => topology.journals.values().map(|journal| journal.replicas.clone()).collect(),
        Role::Router => topology.shards.values().cloned().collect(),
        _ => topology.nodes_in(role).map(|node| vec![node]).collect(),
    };
    all.into_iter().filter(|group| group.iter().any(|node| !topology.nodes[node].draining)).collect()
}

pub fn staying(topology: &Topology) -> impl DoubleEndedIterator<Item = (NodeId, &NodeSpec)> {
    topology.nodes.iter().filter(|(_, spec)| !spec.draining).map(|(node, spec)| (*node, spec))
}

struct Step<'a> {
    topology: &'a mut Topology,
    role: Role,
    /// Those that are to run the role.
    machines: Vec<&'a Machine>,
    ports: Ports,
}

/// How many processes each machine lacks. It is negative for one that has too many.
type Needs = BTreeMap<String, isize>;

impl<'a> Step<'a> {
    /// For a role whose processes can stand in for one another anywhere. The newest go first.
    fn recount(&mut self) -> Result<()> {
        let mut needs = self.needs();
        for node in groups(self.topology, self.role).concat().into_iter().rev() {
            if let Some(need) = needs.get_mut(self.host(node)).filter(|need| **need < 0) {
                *need += 1;
                self.topology.drain(node);
            }
        }
        self.add_what_is_lacking()
    }

    /// For a role whose groups keep their members apart. First the number of groups is made right,
    /// wherever they fit. Then members move, until every machine has its number.
    fn regroup(&mut self, size: usize) -> Result<()> {
        let groups = groups(self.topology, self.role);
        for spare in self.spares() {
            if self.machines.iter().all(|machine| machine.host != self.host(spare)) {
                self.topology.drain(spare);
            }
        }
        if groups.iter().flatten().any(|node| self.topology.nodes[node].draining) {
            return groups.iter().try_for_each(|group| self.provide_successor(group));
        }
        let wanted = self.wanted() / size;
        if groups.len() <= wanted && self.is_forming() {
            return Ok(());
        }
        // A spare holds nothing, cannot found a journal, and might be given a place meant for another.
        self.spares().into_iter().for_each(|spare| self.topology.drain(spare));
        match groups.len() {
            present if present > wanted => self.retire(groups, wanted),
            present if present < wanted => self.form(wanted - present, size)?,
            _ => self.move_members(&groups)?,
        }
        Ok(())
    }

    /// For the sequencer, if it is to have spares. Placement chooses which of its processes are members.
    fn keep_spares(&mut self) -> Result<()> {
        let members = self.topology.sequencer.clone();
        for node in self.spares().into_iter().chain(members.iter().copied()) {
            let must_wait =
                members.contains(&node) && members.iter().any(|it| self.topology.nodes[it].draining);
            if self.needs()[self.host(node)] < 0 && !must_wait {
                self.topology.drain(node);
            }
        }
        self.add_what_is_lacking()
    }

    fn add_what_is_lacking(&mut self) -> Result<()> {
        let needs = self.needs();
        for machine in self.machines.clone() {
            (0..needs[&machine.host]).try_for_each(|_| self.add(machine).map(drop))?;
        }
        Ok(())
    }

    /// How many processes the role is to have.
    fn wanted(&self) -> usize {
        self.machines.iter().map(|machine| machine.count(self.role)).sum()
    }

    /// Placement starts a successor only on a machine that it knows, and there may be none.
    fn provide_successor(&mut self, group: &[NodeId]) -> Result<()> {
        let Some(leaver) = group.iter().find(|node| self.topology.nodes[node].draining) else {
            return Ok(());
        };
        let others: Vec<_> = group.iter().copied().filter(|node| node != leaver).collect();
        if self.spares().into_iter().any(|spare| !self.is_on(&others, self.host(spare))) {
            return Ok(());
        }
        let needs = self.needs();
        let apart = self.machines.iter().copied().filter(|machine| !self.is_on(&others, &machine.host));
        apart.max_by_key(|machine| needs[&machine.host]).map_or(Ok(()), |machine| self.add(machine).map(drop))
    }

    /// Whether placement is about to open a journal, or to make a shard of spare routers.
    fn is_forming(&self) -> bool {
        match self.role {
            Role::Journal => self.topology.journals.values().any(|journal| journal.founding),
            Role::Router => {
                let hosts: BTreeSet<_> = self.spares().into_iter().map(|spare| self.host(spare)).collect();
                hosts.len() >= ROUTERS_PER_SHARD && groups(self.topology, self.role).len() < BUCKETS
            }
            _ => false,
        }
    }

    /// Those go that have the most members on machines with too many.
    fn retire(&mut self, mut groups: Vec<Vec<NodeId>>, wanted: usize) {
        while groups.len() > wanted {
            let needs = self.needs();
            let unwanted = |group: &[NodeId]| group.iter().filter(|it| needs[self.host(**it)] < 0).count();
            let worst =
                (0..groups.len()).max_by_key(|it| unwanted(&groups[*it])).expect("there are too many");
            groups.remove(worst).into_iter().for_each(|node| self.topology.drain(node));
        }
    }

    /// Starts `count` groups on the machines that lack the most, but at most one member of each on any.
    fn form(&mut self, count: usize, size: usize) -> Result<()> {
        let needs = self.needs();
        let places = |&machine: &&'a Machine| {
            let need = needs[&machine.host];
            (0..count as isize).map(move |taken| (need - taken, machine))
        };
        let mut places: Vec<_> = self.machines.iter().flat_map(places).collect();
        places.sort_by_key(|(need, _)| Reverse(*need));
        let mut added = BTreeMap::new();
        for (_, machine) in places.into_iter().take(count * size) {
            let node = self.add(machine)?;
            added.insert(node, self.topology.nodes[&node].clone());
        }
        // Routers are paired by placement, once they run.
        if self.role == Role::Journal {
            // A gateway keeps to the journals that are led from its own machine, so any other would stay idle.
            let gateways = staying(self.topology).filter(|(_, spec)| spec.role == Role::Gateway);
            added.extend(gateways.map(|(node, spec)| (node, spec.clone())));
            for replicas in cluster_file::group(&added, self.role, size, count)? {
                self.topology.found_journal(replicas);
            }
        }
        Ok(())
    }

    /// Moves members from machines with too many to machines with too few. They move together only
    /// if any of the newcomers suits any of the groups, since placement does the matching.
    fn move_members(&mut self, groups: &[Vec<NodeId>]) -> Result<()> {
        let (mut moving, mut targets) = (Vec::<NodeId>::new(), Vec::<&Machine>::new());
        loop {
            let needs = self.needs();
            let direct = self.moves(groups, &needs).find(|&(group, leaver, target)| {
                needs[self.host(leaver)] < 0
                    && !moving.contains(&leaver)
                    && !self.is_on(&moving, &target.host)
                    && targets.iter().all(|other| !self.is_on(group, &other.host))
            });
            let Some((group, leaver, target)) = direct else { break };
            self.topology.drain(leaver);
            self.add(target)?;
            moving.extend(group);
            targets.push(target);
        }
        match moving.is_empty() {
            true if self.needs().values().all(|need| *need == 0) => self.part_zones(groups),
            true => self.make_way(groups),
            false => Ok(()),
        }
    }

    /// Every machine has its number, but a member shares its zone with a fellow. It moves to the machine of another
    /// group's member, which the next step moves to its place. Both end less crowded than it was, so this comes to an end.
    fn part_zones(&mut self, groups: &[Vec<NodeId>]) -> Result<()> {
        if self.machines.iter().any(|machine| machine.zone.is_none()) {
            return Ok(());
        }
        let zone = |node: NodeId| &self.topology.nodes[&node].zone;
        let crowding = |(group, member): (&Vec<NodeId>, NodeId), place: NodeId| {
            group.iter().filter(|it| **it != member && zone(**it) == zone(place)).count()
        };
        let members = || groups.iter().flat_map(|group| group.iter().map(move |member| (group, *member)));
        let exchange = members().filter(|one| crowding(*one, one.1) > 0).find_map(|one| {
            let other = members().find(|other| {
                !self.is_on(one.0, self.host(other.1))
                    && !self.is_on(other.0, self.host(one.1))
                    && crowding(one, other.1).max(crowding(*other, one.1)) < crowding(one, one.1)
            })?;
            Some((one.1, *self.machines.iter().find(|machine| machine.host == self.host(other.1))?))
        });
        let Some((leaver, target)) = exchange else { return Ok(()) };
        self.topology.drain(leaver);
        self.add(target).map(drop)
    }

    /// Every group with a member too many already has one on the machine that lacks some. Another
    /// group has none there, and has a member on a machine that the first has not. That member moves,
    /// and the next step fills its place.
    fn make_way(&mut self, groups: &[Vec<NodeId>]) -> Result<()> {
        let needs = self.needs();
        let has_surplus = |group: &&Vec<NodeId>| group.iter().any(|node| needs[self.host(*node)] < 0);
        let Some(stuck) = groups.iter().find(has_surplus) else { return Ok(()) };
        let way = self.moves(groups, &needs).find(|(_, leaver, _)| !self.is_on(stuck, self.host(*leaver)));
        let Some((_, leaver, target)) = way else { return Ok(()) };
        self.topology.drain(leaver);
        self.add(target).map(drop)
    }

    /// Each way for a member to go to a machine that lacks one. Those that keep zones apart come first.
    fn moves<'g>(
        &self,
        groups: &'g [Vec<NodeId>],
        needs: &Needs,
    ) -> std::vec::IntoIter<(&'g [NodeId], NodeId, &'a Machine)> {
        let mut moves = Vec::new();
        for &target in self.machines.iter().filter(|machine| needs[&machine.host] > 0) {
            for group in groups.iter().filter(|group| !self.is_on(group, &target.host)) {
                moves.extend(group.iter().map(|leaver| (&group[..], *leaver, target)));
            }
        }
        moves.sort_by_cached_key(|&(group, leaver, target)| {
            group.iter().filter(|it| **it != leaver && self.topology.nodes[it].zone == target.zone).count()
        });
        moves.into_iter()
    }

    fn needs(&self) -> Needs {
        let wanted = |machine: &&Machine| (machine.host.clone(), machine.count(self.role) as isize);
        let mut needs: Needs = self.machines.iter().map(wanted).collect();
        for spec in self.topology.nodes.values().filter(|spec| spec.role == self.role) {
            *needs.entry(spec.machine.clone()).or_default() -= isize::from(!spec.draining);
        }
        needs
    }

    fn spares(&self) -> Vec<NodeId> {
        placement::spares(self.topology, self.role).collect()
    }

    fn host(&self, node: NodeId) -> &str {
        &self.topology.nodes[&node].machine
    }

    fn is_on(&self, nodes: &[NodeId], host: &str) -> bool {
        nodes.iter().any(|node| self.host(*node) == host)
    }

    fn add(&mut self, machine: &Machine) -> Result<NodeId> {
        let (host, ports) = (&machine.host, self.ports);
        let is_free = |port: &u16| {
            let address = format!("{host}:{port}");
            ![ports.clients, ports.console, ports.balancer].contains(port)
                && self.topology.nodes.values().all(|it| it.address != address)
        };
        let port = (ports.first_node..u16::MAX).find(is_free);
        let port = port.with_context(|| format!("{host} has no port left"))?;
        Ok(self.topology.add_node(machine.node(self.role, port)))
    }
}
