//! Under READ COMMITTED, a statement that has waited goes on reading at the snapshot with which it began.
//!
//! After a wait for a row it simply goes on. After one for a key or a parent it is run again whole, and reads at the
//! snapshot of its first run. Either way, its rows are brought up to date only [at their locks](super::waiting).
//!
//! Invariant: as in PostgreSQL, such a statement meets no row that was inserted while it waited, unless it starts afresh.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;

use context::failure::{Failure, Outcome};
use context::{Context, copies, newer_indexes};
use planner::expression::Slot;
use planner::plan::{Node, Program};
use protocol::{Epoch, Key, TableId};
use transaction::{FirstRun, Isolation, Reading, Transaction};

use crate::Execution;
use crate::query::reader::Reader;

/// Is set once a statement reads at another snapshot than its transaction's. The readers that it has opened share it.
pub(crate) type FirstSnapshot = Rc<OnceCell<FirstRun>>;

/// What one run of a statement knows of the others.
#[derive(Default)]
pub(crate) struct Runs {
    first: OnceCell<FirstSnapshot>,
    /// It is a routine's statement, and can be run again while the client's stands.
    pub may_repeat_alone: bool,
    /// Its snapshot, if that has become necessary.
    pub must_repeat: Cell<Option<Epoch>>,
    /// All that it has done can then be undone, and not only its locks.
    pub can_be_undone_alone: bool,
    /// It has to be run again by itself, and keep to nothing that it has found.
    pub must_start_afresh: Cell<bool>,
    /// For a routine's statement: the rows that are [matched again](super::matching_again).
    pub rows_to_match: Cell<Option<Box<transaction::FoundRows>>>,
    /// The first slot of a scan that reads at the transaction's snapshot all the same.
    pub present_scan: Cell<Option<Slot>>,
    /// The last snapshot at which it is known to have held all the rows that it had locked.
    pub(super) locks_known_at: Cell<Option<Epoch>>,
    /// The locked rows for which its loops were given values from before a rival's change.
    pub(super) rows_with_old_values: RefCell<BTreeSet<Key>>,
}

/// For a routine's statement that began at `first`, and whose wait calls for a newer catalog. The routine would start
/// again, so behind a mere copy it would find rows that PostgreSQL's does not.
pub(crate) async fn fail_behind_copy(
    context: &Context,
    transaction: &Transaction,
    program: &Program,
    first: Epoch,
) -> Outcome<()> {
    let finds_rows =
        transaction.isolation() == Isolation::ReadCommitted && !program.nesting.targets.is_empty();
    if finds_rows && copies::has_awaited_copy(context, transaction, program, first).await? {
        return Err(transaction::Error::RowsUntraceable.into());
    }
    Ok(())
}

