//! What the session does for a statement that calls volatile functions or procedures, or is a `DO`.
//!
//! Such a statement may change the schema and the settings, and raise notices. So before it is run again, all of that
//! is put back, and it is planned afresh under the catalog that goes with its new snapshot.

use std::rc::Rc;

use context::failure::{Failure, Outcome};
use context::suspension::Frames;
use context::{Context, Mark, settings, table_locks};
use futures_util::future::LocalBoxFuture;
use parser::{Syntax, ast, refuse, required};
use planner::bind::{Scope, compile_in};
use planner::plan::Program;
use transaction::Transaction;
use types::{Error, code};

use super::run::stream;
use super::sink::Sink;
use super::{Call, Session, Status};

/// Where one of a procedure's later transactions begins.
#[derive(Clone)]
pub struct Part {
    /// The plan with which the procedure was called. Its name may mean something else by now.
    pub program: Rc<Program>,
    frames: Frames,
    pub mark: Mark,
    level: &'static str,
    is_read_only: bool,
    /// If its statement has ended: the notices of the earlier parts.
    notices: Vec<(&'static str, Error)>,
    /// Likewise, the values that go with `program`.
    pub parameters: Vec<types::Value>,
}

impl Session {
    /// Returns how many rows there were.
    pub(super) async fn query_with_routines(&mut self, call: Call<'_>, sink: &mut Sink<'_>) -> Outcome<u64> {
        let part = self.replaying.as_mut().and_then(|replaying| replaying.first_part.take());
        if let Some(part) = &part {
            self.context.notices.replace(part.notices.clone());
        }
        let mut program = None;
        match self.run_with_routines(call, part.as_deref(), &mut program, sink).await {
            // Its first run did not end the transaction, and this one may yet be thrown away.
            Err(Failure::EndsTransaction { .. }) if self.replaying.is_some() => {
                self.context.suspended.take();
                Err(transaction::Error::Conflict(Default::default()).into())
            }
            Err(Failure::EndsTransaction { commits, chains }) => {
                let program = program.expect("a procedure that has run has been planned");
                // Until this has succeeded, whoever runs the statement may run all of it again.
                let part = self.begin_next_part(program, commits, chains).await?;
                let rows = Box::pin(self.resume_procedure(call, part, sink)).await;
                rows.map_err(|failure| Failure::Sql(failure.into_error(&self.context)))
            }
            rows => {
                self.open.iter_mut().for_each(|open| open.follows_procedure |= part.is_some());
                rows
            }
        }
    }

    /// Runs the rest of a procedure that has ended a transaction. A part that loses a conflict is run again by itself.
    /// The last part's transaction stays open if the pipeline goes on.
    async fn resume_procedure(
        &mut self,
        call: Call<'_>,
        mut part: Part,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        let mut attempt = 0;
        loop {
            let failure = match self.run_with_routines(call, Some(&part), &mut None, sink).await {
                Ok(rows) if !call.is_last => {
                    part.notices = self.context.notices_before(&part.mark);
                    part.parameters = call.parameters.to_vec();
                    let open = self.begin();
                    (open.follows_procedure, open.last_part) = (true, Some(Box::new(part)));
                    return Ok(rows);
                }
                Ok(rows) => match self.commit().await {
                    Ok(()) => return Ok(rows),
                    Err(failure) => failure,
                },
                Err(Failure::EndsTransaction { commits, chains }) => {
                    match self.begin_next_part(part.program.clone(), commits, chains).await {
                        Ok(next) => {
                            (part, attempt) = (next, 0);
                            continue;
                        }
                        Err(failure) => failure,
                    }
                }
                Err(failure) => failure,
            };
            let notices = self.context.notices.take();
            let may_retry = match self.has_lost(&failure, attempt) {
                true => self.make_way(&failure, &mut attempt).await,
                false => Ok(false),
            };
            self.context.notices.replace(notices);
            if !may_retry? {
                return Err(failure);
            }
            self.context.go_back_between_transactions(&part.mark);
            self.begin_part_again(&part);
        }
    }

    pub(super) fn begin_part_again(&mut self, part: &Part) {
        self.begin().is_fresh = false;
        self.context.isolation.set(part.level);
        self.context.state.borrow_mut().read_only = part.is_read_only;
    }

    async fn begin_next_part(&mut self, program: Rc<Program>, commits: bool, chains: bool) -> Outcome<Part> {
        let frames = self.context.suspended.take();
        let (level, read_only) = (self.context.isolation.get(), self.context.state.borrow().read_only);
        self.context.give_back_numbers();
        if commits {
            self.commit().await?
        } else {
            self.rollback_for_good()
        }
        self.context.forget_effects();
        self.begin().is_fresh = false;
        if chains {
            self.context.isolation.set(level);
            self.context.state.borrow_mut().read_only = read_only;
        }
        let (level, is_read_only) = (self.context.isolation.get(), self.context.state.borrow().read_only);
        let (notices, parameters) = Default::default();
        Ok(Part { program, frames, mark: self.context.mark(), level, is_read_only, notices, parameters })
    }

