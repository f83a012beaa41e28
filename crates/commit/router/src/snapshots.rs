//! Relays many subscribers' requests for snapshots as few of our own.
//!
//! Invariant: nobody is answered by a request that left before theirs arrived, or with an epoch
//! older than one that had been published by then.
//!
//! A published cut is on the disks of a majority. So we ask the replicas what they have synced, and
//! answer once we know of a committed cut that is as new as those of any majority. It does not matter
//! who leads, so reads go on while the leader is paused.
//!
//! Of the cuts that would do, the answer is the oldest. Storage and the checkers have had the most time to get that one.

use crate::Config;
use crate::majority::Majority;
use crate::relays::Relays;
use flow::{Beat, Latency};
use protocol::message::cut::{Cut, ReadIndex, Snapshot, ToSequencer};
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::{Context, Epoch, NodeId, Time, Topology, limits, timing};
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Beyond this many in flight, the next waits for an answer or for the retry interval. It is ample, because a request
/// that is held back during a stall needs a whole round trip of its own afterwards.
const MOST_IN_FLIGHT: usize = 16;
/// Beyond these, the oldest request or the newest asker is forgotten. Subscribers ask again.
const MOST_REMEMBERED: usize = limits::SHORT_LIST;
/// Beyond these, the oldest of the cuts that may yet be answers is forgotten.
const MOST_RECENT_CUTS: usize = 8;
const MOST_WAITING: usize = limits::LONG_QUEUE;

/// How one that gets snapshots for others stands among its like.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// How many there are of those.
    pub askers: usize,
    /// It serves readers only.
    pub is_patient: bool,
    /// It asks the [`Relays`], and not the sequencer.
    pub is_relayed: bool,
}

struct Request {
    number: u64,
    sent: Time,
    /// The newest cut that we knew of then.
    known: Snapshot,
    askers: Vec<(NodeId, u64)>,
    /// The replicas that it has been sent to.
    asked: Vec<NodeId>,
    replies: BTreeMap<NodeId, ReadIndex>,
    /// Present if it went to relays instead: whether one has answered.
    relayed: Option<bool>,
}

impl Request {
    /// A replica that is leaving is no longer listed in the topology, and may be needed for as long as it is a voter.
    fn unasked(&self, topology: &Topology) -> Option<NodeId> {
        let voters = self.replies.values().flat_map(|reply| &reply.voters);
        let mut replicas = topology.sequencer.iter().chain(voters).filter(|_| self.relayed.is_none());
        replicas.find(|replica| !self.asked.contains(replica)).copied()
    }

    fn has_majority(&self, voters: &[NodeId], agrees: impl Fn(&ReadIndex) -> bool) -> bool {
        let counts = |(place, voter): &(usize, &NodeId)| {
            self.replies.get(voter).is_some_and(|said| agrees(said) && !self.is_outdated(said, *place))
        };
        2 * voters.iter().enumerate().filter(counts).count() > voters.len()
    }

    /// Whether another reply shows that the voter in `place`, who `said` this, has been replaced or put back without knowing it.
    /// A rollback counter may well rise by one between two replies.
    fn is_outdated(&self, said: &ReadIndex, place: usize) -> bool {
        let mut others = self.replies.values().filter(|other| other.voters == said.voters);
        let next_rollback_counter =
            said.rollback_counters.get(place).map(|rollback_counter| rollback_counter + 1);
        others.any(|other| {
            other.incarnations.get(place) > said.incarnations.get(place)
                || other.rollback_counters.get(place).copied() > next_rollback_counter
        })
    }

