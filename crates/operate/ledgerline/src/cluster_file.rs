//! The cluster file: which machines there are, and how many processes of each role they run.
//!
//! Invariant: the topology that a file yields never has two replicas of anything on one machine,
//! and is the same wherever it is worked out.

use anyhow::{Context, Result, bail, ensure};
use protocol::{
    BUCKETS, ClusterVersion, JournalId, JournalSpec, NodeId, NodeSpec, REPLICAS, ROUTERS_PER_SHARD, RangeMap,
    Role, Tier, Topology,
};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// In hexadecimal. Nodes and disks of another cluster are refused.
    pub cluster: String,
    pub ports: Ports,
    #[serde(rename = "machine")]
    pub machines: Vec<Machine>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Ports {
    /// The port on which gateways serve PostgreSQL's clients
    #[arg(long = "client-port", default_value_t = Ports::DEFAULT.clients)]
    pub clients: u16,
    /// The port of the console, on every machine
    #[arg(long = "console-port", default_value_t = Ports::DEFAULT.console)]
    pub console: u16,
    /// The port on which gateways tell load balancers their readiness and weight
    #[arg(long = "balancer-port", default_value_t = Ports::DEFAULT.balancer)]
    #[serde(default = "Ports::default_balancer")]
    pub balancer: u16,
    /// A machine's processes listen to one another on consecutive ports from here, and its switch on the one before
    #[arg(long = "first-node-port", default_value_t = Ports::DEFAULT.first_node)]
    pub first_node: u16,
}

impl Ports {
    pub const DEFAULT: Ports = Ports { clients: 5432, console: 8432, balancer: 8433, first_node: 9400 };

    fn default_balancer() -> u16 {
        Ports::DEFAULT.balancer
    }

    pub fn switch(self) -> u16 {
        self.first_node.saturating_sub(1)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// The name or address by which the other machines reach it.
    pub host: String,
    pub zone: Option<String>,
    #[serde(default, skip_serializing_if = "protocol::codec::is_default")]
    pub tier: Tier,
    pub run: BTreeMap<Role, usize>,
}

impl Machine {
    pub fn count(&self, role: Role) -> usize {
        self.run.get(&role).copied().unwrap_or(0)
    }

    pub fn node(&self, role: Role, port: u16) -> NodeSpec {
        let (address, machine) = (format!("{}:{port}", self.host), self.host.clone());
        NodeSpec { role, address, machine, zone: self.zone.clone(), draining: false, tier: self.tier }
    }

    /// One role for each of its processes.
    pub fn roles(&self) -> impl Iterator<Item = Role> {
        self.run.iter().flat_map(|(&role, &count)| std::iter::repeat_n(role, count))
    }
}

impl ClusterFile {
    /// Describes a cluster that does not exist yet.
    pub fn new(ports: Ports, machines: Vec<Machine>) -> ClusterFile {
        ClusterFile { cluster: format!("{:016x}", rand::random::<u64>()), ports, machines }
    }

    pub fn read(path: &Path) -> Result<ClusterFile> {
        let read = || ClusterFile::parse(&std::fs::read_to_string(path)?);
        read().with_context(|| format!("cannot use the cluster file {}", path.display()))
    }

    fn parse(text: &str) -> Result<ClusterFile> {
        let file: ClusterFile = toml::from_str(text)?;
        file.first_topology()?;
        Ok(file)
    }

    pub fn to_text(&self) -> String {
        let Ports { clients, console, balancer, first_node } = self.ports;
        let mut text = format!(
            "# A Ledgerline cluster. Give every machine the same copy.\ncluster = {:?}\n\
             ports = {{ clients = {clients}, console = {console}, balancer = {balancer}, first_node = {first_node} }}\n\n\
             machine = [\n",
            self.cluster
        );
        for machine in &self.machines {
            let zone = machine.zone.as_ref().map(|zone| format!(", zone = {zone:?}")).unwrap_or_default();
            let tier = if machine.tier == Tier::Cold { ", tier = \"cold\"" } else { "" };
            let run: Vec<_> = machine.run.iter().map(|(role, count)| format!("{role} = {count}")).collect();
            text +=
                &format!("  {{ host = {:?}{zone}{tier}, run = {{ {} }} }},\n", machine.host, run.join(", "));
        }
        text + "]\n"
    }

    /// See [`Topology::name_of`].
    pub fn name(&self) -> Result<u64> {
        let id = u64::from_str_radix(&self.cluster, 16)
            .context("`cluster` must be up to 16 hexadecimal digits")?;
        Ok(Topology::name_of(id ^ id << 32))
    }

    pub fn describes(&self, topology: &Topology) -> Result<bool> {
        Ok(self.name()? == Topology::name_of(topology.cluster))
    }

