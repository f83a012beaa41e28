//! The receiving end of a stream, which storage, checkers and gateways embed.
//!
//! Invariant: a subscription yields every committed change to its ranges exactly once, in whole
//! epochs and in order, whichever routers it came from. Memory is bounded by credit: an owner that
//! stops polling stops its routers, and is replayed later what it missed.
//!
//! ```text
//! Subscriber ── Subscription ── Feed (one for each shard) ── main session, and at times a backup
//! ```

mod doze;
mod feed;
mod race;
mod restarts;
mod routers;
mod seen;
mod session;
mod snapshots;
mod subscription;

pub use seen::Seen;

use flow::Latency;
use protocol::message::cut::Snapshot;
use protocol::message::stream::{Batch, FromRouter, Progress, RangeReport, Stride, ToRouter};
use protocol::{
    Basis, Changes, Context, CutId, Epoch, Era, Fatal, KeyRange, NodeId, Role, Throttled, Time, Topology,
    TopologyUpdate, limits, timing,
};
use rand::seq::IteratorRandom;
use routers::Routers;
use snapshots::Snapshots;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use subscription::{Kind, Subscription};

/// A checker reports in each of this many turns after a long one.
const PRESSED_TURNS: u8 = 4;

#[derive(Clone, Debug)]
pub struct Config {
    /// How far each router may run ahead of the owner's polling.
    pub window_bytes: u64,
    pub renew_interval: Duration,
    /// A router counts as silent after a few times its usual delay, but no sooner than this…
    pub min_timeout: Duration,
    /// …and no later than this, which must be more than the time between an idle cluster's cuts.
    pub max_timeout: Duration,
    /// While one request for a snapshot is in flight, the next waits this long for company.
    pub snapshot_spacing: Duration,
    pub checker_report_interval: Duration,
    pub storage_report_interval: Duration,
    /// For a visitor: the member in whose process it runs, and whose zone it shares.
    pub host: Option<NodeId>,
    /// See [`Subscriber::let_doze`].
    pub doze_after: Duration,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            window_bytes: limits::BYTES_PER_TURN as u64,
            renew_interval: timing::RENEWAL_INTERVAL,
            min_timeout: timing::JITTER,
            max_timeout: timing::FAILURE_TIMEOUT,
            snapshot_spacing: Duration::from_micros(500),
            checker_report_interval: timing::HEARTBEAT,
            storage_report_interval: Duration::from_millis(400),
            host: None,
            doze_after: timing::DOZE_AFTER,
        }
    }
}

impl Config {
    /// How long to wait for something that has this `latency`.
    fn timeout(&self, latency: &Latency) -> Duration {
        latency.timeout().clamp(self.min_timeout, self.max_timeout)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriptionId(u64);

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// The newest topology known. It may be ahead of every stream, and versions may be skipped.
    Topology(Arc<Topology>),
    /// Starts where the last one ended, and lists only the epochs that have changes. It comes
    /// after an [`Event::Topology`] at least as new as the one in force at `through`.
    Batch { subscription: SubscriptionId, after: Epoch, through: Epoch, epochs: Vec<(Epoch, Changes)> },
    /// The history is gone, and the subscription has ended. The owner has to start over from the present.
    Trimmed { subscription: SubscriptionId },
    /// Answers every ticket up to this one.
    Snapshot { ticket: u64, snapshot: Snapshot },
}

enum Reporting {
    Nothing,
    Checker { incarnation: u64, grace: Duration },
    Storage(Vec<RangeReport>),
}

pub struct Subscriber {
    routers: Routers,
    subscriptions: BTreeMap<SubscriptionId, Subscription>,
    next_subscription: u64,
    doze: Option<doze::Doze>,
    snapshots: Snapshots,
    /// At most one of each kind: a newer one takes the place of an older.
    events: VecDeque<Event>,
    /// The newest epoch heard of, and which keys were throttled then.
    newest: (Epoch, Throttled),
    /// The newest epoch of any batch or snapshot of the topology's era.
    seen: Epoch,
    saw_lost_commits: bool,
    reporting: Reporting,
    next_report: Time,
    /// What is left of [`PRESSED_TURNS`].
    pressed_turns: u8,
    /// When to go looking for a topology, unless a router speaks first.
    next_search: Time,
}

impl Subscriber {
    pub fn new(seed: Arc<Topology>, config: Config) -> Subscriber {
        Subscriber {
            snapshots: Snapshots::default(),
            routers: Routers::new(seed, config),
            subscriptions: BTreeMap::new(),
            next_subscription: 0,
            doze: None,
            events: VecDeque::new(),
            newest: Default::default(),
            seen: Epoch(0),
            saw_lost_commits: false,
            reporting: Reporting::Nothing,
            next_report: Time::ZERO,
            pressed_turns: 0,
            next_search: Time::ZERO,
        }
    }

