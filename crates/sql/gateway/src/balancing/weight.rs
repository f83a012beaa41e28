//! A gateway's two weights, for clients that read and for clients that write. Each falls for these reasons:
//!
//! - **Starvation.** Its [probes](super::probe) are delayed far more than other gateways'. That may take all the weight.
//!   Writers leave sooner, because others wait for their locks.
//! - **Load.** Its [own requests](super::load) wait longer than other gateways'. Weight then ebbs until they no longer do.
//! - **[Fullness](super::fullness).** It has no room left, and others have. That takes weight from readers only.
//! - **[Gathering](super::gathering).** The gateways choose their pools, and calmer ones have room for its clients.
//!
//! Invariant: a gateway that is no slower than the median of those it hears loses no weight for starvation or load. So where
//! all are starved alike nobody moves, and about half of the gateways always keep their clients.
//!
//! Invariant: the gateways that one hears give up a quarter of their weight at most, or one gateway's if that is more.
//! So nobody gets much over a third more than an equal share, and steering does not topple the calm ones. From readers they
//! withhold even less if the others have no room for that. Only gathering and what a full gateway sheds come on top.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::message::admin::Admin;
use protocol::{Context, NodeId, Report, Role, Time, Topology, timing};

use super::fullness::{self, Fullness};
use super::gathering::{self, Member};
use super::load::RecentWaits;
use super::pools::{Candidate, Machine, Membership};
use super::probe::Prober;

const DELAY_METRIC: &str = "gateway_probe_delay_microseconds";
const FULLNESS_METRIC: &str = "gateway_fullness_percent";
const WEIGHT_METRIC: &str = "gateway_weight_percent";
const POOL_METRIC: &str = "gateway_writers_pool_percent";
const SCORE_METRIC: &str = "gateway_pool_score_microseconds";
/// Gateways compare themselves within teams. Unless there are fewer in all, each has this many or more, and under twice as many.
/// In smaller teams the calm machines fall unevenly, and more gateways serve both pools.
const TEAM: usize = 18;
/// With fewer gateways that serve writers, their median could be that of a starved one.
const LEAST_FELLOW_WRITERS: usize = 3;
const REVIEW_EVERY: Duration = Duration::from_millis(500);
/// A peer's answer counts for this long.
const MEMORY: Duration = timing::LEASE;
/// A gateway probes and asks its peers only for this long after a balancer has wanted its weight.
const ATTENTION_SPAN: Duration = Duration::from_secs(60);
/// This much delay is always tolerated, and so is a wait that is this much over the median.
const HARMLESS_DELAY: Duration = Duration::from_millis(1);
/// After starvation, weight returns over as long as that lasted. A relapse counts this many times, since it suggests that
/// the gateway's own clients starve it.
const RISE_PER_RELAPSE: u32 = 4;
const MAX_RISE_TIME: Duration = Duration::from_secs(20);
/// Waits of this multiple of the median neither take weight nor give it back.
const TOLERATED_WAIT: f64 = 1.1;
/// The weight that is lost in a second, for each unit by which waits exceed that. Clients follow a weight about a second
/// later, so much more than this would overshoot.
const LOAD_GAIN: f64 = 0.15;
/// One odd sample, as when a sale begins, moves the weight no faster than this excess would.
const MAX_EXCESS: f64 = 0.5;
/// Its clients may simply ask for more, or be further from the data, so load alone never takes more than this.
const MAX_LOAD_PENALTY: f64 = 0.5;
const MAX_WITHHELD: f64 = 0.25;
/// What a gateway has withheld for gathering returns by this much in a review.
const RETURNING_STEP: f64 = 0.25;
/// What a calm machine has. It stands in where another process than the gateway measures.
const CALM: Duration = Report::STARVED.checked_div(4).unwrap();
/// Gateways whose delays are within this multiple of each other share what may be withheld.
const CLEARLY_WORSE: f64 = 1.4;

/// Whom a weight is for.
#[derive(Clone, Copy)]
pub enum Clients {
    /// Also those of a pool that both reads and writes.
    Readers,
    Writers,
}

impl Clients {
    pub const BOTH: [Clients; 2] = [Clients::Readers, Clients::Writers];

    /// A probe's delay of this multiple of the median is tolerated. At one and a half times that, the weight is nil.
    fn tolerated_delay(self) -> f64 {
        [2.0, 1.6][self as usize]
    }

