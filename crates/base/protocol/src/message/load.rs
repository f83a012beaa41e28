//! Between placement and the nodes that it gives keys to: storage and checkers.

use crate::{Epoch, Key, KeyRange, KeySet, TableId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetLoad {
    /// Ranges larger than this are to say where their middle is.
    pub large_bytes: u64,
}

/// What one storage node keeps, and where its reads have fallen since it was last asked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Differs after each restart.
    pub process_nonce: u64,
    pub applied: Epoch,
    pub durable: Epoch,
    /// The ranges that it has whole, and would still have after a crash.
    pub ranges: Vec<KeptRange>,
    pub reads_per_second: u64,
    /// What was asked for. Each stands for an equal share of the reads.
    pub reads: Vec<KeyRange>,
    /// How much more it may store before its disk is down to its reserve. `None` if that is not known.
    pub room_bytes: Option<u64>,
    /// The keys of `ranges` of which a slot needs older changes than it would have after a crash.
    pub lacks_log: KeySet,
    /// A long snapshot depends on it, perhaps for ranges that have since moved away.
    pub holds_history: bool,
    /// Its row log has outgrown its bounds, and was trimmed through this epoch although a slot wanted it.
    pub row_log_overrun: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptRange {
    pub keys: KeyRange,
    pub size_bytes: u64,
    /// The key that halves its size, if it is large.
    pub middle: Option<Key>,
}

/// Between placement and storage, in a cluster with [tiers](crate::Tier). From version 10 on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Tables {
    /// The keys lie in one bucket.
    Measure(KeyRange),
    /// About how much disk each table takes of them. Among very many, a small one may count as part of a later one.
    Sizes { keys: KeyRange, sizes: Vec<(TableId, u64)> },
}

/// Between a checker and placement, or the sequencer's leader. None of it bears on safety.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Partitioning {
    GetLoad,
    /// The checks and lock requests since it was last asked. Each of the keys stands for an equal share of them.
    Load {
        requests_per_second: u64,
        keys: Vec<Key>,
    },
    /// The checker may soon be given these keys, and should gather their history. It lapses unless it is repeated.
    Prepare {
        ranges: Vec<KeyRange>,
        through: Epoch,
    },
    /// It has their recent history, at least as far as it was asked.
    Prepared {
        ranges: Vec<KeyRange>,
    },
    /// A standby is heir to these keys, and is to follow them until it is told otherwise. It lapses unless it is repeated.
    /// Since version 10.
    StandBy {
        ranges: Vec<KeyRange>,
    },
}
