//! Judges each family of partitions in the catalog that a change results in.
//!
//! Invariant: no change leaves a family with a flaw that it did not have. An earlier release may have left some, and
//! those must not keep their owner from mending them one by one.

use std::collections::BTreeSet;

use catalog::{Catalog, Generated, Object, Oid, Table};
use parser::refuse;
use planner::bind::{Binder, Subject};
use types::{Error, Result, code};

use super::conform::require_same_columns;
use super::{invalid_object, invalid_table};
use crate::{Editor, Task};

/// What is wrong with a table, and the oid of the part that it is about.
type Flaw = (Oid, Error);

impl Editor<'_> {
    pub(crate) fn check_families(&self, before: &Catalog) -> Result<()> {
        let (after, mut roots) = (&self.catalog, BTreeSet::new());
        for table in after.tables().filter(|it| before.get(it.oid) != after.get(it.oid)) {
            let parents = table.foreign_keys.iter().map(|key| after.table(key.parent));
            roots.extend(parents.chain([table]).map(|it| *it.ancestors.last().unwrap_or(&it.oid)));
            self.require_rows_tested(before, table)?;
        }
        for member in governor::paced(roots.into_iter().flat_map(|root| after.family(root))) {
            self.require_complete_indexes(before, member)?;
            for (part, error) in self.flaws(after, member) {
                let Some(Object::Table(old)) = before.get(member.oid) else { return Err(error) };
                if !self.flaws(before, old).iter().any(|known| known.0 == part && known.1.code == error.code)
                {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    /// Fails if a column of a partition has become NOT NULL, and nothing is going to look at its rows.
    fn require_rows_tested(&self, before: &Catalog, table: &Table) -> Result<()> {
        let Some(Object::Table(old)) = before.get(table.oid) else { return Ok(()) };
        // An online change has looked already, under a check that stood in.
        if table.ancestors.is_empty()
            || old.indexes[0].storage != table.indexes[0].storage
            || old.checks.iter().any(|check| check.is_tentative)
        {
            return Ok(());
        }
        let is_tested = |place: usize| {
            let is_it = |task: &Task| matches!(task, Task::NotNull { column, .. } if *column == place);
            self.tasks.iter().any(|task| task.table() == table.oid && is_it(task))
        };
        for (place, (was, column)) in old.columns.iter().zip(&table.columns).enumerate() {
            if column.not_null && !was.not_null && !is_tested(place) {
                let message = format!(
                    "column \"{}\" of \"{}\" would become NOT NULL untested",
                    column.name, table.name
                );
                return Err(Error::new(code::INTERNAL_ERROR, message));
            }
        }
        Ok(())
    }

    /// Fails if a partition lacks its copy of an index, unless that index was made with ONLY and has never had them all.
    fn require_complete_indexes(&self, before: &Catalog, table: &Table) -> Result<()> {
        let indexes = table.indexes.iter().filter(|it| it.kind != catalog::IndexKind::RowId);
        for index in indexes.filter(|it| !self.catalog.is_complete(table.oid, it.oid)) {
            let is_excused = match before.get(table.oid) {
                Some(Object::Table(old)) if old.parts().any(|it| it == index.oid) => {
                    !before.is_complete(table.oid, index.oid)
                }
                _ => self.only == Some(table.oid),
            };
            if !is_excused {
                let message =
                    format!("a partition of \"{}\" would lack index \"{}\"", table.name, index.name);
                return Err(Error::new(code::INTERNAL_ERROR, message));
            }
        }
        Ok(())
    }

    /// Where `child` is not as a partition of its parent must be.
    fn flaws(&self, catalog: &Catalog, child: &Table) -> Vec<Flaw> {
        let Some(parent) = child.ancestors.first().map(|&oid| catalog.table(oid)) else { return Vec::new() };
        let (name, mut flaws) = (&child.name, Vec::new());
        let mut note =
            |part: Oid, verdict: Result<()>| flaws.extend(verdict.err().map(|error| (part, error)));
        note(
            child.oid,
            require_same_columns(parent, child)
                .and_then(|()| self.require_same_generation(catalog, parent, child)),
        );
        for (_, key) in catalog.references_to(parent.oid) {
            // Its writers find the key's columns by their places in the table that the key names.
            let referenced = catalog.table(key.parent);
            let is_moved = |&place: &usize| child.place_of(&referenced.columns[place].name) != Ok(place);
            let what = "a foreign key to a partition whose columns are in other places than its parent's";
            note(key.oid, refuse([(key.parent_columns.iter().any(is_moved), what)]));
        }
        let row_triggers = parent.triggers.iter().filter(|it| it.for_each_row).map(|it| (it.oid, &it.name));
        let checks = parent.own_checks().map(|it| (it.oid, &it.name));
        for (oid, part) in
            checks.chain(parent.foreign_keys.iter().map(|it| (it.oid, &it.name))).chain(row_triggers)
        {
            if child.copy_of(oid).is_none_or(|copy| child.parts().all(|own| own != copy)) {
                note(
                    oid,
                    Err(Error::new(code::INTERNAL_ERROR, format!("\"{name}\" would not inherit \"{part}\""))),
                );
            }
        }
        let is_copy = |own: Oid, theirs: Oid| child.inherited.get(&own) == Some(&theirs);
        for own in &child.checks {
            let Some(theirs) = parent.checks.iter().find(|it| is_copy(own.oid, it.oid)) else { continue };
            if own.name != theirs.name {
                note(
                    own.oid,
                    Err(invalid_table(format!("cannot rename inherited constraint \"{}\"", theirs.name))),
                );
            }
        }
        for own in &child.foreign_keys {
            if parent
                .foreign_keys
                .iter()
                .any(|it| is_copy(own.oid, it.oid) && it.deferral() != own.deferral())
            {
                let message = format!("cannot alter constraint \"{}\" on relation \"{name}\"", own.name);
                note(own.oid, Err(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message)));
            }
        }
        for own in &child.indexes {
            // A partition may make a constraint of its copy of a unique index.
            let differs = |it: &catalog::Index| {
                it.is_unique() != own.is_unique() || it.is_constraint() && it.kind != own.kind
            };
            if parent.indexes.iter().any(|it| is_copy(own.oid, it.oid) && differs(it)) {
                note(
                    own.oid,
                    Err(invalid_object(format!(
                        "index \"{}\" would differ in kind from its parent's",
                        own.name
                    ))),
                );
            }
        }
        for trigger in child.triggers.iter().filter(|it| it.for_each_row) {
            note(
                trigger.oid,
                refuse([(trigger.has_transition_tables(), "a transition table for each row of a partition")]),
            );
        }
        flaws
    }

    fn require_same_generation(&self, catalog: &Catalog, parent: &Table, child: &Table) -> Result<()> {
        let text = |table: &Table, place: usize| {
            let print = |sql| Binder::new(self.context, catalog).print(sql, Subject::Table(table));
            table.columns[place].default.as_ref().map(print)
        };
        for (place, column) in parent.visible().filter(|it| it.1.generated == Generated::Stored) {
            if text(parent, place) != text(child, child.place_of(&column.name)?) {
                let message = format!(
                    "column \"{}\" in child table has a conflicting generation expression",
                    column.name
                );
                return Err(Error::new(code::DATATYPE_MISMATCH, message));
            }
        }
        Ok(())
    }
}
