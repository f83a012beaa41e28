//! MERGE. It locks only the rows that it changes, and so, as in PostgreSQL, two that insert one key collide.
//!
//! Invariant: under READ COMMITTED, a pair for which its first run had no action gets none after a wait.

use std::rc::Rc;

use catalog::{Event, IndexKind};
use context::failure::Outcome;
use context::pace;
use planner::plan::{Action, Layout, LockScope, MergeClause, Plan, Write};
use protocol::{HashMap, Key};
use transaction::{Isolation, LockMode};
use types::{Error, Value, code};

use super::apply::Change;
use crate::Execution;
use crate::locking::{MOST_LOCKS, lock_rows, lock_rows_to_write};
use crate::query::memory::{Reservation, Spool};
use crate::routine::trigger::Operation;

/// What is to be done for one row of the join.
struct Step<'a> {
    /// The row's place among those that were set aside.
    place: usize,
    write: &'a Write,
    /// That of the table's row, if one has matched.
    key: Option<Key>,
}

/// The rows of the join that have the same values of the source, and so would insert the same.
#[derive(Default)]
struct Tally {
    unmatched: usize,
    /// Pairs that had an action when they were found…
    active: usize,
    /// …and those that had none.
    idle: usize,
}

impl Execution<'_> {
    pub(super) async fn merge_rows(
        &self,
        merge: &Write,
        clauses: &[MergeClause],
        input: &Plan,
    ) -> Outcome<()> {
        let (layout, mut operations) = (&merge.layout, Vec::new());
        for event in merge.events() {
            operations.extend(self.begin_operation(layout, event, || merge.assigned()).await?);
        }
        let may_insert = merge.events().any(|event| event == Event::Insert);
        let mut for_matches = clauses.iter().filter(|clause| clause.is_for_matches);
        let may_be_idle = for_matches.clone().all(|clause| !clause.condition.is_empty())
            || for_matches.any(|clause| clause.write.is_none());
        let mut left_alone = HashMap::default();
        if may_insert
            && may_be_idle
            && self.program.nesting.is_calm_merge
            && self.repeated_statement().is_some()
        {
            left_alone = Box::pin(self.sources_without_their_idle_pairs(merge, clauses, input)).await?;
        }
        let (mut cursor, mut rows, mut memory) =
            (self.open(input), self.spool(&input.live), self.reservation());
        while cursor.next().await? {
            if !left_alone.is_empty()
                && !self.has_matched(merge)
                && let Some(count @ 1..) = left_alone.get_mut(&self.source_values(merge, input))
            {
                *count -= 1;
                continue;
            }
            rows.push()?;
            if self.program.nesting.changes_row_by_row {
                Box::pin(self.merge_found(merge, clauses, &operations, input, &rows, &mut memory)).await?;
                rows.clear();
            }
        }
        self.merge_found(merge, clauses, &operations, input, &rows, &mut memory).await
    }

    /// How many rows of the source, by their values, are unmatched only since a rival has ended pairs that had no action.
    async fn sources_without_their_idle_pairs(
        &self,
        merge: &Write,
        clauses: &[MergeClause],
        input: &Plan,
    ) -> Outcome<HashMap<Vec<Value>, usize>> {
        let (mut tallies, mut memory) = (HashMap::<Vec<Value>, [Tally; 2]>::default(), self.reservation());
        for (pass, is_as_found) in [true, false].into_iter().enumerate() {
            self.runs.leaves_rows_as_found.set(is_as_found);
            let mut cursor = self.open(input);
            while cursor.next().await? {
                let has_matched = self.has_matched(merge);
                let was_idle = has_matched
                    && match self.look_as_at_first(input, self.choose_step(merge, clauses, 0)).await? {
                        Some(step) => step.is_none(),
                        None => self.choose_step(merge, clauses, 0).await?.is_none(),
                    };
                let source = self.source_values(merge, input);
                if !tallies.contains_key(&source) {
                    memory.add_row(&source)?;
                }
                let tally = &mut tallies.entry(source).or_default()[pass];
                match (has_matched, was_idle) {
                    (false, _) => tally.unmatched += 1,
                    (true, false) => tally.active += 1,
                    (true, true) => tally.idle += 1,
                }
            }
            drop(cursor);
            self.rescans.take();
        }
        let left_alone = governor::paced(tallies).filter_map(|(source, [then, now])| {
            // As in PostgreSQL, a row counts as unmatched if the one that it was to change has gone.
            let due = then.unmatched + then.active.saturating_sub(now.active);
            let count = now.unmatched.saturating_sub(due).min(then.idle.saturating_sub(now.idle));
            (count > 0).then_some((source, count))
        });
        Ok(left_alone.collect())
    }

    fn has_matched(&self, merge: &Write) -> bool {
        !self.get(merge.first + merge.layout.key[0]).is_null()
    }

    /// All that the clauses read of the source's row in the frame.
    fn source_values(&self, merge: &Write, input: &Plan) -> Vec<Value> {
        let target = merge.layout.slots(merge.first);
        input.live.iter().filter(|slot| !target.contains(slot)).map(|&slot| self.get(slot)).collect()
    }

    /// Does what the clauses say for these `rows` of the join.
    async fn merge_found(
        &self,
        merge: &Write,
        clauses: &[MergeClause],
        operations: &[Rc<Operation>],
        input: &Plan,
        rows: &Spool<'_>,
        memory: &mut Reservation<'_>,
    ) -> Outcome<()> {
        let layout = &merge.layout;
        // A routine must see each row's outcome before the next is judged. Otherwise all are locked at once.
        let batch = if self.program.nesting.is_interleaved { 1 } else { rows.len().max(1) };
        // A volatile routine would judge the row as it was by other rows as they are.
        let is_volatile = clauses.iter().flat_map(|clause| &clause.condition).any(|it| it.is_volatile());
        for start in (0..rows.len()).step_by(batch) {
            let mut steps = Vec::new();
            for place in start..start + batch {
                pace(1);
                rows.restore(place);
                if !is_volatile
                    && self.has_renewed_rows()
                    && let Some(None) =
                        Box::pin(self.look_as_at_first(input, self.choose_step(merge, clauses, place)))
                            .await?
                {
                    continue;
                }
                steps.extend(self.choose_step(merge, clauses, place).await?);
            }
            self.keeping_to_its_rows(self.lock_for_steps(&steps)).await?;
            let mut new_keys = Vec::new();
            for Step { place, write, key } in steps {
                pace(1);
                rows.restore(place);
                let operation = operations.iter().find(|it| write.events().any(|event| event == it.event));
                let old = self.frame.borrow()[layout.slots(merge.first)].to_vec();
                key.iter().for_each(|key| self.look_at_whole_row(layout, || key.clone()));
                let change = match (&write.action, key) {
                    (Action::Insert { values, .. }, _) => {
                        let row = self.proposed_row(write, operation, values).await?;
                        row.iter().try_for_each(|row| memory.add_row(row))?;
                        row.iter().try_for_each(|row| self.add_unique_keys(layout, row, &mut new_keys))?;
                        row.map(|row| Change::Row { old: None, new: Some(row) })
                    }
                    (_, Some(key)) if self.changed.borrow().contains(&key) => {
                        return Err(changed_twice().into());
                    }
                    (Action::Update(update), Some(key)) => {
                        if self.has_renewed_rows() {
                            Box::pin(self.assign_in_vain(update, input)).await?;
                        }
                        let change = self.updated(write, operation, update, key.clone(), old).await?;
                        change.inspect(|_| _ = self.changed.borrow_mut().insert(key))
                    }
                    (_, key) => {
                        self.deleted(operation, old).await?.inspect(|_| self.changed.borrow_mut().extend(key))
                    }
                };
                if let Some(change) = change {
                    self.gather(layout, operation, change);
                    self.emit().await;
                }
            }
            if !new_keys.is_empty() {
                // A row that a rival has inserted meanwhile is then a duplicate, and no match.
                let locking = async {
                    Ok(lock_rows(self.transaction, &new_keys, LockMode::Update, self.context.lock_wait())
                        .await?)
                };
                Box::pin(self.keeping_to_its_rows(locking)).await?;
            }
        }
        Ok(())
    }

    /// Those that the insertion of `row` is going to lock, under READ COMMITTED.
    fn add_unique_keys(&self, layout: &Layout, row: &[Value], keys: &mut Vec<Key>) -> types::Result<()> {
        if self.transaction.isolation() != Isolation::ReadCommitted {
            return Ok(());
        }
        for (index, definition) in layout.table.indexes.iter().enumerate() {
            if definition.is_unique() && definition.kind != IndexKind::RowId {
                let entry = layout.entry(index, row, self.context, &mut Vec::new())?;
                keys.extend(entry.filter(|entry| entry.unique).map(|entry| entry.key));
            }
        }
        Ok(())
    }

    /// The step for the row in the frame, unless no clause fits it or the first that does says DO NOTHING.
    async fn choose_step<'a>(
        &self,
        merge: &Write,
        clauses: &'a [MergeClause],
        place: usize,
    ) -> Outcome<Option<Step<'a>>> {
        let has_matched = self.has_matched(merge);
        let key =
            has_matched.then(|| merge.layout.row_key(&self.frame.borrow()[merge.first..], &mut Vec::new()));
        for clause in clauses.iter().filter(|clause| clause.is_for_matches == has_matched) {
            if self.passes(&clause.condition).await? {
                return Ok(clause.write.as_ref().map(|write| Step { place, write, key }));
            }
        }
        Ok(None)
    }

    /// Takes the locks that an UPDATE and a DELETE of the same rows would.
    async fn lock_for_steps(&self, steps: &[Step<'_>]) -> Outcome<()> {
        let locks_key =
            |step: &&Step| self.context.locks_keys() && step.write.events().any(|it| it == Event::Delete);
        let (whole, contents): (Vec<_>, Vec<_>) = steps.iter().partition(locks_key);
        let [whole, contents]: [Vec<Key>; 2] =
            [whole, contents].map(|steps| steps.iter().flat_map(|it| it.key.clone()).collect());
        for (keys, mode) in
            [(self.in_scope(whole, LockScope::Both), LockMode::Update), (contents, LockMode::Write)]
        {
            if !keys.is_empty() {
                lock_rows_to_write(self.transaction, &keys, mode, self.context.lock_wait(), MOST_LOCKS)
                    .await?;
            }
        }
        Ok(())
    }
}

fn changed_twice() -> Error {
    Error::new(code::CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
        .with_hint("Ensure that not more than one source row matches any one target row.")
}
