//! Decides where everything goes: splits, moves, merges, repairs, and the use of new nodes.
//!
//! An operator only adds nodes to the topology, or marks them as draining. Once a round, placement
//! asks every node how it is, works out a better topology and proposes it.
//!
//! Invariant: it never takes away a healthy replica before the one that replaces it is safe, and
//! never puts two replicas of anything on one machine.
//!
//! Work in progress is written in the topology, and a proposal succeeds only on top of the version
//! that it was worked out from. So placement keeps nothing on disk, anyone can take over at any
//! moment, and sales go on without it.

mod distance;
mod followers;
mod groups;
mod node;
mod partitions;
mod ranges;
mod sites;
mod stand_ins;
mod starved_stores;
mod survey;
mod zones;

pub use groups::{checkers_for, partitions_for, spares};
pub use node::Placement;
pub use ranges::first_cold_table;

use protocol::{BUCKETS, NodeId, ROUTERS_PER_SHARD, Role, Topology, timing};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    /// Those that machines use for clients, the console and balancers. No node is given one.
    pub other_ports: Vec<u16>,
    pub round: Duration,
    /// A node is dead once it has been silent for this many rounds. Anything shorter is a pause.
    pub rounds_until_dead: u32,
    /// Storage that falls silent with most of its zone is waited for this much longer.
    pub rounds_until_zone_is_lost: u32,
    /// A node must be hot for this many rounds in a row before anything is done about it.
    pub rounds_until_hot: u32,
    /// A range must be cool for this many before it gives back replicas or is merged. A machine that was
    /// starved must be calm for as long before it is given partitions just to even them out.
    pub rounds_until_cool: u32,
    /// How often the checkers and the sequencer's replicas are asked how busy they are, and how starved their machines.
    pub glance: Duration,
    /// A machine must be starved, or a checker nearly full, at this many glances in a row before anything leaves it.
    pub glances_until_move: u32,
    /// The least time between two moves off starved machines, since each voids the commits in flight.
    pub between_moves: Duration,
    /// A draining gateway has this many in which to finish its transactions.
    pub rounds_of_grace: u32,
    /// A storage node that is further behind than this is not counted on.
    pub most_lag: Duration,
    /// A larger range is split, unless the data is so large that it would make too many.
    pub most_range_bytes: u64,
    /// A cluster with less than this for each node is padded to it with imagined rows, spread evenly
    /// over the buckets. So an empty one is balanced too, and no whim of compaction upsets a small one.
    pub least_node_bytes: u64,
    /// A node is hot only if it serves this many reads per second more than the mean.
    pub least_excess_reads: u64,
    /// The partitions' bounds stay as they are until some checker gets this many checks and lock requests a second.
    pub least_checker_requests: u64,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            other_ports: Vec::new(),
            round: timing::RENEWAL_INTERVAL,
            rounds_until_dead: 30,
            rounds_until_zone_is_lost: 1800,
            rounds_until_hot: 2,
            rounds_until_cool: 60,
            glance: timing::REVIEW_INTERVAL,
            glances_until_move: 5,
            between_moves: timing::RENEWAL_INTERVAL,
            rounds_of_grace: 5,
            most_lag: timing::MAX_DELAY,
            most_range_bytes: 512 << 20,
            least_node_bytes: 1 << 30,
            least_excess_reads: 100,
            // With its sockets, a checker on a small virtual machine is full at about two and a half times this.
            least_checker_requests: 20_000,
        }
    }
}

impl Config {
    /// The default settings, with every size scaled to that of the largest range.
    pub fn with_range_bytes(most_range_bytes: u64) -> Config {
        let usual = Config::default();
        let least_node_bytes = most_range_bytes * (usual.least_node_bytes / usual.most_range_bytes);
        Config { most_range_bytes, least_node_bytes, ..usual }
    }

    fn cooling_time(&self) -> Duration {
        self.round * self.rounds_until_cool
    }
}

/// Whether all that an operator has asked for is done: nothing is draining, being copied or being
/// founded, and every node that is up and has room has work.
pub fn is_settled(topology: &Topology, is_up: impl Fn(NodeId) -> bool) -> bool {
    let idle = |role| {
        groups::spares(topology, role)
            .filter(|node| is_up(*node) && !topology.full_disks.contains(node))
            .count()
    };
    // A bucket is not divided until it is large or hot.
    let every_bucket_is_apart = topology.ranges.pieces().len() >= BUCKETS;
    topology.nodes.values().all(|node| !node.draining)
        && topology.journals.values().all(|journal| journal.open && !journal.founding)
        && topology.ranges.values().all(|range| range.joining.is_empty())
        && (idle(Role::Storage) == 0 || every_bucket_is_apart)
        && idle(Role::Router) < ROUTERS_PER_SHARD
        && topology.checkers.pieces().len() == groups::wanted_partitions(topology)
}