    /// A reply also looks outdated if another was much slower, so one to a `later` request serves in its place.
    /// The others' rollback counters stay as they were, or else two replicas could outdate each other's replies for ever.
    fn renew_reply(&mut self, voter: NodeId, later: &ReadIndex) {
        let Some(said) = self.replies.get(&voter) else { return };
        let place = said.voters.iter().position(|it| *it == voter);
        let Some(own) = place.filter(|place| self.is_outdated(said, *place)) else { return };
        let mut renewed = later.clone();
        // A disk that has been replaced does not speak for its successor.
        if said.voters == later.voters && said.incarnations.get(own) == later.incarnations.get(own) {
            let rollback_counters =
                renewed.rollback_counters.iter_mut().zip(&said.rollback_counters).enumerate();
            rollback_counters
                .filter(|(place, _)| *place != own)
                .for_each(|(_, (rollback_counter, first))| *rollback_counter = *first);
        }
        self.replies.insert(voter, renewed);
    }

    /// Whether `cut` will do, although a later one is known. Only the sequencer's own replies can show that.
    fn is_answered_by(&self, cut: Snapshot) -> bool {
        self.relayed.is_none() && self.known <= cut && self.rules_out_cuts_after(cut.epoch)
    }

    /// A later cut, or a change of voters, would have to be on the disks of a majority.
    fn rules_out_cuts_after(&self, epoch: Epoch) -> bool {
        self.relayed == Some(true)
            || self.replies.values().any(|ReadIndex { voters, .. }| {
                self.has_majority(voters, |said| said.synced <= epoch && said.voters == *voters)
            })
    }
}

#[derive(Default)]
pub struct Snapshots {
    waiting: Vec<(NodeId, u64)>,
    waiting_since: Time,
    in_flight: VecDeque<Request>,
    /// The newest cut that we know to be committed.
    committed: Snapshot,
    /// Some before it, of its timeline and none before the last answer, oldest first.
    recent: VecDeque<Snapshot>,
    /// How long an answer takes.
    latency: Latency,
    majority: Majority,
    pub relays: Relays,
    beat: Beat,
    /// A topology's version, and its tick. Working that out takes a look at every node.
    tick: (Option<u64>, Duration),
    sent_at: Time,
    cut_heard_at: Time,
    next_number: Option<u64>,
    pub requests: u64,
    /// While askers are frequent: no request will leave before this, unless an answer comes.
    pub next_request_at: Time,
}

