//! Under READ COMMITTED, a loop's query that goes on at its own snapshot while it locks one row after another.
//!
//! If a row has changed by its turn, it is locked at a newer snapshot, and that row alone is put through the query
//! again. So no function is called twice for any other, and `SKIP LOCKED` passes over no row for having changed.
//!
//! Invariant: the loop is given a row only as it was when it was locked.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use context::failure::Outcome;
use planner::expression::Slot;
use planner::plan::{Lock, LockWait, Node, Plan, Scan};
use protocol::{Epoch, HashMap, Key};
use transaction::Reading;
use types::Value;

use crate::Execution;
use crate::query::reader::Reader;

/// The most rows that are asked about at once, where those before them were held or had gone.
pub(super) const MOST_CANDIDATES: usize = 256;

/// By the keys at which some rows were found: the keys that they have now, and what is stored there.
type PresentRows = HashMap<Key, (Key, Bytes)>;

/// The only row that a table has while the query's row is tested again.
#[derive(Clone)]
pub(crate) struct Retested {
    pub first: Slot,
    pub key: Key,
    pub as_found: Bytes,
    pub now: Bytes,
}

/// The candidate that has been locked.
pub(super) struct Turn {
    pub place: usize,
    /// If that was at a newer snapshot than the query's: which, and the stored rows there.
    newer: Option<(Epoch, PresentRows)>,
}

impl Turn {
    /// The key under which a row has been locked, given the one at which it was found.
    pub fn present_key<'k>(&'k self, found: &'k Key) -> &'k Key {
        self.newer.as_ref().and_then(|(_, now)| now.get(found)).map_or(found, |(key, _)| key)
    }
}

/// Rows that had changed by their turn.
struct Remade {
    snapshot: Epoch,
    /// The stored rows are left empty unless they may be tested once more.
    now: PresentRows,
    /// What they have made on their second test, and has yet to be given. A join may make several.
    rows: VecDeque<Vec<Value>>,
}

