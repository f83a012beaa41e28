//! Questions to checkers, and the leases that keep locks alive.

use crate::Config;
use crate::admission::backlog::Backlog;
use crate::admission::{self, limiter};
use crate::locks::hand_over::{self, Asked, Previews};
use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::oneshot::{self, Sender};
use crate::stopwatch::Stopwatch;
use protocol::message::append::Appended;
use protocol::message::check::{
    LockLeaseId, Precedence, Preview, Question, QueueMode, Reply, ToChecker, Waiter,
};
use protocol::message::cut::Cut;
use protocol::{
    Changes, Context, Epoch, Generation, HashMap, Key, NodeId, Time, Topology, TransactionId, limits,
};
use smallvec::SmallVec;
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Weak;

/// A holder gives previews to this many waiters at most. The rest hear from their checker.
const MOST_WAITERS: usize = 8;
const MOST_EXPECTED: usize = limits::SHORT_LIST;

/// Once the keys that have been given back take more in all, the leases that have more than a few forget theirs. One that
/// is forgotten while its queue is being transferred stays locked until its transaction ends.
const MOST_BYTES_GIVEN_BACK: usize = 8 * limits::BYTES_PER_TURN;
const FEW_BYTES_GIVEN_BACK: usize = limits::IDLE_BUFFER_BYTES;

/// Everything here belongs to a checker or to a transaction that lives or has just ended, which bounds it.
#[derive(Default)]
pub struct Checkers {
    outbox: Vec<(NodeId, ToChecker)>,
    backlogs: BTreeMap<NodeId, Backlog>,
    /// Whether any of those is cut back, as of the last turn.
    pub is_any_behind: bool,
    admission: admission::Config,
    /// Each with the time at which it was sent. It is kept for as long as anybody wants the reply.
    asked: HashMap<Asked, (Time, Sender<Reply>)>,
    unstamped: Vec<(Asked, Sender<Reply>)>,
    previews: Previews,
    /// Lock requests that were answered from a preview.
    pub hand_overs: u64,
    generation: Generation,
    next_review: Time,
    leases: HashMap<TransactionId, Lease>,
    /// Those of the leases' transactions for whose rows somebody has waited.
    awaited: protocol::HashSet<TransactionId>,
    next_renewal: Time,
    /// When the gateway's stream was last seen to flow.
    pub heard_cluster_at: Time,
    /// Soonest first.
    lapses: VecDeque<Lapse>,
    pub stopwatch: Stopwatch,
}

/// Renewed for as long as the transaction lives, however idle it is, and its gateway hears the cluster.
#[derive(Default)]
struct Lease {
    checkers: SmallVec<[NodeId; 4]>,
    /// Some of its locks have been transferred, so it no longer knows which of the checkers has which.
    has_moved: bool,
    /// All that it has asked for is a [foreseen lock](super::foreseen).
    is_foreseen: bool,
    /// The keys that it has requested [beside their read](super::foreseen), and has not wanted yet, each with its checker.
    expected: SmallVec<[(NodeId, Key); 2]>,
    /// Some of those have been given back since it last requested any.
    has_lost_expected: bool,
    /// The keys that it has left, or kept only in this mode, and has not asked for since. Their queues may have been
    /// transferred before that was read.
    given_back: GivenBack,
    /// Whom it waits for. Passed on to those who wait for it, this is how a deadlock is found.
    chain: Vec<TransactionId>,
    /// Those who wait for it, and at which checker.
    waiters: Vec<(NodeId, Waiter)>,
    /// Its latest entry, once that is in a journal.
    entry: Option<(Appended, Changes)>,
}

impl Lease {
    fn expect(&mut self, checker: NodeId, keys: &[Key]) {
        self.expected.extend(keys.iter().map(|key| (checker, key.clone())));
        // The oldest then stay until their statement ends.
        self.expected.drain(..self.expected.len().saturating_sub(MOST_EXPECTED));
        self.has_lost_expected = false;
    }
}

#[derive(Default)]
struct GivenBack {
    by_key: BTreeMap<Key, Option<QueueMode>>,
    bytes: usize,
}

impl GivenBack {
    /// What a key takes beyond its own bytes, roughly.
    const OVERHEAD: usize = 64;

    fn get(&self, key: &Key) -> Option<Option<QueueMode>> {
        self.by_key.get(key).copied()
    }

    fn insert(&mut self, key: Key, kept: Option<QueueMode>) {
        let bytes = key.len() + Self::OVERHEAD;
        if self.by_key.insert(key, kept).is_none() {
            self.bytes += bytes;
        }
    }

