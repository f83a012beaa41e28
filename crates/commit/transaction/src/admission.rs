//! Lets new transactions in only as fast as earlier ones finish.
//!
//! Invariant: work in progress never waits here and is never refused. So however much is offered,
//! the queues behind this gate stay short, claims are held briefly, and attempts meet their
//! deadlines. The excess waits at the gate, where it costs nothing. A burst or a pause is simply
//! sat out, and only a queue that will not drain makes us refuse early.

pub(crate) mod window;

use crate::oneshot::Sender;
use crate::{Error, Result};
use protocol::Time;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

/// Passes are handed back unseen, so a queue is looked at this often.
const REVIEW_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Debug)]
pub struct Config {
    /// How many transactions may always be under way at once.
    pub passes: usize,
    /// So may as many as have lately been let in during this long. By Little's law, the gate is
    /// then in nobody's way while transactions take less than this on average.
    pub tolerable_latency: Duration,
    /// A transaction stops counting after about this long, so that idle sessions, long scans and
    /// reads of a lost range cannot shut the gate.
    pub pass_lifetime: Duration,
    /// How long a transaction may wait…
    pub patience: Duration,
    /// …and how long once the queue has not been empty for all of that time. Waiting is free, while a
    /// refusal costs more than a read and its client comes straight back, so this must not be short.
    pub patience_in_overload: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            passes: 256,
            tolerable_latency: Duration::from_millis(100),
            pass_lifetime: Duration::from_secs(1),
            patience: Duration::from_secs(1),
            patience_in_overload: Duration::from_millis(250),
        }
    }
}

/// Counts against the limit until it is dropped.
#[derive(Clone, Default)]
pub(crate) struct Pass(Rc<()>);

/// With how long it waited.
type Admitted = Result<(Pass, Duration)>;

#[derive(Default)]
pub(crate) struct Admission {
    /// What is handed out now, and what was handed out in the half lifetime before.
    recent: [Pass; 2],
    renew_at: Time,
    /// How many were handed out in this half lifetime, and in the one before.
    issued: [usize; 2],
    /// Bounded by the number of sessions, and in time by the patience.
    queue: VecDeque<(Option<Time>, Sender<Admitted>)>,
    queued_since: Option<Time>,
    waits: u64,
    refusals: u64,
}

impl Admission {
    /// `None` means that the caller must [`Self::wait`].
    pub fn enter(&mut self, config: &Config) -> Option<Pass> {
        if self.queue.is_empty() { self.issue(config) } else { None }
    }

    pub fn wait(&mut self, sender: Sender<Admitted>) {
        self.waits += 1;
        self.queue.push_back((None, sender));
    }

    fn under_way(&self) -> usize {
        self.recent.iter().map(|pass| Rc::strong_count(&pass.0) - 1).sum()
    }

    fn limit(&self, config: &Config) -> usize {
        let share = config.tolerable_latency.div_duration_f64(config.pass_lifetime / 2).min(0.5);
        config.passes.max((self.issued[0].max(self.issued[1]) as f64 * share) as usize)
    }

    fn issue(&mut self, config: &Config) -> Option<Pass> {
        let is_free = self.under_way() < self.limit(config);
        self.issued[0] += usize::from(is_free);
        is_free.then(|| self.recent[0].clone())
    }

    pub fn tick(&mut self, config: &Config, now: Time) -> Time {
        if now >= self.renew_at {
            self.recent[1] = std::mem::take(&mut self.recent[0]);
            self.issued = [0, self.issued[0]];
            self.renew_at = now + config.pass_lifetime / 2;
        }
        for (since, _) in self.queue.iter_mut().rev().take_while(|(since, _)| since.is_none()) {
            *since = Some(now);
        }
        let is_overloaded = now - *self.queued_since.get_or_insert(now) >= config.patience;
        let patience = if is_overloaded { config.patience_in_overload } else { config.patience };
        while let Some((since, _)) = self.queue.front() {
            let waited = now - since.unwrap_or(now);
            let answer = if waited > patience {
                Err(Error::Overloaded)
            } else if let Some(pass) = self.issue(config) {
                Ok((pass, waited))
            } else {
                return now + REVIEW_INTERVAL;
            };
            self.refusals += u64::from(answer.is_err());
            self.queue.pop_front().expect("looked at above").1.send(answer);
        }
        // A queue that was emptied by refusing it says nothing about the load.
        if 2 * self.under_way() < self.limit(config) || !is_overloaded {
            self.queued_since = None;
        }
        Time::NEVER
    }

