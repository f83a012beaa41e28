//! Runs one statement, and runs it or its transaction again when that is called for.

use std::pin::{Pin, pin};
use std::rc::Rc;

use bulk::load;
use context::failure::{Failure, Outcome};
use context::{Context, copies, newer_indexes, table_locks};
use executor::{Execution, Lookout};
use governor::boxed;
use parser::Syntax;
use planner::plan::Program;
use protocol::rarely;
use transaction::admission::Class;
use transaction::{FirstRun, Isolation, Transaction};
use types::{Error, Value, code};

use super::locking::Locking;
use super::lowered::{is_lowered, run_lowered};
use super::portal::Portal;
use super::sink::Sink;
use super::statement::Statement;
use super::{Call, Session, Status};
use crate::{Client, Completion};

/// A statement fails if its tables keep changing while it waits.
pub const MOST_PLANS: u32 = 16;

/// Whether rolling back undoes all that the statement does, its [names of statements](only_names_statements) aside.
pub fn can_repeat(statement: &Statement) -> bool {
    match &statement.syntax {
        Syntax::CopyStmt(copy) => !copy.is_from,
        Syntax::TransactionStmt(control) => !control.chain,
        Syntax::DiscardStmt(_) => false,
        _ => true,
    }
}

/// Whether running its plan is all that there is to it.
pub fn is_planned_whole(statement: &Syntax) -> bool {
    matches!(
        statement,
        Syntax::SelectStmt(_)
            | Syntax::InsertStmt(_)
            | Syntax::UpdateStmt(_)
            | Syntax::DeleteStmt(_)
            | Syntax::MergeStmt(_)
            | Syntax::CallStmt(_)
            | Syntax::DoStmt(_)
    )
}

/// Whether a session that is refused memory may need it, to let go of what it holds.
pub(super) fn may_free_memory(statement: &Syntax) -> bool {
    matches!(
        statement,
        Syntax::TransactionStmt(_)
            | Syntax::FetchStmt(_)
            | Syntax::ClosePortalStmt(_)
            | Syntax::DeallocateStmt(_)
            | Syntax::DiscardStmt(_)
            | Syntax::UnlistenStmt(_)
            | Syntax::VariableSetStmt(_)
            | Syntax::VariableShowStmt(_)
    )
}

/// Whether it does what a Parse or a Close message would.
pub fn only_names_statements(statement: &Syntax) -> bool {
    matches!(statement, Syntax::PrepareStmt(_) | Syntax::DeallocateStmt(_))
}

