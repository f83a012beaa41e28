//! The words that every role shares.
//!
//! Nothing here does I/O or knows SQL. Below the gateway the database is one ordered space of
//! [`Key`]s, changed by [`Changes`] that are ordered by [`Epoch`].

mod access;
mod attachment;
mod change;
pub mod codec;
mod detours;
pub mod format;
mod history;
mod id;
mod key;
mod key_set;
pub mod limits;
pub mod message;
mod meter;
mod node;
mod outline;
mod range_map;
pub mod reduce;
pub mod row;
mod seldom;
mod spread;
mod table_id;
pub mod term;
mod throttled;
pub mod timing;
mod topology;

pub use access::{LockMode, Reading};
pub use attachment::{Attachment, FileId};
pub use change::{Change, Changes, ChangesBuilder, Operation};
pub use detours::{Detours, Scout};
pub use format::ClusterVersion;
pub use history::{Ancestry, Basis, CutId, CutsSeen, Link, Relation, SharedCutsSeen, Timeline};
pub use id::{AttemptId, Epoch, Era, Generation, JournalId, NodeId, Position, RangeId, TransactionId};
pub use key::{BUCKETS, Key, KeyRange};
pub use key_set::KeySet;
pub use message::Message;
pub use meter::Meter;
pub use node::{Context, FORKED, Fatal, Node, Report, Time};
pub use range_map::RangeMap;
pub use seldom::{Seldom, Vacant, rarely};
pub use spread::Spread;
pub use table_id::TableId;
pub use throttled::Throttled;
pub use topology::{
    Difference, Join, JournalSpec, Lineage, NodeSpec, PartitionOwner, REPLICAS, ROUTERS_PER_SHARD, RangeSpec,
    Removal, Role, Slot, SlotScope, Standing, Succession, Tier, TierEdges, Topology,
    Update as TopologyUpdate,
};

/// A hash map that iterates in the same order in every run, so that a simulation replays.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// The set that goes with [`HashMap`].
pub type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;
