//! Queueing for the parents of a load whose rows make no ordinary writes, where keys are locked.

use catalog::Table;
use context::failure::Outcome;
use context::{Context, Side};
use protocol::limits;
use transaction::{LockMode, Reading, Transaction};
use types::Value;

use super::{Keys, key_of_child, parents_without_nulls, rows_behind_entries};

/// For each foreign key, those that new rows have named and that it has not queued for yet.
#[derive(Default)]
pub struct CopiedParents(Vec<Keys>);

impl CopiedParents {
    pub fn note(&mut self, table: &Table, row: &[Value]) {
        self.0.resize_with(table.foreign_keys.len(), Keys::new);
        for (key, keys) in table.foreign_keys.iter().zip(&mut self.0) {
            keys.insert(key_of_child(key, row));
        }
    }

    pub fn are_many(&self) -> bool {
        self.0.iter().any(|keys| keys.len() >= limits::KEYS_PER_TURN)
    }

    /// The parents of a deferred key are only noted for the commit, and so are all if the statement `locks_later`.
    pub async fn queue(
        self,
        context: &Context,
        transaction: &Transaction,
        table: &Table,
        locks_later: bool,
    ) -> Outcome<()> {
        for (key, keys) in
            table.foreign_keys.iter().zip(self.0).filter(|it| context.enforces(table, it.0, Side::Child))
        {
            let is_later = locks_later || context.is_deferred(key);
            let mode = if is_later { LockMode::ChildAtCommit } else { LockMode::Child };
            let mut parents = parents_without_nulls(context, key, keys)?;
            if context.catalog().table(key.parent).indexes[0].oid != key.parent_index {
                let found = transaction.get(&parents, Reading::Schema).await?;
                parents.extend(rows_behind_entries(&context.catalog(), key, &parents, &found)?);
            }
            transaction.hint(&parents, mode, context.lock_wait()).await?;
        }
        Ok(())
    }
}