impl Session {
    /// Runs a statement, and commits if it is the last of an implicit transaction.
    pub(super) async fn run(&mut self, call: Call<'_>, sink: &mut Sink<'_>) -> Outcome<Completion> {
        self.check_not_failed(call.statement)?;
        let open = self.begin();
        let (is_first, has_paused) = (std::mem::take(&mut open.is_fresh), open.has_paused);
        let is_alone = is_first && call.is_last && self.status == Status::Idle;
        let context = &self.context;
        context.is_alone.set(is_alone);
        context.rights.end_passage();
        context.has_savepoint.set(self.savepoints() > 0);
        let time = self.script_time.unwrap_or_else(|| {
            if is_first && !has_paused {
                context.transaction_time.get()
            } else {
                context.services.host.now_micros()
            }
        });
        context.statement_time.set(time);
        self.script_time = self.is_in_script.then_some(time);
        if !context.locks.are_none() {
            self.show_advisory_locks();
        }
        self.context.has_cursors.set(self.portals.iter().any(Portal::minds_writes));
        self.context.cursors_tables.replace(self.cursors_tables().collect());
        let done = async {
            self.admit_to_groups(call, is_first, sink)?;
            if let Some(spill) = self.spill_due(false)
                && !matches!(call.statement.syntax, Syntax::TransactionStmt(_))
            {
                self.begin().transaction.grouping().leave()?;
                rarely(|| self.spill(spill)).await?;
            }
            if !may_free_memory(&call.statement.syntax) {
                self.check_may_grow()?;
            }
            let completion = match &call.statement.syntax {
                Syntax::TransactionStmt(control) => {
                    Completion { tag: self.control(control).await?, rows: None }
                }
                syntax => {
                    let done = match is_planned_whole(syntax) {
                        true => boxed(|| self.query(call, is_alone, sink)).await,
                        false => rarely(|| self.utility(call, is_alone, sink)).await,
                    };
                    self.end_passage(done).await?
                }
            };
            self.mind_group(Ok(()), Some(sink.start))?;
            if call.is_last && self.open.is_some() {
                self.context.check_discarded_runs()?;
            }
            // Unused numbers of sequences travel back beside the commit.
            match call.is_last {
                true => self.context.forget_later_draws(),
                false => self.context.end_statements_draws(),
            }
            if call.is_last && self.status == Status::Idle {
                let is_last_part = self.open.as_ref().is_some_and(|open| open.last_part.is_some());
                match self.commit().await {
                    // To run the statement again would repeat what the procedure has committed.
                    Err(failure) if is_last_part => return Err(failure.into_error(&self.context).into()),
                    committed => committed?,
                }
            }
            Ok(completion)
        };
        let done = done.await;
        self.run_before_plan.take();
        let done = self.mind_group(done, None);
        self.context.settle_numbers_unless_followed(done.is_ok()).await;
        if !self.context.locks.are_none() {
            rarely(|| self.end_advisory_statement(done.as_ref().err())).await;
        }
        self.open.iter_mut().for_each(|open| open.is_snapshot_spent = true);
        match done {
            Ok(_) => sink.send_notices(&self.context),
            // What a routine has said on its way to an error helps to explain that.
            Err(Failure::Sql(_)) => {
                sink.retract();
                sink.send_notices(&self.context);
            }
            Err(_) => drop(sink.retract()),
        }
        if done.is_ok() && !sink.is_mute() {
            self.send_trace(sink.client);
        }
        done
    }

    pub(super) async fn plan(&mut self, call: Call<'_>) -> Outcome<(Rc<Transaction>, Rc<Program>)> {
        let (transaction, mut program) = self.load_catalog_and_plan(call).await?;
        if transaction.was_told_position() && (program.has_sources() || program.writes) {
            rarely(|| self.heed_told_position()).await?;
            program = self.program(call)?;
        }
        // The locks come before the samples, which would tie the statement to its tables as they were before its wait.
        if program.writes && (self.context.locks_keys() || table_locks::are_due(&self.context, &program)) {
            program = rarely(|| self.plan_under_table_locks(call)).await?;
        }
        if !program.assumptions.is_empty() {
            program = rarely(|| self.plan_by_cost(call, &transaction)).await?;
        }
        Ok((transaction, program))
    }

    /// The plan, once any statistics that it depends on are fresh.
    pub(super) async fn plan_by_cost(
        &self,
        call: Call<'_>,
        transaction: &Transaction,
    ) -> Outcome<Rc<Program>> {
        let (services, program) = (&self.context.services, self.program(call)?);
        self.interruptible(services.samples.refresh(
            transaction,
            &program.assumptions,
            services.database.now(),
        ))
        .await?;
        self.program(call)
    }

    /// Plans the statement anew whenever it has had to wait for a table.
    async fn plan_under_table_locks(&mut self, call: Call<'_>) -> Outcome<Rc<Program>> {
        let mut first_run = None;
        let plan = async |session: &Session, transaction: &Transaction| {
            let (context, program) = (&session.context, session.program(call)?);
            let snapshot = transaction.working_snapshot().await?;
            let locked = table_locks::lock_for_statement(context, transaction, &program).await;
            if locked.is_err() && transaction.isolation() == Isolation::ReadCommitted {
                first_run.get_or_insert_with(|| transaction.first_run_at(snapshot));
            }
            locked?;
            if let Some(first_run) = first_run.take()
                && transaction.schema_version().await? > first_run.snapshot
                && copies::has_awaited_copy(context, transaction, &program, first_run.snapshot).await?
            {
                session.run_before_plan.set(Some(first_run));
            }
            Ok((program, transaction.waited()))
        };
        let (program, waited) = self.edit_catalog(plan).await?;
        // For its client, the statement has not ended.
        self.begin().transaction.count_wait(waited);
        Ok(program)
    }