    pub fn topology(&self) -> &Arc<Topology> {
        &self.routers.topology
    }

    /// Fails once an override has lost something that the owner was told. Call it first in the owner's tick.
    pub fn check_history(&self) -> Result<(), Fatal> {
        if self.saw_lost_commits { Err(Fatal::saw_lost_commits()) } else { Ok(()) }
    }

    pub fn seen(&self) -> &Seen {
        &self.routers.seen
    }

    /// No batch or snapshot that the owner has been given is of a later cut.
    pub fn basis(&self) -> Basis {
        Basis { era: self.topology().era(), epoch: self.seen }
    }

    /// Says which history the owner has on its disk.
    pub fn resume_history(&mut self, cut: CutId) {
        self.routers.seen.admit_checked(cut);
    }

    /// For a cut that the owner has got by another way. Returns false if it is of another history, and must be ignored.
    pub fn admit_cut(&mut self, cut: CutId) -> bool {
        self.routers.seen.admit_unchecked(cut)
    }

    /// Whether new commits should be refused, because storage is falling behind.
    pub fn throttled(&self) -> &Throttled {
        &self.newest.1
    }

    /// `after` may be any number. `None` means a snapshot taken after this call. With no ranges,
    /// only epochs and topologies go by.
    pub fn subscribe(&mut self, ranges: Vec<KeyRange>, after: Option<Epoch>) -> SubscriptionId {
        self.open(Kind::Whole, ranges, after)
    }

    /// The same, but each epoch comes as its [outline](Changes::outline).
    pub fn subscribe_to_outlines(&mut self, ranges: Vec<KeyRange>, after: Option<Epoch>) -> SubscriptionId {
        self.open(Kind::Outlines, ranges, after)
    }

    /// A subscription whose events come only from [`Self::poll_aside`]. Its owner must always unsubscribe.
    pub fn subscribe_aside(&mut self, ranges: Vec<KeyRange>, after: Epoch) -> SubscriptionId {
        self.open(Kind::Aside, ranges, Some(after))
    }

    fn open(&mut self, kind: Kind, ranges: Vec<KeyRange>, after: Option<Epoch>) -> SubscriptionId {
        let id = SubscriptionId(self.next_subscription);
        self.next_subscription += 1;
        let subscription = match after {
            Some(after) => Subscription::after(kind, ranges, after, self.topology()),
            None => Subscription::awaiting(kind, ranges, self.snapshots.issue_ticket()),
        };
        self.subscriptions.insert(id, subscription);
        id
    }

    /// Says how often the subscription is to be sent a batch. A new one is sent one for every cut.
    pub fn set_stride(&mut self, id: SubscriptionId, stride: Stride) {
        self.subscriptions.get_mut(&id).into_iter().for_each(|subscription| subscription.set_stride(stride));
    }

    /// No further event names it.
    pub fn unsubscribe(&mut self, id: SubscriptionId) {
        if let Some(mut subscription) = self.subscriptions.remove(&id) {
            subscription.close(&mut self.routers);
        }
    }

    /// Returns a ticket, which is answered only by a request that leaves after this call.
    pub fn request_snapshot(&mut self) -> u64 {
        self.request_snapshot_within(Duration::ZERO)
    }

    /// The same, for one that may wait this long for others to share its request to the sequencer.
    pub fn request_snapshot_within(&mut self, patience: Duration) -> u64 {
        self.snapshots.issue_owners_ticket(patience)
    }

    /// From now on asks this node for snapshots, and routers only while it is silent.
    pub fn use_proxy(&mut self, proxy: Option<NodeId>) {
        self.snapshots.proxy = proxy;
    }

    pub fn proxy(&self) -> Option<NodeId> {
        self.snapshots.proxy
    }

    /// From now on offers this node for a checker's partition, and tells how far its streams have got.
    pub fn offer_checker(&mut self, incarnation: u64) {
        self.reporting = Reporting::Checker { incarnation, grace: Duration::ZERO };
        self.next_report = Time::ZERO;
    }

    /// Asks the sequencer to allow this checker a longer silence. More is asked for in this very turn.
    pub fn ask_for_grace(&mut self, wanted: Duration) {
        if let Reporting::Checker { grace, .. } = &mut self.reporting
            && std::mem::replace(grace, wanted) < wanted
        {
            self.next_report = Time::ZERO;
        }
    }

