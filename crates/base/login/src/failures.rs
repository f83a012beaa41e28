//! Slower answers after wrong passwords.
//!
//! Invariant: how long an answer is held back does not depend on the password. Otherwise whoever guesses would hang up
//! as soon as an answer is late. Nobody is ever locked out, since an application may share its address with the guesser.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use crate::Attempt;

/// So many mistakes in a row cost nothing.
const FREE_FAILURES: u32 = 2;
/// Each further one doubles the delay.
const FIRST_DELAY: Duration = Duration::from_millis(250);
/// Well below the time in which drivers give up a login.
const LONGEST_DELAY: Duration = Duration::from_secs(1);
/// When the newer counts are so many or so old, the older ones are forgotten.
const MOST_COUNTS: usize = 1 << 16;
const REMEMBERED_FOR: Duration = Duration::from_secs(600);

/// The wrong passwords in a row, of each user at each address.
pub struct Failures {
    hasher: RandomState,
    counts: Mutex<Counts>,
}

struct Counts {
    newer: HashMap<u64, u32>,
    older: HashMap<u64, u32>,
    since: Instant,
}

impl Default for Failures {
    fn default() -> Failures {
        let counts = Counts { newer: HashMap::new(), older: HashMap::new(), since: Instant::now() };
        Failures { hasher: RandomState::new(), counts: Mutex::new(counts) }
    }
}

impl Failures {
    /// To be called once a password has been checked, and before the client is told. Returns when it may be.
    pub async fn hold_back(&self, attempt: &Attempt<'_>, is_right: bool, sleep: impl AsyncFnOnce(Duration)) {
        let key = self.hasher.hash_one((attempt.address.map(owner), attempt.user));
        let earlier = self.counts().note(key, is_right, Instant::now());
        if let Some(delay) = delay_after(earlier) {
            sleep(delay).await;
        }
        // Not sooner, or another connection's quick answer would tell that this password was right.
        if is_right && earlier > 0 {
            self.counts().forget(key);
        }
    }

    fn counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Counts {
    /// Returns the failures before this attempt.
    fn note(&mut self, key: u64, is_right: bool, now: Instant) -> u32 {
        let age = now - self.since;
        if self.newer.len() >= MOST_COUNTS || age >= REMEMBERED_FOR {
            (self.older, self.since) = (std::mem::take(&mut self.newer), now);
            if age >= 2 * REMEMBERED_FOR {
                self.older.clear();
            }
        }
        let earlier = self.newer.get(&key).or_else(|| self.older.get(&key)).copied().unwrap_or(0);
        if !is_right {
            self.newer.insert(key, earlier.saturating_add(1));
        }
        earlier
    }

    fn forget(&mut self, key: u64) {
        self.newer.remove(&key);
        self.older.remove(&key);
    }
}

fn delay_after(failures: u32) -> Option<Duration> {
    let doublings = failures.checked_sub(FREE_FAILURES + 1)?;
    Some(FIRST_DELAY.saturating_mul(2u32.saturating_pow(doublings)).min(LONGEST_DELAY))
}

/// One machine commonly has a whole /64 of IPv6.
fn owner(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 64 << 64).into()),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::{Context, Waker};

    #[test]
    fn only_the_guessers_answers_are_late_and_only_until_it_is_right() {
        let failures = Failures::default();
        let delay_ms = |address: &str, user, is_right| {
            let attempt = Attempt {
                address: address.parse().ok(),
                user,
                database: "",
                aliases: &[],
                groups: &[],
                certified_name: None,
            };
            let mut slept = 0;
            let answer = failures.hold_back(&attempt, is_right, async |delay| slept = delay.as_millis());
            assert!(Box::pin(answer).as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready());
            slept
        };
        let guesses = [1, 2, 3, 4, 5, 6, 7].map(|host| delay_ms(&format!("2001:db8::{host}"), "ann", false));
        assert_eq!(guesses, [0, 0, 0, 250, 500, 1000, 1000]);
        assert_eq!([delay_ms("2001:db8:1::1", "ann", true), delay_ms("2001:db8::1", "bob", true)], [0, 0]);
        assert_eq!([(); 2].map(|()| delay_ms("2001:db8::1", "ann", true)), [1000, 0]);
    }

    #[test]
    fn counts_are_bounded_and_lapse() {
        let failures = Failures::default();
        let (mut counts, now) = (failures.counts(), Instant::now());
        (0..3 * MOST_COUNTS as u64).for_each(|key| _ = counts.note(key, false, now));
        assert!(counts.newer.len() + counts.older.len() <= 2 * MOST_COUNTS);
        let last = 3 * MOST_COUNTS as u64 - 1;
        assert_eq!([now, now + 2 * REMEMBERED_FOR].map(|at| counts.note(last, true, at)), [1, 0]);
    }
}
