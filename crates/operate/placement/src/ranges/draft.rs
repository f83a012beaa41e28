//! The ranges as they will be once every copy is done, and the few ways to change them.
//!
//! Invariant: each node's totals are the sum over the pieces that it will keep.

use crate::Config;
use crate::node::Steps;
use crate::survey::Survey;
use protocol::{
    BUCKETS, HashMap, Join, Key, KeyRange, NodeId, REPLICAS, RangeId, RangeMap, RangeSpec, Role, Tier,
    Topology,
};
use std::collections::BTreeMap;

/// No node is sent more ranges than this at once, nor more bytes than this many of the largest. With
/// only one it would stand idle for the rounds between two copies.
const MOST_COPIES: usize = 32;
const MOST_LARGE_COPIES: f64 = 4.0;
/// Every process keeps all ranges, so these grow with the data until about twice this many hold it…
const FULL_RANGES: f64 = 1024.0;
/// …but a node's share of it still makes this many, so that it can be balanced and rebuilt by many.
const FULL_RANGES_OF_A_NODE: f64 = 16.0;

/// A copy may take this many times its size. A store that is not yet large compresses less, and compaction needs room too.
pub const EXPANSION: f64 = 3.0;

#[derive(Clone)]
pub struct Piece {
    pub keys: KeyRange,
    pub spec: RangeSpec,
    /// The replicas that keep up and would have all of it after a crash, with what the slots need of its row log.
    pub safe: Vec<NodeId>,
    /// Those that are not safe only because they have yet to copy that log. They could be read from.
    pub unlogged: Vec<NodeId>,
    /// A slot needs that log, and none of the safe replicas has it. They are safe for the rows alone.
    pub lacks_log: bool,
    pub size_bytes: f64,
    pub middle: Option<Key>,
    /// Per second, over all replicas.
    pub reads: f64,
    /// What has been asked for, in order, each with the reads that it stands for.
    pub samples: Vec<(KeyRange, f64)>,
    /// It was cut in this round, so its size is a guess, or it was narrowed.
    pub is_new: bool,
}

impl Piece {
    /// Its replicas once every copy is done.
    pub fn future(&self) -> impl Iterator<Item = NodeId> {
        let is_replaced = |node: &NodeId| self.spec.joining.iter().any(|join| join.replaces == Some(*node));
        self.spec.all_replicas().filter(move |node| !is_replaced(node))
    }

    pub fn reads_each(&self) -> f64 {
        self.reads / self.future().count() as f64
    }

    /// Whether the replica on `node` may have the last copy of the row log, though it does not say so. It must then stay in
    /// the range, since after a crash it would replay the end of that log only for the keys that are still its own.
    pub fn may_need_log_of(&self, node: NodeId) -> bool {
        self.lacks_log && !self.safe.contains(&node)
    }

    /// Nothing is being copied, and every replica is well.
    pub fn is_steady(&self) -> bool {
        self.spec.joining.is_empty() && self.spec.replicas.iter().all(|node| self.safe.contains(node))
    }
}

/// The buckets that begin within these keys.
pub fn buckets(keys: &KeyRange) -> std::ops::Range<usize> {
    let begun_before = |key: &Key| usize::from(key.bucket()) + usize::from(key.len() > 1);
    begun_before(&keys.start)..begun_before(&keys.end)
}

/// How many buckets end within these keys.
pub fn bucket_ends(keys: &KeyRange) -> usize {
    usize::from(keys.end.bucket() - keys.start.bucket()) + usize::from(keys.end == Key::end())
}

pub struct Replica {
    pub machine: usize,
    /// All are hot in a cluster without tiers.
    pub tier: Tier,
    zone: Option<usize>,
    /// It is dead or draining.
    pub is_leaving: bool,
    /// It can be given work.
    pub is_fit: bool,
    /// Bytes, counting the padding of a small cluster.
    pub bulk: f64,
    pub reads: f64,
    pub pieces: Vec<usize>,
    copies: usize,
    copying_bytes: f64,
    /// How much more its disk can take.
    pub room_bytes: f64,
}

