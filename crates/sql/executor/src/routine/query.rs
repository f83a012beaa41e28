//! The statements of SQL within a routine.

use std::rc::Rc;

use context::failure::{Failure, Outcome};
use context::suspension::Frame;
use context::table_locks;
use governor::pinned;
use parser::plpgsql::{Precedence, Query, Sql};
use parser::{Syntax, parse, syntax_error};
use planner::bind::{Reference, Scope, Variable, compile_in, may_be_inlined};
use planner::expression::{Expr, Op};
use planner::plan::{Action, Node, OutputColumn, Plan, Program};
use protocol::rarely;
use transaction::{Isolation, Outer};
use types::{Error, NO_MODIFIER, Result, Type, Value, code};

use super::activation::{Activation, Origin, Typed, convert};
use super::code::{Planned, Source, check_declared_types, check_final_columns, is_planned};
use super::fetch::UnfinishedSet;
use crate::Execution;
use crate::locking::first_run::fail_behind_copy;
use crate::routine::nesting::Caller;

/// What a statement gave.
#[derive(Default)]
pub struct Answer {
    /// `None` unless it returns rows.
    pub columns: Option<Rc<[OutputColumn]>>,
    pub rows: Vec<Vec<Value>>,
    /// How many rows it found or changed. `None` for a statement that is not about rows.
    pub count: Option<u64>,
}

/// How many of a statement's rows are of use.
#[derive(Clone, Copy, PartialEq)]
pub enum Wanted {
    All,
    /// All, or those that are [made before it fails](Activation::made_before_failure).
    EvenIfItFails,
    /// A query stops after so many. A write goes on to its end.
    First(usize),
    /// It runs to its end, and so many are kept.
    Kept(usize),
    /// It runs to its end all the same.
    None,
}

impl Wanted {
    /// Whether the row with this `number` is kept. They count from 1.
    pub(super) fn keeps(self, number: usize) -> bool {
        match self {
            Wanted::All | Wanted::EvenIfItFails => true,
            Wanted::First(most) | Wanted::Kept(most) => number <= most,
            Wanted::None => false,
        }
    }
}

/// The statements of an `EXECUTE`, and its arguments.
struct Dynamic {
    statements: Vec<Syntax>,
    variables: Vec<Variable>,
    values: Vec<Value>,
}

/// What the statements of an `EXECUTE` see.
pub fn scope_of_arguments(variables: &[Variable]) -> Scope<'_> {
    let numbered = variables.iter().filter(|it| it.table_name.is_none()).count();
    Scope {
        variables,
        rules: catalog::Rules::NEWEST,
        numbered,
        precedence: Precedence::Column,
        routine: None,
    }
}

/// Our refusal of a statement over whose rows PostgreSQL would loop.
pub fn unfit_for_loop(statement: &Syntax) -> Option<Error> {
    use Syntax::*;
    matches!(statement, ExplainStmt(_) | VariableShowStmt(_) | FetchStmt(_) | ExecuteStmt(_))
        .then(|| parser::unsupported(statement))
}

/// Whether a run that is given up for a row's sake may have done more than to take locks.
fn may_wait_after_effects(program: &Program) -> bool {
    let nesting = &program.nesting;
    let has_triggers = || nesting.tables.iter().any(|layout| !layout.table.triggers.is_empty());
    let upserts_query = matches!(&program.plan.node, Node::Write(write)
        if matches!(write.action, Action::Insert { on_conflict: Some(_), .. }))
        && !matches!(program.plan.inputs[0].node, Node::Unit | Node::Values { .. });
    upserts_query
        || !nesting.targets.is_empty()
            && (nesting.is_interleaved || nesting.has_effects || program.changes_rows && has_triggers())
}

/// PostgreSQL computes the outputs of all rows before it sorts them, so it gives none if one fails.
fn sorts(plan: &Plan) -> bool {
    governor::work(1);
    match plan.node {
        Node::Sort { .. } => true,
        Node::Write(_) => false,
        _ => plan.inputs.iter().any(sorts),
    }
}

