//! MERGE. It locks only the rows that it changes, and so, as in PostgreSQL, two that insert one key collide.
//!
//! Invariant: under READ COMMITTED, a pair that had no action when it was found gets none after a wait.

use std::rc::Rc;

use catalog::IndexKind;
use context::failure::Outcome;
use context::pace;
use planner::plan::{Action, Layout, MergeClause, Plan, Update, Write};
use protocol::{Epoch, Key};
use transaction::{Isolation, LockMode};
use types::{Error, Value, code};

use super::apply::Change;
use crate::Execution;
use crate::locking::lock_rows;
use crate::locking::recheck::Target;
use crate::locking::waiting::{Found, Locked};
use crate::query::memory::{Reservation, Spool};
use crate::routine::trigger::Operation;

/// What is to be done for one row of the join.
struct Step<'a> {
    /// The row's place among those that were set aside.
    place: usize,
    write: &'a Write,
    /// That of the table's row, if one has matched.
    key: Option<Key>,
    /// Present if a rival has changed that: the join's row as it is now, and the update that was chosen at first.
    renewed: Option<Box<(Vec<Value>, Option<&'a Update>)>>,
}

impl Step<'_> {
    fn row<'r>(&'r self, rows: &'r Spool) -> &'r [Value] {
        self.renewed.as_deref().map_or(rows.row(self.place), |renewed| &renewed.0)
    }
}

