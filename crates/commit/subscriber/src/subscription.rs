//! Joins the feeds of several shards into one stream.
//!
//! Invariant: an epoch is yielded only once every feed has reached it, so it is yielded whole.

use crate::feed::Feed;
use crate::routers::Routers;
use crate::{Event, SubscriptionId};
use protocol::message::stream::Stride;
use protocol::{Changes, Epoch, Key, KeyRange, NodeId, Topology};

enum State {
    AwaitingSnapshot { ticket: u64 },
    Streaming { yielded: Epoch },
    Trimmed,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Whole,
    Outlines,
    /// Whole, and polled only by its id.
    Aside,
}

pub struct Subscription {
    pub kind: Kind,
    ranges: Vec<KeyRange>,
    state: State,
    stride: Stride,
    /// In key order.
    feeds: Vec<Feed>,
}

impl Subscription {
    pub fn awaiting(kind: Kind, ranges: Vec<KeyRange>, ticket: u64) -> Subscription {
        let state = State::AwaitingSnapshot { ticket };
        Subscription {
            ranges: KeyRange::coalesce(ranges),
            kind,
            state,
            stride: Stride::EVERY_CUT,
            feeds: Vec::new(),
        }
    }

    pub fn after(kind: Kind, ranges: Vec<KeyRange>, after: Epoch, topology: &Topology) -> Subscription {
        let mut subscription = Subscription::awaiting(kind, ranges, 0);
        subscription.start(after, topology);
        subscription
    }

    pub fn start_if_awaiting(&mut self, answered: u64, snapshot: Epoch, topology: &Topology) {
        if matches!(self.state, State::AwaitingSnapshot { ticket } if ticket <= answered) {
            self.start(snapshot, topology);
        }
    }

    fn start(&mut self, after: Epoch, topology: &Topology) {
        let feed = |(shard, _): &(KeyRange, _)| {
            let parts: Vec<_> = self.ranges.iter().filter_map(|range| range.intersection(shard)).collect();
            (!parts.is_empty()).then(|| Feed::new(parts, after, self.stride))
        };
        self.feeds = topology.shards.pieces().iter().filter_map(feed).collect();
        if self.feeds.is_empty() {
            let nothing = KeyRange { start: Key::start(), end: Key::start() };
            self.feeds.push(Feed::new(vec![nothing], after, self.stride));
        }
        self.feeds.iter_mut().for_each(|feed| feed.wants_outlines = self.kind == Kind::Outlines);
        self.state = State::Streaming { yielded: after };
    }

    /// Starts again from what has been yielded, because the shards have new bounds.
    pub fn divide(&mut self, routers: &mut Routers) {
        if let Some(yielded) = self.position() {
            self.close(routers);
            self.start(yielded, &routers.topology);
        }
    }

    pub fn set_stride(&mut self, stride: Stride) {
        if std::mem::replace(&mut self.stride, stride) != stride {
            self.feeds.iter_mut().for_each(|feed| feed.set_stride(stride));
        }
    }

    pub fn close(&mut self, routers: &mut Routers) {
        self.feeds.drain(..).for_each(|mut feed| feed.close(routers));
    }

    pub fn feeds(&mut self) -> &mut [Feed] {
        &mut self.feeds
    }

    pub fn position(&self) -> Option<Epoch> {
        match self.state {
            State::Streaming { yielded } => Some(yielded),
            _ => None,
        }
    }

    pub fn is_steady(&self) -> bool {
        self.feeds.iter().all(Feed::is_steady)
    }

    pub fn arriving_bytes(&self) -> u64 {
        self.feeds.iter().map(Feed::arriving_bytes).sum()
    }

    pub fn serving_router(&self) -> Option<NodeId> {
        self.feeds.iter().filter(|feed| feed.is_flowing()).find_map(|feed| feed.serving)
    }

    pub fn trimmed(&mut self, session: u64, after: Epoch) {
        // A feed that has since got further, through another router, may still be within reach.
        if self.feeds.iter().any(|feed| feed.has_session(session) && feed.through <= after) {
            self.state = State::Trimmed;
        }
    }

    pub fn poll(&mut self, subscription: SubscriptionId) -> Option<Event> {
        let after = match self.state {
            State::AwaitingSnapshot { .. } => return None,
            State::Trimmed => return Some(Event::Trimmed { subscription }),
            State::Streaming { yielded } => yielded,
        };
        let through = self.feeds.iter().map(|feed| feed.through).min().filter(|through| *through > after)?;
        let mut epochs = Vec::new();
        self.feeds.iter_mut().for_each(|feed| feed.take(through, &mut epochs));
        if self.feeds.len() > 1 {
            epochs.sort_by_key(|(epoch, _)| *epoch);
            epochs = epochs.chunk_by(|left, right| left.0 == right.0).map(join).collect();
        }
        assert!(
            epochs.is_sorted_by(|left, right| left.0 < right.0)
                && epochs.iter().all(|(epoch, _)| after < *epoch && *epoch <= through),
            "the epochs of a batch from {after} through {through} are out of order"
        );
        self.state = State::Streaming { yielded: through };
        Some(Event::Batch { subscription, after, through, epochs })
    }
}

/// Puts together the parts of one epoch, which are in key order.
fn join(parts: &[(Epoch, Changes)]) -> (Epoch, Changes) {
    (parts[0].0, Changes::concatenate(parts.iter().map(|(_, changes)| changes.clone())))
}
