//! Calls of immutable functions whose whole body is `SELECT expression`, or [amounts to one](super::procedural).
//!
//! Such a call is computed like a built-in function, without a statement of its own. So a check, an index or a
//! generated column can have it.
//!
//! Invariant: in a query, the body is bound and computed under the settings that a call would give it. In a table's
//! expression it is bound once for all sessions, as its author would have. An index serves only where the two agree.

use std::rc::Rc;

use catalog::{Catalog, Conditions, Language, Oid, Privileges, Routine};
use parser::{Syntax, parse};
use types::{Collation, Environment, Result, Volatility, code};

use super::{BindContext, Binder, Scope, Variable};
use crate::plan::expression::{Expr, Inline, Op};
use crate::plan::{Layout, Node, Pinned, PinnedSettings, Statistics};

/// Deeper calls, and so those of a function that calls itself, are made in the ordinary way.
const MOST_NESTED_CALLS: usize = 4;

/// The errors of a body that names something which is not there, and may come back.
const MISSING: [&str; 5] = [
    code::UNDEFINED_FUNCTION,
    code::UNDEFINED_OBJECT,
    code::UNDEFINED_COLUMN,
    code::INVALID_SCHEMA_NAME,
    code::INVALID_TEXT_REPRESENTATION,
];

impl Binder<'_> {
    /// `None` if the routine has to be called, which is then also left to report what is wrong with its body. A table's
    /// expression can make no such call, so there it is an error that the body names something which is missing.
    pub(super) fn inline(
        &self,
        routine: &Rc<Routine>,
        collation: Option<Collation>,
    ) -> Result<Option<Inline>> {
        let is_plain = routine.volatility == Volatility::Immutable
            && !(routine.returns_set || routine.is_procedure || routine.security_definer)
            && (routine.settings.is_empty() || fixed_path(routine).is_some())
            && (routine.language == Language::Sql
                || routine.outputs().next().is_none() && (!self.is_checking || self.context.is_upgraded()))
            && !routine.stored_statements().is_some_and(catalog::Sql::is_draft)
            && !routine.parameters.iter().map(|it| it.ty).chain([routine.result]).any(types::Type::is_record);
        if !is_plain || self.stored_depth > MOST_NESTED_CALLS {
            return Ok(None);
        }
        let body = match &self.conditions {
            Some(conditions) => self.body_for_table(conditions, routine, collation),
            None if let [(_, path)] = &routine.settings[..] => {
                let bind =
                    || self.body_under(self.context, self.context.search_path(), None, routine, collation);
                (self.context as &dyn Environment).along(path, bind).or(Ok(None))
            }
            None => self
                .body_under(self.context, self.path_for_body(routine)?, None, routine, collation)
                .or(Ok(None)),
        };
        Ok(match body {
            Err(error) if error.code == code::INSUFFICIENT_PRIVILEGE => return Err(error),
            Err(error) if !MISSING.iter().any(|&code| error.code == code) => None,
            // As in PostgreSQL, that is no reason to refuse a change of schema. Writes fail until the name is back.
            Err(error) if self.is_checking => {
                let body = Expr::new(Op::Broken(error), Vec::new(), routine.result);
                Some(Inline { routine: routine.clone(), body, is_in_domain: false, search_path: None })
            }
            body => body?,
        })
    }

    fn body_for_table(
        &self,
        conditions: &Rc<Conditions>,
        routine: &Rc<Routine>,
        collation: Option<Collation>,
    ) -> Result<Option<Inline>> {
        let settings = &match &conditions.settings {
            Some(author) => PinnedSettings::of(author)?,
            None => PinnedSettings::of_session(self.context),
        };
        let context = &Pinned { session: self.context, settings, catalog: Some(self.catalog) };
        if let Some(path) = fixed_path(routine) {
            // The functions that it calls run under its path too.
            let own = Vec::from_iter(path.iter().filter_map(|schema| self.catalog.schema_oid(schema).ok()));
            let lasting = own.iter().filter(|&&schema| !self.catalog.is_temporary(schema));
            let search_path = lasting.chain(&conditions.search_path).copied().collect();
            let conditions = Rc::new(Conditions { search_path, settings: conditions.settings.clone() });
            let known = self.named_objects.borrow().len();
            let inline = self.body_under(context, path, Some(conditions), routine, collation)?;
            self.note_homes_of(&self.named_objects.borrow()[known..], &own);
            return Ok(inline);
        }
        let along = |more: &[Oid]| {
            let path = self.catalog.path_of(conditions.search_path.iter().chain(more).copied());
            self.body_under(context, path, Some(conditions.clone()), routine, collation)
        };
        // A dump is restored with an empty search path, which the author of the body did not reckon with.
        let public = self.catalog.schema_oid("public").unwrap_or(routine.schema);
        match along(&[]) {
            Ok(Some(inline)) if !is_broken(&inline.body) => Ok(Some(inline)),
            _ => along(&[routine.schema, public]),
        }
    }

    /// A call would pass over the schemas of its `path` that its role may not use. A table's expression is the same for all
    /// roles, so it needs USAGE on those in which it has found these `objects`.
    fn note_homes_of(&self, objects: &[Oid], path: &[Oid]) {
        let home = |&oid: &Oid| {
            let of_configuration = || self.catalog.search_configurations().find(|it| it.1.oid == oid);
            self.catalog.get(oid).map(|it| it.identity().1).or_else(|| Some(of_configuration()?.0.oid))
        };
        self.homes.borrow_mut().extend(objects.iter().filter_map(home).filter(|home| path.contains(home)));
    }

    /// `None` unless it is a single expression that needs nothing but its arguments.
    fn body_under(
        &self,
        context: &dyn BindContext,
        search_path: Rc<[String]>,
        conditions: Option<Rc<Conditions>>,
        routine: &Rc<Routine>,
        collation: Option<Collation>,
    ) -> Result<Option<Inline>> {
        let variables: Vec<_> = routine
            .inputs()
            .map(|it| Variable { collation, ..Variable::new(&it.name, &routine.name, it.ty) })
            .collect();
        // The body is bound without the domains, since an index must go on computing the keys that it has stored.
        let declared: Vec<_> = (variables.iter().zip(routine.inputs()))
            .map(|(variable, parameter)| Variable { domain: parameter.domain, ..variable.clone() })
            .collect();
        let mut binder = Binder {
            context,
            search_path,
            callees: Rc::default(),
            homes: Rc::default(),
            conditions,
            ..self.for_stored()
        }
        .in_scope(Some(Scope::of_body(routine, &variables)));
        let value = match routine.language {
            Language::PlPgSql => binder.procedural_body(routine)?,
            Language::Sql => match &parse(&super::source_of(routine))?[..] {
                [only] => binder.only_output(only)?,
                _ => None,
            },
        };
        let Some(value) = value else { return Ok(None) };
        let mut body = binder.coerce_argument(value, routine.result, "a function")?;
        if body.waits() || body.is_volatile() {
            return Ok(None);
        }
        binder.scope = Some(Scope::of_body(routine, &declared));
        let is_in_domain = binder.domain_of(&body) == routine.result_domain;
        body.rewrite(&mut |part| {
            if let Op::Parameter(place) = part.op {
                part.op = Op::Slot(binder.references[place].variable);
            }
        });
        self.callees.borrow_mut().append(&mut binder.callees.take());
        self.homes.borrow_mut().append(&mut binder.homes.take());
        let asks_session = body.any_within(&mut |part| part.op.volatility() != Volatility::Immutable);
        let search_path = routine.settings.first().filter(|_| asks_session).map(|it| it.1.clone());
        Ok(Some(Inline { routine: routine.clone(), body, is_in_domain, search_path }))
    }

    /// `None` unless `statement` is `SELECT expression`.
    pub(super) fn only_output(&mut self, statement: &Syntax) -> Result<Option<Expr>> {
        let Syntax::SelectStmt(_) = statement else { return Ok(None) };
        let query = self.statement(statement)?;
        Ok(match (&query.outputs[..], &query.plan.node, &self.ctes[..]) {
            ([output], Node::Unit, []) => Some(output.value.clone()),
            _ => None,
        })
    }
}

