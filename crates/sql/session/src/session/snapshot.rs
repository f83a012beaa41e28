//! When a transaction takes its snapshot.
//!
//! Invariant: a transaction's snapshot is requested after the message that runs its first statement has
//! arrived. That statement therefore sees every commit that was acknowledged before the client sent it.
//!
//! Parse, Describe, Bind and the like read no rows, but need a current catalog, and so a snapshot too.
//! Theirs is *provisional*: it becomes the transaction's if a statement that had already arrived runs
//! next, and it is dropped as soon as the session waits for its client. PostgreSQL at REPEATABLE READ
//! keeps it, which makes a driver's prepare-then-fetch stale.
//!
//! Under PostgreSQL's READ COMMITTED, the same goes for every later statement too.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use context::failure::{Failure, Outcome};
use context::{Context, catalog_store, table_locks};
use planner::plan::Program;
use protocol::Time;
use protocol::rarely;
use transaction::{Isolation, Transaction};
use types::Type;

use super::statement::Statement;
use super::{Call, Session};

/// A statement that is run this soon after it was prepared is, to the driver's user, the same read.
const AT_ONCE: Duration = Duration::from_millis(250);

impl Session {
    /// Must be called whenever the client's next message has yet to arrive, before waiting for it.
    pub fn pause(&mut self) {
        self.pause_transaction();
        self.context.forget_later_draws();
        let is_at_rest =
            self.open.is_none() && self.portals.iter().all(|it| it.committed) && self.history.is_none();
        self.context.activity.is_at_rest.set(is_at_rest);
        if self.context.services.has_new_catalog.take() {
            self.engine.sessions.drop_old_catalogs(&self.context.services);
        }
    }

    fn pause_transaction(&mut self) {
        let is_unused = self.is_between_transactions() && self.portals.iter().all(|portal| portal.committed);
        let Some(open) = &mut self.open else { return };
        open.has_paused = true;
        open.transaction.note_pause();
        open.is_snapshot_spent = true;
        if is_unused {
            return self.rollback();
        } else if !self.context.has_snapshot.get()
            && open.transaction.has_snapshot()
            && !open.transaction.has_locks()
        {
            open.transaction = self.context.services.database.begin_shared(Isolation::Snapshot);
            // Their marks were the old transaction's, which may have locked tables and given them back.
            open.savepoints.iter_mut().for_each(|savepoint| savepoint.1 = open.transaction.savepoint());
        }
        self.context.rights.set_behind(open.transaction.has_snapshot());
    }

    /// Lets a first statement that writes or locks begin before its snapshot has come, and returns whether it
    /// does. Its rows are held back until it ends, so the client sees nothing that has not been confirmed.
    pub(super) async fn begin_tentatively(&mut self, statement: &Statement, types: &[Type]) -> Outcome<bool> {
        let (context, open) = (&self.context, self.open.as_ref().expect("a statement runs in a transaction"));
        if open.transaction.has_snapshot() || !open.savepoints.is_empty() || open.has_started_afresh {
            return Ok(false);
        }
        // Its table locks come first, so its row locks could carry no check.
        if context.locks_keys() {
            return Ok(false);
        }
        let plan = statement.current_plan(types, context);
        if plan.is_some_and(|it| it.writes && !table_locks::are_due(context, &it)) {
            count_preparation(self.preparation.take(), &open.transaction, context);
            self.unless_stopped(open.transaction.begin_tentatively()).await?;
        }
        Ok(open.transaction.is_tentative())
    }

    /// A statement that failed with its snapshot still tentative may have been planned under a stale catalog.
    /// If so, this gives it a new transaction in which to be tried again.
    pub(super) fn start_afresh_after(&mut self, failure: &Failure) -> bool {
        let Some(open) = self.open.as_mut().filter(|open| open.transaction.is_tentative()) else {
            return false;
        };
        let may_be_stale = match failure {
            Failure::Sql(error) => error.code != types::code::QUERY_CANCELED,
            Failure::Transaction(error) => **error == transaction::Error::SchemaChanged,
            Failure::CounterMatters
            | Failure::OidsReserved
            | Failure::TooManyRows
            | Failure::EndsTransaction { .. }
            | Failure::PlanOutdated
            | Failure::LiteralsOutdated => false,
        };
        if may_be_stale {
            open.transaction = self.context.services.database.begin_in_place_of(&open.transaction);
            open.has_started_afresh = true;
            self.context.has_snapshot.set(false);
        }
        may_be_stale
    }

