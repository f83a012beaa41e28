//! Beginning and ending transactions, and savepoints.

use std::rc::Rc;

use context::Revocable;
use context::failure::{Failure, Outcome};
use parser::{Syntax, ast, literal_text, required, unpack};
use protocol::rarely;
use transaction::{Isolation, Savepoint, Transaction};
use types::{Error, Result, code};

use super::portal::{Portal, Progress};
use super::routines::Part;
use super::statement::Statement;
use super::{Session, Status};

/// The session's transaction, implicit or not.
pub struct Open {
    pub transaction: Rc<Transaction>,
    /// It has run no statement yet.
    pub is_fresh: bool,
    /// All of its statements had arrived when the first began, and so far none has kept it out of [groups](super::group).
    pub is_whole: bool,
    /// It has begun a statement that may read or write rows.
    pub has_opening: bool,
    /// The session has waited for its client since the transaction was opened.
    pub has_paused: bool,
    /// Its first statement has failed at a tentative snapshot, and is being tried again.
    pub has_started_afresh: bool,
    /// Under READ COMMITTED: the snapshot was taken for an earlier statement, or before the client's latest message.
    pub is_snapshot_spent: bool,
    /// A procedure has begun it, and has left it to the rest of its pipeline.
    pub follows_procedure: bool,
    /// How to run that procedure's last part again, until the pipeline's history takes it.
    pub last_part: Option<Box<Part>>,

    pub before: Revocable,
    first_isolation: &'static str,
    pub savepoints: Vec<(String, Savepoint, Revocable)>,
    /// So many of the oldest cannot be rolled back to, because later writes have been spilled.
    pub lost_savepoints: usize,
}

impl Session {
    /// Opens a transaction, unless one is open.
    pub(super) fn begin(&mut self) -> &mut Open {
        if self.open.is_none() {
            self.concluding = None;
            self.context.activity.is_at_rest.set(false);
            self.begin_characteristics();
            let context = &self.context;
            self.running_time_before.set(self.governor.running_time());
            self.governor.start_clock(context.transaction_time.get());
            context.locks.have_changed.set(false);
            self.first_generation = context.services.database.generation();
            let transaction = context.services.database.begin_shared(Isolation::Snapshot);
            self.losses.iter().for_each(|losses| transaction.follow_losses(losses.clone()));
            self.open = Some(Open {
                transaction,
                is_fresh: true,
                is_whole: false,
                has_opening: false,
                has_paused: false,
                has_started_afresh: false,
                is_snapshot_spent: false,
                follows_procedure: false,
                last_part: None,

                before: context.state.borrow().clone(),
                first_isolation: context.isolation.get(),
                savepoints: Vec::new(),
                lost_savepoints: 0,
            });
        }
        self.follow_trace_setting();
        self.open.as_mut().expect("it has just been opened")
    }

    /// Gives a transaction that begins now its time, its level and its mode.
    pub(super) fn begin_characteristics(&self) {
        let (context, state) = (&self.context, &mut *self.context.state.borrow_mut());
        // A block that has failed keeps those that it began with, for AND CHAIN.
        if self.status != Status::Failed {
            state.read_only = state.settings.read_only;
            context.isolation.set(state.settings.isolation);
        }
        context.services.database.note_begin(&self.cadence);
        context.transaction_time.set(context.services.host.now_micros());
        context.activity.transaction_began.set(Some(context.transaction_time.get()));
    }

    pub(super) fn savepoints(&self) -> usize {
        self.open.as_ref().map_or(0, |open| open.savepoints.len())
    }

