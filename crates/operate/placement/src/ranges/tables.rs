//! Decides which tables belong in the hot [tier](protocol::Tier).
//!
//! Those with the most reads for their size come first. A small table needs no reads at all, so it is in place before a sale
//! begins. A larger one has to earn its copy, as any move does, and one that is growing counts at the size that it will have.
//!
//! Invariant: a table leaves the hot tier only for lack of room, so a quiet night moves nothing.

use super::draft::{Draft, EXPANSION, Piece};
use crate::Config;
use protocol::message::load::Tables;
use protocol::{BUCKETS, HashMap, Key, KeyRange, NodeId, REPLICAS, Role, TableId, Tier, TierEdges, Topology};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Tables that nobody reads may take this share of the hot tier.
const IDLE_SHARE: f64 = 0.25;
/// Those that are there already may overfill it by this much.
const OVERFILL: f64 = 1.25;
/// The tier counts as full at this share of its disks.
const DISK_SHARE: f64 = 0.5;
/// A table is busy if it has this share of all reads.
const BUSY_SHARE: f64 = 1.0 / 64.0;
/// Growth is measured over so many rounds, and expected to go on for so many times as long.
const GROWTH_ROUNDS: usize = 10;
const GROWTH_HORIZON: f64 = 12.0;
/// A load may pause, so growth is also measured over as many of these rounds as are remembered.
const REMEMBERED_ROUNDS: usize = 6 * GROWTH_ROUNDS;
/// Each run of hot tables costs two ranges in every bucket. Beyond this many, the least read stay cold.
const MOST_RUNS: usize = 8;
/// A range's tables are measured again once its size has changed by this share.
const CHANGE: f64 = 1.0 / 32.0;
/// Each takes a node a fraction of a millisecond, and it gets no more in a round.
const MOST_QUESTIONS: usize = 8;
const LAST_EDGE: TableId = TableId(u32::MAX);

type Sizes = BTreeMap<TableId, f64>;
type Parts = Vec<(TableId, u64)>;

/// What is known of the tables. Losing it only delays a decision.
#[derive(Default)]
pub struct Census {
    /// For the ranges that span several tables: their size when they were last asked about, and each table's part.
    parts: HashMap<KeyRange, (f64, Option<Parts>)>,
    /// To be sent at the end of this round.
    pub questions: Vec<(NodeId, Tables)>,
    /// Those of each bucket, as of the last round that knew all its ranges.
    buckets: BTreeMap<u8, Sizes>,
    /// Their sums in the last rounds, oldest first.
    sizes: VecDeque<Sizes>,
    heats: BTreeMap<TableId, Heat>,
    /// Whether ranges were on their way to the other tier in the last round.
    pub is_sorting: bool,
}

#[derive(Clone, Copy, Default)]
struct Heat {
    /// Per second, in the last few rounds.
    reads: f64,
    busy_rounds: u32,
}

impl Census {
    pub fn hear(&mut self, answer: Tables) {
        if let Tables::Sizes { keys, sizes } = answer
            && let Some((_, parts)) = self.parts.get_mut(&keys)
        {
            *parts = Some(sizes);
        }
    }

    /// Returns the edges that should follow `edges`.
    pub fn choose(&mut self, draft: &Draft, edges: &TierEdges) -> TierEdges {
        // The cold machines have joined a cluster with data. All of that stays where it is until it has been measured.
        if edges.0.is_empty() {
            return TierEdges(vec![LAST_EDGE]);
        }
        self.count_reads(draft);
        let Some(sizes) = self.measure(draft) else { return edges.clone() };
        self.sizes.drain(..self.sizes.len().saturating_sub(REMEMBERED_ROUNDS));
        self.sizes.push_back(sizes);
        let mut tiers = self.tiers(draft, edges);
        let wanted = self.edges_of(&mut tiers, edges);
        let is_right = tiers.iter().all(|(table, tier)| edges.tier_of(*table) == *tier);
        if is_right && edges.0.last() != Some(&LAST_EDGE) { edges.clone() } else { wanted }
    }

    fn count_reads(&mut self, draft: &Draft) {
        let mut reads = BTreeMap::<TableId, f64>::new();
        // A probe reads the first key of a range. At an edge, that names a table which need not exist.
        let samples = draft.pieces.iter().flat_map(|piece| &piece.samples);
        for (asked, weight) in samples.filter(|(asked, _)| !asked.start.columns().is_empty()) {
            *reads.entry(asked.start.first_table()).or_default() += weight;
        }
        let busy = (BUSY_SHARE * reads.values().sum::<f64>()).max(draft.config.least_excess_reads as f64);
        reads.keys().for_each(|table| _ = self.heats.entry(*table).or_default());
        self.heats.retain(|table, heat| {
            heat.reads += (reads.get(table).unwrap_or(&0.0) - heat.reads) / 4.0;
            heat.busy_rounds = if heat.reads >= busy { heat.busy_rounds.saturating_add(1) } else { 0 };
            heat.reads >= 1.0
        });
    }

