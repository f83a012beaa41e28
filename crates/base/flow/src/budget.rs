//! A limit on repeated requests, so that a part which is full is not sent more for being slow.
//!
//! Invariant: beyond one burst, the repeats that turn out to be needless are about a tenth of the successes.

use protocol::{Time, limits, timing};

/// So many successes earn one repeat.
const SUCCESSES_PER_REPEAT: usize = 10;
/// The repeats that can be saved up for any [`Need`]…
const BURST: usize = limits::SHORT_LIST;
/// …and those on top of them, which are kept for leaving a peer.
const RESERVE: usize = limits::SHORT_QUEUE;
const FULL: usize = (BURST + RESERVE) * SUCCESSES_PER_REPEAT;

/// Why a request is to be repeated.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Need {
    /// Nobody seems to be working on it, and the peer that is to get it seems well.
    Leaving,
    /// It may only add to a queue.
    Hoping,
}

/// One thread's, for all that it repeats. It begins full.
#[derive(Default)]
pub struct RepeatBudget {
    /// How many successes it lacks to be full.
    lacking: usize,
    /// Time earns a little too, or nothing could be tried again after an outage.
    earned_until: Time,
}

impl RepeatBudget {
    pub fn note_success(&mut self) {
        self.lacking = self.lacking.saturating_sub(1);
    }

    /// Whether a repeat may be sent, which is then paid for.
    pub fn try_spend(&mut self, need: Need, now: Time) -> bool {
        let earned = (now - self.earned_until).div_duration_f64(timing::RETRY_INTERVAL) as usize;
        if earned > 0 {
            self.lacking = self.lacking.saturating_sub(earned.saturating_mul(SUCCESSES_PER_REPEAT));
            self.earned_until = now;
        }
        let most = if need == Need::Leaving { FULL } else { BURST * SUCCESSES_PER_REPEAT };
        let is_affordable = self.lacking + SUCCESSES_PER_REPEAT <= most;
        self.lacking += SUCCESSES_PER_REPEAT * usize::from(is_affordable);
        is_affordable
    }

    /// A repeat has got the work done, and nobody else is doing it. So it has added no load.
    pub fn refund(&mut self) {
        self.lacking = self.lacking.saturating_sub(SUCCESSES_PER_REPEAT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spend_all(budget: &mut RepeatBudget, need: Need, now: Time) -> usize {
        std::iter::repeat_with(|| budget.try_spend(need, now)).take_while(|it| *it).count()
    }

    #[test]
    fn hoping_gets_a_tenth_of_the_successes_and_leaves_the_reserve() {
        let mut budget = RepeatBudget::default();
        assert_eq!(spend_all(&mut budget, Need::Hoping, Time::ZERO), BURST);
        (0..205).for_each(|_| budget.note_success());
        assert_eq!(spend_all(&mut budget, Need::Hoping, Time::ZERO), 20);
        assert_eq!(spend_all(&mut budget, Need::Leaving, Time::ZERO), RESERVE);
    }

    #[test]
    fn after_an_outage_time_earns_a_repeat_and_one_that_helps_is_free() {
        let (mut budget, later) = (RepeatBudget::default(), Time::ZERO + timing::RETRY_INTERVAL);
        spend_all(&mut budget, Need::Leaving, Time::ZERO);
        assert_eq!(spend_all(&mut budget, Need::Leaving, later), 1);
        budget.refund();
        assert_eq!(spend_all(&mut budget, Need::Leaving, later), 1);
    }
}
