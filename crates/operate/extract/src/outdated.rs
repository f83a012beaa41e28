//! Renews the indexes, checks and [other stored SQL](in_place) whose text means something else by the cluster's newest [`Rules`].
//!
//! Until then such an index serves no query that reads its text the new way, and its uniqueness holds for the wrong rows.
//! Such a check admits rows that its text forbids, and so fails its table's restore from a dump.

mod casts;
mod in_place;
mod inlined;
mod partition_key;
mod unnoticed;

use crate::own_session::{self, Loader};
use crate::schema::{Schema, living_catalog, plain};
use anyhow::{Result, ensure};
use backup::Cluster;
use catalog::{Catalog, Check, Definition, Holder, KeySource, Object, Oid, Rules, Table};
use context::stale::{are_alike, compute_alike};
use in_place::Renewed;
use planner::bind::Binder;
use std::collections::BTreeMap;
use std::rc::Rc;
use transaction::Database;
use types::quote_identifier;

/// Tells what it does. What cannot be renewed stays as it is, and holds up nothing else.
pub fn renew_outdated(cluster: &Cluster, tell: impl Fn(String) -> Result<()> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let work = || cluster.visit(async |database| renew(database, &tell).await);
        let thread =
            std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn_scoped(scope, work)?;
        thread.join().expect("a session does not panic")
    })
}

async fn renew(database: &Database, tell: impl Fn(String) -> Result<()>) -> Result<()> {
    let mut failures = Vec::new();
    for (database_name, schema) in Schema::all(&living_catalog(database).await?.1)? {
        let run = async |sql: &str| {
            let mut client = Loader { copy_data: None, rows: 0 };
            let session = own_session::open(database, &database_name, &mut client).await;
            let outcome = session.map_err(|error| error.to_string())?.simple(sql, &mut client).await;
            outcome.map_err(|error| format!("{error}. {}", error.detail.as_deref().unwrap_or_default()))
        };
        let Outdated { indexes, mut checks, partitioned, pinned } = Outdated::of(&schema)?;
        let functions = inlined::misread(&schema, &mut checks);
        for index in indexes {
            let described = format!("the index {index} in the database {database_name}");
            tell(format!("Rebuilding {described}, which an older release misread."))?;
            if let Err(error) = run(&format!("REINDEX INDEX {index}")).await {
                failures.push(format!("{described}: {error}"));
            }
        }
        // No check may pass for valid once a domain or a function that it uses has been renewed.
        let (mut checks, mut to_validate) = (Vec::from_iter(checks), Vec::new());
        checks.sort_by_key(|(_, check)| check.kind == "DOMAIN");
        for (oid, Constraint { kind, holder, name, was_validated, is_renewed }) in checks {
            let described = format!("the check {name} of {holder} in the database {database_name}");
            if is_renewed {
                tell(format!("Note that {described} is NOT VALID until you validate it."))?;
                continue;
            }
            tell(format!("Renewing {described}, which an older release misread."))?;
            if let Err(error) = run(&added_again(oid)).await {
                failures.push(format!("{described}: {error}"));
            } else if was_validated {
                to_validate.push((described, format!("ALTER {kind} {holder} VALIDATE CONSTRAINT {name}")));
            } else {
                tell("It is NOT VALID until you validate it.".into())?;
            }
        }
        for (oid, name) in functions {
            tell(format!(
                "Renewing the function {name} in the database {database_name}, which an older release misread."
            ))?;
            if let Err(error) = run(&inlined::defined_again(oid)).await {
                tell(format!("It keeps its old meaning until you define it again: {error}"))?;
            }
        }
        for (described, validation) in to_validate {
            if let Err(error) = run(&validation).await {
                tell(format!(
                    "Now {described} binds new rows, and is NOT VALID until you validate it: {error}"
                ))?;
            }
        }
        for (domain, user) in pinned {
            tell(format!(
                "An older release misread the domain {domain} in the database {database_name}. It keeps that meaning, \
                 since {user} rests on a cast to it. Remove that cast, and run `ledgerline upgrade` again."
            ))?;
        }
        let (renewed, to_refresh) = in_place::renew(database, schema.catalog.database).await?;
        for Renewed { object, generated } in renewed {
            let described = format!("{object} in the database {database_name}");
            tell(format!("Renewed SQL of {described}, which an older release misread."))?;
            for column in generated {
                tell(format!(
                    "Its old rows keep their values of {column} until you update that to DEFAULT."
                ))?;
            }
        }
        for view in to_refresh {
            tell(format!(
                "Refresh the materialized view {view} in the database {database_name}, which reads a renewed view."
            ))?;
        }
        if let Err(error) = unnoticed::renew(database, schema.catalog.database).await {
            tell(format!(
                "Note that the routines and domains in the database {database_name} keep an older release's rules: {error:#}"
            ))?;
        }
        'tables: for oid in partitioned {
            let table = schema.catalog.table(oid);
            let attempts = partition_key::renewals(&schema.catalog, table);
            let table = qualified(&schema.catalog, table.schema, &table.name);
            for attempt in attempts {
                if run(&attempt).await.is_ok() {
                    tell(format!(
                        "Renewed the partition key of {table} in the database {database_name}, which an older release misread."
                    ))?;
                    continue 'tables;
                }
            }
            tell(format!(
                "An older release misread the partition key of {table} in the database {database_name}, and it keeps that \
                 meaning. Run `ledgerline upgrade` again while nobody writes to it. Failing that, copy its rows into a new table, \
                 or dump it with --load-via-partition-root."
            ))?;
        }
    }
    ensure!(failures.is_empty(), "mend the rows, and run `ledgerline upgrade`:\n{}", failures.join("\n"));
    Ok(())
}