    /// The size of each table. `None` until every bucket has been measured once.
    fn measure(&mut self, draft: &Draft) -> Option<Sizes> {
        let (mut known, mut asked) = (std::mem::take(&mut self.parts), HashMap::<NodeId, usize>::default());
        let order = draft.in_key_order();
        let bucket = |index: &usize| draft.pieces[*index].keys.start.bucket();
        for pieces in order.chunk_by(|one, next| bucket(one) == bucket(next)) {
            let (mut sizes, mut is_complete) = (Sizes::new(), true);
            for Piece { keys, size_bytes, safe, is_new, .. } in pieces.iter().map(|it| &draft.pieces[*it]) {
                let (table, is_sized) = (keys.start.first_table(), !safe.is_empty() && !is_new);
                if keys.end <= Key::new(keys.start.bucket(), table, &[]).prefix_end() {
                    *sizes.entry(table).or_default() += size_bytes;
                    is_complete &= is_sized;
                    continue;
                }
                let (mut measured, parts) = known.remove(keys).unwrap_or_default();
                let parts = parts.or((is_sized && *size_bytes == 0.0).then(Vec::new));
                let may_ask = |node: &&NodeId| is_sized && asked.get(node) < Some(&MOST_QUESTIONS);
                if (parts.is_none() || (size_bytes - measured).abs() > CHANGE * measured)
                    && let Some(&node) = safe.iter().filter(may_ask).min_by_key(|node| asked.get(node))
                {
                    *asked.entry(node).or_default() += 1;
                    self.questions.push((node, Tables::Measure(keys.clone())));
                    measured = *size_bytes;
                }
                is_complete &= parts.is_some();
                parts
                    .iter()
                    .flatten()
                    .for_each(|(table, bytes)| *sizes.entry(*table).or_default() += *bytes as f64);
                self.parts.insert(keys.clone(), (measured, parts));
            }
            self.buckets.extend(is_complete.then_some((bucket(&pieces[0]), sizes)));
        }
        let mut sizes = Sizes::new();
        for (table, bytes) in self.buckets.values().flatten().filter(|(_, bytes)| **bytes > 0.0) {
            *sizes.entry(*table).or_default() += bytes;
        }
        (self.buckets.len() == BUCKETS).then_some(sizes)
    }

    /// Where each of the users' tables belongs that has rows or reads.
    fn tiers(&self, draft: &Draft, edges: &TierEdges) -> BTreeMap<TableId, Tier> {
        let last = self.sizes.len() - 1;
        let (now, before) = (&self.sizes[last], &self.sizes[last.saturating_sub(GROWTH_ROUNDS)]);
        let size = |sizes: &Sizes, table| sizes.get(&table).copied().unwrap_or(0.0);
        let heat = |table| self.heats.get(&table).copied().unwrap_or_default();
        let tables = now
            .keys()
            .chain(self.heats.keys())
            .filter(|it| (TableId::FIRST_FOR_USERS..LAST_EDGE).contains(it));
        let mut tiers = BTreeMap::from_iter(tables.map(|table| (*table, Tier::Cold)));
        let mut order = Vec::from_iter(tiers.keys().copied());
        // One that is there keeps its place against a rival of about its merit.
        let bonus = |table| if edges.tier_of(table) == Tier::Hot { 4.0 } else { 1.0 };
        let cost = |table| size(now, table) / (heat(table).reads + 1.0) / bonus(table);
        let (capacity, disk_bytes, stores) = hot_capacity(draft, now.values().sum());
        // Or a table that is outgrowing the tier would push out the small ones just before it leaves.
        let is_large = |table| size(now, table) > IDLE_SHARE * capacity;
        order.sort_by(|&one, &other| {
            is_large(one).cmp(&is_large(other)).then(cost(one).total_cmp(&cost(other)))
        });

        let earned_each_round = draft.range_bytes * stores / f64::from(draft.config.rounds_until_cool);
        let (mut all_bytes, mut idle_bytes) = (0.0, 0.0);
        for table in order {
            let (bytes, busy_rounds) = (size(now, table), heat(table).busy_rounds);
            // Not from nothing, since a table that was loaded at one go would seem to be growing still.
            let first = self.sizes.iter().map(|sizes| size(sizes, table)).find(|bytes| *bytes > 0.0);
            let slow_growth =
                (bytes - first.unwrap_or(bytes)) * GROWTH_ROUNDS as f64 / last.max(GROWTH_ROUNDS) as f64;
            let expected = bytes + GROWTH_HORIZON * (bytes - size(before, table)).max(slow_growth).max(0.0);
            let is_small = idle_bytes + expected <= IDLE_SHARE * capacity;
            let is_earned = busy_rounds > 0 && bytes <= earned_each_round * f64::from(busy_rounds);
            let fits = match edges.tier_of(table) {
                Tier::Hot => all_bytes + bytes <= OVERFILL * capacity,
                // Its growth is not known yet.
                Tier::Cold
                    if self.sizes.len() <= GROWTH_ROUNDS || bytes > 0.0 && size(before, table) == 0.0 =>
                {
                    false
                }
                // Each change of an edge cuts every bucket, so tables that appear one by one go in batches.
                Tier::Cold if self.is_sorting => false,
                // Its size is that among the cold machines' large files.
                Tier::Cold if all_bytes + EXPANSION * bytes > disk_bytes => false,
                Tier::Cold => all_bytes + expected <= capacity && (is_small || is_earned),
            };
            if fits {
                all_bytes += bytes;
                idle_bytes += if busy_rounds == 0 { bytes } else { 0.0 };
                tiers.insert(table, Tier::Hot);
            }
        }
        tiers
    }

