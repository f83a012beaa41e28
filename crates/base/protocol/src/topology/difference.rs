//! How a topology travels: as the difference from the version before, to whoever has that.
//!
//! A topology grows with the cluster, and every node hears of every change. Sent whole, a change would cost the
//! square of the cluster's size, and the sequencer and the routers would pay it between two cuts.
//!
//! Invariant: a difference is applied only to the version just before its own. There is one topology of each
//! version, so everybody arrives at the same. Only version 0 is each machine's own work, from its copy of the
//! cluster file, so nothing is built on that.

use super::{RangeSpec, Topology};
use crate::{JournalId, KeyRange, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

/// Whoever is further behind than this many versions is sent the whole.
const REMEMBERED: usize = 8;

/// What makes one version of the topology out of the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Difference {
    /// The version that it was taken from.
    pub(crate) follows: u64,
    /// The new version, but with only the nodes that are new or changed, and none of its ranges.
    pub(crate) outline: Topology,
    pub(crate) left_out: LeftOut,
    pub(crate) removed_nodes: Vec<NodeId>,
    /// Those that are new or changed, in key order. Each takes the place of all that it overlaps.
    #[serde(with = "crate::codec::named")]
    pub(crate) ranges: Vec<(KeyRange, RangeSpec)>,
}

/// Which parts the outline lacks because they have not changed. They grow with the cluster, and a slot may move many
/// times a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeftOut {
    journals: bool,
    shards: bool,
    checkers: bool,
    succession: bool,
}

/// Empties `part` if it is as it was, and says whether it did.
fn leave_out<T: Default + PartialEq>(part: &mut T, old: &T) -> bool {
    let is_same = part == old;
    if is_same {
        *part = T::default();
    }
    is_same
}

fn put_back<T: Clone>(was_left_out: bool, part: &mut T, old: &T) {
    if was_left_out {
        part.clone_from(old);
    }
}

/// What brings somebody's topology up to date.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Update {
    Whole(Arc<Topology>),
    /// Of consecutive versions, oldest first.
    Differences(Vec<Arc<Difference>>),
}

/// The last differences by which a process came to its topology, so that it can pass them on. They are no part of
/// the topology's value: they are neither stored, sent nor compared.
#[derive(Clone, Default)]
pub struct Lineage(VecDeque<Arc<Difference>>);

impl PartialEq for Lineage {
    fn eq(&self, _: &Lineage) -> bool {
        true
    }
}

impl Eq for Lineage {}

impl std::fmt::Debug for Lineage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("..")
    }
}

impl Lineage {
    /// Whether it has each step from one version to the other.
    fn leads(&self, from: u64, to: u64) -> bool {
        let mut steps = self.0.iter().filter(|difference| difference.version() > from);
        steps.try_fold(from, |version, step| (step.follows == version).then(|| step.version())) == Some(to)
    }
}

fn base(old: &Topology) -> &Topology {
    static EMPTY: LazyLock<Topology> = LazyLock::new(|| Topology::empty(0));
    if old.version == 0 { &EMPTY } else { old }
}

impl Difference {
    pub fn between(old: &Topology, mut new: Topology) -> Difference {
        let (follows, old) = (old.version, base(old));
        let removed_nodes = old.nodes.keys().copied().filter(|node| !new.nodes.contains_key(node)).collect();
        new.nodes.retain(|node, spec| old.nodes.get(node) != Some(spec));
        let mut ranges = Vec::from(std::mem::take(&mut new.ranges));
        ranges.retain(|piece| old.ranges.get(&piece.0.start) != piece);
        let left_out = LeftOut {
            journals: leave_out(&mut new.journals, &old.journals),
            shards: leave_out(&mut new.shards, &old.shards),
            checkers: leave_out(&mut new.checkers, &old.checkers),
            succession: leave_out(&mut new.succession, &old.succession),
        };
        Difference {
            follows,
            left_out,
            outline: Topology { lineage: Lineage::default(), ..new },
            removed_nodes,
            ranges,
        }
    }

    /// The version that it makes.
    pub fn version(&self) -> u64 {
        self.outline.version
    }

    pub fn follows(&self) -> u64 {
        self.follows
    }

    /// Whether `journal`, which the version before has, is gone from this one.
    pub fn removes(&self, journal: JournalId) -> bool {
        !self.left_out.journals && !self.outline.journals.contains_key(&journal)
    }

