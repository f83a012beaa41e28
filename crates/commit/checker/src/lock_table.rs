//! Fair queues for contested rows.
//!
//! A queue entry is granted when no conflicting entry is ahead of it and no pending attempt could still change the row.
//! Entries are queued in the order of arrival, with five exceptions: see [`Queue::overtake`], [`partial_losers`],
//! [`Queue::put_hints_last`], [`Queue::advance_sharer`] and [`slow_gateways`]. A queue entry goes when its gateway gives it back, or else as
//! [`lease_id`] says.

mod awaited;
mod doubts;
mod lease_id;
mod partial_losers;
mod slow_gateways;
pub mod tables;

use crate::history::History;
use crate::intents::{Intent, Intents};
use crate::keys::{Keys, Slot};
use protocol::message::check::{
    self, Access, Check, FromChecker, LockLeaseId, News, Pick, Precedence, Preview, QueueMode, Refusal,
    Reply, Unchanged, WaitLimit, Waiter,
};
use protocol::{AttemptId, Context, Epoch, HashMap, HashSet, Key, Time, TransactionId, limits, timing};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

/// A check that has queued gets a later deadline, but by no more than this. Should its gateway die, the row is
/// closed to everybody until that deadline.
const LONGEST_EXTENSION: Duration = timing::FAILURE_TIMEOUT;

/// Beyond the capacity, which may all be taken by those who wait for the transaction that needs an internal transaction.
const ROOM_FOR_INTERNAL: usize = limits::BACKLOG;

/// The most rows that are sent with the news of a change.
const MOST_ROWS: usize = 8;

/// Only waiters within this many entries of a queue's head get previews. Each new holder is asked once for each of them,
/// so a whole queue would cost the square of its length, just when the checker is behind.
const MOST_PREVIEWED: usize = 4;

/// A waiter that comes that near with an older snapshot than this is told to catch up. A gateway's cache can confirm a
/// short step by itself, but a long one costs several round trips, for which the row would otherwise lie idle.
const STALE_AFTER: Duration = timing::STALL;

/// The most queue entries that are given up in one turn. A transaction may have millions.
const MOST_LEFT_AT_ONCE: usize = 4 * limits::KEYS_PER_TURN;

/// To send and copy so many bytes of keys takes as long as to hand over a queue.
const BYTES_OF_A_WEIGHT: usize = 200;

type Slots = SmallVec<[Rc<Slot>; 2]>;

pub struct LockTable {
    lease: Duration,
    /// Past this many requesters, newcomers are told to come back.
    capacity: usize,
    requesters: HashMap<TransactionId, Requester>,
    /// The lease id that a new requester gets.
    lease_id: LockLeaseId,
    /// Requesters whose leases have run out, and whose queue entries nobody has wanted yet.
    silent: BTreeSet<TransactionId>,
    /// Queue entries that have been given back, and are still in their queues.
    leaving: BTreeMap<TransactionId, Vec<Rc<Slot>>>,
    /// Queues in which someone's wait may be over.
    stirred: Vec<Rc<Slot>>,
    /// Checks whose lock requests have just been granted, for the owner to take at once.
    pub due_checks: Vec<Check>,
    next_sweep: Time,
    /// When holders are next told that they are [`awaited`].
    next_telling: Time,
    /// No lock is [doubted](doubts) after this.
    doubts_until: Time,
    /// The [weight](Requester::weight) at the last sweep of those who have many queue entries, if it calls for grace.
    pub entries_in_bulk: u32,
    pub waits: u64,
    /// The checker is behind, and so asks for no previews. They cost it three messages, to save a waiter one hop.
    pub is_behind: bool,
    /// Each lock request whose reply is held back has a clone, which counts them.
    tickets: Rc<()>,
    pub slow_gateways: slow_gateways::SlowGateways,
}

#[derive(Default)]
pub struct Queue {
    entries: VecDeque<(TransactionId, QueueMode)>,
    /// No more than this many entries lead up to the last that was taken by overtaking.
    overtaken_through: u32,
    last: partial_losers::Last,
    stirred: bool,
    /// It was stirred by a change of its key, which concerns even those who are far from its head.
    has_changed: bool,
    /// What was known of the key when its history was about to be left behind, by this checker or an earlier one.
    pub unchanged: Option<Box<Unchanged>>,
}

/// A [`check::LockRequest`] whose keys have been looked up.
pub struct LockRequest {
    transaction: TransactionId,
    snapshot: Epoch,
    mode: QueueMode,
    slots: Slots,
    holds_contested_row: bool,
    passes_hints: bool,
    is_internal: bool,
    precedence: Precedence,
    /// To be judged when the lock is granted.
    pub check: Option<Box<Check>>,
    /// The epoch at which it began to wait, if it has had to.
    waits_from: Option<Epoch>,
    /// The holder that was last asked for a preview.
    previewer: Option<TransactionId>,
    /// See [`LockTable::tickets`].
    ticket: Option<Rc<()>>,
}

