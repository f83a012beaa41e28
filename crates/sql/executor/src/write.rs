//! INSERT, UPDATE and DELETE: works out what changes, and leaves it for [`self::apply`].

pub(crate) mod apply;
mod beside_draw;
pub mod change_list;
mod checks;
pub(crate) mod conflicts;
pub(crate) mod deferred;
pub(crate) mod exclusion;
pub(crate) mod first_error;
pub(crate) mod foreign;
mod lost_entries;
mod merge;
pub(crate) mod mirror;
pub(crate) mod resumable;
pub(crate) mod returned;
pub(crate) mod routing;
pub(crate) mod row_order;
pub(crate) mod unsteady;
pub(crate) mod update;
mod upsert;
pub(crate) mod with_writes;

use std::ops::RangeInclusive;
use std::rc::Rc;

use catalog::Event;
use context::failure::{Failure, Outcome};
use context::pace;
use context::report::without_hidden_values;
use futures_util::future::LocalBoxFuture;
use governor::pinned;
use planner::expression::{Comparison, Expr, Op, Slot};
use planner::plan::{Action, Layout, Node, Plan, Update, Write};
use protocol::Key;
use transaction::Isolation;
use types::{Value, Volatility};

use self::apply::{Change, Changes, complete_row};
use self::update::Updating;
use crate::Execution;
use crate::locking::found_rows::RowsToWrite;
use crate::query::memory::Spool;
use crate::routine::trigger::{Operation, Step};

/// Present if triggers or routines must be allowed for.
type Watched<'a> = Option<&'a Rc<Operation>>;

