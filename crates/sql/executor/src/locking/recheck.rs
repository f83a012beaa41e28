//! Puts a row that has changed before its lock through the [steps](planner::plan::recheck) that the planner has made for that.
//!
//! Invariant: a recheck makes one row of values from another, and leaves the frame as it was. So the operators that are
//! suspended below the lock notice nothing.

use std::cell::Cell;

use bytes::Bytes;
use context::failure::{Failure, Outcome};
use futures_util::future::LocalBoxFuture;
use planner::expression::{Expr, Slot};
use planner::plan::recheck::{Recheck, Step, sees_rivals};
use planner::plan::{Action, Layout, Lock, LockScope, LockWait, MergeClause, Plan, Slots, Write};
use protocol::{Epoch, Key};
use smallvec::{SmallVec, smallvec};
use transaction::{Reading, existence_key};
use types::{Error, Value, code};

use super::omitted::Omitted;
use crate::Execution;
use crate::write::apply::{Change, Changes};

/// What a lock or a write wants of the rows of its `input`.
pub(crate) struct Target<'a> {
    /// Each with the first slot of its row.
    tables: SmallVec<[(&'a Layout, Slot); 1]>,
    recheck: Option<&'a Recheck>,
    input: &'a Plan,
    /// Only their keys are locked, so a row stays as it was found unless somebody has locked its key too.
    shares_keys: bool,
    /// Those of a MERGE, which chooses among them again after a recheck.
    clauses: &'a [MergeClause],
    /// The last rows are rechecked before they are queued for again, so that whoever has lost them all keeps nobody waiting.
    /// Not so if that has effects, or if it is not known which rows will be taken.
    pub(super) is_rechecked_first: bool,
    /// Present if some of the found rows have been kept only in part.
    pub(super) omitted: Option<&'a Omitted<'a>>,
}

/// What has become of a row by the time of its lock.
pub(super) enum Fate {
    Same,
    /// With the new values of the input's live slots.
    Changed(Vec<Value>),
    /// It no longer meets its conditions.
    LeftOut,
}

/// The columns of one table's row, each with its slot.
type Columns = Vec<(Slot, Value)>;

/// One run of the steps.
struct Run<'a> {
    /// The frame with the row as it was found.
    before: Vec<Value>,
    live: &'a [Slot],
    always_due: &'a Slots,
    /// The row has not changed, so nothing that has an effect is done again.
    is_verification: bool,
    /// A source has computed something from a column that has changed since.
    outdated: Cell<Outdated>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outdated {
    Nothing,
    /// And the row has gone on with that: see [`Execution::keeps_volatile_values`].
    VolatileValue,
    /// And the steps have stopped there.
    Value,
}

impl<'a> Target<'a> {
    pub fn of_lock(lock: &'a Lock, input: &'a Plan) -> Target<'a> {
        let tables = lock.tables.iter().map(|(layout, first)| (&**layout, *first)).collect();
        let (recheck, shares_keys) = (lock.recheck.as_deref(), lock.scope == LockScope::Key);
        let is_rechecked_first = lock.wait != LockWait::Skip && !recheck.is_some_and(Recheck::is_volatile);
        Target { tables, recheck, input, shares_keys, clauses: &[], is_rechecked_first, omitted: None }
    }

    pub fn of_write(write: &'a Write, input: &'a Plan) -> Target<'a> {
        let (tables, recheck) = (smallvec![(&*write.layout, write.first)], write.recheck.as_deref());
        let is_rechecked_first = !recheck.is_some_and(Recheck::is_volatile);
        let clauses = if let Action::Merge(clauses) = &write.action { &clauses[..] } else { &[] };
        Target { tables, recheck, input, shares_keys: false, clauses, is_rechecked_first, omitted: None }
    }

    pub(super) fn without(self, omitted: Option<&'a Omitted<'a>>) -> Target<'a> {
        Target { omitted, ..self }
    }

    /// Whether a row that has gone from one key to the other is still in its table.
    pub(super) fn may_move(&self, from: &Key, to: &Key) -> bool {
        let mut families = self.tables.iter().filter_map(|table| table.0.family.as_ref());
        from.table() == to.table() || families.any(|it| it.place_at(from).and(it.place_at(to)).is_some())
    }

    /// Whether a row may come out otherwise after a rival's write that changed none of its values.
    pub(super) fn could_tell_of_any_write(&self) -> bool {
        let mut conditions = self.clauses.iter().flat_map(|clause| &clause.condition);
        !self.shares_keys && (self.recheck.is_some_and(Recheck::sees_rivals) || conditions.any(sees_rivals))
    }

    /// What a `row` of the input has brought along for `slot`.
    fn value_in<'r>(&self, row: &'r [Value], slot: Slot) -> Option<&'r Value> {
        self.input.live.binary_search(&slot).ok().map(|place| &row[place])
    }

    /// The tables that `row` is made of. One that an outer join did not match has no part in it.
    fn tables_in(&self, row: &[Value]) -> impl Iterator<Item = (&'a Layout, Slot)> {
        let has_key = |(layout, first): &(&Layout, Slot)| {
            self.value_in(row, first + layout.key[0]).is_some_and(|key| !key.is_null())
        };
        self.tables.iter().copied().filter(has_key)
    }

    fn differs(&self, row: &[Value], (slot, now): &(Slot, Value)) -> bool {
        self.value_in(row, *slot).is_some_and(|then| !then.is_identical(now))
    }
}

