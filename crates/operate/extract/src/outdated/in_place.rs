//! Renews the stored SQL that needs only new rules, and nothing built or validated: views, policies, defaults, row filters,
//! the conditions of triggers, and the checks of a domain on which no row rests.

use super::dependents::Dependents;
use super::validated::renewed_domain;
use crate::schema::Schema;
use anyhow::{Result, anyhow};
use backup::persist;
use catalog::{Catalog, Definition, Generated, Object, Oid, Publication, Rules};
use context::catalog_store;
use context::failure::{Failure, Outcome};
use context::misread::differ;
use executor::catalog_change::difference::Difference;
use planner::bind::Binder;
use std::collections::BTreeMap;
use std::rc::Rc;
use transaction::{Database, Isolation, Transaction};
use types::quote_identifier;

/// For the database with this `oid`. Describes each object whose meaning has changed.
pub async fn renew(database: &Database, oid: Oid) -> Result<BTreeMap<Oid, String>> {
    transact(database, async |transaction| renew_in(transaction, oid).await).await
}

/// Repeats `work` for as long as its failure may pass.
pub async fn transact<T>(database: &Database, work: impl AsyncFn(Transaction) -> Outcome<T>) -> Result<T> {
    let attempt = async || match work(database.begin(Isolation::Snapshot)).await {
        Ok(renewed) => Ok(Ok(renewed)),
        Err(Failure::Transaction(error)) => Err(*error),
        Err(Failure::Sql(error)) => Ok(Err(anyhow!("{}", error.message))),
        Err(other) => Ok(Err(anyhow!("{other:?}"))),
    };
    persist(database, attempt).await?
}

async fn renew_in(transaction: Transaction, database: Oid) -> Outcome<BTreeMap<Oid, String>> {
    let schema = Schema { catalog: catalog_store::load(&transaction, database).await?, names_objects: false };
    let (before, mut after, mut renewed) =
        (&schema.catalog, Catalog::clone(&schema.catalog), BTreeMap::new());
    let dependents = Dependents::of(before);
    for old in before.objects().filter(|it| !before.is_temporary(it.identity().1)) {
        if let Some(new) = with_renewed_filters(&schema, old) {
            renewed.insert(new.oid, format!("the publication {}", quote_identifier(&new.name)));
            after.put(new);
        }
        let new = by_newest_rules(&schema, &dependents, old);
        let Some(is_misread) = is_misread(&schema, old, &new) else { continue };
        if is_misread {
            renewed.insert(old.oid(), super::described(before, old));
            after.put(new);
        } else if new != *old && matches!(old, Object::Type(_)) && !is_in_use(before, old.oid()) {
            // The rules may yet differ for a column with another collation.
            after.put(new);
        }
    }
    if before.objects().ne(after.objects()) {
        let mut difference = Difference::default();
        difference.add(before, &after);
        difference.add_converted(before, &mut after);
        difference.write(&transaction)?;
        transaction.commit().await?;
    }
    Ok(renewed)
}

/// Whether any table may hold a value of `domain`.
pub fn is_in_use(catalog: &Catalog, domain: Oid) -> bool {
    let mut columns = catalog.tables().flat_map(|table| &table.columns);
    columns.any(|column| catalog.domains(column.domain).any(|(ty, _)| ty.oid == domain))
}

/// `None` unless `object` is a publication with a row filter that the newest rules read otherwise.
fn with_renewed_filters(schema: &Schema, object: &Object) -> Option<Publication> {
    let Object::Publication(old) = object else { return None };
    let (binder, mut new) = (Binder::new(schema, &schema.catalog), Publication::clone(old));
    for (&oid, excerpt) in &mut new.excerpts {
        let (Some(Object::Table(table)), Some(filter)) = (schema.catalog.get(oid), &mut excerpt.filter)
        else {
            continue;
        };
        if schema.misread().row_filter(table, filter) {
            let mut renewed = filter.clone();
            renewed.read_by(Rules::NEWEST);
            if binder.publication_filter(table, &renewed).is_ok() {
                *filter = renewed;
            }
        }
    }
    (new != **old).then_some(new)
}

fn by_newest_rules(schema: &Schema, dependents: &Dependents, object: &Object) -> Object {
    let (catalog, mut object) = (&schema.catalog, object.clone());
    match &mut object {
        Object::View(view) => Rc::make_mut(view).query.read_by(Rules::NEWEST),
        Object::Table(table) => {
            let table = Rc::make_mut(table);
            let policies = table.row_security.policies.iter_mut();
            table
                .columns
                .iter_mut()
                .filter(|column| column.generated != Generated::Stored)
                .flat_map(|column| &mut column.default)
                .chain(table.triggers.iter_mut().flat_map(|trigger| &mut trigger.condition))
                .chain(policies.flat_map(|it| it.using.iter_mut().chain(&mut it.check)))
                .chain(table.materialized.iter_mut().map(|it| &mut it.query))
                .for_each(|sql| sql.read_by(Rules::NEWEST));
        }
        Object::Type(ty) if ty.domain().is_some() => {
            let is_used = is_in_use(catalog, ty.oid)
                || !dependents.changed_by(schema, catalog, renewed_domain(ty).into()).is_empty();
            if let Definition::Domain(domain) = &mut Rc::make_mut(ty).definition {
                let checks = domain.checks.iter_mut().filter(|_| !is_used).map(|check| &mut check.expression);
                checks.chain(&mut domain.base.default).for_each(|sql| sql.read_by(Rules::NEWEST));
            }
        }
        _ => {}
    }
    object
}

/// `None` if the newest rules refuse a part that works now.
fn is_misread(schema: &Schema, old: &Object, new: &Object) -> Option<bool> {
    let (binder, mut is_misread) = (Binder::new(schema, &schema.catalog), false);
    for ((holder, _), _) in old.sql().into_iter().zip(new.sql()).filter(|(old, new)| old != new) {
        match [old, new].map(|object| binder.reading_of(object, holder)) {
            [Ok(_), Err(_)] => return None,
            readings => is_misread |= differ(readings),
        }
    }
    Some(is_misread)
}