#[derive(Default)]
struct Requester {
    /// Oldest first.
    slots: Slots,
    /// The length of all their keys.
    key_bytes: usize,
    lease_id: LockLeaseId,
    /// The other lease ids through which a queue entry has lasted.
    earlier_lease_ids: BTreeMap<Key, Vec<LockLeaseId>>,
    /// The id of its newest lock request.
    last_question: u64,
    renewed: Time,
    pauses: slow_gateways::Pauses,
    /// Whom it waits for, here or at another checker.
    chain: Vec<TransactionId>,
    /// A lock request whose reply is held back.
    waiting: Option<Box<(u64, LockRequest, WaitLimit)>>,
    /// It has been told that the lock is its own once the holder commits, which it may see before we do.
    is_heir: bool,
    /// It has given up its places to go [last](partial_losers), which it does only once.
    has_gone_last: bool,
    /// See [`doubts`].
    doubted_since: Option<Time>,
    guess: doubts::Guess,
}

impl Queue {
    /// The first that `transaction` has to wait for, from its queue entry or else from the back.
    fn blocker(&self, transaction: TransactionId, mode: QueueMode) -> Option<TransactionId> {
        self.blockers(transaction, mode).next().map(|(other, _)| other)
    }

    fn blockers(
        &self,
        transaction: TransactionId,
        mode: QueueMode,
    ) -> impl Iterator<Item = (TransactionId, QueueMode)> {
        let mine =
            move |(other, held): &(TransactionId, QueueMode)| *other == transaction && held.includes(mode);
        let ahead = self.entries.iter().copied().take_while(move |entry| !mine(entry));
        ahead.filter(move |(other, held)| *other != transaction && held.conflicts_with(mode))
    }

    fn has(&self, transaction: TransactionId) -> bool {
        self.entries.iter().any(|(other, _)| *other == transaction)
    }

    /// Whether anybody here cannot have the row together with `transaction`.
    fn has_rival_of(&self, transaction: TransactionId) -> bool {
        let is_opposed = |own: QueueMode| {
            self.entries.iter().any(|(other, mode)| *other != transaction && mode.conflicts_with(own))
        };
        self.entries.iter().any(|(other, own)| *other == transaction && is_opposed(*own))
    }

    fn has_hints(&self) -> bool {
        self.entries.iter().any(|(_, mode)| *mode == QueueMode::Hint)
    }

    /// Whoever had the row by a hint is not told. It asks again before it relies on the row, and then has to wait.
    fn put_hints_last(&mut self) {
        self.entries.make_contiguous().sort_by_key(|(_, mode)| *mode == QueueMode::Hint);
    }

    /// Whether nobody but `holder` is ahead of `transaction`, or would be if it joined now.
    fn has_only(&self, holder: TransactionId, transaction: TransactionId) -> bool {
        self.entries.iter().take_while(|(other, _)| *other != transaction).all(|(other, _)| *other == holder)
    }

    /// Returns whether the transaction is new to this queue.
    fn join(&mut self, transaction: TransactionId, mode: QueueMode) -> bool {
        let Some(index) = self.entries.iter().rposition(|(other, _)| *other == transaction) else {
            self.entries.push_back((transaction, mode));
            return true;
        };
        // An upgrade waits only for those who share the row with it, or it would wait for itself.
        let held = self.entries[index].1;
        if held == QueueMode::Hint {
            self.entries[index].1 = mode;
        } else if held != mode && held != QueueMode::Exclusive && mode != QueueMode::Hint {
            let sharers = self.entries.range(index..).take_while(|(_, other)| *other == held).count();
            self.entries.insert(index + sharers, (transaction, QueueMode::Exclusive));
        }
        false
    }

    /// Moves a shared queue entry forward as far as its [`Precedence`] allows.
    ///
    /// Whoever is behind another's shared queue entry that it conflicts with has not been told that its lock has
    /// been granted, nor that it is next. So to join those sharers takes nothing from anybody but time.
    fn advance_sharer(&mut self, entry: (TransactionId, QueueMode), precedence: Precedence) {
        if !matches!(precedence, Precedence::OverWaiters | Precedence::OverAll) || !entry.1.is_shared() {
            return;
        }
        let sharers = self.entries.iter().take_while(|(_, mode)| *mode == entry.1).count();
        let Some(own) = self.entries.iter().position(|other| *other == entry).filter(|own| *own > sharers)
        else {
            return;
        };
        let next_waits = self.entries.range(..sharers).any(|(sharer, _)| *sharer != self.entries[sharers].0);
        if next_waits || precedence == Precedence::OverAll {
            self.entries.remove(own);
            self.entries.insert(sharers, entry);
        }
    }

