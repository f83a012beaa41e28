//! A parsed statement, with the plans that have been made for it.

use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell};
use std::rc::{Rc, Weak};

use catalog::Catalog;
use context::{Context, PlanCacheKey};
use parser::Syntax;
use planner::bind;
use planner::plan::Program;
use types::{Result, Type};

use super::Prepared;

const PLANS_PER_STATEMENT: usize = 4;

pub(crate) type Script = Rc<[Rc<Statement>]>;

pub(crate) struct Statement {
    pub syntax: Syntax,
    /// A hash of its text, the same in every thread.
    pub fingerprint: u64,
    /// How a session last prepared it, which the next will share if it can.
    pub prepared: Cell<Weak<Prepared>>,
    /// For the caller's use. See [`crate::Session::note`].
    pub note: OnceCell<Rc<dyn Any>>,
    /// As `pg_stat_activity` shows it. Set when it is first prepared.
    pub shown: OnceCell<Rc<str>>,
    /// About how much memory `syntax` takes.
    syntax_bytes: usize,
    plans: RefCell<Vec<CachedPlan>>,
}

struct CachedPlan {
    plan_cache_key: PlanCacheKey,
    declared: Vec<Type>,
    program: Rc<Program>,
    bytes: usize,
}

impl Drop for Statement {
    fn drop(&mut self) {
        governor::discard(
            self.syntax_bytes,
            std::mem::replace(&mut self.syntax, Syntax::AStar(Default::default())),
        );
    }
}

impl Statement {
    pub fn new(syntax: Syntax, syntax_bytes: usize, fingerprint: u64) -> Rc<Statement> {
        let (prepared, note, shown, plans) = Default::default();
        Rc::new(Statement { syntax, fingerprint, prepared, note, shown, syntax_bytes, plans })
    }

    /// For a statement that is a part of another, and outlives it.
    pub fn copy_of(syntax: &Syntax, fingerprint: u64) -> Rc<Statement> {
        let (syntax, bytes) = governor::measured(|| syntax.clone());
        Statement::new(syntax, bytes, fingerprint)
    }

    /// About how much memory it takes, with its plans.
    pub fn bytes(&self) -> usize {
        self.syntax_bytes + self.plans.borrow().iter().map(|plan| plan.bytes).sum::<usize>()
    }

    /// The query or write that this statement is, or is about.
    pub fn query(&self) -> Option<&Syntax> {
        match &self.syntax {
            Syntax::SelectStmt(_)
            | Syntax::InsertStmt(_)
            | Syntax::UpdateStmt(_)
            | Syntax::DeleteStmt(_)
            | Syntax::MergeStmt(_)
            | Syntax::CallStmt(_)
            | Syntax::DoStmt(_) => Some(&self.syntax),
            Syntax::ExplainStmt(explain) => explain.query.as_ref()?.node.as_ref(),
            Syntax::DeclareCursorStmt(declare) => declare.query.as_ref()?.node.as_ref(),
            Syntax::CreateTableAsStmt(create) if create.objtype() == parser::ast::ObjectType::ObjectTable => {
                create.query.as_ref()?.node.as_ref()
            }
            _ => None,
        }
    }

    /// Whether it is maintenance, which nobody expects to be answered at once.
    pub fn can_wait(&self) -> bool {
        matches!(
            self.syntax,
            Syntax::CreateStmt(_)
                | Syntax::AlterTableStmt(_)
                | Syntax::IndexStmt(_)
                | Syntax::DropStmt(_)
                | Syntax::TruncateStmt(_)
                | Syntax::VacuumStmt(_)
        )
    }

    pub fn cached_plan(
        &self,
        parameters: &[Type],
        catalog: &Rc<Catalog>,
        context: &Context,
    ) -> Option<Rc<Program>> {
        let fits = |plan: &&CachedPlan| {
            plan.plan_cache_key.hold(catalog, context)
                && (plan.program.parameters == parameters || plan.declared == parameters)
                && context.services.samples.still_hold(&plan.program.assumptions)
        };
        self.plans.borrow().iter().rfind(fits).map(|plan| plan.program.clone())
    }

    /// Its plan under the newest schema that this thread has heard of, if one has been made.
    pub fn current_plan(&self, parameters: &[Type], context: &Context) -> Option<Rc<Program>> {
        let engine = &context.services;
        let catalog = engine
            .database
            .newest_schema_version()
            .and_then(|version| engine.cached_catalog(version, context.database));
        self.cached_plan(parameters, &context.known_view(catalog?)?, context)
    }

    /// The plan of [`Self::query`] under the session's catalog and settings.
    pub fn plan(&self, parameters: &[Type], context: &Context) -> Result<Rc<Program>> {
        let catalog = context.catalog();
        if let Some(program) = self.cached_plan(parameters, &catalog, context) {
            return Ok(program);
        }
        let query = self.query().unwrap_or(&self.syntax);
        let (program, plan_bytes) =
            governor::measured(|| context.bind_for_passes(|| bind::compile(query, parameters, context)));
        let mut program = program?;
        if !matches!(self.syntax, Syntax::CreateTableAsStmt(_)) {
            program.admit_empty_letters();
        }
        let program = Rc::new(program);
        context.services.cached_bytes.update(|bytes| bytes + plan_bytes);
        if context.rights.are_reduced() {
            return Ok(program);
        }
        let mut plans = self.plans.borrow_mut();
        plans.retain(|plan| context.services.samples.still_hold(&plan.program.assumptions));
        if plans.len() == PLANS_PER_STATEMENT {
            plans.remove(0);
        }
        plans.push(CachedPlan {
            plan_cache_key: PlanCacheKey::of(context),
            declared: parameters.to_vec(),
            program: program.clone(),
            bytes: plan_bytes,
        });
        Ok(program)
    }
}
