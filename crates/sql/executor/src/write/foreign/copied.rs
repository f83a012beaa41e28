//! Queueing for the parents of a `COPY` whose rows make no ordinary writes, where keys are locked.

use catalog::Table;
use context::Context;
use context::failure::Outcome;
use protocol::limits;
use transaction::{LockMode, Reading, Transaction};
use types::Value;

use super::{Keys, key_of, parents_without_nulls, rows_behind_entries};

/// For each foreign key, those that new rows have named and that it has not queued for yet.
#[derive(Default)]
pub struct CopiedParents(Vec<Keys>);

impl CopiedParents {
    pub fn note(&mut self, table: &Table, row: &[Value]) {
        self.0.resize_with(table.foreign_keys.len(), Keys::new);
        for (key, keys) in table.foreign_keys.iter().zip(&mut self.0) {
            keys.insert(key_of(&key.columns, row));
        }
    }

    pub fn are_many(&self) -> bool {
        self.0.iter().any(|keys| keys.len() >= limits::KEYS_PER_TURN)
    }

    pub async fn queue(self, context: &Context, transaction: &Transaction, table: &Table) -> Outcome<()> {
        for (key, keys) in table.foreign_keys.iter().zip(self.0).filter(|it| !context.is_deferred(it.0)) {
            if transaction.locks_held() + keys.len() > transaction::MOST_LOCKS_OF_BULK_WORK {
                break;
            }
            let mut parents = parents_without_nulls(context, key, keys)?;
            if context.catalog().table(key.parent).indexes[0].oid != key.parent_index {
                let found = transaction.get(&parents, Reading::Schema).await?;
                parents.extend(rows_behind_entries(&context.catalog(), key, &parents, &found)?);
            }
            transaction.hint(&parents, LockMode::Child, context.lock_wait()).await?;
        }
        Ok(())
    }
}