impl<'a> Activation<'a> {
    /// Runs the body of a routine in SQL, whose result is that of its last statement.
    pub async fn run_statements(&mut self, statements: &[Sql]) -> Outcome<()> {
        let (routine, mut answer) = (&self.code.routine, Answer::default());
        for (place, sql) in statements.iter().enumerate() {
            let wanted =
                match (place + 1 == statements.len() && routine.result != Type::VOID, routine.returns_set) {
                    (false, _) => Wanted::None,
                    (true, false) => Wanted::First(1),
                    (true, true) => Wanted::All,
                };
            let mut done = self.run_sql(sql, wanted).await;
            if self.may_need_newer_catalog() {
                done = rarely(|| self.under_present_catalog(done)).await;
            }
            answer = done.map_err(|failure| self.locate(failure, place + 1))?;
        }
        check_final_columns(routine, self.result_fields.as_deref(), answer.columns.as_deref())?;
        if routine.returns_set && self.caller.caller.is_some() {
            self.note_unfinished_set(statements)?;
        }
        let columns = answer.columns.unwrap_or_default();
        answer.rows.into_iter().try_for_each(|row| self.give_row(&columns, row))?;
        if self.results.is_empty() && !routine.returns_set {
            self.results.push(Value::Null);
        }
        Ok(())
    }

    #[inline]
    pub fn may_need_newer_catalog(&self) -> bool {
        self.code.routine.is_volatile() && self.caller.context.may_need_newer_catalog(self.caller.transaction)
    }

    /// What a statement has `done`, unless it must be done again under a newer catalog.
    pub async fn under_present_catalog<T>(&self, done: Outcome<T>) -> Outcome<T> {
        let error = match &done {
            // The branch that leads to a `COMMIT` may have been chosen by the old catalog.
            Ok(_) | Err(Failure::EndsTransaction { .. }) => None,
            Err(Failure::Sql(error)) if error.code != code::QUERY_CANCELED => Some(error),
            Err(_) => return done,
        };
        self.caller.context.require_present_catalog(self.caller.transaction, error).await?;
        done
    }

    /// Due before a `statement` runs by this `plan`, if it [may need](Self::may_need_newer_catalog) a newer catalog.
    async fn require_present_meaning(
        &self,
        statement: &Syntax,
        scope: Scope<'_>,
        plan: &Planned,
    ) -> Outcome<()> {
        let context = self.caller.context;
        let bind = || {
            _ = compile_in(scope, statement, context);
            if let Source::PlPgSql(body) = &self.code.source {
                _ = check_declared_types(body, context);
            }
        };
        context.require_present_meaning(self.caller.transaction, &plan.holds_between, bind).await
    }

    async fn plan_dynamic(
        &self,
        dynamic: &Dynamic,
        statement: &Syntax,
    ) -> Outcome<(Rc<Planned>, Vec<Value>)> {
        let scope = scope_of_arguments(&dynamic.variables);
        let plan = Planned::new(statement, scope, self.caller.context)?;
        if self.may_need_newer_catalog() {
            rarely(|| self.require_present_meaning(statement, scope, &plan)).await?;
        }
        let parameters = plan.inputs.iter().map(|it| dynamic.values[it.0.variable].clone()).collect();
        Ok((Rc::new(plan), parameters))
    }

    /// Tells the caller which tables PostgreSQL would still be reading, if the last of these `statements` is a query.
    fn note_unfinished_set(&self, statements: &[Sql]) -> Result<()> {
        let is_query = |sql: &&Sql| matches!(sql.syntax, Syntax::SelectStmt(_)) && is_planned(&sql.syntax);
        let (routine, Some(last)) = (&self.code.routine, statements.last().filter(is_query)) else {
            return Ok(());
        };
        let program = &self.code.plan(last, self.scope(), self.caller.context)?.program;
        let tables = program.nesting.tables.iter().filter(|_| !program.changes_rows);
        let set = UnfinishedSet {
            tables: tables.map(|layout| layout.table.oid).collect(),
            may_be_inlined: may_be_inlined(routine) && statements.len() == 1,
        };
        self.caller.unfinished_sets.borrow_mut().insert(routine.oid, set);
        Ok(())
    }

