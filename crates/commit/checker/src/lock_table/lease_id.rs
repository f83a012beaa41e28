//! Taking queue entries away, in such a way that their transactions are sure to find out.
//!
//! Invariant: a requester's [`LockLeaseId`] ends whenever it loses a queue entry that it has not given back, and is
//! never used again. Within a generation it does not end while the requester has an intent.
//!
//! A gateway that has stopped renewing may only be busy. So its queue entries go only once somebody else wants them.

use super::{LockRequest, LockTable, Requester, tables};
use crate::history::History;
use crate::intents::Intents;
use crate::keys::{Keys, Slot};
use protocol::message::check::{FromChecker, LockLeaseId, LockQueue, Reply};
use protocol::{Context, HashSet, Key, KeyRange, NodeId, Time, TransactionId, limits, timing};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

/// After this long, a silent requester's queue entries go even though nobody wants them.
const LONGEST_SILENCE: Duration = timing::IDLE_TIMEOUT;

/// A sweep looks at no more of a requester's queue entries. Whoever waits at another evicts it on asking again.
const MOST_SWEPT: usize = limits::KEYS_PER_TURN;

/// To hand over so many takes a small part of a lease. Grace has its price, since it delays a dead checker's replacement a little.
const MOST_WITHOUT_GRACE: usize = 4 * limits::KEYS_PER_TURN;

impl Requester {
    /// Those through which its queue entry at `key` has lasted.
    fn lease_ids_at(&self, key: &Key) -> impl Iterator<Item = LockLeaseId> {
        self.earlier_lease_ids.get(key).into_iter().flatten().copied().chain([self.lease_id])
    }
}

impl LockTable {
    /// The lease id of the queue entries that the transaction has here, or is about to take. It counts as a renewal.
    pub fn vouch_for(&mut self, transaction: TransactionId, now: Time) -> LockLeaseId {
        let Some(requester) = self.requesters.get_mut(&transaction) else { return self.lease_id };
        self.silent.remove(&transaction);
        self.slow_gateways.renew(transaction, requester, now);
        requester.lease_id
    }

    /// For a thread of a gateway that is in a long turn, and cannot name its transactions.
    pub fn renew_all_of(&mut self, gateway: NodeId, now: Time) {
        for (&transaction, requester) in self.requesters.iter_mut().filter(|(it, _)| it.gateway == gateway) {
            self.silent.remove(&transaction);
            self.slow_gateways.renew(transaction, requester, now);
        }
    }

    /// Returns the present lease id, or one of `keys` whose lock has not been the transaction's ever since `lease_id`.
    pub fn confirm(
        &self,
        transaction: TransactionId,
        lease_id: LockLeaseId,
        slots: impl IntoIterator<Item = Rc<Slot>>,
    ) -> Result<LockLeaseId, Key> {
        let requester = self.requesters.get(&transaction);
        let is_held = |slot: &Rc<Slot>| {
            slot.queue.borrow().has(transaction)
                && requester
                    .is_some_and(|requester| requester.lease_ids_at(&slot.key).any(|it| it == lease_id))
        };
        match slots.into_iter().find(|slot| !is_held(slot)) {
            Some(lost) => Err(lost.key.clone()),
            None => Ok(requester.map_or(self.lease_id, |requester| requester.lease_id)),
        }
    }

    fn advance_lease_id(&mut self) {
        self.lease_id = LockLeaseId(self.lease_id.0.wrapping_add(1));
    }

    fn evict(&mut self, transaction: TransactionId) {
        self.advance_lease_id();
        self.release(transaction, None);
    }

    /// Finds the leases that have run out.
    pub(super) fn sweep(&mut self, intents: &Intents, now: Time) {
        let weight_above =
            |least| self.requesters.values().map(Requester::weight).filter(|&it| it > least).sum::<usize>();
        let many = weight_above(limits::SHORT_LIST);
        self.entries_in_bulk = if many > MOST_WITHOUT_GRACE { many } else { weight_above(MOST_SWEPT) } as u32;
        let overdue = self.requesters.iter().filter(|&(&transaction, requester)| {
            now - requester.renewed >= self.lease || self.stalls_a_prompt_waiter(transaction, requester, now)
        });
        self.silent = overdue.map(|(transaction, _)| *transaction).collect();
        if self.silent.is_empty() {
            return;
        }
        // Whoever got such a lock next would not see the commit that may yet be made under it.
        let committing: HashSet<TransactionId> = intents.iter().map(|intent| intent.transaction).collect();
        self.silent.retain(|transaction| !committing.contains(transaction));
        let is_crowded = 2 * self.requesters.len() > self.capacity;
        for transaction in self.silent.clone() {
            let requester = &self.requesters[&transaction];
            let is_wanted = |slot: &Rc<Slot>| slot.queue.borrow().has_rival_of(transaction);
            if is_crowded
                || now - requester.renewed >= LONGEST_SILENCE
                || requester.slots.iter().take(MOST_SWEPT).any(is_wanted)
            {
                // Its late renewal will find no requester, and so would go unnoticed.
                self.slow_gateways.note_silence(transaction, requester.renewed, now);
                self.evict(transaction);
            }
        }
    }

