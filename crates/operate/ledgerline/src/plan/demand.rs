//! What a stated rate and size ask of each role, and which hosts get which role.
//!
//! The figures are those of a ticket sale on virtual machines, with each role about half busy. See docs/capacity.md.
//!
//! Where the data needs far more hosts than the rate does, the smallest become [cold](Tier), and the rest is laid out without them.
//!
//! Invariant: a host that no role needs becomes a gateway or a spare of the sequencer. Any other role would give each
//! gateway one more machine to talk to.

use super::{Counts, Host, usual_cold_stores};
use anyhow::{Result, ensure};
use protocol::{BUCKETS, REPLICAS, ROUTERS_PER_SHARD, Role, Tier};
use std::collections::BTreeMap;

/// What one core serves in a second.
const COMMITS_PER_GATEWAY_CORE: f64 = 820.0;
const READS_PER_GATEWAY_CORE: f64 = 6_300.0;
const COMMITS_PER_STORAGE_CORE: f64 = 1_050.0;
/// Only one replica of three serves the readers.
const READS_PER_STORAGE_CORE: f64 = 10_500.0;
const COMMITS_PER_CHECKER_CORE: f64 = 2_350.0;
/// Its one thread is then under half full, and so can work off the crowd after a stall. See journal/the-collapse-at-the-checkers.md.
const COMMITS_PER_PARTITION: f64 = 3_125.0;
const COMMITS_PER_JOURNAL: f64 = 6_250.0;
const COMMITS_PER_SHARD: f64 = 50_000.0;
const READS_PER_COMMIT: u32 = 10;
/// A router sends each cut to every storage machine of its shard. A cold one has few stores, and hears from only one of the two.
const STORAGE_MACHINES_PER_SHARD: usize = 25;
const SUBSCRIBERS_PER_SHARD: usize = 100;
/// The rest of a disk is for compaction, and for the replicas of a machine that is lost.
const USABLE_DISK: f64 = 0.7;
/// There are tiers once the data would fill the hosts that the rate needs this many times.
const LEAST_OVERFLOW: f64 = 2.0;
/// With its spares.
const SEQUENCER_HOSTS: usize = 2 * REPLICAS;
/// The fewest hosts with which each role survives the loss of one. The largest hosts go to the first.
const LEAST_HOSTS: [(Role, usize); 6] = [
    (Role::Gateway, 2),
    (Role::Sequencer, REPLICAS),
    (Role::Router, ROUTERS_PER_SHARD),
    (Role::Checker, 2),
    (Role::Journal, REPLICAS),
    (Role::Storage, REPLICAS),
];

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Demand {
    /// Commits a second at the peak. Each host that names no role is then given one, if there are 15 or more [default:
    /// every host may run everything]
    #[arg(long, value_name = "COMMITS", conflicts_with = "gateways", value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: Option<u32>,
    /// Reads a second beside those [default: ten for each commit]
    #[arg(long, requires = "rate")]
    pub reads: Option<u32>,
    /// The size of one copy of the data. Each host must then say how much disk it has. If the data needs far more
    /// hosts than the rate does, those with the fewest cores for their disks become cold [default: it fits]
    #[arg(long, value_name = "GB", requires = "rate")]
    pub size: Option<u32>,
}

/// What the hosts of one role have between them.
#[derive(Clone, Copy, Default)]
struct Supply {
    hosts: usize,
    cores: usize,
    disk_gb: f64,
}

struct Needs {
    commits: f64,
    reads: f64,
    disk_gb: f64,
    counts: Counts,
    cold_hosts: usize,
}

impl Demand {
    fn needs(self, counts: Counts) -> Option<Needs> {
        let rate = self.rate?;
        Some(Needs {
            commits: rate.into(),
            reads: self.reads.unwrap_or(rate.saturating_mul(READS_PER_COMMIT)).into(),
            disk_gb: f64::from(self.size.unwrap_or(0)) * REPLICAS as f64 / USABLE_DISK,
            counts,
            cold_hosts: 0,
        })
    }