/// It shows no values, since a role can cause it with a function that is wrongly called stable.
fn failed_verification(what: &str) -> Failure {
    Error::new(code::INTERNAL_ERROR, format!("ledgerline.verify_rechecks: {what}")).into()
}

impl Execution<'_> {
    /// For a `row` that was read at `found_at`, whose tables now have these `keys` and `stored` rows. `None` if the
    /// statement has to start afresh.
    pub(super) async fn recheck(
        &self,
        target: &Target<'_>,
        row: &[Value],
        keys: &[Key],
        stored: &[Option<Bytes>],
        found_at: Epoch,
    ) -> Outcome<Option<Fate>> {
        let mut changed = Columns::new();
        for (((layout, first), key), stored) in target.tables_in(row).zip(keys).zip(stored) {
            let Some(columns) = self.columns_of(layout, first, key, stored)? else {
                return Ok(Some(Fate::LeftOut));
            };
            let is_in_key = |slot: Slot| layout.key_slots(first).any(|own| own == slot);
            let has_moved = columns.iter().any(|column| is_in_key(column.0) && target.differs(row, column));
            if columns.iter().any(|column| target.differs(row, column))
                && (has_moved || !target.shares_keys || self.was_key_locked(key, found_at).await?)
            {
                changed.extend(columns);
            }
        }
        if changed.is_empty() && !self.was_written_alike(target, keys, found_at).await? {
            return Ok(Some(Fate::Same));
        }
        let Some(recheck) = target.recheck else { return Ok(None) };
        let (made, outdated) = self.remake(recheck, target.input, row, changed, false).await?;
        if outdated == Outdated::VolatileValue {
            self.outermost().runs.rows_with_old_values.borrow_mut().extend(keys.iter().cloned());
        }
        Ok((outdated != Outdated::Value).then(|| made.map_or(Fate::LeftOut, Fate::Changed)))
    }

    /// To start afresh, a loop would repeat all its rounds and all calls of its volatile functions. So as in PostgreSQL
    /// it is given what those have made of the old row, if that cannot reach the client.
    fn keeps_volatile_values(&self) -> bool {
        self.is_looped_over && self.outermost().program.columns.is_none()
    }

    /// Has the client's statement start again after all, if it goes on to write a row that has kept such values.
    pub(crate) fn require_no_old_values(&self, changes: &[Changes]) -> Outcome<()> {
        let doubtful = self.outermost().runs.rows_with_old_values.borrow();
        for Changes { layout, rows } in changes.iter().filter(|_| !doubtful.is_empty()) {
            let is_doubtful = |old: &[Value]| doubtful.contains(&layout.row_key(old, &mut Vec::new()));
            if governor::paced(rows)
                .any(|it| matches!(it, Change::Row { old: Some(old), .. } if is_doubtful(old)))
            {
                return Err(self.transaction.restart_statement().into());
            }
        }
        Ok(())
    }

    /// For a row whose values are the same: whether a rival has held it, and a routine could tell what else that has done.
    /// Checkers do not tell `SET n = n` from `FOR UPDATE`.
    async fn was_written_alike(&self, target: &Target<'_>, keys: &[Key], since: Epoch) -> Outcome<bool> {
        if !target.could_tell_of_any_write() {
            return Ok(false);
        }
        Ok(Box::pin(self.transaction.may_have_been_written(keys, since)).await?)
    }

    async fn was_key_locked(&self, key: &Key, since: Epoch) -> Outcome<bool> {
        let now = self.transaction.snapshot().await?;
        Ok(self.transaction.may_have_been_held_alone(&[existence_key(key)], since, now).await?)
    }

    /// `None` if the table has no row at `key`.
    fn columns_of(
        &self,
        layout: &Layout,
        first: Slot,
        key: &Key,
        stored: &Option<Bytes>,
    ) -> Outcome<Option<Columns>> {
        let Some(stored) = stored else { return Ok(None) };
        let Some(family) = &layout.family else {
            let is_own = key.table() == Some(layout.indexes[0].storage);
            return Ok(is_own
                .then(|| layout.decode_all(stored))
                .transpose()?
                .map(|row| (first..).zip(row).collect()));
        };
        let Some(leaf) = family.place_at(key).map(|place| &family.leaves[place]) else { return Ok(None) };
        self.use_definitions(&leaf.layout);
        let mut row = family.shared_row(leaf, &leaf.layout.decode_all(stored)?);
        let places = leaf.places.iter().map(|it| it.0).chain([family.oid_place]);
        Ok(Some(places.map(|place| (first + place, std::mem::take(&mut row[place]))).collect()))
    }

    /// What the steps make of a `row` of `input` once these slots have `changed`. `None` if it is left out.
    async fn remake(
        &self,
        recheck: &Recheck,
        input: &Plan,
        row: &[Value],
        changed: Columns,
        is_verification: bool,
    ) -> Outcome<(Option<Vec<Value>>, Outdated)> {
        let frame = self.frame.borrow().clone();
        self.restore(&input.live, row);
        recheck.as_found.iter().for_each(|&(copy, slot)| self.set(copy, self.get(slot)));
        let (before, outdated) = (self.frame.borrow().clone(), Cell::new(Outdated::Nothing));
        let run =
            Run { before, live: &input.live, always_due: &recheck.always_due, is_verification, outdated };
        changed.into_iter().for_each(|(slot, value)| self.set(slot, value));
        let mut made = self.run_steps(&recheck.steps, &run, is_verification).await?.then(Vec::new);
        made.iter_mut().for_each(|made| self.save(&input.live, made));
        self.frame.replace(frame);
        Ok((made, run.outdated.get()))
    }

    /// False if the row fails a test. Unless it `runs_all`, a step is left out if it reads nothing that has changed.
    fn run_steps<'b>(
        &'b self,
        steps: &'b [Step],
        run: &'b Run<'_>,
        runs_all: bool,
    ) -> LocalBoxFuture<'b, Outcome<bool>> {
        let has_changed = |slot: Slot| !self.frame.borrow()[slot].is_identical(&run.before[slot]);
        let is_due = move |expr: &Expr| runs_all && !expr.is_volatile() || expr.reads(has_changed);
        Box::pin(async move {
            for step in governor::paced(steps) {
                match step {
                    Step::Test(test) if is_due(test) || test.is_volatile() && !run.is_verification => {
                        if !self.passes(std::slice::from_ref(test)).await? {
                            return Ok(false);
                        }
                    }
                    Step::Compute(slot, value)
                        if is_due(value) || run.always_due.contains(slot) && !run.is_verification =>
                    {
                        self.set(*slot, self.evaluate(value).await?)
                    }
                    Step::Test(_) | Step::Compute(..) => {}
                    Step::Source { output, inputs, is_volatile } => {
                        let is_used = output.is_none_or(|slot| run.live.contains(&slot));
                        if is_used && inputs.iter().copied().any(has_changed) {
                            let is_kept = *is_volatile && self.keeps_volatile_values();
                            run.outdated.set(if is_kept { Outdated::VolatileValue } else { Outdated::Value });
                        }
                    }
                    Step::OuterJoin(side) => {
                        let had_row = !run.before[side.presence].is_null();
                        let has_row = (had_row || side.is_only_computed)
                            && self.run_steps(&side.steps, run, runs_all || !had_row).await?;
                        if !has_row {
                            self.clear(&side.slots);
                        }
                    }
                }
                if run.outdated.get() == Outdated::Value {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    /// For `ledgerline.verify_rechecks`, after [`Self::recheck`]. A row that is the same must come out of all the steps as
    /// it went in, although every slot that those should not rely on has been spoilt.
    pub(super) async fn verify_recheck(
        &self,
        target: &Target<'_>,
        row: &[Value],
        keys: &[Key],
        stored: &[Option<Bytes>],
        fate: Option<&Fate>,
        may_differ: bool,
    ) -> Outcome<()> {
        let recheck = match (fate, target.recheck) {
            (Some(Fate::Same), Some(recheck)) => recheck,
            (Some(Fate::Same), None) => return Ok(()),
            _ if may_differ => return Ok(()),
            _ => return Err(failed_verification("a row has changed, and its lock has not told")),
        };
        let locked = target.tables.iter().flat_map(|(layout, first)| layout.slots(*first)).collect();
        let unreliable = recheck.unreliable_slots(target.input, locked);
        let mut changed = Columns::from_iter(unreliable.into_iter().map(|slot| (slot, "poison".into())));
        for (((layout, first), key), stored) in target.tables_in(row).zip(keys).zip(stored) {
            let columns = self.columns_of(layout, first, key, stored)?.into_iter().flatten();
            // Under `FOR KEY SHARE` some may differ.
            changed.extend(columns.filter(|column| !target.differs(row, column)));
        }
        let (made, _) = self.remake(recheck, target.input, row, changed, true).await?;
        match made.as_ref().is_some_and(|made| made.iter().zip(row).all(|(new, old)| new.is_identical(old))) {
            true => Ok(()),
            false => Err(failed_verification("a row that has not changed comes out otherwise")),
        }
    }

    /// For `ledgerline.verify_rechecks`: each of the `rows` that a write is about to replace is the one at its key.
    pub(crate) async fn verify_old_rows(
        &self,
        target: &Target<'_>,
        rows: Vec<(Key, &[Value])>,
    ) -> Outcome<()> {
        let ((layout, first), omitted) = (target.tables[0], target.omitted.map_or(&[][..], |it| &it.places));
        let is_kept = |slot| omitted.iter().all(|&place| target.input.live[place] != slot);
        let (keys, rows): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let stored = self.transaction.get_as_of(self.past.as_ref(), &keys, &[], Reading::Untracked).await?;
        for ((key, row), stored) in governor::paced(&keys).zip(rows).zip(&stored) {
            let columns = self.columns_of(layout, first, key, stored)?;
            if columns.is_none_or(|columns| columns.iter().any(|it| is_kept(it.0) && target.differs(row, it)))
            {
                return Err(failed_verification("a write's old row is not the stored one"));
            }
        }
        Ok(())
    }
}
