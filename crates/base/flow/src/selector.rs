//! Picks one of several replicas, going around those that are slow, silent or refusing.
//!
//! All three come down to one number for each peer: how long it is expected to take. That is its recent latency,
//! or its silence once an answer is overdue, or a penalty after a refusal. The caller lists the candidates in the
//! order that it prefers, and gets the first that is not clearly slower than the best.
//!
//! No client waits to find out whether a peer has recovered. One that is passed over is measured by *probes*,
//! which are requests that nobody needs. A peer that hiccuped is soon back, and one that stutters stays out.
//!
//! The idea is that of FoundationDB's queue model, and the probes are those of Google's Prequal.

use crate::{Backoff, Latency};
use protocol::{HashMap, Time, timing};
use smallvec::SmallVec;
use std::hash::Hash;
use std::time::Duration;

/// A peer is *clearly* slower if it takes longer by one part in this many…
const MARGIN: u32 = 4;
/// …and by this, which is within the noise of a machine's scheduler.
const NOISE: Duration = Duration::from_micros(200);
/// The pause between probes of a peer that is passed over, which grows while it stays silent. Each refusal adds the
/// first pause to what a peer is expected to take. None is expected to take longer than the longest, so those that
/// have all failed get equal chances.
const BACKOFF: Backoff = Backoff { first: timing::RETRY_INTERVAL, longest: timing::RENEWAL_INTERVAL };
/// How often one of the peers that are not preferred is probed, so that there is something to compare with.
const EXPLORE_INTERVAL: Duration = timing::REVIEW_INTERVAL;
/// A peer that has not been asked for this long is taken to be like the others.
const MEMORY: Duration = timing::IDLE_TIMEOUT;

/// What one asker knows of its peers, which are named by `P`.
///
/// The asker numbers its requests in rising order. One request to each peer is timed at a time, as in TCP, and the
/// answer to it or to any later one stops the clock.
pub struct ReplicaSelector<P> {
    /// Bounded by the peers that have been asked within [`MEMORY`].
    peers: HashMap<P, Peer>,
    /// Over all peers, leaving out probes.
    usual: Latency,
    explore_at: Time,
}

#[derive(Default)]
struct Peer {
    latency: Latency,
    timed: Option<Request>,
    asked_at: Time,
    answered_at: Time,
}

#[derive(Clone, Copy)]
struct Request {
    number: u64,
    sent: Time,
    is_probe: bool,
}

impl Peer {
    fn silence(&self, now: Time) -> Duration {
        self.timed.map_or(Duration::ZERO, |request| now - request.sent)
    }
}

impl<P> Default for ReplicaSelector<P> {
    fn default() -> Self {
        let (peers, usual, explore_at) = Default::default();
        ReplicaSelector { peers, usual, explore_at }
    }
}

impl<P> ReplicaSelector<P> {
    /// How long real requests have lately taken, whoever answered them.
    pub fn usual(&self) -> &Latency {
        &self.usual
    }
}

impl<P: Copy + Eq + Hash> ReplicaSelector<P> {
    /// The first of the `candidates` that is not clearly slower than the best.
    pub fn choose(&self, candidates: &[P], now: Time) -> Option<P> {
        let expected: SmallVec<[Duration; 8]> = candidates.iter().map(|it| self.expected(*it, now)).collect();
        let best = *expected.iter().min()?;
        let acceptable = best + best / MARGIN + NOISE;
        expected.iter().position(|it| *it <= acceptable).map(|place| candidates[place])
    }

    /// Whether `peer` is expected to take twice as long as the best of the `candidates`, and a `margin` more. An asker
    /// that pays for each change of peer leaves only for that.
    pub fn is_far_slower(&self, peer: P, candidates: &[P], margin: Duration, now: Time) -> bool {
        let expected = self.expected(peer, now);
        expected > margin && candidates.iter().any(|other| 2 * self.expected(*other, now) + margin < expected)
    }

    /// One of the `candidates` that is due a probe, now that another has been `chosen`.
    pub fn choose_probe(&mut self, candidates: &[P], chosen: P, now: Time) -> Option<P> {
        let is_due = |peer: &Peer| now - peer.asked_at >= BACKOFF.after_waiting(peer.silence(peer.asked_at));
        let mut passed_over = candidates.iter().copied().take_while(|it| *it != chosen);
        if let Some(peer) = passed_over.find(|it| self.peers.get(it).is_none_or(is_due)) {
            return Some(peer);
        }
        if now < self.explore_at {
            return None;
        }
        self.explore_at = now + EXPLORE_INTERVAL;
        let others = candidates.iter().copied().filter(|it| *it != chosen);
        let stalest = others.min_by_key(|it| self.peers.get(it).map(|peer| peer.asked_at))?;
        self.peers.get(&stalest).is_none_or(is_due).then_some(stalest)
    }

    /// Notes a request whose answer somebody waits for.
    pub fn sent(&mut self, peer: P, number: u64, now: Time) {
        self.note(peer, Request { number, sent: now, is_probe: false });
    }

    /// Notes a request that serves only to measure the peer.
    pub fn probed(&mut self, peer: P, number: u64, now: Time) {
        self.note(peer, Request { number, sent: now, is_probe: true });
    }

    fn note(&mut self, id: P, request: Request) {
        if let Some(peer) = self.peers.get_mut(&id).filter(|peer| request.sent - peer.asked_at < MEMORY) {
            peer.timed.get_or_insert(request);
            peer.asked_at = request.sent;
        } else {
            self.peers.retain(|_, peer| request.sent - peer.asked_at < MEMORY);
            self.peers.insert(id, Peer { timed: Some(request), asked_at: request.sent, ..Peer::default() });
        }
    }

