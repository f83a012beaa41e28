//! The node that all of one thread's transactions share, so that their messages travel together.
//!
//! Transactions leave requests between turns, when the time is not known. A request's clock starts
//! in the next turn, which it asks for.

use crate::admission::background::Background;
use crate::admission::backlog::Backlog;
use crate::admission::limiter::{Limiter, Permit, Waiter};
use crate::admission::{self, Admission, Class};
use crate::cadence::{Cadence, Crowd, Patience};
use crate::commit::attempts::{Attempt, Attempts, Fate};
use crate::commit::journals::Journals;
use crate::litter::Litter;
use crate::locks::backoff::Cycles;
use crate::locks::checkers::Checkers;
use crate::locks::earlier_deltas::Crossings;
use crate::locks::intention::Contested;
use crate::locks::lockers::Lockers;
use crate::oneshot::{self, Receiver, Sender};
use crate::poison::{Guard, PoisonCell};
use crate::read::cached::Cached;
use crate::read::far::FarReads;
use crate::read::holds::{Holds, InUse};
use crate::read::inflow::SharedInflow;
use crate::read::lookups::{Asker, Reads};
use crate::read::single::SingleReads;
use crate::sequences::Owners;
use crate::slots::Questions;
use crate::state::precision::FilteredTables;
use crate::stream::notifications::Listeners;
use crate::stream::{SchemaLog, Stream};
use crate::{Error, Isolation, Result, Shapes, Traffic, Transaction};
use futures_util::future::{Either, select};
use protocol::message::append::AppendReply;
use protocol::message::check::{FromChecker, ToChecker};
use protocol::message::cut::FromSequencer;
use protocol::message::probe::{Finding, Question};
use protocol::message::read::{Answer, Lookup, Relayed};
use protocol::message::sequence::{FromOwner, Request};
use protocol::message::stream::Stride;
use protocol::{
    AttemptId, Context, Epoch, Fatal, HashMap, Key, Message, Node, NodeId, Report, Scout, Time, Topology,
    TransactionId, limits, timing,
};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;
use subscriber::Subscriber;

#[derive(Clone, Debug)]
pub struct Config {
    /// The machine that we are on, where messages to others cross a network.
    pub machine: Option<String>,
    /// Whether the process can spare so many more bytes. `None` if it has no limit.
    pub has_room: Option<fn(usize) -> bool>,
    /// The gateway that we are a thread of, by way of which others can ask us.
    pub gateway: Option<NodeId>,
    /// The node in this process that gets snapshots and cuts straight from the sequencer.
    pub proxy: Option<NodeId>,
    /// Shared with that gateway's other threads, and its proxy.
    pub cuts_seen: protocol::SharedCutsSeen,
    /// What has been learned of the application's transactions. Clones of a `Config` share it.
    pub shapes: Shapes,
    /// How promptly its clients are answered. Clones share that too.
    pub traffic: Traffic,
    /// The rows that this process keeps at hand, if something feeds them.
    pub cache: Option<cache::Cache>,
    pub subscriber: subscriber::Config,
    /// How often the gateway's own subscription is sent a batch, while nobody waits for it.
    pub stream_stride: Stride,
    pub admission: admission::Config,
    /// The longest that a commit waits for others to share its batch and its cut. A snapshot waits half as long.
    pub most_patience: Duration,
    /// Clients are taken to have this much, however soon they come back. Only simulations raise it, to have a beat with few clients.
    pub least_patience: Duration,
    /// See [`limits::FEW_GATEWAYS`].
    pub few_gateways: usize,
    /// The longest that a thread with a crowd of patient clients may [nap](Context::nap).
    pub longest_nap: Duration,
    /// A read fails after this long, the wait for its snapshot included.
    pub read_timeout: Duration,
    /// A lookup is hedged once its replica has said nothing for much longer than usual, and at least this long.
    /// A read also waits this long for a cache that is behind, before it goes to storage.
    pub hedge_after: Duration,
    /// A request that may have been lost is repeated after this long.
    pub ask_again_after: Duration,
    /// The first pause after an attempt is told to come back later. It doubles.
    pub retry_after: Duration,
    /// The least time that an attempt is given to be ordered.
    pub least_deadline: Duration,
    /// How long a commit goes on making attempts, and how long it waits for the fate of one.
    pub commit_timeout: Duration,
    /// A commit that writes more than this waits for a lane.
    pub large_commit_bytes: usize,
    /// One that writes more than this also waits until storage has digested those before it.
    pub huge_commit_bytes: usize,
    /// Checkers are sent a summary of more reads than this, and are asked about a refresh in parts of this size.
    pub most_exact_reads: usize,
    /// A load queues for no more parents than this. See [`crate::parents_guard`].
    pub most_loaded_parents: usize,
    /// A thread's transactions commit in [groups](crate::Grouping) once they have had so many contested turns at a row.
    pub turns_before_groups: u32,
    /// A longer row is sent to its journal in pieces of this size.
    pub row_piece_bytes: usize,
    /// Must be well under the checkers' lease.
    pub renew_locks_every: Duration,
    /// Storage is asked to hold a snapshot that is still in use at this age. Must be well under storage's retention.
    pub hold_after: Duration,
    /// Must be well under storage's lease.
    pub renew_holds_every: Duration,
    /// Under READ COMMITTED, what a transaction has written is confirmed again once it is about this old.
    pub confirm_statements_after: Duration,
}