    fn remove(&mut self, key: &Key) -> Option<Option<QueueMode>> {
        self.by_key.remove(key).inspect(|_| self.bytes -= key.len() + Self::OVERHEAD)
    }
}

/// A lock that is to be given back at a certain time, whatever its transaction is doing then.
pub struct Lapse {
    pub time: Time,
    pub transaction: TransactionId,
    pub checker: NodeId,
    pub key: Key,
    /// The lock is left alone if the transaction has dropped this.
    pub has_lapsed: Weak<Cell<bool>>,
}

pub fn is_assigned(checker: NodeId, topology: &Topology) -> bool {
    topology.checkers.values().flatten().any(|owner| owner.node == checker)
}

impl Checkers {
    pub fn new(config: &Config) -> Checkers {
        Checkers { admission: config.admission.clone(), ..Checkers::default() }
    }

    pub fn backlog(&mut self, checker: NodeId) -> &mut Backlog {
        self.backlogs.entry(checker).or_insert_with(|| Backlog::new(&self.admission))
    }

    /// How many first requests have had to wait for a permit.
    pub fn admission_waits(&self) -> u64 {
        self.backlogs.values().map(|backlog| backlog.limiter.waits).sum()
    }

    /// Returns the question's number.
    pub fn ask(&mut self, checker: NodeId, question: Question, sender: Sender<Reply>) -> u64 {
        if let Question::Lock { request, .. } | Question::Pick { request, .. } = &question
            && let Some(lease) = self.leases.get_mut(&request.transaction)
        {
            request.keys.iter().for_each(|key| _ = lease.given_back.remove(key));
            lease.expected.retain(|(_, key)| !request.keys.contains(key));
            if request.precedence == Precedence::Expected {
                lease.expect(checker, &request.keys);
            }
        }
        let id = self.backlog(checker).next_question();
        self.outbox.push((checker, ToChecker::Ask { id, question }));
        self.unstamped.push(((checker, id), sender));
        id
    }

    pub fn send(&mut self, checker: NodeId, message: ToChecker) {
        self.outbox.push((checker, message));
    }

    pub fn receive(&mut self, from: NodeId, id: u64, reply: Reply, now: Time) {
        self.backlogs.get_mut(&from).into_iter().for_each(|backlog| backlog.note_reply(id, &reply));
        self.answer((from, id), reply, now);
    }

    /// Returns whether the question was still open.
    fn answer(&mut self, question: Asked, reply: Reply, now: Time) -> bool {
        let Some((sent, sender)) = self.asked.remove(&question) else { return false };
        self.stopwatch.add(now - sent);
        sender.send(reply);
        true
    }

    /// A checker says that somebody waits for one of our transactions.
    pub fn note_waiter(&mut self, checker: NodeId, holder: TransactionId, waiter: Waiter) {
        if let Some(lease) = self.leases.get_mut(&holder).filter(|it| it.waiters.len() < MOST_WAITERS) {
            lease.waiters.push((checker, waiter));
            self.awaited.insert(holder);
            self.send_previews(holder);
        }
    }

    pub fn note_awaited(&mut self, holder: TransactionId) {
        if self.leases.contains_key(&holder) {
            self.awaited.insert(holder);
        }
    }

    /// Whether a checker has said that somebody waits for a row of `holder`.
    pub fn is_awaited(&self, holder: TransactionId) -> bool {
        self.awaited.contains(&holder)
    }

