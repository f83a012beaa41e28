//! Shows the waits and the transactions that are still going on, since the other metrics count only what has ended.
//!
//! A worker looks at its own sessions a few times a second. Only while some of them are blocked does it ask the other
//! gateways who holds their locks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::{Duration, Instant, SystemTime};

use protocol::{ClusterVersion, Key, Node, Role, timing};
use runtime::notes::{Note, SessionNote, WaitNote};
use session::{Answer, Holder, Question, SessionReport, Status, Waiter};

use super::{Worker, survey};
use crate::metrics::{label, statement_label};

pub const LOOK_EVERY: Duration = timing::FAILURE_TIMEOUT;
/// A wait or a transaction that has lasted this long is shown.
const LONG: Duration = Duration::from_secs(1);
/// How many transactions one worker shows, how many holders, and how many of each holder's waiters by name.
const MOST_SHOWN: usize = 8;
/// The keys of the longest waits. Other waits are shown without their holders.
const MOST_ASKED_KEYS: usize = 64;
/// Every worker has to answer each question. So in a wide cluster only about this many ask in each round.
const ASKERS: usize = 32;
/// Further waits are logged at a later look, if they still last.
const MOST_LINES_PER_LOOK: usize = 5;

#[derive(Default)]
pub struct Watch {
    /// By process id.
    waits: BTreeMap<i32, Wait>,
    /// The holders of the keys that were asked about last, and when that was.
    holders: BTreeMap<Key, Vec<Holder>>,
    asked_micros: i64,
    pub metrics: Vec<(String, u64)>,
}

struct Wait {
    waiter: Waiter,
    first_seen: Instant,
    is_logged: bool,
}

impl Watch {
    fn follow(&mut self, waiters: Vec<Waiter>) {
        let (mut known, now) = (std::mem::take(&mut self.waits), Instant::now());
        for waiter in waiters {
            let is_same = |wait: &Wait| {
                wait.waiter.statement_began == waiter.statement_began
                    && wait
                        .waiter
                        .awaited
                        .iter()
                        .any(|old| waiter.awaited.iter().any(|new| new.key == old.key))
            };
            let same = known.remove(&waiter.process_id).filter(is_same);
            let (first_seen, is_logged) = same.map_or((now, false), |it| (it.first_seen, it.is_logged));
            self.waits.insert(waiter.process_id, Wait { waiter, first_seen, is_logged });
        }
    }

    /// The longest first.
    fn waits_of_at_least(&self, time: Duration) -> Vec<&Wait> {
        let now = Instant::now();
        let mut waits = Vec::from_iter(self.waits.values().filter(|it| now - it.first_seen >= time));
        waits.sort_by_key(|wait| wait.first_seen);
        waits
    }

    /// Of those in its way, the one with the oldest transaction. One that is only ahead in the queue comes last.
    fn holder_for(&self, waiter: &Waiter) -> Option<&Holder> {
        let in_the_way = waiter.awaited.iter().flat_map(|lock| {
            self.holders.get(&lock.key).into_iter().flatten().filter(|it| it.mode.conflicts_with(lock.mode))
        });
        in_the_way
            .filter(|it| it.session.key.process_id != waiter.process_id)
            .filter(|it| it.is_granted || it.session.query_started < Some(waiter.statement_began))
            .min_by_key(|it| (!it.is_granted, it.session.transaction_started))
    }
}

impl Worker {
    pub(super) fn look_at_sessions(&self) {
        let (sessions, watch, now) = (self.engine.sessions(), &mut *self.watch.borrow_mut(), now_micros());
        watch.follow(sessions.waiters());
        self.log_waits(watch);
        let blocked = watch.waits_of_at_least(LONG);
        let oldest = sessions.oldest(now - LONG.as_micros() as i64, MOST_SHOWN);
        let oldest = Vec::from_iter(oldest.iter().map(|it| note_of(it, now)));
        let gauges = [
            ("blocked_sessions", blocked.len() as u64),
            ("longest_lock_wait_milliseconds", blocked.first().map_or(0, |it| milliseconds_of(it))),
            ("longest_transaction_milliseconds", oldest.first().map_or(0, |it| it.transaction_ms)),
        ];
        let notes = self.notes_of_waits(watch, &blocked).into_iter().map(Note::Wait);
        let notes = notes.chain(oldest.into_iter().map(Note::Busy)).map(|note| note.to_metric());
        watch.metrics =
            gauges.map(|(name, value)| (format!("gateway_{name}"), value)).into_iter().chain(notes).collect();
    }

