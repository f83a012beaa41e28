//! The sale on all the machines of the target's layout, to count each machine's peers and packets.
//!
//! A switch sends the requests of its machine in rounds, and one packet answers each. So packets follow from the links
//! that are in use, and hardly from the rate, and a part of the requests stands for all.

use super::{Contention, REAL_PAIRS, Size};
use crate::Cluster;
use crate::dice::Dice;
use crate::plan::{Fleet, Plan};
use protocol::limits::FEW_GATEWAYS;
use protocol::message::read::{Lookup, Relayed, Scan};
use protocol::{
    HashMap, HashSet, Message, NodeId, NodeSpec, REPLICAS, RangeSpec, Role, Tier, Topology, timing,
};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// From one of a switch's rounds to the next, on a machine with writers and on one without.
const ROUNDS: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(6)];
/// What two machines' other nodes send each other within so long shares a packet.
const PACED: Duration = Duration::from_micros(500);
/// A link with fewer packets in a second carries only probes and hedges, and its other end counts as no peer.
const LEAST_PACKETS: f64 = 100.0;
const STORAGE_TRIOS: usize = 6;

#[derive(Clone, Debug, clap::Args)]
pub struct Wide {
    /// Use the target's layout, which has 43 machines besides so many gateways', and count their packets
    #[arg(long)]
    gateways: Option<usize>,
    /// With --gateways, so many take the buyers and the others the readers [default: each takes both]
    #[arg(long, requires = "gateways")]
    buyers: Option<usize>,
    /// With --gateways, the threads of each
    #[arg(long, default_value_t = 3)]
    threads: usize,
    /// With --gateways, how many real requests each one stands for
    #[arg(long, default_value_t = 10)]
    scale: u32,
    /// With --gateways, the stores on the 18 storage machines. Fewer are quicker to simulate
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u64).range(18..))]
    stores: u64,
    /// With --gateways, their --beat
    #[arg(long, default_value_t = 3)]
    beat_millis: u64,
    /// With --gateways, so many further machines are needed for the orders, and a tenth of the reads list a fan's
    #[arg(long, requires = "gateways", value_parser = clap::value_parser!(u8).range(3..=240))]
    pub cold_machines: Option<u8>,
    /// With --cold-machines, every table is spread over all storage machines
    #[arg(long, requires = "cold_machines")]
    no_tiers: bool,
    /// With --gateways, the shards of two routers each
    #[arg(long, default_value_t = 3)]
    shards: usize,
}

/// What the machines of one kind have each second: the most that any of them has.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub machines: usize,
    pub packets: f64,
    /// Gateways' machines, or for one of those storage machines.
    pub peers: usize,
    pub lookups: f64,
    /// The packets of the one that has the most, by the kind of machine at the other end.
    pub with: BTreeMap<String, f64>,
}

/// Each packet has its sender's machine, its receiver's, and the moment that it shares with others.
#[derive(Default)]
struct Packets {
    all: HashSet<(usize, usize, u64)>,
    /// The direct connections on which one packet has gone unanswered. TCP acknowledges a second in a packet of its own.
    unanswered: HashSet<(NodeId, NodeId)>,
    /// By receiver: those of buyers, and those of gateways without any.
    lookups: HashMap<usize, [u64; 2]>,
}

impl Contention {
    /// Runs the sale on the target's layout. Returns its report, and the traffic of each kind of machine.
    pub fn run_wide(&self) -> Option<(String, BTreeMap<String, Traffic>)> {
        let Wide { gateways, buyers, threads, scale, stores, beat_millis, cold_machines, no_tiers, shards } =
            self.wide;
        let (gateways, measured) = (gateways?, Duration::from_secs(self.seconds));
        let buyers = buyers.unwrap_or(gateways).min(gateways);
        let mut plan = layout(gateways, buyers, stores as usize / 3, shards, self.round_trip_micros / 3);
        if let Some(cold) = cold_machines {
            add_machines(&mut plan, usize::from(cold) / REPLICAS, !no_tiers);
        }
        plan.settings.gateway.most_patience = Duration::from_millis(beat_millis);
        if self.placement {
            let topology = Arc::make_mut(&mut plan.topology);
            for spare in 3..6 {
                plan.machines.push(format!("sequencer{spare}"));
                topology.add_node(NodeSpec::new(Role::Sequencer, "", format!("sequencer{spare}")));
            }
            let shipped = placement::Config::default();
            let least_checker_requests = shipped.least_checker_requests / u64::from(scale);
            plan.settings.placement = Some(placement::Config { least_checker_requests, ..shipped });
        }
        let machines = plan.machines[..gateways].iter().flat_map(|it| vec![it.clone(); threads]);
        let size = Size {
            scale: scale.into(),
            pairs: REAL_PAIRS / i64::from(scale),
            accounts: 50_000,
            events: 100,
            threads: machines.collect(),
            reading_threads: (gateways - buyers) * threads,
            warm_up: Duration::from_secs(3),
            warm_up_share: 0.5,
            measured,
        };
        let (packets, names) = (Rc::<RefCell<Packets>>::default(), plan.machines.clone());
        let report = self.sell(plan, &size, |cluster| {
            count(cluster, &names, buyers, measured, cold_machines.map(|_| scale), packets.clone())
        });
        Some((report, packets.take().by_kind(&names, gateways, buyers, measured, scale)))
    }
}

