//! MERGE. It locks only the rows that it changes, and so, as in PostgreSQL, two that insert one key collide.
//!
//! Invariant: under READ COMMITTED, a pair for which its first run had no action gets none after a wait.

use std::hash::BuildHasher;
use std::rc::Rc;

use catalog::{Event, IndexKind};
use context::failure::{Failure, Outcome};
use context::pace;
use planner::plan::{Action, Layout, LockScope, MergeClause, Plan, Write};
use protocol::{HashMap, Key};
use transaction::{Isolation, LockMode};
use types::{Error, Value, code};

use super::apply::Change;
use crate::Execution;
use crate::locking::found_pairs::ChangedPair;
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
    /// The row as it is now, if it was set aside [as it was found](crate::locking::found_pairs) and has changed.
    renewed: Option<Vec<Value>>,
}

/// Rows of the join that have been set aside.
struct Found<'a> {
    rows: Spool<'a>,
    /// By their places.
    changed: HashMap<usize, ChangedPair>,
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
        self.join_as_found_if_repeated(merge, input);
        let (mut cursor, mut memory) = (self.open(input), self.reservation());
        let mut found = Found { rows: self.spool(&input.live), changed: HashMap::default() };
        while cursor.next().await? {
            if let Some(pair) = self.changed_pair(merge, input, &mut memory)? {
                found.changed.insert(found.rows.len(), pair);
            }
            found.rows.push()?;
            if self.program.nesting.changes_row_by_row {
                Box::pin(self.merge_found(merge, clauses, &operations, input, &mut found, &mut memory))
                    .await?;
                found.rows.clear();
            }
        }
        self.merge_found(merge, clauses, &operations, input, &mut found, &mut memory).await
    }

    /// That of the table's row in the frame, if one has matched.
    pub(crate) fn matched_key(&self, merge: &Write) -> Option<Key> {
        let row = &self.frame.borrow()[merge.first..];
        (!row[merge.layout.key[0]].is_null()).then(|| merge.layout.row_key(row, &mut Vec::new()))
    }

    /// What the pair in the frame is known by in the statement's next run: its key, and a hash of its source's row.
    fn name_of_pair(&self, merge: &Write, input: &Plan) -> Option<(Key, u64)> {
        let target = merge.layout.slots(merge.first);
        let tells = |slot: &&usize| self.program.nesting.merges_same_source && !target.contains(slot);
        let source = Vec::from_iter(input.live.iter().filter(tells).map(|&slot| self.get(slot)));
        Some((self.matched_key(merge)?, foldhash::quality::FixedState::default().hash_one(source)))
    }

    /// Whether the clauses have an action for the pair in the frame, which is as it was found.
    async fn had_action(&self, merge: &Write, clauses: &[MergeClause], input: &Plan) -> Outcome<bool> {
        let is_awaited =
            self.name_of_pair(merge, input).is_some_and(|it| self.transaction.had_action_for(&it));
        Ok(is_awaited || self.choose_step(merge, clauses, 0).await?.is_some())
    }

    /// Has later runs trust the verdicts that led to these `steps`. A volatile condition would judge their rows as they
    /// were before the wait by other rows, or by a clock, as those are after it.
    async fn keep_verdicts(
        &self,
        merge: &Write,
        input: &Plan,
        rows: &Spool<'_>,
        steps: &[Step<'_>],
    ) -> Outcome<()> {
        for step in steps {
            pace(1);
            rows.restore(step.place);
            let as_found =
                self.look_as_at_first(input, async { Ok(self.name_of_pair(merge, input)) }).await?;
            if let Some(pair) = as_found.unwrap_or_else(|| self.name_of_pair(merge, input)) {
                governor::uncharged(|| self.transaction.note_action_for(pair));
            }
        }
        Ok(())
    }

    /// As [`Self::choose_step`], for a statement that has waited.
    async fn choose_step_again<'a>(
        &self,
        merge: &Write,
        clauses: &'a [MergeClause],
        input: &Plan,
        place: usize,
        changed: Option<ChangedPair>,
    ) -> Outcome<Option<Step<'a>>> {
        let had_action = match changed {
            Some(_) => Some(self.had_action(merge, clauses, input).await?),
            None if self.joins_as_found() => None,
            None => self.look_as_at_first(input, self.had_action(merge, clauses, input)).await?,
        };
        if had_action == Some(false) {
            return Ok(None);
        }
        let Some(pair) = changed else { return self.choose_step(merge, clauses, place).await };
        self.renew_pair(merge, input, pair).await?;
        let renewed = Some(input.live.iter().map(|&slot| self.get(slot)).collect());
        Ok(self.choose_step(merge, clauses, place).await?.map(|step| Step { renewed, ..step }))
    }

    /// Does what the clauses say for these rows of the join.
    async fn merge_found(
        &self,
        merge: &Write,
        clauses: &[MergeClause],
        operations: &[Rc<Operation>],
        input: &Plan,
        Found { rows, changed }: &mut Found<'_>,
        memory: &mut Reservation<'_>,
    ) -> Outcome<()> {
        let layout = &merge.layout;
        // A routine must see each row's outcome before the next is judged. Otherwise all are locked at once.
        let batch = if self.program.nesting.is_interleaved { 1 } else { rows.len().max(1) };
        let is_volatile = clauses.iter().flat_map(|clause| &clause.condition).any(|it| it.is_volatile());
        for start in (0..rows.len()).step_by(batch) {
            let mut steps = Vec::new();
            for place in start..start + batch {
                pace(1);
                rows.restore(place);
                steps.extend(match self.has_renewed_rows() {
                    true => {
                        let pair = changed.remove(&place);
                        Box::pin(self.choose_step_again(merge, clauses, input, place, pair)).await?
                    }
                    false => self.choose_step(merge, clauses, place).await?,
                });
            }
            let locked = self.keeping_to_its_rows(self.lock_for_steps(&steps)).await;
            if is_volatile
                && locked.as_ref().is_err_and(Failure::is_rerun)
                && self.transaction.isolation() == Isolation::ReadCommitted
            {
                Box::pin(self.keep_verdicts(merge, input, rows, &steps)).await?;
            }
            locked?;
            let mut new_keys = Vec::new();
            for Step { place, write, key, renewed } in steps {
                pace(1);
                rows.restore(place);
                if let Some(renewed) = renewed {
                    if let Action::Update(update) = &write.action {
                        Box::pin(self.make_volatile_assignments(update)).await?;
                    }
                    self.restore(&input.live, &renewed);
                }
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
                        if self.has_renewed_rows() && !self.joins_as_found() {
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
        let key = self.matched_key(merge);
        let has_matched = key.is_some();
        for clause in clauses.iter().filter(|clause| clause.is_for_matches == has_matched) {
            if self.passes(&clause.condition).await? {
                return Ok(clause.write.as_ref().map(|write| Step { place, write, key, renewed: None }));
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
