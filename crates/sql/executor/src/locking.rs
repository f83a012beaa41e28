//! FOR UPDATE and FOR SHARE: finds the rows, locks them, and only then hands them on.

pub(crate) mod as_found;
pub(crate) mod candidates;
pub(crate) mod first_run;
pub(crate) mod found_rows;
mod migrants;
pub(crate) mod row_in_turn;

use std::future::poll_fn;
use std::pin::{Pin, pin};

use context::failure::Outcome;
use planner::plan::{Lock, LockScope, LockWait, Node, Plan, Program};
use protocol::{HashMap, Key, TableId};
use transaction::{Isolation, LockMode, RowVersion, Transaction, Wait, existence_key};
use types::{Error, Value, code};

use self::candidates::LockingQuery;
use self::found_rows::Finder;
use crate::Execution;
use crate::write::apply::{Change, Changes};

/// A lock on a further new row is taken for one on an old row, which costs a run of the statement.
const MOST_INSERTED_KEYS: usize = 1 << 14;

/// `FOR UPDATE` and `FOR SHARE` fail where a transaction would hold more keys than this. A write then takes the table instead.
pub(super) const MOST_LOCKS: usize = 1 << 21;

/// Fewer locks than this are not worth leaving out of a statement's account.
const FEWEST_UNCHARGED: usize = 1024;

/// Each wait for a changed row has a loop's query read again, or all of the client's statement run again. After so many,
/// a loop that is sure to want all of its rows takes them at once. On a busy table it might otherwise never end.
pub(super) const MOST_WAITS_OF_A_LOOP: u32 = 8;

/// The keys of the rows that a loop has had or passed over, and how often. A join may give the same again.
type Behind = HashMap<Vec<Key>, usize>;

/// The locking clause of the query itself, as opposed to one in a part of it.
fn own_lock(mut plan: &Plan) -> Option<&Lock> {
    while let Node::Project(_) | Node::Limit(_) | Node::With { .. } = plan.node {
        plan = &plan.inputs[0];
    }
    if let Node::Lock(lock) = &plan.node { Some(lock) } else { None }
}

