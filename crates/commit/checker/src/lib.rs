//! Picks the winner of each conflict, in memory.
//!
//! Invariant: of two attempts that conflict, at most one commits without having seen the other. A
//! grant leaves an intent, and an intent is dropped only when the stream has turned it into history,
//! when the verdict rule has made it void, or when its gateway gives it back or revises it.

mod backlog;
mod following;
mod history;
mod huge;
mod inbox;
mod inherited;
mod intents;
mod keys;
mod lock_table;
mod lock_transfer;
mod moves;
mod recent;
mod sequences;
mod traces;
mod waits;

use backlog::Backlog;
use following::{Prospect, Watch};
use history::{History, Values};
use huge::{CommittedSlots, Huge, Slots};
use intents::{Intent, Intents};
use keys::{Keys, ReadWriteSet};
use lock_table::{LockRequest, LockTable};
use lock_transfer::{Incoming, Outgoing, OwedHistories};
use protocol::message::admin::Admin;
use protocol::message::check::{
    self, Check, FromChecker, Grant, LockLeaseId, Question, Refusal, Reply, ToChecker, WaitLimit,
};
use protocol::message::cut::{FromSequencer, ToSequencer};
use protocol::message::detour::Detour;
use protocol::{
    AttemptId, Basis, Changes, ClusterVersion, Context, Detours, Epoch, Fatal, Generation, Key, KeyRange,
    Message, Meter, Node, NodeId, Report, Time, Topology, TransactionId, limits, timing,
};
use sequences::Sequences;
use std::sync::Arc;
use std::time::Duration;
use subscriber::{Event, Subscriber, SubscriptionId};
use waits::{Stage, Waits};

/// What a wait for a row costs besides its request, for placement: a refused check, a preview, and the leaving.
const REQUESTS_IN_A_WAIT: u64 = 3;

#[derive(Clone, Debug)]
pub struct Config {
    pub subscriber: subscriber::Config,
    /// History is kept for this long, and for longer while it has fewer than `small_history` changes.
    pub history_time: Duration,
    pub small_history: usize,
    /// Past this many changes the oldest are forgotten, however young.
    pub max_history: usize,
    /// Up to this many keys, and at least half as many, leave a trace of about 20 bytes when forgotten.
    pub traces: usize,
    /// How much history a checker reads on taking a partition, so that running transactions survive.
    pub takeover_history: Duration,
    /// Past this many attempts, or transactions with locks, new ones are told to come back later.
    pub max_pending: usize,
    /// The sequencer is warned before an attempt that costs more than this many keys is judged.
    pub huge_keys: usize,
    /// A lock that has not been renewed for this long lapses as soon as somebody wants its key.
    pub lease: Duration,
    /// Requests that would make a turn longer than this wait for the next.
    pub longest_turn: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            subscriber: subscriber::Config::default(),
            history_time: Duration::from_secs(5),
            small_history: 100_000,
            max_history: 2_000_000,
            traces: 1_800_000,
            takeover_history: timing::STEP_TIMEOUT,
            max_pending: limits::LONG_QUEUE,
            huge_keys: 20_000,
            lease: timing::STALL + timing::FAILURE_TIMEOUT + timing::HEARTBEAT,
            longest_turn: timing::JITTER,
        }
    }
}