    /// Joins hot tables into runs, across the ids that have no rows. Makes cold those that are in no run.
    fn edges_of(&self, tiers: &mut BTreeMap<TableId, Tier>, old: &TierEdges) -> TierEdges {
        let all = Vec::from_iter(tiers.iter().map(|(table, tier)| (*table, *tier)));
        let mut runs =
            Vec::from_iter(all.chunk_by(|one, next| one.1 == next.1).filter(|run| run[0].1 == Tier::Hot));
        // The first begins with the catalog.
        let first = runs.first().filter(|run| run[0].0 == all[0].0).copied();
        runs.drain(..usize::from(first.is_some()));
        let worth = |(table, _): &(TableId, Tier)| {
            let reads = self.heats.get(table).map_or(0.0, |heat| heat.reads) + 1.0;
            if old.tier_of(*table) == Tier::Hot { 4.0 * reads + 100.0 } else { reads }
        };
        runs.sort_by_key(|run| std::cmp::Reverse(run.iter().map(worth).sum::<f64>() as u64));
        let dropped = runs.split_off(runs.len().min(MOST_RUNS - 1));
        tiers.extend(dropped.concat().into_iter().map(|(table, _)| (table, Tier::Cold)));
        let end = |run: &[(TableId, Tier)]| TableId(run[run.len() - 1].0.0 + 1);
        let mut edges = vec![first.map_or(TableId::FIRST_FOR_USERS, end)];
        edges.extend(runs.iter().flat_map(|run| [run[0].0, end(run)]));
        edges.sort();
        TierEdges(edges)
    }
}

/// Where the hot tier should end in a new cluster that is about to be given tables of these sizes, in the order of their ids.
/// They take half of the tier at most, so that they may stay while the others are still being loaded.
pub fn first_cold_table(topology: &Topology, tables: &[(TableId, u64)]) -> Option<TableId> {
    let stores = || topology.nodes.values().filter(|node| node.role == Role::Storage);
    let hot_stores = || stores().filter(|node| node.tier == Tier::Hot);
    let machines = BTreeSet::from_iter(stores().map(|node| &node.machine)).len() as u64;
    let hot_machines = BTreeSet::from_iter(hot_stores().map(|node| &node.machine)).len() as u64;
    let share = tables.iter().map(|(_, bytes)| bytes).sum::<u64>() / machines.max(1) * hot_machines;
    let least = Config::default().least_node_bytes * (hot_stores().count() / REPLICAS) as u64;
    let mut room = Some(share.max(least) / 2).filter(|_| topology.has_tiers());
    let fitting = tables.iter().take_while(|(_, bytes)| {
        room = room.and_then(|room| room.checked_sub(*bytes));
        room.is_some()
    });
    fitting.last().map(|(table, _)| TableId(table.0 + 1))
}

/// How much one copy of the hot tables may take, how much the disks alone would allow, and among how many stores that copy is
/// divided. The tier takes no more than its share of much data, since it has all of the busy work besides.
fn hot_capacity(draft: &Draft, all_bytes: f64) -> (f64, f64, f64) {
    // The stores of a machine share its disk.
    let (mut disks, mut stores) = (BTreeMap::<usize, (Tier, f64, f64)>::new(), 0.0);
    for replica in draft.replicas.values().filter(|replica| !replica.is_leaving) {
        let (_, room, stored) = disks.entry(replica.machine).or_insert((replica.tier, f64::INFINITY, 0.0));
        *room = room.min(replica.room_bytes);
        *stored += replica.pieces.iter().map(|index| draft.pieces[*index].size_bytes).sum::<f64>();
        stores += if replica.tier == Tier::Hot { 1.0 / REPLICAS as f64 } else { 0.0 };
    }
    let hot = Vec::from_iter(disks.values().filter(|disk| disk.0 == Tier::Hot).map(|disk| disk.1 + disk.2));
    // A silent machine's disk is not known, and is taken to be like the smallest.
    let disk_bytes =
        hot.iter().copied().fold(f64::INFINITY, f64::min) * hot.len().max(1) as f64 / REPLICAS as f64;
    let share = all_bytes * hot.len() as f64 / disks.len().max(1) as f64;
    let most_bytes = DISK_SHARE * disk_bytes;
    (share.max(draft.config.least_node_bytes as f64 * stores).min(most_bytes), most_bytes, stores)
}
