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

/// The settings of a gateway thread's admission control, which hold for each [`Class`] by itself.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many transactions may always be under way at once.
    pub permits: usize,
    /// How many may start in one turn of the thread. A turn comes once every session that was ready has run, so
    /// this keeps the thread's run queue short. A transaction stands in that queue a dozen times, holding its locks.
    pub starts_per_turn: usize,
    /// A permit stops counting after this long, so that idle sessions, long scans and reads of a lost range
    /// cannot shut others out.
    pub permit_lifetime: Duration,
    /// How long a transaction may wait. Waiting is free, while a refusal costs more than a read and its client
    /// comes straight back, so this must not be short.
    pub patience: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            permits: 256,
            starts_per_turn: 16,
            permit_lifetime: Duration::from_secs(1),
            patience: Duration::from_secs(1),
        }
    }
}

/// Each class of new transactions has a limiter of its own, so that a crowd of one kind cannot keep out
/// another: neither those who browse, nor those who have given up and are connecting again.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Class {
    /// Logging in, preparing a statement, and whatever else is neither of the others.
    #[default]
    Setup,
    /// A query by itself, or a read-only transaction.
    Reader,
    /// A transaction that writes, or may go on to.
    Writer,
}

impl Class {
    const COUNT: usize = Class::Writer as usize + 1;
}

/// A thread's limiters for new transactions.
pub(crate) struct Admission {
    limiters: [Limiter; Class::COUNT],
    refusals: u64,
}

impl Admission {
    pub fn new(config: &Config) -> Admission {
        Admission { limiters: std::array::from_fn(|_| Limiter::for_thread(config)), refusals: 0 }
    }

    pub fn limiter(&mut self, class: Class) -> &mut Limiter {
        &mut self.limiters[class as usize]
    }

    pub fn tick(&mut self, config: &Config, now: Time) -> Time {
        let mut next = Time::NEVER;
        for limiter in &mut self.limiters {
            self.refusals += limiter.turn_away(|waited| waited > config.patience, now);
            next = next.min(limiter.tick(now));
        }
        next
    }

    pub fn metrics(&self) -> [(&'static str, u64); 3] {
        [
            ("gateway_admission_waits_total", self.limiters.iter().map(|it| it.waits).sum()),
            ("gateway_admission_refusals_total", self.refusals),
            ("gateway_transactions_under_way", self.limiters.iter().map(|it| it.in_use() as u64).sum()),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::limiter::Permit;
    use crate::oneshot::{self, Receiver};
    use futures_util::FutureExt;

    /// Its turns are a millisecond apart.
    struct Thread {
        admission: Admission,
        config: Config,
        now: Time,
        waiting: Vec<(Class, Receiver<Option<(Permit, Duration)>>)>,
        /// The class of each that got in, and how long it waited. Each ends at once.
        admitted: Vec<(Class, Duration)>,
    }

    impl Thread {
        fn new(config: Config) -> Thread {
            let (now, waiting, admitted) = Default::default();
            Thread { admission: Admission::new(&config), config, now, waiting, admitted }
        }

        fn with_one_start_per_turn() -> Thread {
            Thread::new(Config { starts_per_turn: 1, ..Config::default() })
        }

        fn arrive(&mut self, class: Class, count: usize) {
            for _ in 0..count {
                let (sender, receiver) = oneshot::channel();
                self.admission.limiter(class).wait(sender);
                self.waiting.push((class, receiver));
            }
        }

        fn run_for(&mut self, turns: u64) {
            for _ in 0..turns {
                self.now = self.now + Duration::from_millis(1);
                self.admission.tick(&self.config, self.now);
                self.waiting.retain_mut(|(class, receiver)| {
                    let Some(answer) = receiver.now_or_never() else { return true };
                    self.admitted.extend(answer.map(|(_, waited)| (*class, waited)));
                    false
                });
            }
        }
    }

    #[test]
    fn a_pause_is_sat_out_and_an_idle_session_shuts_nobody_out() {
        let mut thread = Thread::new(Config { permits: 1, ..Config::default() });
        let _idle = thread.admission.limiter(Class::Reader).try_acquire().unwrap();
        thread.arrive(Class::Reader, 1);
        thread.run_for(400);
        assert_eq!(thread.admitted.len(), 0);
        thread.run_for(600);
        assert_eq!(thread.admitted.len(), 1);
    }

    #[test]
    fn a_burst_starts_a_few_at_a_time_and_nobody_is_refused() {
        let mut thread = Thread::new(Config::default());
        thread.arrive(Class::Reader, 5_000);
        thread.run_for(1);
        assert_eq!(thread.admitted.len(), thread.config.starts_per_turn);
        thread.run_for(400);
        assert_eq!(thread.admitted.len(), 5_000);
    }

    #[test]
    fn a_writer_does_not_wait_behind_crowds_of_other_kinds_and_does_not_starve_them() {
        let mut thread = Thread::with_one_start_per_turn();
        let classes = [Class::Setup, Class::Reader, Class::Writer];
        classes.into_iter().for_each(|class| thread.arrive(class, 100));
        thread.run_for(10);
        let admitted = |class| thread.admitted.iter().filter(|(it, _)| *it == class).count();
        assert_eq!(classes.map(admitted), [10; 3]);
    }

    #[test]
    fn in_lasting_overload_those_who_get_in_have_waited_little() {
        let mut thread = Thread::with_one_start_per_turn();
        for _ in 0..3_000 {
            thread.arrive(Class::Writer, 4);
            thread.run_for(1);
        }
        assert_eq!(thread.admitted.len(), 3_000);
        assert!(thread.admitted.iter().all(|(_, waited)| *waited <= thread.config.patience / 2));
        assert!(thread.waiting.len() <= 4 * 1_002, "{} are still waiting", thread.waiting.len());
    }
}