/// The client counts its own wait. The request, the timer and the error may each meet a stall.
pub(crate) const TIME_FOR_AN_ERROR: Duration = timing::STALL.saturating_mul(3);

impl Default for Config {
    fn default() -> Config {
        Config {
            machine: None,
            has_room: None,
            gateway: None,
            proxy: None,
            cuts_seen: Default::default(),
            shapes: Shapes::default(),
            traffic: Traffic::default(),
            cache: None,
            subscriber: subscriber::Config::default(),
            stream_stride: Stride(32),
            admission: admission::Config::default(),
            most_patience: timing::LONGEST_BEAT,
            least_patience: Duration::ZERO,
            few_gateways: limits::FEW_GATEWAYS,
            longest_nap: Duration::ZERO,
            read_timeout: timing::MAX_DELAY - TIME_FOR_AN_ERROR,
            hedge_after: timing::JITTER,
            ask_again_after: timing::STALL,
            retry_after: timing::RESOLUTION,
            least_deadline: Duration::from_millis(40),
            commit_timeout: Duration::from_secs(5),
            large_commit_bytes: 256 << 10,
            huge_commit_bytes: 16 << 20,
            most_exact_reads: 16_384,
            most_loaded_parents: crate::MOST_LOCKS_OF_BULK_WORK,
            turns_before_groups: 3,
            row_piece_bytes: 128 << 10,
            renew_locks_every: timing::STALL,
            hold_after: timing::IDLE_TIMEOUT,
            renew_holds_every: timing::IDLE_TIMEOUT,
            confirm_statements_after: Duration::from_millis(500),
        }
    }
}

/// A handle. Drive one clone as a [`Node`], and begin transactions on the others.
#[derive(Clone)]
pub struct Database(Rc<Shared>);

struct Shared {
    me: NodeId,
    config: Config,
    parts: PoisonCell<Parts>,
}

struct Parts {
    admission: Admission,
    background: Background,
    stream: Stream,
    snapshot_patience: Patience,
    crowd: Crowd,
    reads: Reads,
    far_reads: FarReads,
    single_reads: SingleReads,
    cached: Option<Cached>,
    holds: Holds,
    questions: Questions,
    checkers: Checkers,
    owners: Owners,
    contested: Contested,
    cycles: Cycles,
    crossings: Crossings,
    groups: crate::group::Groups,
    attempts: Attempts,
    journals: Journals,
    scout: Scout,
    litter: Litter,
    filtered_tables: FilteredTables,
    new_sleepers: Vec<(Duration, Sender<()>)>,
    sleepers: BTreeMap<(Time, u64), Sender<()>>,
    public_ids: Range<u64>,
    room_is_ample_until: Time,
    /// Until then the thread counts as one with writers.
    writes_until: Time,
    counters: Counters,
    /// The source of every number that must not repeat.
    last_number: u64,
    now: Time,
    /// Taken by the first request after a turn.
    waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub refreshes: u64,
    /// First statements that were answered from a tentative snapshot, and those that had to be run again.
    pub tentative_hits: u64,
    pub head_starts: u64,
    pub tentative_misses: u64,
    pub rereads: u64,
    pub grouped_commits: u64,
    /// Since they were last taken. Beyond [`MAX_CONTENDED_KEYS`], further keys go uncounted.
    contended: HashMap<Key, u64>,
}

const MAX_CONTENDED_KEYS: usize = limits::HINTS;

impl Parts {
    fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// Single reads may begin to wait for the cache, and then find that it has caught up.
    fn tick_cache_and_single_reads(&mut self, config: &Config, context: &Context) -> Time {
        let Parts { single_reads, snapshot_patience, stream, holds, cached, reads, .. } = self;
        let due =
            single_reads.advance((stream, snapshot_patience, holds), (cached, reads), config, context.now);
        let Some(next) = cached.as_mut().map(|cached| cached.tick(context)) else { return due };
        next.min(single_reads.advance(
            (stream, snapshot_patience, holds),
            (cached, reads),
            config,
            context.now,
        ))
    }