    /// Whether nobody can come between `holder` and `transaction`.
    fn is_next_for_sure(&self, holder: TransactionId, transaction: TransactionId) -> bool {
        let last_ahead = self.entries.iter().take_while(|(other, _)| *other != transaction).last();
        self.has_only(holder, transaction) && last_ahead.is_none_or(|(_, mode)| !mode.is_shared())
    }

    pub fn entries(&self) -> Vec<(TransactionId, QueueMode)> {
        self.entries.iter().copied().collect()
    }

    /// Leaves the transaction only its first position, in `mode`.
    fn downgrade(&mut self, transaction: TransactionId, mode: QueueMode) {
        if let Some(first) = self.entries.iter().position(|(other, _)| *other == transaction) {
            self.entries.retain(|(other, _)| *other != transaction);
            self.entries.insert(first, (transaction, mode));
        }
    }

    /// How many queue entries at the head are those of the row's holders, with their upgrades.
    fn holders(&self) -> usize {
        let Some(&(first, held)) = self.entries.front() else { return 0 };
        self.entries.iter().take_while(|(other, mode)| *other == first || !held.conflicts_with(*mode)).count()
    }

    fn is_near_head(&self, transaction: TransactionId) -> bool {
        self.entries.iter().take(1 + MOST_PREVIEWED).any(|entry| entry.0 == transaction)
    }

    /// Moves the newest queue entry forward, for a transaction that holds another contested row. If that sat out this whole
    /// queue, so would everybody who waits for it, and waits would multiply along each chain of rows.
    ///
    /// It stays behind whoever is next, who may have been told so. And somebody else's lock grant comes between any two who
    /// overtake, so nobody waits for more than twice as many grants as there were entries ahead of it.
    fn overtake(&mut self) {
        let newest = self.entries.pop_back().expect("an entry has just been queued");
        let index = (self.holders().max(self.overtaken_through as usize) + 1).min(self.entries.len());
        self.entries.insert(index, newest);
        self.overtaken_through = index as u32 + 1;
    }

    fn leave(&mut self, transaction: TransactionId) {
        self.leave_last(transaction);
        let front = self.entries.iter().take(self.overtaken_through as usize);
        self.overtaken_through = front.filter(|(other, _)| *other != transaction).count() as u32;
        self.entries.retain(|(other, _)| *other != transaction);
        if self.entries.is_empty() {
            (self.entries, self.unchanged) = (VecDeque::new(), None);
        }
    }
}

impl LockRequest {
    pub fn look_up(request: &check::LockRequest, keys: &mut Keys) -> LockRequest {
        let check::LockRequest {
            transaction,
            snapshot,
            mode,
            holds_contested_row,
            passes_hints,
            is_internal,
            precedence,
            ..
        } = *request;
        LockRequest {
            transaction,
            snapshot,
            mode,
            slots: request.keys.iter().map(|key| keys.slot(key)).collect(),
            holds_contested_row,
            passes_hints,
            is_internal,
            precedence,
            check: None,
            waits_from: None,
            previewer: None,
            ticket: None,
        }
    }

    fn blocker(&self, slot: &Slot) -> Option<TransactionId> {
        let counts = |(_, mode): &(TransactionId, QueueMode)| !self.passes_hints || *mode != QueueMode::Hint;
        slot.queue.borrow().blockers(self.transaction, self.mode).find(counts).map(|(other, _)| other)
    }

    /// Whether something stands in its way that a commit which the stream has yet to bring may have ended.
    pub fn may_meet_stale_locks(&self, history: &History) -> bool {
        history.position() < self.snapshot && self.slots.iter().any(|slot| self.must_wait_for(slot))
    }

    fn must_wait_for(&self, slot: &Slot) -> bool {
        if self.mode == QueueMode::Table {
            return slot.is_table_in_use_by_others(self.transaction);
        }
        self.blocker(slot).is_some()
            || slot.is_held(self.transaction, |access| self.minds(access) || self.is_turn_at_tables())
    }

    fn is_turn_at_tables(&self) -> bool {
        self.mode == QueueMode::Hint && self.slots.first().is_some_and(|slot| slot.is_guard())
    }

    fn minds(&self, access: Access) -> bool {
        if self.mode == QueueMode::Add { access.exclusive } else { access.changes() }
    }