    /// Whether that goes for any of our transactions.
    pub fn holds_up_anybody(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether any of our transactions holds a lock or waits for one.
    pub fn has_locks(&self) -> bool {
        !self.leases.is_empty()
    }

    /// One of our transactions has its entry in a journal.
    pub fn note_entry(&mut self, holder: TransactionId, entry: Appended, changes: Changes) {
        if let Some(lease) = self.leases.get_mut(&holder) {
            lease.entry = Some((entry, changes));
            self.send_previews(holder);
        }
    }

    fn send_previews(&mut self, holder: TransactionId) {
        let Some(Lease { waiters, entry: Some((entry, changes)), .. }) = self.leases.get_mut(&holder) else {
            return;
        };
        for (checker, waiter) in waiters.drain(..) {
            if let Some(preview) = hand_over::preview(&waiter, *entry, changes).map(Box::new) {
                let (id, waiter) = (waiter.id, waiter.transaction);
                self.outbox.push((checker, ToChecker::Preview { holder, waiter, id, preview }));
            }
        }
    }

    /// A checker passes on the preview from a transaction that one of ours waits for.
    pub fn note_preview(&mut self, question: Asked, preview: Preview, lock_grant: Option<LockLeaseId>) {
        if self.asked.contains_key(&question) {
            self.previews.watch(question, preview, lock_grant);
        }
    }

    /// Answers the lock requests whose previews `cut` commits.
    pub fn judge_by_cut(&mut self, last: &Cut, cut: &Cut, now: Time) {
        for (question, news) in self.previews.judge_by_cut(last, cut) {
            self.hand_overs += u64::from(self.answer(question, Reply::Changed(news), now));
        }
    }

    pub fn lease(&mut self, transaction: TransactionId, checker: NodeId) {
        let checkers = &mut self.leases.entry(transaction).or_default().checkers;
        if !checkers.contains(&checker) {
            checkers.push(checker);
        }
    }

    /// Says that all which the transaction has requested is a [foreseen lock](super::foreseen).
    pub fn note_foreseen(&mut self, transaction: TransactionId) {
        self.leases.get_mut(&transaction).into_iter().for_each(|lease| lease.is_foreseen = true);
    }

    /// A statement is reading the rows of its foreseen lock. False if that has been recalled.
    pub fn expect_foreseen(&mut self, transaction: TransactionId, checker: NodeId, keys: &[Key]) -> bool {
        let Some(lease) = self.leases.get_mut(&transaction) else { return false };
        lease.is_foreseen = false;
        lease.expect(checker, keys);
        true
    }

    /// The transaction wants these `keys`, so no recall takes them any more. False if one may have taken them already.
    pub fn want(&mut self, transaction: TransactionId, keys: &[&Key]) -> bool {
        let Some(lease) = self.leases.get_mut(&transaction) else { return false };
        lease.expected.retain(|(_, key)| !keys.contains(&&*key));
        !lease.has_lost_expected
    }

    /// Answers a checker's recall of the transaction's guesses. Returns whether any is given back.
    pub fn recall_lock(&mut self, checker: NodeId, transaction: TransactionId) -> bool {
        // Without a lease, its release or its commit is on its way.
        let Some(lease) = self.leases.get_mut(&transaction) else { return false };
        if lease.is_foreseen {
            self.end_lease(transaction, |_| false);
            return true;
        }
        let keys = Vec::from_iter(lease.expected.iter().filter(|it| it.0 == checker).map(|it| it.1.clone()));
        let has_any = !keys.is_empty();
        if has_any {
            lease.has_lost_expected = true;
            self.release(transaction, checker, keys);
        }
        self.vouch(checker, transaction);
        has_any
    }

    /// Tells `checker` that the transaction lives, and wants its locks there.
    fn vouch(&mut self, checker: NodeId, transaction: TransactionId) {
        let (lease_id, keys) = Default::default();
        self.ask(checker, Question::Holds { transaction, lease_id, keys }, oneshot::channel().0);
    }

    pub fn has_chain(&self, transaction: TransactionId) -> bool {
        self.leases.get(&transaction).is_some_and(|lease| !lease.chain.is_empty())
    }

    /// Its checkers hear of a new chain with the next renewal, or `at_once`.
    pub fn set_chain(&mut self, transaction: TransactionId, chain: Vec<TransactionId>, at_once: bool) {
        if let Some(lease) = self.leases.get_mut(&transaction).filter(|lease| lease.chain != chain) {
            for &checker in lease.checkers.iter().filter(|_| at_once) {
                self.outbox.push((checker, ToChecker::Renew(vec![(transaction, chain.clone())])));
            }
            lease.chain = chain;
        }
    }

    pub fn release(&mut self, transaction: TransactionId, checker: NodeId, keys: Vec<Key>) {
        if let Some(lease) = self.leases.get_mut(&transaction) {
            lease.expected.retain(|(_, key)| !keys.contains(key));
        }
        self.note_given_back(transaction, keys.iter().map(|key| (key.clone(), None)));
        self.tell_of_locks(transaction, checker, |after| ToChecker::Release {
            transaction,
            keys: Some(keys.clone()),
            after,
        });
    }

    pub fn downgrade(&mut self, transaction: TransactionId, checker: NodeId, keys: Vec<(Key, QueueMode)>) {
        self.note_given_back(transaction, keys.iter().map(|(key, mode)| (key.clone(), Some(*mode))));
        self.tell_of_locks(transaction, checker, |after| ToChecker::Downgrade {
            transaction,
            keys: keys.clone(),
            after,
        });
    }

    fn note_given_back(
        &mut self,
        transaction: TransactionId,
        keys: impl Iterator<Item = (Key, Option<QueueMode>)>,
    ) {
        let Some(Lease { given_back, .. }) = self.leases.get_mut(&transaction) else { return };
        keys.for_each(|(key, kept)| given_back.insert(key, kept));
    }

    /// No session is charged for that memory.
    fn bound_given_back(&mut self) {
        if self.leases.values().map(|lease| lease.given_back.bytes).sum::<usize>() > MOST_BYTES_GIVEN_BACK {
            let large =
                self.leases.values_mut().filter(|lease| lease.given_back.bytes > FEW_BYTES_GIVEN_BACK);
            large.for_each(|lease| lease.given_back = GivenBack::default());
        }
    }

    /// Those of `keys` that the transaction has given back, each with the mode in which it has kept it. To ask for a key
    /// forgets that, since it may be granted at any moment.
    pub fn given_back_among<'a>(
        &self,
        transaction: TransactionId,
        keys: impl Iterator<Item = &'a Key>,
    ) -> Vec<(Key, Option<QueueMode>)> {
        let lease = self.leases.get(&transaction).filter(|lease| lease.given_back.bytes > 0);
        let Some(Lease { given_back, .. }) = lease else { return Vec::new() };
        keys.filter_map(|key| Some((key.clone(), given_back.get(key)?))).collect()
    }