    /// Makes hosts cold if that is worthwhile and leaves enough others, unless the operator has chosen some.
    pub fn choose_cold(self, hosts: &mut [Host], counts: Counts) -> Result<()> {
        ensure!(
            self.size.is_none() || hosts.iter().all(|it| it.disk_gb.is_some() || !it.may_store()),
            "--size needs disk=GB for each host that may run storage"
        );
        let Some(needs) = self.needs(counts).filter(|_| !hosts.iter().any(Host::is_cold)) else {
            return Ok(());
        };
        let are_named = hosts.iter().any(|host| host.roles.contains(&Role::Storage));
        let is_candidate =
            |host: &&Host| if are_named { host.roles == [Role::Storage] } else { host.roles.is_empty() };
        let mut rest = Vec::from_iter(hosts.iter().filter(is_candidate).cloned());
        rest.sort_by_key(|host| std::cmp::Reverse(host.cores));
        let has_cores = |count: &usize| {
            rest.iter().take(*count).map(|host| host.cores as f64).sum::<f64>() >= needs.cores(Role::Storage)
        };
        let Some(hot) = (REPLICAS..rest.len()).step_by(REPLICAS).find(has_cores) else { return Ok(()) };
        if needs.disk_gb <= LEAST_OVERFLOW * rest[..hot].iter().filter_map(|host| host.disk_gb).sum::<f64>() {
            return Ok(());
        }
        let others = LEAST_HOSTS.iter().filter(|(role, _)| !are_named && *role != Role::Storage);
        let others: usize =
            others.map(|(role, least)| least.saturating_sub(supply(hosts, *role).hosts)).sum();
        let mut cold = Vec::<Host>::new();
        while !cold.len().is_multiple_of(REPLICAS) || usable_gb(&cold) < needs.disk_gb {
            let in_zone = |host: &Host| cold.iter().filter(|it| it.machine.zone == host.machine.zone).count();
            let rank =
                |place: &usize| (in_zone(&rest[*place]), std::cmp::Reverse(rest[*place].disk_per_core()));
            match (hot..rest.len()).rev().min_by_key(rank) {
                Some(place) if rest.len() > hot + others => cold.push(rest.remove(place)),
                _ => return Ok(()),
            }
        }
        let is_chosen = |host: &&mut Host| cold.iter().any(|it| it.machine.host == host.machine.host);
        hosts.iter_mut().filter(is_chosen).for_each(|host| host.machine.tier = Tier::Cold);
        Ok(())
    }