pub struct Checker {
    config: Config,
    incarnation: u64,
    subscriber: Subscriber,
    /// A spare subscribes to no keys, so as to hear of a partition at once. `None` after a gap.
    subscription: Option<SubscriptionId>,
    /// Those of its partitions.
    ranges: Vec<KeyRange>,
    /// Those of them that another checker has had, each with the epoch before which that one's grants have committed.
    gained: Vec<(KeyRange, Epoch)>,
    /// What it subscribes to: its ranges, the prospect's and the watch's.
    followed: Vec<KeyRange>,
    prospect: Option<Prospect>,
    watch: Watch,
    /// The topology from which `ranges` were taken.
    assigned_by: Arc<Topology>,
    incoming: Incoming,
    outgoing: Vec<Outgoing>,
    owed_histories: OwedHistories,
    /// The newest generation known. No other is granted.
    generation: Generation,
    /// The newest cut by which a gateway has freed keys here, or supplied numbers. Our own stream may not have got there.
    told_basis: Basis,
    keys: Keys,
    next_tidying: Time,
    /// When to ask next that its partitions be moved, because it is to stop.
    leave_at: Time,
    history: History,
    intents: Intents,
    lock_table: LockTable,
    /// Attempts that hold intents but are not yet granted, in order of arrival.
    undecided: Vec<AttemptId>,
    sequences: Sequences,
    huge: Huge,
    backlog: Backlog,
    inbox: inbox::Inbox,
    waits: Waits,
    meter: Meter<Key>,
    detours: Detours,
    /// Refreshes that are ahead of the stream, as many as `max_pending`.
    refreshes: Vec<(NodeId, u64, ReadWriteSet, Epoch)>,
    /// As many other questions: those for locks that it cannot judge yet, and those about deletions still to come.
    put_off: Vec<(NodeId, u64, Question)>,
    /// Something has happened that may decide those three.
    progressed: bool,
    /// The stream has moved, which may have made some intents void.
    streamed: bool,
    grants: u64,
    refusals: u64,
    ignored_topologies: u64,
}

impl Checker {
    /// `incarnation` must be drawn at random for each process.
    pub fn new(seed: Arc<Topology>, incarnation: u64, config: Config) -> Checker {
        let generation = seed.generation;
        let mut subscriber = Subscriber::new(seed.clone(), config.subscriber.clone());
        subscriber.offer_checker(incarnation);
        Checker {
            incarnation,
            subscription: Some(subscriber.subscribe(Vec::new(), None)),
            subscriber,
            ranges: Vec::new(),
            gained: Vec::new(),
            followed: Vec::new(),
            prospect: None,
            watch: Watch::default(),
            assigned_by: seed,
            incoming: Incoming::default(),
            outgoing: Vec::new(),
            owed_histories: OwedHistories::default(),
            generation,
            told_basis: Basis::default(),
            keys: Keys::default(),
            next_tidying: Time::ZERO,
            leave_at: Time::NEVER,
            history: History::starting_after(Epoch(0)),
            intents: Intents::default(),
            lock_table: LockTable::new(config.lease, config.max_pending, LockLeaseId(incarnation)),
            undecided: Vec::new(),
            sequences: Sequences::default(),
            huge: Huge::default(),
            backlog: Backlog::default(),
            inbox: Default::default(),
            waits: Waits::default(),
            meter: Meter::default(),
            detours: Detours::default(),
            refreshes: Vec::new(),
            put_off: Vec::new(),
            progressed: false,
            streamed: false,
            grants: 0,
            refusals: 0,
            ignored_topologies: 0,
            config,
        }
    }

    fn follow_stream(&mut self, context: &mut Context) {
        while let Some(event) = self.subscriber.poll() {
            (self.progressed, self.streamed) = (true, true);
            match event {
                Event::Topology(topology) => self.take_partitions(topology, context),
                Event::Batch { after, through, epochs, .. } => {
                    // With no keys to follow, it subscribes from the present.
                    let position = self.history.position();
                    assert!(
                        after == position || self.followed.is_empty(),
                        "the stream goes on from {after}, and the history ends at {position}"
                    );
                    if !self.gives_up_watch(&epochs, through, context.now) {
                        epochs.iter().for_each(|(epoch, changes)| self.apply(*epoch, changes));
                        self.history.advance(through);
                    }
                }
                Event::Trimmed { .. } => {
                    self.subscription = None;
                    self.subscriber.request_snapshot();
                }
                // Every intent that could still commit is kept across the gap.
                Event::Snapshot { snapshot, .. } if self.subscription.is_none() => {
                    self.restart_history(snapshot.epoch)
                }
                Event::Snapshot { .. } => {}
            }
        }
    }