    fn metric(self, name: &str) -> String {
        format!("gateway_{name}{{clients=\"{}\"}}", ["readers", "writers"][self as usize])
    }
}

/// What a gateway tells its peers. Pairs are indexed by [`Clients`].
#[derive(Clone, Copy, Default)]
struct Figures {
    delay: Option<Duration>,
    waits: [Option<Duration>; 2],
    /// The part of the full weight that it would withhold if no other gateway withheld any, from 0 to 1.
    penalties: [f64; 2],
    /// See [`Membership::score`].
    score: Option<Duration>,
    /// See [`Fullness::sample`].
    fullness: f64,
    /// The part of the full weight for readers that it does withhold.
    withheld: f64,
    lateness: Duration,
    /// See [`Membership::for_writers`].
    for_writers: Option<f64>,
}

impl Figures {
    fn as_candidate(&self, id: NodeId) -> Option<Candidate> {
        Some(Candidate { id, score: self.score?, capacity: 1.0 - self.withheld })
    }

    /// The writers' pool shrinks with the readers', so what is withheld from readers concerns the whole team.
    fn as_member(&self, id: NodeId, clients: Clients) -> Option<Member> {
        let (part, penalty) = ([1.0, self.for_writers?][clients as usize], self.penalties[clients as usize]);
        Some(Member { id, lateness: self.lateness, fullness: self.fullness, part, penalty })
    }

    fn is_clearly_worse(&self, other: &Figures) -> bool {
        self.delay.zip(other.delay).is_some_and(|(own, other)| own > other.mul_f64(CLEARLY_WORSE))
    }
}

/// Why one of the weights is not full. Both parts are from 0 to 1.
#[derive(Default)]
struct Penalty {
    starvation: f64,
    load: f64,
    /// What the probes deserved at the last review.
    last_deserved: f64,
    /// By how much the waits were too long at the last review.
    last_excess: f64,
    /// For how long the probes have deserved anything, since the weight was last full.
    starved_for: Duration,
    /// They have also deserved nothing in that time.
    has_recovered: bool,
}

impl Penalty {
    /// `excess` is by how much the gateway's own waits exceed what is tolerated.
    fn follow_probes(&mut self, deserved: f64, excess: f64, elapsed: Duration) {
        // It takes two reviews in a row, because a step of load may reach one gateway's figure before its peers'.
        let deserved = deserved.min(std::mem::replace(&mut self.last_deserved, deserved));
        if deserved > 0.0 {
            let counted = if self.has_recovered { elapsed * RISE_PER_RELAPSE } else { elapsed };
            self.starved_for = (self.starved_for + counted).min(MAX_RISE_TIME);
        } else {
            self.has_recovered = !self.starved_for.is_zero();
        }
        // Some hosts starve a machine only once it is busy. So clients stop returning as their waits near the limit.
        let room = (-excess / (1.0 - 1.0 / TOLERATED_WAIT)).clamp(0.0, 1.0);
        let regained = room * elapsed.div_duration_f64(self.starved_for.max(REVIEW_EVERY));
        self.starvation = deserved.max(self.starvation - regained);
        if self.starvation == 0.0 {
            // A gateway that is starved again as soon as its clients are back returns more slowly each time.
            self.starved_for = self.starved_for.saturating_sub(elapsed / 4);
        }
    }

    fn follow_waits(&mut self, excess: f64, elapsed: Duration) {
        // As with the probes, it takes two reviews in a row to lose weight.
        let most = if std::mem::replace(&mut self.last_excess, excess) > 0.0 { MAX_EXCESS } else { 0.0 };
        let change = excess.clamp(-MAX_EXCESS, most) * LOAD_GAIN * elapsed.as_secs_f64();
        self.load = (self.load + change).clamp(0.0, MAX_LOAD_PENALTY);
    }
}

/// Works out the weights, on the gateway's first thread.
#[derive(Default)]
pub struct Weight {
    prober: Prober,
    recent_waits: [RecentWaits; 2],
    fullness: Fullness,
    /// The part of the weight for readers that it sheds for being full.
    shed: f64,
    /// The part of each weight that it leaves to calmer gateways.
    gathered: [f64; 2],
    /// As of when the peers were last asked.
    own: Figures,
    /// What each peer that was ready said, and when.
    peers: BTreeMap<NodeId, (Figures, Time)>,
    penalties: [Penalty; 2],
    /// The part of each full weight that is withheld, from 0 to 1.
    withheld: [f64; 2],
    membership: Membership,
    me: NodeId,
    /// A balancer has asked since the last turn.
    is_wanted: bool,
    wanted_until: Time,
    review_at: Time,
}

