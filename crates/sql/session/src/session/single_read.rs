//! Runs a lowered query that is all of its transaction, without opening one.
//!
//! It starts with the plan for the newest schema that the thread has heard of, and its snapshot confirms that. A plan
//! is also a permission, so the rights are those of a snapshot that was requested after the statement had arrived.
//!
//! Invariant: it reports only its rows, or that it was stopped or timed out. On anything else it takes its output back,
//! and the statement runs as any other, in a transaction that inherits the snapshot and the time limits.

use std::pin::pin;
use std::rc::Rc;

use context::failure::{Failure, Outcome};
use executor::lowered::Query;
use planner::plan::Program;
use protocol::Epoch;
use transaction::SingleRead;
use types::{Type, Value, code};

use super::snapshot::wait_of_preparation;
use super::statement::Statement;
use super::{Session, Status};
use crate::{Client, Completion, Formats};

/// A lowered query, and the schema version that it was planned under.
pub(super) struct SinglePlan {
    pub program: Rc<Program>,
    schema_version: Epoch,
}

impl Session {
    /// Whether a transaction that only reads would have nothing to do as it begins or ends.
    #[inline]
    pub(super) fn may_read_singly(&self) -> bool {
        let state = self.context.state.borrow();
        self.status == Status::Idle
            && self.open.is_none()
            && self.portals.is_empty()
            && !self.is_listening()
            && state.settings.lowers
            && !state.settings.traces
            && !state.settings.has_patient_reads
            && state.temporary.is_none()
            && self.context.locks.are_none()
            && governor::process_has_room(0)
    }

    /// If there is such a plan, the session is made ready to read its parameters. Ask [`Self::may_read_singly`] first.
    pub(super) fn begin_single_read(&self, statement: &Statement, types: &[Type]) -> Option<SinglePlan> {
        let (context, services) = (&self.context, &self.context.services);
        let schema_version = services.database.newest_schema_version()?;
        let catalog = services.cached_catalog(schema_version, context.database)?;
        let program = statement.cached_plan(types, &catalog, context)?;
        // Only a transaction takes the samples that keep a plan by cost fresh.
        let is_fit = program.lowered.is_some()
            && !program.writes
            && services.samples.are_current(&program.assumptions, || services.database.now())
            && Rc::ptr_eq(&catalog, &context.state.borrow().catalog)
            && context.require_standing_in(&catalog).is_ok();
        is_fit.then(|| {
            self.begin_characteristics();
            context.statement_time.set(context.transaction_time.get());
            SinglePlan { program, schema_version }
        })
    }

    /// Sends the rows and the completion. False if it has gone back to `start` in the output instead.
    pub(super) async fn read_singly(
        &mut self,
        SinglePlan { program, schema_version }: &SinglePlan,
        parameters: &[Value],
        (formats, start): (&Formats, u64),
        client: &mut dyn Client,
    ) -> Outcome<bool> {
        let context = &*self.context;
        let waited = wait_of_preparation(&self.preparation, context);
        let read = SingleRead::new(&context.services.database, *schema_version, waited);
        let columns = program.columns.as_deref().unwrap_or_default();
        let mut output = |row: &[Value]| match client.is_full() {
            true => Ok(false),
            false => client.row(row, columns, formats, context).map(|()| true),
        };
        let done = match &mut Query::new(context, &read, program, parameters, &mut output) {
            Some(query) => self.watch(pin!(query.run())).await,
            None => Ok(None),
        };
        if let (Ok(rows @ Some(_)), true) = (&done, read.is_confirmed()) {
            client.complete(Completion { tag: program.tag, rows: *rows });
            self.preparation = None;
            self.governor.end_transaction();
            return Ok(true);
        }
        client.rewind(start);
        match done {
            Err(Failure::Transaction(error)) if *error == transaction::Error::SchemaChanged => {}
            Err(Failure::Sql(error)) if error.code != code::QUERY_CANCELED && !read.is_confirmed() => {}
            Err(failure) => return Err(failure),
            Ok(_) => {}
        }
        let grown = read.grow().map(Rc::new);
        drop(read);
        if let Some(transaction) = grown {
            self.preparation = None;
            self.begin().transaction = transaction;
        }
        Ok(false)
    }
}
