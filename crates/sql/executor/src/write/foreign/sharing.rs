//! A new child's lock on its parent, in a database that locks no keys. See [`LockMode::Child`].

use catalog::ForeignKey;
use context::Context;
use context::failure::Outcome;
use planner::plan::Layout;
use protocol::{ClusterVersion, Key};
use transaction::{LockMode, Transaction, Wait};
use types::Value;

use super::{Keys, new_parents, parent_keys, row_test};
use crate::write::apply::{Changes, MOST_PREFETCHED};

/// Whether the parents of `key` are found by the keys of their rows, and not in another unique index.
fn names_rows(context: &Context, key: &ForeignKey) -> bool {
    context.catalog().table(key.parent).indexes[0].oid == key.parent_index
}

/// A statement that runs alone can as well take its locks at its commit. But of many parents, some might always be taken.
fn request(context: &Context, transaction: &Transaction, rows: &[Key]) {
    if !context.is_alone.get() || rows.len() > MOST_PREFETCHED {
        transaction.request_locks_ahead(rows, LockMode::Child);
    }
}

/// To be called as `parents` are about to be read, so that their locks travel beside that.
pub(super) fn request_ahead(context: &Context, transaction: &Transaction, key: &ForeignKey, parents: &[Key]) {
    if names_rows(context, key) {
        request(context, transaction, parents);
    }
}

/// The same for the parents that a few `changes` are to be checked against before their statement ends.
pub(crate) fn request_for(
    context: &Context,
    transaction: &Transaction,
    changes: &Changes,
) -> types::Result<()> {
    if !context.locks_keys() && !context.is_alone.get() && changes.rows.len() <= MOST_PREFETCHED {
        let is_due = |key: &ForeignKey| !context.is_deferred(key) && names_rows(context, key);
        request(context, transaction, &new_parents(context, changes, is_due)?);
    }
    Ok(())
}

/// Locks the rows of the `parents` that have been `found`. With a `wait`, the statement may have to run again.
pub(super) async fn lock(
    context: &Context,
    transaction: &Transaction,
    key: &ForeignKey,
    (parents, found): (&[Key], &[Option<bytes::Bytes>]),
    mode: LockMode,
    wait: Option<Wait>,
) -> Outcome<()> {
    let wait = wait.unwrap_or(Wait::No);
    // That a parent stays is required already. That one is missing counts as read, since its error may be caught.
    if let Some(place) = found.iter().position(Option::is_none) {
        let missing =
            parents.iter().zip(found).skip(place).filter(|it| it.1.is_none()).map(|it| it.0.clone());
        transaction.get(&Vec::from_iter(missing), protocol::row::Columns::NONE).await?;
    }
    if names_rows(context, key) {
        return Ok(transaction.lock(parents, mode, wait).await?);
    }
    let (is_row, mut rows) = (row_test(&context.catalog(), key), Vec::new());
    for (parent, stored) in governor::paced(parents).zip(found) {
        match stored {
            Some(entry) if !is_row(parent) => rows.push(Layout::decode_entry(entry)?),
            Some(_) => rows.push(parent.clone()),
            None => {}
        }
    }
    request(context, transaction, &rows);
    Ok(transaction.lock(&rows, mode, wait).await?)
}

/// Has the commit fail if any of the parents with these `keys` has had a new child since the snapshot. False if it cannot.
pub(super) async fn watch_marks(
    context: &Context,
    transaction: &Transaction,
    key: &ForeignKey,
    keys: &Keys,
) -> Outcome<bool> {
    let leave_marks = context.services.database.cluster_version() >= ClusterVersion::V10;
    if !leave_marks || keys.len() > MOST_PREFETCHED || keys.iter().flatten().any(Value::is_null) {
        return Ok(false);
    }
    let rows = parent_keys(context, key, keys)?;
    if !rows.iter().all(row_test(&context.catalog(), key)) {
        return Ok(false);
    }
    transaction.lock(&rows, LockMode::Removal, Wait::No).await?;
    Ok(true)
}
