//! Steers each append to the least busy journal that is known to be awake.
//!
//! Every answer of a journal has its *delay*: how long entries have lately queued and been replicated there. With the way
//! to its leader, that is its *cost*. A thread has one journal in use and keeps an eye on an *alternative*, and each append
//! goes to the alternative if that is clearly cheaper. Choosing among all journals for each append would walk into every
//! pause in the cluster, and would send more, smaller messages.
//!
//! Journals that are about as cheap as each other count as tied, so calm ones do not take turns. A tie goes to a leader on
//! the gateway's own machine. If there are several, they work in *shifts*, which all threads tell by their clocks: a batch
//! costs the same however few entries it has, so one busy journal is cheaper than three.
//!
//! Each further peer costs packets, unless the gateway's other threads have it too. So they all try the same strangers at the
//! same moments, and break ties among journals elsewhere by the same *rank*.
//!
//! A machine that loses packets answers promptly most of the time. So a leader elsewhere that has fallen silent, or
//! whose connection has broken, is *shunned* for a while, however it answers then.

mod link;

use crate::Config;
use crate::cadence::Patience;
use crate::stopwatch::Stopwatch;
use flow::{Beat, Latency};
use link::{Link, Request};
use protocol::message::append::{Append, AppendReply, BasedAppend, KeepCut};
use protocol::{
    AttemptId, Basis, Context, CutId, JournalId, JournalSpec, NodeId, Time, Topology, limits, timing,
};
use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

/// A journal is given appends only if it has answered one of the last two surveys.
const KNOWN_AWAKE_FOR: Duration =
    SURVEY_INTERVAL.saturating_add(SURVEY_INTERVAL).saturating_add(timing::JITTER);
const SURVEY_INTERVAL: Duration = timing::RETRY_INTERVAL;
/// While no journal is known to be awake.
const URGENT_SURVEY_INTERVAL: Duration = timing::ROUND_TRIP;
/// So many on this machine, and so many others while a better alternative is wanted.
const JOURNALS_SURVEYED: usize = 2;
/// Otherwise one is tried this often. A probe costs packets, and keeps an idle journal from dozing.
const SEARCH_INTERVAL: Duration = SURVEY_INTERVAL.saturating_mul(100);
/// On a bad day no journal is good. So after so many surveys that have searched, the next ones come only this often, for as
/// long as the two journals in view answer.
const EAGER_SEARCHES: u32 = 4;
const PATIENT_SEARCH_INTERVAL: Duration = SURVEY_INTERVAL.saturating_mul(10);
/// An alternative that costs more than this, beyond the distance, may itself be busy.
const GOOD_COST: Duration = timing::JITTER;
/// Long beside the differences between the clocks of a gateway's threads, which count from their starts.
const SHIFT: Duration = timing::MAX_DELAY;
/// How often ties are looked at again.
const REVIEW_INTERVAL: Duration = timing::REVIEW_INTERVAL;
/// A journal with this many unanswered appends gets no more.
const MAX_UNANSWERED: usize = limits::BACKLOG;
const SHUNNING_TIME: Duration = timing::STEP_TIMEOUT;

#[derive(Default)]
pub struct Journals {
    journals: BTreeMap<JournalId, Link>,
    /// The one in use, and when ties were last looked at.
    current: Option<(JournalId, Time)>,
    /// The cheapest of the others, as of the last survey.
    alternative: Option<JournalId>,
    /// The delays that our own appends have met.
    usual: Latency,
    /// Replicas of journals, each with the end of its time.
    shunned: BTreeMap<NodeId, Time>,
    surveyed: Time,
    /// The surveys that have searched for a better journal in this [`SEARCH_INTERVAL`].
    searches: u32,
    last_number: u64,
    /// That of this thread's commits.
    pub patience: Patience,
    pub stopwatch: Stopwatch,
}

