//! `DISABLE TRIGGER ALL` and `ENABLE TRIGGER ALL`, which in PostgreSQL cover the triggers of foreign keys.
//!
//! Invariant: the only [ends of keys](KeyEnd) that are off are those that a table had when it was disabled. The later ones
//! follow from how the catalogs before and after a change differ, so no statement can forget them.

use std::collections::BTreeSet;

use catalog::{Catalog, KeyEnd, Object, Oid, Table};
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
    pub(super) fn switch_foreign_keys(&mut self, table: &mut Table, are_off: bool) -> Result<()> {
        let members = self.catalog.family(table.oid).into_iter().filter(|_| self.only != Some(table.oid));
        let partitions = Vec::from_iter(members.filter(|it| it.oid != table.oid).cloned());
        self.switch_ends_of(table, are_off)?;
        for old in partitions {
            let mut partition = Table::clone(&old);
            self.switch_ends_of(&mut partition, are_off)?;
            if partition != *old {
                self.catalog.put(partition);
            }
        }
        Ok(())
    }

    fn switch_ends_of(&mut self, table: &mut Table, are_off: bool) -> Result<()> {
        let has_ends = self.catalog.key_ends(table).next().is_some();
        if has_ends {
            self.require_superuser("enable or disable foreign keys")?;
        }
        (table.options.ignores_foreign_keys, table.options.later_key_ends) =
            (are_off && has_ends, Vec::new());
        if table.options.ignores_foreign_keys {
            let is_upgraded = self.context.services.database.cluster_version() >= ClusterVersion::V10;
            refuse([(!is_upgraded, "disabling foreign keys before `ledgerline upgrade`")])?;
            self.key_switches.disabled_tables.insert(table.oid);
        }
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
