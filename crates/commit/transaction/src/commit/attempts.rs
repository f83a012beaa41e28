//! One attempt to commit: collect every grant, append once, and read the verdict off the stream.
//!
//! Invariant: an attempt is called void only if it was never sent, or once the stream has passed its
//! deadline or its generation without its receipt. Its intents are given back early only if it was
//! never sent, or is void.
//!
//! From version 10 on, a start of the whole cluster may commit an entry whose verdict the sequencer has forgotten. So each
//! entry names its [`Basis`], and whatever follows from a void names the cut that made it so.

use crate::admission::backlog::LONG_UNREAD;
use crate::admission::limiter::Permit;
use crate::commit::grants::{Grants, LeaseIds, Progress};
use crate::commit::journals::Journals;
use crate::commit::unacknowledged::Unacknowledged;
use crate::locks::checkers::Checkers;
use crate::oneshot::Sender;
use crate::stopwatch::Stopwatch;
use crate::stream::Stream;
use crate::{Config, Trace};
use flow::{Backoff, Latency};
use protocol::message::append::{Append, Appended, Entry, Verdict};
use protocol::message::check::{Check, Grant, ReadWriteSet, Refusal, ToChecker};
use protocol::message::cut::Cut;
use protocol::{
    AttemptId, Basis, Changes, ClusterVersion, Context, Epoch, Generation, HashMap, JournalId, NodeId,
    Position, Throttled, Time, Topology, TransactionId, timing,
};

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const LONGEST_DEADLINE: Duration = timing::MAX_DELAY;
/// A slow guess at how fast a large entry gets through checkers, a journal and routers.
const BYTES_PER_MILLISECOND: usize = 8 << 10;
const REVIEW_INTERVAL: Duration = timing::HEARTBEAT;

pub struct Attempt {
    pub id: AttemptId,
    pub transaction: TransactionId,
    pub generation: Generation,
    pub read_write_sets: BTreeMap<NodeId, ReadWriteSet>,
    pub lease_ids: LeaseIds,
    pub changes: Changes,
    /// How many of the transaction's attempts have gone void. Each doubles the time allowed.
    pub voids: u32,
    /// The commit is young enough for [`OrderingTime`] to cut this attempt short.
    pub may_hurry: bool,
    /// That of a checker which is behind. It is kept until all have granted.
    pub permit: Option<Permit>,
    /// Others are likely to wait for it, whether or not a checker has said so.
    pub is_urgent: bool,
    pub trace: Trace,
}

pub enum Fate {
    Committed(Epoch),
    Refused(Refusal),
    Void(Void),
    Unknown,
}

#[derive(Clone, Copy, Default)]
pub struct Void {
    /// Its deadline was one that [`OrderingTime`] had brought forward.
    pub was_cut_short: bool,
    /// A sequencer that forgets the cut of this epoch may recover its entry.
    pub rests_on: Option<Epoch>,
}

/// Bounded by the number of transactions, each of which makes one attempt at a time.
#[derive(Default)]
pub struct Attempts {
    /// Those whose checkers have been asked before COMMIT, each with whoever waits for their next answer.
    early: HashMap<AttemptId, (Grants, Option<Sender<()>>)>,
    /// Not yet begun. They wait here while a key that they write is throttled.
    submitted: VecDeque<(Attempt, Sender<Fate>, Option<Time>)>,
    /// What was throttled when those that wait were last looked at.
    throttled: Throttled,
    live: BTreeMap<AttemptId, Box<Live>>,
    /// Those with every grant, which wait for a journal.
    granted: VecDeque<AttemptId>,
    /// Where entries are in their journals, until a cut goes that far.
    placed: Vec<(AttemptId, Appended)>,
    pub unacknowledged: Unacknowledged,
    /// The newest that any checker has named.
    granted_basis: Basis,
    /// How far the stream had got when attempts were last found void.
    expired_by: Basis,
    /// The latest attempt whose fate the cuts will not tell.
    left_to_stream: Option<AttemptId>,
    /// How long an attempt takes to be ordered, by the epochs.
    latency: Latency,
    /// Only a commit shows the latency, so if it outgrows every deadline nothing would ever tell us.
    /// While nothing commits, new transactions therefore inherit the doubling of those before them.
    doublings: u32,
    ordering_time: OrderingTime,
    next_review: Time,
    /// Some checks may be lost. They are repeated at a pace, since their checker may be dead.
    has_lost_checks: bool,
    next_repetition: Time,
    /// Counted in reviews, so that our own pauses make no outcome unknown.
    time_awake: Duration,
    commits: u64,
    /// Those that were known from a cut, before their receipts came.
    commits_by_cut: u64,
    /// The checks that a commit needed, and how many of them had been sent before it.
    checks: u64,
    checks_sent_early: u64,
    refusals: u64,
    voids: u64,
    unknowns: u64,
    pub checking: Stopwatch,
    /// From the last grant to the receipt.
    pub ordering: Stopwatch,
}

