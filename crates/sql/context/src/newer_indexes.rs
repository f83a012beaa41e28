//! The indexes that a statement must do without, since it reads at the snapshot of its first run.
//!
//! That an index becomes ready is no change of its table for writers, so nothing keeps it from happening during a wait.
//! The statement may then be planned again, under the newer catalog.
//!
//! Invariant: no plan reads an index at a snapshot at which it was still being filled.

use std::rc::Rc;

use catalog::{Catalog, IndexKind, Object, Table};
use protocol::Epoch;
use transaction::Transaction;

use crate::context::Context;
use crate::failure::Outcome;

/// The places of the indexes that are ready in `table`, and were being filled in the `earlier` catalog.
pub fn of<'a>(table: &'a Table, earlier: &'a Catalog) -> impl Iterator<Item = usize> {
    let before = if let Some(Object::Table(it)) = earlier.get(table.oid) { &it.indexes[..] } else { &[] };
    let was_filling = |oid| before.iter().any(|index| index.oid == oid && !index.ready);
    (0..table.indexes.len()).filter(move |&it| table.indexes[it].ready && was_filling(table.indexes[it].oid))
}

/// Calls `plan` under a catalog in which the indexes that were being filled at the snapshot `first` still are.
pub async fn plan_without<T>(
    context: &Context,
    transaction: &Transaction,
    first: Epoch,
    plan: impl FnOnce() -> Outcome<T>,
) -> Outcome<T> {
    if transaction.schema_version().await? <= first {
        return plan();
    }
    let reader = context.services.database.begin_reading_at(first);
    let (earlier, present) = (context.services.catalog(&reader, context.database).await?, context.catalog());
    let mut catalog = present.clone();
    for table in present.tables().filter(|table| of(table, &earlier).next().is_some()) {
        let mut unfinished = Table::clone(table);
        // Any other kind changes its table as it becomes ready, and the statement then starts afresh.
        for place in of(table, &earlier).filter(|&place| table.indexes[place].kind == IndexKind::Plain) {
            unfinished.indexes[place].ready = false;
        }
        Rc::make_mut(&mut catalog).put(unfinished);
    }
    context.state.borrow_mut().catalog = catalog;
    let planned = governor::stoppable(plan);
    context.state.borrow_mut().catalog = present;
    planned.map_err(types::stopped)?
}
