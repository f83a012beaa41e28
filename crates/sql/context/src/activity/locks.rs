//! The locks that sessions hold and wait for, as their own gateways know them. Only the order of waiters comes from the checkers.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Index, Oid};
use protocol::message::check::QueueMode;
use protocol::{ClusterVersion, Key, TableId, TransactionId};
use transaction::{RowLock, Transaction};
use types::{Error, Result, code};

use super::Listed;
use crate::context::Context;
use crate::failure::Outcome;
use crate::services::advisory;
use crate::survey::{Answer, HolderReport, LockReport, LockTarget, Question, RelationLock};
use crate::table_locks::table_of;

/// The most granted locks that one engine reports. Those of the sessions that have most are left out.
const MOST_GRANTED: usize = 16_384;
/// The same for the locks that take part in waits. A session waits for as many keys at once as one engine otherwise reports.
const MOST_IN_WAITS: usize = 16 * MOST_GRANTED;
/// Among so many of a transaction's locks, some are shown.
const FEW_LOCKS: usize = 8;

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
    /// At most so many of the locks that it waits for.
    pub(super) fn awaited_locks(&self, most: usize) -> Vec<RowLock> {
        let is_running = self.context.activity.idle.get().is_none();
        let of_transaction = |it: &Transaction| it.awaited_locks(most);
        if is_running { self.with_own_locks(of_transaction, |lock| !lock.is_granted) } else { Vec::new() }
    }

    /// The locks that it holds, be it `among` some keys or at all. At `most` so many are its transaction's.
    pub(super) fn granted_locks(&self, among: Option<&BTreeSet<&Key>>, most: usize) -> Vec<RowLock> {
        let is_wanted = |lock: &RowLock| lock.is_granted && among.is_none_or(|keys| keys.contains(&lock.key));
        self.with_own_locks(|it| it.granted_locks(among, most), is_wanted)
    }

    /// Some locks of its transaction, and the wanted ones of the session itself.
    fn with_own_locks(
        &self,
        of_transaction: impl FnOnce(&Transaction) -> Vec<RowLock>,
        is_wanted: impl Fn(&RowLock) -> bool,
    ) -> Vec<RowLock> {
        let transaction = self.context.activity.transaction.borrow().upgrade();
        let mut locks = transaction.as_deref().map_or(Vec::new(), of_transaction);
        let own = BTreeMap::from_iter(self.context.locks.report());
        // These only tell others that the transaction is in progress, or that its session waits.
        locks.retain(|lock| lock.key.table() != Some(TableId::OUTCOMES) && !advisory::is_presence(&lock.key));
        locks.retain(|lock| !own.contains_key(&lock.key));
        let own =
            own.into_iter().map(|(key, is_granted)| RowLock { key, mode: QueueMode::Exclusive, is_granted });
        locks.extend(own.filter(is_wanted));
        locks
    }

    fn locks_held(&self) -> usize {
        self.context.activity.transaction.borrow().upgrade().map_or(0, |it| it.locks_held())
    }

    pub(super) fn awaited_lock(&self) -> Option<LockTarget> {
        if self.context.activity.idle.get().is_some() {
            return None;
        }
        if self.context.activity.awaits_writers.get() {
            return Some(LockTarget::Other);
        }
        let key = self.awaited_locks(FEW_LOCKS).into_iter().next()?.key;
        Some(Targets::default().of(&key, &self.context))
    }

    /// One that waits for anything but a row or an advisory lock does not count. The migration that asks may hold that lock, or be ahead in its
    /// queue, and no search for deadlocks sees a wait for this answer to change.
    pub(super) fn as_writer_of(&self, tables: &[Oid]) -> Option<TransactionId> {
        let transaction = self.context.activity.transaction.borrow().upgrade()?;
        let writes =
            transaction.used_tables().iter().any(|(table, writes)| *writes && tables.contains(&table.0));
        (writes && !matches!(self.awaited_lock(), Some(LockTarget::Other))).then(|| transaction.id())
    }
}