    /// One for each of the holders that keep most sessions waiting.
    fn notes_of_waits(&self, watch: &Watch, blocked: &[&Wait]) -> Vec<WaitNote> {
        let mut by_holder = BTreeMap::<_, Vec<&Wait>>::new();
        for wait in blocked {
            let holder = watch.holder_for(&wait.waiter).map(|it| it.session.key.process_id);
            by_holder.entry(holder).or_default().push(wait);
        }
        let mut groups = Vec::from_iter(by_holder.into_values());
        groups.sort_by_key(|waits| Reverse(waits.len()));
        let note = |waits: &Vec<&Wait>| {
            let (first, sessions) = (&waits[0].waiter, self.engine.sessions());
            let holder = watch.holder_for(first);
            WaitNote {
                holder: holder.map(|it| note_of(&it.session, watch.asked_micros)),
                lock: label(
                    &sessions.name_lock(first.process_id, holder.map_or(&first.awaited[0].key, |it| &it.key)),
                )
                .into(),
                statement: sessions
                    .report_of(first.process_id)
                    .map(|it| statement_label(&it.query))
                    .unwrap_or_default(),
                longest_ms: milliseconds_of(waits[0]),
                sessions: waits.len() as u64,
                pids: waits.iter().take(MOST_SHOWN).map(|it| it.waiter.process_id).collect(),
            }
        };
        groups.iter().take(MOST_SHOWN).map(note).collect()
    }

    /// `log_lock_waits`. A wait is logged once. The line names no row, since the log has no literals.
    fn log_waits(&self, watch: &mut Watch) {
        let is_due = |wait: &&Wait| {
            let after = wait.waiter.logs_after.filter(|_| !wait.is_logged);
            after.is_some_and(|after| wait.first_seen.elapsed() >= after.max(LOOK_EVERY / 2))
        };
        let due = watch.waits.values().filter(is_due).take(MOST_LINES_PER_LOOK);
        for pid in Vec::from_iter(due.map(|wait| wait.waiter.process_id)) {
            let Some(session) = self.engine.sessions().report_of(pid) else { continue };
            let wait = &watch.waits[&pid];
            tracing::warn!(
                pid,
                waited_ms = milliseconds_of(wait),
                holder = watch.holder_for(&wait.waiter).map(|it| it.session.key.process_id),
                user = session.user,
                database = session.database_name,
                statement = statement_label(&session.query),
                "still waiting for a lock"
            );
            watch.waits.entry(pid).and_modify(|wait| wait.is_logged = true);
        }
    }

    /// Never returns.
    pub(super) async fn find_holders(self: Rc<Worker>) {
        loop {
            tokio::time::sleep(LONG / 2).await;
            let keys = BTreeSet::from_iter({
                let watch = self.watch.borrow();
                let mut seen = BTreeSet::new();
                let awaited = watch
                    .waits_of_at_least(LONG / 2)
                    .into_iter()
                    .flat_map(|it| &it.waiter.awaited)
                    .map(|it| &it.key);
                Vec::from_iter(awaited.filter(|key| seen.insert(*key)).take(MOST_ASKED_KEYS).cloned())
            });
            self.watch.borrow_mut().holders.retain(|key, _| keys.contains(key));
            if keys.is_empty() || self.database.cluster_version() < ClusterVersion::V10 {
                continue;
            }
            let workers = self.database.topology().nodes_in(Role::Gateway).count() * self.crew.workers();
            if rand::random_range(0..workers.max(1)) >= ASKERS {
                continue;
            }
            let survey = survey::ask_everyone(
                &self.crew,
                Question::Holders(Vec::from_iter(keys)),
                survey::Addressees::AllAsOf(0),
            )
            .await;
            let Watch { holders, asked_micros, .. } = &mut *self.watch.borrow_mut();
            (*holders, *asked_micros) = (BTreeMap::new(), now_micros());
            for answer in survey.answers {
                let Answer::Holders(held) = answer else { continue };
                held.into_iter().for_each(|it| holders.entry(it.key.clone()).or_default().push(it));
            }
        }
    }
}

fn milliseconds_of(wait: &Wait) -> u64 {
    wait.first_seen.elapsed().as_millis() as u64
}

pub(super) fn now_micros() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

fn note_of(session: &SessionReport, now_micros: i64) -> SessionNote {
    let milliseconds_since = |micros: i64| (now_micros - micros).max(0) as u64 / 1000;
    let state = match session.waits_for_client {
        None => "active",
        Some(Status::Idle) => "idle",
        Some(Status::InTransaction) => "idle in transaction",
        Some(Status::Failed) => "idle in transaction (aborted)",
    };
    SessionNote {
        pid: session.key.process_id,
        user: session.user.clone(),
        database: session.database_name.clone(),
        application: label(&session.application).into(),
        state: state.into(),
        state_ms: milliseconds_since(session.state_changed),
        transaction_ms: session.transaction_started.map_or(0, milliseconds_since),
        statement: statement_label(&session.query),
    }
}
