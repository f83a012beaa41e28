//! Lets long work use only what short transactions leave.
//!
//! Scans, loads, builds, restores, backups and readers of the row log go in *steps*. Each step is charged about the processor
//! time that it costs the whole cluster, and waits at its thread's [`Limiter`] until the earlier ones are paid for. So it is
//! held back before it reaches a store or a journal, and many sessions together get no more than one would.
//!
//! While a thread has such work, it asks some gateways how their [clients](super::traffic) are. With none, nothing waits.
//! Otherwise the thread's *share* grows while they are answered promptly, and shrinks faster when they are late.
//! Beside only a few it grows as fast as it shrinks, until it holds nothing back.
//!
//! Invariant: the share never falls below [`LEAST_SHARE`], and no step waits while somebody waits for its session.

use crate::admission::first_waves::{FirstWaves, Part};
use crate::admission::limiter::{Limiter, PERIOD, Permit};
use crate::admission::traffic::{Answers, Traffic};
use crate::{Config, Database};
use flow::TokenBucket;
use futures_util::future::{Either, select};
use protocol::message::read::{Answer, Scan};
use protocol::message::traffic::{Clients, Traffic as Message};
use protocol::{ClusterVersion, Context, NodeId, Role, Time, Topology, timing};
use rand::seq::IteratorRandom;
use std::pin::pin;
use std::time::Duration;

/// Shares are in microseconds of work for each second.
const LEAST_SHARE: u64 = 50_000;
const FIRST_SHARE: u64 = 100_000;
const MOST_SHARE: u64 = 2_000_000;
const MOST_SHARE_BESIDE_FEW: u64 = 16_000_000;
/// What a period does to the share, in percent.
const GROWTH: u64 = 105;
const GROWTH_BESIDE_FEW: u64 = 200;
const SHRINKAGE: u64 = 50;
/// So many gateways stand in for all. Those that have clients are asked again, and the others replaced at random.
const GATEWAYS_ASKED: usize = 4;
/// Gateways are asked for this long after a step, and an answer is believed for as long.
const MEMORY: Duration = timing::LINGER;
/// No step holds up the following ones for longer.
const LONGEST_DEBT: Duration = timing::MAX_DELAY;
/// So that slices take two thirds of a thread at most.
const OWN_THREAD_WEIGHT: u32 = 3;
/// So many steps may always be under way.
const PERMITS: usize = 16;

/// About how much processor time a step takes, on all machines together. It need only be right to within a factor of two or three.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    time: Duration,
    rows: usize,
}

impl Cost {
    /// Of work on this thread.
    pub fn of_time(time: Duration) -> Cost {
        Cost { time, rows: 0 }
    }

    /// Of one exchange, in which storage has looked at `rows`, and has sent `bytes`.
    pub fn of_reading(rows: usize, bytes: usize) -> Cost {
        Cost { time: Duration::from_nanos(100_000 + 500 * rows as u64 + 4 * bytes as u64), rows }
    }

    /// Of one commit, or of one file that the stores take in.
    pub fn of_writing(rows: usize, bytes: usize) -> Cost {
        Cost { time: Duration::from_nanos(500_000 + 3_000 * rows as u64 + 15 * bytes as u64), rows }
    }

    pub(crate) fn time(self) -> Duration {
        self.time
    }

    pub(crate) fn rows(self) -> usize {
        self.rows
    }

    /// Counts it towards making the running statement a long one.
    pub(crate) fn count_for_statement(self) {
        governor::count_work_elsewhere(self.time, self.rows);
    }

    pub(crate) fn of_answers<'a>(answers: impl Iterator<Item = &'a Answer>) -> Cost {
        /// A search costs as much as so many further rows of a scan.
        const ROWS_PER_SEARCH: usize = 8;
        let (mut scanned, mut searches, mut bytes) = (0, 0, 0);
        for answer in answers {
            match answer {
                Answer::Page(page) => {
                    scanned += page.examined.max(page.rows.len());
                    bytes += page.rows.iter().map(|(_, row)| row.len()).sum::<usize>();
                }
                Answer::Row(row) => {
                    searches += 1;
                    bytes += row.as_ref().map_or(0, |row| row.len());
                }
                _ => scanned += 1,
            }
        }
        Cost { rows: scanned + searches, ..Cost::of_reading(scanned + ROWS_PER_SEARCH * searches, bytes) }
    }
}

/// One thread's part in this: what its own clients wait, and the pace of its own background work.
pub(crate) struct Background {
    traffic: Traffic,
    /// Those that `traffic` has yet to be told, and when it last was.
    answers: (Answers, Time),
    limiter: Limiter,
    bucket: TokenBucket,
    share: u64,
    /// The bucket has run dry in this period. A share that is not used up must not grow.
    is_share_used: bool,
    /// Whether some gateway has said that its clients are more than a few. `None` until any has spoken of clients.
    is_beside_crowd: Option<bool>,
    is_wanted_until: Time,
    next_review: Time,
    /// What gateways have said in this period.
    heard: Vec<(NodeId, Clients)>,
    has_clients_until: Time,
    /// The first questions are under way until then, and clients are taken to be there.
    is_unsure_until: Time,
    unanswered: usize,
    charged_micros: u64,
    pub first_waves: FirstWaves,
}

