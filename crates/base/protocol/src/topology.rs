//! Who does what. The sequencer's log orders every change to it.
//!
//! The topology is encoded [by name](codec::named), so the names of the fields and variants here are permanent.

mod difference;
mod tiers;

pub use difference::{Difference, Lineage, Update};
pub use tiers::{Tier, TierEdges};

use crate::codec::{self, is_default};
use crate::{
    AttemptId, ClusterVersion, Epoch, Era, Generation, JournalId, NodeId, RangeId, RangeMap, Timeline,
};
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

/// Of the sequencer, of each journal and, unless it is hot, of each range.
pub const REPLICAS: usize = 3;
pub const ROUTERS_PER_SHARD: usize = 2;
/// What the [tick](Topology::tick) allows a router for each store, and for each machine.
const MICROS_PER_BATCH: usize = 60;
const MICROS_PER_PACKET: usize = 70;
/// Gateways alone make no tick longer than this.
const WIDE_TICK: Duration = Duration::from_micros(2_500);
const SPACING_PER_ROUTER: Duration = Duration::from_micros(400);

/// A cluster is born with version 0, which every process is given as a seed from which to find the
/// current one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Topology {
    /// The upper half is the cluster's name, from its file, and the lower is drawn each time that a cluster is founded
    /// under that name. Nodes and disks of another cluster or another founding are refused.
    pub cluster: u64,
    /// Which forms may be stored and sent. Only `ledgerline upgrade` changes it, and only upwards.
    pub cluster_version: ClusterVersion,
    /// Rises by one, except that it leaps to begin an [`Era`]. So it passes all versions that were lost.
    pub version: u64,
    /// The last epoch that was kept of each earlier era.
    #[serde(default, skip_serializing_if = "is_default")]
    pub past_eras: BTreeMap<Era, Epoch>,
    /// The epoch whose cut brought in this version.
    pub since: Epoch,
    /// That of the same cut.
    #[serde(default, skip_serializing_if = "is_default")]
    pub timeline: Timeline,
    /// Changes whenever `checkers` or `cluster_version` does, and with the first slot of a [`SlotScope`].
    pub generation: Generation,
    #[serde(default, skip_serializing_if = "is_default")]
    pub succession: Succession,
    #[serde(default, skip_serializing_if = "is_default")]
    pub nodes: BTreeMap<NodeId, NodeSpec>,
    pub sequencer: Vec<NodeId>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub journals: BTreeMap<JournalId, JournalSpec>,
    /// The routers of each shard. Each router serves one shard.
    #[serde(default, skip_serializing_if = "is_default")]
    pub shards: RangeMap<Vec<NodeId>>,
    /// The sequencer gives each partition an owner as checkers offer themselves. A checker may have
    /// several partitions, or none.
    #[serde(default, skip_serializing_if = "is_default")]
    pub checkers: RangeMap<Option<PartitionOwner>>,
    /// A storage node may keep any number of ranges.
    #[serde(default, skip_serializing_if = "is_default")]
    pub ranges: RangeMap<RangeSpec>,
    /// The epoch whose cut last changed `ranges`.
    pub ranges_since: Epoch,
    /// The machines that may be down on purpose, each until some epoch. Their nodes are not replaced meanwhile.
    #[serde(default, skip_serializing_if = "is_default")]
    pub maintenance: BTreeMap<String, Epoch>,
    /// By name. Storage keeps its row log only while there is one.
    #[serde(default, skip_serializing_if = "is_default")]
    pub slots: BTreeMap<String, Slot>,
    /// The highest ids of all earlier versions, so that none is used again.
    pub spent: (NodeId, JournalId),
    /// Each node that stands in for a dead one of another zone, and its *relief*: a node without work in that zone,
    /// which takes over once it runs.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stand_ins: BTreeMap<NodeId, NodeId>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub standing: Standing,
    /// The round trip between the zones, as placement has measured it, or zero if that is too short to matter. The
    /// limits after which a node counts as failed allow for it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub distance: Duration,
    /// The slot and the place of each backup for whose standby the cluster is [sealed](Standing::Sealed). From version 9 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub sealed_for: BTreeMap<String, String>,
    /// The storage nodes whose disks are down to their reserve.
    #[serde(default, skip_serializing_if = "is_default")]
    pub full_disks: Vec<NodeId>,
    /// After a start of the whole cluster: the nodes that have yet to show the sequencer their newest cut. Any of
    /// them may be the only one to know that the other disks are old, so nothing is read or committed. Since version 9.
    /// From version 10 on, the list is as a rule [in the leader's memory](crate::message::cut::Awaited) instead.
    #[serde(default, skip_serializing_if = "is_default")]
    pub awaited: BTreeSet<NodeId>,
    /// When a seal was last undone. No transaction id from before that can commit. From version 9 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub unsealed: Epoch,
    /// The last [`SHORT_LIST`](crate::limits::SHORT_LIST) starts of the whole cluster, oldest first. Any may have been from old
    /// disks, and so have begun a second history. From version 9 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub cold_starts: Vec<Timeline>,
    /// The cluster is sealed, and so is the backup that it is sealed for. It makes an undo that has not seen the latter
    /// look again. From version 10 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_handed_over: bool,
    /// This version came with the cut that recovered the journals' entries after a start of the whole cluster. The next
    /// cut begins a generation, whoever makes it. From version 10 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub has_just_recovered: bool,
    /// The machines that `scale` has taken out of the cluster. From version 10 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub removals: BTreeMap<String, Removal>,
    /// Which tables belong on hot machines, and which on cold ones. From version 10 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tier_edges: TierEdges,
    /// The storage machines that their hosts starve, each with how badly: 1 or 2. Gateways read elsewhere if they can. From
    /// version 10 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub starved_stores: BTreeMap<String, u8>,
    /// The gateways that placement has found dead. None commits for a client, so nobody need wait for its answers. One that
    /// lives after all takes itself off this list. From version 11 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub absent_gateways: BTreeSet<NodeId>,
    /// When each gateway last came off that list. None of its transactions from before then can commit. From version 11 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub returns: BTreeMap<NodeId, Epoch>,
    #[serde(skip)]
    pub lineage: Lineage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Removal {
    /// The machine may still have nodes, and `scale` itself may run there. Or it has lost them all, and may still be in the cluster's file.
    Begun,
    /// The other machines refuse its key.
    Done,
}