    /// The attempts that it has to wait for at `slot`, if all are early and nothing else is in its way. What is only
    /// foreseen is no reason to refuse a row.
    fn forecasts_in_the_way(&self, slot: &Slot, intents: &Intents) -> Option<Vec<AttemptId>> {
        if !self.passes_hints || self.mode == QueueMode::Table || self.blocker(slot).is_some() {
            return None;
        }
        let attempts = slot.attempts_of_others(self.transaction, |access| self.minds(access));
        let is_early = |attempt: &AttemptId| intents.get(*attempt).is_some_and(|intent| intent.is_early);
        (!attempts.is_empty() && attempts.iter().all(is_early)).then_some(attempts)
    }

    /// Asks for the [forecasts](Self::forecasts_in_the_way) at `slot` to be taken back. False if there are none.
    fn recall_forecasts(&self, slot: &Slot, intents: &Intents, context: &mut Context) -> bool {
        let Some(attempts) = self.forecasts_in_the_way(slot, intents) else { return false };
        for attempt in attempts {
            if intents.get(attempt).is_some_and(|intent| !intent.is_recalled.replace(true)) {
                context.send(attempt.gateway, FromChecker::Recall(attempt));
            }
        }
        true
    }

    /// Whether a pick of `want` keys among the first `eligible` has to wait for some forecasts, which it recalls.
    pub fn awaits_forecasts(
        &self,
        eligible: u32,
        want: u32,
        intents: &Intents,
        context: &mut Context,
    ) -> bool {
        let is_free = |slot: &&Rc<Slot>| {
            !self.changed(slot)
                && (!self.must_wait_for(slot) || self.forecasts_in_the_way(slot, intents).is_some())
        };
        let may_meet_any = self.mode != QueueMode::Table && intents.len() > 0;
        let eligible = self.slots.iter().take(if may_meet_any { eligible as usize } else { 0 });
        let wanted = eligible.filter(is_free).take(want as usize);
        wanted.filter(|slot| self.recall_forecasts(slot, intents, context)).count() > 0
    }

    fn changed(&self, slot: &Slot) -> bool {
        let record = slot.record.borrow();
        match self.mode {
            // A table's lock is shared in two ways, and each must hear of the other's marks.
            QueueMode::Share if slot.key.table() != Some(protocol::TableId::TABLE_LOCKS) => {
                record.disturbs_sharers_after(self.snapshot)
            }
            QueueMode::Add if record.is_only_shared_after(self.snapshot) => false,
            _ => record.changed_after(self.snapshot),
        }
    }

    /// The check that came with the lock request, as it is to be judged now that the lock has been granted.
    fn take_check(&mut self, history: &History) -> Option<Check> {
        let mut check = *self.check.take()?;
        // Only the wait counts, and not the snapshot's age: if the gateway dies, the intent lasts this long.
        let waited = self.waits_from.map_or(Duration::ZERO, |from| history.position().since(from));
        check.deadline = check.deadline.after(waited.min(LONGEST_EXTENSION));
        if self.slots.iter().any(|slot| self.changed(slot)) {
            check.read_write_set.snapshot = history.position();
        }
        Some(check)
    }

    /// Tells a gateway that the check which came with the lock request has to wait.
    fn put_off_check(&self, refusal: Refusal, context: &mut Context) {
        if let Some(Check { attempt, revision, .. }) = self.check.as_deref() {
            let (attempt, revision) = (*attempt, *revision);
            context.send(attempt.gateway, FromChecker::Checked { attempt, revision, result: Err(refusal) });
        }
    }

    /// Asks the holder of `slot` for a preview of its commit, if that would end this wait.
    fn ask_for_preview(&mut self, id: u64, slot: &Slot, wait: WaitLimit, context: &mut Context) {
        let Some(holder) = self.blocker(slot).filter(|holder| self.previewer != Some(*holder)) else {
            return;
        };
        let queue = slot.queue.borrow();
        let is_near = queue.is_near_head(self.transaction);
        let would_end =
            (wait == WaitLimit::UntilChanged && is_near) || queue.has_only(holder, self.transaction);
        let is_alone = matches!(self.mode, QueueMode::Exclusive | QueueMode::Hint);
        if would_end && is_alone && self.slots.len() <= MOST_ROWS {
            self.previewer = Some(holder);
            let keys = self.slots.iter().map(|slot| slot.key.clone()).collect();
            let waiter = Waiter { transaction: self.transaction, id, keys };
            context.send(holder.gateway, FromChecker::Wanted { holder, waiter });
        }
    }

