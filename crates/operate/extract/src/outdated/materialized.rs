//! Refreshes the materialized views whose rows an older release computed wrongly.
//!
//! Invariant: a refresh changes nothing but what was misread. So it is made only where the rows are those that the old rules
//! give now. Any others are a record of the past, which nothing could bring back.

use super::dependents::may_use;
use super::{Renewal, qualified};
use anyhow::Result;
use catalog::{Catalog, Holder, Object, Oid, Routine, Rules, Table};
use context::misread::differ;
use planner::bind::Binder;
use std::collections::BTreeSet;

/// Those that are `renewed` just now are named if they cannot be refreshed.
pub async fn refresh(renewal: &mut Renewal<'_>, renewed: &BTreeSet<Oid>) -> Result<()> {
    let schema = renewal.schema().await?;
    let (catalog, older) = (&schema.catalog, schema.by_older_rules());
    let views = catalog.tables().filter(|it| is_filled(it));
    let mut views = Vec::from_iter(views.map(|view| (view, foundations_of(catalog, view))));
    // Each comes after those that it reads.
    views.sort_by_key(|(_, foundations)| foundations.len());
    let (mut wrong, mut due) = (BTreeSet::new(), Vec::new());
    for (view, foundations) in views {
        let readings = [&older, catalog].map(|it| {
            Binder::new(&schema, it).reading_of(&Object::Table(it.table(view.oid).clone()), Holder::Query)
        });
        let reads_wrong = !wrong.is_disjoint(&foundations);
        let mut routines = foundations.iter().filter_map(|&oid| catalog.routine(oid));
        if !reads_wrong && !differ(readings) && !routines.any(|it| may_have_been_misread(it)) {
            continue;
        }
        let (owner, name) = (catalog.owner(view.oid), qualified(catalog, view.schema, &view.name));
        let is_safe = foundations.iter().all(|&oid| has_no_strangers_code(catalog, oid, owner));
        let described = renewal.describe(format_args!("the materialized view {name}"));
        let comparison = comparison_with_query(view.oid);
        if is_safe && !reads_wrong && renewal.run(owner, &comparison).await.is_ok() {
            if renewed.contains(&view.oid) {
                renewal.tell(format!("Renewed SQL of {described}, whose rows are right as they are."))?;
            }
            continue;
        }
        wrong.insert(view.oid);
        if is_safe && renewal.run_by(Some(Rules::OfVersion8), owner, &comparison).await.is_ok() {
            due.push((owner, name, described));
        } else if renewed.contains(&view.oid) || !renewed.is_disjoint(&foundations) {
            renewal.tell(format!("Refresh {described}, whose query an older release misread."))?;
        }
    }
    for (owner, name, described) in due {
        match renewal.run(owner, &format!("REFRESH MATERIALIZED VIEW {name}")).await {
            Ok(()) => {
                renewal.tell(format!("Refreshed {described}, whose query an older release misread."))?
            }
            Err(error) => renewal.tell(format!("Refresh {described}. That has failed: {error}"))?,
        }
    }
    Ok(())
}

/// A body that is no single expression is bound only as it runs. So this goes by its text: a pattern that may ignore case, or
/// a list that has a fraction.
fn may_have_been_misread(routine: &Routine) -> bool {
    let text = routine.source().to_lowercase().replace(char::is_whitespace, "");
    let has_fraction = |rest: &str| {
        rest.split(')')
            .next()
            .is_some_and(|list| list.split(',').any(|it| it.contains('.') && it.parse::<f64>().is_ok()))
    };
    ["~*", "(?i", "regexp_", "like_regex"].iter().any(|sign| text.contains(sign))
        || text.split("in(").skip(1).any(has_fraction)
}

pub fn is_filled(table: &Table) -> bool {
    table.materialized.as_ref().is_some_and(|it| it.is_populated)
}

/// All that its query uses, also by way of views and routines.
fn foundations_of(catalog: &Catalog, view: &Table) -> BTreeSet<Oid> {
    let query_of =
        |table: &Table| Vec::from_iter(table.materialized.iter().flat_map(|it| it.query.foundations()));
    let (mut found, mut next) = (BTreeSet::new(), query_of(view));
    while let Some(oid) = next.pop() {
        match catalog.get(oid).filter(|_| found.insert(oid)) {
            Some(Object::Table(table)) => next.extend(query_of(table)),
            other => next.extend(other.into_iter().flat_map(|it| may_use(catalog, it))),
        }
    }
    found
}

/// Another role's code must not run with the rights of a superuser who has not asked for that.
fn has_no_strangers_code(catalog: &Catalog, object: Oid, reader: Oid) -> bool {
    !catalog.is_superuser(reader)
        || catalog.is_superuser(catalog.owner(object))
        || matches!(catalog.get(object), None | Some(Object::Table(_)))
}

/// Fails unless the view has just the rows that its query gives.
fn comparison_with_query(view: Oid) -> String {
    format!(
        "SET extra_float_digits = 1; BEGIN READ ONLY;
         DO $$ DECLARE differs bool; BEGIN
           EXECUTE format('SELECT EXISTS (SELECT FROM (SELECT ROW(r.*)::text, 1 FROM %s r UNION ALL SELECT ROW(r.*)::text, -1 FROM (%s) r)
                                          AS every_row (fields, sign) GROUP BY fields HAVING sum(sign) <> 0)',
                          {view}::regclass, rtrim(pg_get_viewdef({view}), ';')) INTO differs;
           IF differs THEN RAISE 'its rows differ'; END IF;
         END $$; COMMIT"
    )
}
