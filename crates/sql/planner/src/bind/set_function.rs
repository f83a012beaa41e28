//! A set-returning function in SQL, bound in FROM as the `LATERAL` subquery that PostgreSQL makes of it.
//!
//! The rows are the same as those of a call. But the query's conditions then reach the function's tables, and after a wait for
//! a locked row its conditions and outputs are tested again. It is done for a client's statement that only reads, and at
//! PostgreSQL's READ COMMITTED for one that locks or changes rows.
//!
//! Invariant: the body is bound with the rights, the search path and the rules that a call would give it, and sees nothing
//! of the statement but its arguments.

use std::cell::OnceCell;

use catalog::{Language, Oid, Routine};
use parser::{Syntax, parse};
use types::{Coercion, Result, Type};

use super::{Binder, Query, Reference, Scope, Variable, input_variables, source_of};
use crate::plan::expression::{Expr, Op, Slot};
use crate::plan::{Callee, JoinKind, Node, OutputColumn, Plan, SetCall, Slots};

/// A statement's further calls stay calls.
pub(super) const MOST_INLINED: usize = 64;

/// A place for the parameters of each function that may yet be inlined, since a [`Scope`] only borrows them.
pub(super) type Room<'a> = &'a [OnceCell<Vec<Variable>>];

#[derive(Default)]
pub(super) struct Inlining<'a> {
    room: Room<'a>,
    /// FROM has a call that may be inlined.
    pub has_call: bool,
    /// The functions whose bodies are being bound, innermost last.
    open: Vec<Body>,
    /// All that have been inlined.
    pub routines: Vec<Oid>,
    /// The slots of their results.
    results: Slots,
}

struct Body {
    routine: Oid,
    /// The slots that hold its arguments.
    arguments: Vec<Expr>,
}

impl<'a> Inlining<'a> {
    pub fn with(room: Room<'a>) -> Self {
        Inlining { room, ..Inlining::default() }
    }

    /// Whether `plan` gives the rows of a function. A locking clause does not reach the tables in there.
    pub fn is_function(&self, plan: &Plan) -> bool {
        matches!(&plan.node, Node::Project(values) if values.iter().any(|it| self.results.contains(&it.0)))
    }
}

/// Whether PostgreSQL puts the function's query in the place of a call in FROM, provided that its body is one query.
pub fn may_be_inlined(routine: &Routine) -> bool {
    routine.language == Language::Sql
        && routine.returns_set
        && routine.result != Type::VOID
        && routine.settings.is_empty()
        && !(routine.is_volatile() || routine.strict || routine.security_definer)
}

impl<'a> Binder<'a> {
    /// The rows of the `calls` of one item in FROM.
    pub(super) fn rows_of_calls(&mut self, calls: Vec<SetCall>, ordinality: Option<Slot>) -> Result<Plan> {
        if let ([SetCall { call, slots, .. }], None) = (&calls[..], ordinality)
            && let Op::Routine(callee) = &call.op
            && may_be_inlined(&callee.routine)
            && !call.arguments.iter().any(|it| it.is_volatile() || it.has_subquery())
        {
            self.inlining.has_call = true;
            if !self.inlining.room.is_empty() && self.has_plain_body(callee, slots.len()) {
                return self.inline_set(callee, call.arguments.clone(), slots);
            }
        }
        Ok(Plan::leaf(Node::Functions { calls, ordinality }))
    }

    /// Whether the body is a query with no effect that gives so many columns. Any fault of it is left for a call to report.
    fn has_plain_body(&self, callee: &Callee, width: usize) -> bool {
        if !self.open_policies.is_empty()
            || self.inlining.open.iter().any(|it| it.routine == callee.routine.oid)
        {
            return false;
        }
        let room = [OnceCell::new()];
        let mut trial = Binder { inlining: Inlining::with(&room), ..Binder::new(self.context, self.catalog) };
        let slots = Vec::from_iter((0..width).map(|_| trial.new_slot("")));
        let arguments = callee.routine.inputs().map(|it| Expr::null(it.ty)).collect();
        let Ok(mut plan) = trial.within_level(|it| it.inline_set(callee, arguments, &slots)) else {
            return false;
        };
        let mut queries = trial.ctes.iter_mut();
        !(queries.any(|it| it.plan.is_volatile() || it.outputs.iter().any(Expr::is_volatile))
            || plan.is_volatile()
            || trial.writes
            || trial.has_effects
            || trial.may_reach_volatile())
    }

