//! `ledgerline plan`: spreads processes over hosts, and prints the cluster file.

mod demand;

use crate::cluster_file::{ClusterFile, Machine, Ports};
use anyhow::{Context, Result, bail, ensure};
use console::single_points;
use demand::Demand;
use protocol::{BUCKETS, REPLICAS, ROUTERS_PER_SHARD, Role, Tier};
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

#[derive(clap::Args)]
pub struct Arguments {
    /// HOST[,cores=N][,disk=GB][,zone=NAME][,tier=cold][,roles=ROLE+ROLE…]. A role that some host names runs only on the
    /// hosts that name it, and those run nothing else, except that each journal has its leader beside a
    /// gateway. Hosts are loaded in proportion to their cores. If more than three name the sequencer, the others keep a
    /// spare replica, which relieves one on a starved host. A cold host runs only storage, for the large tables
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<Host>,
    #[command(flatten)]
    demand: Demand,
    #[command(flatten)]
    counts: Counts,
    #[command(flatten)]
    ports: Ports,
    /// The cluster's id, to plan an existing cluster afresh [default: a new one]
    #[arg(long, value_name = "HEX")]
    cluster: Option<String>,
}

/// How large a cluster is to be. What is left out is chosen to fit, or stays as it is.
#[derive(Clone, Copy, Default, PartialEq, clap::Args)]
pub struct Counts {
    /// Gateways, which serve SQL [default: as it is; in a new cluster one, or one for every three hosts, and
    /// as many in each zone]
    #[arg(long, value_parser = between(1, 1000))]
    pub gateways: Option<usize>,
    /// Journals, of three processes each [default: as it is; in a new cluster one for every 16 cores]
    #[arg(long, value_parser = between(1, 1000))]
    pub journals: Option<usize>,
    /// Storage processes, three to a range [default: as it is; in a new cluster three for every 16 cores]
    #[arg(long, value_parser = between(3, 10_000))]
    pub subscribers: Option<usize>,
    /// Checkers, which decide conflicts. Half as many again are run, to stand by [default: as it is; in a new
    /// cluster one for every 32 cores, or for every 2 cores of the hosts that name only this role]
    #[arg(long, value_parser = between(1, BUCKETS as u64))]
    pub checkers: Option<usize>,
    /// Router shards, of two processes each [default: as it is; in a new cluster one for every 100 storage processes,
    /// or 75 on one machine]
    #[arg(long, value_parser = between(1, BUCKETS as u64))]
    pub shards: Option<usize>,
}

fn between(least: u64, most: u64) -> clap::builder::RangedU64ValueParser<usize> {
    (least..=most).into()
}

impl Counts {
    /// The number of processes in each role for which a count was given.
    pub fn processes(self) -> BTreeMap<Role, usize> {
        let counts = [
            (Role::Gateway, self.gateways),
            (Role::Checker, self.checkers.map(placement::checkers_for)),
            (Role::Journal, self.journals.map(|journals| journals * REPLICAS)),
            (Role::Router, self.shards.map(|shards| shards * ROUTERS_PER_SHARD)),
            (Role::Storage, self.subscribers),
        ];
        counts.into_iter().filter_map(|(role, count)| Some((role, count?))).collect()
    }

    /// The number of processes in every role, for a new cluster with `cores` in all.
    pub fn processes_for(self, cores: usize) -> BTreeMap<Role, usize> {
        let subscribers = self.subscribers.unwrap_or(REPLICAS * (cores / 16).max(1));
        let complete = Counts {
            gateways: self.gateways.or(Some(1)),
            journals: self.journals.or(Some((cores / 16).max(1))),
            subscribers: Some(subscribers),
            checkers: self.checkers.or(Some((cores / 32).clamp(1, BUCKETS))),
            shards: self.shards.or(Some(subscribers.div_ceil(75))),
        };
        complete.processes().into_iter().chain([(Role::Sequencer, REPLICAS)]).collect()
    }
}

