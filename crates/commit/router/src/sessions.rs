//! Subscribers, each a cursor with credit and nothing more.
//!
//! Invariant: nothing is queued for a subscriber. One that has no credit is simply not sent to, and
//! when it has some again it is served from wherever its next epoch is by then.

use crate::Config;
use crate::run::Run;
use flow::credit;
use protocol::message::stream::{Batch, FromRouter, Place, Stride, Subscribe};
use protocol::{Ancestry, Context, CutId, Epoch, KeyRange, NodeId, Relation, Time, Topology, limits};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// Beyond this many, new sessions are ignored, and their subscribers try the peer router.
const MOST_SESSIONS: usize = limits::LONG_QUEUE;

pub struct Cursor {
    ranges: Vec<KeyRange>,
    /// From the first key of `ranges` to the last.
    pub span: KeyRange,
    pub place: Place,
    /// When it was last sent a batch.
    served_at: Time,
    /// It has said that a batch of this session reached it.
    has_consumed: bool,
    credit: credit::Sender,
    may_replay: bool,
    stride: Stride,
    wants_outlines: bool,
    is_storage: bool,
    topology_version: u64,
    expires: Time,
    /// The cut that the subscriber has shown, until we find it in our history.
    unchecked: Option<CutId>,
}

impl Cursor {
    pub fn has_credit(&self) -> bool {
        self.credit.has_credit()
    }

    fn is_off(&self, ring: &Run) -> bool {
        self.may_replay && self.place.epoch < ring.after && ring.range.covers(&self.span)
    }

    /// Whether it has been taking batches within the last `period`. That we send them does not show it: a subscriber
    /// that can send but not hear opens one session after another, and is sent the same first batches for ever.
    pub fn is_reading(&self, period: Duration, now: Time) -> bool {
        self.has_consumed && now < self.served_at + period
    }
}

#[derive(Default)]
pub struct Sessions {
    cursors: BTreeMap<(NodeId, u64), Cursor>,
    pub batches: u64,
    pub sent_bytes: u64,
    pub trimmed: u64,
}

impl Sessions {
    pub fn len(&self) -> usize {
        self.cursors.len()
    }

    pub fn subscribe(
        &mut self,
        node: NodeId,
        subscribe: Subscribe,
        is_storage: bool,
        config: &Config,
        now: Time,
    ) {
        let Subscribe {
            session,
            ranges,
            after,
            mut credit,
            may_replay,
            topology_version,
            stride,
            wants_outlines,
            seen,
        } = subscribe;
        let (Some(first), Some(last)) = (ranges.first(), ranges.last()) else { return };
        let is_full = self.len() >= MOST_SESSIONS && !self.cursors.contains_key(&(node, session));
        if is_full || !ranges.iter().flat_map(|range| [&range.start, &range.end]).is_sorted() {
            return;
        }
        // What is sent and not consumed may be waiting in our sockets, so it has a share of memory.
        credit.window_bytes =
            credit.window_bytes.min(config.unconsumed_bytes() / (self.len() as u64 + 1) + 1);
        let span = KeyRange { start: first.start.clone(), end: last.end.clone() };
        let cursor = self.cursors.entry((node, session)).or_insert(Cursor {
            ranges,
            span,
            place: after,
            served_at: Time::ZERO,
            has_consumed: false,
            credit: credit::Sender::new(credit),
            is_storage,
            may_replay,
            stride,
            wants_outlines,
            topology_version,
            expires: now,
            unchecked: None,
        });
        cursor.unchecked = Some(seen);
        cursor.place = cursor.place.max(after);
        cursor.credit.update(credit);
        cursor.has_consumed |= credit.consumed_bytes > 0;
        cursor.may_replay = may_replay;
        cursor.stride = stride;
        cursor.topology_version = topology_version;
        cursor.expires = now + config.session_lease;
    }

    /// The cuts that subscribers have shown, and that have yet to be found in our history.
    pub fn unchecked(&self) -> impl Iterator<Item = (NodeId, CutId)> {
        self.cursors.iter().filter_map(|((node, _), cursor)| Some((*node, cursor.unchecked?)))
    }

    /// The sequencer's leader knows the `cut` that `node` has shown. That also stands for those which it showed earlier.
    pub fn note_known(&mut self, node: NodeId, cut: CutId) {
        for (_, cursor) in self.cursors.range_mut((node, 0)..=(node, u64::MAX)) {
            cursor.unchecked.take_if(|seen| *seen <= cut);
        }
    }

    pub fn unsubscribe(&mut self, node: NodeId, session: u64) {
        self.cursors.remove(&(node, session));
    }