    fn apply(&mut self, epoch: Epoch, changes: &Changes) {
        let start = self.history.recent.push(changes);
        let mut known = CommittedSlots::default();
        for (offset, change) in changes.with_offsets() {
            if change.operation.is_checked() {
                let slot =
                    known.take(change.attempt, change.key).unwrap_or_else(|| self.keys.slot(change.key));
                self.history.record(epoch, &slot, change.operation, start + offset as u64);
                self.lock_table.note_change(&slot);
            } else if let Some(to) = change.moves_row_to() {
                self.history.record_move(epoch, change.key.into(), to.into(), &mut self.keys);
            }
            if let Some(intent) = self.drop_intent(change.attempt) {
                self.lock_table.release(intent.transaction, None);
                if intent.read_write_set.keys.len() > self.config.huge_keys {
                    known.add(*intent);
                }
            }
        }
    }

    fn drop_intent(&mut self, attempt: AttemptId) -> Option<Box<Intent>> {
        let intent = self.intents.remove(attempt)?;
        intent.read_write_set.keys.iter().for_each(|(slot, _)| self.lock_table.stir(slot));
        self.progressed = true;
        Some(intent)
    }

    fn drop_void_intents(&mut self) {
        let (position, generation) = (self.history.position(), self.generation);
        // Without a partition, all that was granted is of an old generation.
        let is_void = |intent: &&Intent| {
            intent.deadline <= position
                || intent.read_write_set.generation < generation && generation.first_epoch() <= position
                || self.ranges.is_empty()
        };
        let void: Vec<AttemptId> = self.intents.iter().filter(is_void).map(|it| it.attempt).collect();
        void.into_iter().for_each(|attempt| drop(self.drop_intent(attempt)));
    }

    /// Whether the history can judge a read and write set up to `epoch`: now, or once the stream gets there.
    fn can_judge(&self, read_write_set: &ReadWriteSet, epoch: Epoch) -> Result<bool, Refusal> {
        if read_write_set.generation != self.generation || self.ranges.is_empty() {
            return Err(Refusal::NotNow);
        }
        Ok(self.history.position() >= epoch.max(self.generation.first_epoch()))
    }

    /// True to grant, and false to wait. Only the older of two rivals waits, so no two attempts
    /// ever wait for each other.
    fn judge(&self, intent: &mut Intent) -> Result<bool, Refusal> {
        let (read_write_set, position) = (&intent.read_write_set, self.history.position());
        if position >= intent.deadline {
            return Err(Refusal::Late);
        }
        let caught_up = self.can_judge(read_write_set, read_write_set.snapshot)?;
        self.keys.sort_for(read_write_set)?;
        if read_write_set.keys.iter().any(|(slot, _)| self.incoming.awaits(&slot.key)) {
            // Somebody may have locked the key, which we cannot know yet.
            return Ok(false);
        }
        if !caught_up && self.lock_table.is_heir(intent.transaction) {
            // Its rival has committed, and would be gone a moment after we had refused.
            return Ok(false);
        }
        if !caught_up && intent.is_early && self.is_clear_ahead_of_stream(intent) {
            return Ok(true);
        }
        let values = if caught_up {
            self.history.validate(read_write_set, position, &self.keys)?
        } else {
            Values::new()
        };
        self.history.learn_values(read_write_set, &values);
        if let Some(key) = self.lock_table.obstacle(intent) {
            return Err(Refusal::Locked(key.clone()));
        }
        match self.intents.oldest_rival(read_write_set, &values, &self.keys) {
            None => Ok(caught_up),
            Some(((rival, _), key)) if rival < intent.transaction => Err(Refusal::Pending(key)),
            Some(((rival, number), _)) => {
                // Room in a counter can be made by any of its holders.
                let attempt = AttemptId { gateway: rival.gateway, number };
                intent.behind = read_write_set.counters.is_empty().then_some(attempt);
                Ok(false)
            }
        }
    }

