//! Renews what can be built or validated again beside the writers: indexes, checks, and the functions and domains below them.
//!
//! Invariant: no check passes for valid while its rows have only been tested by another meaning.

use super::dependents::{Dependents, Part};
use super::{Renewal, in_place, qualified};
use crate::schema::{Schema, plain};
use anyhow::Result;
use catalog::{Catalog, Check, Definition, FOUNDER, Holder, Object, Oid, Routine, Rules, Table, UserType};
use context::misread::renewed_routine;
use context::stale::{are_alike, compute_alike};
use planner::bind::{Binder, looks_standard};
use planner::expression::Op;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use types::{code, quote_identifier};

/// Its names are quoted.
pub struct Constraint {
    kind: &'static str,
    pub holder: String,
    pub name: String,
    pub owner: Oid,
    was_validated: bool,
    /// An earlier run may have been interrupted before it had validated this.
    is_renewed: bool,
}

#[derive(Default)]
struct Outdated {
    /// Each with the role that rebuilds it.
    indexes: Vec<(String, Oid)>,
    checks: BTreeMap<Oid, Constraint>,
    /// Each with its name, and the role that defines it again.
    functions: Vec<(Oid, String, Oid)>,
    /// Those of the checks and functions that are to get the older rules back.
    going_back: BTreeSet<Oid>,
}

pub async fn renew(renewal: &mut Renewal<'_>) -> Result<()> {
    carry_out(Outdated::of(&renewal.schema().await?)?, renewal).await
}

/// Gives some domains and functions the older rules back, and validates the checks among the parts that this has `changed`.
pub async fn go_back(
    renewal: &mut Renewal<'_>,
    catalog: &Catalog,
    objects: &[&Object],
    changed: &[Part],
) -> Result<()> {
    let mut outdated = Outdated::default();
    outdated.validate_again(catalog, changed);
    for object in objects {
        match object {
            Object::Routine(it) => {
                outdated.add_function(catalog, it, changed);
                outdated.going_back.insert(it.oid);
            }
            Object::Type(ty) => {
                for check in ty.domain().iter().flat_map(|domain| &domain.checks) {
                    let found = Constraint::new(catalog, ty.oid, check);
                    outdated.checks.insert(check.oid, Constraint { is_renewed: false, ..found });
                    outdated.going_back.insert(check.oid);
                }
            }
            _ => {}
        }
    }
    carry_out(outdated, renewal).await
}

async fn carry_out(outdated: Outdated, renewal: &mut Renewal<'_>) -> Result<()> {
    let Outdated { indexes, checks, functions, going_back } = outdated;
    let announcement = |oid, described: &str| match going_back.contains(&oid) {
        true => format!("Old rows rest on the old meaning of {described}, so it gets that back."),
        false => format!("Renewing {described}, which an older release misread."),
    };
    for (index, owner) in indexes {
        let described = renewal.describe(format_args!("the index {index}"));
        renewal.tell(format!("Rebuilding {described}, which an older release misread."))?;
        match renewal.run(owner, &format!("REINDEX INDEX {index}")).await {
            Ok(()) => {}
            Err(error) if error.is(code::INSUFFICIENT_PRIVILEGE) => {
                renewal.tell(format!("Its owner cannot do that: {error}"))?
            }
            Err(error) => renewal.failures.push(format!("{described}: {error}")),
        }
    }
    // A check that uses a domain or a function ceases to be valid before that is renewed.
    let (mut checks, mut to_validate, mut is_any_left) = (Vec::from_iter(checks), Vec::new(), false);
    checks.sort_by_key(|(_, check)| check.kind == "DOMAIN");
    for (oid, check) in checks {
        let validation = check.validation();
        let Constraint { kind, holder, name, owner, was_validated, is_renewed } = check;
        let described = renewal.describe(format_args!("the check {name} of {holder}"));
        if is_renewed {
            renewal.tell(format!("Note that {described} is NOT VALID until you validate it."))?;
            continue;
        } else if is_any_left && kind == "DOMAIN" {
            continue;
        }
        renewal.tell(announcement(oid, &described))?;
        if let Err(error) = renewal.run(FOUNDER, &added_again(oid, going_back.contains(&oid))).await {
            renewal.failures.push(format!("{described}: {error}"));
            is_any_left = true;
        } else if was_validated {
            to_validate.push((described, owner, validation));
        } else {
            renewal.tell("It is NOT VALID until you validate it.".into())?;
        }
    }
    for (oid, name, role) in functions.into_iter().filter(|_| !is_any_left) {
        let described = renewal.describe(format_args!("the function {name}"));
        renewal.tell(announcement(oid, &described))?;
        if let Err(error) = renewal.run(role, &defined_again(oid, going_back.contains(&oid))).await {
            renewal.tell(format!("That has failed: {error}"))?;
        }
    }
    for (described, owner, validation) in to_validate {
        if let Err(error) = renewal.run(owner, &validation).await {
            renewal.tell(format!(
                "Now {described} binds new rows, and is NOT VALID until you validate it: {error}"
            ))?;
        }
    }
    Ok(())
}