    pub(super) fn follows_procedure(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.follows_procedure)
    }

    /// Whether the next statement is the first of its transaction.
    pub fn is_between_transactions(&self) -> bool {
        self.status == Status::Idle && self.open.as_ref().is_none_or(|open| open.is_fresh)
    }

    /// Runs a change of schema, again on the newer catalog whenever it has had to wait for another.
    pub(super) async fn edit_catalog<T>(
        &mut self,
        mut edit: impl AsyncFnMut(&Session, &Transaction) -> Outcome<T>,
    ) -> Outcome<T> {
        let transaction = self.load_catalog().await?;
        transaction.begin_statement();
        let mut plans = 1;
        let done = loop {
            let mark = self.context.mark();
            match self.interruptible(edit(self, &transaction)).await {
                Err(failure) if failure.is_rerun() => {}
                Err(failure)
                    if failure.is_schema_change()
                        && self.context.routines_may_change_schema.get()
                        && plans < super::run::MOST_PLANS
                        && transaction.undo_outdated_statement() =>
                {
                    (plans, self.begin().is_snapshot_spent) = (plans + 1, true)
                }

                done => break done,
            }
            self.context.go_back_to(&mark);
            if let Err(failure) = self.load_catalog().await {
                break Err(failure);
            }
        };
        super::run::end_statement(&transaction, done).await
    }

    /// Runs the checks and triggers that are no longer deferred, as a statement. If they have to start again, they take
    /// the catalog of the snapshot at which they do.
    pub(super) async fn check_deferred(&mut self, is_ending: bool) -> Outcome<()> {
        let (transaction, mut plans) = (self.begin().transaction.clone(), 1);
        transaction.begin_statement();
        let done = loop {
            let mark = self.context.mark();
            match self.interruptible(executor::check_deferred(&self.context, &transaction, is_ending)).await {
                Err(failure) if failure.is_rerun() => {}
                Err(failure)
                    if failure.is_schema_change()
                        && plans < super::run::MOST_PLANS
                        && transaction.undo_outdated_statement() =>
                {
                    (plans, self.begin().is_snapshot_spent) = (plans + 1, true)
                }
                done => break done,
            }
            self.context.go_back_to(&mark);
            if (self.needs_new_snapshot() || transaction.outrun_schema_versions().is_some())
                && let Err(failure) = self.load_catalog().await
            {
                break Err(failure);
            }
        };
        match done {
            // The commit goes on within this statement's limits.
            Ok(()) if is_ending => Ok(()),
            done => super::run::end_statement(&transaction, done).await,
        }
    }

    /// Ends the transaction, whether or not it commits.
    pub(super) fn commit(&mut self) -> impl Future<Output = Outcome<()>> {
        governor::boxed(|| self.commit_and_end())
    }

    async fn commit_and_end(&mut self) -> Outcome<()> {
        let committing = self.context.defer_termination();
        let has_own_work = self.context.has_work_on_commit() || self.context.has_audited_changes();
        if let Some(open) = self.open.as_ref().filter(|_| has_own_work || self.spill_due(true).is_some()) {
            open.transaction.grouping().leave().inspect_err(|_| self.rollback())?;
        }
        if self.portals.iter().any(|portal| portal.held && !portal.committed) {
            rarely(|| self.store_held_portals()).await.inspect_err(|_| self.rollback())?;
        }
        if self.context.has_work_on_commit() && self.context.has_snapshot.get() {
            rarely(|| self.settle_temporary_tables()).await.inspect_err(|_| self.rollback())?;
        }
        let has_checks = self.context.has_obligations() || !self.context.locks.are_none();
        if has_checks && self.needs_new_snapshot() {
            rarely(|| self.load_catalog()).await.inspect_err(|_| self.rollback())?;
        }
        if self.open.is_some() && self.context.state.borrow().channels.is_some() {
            rarely(|| self.begin_listening()).await.inspect_err(|_| self.rollback())?;
        }
        if let Some(spill) = self.spill_due(true) {
            rarely(|| self.spill(spill)).await.inspect_err(|_| self.rollback())?;
        }
        if self.open.is_none() {
            return Ok(());
        }
        let mut revocation = None;
        let checked = async {
            let open = self.open.as_ref().expect("it is open");
            if open.transaction.has_changed_schema() {
                if self.context.has_stale_authors() {
                    match rarely(|| self.interruptible(self.context.review_rights(&open.transaction))).await {
                        // To lose the role itself is a conflict like the loss of any right.
                        Err(Failure::Sql(error)) if error.code == types::code::INSUFFICIENT_PRIVILEGE => {
                            return Err(transaction::Error::SchemaChanged.into());
                        }
                        reviewed => reviewed?,
                    }
                }
                self.context.require_no_lost_right()?;
            }
            if self.context.has_obligations() {
                rarely(|| self.check_deferred(true)).await?;
            }
            let open = self.open.as_ref().expect("it is open");
            self.context.assert_nothing_pending();
            self.context.check_discarded_runs()?;
            if !self.context.locks.are_none() && self.context.has_snapshot.get() {
                let fence = self.context.locks.fence(&self.context.services, &open.transaction);
                rarely(|| self.interruptible(fence)).await?;
            }
            if !open.transaction.given_up_tables().is_empty() {
                rarely(|| {
                    executor::change_list::require_change_list(
                        &self.context,
                        &open.transaction,
                        &open.before.catalog,
                    )
                })
                .await?;
            }
            if self.context.may_revoke(&open.before.catalog) {
                revocation =
                    rarely(|| self.context.prepare_revocation(&open.transaction, &open.before.catalog))
                        .await?
                        .map(Box::new);
            }
            Ok(())
        };
        let checked = checked.await;
        let checked = self.mind_group(checked, None);
        let open = self.open.as_ref().expect("it has not been rolled back");
        // They must not be deleted while the transaction may commit, even if the session ends meanwhile.
        let own_positions = self.context.own_positions.take();
        let has_writes = open.transaction.changes_anything() || self.commits_staged_work();
        self.has_tried_commit |= has_writes;
        let is_audited = checked.is_ok() && self.context.has_audited_changes();
        let checked = if is_audited { rarely(|| self.context.audit_commit()).await } else { checked };
        let committed = match checked {
            Err(failure) => Err(failure),
            Ok(()) if self.context.state.borrow().staged.has_rows() => {
                rarely(|| self.commit_load(open)).await.map(|()| None)
            }
            Ok(()) => match self.commit_within_limits(&open.transaction).await {
                Err(failure) if failure.is_timeout() || failure.is_lost_lock() => {
                    rarely(|| self.commit_as_load(failure)).await.map(|()| None)
                }
                committed => committed,
            },
        };
        if is_audited {
            self.context.audit_outcome(committed.as_ref().err());
        }
        let open = self.open.as_ref().expect("it has not been rolled back");
        let began = open.transaction.id().began;
        let has_new_catalog = !Rc::ptr_eq(&open.before.catalog, &self.context.state.borrow().catalog);
        let committed = match (committed, revocation) {
            (Ok(epoch), Some(revocation)) => {
                rarely(|| self.context.enforce(*revocation, &open.before.catalog)).await.map(|()| epoch)
            }
            (committed, _) => committed,
        };
        if committed.as_ref().is_err_and(Failure::is_in_doubt) {
            self.is_in_doubt |= self.has_changed_itself();
        } else {
            self.context.own_positions.replace(own_positions);
        }
        if has_writes && committed.as_ref().err().is_none_or(Failure::is_in_doubt) {
            self.has_committed = true;
            self.context.activity.owes_news_of_commit.set(true);
            self.concluding = Some(committing);
        }
        let epoch = committed.inspect_err(|_| self.rollback())?;
        (self.losses, self.unsettled_from) = (None, None);
        self.counts.conclusions += 1;
        self.context.abandon_positions(Some(&self.context.state.borrow().catalog));
        let seen = epoch.or_else(|| self.is_listening().then_some(began));
        if has_new_catalog {
            self.context.services.untidy.raise();
        }
        self.context.activity.relations.end_transaction();
        self.end();
        if self.is_listening() {
            rarely(|| self.await_notifications(seen)).await;
        }
        Ok(())
    }

    fn commits_staged_work(&self) -> bool {
        let staged = &self.context.state.borrow().staged;
        staged.has_rows() || staged.has_changed_shares()
    }

    /// Whether the session would be in another state after a commit than after a rollback.
    fn has_changed_itself(&self) -> bool {
        let Some(Open { before, .. }) = &self.open else { return false };
        let Revocable {
            lasting_settings,
            channels,
            temporary,
            // It changes only with `temporary`.
            discarded_schemas: _,
            // These end with the transaction, or are read anew by the next.
            catalog: _,
            settings: _,
            read_only: _,
            constraint_modes: _,
            obligations: _,
            discharged: _,
            staged: _,
        } = &*self.context.state.borrow();
        !lasting_settings.is_same_as(&before.lasting_settings)
            || *channels != before.channels
            || temporary.as_ref().map(Rc::as_ptr) != before.temporary.as_ref().map(Rc::as_ptr)
            || self.portals.iter().any(|portal| portal.held && !portal.committed)
    }

    /// Does what temporary tables ask for ON COMMIT, once their deferred constraints have been checked.
    async fn settle_temporary_tables(&mut self) -> Outcome<()> {
        self.load_catalog().await?;
        self.check_deferred(true).await?;
        self.edit_catalog(async |session, transaction| {
            ddl::prepare_commit(&session.context, transaction).await
        })
        .await
    }

    /// As [`Self::rollback`], for a transaction that is not going to be run again.
    pub(super) fn rollback_for_good(&mut self) {
        self.rollback();
        self.context.activity.relations.end_transaction();
    }

    pub(super) fn rollback(&mut self) {
        self.note_release();
        if let Some(open) = self.open.take() {
            *self.context.state.borrow_mut() = open.before;
            self.context.isolation.set(open.first_isolation);
            self.context.abandon_positions(None);
        }
        self.portals.retain(|portal| portal.committed);
        self.end();
    }

    /// To be called before locks are given back, so that the client is answered only once they are free.
    fn note_release(&mut self) {
        self.has_released_locks |= self.open.as_ref().is_some_and(|it| it.transaction.has_locks_to_release());
    }

    fn end(&mut self) {
        self.note_release();
        (self.open, self.status) = (None, Status::Idle);
        self.portals.retain(|portal| portal.held);
        self.portals.iter_mut().for_each(|portal| portal.committed = true);
        if self.is_listening() {
            self.settle_channels();
        }
        self.context.forget_obligations();
        let mut state = self.context.state.borrow_mut();
        state.settings = state.lasting_settings.clone();
        (state.constraint_modes, state.staged) = Default::default();
        self.context.has_snapshot.set(false);
        self.context.rights.forget();
        self.context.exports.withdraw(context::Exporter::Transaction);
        self.context.locks.end_transaction();
        self.context.learn_from_inserts();
        self.governor.end_transaction();
    }

    /// To be called after any error. It frees the transaction's locks, if no savepoint can save it.
    pub fn fail(&mut self) {
        // See `settle_answers_before`.
        let history = self.history.take().filter(|_| self.unsettled_from.is_some());
        self.fail_this_try();
        self.history = history;
        match self.savepoints().checked_sub(1) {
            Some(last) => self.context.activity.relations.roll_back_to(last),
            None => self.context.activity.relations.end_transaction(),
        }
    }

    /// The same for a transaction that may yet be run again, unseen by its client.
    pub(super) fn fail_this_try(&mut self) {
        let status = if self.status == Status::Idle { Status::Idle } else { Status::Failed };
        if let Some((.., saved)) = self.open.as_ref().and_then(|open| open.savepoints.last()) {
            *self.context.state.borrow_mut() = saved.clone();
            // The portals that were made since the last savepoint fail with it. Those bound afterwards can still run.
            let (depth, is_first_failure) = (self.savepoints(), self.status != Status::Failed);
            for portal in self.portals.iter_mut().filter(|portal| is_first_failure && !portal.committed) {
                if portal.savepoints == depth {
                    portal.progress = Progress::Spent;
                }
            }
        } else if self.status != Status::Failed {
            // A failed block keeps its portals' names until it ends, but not their queries.
            let is_kept = |portal: &mut Portal| status == Status::Failed && !portal.committed;
            let failed: Vec<_> = self.portals.extract_if(.., is_kept).collect();
            self.rollback();
            self.portals
                .extend(failed.into_iter().map(|portal| Portal { progress: Progress::Spent, ..portal }));
        }
        self.context.notices.borrow_mut().clear();
        (self.status, self.history) = (status, None);
    }

    pub(super) fn check_not_failed(&self, statement: &Statement) -> Result<()> {
        use ast::TransactionStmtKind::*;
        match &statement.syntax {
            Syntax::TransactionStmt(control)
                if matches!(control.kind(), TransStmtCommit | TransStmtRollback | TransStmtRollbackTo) =>
            {
                Ok(())
            }
            _ => self.require_not_failed(),
        }
    }

    pub(super) fn require_not_failed(&self) -> Result<()> {
        let message = "current transaction is aborted, commands ignored until end of transaction block";
        match self.status {
            Status::Failed => Err(Error::new(code::IN_FAILED_SQL_TRANSACTION, message)),
            _ => Ok(()),
        }
    }

    /// Returns the command's tag.
    pub(super) async fn control(&mut self, control: &ast::TransactionStmt) -> Outcome<&'static str> {
        use ast::TransactionStmtKind::*;
        let kind = control.kind();
        match kind {
            TransStmtBegin | TransStmtStart => {
                if self.status == Status::InTransaction {
                    self.context
                        .warn(code::ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
                }
                self.set_characteristics("", &control.options)?;
                self.status = Status::InTransaction;
                Ok(if kind == TransStmtBegin { "BEGIN" } else { "START TRANSACTION" })
            }
            TransStmtCommit | TransStmtRollback => {
                if control.chain {
                    self.require_block("AND CHAIN")?;
                } else if self.status == Status::Idle {
                    self.context.warn(code::NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
                }
                let commits = kind == TransStmtCommit && self.status != Status::Failed;
                let characteristics = (self.context.isolation.get(), self.context.state.borrow().read_only);
                if commits {
                    self.commit().await?
                } else {
                    self.rollback_for_good()
                }
                if control.chain {
                    let open = self.begin();
                    (open.first_isolation, open.before.read_only) = characteristics;
                    self.status = Status::InTransaction;
                    self.context.isolation.set(characteristics.0);
                    self.context.state.borrow_mut().read_only = characteristics.1;
                }
                Ok(if commits { "COMMIT" } else { "ROLLBACK" })
            }
            TransStmtSavepoint | TransStmtRelease | TransStmtRollbackTo => {
                if kind == TransStmtSavepoint {
                    self.check_may_grow()?;
                }
                Ok(self.savepoint(kind, &control.savepoint_name)?)
            }
            _ => Err(Error::unsupported("two-phase commit").into()),
        }
    }

    /// Applies ISOLATION LEVEL and the like to the settings whose names have this prefix.
    pub(super) fn set_characteristics(&self, prefix: &str, options: &[ast::Node]) -> Result<()> {
        for option in options {
            let option = unpack!(option, DefElem)?;
            self.context.set(
                &format!("{prefix}{}", option.defname),
                Some(&literal_text(required(&option.arg)?)?),
                false,
            )?;
        }
        Ok(())
    }

    pub(super) fn require_block(&self, what: &str) -> Result<()> {
        let message = || format!("{what} can only be used in transaction blocks");
        if self.status == Status::Idle {
            Err(Error::new(code::NO_ACTIVE_SQL_TRANSACTION, message()))
        } else {
            Ok(())
        }
    }

    /// As [`Self::require_block`], for a statement that is also of use among the others of one Query message.
    pub(super) fn require_block_or_script(&self, what: &str) -> Result<()> {
        if self.is_in_script { Ok(()) } else { self.require_block(what) }
    }

    /// For a statement whose effect ends with its transaction.
    pub(super) fn warn_outside_block(&self, what: &str) {
        if let Err(error) = self.require_block_or_script(what) {
            self.context.warn(error.code.as_str(), &error.message);
        }
    }

    fn savepoint(&mut self, kind: ast::TransactionStmtKind, name: &str) -> Result<&'static str> {
        self.require_block("SAVEPOINT")?;
        if kind == ast::TransactionStmtKind::TransStmtRollbackTo {
            self.note_release();
        }
        let state = self.context.state.borrow().clone();
        let Open { transaction, savepoints, lost_savepoints, .. } = self.begin();
        if kind == ast::TransactionStmtKind::TransStmtSavepoint {
            super::check_room(savepoints.len(), "savepoints")?;
            savepoints.push((name.into(), transaction.savepoint(), state));
            self.context.activity.relations.save(self.savepoints() - 1);
            return Ok("SAVEPOINT");
        }
        let place = savepoints.iter().rposition(|savepoint| savepoint.0 == name);
        let place = place.ok_or_else(|| {
            Error::new(code::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })?;
        if kind == ast::TransactionStmtKind::TransStmtRelease {
            let read_only = savepoints[place].2.read_only;
            savepoints.truncate(place);
            *lost_savepoints = place.min(*lost_savepoints);
            self.context.state.borrow_mut().read_only = read_only;
            self.portals.iter_mut().for_each(|portal| portal.savepoints = portal.savepoints.min(place));
            return Ok("RELEASE");
        }
        if place < *lost_savepoints {
            let message = format!("too much has been written since savepoint \"{name}\" to roll back to it");
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message)
                .with_hint("Roll back the whole transaction."));
        }
        savepoints.truncate(place + 1);
        transaction.rollback_to(savepoints[place].1);
        let state = savepoints[place].2.clone();
        *self.context.state.borrow_mut() = state;
        self.context.activity.relations.roll_back_to(place);
        self.portals.retain(|portal| portal.committed || portal.savepoints <= place);
        self.status = Status::InTransaction;
        Ok("ROLLBACK")
    }
}
