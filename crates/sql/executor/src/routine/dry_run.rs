//! Goes through every branch of a routine's body, and binds each statement as the interpreter would. None is run, except
//! that changes of schema and settings are made, since later statements may need them. The caller undoes those.
//!
//! Tables may share a trigger's function. So a branch is passed over if the trigger's own variables rule it out.

use std::rc::Rc;

use catalog::{Among, Routine};
use parser::plpgsql::{
    Action, Block, Branch, CASE_SUBJECT, Declaration, Loop, Query, Sql, Statement, Target,
};
use parser::{Name, Syntax, Tokens, ast, parse, required, statement_text};
use planner::bind::{DryRun, Reference, Scope, Variable, compile_in, is_callable, row_type};
use planner::plan::{OutputColumn, Program};
use types::{Error, Result, Type, Value, code};

use super::activation::Activation;
use super::code::{Source, is_planned};
use super::interpret::check_element_targets;
use super::query::unfit_for_loop;
use context::failure::{Failure, Outcome};

pub enum Finding {
    /// A statement would fail with this error.
    Fails(Error),
    /// Only a real call can tell. The message says why.
    Unchecked(Error),
}

type Columns = Option<Rc<[OutputColumn]>>;

pub struct BodyCheck<'a> {
    /// Its variables have types and shapes. Only a trigger's, such as `TG_TABLE_NAME`, have values.
    activation: Activation<'a>,
    dry_run: DryRun<'a>,
    findings: Vec<Finding>,
    /// The line of PL/pgSQL that is being checked, or the number of the statement of SQL.
    line: usize,
}

impl<'a> BodyCheck<'a> {
    /// Also returns the routines that the body calls.
    pub async fn run(activation: Activation<'a>) -> Outcome<(Vec<Finding>, Vec<Rc<Routine>>)> {
        let (code, dry_run) = (activation.code, DryRun::new(activation.caller.context));
        let mut check = BodyCheck { activation, dry_run, findings: Vec::new(), line: 1 };
        match &code.source {
            Source::Sql(statements) => {
                for sql in statements {
                    let outcome = check.sql(&sql.syntax, None).await;
                    check.note(outcome)?;
                    check.line += 1;
                }
            }
            Source::PlPgSql(body) => {
                check.activation.declare("found", Type::BOOL, Value::Null);
                check.block(&body.block).await?;
            }
        }
        Ok((check.findings, check.dry_run.callees))
    }

    /// Turns an error of SQL into a finding, so that the check goes on.
    fn note<T>(&mut self, outcome: Result<T, impl Into<Failure>>) -> Outcome<Option<T>> {
        if std::mem::take(&mut self.dry_run.has_unknown_pattern) && outcome.is_ok() {
            self.note_unchecked("a pattern or a template is known only when it runs");
        }
        match outcome.map_err(|failure| self.activation.locate(failure.into(), self.line)) {
            Ok(value) => return Ok(Some(value)),
            Err(Failure::Sql(error)) if !error.code.as_str().starts_with("40") => {
                self.findings.push(Finding::Fails(error));
            }
            Err(failure) => return Err(failure),
        }
        Ok(None)
    }

    fn note_unchecked(&mut self, reason: &str) {
        if let Failure::Sql(reason) =
            self.activation.locate(Error::new(code::WARNING, reason).into(), self.line)
        {
            self.findings.push(Finding::Unchecked(reason));
        }
    }

    async fn block(&mut self, block: &Block) -> Outcome<()> {
        let outer = self.activation.variables.len();
        self.activation.label = block.label.as_str().into();
        for declaration in &block.declarations {
            let declared = match declaration {
                Declaration::Alias { .. } => self.activation.declare_variable(declaration).await,
                Declaration::Variable { name, ty, default, .. } => {
                    self.expressions(default.as_deref())?;
                    let variable = self.activation.variable_of_type(name, ty);
                    variable.map(|it| _ = self.activation.push(it, Value::Null)).map_err(Failure::from)
                }
            };
            self.note(declared)?;
        }
        self.statements(&block.body).await?;
        self.activation.declare("sqlstate", Type::TEXT, Value::Null);
        self.activation.declare("sqlerrm", Type::TEXT, Value::Null);
        for handler in &block.handlers {
            self.statements(&handler.body).await?;
        }
        self.activation.forget_beyond(outer);
        Ok(())
    }