/// One transaction that replaces a check by its text with or without a mark, as `NOT VALID`.
pub fn added_again(check: Oid, is_marked: bool) -> String {
    let mark = Rules::MARK.join(".");
    let new_mark = if is_marked { &*mark } else { "" };
    format!(
        "DO $$ DECLARE k record; BEGIN
           FOR k IN SELECT conname, pg_get_constraintdef(oid) AS definition, convalidated,
                           obj_description(oid, 'pg_constraint') AS comment,
                           CASE WHEN contypid = 0 THEN 'TABLE' END AS kind,
                           CASE WHEN contypid = 0 THEN conrelid::regclass::text ELSE 'DOMAIN ' || contypid::regtype::text END AS holder
                      FROM pg_constraint WHERE oid = {check} LOOP
             EXECUTE format('ALTER %s %s DROP CONSTRAINT %I', k.kind, k.holder, k.conname);
             EXECUTE format('ALTER %s %s ADD CONSTRAINT %I %s %s', k.kind, k.holder, k.conname,
                            regexp_replace(k.definition, '^CHECK [(](([(]){mark}([(]))?', 'CHECK (\\2{new_mark}\\3'),
                            CASE WHEN k.convalidated THEN 'NOT VALID' END);
             IF k.comment IS NOT NULL THEN
               EXECUTE format('COMMENT ON CONSTRAINT %I ON %s IS %L', k.conname, k.holder, k.comment);
             END IF;
           END LOOP;
         END $$"
    )
}

/// Likewise for a function. That also rebuilds the indexes whose entries change.
fn defined_again(function: Oid, is_marked: bool) -> String {
    let mark = format!("\n SET {} TO ''{}''", Rules::SETTING, Rules::OfVersion8.number());
    let (from, to) =
        if is_marked { ("\n LANGUAGE ".into(), mark + "\n LANGUAGE ") } else { (mark, String::new()) };
    format!(
        "SET check_function_bodies = off;
         DO $$ DECLARE whole text := pg_get_functiondef({function}); parameters text := pg_get_function_arguments({function});
                       head int := strpos(whole, parameters) + length(parameters);
         BEGIN EXECUTE left(whole, head) || regexp_replace(substr(whole, head + 1), '{from}', '{to}'); END $$"
    )
}

impl Outdated {
    fn of(schema: &Schema) -> Result<Outdated> {
        let (mut outdated, dependents) = (Outdated::default(), Dependents::of(&schema.catalog));
        outdated.add_tables(schema)?;
        outdated.add_domains(schema, &dependents);
        outdated.add_functions(schema, &dependents);
        Ok(outdated)
    }

    fn add_tables(&mut self, schema: &Schema) -> Result<()> {
        let (catalog, mut newer) = (&schema.catalog, schema.catalog.clone());
        catalog.user_types().for_each(|ty| newer.put(renewed_domain(ty)));
        let layout_of = |catalog, table| Binder::new(schema, catalog).layout(&Rc::new(table)).map_err(plain);
        for table in catalog.tables().filter(|it| !catalog.is_temporary(it.schema)) {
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
            let (was, is) = (layout_of(catalog, old)?, layout_of(&newer, renewed)?);
            for (index, (was, is)) in table.indexes.iter().zip(was.indexes.iter().zip(&is.indexes)) {
                if !are_alike(was, is, &|_, _| false) {
                    self.indexes
                        .push((qualified(catalog, table.schema, &index.name), catalog.owner(table.oid)));
                }
            }
            for (check, (was, is)) in table.checks.iter().zip(was.checks.chunks(1).zip(is.checks.chunks(1))) {
                if !compute_alike(was, is, &|_, _| false) {
                    self.checks.extend(origin(catalog, table, check));
                }
            }
        }
        Ok(())
    }

