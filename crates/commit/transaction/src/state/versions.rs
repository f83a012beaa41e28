//! Telling whether the transaction itself has written a row since some moment, for a cursor that has locked it.

use super::buffer::Write;
use crate::Transaction;
use protocol::Key;

/// What the transaction had written to a row at some moment.
pub struct RowVersion {
    key: Key,
    write: Option<Write>,
}

impl RowVersion {
    pub fn key(&self) -> &Key {
        &self.key
    }
}

impl Transaction {
    pub fn version_of(&self, key: Key) -> RowVersion {
        RowVersion { write: self.state().writes.get(&key).cloned(), key }
    }

    /// Whether the transaction has changed the row at `key` at all.
    pub fn has_written(&self, key: &Key) -> bool {
        replaces(self.state().writes.get(key), None)
    }

    /// A write that has been rolled back does not count, and one that leaves the same values does.
    pub fn has_replaced(&self, version: &RowVersion) -> bool {
        replaces(self.state().writes.get(&version.key), version.write.as_ref())
    }
}

pub(super) fn replaces(now: Option<&Write>, then: Option<&Write>) -> bool {
    match (now, then) {
        (None | Some(Write::Touch | Write::SharedTouch), _) => false,
        // The older write keeps its row alive, so no other can be at that address.
        (Some(Write::Put(now)), Some(Write::Put(then))) => now.as_ptr() != then.as_ptr(),
        (Some(now @ Write::Add { .. }), Some(then @ Write::Add { .. })) => !now.amounts().eq(then.amounts()),
        _ => true,
    }
}
