//! Locks that are requested on a guess.
//!
//! A [head start](crate::state::head_start) requests a *foreseen* lock for a routine that has yet to begin. That is no queue
//! entry of the transaction, so nothing shows it or relies on it. And a statement requests *expected* locks beside the read
//! of their rows, which it may go on to reject.
//!
//! Invariant: nobody is refused a row for either. The checker first recalls it, and the gateway gives it back unless a
//! statement has wanted it by then. The answer to a request that may have been recalled is never used.

use super::by_partition;
use super::queue_entries::Ahead;
use super::request::PendingRequest;
use crate::admission::backlog::Backlog;
use crate::state::State;
use crate::{LockMode, Transaction};
use protocol::message::check::{LockRequest, Precedence, Question, QueueMode, WaitLimit};
use protocol::{ClusterVersion, Key, Node, NodeId};

pub(super) struct ForeseenLock {
    checker: NodeId,
    /// In order.
    keys: Vec<Key>,
    mode: QueueMode,
    pending: PendingRequest,
}

impl Transaction {
    /// Returns whether it has asked.
    pub(crate) fn request_foreseen_lock(&self, keys: &[Key], mode: LockMode) -> bool {
        let (topology, mode) = (self.database.topology(), mode.queue_mode());
        if topology.cluster_version < ClusterVersion::V11
            || !self.state().queue_entries.is_empty()
            || self.will_wait_for_leader(keys, mode)
            || self.backs_off(keys)
        {
            return false;
        }
        let wanted = self.still_to_request(keys, mode, false);
        let Some(keys) = by_partition(&wanted, &topology).next() else { return false };
        let Some(checker) = topology.checkers.get(keys[0]).1.map(|owner| owner.node) else { return false };
        if !self.database.backlog(checker, Backlog::try_admit) {
            return false;
        }
        let (request, mut pending) = (self.lock_request(checker, keys, mode), PendingRequest::default());
        let (request, wait) =
            (LockRequest { precedence: Precedence::Foreseen, ..request }, WaitLimit::UntilChanged);
        let (id, check) = (request.transaction, self.check_with_lock_request(checker, keys, mode));
        pending.ask(&self.database, checker, Question::Lock { request, wait, check });
        self.database.checkers(|checkers| checkers.note_foreseen(id));
        let keys = keys.iter().copied().cloned().collect();
        self.state().queue_entries.foreseen = Some(Box::new(ForeseenLock { checker, keys, mode, pending }));
        true
    }

    /// A statement asks for these locks. They take the place of the foreseen one, if that is among them and has not been recalled.
    #[inline]
    pub(super) fn claim_foreseen_lock(&self, wanted: &[Key], wanted_mode: LockMode) {
        let state = &mut *self.state();
        let is_wanted = |it: &mut Box<ForeseenLock>| {
            it.mode == wanted_mode.queue_mode() && it.keys.iter().all(|key| wanted.contains(key))
        };
        let Some(foreseen) = state.queue_entries.foreseen.take_if(is_wanted) else { return };
        let ForeseenLock { checker, keys, mode, pending } = *foreseen;
        if self.database.checkers(|checkers| checkers.expect_foreseen(state.id, checker, &keys)) {
            keys.iter().for_each(|key| state.queue_entries.queue(key, checker, mode));
            state.queue_entries.ahead = Some(Ahead::new(&Vec::from_iter(&keys), mode, pending, true));
        }
    }

    /// For a request of `keys` that travels beside their read. A recall gives up whole queue entries, so they must be new.
    pub(super) fn precedence_of_expected(&self, keys: &[&Key]) -> Precedence {
        let are_new = keys.iter().all(|key| self.state().queue_entries.checker_of(key).is_none());
        let may_be_recalled = are_new && self.database.cluster_version() >= ClusterVersion::V11;
        if may_be_recalled { Precedence::Expected } else { Precedence::None }
    }

    /// The statement wants `keys`. Returns the request that was sent ahead for them, unless that has been recalled.
    pub(super) fn take_request_ahead(&self, keys: &[&Key], mode: QueueMode) -> Option<Ahead> {
        let state = &mut *self.state();
        let ahead = state.queue_entries.ahead.take().filter(|ahead| ahead.covers(keys, mode))?;
        self.database.checkers(|checkers| checkers.want(state.id, keys)).then_some(ahead)
    }

    /// Due before any other lock request, since a recall ends the transaction's whole lease.
    #[inline]
    pub(super) fn give_up_foreseen_lock(&self, state: &mut State) {
        if state.queue_entries.foreseen.take().is_some() {
            self.abandon_early_checks(state);
            self.leave_all_queues(state);
        }
    }
}