/// The gateways' machines come first, and those with buyers lead the journals.
fn layout(gateways: usize, buyers: usize, trios: usize, shards: usize, latency_micros: u64) -> Plan {
    let fleet =
        Fleet { gateways, partitions: 24, shards, journals: 48, storage: 3 * trios, is_packed: false };
    let mut plan = Plan::fleet(fleet, latency_micros);
    let Topology { nodes, journals, ranges, .. } = Arc::make_mut(&mut plan.topology);
    let mut place = |node: NodeId, role: Role, host: usize| {
        nodes.entry(node).and_modify(|spec| spec.machine = format!("{role}{host}"));
    };
    for (number, journal) in journals.values().enumerate() {
        place(journal.replicas[0], Role::Gateway, number % buyers);
        (1..3).for_each(|rank| place(journal.replicas[rank], Role::Journal, (2 * number + rank) % 6));
    }
    for (number, RangeSpec { replicas, .. }) in ranges.values().enumerate() {
        (0..3).for_each(|rank| {
            place(replicas[rank], Role::Storage, 10 + number * STORAGE_TRIOS / trios * 3 + rank)
        });
    }
    let checkers = nodes.values_mut().filter(|spec| spec.role == Role::Checker);
    checkers.enumerate().for_each(|(number, spec)| spec.machine = format!("checker{}", number % 7));
    list_machines(&mut plan);
    plan
}

fn list_machines(plan: &mut Plan) {
    let (names, mut seen) = (plan.topology.nodes.values().map(|it| it.machine.clone()), HashSet::default());
    plan.machines = names.filter(|it| seen.insert(it.clone())).collect();
}

/// Moves stores to so many further `trios` of machines: one to each if there are tiers, and otherwise their share.
fn add_machines(plan: &mut Plan, trios: usize, has_tiers: bool) {
    let topology = Arc::make_mut(&mut plan.topology);
    let mut hot = Vec::from_iter(topology.ranges.values().map(|range| range.replicas.clone()));
    let cold = if has_tiers { hot.split_off(hot.len() - trios) } else { Vec::new() };
    let machines = if has_tiers { STORAGE_TRIOS } else { STORAGE_TRIOS + trios };
    for (groups, name, machines, tier) in
        [(&hot, "storage", machines, Tier::Hot), (&cold, "cold storage", trios, Tier::Cold)]
    {
        for (number, rank) in
            (0..groups.len()).flat_map(|number| (0..REPLICAS).map(move |rank| (number, rank)))
        {
            let spec = topology.nodes.get_mut(&groups[number][rank]).expect("it is a replica");
            (spec.machine, spec.tier) =
                (format!("{name}{}", 100 + number * machines / groups.len() * REPLICAS + rank), tier);
        }
    }
    topology.found_ranges([hot, cold], super::first_table_of_orders());
    list_machines(plan);
}

