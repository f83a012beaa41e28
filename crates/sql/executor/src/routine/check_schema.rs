//! `ledgerline_check_schema()`: lists what the database has accepted, and would fail on when it runs.
//!
//! Invariant: it leaves the transaction and the session as it found them, runs no query and no routine, and holds up nobody.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{Catalog, Generated, Holder, Object, Oid, Routine, Table, Trigger};
use planner::bind::{Binder, result_columns, row_type};
use types::{Error, Json, Type, Value, quote_identifier};

use super::activation::Activation;
use super::code::Code;
use super::declare_trigger_variables;
use super::dry_run::{BodyCheck, Finding};
use crate::Execution;
use context::failure::Outcome;

/// What a finding is about.
struct Subject<'a> {
    kind: &'static str,
    object: &'a Object,
    /// The name of a column, a constraint, an index or a trigger of the object. It is empty for the object itself.
    part: &'a str,
    /// That of the part if it has one, or else the object's.
    oid: Oid,
}

impl Execution<'_> {
    /// A JSON array of findings.
    pub(crate) async fn check_schema(&self) -> Outcome<Value> {
        // Written any later, the calling statement's changes would be undone with those of the dry runs.
        self.write_early(None).await?;
        let (catalog, mut all) = (self.context.catalog(), Vec::new());
        let mut add = |subject: Subject, findings: Vec<Finding>| {
            all.extend(findings.iter().map(|finding| subject.describe(finding, &catalog)));
        };
        let triggers = catalog.tables().flat_map(|table| &table.triggers);
        let of_triggers: BTreeSet<Oid> = triggers.map(|trigger| trigger.function).collect();
        for object in catalog.objects().filter(|object| !catalog.is_temporary(object.identity().1)) {
            let mut holders: Vec<_> = object.sql().into_iter().map(|(holder, _)| holder).collect();
            holders.dedup();
            if let Object::Table(table) = object {
                // Its other checks are copies of its domains'.
                let is_own = |oid| table.own_checks().any(|check| check.oid == oid);
                holders.retain(|holder| !matches!(*holder, Holder::Check(oid) if !is_own(oid)));
            }
            for holder in holders {
                let mark = self.context.mark();
                let outcome = Binder::new(self.context, &catalog).dry_run(object, holder);
                self.context.go_back_to(&mark);
                add(Subject::part(object, holder), Vec::from_iter(outcome.err().map(Finding::Fails)));
            }
            match object {
                Object::Routine(routine) if !of_triggers.contains(&routine.oid) => {
                    let mut findings = self.check_routine(routine, None).await?;
                    if routine.result == Type::TRIGGER {
                        // Without a table it has no NEW or OLD, so any other error may be for that reason.
                        findings.retain(|it| matches!(it, Finding::Fails(error) if error.is_refusal()));
                    }
                    add(Subject::whole(object), findings);
                }
                Object::Table(table) => {
                    for trigger in &table.triggers {
                        let Some(routine) = catalog.routine(trigger.function) else { continue };
                        let findings = self.check_routine(routine, Some((table, trigger))).await?;
                        add(Subject::part(object, Holder::Trigger(trigger.oid)), findings);
                    }
                }
                _ => {}
            }
        }
        Ok(Json::Array(all).into())
    }

    /// Less is allowed within a trigger, so the routines that one calls are checked with it.
    async fn check_routine(
        &self,
        routine: &Rc<Routine>,
        mut trigger: Option<(&Rc<Table>, &Trigger)>,
    ) -> Outcome<Vec<Finding>> {
        let (savepoint, mark) = (self.transaction.savepoint(), self.context.mark());
        self.context.state.borrow_mut().staged.is_dry_run = true;
        let (mut routines, mut findings, follows_calls) =
            (vec![routine.clone()], Vec::new(), trigger.is_some());
        let was_in_trigger = self.is_in_trigger.replace(follows_calls);
        let outcome: Outcome<()> = async {
            let mut next = 0;
            while let Some(routine) = routines.get(next).cloned() {
                let (found, mut callees) = self.check_body(&routine, trigger.take()).await?;
                findings.extend(found);
                callees.retain(|callee| follows_calls && !routines.contains(callee));
                routines.extend(callees);
                next += 1;
            }
            Ok(())
        }
        .await;
        self.is_in_trigger.set(was_in_trigger);
        self.context.state.borrow_mut().staged.is_dry_run = false;
        outcome?;
        self.transaction.rollback_to(savepoint);
        self.context.go_back_to(&mark);
        Ok(findings)
    }

    /// Also returns the routines that the body calls.
    async fn check_body(
        &self,
        routine: &Rc<Routine>,
        trigger: Option<(&Rc<Table>, &Trigger)>,
    ) -> Outcome<(Vec<Finding>, Vec<Rc<Routine>>)> {
        let catalog = self.context.catalog();
        let code = match Code::of(routine, routine.oid, &catalog) {
            Ok(code) => code,
            Err(error) => return Ok((vec![Finding::Fails(error)], Vec::new())),
        };
        let home = trigger.map_or(routine.schema, |(table, _)| table.schema);
        self.context.set("search_path", Some(&widest_path(home, &catalog)), true)?;
        for (name, value) in routine.settings.iter().filter(|(name, _)| name == "search_path") {
            self.context.set(name, Some(value), true)?;
        }
        let mut activation = Activation::new(self, &code, result_columns(&catalog, routine));
        activation.declare_parameters(&[]);
        if let Some((table, trigger)) = trigger {
            let fields = row_type(&Object::Table(table.clone())).unwrap_or_default();
            declare_trigger_variables(&mut activation, table, trigger, trigger.events[0], [None; 2], &fields);
        }
        BodyCheck::run(activation).await
    }
}

