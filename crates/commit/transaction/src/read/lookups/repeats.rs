//! When a lookup is sent a second time, and to whom.
//!
//! It is repeated if its replica has refused it, has fallen silent, or answers others and leaves it far behind. It is not
//! repeated while all its replicas are [congested](super::congestion), nor while [long answers](crate::read::inflow) fill a
//! link that they share.
//!
//! Invariant: every repeat that may add to storage's work is paid for from the thread's [budget](flow::RepeatBudget).

use super::{Ask, AskState, Pending, READERS_WAIT, Reads, STORAGE_IS_SLOW, is_bulk, piece_for, range_for};
use crate::read::homes::Lane;
use crate::read::inflow::Standing;
use crate::{Config, Error};
use flow::{Backoff, Need};
use protocol::message::read::{Lookup, Read};
use protocol::{Context, KeyRange, NodeId, Time, Topology, limits, timing};
use smallvec::SmallVec;
use std::time::Duration;

/// Some replica has let the snapshot expire, and the others are silent. Unless it is held, they will have too.
const NO_REPLICA_REMEMBERS: Error = Error::Unavailable("a replica that still has the snapshot");

/// A replica that answers other lookups has this many times as long as a silent one.
const ANSWERING_FACTOR: u32 = 10;

impl Ask {
    /// How long the same replica is left alone before it is asked again. The pause grows with the age of the lookup.
    fn pause(&self, began: Time, config: &Config) -> Duration {
        let backoff = match self.state {
            AskState::Waiting => Backoff { first: config.ask_again_after, longest: Duration::MAX },
            AskState::Declined | AskState::Busy | AskState::TooOld => {
                Backoff { first: config.hedge_after, longest: config.ask_again_after }
            }
        };
        backoff.after_waiting(self.sent - began)
    }
}

impl Reads {
    /// Returns when the next one is due.
    pub(super) fn review_due(&mut self, topology: &Topology, config: &Config, context: &mut Context) -> Time {
        while let Some(&(time, id)) = self.reviews.front() {
            if self.pending.contains_key(&id) {
                if time > context.now {
                    return time;
                }
                self.review(id, topology, config, context);
                self.reviews.push_back((context.now + config.hedge_after, id));
            }
            self.reviews.pop_front();
        }
        Time::NEVER
    }

    fn review(&mut self, id: u64, topology: &Topology, config: &Config, context: &mut Context) {
        let (now, read) = (context.now, &self.pending[&id]);
        if read.time_left(now).is_zero() || read.is_abandoned() {
            self.finish(id, Err(STORAGE_IS_SLOW));
        } else if read.blocks_others && self.is_hopeless(read, topology, config, now) {
            self.finish(id, Err(NO_REPLICA_REMEMBERS));
        } else if read.asks.last().is_none_or(|ask| {
            self.has_come_to_nothing(read, ask, config, now)
                || now - ask.sent >= self.patience(read, ask, ANSWERING_FACTOR, config)
        }) {
            self.send(id, topology, config, context);
        }
    }

    /// How long a silence is nothing unusual. On a crowded machine everyone is slow, so no fixed time would do.
    pub(super) fn timeout(&self, config: &Config) -> Duration {
        self.selector.usual().timeout().min(config.read_timeout / 3).max(config.hedge_after)
    }

    /// Some lookups are slower by design, or have time to spare.
    fn least_patience(&self, read: &Pending, ask: &Ask, config: &Config) -> Duration {
        let is_apart = || self.homes.is_readers(ask.node) || self.homes.is_cold(ask.node);
        if is_bulk(&read.lookup) {
            config.ask_again_after
        } else if read.is_foreseen || read.lane == Lane::Readers && is_apart() {
            READERS_WAIT
        } else {
            Duration::ZERO
        }
    }

    /// So many `times` the silence that `ask` is allowed, as far as that leaves time to try all replicas.
    fn patience(&self, read: &Pending, ask: &Ask, times: u32, config: &Config) -> Duration {
        (times * self.timeout(config).max(self.least_patience(read, ask, config)))
            .min(config.read_timeout / 3)
    }

    /// Whether the replica has refused it, or has said nothing at all for longer than a working one would.
    fn has_come_to_nothing(&self, read: &Pending, ask: &Ask, config: &Config, now: Time) -> bool {
        let heard = self.selector.answered_at(ask.node).unwrap_or_default().max(ask.sent);
        ask.state != AskState::Waiting
            || now - heard >= self.patience(read, ask, 1, config)
            || read.asks.len() == 1
                && self.slow_machines.is_stalled(ask.node, now)
                && now - ask.sent >= self.least_patience(read, ask, config)
    }

