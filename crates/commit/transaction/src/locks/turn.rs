//! A *turn* for a transaction that keeps losing, and that its gateway tries again.
//!
//! What is only read, or added to, has no place in any queue, so each try would lose as the last did. A later try
//! therefore queues for the rows at which the earlier ones lost, and only then takes its snapshot. If that is not enough,
//! it also queues for their tables' [guards](crate::state::schema), which holds back the commits of those tables' writers.
//!
//! Whoever will not wait passes a turn at a row. So in the end it takes the rows that it is going to lock as it will then.
//!
//! Invariant: a turn is made of hints, so no answer depends on it. It ends in any cycle of waits. Except at rows that
//! the transaction locks anyway, it lapses once a try has had twice the time that it needs.

use super::queue_entries::Standing;
use super::waiting::Waited;
use super::{by_partition, intention::spread};
use crate::state::schema::guard_key;
use crate::state::snapshot::Grounds;
use crate::{Result, Transaction, Wait};
use futures_util::future::{Either, select};
use protocol::message::check::QueueMode;
use protocol::{Epoch, Key, TableId, timing};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

/// After so many losses a transaction queues for rows.
const LOSSES_BEFORE_ROWS: u32 = 3;
/// After so many, nobody may pass it at the rows that it goes on to lock.
const LOSSES_BEFORE_OWN_ROWS: u32 = 5;
/// After so many it queues for tables too. So one client can hold a table's writers up for only a small share of the time.
const LOSSES_BEFORE_TABLES: u32 = 8;
const MOST_ROWS: usize = 8;
/// It queues for this long, or for as long as its turn would last.
const SHORTEST_WAIT: Duration = timing::STEP_TIMEOUT;
/// A turn lasts this much longer than twice what a try needs.
const SPARE_TIME: Duration = timing::FAILURE_TIMEOUT;
/// A transaction that takes longer gets a turn only at its own rows. To hold others up for longer would be worse than to fail.
const LONGEST_TURN: Duration = Duration::from_secs(30);
/// A longer turn ends as soon as the transaction waits for its client.
const LONGEST_IDLE_TURN: Duration = timing::MAX_DELAY;

/// What the tries of one transaction have lost at.
#[derive(Default)]
pub struct Losses {
    count: Cell<u32>,
    /// The latest last.
    rows: RefCell<VecDeque<LostRow>>,
    tables: RefCell<BTreeSet<TableId>>,
    /// What a try takes from its snapshot on, but for its waits for locks.
    time_needed: Cell<Option<Duration>>,
    /// A try has outlasted its turn, so the quicker ones had not come to their ends.
    has_outlasted_turn: Cell<bool>,
}

struct LostRow {
    key: Key,
    /// A try has queued to write it.
    is_own: bool,
}

/// What a try queues for before its snapshot, in this order.
struct Turn {
    own_rows: BTreeSet<Key>,
    rows: BTreeSet<Key>,
    guards: BTreeSet<Key>,
    length: Duration,
}

impl Losses {
    /// Counts a loss at `row`, which belongs to these `tables`.
    pub fn note(&self, row: &Key, tables: impl Iterator<Item = TableId>) {
        self.count.update(|count| count + 1);
        self.note_row(row, false);
        if self.count.get() >= LOSSES_BEFORE_TABLES {
            self.tables.borrow_mut().extend(tables);
        }
    }

    fn note_row(&self, row: &Key, is_own: bool) {
        if row.table() < Some(TableId::FIRST_FOR_USERS) && !row.is_parent_lock() {
            return;
        }
        // A parent lock must come before its row in any turn, as it does for `FOR UPDATE`.
        let is_own = is_own || row.is_parent_lock();
        let mut rows = self.rows.borrow_mut();
        let known = rows.iter().position(|known| known.key == *row).and_then(|place| rows.remove(place));
        rows.push_back(LostRow { key: row.clone(), is_own: is_own || known.is_some_and(|it| it.is_own) });
        if rows.len() > MOST_ROWS {
            rows.pop_front();
        }
    }

