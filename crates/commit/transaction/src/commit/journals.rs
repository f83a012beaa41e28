//! Steers appends to the least busy of the nearest journals that are known to be awake.
//!
//! A gateway's thread stays with one journal while it answers promptly, and keeps an eye on two others. Choosing among
//! all of them for each append would walk into every pause in the cluster, and would send more, smaller messages.
//! It prefers a journal whose leader is on the gateway's own machine, unless that is clearly slower than another.
//!
//! If several leaders are on that machine, they work in *shifts*, which all threads tell by their clocks. A batch costs the
//! same however few entries it has, so one busy journal is cheaper than three. But each append goes to the next journal
//! if that has the shorter *backlog*. Appends that are merely on their way do not count, or the two would take turns.
//!
//! A machine that loses packets answers promptly most of the time. So a leader elsewhere that has fallen silent, or
//! whose connection has broken, is *shunned* for a while, however it answers then.

use crate::Config;
use crate::cadence::Patience;
use crate::stopwatch::Stopwatch;
use flow::ReplicaSelector;
use protocol::message::append::{Append, AppendReply, BasedAppend, KeepCut};
use protocol::{
    AttemptId, Basis, Context, CutId, Epoch, JournalId, JournalSpec, NodeId, Time, Topology, limits, timing,
};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A journal is given appends only if it has answered one of the last two surveys.
const KNOWN_AWAKE_FOR: Duration =
    SURVEY_INTERVAL.saturating_add(SURVEY_INTERVAL).saturating_add(timing::JITTER);
const SURVEY_INTERVAL: Duration = timing::RETRY_INTERVAL;
/// While no journal is known to be awake.
const URGENT_SURVEY_INTERVAL: Duration = timing::ROUND_TRIP;
const JOURNALS_SURVEYED: usize = 2;
/// Long beside the differences between the clocks of a gateway's threads, which count from their starts.
const SHIFT: Duration = timing::MAX_DELAY;
/// Moving on now and then evens out the load.
const LONGEST_STAY: Duration = timing::FAILURE_TIMEOUT;
/// An append makes a second round trip, to the followers, which a probe does not.
const PROBES_PER_APPEND: u32 = 2;
/// A journal with this many unanswered appends gets no more.
const MAX_UNANSWERED: usize = limits::BACKLOG;
const SHUNNING_TIME: Duration = timing::STEP_TIMEOUT;

pub struct Journals {
    journals: BTreeMap<JournalId, Journal>,
    selector: ReplicaSelector<JournalId>,
    /// The one in use, and since when.
    current: Option<(JournalId, Time)>,
    /// Another that is as near and as quick, and takes the appends while it is less busy.
    alternative: Option<JournalId>,
    /// Replicas of journals, each with the end of its time.
    shunned: BTreeMap<NodeId, Time>,
    surveyed: Time,
    last_number: u64,
    /// That of this thread's commits.
    pub patience: Patience,
    pub stopwatch: Stopwatch,
}

#[derive(Default)]
struct Journal {
    /// A guess, until it answers.
    leader: NodeId,
    term: u64,
    /// The appends since its last answer, by rising number.
    unanswered: VecDeque<Unanswered>,
    /// A refusal of a request up to this number is old news.
    settled: u64,
    /// The newest cut that this leader has been asked to keep.
    cut: Epoch,
}

struct Unanswered {
    number: u64,
    sent: Time,
    attempt: AttemptId,
}

impl Default for Journals {
    fn default() -> Journals {
        let (journals, current, shunned, surveyed, last_number, patience, stopwatch) = Default::default();
        let selector = ReplicaSelector::with_probe_weight(PROBES_PER_APPEND);
        Journals {
            alternative: None,
            journals,
            selector,
            current,
            shunned,
            surveyed,
            last_number,
            patience,
            stopwatch,
        }
    }
}