    pub(super) fn evict_silent_rivals(&mut self, request: &LockRequest) {
        for slot in &request.slots {
            if self.silent.is_empty() {
                return;
            }
            let rivals = Vec::from_iter(slot.queue.borrow().blockers(request.transaction, request.mode));
            for (rival, _) in rivals {
                if self.silent.contains(&rival) {
                    self.evict(rival);
                }
            }
        }
    }

    /// Has every queue keep what `history` knows of its key, since the next may reach back only a second.
    pub fn note_unchanged(&self, history: &History) {
        for slot in self.requesters.values().flat_map(|requester| &requester.slots) {
            let unchanged = history.unchanged(slot).map(Box::new);
            slot.queue.borrow_mut().unchanged = unchanged;
        }
    }

    /// Every queue that has anybody in it.
    pub fn queues(&mut self) -> BTreeMap<Key, LockQueue> {
        self.finish_leaving();
        let mut queues = BTreeMap::new();
        for slot in self.requesters.values().flat_map(|requester| &requester.slots) {
            let with_lease_ids = |&(transaction, mode): &(TransactionId, _)| {
                (transaction, mode, self.requesters[&transaction].lease_ids_at(&slot.key).collect())
            };
            let queue = slot.queue.borrow();
            queues.entry(slot.key.clone()).or_insert_with(|| LockQueue {
                entries: queue.entries.iter().map(with_lease_ids).collect(),
                unchanged: queue.unchanged.as_deref().copied(),
            });
        }
        queues
    }

    /// Takes over the queues of keys that have had none here.
    pub fn adopt(&mut self, queues: Vec<(Key, LockQueue)>, keys: &mut Keys, now: Time) {
        for (key, queue) in queues {
            let slot = keys.slot(&key);
            if !slot.queue.borrow().entries.is_empty() {
                continue;
            }
            slot.queue.borrow_mut().unchanged = queue.unchanged.map(Box::new);
            for (transaction, mode, lease_ids) in queue.entries {
                let requester = self.admit(0, transaction, now);
                if requester.earlier_lease_ids.insert(key.clone(), lease_ids).is_none() {
                    requester.add_slot(&slot);
                }
                slot.queue.borrow_mut().entries.push_back((transaction, mode));
                self.doubt(transaction, now);
            }
        }
    }

    /// Drops the locks on all other keys. Should those come back, another checker has had them meanwhile.
    pub fn keep_only(&mut self, ranges: &[KeyRange], context: &mut Context) {
        self.advance_lease_id();
        let is_gone = |key: &Key| !ranges.iter().any(|range| tables::concerns(key, range));
        let mut losses = Vec::new();
        for (transaction, requester) in &mut self.requesters {
            if let Some(waiting) = requester.stop_waiting_for(is_gone) {
                context.send(transaction.gateway, FromChecker::Reply { id: waiting.0, reply: Reply::Moved });
            }
            let (gone, kept): (Vec<Key>, _) =
                requester.slots.iter().map(|it| it.key.clone()).partition(is_gone);
            if !gone.is_empty() {
                let ended = std::mem::replace(&mut requester.lease_id, self.lease_id);
                kept.into_iter()
                    .for_each(|key| requester.earlier_lease_ids.entry(key).or_default().push(ended));
                losses.push((*transaction, gone));
            }
        }
        losses.into_iter().for_each(|(transaction, keys)| self.release(transaction, Some(keys)));
        self.finish_leaving();
    }

    fn finish_leaving(&mut self) {
        while !self.leaving.is_empty() {
            self.go_on_leaving();
        }
    }
}
