//! Lets other waiters pass those of a gateway that is slow, but never silent for long enough to lose its locks.
//!
//! Each turn of such a gateway closes a row to everybody for most of a second. So while it stays slow, it gets a row only
//! when no prompt gateway wants that. And a holder that has paused twice in a row counts as silent, once a prompt gateway waits for it.
//!
//! Invariant: an entry is moved back only if its transaction cannot have been told that the lock is, or will be, its own.

use super::{LockTable, Queue, Requester};
use crate::keys::Slot;
use protocol::message::check::QueueMode;
use protocol::{HashMap, NodeId, Time, TransactionId, timing};
use std::rc::Rc;
use std::time::Duration;

/// A gateway renews its leases after each [`timing::STALL`], so this allows for a stall and a half.
const LATE: Duration = timing::FAILURE_TIMEOUT;
/// A transaction with more rows than this is taken to hold up others, without looking.
const MOST_OTHER_ROWS: usize = 64;

#[derive(Default)]
pub struct SlowGateways {
    /// Until when each counts as slow. Bounded by the gateways that have been late within [`timing::LINGER`].
    until: HashMap<NodeId, Time>,
    pub passes: u64,
}

/// A requester's latest pauses, between which its gateway has run for less than a [`timing::HEARTBEAT`].
#[derive(Default)]
pub struct Pauses {
    count: u32,
    ended: Time,
}

impl Requester {
    fn pauses_in_a_row(&self) -> u32 {
        if self.renewed - self.pauses.ended < timing::HEARTBEAT { self.pauses.count } else { 0 }
    }
}

impl SlowGateways {
    /// Renews the lease of `transaction`, and notes whether that comes late.
    pub(super) fn renew(&mut self, transaction: TransactionId, requester: &mut Requester, now: Time) {
        if now - requester.renewed >= LATE {
            self.note_silence(transaction, requester.renewed, now);
            requester.pauses = Pauses { count: requester.pauses_in_a_row() + 1, ended: now };
        }
        requester.renewed = now;
    }

    /// Nothing was heard of `transaction` between `last` and `now`.
    pub fn note_silence(&mut self, transaction: TransactionId, last: Time, now: Time) {
        if now - last >= LATE {
            self.until.insert(transaction.gateway, now + timing::LINGER);
        }
    }

    pub fn forgive(&mut self, now: Time) {
        self.until.retain(|_, until| now < *until);
    }

    fn has(&self, transaction: TransactionId) -> bool {
        self.until.contains_key(&transaction.gateway)
    }
}

impl LockTable {
    /// Whether it has paused twice, which is longer than a lease, with a row that a prompt gateway waits for. If the
    /// checker itself has paused, no gateway seems prompt.
    pub(super) fn stalls_a_prompt_waiter(
        &self,
        holder: TransactionId,
        requester: &Requester,
        now: Time,
    ) -> bool {
        let is_prompt = |other: TransactionId| {
            !self.slow_gateways.has(other)
                && self.requesters.get(&other).is_some_and(|it| now - it.renewed < LATE)
        };
        let is_awaited = |slot: &Rc<Slot>| {
            let queue = slot.queue.borrow();
            let front = queue.entries.iter().take(queue.holders() + usize::from(requester.is_heir));
            front.filter(|entry| entry.0 == holder).any(|&(_, held)| {
                queue.entries.iter().any(|&(other, mode)| mode.conflicts_with(held) && is_prompt(other))
            })
        };
        requester.pauses_in_a_row() >= 2 && requester.slots.iter().take(MOST_OTHER_ROWS).any(is_awaited)
    }

    /// To be called before `waiter` is promised the row that it waits for.
    pub(super) fn pass_if_slow(&mut self, waiter: TransactionId) {
        if self.slow_gateways.has(waiter)
            && let Some(slot) = self.requesters.get(&waiter).and_then(|it| it.slots.last().cloned())
        {
            self.pass_slow_waiters(&slot);
        }
    }

    /// To be called before the row at `slot` goes to the next in its queue.
    pub(super) fn pass_slow_waiters(&mut self, slot: &Rc<Slot>) {
        if self.slow_gateways.until.is_empty() {
            return;
        }
        let queue = slot.queue.borrow();
        let next = queue.holders();
        let slow =
            (next..queue.entries.len()).take_while(|index| self.may_pass(slot, &queue, *index, next)).count();
        if slow > 0 && queue.entries.range(next + slow..).any(|entry| !self.slow_gateways.has(entry.0)) {
            drop(queue);
            slot.queue.borrow_mut().entries.make_contiguous()[next..].rotate_left(slow);
            self.slow_gateways.passes += 1;
            // A sharer that waited only for them now has the row.
            self.stir(slot);
        }
    }

    fn may_pass(&self, slot: &Slot, queue: &Queue, index: usize, next: usize) -> bool {
        let (transaction, mode) = queue.entries[index];
        let Some(requester) =
            self.requesters.get(&transaction).filter(|_| self.slow_gateways.has(transaction))
        else {
            return false;
        };
        // What an earlier checker has promised is not known here.
        let may_be_heir =
            index == next && (requester.is_heir || requester.earlier_lease_ids.contains_key(&slot.key));
        // Those who wait for its other rows would wait all the longer.
        let holds_up_others = requester.slots.len() > MOST_OTHER_ROWS
            || requester
                .slots
                .iter()
                .any(|it| it.key != slot.key && it.queue.borrow().has_rival_of(transaction));
        !may_be_heir
            && !holds_up_others
            && mode != QueueMode::Table
            && queue.entries.iter().filter(|entry| entry.0 == transaction).count() == 1
            && queue.blocker(transaction, mode).is_some()
    }
}
