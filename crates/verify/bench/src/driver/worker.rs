//! One thread of the load generator.
//!
//! Invariant: every arrival gets exactly one outcome, unless the run is stopped, and then the record says from
//! when. Reads and writes queue in separate lanes, so that a stall of one is not blamed on the other.

use std::cell::RefCell;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use client::{Statement, Url};
use conveyor::Conveyor;
use futures_util::future::LocalBoxFuture;
use futures_util::{FutureExt, StreamExt, TryStreamExt};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;

use super::pool::Pool;
use super::{Run, Task};
use crate::arrivals::Arrivals;
use crate::breakdown::Laps;
use crate::plan::Scenario;
use crate::record::Outcome;
use crate::session::Session;
use crate::shop::{self, Answer, Failure, Request};
use crate::traffic::Traffic;

/// A trial ends once fans wait this long for a connection.
const TRIAL_BACKLOG_MAX: Duration = Duration::from_secs(3);
/// A login with a password takes milliseconds of processor time, so thousands at once would time out on a starved machine.
const LOGINS_AT_ONCE: usize = 256;
const BACKOFF_MS_MAX: u64 = 64;
/// A database that is wrong in many ways is reported for the first few.
const PROBLEMS_MAX: usize = 8;

struct Worker<'a> {
    run: &'a Run,
    thread: usize,
    start: Instant,
    timeout: Duration,
    traffic: RefCell<Traffic<'a>>,
    /// For each commit: the order, and whether this was its refund.
    acknowledged: &'a RefCell<Vec<(i64, bool)>>,
}

/// Opens the connections with these `numbers`, and says when it is ready for each task.
pub(super) async fn work(
    thread: usize,
    urls: &[Url],
    numbers: Range<usize>,
    (scenario, opens_orders): (Scenario, bool),
    mut tasks: mpsc::Receiver<Arc<Run>>,
    ready: &mpsc::Sender<Result<()>>,
) -> Result<()> {
    let mix = scenario.mix();
    let mut statements: Vec<Statement> = shop::BUYING.into_iter().chain(shop::BROWSING).collect();
    statements.extend(shop::REFUNDING.iter().filter(|_| mix.refunds > 0.0));
    statements.extend(opens_orders.then_some(shop::OPEN_ORDER));
    let opening = futures_util::stream::iter(numbers).map(|number| Session::open(urls, number, &statements));
    let mut opened = Ok(Vec::new());
    all([async { opened = opening.buffered(LOGINS_AT_ONCE).try_collect().await }.boxed_local()]).await?;
    let mut sessions = opened?;
    let acknowledged = &RefCell::default();
    while ready.send(Ok(())).await.is_ok()
        && let Some(run) = &tasks.recv().await
    {
        let share = (run.client.company.part.index as usize * 4096 + thread) as u64;
        let mut random = SmallRng::seed_from_u64(run.seed ^ share.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let mut traffic = Traffic::new(&run.catalogue, mix, SmallRng::from_rng(&mut random));
        traffic.opens_orders = opens_orders;
        let traffic = RefCell::new(traffic);
        let timeout = Duration::from_secs(run.client.timeout.into());
        let worker = Worker { run, thread, start: run.start, timeout, traffic, acknowledged };
        tokio::time::sleep_until(run.start.into()).await;
        match run.task {
            Task::Sell if run.plan.is_open_loop() => worker.open_loop(&mut sessions, &mut random).await?,
            Task::Sell => {
                all(sessions.iter_mut().map(|session| worker.closed_loop(session).boxed_local())).await?
            }
            Task::Confirm => {
                all(sessions.iter_mut().map(|session| worker.confirm(session).boxed_local())).await?
            }
        }
    }
    Ok(())
}

async fn all<'a>(tasks: impl IntoIterator<Item = LocalBoxFuture<'a, ()>>) -> Result<()> {
    // The answers to one statement have much the same length.
    let mut conveyor = Conveyor::new(|answer| answer.len() as u32)?;
    tasks.into_iter().for_each(|task| conveyor.push(task));
    // Without a budget: one task holds all the connections, and would be made to yield every 128 operations.
    Ok(tokio::task::unconstrained(std::future::poll_fn(|owner| conveyor.poll(owner))).await?)
}

