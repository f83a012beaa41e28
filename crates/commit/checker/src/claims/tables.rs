//! One lock in place of those on all the rows that a table has in a bucket.
//!
//! It is a place in the queue of the key that has no columns, and is granted only while nobody else is at any of the
//! rows. When somebody does come to one, the holder is first put at the head of that row's queue. So waits, deadlocks
//! and evictions need to know nothing of it.
//!
//! Invariant: while a transaction holds a table, no other has its turn at a row of it.

use super::{Claim, Claimant, Claims};
use crate::keys::Slot;
use protocol::message::check::{Access, ClaimMode};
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
        let (holder, mode) = *whole.queue.borrow().places.front()?;
        (mode == ClaimMode::Table && holder != me).then_some(holder)
    }

    /// Whether this use of the key has to queue, although nobody has a place at the key itself.
    pub(super) fn is_locked_with_table(&self, me: TransactionId, access: Access) -> bool {
        is_delta(access) && self.other_holder_of_table(me).is_some()
    }

    pub(super) fn is_table_in_use_by_others(&self, me: TransactionId) -> bool {
        let is_queued_for = |slot: &Slot| slot.queue.borrow().places.iter().any(|place| place.0 != me);
        self.table.has_any(|slot| is_queued_for(slot) || slot.is_held(me, is_delta))
    }
}

impl Claimant {
    /// Leaves the places that it was given on account of the table at `whole`, and returns their slots.
    pub(super) fn leave_rows_under(&mut self, me: TransactionId, whole: &Slot) -> Vec<Rc<Slot>> {
        let mut left = Vec::new();
        self.slots.retain(|slot| {
            let mut queue = slot.queue.borrow_mut();
            if Rc::ptr_eq(&slot.table, &whole.table)
                && queue.places.pop_front_if(|place| *place == (me, ClaimMode::Table)).is_some()
            {
                left.push(slot.clone());
                return queue.has(me);
            }
            true
        });
        left
    }
}

impl Claims {
    /// Must come before `claim` joins any queue.
    pub(super) fn enqueue_holders_of_tables(&mut self, claim: &Claim) {
        for slot in &claim.slots {
            let Some(holder) = slot.other_holder_of_table(claim.transaction) else { continue };
            let (place, mut queue) = ((holder, ClaimMode::Table), slot.queue.borrow_mut());
            if let Some(claimant) = self.claimants.get_mut(&holder)
                && !queue.places.contains(&place)
            {
                claimant.slots.extend((!queue.has(holder)).then(|| slot.clone()));
                queue.places.push_front(place);
            }
        }
    }
}