    /// For a statement with deltas, which fires no trigger for a row.
    fn may_run_routines(&self, program: &Program) -> bool {
        let catalog = self.context.catalog();
        let mut triggers = program.row_uses.iter().flat_map(|(table, _)| &catalog.table(*table).triggers);
        program.nesting.calls_volatile || triggers.any(|trigger| trigger.enabled && !trigger.for_each_row)
    }

    /// The plan under the catalog that has been loaded.
    pub(super) fn program(&self, call: Call<'_>) -> Outcome<Rc<Program>> {
        if let Some(part) = self.replaying.as_ref().and_then(|it| it.first_part.as_ref()) {
            return Ok(part.program.clone());
        }
        let program = match call.prepared {
            Some(prepared) if prepared.draft.is_some() && self.is_outdated(prepared)? => {
                return Err(Failure::LiteralsOutdated);
            }
            Some(prepared) => prepared.plan(call.statement, &self.context)?,
            None => call.statement.plan(&[], &self.context)?,
        };
        if let Some(read_as) = call.prepared.map(|it| &it.literal_types).filter(|types| !types.is_empty())
            && (*read_as != program.parameters || program.needs_literals)
        {
            return Err(Failure::LiteralsOutdated);
        }
        if program.parameters.len() > call.parameters.len() {
            let message = format!("there is no parameter ${}", program.parameters.len());
            return Err(Error::new(code::UNDEFINED_PARAMETER, message).into());
        }
        Ok(program)
    }

    /// The same, for a run that is going to read at the snapshot of the `first`.
    pub(super) async fn program_for_rerun(
        &self,
        call: Call<'_>,
        transaction: &Transaction,
        first: &FirstRun,
    ) -> Outcome<Rc<Program>> {
        newer_indexes::plan_without(&self.context, transaction, first.snapshot, || self.program(call)).await
    }

    pub(super) async fn query(
        &mut self,
        call: Call<'_>,
        is_alone: bool,
        sink: &mut Sink<'_>,
    ) -> Outcome<Completion> {
        let may_write = !matches!(call.statement.syntax, Syntax::SelectStmt(_))
            || (self.status != Status::Idle && !self.context.state.borrow().read_only);
        let open = self.open.as_ref().expect("a statement runs in a transaction");
        open.transaction.announce_statement(if may_write { Class::Writer } else { Class::Reader });
        let types = call.prepared.map_or(&[][..], |prepared| &prepared.parameters);
        let mut tentative = self.begin_tentatively(call.statement, types).await?.then(|| self.context.mark());
        let mut plans = 1;
        loop {
            match (self.plan_and_run(call, is_alone, sink).await, tentative.take()) {
                (Err(failure), Some(mark)) if self.start_afresh_after(&failure) => {
                    self.context.go_back_to(&mark)
                }
                (Err(Failure::PlanOutdated), _) if plans < MOST_PLANS => {
                    let first_run = self.begin().transaction.first_run();
                    self.run_before_plan.set(first_run);
                    (plans, self.begin().is_snapshot_spent) = (plans + 1, true)
                }
                (done, _) => return done,
            }
        }
    }

