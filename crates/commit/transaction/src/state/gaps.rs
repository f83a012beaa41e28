//! A stretch of an index that was read only to see that nothing there clashes with the transaction's own entries.
//!
//! Checkers know nothing of clashes, so they refuse the commit for any new entry there. The caller may then judge that
//! entry itself, and have it left out of the next attempt.

use super::buffer::{Read, Write};
use crate::Transaction;
use protocol::row::Columns;
use protocol::{Key, KeyRange};

impl Transaction {
    /// The keys in `range` at which it has put something.
    pub fn keys_put_within(&self, range: &KeyRange) -> Vec<Key> {
        let is_put = |(key, write): (&Key, &Write)| matches!(write, Write::Put(_)).then(|| key.clone());
        self.state().writes.within(range).filter_map(is_put).collect()
    }

    /// Between two tries of a commit: takes `key` out of the required reads of ranges that looked at no column. False if
    /// there are none, or if reads may be required for another reason.
    pub fn tolerate_in_gaps(&self, key: &Key) -> bool {
        let state = &mut *self.state();
        let is_gap = |read: &Read| read.required && read.columns == Columns::NONE;
        !state.schema.has_own_changes
            && state.statements.are_all_confirmed()
            && state.reads.cut_out(key, is_gap)
    }
}