/// Grants are asked to last this much longer than an entry is given. If a stalled checker used up the entry's time, the
/// entry would go void, and be checked again by the same checker. Only the intents of a dead gateway last the longer for it.
fn time_for_checks(config: &Config) -> Duration {
    2 * config.least_deadline.min(LONGEST_DEADLINE)
}

/// How long a small entry is given from its append. That cannot be repeated, so one that is lost costs all the time
/// until its deadline, and slow checks may have stretched that to seconds.
#[derive(Default)]
struct OrderingTime {
    latency: Latency,
    /// How many entries in a row have not made it, with no commit between. One may have been lost, so it doubles nothing.
    misses: u32,
}

impl OrderingTime {
    const LEAST: Duration = timing::FAILURE_TIMEOUT;
    /// After so many, a transaction is given all its time, however quickly others commit.
    const MOST_VOIDS: u32 = 8;

    fn allowed(&self) -> Duration {
        let first = Self::LEAST.max(3 * self.latency.mean());
        Backoff { first, longest: LONGEST_DEADLINE }.after_tries(self.misses.saturating_sub(1))
    }

    fn note_commit(&mut self, taken: Duration) {
        self.latency.observe(taken);
        self.misses = 0;
    }

    /// An entry was given so long, after so many `earlier` misses.
    fn note_miss(&mut self, given: Duration, earlier: u32) {
        if given >= Self::LEAST {
            self.misses = self.misses.max(earlier + 1);
        }
    }
}

struct Live {
    /// The epoch at which it began, plus the time allowed for its size.
    due: Epoch,
    deadline: Epoch,
    /// How long it is given from its append, if its grants last that long.
    allowed: Duration,
    generation: Generation,
    stage_began: Time,
    give_up: Duration,
    doublings: u32,
    commits_before: u64,
    grants: Grants,
    permit: Option<Permit>,
    transaction: TransactionId,
    changes: Changes,
    /// A checker may have moved it beyond all that this thread has heard.
    snapshot: Epoch,
    is_sent: bool,
    /// It was sent with its basis, so a start of the whole cluster may recover it.
    is_based: bool,
    /// A sequencer that forgets its commit is sure to recover it, or to raise the alarm.
    is_recoverable: bool,
    is_urgent: bool,
    /// Whether [`OrderingTime`] applies to it.
    is_hurried: bool,
    is_cut_short: bool,
    /// If it is hurried: the epoch at which it was sent, and [`OrderingTime::misses`] then.
    sent_at: Option<(Epoch, u32)>,
    sender: Sender<Fate>,
    trace: Trace,
}

impl Attempts {
    pub fn submit(&mut self, attempt: Attempt, sender: Sender<Fate>) {
        self.submitted.push_back((attempt, sender, None));
    }

    /// The grants of an attempt that has not reached COMMIT.
    pub fn open_early(&mut self, id: AttemptId, transaction: TransactionId) -> &mut Grants {
        &mut self.early.entry(id).or_insert_with(|| (Grants::new(id, transaction), None)).0
    }

    pub fn early(&self, id: AttemptId) -> Option<&Grants> {
        self.early.get(&id).map(|(grants, _)| grants)
    }

    pub fn close_early(&mut self, id: AttemptId) -> Option<Grants> {
        self.early.remove(&id).map(|(grants, _)| grants)
    }

    /// The answer to a checker's recall, unless the attempt has reached COMMIT.
    pub fn take_back_early(&mut self, id: AttemptId, checker: NodeId) -> Option<Check> {
        self.early.get_mut(&id)?.0.take_back(checker)
    }

    /// The same for a checker that has recalled the transaction's foreseen lock, since its check covers the same rows.
    pub fn take_back_early_of(&mut self, transaction: TransactionId, checker: NodeId) -> Option<Check> {
        self.early.values_mut().find(|(grants, _)| grants.transaction == transaction)?.0.take_back(checker)
    }

