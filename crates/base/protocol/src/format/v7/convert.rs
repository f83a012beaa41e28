//! From format 7 to the working types. A field that format 7 lacks gets here the value that its absence meant.

use crate::codec::Malformed;
use crate::format::v7;
use crate::message::cut::Cut;
use crate::{
    AttemptId, ClusterVersion, Difference, Epoch, Era, Generation, Join, JournalId, JournalSpec, KeyRange,
    NodeId, NodeSpec, PartitionOwner, Position, RangeId, RangeMap, RangeSpec, Role, Slot, SlotScope,
    Succession, Throttled, Topology,
};
use std::sync::Arc;

fn each<Old, New, All: FromIterator<New>>(old: Vec<Old>, convert: impl Fn(Old) -> New) -> All {
    old.into_iter().map(convert).collect()
}

fn range_map<Old, New>(
    pieces: Vec<(v7::KeyRange, Old)>,
    convert: impl Fn(Old) -> New,
) -> Result<RangeMap<New>, Malformed> {
    let pieces: Vec<_> = each(pieces, |(keys, value)| (keys.into(), convert(value)));
    pieces.try_into().map_err(|_| Malformed)
}

impl TryFrom<v7::Cut> for Cut {
    type Error = Malformed;

    fn try_from(old: v7::Cut) -> Result<Cut, Malformed> {
        Ok(Cut {
            previous: Epoch(old.previous),
            epoch: Epoch(old.epoch),
            era: Era(old.era),
            generation: Generation(old.generation),
            positions: each(old.positions, |v7::JournalPosition { journal, index, term }| {
                (JournalId(journal), Position { index, term })
            }),
            schema_changed: Epoch(old.schema_changed),
            topology: old.topology.map(Difference::try_from).transpose()?.map(Arc::new),
            throttled: Throttled::new(each(old.throttled.unwrap_or_default(), KeyRange::from)),
            unwanted: Epoch(old.unwanted),
            link: Default::default(),
        })
    }
}

impl TryFrom<v7::Difference> for Difference {
    type Error = Malformed;

    fn try_from(old: v7::Difference) -> Result<Difference, Malformed> {
        Ok(Difference {
            follows: old.follows,
            outline: old.outline.try_into()?,
            left_out: Default::default(),
            removed_nodes: each(old.removed_nodes, NodeId),
            ranges: each(old.ranges, |(keys, spec)| (keys.into(), spec.into())),
        })
    }
}

impl TryFrom<v7::Topology> for Topology {
    type Error = Malformed;

    fn try_from(old: v7::Topology) -> Result<Topology, Malformed> {
        Ok(Topology {
            awaited: Default::default(),
            cluster: old.cluster,
            cluster_version: ClusterVersion::OLDEST,
            version: old.version,
            past_eras: each(old.past_eras, |(era, last)| (Era(era), Epoch(last))),
            since: Epoch(old.since),
            generation: Generation(old.generation),
            succession: old.succession.into(),
            nodes: each(old.nodes, |(id, spec)| (NodeId(id), spec.into())),
            sequencer: each(old.sequencer, NodeId),
            journals: each(old.journals, |(id, spec)| (JournalId(id), spec.into())),
            shards: range_map(old.shards, |routers| each(routers, NodeId))?,
            checkers: range_map(old.checkers, |owner| owner.map(PartitionOwner::from))?,
            ranges: range_map(old.ranges, RangeSpec::from)?,
            timeline: Default::default(),
            ranges_since: Epoch(old.ranges_since),
            maintenance: each(old.maintenance, |(machine, until)| (machine, Epoch(until))),
            slots: each(old.slots, |(name, slot)| (name, slot.into())),
            spent: (NodeId(old.spent_node), JournalId(old.spent_journal)),
            stand_ins: Default::default(),
            standing: Default::default(),
            sealed_for: Default::default(),
            is_handed_over: false,
            has_just_recovered: false,
            removals: Default::default(),
            tier_edges: Default::default(),
            starved_stores: Default::default(),
            absent_gateways: Default::default(),
            returns: Default::default(),
            unsealed: Default::default(),
            cold_starts: Default::default(),
            distance: Default::default(),
            full_disks: Vec::new(),
            lineage: Default::default(),
        })
    }
}

impl From<v7::KeyRange> for KeyRange {
    fn from(old: v7::KeyRange) -> KeyRange {
        KeyRange { start: old.start[..].into(), end: old.end[..].into() }
    }
}

impl From<v7::NodeSpec> for NodeSpec {
    fn from(v7::NodeSpec { role, address, machine, zone, draining }: v7::NodeSpec) -> NodeSpec {
        let role = match role {
            v7::Role::Gateway => Role::Gateway,
            v7::Role::Checker => Role::Checker,
            v7::Role::Journal => Role::Journal,
            v7::Role::Sequencer => Role::Sequencer,
            v7::Role::Router => Role::Router,
            v7::Role::Storage => Role::Storage,
        };
        NodeSpec { role, address, machine, zone, draining, tier: Default::default() }
    }
}

impl From<v7::JournalSpec> for JournalSpec {
    fn from(v7::JournalSpec { replicas, open, founding }: v7::JournalSpec) -> JournalSpec {
        JournalSpec { replicas: each(replicas, NodeId), open, founding }
    }
}

impl From<v7::PartitionOwner> for PartitionOwner {
    fn from(old: v7::PartitionOwner) -> PartitionOwner {
        PartitionOwner { node: NodeId(old.node), incarnation: old.incarnation }
    }
}

impl From<v7::Succession> for Succession {
    fn from(old: v7::Succession) -> Succession {
        Succession {
            from: Generation(old.from),
            well: each(old.well, PartitionOwner::from),
            hard_to_reach: each(old.hard_to_reach, PartitionOwner::from),
            grace: old.grace,
        }
    }
}

impl From<v7::RangeSpec> for RangeSpec {
    fn from(old: v7::RangeSpec) -> RangeSpec {
        RangeSpec {
            id: RangeId(old.id),
            since: Epoch(old.since),
            replicas: each(old.replicas, NodeId),
            joining: each(old.joining, |it| Join {
                node: NodeId(it.node),
                replaces: it.replaces.map(NodeId),
            }),
        }
    }
}

impl From<v7::Slot> for Slot {
    fn from(old: v7::Slot) -> Slot {
        Slot {
            id: AttemptId { gateway: NodeId(old.gateway), number: old.attempt },
            after: Epoch(old.after),
            scope: old
                .scope
                .map(|it| SlotScope { database: it.database, wants_all_tables: it.wants_all_tables }),
            state: old.state,
        }
    }
}