    /// `old` must be what it was taken from. `None` if the ranges show that it is not.
    pub fn apply(self: &Arc<Self>, old: &Topology) -> Option<Topology> {
        let (old, mut new) = (base(old), self.outline.clone());
        let changed_nodes = std::mem::replace(&mut new.nodes, old.nodes.clone());
        self.removed_nodes.iter().for_each(|node| _ = new.nodes.remove(node));
        new.nodes.extend(changed_nodes);
        put_back(self.left_out.journals, &mut new.journals, &old.journals);
        put_back(self.left_out.shards, &mut new.shards, &old.shards);
        put_back(self.left_out.checkers, &mut new.checkers, &old.checkers);
        put_back(self.left_out.succession, &mut new.succession, &old.succession);

        let is_kept = |(keys, _): &&(KeyRange, RangeSpec)| {
            let next = self.ranges.partition_point(|(changed, _)| changed.end <= keys.start);
            self.ranges.get(next).is_none_or(|(changed, _)| changed.start >= keys.end)
        };
        let mut ranges: Vec<_> =
            old.ranges.pieces().iter().filter(is_kept).chain(&self.ranges).cloned().collect();
        ranges.sort_by(|one, other| one.0.start.cmp(&other.0.start));
        new.ranges = ranges.try_into().ok()?;

        let earlier = old.lineage.0.iter().rev().take(REMEMBERED - 1).rev();
        new.lineage = Lineage(earlier.chain([self]).cloned().collect());
        Some(new)
    }
}

impl Update {
    /// The topology that it makes of `known`. `None` if it is old news, or follows a version that was missed.
    pub fn apply(self, known: &Topology) -> Option<Arc<Topology>> {
        match self {
            Update::Whole(topology) => (topology.version > known.version).then_some(topology),
            Update::Differences(differences) => {
                differences.iter().fold(None, |newest: Option<Arc<Topology>>, difference| {
                    let old = newest.as_deref().unwrap_or(known);
                    let follows = difference.follows == old.version && difference.version() > old.version;
                    follows.then(|| difference.apply(old)).flatten().map(Arc::new).or(newest)
                })
            }
        }
    }
}

impl From<&Arc<Difference>> for Update {
    fn from(difference: &Arc<Difference>) -> Update {
        Update::Differences(vec![difference.clone()])
    }
}

impl Topology {
    /// What brings somebody from the version `known` to this one.
    pub fn update_from(self: &Arc<Self>, known: u64) -> Update {
        let newer = self.lineage.0.iter().filter(|difference| difference.version() > known);
        match known >= self.version || self.lineage.leads(known, self.version) {
            true => Update::Differences(newer.cloned().collect()),
            false => Update::Whole(self.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, NodeSpec, PartitionOwner, RangeId, RangeMap, Role, codec};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};
    use std::collections::BTreeMap;

    /// The next version, in which ranges are split, merged and moved, and nodes come, change and go.
    /// Each of the parts that may be left out changes now and then.
    fn edit(old: &Topology, random: &mut SmallRng) -> Topology {
        let mut new = Topology { version: old.version + 1, ..old.clone() };
        new.add_node(NodeSpec::new(Role::Storage, "", ""));
        new.drain(NodeId(random.random_range(0..=new.version)));
        new.nodes.remove(&NodeId(random.random_range(0..=2 * new.version)));
        let owner = PartitionOwner { node: NodeId(new.version), incarnation: 1 };
        match random.random_range(0..8) {
            0 => _ = new.found_journal(vec![owner.node]),
            1 => _ = new.journals.pop_first(),
            2 => new.shards = RangeMap::even(vec![vec![owner.node]]),
            3 => new.checkers = RangeMap::even(vec![random.random_bool(0.5).then_some(owner)]),
            4 => new.succession.well = vec![owner],
            _ => {}
        }
        let pieces = old.ranges.pieces().iter().map(|(keys, spec)| (keys.start.clone(), spec.clone()));
        let mut starts: BTreeMap<_, _> =
            pieces.filter(|(key, _)| key.is_empty() || random.random_ratio(9, 10)).collect();
        let spec = RangeSpec {
            id: RangeId(new.version),
            since: Epoch(0),
            replicas: Vec::new(),
            joining: Vec::new(),
        };
        (0..random.random_range(0..4))
            .for_each(|_| _ = starts.insert([random.random_range(1..40)][..].into(), spec.clone()));
        Topology { ranges: RangeMap::from_starts(starts.into_iter().collect()), ..new }
    }

    #[test]
    fn whoever_is_behind_by_any_number_of_versions_arrives_at_the_same_topology() {
        let (mut versions, random) = (vec![Arc::new(Topology::empty(1))], &mut SmallRng::seed_from_u64(0));
        for _ in 0..100 {
            let old = &versions[versions.len() - 1];
            let new = edit(old, random);
            let made = Arc::new(Arc::new(Difference::between(old, new.clone())).apply(old).unwrap());
            assert_eq!(*made, new);
            for known in &versions {
                let update: Update = codec::decode(&codec::encode(&made.update_from(known.version))).unwrap();
                assert_eq!(
                    matches!(update, Update::Whole(_)),
                    new.version - known.version > REMEMBERED as u64
                );
                assert_eq!(update.apply(known), Some(made.clone()));
            }
            versions.push(made);
        }
        assert_eq!(versions[100].update_from(98).apply(&versions[99]), Some(versions[100].clone()));
        assert_eq!(versions[100].update_from(98).apply(&versions[97]), None, "it has missed one");
        assert_eq!(versions[100].update_from(98).apply(&versions[100]), None, "it is old news");
    }
}