    fn next_turn(&self) -> Option<Turn> {
        let (count, lost) = (self.count.get(), self.rows.borrow());
        let needed = self.time_needed.get().filter(|_| count >= LOSSES_BEFORE_ROWS)?;
        let [own_rows, rows] = [true, false].map(|are_own| {
            let is_wanted = |row: &&LostRow| (row.is_own && count >= LOSSES_BEFORE_OWN_ROWS) == are_own;
            lost.iter().filter(is_wanted).map(|row| row.key.clone()).collect()
        });
        let guards_of = |&table: &TableId| (0..=u8::MAX).map(move |bucket| guard_key(bucket, table));
        let guards = self.tables.borrow().iter().flat_map(guards_of).collect();
        let (rows, guards) = if needed < LONGEST_TURN { (rows, guards) } else { Default::default() };
        Some(Turn { own_rows, rows, guards, length: LONGEST_TURN.min(2 * needed + SPARE_TIME) })
    }
}

/// A try that follows some losses.
#[derive(Default)]
pub(crate) struct Retry {
    losses: Rc<Losses>,
    /// When it had its snapshot.
    began: Option<protocol::Time>,
    /// For locks, since then.
    waited: Duration,
    has_waited_for_client: bool,
    length_of_turn: Option<Duration>,
    /// The part of its turn that does not lapse.
    own_rows: BTreeSet<Key>,
}

impl Transaction {
    /// Says that it takes the place of tries that have had these `losses`. Only before it has a snapshot.
    pub fn follow_losses(&self, losses: Rc<Losses>) {
        self.state().retry = Some(Box::new(Retry { losses, ..Retry::default() }));
    }

    /// Whether it had better lock its counters. No turn covers deltas to many rows, any of which others may replace.
    #[inline]
    pub fn keeps_losing(&self) -> bool {
        self.state().retry.as_ref().is_some_and(|retry| retry.losses.count.get() >= LOSSES_BEFORE_ROWS)
    }

    /// For a retry that has just been given its first snapshot, and has read nothing.
    pub(crate) async fn await_turn(&self) -> Result<()> {
        let Some(losses) = self.state().retry.as_ref().map(|it| it.losses.clone()) else { return Ok(()) };
        if let Some(turn) = losses.next_turn() {
            self.take_turn(turn).await?;
        }
        self.state().retry.iter_mut().for_each(|retry| retry.began = Some(self.database.now()));
        Ok(())
    }

