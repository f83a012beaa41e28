//! Writes an edited catalog, and makes it the transaction's own.
//!
//! Changes of schema do that, but so does the first write to an index whose time zone is not yet recorded.

pub mod difference;
pub mod unnoticed;

use std::rc::Rc;

use catalog::{AuthorSettings, Catalog, Object, Oid};
use context::failure::Outcome;
use context::{Context, stale};
use protocol::HashSet;
use transaction::Transaction;
use types::{Environment, Result};

use self::difference::Difference;

/// Writes how `catalog` differs from the transaction's own, and takes no lock.
pub fn write_difference(context: &Context, transaction: &Transaction, catalog: &Catalog) -> Outcome<()> {
    let mut difference = Difference::default();
    difference.add(&context.catalog(), catalog);
    context.state.borrow_mut().staged.has_redefined = true;
    difference.write(transaction)
}

/// Makes an edited catalog, which has been written, the transaction's own.
pub fn make_current(context: &Context, mut catalog: Catalog) {
    stale::note_own_change(context, &catalog);
    let state = &mut *context.state.borrow_mut();
    let known: HashSet<Oid> = state.catalog.storages().collect();
    state.staged.own_storage.extend(catalog.storages().filter(|storage| !known.contains(storage)));
    let known: HashSet<u64> = state.catalog.sequences().map(|sequence| sequence.incarnation).collect();
    let incarnations = catalog.sequences().map(|sequence| sequence.incarnation);
    state.staged.own_incarnations.extend(incarnations.filter(|it| !known.contains(it)));
    let objects = catalog.objects().map(Object::oid);
    state.staged.own_objects.extend(objects.filter(|&oid| state.catalog.get(oid).is_none()));
    let indexes_of = |catalog: &Catalog| -> HashSet<Oid> {
        catalog.tables().flat_map(|table| &table.indexes).map(|index| index.oid).collect()
    };
    state.staged.own_objects.extend(indexes_of(&catalog).difference(&indexes_of(&state.catalog)));
    catalog.is_private = true;
    state.catalog = Rc::new(catalog);
}

pub fn author_settings(context: &Context) -> Result<AuthorSettings> {
    let settings = context.settings();
    Ok(AuthorSettings {
        time_zone: settings.get("timezone")?.to_owned(),
        date_order: settings.styles.date_order,
        time: context.transaction_time(),
    })
}