    /// The plan, once any statistics that it depends on are fresh.
    async fn fresh_plan(&self, sql: &Sql) -> Outcome<Rc<Planned>> {
        let (context, services) = (self.caller.context, &self.caller.context.services);
        let plan = self.code.plan(sql, self.scope(), context)?;
        if self.may_need_newer_catalog() {
            rarely(|| self.require_present_meaning(&sql.syntax, self.scope(), &plan)).await?;
        }
        if plan.program.assumptions.is_empty() {
            return Ok(plan);
        }
        let now = services.database.now();
        rarely(|| services.samples.refresh(self.caller.transaction, &plan.program.assumptions, now)).await?;
        Ok(self.code.plan(sql, self.scope(), context)?)
    }

    pub async fn evaluate(&self, expression: &Sql) -> Outcome<Typed> {
        self.begin_statement(Some(expression)).await?;
        let plan = self.fresh_plan(expression).await?;
        let (program, parameters) = (&plan.program, self.parameters_of(&plan));
        let [output] = &program.outputs[..] else {
            return Err(syntax_error(format!("query returned {} columns", program.outputs.len())).into());
        };
        if plan.is_query {
            self.row_count.set(1);
        }
        // Most expressions need no operators, and so no execution.
        if matches!(program.plan.node, Node::Unit) && program.ctes.is_empty() && !output.waits() {
            governor::work(1);
            return Ok(Typed {
                value: output.compute_with(&[], &parameters, self.caller.context)?,
                ty: output.ty,
            });
        }
        let mut rows = pinned(|| self.run_program(program, &parameters, Wanted::First(2))).await?.rows;
        if rows.len() > 1 {
            return Err(Error::new(code::CARDINALITY_VIOLATION, "query returned more than one row").into());
        }
        if plan.is_query {
            self.row_count.set(rows.len() as u64);
        }
        Ok(Typed { value: rows.pop().and_then(|mut row| row.pop()).unwrap_or_default(), ty: output.ty })
    }

    /// Its fields are known if it has a composite type, or consists of a record variable.
    pub fn origin_of_expression(&self, expression: &Sql) -> Result<Origin> {
        let plan = self.code.plan(expression, self.scope(), self.caller.context)?;
        let column = plan.program.columns.as_deref().and_then(<[_]>::first);
        let mut origin = column.map(|column| self.origin_of(column)).unwrap_or_default();
        if let Some(Op::Parameter(place)) = plan.program.outputs.first().map(|output| &output.op)
            && let (Reference { field: None, .. }, variable) = &plan.inputs[*place]
        {
            origin.fields.clone_from(&variable.fields);
        }
        Ok(origin)
    }

    pub async fn evaluate_as(&self, expression: &Sql, ty: Type) -> Outcome<Value> {
        Ok(convert(self.evaluate(expression).await?, ty, NO_MODIFIER, self.caller.context)?)
    }

    pub async fn holds(&self, condition: &Sql) -> Outcome<bool> {
        Ok(matches!(self.evaluate_as(condition, Type::BOOL).await?, Value::Bool(true)))
    }

    /// The value as its type prints it, or `None` for NULL.
    pub async fn print(&self, expression: &Sql) -> Outcome<Option<String>> {
        let Typed { value, ty } = self.evaluate(expression).await?;
        Ok(value.non_null().map(|value| types::to_text(value, ty, self.caller.context)).transpose()?)
    }

    pub async fn run_query(&self, query: &Query, wanted: Wanted) -> Outcome<Answer> {
        match query {
            Query::Static(sql) => self.run_sql(sql, wanted).await,
            Query::Dynamic { text, arguments } => {
                self.atomic_depth.update(|depth| depth + 1);
                let answer = rarely(|| self.run_dynamic(text, arguments, wanted)).await;
                self.atomic_depth.update(|depth| depth - 1);
                answer
            }
        }
    }

