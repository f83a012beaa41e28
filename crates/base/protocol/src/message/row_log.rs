//! Between storage and a reader of its row log, which is the committed stream kept on disk for [slots](crate::Slot).
//!
//! The log has the changes as they were committed, deltas included. Before a key's changes in an epoch stands the
//! row that they found, as a `Put` by [`FOUND`]. So a reader can work out every version, and a long row that takes a
//! hundred deltas in one epoch is still logged once.

use super::probe::LogPosition;
use crate::{AttemptId, Changes, Epoch, KeySet, NodeId, TableId};
use serde::{Deserialize, Serialize};

/// Stands in for whoever wrote the row that an epoch found. No real attempt has this id.
pub const FOUND: AttemptId = AttemptId { gateway: NodeId(0), number: 0 };

/// Asks for the log from `from` to the end of the probe's snapshot, or for its first page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadLog {
    pub keys: KeySet,
    pub tables: Tables,
    pub from: LogPosition,
    /// If not, the row that an epoch found is sent only where a delta needs it.
    pub wants_old_rows: bool,
}

/// Whose changes a reader wants.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tables {
    All,
    Only(Vec<TableId>),
}

impl Tables {
    pub fn include(&self, key: &[u8]) -> bool {
        match self {
            Tables::All => true,
            Tables::Only(tables) => tables.iter().any(|table| key[1..].starts_with(&table.0.to_be_bytes())),
        }
    }
}

/// All that was asked for about `keys`, up to `rest`. A key's changes in one epoch are never divided.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPage {
    /// The node has trimmed its log past where the question begins, because the log outgrew its bounds.
    pub is_overrun: bool,
    /// The part of the question's keys that this node has logged.
    pub keys: KeySet,
    /// Those of the others that it is fetching from other nodes…
    pub awaited: KeySet,
    /// …and those that it should have had, but has trimmed or has found nowhere.
    pub lost: KeySet,
    /// It has nothing of the others up to this epoch, or with `None` up to any.
    pub lacks_through: Option<Epoch>,
    /// In order. A large epoch is in several parts.
    pub changes: Vec<(Epoch, Changes)>,
    pub rest: LogPosition,
}
