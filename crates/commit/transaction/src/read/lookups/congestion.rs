//! What the state of storage means for the thread's new transactions.
//!
//! A range is *full* if its replica says that it is congested, and no other has more time. The thread starts less once such
//! ranges have a fair share of its lookups. One slow replica holds nobody back, since lookups go around it.
//!
//! A range is *lost* if all its replicas are silent while other stores answer. The transactions that wait for it are
//! *stranded*. They load nobody, so they take nobody's place.

use super::{Reads, range_for};
use crate::Config;
use crate::admission::{Admission, Class};
use crate::read::homes::Lane;
use protocol::{HashMap, HashSet, NodeId, RangeSpec, Time, Topology, timing};
use std::rc::Rc;
use std::time::Duration;

/// Full ranges count once they owe one in so many of the thread's answers. Among hundreds of ranges, some are always full for a
/// moment. One that stays full gets there as its queue grows.
const ANSWERS_PER_FULL: usize = 8;

#[derive(Default)]
pub(super) struct Congestion {
    /// Until when each store's last word of congestion holds. Bounded by the stores.
    until: HashMap<NodeId, Time>,
    /// The replicas of ranges that have lately been full, whose lookups go to the shortest queue until then.
    shared_until: HashMap<NodeId, Time>,
    /// Whether a lookup has gone to a full range in this turn, and whether one of the writers' lane has.
    is_full: bool,
    is_full_for_writers: bool,
    /// How many transactions are stranded, and how many of them in the writers' lane.
    stranded: (usize, usize),
    next_count: Time,
}

impl Congestion {
    pub fn has(&self, node: NodeId, now: Time) -> bool {
        self.until.get(&node).is_some_and(|until| now < *until)
    }

    pub fn note_full(&mut self, range: &RangeSpec, lane: Lane, now: Time) {
        self.shared_until.extend(range.replicas.iter().map(|node| (*node, now + timing::LINGER)));
        self.is_full = true;
        self.is_full_for_writers |= lane == Lane::Writers;
    }
}

impl Reads {
    pub fn note_congested(&mut self, node: NodeId, now: Time) {
        self.congestion.until.insert(node, now + timing::STALL);
    }

    /// Whether a lookup would wait little at `node`, for all that is known. One that has never been asked is given the benefit
    /// of the doubt, so that readers turn to the writers' replicas before they are held back.
    pub(super) fn has_time(&self, node: NodeId, distance: Duration, now: Time) -> bool {
        let is_slow = || self.selector.expected(node, now) >= timing::LONG_WAIT + distance;
        !(self.congestion.has(node, now) || self.selector.knows(node, now) && is_slow())
    }

    /// The replica to ask in place of the `chosen` one. Once that is congested, latencies are old news, and all threads would
    /// run from one replica to the next together. What each still owes us is always current.
    pub(super) fn with_shortest_queue(
        &self,
        chosen: NodeId,
        replicas: &[NodeId],
        config: &Config,
        now: Time,
    ) -> NodeId {
        if !self.congestion.has(chosen, now) && !self.congestion.shared_until.contains_key(&chosen) {
            return chosen;
        }
        let is_of_lane = |node: &NodeId| self.homes.is_readers(*node) == self.homes.is_readers(chosen);
        let answering = replicas
            .iter()
            .copied()
            .filter(|it| is_of_lane(it) && self.silence(*it, now) < self.timeout(config));
        answering.min_by_key(|node| self.under_way.get(node).copied().unwrap_or(0)).unwrap_or(chosen)
    }

    pub(super) fn is_full(&self, range: &RangeSpec, chosen: NodeId, distance: Duration, now: Time) -> bool {
        self.congestion.has(chosen, now) && !range.replicas.iter().any(|it| self.has_time(*it, distance, now))
    }

    /// Forgets what has lapsed, and counts the stranded.
    pub(super) fn review_congestion(&mut self, topology: &Topology, now: Time) {
        if now < self.congestion.next_count {
            return;
        }
        self.congestion.next_count = now + timing::RETRY_INTERVAL;
        self.congestion.until.retain(|_, until| now < *until);
        self.congestion.shared_until.retain(|_, until| now < *until);
        let least_silence = timing::STALL + topology.distance + (now - self.slow_machines.heard_at);
        let is_silent = |node: &NodeId| self.silence(*node, now) >= least_silence;
        let (mut transactions, mut stranded) = (HashSet::default(), (0, 0));
        for read in
            self.pending.values().filter(|read| read.asks.first().is_some_and(|it| is_silent(&it.node)))
        {
            if range_for(&read.lookup, topology).replicas.iter().all(is_silent)
                && transactions.insert(Rc::as_ptr(&read.inflow))
            {
                stranded.0 += read.waiters.len();
                stranded.1 += read.waiters.len() * usize::from(read.lane == Lane::Writers);
            }
        }
        self.congestion.stranded = stranded;
    }

    fn are_full_ranges_in_the_way(&self) -> bool {
        let of_full = self.congestion.shared_until.keys().filter_map(|node| self.under_way.get(node));
        ANSWERS_PER_FULL * of_full.sum::<usize>() >= self.under_way.values().sum()
    }

    /// The writers' lane has readers too, so whatever concerns it concerns both classes.
    pub fn advise(&mut self, admission: &mut Admission) {
        let is_in_the_way = self.congestion.is_full && self.are_full_ranges_in_the_way();
        let Congestion { is_full, is_full_for_writers, stranded, .. } = &mut self.congestion;
        for (class, is_full, stranded) in
            [(Class::Reader, is_full, stranded.0), (Class::Writer, is_full_for_writers, stranded.1)]
        {
            let limiter = admission.limiter(class);
            limiter.excused = stranded;
            if std::mem::take(is_full) && is_in_the_way {
                limiter.note_congestion();
            }
        }
    }
}
