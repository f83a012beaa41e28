//! Keeps partitions like their parents.
//!
//! A partition has its parent's columns, and a copy of each of its checks, foreign keys, triggers for each row and complete
//! indexes. All its rows are within its bounds. This goes by how the catalogs before and after differ, so no statement can
//! forget it. [`super::check`] then judges the result.

use std::collections::BTreeSet;

use catalog::{
    Catalog, Check, ForeignKey, Generated, Index, IndexKind, KeySource, Object, Oid, PartitionBound, Sql,
    Table, Trigger, Validity,
};
use parser::refuse;
use planner::bind::{Binder, Subject};
use types::{Error, Result, code};

use super::{Departure, invalid_table};
use crate::constraint::add_check;
use crate::{Editor, Task};

fn table_in(catalog: &Catalog, oid: Oid) -> Option<&Table> {
    if let Object::Table(table) = catalog.get(oid)? { Some(table) } else { None }
}

impl Editor<'_> {
    pub(crate) fn conform_partitions(&mut self, before: &Catalog) -> Result<()> {
        let roots = self.catalog.tables().filter(|it| it.partitioning.is_some() && it.ancestors.is_empty());
        let members = roots.flat_map(|root| self.catalog.family(root.oid));
        for oid in Vec::from_iter(members.filter(|it| it.partitioning.is_some()).map(|it| it.oid)) {
            let (mut parent, old) = (Table::clone(self.catalog.table(oid)), table_in(before, oid));
            let has_changed = old != Some(&parent);
            if has_changed {
                self.resolver()?.table(&mut parent)?;
                require_keys_to_hold(&parent)?;
                self.catalog.put(parent.clone());
            }
            // A partition that comes or goes changes nothing for the others.
            let shape = |table: &Table| Table { partitioning: None, ..table.clone() };
            let is_reshaped = has_changed && old.is_none_or(|old| shape(old) != shape(&parent));
            let known = BTreeSet::from_iter(old.iter().flat_map(|old| old.partitions()));
            for partition in parent.partitions() {
                if is_reshaped
                    || !known.contains(&partition)
                    || before.get(partition) != self.catalog.get(partition)
                {
                    // That copies the parent, with the bounds of all its partitions.
                    governor::work(known.len());
                    let mut child = Table::clone(self.catalog.table(partition));
                    self.conform(&mut child, &parent, old.filter(|_| known.contains(&partition)))?;
                    self.catalog.put(child);
                }
            }
            if let Some(old) = old.filter(|old| old.partitioning != parent.partitioning) {
                self.review_rows(before, old, &parent)?;
            }
        }
        Ok(())
    }

    /// Has the rows checked that may be in the wrong partition now, and those whose parents may have left.
    fn review_rows(&mut self, before: &Catalog, old: &Table, parent: &Table) -> Result<()> {
        let [known, kept] = [old, parent].map(|table| BTreeSet::from_iter(table.partitions()));
        let is_new = |oid: Oid| !known.contains(&oid);
        let has_grown = parent.partitions().any(is_new);
        for (oid, bound) in parent.partitioning.iter().flat_map(|it| &it.partitions) {
            if is_new(*oid) || has_grown && *bound == PartitionBound::Default {
                let members = self.catalog.family(*oid).into_iter().map(|member| member.oid);
                let existing = members.filter(|&oid| self.context.catalog().get(oid).is_some());
                self.tasks.extend(existing.map(|table| Task::Validate {
                    table,
                    constraint: table,
                    is_new: false,
                }));
            }
        }
        let departed = Vec::from_iter(known.difference(&kept).copied());
        for (child, key) in self.catalog.references_to(parent.oid).filter(|_| !departed.is_empty()) {
            // A key that is new or has changed is validated as a whole.
            if table_in(before, child.oid).is_none_or(|it| !it.foreign_keys.contains(key)) {
                self.tasks.push(Task::Validate { table: child.oid, constraint: key.oid, is_new: false });
                continue;
            }
            let former = Binder::new(self.context, before).layout_for_statement(before.table(key.parent))?;
            let departure = Departure::of(before, &departed, former)?;
            self.tasks.push(Task::Release { table: child.oid, key: key.oid, departure });
        }
        Ok(())
    }

    /// `old` is the parent as it was, unless the child is new to it.
    fn conform(&mut self, child: &mut Table, parent: &Table, old: Option<&Table>) -> Result<()> {
        child.ancestors = [&[parent.oid], &parent.ancestors[..]].concat();
        // A new primary key brings NOT NULL with it. The child's rewrite tests that.
        if old.is_some_and(|old| old.indexes[0].oid != parent.indexes[0].oid) && self.only != Some(parent.oid)
        {
            let names =
                parent.indexes[0].columns().into_iter().flatten().map(|place| &parent.columns[place].name);
            for place in Vec::from_iter(names.filter_map(|name| child.place_of(name).ok())) {
                child.columns[place].not_null = true;
            }
        }
        require_same_columns(parent, child).map_err(|error| invalid_table(&error.message))?;
        self.resolver()?.table(child)?;
        self.drop_orphaned_parts(child, parent)?;
        let model = in_shape_of(parent, child);
        for index in model.indexes.iter().filter(|index| index.kind != IndexKind::RowId) {
            let is_due =
                old.is_none_or(|old| old.parts().all(|it| it != index.oid) && self.only != Some(parent.oid));
            if is_due && child.copy_of(index.oid).is_none() {
                self.inherit_index(child, index)?;
            }
        }
        for (check, own) in model.checks.iter().zip(&parent.checks).filter(|it| it.0.from_domain.is_none()) {
            if old.is_none_or(|old| !old.checks.contains(own)) {
                self.inherit_check(child, check)?;
            }
        }
        for (key, own) in model.foreign_keys.iter().zip(&parent.foreign_keys) {
            if old.is_none_or(|old| !old.foreign_keys.contains(own)) {
                self.inherit_foreign_key(child, key);
            }
        }
        for (trigger, own) in model.triggers.iter().zip(&parent.triggers).filter(|it| it.0.for_each_row) {
            if old.is_none_or(|old| !old.triggers.contains(own)) {
                let oid = child.copy_of(trigger.oid).unwrap_or_else(|| self.catalog.allocate_oid());
                let known = child.triggers.extract_if(.., |it| it.oid == oid).next();
                let (enabled, comment) = known.map_or((trigger.enabled, None), |it| (it.enabled, it.comment));
                crate::trigger::insert_trigger(child, Trigger { oid, enabled, comment, ..trigger.clone() })?;
                child.inherited.insert(oid, trigger.oid);
            }
        }
        Ok(())
    }

    fn drop_orphaned_parts(&mut self, child: &mut Table, parent: &Table) -> Result<()> {
        for (own, theirs) in child.inherited.clone() {
            let is_for_statement = parent.triggers.iter().any(|it| it.oid == theirs && !it.for_each_row);
            if is_for_statement || parent.parts().all(|part| part != theirs) {
                child.inherited.remove(&own);
                child.triggers.retain(|trigger| trigger.oid != own);
                self.drop_part(child, own, self.cascaded.contains(&theirs))?;
            } else if child.parts().all(|part| part != own) {
                let is_constraint = parent.triggers.iter().all(|it| it.oid != theirs)
                    && parent.indexes.iter().all(|it| it.oid != theirs || it.is_constraint());
                let code = if is_constraint {
                    code::INVALID_TABLE_DEFINITION
                } else {
                    code::DEPENDENT_OBJECTS_STILL_EXIST
                };
                return Err(Error::new(
                    code,
                    format!("cannot drop what \"{}\" has inherited from \"{}\"", child.name, parent.name),
                ));
            }
        }
        Ok(())
    }

    fn inherit_index(&mut self, child: &mut Table, model: &Index) -> Result<()> {
        let is_fit = |own: &&Index| {
            !child.inherited.contains_key(&own.oid)
                && self.is_same_index(child, own, model)
                && self.catalog.is_complete(child.oid, own.oid)
        };
        if let Some(own) = child.indexes.iter().find(is_fit) {
            child.inherited.insert(own.oid, model.oid);
            return Ok(());
        }
        let (oid, name) = (self.catalog.allocate_oid(), self.name_for_copy(child, model)?);
        let mut copy = Index { oid, storage: oid, name, comment: None, ..model.clone() };
        copy.read_by(catalog::Rules::NEWEST);
        child.inherited.insert(oid, model.oid);
        let before = self.context.catalog();
        let old = table_in(&before, child.oid);
        if model.kind == IndexKind::PrimaryKey {
            // A hidden key that never had rows need not push later columns out of their parent's places.
            child.columns.pop_if(|last| old.is_none() && last.state == catalog::ColumnState::RowId);
            child.indexes[0] = copy;
        } else {
            child.indexes.push(copy);
            // A table that gets new storage has all its indexes filled as it is rewritten.
            if old.is_some_and(|old| old.indexes[0].storage == child.indexes[0].storage) {
                self.tasks.push(Task::Fill { table: child.oid, index: oid, replaces: None });
            }
        }
        Ok(())
    }

    pub(super) fn is_same_index(&self, table: &Table, own: &Index, model: &Index) -> bool {
        let essence = |index: &Index| {
            let keys = index.keys.iter().map(|key| {
                let column = if let KeySource::Column(place) = key.source { Some(place) } else { None };
                (column, key.operator_class.clone(), key.collation)
            });
            let texts = Vec::from_iter(index.sql().map(|sql| self.text_of(table, sql)));
            (
                index.kind,
                index.method,
                index.exclusion.clone(),
                index.included.clone(),
                index.nulls_distinct,
                Vec::from_iter(keys),
                texts,
            )
        };
        own.ready && essence(own) == essence(model)
    }

    fn text_of(&self, table: &Table, sql: &Sql) -> String {
        self.binder().print(sql, Subject::Table(table))
    }

    fn inherit_check(&mut self, child: &mut Table, model: &Check) -> Result<()> {
        let copy = child.copy_of(model.oid);
        let known = child
            .checks
            .extract_if(.., |it| {
                copy.map_or(it.name == model.name && it.from_domain.is_none(), |oid| oid == it.oid)
            })
            .next();
        if known.as_ref().is_some_and(|it| {
            copy.is_none() && self.text_of(child, &it.expression) != self.text_of(child, &model.expression)
        }) {
            let message = format!(
                "child table \"{}\" has different definition for check constraint \"{}\"",
                child.name, model.name
            );
            return Err(Error::new(code::DATATYPE_MISMATCH, message));
        }
        if known.as_ref().is_some_and(|it| it.options.is_not_inherited) {
            return Err(super::invalid_object(format!(
                "constraint \"{}\" conflicts with non-inherited constraint on child table \"{}\"",
                model.name, child.name
            )));
        }
        crate::constraint::check_constraint_is_new(child, &model.name)?;
        let oid = known.as_ref().map_or_else(|| self.catalog.allocate_oid(), |it| it.oid);
        let was_valid = known.is_some_and(|it| it.validated);
        self.validate_if(model.validated && !was_valid, child, oid);
        add_check(child, Check { oid, validated: model.validated || was_valid, ..model.clone() });
        child.inherited.insert(oid, model.oid);
        Ok(())
    }

    fn inherit_foreign_key(&mut self, child: &mut Table, model: &ForeignKey) {
        let copy = child.copy_of(model.oid);
        let is_fit = |own: &ForeignKey| {
            !child.inherited.contains_key(&own.oid)
                && *own == ForeignKey { oid: own.oid, name: own.name.clone(), ..model.clone() }
        };
        let known =
            child.foreign_keys.iter().position(|it| copy.map_or_else(|| is_fit(it), |oid| oid == it.oid));
        let (oid, name, was_valid) = match known.map(|place| child.foreign_keys.remove(place)) {
            Some(own) => (own.oid, own.name, own.validity == Validity::Valid),
            None if child.constraint_names().any(|name| *name == model.name) => {
                (self.catalog.allocate_oid(), self.invent_name(child, &[], "fkey"), false)
            }
            None => (self.catalog.allocate_oid(), model.name.clone(), false),
        };
        self.validate_if(model.validity == Validity::Valid && !was_valid, child, oid);
        child.foreign_keys.push(ForeignKey { oid, name, ..model.clone() });
        child.inherited.insert(oid, model.oid);
    }

    fn validate_if(&mut self, is_due: bool, table: &Table, constraint: Oid) {
        if is_due && self.context.catalog().get(table.oid).is_some() {
            self.tasks.push(Task::Validate { table: table.oid, constraint, is_new: true });
        }
    }
}

