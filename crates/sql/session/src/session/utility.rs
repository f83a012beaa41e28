//! The statements that are neither queries nor transaction control.

use std::hash::BuildHasher;
use std::rc::Rc;

use context::failure::{Failure, Outcome};
use context::{Context, settings};
use ddl::Occasion;
use executor::{Execution, explain};
use parser::{Syntax, ast, literal_text, malformed, refuse, required, syntax_error, unpack};
use planner::bind::Binder;
use transaction::{Isolation, Transaction};
use types::{Error, NO_MODIFIER, Result, Type, code};

use super::draft::have_same_shape;
use super::portal::{Portal, Progress};
use super::sink::Sink;
use super::statement::Statement;
use super::{Call, Prepared, Session};
use crate::{Completion, Formats, OutputColumn};

/// Bits of `DeclareCursorStmt::options`.
const BINARY: i32 = 0x1;
const SCROLL: i32 = 0x2;
const HOLD: i32 = 0x20;

fn text_columns(names: &[&str]) -> Rc<[OutputColumn]> {
    let column = |&name: &&str| OutputColumn::new(name, Type::TEXT, NO_MODIFIER);
    names.iter().map(column).collect()
}

impl Session {
    /// What a statement returns, given what the query in it does.
    pub(super) fn result_columns(
        &self,
        statement: &Statement,
        of_query: Option<Rc<[OutputColumn]>>,
    ) -> Option<Rc<[OutputColumn]>> {
        match &statement.syntax {
            Syntax::ExplainStmt(explain) if explain::Options::of(explain).is_ok_and(|it| it.is_json) => {
                Some([OutputColumn::new("QUERY PLAN", Type::JSON, NO_MODIFIER)].into())
            }
            Syntax::ExplainStmt(_) => Some(text_columns(&["QUERY PLAN"])),
            Syntax::VariableShowStmt(show) if show.name == "all" => Some(text_columns(&["name", "setting"])),
            Syntax::VariableShowStmt(show) => Some(text_columns(&[settings::proper_name(&show.name)])),
            Syntax::ExecuteStmt(execute) => self.find_prepared(&execute.name).ok()?.columns.clone(),
            Syntax::FetchStmt(fetch) if !fetch.ismove => {
                self.portals[self.find_portal(&fetch.portalname).ok()?].prepared.columns.clone()
            }
            Syntax::DeclareCursorStmt(_) | Syntax::CreateTableAsStmt(_) => None,
            _ => of_query,
        }
    }