    /// A plan that leaves the function's results in `slots`.
    fn inline_set(&mut self, callee: &Callee, arguments: Vec<Expr>, slots: &[Slot]) -> Result<Plan> {
        let catalog = self.catalog;
        let routine = catalog.routine(callee.routine.oid).ok_or_else(unfit)?;
        let room = self.inlining.room.split_off_first().ok_or_else(unfit)?;
        let variables = room.get_or_init(|| self.parameters_of(callee));
        let (mut given, mut body) = (Vec::new(), Body { routine: routine.oid, arguments: Vec::new() });
        for ((argument, parameter), variable) in arguments.into_iter().zip(routine.inputs()).zip(variables) {
            let slot = self.new_slot(variable.name.clone());
            let column = OutputColumn::new("", parameter.ty, types::NO_MODIFIER);
            self.declare_as(
                slot,
                &OutputColumn { collation: variable.collation, domain: variable.domain, ..column },
            );
            given.push((slot, argument));
            body.arguments.push(Expr::slot(slot, parameter.ty));
        }
        self.inlining.open.push(body);
        let query = self.apart_from_statement(|binder| binder.body_query(routine, variables));
        self.inlining.open.pop();
        let Query { plan, outputs } = query?;
        let only = OutputColumn {
            domain: routine.result_domain,
            ..OutputColumn::new("", routine.result, types::NO_MODIFIER)
        };
        let columns = callee.columns.as_deref().unwrap_or(std::slice::from_ref(&only));
        // A row that is returned as one value is not inlined.
        if outputs.len() != slots.len() || matches!(&outputs[..], [it] if it.value.ty.is_record()) {
            return Err(unfit());
        }
        let mut results = Vec::new();
        for ((output, column), &slot) in outputs.into_iter().zip(columns).zip(slots) {
            let is_in_domain = self.domain_of(&output.value) == column.domain;
            let value = self.try_coerce(output.value, column.ty, column.modifier, Coercion::Assignment)?;
            results.push((
                slot,
                self.enter_domain(value.ok_or_else(unfit)?, column.domain.filter(|_| !is_in_domain))?,
            ));
        }
        self.inlining.routines.push(routine.oid);
        self.inlining.results.extend(slots);
        let plan = if given.is_empty() {
            plan
        } else {
            Plan::default().project(given).join(JoinKind::Inner, plan, Vec::new())
        };
        Ok(plan.project(results))
    }

    fn parameters_of(&self, callee: &Callee) -> Vec<Variable> {
        let variables =
            input_variables(&callee.routine, self.catalog).into_iter().zip(callee.routine.inputs());
        variables
            .map(|(it, parameter)| Variable { collation: callee.collation, domain: parameter.domain, ..it })
            .collect()
    }

    fn body_query(&mut self, routine: &'a Routine, variables: &'a [Variable]) -> Result<Query> {
        let [Syntax::SelectStmt(select)] = &parse(&source_of(routine))?[..] else { return Err(unfit()) };
        let own_path = Binder::new(self.context, self.catalog).path_for_body(routine)?;
        let (path, uses) = (std::mem::replace(&mut self.search_path, own_path), self.uses.len());
        let scope = self.scope.replace(Scope::of_body(routine, variables));
        self.role = self.role.map(|_| self.context.role());
        routine.stored_statements().inspect(|sql| self.enter_body(sql));
        let query = self.select(select).and_then(|query| self.materialize_outputs(query));
        (self.scope, self.search_path) = (scope, path);
        self.uses.truncate(uses);
        query
    }

    /// What a variable stands for, within the body of a function that is being inlined.
    pub(super) fn inlined_argument(&self, reference: Reference) -> Option<Expr> {
        let argument = self.inlining.open.last()?.arguments[reference.variable].clone();
        let Some(place) = reference.field else { return Some(argument) };
        Some(Expr::new(Op::Field(place), vec![argument], self.scope?.type_of(reference).0))
    }
}

/// Nobody is shown it: the function is called instead.
fn unfit() -> types::Error {
    types::Error::unsupported("inlining this function")
}
