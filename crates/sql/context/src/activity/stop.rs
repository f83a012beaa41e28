//! `pg_cancel_backend` and `pg_terminate_backend`.

use std::time::Duration;

use catalog::{Oid, SIGNAL_BACKEND, denied};
use types::code;

use super::Listed;
use crate::context::Context;
use crate::failure::Outcome;
use crate::survey::{Question, Stop};

/// How often `pg_terminate_backend` with a timeout looks whether the session has gone.
const LOOK_EVERY: Duration = Duration::from_millis(20);

impl Listed {
    pub(super) fn stop(&self, how: Stop) {
        if how == Stop::Session {
            self.context.activity.terminated.raise();
        }
        // A termination that is held back still cuts short what can be, such as the building of an index.
        if how == Stop::Statement || self.context.activity.uninterruptible.get() > 0 {
            self.canceller.cancel();
        }
    }
}

impl Context {
    /// Fails unless this session may stop those of all these roles.
    pub async fn require_right_to_stop(&self, targets: &[Oid]) -> Outcome<()> {
        // The transaction's own catalog may be older than the other session's role.
        let (services, actor) = (&self.services, self.role());
        let roles =
            services.aside(async |transaction| services.catalog(transaction, self.database).await).await?;
        for &target in targets {
            if roles.is_superuser(target) && !roles.is_superuser(actor) {
                return Err(denied("must be a superuser to stop a superuser's session").into());
            }
            if !roles.acts_as(actor, target) && !roles.acts_as(actor, SIGNAL_BACKEND) {
                return Err(denied(
                    "must be a member of the session's role, or of pg_signal_backend, to stop it",
                )
                .into());
            }
        }
        Ok(())
    }
}

/// False, with a warning, if there is no such session or it is still there after `timeout`.
pub async fn stop(context: &Context, process_id: i32, how: Stop, timeout: Duration) -> Outcome<bool> {
    let Some(target) = context.sessions(Some(process_id)).await.pop() else {
        context.warn(code::WARNING, &format!("PID {process_id} is not a PostgreSQL backend process"));
        return Ok(false);
    };
    context.require_right_to_stop(&[target.role]).await?;
    let services = &context.services;
    if context.survey(Question::Stop(target.key, how)).await.is_empty() {
        return Ok(false);
    }
    if process_id == context.process_id {
        // The statement has stopped itself. It notices that only when it waits, and must not commit first.
        services.database.sleep(Duration::ZERO).await;
    }
    let database = &services.database;
    let deadline = database.now() + timeout;
    while !timeout.is_zero() && context.sessions(Some(process_id)).await.iter().any(|it| it.key == target.key)
    {
        if database.now() >= deadline {
            context.warn(code::WARNING, &format!("backend with PID {process_id} did not terminate in time"));
            return Ok(false);
        }
        context.sleep_aside(LOOK_EVERY).await;
    }
    Ok(true)
}
