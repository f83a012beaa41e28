//! Finds the rows of an `UPDATE` or a `DELETE`, and locks them.
//!
//! Under READ COMMITTED, a write that has waited for a row looks again by itself, while the rest of its statement or
//! routine stands. As in PostgreSQL, it then keeps to the rows that it had found, and sees all other rows as it did at first.

use std::pin::pin;

use planner::expression::Expr;
use planner::plan::{Action, KeyValues, LockScope, Node, Plan, Scan, Write};
use protocol::Key;
use transaction::{FoundRows, Isolation, LockMode, Reading};

use super::Execution;
use super::lock::{MOST_LOCKS, escalate_beyond, lock_rows, uncharged_if_many};
use super::memory::Spool;
use crate::failure::{Failure, Outcome};
use crate::table_locks;

impl Execution<'_> {
    /// Leaves the rows of `input` in `rows`, and returns their keys.
    pub(super) async fn find_and_lock(
        &self,
        write: &Write,
        input: &Plan,
        rows: &mut Spool<'_>,
    ) -> Outcome<Vec<Key>> {
        let (transaction, outlasts_run) = (self.transaction, self.is_all_about_its_rows(input));
        let is_read_committed = transaction.isolation() == Isolation::ReadCommitted;
        // What was read at the old snapshot could not be told from what is read at the new.
        let looks_again =
            is_read_committed && self.program.nesting.may_find_rows_again && !self.has_read.get();
        let mut found = if outlasts_run { transaction.swap_found_rows(None) } else { None };
        loop {
            let keys = self.find(write, input, rows, found.as_mut()).await?;
            let snapshot = transaction.working_snapshot().await?;
            let locked = self.lock_found(write, &keys, looks_again).await;
            let is_rerun = locked.as_ref().is_err_and(Failure::is_rerun);
            if matches!(locked, Ok(false))
                || is_rerun && outlasts_run && (is_read_committed || keys.len() > 1)
            {
                found = Some(governor::uncharged(|| transaction.found_rows(keys.clone(), snapshot, found)));
            }
            if !matches!(locked, Ok(false)) {
                if outlasts_run {
                    transaction.swap_found_rows(found);
                }
                return locked.map(|_| keys);
            }
            keys.iter().for_each(|key| _ = self.changed.borrow_mut().remove(key));
            self.rescans.take();
            rows.clear();
        }
    }

    async fn find(
        &self,
        write: &Write,
        input: &Plan,
        rows: &mut Spool<'_>,
        mut found: Option<&mut FoundRows>,
    ) -> Outcome<Vec<Key>> {
        self.second_look.set(found.as_ref().map(|found| (write.first, found.first_snapshot())));
        let (mut cursor, mut keys, mut scratch) = (self.open(input), Vec::new(), Vec::new());
        while cursor.next().await? {
            let key = write.layout.row_key(&self.frame.borrow()[write.first..], &mut scratch);
            if let Some(found) = &mut found {
                let marker = table_locks::marker_of_moves(write.layout.table.oid);
                if !Box::pin(self.transaction.is_about(found, &key, marker)).await? {
                    continue;
                }
            }
            if self.is_first_change(input, &key) {
                keys.push(key);
                rows.push()?;
            }
            if self.may_rewrite
                && rows.outgrows(self.context.services.bulk.changed_bytes)
                && !self.is_watched(write)
            {
                return Err(Failure::TooManyRows);
            }
        }
        self.second_look.set(None);
        Ok(keys)
    }

    /// A join may find a row twice, and two parts of a statement may. It is changed once.
    pub(super) fn is_first_change(&self, input: &Plan, key: &Key) -> bool {
        let may_repeat = !input.inputs.is_empty() || !self.program.ctes.is_empty();
        !may_repeat || self.changed.borrow_mut().insert(key.clone())
    }

    /// False if one has changed and the caller `looks_again`. For any other caller the statement is run again.
    pub(super) async fn lock_found(&self, write: &Write, rows: &[Key], looks_again: bool) -> Outcome<bool> {
        let both;
        let (keys, mode) = match &write.action {
            _ if rows.is_empty() => return Ok(true),
            Action::Update(update) if !update.counters.is_empty() => return Ok(true),
            Action::Delete if self.context.locks_keys() => {
                // Asked for at once, a row is given back if whoever shares its key turns out to wait for it.
                both = self.in_scope(rows.to_vec(), LockScope::Both);
                (&both[..], LockMode::Update)
            }
            _ => (rows, LockMode::Write),
        };
        let (transaction, wait) = (self.transaction, self.context.lock_wait());
        escalate_beyond(MOST_LOCKS, transaction, keys).await?;
        if looks_again {
            let locking = Box::pin(transaction.lock_or_move_on(keys, mode, wait));
            return Ok(uncharged_if_many(keys, pin!(locking)).await?);
        }
        Ok(lock_rows(transaction, keys, mode, wait).await.map(|()| true)?)
    }

    /// During a second look, only the table that is written is read at the newer snapshot.
    pub(super) fn reading_of(&self, scan: &Scan) -> Reading {
        match self.second_look.get() {
            Some((written, _)) if written == scan.first => scan.reading,
            _ => self.snapshot_of_first_look().map_or(scan.reading, Reading::Earlier),
        }
    }

    fn snapshot_of_first_look(&self) -> Option<protocol::Epoch> {
        let of_caller = || self.caller.filter(|it| !it.is_volatile)?.execution.snapshot_of_first_look();
        self.second_look.get().map(|(_, snapshot)| snapshot).or_else(of_caller)
    }

    /// Whether no other rows decide which rows the statement is about. Only then may a second run of all of it leave
    /// out those that the first did not find.
    fn is_all_about_its_rows(&self, input: &Plan) -> bool {
        let Node::Scan(scan) = &input.node else { return false };
        let bounds = scan.access.ranges.iter().flat_map(|bounds| {
            let prefix = bounds.prefix.iter().filter_map(|values| match values {
                KeyValues::One(value) | KeyValues::Any(value) => Some(value),
                KeyValues::Null => None,
            });
            prefix.chain(bounds.limits.iter().map(|limit| &limit.1)).chain(&bounds.pattern)
        });
        let is_plain = |condition: &Expr| !condition.waits() && !condition.is_volatile();
        self.caller.is_none()
            && self.program.ctes.is_empty()
            && scan.filter.iter().chain(bounds).all(is_plain)
    }
}