/// Each partition enforces a unique index by itself, so rows that would clash must belong in the same one.
fn require_keys_to_hold(table: &Table) -> Result<()> {
    let mut keys = table.partitioning.iter().flat_map(|it| &it.keys);
    let unique = || {
        table
            .indexes
            .iter()
            .filter(|index| (index.is_unique() || index.is_constraint()) && index.kind != IndexKind::RowId)
    };
    let is_missing = keys.any(|key| {
        unique().any(|index| {
            let equal =
                &index.keys[..index.exclusion.as_ref().map_or(index.keys.len(), |it| it.equalities())];
            key.sql().is_some() || equal.iter().all(|own| own.source != *key)
        })
    });
    refuse([(is_missing, "a unique constraint on a partitioned table that lacks a partitioning column")])?;
    match table.checks.iter().any(|check| check.options.is_not_inherited) {
        true => Err(invalid_table(format!(
            "cannot add NO INHERIT constraint to partitioned table \"{}\"",
            table.name
        ))),
        false => Ok(()),
    }
}

pub(super) fn require_same_columns(parent: &Table, child: &Table) -> Result<()> {
    let mismatch = |what: &str, name: &str| {
        Err(Error::new(code::DATATYPE_MISMATCH, format!("child table \"{}\" {what} \"{name}\"", child.name)))
    };
    if let Some((_, extra)) = child.visible().find(|(_, column)| parent.place_of(&column.name).is_err()) {
        return mismatch("has a column that its parent lacks:", &extra.name);
    }
    for (_, theirs) in parent.visible() {
        let Ok(place) = child.place_of(&theirs.name) else {
            return mismatch("is missing column", &theirs.name);
        };
        let essence = |it: &catalog::Column| {
            (it.ty, it.modifier, it.domain, it.collation, it.generated == Generated::Stored)
        };
        if essence(&child.columns[place]) != essence(theirs) {
            return mismatch("has a different definition for column", &theirs.name);
        } else if theirs.not_null && !child.columns[place].not_null {
            return mismatch("must have NOT NULL for column", &theirs.name);
        }
    }
    Ok(())
}

