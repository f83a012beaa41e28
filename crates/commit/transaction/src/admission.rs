//! Admission control: new work starts only as fast as earlier work finishes.
//!
//! Invariant: work in progress never waits here and is never refused. So however much is offered, the queues
//! further on stay short, locks are held briefly, and attempts meet their deadlines. The excess waits in the
//! gateway, where it holds nothing and sends nothing.
//!
//! One kind of [`Limiter`] does this in two places. A transaction needs a permit of its thread before its first
//! snapshot, and keeps it to its end. And it needs a permit of a checker before its first row lock, and keeps that until
//! the checker has read the request. So a crowd for one checker's rows holds up nobody else.

pub(crate) mod backlog;
pub(crate) mod limiter;

use crate::admission::limiter::Limiter;
use protocol::Time;
use std::time::Duration;

/// The settings of a gateway thread's admission control.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many transactions may always be under way at once.
    pub permits: usize,
    /// A permit stops counting after this long, so that idle sessions, long scans and reads of a lost range
    /// cannot shut others out.
    pub permit_lifetime: Duration,
    /// How long a transaction may wait…
    pub patience: Duration,
    /// …and how long once the queue has not been empty for all of that time. Waiting is free, while a
    /// refusal costs more than a read and its client comes straight back, so this must not be short.
    pub patience_in_overload: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            permits: 256,
            permit_lifetime: Duration::from_secs(1),
            patience: Duration::from_secs(1),
            patience_in_overload: Duration::from_millis(250),
        }
    }
}

/// A thread's limiter for new transactions. A burst or a pause is simply sat out, and only a queue that will not
/// drain has its oldest refused early.
pub(crate) struct Admission {
    pub limiter: Limiter,
    /// Since when the queue has not drained.
    queued_since: Option<Time>,
    refusals: u64,
}

impl Admission {
    pub fn new(config: &Config) -> Admission {
        let limiter = Limiter::new(config.permits, config.permit_lifetime);
        Admission { limiter, queued_since: None, refusals: 0 }
    }

    pub fn tick(&mut self, config: &Config, now: Time) -> Time {
        let is_overloaded = now - *self.queued_since.get_or_insert(now) >= config.patience;
        let patience = if is_overloaded { config.patience_in_overload } else { config.patience };
        self.refusals += self.limiter.turn_away(|waited| waited > patience, now);
        let next = self.limiter.tick(now);
        // A queue that was emptied by refusing it says nothing about the load.
        if !self.limiter.has_waiters() && (!is_overloaded || self.limiter.is_half_empty()) {
            self.queued_since = None;
        }
        next
    }

    pub fn metrics(&self) -> [(&'static str, u64); 3] {
        [
            ("gateway_admission_waits_total", self.limiter.waits),
            ("gateway_admission_refusals_total", self.refusals),
            ("gateway_transactions_under_way", self.limiter.in_use() as u64),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::limiter::Permit;
    use crate::oneshot::{self, Receiver};
    use futures_util::FutureExt;
    use std::collections::VecDeque;

    struct Thread {
        admission: Admission,
        config: Config,
        now: Time,
    }

    impl Thread {
        fn with_one_permit() -> Thread {
            let config = Config { permits: 1, ..Config::default() };
            Thread { admission: Admission::new(&config), config, now: Time::ZERO }
        }

        fn arrive(&mut self) -> Receiver<Option<(Permit, Duration)>> {
            let (sender, receiver) = oneshot::channel();
            self.admission.limiter.wait(sender);
            receiver
        }

        fn run_for(&mut self, milliseconds: u64) {
            for _ in 0..milliseconds {
                self.now = self.now + Duration::from_millis(1);
                self.admission.tick(&self.config, self.now);
            }
        }
    }

    #[test]
    fn a_pause_is_sat_out_and_an_idle_session_shuts_nobody_out() {
        let mut thread = Thread::with_one_permit();
        let _idle = thread.admission.limiter.try_acquire().unwrap();
        let mut next = thread.arrive();
        thread.run_for(400);
        assert!((&mut next).now_or_never().is_none());
        thread.run_for(600);
        assert!(next.now_or_never().unwrap().is_some());
    }

    #[test]
    fn a_standing_queue_is_refused_early_and_the_rest_wait_little() {
        let mut thread = Thread::with_one_permit();
        let (mut queue, mut under_way) = (VecDeque::new(), VecDeque::new());
        let (mut waits, mut refused) = (Vec::new(), 0);
        // Four arrive for each that the cluster can finish.
        for _ in 0..300 {
            queue.extend([(); 4].map(|()| thread.arrive()));
            thread.run_for(10);
            while let Some(answer) = queue.front_mut().and_then(|arrival| arrival.now_or_never()) {
                queue.pop_front();
                refused += usize::from(answer.is_none());
                answer.into_iter().for_each(|(permit, waited)| {
                    under_way.push_back(permit);
                    waits.push(waited);
                });
            }
            under_way.pop_front().expect("the cluster is never idle");
            assert!(under_way.len() <= 12, "{} are under way", under_way.len());
        }
        // Of 1,200, only those that came within the last 250 ms may still be waiting.
        assert!(waits.len() + refused >= 1200 - 4 * 26);
        assert!(waits[120..].iter().all(|waited| *waited <= thread.config.patience_in_overload));
    }
}
