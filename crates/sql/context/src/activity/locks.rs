//! The locks that sessions hold and wait for, as their own gateways know them. Only the order of waiters comes from the checkers.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Index, Oid};
use protocol::message::check::QueueMode;
use protocol::{Key, TableId, TransactionId};
use transaction::RowLock;
use types::code;

use super::Listed;
use crate::context::Context;
use crate::services::advisory;
use crate::survey::{Answer, LockReport, LockTarget, Question};

/// The most granted locks that one engine reports. Those of the sessions that have most are left out.
const MOST_GRANTED: usize = 16_384;

/// Finds what keys stand for, with one search of a catalog for each table.
#[derive(Default)]
struct Targets(BTreeMap<Option<TableId>, Option<Oid>>);

impl Targets {
    fn of(&mut self, key: &Key, context: &Context) -> LockTarget {
        let key = &key.locked_row();
        let is_kept_there = |index: &Index| key.table() == Some(TableId(index.storage));
        let search = || {
            // The session may have been preempted in the middle of changing its state.
            let state = context.state.try_borrow().ok()?;
            state
                .catalog
                .tables()
                .find(|table| table.indexes.iter().any(is_kept_there))
                .map(|table| table.oid)
        };
        match *self.0.entry(key.table()).or_insert_with(search) {
            Some(table) => LockTarget::Row { table },
            None => match advisory::arguments(key).as_deref() {
                Some(&[number]) => {
                    LockTarget::Advisory { high: (number >> 32) as u32, low: number as u32, arguments: 1 }
                }
                Some(&[high, low]) => {
                    LockTarget::Advisory { high: high as u32, low: low as u32, arguments: 2 }
                }
                _ => LockTarget::Other,
            },
        }
    }
}

impl Listed {
    fn locks(&self) -> Vec<RowLock> {
        let transaction = self.context.activity.transaction.borrow().upgrade();
        let mut locks = transaction.map_or(Vec::new(), |transaction| transaction.row_locks());
        // These only tell others that the transaction is in progress, or that its session waits.
        locks.retain(|lock| lock.key.table() != Some(TableId::OUTCOMES) && !advisory::is_presence(&lock.key));
        for (key, is_granted) in self.context.locks.report() {
            locks.retain(|known| known.key != key);
            locks.push(RowLock { key, mode: QueueMode::Exclusive, is_granted });
        }
        let is_running = self.context.activity.idle.get().is_none();
        locks.retain(|lock| lock.is_granted || is_running);
        locks
    }

    pub(super) fn awaited_lock(&self) -> Option<LockTarget> {
        if self.context.activity.idle.get().is_some() {
            return None;
        }
        let key = self.locks().into_iter().find(|lock| !lock.is_granted)?.key;
        Some(Targets::default().of(&key, &self.context))
    }
}

pub(super) fn answer<'a>(sessions: impl Iterator<Item = &'a Listed>) -> Answer {
    let mut sessions: Vec<_> = sessions.map(|session| (&session.context, session.locks())).collect();
    sessions.sort_by_key(|(_, locks)| locks.len());
    let (mut reports, mut are_all, mut targets) = (Vec::new(), true, Targets::default());
    for (context, locks) in sessions {
        let mut has_shown_wait = false;
        let transaction = context.activity.transaction.borrow().upgrade().map(|it| it.id());
        for RowLock { key, mode, is_granted } in locks {
            // However many there are, a session that waits is seen to.
            let is_first_wait = !is_granted && !std::mem::replace(&mut has_shown_wait, true);
            if reports.len() >= MOST_GRANTED && !is_first_wait {
                are_all = false;
                continue;
            }
            let target = targets.of(&key, context);
            reports.push(LockReport {
                process_id: context.process_id,
                database: context.database,
                transaction,
                key,
                target,
                mode,
                is_granted,
            });
        }
    }
    Answer::Locks { locks: reports, are_all }
}

impl Context {
    /// Those of all gateways.
    pub async fn all_locks(&self) -> Vec<LockReport> {
        let (mut all, mut is_whole) = (Vec::new(), true);
        for answer in self.survey(Question::Locks).await {
            if let Answer::Locks { locks, are_all } = answer {
                all.extend(locks);
                is_whole &= are_all;
            }
        }
        if !is_whole {
            self.warn(code::WARNING, "some locks of the largest transactions are left out");
        }
        all
    }
}

/// Who waits for whom.
pub struct Waits {
    locks: Vec<LockReport>,
    /// For the keys that several wait for: the last place of each transaction in the queue, and its mode.
    queues: BTreeMap<Key, BTreeMap<TransactionId, (usize, QueueMode)>>,
}

impl Waits {
    pub async fn of_all_gateways(context: &Context) -> Waits {
        let (locks, mut waiters) = (context.all_locks().await, BTreeMap::<Key, usize>::new());
        for lock in governor::paced(&locks).filter(|lock| !lock.is_granted) {
            *waiters.entry(lock.key.clone()).or_default() += 1;
        }
        let contested = Vec::from_iter(waiters.into_iter().filter(|it| it.1 > 1).map(|it| it.0));
        let numbered = |(key, queue): (Key, Vec<_>)| {
            (key, queue.into_iter().enumerate().map(|(place, (who, mode))| (who, (place, mode))).collect())
        };
        let queues = context.services.database.lock_queues(&contested).await;
        Waits { locks, queues: queues.into_iter().map(numbered).collect() }
    }

    fn place_of(&self, lock: &LockReport) -> Option<(usize, QueueMode)> {
        self.queues.get(&lock.key)?.get(&lock.transaction?).copied()
    }

    /// The sessions that hold a lock for which this one waits, or wait for it ahead of this one in a mode that conflicts.
    pub fn blockers(&self, process_id: i32) -> BTreeSet<i32> {
        governor::work(self.locks.len());
        let (own, others): (Vec<_>, Vec<_>) =
            self.locks.iter().partition(|lock| lock.process_id == process_id);
        let awaited: BTreeMap<_, _> =
            own.iter().filter(|lock| !lock.is_granted).map(|lock| (&lock.key, lock)).collect();
        let held: BTreeMap<_, _> =
            own.iter().filter(|lock| lock.is_granted).map(|it| (&it.key, it.mode)).collect();
        let waits_for_it = |lock: &&&LockReport| {
            !lock.is_granted && held.get(&lock.key).is_some_and(|mode| mode.conflicts_with(lock.mode))
        };
        // These are about to give way to it, or to be passed.
        let behind = BTreeSet::from_iter(others.iter().filter(waits_for_it).map(|lock| lock.process_id));
        let is_in_the_way = |lock: &&&LockReport| match awaited.get(&lock.key) {
            Some(own) if lock.is_granted => own.mode.conflicts_with(lock.mode),
            Some(_) if behind.contains(&lock.process_id) => false,
            Some(own) => (self.place_of(own).zip(self.place_of(lock)))
                .is_some_and(|(own, other)| other.0 < own.0 && own.1.conflicts_with(other.1)),
            None => false,
        };
        others.iter().filter(is_in_the_way).map(|lock| lock.process_id).collect()
    }
}
