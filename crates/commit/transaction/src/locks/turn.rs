//! A *turn* for a transaction that keeps losing, and that its gateway tries again.
//!
//! What is only read, or added to, has no place in any queue, so each try would lose as the last did. A later try
//! therefore queues for the rows at which the earlier ones lost, and only then takes its snapshot. If that is not enough,
//! it also queues for their tables' [guards](crate::state::schema), which holds back the commits of those tables' writers.
//!
//! Invariant: a turn is made of hints, so no answer depends on it. It lapses soon, and it ends in any cycle of waits.

use super::waiting::Waited;
use super::{by_partition, intention::spread};
use crate::state::schema::guard_key;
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
/// After so many it queues for tables too. So one client can hold a table's writers up for only a small share of the time.
const LOSSES_BEFORE_TABLES: u32 = 8;
const MOST_ROWS: usize = 8;
const LONGEST_WAIT: Duration = timing::STEP_TIMEOUT;
/// A turn lasts this much longer than twice the quickest try.
const SPARE_TIME: Duration = timing::FAILURE_TIMEOUT;
/// A transaction that takes longer than this gets no turn.
const LONGEST_TURN: Duration = timing::MAX_DELAY;

/// What the tries of one transaction have lost at.
#[derive(Default)]
pub struct Losses {
    count: Cell<u32>,
    /// The latest last.
    rows: RefCell<VecDeque<Key>>,
    tables: RefCell<BTreeSet<TableId>>,
    /// How long the quickest try took, from its snapshot on.
    shortest_try: Cell<Option<Duration>>,
}

impl Losses {
    /// Counts a loss at `row`, which belongs to these `tables`.
    pub fn note(&self, row: &Key, tables: impl Iterator<Item = TableId>) {
        self.count.update(|count| count + 1);
        // Only a read of a range keeps losing at new rows.
        if self.note_row(row) && self.count.get() >= LOSSES_BEFORE_TABLES {
            self.tables.borrow_mut().extend(tables);
        }
    }

    /// Returns whether it is new.
    fn note_row(&self, row: &Key) -> bool {
        if row.table() < Some(TableId::FIRST_FOR_USERS) {
            return false;
        }
        let mut rows = self.rows.borrow_mut();
        let is_new = !rows.contains(row);
        rows.retain(|known| known != row);
        rows.push_back(row.clone());
        if rows.len() > MOST_ROWS {
            rows.pop_front();
        }
        is_new
    }

    /// How long the next try's turn lasts, if it gets one.
    fn length_of_turn(&self) -> Option<Duration> {
        let took = self.shortest_try.get().filter(|took| *took < LONGEST_TURN)?;
        (self.count.get() >= LOSSES_BEFORE_ROWS).then(|| LONGEST_TURN.min(2 * took + SPARE_TIME))
    }
}

/// A try that follows some losses.
pub(crate) struct Retry {
    losses: Rc<Losses>,
    /// When it had its snapshot.
    began: Option<protocol::Time>,
}

impl Transaction {
    /// Says that it takes the place of tries that have had these `losses`. Only before it has a snapshot.
    pub fn follow_losses(&self, losses: Rc<Losses>) {
        self.state().retry = Some(Box::new(Retry { losses, began: None }));
    }

    /// For a retry that has just been given its first snapshot, and has read nothing.
    pub(crate) async fn await_turn(&self) -> Result<()> {
        let Some(losses) = self.state().retry.as_ref().map(|it| it.losses.clone()) else { return Ok(()) };
        if let Some(length) = losses.length_of_turn() {
            let rows = BTreeSet::from_iter(losses.rows.borrow().iter().cloned());
            let guards_of = |&table: &TableId| (0..=u8::MAX).map(move |bucket| guard_key(bucket, table));
            let guards = BTreeSet::from_iter(losses.tables.borrow().iter().flat_map(guards_of));
            self.take_turn([rows, guards], length).await?;
        }
        self.state().retry.iter_mut().for_each(|retry| retry.began = Some(self.database.now()));
        Ok(())
    }

    async fn take_turn(&self, [rows, guards]: [BTreeSet<Key>; 2], length: Duration) -> Result<()> {
        let queueing = Box::pin(async {
            Ok::<_, crate::Error>(self.queue_for_turn(&rows).await?.max(self.queue_for_turn(&guards).await?))
        });
        let last_change =
            match select(queueing, pin!(self.database.sleep(spread(LONGEST_WAIT, self.id())))).await {
                Either::Left((queued, _)) => queued.ok(),
                Either::Right(_) => None,
            };
        self.database.set_chain(self.id(), Vec::new());
        rows.iter().chain(&guards).for_each(|key| self.hold_for_a_while(key, None, length));
        if last_change.is_none() {
            self.leave_unwanted_queues(&mut self.state());
            self.give_up_turn();
        }
        let (fresh, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        let snapshot = last_change.max(self.state().snapshot).map_or(fresh, |epoch| epoch.max(fresh));
        self.database.know_schema_through(snapshot).await?;
        self.state().move_snapshot(snapshot);
        Ok(())
    }

    /// Returns an epoch that has all the changes of which it has heard meanwhile.
    async fn queue_for_turn(&self, keys: &BTreeSet<Key>) -> Result<Epoch> {
        let (keys, mut last_change) = (Vec::from_iter(keys), Epoch::default());
        let mut rest = &keys[..];
        while !rest.is_empty() {
            let topology = self.database.assigned_topology().await?;
            let keys = by_partition(rest, &topology).next().expect("some keys are left");
            if let Waited::Changed(news) =
                self.request_lock_among(keys, &[], QueueMode::Hint, Wait::Forever).await?
            {
                last_change = last_change.max(news.epoch);
                if let Some(lease_id) = news.lock_grant {
                    keys.iter().for_each(|key| self.state().hold(key, QueueMode::Hint, lease_id));
                }
            }
            if self.state().queue_entries.holds(keys[0], QueueMode::Hint) {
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
}

impl Retry {
    /// A row has changed before it could be locked. The next turn takes it first, or its holder would wait for that turn.
    pub fn note_contested(&self, row: &Key) {
        self.losses.note_row(row);
    }

    pub fn end(&self, now: protocol::Time) {
        let times = self.began.map(|began| now - began).into_iter().chain(self.losses.shortest_try.get());
        self.losses.shortest_try.set(times.min());
    }
}
