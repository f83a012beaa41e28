//! The functions that need the transaction or have to wait.

use std::time::Duration;

use context::failure::Outcome;
use context::services::advisory;
use context::survey::Stop;
use context::{Exporter, activity};
use planner::expression::{AdvisoryRequest, Effect};
use types::{Error, Field, Lsn, Value, code};

use crate::Execution;

/// The ids that PostgreSQL reserves for the rows that a cluster starts with, and for frozen rows.
const ALWAYS_COMMITTED: [u64; 2] = [1, 2];

impl Execution<'_> {
    pub(super) async fn effect(&self, effect: Effect, arguments: &[Value]) -> Outcome<Value> {
        if effect != Effect::Notify && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let context = self.context;
        context.check_effect()?;
        // Running a statement again takes no effect back, so none may rest on stale rows or rights.
        let is_only_a_gap =
            effect == Effect::RowId || effect == Effect::NextValue && self.drawer().may_draw_in_vain(context);
        if !is_only_a_gap {
            self.transaction.confirm_snapshot().await?;
        }
        if !matches!(effect, Effect::NextValue | Effect::CurrentValue | Effect::LastValue | Effect::RowId) {
            self.transaction.grouping().leave()?;
        }
        let tells_nothing_of_others = matches!(
            effect,
            Effect::NextValue
                | Effect::CurrentValue
                | Effect::LastValue
                | Effect::RowId
                | Effect::TransactionId
                | Effect::Notify
        );
        if !tells_nothing_of_others {
            context.rights.note_news();
        }
        let is_lasting = matches!(
            effect,
            Effect::CancelBackend
                | Effect::TerminateBackend
                | Effect::ResetStatements
                | Effect::ReleasePasses
                | Effect::CreateSlot
                | Effect::AdvanceSlot
                | Effect::DropSlot
        );
        if !is_lasting {
            return self.take_effect(effect, arguments).await;
        }
        let earlier = context.effects.borrow_mut().earlier_call(effect, arguments);
        let result = match earlier {
            Some(result) => result,
            None => Box::pin(self.take_effect(effect, arguments)).await?,
        };
        context.effects.borrow_mut().note_call(effect, arguments, &result);
        Ok(result)
    }

    fn drawer(&self) -> context::sequence::Drawer<'_> {
        context::sequence::Drawer {
            program: self.program,
            is_in_routine: self.caller.is_some(),
            has_unwritten_deltas: self.has_unwritten_deltas.get(),
        }
    }

    async fn take_effect(&self, effect: Effect, arguments: &[Value]) -> Outcome<Value> {
        let (context, services) = (self.context, &self.context.services);
        Ok(match effect {
            Effect::NextValue
            | Effect::CurrentValue
            | Effect::LastDrawn
            | Effect::LastValue
            | Effect::SetValue
            | Effect::SequenceState => {
                context::sequence::call(context, self.transaction, effect, arguments, self.drawer()).await?
            }
            Effect::CheckSchema => Box::pin(self.check_schema()).await?,
            Effect::ReleasePasses => Box::pin(context.release_passes(arguments[0].text())).await?.into(),
            Effect::QueueUsage => {
                Box::pin(context.notification_queue_usage(self.transaction.snapshot().await?)).await.into()
            }
            Effect::ExportSnapshot => {
                context.export(self.transaction.export_snapshot().await?, Exporter::Transaction)?.into()
            }
            Effect::TransactionId => (self.transaction.public_id().await? as i64).into(),
            Effect::TransactionStatus => {
                let id = arguments[0].int() as u64;
                let is_own = self.transaction.public_id_if_assigned() == Some(id);
                let outcome = if is_own {
                    Some(transaction::Outcome::InProgress)
                } else if ALWAYS_COMMITTED.contains(&id) {
                    Some(transaction::Outcome::Committed)
                } else {
                    match services.database.outcome(id).await? {
                        // To its client, a REVOKE that is committed is one that is in force.
                        Some(transaction::Outcome::Committed)
                            if !Box::pin(services.is_in_force(id)).await? =>
                        {
                            Some(transaction::Outcome::InProgress)
                        }
                        outcome => outcome,
                    }
                };
                let word = |outcome| match outcome {
                    transaction::Outcome::InProgress => "in progress",
                    transaction::Outcome::Committed => "committed",
                    transaction::Outcome::Aborted => "aborted",
                };
                outcome.map(word).into()
            }
            Effect::Sleep => {
                let seconds = arguments[0].float().clamp(0.0, 1e9);
                let time = Duration::try_from_secs_f64(seconds).unwrap_or_default();
                self.transaction.aside(services.database.sleep(time)).await;
                "".into()
            }
            Effect::Advisory(request) => {
                let lock_timeout = context.settings().lock_timeout;
                let caller = advisory::Caller {
                    services,
                    locks: &context.locks,
                    database: context.database,
                    lock_timeout,
                    reads_at: self.snapshot_before_waits(),
                    starts_afresh: self.runs.can_be_undone_alone.then_some(&self.runs.must_start_afresh),
                };
                let answer = Box::pin(advisory::call(&caller, self.transaction, request, arguments)).await?;
                match request {
                    _ if answer != Value::Bool(false) => {}
                    AdvisoryRequest::Unlock => {
                        context.warn(code::WARNING, "you don't own a lock of type ExclusiveLock")
                    }
                    _ => self.note_refusal(),
                }
                answer
            }
            Effect::CancelBackend | Effect::TerminateBackend => {
                let how = if effect == Effect::CancelBackend { Stop::Statement } else { Stop::Session };
                let negative =
                    |_| Error::new(code::NUMERIC_VALUE_OUT_OF_RANGE, "\"timeout\" must not be negative");
                let timeout = u64::try_from(arguments.get(1).map_or(0, Value::int)).map_err(negative)?;
                let stop =
                    activity::stop(context, arguments[0].int() as i32, how, Duration::from_millis(timeout));
                Box::pin(stop).await?.into()
            }
            Effect::BlockingPids | Effect::IsBlockedBy => {
                if self.waits.get().is_none() {
                    _ = self.waits.set(Box::new(Box::pin(activity::Waits::of_all_gateways(context)).await?));
                }
                let blockers = self.waits.get().expect("it has been set").blockers(arguments[0].int() as i32);
                let is_blocker = |pid: &Value| !pid.is_null() && blockers.contains(&(pid.int() as i32));
                match arguments.get(1) {
                    Some(suspects) => suspects.elements().iter().any(is_blocker).into(),
                    None => blockers.into_iter().collect(),
                }
            }
            Effect::ResetStatements => {
                Box::pin(context.reset_statement_costs()).await?;
                "".into()
            }
            Effect::Size(what) => Box::pin(self.size(what, &arguments[0])).await?,
            Effect::Notify => {
                let [channel, payload] =
                    [0, 1].map(|place| arguments[place].non_null().map_or("", Value::text));
                Box::pin(context.notify(self.transaction, channel, payload)).await?;
                "".into()
            }
            Effect::CurrentLsn => context.current_lsn(self.transaction).await?.into(),
            Effect::CreateSlot | Effect::AdvanceSlot | Effect::DropSlot => {
                Box::pin(self.manage_slot(effect, arguments)).await?
            }
            Effect::RowId => services.row_id(),
        })
    }

    /// As in PostgreSQL, this takes effect at once, whatever becomes of the transaction.
    async fn manage_slot(&self, effect: Effect, arguments: &[Value]) -> Outcome<Value> {
        let (context, name) = (self.context, arguments[0].text());
        context.require_replication(&context.catalog(), "use replication slots")?;
        if context.state.borrow().staged.has_rows() {
            let message = "cannot use a replication slot in a transaction that has loaded rows";
            return Err(Error::new(code::ACTIVE_SQL_TRANSACTION, message).into());
        }
        let lsn = match effect {
            Effect::CreateSlot => {
                let is_temporary = arguments.get(2).is_some_and(Value::bool);
                context.create_slot(name, arguments[1].text(), is_temporary).await?.0
            }
            Effect::AdvanceSlot => context.advance_slot(name, Lsn::of(&arguments[1])).await?,
            _ => return context.drop_slot(name, false).await.map(|()| "".into()),
        };
        let field = |(&(name, ty), value): (&(&str, _), _)| Field { name: name.into(), ty, value };
        Ok(Value::Record(effect.columns().iter().zip([name.into(), lsn.into()]).map(field).collect()))
    }
}
