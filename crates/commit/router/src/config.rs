//! A router's settings.

use protocol::{Topology, limits, timing};
use std::time::Duration;

/// The sequencer's leader has more packets than any other process. This holds the routers' reports to 7,000 a second.
const REPORT_SPACING_PER_ROUTER: Duration = Duration::from_micros(150);

#[derive(Clone, Debug)]
pub struct Config {
    /// A quarter is for the ring, under a fifth for entries around their cut, and an eighth each
    /// for replay and for sockets. The rest is left to the allocator. Only a single transaction that
    /// is larger than its share can exceed it, and only while it passes through.
    pub memory_bytes: u64,
    /// The ring holds no more than this much history, however small it is.
    pub ring_time: Duration,
    /// A router that is further behind the cuts starts again from the newest.
    pub most_lag: Duration,
    /// How fast laggards are replayed to while nothing is written. Writes raise it.
    pub replay_bytes_per_second: u64,
    /// Runs a replay's merges, one at a time, where they do not hold up the caller. By default it runs them at once.
    pub run_aside: fn(Box<dyn FnOnce() + Send>),
    /// About how many journal entries one chunk of a replay covers.
    pub chunk_entries: u64,
    /// The least time between reports to the sequencer. `None` is the topology's spacing, or more among many routers.
    pub report_spacing: Option<Duration>,
    pub heartbeat_interval: Duration,
    /// While one request for a snapshot is in flight, the next waits this long for company, for
    /// each router or proxy that there is. That caps what the sequencer gets from all of them together.
    pub snapshot_spacing: Duration,
    /// See [`limits::FEW_GATEWAYS`].
    pub few_gateways: usize,
    pub renew_interval: Duration,
    pub session_lease: Duration,
    /// How long a covered entry may be late before it is fetched.
    pub repair_delay: Duration,
    /// How long a request for a slice, for missed cuts or for a snapshot may go unanswered before it is repeated.
    pub retry_interval: Duration,
    /// How long a replica of a journal or of the sequencer may be silent before we turn to another.
    pub replica_timeout: Duration,
    /// The router keeps this equal to its topology's [`Topology::distance`].
    pub distance: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            memory_bytes: 256 << 20,
            ring_time: Duration::from_secs(20),
            most_lag: timing::LEASE,
            replay_bytes_per_second: 64 << 20,
            run_aside: |job| job(),
            chunk_entries: 20_000,
            report_spacing: None,
            heartbeat_interval: timing::HEARTBEAT,
            snapshot_spacing: Duration::from_micros(50),
            few_gateways: limits::FEW_GATEWAYS,
            renew_interval: timing::RENEWAL_INTERVAL,
            session_lease: timing::LEASE,
            repair_delay: timing::ROUND_TRIP,
            retry_interval: timing::RETRY_INTERVAL,
            replica_timeout: timing::FAILURE_TIMEOUT,
            distance: Duration::ZERO,
        }
    }
}

impl Config {
    /// How long a journal's replica has for a slice, which may be a large one.
    pub(crate) fn slice_timeout(&self) -> Duration {
        self.replica_timeout + timing::transfer_time(self.distance)
    }

    pub(crate) fn ring_bytes(&self) -> u64 {
        self.memory_bytes / 4
    }

    pub(crate) fn large_epoch_bytes(&self) -> u64 {
        self.ring_bytes() / 8
    }

    pub(crate) fn unconsumed_bytes(&self) -> u64 {
        self.memory_bytes / 8
    }

    pub(crate) fn replay_bytes(&self) -> u64 {
        self.memory_bytes / 8
    }

    pub(crate) fn tail_window_bytes(&self, journals: usize) -> u64 {
        (self.memory_bytes / 8 / journals.max(1) as u64).clamp(1, 2 << 20)
    }

    pub(crate) fn fetch_bytes(&self, journals: usize) -> u64 {
        (self.replay_bytes() / 8 / journals.max(1) as u64).clamp(1, 512 << 10)
    }

    pub(crate) fn snapshot_spacing(&self, askers: usize) -> Duration {
        self.snapshot_spacing * askers.max(4) as u32
    }

    pub(crate) fn report_spacing(&self, topology: &Topology) -> Duration {
        let routers = topology.shards.values().map(Vec::len).sum::<usize>() as u32;
        let for_sequencer = (REPORT_SPACING_PER_ROUTER * routers).min(timing::LONGEST_BEAT);
        self.report_spacing.unwrap_or_else(|| for_sequencer.max(topology.spacing()))
    }
}
