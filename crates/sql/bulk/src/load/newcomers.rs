//! Keeps a [rewrite](super::rewrite) at READ COMMITTED to the rows that its statement would have found at first.
//!
//! The copy must have every row as it is once the table is locked, and others have gone on writing until then. Only the
//! rows that they wrote are in doubt, so only those are looked for at the first snapshot, and followed from there.
//!
//! Invariant: a row is changed only if it met the condition at the first snapshot, and still does.

use std::collections::BTreeSet;

use context::Context;
use context::failure::Outcome;
use executor::Execution;
use planner::plan::{Layout, Program};
use protocol::Key;
use transaction::{Error, FirstRun, Transaction, WrittenRows};
use types::Value;

/// A statement fails if the keys of the rows that it has to follow take more than this.
const MOST_FOLLOWED_BYTES: usize = 64 << 20;
const BYTES_BESIDE_EACH_KEY: usize = 48;

/// Tells the rows that may meet the condition only since the first snapshot.
pub(super) struct Newcomers {
    written: WrittenRows,
    /// The present keys of those among them that met it then.
    followed: BTreeSet<Key>,
}

impl Newcomers {
    /// `query` is the rewrite's, for a table with this `layout`, and gives all of each row's old values. `None` if the
    /// statement cannot read as its `first_run` did, since a table has been redefined.
    pub async fn since(
        first_run: &FirstRun,
        (context, transaction): (&Context, &Transaction),
        (query, parameters): (&Program, &[Value]),
        layout: &Layout,
    ) -> Outcome<Option<Newcomers>> {
        let execution = Execution::new(context, transaction, query, parameters);
        if !execution.try_to_keep_to(first_run).await? {
            return Ok(None);
        }
        let written = WrittenRows::since(transaction, layout.indexes[0].storage, first_run.snapshot).await?;
        let (mut cursor, mut found, mut bytes) = (execution.start(), Vec::new(), 0);
        let (mut row, mut scratch) = (Vec::new(), Vec::new());
        while !written.are_none() && cursor.next().await? {
            execution.outputs_from(layout.table.columns.len(), &mut row).await?;
            let key = (row.pop() == Some(Value::Bool(true))).then(|| layout.row_key(&row, &mut scratch));
            if let Some(key) = key.filter(|key| written.may_have(key)) {
                bytes += key.len() + BYTES_BESIDE_EACH_KEY;
                if bytes > MOST_FOLLOWED_BYTES {
                    return Err(Error::RowsUntraceable.into());
                }
                found.push(key);
            }
        }
        let followed =
            transaction.follow_rows(&found, first_run.snapshot).await?.into_iter().flatten().collect();
        Ok(Some(Newcomers { written, followed }))
    }

    pub fn have(&self, key: &Key) -> bool {
        self.written.may_have(key) && !self.followed.contains(key)
    }
}