impl Snapshots {
    pub fn ask(&mut self, node: NodeId, request: u64) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push((node, request));
        }
    }

    /// Says how long the next asker may be kept waiting for company.
    pub fn note_patience(&mut self, patience: Duration, now: Time) {
        self.beat.note_patience(patience, now);
        if self.waiting.is_empty() {
            self.waiting_since = now;
        }
        if !self.waiting.is_empty() || !self.in_flight.is_empty() {
            self.beat.note_company(now);
        }
    }

    /// A `replica` has pushed us a cut.
    pub fn hear_cut(&mut self, replica: NodeId, cut: Snapshot, now: Time) {
        self.majority.note_cut_from(replica, cut.epoch, now);
        self.cut_heard_at = now;
        self.note_cut(cut);
    }

    pub fn note_cut(&mut self, cut: Snapshot) {
        if cut <= self.committed {
            return;
        }
        let last = std::mem::replace(&mut self.committed, cut);
        self.recent.push_back(last);
        let is_sequel = (last.era, last.timeline) == (cut.era, cut.timeline);
        let forgotten = self.recent.len().saturating_sub(if is_sequel { MOST_RECENT_CUTS } else { 0 });
        self.recent.drain(..forgotten);
    }

    pub fn hear(&mut self, from: NodeId, number: u64, reply: ReadIndex, now: Time) {
        if Some(number) < self.next_number {
            self.majority.selector.answered(from, number, now);
        }
        self.note_cut(reply.committed);
        let Some(place) = self.in_flight.iter().position(|request| request.number == number) else { return };
        self.in_flight.range_mut(..place).for_each(|earlier| earlier.renew_reply(from, &reply));
        self.in_flight[place].replies.insert(from, reply);
    }

    /// A `relay` has answered our request with this `number`.
    pub fn hear_relay(&mut self, relay: NodeId, number: u64, snapshot: Snapshot, now: Time) {
        if Some(number) < self.next_number {
            self.relays.selector.answered(relay, number, now);
        }
        self.note_cut(snapshot);
        let request = self.in_flight.iter_mut().find(|request| request.number == number);
        request.into_iter().for_each(|request| request.relayed = request.relayed.and(Some(true)));
    }

    /// Whether the sequencer has lately pushed us a cut.
    pub fn hears_cuts(&self, now: Time) -> bool {
        self.cut_heard_at > Time::ZERO && now - self.cut_heard_at < 2 * Cut::IDLE_INTERVAL
    }

    pub fn answer(&mut self, context: &mut Context) {
        self.take_answers(context.now).for_each(|(node, answer)| context.send(node, answer));
    }

    /// Those that can be given now, each with its asker. An answer is also good for all who were sent earlier.
    pub fn take_answers(&mut self, now: Time) -> impl Iterator<Item = (NodeId, FromRouter)> {
        let mut snapshot = self.committed;
        let last = self.in_flight.iter().rposition(|request| request.rules_out_cuts_after(snapshot.epoch));
        if let Some(request) = last.map(|last| &self.in_flight[last]) {
            self.latency.observe(now - request.sent);
            while self.recent.pop_front_if(|cut| !request.is_answered_by(*cut)).is_some() {}
            snapshot = self.recent.front().copied().unwrap_or(snapshot);
        }
        let askers = self.in_flight.drain(..last.map_or(0, |last| last + 1)).flat_map(|it| it.askers);
        askers.map(move |(node, request)| (node, FromRouter::Snapshot { request, snapshot }))
    }

    /// Sends a request at once, for an asker that paces itself.
    pub fn ask_majority(&mut self, topology: &Topology, context: &mut Context) {
        let number = self.next_number(context);
        let mut replicas =
            self.majority.choose(&topology.sequencer, number, self.tick.1, context.me, context.now);
        if replicas.iter().any(|replica| self.majority.is_behind(*replica)) {
            replicas.clone_from(&topology.sequencer);
        }
        self.send_request(&replicas, context);
    }

    fn ask_relay(&mut self, patience: Duration, context: &mut Context) {
        let request = self.next_number(context);
        self.send_request(&[], context);
        self.in_flight.back_mut().expect("it has just been added").relayed = Some(false);
        for relay in self.relays.choose(request, context.now) {
            context.send(relay, ToRouter::GetSnapshot { request, patience });
        }
    }

    /// Sends an overdue request to the replicas that were spared it. Returns when to call again.
    pub fn hedge(&mut self, topology: &Topology, context: &mut Context) -> Time {
        let timeout = (2 * self.latency.mean() + timing::RESOLUTION).min(timing::JITTER);
        for request in &mut self.in_flight {
            while let Some(replica) = request.unasked(topology) {
                if context.now < request.sent + timeout {
                    return request.sent + timeout;
                }
                context.send(replica, ToSequencer::GetSnapshot { request: request.number });
                request.asked.push(replica);
            }
        }
        Time::NEVER
    }

    /// The least time between requests, if so many `askers` ask the sequencer as we do.
    pub fn spacing(&self, askers: usize, config: &Config) -> Duration {
        self.latency.request_spacing(config.snapshot_spacing(askers))
    }

    /// The sequencer has a new leader. What is in flight may have met replicas that could not answer.
    pub fn ask_again(&mut self) {
        self.waiting.extend(self.in_flight.drain(..).flat_map(|request| request.askers));
    }

    pub fn tick(
        &mut self,
        standing: Standing,
        topology: &Topology,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        let period = self.period(standing, topology, config, context.now);
        if !self.waiting.is_empty() && context.now >= self.due(period, standing, config) {
            match period.is_zero() {
                _ if standing.is_relayed => {
                    self.ask_relay(if standing.is_patient { period } else { Duration::ZERO }, context)
                }
                true => self.send_request(&topology.sequencer, context),
                false => self.ask_majority(topology, context),
            }
        }
        let is_busy = !self.waiting.is_empty() || self.in_flight.len() > 1 || !period.is_zero();
        self.next_request_at = if is_busy { self.due(period, standing, config) } else { Time::ZERO };
        let next_request = if self.waiting.is_empty() { Time::NEVER } else { self.next_request_at };
        next_request.min(self.hedge(topology, context))
    }

    /// The time from one request to the next, however soon it is answered.
    fn period(&mut self, standing: Standing, topology: &Topology, config: &Config, now: Time) -> Duration {
        if self.tick.0 != Some(topology.version) {
            self.tick = (Some(topology.version), topology.tick());
        }
        let cycle = timing::readers_cycle(standing.askers, config.few_gateways);
        let for_sequencer = match standing.is_patient {
            // A thread that has missed its cycle loses only half of one.
            true => cycle / 2,
            // One request for each cut is enough.
            false => {
                cycle.min(self.tick.1.max(config.snapshot_spacing(standing.askers).min(timing::LONGEST_BEAT)))
            }
        };
        for_sequencer.max(self.beat.period(timing::RESOLUTION / 2, now))
    }

    /// The earliest time for the next request.
    fn due(&self, period: Duration, Standing { askers, is_patient, .. }: Standing, config: &Config) -> Time {
        let is_wide = askers > config.few_gateways;
        // The leader has no packets to spare for every round of every gateway. A probe comes beside a majority.
        let leans_on_leader =
            |last: &Request| last.asked.len() == 2 && self.majority.has_stranger(&last.asked);
        let period = match is_wide && !is_patient && self.in_flight.back().is_some_and(leans_on_leader) {
            true => period * 2,
            false => period,
        };
        let spacing = match self.in_flight.len() {
            MOST_IN_FLIGHT.. => config.retry_interval,
            // One that leaves as a cut comes needs no wake-up of its own, and acknowledges the cut's packet.
            _ if !period.is_zero() && self.cut_heard_at >= self.sent_at + period * 2 / 3 => Duration::ZERO,
            // So it is worth waiting for the cut with which the last one will be answered.
            1.. if !period.is_zero() && is_wide && self.hears_cuts(self.sent_at) => period * 3 / 2,
            _ if !period.is_zero() => period,
            0 => Duration::ZERO,
            // One request for each cut is enough, unless that would make askers wait for most of a round trip.
            _ => self.spacing(askers, config).max(self.tick.1.min(self.latency.mean() / 2)),
        };
        // A gateway's threads begin their cycles together, give or take a wake-up.
        let gathering = if is_patient && is_wide { period / 4 } else { Duration::ZERO };
        (self.sent_at + spacing).max(self.waiting_since + gathering)
    }

    /// Numbers rise from a random start, so that an answer to an earlier process is not taken for ours.
    fn next_number(&mut self, context: &mut Context) -> u64 {
        *self.next_number.get_or_insert_with(|| context.random.random::<u64>() >> 1)
    }

    fn send_request(&mut self, replicas: &[NodeId], context: &mut Context) {
        if self.in_flight.len() == MOST_REMEMBERED {
            self.in_flight.pop_front();
        }
        let number = self.next_number(context);
        (self.next_number, self.sent_at) = (Some(number + 1), context.now);
        self.in_flight.push_back(Request {
            number,
            sent: context.now,
            known: self.committed,
            askers: std::mem::take(&mut self.waiting),
            asked: replicas.to_vec(),
            replies: BTreeMap::new(),
            relayed: None,
        });
        self.requests += 1;
        for &replica in replicas {
            context.send(replica, ToSequencer::GetSnapshot { request: number });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::message::replication::Incarnation;
    use std::task::Waker;

    fn reply(rollback_counters: [u64; 3]) -> ReadIndex {
        let (voters, incarnations) = ([0, 1, 2].map(NodeId).to_vec(), vec![Incarnation::default(); 3]);
        ReadIndex {
            voters,
            incarnations,
            rollback_counters: rollback_counters.to_vec(),
            committed: Snapshot::default(),
            synced: Epoch(0),
        }
    }

    /// Whether the first request is answered after these `replies`: to which request, from whom, and with what
    /// rollback counter of replica 0.
    fn is_answered(replies: &[(usize, u64, u64)]) -> bool {
        let (voters, mut snapshots) = ([0, 1, 2].map(NodeId), Snapshots::default());
        let mut context = Context::new(NodeId(9), 0, Waker::noop().clone());
        snapshots.ask(NodeId(8), 0);
        (0..2).for_each(|_| snapshots.send_request(&voters, &mut context));
        for &(request, from, rollback_counter) in replies {
            snapshots.hear(
                NodeId(from),
                snapshots.in_flight[request].number,
                reply([rollback_counter, 0, 0]),
                Time::ZERO,
            );
        }
        snapshots.take_answers(Time::ZERO).count() == 1
    }

    #[test]
    fn a_replica_that_was_put_back_vouches_for_nothing() {
        assert!(is_answered(&[(0, 0, 5), (0, 1, 6)]));
        assert!(!is_answered(&[(0, 0, 5), (0, 1, 7), (1, 0, 5)]));
    }

    #[test]
    fn a_voter_that_is_no_longer_listed_is_asked_too() {
        let topology = Topology { sequencer: [0, 1, 3].map(NodeId).to_vec(), ..Topology::empty(1) };
        let (mut snapshots, mut context) =
            (Snapshots::default(), Context::new(NodeId(9), 0, Waker::noop().clone()));
        snapshots.send_request(&topology.sequencer, &mut context);
        snapshots.hear(NodeId(0), snapshots.in_flight[0].number, reply([0; 3]), Time::ZERO);
        context.now = Time::ZERO + timing::JITTER;
        snapshots.hedge(&topology, &mut context);
        assert_eq!(Vec::from_iter(context.outbox.iter().map(|(to, _)| to.0)), [0, 1, 3, 2]);
    }

    #[test]
    fn a_relay_answers_nobody_who_came_after_the_request_left() {
        let (mut snapshots, mut context) =
            (Snapshots::default(), Context::new(NodeId(9), 0, Waker::noop().clone()));
        for asker in [7, 8] {
            snapshots.ask(NodeId(asker), 0);
            snapshots.ask_relay(Duration::ZERO, &mut context);
        }
        assert_eq!(snapshots.take_answers(Time::ZERO).count(), 0);
        snapshots.hear_relay(NodeId(1), snapshots.in_flight[0].number, Snapshot::default(), Time::ZERO);
        assert_eq!(Vec::from_iter(snapshots.take_answers(Time::ZERO).map(|(asker, _)| asker.0)), [7]);
    }

    #[test]
    fn a_snapshot_is_the_oldest_cut_that_is_fresh() {
        let answer = |known: u64, synced: Option<u64>| {
            let (mut snapshots, mut context) =
                (Snapshots::default(), Context::new(NodeId(9), 0, Waker::noop().clone()));
            (1..=known).for_each(|epoch| snapshots.note_cut(Snapshot::at(Epoch(epoch))));
            snapshots.ask(NodeId(8), 0);
            match synced {
                Some(_) => snapshots.send_request(&[0, 1].map(NodeId), &mut context),
                None => snapshots.ask_relay(Duration::ZERO, &mut context),
            }
            (1..=5).for_each(|epoch| snapshots.note_cut(Snapshot::at(Epoch(epoch))));
            let number = snapshots.in_flight[0].number;
            match synced.map(|synced| ReadIndex { synced: Epoch(synced), ..reply([0; 3]) }) {
                Some(said) => {
                    (0..2).for_each(|it| snapshots.hear(NodeId(it), number, said.clone(), Time::ZERO))
                }
                None => snapshots.hear_relay(NodeId(1), number, Snapshot::at(Epoch(5)), Time::ZERO),
            }
            match snapshots.take_answers(Time::ZERO).next() {
                Some((_, FromRouter::Snapshot { snapshot, .. })) => Some(snapshot.epoch.0),
                _ => None,
            }
        };
        let answers = [answer(1, Some(3)), answer(4, Some(3)), answer(1, Some(6)), answer(1, None)];
        assert_eq!(answers, [Some(3), Some(4), None, Some(5)]);
    }

    #[test]
    fn the_leader_is_asked_as_soon_as_a_follower_has_missed_a_cut() {
        let topology = Topology { sequencer: [0, 1, 2].map(NodeId).to_vec(), ..Topology::empty(1) };
        let (mut snapshots, mut context) =
            (Snapshots::default(), Context::new(NodeId(9), 0, Waker::noop().clone()));
        let mut asked_after = |pushes: &[(u64, u64)]| {
            for &(replica, epoch) in pushes {
                snapshots.hear_cut(NodeId(replica), Snapshot::at(Epoch(epoch)), context.now);
            }
            snapshots.ask_majority(&topology, &mut context);
            context.outbox.drain(..).count()
        };
        // The first request is also a probe.
        asked_after(&[(1, 1), (2, 1)]);
        assert_eq!([asked_after(&[(1, 2)]), asked_after(&[(1, 3)]), asked_after(&[(2, 3)])], [2, 3, 2]);
    }

    #[test]
    fn one_whose_peer_is_only_slow_does() {
        assert!(is_answered(&[(0, 0, 5), (0, 1, 20), (1, 0, 20)]));
    }

    #[test]
    fn two_that_always_answer_some_counts_apart_give_a_snapshot() {
        let (voters, mut snapshots) = ([0, 1, 2].map(NodeId), Snapshots::default());
        let mut context = Context::new(NodeId(9), 0, Waker::noop().clone());
        snapshots.ask(NodeId(8), 0);
        for request in 0..10 {
            snapshots.send_request(&voters, &mut context);
            for from in 0..2 {
                let rollback_counter = 6 * request as u64 + 3 * from;
                snapshots.hear(
                    NodeId(from),
                    snapshots.in_flight[request].number,
                    reply([rollback_counter, rollback_counter, 0]),
                    Time::ZERO,
                );
            }
            if snapshots.take_answers(Time::ZERO).count() == 1 {
                return;
            }
        }
        panic!("each reply outdated the one before");
    }

    #[test]
    fn a_later_reply_does_not_undo_what_the_first_showed_of_another() {
        let voters = [0, 1, 2].map(NodeId).to_vec();
        let replies = [(NodeId(0), reply([5, 9, 0])), (NodeId(1), reply([8, 2, 0]))].into();
        let mut request = Request {
            number: 0,
            sent: Time::ZERO,
            known: Snapshot::default(),
            askers: Vec::new(),
            asked: Vec::new(),
            replies,
            relayed: None,
        };
        request.renew_reply(NodeId(0), &reply([8, 12, 0]));
        assert!(!request.has_majority(&voters, |_| true));
    }

    #[test]
    fn a_replaced_disk_does_not_hide_what_its_successor_knows_of_another() {
        let voters = [0, 1, 2].map(NodeId).to_vec();
        let after_replacement = |rollback_counters| {
            let mut said = reply(rollback_counters);
            said.incarnations[0] = said.incarnations[0].next(0);
            said
        };
        let replies = [(NodeId(0), reply([5, 1, 0])), (NodeId(1), after_replacement([8, 2, 0]))].into();
        let mut request = Request {
            number: 0,
            sent: Time::ZERO,
            known: Snapshot::default(),
            askers: Vec::new(),
            asked: Vec::new(),
            replies,
            relayed: None,
        };
        request.renew_reply(NodeId(0), &after_replacement([8, 12, 0]));
        assert!(!request.has_majority(&voters, |_| true), "the second has been put back");
    }
}