    pub fn metrics(&self) -> [(&'static str, u64); 3] {
        [
            ("gateway_admission_waits_total", self.waits),
            ("gateway_admission_refusals_total", self.refusals),
            ("gateway_transactions_under_way", self.under_way() as u64),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::oneshot::{self, Receiver};
    use std::task::{Context, Poll, Waker};

    struct Gate {
        admission: Admission,
        config: Config,
        now: Time,
    }

    type Arrival = Receiver<Admitted>;

    impl Gate {
        fn with_one_pass() -> Gate {
            let config = Config { passes: 1, tolerable_latency: Duration::ZERO, ..Config::default() };
            Gate { admission: Admission::default(), config, now: Time::ZERO }
        }

        fn arrive(&mut self) -> Arrival {
            let (sender, receiver) = oneshot::channel();
            self.admission.wait(sender);
            receiver
        }

        fn run_for(&mut self, milliseconds: u64) {
            for _ in 0..milliseconds {
                self.now = self.now + Duration::from_millis(1);
                self.admission.tick(&self.config, self.now);
            }
        }
    }

    fn answer(arrival: &mut Arrival) -> Option<Admitted> {
        match std::pin::Pin::new(arrival).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(answer) => Some(answer),
            Poll::Pending => None,
        }
    }

    #[test]
    fn a_pause_is_sat_out_and_an_idle_session_does_not_shut_the_gate() {
        let mut gate = Gate::with_one_pass();
        let _idle = gate.admission.enter(&gate.config).unwrap();
        let mut next = gate.arrive();
        gate.run_for(400);
        assert!(answer(&mut next).is_none());
        gate.run_for(600);
        assert!(answer(&mut next).unwrap().is_ok());
    }

    #[test]
    fn the_gate_widens_for_many_quick_transactions() {
        let mut gate = Gate::with_one_pass();
        gate.config.tolerable_latency = Duration::from_millis(100);
        (0..1000).for_each(|_| drop(gate.admission.enter(&gate.config).unwrap()));
        gate.run_for(1);
        let slow: Vec<_> = std::iter::from_fn(|| gate.admission.enter(&gate.config)).collect();
        assert_eq!(slow.len(), 200);
    }

    #[test]
    fn a_standing_queue_is_refused_early_and_the_rest_wait_little() {
        overload(Duration::from_millis(50));
        overload(Config::default().patience_in_overload);
    }

    fn overload(patience: Duration) {
        let mut gate = Gate::with_one_pass();
        gate.config.patience_in_overload = patience;
        let (mut queue, mut admitted, mut refused) = (VecDeque::new(), Vec::new(), 0);
        for _ in 0..300 {
            queue.extend([gate.arrive(), gate.arrive(), gate.arrive(), gate.arrive()]);
            gate.run_for(10);
            while let Some(answer) = queue.front_mut().and_then(answer) {
                queue.pop_front();
                match answer {
                    Ok((_, waited)) => admitted.push(waited),
                    Err(_) => refused += 1,
                }
            }
        }
        // Of 1,200, only those that came within the last `patience` may still be waiting.
        assert!(
            admitted.len() >= 300
                && admitted.len() + refused >= 1200 - 4 * (patience.as_millis() as usize / 10 + 1)
        );
        assert!(admitted.len() < 310);
        assert!(admitted[110..].iter().all(|waited| *waited <= gate.config.patience_in_overload));
    }
}
