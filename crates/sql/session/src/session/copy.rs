//! Runs a COPY, and runs it again where a wait calls for that and its data is still at hand.

use std::pin::pin;

use bulk::copy::{self, Input};
use context::failure::{Failure, Outcome};
use parser::ast;

use super::Session;
use super::run::MOST_PLANS;
use super::sink::Sink;

impl Session {
    /// Returns how many rows were copied.
    pub(super) async fn copy(&mut self, statement: &ast::CopyStmt, sink: &mut Sink<'_>) -> Outcome<u64> {
        self.run_portals_ahead().await?;
        let (mut input, mut plans) = (Input::default(), 1);
        loop {
            match self.plan_and_copy(statement, &mut input, sink).await {
                Err(Failure::PlanOutdated) if plans < MOST_PLANS && input.can_be_read_again() => {
                    (plans, self.begin().is_snapshot_spent) = (plans + 1, true)
                }
                done => return done,
            }
        }
    }

    async fn plan_and_copy(
        &mut self,
        statement: &ast::CopyStmt,
        input: &mut Input,
        sink: &mut Sink<'_>,
    ) -> Outcome<u64> {
        self.load_catalog().await?;
        if statement.is_from && (self.context.locks_keys() || self.context.has_temporary_schema()) {
            self.edit_catalog(async |session, transaction| {
                copy::lock_table(&session.context, transaction, statement).await
            })
            .await?;
        }
        let transaction = self.load_catalog().await?;
        let mark = self.context.mark();
        let copying = pin!(async {
            loop {
                let done = copy::run(&self.context, &transaction, statement, sink, input).await;
                if !input.can_be_read_again() {
                    return done;
                }
                self.undo_if_outdated(&transaction, done.as_ref().err(), &mark)?;
                if !done.as_ref().is_err_and(Failure::is_rerun) {
                    return done;
                }
                self.context.go_back_to(&mark);
            }
        });
        self.within_statement(&transaction, copying).await
    }
}