    /// Tells `sender` of the next answer to an early check.
    pub fn await_early(&mut self, id: AttemptId, sender: Sender<()>) {
        match self.early.get_mut(&id) {
            Some((_, waiter)) => *waiter = Some(sender),
            None => sender.send(()),
        }
    }

    /// The deadline for an early check. Half of its time is for the transaction to get to COMMIT.
    pub fn early_deadline(&self, present: Epoch, config: &Config) -> Epoch {
        present.after(2 * self.usual_time(config) + time_for_checks(config))
    }

    /// How long an ordinary attempt is given.
    pub fn usual_time(&self, config: &Config) -> Duration {
        self.latency.timeout().clamp(config.least_deadline.min(LONGEST_DEADLINE), LONGEST_DEADLINE)
    }

    /// A checker has answered by the cuts up to `basis`.
    pub fn note_basis(&mut self, basis: Basis) {
        self.granted_basis = self.granted_basis.max(basis);
    }

    pub fn checked(
        &mut self,
        from: NodeId,
        id: AttemptId,
        revision: u32,
        result: Result<Grant, Refusal>,
        context: &mut Context,
    ) {
        if let Some((grants, waiter)) = self.early.get_mut(&id) {
            grants.hear_early(from, revision, result);
            return waiter.take().into_iter().for_each(|waiter| waiter.send(()));
        }
        let Some(live) = self.live.get_mut(&id) else { return };
        live.trace.note(format_args!("checker {from} {}", if result.is_ok() { "grants" } else { "refuses" }));
        match live.grants.hear(from, revision, result, live.deadline) {
            Progress::Nothing => {}
            Progress::AskAgain(check) => {
                self.checks_sent_early -= 1;
                context.send(from, ToChecker::Check(check));
            }
            Progress::Refused(refusal) => self.end(id, Fate::Refused(refusal), context),
            Progress::AllGranted => {
                live.permit = None;
                self.checking.add(context.now - std::mem::replace(&mut live.stage_began, context.now));
                self.granted.push_back(id);
            }
        }
    }

    /// What was on its way to or from `peer` may be lost. To wait for the deadline would take up to two seconds.
    pub fn note_cut_off(&mut self, peer: NodeId) {
        let early = self.early.values_mut().map(|(grants, _)| grants);
        early.chain(self.live.values_mut().map(|live| &mut live.grants)).for_each(|it| it.note_cut_off(peer));
        self.has_lost_checks = true;
    }

    /// Returns when to call again.
    fn repeat_lost_checks(&mut self, context: &mut Context) -> Time {
        if self.has_lost_checks && context.now >= self.next_repetition {
            (self.has_lost_checks, self.next_repetition) = (false, context.now + timing::RETRY_INTERVAL);
            for live in self.live.values_mut() {
                while let Some((checker, check, was_early)) = live.grants.repeat_lost(live.deadline) {
                    assert!(!live.is_sent, "{:?} was sent without the grant of {checker}", check.attempt);
                    live.trace.note(format_args!("asks checker {checker} again"));
                    self.checks_sent_early -= u64::from(was_early);
                    context.send(checker, ToChecker::Check(check));
                }
            }
        }
        if self.has_lost_checks { self.next_repetition } else { Time::NEVER }
    }

    pub fn committed(&mut self, id: AttemptId, epoch: Epoch, now: Time) {
        if let Some(live) = self.live.remove(&id) {
            live.trace.note(format_args!("committed at {epoch}"));
            self.ordering.add(now - live.stage_began);
            self.latency.observe(epoch.since(live.due));
            if let Some((sent_at, _)) = live.sent_at {
                self.ordering_time.note_commit(epoch.since(sent_at));
            }
            (self.commits, self.doublings) = (self.commits + 1, 0);
            if live.is_recoverable {
                self.unacknowledged.keep_soon(epoch, now);
                return live.sender.send(Fate::Committed(epoch));
            }
            self.unacknowledged.add(epoch, live.give_up, live.sender, live.trace);
        }
    }

    /// Has `epoch` acknowledged as if an attempt of ours had committed in it.
    pub fn acknowledge(&mut self, epoch: Epoch, timeout: Duration, sender: Sender<Fate>) {
        self.unacknowledged.add(epoch, self.time_awake + timeout, sender, Trace::default());
    }