impl Execution<'_> {
    /// If `locking` has the statement run again, that keeps to the rows of this run.
    pub(crate) async fn keeping_to_its_rows<T>(
        &self,
        locking: impl Future<Output = Outcome<T>>,
    ) -> Outcome<T> {
        let (transaction, is_alone, locking) = (self.transaction, self.runs.may_repeat_alone, pin!(locking));
        if transaction.isolation() != Isolation::ReadCommitted || self.caller.is_some() && !is_alone {
            return locking.await;
        }
        let snapshot = self.snapshot_kept_to().unwrap_or(transaction.working_snapshot().await?);
        let locked = if is_alone { transaction.lock_apart(locking).await } else { locking.await };
        let is_rerun = locked.as_ref().is_err_and(Failure::is_rerun);
        if is_rerun && is_alone {
            self.runs.must_repeat.set(Some(snapshot));
        } else if is_rerun && transaction.first_run().is_none() {
            transaction.set_first_run(Some(transaction.first_run_at(snapshot)));
        } else if locked.as_ref().is_err_and(Failure::is_schema_change) {
            Box::pin(self.keep_to_rows_in_next_plan(snapshot)).await?;
        }
        locked
    }

    /// For a statement that has found rows at `found_at`, and whose wait has met a change of schema. That may be a mere copy.
    pub(super) async fn keep_to_rows_in_next_plan(&self, found_at: Epoch) -> Outcome<()> {
        let first = self.snapshot_kept_to().unwrap_or(found_at);
        if self.caller.is_some() {
            return fail_behind_copy(self.context, self.transaction, self.program, first).await;
        } else if self.transaction.first_run().is_none() {
            self.transaction.set_first_run(Some(self.transaction.first_run_at(first)));
        }
        Ok(())
    }

    /// The same for the waits of a client's write for keys and parents, which are a part of `writing`.
    pub async fn keeping_to_its_source<T>(&self, writing: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let (transaction, program) = (self.transaction, self.program);
        let is_clients_write = self.caller.is_none() && program.changes_rows;
        let start = match is_clients_write && transaction.isolation() == Isolation::ReadCommitted {
            true => Some((transaction.working_snapshot().await?, transaction.fresh_starts())),
            false => None,
        };
        let written = writing.await;
        if let Some((snapshot, fresh_starts)) = start
            && written.as_ref().is_err_and(|failure| failure.is_rerun() || failure.is_schema_change())
            && transaction.first_run().is_none()
            && transaction.fresh_starts() == fresh_starts
        {
            transaction.set_first_run(Some(transaction.first_run_at(snapshot)));
        }
        written
    }

    /// For a routine's statement, whose caller will heed [`Runs::must_repeat`], undo its effects, and name the `first_run`.
    pub(crate) async fn prepare_to_repeat(&mut self, first_run: Option<&FirstRun>) -> Outcome<()> {
        self.runs.may_repeat_alone = true;
        let Some(first_run) = first_run else { return Ok(()) };
        Box::pin(self.keep_to(first_run)).await
    }

    /// From now on it reads as `first_run` did. If it cannot, the client's statement starts afresh.
    async fn keep_to(&self, first_run: &FirstRun) -> Outcome<()> {
        let is_kept = self.try_to_keep_to(first_run).await?;
        if is_kept { Ok(()) } else { Err(self.transaction.restart_statement().into()) }
    }

    /// The same, or else false.
    pub async fn try_to_keep_to(&self, first_run: &FirstRun) -> Outcome<bool> {
        let is_kept = Box::pin(self.had_same_tables_at(first_run.snapshot)).await?;
        if is_kept {
            let first = self.runs.first.get_or_init(Rc::default).get_or_init(|| first_run.clone());
            assert_eq!(first.snapshot, first_run.snapshot, "a statement has one first run");
        }
        Ok(is_kept)
    }

    /// For a query that has no join: its own table is read as it is now, and all else as `first_run` did if it can be.
    pub async fn keep_subqueries_to(&self, first_run: &FirstRun) -> Outcome<()> {
        let bottom = std::iter::successors(Some(&self.program.plan), |plan| plan.inputs.first()).last();
        let Some(Node::Scan(scan)) = bottom.map(|plan| &plan.node) else {
            unreachable!("it scans its table")
        };
        self.runs.present_scan.set(Some(scan.first));
        self.try_to_keep_to(first_run).await.map(drop)
    }

    /// Must follow any move of the snapshot in the middle of a statement that has found rows at `found_at`.
    pub(super) async fn go_on_reading_at(&self, found_at: Epoch) -> Outcome<()> {
        let first_run = self.transaction.first_run_at(self.snapshot_kept_to().unwrap_or(found_at));
        // A table may have been redefined during any of its waits.
        self.keep_to(&first_run).await?;
        if self.caller.is_none() {
            self.transaction.set_first_run(Some(first_run));
        }
        Ok(())
    }

    /// Returns what has the statement run again at the present snapshot, where it finds its rows anew. It still holds
    /// those that it has locked, so they do not change again.
    pub(crate) fn start_afresh(&self) -> Failure {
        if self.runs.may_repeat_alone {
            self.runs.must_start_afresh.set(true);
            return transaction::Error::Rerun.into();
        } else if self.caller.is_none() {
            self.transaction.set_first_run(None);
        }
        self.transaction.restart_statement().into()
    }

    /// The snapshot of the first run, if this one reads as that did.
    #[inline]
    fn snapshot_kept_to(&self) -> Option<Epoch> {
        Some(self.runs.first.get()?.get()?.snapshot)
    }

    /// Whether each table and index that it may read was there at `first`, as it is now. Any other would seem to lack rows.
    /// No statement reads at an earlier snapshot without passing here.
    async fn had_same_tables_at(&self, first: Epoch) -> Outcome<bool> {
        // It still has the catalog of that run, and to use a table that has changed since will fail the transaction.
        if self.transaction.schema_version().await? <= first {
            return Ok(true);
        }
        let (context, nesting) = (self.context, &self.program.nesting);
        let (database, now) = (&context.services.database, self.transaction.snapshot().await?);
        let earlier = context.services.catalog(&database.begin_reading_at(first), context.database).await?;
        let catalog = context.catalog();
        let is_own = |oid| context.state.borrow().staged.own_objects.contains(&oid);
        let is_same = |definition: &TableId| {
            (earlier.exists(definition.0) || is_own(definition.0))
                && !database.may_have_changed(*definition, first, now)
        };
        let is_in_reach = |schema| !catalog.is_temporary(schema) || catalog.temporary_schema == Some(schema);
        let may_read_any = nesting.calls_stable || nesting.fires_stable;
        let others = Vec::from_iter(catalog.tables().filter(|it| may_read_any && is_in_reach(it.schema)));
        let leaves = nesting.tables.iter().flat_map(|it| &it.family).flat_map(|it| &it.leaves);
        let planned = nesting.tables.iter().chain(leaves.map(|leaf| &leaf.layout)).map(|it| &it.table);
        let mut tables = planned.chain(others.iter().copied());
        if tables.any(|table| newer_indexes::of(table, &earlier).next().is_some()) {
            return Ok(false);
        }
        let named = nesting.tables.iter().flat_map(|layout| layout.definitions.iter().copied());
        let all = named.chain(others.iter().map(|table| TableId(table.oid)));
        let changed = Vec::from_iter(BTreeSet::from_iter(all.filter(|it| !is_same(it)).map(|it| it.0)));
        Ok(changed.is_empty()
            || copies::are_only_copied(context, self.transaction, (&earlier, first), &changed).await?)
    }

    /// The statement whose view of the rows this one has, if that has waited.
    #[inline]
    pub(crate) fn repeated_statement(&self) -> Option<&Execution<'_>> {
        match self.caller {
            _ if self.snapshot_kept_to().is_some() => Some(self),
            Some(caller) if caller.is_volatile => None,
            Some(caller) => caller.execution.repeated_statement(),
            None if self.program.nesting.targets.is_empty() && !self.program.changes_rows => None,
            None => self.transaction.first_run().map(|_| self),
        }
    }

    /// The snapshot at which it reads, if that is not the transaction's.
    async fn first_snapshot(&self) -> Outcome<Option<Epoch>> {
        let Some(statement) = self.repeated_statement() else { return Ok(None) };
        if statement.snapshot_kept_to().is_none()
            && let Some(first_run) = self.transaction.first_run()
            && !statement.try_to_keep_to(&first_run).await?
        {
            self.transaction.set_first_run(None);
        }
        Ok(statement.snapshot_kept_to())
    }

    /// The same, as far as it is known without asking.
    pub(crate) fn snapshot_before_waits(&self) -> Option<Epoch> {
        let of_clients_statement = || self.transaction.first_run().map(|run| run.snapshot);
        self.repeated_statement()?.snapshot_kept_to().or_else(of_clients_statement)
    }

    /// Under READ COMMITTED: the snapshot at which an operator that begins now is going to find its rows.
    #[inline]
    pub(crate) async fn snapshot_of_found_rows(&self) -> Outcome<Option<Epoch>> {
        if self.transaction.isolation() != Isolation::ReadCommitted {
            return Ok(None);
        }
        Box::pin(async {
            Ok(Some(self.first_snapshot().await?.unwrap_or(self.transaction.snapshot().await?)))
        })
        .await
    }

    /// Keeps `reader` to the statement's first snapshot, even if that waits only later.
    #[inline]
    pub(crate) async fn read_as_at_first(&self, reader: &mut Reader) -> Outcome<()> {
        if self.repeated_statement().is_some()
            && let Some(first) = Box::pin(self.first_snapshot()).await?
        {
            reader.reading = Reading::Earlier(first);
        } else if !self.program.nesting.targets.is_empty()
            && self.transaction.isolation() == Isolation::ReadCommitted
        {
            reader.first_snapshot = Some(self.runs.first.get_or_init(Rc::default).clone());
        }
        Ok(())
    }
}
