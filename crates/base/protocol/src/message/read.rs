//! Between a gateway and storage.

use super::probe::LogPosition;
use crate::reduce::{Group, Reduction};
use crate::row::Filter;
use crate::{Epoch, Era, Key, KeyRange, NodeId, TableId, Timeline};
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

/// A client's read, with what a store that is short of time needs to choose among many. From version 11.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedRead {
    pub read: Read,
    /// Once it has waited this long, nobody wants its answer.
    pub millis_left: u16,
    /// Its transaction may be holding up others.
    pub holds_locks: bool,
    /// Another replica may have it too, so it is no sign of demand.
    pub is_repeat: bool,
}

/// The four legs of a read that goes to a cold store by way of a hot one. An answer that is long does not come this way, and
/// is [`Answer::AskAgain`] instead. From version 10 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Relayed {
    Pass { to: NodeId, read: Box<Read> },
    Passed { from: NodeId, read: Box<Read> },
    Return { to: NodeId, reply: ReadReply },
    Returned { from: NodeId, reply: ReadReply },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lookup {
    Key(Key),
    Scan(Scan),
    /// About how much disk these keys take. Replicas may differ about that.
    Size(KeyRange),
    Departures(Box<DepartureQuery>),
    Merge(Box<Merge>),
    /// Answered as [`Lookup::Departures`] is, but every write counts, even one that changed no value. From version 10.
    Writes(Box<DepartureQuery>),
}

/// The same scan in several buckets, of which only the first rows in the order of their columns are wanted.
///
/// The answer is one [`Page`], in that order. Its `rest` is given in the first bucket, and is the rest of every bucket. It
/// may be all that was asked for: storage merges only what it can quickly, and plain scans must then do the work.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Merge {
    /// That of the first bucket, within one table. It has no reduction.
    pub scan: Scan,
    pub last_bucket: u8,
}

impl Merge {
    pub fn buckets(&self) -> std::ops::RangeInclusive<u8> {
        self.scan.range.start.bucket()..=self.last_bucket
    }
}

impl KeyRange {
    /// For a range within one table, the same in another bucket.
    pub fn in_bucket(&self, bucket: u8) -> KeyRange {
        KeyRange { start: self.start.in_bucket(bucket), end: self.end.in_bucket(bucket) }
    }
}

impl Page {
    /// Makes one page of the rows that several buckets have given for `scan`, each at least up to `self.rest`. It keeps
    /// the first of them, as far as no bucket can have another in between.
    pub fn settle(&mut self, scan: &Scan) {
        if let Some(KeyRange { start, end }) = &self.rest {
            self.rows
                .retain(|(key, _)| if scan.reverse { key[1..] >= end[1..] } else { key[1..] < start[1..] });
        }
        self.rows.sort_unstable_by(|(left, _), (right, _)| match scan.reverse {
            true => right[1..].cmp(&left[1..]),
            false => left[1..].cmp(&right[1..]),
        });
        if let Some((next, _)) = self.rows.get(scan.limit as usize) {
            let rest = scan.rest_from(next);
            self.rest = Some(rest);
            self.settle(scan);
        }
    }

    /// Notes that some bucket has this `rest` of `scan`, given in any bucket.
    pub fn leave(&mut self, rest: &KeyRange, scan: &Scan) {
        let rest = rest.in_bucket(scan.range.start.bucket());
        self.rest = self.rest.take().filter(|known| known.covers(&rest)).or(Some(rest));
    }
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
    /// What is left of a scan within one table from `key` on, in its direction. The key may be in any bucket.
    pub fn rest_from(&self, key: &Key) -> KeyRange {
        let (key, range) = (key.in_bucket(self.range.start.bucket()), self.range.clone());
        if self.reverse {
            KeyRange { end: key.successor(), ..range }
        } else {
            KeyRange { start: key, ..range }
        }
    }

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
    /// Ask another replica: this one is far behind, or does not keep the key (for a scan, the first key in its direction).
    /// Before version 11 it also stands for [`Answer::Busy`].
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
    /// This replica has had no time for it, and the others may have no more. From version 11.
    Busy,
}

/// Requests keep waiting for this store. It says so again and again, to all whom it hears from or answers.
/// Placement is told with the [load](super::load::Load), if that has been so since it last asked. From version 11.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Congested;

/// Keeps one snapshot readable beyond the retention, and through restarts, for a minute from each time that it is sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub snapshot: Epoch,
}