    /// Adds to the trace of an attempt that is still under way.
    pub fn trace(&self, id: AttemptId, what: std::fmt::Arguments<'_>) {
        self.live.get(&id).into_iter().for_each(|live| live.trace.note(what));
    }

    /// The leader of `journal` has put the attempt's entry at `position` in its log. Returns whose entry that is.
    pub fn placed(
        &mut self,
        id: AttemptId,
        journal: JournalId,
        position: Position,
    ) -> Option<(TransactionId, Appended, Changes)> {
        let live = self.live.get(&id)?;
        live.trace.note(format_args!("the leader of {journal} has it, at index {}", position.index));
        let entry = Appended { journal, position, deadline: live.deadline, generation: live.generation };
        self.placed.push((id, entry));
        Some((live.transaction, entry, live.changes.clone()))
    }

    /// Acknowledges the entries that `cut` commits. Whatever it cannot tell is left to the stream, and so is
    /// every void.
    pub fn judge_by_cut(&mut self, last: &Cut, cut: &Cut, now: Time) {
        // Whoever changes the schema expects this gateway to know of it from then on.
        let needs_stream = |live: &Live| {
            cut.schema_changed == cut.epoch && live.changes.iter().any(|change| change.alters_schema())
        };
        let mut placed = std::mem::take(&mut self.placed);
        placed.retain(|&(id, entry)| {
            match entry.verdict(last, cut) {
                Verdict::NotYet => return true,
                _ if !self.live.contains_key(&id) => {}
                Verdict::Committed if !needs_stream(&self.live[&id]) => {
                    self.commits_by_cut += 1;
                    self.committed(id, cut.epoch, now);
                }
                _ => self.left_to_stream = Some(id),
            }
            false
        });
        self.placed = placed;
    }

    pub fn has_any(&self) -> bool {
        !(self.live.is_empty()
            && self.submitted.is_empty()
            && self.early.is_empty()
            && self.unacknowledged.is_empty())
    }

    /// Whether some attempt waits for a verdict that only the stream can give.
    pub fn needs_receipts(&self, hears_cuts: bool) -> bool {
        (!hears_cuts && !self.live.is_empty())
            || self.left_to_stream.is_some_and(|id| self.live.contains_key(&id))
    }

    /// Whether an attempt will be void very soon after `epoch`, which only the stream can tell.
    pub fn is_any_expiring(&self, epoch: Epoch) -> bool {
        self.live.values().any(|live| live.deadline <= epoch.after(timing::ROUND_TRIP))
    }

    /// Every receipt up to `position` has been seen, and `topology` is the newest known.
    pub fn expire(&mut self, position: Epoch, topology: &Topology, context: &mut Context) {
        let generation = topology.generation;
        self.expired_by = Basis { era: topology.era(), epoch: position };
        for live in
            self.live.values().filter(|it| position >= it.deadline && it.commits_before == self.commits)
        {
            live.sent_at
                .inspect(|&(at, misses)| self.ordering_time.note_miss(live.deadline.since(at), misses));
        }
        let superseded = |live: &Live| live.generation < generation && generation.first_epoch() <= position;
        self.end_where(
            |live| live.deadline <= position || superseded(live),
            |_| Fate::Void(Void::default()),
            context,
        );
    }

    /// The stream has a gap, in which any receipt may lie.
    pub fn give_up_all(&mut self, context: &mut Context) {
        self.end_where(|_| true, Live::without_verdict, context);
    }

    fn end_where(
        &mut self,
        over: impl Fn(&Live) -> bool,
        fate: impl Fn(&Live) -> Fate,
        context: &mut Context,
    ) {
        let ended: Vec<_> =
            self.live.iter().filter(|(_, live)| over(live)).map(|(id, live)| (*id, fate(live))).collect();
        ended.into_iter().for_each(|(id, fate)| self.end(id, fate, context));
    }