    /// Whether an attempt can be granted although the stream has not reached its snapshot. Whatever the stream has yet to
    /// bring of this generation was granted here, and still has its intents. So it is enough that none of those is a rival.
    fn is_clear_ahead_of_stream(&self, intent: &Intent) -> bool {
        let (read_write_set, position) = (&intent.read_write_set, self.history.position());
        let has_no_rival =
            |values: Values| self.intents.oldest_rival(read_write_set, &values, &self.keys).is_none();
        position >= self.generation.first_epoch()
            && read_write_set.counters.iter().all(|(_, counter)| counter.as_of <= position)
            && self.lock_table.obstacle(intent).is_none()
            && self.history.validate(read_write_set, position, &self.keys).is_ok_and(has_no_rival)
    }

    /// `slots` stand for keys that have been taken out of its read and write set.
    fn consider(&mut self, check: Check, slots: Option<Slots>, context: &mut Context) {
        let Check { attempt, revision, transaction, deadline, mut read_write_set, is_early } = check;
        if self.intents.get(attempt).is_some_and(|held| held.revision >= revision) {
            return;
        }
        // It keeps its slots alive, since most are about to be looked up again.
        let _replaced = self.drop_intent(attempt);
        let allowances = std::mem::take(&mut read_write_set.allowances);
        let mut read_write_set = self.keys.look_up(read_write_set);
        if let Some(slots) = slots {
            read_write_set.keys = slots;
        }
        for (key, allowance) in allowances {
            let Some((slot, access)) = read_write_set.keys.iter_mut().find(|(slot, _)| slot.key == key)
            else {
                continue;
            };
            match self.history.as_counter(slot, allowance) {
                Some(counter) => read_write_set.counters.push((slot.clone(), counter)),
                None => access.exclusive = true,
            }
        }
        let (granted, is_recalled, behind) = Default::default();
        let intent = Intent {
            attempt,
            revision,
            transaction,
            deadline,
            read_write_set,
            granted,
            is_early,
            is_recalled,
            behind,
        };
        let undecided = self.undecided.len();
        self.decide(Box::new(intent), context);
        if self.undecided.len() > undecided {
            self.waits.count(Stage::Stream);
        }
    }

    fn take_due_checks(&mut self, context: &mut Context) {
        while let Some(check) = self.lock_table.due_checks.pop() {
            self.receive_check(check, context);
        }
    }

    /// An attempt that waits holds its intents meanwhile, or a stream of newcomers could starve it.
    fn decide(&mut self, mut intent: Box<Intent>, context: &mut Context) {
        let Intent { attempt, revision, deadline, is_early, .. } = *intent;
        let lease_id = self.lock_table.vouch_for(intent.transaction, context.now);
        let grant = Grant { snapshot: intent.read_write_set.snapshot, deadline, lease_id };
        let result = match self.judge(&mut intent) {
            Ok(granted) => {
                intent.granted = granted;
                let asked = intent.read_write_set.generation;
                assert_eq!(asked, self.generation, "{attempt:?} would hold intents in another generation");
                self.intents.insert(intent);
                if !granted {
                    return self.undecided.push(attempt);
                }
                let (position, first) = (self.history.position(), self.generation.first_epoch());
                assert!(
                    (first..deadline).contains(&position) && (is_early || grant.snapshot <= position),
                    "{grant:?} is given at {position}, in a generation from {first}"
                );
                self.grants += 1;
                Ok(grant)
            }
            Err(refusal) => {
                self.refusals += 1;
                Err(refusal)
            }
        };
        let answer = match (result, self.basis()) {
            (Ok(grant), Some(basis)) => FromChecker::Granted { attempt, revision, grant, basis },
            (result, _) => FromChecker::Checked { attempt, revision, result },
        };
        context.send(attempt.gateway, answer);
    }

    /// The newest cut that any of our answers may depend on, once gateways can read that.
    fn basis(&self) -> Option<Basis> {
        let is_read = self.subscriber.topology().cluster_version >= ClusterVersion::V10;
        is_read.then(|| self.told_basis.max(self.subscriber.basis()))
    }

    fn abandon(&mut self, attempt: AttemptId) {
        self.huge.abandon(attempt);
        self.drop_intent(attempt);
    }