    /// No statement on a domain looks at what casts to it. A check can be validated again. Anything else holds the domain
    /// to its rules, since an old row might otherwise be impossible even to delete.
    fn add_domains(&mut self, schema: &Schema, dependents: &Dependents) {
        let catalog = &schema.catalog;
        for (ty, domain) in catalog.user_types().filter_map(|ty| Some((ty, ty.domain()?))) {
            let Some(old) = catalog.get(ty.oid).filter(|_| !catalog.is_temporary(ty.schema)) else {
                continue;
            };
            let is_misread = |it: &&Check| schema.misread().part(old, Holder::Check(it.oid), &it.expression);
            let misread = Vec::from_iter(domain.checks.iter().filter(is_misread));
            if misread.is_empty() {
                continue;
            }
            let casts = dependents.changed_by(schema, catalog, renewed_domain(ty).into());
            if casts.iter().any(|(_, holder)| !matches!(holder, Holder::Check(_))) {
                misread.iter().for_each(|check| _ = self.checks.remove(&check.oid));
            } else if in_place::is_in_use(catalog, ty.oid) || !casts.is_empty() {
                self.validate_again(catalog, &casts);
                for check in misread {
                    self.checks.entry(check.oid).or_insert(Constraint::new(catalog, ty.oid, check));
                }
            }
        }
    }

    /// What a table's expression calls is a single expression itself, so both of its readings can be compared.
    fn add_functions(&mut self, schema: &Schema, dependents: &Dependents) {
        let catalog = &schema.catalog;
        let is_beyond_repair = |(table, holder): &Part| match holder {
            Holder::Check(_) => false,
            // No index is rebuilt for a change within a domain.
            Holder::Index(_) => {
                let reading = Binder::new(schema, catalog).reading_of(&Object::Table(table.clone()), *holder);
                !reading.is_ok_and(|all| {
                    !all.iter().any(|it| it.any(&mut |part| matches!(part.op, Op::Domain(_))))
                })
            }
            _ => true,
        };
        for old in
            catalog.routines().filter(|it| it.rules != Rules::NEWEST && !catalog.is_temporary(it.schema))
        {
            let changed = dependents.changed_by(schema, catalog, renewed_routine(old).into());
            if !changed.is_empty() && !looks_standard(old) && !changed.iter().any(is_beyond_repair) {
                self.validate_again(catalog, &changed);
                self.add_function(catalog, old, &changed);
            }
        }
    }

    /// Unless an index is rebuilt for it, nothing calls it meanwhile. Its owner need then have no right to create it.
    fn add_function(&mut self, catalog: &Catalog, function: &Routine, changed: &[Part]) {
        let is_called = changed.iter().any(|(_, holder)| matches!(holder, Holder::Index(_)));
        let role = if is_called { catalog.owner(function.oid) } else { FOUNDER };
        self.functions.push((function.oid, qualified(catalog, function.schema, &function.name), role));
    }

    fn validate_again(&mut self, catalog: &Catalog, parts: &[Part]) {
        for (table, holder) in parts.iter().filter(|(table, _)| !catalog.is_temporary(table.schema)) {
            let valid = table.checks.iter().filter(|it| it.validated && *holder == Holder::Check(it.oid));
            for (oid, check) in valid.filter_map(|check| origin(catalog, table, check)) {
                self.checks.entry(oid).or_insert(Constraint { is_renewed: false, ..check });
            }
        }
    }
}

impl Constraint {
    pub fn validation(&self) -> String {
        format!("ALTER {} {} VALIDATE CONSTRAINT {}", self.kind, self.holder, self.name)
    }

    /// `of` is its table or its domain.
    fn new(catalog: &Catalog, of: Oid, check: &Check) -> Constraint {
        let object = catalog.get(of).expect("the check was found in it");
        let (kind, (_, schema, holder)) =
            (if let Object::Type(_) = object { "DOMAIN" } else { "TABLE" }, object.identity());
        let (holder, owner) = (qualified(catalog, schema, holder), catalog.owner(of));
        let (name, is_renewed) = (quote_identifier(&check.name), !check.expression.has_older_rules());
        Constraint { kind, holder, name, owner, was_validated: check.validated, is_renewed }
    }
}

/// With the newest rules for its checks.
pub fn renewed_domain(ty: &UserType) -> UserType {
    let mut ty = ty.clone();
    if let Definition::Domain(domain) = &mut ty.definition {
        domain.checks.iter_mut().for_each(|check| check.expression.read_by(Rules::NEWEST));
    }
    ty
}

/// The constraint that a statement can name, of which a table's check may be a copy.
pub fn origin(catalog: &Catalog, table: &Table, check: &Check) -> Option<(Oid, Constraint)> {
    if let Some(place) = check.from_domain.map(|it| it.column) {
        return catalog.domains(table.columns[place].domain).find_map(|(ty, domain)| {
            let own = domain.checks.iter().find(|own| check.is_copy_of(own, place))?;
            Some((own.oid, Constraint::new(catalog, ty.oid, own)))
        });
    }
    let mut ancestors = table.ancestors.iter().rev().map(|&oid| &**catalog.table(oid)).chain([table]);
    ancestors.find_map(|table| {
        let own = table.own_checks().find(|it| it.name == check.name)?;
        Some((own.oid, Constraint::new(catalog, table.oid, own)))
    })
}