    async fn take_turn(&self, Turn { own_rows, rows, guards, length }: Turn) -> Result<()> {
        let queueing = Box::pin(async {
            let mut last_change = self.queue_for_turn(&own_rows, QueueMode::Exclusive).await?;
            for keys in [&rows, &guards] {
                last_change = last_change.max(self.queue_for_turn(keys, QueueMode::Hint).await?);
            }
            Ok::<_, crate::Error>(last_change)
        });
        let patience = spread(SHORTEST_WAIT.max(length), self.id());
        let last_change = match select(queueing, pin!(self.database.sleep(patience))).await {
            Either::Left((queued, _)) => queued.ok(),
            Either::Right(_) => None,
        };
        self.database.set_chain(self.id(), Vec::new());
        rows.iter().chain(&guards).for_each(|key| self.hold_for_a_while(key, None, length));
        own_rows
            .iter()
            .for_each(|key| self.state().queue_entries.raise(key, Standing::Hint, QueueMode::Exclusive));
        if let Some(retry) = &mut self.state().retry {
            (retry.own_rows, retry.length_of_turn) = (own_rows, Some(length));
        }
        if last_change.is_none() {
            self.leave_unwanted_queues(&mut self.state());
            self.give_up_turn();
        }
        let (fresh, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        let snapshot = last_change.max(self.state().snapshot()).map_or(fresh, |epoch| epoch.max(fresh));
        self.database.know_schema_through(snapshot).await?;
        self.state().move_snapshot(snapshot, Grounds::NothingRead);
        Ok(())
    }

    /// Returns an epoch that has all the changes of which it has heard meanwhile.
    async fn queue_for_turn(&self, keys: &BTreeSet<Key>, mode: QueueMode) -> Result<Epoch> {
        let (keys, mut last_change) = (Vec::from_iter(keys), Epoch::default());
        let mut rest = &keys[..];
        while !rest.is_empty() {
            let topology = self.database.assigned_topology().await?;
            let keys = by_partition(rest, &topology).next().expect("some keys are left");
            if let Waited::Changed(news) = self.request_lock_among(keys, &[], mode, Wait::Forever).await? {
                last_change = last_change.max(news.epoch);
                if let Some(lease_id) = news.lock_grant {
                    keys.iter().for_each(|key| self.state().hold(key, mode, lease_id));
                }
            }
            if self.state().queue_entries.holds(keys[0], mode) {
                rest = &rest[keys.len()..];
            }
        }
        Ok(last_change)
    }

    /// For a transaction that is in a cycle of waits at `key`. Returns whether it had a turn, and fails if it is queueing for one.
    pub(super) fn end_turn_in_cycle(&self, key: &Key) -> Result<bool> {
        match self.state().retry.as_deref() {
            None => return Ok(false),
            Some(Retry { began: None, .. }) => return Err(crate::Error::Conflict(key.clone())),
            Some(_) => {}
        }
        Ok(self.give_up_turn())
    }

    /// Says that it is about to wait for its client, who may take any time.
    #[inline]
    pub fn note_pause(&self) {
        // A statement that reads no row may have taken the snapshot.
        if self.has_snapshot() {
            self.state().skipping = super::Skipping::Stale;
        }
        let holds_too_much = self.state().retry.as_mut().is_some_and(|retry| {
            retry.has_waited_for_client = true;
            retry.length_of_turn > Some(LONGEST_IDLE_TURN) || !retry.own_rows.is_empty()
        });
        if holds_too_much {
            self.give_up_turn();
        }
    }

    /// Returns whether any of its turn was left.
    fn give_up_turn(&self) -> bool {
        let own_rows = self.state().retry.as_mut().map(|retry| std::mem::take(&mut retry.own_rows));
        let unlocked = Vec::from_iter(own_rows.into_iter().flatten().filter(|key| !self.has_locked(key)));
        unlocked.iter().for_each(|key| self.leave_queue(key));
        // A statement that is waiting for its other rows has counted these as held, and must ask for them again.
        self.state().queue_entries.times_given_way += u32::from(!unlocked.is_empty());
        self.give_up_lapsing_turn() || !unlocked.is_empty()
    }
}

impl Retry {
    /// A row has changed before it could be locked in `mode`. The next turn takes it first, or its holder would wait for that turn.
    pub fn note_contested(&self, row: &Key, mode: QueueMode) {
        self.losses.note_row(row, matches!(mode, QueueMode::Exclusive | QueueMode::Add));
    }

    pub fn note_wait(&mut self, time: Duration) {
        if self.began.is_some() {
            self.waited += time;
        }
    }

    pub fn end(&self, now: protocol::Time) {
        let Some(took) = self.began.map(|began| (now - began).saturating_sub(self.waited)) else { return };
        let took =
            if self.has_waited_for_client { took.min((LONGEST_IDLE_TURN - SPARE_TIME) / 2) } else { took };
        let Losses { time_needed, has_outlasted_turn, .. } = &*self.losses;
        if self.length_of_turn.is_some_and(|length| took > length) {
            has_outlasted_turn.set(true);
            time_needed.set(Some(took));
        } else if !has_outlasted_turn.get() {
            time_needed.update(|needed| Some(needed.map_or(took, |it| it.min(took))));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `FOR UPDATE` holds the parent lock while it waits for the row, so the other order makes a cycle.
    #[test]
    fn a_turn_takes_a_parent_lock_before_its_row() {
        let row = Key::new(7, TableId::FIRST_FOR_USERS, b"order");
        for is_row_own in [false, true] {
            let losses = Losses::default();
            losses.time_needed.set(Some(Duration::from_millis(1)));
            losses.note_row(&row, is_row_own);
            losses.note(&row.parent_lock(), std::iter::empty());
            for count in 2..=LOSSES_BEFORE_TABLES {
                losses.note(&row, std::iter::empty());
                let order =
                    losses.next_turn().map(|it| Vec::from_iter(it.own_rows.into_iter().chain(it.rows)));
                let expected = (count >= LOSSES_BEFORE_ROWS).then(|| vec![row.parent_lock(), row.clone()]);
                assert_eq!(order, expected, "after {count} losses");
            }
        }
    }
}