    pub(super) async fn utility(
        &mut self,
        call: Call<'_>,
        is_alone: bool,
        sink: &mut Sink<'_>,
    ) -> Outcome<Completion> {
        let reads_nothing_new = super::run::may_free_memory(&call.statement.syntax);
        if !reads_nothing_new && self.begin().transaction.was_told_position() {
            Box::pin(self.heed_told_position()).await?;
        }
        let columns = self.result_columns(call.statement, None);
        if let Some(prepared) = call.prepared.filter(|_| columns.is_some()) {
            prepared.check_columns(columns.as_ref())?;
        }
        let columns = columns.unwrap_or_default();
        let tag = match &call.statement.syntax {
            Syntax::VariableSetStmt(set) => self.set(set).await?,
            Syntax::VariableShowStmt(show) => {
                let rows = match show.name.as_str() {
                    "all" => self
                        .context
                        .settings()
                        .all()
                        .map(|(name, value)| vec![name.into(), value.into()])
                        .collect(),
                    name => vec![vec![self.context.show(name)?.into()]],
                };
                sink.send_all(rows, &columns, &self.context).await?;
                "SHOW"
            }
            Syntax::ExplainStmt(statement) => {
                let lines = self.explain(call, statement).await?;
                sink.send_all(lines.into_iter().map(|line| vec![line.into()]), &columns, &self.context)
                    .await?;
                "EXPLAIN"
            }
            Syntax::PrepareStmt(prepare) => self.prepare_statement(prepare).await?,
            Syntax::ExecuteStmt(execute) => return self.execute_statement(execute, is_alone, sink).await,
            Syntax::DeallocateStmt(deallocate) if deallocate.isall => {
                self.deallocate_all();
                "DEALLOCATE ALL"
            }
            Syntax::DeallocateStmt(deallocate) => {
                self.find_prepared(&deallocate.name)?;
                self.close_statement(&deallocate.name);
                "DEALLOCATE"
            }
            listen @ (Syntax::ListenStmt(_) | Syntax::UnlistenStmt(_)) => {
                self.context.change_channels(listen)?
            }
            Syntax::NotifyStmt(notify) => {
                self.run_portals_ahead().await?;
                let transaction = self.load_catalog().await?;
                self.context.notify(&transaction, &notify.conditionname, &notify.payload).await?;
                "NOTIFY"
            }
            Syntax::DiscardStmt(discard) => self.discard(discard.target(), is_alone)?,
            Syntax::DeclareCursorStmt(declare) => self.declare(call, declare, sink).await?,
            Syntax::FetchStmt(fetch) => return self.fetch(fetch, sink).await,
            Syntax::ClosePortalStmt(close) if close.portalname.is_empty() => {
                self.portals.retain(Portal::is_running);
                "CLOSE CURSOR ALL"
            }
            Syntax::ClosePortalStmt(close) => {
                if self.portals[self.find_portal(&close.portalname)?].is_running() {
                    let message = format!("cannot drop active portal \"{}\"", close.portalname);
                    return Err(Error::new(code::INVALID_CURSOR_STATE, message).into());
                }
                self.close_portal(&close.portalname);
                "CLOSE CURSOR"
            }
            Syntax::ConstraintsSetStmt(set) => self.set_constraints(set).await?,
            Syntax::CopyStmt(statement) => {
                let rows = self.copy(statement, sink).await;
                if statement.is_from {
                    // It has waited for the client, whose next statement may have come with the last of the data.
                    self.context.rights.set_behind(true);
                }
                return Ok(Completion { tag: "COPY", rows: Some(rows?) });
            }
            Syntax::CreateTableAsStmt(create) => {
                self.prepare_portals_for_change().await?;
                let created = self.edit_catalog(async |session, transaction| {
                    if create.objtype() == ast::ObjectType::ObjectMatview {
                        return ddl::create_materialized_view(&session.context, transaction, create).await;
                    }
                    let (context, program) = (&session.context, session.program(call)?);
                    ddl::create_table_as(context, transaction, create, &program, call.parameters).await
                });
                return created.await;
            }
            Syntax::LockStmt(_) if let Err(error) = self.require_block_or_script("LOCK TABLE") => {
                return Err(error.into());
            }
            lock @ Syntax::LockStmt(_) => self.lock_tables(lock).await?,
            other => self.change_schema(other, is_alone).await?,
        };
        Ok(Completion { tag, rows: None })
    }

