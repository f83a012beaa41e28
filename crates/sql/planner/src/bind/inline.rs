//! Calls of immutable functions whose whole body is `SELECT expression`.
//!
//! Such a call is computed like a built-in function, without a statement of its own. So a check, an index or a
//! generated column can have it.

use std::rc::Rc;

use catalog::{Catalog, Language, Oid, Privileges, Routine};
use parser::plpgsql::Precedence;
use parser::{Syntax, parse};
use types::{Collation, Result, Volatility};

use super::{BindContext, Binder, Scope, Variable};
use crate::plan::expression::{Inline, Op};
use crate::plan::{Layout, Node, Pinned, PinnedSettings, Statistics};

/// Deeper calls, and so those of a function that calls itself, are made in the ordinary way.
const MOST_NESTED_CALLS: usize = 4;

impl Binder<'_> {
    /// `None` if the routine has to be called, which is then also left to report what is wrong with its body.
    pub(super) fn inline(&self, routine: &Rc<Routine>, collation: Option<Collation>) -> Option<Inline> {
        let is_plain = routine.language == Language::Sql
            && routine.volatility == Volatility::Immutable
            && !(routine.returns_set || routine.is_procedure || routine.security_definer)
            && routine.settings.is_empty()
            && !routine.parameters.iter().map(|it| it.ty).chain([routine.result]).any(types::Type::is_record);
        if !is_plain || self.stored_depth > MOST_NESTED_CALLS {
            return None;
        }
        let Some(conditions) = &self.conditions else {
            return self.inline_under(self.context, self.search_path.clone(), routine, collation);
        };
        let settings = &match &conditions.settings {
            Some(author) => PinnedSettings::of(author).ok()?,
            None => PinnedSettings::of_session(self.context),
        };
        let context = &Pinned { session: self.context, settings, catalog: Some(self.catalog) };
        let along = |more: &[Oid]| {
            let path = self.catalog.path_of(conditions.search_path.iter().chain(more).copied());
            self.inline_under(context, path, routine, collation)
        };
        // A dump is restored with an empty search path, which the author of the body did not reckon with.
        let public = self.catalog.schema_oid("public").unwrap_or(routine.schema);
        along(&[]).or_else(|| along(&[routine.schema, public]))
    }

    fn inline_under(
        &self,
        context: &dyn BindContext,
        search_path: Rc<[String]>,
        routine: &Rc<Routine>,
        collation: Option<Collation>,
    ) -> Option<Inline> {
        let [select @ Syntax::SelectStmt(_)] = &parse(&routine.body).ok()?[..] else { return None };
        let variables: Vec<_> = routine
            .inputs()
            .map(|it| Variable { collation, ..Variable::new(&it.name, &routine.name, it.ty) })
            .collect();
        let mut binder = Binder {
            scope: Some(Scope {
                variables: &variables,
                numbered: variables.len(),
                precedence: Precedence::Column,
            }),
            context,
            search_path,
            callees: Rc::default(),
            conditions: self.conditions.clone(),
            ..self.for_stored()
        };
        let query = binder.statement(select).ok()?;
        let ([output], Node::Unit, []) = (&query.outputs[..], &query.plan.node, &binder.ctes[..]) else {
            return None;
        };
        let mut body = binder.coerce_argument(output.value.clone(), routine.result, "a function").ok()?;
        if body.waits() || body.is_volatile() {
            return None;
        }
        body.rewrite(&mut |part| {
            if let Op::Parameter(place) = part.op {
                part.op = Op::Slot(binder.references[place].variable);
            }
        });
        self.callees.borrow_mut().append(&mut binder.callees.take());
        Some(Inline { routine: routine.clone(), body })
    }
}

impl BindContext for Pinned<'_, dyn BindContext + '_> {
    fn catalog(&self) -> Rc<Catalog> {
        self.session.catalog()
    }

    fn search_path(&self) -> Rc<[String]> {
        Rc::new([])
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
