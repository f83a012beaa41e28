//! FOR UPDATE and FOR SHARE: finds the rows, locks them, and only then hands them on.

pub(crate) mod candidates;
pub(crate) mod first_run;
pub(crate) mod found_rows;
mod matching_again;
mod omitted;
pub(crate) mod recheck;
pub(crate) mod waiting;

use std::borrow::Cow;
use std::cell::Cell;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::{Pin, pin};

use context::failure::Outcome;
use planner::plan::{Lock, LockScope, LockWait, Node, Plan, Program};
use protocol::{Key, TableId};
use transaction::{Isolation, LockMode, RowVersion, Transaction, Wait, existence_key};
use types::{Error, Value, code};

use self::candidates::LockingQuery;
use self::recheck::Target;
use self::waiting::{Found, Locked};
use crate::Execution;
use crate::query::memory::Spool;
use crate::write::apply::{Change, Changes};

/// A lock on a further new row is taken for one on an old row, which costs a run of the statement.
const MOST_INSERTED_KEYS: usize = 1 << 14;

/// `FOR UPDATE` and `FOR SHARE` fail where a transaction would hold more keys than this. A write then takes the table instead.
pub(super) const MOST_LOCKS: usize = 1 << 21;

/// Fewer locks than this are not worth leaving out of a statement's account.
const FEWEST_UNCHARGED: usize = 1024;

/// A wait for a changed row may have all of the client's statement run again. After so many, a loop that is sure to want
/// all of its rows takes them at once. On a busy table it might otherwise never end.
const MOST_WAITS_OF_A_LOOP: u32 = 8;

/// Under READ COMMITTED, the most rows that are read ahead of their locks. Each wait has them all followed to their keys.
const MOST_CANDIDATES: usize = 256;

/// The locking clause of the query itself, as opposed to one in a part of it.
fn own_lock(mut plan: &Plan) -> Option<&Lock> {
    while let Node::Project(_) | Node::Limit(_) | Node::With { .. } = plan.node {
        plan = &plan.inputs[0];
    }
    if let Node::Lock(lock) = &plan.node { Some(lock) } else { None }
}

/// Whether `test` holds for any operator of `plan` that locks.
fn has_lock(plan: &Plan, test: &impl Fn(&Plan, &Lock) -> bool) -> bool {
    governor::work(1);
    matches!(&plan.node, Node::Lock(lock) if test(plan, lock))
        || plan.inputs.iter().any(|input| has_lock(input, test))
}

/// As [`Transaction::lock`], for any number of rows.
pub(super) async fn lock_rows(
    transaction: &Transaction,
    keys: &[Key],
    mode: LockMode,
    wait: Wait,
) -> transaction::Result<()> {
    uncharged_if_many(keys, pin!(transaction.lock(keys, mode, wait))).await
}

/// As [`Transaction::lock_found`], for any number of rows.
async fn lock_found_rows(
    transaction: &Transaction,
    keys: &[Key],
    mode: LockMode,
    wait: Wait,
) -> transaction::Result<()> {
    uncharged_if_many(keys, pin!(transaction.lock_found(keys, mode, wait))).await
}

/// The same for rows that are to be written. Where the transaction would hold more than `most` keys, it escalates.
pub async fn lock_rows_to_write(
    transaction: &Transaction,
    keys: &[Key],
    mode: LockMode,
    wait: Wait,
    most: usize,
) -> transaction::Result<()> {
    if transaction.locks_held() + keys.len() > most {
        Box::pin(transaction.escalate(keys)).await?;
    }
    lock_found_rows(transaction, keys, mode, wait).await?;
    catch_up_if_stale(transaction, keys).await
}

/// Must follow the locking of rows whose contents a write goes on to use. See [`Transaction::catch_up_if_stale`].
/// It sends nothing while the snapshot is young.
pub(super) async fn catch_up_if_stale(transaction: &Transaction, keys: &[Key]) -> transaction::Result<()> {
    let Some(present) = transaction.present_if_snapshot_is_old() else { return Ok(()) };
    uncharged_if_many(keys, Box::pin(transaction.catch_up_if_stale(keys, present)).as_mut()).await
}