/// The search path of a function in PL/pgSQL that sets nothing else, if it is the same for every role.
fn fixed_path(routine: &Routine) -> Option<Rc<[String]>> {
    let [(name, value)] = &routine.settings[..] else { return None };
    let mut schemas = parser::split_identifiers(value, ',');
    let is_fixed = routine.language == Language::PlPgSql
        && name == "search_path"
        && schemas.iter().all(|it| it != "$user");
    // As in any stored SQL, a session's temporary objects come last.
    schemas.retain(|schema| schema != catalog::TEMPORARY_SCHEMA);
    is_fixed.then(|| schemas.into_iter().chain([catalog::TEMPORARY_SCHEMA.into()]).collect())
}

fn is_broken(body: &Expr) -> bool {
    body.any(&mut |part| match &part.op {
        Op::Inline(inline) => is_broken(&inline.body),
        op => matches!(op, Op::Broken(_)),
    })
}

impl BindContext for Pinned<'_, dyn BindContext + '_> {
    fn catalog(&self) -> Rc<Catalog> {
        self.session.catalog()
    }

    fn search_path(&self) -> Rc<[String]> {
        Rc::new([])
    }

    fn is_upgraded(&self) -> bool {
        self.session.is_upgraded()
    }

    fn role(&self) -> Oid {
        self.session.role()
    }

    fn require(&self, catalog: &Catalog, role: Oid, wanted: Privileges, object: Oid) -> Result<()> {
        self.session.require(catalog, role, wanted, object)
    }

    fn require_unnamed(&self, catalog: &Catalog, wanted: Privileges, object: Oid) -> Result<()> {
        self.session.require_unnamed(catalog, wanted, object)
    }

    fn statistics(&self, _: &Layout) -> Option<Rc<Statistics>> {
        None
    }
}