    fn end(&mut self, id: AttemptId, fate: Fate, context: &mut Context) {
        let live = self.live.remove(&id).expect("only a live attempt ends");
        assert!(!live.is_sent || !matches!(fate, Fate::Refused(_)), "{id:?} was sent, and then refused");
        let voided_by = (live.is_based && matches!(fate, Fate::Void(_))).then_some(self.expired_by);
        // An early grant outlasts the entry's deadline, and would be in the way of the next attempt.
        if !matches!(fate, Fate::Unknown) {
            let abandon = voided_by.map_or(ToChecker::Abandon(id), |cut| ToChecker::AbandonVoid(id, cut));
            live.grants.checkers().for_each(|checker| context.send(checker, abandon.clone()));
        }
        if live.is_sent && live.commits_before == self.commits {
            self.doublings = self.doublings.max(live.doublings + 1);
        }
        if !live.is_sent
            && live.doublings == 0
            && matches!(fate, Fate::Void(_) | Fate::Refused(Refusal::Late))
        {
            // Its checks alone took all the time allowed. The attempts that do commit would never show that.
            self.latency.observe(live.deadline.since(live.due));
        }
        let ending = match fate {
            Fate::Unknown => "has an unknown outcome",
            Fate::Void(_) => "is void",
            _ => "is given up",
        };
        live.trace.note(format_args!("the attempt {ending}"));
        match fate {
            Fate::Unknown => self.unknowns += 1,
            Fate::Void(_) => self.voids += 1,
            _ => self.refusals += 1,
        }
        let void = Void { was_cut_short: live.is_cut_short, rests_on: voided_by.map(|cut| cut.epoch) };
        live.sender.send(if matches!(fate, Fate::Void(_)) { Fate::Void(void) } else { fate });
    }

    pub fn tick(
        &mut self,
        stream: &Stream,
        checkers: &mut Checkers,
        journals: &mut Journals,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        let now = context.now;
        if let Some(present) = stream.present(now) {
            let throttled = stream.subscriber.throttled();
            let is_unchanged = *throttled == self.throttled && !throttled.is_empty();
            self.throttled = throttled.clone();
            for _ in 0..self.submitted.len() {
                let (attempt, sender, since) = self.submitted.pop_front().expect("counted above");
                if (is_unchanged && since.is_some()) || throttled.holds_back(&attempt.changes) {
                    self.submitted.push_back((attempt, sender, since));
                } else {
                    self.begin(attempt, sender, present, config, context);
                }
            }
        }
        self.hold_back(now, config);
        if self.live.is_empty() && self.submitted.is_empty() && self.unacknowledged.is_empty() {
            self.granted.clear();
            self.placed.clear();
            // An attempt that has its grants already must find a journal known to be awake.
            if !self.early.is_empty() {
                journals.survey(stream.topology(), config, context);
            }
            return Time::NEVER;
        }
        if now >= self.next_review {
            self.time_awake += REVIEW_INTERVAL;
            let time_awake = self.time_awake;
            self.end_where(|live| live.give_up < time_awake, Live::without_verdict, context);
            self.unknowns += self.unacknowledged.give_up_overdue(time_awake);
            self.placed.retain(|(id, ..)| self.live.contains_key(id));
            for live in self.live.values().filter(|live| now - live.stage_began >= LONG_UNREAD) {
                live.grants.awaited().for_each(|checker| checkers.backlog(checker).is_slow = true);
            }
            self.next_review = now + REVIEW_INTERVAL;
        }
        self.append_granted(journals, stream, checkers, config, context);
        let next_repetition = self.repeat_lost_checks(context);
        let next_hedge =
            self.unacknowledged.tick(stream.newest_cut(), journals, stream.topology(), config, context);
        self.next_review.min(next_repetition).min(next_hedge).min(journals.survey(
            stream.topology(),
            config,
            context,
        ))
    }

    fn hold_back(&mut self, now: Time, config: &Config) {
        for (_, _, since) in self.submitted.iter_mut().rev().take_while(|(_, _, since)| since.is_none()) {
            *since = Some(now);
        }
        let too_long =
            |since: &Option<Time>| since.is_some_and(|since| now - since >= config.commit_timeout / 2);
        while let Some((attempt, sender, _)) = self.submitted.pop_front_if(|(_, _, since)| too_long(since)) {
            // Its early grants have long run out.
            self.close_early(attempt.id);
            sender.send(Fate::Refused(Refusal::NotNow));
        }
    }