/// One transaction that replaces a check by what a dump would make of it, as `NOT VALID`. It needs an empty search path.
fn added_again(check: Oid) -> String {
    format!(
        "DO $$ DECLARE k record; BEGIN
           FOR k IN SELECT conname, pg_get_constraintdef(oid) AS definition, convalidated,
                           obj_description(oid, 'pg_constraint') AS comment,
                           CASE WHEN contypid = 0 THEN 'TABLE' END AS kind,
                           CASE WHEN contypid = 0 THEN conrelid::regclass::text ELSE 'DOMAIN ' || contypid::regtype::text END AS holder
                      FROM pg_constraint WHERE oid = {check} LOOP
             EXECUTE format('ALTER %s %s DROP CONSTRAINT %I', k.kind, k.holder, k.conname);
             EXECUTE format('ALTER %s %s ADD CONSTRAINT %I %s %s', k.kind, k.holder, k.conname, k.definition,
                            CASE WHEN k.convalidated THEN 'NOT VALID' END);
             IF k.comment IS NOT NULL THEN
               EXECUTE format('COMMENT ON CONSTRAINT %I ON %s IS %L', k.conname, k.holder, k.comment);
             END IF;
           END LOOP;
         END $$"
    )
}

#[derive(Default)]
struct Outdated {
    indexes: Vec<String>,
    checks: BTreeMap<Oid, Constraint>,
    /// The tables whose keys were misread.
    partitioned: Vec<Oid>,
    /// Each misread domain that cannot be renewed, and what stands in the way.
    pinned: Vec<(String, String)>,
}

/// Its names are quoted.
struct Constraint {
    kind: &'static str,
    holder: String,
    name: String,
    was_validated: bool,
    /// An earlier run may have been interrupted before it had validated this.
    is_renewed: bool,
}