/// What a query remembers from one turn to the next.
#[derive(Default)]
pub(super) struct Turns {
    remade: HashMap<Vec<Key>, Remade>,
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
                if own.iter().any(|key| self.is_overtaken_at(turn.present_key(key))) {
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
        match turns.remade.get(&rows[0]) {
            Some(remade) => Ok(Some(Turn { place: 0, newer: Some((remade.snapshot, remade.now.clone())) })),
            None => self.lock_next(lock, rows).await,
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
        if let Some(remade) = turns.remade.get_mut(keys) {
            // Each row of such a join brings values of its own.
            if !lock.carried.is_empty() {
                remade.rows = self.test_again(lock, input, keys, &remade.now).await?.unwrap_or_default();
            }
        } else if let Some((snapshot, now)) = turn.newer
            && let Some(rows) = self.test_again(lock, input, keys, &now).await?
        {
            let confirmed_at = turns.confirmed_at.unwrap_or(self.transaction.snapshot().await?);
            let may_be_given = !rows.is_empty() || !lock.carried.is_empty();
            // Otherwise the row could show the other half of a transaction that has changed earlier ones.
            if may_be_given && self.transaction.may_have_changed(keys, confirmed_at, snapshot).await? {
                self.transaction.confirm_locks_so_far().await?;
                turns.confirmed_at = Some(snapshot);
            }
            let needed = |found: &Key| {
                let (key, row) = now[found].clone();
                (found.clone(), (key, if lock.carried.is_empty() { Bytes::new() } else { row }))
            };
            turns
                .remade
                .insert(keys.to_vec(), Remade { snapshot, now: keys.iter().map(needed).collect(), rows });
        }
        Ok(turns.remade.get_mut(keys).map(|remade| &mut remade.rows))
    }

    /// Locks the first of these rows that is to be had, and leaves the snapshot as it was.
    async fn lock_next(&self, lock: &Lock, rows: &[Vec<Key>]) -> Outcome<Option<Turn>> {
        let transaction = self.transaction;
        let (found_at, outer) = (transaction.snapshot().await?, transaction.keep_snapshot().await?);
        match self.lock_one_of(lock, &rows[..1]).await {
            Ok(Some(place)) => return Ok(Some(Turn { place, newer: None })),
            Err(failure) if !failure.is_rerun() => return Err(failure),
            _ => transaction.take_snapshot_for_statement().await?,
        }
        let turn = loop {
            let (snapshot, now) = (transaction.snapshot().await?, self.lasting_rows(rows, found_at).await?);
            let lasts = |(_, row): &(usize, &Vec<Key>)| row.iter().all(|key| now.contains_key(key));
            let (places, lasting): (Vec<_>, Vec<_>) = rows.iter().enumerate().filter(lasts).unzip();
            let present = |row: &Vec<Key>| Vec::from_iter(row.iter().map(|key| now[key].0.clone()));
            let lasting = Vec::from_iter(lasting.into_iter().map(present));
            match self.lock_one_of(lock, &lasting).await {
                Err(failure) if failure.is_rerun() => {}
                taken => break taken?.map(|it| Turn { place: places[it], newer: Some((snapshot, now)) }),
            }
        };
        transaction.return_to(outer);
        Ok(turn)
    }

    /// The place of the first row that it has locked. After a rerun, only the snapshot has moved.
    async fn lock_one_of(&self, lock: &Lock, rows: &[Vec<Key>]) -> Outcome<Option<usize>> {
        let keys = Vec::from_iter(rows.iter().map(|row| self.in_scope(row.clone(), lock.scope)));
        let mut first = None;
        // In a race for one row, a checker may give another in its stead, and leave out free ones between the two.
        while let before @ [_, ..] = &keys[..first.unwrap_or(keys.len())] {
            let taken = self.transaction.lock_apart(self.lock_first(lock, before, 1)).await?;
            let Some(&place) = taken.first() else { break };
            first = Some(place);
        }
        Ok(first)
    }

    /// What has become of `rows`, but for those that have been deleted, or moved to another partition, since they were found.
    async fn lasting_rows(&self, rows: &[Vec<Key>], found_at: Epoch) -> Outcome<PresentRows> {
        let (transaction, found) = (self.transaction, Vec::from_iter(BTreeSet::from_iter(rows.concat())));
        let followed = transaction.follow_rows(&found, found_at).await?;
        let lasting = found.into_iter().zip(followed).filter_map(|(found, now)| Some((found, now?)));
        let (found, keys): (Vec<_>, Vec<_>) =
            lasting.filter(|(found, now)| found.table() == now.table()).unzip();
        let stored = transaction.get_as_of(self.past.as_ref(), &keys, &[], Reading::Untracked).await?;
        let present = keys.into_iter().zip(stored);
        Ok(found
            .into_iter()
            .zip(present)
            .filter_map(|(found, (key, row))| Some((found, (key, row?))))
            .collect())
    }

    /// What `input` makes of the row in the frame, whose tables have those at `keys` `now`. `None` if they are the same.
    async fn test_again(
        &self,
        lock: &Lock,
        input: &Plan,
        keys: &[Key],
        now: &PresentRows,
    ) -> Outcome<Option<VecDeque<Vec<Value>>>> {
        let found = self.transaction.get_as_of(self.past.as_ref(), keys, &[], Reading::Untracked).await?;
        let has_all = keys.len() == lock.tables.len();
        let matched = lock
            .tables
            .iter()
            .filter(|(layout, first)| has_all || !self.get(first + layout.key[0]).is_null());
        let rows = Vec::from_iter(matched.zip(keys).zip(found).map(|((&(_, first), key), found)| {
            let as_found = found.expect("the query has found it at this snapshot");
            let (key, now) = now[key].clone();
            Retested { first, key, as_found, now }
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
        let carried =
            self.carried.replace(lock.carried.iter().map(|&slot| (slot, frame[slot].clone())).collect());
        let (mut cursor, mut made) = (self.open(input), VecDeque::new());
        // An outer join may have lost its partner.
        let is_same = |&slot: &Slot| self.get(slot).is_null() || self.get(slot) == frame[slot];
        while cursor.next().await? {
            if lock.partners.iter().all(is_same) {
                made.push_back(Vec::from_iter(input.live.iter().map(|&slot| self.get(slot))));
            }
        }
        if !lock.carried.is_empty() {
            let differences =
                |row: &Vec<Value>| input.live.iter().zip(row).filter(|it| frame[*it.0] != *it.1).count();
            made = made.into_iter().min_by_key(differences).into_iter().collect();
        }
        self.carried.replace(carried);
        self.swap_rows_as_found(changed);
        self.retested.replace(others);
        self.join_filters.replace(join_filters);
        self.rescans.replace(rescans);
        self.memory_bytes.set(memory_bytes);
        self.frame.replace(frame);
        Ok(Some(made))
    }

    #[inline]
    pub(crate) fn is_testing_again(&self) -> bool {
        !self.retested.borrow().is_empty()
    }

    /// What stands in for `reader`, if its scan is of a row that is being tested again.
    pub(crate) async fn reader_of_retested(&self, scan: &Scan, reader: &Reader) -> Outcome<Option<Reader>> {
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
            self.decode(scan, &now)?;
            is_met = !self.has_left_its_set(scan).await?;
        }
        if is_met {
            only.make_ready(key, now);
        }
        Ok(Some(only))
    }

    /// Whether `node` has made any of the values that the row which is being tested again has carried.
    #[inline]
    pub(crate) fn has_carried_from(&self, node: &Node) -> bool {
        let carried = self.carried.borrow();
        match node {
            _ if carried.is_empty() => false,
            Node::Functions { ordinality, .. } => ordinality.is_some_and(|slot| carried.contains_key(&slot)),
            Node::Project(values) => values.iter().any(|value| carried.contains_key(&value.0)),
            _ => false,
        }
    }

    /// What stands in for such an operator.
    pub(crate) async fn give_carried(&self, plan: &Plan) -> Outcome<()> {
        let carried = |slot: Slot| self.carried.borrow().get(&slot).cloned();
        match &plan.node {
            Node::Functions { calls, ordinality } => {
                let slots = calls.iter().flat_map(|call| &call.slots).chain(ordinality);
                slots.for_each(|&slot| self.set(slot, carried(slot).expect("all of them are carried")));
                if ordinality.is_some_and(|slot| !self.get(slot).is_null()) {
                    self.emit().await;
                }
            }
            Node::Project(values) => {
                let mut cursor = self.open(&plan.inputs[0]);
                while cursor.next().await? {
                    for value @ (slot, _) in values {
                        match carried(*slot) {
                            Some(known) => self.set(*slot, known),
                            None => self.compute(std::slice::from_ref(value)).await?,
                        }
                    }
                    self.emit().await;
                }
            }
            _ => unreachable!("no other operator's values are carried"),
        }
        Ok(())
    }

    /// PostgreSQL computes a row before it locks it, so one that is left out or made again leaves a gap in a sequence.
    pub(super) async fn draw_numbers_in_vain(&self, lock: &Lock) -> Outcome<()> {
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