    /// Keeps those of the `replicas` that are worth asking, for a lookup that has been sent before.
    pub(super) fn keep_those_to_ask_next(
        &mut self,
        id: u64,
        replicas: &mut SmallVec<[NodeId; 8]>,
        topology: &Topology,
        config: &Config,
        context: &mut Context,
    ) {
        let (now, read) = (context.now, &self.pending[&id]);
        let began = read.began.unwrap_or(now);
        // One that has begun to answer would only queue a second copy.
        let is_due = |ask: &Ask| ask.bytes == 0 && now - ask.sent >= ask.pause(began, config);
        replicas.retain(|node| read.asks.iter().find(|ask| ask.node == *node).is_none_or(is_due));
        let mut waiting = read.asks.iter().filter(|ask| ask.state == AskState::Waiting);
        if waiting.clone().any(|ask| self.congestion.has(ask.node, now)) {
            replicas.retain(|node| self.has_time(*node, topology.distance, now));
        }
        if waiting.next().is_some() {
            self.try_out(id, replicas, topology, context);
        }
        // Every replica is asked before any is asked again.
        let asks = &self.pending[&id].asks;
        let last_asked = |node: NodeId| asks.iter().find(|ask| ask.node == node).map(|ask| ask.sent);
        let longest_ago = replicas.iter().map(|node| last_asked(*node)).min();
        replicas.retain(|node| Some(last_asked(*node)) == longest_ago);
    }

    /// `None` if to ask `node` repeats nothing, because those who have been asked have only pointed the way.
    pub(super) fn need_of_repeat(
        &self,
        read: &Pending,
        node: NodeId,
        config: &Config,
        now: Time,
    ) -> Option<Need> {
        let points_on =
            |ask: &Ask| ask.node != node && matches!(ask.state, AskState::Declined | AskState::TooOld);
        if read.is_invited || read.asks.iter().all(points_on) {
            return None;
        }
        let is_left =
            |ask: &Ask| ask.state != AskState::Busy && self.has_come_to_nothing(read, ask, config, now);
        let is_leaving = read.asks.iter().all(is_left) && self.silence(node, now) < self.timeout(config);
        Some(if is_leaving { Need::Leaving } else { Need::Hoping })
    }

    /// For how long `node` has owed an answer, and given none.
    pub(super) fn silence(&self, node: NodeId, now: Time) -> Duration {
        self.selector.silence(node, now).min(now - self.selector.answered_at(node).unwrap_or_default())
    }

    /// `winner`, which was asked by way of a repeat, has answered the lookup.
    pub(super) fn settle_repeat(&mut self, id: u64, winner: NodeId, now: Time) {
        let Pending { asks, lookup, .. } = &*self.pending[&id];
        let Some(won) = asks.iter().find(|ask| ask.node == winner) else { return };
        let mut was_needless = false;
        for lost in asks.iter().filter(|ask| ask.node != winner && ask.state == AskState::Waiting) {
            let is_at_work = self.selector.answered_at(lost.node) > Some(lost.sent);
            was_needless |= is_at_work || self.congestion.has(lost.node, now);
            // Its quick answers hide its slow ones from the selector, and the budget could not make up for all of those.
            if is_at_work
                && !is_bulk(lookup)
                && won.sent - lost.sent >= timing::STALL.max(4 * (now - won.sent))
            {
                self.selector.failed(lost.node);
            }
        }
        if !was_needless {
            self.budget.refund();
        }
    }

    /// Whether the snapshot has expired at all replicas but those that have long been of no use. A writer that waited
    /// for them would hold its locks meanwhile, until the snapshots of those in line behind it had expired too.
    /// It is only a guess, since a silent replica may have just come back, so a mere query does not go by it.
    fn is_hopeless(&self, read: &Pending, topology: &Topology, config: &Config, now: Time) -> bool {
        let is_too_old = |ask: &Ask| ask.state == AskState::TooOld;
        let is_gone = |node: &NodeId| self.selector.silence(*node, now) >= config.read_timeout;
        let has_failed = |node: &NodeId| {
            read.asks.iter().any(|ask| ask.node == *node && (is_too_old(ask) || is_gone(node)))
        };
        read.asks.iter().any(is_too_old) && {
            let replicas = self.replicas_for(read, range_for(&read.lookup, topology), topology);
            replicas.iter().all(has_failed)
                && self.strangers_for(read, &replicas, topology, config, now).is_empty()
        }
    }

    /// Keeps those of the `replicas` that may be asked for what another still owes, and gives the rest a trial.
    fn try_out(
        &mut self,
        id: u64,
        replicas: &mut SmallVec<[NodeId; 8]>,
        topology: &Topology,
        context: &mut Context,
    ) {
        let Pending { snapshot, lookup, inflow, .. } = &*self.pending[&id];
        replicas.retain(|&mut node| {
            let standing = inflow.borrow().standing(node, context.now);
            if standing == Standing::Untried {
                self.last_id += 1;
                inflow.borrow_mut().begin_trial(node, self.last_id, context.now);
                self.trials.drain(..self.trials.len().saturating_sub(limits::SHORT_QUEUE - 1));
                self.trials.push_back((self.last_id, id, inflow.clone()));
                let lookup = Lookup::Size(KeyRange::only(piece_for(lookup, topology).0.start.clone()));
                context.send(
                    node,
                    Read {
                        id: self.last_id,
                        era: topology.era(),
                        timeline: self.timeline,
                        snapshot: *snapshot,
                        lookup,
                    },
                );
            }
            standing == Standing::Fit
        });
    }

    pub(super) fn end_trial(&mut self, id: u64, now: Time) {
        if let Ok(place) = self.trials.binary_search_by_key(&id, |(trial, ..)| *trial)
            && let Some((_, read, inflow)) = self.trials.remove(place)
            && inflow.borrow_mut().end_trial(id, now)
            && !self.to_send.contains(&read)
        {
            self.to_send.push(read);
        }
    }
}
