//! A routine's body, parsed, with the plans of its statements. The sessions of a thread share it.

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;

use catalog::{Catalog, Language, Oid, Routine};
use context::{Context, PlanCacheKey};
use parser::plpgsql::{self, Body, Header, Sql};
use parser::{Syntax, parse};
use planner::bind::{
    Binder, Reference, Scope, Variable, compile_in, input_variables, result_columns, source_of,
};
use planner::plan::{OutputColumn, Program};
use protocol::HashMap;
use types::{Cast, Coercion, Error, Result, Type, code};

use super::TRIGGER_VARIABLES;

/// One for each role, search path or shape of record that a statement is run with. The oldest makes way.
const PLANS_PER_STATEMENT: usize = 4;

pub struct Code {
    pub routine: Rc<Routine>,
    pub source: Source,
    /// For a trigger's function: the shape of `NEW` and `OLD`.
    pub row_type: OnceCell<Rc<[OutputColumn]>>,
    /// By [`Sql::number`].
    plans: RefCell<HashMap<usize, Vec<Rc<Planned>>>>,
}

pub enum Source {
    Sql(Vec<Sql>),
    PlPgSql(Body),
}

pub struct Planned {
    pub program: Rc<Program>,
    /// What each parameter stands for, and how its variable was declared or shaped at the time.
    pub inputs: Vec<(Reference, Variable)>,
    /// As an expression, it is one that PostgreSQL runs as a query, which sets `ROW_COUNT`.
    pub is_query: bool,
    /// The last two schema versions that were found to give it the same meaning.
    pub holds_between: Cell<Option<[protocol::Epoch; 2]>>,
    plan_cache_key: PlanCacheKey,
}

impl Code {
    /// Kept with the catalog under `user`: the routine's oid, or a trigger's, since each table needs its own plans.
    pub fn of(routine: &Rc<Routine>, user: Oid, catalog: &Catalog) -> Result<Rc<Code>> {
        if let Some(code) = catalog.derived::<Code>(user).filter(|code| Rc::ptr_eq(&code.routine, routine)) {
            return Ok(code);
        }
        let (row_type, plans) = Default::default();
        let (source, bytes) = governor::measured(|| Source::of(routine));
        let code = Rc::new(Code { routine: routine.clone(), source: source?, row_type, plans });
        if catalog.make_room_for_derived(bytes, routine.body.len()) {
            catalog.keep_derived(user, code.clone());
        }
        Ok(code)
    }

    pub fn plan(&self, sql: &Sql, scope: Scope, context: &Context) -> Result<Rc<Planned>> {
        let is_unchanged = |(reference, then): &(Reference, Variable)| {
            let now = &scope.variables[reference.variable];
            (now.ty, now.collation) == (then.ty, then.collation)
                && match (&now.fields, &then.fields) {
                    (Some(now), Some(then)) => Rc::ptr_eq(now, then) || now == then,
                    (now, then) => now.is_none() && then.is_none(),
                }
        };
        let catalog = context.catalog();
        let fits = |plan: &&Rc<Planned>| {
            plan.plan_cache_key.hold(&catalog, context)
                && plan.inputs.iter().all(is_unchanged)
                && context.services.samples.still_hold(&plan.program.assumptions)
        };
        if let Some(plan) = self.plans.borrow().get(&sql.number).and_then(|plans| plans.iter().rfind(fits)) {
            return Ok(plan.clone());
        }
        let (plan, bytes) = governor::measured(|| Planned::new(&sql.syntax, scope, context));
        let plan = Rc::new(plan?);
        if !context.rights.are_reduced() && catalog.make_room_for_derived(bytes, 0) {
            let mut all = self.plans.borrow_mut();
            let plans = all.entry(sql.number).or_default();
            plans.drain(..plans.len().saturating_sub(PLANS_PER_STATEMENT - 1));
            plans.push(plan.clone());
        }
        Ok(plan)
    }
}

