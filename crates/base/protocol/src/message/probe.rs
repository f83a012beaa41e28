//! Between a storage replica and whoever compares or copies replicas, or reads their logs.

use super::row_log::{LogPage, ReadLog};
use crate::{Epoch, Era, FileId, Key, KeyRange, Timeline};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Held, like a read, by a replica that is a little behind `snapshot`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub id: u64,
    pub era: Era,
    pub timeline: Timeline,
    pub snapshot: Epoch,
    pub question: Question,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// The order digest of the range that got these bounds at `since`.
    Digest {
        keys: KeyRange,
        since: Epoch,
    },
    /// The checksum of these rows, or of the first of them.
    Contents(KeyRange),
    /// The rows of these keys that changed between `from` and the end of epoch `through`, or the first of them.
    Changes {
        keys: Vec<KeyRange>,
        from: LogPosition,
        through: Epoch,
    },
    RowLog(ReadLog),
    /// Which keys a crash would leave whole, as of `snapshot` or later. The asker is about to delete its own copy.
    Durable,
    /// Whether it can take a large commit after `snapshot`. From version 9 on.
    Room,
    /// From version 10 on.
    TakeFile(FilePiece),
    /// Which of these keys a crash would leave held, as of `snapshot` or later. From version 10 on.
    Holds(KeyRange),
    /// Asks for a [`Loan`] of the first of these keys. From version 10 on.
    Lend(KeyRange),
    /// The bytes of a loan's table from this offset on, or the first of them.
    Piece {
        loan: u64,
        table: u32,
        offset: u64,
    },
    /// As `Contents`, but the store may take a quarter of a second over it. From version 10 on.
    Sweep(KeyRange),
    /// Whether another attachment would hold up its stream, once it has taken in those up to `snapshot`. From version 10 on.
    Crowded,
}

/// The next part of a file that is to be [attached](crate::Attachment).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FilePiece {
    pub file: FileId,
    pub offset: u64,
    pub bytes: Bytes,
    /// The last piece has the XXH3 of them all.
    pub checksum: Option<u64>,
}

/// A place in the order of all changes, which is by epoch and then by key. It means the same to every replica.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    pub epoch: Epoch,
    pub key: Key,
}

impl LogPosition {
    pub fn start_of(epoch: Epoch) -> LogPosition {
        LogPosition { epoch, key: Key::start() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeReply {
    pub id: u64,
    /// `None` if this replica cannot say, for that snapshot.
    pub finding: Option<Finding>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    Digest(u64),
    Contents {
        contents: Contents,
        rest: Option<KeyRange>,
    },
    Changed(Changed),
    /// This replica has these keys, but cannot tell what changed in them so long ago.
    Forgotten(Vec<KeyRange>),
    RowLog(LogPage),
    Durable(Vec<KeyRange>),
    Room(Room),
    /// The piece of a file has been written.
    Received,
    Loan(Loan),
    /// The rows up to this key have to be read as rows.
    NoLoan(Key),
    Piece(Bytes),
    Crowded(bool),
}

/// Some of a store's table files, which have all the rows of `keys`, and no others.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loan {
    pub id: u64,
    pub keys: KeyRange,
    /// The size of each.
    pub table_bytes: Vec<u64>,
    /// The last has newer rows and deletions, which take the place of the others' rows.
    pub has_overlay: bool,
    /// Each row is as it was at some epoch from this one…
    pub after: Epoch,
    /// …to this one.
    pub through: Epoch,
}

/// What a store could take besides all that it has been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The same for all stores on one file system.
    pub disk: u64,
    /// What the store has yet to write. It has been taken off its own free bytes.
    pub unflushed_bytes: u64,
    /// Of its disk, once it has flushed and its old versions have given way.
    pub free_bytes: u64,
    /// How much of that compaction needs.
    pub reserve_bytes: u64,
    /// It has yet to be sent some commits up to the probe's snapshot.
    pub is_behind: bool,
    /// Earlier commits take far more memory than its write buffers have.
    pub is_loaded: bool,
}

/// What some changes were to, and what is there at the probe's snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changed {
    /// The part of the question's keys that this is about.
    pub keys: Vec<KeyRange>,
    /// Parts of tables that were emptied, and are empty still.
    pub emptied: Vec<KeyRange>,
    /// `None` for a row that is gone.
    pub rows: Vec<(Key, Option<Bytes>)>,
    /// Where the changes go on, if there are more.
    pub rest: Option<LogPosition>,
}

/// Sums over rows, so that it does not matter where one answer ends and the next begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    pub rows: u64,
    pub checksum: u64,
}

impl Contents {
    pub fn add(&mut self, other: Contents) {
        self.rows = self.rows.wrapping_add(other.rows);
        self.checksum = self.checksum.wrapping_add(other.checksum);
    }
}
