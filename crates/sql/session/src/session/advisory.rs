//! When a statement's calls of the functions for a session's advisory locks take effect.

use std::time::Duration;

use context::failure::Failure;

use super::Session;

impl Session {
    /// Lets the search for deadlocks see that those who wait for the session's locks wait for its transaction.
    pub(super) fn show_advisory_locks(&self) {
        self.open.iter().for_each(|open| open.transaction.set_presence(self.context.locks.presence()));
    }

    /// A statement that has failed may yet be run again, so it is settled only once its client is to be told.
    pub(super) async fn end_advisory_statement(&self, failure: Option<&Failure>) {
        match failure {
            None => self.settle_advisory_locks(false, None).await,
            // A rollback frees none of the session's locks, so another try would be in the same deadlock.
            Some(failure) if failure.is_deadlock() => self.context.locks.have_changed.set(true),
            Some(_) => {}
        }
    }

    /// A statement that `is_undone` is one that the client is asked to send again, so it keeps no lock that it has taken.
    pub(super) async fn settle_advisory_locks(&self, is_undone: bool, patience: Option<Duration>) {
        self.context.locks.settle(self.open.as_ref().map(|open| &*open.transaction), is_undone);
        self.context.locks.give_up(&self.context.services, self.open.is_some(), patience).await;
    }
}