    /// Counts a request for placement, under each of its keys in turn.
    fn meter<'a>(&mut self, mut keys: impl ExactSizeIterator<Item = &'a Key>, context: &mut Context) {
        let turn = (self.grants as usize).checked_rem(keys.len());
        if let Some(key) = turn.and_then(|turn| keys.nth(turn)) {
            self.meter.count(|| key[..key.len().min(limits::BOUND_BYTES)].into(), &mut context.random);
        }
    }

    fn receive_check(&mut self, check: Check, context: &mut Context) {
        self.meter(check.read_write_set.keys.iter().map(|(key, _)| key), context);
        let Check { attempt, revision, .. } = check;
        // A revision takes the room of the one before, which would otherwise keep it out at every try.
        let others = self.intents.len() - usize::from(self.intents.get(attempt).is_some());
        if others + self.huge.waiting() >= self.config.max_pending {
            context.send(
                attempt.gateway,
                FromChecker::Checked { attempt, revision, result: Err(Refusal::NotNow) },
            );
        } else if check.read_write_set.size() > self.config.huge_keys {
            if self.intents.get(attempt).is_none_or(|held| held.revision < revision) {
                self.huge.hold_back(check);
            }
        } else {
            self.consider(check, None, context);
        }
    }

    fn attend_to_huge(&mut self, context: &mut Context) -> Time {
        if let Some((check, slots)) = self.huge.take_due(&mut self.keys, self.config.huge_keys) {
            self.consider(check, Some(slots), context);
        }
        let for_locks =
            self.incoming.grace(context.now).max(huge::GRACE_PER_KEY * self.lock_table.entries_in_bulk);
        let grace = self.huge.grace(&self.intents) + for_locks;
        self.subscriber.ask_for_grace(grace);
        let next_sign = self.huge.show_life(grace, self.subscriber.topology(), context);
        if self.huge.waiting() > 0 { context.now } else { next_sign }
    }

    fn refresh(
        &mut self,
        from: NodeId,
        id: u64,
        read_write_set: ReadWriteSet,
        to: Epoch,
        context: &mut Context,
    ) {
        // What the last checker knew of a locked key comes with the lock.
        let is_informed = !read_write_set.keys.iter().any(|(slot, _)| self.incoming.awaits(&slot.key));
        let result = match self.can_judge(&read_write_set, to).map(|can| can && is_informed) {
            Ok(true) => self
                .keys
                .sort_for(&read_write_set)
                .and_then(|()| self.history.validate(&read_write_set, to, &self.keys).map(drop)),
            Ok(false) if self.refreshes.len() < self.config.max_pending => {
                return self.refreshes.push((from, id, read_write_set, to));
            }
            _ => Err(Refusal::NotNow),
        };
        context.send(from, FromChecker::Reply { id, reply: Reply::Refreshed(result) });
    }

    fn reconsider(&mut self, context: &mut Context) {
        for attempt in std::mem::take(&mut self.undecided) {
            let Some(Intent { read_write_set, granted: false, behind, .. }) = self.intents.get(attempt)
            else {
                continue;
            };
            // Going over a large one at every step of the stream would keep the stream from catching up.
            let is_behind = behind.is_some_and(|rival| self.intents.get(rival).is_some());
            if self.can_judge(read_write_set, read_write_set.snapshot).is_ok_and(|can| !can || is_behind) {
                self.undecided.push(attempt);
            } else {
                let intent = self.drop_intent(attempt).expect("it is undecided");
                self.decide(intent, context);
            }
        }
        for (from, id, read_write_set, to) in std::mem::take(&mut self.refreshes) {
            self.refresh(from, id, read_write_set, to, context);
        }
        for (from, id, question) in std::mem::take(&mut self.put_off) {
            self.answer(from, id, question, context);
        }
    }

    /// A lock grant says that the row is unchanged. Of its predecessor's commits it has no intents, and must read them first.
    fn would_grant_unread(&self, question: &Question) -> bool {
        let mut unread = self.gained.iter().filter(|(_, epoch)| self.history.position() < *epoch);
        matches!(question, Question::Lock { .. } | Question::Pick { .. })
            && unread.any(|(range, _)| question.locked_keys().iter().any(|key| range.contains(key)))
    }

    fn is_to_await_doubt(&mut self, request: &check::LockRequest, context: &mut Context) -> bool {
        if self.put_off.len() >= self.config.max_pending {
            return false;
        }
        let request = LockRequest::look_up(request, &mut self.keys);
        self.lock_table.make_way_for(&request) && self.lock_table.meets_doubted_lock(&request, context)
    }

    fn answer(&mut self, from: NodeId, id: u64, question: Question, context: &mut Context) {
        let reply = match question {
            Question::Refresh { read_write_set, to } => {
                let read_write_set = self.keys.look_up(read_write_set);
                return self.refresh(from, id, read_write_set, to, context);
            }
            question
                if !question.locked_keys().iter().all(|key| self.serves(key))
                    || self.would_grant_unread(&question)
                        && self.put_off.len() >= self.config.max_pending =>
            {
                if let Question::Lock { check, .. } = question {
                    turn_away(check, context);
                }
                Reply::Moved
            }
            question if self.would_grant_unread(&question) => return self.put_off.push((from, id, question)),
            // Its client would be told that the row is locked.
            Question::Lock { ref request, wait: WaitLimit::None, .. }
                if request.passes_hints && self.is_to_await_doubt(request, context) =>
            {
                return self.put_off.push((from, id, question));
            }
            Question::Lock { request, wait, check } => {
                let (keys, waits) = (&request.keys, self.lock_table.waits);
                self.meter(keys.iter(), context);
                let mut request = LockRequest::look_up(&request, &mut self.keys);
                if self.lock_table.make_way_for(&request) {
                    request.check = check;
                    self.lock_table.request_lock(id, request, wait, &self.history, &self.intents, context);
                    let more = REQUESTS_IN_A_WAIT * (self.lock_table.waits - waits);
                    (0..more).for_each(|_| self.meter(keys.iter(), context));
                    return self.take_due_checks(context);
                }
                turn_away(check, context);
                Reply::Moved
            }
            Question::Pick { ref request, eligible, want } => {
                let request = LockRequest::look_up(request, &mut self.keys);
                let has_room = self.lock_table.make_way_for(&request);
                let is_too_soon = request.may_meet_stale_locks(&self.history)
                    || self.lock_table.meets_doubted_lock(&request, context)
                    || request.awaits_forecasts(eligible, want, &self.intents, context);
                match (has_room, is_too_soon) {
                    (true, false) => {
                        self.lock_table.pick(id, request, (eligible, want), &self.intents, context.now)
                    }
                    (true, true) if self.put_off.len() < self.config.max_pending => {
                        return self.put_off.push((from, id, question));
                    }
                    _ => Reply::Moved,
                }
            }
            Question::Holds { transaction, lease_id, keys } => {
                self.progressed |= keys.is_empty() && self.lock_table.end_doubt(transaction);
                let slots = keys.iter().map(|key| self.keys.slot(key));
                Reply::Held(self.lock_table.confirm(transaction, lease_id, slots))
            }
            Question::Fates { keys, from: since, to } if self.history.position() >= to => {
                let fate = |(key, since)| self.history.fate(key, since, to, &mut self.keys);
                Reply::Fates(keys.iter().zip(since).map(fate).collect())
            }
            Question::Fates { .. } if self.put_off.len() < self.config.max_pending => {
                return self.put_off.push((from, id, question));
            }
            Question::Fates { .. } => Reply::Moved,
            Question::Queues { keys } => {
                Reply::Queues(keys.iter().map(|key| self.keys.slot(key).queue.borrow().entries()).collect())
            }
            Question::Pending(generation) if generation == self.generation && !self.ranges.is_empty() => {
                let granted = self.intents.iter().filter(|intent| intent.granted);
                Reply::Pending(granted.map(|intent| (intent.attempt, intent.transaction)).collect())
            }
            Question::Pending(_) => Reply::Moved,
            Question::Ping => Reply::Pong { is_behind: self.backlog.is_standing(context) },
        };
        context.send(from, FromChecker::Reply { id, reply });
    }

    fn take_waiting_requests(&mut self, context: &mut Context) {
        while let Some((from, message)) = self.inbox.next(self.config.longest_turn) {
            self.take_request(from, message, context);
        }
    }

    fn take_request(&mut self, from: NodeId, message: ToChecker, context: &mut Context) {
        self.waits.count(Stage::Thread);
        match message {
            ToChecker::Check(check) => self.receive_check(check, context),
            ToChecker::Abandon(attempt) => self.abandon(attempt),
            ToChecker::AbandonVoid(attempt, basis) => {
                self.told_basis = self.told_basis.max(basis);
                self.abandon(attempt)
            }
            ToChecker::Ask { id, question } => self.answer(from, id, question, context),
            // It may be about a queue entry that the transaction has since taken anew.
            ToChecker::Release { transaction, after, .. }
            | ToChecker::Downgrade { transaction, after, .. }
                if self.lock_table.has_requested_after(transaction, after) => {}
            ToChecker::Release { transaction, keys, .. } => {
                self.progressed |= self.lock_table.is_doubted(transaction, context.now);
                self.release(transaction, keys)
            }
            ToChecker::Preview { holder, waiter, id, preview } => {
                self.lock_table.pass_on(holder, waiter, id, preview, context)
            }
            ToChecker::Downgrade { transaction, keys, .. } => self.lock_table.downgrade(transaction, keys),
            ToChecker::Transfer(transfer) => {
                self.acknowledge_transfer(from, transfer.generation, context);
                self.receive_locks(from, transfer, context)
            }
            ToChecker::TransferReceived(generation) => self.forget_transfer(from, generation),
            ToChecker::InheritedHistory(parts) => self.history.inherited.add(parts),
            ToChecker::Sequence(message) => self.answer_as_owner(from, message, context),
            ToChecker::BasedSequence(message, basis) => {
                self.told_basis = basis.max(self.told_basis);
                self.answer_as_owner(from, message, context)
            }
            ToChecker::Renew(leases) => self.progressed |= self.lock_table.renew(leases, context.now),
        }
    }

    fn release(&mut self, transaction: TransactionId, keys: Option<Vec<Key>>) {
        let is_withdrawn = |question: &Question| match question {
            Question::Pick { request, .. } => request.transaction == transaction && keys.is_none(),
            Question::Lock { request, .. } => {
                request.transaction == transaction
                    && keys
                        .as_ref()
                        .is_none_or(|keys| keys.iter().any(|key| request.keys.binary_search(key).is_ok()))
            }
            _ => false,
        };
        self.put_off.retain(|(.., question)| !is_withdrawn(question));
        self.lock_table.release(transaction, keys);
    }
}