    /// A pick has not taken these keys, which had been [given back](Self::given_back_among). News of their transfer may
    /// have come while it was open.
    pub fn note_still_given_back(&mut self, transaction: TransactionId, keys: Vec<(Key, Option<QueueMode>)>) {
        let lease = self.leases.get(&transaction).filter(|lease| lease.has_moved);
        for checker in lease.map(|lease| lease.checkers.clone()).unwrap_or_default() {
            self.send_given_back(transaction, checker, &keys);
        }
        self.note_given_back(transaction, keys.into_iter());
    }

    fn give_back_again(&mut self, transaction: TransactionId, checker: NodeId) {
        let given_back = Vec::from_iter(self.leases[&transaction].given_back.by_key.clone());
        self.send_given_back(transaction, checker, &given_back);
    }

    fn send_given_back(
        &mut self,
        transaction: TransactionId,
        checker: NodeId,
        given_back: &[(Key, Option<QueueMode>)],
    ) {
        for some in given_back.chunks(MOST_KEYS_AT_ONCE) {
            let after = self.backlog(checker).note_release();
            let left = some.iter().filter(|(_, mode)| mode.is_none()).map(|(key, _)| key.clone()).collect();
            let kept = Vec::from_iter(some.iter().filter_map(|(key, mode)| Some((key.clone(), (*mode)?))));
            self.send(checker, ToChecker::Release { transaction, keys: Some(left), after });
            if !kept.is_empty() {
                self.send(checker, ToChecker::Downgrade { transaction, keys: kept, after });
            }
        }
    }

    /// Sends `message` to the checker that granted some locks, and to any that may have them now.
    fn tell_of_locks(
        &mut self,
        transaction: TransactionId,
        granter: NodeId,
        message: impl Fn(u64) -> ToChecker,
    ) {
        let lease = self.leases.get(&transaction).filter(|lease| lease.has_moved);
        let others = lease.iter().flat_map(|lease| &lease.checkers).copied().filter(|&it| it != granter);
        for checker in SmallVec::<[NodeId; 4]>::from_iter(others.chain([granter])) {
            let after = self.backlog(checker).note_release();
            self.send(checker, message(after));
        }
    }

    fn release_all(&mut self, transaction: TransactionId, checker: NodeId) {
        let after = self.backlog(checker).note_release();
        self.send(checker, ToChecker::Release { transaction, keys: None, after });
    }

    /// Those that may not have read yet that some locks were given back.
    pub fn with_unread_releases(&self) -> Vec<NodeId> {
        self.backlogs.iter().filter(|(_, backlog)| backlog.has_unread_release()).map(|it| *it.0).collect()
    }

    /// `checker` has taken over locks of these transactions, some of which may have ended meanwhile.
    /// It refuses nobody a row for them until it has been told which.
    pub fn note_transfer(&mut self, checker: NodeId, transactions: Vec<TransactionId>, topology: &Topology) {
        for transaction in transactions {
            match self.leases.get_mut(&transaction) {
                // The new checker does not know that it is only a guess.
                Some(lease) if lease.is_foreseen => {
                    self.lease(transaction, checker);
                    self.end_lease(transaction, |_| false);
                }
                Some(lease) => {
                    lease.has_moved = true;
                    self.lease(transaction, checker);
                    self.give_back_again(transaction, checker);
                    // Nobody would wait for a checker to read a release before it is known to have a partition.
                    if is_assigned(checker, topology) {
                        self.vouch(checker, transaction);
                    }
                }
                None => self.release_all(transaction, checker),
            }
        }
    }

