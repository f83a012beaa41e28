//! How a gateway follows the order of commits: its own subscription, to its receipts and to changes of
//! schema, and the cuts that its proxy passes on half a round trip sooner.
//!
//! Invariant: no transaction is given a snapshot until the subscription has passed the last change of schema
//! before it. So the schema version of every snapshot is known without reading the catalog.
//!
//! While the cuts tell it all that it needs, the gateway asks for its subscription in long strides. That spares the
//! routers a message, and this thread a wake-up, for nearly every cut. It changes when things are heard, never what.

pub(crate) mod announcement;
pub mod notifications;
mod schema_log;
mod settled;

pub use schema_log::SchemaLog;

use crate::commit::attempts::Attempts;
use crate::locks::checkers::Checkers;
use crate::locks::lockers::Lockers;
use crate::oneshot::Sender;
use crate::state::schema::guarded_table;
use crate::stopwatch::Stopwatch;
use crate::{Config, Error, Result};
use protocol::message::cut::{Cut, Snapshot, ToSequencer};
use protocol::message::stream::Stride;
use protocol::{
    Basis, Changes, Context, CutId, Epoch, Generation, Key, KeyRange, NodeId, Operation, TableId, Time,
    Topology, timing,
};
use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use subscriber::{Event, Subscriber, SubscriptionId};

/// Once somebody has had to wait for the subscription, it is sent every cut for this long.
const EAGER_TIME: Duration = timing::LINGER;

pub struct Stream {
    pub subscriber: Subscriber,
    subscription: SubscriptionId,
    eager_until: Time,
    /// By the last cut, an attempt is about to be void. Its retry must not wait for the end of a stride.
    is_attempt_expiring: bool,
    /// When to ask for the cuts again.
    listen_at: Time,
    /// A cut has come since the waiters were last looked at.
    has_new_cut: bool,
    receipt_key: Key,
    /// `None` until the subscription has started.
    position: Option<Epoch>,
    advanced: Time,
    /// The last cut from the proxy, and when it came.
    last_cut: Option<(Arc<Cut>, Time)>,
    /// The newest cut that the gateway would show in a roll call for this thread's sake.
    shared_cut: CutId,
    settled: settled::Settled,
    /// The newest generation that any snapshot has named.
    pub generation: Generation,
    /// When the last tentative snapshot was taken, the gateway knew an epoch as new as the fresh one turned out to be.
    pub was_current: Cell<bool>,
    gateway: Option<NodeId>,
    /// That which the last [`Event::Topology`] brought.
    followed: Arc<Topology>,
    pub lockers: Lockers,
    pub schema_log: SchemaLog,
    /// The newest change of schema that this thread has promised to heed. The stream may not have got there yet.
    pub announced_change: Epoch,
    pub(crate) listeners: notifications::Listeners,
    /// Oldest first. There is at most one for each transaction.
    waiters: VecDeque<Waiter>,
    /// No waiter times out before this. The oldest need not be the first to.
    next_limit: Time,
    pub stopwatch: Stopwatch,
}

struct Waiter {
    wants: Wants,
    since: Option<Time>,
    /// Before it came here.
    waited: Duration,
    sender: Sender<Result<(Epoch, Duration)>>,
}

#[derive(Clone, Copy)]
enum Wants {
    Ticket(u64),
    Exactly(Snapshot),
    /// The subscription itself must get this far.
    AtLeast(Epoch),
    /// Only the changes of schema must be known this far.
    SchemaThrough(Epoch),
}

/// Subscribes to a gateway's receipts, and to the tables' guards in the same bucket.
fn subscribe(subscriber: &mut Subscriber, receipt_key: &Key) -> SubscriptionId {
    let guards = KeyRange::with_prefix(Key::new(receipt_key.bucket(), TableId::SCHEMA, &[]));
    subscriber.subscribe(vec![KeyRange::only(receipt_key.clone()), guards], None)
}