pub struct Draft<'a> {
    pub config: &'a Config,
    pub survey: &'a Survey,
    pub steps: &'a mut Steps,
    /// In no order, so that a place in it stays good.
    pub pieces: Vec<Piece>,
    pub replicas: HashMap<NodeId, Replica>,
    /// The one that it [keeps to](Self::keep_to).
    tier: Option<Tier>,
    /// The nodes there that can be given work, by id.
    pub fit: Vec<NodeId>,
    /// Over the nodes there that are staying.
    pub mean_bulk: f64,
    pub mean_reads: f64,
    /// A larger range is split.
    pub range_bytes: f64,
    /// The padding of each bucket, for each tier. The hot one has the bucket's beginning, and the cold one its end.
    bucket_bytes: [f64; 2],
    /// What is being copied to each machine. Its stores share a disk, and each tells of all the room there.
    incoming_bytes: HashMap<usize, f64>,
    last_id: RangeId,
}

impl<'a> Draft<'a> {
    pub fn new(
        topology: &Topology,
        survey: &'a Survey,
        config: &'a Config,
        steps: &'a mut Steps,
    ) -> Draft<'a> {
        let (pieces, replicas) = (measure(topology, survey), all_replicas(topology, survey));
        let mut draft = Draft {
            last_id: pieces.iter().map(|piece| piece.spec.id).max().unwrap_or_default(),
            tier: None,
            fit: Vec::new(),
            mean_bulk: 0.0,
            mean_reads: 0.0,
            range_bytes: config.most_range_bytes as f64,
            bucket_bytes: [0.0; 2],
            incoming_bytes: HashMap::default(),
            config,
            survey,
            steps,
            pieces,
            replicas,
        };
        for tier in Tier::BOTH {
            draft.tier = Some(tier);
            let shares = draft.staying().count() as f64 / REPLICAS as f64;
            let size_bytes: f64 = draft.own_pieces().map(|index| draft.pieces[index].size_bytes).sum();
            let least_bytes = config.least_node_bytes as f64 * shares;
            draft.bucket_bytes[tier as usize] = (least_bytes - size_bytes).max(0.0) / BUCKETS as f64;
            let grown = size_bytes / FULL_RANGES.max(FULL_RANGES_OF_A_NODE * shares);
            draft.range_bytes = draft.range_bytes.max(grown);
        }
        (0..draft.pieces.len()).for_each(|index| draft.account(index, true));
        draft.keep_to(None);
        draft
    }

    /// From now on sees only the nodes of one tier, or else all.
    pub fn keep_to(&mut self, tier: Option<Tier>) {
        self.tier = tier;
        let fit = self.replicas.iter().filter(|(_, it)| it.is_fit && tier.is_none_or(|tier| tier == it.tier));
        self.fit = fit.map(|(node, _)| *node).collect();
        self.fit.sort();
        let staying = self.staying().count().max(1) as f64;
        let bulk = |index| self.bulk(index) * self.pieces[index].future().count() as f64 / staying;
        self.mean_bulk = self.own_pieces().map(bulk).sum();
        // The reads of a node that is late or behind are not known. To count them as none would make the others look hot.
        let heard = self.staying().filter(|node| self.survey.load(*node).is_some()).count().max(1);
        self.mean_reads = self.own_pieces().map(|index| self.pieces[index].reads).sum::<f64>() / heard as f64;
    }

    fn staying(&self) -> impl Iterator<Item = NodeId> {
        let is_own = |it: &Replica| !it.is_leaving && self.tier.is_none_or(|tier| tier == it.tier);
        self.replicas.iter().filter(move |(_, it)| is_own(it)).map(|(node, _)| *node)
    }

    pub fn mean_size_bytes(&self) -> f64 {
        let size_bytes: f64 = self.own_pieces().map(|index| self.pieces[index].size_bytes).sum();
        size_bytes * REPLICAS as f64 / self.staying().count().max(1) as f64
    }

    /// Whether most nodes are congested, late or behind.
    pub fn is_overloaded(&self) -> bool {
        let is_strained =
            |node: &NodeId| self.survey.is_congested(*node) || self.survey.load(*node).is_none();
        2 * self.staying().filter(is_strained).count() > self.staying().count()
    }

    /// Where most of a piece's replicas will be.
    pub fn tier_of(&self, index: usize) -> Tier {
        let vote = |node| if self.replicas[&node].tier == Tier::Cold { 1 } else { -1 };
        if self.pieces[index].future().map(vote).sum::<i32>() > 0 { Tier::Cold } else { Tier::Hot }
    }

    /// Whether a piece is of the tier that the draft keeps to.
    pub fn is_own(&self, index: usize) -> bool {
        self.tier.is_none_or(|tier| tier == self.tier_of(index))
    }

    fn own_pieces(&self) -> impl Iterator<Item = usize> {
        (0..self.pieces.len()).filter(|index| !self.pieces[*index].keys.is_empty() && self.is_own(*index))
    }

    pub fn bulk(&self, index: usize) -> f64 {
        let (Piece { keys, size_bytes, .. }, [hot, cold]) = (&self.pieces[index], self.bucket_bytes);
        size_bytes + buckets(keys).len() as f64 * hot + bucket_ends(keys) as f64 * cold
    }

    /// Adds a piece to the totals of its nodes, or takes it out of them.
    fn account(&mut self, index: usize, add: bool) {
        let (piece, bulk, sign) = (&self.pieces[index], self.bulk(index), if add { 1.0 } else { -1.0 });
        for node in piece.future() {
            let replica = self.replicas.get_mut(&node).expect("a replica is a storage node");
            replica.bulk += sign * bulk;
            replica.reads += sign * piece.reads_each();
            if add {
                replica.pieces.push(index)
            } else {
                replica.pieces.retain(|other| *other != index)
            }
            if !piece.spec.replicas.contains(&node) {
                replica.copies = if add { replica.copies + 1 } else { replica.copies - 1 };
                replica.copying_bytes += sign * piece.size_bytes;
                *self.incoming_bytes.entry(replica.machine).or_default() += sign * piece.size_bytes;
            }
        }
    }

    pub fn edit(&mut self, index: usize, step: &'static str, change: impl FnOnce(&mut Piece)) {
        self.account(index, false);
        change(&mut self.pieces[index]);
        self.account(index, true);
        self.steps.count(step);
    }

    /// How many of the piece's other replicas would be in the zone of `join.node`. `None` if one
    /// would be on its machine.
    pub fn crowding(&self, index: usize, join: Join) -> Option<usize> {
        let (piece, newcomer) = (&self.pieces[index], &self.replicas[&join.node]);
        let mut others = piece.spec.all_replicas().filter(|node| Some(*node) != join.replaces);
        if others.any(|node| self.replicas[&node].machine == newcomer.machine) {
            return None;
        }
        let others = piece.future().filter(|node| Some(*node) != join.replaces);
        Some(
            others
                .filter(|node| newcomer.zone.is_some() && self.replicas[node].zone == newcomer.zone)
                .count(),
        )
    }

    /// The crowding that a replica has where it is.
    pub fn crowding_at(&self, index: usize, node: NodeId) -> usize {
        self.crowding(index, Join { node, replaces: Some(node) }).unwrap_or(usize::MAX)
    }

    /// The nodes with which `node` shares its largest piece.
    pub fn mirrors(&self, node: NodeId) -> Vec<NodeId> {
        let largest = self.replicas[&node].pieces.iter().max_by_key(|index| self.bulk(**index) as u64);
        largest.into_iter().flat_map(|index| self.pieces[*index].future()).filter(|it| *it != node).collect()
    }

    /// What a node has yet to copy, in halves of the largest range.
    pub fn backlog(&self, node: NodeId) -> u64 {
        2 * self.replicas[&node].copying_bytes as u64 / self.range_bytes as u64
    }

    pub fn is_copying(&self, node: NodeId) -> bool {
        self.replicas[&node].copies > 0
    }

    /// Whether its disk is down to its reserve, so that it is no use to wait for it.
    pub fn is_full(&self, node: NodeId) -> bool {
        self.replicas[&node].room_bytes == 0.0
    }

    /// Whether `node` may take on one more copy now.
    pub fn has_room(&self, node: NodeId, size_bytes: f64) -> bool {
        let Replica { copies, copying_bytes, .. } = self.replicas[&node];
        let bytes = copying_bytes.max(0.0) + size_bytes;
        let has_time = copies < MOST_COPIES && bytes <= MOST_LARGE_COPIES * self.range_bytes;
        self.has_disk(node, size_bytes, 1.0) && (copies == 0 || has_time)
    }

    /// Whether its machine's disk can take this copy and all that are under way, at so many times their size.
    fn has_disk(&self, node: NodeId, size_bytes: f64, expansion: f64) -> bool {
        let Replica { machine, room_bytes, .. } = self.replicas[&node];
        let incoming_bytes = self.incoming_bytes.get(&machine).map_or(0.0, |bytes| bytes.max(0.0));
        expansion * (incoming_bytes + size_bytes) < room_bytes
    }

    /// The same, for a copy that could as well wait. It would only add to the work of a node that is congested, and
    /// must leave room to spare.
    pub fn welcomes(&self, node: NodeId, size_bytes: f64) -> bool {
        self.has_room(node, size_bytes)
            && self.has_disk(node, size_bytes, EXPANSION)
            && !self.survey.is_congested(node)
    }

    /// Whether a replica may be moved for the sake of balance, which never outweighs safety.
    pub fn may_move(&self, index: usize, from: NodeId, to: NodeId) -> bool {
        let crowding = self.crowding(index, Join { node: to, replaces: Some(from) });
        (from != to && self.pieces[index].spec.replicas.contains(&from))
            && crowding.is_some_and(|crowding| crowding <= self.crowding_at(index, from))
    }

    pub fn start_copy(&mut self, index: usize, join: Join, step: &'static str) {
        self.edit(index, step, |piece| piece.spec.joining.push(join));
        self.steps.count_copy_bytes(step, self.pieces[index].size_bytes as u64);
    }

    /// Cuts a piece in two at a key inside it, and returns the place of the upper part.
    pub fn split(&mut self, index: usize, at: Key, step: &'static str) -> usize {
        let whole = &self.pieces[index];
        let lower_keys = KeyRange { start: whole.keys.start.clone(), end: at.clone() };
        let lower_share = buckets(&lower_keys).len() as f64 / buckets(&whole.keys).len().max(1) as f64;
        let part = |keys: KeyRange, share: f64| {
            let samples: Vec<_> =
                whole.samples.iter().filter(|(asked, _)| keys.contains(&asked.start)).cloned().collect();
            let (reads, size_bytes) = (samples.iter().map(|sample| sample.1).sum(), whole.size_bytes * share);
            let (spec, safe, unlogged) = (whole.spec.clone(), whole.safe.clone(), whole.unlogged.clone());
            let lacks_log = whole.lacks_log;
            Piece {
                keys,
                spec,
                safe,
                unlogged,
                lacks_log,
                size_bytes,
                middle: None,
                reads,
                samples,
                is_new: true,
            }
        };
        let lower = part(lower_keys, lower_share);
        let mut upper = part(KeyRange { start: at, end: whole.keys.end.clone() }, 1.0 - lower_share);
        self.last_id.0 += 1;
        upper.spec.id = self.last_id;
        self.edit(index, step, |piece| *piece = lower);
        self.pieces.push(upper);
        self.account(self.pieces.len() - 1, true);
        self.pieces.len() - 1
    }

    /// Gives all of a piece to the one before it, which has the same replicas. That leaves it empty.
    pub fn merge(&mut self, lower: usize, upper: usize) {
        self.account(upper, false);
        let Piece { keys, size_bytes, reads, .. } = self.pieces[upper].clone();
        self.pieces[upper].keys.start = keys.end.clone();
        self.edit(lower, "merges", |piece| {
            piece.keys.end = keys.end;
            piece.size_bytes += size_bytes;
            piece.reads += reads;
        });
    }

    pub fn in_key_order(&self) -> Vec<usize> {
        let mut order: Vec<_> =
            (0..self.pieces.len()).filter(|it| !self.pieces[*it].keys.is_empty()).collect();
        order.sort_by_key(|index| &self.pieces[*index].keys.start);
        order
    }

    /// The fit nodes, from the least to the most by some measure.
    pub fn fit_by(&self, measure: impl Fn(&Replica) -> f64) -> Vec<NodeId> {
        let mut nodes: Vec<_> = self.fit.iter().map(|node| (measure(&self.replicas[node]), *node)).collect();
        nodes.sort_by(|left, right| left.0.total_cmp(&right.0));
        nodes.into_iter().map(|(_, node)| node).collect()
    }

    pub fn finish(self) -> RangeMap<RangeSpec> {
        let pieces = self.in_key_order().into_iter().map(|index| &self.pieces[index]);
        let ranges: Vec<_> = pieces.map(|piece| (piece.keys.clone(), piece.spec.clone())).collect();
        ranges.try_into().expect("splits and merges leave every key in one range")
    }
}

