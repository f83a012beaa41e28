//! The audit log: logins, denials, uses of slots, and changes of schema and of rights, each with who and from where. And the log of statements.
//!
//! Invariant: a change is logged before its commit is sent, so a crash leaves none without a line.

use std::rc::Rc;

use parser::Syntax;
use tracing::Level;
use types::{Error, Type, Value, code};

use crate::Context;
use crate::failure::{Failure, Outcome};

/// Writes a line that names the session, its user and its client. Strings are quoted, so nobody can forge a line.
#[macro_export]
macro_rules! log_for_session {
    ($target:literal, $level:expr, $context:expr, $($rest:tt)*) => {
        tracing::event!(
            target: $target,
            $level,
            pid = $context.process_id,
            user = $context.user.as_str(),
            database = $context.database_name.as_str(),
            client = $context.activity.client.get().map_or("local".into(), |it| it.to_string()),
            $($rest)*
        )
    };
}

/// A statement that has changed the transaction's catalog.
pub struct Change {
    /// Whose rights it used. Differs from the user after `SET ROLE`, and in a `SECURITY DEFINER` routine.
    role: String,
    command: &'static str,
    statement: String,
}

/// Where the text of a logged statement comes from.
#[derive(Clone, Copy)]
pub enum Origin {
    Client,
    /// Another statement has named or built it, for `EXECUTE`.
    Statement,
}

impl Context {
    /// Follows [`Self::log_statement`]: waits while the log's reader is behind, so that no client can overflow its queue.
    pub async fn keep_pace_with_log(&self) {
        self.services.host.log_surely(&|| {}).await;
    }

    /// A line for `log_statement`.
    #[cold]
    pub fn log_statement<'a>(
        &self,
        origin: Origin,
        text: &str,
        parameters: impl IntoIterator<Item = (&'a Value, Type)>,
    ) {
        let show = |(value, ty): (&Value, Type)| match value {
            Value::Null => "NULL".to_owned(),
            _ => format!("'{}'", crate::failure::show(value, ty, self).replace('\'', "''")),
        };
        let shown = Vec::from_iter(parameters.into_iter().map(show));
        let (statement, parameters) =
            (&*parser::without_passwords(text), (!shown.is_empty()).then(|| shown.join(", ")));
        let what = match origin {
            Origin::Client => "a statement",
            Origin::Statement => "a nested statement",
        };
        log_for_session!("statement", Level::WARN, self, statement, parameters, "running {what}");
    }

    /// Keeps a change for the log until the commit, so that one which is undone or run again leaves no trace.
    pub fn audit_change(&self, command: &'static str, statement: impl FnOnce() -> Syntax) {
        if tracing::enabled!(target: "audit", Level::INFO) {
            // A string may be a password.
            let text = parser::print_without_strings(statement());
            let role = self.settings().identity.current;
            let role = self.catalog().role(role).map_or_else(|| role.to_string(), |it| it.name.clone());
            let change = Change { role, command, statement: text.unwrap_or_default() };
            self.state.borrow_mut().staged.audited.push(Rc::new(change));
        }
    }

    #[inline]
    pub fn has_audited_changes(&self) -> bool {
        !self.state.borrow().staged.audited.is_empty()
    }

    /// Logs the changes that are about to be committed. If that fails, they must not be.
    pub async fn audit_commit(&self) -> Outcome<()> {
        let log = || self.state.borrow().staged.audited.iter().for_each(|change| self.log_change(change));
        if self.services.host.log_surely(&log).await {
            return Ok(());
        }
        let error =
            Error::new(code::IO_ERROR, "could not write the audit log, so the change was not committed");
        Err(error
            .with_hint("Check the reader of this gateway's standard error, or use another gateway.")
            .into())
    }

    #[cold]
    fn log_change(&self, Change { role, command, statement }: &Change) {
        log_for_session!("audit", Level::INFO, self, role, command, statement, "committing a change");
    }

    #[cold]
    pub fn audit_outcome(&self, failure: Option<&Failure>) {
        let outcome = match failure {
            None => "committed",
            Some(failure) if failure.is_in_doubt() => "unknown",
            Some(_) => "failed",
        };
        log_for_session!("audit", Level::INFO, self, outcome, "ended a commit of changes");
    }

    #[cold]
    pub fn audit_denial(&self, error: &Error) {
        // A routine can raise any text.
        let reason =
            &error.message[..error.message.floor_char_boundary(protocol::limits::SHORT_MESSAGE_BYTES)];
        log_for_session!("audit", Level::INFO, self, reason, "denied a statement");
    }

    /// It is logged before it is tried, since no rollback undoes it.
    pub(crate) fn audit_slot(&self, action: &str, slot: &str) {
        log_for_session!("audit", Level::INFO, self, action, slot, "using a replication slot");
    }

    pub(crate) fn audit_login(&self) {
        let (application, password) = (self.show("application_name").unwrap_or_default(), self.gave_password);
        log_for_session!("audit", Level::INFO, self, application, password, "logged in");
    }

    pub(crate) fn audit_logout(&self) {
        log_for_session!("audit", Level::INFO, self, "logged out");
    }
}