    pub async fn run_sql(&self, sql: &Sql, wanted: Wanted) -> Outcome<Answer> {
        self.begin_statement(Some(sql)).await?;
        if !is_planned(&sql.syntax) {
            return self.afresh(|| self.run_utility(&sql.syntax, self.scope())).await;
        }
        let resumed =
            self.caller.context.suspended.borrow_mut().pop_if(|it| matches!(it, Frame::Statement(..)));
        let (program, parameters) = match resumed {
            Some(Frame::Statement(program, parameters)) => (program, parameters),
            _ => self.fresh_plan(sql).await.map(|plan| (plan.program.clone(), self.parameters_of(&plan)))?,
        };
        if self.code.routine.is_volatile() {
            let name = u64::from(self.code.routine.oid) << 32 | sql.number as u64;
            let show = |values: &mut _| crate::predict::encode(&parameters, values);
            self.caller.transaction.predict_from_statement(name, transaction::Sender::Routine, show);
        }
        let answer = self.run_program(&program, &parameters, wanted).await;
        self.leaving(answer, || Frame::Statement(program, parameters))
    }

    /// `EXECUTE`. Its statements see their arguments, and none of the routine's variables.
    async fn run_dynamic(&self, text: &Sql, arguments: &[Sql], wanted: Wanted) -> Outcome<Answer> {
        let (dynamic, mut answer) = (self.dynamic(text, arguments).await?, Answer::default());
        for statement in &dynamic.statements {
            self.begin_statement(None).await?;
            answer = if is_planned(statement) {
                let (plan, parameters) = self.plan_dynamic(&dynamic, statement).await?;
                self.run_program(&plan.program, &parameters, wanted).await?
            } else {
                self.afresh(|| self.run_utility(statement, scope_of_arguments(&dynamic.variables))).await?
            };
        }
        Ok(answer)
    }

    /// The plan of a loop's query, and its parameters.
    pub async fn plan_for_loop(&self, query: &Query) -> Outcome<(Rc<Planned>, Vec<Value>)> {
        self.begin_statement(if let Query::Static(sql) = query { Some(sql) } else { None }).await?;
        let unfit = || {
            Error::new(code::INVALID_CURSOR_DEFINITION, "cannot loop over a statement that returns no rows")
        };
        let (plan, parameters) = match query {
            Query::Static(sql) if is_planned(&sql.syntax) => {
                let plan = self.fresh_plan(sql).await?;
                (plan.clone(), self.parameters_of(&plan))
            }
            Query::Static(sql) => return Err(unfit_for_loop(&sql.syntax).unwrap_or_else(unfit).into()),
            Query::Dynamic { text, arguments } => {
                let dynamic = self.dynamic(text, arguments).await?;
                match &dynamic.statements[..] {
                    [statement] if is_planned(statement) => self.plan_dynamic(&dynamic, statement).await?,
                    [statement] => return Err(unfit_for_loop(statement).unwrap_or_else(unfit).into()),
                    _ => return Err(unfit().into()),
                }
            }
        };
        plan.program.columns.as_ref().ok_or_else(unfit)?;
        Ok((plan, parameters))
    }

