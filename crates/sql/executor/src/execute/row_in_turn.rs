//! Under READ COMMITTED, a loop's query that goes on at its own snapshot while it locks one row after another.
//!
//! If a row has changed by its turn, it is locked at a newer snapshot, and that row alone is put through the query
//! again. So no function is called twice for any other, and `SKIP LOCKED` passes over no row for having changed.
//!
//! Invariant: the loop is given a row only as it was when it was locked.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use planner::expression::{Expr, Op, Slot};
use planner::plan::{Lock, LockWait, Node, Plan, Scan};
use protocol::{Epoch, HashMap, Key};
use transaction::Reading;
use types::Value;

use super::Execution;
use super::lock::MOST_WAITS_OF_A_LOOP;
use super::reader::Reader;
use crate::failure::Outcome;
use crate::table_locks::marker_of_moves;

/// The most rows that are asked about at once, where those before them were held or had gone.
pub(super) const MOST_CANDIDATES: usize = 256;

/// The only row that a table has while the query's row is tested again.
#[derive(Clone)]
pub(super) struct Retested {
    first: Slot,
    key: Key,
    as_found: Bytes,
    now: Bytes,
}

/// The candidate that has been locked.
pub(super) struct Turn {
    pub place: usize,
    /// If that was at a newer snapshot than the query's: which, and the stored rows there.
    newer: Option<(Epoch, HashMap<Key, Bytes>)>,
}

/// What a query remembers from one turn to the next.
#[derive(Default)]
pub(super) struct Turns {
    /// What changed rows have made on their second test, and has yet to be given. A join may make several.
    remade: HashMap<Vec<Key>, VecDeque<Vec<Value>>>,
    /// Where its locks were last confirmed, if that was past its own snapshot.
    confirmed_at: Option<Epoch>,
}