impl Stream {
    pub fn new(me: NodeId, seed: Arc<Topology>, config: &Config) -> Stream {
        let name = me.0.to_be_bytes();
        let receipt_key = Key::new(Key::bucket_for(&name), TableId::RECEIPTS, &name);
        let mut subscriber = Subscriber::new(seed.clone(), config.subscriber.clone());
        subscriber.use_proxy(config.proxy);
        Stream {
            subscription: subscribe(&mut subscriber, &receipt_key),
            subscriber,
            eager_until: Time::ZERO,
            is_attempt_expiring: false,
            listen_at: Time::ZERO,
            has_new_cut: false,
            receipt_key,
            position: None,
            advanced: Time::ZERO,
            last_cut: None,
            shared_cut: CutId::default(),
            settled: Default::default(),
            generation: Generation::default(),
            was_current: Cell::new(false),
            gateway: config.gateway,
            followed: seed,
            lockers: Lockers::new(),
            schema_log: SchemaLog::default(),
            announced_change: Epoch::default(),
            listeners: notifications::Listeners::default(),
            waiters: VecDeque::new(),
            next_limit: Time::NEVER,
            stopwatch: Stopwatch::default(),
        }
    }

    /// Takes a committed cut from the proxy.
    pub fn hear_cut(&mut self, cut: Arc<Cut>, attempts: &mut Attempts, checkers: &mut Checkers, now: Time) {
        if !self.subscriber.admit_cut(cut.id()) {
            return;
        }
        if let Some((last, _)) = &self.last_cut {
            if cut.epoch <= last.epoch {
                return;
            }
            attempts.judge_by_cut(last, &cut, now);
            checkers.judge_by_cut(last, &cut, now);
        }
        self.is_attempt_expiring = attempts.is_any_expiring(cut.epoch);
        self.settled.hear_cut(cut.epoch, now);
        self.last_cut = Some((cut, now));
        self.has_new_cut = true;
    }

    /// For as long as the thread has writers. In a wide cluster, only the gateways that ask are sent the cuts.
    pub fn ask_for_cuts(&mut self, context: &mut Context) {
        if let Some(proxy) = self.subscriber.proxy().filter(|_| context.now >= self.listen_at) {
            self.listen_at = context.now + timing::LINGER / 4;
            context.send(proxy, ToSequencer::Listen);
        }
    }

    /// Whether the proxy has lately passed on a cut.
    pub fn hears_cuts(&self, now: Time) -> bool {
        self.last_cut.as_ref().is_some_and(|(_, heard)| now - *heard < 2 * Cut::IDLE_INTERVAL)
    }

    pub fn topology(&self) -> &Arc<Topology> {
        self.subscriber.topology()
    }

    pub fn receipt_key(&self) -> &Key {
        &self.receipt_key
    }

    /// Every receipt up to here has been seen, and every later one will be.
    pub fn position(&self) -> Option<Epoch> {
        self.position
    }

    /// It is no older than any that has given a verdict.
    pub fn newest_cut(&self) -> CutId {
        self.subscriber.seen().cut().max(self.last_cut.as_ref().map(|(cut, _)| cut.id()).unwrap_or_default())
    }

    /// No cut, batch or snapshot that this thread has been given is newer.
    pub fn basis(&self) -> Basis {
        let by_proxy = self.last_cut.as_ref().map(|(cut, _)| Basis { era: cut.era, epoch: cut.epoch });
        self.subscriber.basis().max(by_proxy.unwrap_or_default())
    }

    /// The newest committed epoch whose schema is known. It may be older than an acknowledged commit.
    pub fn newest_epoch(&self) -> Option<Epoch> {
        let position = self.position?;
        let usable = self.last_cut.as_ref().filter(|(cut, _)| cut.schema_changed <= position);
        Some(usable.map_or(position, |(cut, _)| cut.epoch.max(position)))
    }

    /// An epoch with the schema of `newest`, at which a request will not have to wait for the stream. In a quiet
    /// cluster it is `newest` itself, which may well be the fresh snapshot too.
    pub fn tentative_epoch(&self, newest: Epoch, now: Time) -> Epoch {
        let settled = self.settled.epoch(now).max(self.position).filter(|_| !self.was_current.get());
        settled.map_or(newest, |settled| settled.max(self.topology().generation.first_epoch()).min(newest))
    }

    /// The newest that any snapshot, cut or topology has named.
    pub fn newest_generation(&self) -> Generation {
        let by_cut = self.last_cut.as_ref().map_or(self.generation, |(cut, _)| cut.generation);
        self.generation.max(by_cut).max(self.topology().generation)
    }

    /// A guess at the epoch that a cut made now would have.
    pub fn present(&self, now: Time) -> Option<Epoch> {
        let by_now = |epoch: Epoch, heard: Time| epoch.after((now - heard).min(Cut::IDLE_INTERVAL));
        let by_proxy = self.last_cut.as_ref().map(|(cut, heard)| by_now(cut.epoch, *heard));
        by_proxy.max(Some(by_now(self.position?, self.advanced)))
    }

