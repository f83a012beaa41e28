//! Admission control: new work starts only as fast as earlier work finishes.
//!
//! Invariant: a short transaction in progress never waits here and is never refused. So however much is offered, the queues
//! further on stay short, locks are held briefly, and attempts meet their deadlines. The excess waits in the
//! gateway, where it holds nothing and sends nothing.
//!
//! One kind of [`Limiter`] does this in two places. A transaction needs a permit of its thread before its first
//! snapshot, which counts while it runs or waits for the cluster, and not while it waits for its client or for a row. The thread has
//! fewer while storage is [congested](crate::read::lookups). And a transaction needs a permit of a checker before its first row lock, and keeps that until
//! the checker has read the request. So a crowd for one checker's rows holds up nobody else. While a checker is behind, a transaction
//! that locks nothing needs such a permit for its checks.
//!
//! Long work is the exception: it waits before each of its steps, in the [`background`].

pub(crate) mod background;
pub(crate) mod backlog;
pub(crate) mod first_waves;
pub(crate) mod limiter;
pub(crate) mod traffic;

use crate::Transaction;
use crate::admission::limiter::{Limiter, Permit};
use protocol::{Time, timing};
use std::time::Duration;

/// A query by itself costs the thread about half of what a writer's statement does, with its share of the commit.
const READS_PER_STATEMENT: usize = 2;

/// The settings of a gateway thread's admission control, which hold for each [`Class`] by itself.
#[derive(Clone, Debug)]
pub struct Config {
    /// How many transactions may always be under way at once.
    pub permits: usize,
    /// No more transactions start than keep one turn of the thread to about this many statements. A turn comes once
    /// every session that was ready has run, so this keeps the thread's run queue short. A transaction stands in that
    /// queue a dozen times while it holds its locks. Readers are allowed [`READS_PER_STATEMENT`] times as many.
    pub statements_per_turn: usize,
    /// A permit is overdue after this long. It still counts, but can no longer shut others out.
    pub permit_lifetime: Duration,
    /// How long a transaction may wait. Waiting is free, while a refusal costs more than a read and its client
    /// comes straight back, so this must not be short.
    pub timeout: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            permits: 256,
            statements_per_turn: 32,
            permit_lifetime: timing::STEP_TIMEOUT,
            timeout: timing::STEP_TIMEOUT,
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
    /// In the order of their values.
    const ALL: [Class; 3] = [Class::Setup, Class::Reader, Class::Writer];
}

/// A thread's limiters for new transactions.
pub(crate) struct Admission {
    limiters: [Limiter; Class::ALL.len()],
    refusals: u64,
}

impl Admission {
    pub fn new(config: &Config) -> Admission {
        let limiter = |class| {
            let multiple = if class == Class::Reader { READS_PER_STATEMENT } else { 1 };
            Limiter::new(config.permits, multiple * config.statements_per_turn, config.permit_lifetime)
        };
        Admission { limiters: Class::ALL.map(limiter), refusals: 0 }
    }

    pub fn limiter(&mut self, class: Class) -> &mut Limiter {
        &mut self.limiters[class as usize]
    }

    pub fn tick(&mut self, config: &Config, now: Time) -> Time {
        let mut next = Time::NEVER;
        for limiter in &mut self.limiters {
            self.refusals += limiter.turn_away(|waited| waited > config.timeout, now);
            next = next.min(limiter.tick(now));
        }
        next
    }

    pub fn metrics(&self) -> [(&'static str, u64); 3] {
        [
            ("gateway_admission_waits_total", self.limiters.iter().map(|it| it.waits).sum()),
            ("gateway_admission_refusals_total", self.refusals),
            ("gateway_admission_permits", self.limiters.iter().map(|it| it.in_use() as u64).sum()),
        ]
    }
}

impl Transaction {
    /// Takes nobody's place while it `waits` for something that most new transactions do not want.
    pub async fn aside<T>(&self, waits: impl Future<Output = T>) -> T {
        self.stand_aside();
        let outcome = waits.await;
        self.step_back_in();
        outcome
    }

    pub(crate) fn stand_aside(&self) {
        self.offer_permit(Limiter::set_aside);
    }

    pub(crate) fn step_back_in(&self) {
        self.offer_permit(Limiter::take_back);
    }

    /// A limiter leaves alone a permit that is not its own.
    fn offer_permit(&self, change: impl Fn(&mut Limiter, &mut Permit)) {
        if let Some(permit) = &mut self.state().permit {
            Class::ALL.into_iter().for_each(|class| self.database.limiter(class, |it| change(it, permit)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::oneshot::{self, Receiver};
    use futures_util::FutureExt;

    type Answer = Receiver<Option<(Permit, Duration)>>;

    /// Its turns are a millisecond apart.
    struct Thread {
        admission: Admission,
        config: Config,
        now: Time,
        waiting: Vec<(Class, Answer)>,
        /// The class of each that got in, which ended at once.
        admitted: Vec<Class>,
    }

    impl Thread {
        fn new(config: Config) -> Thread {
            let (now, waiting, admitted) = Default::default();
            Thread { admission: Admission::new(&config), config, now, waiting, admitted }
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
                    self.admitted.extend(answer.map(|_| *class));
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
        thread.arrive(Class::Writer, 5_000);
        thread.run_for(1);
        assert_eq!(thread.admitted.len(), thread.config.statements_per_turn);
        thread.run_for(400);
        assert_eq!(thread.admitted.len(), 5_000);
    }

    #[test]
    fn a_writer_does_not_wait_behind_crowds_of_other_kinds_and_does_not_starve_them() {
        let mut thread = Thread::new(Config { statements_per_turn: 1, ..Config::default() });
        Class::ALL.into_iter().for_each(|class| thread.arrive(class, 100));
        thread.run_for(10);
        let admitted = |class| thread.admitted.iter().filter(|it| **it == class).count();
        assert_eq!(Class::ALL.map(admitted), [10, 20, 10]);
    }

    #[test]
    fn transactions_under_way_leave_less_room_for_new_ones_but_always_some() {
        for (statements, starts) in [(0, 8), (5, 3), (100, 1)] {
            let mut thread = Thread::new(Config { statements_per_turn: 8, ..Config::default() });
            thread.arrive(Class::Writer, 100);
            (0..statements).for_each(|_| thread.admission.limiter(Class::Writer).note_step());
            thread.run_for(1);
            assert_eq!(thread.admitted.len(), starts);
        }
    }

    #[test]
    fn in_lasting_overload_the_queue_is_bounded_and_the_thread_is_never_idle() {
        let mut thread = Thread::new(Config { statements_per_turn: 1, ..Config::default() });
        for _ in 0..3_000 {
            thread.arrive(Class::Writer, 4);
            thread.run_for(1);
        }
        assert_eq!(thread.admitted.len(), 3_000);
        assert!(thread.waiting.len() <= 4 * 1_002, "{} are still waiting", thread.waiting.len());
    }
}