#[derive(Clone)]
struct Host {
    machine: Machine,
    cores: usize,
    disk_gb: Option<f64>,
    roles: Vec<Role>,
}

impl FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Host> {
        let mut parts = text.split(',');
        let name = parts.next().unwrap_or_default().to_owned();
        let machine = Machine { host: name, ..Machine::default() };
        let mut host = Host { machine, cores: 4, disk_gb: None, roles: Vec::new() };
        for part in parts {
            match part.split_once('=') {
                Some(("cores", cores)) => host.cores = cores.parse::<std::num::NonZeroU16>()?.get().into(),
                Some(("disk", size)) => host.disk_gb = Some(size.parse::<u32>()?.into()),
                Some(("zone", zone)) => host.machine.zone = Some(zone.to_owned()),
                Some(("tier", tier)) => host.machine.tier = Tier::deserialize(toml::Value::from(tier))?,
                Some(("roles", roles)) => {
                    let role = |name| Role::deserialize(toml::Value::from(name));
                    host.roles = roles.split('+').map(role).collect::<Result<_, _>>()?;
                }
                _ => bail!("{part:?} is not cores=N, disk=GB, zone=NAME, tier=cold or roles=ROLE+ROLE"),
            }
        }
        ensure!(!host.is_cold() || host.may_store(), "a cold host is for storage");
        Ok(host)
    }
}

impl Host {
    fn may_store(&self) -> bool {
        self.roles.is_empty() || self.roles.contains(&Role::Storage)
    }

    fn is_cold(&self) -> bool {
        self.machine.tier == Tier::Cold
    }
}

/// About how busy a process of this role is, next to the others.
fn weight(role: Role) -> usize {
    match role {
        Role::Gateway => 6,
        Role::Sequencer | Role::Router | Role::Checker | Role::Storage => 2,
        Role::Journal => 1,
    }
}

/// The most processes of a role that one machine can run without holding two of one group.
fn most_per_machine(role: Role, total: usize) -> usize {
    match role {
        Role::Gateway | Role::Sequencer => 1,
        Role::Checker => total.div_ceil(2),
        Role::Router => total / ROUTERS_PER_SHARD,
        Role::Journal | Role::Storage => total.div_ceil(REPLICAS),
    }
}

pub fn run(arguments: Arguments) -> Result<()> {
    let file = plan(arguments)?;
    single_points(&file.first_topology()?, |_| true)
        .iter()
        .for_each(|warning| eprintln!("warning: {warning}"));
    crate::say(file.to_text().trim_end())
}