/// Nobody knows what search path a routine's callers will have. So a name counts as missing only if no schema has it.
fn widest_path(first: Oid, catalog: &Catalog) -> String {
    let schemas =
        catalog.objects().filter(|it| matches!(it, Object::Schema(_)) && !catalog.is_temporary(it.oid()));
    let mut schemas: Vec<_> = schemas.map(Object::identity).collect();
    schemas.sort_by_key(|&(oid, _, name)| (oid != first, name != "public"));
    Vec::from_iter(schemas.iter().map(|(.., name)| quote_identifier(name).to_string())).join(", ")
}

impl<'a> Subject<'a> {
    fn whole(object: &'a Object) -> Self {
        Subject { kind: object.kind(), object, part: "", oid: object.oid() }
    }

    fn part(object: &'a Object, holder: Holder) -> Self {
        let domain = if let Object::Type(ty) = object { ty.domain() } else { None };
        let check_named =
            |checks: &'a [catalog::Check], oid| checks.iter().find(|it| it.oid == oid).map(|it| &it.name);
        let (kind, name, oid) = match (object, holder) {
            (Object::Table(table), Holder::Default(position)) => {
                let column = &table.columns[position];
                let kind = if column.generated == Generated::Stored { "generated column" } else { "default" };
                (kind, Some(&column.name), table.oid)
            }
            (Object::Table(table), Holder::Check(oid)) => ("check", check_named(&table.checks, oid), oid),
            (Object::Table(table), Holder::Index(oid)) => {
                ("index", table.indexes.iter().find(|it| it.oid == oid).map(|it| &it.name), oid)
            }
            (Object::Table(table), Holder::Trigger(oid)) => {
                ("trigger", table.triggers.iter().find(|it| it.oid == oid).map(|it| &it.name), oid)
            }
            (Object::Table(table), Holder::Policy(oid)) => (
                "policy",
                table.row_security.policies.iter().find(|it| it.oid == oid).map(|it| &it.name),
                oid,
            ),
            (_, Holder::Check(oid)) => {
                ("domain check", domain.and_then(|it| check_named(&it.checks, oid)), oid)
            }
            (Object::Type(_), _) => ("domain default", None, object.oid()),
            _ => return Subject::whole(object),
        };
        Subject { kind, object, part: name.map_or("", String::as_str), oid }
    }

    fn describe(&self, finding: &Finding, catalog: &Catalog) -> Json {
        let (_, schema, name) = self.object.identity();
        let name = if let Object::Routine(routine) = self.object { &routine.name } else { name };
        let (error, sql_state): (&Error, _) = match finding {
            Finding::Fails(error) => (error, Some(error.code.as_str())),
            Finding::Unchecked(reason) => (reason, None),
        };
        let text = |text: Option<&str>| text.map_or(Json::Null, |text| Json::String(text.into()));
        let object = format!("{}.{}", quote_identifier(catalog.schema_name(schema)), quote_identifier(name));
        let members = [
            ("kind", text(Some(self.kind))),
            ("object", text(Some(&object))),
            ("part", text(Some(self.part).filter(|part| !part.is_empty()))),
            ("oid", Json::Number(i64::from(self.oid).into())),
            ("sqlstate", text(sql_state)),
            ("message", text(Some(&error.message))),
            ("hint", text(error.hint.as_deref())),
            ("context", text(error.context.as_deref())),
        ];
        Json::object(members.into_iter().map(|(key, value)| (key.into(), value)).collect())
    }
}
