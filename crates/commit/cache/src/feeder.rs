//! The cache's only writer. It applies the stream of the followed tables, and brings in the rows around misses.
//!
//! Invariant: a part exists only while its table is in the subscription. Rows are fetched at the position of the
//! moment, and go into the cache together with every change that the stream has brought since.
//!
//! Invariant: the parts never take much more than the capacity, however much of the stream comes at once.

use crate::part::Part;
use crate::policy::Policy;
use crate::{Cache, Miss, every_bucket, table_of};
use flow::ReplicaSelector;
use protocol::message::read::{Answer, Lookup, Page, Read, ReadReply, Scan};
use protocol::{
    Attachment, Change, Changes, Context, Epoch, Fatal, Key, KeyRange, Message, Node, NodeId, Operation,
    Report, Role, TableId, Time, Topology, timing,
};
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use subscriber::{Event, Subscriber, SubscriptionId};

/// While this many fills are under way, further misses are forgotten.
const MOST_FILLS: usize = 128;
/// A fill is given up after this long, or once this much of the stream has gone by. The next miss starts another.
const FILL_TIMEOUT: Duration = timing::FAILURE_TIMEOUT;
const MOST_RECENT_BYTES: u64 = 8 << 20;

/// The node that keeps a [`Cache`] current. It is a visitor, with a thread of its own.
pub struct Feeder {
    cache: Cache,
    subscriber: Subscriber,
    /// `None` while no table is followed.
    subscription: Option<SubscriptionId>,
    /// The tables that the subscription is to.
    tables: BTreeSet<TableId>,
    policy: Policy,
    next_review: Time,
    /// By the id of their requests, and so oldest first.
    fills: BTreeMap<u64, Fill>,
    last_fill: u64,
    selector: ReplicaSelector<NodeId>,
    /// The epochs since the oldest fill was asked for.
    recent: VecDeque<(Epoch, Changes)>,
    recent_bytes: u64,
    contents: Contents,
    changes_applied: u64,
    rows_filled: u64,
}

/// What the parts hold, all together.
struct Contents {
    /// The keys that got a new version within the retention, oldest first.
    to_trim: VecDeque<(Epoch, Key)>,
    size_bytes: usize,
    /// A little over the capacity, so that as a rule the next review chooses what is to go. Beyond this, nothing is
    /// brought in, and a part that changes is emptied.
    most_bytes: usize,
}

impl Contents {
    fn edit(&mut self, part: &mut Part, edit: impl FnOnce(&mut Part)) {
        self.size_bytes -= part.size_bytes;
        edit(part);
        self.size_bytes += part.size_bytes;
    }

    fn apply(&mut self, part: &mut Part, epoch: Epoch, change: &Change) {
        let mut has_garbage = false;
        self.edit(part, |part| match table_of(change.key) {
            Some(_) => has_garbage = part.apply(epoch, change.key, change.operation),
            None => *part = Part::default(),
        });
        if self.size_bytes > self.most_bytes {
            self.edit(part, |part| *part = Part::default());
        } else if has_garbage {
            self.to_trim.push_back((epoch, change.key.into()));
        }
    }
}

/// A request for rows that are not cached.
struct Fill {
    table: TableId,
    keys: KeyRange,
    reverse: bool,
    epoch: Epoch,
    give_up: Time,
}

fn whole_part(bucket: u8, table: TableId) -> KeyRange {
    KeyRange::with_prefix(Key::new(bucket, table, &[]))
}