impl Worker<'_> {
    async fn open_loop(&self, sessions: &mut [Session<'_>], random: &mut SmallRng) -> Result<()> {
        let (mix, threads) = (self.run.plan.scenario.mix(), self.run.records.len() as u64);
        let mut lanes = Vec::new();
        for (reads, weight) in [(false, mix.checkouts + mix.refunds), (true, mix.reads)] {
            if let Some(part) = self.run.client.part_for(reads).filter(|_| weight > 0.0) {
                let drawn = self.run.steering.as_ref().map_or(1.0, |steering| steering.most_shares(reads));
                let share =
                    (u64::from(part.index) * threads + self.thread as u64, u64::from(part.count) * threads);
                lanes.push((
                    reads,
                    Arrivals::new(&self.run.plan, weight * drawn, share, SmallRng::from_rng(random)),
                ));
            }
        }
        let sessions = sessions.chunks_mut(sessions.len().div_ceil(lanes.len()));
        let pools = Vec::from_iter(lanes.iter().map(|_| Pool::new(self.run.client.pool)));
        let mut tasks = Vec::new();
        for (((reads, arrivals), sessions), pool) in lanes.into_iter().zip(sessions).zip(&pools) {
            tasks.extend(sessions.iter_mut().map(|session| self.serve(reads, pool, session).boxed_local()));
            tasks.push(self.dispatch(reads, arrivals, pool).boxed_local());
        }
        all(tasks).await
    }

    /// Gives each fan of a lane to a connection, once he has arrived and one is idle.
    async fn dispatch(&self, reads: bool, arrivals: Arrivals, pool: &Pool) {
        let is_trial = self.run.plan.is_trial && TRIAL_BACKLOG_MAX <= self.timeout;
        let longest_wait = if is_trial { TRIAL_BACKLOG_MAX } else { self.timeout };
        'fans: for arrival in arrivals {
            if self.start.elapsed() < arrival {
                tokio::time::sleep_until((self.start + arrival).into()).await;
            }
            if !self.is_ours(reads, arrival) {
                continue;
            }
            loop {
                let has_given_up = self.start.elapsed() >= arrival + longest_wait;
                if self.run.is_stopped() || (has_given_up && is_trial) {
                    self.stop(arrival);
                    break 'fans;
                } else if has_given_up {
                    break self.turn_away(reads, arrival);
                } else if pool.hand_over(arrival) {
                    break;
                }
                let deadline = self.start + arrival + longest_wait;
                let _ = tokio::time::timeout_at(deadline.into(), pool.until_one_returns()).await;
            }
        }
        pool.close();
    }

    async fn serve(&self, reads: bool, pool: &Pool, session: &mut Session<'_>) {
        while pool.is_open() {
            if !session.tidy().await {
                continue;
            }
            let Some(arrival) = pool.next_fan().await else { return };
            match self.run.plan.scenario {
                Scenario::Rush => Box::pin(self.fan(session, arrival)).await,
                _ if reads => self.read(session, arrival).await,
                _ => self.write(session, arrival).await,
            }
        }
    }

    /// Whether a fan who has arrived is this part's to serve, and not steered to another.
    fn is_ours(&self, reads: bool, arrival: Duration) -> bool {
        let chance = self.run.steering.as_ref().map(|steering| steering.chance(reads, self.start + arrival));
        chance.is_none_or(|chance| self.traffic.borrow_mut().random.random_bool(chance))
    }

    async fn closed_loop(&self, session: &mut Session<'_>) {
        while self.start.elapsed() < self.duration() && !self.run.is_stopped() {
            if !session.tidy().await {
                continue;
            }
            let now = self.start.elapsed();
            if self.run.plan.scenario == Scenario::BestAvailable {
                let request = self.traffic.borrow_mut().best_available();
                let answer = self.perform(session, request, Outcome::FailedWrite, now).await;
                if answer == Some(Answer::Refused) {
                    return;
                }
            } else if self.traffic.borrow_mut().reads_next() {
                self.read(session, now).await;
            } else {
                self.write(session, now).await;
            }
        }
    }

    async fn read(&self, session: &mut Session<'_>, arrival: Duration) {
        let request = self.traffic.borrow_mut().read();
        self.perform(session, request, Outcome::FailedRead, arrival).await;
    }

    async fn write(&self, session: &mut Session<'_>, arrival: Duration) {
        let Some(request) = self.traffic.borrow_mut().write() else {
            self.complain("the stock is exhausted: load afresh, with more events".into());
            return self.stop(arrival);
        };
        self.perform(session, request, Outcome::FailedWrite, arrival).await;
    }

    async fn perform(
        &self,
        session: &mut Session<'_>,
        request: Request,
        failure: Outcome,
        arrival: Duration,
    ) -> Option<Answer> {
        let mut laps = Laps::since(self.start + arrival);
        let answer = self.ask(session, request, &mut laps).await;
        self.conclude(session, answer, failure, arrival, &laps);
        answer
    }

    /// Any wait for a connection is charged both to the fan's first read and to the checkout.
    async fn fan(&self, session: &mut Session<'_>, arrival: Duration) {
        let (reads, tries) = self.traffic.borrow_mut().fan();
        let (queued, mut since) = (self.start.elapsed().saturating_sub(arrival), arrival);
        for request in reads {
            let mut laps = Laps::since(self.start + since);
            let answer = self.ask(session, request, &mut laps).await;
            since = self.conclude(session, answer, Outcome::FailedRead, since, &laps);
            if answer != Some(Answer::Seen) {
                return;
            }
        }
        let since = since.saturating_sub(queued);
        let (mut answer, mut laps) = (Some(Answer::Refused), Laps::since(self.start + since));
        for request in tries {
            if answer == Some(Answer::Refused) {
                answer = self.ask(session, request, &mut laps).await;
            }
        }
        self.conclude(session, answer, Outcome::FailedWrite, since, &laps);
    }

    /// `None` if the request timed out, ended in doubt, or failed for good.
    async fn ask(&self, session: &mut Session<'_>, request: Request, laps: &mut Laps) -> Option<Answer> {
        let (mut alarm, deadline) = (std::mem::take(&mut session.alarm), laps.last + self.timeout);
        let answer = alarm.within(deadline, pin!(self.insist(session, request, laps))).await;
        session.alarm = alarm;
        answer.unwrap_or_else(|| {
            session.hang_up();
            self.count_error("timeout");
            None
        })
    }

    async fn insist(&self, session: &mut Session<'_>, request: Request, laps: &mut Laps) -> Option<Answer> {
        // The first retry is immediate. Later ones wait a random time, with a limit that doubles.
        let mut backoff_ms = 0;
        loop {
            let (error, in_doubt) =
                match async { request.send(session.connection().await?, laps).await }.await {
                    Ok(answer) => return Some(answer),
                    Err(Failure::Aborted(error)) => (error, false),
                    Err(Failure::InDoubt(error)) => (error, true),
                    Err(Failure::Wrong(problem)) => {
                        self.complain(problem);
                        session.hang_up();
                        return None;
                    }
                };
            self.count_error(error.code());
            Box::pin(session.recover(&error)).await;
            if in_doubt {
                return None;
            }
            if !error.is_retryable() && !error.is_disconnection() {
                self.complain(format!("unexpected error {error}"));
                return None;
            }
            self.run.record(self.thread).second(self.start.elapsed()).retries += 1;
            if backoff_ms > 0 {
                let pause = self.traffic.borrow_mut().random.random_range(0..=backoff_ms);
                tokio::time::sleep(Duration::from_millis(pause)).await;
            }
            backoff_ms = (2 * backoff_ms).clamp(1, BACKOFF_MS_MAX);
            laps.start_again();
        }
    }

    /// Records the answer, and returns the time at which it came.
    fn conclude(
        &self,
        session: &Session,
        answer: Option<Answer>,
        failure: Outcome,
        since: Duration,
        laps: &Laps,
    ) -> Duration {
        let now = self.start.elapsed();
        let mut latency = now.saturating_sub(since);
        let acknowledge = |order, outcome| {
            self.acknowledged.borrow_mut().push((order, outcome == Outcome::Refund));
            outcome
        };
        let outcome = match answer {
            Some(Answer::Seen | Answer::SoldOut) => Outcome::Read,
            Some(Answer::Refused) => Outcome::Refusal,
            Some(Answer::Bought { order }) => acknowledge(order, Outcome::Checkout),
            Some(Answer::Refunded { order }) => acknowledge(order, Outcome::Refund),
            None => {
                latency = latency.max(self.timeout);
                failure
            }
        };
        let mut record = self.run.record(self.thread);
        record.note(outcome, session.gateway, since..now, latency);
        record.note_laps(outcome, since, laps);
        now
    }

    /// For a fan who gave up before any connection was free.
    fn turn_away(&self, read: bool, arrival: Duration) {
        let outcome = if read { Outcome::FailedRead } else { Outcome::FailedWrite };
        self.run.record(self.thread).note(outcome, 0, arrival..arrival + self.timeout, self.timeout);
        self.count_error("timeout");
    }

    /// Looks up acknowledged orders until none is left. A refunded one must say so.
    async fn confirm(&self, session: &mut Session<'_>) {
        let next = || self.acknowledged.borrow_mut().pop();
        while let Some((order, refunded)) = next() {
            let look_up = async |connection: &mut client::Connection| {
                let mut found = false;
                let check = |row: client::Row| found = !refunded || row.text(0) == Some("refunded");
                connection.execute(shop::ORDER_STATUS, &[order], check).await?;
                Ok(found)
            };
            match session.persist(look_up).await {
                Ok(true) => self.run.record(self.thread).confirmed += 1,
                Ok(false) => {
                    self.run.record(self.thread).lost += 1;
                    let what = if refunded { "refund of order" } else { "order" };
                    self.complain(format!("the acknowledged {what} {order} is not in the database"));
                }
                Err(error) => {
                    return self.complain(format!("acknowledged orders could not be checked: {error}"));
                }
            }
        }
    }

    fn stop(&self, first_unserved: Duration) {
        self.run.stop();
        let at = first_unserved.as_millis() as u64;
        let mut record = self.run.record(self.thread);
        record.stopped_at_ms = Some(record.stopped_at_ms.map_or(at, |earlier| earlier.min(at)));
    }

    fn count_error(&self, code: &str) {
        *self.run.record(self.thread).errors.entry(code.to_owned()).or_default() += 1;
    }

    fn complain(&self, problem: String) {
        let mut record = self.run.record(self.thread);
        if record.problems.len() < PROBLEMS_MAX {
            record.problems.insert(problem);
        }
    }

    fn duration(&self) -> Duration {
        Duration::from_secs(self.run.plan.seconds().into())
    }
}
