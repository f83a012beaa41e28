//! Times two routers of a shard as they deliver the same cuts.
//!
//! A router may be slow to hear of cuts, to get entries or to reach us. The moment at which an epoch
//! arrives sums up all three, and needs no clock but ours.

use protocol::{Epoch, Time};
use std::time::Duration;

/// How many cuts are timed. The median counts, so one stall of either router decides nothing.
const LAPS: usize = 16;

#[derive(Clone, Copy)]
pub enum Runner {
    Main,
    Backup,
}

#[derive(Default)]
pub struct Race {
    /// How far each runner has got, once it has been heard.
    reached: [Option<Epoch>; 2],
    laps: Vec<Lap>,
}

struct Lap {
    epoch: Epoch,
    arrivals: [Option<Time>; 2],
}

impl Race {
    pub fn note(&mut self, runner: Runner, through: Epoch, now: Time) {
        // Until both have been heard we would be timing the opening of a session.
        let is_lap = self.reached.iter().all(|reached| reached.is_some_and(|epoch| epoch < through));
        if is_lap && self.laps.len() < LAPS {
            self.laps.push(Lap { epoch: through, arrivals: [None; 2] });
        }
        self.reached[runner as usize] = Some(through);
        for lap in self.laps.iter_mut().take_while(|lap| lap.epoch <= through) {
            lap.arrivals[runner as usize].get_or_insert(now);
        }
    }

    /// Whether `runner` was more than `margin` ahead in most laps. `None` until both have finished.
    pub fn is_won_by(&self, runner: Runner, margin: Duration) -> Option<bool> {
        let mut won = 0;
        for Lap { arrivals, .. } in self.laps.get(..LAPS)? {
            won += usize::from(arrivals[runner as usize]? + margin < arrivals[1 - runner as usize]?);
        }
        Some(2 * won > LAPS)
    }
}
