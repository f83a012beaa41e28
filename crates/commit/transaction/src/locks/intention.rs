//! Intention locks: queueing for a row when it is read, because the transaction is going to write it.
//!
//! Many applications read a row with a plain `SELECT` and then write it back. If several do so at once, all but
//! one do their work in vain and get 40001, and the more clients there are, the more is wasted. A gateway thread
//! notices which queries lead to such losses. For as long as they would, it runs them as if they said `FOR UPDATE`.
//!
//! Invariant: the client did not ask for this lock, so it is only a hint, and never causes an error. The query waits only
//! briefly, and then reads at the snapshot that it has. Whoever will not wait passes it. It lapses soon unless the client asks for it, so an idle reader
//! holds nobody up, and a cycle of waits that runs through one ends before it can be taken for a deadlock.

use super::checkers::Lapse;
use super::queue_entries::Standing;
use crate::state::State;
use crate::state::buffer::Write;
use crate::{Error, Result, Transaction, Wait};
use futures_util::future::{Either, select};
use protocol::message::check::QueueMode;
use protocol::row::Columns;
use protocol::{HashMap, Key, TableId, Time, TransactionId, limits, timing};
use smallvec::SmallVec;
use std::cell::Cell;
use std::hash::BuildHasher;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

/// How long an intention lock lasts, and how long one is waited for by a transaction that holds other locks.
/// No deadlock is declared in less than 400 ms.
const LIFETIME: Duration = timing::FAILURE_TIMEOUT;
/// How long any other transaction waits. That leaves a query half of its two seconds.
const LONGEST_WAIT: Duration = timing::STEP_TIMEOUT;

/// A query earns credit, which is a span of time and runs out by itself. Each conflict that it suffers or is
/// spared is worth this much…
const CONFLICT_CREDIT: Duration = Duration::from_secs(1);
/// …and each row that it locks and does not write costs this much, since others have waited for nothing.
const WASTE_COST: Duration = Duration::from_millis(250);
/// It takes locks while it has more than this, so a conflict now and then changes nothing.
const LEAST_CREDIT: Duration = Duration::from_secs(3);
const MOST_CREDIT: Duration = timing::IDLE_TIMEOUT;

/// A query that reads more rows at once takes no lock.
const MOST_ROWS: usize = 8;

/// Beyond this many queries with credit, those whose credit has run out are forgotten, and new ones wait.
const MOST_CONTESTED: usize = limits::HINTS;
/// Only so many of a transaction's first queries can be blamed for a conflict.
const MOST_QUERIES: usize = limits::SHORT_LIST;

/// A thread's queries whose rows have lately been lost to rivals, by the names of their shapes.
#[derive(Default)]
pub struct Contested {
    queries: HashMap<u64, Credit>,
    pub locks_taken: u64,
}

struct Credit {
    table: TableId,
    runs_out: Time,
}

impl Contested {
    /// The table whose rows the query should lock, if any.
    fn table(&self, shape: u64, now: Time) -> Option<TableId> {
        self.queries
            .get(&shape)
            .filter(|credit| credit.runs_out > now + LEAST_CREDIT)
            .map(|credit| credit.table)
    }

    fn earn(&mut self, shape: u64, key: &Key, now: Time) {
        if self.queries.len() >= MOST_CONTESTED {
            self.queries.retain(|_, credit| credit.runs_out > now);
        }
        let Some(table) = key.table().filter(|_| self.queries.len() < MOST_CONTESTED) else { return };
        let earlier = self.queries.get(&shape).map_or(now, |credit| credit.runs_out.max(now));
        self.queries
            .insert(shape, Credit { table, runs_out: (earlier + CONFLICT_CREDIT).min(now + MOST_CREDIT) });
    }

    fn charge(&mut self, shape: u64, now: Time) {
        if let Some(credit) = self.queries.get_mut(&shape) {
            credit.runs_out = now + (credit.runs_out.max(now) - now).saturating_sub(WASTE_COST);
        }
    }
}

/// One transaction's queries, and the intention locks that they took.
#[derive(Default)]
pub(crate) struct Intentions {
    queries: SmallVec<[Query; 2]>,
    /// Present while the running query may still take one.
    wish: Option<Wish>,
    /// It is queueing for one. No check may travel with that lock request: its intent would keep others from the row after
    /// the lock had lapsed, and cannot be given back for as long as the checker holds the request back.
    pub is_queueing: bool,
    locks: Vec<IntentionLock>,
}

