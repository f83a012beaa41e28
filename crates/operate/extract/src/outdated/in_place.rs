//! Renews the stored SQL that needs only new rules, and nothing built or validated: views, policies, defaults, generated
//! columns, row filters, the conditions of triggers, and the checks of a domain that no table has.

use crate::schema::Schema;
use anyhow::{Result, anyhow};
use backup::persist;
use catalog::{Catalog, Definition, Generated, Holder, Object, Oid, Publication, Rules};
use context::catalog_store;
use context::failure::{Failure, Outcome};
use context::stale::compute_alike;
use executor::catalog_change::difference::Difference;
use planner::bind::Binder;
use std::collections::BTreeSet;
use std::rc::Rc;
use transaction::{Database, Isolation, Transaction};
use types::{Volatility, quote_identifier};

/// An object whose meaning has changed.
pub struct Renewed {
    /// Its kind and its name.
    pub object: String,
    /// Its columns whose stored values may be wrong. To update them here would run their owner's triggers as a superuser.
    pub generated: Vec<String>,
}

/// For the database with this `oid`. Also gives the names of the other materialized views whose rows may be wrong.
pub async fn renew(database: &Database, oid: Oid) -> Result<(Vec<Renewed>, Vec<String>)> {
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

async fn renew_in(transaction: Transaction, database: Oid) -> Outcome<(Vec<Renewed>, Vec<String>)> {
    let schema = Schema { catalog: catalog_store::load(&transaction, database).await?, names_objects: false };
    let (before, mut after, mut renewed) = (&schema.catalog, Catalog::clone(&schema.catalog), Vec::new());
    for old in before.objects().filter(|it| !before.is_temporary(it.identity().1)) {
        if let Some(new) = with_renewed_filters(&schema, old) {
            let object = format!("the publication {}", quote_identifier(&new.name));
            renewed.push(Renewed { object, generated: Vec::new() });
            after.put(new);
        }
        let new = by_newest_rules(before, old);
        let Some(parts) = misread_parts(&schema, old, &new) else { continue };
        if !parts.is_empty() {
            let (_, home, name) = old.identity();
            let object = format!("the {} {}", old.kind(), super::qualified(before, home, name));
            renewed.push(Renewed { object, generated: generated_among(old, &parts) });
            after.put(new);
        } else if new != *old && matches!(old, Object::Type(_)) && !is_in_use(before, old.oid()) {
            // The rules may yet differ for a column with another collation.
            after.put(new);
        }
    }
    let to_refresh = materialized_above_changes(before, &after);
    if before.objects().ne(after.objects()) {
        let mut difference = Difference::default();
        difference.add(before, &after);
        difference.add_converted(before, &mut after);
        difference.write(&transaction)?;
        transaction.commit().await?;
    }
    Ok((renewed, to_refresh))
}

/// The materialized views that stay as they are, but read a view that does not.
fn materialized_above_changes(before: &Catalog, after: &Catalog) -> Vec<String> {
    let views = Vec::from_iter(before.objects().filter(|object| match object {
        Object::Table(table) => table.materialized.is_some(),
        _ => matches!(object, Object::View(_)),
    }));
    let changed = views.iter().filter(|&&it| after.get(it.oid()) != Some(it));
    let (mut wrong, mut names) = (BTreeSet::from_iter(changed.map(|it| it.oid())), Vec::new());
    let is_next = |view: &Object, wrong: &BTreeSet<Oid>| {
        !wrong.contains(&view.oid()) && view.named_in_sql().iter().any(|it| wrong.contains(it))
    };
    while let Some(view) = views.iter().find(|it| is_next(it, &wrong)) {
        wrong.insert(view.oid());
        if let Object::Table(table) = view {
            names.push(super::qualified(before, table.schema, &table.name));
        }
    }
    names
}

fn generated_among(object: &Object, parts: &[Holder]) -> Vec<String> {
    let Object::Table(table) = object else { return Vec::new() };
    let columns = table
        .visible()
        .filter(|it| it.1.generated == Generated::Stored && parts.contains(&Holder::Default(it.0)));
    columns.map(|(_, column)| quote_identifier(&column.name)).collect()
}

/// Whether any table may hold a value of `domain`.
pub fn is_in_use(catalog: &Catalog, domain: Oid) -> bool {
    let mut columns = catalog.tables().flat_map(|table| &table.columns);
    columns.any(|column| catalog.domains(column.domain).any(|(ty, _)| ty.oid == domain))
}

/// Whether a checked row or an index entry may rest on a cast to `domain`, or to one that is based on it.
pub fn is_cast_to(catalog: &Catalog, domain: Oid) -> bool {
    let is_based_on_it = |oid| catalog.domains(Some(oid)).any(|(ty, _)| ty.oid == domain);
    let names = Vec::from_iter(
        catalog.user_types().filter(|ty| is_based_on_it(ty.oid)).map(|ty| ty.name.to_lowercase()),
    );
    catalog.objects().any(|object| match object {
        Object::Table(_) | Object::Type(_) => object.named_in_sql().into_iter().any(is_based_on_it),
        Object::Routine(routine) if routine.volatility == Volatility::Immutable => {
            let body = routine.source().to_lowercase();
            names.iter().any(|name| body.contains(name))
        }
        _ => false,
    })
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
        let mut renewed = filter.clone();
        renewed.read_by(Rules::NEWEST);
        if let [Ok(was), Ok(is)] = [&*filter, &renewed].map(|sql| binder.publication_filter(table, sql))
            && !compute_alike(&[was], &[is], &|_, _| false)
        {
            *filter = renewed;
        }
    }
    (new != **old).then_some(new)
}

fn by_newest_rules(catalog: &Catalog, object: &Object) -> Object {
    let mut object = object.clone();
    match &mut object {
        Object::View(view) => Rc::make_mut(view).query.read_by(Rules::NEWEST),
        Object::Table(table) => {
            let table = Rc::make_mut(table);
            let policies = table.row_security.policies.iter_mut();
            table
                .columns
                .iter_mut()
                .flat_map(|column| &mut column.default)
                .chain(table.triggers.iter_mut().flat_map(|trigger| &mut trigger.condition))
                .chain(policies.flat_map(|it| it.using.iter_mut().chain(&mut it.check)))
                .chain(table.materialized.iter_mut().map(|it| &mut it.query))
                .for_each(|sql| sql.read_by(Rules::NEWEST));
        }
        Object::Type(ty) if ty.domain().is_some() => {
            let is_used = is_in_use(catalog, ty.oid) || is_cast_to(catalog, ty.oid);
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
fn misread_parts(schema: &Schema, old: &Object, new: &Object) -> Option<Vec<Holder>> {
    let (binder, mut parts) = (Binder::new(schema, &schema.catalog), Vec::new());
    for ((holder, _), _) in old.sql().into_iter().zip(new.sql()).filter(|(old, new)| old != new) {
        match [old, new].map(|object| binder.reading_of(object, holder)) {
            [Ok(was), Ok(is)] if !compute_alike(&was, &is, &|_, _| false) => parts.push(holder),
            [Ok(_), Err(_)] => return None,
            _ => {}
        }
    }
    Some(parts)
}
