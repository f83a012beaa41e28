//! A gateway pays in packets for each machine that it reads from. So where the data needs more disks than the load needs
//! machines, small tables are kept on a few *hot* machines, and only the large ones are spread over the *cold* ones.
//!
//! Tiers decide only where rows are best kept and how they are reached, never an answer.

use super::{RangeSpec, Topology};
use crate::{BUCKETS, Key, KeyRange, NodeId, REPLICAS, RangeId, RangeMap, Role, TableId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    #[default]
    Hot,
    Cold,
}

impl Tier {
    pub const BOTH: [Tier; 2] = [Tier::Hot, Tier::Cold];
}

/// The tables at which the tier changes, in rising order. Those before the first edge are hot, those from there to the
/// second are cold, and so on. There are none in a cluster without tiers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TierEdges(pub Vec<TableId>);

impl TierEdges {
    pub fn tier_of(&self, table: TableId) -> Tier {
        Tier::BOTH[self.0.partition_point(|edge| *edge <= table) % 2]
    }

    /// That of the keys from `bound` on.
    pub fn tier_at(&self, bound: &Key) -> Tier {
        self.tier_of(bound.first_table())
    }

    /// The keys within `keys` at which the tier changes, in order.
    pub fn cuts_in<'a>(&'a self, keys: &'a KeyRange) -> impl Iterator<Item = Key> + 'a {
        let buckets = (keys.start.bucket()..=keys.end.bucket()).filter(|_| !self.0.is_empty());
        let cuts = buckets.flat_map(|bucket| {
            let start = (bucket > 0).then(|| Key::from(&[bucket][..]));
            start.into_iter().chain(self.0.iter().map(move |edge| Key::new(bucket, *edge, &[])))
        });
        cuts.filter(|cut| keys.start < *cut && *cut < keys.end)
    }
}

impl Topology {
    /// Gives a new cluster its ranges. Each tier's buckets are divided among its trios of stores. The tables from
    /// `first_cold` on begin cold.
    pub fn found_ranges(&mut self, trios: [Vec<Vec<NodeId>>; 2], first_cold: TableId) {
        let spec = |(id, replicas)| RangeSpec { id: RangeId(id), replicas, ..RangeSpec::default() };
        if trios[Tier::Cold as usize].is_empty() {
            let [hot, _] = trios;
            return self.ranges = RangeMap::even((0..).zip(hot).map(spec).take(BUCKETS).collect());
        }
        self.tier_edges = TierEdges(vec![first_cold]);
        let owners = trios.map(|trios| RangeMap::even(trios.into_iter().take(BUCKETS).collect()));
        let starts =
            Vec::from_iter([Key::start()].into_iter().chain(self.tier_edges.cuts_in(&KeyRange::all())));
        let replicas =
            starts.iter().map(|start| owners[self.tier_edges.tier_at(start) as usize].get(start).1.clone());
        self.ranges =
            RangeMap::from_starts(starts.iter().cloned().zip((0..).zip(replicas).map(spec)).collect());
    }

    pub fn is_cold(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|spec| spec.tier == Tier::Cold)
    }

    /// Whether each tier has machines enough for the replicas of a range.
    pub fn has_tiers(&self) -> bool {
        Tier::BOTH.into_iter().all(|tier| {
            let stores =
                self.nodes.values().filter(|it| it.role == Role::Storage && it.tier == tier && !it.draining);
            BTreeSet::from_iter(stores.map(|it| &it.machine)).len() >= REPLICAS
        })
    }

    /// How many ranges have keys on machines of the wrong tier.
    pub fn misplaced_ranges(&self) -> usize {
        let edges = &self.tier_edges;
        let misplaced = self.ranges.pieces().iter().filter(|(keys, range)| {
            let is_cold = edges.tier_at(&keys.start) == Tier::Cold;
            edges.cuts_in(keys).next().is_some()
                || range.replicas.iter().any(|it| self.is_cold(*it) != is_cold)
        });
        if edges.0.is_empty() { 0 } else { misplaced.count() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiers_take_turns_between_the_edges_and_each_bucket_begins_hot() {
        let edges = TierEdges([20, 0x100, 0x101].map(TableId).to_vec());
        let keys = KeyRange { start: Key::new(3, TableId(20), &[]), end: Key::new(4, TableId(20), b"x") };
        let cuts =
            Vec::from_iter(edges.cuts_in(&keys).map(|cut| format!("{cut:?} {:?}", edges.tier_at(&cut))));
        assert_eq!(cuts, ["3/256/ Hot", "3/257/ Cold", "[4] Hot", "4/20/ Cold"]);
        assert_eq!(edges.tier_at(&Key::from(&[3, 0, 0, 1][..])), Tier::Hot);
        assert_eq!(TierEdges::default().cuts_in(&KeyRange::all()).count(), 0);
    }
}
