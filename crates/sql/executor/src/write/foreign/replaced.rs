//! Under READ COMMITTED, a child whose parent is replaced by another row while the child waits for it.
//!
//! PostgreSQL checks one child after another, each at a fresh snapshot. A check that waits keeps to the row that it has
//! found, and so fails. Any other finds the new row. Nothing is locked here: the caller goes on to lock all the parents.
//!
//! Invariants: a child is rejected here only if its parent's row lost its key after somebody was seen to hold it.
//! And it waits with its turns at the parents of earlier rows alone. It gives those up in a cycle of waits, since the order
//! of its rows may be none that the client asked for.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;

use catalog::{ForeignKey, Table};
use context::failure::{Failure, Outcome};
use context::{Context, Side, Turn};
use planner::plan::Layout;
use protocol::Key;
use transaction::{Isolation, LockMode, Reading, Transaction, Wait, existence_key};
use types::Value;

use super::{Keys, children, key_of_child, parent_keys, seen_by, violation};
use crate::locking::uncharged_if_many;
use crate::write::apply::{Change, Changes};

/// A statement that a crowd has overtaken so often asks for all of its parents at once, and so keeps its places.
const MOST_RUNS: u32 = 32;

/// A child's table, its constraint, and the values by which it names its parent.
type Reference<'a> = (&'a Rc<Table>, &'a ForeignKey, Vec<Value>);

/// The new references of the changed rows that are to be checked now, in PostgreSQL's order.
pub(super) fn references<'a>(
    context: &'a Context,
    changes: &'a Changes,
) -> impl Iterator<Item = Reference<'a>> {
    let table = &changes.layout.table;
    let wanted =
        move |key| !context.is_deferred(key) && !seen_by(context, changes, key, Side::Child).is_empty();
    governor::paced(&changes.rows).flat_map(move |change| {
        table.foreign_keys.iter().filter(move |key| wanted(key)).filter_map(move |key| {
            let Change::Row { old, new: Some(new) } = change else { return None };
            let is_kept =
                |old: &Vec<Value>| key.columns.iter().all(|&place| old[place].is_identical(&new[place]));
            (!old.as_ref().is_some_and(is_kept)).then(|| (table, key, key_of_child(key, new)))
        })
    })
}

/// When each of a deferred constraint's `keys` is due, after so many `earlier` obligations.
pub(super) fn turns(changes: &Changes, key: &ForeignKey, keys: &Keys, earlier: usize) -> Vec<Turn> {
    let (keys, mut turns) = (Vec::from_iter(keys), vec![(earlier, usize::MAX); keys.len()]);
    for (row, change) in governor::paced(&changes.rows).enumerate() {
        if let Change::Row { new: Some(new), .. } = change
            && let Ok(place) = keys.binary_search(&&key_of_child(key, new))
        {
            turns[place] = turns[place].min((earlier, row));
        }
    }
    turns
}

/// Waits for each parent that somebody holds, in the order of `references`.
pub(super) async fn await_parents(
    context: &Context,
    transaction: &Transaction,
    references: impl Iterator<Item = Reference<'_>>,
    wait: Wait,
) -> Outcome<()> {
    if transaction.isolation() != Isolation::ReadCommitted || transaction.reruns() >= MOST_RUNS {
        return Ok(());
    }
    let mut seen = BTreeSet::new();
    let references = Vec::from_iter(references.filter(move |(_, key, values)| {
        !values.iter().any(Value::is_null) && seen.insert((key.oid, values.clone()))
    }));
    let parents = keys_of(context, &references)?;
    let (locks, places) = locks_for(context, transaction, &references, &parents).await?;
    // An earlier run has been through these. By now PostgreSQL would hold them all.
    if locks.iter().any(|lock| transaction.is_awaited(lock)) {
        return Ok(());
    }
    let (mut done, mut has_changed) = (0, false);
    while let Some(free) = count_free(transaction, &locks[done..]).await? {
        let ((so_far, later), place) = (locks.split_at(done + free + 1), places[done + free]);
        transaction.give_back_grants(later);
        transaction.note_awaited(&locks[done + free]);
        has_changed |=
            await_parent(context, transaction, &references[place], &parents[place], so_far, wait).await?;
        done += free + 1;
    }
    if has_changed { Err(transaction.restart_statement().into()) } else { Ok(()) }
}

/// Where the parent of each reference would be.
fn keys_of(context: &Context, references: &[Reference]) -> types::Result<Vec<Key>> {
    let mut keys = BTreeMap::new();
    for (_, key, _) in governor::paced(references) {
        if let Entry::Vacant(vacant) = keys.entry(key.oid) {
            let own = references.iter().filter(|other| other.1.oid == key.oid).map(|other| &other.2);
            vacant.insert(parent_keys(context, key, own)?.into_iter());
        }
    }
    Ok(references.iter().filter_map(|(_, key, _)| keys.get_mut(&key.oid)?.next()).collect())
}

