//! Tells a table that a large transaction has only copied from one that has been redefined, for a statement that has waited.
//!
//! PostgreSQL makes no such copy. There the statement would have waited for rows, and kept to those of its first snapshot.
//!
//! Invariant: a statement never keeps to that snapshot after waiting for a lock that a client has asked for, be it by
//! `LOCK TABLE` or by a change of schema. It must see all that was done under such a lock.

use catalog::{Catalog, Object, Oid, Table};
use planner::plan::Program;
use protocol::{Epoch, TableId};
use transaction::{Error, Succession, Transaction};

use crate::context::Context;
use crate::failure::Outcome;
use crate::table_locks;

/// Whether `program`, which began at the snapshot `first`, has since waited for nothing but a copy of a table that it
/// writes or locks. If that cannot be known, it fails.
pub async fn has_awaited_copy(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    first: Epoch,
) -> Outcome<bool> {
    let (catalog, now) = (context.catalog(), transaction.present().await?);
    let used = program
        .row_uses
        .iter()
        .map(|&(table, _)| table)
        .filter(|&table| matches!(catalog.get(table), Some(Object::Table(_))));
    let tables = Vec::from_iter(used.flat_map(|table| catalog.family(table)).map(|member| member.oid));
    let earlier = context
        .services
        .catalog(&context.services.database.begin_reading_at(first), context.database)
        .await?;
    let mut successions = Vec::new();
    for &table in &tables {
        successions.push(succession_of(transaction, &earlier, table, (first, now)).await?);
    }
    if successions.iter().all(Option::is_none) {
        return Ok(false);
    }
    for (&table, succession) in tables.iter().zip(successions) {
        // The statement stood in the queue, so whoever had the lock before the copier had it before the statement began.
        let since = succession.map_or(first, |it| it.end_of_original());
        if Succession::was_locked(transaction, table_locks::key_of_askers(table), since).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// For `definitions` that may have changed since the snapshot `first`, whose catalog was `earlier`: whether they are all
/// the same but for copies. The transaction can then read them as at `first`.
pub async fn are_only_copied(
    context: &Context,
    transaction: &Transaction,
    (earlier, first): (&Catalog, Epoch),
    definitions: &[Oid],
) -> Outcome<bool> {
    let (catalog, now, mut has_copy) = (context.catalog(), transaction.snapshot().await?, false);
    let mut are_same = true;
    for &oid in definitions {
        let (Some(Object::Table(before)), Some(Object::Table(table))) = (earlier.get(oid), catalog.get(oid))
        else {
            return Ok(false);
        };
        let Some(succession) = succession_of(transaction, earlier, oid, (first, now)).await? else {
            are_same &= before == table;
            continue;
        };
        if succession.last_storage().0 != table.indexes[0].storage
            || **before != with_storage_of(before, table)
        {
            let (askers, since) = (table_locks::key_of_askers(oid), succession.end_of_original());
            let is_redefined = Succession::was_locked(transaction, askers, since).await?;
            return if is_redefined { Ok(false) } else { Err(Error::RowsUntraceable.into()) };
        }
        let storages = table.indexes.iter().zip(&before.indexes);
        succession
            .enter(transaction, storages.map(|(copy, it)| [copy.storage, it.storage].map(TableId)).collect());
        has_copy = true;
    }
    Ok(has_copy && are_same)
}

async fn succession_of(
    transaction: &Transaction,
    earlier: &Catalog,
    oid: Oid,
    epochs: (Epoch, Epoch),
) -> Outcome<Option<Succession>> {
    let Some(Object::Table(table)) = earlier.get(oid) else { return Ok(None) };
    let Some(rows) = table.indexes.first() else { return Ok(None) };
    Ok(Succession::find(transaction, (TableId(oid), TableId(rows.storage)), epochs).await?)
}

fn with_storage_of(original: &Table, copy: &Table) -> Table {
    let mut table = Table { loaded_over: original.loaded_over, ..copy.clone() };
    table.indexes.iter_mut().zip(&original.indexes).for_each(|(index, it)| index.storage = it.storage);
    table
}
