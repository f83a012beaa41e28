//! A `CHECK` that refuses a row speaks of the present, as "sold out" must.
//!
//! A row's lock shows that the row is current only while its table keeps its storage and its constraints. A write that
//! succeeds learns of their change at its commit, which a refused one never reaches.

use transaction::Transaction;
use types::code;

use super::Context;
use crate::failure::{Failure, Outcome};

impl Context {
    /// Whether a write's failure is such a refusal, at a snapshot that may be older than the statement.
    #[inline]
    pub fn may_be_outdated_refusal(&self, transaction: &Transaction, failure: &Failure) -> bool {
        matches!(failure, Failure::Sql(error) if error.code == code::CHECK_VIOLATION)
            && !self.locks_keys()
            && !self.is_alone.get()
            && !transaction.has_changed_schema()
    }

    /// Fails if a table that the transaction has used has been changed or rewritten since its snapshot. That of the
    /// refused row may only have been read so far.
    pub async fn confirm_refusal(&self, transaction: &Transaction) -> Outcome<()> {
        let (database, then) = (&self.services.database, transaction.schema_version().await?);
        let now = transaction.delegate(database.begin_internal(), Transaction::schema_version).await?;
        let has_changed = |(table, _)| database.may_have_changed(table, then, now);
        match transaction.used_tables().into_iter().any(has_changed) {
            true => Err(transaction::Error::SchemaChanged.into()),
            false => Ok(()),
        }
    }
}