struct Query {
    shape: u64,
    /// Its place in the read set, which is open-ended while it runs.
    reads: Range<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct Wish {
    shape: u64,
    table: TableId,
    give_up: Time,
    /// The row changed during the wait, so without the lock the transaction would have been lost.
    was_spared: bool,
}

struct IntentionLock {
    key: Key,
    /// `None` if it is a part of a [turn](super::turn).
    wish: Option<Wish>,
    /// Set once the lock has lapsed. To drop this keeps it from lapsing.
    has_lapsed: Option<Rc<Cell<bool>>>,
}

/// Between half of `longest` and all of it. If all waited equally long, the head of a queue that is longer than that
/// would always be just about to leave. Each lock grant would reach somebody who had gone, and nobody would commit.
pub(super) fn spread(longest: Duration, transaction: TransactionId) -> Duration {
    let chance = foldhash::quality::FixedState::default().hash_one(transaction) as f64 / u64::MAX as f64;
    longest.mul_f64((1.0 + chance) / 2.0)
}

impl State {
    pub(crate) fn end_query(&mut self) {
        let mark = self.reads.mark();
        self.intentions.wish = None;
        self.intentions.is_queueing = false;
        self.intentions
            .queries
            .last_mut()
            .into_iter()
            .for_each(|last| last.reads.end = last.reads.end.min(mark));
    }

    /// The shape of the first query on whose reading of `key` a write of it depends.
    fn query_behind(&self, key: &Key) -> Option<u64> {
        // Deltas pass each other, and must not be made to queue because some other column was read.
        let written: Columns = match self.writes.get(key) {
            Some(delta @ Write::Add { locked: false, .. }) => delta.access(true).adds,
            _ => Columns::ALL,
        };
        let has_read = |query: &&Query| {
            let mut reads = self.reads.iter().take(query.reads.end).skip(query.reads.start);
            reads.any(|read| read.target.contains(key) && read.columns.overlaps(written))
        };
        self.intentions.queries.iter().find(has_read).map(|query| query.shape)
    }
}

impl Transaction {
    /// Says that the statement of this `shape` only reads. Until [`Self::begin_answering`], a lookup may fail
    /// with [`Error::Rerun`].
    pub(crate) fn begin_query(&self, shape: u64) {
        let (now, state) = (self.database.now(), &mut *self.state());
        if state.intentions.queries.len() < MOST_QUERIES {
            state.intentions.queries.push(Query { shape, reads: state.reads.mark()..usize::MAX });
        }
        state.intentions.wish = self.database.contested(|it| it.table(shape, now)).map(|table| {
            let time_left = self.database.config().read_timeout.saturating_sub(state.waited);
            let longest =
                (time_left / 2).min(if state.queue_entries.held() == 0 { LONGEST_WAIT } else { LIFETIME });
            Wish { shape, table, give_up: now + spread(longest, state.id), was_spared: false }
        });
    }

    /// Says that the client is about to get the query's first row, after which the query cannot be run again.
    pub fn begin_answering(&self) {
        self.state().intentions.wish = None;
    }

    /// Whether the running query should lock these rows, which it reads together.
    #[inline]
    pub(crate) fn intends_to_write<'k>(&self, mut keys: impl ExactSizeIterator<Item = &'k Key>) -> bool {
        (1..=MOST_ROWS).contains(&keys.len()) && keys.all(|key| self.may_take_intention_lock(key))
    }

    fn may_take_intention_lock(&self, key: &Key) -> bool {
        let state = self.state();
        state.intentions.wish.is_some_and(|wish| key.table() == Some(wish.table))
            && state.can_refresh()
            && !state.is_read_only()
            // To read a counter after adding to it makes the update an ordinary one, which had better queue.
            && matches!(state.writes.get(key), None | Some(Write::Add { locked: false, .. }))
            // A lock would lapse with the hint.
            && !state.queue_entries.has_requested(key)
            && !state.queue_entries.holds(key, QueueMode::Hint)
    }

