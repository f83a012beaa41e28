//! The lock that a [head start](crate::state::head_start) requests for a routine which has yet to begin.
//!
//! Invariant: until a statement asks for that very lock, no client can notice it. It is no queue entry of the transaction, so
//! nothing shows it or relies on it. And its checker recalls it for whoever else wants the row, before refusing anybody.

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
        self.database.checkers(|checkers| checkers.mark_foreseen(id, true));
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
        if self.database.checkers(|checkers| checkers.mark_foreseen(state.id, false)) {
            keys.iter().for_each(|key| state.queue_entries.queue(key, checker, mode));
            state.queue_entries.ahead = Some(Ahead::new(&Vec::from_iter(&keys), mode, pending, true));
        }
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
