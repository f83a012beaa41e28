//! Turns some buckets' changes into the transactions that apply them. That needs no cluster, so any thread can do it.

use crate::format::changes_in;
use crate::restore::RUN_BYTES;
use crate::snapshot::Folded;
use anyhow::{Result, ensure};
use bytes::Bytes;
use protocol::{AttemptId, Change, Changes, ChangesBuilder, Key, Operation};
use transaction::Transaction;

/// A checker judges each deletion, so one counts toward a transaction's size as a row of this length.
const DELETION_BYTES: usize = 256;

/// No key is written twice, so the runs of each list may commit in any order.
pub struct Writes {
    /// These empty tables, and must come first.
    pub emptyings: Vec<Run>,
    pub rows: Vec<Run>,
}

impl Writes {
    /// Each bucket's `slices` are in commit order.
    pub fn of_slices(slices: impl Iterator<Item = Bytes>) -> Result<Writes> {
        let mut folded = Folded::default();
        for slice in slices {
            changes_in(&slice)?.into_iter().for_each(|change| folded.apply(change, None));
        }
        Writes::of(folded)
    }

    pub fn of(Folded { rows, emptied }: Folded) -> Result<Writes> {
        ensure!(
            !rows.contains_key(&Key::unfinished_restore()),
            "the backup's cluster is itself being restored"
        );
        let emptyings =
            emptied.into_iter().filter_map(|(bucket, table)| Some((Key::to_empty(bucket, table?), None)));
        let rows = rows.into_iter().filter(|(key, _)| crate::restore::is_restored(key));
        Ok(Writes { emptyings: runs(emptyings), rows: runs(rows) })
    }
}

/// The writes of one transaction.
pub struct Run {
    /// As in any restore, checkers need not see the rows.
    loads: Changes,
    deletions: Vec<Key>,
}

impl Run {
    pub fn write(&self, transaction: &Transaction) -> transaction::Result<()> {
        transaction.load(&self.loads)?;
        self.deletions.iter().try_for_each(|key| transaction.delete(key.clone()))
    }
}

/// The `changes` are in key order.
fn runs(mut changes: impl Iterator<Item = (Key, Option<Bytes>)>) -> Vec<Run> {
    let next = || {
        let (mut loads, mut deletions) = (ChangesBuilder::default(), Vec::new());
        while loads.offset() + deletions.len() * DELETION_BYTES < RUN_BYTES
            && let Some((key, row)) = changes.next()
        {
            match row.as_deref().map(Operation::Load) {
                Some(operation) => loads.push(Change { key: &key, attempt: AttemptId::default(), operation }),
                None => deletions.push(key),
            }
        }
        (loads.offset() + deletions.len() > 0).then(|| Run { loads: loads.finish(), deletions })
    };
    std::iter::from_fn(next).collect()
}
