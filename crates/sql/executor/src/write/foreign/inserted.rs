//! The usual case of a few new rows, all of whose parents are there.

use context::failure::Outcome;
use context::{Context, Side};
use planner::plan::short_write::ParentIndex;
use smallvec::SmallVec;
use transaction::Transaction;

use super::{Protection, find_parents, seen_by, sharing};
use crate::write::apply::{Change, Changes, prefetch, write};

/// Writes `changes`, which move no key, and checks the parents of those that are inserts. Keys must not be locked.
/// Returns false if the foreign keys have yet to be [enforced](super::enforce): to put a check off, or to fail.
pub(crate) async fn insert_children(
    context: &Context,
    transaction: &Transaction,
    changes: &Changes,
    indexes: &[ParentIndex],
) -> Outcome<bool> {
    let (foreign_keys, mut scratch) = (&changes.layout.table.foreign_keys, context.services.scratch.take());
    let mut parents = Vec::with_capacity(indexes.len() * changes.rows.len());
    let (mut shares, mut is_plain) = (SmallVec::<[_; 4]>::new(), true);
    for (key, index) in foreign_keys.iter().zip(indexes) {
        let first = parents.len();
        for change in seen_by(context, changes, key, Side::Child) {
            let Change::Row { old: None, new: Some(row) } = change else { continue };
            if key.columns.iter().any(|&place| row[place].is_null()) {
                is_plain &= !key.match_full;
                continue;
            }
            let parent = index.key(|place| &row[key.columns[place]], &mut scratch);
            if !parents[first..].contains(&parent) {
                parents.push(parent);
            }
        }
        is_plain &= !context.is_deferred(key);
        shares.push(first..parents.len());
    }
    context.services.scratch.set(scratch);
    prefetch(context, transaction, std::slice::from_ref(changes), parents.clone()).await?;
    for (key, share) in foreign_keys.iter().zip(&shares).filter(|_| is_plain) {
        sharing::request_ahead(context, transaction, key, &parents[share.clone()]);
    }
    let wait = Some(context.lock_wait());
    write(context, transaction, changes, wait).await?;
    for (key, share) in foreign_keys.iter().zip(shares).filter(|(_, share)| is_plain && !share.is_empty()) {
        let protection = Protection::of_write(context, Side::Child, wait);
        if find_parents(context, transaction, key, &parents[share], protection).await?.contains(&None) {
            return Ok(false);
        }
    }
    Ok(is_plain)
}
