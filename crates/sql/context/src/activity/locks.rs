//! The locks that sessions hold and wait for, as their own gateways know them. Only the order of waiters comes from the checkers.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Index, Oid};
use protocol::message::check::QueueMode;
use protocol::{ClusterVersion, Key, TableId, TransactionId};
use transaction::RowLock;
use types::{Error, Result, code};

use super::Listed;
use crate::context::Context;
use crate::services::advisory;
use crate::survey::{Answer, HolderReport, LockReport, LockTarget, Question, RelationLock};
use crate::table_locks::table_of;

/// The most granted locks that one engine reports. Those of the sessions that have most are left out.
const MOST_GRANTED: usize = 16_384;
/// The same for the locks that take part in waits. A session waits for as many keys at once as one engine otherwise reports.
const MOST_IN_WAITS: usize = 16 * MOST_GRANTED;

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
        self.locks_among(None)
    }

    pub(super) fn locks_among(&self, only: Option<&[Key]>) -> Vec<RowLock> {
        let transaction = self.context.activity.transaction.borrow().upgrade();
        let mut locks = transaction.map_or(Vec::new(), |transaction| transaction.row_locks(only));
        // These only tell others that the transaction is in progress, or that its session waits.
        locks.retain(|lock| lock.key.table() != Some(TableId::OUTCOMES) && !advisory::is_presence(&lock.key));
        for (key, is_granted) in self.context.locks.report() {
            locks.retain(|known| known.key != key);
            if only.is_none_or(|it| it.contains(&key)) {
                locks.push(RowLock { key, mode: QueueMode::Exclusive, is_granted });
            }
        }
        let is_running = self.context.activity.idle.get().is_none();
        locks.retain(|lock| lock.is_granted || is_running);
        locks
    }

    pub(super) fn awaited_lock(&self) -> Option<LockTarget> {
        if self.context.activity.idle.get().is_some() {
            return None;
        }
        if self.context.activity.awaits_writers.get() {
            return Some(LockTarget::Other);
        }
        let key = self.locks().into_iter().find(|lock| !lock.is_granted)?.key;
        Some(Targets::default().of(&key, &self.context))
    }

    /// One that waits for an advisory lock does not count, since a migration that asks may hold that.
    pub(super) fn as_writer_of(&self, tables: &[Oid]) -> Option<TransactionId> {
        let transaction = self.context.activity.transaction.borrow().upgrade()?;
        let writes =
            transaction.used_tables().iter().any(|(table, writes)| *writes && tables.contains(&table.0));
        (writes && !matches!(self.awaited_lock(), Some(LockTarget::Advisory { .. })))
            .then(|| transaction.id())
    }
}

pub(super) fn answer<'a>(sessions: impl Iterator<Item = &'a Listed>) -> Answer {
    let all = sessions.map(|session| (&*session.context, session.locks())).collect();
    let (locks, are_all) = reports(all, MOST_GRANTED);
    Answer::Locks { locks, are_all }
}

/// The locks that are granted on the `awaited` keys, or without those the locks that are waited for.
pub(super) fn answer_about_waits<'a>(
    sessions: impl Iterator<Item = &'a Listed>,
    awaited: Option<&[Key]>,
) -> Answer {
    let keys = awaited.map(BTreeSet::from_iter);
    let is_wanted = |lock: &RowLock| match &keys {
        Some(keys) => lock.is_granted && keys.contains(&lock.key),
        None => !lock.is_granted,
    };
    let of =
        |session: &'a Listed| (&*session.context, session.locks().into_iter().filter(is_wanted).collect());
    let (locks, are_all) = reports(sessions.map(of).collect(), MOST_IN_WAITS);
    Answer::Locks { locks, are_all }
}

/// A table's lock is shown once, with its mode, and not as the keys that it is made of.
pub(super) fn answer_with_relations<'a>(sessions: impl Iterator<Item = &'a Listed>) -> Answer {
    let (mut others, mut holders) = (Vec::new(), Vec::new());
    for session in sessions {
        let (context, mut locks) = (&*session.context, session.locks());
        let (transaction, used) = context.activity.relations.report();
        if locks.is_empty() && used.is_empty() {
            continue;
        }
        let mut awaited =
            BTreeSet::from_iter(locks.iter().filter(|it| !it.is_granted).filter_map(|it| table_of(&it.key)));
        // Of its modes on one table, it waits for the one that it has asked for last.
        let relations = Vec::from_iter(used.into_iter().rev().map(|(relation, mode)| RelationLock {
            relation,
            mode: mode as u8,
            is_granted: !awaited.remove(&relation),
        }));
        let shown = BTreeSet::from_iter(relations.iter().map(|it| it.relation));
        locks.retain(|lock| table_of(&lock.key).is_none_or(|table| !shown.contains(&table)));
        holders.push(HolderReport {
            process_id: context.process_id,
            database: context.database,
            transaction,
            relations,
        });
        others.push((context, locks));
    }
    let (locks, are_all) = reports(others, MOST_GRANTED);
    Answer::LocksAndRelations { locks, are_all, holders }
}