fn plan(Arguments { mut hosts, demand, mut counts, ports, cluster }: Arguments) -> Result<ClusterFile> {
    let order = BTreeMap::from_iter(hosts.iter().map(|host| host.machine.host.clone()).zip(0..));
    demand.choose_cold(&mut hosts, counts)?;
    let (mut cold, mut hosts): (Vec<_>, Vec<_>) = hosts.into_iter().partition(Host::is_cold);
    demand.lay_out(&mut hosts, &cold, &mut counts)?.iter().for_each(|remark| eprintln!("{remark}"));
    let cold_stores = fill_cold(&mut cold, &hosts, &mut counts)?;
    demand.lack_of_stores(counts).iter().for_each(|warning| eprintln!("{warning}"));
    let naming = |hosts: &[Host], role| hosts.iter().filter(|host| host.roles.contains(&role)).count();
    let for_gateways = naming(&hosts, Role::Gateway);
    let for_anything = hosts.iter().filter(|host| host.roles.is_empty());
    let zones = BTreeSet::from_iter(for_anything.clone().map(|host| &host.machine.zone)).len().max(1);
    let least = hosts.len().div_ceil(3);
    let usual = least.next_multiple_of(zones).min(for_anything.count()).max(least);
    counts.gateways.get_or_insert(if for_gateways > 0 { for_gateways } else { usual });
    let cores = hosts.iter().map(|host| host.cores).sum();
    // Across a network, each further router costs packets at every journal's leader and at the sequencer.
    let stores = counts.processes_for(cores)[&Role::Storage] + cold_stores;
    counts.shards.get_or_insert(stores.div_ceil(100).min(BUCKETS));
    // A checker is one thread, and requests queue for it from half a core on. Those of one host share its packets.
    let own_hosts = hosts.iter().filter(|host| host.roles == [Role::Checker]);
    let for_checkers = own_hosts.map(|host| host.cores).sum::<usize>() / 2;
    counts.checkers.get_or_insert(for_checkers.max(cores / 32).clamp(1, BUCKETS));
    let mut processes = counts.processes_for(cores);
    processes.insert(Role::Sequencer, REPLICAS.max(naming(&hosts, Role::Sequencer)));
    for (role, total) in processes {
        let is_named = naming(&hosts, role) > 0;
        for placed in 0..total {
            // An append then reaches its journal without crossing the network.
            let is_leader = role == Role::Journal && placed < total / REPLICAS;
            let has_gateway = |host: &Host| host.machine.count(Role::Gateway) > 0;
            let may_run = |host: &Host| match (is_leader, is_named) {
                (true, _) => has_gateway(host),
                (false, true) => host.roles.contains(&role),
                (false, false) => host.roles.is_empty(),
            };
            let mut in_zone = BTreeMap::new();
            for Host { machine, .. } in &hosts {
                *in_zone.entry(machine.zone.clone()).or_insert(0) += machine.count(role);
            }
            let host = hosts
                .iter_mut()
                .filter(|host| may_run(host))
                .filter(|host| host.machine.count(role) < most_per_machine(role, total))
                .min_by_key(|host| {
                    let load: usize = host.machine.roles().chain([role]).map(weight).sum();
                    let is_misplaced_follower = role == Role::Journal && !is_leader && has_gateway(host);
                    let leaders = if is_leader { host.machine.count(role) } else { 0 };
                    let is_used = !host.machine.run.is_empty();
                    (
                        leaders,
                        in_zone[&host.machine.zone],
                        is_misplaced_follower,
                        is_used,
                        load * 1000 / host.cores,
                    )
                })
                .with_context(|| format!("too few hosts can take {role} processes to keep {total} apart"))?;
            *host.machine.run.entry(role).or_default() += 1;
        }
    }
    hosts.append(&mut cold);
    hosts.sort_by_key(|host| order[&host.machine.host]);
    let mut file = ClusterFile::new(ports, hosts.into_iter().map(|host| host.machine).collect());
    file.cluster = cluster.unwrap_or(file.cluster);
    file.first_topology()?;
    Ok(file)
}

fn usual_cold_stores(cold: &[Host]) -> usize {
    cold.iter().map(|host| host.cores / 2).min().unwrap_or(0).max(1)
}

