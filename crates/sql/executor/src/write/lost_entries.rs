//! Removes the entries of old rows for which an index's expression fails by now, as when a domain has gained a check.
//!
//! Such an entry cannot be found by its key, so the whole index is searched for those that lead to the row.

use std::collections::BTreeMap;

use context::failure::Outcome;
use planner::plan::Layout;
use protocol::{HashSet, Key};
use transaction::{Reading, Transaction, existence_key};
use types::{Error, Result, Value};

use crate::TableReader;

/// The keys of such rows of one table, by the place of the index.
#[derive(Default)]
pub(super) struct LostEntries(BTreeMap<usize, HashSet<Key>>);

impl LostEntries {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// For an `old` row whose entries gave this `error`. It stands while the index is being filled, since only the
    /// deletion of the very key conflicts with a filling that is about to add it.
    #[cold]
    pub fn add(&mut self, layout: &Layout, index: usize, old: Option<&[Value]>, error: Error) -> Result<()> {
        let old = old.filter(|_| layout.table.indexes[index].ready).ok_or(error)?;
        self.0.entry(index).or_default().insert(layout.row_key(old, &mut Vec::new()));
        Ok(())
    }

    /// Due before any new entry is written. Returns the unique keys that are given up, and the key locks of their rows.
    ///
    /// These reads need no validation. Whoever changes one of the entries also writes its row.
    pub async fn remove(&self, transaction: &Transaction, layout: &Layout) -> Outcome<Vec<Key>> {
        let mut vacated = Vec::new();
        for (&index, rows) in &self.0 {
            let mut reader = TableReader::of_storage(layout.indexes[index].storage, Reading::Untracked);
            while let Some(page) = reader.next_stored(transaction).await? {
                for (key, entry) in governor::paced(page) {
                    let Some(row_key) = rows.get(&Layout::decode_entry(&entry)?) else { continue };
                    if layout.table.indexes[index].is_unique() {
                        vacated.extend([key.clone(), existence_key(row_key)]);
                    }
                    transaction.delete(key)?;
                }
            }
        }
        Ok(vacated)
    }
}
