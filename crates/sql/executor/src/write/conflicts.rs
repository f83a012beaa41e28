//! Finds the rows that stand in the way of an upsert's.

use std::pin::pin;

use catalog::corrupt;
use context::Context;
use context::failure::Outcome;
use planner::plan::{Layout, OnConflict};
use protocol::Key;
use protocol::row::Columns;
use transaction::{LockMode, Transaction, existence_key};

use crate::locking::{catch_up_if_stale, lock_rows, uncharged_if_many};

/// PostgreSQL then locks the row `FOR UPDATE`, whatever value the key gets.
fn assigns_key(layout: &Layout, clause: &OnConflict) -> bool {
    let assignments = clause.update.iter().flat_map(|update| &update.assignments);
    layout.has_key_among(&Vec::from_iter(assignments.map(|it| it.0)))
}

/// For each key in an index, the key and contents of the row that has it. Waits its turn for
/// what will be written, so that a rival's insert is seen rather than collided with.
pub(crate) async fn find_conflicts(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    clause: &OnConflict,
    probes: &[&(usize, Key)],
) -> Outcome<Vec<Option<(Key, bytes::Bytes)>>> {
    let (columns, locks_rows) = match &clause.update {
        None => (Columns::NONE, false),
        Some(update) if update.counters.is_empty() => (Columns::ALL, true),
        Some(update) => (update.looked_at, false),
    };
    // All of an entry matters if it is followed, since it says which row is meant.
    let follows = clause.update.is_some() && clause.arbiters.iter().any(|index| *index != 0);
    let probed = if follows { Columns::ALL } else { columns };
    let keys: Vec<Key> = probes.iter().map(|probe| probe.1.clone()).collect();
    let (mut found, mut to_lock, mut to_follow) = (Vec::new(), Vec::new(), Vec::new());
    for (&(index, key), stored) in probes.iter().zip(transaction.get(&keys, probed).await?) {
        let Some(stored) = stored else {
            to_lock.push(key.clone());
            found.push(None);
            continue;
        };
        let key = if *index == 0 { key.clone() } else { Layout::decode_entry(&stored)? };
        to_lock.extend(locks_rows.then(|| key.clone()));
        to_follow.extend((*index != 0 && clause.update.is_some()).then(|| (found.len(), key.clone())));
        found.push(Some((key, stored)));
    }
    let keys: Vec<Key> = to_follow.iter().map(|(_, key)| key.clone()).collect();
    for ((place, key), stored) in to_follow.into_iter().zip(transaction.get(&keys, columns).await?) {
        found[place] = Some((key, stored.ok_or_else(|| corrupt("an index entry leads to no row"))?));
    }
    if context.locks_keys() && !locks_rows {
        // A key is known to be taken only once whoever may be removing it has ended.
        let present: Vec<Key> = found.iter().flatten().map(|row| existence_key(&row.0)).collect();
        let wait = context.lock_wait();
        uncharged_if_many(&present, pin!(transaction.acquire_grant(&present, LockMode::Share, wait))).await?;
    }
    if locks_rows && layout.is_referenced && assigns_key(layout, clause) {
        let rows = found.iter().flatten().map(|row| row.0.clone());
        let (keys, mode): (Vec<_>, _) = match context.locks_keys() {
            true => (rows.flat_map(|row| [row.clone(), existence_key(&row)]).collect(), LockMode::Update),
            false => (rows.collect(), LockMode::UpdateParent),
        };
        lock_rows(transaction, &keys, mode, context.lock_wait()).await?;
    }
    if !to_lock.is_empty() {
        let wait = context.lock_wait();
        let is_rest = clause.update.is_none() && to_lock.len() < probes.len();
        let mode = if is_rest { LockMode::WriteRest } else { LockMode::Write };
        uncharged_if_many(&to_lock, pin!(transaction.hint(&to_lock, mode, wait))).await?;
        // Unless keys are locked, the turn at one that is absent only spares a rival its failure.
        if !context.locks_keys() {
            to_lock = found.iter().flatten().filter(|_| locks_rows).map(|row| row.0.clone()).collect();
        }
        lock_rows(transaction, &to_lock, LockMode::Write, wait).await?;
        catch_up_if_stale(transaction, &to_lock).await?;
    }
    Ok(found)
}