    fn wake_sleepers(&mut self) -> Time {
        for (duration, sleeper) in std::mem::take(&mut self.new_sleepers) {
            let place = (self.now + duration, self.next_number());
            self.sleepers.insert(place, sleeper);
            // Most long sleeps are timeouts that nobody waits out.
            if self.sleepers.len().is_multiple_of(4096) {
                self.sleepers.retain(|_, sleeper| !sleeper.is_abandoned());
            }
        }
        while let Some(due) = self.sleepers.first_entry().filter(|first| first.key().0 <= self.now) {
            due.remove().send(());
        }
        self.sleepers.keys().next().map_or(Time::NEVER, |(time, _)| *time)
    }
}

impl Database {
    /// Says which forms may be stored.
    pub fn cluster_version(&self) -> protocol::ClusterVersion {
        self.topology().cluster_version
    }

    /// `me` must be a visitor's id, drawn afresh for each `Database`.
    pub fn new(me: NodeId, seed: Arc<Topology>, config: Config) -> Database {
        let parts = Parts {
            admission: Admission::new(&config.admission),
            background: Background::new(&config),
            stream: Stream::new(me, seed, &config),
            snapshot_patience: Patience::default(),
            crowd: Crowd::default(),
            far_reads: FarReads::default(),
            single_reads: SingleReads::default(),
            reads: Reads::new(&config),
            cached: config.cache.clone().map(Cached::new),
            holds: Holds::default(),
            questions: Questions::default(),
            checkers: Checkers::new(&config),
            owners: Owners::default(),
            contested: Contested::default(),
            cycles: Cycles::default(),
            crossings: Crossings::default(),
            groups: Default::default(),
            attempts: Attempts::default(),
            journals: Journals::default(),
            scout: Scout::default(),
            litter: Litter::default(),
            filtered_tables: FilteredTables::default(),
            new_sleepers: Vec::new(),
            sleepers: BTreeMap::new(),
            public_ids: 0..0,
            room_is_ample_until: Time::ZERO,
            writes_until: Time::ZERO,
            counters: Counters::default(),
            last_number: 0,
            now: Time::ZERO,
            waker: None,
        };
        Database(Rc::new(Shared { me, config, parts: PoisonCell::new(parts) }))
    }

    /// Costs nothing until the first read.
    pub fn begin(&self, isolation: Isolation) -> Transaction {
        Transaction::new(self.clone(), isolation)
    }

    /// As [`Self::begin`], for one that is shared. It is made in place.
    pub fn begin_shared(&self, isolation: Isolation) -> Rc<Transaction> {
        Rc::new_cyclic(|_| Transaction::new(self.clone(), isolation))
    }

    /// Says that the connection with this `cadence` begins a transaction.
    pub fn note_begin(&self, cadence: &Cadence) {
        let parts = &mut *self.parts();
        parts.snapshot_patience.observe(&cadence.began, parts.now);
        parts.crowd.note_begin(parts.stream.has_waiters());
    }

    /// Says that it is about to commit one that writes.
    pub fn note_commit(&self, cadence: &Cadence) {
        let parts = &mut *self.parts();
        parts.journals.patience.observe(&cadence.committed, parts.now);
    }

    /// For work that other transactions are waiting on, such as reserving ids. It skips admission.
    pub fn begin_internal(&self) -> Transaction {
        let transaction = self.begin(Isolation::Snapshot);
        transaction.state().permit = Some(Permit::default());
        transaction.state().is_internal = true;
        transaction
    }

    /// Even a sleep of no length lets a turn go by.
    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + use<> {
        self.request(|parts, sender| parts.new_sleepers.push((duration, sender)))
    }

    /// The time of the last turn.
    pub fn now(&self) -> Time {
        self.parts().now
    }

    /// The keys for which transactions waited or lost since the last call, and how often.
    pub fn take_contended(&self) -> HashMap<Key, u64> {
        std::mem::take(&mut self.parts().counters.contended)
    }

    pub(crate) fn note_contention(&self, key: &Key) {
        let (contended, key) = (&mut self.parts().counters.contended, &key.locked_row());
        if contended.len() < MAX_CONTENDED_KEYS || contended.contains_key(key) {
            *contended.entry(key.clone()).or_default() += 1;
        }
    }

    pub(crate) fn contested<T>(&self, work: impl FnOnce(&mut Contested) -> T) -> T {
        work(&mut self.parts().contested)
    }

    pub(crate) fn cycles<T>(&self, work: impl FnOnce(&mut Cycles) -> T) -> T {
        work(&mut self.parts().cycles)
    }

    pub(crate) fn groups<T>(&self, work: impl FnOnce(&mut crate::group::Groups) -> T) -> T {
        work(&mut self.parts().groups)
    }