    /// Fixes the transaction's snapshot, if it has none, and loads the catalog that goes with it.
    pub(super) async fn load_catalog(&mut self) -> Outcome<Rc<Transaction>> {
        let transaction = self.load_unreviewed_catalog().await?;
        let needs_review = self.context.has_stale_rights() && !self.context.goes_by_pass();
        self.require_rights(&transaction, needs_review).await?;
        Ok(transaction)
    }

    /// Due once a statement is `done` that may have gone by a pass.
    pub(super) async fn end_passage<T>(&self, mut done: Outcome<T>) -> Outcome<T> {
        if let Some(open) = self.open.as_ref().filter(|_| self.context.rights.have_strayed()) {
            done = self.require_rights(&open.transaction, true).await.and(done);
        }
        self.context.rights.end_passage();
        done
    }

    /// The same, and plans `call`. It does not ask for the present rights if a pass covers the plan.
    pub(super) async fn load_catalog_and_plan(
        &mut self,
        call: Call<'_>,
    ) -> Outcome<(Rc<Transaction>, Rc<Program>)> {
        self.context.rights.end_passage();
        let transaction = self.load_unreviewed_catalog().await?;
        let (context, is_stale) = (&self.context, self.context.has_stale_rights());
        if is_stale && context.may_have_pass() {
            let snapshot = transaction.working_snapshot().await?;
            if let Some(program) = self.program(call).ok().filter(|it| context.passes(it, snapshot)) {
                self.require_rights(&transaction, false).await?;
                return Ok((transaction, program));
            }
        }
        self.require_rights(&transaction, is_stale).await?;
        let program = self.program(call)?;
        if is_stale {
            context.count_question(&program);
        }
        Ok((transaction, program))
    }

    async fn require_rights(&self, transaction: &Transaction, needs_review: bool) -> Outcome<()> {
        if needs_review {
            rarely(|| self.unless_long_stopped(self.context.review_rights(transaction))).await?;
        }
        self.context.require_standing()?;
        Ok(self.context.require_no_loss_until_snapshot()?)
    }

    async fn load_unreviewed_catalog(&mut self) -> Outcome<Rc<Transaction>> {
        if self.needs_new_snapshot() {
            rarely(|| self.renew_snapshot()).await?;
        }
        let (context, open) = (&self.context, self.open.as_ref().expect("a statement runs in a transaction"));
        let transaction = open.transaction.clone();
        if !context.has_snapshot.get() {
            transaction.set_isolation(context.isolation_level());
            if context.state.borrow().settings.has_patient_reads {
                transaction.read_patiently();
            }
            if context.state.borrow().read_only && open.savepoints.is_empty() {
                // Whoever writes no row is serializable at its snapshot, even if it commits a notification.
                if transaction.isolation() == Isolation::Serializable {
                    transaction.set_isolation(Isolation::Snapshot);
                }
                transaction.declare_read_only();
            }
            self.read_catalog().await?;
            self.context.activity.transaction.replace(Rc::downgrade(&transaction));
            self.context.rights.start_at(transaction.schema_version().await?, self.context.catalog());
            self.context.has_snapshot.set(true);
            self.preparation = None;
            self.begin().is_snapshot_spent = false;
        } else if transaction.advance_schema() {
            rarely(|| self.follow_schema(&transaction)).await?;
        }
        self.context.rights.has_own_catalog.set(transaction.isolation() == Isolation::ReadCommitted);
        Ok(transaction)
    }

    /// Loads the catalog for work that reads no rows: the transaction's, or else that of a provisional snapshot.
    pub(super) async fn preview_catalog(&mut self) -> Outcome<Rc<Transaction>> {
        if self.needs_new_snapshot() {
            rarely(|| self.renew_snapshot()).await?;
        }
        let transaction = self.begin().transaction.clone();
        if !self.context.has_snapshot.get() {
            let (is_first, began) = (!transaction.has_snapshot(), self.context.services.database.now());
            self.read_catalog().await?;
            if is_first {
                self.preparation = Some(began..self.context.services.database.now());
            }
        } else if transaction.advance_schema() {
            rarely(|| self.follow_schema(&transaction)).await?;
        }
        Ok(transaction)
    }

