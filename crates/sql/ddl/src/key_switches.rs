//! `DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL`, which in PostgreSQL cover the triggers of foreign keys.
//!
//! Invariant: the only [ends of keys](KeyEnd) that are off are those that a table had when it was disabled. The later ones
//! follow from how the catalogs before and after a change differ, so no statement can forget them.

use std::collections::BTreeSet;

use catalog::{Catalog, DeclaredKey, KeyEnd, Object, Oid, Table};
use parser::refuse;
use protocol::ClusterVersion;
use types::Result;

use super::Editor;

/// What a statement has done that the catalogs do not show.
#[derive(Default)]
pub(super) struct KeySwitches {
    disabled_tables: BTreeSet<Oid>,
    /// PostgreSQL drops these and adds them again, with new triggers.
    pub remade_keys: BTreeSet<Oid>,
}

impl Editor<'_> {
    /// A partition's ends are switched only as far as it has them from `table`.
    pub(super) fn switch_foreign_keys(&mut self, table: &mut Table, are_off: bool) -> Result<()> {
        let members = self.catalog.family(table.oid).into_iter().filter(|_| self.only != Some(table.oid));
        let partitions = Vec::from_iter(members.filter(|it| it.oid != table.oid).cloned());
        let meant = Vec::from_iter(self.catalog.key_ends(table).map(|it| self.declared_end(table.oid, it.1)));
        if !meant.is_empty() {
            self.require_superuser("enable or disable foreign keys")?;
        }
        self.switch_ends_of(table, &meant, are_off)?;
        for old in partitions {
            let mut partition = Table::clone(&old);
            self.switch_ends_of(&mut partition, &meant, are_off)?;
            if partition != *old {
                self.catalog.put(partition);
            }
        }
        Ok(())
    }

    /// The end of which this one of `table` is a copy, or else itself.
    fn declared_end(&self, table: Oid, end: KeyEnd) -> KeyEnd {
        let table = self.catalog.table(table);
        let own = table.foreign_keys.iter().find(|key| key.oid == end.key && !end.is_parent);
        KeyEnd { key: own.map_or(end.key, |key| DeclaredKey::of(&self.catalog, table, key).key.oid), ..end }
    }

    fn switch_ends_of(&mut self, table: &mut Table, meant: &[KeyEnd], are_off: bool) -> Result<()> {
        let is_off = |end: &KeyEnd| match meant.contains(&self.declared_end(table.oid, *end)) {
            true => are_off,
            false => table.options.ignores_foreign_keys && !table.options.later_key_ends.contains(end),
        };
        let (off, mut on): (Vec<_>, Vec<_>) = self.catalog.key_ends(table).map(|it| it.1).partition(is_off);
        on.retain(|_| !off.is_empty());
        if !off.is_empty() {
            let needed = if on.is_empty() { ClusterVersion::V10 } else { ClusterVersion::V11 };
            let is_upgraded = self.context.services.database.cluster_version() >= needed;
            refuse([(!is_upgraded, "disabling foreign keys before `ledgerline upgrade`")])?;
            self.key_switches.disabled_tables.insert(table.oid);
        }
        (table.options.ignores_foreign_keys, table.options.later_key_ends) = (!off.is_empty(), on);
        Ok(())
    }

    /// Whether [`Self::enforce_later_keys`] may have work even if the catalog is as it was.
    pub(super) fn may_turn_keys_on(&self) -> bool {
        !self.key_switches.remade_keys.is_empty()
            && self.catalog.tables().any(|it| it.options.ignores_foreign_keys)
    }

    /// Keeps this module's invariant.
    pub(super) fn enforce_later_keys(&mut self, before: &Catalog) -> Result<()> {
        let KeySwitches { disabled_tables, remade_keys } = &self.key_switches;
        let mut changed = Vec::new();
        for table in self.catalog.tables().filter(|it| it.options.ignores_foreign_keys) {
            governor::work(super::EDIT_COST);
            let known: Vec<KeyEnd> = match before.get(table.oid) {
                _ if disabled_tables.contains(&table.oid) => continue,
                Some(Object::Table(old)) => before.key_ends(old).map(|it| it.1).collect(),
                _ => Vec::new(),
            };
            let (mut later, mut is_any_off) = (table.options.later_key_ends.clone(), false);
            for (_, end) in self.catalog.key_ends(table) {
                match later.contains(&end) {
                    true => {}
                    false if known.contains(&end) && !remade_keys.contains(&end.key) => is_any_off = true,
                    false => later.push(end),
                }
            }
            if later != table.options.later_key_ends {
                let mut table = Table::clone(table);
                later.retain(|_| is_any_off);
                (table.options.ignores_foreign_keys, table.options.later_key_ends) = (is_any_off, later);
                changed.push(table);
            }
        }
        let is_upgraded = self.context.services.database.cluster_version() >= ClusterVersion::V11;
        refuse([(
            !is_upgraded && changed.iter().any(|it| it.options.ignores_foreign_keys),
            "a new foreign key beside disabled ones before `ledgerline upgrade`",
        )])?;
        changed.into_iter().for_each(|table| self.cascade_to(table));
        Ok(())
    }
}