    async fn statements(&mut self, statements: &[Statement]) -> Outcome<()> {
        for Statement { line, action } in statements {
            self.line = *line;
            let outcome = Box::pin(self.statement(action)).await;
            self.note(outcome)?;
        }
        Ok(())
    }

    async fn statement(&mut self, action: &Action) -> Outcome<()> {
        let outer = self.activation.variables.len();
        match action {
            Action::Block(block) => self.block(block).await?,
            Action::Choose { subject, branches, otherwise } => {
                if let Some(subject) = subject {
                    let ty = self.expression(subject)?;
                    self.activation.declare(CASE_SUBJECT, ty, self.foresee(subject).into());
                }
                let (mut bodies, mut last) = (Vec::new(), otherwise.as_ref());
                for Branch { condition, body } in branches {
                    self.expression(condition)?;
                    match self.foresee(condition) {
                        Some(Value::Bool(true)) => {
                            last = Some(body);
                            break;
                        }
                        Some(Value::Bool(false)) => {}
                        _ => bodies.push(body),
                    }
                }
                self.activation.forget_beyond(outer);
                for body in bodies.into_iter().chain(last) {
                    self.statements(body).await?;
                }
            }
            Action::Loop { label, kind, body } => {
                self.activation.label = label.as_str().into();
                let head = self.head_of_loop(kind).await;
                self.note(head)?;
                self.statements(body).await?;
                self.activation.forget_beyond(outer);
            }
            Action::Assign { target, subscript: None, value } => {
                let fields = match self.expression(value)? {
                    Type::RECORD => self.activation.origin_of_expression(value)?.fields,
                    ty => self.fields_of(ty),
                };
                self.shape(std::slice::from_ref(target), fields)?;
            }
            Action::Assign { target, subscript: Some(subscript), value } => {
                self.expressions([&**subscript, value])?;
                self.activation.check_subscripted(target)?;
            }
            Action::Leave { condition: value, .. } | Action::Return(value) | Action::ReturnNext(value) => {
                self.expressions(value.as_deref())?;
            }
            Action::Perform(query) => _ = self.sql(&query.syntax, None).await?,
            Action::ReturnQuery(query) => self.query(query, &[]).await?,
            Action::Run { query, into } => {
                self.query(query, into.as_ref().map_or(&[], |into| &into.targets)).await?;
            }
            Action::Raise(raise) => {
                self.expressions(raise.arguments.iter().chain(raise.options.iter().map(|(_, value)| value)))?;
            }
            Action::Assert { condition, message } => {
                self.expressions([&**condition].into_iter().chain(message.as_deref()))?;
            }
            Action::RaiseAgain | Action::EndTransaction { .. } | Action::Diagnostics { .. } => {}
        }
        Ok(())
    }

    async fn head_of_loop(&mut self, kind: &Loop) -> Outcome<()> {
        match kind {
            Loop::While(condition) => self.expressions(condition.as_deref())?,
            Loop::Count { variable, from, to, step, .. } => {
                self.expressions([&**from, to].into_iter().chain(step.as_deref()))?;
                self.activation.declare(variable, Type::INT4, Value::Null);
            }
            Loop::Rows { query: Query::Static(sql), .. } if let Some(error) = unfit_for_loop(&sql.syntax) => {
                return Err(error.into());
            }
            Loop::Rows { targets, query } => self.query(query, targets).await?,
            Loop::Elements { targets, array } => {
                let element = self.expression(array)?.element_or_self();
                check_element_targets(targets)?;
                self.shape(targets, self.fields_of(element))?;
            }
        }
        Ok(())
    }

    fn fields_of(&self, ty: Type) -> Columns {
        row_type(self.activation.caller.context.catalog().get(ty.composite_id()?)?)
    }

    /// Gives a lone target of the type `record` the shape of what is assigned to it, or none if that is unknown.
    fn shape(&mut self, targets: &[Target], columns: Columns) -> Result<()> {
        let [target] = targets else { return Ok(()) };
        let reference = self.activation.find(target)?;
        let variable = &mut self.activation.variables[reference.variable];
        if variable.ty == Type::RECORD && reference.field.is_none() && !variable.has_fixed_fields {
            variable.fields = columns;
        }
        Ok(())
    }

