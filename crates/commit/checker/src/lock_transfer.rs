//! Passing locks on to the next checker, when keys move by plan and not for a fault.
//!
//! The checker that loses keys sends their queues to the one that gains them. That one grants nothing on those keys
//! until the queues have come. If they do not come within a lease, the locks are lost, as they are in a fault.
//! So they are sent again if their connection breaks within that time. A checker that is to stop stays until they have arrived.
//! After them goes a [summary](crate::inherited) of the keys' history, for those who lock one later.
//! Very many locks take longer to send and to adopt, so their checker has asked for grace, which goes to both.
//! A checker that loses its partitions for being hard to reach may only have stalled, so it is waited for too, but briefly.
//!
//! Invariant: a transaction is in a queue here on another checker's word only if that checker had the key in the
//! generation just before, and nothing has been granted on the key since.

use crate::Checker;
use crate::lock_table::tables;
use protocol::message::check::{FromChecker, LastChanges, LockQueue, LockTransfer, ToChecker};
use protocol::message::cut::ToSequencer;
use protocol::{
    ClusterVersion, Context, Generation, Key, KeyRange, NodeId, PartitionOwner, Role, Succession, Time,
    Topology, TransactionId, limits, timing,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// No copy is kept of a transfer with more queues than this. To make it would delay the transfer itself.
const MOST_KEPT: usize = limits::LONG_QUEUE;

/// A transfer that this checker has sent, and for which its heir may still be waiting.
pub struct Outgoing {
    heir: NodeId,
    generation: Generation,
    copy: Option<LockTransfer>,
    awaited_until: Time,
    again_at: Time,
}

/// Keys that have gone, each with its heir, who has yet to be sent the summary of their history.
///
/// To make and encode that takes tens of milliseconds, and commits wait for the locks. So it follows in the next turn.
#[derive(Default)]
pub struct OwedHistories {
    ceded: Vec<(KeyRange, NodeId)>,
    /// The turn that sent the locks is over.
    is_due: bool,
}

impl OwedHistories {
    pub fn is_empty(&self) -> bool {
        self.ceded.is_empty()
    }
}

/// The locks that are on their way to this checker.
#[derive(Default)]
pub struct Incoming {
    awaited: Vec<Awaited>,
    /// Transfers that came before the topology that calls for them. One for each checker at most.
    early: BTreeMap<NodeId, LockTransfer>,
    /// How long it may take to adopt those that are awaited, and until when that is asked for.
    grace: (Duration, Time),
}

/// Keys whose queues have yet to come.
struct Awaited {
    range: KeyRange,
    from: NodeId,
    /// The generation in which the keys became ours.
    generation: Generation,
    deadline: Time,
}

impl Incoming {
    pub fn grace(&self, now: Time) -> Duration {
        if now < self.grace.1 { self.grace.0 } else { Duration::ZERO }
    }

    /// What is still on its way will be ignored.
    pub fn give_up(&mut self) {
        self.awaited.clear();
    }

    pub fn awaits(&self, key: &Key) -> bool {
        self.awaited.iter().any(|awaited| awaited.range.contains(key))
    }
}

impl Checker {
    /// Whether locks on `key` are ours to grant.
    pub(crate) fn serves(&self, key: &Key) -> bool {
        self.ranges.iter().any(|range| range.contains(key)) && !self.incoming.awaits(key)
    }

    pub(crate) fn can_leave(&self) -> bool {
        self.subscriber.topology().nodes_in(Role::Checker).count() > 1
    }

    /// Returns when to call again. A standby says it too, so that it is given nothing in its last moments.
    pub(crate) fn ask_to_leave(&mut self, context: &mut Context) -> Time {
        if context.now >= self.leave_at {
            self.leave_at = context.now + timing::RETRY_INTERVAL;
            for replica in self.subscriber.topology().sequencer.iter().filter(|_| self.can_leave()) {
                context.send(*replica, ToSequencer::Leaving { incarnation: self.incarnation });
            }
        }
        self.leave_at
    }

    /// Tells each checker that gains some of our keys who is queued for them. `self.ranges` is still as it was.
    pub(crate) fn send_locks(&mut self, new: &Topology, context: &mut Context) {
        self.send_histories(context);
        let pieces = self.ranges.iter().flat_map(|range| new.checkers.divide(range));
        let heirs =
            pieces.filter_map(|(_, owner)| owner.map(|owner| owner.node)).filter(|it| *it != context.me);
        let mut transfers: BTreeMap<NodeId, Vec<_>> = heirs.map(|heir| (heir, Vec::new())).collect();
        if !transfers.is_empty() {
            for (key, queue) in self.lock_table.queues() {
                let keys = tables::rows_under(&key).unwrap_or_else(|| KeyRange::only(key.clone()));
                for owner in new.checkers.divide(&keys).filter_map(|(_, owner)| *owner) {
                    transfers.entry(owner.node).and_modify(|it| it.push((key.clone(), queue.clone())));
                }
            }
        }
        for (heir, queues) in transfers {
            tell_gateways(transactions_in(&queues), heir, context);
            let transfer = LockTransfer { generation: new.generation, queues };
            self.outgoing.push(Outgoing {
                heir,
                generation: new.generation,
                copy: (transfer.queues.len() <= MOST_KEPT).then(|| transfer.clone()),
                awaited_until: context.now + timing::LINGER + new.succession.grace + time_to_connect(new),
                again_at: Time::NEVER,
            });
            context.send(heir, ToChecker::Transfer(transfer));
        }
        // One that is hard to reach would only make its link worse.
        if new.succession.well.iter().any(|owner| owner.node == context.me) {
            let pieces = self.ranges.iter().flat_map(|range| new.checkers.divide(range));
            let ceded = pieces.filter_map(|(range, owner)| Some((range, (*owner)?.node)));
            let ceded = ceded.filter(|(_, heir)| *heir != context.me).collect();
            self.owed_histories = OwedHistories { ceded, is_due: false };
        }
    }

    /// A commit may show only at keys that have gone, and then would not free the locks that have stayed.
    pub(crate) fn doubt_locks_of_committers(&mut self, context: &mut Context) {
        let (committers, now) = (self.intents.iter().map(|intent| intent.transaction), context.now);
        tell_gateways(committers.filter(|&it| self.lock_table.doubt(it, now)), context.me, context);
    }

    /// What was on its way to `peer` may be lost. The peer may also be dead, so the next try follows a pause.
    pub(crate) fn send_locks_again_soon(&mut self, peer: NodeId, now: Time) {
        for sent in self.outgoing.iter_mut().filter(|sent| sent.heir == peer) {
            sent.again_at = sent.again_at.min(now + timing::RETRY_INTERVAL);
        }
    }

    /// An heir ignores a transfer that it has had already. Returns when to call again.
    pub(crate) fn repeat_transfers(&mut self, context: &mut Context) -> Time {
        let now = context.now;
        self.outgoing.retain(|sent| now < sent.awaited_until);
        for sent in self.outgoing.iter_mut().filter(|sent| sent.again_at <= now) {
            sent.again_at = Time::NEVER;
            sent.copy.iter().for_each(|copy| context.send(sent.heir, ToChecker::Transfer(copy.clone())));
        }
        self.outgoing.iter().map(|sent| sent.again_at.min(sent.awaited_until)).fold(Time::NEVER, Time::min)
    }

    /// Before version 10 the sender hears nothing, and stays for as long as its heir might be waiting.
    pub(crate) fn acknowledge_transfer(&self, from: NodeId, generation: Generation, context: &mut Context) {
        if self.subscriber.topology().cluster_version >= ClusterVersion::V10 {
            context.send(from, ToChecker::TransferReceived(generation));
        }
    }

    pub(crate) fn forget_transfer(&mut self, heir: NodeId, generation: Generation) {
        self.outgoing.retain(|sent| (sent.heir, sent.generation) != (heir, generation));
    }

    /// Returns when to call again.
    pub(crate) fn send_histories_if_due(&mut self, context: &mut Context) -> Time {
        if std::mem::replace(&mut self.owed_histories.is_due, true) {
            self.send_histories(context);
        }
        if self.owed_histories.is_empty() { Time::NEVER } else { context.now }
    }

    /// Tells each heir what is known of the past of its keys.
    pub(crate) fn send_histories(&mut self, context: &mut Context) {
        let owed = std::mem::take(&mut self.owed_histories.ceded);
        if owed.is_empty() {
            return;
        }
        let ceded = Vec::from_iter(owed.iter().map(|(range, _)| range.clone()));
        let mut histories = BTreeMap::<NodeId, Vec<LastChanges>>::new();
        let inherited = ceded.iter().flat_map(|range| self.history.inherited.of(range));
        for part in inherited.chain(self.history.sum_up(&ceded, &self.keys)) {
            let (_, heir) = owed.iter().find(|(range, _)| range.covers(&part.range)).expect("it is ceded");
            histories.entry(*heir).or_default().push(part);
        }
        histories
            .into_iter()
            .for_each(|(heir, parts)| context.send(heir, ToChecker::InheritedHistory(parts)));
    }

    /// Notes which of our new keys come from a checker that is alive. To wait for any other would prolong a failover.
    pub(crate) fn expect_locks(&mut self, old: &Topology, new: &Topology, context: &mut Context) {
        let is_ours = |part: &KeyRange| self.ranges.iter().any(|range| range.covers(part));
        self.incoming.awaited.retain(|awaited| is_ours(&awaited.range));
        for (range, owner) in self.ranges.iter().flat_map(|range| old.checkers.divide(range)) {
            if let Some(owner) = owner.filter(|owner| owner.node != context.me)
                && new.succession.from == old.generation
                && let Some(timeout) = self.timeout_for(owner, &new.succession)
            {
                let deadline = context.now + timeout;
                self.incoming.grace = (new.succession.grace, deadline.max(self.incoming.grace.1));
                let awaited = Awaited { range, from: owner.node, generation: new.generation, deadline };
                self.incoming.awaited.push(awaited);
            }
        }
        for (from, transfer) in std::mem::take(&mut self.incoming.early) {
            self.receive_locks(from, transfer, context);
        }
    }

    /// How long the locks of a former checker are waited for, if at all.
    fn timeout_for(&self, owner: PartitionOwner, succession: &Succession) -> Option<Duration> {
        let timeout = match succession.well.contains(&owner) {
            true => Some(self.config.lease + succession.grace),
            false => succession.hard_to_reach.contains(&owner).then_some(timing::STALL),
        };
        Some(timeout?.saturating_add(time_to_connect(self.subscriber.topology())))
    }

    pub(crate) fn receive_locks(&mut self, from: NodeId, mut transfer: LockTransfer, context: &mut Context) {
        if transfer.generation > self.generation {
            self.incoming.early.insert(from, transfer);
            return;
        }
        let is_answered = |it: &mut Awaited| it.from == from && it.generation == transfer.generation;
        let answered: Vec<Awaited> = self.incoming.awaited.extract_if(.., is_answered).collect();
        transfer.queues.retain(|(key, _)| answered.iter().any(|it| tables::concerns(key, &it.range)));
        tell_gateways(transactions_in(&transfer.queues), context.me, context);
        self.lock_table.adopt(transfer.queues, &mut self.keys, context.now);
        self.progressed = true;
    }

    /// Stops waiting for transfers that are overdue, and returns when the next will be.
    pub(crate) fn expire_awaited_locks(&mut self, now: Time) -> Time {
        for Awaited { from, .. } in self.incoming.awaited.extract_if(.., |it| it.deadline <= now) {
            tracing::warn!(%from, "the last checker of some keys has not sent their locks, which are lost");
            self.progressed = true;
        }
        self.incoming.awaited.iter().map(|awaited| awaited.deadline).min().unwrap_or(Time::NEVER)
    }
}

/// A checker may have to connect to its heir first.
fn time_to_connect(topology: &Topology) -> Duration {
    topology.distance.saturating_mul(3)
}

fn transactions_in(queues: &[(Key, LockQueue)]) -> impl Iterator<Item = TransactionId> {
    queues.iter().flat_map(|(_, queue)| &queue.entries).map(|entry| entry.0)
}

/// Tells the gateway of each transaction that its locks are now at `to`.
fn tell_gateways(transactions: impl Iterator<Item = TransactionId>, to: NodeId, context: &mut Context) {
    let mut by_gateway = BTreeMap::<NodeId, BTreeSet<TransactionId>>::new();
    for transaction in transactions {
        by_gateway.entry(transaction.gateway).or_default().insert(transaction);
    }
    for (gateway, transactions) in by_gateway {
        context.send(gateway, FromChecker::Transferred { to, transactions: Vec::from_iter(transactions) });
    }
}