    /// Due before a statement that may read, if its transaction [was told a position](Transaction::tell_position).
    pub(super) async fn heed_told_position(&mut self) -> Outcome<()> {
        let transaction = self.begin().transaction.clone();
        if transaction.has_unheeded_position() {
            // A cursor's rows are those of the snapshot at which it was opened.
            self.run_started_portals_ahead().await?;
            self.unless_stopped(transaction.try_to_reach_told_position()).await?;
            transaction.heed_told_position();
            self.load_catalog().await?;
        }
        Ok(transaction.check_schema_at_told_position()?)
    }

    pub(super) fn needs_new_snapshot(&self) -> bool {
        let open =
            self.open.as_ref().filter(|open| open.is_snapshot_spent && self.context.has_snapshot.get());
        open.is_some_and(|open| open.transaction.isolation() == Isolation::ReadCommitted)
    }

    async fn renew_snapshot(&mut self) -> Outcome<()> {
        // A cursor's rows are those of the snapshot at which it was opened.
        self.run_started_portals_ahead().await?;
        let transaction = self.begin().transaction.clone();
        self.context.rights.note_locks_of(&transaction);
        self.unless_stopped(transaction.renew_snapshot()).await?;
        self.begin().is_snapshot_spent = false;
        self.context.rights.note_look();
        Ok(())
    }

    /// Replaces the catalog, once a refresh has moved the snapshot past a change of schema.
    async fn follow_schema(&mut self, transaction: &Transaction) -> Outcome<()> {
        let (context, open) = (&self.context, self.open.as_ref().expect("a transaction has been opened"));
        let (mut catalog, version) = (None, transaction.schema_version().await?);
        let load = async |reader: &Transaction| context.services.catalog(reader, context.database).await;
        let committed =
            self.unless_long_stopped(transaction.delegate(transaction.without_own_writes(), load)).await?;
        ddl::note_lost_names(transaction, &open.before.catalog, &committed);
        bulk::load::check_fit(transaction, &open.before.catalog, &committed).await?;
        if context.catalog().is_private {
            let began = context.services.database.now();
            let mut own = self.unless_stopped(catalog_store::load(transaction, context.database)).await?;
            transaction.count_wait(context.services.database.now() - began);
            own.is_private = true;
            catalog = Some(Rc::new(own));
        }
        let catalog = context.own_view(catalog.unwrap_or_else(|| committed.clone()))?;
        context.state.borrow_mut().catalog = catalog;
        // Rights are from now on compared with these.
        self.open.iter_mut().for_each(|open| open.before.catalog = committed.clone());
        context.rights.start_at(version, committed);
        Ok(())
    }

    async fn read_catalog(&mut self) -> Outcome<()> {
        if self.losses.is_some() {
            // It may have to wait for its turn.
            let transaction = self.begin().transaction.clone();
            rarely(|| self.interruptible(async { Ok(transaction.snapshot().await?) })).await?;
        }
        let (context, open) = (&self.context, self.open.as_ref().expect("a transaction has been opened"));
        if !open.transaction.has_snapshot() {
            count_preparation(self.preparation.take(), &open.transaction, context);
            self.unless_stopped(open.transaction.working_snapshot()).await?;
        } else {
            if open.transaction.has_locks() {
                // It has locked tables, and so could not be dropped with its provisional snapshot.
                rarely(|| self.unless_stopped(open.transaction.renew_first_snapshot())).await?;
            }
            open.transaction.advance_schema();
        }
        let shared =
            self.unless_long_stopped(context.services.catalog(&open.transaction, context.database)).await?;
        let catalog = context.own_view(shared.clone())?;
        let open = self.open.as_mut().expect("a transaction has been opened");
        for (_, _, saved) in &mut open.savepoints {
            // A rollback brings back a temporary schema that has been discarded since.
            saved.catalog = match context.has_temporary_schema() {
                true => catalog.clone(),
                false => context.view_with(saved.temporary.as_deref(), shared.clone())?,
            };
        }
        open.before.catalog = catalog.clone();
        context.state.borrow_mut().catalog = catalog;
        Ok(())
    }
}

/// The wait of a statement's preparation, which counts against the statement itself if that follows at once.
pub(super) fn wait_of_preparation(wait: &Option<Range<Time>>, context: &Context) -> Duration {
    let wait = wait.as_ref().filter(|wait| context.services.database.now() - wait.end < AT_ONCE);
    wait.map_or(Duration::ZERO, |wait| wait.end - wait.start)
}

fn count_preparation(wait: Option<Range<Time>>, transaction: &Transaction, context: &Context) {
    transaction.count_wait(wait_of_preparation(&wait, context));
}