    /// The first topology, with an id that no earlier cluster from this file has had.
    pub fn found(&self) -> Result<Topology> {
        let cluster = self.name()? | u64::from(rand::random_range(1..=u32::MAX));
        Ok(Topology { cluster, ..self.first_topology()? })
    }

    pub fn machine(&self, host: &str) -> Result<&Machine> {
        let machine = self.machines.iter().find(|machine| machine.host == host);
        machine.with_context(|| format!("the cluster file has no machine with the host {host:?}"))
    }

    /// The topology with which the cluster is born.
    pub fn first_topology(&self) -> Result<Topology> {
        self.check()?;
        let nodes = self.nodes();
        let groups = |role, size| group(&nodes, role, size, self.total(role) / size);
        let journal = |(id, replicas)| (JournalId(id), JournalSpec { replicas, open: true, founding: false });
        let [hot, cold] = Tier::BOTH.map(|tier| {
            let mut stores = nodes.clone();
            stores.retain(|_, spec| spec.role == Role::Storage && spec.tier == tier);
            group(&stores, Role::Storage, REPLICAS, stores.len() / REPLICAS)
        });
        let mut topology = Topology {
            // Any further ones are spares.
            sequencer: group(&nodes, Role::Sequencer, REPLICAS, 1)?.concat(),
            journals: (0..).zip(groups(Role::Journal, REPLICAS)?).map(journal).collect(),
            shards: RangeMap::even(groups(Role::Router, ROUTERS_PER_SHARD)?),
            checkers: RangeMap::even(vec![None; placement::partitions_for(self.total(Role::Checker))]),
            nodes,
            cluster_version: ClusterVersion::NEWEST,
            ..Topology::empty(self.name()?)
        };
        // Nobody knows yet how large a table will be, and only the cold tier has room for any.
        topology.found_ranges([hot?, cold?], protocol::TableId::FIRST_FOR_USERS);
        Ok(topology)
    }

    pub fn total(&self, role: Role) -> usize {
        self.machines.iter().map(|machine| machine.count(role)).sum()
    }

    fn check(&self) -> Result<()> {
        let mut hosts = BTreeSet::new();
        for machine in &self.machines {
            let host = &machine.host;
            let is_plain = |letter: char| letter.is_ascii_alphanumeric() || ".-_".contains(letter);
            ensure!(
                !host.is_empty() && host.chars().all(is_plain),
                "{host:?} is not a host name or IPv4 address"
            );
            ensure!(hosts.insert(host), "the machine {host} is listed twice");
            ensure!(
                machine.count(Role::Gateway) <= 1,
                "{host} can run only one gateway, which has a thread for every two cores"
            );
            let processes = machine.run.values().fold(0usize, |sum, count| sum.saturating_add(*count));
            ensure!(processes > 0, "the machine {host} runs nothing");
            let end = u16::try_from(processes).ok().and_then(|it| self.ports.first_node.checked_add(it));
            let ports = self.ports.switch()..end.with_context(|| format!("{host} has too few ports"))?;
            let others = BTreeSet::from([self.ports.clients, self.ports.console, self.ports.balancer]);
            let overlap = others.len() < 3 || others.iter().any(|port| ports.contains(port));
            ensure!(!overlap, "on {host}, the ports for clients, the console, balancers and nodes overlap");
        }
        let total = |role| self.total(role);
        ensure!(total(Role::Gateway) > 0, "a cluster needs a gateway");
        ensure!(total(Role::Checker) > 0, "a cluster needs a checker");
        ensure!(
            total(Role::Sequencer) >= REPLICAS,
            "a cluster needs at least {REPLICAS} sequencer processes"
        );
        ensure!(total(Role::Storage) >= REPLICAS, "a cluster needs at least {REPLICAS} storage processes");
        let [hot, cold] = Tier::BOTH.map(|tier| {
            self.machines.iter().filter(|it| it.tier == tier && it.count(Role::Storage) > 0).count()
        });
        ensure!(
            cold == 0 || hot.min(cold) >= REPLICAS,
            "each tier needs {REPLICAS} storage machines, but {hot} are hot and {cold} cold"
        );
        for (role, size) in [(Role::Journal, REPLICAS), (Role::Router, ROUTERS_PER_SHARD)] {
            let total = total(role);
            ensure!(
                total > 0 && total % size == 0,
                "{role} processes come in groups of {size}, but there are {total}"
            );
        }
        ensure!(total(Role::Router) <= BUCKETS * ROUTERS_PER_SHARD, "there are too many routers");
        Ok(())
    }

