//! The two ends of a foreign key. PostgreSQL enforces each by triggers on that end's table, which can be disabled.

use std::rc::Rc;

use protocol::codec::is_default;
use serde::{Deserialize, Serialize};

use crate::{Catalog, ForeignKey, Oid, Table};

/// What a foreign key asks of the writes to one table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyEnd {
    /// The table's own key, or for a parent the [declared](DeclaredKey) one.
    pub key: Oid,
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_parent: bool,
}

/// A foreign key that is no copy, and its table.
///
/// Each partition has a copy of its table's key, and an action goes through them one by one. It is still one statement on
/// the table that declares the key. That table's owner, defaults, triggers for the statement and transition tables count.
#[derive(Clone, Copy)]
pub struct DeclaredKey<'a> {
    pub table: &'a Rc<Table>,
    pub key: &'a ForeignKey,
}

impl<'a> DeclaredKey<'a> {
    pub fn of(catalog: &'a Catalog, table: &'a Rc<Table>, key: &'a ForeignKey) -> DeclaredKey<'a> {
        let original = table.inherited.get(&key.oid).and_then(|&original| {
            let above = catalog.table(*table.ancestors.first()?);
            Some(DeclaredKey::of(catalog, above, above.foreign_keys.iter().find(|it| it.oid == original)?))
        });
        original.unwrap_or(DeclaredKey { table, key })
    }
}

impl Catalog {
    /// All that `table` has, each with the oid of a key that it stands for.
    pub fn key_ends<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = (Oid, KeyEnd)> {
        let as_child = table.foreign_keys.iter().map(|it| (it.oid, KeyEnd { key: it.oid, is_parent: false }));
        as_child.chain(self.references_to(table.oid).map(|(child, key)| {
            (key.oid, KeyEnd { key: DeclaredKey::of(self, child, key).key.oid, is_parent: true })
        }))
    }

    /// Whether `DISABLE TRIGGER ALL` has turned off the end that `table` has of `key`.
    #[inline]
    pub fn is_key_end_off(&self, table: &Table, key: &ForeignKey, is_parent: bool) -> bool {
        let is_later = |(oid, end): (Oid, KeyEnd)| {
            (oid, end.is_parent) == (key.oid, is_parent) && table.options.later_key_ends.contains(&end)
        };
        table.options.ignores_foreign_keys
            && (table.options.later_key_ends.is_empty() || !self.key_ends(table).any(is_later))
    }
}