impl Weight {
    /// A weight in per cent, for a balancer.
    pub fn publish(&mut self, clients: Clients) -> u8 {
        self.is_wanted = true;
        self.percent(clients)
    }

    /// The same, for a balancer that has every gateway in both pools, and wants this share of them to serve the writers.
    pub fn publish_for_pool(&mut self, clients: Clients, writers_share: f64) -> u8 {
        self.membership.writers_share = Some(writers_share);
        (f64::from(self.publish(clients)) * self.part_for(clients)).round() as u8
    }

    /// How much of this gateway serves these clients, from 0 to 1.
    fn part_for(&self, clients: Clients) -> f64 {
        self.membership.for_writers().map_or(1.0, |part| [1.0 - part, part][clients as usize])
    }

    /// `workers` gives their reports, and the number of their connections. Returns when it wants its next turn.
    pub fn tick(
        &mut self,
        topology: &Topology,
        workers: impl Fn() -> (Vec<Report>, usize),
        context: &mut Context,
    ) -> Time {
        if std::mem::take(&mut self.is_wanted) {
            self.wanted_until = context.now + ATTENTION_SPAN;
        }
        if context.now >= self.wanted_until {
            *self = Weight::default();
            return Time::NEVER;
        }
        if context.now >= self.review_at {
            self.review_at = context.now + REVIEW_EVERY;
            let machine = machine_of(topology, context.me);
            self.own.lateness = machine.lateness;
            self.review(context.now);
            let (workers, connections) = workers();
            let in_two_pools = self.membership.writers_share.map(|_| connections);
            self.own.fullness = self.fullness.sample(&workers, in_two_pools, context.now);
            let waits = Clients::BOTH.map(|it| self.recent_waits[it as usize].sample(it, &workers));
            self.measure(context.me, self.prober.delay(), waits, machine);
            peers(topology, context.me).for_each(|peer| context.send(peer, Admin::Inspect));
        }
        self.prober.tick(topology, context).min(self.review_at)
    }

    /// Sets the figures that the peers are told.
    fn measure(
        &mut self,
        me: NodeId,
        delay: Option<Duration>,
        waits: [Option<Duration>; 2],
        machine: Machine,
    ) {
        (self.me, self.own.delay, self.own.lateness) = (me, delay, machine.lateness);
        self.own.withheld = 1.0 - f64::from(self.percent(Clients::Readers)) / 100.0;
        // Waits compare only within a pool.
        self.own.waits = Clients::BOTH.map(|it| waits[it as usize].filter(|_| self.part_for(it) > 0.0));
        self.own.score =
            self.membership.score(delay, self.penalties[Clients::Writers as usize].load, machine);
    }

    /// Takes an answer to a probe.
    pub fn hear_pong(&mut self, ping: u64, context: &mut Context) {
        self.prober.hear(ping, context);
    }

    /// Takes what another gateway says of itself.
    pub fn hear_peer(&mut self, peer: NodeId, report: &Report, now: Time) {
        self.peers.remove(&peer);
        let of_both = |name| Clients::BOTH.map(|clients| report.metric(&clients.metric(name)));
        let figures = Figures {
            delay: report.metric(DELAY_METRIC).map(Duration::from_micros),
            score: report.metric(SCORE_METRIC).map(Duration::from_micros),
            fullness: report.metric(FULLNESS_METRIC).unwrap_or(0) as f64 / 100.0,
            withheld: 1.0 - report.metric(WEIGHT_METRIC).unwrap_or(100) as f64 / 100.0,
            lateness: report.lateness().unwrap_or(CALM),
            for_writers: report.metric(POOL_METRIC).map(|percent| percent as f64 / 100.0),
            waits: of_both("recent_wait_microseconds").map(|micros| micros.map(Duration::from_micros)),
            penalties: of_both("penalty_percent").map(|percent| percent.unwrap_or(0) as f64 / 100.0),
        };
        if report.ready {
            self.peers.insert(peer, (figures, now));
        }
    }