/// The cluster's part in a pair of a primary and a standby.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Primary,
    /// It follows a backup, and has its source's commits up to this time, in microseconds since 1970. This is only for
    /// operators: what keeps clients out is the marker of an unfinished restore.
    Standby { as_of: i64 },
    /// A primary that was a standby of the backup with this identity.
    Promoted { backup: u64 },
    /// Another cluster has taken over. The sequencer orders no more entries, and reads go on.
    Sealed,
}

impl Standing {
    /// A standby whose backup is not whole yet, so that it has no lag.
    pub const WAITING: Standing = Standing::Standby { as_of: i64::MIN };
}

/// A topology is encoded by name wherever it appears, even in a message. `remote` has made the derived code, which
/// lists its fields, into inherent functions.
impl Serialize for Topology {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Fields<'a>(#[serde(with = "Topology")] &'a Topology);
        codec::named::serialize(&Fields(self), serializer)
    }
}

impl<'de> Deserialize<'de> for Topology {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Topology, D::Error> {
        #[derive(Deserialize)]
        struct Fields(#[serde(with = "Topology")] Topology);
        codec::named::deserialize(deserializer).map(|Fields(topology)| topology)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub role: Role,
    /// The `host:port` on which it listens to other nodes.
    pub address: String,
    /// Nodes of one machine fail together.
    pub machine: String,
    #[serde(default, skip_serializing_if = "is_default")]
    pub zone: Option<String>,
    /// It is to be given no new work, and relieved of what it has.
    #[serde(default, skip_serializing_if = "is_default")]
    pub draining: bool,
    /// That of its machine. From version 10 on.
    #[serde(default, skip_serializing_if = "is_default")]
    pub tier: Tier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Gateway,
    Checker,
    Journal,
    Sequencer,
    Router,
    Storage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalSpec {
    pub replicas: Vec<NodeId>,
    /// Gateways append only to open journals. A closed one is kept until it has been trimmed away.
    pub open: bool,
    /// It has not been seen to work, so a replica with an empty disk may format it. Only a cluster's first journals
    /// are open meanwhile.
    #[serde(default, skip_serializing_if = "is_default")]
    pub founding: bool,
}

/// One process of one checker. Its intents die with it, so a restart needs a new generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionOwner {
    pub node: NodeId,
    pub incarnation: u64,
}

/// How the present generation of checkers came about.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    /// The generation before it.
    pub from: Generation,
    /// Those of its checkers that were well when it ended. Their keys have moved by plan, so they hand over their locks.
    #[serde(default, skip_serializing_if = "is_default")]
    pub well: Vec<PartitionOwner>,
    /// Those that were alive, and yet slow to answer. They hand over their locks too, but are not waited for as long.
    #[serde(default, skip_serializing_if = "is_default")]
    pub hard_to_reach: Vec<PartitionOwner>,
    /// The longest grace that any of them had asked for. The hand-over may take that much longer than usual.
    #[serde(default, skip_serializing_if = "is_default")]
    pub grace: std::time::Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeSpec {
    pub id: RangeId,
    /// The epoch at which the range got these bounds. Its order digest starts afresh there.
    pub since: Epoch,
    pub replicas: Vec<NodeId>,
    /// Replicas to be, which are still copying the range. Nobody reads from them or counts on them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub joining: Vec<Join>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub node: NodeId,
    /// The replica whose place it will take, unless it is to be one more.
    #[serde(default, skip_serializing_if = "is_default")]
    pub replaces: Option<NodeId>,
}

/// A reader's hold on the committed stream, as a replication slot is in PostgreSQL. Storage bounds what it may cost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Tells it from any other that has had its name.
    pub id: AttemptId,
    /// The epochs after this one are kept. The sequencer fills it in for a new slot.
    pub after: Epoch,
    /// `None` if it needs nothing of commits but their rows.
    #[serde(default, skip_serializing_if = "is_default")]
    pub scope: Option<SlotScope>,
    /// Whatever else its reader has to remember.
    pub state: Bytes,
}

/// The slots for whose sake commits say what they did, step by step. The first slot of each slot scope starts a generation,
/// so no attempt that was made without knowing of it commits after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotScope {
    pub database: u32,
    /// Otherwise only the published ones.
    #[serde(default, skip_serializing_if = "is_default")]
    pub wants_all_tables: bool,
}

