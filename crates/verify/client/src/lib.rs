//! A small PostgreSQL client, for the benchmark, the fault test and the importer.
//!
//! It shares no code with the gateway, so it judges Ledgerline as any driver would, and it works against
//! PostgreSQL too. A statement costs one write and, as a rule, one read. Rows are lent to a callback straight
//! from the receive buffer, so a scan of any size allocates nothing.

mod certificates;
mod connection;
mod handshake;
pub mod replication;
mod row;
mod url;
mod wire;

pub use connection::{Connection, Statement};
pub use row::Row;
pub use url::Url;
pub use wire::{Wire, server_error};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The server refused the statement, and said why.
    #[error("{code}: {message}")]
    Server { code: String, message: String },
    /// The connection is of no further use, and the statement may or may not have run.
    #[error("connection failed: {0}")]
    Connection(std::io::Error),
}

// By hand, because a derived one would have the cause printed twice.
impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::Connection(error)
    }
}

/// Unlike the rest of its class, it may answer a statement and leave the connection open.
const BEING_RESTORED: &str = "57P03";

impl Error {
    /// The SQLSTATE. A broken connection has PostgreSQL's code for one.
    pub fn code(&self) -> &str {
        match self {
            Error::Server { code, .. } => code,
            Error::Connection(_) => "08006",
        }
    }

    /// Nothing was committed, and the same transaction may well succeed next time.
    pub fn is_retryable(&self) -> bool {
        matches!(self.code(), "40001" | "40P01" | BEING_RESTORED)
    }

    /// The server went away or is going. If the statement was a commit, it may have taken effect.
    pub fn is_disconnection(&self) -> bool {
        self.code().starts_with("08") || self.code().starts_with("57P") && self.code() != BEING_RESTORED
    }

    /// If the statement was a commit, it may have taken effect.
    pub fn leaves_doubt(&self) -> bool {
        self.is_disconnection() || self.code() == "40003"
    }

    pub fn timed_out() -> Error {
        Error::Connection(std::io::ErrorKind::TimedOut.into())
    }

    pub(crate) fn protocol(problem: impl Into<String>) -> Error {
        Error::Connection(std::io::Error::new(std::io::ErrorKind::InvalidData, problem.into()))
    }
}

/// Gives up on `work` after `limit`. The connection that it used must then be dropped.
pub async fn within<T>(limit: std::time::Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(limit, work).await.unwrap_or_else(|_| Err(Error::timed_out()))
}
