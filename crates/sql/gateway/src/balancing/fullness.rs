//! How near a gateway is to the most that it can serve, and how much weight that leaves its team to withhold.
//!
//! A reader on a starved gateway waits for tens of milliseconds, and one on a full gateway for hundreds.
//!
//! Invariant: the team withholds no more weight from readers than leaves the others short of [`FULL`]. Work that moves
//! leaves the team's total as it was, so the estimate holds before any client has moved, and does not swing.

use protocol::{Report, Time};

/// Beyond this, queues grow quickly.
pub const FULL: f64 = 0.85;
/// Each sample makes up this part of the average.
const SMOOTHING: f64 = 0.5;
/// The weight that a gateway with no room at all loses in one review. Clients follow about three reviews later.
const SHEDDING_STEP: f64 = 0.1;
/// It regains weight no faster than this.
const RETURNING_STEP: f64 = 0.02;
/// Its clients may simply ask for more than others', so it never gives up more than this.
const MOST_SHED: f64 = 0.6;

#[derive(Default)]
pub struct Fullness {
    /// When the workers were last looked at, and for how many microseconds each had been busy by then, on average.
    last: Option<(Time, u64)>,
    mean: f64,
}

impl Fullness {
    /// From 0 to 1: the share of their time in which the `workers` want a core. A gateway that is in two pools is also
    /// full once half of its `connections` are in use, since all of one pool's may then be.
    pub fn sample(&mut self, workers: &[Report], connections: Option<usize>, now: Time) -> f64 {
        let sum = |name| workers.iter().filter_map(|report| report.metric(name)).sum::<u64>();
        let busy = sum("gateway_workers_busy_microseconds_total") / workers.len().max(1) as u64;
        let Some((then, before)) = self.last.replace((now, busy)) else { return 0.0 };
        let of_time = busy.saturating_sub(before) as f64 / (now - then).as_micros().max(1) as f64;
        let in_use = sum("gateway_transactions_under_way") as f64;
        let of_connections =
            connections.map_or(0.0, |all| 2.0 * in_use / all.max(protocol::limits::SHORT_QUEUE) as f64);
        self.mean += SMOOTHING * (of_time.max(of_connections).min(1.0) - self.mean);
        self.mean
    }
}

/// How many gateways' weight a team can spare, by each member's fullness.
pub fn room(team: impl Iterator<Item = f64>) -> f64 {
    team.map(|fullness| 1.0 - fullness / FULL).sum::<f64>().max(0.0)
}

/// How much weight a gateway sheds next for being full, if it has `shed` so much. Where all are full, nobody sheds.
pub fn shed(shed: f64, fullness: f64, median: f64) -> f64 {
    let excess = (fullness - FULL.max(median)) / (1.0 - FULL);
    let change =
        if excess > 0.0 { excess * SHEDDING_STEP } else { -RETURNING_STEP * (0.25 - excess).min(1.0) };
    (shed + change).clamp(0.0, MOST_SHED)
}
