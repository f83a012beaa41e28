//! When a transaction's writes are [spilled](Spill), and what that does to its savepoints and cursors.
//!
//! Invariant: no rollback goes back past a spill, nor into one that has failed.

use std::cell::Cell;

use bulk::load::{self, Spill};
use catalog::Catalog;
use context::failure::{Failure, Outcome};
use protocol::{HashMap, Key, TableId};
use transaction::Transaction;

use super::Session;
use super::portal::Progress;
use super::rest::Rest;

impl Session {
    #[inline]
    pub(super) fn spill_due(&self, is_committing: bool) -> Option<Spill> {
        let open = self.open.as_ref()?;
        let spill = Spill::due(&self.context, &open.transaction, is_committing)?;
        let is_needed = spill == Spill::Overflow || is_committing;
        (is_needed || self.savepoints_with_writes() == open.lost_savepoints).then_some(spill)
    }

    /// How many of the oldest savepoints have writes after them.
    fn savepoints_with_writes(&self) -> usize {
        let open = self.open.as_ref().expect("a spill is made in a transaction");
        open.savepoints.partition_point(|(_, savepoint, _)| open.transaction.has_written_since(*savepoint))
    }

    /// Savepoints that have no writes after them are kept, as if they had been made afterwards.
    pub(super) async fn spill(&mut self, spill: Spill) -> Outcome<()> {
        self.run_portals_ahead().await?;
        let (lost, has_begun) = (self.savepoints_with_writes(), Cell::new(false));
        let transaction = self.begin().transaction.clone();
        let replaced = Vec::from_iter(self.rests().map(|rest| rest.replaced_rows(&transaction)));
        let old_catalog = self.context.catalog();
        let run = async |session: &Session, transaction: &Transaction| {
            spill.run(&session.context, transaction, || has_begun.set(true)).await
        };
        let spilled = if spill == Spill::Staged {
            // It changes no table's definition, so it needs no newer snapshot.
            self.within_statement(&transaction, std::pin::pin!(run(self, &transaction))).await
        } else {
            self.edit_catalog(run).await
        };
        if has_begun.get() && self.context.state.borrow().staged.has_rows() {
            let moves = moved_storage(&old_catalog, &self.context.catalog());
            let new_key = |key: &Key| match key.table().and_then(|old| moves.get(&old)) {
                Some(&new) => Key::new(key.bucket(), new, key.columns()),
                None => key.clone(),
            };
            self.rests()
                .zip(replaced)
                .for_each(|(rest, replaced)| rest.follow_spill(&replaced, new_key, &transaction));
        }
        let open = self.open.as_mut().expect("a spill is made in a transaction");
        if has_begun.get() {
            let kept_from = if spilled.is_ok() { lost } else { open.savepoints.len() };
            open.lost_savepoints = open.lost_savepoints.max(kept_from);
            let state = self.context.state.borrow();
            for (_, savepoint, saved) in &mut open.savepoints[kept_from..] {
                *savepoint = open.transaction.savepoint();
                saved.catalog = state.catalog.clone();
                saved.staged = state.staged.clone();
            }
        }
        spilled
    }

    fn rests(&mut self) -> impl Iterator<Item = &mut Rest> {
        self.portals.iter_mut().filter_map(|portal| match &mut portal.progress {
            Progress::Fetching(rest, _) => Some(rest),
            _ => None,
        })
    }

    /// Commits as a load does, after a commit has met `failure` for want of time or of a lock. Fails as before if that is of no use.
    pub(super) async fn commit_as_load(&mut self, failure: Failure) -> Outcome<()> {
        let transaction = self.begin().transaction.clone();
        if failure.is_timeout() && Spill::may_rescue(&self.context, &transaction) {
            self.spill(Spill::FailedCommit).await?;
        }
        let open = self.open.as_ref().expect("a spill is made in a transaction");
        if !self.context.state.borrow().staged.has_rows()
            && !load::may_catch_up(&self.context, &transaction, &open.before.catalog, &failure)
        {
            return Err(failure);
        }
        executor::change_list::require_change_list(&self.context, &open.transaction, &open.before.catalog)
            .await?;
        self.commit_load(open).await
    }
}

/// The new storage of the rows of each table that has got any, by its old.
fn moved_storage(old: &Catalog, new: &Catalog) -> HashMap<TableId, TableId> {
    let lasting = old.tables().filter(|table| new.exists(table.oid));
    let storages =
        lasting.map(|table| [table, new.table(table.oid)].map(|it| TableId(it.indexes[0].storage)));
    storages.filter(|[old, new]| old != new).map(|[old, new]| (old, new)).collect()
}
