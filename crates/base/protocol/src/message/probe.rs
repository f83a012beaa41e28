//! Between a storage replica and whoever compares or copies replicas.

use crate::{Epoch, KeyRange};
use serde::{Deserialize, Serialize};

/// Held, like a read, by a replica that is a little behind `snapshot`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub id: u64,
    pub snapshot: Epoch,
    pub question: Question,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// The order digest of the range that got these bounds at `since`.
    Digest { keys: KeyRange, since: Epoch },
    /// The checksum of these rows, or of the first of them.
    Contents(KeyRange),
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
    Contents { contents: Contents, rest: Option<KeyRange> },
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