    pub fn drop_node(&mut self, node: NodeId) {
        self.cursors.retain(|(owner, _), _| *owner != node);
    }

    pub fn is_any_within(&self, epochs: std::ops::Range<Epoch>) -> bool {
        self.cursors.values().any(|cursor| epochs.contains(&cursor.place.epoch))
    }

    /// Those that have fallen off the ring.
    pub fn laggards<'a>(&'a self, ring: &'a Run) -> impl Iterator<Item = &'a Cursor> + Clone {
        self.cursors.values().filter(|cursor| cursor.is_off(ring))
    }

    /// The storage nodes among them. One that only comes back for a long row does not count.
    pub fn lagging_stores<'a>(&'a self, ring: &'a Run) -> impl Iterator<Item = NodeId> {
        let stores =
            self.cursors.iter().filter(|(_, it)| it.is_storage && it.wants_outlines && it.is_off(ring));
        stores.map(|((node, _), _)| *node)
    }

    /// Ends the laggards that need history from before `oldest`.
    pub fn end_before(&mut self, oldest: Epoch, ring: &Run, context: &mut Context) {
        let is_lost = |cursor: &Cursor| cursor.may_replay && cursor.place.epoch < oldest.min(ring.after);
        for ((node, session), cursor) in self.cursors.extract_if(.., |_, cursor| is_lost(cursor)) {
            self.trimmed += 1;
            context.send(node, FromRouter::Trimmed { session, after: cursor.place.epoch });
        }
    }

    /// Sends every subscriber as much as `runs` have for it and its credit allows. The schema was last changed by `schema_changed`.
    pub fn serve<'a>(
        &mut self,
        runs: impl Iterator<Item = &'a Run> + Clone,
        (ancestry, schema_changed): (&Ancestry, Epoch),
        topology: &Arc<Topology>,
        context: &mut Context,
    ) {
        self.cursors.retain(|_, cursor| context.now < cursor.expires);
        let mut informed = None;
        let newest = runs.clone().map(Run::through).max().unwrap_or_default();
        // Sending takes a while, and every commit waits for its gateway and its checkers.
        let (storage, others): (Vec<_>, Vec<_>) =
            self.cursors.iter_mut().partition(|(_, cursor)| cursor.is_storage);
        for (&(node, session), cursor) in others.into_iter().chain(storage) {
            // Our first batch would take the place of its proof, and only the sequencer's leader can judge that.
            let awaits_leader = cursor.unchecked.is_some_and(|seen| ancestry.is_too_old(seen));
            match cursor.unchecked.map(|seen| ancestry.relation_of(seen)) {
                Some(Relation::Diverged) => continue,
                Some(Relation::Ahead) | None => {}
                Some(Relation::Within) if awaits_leader => {}
                Some(Relation::Within | Relation::Overridden) => cursor.unchecked = None,
            }
            if cursor.topology_version < topology.version && cursor.has_credit() {
                let known = std::mem::replace(&mut cursor.topology_version, topology.version);
                if informed.replace(node) != Some(node) {
                    context.send(node, FromRouter::Topology(topology.update_from(known)));
                }
            }
            if awaits_leader && cursor.unchecked.is_some() {
                continue;
            }
            // A new topology may have ended the subscriber's attempts, so it is not kept waiting for that epoch.
            // Nor for a change of schema, which a gateway has to pass before it gives out another snapshot.
            let awaited = if cursor.is_storage { topology.since } else { topology.since.max(schema_changed) };
            if !cursor.stride.is_due(cursor.place.epoch, newest) && cursor.place.epoch >= awaited {
                continue;
            }
            while cursor.has_credit()
                && let Some(run) = runs.clone().find(|run| run.has_next(cursor.place.epoch, &cursor.span))
            {
                let mut batch = Batch {
                    session,
                    after: cursor.place.epoch,
                    through: cursor.place.epoch,
                    skipped_bytes: cursor.place.bytes,
                    epochs: Vec::new(),
                    topology_version: topology.version,
                    throttled: Default::default(),
                    exhausted: false,
                    cut: ancestry.newest(),
                };
                run.fill(&mut batch, &cursor.ranges, cursor.wants_outlines, cursor.credit.available_bytes());
                assert!(cursor.place < batch.end(), "a batch would leave {node} at {:?}", cursor.place);
                (cursor.place, cursor.served_at) = (batch.end(), context.now);
                cursor.credit.note_sent(batch.cost_bytes());
                batch.exhausted = !cursor.has_credit();
                self.batches += 1;
                self.sent_bytes += batch.cost_bytes();
                context.send(node, FromRouter::Batch(batch));
            }
        }
    }
}
