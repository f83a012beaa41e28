//! Steers appends to a journal that is known to be awake.
//!
//! A gateway stays with one journal while it answers promptly, and keeps an eye on two others. When
//! a journal pauses, only the appends already on their way are caught. Choosing afresh for each
//! append would walk into every pause in the cluster, and would send more, smaller messages.
//!
//! It takes the journal that should make an append durable soonest. As a rule that is one whose leader is on
//! the gateway's own machine, but only for as long as the measurements say so.

use crate::Config;
use crate::stopwatch::Stopwatch;
use protocol::message::append::{Append, AppendReply, Entry};
use protocol::{AttemptId, Context, JournalId, JournalSpec, NodeId, Time, Topology};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A journal is given appends only if it has answered this recently.
const KNOWN_AWAKE_FOR: Duration = Duration::from_millis(60);
/// After this much silence another replica is asked who leads.
const GIVE_UP_ON_LEADER: Duration = Duration::from_millis(100);
const SURVEY_INTERVAL: Duration = Duration::from_millis(25);
/// While no journal is known to be awake.
const URGENT_SURVEY_INTERVAL: Duration = Duration::from_millis(5);
const JOURNALS_SURVEYED: usize = 2;
/// Moving on now and then evens out the load.
const LONGEST_STAY: Duration = Duration::from_millis(200);
/// Silence counts as a pause after three times the usual latency and this much.
const SLACK: Duration = Duration::from_millis(2);
/// A journal with this many unanswered appends gets no more.
const MAX_UNANSWERED: usize = 4096;

#[derive(Default)]
pub struct Journals {
    journals: BTreeMap<JournalId, Journal>,
    current: Option<(JournalId, Time)>,
    surveyed: Time,
    last_number: u64,
    pub stopwatch: Stopwatch,
}

#[derive(Default)]
struct Journal {
    /// A guess, unless `answered`.
    leader: NodeId,
    term: u64,
    answered: Option<Time>,
    /// The appends since its last answer, by rising number.
    unanswered: VecDeque<Unanswered>,
    probe: Option<(u64, Time)>,
    /// How long an append takes to become durable.
    latency: Duration,
}

struct Unanswered {
    number: u64,
    sent: Time,
    attempt: AttemptId,
}

impl Journal {
    fn is_awake(&self, now: Time) -> bool {
        self.answered.is_some_and(|answered| now - answered < KNOWN_AWAKE_FOR)
            && self.unanswered.len() < MAX_UNANSWERED
    }

    fn silence(&self, now: Time) -> Duration {
        let oldest = self.unanswered.front().map(|append| append.sent).or(self.probe.map(|(_, sent)| sent));
        oldest.map_or(Duration::ZERO, |sent| now - sent)
    }

    fn lose_leader(&mut self) {
        (self.answered, self.probe) = (None, None);
        self.unanswered.clear();
    }
}

impl Journals {
    /// `None` until some journal has answered a survey.
    pub fn choose(&mut self, topology: &Topology, now: Time) -> Option<JournalId> {
        let usable = |id: &JournalId, journal: &Journal| {
            journal.is_awake(now) && topology.journals.get(id).is_some_and(|spec| spec.open)
        };
        if let Some((id, since)) = self.current
            && let Some(journal) = self.journals.get(&id)
            && usable(&id, journal)
            && journal.silence(now) < 3 * journal.latency + SLACK
            && now - since < LONGEST_STAY
        {
            return Some(id);
        }
        let candidates = self.journals.iter().filter(|(id, journal)| usable(id, journal));
        let (&best, _) = candidates.min_by_key(|(_, journal)| journal.latency.max(journal.silence(now)))?;
        self.current = Some((best, now));
        Some(best)
    }

    pub fn append(
        &mut self,
        id: JournalId,
        attempt: AttemptId,
        entry: Entry,
        wants_position: bool,
        context: &mut Context,
    ) {
        let journal = self.journals.get_mut(&id).expect("a chosen journal is known");
        self.last_number += 1;
        journal.unanswered.push_back(Unanswered { number: self.last_number, sent: context.now, attempt });
        let append =
            Append { number: self.last_number, term: journal.term, entry: Some(entry), wants_position };
        context.send(journal.leader, append);
    }

