//! Which keys a checker follows in the stream: those of its partitions, and those that it is told to expect.
//!
//! A checker that is given keys which it has been following can answer at once, and running transactions do not
//! notice. Any other has to read their recent history first, and starts afresh for all of its keys.

use crate::Checker;
use protocol::message::load::Partitioning;
use protocol::{Context, Epoch, KeyRange, NodeId, PartitionOwner, Time, Topology, timing};
use std::sync::Arc;
use std::time::Duration;

/// Keys that are not of its partitions are followed for this long after they were last asked for.
const LAPSE: Duration = timing::LINGER;

/// Keys that may be about to come.
pub struct Prospect {
    ranges: Vec<KeyRange>,
    until: Time,
    /// Who is to be told once the stream has reached this epoch, with enough history behind it.
    asker: Option<(NodeId, Epoch)>,
}

impl Checker {
    pub(crate) fn take_partitions(&mut self, topology: Arc<Topology>, context: &mut Context) {
        let mine = Some(PartitionOwner { node: context.me, incarnation: self.incarnation });
        let partitions = topology.checkers.pieces().iter().filter(|(_, owner)| *owner == mine);
        let ranges: Vec<KeyRange> = partitions.map(|(range, _)| range.clone()).collect();
        if topology.generation < self.generation {
            // One of the two is of a lost history. To stop would destroy the cuts by which we may be the one to prove that.
            self.ignored_topologies += 1;
            return tracing::warn!(%topology.generation, %self.generation, "ignoring a topology of another history");
        }
        self.generation = topology.generation;
        let old = std::mem::replace(&mut self.assigned_by, topology.clone());
        if topology.generation != old.generation && topology.succession.from != old.generation {
            // In a generation that we have missed, another checker may have granted our locks to others.
            self.lock_table.keep_only(&[], context);
            self.incoming.give_up();
        }
        self.sequences.follow_topology(&old, &topology, &ranges);
        if ranges == self.ranges {
            return;
        }
        self.lock_table.note_unchanged(&self.history);
        self.send_locks(&topology, context);
        self.gained.retain(|(_, epoch)| self.history.position() < *epoch);
        let gained = ranges.iter().filter(|range| !self.ranges.iter().any(|had| had.covers(range)));
        self.gained.extend(gained.map(|range| (range.clone(), self.generation.first_epoch())));
        let has_ceded = !self.ranges.iter().all(|had| ranges.iter().any(|range| range.covers(had)));
        self.ranges = ranges;
        self.lock_table.keep_only(&self.ranges, context);
        if has_ceded {
            self.doubt_locks_of_committers(context);
        }
        self.expect_locks(&old, &topology, context);
        if self.ranges.iter().all(|range| self.followed.iter().any(|followed| followed.covers(range))) {
            // Narrowing the subscription takes a round trip, and just now commits are waiting for the stream.
            self.prospect =
                Some(Prospect { ranges: self.followed.clone(), until: context.now + LAPSE, asker: None });
        } else {
            let known = self.history.sum_up(&self.ranges, &self.keys);
            self.history.inherited.add(known);
            (self.followed, self.prospect) = (KeyRange::coalesce(self.ranges.clone()), None);
            self.restart_history(self.generation.first_epoch().before(self.config.takeover_history));
        }
    }

    pub(crate) fn hear_placement(&mut self, from: NodeId, message: Partitioning, context: &mut Context) {
        match message {
            Partitioning::GetLoad => {
                let (requests_per_second, keys) = self.meter.take(context.now);
                context.send(from, Partitioning::Load { requests_per_second, keys });
            }
            Partitioning::Prepare { ranges, through } => {
                self.prospect =
                    Some(Prospect { ranges, until: context.now + LAPSE, asker: Some((from, through)) });
                self.review_followed();
            }
            Partitioning::Load { .. } | Partitioning::Prepared { .. } => {}
        }
    }

    /// Says when it is prepared, and lets go of keys that have not come. The stream gives it turns enough for both.
    pub(crate) fn attend_to_prospect(&mut self, context: &mut Context) {
        let Some(Prospect { ranges, until, asker }) = &mut self.prospect else { return };
        let position = self.history.position();
        let has_history =
            |range| self.history.has_followed(range, position.before(self.config.takeover_history));
        if let Some((asker, _)) =
            asker.take_if(|(_, through)| position >= *through && ranges.iter().all(has_history))
        {
            context.send(asker, Partitioning::Prepared { ranges: ranges.clone() });
        }
        if context.now >= *until {
            self.prospect = None;
            self.review_followed();
        }
    }

    fn review_followed(&mut self) {
        let expected = self.prospect.iter().flat_map(|prospect| &prospect.ranges);
        let wanted = self.ranges.iter().chain(expected).filter_map(|it| it.intersection(&KeyRange::all()));
        let wanted = KeyRange::coalesce(wanted.collect());
        // After a gap in the stream, everything is about to start afresh anyway.
        if std::mem::replace(&mut self.followed, wanted) == self.followed || self.subscription.is_none() {
            return;
        }
        if self.ranges.is_empty() {
            // With no history to lose, it can go back, and need not wait for history to gather.
            self.restart_history(self.history.position().before(self.config.takeover_history));
        } else {
            self.history.follow(&self.followed);
            self.subscribe();
        }
    }

    pub(crate) fn restart_history(&mut self, after: Epoch) {
        self.history.restart_after(after);
        self.history.follow(&self.followed);
        self.subscribe();
    }

    /// Goes on from the history's position.
    fn subscribe(&mut self) {
        self.subscription.take().into_iter().for_each(|old| self.subscriber.unsubscribe(old));
        let after = (!self.followed.is_empty()).then_some(self.history.position());
        self.subscription = Some(self.subscriber.subscribe_to_outlines(self.followed.clone(), after));
    }
}