/// Gives the `cold` hosts their stores, takes those from the `counts`, and returns their number. A store has one
/// thread for its reads, so they get one for every two cores if that leaves as many for the `others`. They get more only
/// where those would have over two for each core.
fn fill_cold(cold: &mut [Host], others: &[Host], counts: &mut Counts) -> Result<usize> {
    let are_named = others.iter().any(|host| host.roles.contains(&Role::Storage));
    let hot = others.iter().filter(|host| host.may_store() && host.roles.is_empty() != are_named);
    let hot_cores: usize = hot.map(|host| host.cores).sum();
    let each_beside =
        |hot_stores| counts.subscribers.unwrap_or(0).saturating_sub(hot_stores) / cold.len().max(1);
    let each = usual_cold_stores(cold).min(each_beside(hot_cores / 2)).max(each_beside(2 * hot_cores)).max(1);
    cold.iter_mut().for_each(|host| host.machine.run = [(Role::Storage, each)].into());
    let stores = each * cold.len();
    if let Some(subscribers) = &mut counts.subscribers {
        ensure!(
            *subscribers >= stores + REPLICAS,
            "the cold hosts take {stores} subscribers, and the hot ones need {REPLICAS} more"
        );
        *subscribers -= stores;
    }
    Ok(stores)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_for(
        hosts: impl IntoIterator<Item = String>,
        journals: usize,
        subscribers: usize,
    ) -> Result<ClusterFile> {
        let hosts = hosts.into_iter().map(|host| host.parse().unwrap()).collect();
        let counts = Counts { journals: Some(journals), subscribers: Some(subscribers), ..Counts::default() };
        plan(Arguments { hosts, demand: Demand::default(), counts, ports: Ports::DEFAULT, cluster: None })
    }

    /// How many machines run each role before all others, in the order gateway, checker, journal, sequencer, router, storage.
    fn machines_for(
        hosts: usize,
        host: &str,
        rate: u32,
        size: Option<u32>,
        counts: Counts,
    ) -> Result<Vec<usize>> {
        let hosts =
            (0..hosts).map(|index| format!("h{index},zone=z{},{host}", index % 3).parse().unwrap()).collect();
        let demand = Demand { rate: Some(rate), reads: None, size };
        let file = plan(Arguments { hosts, demand, counts, ports: Ports::DEFAULT, cluster: None })?;
        let mut machines = BTreeMap::new();
        file.machines.iter().for_each(|it| *machines.entry(it.roles().min()).or_insert(0) += 1);
        Ok(machines.into_values().collect())
    }

    #[test]
    fn a_stated_rate_gives_each_role_its_machines_and_the_gateways_the_rest() {
        let wide = Counts { journals: Some(48), subscribers: Some(300), ..Counts::default() };
        assert_eq!(machines_for(99, "cores=8", 150_000, None, wide).unwrap(), [55, 8, 6, 6, 6, 18]);
        assert_eq!(machines_for(150, "cores=8", 150_000, None, wide).unwrap(), [106, 8, 6, 6, 6, 18]);
        for hosts in (3..40).chain([60, 1000]) {
            for rate in [100, 30_000, 1_500_000] {
                let counts = Counts { journals: Some(hosts / 2), checkers: Some(2), ..Counts::default() };
                let machines = machines_for(hosts, "cores=4", rate, None, counts);
                assert!(
                    machines.as_ref().is_ok_and(|it| hosts < 15 || it.len() == 6),
                    "{hosts}, {rate}: {machines:?}"
                );
            }
        }
    }

    #[test]
    fn each_core_that_the_rate_needs_for_storage_gets_a_store_or_the_lack_is_named() {
        let demand = |rate| Demand { rate: Some(rate), reads: None, size: None };
        for (hosts, rate) in [(99, 150_000), (32, 30_000), (6, 9_000), (3, 100)] {
            let hosts = (0..hosts).map(|index| format!("h{index},cores=8").parse().unwrap()).collect();
            let (demand, counts) = (demand(rate), Counts::default());
            let file =
                plan(Arguments { hosts, demand, counts, ports: Ports::DEFAULT, cluster: None }).unwrap();
            let planned = Counts { subscribers: Some(file.total(Role::Storage)), ..counts };
            assert_eq!(demand.lack_of_stores(planned), None, "at {rate}");
        }
        let few = Counts { subscribers: Some(90), ..Counts::default() };
        assert!(demand(150_000).lack_of_stores(few).unwrap().contains("90 storage processes"));
    }

    #[test]
    fn a_stated_size_gets_disks_enough_or_is_refused() {
        let storage = |hosts| machines_for(hosts, "cores=8,disk=100", 10_000, Some(1000), Counts::default());
        assert_eq!(storage(70).unwrap()[5], 3 + 48);
        assert!(storage(50).unwrap_err().to_string().contains("need 4286 GB"));
    }

    #[test]
    fn a_cold_host_has_a_store_for_every_two_cores_if_the_count_allows() {
        for (subscribers, expected) in [(None, 2), (Some(348), 2), (Some(300), 1)] {
            let host = |index| {
                format!("h{index},disk=25,cores={}", if index < 110 { 8 } else { 4 }).parse().unwrap()
            };
            let demand = Demand { rate: Some(150_000), reads: None, size: Some(727) };
            let (hosts, counts) = ((0..239).map(host).collect(), Counts { subscribers, ..Counts::default() });
            let file =
                plan(Arguments { hosts, demand, counts, ports: Ports::DEFAULT, cluster: None }).unwrap();
            let cold = file.machines.iter().filter(|it| it.tier == Tier::Cold);
            assert_eq!(Vec::from_iter(cold.map(|it| it.count(Role::Storage))), [expected; 129]);
        }
    }

    #[test]
    fn data_that_needs_many_disks_goes_to_small_cold_hosts_and_the_rate_to_few_large_ones() {
        let host =
            |index| format!("h{index},disk=25,cores={}", if index % 9 < 4 { 8 } else { 2 }).parse().unwrap();
        let demand = Demand { rate: Some(150_000), reads: None, size: Some(727) };
        let counts = Counts { journals: Some(48), subscribers: Some(300), ..Counts::default() };
        let hosts = (0..232).map(host).collect();
        let file = plan(Arguments { hosts, demand, counts, ports: Ports::DEFAULT, cluster: None }).unwrap();
        let file = toml::from_str::<ClusterFile>(&file.to_text()).unwrap();
        let [hot, cold] = Tier::BOTH.map(|tier| {
            Vec::from_iter(
                (0..).zip(&file.machines).filter(|(_, it)| it.tier == tier && it.count(Role::Storage) > 0),
            )
        });
        assert_eq!((hot.len(), cold.len(), file.total(Role::Storage)), (18, 129, 300));
        assert!(hot.iter().all(|(index, _)| index % 9 < 4));
        assert!(cold.iter().all(|(_, machine)| machine.roles().eq([Role::Storage])));
        let topology = file.first_topology().unwrap();
        let machines = |nodes: &[_]| BTreeSet::from_iter(nodes.iter().map(|it| &topology.nodes[it].machine));
        let trios = BTreeSet::from_iter(topology.ranges.values().map(|range| machines(&range.replicas)));
        assert_eq!(
            (trios.len(), topology.ranges.pieces().len(), topology.misplaced_ranges()),
            (6 + 43, 512, 0)
        );
    }

    #[test]
    fn no_group_has_two_replicas_in_one_zone_however_uneven_the_hosts() {
        for hosts in 3..30 {
            let host = |index| format!("h{index},cores={},zone=z{}", 1 + index * 5 % 8, index % 3);
            let topology = plan_for((0..hosts).map(host), 48, 300).unwrap().first_topology().unwrap();
            let journals = topology.journals.values().map(|journal| &journal.replicas);
            let ranges = topology.ranges.values().map(|range| &range.replicas);
            for replicas in
                journals.chain(ranges).chain(topology.shards.values()).chain([&topology.sequencer])
            {
                let zones: BTreeSet<_> = replicas.iter().map(|node| &topology.nodes[node].zone).collect();
                assert_eq!(zones.len(), replicas.len(), "{hosts} hosts");
            }
        }
    }

    #[test]
    fn machines_mirror_each_other_in_threes_and_hold_neighbouring_ranges() {
        for (hosts, zones) in (60..=75).flat_map(|hosts| [1, 3].map(|zones| (hosts, zones))) {
            let host = |index| format!("h{index},roles=storage,zone=z{}", index % zones);
            let others = ["a", "b", "c", "g,roles=gateway"].map(String::from);
            let topology =
                plan_for((0..hosts).map(host).chain(others), 1, 300).unwrap().first_topology().unwrap();
            let machines = |nodes: &[_]| nodes.iter().map(|it| &topology.nodes[it].machine).collect();
            let mut sets: Vec<BTreeSet<_>> =
                topology.ranges.values().map(|it| machines(&it.replicas)).collect();
            sets.dedup();
            let leftovers = if hosts % 3 == 0 { 0 } else { 4 };
            assert!(
                sets.len() <= hosts / 3 + leftovers,
                "{} sets of {hosts} hosts in {zones} zones",
                sets.len()
            );
        }
    }

    #[test]
    fn a_role_can_have_hosts_of_its_own_and_larger_hosts_get_more() {
        let hosts = ["g,roles=gateway", "a,cores=8", "b,cores=2", "c,cores=2", "d,cores=2", "e,cores=2"];
        let file = plan_for(hosts.map(String::from), 4, 12).unwrap();
        assert_eq!(file.machine("g").unwrap().run, [(Role::Gateway, 1), (Role::Journal, 4)].into());
        assert!(file.machine("a").unwrap().roles().count() > file.machine("b").unwrap().roles().count());
    }

    #[test]
    fn every_gateway_has_its_share_of_the_journals_leaders_and_no_follower() {
        for (gateways, others) in [(1, 3), (2, 3), (5, 4), (45, 30), (60, 30)] {
            let beside = (0..gateways).map(|index| format!("g{index},roles=gateway"));
            let hosts = beside.chain((0..others).map(|index| format!("h{index}")));
            let topology = plan_for(hosts, 48, 30).unwrap().first_topology().unwrap();
            let mut leaders = BTreeMap::new();
            for journal in topology.journals.values() {
                let machines: Vec<_> =
                    journal.replicas.iter().map(|id| &topology.nodes[id].machine).collect();
                assert_eq!(machines.iter().map(|name| &name[..1]).collect::<String>(), "ghh");
                *leaders.entry(machines[0]).or_insert(0) += 1;
            }
            assert_eq!(leaders.len(), gateways.min(48));
            assert_eq!(leaders.into_values().max(), Some(48usize.div_ceil(gateways)));
        }
    }

    #[test]
    fn a_zone_that_would_hold_a_quorum_is_warned_of() {
        let warnings = |zones: usize| {
            let hosts = (0..6).map(|index| format!("h{index},zone=z{}", index % zones));
            single_points(&plan_for(hosts, 2, 6).unwrap().first_topology().unwrap(), |_| true).join("\n")
        };
        let of_everything =
            "zone z0, which would cost it a quorum of the sequencer, a quorum of 2 of 2 journals, ";
        assert!(warnings(1).contains(of_everything), "{}", warnings(1));
        assert!(warnings(2).contains("a quorum of the sequencer"));
        assert_eq!(warnings(3), "");
    }

    #[test]
    fn three_zones_have_no_single_point_by_default() {
        for hosts in 3..30 {
            let file =
                plan_for((0..hosts).map(|index| format!("h{index},zone=z{}", index % 3)), 4, 12).unwrap();
            assert_eq!(single_points(&file.first_topology().unwrap(), |_| true), [""; 0], "{hosts} hosts");
        }
    }

    #[test]
    fn hosts_of_their_own_get_more_checkers_and_spare_replicas_of_the_sequencer() {
        let own = |role, count| (0..count).map(move |index| format!("{role}{index},cores=8,roles={role}"));
        let hosts = own("checker", 3).chain(own("sequencer", 7)).chain(["a", "b", "c"].map(String::from));
        let topology = plan_for(hosts.chain(own("gateway", 1)), 1, 3).unwrap().first_topology().unwrap();
        let spares = placement::spares(&topology, Role::Sequencer).count();
        assert_eq!((topology.checkers.pieces().len(), topology.sequencer.len(), spares), (12, 3, 4));
    }

    #[test]
    fn two_hosts_are_too_few() {
        assert!(
            plan_for(["a", "b"].map(String::from), 1, 3).unwrap_err().to_string().contains("too few hosts")
        );
    }
}
