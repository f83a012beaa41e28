//! A gateway's side of the protocol: snapshots, reads, locks and attempts.
//!
//! A [`Database`] is a [`protocol::Node`] like any other. A [`Transaction`] is straight-line async
//! code that leaves requests with it and sleeps until a turn of the node has the answer. Both live
//! on one thread, and neither knows which executor runs it.

pub mod admission;
mod cadence;
mod changed_keys;
mod commit;
mod database;
mod files;
mod group;
mod heed;
mod litter;
mod locks;
mod oneshot;
mod poison;
mod predict;
mod read;
pub mod runs;
mod sequences;
mod slots;
mod state;
mod stopwatch;
mod stream;
mod temporary;
mod trace;

pub use admission::background::Cost;
pub use admission::limiter::{Limiter, Permit};
pub use admission::traffic::Traffic;
pub use cadence::Cadence;
pub use changed_keys::ChangedKeys;
pub use commit::Stop;
pub use commit::outcome::Outcome;
pub use commit::read_write_set::Expected;
pub use database::{Config, Database};
pub use files::{FileSender, PackFile};
pub use group::Grouping;
pub use locks::MOST_LOCKS_OF_BULK_WORK;
pub use locks::Wait;
pub use locks::loaded_parents::parents_guard;
pub use locks::queue_entries::RowLock;
pub use locks::regaining::Regained;
pub use locks::turn::Losses;
pub use predict::{Sender, Shapes, Values};
pub use protocol::message::row_log::Tables;
pub use protocol::{LockMode, Reading};
pub use read::lookups::STORAGE_IS_SLOW;
pub use read::single::SingleRead;
pub use slots::{Arrival, Gather, GatherParts, LogBatch, LogQuery, LogReader, RowChange, resolve};
pub use state::buffer::Addition;
pub use state::change_list::{
    ChangeList, ChangeListReader, Following, Found, MOST_OPTIONAL_STEP_BYTES, Step,
};
pub use state::copies::Succession;
pub use state::departures::WrittenRows;
pub use state::fetched::FetchingApart;
pub use state::found_rows::{FirstRun, FoundRows};
pub use state::gaps::Clashes;
pub use state::moves::{Crossing, Departures};
pub use state::nesting::Outer;
pub use state::past::Past;
pub use state::staged::KnownChanges;
pub use state::versions::RowVersion;
pub use state::{Isolation, Savepoint, Transaction, existence_key};
pub use stream::notifications::{Listener, Notification, Room};
pub use temporary::TemporaryFile;
pub use trace::{Trace, TraceEvent};

use protocol::Key;

pub type Result<T> = std::result::Result<T, Error>;

/// After any error but [`Error::OutcomeUnknown`], nothing has been committed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Not a failure. The snapshot has moved on and the statement's reads and writes are undone:
    /// run it again, without a new [`Transaction::begin_statement`].
    #[error("the statement must be run again")]
    Rerun,
    /// Another transaction changed this key first. 40001.
    #[error("could not serialize access due to concurrent update")]
    Conflict(Key),
    /// 40001.
    #[error("the schema changed during the transaction")]
    SchemaChanged,
    /// See [`Transaction::tell_position`]. 40001.
    #[error(
        "rows or the schema changed between the transaction's snapshot and the position that it was told"
    )]
    BehindToldPosition,
    /// Says what was waited for in vain. 40001.
    #[error("timed out waiting for {0}")]
    Unavailable(&'static str),
    /// 40001.
    #[error("the cluster is overloaded")]
    Overloaded,
    /// Names the machines. 40001.
    #[error("the disks of {0} are full, so rows can only be read or deleted")]
    DisksFull(Box<str>),
    /// 40001.
    #[error("snapshot too old")]
    SnapshotTooOld,
    /// Nobody knows any more which of the rows that a statement had found have been deleted or moved. 40001.
    #[error("could not follow rows that were changed during the statement")]
    RowsUntraceable,
    /// No storage node has the part of the row log that a reader needs next. 55000.
    #[error("the changes that it needs are no longer kept")]
    HistoryLost,
    /// The rows that one exchange with storage brought would not fit in the process. 53200.
    #[error("out of memory for the rows that the statement reads at once")]
    OutOfMemory,
    /// The cluster is [sealed](protocol::Standing::Sealed). 25006.
    #[error("this cluster has handed over to its standby, and takes no more commits")]
    Sealed,
    /// A fault took the lock on this key away before the transaction ended. 40001.
    #[error("a lock was lost before the transaction ended")]
    LockLost(Key),
    /// An earlier failure could not be undone by itself, so no savepoint saves the transaction. 40001.
    #[error("could not serialize access after an earlier failure in this transaction")]
    Doomed,
    /// 40P01.
    #[error("deadlock detected")]
    Deadlock(Key),
    /// Under [`Wait::No`] or [`Wait::For`]. 55P03.
    #[error("could not obtain lock on row")]
    LockNotAvailable(Key),
    /// The caller has stopped a commit between two attempts. 57014.
    #[error("canceling statement due to user request")]
    Interrupted,
    /// 54000.
    #[error("the transaction {0}")]
    TooLarge(&'static str),
    /// A snapshot or a transaction id that the cluster has not reached. 22023.
    #[error("{0} is in the future")]
    InTheFuture(&'static str),
    /// A [`Listener`] cannot go on, and says why. 57P01.
    #[error("notifications have been missed, because {0}")]
    NotificationsMissed(&'static str),
    /// 40003.
    #[error("the outcome of the commit is unknown")]
    OutcomeUnknown,
}

impl Error {
    /// The write set would not fit in one entry of a journal.
    pub const TOO_MANY_WRITES: Error = Error::TooLarge("writes more than 255 MiB");
}
