//! The ids of tables, and the list of all that are reserved, in order of number.
//!
//! An id is part of every stored key, so none ever changes its meaning. Reserve a new one here and nowhere else.

use serde::{Deserialize, Serialize};

/// A table or an index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

impl TableId {
    /// One key for each gateway. Entries mark it, and nothing is stored.
    pub const RECEIPTS: TableId = TableId(1);
    /// The guards of tables, and the keys that announce other changes of schema. Nothing is stored.
    pub const SCHEMA: TableId = TableId(2);
    /// Whether a transaction committed, for those whose id a client asked for.
    pub const OUTCOMES: TableId = TableId(3);
    /// Large commits lock these to take turns. Nothing is ever written.
    pub const LANES: TableId = TableId(4);
    /// The rights that gateways use without asking. They are of this cluster's processes, so no backup has them.
    pub const PASSES: TableId = TableId(5);
    /// Deleting a key of this table empties another table at once. See [`Key::to_empty`]. Nothing is stored.
    pub const EMPTIED: TableId = TableId(9);
    /// A load whose rows are attached as files notes them here, in compressed blocks. Only the row log keeps it. From version 10 on.
    pub const RUNS: TableId = TableId(11);
    /// Each key is one notification, which its transaction touches. Nothing is stored. The row log keeps the order of those
    /// transactions, which they note under one key.
    pub const NOTIFICATIONS: TableId = TableId(12);
    /// What transactions did step by step, which they note under keys of their own. Only the row log keeps it.
    pub const CHANGE_LISTS: TableId = TableId(13);
    /// Each batch of a load notes here which places its rows have in the load. Only the row log keeps it.
    pub const PLACES: TableId = TableId(14);
    /// One row in each bucket while a backup is being restored, which says how far that has got.
    pub const RESTORE_CURSORS: TableId = TableId(15);

    /// SQL may use the ids from here up to, but not including, `u32::MAX`.
    pub const FIRST_FOR_SQL: TableId = TableId(16);
    /// The objects of the catalog.
    pub const CATALOG: TableId = TableId(16);
    /// The positions of sequences.
    pub const SEQUENCES: TableId = TableId(17);
    /// The storage of dropped tables and indexes that has yet to be emptied, and the positions and rights that have yet to be deleted.
    pub const RETIRED: TableId = TableId(18);
    /// Keys that stand for advisory locks. Nothing is stored.
    pub const ADVISORY_LOCKS: TableId = TableId(19);
    /// The first oids that nobody has reserved.
    pub const OID_COUNTER: TableId = TableId(20);
    /// Keys that stand for the names of objects. Nothing is stored.
    pub const NAMES: TableId = TableId(21);
    /// The hidden storage that loads are filling.
    pub const LEASES: TableId = TableId(22);
    /// Keys that stand for locks on whole tables. Each begins with its table's id. Nothing is stored.
    pub const TABLE_LOCKS: TableId = TableId(23);
    /// When `LOCK TABLE` has last kept writers out, in a bounded number of rows that all tables share.
    pub const LOCK_TRACES: TableId = TableId(24);
    /// Keys that new children share with `FOR UPDATE` of their parent. See [`crate::Key::parent_lock`]. Nothing is stored.
    pub const PARENT_LOCKS: TableId = TableId(25);
    /// Keys that say that an update of a row has relied on having that row to itself. Nothing is stored. From version 11 on.
    pub const TURNS: TableId = TableId(26);

    /// Users' tables and indexes begin here. Below are SQL's own: the catalog, sequences and locks.
    pub const FIRST_FOR_USERS: TableId = TableId(16_384);

    /// Whether all that the row log has of it are notes, which leave no row.
    pub fn has_only_notes(self) -> bool {
        matches!(self, TableId::RUNS | TableId::NOTIFICATIONS | TableId::CHANGE_LISTS | TableId::PLACES)
    }
}