/// The places in the queues of `keys` do not count against the statement's memory: its rows do, and bound them.
/// Otherwise a write that fits would fail for its locks alone.
pub(super) fn uncharged_if_many<F: Future>(
    keys: &[Key],
    mut queueing: Pin<&mut F>,
) -> impl Future<Output = F::Output> {
    poll_fn(move |task| {
        let mut poll = || queueing.as_mut().poll(task);
        if keys.len() < FEWEST_UNCHARGED { poll() } else { governor::uncharged(poll) }
    })
}

impl Execution<'_> {
    /// Says that no more than so many `rows` of `plan` may be fetched. No row is locked before it is.
    pub(super) fn expect_at_most(&self, plan: &Plan, rows: usize) {
        let rows = match &plan.node {
            &Node::CteScan { cte, .. } if self.is_read_in_part(cte) => {
                return self.expect_at_most(&self.program.ctes[cte].plan, rows);
            }
            Node::Lock(_) | Node::CteScan { .. } => {
                let mut steps = self.lock_steps.borrow_mut();
                let step = steps.entry(plan).or_insert(usize::MAX);
                *step = rows.clamp(1, *step);
                1
            }
            Node::Project(_) | Node::With { .. } => rows,
            Node::Limit(_) | Node::Filter(_) | Node::Join(_) | Node::Append(_) => 1,
            _ => return,
        };
        plan.inputs.iter().for_each(|input| self.expect_at_most(input, rows));
    }

    /// Whether `plan` locks its rows only as they are [asked for](Self::expect_at_most), so that nobody should read ahead.
    #[inline]
    pub(crate) fn locks_as_asked(&self, plan: &Plan) -> bool {
        let steps = self.lock_steps.borrow();
        !steps.is_empty() && has_lock(plan, &|plan, _| steps.contains_key(&std::ptr::from_ref(plan)))
    }

    /// For the query of a routine's loop: has it lock its rows one by one, or two such loops could each hold a row of
    /// the other's batch.
    pub(super) fn lock_for_loop(&mut self, may_end_early: bool, first_batch: usize) {
        let Program { plan, ctes, nesting, .. } = self.program;
        let is_read_committed = self.transaction.isolation() == Isolation::ReadCommitted;
        // `SKIP LOCKED` would pass over each free row that has changed during the earlier rounds, unless it has turns.
        let skips = |plan| has_lock(plan, &|_, lock| lock.wait == LockWait::Skip);
        let misses_in = |cte: usize| {
            let body = &ctes[cte];
            let is_in_parts = body.references > 1 && LockingQuery::of(&body.plan, &body.outputs).is_some();
            skips(&body.plan) && !(is_read_committed && (is_in_parts || self.leads_to(plan, cte, true)))
        };
        let misses_rows = skips(plan) && !is_read_committed || (0..ctes.len()).any(misses_in);
        let may_start_afresh =
            |_: &Plan, lock: &Lock| lock.recheck.as_ref().is_none_or(|it| it.may_start_afresh());
        let mut plans = ctes.iter().map(|cte| &cte.plan).chain([plan]);
        let goes_on = is_read_committed && !plans.any(|plan| has_lock(plan, &may_start_afresh));
        if may_end_early || !misses_rows && (goes_on || self.transaction.reruns() < MOST_WAITS_OF_A_LOOP) {
            self.loop_first_batch = (is_read_committed && !nesting.targets.is_empty()).then_some(first_batch);
            self.expect_at_most(plan, 1);
        }
    }

    pub(super) async fn lock(&self, lock: &Lock, plan: &Plan) -> Outcome<()> {
        let (input, skips) = (&plan.inputs[0], lock.wait == LockWait::Skip);
        let mut wanted = self.rows_wanted(&lock.limit).await?;
        let mut step = self.lock_steps.borrow().get(&std::ptr::from_ref(plan)).copied().unwrap_or(usize::MAX);
        let is_own = || own_lock(&self.program.plan).is_some_and(|own| std::ptr::eq(own, lock));
        // Nothing has had time to change if all of a loop's rows are made before its first round.
        if step == 1 && skips && self.loop_first_batch.is_some_and(|batch| wanted <= batch && is_own()) {
            step = usize::MAX;
        }
        let has_turns = step == 1 && self.loop_first_batch.is_some();
        let (queues, table) =
            (&self.context.services.queues, lock.tables.first().map_or(0, |it| it.0.table.oid));
        let (mut batch, mut skipped) = (step.min(wanted), 0);
        if skips && !has_turns {
            batch = queues.candidates_for(table, batch);
        }
        let (target, mut found_at) = (Target::of_lock(lock, input), self.snapshot_of_found_rows().await?);
        let (mut may_match_again, mut earlier) = (false, None);
        if let (Some(found_at), [(_, first)], usize::MAX) = (&mut found_at, &lock.tables[..], batch) {
            may_match_again = !skips && is_own() && self.may_match_again();
            if may_match_again {
                (earlier, *found_at) = Box::pin(self.rows_to_match_again(*first, *found_at)).await?;
            }
        }
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        while wanted > 0 {
            let mut keys = Vec::new();
            while rows.len() < batch && cursor.next().await? {
                let own = self.locked_keys(lock);
                if earlier.as_ref().is_none_or(|earlier| own.iter().all(|key| earlier.contains(key))) {
                    keys.push((rows.len(), own));
                    rows.push()?;
                }
            }
            self.keep_for_next_run(earlier.take());
            let Some(last) = rows.len().checked_sub(1) else { break };
            let mut found = Found::new(found_at, keys);
            (found.are_last, found.may_look_again) = (rows.len() < batch, may_match_again);
            while let Some(mut next) = found.next_place().filter(|_| wanted > 0) {
                let row_at = |place| rows.row(place);
                let locked =
                    self.lock_next(lock, &target, &mut found, step.min(wanted), has_turns, row_at).await?;
                if let Some(found_at) = found_at.filter(|_| may_match_again && found.next_place().is_some()) {
                    return Err(self.match_again(found.undecided().concat(), found_at));
                }
                let end = found.next_place().unwrap_or(last + 1);
                if skips {
                    skipped += end - next - locked.len();
                    queues.note_skipped(table, skipped);
                }
                let draws_in_vain = lock.draws_numbers && found_at.is_some() && (has_turns || !skips);
                for Locked { place, keys, renewed } in locked {
                    // As in PostgreSQL, a row that the transaction has changed meanwhile is passed over.
                    if keys.iter().any(|key| self.is_overtaken_at(key)) {
                        continue;
                    }
                    if draws_in_vain {
                        let places = next..place + usize::from(renewed.is_some());
                        Box::pin(self.draw_numbers_in_vain(lock, &rows, places)).await?;
                    }
                    next = place + 1;
                    wanted -= 1;
                    // A row that is never fetched would be kept from the rivals that it is meant for.
                    if skips {
                        self.context.check_effect()?;
                    }
                    self.emit_row(&input.live, renewed.as_deref().unwrap_or(rows.row(place))).await;
                }
                if draws_in_vain {
                    Box::pin(self.draw_numbers_in_vain(lock, &rows, next..end)).await?;
                }
            }
            rows.restore(last);
            rows.clear();
            batch = match found_at.is_some() && (has_turns || !skips) {
                false => batch.saturating_mul(4),
                true if lock.has_calm_input => batch.max(batch.saturating_mul(4).min(MOST_CANDIDATES)),
                true => step.min(wanted),
            };
        }
        if wanted > 0 && skips {
            if skipped > 0 {
                self.note_refusal();
            }
            self.transaction.check_none_is_missed()?;
        }
        Ok(())
    }

    /// Locks up to `wanted` of the `found` rows. A loop's query `has_turns`: time has passed since it found them.
    async fn lock_next<'r>(
        &self,
        lock: &Lock,
        target: &Target<'_>,
        found: &mut Found<Vec<Key>>,
        wanted: usize,
        has_turns: bool,
        row_at: impl Fn(usize) -> &'r [Value],
    ) -> Outcome<Vec<Locked<Vec<Key>>>> {
        let (skips, is_fresh) = (lock.wait == LockWait::Skip, Cell::new(false));
        let wanted = if has_turns { 1 } else { wanted };
        let lock_some = async |rows: &[Vec<Key>], _: &[usize]| {
            let mut rows = Cow::Borrowed(if skips { rows } else { &rows[..rows.len().min(wanted)] });
            if lock.scope != LockScope::Contents && self.context.locks_keys() {
                rows = rows.iter().map(|row| self.in_scope(row.clone(), lock.scope)).collect();
            }
            match skips && has_turns {
                true => Box::pin(self.lock_first_free(lock, &rows, &is_fresh)).await,
                false => self.lock_first(lock, &rows, wanted).await,
            }
        };
        self.lock_and_recheck(target, found, wanted, row_at, lock_some).await
    }

    /// `SKIP LOCKED` for a loop. It passes over a row only at a snapshot that `is_fresh`, since at an older one a free
    /// row that has changed cannot be had.
    async fn lock_first_free(
        &self,
        lock: &Lock,
        rows: &[Vec<Key>],
        is_fresh: &Cell<bool>,
    ) -> Outcome<Vec<usize>> {
        if !is_fresh.replace(true) {
            if !self.lock_first(lock, &rows[..1], 1).await?.is_empty() {
                return Ok(vec![0]);
            }
            self.transaction.take_snapshot_for_statement().await?;
            return Err(transaction::Error::Rerun.into());
        }
        let mut first = None;
        // In a race for one row, a checker may give another in its stead, and leave out free ones between the two.
        while let before @ [_, ..] = &rows[..first.unwrap_or(rows.len())] {
            let Some(&place) = self.lock_first(lock, before, 1).await?.first() else { break };
            first = Some(place);
        }
        Ok(Vec::from_iter(first))
    }

    /// PostgreSQL computes a row before it locks it, so one that is left out or made again leaves a gap in a sequence.
    async fn draw_numbers_in_vain(&self, lock: &Lock, rows: &Spool<'_>, places: Range<usize>) -> Outcome<()> {
        let mut plan = &self.program.plan;
        while let Node::Limit(_) | Node::With { .. } = plan.node {
            plan = &plan.inputs[0];
        }
        for place in places.filter(|_| matches!(&plan.node, Node::Lock(own) if std::ptr::eq(own, lock))) {
            rows.restore(place);
            for output in self.program.outputs.iter().filter(|output| output.only_draws_numbers()) {
                self.evaluate(output).await?;
            }
        }
        Ok(())
    }

    /// See [`lock_first`].
    fn lock_first<'b>(
        &'b self,
        lock: &'b Lock,
        rows: &'b [Vec<Key>],
        wanted: usize,
    ) -> impl Future<Output = Outcome<Vec<usize>>> {
        lock_first(self.context, self.transaction, lock, rows, wanted)
    }

    /// Remembers the unique keys of the new rows that a routine may go on to lock.
    pub(super) fn note_inserted_keys(&self, changes: &[Changes]) {
        let mut scratch = Vec::new();
        for Changes { layout, rows, .. } in changes {
            if self.caller.is_none() && layout.table.triggers.is_empty() {
                continue;
            }
            let mut inserted = self.outermost().inserted_keys.borrow_mut();
            for change in rows {
                let Change::Row { old: None, new: Some(row) } = change else { continue };
                if inserted.len() >= MOST_INSERTED_KEYS {
                    return;
                }
                for index in 0..layout.indexes.len() {
                    // An error is left to the write, which notes how many rows came before it.
                    let entry = layout.entry(index, row, self.context, &mut scratch).ok().flatten();
                    let entry = entry.filter(|entry| entry.unique);
                    inserted
                        .extend(entry.into_iter().flat_map(|entry| [existence_key(&entry.key), entry.key]));
                }
            }
        }
    }

    /// As [`transaction::Transaction::may_have_missed_sharers`], but for the rows that the statement has inserted.
    pub(super) fn may_have_missed_sharers(&self, keys: &[Key]) -> bool {
        let inserted = self.outermost().inserted_keys.borrow();
        let mut others = keys.iter().filter(|key| !inserted.contains(*key));
        others.any(|key| self.transaction.may_have_missed_sharers(std::slice::from_ref(key)))
    }

    /// The keys to lock for these rows. A row's own stands for its contents, and the one beside it for its key.
    pub(super) fn in_scope(&self, rows: Vec<Key>, scope: LockScope) -> Vec<Key> {
        match scope {
            LockScope::Key if self.context.locks_keys() => rows.iter().map(existence_key).collect(),
            LockScope::Both if self.context.locks_keys() => {
                rows.into_iter().flat_map(|row| [row.clone(), existence_key(&row)]).collect()
            }
            _ => rows,
        }
    }

    /// The rows that the query's own locking clause has locked for the row that its cursor is at.
    pub fn locked_rows(&self) -> Vec<RowVersion> {
        let Some(lock) = own_lock(&self.program.plan) else { return Vec::new() };
        self.locked_keys(lock).into_iter().map(|key| self.transaction.version_of(key)).collect()
    }

    /// A table that an outer join did not match has no row to lock.
    pub(super) fn locked_keys(&self, lock: &Lock) -> Vec<Key> {
        let (frame, mut scratch) = (self.frame.borrow(), Vec::new());
        let matched = lock.tables.iter().filter(|(layout, first)| !frame[first + layout.key[0]].is_null());
        matched.map(|(layout, first)| layout.row_key(&frame[*first..], &mut scratch)).collect()
    }
}