    fn expressions<'s>(&mut self, expressions: impl IntoIterator<Item = &'s Sql>) -> Outcome<()> {
        expressions.into_iter().try_for_each(|expression| self.expression(expression).map(drop))
    }

    /// Its type, which is `unknown` after a finding.
    fn expression(&mut self, expression: &Sql) -> Outcome<Type> {
        let program = self.bind(&expression.syntax, None);
        Ok(self.note(program)?.and_then(|it| Some(it.outputs.first()?.ty)).unwrap_or(Type::UNKNOWN))
    }

    /// Its value, if the trigger's variables make that the same at every firing.
    fn foresee(&self, expression: &Sql) -> Option<Value> {
        let activation = &self.activation;
        let (program, inputs) =
            compile_in(activation.scope(), &expression.syntax, activation.caller.context).ok()?;
        let value = |input: Reference| match &*activation.variables[input.variable].name {
            "tg_op" => Value::Null,
            _ => activation.get(input),
        };
        self.dry_run.foresee(program.outputs.first()?, &Vec::from_iter(inputs.into_iter().map(value)))
    }

    async fn query(&mut self, query: &Query, targets: &[Target]) -> Outcome<()> {
        let outcome = match query {
            Query::Static(sql) => self.sql(&sql.syntax, None).await,
            Query::Dynamic { text, arguments } => self.execute(text, arguments).await,
        };
        let columns = self.note(outcome)?.flatten();
        Ok(self.shape(targets, columns)?)
    }

    /// `EXECUTE`, whose statements are known only if its text is a constant.
    async fn execute(&mut self, text: &Sql, arguments: &[Sql]) -> Outcome<Columns> {
        let variable = |argument| Ok(Variable::new("", "", self.expression(argument)?));
        let variables = arguments.iter().map(variable).collect::<Outcome<Vec<_>>>()?;
        let (program, mut columns) = (self.bind(&text.syntax, None)?, None);
        let mut samples = Vec::new();
        for output in &program.outputs {
            if let Some(Value::Text(text)) = output.as_constant() {
                for statement in parse(text)? {
                    columns = self.sql(&statement, Some(&variables)).await?;
                }
                return Ok(columns);
            }
            samples.extend(self.dry_run.sample_text(output));
        }
        // A likely text can still show that a function is missing. Whatever else is wrong with it may be the guess.
        let statements = samples.iter().flat_map(|text| parse(text).unwrap_or_default());
        for statement in statements {
            self.try_calls(&statement, Some(&variables))?;
        }
        self.note_unchecked("the text of an EXECUTE is known only when it runs");
        Ok(None)
    }

    /// `arguments` are those of an `EXECUTE`, whose statement sees no variables.
    async fn sql(&mut self, statement: &Syntax, arguments: Option<&[Variable]>) -> Outcome<Columns> {
        if is_planned(statement) {
            return Ok(self.bind(statement, arguments)?.columns);
        }
        self.activation.admit_utility(statement)?;
        if let Syntax::CreateTableAsStmt(create) = statement {
            self.bind(required(&required(&create.query)?.node)?, arguments)?;
        }
        let Some(harmless) = self.without_work_on_rows(statement) else { return Ok(None) };
        let (context, transaction) = (self.activation.caller.context, self.activation.caller.transaction);
        let (savepoint, mark) = (transaction.savepoint(), context.mark());
        let outcome = Box::pin(self.activation.run_utility(&harmless, self.scope(arguments))).await;
        if matches!(outcome, Err(Failure::Sql(_))) || outcome.is_ok() && !is_needed_later(statement) {
            transaction.rollback_to(savepoint);
            context.go_back_to(&mark);
        }
        outcome.map(|_| None)
    }

    /// A statement with the same effect on the catalog that reads no row and computes no value, if there is one.
    fn without_work_on_rows(&self, statement: &Syntax) -> Option<Syntax> {
        use Syntax::*;
        let context = self.activation.caller.context;
        let is_new = |table: &Option<ast::RangeVar>| {
            let (catalog, path) = (context.catalog(), context.search_path());
            let found = table.as_ref().and_then(|it| catalog.find(Among::Relations, Name::of(it), &path));
            found.is_none_or(|it| context.state.borrow().staged.own_objects.contains(&it.oid()))
        };
        let is_new_table = |node: &ast::Node| is_new(&parser::unpack!(node, RangeVar).ok().cloned());
        let mut statement = statement.clone();
        match &mut statement {
            CreateTableAsStmt(create) => create.into.as_mut()?.skip_data = true,
            // What is left of it is its mode, and the tables that are missing or that nobody else can see.
            LockStmt(lock) => lock.relations.retain(is_new_table),
            TruncateStmt(truncate) if truncate.relations.iter().all(is_new_table) => {}
            IndexStmt(create) if is_new(&create.relation) => {}
            AlterTableStmt(alter) if is_new(&alter.relation) => {
                for command in &mut alter.cmds {
                    // The default of a new column would be computed, even for an empty table.
                    if let Some(AlterTableCmd(command)) = &mut command.node
                        && let Some(ColumnDef(column)) = command.def.as_mut().and_then(|it| it.node.as_mut())
                    {
                        let default = ast::Constraint {
                            contype: ast::ConstrType::ConstrDefault.into(),
                            raw_expr: Some(parser::parse_expression("NULL").ok()?.into()),
                            ..Default::default()
                        };
                        column.constraints = vec![parser::node(Constraint(default.into()))];
                    }
                }
            }
            IndexStmt(_)
            | AlterTableStmt(_)
            | AlterDomainStmt(_)
            | AlterSeqStmt(_)
            | TruncateStmt(_)
            | ReindexStmt(_)
            | VacuumStmt(_)
            | NotifyStmt(_)
            | ConstraintsSetStmt(_) => return None,
            _ => {}
        }
        Some(statement)
    }

    fn bind(&mut self, statement: &Syntax, arguments: Option<&[Variable]>) -> Result<Program> {
        let program = self.compile(statement, arguments);
        match program.and_then(|mut program| self.dry_run.program(&mut program).map(|()| program)) {
            Err(error) if !error.is_refusal() && self.activation.code.routine.standard_body.is_none() => {
                self.try_calls(statement, arguments).and(Err(error))
            }
            outcome => outcome,
        }
    }

    fn scope<'s>(&'s self, arguments: Option<&'s [Variable]>) -> Scope<'s> {
        arguments.map_or(self.activation.scope(), super::query::scope_of_arguments)
    }

    fn compile(&self, statement: &Syntax, arguments: Option<&[Variable]>) -> Result<Program> {
        Ok(compile_in(self.scope(arguments), statement, self.activation.caller.context)?.0)
    }

    /// Binds each call of a function alone, for a statement that cannot be bound whole. It may use a temporary table of its
    /// caller's, say, which must not hide a refusal further on.
    fn try_calls(&mut self, statement: &Syntax, arguments: Option<&[Variable]>) -> Result<()> {
        let Ok(text) = statement_text(statement) else { return Ok(()) };
        for (name, call) in Tokens::of(&text)?.calls() {
            let compile =
                |call: &str| Some(self.compile(&parse(&format!("SELECT {call}")).ok()?.pop()?, arguments));
            if let Some(Ok(mut program)) = compile(call) {
                self.dry_run.program(&mut program)?;
                continue;
            }
            // A sound call may not bind outside its statement either. So only a function that is missing altogether counts.
            let catalog = self.activation.caller.context.catalog();
            if !is_callable(name)
                && let Some(Err(error)) = compile(&format!("{name}()"))
                && error.is_refusal()
                && error.message.starts_with("function ")
                && catalog.routines().all(|routine| routine.name != name)
            {
                return Err(error);
            }
        }
        Ok(())
    }
}

/// Whether it makes something that the body may go on to use. A drop is not kept, as it may be in another branch than a use.
fn is_needed_later(statement: &Syntax) -> bool {
    use Syntax::*;
    match statement {
        VariableSetStmt(set) => set.name == "search_path",
        DropStmt(_) | RenameStmt(_) | AlterObjectSchemaStmt(_) => false,
        _ => true,
    }
}
