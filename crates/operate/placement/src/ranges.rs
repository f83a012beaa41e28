//! Places ranges on storage nodes.
//!
//! Each step works on one [`Draft`], which already counts every copy in progress as done, so nothing
//! is remedied twice. Repairs come first, and tidying last.
//!
//! In a cluster with tiers, each is balanced by itself, and only a repair or a full disk may use the other.
//!
//! Measurements waver while storage is busy, and copies make it busier. So a copy has to be earned by an imbalance that
//! has lasted, in proportion to its size. That takes longer while a tier is being read, since a copy arrives cold.
//! Otherwise each round's copies would call for the next.

mod bulk;
mod draft;
mod heat;
mod repair;
mod tables;
mod tidy;
mod tiers;

pub use tables::first_cold_table;

use crate::Config;
use crate::node::Steps;
use crate::survey::Survey;
use draft::Draft;
use protocol::{HashMap, Key, NodeId, RangeId, Tier, TierEdges, Topology};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// Beside readers, a copy that can wait does so for one more cooling time for each such share of the largest range…
const UNNOTICED_SHARE: f64 = 1.0 / 512.0;
/// …but for no more than this many, since some clusters are never quiet.
const MOST_DELAY: f64 = 30.0;
/// A tier is being loaded if it has grown by this share in so many rounds.
const LOADED_SHARE: f64 = 1.0 / 32.0;
const LOADING_ROUNDS: usize = 10;

/// What earlier rounds showed. Losing it only delays a decision.
#[derive(Default)]
pub struct Memory {
    by_tier: [History; 2],
    pub census: tables::Census,
    /// A larger range was split.
    pub range_bytes: u64,
}

#[derive(Default)]
struct History {
    hot_spells: HashMap<NodeId, HotSpell>,
    /// For how many rounds in a row each node has had too many bytes, or too few.
    uneven_rounds: HashMap<NodeId, u32>,
    /// The nodes that have lately been relieved, each with the rounds for which it is still spared.
    spared_rounds: HashMap<NodeId, u32>,
    /// Where the middle half of each busy range's reads fell in the last round.
    hot_spots: HashMap<RangeId, RangeInclusive<Key>>,
    cool_rounds: HashMap<RangeId, u32>,
    /// For so many more rounds the tier counts as being read, since a sale may only have paused.
    read_rounds: u32,
    /// Its nodes' mean size in the last rounds, without padding, oldest first.
    mean_sizes: VecDeque<f64>,
}

/// An unbroken run of rounds in which a node has been hot.
#[derive(Clone, Copy, Default)]
struct HotSpell {
    rounds: u32,
    /// The size of the ranges that have been moved off the node in those rounds.
    moved_bytes: f64,
    /// What it has served in those rounds beyond the most that is not hot.
    excess_reads: f64,
}

impl History {
    fn observe(&mut self, draft: &Draft) {
        let is_read = draft.mean_reads >= draft.config.least_excess_reads as f64;
        self.read_rounds =
            if is_read { draft.config.rounds_until_cool } else { self.read_rounds.saturating_sub(1) };
        self.mean_sizes.drain(..self.mean_sizes.len().saturating_sub(LOADING_ROUNDS));
        self.mean_sizes.push_back(draft.mean_size_bytes());
    }

    fn is_being_loaded(&self, draft: &Draft) -> bool {
        let now = draft.mean_size_bytes();
        self.mean_sizes.iter().any(|before| now - before > LOADED_SHARE * draft.mean_bulk)
    }

    /// For how many rounds a reason must have lasted, before so many bytes are copied only to make things neat or even.
    fn rounds_until_tidied(&self, draft: &Draft, size_bytes: f64) -> u32 {
        let more = (size_bytes / draft.range_bytes / UNNOTICED_SHARE).min(MOST_DELAY) as u32;
        draft.config.rounds_until_cool.saturating_mul(if self.read_rounds > 0 { 1 + more } else { 1 })
    }

    /// Reads come in bursts. If a lull made a node fit to be filled, each burst would empty it again.
    fn spares(&self, node: NodeId) -> bool {
        self.spared_rounds.contains_key(&node)
    }
}

pub fn plan(
    topology: &mut Topology,
    survey: &Survey,
    memory: &mut Memory,
    config: &Config,
    steps: &mut Steps,
) {
    let mut draft = Draft::new(topology, survey, config, steps);
    repair::finish_copies(&mut draft, topology, survey);
    heat::admit_unlogged(&mut draft);
    let stranded = repair::relieve(&mut draft);
    bulk::split_large(&mut draft);
    bulk::leave_full_disks(&mut draft, &topology.full_disks);
    let is_repairing = repair::is_under_way(&draft);
    let has_tiers = topology.has_tiers();
    topology.tier_edges = match has_tiers {
        true => memory.census.choose(&draft, &topology.tier_edges),
        false => TierEdges::default(),
    };
    let is_sorting = has_tiers && !is_repairing && tiers::sort(&mut draft, &topology.tier_edges);
    memory.census.is_sorting = is_sorting;
    let tiers = &Tier::BOTH[..1 + usize::from(has_tiers)];
    for (tier, history) in tiers.iter().zip(&mut memory.by_tier) {
        draft.keep_to(Some(*tier));
        history.observe(&draft);
        if !is_repairing && !is_sorting {
            bulk::even_out(&mut draft, history);
        }
        heat::spread(&mut draft, history);
    }
    if !is_repairing {
        draft.keep_to(None);
        repair::spread_over_zones(&mut draft);
        for (tier, history) in tiers.iter().zip(&mut memory.by_tier) {
            draft.keep_to(Some(*tier));
            tidy::tidy(&mut draft, history);
        }
    }
    memory.range_bytes = draft.range_bytes as u64;
    topology.ranges = draft.finish();
    if let Some(stranded) = stranded {
        repair::recruit_for(stranded, topology, survey, steps);
    }
}