    async fn plan_and_run(
        &mut self,
        call: Call<'_>,
        is_alone: bool,
        sink: &mut Sink<'_>,
    ) -> Outcome<Completion> {
        let (transaction, mut program) = self.plan(call).await?;
        if let Some(prepared) = call.prepared.filter(|prepared| prepared.columns.is_some()) {
            prepared.check_columns(program.columns.as_ref())?;
        }
        let may_pass = is_alone && program.without_deltas.is_some() && program.nesting.targets.len() <= 1;
        let is_read_committed = transaction.isolation() == Isolation::ReadCommitted;
        let mut first_run = self.run_with_deltas.clone().filter(|_| may_pass && is_read_committed);
        let has_waited = self.run_before_plan.get_mut().is_some();
        if let Some(kept_to) = first_run.clone().or_else(|| self.run_before_plan.get_mut().clone()) {
            program = rarely(|| self.program_for_rerun(call, &transaction, &kept_to)).await?;
        }
        if may_pass
            && is_read_committed
            && first_run.is_none()
            && !has_waited
            && !self.may_run_routines(&program)
        {
            // With one statement the levels are alike until it has to wait. If its deltas are refused at commit, it is
            // tried again unseen, and then keeps to the rows that it has found or read now.
            self.run_with_deltas = Some(transaction.first_run_at(transaction.snapshot().await?));
            let finds_rows = !program.nesting.targets.is_empty();
            transaction.pass_others_with_deltas(self.run_with_deltas.as_ref().filter(|_| finds_rows));
            self.has_left_level = true;
        }
        if is_alone && !program.writes {
            // One snapshot is a point in the serial order, and all that it can write is its own id.
            if transaction.isolation() == Isolation::Serializable {
                transaction.set_isolation(Isolation::Snapshot);
            }
            transaction.stop_tracking();
        } else if transaction.isolation() != Isolation::ReadCommitted {
            self.predict_from_statement(call, is_alone, (&transaction, &program));
        }
        if program.writes && self.portals.iter().any(Portal::minds_writes) {
            rarely(|| self.run_portals_ahead()).await?;
        }
        let rows = Some(match sink.wanted {
            _ if program.nesting.calls_volatile => {
                self.note_bound_tables();
                // A procedure may end it, and only the last reference frees its locks.
                drop(transaction);
                rarely(|| self.query_with_routines(call, sink)).await?
            }
            Some(most) if !program.writes => {
                rarely(|| self.start_portal(&transaction, &program, call.parameters, most, sink)).await?
            }
            Some(most)
                if !(call.is_last && self.status == Status::Idle)
                    && sink.past.is_none()
                    && Locking::suits(&program, &self.context) =>
            {
                rarely(|| self.start_locking_portal(&transaction, &program, call.parameters, most, sink))
                    .await?
            }
            _ => {
                let lookout = |row: &[Value]| executor::predict::predict_from_row(row, &transaction);
                self.as_statement(&transaction, &program, async |program| {
                    sink.start_over()?;
                    if first_run.is_some() {
                        transaction.set_first_run(first_run.take());
                    }
                    let (context, Call { statement, parameters, .. }) = (&self.context, call);
                    let lowered = match is_lowered(program, context, sink) {
                        true => boxed(|| run_lowered(context, &transaction, program, parameters, sink)).await,
                        false => Ok(None),
                    };
                    let done = match lowered.transpose() {
                        Some(done) => done,
                        None => {
                            let run =
                                boxed(|| stream(context, &transaction, program, parameters, &lookout, sink));
                            unless_too_many_rows(context, run).await
                        }
                    };
                    match done {
                        Err(failure) if program.may_rewrite && failure.is_too_many_rows() => {
                            let syntax = &statement.syntax;
                            rarely(|| load::rewrite_table(context, &transaction, syntax, program, parameters))
                                .await
                        }
                        done => done,
                    }
                })
                .await?
            }
        });
        Ok(Completion { tag: program.tag, rows: rows.filter(|_| program.counts_rows()) })
    }