impl Topology {
    pub fn slot_scopes(&self) -> impl Iterator<Item = SlotScope> {
        self.slots.values().filter_map(|slot| slot.scope)
    }
}

impl RangeSpec {
    /// The replicas, and those that are joining.
    pub fn all_replicas(&self) -> impl Iterator<Item = NodeId> {
        self.replicas.iter().copied().chain(self.joining.iter().map(|join| join.node))
    }
}

impl NodeSpec {
    fn rank_as_lookout(&self) -> (bool, bool, bool) {
        (self.draining, self.role != Role::Checker, self.role != Role::Sequencer)
    }

    pub fn new(role: Role, address: impl Into<String>, machine: impl Into<String>) -> NodeSpec {
        let (address, machine) = (address.into(), machine.into());
        NodeSpec { role, address, machine, zone: None, draining: false, tier: Tier::Hot }
    }
}

impl Topology {
    /// Version 0 with no nodes: one shard, one partition and one range, all unmanned.
    pub fn empty(cluster: u64) -> Topology {
        Topology {
            cluster,
            cluster_version: ClusterVersion::OLDEST,
            version: 0,
            past_eras: BTreeMap::new(),
            since: Epoch(0),
            generation: Generation(0),
            succession: Succession::default(),
            nodes: BTreeMap::new(),
            sequencer: Vec::new(),
            journals: BTreeMap::new(),
            shards: RangeMap::default(),
            checkers: RangeMap::default(),
            ranges: RangeMap::default(),
            timeline: Timeline::default(),
            ranges_since: Epoch(0),
            maintenance: BTreeMap::new(),
            slots: BTreeMap::new(),
            spent: Default::default(),
            stand_ins: BTreeMap::new(),
            standing: Standing::Primary,
            sealed_for: BTreeMap::new(),
            is_handed_over: false,
            has_just_recovered: false,
            removals: BTreeMap::new(),
            tier_edges: TierEdges::default(),
            starved_stores: BTreeMap::new(),
            absent_gateways: BTreeSet::new(),
            returns: BTreeMap::new(),
            unsealed: Epoch::default(),
            cold_starts: Vec::new(),
            distance: Duration::ZERO,
            full_disks: Vec::new(),
            awaited: BTreeSet::new(),
            lineage: Lineage::default(),
        }
    }

