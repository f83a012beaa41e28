//! When fans mean to arrive.
//!
//! Invariant: the times depend on the plan and the seed alone, never on how the database is doing. They are
//! drawn on demand, so a backlog is no more than an iterator that has fallen behind the clock.

use std::collections::VecDeque;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use crate::plan::Plan;

/// A Poisson process with an exact number of arrivals in each step: sorted uniform times, smallest first.
pub struct Arrivals {
    /// For each step to come, its end in seconds and the arrivals left in it.
    steps: VecDeque<(f64, u64)>,
    now: f64,
    random: SmallRng,
}

impl Arrivals {
    /// Share `index` of `count`, of `weight` arrivals for each one that the plan offers.
    pub fn new(plan: &Plan, weight: f64, (index, count): (u64, u64), random: SmallRng) -> Arrivals {
        let steps = plan.steps.iter().map(|step| {
            let total = (step.offered.unwrap_or(0) as f64 * weight).round() as u64;
            (f64::from(step.seconds.end), (total + index) / count)
        });
        Arrivals { steps: steps.collect(), now: 0.0, random }
    }
}

impl Iterator for Arrivals {
    type Item = Duration;

    fn next(&mut self) -> Option<Duration> {
        loop {
            let (end, left) = self.steps.front_mut()?;
            if *left > 0 {
                let least_of_those_left = 1.0 - self.random.random::<f64>().powf(1.0 / *left as f64);
                self.now += (*end - self.now) * least_of_those_left;
                *left -= 1;
                return Some(Duration::from_secs_f64(self.now));
            }
            self.now = *end;
            self.steps.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use rand::SeedableRng;

    use super::*;
    use crate::arguments::{Arguments, Command};

    #[test]
    fn the_shares_of_a_rush_bring_every_fan_and_half_of_them_early() {
        let Command::Rush(rush) = Arguments::parse_from(["bench", "rush", "postgres://host"]).command else {
            unreachable!()
        };
        let share =
            |index| Arrivals::new(&Plan::rush(&rush), 1.0, (index, 7), SmallRng::seed_from_u64(index));
        assert!(share(0).is_sorted());
        let before = |second| (0..7).flat_map(share).filter(|time| time.as_secs() < second).count();
        assert_eq!((before(20), before(120)), (200_000, 400_000));
        assert!((99_000..101_000).contains(&before(10)));
    }
}