impl Journals {
    /// `None` until some journal has answered a survey.
    pub fn choose(
        &mut self,
        topology: &Topology,
        config: &Config,
        context: &mut Context,
    ) -> Option<JournalId> {
        let now = context.now;
        let is_usable = |id: &JournalId| {
            self.is_awake(*id, now) && topology.journals.get(id).is_some_and(|spec| spec.open)
        };
        let is_shunned = |id: &JournalId| {
            self.shunned.get(&self.journals[id].leader).is_some_and(|until| now < *until)
                && !is_local(&topology.journals[id], topology, config)
        };
        let is_prompt =
            |id: &JournalId| is_usable(id) && !is_shunned(id) && !self.selector.is_overdue(*id, now);
        if let Some((id, since)) =
            self.current.filter(|(id, since)| is_prompt(id) && now - *since < LONGEST_STAY)
        {
            let is_less_busy = |other: &JournalId| {
                let quickest = self.selector.expected(id, now).min(self.selector.expected(*other, now));
                let due = quickest + quickest / 2 + timing::RESOLUTION + self.patience.get(config);
                is_prompt(other) && self.backlog(*other, due, now) < self.backlog(id, due, now)
            };
            let Some(other) = self.alternative.filter(is_less_busy) else { return Some(id) };
            (self.current, self.alternative) = (Some((other, since)), Some(id));
            return Some(other);
        }
        let mut candidates: Vec<JournalId> = self.journals.keys().copied().filter(is_usable).collect();
        if !candidates.iter().all(is_shunned) {
            candidates.retain(|id| !is_shunned(id));
        }
        candidates.shuffle(&mut context.random);
        candidates.sort_by_key(|id| !is_local(&topology.journals[id], topology, config));
        let mut chosen = self.selector.choose(&candidates, now)?;
        // An idle journal answers a probe at once, so it always seems quicker than one that is at work.
        let usual = self.selector.usual().mean();
        let is_as_usual =
            |id: &JournalId| is_prompt(id) && self.selector.expected(*id, now) <= usual + usual / 2;
        if is_local(&topology.journals[&chosen], topology, config) {
            chosen = by_shift(topology, config, now)
                .next()
                .map(|(id, _)| *id)
                .filter(is_as_usual)
                .unwrap_or(chosen);
        }
        self.current = Some((chosen, now));
        self.alternative = candidates.into_iter().find(|&other| {
            other != chosen
                && is_local(&topology.journals[&other], topology, config)
                && self.selector.choose(&[other, chosen], now) == Some(other)
        });
        Some(chosen)
    }

    /// Asks the journal that was chosen last to keep `cut`, and returns its leader.
    pub fn keep_cut(&mut self, cut: CutId, context: &mut Context) -> Option<NodeId> {
        let journal = self.journals.get_mut(&self.current?.0)?;
        journal.cut = cut.epoch;
        context.send(journal.leader, KeepCut(cut));
        Some(journal.leader)
    }

    /// The same, unless it has been asked for one that is nearly as new. Under load it has, for an earlier commit's sake.
    pub fn keep_cut_if_newer(&mut self, cut: CutId, context: &mut Context) {
        let is_behind = |journal: &Journal| cut.epoch.since(journal.cut) > timing::JITTER;
        if self.current.and_then(|(id, _)| self.journals.get(&id)).is_some_and(is_behind) {
            self.keep_cut(cut, context);
        }
    }

    /// How many appends the journal has left unanswered for longer than `due`.
    fn backlog(&self, id: JournalId, due: Duration, now: Time) -> usize {
        self.journals[&id].unanswered.partition_point(|append| now - append.sent > due)
    }

    fn is_awake(&self, id: JournalId, now: Time) -> bool {
        self.selector.answered_at(id).is_some_and(|answered| now - answered < KNOWN_AWAKE_FOR)
            && self.journals.get(&id).is_some_and(|journal| journal.unanswered.len() < MAX_UNANSWERED)
    }

    /// Fills in the number and the term. Only from version 10 on does an append name its basis and a cut.
    pub fn append(
        &mut self,
        id: JournalId,
        attempt: AttemptId,
        append: Append,
        named: Option<(Basis, CutId)>,
        context: &mut Context,
    ) {
        let journal = self.journals.get_mut(&id).expect("a chosen journal is known");
        self.last_number += 1;
        journal.unanswered.push_back(Unanswered { number: self.last_number, sent: context.now, attempt });
        // A journal is not slow for the time that we let it wait.
        self.selector.sent(id, self.last_number, context.now + append.patience);
        let append = Append { number: self.last_number, term: journal.term, ..append };
        match named {
            Some((basis, cut)) => context.send(journal.leader, BasedAppend { append, basis, cut }),
            None => context.send(journal.leader, append),
        }
    }

