//! Keeping a transaction that holds locks able to commit, however long it is idle or waits.
//!
//! A checker forgets old changes, and one that has just been given keys knows only their last second. So what such a
//! transaction has done is confirmed again in the background, and its [bases](super::read_committed) stay young.
//!
//! This serves READ COMMITTED, and a transaction at any level that has only locked. One that writes at a stronger
//! level is judged from its snapshot.

use super::read_committed::ASKED_AT_ONCE;
use crate::stream::Stream;
use crate::{Database, Isolation, Transaction};
use protocol::Node;
use std::rc::Weak;

impl Database {
    /// Returns once a transaction has held a lock for so long that [`Self::confirm_long_holder`] may have work.
    pub async fn await_long_holder(&self) {
        let limit = self.config().confirm_statements_after;
        loop {
            self.sleep(limit / 2).await;
            let oldest = self.checkers(|checkers| checkers.oldest_holder());
            if self
                .stream(Stream::newest_epoch)
                .zip(oldest)
                .is_some_and(|(now, then)| now.since(then) > limit)
            {
                return;
            }
        }
    }

    /// May run beside anything that the transaction does, and does not keep it from ending. If a checker objects,
    /// nothing changes, and the commit will meet that objection.
    pub async fn confirm_long_holder(&self, transaction: Weak<Transaction>) -> Option<()> {
        let (present, topology) = (self.stream(Stream::newest_epoch)?, self.topology());
        let (confirmation, to, mut read_write_sets) = {
            let transaction = transaction.upgrade()?;
            // Its statement may have been preempted in the middle of anything.
            let mut state = transaction.state.try_borrow_mut().ok()?;
            let has_bases = match state.isolation {
                Isolation::ReadCommitted => !state.queue_entries.is_empty(),
                _ => !state.changes_anything() && state.queue_entries.has_locks(),
            };
            // A larger one would keep the thread from all its sessions for too long.
            let is_small = state.writes.mark().max(state.reads.mark()) <= self.config().most_exact_reads;
            let is_due =
                has_bases && is_small && state.has_old_base(present, self.config().confirm_statements_after);
            if !is_due || topology.checkers.values().any(Option::is_none) {
                return None;
            }
            let (confirmation, to) = state.begin_confirmation(present);
            (confirmation, to, state.earlier_read_write_sets(&topology, &governor::Pace::default()))
        };
        while !read_write_sets.is_empty() {
            let some = read_write_sets.split_off(read_write_sets.len().saturating_sub(ASKED_AT_ONCE));
            self.confirm_read_write_sets(some, to).await.ok()?;
        }
        transaction.upgrade()?.state.try_borrow_mut().ok()?.end_confirmation(confirmation);
        Some(())
    }
}

impl Transaction {
    /// Whether it has been confirmed past its snapshot, so that a commit from a newer one is the surer.
    pub(crate) fn should_renew_snapshot(&self) -> bool {
        let state = self.state();
        let is_behind = state.first_base() > state.snapshot() || state.statements.has_gone_back();
        state.isolation == Isolation::ReadCommitted && is_behind
    }
}