    fn nodes(&self) -> BTreeMap<NodeId, NodeSpec> {
        let specs = self.machines.iter().flat_map(|machine| {
            machine.roles().zip(self.ports.first_node..).map(|(role, port)| machine.node(role, port))
        });
        (1..).map(NodeId).zip(specs).collect()
    }
}

/// Forms `count` groups of `size` from the nodes in `role`, each on distinct machines, and in
/// distinct zones as far as that leaves a way to finish.
///
/// Machines that have formed a group form the next ones too, for as long as they can. They then mirror
/// each other, so few sets of dead machines can lose a group, and a reader needs only one of each set.
///
/// A group's first member is its preferred leader. A journal's is on a machine with a gateway, if there is one.
pub fn group(
    nodes: &BTreeMap<NodeId, NodeSpec>,
    role: Role,
    size: usize,
    count: usize,
) -> Result<Vec<Vec<NodeId>>> {
    let mut unused = BTreeMap::<&str, Vec<NodeId>>::new();
    for (&id, spec) in nodes.iter().rev().filter(|(_, spec)| spec.role == role) {
        unused.entry(&spec.machine).or_default().push(id);
    }
    let gateways = nodes.values().filter(|spec| role == Role::Journal && spec.role == Role::Gateway);
    let gateways: BTreeSet<&str> = gateways.map(|spec| &*spec.machine).collect();
    let is_beside_gateway = |id: &NodeId| gateways.contains(&*nodes[id].machine);
    let mut groups = Vec::<Vec<NodeId>>::new();
    for groups_left in (1..=count).rev() {
        let mut group: Vec<NodeId> = Vec::new();
        let mut unused_in_zone = BTreeMap::new();
        for id in unused.values().flatten() {
            *unused_in_zone.entry(&nodes[id].zone).or_insert(0) += 1;
        }
        let mut mirrors: Vec<_> = groups.last().into_iter().flatten().map(|id| &*nodes[id].machine).collect();
        if mirrors.iter().any(|machine| unused[machine].is_empty()) {
            mirrors.clear();
        }
        for _ in 0..size {
            let members = || group.iter().map(|member| &nodes[member]);
            let candidates = unused.iter_mut().filter(|(machine, ids)| {
                !ids.is_empty() && members().all(|member| member.machine != **machine)
            });
            let best = candidates.max_by_key(|(machine, ids)| {
                let next = ids[ids.len() - 1];
                let zone = &nodes[&next].zone;
                let in_same_zone = members().filter(|member| member.zone == *zone).count();
                (
                    ids.len() >= groups_left,
                    Reverse(in_same_zone),
                    unused_in_zone[zone] >= groups_left,
                    is_beside_gateway(&next) != group.iter().any(is_beside_gateway),
                    mirrors.contains(machine),
                    unused_in_zone[zone],
                    ids.len(),
                    Reverse(next),
                )
            });
            let Some(member) = best.and_then(|(_, ids)| ids.pop()) else {
                bail!("the {role} processes are on too few machines to keep each group of {size} apart");
            };
            group.push(member);
        }
        // No machine should lead all the groups.
        group.rotate_left(groups.len() % size);
        group.sort_by_key(|id| !is_beside_gateway(id));
        groups.push(group);
    }
    Ok(groups)
}

#[cfg(test)]
mod tests {
    use super::*;

    const THREE_MACHINES: &str = r#"
        cluster = "c0ffee"
        ports = { clients = 5432, console = 8432, first_node = 9400 }
        machine = [
          { host = "a", run = { gateway = 1, journal = 2, sequencer = 1, router = 1, storage = 1 } },
          { host = "b", run = { checker = 1, journal = 2, sequencer = 1, router = 1, storage = 1 } },
          { host = "c", zone = "east", run = { journal = 2, sequencer = 1, storage = 1 } },
        ]"#;

    #[test]
    fn a_file_survives_being_written_out() {
        let file = ClusterFile::parse(THREE_MACHINES).unwrap();
        assert_eq!(ClusterFile::parse(&file.to_text()).unwrap(), file);
    }

    #[test]
    fn each_mistake_is_named() {
        for (right, wrong, complaint) in [
            ("c0ffee", "tea", "hexadecimal"),
            ("gateway = 1", "gatewya = 1", "gatewya"),
            ("gateway = 1", "gateway = 0", "needs a gateway"),
            ("gateway = 1", "gateway = 1, checker = 99999999999", "too few ports"),
            ("host = \"b\"", "host = \"a\"", "listed twice"),
            ("checker = 1, journal = 2", "checker = 1, journal = 1", "groups of 3"),
            ("checker = 1, journal = 2", "checker = 1, journal = 5", "too few machines"),
            ("zone = \"east\"", "tier = \"cold\"", "2 are hot and 1 cold"),
            ("console = 8432", "console = 9401", "overlap"),
        ] {
            let error = ClusterFile::parse(&THREE_MACHINES.replace(right, wrong)).unwrap_err();
            assert!(format!("{error:#}").contains(complaint), "{wrong}: {error:#}");
        }
    }
}
