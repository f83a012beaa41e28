//! Which keys a checker follows in the stream: those of its partitions, and those that it is told to expect.
//!
//! A checker that is given keys which it has been following can answer at once, and running transactions do not
//! notice. Any other has to read their recent history first, and starts afresh for all of its keys.
//! Placement names keys that are about to move. The sequencer names those to which a standby is heir, in case of a fault.

use crate::Checker;
use protocol::message::load::Partitioning;
use protocol::message::stream::Stride;
use protocol::{Changes, Context, Epoch, KeyRange, NodeId, PartitionOwner, Time, Topology, limits, timing};
use std::sync::Arc;
use std::time::Duration;

/// Keys that are not of its partitions are followed for this long after they were last asked for.
const LAPSE: Duration = timing::LINGER;

/// Nobody waits for a standby's stream, so it comes in fewer batches. A new topology does not wait for the stride.
const STANDBY_STRIDE: Stride = Stride(32);

/// The keys to which a standby is heir.
#[derive(Default)]
pub struct Watch {
    ranges: Vec<KeyRange>,
    until: Time,
    /// Until then it follows none, because bulk work is going by.
    rests_until: Time,
    /// How often it has gained keys whose recent history it had, and keys whose history it had to read.
    pub warm_takeovers: u64,
    pub cold_takeovers: u64,
}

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
            // It may also have granted commits, which our stream has yet to bring.
            self.gained = Vec::from_iter(ranges.iter().map(|it| (it.clone(), self.generation.first_epoch())));
        }
        self.sequences.follow_topology(&old, &topology, &ranges);
        if ranges == self.ranges {
            return;
        }
        self.lock_table.note_unchanged(&self.history);
        self.send_locks(&topology, context);
        self.gained.retain(|(_, epoch)| self.history.position() < *epoch);
        let still_unread = self.gained.len();
        let gained = ranges.iter().filter(|range| !self.ranges.iter().any(|had| had.covers(range)));
        self.gained.extend(gained.map(|range| (range.clone(), self.generation.first_epoch())));
        let has_ceded = !self.ranges.iter().all(|had| ranges.iter().any(|range| range.covers(had)));
        let (was_standby, has_gained) = (self.ranges.is_empty(), self.gained.len() > still_unread);
        self.ranges = ranges;
        self.watch.ranges.clear();
        self.lock_table.keep_only(&self.ranges, context);
        if has_ceded {
            self.doubt_locks_of_committers(context);
        }
        self.expect_locks(&old, &topology, context);
        let wanted_after = self.generation.first_epoch().before(self.config.takeover_history);
        // A standby has no history to lose. So if it has only just begun to follow, or is far behind, it starts afresh.
        let is_warm = |range: &KeyRange| {
            self.followed.iter().any(|followed| followed.covers(range))
                && (!was_standby || self.has_history_of(range) && self.history.position() >= wanted_after)
        };
        if self.ranges.iter().all(is_warm) {
            self.watch.warm_takeovers += u64::from(has_gained);
            // Narrowing the subscription takes a round trip, and just now commits are waiting for the stream.
            self.prospect =
                Some(Prospect { ranges: self.followed.clone(), until: context.now + LAPSE, asker: None });
            self.set_stride();
        } else {
            self.send_histories(context);
            let known = self.history.sum_up(&self.ranges, &self.keys);
            self.history.inherited.add(known);
            (self.followed, self.prospect) = (KeyRange::coalesce(self.ranges.clone()), None);
            self.watch.cold_takeovers += 1;
            self.restart_history(wanted_after);
        }
    }

    fn has_history_of(&self, range: &KeyRange) -> bool {
        self.history.has_followed(range, self.history.position().before(self.config.takeover_history))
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
            // It follows them from its position on, so it must have one.
            Partitioning::StandBy { ranges }
                if self.ranges.is_empty()
                    && self.history.position() > Epoch(0)
                    && context.now >= self.watch.rests_until =>
            {
                (self.watch.ranges, self.watch.until) = (ranges, context.now + timing::LEASE);
                self.review_followed();
            }
            Partitioning::Load { .. } | Partitioning::Prepared { .. } | Partitioning::StandBy { .. } => {}
        }
    }

    /// A standby passes over a batch with a huge epoch, and follows no keys for a while. To record it would take as
    /// long as it takes their checker, which has asked for grace, and the standby would seem to have failed.
    pub(crate) fn gives_up_watch(&mut self, epochs: &[(Epoch, Changes)], through: Epoch, now: Time) -> bool {
        let is_huge = |(_, changes): &(Epoch, Changes)| changes.as_bytes().len() > limits::BYTES_PER_TURN;
        if self.watch.ranges.is_empty() || self.prospect.is_some() || !epochs.iter().any(is_huge) {
            return false;
        }
        (self.watch.ranges, self.followed) = Default::default();
        self.watch.rests_until = now + timing::IDLE_TIMEOUT;
        self.restart_history(through);
        true
    }

    /// Says when it is prepared, and lets go of keys that have not come. The stream gives it turns enough for both.
    pub(crate) fn attend_to_prospect(&mut self, context: &mut Context) {
        if context.now >= self.watch.until && !std::mem::take(&mut self.watch.ranges).is_empty() {
            self.review_followed();
        }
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
        // With no history to lose, it can go back for keys that are about to come, and need not wait for history to gather.
        let is_asked = self.prospect.as_ref().is_some_and(|prospect| prospect.asker.is_some());
        let is_lacking = |range: &KeyRange| !range.is_empty() && !self.has_history_of(range);
        let goes_back = self.ranges.is_empty() && is_asked && expected.clone().any(is_lacking);
        let wanted = self.ranges.iter().chain(expected).chain(&self.watch.ranges);
        let wanted = KeyRange::coalesce(wanted.filter_map(|it| it.intersection(&KeyRange::all())).collect());
        self.set_stride();
        // After a gap in the stream, everything is about to start afresh anyway.
        if std::mem::replace(&mut self.followed, wanted) == self.followed || self.subscription.is_none() {
            return;
        }
        if goes_back || self.followed.is_empty() {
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
        self.set_stride();
    }

    fn set_stride(&mut self) {
        let is_only_watching = self.ranges.is_empty() && self.prospect.is_none() && !self.followed.is_empty();
        let stride = if is_only_watching { STANDBY_STRIDE } else { Stride::EVERY_CUT };
        self.subscription.into_iter().for_each(|id| self.subscriber.set_stride(id, stride));
    }
}