/// What stays the same for all rows of one MERGE.
struct Merging<'a> {
    merge: &'a Write,
    clauses: &'a [MergeClause],
    operations: Vec<Rc<Operation>>,
    input: &'a Plan,
    /// See [`Execution::snapshot_of_found_rows`].
    found_at: Option<Epoch>,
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
        let merging =
            Merging { merge, clauses, operations, input, found_at: self.snapshot_of_found_rows().await? };
        let (mut cursor, mut rows, mut memory) =
            (self.open(input), self.spool(&input.live), self.reservation());
        while cursor.next().await? {
            rows.push()?;
            if self.program.nesting.changes_row_by_row {
                Box::pin(self.merge_found(&merging, &rows, &mut memory)).await?;
                // The join goes on from the row as it was found.
                rows.restore(0);
                rows.clear();
            }
        }
        self.merge_found(&merging, &rows, &mut memory).await
    }

    /// Does what the clauses say for these `rows` of the join.
    async fn merge_found(
        &self,
        merging: &Merging<'_>,
        rows: &Spool<'_>,
        memory: &mut Reservation<'_>,
    ) -> Outcome<()> {
        let (Merging { merge, operations, found_at, .. }, layout) = (merging, &merging.merge.layout);
        // A routine must see each row's outcome before the next is judged. Otherwise all are locked at once.
        let batch = if self.program.nesting.is_interleaved { 1 } else { rows.len().max(1) };
        for start in (0..rows.len()).step_by(batch) {
            let mut steps = Vec::new();
            for place in start..start + batch {
                pace(1);
                rows.restore(place);
                steps.extend(self.choose_step(merging, place).await?);
            }
            match found_at {
                Some(_) => steps = Box::pin(self.lock_and_choose_again(merging, rows, steps)).await?,
                None => {
                    self.lock_for_steps(steps.iter().filter_map(|it| Some((it.key.as_ref()?, it.write))))
                        .await?
                }
            }
            let mut new_keys = Vec::new();
            for step in steps {
                pace(1);
                if let Some((_, Some(update))) = step.renewed.as_deref() {
                    Box::pin(self.assign_in_vain(update, rows.slots, rows.row(step.place))).await?;
                }
                self.restore(rows.slots, step.row(rows));
                let Step { write, key, .. } = step;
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
                let lock = async || {
                    Ok(lock_rows(self.transaction, &new_keys, LockMode::Update, self.context.lock_wait())
                        .await?)
                };
                Box::pin(self.lock_and_go_on(*found_at, lock)).await?;
            }
        }
        Ok(())
    }

    /// Under READ COMMITTED: locks the rows of `steps`, and chooses anew for each that a rival has changed. As in
    /// PostgreSQL, a pair that no longer matches counts as a row of the source that has found none.
    async fn lock_and_choose_again<'a>(
        &self,
        merging: &Merging<'a>,
        rows: &Spool<'_>,
        steps: Vec<Step<'a>>,
    ) -> Outcome<Vec<Step<'a>>> {
        let Merging { merge, input, found_at, .. } = *merging;
        let matched = steps.iter().enumerate().filter_map(|(index, step)| Some((index, [step.key.clone()?])));
        let (mut found, target) = (Found::new(found_at, matched), Target::of_write(merge, input));
        found.are_last = true;
        let rekeyed = self.rekeyed_among(rows, steps.iter().map(|step| (step.place, step.write))).await?;
        let lock = async |keys: &[[Key; 1]], indexes: &[usize]| {
            let whole = keys.iter().zip(indexes).filter(|it| rekeyed.contains(&steps[*it.1].place));
            self.lock_to_change(&Vec::from_iter(whole.map(|([key], _)| key.clone())), true).await?;
            let wanted = keys.iter().zip(indexes).map(|([key], &index)| (key, steps[index].write));
            self.lock_for_steps(wanted).await.map(|()| (0..keys.len()).collect())
        };
        let row_at = |index: usize| rows.row(steps[index].place);
        let locked = self.lock_and_recheck(&target, &mut found, usize::MAX, row_at, lock).await?;
        let (mut locked, mut chosen) = (locked.into_iter().peekable(), Vec::new());
        for (index, step) in steps.into_iter().enumerate() {
            pace(1);
            match locked.next_if(|row| row.place == index) {
                Some(Locked { renewed: Some(row), .. }) => self.restore(rows.slots, &row),
                None if step.key.is_some() => {
                    rows.restore(step.place);
                    merge.layout.slots(merge.first).for_each(|slot| self.set(slot, Value::Null));
                }
                _ => {
                    chosen.push(step);
                    continue;
                }
            }
            let mut row = Vec::new();
            self.save(rows.slots, &mut row);
            if let Some(new) = self.choose_step(merging, step.place).await? {
                chosen.push(Step { renewed: Some(Box::new((row, step.write.update()))), ..new });
            }
        }
        if self.context.settings().verifies_rechecks {
            let old = chosen.iter().filter_map(|step| Some((step.key.clone()?, step.row(rows)))).collect();
            Box::pin(self.verify_old_rows(&target, old)).await?;
        }
        Ok(chosen)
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
    async fn choose_step<'a>(&self, merging: &Merging<'a>, place: usize) -> Outcome<Option<Step<'a>>> {
        let Merging { merge, clauses, .. } = *merging;
        let has_matched = !self.get(merge.first + merge.layout.key[0]).is_null();
        let key =
            has_matched.then(|| merge.layout.row_key(&self.frame.borrow()[merge.first..], &mut Vec::new()));
        for clause in clauses.iter().filter(|clause| clause.is_for_matches == has_matched) {
            if self.passes(&clause.condition).await? {
                return Ok(clause.write.as_ref().map(|write| Step { place, write, key, renewed: None }));
            }
        }
        Ok(None)
    }

    /// Takes the locks that an UPDATE and a DELETE of the same `rows` would.
    async fn lock_for_steps(&self, rows: impl Iterator<Item = (&Key, &Write)>) -> Outcome<()> {
        let (mut whole, mut contents) = (Vec::new(), Vec::new());
        for (key, write) in rows {
            if self.keeps_out_children(write) { &mut whole } else { &mut contents }.push(key.clone());
        }
        self.lock_to_change(&whole, true).await?;
        self.lock_to_change(&contents, false).await
    }
}

fn changed_twice() -> Error {
    Error::new(code::CARDINALITY_VIOLATION, "MERGE command cannot affect row a second time")
        .with_hint("Ensure that not more than one source row matches any one target row.")
}