    /// Called while attempts are under way. The first survey overlaps their checks.
    pub fn survey(&mut self, topology: &Topology, config: &Config, context: &mut Context) -> Time {
        let now = context.now;
        let any_awake = self.current.is_some_and(|(id, _)| self.is_awake(id, now));
        let interval = if any_awake { SURVEY_INTERVAL } else { URGENT_SURVEY_INTERVAL };
        if now >= self.surveyed + interval {
            self.surveyed = now;
            self.journals.retain(|id, _| topology.journals.contains_key(id));
            self.shunned.retain(|_, until| now < *until);
            let open = topology.journals.iter().filter(|(_, spec)| spec.open);
            let local = by_shift(topology, config, now).take(JOURNALS_SURVEYED);
            // Each probe of another machine is two packets, which is too much for a third choice.
            let is_prompt = |id| self.is_awake(id, now) && !self.selector.is_overdue(id, now);
            let has_two =
                self.current.is_some_and(|(id, _)| is_prompt(id)) && self.alternative.is_some_and(is_prompt);
            let others =
                if has_two { usize::from(context.random.random_ratio(1, 8)) } else { JOURNALS_SURVEYED };
            for (&id, spec) in open.choose_multiple(&mut context.random, others).into_iter().chain(local) {
                let leader = self.journals.entry(id).or_default().leader;
                // Between regions an answer takes two trips: to the leader, and from there to a follower.
                let longest = config.ask_again_after.saturating_add(topology.distance.saturating_mul(2));
                let is_silent = self.selector.silence(id, now) >= longest;
                if is_silent {
                    self.shunned.insert(leader, now + SHUNNING_TIME);
                }
                if is_silent || !spec.replicas.contains(&leader) {
                    self.turn_to(id, successor(topology, id, leader));
                }
                if !self.selector.is_awaited(id) {
                    // A busy journal answers a probe with its next batch. Unless that wait is excused, as it is for an
                    // append, our own journal seems slow for as long as another gateway uses it, and we never come home.
                    let excuse = if is_local(spec, topology, config) {
                        self.patience.get(config)
                    } else {
                        Duration::ZERO
                    };
                    self.probe(id, excuse, context);
                }
            }
        }
        self.surveyed + interval
    }

    /// Takes `leader` for the journal's leader. It is given no appends until it has answered.
    fn turn_to(&mut self, id: JournalId, leader: NodeId) {
        let journal = self.journals.entry(id).or_default();
        *journal = Journal { leader, term: journal.term, settled: self.last_number, ..Journal::default() };
        self.selector.forget(id);
    }

    fn probe(&mut self, id: JournalId, excuse: Duration, context: &mut Context) {
        let journal = self.journals.get_mut(&id).expect("a probed journal is known");
        self.last_number += 1;
        self.selector.probed(id, self.last_number, context.now + excuse);
        context.send(
            journal.leader,
            Append { number: self.last_number, term: journal.term, ..Append::default() },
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
            AppendReply::Placed { .. } | AppendReply::Kept(_) => {}
            AppendReply::Durable { number, term } => {
                journal.term = term;
                journal.settled = journal.settled.max(number);
                self.selector.answered(id, number, context.now);
                while let Some(append) = journal.unanswered.pop_front_if(|append| append.number <= number) {
                    self.stopwatch.add(context.now - append.sent);
                    on_durable(append.attempt);
                }
            }
            AppendReply::Refused { number, .. } if number <= journal.settled => {}
            AppendReply::Refused { leader, term, .. } => {
                let has_learned = leader.is_some_and(|leader| (leader, term) != (from, journal.term));
                journal.term = term;
                self.turn_to(id, leader.unwrap_or_else(|| successor(topology, id, from)));
                if has_learned {
                    self.probe(id, Duration::ZERO, context);
                }
            }
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, topology: &Topology, now: Time) {
        if let Some((&id, _)) = self.journals.iter().find(|(_, journal)| journal.leader == peer) {
            self.shunned.insert(peer, now + SHUNNING_TIME);
            self.turn_to(id, successor(topology, id, peer));
        }
    }
}

/// Whether the replica that should lead the journal is on our machine.
fn is_local(journal: &JournalSpec, topology: &Topology, config: &Config) -> bool {
    let first = journal.replicas.first().and_then(|replica| topology.nodes.get(replica));
    first.is_some_and(|spec| Some(&spec.machine) == config.machine.as_ref())
}

/// The open journals that are led on our machine: first the one whose shift it is, and then those that follow it.
fn by_shift<'a>(
    topology: &'a Topology,
    config: &Config,
    now: Time,
) -> impl Iterator<Item = (&'a JournalId, &'a JournalSpec)> {
    let local = topology.journals.iter().filter(|(_, spec)| spec.open && is_local(spec, topology, config));
    let (count, shift) = (local.clone().count(), now.micros / SHIFT.as_micros() as u64);
    local.cycle().skip(shift as usize % count.max(1)).take(count)
}

