//! Tables whose rows a transaction has had committed ahead of itself, because they would not fit in one entry.
//!
//! Such a table is *staged*: its id is known to this transaction alone, so nobody else reads or writes it until
//! the transaction commits and makes the id known.
//!
//! Invariant: if the transaction can still commit, a staged table has not changed since the epoch at which it was last
//! adopted. So it is read at that epoch, whatever the snapshot, and needs no checker's word. Its rows are locked
//! only where they are copies of rows that others can see.

use super::buffer::{Read, Write};
use super::{Savepoint, State, Target};
use crate::commit::machine::Validation;
use crate::state::snapshot::Grounds;
use crate::{Error, Expected, Result, Transaction};
use governor::Pace;
use protocol::message::check::{Counter, RangeRead, ReadWriteSet, Refusal};
use protocol::message::read::Lookup;
use protocol::row::Columns;
use protocol::{Change, Changes, Epoch, Key, KeyRange, Operation, Seldom, TableId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The staged tables of one transaction.
#[derive(Default)]
pub(crate) struct Staged {
    adopted: Seldom<BTreeMap<TableId, Adoption>>,
    /// For each table that is being copied, the epoch up to which [`Transaction::check_table`] has looked.
    watched: Seldom<BTreeMap<TableId, Epoch>>,
    /// For each that is a copy, the table in which others still find its rows.
    originals: Seldom<BTreeMap<TableId, TableId>>,
}

struct Adoption {
    /// All of the table's rows were there at this epoch.
    epoch: Epoch,
    /// Keeps that epoch in use as a snapshot.
    _reader: Transaction,
}

impl Staged {
    pub fn is_empty(&self) -> bool {
        self.adopted.is_empty()
    }

    #[inline]
    fn epoch_of(&self, key: &Key) -> Option<Epoch> {
        if self.adopted.is_empty() {
            None
        } else {
            self.adopted.get(&key.table()?).map(|adoption| adoption.epoch)
        }
    }

    #[inline]
    pub fn contains(&self, key: &Key) -> bool {
        self.epoch_of(key).is_some()
    }

    /// Whether a copy takes the place of `table`.
    pub fn is_copied(&self, table: TableId) -> bool {
        self.originals.values().any(|original| *original == table)
    }

    /// The keys by which others know these rows, unless those are the same.
    #[inline]
    pub fn originals_of(&self, keys: &[Key]) -> Option<Vec<Key>> {
        let original =
            |key: &Key| Some(Key::new(key.bucket(), *self.originals.get(&key.table()?)?, key.columns()));
        let has_any = !self.originals.is_empty() && keys.iter().any(|key| original(key).is_some());
        has_any.then(|| keys.iter().map(|key| original(key).unwrap_or_else(|| key.clone())).collect())
    }

    /// The epoch at which a transaction with this snapshot makes `lookup`.
    #[inline]
    pub fn epoch_for(&self, lookup: &Lookup, snapshot: Epoch) -> Epoch {
        let key = match lookup {
            Lookup::Key(key) => key,
            Lookup::Scan(scan) => &scan.range.start,
            Lookup::Size(keys) => &keys.start,
            Lookup::Merge(merge) => &merge.scan.range.start,
            Lookup::Departures(_) | Lookup::Writes(_) => return snapshot,
        };
        self.epoch_of(key).unwrap_or(snapshot)
    }
}

/// What the caller knows of the changes between two epochs, so that checkers need not be asked.
#[derive(Default)]
pub struct KnownChanges {
    /// The tables that it speaks for.
    pub tables: BTreeSet<TableId>,
    /// Every key of those tables that may have changed.
    pub keys: BTreeSet<Key>,
}

impl KnownChanges {
    fn speaks_for(&self, key: &Key) -> bool {
        key.table().is_some_and(|table| self.tables.contains(&table))
    }

    /// Takes out of `read_write_set` all that is known to be unchanged. Fails with a key that has changed.
    fn settle(&self, read_write_set: &mut ReadWriteSet) -> std::result::Result<(), Key> {
        let keys = read_write_set.keys.iter().filter_map(|(key, _)| self.keys.get(key));
        let ranges = read_write_set.ranges.iter().filter_map(|RangeRead { range, .. }| {
            self.keys.range::<Key, _>(&range.start..).next().filter(|key| range.contains(key))
        });
        if let Some(changed) = keys.chain(ranges).next() {
            return Err(changed.clone());
        }
        read_write_set.keys.retain(|(key, _)| !self.speaks_for(key));
        read_write_set.images.retain(|(key, _)| !self.speaks_for(key));
        read_write_set.counters.retain(|(key, _)| !self.speaks_for(key));
        read_write_set.ranges.retain(|read| !self.speaks_for(&read.range.start));
        Ok(())
    }
}

impl Transaction {
    /// Has the commit store `rows`, each an [`Operation::Load`] or a note, of which checkers learn nothing. Nor do the
    /// transaction's own reads, or its savepoints.
    ///
    /// The caller must [require](Self::require_existence) something that keeps rivals away from these keys: a lease
    /// on their storage, or that the rows from which they are derived do not change.
    pub fn load(&self, rows: &Changes) -> Result<()> {
        let piece_bytes = self.database.config().row_piece_bytes;
        for Change { key, operation, .. } in
            rows.iter().filter(|it| !matches!(it.operation, Operation::Note(_)))
        {
            let Operation::Load(row) = operation else { panic!("{operation:?} among the rows of a load") };
            // Only a put can travel in pieces.
            if row.len() > piece_bytes {
                self.put(key.into(), rows.as_bytes().slice_ref(row))?;
            }
        }
        let state = &mut *self.state();
        assert!(state.loaded.is_empty(), "a transaction loads one batch");
        state.loaded = match state.writes.mark() {
            0 => rows.clone(),
            _ => rows.iter().filter(|change| state.writes.get(&change.key.into()).is_none()).collect(),
        };
        Ok(())
    }

    /// From now on, reads of `table` find what was committed to it by `epoch`. Nobody else may know its id.
    pub fn adopt(&self, table: TableId, epoch: Epoch) {
        let adoption = Adoption { epoch, _reader: self.database.begin_reading_at(epoch) };
        self.state().staged.adopted.insert(table, adoption);
    }

    /// The epoch at which `table` was last adopted, if it is staged.
    pub fn adopted_at(&self, table: TableId) -> Option<Epoch> {
        self.state().staged.adopted.get(&table).map(|adoption| adoption.epoch)
    }

    /// A reader of what the write set lies over in `table`.
    pub fn beneath_writes_to(&self, table: TableId) -> Transaction {
        self.adopted_at(table)
            .map_or_else(|| self.without_own_writes(), |it| self.database.begin_reading_at(it))
    }

    /// Says that `copy` takes the place of `original`. From now on, to lock a row of the one is to lock it in the other.
    pub fn note_copy(&self, copy: TableId, original: TableId) {
        let originals = &mut *self.state().staged.originals;
        originals.insert(copy, originals.get(&original).copied().unwrap_or(original));
    }

    /// The commit fails, at any isolation level, if any key of `table` is written first.
    pub fn require_table(&self, table: TableId) {
        buckets_of(table).for_each(|range| self.require_range(range));
    }

    /// Fails if `table` has been written since the last call, which spares the rest of a long copy. A commit that
    /// [requires](Self::require_table) it would fail too. What the checkers do not know of is left for that to find.
    pub async fn check_table(&self, table: TableId) -> Result<()> {
        let (snapshot, topology) = (self.snapshot().await?, self.database.assigned_topology().await?);
        let (to, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        let from = self.state().staged.watched.insert(table, to).map_or(snapshot, |last| last.max(snapshot));
        let reads: Vec<_> =
            buckets_of(table).map(|it| Read::new(Target::Range(it), Columns::ALL, true)).collect();
        let read_write_sets = self.state().read_write_sets_since(from, Vec::new(), &reads, &topology);
        match self.database.confirm_read_write_sets(read_write_sets, to).await {
            Err(Refusal::Changed(key)) => Err(Error::Conflict(key)),
            _ => Ok(()),
        }
    }

    /// How the write set is divided among tables.
    pub fn written_bytes_by_table(&self) -> BTreeMap<TableId, usize> {
        self.state().writes.bytes_by_table()
    }

    /// The keys of these tables whose rows the transaction has changed, in order.
    pub fn changed_keys(&self, tables: &[TableId]) -> Vec<Key> {
        let state = self.state();
        let changed = state.writes.iter().filter(|(_, it)| !matches!(it, Write::Touch | Write::SharedTouch));
        changed.map(|(key, _)| key).filter(|key| is_in(key, tables)).cloned().collect()
    }

    /// Whether it has changed a row of `table` since `savepoint`.
    pub fn has_changed_since(&self, savepoint: Savepoint, table: TableId) -> bool {
        let changes = |write: &Write| !matches!(write, Write::Touch | Write::SharedTouch);
        self.state().writes.since(savepoint.writes).any(|(key, write)| is_in(key, &[table]) && changes(write))
    }

    /// Takes the reads and writes of these tables out of the transaction, once staged rows have taken their place.
    ///
    /// Each table must be staged itself, or else the caller must go on to require the whole of it. No earlier
    /// savepoint may be rolled back to.
    pub fn forget_tables(&self, tables: &[TableId]) {
        let state = &mut *self.state();
        state.statements.forget_marks(state.snapshot());
        state.writes.forget(|key| is_in(key, tables));
        state.writes.change_list.forget(tables);
        state.reads.forget(|key| is_in(key, tables));
        state.nearby.clear();
        // What it has learned so far refers to the old marks.
        state.predictor = Default::default();
        (state.statement_reads, state.statement_writes) = (state.reads.mark(), state.writes.mark());
    }

    /// Must come before a newer catalog takes the place of the one from which [`Self::catch_up`] would be told what has
    /// changed. Unless checkers have ruled it out, fails if an earlier statement wrote or required one of the `changed` keys.
    pub async fn check_fit_of_schema(&self, changed: impl FnOnce() -> BTreeSet<Key>) -> Result<()> {
        if !self.state().statements.has_passed_unjudged_schema {
            return Ok(());
        }
        let topology = self.database.assigned_topology().await?;
        let known = KnownChanges { keys: changed(), ..KnownChanges::default() };
        let mut read_write_sets =
            self.go_through(|state, pace| state.earlier_read_write_sets(&topology, pace));
        read_write_sets.iter_mut().try_for_each(|(_, it)| known.settle(it)).map_err(|_| Error::SchemaChanged)
    }

    /// Moves the snapshot to `to`, past the commits of the staged tables. It must come before the commit of a
    /// transaction that has adopted any, and no statement may follow it.
    ///
    /// This checks up to `to` just what the commit would have checked, and the commit then checks from there.
    /// Checkers are asked only about what is not `known`, and [storage](super::vouching) if they have forgotten. So
    /// work that has no rival survives their forgetting and their failures, however long it has taken.
    pub async fn catch_up(&self, to: Epoch, mut known: KnownChanges) -> Result<()> {
        let (from, config) = (self.snapshot().await?, self.database.config());
        self.check_guards(from, to)?;
        // A notification's key is named after its transaction.
        known
            .tables
            .extend(self.state().staged.adopted.keys().chain([&TableId::SCHEMA, &TableId::NOTIFICATIONS]));
        // A load's children count as added at its commit. One that has locked a parent must see them all.
        known.tables.extend((!self.state().schema.guards_all).then_some(TableId::PARENT_LOCKS));
        let (mut validation, give_up) =
            (self.state().validation(), self.database.now() + config.commit_timeout);
        loop {
            let topology = self.database.assigned_topology().await?;
            let validated = validation.covers_reads();
            let unsettled = |state: &State, pace: &Pace| {
                let mut read_write_sets =
                    state.earlier_read_write_sets(&topology, &governor::Pace::default());
                read_write_sets.extend(state.read_write_sets_with(
                    &Expected::default(),
                    &topology,
                    validated,
                    config,
                    pace,
                ));
                let settled = read_write_sets.iter_mut().try_for_each(|(_, it)| known.settle(it));
                settled.map(|()| read_write_sets).map_err(|_| Error::SchemaChanged)
            };
            match self.database.confirm_read_write_sets(self.in_turns(unsettled).await?, to).await {
                Ok(()) => break,
                // As in the commit: snapshot isolation allows a stale read, at the price of exclusive deltas.
                Err(Refusal::Changed(_) | Refusal::TooOld) if validation == Validation::ReadsIfUnchanged => {
                    validation = Validation::Writes
                }
                Err(Refusal::Changed(key)) => return Err(Error::changed(key)),
                Err(Refusal::TooOld) => {
                    break Box::pin(self.compare_read_write_sets(&self.in_turns(unsettled).await?, to))
                        .await?;
                }
                Err(_) if self.database.now() >= give_up => return Err(Error::Unavailable("a checker")),
                Err(_) => self.database.sleep(config.ask_again_after).await,
            }
        }
        let state = &mut *self.state();
        let staged_deltas = state.writes.iter().filter_map(|(key, write)| match write {
            Write::Add { counters, .. } if state.staged.contains(key) => {
                Some((key.clone(), counters.iter().map(|it| Counter { as_of: to, ..*it }).collect()))
            }
            _ => None,
        });
        for (key, counters) in Vec::from_iter(staged_deltas) {
            state.writes.rebase(&key, counters);
        }
        if !validation.covers_reads() {
            // Its reads may be stale by now, so the commit must not take them to be valid.
            state.reads.give_up();
        }
        state.move_snapshot(to.max(from), Grounds::Confirmed);
        Ok(())
    }
}

pub(super) fn buckets_of(table: TableId) -> impl Iterator<Item = KeyRange> {
    (0..=u8::MAX).map(move |bucket| KeyRange::with_prefix(Key::new(bucket, table, &[])))
}

fn is_in(key: &Key, tables: &[TableId]) -> bool {
    key.table().is_some_and(|table| tables.contains(&table))
}
