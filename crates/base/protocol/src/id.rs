//! Identifiers and positions, each with a type of its own.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty), $prefix:literal) => {
        number!($(#[$doc])* $name($inner));

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{}{}", $prefix, self.0)
            }
        }
    };
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

number! {
    /// The address of a state machine.
    ///
    /// Members of the topology have small ids that are never reused. A *visitor* (a gateway's
    /// worker, a command-line tool) draws a new id each time it starts, is never dialled, and is
    /// answered over the connection that it opened.
    NodeId(u64)
}

number! {
    /// The number of a cut, and so of a snapshot.
    ///
    /// Epochs rise by about one for each millisecond that the sequencer runs, and skip the numbers
    /// in between. That lets deadlines and retention be said in time. Safety uses only their order.
    Epoch(u64), "e"
}

number! {
    /// One assignment of keys to checkers, named after the cut that began it. A later one is greater.
    Generation(u64), "g"
}

number! {
    /// A stretch of history between two overrides of the sequencer by an operator. An override may lose commits, and
    /// their epochs are then used again. So epochs can be compared only within one era, or up to where it ended.
    Era(u32), "era "
}

number!(JournalId(u32), "j");
number!(RangeId(u64), "r");

impl NodeId {
    const VISITOR: u64 = 1 << 63;

    pub fn visitor(random: u64) -> NodeId {
        NodeId(random | Self::VISITOR)
    }

    pub fn is_visitor(self) -> bool {
        self.0 & Self::VISITOR != 0
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.is_visitor() {
            true => write!(formatter, "v{:x}", self.0 ^ Self::VISITOR),
            false => write!(formatter, "n{}", self.0),
        }
    }
}

impl Epoch {
    /// The number after this one, which may be of no cut.
    pub fn next(self) -> Epoch {
        Epoch(self.0 + 1)
    }

    /// The epoch that is expected about `time` from this one.
    pub fn after(self, time: Duration) -> Epoch {
        Epoch(self.0.saturating_add(time.as_millis() as u64))
    }

    pub fn before(self, time: Duration) -> Epoch {
        Epoch(self.0.saturating_sub(time.as_millis() as u64))
    }

    /// About how long after `earlier` this epoch came.
    pub fn since(self, earlier: Epoch) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl Era {
    /// That of a topology's version, or of a term of the sequencer. Both leap when an era begins.
    pub fn of(number: u64) -> Era {
        Era((number >> 32) as u32)
    }

    pub fn first_number(self) -> u64 {
        u64::from(self.0) << 32
    }
}

impl Generation {
    /// From here on, a generation is an epoch followed by a lot. Below, it is a bare epoch, as in version 8.
    const FIRST_WITH_LOT: u64 = 1 << 62;
    /// This leaves room for a century of epochs.
    const LOT_BITS: u32 = 22;

    /// The one that begins at `epoch`. Two starts from one image use the same epochs, and neither may take the other's
    /// entries for its own. So the name has a part of `lot`, which the sequencer's leader has drawn.
    pub fn new(epoch: Epoch, lot: u32) -> Generation {
        Generation(
            Self::FIRST_WITH_LOT + (epoch.0 << Self::LOT_BITS) + u64::from(lot % (1 << Self::LOT_BITS)),
        )
    }

    pub fn first_epoch(self) -> Epoch {
        Epoch(self.0.checked_sub(Self::FIRST_WITH_LOT).map_or(self.0, |rest| rest >> Self::LOT_BITS))
    }
}

/// A place in a Raft log. Two logs that agree on a position agree on everything before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    pub term: u64,
}

/// One try at committing a transaction. No restart repeats it, since a gateway's id is new each time.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    pub gateway: NodeId,
    pub number: u64,
}

/// A transaction, through all its attempts. The smaller of two is the older.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransactionId {
    pub began: Epoch,
    pub number: u64,
    pub gateway: NodeId,
}

impl fmt::Debug for AttemptId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/a{}", self.gateway, self.number)
    }
}

impl fmt::Debug for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/t{}@{}", self.gateway, self.number, self.began)
    }
}