    /// Fails only with [`Error::Rerun`]. Rows that `are_unread` are fetched meanwhile.
    pub(crate) async fn take_intention_locks(&self, keys: &[Key], are_unread: bool) -> Result<()> {
        let Some(wish) = self.state().intentions.wish.take() else { return Ok(()) };
        let began = self.database.now();
        let limit = (wish.give_up.max(began) - began).min(self.count_wait(Duration::ZERO) / 2);
        keys.iter().filter(|_| are_unread).for_each(|key| self.read_ahead(key.clone()));
        self.state().intentions.is_queueing = true;
        let locking = Box::pin(self.await_keys(keys, QueueMode::Hint, true, Wait::Forever));
        let locked = match select(locking, pin!(self.database.sleep(limit))).await {
            Either::Left((locked, _)) => locked,
            Either::Right(_) => Err(Error::LockNotAvailable(keys[0].clone())),
        };
        self.count_wait(self.database.now() - began);
        self.state().intentions.is_queueing = false;
        // A check that was sent ahead of COMMIT would keep others from the row after the lock had lapsed.
        self.abandon_early_checks(&mut self.state());
        match locked {
            Ok(()) => {
                keys.iter().for_each(|key| self.hold_for_a_while(key, Some(wish), LIFETIME));
                Ok(())
            }
            Err(Error::Rerun) => {
                self.state().intentions.wish = Some(Wish { was_spared: true, ..wish });
                Err(Error::Rerun)
            }
            Err(_) => {
                self.database.set_chain(self.id(), Vec::new());
                self.leave_unwanted_queues(&mut self.state());
                // A refresh that failed has undone the statement already.
                Err(self.restart_statement())
            }
        }
    }

    pub(super) fn hold_for_a_while(&self, key: &Key, wish: Option<Wish>, lifetime: Duration) {
        let (state, has_lapsed) = (&mut *self.state(), Rc::default());
        let Some(checker) = state.queue_entries.checker_of(key) else { return };
        state.queue_entries.raise(key, Standing::Hint, QueueMode::Hint);
        let lapse = Lapse {
            time: self.database.now() + lifetime,
            transaction: state.id,
            checker,
            key: key.clone(),
            has_lapsed: Rc::downgrade(&has_lapsed),
        };
        self.database.checkers(|checkers| checkers.release_later(lapse));
        self.database.contested(|contested| contested.locks_taken += 1);
        state.intentions.locks.push(IntentionLock { key: key.clone(), wish, has_lapsed: Some(has_lapsed) });
    }

    /// Keeps the intention locks that are `wanted` from lapsing, and forgets those that have.
    pub(crate) fn settle_intention_locks(&self, wanted: impl Fn(&Key) -> bool) {
        let mut lapsed = Vec::new();
        for IntentionLock { key, has_lapsed, .. } in &mut self.state().intentions.locks {
            if has_lapsed.take_if(|has_lapsed| has_lapsed.get() || wanted(key)).is_some_and(|it| it.get()) {
                lapsed.push(key.clone());
            }
        }
        lapsed.iter().for_each(|key| self.leave_queue(key));
    }

    pub(super) fn give_up_intention_locks(&self, is_unwanted: impl Fn(&Key) -> bool) {
        let mut unwanted = Vec::new();
        for IntentionLock { key, has_lapsed, .. } in &mut self.state().intentions.locks {
            unwanted.extend(has_lapsed.take_if(|_| is_unwanted(key)).map(|_| key.clone()));
        }
        unwanted.iter().for_each(|key| self.leave_queue(key));
    }

    /// Returns whether any was left of that part of its turn.
    pub(super) fn give_up_lapsing_turn(&self) -> bool {
        let keys: std::collections::BTreeSet<Key> = {
            let locks = &self.state().intentions.locks;
            locks
                .iter()
                .filter(|it| it.wish.is_none() && it.has_lapsed.is_some())
                .map(|it| it.key.clone())
                .collect()
        };
        self.give_up_intention_locks(|key| keys.contains(key));
        !keys.is_empty()
    }

    /// To be called at COMMIT, which shows whether each lock was of use.
    pub(crate) fn account_for_intention_locks(&self) {
        let locks = Vec::from_iter(
            self.state().intentions.locks.iter().filter_map(|it| Some((it.key.clone(), it.wish?))),
        );
        // A turn goes on lapsing, since the commit may wait for any time.
        self.settle_intention_locks(|key| locks.iter().any(|it| it.0 == *key));
        let (now, state) = (self.database.now(), &mut *self.state());
        state.intentions.locks.retain(|it| it.wish.is_none());
        // Otherwise the row whose change it waited out may be one that it did not need.
        let has_written_all =
            |shape| locks.iter().all(|(key, wish)| wish.shape != shape || state.writes.get(key).is_some());
        for (key, wish) in &locks {
            self.database.contested(|contested| match state.writes.get(key) {
                None => contested.charge(wish.shape, now),
                Some(_) if wish.was_spared && has_written_all(wish.shape) => {
                    contested.earn(wish.shape, key, now)
                }
                Some(_) => {}
            });
        }
    }

    /// To be called when the transaction is lost because a row that it wanted to write had changed.
    pub(crate) fn learn_from_loss(&self, key: &Key) {
        let (now, shape) = (self.database.now(), self.state().query_behind(key));
        shape
            .into_iter()
            .for_each(|shape| self.database.contested(|contested| contested.earn(shape, key, now)));
    }
}
