//! Among many gateways, a crowd of single reads moves in a *cycle*: all that have arrived ask for their snapshot at one
//! moment, and so their lookups and their answers travel together too.
//!
//! The threads of a gateway have one clock, so one request and one packet to each storage machine serve them all.

use crate::Config;
use flow::Beat;
use protocol::{Role, Time, Topology, timing};
use std::time::Duration;

/// A thread with nothing but such reads wakes this often in a cycle.
const NAPS: u32 = 4;

#[derive(Default)]
pub struct Cycle {
    /// A topology's version, and the length that it calls for.
    length: (Option<u64>, Duration),
    crowd: Beat,
}

impl Cycle {
    pub fn follow(&mut self, topology: &Topology, config: &Config) {
        if self.length.0 != Some(topology.version) && config.machine.is_some() {
            let gateways = topology.nodes_in(Role::Gateway).count();
            self.length = (Some(topology.version), timing::readers_cycle(gateways, config.few_gateways));
        }
    }

    /// Two reads have waited for snapshots at once.
    pub fn note_company(&mut self, now: Time) {
        self.crowd.note_company(now);
    }

    /// Zero unless there is a crowd.
    pub fn length(&self, now: Time) -> Duration {
        if self.crowd.has_company(now) { self.length.1 } else { Duration::ZERO }
    }

    /// When the reads that arrive `now` ask for their snapshot.
    pub fn next(&self, now: Time) -> Time {
        let length = self.length(now);
        if length.is_zero() { now } else { Beat::next_after(now, length) }
    }

    /// How long a thread without writers may [nap](protocol::Context::nap).
    pub fn nap(&self, now: Time) -> Duration {
        (self.length(now) / NAPS).min(self.next(now) - now)
    }
}