    fn begin(
        &mut self,
        attempt: Attempt,
        sender: Sender<Fate>,
        present: Epoch,
        config: &Config,
        context: &mut Context,
    ) {
        let Attempt {
            id,
            transaction,
            generation,
            read_write_sets,
            lease_ids,
            changes,
            voids,
            may_hurry,
            permit,
            is_urgent,
            trace,
        } = attempt;
        let keys_checked: usize = read_write_sets.values().map(ReadWriteSet::size).sum();
        let snapshot = read_write_sets.values().map(|part| part.snapshot).max().unwrap_or_default();
        let size = changes.as_bytes().len() + 16 * keys_checked;
        let for_size = Duration::from_millis((size / BYTES_PER_MILLISECOND) as u64);
        let doublings = voids.max(self.doublings);
        let usual =
            Backoff { first: self.usual_time(config), longest: LONGEST_DEADLINE }.after_tries(doublings);
        // A large attempt queues behind other large ones, and costs much more to repeat than to wait for.
        let allowed = (usual + 4 * for_size).min(LONGEST_DEADLINE) + for_size * (1 + voids);
        let (due, deadline) = (present.after(for_size), present.after(allowed + time_for_checks(config)));
        let mut grants = self.close_early(id).unwrap_or_else(|| Grants::new(id, transaction));
        grants.require_lease_ids(lease_ids);
        for checker in grants.drop_others(|checker| read_write_sets.contains_key(&checker)) {
            context.send(checker, ToChecker::Abandon(id));
        }
        for (checker, read_write_set) in read_write_sets {
            self.checks += 1;
            match grants.require(checker, read_write_set, deadline) {
                Some(check) => {
                    trace.note(format_args!("asks checker {checker}"));
                    context.send(checker, ToChecker::Check(check));
                }
                None => self.checks_sent_early += 1,
            }
        }
        if grants.are_complete() {
            self.checking.add(Duration::ZERO);
            self.granted.push_back(id);
        }
        let give_up = self.time_awake + allowed + config.commit_timeout;
        self.live.insert(
            id,
            Box::new(Live {
                due,
                deadline,
                allowed,
                generation,
                stage_began: context.now,
                give_up,
                doublings,
                commits_before: self.commits,
                permit: permit.filter(|_| !grants.are_complete()),
                grants,
                transaction,
                changes,
                snapshot,
                is_sent: false,
                is_based: false,
                is_recoverable: false,
                is_urgent,
                is_hurried: may_hurry && for_size < timing::JITTER && voids < OrderingTime::MOST_VOIDS,
                is_cut_short: false,
                sent_at: None,
                sender,
                trace,
            }),
        );
    }

    fn append_granted(
        &mut self,
        journals: &mut Journals,
        stream: &Stream,
        checkers: &Checkers,
        config: &Config,
        context: &mut Context,
    ) {
        let present = stream.present(context.now);
        while let Some(id) = self.granted.front() {
            if self.live.get(id).is_some_and(|live| Some(live.deadline) <= present) {
                // Its entry would only take a journal's room, and its retry would wait until the stream had said so.
                self.end(*id, Fate::Void(Void::default()), context);
            } else if let Some(live) = self.live.get_mut(id) {
                let Some(journal) = journals.choose(stream.topology(), config, context) else { return };
                assert!(!live.is_sent, "{id:?} would be sent twice");
                live.is_sent = true;
                live.deadline = present.map_or(live.deadline, |it| live.deadline.min(it.after(live.allowed)));
                if let Some(present) = present.filter(|_| live.is_hurried) {
                    let hurried = present.after(self.ordering_time.allowed());
                    live.is_cut_short = hurried < live.deadline;
                    live.deadline = live.deadline.min(hurried);
                    live.sent_at = Some((present, self.ordering_time.misses));
                }
                let changes = live.changes.clone();
                let entry = Entry { deadline: live.deadline, generation: live.generation, changes };
                live.trace
                    .note(format_args!("appends to journal {journal}, with the deadline {}", live.deadline));
                let append = Append {
                    entry: Some(entry),
                    wants_position: stream.hears_cuts(context.now),
                    patience: journals.patience.get(config),
                    is_urgent: live.is_urgent || checkers.is_awaited(live.transaction),
                    ..Append::default()
                };
                live.is_based = stream.topology().cluster_version >= ClusterVersion::V10;
                // A sequencer with an earlier topology might not ask this journal, but would be shown this cut.
                live.is_recoverable = live.is_based && stream.newest_cut().epoch >= stream.topology().since;
                if live.is_based {
                    self.unacknowledged.note_named(stream.newest_cut().epoch);
                } else {
                    // A reader may see this entry before any journal has the cut that covers it. This earlier cut
                    // shares the entry's batch, and exposes a sequencer that has gone back any further.
                    journals.keep_cut_if_newer(stream.newest_cut(), context);
                }
                let own = stream.basis().max(Basis { era: stream.topology().era(), epoch: live.snapshot });
                // Threads share what they have reserved, such as a sequence's cached numbers.
                let shared = config.cuts_seen.lock().newest();
                let own = own.max(Basis { era: shared.timeline.era(), epoch: shared.epoch });
                let named = live.is_based.then(|| (own.max(self.granted_basis), stream.newest_cut()));
                journals.append(journal, *id, append, named, context);
            }
            self.granted.pop_front();
        }
    }