    /// The latest of these is sent now and then. They govern trimming and throttling.
    pub fn report_ranges(&mut self, ranges: Vec<RangeReport>) {
        self.reporting = Reporting::Storage(ranges);
    }

    /// Sends the latest report in this very turn.
    pub fn report_soon(&mut self) {
        self.next_report = Time::ZERO;
    }

    pub fn metrics(&self) -> Vec<(String, u64)> {
        vec![
            ("subscriber_switches_total".into(), self.routers.switches),
            ("subscriber_received_bytes_total".into(), self.routers.received_bytes),
            ("subscriber_gaps_total".into(), self.routers.gaps),
            ("subscriber_snapshot_hedges_total".into(), self.snapshots.hedges),
        ]
    }

    pub fn receive(&mut self, from: NodeId, message: FromRouter, context: &mut Context) {
        match message {
            // Its router may still be in a history that was lost.
            FromRouter::Batch(batch) if Era::of(batch.topology_version) < self.topology().era() => {}
            // Reads name the era of our topology, which will soon be the snapshot's. It is then asked for again.
            FromRouter::Snapshot { snapshot, .. } if snapshot.era != self.topology().era() => {}
            FromRouter::Snapshot { snapshot, .. }
                if !self.routers.seen.admit(snapshot.timeline, snapshot.epoch) =>
            {
                // Our only subscription may be waiting for this snapshot, and would then never show our cut.
                if let Some(router) = self.routers.all().choose(&mut context.random) {
                    context.send(router, ToRouter::Seen(self.seen().cut()));
                }
            }
            FromRouter::Batch(batch) => {
                self.count_batch(&batch);
                self.receive_batch(batch, context)
            }
            FromRouter::Trimmed { session, after } => {
                self.subscriptions.values_mut().for_each(|subscription| subscription.trimmed(session, after));
            }
            FromRouter::Snapshot { request, snapshot } => {
                self.receive_snapshot(from, request, snapshot, context.now)
            }
            FromRouter::Topology(update) => self.learn(update),
        }
    }

    pub fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.subscriptions.values_mut().flat_map(Subscription::feeds).for_each(|feed| feed.lost(peer));
        self.snapshots.lost(peer, context.now);
    }

    pub fn poll(&mut self) -> Option<Event> {
        let event = self.events.pop_front().or_else(|| {
            let mut polled = self.subscriptions.iter_mut().filter(|(_, it)| it.kind != Kind::Aside);
            polled.find_map(|(id, subscription)| subscription.poll(*id))
        })?;
        if let Event::Trimmed { subscription } = event {
            self.unsubscribe(subscription);
        }
        Some(event)
    }

    pub fn poll_aside(&mut self, id: SubscriptionId) -> Option<Event> {
        self.subscriptions.get_mut(&id)?.poll(id)
    }

    /// Whether the next batches can wait for the next tick, unless the owner needs them sooner.
    pub fn may_defer(&self) -> bool {
        self.subscriptions.values().all(Subscription::is_steady)
    }

    /// Call it last in the owner's own tick.
    pub fn tick(&mut self, context: &mut Context) -> Time {
        self.review_dozing(context.now);
        let feeds = self.subscriptions.values_mut().flat_map(Subscription::feeds);
        let streams = feeds.map(|feed| feed.tick(&mut self.routers, context)).min().unwrap_or(Time::NEVER);
        self.routers.send_farewells(context);
        let serving = self.subscriptions.values().find_map(Subscription::serving_router);
        let snapshots = self.snapshots.tick(serving, &self.routers, context);
        let mut chores = streams.min(self.report(serving, context));
        if self.is_dozing() {
            let feeds = self.subscriptions.values_mut().flat_map(Subscription::feeds);
            chores = feeds.map(|feed| feed.alarm_at).min().unwrap_or(chores);
        }
        chores.min(snapshots).min(self.search(context))
    }

    fn receive_batch(&mut self, batch: Batch, context: &mut Context) {
        let mut feeds = self.subscriptions.values_mut().flat_map(Subscription::feeds);
        let Some(feed) = feeds.find(|feed| feed.has_session(batch.session)) else {
            let feeds = self.subscriptions.values_mut().flat_map(Subscription::feeds);
            return feeds
                .for_each(|feed| feed.restarts.note_stray(batch.session, &self.routers.config, context.now));
        };
        if Era::of(batch.topology_version) == self.routers.topology.era() {
            self.seen = self.seen.max(batch.through);
        }
        if batch.through > self.newest.0 {
            self.newest = (batch.through, batch.throttled.clone());
        }
        self.next_search = context.now + self.routers.config.renew_interval;
        feed.receive(batch, &mut self.routers, context);
    }

