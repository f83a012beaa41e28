//! Finds all the rows of an `UPDATE` or a `DELETE`, and locks them.

use context::failure::{Failure, Outcome};
use planner::expression::Expr;
use planner::plan::{Action, KeyValues, LockScope, Node, Plan, Write};
use protocol::{Epoch, HashMap, HashSet, Key};
use transaction::{FoundRows, LockMode};
use types::Value;

use super::omitted::{Omitted, SHARE_OF_WHOLE_ROWS};
use super::recheck::Target;
use super::waiting::{Found, Locked};
use super::{MOST_LOCKS, lock_rows_to_write};
use crate::Execution;
use crate::query::memory::Spool;

/// What goes with the spooled rows that a write has locked.
#[derive(Default)]
pub(crate) struct RowsToWrite {
    pub keys: Vec<Key>,
    /// By their places: what those that a rival has changed were at first.
    pub as_found: HashMap<usize, Vec<Value>>,
    /// One that it had found no longer meets its conditions.
    has_left_out: bool,
}

impl Execution<'_> {
    /// Leaves in `rows` those of `input` that are to be changed.
    pub(crate) async fn find_and_lock(
        &self,
        write: &Write,
        input: &Plan,
        rows: &mut Spool<'_>,
    ) -> Outcome<RowsToWrite> {
        let transaction = self.transaction;
        if let Some(found_at) = self.snapshot_of_found_rows().await? {
            return Box::pin(self.find_and_recheck(write, input, rows, found_at)).await;
        }
        let outlasts_run = self.is_all_about_its_rows(input);
        let mut found = if outlasts_run { transaction.swap_found_rows(None) } else { None };
        let (keys, _) =
            self.find(write, input, rows, found.as_mut(), |key, _| self.is_first_change(input, key)).await?;
        let locked = self.lock_found(write, &keys).await;
        if outlasts_run {
            if locked.as_ref().is_err_and(Failure::is_rerun) && keys.len() > 1 {
                found = Some(governor::uncharged(|| FoundRows::new(keys.clone(), found)));
            }
            transaction.swap_found_rows(found);
        }
        locked.map(|()| RowsToWrite { keys, ..RowsToWrite::default() })
    }

    /// A join may find a row with several partners, and if the first no longer fits it after a wait, the next may.
    /// So all of its pairs are kept, as far as there is room.
    async fn find_and_recheck(
        &self,
        write: &Write,
        input: &Plan,
        rows: &mut Spool<'_>,
        found_at: Epoch,
    ) -> Outcome<RowsToWrite> {
        let (earlier, found_at) = self.rows_to_match_again(write.first, found_at).await?;
        let (mut seen, mut lacks_pairs) = (HashSet::default(), false);
        let is_kept = |key: &Key, rows: &Spool| {
            if earlier.as_ref().is_some_and(|earlier| !earlier.contains(key)) {
                return false;
            }
            let is_kept = input.inputs.is_empty() || !rows.is_full() || seen.insert(key.clone());
            lacks_pairs |= !is_kept;
            is_kept
        };
        let (keys, omitted) = self.find(write, input, rows, None, is_kept).await?;
        drop(seen);
        self.keep_for_next_run(earlier);
        let locked = self.lock_and_renew(write, input, (rows, omitted.as_deref()), keys, found_at).await?;
        if lacks_pairs && locked.has_left_out { Err(self.start_afresh()) } else { Ok(locked) }
    }

    /// Locks the one row in `rows`, which has this `key`, and leaves it there if it is to be changed.
    pub(crate) async fn lock_one(
        &self,
        write: &Write,
        input: &Plan,
        rows: &mut Spool<'_>,
        key: Key,
        found_at: Option<Epoch>,
    ) -> Outcome<RowsToWrite> {
        if let Some(found_at) = found_at {
            return Box::pin(self.lock_and_renew(write, input, (rows, None), vec![key], found_at)).await;
        }
        let keys = Vec::from_iter(self.is_first_change(input, &key).then_some(key));
        self.lock_found(write, &keys).await?;
        Ok(RowsToWrite { keys, ..RowsToWrite::default() })
    }

    /// Under READ COMMITTED: locks `rows`, which had these `keys`, and keeps those that are to be changed, as they are now.
    async fn lock_and_renew(
        &self,
        write: &Write,
        input: &Plan,
        (rows, omitted): (&mut Spool<'_>, Option<&Omitted<'_>>),
        keys: Vec<Key>,
        found_at: Epoch,
    ) -> Outcome<RowsToWrite> {
        let mut found = Found::new(Some(found_at), keys.into_iter().map(|key| [key]).enumerate());
        (found.are_last, found.may_look_again) = (true, self.may_match_again());
        let rekeyed = self.rekeyed_among(rows, (0..rows.len()).map(|place| (place, write))).await?;
        let lock = async |keys: &[[Key; 1]], places: &[usize]| {
            let whole = governor::paced(keys).zip(places).filter(|it| rekeyed.contains(it.1));
            self.lock_to_change(&Vec::from_iter(whole.map(|([key], _)| key.clone())), true).await?;
            self.lock_found(write, keys.as_flattened()).await.map(|()| (0..keys.len()).collect())
        };
        let (target, row_at) = (Target::of_write(write, input).without(omitted), |place| rows.row(place));
        let locked = self.lock_and_recheck(&target, &mut found, usize::MAX, row_at, lock).await?;
        if let undecided @ [_, ..] = found.undecided() {
            return Err(self.match_again(undecided.as_flattened().to_vec(), found_at));
        }
        let (mut kept, mut places) =
            (RowsToWrite { has_left_out: found.has_left_out, ..RowsToWrite::default() }, Vec::new());
        drop(found);
        for Locked { place, keys: [key], renewed } in locked {
            governor::work(1);
            if self.is_first_change(input, &key) {
                if let Some(row) = renewed {
                    kept.as_found.insert(places.len(), rows.replace(place, row)?);
                }
                kept.keys.push(key);
                places.push(place);
            }
        }
        if places.len() < rows.len() {
            rows.retain(&places)?;
        }
        if self.context.settings().verifies_rechecks {
            let old = kept.keys.iter().cloned().zip((0..).map(|place| rows.row(place))).collect();
            Box::pin(self.verify_old_rows(&target, old)).await?;
        }
        Ok(kept)
    }

    async fn find<'b>(
        &self,
        write: &'b Write,
        input: &'b Plan,
        rows: &mut Spool<'_>,
        mut found: Option<&mut FoundRows>,
        mut is_kept: impl FnMut(&Key, &Spool) -> bool,
    ) -> Outcome<(Vec<Key>, Option<Box<Omitted<'b>>>)> {
        let (mut cursor, mut keys, mut scratch) = (self.open(input), Vec::new(), Vec::new());
        let (mut omitted, whole_bytes) =
            (None, self.context.services.bulk.changed_bytes / SHARE_OF_WHOLE_ROWS);
        while cursor.next().await? {
            if omitted.is_none() && rows.outgrows(whole_bytes) {
                omitted = Some(Box::new(self.columns_to_omit(write, input, rows)));
            }
            let key = write.layout.row_key(&self.frame.borrow()[write.first..], &mut scratch);
            found.iter_mut().try_for_each(|found| found.note(&key))?;
            if is_kept(&key, rows) {
                keys.push(key);
                match &mut omitted {
                    Some(omitted) => omitted.push(rows)?,
                    None => rows.push()?,
                }
            }
            if self.is_too_large(write, |most| rows.outgrows(most)) {
                return Err(Failure::TooManyRows);
            }
        }
        Ok((keys, omitted.filter(|it| !it.places.is_empty())))
    }

    /// A join may find a row twice, and two parts of a statement may. It is changed once.
    fn is_first_change(&self, input: &Plan, key: &Key) -> bool {
        let may_repeat = !input.inputs.is_empty() || !self.program.ctes.is_empty();
        !may_repeat || self.changed.borrow_mut().insert(key.clone())
    }

    async fn lock_found(&self, write: &Write, rows: &[Key]) -> Outcome<()> {
        match &write.action {
            Action::Update(update) if !update.counters.is_empty() => Ok(()),
            _ => (self.lock_to_change(rows, self.keeps_out_children(write)).await)
                .inspect_err(|_| note_wait_of(self.context, write, rows)),
        }
    }

    /// The places of those `rows` to which their `writes` are likely to give another unique key. Such a row is locked
    /// together with its key, since a child that shares the key may go on to update the row.
    pub(crate) async fn rekeyed_among<'w>(
        &self,
        rows: &Spool<'_>,
        writes: impl Iterator<Item = (usize, &'w Write)>,
    ) -> Outcome<HashSet<usize>> {
        let mut rekeyed = HashSet::default();
        for (place, write) in writes {
            governor::work(1);
            let Action::Update(update) = &write.action else { continue };
            let assignments = update.assignments.iter().filter(|_| update.counters.is_empty());
            for (column, value) in assignments.filter(|it| write.layout.has_key_among(&[it.0])) {
                rows.restore(place);
                // An error is left to the write, which may not get that far.
                let changes = value.is_volatile()
                    || match Box::pin(self.evaluate(value)).await {
                        Ok(new) => !new.is_identical(&self.get(write.first + column)),
                        Err(Failure::Sql(_)) => false,
                        Err(other) => return Err(other),
                    };
                rekeyed.extend(changes.then_some(place));
            }
        }
        Ok(rekeyed)
    }

    /// Whether it locks its rows as `FOR UPDATE` would, before it knows what becomes of their keys.
    pub(crate) fn keeps_out_children(&self, write: &Write) -> bool {
        matches!(write.action, Action::Delete) && self.context.locks_keys() || write.fires_under_key_lock()
    }

    pub(crate) async fn lock_to_change(&self, rows: &[Key], keeps_out_children: bool) -> Outcome<()> {
        let both;
        let (keys, mode) = match keeps_out_children {
            _ if rows.is_empty() => return Ok(()),
            true if self.context.locks_keys() => {
                // Asked for at once, a row is given back if whoever shares its key turns out to wait for it.
                both = self.in_scope(rows.to_vec(), LockScope::Both);
                (&both[..], LockMode::Update)
            }
            true => (rows, LockMode::UpdateParent),
            false => (rows, LockMode::Write),
        };
        Ok(lock_rows_to_write(self.transaction, keys, mode, self.context.lock_wait(), MOST_LOCKS).await?)
    }

    /// Whether no other rows decide which rows the statement is about, so that it can tell when each run finds further ones.
    fn is_all_about_its_rows(&self, input: &Plan) -> bool {
        let Node::Scan(scan) = &input.node else { return false };
        let bounds = scan.access.ranges.iter().flat_map(|bounds| {
            let prefix = bounds.prefix.iter().filter_map(|values| match values {
                KeyValues::One(value) | KeyValues::Any(value) => Some(value),
                KeyValues::Null => None,
            });
            prefix.chain(bounds.limits.iter().map(|limit| &limit.1)).chain(&bounds.pattern)
        });
        let is_plain = |condition: &Expr| !condition.waits() && !condition.is_volatile();
        self.caller.is_none()
            && self.program.ctes.is_empty()
            && scan.filter.iter().chain(bounds).all(is_plain)
    }
}

/// For operators, once `write` has waited for these `rows`.
#[cold]
pub(crate) fn note_wait_of(context: &context::Context, write: &Write, rows: &[Key]) {
    if let Some((row, why)) = rows.first().zip(write.update().and_then(|update| update.no_delta)) {
        context.services.note_no_delta(row, why);
    }
}