    pub fn metrics(&self) -> [(&'static str, u64); 8] {
        [
            ("gateway_commits_total", self.commits),
            ("gateway_commits_seen_in_cuts_total", self.commits_by_cut),
            ("gateway_checks_total", self.checks),
            ("gateway_checks_sent_early_total", self.checks_sent_early),
            ("gateway_attempts_refused_total", self.refusals),
            ("gateway_attempts_void_total", self.voids),
            ("gateway_outcomes_unknown_total", self.unknowns),
            ("gateway_attempts_pending", (self.live.len() + self.submitted.len() + self.early.len()) as u64),
        ]
    }
}

impl Live {
    fn without_verdict(&self) -> Fate {
        if self.is_sent { Fate::Unknown } else { Fate::Void(Void::default()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Change, Key, Operation, TableId};
    use std::task::Waker;

    const JOURNAL: JournalId = JournalId(0);
    const PLACE: Position = Position { index: 7, term: 2 };

    fn cut(previous: u64, epoch: u64, position: Position) -> Cut {
        Cut {
            previous: Epoch(previous),
            epoch: Epoch(epoch),
            era: Default::default(),
            link: Default::default(),
            generation: Generation(1),
            positions: vec![(JOURNAL, position)],
            schema_changed: Epoch(0),
            topology: None,
            throttled: Default::default(),
            unwanted: Epoch(0),
        }
    }

    /// Whether `next`, heard after the cut of epoch 10, shows that the entry at [`PLACE`] has committed.
    fn acknowledges(next: Cut) -> bool {
        acknowledges_write(TableId::SCHEMA, next)
    }

    fn acknowledges_write(table: TableId, next: Cut) -> bool {
        let key = Key::new(0, table, &[]);
        let (id, (sender, fate)) = (AttemptId::default(), crate::oneshot::channel());
        let attempt = Attempt {
            id,
            transaction: TransactionId::default(),
            generation: Generation(1),
            read_write_sets: BTreeMap::new(),
            lease_ids: LeaseIds::new(),
            changes: [Change { key: &key, attempt: id, operation: Operation::Touch }].into_iter().collect(),
            voids: 0,
            may_hurry: true,
            permit: None,
            is_urgent: false,
            trace: Trace::default(),
        };
        let (mut attempts, mut context) =
            (Attempts::default(), Context::new(NodeId(1), 1, Waker::noop().clone()));
        attempts.begin(attempt, sender, Epoch(10), &Config::default(), &mut context);
        attempts.placed(id, JOURNAL, PLACE);
        attempts.judge_by_cut(&cut(9, 10, Position { index: 6, term: 2 }), &next, context.now);
        attempts.unacknowledged.hear_kept(next.epoch, context.now);
        fate.holds(|fate| matches!(fate, Fate::Committed(_)))
    }

    #[test]
    fn no_commit_waits_for_the_stream_because_another_changes_the_schema() {
        let next = Cut { schema_changed: Epoch(11), ..cut(10, 11, PLACE) };
        assert!(acknowledges_write(TableId::FIRST_FOR_USERS, next));
    }

    #[test]
    fn a_cut_acknowledges_only_what_it_is_sure_to_commit() {
        let next = cut(10, 11, PLACE);
        assert!(acknowledges(next.clone()));
        assert!(!acknowledges(cut(10, 11, Position { term: 3, ..PLACE })), "another leader's entry");
        assert!(!acknowledges(cut(11, 12, PLACE)), "a cut in between was missed");
        assert!(
            !acknowledges(Cut { epoch: Epoch(10).after(2 * LONGEST_DEADLINE), ..next.clone() }),
            "too late"
        );
        assert!(!acknowledges(Cut { generation: Generation(11), ..next.clone() }), "another generation");
        assert!(!acknowledges(Cut { schema_changed: next.epoch, ..next }), "the schema is not yet known");
    }
}