    pub(crate) fn crossings<T>(&self, work: impl FnOnce(&mut Crossings) -> T) -> T {
        work(&mut self.parts().crossings)
    }

    pub(crate) fn filtered_tables<T>(&self, work: impl FnOnce(&mut FilteredTables) -> T) -> T {
        work(&mut self.parts().filtered_tables)
    }

    pub(crate) fn config(&self) -> &Config {
        &self.0.config
    }

    fn parts(&self) -> Guard<'_, Parts> {
        self.0.parts.lock()
    }

    /// The parts, with a turn asked for.
    fn parts_to_send(&self) -> Guard<'_, Parts> {
        let mut parts = self.parts();
        if let Some(waker) = parts.waker.take() {
            waker.wake();
        }
        parts
    }

    fn request<T>(&self, leave: impl FnOnce(&mut Parts, Sender<T>)) -> Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        leave(&mut self.parts_to_send(), sender);
        receiver
    }

    /// Lets a new transaction in, and says how long that took.
    pub(crate) async fn admit(&self, class: Class, timeout: Duration) -> Result<(Permit, Duration)> {
        if let Some(permit) = self.parts().admission.limiter(class).try_acquire() {
            return Ok((permit, Duration::ZERO));
        }
        let turn = self.request(|parts, sender| parts.admission.limiter(class).wait(sender));
        if timeout > self.config().admission.timeout {
            return turn.await.ok_or(Error::Overloaded);
        }
        match select(turn, pin!(self.sleep(timeout))).await {
            Either::Left((admitted, _)) => admitted.ok_or(Error::Overloaded),
            Either::Right(_) => Err(Error::Overloaded),
        }
    }

    #[inline]
    pub(crate) fn background<T>(&self, with: impl FnOnce(&mut Background, &Topology, Time) -> T) -> T {
        let Parts { background, stream, now, .. } = &mut *self.parts();
        with(background, stream.topology(), *now)
    }

    pub(crate) fn ask_background<Ask: FnOnce(&mut Background, Waiter)>(
        &self,
        ask: Ask,
    ) -> Receiver<Option<(Permit, Duration)>> {
        self.request(|parts, sender| ask(&mut parts.background, sender))
    }

    /// Whether a checker has said that somebody waits for a lock of `transaction`.
    pub fn is_awaited(&self, transaction: &Transaction) -> bool {
        transaction.try_id().is_some_and(|id| self.parts().checkers.is_awaited(id))
    }

    pub(crate) fn limiter<T>(&self, class: Class, with: impl FnOnce(&mut Limiter) -> T) -> T {
        with(self.parts().admission.limiter(class))
    }

    /// An epoch that covers every commit acknowledged before now, and the wait so far.
    pub(crate) fn fresh_epoch(&self, waited: Duration) -> Receiver<Result<(Epoch, Duration)>> {
        self.request(|parts, sender| parts.stream.await_fresh(waited, Duration::ZERO, sender))
    }

    /// The same, for a transaction's first snapshot. Nobody waits for the transaction yet, so it may wait for company.
    pub(crate) fn first_epoch(&self, waited: Duration) -> Receiver<Result<(Epoch, Duration)>> {
        self.request(|parts, sender| {
            let patience = parts.snapshot_patience.for_snapshot(self.config());
            parts.stream.await_fresh(waited, patience, sender)
        })
    }

    /// Waits for the stream to get to `epoch`, and returns where it is.
    pub(crate) async fn reach(&self, epoch: Epoch) -> Result<Epoch> {
        Ok(self.request(|parts, sender| parts.stream.await_epoch(epoch, sender)).await?.0)
    }

    /// Waits until every change of schema up to `epoch` is known.
    pub(crate) async fn know_schema_through(&self, epoch: Epoch) -> Result<()> {
        self.request(|parts, sender| parts.stream.await_schema(epoch, sender)).await.map(drop)
    }

    /// A version of the topology that has every change which was made before now.
    pub async fn present_topology_version(&self) -> Result<u64> {
        let (present, _) = self.fresh_epoch(Duration::ZERO).await?;
        self.reach(present).await.map(|_| self.topology().version)
    }

    /// That of the checkers.
    #[inline]
    pub fn generation(&self) -> protocol::Generation {
        self.parts().stream.topology().generation
    }

    /// For how long the stream has stood still.
    pub fn silence_of_cluster(&self) -> Duration {
        let parts = self.parts();
        parts.stream.silence(parts.now)
    }

    /// See [`Topology::distance`].
    pub fn distance(&self) -> Duration {
        self.parts().stream.topology().distance.min(timing::STEP_TIMEOUT)
    }

    pub fn hears_the_cluster(&self) -> bool {
        let parts = self.parts();
        parts.stream.is_flowing(parts.now)
    }

    /// As far as this gateway has heard. Only a snapshot's version is sure to be current.
    pub fn newest_schema_version(&self) -> Option<Epoch> {
        let stream = &self.parts().stream;
        stream.position().map(|position| stream.schema_log.version(position))
    }

    pub(crate) fn schema_log<T>(&self, look: impl FnOnce(&SchemaLog) -> T) -> T {
        look(&self.parts().stream.schema_log)
    }

    /// From now on no statement of this thread overlooks the changes of schema up to `change`.
    pub fn heed_change(&self, change: Epoch) {
        let announced = &mut self.parts().stream.announced_change;
        *announced = change.max(*announced);
    }

    /// Whether the stream has brought a change of schema after `version`, or its author has told of one.
    pub fn knows_change_after(&self, version: Epoch) -> bool {
        let announced = self.parts().stream.announced_change;
        announced > version || self.newest_schema_version() > Some(version)
    }

    pub(crate) fn read(
        &self,
        snapshot: Epoch,
        lookup: Lookup,
        waited: Duration,
        blocks_others: bool,
        inflow: &SharedInflow,
    ) -> Receiver<Result<Answer>> {
        let asker = if blocks_others { Asker::LockHolder } else { Asker::Transaction };
        self.read_for(asker, snapshot, lookup, waited, inflow)
    }

    pub(crate) fn read_for(
        &self,
        asker: Asker,
        snapshot: Epoch,
        lookup: Lookup,
        waited: Duration,
        inflow: &SharedInflow,
    ) -> Receiver<Result<Answer>> {
        let timeout = self.config().read_timeout.saturating_sub(waited);
        self.request(|parts, sender| parts.reads.start(snapshot, lookup, timeout, asker, inflow, sender))
    }

    pub(crate) fn far_reads<T>(&self, with: impl FnOnce(&mut FarReads) -> T) -> T {
        with(&mut self.parts_to_send().far_reads)
    }

    pub(crate) fn single_reads<T>(&self, join: impl FnOnce(&mut SingleReads) -> T) -> T {
        join(&mut self.parts_to_send().single_reads)
    }

    pub(crate) fn probe(
        &self,
        node: NodeId,
        snapshot: Epoch,
        question: Question,
        timeout: Duration,
    ) -> Receiver<Option<Finding>> {
        self.request(|parts, sender| {
            let snapshot =
                (parts.stream.topology().era(), parts.stream.subscriber.seen().timeline(), snapshot);
            parts.questions.ask(node, snapshot, question, timeout, sender)
        })
    }

    pub(crate) fn new_file_id(&self) -> protocol::FileId {
        protocol::FileId { gateway: self.0.me, number: self.parts().next_number() }
    }

    pub(crate) fn questions(&self, change: impl FnOnce(&mut Questions)) {
        change(&mut self.parts_to_send().questions);
    }

    /// `None` if the gateway has no cache.
    pub(crate) fn cache<T>(&self, read: impl FnOnce(&mut cache::Reader) -> T) -> Option<T> {
        self.parts().cached.as_mut().map(|cached| read(&mut cached.reader))
    }

    /// Gives the cache a moment to reach `epoch`, unless it has lately been too slow.
    pub(crate) async fn await_cache(&self, epoch: Epoch) {
        let is_due = |cached: &Cached| !cached.reader.has_reached(epoch) && cached.is_worth_waiting_for();
        if self.parts().cached.as_ref().is_some_and(is_due) {
            let patience = self.config().hedge_after;
            self.request(|parts, sender| {
                parts.cached.as_mut().expect("seen above").wait(epoch, patience, sender)
            })
            .await
        }
    }

    pub(crate) fn use_snapshot(&self, snapshot: Epoch) -> InUse {
        self.parts().holds.track(snapshot)
    }

    /// Of those that this thread's transactions use.
    pub fn oldest_snapshot(&self) -> Option<Epoch> {
        self.parts().holds.oldest().next()
    }

    pub(crate) fn add_litter(&self, steps: impl Iterator<Item = ()> + 'static) {
        self.parts_to_send().litter.add(steps)
    }

    pub(crate) fn checkers<T>(&self, change: impl FnOnce(&mut Checkers) -> T) -> T {
        change(&mut self.parts_to_send().checkers)
    }

    /// Asks the owner of the sequence whose position is stored at `key`. The request leaves even if nobody waits.
    pub fn ask_owner(&self, key: Key, request: Request) -> impl Future<Output = Result<FromOwner>> + use<> {
        self.request(|parts, sender| parts.owners.ask(key, request, sender))
    }

    pub(crate) fn backlog<T>(&self, checker: NodeId, with: impl FnOnce(&mut Backlog) -> T) -> T {
        with(self.parts().checkers.backlog(checker))
    }

    /// Waits until `checker` may be sent a transaction's first lock request. False if the checker has been silent for too
    /// long, or may have been replaced.
    pub(crate) async fn admit_to(&self, checker: NodeId) -> bool {
        let permit = self.permit_of(checker).await;
        permit.map(|permit| self.backlog(checker, |it| it.hold_for_next_question(permit))).is_some()
    }

    pub(crate) async fn permit_of(&self, checker: NodeId) -> Option<Permit> {
        Some(self.request(|parts, sender| parts.checkers.backlog(checker).limiter.wait(sender)).await?.0)
    }

    pub(crate) fn is_any_checker_behind(&self) -> bool {
        self.parts().checkers.is_any_behind
    }

    /// It goes out with the next renewal, so no turn is asked for.
    pub(crate) fn set_chain(&self, transaction: TransactionId, chain: Vec<TransactionId>) {
        // The end of a wait is told at once, so that nobody gives up for a cycle that is gone.
        if chain.is_empty() && self.parts().checkers.has_chain(transaction) {
            return self.announce_chain(transaction, chain);
        }
        self.parts().checkers.set_chain(transaction, chain, false);
    }

    /// As [`Self::set_chain`], for a transaction whose cycles are to be found quickly.
    pub(crate) fn announce_chain(&self, transaction: TransactionId, chain: Vec<TransactionId>) {
        self.parts_to_send().checkers.set_chain(transaction, chain, true);
    }

    pub(crate) fn attempts<T>(&self, with: impl FnOnce(&mut Attempts) -> T) -> T {
        with(&mut self.parts().attempts)
    }

    /// Completes when a checker next answers an early check of `attempt`.
    pub(crate) fn await_early(&self, attempt: AttemptId) -> Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.parts().attempts.await_early(attempt, sender);
        receiver
    }

    pub(crate) fn abandon_early(&self, attempt: AttemptId) {
        let parts = &mut *self.parts_to_send();
        for checker in parts.attempts.close_early(attempt).iter().flat_map(|grants| grants.checkers()) {
            parts.checkers.send(checker, ToChecker::Abandon(attempt));
        }
    }

    pub(crate) fn stream<T>(&self, look: impl FnOnce(&Stream) -> T) -> T {
        look(&self.parts().stream)
    }

    /// No turn is asked for, since the stream brings several every second.
    pub(crate) fn lockers(&self, change: impl FnOnce(&mut Lockers)) {
        change(&mut self.parts().stream.lockers)
    }

    pub(crate) fn listeners<T>(&self, change: impl FnOnce(&mut Listeners, &mut Subscriber) -> T) -> T {
        let Stream { listeners, subscriber, .. } = &mut self.parts_to_send().stream;
        change(listeners, subscriber)
    }
    pub(crate) fn attempt(&self, attempt: Attempt) -> Receiver<Fate> {
        self.request(|parts, sender| parts.attempts.submit(attempt, sender))
    }

    /// Waits until a journal has kept the cut of `epoch`, or a later one.
    pub(crate) async fn keep_cut(&self, epoch: Epoch) -> Result<()> {
        self.keep_cut_within(epoch, self.config().read_timeout).await
    }

    pub(crate) async fn keep_cut_within(&self, epoch: Epoch, timeout: Duration) -> Result<()> {
        if self.parts().stream.newest_cut().epoch < epoch {
            self.reach(epoch).await?;
        }
        match self.request(|parts, sender| parts.attempts.acknowledge(epoch, timeout, sender)).await {
            Fate::Committed(_) => Ok(()),
            _ => Err(Error::Unavailable("a journal")),
        }
    }

    /// Only a new cluster has unassigned partitions.
    pub(crate) async fn assigned_topology(&self) -> Result<Arc<Topology>> {
        let mut waited = Duration::ZERO;
        loop {
            let topology = self.topology();
            if topology.checkers.values().all(Option::is_some) {
                return Ok(topology);
            }
            if waited >= self.config().read_timeout {
                return Err(Error::Unavailable("a checker"));
            }
            self.sleep(self.config().ask_again_after).await;
            waited += self.config().ask_again_after;
        }
    }

    pub(crate) async fn checker_of(&self, key: &Key) -> Result<NodeId> {
        Ok(self.assigned_topology().await?.checkers.get(key).1.expect("every partition has a checker").node)
    }

    pub(crate) fn transaction_id(&self, began: Epoch) -> TransactionId {
        TransactionId { began, number: self.parts().next_number(), gateway: self.0.me }
    }

    pub(crate) fn attempt_id(&self) -> AttemptId {
        AttemptId { gateway: self.0.me, number: self.parts().next_number() }
    }

    pub(crate) fn receipt_key(&self) -> Key {
        self.parts().stream.receipt_key().clone()
    }

    pub(crate) fn public_ids<T>(&self, with: impl FnOnce(&mut Range<u64>) -> T) -> T {
        with(&mut self.parts().public_ids)
    }

    pub(crate) fn room_is_ample_until<T>(&self, with: impl FnOnce(&mut Time) -> T) -> T {
        with(&mut self.parts().room_is_ample_until)
    }

    pub(crate) fn count(&self, change: impl FnOnce(&mut Counters)) {
        change(&mut self.parts().counters);
    }
}