    /// What all the foundings of one cluster file have in common. No founding has it for its id.
    pub fn name_of(cluster: u64) -> u64 {
        cluster >> 32 << 32
    }

    pub fn era(&self) -> Era {
        Era::of(self.version)
    }

    /// Whether somebody who got as far as `epoch` in `era` has seen commits that an override has lost.
    pub fn has_lost(&self, era: Era, epoch: Epoch) -> bool {
        era < self.era() && self.past_eras.get(&era).is_none_or(|last| epoch > *last)
    }

    /// The timeline and the epoch of the cut that brought in this version. A second history uses versions again, but not these.
    pub fn origin(&self) -> (Timeline, Epoch) {
        (self.timeline.in_era(self.era()), self.since)
    }

    /// Whether a topology of `version`, in force `since` that epoch and with that `generation`, must be of another
    /// history than this one. Within one history, the three rise together.
    pub fn contradicts(&self, version: u64, since: Epoch, generation: Generation) -> bool {
        let is_later = since > self.since || generation > self.generation;
        let is_earlier = since < self.since || generation < self.generation;
        Era::of(version) == self.era()
            && (version <= self.version && is_later || version >= self.version && is_earlier)
    }

    /// The least time between cuts. It grows with the cluster, from 1 ms to 2.5 ms at thirteen gateways or five hundred
    /// nodes. The sequencer lengthens it further if very many gateways listen to the cuts.
    ///
    /// It is longer where a router streams to many machines, so that this takes no more than about a third of its time
    /// or of its machine's packets. A machine's stores share a router, and their batches a packet.
    pub fn tick(&self) -> Duration {
        let (shards, routers) =
            (self.shards.values().count(), self.shards.values().map(Vec::len).sum::<usize>().max(1));
        let stores = self.nodes_in(Role::Storage).count();
        // On one machine there is no switch, and each batch is a write of its own.
        let writes = match self.storage_machines().len() {
            0 | 1 => stores,
            machines => stores.min(machines * shards),
        };
        let for_routers = (stores * MICROS_PER_BATCH + writes * MICROS_PER_PACKET) / routers;
        let for_gateways = (self.nodes_in(Role::Gateway).count() * 200).min(WIDE_TICK.as_micros() as usize);
        let micros = (self.nodes.len() * 5).max(for_gateways).max(for_routers);
        Duration::from_micros((micros as u64).clamp(1000, 10_000))
    }