impl Execution<'_> {
    pub(super) async fn lock_each_in_turn(
        &self,
        lock: &Lock,
        input: &Plan,
        mut wanted: usize,
    ) -> Outcome<()> {
        let (mut cursor, mut rows, mut batch) = (self.open(input), self.spool(&input.live), 1);
        let mut turns = Turns::default();
        while wanted > 0 {
            let (mut keys, mut next) = (Vec::new(), 0);
            while rows.len() < batch && cursor.next().await? {
                keys.push(self.locked_keys(lock));
                rows.push()?;
            }
            let Some(last) = rows.len().checked_sub(1) else { break };
            while next <= last && wanted > 0 {
                let turn = self.next_turn(lock, &keys[next..], &turns).await?;
                let place = turn.as_ref().map_or(last + 1, |turn| next + turn.place);
                batch = if place > next && lock.has_calm_input { MOST_CANDIDATES.min(4 * batch) } else { 1 };
                for passed in next..place {
                    rows.restore(passed);
                    self.draw_numbers_in_vain(lock).await?;
                }
                let Some(turn) = turn else { break };
                let own = &keys[place];
                rows.restore(place);
                next = place + 1;
                // As in PostgreSQL, a row that the transaction has changed meanwhile is passed over.
                if own.iter().any(|key| self.is_overtaken_at(key)) {
                    self.draw_numbers_in_vain(lock).await?;
                    continue;
                }
                if let Some(made) = self.remake(lock, input, own, turn, &mut turns).await? {
                    self.draw_numbers_in_vain(lock).await?;
                    let Some(row) = made.pop_front() else { continue };
                    self.restore(&input.live, &row);
                }
                // A row that is never fetched would be kept from the rivals that it is meant for.
                if lock.wait == LockWait::Skip {
                    self.context.check_effect()?;
                }
                wanted -= 1;
                self.emit().await;
            }
            rows.restore(last);
            rows.clear();
        }
        Ok(())
    }

    /// As [`Self::lock_next`], unless the first of these rows has been tested again already.
    pub(super) async fn next_turn(
        &self,
        lock: &Lock,
        rows: &[Vec<Key>],
        turns: &Turns,
    ) -> Outcome<Option<Turn>> {
        match turns.remade.contains_key(&rows[0]) {
            true => Ok(Some(Turn { place: 0, newer: None })),
            false => self.lock_next(lock, rows).await,
        }
    }

    /// If the rows at `keys` have changed by their `turn`: what `input` makes of them, less what has been given.
    pub(super) async fn remake<'t>(
        &self,
        lock: &Lock,
        input: &Plan,
        keys: &[Key],
        turn: Turn,
        turns: &'t mut Turns,
    ) -> Outcome<Option<&'t mut VecDeque<Vec<Value>>>> {
        if let Some((snapshot, now)) = turn.newer.filter(|_| !turns.remade.contains_key(keys))
            && let Some(made) = self.test_again(lock, input, keys, &now).await?
        {
            let confirmed_at = turns.confirmed_at.unwrap_or(self.transaction.snapshot().await?);
            // Otherwise the row could show the other half of a transaction that has changed earlier ones.
            if !made.is_empty() && self.transaction.may_have_changed(keys, confirmed_at, snapshot).await? {
                self.transaction.confirm_locks_so_far().await?;
                turns.confirmed_at = Some(snapshot);
            }
            turns.remade.insert(keys.to_vec(), made);
        }
        Ok(turns.remade.get_mut(keys))
    }

    /// Locks the first of these rows that is to be had, and leaves the snapshot as it was.
    async fn lock_next(&self, lock: &Lock, rows: &[Vec<Key>]) -> Outcome<Option<Turn>> {
        let transaction = self.transaction;
        let (found_at, outer) = (transaction.snapshot().await?, transaction.keep_snapshot().await?);
        match self.lock_one_of(lock, &[&rows[0]]).await {
            Ok(Some(place)) => return Ok(Some(Turn { place, newer: None })),
            Err(failure) if !failure.is_rerun() => return Err(failure),
            _ => transaction.take_snapshot_for_statement().await?,
        }
        let turn = loop {
            let (snapshot, now) =
                (transaction.snapshot().await?, self.lasting_rows(lock, rows, found_at).await?);
            let lasts = |(_, row): &(usize, &Vec<Key>)| row.iter().all(|key| now.contains_key(key));
            let (places, lasting): (Vec<_>, Vec<_>) = rows.iter().enumerate().filter(lasts).unzip();
            match self.lock_one_of(lock, &lasting).await {
                Err(failure) if failure.is_rerun() => {}
                taken => break taken?.map(|it| Turn { place: places[it], newer: Some((snapshot, now)) }),
            }
        };
        transaction.return_to(outer);
        Ok(turn)
    }

    /// The place of the first row that it has locked. After a rerun, only the snapshot has moved.
    async fn lock_one_of(&self, lock: &Lock, rows: &[&Vec<Key>]) -> Outcome<Option<usize>> {
        let keys = Vec::from_iter(rows.iter().map(|&row| self.in_scope(row.clone(), lock.scope)));
        let mut first = None;
        // In a race for one row, a checker may give another in its stead, and leave out free ones between the two.
        while let before @ [_, ..] = &keys[..first.unwrap_or(keys.len())] {
            let taken = self.transaction.lock_apart(self.lock_first(lock, before, 1)).await?;
            let Some(&place) = taken.first() else { break };
            first = Some(place);
        }
        Ok(first)
    }

    /// What is now stored at the keys of `rows`, but for those that have been deleted since they were found.
    async fn lasting_rows(
        &self,
        lock: &Lock,
        rows: &[Vec<Key>],
        found_at: Epoch,
    ) -> Outcome<HashMap<Key, Bytes>> {
        let (transaction, mut lasting) = (self.transaction, BTreeSet::from_iter(rows.concat()));
        let count = lasting.len();
        transaction.leave_out_deleted(&mut lasting, found_at).await?;
        let keys = Vec::from_iter(lasting);
        let stored = transaction.get_as_of(self.past.as_ref(), &keys, &[], Reading::Untracked).await?;
        let now = HashMap::from_iter(keys.into_iter().zip(stored).filter_map(|(key, row)| Some((key, row?))));
        // One that is gone may have been given another key, where only a fresh start would find it.
        if now.len() < count && (lock.wait != LockWait::Skip || transaction.reruns() < MOST_WAITS_OF_A_LOOP) {
            let markers = BTreeSet::from_iter(lock.tables.iter().map(|it| marker_of_moves(it.0.table.oid)));
            if !transaction.may_keep_to(&transaction.first_run_at(found_at), &Vec::from_iter(markers)).await?
            {
                return Err(transaction.restart_statement().into());
            }
        }
        Ok(now)
    }

    /// What `input` makes of the row in the frame, whose tables have those at `keys` `now`. `None` if they are the same.
    async fn test_again(
        &self,
        lock: &Lock,
        input: &Plan,
        keys: &[Key],
        now: &HashMap<Key, Bytes>,
    ) -> Outcome<Option<VecDeque<Vec<Value>>>> {
        let found = self.transaction.get_as_of(self.past.as_ref(), keys, &[], Reading::Untracked).await?;
        let has_all = keys.len() == lock.tables.len();
        let matched = lock
            .tables
            .iter()
            .filter(|(layout, first)| has_all || !self.get(first + layout.key[0]).is_null());
        let rows = Vec::from_iter(matched.zip(keys).zip(found).map(|((&(_, first), key), found)| {
            let as_found = found.expect("the query has found it at this snapshot");
            Retested { first, key: key.clone(), as_found, now: now[key].clone() }
        }));
        let changed = rows.iter().filter(|row| row.as_found != row.now);
        let changed = HashMap::from_iter(changed.map(|row| (row.key.clone(), row.as_found.clone())));
        if changed.is_empty() {
            return Ok(None);
        }
        // The same operators are still at work on the query's other rows.
        let (frame, memory_bytes) = (self.frame.borrow().clone(), self.memory_bytes.get());
        let (join_filters, rescans) = (self.join_filters.take(), self.rescans.take());
        let (others, changed) = (self.retested.replace(rows), self.swap_rows_as_found(changed));
        let (mut cursor, mut made) = (self.open(input), VecDeque::new());
        while cursor.next().await? {
            made.push_back(Vec::from_iter(input.live.iter().map(|&slot| self.get(slot))));
        }
        self.swap_rows_as_found(changed);
        self.retested.replace(others);
        self.join_filters.replace(join_filters);
        self.rescans.replace(rescans);
        self.memory_bytes.set(memory_bytes);
        self.frame.replace(frame);
        Ok(Some(made))
    }

    #[inline]
    pub(super) fn is_testing_again(&self) -> bool {
        !self.retested.borrow().is_empty()
    }

    /// What stands in for `reader`, if its scan is of a row that is being tested again.
    pub(super) async fn reader_of_retested(&self, scan: &Scan, reader: &Reader) -> Outcome<Option<Reader>> {
        let row = self.retested.borrow().iter().find(|row| row.first == scan.first).cloned();
        let Some(Retested { key, as_found, now, .. }) = row else { return Ok(None) };
        let (bounds, mut only) = (reader.keys_to_read(), Reader::new(Reading::Untracked));
        // In a join it keeps to the partners that it had.
        let mut is_met = self.is_within(&bounds, scan, &as_found)? && self.is_within(&bounds, scan, &now)?;
        self.decode(scan, &as_found)?;
        for conjunct in scan.filter.iter().take_while(|conjunct| !conjunct.is_volatile()) {
            is_met = is_met && self.passes(std::slice::from_ref(conjunct)).await?;
        }
        if is_met {
            only.make_ready(key, now);
        }
        Ok(Some(only))
    }

    /// The values of a [lone call](planner::plan::SetCall::is_made_once) in a loop's query, which a second test does not repeat.
    pub(super) async fn call_once(&self, call: &Expr) -> Outcome<Vec<Value>> {
        let place = std::ptr::from_ref(call);
        if let Some(values) = self.called_once.borrow().get(&place).filter(|_| self.is_testing_again()) {
            return Ok(values.clone());
        }
        let values = match &call.op {
            Op::Routine(callee) => {
                let mut arguments = Vec::new();
                self.evaluate_all(&call.arguments, &mut arguments).await?;
                Vec::from_iter(self.call_routine(callee, &arguments).await?)
            }
            _ => vec![self.evaluate(call).await?],
        };
        self.called_once.borrow_mut().insert(place, values.clone());
        Ok(values)
    }

    /// PostgreSQL computes a row before it locks it, so one that is left out or made again leaves a gap in a sequence.
    async fn draw_numbers_in_vain(&self, lock: &Lock) -> Outcome<()> {
        let mut plan = &self.program.plan;
        while let Node::Limit(_) | Node::With { .. } = plan.node {
            plan = &plan.inputs[0];
        }
        if lock.draws_numbers && matches!(&plan.node, Node::Lock(own) if std::ptr::eq(own, lock)) {
            for output in self.program.outputs.iter().filter(|output| output.only_draws_numbers()) {
                self.evaluate(output).await?;
            }
        }
        Ok(())
    }
}