    fn receive_snapshot(&mut self, from: NodeId, request: u64, snapshot: Snapshot, now: Time) {
        let Some(answered) = self.snapshots.answer(from, request, &self.routers.config, now) else { return };
        let epoch = snapshot.epoch;
        self.seen = self.seen.max(epoch);
        for subscription in self.subscriptions.values_mut() {
            subscription
                .feeds()
                .iter_mut()
                .for_each(|feed| feed.expect(epoch, now + self.routers.config.min_timeout));
            subscription.start_if_awaiting(answered.ticket, epoch, &self.routers.topology);
        }
        if answered.for_owner {
            self.announce(Event::Snapshot { ticket: answered.ticket, snapshot });
        }
    }

    /// If an earlier update was lost, the next batch names a version that we lack, and its session starts again.
    fn learn(&mut self, update: TopologyUpdate) {
        let Some(topology) = update.apply(self.topology()) else { return };
        // If we have been streamed under our topology, we keep to its history. A mere seed may be replaced.
        let known = self.topology();
        if known.contradicts(topology.version, topology.since, topology.generation)
            && self.seen().cut().epoch >= known.since
        {
            return;
        }
        let previous = std::mem::replace(&mut self.routers.topology, topology.clone());
        assert!(
            previous.version < topology.version,
            "topology {} came after {}",
            topology.version,
            previous.version
        );
        self.saw_lost_commits |= topology.has_lost(previous.era(), self.seen);
        let bounds = |topology: &Topology| -> Vec<KeyRange> {
            topology.shards.pieces().iter().map(|(range, _)| range.clone()).collect()
        };
        if bounds(&previous) != bounds(&topology) {
            self.subscriptions.values_mut().for_each(|subscription| subscription.divide(&mut self.routers));
        }
        self.rouse();
        self.announce(Event::Topology(topology));
    }

    fn announce(&mut self, event: Event) {
        self.events.retain(|queued| std::mem::discriminant(queued) != std::mem::discriminant(&event));
        self.events.push_back(event);
    }

    fn report(&mut self, serving: Option<NodeId>, context: &mut Context) -> Time {
        // One long turn soon follows another. A checker that skipped its report in that would be silent for two.
        self.pressed_turns = match context.last_turn >= protocol::timing::JITTER {
            true => PRESSED_TURNS,
            false => self.pressed_turns.saturating_sub(1),
        };
        let is_pressed = matches!(self.reporting, Reporting::Checker { .. }) && self.pressed_turns > 0;
        if context.now < self.next_report && !is_pressed {
            return self.next_report;
        }
        let config = &self.routers.config;
        let (progress, interval) = match &self.reporting {
            Reporting::Nothing => return Time::NEVER,
            Reporting::Storage(ranges) => (Progress::Storage(ranges.clone()), config.storage_report_interval),
            &Reporting::Checker { incarnation, grace } => {
                let epoch = self.subscriptions.values().filter_map(Subscription::position).min();
                let arriving_bytes = self.subscriptions.values().map(Subscription::arriving_bytes).sum();
                (
                    Progress::Checker { incarnation, epoch, arriving_bytes, grace },
                    config.checker_report_interval,
                )
            }
        };
        let first = serving.or_else(|| self.routers.all().choose(&mut context.random));
        // A checker whose word is held up loses its partitions, so it goes by two ways.
        let others = self.routers.all().filter(|router| Some(*router) != first);
        let second = if matches!(progress, Progress::Checker { .. }) {
            others.choose(&mut context.random)
        } else {
            None
        };
        for router in first.into_iter().chain(second) {
            context.send(router, ToRouter::Progress(progress.clone()));
        }
        self.next_report = context.now + interval;
        self.next_report
    }

    /// Routers push new topologies down every stream. With no stream alive, ours may be so stale
    /// that its routers are gone, so ask around among all who could know better.
    fn search(&mut self, context: &mut Context) -> Time {
        if context.now >= self.next_search {
            let topology = self.topology();
            // A sequencer is asked only as a last resort, because its load must not grow with ours.
            let roles = if self.next_search == Time::ZERO {
                &[Role::Router][..]
            } else {
                // While we were cut off, every router and sequencer that we know may have been replaced.
                &[Role::Router, Role::Sequencer, Role::Storage]
            };
            for role in roles {
                if let Some(node) = topology.nodes_in(*role).choose(&mut context.random) {
                    context.send(node, ToRouter::GetTopology { known: topology.version });
                }
            }
            self.next_search = context.now + self.routers.config.renew_interval;
        }
        self.next_search
    }
}