/// Refuses the check that came with a lock request which has to be made again.
fn turn_away(check: Option<Box<Check>>, context: &mut Context) {
    if let Some(Check { attempt, revision, .. }) = check.as_deref() {
        let (attempt, revision) = (*attempt, *revision);
        context
            .send(attempt.gateway, FromChecker::Checked { attempt, revision, result: Err(Refusal::NotNow) });
    }
}

impl Node for Checker {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        if matches!(message, Message::Detour(Detour::Ping)) && !from.is_visitor() {
            // The sequencer's leader must not take our backlog for a bad network.
            let reply = Reply::Pong { is_behind: self.backlog.is_of_its_own_making(context) };
            return context.send(from, FromChecker::Reply { id: 0, reply });
        }
        let Some((from, message)) = self.detours.receive(from, message, context) else { return };
        let message = match message {
            Message::ToChecker(message) => message,
            Message::FromRouter(message) => {
                // At once, since the checks behind it in this turn may be waiting for it.
                self.subscriber.receive(from, message, context);
                return self.follow_stream(context);
            }
            Message::Partitioning(message) => return self.hear_placement(from, message, context),
            Message::Admin(Admin::Stop) => return self.leave_at = context.now,
            Message::Admin(Admin::Busy(gateway)) => {
                return self.lock_table.renew_all_of(gateway, context.now);
            }
            // It is calling the roll.
            Message::FromSequencer(FromSequencer::Leader { .. }) => {
                return context.send(from, ToSequencer::Seen([self.subscriber.seen().cut(); 2]));
            }
            _ => return,
        };
        if let Some(message) = self.inbox.add(from, message) {
            self.take_request(from, message, context);
        }
        self.take_waiting_requests(context);
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        self.subscriber.check_history()?;
        self.follow_stream(context);
        self.take_waiting_requests(context);
        let has_more = self.inbox.end_turn(context);
        self.backlog.observe(context);
        self.lock_table.is_behind = self.backlog.is_of_its_own_making(context);
        self.waits.observe(context);
        self.attend_to_prospect(context);
        self.history.forget_some(&self.config);
        if std::mem::take(&mut self.streamed) {
            self.drop_void_intents();
        }
        if context.now >= self.next_tidying {
            self.keys.tidy();
            self.next_tidying = context.now + self.config.history_time;
        }
        let next_expiry = self
            .expire_awaited_locks(context.now)
            .min(self.repeat_transfers(context))
            .min(self.send_histories_if_due(context))
            .min(self.resume_draws(context))
            .min(self.ask_to_leave(context));
        if self.progressed {
            self.reconsider(context);
            self.progressed = false;
        }
        let next_huge = self.attend_to_huge(context);
        let next_lapse = self.lock_table.tick(&self.history, &self.intents, context);
        if self.subscriber.topology().cluster_version >= protocol::ClusterVersion::V10 {
            self.lock_table.tell_awaited_holders(&self.history, context);
        }
        self.take_due_checks(context);
        self.waits.left_waiting = [self.lock_table.waiting(), self.undecided.len()];
        self.detours.reroute(context);
        // A revision has dropped an intent, for which others may be waiting.
        let next_look = if self.progressed || has_more { context.now } else { Time::NEVER };
        Ok(next_lapse.min(next_expiry).min(next_huge).min(next_look).min(self.subscriber.tick(context)))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.subscriber.disconnected(peer, context);
        self.send_locks_again_soon(peer, context.now);
    }

    fn topology(&self) -> Arc<Topology> {
        self.subscriber.topology().clone()
    }

    fn may_stop(&self) -> bool {
        self.ranges.is_empty() && self.outgoing.is_empty() && self.owed_histories.is_empty()
            || !self.can_leave()
    }

    fn report(&self) -> Report {
        let assigned = !self.ranges.is_empty();
        let metrics = [
            ("checker_grants_total", self.grants),
            ("checker_refusals_total", self.refusals),
            ("checker_ignored_topologies_total", self.ignored_topologies),
            ("checker_claims_waited_total", self.lock_table.waits),
            ("checker_waiters_passed_total", self.lock_table.slow_gateways.passes),
            ("checker_sequence_draws_total", self.sequences.draws),
            ("checker_warm_takeovers_total", self.watch.warm_takeovers),
            ("checker_cold_takeovers_total", self.watch.cold_takeovers),
            ("checker_seats", self.ranges.len() as u64),
            ("checker_intents", self.intents.len() as u64),
            ("checker_claimants", self.lock_table.len() as u64),
            ("checker_history_changes", self.history.len() as u64),
        ];
        let metrics = metrics.into_iter().map(|(name, value)| (name.into(), value));
        Report {
            // A spare is ready as soon as it knows that the partitions are assigned.
            ready: self.generation > Generation::default()
                && (!assigned || self.history.position() >= self.generation.first_epoch()),
            leader: false,
            epoch: assigned.then(|| self.history.position()),
            metrics: metrics
                .chain(self.waits.metrics(self.lock_table.waits))
                .chain(self.subscriber.metrics())
                .collect(),
        }
    }
}
