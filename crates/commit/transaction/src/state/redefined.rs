//! What a transaction has read of the tables that it redefines.
//!
//! PostgreSQL keeps a table's writers out from the moment that it is altered, and migrations rely on that: they copy
//! its rows and drop it, or check a new foreign key against it. Here writers go on until the change commits.
//!
//! Invariant: a transaction that redefines a table commits only if nothing that it has read there has changed, at any
//! isolation level. A writer that commits later fails on the table's guard. So no write falls between the two.

use super::State;
use super::buffer::{Read, Target};
use super::schema::guard_key;
use crate::{Reading, Transaction};
use protocol::row::Columns;
use protocol::{Key, KeyRange, Seldom, TableId, limits};
use std::collections::BTreeMap;

/// Checkers are told of each required read. Past this many reads, a further one requires its whole bucket.
const MOST_EXACT_READS: usize = 4 * limits::KEYS_PER_TURN;

#[derive(Default)]
pub(crate) struct Redefined {
    /// By storage, the table that it belongs to. An entry counts only while the change has not been undone.
    tables: Seldom<BTreeMap<TableId, TableId>>,
    /// Where in the read set each bucket of a storage was last required whole.
    whole_buckets: Seldom<BTreeMap<(TableId, u8), usize>>,
}

impl Redefined {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }
}

impl State {
    fn is_of_redefined_table(&self, storage: TableId) -> bool {
        let table = self.redefined.tables.get(&storage);
        table.is_some_and(|&table| self.writes.get(&guard_key(0, table)).is_some())
    }

    /// Notes a read as required if it is of a redefined table, and otherwise gives its target back.
    pub(super) fn note_if_redefined(&mut self, reading: Reading, target: Target) -> Option<Target> {
        let is_redefined = |&storage: &TableId| self.is_of_redefined_table(storage);
        let Some(storage) = target.start().table().filter(is_redefined) else { return Some(target) };
        let columns = match reading {
            Reading::Columns(columns) | Reading::RequiredMatches(columns) => columns,
            Reading::Untracked | Reading::Candidates(_) => Columns::ALL,
            Reading::Required(_) | Reading::Schema | Reading::Earlier(_) => return Some(target),
        };
        if self.reads.mark() < MOST_EXACT_READS {
            self.reads.push(Read::new(target, columns, true));
            return None;
        }
        let bucket = target.start().bucket();
        let whole = KeyRange::with_prefix(Key::new(bucket, storage, &[]));
        // An undo may have taken that read away, and another may have its place.
        let known = self.redefined.whole_buckets.get(&(storage, bucket));
        let is_whole =
            |read: &Read| read.required && read.columns == Columns::ALL && *read.target.range() == whole;
        if !known.and_then(|&place| self.reads.as_slice().get(place)).is_some_and(is_whole) {
            self.redefined.whole_buckets.insert((storage, bucket), self.reads.mark());
            self.reads.push(Read::new(Target::Range(whole), Columns::ALL, true));
        }
        None
    }
}

impl Transaction {
    /// Counts an [uncounted](Reading::Schema) read of `key` after all, if the transaction has redefined its table.
    pub fn require_if_redefined(&self, key: Key) {
        self.state().note_if_redefined(Reading::Untracked, Target::Key(key));
    }

    /// Goes with a [change](Self::change_schema) of `table`, whose rows and index entries others write in `storages`.
    /// All that the transaction has read there, or goes on to read, is required at its commit.
    pub fn require_reads_of(&self, table: TableId, storages: &[TableId]) {
        let is_too_much = {
            let state = &mut *self.state();
            for &storage in storages {
                // A partition's storage is its parent's too. The earlier of their changes is the last to be undone.
                if !state.is_of_redefined_table(storage) {
                    state.redefined.tables.insert(storage, table);
                }
            }
            let is_there = |read: &Read| read.target.start().table().is_some_and(|it| storages.contains(&it));
            let count = state.reads.iter().filter(|read| !read.required && is_there(read)).count();
            if count <= MOST_EXACT_READS {
                state.reads.require(is_there);
            }
            let is_used = state.schema.guards.iter().any(|guard| guard.table == table);
            count > MOST_EXACT_READS || is_used && !state.reads.is_complete()
        };
        if is_too_much {
            storages.iter().for_each(|&storage| self.require_table(storage));
        }
    }
}
