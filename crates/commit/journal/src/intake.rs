//! Takes appends from gateways, and proposes them in batches.
//!
//! Invariant: an append is proposed only in the term that it names, and only the first time that it
//! comes. A term has one leader, in one process, so memory is enough to keep a repeated append out of
//! the log.

use crate::delay::Delay;
use crate::kept_cuts::KeptCuts;
use crate::pacer::Pacer;
use crate::{Config, batch};
use bytes::Bytes;
use consensus::Group;
use protocol::message::append::{Append, AppendReply, Entry};
use protocol::{Basis, ClusterVersion, Context, Epoch, HashMap, NodeId, Time, limits, timing};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

/// What an append counts for in the backlog besides its changes, so that questions are bounded too.
const APPEND_OVERHEAD_BYTES: u64 = 64;

pub struct Intake {
    config: Config,
    /// It decides which replies every gateway can read.
    pub cluster_version: ClusterVersion,
    /// The number and deadline of each gateway's appends, by number, until the deadline has passed.
    /// The highest would not do: small appends overtake a huge one by a detour, and it would be lost.
    seen: HashMap<NodeId, Vec<(u64, Epoch)>>,
    /// This epoch has been cut, so an append whose deadline is no later is void, repeated or not.
    passed: Epoch,
    /// Taken, and not yet proposed. With the group's backlog, bounded by [`Config::backlog_bytes`].
    waiting: VecDeque<Waiting>,
    waiting_bytes: u64,
    pub pacer: Pacer,
    pub cuts: KeptCuts,
    /// The indexes of the newest large entry, and those of its pieces that are yet to be proposed.
    large: Range<u64>,
    pieces: VecDeque<Entry>,
    /// The newest of any append that this leader has taken. Each batch with entries names it.
    basis: Option<Basis>,
    /// Proposed, and not yet committed: the index, the gateway, the append's number and when it came.
    proposed: VecDeque<(u64, NodeId, u64, Time)>,
    delay: Delay,
    /// Questions that need not wait for any batch. Beyond [`limits::BACKLOG`], they wait among the appends.
    questions: Vec<(NodeId, u64)>,
    /// How often in a row questions have been answered while the delay was stale.
    stale_answers: u32,
    counters: Counters,
}

struct Waiting {
    gateway: NodeId,
    number: u64,
    entry: Option<Entry>,
    wants_position: bool,
    came_at: Time,
    /// When its patience ends.
    due: Time,
}

impl Waiting {
    fn is_large(&self, config: &Config) -> bool {
        cost_bytes(self.entry.as_ref()) > APPEND_OVERHEAD_BYTES + config.piece_bytes
    }
}

#[derive(Default)]
struct Counters {
    appends: u64,
    batches: u64,
    large_entries: u64,
    refused: u64,
    repeated: u64,
}

fn cost_bytes(entry: Option<&Entry>) -> u64 {
    APPEND_OVERHEAD_BYTES + entry.map_or(0, |entry| entry.changes.as_bytes().len() as u64)
}

impl Intake {
    pub fn new(config: &Config) -> Intake {
        Intake {
            config: config.clone(),
            cluster_version: ClusterVersion::OLDEST,
            seen: HashMap::default(),
            passed: Epoch::default(),
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            pacer: Pacer::default(),
            cuts: KeptCuts::default(),
            large: 0..0,
            pieces: VecDeque::new(),
            basis: None,
            proposed: VecDeque::new(),
            delay: Delay::default(),
            questions: Vec::new(),
            stale_answers: 0,
            counters: Counters::default(),
        }
    }

    /// `open_term` is the term in which this replica takes appends, if it does.
    pub fn receive(
        &mut self,
        from: NodeId,
        append: Append,
        basis: Option<Basis>,
        open_term: Option<u64>,
        group: &Group,
        context: &mut Context,
    ) {
        if append.entry.is_some() {
            let has_company =
                group.committed() < group.last().index || self.waiting.iter().any(|it| it.entry.is_some());
            self.pacer.note_append(&append, has_company, context.now);
        }
        let Append { number, term, entry, wants_position, patience, .. } = append;
        let is_void = entry.as_ref().is_some_and(|entry| entry.deadline <= self.passed);
        if term != group.term() || is_void {
            return self.refuse(from, number, group, context);
        }
        if let Some(entry) = &entry {
            let seen = self.seen.entry(from).or_default();
            match seen.binary_search_by_key(&number, |(other, _)| *other) {
                Ok(_) => return self.counters.repeated += 1,
                Err(place) => seen.insert(place, (number, entry.deadline)),
            }
        }
        if open_term != Some(term) || self.waiting_bytes + group.backlog_bytes() > self.config.backlog_bytes {
            return self.refuse(from, number, group, context);
        }
        if entry.is_none() && self.may_answer_at_once(from) {
            return self.questions.push((from, number));
        }
        self.counters.appends += u64::from(entry.is_some());
        self.basis = self.basis.max(basis);
        self.waiting_bytes += cost_bytes(entry.as_ref());
        let (came_at, due) = (context.now, context.now + patience.min(timing::STALL));
        self.waiting.push_back(Waiting { gateway: from, number, entry, wants_position, came_at, due });
    }