    pub fn metrics(&self) -> impl Iterator<Item = (String, u64)> + use<> {
        let micros = |time: Option<Duration>| time.map(|time| time.as_micros() as u64);
        let mut metrics = vec![
            (DELAY_METRIC.to_owned(), micros(self.prober.delay().or(self.own.delay))),
            (SCORE_METRIC.to_owned(), micros(self.own.score)),
            (POOL_METRIC.to_owned(), self.membership.for_writers().map(|it| (it * 100.0).round() as u64)),
            (FULLNESS_METRIC.to_owned(), Some((self.own.fullness * 100.0).round() as u64)),
            (WEIGHT_METRIC.to_owned(), Some(self.percent(Clients::Readers).into())),
            ("gateway_writers_weight_percent".to_owned(), Some(self.percent(Clients::Writers).into())),
        ];
        for clients in Clients::BOTH {
            let penalty = (self.own.penalties[clients as usize] * 100.0).round() as u64;
            metrics.push((clients.metric("penalty_percent"), Some(penalty)));
            metrics
                .push((clients.metric("recent_wait_microseconds"), micros(self.own.waits[clients as usize])));
        }
        metrics.into_iter().filter_map(|(name, value)| Some((name, value?)))
    }

    fn percent(&self, clients: Clients) -> u8 {
        ((1.0 - self.withheld[clients as usize]) * 100.0).round() as u8
    }

    /// The median delay of `all`. Writers' traffic delays the probes even on a calm machine, so a gateway that has
    /// writers may go by the median of those that have them too.
    fn usual_delay(&self, all: &[Figures]) -> Option<Duration> {
        let has_writers = |it: &&Figures| it.waits[Clients::Writers as usize].is_some();
        let fellows = Vec::from_iter(all.iter().filter(has_writers).map(|it| it.delay));
        let has_fellows = has_writers(&&self.own) && fellows.len() >= LEAST_FELLOW_WRITERS;
        median(all.iter().map(|it| it.delay)).max(median(fellows.into_iter()).filter(|_| has_fellows))
    }

    /// Compares the peers' answers with our own figures from the moment of asking.
    fn review(&mut self, now: Time) {
        self.peers.retain(|_, (_, heard)| now - *heard < MEMORY);
        let all: Vec<_> = self.peers.values().map(|(figures, _)| *figures).chain([self.own]).collect();
        let delays = self.own.delay.zip(self.usual_delay(&all));
        if let Some(me) = self.own.as_candidate(self.me) {
            let peers = self.peers.iter().filter_map(|(id, (figures, _))| figures.as_candidate(*id));
            self.membership.take_place(me, &Vec::from_iter(peers));
        }
        self.own.for_writers = self.membership.for_writers();
        let room = fullness::room(all.iter().map(|it| it.fullness));
        let usual_fullness =
            median(all.iter().map(|it| Some((it.fullness * 100.0).round() as u64))).unwrap_or(0);
        self.shed = fullness::shed(self.shed, self.own.fullness, usual_fullness as f64 / 100.0);
        let was_starved = self.penalties[Clients::Readers as usize].starvation > 0.0;
        for clients in Clients::BOTH {
            let (index, penalty) = (clients as usize, &mut self.penalties[clients as usize]);
            let deserved = |it: &Figures| {
                it.delay.zip(delays).map_or(0.0, |(delay, (_, median))| {
                    let tolerated = median.mul_f64(clients.tolerated_delay()).max(HARMLESS_DELAY);
                    (2.0 * (delay.div_duration_f64(tolerated) - 1.0)).clamp(0.0, 1.0)
                })
            };
            let waits = self.own.waits[index].zip(median(all.iter().map(|it| it.waits[index])));
            let excess = waits.map_or(-MAX_EXCESS, |(wait, median)| {
                wait.div_duration_f64(median.mul_f64(TOLERATED_WAIT).max(median + HARMLESS_DELAY)) - 1.0
            });
            penalty.follow_probes(deserved(&self.own), excess, REVIEW_EVERY);
            penalty.follow_waits(excess, REVIEW_EVERY);

            let wanted = penalty.starvation.max(penalty.load);
            let allowed = (MAX_WITHHELD * all.len() as f64).max(1.0).min([room, f64::MAX][index]);
            // The allowance goes first to those that are clearly worse, since a few clients on the worst gateway set the p99.
            let (mut by_worse, mut by_equals) = (0.0, wanted);
            for (peer, _) in self.peers.values() {
                // One that is starved at the same moment has yet to say what it wants.
                let by_peer = peer.penalties[index].max(deserved(peer));
                match (peer.is_clearly_worse(&self.own), self.own.is_clearly_worse(peer)) {
                    (true, _) => by_worse += by_peer,
                    (_, false) => by_equals += by_peer,
                    (_, true) => {}
                }
            }
            self.own.penalties[index] = wanted;
            self.withheld[index] =
                wanted * ((allowed - by_worse) / by_equals.max(f64::EPSILON)).clamp(0.0, 1.0);

            let team = self.peers.iter().map(|(id, (it, _))| (*id, it)).chain([(self.me, &self.own)]);
            let members = team.filter_map(|(id, it)| it.as_member(id, clients));
            self.gathered[index] =
                gathering::withheld(self.me, clients, members).max(self.gathered[index] - RETURNING_STEP);
            self.withheld[index] = self.withheld[index].max(self.gathered[index]);
        }
        let withheld = &mut self.withheld[Clients::Readers as usize];
        *withheld += (1.0 - *withheld) * self.shed;
        match (was_starved, self.penalties[Clients::Readers as usize].starvation > 0.0, delays) {
            (false, true, Some((delay, median))) => {
                tracing::info!(
                    ?delay,
                    ?median,
                    "lowering the gateway's weight, since others are delayed far less"
                )
            }
            (true, false, _) => tracing::info!("the gateway has its full weight again"),
            _ => {}
        }
    }
}

