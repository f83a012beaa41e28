//! What a change of schema has to do to the rows that are already there.
//!
//! An online task scans each bucket of the table in the order of its primary key, with a new snapshot for each batch.
//!
//! Invariant: every row is either met by the scan or dealt with by a writer. A writer deals with a row
//! whose indexed or constrained values it changes, and with one whose primary key it changes, because
//! that may carry the row from ahead of the scan to behind it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use catalog::{Catalog, ForeignKey, Holder, Object, Oid, Routine, Table, Validity};
use context::failure::{Failure, Outcome};
use context::services::leases::{Part, Purpose};
use context::stale::layout_to_fill;
use context::survey::Work;
use context::{Context, ShownProgress, Side, pace};
use executor::{
    Batches, CopiedOrphans, Excluder, Execution, TableReader, Validation, checks_of_copies, complete_copy,
    complete_row, copy_old_rows, duplicate_in_new_index, key_of_child, require_parents_at, unique_violation,
    verify,
};
use futures_util::future::try_join_all;
use parser::ast;
use planner::bind::Binder;
use planner::expression::Expr;
use planner::optimize;
use planner::plan::{Layout, Node, Plan, Program};
use protocol::row::Columns;
use protocol::{HashSet, KeyRange, Node as _, TableId, timing};
use transaction::runs::Record;
use transaction::{Reading, Transaction};
use types::{Error, Value, code};

use super::partition::Departure;
use super::reindex::Replaced;
use crate::snapshot_index::SnapshotIndex;
use crate::stage::{Buffer, Stage};

/// How many parts of a table an online task scans at once.
const PARALLEL_SCANS: usize = 8;
/// Beside other clients, each part commits the entries of so many rows at once. A fresh read waits until storage has
/// applied every earlier commit, which for all parts together then takes a few milliseconds.
const ROWS_BESIDE_CLIENTS: usize = 512;
/// After a batch has met a writer, so many protect their entries one by one.
const BATCHES_AFTER_CONFLICT: u32 = 16;
/// A batch that has lost more often than this takes fewer rows.
const LOSSES_BEFORE_SMALL_BATCH: u32 = 2;

pub enum Task {
    /// Give every row its entry in a new index.
    Fill {
        table: Oid,
        index: Oid,
        /// Present if the index only stands in for another, which gets its entries in the end.
        replaces: Option<Replaced>,
    },
    /// See that every row satisfies a CHECK or a foreign key. The table's own oid stands for its bounds as a partition.
    Validate {
        table: Oid,
        constraint: Oid,
        /// If it fails, the constraint goes.
        is_new: bool,
    },
    /// See that no row of `table` refers by its `key` to a partition that has left the parent. Old orphans do not count.
    Release { table: Oid, key: Oid, departure: Departure },
    NotNull {
        table: Oid,
        column: usize,
        /// If the task is online, the CHECK that keeps new nulls out until the column itself can.
        stand_in: Option<Oid>,
    },
    /// Copy every row from where it was, computing each column from the old row.
    Rewrite { old: Rc<Layout>, values: Vec<Expr> },
    /// Give the table's successor a copy of every row, in the storage `rows`, and then run the statement again.
    Mirror { table: Oid, successor: Oid, rows: Oid, statement: Box<ast::AlterTableStmt> },
}

pub(super) fn layout_of(context: &Context, table: Oid) -> types::Result<Rc<Layout>> {
    let catalog = context.catalog();
    Binder::new(context, &catalog).layout(catalog.table(table))
}

/// The catalog at an internal transaction's snapshot, as the session sees it.
pub(super) async fn own_catalog(context: &Context, transaction: &Transaction) -> Outcome<Rc<Catalog>> {
    Ok(context.own_view(context.services.catalog(transaction, context.database).await?)?)
}

pub(super) fn given_up() -> Error {
    let message = "another session changed the table, or gave this change up";
    Error::new(code::SERIALIZATION_FAILURE, message)
}

/// For a statement that would rely on an index or a constraint which another has yet to finish.
pub(super) fn unfinished(name: &str) -> Error {
    Error::new(code::SERIALIZATION_FAILURE, format!("another session has not finished adding \"{name}\""))
}