    /// A gateway that asks may have a commit waiting for the answer. Before version 10, the wait for the batches under way
    /// is all that tells it how busy we are.
    fn may_answer_at_once(&self, gateway: NodeId) -> bool {
        self.cluster_version >= ClusterVersion::V10
            && self.questions.len() < limits::BACKLOG
            && self.waiting.iter().all(|it| it.gateway != gateway)
            && self.proposed.iter().all(|(_, other, ..)| *other != gateway)
    }

    fn answer_questions(&mut self, group: &mut Group, context: &mut Context) {
        if self.questions.is_empty() || group.is_handing_over() {
            return;
        }
        let (term, delay) = (group.term(), self.delay.get(context.now));
        for (gateway, number) in self.questions.drain(..) {
            context.send(gateway, AppendReply::DurableAfter { number, term, held: Duration::ZERO, delay });
        }
        // The first question may be a gateway's only one, and its entry would then wait behind the empty batch.
        let is_idle = self.waiting.is_empty() && !group.has_reservation();
        self.stale_answers =
            if is_idle && self.delay.is_stale(context.now) { self.stale_answers + 1 } else { 0 };
        if self.stale_answers > 2 {
            self.propose_batch(batch::begin(None, None, 1).into(), group);
            self.delay.note_batch(group.last().index, context.now);
        }
    }

    fn refuse(&mut self, gateway: NodeId, number: u64, group: &Group, context: &mut Context) {
        self.counters.refused += 1;
        context.send(gateway, AppendReply::Refused { number, leader: group.leader(), term: group.term() });
    }

    /// For when this replica starts or stops leading. What was proposed may still be committed.
    pub fn reset(&mut self, group: &Group, context: &mut Context) {
        self.proposed.clear();
        self.pieces.clear();
        for (gateway, number) in std::mem::take(&mut self.questions) {
            self.refuse(gateway, number, group, context);
        }
        (self.cuts, self.delay) = Default::default();
        (self.large, self.basis) = (0..0, None);
        self.waiting_bytes = 0;
        for Waiting { gateway, number, .. } in std::mem::take(&mut self.waiting) {
            self.refuse(gateway, number, group, context);
        }
    }

    pub fn forget_through(&mut self, epoch: Epoch) {
        self.passed = self.passed.max(epoch);
        self.seen.retain(|_, seen| {
            seen.retain(|(_, deadline)| *deadline > epoch);
            !seen.is_empty()
        });
    }

    /// How much of the log may be sent to routers: all of it, unless a large entry is not yet wholly committed.
    /// Such an entry would fill a router's memory for all the time that it takes to replicate.
    pub fn servable(&self, group: &Group) -> u64 {
        let awaits_large = group.committed() + 1 < self.large.end;
        if awaits_large { self.large.start - 1 } else { group.last().index }
    }

    /// Returns when to call again, if appends are waiting only for their batch to be due.
    pub fn propose(&mut self, group: &mut Group, context: &mut Context) -> Time {
        let mut next_call = Time::NEVER;
        // Where the clock keeps batches apart, a round trip to the followers need not do so as well.
        let most_in_flight =
            self.config.batches_in_flight * if self.pacer.keeps_batches_apart() { 2 } else { 1 };
        while !group.is_handing_over()
            && group.last().index - group.committed() < most_in_flight
            && group.backlog_bytes() <= self.config.backlog_bytes
        {
            if let Some(piece) = self.pieces.pop_front() {
                let place = self.large.end - 1 - self.pieces.len() as u64;
                assert_eq!(group.last().index + 1, place, "a piece misses its place among {:?}", self.large);
                self.waiting_bytes -= piece.changes.as_bytes().len() as u64;
                self.propose_batch(batch::piece(&piece, self.basis, self.large.end - 1), group);
                self.pacer.note_batch(self.large.end - 1, context.now);
                self.delay.note_batch(group.last().index, context.now);
            } else if self.waiting.front().is_some_and(|next| !next.is_large(&self.config))
                || self.cuts.unwritten().is_some()
            {
                let due = self.pacer.due(context.now);
                if context.now < due && self.waiting_bytes < self.config.batch_bytes {
                    next_call = due;
                    break;
                }
                self.propose_small(group, context);
            } else if group.committed() + 1 >= self.large.end
                && let Some(Waiting { gateway, number, entry: Some(entry), came_at, .. }) =
                    self.waiting.pop_front()
            {
                self.pieces = batch::split(&entry, self.config.piece_bytes as usize).into();
                self.waiting_bytes -= APPEND_OVERHEAD_BYTES;
                self.large = group.last().index + 1..group.reserve(self.pieces.len() as u64) + 1;
                self.proposed.push_back((self.large.end - 1, gateway, number, came_at));
                self.counters.large_entries += 1;
            } else {
                break;
            }
        }
        let is_idle = self.waiting.is_empty() && self.pieces.is_empty();
        assert!(!is_idle || self.waiting_bytes == 0, "nothing waits, yet {} bytes do", self.waiting_bytes);
        self.acknowledge(group, context);
        self.answer_questions(group, context);
        self.cuts.answer(group.committed(), context);
        next_call
    }