    async fn dynamic(&self, text: &Sql, arguments: &[Sql]) -> Outcome<Dynamic> {
        let missing = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "query string argument of EXECUTE is null");
        let text = self.print(text).await?.ok_or_else(missing)?;
        let (mut variables, mut values) = (Vec::new(), Vec::new());
        for argument in arguments {
            let Typed { value, ty } = self.evaluate(argument).await?;
            let column = |it: &types::Field| OutputColumn::new(it.name.clone(), it.ty, NO_MODIFIER);
            let fields = (matches!(value, Value::Record(_)) && ty.subtype().is_none())
                .then(|| value.record().iter().map(column).collect());
            // A NULL may never have been tested.
            let domain = self.origin_of_expression(argument)?.domain.filter(|_| !value.is_null());
            variables.push(Variable { fields, domain, ..Variable::new("", "", ty) });
            values.push(value);
        }
        if self.caller.context.settings().logged == context::settings::Logged::All {
            let arguments = values.iter().zip(variables.iter().map(|variable| variable.ty));
            self.caller.context.log_statement(context::audit::Origin::Statement, &text, arguments);
            rarely(|| self.caller.context.keep_pace_with_log()).await;
        }
        for (table, rows) in self.variables.iter().zip(&self.values).filter(|it| it.0.table_name.is_some()) {
            variables.push(table.clone());
            values.push(rows.clone());
        }
        Ok(Dynamic { statements: parse(&text)?, variables, values })
    }

    /// A routine may run for long, so a REVOKE stops its next statement as it does the client's.
    async fn begin_statement(&self, sql: Option<&Sql>) -> Outcome<()> {
        let Execution { context, transaction, .. } = *self.caller;
        if self.code.routine.is_volatile() {
            transaction.heed_told_position();
        }
        context.rights.has_own_catalog.set(false);
        if !context.rights.mind_passes() && !context.has_stale_rights() {
            return Ok(());
        }
        let sql = sql.filter(|sql| context.rights.mind_passes() && is_planned(&sql.syntax));
        let plan = sql.and_then(|sql| self.code.plan(sql, self.scope(), context).ok());
        context
            .confirm_rights(transaction, plan.as_ref().and_then(|it| it.program.needs_of_a_pass.as_deref()))
            .await
    }

    fn parameters_of(&self, plan: &Planned) -> Vec<Value> {
        plan.inputs.iter().map(|(reference, _)| self.get(*reference)).collect()
    }

    fn require_volatile(&self, what: &str) -> Result<()> {
        if self.code.routine.is_volatile() && self.caller.lets_routines_write() {
            return self.caller.context.check_effect();
        }
        Err(Error::new(
            code::FEATURE_NOT_SUPPORTED,
            format!("{what} is not allowed in a non-volatile function"),
        ))
    }

    /// Comes before each run of a program.
    pub fn admit(&self, program: &Program) -> Outcome<()> {
        if self.caller.transaction.was_told_position() && program.has_sources() {
            self.caller.transaction.check_schema_at_told_position()?;
        }
        if program.writes && !program.nesting.only_routines_write {
            let what = program.tag.trim_end_matches(" 0");
            self.require_volatile(what)?;
            self.caller.context.check_program(program)?;
        }
        let is_query =
            !matches!(program.plan.node, Node::Unit) || program.outputs.iter().any(Expr::has_subquery);
        if self.code.routine.is_volatile() && is_query {
            self.caller.context.volatile_reads.update(|count| count + 1);
        }
        if program.changes_rows {
            self.caller.transaction.expect_writes();
        }
        Ok(())
    }

    pub async fn run_program(
        &self,
        program: &Program,
        parameters: &[Value],
        wanted: Wanted,
    ) -> Outcome<Answer> {
        self.admit(program)?;
        let plain = program.without_deltas.as_ref().map(|plain| (plain, self.caller.context.mark()));
        let done = match (self.afresh(|| self.execute(program, parameters, wanted)).await, plain) {
            // It has written nothing yet, since a statement with deltas calls nothing that writes before its end.
            (Err(Failure::CounterMatters), Some((plain, mark))) => {
                self.caller.context.go_back_to(&mark);
                rarely(|| self.afresh(|| self.execute(plain, parameters, wanted))).await
            }
            (done, _) => done,
        };
        let (context, transaction) = (self.caller.context, self.caller.transaction);
        if program.writes
            && done.as_ref().is_err_and(|failure| context.may_be_outdated_refusal(transaction, failure))
        {
            rarely(|| context.confirm_refusal(transaction)).await?;
        }
        done
    }

    async fn afresh<F: Future<Output = Outcome<Answer>>>(
        &self,
        statement: impl FnOnce() -> F,
    ) -> Outcome<Answer> {
        let outer = self.take_own_snapshot().await?;
        let done = pinned(statement).await;
        self.return_to(outer, done)
    }

    /// Under READ COMMITTED, each statement of a volatile routine has a snapshot of its own. Returns its caller's.
    pub async fn take_own_snapshot(&self) -> Outcome<Option<Outer>> {
        let transaction = self.caller.transaction;
        let is_fresh = self.code.routine.is_volatile() && transaction.isolation() == Isolation::ReadCommitted;
        Ok(if is_fresh { Some(rarely(|| transaction.begin_inner_statement()).await?) } else { None })
    }

    /// Follows [`Self::take_own_snapshot`], once the statement is `done`.
    pub fn return_to<T>(&self, outer: Option<Outer>, done: Outcome<T>) -> Outcome<T> {
        if let Some(outer) = outer.filter(|_| !done.as_ref().is_err_and(Failure::is_rerun)) {
            self.caller.transaction.return_to(outer);
        }
        done
    }

    /// See [`Execution::inner`].
    pub async fn begin<'b>(
        &self,
        program: &'b Program,
        parameters: &'b [Value],
        pauses: bool,
    ) -> Outcome<Execution<'b>>
    where
        'a: 'b,
    {
        let Execution { context, transaction, .. } = *self.caller;
        if table_locks::are_due(context, program) {
            let first = transaction.working_snapshot().await?;
            let locked = rarely(|| table_locks::lock_for_statement(context, transaction, program)).await;
            if locked.as_ref().is_err_and(|failure| failure.is_rerun() || failure.is_schema_change()) {
                rarely(|| fail_behind_copy(context, transaction, program, first)).await?;
            }
            locked?;
        }
        let definitions = program.nesting.tables.iter().flat_map(|layout| &layout.definitions);
        let views = program.nesting.views.iter().chain(&program.nesting.guarded_views);
        let views = views.chain(&program.nesting.inlined_routines).map(|&view| protocol::TableId(view));
        if self.caller.needs_newer_catalog(definitions.copied().chain(views)) {
            rarely(|| transaction.catch_up_with_sharers_of_rows()).await?;
        }
        table_locks::guard_views(transaction, program);
        Execution::inner(self.as_caller(), program, parameters, pauses).await
    }

    fn as_caller(&self) -> Caller<'a> {
        let (is_volatile, is_outside_block) = (self.code.routine.is_volatile(), self.is_outside_block());
        Caller { execution: self.caller, is_volatile, is_outside_block }
    }

    /// Whether it is a procedure or a `DO` that PostgreSQL would allow to commit.
    pub fn is_outside_block(&self) -> bool {
        let (statement, routine) = (self.caller, &self.code.routine);
        let is_called = routine.is_procedure || routine.oid == 0;
        (is_called && !routine.security_definer && routine.settings.is_empty())
            && (routine.language == catalog::Language::PlPgSql && self.atomic_depth.get() == 0)
            && statement.caller.map_or(!statement.context.is_in_block.get(), |it| it.is_outside_block)
    }

    async fn execute(&self, program: &Program, parameters: &[Value], wanted: Wanted) -> Outcome<Answer> {
        let (caller, _apart) = (self.as_caller(), self.caller.transaction.fetch_apart());
        if caller.may_run_lowered(program)
            && wanted != Wanted::EvenIfItFails
            && let Some(answer) = caller.run_lowered(program, parameters, wanted).await?
        {
            table_locks::guard_views(self.caller.transaction, program);
            return Ok(answer);
        }
        pinned(|| self.run_operators(program, parameters, wanted)).await
    }

    async fn run_operators(
        &self,
        program: &Program,
        parameters: &[Value],
        wanted: Wanted,
    ) -> Outcome<Answer> {
        let Execution { context, transaction, .. } = *self.caller;
        let (mut first_run, mut start, fresh_starts) = (None, None, transaction.fresh_starts());
        if transaction.isolation() == Isolation::ReadCommitted && may_wait_after_effects(program) {
            // Written any later, the callers' changes would be undone with its own.
            rarely(|| self.caller.write_early(None)).await?;
            start = Some(Box::new((transaction.savepoint(), context.mark())));
        }
        let (mut has_started_afresh, mut rows_to_match) = (false, None);
        let lookout = |row: &[Value]| crate::predict::predict_from_row(row, transaction);
        loop {
            let mut execution = self.begin(program, parameters, false).await?;
            execution.lookout = self.code.routine.is_volatile().then_some(&lookout);
            execution.prepare_to_repeat(first_run.as_ref()).await?;
            execution.runs.can_be_undone_alone = start.is_some();
            execution.runs.rows_to_match.set(rows_to_match.take());
            let answer = self.answer(&execution, wanted).await;
            if execution.runs.must_start_afresh.get() {
                first_run = None;
                has_started_afresh = true;
            } else if let Some(snapshot) = execution.runs.must_repeat.get() {
                first_run.get_or_insert_with(|| transaction.first_run_at(snapshot));
                rows_to_match = execution.runs.rows_to_match.take();
            } else {
                if has_started_afresh && answer.is_ok() {
                    transaction.forget_fresh_starts_beyond(fresh_starts);
                }
                return answer;
            }
            if let Some((savepoint, mark)) = start.as_deref() {
                transaction.undo_inner_statement(*savepoint);
                context.go_back_to(mark);
            }
        }
    }

    async fn answer(&self, execution: &Execution<'_>, wanted: Wanted) -> Outcome<Answer> {
        let program = execution.program;
        if let (Wanted::First(rows), "SELECT") = (wanted, program.tag) {
            execution.expect_at_most(&program.plan, rows);
        }
        let returned = (wanted == Wanted::EvenIfItFails && program.changes_rows)
            .then(|| execution.interference.returned.get_or_init(Box::default));
        let (mut cursor, mut memory) = (execution.start(), execution.reservation());
        let (mut rows, mut count) = (Vec::new(), 0);
        let made: Outcome<()> = async {
            while !(program.tag == "SELECT" && wanted == Wanted::First(count)) && cursor.next().await? {
                let mut row = Vec::new();
                execution.output(&mut row).await?;
                count += 1;
                returned.inspect(|returned| returned.note_row());
                if wanted.keeps(count) {
                    memory.add_row(&row)?;
                    rows.push(row);
                }
            }
            execution.stop_early(&mut cursor).await
        }
        .await;
        drop(cursor);
        let has_made_all = made.is_ok();
        let done = match made {
            Ok(()) => execution.finish().await,
            Err(failure) => Err(Box::pin(execution.earliest_failure(failure)).await),
        };
        if wanted == Wanted::EvenIfItFails {
            let has_given_all = has_made_all || execution.resumable().is_some_and(|it| it.is_ending.get());
            let is_kept = done.is_err() && (has_given_all || !sorts(&program.plan));
            if let Some(returned) = returned.filter(|_| is_kept) {
                rows.truncate(returned.before_failure(has_made_all));
            }
            let so_far =
                || Answer { columns: program.columns.clone(), rows: std::mem::take(&mut rows), count: None };
            self.made_before_failure.set(is_kept.then(so_far).map(Box::new));
        }
        done?;
        execution.transaction.end_inner_statement();
        let count = program.counts_rows().then_some(count as u64);
        Ok(Answer { columns: program.columns.clone(), rows, count })
    }

    /// As [`Self::admit`], for a statement that has no plan.
    pub fn admit_utility(&self, statement: &Syntax) -> Result<()> {
        self.require_volatile("this statement")?;
        if self.caller.transaction.grouping().leave().is_err() {
            return Err(Error::new(code::SERIALIZATION_FAILURE, "could not serialize access"));
        }
        let is_setting = matches!(
            statement,
            Syntax::VariableSetStmt(_)
                | Syntax::NotifyStmt(_)
                | Syntax::ListenStmt(_)
                | Syntax::UnlistenStmt(_)
                | Syntax::ConstraintsSetStmt(_)
        );
        let is_in_trigger = self.caller.lineage().any(|execution| execution.is_in_trigger.get());
        parser::refuse([(is_in_trigger && !is_setting, "a change of schema in a trigger")])
    }

    /// A change of schema or of a setting, which is the session's to make.
    pub async fn run_utility(&self, statement: &Syntax, scope: Scope<'_>) -> Outcome<Answer> {
        let Execution { context, transaction, .. } = *self.caller;
        self.admit_utility(statement)?;
        self.caller.write_early(None).await?;
        if let Syntax::ConstraintsSetStmt(set) = statement {
            context.set_constraint_modes(set)?;
            return Box::pin(self.caller.catch_up_on_constraints(false)).await.map(|()| Answer::default());
        }
        let count = (context.run_utility)(context, transaction, statement, scope).await?;
        self.caller.require_same_tables()?;
        Ok(Answer { count, ..Answer::default() })
    }

    /// Says where in the routine an error arose: at which line, or in SQL at which statement.
    pub fn locate(&self, failure: Failure, place: usize) -> Failure {
        let Failure::Sql(mut error) = failure else { return failure };
        let name = &self.code.routine.name;
        error.position = None;
        error.context.get_or_insert_with(|| match self.code.routine.language {
            catalog::Language::Sql => format!("SQL function \"{name}\" statement {place}"),
            catalog::Language::PlPgSql => format!("PL/pgSQL function {name} line {place}"),
        });
        error.into()
    }
}
