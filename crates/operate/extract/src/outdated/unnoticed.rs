//! Gives the newest rules to stored SQL that is not known to be misread, but may turn out to be.
//!
//! Invariant: no checked row or index entry depends on which rules it has. So open transactions may go on by the old ones.

use super::in_place::{is_in_use, transact};
use crate::schema::Schema;
use anyhow::Result;
use catalog::{Catalog, Check, Definition, Generated, Holder, Object, Oid, Routine, Rules, Table, UserType};
use context::catalog_store;
use context::stale::compute_alike;
use executor::catalog_change::difference::Difference;
use planner::bind::{Binder, looks_standard, shown_body};
use std::collections::BTreeSet;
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
    let relied_on = relied_on(before);
    for old in before.routines().filter(|it| it.rules != Rules::NEWEST && !before.is_temporary(it.schema)) {
        // The old rules are the only mark of a doubtful body.
        if !relied_on.contains(&old.oid) && !looks_standard(old) {
            let body = shown_body(old).into_owned();
            after.put(Routine { body, rules: Rules::NEWEST, ..Routine::clone(old) });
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

/// All that a check, an index, a partition key or a generated column may call or read. A body counts by its mere words.
pub fn relied_on(catalog: &Catalog) -> BTreeSet<Oid> {
    let (mut found, mut next) = (BTreeSet::new(), Vec::new());
    for object in catalog.objects() {
        for (holder, sql) in object.sql() {
            let has_stored_results = match (object, holder) {
                (Object::Table(table), Holder::Default(place)) => {
                    table.columns[place].generated == Generated::Stored
                }
                _ => matches!(holder, Holder::Check(_) | Holder::Index(_) | Holder::PartitionKey),
            };
            if has_stored_results {
                next.extend(sql.foundations());
            }
        }
    }
    while let Some(oid) = next.pop() {
        let Some(object) = catalog.get(oid).filter(|_| found.insert(oid)) else { continue };
        next.extend(object.named_in_sql());
        if let Object::Routine(routine) = object {
            let body = routine.source().to_lowercase();
            let is_named = |object: &&Object| {
                let name = if let Object::Routine(it) = object { &it.name } else { object.identity().2 };
                body.contains(&name.to_lowercase())
            };
            next.extend(catalog.objects().filter(is_named).map(Object::oid));
        }
    }
    found
}