impl Planned {
    pub fn new(statement: &Syntax, scope: Scope, context: &Context) -> Result<Planned> {
        let mut references = Vec::new();
        let program = context.bind_for_passes(|| {
            compile_in(scope, statement, context).map(|(program, used)| {
                references = used;
                program
            })
        })?;
        let inputs = references.into_iter().map(|it| (it, scope.variables[it.variable].clone())).collect();
        let mut is_query = false;
        if let Syntax::SelectStmt(select) = statement {
            is_query = !select.from_clause.is_empty() || select.where_clause.is_some();
            if !is_query {
                parser::walk(&mut statement.clone(), &mut |part| {
                    is_query |= matches!(part, Syntax::SubLink(_))
                });
            }
        }
        let (holds_between, plan_cache_key) = (Cell::default(), PlanCacheKey::of(context));
        Ok(Planned { program: program.into(), inputs, is_query, holds_between, plan_cache_key })
    }
}

impl Source {
    fn of(routine: &Routine) -> Result<Source> {
        if routine.language == Language::Sql {
            let statements = parse(&source_of(routine))?.into_iter().enumerate();
            return Ok(Source::Sql(statements.map(|(number, syntax)| Sql { number, syntax }).collect()));
        }
        let mut variables: Vec<_> = routine.parameters.iter().map(|it| it.name.as_str()).collect();
        variables.push("found");
        variables.extend(TRIGGER_VARIABLES.into_iter().filter(|_| routine.result == Type::TRIGGER));
        let header = Header {
            name: &routine.name,
            variables,
            returns_set: routine.returns_set,
            has_outputs: routine.outputs().next().is_some(),
            returns_void: routine.result == Type::VOID,
        };
        plpgsql::parse(&source_of(routine), &header).map(Source::PlPgSql)
    }
}

/// Whether the planner has a part in a statement. The session runs any other.
pub fn is_planned(statement: &Syntax) -> bool {
    use Syntax::*;
    matches!(
        statement,
        SelectStmt(_)
            | InsertStmt(_)
            | UpdateStmt(_)
            | DeleteStmt(_)
            | MergeStmt(_)
            | CallStmt(_)
            | DoStmt(_)
    )
}

/// Checks as much of a new routine as PostgreSQL does: the syntax and types of PL/pgSQL, and the meaning of SQL as well.
pub fn check_body(routine: &Routine, context: &Context) -> Result<()> {
    let catalog = context.catalog();
    let statements = match Source::of(routine)? {
        Source::Sql(statements) => statements,
        Source::PlPgSql(body) => return check_declared_types(&body, context),
    };
    let variables = input_variables(routine, &catalog);
    let scope = Scope::of_body(routine, &variables);
    let mut columns = None;
    for Sql { syntax, .. } in &statements {
        columns = if is_planned(syntax) { compile_in(scope, syntax, context)?.0.columns } else { None };
    }
    check_final_columns(routine, result_columns(&catalog, routine).as_deref(), columns.as_deref())
}

pub fn check_declared_types(body: &Body, context: &Context) -> Result<()> {
    let catalog = context.catalog();
    let binder = Binder::new(context, &catalog);
    body.types.iter().try_for_each(|written| match binder.relation_as_type(written)? {
        Some(_) => Ok(()),
        None => binder.type_name(written).map(drop),
    })
}

/// Checks that the last statement of a function in SQL gives what the function is declared to return.
pub fn check_final_columns(
    routine: &Routine,
    fields: Option<&[OutputColumn]>,
    given: Option<&[OutputColumn]>,
) -> Result<()> {
    let fits = |given: &OutputColumn, wanted| Cast::find(given.ty, wanted, Coercion::Assignment).is_some();
    let is_right = match (routine.result, fields, given) {
        (Type::VOID, ..) | (Type::RECORD, None, Some(_)) => true,
        (Type::RECORD, Some(_), Some([only])) if only.ty.is_record() => true,
        (result, Some(_), Some([only])) if fits(only, result) => true,
        (_, Some(fields), Some(given)) => {
            fields.len() == given.len()
                && given.iter().zip(fields).all(|(given, field)| fits(given, field.ty))
        }
        (result, None, Some([only])) => fits(only, result),
        _ => false,
    };
    let message = || format!("return type mismatch in function declared to return {}", routine.result);
    is_right.then_some(()).ok_or_else(|| Error::new(code::INVALID_FUNCTION_DEFINITION, message()))
}
