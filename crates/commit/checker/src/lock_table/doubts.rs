//! Locks on which no transaction may be relying.
//!
//! A lock ends when its checker sees the commit that it has granted, or reads a release. One that has been handed over
//! gets neither until its gateway has heard where it went, and by then the client may have been answered. And one that was
//! requested on a [guess](Guess) may never have been wanted.
//!
//! Invariant: nobody is refused a row for such a lock until its gateway has vouched for it, or has had time to give it back.
//! A gateway that has vouched answers its client only once the release has been read here.

use super::{LockRequest, LockTable, Requester};
use crate::keys::Slot;
use protocol::message::check::{FromChecker, Precedence, WaitLimit};
use protocol::{Context, Time, TransactionId, timing};

/// What a transaction has requested without knowing that it wants it, since its gateway last vouched for it.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub(super) enum Guess {
    #[default]
    None,
    /// See [`Precedence::Expected`].
    Expected,
    /// See [`Precedence::Foreseen`].
    Foreseen,
}

impl Guess {
    /// After another request. A foreseen lock has been wanted or given back by then.
    pub fn after(self, precedence: Precedence) -> Guess {
        match precedence {
            Precedence::Foreseen => Guess::Foreseen,
            _ if precedence == Precedence::Expected || self != Guess::None => Guess::Expected,
            _ => Guess::None,
        }
    }
}

impl LockTable {
    /// Returns whether the transaction has any queue entry here. If so, its gateway must be told.
    pub fn doubt(&mut self, transaction: TransactionId, now: Time) -> bool {
        let Some(requester) = self.requesters.get_mut(&transaction) else { return false };
        requester.doubted_since = Some(now);
        // A gateway that is silent for longer loses its locks.
        self.doubts_until = now + self.lease;
        true
    }

    /// Asks about the lock for which `request` has to wait at `slot`, if that may be a guess.
    pub(super) fn recall_guess(
        &mut self,
        request: &LockRequest,
        slot: &Slot,
        wait: WaitLimit,
        context: &mut Context,
    ) {
        let least = if wait == WaitLimit::None { Guess::Expected } else { Guess::Foreseen };
        let is_guess = |other: &TransactionId| self.requesters.get(other).is_some_and(|it| it.guess >= least);
        if let Some(other) = request.blocker(slot).filter(is_guess)
            && !self.is_doubted(other, context.now)
        {
            self.doubt(other, context.now);
            context.send(other.gateway, FromChecker::RecallLock(other));
        }
    }

    fn may_have_doubts(&self, now: Time) -> bool {
        now < self.doubts_until
    }

    pub fn is_doubted(&self, transaction: TransactionId, now: Time) -> bool {
        self.may_have_doubts(now)
            && self.requesters.get(&transaction).is_some_and(|it| it.doubted_since.is_some())
    }

    /// Returns whether there was any.
    pub fn end_doubt(&mut self, transaction: TransactionId) -> bool {
        let Some(requester) = self.requesters.get_mut(&transaction) else { return false };
        requester.guess = Guess::None;
        requester.doubted_since.take().is_some()
    }

    /// Due before a request is refused a row: whether a lock stands in its way on which nobody may be relying.
    pub fn meets_doubted_lock(&mut self, request: &LockRequest, context: &mut Context) -> bool {
        request.slots.iter().for_each(|slot| self.recall_guess(request, slot, WaitLimit::None, context));
        let now = context.now;
        self.may_have_doubts(now)
            && request.slots.iter().any(|slot| {
                let queue = slot.queue.borrow();
                queue
                    .blockers(request.transaction, request.mode)
                    .any(|(other, _)| self.is_doubted(other, now))
            })
    }
}

impl Requester {
    /// The gateway's answer may be lost, so a renewal stands in for it. An early one may have crossed the news of the move.
    pub(super) fn end_doubt_by_renewal(&mut self, now: Time) -> bool {
        self.doubted_since.take_if(|since| now - *since >= timing::STALL).is_some()
    }
}
