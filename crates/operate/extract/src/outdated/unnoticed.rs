//! Gives the newest rules to stored SQL that is not known to be misread, but may turn out to be, and marks the
//! unique keys that keep the older ones.
//!
//! Invariant: no checked row or index entry depends on which rules it has. So open transactions may go on by the old ones.

use super::dependents::Dependents;
use super::in_place::{is_in_use, transact};
use crate::schema::Schema;
use anyhow::Result;
use catalog::{
    Catalog, Check, Definition, Holder, Index, IndexEncoding, IndexKind, IndexMethod, Object, Oid, Rules,
    Table, UserType,
};
use context::catalog_store;
use context::misread::renewed_routine;
use context::stale::compute_alike;
use executor::catalog_change::difference::Difference;
use planner::bind::{Binder, looks_standard};
use std::rc::Rc;
use transaction::Database;

/// For the database with this `oid`.
pub async fn renew(database: &Database, oid: Oid) -> Result<()> {
    transact(database, async |transaction| {
        let schema = Schema { catalog: catalog_store::load(&transaction, oid).await?, names_objects: false };
        let (before, mut after) = (&schema.catalog, Catalog::clone(&schema.catalog));
        renew_in(&schema, &mut after);
        if before.objects().ne(after.objects()) {
            let mut difference = Difference::default();
            difference.add(before, &after);
            difference.add_converted(before, &mut after);
            difference.redefined.clear();
            difference.write(&transaction)?;
            transaction.commit().await?;
        }
        Ok(())
    })
    .await
}

fn renew_in(schema: &Schema, after: &mut Catalog) {
    let before = &schema.catalog;
    for ty in before.user_types().filter(|it| !before.is_temporary(it.schema) && is_in_use(before, it.oid)) {
        let of_text = ty.domain().filter(|it| it.base.ty.is_collatable());
        for check in of_text.into_iter().flat_map(|it| &it.checks) {
            let renewed = with_renewed_check(schema, after, ty.oid, check);
            renewed.into_iter().flatten().for_each(|object| after.put(object));
        }
    }
    let dependents = Dependents::of(before);
    for old in before.routines().filter(|it| it.rules != Rules::NEWEST && !before.is_temporary(it.schema)) {
        let new = Object::from(renewed_routine(old));
        // The old rules are the only mark of a doubtful body.
        if !looks_standard(old) && dependents.changed_by(schema, after, new.clone()).is_empty() {
            after.put(new);
        }
    }
    for old in before.tables().filter(|it| !before.is_temporary(it.schema)) {
        let mut table = Table::clone(after.table(old.oid));
        // Only its partitions have entries.
        if table.partitioning.is_some() {
            table.indexes.iter_mut().for_each(|index| index.read_by(Rules::NEWEST));
        }
        mark_keys_of_text_queries(schema, old, &mut table);
        if table != **after.table(old.oid) {
            after.put(table);
        }
    }
}

/// Such a key may hold queries that are now equal, and a foreign key can refer to no other. So a dump must ask for the same.
fn mark_keys_of_text_queries(schema: &Schema, old: &Rc<Table>, table: &mut Table) {
    let is_old = |index: &Index| {
        index.kind != IndexKind::Plain
            && index.method == IndexMethod::Btree
            && index.encoding != IndexEncoding::UnmarkedQueries
            && index.best_encoding(old) == IndexEncoding::UnmarkedQueries
    };
    if old.indexes.iter().any(is_old)
        && let Ok(layout) = Binder::new(schema, &schema.catalog).layout(old)
    {
        for (index, bound) in table.indexes.iter_mut().zip(&layout.indexes) {
            if is_old(index) && bound.keys.iter().any(|key| schema.catalog.holds_text_query(key.ty)) {
                index.options.parameters.push((Rules::SETTING.into(), Rules::OfVersion8.number().into()));
            }
        }
    }
}

/// A domain and the tables that have copies of its `check`, if all read alike by the newest rules.
/// For a later column with another collation, they might not.
fn with_renewed_check(schema: &Schema, catalog: &Catalog, domain: Oid, check: &Check) -> Option<Vec<Object>> {
    let old = catalog.get(domain)?;
    let mut ty = UserType::clone(catalog.user_type(domain)?);
    let Definition::Domain(definition) = &mut ty.definition else { return None };
    definition.checks.iter_mut().find(|it| it.oid == check.oid)?.expression.read_by(Rules::NEWEST);
    let (new, mut newer) = (Object::from(ty), catalog.clone());
    if new == *old {
        return None;
    }
    newer.put(new.clone());
    let is_alike = |old: &Object, new: &Object, check: Oid| {
        let readings = [(catalog, old), (&newer, new)]
            .map(|(catalog, object)| Binder::new(schema, catalog).reading_of(object, Holder::Check(check)));
        matches!(readings, [Ok(was), Ok(is)] if compute_alike(&was, &is, &|_, _| false))
    };
    let mut all = is_alike(old, &new, check.oid).then_some(vec![new])?;
    for old in catalog.tables() {
        let has_domain =
            |place: usize| catalog.domains(old.columns[place].domain).any(|it| it.0.oid == domain);
        let is_copy = |it: &Check| {
            it.from_domain.is_some_and(|of| has_domain(of.column) && it.is_copy_of(check, of.column))
        };
        let copies = Vec::from_iter(old.checks.iter().filter(|it| is_copy(it)).map(|it| it.oid));
        if copies.is_empty() {
            continue;
        }
        let mut table = Table::clone(old);
        table.checks.iter_mut().filter(|it| is_copy(it)).for_each(|it| it.expression.read_by(Rules::NEWEST));
        let (old, new) = (Object::Table(old.clone()), Object::from(table));
        if !copies.into_iter().all(|copy| is_alike(&old, &new, copy)) {
            return None;
        }
        // Another session's temporary table is not ours to change. Its copy works on as a plain check.
        all.extend((!catalog.is_temporary(old.identity().1)).then_some(new));
    }
    Some(all)
}
