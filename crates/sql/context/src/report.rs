//! Errors as a client gets them, with no value that its role may not read.

use catalog::{Object, Oid, Privileges, Table};
use types::{Error, code};

use crate::context::Context;
use crate::failure::{Failure, describe};
use crate::settings::READ_COMMITTED;
use crate::table_locks;

impl Context {
    /// Whether the client may be told something that depends on the rows of the object `oid`, however it was reached: under
    /// a policy, or by a view, a routine, a trigger or a foreign key. Every diagnostic of ours asks this.
    ///
    /// What the catalog lacks counts as hidden. So does what only the owner of the running routine may read.
    pub fn may_be_told_of(&self, oid: Oid) -> bool {
        let (catalog, identity) = (self.catalog(), self.settings().identity);
        let is_shown_to = |role: Oid| {
            let shows_all = |&oid: &Oid| {
                self.is_true(&catalog, |catalog| {
                    matches!(catalog.get(oid), Some(Object::Table(table))
                        if catalog.privileges(role, oid).contains(Privileges::SELECT)
                            && catalog.privileges(role, table.schema).contains(Privileges::USAGE)
                            && catalog.policies_for(role, table).is_none())
                })
            };
            match catalog.get(oid) {
                Some(Object::Table(table)) => shows_all(&oid) || table.ancestors.iter().any(shows_all),
                Some(_) => true,
                None => oid < catalog::FIRST_OID || catalog.is_superuser(role),
            }
        };
        is_shown_to(identity.current) && (!identity.is_borrowed || is_shown_to(identity.session))
    }
}

impl Failure {
    /// What to tell the client.
    pub fn into_error(self, context: &Context) -> Error {
        use transaction::Error as Cause;
        let cause = match self {
            Failure::Sql(error) => return error,
            Failure::Transaction(cause) => *cause,
            Failure::OidsReserved => unreachable!("whoever runs a routine's change of schema runs it again"),
            Failure::EndsTransaction { .. } => {
                unreachable!("whoever lets a procedure end its transaction does so")
            }
            Failure::LiteralsOutdated | Failure::PlanOutdated => Cause::SchemaChanged,
            Failure::TooManyRows => Cause::TOO_MANY_WRITES,
            Failure::CounterMatters => unreachable!("a plan without deltas has no counters"),
        };
        let (code, key) = match &cause {
            Cause::Conflict(key) | Cause::LockLost(key) => (code::SERIALIZATION_FAILURE, Some(key)),
            Cause::Deadlock(key) => (code::DEADLOCK_DETECTED, Some(key)),
            Cause::LockNotAvailable(key) => (code::LOCK_NOT_AVAILABLE, Some(key)),
            Cause::Interrupted => (code::QUERY_CANCELED, None),
            Cause::TooLarge(_) => (code::PROGRAM_LIMIT_EXCEEDED, None),
            Cause::InTheFuture(_) => (code::INVALID_PARAMETER_VALUE, None),
            Cause::OutcomeUnknown => (code::STATEMENT_COMPLETION_UNKNOWN, None),
            Cause::NotificationsMissed(_) => (code::ADMIN_SHUTDOWN, None),
            Cause::OutOfMemory => (code::OUT_OF_MEMORY, None),
            Cause::Sealed => (code::READ_ONLY_SQL_TRANSACTION, None),
            Cause::HistoryLost => (code::OBJECT_NOT_IN_PREREQUISITE_STATE, None),
            _ => (code::SERIALIZATION_FAILURE, None),
        };
        let mut error = Error::new(code, cause.to_string());
        if matches!(cause, Cause::Conflict(_)) && context.is_stricter_than_named() {
            error = error.with_hint(format!(
                "Retry the transaction. READ COMMITTED runs as snapshot isolation here, unless the database's \
                 owner runs ALTER DATABASE ... SET {READ_COMMITTED} = 'postgresql'."
            ));
        }
        if cause == Cause::OutcomeUnknown {
            error = context.name_silent_holder(error);
        }
        if cause == Cause::BehindToldPosition {
            error = error.with_hint(
                "Retry the transaction. To avoid this, call pg_current_wal_lsn() before it reads any table.",
            );
        }
        if cause == Cause::TOO_MANY_WRITES {
            error = error.with_hint(
                "Divide it into several transactions. A transaction may be of any size if the tables that it writes \
                 most are under 16 GB, in no publication, and written by nobody else. Each of its statements must then \
                 write less than 255 MiB, or be a plain COPY, INSERT ... SELECT, UPDATE or DELETE.",
            );
        }
        let catalog = context.catalog();
        if let Cause::LockNotAvailable(key) = &cause
            && let Some(table) = table_locks::table_of(key).and_then(|oid| catalog.get(oid))
        {
            error.message = format!("could not obtain lock on relation \"{}\"", table.identity().2);
        }
        let Some((table, key)) = key.and_then(|key| describe(&key.locked_row(), &catalog, context)) else {
            return error;
        };
        if let Cause::LockNotAvailable(_) = cause {
            error.message = format!("{cause} in relation \"{}\"", table.name);
        }
        let detail = match key.filter(|_| context.may_be_told_of(table.oid)) {
            Some(key) => format!("Key {key} of table \"{}\".", table.name),
            None => format!("A row of table \"{}\".", table.name),
        };
        about(error.with_detail(detail), &table, context)
    }
}

/// Gives an error a detail that shows values of a table, unless the session may not read that table.
pub fn with_values(error: Error, table: &Table, context: &Context, detail: impl FnOnce() -> String) -> Error {
    if context.may_read_all_of(table.oid) { error.with_detail(detail()) } else { error }
}

/// Names the table that an error is about, and its schema.
pub fn about(error: Error, table: &Table, context: &Context) -> Error {
    match context.catalog().get(table.schema) {
        Some(schema) => error.with_schema(schema.identity().2).with_table(&table.name),
        None => error.with_table(&table.name),
    }
}

/// Takes such a detail away again, where it has been given by the rights of another role or to another table.
pub fn without_hidden_values(context: &Context, table: &Table, mut failure: Failure) -> Failure {
    let with_rows =
        [code::NOT_NULL_VIOLATION, code::CHECK_VIOLATION, code::UNIQUE_VIOLATION, code::EXCLUSION_VIOLATION];
    if let Failure::Sql(error) = &mut failure
        && with_rows.contains(&error.code.as_str())
        && !context.may_read_all_of(table.oid)
    {
        error.detail = None;
    }
    failure
}