    /// See [`Lockers::is_overlooked`].
    pub fn is_overlooked(&self) -> bool {
        self.gateway.is_some_and(|gateway| !self.topology().nodes.contains_key(&gateway))
            && self.newest_epoch().is_none_or(|present| self.lockers.is_overlooked(present))
    }

    pub fn is_flowing(&self, now: Time) -> bool {
        self.position.is_some() && self.silence(now) < 10 * Cut::IDLE_INTERVAL
    }

    pub fn silence(&self, now: Time) -> Duration {
        now - self.advanced
    }

    pub fn await_fresh(
        &mut self,
        waited: Duration,
        patience: Duration,
        sender: Sender<Result<(Epoch, Duration)>>,
    ) {
        let wants = Wants::Ticket(self.subscriber.request_snapshot_within(patience));
        self.waiters.push_back(Waiter { wants, since: None, waited, sender });
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    pub fn await_epoch(&mut self, epoch: Epoch, sender: Sender<Result<(Epoch, Duration)>>) {
        self.wait(Wants::AtLeast(epoch), sender);
    }

    pub fn await_schema(&mut self, epoch: Epoch, sender: Sender<Result<(Epoch, Duration)>>) {
        self.wait(Wants::SchemaThrough(epoch), sender);
    }

    fn wait(&mut self, wants: Wants, sender: Sender<Result<(Epoch, Duration)>>) {
        match self.answer_to(wants) {
            Some(epoch) => sender.send(Ok((epoch, Duration::ZERO))),
            None => self.waiters.push_back(Waiter { wants, since: None, waited: Duration::ZERO, sender }),
        }
    }

    fn answer_to(&self, wants: Wants) -> Option<Epoch> {
        let position = self.position?;
        match wants {
            Wants::Ticket(_) => None,
            Wants::Exactly(snapshot) => (snapshot.schema_changed <= position).then_some(snapshot.epoch),
            Wants::AtLeast(epoch) => (epoch <= position).then_some(position),
            Wants::SchemaThrough(epoch) => self.newest_epoch().filter(|newest| epoch <= *newest),
        }
    }

    /// Whether somebody waits for what only the subscription can tell.
    fn is_awaited(&self, attempts: &Attempts, now: Time) -> bool {
        let hears_cuts = self.hears_cuts(now);
        let schema_is_behind =
            self.last_cut.as_ref().is_some_and(|(cut, _)| Some(cut.schema_changed) > self.position);
        let needs_subscription = |waiter: &Waiter| match waiter.wants {
            Wants::Ticket(_) => false,
            Wants::Exactly(_) | Wants::AtLeast(_) => true,
            Wants::SchemaThrough(_) => schema_is_behind || !hears_cuts,
        };
        attempts.needs_receipts(hears_cuts) || self.waiters.iter().any(needs_subscription)
    }

    /// Takes in all that the subscriber has, and answers those who waited for it.
    pub fn advance(&mut self, attempts: &mut Attempts, context: &mut Context) {
        let mut news = false;
        while let Some(event) = self.subscriber.poll() {
            news = true;
            match event {
                Event::Batch { subscription, through, epochs, .. } if self.listeners.has(subscription) => {
                    self.listeners.deliver(subscription, &epochs, through);
                }
                Event::Trimmed { subscription } if self.listeners.has(subscription) => {
                    self.listeners.fail(subscription);
                }
                Event::Batch { after, through, epochs, .. } => {
                    if self.position.is_none() {
                        self.schema_log = SchemaLog::starting_after(after);
                    }
                    epochs
                        .iter()
                        .for_each(|(epoch, changes)| self.apply(*epoch, changes, attempts, context.now));
                    (self.position, self.advanced) = (Some(through), context.now);
                    self.settled.hear_batch(through, context.now);
                    if let Some(gateway) = self.gateway {
                        self.lockers.follow_stream(gateway, &self.followed, through);
                    }
                }
                Event::Snapshot { ticket, snapshot } => {
                    self.generation = self.generation.max(snapshot.generation);
                    self.lockers.date(ticket, snapshot.epoch);
                    for waiter in &mut self.waiters {
                        if matches!(waiter.wants, Wants::Ticket(own) if own <= ticket) {
                            waiter.wants = Wants::Exactly(snapshot);
                        }
                    }
                }
                Event::Trimmed { .. } => {
                    attempts.give_up_all(context);
                    self.subscription = subscribe(&mut self.subscriber, &self.receipt_key);
                    self.position = None;
                }
                Event::Topology(topology) => {
                    self.lockers.follow_topology(&self.followed, &topology);
                    self.followed = topology;
                }
            }
        }
        if std::mem::take(&mut self.has_new_cut) || news {
            self.answer_waiters(context.now);
        }
        if let Some(position) = self.position.filter(|_| news) {
            attempts.expire(position, self.topology(), context);
        }
    }

    fn apply(&mut self, epoch: Epoch, changes: &Changes, attempts: &mut Attempts, now: Time) {
        // By each commit that changes the schema, the rows that it has announced.
        let mut announced = BTreeMap::<_, Option<Vec<Key>>>::new();
        for change in changes.iter() {
            if change.key == &self.receipt_key[..] {
                attempts.committed(change.attempt, epoch, now);
            } else if change.operation != Operation::Mark {
                self.schema_log.record(epoch, guarded_table(change.key));
                let known = announced.entry(change.attempt).or_default();
                if let Some(rows) = announcement::rows(change.key) {
                    known.get_or_insert_default().extend(rows);
                }
            }
        }
        announced.into_values().for_each(|rows| self.schema_log.record_rows(epoch, rows));
    }

    fn answer_waiters(&mut self, now: Time) {
        for _ in 0..self.waiters.len() {
            let waiter = self.waiters.pop_front().expect("counted above");
            let Some(epoch) = self.answer_to(waiter.wants) else {
                self.waiters.push_back(waiter);
                continue;
            };
            let waited = waiter.waited + (now - waiter.since.unwrap_or(now));
            if let Wants::Exactly(_) = waiter.wants {
                self.stopwatch.add(waited);
            }
            waiter.sender.send(Ok((epoch, waited)));
        }
    }

    pub fn tick(&mut self, attempts: &Attempts, config: &Config, context: &mut Context) -> Time {
        // The lock is taken once for each cut, and not in each turn.
        let newest = self.newest_cut();
        if std::mem::replace(&mut self.shared_cut, newest) != newest {
            config.cuts_seen.lock().note(newest);
        }
        if self.is_awaited(attempts, context.now) {
            self.eager_until = context.now + EAGER_TIME;
        }
        let is_eager = context.now < self.eager_until || self.is_attempt_expiring;
        let stride = if is_eager { Stride::EVERY_CUT } else { config.stream_stride };
        self.subscriber.set_stride(self.subscription, stride);
        let now = context.now;
        let limit =
            |waiter: &Waiter| waiter.since.unwrap_or(now) + config.read_timeout.saturating_sub(waiter.waited);
        for waiter in self.waiters.iter_mut().rev().take_while(|waiter| waiter.since.is_none()) {
            waiter.since = Some(now);
            self.next_limit = self.next_limit.min(limit(waiter));
        }
        if self.next_limit <= now {
            for waiter in std::mem::take(&mut self.waiters) {
                match limit(&waiter) <= now {
                    true => waiter.sender.send(Err(Error::Unavailable("a snapshot"))),
                    false => self.waiters.push_back(waiter),
                }
            }
            self.next_limit = self.waiters.iter().map(limit).min().unwrap_or(Time::NEVER);
        }
        let next_dating =
            self.lockers.tick(now, || self.subscriber.request_snapshot_within(config.most_patience / 2));
        self.next_limit.min(next_dating).min(self.subscriber.tick(context))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_vouches_for_no_change_of_schema_that_the_subscription_has_yet_to_bring() {
        let mut stream = Stream::new(NodeId::visitor(1), Arc::new(Topology::empty(1)), &Config::default());
        let (previous, era, generation, positions, topology, throttled, unwanted, link) = Default::default();
        let cut = Cut {
            epoch: Epoch(9),
            schema_changed: Epoch(7),
            previous,
            era,
            generation,
            positions,
            topology,
            throttled,
            unwanted,
            link,
        };
        (stream.position, stream.last_cut) = (Some(Epoch(5)), Some((Arc::new(cut), Time::ZERO)));
        assert_eq!(stream.answer_to(Wants::SchemaThrough(Epoch(9))), None);
        stream.position = Some(Epoch(7));
        assert_eq!(stream.answer_to(Wants::SchemaThrough(Epoch(9))), Some(Epoch(9)));
    }
}