    /// The least time between a journal's batches, and between a router's reports. Each costs a packet for each router, so
    /// in a wide cluster they are no more frequent than the cuts. Elsewhere two come for each cut.
    pub fn spacing(&self) -> Duration {
        let (tick, routers) = (self.tick(), self.shards.values().flatten().count() as u32);
        let by_width = (2 * tick).saturating_sub(WIDE_TICK).min(WIDE_TICK);
        by_width.min(SPACING_PER_ROUTER * routers).max(tick / 2)
    }

    /// Those that have stores, each once, in the order of their first.
    pub fn storage_machines(&self) -> Vec<&str> {
        let (stores, mut seen) = (self.nodes.values().filter(|it| it.role == Role::Storage), BTreeSet::new());
        stores.map(|spec| spec.machine.as_str()).filter(|machine| seen.insert(*machine)).collect()
    }

    /// The highest ids of this version and all before it.
    pub fn highest_ids(&self) -> (NodeId, JournalId) {
        let (node, journal) = self.spent;
        (
            self.nodes.keys().copied().fold(node, Ord::max),
            self.journals.keys().copied().fold(journal, Ord::max),
        )
    }

    /// Adds a node, which is spare until it is given a place.
    pub fn add_node(&mut self, spec: NodeSpec) -> NodeId {
        let id = NodeId(self.highest_ids().0.0 + 1);
        self.nodes.insert(id, spec);
        id
    }

    /// Has placement relieve a node of its work, and then remove it.
    pub fn drain(&mut self, node: NodeId) {
        self.nodes.entry(node).and_modify(|spec| spec.draining = true);
    }

    /// Adds a journal, which placement opens once it is ready. Its replicas must be new in this
    /// version, so that they start up knowing that they found it.
    pub fn found_journal(&mut self, replicas: Vec<NodeId>) -> JournalId {
        let id = JournalId(self.highest_ids().1.0 + 1);
        self.journals.insert(id, JournalSpec { replicas, open: false, founding: true });
        id
    }

    /// The node that measures how starved `machine` is. Where there is a checker or a replica of the sequencer,
    /// it is one of those, since placement asks them often.
    pub fn lookout(&self, machine: &str) -> Option<NodeId> {
        let here = self.nodes.iter().filter(|(_, spec)| spec.machine == machine);
        here.min_by_key(|(_, spec)| spec.rank_as_lookout()).map(|(id, _)| *id)
    }

    /// Those of all machines.
    pub fn lookouts(&self) -> BTreeMap<&str, NodeId> {
        let mut nodes = Vec::from_iter(&self.nodes);
        nodes.sort_by_key(|(_, spec)| spec.rank_as_lookout());
        nodes.into_iter().rev().map(|(id, spec)| (&*spec.machine, *id)).collect()
    }

    /// The machines with full disks that keep `key` from being given a row. Those are most of its replicas, since a
    /// range can do without the few.
    pub fn machines_too_full_for(&self, key: &[u8]) -> Option<Vec<&str>> {
        let replicas = &self.ranges.get(key).1.replicas;
        let full = replicas.iter().filter(|node| self.full_disks.contains(node));
        (2 * full.clone().count() > replicas.len())
            .then(|| full.filter_map(|node| Some(self.nodes.get(node)?.machine.as_str())).collect())
    }

    /// Whether `node` waits to take over from one of the [stand-ins](Self::stand_ins).
    pub fn is_relief(&self, node: NodeId) -> bool {
        self.stand_ins.values().any(|relief| *relief == node)
    }

    pub fn zone_of(&self, node: NodeId) -> Option<&str> {
        self.nodes.get(&node)?.zone.as_deref()
    }

    /// Whether `node` is a gateway that may commit for its clients.
    pub fn is_present_gateway(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.role == Role::Gateway)
            && !self.absent_gateways.contains(&node)
    }

    pub fn nodes_in(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(move |(_, spec)| spec.role == role).map(|(id, _)| *id)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}
