//! Under READ COMMITTED, a child whose parent is deleted and inserted again while the child waits for it.
//!
//! PostgreSQL checks one child after another, each at a fresh snapshot. A check that waits keeps to the row that it has
//! found, and so fails. Any other finds the new row.
//!
//! Invariant: a child is rejected here only if its parent's row was deleted after somebody was seen to hold it.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{ForeignKey, Table};
use planner::plan::Layout;
use protocol::Key;
use transaction::{Isolation, Reading, Transaction, Wait};
use types::Value;

use super::{Keys, children, hold_parents, key_of, parent_keys, violation};
use crate::context::{Context, Side};
use crate::execute::apply::{Change, Changes};
use crate::failure::{Failure, Outcome};
use crate::table_locks::marker_of_moves;

/// Of a larger statement, the other parents are waited for all at once, and looked for as they are afterwards.
const MOST_REFERENCES: usize = 1024;

/// A child's table, its constraint, and the values by which it names its parent.
type Reference<'a> = (&'a Rc<Table>, &'a ForeignKey, Vec<Value>);

/// The new references of the changed rows by the constraints that are `wanted`, in PostgreSQL's order.
pub(super) fn references(
    changes: &Changes,
    wanted: impl Fn(&ForeignKey) -> bool + Copy,
) -> impl Iterator<Item = Reference<'_>> {
    let table = &changes.layout.table;
    governor::paced(&changes.rows).flat_map(move |change| {
        table.foreign_keys.iter().filter(move |key| wanted(key)).filter_map(move |key| {
            let Change::Row { old, new: Some(new) } = change else { return None };
            let is_kept =
                |old: &Vec<Value>| key.columns.iter().all(|&place| old[place].is_identical(&new[place]));
            (!old.as_ref().is_some_and(is_kept)).then(|| (table, key, key_of(&key.columns, new)))
        })
    })
}

/// Holds the parents, and waits for them in the order of `references` if it must.
pub(super) async fn await_parents(
    context: &Context,
    transaction: &Transaction,
    references: impl Iterator<Item = Reference<'_>>,
    wait: Wait,
) -> Outcome<()> {
    // A later run may have its turn at one parent, and would lose that to each refusal at another.
    if transaction.isolation() != Isolation::ReadCommitted || transaction.reruns() > 0 {
        return Ok(());
    }
    let mut seen = BTreeSet::new();
    let references = references.filter(|(_, key, values)| {
        !values.iter().any(Value::is_null) && seen.insert((key.oid, values.clone()))
    });
    let (references, mut parents) = (Vec::from_iter(references.take(MOST_REFERENCES)), Vec::new());
    for (_, key, values) in &references {
        parents.extend(parent_keys(context, key, &Keys::from([values.clone()]))?);
    }
    let mut held = 0;
    while let Some(free) = count_free(transaction, &parents[held..]).await? {
        held += free;
        await_parent(context, transaction, &references[held], &parents[held], wait).await?;
        held += 1;
    }
    Ok(())
}

/// Holds `parents` up to the first that is not to be had at once. Returns its place, if there is one.
async fn count_free(transaction: &Transaction, parents: &[Key]) -> Outcome<Option<usize>> {
    let (mut held, mut batch) = (0, parents.len());
    while held < parents.len() {
        let next = &parents[held..parents.len().min(held + batch)];
        match hold_parents(transaction, next, Wait::No).await {
            Ok(()) => held += next.len(),
            Err(Failure::Transaction(error)) if matches!(*error, transaction::Error::LockNotAvailable(_)) => {
                if next.len() == 1 {
                    return Ok(Some(held));
                }
                batch = next.len() / 2;
            }
            Err(failure) => return Err(failure),
        }
    }
    Ok(None)
}

async fn await_parent(
    context: &Context,
    transaction: &Transaction,
    (child, key, values): &Reference<'_>,
    parent: &Key,
    wait: Wait,
) -> Outcome<()> {
    let (catalog, only) = (context.catalog(), std::slice::from_ref(parent));
    let row = match transaction.get(only, Reading::Untracked).await?.remove(0) {
        Some(_) if catalog.table(key.parent).indexes[0].oid == key.parent_index => parent.clone(),
        Some(entry) => Layout::decode_entry(&entry)?,
        None => return hold_parents(transaction, only, wait).await,
    };
    let began = transaction.present().await?;
    match transaction.lock_apart(hold_parents(transaction, only, wait)).await {
        Err(failure) if failure.is_rerun() => {}
        held => return held,
    }
    let (mut lasting, now) = (BTreeSet::from([row]), transaction.snapshot().await?);
    transaction.leave_out_deleted(&mut lasting, began).await?;
    // A row that has left its key and come back is still the same. And the statement may have deleted the child again.
    if lasting.is_empty()
        && !transaction.may_have_changed(&[marker_of_moves(key.parent)], began, now).await?
        && !children(context, transaction, child, key, &Keys::from([values.clone()])).await?.1.is_empty()
    {
        return Err(violation(context, &catalog, child, key, Side::Child, values).into());
    }
    Err(transaction.restart_statement().into())
}