    /// It needs a snapshot for its catalog, but leaves the transaction's own to the first query.
    async fn lock_tables(&mut self, statement: &Syntax) -> Outcome<&'static str> {
        self.run_portals_ahead().await?;
        let had_snapshot = self.context.has_snapshot.get();
        let locked = self.edit_catalog(async |session, transaction| {
            session.context.has_snapshot.set(had_snapshot);
            ddl::run(&session.context, transaction, statement, Occasion::AmongOthers).await
        });
        Ok(locked.await?.0)
    }

    /// A lone rewrite or REINDEX that loses to a writer of its table is made again, beside the writers.
    async fn change_schema(&mut self, statement: &Syntax, is_alone: bool) -> Outcome<&'static str> {
        self.prepare_portals_for_change().await?;
        if let Syntax::IndexStmt(create) = statement
            && create.if_not_exists
            && is_alone
        {
            self.interruptible(ddl::await_namesake(&self.context, create)).await?;
        }
        let occasion = if is_alone { Occasion::Alone } else { Occasion::AmongOthers };
        self.context.could_rewrite_online.set(false);
        let mark = self.context.mark();
        let mut done = self.change_schema_once(statement, occasion).await;
        if !self.context.could_rewrite_online.take() {
            return done;
        }
        if done.is_ok() {
            done = self.commit().await.and(done);
        }
        match &done {
            Err(Failure::Sql(error)) if error.code == code::SERIALIZATION_FAILURE => {}
            Err(failure) if failure.is_conflict() || failure.is_timeout() => {}
            _ => return done,
        }
        self.rollback();
        self.context.go_back_between_transactions(&mark);
        self.begin().is_fresh = false;
        self.change_schema_once(statement, Occasion::AloneAgain).await
    }

    async fn change_schema_once(&mut self, statement: &Syntax, occasion: Occasion) -> Outcome<&'static str> {
        let change = async |session: &Session, transaction: &Transaction| {
            ddl::run(&session.context, transaction, statement, occasion).await
        };
        let (tag, unfinished) = if matches!(statement, Syntax::VacuumStmt(_)) {
            let transaction = self.preview_catalog().await?;
            change(self, &transaction).await?
        } else {
            self.edit_catalog(change).await?
        };
        if !unfinished.is_empty() {
            // What the first commit leaves half built must be finished or removed.
            let (_building, has_committed) = (self.context.defer_termination(), self.has_committed);
            self.commit().await?;
            let mut outcome = Ok(());
            for task in &unfinished {
                let done = match outcome {
                    Ok(()) => self.interruptible(task.scan(&self.context)).await,
                    Err(failure) => Err(failure),
                };
                outcome = task.conclude(&self.context, self, done).await;
            }
            // A build that has failed has been removed, so the statement may be sent again.
            outcome.inspect_err(|_| self.has_committed = has_committed)?;
        }
        Ok(tag)
    }

    async fn explain(&mut self, call: Call<'_>, statement: &ast::ExplainStmt) -> Outcome<Vec<String>> {
        let options = explain::Options::of(statement)?;
        if !options.analyzes {
            let transaction = self.preview_catalog().await?;
            let program = self.plan_by_cost(call, &transaction).await?;
            let foresee = async |own: &_| {
                explain::foresee(&self.context, own, &program, call.parameters, options).await
            };
            let own = self.context.services.database.begin_internal();
            return self.interruptible(transaction.delegate(own, foresee)).await;
        }
        let (transaction, program) = self.plan(call).await?;
        self.run_portals_ahead().await?;
        let context = &self.context;
        self.as_statement(&transaction, &program, async |program| {
            explain::analyze(context, &transaction, program, call.parameters, options).await
        })
        .await
    }

    async fn set(&mut self, set: &ast::VariableSetStmt) -> Outcome<&'static str> {
        use ast::VariableSetKind::*;
        if set.is_local {
            self.warn_outside_block("SET LOCAL");
        } else if set.name == "TRANSACTION" {
            self.warn_outside_block("SET TRANSACTION");
        }
        if settings::is_limit(&set.name) {
            let catalog = self.catalog_for_rights().await?;
            self.context.check_may_set(&set.name, &catalog)?;
        }
        match (set.kind(), set.name.as_str()) {
            (VarSetValue | VarSetDefault | VarReset, name) if Context::is_identity(name) => {
                let value = (set.kind() == VarSetValue).then(|| settings::written_value(set)).transpose()?;
                let catalog = self.catalog_for_rights().await?;
                self.context.set_identity(name, value.as_deref(), set.is_local, &catalog)?;
            }
            (VarSetValue, name) => {
                self.check_may_grow()?;
                let mut value = settings::written_value(set)?;
                if settings::names_object(name) && !value.contains('.') {
                    let catalog = self.catalog_for_rights().await?;
                    value = self.context.pinned_value(name, &value, &catalog).unwrap_or(value);
                }
                self.context.set(name, Some(&value), set.is_local)?
            }
            (VarSetDefault | VarReset, name) => self.context.set(name, None, set.is_local)?,
            (VarResetAll, _) => self.reset_settings()?,
            (VarSetMulti, "TRANSACTION") => self.set_characteristics("", &set.args)?,
            (VarSetMulti, "SESSION CHARACTERISTICS") => self.set_characteristics("default_", &set.args)?,
            (VarSetMulti, "TRANSACTION SNAPSHOT") => {
                if self.context.has_snapshot.get() {
                    let message = "SET TRANSACTION SNAPSHOT must be called before any query";
                    return Err(Error::new(code::ACTIVE_SQL_TRANSACTION, message).into());
                }
                refuse([(
                    self.context.isolation_level() == Isolation::ReadCommitted,
                    "importing a snapshot under READ COMMITTED",
                )])?;
                let name = literal_text(set.args.first().ok_or_else(malformed)?)?;
                let snapshot = Box::pin(self.context.exported_snapshot(&name)).await?;
                self.begin().transaction.clone().import_snapshot(snapshot).await?;
                self.context.rights.set_behind(true);
                self.load_catalog().await?;
            }
            _ => return Err(Error::unsupported("SET FROM CURRENT").into()),
        }
        Ok(if matches!(set.kind(), VarReset | VarResetAll) { "RESET" } else { "SET" })
    }

    /// Takes no snapshot, so that SET TRANSACTION may follow.
    async fn catalog_for_rights(&mut self) -> Outcome<Rc<catalog::Catalog>> {
        if !self.context.has_snapshot.get() {
            return Ok(self.fresh_catalog().await?);
        }
        self.load_catalog().await?;
        Ok(self.context.catalog())
    }

    /// RESET ALL leaves the session who it is.
    fn reset_settings(&self) -> Result<()> {
        let state = &mut *self.context.state.borrow_mut();
        for settings in [&mut state.settings, &mut state.lasting_settings] {
            let old = std::mem::replace(settings, self.context.initial_settings.clone());
            if old.identity != settings.identity || old.role() != settings.role() {
                Rc::make_mut(settings).assume_identity_of(&old)?;
            }
        }
        Ok(())
    }

    pub(super) fn reset_settings_and_identity(&self) {
        let (mut state, initial) = (self.context.state.borrow_mut(), &self.context.initial_settings);
        (state.settings, state.lasting_settings) = (initial.clone(), initial.clone());
    }

    /// The unnamed statement belongs to the protocol, and SQL cannot reach it.
    fn deallocate_all(&mut self) {
        let names = Vec::from_iter(self.prepared.keys().filter(|name| !name.is_empty()).cloned());
        names.iter().for_each(|name| self.close_statement(name));
    }

    fn discard(&mut self, target: ast::DiscardMode, is_alone: bool) -> Result<&'static str> {
        Ok(match target {
            ast::DiscardMode::DiscardAll if !is_alone || self.is_in_script => {
                return Err(Error::new(
                    code::ACTIVE_SQL_TRANSACTION,
                    "DISCARD ALL cannot run inside a transaction block",
                ));
            }
            ast::DiscardMode::DiscardAll => {
                self.reset_settings_and_identity();
                self.deallocate_all();
                self.portals.clear();
                self.context.sequence_values.take();
                self.context.locks.unlock_all();
                self.context.discard_temporary_schema();
                self.context.state.borrow_mut().channels = None;
                "DISCARD ALL"
            }
            ast::DiscardMode::DiscardSequences => {
                self.context.sequence_values.take();
                "DISCARD SEQUENCES"
            }
            ast::DiscardMode::DiscardPlans => "DISCARD PLANS",
            _ if self.portals.iter().any(|portal| portal.reads_temporary && !portal.committed) => {
                let message = "cannot drop a temporary table that is being used by a cursor";
                return Err(Error::new(code::OBJECT_IN_USE, message));
            }
            _ => {
                self.context.discard_temporary_schema();
                "DISCARD TEMP"
            }
        })
    }

    pub(super) async fn types_named(&mut self, names: &[ast::Node]) -> Outcome<Vec<Type>> {
        self.preview_catalog().await?;
        let catalog = self.context.catalog();
        let type_of = |name: &ast::Node| {
            Ok(Binder::new(&*self.context, &catalog).type_name(unpack!(name, TypeName)?)?.0)
        };
        Ok(names.iter().map(type_of).collect::<Result<_>>()?)
    }

    async fn prepare_statement(&mut self, prepare: &ast::PrepareStmt) -> Outcome<&'static str> {
        let types = self.types_named(&prepare.argtypes).await?;
        let statement = Statement::copy_of(
            required(&required(&prepare.query)?.node)?,
            foldhash::fast::FixedState::default().hash_one(&prepare.name),
        );
        self.define(&prepare.name, Some(statement), types, None).await?;
        self.find_prepared(&prepare.name)?.note_type_names(&prepare.argtypes);
        Ok("PREPARE")
    }

    async fn execute_statement(
        &mut self,
        execute: &ast::ExecuteStmt,
        is_alone: bool,
        sink: &mut Sink<'_>,
    ) -> Outcome<Completion> {
        let mut prepared = self.planned(&execute.name).await?;
        prepared.note_run(&self.counts);
        for _ in 0..super::run::MOST_PLANS {
            match self.execute_as(&prepared, execute, is_alone, sink).await {
                Err(Failure::LiteralsOutdated) if sink.retract() => {}
                Err(Failure::LiteralsOutdated) => break,
                done => return done,
            }
            match Box::pin(self.parse_again(&prepared)).await {
                Ok(new)
                    if sink.describes || have_same_shape(new.columns.as_ref(), prepared.columns.as_ref()) =>
                {
                    prepared = new
                }
                Ok(_) | Err(Failure::LiteralsOutdated) => break,
                Err(failure) => return Err(failure),
            }
        }
        Err(transaction::Error::SchemaChanged.into())
    }

    async fn execute_as(
        &mut self,
        prepared: &Prepared,
        execute: &ast::ExecuteStmt,
        is_alone: bool,
        sink: &mut Sink<'_>,
    ) -> Outcome<Completion> {
        if execute.params.len() != prepared.parameters.len() {
            return Err(syntax_error(format!(
                "wrong number of parameters for prepared statement \"{}\"",
                execute.name
            ))
            .into());
        }
        let statement =
            prepared.statement.as_deref().filter(|statement| statement.query() == Some(&statement.syntax));
        let statement = statement.ok_or_else(|| Error::unsupported("EXECUTE of this statement"))?;
        let transaction = self.load_catalog().await?;
        if self.is_outdated(prepared)? {
            return Err(Failure::LiteralsOutdated);
        }
        let arguments = Binder::new(&*self.context, &self.context.catalog())
            .arguments(&execute.params, &prepared.parameters)?;
        refuse([(arguments.writes, "locking rows in the arguments of EXECUTE")])?;
        let parameters =
            Execution::new(&self.context, &transaction, &arguments, &[]).collect().await?.remove(0);
        if self.context.settings().logged != context::settings::Logged::Nothing {
            protocol::rarely(|| self.log_execution(context::audit::Origin::Statement, prepared, &parameters))
                .await?;
        }
        self.query(
            Call { statement, prepared: Some(prepared), parameters: &parameters, is_last: false },
            is_alone,
            sink,
        )
        .await
    }

    async fn declare(
        &mut self,
        call: Call<'_>,
        declare: &ast::DeclareCursorStmt,
        sink: &mut Sink<'_>,
    ) -> Outcome<&'static str> {
        refuse([(declare.options & (BINARY | SCROLL) != 0, "a BINARY or SCROLL cursor")])?;
        let held = declare.options & HOLD != 0;
        if !held {
            self.require_block_or_script("DECLARE CURSOR")?;
        }
        let program = self.plan(call).await?.1;
        let columns = program.columns.clone();
        self.make_room_for_portal(&declare.portalname)?;
        refuse([
            (program.ctes.iter().any(|cte| cte.writes), "a cursor that writes"),
            (held && program.writes, "a cursor WITH HOLD that locks rows"),
        ])?;
        let (rest, completion) = self.open_cursor(call, None, sink.client).await?;
        let statement = Statement::copy_of(&call.statement.syntax, call.statement.fingerprint);
        let prepared = Rc::new(Prepared { columns, ..Prepared::new(Some(statement), Vec::new()) });
        let progress = Progress::Fetching(rest, completion);
        self.add_portal(&declare.portalname, prepared, Formats::default(), progress, held);
        let (catalog, cursor) = (self.context.catalog(), self.portals.last_mut().expect("it has been added"));
        cursor.reads_temporary =
            program.nesting.tables.iter().any(|it| catalog.is_temporary(it.table.schema));
        // In PostgreSQL, a partitioned table can gain and lose partitions under a cursor.
        let tables = || program.nesting.tables.iter();
        let parents = Vec::from_iter(tables().filter(|it| it.router.is_some()).map(|it| it.table.oid));
        let opened = program.opened_tables();
        cursor.tables = tables()
            .filter(|it| opened.contains(&it.table.oid))
            .filter(|it| !it.table.ancestors.iter().chain([&it.table.oid]).any(|oid| parents.contains(oid)))
            .map(|it| it.table.oid)
            .collect();
        Ok("DECLARE CURSOR")
    }

    async fn fetch(&mut self, fetch: &ast::FetchStmt, sink: &mut Sink<'_>) -> Outcome<Completion> {
        refuse([(
            fetch.direction() != ast::FetchDirection::FetchForward || fetch.how_many <= 0,
            "fetching other than forward",
        )])?;
        let count = self.fetch_from(&fetch.portalname, fetch.how_many as u64, !fetch.ismove, sink).await?;
        Ok(Completion { tag: if fetch.ismove { "MOVE" } else { "FETCH" }, rows: Some(count) })
    }

    async fn set_constraints(&mut self, set: &ast::ConstraintsSetStmt) -> Outcome<&'static str> {
        self.warn_outside_block("SET CONSTRAINTS");
        if !set.deferred && self.context.has_obligations() {
            // Deferred triggers may write.
            self.run_portals_ahead().await?;
        }
        self.preview_catalog().await?;
        self.context.set_constraint_modes(set)?;
        self.check_deferred(false).await?;
        Ok("SET CONSTRAINTS")
    }
}

impl ddl::Interruptible for Session {
    fn until_interrupted<T>(
        &self,
        work: impl Future<Output = Outcome<T>>,
    ) -> impl Future<Output = Outcome<T>> {
        self.interruptible(work)
    }
}
