//! Gives one time zone to a unique index that is [unsteady](IndexLayout::is_unsteady).
//!
//! Its definition does not say which zone was meant, and only its entries tell. So the first writer that adds a key looks
//! whether it would have computed the same entries. If so, its settings are kept for all writers. If not, it is refused.
//!
//! Invariant: all keys of a unique index are added under one calendar, by which each row has its entry.

use std::rc::Rc;

use catalog::{Catalog, Object, Table};
use context::Context;
use context::failure::Outcome;
use planner::bind::Binder;
use planner::plan::{IndexLayout, Layout};
use protocol::{Key, TableId};
use transaction::{Reading, Transaction};
use types::{Error, code};

use crate::TableReader;
use crate::catalog_change::{author_settings, make_current, write_difference};

/// The unique indexes whose keys each writer would still compute in a way of its own, each after its place.
#[inline]
pub(crate) fn unsettled_indexes(layout: &Layout) -> impl Iterator<Item = (usize, &IndexLayout)> {
    layout.indexes.iter().enumerate().filter(|&(place, index)| {
        index.is_unsteady && index.settings.is_none() && layout.table.indexes[place].is_unique()
    })
}

/// The layout by which keys may be added to the table of `layout`.
pub async fn settle_keys(
    context: &Context,
    transaction: &Transaction,
    layout: &Rc<Layout>,
) -> Outcome<Rc<Layout>> {
    let (catalog, oid) = (context.catalog(), layout.table.oid);
    let has_same_storage = |table: &Table| table.indexes[0].storage == layout.table.indexes[0].storage;
    // A successor's keys are judged in the table that it is to replace.
    let Some(Object::Table(known)) =
        catalog.get(oid).filter(|it| matches!(it, Object::Table(it) if has_same_storage(it)))
    else {
        return Ok(layout.clone());
    };
    let lay_out = |catalog: &Catalog| Binder::new(context, catalog).layout(catalog.table(oid));
    let present = lay_out(&catalog)?;
    // An earlier part of the statement may have done it.
    if unsettled_indexes(&present).next().is_none() {
        return Ok(present);
    }
    transaction.guard_schema(TableId(oid));
    let mut table = Table::clone(known);
    for (place, _) in unsettled_indexes(&present) {
        let index = &mut table.indexes[place];
        if index.ready && !agrees_with_rows(context, transaction, &present, place).await? {
            let message =
                format!("index \"{}\" was written in another time zone than this session's", index.name);
            let hint = "Write from that time zone once, or REINDEX in the time zone that is meant.";
            return Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint).into());
        }
        index.note_first_writer(&author_settings(context)?);
    }
    let mut catalog = Catalog::clone(&catalog);
    catalog.put(table);
    write_difference(context, transaction, &catalog)?;
    make_current(context, catalog);
    Ok(lay_out(&context.catalog())?)
}

/// Whether each row has just the entry that this session gives it. An entry whose row has gone does no harm.
///
/// These reads need no validation. Any other writer that changes a row's key also changes the table's definition.
async fn agrees_with_rows(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    index: usize,
) -> Outcome<bool> {
    let (mut scratch, mut entries, mut wanted) = (Vec::new(), 0, 0);
    let mut reader = TableReader::of_storage(layout.indexes[index].storage, Reading::Untracked);
    while let Some(page) = reader.next_stored(transaction).await? {
        let keys =
            page.iter().map(|(_, entry)| Layout::decode_entry(entry)).collect::<Result<Vec<Key>, _>>()?;
        for ((key, _), stored) in page.iter().zip(transaction.get(&keys, Reading::Untracked).await?) {
            governor::work(1);
            let Some(stored) = stored else { continue };
            let own = layout.entry(index, &layout.decode_all(&stored)?, context, &mut scratch)?;
            if own.is_none_or(|own| own.key != *key) {
                return Ok(false);
            }
            entries += 1;
        }
    }
    let mut reader = TableReader::new(layout, Reading::Untracked);
    while let Some(rows) = reader.next(transaction, layout).await? {
        for row in &rows {
            wanted += u64::from(layout.entry(index, row, context, &mut scratch)?.is_some());
        }
    }
    Ok(entries == wanted)
}
