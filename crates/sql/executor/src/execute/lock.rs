//! FOR UPDATE and FOR SHARE: finds the rows, locks them, and only then hands them on.

use planner::plan::{Lock, LockScope, LockWait, Plan};
use protocol::{Key, TableId};
use transaction::{Isolation, LockMode, Wait, existence_key};
use types::{Error, code};

use super::Execution;
use super::apply::{Change, Changes};
use crate::failure::Outcome;

/// A lock on a further new row is taken for one on an old row, which costs a run of the statement.
const MOST_INSERTED_KEYS: usize = 1 << 14;

/// `FOR UPDATE` and `FOR SHARE` fail where a transaction would hold more keys than this. The locks that go with writes are
/// bounded by the size of those.
const MOST_LOCKS: usize = 1 << 21;

impl Execution<'_> {
    pub(super) async fn lock(&self, lock: &Lock, input: &Plan) -> Outcome<()> {
        let mode = lock.mode;
        // A routine's next statement must see what the lock's sharers have committed, but it has the snapshot of the
        // statement that called it.
        let is_read_committed = self.transaction.isolation() == Isolation::ReadCommitted;
        let must_see_sharers = self.caller.is_some() && is_read_committed && mode != LockMode::Share;
        if must_see_sharers && !self.outermost().can_start_again {
            return Err(
                Error::unsupported("FOR UPDATE in a routine that COPY calls at READ COMMITTED").into()
            );
        }
        let mut wanted = self.rows_wanted(&lock.limit).await?;
        let (queues, table) =
            (&self.context.services.queues, lock.tables.first().map_or(0, |it| it.0.table.oid));
        let mut batch =
            if lock.wait == LockWait::Skip { queues.candidates_for(table, wanted) } else { wanted };
        let mut skipped = 0;
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        while wanted > 0 {
            let mut keys = Vec::new();
            while rows.len() < batch && cursor.next().await? {
                rows.push()?;
                keys.push(self.in_scope(self.locked_keys(lock), lock.scope));
            }
            let Some(last) = rows.len().checked_sub(1) else { break };
            self.check_room_for_locks(&keys[..keys.len().min(wanted)])?;
            let taken = match lock.wait {
                LockWait::Skip => {
                    let taken = self.transaction.lock_free_rows(&keys, wanted, mode).await?;
                    let reached = taken.last().filter(|_| taken.len() == wanted).unwrap_or(&last);
                    skipped += reached + 1 - taken.len();
                    queues.note_skipped(table, skipped);
                    taken
                }
                wait => {
                    let wait = if wait == LockWait::Fail { Wait::No } else { self.context.lock_wait() };
                    self.transaction.lock(&keys.concat(), mode, wait).await?;
                    (0..=last).collect()
                }
            };
            wanted -= taken.len();
            // TRUNCATE and a rewrite change the rows without writing their keys, so no lock keeps those out.
            for (layout, _) in lock.tables.iter().filter(|_| !taken.is_empty()) {
                self.transaction.guard_schema(TableId(layout.table.oid));
            }
            for place in taken {
                self.transaction.note_lock_is_asked_for();
                if must_see_sharers && self.may_have_missed_sharers(&keys[place]) {
                    self.outermost().has_missed_sharers.set(true);
                }
                // A row that is never fetched would be kept from the rivals that it is meant for.
                if lock.wait == LockWait::Skip {
                    self.context.check_effect()?;
                }
                self.emit_row(&input.live, rows.row(place)).await;
            }
            rows.restore(last);
            rows.clear();
            batch = batch.saturating_mul(4);
        }
        if wanted > 0 && lock.wait == LockWait::Skip {
            self.transaction.check_none_is_missed()?;
        }
        Ok(())
    }

    fn check_room_for_locks(&self, rows: &[Vec<Key>]) -> types::Result<()> {
        let room = MOST_LOCKS.saturating_sub(self.transaction.locks_held());
        if rows.iter().flatten().filter(|key| !self.transaction.has_locked(key)).nth(room).is_none() {
            return Ok(());
        }
        let message = format!("a transaction cannot hold more than {MOST_LOCKS} row locks");
        Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message))
    }

    /// Remembers the unique keys of the new rows that a routine may go on to lock.
    pub(super) fn note_inserted_keys(&self, changes: &[Changes]) -> Outcome<()> {
        let (mut inserted, mut scratch) = (self.outermost().inserted_keys.borrow_mut(), Vec::new());
        for Changes { layout, rows, .. } in changes {
            if self.caller.is_none() && layout.table.triggers.is_empty() {
                continue;
            }
            for change in rows {
                let Change::Row { old: None, new: Some(row) } = change else { continue };
                if inserted.len() >= MOST_INSERTED_KEYS {
                    return Ok(());
                }
                for index in 0..layout.indexes.len() {
                    let entry =
                        layout.entry(index, row, self.context, &mut scratch)?.filter(|entry| entry.unique);
                    inserted
                        .extend(entry.into_iter().flat_map(|entry| [existence_key(&entry.key), entry.key]));
                }
            }
        }
        Ok(())
    }

    /// As [`transaction::Transaction::may_have_missed_sharers`], but for the rows that the statement has inserted.
    pub(super) fn may_have_missed_sharers(&self, keys: &[Key]) -> bool {
        let inserted = self.outermost().inserted_keys.borrow();
        let mut others = keys.iter().filter(|key| !inserted.contains(*key));
        others.any(|key| self.transaction.may_have_missed_sharers(std::slice::from_ref(key)))
    }

    /// The keys to lock for these rows. A row's own stands for its contents, and the one beside it for its key.
    pub(super) fn in_scope(&self, rows: Vec<Key>, scope: LockScope) -> Vec<Key> {
        match scope {
            LockScope::Key if self.context.locks_keys() => rows.iter().map(existence_key).collect(),
            LockScope::Both if self.context.locks_keys() => {
                rows.into_iter().flat_map(|row| [row.clone(), existence_key(&row)]).collect()
            }
            _ => rows,
        }
    }

    /// A table that an outer join did not match has no row to lock.
    fn locked_keys(&self, lock: &Lock) -> Vec<Key> {
        let (frame, mut scratch) = (self.frame.borrow(), Vec::new());
        let matched = lock.tables.iter().filter(|(layout, first)| !frame[first + layout.key[0]].is_null());
        matched.map(|(layout, first)| layout.row_key(&frame[*first..], &mut scratch)).collect()
    }
}
