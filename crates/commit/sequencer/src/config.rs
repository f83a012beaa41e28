//! The sequencer's settings. Except for Raft's, its times are counted only while it runs.

use consensus::Timing;
use protocol::{limits, timing};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    pub timing: Timing,
    pub segment_bytes: u64,
    /// The least time between cuts. `None` is the topology's tick.
    pub tick: Option<Duration>,
    /// See [`limits::FEW_GATEWAYS`].
    pub few_gateways: usize,
    /// Cuts do not wait for a router that has been silent for this long.
    pub router_timeout: Duration,
    /// A checker whose stream has not moved for this long loses its partitions.
    pub checker_timeout: Duration,
    /// How long such a checker must do well before it gets partitions back.
    pub checker_probation: Duration,
    /// Writes to a range are throttled while its second fastest replica is further behind.
    pub most_storage_lag: Duration,
    /// History is kept this long even if no storage wants it, for checkers and gateways that pause.
    pub least_retention: Duration,
    /// A lone laggard has this long to catch up from the journals, and may be this far behind. Then it must fetch
    /// what it missed from another replica.
    pub most_retention: Duration,
    pub trim_interval: Duration,
    /// The size of one answer to a request for old cuts.
    pub cuts_bytes: u64,
    /// Whether a start of the whole cluster waits for every node that may know a later cut, and a replica that has been
    /// out of touch for both its peers. On one machine, none can be away or be put back by itself.
    pub calls_roll: bool,
    /// Whether standbys follow the keys that they would take over. Tests of a cold takeover turn it off.
    pub names_heirs: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            timing: Timing::URGENT,
            segment_bytes: 4 << 20,
            tick: None,
            few_gateways: limits::FEW_GATEWAYS,
            router_timeout: timing::STALL + timing::HEARTBEAT,
            checker_timeout: timing::FAILURE_TIMEOUT,
            checker_probation: timing::MAX_DELAY,
            most_storage_lag: timing::STEP_TIMEOUT,
            least_retention: timing::IDLE_TIMEOUT,
            most_retention: Duration::from_secs(60),
            trim_interval: timing::RENEWAL_INTERVAL,
            cuts_bytes: limits::CHUNK_BYTES as u64,
            calls_roll: true,
            names_heirs: true,
        }
    }
}