    /// Called while attempts are under way. The first survey overlaps their checks.
    pub fn survey(&mut self, topology: &Topology, config: &Config, context: &mut Context) -> Time {
        let now = context.now;
        let any_awake =
            self.current.and_then(|(id, _)| self.journals.get(&id)).is_some_and(|it| it.is_awake(now));
        let interval = if any_awake { SURVEY_INTERVAL } else { URGENT_SURVEY_INTERVAL };
        if now >= self.surveyed + interval {
            self.surveyed = now;
            self.journals.retain(|id, _| topology.journals.contains_key(id));
            let open = topology.journals.iter().filter(|(_, spec)| spec.open);
            let machine = |replica: &NodeId| topology.nodes.get(replica).map(|spec| &spec.machine);
            let is_local = |(_, spec): &(_, &JournalSpec)| {
                config.machine.is_some() && spec.replicas.first().and_then(machine) == config.machine.as_ref()
            };
            let local = open.clone().filter(is_local).choose(&mut context.random);
            for (&id, spec) in
                open.choose_multiple(&mut context.random, JOURNALS_SURVEYED).into_iter().chain(local)
            {
                let journal = self.journals.entry(id).or_default();
                if !spec.replicas.contains(&journal.leader) || journal.silence(now) >= GIVE_UP_ON_LEADER {
                    journal.leader = successor(topology, id, journal.leader);
                    journal.lose_leader();
                }
                if journal.probe.is_none() && journal.unanswered.is_empty() {
                    self.probe(id, context);
                }
            }
        }
        self.surveyed + interval
    }

    fn probe(&mut self, id: JournalId, context: &mut Context) {
        let journal = self.journals.get_mut(&id).expect("a probed journal is known");
        self.last_number += 1;
        journal.probe = Some((self.last_number, context.now));
        context.send(
            journal.leader,
            Append { number: self.last_number, term: journal.term, entry: None, wants_position: false },
        );
    }

    /// The journal and the attempt of each of these appends to `leader`.
    pub fn appends_numbered(
        &self,
        leader: NodeId,
        numbers: &[u64],
    ) -> impl Iterator<Item = (JournalId, AttemptId)> {
        let found = self.journals.iter().find(|(_, journal)| journal.leader == leader);
        numbers.iter().filter_map(move |number| {
            let (&id, journal) = found?;
            let place = journal.unanswered.binary_search_by_key(number, |append| append.number).ok()?;
            Some((id, journal.unanswered[place].attempt))
        })
    }

    /// `on_durable` is told of each attempt whose entry is now on a quorum of disks.
    pub fn receive(
        &mut self,
        from: NodeId,
        reply: AppendReply,
        topology: &Topology,
        on_durable: impl Fn(AttemptId),
        context: &mut Context,
    ) {
        let Some((&id, journal)) = self.journals.iter_mut().find(|(_, journal)| journal.leader == from)
        else {
            return;
        };
        match reply {
            AppendReply::Placed { .. } => {}
            AppendReply::Durable { number, term } => {
                (journal.term, journal.answered) = (term, Some(context.now));
                let probe = journal.probe.take_if(|(probe, _)| *probe <= number);
                let answered = journal.unanswered.partition_point(|append| append.number <= number);
                for append in journal.unanswered.range(..answered) {
                    self.stopwatch.add(context.now - append.sent);
                    on_durable(append.attempt);
                }
                let of_append =
                    journal.unanswered.drain(..answered).next().map(|append| context.now - append.sent);
                // An append makes a second round trip, to the followers, which a probe does not.
                let of_probe = probe.map(|(_, sent)| 2 * (context.now - sent));
                if let Some(sample) = of_append.or(of_probe) {
                    let is_first = journal.latency.is_zero();
                    journal.latency = if is_first { sample } else { (3 * journal.latency + sample) / 4 };
                }
            }
            AppendReply::Refused { number, leader, term } => {
                let appends = journal.unanswered.iter().map(|append| append.number);
                if !appends.chain(journal.probe.map(|(probe, _)| probe)).any(|own| own == number) {
                    return;
                }
                journal.lose_leader();
                let learned = leader.is_some_and(|leader| (leader, term) != (from, journal.term));
                journal.leader = leader.unwrap_or_else(|| successor(topology, id, from));
                journal.term = term;
                if learned {
                    self.probe(id, context);
                }
            }
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, topology: &Topology) {
        for (&id, journal) in self.journals.iter_mut().filter(|(_, journal)| journal.leader == peer) {
            journal.lose_leader();
            journal.leader = successor(topology, id, peer);
        }
    }
}

/// The replica to try after `replica`.
fn successor(topology: &Topology, journal: JournalId, replica: NodeId) -> NodeId {
    let replicas = topology.journals.get(&journal).map_or(&[][..], |spec| &spec.replicas);
    let after = replicas.iter().skip_while(|&&other| other != replica).nth(1);
    after.or(replicas.first()).copied().unwrap_or(replica)
}
