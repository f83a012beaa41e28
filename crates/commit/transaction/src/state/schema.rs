//! Ordering a transaction against changes of the tables that it uses, and against no others.
//!
//! Each table has a *guard* key in every bucket, and a change of the table touches all 256. A commit
//! validates one of them, in a bucket that it writes anyway, so it asks no further checker. Every
//! gateway streams the guards of one bucket, so it knows which tables changed when.
//!
//! The caller works from a catalog, which a refresh may leave behind the snapshot.
//!
//! Invariant: no table that the transaction has used changed between the epoch of that catalog and
//! the snapshot. A refresh that would break this fails, and so does a use that would. From the
//! snapshot to the commit, the checkers answer for the guards.

use crate::state::State;
use crate::stream::announcement;
use crate::{Database, Error, Result, Transaction};
use protocol::{Epoch, Key, KeyRange, TableId};
use smallvec::SmallVec;
use std::collections::BTreeSet;
use std::time::Duration;

/// A routine that makes up a new name each time would otherwise be run again without end.
const MOST_IDLE_CATCH_UPS: u32 = 3;

/// What a transaction assumes about the schema.
#[derive(Default)]
pub(crate) struct SchemaUse {
    /// The epoch of the caller's catalog, if a refresh has moved the snapshot on from there.
    pub catalog_epoch: Option<Epoch>,
    pub guards: SmallVec<[Guard; 4]>,
    conditional: Vec<ConditionalGuards>,
    /// A table was used by a definition that it no longer has, so the transaction can only fail.
    is_outdated: bool,
    /// How many guards are required.
    pub required: u32,
    /// The same when the statement began, unless the transaction was outdated then.
    required_before_statement: Option<u32>,
    /// The transaction has written to the catalog.
    pub has_own_changes: bool,
    /// See [`Transaction::announce_schema`].
    pub announces: bool,
    /// It has locked a parent, so its commit validates every guard. A load of children leaves no marks at their parents,
    /// but it changes their table.
    pub guards_all: bool,
    /// How often the statement has been run again by [`Transaction::catch_up_with_schema`] without getting a newer schema.
    pub idle_catch_ups: u32,
}

/// A table whose definition the transaction has used.
pub(crate) struct Guard {
    pub table: TableId,
    /// Every commit validates it. Otherwise it is validated whenever reads are.
    pub required: bool,
    /// How many others were required before it.
    rank: u32,
}

/// See [`Transaction::guard_schemas_once_used`].
struct ConditionalGuards {
    tables: Vec<TableId>,
    once_used: BTreeSet<TableId>,
    /// As that of a [`Guard`].
    rank: u32,
}

impl SchemaUse {
    /// The tables of the conditional guards that have come into force.
    pub fn conditionally_guarded(&self) -> impl Iterator<Item = TableId> {
        let is_in_force =
            |it: &&ConditionalGuards| self.guards.iter().any(|guard| it.once_used.contains(&guard.table));
        self.conditional.iter().filter(is_in_force).flat_map(|it| it.tables.iter().copied())
    }

    pub fn has_conditional_guards(&self) -> bool {
        !self.conditional.is_empty()
    }

    /// Adds the guards of another transaction, whose catalog is the same.
    pub fn absorb(&mut self, other: &SchemaUse) {
        for &Guard { table, required, .. } in &other.guards {
            self.add(table, required);
        }
    }

    fn add(&mut self, table: TableId, required: bool) {
        let new = Guard { table, required, rank: self.required };
        match self.guards.iter_mut().find(|guard| guard.table == table) {
            Some(guard) if guard.required => return,
            Some(guard) => *guard = new,
            None => self.guards.push(new),
        }
        self.required += u32::from(required);
    }

    pub fn begin_statement(&mut self) {
        self.idle_catch_ups = 0;
        self.required_before_statement = (!self.is_outdated).then_some(self.required);
    }

    /// For an undo of all writes and locks since only `count` guards were required.
    pub fn require_only_first(&mut self, count: u32) {
        self.guards.iter_mut().for_each(|guard| guard.required &= guard.rank < count);
        self.conditional.retain(|it| it.rank < count);
        self.required = self.required.min(count);
    }

    pub fn check_current(&self) -> Result<()> {
        if self.is_outdated { Err(Error::SchemaChanged) } else { Ok(()) }
    }
}

impl Transaction {
    /// Snapshots of one [`crate::Database`] that have the same version have the same schema. It does not
    /// count this transaction's own changes, and a refresh alters it only by way of [`Self::advance_schema`].
    pub async fn schema_version(&self) -> Result<Epoch> {
        let snapshot = self.working_snapshot().await?;
        let catalog_epoch = self.state().schema.catalog_epoch;
        Ok(self.database.schema_log(|log| log.version(catalog_epoch.unwrap_or(snapshot))))
    }