/// The replica to try after `replica`.
fn successor(topology: &Topology, journal: JournalId, replica: NodeId) -> NodeId {
    let replicas = topology.journals.get(&journal).map_or(&[][..], |spec| &spec.replicas);
    let after = replicas.iter().skip_while(|&&other| other != replica).nth(1);
    after.or(replicas.first()).copied().unwrap_or(replica)
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Message, NodeSpec, Role};
    use std::task::Waker;

    /// Appends once a millisecond for four seconds, beside two leaders. `takes` gives the milliseconds that one of them
    /// needs for an append at some time. A probe is always answered as quickly as if the journal were idle.
    /// Returns how many appends took over 10 ms, and how often the journal was changed.
    fn sell(takes: impl Fn(usize, u64) -> u64) -> (usize, usize) {
        let (mut topology, config) =
            (Topology::empty(1), Config { machine: Some("here".into()), ..Config::default() });
        let leaders = [0, 1].map(|id| {
            let leader = topology.add_node(NodeSpec::new(Role::Journal, "", "here"));
            topology
                .journals
                .insert(JournalId(id), JournalSpec { replicas: vec![leader], open: true, founding: false });
            leader
        });
        let (mut journals, mut context) =
            (Journals::default(), Context::new(NodeId(9), 1, Waker::noop().clone()));
        let (mut answers, mut chosen) = (Vec::<(u64, NodeId, u64)>::new(), Vec::new());
        for millis in 100..4_100 {
            context.now = Time::ZERO + Duration::from_millis(millis);
            for (_, leader, number) in answers.extract_if(.., |(due, ..)| *due <= millis) {
                journals.receive(
                    leader,
                    AppendReply::Durable { number, term: 1 },
                    &topology,
                    |_| {},
                    &mut context,
                );
            }
            journals.survey(&topology, &config, &mut context);
            if let Some(id) = journals.choose(&topology, &config, &mut context) {
                let append = Append { wants_position: true, ..Append::default() };
                journals.append(id, AttemptId::default(), append, None, &mut context);
                chosen.push((id, takes(id.0 as usize, millis)));
            }
            for (leader, message) in context.outbox.drain(..) {
                let Message::Append(Append { number, wants_position, .. }) = message else { continue };
                let time = if wants_position { takes(usize::from(leader == leaders[1]), millis) } else { 2 };
                answers.push((millis + time, leader, number));
            }
        }
        (
            chosen.iter().filter(|it| it.1 > 10).count(),
            chosen.windows(2).filter(|it| it[0].0 != it[1].0).count(),
        )
    }

    #[test]
    fn two_calm_journals_do_not_take_turns() {
        let (_, changes) = sell(|_, _| 4);
        assert!(changes <= 16, "{changes} changes in 16 stays");
    }

    #[test]
    fn a_journal_is_left_while_its_queue_is_still_short() {
        // In turn, each gets busier for a while, too gradually ever to be overdue.
        let (slow, _) = sell(|journal, millis| {
            4 + if millis / 430 % 2 == journal as u64 { millis % 430 / 10 } else { 0 }
        });
        assert!(slow < 100, "{slow} of 4,000 appends queued");
    }
}