/// Says of an index or a constraint that it covers the old rows too.
pub fn mark_done(table: &mut Table, oid: Oid) {
    table.indexes.iter_mut().for_each(|index| index.ready |= index.oid == oid);
    for check in table.checks.iter_mut().filter(|check| check.oid == oid) {
        (check.validated, check.is_tentative) = (true, false);
    }
    table.foreign_keys.iter_mut().filter(|key| key.oid == oid).for_each(|key| key.validity = Validity::Valid);
}

/// Frees the writers of a table from checking the rows that they move, after the validation of an old key has failed.
pub(super) fn stop_validating(table: &mut Table, is_meant: impl Fn(&ForeignKey) -> bool) {
    let is_validating = |key: &ForeignKey| key.validity != Validity::Valid && !key.is_tentative();
    let keys = table.foreign_keys.iter_mut().filter(|key| is_validating(key) && is_meant(key));
    keys.for_each(|key| key.validity = Validity::NotValid);
}

/// What the finished batches of an online task rely on. If it changes, the scan starts over.
#[derive(Clone, Copy, PartialEq)]
pub struct Premise {
    /// A rewrite of the table gives the rows new storage, and perhaps new keys.
    storage: Oid,
    /// Of a foreign key. Between two spells of validation, a row may have moved unchecked.
    validity: Option<Validity>,
    /// Of a check, a digest of the routines that it calls.
    code: u64,
}

/// How far an online task has got.
struct Progress {
    premise: Premise,
    unscanned: Vec<KeyRange>,
    /// How many the last batch had.
    rows: usize,
}

/// How a batch of an online index build is kept from adding the entry of a row that has changed meanwhile.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Protection {
    /// Checkers judge each entry, which the row's writer deletes. It disturbs nobody else, and costs more than all the rest.
    Entries,
    /// The batch requires all the keys that it has scanned to stay unchanged, and checkers never see its entries.
    Scan,
}

impl Task {
    pub(super) fn table(&self) -> Oid {
        match self {
            Task::Fill { table, .. }
            | Task::Validate { table, .. }
            | Task::Release { table, .. }
            | Task::NotNull { table, .. }
            | Task::Mirror { table, .. } => *table,
            Task::Rewrite { old, .. } => old.table.oid,
        }
    }

    /// The index, constraint or successor that writers uphold while the task runs online.
    pub(super) fn part(&self) -> Option<Oid> {
        match *self {
            Task::Fill { index: oid, .. }
            | Task::Validate { constraint: oid, .. }
            | Task::Mirror { successor: oid, .. } => Some(oid),
            Task::NotNull { stand_in, .. } => stand_in,
            Task::Rewrite { .. } | Task::Release { .. } => None,
        }
    }

    /// That of a lease on the part that the statement has added to `before`, or on the validation that it has begun.
    pub(super) fn lease_purpose(&self, before: &Catalog, after: &Catalog) -> Option<Purpose> {
        let (database, mut oid) = (after.database, self.part()?);
        if let Task::Validate { is_new: false, table, constraint, .. } = *self {
            let spell = |catalog: &Catalog| match catalog
                .table(table)
                .foreign_keys
                .iter()
                .find(|key| key.oid == constraint)?
                .validity
            {
                Validity::Validating(spell) => Some(spell),
                _ => None,
            };
            oid = spell(after).filter(|_| spell(before).is_none())?;
        }
        let part = Part { database, table: self.table(), oid };
        Some(if let Task::Mirror { rows, .. } = *self {
            Purpose::Rewrite { part, rows }
        } else {
            Purpose::Part(part)
        })
    }

    /// Whether it validates a foreign key that every old row passes, by the NULL that it has in a column added since `before`.
    pub(super) fn is_needless(&self, before: &Catalog, after: &Catalog) -> bool {
        let Task::Validate { table, constraint, .. } = *self else { return false };
        let [Some(Object::Table(old)), Some(Object::Table(new))] = [before, after].map(|it| it.get(table))
        else {
            return false;
        };
        let is_null =
            |&place: &usize| place >= old.columns.len() && new.columns[place].missing_value.is_none();
        let is_passed = |key: &ForeignKey| match key.match_full {
            true => key.columns.iter().all(is_null),
            false => key.columns.iter().any(is_null),
        };
        old.indexes[0].storage == new.indexes[0].storage
            && new.foreign_keys.iter().any(|key| key.oid == constraint && is_passed(key))
    }

