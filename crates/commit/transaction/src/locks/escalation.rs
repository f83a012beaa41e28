//! Locking a table in place of its rows, for a write of very many.
//!
//! A table is taken bucket by bucket, and only where nobody else is at any of its rows. Elsewhere the rows are locked
//! one by one, as ever. So to escalate never waits, and never fails a write.

use crate::locks::queue_entries::{MOST_KEYS_AT_ONCE, Standing};
use crate::{Result, Transaction};
use protocol::Key;
use protocol::message::check::QueueMode;
use std::collections::BTreeSet;
use std::time::Duration;

/// For each, a checker looks at all that it knows of the table in one bucket.
pub(super) const TABLES_AT_ONCE: usize = 16;

impl Transaction {
    /// Takes those of the tables of `rows` that are free, so that to [lock](Self::lock) the rows costs nothing for each.
    pub async fn escalate(&self, rows: &[Key]) -> Result<()> {
        let mut tables = BTreeSet::new();
        for row in rows.iter().filter(|row| self.state().queue_entries.table_over(row).is_none()) {
            tables.insert(Key::from(&row[..Key::PREFIX_LENGTH]));
        }
        let topology = self.database.assigned_topology().await?;
        let has_one_checker = |table: &&Key| topology.checkers.get(table).0.end >= table.prefix_end();
        let is_shared = |table: &&Key| !self.state().staged.contains(table);
        let tables = Vec::from_iter(tables.iter().filter(has_one_checker).filter(is_shared).map(Some));
        for tables in tables.chunks(TABLES_AT_ONCE) {
            let taken = self.pick_some(tables, tables.len(), QueueMode::Table).await?.taken;
            if !taken.is_empty() {
                let (now, _) = self.database.fresh_epoch(Duration::ZERO).await?;
                let taken = taken.into_iter().filter_map(|place| tables[place]);
                self.state().queue_entries.tables.extend(taken.map(|table| (table.clone(), now)));
            }
        }
        Ok(())
    }

    /// As the lock grant at a row would, has the statement run again if one of `keys` changed before its table was taken.
    pub(super) async fn catch_up_with_tables(&self, keys: &[Key]) -> Result<()> {
        let taken_at = |key: &Key| self.state().queue_entries.table_over(key).map(|(_, epoch)| *epoch);
        for keys in keys.chunks(MOST_KEYS_AT_ONCE) {
            let Some(latest) = keys.iter().filter_map(taken_at).max() else { continue };
            let covered = Vec::from_iter(keys.iter().filter(|key| taken_at(key).is_some()).cloned());
            self.catch_up_if_changed(&covered, latest).await?;
        }
        Ok(())
    }

    pub(super) fn rely_on_table_over(&self, row: &Key, standing: Standing) {
        let queue_entries = &mut self.state().queue_entries;
        if let Some(table) = queue_entries.table_over(row).map(|(table, _)| table.clone()) {
            queue_entries.raise(&table, standing, QueueMode::Table);
        }
    }
}