impl Background {
    pub fn new(config: &Config) -> Background {
        Background {
            traffic: config.traffic.clone(),
            answers: Default::default(),
            limiter: Limiter::new(PERMITS, 1, config.admission.permit_lifetime).lapsing(),
            bucket: TokenBucket::new(FIRST_SHARE),
            share: FIRST_SHARE,
            is_share_used: false,
            is_beside_crowd: None,
            is_wanted_until: Time::ZERO,
            next_review: Time::ZERO,
            heard: Vec::new(),
            has_clients_until: Time::ZERO,
            is_unsure_until: Time::ZERO,
            unanswered: 0,
            charged_micros: 0,
            first_waves: FirstWaves::default(),
        }
    }

    /// Also notes that somebody wants to know, and so keeps the answer current.
    fn has_clients(&mut self, topology: &Topology, now: Time) -> bool {
        if now >= std::mem::replace(&mut self.is_wanted_until, now + MEMORY) {
            self.next_review = now;
            if self.is_beside_crowd.take_if(|it| !*it).is_some() {
                self.share = FIRST_SHARE;
            }
            let has_own = self.traffic.clients(false, now) != Clients::Absent;
            self.has_clients_until = if has_own { now + PERIOD } else { Time::ZERO };
            if gateways(topology).next().is_some() {
                self.is_unsure_until = now + PERIOD;
            }
        }
        self.is_pacing(now)
    }

    fn is_pacing(&self, now: Time) -> bool {
        now < self.has_clients_until.max(self.is_unsure_until)
    }

    fn charge(&mut self, Cost { time, .. }: Cost, now: Time) {
        if self.is_pacing(now) {
            let room = now + LONGEST_DEBT - self.bucket.ready_at().clamp(now, now + LONGEST_DEBT);
            let micros = time.as_micros() as u64;
            self.bucket.spend(micros.min((room.as_secs_f64() * self.share as f64) as u64), now);
            self.is_share_used |= self.bucket.ready_at() > now;
            self.charged_micros += micros;
        }
    }

    pub fn receive(&mut self, from: NodeId, message: Message, now: Time) {
        let Message::Tell(clients) = message else { return };
        self.unanswered = self.unanswered.saturating_sub(1);
        if self.unanswered == 0 {
            self.is_unsure_until = Time::ZERO;
        }
        if clients != Clients::Absent && self.heard.iter().all(|(gateway, _)| *gateway != from) {
            self.heard.push((from, clients));
            self.has_clients_until = now + MEMORY;
        }
    }

    pub fn tick(&mut self, topology: &Topology, context: &mut Context) -> Time {
        let now = context.now;
        if !self.answers.0.is_empty() && now - self.answers.1 >= timing::JITTER {
            self.traffic.add(std::mem::replace(&mut self.answers, (Answers::default(), now)).0, now);
        }
        if self.limiter.has_waiters() {
            self.is_wanted_until = now + MEMORY;
        } else if now >= self.is_wanted_until {
            return Time::NEVER;
        }
        if now >= self.next_review {
            self.review(topology, context);
        }
        if !self.is_pacing(now) {
            self.limiter.turn_away(|_| true, now);
            self.bucket = TokenBucket::new(self.share);
        } else if now < self.bucket.ready_at() {
            let is_awaited = self.limiter.has_waiters();
            return if is_awaited { self.next_review.min(self.bucket.ready_at()) } else { self.next_review };
        }
        self.limiter.tick(now).min(self.next_review)
    }

    /// Sets the share by what has been heard, and asks again.
    fn review(&mut self, topology: &Topology, context: &mut Context) {
        let (now, heard) = (context.now, std::mem::take(&mut self.heard));
        let takes_more = self.share > 2 * LEAST_SHARE;
        let own = Some(self.traffic.clients(takes_more, now)).filter(|it| *it != Clients::Absent);
        let verdicts = || heard.iter().map(|(_, clients)| *clients).chain(own);
        let is_late = |it: &Clients| matches!(it, Clients::Late | Clients::Few { are_late: true });
        let (all, late) = (verdicts().count(), verdicts().filter(is_late).count());
        if all > 0 {
            self.has_clients_until = now + MEMORY;
            let is_crowd = verdicts().any(|it| !matches!(it, Clients::Few { .. }));
            // What a few clients have left says nothing of what a crowd will, nor the other way round.
            if self.is_beside_crowd.replace(is_crowd) != Some(is_crowd) {
                self.share = if is_crowd { FIRST_SHARE } else { MOST_SHARE };
            }
        } else if self.unanswered == 0 {
            self.has_clients_until = Time::ZERO;
        }
        if !self.is_pacing(now) {
            (self.share, self.is_beside_crowd) = (FIRST_SHARE, None);
        }
        let (growth, most) = match self.is_beside_crowd {
            Some(false) => (GROWTH_BESIDE_FEW, MOST_SHARE_BESIDE_FEW),
            Some(true) | None => (GROWTH, MOST_SHARE),
        };
        let percent = match std::mem::take(&mut self.is_share_used) {
            _ if late > 0 && 3 * late >= all => SHRINKAGE,
            true if all > 0 => growth,
            _ => 100,
        };
        self.share = (self.share * percent / 100).clamp(LEAST_SHARE, most);
        self.bucket.set_rate(self.share, now);

        let kept = Vec::from_iter(heard.iter().map(|(gateway, _)| *gateway).take(GATEWAYS_ASKED - 1));
        let others = gateways(topology).filter(|gateway| !kept.contains(gateway));
        let others = others.choose_multiple(&mut context.random, GATEWAYS_ASKED - kept.len());
        self.unanswered = kept.len() + others.len();
        kept.into_iter().chain(others).for_each(|it| context.send(it, Message::Ask { takes_more }));
        self.next_review = now + PERIOD + topology.distance.min(timing::STEP_TIMEOUT / 2);
    }

