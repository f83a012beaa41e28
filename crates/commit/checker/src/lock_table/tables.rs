//! One lock in place of those on all the rows that a table has in a bucket.
//!
//! It is an entry in the queue of the key that has no columns, and is granted only while nobody else is at any of the
//! rows. When somebody does come to one, the holder is first put at the head of that row's queue. So waits, deadlocks
//! and evictions need to know nothing of it.
//!
//! Invariant: while a transaction holds a table, no other is granted a row of it.

use super::{LockRequest, LockTable, Requester};
use crate::keys::Slot;
use protocol::message::check::{Access, QueueMode};
use protocol::row::Columns;
use protocol::{Key, KeyRange, TransactionId};
use std::rc::Rc;

/// The keys that a lock on `key` may stand for, if they are more than itself.
pub fn rows_under(key: &Key) -> Option<KeyRange> {
    (key.len() == Key::PREFIX_LENGTH).then(|| KeyRange::with_prefix(key.clone()))
}

/// Whether a lock on `key` matters to the checker of `range`. A partition may end in the middle of a table.
pub fn concerns(key: &Key, range: &KeyRange) -> bool {
    rows_under(key).map_or(range.contains(key), |rows| rows.intersection(range).is_some())
}

/// A delta changes a row that is there, and takes no lock.
fn is_delta(access: Access) -> bool {
    access.adds != Columns::NONE
}

impl Slot {
    fn other_holder_of_table(&self, me: TransactionId) -> Option<TransactionId> {
        let whole = self.table.whole.borrow().upgrade()?;
        let (holder, mode) = *whole.queue.borrow().entries.front()?;
        (mode == QueueMode::Table && holder != me).then_some(holder)
    }

    /// Whether this use of the key has to queue, although nobody has a queue entry at the key itself.
    pub(super) fn is_locked_with_table(&self, me: TransactionId, access: Access) -> bool {
        is_delta(access) && self.other_holder_of_table(me).is_some()
    }

    pub(super) fn is_guard(&self) -> bool {
        self.key.table() == Some(protocol::TableId::SCHEMA)
    }

    /// Every writer of a table reads one of its guards. A hint there is a turn at the table, and holds their commits back.
    pub(super) fn is_behind_turn(&self, me: TransactionId) -> bool {
        self.is_guard()
            && self
                .queue
                .borrow()
                .entries
                .iter()
                .take_while(|entry| entry.0 != me)
                .any(|entry| entry.1 == QueueMode::Hint)
    }

    pub(super) fn is_table_in_use_by_others(&self, me: TransactionId) -> bool {
        let is_queued_for = |slot: &Slot| slot.queue.borrow().entries.iter().any(|entry| entry.0 != me);
        self.table.has_any(|slot| is_queued_for(slot) || slot.is_held(me, is_delta))
    }
}

impl Requester {
    /// Leaves the queue entries that it was given on account of the table at `whole`, and returns their slots.
    pub(super) fn leave_rows_under(&mut self, me: TransactionId, whole: &Slot) -> Vec<Rc<Slot>> {
        let mut left = Vec::new();
        self.slots.retain(|slot| {
            let mut queue = slot.queue.borrow_mut();
            if Rc::ptr_eq(&slot.table, &whole.table)
                && queue.entries.pop_front_if(|entry| *entry == (me, QueueMode::Table)).is_some()
            {
                left.push(slot.clone());
                if !queue.has(me) {
                    self.key_bytes -= slot.key.len();
                    return false;
                }
            }
            true
        });
        left
    }
}

impl LockTable {
    /// Must come before `request` joins any queue.
    pub(super) fn enqueue_holders_of_tables(&mut self, request: &LockRequest) {
        for slot in &request.slots {
            let Some(holder) = slot.other_holder_of_table(request.transaction) else { continue };
            let (entry, mut queue) = ((holder, QueueMode::Table), slot.queue.borrow_mut());
            if let Some(requester) = self.requesters.get_mut(&holder)
                && !queue.entries.contains(&entry)
            {
                if !queue.has(holder) {
                    requester.add_slot(slot);
                }
                queue.entries.push_front(entry);
            }
        }
    }
}