    /// Calls `run` with the program, again whenever the snapshot moves on or deltas will not do.
    pub(super) async fn as_statement<T>(
        &self,
        transaction: &Transaction,
        mut program: &Program,
        mut run: impl AsyncFnMut(&Program) -> Outcome<T>,
    ) -> Outcome<T> {
        if program.writes {
            self.context.check_program(program)?;
        }
        if program.changes_rows {
            transaction.expect_writes();
        }
        table_locks::guard_views(transaction, program);
        let mark = self.context.mark();
        // Pinned here, or its callee would hold a second copy. Every statement's future is copied several times.
        let work = pin!(async {
            self.keep_to_run_before_plan(transaction);
            loop {
                let mut done = run(program).await;
                if !matches!(done, Err(Failure::Transaction(_))) {
                    // An error may rest on stale rows as much as a result may.
                    done = transaction.confirm_snapshot().await.map_err(Failure::from).and(done);
                }
                if program.writes {
                    self.undo_if_outdated(transaction, done.as_ref().err(), &mark)?;
                }
                match (done, &program.without_deltas) {
                    (Err(Failure::CounterMatters), Some(plain)) => {
                        transaction.restart_statement();
                        if self.is_off_its_level(transaction) {
                            transaction.set_isolation(Isolation::ReadCommitted);
                        }
                        program = plain;
                    }
                    (Err(failure), Some(plain))
                        if failure.is_rerun() && self.is_off_its_level(transaction) =>
                    {
                        // It has waited, and the newer snapshot would show it rows that came meanwhile.
                        transaction.set_isolation(Isolation::ReadCommitted);
                        transaction.set_first_run(self.run_with_deltas.clone());
                        program = plain;
                    }
                    (Err(failure), _) if failure.is_rerun() => {}
                    (Err(Failure::Sql(error)), _) if error.code == code::DATA_CORRUPTED => {
                        // Own writes may not fit the snapshot's rows, if a fault has taken their locks away.
                        rarely(|| transaction.confirm_earlier_statements()).await?;
                        return Err(error.into());
                    }
                    (Err(failure), _)
                        if program.writes && self.context.may_be_outdated_refusal(transaction, &failure) =>
                    {
                        rarely(|| self.context.confirm_refusal(transaction)).await?;
                        return Err(failure);
                    }
                    (done, _) => return done,
                }
                self.context.go_back_to(&mark);
            }
        });
        self.within_statement(transaction, work).await
    }

    /// Due as a statement begins to run.
    #[inline]
    pub(super) fn keep_to_run_before_plan(&self, transaction: &Transaction) {
        if let Some(first_run) = self.run_before_plan.take() {
            transaction.set_first_run(Some(first_run));
        }
    }

    /// Fails with [`Failure::PlanOutdated`] if the run that began at `mark` has met a change of schema, and could be undone.
    #[inline]
    pub(super) fn undo_if_outdated(
        &self,
        transaction: &Transaction,
        failure: Option<&Failure>,
        mark: &context::Mark,
    ) -> Outcome<()> {
        let is_outdated = failure.is_some_and(Failure::is_schema_change) || transaction.is_outdated();
        if is_outdated && transaction.undo_outdated_statement() {
            self.context.go_back_to(mark);
            return Err(Failure::PlanOutdated);
        }
        Ok(())
    }

    /// Whether `transaction` has left READ COMMITTED for the sake of its deltas.
    fn is_off_its_level(&self, transaction: &Transaction) -> bool {
        self.context.isolation_level() == Isolation::ReadCommitted
            && transaction.isolation() != Isolation::ReadCommitted
    }

    /// Runs `work` as a statement: it is what a rerun undoes, and it heeds the statement's limits.
    pub(super) async fn within_statement<T>(
        &self,
        transaction: &Transaction,
        work: Pin<&mut impl Future<Output = Outcome<T>>>,
    ) -> Outcome<T> {
        transaction.begin_statement();
        let done = self.watch(work).await;
        end_statement(transaction, done).await
    }

    /// Whether a fresh transaction would likely get through. That is so after a conflict, and where a snapshot is too old
    /// only because its keys have moved to another checker, as a young one's must have. A transaction that has left READ
    /// COMMITTED for its deltas counts as young, since that level promises to outlast such a move.
    pub(super) fn has_lost(&self, failure: &Failure, attempt: u32) -> bool {
        const MOST_TRIES: u32 = 4;
        let is_young =
            || self.has_left_level || ddl::stage::age(&self.context) <= ddl::stage::LONGEST_REPEATED;
        let has_new_checkers = || self.context.services.database.generation() != self.first_generation;
        let has_old_rights = self.context.rights.are_reduced()
            && matches!(failure, Failure::Sql(error) if error.code == code::SERIALIZATION_FAILURE);
        // No lock keeps writers away from a reader, so on a busy table its tries may all be in vain.
        const MOST_TRIES_FOR_POSITION: u32 = 16;
        failure.is_conflict()
            || failure.is_behind_told_position() && attempt < MOST_TRIES_FOR_POSITION
            || (failure.is_too_old() || has_old_rights) && attempt < MOST_TRIES && is_young()
            || failure.is_too_old() && attempt < MOST_TRIES && has_new_checkers()
    }

