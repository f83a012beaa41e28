//! Each partition has a copy of its table's foreign key, and an action goes through them one by one.
//!
//! Invariant: it is still one statement on the table that declares the key. That table's owner, defaults, triggers for
//! the statement and transition tables count, and no partition's.

use std::rc::Rc;

use catalog::{Catalog, ForeignKey, Table};

/// A foreign key that is no copy, and its table.
#[derive(Clone, Copy)]
pub(super) struct Declared<'a> {
    pub table: &'a Rc<Table>,
    pub key: &'a ForeignKey,
}

impl<'a> Declared<'a> {
    pub fn of(catalog: &'a Catalog, table: &'a Rc<Table>, key: &'a ForeignKey) -> Declared<'a> {
        let original = table.inherited.get(&key.oid).and_then(|&original| {
            let above = catalog.table(*table.ancestors.first()?);
            Some(Declared::of(catalog, above, above.foreign_keys.iter().find(|it| it.oid == original)?))
        });
        original.unwrap_or(Declared { table, key })
    }
}