/// A difference of less than this is within the noise of a journal that has this `cost`.
fn margin(cost: Duration) -> Duration {
    cost / 2 + timing::RESOLUTION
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
        let is_sound = |id: &JournalId| {
            self.is_usable(*id, topology, now) && !self.is_shunned(*id, topology, config, now)
        };
        let Some((id, reviewed)) =
            self.current.filter(|(id, at)| is_sound(id) && now - *at < REVIEW_INTERVAL)
        else {
            return self.review(topology, config, context);
        };
        let is_clearly_cheaper = |other: &JournalId| {
            is_sound(other) && {
                let cost = self.cost(*other, now);
                cost + margin(cost) < self.cost(id, now)
            }
        };
        let Some(other) = self.alternative.filter(is_clearly_cheaper) else { return Some(id) };
        (self.current, self.alternative) = (Some((other, reviewed)), Some(id));
        Some(other)
    }

    /// Takes the most preferred of those that tie for the cheapest.
    fn review(&mut self, topology: &Topology, config: &Config, context: &mut Context) -> Option<JournalId> {
        let now = context.now;
        let mut candidates = self.candidates(topology, config, now);
        let least = candidates.iter().map(|id| self.cost(*id, now)).min()?;
        // With each shift, the threads of a gateway that has no leader beside it come together again.
        let stayer = self.current.filter(|(_, at)| shift_at(*at) == shift_at(now)).map(|(id, _)| id);
        let shifts = Vec::from_iter(by_shift(topology, config, now).map(|(id, _)| *id));
        candidates.sort_by_key(|id| {
            (
                shifts.iter().position(|it| it == id).unwrap_or(usize::MAX),
                Some(*id) != stayer,
                rank(*id, config, context.me),
            )
        });
        // It takes less to keep a thread than to win it, or the noise would move it back and forth.
        let ties = |id: &JournalId| {
            self.cost(*id, now) <= least + if Some(*id) == stayer { margin(least) } else { margin(least) / 2 }
        };
        let chosen = candidates.iter().copied().find(ties)?;
        if let Some((last, _)) =
            self.current.replace((chosen, now)).filter(|_| self.alternative == Some(chosen))
        {
            self.alternative = Some(last).filter(|last| *last != chosen);
        }
        self.choose_alternative(topology, config, context);
        Some(chosen)
    }

    /// Takes the most preferred of those that are as good as any.
    fn choose_alternative(&mut self, topology: &Topology, config: &Config, context: &Context) {
        let now = context.now;
        let mut others = self.candidates(topology, config, now);
        others.sort_by_cached_key(|id| rank(*id, config, context.me));
        others.retain(|id| self.current.is_none_or(|(current, _)| current != *id));
        let cheapest = others.iter().copied().min_by_key(|id| self.cost(*id, now));
        let is_as_good = |id: &JournalId| {
            let least = cheapest.map_or(Duration::ZERO, |cheapest| self.cost(cheapest, now));
            others.contains(id) && self.cost(*id, now) <= least + margin(least) / 2
        };
        let local = by_shift(topology, config, now).map(|(id, _)| *id);
        self.alternative = local.chain(others.iter().copied()).find(is_as_good);
    }

    /// Those that can be used, without the shunned unless all are.
    fn candidates(&self, topology: &Topology, config: &Config, now: Time) -> Vec<JournalId> {
        let mut usable =
            Vec::from_iter(self.journals.keys().copied().filter(|id| self.is_usable(*id, topology, now)));
        if !usable.iter().all(|id| self.is_shunned(*id, topology, config, now)) {
            usable.retain(|id| !self.is_shunned(*id, topology, config, now));
        }
        usable
    }

    fn cost(&self, id: JournalId, now: Time) -> Duration {
        self.journals[&id].cost(self.usual.mean(), now)
    }

    fn is_awake(&self, id: JournalId, now: Time) -> bool {
        self.journals.get(&id).is_some_and(|journal| {
            journal.answered_at.is_some_and(|answered| now - answered < KNOWN_AWAKE_FOR)
                && journal.unanswered.len() < MAX_UNANSWERED
        })
    }

    fn is_usable(&self, id: JournalId, topology: &Topology, now: Time) -> bool {
        self.is_awake(id, now) && topology.journals.get(&id).is_some_and(|spec| spec.open)
    }

    fn is_shunned(&self, id: JournalId, topology: &Topology, config: &Config, now: Time) -> bool {
        self.shunned.get(&self.journals[&id].leader).is_some_and(|until| now < *until)
            && !is_local(&topology.journals[&id], topology, config)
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
        let is_behind = |journal: &Link| cut.epoch.since(journal.cut) > timing::JITTER;
        if self.current.and_then(|(id, _)| self.journals.get(&id)).is_some_and(is_behind) {
            self.keep_cut(cut, context);
        }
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
        let (leader, append) = self.number(id, Some(attempt), append, context.now);
        match named {
            Some((basis, cut)) => context.send(leader, BasedAppend { append, basis, cut }),
            None => context.send(leader, append),
        }
    }

    /// A busy journal may leave it unread until its next batch, so that wait is excused as it is for an append.
    fn probe(&mut self, id: JournalId, config: &Config, context: &mut Context) {
        let probe = Append { patience: self.patience.get(config), ..Append::default() };
        let (leader, probe) = self.number(id, None, probe, context.now);
        context.send(leader, probe);
    }

    /// Notes a request that is about to be sent, and returns it with its addressee.
    fn number(
        &mut self,
        id: JournalId,
        attempt: Option<AttemptId>,
        append: Append,
        now: Time,
    ) -> (NodeId, Append) {
        let journal = self.journals.get_mut(&id).expect("a journal that is asked is known");
        self.last_number += 1;
        let (number, patience, awaits_position) = (self.last_number, append.patience, append.wants_position);
        journal.unanswered.push_back(Request {
            number,
            sent: now,
            patience,
            attempt,
            awaits_position,
            placed_at: None,
        });
        (journal.leader, Append { number, term: journal.term, ..append })
    }

    /// Called while attempts are under way. The first survey overlaps their checks.
    pub fn survey(&mut self, topology: &Topology, config: &Config, context: &mut Context) -> Time {
        let now = context.now;
        let any_awake = self.current.is_some_and(|(id, _)| self.is_awake(id, now));
        let interval = if any_awake { SURVEY_INTERVAL } else { URGENT_SURVEY_INTERVAL };
        if now >= Beat::next_after(self.surveyed, interval) {
            let last = std::mem::replace(&mut self.surveyed, now);
            self.journals.retain(|id, _| topology.journals.contains_key(id));
            self.shunned.retain(|_, until| now < *until);
            self.choose_alternative(topology, config, context);
            for id in self.worth_asking(last, topology, config, context) {
                let journal = self.journals.entry(id).or_default();
                // Between regions an answer takes two trips: to the leader, and from there to a follower.
                let longest = config.ask_again_after.saturating_add(topology.distance.saturating_mul(2));
                let (leader, is_silent) = (journal.leader, journal.silence(now) >= longest);
                if is_silent {
                    self.shunned.insert(leader, now + SHUNNING_TIME);
                }
                if is_silent || !topology.journals[&id].replicas.contains(&leader) {
                    journal.turn_to(successor(topology, id, leader), self.last_number);
                }
                if journal.unanswered.is_empty() {
                    self.probe(id, config, context);
                }
            }
        }
        Beat::next_after(self.surveyed, interval)
    }

    /// The two that are in view, those on this machine, and some others if a better one may be needed. The `last` survey
    /// was then.
    fn worth_asking(
        &mut self,
        last: Time,
        topology: &Topology,
        config: &Config,
        context: &Context,
    ) -> Vec<JournalId> {
        let now = context.now;
        let has_begun = |interval| now >= Beat::next_after(last, interval);
        let in_view = [self.current.map(|(id, _)| id), self.alternative];
        let is_sound = |id| self.is_usable(id, topology, now) && !self.is_shunned(id, topology, config, now);
        let is_good = |id| self.cost(id, now) <= GOOD_COST + topology.distance.saturating_mul(2);
        let are_sound = in_view.iter().all(|id| id.is_some_and(is_sound));
        let are_good = are_sound && in_view.into_iter().flatten().all(is_good);
        let searches = if has_begun(SEARCH_INTERVAL) { 0 } else { self.searches };
        self.searches = searches.saturating_add((!are_good).into());
        let strangers = match are_good {
            true => usize::from(has_begun(SEARCH_INTERVAL)),
            false if !are_sound || searches < EAGER_SEARCHES => JOURNALS_SURVEYED,
            false => usize::from(has_begun(PATIENT_SEARCH_INTERVAL)),
        };
        let open = topology.journals.iter().filter(|(_, spec)| strangers > 0 && spec.open);
        let mut asked = Vec::from_iter(open.map(|(id, _)| *id));
        let moment = Beat::next_after(now, URGENT_SURVEY_INTERVAL).micros;
        asked.sort_by_cached_key(|id| rank((*id, moment), config, context.me));
        asked.truncate(strangers);
        asked.extend(by_shift(topology, config, now).take(JOURNALS_SURVEYED).map(|(id, _)| *id));
        asked.extend(in_view.into_iter().flatten().filter(|id| self.is_usable(*id, topology, now)));
        asked
    }

    /// `leader` has put these appends in a batch. Returns the journal and the attempt of each.
    pub fn hear_placed(
        &mut self,
        leader: NodeId,
        numbers: &[u64],
        now: Time,
    ) -> impl Iterator<Item = (JournalId, AttemptId)> {
        let mut found = self.journals.iter_mut().find(|(_, journal)| journal.leader == leader);
        if let Some(((_, journal), last)) = found.as_mut().zip(numbers.last()) {
            journal.hear_placed(*last, now);
        }
        numbers.iter().filter_map(move |number| {
            let (id, journal) = found.as_ref()?;
            let place = journal.unanswered.binary_search_by_key(number, |append| append.number).ok()?;
            Some((**id, journal.unanswered[place].attempt?))
        })
    }

    /// `on_durable` is told of each attempt whose entry is now on a quorum of disks.
    pub fn receive(
        &mut self,
        from: NodeId,
        reply: AppendReply,
        topology: &Topology,
        config: &Config,
        on_durable: impl Fn(AttemptId),
        context: &mut Context,
    ) {
        let Some((&id, journal)) = self.journals.iter_mut().find(|(_, journal)| journal.leader == from)
        else {
            return;
        };
        let (number, term, held, delay) = match reply {
            AppendReply::Placed { .. } | AppendReply::Kept(_) => return,
            AppendReply::Durable { number, term } => (number, term, None, None),
            AppendReply::DurableAfter { number, term, held, delay } => (number, term, Some(held), delay),
            AppendReply::Refused { number, .. } if number <= journal.settled => return,
            AppendReply::Refused { leader, term, .. } => {
                let has_learned = leader.is_some_and(|leader| (leader, term) != (from, journal.term));
                journal.term = term;
                journal.turn_to(leader.unwrap_or_else(|| successor(topology, id, from)), self.last_number);
                if has_learned {
                    self.probe(id, config, context);
                }
                return;
            }
        };
        journal.term = term;
        let mut met = None;
        for request in journal.hear_durable(number, held, delay, context.now) {
            let Some(attempt) = request.attempt else { continue };
            self.stopwatch.add(context.now - request.sent);
            met = met.or(delay).or(Some(request.lateness(context.now)));
            on_durable(attempt);
        }
        met.into_iter().for_each(|delay| self.usual.observe(delay));
        if is_here(from, topology, config) {
            journal.forget_way();
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, topology: &Topology, now: Time) {
        if let Some((&id, journal)) = self.journals.iter_mut().find(|(_, journal)| journal.leader == peer) {
            self.shunned.insert(peer, now + SHUNNING_TIME);
            journal.turn_to(successor(topology, id, peer), self.last_number);
        }
    }
}

fn is_here(node: NodeId, topology: &Topology, config: &Config) -> bool {
    topology.nodes.get(&node).is_some_and(|spec| Some(&spec.machine) == config.machine.as_ref())
}

fn shift_at(time: Time) -> u64 {
    time.micros / SHIFT.as_micros() as u64
}

/// A random number for `what`, which is the same on all threads of a machine.
fn rank(what: impl std::hash::Hash, config: &Config, me: NodeId) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one((config.machine.as_ref().ok_or(me), what))
}

/// Whether the replica that should lead the journal is on our machine.
fn is_local(journal: &JournalSpec, topology: &Topology, config: &Config) -> bool {
    journal.replicas.first().is_some_and(|replica| is_here(*replica, topology, config))
}

/// The open journals that are led on our machine: first the one whose shift it is, and then those that follow it.
fn by_shift<'a>(
    topology: &'a Topology,
    config: &Config,
    now: Time,
) -> impl Iterator<Item = (&'a JournalId, &'a JournalSpec)> {
    let local = topology.journals.iter().filter(|(_, spec)| spec.open && is_local(spec, topology, config));
    let (count, shift) = (local.clone().count(), shift_at(now));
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
                    &config,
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