/// A table that is attached must have its parent's checks already. They are compared as they are inherited.
pub(super) fn require_same_checks(parent: &Table, child: &Table) -> Result<()> {
    let is_missing = |theirs: &&Check| governor::paced(child.own_checks()).all(|own| own.name != theirs.name);
    let Some(missing) = parent.own_checks().find(is_missing) else { return Ok(()) };
    let message = format!("child table is missing constraint \"{}\"", missing.name);
    Err(Error::new(code::DATATYPE_MISMATCH, message))
}

/// The parent, with parts that name columns by their places in the child.
pub(super) fn in_shape_of(parent: &Table, child: &Table) -> Table {
    let new_place = |place: usize| child.place_of(&parent.columns[place].name).unwrap_or(place);
    let mut model = Table { partitioning: None, ..parent.clone() };
    model.sql_mut().into_iter().for_each(|sql| *sql = sql.moved(new_place));
    let in_indexes = model.indexes.iter_mut().flat_map(|index| {
        let keys = index.keys.iter_mut().filter_map(|key| {
            if let KeySource::Column(place) = &mut key.source { Some(place) } else { None }
        });
        keys.chain(&mut index.included)
    });
    let in_keys = model.foreign_keys.iter_mut().flat_map(|key| &mut key.columns);
    for place in in_indexes.chain(in_keys).chain(model.triggers.iter_mut().flat_map(|it| &mut it.columns)) {
        *place = new_place(*place);
    }
    model
}