/// Also returns whether those are all.
fn reports(mut sessions: Vec<(&Context, Vec<RowLock>)>, most: usize) -> (Vec<LockReport>, bool) {
    sessions.sort_by_key(|(_, locks)| locks.len());
    let (mut reports, mut are_all, mut targets) = (Vec::new(), true, Targets::default());
    for (context, locks) in sessions {
        let mut has_shown_wait = false;
        let transaction = context.activity.transaction.borrow().upgrade().map(|it| it.id());
        for RowLock { key, mode, is_granted } in locks {
            // However many there are, a session that waits is seen to.
            let is_first_wait = !is_granted && !std::mem::replace(&mut has_shown_wait, true);
            if reports.len() >= most && !is_first_wait {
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
    (reports, are_all)
}

impl Context {
    /// What `pg_locks` shows, of all gateways. A silent one's writers may yet commit, so it fails if it `needs_all` of those.
    pub async fn locks_and_holders(&self, needs_all: bool) -> Result<(Vec<LockReport>, Vec<HolderReport>)> {
        if self.services.database.cluster_version() < ClusterVersion::V10 {
            self.warn(code::WARNING, "open writers are left out until the cluster's upgrade is complete");
            return Ok(self.read_locks(self.survey(Question::Locks).await));
        }
        let survey = self.services.host.survey(&Question::LocksAndRelations).await;
        if let Some(gateway) = survey.silent.first().filter(|_| needs_all) {
            let message = format!("gateway {gateway} did not answer, so its open writers are not known");
            return Err(Error::new(code::SERIALIZATION_FAILURE, message)
                .with_hint("Try again. SELECT * FROM pg_locks shows the locks of the other gateways."));
        }
        Ok(self.read_locks(self.answers_of(survey)))
    }

    /// Every lock that is waited for, and every one that is granted on the same keys.
    async fn locks_in_waits(&self) -> Result<Vec<LockReport>> {
        if self.services.database.cluster_version() < ClusterVersion::V10 {
            return Ok(self.read_locks(self.survey(Question::Locks).await).0);
        }
        let ask = async |question| {
            let answers = self.survey(question).await;
            if answers.iter().any(|it| matches!(it, Answer::Locks { are_all: false, .. })) {
                let message = "too many locks are waited for to tell who blocks whom";
                return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, message));
            }
            Ok(self.read_locks(answers).0)
        };
        let mut locks = ask(Question::AwaitedLocks).await?;
        let keys = BTreeSet::from_iter(governor::paced(&locks).map(|lock| lock.key.clone()));
        if !keys.is_empty() {
            locks.extend(ask(Question::GrantedLocks(Vec::from_iter(keys))).await?);
        }
        Ok(locks)
    }

    fn read_locks(&self, answers: Vec<Answer>) -> (Vec<LockReport>, Vec<HolderReport>) {
        let (mut all, mut all_holders, mut is_whole) = (Vec::new(), Vec::new(), true);
        for answer in answers {
            let (locks, are_all, holders) = match answer {
                Answer::Locks { locks, are_all } => (locks, are_all, Vec::new()),
                Answer::LocksAndRelations { locks, are_all, holders } => (locks, are_all, holders),
                _ => continue,
            };
            all.extend(locks);
            all_holders.extend(holders);
            is_whole &= are_all;
        }
        if !is_whole {
            self.warn(code::WARNING, "some locks of the largest transactions are left out");
        }
        (all, all_holders)
    }
}

/// Who waits for whom.
pub struct Waits {
    locks: Vec<LockReport>,
    /// For the keys that several wait for: the last place of each transaction in the queue, and its mode.
    queues: BTreeMap<Key, BTreeMap<TransactionId, (usize, QueueMode)>>,
}

impl Waits {
    pub async fn of_all_gateways(context: &Context) -> Result<Waits> {
        let (locks, mut waiters) = (context.locks_in_waits().await?, BTreeMap::<Key, usize>::new());
        for lock in governor::paced(&locks).filter(|lock| !lock.is_granted) {
            *waiters.entry(lock.key.clone()).or_default() += 1;
        }
        let contested = Vec::from_iter(waiters.into_iter().filter(|it| it.1 > 1).map(|it| it.0));
        let numbered = |(key, queue): (Key, Vec<_>)| {
            (key, queue.into_iter().enumerate().map(|(place, (who, mode))| (who, (place, mode))).collect())
        };
        let queues = context.services.database.lock_queues(&contested).await;
        Ok(Waits { locks, queues: queues.into_iter().map(numbered).collect() })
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
