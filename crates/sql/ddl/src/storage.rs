//! Invariant: no statement gives a table new storage without carrying its rows over, unless it means to empty it.

use catalog::{Catalog, Object, Oid, Table};
use executor::carried_values;
use planner::bind::Binder;
use planner::expression::Expr;
use types::{Error, Result, code};

use super::{Editor, Task};

impl Editor<'_> {
    /// Has the rows rewritten of each table that has got or lost its key through another, and keeps this module's invariant.
    pub(super) fn carry_rows_over(&mut self, before: &Catalog) -> Result<()> {
        for old in before.tables() {
            let Some(Object::Table(new)) = self.catalog.get(old.oid) else { continue };
            let storage = new.indexes[0].storage;
            let is_rewrite =
                |task: &Task| matches!(task, Task::Rewrite { old: from, .. } if from.table.oid == old.oid);
            if storage == old.indexes[0].storage
                || self.truncated.contains_key(&old.oid)
                || self.tasks.iter().any(is_rewrite)
                || old.successor.as_ref().is_some_and(|it| it.table.indexes[0].storage == storage)
            {
                continue;
            }
            if new.indexes[0].oid == old.indexes[0].oid {
                let message = format!("table \"{}\" would get new storage without its rows", old.name);
                return Err(Error::new(code::INTERNAL_ERROR, message));
            }
            self.require_idle(old, "ALTER TABLE")?;
            let (table, values) = self.plan_rewrite(old)?;
            let old = Binder::new(self.context, before).layout(old)?;
            self.tasks.insert(0, Task::Rewrite { old, values });
            self.catalog.put(table);
        }
        Ok(())
    }

    /// What has become of the table `old`, with new storage. It comes with each column's value, computed from an old row.
    pub(super) fn plan_rewrite(&mut self, old: &Table) -> Result<(Table, Vec<Expr>)> {
        let mut table = Table::clone(self.catalog.table(old.oid));
        let mut values = carried_values(&self.binder(), old, &table)?;
        for (place, value) in self.old_rows_values.remove(&old.oid).unwrap_or_default() {
            values[place] = value;
        }
        table.indexes.iter_mut().for_each(|index| index.storage = self.catalog.allocate_oid());
        table.columns.iter_mut().for_each(|column| column.missing_value = None);
        // Writing the rows afresh fills every index, and tests all but foreign keys.
        self.tasks.retain(|task| matches!(task, Task::Validate { .. }) || task.table() != old.oid);
        Ok((table, values))
    }

    /// Whether `table` is another session's, whose writes must [wait](context::table_locks::is_due) while its rows are copied.
    pub(super) fn rewrites_table_of_another(&self, table: Oid) -> bool {
        let is_foreign =
            |schema| self.catalog.is_temporary(schema) && self.catalog.temporary_schema != Some(schema);
        let is_it = |old: &Table| old.oid == table && is_foreign(old.schema);
        self.tasks.iter().any(|task| matches!(task, Task::Rewrite { old, .. } if is_it(&old.table)))
    }
}