    /// The first snapshot of the oldest transaction that has any lock.
    pub fn oldest_holder(&self) -> Option<Epoch> {
        self.leases.keys().map(|transaction| transaction.began).min()
    }

    pub fn release_later(&mut self, lapse: Lapse) {
        self.lapses.insert(self.lapses.partition_point(|it| it.time <= lapse.time), lapse);
    }

    fn release_lapsed(&mut self, now: Time) -> Time {
        let is_over = |lapse: &mut Lapse| lapse.time <= now || lapse.has_lapsed.strong_count() == 0;
        while let Some(Lapse { transaction, checker, key, has_lapsed, .. }) =
            self.lapses.pop_front_if(is_over)
        {
            if let Some(has_lapsed) = has_lapsed.upgrade() {
                has_lapsed.set(true);
                self.release(transaction, checker, vec![key]);
            }
        }
        self.lapses.front().map_or(Time::NEVER, |lapse| lapse.time)
    }

    pub fn have_locks_moved(&self, transaction: TransactionId) -> bool {
        self.leases.get(&transaction).is_some_and(|lease| lease.has_moved)
    }

    /// Gives back all locks, but for those at checkers that already `know`.
    pub fn end_lease(&mut self, transaction: TransactionId, know: impl Fn(NodeId) -> bool) {
        self.awaited.remove(&transaction);
        let checkers = self.leases.remove(&transaction).into_iter().flat_map(|lease| lease.checkers);
        for checker in checkers.filter(|&checker| !know(checker)) {
            self.release_all(transaction, checker);
        }
    }

    /// `deadline` is for the early checks that are waiting to be sent.
    pub fn tick(
        &mut self,
        topology: &Topology,
        deadline: Epoch,
        config: &Config,
        context: &mut Context,
    ) -> Time {
        let now = context.now;
        let next_lapse = self.release_lapsed(now);
        for (checker, mut message) in self.outbox.drain(..) {
            match &mut message {
                ToChecker::Check(check) => check.deadline = deadline,
                ToChecker::Ask { question: Question::Lock { check: Some(check), .. }, .. } => {
                    check.deadline = deadline
                }
                _ => {}
            }
            context.send(checker, message);
        }
        self.asked.extend(self.unstamped.drain(..).map(|(question, sender)| (question, (now, sender))));
        if std::mem::replace(&mut self.generation, topology.generation) != topology.generation {
            // Their keys may have another checker now.
            self.backlogs.values_mut().for_each(|backlog| _ = backlog.limiter.turn_away(|_| true, now));
            self.answer_for_unassigned(topology);
        }
        if now >= self.next_review {
            self.next_review = now + limiter::PERIOD;
            self.asked.retain(|_, (_, sender)| !sender.is_abandoned());
            self.previews.keep_only(|question| self.asked.contains_key(question));
        }
        let mut next = self.renew(config, context).min(next_lapse);
        self.is_any_behind = false;
        for (&checker, backlog) in &mut self.backlogs {
            next = next.min(backlog.tick(checker, config.read_timeout, context));
            self.is_any_behind |= backlog.limiter.is_cut_back();
        }
        next
    }

    /// A checker that has lost its partitions may be dead, and then would never say that the keys have moved.
    fn answer_for_unassigned(&mut self, topology: &Topology) {
        for (_, (_, sender)) in self.asked.extract_if(|(checker, _), _| !is_assigned(*checker, topology)) {
            sender.send(Reply::Moved);
        }
    }

    fn renew(&mut self, config: &Config, context: &mut Context) -> Time {
        if self.leases.is_empty() {
            return Time::NEVER;
        }
        if context.now >= self.next_renewal {
            self.next_renewal = context.now + config.renew_locks_every;
            self.bound_given_back();
            // A gateway that can send but not hear will finish nothing, and would keep others waiting for ever.
            if context.now - self.heard_cluster_at > config.commit_timeout {
                return self.next_renewal;
            }
            let mut renewals = BTreeMap::<NodeId, Vec<_>>::new();
            for (&transaction, lease) in &self.leases {
                for &checker in &lease.checkers {
                    renewals.entry(checker).or_default().push((transaction, lease.chain.clone()));
                }
            }
            renewals
                .into_iter()
                .for_each(|(checker, leases)| context.send(checker, ToChecker::Renew(leases)));
        }
        self.next_renewal
    }
}