impl Feeder {
    pub fn new(cache: Cache, seed: Arc<Topology>) -> Feeder {
        let most_bytes = cache.config().capacity_bytes / 4 * 5;
        Feeder {
            subscriber: Subscriber::new(seed, cache.config().subscriber.clone()),
            cache,
            subscription: None,
            tables: BTreeSet::new(),
            policy: Policy::default(),
            next_review: Time::ZERO,
            fills: BTreeMap::new(),
            last_fill: 0,
            selector: ReplicaSelector::default(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            contents: Contents { to_trim: VecDeque::new(), size_bytes: 0, most_bytes },
            changes_applied: 0,
            rows_filled: 0,
        }
    }

    fn follow_stream(&mut self) {
        while let Some(event) = self.subscriber.poll() {
            match event {
                Event::Batch { after, through, epochs, .. } => {
                    assert_eq!(after, self.cache.position(), "the cache's stream has a gap");
                    for (epoch, changes) in epochs {
                        self.apply(epoch, &changes);
                        self.recent_bytes += changes.cost_bytes();
                        self.recent.push_back((epoch, changes));
                    }
                    self.cache.advance(through);
                    self.trim();
                }
                Event::Trimmed { .. } => {
                    tracing::info!("the cache has fallen behind the journals' start, and begins again");
                    self.policy.clear();
                    self.subscribe(Epoch(0));
                }
                Event::Topology(_) | Event::Snapshot { .. } => {}
            }
        }
    }

    fn apply(&mut self, epoch: Epoch, changes: &Changes) {
        for change in changes.iter() {
            if let Some(attachment) = Attachment::made_by(&change) {
                self.forget(&attachment.keys);
            }
            let Some(table) = table_changed_by(&change) else { continue };
            self.policy.count_change(table);
            self.changes_applied += 1;
            if let Some(part) = self.cache.bucket_mut(change.key[0]).get_mut(&table) {
                self.contents.apply(part, epoch, &change);
            }
        }
    }

    /// The stream does not say what these keys, which lie in one bucket, now hold.
    fn forget(&mut self, keys: &KeyRange) {
        let bucket = keys.start.bucket();
        self.fills.retain(|_, fill| fill.keys.intersection(keys).is_none());
        for (table, part) in self.cache.bucket_mut(bucket).iter_mut() {
            if whole_part(bucket, *table).intersection(keys).is_some() {
                self.contents.edit(part, |part| *part = Part::default());
            }
        }
    }

    fn trim(&mut self) {
        let oldest = self.cache.position().before(self.cache.config().retention);
        while let Some((epoch, key)) = self.contents.to_trim.pop_front_if(|(epoch, _)| *epoch <= oldest) {
            let mut bucket = self.cache.bucket_mut(key.bucket());
            if let Some(part) = key.table().and_then(|table| bucket.get_mut(&table)) {
                self.contents.edit(part, |part| part.trim(&key, epoch));
            }
        }
    }

    fn review(&mut self, newest: Epoch, context: &mut Context) {
        let mut sizes = BTreeMap::new();
        for bucket in every_bucket().filter(|_| !self.tables.is_empty()) {
            for (table, part) in self.cache.bucket(bucket).iter() {
                *sizes.entry(*table).or_default() += part.size_bytes;
            }
        }
        assert_eq!(
            self.contents.size_bytes,
            sizes.values().sum::<usize>(),
            "the cache has lost count of its size"
        );
        let gateways = self.subscriber.topology().nodes_in(Role::Gateway).count().max(1);
        self.policy.take_turns(gateways, |most| context.random.random_range(0..=most));
        self.policy.review(&sizes, gateways as u64, self.cache.config(), context.now);
        if !self.policy.followed().eq(self.tables.iter().copied()) {
            self.subscribe(newest);
        }
    }

    /// Makes the parts and the subscription those of the tables that the policy has chosen. If none of the old
    /// ones stays, the stream may skip ahead to the `newest` snapshot.
    fn subscribe(&mut self, newest: Epoch) {
        let old = std::mem::replace(&mut self.tables, self.policy.followed().collect());
        self.subscription.take().into_iter().for_each(|id| self.subscriber.unsubscribe(id));
        self.fills.retain(|_, fill| self.tables.contains(&fill.table));
        for bucket in every_bucket() {
            let mut parts = self.cache.bucket_mut(bucket);
            let dropped: Vec<_> = old.difference(&self.tables).map(|table| parts.remove(table)).collect();
            parts.extend(self.tables.difference(&old).map(|table| (*table, Part::default())));
            // Freeing many rows takes a while, and readers need not wait for that.
            drop(parts);
            self.contents.size_bytes -= dropped.iter().flatten().map(|part| part.size_bytes).sum::<usize>();
            drop(dropped);
        }
        if old.is_disjoint(&self.tables) {
            self.contents.to_trim.clear();
            self.cache.advance(newest);
        }
        if !self.tables.is_empty() {
            let of_bucket = |bucket| {
                let emptying = KeyRange::with_prefix(Key::new(bucket, TableId::EMPTIED, &[]));
                self.tables.iter().map(move |table| whole_part(bucket, *table)).chain([emptying])
            };
            let ranges = every_bucket().flat_map(of_bucket).collect();
            self.subscription =
                Some(self.subscriber.subscribe_to_outlines(ranges, Some(self.cache.position())));
        }
    }

    /// Asks for the rows on both sides of a miss, as far as they are not cached.
    fn start_fills(&mut self, Miss { table, bucket, place }: Miss, context: &mut Context) {
        // With one miss at a time in each part, no two fills overlap.
        let is_rival = |fill: &Fill| fill.table == table && fill.keys.start.bucket() == bucket;
        if self.fills.len() >= MOST_FILLS || !self.policy.may_fill(table) || self.fills.values().any(is_rival)
        {
            return;
        }
        let gaps = self.cache.bucket(bucket).get(&table).map(|part| part.gaps(whole_part(bucket, table)));
        let Some(gaps) = gaps else { return };
        if let Some(gap) = gaps.around(&place) {
            self.start_fill(table, KeyRange { start: place.clone(), end: gap.end.clone() }, false, context);
        }
        if let Some(gap) = gaps.leading_to(&place) {
            self.start_fill(table, KeyRange { start: gap.start.clone(), end: place }, true, context);
        }
    }

    fn start_fill(&mut self, table: TableId, keys: KeyRange, reverse: bool, context: &mut Context) {
        let pieces: Vec<_> = self.subscriber.topology().ranges.divide(&keys).collect();
        let first = if reverse { pieces.last() } else { pieces.first() };
        let mut replicas = first.map(|(_, range)| range.replicas.clone()).unwrap_or_default();
        replicas.shuffle(&mut context.random);
        let Some(replica) = self.selector.choose(&replicas, context.now) else { return };
        let epoch = self.cache.position();
        let scan = Scan { reverse, limit: self.cache.config().fill_rows, ..Scan::whole(keys.clone()) };
        self.last_fill += 1;
        self.selector.sent(replica, self.last_fill, context.now);
        let (era, timeline) = (self.subscriber.topology().era(), self.subscriber.seen().timeline());
        context.send(
            replica,
            Read { id: self.last_fill, era, timeline, snapshot: epoch, lookup: Lookup::Scan(scan) },
        );
        self.policy.charge_for_fill(table, 0);
        self.fills.insert(
            self.last_fill,
            Fill { table, keys, reverse, epoch, give_up: context.now + FILL_TIMEOUT },
        );
    }

    fn finish_fill(&mut self, Fill { table, mut keys, reverse, epoch, .. }: Fill, page: Page) {
        self.policy.count_fill(table, page.rest.is_none());
        match page.rest {
            Some(rest) if reverse => keys.start = keys.start.max(rest.end),
            Some(rest) => keys.end = keys.end.min(rest.start),
            None => {}
        }
        if keys.is_empty() {
            return;
        }
        self.rows_filled += page.rows.len() as u64;
        let page_bytes = page.rows.iter().map(|(key, row)| key.len() + row.len()).sum();
        self.policy.charge_for_fill(table, page_bytes);
        if self.contents.size_bytes + page_bytes > self.contents.most_bytes {
            return;
        }
        let emptying = Key::to_empty(keys.start.bucket(), table);
        let later = self.recent.range(self.recent.partition_point(|(other, _)| *other <= epoch)..);
        let missed: Vec<(Epoch, Change)> = later
            .flat_map(|(epoch, changes)| changes.iter().map(|change| (*epoch, change)))
            .filter(|(_, change)| keys.contains(change.key) || *change.key == *emptying)
            .collect();
        if let Some(part) = self.cache.bucket_mut(keys.start.bucket()).get_mut(&table) {
            self.contents.edit(part, |part| part.cover(keys, page.rows, epoch));
            missed.iter().for_each(|(epoch, change)| self.contents.apply(part, *epoch, change));
        }
    }

    /// Gives up the fills that are overdue, and forgets the epochs that no other needs.
    fn expire_fills(&mut self, now: Time) {
        let has_room = self.recent_bytes <= MOST_RECENT_BYTES;
        self.fills.retain(|_, fill| has_room && now < fill.give_up);
        let oldest = self.fills.values().next().map_or(self.cache.position(), |fill| fill.epoch);
        while let Some((_, changes)) = self.recent.pop_front_if(|(epoch, _)| *epoch <= oldest) {
            self.recent_bytes -= changes.cost_bytes();
        }
    }
}

/// The table whose rows a change is to, or which it empties.
fn table_changed_by(change: &Change) -> Option<TableId> {
    table_of(change.key).or_else(|| {
        let emptied = KeyRange::emptied_by(change.key).filter(|_| change.operation == Operation::Delete)?;
        emptied.start.table()
    })
}

impl Node for Feeder {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            Message::FromRouter(message) => {
                // At once, since readers may be waiting for it.
                self.subscriber.receive(from, message, context);
                self.follow_stream();
            }
            Message::ReadReply(ReadReply { id, answer }) => {
                match answer {
                    Answer::Elsewhere | Answer::Busy => self.selector.failed(from),
                    _ => self.selector.answered(from, id, context.now),
                }
                if let (Some(fill), Answer::Page(page)) = (self.fills.remove(&id), answer) {
                    self.finish_fill(fill, page);
                }
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        self.subscriber.check_history()?;
        let now = context.now;
        self.follow_stream();
        self.expire_fills(now);
        let (usage, misses, newest) = {
            let mut demand = self.cache.demand();
            demand.feeder.get_or_insert_with(|| context.waker.clone());
            (std::mem::take(&mut demand.usage), std::mem::take(&mut demand.misses), demand.newest)
        };
        usage.into_iter().for_each(|(table, usage)| self.policy.count_usage(table, usage));
        if now >= self.next_review {
            self.next_review = now + self.cache.config().review_interval;
            self.review(newest, context);
        }
        misses.into_iter().for_each(|miss| self.start_fills(miss, context));
        let next_review = if self.policy.is_idle() { Time::NEVER } else { self.next_review };
        Ok(next_review.min(self.subscriber.tick(context)))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.selector.failed(peer);
        self.subscriber.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        self.subscriber.topology().clone()
    }

    fn report(&self) -> Report {
        let metrics = [
            ("gateway_cache_tables", self.tables.len() as u64),
            ("gateway_cache_bytes", self.contents.size_bytes as u64),
            ("gateway_cache_changes_total", self.changes_applied),
            ("gateway_cache_rows_filled_total", self.rows_filled),
        ];
        let metrics = metrics.into_iter().map(|(name, value)| (name.into(), value)).collect();
        Report { ready: true, leader: false, epoch: None, metrics }
    }
}