fn median<T: Ord + Copy>(times: impl Iterator<Item = Option<T>>) -> Option<T> {
    let mut times: Vec<_> = times.flatten().collect();
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

fn machine_of(topology: &Topology, gateway: NodeId) -> Machine {
    let machine = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine);
    let mut leaders = topology.journals.values().filter_map(|journal| journal.replicas.first());
    Machine {
        leads_journal: leaders.any(|leader| machine(leader) == machine(&gateway)),
        lateness: runtime::machine_lateness().unwrap_or(CALM),
    }
}

/// The gateways with which `me` compares itself: the others of its team.
pub fn peers(topology: &Topology, me: NodeId) -> impl Iterator<Item = NodeId> + use<> {
    let all = Vec::from_iter(topology.nodes_in(Role::Gateway));
    // A team is spread over all, so that some are in the same pool, however an operator has drawn those.
    let (teams, rank) = ((all.len() / TEAM).max(1), all.partition_point(|it| *it < me));
    all.into_iter().skip(rank % teams).step_by(teams).filter(move |it| *it != me)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gateways that all hear each other, behind a balancer that follows their weights a second late.
    struct Fleet {
        gateways: Vec<Weight>,
        /// At each review, each gateway's weight for writers.
        history: Vec<Vec<u8>>,
        /// The same for readers, and how full each gateway would be with an equal share of them.
        for_readers: Vec<Vec<u8>>,
        fullness_at_equal_share: Vec<f64>,
        lateness_micros: Vec<u64>,
    }

    impl Fleet {
        fn of(count: usize) -> Fleet {
            Fleet {
                gateways: (0..count).map(|_| Weight::default()).collect(),
                history: vec![vec![100; count]; 3],
                for_readers: vec![vec![100; count]; 3],
                fullness_at_equal_share: vec![0.0; count],
                lateness_micros: vec![0; count],
            }
        }

        /// What each gateway is offered after so many reviews, as a part of what it can serve.
        fn offered(&self, reviews: usize) -> Vec<f64> {
            let weights = Vec::from_iter(self.for_readers[reviews].iter().copied().map(f64::from));
            let mean = weights.iter().sum::<f64>() / weights.len() as f64;
            weights.iter().zip(&self.fullness_at_equal_share).map(|(weight, it)| it * weight / mean).collect()
        }

        /// `figures` turns a gateway's index and share into its probes' delay and its requests' wait, in ms.
        fn run(&mut self, reviews: usize, figures: impl Fn(usize, f64) -> (f64, f64)) -> &[u8] {
            for _ in 0..reviews {
                let now = Time::ZERO + REVIEW_EVERY * self.history.len() as u32;
                let followed = &self.history[self.history.len() - 3];
                let mean = followed.iter().copied().map(f64::from).sum::<f64>() / followed.len() as f64;
                let (mut reports, offered) = (Vec::new(), self.offered(self.history.len() - 3));
                for (index, gateway) in self.gateways.iter_mut().enumerate() {
                    let (delay, wait) = figures(index, f64::from(followed[index]) / mean);
                    let [delay, wait] = [delay, wait].map(|ms| Some(Duration::from_secs_f64(ms / 1e3)));
                    gateway.own.fullness = offered[index].min(1.0);
                    let micros = self.lateness_micros[index];
                    gateway.measure(
                        NodeId(index as u64),
                        delay,
                        [wait; 2],
                        Machine { leads_journal: true, lateness: Duration::from_micros(micros) },
                    );
                    reports.push(Report {
                        ready: true,
                        metrics: gateway.metrics().chain([(Report::LATENESS.to_owned(), micros)]).collect(),
                        ..Report::default()
                    });
                }
                for (index, gateway) in self.gateways.iter_mut().enumerate() {
                    let others = reports.iter().enumerate().filter(|(other, _)| *other != index);
                    others.for_each(|(other, report)| gateway.hear_peer(NodeId(other as u64), report, now));
                    gateway.review(now);
                }
                self.for_readers.push(self.gateways.iter().map(|it| it.percent(Clients::Readers)).collect());
                self.history.push(self.gateways.iter().map(|it| it.percent(Clients::Writers)).collect());
            }
            self.history.last().unwrap()
        }

        /// The weights in the readers' pool and in the writers', which is to have half of the gateways, after so many reviews.
        fn pools(&mut self, reviews: usize, delays: &[f64]) -> [Vec<u8>; 2] {
            self.gateways.iter_mut().for_each(|it| _ = it.publish_for_pool(Clients::Writers, 0.5));
            self.run(reviews, |index, _| (delays[index], 5.0));
            Clients::BOTH
                .map(|clients| self.gateways.iter_mut().map(|it| it.publish_for_pool(clients, 0.5)).collect())
        }
    }

    #[test]
    fn a_gateway_loses_weight_only_if_others_are_much_calmer() {
        for (delays, expected) in [
            (&[0.9, 0.05, 0.05, 0.05, 0.05][..], [100, 100]),
            (&[2.0, 0.9, 0.9, 1.0, 1.1], [100, 50]),
            (&[2.5, 0.9, 0.9, 1.0, 1.1], [50, 0]),
            (&[3.0, 0.9, 0.9, 1.0, 1.1], [0, 0]),
            (&[3.0, 0.1], [0, 0]),
            (&[3.0, 0.1, 2.0, 2.0, 4.0], [100, 100]),
            (&[3.0], [100, 100]),
        ] {
            let mut fleet = Fleet::of(delays.len());
            fleet.run(2, |index, _| (delays[index], 5.0));
            assert_eq!(Clients::BOTH.map(|it| fleet.gateways[0].publish(it)), expected, "{delays:?}");
        }
    }

    #[test]
    fn weight_returns_as_quickly_as_the_starvation_was_short() {
        for (starved_reviews, expected) in [(3, [100, 100, 100]), (60, [10, 50, 100])] {
            let mut fleet = Fleet::of(3);
            assert_eq!(fleet.run(starved_reviews, |index, _| ([5.0, 0.1, 0.1][index], 5.0)), [0, 100, 100]);
            assert_eq!([4, 16, 20].map(|reviews| fleet.run(reviews, |_, _| (0.1, 5.0))[0]), expected);
        }
    }

    #[test]
    fn weight_returns_when_the_calm_peers_fall_silent() {
        let mut fleet = Fleet::of(3);
        assert_eq!(fleet.run(4, |index, _| ([5.0, 0.1, 0.1][index], 5.0))[0], 0);
        (8..20).for_each(|review| fleet.gateways[0].review(Time::ZERO + REVIEW_EVERY * review));
        assert_eq!(fleet.gateways[0].percent(Clients::Writers), 100);
    }

    #[test]
    fn a_step_of_load_that_some_gateways_see_first_moves_hardly_anybody() {
        let mut fleet = Fleet::of(9);
        fleet.run(4, |_, _| (0.5, 3.0));
        fleet.run(1, |index, _| if index < 3 { (3.0, 9.0) } else { (0.5, 3.0) });
        assert_eq!(fleet.run(4, |_, _| (3.0, 9.0)), [100; 9]);
        assert!(fleet.history.iter().flatten().all(|weight| *weight >= 90), "{:?}", fleet.history);
    }

    #[test]
    fn a_slower_machine_settles_at_a_smaller_share() {
        // A queue whose server is 60% busy at an equal share, or 85% on the slow machine.
        let queue = |index, share: f64| (1.0, 3.0 / (1.0 - share * if index == 0 { 0.85 } else { 0.6 }));
        let mut fleet = Fleet::of(9);
        fleet.run(120, queue);
        for weights in &fleet.history[30..] {
            assert!((75..=77).contains(&weights[0]) && weights[1..] == [100; 8], "{weights:?}");
        }
    }

    #[test]
    fn a_gateway_that_is_starved_only_while_it_is_busy_does_not_swing() {
        let host = |index, share: f64| match index {
            0 => (if share > 0.8 { 9.0 } else { 1.0 }, 11.0 + 9.0 * share),
            _ => (1.0, 14.0),
        };
        let mut fleet = Fleet::of(9);
        fleet.run(120, host);
        assert!(
            fleet.history[40..].iter().all(|weights| (45..=60).contains(&weights[0])),
            "{:?}",
            fleet.history
        );
    }

    #[test]
    fn the_worst_gateway_is_emptied_before_the_others_are_relieved() {
        let delays = [20.0, 6.0, 6.0, 6.0, 1.0, 1.0, 1.0, 1.0, 1.0];
        assert_eq!(
            Fleet::of(9).run(6, |index, _| (delays[index], 5.0)),
            [0, 58, 58, 58, 100, 100, 100, 100, 100]
        );
    }

    #[test]
    fn the_calmest_gateways_take_the_writers_and_small_changes_move_nobody() {
        let mut fleet = Fleet::of(5);
        assert_eq!(fleet.pools(0, &[]), [[50; 5]; 2]);
        let divided = [[100, 0, 50, 0, 100], [0, 100, 50, 100, 0]];
        assert_eq!(fleet.pools(2, &[1.2, 0.9, 1.1, 1.0, 1.3]), divided);
        assert_eq!(fleet.pools(40, &[0.9, 1.3, 1.1, 1.2, 1.0]), divided);
    }

    #[test]
    fn a_calm_gateway_takes_the_place_of_a_starved_one_and_both_pools_bear_the_loss() {
        let mut fleet = Fleet::of(6);
        assert_eq!(fleet.pools(4, &[1.0; 6])[1], [100, 100, 100, 0, 0, 0]);
        let relieved = [[0, 0, 0, 50, 100, 100], [0, 100, 100, 50, 0, 0]];
        assert_eq!(fleet.pools(5, &[9.0, 1.0, 1.0, 1.0, 1.0, 1.0]), relieved);
        assert_eq!(fleet.pools(40, &[1.0; 6]), [[100, 0, 0, 0, 100, 100], [0, 100, 100, 100, 0, 0]]);
    }

    #[test]
    fn the_writers_pool_keeps_its_weight_although_its_traffic_delays_its_probes() {
        let mut fleet = Fleet::of(8);
        assert_eq!(fleet.pools(4, &[0.6; 8])[1], [100, 100, 100, 100, 0, 0, 0, 0]);
        let busy = [1.3, 1.3, 1.3, 1.3, 0.6, 0.6, 0.6, 0.6];
        assert_eq!(fleet.pools(20, &busy)[1], [100, 100, 100, 100, 0, 0, 0, 0]);
        let one_starved = [4.0, 1.3, 1.3, 1.3, 0.6, 0.6, 0.6, 0.6];
        assert_eq!(fleet.pools(2, &one_starved)[1][0], 0);
    }

    #[test]
    fn gateways_compare_themselves_with_those_that_compare_with_them() {
        for count in [1, 2, 17, 18, 35, 36, 60] {
            let mut topology = Topology::empty(0);
            let all = Vec::from_iter(
                (0..count).map(|_| topology.add_node(protocol::NodeSpec::new(Role::Gateway, "", ""))),
            );
            for &gateway in &all {
                let size = 1 + peers(&topology, gateway).count();
                assert!((TEAM.min(count)..2 * TEAM).contains(&size), "a team of {size} among {count}");
                assert!(peers(&topology, gateway).all(|peer| peers(&topology, peer).any(|it| it == gateway)));
            }
        }
    }

    #[test]
    fn starved_gateways_keep_the_readers_for_whom_the_others_have_no_room() {
        for (fullness, weights) in [(0.5, 0..=0), (0.7, 25..=40), (0.8, 70..=80), (0.9, 100..=100)] {
            let mut fleet = Fleet { fullness_at_equal_share: vec![fullness; 12], ..Fleet::of(12) };
            fleet.run(3, |_, _| (1.0, 5.0));
            fleet.run(60, |index, _| (if index < 3 { 9.0 } else { 1.0 }, 5.0));
            let most = (0..63).flat_map(|review| fleet.offered(review)).fold(0.0, f64::max);
            assert!(most <= fullness.max(fullness::FULL + 0.02), "{most} is offered, from {fullness}");
            let last = fleet.for_readers.last().unwrap();
            assert!(weights.contains(&last[0]) && last[3..] == [100; 9], "{last:?} at {fullness}");
        }
    }

    /// The lateness of a team's machines on a day when the median host withheld a third of the time that was wanted.
    const BAD_DAY: [u64; 20] = [
        100, 120, 140, 180, 220, 280, 340, 400, 460, 520, 560, 600, 660, 720, 800, 880, 960, 1100, 1250, 1800,
    ];

    #[test]
    fn clients_gather_on_the_calmest_gateways_as_far_as_those_have_room() {
        for (fullness, idle) in [(0.3, 8), (0.5, 4), (0.7, 0)] {
            let mut fleet = Fleet { fullness_at_equal_share: vec![fullness; 20], ..Fleet::of(20) };
            fleet.lateness_micros = BAD_DAY.to_vec();
            fleet.run(3, |_, _| (1.0, 5.0));
            let [readers, writers] = fleet.pools(40, &[3.0; 20]);
            let idle_ones = Vec::from_iter((0..20).filter(|&it| readers[it] + writers[it] == 0));
            assert_eq!(idle_ones, Vec::from_iter(20 - idle..20), "{readers:?} and {writers:?} at {fullness}");
            assert!(writers[10..] == [0; 10] && writers[..4] == [100; 4], "{writers:?} at {fullness}");
            let most = (0..43).flat_map(|review| fleet.offered(review)).fold(0.0, f64::max);
            assert!(most <= fullness.max(0.66), "{most} is offered, from {fullness}");
        }
    }

    #[test]
    fn writers_leave_a_machine_in_the_review_that_finds_it_late() {
        let mut fleet = Fleet { lateness_micros: vec![100; 20], ..Fleet::of(20) };
        assert_eq!(fleet.pools(8, &[3.0; 20])[1][..10], [100; 10]);
        fleet.lateness_micros[0] = 450;
        assert_eq!(fleet.pools(1, &[3.0; 20])[1][..2], [0, 100]);
    }

    #[test]
    fn machines_that_are_about_as_late_gather_nothing() {
        let lateness_micros = (0..20).map(|index| 900 + 5 * index).collect();
        let [readers, writers] = Fleet { lateness_micros, ..Fleet::of(20) }.pools(20, &[3.0; 20]);
        assert!((0..20).all(|it| readers[it] + writers[it] == 100), "{readers:?} and {writers:?}");
    }

    #[test]
    fn a_full_gateway_sheds_readers_until_it_has_room() {
        let mut fleet = Fleet { fullness_at_equal_share: vec![0.75; 12], ..Fleet::of(12) };
        fleet.fullness_at_equal_share[0] = 1.3;
        fleet.run(120, |_, _| (1.0, 5.0));
        let offered = Vec::from_iter((6..120).map(|review| fleet.offered(review)[0]));
        assert!(offered.iter().all(|it| (0.6..1.0).contains(it)), "{offered:.2?}");
    }

    #[test]
    fn many_starved_gateways_do_not_topple_the_rest() {
        let mut fleet = Fleet::of(9);
        let weights = fleet.run(6, |index, _| (if index < 4 { 9.0 } else { 1.0 }, 5.0));
        assert_eq!(weights, [44, 44, 44, 44, 100, 100, 100, 100, 100]);
    }
}
