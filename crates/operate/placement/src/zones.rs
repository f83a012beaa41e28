//! Tells the outage of a zone from the death of a machine.
//!
//! A zone usually comes back with its disks. To repair its ranges would copy the whole database into the other two, just
//! when those carry all the load. So its storage is given far longer before it counts as dead.

use crate::Config;
use protocol::{HashSet, NodeId, Topology};
use std::collections::BTreeMap;

pub struct Zones {
    rounds_until_lost: u32,
    /// A zone's machines do not all come back in the same minute.
    rounds_to_settle: u32,
    zones: BTreeMap<String, Zone>,
}

#[derive(Clone, Copy, Default)]
struct Zone {
    /// The rounds since its outage began, or zero.
    outage_rounds: u32,
    /// For how many rounds in a row some of it has answered, and no more than one machine or half of its storage has not.
    calm_rounds: u32,
}

#[derive(Default)]
struct Machine {
    keeps_ranges: bool,
    answers: bool,
}

impl Zones {
    pub fn new(config: &Config) -> Zones {
        Zones {
            rounds_until_lost: config.rounds_until_zone_is_lost,
            rounds_to_settle: config.rounds_until_zone_is_lost / 10,
            zones: BTreeMap::new(),
        }
    }

    /// `keepers` are the nodes that have ranges.
    pub fn observe(
        &mut self,
        topology: &Topology,
        keepers: &HashSet<NodeId>,
        answers: impl Fn(NodeId) -> bool,
    ) {
        let mut zones = BTreeMap::<&String, BTreeMap<&str, Machine>>::new();
        for (node, spec) in &topology.nodes {
            let Some(zone) = &spec.zone else { continue };
            let machine = zones.entry(zone).or_default().entry(&spec.machine).or_default();
            machine.keeps_ranges |= keepers.contains(node);
            machine.answers |= answers(*node);
        }
        // With fewer, a range may have had two of its replicas in the zone, and its repair cannot wait.
        let may_wait = zones.len() >= protocol::REPLICAS;
        let next = |(name, machines): (&String, BTreeMap<&str, Machine>)| {
            let mut zone = self.zones.get(name).copied().unwrap_or_default();
            let stores = machines.values().filter(|machine| machine.keeps_ranges);
            let silent = stores.clone().filter(|machine| !machine.answers).count();
            let is_out = may_wait && silent > 1 && 2 * silent > stores.count();
            let is_calm = !is_out && machines.values().any(|machine| machine.answers);
            zone.calm_rounds = if is_calm { zone.calm_rounds.saturating_add(1) } else { 0 };
            let lasts = is_out || zone.outage_rounds > 0 && zone.calm_rounds <= self.rounds_to_settle;
            zone.outage_rounds = if lasts { zone.outage_rounds.saturating_add(1) } else { 0 };
            (name.clone(), zone)
        };
        self.zones = zones.into_iter().map(next).collect();
    }

    /// Those whose zones are expected back, unless a range of theirs would have to wait on a single replica.
    pub fn awaited_stores(&self, topology: &Topology, answers: impl Fn(NodeId) -> bool) -> HashSet<NodeId> {
        let is_awaited = |node: &NodeId| topology.zone_of(*node).is_some_and(|zone| self.is_awaited(zone));
        let stores = topology.ranges.values().flat_map(|range| range.all_replicas());
        let mut awaited: HashSet<_> = stores.filter(is_awaited).collect();
        for range in topology.ranges.values() {
            // A zone that has only just come back is still awaited.
            if range.replicas.iter().filter(|node| !is_awaited(node) || answers(**node)).count() < 2 {
                range.all_replicas().for_each(|node| _ = awaited.remove(&node));
            }
        }
        awaited
    }

    /// Whether the zone's storage is silent together, and is still expected back.
    fn is_awaited(&self, zone: &str) -> bool {
        self.zones.get(zone).is_some_and(|it| (1..self.rounds_until_lost).contains(&it.outage_rounds))
    }

    /// Whether the zone has answered for so long that a machine which is still silent has a fault of its own.
    pub fn has_settled(&self, zone: &str) -> bool {
        self.zones.get(zone).is_some_and(|it| it.calm_rounds > self.rounds_to_settle)
    }
}
