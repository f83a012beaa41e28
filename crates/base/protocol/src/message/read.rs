//! Between a gateway and storage.

use super::probe::LogPosition;
use crate::reduce::{Group, Reduction};
use crate::row::Filter;
use crate::{Epoch, Era, Key, KeyRange, TableId, Timeline};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A replica that is a little behind `snapshot` holds the read until it gets there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub id: u64,
    /// That of the sender's topology. A replica that is in another has nothing to say.
    pub era: Era,
    /// The newest that the sender knows. A replica with another history has nothing to say either.
    pub timeline: Timeline,
    pub snapshot: Epoch,
    pub lookup: Lookup,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lookup {
    Key(Key),
    Scan(Scan),
    /// About how much disk these keys take. Replicas may differ about that.
    Size(KeyRange),
    Departures(Box<DepartureQuery>),
}

/// Asks which rows of `table` have left some of `keys`, from a position in the change log to the end of an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DepartureQuery {
    pub table: TableId,
    pub keys: KeyRange,
    pub from: LogPosition,
    pub through: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    pub epoch: Epoch,
    pub from: Key,
    /// The row's new key, unless it was deleted.
    pub to: Option<Key>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Scan {
    pub range: KeyRange,
    pub reverse: bool,
    /// The most rows to return, at least 1.
    pub limit: u32,
    /// Storage ends the page with the row that takes its rows to this size. Keys count too.
    pub enough_bytes: u32,
    /// A row that fails any of these may be left out.
    pub filters: Vec<Filter>,
    /// What storage may make of the rows that pass. A group counts against the limit as a row does.
    pub reduction: Option<Arc<Reduction>>,
    /// It continues a long statement, so it waits its turn behind short reads and leaves the caches alone.
    pub bulk: bool,
}

impl Scan {
    /// Asks for every row of `range`, in order.
    pub fn whole(range: KeyRange) -> Scan {
        Scan {
            range,
            reverse: false,
            limit: u32::MAX,
            enough_bytes: u32::MAX,
            filters: Vec::new(),
            reduction: None,
            bulk: false,
        }
    }
}

/// The beginning of a scan. Storage stops at either limit, at the edge of what it keeps, or when it has
/// done enough work for one turn, so a page may be short or even empty and still have a rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    pub rows: Vec<(Key, Bytes)>,
    /// These stand for rows that a [`Scan::reduction`] has folded.
    pub groups: Vec<Group>,
    /// What is still to be scanned. Always smaller than what was asked for.
    pub rest: Option<KeyRange>,
    /// How many rows storage has looked at to make it, with those that it has filtered out or folded.
    pub examined: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReply {
    /// It comes first, for [`Message::answered_read`](crate::Message::answered_read).
    pub id: u64,
    pub answer: Answer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    Row(Option<Bytes>),
    Page(Page),
    /// Ask another replica: this one is far behind, overloaded, or does not keep the key (for a
    /// scan, the first key in its direction).
    Elsewhere,
    /// This replica no longer has the versions of that snapshot, or that part of the change log.
    TooOld,
    /// Ask again at once. This replica has just sent the same reader as many long rows as it may in one turn.
    /// This answer arrives behind them, so a reader is never sent rows faster than it takes them in.
    AskAgain,
    /// Of the keys asked about, up to the `rest` that this replica does not keep.
    Size {
        bytes: u64,
        rest: Option<KeyRange>,
    },
    /// All that come before the `rest`, from which the next page is to be asked for.
    Departures {
        rows: Vec<Departure>,
        rest: Option<LogPosition>,
    },
}

/// Keeps one snapshot readable beyond the retention, and through restarts, for a minute from each time that it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub snapshot: Epoch,
}
