//! Takes appends from gateways, and proposes them in batches.
//!
//! Invariant: an append is proposed only in the term that it names, and only if its number is above
//! all that its gateway has sent in that term. A term has one leader, in one life, so memory is
//! enough to keep a repeated append out of the log.

use crate::{Config, batch};
use consensus::Group;
use protocol::message::append::{Append, AppendReply, Entry};
use protocol::{Context, Epoch, HashMap, NodeId};
use std::collections::VecDeque;

/// What an append counts for in the backlog besides its changes, so that questions are bounded too.
const APPEND_OVERHEAD_BYTES: u64 = 64;

pub struct Intake {
    config: Config,
    gateways: HashMap<NodeId, Gateway>,
    /// This epoch has been cut, so an append whose deadline is no later is void, repeated or not.
    passed: Epoch,
    /// Taken, and not yet proposed. With the group's backlog, bounded by [`Config::backlog_bytes`].
    waiting: VecDeque<Waiting>,
    waiting_bytes: u64,
    /// Proposed, and not yet committed: the index, the gateway and the append's number.
    proposed: VecDeque<(u64, NodeId, u64)>,
    counters: Counters,
}

#[derive(Default)]
struct Gateway {
    /// The lowest number that is still new.
    next_number: u64,
    latest_deadline: Epoch,
}

struct Waiting {
    gateway: NodeId,
    number: u64,
    entry: Option<Entry>,
}

#[derive(Default)]
struct Counters {
    appends: u64,
    batches: u64,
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
            gateways: HashMap::default(),
            passed: Epoch::default(),
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            proposed: VecDeque::new(),
            counters: Counters::default(),
        }
    }

    /// `open_term` is the term in which this replica takes appends, if it does.
    pub fn receive(
        &mut self,
        from: NodeId,
        append: Append,
        open_term: Option<u64>,
        group: &Group,
        context: &mut Context,
    ) {
        let Append { number, term, entry, .. } = append;
        let is_void = entry.as_ref().is_some_and(|entry| entry.deadline <= self.passed);
        if term != group.term() || is_void {
            return self.refuse(from, number, group, context);
        }
        if let Some(entry) = &entry {
            let gateway = self.gateways.entry(from).or_default();
            gateway.latest_deadline = gateway.latest_deadline.max(entry.deadline);
            if number < gateway.next_number || number == u64::MAX {
                self.counters.repeated += 1;
                return;
            }
            gateway.next_number = number + 1;
        }
        if open_term != Some(term) || self.waiting_bytes + group.backlog_bytes() > self.config.backlog_bytes {
            return self.refuse(from, number, group, context);
        }
        self.counters.appends += u64::from(entry.is_some());
        self.waiting_bytes += cost_bytes(entry.as_ref());
        self.waiting.push_back(Waiting { gateway: from, number, entry });
    }

    fn refuse(&mut self, gateway: NodeId, number: u64, group: &Group, context: &mut Context) {
        self.counters.refused += 1;
        context.send(gateway, AppendReply::Refused { number, leader: group.leader(), term: group.term() });
    }

    /// For when this replica starts or stops leading. What was proposed may still be committed.
    pub fn reset(&mut self, group: &Group, context: &mut Context) {
        self.proposed.clear();
        self.waiting_bytes = 0;
        for Waiting { gateway, number, .. } in std::mem::take(&mut self.waiting) {
            self.refuse(gateway, number, group, context);
        }
    }

    pub fn forget_through(&mut self, epoch: Epoch) {
        self.passed = self.passed.max(epoch);
        self.gateways.retain(|_, gateway| gateway.latest_deadline > epoch);
    }

    pub fn propose(&mut self, group: &mut Group, context: &mut Context) {
        while !self.waiting.is_empty()
            && !group.is_handing_over()
            && group.last().index - group.committed() < self.config.batches_in_flight
        {
            let mut batch = Vec::with_capacity(self.waiting_bytes.min(self.config.batch_bytes) as usize);
            let first = self.proposed.len();
            while (batch.len() as u64) < self.config.batch_bytes
                && let Some(Waiting { gateway, number, entry }) = self.waiting.pop_front()
            {
                self.waiting_bytes -= cost_bytes(entry.as_ref());
                if let Some(entry) = entry {
                    batch::pack(&entry, &mut batch);
                }
                self.proposed.push_back((0, gateway, number));
            }
            if !batch.is_empty() {
                group.propose(batch.into()).expect("only a leader has appends waiting");
                self.counters.batches += 1;
            }
            self.proposed.range_mut(first..).for_each(|(index, ..)| *index = group.last().index);
        }
        self.acknowledge(group, context);
    }

    /// Sends each gateway one reply for all of its appends that have become durable.
    fn acknowledge(&mut self, group: &Group, context: &mut Context) {
        let count = self.proposed.partition_point(|(index, ..)| *index <= group.committed());
        let mut durable: Vec<_> =
            self.proposed.drain(..count).map(|(_, gateway, number)| (gateway, number)).collect();
        durable.sort_unstable();
        for (gateway, number) in durable.chunk_by(|one, next| one.0 == next.0).filter_map(<[_]>::last) {
            context.send(*gateway, AppendReply::Durable { number: *number, term: group.term() });
        }
    }

    pub fn metrics(&self) -> [(&'static str, u64); 5] {
        [
            ("journal_appends_total", self.counters.appends),
            ("journal_batches_total", self.counters.batches),
            ("journal_appends_refused_total", self.counters.refused),
            ("journal_appends_repeated_total", self.counters.repeated),
            ("journal_waiting_bytes", self.waiting_bytes),
        ]
    }
}