    /// Gives the `hosts` their roles, and fills in the `counts` that are missing. Returns what the operator should know.
    pub fn lay_out(self, hosts: &mut [Host], cold: &[Host], counts: &mut Counts) -> Result<Vec<String>> {
        let Some(Needs { commits, reads, disk_gb, .. }) = self.needs(*counts) else { return Ok(Vec::new()) };
        counts.journals.get_or_insert(at_least(2, commits / COMMITS_PER_JOURNAL).min(1000));
        counts.checkers.get_or_insert(at_least(1, commits / COMMITS_PER_PARTITION).min(BUCKETS));
        let hot_gb = if cold.is_empty() { disk_gb } else { 0.0 };
        let subscribers = counts.subscribers.map(|count| count.saturating_sub(cold.len()));
        let needs = Needs {
            commits,
            reads,
            disk_gb: hot_gb,
            counts: Counts { subscribers, ..*counts },
            cold_hosts: cold.len(),
        };
        let is_divided = needs.assign(hosts);
        let keepers = if cold.is_empty() { &*hosts } else { cold };
        let disks: f64 = keepers.iter().filter(|it| it.may_store()).filter_map(|it| it.disk_gb).sum();
        ensure!(
            disks >= disk_gb,
            "three copies and room to work need {disk_gb:.0} GB, and storage can have only {disks:.0}"
        );
        if !is_divided {
            let needed: f64 = LEAST_HOSTS.iter().map(|(role, _)| needs.cores(*role)).sum();
            let cores: usize = hosts.iter().map(|host| host.cores).sum();
            if hosts.iter().all(|host| host.roles.is_empty()) {
                counts.gateways.get_or_insert(hosts.len());
            }
            if cold.is_empty() {
                let usual = counts.processes_for(cores)[&Role::Storage];
                let stores = at_least(usual, needs.cores(Role::Storage).min(cores as f64));
                counts.subscribers.get_or_insert(stores.next_multiple_of(REPLICAS).min(9_999));
            }
            return Ok(Vec::from_iter(
                (needed > cores as f64).then(|| shortage("the cluster", cores, needed)),
            ));
        }
        let storage = supply(hosts, Role::Storage);
        let stores = needs.stores(storage).next_multiple_of(REPLICAS).min(9_999);
        counts.subscribers.get_or_insert(stores + cold.len() * usual_cold_stores(cold));
        counts.shards.get_or_insert(
            needs.shards(storage).min(supply(hosts, Role::Router).hosts.div_ceil(ROUTERS_PER_SHARD)).max(1),
        );
        let short = LEAST_HOSTS.iter().filter_map(|&(role, _)| {
            let (cores, needed) = (supply(hosts, role).cores, needs.cores(role));
            (needed > cores as f64).then(|| shortage(&format!("the role {role}"), cores, needed))
        });
        let percent =
            (100.0 * commits / COMMITS_PER_GATEWAY_CORE / needs.cores(Role::Gateway)).clamp(1.0, 99.0);
        let writers = at_least(1, supply(hosts, Role::Gateway).hosts as f64 * percent / 100.0);
        let tiers = (!cold.is_empty()).then(|| {
            format!(
                "note: {} hot hosts keep the small tables, and {} cold ones the large",
                storage.hosts,
                cold.len()
            )
        });
        Ok(short
            .chain(tiers)
            .chain([format!(
                "note: give writers a pool of {percent:.0}% of the gateways, which is {writers}"
            )])
            .collect())
    }

    /// What the operator should know if `counts` has too few stores beside the cold ones.
    pub fn lack_of_stores(self, counts: Counts) -> Option<String> {
        let (stores, needed) = (counts.subscribers?, self.needs(counts)?.cores(Role::Storage));
        (needed > stores as f64).then(|| {
            format!(
                "warning: {stores} storage processes serve this rate, and it needs about {needed:.0}, since each reads on one core"
            )
        })
    }
}

fn shortage(what: &str, cores: usize, needed: f64) -> String {
    format!("warning: {what} has {cores} cores, and needs about {needed:.0} for this rate")
}

/// The disks of the `cold` hosts, less what is lost because each trio begins with whole buckets.
fn usable_gb(cold: &[Host]) -> f64 {
    let buckets_each = BUCKETS as f64 / (cold.len() / REPLICAS).clamp(1, BUCKETS) as f64;
    cold.iter().filter_map(|host| host.disk_gb).sum::<f64>() * buckets_each / buckets_each.ceil()
}

fn at_least(least: usize, amount: f64) -> usize {
    least.max(amount.ceil() as usize)
}

fn supply(hosts: &[Host], role: Role) -> Supply {
    hosts.iter().filter(|host| host.roles.contains(&role)).fold(Supply::default(), |sum, host| Supply {
        hosts: sum.hosts + 1,
        cores: sum.cores + host.cores,
        disk_gb: sum.disk_gb + host.disk_gb.unwrap_or(0.0),
    })
}

impl Needs {
    fn cores(&self, role: Role) -> f64 {
        let Needs { commits, reads, .. } = self;
        match role {
            Role::Gateway => commits / COMMITS_PER_GATEWAY_CORE + reads / READS_PER_GATEWAY_CORE,
            Role::Storage => (commits / COMMITS_PER_STORAGE_CORE).max(reads / READS_PER_STORAGE_CORE),
            Role::Checker => commits / COMMITS_PER_CHECKER_CORE,
            // One for the two followers of each.
            Role::Journal => self.counts.journals.unwrap_or(0) as f64,
            Role::Router | Role::Sequencer => 0.0,
        }
    }

