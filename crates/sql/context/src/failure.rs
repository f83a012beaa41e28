//! Why a statement stopped, sorted by what the session does next.

use std::rc::Rc;

use catalog::{Catalog, IndexKind, KeySource, Table};
use protocol::Key;
use transaction::{Isolation, Transaction};
use types::{Environment, Error, code, to_text};

pub type Outcome<T> = Result<T, Failure>;

#[derive(Debug)]
pub enum Failure {
    /// Tell the client.
    Sql(Error),
    /// Run the statement or the transaction again if that can go unseen, or else tell the client.
    Transaction(Box<transaction::Error>),
    /// The value of a counter matters after all. Run the statement again without deltas.
    CounterMatters,
    /// A routine's change of schema has had to wait for oids. Undo that change alone, and make it again.
    OidsReserved,
    /// An UPDATE or a DELETE would not fit in one commit. Undo it, and run it as a rewrite of its table.
    TooManyRows,
    /// A statement has been planned again before doing anything, and its literals now have other types. Read them afresh.
    LiteralsOutdated,
    /// Under READ COMMITTED, a table changed while the statement waited. It has been undone. Plan it again.
    PlanOutdated,
    /// A procedure has been [suspended](crate::suspension). End the transaction, and run the statement again in the next.
    EndsTransaction { commits: bool, chains: bool },
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Sql(error)
    }
}

impl From<transaction::Error> for Failure {
    fn from(error: transaction::Error) -> Failure {
        Failure::Transaction(Box::new(error))
    }
}

/// Runs code that the statement's limits, or a cancel, may end at any of its checkpoints.
pub fn stoppable<T>(code: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    governor::stoppable(code).map_err(types::stopped)?
}

/// `error`, for a request that has committed something. Any code that would say otherwise becomes 40003.
pub fn after_commit(error: Error) -> Error {
    if ![
        code::SERIALIZATION_FAILURE,
        code::DEADLOCK_DETECTED,
        code::ADMIN_SHUTDOWN,
        code::TRANSACTION_TIMEOUT,
    ]
    .contains(&error.code.as_str())
    {
        return error;
    }
    Error::new(
        code::STATEMENT_COMPLETION_UNKNOWN,
        format!("only a part of the request was committed: {}", error.message),
    )
    .with_hint("To send all of it again would repeat that part.")
}

impl Failure {
    /// `error`, unless it may come from rows that a lock should have kept from changing, and a fault has taken a lock
    /// away. Only READ COMMITTED sees such rows. The client is then told of the loss, which a retry mends.
    pub async fn confirmed(error: Error, transaction: &Transaction) -> Failure {
        // The classes of connections, missing features, syntax and rights, limits, and cancels.
        let is_about_rows = !["08", "0A", "42", "53", "54", "57"].contains(&&error.code.as_str()[..2]);
        if is_about_rows
            && transaction.isolation() == Isolation::ReadCommitted
            && transaction.has_locks()
            && let Err(lost) = Box::pin(transaction.confirm_locks_so_far()).await
        {
            return lost.into();
        }
        error.into()
    }

    pub fn is_rerun(&self) -> bool {
        matches!(self, Failure::Transaction(error) if **error == transaction::Error::Rerun)
    }

    pub fn is_schema_change(&self) -> bool {
        matches!(self, Failure::Transaction(error) if **error == transaction::Error::SchemaChanged)
    }

    /// Whether the transaction lost to another, and a fresh one would likely get through.
    pub fn is_conflict(&self) -> bool {
        use transaction::Error::{Conflict, Deadlock, LockLost, SchemaChanged};
        matches!(self, Failure::Transaction(error) if matches!(**error, Conflict(_) | Deadlock(_) | LockLost(_) | SchemaChanged))
            || matches!(self, Failure::PlanOutdated)
    }

    /// Whether the transaction may have committed.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self, Failure::Transaction(error) if **error == transaction::Error::OutcomeUnknown)
    }

    /// Whether a statement has more rows, or more index entries for them, than one commit holds.
    pub fn is_too_many_rows(&self) -> bool {
        match self {
            Failure::Transaction(error) => **error == transaction::Error::TOO_MANY_WRITES,
            other => matches!(other, Failure::TooManyRows),
        }
    }

    pub fn is_too_old(&self) -> bool {
        matches!(self, Failure::Transaction(error) if **error == transaction::Error::SnapshotTooOld)
    }

    pub fn is_behind_told_position(&self) -> bool {
        matches!(self, Failure::Transaction(error) if **error == transaction::Error::BehindToldPosition)
    }

    pub fn is_lost_lock(&self) -> bool {
        matches!(self, Failure::Transaction(error) if matches!(**error, transaction::Error::LockLost(_)))
    }

    pub fn is_deadlock(&self) -> bool {
        matches!(self, Failure::Transaction(error) if matches!(**error, transaction::Error::Deadlock(_)))
    }

    pub fn is_lock_not_available(&self) -> bool {
        matches!(self, Failure::Transaction(error) if matches!(**error, transaction::Error::LockNotAvailable(_)))
    }

    pub fn is_timeout(&self) -> bool {
        use transaction::Error::{Overloaded, SnapshotTooOld, Unavailable};
        matches!(self, Failure::Transaction(error) if matches!(**error, Unavailable(_) | Overloaded | SnapshotTooOld))
    }
}

/// The table that a key belongs to, and the key in SQL's terms.
pub fn describe(
    key: &Key,
    catalog: &Catalog,
    environment: &dyn Environment,
) -> Option<(Rc<Table>, Option<String>)> {
    // The console asks too, where a panic in some type's code would end the whole gateway.
    governor::contained(|| describe_unguarded(key, catalog, environment))?
}

fn describe_unguarded(
    key: &Key,
    catalog: &Catalog,
    environment: &dyn Environment,
) -> Option<(Rc<Table>, Option<String>)> {
    let storage = key.table()?.0;
    let (table, index) = catalog
        .tables()
        .find_map(|table| Some((table, table.indexes.iter().find(|index| index.storage == storage)?)))?;
    let (mut rest, mut names, mut values) = (key.columns(), Vec::new(), Vec::new());
    for (position, key) in index.keys.iter().enumerate().filter(|_| index.kind != IndexKind::RowId) {
        let KeySource::Column(place) = key.source else { break };
        let column = &table.columns[place];
        let Ok(mut value) = index.stored_order(position).decode(column.ty, &mut rest) else { break };
        let collation = key.collation.or(column.collation).or(catalog.default_collation().ok());
        if column.ty.is_collatable() && collation.and_then(types::Collation::if_it_orders).is_some() {
            value = types::Collation::from_sort_key(&value);
        }
        names.push(column.name.as_str());
        values.push(show(&value, column.ty, environment));
    }
    let key = (!names.is_empty()).then(|| format!("({})=({})", names.join(", "), values.join(", ")));
    Some((table.clone(), key))
}

/// A value as an error's detail gives it.
pub fn show(value: &types::Value, ty: types::Type, environment: &dyn Environment) -> String {
    if value.is_null() {
        "null".into()
    } else {
        to_text(value, ty, environment).unwrap_or_default().to_string()
    }
}
