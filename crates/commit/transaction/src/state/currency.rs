//! Finding out that a row is current, without a place in its queue.
//!
//! Invariant: a row counts as current only if it is the same at an epoch that is asked for after the question, and so
//! follows every commit that had been acknowledged by then.

use crate::{Error, Result, Transaction};
use protocol::message::read::{Answer, Lookup};
use protocol::row::Columns;
use protocol::{Key, TableId};
use std::time::Duration;

impl Transaction {
    /// Reads all of a row, and says whether it is still as the snapshot shows it. False if in doubt. Fails if one of
    /// the `definitions` of its table has changed, as a write of the row would.
    pub async fn read_is_current(&self, key: &Key, definitions: &[TableId]) -> Result<bool> {
        let (keys, snapshot) = (std::slice::from_ref(key), self.snapshot().await?);
        if self.state().writes.get(key).is_some() || self.has_changed_schema() {
            return Ok(false);
        }
        let (seen, present) = (self.get(keys, Columns::ALL).await?.remove(0), self.present().await?);
        if present <= snapshot {
            return Ok(true);
        }
        self.database.know_schema_through(present).await?;
        // The table's rows may be stored elsewhere by now, or its constraint may be gone.
        if definitions.iter().any(|&table| self.database.may_have_changed(table, snapshot, present)) {
            return Err(Error::SchemaChanged);
        }
        let lookup = Lookup::Key(key.clone());
        let now = self.database.read(present, lookup, Duration::ZERO, false, &self.state().inflow);
        Ok(matches!(now.await?, Answer::Row(row) if row == seen))
    }
}