    fn propose_small(&mut self, group: &mut Group, context: &mut Context) {
        assert!(
            group.last().index + 1 >= self.large.end,
            "a batch would fall among the pieces {:?}",
            self.large
        );
        let mut placed = BTreeMap::<NodeId, Vec<u64>>::new();
        let cut = self.cuts.unwritten();
        let mut batch =
            batch::begin(self.basis, cut, self.waiting_bytes.min(self.config.batch_bytes) as usize);
        let (empty_length, first, mut due) = (batch.len(), self.proposed.len(), context.now);
        while ((batch.len() - empty_length) as u64) < self.config.batch_bytes
            && let Some(next) = self.waiting.pop_front_if(|next| !next.is_large(&self.config))
        {
            self.waiting_bytes -= cost_bytes(next.entry.as_ref());
            if let Some(entry) = &next.entry {
                batch::push(entry, &mut batch);
                due = due.min(next.due);
                if next.wants_position {
                    placed.entry(next.gateway).or_default().push(next.number);
                }
            }
            self.proposed.push_back((0, next.gateway, next.number, next.came_at));
        }
        let has_entries = batch.len() > empty_length;
        if has_entries || cut.is_some() {
            self.propose_batch(batch.into(), group);
            self.delay.note_batch(group.last().index, due);
            self.cuts.note_batch(group.last().index);
            // A lone client's next commit is not kept apart from its last one's cut.
            if has_entries || self.pacer.is_on_beat(context.now) {
                self.pacer.note_batch(group.last().index, context.now);
            }
        }
        for (gateway, numbers) in placed {
            context.send(gateway, AppendReply::Placed { numbers, position: group.last() });
        }
        self.proposed.range_mut(first..).for_each(|(index, ..)| *index = group.last().index);
    }

    fn propose_batch(&mut self, batch: Bytes, group: &mut Group) {
        group.propose(batch).expect("only a leader has appends waiting");
        self.counters.batches += 1;
    }

    /// Sends each gateway one reply for all of its appends that have become durable.
    fn acknowledge(&mut self, group: &Group, context: &mut Context) {
        self.delay.note_commit(group.committed(), context.now);
        let count = self.proposed.partition_point(|(index, ..)| *index <= group.committed());
        assert!(count == 0 || group.leading().is_some(), "a follower would acknowledge {count} appends");
        let mut durable: Vec<_> = self
            .proposed
            .drain(..count)
            .map(|(_, gateway, number, came_at)| (gateway, number, came_at))
            .collect();
        durable.sort_unstable();
        let (term, delay) = (group.term(), self.delay.get(context.now));
        for &(gateway, number, came_at) in
            durable.chunk_by(|one, next| one.0 == next.0).filter_map(<[_]>::last)
        {
            let reply = match self.cluster_version >= ClusterVersion::V10 {
                true => AppendReply::DurableAfter { number, term, held: context.now - came_at, delay },
                false => AppendReply::Durable { number, term },
            };
            context.send(gateway, reply);
        }
    }

    pub fn metrics(&self) -> [(&'static str, u64); 7] {
        [
            ("journal_appends_total", self.counters.appends),
            ("journal_batches_total", self.counters.batches),
            ("journal_large_entries_total", self.counters.large_entries),
            ("journal_appends_refused_total", self.counters.refused),
            ("journal_appends_repeated_total", self.counters.repeated),
            ("journal_delay_microseconds", self.delay.last().as_micros() as u64),
            ("journal_waiting_bytes", self.waiting_bytes),
        ]
    }
}