/// Whether any part of `plan` has `SKIP LOCKED`, other than where a changed row [`is_tested_again`](self::row_in_turn).
fn skips_changed_rows(plan: &Plan, is_tested_again: bool) -> bool {
    governor::work(1);
    matches!(&plan.node, Node::Lock(lock) if lock.wait == LockWait::Skip && !(is_tested_again && lock.may_test_again))
        || plan.inputs.iter().any(|input| skips_changed_rows(input, is_tested_again))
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

    /// For the query of a routine's loop: has it lock its rows one by one, or two such loops could each hold a row of
    /// the other's batch.
    pub(super) fn lock_for_loop(&mut self, may_end_early: bool, first_batch: usize) {
        let Program { plan, ctes, nesting, row_uses, .. } = self.program;
        let is_read_committed = self.transaction.isolation() == Isolation::ReadCommitted;
        // `SKIP LOCKED` waits for nobody, and would pass over each free row that has changed during the earlier rounds.
        let misses_in = |cte: usize| {
            let body = &ctes[cte];
            let is_in_parts = body.references > 1 && LockingQuery::of(&body.plan, &body.outputs).is_some();
            skips_changed_rows(
                &body.plan,
                is_read_committed && (is_in_parts || self.leads_to(plan, cte, true)),
            )
        };
        let misses_rows = skips_changed_rows(plan, is_read_committed) || (0..ctes.len()).any(misses_in);
        if misses_rows && !may_end_early {
            return;
        }
        let is_repeatable = |lock: &Lock| {
            let has_effects = nesting.calls_volatile || nesting.has_effects;
            let is_better_tested = lock.wait == LockWait::Skip || lock.draws_numbers;
            lock.tables.len() == row_uses.len()
                && (lock.has_calm_input || !has_effects)
                && !(is_better_tested && lock.may_test_again)
        };
        if is_read_committed && own_lock(plan).is_some_and(is_repeatable) {
            self.runs.may_repeat_alone = true;
            self.loop_may_end_early = Some(may_end_early);
        } else if may_end_early || self.transaction.reruns() < MOST_WAITS_OF_A_LOOP {
            self.loop_first_batch = (is_read_committed && !nesting.targets.is_empty()).then_some(first_batch);
            self.expect_at_most(plan, 1);
        }
    }

    pub(super) async fn lock(&self, lock: &Lock, plan: &Plan) -> Outcome<()> {
        let input = &plan.inputs[0];
        let mut wanted = self.rows_wanted(&lock.limit).await?;
        let step = self.lock_steps.borrow().get(&std::ptr::from_ref(plan)).copied().unwrap_or(usize::MAX);
        if let Some(may_end_early) = self.loop_may_end_early {
            return Box::pin(self.lock_between_rounds(lock, input, wanted, step, may_end_early)).await;
        }
        if let Some(first_batch) = self.loop_first_batch.filter(|_| step == 1 && lock.may_test_again) {
            let is_own = own_lock(&self.program.plan).is_some_and(|own| std::ptr::eq(own, lock));
            // Nothing has had time to change if all its rows are made before the first round.
            return match is_own && lock.wait == LockWait::Skip && wanted <= first_batch {
                true => self.lock_in_steps(lock, input, &mut wanted, usize::MAX, None).await,
                false => Box::pin(self.lock_each_in_turn(lock, input, wanted)).await,
            };
        }
        if wanted.min(step) == usize::MAX && self.may_look_again(Finder::Lock(lock)) {
            return Box::pin(self.lock_all(lock, input)).await;
        }
        self.lock_in_steps(lock, input, &mut wanted, step, None).await
    }

    /// After a wait it reads `input` again [as at first](self::first_run), while the loop's earlier rounds stand.
    async fn lock_between_rounds(
        &self,
        lock: &Lock,
        input: &Plan,
        mut wanted: usize,
        step: usize,
        may_end_early: bool,
    ) -> Outcome<()> {
        let (mut behind, mut first_run, mut waits) = (Behind::default(), None, 0);
        loop {
            let step = if may_end_early || waits < MOST_WAITS_OF_A_LOOP { 1 } else { step };
            let done = self.lock_in_steps(lock, input, &mut wanted, step, Some(&mut behind)).await;
            let Some(snapshot) = self.runs.must_repeat.take() else { return done };
            self.keep_to(first_run.get_or_insert_with(|| self.transaction.first_run_at(snapshot))).await?;
            if !behind.is_empty() {
                // Otherwise the newer rows could show the other half of a transaction that has changed those.
                self.transaction.confirm_locks_so_far().await?;
            }
            self.rescans.take();
            waits += 1;
        }
    }

    /// Locks and emits as many rows as are still `wanted`. It leaves out those that are `behind` it, and adds to them.
    async fn lock_in_steps(
        &self,
        lock: &Lock,
        input: &Plan,
        wanted: &mut usize,
        step: usize,
        mut behind: Option<&mut Behind>,
    ) -> Outcome<()> {
        let mut to_pass = behind.as_deref().cloned();
        let (queues, table) =
            (&self.context.services.queues, lock.tables.first().map_or(0, |it| it.0.table.oid));
        let (skips, mut skipped) = (lock.wait == LockWait::Skip, 0);
        let mut batch =
            if skips { queues.candidates_for(table, step.min(*wanted)) } else { step.min(*wanted) };
        let (mut cursor, mut rows) = (self.open(input), self.spool(&input.live));
        while *wanted > 0 {
            let mut keys = Vec::new();
            while rows.len() < batch && cursor.next().await? {
                let own = self.in_scope(self.locked_keys(lock), lock.scope);
                if let Some(count @ 1..) = to_pass.as_mut().and_then(|it| it.get_mut(&own)) {
                    *count -= 1;
                    continue;
                }
                rows.push()?;
                keys.push(own);
            }
            let Some(last) = rows.len().checked_sub(1) else { break };
            let mut next = 0;
            while next <= last && *wanted > 0 {
                let taken =
                    self.keeping_to_its_rows(self.lock_first(lock, &keys[next..], step.min(*wanted))).await?;
                let reached =
                    taken.last().filter(|_| taken.len() == step.min(*wanted)).map_or(last, |it| next + it);
                if let Some(behind) = &mut behind {
                    keys[next..=reached].iter().for_each(|row| *behind.entry(row.clone()).or_default() += 1);
                }
                if skips {
                    skipped += reached + 1 - next - taken.len();
                    queues.note_skipped(table, skipped);
                }
                for place in taken {
                    // As in PostgreSQL, a row that the transaction has changed meanwhile is passed over.
                    if keys[next + place].iter().any(|key| self.is_overtaken_at(key)) {
                        continue;
                    }
                    *wanted -= 1;
                    // A row that is never fetched would be kept from the rivals that it is meant for.
                    if skips {
                        self.context.check_effect()?;
                    }
                    self.emit_locked(lock, input, rows.row(next + place)).await?;
                }
                next = reached + 1;
            }
            rows.restore(last);
            rows.clear();
            batch = batch.saturating_mul(4);
        }
        if *wanted > 0 && skips {
            self.transaction.check_none_is_missed()?;
        }
        Ok(())
    }

    async fn lock_all(&self, lock: &Lock, input: &Plan) -> Outcome<()> {
        let mut rows = self.spool(&input.live);
        self.find_and_lock(Finder::Lock(lock), input, &mut rows).await?;
        for place in 0..rows.len() {
            self.emit_locked(lock, input, rows.row(place)).await?;
        }
        Ok(())
    }

    async fn emit_locked(&self, lock: &Lock, input: &Plan, row: &[Value]) -> Outcome<()> {
        if lock.draws_numbers && self.has_renewed_rows() {
            self.restore(&input.live, row);
            if self.has_changed(std::slice::from_ref(input)) {
                Box::pin(self.draw_numbers_in_vain(lock)).await?;
            }
        }
        self.emit_row(&input.live, row).await;
        Ok(())
    }

    /// See [`lock_first`].
    pub(super) fn lock_first<'b>(
        &'b self,
        lock: &'b Lock,
        rows: &'b [Vec<Key>],
        wanted: usize,
    ) -> impl Future<Output = Outcome<Vec<usize>>> {
        lock_first(self.context, self.transaction, lock, rows, wanted)
    }

    /// Remembers the unique keys of the new rows that a routine may go on to lock.
    pub(super) fn note_inserted_keys(&self, changes: &[Changes]) -> Outcome<()> {
        let mut scratch = Vec::new();
        for Changes { layout, rows, .. } in changes {
            if self.caller.is_none() && layout.table.triggers.is_empty() {
                continue;
            }
            let mut inserted = self.outermost().inserted_keys.borrow_mut();
            for change in rows {
                let Change::Row { old: None, new: Some(row) } = change else { continue };
                if inserted.len() >= MOST_INSERTED_KEYS {
                    return Ok(());
                }
                for index in 0..layout.indexes.len() {
                    let entry =
                        layout.entry(index, row, self.context, &mut scratch)?.filter(|entry| entry.unique);
                    inserted
                        .extend(entry.into_iter().flat_map(|entry| [existence_key(&entry.key), entry.key]));
                }
            }
        }
        Ok(())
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
    if rows.iter().flatten().filter(|key| !transaction.has_locked(key)).nth(room).is_none() {
        return Ok(());
    }
    let message = format!("a transaction cannot hold more than {MOST_LOCKS} row locks");
    Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message))
}