/// Each session's locks. Little more is copied than one engine [reports](MOST_GRANTED), so that a look holds up nobody.
fn locks_to_report<'a>(sessions: impl Iterator<Item = &'a Listed>) -> Vec<(&'a Context, Vec<RowLock>)> {
    let (mut sessions, mut room) = (Vec::from_iter(sessions), MOST_GRANTED);
    sessions.sort_by_cached_key(|session| session.locks_held());
    let of = |session: &'a Listed| {
        let mut locks = session.granted_locks(None, room + FEW_LOCKS);
        locks.extend(session.awaited_locks(room.saturating_sub(locks.len()) + FEW_LOCKS));
        room = room.saturating_sub(locks.len());
        (&*session.context, locks)
    };
    sessions.into_iter().map(of).collect()
}

pub(super) fn answer<'a>(sessions: impl Iterator<Item = &'a Listed>) -> Answer {
    let (locks, are_all) = reports(locks_to_report(sessions), MOST_GRANTED);
    Answer::Locks { locks, are_all }
}

/// The locks that are granted on the `awaited` keys, or without those the locks that are waited for.
pub(super) fn answer_about_waits<'a>(
    sessions: impl Iterator<Item = &'a Listed>,
    awaited: Option<&[Key]>,
) -> Answer {
    let keys = awaited.map(BTreeSet::from_iter);
    let of = |session: &'a Listed| match &keys {
        Some(keys) => (&*session.context, session.granted_locks(Some(keys), usize::MAX)),
        None => (&*session.context, session.awaited_locks(usize::MAX)),
    };
    let (locks, are_all) = reports(sessions.map(of).collect(), MOST_IN_WAITS);
    Answer::Locks { locks, are_all }
}

/// A table's lock is shown once, with its mode, and not as the keys that it is made of.
pub(super) fn answer_with_relations<'a>(sessions: impl Iterator<Item = &'a Listed>) -> Answer {
    let (mut others, mut holders, all) = (Vec::new(), Vec::new(), locks_to_report(sessions));
    let are_all_copied = all.iter().map(|(_, locks)| locks.len()).sum::<usize>() <= MOST_GRANTED;
    for (context, mut locks) in all {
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
    Answer::LocksAndRelations { locks, are_all: are_all && are_all_copied, holders }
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
    /// What `pg_locks` shows, of all gateways. If it `needs_all` writers, then any that has drawn a number by now is either
    /// among them or has its final outcome, which every later snapshot shows. It fails where that cannot be known.
    pub async fn locks_and_holders(&self, needs_all: bool) -> Outcome<(Vec<LockReport>, Vec<HolderReport>)> {
        let (database, host) = (&self.services.database, &self.services.host);
        if database.cluster_version() < ClusterVersion::V10 {
            self.warn(code::WARNING, "open writers are left out until the cluster's upgrade is complete");
            return Ok(self.read_locks(self.survey(Question::Locks).await));
        } else if !needs_all {
            return Ok(self.read_locks(self.survey(Question::LocksAndRelations).await));
        }
        let survey =
            host.survey_among(&Question::LocksAndRelations, database.gateways_that_may_commit().await?).await;
        if let Some(gateway) = survey.silent.first() {
            let message = format!("gateway {gateway} did not answer, so its open writers are not known");
            let hint = "Try again. SELECT * FROM pg_locks shows the locks of the other gateways.";
            return Err(Error::new(code::SERIALIZATION_FAILURE, message).with_hint(hint).into());
        }
        let (locks, holders) = self.read_locks(self.answers_of(survey));
        let shown = BTreeSet::from_iter(governor::paced(&locks).filter_map(|lock| lock.transaction));
        database.await_verdicts(&shown).await?;
        Ok((locks, holders))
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

    /// Whether a transaction waits for an advisory lock, or for somebody who does, however indirectly.
    pub fn is_behind_advisory_lock(&self, transaction: TransactionId) -> bool {
        let awaited = || self.locks.iter().filter(|lock| !lock.is_granted);
        let own = awaited().filter(|lock| lock.transaction == Some(transaction));
        let (mut met, mut next) = (BTreeSet::new(), Vec::from_iter(own.map(|lock| lock.process_id)));
        while let Some(session) = next.pop() {
            if met.insert(session) {
                next.extend(self.blockers(session));
            }
        }
        awaited()
            .any(|lock| met.contains(&lock.process_id) && matches!(lock.target, LockTarget::Advisory { .. }))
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