    /// `None` if there is nothing to tell it yet.
    fn reply(
        &self,
        obstacle: Option<&Slot>,
        wait: WaitLimit,
        lease_id: LockLeaseId,
        history: &History,
    ) -> Option<Reply> {
        let lock_grant = obstacle.is_none().then_some(lease_id);
        let wants_news = obstacle.is_none_or(|slot| match wait {
            WaitLimit::UntilChanged => true,
            WaitLimit::UntilNear => {
                history.position().since(self.snapshot) > STALE_AFTER
                    && slot.queue.borrow().is_near_head(self.transaction)
            }
            WaitLimit::None | WaitLimit::UntilGranted => false,
        });
        if !(wants_news && self.slots.iter().any(|slot| self.changed(slot))) {
            return lock_grant.map(Reply::Granted);
        }
        let row = |slot: &Rc<Slot>| Some((slot.key.clone(), history.row_if_newer(slot, self.snapshot)?));
        let rows = self.slots.iter().take(MOST_ROWS).filter_map(row).collect();
        Some(Reply::Changed(News { epoch: history.position(), lock_grant, rows }))
    }
}

impl Requester {
    fn add_slot(&mut self, slot: &Rc<Slot>) {
        self.key_bytes += slot.key.len();
        self.slots.push(slot.clone());
    }

    /// As many short keys would take as long to hand over as its own.
    fn weight(&self) -> usize {
        self.slots.len().max(self.key_bytes / BYTES_OF_A_WEIGHT)
    }

    fn join(&mut self, request: &LockRequest, slot: &Rc<Slot>) {
        let mut queue = slot.queue.borrow_mut();
        if queue.join(request.transaction, request.mode) {
            self.add_slot(slot);
            match request.precedence {
                Precedence::Last => queue.put_newest_last(),
                _ if request.holds_contested_row => queue.overtake(),
                _ => queue.pass_last(),
            }
        } else if request.precedence == Precedence::Last {
            if !self.has_gone_last {
                self.has_gone_last = queue.go_last(request.transaction);
            }
        } else {
            queue.advance_sharer((request.transaction, request.mode), request.precedence);
        }
        drop(queue);
        if request.passes_hints && request.blocker(slot).is_none() {
            slot.queue.borrow_mut().put_hints_last();
        }
    }

    /// Drops the request that is held back if it is for any such key. Otherwise it would join that key's queue again.
    fn stop_waiting_for(
        &mut self,
        is_key: impl Fn(&Key) -> bool,
    ) -> Option<Box<(u64, LockRequest, WaitLimit)>> {
        self.waiting.take_if(|waiting| waiting.1.slots.iter().any(|slot| is_key(&slot.key)))
    }

    /// Forgets its queue entries at these keys, and returns their slots. As a rule they are its newest.
    fn take_slots(&mut self, keys: Vec<Key>) -> Slots {
        let mut keys = HashSet::from_iter(keys);
        self.stop_waiting_for(|key| keys.contains(key));
        let (mut taken, mut kept) = (Slots::new(), Slots::new());
        while !keys.is_empty()
            && let Some(slot) = self.slots.pop()
        {
            if keys.remove(&slot.key) {
                self.earlier_lease_ids.remove(&slot.key);
                self.key_bytes -= slot.key.len();
                taken.push(slot);
            } else {
                kept.push(slot);
            }
        }
        self.slots.extend(kept.into_iter().rev());
        taken
    }

    /// Joins each queue only once it is granted the one before, as PostgreSQL locks rows. A queue entry
    /// taken sooner would deadlock with a holder of the first row who goes on to the second.
    /// Returns the key for which it has to wait.
    fn advance<'a>(&mut self, request: &'a LockRequest) -> Option<&'a Rc<Slot>> {
        if request.is_turn_at_tables() {
            // Each guard would otherwise have new commits to wait for.
            request.slots.iter().for_each(|slot| self.join(request, slot));
        }
        request.slots.iter().find(|slot| {
            self.join(request, slot);
            request.must_wait_for(slot)
        })
    }
}