impl Execution<'_> {
    pub(super) fn write<'b>(&'b self, write: &'b Write, input: &'b Plan) -> LocalBoxFuture<'b, Outcome<()>> {
        self.use_definitions(&write.layout);
        // A delta can be refused at commit, and READ COMMITTED promises that no conflict fails a transaction.
        // The copy of a row in a successor is made from the row's whole value.
        let forbids_deltas = || {
            self.transaction.isolation() == Isolation::ReadCommitted
                || write.layout.table.successor.is_some()
                || self.transaction.keeps_losing()
        };
        if write.action.has_deltas() && forbids_deltas() {
            return Box::pin(async { Err(Failure::CounterMatters) });
        }
        let run: LocalBoxFuture<'b, Outcome<()>> = match &write.action {
            Action::Insert { values, on_conflict: None } => pinned(|| self.insert(write, values, input)),
            Action::Insert { values, on_conflict: Some(clause) } => {
                pinned(|| self.upsert(write, values, clause, input))
            }
            Action::Update(update) => pinned(|| self.change_rows(write, Some(update), input)),
            Action::Delete => pinned(|| self.change_rows(write, None, input)),
            Action::Merge(clauses) => Box::pin(self.merge_rows(write, clauses, input)),
        };
        // A row may move to a partition that the role can read, from one that it cannot.
        let run = match write.layout.family.is_some() && !matches!(write.action, Action::Insert { .. }) {
            true => Box::pin(async move {
                run.await.map_err(|it| without_hidden_values(self.context, &write.layout.table, it))
            }),
            false => run,
        };
        if !self.agenda.has_steps() {
            return run;
        }
        Box::pin(async move {
            run.await?;
            Ok(self.end_write(write)?)
        })
    }

    /// Notes a change, and leaves the row for RETURNING in the frame.
    fn record(&self, write: &Write, operation: Watched, change: Change) {
        if let Change::Row { new: Some(row), .. } | Change::Row { old: Some(row), .. } = &change {
            self.set_row(write.first, row);
        }
        self.gather(&write.layout, operation, change);
    }

    pub(super) fn gather(&self, layout: &Rc<Layout>, operation: Watched, change: Change) {
        operation.inspect(|operation| self.after_row(operation, &change));
        if let Some(family) = &layout.family {
            return self.gather_in_leaves(family, operation.map_or(&[], |it| &it.assigned), change);
        }
        self.agenda.note(Step::Row(layout.table.oid));
        self.hide_from_locks(layout, &change);
        self.returned().inspect(|returned| returned.note_change(layout.table.oid));
        let mut all = self.changes.borrow_mut();
        let has_several = all.len() > 1;
        if let Some(changes) = all.iter_mut().find(|changes| changes.layout.table.oid == layout.table.oid) {
            changes.rows.push(change);
            if has_several {
                self.row_order.note(changes);
            }
            return;
        }
        all.reserve_exact(1);
        all.push(Changes { layout: layout.clone(), rows: vec![change] });
        match &all[..] {
            [_, _] => all.iter().for_each(|changes| self.row_order.note(changes)),
            [_, _, .., last] => self.row_order.note(last),
            _ => {}
        }
    }

    /// `None` if a trigger skips it.
    pub async fn proposed_row(
        &self,
        write: &Write,
        operation: Watched<'_>,
        values: &[Expr],
    ) -> Outcome<Option<Vec<Value>>> {
        let (layout, mut row) = (&*write.layout, Vec::new());
        self.evaluate_all(values, &mut row).await?;
        let is_in_domain = |column: usize| values[column].has_domain_of(&layout.table.columns[column]);
        let change = match operation.map(Rc::as_ref) {
            operation if write.checks.is_some() => {
                Box::pin(self.checked_change(write, operation, None, row, &is_in_domain)).await?
            }
            Some(operation) => {
                Box::pin(self.before_row(operation, None, Some(row), &is_in_domain, None)).await?
            }
            None => {
                complete_row(layout, &mut row, self.context, is_in_domain)?;
                return Ok(Some(row));
            }
        };
        Ok(match change {
            Some(Change::Row { new, .. }) => new,
            _ => None,
        })
    }

    /// PostgreSQL computes constants as it plans, so one that fails does so before any sequence is drawn from.
    async fn try_constants(&self, values: &[Expr], input: &Plan) -> Outcome<()> {
        let rows = match &input.node {
            Node::Values { rows, .. } => &rows[..],
            Node::Unit => &[],
            _ => return Ok(()),
        };
        let in_order = rows.iter().take(1).flatten().chain(values).chain(rows.iter().skip(1).flatten());
        let is_at_top = self.program.plan.inputs.first().is_some_and(|top| std::ptr::eq(top, input));
        let returned = self.program.outputs.iter().filter(|_| is_at_top);
        for value in in_order.chain(returned).skip_while(|value| !value.is_volatile()) {
            if !value.arguments.is_empty() && is_constant(value) {
                self.evaluate(value).await?;
            }
        }
        Ok(())
    }

    async fn insert(&self, write: &Write, values: &[Expr], input: &Plan) -> Outcome<()> {
        self.try_constants(values, input).await?;
        let operation = self.begin_operation(&write.layout, Event::Insert, Vec::new).await?;
        let (mut cursor, mut memory) = (self.open(input), self.reservation());
        let guesses = self.start_beside_draw(write, values, input).await?;
        while cursor.next().await? {
            let Some(row) = self.proposed_row(write, operation.as_ref(), values).await? else {
                continue;
            };
            self.forget_wrong_guesses(&guesses, &write.layout, &row);
            memory.add_row(&row)?;
            self.show_first_row(&row);
            self.record(write, operation.as_ref(), Change::Row { old: None, new: Some(row) });
            self.emit().await;
        }
        Ok(())
    }

    /// Whether the statement gives way to a rewrite of its table. For a consumer's sake it may go on for as long as it can.
    /// `outgrows` says whether its rows take more than so many bytes, or than memory allows.
    pub(super) fn is_too_large(&self, write: &Write, outgrows: impl Fn(usize) -> bool) -> bool {
        let (context, transaction, layout) = (self.context, self.transaction, &write.layout);
        if !self.may_rewrite || !outgrows(context.services.bulk.changed_bytes) {
            false
        } else if change_list::may_stage_steps(context, transaction, &layout.table) {
            // Only an ordinary write puts the steps of rows in order that pass unique values on.
            outgrows(usize::MAX) || !may_change_unique_keys(write)
        } else {
            !change_list::is_rewritten_reluctantly(context, transaction, &layout.table)
        }
    }

    async fn change_rows(&self, write: &Write, update: Option<&Update>, input: &Plan) -> Outcome<()> {
        let event = if update.is_some() { Event::Update } else { Event::Delete };
        let operation = self.begin_operation(&write.layout, event, || write.assigned()).await?;
        if self.program.nesting.changes_row_by_row {
            return Box::pin(self.change_row_by_row(write, operation.as_ref(), update, input)).await;
        }
        let mut rows = self.spool(&input.live);
        let locked = self.find_and_lock(write, input, &mut rows).await?;
        self.change_found(write, operation.as_ref(), update, &rows, locked).await
    }

    async fn change_row_by_row(
        &self,
        write: &Write,
        operation: Watched<'_>,
        update: Option<&Update>,
        input: &Plan,
    ) -> Outcome<()> {
        let (layout, mut scratch, mut memory) = (&write.layout, Vec::new(), self.reservation());
        let found_at = self.snapshot_of_found_rows().await?;
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        while cursor.next().await? {
            let key = layout.row_key(&self.frame.borrow()[write.first..], &mut scratch);
            memory.add_row(&self.frame.borrow()[layout.slots(write.first)])?;
            rows.push()?;
            let found = rows.row(0).to_vec();
            let locked = self.lock_one(write, input, &mut rows, key, found_at).await?;
            self.change_found(write, operation, update, &rows, locked).await?;
            rows.clear();
            // A join goes on from the row as it was found.
            self.restore(&input.live, &found);
        }
        Ok(())
    }

    /// Changes `rows`, which have been locked.
    async fn change_found(
        &self,
        write: &Write,
        operation: Watched<'_>,
        update: Option<&Update>,
        rows: &Spool<'_>,
        RowsToWrite { keys, as_found, .. }: RowsToWrite,
    ) -> Outcome<()> {
        let (mut new_rows, count) = (self.reservation(), keys.len());
        for (place, key) in keys.into_iter().enumerate() {
            pace(1);
            if let Some((update, row)) = update.zip(as_found.get(&place)) {
                Box::pin(self.assign_in_vain(update, rows.slots, row)).await?;
            }
            rows.restore(place);
            let old = self.frame.borrow()[write.layout.slots(write.first)].to_vec();
            if update.is_none_or(|update| update.counters.is_empty()) {
                self.look_at_whole_row(&write.layout, || key.clone());
            }
            let change = match update {
                Some(update) => (self.updated(write, operation, update, key, old).await)
                    .inspect_err(|failure| self.note_unreached(write, rows, place..count, failure))?,
                None => self.deleted(operation, old).await?,
            };
            if let (true, Some(Change::Row { new, .. })) = (self.may_rewrite, &change) {
                new.iter().try_for_each(|new| new_rows.add_row(new))?;
                if may_lack_memory_to_write(write, place + 1) {
                    self.context.has_many_changes.set(true);
                }
                if self.is_too_large(write, |most| new_rows.outgrows(most)) {
                    return Err(Failure::TooManyRows);
                }
            }
            if let Some(change) = change {
                self.record(write, operation, change);
                self.emit().await;
            }
        }
        Ok(())
    }

    /// PostgreSQL computes the new values of a `row` before it locks it, and again if it has changed by then.
    async fn assign_in_vain(&self, update: &Update, slots: &[Slot], row: &[Value]) -> Outcome<()> {
        self.restore(slots, row);
        for (_, value) in update.assignments.iter().filter(|assignment| assignment.1.is_volatile()) {
            self.evaluate(value).await?;
        }
        Ok(())
    }

    /// To be called before a row is replaced or deleted, for checks and triggers may read any of its columns. As a rule
    /// the write covers that. But a trigger may skip the write, and a savepoint may undo it or outlive its failure.
    pub(super) fn look_at_whole_row(&self, layout: &Layout, key: impl FnOnce() -> Key) {
        if !layout.table.triggers.is_empty()
            || layout.family.is_some()
            || self.transaction.has_made_savepoint()
        {
            self.transaction.note_whole_row(key());
        }
    }

    /// `None` if a trigger keeps the row.
    pub(super) async fn deleted(&self, operation: Watched<'_>, old: Vec<Value>) -> Outcome<Option<Change>> {
        match operation {
            Some(operation) if let Some(family) = &operation.layout.family => {
                Box::pin(self.deleted_from_leaf(family, old)).await
            }
            Some(operation) => Box::pin(self.before_row(operation, Some(old), None, &|_| false, None)).await,
            None => Ok(Some(Change::Row { old: Some(old), new: None })),
        }
    }

    /// What an update does to `old`, which is also in the frame. `None` if its condition fails.
    pub(super) async fn updated(
        &self,
        write: &Write,
        operation: Watched<'_>,
        update: &Update,
        key: Key,
        old: Vec<Value>,
    ) -> Outcome<Option<Change>> {
        let operation = operation.filter(|_| update.counters.is_empty());
        let is_in_domain = |column| update.is_in_domain(&write.layout.table, column);
        let mut new = self.assign(write, update, &old, operation.is_none() && write.checks.is_none()).await;
        if write.checks.is_some()
            && let Ok(Some(row)) = new
        {
            let (operation, old) = (operation.map(Rc::as_ref), Some(old.clone()));
            new = match Box::pin(self.checked_change(write, operation, old, row, &is_in_domain)).await {
                change if update.counters.is_empty() => return change,
                Ok(Some(Change::Row { new, .. })) => Ok(new),
                other => other.map(|_| None),
            };
        }
        if !update.counters.is_empty() {
            let delta = match self.delta(write, update, &key, &old, new).await {
                // What another write has given this one may rest on a row that its lock would have found changed.
                Err(Failure::Sql(_))
                    if self.has_unwritten_deltas.get() && self.program.ctes.iter().any(|cte| cte.writes) =>
                {
                    return Err(Failure::CounterMatters);
                }
                delta => delta?,
            };
            self.has_unwritten_deltas.set(true);
            return Ok(Some(Change::Add { key, delta }));
        }
        match new? {
            new @ Some(_) if let Some(operation) = operation => {
                Box::pin(self.before_row(operation, Some(old), new, &is_in_domain, None)).await
            }
            new => Ok(new.map(|new| Change::Row { old: Some(old), new: Some(new) })),
        }
    }
}