    /// Frees what a transaction that lost holds, and waits before it is tried again. False if it has
    /// been tried enough, and then it stays failed. If it is stopped meanwhile, the client must hear that in place of the `failure`.
    pub(super) async fn make_way(&mut self, failure: &Failure, attempt: &mut u32) -> Outcome<bool> {
        if let Failure::Transaction(error) = failure
            && let transaction::Error::Conflict(key) = &**error
        {
            let catalog = self.context.catalog();
            let tables = catalog.tables().filter(|table| {
                table.indexes.iter().any(|it| key.table() == Some(protocol::TableId(it.storage)))
            });
            self.losses.get_or_insert_default().note(key, tables.map(|table| protocol::TableId(table.oid)));
        }
        self.counts.lost_tries += 1;
        self.fail_this_try();
        rarely(|| self.pace_loser()).await;
        let engine = &self.context.services;
        Ok(!self.context.locks.have_changed.get()
            && rarely(|| self.interruptible(async { Ok(engine.back_off(attempt).await) })).await?)
    }
}

/// Ends a statement that is `done`.
pub(super) async fn end_statement<T>(transaction: &Transaction, done: Outcome<T>) -> Outcome<T> {
    let done = match done {
        Err(Failure::Sql(error)) => Err(rarely(|| Failure::confirmed(error, transaction)).await),
        done => done,
    };
    transaction.end_statement();
    done
}

/// Sends a program's rows and makes its writes. Returns how many rows there were.
pub(super) async fn stream(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    parameters: &[Value],
    lookout: Lookout<'_>,
    sink: &mut Sink<'_>,
) -> Outcome<u64> {
    if load::is_plain_insert_of_query(program) {
        return rarely(|| load::insert_rows_of_query(context, transaction, program, parameters)).await;
    }
    let mut execution = Execution::new(context, transaction, program, parameters);
    (execution.lookout, execution.may_rewrite) = (Some(lookout), program.may_rewrite);
    execution.past = sink.past.clone().or(execution.past.take());
    let (mut cursor, mut row, mut count) = (execution.start(), Vec::new(), 0);
    // The rows of a write stay unsent, since it may yet fail or be run again.
    let (holds_rows, mut memory) = (program.writes || sink.kept.is_some(), execution.reservation());
    program.columns.iter().for_each(|columns| sink.begin(columns));
    // PostgreSQL would pause a query that only locks. Here it may have to start again, so it cannot.
    let (wanted, mut ahead) = (sink.wanted.filter(|_| !program.ctes.iter().any(|cte| cte.writes)), None);
    let made: Outcome<()> = async {
        loop {
            if wanted == Some(count) {
                ahead = Some(context.get_ahead_of_client());
            }
            if !cursor.next().await? {
                return Ok(());
            }
            if count == 0 {
                transaction.begin_answering();
            }
            count += 1;
            let Some(columns) = &program.columns else { continue };
            execution.output(&mut row).await?;
            sink.send(&row, columns, context)?;
            if program.writes && sink.kept.as_ref().is_some_and(|kept| kept.len() > sink.locked.len()) {
                sink.locked.push_back(execution.locked_rows());
            }
            if holds_rows {
                memory.add_row(&row)?;
            } else if sink.is_full() {
                context.await_client(sink.client.flush()).await?;
                context.rights.note_news();
            }
        }
    }
    .await;
    drop((ahead, cursor));
    if let Err(failure) = made {
        return Err(rarely(|| execution.earliest_failure(failure)).await);
    }
    execution.finish().await?;
    Ok(count)
}

/// Runs a statement, and takes a lack of memory for its many changes to mean that they are too many.
async fn unless_too_many_rows<T>(
    context: &context::Context,
    run: impl Future<Output = Outcome<T>>,
) -> Outcome<T> {
    context.has_many_changes.set(false);
    let mut run = std::pin::pin!(run);
    let done = std::future::poll_fn(|task| {
        governor::stoppable(|| run.as_mut().poll(task))
            .unwrap_or_else(|stop| Err(types::stopped(stop).into()).into())
    });
    match done.await {
        Err(Failure::Sql(error)) if error.code == code::OUT_OF_MEMORY && context.has_many_changes.get() => {
            Err(Failure::TooManyRows)
        }
        done => done,
    }
}
