//! Finds out whether another router of the shard would bring a stream sooner.
//!
//! A router on a starved machine is never silent for long, yet every read at its subscribers waits for it. So a feed whose batches
//! come late now and then takes a few batches from a *challenger* as well, and measures which router is ahead. Epochs rise by about one for each
//! millisecond, so the mean difference between the two routers' epochs is the difference in time.

use protocol::{Epoch, NodeId, Time};
use std::time::Duration;

/// A batch is late if this much more time has passed since the last than its epoch says. A steady stream has no races.
const LATE: Duration = Duration::from_millis(3);
/// Batches are counted and not time, so races add 4% to the batches at most, and wake no idle cluster.
const BATCHES_BETWEEN_RACES: u32 = 256;
/// A silence counts as this many batches, since it may be the start of a slow spell.
const BATCHES_FOR_A_SILENCE: u32 = BATCHES_BETWEEN_RACES / 4;
/// A race ends once both routers have sent this many batches, or one has sent three times as many.
const LAPS: u32 = 10;
/// A feed leaves its home router once that is this far behind, and returns once it is within a quarter of it.
const MAX_HOME_LAG_MS: f64 = 1.0;
/// A starved machine is quick for some moments, so one race decides only this much. And no single race counts for more than `MAX_LEAD_MS`.
const WEIGHT_OF_A_RACE: f64 = 0.4;
const MAX_LEAD_MS: f64 = 4.0;

/// What one feed has learned from its races.
#[derive(Default)]
pub struct Races {
    /// The router to use in place of home.
    pub winner: Option<NodeId>,
    home_lag_ms: f64,
    batches_since: u32,
    was_late: bool,
    running: Option<Race>,
}

/// Pairs are of the main router and the challenger.
struct Race {
    through: [Epoch; 2],
    batches: [u32; 2],
    /// From the challenger's first batch to the last batch of either.
    measured: Option<(Time, Time)>,
    /// The challenger's lead, summed over that time.
    epoch_micros: f64,
}

impl Races {
    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn is_due(&self) -> bool {
        self.batches_since >= BATCHES_BETWEEN_RACES && (self.was_late || self.winner.is_some())
    }

    /// The stream has moved on by `epochs`, after this `gap`.
    pub fn note_advance(&mut self, epochs: Duration, gap: Duration) {
        self.was_late |= gap >= epochs + LATE;
    }

    pub fn start(&mut self, through: Epoch) {
        (self.batches_since, self.was_late) = (0, false);
        self.running =
            Some(Race { through: [through; 2], batches: [0; 2], measured: None, epoch_micros: 0.0 });
    }

    /// The stream has fallen silent. Returns whether that has ended a race.
    pub fn note_silence(&mut self) -> bool {
        self.batches_since = self.batches_since.saturating_add(BATCHES_FOR_A_SILENCE);
        self.running.take().is_some()
    }

    /// If this batch ends a race, returns by how many milliseconds the challenger led.
    pub fn note_batch(&mut self, from_main: bool, through: Epoch, now: Time) -> Option<f64> {
        let Some(race) = &mut self.running else {
            self.batches_since = self.batches_since.saturating_add(from_main.into());
            return None;
        };
        if let Some((_, last)) = &mut race.measured {
            let lead = race.through[1].0.wrapping_sub(race.through[0].0).cast_signed();
            race.epoch_micros += lead as f64 * (now - std::mem::replace(last, now)).as_micros() as f64;
        } else if !from_main {
            race.measured = Some((now, now));
        }
        race.through[usize::from(!from_main)] = through;
        race.batches[usize::from(!from_main)] += 1;
        let [main, challenger] = race.batches;
        let race =
            self.running.take_if(|_| main.min(challenger) >= LAPS || main.max(challenger) >= 3 * LAPS)?;
        let lead =
            race.measured.map(|(first, last)| race.epoch_micros / (last - first).as_micros().max(1) as f64);
        Some(lead.unwrap_or(f64::MIN).clamp(-MAX_LEAD_MS, MAX_LEAD_MS))
    }

    /// Returns whether the challenger is to become the main router.
    pub fn judge(&mut self, challenger: NodeId, is_home: bool, lead_ms: f64) -> bool {
        let home_lag_ms = if is_home { -lead_ms } else { lead_ms };
        self.home_lag_ms = (self.home_lag_ms + WEIGHT_OF_A_RACE * (home_lag_ms - self.home_lag_ms)).max(0.0);
        let has_won = match is_home {
            true => self.home_lag_ms < MAX_HOME_LAG_MS / 4.0,
            false => self.home_lag_ms >= MAX_HOME_LAG_MS,
        };
        if has_won {
            self.winner = (!is_home).then_some(challenger);
        }
        has_won
    }
}