/// The integers `n` for which `n comparison limit` holds, if they form a range.
pub fn integers_where(comparison: Comparison, limit: i128) -> Option<RangeInclusive<i128>> {
    Some(match comparison {
        Comparison::Equal => limit..=limit,
        Comparison::Less => i128::MIN..=limit.checked_sub(1)?,
        Comparison::LessOrEqual => i128::MIN..=limit,
        Comparison::Greater => limit.checked_add(1)?..=i128::MAX,
        Comparison::GreaterOrEqual => limit..=i128::MAX,
        Comparison::NotEqual => return None,
    })
}

/// A statement's literals may have become parameters.
fn is_constant(value: &Expr) -> bool {
    !value.any(&mut |part| match part.op {
        Op::Constant(_) | Op::Parameter(_) => false,
        Op::Cast(_) | Op::Call(_) => part.op.volatility() != Volatility::Immutable,
        _ => true,
    })
}

fn may_change_unique_keys(write: &Write) -> bool {
    let mut unique =
        write.layout.indexes.iter().zip(&write.layout.table.indexes).filter(|it| it.1.is_unique());
    matches!(write.action, Action::Update(_))
        && unique.any(|(index, _)| index.keys.iter().chain(&index.predicate).any(|it| may_change(write, it)))
}

/// Whether an update may give `value` of its row another result.
fn may_change(write: &Write, value: &Expr) -> bool {
    value.reads(|place| {
        write.assigned().contains(&place)
            || write.layout.table.columns[place].generated == catalog::Generated::Stored
    })
}

/// Whether the statement may have gathered more changes than it has the memory to write. It looks only now and then.
fn may_lack_memory_to_write(write: &Write, rows: usize) -> bool {
    const ROWS_BETWEEN_LOOKS: usize = 4096;
    /// However narrow its row is.
    const BYTES_FOR_A_KEY: usize = 256;
    let keys_of_a_row = || {
        let others = write.layout.indexes[1..].iter();
        1 + match write.action {
            Action::Update(_) => {
                2 * others
                    .filter(|index| index.keys.iter().chain(&index.predicate).any(|it| may_change(write, it)))
                    .count()
            }
            _ => others.len(),
        }
    };
    rows.is_multiple_of(ROWS_BETWEEN_LOOKS)
        && rows * keys_of_a_row() * BYTES_FOR_A_KEY > governor::memory_left()
}