impl Outdated {
    fn of(schema: &Schema) -> Result<Outdated> {
        let (catalog, mut outdated) = (&schema.catalog, Outdated::default());
        let layout_of =
            |catalog, table: &Rc<Table>| Binder::new(schema, catalog).layout(table).map_err(plain);
        let newer = with_renewed_domains(catalog);
        for table in catalog.tables().filter(|it| !catalog.is_temporary(it.schema)) {
            if has_misread_key(schema, table) {
                outdated.partitioned.push(table.oid);
            }
            let mut renewed = Table::clone(table);
            if table.partitioning.is_none() {
                renewed.indexes.iter_mut().for_each(|index| index.read_by(Rules::NEWEST));
            }
            renewed.checks.iter_mut().for_each(|check| check.expression.read_by(Rules::NEWEST));
            let mut old = Table::clone(table);
            let unvalidated = old.checks.iter_mut().filter(|check| !check.validated);
            unvalidated.for_each(|check| check.expression.read_by(Rules::OfVersion8));
            if renewed == old {
                continue;
            }
            let (was, is) = (layout_of(catalog, &Rc::new(old))?, layout_of(&newer, &Rc::new(renewed))?);
            for (index, (was, is)) in table.indexes.iter().zip(was.indexes.iter().zip(&is.indexes)) {
                if !are_alike(was, is, &|_, _| false) {
                    outdated.indexes.push(qualified(catalog, table.schema, &index.name));
                }
            }
            for (check, (was, is)) in table.checks.iter().zip(was.checks.chunks(1).zip(is.checks.chunks(1))) {
                if !compute_alike(was, is, &|_, _| false) {
                    outdated.checks.extend(origin(catalog, table, check));
                }
            }
        }
        // A domain that only temporary tables have is not found by way of its checks' copies.
        for (ty, domain) in catalog.user_types().filter_map(|ty| Some((ty, ty.domain()?))) {
            let (Some(old), Some(new)) = (catalog.get(ty.oid), newer.get(ty.oid)) else { continue };
            let is_in_use = in_place::is_in_use(catalog, ty.oid);
            if catalog.is_temporary(ty.schema) || !(is_in_use || in_place::is_cast_to(catalog, ty.oid)) {
                continue;
            }
            for check in
                domain.checks.iter().filter(|it| is_misread(schema, [old, new], Holder::Check(it.oid)))
            {
                let casts = casts::to(catalog, ty.oid);
                let obstacle = casts.obstacle.filter(|_| !is_in_use);
                for (oid, found) in casts.checks {
                    // By the old meaning, a validation would prove nothing.
                    let was_validated = obstacle.is_none();
                    outdated
                        .checks
                        .entry(oid)
                        .or_insert(Constraint { is_renewed: false, ..found })
                        .was_validated &= was_validated;
                }
                if let Some(user) = obstacle {
                    outdated.pinned.push((qualified(catalog, ty.schema, &ty.name), user));
                    break;
                }
                let (holder, name) = (qualified(catalog, ty.schema, &ty.name), quote_identifier(&check.name));
                let found = Constraint {
                    kind: "DOMAIN",
                    holder,
                    name,
                    was_validated: check.validated,
                    is_renewed: false,
                };
                outdated.checks.entry(check.oid).or_insert(found);
            }
        }
        Ok(outdated)
    }
}

/// Whether a part of an object computes something else in its renewed form, which is the second.
fn is_misread(schema: &Schema, forms: [&Object; 2], holder: Holder) -> bool {
    let readings = forms.map(|object| Binder::new(schema, &schema.catalog).reading_of(object, holder));
    matches!(readings, [Ok(was), Ok(is)] if !compute_alike(&was, &is, &|_, _| false))
}

fn has_misread_key(schema: &Schema, table: &Rc<Table>) -> bool {
    let mut renewed = Table::clone(table);
    for key in renewed.partitioning.iter_mut().flat_map(|it| &mut it.keys) {
        if let KeySource::Expression(sql) = key {
            sql.read_by(Rules::NEWEST);
        }
    }
    renewed != **table
        && is_misread(schema, [&Object::Table(table.clone()), &renewed.into()], Holder::PartitionKey)
}

fn with_renewed_domains(catalog: &Catalog) -> Catalog {
    let mut newer = catalog.clone();
    for mut ty in catalog.user_types().cloned() {
        if let Definition::Domain(domain) = &mut ty.definition {
            domain.checks.iter_mut().for_each(|check| check.expression.read_by(Rules::NEWEST));
            newer.put(ty);
        }
    }
    newer
}

/// The constraint that a statement can name, of which a table's check may be a copy.
fn origin(catalog: &Catalog, table: &Table, check: &Check) -> Option<(Oid, Constraint)> {
    let (own, kind, holder) = match check.from_domain.map(|it| it.column) {
        Some(place) => catalog.domains(table.columns[place].domain).find_map(|(ty, domain)| {
            let own = domain.checks.iter().find(|own| check.is_copy_of(own, place))?;
            Some((own, "DOMAIN", qualified(catalog, ty.schema, &ty.name)))
        })?,
        None => {
            let mut inherited = table.ancestors.iter().flat_map(|it| catalog.table(*it).own_checks());
            if inherited.any(|it| it.name == check.name) {
                return None;
            }
            (check, "TABLE", qualified(catalog, table.schema, &table.name))
        }
    };
    let is_renewed = own.expression.resolution.as_ref().is_some_and(|it| it.rules == Rules::NEWEST);
    let name = quote_identifier(&own.name).to_string();
    Some((own.oid, Constraint { kind, holder, name, was_validated: own.validated, is_renewed }))
}

fn qualified(catalog: &Catalog, schema: Oid, name: &str) -> String {
    [catalog.schema_name(schema), name].map(quote_identifier).join(".")
}