    pub fn metrics(&self) -> [(&'static str, u64); 2] {
        [
            ("gateway_background_waits_total", self.limiter.waits),
            ("gateway_background_microseconds_total", self.charged_micros),
        ]
    }
}

/// Those that can be asked.
fn gateways(topology: &Topology) -> impl Iterator<Item = NodeId> {
    topology.nodes_in(Role::Gateway).filter(|_| topology.cluster_version >= ClusterVersion::V10)
}

impl Database {
    /// Notes that a client's short statement has been answered after `time`.
    #[inline]
    pub fn count_answer(&self, time: Duration) {
        self.background(|background, _, _| background.answers.0.add(time));
    }

    /// Whether the cluster has clients, so that long work should go in small steps. A store applies each commit whole,
    /// and no later read passes it.
    pub fn is_beside_clients(&self) -> bool {
        self.background(Background::has_clients)
    }

    /// See [`FirstWaves::begin`]. It asks no other gateway, since the statement may well be short.
    pub(crate) fn begin_part_of_wave(&self, scans: &[Scan]) -> Part {
        let may_wait = !governor::is_urgent();
        self.background(|it, _, now| {
            let has_clients = it.is_pacing(now) || it.traffic.clients(false, now) != Clients::Absent;
            it.first_waves.begin(scans, may_wait && has_clients)
        })
    }

    /// Charges for background work, before it is done or after.
    pub fn charge_step(&self, cost: Cost) {
        self.background(|background, _, now| background.charge(cost, now));
    }

    /// Waits until a step of background work may begin. Keep the permit until it has ended, and [charge](Self::charge_step) for it.
    pub async fn await_step(&self) -> Permit {
        self.await_step_until(Time::NEVER).await
    }

    /// The same, for a statement's reading. That waits only in proportion to what the statement has done.
    pub(crate) async fn await_step_of_read(&self) -> Permit {
        let (began, longest) = (self.now(), governor::rest_left().min(timing::CLIENT_ABSENCE));
        let permit = self.await_step_until(began + longest).await;
        governor::count_rest(self.now() - began);
        permit
    }

    /// The same, for work that must go on at a `deadline` whatever it costs.
    pub(crate) async fn await_step_until(&self, deadline: Time) -> Permit {
        let is_urgent = || self.now() >= deadline || governor::is_urgent();
        if !self.is_beside_clients() || is_urgent() {
            return Permit::default();
        }
        let at_once = |it: &mut Background, _: &Topology, now| {
            (now >= it.bucket.ready_at()).then(|| it.limiter.try_acquire()).flatten()
        };
        if let Some(permit) = self.background(at_once) {
            return permit;
        }
        let mut turn = pin!(self.queue_for_step());
        while !is_urgent() {
            let look_again = pin!(self.sleep(timing::RETRY_INTERVAL.min(deadline - self.now())));
            if let Either::Left((permit, _)) = select(&mut turn, look_again).await {
                return permit;
            }
        }
        Permit::default()
    }

    /// Charges for a `slice` of the thread, and waits for the next. No wait is so long that a lock or a time limit would notice.
    pub fn await_slice(&self, slice: Duration, longest: Duration) -> impl Future<Output = ()> + use<> {
        // Its own clients have no other thread to turn to, so this one's time counts for more.
        self.charge_step(Cost::of_time(slice * OWN_THREAD_WEIGHT));
        let (turn, longest) = (self.queue_for_step(), self.sleep(longest.min(timing::STALL)));
        async move { _ = select(pin!(turn), pin!(longest)).await }
    }

    fn queue_for_step(&self) -> impl Future<Output = Permit> + use<> {
        let turn = self.ask_background(|background, waiter| background.limiter.wait(waiter));
        async move { turn.await.map(|(permit, _)| permit).unwrap_or_default() }
    }
}