    /// A store reads on one thread, so a core that the rate needs is of use only with a store of its own. Each store costs
    /// wake-ups, so other cores get one for every two.
    fn stores(&self, storage: Supply) -> usize {
        at_least(storage.hosts.max(storage.cores / 2), self.cores(Role::Storage).min(storage.cores as f64))
    }

    fn shards(&self, storage: Supply) -> usize {
        let subscribers = self.counts.subscribers.unwrap_or(self.stores(storage)) + self.cold_hosts;
        let usual = subscribers
            .div_ceil(SUBSCRIBERS_PER_SHARD)
            .max((storage.hosts + self.cold_hosts / 2).div_ceil(STORAGE_MACHINES_PER_SHARD));
        self.counts.shards.unwrap_or(at_least(usual, self.commits / COMMITS_PER_SHARD).min(BUCKETS))
    }

    /// How much of what it needs a role has, where 1 is all. It is zero while the role cannot do without a further host.
    fn satisfaction(&self, hosts: &[Host], (role, least): (Role, usize)) -> f64 {
        let has = supply(hosts, role);
        let by_cores = has.cores as f64 / self.cores(role);
        // A journal's leader runs beside a gateway.
        let followers = self.counts.journals.map(|journals| journals * (REPLICAS - 1));
        let most =
            if role == Role::Journal { followers } else { self.counts.processes().get(&role).copied() };
        match role {
            _ if most.is_some_and(|most| has.hosts >= most) => f64::INFINITY,
            _ if has.hosts < least => 0.0,
            // Machines mirror each other in threes.
            Role::Storage if has.disk_gb < self.disk_gb || !has.hosts.is_multiple_of(REPLICAS) => {
                f64::EPSILON
            }
            Role::Router => {
                has.hosts as f64 / (ROUTERS_PER_SHARD * self.shards(supply(hosts, Role::Storage))) as f64
            }
            // Spares come before the last tenth of anything else.
            Role::Sequencer if has.hosts < SEQUENCER_HOSTS => 0.9 + has.hosts as f64 / 100.0,
            _ => by_cores,
        }
    }

    /// Gives each host that names no role to the role that lacks most. False if there are too few for that.
    fn assign(&self, hosts: &mut [Host]) -> bool {
        let free = |hosts: &[Host]| hosts.iter().filter(|host| host.roles.is_empty()).count();
        let missing =
            LEAST_HOSTS.iter().map(|(role, least)| least.saturating_sub(supply(hosts, *role).hosts));
        if free(hosts) < missing.sum() {
            return free(hosts) == 0;
        }
        while free(hosts) > 0 {
            let each = LEAST_HOSTS.iter().map(|it| (self.satisfaction(hosts, *it), it.0));
            let neediest = each.min_by(|one, other| one.0.total_cmp(&other.0)).filter(|(it, _)| *it < 1.0);
            let role = neediest.map_or(Role::Gateway, |(_, role)| role);
            let mut in_zone = BTreeMap::new();
            for host in hosts.iter().filter(|host| host.roles.contains(&role)) {
                *in_zone.entry(host.machine.zone.clone()).or_insert(0) += 1;
            }
            // Storage takes the hosts with the most disk for each core, and the others those with the most cores.
            let merit = |host: &Host| match role {
                Role::Storage if self.disk_gb > 0.0 => host.disk_per_core(),
                _ => host.cores,
            };
            let rank =
                |host: &&mut Host| (in_zone.get(&host.machine.zone).copied(), std::cmp::Reverse(merit(host)));
            let chosen = hosts.iter_mut().filter(|host| host.roles.is_empty()).min_by_key(rank);
            chosen.expect("one is free").roles = vec![role];
        }
        true
    }
}

impl Host {
    fn disk_per_core(&self) -> usize {
        (self.disk_gb.unwrap_or(0.0) * 1e3) as usize / self.cores
    }
}
