//! Names an *heir* for each partition: a standby that follows its keys all the time, and so can take it over at once.
//!
//! There are half as many standbys as partitions, so each is heir to several. Those are of different machines, since a
//! machine's partitions are lost together. None of this bears on safety: any other checker can take a partition too,
//! once it has read its recent history.

use protocol::message::load::Partitioning;
use protocol::{ClusterVersion, Context, KeyRange, NodeId, Role, Time, Topology, timing};
use std::collections::BTreeMap;

/// To follow a partition costs a fraction of what it costs to judge it, so a standby with this many is about as busy
/// as an owner. The remaining partitions have no heir.
const MOST_PARTITIONS: usize = 4;

#[derive(Default)]
pub struct Heirs {
    /// By the partition's place in the topology.
    heirs: Vec<Option<NodeId>>,
    /// What each has last been told.
    told: BTreeMap<NodeId, Vec<KeyRange>>,
    renew_at: Time,
}

/// How well a standby would do as an heir. The first is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standby {
    Prompt,
    Slow,
}

impl Heirs {
    pub fn of(&self, place: usize) -> Option<NodeId> {
        self.heirs.get(place).copied().flatten()
    }

    /// An heir stays unless another is better. `judge` gives `None` for a checker that could take no partition.
    /// A new leader knows nothing against any, and so names the heirs that an undisturbed predecessor had.
    pub fn review(&mut self, topology: &Topology, judge: impl Fn(NodeId) -> Option<Standby>) {
        let owners = Vec::from_iter(topology.checkers.values().map(|owner| owner.map(|owner| owner.node)));
        let is_standby = |node: &NodeId| !owners.contains(&Some(*node)) && !topology.nodes[node].draining;
        let standbys = topology.nodes_in(Role::Checker).filter(is_standby);
        let standbys = Vec::from_iter(standbys.filter_map(|node| Some((node, judge(node)?))));
        let machine = |node: Option<NodeId>| Some(&topology.nodes.get(&node?)?.machine);
        self.heirs.resize(owners.len(), None);
        let mut duties = BTreeMap::<NodeId, Vec<usize>>::new();
        for (place, heir) in self.heirs.iter().enumerate() {
            heir.iter().for_each(|heir| duties.entry(*heir).or_default().push(place));
        }
        for (place, heir) in self.heirs.iter_mut().enumerate() {
            let (last, home) = (heir.take(), machine(owners[place]));
            last.iter().for_each(|last| duties.entry(*last).or_default().retain(|other| *other != place));
            let cost = |&(node, standby): &(NodeId, Standby)| {
                let others = duties.get(&node).map_or(&[][..], Vec::as_slice);
                let siblings = others.iter().filter(|other| machine(owners[**other]) == home).count();
                let cost = (machine(Some(node)) == home, siblings, standby, others.len(), Some(node) != last);
                (others.len() < MOST_PARTITIONS).then_some((cost, node))
            };
            *heir = home.and_then(|_| standbys.iter().filter_map(cost).min()).map(|(_, node)| node);
            heir.iter().for_each(|heir| duties.entry(*heir).or_default().push(place));
        }
    }

    /// Tells each heir of its keys when they change, and often enough that they do not lapse.
    pub fn tell(&mut self, topology: &Topology, now: Time, context: &mut Context) {
        if topology.cluster_version < ClusterVersion::V10 {
            return;
        }
        let mut wanted: BTreeMap<_, Vec<_>> = self.told.keys().map(|heir| (*heir, Vec::new())).collect();
        for ((range, _), heir) in topology.checkers.pieces().iter().zip(&self.heirs) {
            heir.iter().for_each(|heir| wanted.entry(*heir).or_default().push(range.clone()));
        }
        let is_due = now >= self.renew_at;
        for (heir, ranges) in wanted.iter().filter(|(heir, it)| is_due || self.told.get(heir) != Some(it)) {
            context.send(*heir, Partitioning::StandBy { ranges: ranges.clone() });
        }
        if is_due {
            self.renew_at = now + timing::RENEWAL_INTERVAL;
        }
        wanted.retain(|_, ranges| !ranges.is_empty());
        self.told = wanted;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{NodeSpec, PartitionOwner, RangeMap};
    use std::collections::BTreeSet;

    /// Six machines, each with two partitions and a standby.
    fn fleet() -> Topology {
        let mut topology = Topology::empty(1);
        let add = |place| topology.add_node(NodeSpec::new(Role::Checker, "", format!("m{}", place % 6)));
        let checkers = Vec::from_iter((0..18).map(add));
        let owners = checkers[..12].iter().map(|&node| Some(PartitionOwner { node, incarnation: 1 }));
        Topology { checkers: RangeMap::even(owners.collect()), ..topology }
    }

    fn assert_any_machine_can_go(heirs: &Heirs, topology: &Topology) {
        for machine in 0..6 {
            let own = BTreeSet::from_iter([machine, machine + 6].map(|place| heirs.of(place).unwrap()));
            assert_eq!(own.len(), 2, "machine {machine}");
            assert!(own.iter().all(|heir| topology.nodes[heir].machine != format!("m{machine}")));
        }
    }

    #[test]
    fn the_partitions_of_one_machine_have_different_heirs_elsewhere() {
        let (topology, mut heirs) = (fleet(), Heirs::default());
        heirs.review(&topology, |_| Some(Standby::Prompt));
        assert_any_machine_can_go(&heirs, &topology);
    }

    #[test]
    fn heirs_settle_and_a_slow_or_lost_one_is_replaced() {
        let (topology, mut heirs) = (fleet(), Heirs::default());
        (0..3).for_each(|_| heirs.review(&topology, |_| Some(Standby::Prompt)));
        let settled = heirs.heirs.clone();
        heirs.review(&topology, |_| Some(Standby::Prompt));
        assert_eq!(heirs.heirs, settled);

        let [slow, lost] = [0, 6].map(|place| heirs.of(place).unwrap());
        let standby = |node| if node == slow { Standby::Slow } else { Standby::Prompt };
        heirs.review(&topology, |node| (node != lost).then(|| standby(node)));
        assert_any_machine_can_go(&heirs, &topology);
        assert!(!heirs.heirs.contains(&Some(slow)) && !heirs.heirs.contains(&Some(lost)));
    }
}
