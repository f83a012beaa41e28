//! Questions to checkers, and the leases that keep claims alive.

use crate::Config;
use crate::oneshot::Sender;
use crate::stopwatch::Stopwatch;
use protocol::message::check::{Question, Reply, ToChecker};
use protocol::{Context, HashMap, Key, NodeId, Time, TransactionId};
use smallvec::SmallVec;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

/// Everything here belongs to a live transaction, which bounds it.
#[derive(Default)]
pub struct Checkers {
    outbox: Vec<(NodeId, ToChecker)>,
    asked: HashMap<u64, Asked>,
    unstamped: Vec<(u64, Duration, Sender<Option<Reply>>)>,
    timeouts: BTreeSet<(Time, u64)>,
    last_id: u64,
    leases: HashMap<TransactionId, Lease>,
    next_renewal: Time,
    pub stopwatch: Stopwatch,
}

struct Asked {
    sent: Time,
    timeout: Time,
    sender: Sender<Option<Reply>>,
}

struct Lease {
    checkers: SmallVec<[NodeId; 4]>,
    /// Whom it waits for. Passed on to those who wait for it, this is how a deadlock is found.
    chain: Vec<TransactionId>,
    activity: Rc<Cell<bool>>,
    idle_for: Duration,
}

impl Checkers {
    pub fn ask(
        &mut self,
        checker: NodeId,
        question: Question,
        timeout: Duration,
        sender: Sender<Option<Reply>>,
    ) {
        self.last_id += 1;
        self.outbox.push((checker, ToChecker::Ask { id: self.last_id, question }));
        self.unstamped.push((self.last_id, timeout, sender));
    }

    pub fn receive(&mut self, id: u64, reply: Reply, now: Time) {
        if let Some(Asked { sent, timeout, sender }) = self.asked.remove(&id) {
            self.stopwatch.add(now - sent);
            self.timeouts.remove(&(timeout, id));
            sender.send(Some(reply));
        }
    }

    pub fn lease(&mut self, transaction: TransactionId, checker: NodeId, activity: Rc<Cell<bool>>) {
        let new =
            || Lease { checkers: SmallVec::new(), chain: Vec::new(), activity, idle_for: Duration::ZERO };
        let checkers = &mut self.leases.entry(transaction).or_insert_with(new).checkers;
        if !checkers.contains(&checker) {
            checkers.push(checker);
        }
    }

    pub fn set_chain(&mut self, transaction: TransactionId, chain: Vec<TransactionId>) {
        if let Some(lease) = self.leases.get_mut(&transaction) {
            lease.chain = chain;
        }
    }

    pub fn release(&mut self, transaction: TransactionId, checker: NodeId, keys: Vec<Key>) {
        self.outbox.push((checker, ToChecker::Release { transaction, keys: Some(keys) }));
    }

    /// Gives back all claims, but for those at checkers that already `know`.
    pub fn end_lease(&mut self, transaction: TransactionId, know: impl Fn(NodeId) -> bool) {
        let checkers = self.leases.remove(&transaction).into_iter().flat_map(|lease| lease.checkers);
        for checker in checkers.filter(|&checker| !know(checker)) {
            self.outbox.push((checker, ToChecker::Release { transaction, keys: None }));
        }
    }

    pub fn tick(&mut self, config: &Config, context: &mut Context) -> Time {
        self.outbox.drain(..).for_each(|(checker, message)| context.send(checker, message));
        for (id, timeout, sender) in self.unstamped.drain(..) {
            let (sent, timeout) = (context.now, context.now + timeout);
            self.asked.insert(id, Asked { sent, timeout, sender });
            self.timeouts.insert((timeout, id));
        }
        while let Some(&(_, id)) = self.timeouts.first().filter(|(time, _)| *time <= context.now) {
            self.timeouts.pop_first();
            self.asked.remove(&id).expect("every timeout has its question").sender.send(None);
        }
        self.timeouts.first().map_or(Time::NEVER, |(time, _)| *time).min(self.renew(config, context))
    }

    fn renew(&mut self, config: &Config, context: &mut Context) -> Time {
        if self.leases.is_empty() {
            return Time::NEVER;
        }
        if context.now >= self.next_renewal {
            self.next_renewal = context.now + config.renew_claims_every;
            let mut renewals = BTreeMap::<NodeId, Vec<_>>::new();
            for (&transaction, lease) in &mut self.leases {
                let active = lease.activity.take();
                lease.idle_for =
                    if active { Duration::ZERO } else { lease.idle_for + config.renew_claims_every };
                for &checker in
                    lease.checkers.iter().filter(|_| lease.idle_for < config.idle_claims_lapse_after)
                {
                    renewals.entry(checker).or_default().push((transaction, lease.chain.clone()));
                }
            }
            renewals
                .into_iter()
                .for_each(|(checker, leases)| context.send(checker, ToChecker::Renew(leases)));
        }
        self.next_renewal
    }
}