impl Node for Database {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        let parts = &mut *self.parts();
        let Some((from, message)) = parts.scout.receive(from, message, context.now) else { return };
        if parts.scout.has_just_rerouted() {
            parts.attempts.note_cut_off(from);
        }
        match message {
            Message::FromRouter(message) => parts.stream.subscriber.receive(from, message, context),
            Message::ReadReply(reply) => parts.reads.receive(from, reply, context.now),
            Message::Relayed(Relayed::Returned { from, reply }) => {
                parts.reads.receive(from, reply, context.now)
            }
            Message::Congested(_) => parts.reads.note_congested(from, context.now),
            Message::Traffic(message) => parts.background.receive(from, message, context.now),
            Message::ProbeReply(reply) => parts.questions.receive(reply),
            Message::FromSequencer(FromSequencer::Cut(cut)) if cut.era == parts.stream.topology().era() => {
                parts.stream.hear_cut(cut, &mut parts.attempts, &mut parts.checkers, context.now)
            }
            Message::AppendReply(AppendReply::Placed { numbers, position }) => {
                for (journal, attempt) in parts.journals.hear_placed(from, &numbers, context.now) {
                    if let Some((holder, entry, changes)) = parts.attempts.placed(attempt, journal, position)
                    {
                        parts.checkers.note_entry(holder, entry, changes);
                    }
                }
            }
            Message::AppendReply(AppendReply::Kept(epoch)) => {
                parts.attempts.unacknowledged.hear_kept(epoch, context.now)
            }
            Message::AppendReply(reply) => {
                let on_durable =
                    |id| parts.attempts.trace(id, format_args!("the journal has made it durable"));
                parts.journals.receive(
                    from,
                    reply,
                    parts.stream.topology(),
                    self.config(),
                    on_durable,
                    context,
                )
            }
            Message::FromChecker(FromChecker::Reply { id, reply }) => {
                parts.checkers.receive(from, id, reply, context.now)
            }
            Message::FromChecker(FromChecker::Transferred { to, transactions }) => {
                parts.checkers.note_transfer(to, transactions, parts.stream.topology())
            }
            Message::FromChecker(FromChecker::Sequence(reply)) => {
                parts.owners.receive(reply, parts.stream.newest_generation(), self.config(), context.now)
            }
            Message::FromChecker(FromChecker::BasedSequence(reply, basis)) => {
                parts.attempts.note_basis(basis);
                parts.owners.receive(reply, parts.stream.newest_generation(), self.config(), context.now)
            }
            Message::FromChecker(FromChecker::Recall(attempt)) => {
                if let Some(check) = parts.attempts.take_back_early(attempt, from) {
                    parts.checkers.send(from, ToChecker::Check(check));
                }
            }
            Message::FromChecker(FromChecker::RecallLock(transaction)) => {
                if parts.checkers.recall_lock(from, transaction)
                    && let Some(check) = parts.attempts.take_back_early_of(transaction, from)
                {
                    parts.checkers.send(from, ToChecker::Check(check));
                }
            }
            Message::FromChecker(FromChecker::Wanted { holder, waiter }) => {
                parts.checkers.note_waiter(from, holder, waiter)
            }
            Message::FromChecker(FromChecker::Awaited(holder)) => parts.checkers.note_awaited(holder),
            Message::FromChecker(FromChecker::Preview { id, lock_grant, preview }) => {
                parts.checkers.note_preview((from, id), *preview, lock_grant)
            }
            Message::FromChecker(FromChecker::Checked { attempt, revision, result }) => {
                parts.attempts.checked(from, attempt, revision, result, context);
            }
            Message::FromChecker(FromChecker::Granted { attempt, revision, grant, basis }) => {
                parts.attempts.note_basis(basis);
                parts.attempts.checked(from, attempt, revision, Ok(grant), context);
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> std::result::Result<Time, Fatal> {
        let (config, parts) = (self.config(), &mut *self.parts());
        parts.stream.subscriber.check_history()?;
        parts.now = context.now;
        parts.waker.get_or_insert_with(|| context.waker.clone());
        parts.stream.advance(&mut parts.attempts, context);
        parts.reads.timeline = parts.stream.subscriber.seen().timeline();
        let present = parts.stream.present(context.now).unwrap_or_default();
        let early_deadline = parts.attempts.early_deadline(present, config);
        if let Some(present) = parts.stream.position() {
            parts.holds.tick(present, parts.stream.topology(), config, context);
        }
        if parts.stream.is_flowing(context.now) {
            parts.checkers.heard_cluster_at = context.now;
        }
        let has_writers = parts.checkers.has_locks() || parts.attempts.has_any();
        if has_writers {
            parts.stream.ask_for_cuts(context);
            parts.writes_until = context.now + timing::LINGER;
        }
        parts.reads.has_writers = context.now < parts.writes_until;
        if !config.longest_nap.is_zero() && !parts.checkers.holds_up_anybody() {
            let of_commits = has_writers.then(|| parts.journals.patience.get(config));
            let nap = parts.crowd.nap(parts.snapshot_patience.for_snapshot(config), of_commits, context.now);
            context.nap = nap.min(config.longest_nap);
        }
        if !parts.reads.has_writers {
            context.nap = context.nap.max(parts.single_reads.cycle.nap(context.now));
        }
        parts.reads.advise(&mut parts.admission);
        let next = [
            parts.admission.tick(&config.admission, context.now),
            parts.background.tick(parts.stream.topology(), context),
            parts.checkers.tick(parts.stream.topology(), early_deadline, config, context),
            parts.attempts.tick(&parts.stream, &mut parts.checkers, &mut parts.journals, config, context),
            parts.tick_cache_and_single_reads(config, context),
            parts.far_reads.tick(&mut parts.reads, config, context.now),
            parts.reads.tick(parts.stream.topology(), &parts.holds, config, context),
            parts.questions.tick(context),
            parts.owners.tick(parts.stream.topology(), parts.stream.basis(), config, context),
            parts.wake_sleepers(),
            parts.litter.tick(context.now),
            parts.stream.tick(&parts.attempts, config, context),
            parts.scout.tick(parts.stream.topology(), context),
        ];
        Ok(next.into_iter().fold(Time::NEVER, Time::min))
    }

    fn answer_is_arriving(&mut self, peer: NodeId, id: u64, bytes: usize, context: &mut Context) {
        self.parts().reads.note_piece(peer, id, bytes, context.now);
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        let parts = &mut *self.parts();
        parts.stream.subscriber.disconnected(peer, context);
        parts.reads.disconnected(peer, context.now);
        parts.questions.disconnected(peer);
        if !parts.scout.goes_around(peer) {
            parts.journals.disconnected(peer, parts.stream.topology(), context.now);
            parts.attempts.note_cut_off(peer);
        }
    }

    fn topology(&self) -> Arc<Topology> {
        self.parts().stream.topology().clone()
    }

    fn report(&self) -> Report {
        let parts = self.parts();
        let own = [
            ("gateway_refreshes_total", parts.counters.refreshes),
            ("gateway_tentative_hits_total", parts.counters.tentative_hits),
            ("gateway_head_starts_total", parts.counters.head_starts),
            ("gateway_tentative_misses_total", parts.counters.tentative_misses),
            ("gateway_intention_locks_total", parts.contested.locks_taken),
            ("gateway_hand_overs_total", parts.checkers.hand_overs),
            ("gateway_sequence_requests_total", parts.owners.requests),
            ("gateway_rereads_total", parts.counters.rereads),
            ("gateway_grouped_commits_total", parts.counters.grouped_commits),
            ("gateway_checker_window_waits_total", parts.checkers.admission_waits()),
            (
                "gateway_snapshots_held_before_epoch",
                parts.holds.told_before(parts.stream.position().unwrap_or_default()).0,
            ),
            ("gateway_detours_total", parts.scout.detours_taken),
        ];
        let metrics = own
            .into_iter()
            .chain(parts.reads.metrics())
            .chain(parts.far_reads.metrics())
            .chain(parts.cached.iter().flat_map(Cached::metrics))
            .chain(parts.attempts.metrics())
            .chain(parts.admission.metrics())
            .chain(parts.background.metrics());
        let stages = [
            ("snapshot", &parts.stream.stopwatch),
            ("lookup", &parts.reads.stopwatch),
            ("claim", &parts.checkers.stopwatch),
            ("check", &parts.attempts.checking),
            ("journal", &parts.journals.stopwatch),
            ("receipt", &parts.attempts.ordering),
        ];
        let metrics = metrics
            .map(|(name, value)| (name.into(), value))
            .chain(stages.into_iter().flat_map(|(stage, stopwatch)| stopwatch.metrics(stage)))
            .chain(parts.stream.subscriber.metrics());
        let assigned = parts.stream.topology().checkers.values().all(Option::is_some);
        Report {
            ready: assigned && parts.stream.is_flowing(parts.now),
            leader: false,
            epoch: parts.stream.position(),
            metrics: metrics.collect(),
        }
    }
}