/// What holds the `parents` of `references`, and the place of the reference for each. An entry's row is held too.
async fn locks_for(
    context: &Context,
    transaction: &Transaction,
    references: &[Reference<'_>],
    parents: &[Key],
) -> Outcome<(Vec<Key>, Vec<usize>)> {
    let (catalog, mut tests) = (context.catalog(), std::collections::BTreeMap::new());
    let are_rows = Vec::from_iter(references.iter().zip(parents).map(|((_, key, _), parent)| {
        tests.entry(key.oid).or_insert_with(|| super::row_test(&catalog, key))(parent)
    }));
    let entries = Vec::from_iter(parents.iter().zip(&are_rows).filter(|it| !it.1).map(|it| it.0.clone()));
    let found =
        if entries.is_empty() { Vec::new() } else { transaction.get(&entries, Reading::Untracked).await? };
    let (mut found, mut locks) = (found.into_iter(), (Vec::new(), Vec::new()));
    for (place, parent) in governor::paced(parents).enumerate() {
        let entry = if are_rows[place] { None } else { found.next().flatten() };
        let row = entry.map(|entry| Layout::decode_entry(&entry)).transpose()?;
        // Nobody can remove a key that this transaction has locked.
        let exposed = [parent].into_iter().chain(&row).filter(|key| !transaction.holds_exclusively(key));
        locks.extend(exposed.map(|key| (existence_key(key), place)));
    }
    Ok(locks)
}

async fn take_turns(transaction: &Transaction, locks: &[Key], wait: Wait) -> Outcome<()> {
    Ok(uncharged_if_many(locks, pin!(transaction.acquire_grants(locks, LockMode::Share, wait))).await?)
}

/// The place of the first of `locks` that is not to be had at once, if there is one.
async fn count_free(transaction: &Transaction, locks: &[Key]) -> Outcome<Option<usize>> {
    let (mut free, mut batch) = (0, locks.len());
    while free < locks.len() {
        let next = &locks[free..locks.len().min(free + batch)];
        match take_turns(transaction, next, Wait::No).await {
            Ok(()) => free += next.len(),
            Err(Failure::Transaction(error)) if matches!(*error, transaction::Error::LockNotAvailable(_)) => {
                if next.len() == 1 {
                    return Ok(Some(free));
                }
                batch = next.len() / 2;
            }
            Err(failure) => return Err(failure),
        }
    }
    Ok(None)
}

/// Waits for the last of `locks`. Returns whether the snapshot has had to move, so that the statement must run again.
async fn await_parent(
    context: &Context,
    transaction: &Transaction,
    (child, key, values): &Reference<'_>,
    parent: &Key,
    locks: &[Key],
    wait: Wait,
) -> Outcome<bool> {
    let catalog = context.catalog();
    let is_row = super::row_test(&catalog, key)(parent);
    let first_look = transaction.first_run_at(transaction.present().await?);
    let began = first_look.snapshot;
    match transaction.lock_apart(take_turns(transaction, locks, wait)).await {
        Err(failure) if failure.is_rerun() => {}
        taken => return taken.map(|()| false),
    }
    // What was done before the wait began does not count.
    if transaction.snapshot().await? <= began {
        return Ok(true);
    }
    let row = match is_row {
        true => Some(parent.clone()),
        false => match row_of(transaction, parent, is_row, Reading::Earlier(began)).await {
            Err(Failure::Transaction(error)) if matches!(*error, transaction::Error::SnapshotTooOld) => None,
            row => row?,
        },
    };
    let Some(row) = row else { return Ok(true) };
    let followed = transaction.follow_rows(&[row], began).await?;
    let is_replaced = followed[0].is_none()
        || followed[0] != row_of(transaction, parent, is_row, Reading::Untracked).await?;
    // The statement may have deleted the child again.
    if is_replaced
        && !children(context, transaction, child, key, &Keys::from([values.clone()])).await?.1.is_empty()
    {
        return Err(violation(context, &catalog, child, key, Side::Child, values).into());
    }
    Ok(true)
}

/// The key of the row that `parent` is, or else is an entry for.
async fn row_of(
    transaction: &Transaction,
    parent: &Key,
    is_row: bool,
    reading: Reading,
) -> Outcome<Option<Key>> {
    Ok(match transaction.get(std::slice::from_ref(parent), reading).await?.remove(0) {
        Some(entry) if !is_row => Some(Layout::decode_entry(&entry)?),
        found => found.map(|_| parent.clone()),
    })
}
