//! What a READ COMMITTED transaction has read at snapshots that it has left behind.
//!
//! As a rule nothing rests on that. But a migration may copy a table's rows and only then drop the table, and a query
//! takes no lock that would keep writers out in between.
//!
//! Invariant: a transaction that takes something away from a table commits only if nothing that any of its statements
//! has read there has changed since that statement's snapshot, and the table was defined then as it is now.

use super::State;
use super::buffer::{Read, Target};
use super::staged::buckets_of;
use crate::read::holds::InUse;
use crate::{Error, Result, Transaction};
use protocol::row::Columns;
use protocol::{Epoch, Seldom, TableId, limits};
use std::collections::{BTreeMap, BTreeSet};

/// Past this many reads, a further one stands for all of its storage.
const MOST_EXACT_READS: usize = 4 * limits::KEYS_PER_TURN;

#[derive(Default)]
pub(super) struct LeftBehind {
    reads: Vec<(Epoch, Target)>,
    pub(super) before_statement: usize,
    /// For each storage that has further reads, the oldest of their snapshots.
    whole: Seldom<BTreeMap<TableId, Epoch>>,
    /// For each table that is no longer guarded, a snapshot at which it was defined as when it was first used.
    definitions: Seldom<BTreeMap<TableId, Epoch>>,
    /// The names, each after its schema's, that others have since taken from such tables.
    lost_names: Seldom<BTreeSet<[String; 2]>>,
    /// Lets storage [vouch](super::vouching) for the reads, should checkers have forgotten their time.
    first_snapshot: Option<InUse>,
}

impl LeftBehind {
    pub fn note(&mut self, snapshot: Epoch, target: Target) {
        if self.reads.len() < MOST_EXACT_READS {
            self.reads.push((snapshot, target));
        } else if let Some(storage) = target.start().table() {
            let oldest = self.whole.entry(storage).or_insert(snapshot);
            *oldest = snapshot.min(*oldest);
        }
    }

    pub fn begin_statement(&mut self) {
        self.before_statement = self.reads.len();
    }

    pub fn undo_statement(&mut self) {
        self.reads.truncate(self.before_statement);
    }
}

impl State {
    /// Lets the tables that have only been read change from here on.
    pub(super) fn leave_definitions_behind(&mut self) {
        let Some(snapshot) = self.snapshot() else { return };
        for guard in self.schema.guards.iter().filter(|guard| !guard.required) {
            self.left_behind.definitions.entry(guard.table).or_insert(snapshot);
        }
        self.schema.guards.retain(|guard| guard.required);
    }
}

impl Transaction {
    /// Must go with each move of the snapshot.
    pub(super) fn keep_first_snapshot_readable(&self) {
        let left = &mut self.state().left_behind;
        if let (None, Some(&(first, _))) = (&left.first_snapshot, left.reads.first()) {
            left.first_snapshot = Some(self.database.use_snapshot(first));
        }
    }

    /// The tables and views that its earlier statements have only read.
    pub fn tables_left_behind(&self) -> Vec<TableId> {
        self.state().left_behind.definitions.keys().copied().collect()
    }

    /// One of those has been dropped or renamed, so its `name` may come to stand for a table of which nothing was read.
    pub fn note_lost_name(&self, name: [String; 2]) {
        self.state().left_behind.lost_names.insert(name);
    }

    /// Goes with a change that takes something away from what has `name` now, unless the transaction has made that.
    pub fn require_name_not_lost(&self, name: &[String; 2]) -> Result<()> {
        if self.state().left_behind.lost_names.contains(name) { Err(Error::SchemaChanged) } else { Ok(()) }
    }

    /// Goes with a change that takes something away from `table`, whose rows and index entries others write in `storages`.
    /// Its rows may also have been looked for by way of its `ancestors`. At any other level than READ COMMITTED there is
    /// nothing to do, since [`Self::require_reads_of`] covers all reads.
    pub fn require_reads_left_behind(
        &self,
        table: TableId,
        ancestors: impl Iterator<Item = TableId>,
        storages: &[TableId],
    ) -> Result<()> {
        let state = &mut *self.state();
        let left = &state.left_behind;
        let first_use = ancestors.chain([table]).filter_map(|it| left.definitions.get(&it).copied()).min();
        let epochs = first_use.zip(state.snapshot());
        if epochs.is_some_and(|(from, to)| self.database.may_have_changed(table, from, to)) {
            return Err(Error::SchemaChanged);
        }
        let mut targets = BTreeMap::<Epoch, Vec<Target>>::new();
        for (&storage, &snapshot) in storages.iter().filter_map(|it| left.whole.get_key_value(it)) {
            targets.entry(snapshot).or_default().extend(buckets_of(storage).map(Target::Range));
        }
        for (snapshot, target) in &left.reads {
            if target.start().table().is_some_and(|it| storages.contains(&it)) {
                targets.entry(*snapshot).or_default().push(target.clone());
            }
        }
        for (snapshot, targets) in targets {
            state.require_since(snapshot, targets.into_iter().map(|it| Read::new(it, Columns::ALL, true)));
        }
        Ok(())
    }
}
