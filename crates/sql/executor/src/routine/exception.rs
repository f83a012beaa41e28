//! Raising errors and notices in PL/pgSQL, and catching errors.
//!
//! A handler never sees a lost conflict, a deadlock or a lack of availability. Those belong to the transaction,
//! which the session may well run again unseen. Nor does it see our refusal of a feature: PostgreSQL would have
//! done what was asked, so to carry on in a handler would be to give another answer silently.

use context::failure::{Failure, Outcome};
use context::suspension::Frame;
use parser::plpgsql::{Block, Raise, Sql, Target, is_sql_state, sql_states, unknown_condition};
use parser::syntax_error;
use types::{Error, Result, Type, code};

use super::activation::{Activation, Typed};
use super::interpret::Flow;

impl<'a> Activation<'a> {
    /// Runs the body of a block that has handlers, under a savepoint.
    pub async fn guarded(&mut self, block: &'a Block) -> Outcome<Flow<'a>> {
        if let Some(Frame::Handler(place, error)) = self.resumed() {
            return self.handle(block, place, error).await;
        }
        let (context, transaction) = (self.caller.context, self.caller.transaction);
        // A handler must not act on an error that rests on stale rows.
        transaction.confirm_snapshot().await?;
        // Written any later, the callers' changes would be undone with ours. Even a stable routine's query may write them.
        self.caller.write_early_for(self.code.routine.is_volatile(), None).await?;
        let (savepoint, state) = (transaction.savepoint(), context.state.borrow().clone());
        let (variables, caught) = (self.variables.len(), self.caught.len());
        self.atomic_depth.update(|depth| depth + 1);
        let done = self.statements(&block.body).await;
        self.atomic_depth.update(|depth| depth - 1);
        let error = match done {
            Err(Failure::Sql(error)) if may_be_caught(&error) => error,
            Err(failure) if failure.is_lock_not_available() => failure.into_error(context),
            done => return done,
        };
        let mut handlers = block.handlers.iter();
        let Some(handler) =
            handlers.position(|it| it.conditions.iter().any(|it| it.matches(error.code.as_str())))
        else {
            return Err(error.into());
        };
        transaction.rollback_within_statement(savepoint);
        context.state.replace(state);
        self.forget_beyond(variables);
        self.label = block.label.as_str().into();
        self.declare("sqlstate", Type::TEXT, error.code.as_str().into());
        self.declare("sqlerrm", Type::TEXT, error.message.as_str().into());
        self.caught.truncate(caught);
        self.handle(block, handler, error).await
    }

    async fn handle(&mut self, block: &'a Block, handler: usize, error: Error) -> Outcome<Flow<'a>> {
        let caught = self.caught.len();
        self.caught.push(error);
        let flow = self.statements(&block.handlers[handler].body).await;
        let flow = self.leaving(flow, || Frame::Handler(handler, self.caught[caught].clone()));
        self.caught.truncate(caught);
        flow
    }

    /// The error whose handler is running.
    pub fn caught_error(&self) -> Result<&Error> {
        self.caught.last().ok_or_else(|| {
            let message = "this statement cannot be used outside an exception handler";
            Error::new(code::STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER, message)
        })
    }

    pub async fn raise(&self, raise: &Raise) -> Outcome<()> {
        let (mut report, mut condition) = (Error::new(code::RAISE_EXCEPTION, ""), raise.condition.clone());
        let mut message = match &raise.format {
            Some(format) => Some(self.format(format, &raise.arguments).await?),
            None => None,
        };
        for (option, value) in &raise.options {
            let null = || Error::new(code::NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
            let value = self.print(value).await?.ok_or_else(null)?;
            let field = match option.as_str() {
                "errcode" => &mut condition,
                "message" => &mut message,
                "detail" => &mut report.detail,
                "hint" => &mut report.hint,
                "column" => &mut report.column,
                "constraint" => &mut report.constraint,
                "table" => &mut report.table,
                _ => &mut report.schema,
            };
            if field.replace(value).is_some() {
                return Err(syntax_error(format!(
                    "RAISE option already specified: {}",
                    option.to_uppercase()
                ))
                .into());
            }
        }
        let state = match (&condition, raise.severity) {
            (Some(condition), _) if condition != code::SUCCESSFUL_COMPLETION => sql_state(condition)?,
            (_, "ERROR") => code::RAISE_EXCEPTION,
            (_, "WARNING") => code::WARNING,
            _ => code::SUCCESSFUL_COMPLETION,
        };
        report.code = state.into();
        report.message = message.or(condition).unwrap_or(report.code.to_string());
        if raise.severity == "ERROR" {
            report.is_raised = true;
            return Err(report.into());
        }
        self.caller.context.report(raise.severity, report);
        Ok(())
    }

    /// Puts an argument in the place of each `%`. The parser has counted them.
    async fn format(&self, format: &str, arguments: &[Sql]) -> Outcome<String> {
        let (mut message, mut arguments, mut rest) = (String::new(), arguments.iter(), format);
        while let Some((before, after)) = rest.split_once('%') {
            message += before;
            rest = after.strip_prefix('%').unwrap_or(after);
            match (rest.len() == after.len()).then(|| arguments.next()).flatten() {
                Some(argument) => message += self.print(argument).await?.as_deref().unwrap_or("<NULL>"),
                None => message.push('%'),
            }
        }
        Ok(message + rest)
    }

    pub async fn assert(&self, condition: &Sql, message: Option<&Sql>) -> Outcome<()> {
        if self.holds(condition).await? {
            return Ok(());
        }
        let message = match message {
            Some(message) => self.print(message).await?,
            None => None,
        };
        Err(Error::new(code::ASSERT_FAILURE, message.unwrap_or("assertion failed".into())).into())
    }

    pub fn get_diagnostics(&mut self, stacked: bool, items: &[(Target, String)]) -> Result<()> {
        for (target, item) in items {
            let given = if stacked {
                let error = self.caught_error()?;
                let text = match item.as_str() {
                    "returned_sqlstate" => Some(error.code.as_str()),
                    "message_text" => Some(error.message.as_str()),
                    "pg_exception_detail" => error.detail.as_deref(),
                    "pg_exception_hint" => error.hint.as_deref(),
                    "column_name" => error.column.as_deref(),
                    "constraint_name" => error.constraint.as_deref(),
                    "table_name" => error.table.as_deref(),
                    _ => error.schema.as_deref(),
                };
                Typed { value: text.unwrap_or_default().into(), ty: Type::TEXT }
            } else {
                Typed { value: (self.row_count.get() as i64).into(), ty: Type::INT8 }
            };
            self.assign(self.find(target)?, given)?;
        }
        Ok(())
    }
}

pub(crate) fn may_be_caught(error: &Error) -> bool {
    error.is_raised || !error.is_refusal() && error.code != code::SERIALIZATION_FAILURE
}

/// The SQLSTATE that a condition's name or code stands for.
fn sql_state(condition: &str) -> Result<&str> {
    if is_sql_state(condition) {
        return Ok(condition);
    }
    sql_states(condition).next().ok_or_else(|| unknown_condition(condition))
}