/// Has requests wait for their rounds from now on, and notes the packets for so `long`. A link to one of very many machines is
/// idle in most rounds, so there each lookup counts as the `lookups_for_each` that it stands for, at moments of their own.
fn count(
    cluster: &mut Cluster,
    names: &[String],
    buyers: usize,
    long: Duration,
    lookups_for_each: Option<u32>,
    packets: Rc<RefCell<Packets>>,
) {
    let (topology, clock) = (cluster.topology(), cluster.clock());
    let place =
        |id| Some((id, cluster.machine_of(id).and_then(|it| names.iter().position(|name| *name == it))?));
    let places: HashMap<NodeId, usize> = cluster.world.running().into_iter().filter_map(place).collect();
    let round = move |machine: usize| ROUNDS[usize::from(machine >= buyers)];
    let visitors = places.iter().filter(|(id, _)| id.is_visitor());
    cluster.world.network.rounds = visitors.map(|(id, machine)| (*id, round(*machine))).collect();
    let (mut other, end) =
        (std::mem::replace(&mut cluster.world.wiretap, Box::new(|_, _, _| {})), clock.now() + long);
    let (cycle, mut dice) =
        (timing::readers_cycle(topology.nodes_in(Role::Gateway).count(), FEW_GATEWAYS), Dice::new(0));
    cluster.world.wiretap = Box::new(move |from, to, message| {
        other(from, to, message);
        let (now, Packets { all, unanswered, lookups }) = (clock.now(), &mut *packets.borrow_mut());
        let (Some(&here), Some(&there)) = (places.get(&from), places.get(&to)) else { return };
        let role = |node| topology.nodes.get(&node).map_or(Role::Gateway, |spec| spec.role);
        let moment = |period: Duration| now.micros.next_multiple_of(period.as_micros() as u64);
        // A probe is a scan of one key, and probes do not grow with the rate.
        let is_probe = |it: &Lookup| matches!(it, Lookup::Scan(Scan { range, .. }) if range.end == range.start.successor());
        let period = match message {
            _ if message.read().is_some_and(|read| is_probe(&read.lookup)) => None,
            Message::Read(_) | Message::TimedRead(_) if here >= buyers => Some(round(here).max(cycle)),
            Message::Read(_) | Message::TimedRead(_) | Message::Relayed(Relayed::Pass { .. }) => {
                Some(round(here))
            }
            Message::Relayed(Relayed::Passed { .. }) => Some(timing::RELAYS_BEAT),
            _ => None,
        };
        if here == there || now >= end {
        } else if let Some((count, period)) = lookups_for_each.zip(period) {
            for _ in 0..count {
                let moment = (end.micros - dice.between(1..=long.as_micros() as u64))
                    .next_multiple_of(period.as_micros() as u64);
                all.extend([(here, there, moment), (there, here, moment)]);
            }
            lookups.entry(there).or_default()[usize::from(from.is_visitor() && here >= buyers)] += 1;
        } else if matches!(message, Message::Relayed(_)) {
        } else if runtime::direct_peers(role(from)).contains(&role(to)) {
            unanswered.remove(&(to, from));
            if all.insert((here, there, now.micros)) && !unanswered.insert((from, to)) {
                unanswered.remove(&(from, to));
                all.insert((there, here, now.micros + 1));
            }
        } else if from.is_visitor() {
            all.extend([(here, there, moment(round(here))), (there, here, moment(round(here)))]);
            lookups.entry(there).or_default()[usize::from(here >= buyers)] +=
                u64::from(message.read().is_some());
        } else if !to.is_visitor() || role(from) == Role::Router {
            all.insert((here, there, moment(PACED)));
        }
    });
}

impl Packets {
    fn by_kind(
        self,
        names: &[String],
        gateways: usize,
        buyers: usize,
        measured: Duration,
        scale: u32,
    ) -> BTreeMap<String, Traffic> {
        let mut links = vec![vec![0.0; names.len()]; names.len()];
        for (from, to, _) in self.all {
            links[from][to] += 1.0 / measured.as_secs_f64();
            links[to][from] += 1.0 / measured.as_secs_f64();
        }
        let mut kinds = BTreeMap::<String, Traffic>::new();
        let with_journals = |machine: &usize| {
            let links = names.iter().zip(&links[*machine]).filter(|(name, _)| name.starts_with("journal"));
            links.map(|(_, packets)| *packets as u64).sum::<u64>()
        };
        let leader =
            (0..names.len()).filter(|it| names[*it].starts_with("sequencer")).max_by_key(with_journals);
        for (machine, (name, links)) in names.iter().zip(links).enumerate() {
            let [of_buyers, of_readers] = self.lookups.get(&machine).copied().unwrap_or_default();
            let kind = match name.trim_end_matches(char::is_numeric) {
                "gateway" if machine >= buyers => "readers' gateway",
                "storage" if of_readers > 10 * of_buyers => "readers' storage",
                role => role,
            };
            let is_peer = |(other, packets): &(usize, &f64)| {
                **packets >= LEAST_PACKETS
                    && if machine < gateways { names[*other].contains("storage") } else { *other < gateways }
            };
            let kind = if Some(machine) == leader { "sequencer's leader" } else { kind };
            let most = kinds.entry(kind.to_owned()).or_default();
            let mut with = BTreeMap::<String, f64>::new();
            for (name, packets) in names.iter().zip(&links) {
                *with.entry(name.trim_end_matches(char::is_numeric).to_owned()).or_default() += packets;
            }
            *most = Traffic {
                with: if links.iter().sum::<f64>() > most.packets { with } else { most.with.clone() },
                machines: most.machines + 1,
                packets: most.packets.max(links.iter().sum()),
                peers: most.peers.max(links.iter().enumerate().filter(is_peer).count()),
                lookups: most
                    .lookups
                    .max((of_buyers + of_readers) as f64 * f64::from(scale) / measured.as_secs_f64()),
            };
        }
        kinds
    }
}

pub fn describe(kinds: &BTreeMap<String, Traffic>) -> String {
    let line = |(kind, Traffic { machines, packets, peers, lookups, with }): (&String, &Traffic)| {
        let with = with.iter().filter(|(_, packets)| **packets >= LEAST_PACKETS);
        let with = Vec::from_iter(with.map(|(kind, packets)| format!("{kind} {packets:.0}"))).join(", ");
        format!("{kind:30} {machines:8} {packets:9.0} {peers:6} {lookups:9.0}  {with}")
    };
    let head = format!("{:30} machines packets/s  peers lookups/s  packets with", "at most");
    Vec::from_iter([head].into_iter().chain(kinds.iter().map(line))).join("\n")
}
