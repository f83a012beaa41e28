//! Holding back the checks of a transaction that has locked nothing, while their checker is behind.
//!
//! Any other has had to get a [permit](crate::admission::backlog) for its first lock request. Inserts and deltas would have
//! none, and so could swamp a checker and everybody's contested rows there.
//!
//! Invariant: a transaction that waits here holds no lock and no intent.

use crate::admission::limiter::Permit;
use crate::state::State;
use crate::{Result, Transaction};
use protocol::{Node, NodeId, limits};

impl Transaction {
    /// Whether it would have to get a permit to ask `checker`.
    pub(super) fn needs_permit_of(&self, state: &State, checker: NodeId) -> bool {
        state.queue_entries.is_empty()
            && !state.is_internal
            && self.database.backlog(checker, |backlog| backlog.limiter.is_cut_back())
    }

    /// The first of its checkers that is behind, if it is to wait for that.
    pub(super) fn checker_to_wait_for(&self) -> Option<NodeId> {
        let state = &*self.state();
        if !state.queue_entries.is_empty() || !self.database.is_any_checker_behind() {
            return None;
        }
        let topology = self.database.topology();
        let keys = state.writes.iter().take(limits::SHORT_LIST);
        let mut checkers = keys.filter_map(|(key, _)| Some(topology.checkers.get(key).1.as_ref()?.node));
        checkers.find(|checker| self.needs_permit_of(state, *checker))
    }

    /// It gets none from a checker that is silent or may have been replaced, and then goes on without.
    pub(super) async fn await_permit_of(&self, checker: NodeId) -> Result<Option<Permit>> {
        if let Some(permit) = self.database.backlog(checker, |backlog| backlog.limiter.try_acquire()) {
            return Ok(Some(permit));
        }
        self.abandon_early_checks(&mut self.state());
        Ok(self.aside(self.database.permit_of(checker)).await)
    }
}