    /// With a `part`, a procedure goes on from there. The plan is left in `planned`.
    async fn run_with_routines(
        &mut self,
        call: Call<'_>,
        part: Option<&Part>,
        planned: &mut Option<Rc<Program>>,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        self.context.routines_may_change_schema.set(true);
        self.context.is_in_block.set(self.status != Status::Idle || self.is_in_script);
        let run = async |session: &Session, transaction: &Transaction| {
            // What a routine does under a stale catalog, or with stale rows, might not be confined to its transaction.
            transaction.confirm_snapshot().await?;
            session.keep_to_run_before_plan(transaction);
            let context = &*session.context;
            let program = match (part, transaction.first_run()) {
                (Some(part), _) => part.program.clone(),
                (None, Some(first)) => Box::pin(session.program_for_rerun(call, transaction, &first)).await?,
                (None, None) => session.program(call)?,
            };
            *planned = Some(program.clone());
            if let Some(prepared) = call.prepared.filter(|prepared| prepared.columns.is_some()) {
                prepared.check_columns(program.columns.as_ref())?;
            }
            context.check_program(&program)?;
            if program.changes_rows {
                transaction.expect_writes();
            }
            table_locks::guard_views(transaction, &program);
            sink.start_over()?;
            // A newer catalog may have made the routines stable, and so have allowed deltas.
            let program = program.without_deltas.as_deref().unwrap_or(&program);
            context.suspended.replace(part.map(|part| part.frames.clone()).unwrap_or_default());
            stream(context, transaction, program, call.parameters, &|_| {}, sink).await
        };
        let rows = self.edit_catalog(run).await;
        self.context.routines_may_change_schema.set(false);
        if !matches!(rows, Err(Failure::EndsTransaction { .. })) {
            self.context.suspended.take();
        }
        rows
    }
}

/// Runs a routine's statement that is neither a query nor a write. See [`Context::run_utility`].
pub(super) fn run_utility<'a>(
    context: &'a Context,
    transaction: &'a Transaction,
    statement: &'a Syntax,
    scope: Scope<'a>,
) -> LocalBoxFuture<'a, Outcome<Option<u64>>> {
    Box::pin(async move {
        match statement {
            Syntax::VariableSetStmt(set) => return Ok(set_variable(context, set).map(|()| None)?),
            Syntax::ListenStmt(_) | Syntax::UnlistenStmt(_) => {
                return Ok(context.change_channels(statement).map(|_| None)?);
            }
            Syntax::NotifyStmt(notify) => {
                return context
                    .notify(transaction, &notify.conditionname, &notify.payload)
                    .await
                    .map(|()| None);
            }
            _ => {}
        }
        refuse([(
            !context.routines_may_change_schema.get(),
            "a change of schema by a routine that is called here",
        )])?;
        loop {
            let (savepoint, mark) = (transaction.savepoint(), context.mark());
            match change_schema(context, transaction, statement, scope).await {
                Err(Failure::OidsReserved) => transaction.rollback_to(savepoint),
                done => return done,
            }
            context.go_back_to(&mark);
        }
    })
}

async fn change_schema(
    context: &Context,
    transaction: &Transaction,
    statement: &Syntax,
    scope: Scope<'_>,
) -> Outcome<Option<u64>> {
    let compile = |create: &ast::CreateTableAsStmt| {
        compile_in(scope, required(&required(&create.query)?.node)?, context)
    };
    let without_variables = |program: Program| {
        let what = "a variable in CREATE TABLE AS or CREATE MATERIALIZED VIEW";
        refuse([(!program.parameters.is_empty(), what)]).map(|()| program)
    };
    match statement {
        Syntax::CreateTableAsStmt(create) if create.objtype() == ast::ObjectType::ObjectMatview => {
            match compile(create) {
                Ok((program, _)) => drop(without_variables(program)?),
                Err(error) if error.code == code::AMBIGUOUS_COLUMN => return Err(error.into()),
                // Without data, it may have a query that could not be run yet.
                Err(_) => {}
            }
            Ok(ddl::create_materialized_view(context, transaction, create).await?.rows)
        }
        Syntax::CreateTableAsStmt(create) => {
            let program = without_variables(compile(create)?.0)?;
            Ok(ddl::create_table_as(context, transaction, create, &program, &[]).await?.rows)
        }
        _ => ddl::run(context, transaction, statement, ddl::Occasion::AmongOthers).await.map(|_| None),
    }
}

fn set_variable(context: &Context, set: &ast::VariableSetStmt) -> types::Result<()> {
    use ast::VariableSetKind::*;
    context.check_may_set(&set.name, &context.catalog())?;
    match set.kind() {
        VarSetValue => context.set(&set.name, Some(&settings::written_value(set)?), set.is_local),
        VarSetDefault | VarReset => context.set(&set.name, None, set.is_local),
        _ => Err(Error::unsupported("this form of SET in a routine")),
    }
}
