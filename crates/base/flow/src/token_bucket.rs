//! A limit on the rate of background work, such as replays and copies.

use protocol::{Time, timing};
use std::time::Duration;

/// A full bucket holds the tokens of this much time.
const BURST: Duration = timing::RETRY_INTERVAL;

/// Work is paid for afterwards, since its size is seldom known before. So the bucket may go into debt.
#[derive(Clone, Copy, Debug)]
pub struct TokenBucket {
    per_second: u64,
    /// When the bucket is out of debt, and empty. It fills from then on.
    ready_at: Time,
}

impl TokenBucket {
    pub fn new(per_second: u64) -> TokenBucket {
        assert!(per_second > 0, "a bucket that never fills would stop its work for ever");
        TokenBucket { per_second, ready_at: Time::ZERO }
    }

    /// When more work may begin.
    pub fn ready_at(&self) -> Time {
        self.ready_at
    }

    /// Pays for work that `began` then. The time that it took counts towards its price.
    pub fn spend(&mut self, tokens: u64, began: Time) {
        let full_since = Time { micros: began.micros.saturating_sub(BURST.as_micros() as u64) };
        self.ready_at = self.ready_at.max(full_since) + self.price(tokens);
    }

    /// From `now` on, any debt is paid off at the new rate.
    pub fn set_rate(&mut self, per_second: u64, now: Time) {
        let debt = (self.ready_at.max(now) - now).mul_f64(self.per_second as f64 / per_second as f64);
        *self = TokenBucket { ready_at: self.ready_at.min(now) + debt, ..TokenBucket::new(per_second) };
    }

    /// Adds tokens besides those that come with time, for work that has to keep pace with something else.
    pub fn earn(&mut self, tokens: u64) {
        self.ready_at.micros = self.ready_at.micros.saturating_sub(self.price(tokens).as_micros() as u64);
    }

    fn price(&self, tokens: u64) -> Duration {
        Duration::from_secs_f64(tokens as f64 / self.per_second as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_rest_saves_up_only_one_burst() {
        let (mut bucket, now) = (TokenBucket::new(1_000), Time::ZERO + Duration::from_secs(60));
        bucket.spend(BURST.as_millis() as u64, now);
        assert_eq!(bucket.ready_at(), now);
        bucket.spend(500, now);
        assert_eq!(bucket.ready_at(), now + Duration::from_millis(500));
    }
}
