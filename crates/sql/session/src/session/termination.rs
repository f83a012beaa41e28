//! Ends a session from outside its statements: on an operator's word, or when it has been busy or idle for too long.

use std::cell::Cell;
use std::task::{Poll, ready};
use std::time::Duration;

use context::survey::Status;
use types::{Error, code};

use super::Session;
use super::alarm::Alarm;
use crate::Canceller;

/// Tells whoever runs a session when to drop it, in whatever call it may be.
pub struct Termination {
    requested: context::Termination,
    is_for_replication: bool,
    canceller: Canceller,
    alarm: Alarm,
    /// The last deadline at which the session could not be dropped.
    cancelled_at: Cell<i64>,
}

impl Termination {
    /// Poll it each time after the session, in the same task. It gives the error for the client.
    #[inline]
    pub fn poll(&self, task: &mut std::task::Context) -> Poll<Error> {
        match (self.requested.poll(task), self.deadline()) {
            (Poll::Pending, Some(deadline)) => self.poll_timeout(deadline, task),
            (requested, _) => requested,
        }
    }

    /// That of `transaction_timeout`, in microseconds.
    #[inline]
    fn deadline(&self) -> Option<i64> {
        let context = &self.requested.0;
        let began = context.activity.transaction_began.get().filter(|_| !self.is_for_replication)?;
        // The session may have been preempted in the middle of changing a setting.
        let limit = context.state.try_borrow().ok()?.settings.transaction_timeout?;
        Some(began + limit.as_micros() as i64)
    }

    #[cold]
    fn poll_timeout(&self, deadline: i64, task: &mut std::task::Context) -> Poll<Error> {
        ready!(self.alarm.poll(deadline, &self.requested.0.services, task));
        let error =
            Error::new(code::TRANSACTION_TIMEOUT, "terminating connection due to transaction timeout");
        let ended = self.requested.end_with(error);
        // A commit or a build is not dropped. This cuts short what can be, such as its wait for a lock.
        if ended.is_pending() && self.cancelled_at.replace(deadline) != deadline {
            self.canceller.cancel();
        }
        ended
    }
}

impl Session {
    pub fn termination(&self) -> Termination {
        Termination {
            requested: context::Termination(self.context.clone()),
            is_for_replication: self.is_for_replication,
            canceller: self.canceller.clone(),
            alarm: Alarm::default(),
            cancelled_at: Cell::new(0),
        }
    }

    /// How long the client may now stay silent.
    #[inline]
    pub fn idle_timeout(&self) -> Option<Duration> {
        let settings = self.context.settings();
        if self.is_outside_transactions() { settings.idle_session_timeout } else { settings.idle_timeout }
    }

    /// As in PostgreSQL, whoever holds a new slot's snapshot for others is in a transaction.
    #[inline]
    fn is_outside_transactions(&self) -> bool {
        self.status == Status::Idle && self.exported_snapshot.is_none()
    }

    /// For a client that has been silent for longer than [that](Self::idle_timeout).
    pub fn idle_timeout_error(&self) -> Error {
        let (code, kind) = match self.is_outside_transactions() {
            true => (code::IDLE_SESSION_TIMEOUT, "idle-session"),
            false => (code::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, "idle-in-transaction"),
        };
        Error::new(code, format!("terminating connection due to {kind} timeout"))
    }
}