impl LockTable {
    /// The first `lease_id` must be drawn at random, so that no other checker has it or any that follows.
    pub fn new(lease: Duration, capacity: usize, lease_id: LockLeaseId) -> LockTable {
        let (requesters, silent, leaving, stirred) = Default::default();
        LockTable {
            lease,
            capacity,
            requesters,
            lease_id,
            silent,
            leaving,
            stirred,
            due_checks: Vec::new(),
            next_sweep: Time::ZERO,
            next_telling: Time::ZERO,
            doubts_until: Time::ZERO,
            entries_in_bulk: 0,
            waits: 0,
            is_behind: false,
            tickets: Rc::default(),
            slow_gateways: Default::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.requesters.len()
    }

    /// How many lock requests wait for their replies.
    pub fn waiting(&self) -> usize {
        Rc::strong_count(&self.tickets) - 1
    }

    fn has_room_for(&self, request: &LockRequest) -> bool {
        let capacity = self.capacity + if request.is_internal { ROOM_FOR_INTERNAL } else { 0 };
        self.requesters.len() < capacity || self.requesters.contains_key(&request.transaction)
    }

    /// Must come before a lock request or a pick. False if that has to be asked again later.
    pub fn make_way_for(&mut self, request: &LockRequest) -> bool {
        self.enqueue_holders_of_tables(request);
        self.evict_silent_rivals(request);
        let is_in_the_way = |&leaver: &TransactionId| {
            leaver == request.transaction || request.slots.iter().any(|slot| slot.queue.borrow().has(leaver))
        };
        self.has_room_for(request) && !self.leaving.keys().any(is_in_the_way)
    }

    fn admit(&mut self, id: u64, transaction: TransactionId, now: Time) -> &mut Requester {
        self.silent.remove(&transaction);
        let newcomer = || Requester { lease_id: self.lease_id, renewed: now, ..Requester::default() };
        let requester = self.requesters.entry(transaction).or_insert_with(newcomer);
        self.slow_gateways.renew(transaction, requester, now);
        requester.last_question = id.max(requester.last_question);
        requester
    }

    /// A lock that waited behind a hint may be granted once that has been passed.
    fn stir_behind_hints(&mut self, request: &LockRequest) {
        for slot in
            request.slots.iter().filter(|slot| request.passes_hints && slot.queue.borrow().has_hints())
        {
            self.stir(slot);
        }
    }

    pub fn request_lock(
        &mut self,
        id: u64,
        mut request: LockRequest,
        wait: WaitLimit,
        history: &History,
        intents: &Intents,
        context: &mut Context,
    ) {
        let transaction = request.transaction;
        if self.has_requested_after(transaction, id) {
            // It has come late, and its reason for passing others may be gone.
            request.precedence = Precedence::None;
        }
        let requester = self.admit(id, transaction, context.now);
        (requester.waiting, requester.guess) = (None, requester.guess.after(request.precedence));
        // Whoever is in an heir's way has committed already, and the stream is about to say so.
        let is_early = requester.is_heir && request.snapshot > history.position();
        let (obstacle, lease_id) = (requester.advance(&request).cloned(), requester.lease_id);
        let is_early = is_early
            || obstacle.as_ref().is_some_and(|slot| request.recall_forecasts(slot, intents, context));
        self.stir_behind_hints(&request);
        obstacle.iter().for_each(|slot| self.recall_guess(&request, slot, wait, context));
        match &obstacle {
            Some(slot) => request.put_off_check(Refusal::Locked(slot.key.clone()), context),
            None => self.due_checks.extend(request.take_check(history)),
        }
        let reply = match (request.reply(obstacle.as_deref(), wait, lease_id, history), obstacle) {
            (Some(reply), _) => reply,
            (None, Some(slot)) if wait == WaitLimit::None && !is_early => {
                Reply::Blocked { key: slot.key.clone(), chain: self.chain(&request, &slot) }
            }
            (None, obstacle) => {
                if let Some(slot) = obstacle.filter(|_| !is_early && !self.is_behind) {
                    request.ask_for_preview(id, &slot, wait, context);
                }
                let requester = self.requesters.get_mut(&transaction).expect("it was admitted above");
                request.waits_from = Some(history.position().max(request.snapshot));
                request.ticket.get_or_insert_with(|| self.tickets.clone());
                requester.waiting = Some(Box::new((id, request, wait)));
                self.waits += 1;
                return;
            }
        };
        context.send(transaction.gateway, FromChecker::Reply { id, reply });
    }

    /// Passes a holder's preview on to `waiter`, if that still waits for the reply to question `id`.
    pub fn pass_on(
        &mut self,
        holder: TransactionId,
        waiter: TransactionId,
        id: u64,
        preview: Box<Preview>,
        context: &mut Context,
    ) {
        self.pass_if_slow(waiter);
        let Some(requester) = self.requesters.get_mut(&waiter) else { return };
        let Some(waiting) = requester.waiting.take_if(|waiting| waiting.0 == id) else { return };
        let (_, request, wait) = &*waiting;
        let is_replaced = |slot: &Rc<Slot>| preview.rows.iter().any(|(key, _)| *key == slot.key);
        let is_next = |slot: &Rc<Slot>| slot.queue.borrow().is_next_for_sure(holder, waiter);
        let is_granted = request.slots.iter().all(|slot| is_replaced(slot) && is_next(slot));
        if is_granted {
            // The holder has all of these rows already, so to join out of order can block nobody who is ahead.
            request.slots.iter().for_each(|slot| requester.join(request, slot));
            requester.is_heir = true;
        }
        if is_granted || *wait == WaitLimit::UntilChanged {
            let lock_grant = is_granted.then_some(requester.lease_id);
            context.send(waiter.gateway, FromChecker::Preview { id, lock_grant, preview });
        }
        requester.waiting = Some(waiting);
    }

    /// Whether the transaction may have gone on from a commit that the stream has yet to bring.
    pub fn is_heir(&self, transaction: TransactionId) -> bool {
        self.requesters.get(&transaction).is_some_and(|requester| requester.is_heir)
    }

    pub fn pick(
        &mut self,
        id: u64,
        request: LockRequest,
        (eligible, mut want): (u32, u32),
        intents: &Intents,
        now: Time,
    ) -> Reply {
        let pick = |(index, slot): (u32, &Rc<Slot>)| {
            let must_wait = request.must_wait_for(slot);
            if must_wait && request.forecasts_in_the_way(slot, intents).is_none() {
                Pick::Busy
            } else if request.changed(slot) {
                Pick::Changed
            } else if index < eligible && want > 0 {
                assert!(!must_wait, "{:?} would be taken from under an intent", slot.key);
                want -= 1;
                self.admit(id, request.transaction, now).join(&request, slot);
                Pick::Taken
            } else {
                Pick::Free
            }
        };
        let picks = (0..).zip(&request.slots).map(pick).collect();
        self.stir_behind_hints(&request);
        Reply::Picked(picks, self.vouch_for(request.transaction, now))
    }

    fn chain(&self, request: &LockRequest, slot: &Slot) -> Vec<TransactionId> {
        let Some(blocker) = request.blocker(slot) else { return Vec::new() };
        let beyond = self.requesters.get(&blocker).map_or(&[][..], |requester| &requester.chain);
        let mut chain = Vec::from_iter([blocker].iter().chain(beyond).copied());
        if chain.len() > limits::LONGEST_CHAIN
            && let Some(oldest) = (1..chain.len()).rev().min_by_key(|&place| chain[place])
        {
            chain.remove(oldest);
        }
        chain
    }

    /// A key that the attempt changes, and for which others are queued ahead of it.
    pub fn obstacle<'a>(&self, intent: &'a Intent) -> Option<&'a Key> {
        let blocked = |(slot, access): &&(Rc<Slot>, Access)| {
            let mode = if access.exclusive { QueueMode::Exclusive } else { QueueMode::Add };
            access.changes() && slot.queue.borrow().blocker(intent.transaction, mode).is_some()
                || slot.is_locked_with_table(intent.transaction, *access)
                || slot.is_behind_turn(intent.transaction)
        };
        intent.read_write_set.keys.iter().find(blocked).map(|(slot, _)| &slot.key)
    }

    pub fn note_change(&mut self, slot: &Rc<Slot>) {
        self.stir(slot);
        let queue = &mut *slot.queue.borrow_mut();
        queue.has_changed = queue.stirred;
    }

    /// Notes that something no longer stands in the way of the key's queue.
    pub fn stir(&mut self, slot: &Rc<Slot>) {
        let mut queue = slot.queue.borrow_mut();
        if !queue.entries.is_empty() && !std::mem::replace(&mut queue.stirred, true) {
            self.stirred.push(slot.clone());
        }
    }

    /// Whether the transaction has requested anything since its gateway had asked the question with this id.
    pub fn has_requested_after(&self, transaction: TransactionId, id: u64) -> bool {
        self.requesters.get(&transaction).is_some_and(|requester| requester.last_question > id)
    }

    pub fn release(&mut self, transaction: TransactionId, keys: Option<Vec<Key>>) {
        let Some(requester) = self.requesters.get_mut(&transaction) else { return };
        let released = match keys {
            Some(keys) => requester.take_slots(keys),
            None => std::mem::take(&mut requester.slots),
        };
        let tables = released.iter().filter(|slot| slot.key.len() == Key::PREFIX_LENGTH);
        let rows = Vec::from_iter(tables.flat_map(|whole| requester.leave_rows_under(transaction, whole)));
        if requester.slots.is_empty() {
            self.requesters.remove(&transaction);
            self.silent.remove(&transaction);
        }
        rows.iter().for_each(|slot| self.stir(slot));
        if released.len() > MOST_LEFT_AT_ONCE {
            self.leaving.entry(transaction).or_default().extend(released);
        } else {
            released.iter().for_each(|slot| self.leave(transaction, slot));
        }
    }

    fn leave(&mut self, transaction: TransactionId, slot: &Rc<Slot>) {
        self.pass_slow_waiters(slot);
        slot.queue.borrow_mut().leave(transaction);
        self.stir(slot);
    }

    fn go_on_leaving(&mut self) {
        let Some((transaction, mut slots)) = self.leaving.pop_first() else { return };
        let some = slots.split_off(slots.len().saturating_sub(MOST_LEFT_AT_ONCE));
        some.iter().for_each(|slot| self.leave(transaction, slot));
        if !slots.is_empty() {
            self.leaving.insert(transaction, slots);
        }
    }

    /// Takes back the upgrades of these locks.
    pub fn downgrade(&mut self, transaction: TransactionId, keys: Vec<(Key, QueueMode)>) {
        let Some(requester) = self.requesters.get_mut(&transaction) else { return };
        let modes = BTreeMap::from_iter(keys);
        requester.stop_waiting_for(|key| modes.contains_key(key));
        for slot in requester.slots.clone() {
            if let Some(&mode) = modes.get(&slot.key) {
                slot.queue.borrow_mut().downgrade(transaction, mode);
                self.stir(&slot);
            }
        }
    }

    /// Returns whether that has ended any [doubt](doubts).
    pub fn renew(&mut self, leases: Vec<(TransactionId, Vec<TransactionId>)>, now: Time) -> bool {
        let mut has_ended_doubt = false;
        for (transaction, chain) in leases {
            if let Some(requester) = self.requesters.get_mut(&transaction) {
                self.slow_gateways.renew(transaction, requester, now);
                requester.chain = chain;
                has_ended_doubt |= requester.end_doubt_by_renewal(now);
                self.silent.remove(&transaction);
            }
        }
        has_ended_doubt
    }

    /// Sends the replies that are due, and returns when to look for lapsed leases.
    pub fn tick(&mut self, history: &History, intents: &Intents, context: &mut Context) -> Time {
        let now = context.now;
        if now >= self.next_sweep {
            self.next_sweep = now + self.lease / 4;
            self.sweep(intents, now);
            self.slow_gateways.forgive(now);
        }
        self.go_on_leaving();
        while let Some(slot) = self.stirred.pop() {
            slot.queue.borrow_mut().stirred = false;
            let has_changed = std::mem::take(&mut slot.queue.borrow_mut().has_changed);
            let waiters = self.concerned_by(&slot.queue.borrow(), has_changed);
            waiters.into_iter().for_each(|transaction| self.reconsider(transaction, history, context));
        }
        match (self.leaving.is_empty(), self.requesters.is_empty()) {
            (false, _) => now,
            (true, false) => self.next_sweep,
            (true, true) => Time::NEVER,
        }
    }

    /// Those for whom there may be news: the first few, and after a change all who wait for one. To reconsider a waiter takes a
    /// search of its queue, so each lock grant would otherwise cost the square of the queue's length.
    fn concerned_by(&self, queue: &Queue, has_changed: bool) -> SmallVec<[TransactionId; 8]> {
        let awaits_change = |transaction: &TransactionId| {
            let waiting = self.requesters.get(transaction).and_then(|requester| requester.waiting.as_ref());
            waiting.is_some_and(|waiting| waiting.2 == WaitLimit::UntilChanged)
        };
        let (all, near) = (queue.entries.iter().map(|entry| entry.0), queue.holders() + MOST_PREVIEWED);
        let far = has_changed.then(|| all.clone().skip(near).filter(awaits_change));
        all.clone().take(near).chain(far.into_iter().flatten()).collect()
    }

    fn reconsider(&mut self, transaction: TransactionId, history: &History, context: &mut Context) {
        let waiting = self.requesters.get_mut(&transaction).and_then(|requester| requester.waiting.take());
        let Some(mut waiting) = waiting else { return };
        let (id, request, wait) = &mut *waiting;
        self.enqueue_holders_of_tables(request);
        let requester = self.requesters.get_mut(&transaction).expect("its request was held back");
        let obstacle = requester.advance(request).cloned();
        if obstacle.is_none() {
            self.due_checks.extend(request.take_check(history));
        }
        match request.reply(obstacle.as_deref(), *wait, requester.lease_id, history) {
            Some(reply) => context.send(transaction.gateway, FromChecker::Reply { id: *id, reply }),
            None => {
                if let Some(slot) = obstacle.as_ref().filter(|_| !self.is_behind) {
                    request.ask_for_preview(*id, slot, *wait, context);
                }
                obstacle.iter().for_each(|slot| self.recall_guess(request, slot, *wait, context));
                self.requesters.get_mut(&transaction).expect("it was found above").waiting = Some(waiting);
            }
        }
    }
}