    /// Says that from now on the caller uses the catalog as of the present snapshot. Returns whether that
    /// differs from the one that it had. A rollback to a savepoint undoes this.
    pub fn advance_schema(&self) -> bool {
        let State { snapshot, schema, .. } = &mut *self.state();
        let (Some(old), Some(new)) = (schema.catalog_epoch.take(), snapshot.epoch()) else { return false };
        self.database.schema_log(|log| log.version(old) != log.version(new))
    }

    /// A reader at the same snapshot, for loading the catalog that other transactions may share.
    pub fn without_own_writes(&self) -> Transaction {
        self.database.begin_reading_at(self.state().snapshot().expect("the catalog has been loaded before"))
    }

    /// Must come before reading `table`. Its definition then counts as one of the transaction's reads.
    pub fn use_schema(&self, table: TableId) {
        self.guard(table, false);
    }

    /// Must go with writing or locking rows of `table`. At any isolation level, the commit fails if its definition changes.
    pub fn guard_schema(&self, table: TableId) {
        self.guard(table, true);
    }

    /// As [`Self::guard_schema`] for all of `tables`, but only if the transaction uses one of `once_used`, earlier or later.
    /// Either way the snapshot passes no change of them.
    pub fn guard_schemas_once_used(&self, tables: Vec<TableId>, once_used: BTreeSet<TableId>) {
        let is_used = self.state().schema.guards.iter().any(|guard| once_used.contains(&guard.table));
        if is_used || tables.iter().any(|&table| self.has_outrun_definition(table)) {
            tables.into_iter().for_each(|table| self.guard_schema(table));
        } else if !tables.is_empty() {
            let schema = &mut self.state().schema;
            schema.conditional.push(ConditionalGuards { tables, once_used, rank: schema.required });
            schema.required += 1;
        }
    }

    /// The tables whose definitions it has used, and for each whether that was to write or lock.
    pub fn used_tables(&self) -> Vec<(TableId, bool)> {
        self.observed_state().schema.guards.iter().map(|guard| (guard.table, guard.required)).collect()
    }

    /// Whether `table` may have changed between the caller's catalog and the snapshot, so that to use it would fail.
    pub fn has_outrun_definition(&self, table: TableId) -> bool {
        let state = self.state();
        let epochs = state.schema.catalog_epoch.zip(state.snapshot());
        epochs.is_some_and(|(from, to)| self.database.may_have_changed(table, from, to))
    }

    /// The schema versions of the caller's catalog and of the newest snapshot that the statement has been at, if they differ.
    pub fn outrun_schema_versions(&self) -> Option<[Epoch; 2]> {
        let state = self.state();
        let (from, to) = state.schema.catalog_epoch.zip(state.statements.newest.max(state.snapshot()))?;
        Some(self.database.schema_log(|log| [log.version(from), log.version(to)]))
            .filter(|[old, new]| old != new)
    }

    fn guard(&self, table: TableId, required: bool) {
        let State { snapshot, schema, statements, trace, .. } = &mut *self.state();
        trace.note_table(table);
        // The snapshot will go on to the newest that it has been at, with no further look at the guards.
        let snapshot = statements.newest.filter(|_| required).or(snapshot.epoch());
        if let (Some(from), Some(to)) = (schema.catalog_epoch, snapshot) {
            schema.is_outdated |= self.database.schema_log(|log| log.may_have_changed(table, from, to));
        }
        schema.add(table, required);
    }

    /// Must go with a change of the definition of `table`. It gives every gateway a new schema version,
    /// and fails the transactions that guard `table` and have not yet committed.
    pub fn change_schema(&self, table: TableId) {
        let slices = || self.state().writes.mark() / governor::STEPS_PER_SLICE;
        let (slices_before, mut state) = (slices(), self.state());
        state.schema.has_own_changes = true;
        (0..=u8::MAX).for_each(|bucket| state.writes.touch(&guard_key(bucket, table)));
        drop(state);
        // One statement may change thousands of partitions.
        if slices() > slices_before && slices_before > 0 {
            self.give_way();
        }
    }

    /// Whether it has written to the catalog, even if that has been undone.
    pub fn has_changed_schema(&self) -> bool {
        self.state().schema.has_own_changes
    }

    /// Has its commit give every gateway a new schema version, and tell which rows of the catalog differ there. That conflicts
    /// with nobody. It is for one who writes such rows, and only if no others have been written unannounced that must be seen too.
    pub fn announce_schema(&self) {
        let schema = &mut self.state().schema;
        (schema.has_own_changes, schema.announces) = (true, true);
    }

