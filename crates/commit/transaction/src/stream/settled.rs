//! Guesses at the newest epoch that storage and the checkers have applied.
//!
//! A gateway hears of a cut as soon as the routers do. A request at that epoch races the stream to its replica or
//! checker, and waits there whenever a router is slow. The gateway's own stream comes the same way, and so shows how slow.

use flow::Latency;
use protocol::{Epoch, Time, limits};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Settled {
    /// The last cuts, oldest first, each with when it was heard of. Beyond the most, the oldest is forgotten.
    cuts: VecDeque<(Epoch, Time)>,
    /// From a cut to the batch that ends with it.
    lag: Latency,
}

impl Settled {
    const MOST_CUTS: usize = limits::SHORT_LIST;

    pub fn hear_cut(&mut self, epoch: Epoch, now: Time) {
        if self.cuts.len() == Self::MOST_CUTS {
            self.cuts.pop_front();
        }
        self.cuts.push_back((epoch, now));
    }

    pub fn hear_batch(&mut self, through: Epoch, now: Time) {
        let cut = self.cuts.get(self.cuts.partition_point(|(epoch, _)| *epoch < through));
        self.lag.observe(now - cut.map_or(now, |(_, heard)| *heard));
    }

    /// The newest cut that the stream has had time to bring, or else the oldest that is remembered.
    pub fn epoch(&self, now: Time) -> Option<Epoch> {
        let settled = self.cuts.iter().rfind(|(_, heard)| now - *heard >= self.lag.mean());
        settled.or(self.cuts.front()).map(|(epoch, _)| *epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn it_stays_as_far_behind_the_cuts_as_the_stream_is() {
        for lag in [0, 6] {
            let (mut settled, at) = (Settled::default(), |millis| Time::ZERO + Duration::from_millis(millis));
            for millis in (100..=1_000).step_by(2) {
                settled.hear_cut(Epoch(millis), at(millis));
                if millis % 32 == 0 {
                    settled.hear_batch(Epoch(millis - lag), at(millis));
                }
            }
            assert_eq!(settled.epoch(at(1_001)), Some(Epoch(1_000 - lag)));
        }
    }
}