/// Locks up to `wanted` of the rows that have these keys, and returns their places.
pub(super) async fn lock_first(
    context: &context::Context,
    transaction: &Transaction,
    lock: &Lock,
    rows: &[Vec<Key>],
    wanted: usize,
) -> Outcome<Vec<usize>> {
    let first = &rows[..rows.len().min(wanted)];
    check_room_for_locks(transaction, first)?;
    for family in lock.tables.iter().filter_map(|it| it.0.family.as_ref()).filter(|_| context.locks_keys()) {
        let storages = protocol::HashSet::from_iter(rows.iter().flatten().map(Key::table));
        let leaves =
            family.leaves.iter().filter(|leaf| storages.contains(&Some(leaf.layout.indexes[0].storage)));
        Box::pin(context::table_locks::lock_for_row_locks(
            context,
            transaction,
            leaves.map(|leaf| leaf.layout.table.oid),
        ))
        .await?;
    }
    let mode = if context.locks_keys() { lock.mode } else { lock.marking_mode() };
    let taken = match lock.wait {
        LockWait::Skip => transaction.lock_free_rows(rows, wanted, mode).await?,
        wait => {
            let wait = if wait == LockWait::Fail { Wait::No } else { context.lock_wait() };
            lock_found_rows(transaction, &first.concat(), mode, wait).await?;
            (0..first.len()).collect()
        }
    };
    if !taken.is_empty() {
        if let Some(present) = transaction.present_if_snapshot_is_old() {
            let keys = Vec::from_iter(taken.iter().flat_map(|&place| rows[place].iter().cloned()));
            Box::pin(transaction.catch_up_if_forgotten(&keys, present)).await?;
        }
        transaction.note_lock_is_asked_for();
        if context.locks_keys() && lock.marking_mode() == LockMode::UpdateParent {
            let storages = taken.iter().flat_map(|&place| &rows[place]).filter_map(Key::table);
            storages.for_each(|storage| transaction.guard_schema(transaction::parents_guard(storage)));
        }
        // TRUNCATE and a rewrite change the rows without writing their keys, so no lock keeps those out.
        for (layout, _) in &lock.tables {
            let leaves = layout.family.iter().flat_map(|family| &family.leaves).map(|leaf| &leaf.layout);
            leaves.chain([layout]).for_each(|it| transaction.guard_schema(TableId(it.table.oid)));
        }
    }
    Ok(taken)
}

fn check_room_for_locks(transaction: &Transaction, rows: &[Vec<Key>]) -> types::Result<()> {
    let room = MOST_LOCKS.saturating_sub(transaction.locks_held());
    if governor::paced(rows).flatten().filter(|key| !transaction.has_locked(key)).nth(room).is_none() {
        return Ok(());
    }
    let message = format!("a transaction cannot hold more than {MOST_LOCKS} row locks");
    Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message))
}
