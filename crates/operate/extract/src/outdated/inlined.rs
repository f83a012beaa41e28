//! Finds the misread functions that checks and indexes call. Each is a single expression, so both readings can be compared.

use super::{Constraint, origin, qualified, unnoticed};
use crate::schema::Schema;
use catalog::{Generated, Holder, Object, Oid, Routine, Rules, Table};
use context::stale::compute_alike;
use planner::bind::{Binder, looks_standard, shown_body};
use std::collections::BTreeMap;

/// Gives those that can be defined again, with their names, and adds the `checks` that must then be validated.
pub fn misread(schema: &Schema, checks: &mut BTreeMap<Oid, Constraint>) -> Vec<(Oid, String)> {
    let (catalog, mut found) = (&schema.catalog, Vec::new());
    let relied_on = unnoticed::relied_on(catalog);
    let outdated = catalog.routines().filter(|it| it.rules != Rules::NEWEST && relied_on.contains(&it.oid));
    for old in outdated.filter(|it| !catalog.is_temporary(it.schema) && !looks_standard(it)) {
        let mut newer = catalog.clone();
        newer.put(Routine {
            body: shown_body(old).into_owned(),
            rules: Rules::NEWEST,
            ..Routine::clone(old)
        });
        let mut changed = Vec::new();
        for table in catalog.tables().filter(|it| !catalog.is_temporary(it.schema)) {
            let object = Object::Table(table.clone());
            for (holder, _) in table.sql().filter(|it| it.1.routines().next().is_some()) {
                let readings =
                    [catalog, &newer].map(|it| Binder::new(schema, it).reading_of(&object, holder));
                if matches!(readings, [Ok(was), Ok(is)] if !compute_alike(&was, &is, &|_, _| false)) {
                    changed.push((table, holder));
                }
            }
        }
        if changed.is_empty() || changed.iter().any(|&(table, holder)| is_beyond_repair(table, holder)) {
            continue;
        }
        for (table, holder) in changed {
            let valid = table.checks.iter().filter(|it| it.validated && holder == Holder::Check(it.oid));
            for (oid, check) in valid.filter_map(|check| origin(catalog, table, check)) {
                checks.entry(oid).or_insert(Constraint { is_renewed: false, ..check });
            }
        }
        found.push((old.oid, qualified(catalog, old.schema, &old.name)));
    }
    found
}

/// Whether rows would have to be moved or written again.
fn is_beyond_repair(table: &Table, holder: Holder) -> bool {
    match holder {
        Holder::Default(place) => table.columns[place].generated == Generated::Stored,
        _ => holder == Holder::PartitionKey,
    }
}

/// A statement that also rebuilds the indexes whose entries change. It needs an empty search path.
pub fn defined_again(function: Oid) -> String {
    format!("SET check_function_bodies = off; DO $$ BEGIN EXECUTE pg_get_functiondef({function}); END $$")
}
