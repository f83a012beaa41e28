//! Exponential back-off.

use std::time::Duration;

/// A pause that doubles with each try, so that those who wait for a struggling peer do not bury it in repeats.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    pub first: Duration,
    /// It wins if it is less than `first`.
    pub longest: Duration,
}

impl Backoff {
    /// The pause that follows so many `earlier` ones.
    pub fn after_tries(self, earlier: u32) -> Duration {
        self.first.saturating_mul(2u32.saturating_pow(earlier)).min(self.longest)
    }

    /// The same for a caller that knows how long it has `waited`, and not how often it has tried.
    pub fn after_waiting(self, waited: Duration) -> Duration {
        self.first.saturating_add(waited).min(self.longest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_tries_and_counting_time_agree() {
        let backoff = Backoff { first: Duration::from_millis(10), longest: Duration::from_millis(100) };
        let mut waited = Duration::ZERO;
        for (tries, millis) in (0..).zip([10, 20, 40, 80, 100, 100]) {
            assert_eq!(backoff.after_tries(tries), Duration::from_millis(millis));
            assert_eq!(backoff.after_waiting(waited), Duration::from_millis(millis));
            waited += backoff.after_tries(tries);
        }
        assert_eq!(backoff.after_tries(u32::MAX), backoff.longest);
    }
}
