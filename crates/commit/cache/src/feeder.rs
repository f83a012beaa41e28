//! The cache's only writer. It applies the stream of the followed parts, and brings in the rows around misses.
//!
//! Invariant: a part exists only while it is in the subscription. Rows are fetched at the position of the
//! moment, and go into the cache together with every change that the stream has brought since.
//!
//! Invariant: the parts never take much more than the capacity, however much of the stream comes at once.

use crate::choice::{Choice, Followed, Sizes};
use crate::hot_parts::Standing;
use crate::part::Part;
use crate::{Cache, Miss, PartId, every_bucket, table_of};
use flow::ReplicaSelector;
use protocol::message::read::{Answer, Lookup, Page, Read, ReadReply, Scan};
use protocol::message::stream::Stride;
use protocol::{
    Attachment, Change, Changes, Context, Epoch, Fatal, Key, KeyRange, Message, Node, NodeId, Operation,
    Report, Role, Time, Topology, timing,
};
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use subscriber::{Event, Subscriber, SubscriptionId};

/// While this many fills are under way, further misses are forgotten.
const MOST_FILLS: usize = 128;
/// A fill is given up after this long, or once this much of the stream has gone by. The next miss starts another.
const FILL_TIMEOUT: Duration = timing::FAILURE_TIMEOUT;
const MOST_RECENT_BYTES: u64 = 8 << 20;
/// Readers of a bucket wait while so many changes are applied to it.
const CHANGES_AT_ONCE: usize = 16;
/// Where nobody writes, a busy stream takes strides of a millisecond for each so many gateways. That holds those to 10,000
/// batches a second from a shard. Writers may be holding locks, and the sequencer already cuts less often the more they are.
const GATEWAYS_PER_STRIDE: u64 = 10;
/// A stream is busy if it brings this many changes between two reviews. Then the next cut is never far off.
const BUSY_CHANGES: u64 = 200;

/// The node that keeps a [`Cache`] current. It is a visitor, with a thread of its own.
pub struct Feeder {
    cache: Cache,
    subscriber: Subscriber,
    /// `None` while nothing is followed.
    subscription: Option<SubscriptionId>,
    /// What the subscription is to.
    followed: Followed,
    choice: Choice,
    next_review: Time,
    changes_at_review: u64,
    /// Until then the gateway counts as one that writes.
    writes_until: Time,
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
        } else if has_garbage
            && self.to_trim.back().is_none_or(|(last, key)| *last != epoch || **key != *change.key)
        {
            self.to_trim.push_back((epoch, change.key.into()));
        }
    }
}

/// A request for rows that are not cached.
struct Fill {
    part: PartId,
    keys: KeyRange,
    reverse: bool,
    epoch: Epoch,
    give_up: Time,
}