    /// How long the timed request has taken, if it is a real one and the answer to `number` ends it.
    pub fn time_taken(&self, peer: P, number: u64, now: Time) -> Option<Duration> {
        let request = self.peers.get(&peer)?.timed?;
        (request.number <= number && !request.is_probe).then(|| now - request.sent)
    }

    /// The peer has done what request `number` asked.
    pub fn answered(&mut self, peer: P, number: u64, now: Time) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        peer.answered_at = now;
        match peer.timed.take_if(|request| request.number <= number) {
            Some(Request { sent, is_probe: true, .. }) => peer.latency.observe(now - sent),
            Some(Request { sent, is_probe: false, .. }) => {
                peer.latency.observe(now - sent);
                self.usual.observe(now - sent);
            }
            None => {}
        }
    }

    /// The peer has refused a request, or its connection has broken. That does not end its silence.
    pub fn failed(&mut self, peer: P) {
        if let Some(Peer { latency, .. }) = self.peers.get_mut(&peer) {
            let penalty = BACKOFF.after_waiting(std::mem::take(latency).mean());
            latency.observe(penalty);
        }
    }

    /// For how long it has owed one.
    pub fn silence(&self, peer: P, now: Time) -> Duration {
        self.peers.get(&peer).map_or(Duration::ZERO, |peer| peer.silence(now))
    }

    /// When it last answered anything, if that is remembered.
    pub fn answered_at(&self, peer: P) -> Option<Time> {
        self.peers.get(&peer).map(|peer| peer.answered_at).filter(|time| *time > Time::ZERO)
    }

    /// Whether it has been asked lately, so that what is [expected](Self::expected) of it is more than a guess.
    pub fn knows(&self, peer: P, now: Time) -> bool {
        self.peers.get(&peer).is_some_and(|peer| now - peer.asked_at < MEMORY)
    }

    /// How long a request to the peer is expected to take.
    pub fn expected(&self, peer: P, now: Time) -> Duration {
        let Some(peer) = self.peers.get(&peer).filter(|peer| now - peer.asked_at < MEMORY) else {
            return self.usual.mean().min(BACKOFF.longest);
        };
        let (latency, silence) = (self.latency(peer), peer.silence(now));
        if silence > latency.timeout() { silence } else { latency.mean() }.min(BACKOFF.longest)
    }

    fn latency(&self, peer: &Peer) -> Latency {
        if peer.latency.is_known() { peer.latency } else { self.usual }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: usize = 0;
    const REPLICAS: [usize; 3] = [HOME, 1, 2];

    /// Asks once in each millisecond.
    #[derive(Default)]
    struct Asker {
        selector: ReplicaSelector<usize>,
        millis: u64,
        /// When each answer arrives, from whom, and its number.
        answers: Vec<(u64, usize, u64)>,
        probes_at_home: u32,
    }

    impl Asker {
        /// Returns how many real requests went home. `home` gives the millisecond of its answer to one that is sent
        /// at a given millisecond. The others take three.
        fn run(&mut self, millis: u64, home: impl Fn(u64) -> u64) -> usize {
            (0..millis).filter(|_| self.ask(&home) == HOME).count()
        }

        fn ask(&mut self, home: impl Fn(u64) -> u64) -> usize {
            self.millis += 1;
            let (millis, now) = (self.millis, Time::ZERO + Duration::from_millis(self.millis));
            for (_, peer, number) in self.answers.extract_if(.., |(due, ..)| *due <= millis) {
                self.selector.answered(peer, number, now);
            }
            let chosen = self.selector.choose(&REPLICAS, now).unwrap();
            self.selector.sent(chosen, millis, now);
            let probe = self.selector.choose_probe(&REPLICAS, chosen, now);
            probe.inspect(|peer| self.selector.probed(*peer, millis, now));
            self.probes_at_home += u32::from(probe == Some(HOME));
            for peer in probe.into_iter().chain([chosen]) {
                self.answers.push((if peer == HOME { home(millis) } else { millis + 3 }, peer, millis));
            }
            chosen
        }

        fn at_ease() -> Asker {
            let mut asker = Asker::default();
            asker.run(100, healthy);
            assert_eq!(asker.run(1_000, healthy), 1_000);
            asker
        }

        fn comes_home_within(&mut self, millis: u64) {
            self.run(millis, healthy);
            assert_eq!(self.run(1_000, healthy), 1_000);
        }
    }

    fn healthy(sent: u64) -> u64 {
        sent + 3
    }

    #[test]
    fn a_slow_replica_is_left_and_gets_its_askers_back() {
        let mut asker = Asker::at_ease();
        assert!(asker.run(5_000, |sent| sent + 7) < 30);
        asker.comes_home_within(500);
    }

    #[test]
    fn one_that_was_slow_from_the_start_is_left_too() {
        assert!(Asker::default().run(5_000, |sent| sent + 7) < 30);
    }

    #[test]
    fn a_dead_one_catches_few_requests_and_is_seldom_probed() {
        let mut asker = Asker::at_ease();
        assert!(asker.run(10_000, |_| u64::MAX) < 15);
        assert!(asker.probes_at_home < 20, "{} probes", asker.probes_at_home);
        asker.comes_home_within(1_500);
    }

    #[test]
    fn one_that_runs_for_a_tenth_of_the_time_stays_out() {
        let stutter = |sent: u64| if sent % 100 < 10 { sent + 3 } else { sent.next_multiple_of(100) + 3 };
        let mut asker = Asker::at_ease();
        asker.run(200, stutter);
        assert_eq!(asker.run(10_000, stutter), 0);
    }

    #[test]
    fn a_refusal_counts_at_once() {
        let mut asker = Asker::at_ease();
        asker.selector.failed(HOME);
        assert_eq!(asker.run(200, healthy), 0);
        asker.comes_home_within(1_000);
    }
}