fn all_replicas(topology: &Topology, survey: &Survey) -> HashMap<NodeId, Replica> {
    let mut numbers = BTreeMap::new();
    let mut number = |name| {
        let next = numbers.len();
        *numbers.entry(name).or_insert(next)
    };
    let has_tiers = topology.has_tiers();
    let replica = |node: NodeId| {
        let spec = &topology.nodes[&node];
        let replica = Replica {
            machine: number(&spec.machine),
            tier: if has_tiers { spec.tier } else { Tier::Hot },
            zone: spec.zone.as_ref().map(&mut number),
            is_leaving: spec.draining || survey.is_dead(node),
            is_fit: !spec.draining && survey.is_sound(node) && survey.load(node).is_some(),
            bulk: 0.0,
            reads: 0.0,
            pieces: Vec::new(),
            copies: 0,
            copying_bytes: 0.0,
            room_bytes: survey.load(node).and_then(|it| it.room_bytes).map_or(f64::INFINITY, |it| it as f64),
        };
        (node, replica)
    };
    topology.nodes_in(Role::Storage).map(replica).collect()
}

/// The topology's ranges, with what the nodes have said about them.
fn measure(topology: &Topology, survey: &Survey) -> Vec<Piece> {
    let unmeasured = |(keys, spec): &(KeyRange, RangeSpec)| {
        let (safe, unlogged, size_bytes, middle, reads, samples, is_new) = Default::default();
        Piece {
            keys: keys.clone(),
            spec: spec.clone(),
            safe,
            unlogged,
            lacks_log: false,
            size_bytes,
            middle,
            reads,
            samples,
            is_new,
        }
    };
    let mut pieces: Vec<_> = topology.ranges.pieces().iter().map(unmeasured).collect();
    for (node, load) in topology.nodes.keys().filter_map(|node| Some((*node, survey.load(*node)?))) {
        for kept in &load.ranges {
            let piece = &mut pieces[topology.ranges.index_of(&kept.keys.start)];
            // An older word from a joiner could be about an earlier stay, whose rows it has since dropped.
            let has_joined =
                load.applied >= topology.ranges_since && piece.spec.all_replicas().any(|it| it == node);
            if piece.keys == kept.keys && (piece.spec.replicas.contains(&node) || has_joined) {
                // The replica that has compacted best tells the truest size.
                if piece.safe.is_empty() || (kept.size_bytes as f64) < piece.size_bytes {
                    (piece.size_bytes, piece.middle) = (kept.size_bytes as f64, kept.middle.clone());
                }
                piece.safe.push(node);
            }
        }
        let reads = load.reads_per_second as f64 / load.reads.len() as f64;
        for asked in load.reads.iter().filter(|asked| asked.start < Key::end()) {
            let piece = &mut pieces[topology.ranges.index_of(&asked.start)];
            piece.reads += reads;
            piece.samples.push((asked.clone(), reads));
        }
    }
    for piece in &mut pieces {
        let has_log =
            |node: &NodeId| survey.load(*node).is_some_and(|it| !it.lacks_log.overlaps(&piece.keys));
        // The rows' repair does not wait for a log that only a silent node has. That node stays until it is not needed.
        if piece.safe.iter().any(has_log) {
            piece.unlogged = piece.safe.extract_if(.., |node| !has_log(node)).collect();
        } else {
            piece.lacks_log = survey.has_live_slot(topology);
        }
    }
    pieces.iter_mut().for_each(|piece| piece.samples.sort_by(|left, right| left.0.cmp(&right.0)));
    pieces
}