    /// Due at the commit.
    pub(crate) fn touch_announcement(&self) {
        let state = &mut *self.state();
        let catalog = KeyRange::with_prefix(Key::new(0, TableId::CATALOG, &[]));
        if state.schema.announces && state.writes.keys_within(&catalog).next().is_some() {
            let name = announcement::name(state.id, state.writes.keys_within(&catalog));
            (0..=u8::MAX).for_each(|bucket| state.writes.touch(&Key::new(bucket, TableId::SCHEMA, &name)));
        }
    }

    /// Fails with [`Error::Rerun`] if the schema has changed since the caller's catalog. The snapshot has then
    /// moved past the change, unless something that the transaction has seen keeps it where it is.
    ///
    /// A first statement that has queued long is moved on too. In a long queue for one name, each would
    /// otherwise find its snapshot too old when its lock was granted, and none would ever commit.
    pub async fn catch_up_with_schema(&self) -> Result<()> {
        let (latest, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        self.snapshot().await?;
        let waited = std::mem::take(&mut self.state().queue_entries.waited);
        let has_aged = self.state().is_first_statement() && waited > self.database.config().ask_again_after;
        let is_current = self.schema_version().await? == self.database.schema_log(|log| log.version(latest));
        // The commit finds out if the change is outdated.
        if is_current && !has_aged || self.state().schema.idle_catch_ups >= MOST_IDLE_CATCH_UPS {
            return Ok(());
        }
        let rerun = self.restart_statement();
        let is_idle = match self.move_for_rerun(Key::default(), latest).await {
            Ok(()) => is_current,
            Err(Error::Conflict(_) | Error::SchemaChanged | Error::SnapshotTooOld) => true,
            Err(error) => return Err(error),
        };
        self.state().schema.idle_catch_ups += u32::from(is_idle);
        Err(rerun)
    }

    /// Whether it has used a table by a definition that the table no longer has.
    #[inline]
    pub fn is_outdated(&self) -> bool {
        self.state().schema.is_outdated
    }

    /// After [`Error::SchemaChanged`] under READ COMMITTED: undoes the statement, with its use of any table, so that it
    /// can be planned again at a fresh snapshot. False if it cannot be.
    pub fn undo_outdated_statement(&self) -> bool {
        let state = &mut *self.state();
        let may_undo = state.isolation == crate::Isolation::ReadCommitted && !state.schema.has_own_changes;
        let Some(count) = state.schema.required_before_statement.filter(|_| may_undo) else { return false };
        state.undo_statement();
        state.schema.require_only_first(count);
        state.schema.is_outdated = false;
        true
    }

    /// Fails if a table that the transaction has used changed between `from` and `to`.
    pub(super) fn check_guards(&self, from: Epoch, to: Epoch) -> Result<()> {
        self.state().check_may_go_on()?;
        let state = self.state();
        let conditional = state.schema.conditional.iter().flat_map(|it| it.tables.iter().copied());
        self.check_tables(state.guarded_tables(true).chain(conditional), from, to)
    }

    /// The same, but for the tables that it has only read.
    pub(crate) fn check_required_guards(&self, from: Epoch, to: Epoch) -> Result<()> {
        self.check_tables(self.state().guarded_tables(false), from, to)
    }

    fn check_tables(&self, mut tables: impl Iterator<Item = TableId>, from: Epoch, to: Epoch) -> Result<()> {
        let has_changed = |table| self.database.may_have_changed(table, from, to);
        if tables.any(has_changed) { Err(Error::SchemaChanged) } else { Ok(()) }
    }
}

impl Database {
    /// Whether [`Transaction::change_schema`] named `table` between two schema versions. True if that is forgotten.
    pub fn may_have_changed(&self, table: TableId, from: Epoch, to: Epoch) -> bool {
        self.schema_log(|log| log.may_have_changed(table, from, to))
    }

    /// All rows of the catalog that may differ between two schema versions, if those have been announced.
    pub fn catalog_rows_changed(&self, from: Epoch, to: Epoch) -> Option<BTreeSet<Key>> {
        self.schema_log(|log| log.rows_changed(from, to))
    }
}

pub(crate) fn guard_key(bucket: u8, table: TableId) -> Key {
    Key::new(bucket, TableId::SCHEMA, &table.0.to_be_bytes())
}

/// The table that a key in [`TableId::SCHEMA`] guards, or `None` if the key is only an announcement.
pub(crate) fn guarded_table(key: &[u8]) -> Option<TableId> {
    Some(TableId(u32::from_be_bytes(key[Key::PREFIX_LENGTH..].try_into().ok()?)))
}