impl Feeder {
    pub fn new(cache: Cache, seed: Arc<Topology>) -> Feeder {
        let most_bytes = cache.config().capacity_bytes / 4 * 5;
        Feeder {
            subscriber: Subscriber::new(seed, cache.config().subscriber.clone()),
            cache,
            subscription: None,
            followed: Followed::default(),
            choice: Choice::default(),
            next_review: Time::ZERO,
            changes_at_review: 0,
            writes_until: Time::ZERO,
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
                    self.choice = Choice::default();
                    self.subscribe(Epoch(0));
                }
                Event::Topology(_) | Event::Snapshot { .. } => {}
            }
        }
    }

    fn apply(&mut self, epoch: Epoch, changes: &Changes) {
        let mut changes = changes.iter().peekable();
        while let Some(first) = changes.next() {
            if let Some(attachment) = Attachment::made_by(&first) {
                self.forget(&attachment.keys);
            }
            let Some(id) = part_changed_by(&first) else { continue };
            let others = std::iter::from_fn(|| changes.next_if(|next| PartId::of(next.key) == Some(id)));
            let mut bucket = self.cache.bucket_mut(id.bucket);
            let (mut part, mut count) = (bucket.get_mut(&id.table), 0);
            for change in std::iter::once(first).chain(others).take(CHANGES_AT_ONCE) {
                part.iter_mut().for_each(|part| self.contents.apply(part, epoch, &change));
                count += 1;
            }
            drop(bucket);
            self.choice.count_changes(id, count);
            self.changes_applied += count;
        }
    }

    /// The stream does not say what these keys, which lie in one bucket, now hold.
    fn forget(&mut self, keys: &KeyRange) {
        let bucket = keys.start.bucket();
        self.fills.retain(|_, fill| fill.keys.intersection(keys).is_none());
        for (table, part) in self.cache.bucket_mut(bucket).iter_mut() {
            if (PartId { table: *table, bucket }).keys().intersection(keys).is_some() {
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

    fn standing(&self) -> Standing {
        let gateways = || self.subscriber.topology().nodes_in(Role::Gateway);
        let earlier = gateways().filter(|gateway| Some(*gateway) < self.cache.config().subscriber.host);
        Standing { gateways: gateways().count().max(1) as u64, rank: earlier.count() as u64 + 1 }
    }

    fn review(&mut self, newest: Epoch, context: &mut Context) {
        let mut sizes = Sizes::default();
        for bucket in self.followed.buckets() {
            for (&table, part) in self.cache.bucket(bucket).iter() {
                sizes.add(PartId { table, bucket }, part.size_bytes, &self.followed);
            }
        }
        assert_eq!(self.contents.size_bytes, sizes.total(), "the cache has lost count of its size");
        let standing = self.standing();
        let draw = |most| context.random.random_range(0..=most);
        self.choice.review(&sizes, (standing, draw), self.cache.config(), context.now);
        if self.choice.followed != self.followed {
            self.subscribe(newest);
        }
        let earlier_changes = std::mem::replace(&mut self.changes_at_review, self.changes_applied);
        let may_stride =
            self.changes_applied - earlier_changes >= BUSY_CHANGES && context.now >= self.writes_until;
        let stride = match standing.gateways / GATEWAYS_PER_STRIDE {
            millis @ 2.. if may_stride => Stride(millis as u32),
            _ => Stride::EVERY_CUT,
        };
        self.subscription.into_iter().for_each(|id| self.subscriber.set_stride(id, stride));
    }

    /// Makes the parts and the subscription those that have been chosen. If none of the old parts stays, the stream
    /// may skip ahead to the `newest` snapshot.
    fn subscribe(&mut self, newest: Epoch) {
        self.followed = self.choice.followed.clone();
        self.subscription.take().into_iter().for_each(|id| self.subscriber.unsubscribe(id));
        self.fills.retain(|_, fill| self.followed.contains(fill.part));
        let mut keeps_any = false;
        for bucket in every_bucket() {
            let tables = self.followed.in_bucket(bucket);
            self.cache.has_hot_part(bucket).store(self.followed.has_hot_part(bucket), Ordering::Relaxed);
            let mut parts = self.cache.bucket_mut(bucket);
            let dropped: Vec<_> = parts.extract_if(|table, _| !tables.contains(table)).collect();
            keeps_any |= !parts.is_empty();
            tables.iter().for_each(|table| _ = parts.entry(*table).or_default());
            // Freeing many rows takes a while, and readers need not wait for that.
            drop(parts);
            self.contents.size_bytes -= dropped.iter().map(|(_, part)| part.size_bytes).sum::<usize>();
            drop(dropped);
        }
        if !keeps_any {
            self.contents.to_trim.clear();
            self.cache.advance(newest);
        }
        let ranges = self.followed.ranges();
        if !ranges.is_empty() {
            self.subscription =
                Some(self.subscriber.subscribe_to_outlines(ranges, Some(self.cache.position())));
        }
    }

    /// Asks for the rows on both sides of a miss, as far as they are not cached.
    fn start_fills(&mut self, miss: Miss, context: &mut Context) {
        // With one miss at a time in each part, no two fills overlap.
        let is_rival = |fill: &Fill| fill.part == miss.part;
        if self.fills.len() >= MOST_FILLS || !self.choice.may_fill(&miss) || self.fills.values().any(is_rival)
        {
            return;
        }
        let Miss { part: id, place, .. } = miss;
        let gaps = self.cache.bucket(id.bucket).get(&id.table).map(|part| part.gaps(id.keys()));
        let Some(gaps) = gaps else { return };
        if let Some(gap) = gaps.around(&place) {
            self.start_fill(id, KeyRange { start: place.clone(), end: gap.end.clone() }, false, context);
        }
        if let Some(gap) = gaps.leading_to(&place) {
            self.start_fill(id, KeyRange { start: gap.start.clone(), end: place }, true, context);
        }
    }

    fn start_fill(&mut self, part: PartId, keys: KeyRange, reverse: bool, context: &mut Context) {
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
        self.choice.charge_for_fill(part, 0);
        self.fills
            .insert(self.last_fill, Fill { part, keys, reverse, epoch, give_up: context.now + FILL_TIMEOUT });
    }

    fn finish_fill(&mut self, Fill { part: id, mut keys, reverse, epoch, .. }: Fill, page: Page) {
        self.choice.count_fill(id, page.rest.is_none());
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
        self.choice.charge_for_fill(id, page_bytes);
        if self.contents.size_bytes + page_bytes > self.contents.most_bytes {
            return;
        }
        let emptying = Key::to_empty(id.bucket, id.table);
        let later = self.recent.range(self.recent.partition_point(|(other, _)| *other <= epoch)..);
        let missed: Vec<(Epoch, Change)> = later
            .flat_map(|(epoch, changes)| changes.iter().map(|change| (*epoch, change)))
            .filter(|(_, change)| keys.contains(change.key) || *change.key == *emptying)
            .collect();
        if let Some(part) = self.cache.bucket_mut(id.bucket).get_mut(&id.table) {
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

/// The part whose rows a change is to, or which it empties.
fn part_changed_by(change: &Change) -> Option<PartId> {
    PartId::of(change.key).or_else(|| {
        let emptied = KeyRange::emptied_by(change.key).filter(|_| change.operation == Operation::Delete)?;
        PartId::of(&emptied.start)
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
        for ((table, bucket), usage) in usage {
            self.choice.count_usage(table, bucket, usage);
            if usage.writes > 0 {
                self.writes_until = now + timing::LINGER;
            }
        }
        if now >= self.next_review {
            self.next_review = now + self.cache.config().review_interval;
            self.review(newest, context);
        }
        misses.into_iter().for_each(|miss| self.start_fills(miss, context));
        let next_review = {
            let mut demand = self.cache.demand();
            demand.is_awaited = !self.choice.is_idle() || !demand.usage.is_empty();
            if demand.is_awaited { self.next_review } else { Time::NEVER }
        };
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
            ("gateway_cache_tables", self.followed.tables.len() as u64),
            ("gateway_cache_hot_parts", self.followed.hot_parts.len() as u64),
            ("gateway_cache_bytes", self.contents.size_bytes as u64),
            ("gateway_cache_changes_total", self.changes_applied),
            ("gateway_cache_rows_filled_total", self.rows_filled),
        ];
        let metrics = metrics.into_iter().map(|(name, value)| (name.into(), value)).collect();
        Report { ready: true, leader: false, epoch: None, metrics }
    }
}