    /// A reader of the columns that the task looks at.
    pub(super) fn reader(&self, layout: &Layout, reading: Reading) -> TableReader {
        let mut places = layout.key.clone();
        match *self {
            Task::Fill { index, .. } => {
                let index = place_of_index(&layout.table, index);
                places.extend(layout.table.indexes[index].stored_columns());
                let index = &layout.indexes[index];
                index.keys.iter().chain(&index.predicate).for_each(|part| part.add_slots_to(&mut places));
            }
            Task::Validate { .. } => {
                let routed = layout.lineage.iter().flat_map(|step| &step.keys);
                layout.checks.iter().chain(routed).for_each(|test| test.add_slots_to(&mut places));
                places.extend(layout.table.foreign_keys.iter().flat_map(|key| &key.columns));
            }
            Task::NotNull { column, .. } => places.push(column),
            Task::Rewrite { .. } | Task::Mirror { .. } | Task::Release { .. } => {
                places.extend(0..layout.width())
            }
        }
        TableReader::new(layout, reading).wanting(places.into_iter().map(|place| place as u16).collect())
    }

    /// Lists the task in `pg_stat_progress_create_index`, if it belongs there.
    fn show<'a>(&self, context: &'a Context, is_online: bool) -> Option<ShownProgress<'a>> {
        let Task::Fill { table, index, .. } = *self else { return None };
        Some(context.show_progress(table, Work::CreateIndex { index, is_online }))
    }

    /// Within the transaction that made the change, which fails if the table is written meanwhile.
    ///
    /// It does not fail so if every writer `upholds` the constraint already. What is true of all rows at one snapshot
    /// then stays true.
    pub(super) async fn run(
        self,
        context: &Context,
        transaction: &Transaction,
        upholds: bool,
    ) -> Outcome<()> {
        transaction.expect_writes();
        if let Task::Rewrite { old, values } = self {
            return rewrite(context, transaction, old, values).await;
        } else if let Task::Release { table, key, departure } = self {
            return Box::pin(departure.require_no_children(context, transaction, table, key)).await;
        }
        let (layout, _shown) = (layout_of(context, self.table())?, self.show(context, false));
        let is_upheld = upholds && matches!(self, Task::Validate { .. });
        if !is_upheld {
            context.require_storage(transaction, layout.indexes[0].storage);
        }
        match self {
            Task::Fill { index, .. } => {
                stage_index(context, transaction, &layout, index, self.reader(&layout, Reading::Untracked))
                    .await
                    .map_err(|failure| self.locate(context, failure))
            }
            Task::Validate { constraint, .. }
                if let Some(key) = layout.table.foreign_keys.iter().find(|key| key.oid == constraint) =>
            {
                if is_upheld {
                    return self.validate_upheld_key(context, transaction, &layout, key).await;
                }
                validate_keys(context, transaction, &layout, vec![Validation::new(key, false)]).await
            }
            _ => {
                let mut reader = self.reader(&layout, Reading::Untracked);
                while let Some(rows) = reader.next(transaction, &layout).await? {
                    self.batch(context, transaction, &layout, &rows).await?;
                }
                Ok(())
            }
        }
    }

    /// Reads the rows as they are now, since a writer may have turned `key` off and left orphans after the snapshot.
    async fn validate_upheld_key(
        &self,
        context: &Context,
        transaction: &Transaction,
        layout: &Layout,
        key: &ForeignKey,
    ) -> Outcome<()> {
        let storages = |catalog: &Catalog| {
            let members = catalog.get(key.parent).map(|_| catalog.family(key.parent)).unwrap_or_default();
            Vec::from_iter(members.iter().map(|member| member.indexes[0].storage))
        };
        // It only keeps its snapshot readable. The rows are read with the transaction's own writes.
        let present = context.services.database.begin_internal();
        // The commit would fail too. But first, new children would seem to have no parents.
        if storages(&*own_catalog(context, &present).await?) != storages(&context.catalog()) {
            return Err(transaction::Error::SchemaChanged.into());
        }
        let reading = Reading::Earlier(present.snapshot().await?);
        let mut reader = self.reader(layout, reading);
        while let Some(rows) = reader.next(transaction, layout).await? {
            require_parents_at(context, transaction, (&layout.table, key), &rows, reading).await?;
        }
        Ok(())
    }

    /// After the change has committed, a transaction for each batch. These need not require the rows
    /// to stay unchanged: a writer checks its own rows, and deletes the entry that it makes wrong.
    pub async fn run_online(&self, context: &Context, is_concurrent: bool) -> Outcome<Premise> {
        let _shown = self.show(context, true);
        // A copy's storage is named in the statement's task.
        if let Task::Fill { table, index, replaces: None } = *self
            && let Some(premise) = self.premise(&context.catalog())
        {
            let build = SnapshotIndex { context, task: self, table, index, is_concurrent };
            if Box::pin(build.fill(premise.storage)).await.map_err(|failure| self.locate(context, failure))? {
                return Ok(premise);
            }
        }
        loop {
            let first = self.commit_batch(context, None, &mut 0).await?;
            let buckets_each = first.unscanned.len().div_ceil(PARALLEL_SCANS).max(1);
            let parts = first
                .unscanned
                .chunks(buckets_each)
                .map(|part| Progress { unscanned: part.to_vec(), ..first });
            let scans = parts.map(|part| self.scan_part(context, part));
            if !try_join_all(scans).await?.contains(&false) {
                return Ok(first.premise);
            }
        }
    }

    /// Returns false if the whole scan has to start over.
    async fn scan_part(&self, context: &Context, mut progress: Progress) -> Outcome<bool> {
        let (premise, mut wariness) = (progress.premise, 0);
        while !progress.unscanned.is_empty() {
            let _permit = context.services.database.await_step().await;
            progress = self.commit_batch(context, Some(&progress), &mut wariness).await?;
            if progress.premise != premise && !progress.unscanned.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `wariness` is for how many more batches writers are expected among the scanned rows.
    async fn commit_batch(
        &self,
        context: &Context,
        so_far: Option<&Progress>,
        wariness: &mut u32,
    ) -> Outcome<Progress> {
        *wariness = wariness.saturating_sub(1);
        let mut losses = 0;
        let batch = async |transaction: &Transaction| {
            if losses > 0 {
                *wariness = BATCHES_AFTER_CONFLICT;
            }
            let protection = if *wariness == 0 { Protection::Scan } else { Protection::Entries };
            // A copy conflicts with any write of its row, and a smaller batch is the likelier to get through.
            let is_contested =
                losses > LOSSES_BEFORE_SMALL_BATCH || matches!(self, Task::Mirror { .. }) && *wariness > 0;
            losses += 1;
            self.advance(context, transaction, so_far, protection, is_contested, losses - 1).await
        };
        let outcome =
            context.services.patiently(batch).await.map_err(|failure| self.locate(context, failure));
        outcome.inspect(|progress| context.count_progress(progress.rows, 0))
    }

    /// Says which index could not be computed for a row, since one statement may fill those of a whole database.
    fn locate(&self, context: &Context, mut failure: Failure) -> Failure {
        if let (Task::Fill { table, index, replaces }, Failure::Sql(error)) = (self, &mut failure)
            && error.code.as_str().starts_with("22")
            && let Some(Object::Table(table)) = context.catalog().get(*table)
            && let Some(index) =
                table.indexes.iter().find(|it| it.oid == replaces.map_or(*index, |it| it.index))
        {
            error
                .context
                .get_or_insert_with(|| format!("index \"{}\" of table \"{}\"", index.name, table.name));
        }
        failure
    }

    /// Does the next batch, under the schema of its own snapshot: other changes go on meanwhile.
    async fn advance(
        &self,
        context: &Context,
        transaction: &Transaction,
        so_far: Option<&Progress>,
        protection: Protection,
        is_contested: bool,
        losses: u32,
    ) -> Outcome<Progress> {
        // A row's writer may only delete an entry that is absent, which a checker sees and no comparison of values
        // does. So the batch must commit from this snapshot or not at all.
        transaction.export_snapshot().await?;
        let catalog = own_catalog(context, transaction).await?;
        let premise = self.premise(&catalog).ok_or_else(given_up)?;
        context.state.borrow_mut().catalog = catalog.clone();
        let layout = layout_of(context, self.table())?;
        let premise = Premise { code: self.code(&layout, &catalog), ..premise };
        // Writers read and write the entries of a unique index on account of other rows than their own.
        let loaded_index = match *self {
            Task::Fill { index, .. } => {
                Some(place_of_index(&layout.table, index)).filter(|&it| !layout.table.indexes[it].is_unique())
            }
            _ => None,
        };
        let requires_rows = loaded_index.is_some() && protection == Protection::Scan;
        let reading = if requires_rows { Reading::Required(Columns::ALL) } else { Reading::Untracked };
        let mut reader = self.reader(&layout, reading);
        let inverted = match *self {
            Task::Fill { index, .. } => {
                Some(place_of_index(&layout.table, index)).filter(|&it| layout.indexes[it].is_inverted())
            }
            _ => None,
        };
        let takes_few = is_contested || inverted.is_some();
        let batches = match requires_rows {
            _ if takes_few => Batches::Gentle { losses },
            _ if context.services.must_be_gentle() => {
                if losses > 0 || !matches!(self, Task::Fill { .. }) {
                    Batches::Gentle { losses }
                } else {
                    // Between regions, clients wait longer anyway, and so does each batch.
                    let distance = context.services.database.topology().distance;
                    let multiple = 1 + distance.div_duration_f64(timing::ROUND_TRIP / 2) as usize;
                    Batches::Small { rows: ROWS_BESIDE_CLIENTS.saturating_mul(multiple) }
                }
            }
            true => Batches::Large,
            false => Batches::Usual,
        };
        if let Some(so_far) = so_far.filter(|so_far| so_far.premise == premise) {
            reader.resume(&so_far.unscanned, batches);
        } else if takes_few {
            let start = reader.position().clone();
            reader.resume(&start, batches);
        }
        let mut rows = reader.next(transaction, &layout).await?.unwrap_or_default();
        // Another part of the scan may have put its own there meanwhile.
        context.state.borrow_mut().catalog = catalog;
        if let Some(index) = inverted {
            let later = rows.split_off(rows_for_one_commit(context, &layout, index, &rows)?);
            reader
                .position()
                .splice(..0, later.iter().map(|row| KeyRange::only(layout.row_key(row, &mut Vec::new()))));
        }
        match loaded_index {
            Some(index) => load_entries(context, transaction, &layout, index, &rows, protection)?,
            None => self.batch(context, transaction, &layout, &rows).await?,
        }
        Ok(Progress { premise, unscanned: std::mem::take(reader.position()), rows: rows.len() })
    }

    /// Whether writers still do their part of this task.
    pub(super) fn is_upheld(&self, catalog: &Catalog) -> bool {
        self.premise(catalog).is_some()
    }

    /// Whether what a finished scan has found under `then` is still true of the table in `catalog`.
    pub(super) fn still_holds(&self, then: Premise, catalog: &Catalog) -> bool {
        // A rewrite fills every index and validates the keys that it changes, but passes over a check that is unfinished.
        let outlasts_rewrite = matches!(self, Task::Fill { .. }) || then.validity.is_some();
        self.premise(catalog).is_some_and(|now| {
            now.validity == then.validity && (outlasts_rewrite || now.storage == then.storage)
        })
    }

    /// `None` if writers no longer do their part of this task.
    fn premise(&self, catalog: &Catalog) -> Option<Premise> {
        let oid = self.part().expect("only indexes and constraints are built online");
        let Some(Object::Table(table)) = catalog.get(self.table()) else { return None };
        let validity = table.foreign_keys.iter().find(|key| key.oid == oid).map(|key| key.validity);
        if let Task::Fill { replaces: Some(replaced), .. } = self {
            table.indexes.iter().find(|index| index.oid == replaced.index)?;
        }
        let is_upheld = table.indexes.iter().any(|index| index.oid == oid)
            || table.checks.iter().any(|check| check.oid == oid)
            || table.successor.as_ref().is_some_and(|successor| successor.oid == oid)
            || validity.is_some_and(|validity| validity != Validity::NotValid);
        is_upheld.then_some(Premise { storage: table.indexes[0].storage, validity, code: 0 })
    }

    /// See [`Premise::code`].
    fn code(&self, layout: &Layout, catalog: &Catalog) -> u64 {
        let mut digest = DefaultHasher::new();
        let called = layout.routines.iter().filter(|it| Some(it.0) == self.part().map(Holder::Check));
        for routine in called.filter_map(|it| catalog.routine(it.1)) {
            Object::from(Routine { comment: None, ..Routine::clone(routine) }).to_row().hash(&mut digest);
        }
        digest.finish()
    }

    /// Whether a finished scan has computed its check with other routines than the session's catalog has.
    pub(super) fn has_new_code(&self, context: &Context, then: Premise) -> types::Result<bool> {
        let is_check = matches!(self, Task::Validate { .. });
        Ok(is_check && self.code(&*layout_of(context, self.table())?, &context.catalog()) != then.code)
    }

    async fn batch(
        &self,
        context: &Context,
        transaction: &Transaction,
        layout: &Layout,
        rows: &[Vec<Value>],
    ) -> Outcome<()> {
        let table = &layout.table;
        pace(rows.len());
        match *self {
            Task::Fill { index, .. } => {
                fill(context, transaction, layout, place_of_index(table, index), rows).await?
            }
            Task::Validate { constraint, .. } if constraint == table.oid => {
                for row in rows {
                    if !layout.is_home_of(row, context)? {
                        let message = format!(
                            "partition constraint of relation \"{}\" is violated by some row",
                            table.name
                        );
                        return Err(Error::new(code::CHECK_VIOLATION, message).into());
                    }
                }
            }
            Task::Validate { constraint, .. } => {
                for key in table.foreign_keys.iter().filter(|key| key.oid == constraint) {
                    let keys = rows.iter().map(|row| key_of_child(key, row));
                    verify(context, transaction, table, key, Side::Child, keys.collect(), None).await?;
                }
                for (check, test) in
                    table.checks.iter().zip(&layout.checks).filter(|(check, _)| check.oid == constraint)
                {
                    for row in rows {
                        if test.compute(row, context)? == Value::Bool(false) {
                            let message = format!(
                                "check constraint \"{}\" of relation \"{}\" is violated by some row",
                                check.name, table.name
                            );
                            return Err(Error::new(code::CHECK_VIOLATION, message).into());
                        }
                    }
                }
            }
            Task::NotNull { column, .. } if rows.iter().any(|row| row[column].is_null()) => {
                let message = format!(
                    "column \"{}\" of relation \"{}\" contains null values",
                    table.columns[column].name, table.name
                );
                return Err(Error::new(code::NOT_NULL_VIOLATION, message).into());
            }
            Task::Mirror { .. } => copy_old_rows(context, transaction, layout, rows).await?,
            Task::NotNull { .. } | Task::Rewrite { .. } | Task::Release { .. } => {}
        }
        Ok(())
    }
}

async fn fill(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    index: usize,
    rows: &[Vec<Value>],
) -> Outcome<()> {
    let (mut scratch, mut entries) = (Vec::new(), Vec::new());
    for row in rows {
        pace(1);
        let row_key = layout.row_key(row, &mut scratch);
        let stored = layout.write_entry(index, &row_key, row, &mut scratch).to_vec();
        entries.extend(
            layout.entries(index, row, context, &mut scratch)?.map(|entry| (entry, stored.clone(), row)),
        );
    }
    let unique = || entries.iter().filter(|(entry, ..)| entry.unique);
    let keys: Vec<_> = unique().map(|(entry, ..)| entry.key.clone()).collect();
    let mut seen = HashSet::default();
    for ((entry, own, row), found) in unique().zip(transaction.get(&keys, Columns::ALL).await?) {
        let (holder, own) =
            (found.as_deref().map(Layout::decode_entry).transpose()?, Layout::decode_entry(own)?);
        if holder.is_some_and(|holder| holder != own) || !seen.insert(&entry.key) {
            return Err(
                duplicate_in_new_index(unique_violation(layout, index, row, context), layout, index).into()
            );
        }
    }
    transaction.guard_schema(TableId(layout.table.oid));
    Ok(governor::paced(entries)
        .try_for_each(|(entry, stored, _)| transaction.put(entry.key, stored.into()))?)
}

/// How many of the rows have their entries in an inverted index committed together. A long text has thousands.
fn rows_for_one_commit(
    context: &Context,
    layout: &Layout,
    index: usize,
    rows: &[Vec<Value>],
) -> Outcome<usize> {
    const ENOUGH_ENTRIES: usize = 1 << 15;
    let mut entries = 0;
    for (place, row) in rows.iter().enumerate() {
        if entries >= ENOUGH_ENTRIES {
            return Ok(place);
        }
        entries += layout.inverted_keys(index, row, context)?.len();
    }
    Ok(rows.len())
}

/// Adds entries to an index that is not unique. The transaction requires either the `rows` or the entries to stay
/// unchanged. Checkers see no write, so a writer that commits later does not fail.
pub(super) fn load_entries(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    index: usize,
    rows: &[Vec<Value>],
    protection: Protection,
) -> Outcome<()> {
    let (mut scratch, mut pointer, mut entries) = (Vec::new(), Vec::new(), Buffer::default());
    for row in rows {
        pace(1);
        layout.write_entry(index, &layout.row_key(row, &mut scratch), row, &mut pointer);
        for entry in layout.entries(index, row, context, &mut scratch)? {
            entries.push(Record { key: &entry.key, value: &pointer, is_unique: false, place: None });
            if protection == Protection::Entries {
                transaction.require(entry.key, Columns::ALL);
            }
        }
    }
    transaction.guard_schema(TableId(layout.table.oid));
    Ok(transaction.load(&entries.take_batch(usize::MAX).expect("none is unique").rows)?)
}

/// Fills the table's new storage with `values`, computed from each row that it has in the `old`.
async fn rewrite(
    context: &Context,
    transaction: &Transaction,
    old: Rc<Layout>,
    values: Vec<Expr>,
) -> Outcome<()> {
    context.require_storage(transaction, old.indexes[0].storage);
    let (layout, calls_routines) = (layout_of(context, old.table.oid)?, values.iter().any(Expr::waits));
    let layout = layout_to_fill(&context.catalog(), layout);
    let checks = checks_of_copies(&old.table, &layout, &values);
    let source = Some((&*old, &checks[..]));
    let mut program = Program::internal(Plan::scan(old.clone(), 0), values, old.width());
    optimize::program(&mut program);
    if let Node::Scan(scan) = &mut program.plan.node {
        scan.reading = Reading::Untracked;
    }
    if !calls_routines {
        return copy_rows(context, transaction, &program, &[], layout, source).await.map(drop);
    }
    // Otherwise the first draw would lock them, which looks like a write of the table.
    transaction.lock_rows_of_deltas(context.lock_wait()).await?;
    // A routine that reads the table must find its rows, which are still in the old storage.
    let mut interim = Catalog::clone(&context.catalog());
    interim.put(Table::clone(&old.table));
    let interim = Rc::new(interim);
    let edited = std::mem::replace(&mut context.state.borrow_mut().catalog, interim.clone());
    let savepoint = transaction.savepoint();
    let copied = copy_rows(context, transaction, &program, &[], layout, source).await;
    let left = std::mem::replace(&mut context.state.borrow_mut().catalog, edited);
    copied?;
    Ok(parser::refuse([
        (!Rc::ptr_eq(&left, &interim), "a default that changes the schema while its column is added"),
        (
            transaction.has_changed_since(savepoint, old.indexes[0].storage),
            "a default that writes the table to which its column is added",
        ),
    ])?)
}

/// Writes a query's rows into the empty storage of `layout`. If they are a column short, that is the row id. They may
/// be copies of the rows of a `source`, which the commit requires to stay unchanged. It comes with the checks that
/// a copy must pass.
pub(super) async fn copy_rows(
    context: &Context,
    transaction: &Transaction,
    query: &Program,
    parameters: &[Value],
    layout: Rc<Layout>,
    source: Option<(&Layout, &[Oid])>,
) -> Outcome<u64> {
    let execution = Execution::new(context, transaction, query, parameters);
    let (mut cursor, mut count, mut row) = (execution.start(), 0, Vec::new());
    let mut stage = Stage::new(context, transaction, layout.clone(), 0..layout.indexes.len());
    stage.are_rows_new = source.is_none();
    source.inspect(|(source, _)| stage.watch(source.indexes[0].storage));
    transaction.expect_writes();
    while stage.alongside(cursor.next()).await? {
        stage.alongside(execution.output(&mut row)).await?;
        row.resize_with(layout.width(), || context.services.row_id());
        match source {
            Some((source, checks)) => complete_copy(&layout, &mut row, context, &source.table, checks)?,
            // The table has its domains from the query.
            None => complete_row(&layout, &mut row, context, |_| true)?,
        }
        stage.push(&row).await?;
        count += 1;
    }
    stage.finish().await?;
    validate_exclusions(context, transaction, &layout, 0..layout.indexes.len(), false).await.map(|()| count)
}

pub(super) fn place_of_index(table: &Table, index: Oid) -> usize {
    table.indexes.iter().position(|known| known.oid == index).expect("it has just been added")
}

/// Fills an index that no other transaction knows of.
async fn stage_index(
    context: &Context,
    transaction: &Transaction,
    layout: &Rc<Layout>,
    index: Oid,
    mut reader: TableReader,
) -> Outcome<()> {
    let place = place_of_index(&layout.table, index);
    let mut stage = Stage::new(context, transaction, layout.clone(), place..place + 1);
    stage.watch(layout.indexes[0].storage);
    while let Some(rows) = stage.alongside(reader.next(transaction, layout)).await? {
        for row in &rows {
            stage.push(row).await?;
        }
        context.count_progress(rows.len(), 0);
    }
    stage.finish().await?;
    validate_exclusions(context, transaction, layout, place..place + 1, false).await
}

/// See [`Excluder::validate`].
async fn validate_exclusions(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    indexes: std::ops::Range<usize>,
    are_loaded: bool,
) -> Outcome<()> {
    for excluder in indexes.filter_map(|index| Excluder::new(context, transaction, layout, index)) {
        let mut reader = TableReader::new(layout, Reading::Untracked);
        while let Some(rows) = reader.next(transaction, layout).await? {
            Box::pin(excluder.validate(&rows, are_loaded)).await?;
        }
    }
    Ok(())
}

/// Checks the foreign keys and exclusion constraints of a table whose rows have all just been staged.
/// With a `wait`, which is only for READ COMMITTED, their parents are locked.
pub async fn check_loaded_rows(
    context: &Context,
    transaction: &Transaction,
    table: Oid,
    orphans: &CopiedOrphans,
    wait: Option<transaction::Wait>,
) -> Outcome<()> {
    let layout = layout_of(context, table)?;
    validate_exclusions(context, transaction, &layout, 0..layout.indexes.len(), true).await?;
    let keys =
        layout.table.foreign_keys.iter().filter(|key| context.enforces(&layout.table, key, Side::Child));
    let keys = Vec::from_iter(
        keys.map(|key| Validation::new(key, context.is_deferred(key)).sparing(orphans).locking(wait)),
    );
    if keys.is_empty() { Ok(()) } else { validate_keys(context, transaction, &layout, keys).await }
}

async fn validate_keys(
    context: &Context,
    transaction: &Transaction,
    layout: &Layout,
    mut validations: Vec<Validation<'_>>,
) -> Outcome<()> {
    let mut reader = TableReader::new(layout, Reading::Untracked);
    while let Some(rows) = reader.next(transaction, layout).await? {
        for validation in &mut validations {
            validation.check(context, transaction, layout, &rows).await?;
        }
    }
    Ok(())
}
