//! Waiting in one checker's queues, and noticing a deadlock or a silent checker meanwhile.
//!
//! A checker holds back its reply until there is something to tell. Silence is therefore a long queue
//! or a lost message, and every so often a lock request that will not wait asks which.
//!
//! Invariant: transactions that take their rows in one order never get [`Error::Deadlock`]. We sometimes lock in
//! another order than the client asked for: see [`Disorder`]. Such a waiter gives way when it finds itself in its
//! own wait-for path, and never passes that path on. So nobody sees the cycle twice over, which a victim must.

use crate::admission::backlog::Backlog;
use crate::locks::queue_entries::Standing;
use crate::locks::request::{self, PendingRequest};
use crate::state::buffer::Write;
use crate::{Config, Database, Error, Result, Transaction, Wait};
use futures_util::future::select;
use protocol::message::check::{
    LockLeaseId, LockRequest, News, Precedence, Question, QueueMode, Reply, WaitLimit,
};
use protocol::{ClusterVersion, Key, Node, TableId, TransactionId, limits, rarely, timing};
use std::future::pending;
use std::pin::pin;
use std::time::Duration;

/// After giving way this often, a transaction fails with a conflict, so that two cannot swap rows for ever.
const MOST_TIMES_TO_GIVE_WAY: u32 = limits::RETRIES;

/// A transaction that holds rows and has made deltas may be in a cycle that PostgreSQL would not have. So it asks whom
/// it waits for after this long, and then ever less often.
const FIRST_LOOK_AFTER_DELTAS: Duration = Duration::from_millis(4);

/// Several may find such a cycle at once, and one of them is enough to end it. So all but the youngest wait this much longer.
const ELDERS_GRACE: Duration = FIRST_LOOK_AFTER_DELTAS.saturating_mul(3);

/// Why a wait is for another row than the client's own order of locking would have it.
#[derive(Clone, Copy)]
enum Disorder {
    /// The row was written earlier with no lock, as a delta or an insert is. Other rows have been locked since.
    /// Or some other row was added to with no lock, at which the client may have meant its rivals to wait.
    LateLock,
    /// One statement's rows are locked in the order of their keys, which is not that of its `ORDER BY`.
    KeyOrder,
}

/// How a wait ended.
pub(super) enum Waited {
    /// The keys are held, and unchanged since the snapshot.
    Granted(LockLeaseId),
    Changed(News),
    /// The statement has left all of its rows, since it may have been in a cycle while it waited for this one.
    GaveWay(Key),
    /// The keys no longer have the same checker.
    Divided,
}

/// How long a lock request has waited, and how long it may.
struct LockWait<'a> {
    config: &'a Config,
    wait: Wait,
    waited: Duration,
    /// Since the checker last spoke.
    unanswered: Duration,
    /// How long it has paused because its keys were between two checkers.
    paused: Duration,
    /// Then nobody waits for it but in this queue, and it can be in no deadlock that others will not find.
    holds_nothing: bool,
    /// See [`FIRST_LOOK_AFTER_DELTAS`].
    follows_deltas: bool,
    is_known_to_queue: bool,
    /// Its time was up when it last asked, so no hint is in its way.
    passes_hints: bool,
    /// How long it had waited when it began to meet itself in its chain, which may be a deadlock.
    suspicious_from: Option<Duration>,
    /// How long it had waited when it last gave way, or found that it had nothing to give. Unlike the suspicion, this
    /// outlives a chain without it: two who both hold back their chains see their cycle only now and then.
    gave_way_at: Option<Duration>,
    /// It gives up once it has waited this long, if it is still behind this one. See [`ELDERS_GRACE`].
    grace: Option<(Duration, TransactionId)>,
    pending: PendingRequest,
}

impl LockWait<'_> {
    fn timeout(&self) -> Duration {
        let step = match (self.follows_deltas, self.is_on_alert()) {
            (true, true) => FIRST_LOOK_AFTER_DELTAS,
            (true, false) => (self.waited / 2).max(FIRST_LOOK_AFTER_DELTAS).min(self.config.ask_again_after),
            (false, _) => self.config.ask_again_after,
        };
        match self.wait {
            Wait::For(limit) if self.waited < limit => step.min(limit - self.waited),
            _ => step,
        }
    }

    /// Whether it asks again each time that a patient request has been silent for [`Self::timeout`].
    fn looks_often(&self) -> bool {
        self.follows_deltas && (self.is_on_alert() || self.waited < self.config.ask_again_after)
    }

    fn is_on_alert(&self) -> bool {
        self.suspicious_from.is_some() || self.grace.is_some()
    }

    /// Whether its grace has ended in vain, now that it waits for this `chain`.
    fn is_out_of_grace(&mut self, chain: &[TransactionId]) -> bool {
        self.grace.take_if(|(_, blocker)| chain.first() != Some(blocker));
        self.grace.is_some_and(|(end, _)| self.waited >= end)
    }

    /// How long to leave a question that was asked after waiting for `waited`. Deadlocks and losses are
    /// found only by asking.
    fn gap(&self, waited: Duration, is_at_ease: bool, database: &Database) -> Duration {
        match (self.suspicious_from.is_some(), is_at_ease) {
            (true, _) => self.config.ask_again_after,
            (false, true) if self.pending.is_one_of_a_crowd(database) => 32 * self.config.ask_again_after,
            (false, true) => 8 * self.config.ask_again_after,
            (false, false) => request::gap(waited, self.config),
        }
    }

    /// Whether a cycle of so many `steps`, which has been seen `since` then, must be real. The chain of one that has
    /// just ended lives on, for a question and a renewal at each step.
    fn has_outlasted_hearsay(&self, since: Duration, steps: usize) -> bool {
        self.waited - since >= (self.config.ask_again_after + self.config.renew_locks_every) * steps as u32
    }

    fn is_over(&self) -> bool {
        self.wait == Wait::No || matches!(self.wait, Wait::For(limit) if self.waited >= limit)
    }

    fn note_silence(&mut self) -> Result<()> {
        if self.unanswered >= self.config.read_timeout {
            return Err(Error::Unavailable("a checker"));
        }
        let timeout = self.timeout();
        (self.waited, self.unanswered) = (self.waited + timeout, self.unanswered + timeout);
        Ok(())
    }
}

impl Transaction {
    /// Queues for one key, as a hint. Returns the news if the row changed meanwhile.
    pub(crate) async fn queue_for_key(&self, key: &Key, mode: QueueMode, wait: Wait) -> Result<Option<News>> {
        let news = self.request_lock(key, mode, wait).await?;
        self.state().queue_entries.raise(key, Standing::Hint, mode);
        Ok(news)
    }

    pub(super) async fn request_lock(&self, key: &Key, mode: QueueMode, wait: Wait) -> Result<Option<News>> {
        match self.request_lock_among(&[key], &[], mode, wait).await? {
            Waited::Granted(_) => Ok(None),
            Waited::Changed(news) => Ok(Some(news)),
            Waited::GaveWay(_) | Waited::Divided => {
                unreachable!("a single key has no order, and one checker")
            }
        }
    }

    /// Queues for `keys` of one checker, which are some of the rows that a `statement` locks at once.
    pub(super) async fn request_lock_among(
        &self,
        keys: &[&Key],
        statement: &[Key],
        mode: QueueMode,
        wait: Wait,
    ) -> Result<Waited> {
        self.settle_intention_locks(|key| keys.binary_search(&key).is_ok());
        // A follower that would have to wait leaves its group.
        let wait = if self.state().membership.is_follower() { Wait::No } else { wait };
        self.state().queue_entries.is_only_trying = wait == Wait::No;
        self.state().note_wait_for_lock(false);
        let began = self.database.now();
        let mut result = self.await_grant(keys, statement, mode, wait).await;
        if result.is_err() && self.state().membership.is_follower() {
            result = self.grouping().leave().and(result);
        }
        self.database.set_chain(self.id(), Vec::new());
        self.step_back_in();
        let state = &mut *self.state();
        state.queue_entries.has_news = true;
        state.membership.forget_numbers();
        let waited = self.database.now() - began;
        state.queue_entries.waited += waited;
        state.retry.iter_mut().for_each(|retry| retry.note_wait(waited));
        state.queue_entries.is_only_trying = false;
        state.note_wait_for_lock(result.is_ok());
        match &result {
            Ok(Waited::Granted(lease_id)) => {
                state.trace.note(format_args!("{} row locks are granted", keys.len()));
                keys.iter().for_each(|key| state.hold(key, mode, *lease_id));
            }
            Ok(Waited::GaveWay(_) | Waited::Divided) => {}
            Ok(Waited::Changed(news)) => {
                state.trace.note(format_args!("a row that it wants to lock has changed"));
                state.queue_entries.note_change(keys[0]);
                state.retry.iter().for_each(|retry| {
                    if keys[0].is_parent_lock() {
                        retry.note_contested(keys[0], mode);
                    }
                    retry.note_contested(news.rows.first().map_or(keys[0], |row| &row.0), mode)
                });
                self.database.note_contention(keys[0]);
            }
            Err(error) => {
                if let Error::LockNotAvailable(key) | Error::Deadlock(key) = error {
                    self.database.note_contention(key);
                }
                self.leave_unwanted_queues(state);
            }
        }
        result
    }

    /// Makes what use it can of a lock request that was sent ahead.
    async fn await_grant(
        &self,
        keys: &[&Key],
        statement: &[Key],
        mode: QueueMode,
        wait: Wait,
    ) -> Result<Waited> {
        let ahead = self.take_request_ahead(keys, mode);
        let mut ahead = match ahead {
            Some(ahead) if wait == Wait::No || !ahead.is_only_for(keys) => ahead.pending,
            Some(ahead) if let Some(lease_id) = ahead.pending.grant() => {
                return Ok(Waited::Granted(lease_id));
            }
            _ => {
                let pending = ahead.map(|it| it.pending).unwrap_or_default();
                return rarely(|| self.keep_waiting(keys, statement, mode, wait, pending)).await;
            }
        };
        // Its reply may be held back, and trouble with a row that is not wanted is none of our business.
        let times_given_way = self.state().queue_entries.times_given_way;
        let lock_grant = async {
            match ahead.reply().await {
                Reply::Granted(lease_id) if self.state().queue_entries.times_given_way == times_given_way => {
                    Ok(Waited::Granted(lease_id))
                }
                _ => pending().await,
            }
        };
        let afresh = rarely(|| self.keep_waiting(keys, statement, mode, wait, PendingRequest::default()));
        select(pin!(lock_grant), afresh).await.factor_first().0
    }

    async fn keep_waiting(
        &self,
        keys: &[&Key],
        statement: &[Key],
        mode: QueueMode,
        wait: Wait,
        pending: PendingRequest,
    ) -> Result<Waited> {
        let waiting = pin!(self.ask_until_told(keys, statement, mode, wait, pending));
        select(waiting, pin!(self.give_back_forecast_once_queued(keys, mode))).await.factor_first().0
    }

    async fn ask_until_told(
        &self,
        keys: &[&Key],
        statement: &[Key],
        mode: QueueMode,
        wait: Wait,
        pending: PendingRequest,
    ) -> Result<Waited> {
        if wait == Wait::Forever && self.state().queue_entries.is_empty() {
            self.await_admission_to_checker(keys[0]).await?;
        }
        // One that saw a change and came back wants the row whatever it holds.
        let changes_seen = self.state().queue_entries.changes_seen(keys[0]);
        let patient = match changes_seen {
            0 if mode != QueueMode::Add => WaitLimit::UntilChanged,
            // Only a statement can use the news, and running it again would start its time limit afresh.
            1 if !statement.is_empty() && wait == Wait::Forever => WaitLimit::UntilNear,
            _ => WaitLimit::UntilGranted,
        };
        let has_presence = self.state().queue_entries.presence.is_some();
        // One that goes back to queue for its deltas may have come to the head of another queue, and not have looked.
        let has_other_places = {
            let state = self.state();
            state.writes.has_deltas() && !state.queue_entries.are_only_at(keys)
        };
        let holds_nothing = self.state().queue_entries.held() == 0 && !has_presence && !has_other_places;
        let follows_deltas =
            !holds_nothing && (self.state().writes.has_deltas() || is_child_at_commit(keys[0], statement));
        let mut lock_wait = LockWait {
            config: self.database.config(),
            wait,
            waited: Duration::ZERO,
            unanswered: Duration::ZERO,
            paused: Duration::ZERO,
            holds_nothing,
            follows_deltas,
            is_known_to_queue: changes_seen > 0,
            passes_hints: false,
            suspicious_from: None,
            gave_way_at: None,
            grace: None,
            pending,
        };
        let backs_off = self.backs_off(statement);
        let mut wait_limit = if wait == Wait::No || backs_off { WaitLimit::None } else { patient };
        // A commit is acknowledged before its checkers see it and free its locks. A refusal that is final must not
        // rest on such a lock.
        let mut may_be_stale = wait == Wait::No || backs_off;
        if !lock_wait.pending.is_open() {
            self.ask_for_grant(keys, mode, wait_limit, &mut lock_wait).await?;
        }
        loop {
            wait_limit = match self.listen(wait_limit, &mut lock_wait).await? {
                Some(Reply::Granted(lease_id)) => return Ok(Waited::Granted(lease_id)),
                // The lock request was sent from a tentative snapshot, which has since moved past this change.
                Some(Reply::Changed(news)) if Some(news.epoch) <= self.state().snapshot() => {
                    match news.lock_grant {
                        Some(lease_id) => return Ok(Waited::Granted(lease_id)),
                        None => WaitLimit::None,
                    }
                }
                Some(Reply::Changed(news)) => return Ok(Waited::Changed(news)),
                Some(Reply::Blocked { key, .. }) if std::mem::take(&mut may_be_stale) => {
                    Box::pin(self.database.await_stream_of_checker(&key)).await?;
                    WaitLimit::None
                }
                Some(Reply::Blocked { key, .. }) if lock_wait.passes_hints => {
                    return Err(Error::LockNotAvailable(key));
                }
                Some(Reply::Blocked { .. }) if lock_wait.is_over() => WaitLimit::None,
                Some(Reply::Blocked { key, .. })
                    if backs_off && matches!(self.disorder(&key, statement), Some(Disorder::KeyOrder)) =>
                {
                    self.leave_unwritten_among(&mut self.state(), statement);
                    self.state().queue_entries.backoffs += 1;
                    return Ok(Waited::GaveWay(key));
                }
                Some(Reply::Blocked { key, chain }) => {
                    (lock_wait.unanswered, lock_wait.is_known_to_queue) = (Duration::ZERO, true);
                    lock_wait.paused = Duration::ZERO;
                    // Whoever is ahead may be waiting for our intents, which no wait-for path would show.
                    self.abandon_early_checks(&mut self.state());
                    let is_in_cycle = chain.contains(&self.id());
                    match self.gate_of(statement).is_some_and(|gate| *gate != key) && !is_in_cycle {
                        true => self.queue_at_stripes(statement, mode),
                        false => self.leave_other_queues(&mut self.state(), keys),
                    }
                    match is_in_cycle.then(|| self.disorder(&key, statement)).flatten() {
                        _ if is_in_cycle && self.end_turn_in_cycle(&key)? => {
                            self.database.set_chain(self.id(), Vec::new())
                        }
                        _ if lock_wait.is_out_of_grace(&chain) => return Err(self.give_up_in_cycle(&key)),
                        _ if lock_wait.grace.is_some() => {}
                        None => self.wait_behind(key, chain, &mut lock_wait)?,
                        Some(Disorder::LateLock) => self.give_way_late(&key, &chain, &mut lock_wait)?,
                        Some(Disorder::KeyOrder) => {
                            self.note_cycle_at(&key);
                            self.database.set_chain(self.id(), Vec::new());
                            self.leave_unwritten_among(&mut self.state(), statement);
                            return self.count_giving_way(&key).map(|()| Waited::GaveWay(key));
                        }
                    }
                    patient
                }
                // The checker may be full of those who wait for this very commit, which is right without its lane.
                Some(Reply::Moved) if keys[0].table() == Some(TableId::LANES) => {
                    return Err(Error::Unavailable("a checker"));
                }
                Some(Reply::Moved) => {
                    self.database.pause_for_move(&mut lock_wait.paused).await?;
                    let topology = self.database.topology();
                    if !topology.checkers.get(keys[0]).0.contains(keys[keys.len() - 1]) {
                        return Ok(Waited::Divided);
                    }
                    wait_limit
                }
                _ => WaitLimit::None,
            };
            self.ask_for_grant(keys, mode, wait_limit, &mut lock_wait).await?;
        }
    }

    async fn await_admission_to_checker(&self, key: &Key) -> Result<()> {
        loop {
            let checker = self.database.checker_of(key).await?;
            if self.database.backlog(checker, Backlog::try_admit) {
                return Ok(());
            }
            let generation = self.database.topology().generation;
            if self.aside(self.database.admit_to(checker)).await {
                return Ok(());
            }
            if self.database.topology().generation == generation {
                return Err(Error::Unavailable("a checker"));
            }
        }
    }

    async fn ask_for_grant(
        &self,
        keys: &[&Key],
        mode: QueueMode,
        wait: WaitLimit,
        lock_wait: &mut LockWait<'_>,
    ) -> Result<()> {
        let checker = self.database.checker_of(keys[0]).await?;
        let (request, check) =
            (self.enter_queues(checker, keys, mode), self.check_with_lock_request(checker, keys, mode));
        let goes_last = self.state().statements.has_lost_part
            && mode == QueueMode::Exclusive
            && self.database.cluster_version() >= ClusterVersion::V10;
        // A waiter that holds nothing looks seldom, so a cycle through its place in the queue would last for a second.
        let may_be_in_hidden_cycle = mode == QueueMode::Add
            && lock_wait.follows_deltas
            && lock_wait.waited >= timing::HEARTBEAT
            && self.has_locks();
        let precedence = match lock_wait.suspicious_from {
            Some(_) => Precedence::OverWaiters,
            None if may_be_in_hidden_cycle => Precedence::OverWaiters,
            None if goes_last => Precedence::Last,
            None => Precedence::None,
        };
        lock_wait.passes_hints = lock_wait.is_over();
        let request = LockRequest { passes_hints: lock_wait.passes_hints, precedence, ..request };
        let question = Question::Lock { request, wait, check };
        lock_wait.pending.ask(&self.database, checker, question);
        Ok(())
    }

    /// `None` when it is time to ask again.
    async fn listen(&self, asked_with: WaitLimit, lock_wait: &mut LockWait<'_>) -> Result<Option<Reply>> {
        let (database, asked_after, is_patient) =
            (&self.database, lock_wait.waited, asked_with != WaitLimit::None);
        loop {
            let timeout = lock_wait.timeout();
            if let Some(reply) = lock_wait.pending.reply_within(database, timeout).await {
                return Ok(Some(reply));
            }
            lock_wait.note_silence()?;
            let is_queued =
                is_patient && (lock_wait.is_known_to_queue || lock_wait.pending.was_heard(database));
            let is_at_ease = is_queued && lock_wait.holds_nothing;
            if is_at_ease {
                // Silence is what it expects.
                lock_wait.unanswered = Duration::ZERO;
            }
            if is_queued {
                self.stand_aside();
            }
            let is_due = lock_wait.waited >= asked_after + lock_wait.gap(asked_after, is_at_ease, database);
            let is_due = is_due && !lock_wait.pending.is_in_backlog(database);
            let is_due = is_due || is_patient && lock_wait.looks_often();
            if is_due || lock_wait.pending.has_moved(database) || lock_wait.is_over() && is_patient {
                return Ok(None);
            }
        }
    }

    /// `None` if the client itself has asked to wait for `key` while holding all that is held.
    fn disorder(&self, key: &Key, statement: &[Key]) -> Option<Disorder> {
        let state = self.state();
        let is_taken_early = |other| other != key && Self::is_taken_early(&state, other);
        if !state.queue_entries.has_met_deadlock && statement.iter().any(is_taken_early) {
            Some(Disorder::KeyOrder)
        } else {
            // To wait for a key that it shares is an upgrade, which the client has asked for.
            let unlocked = state.writes.get(key).filter(|write| !matches!(write, Write::SharedTouch));
            let is_unlocked_delta = |(row, write): (&Key, &Write)| {
                matches!(write, Write::Add { .. }) && !state.queue_entries.holds(row, QueueMode::Exclusive)
            };
            let follows_delta = state.writes.has_deltas() && state.writes.iter().any(is_unlocked_delta);
            (unlocked.is_some() || follows_delta || is_child_at_commit(key, statement))
                .then_some(Disorder::LateLock)
        }
    }

    /// Breaks a cycle that runs through a [late lock](Disorder::LateLock) on `key`, at the least cost.
    ///
    /// First go its hints. That is always safe, so hearsay is reason enough. If the cycle outlasts that, it runs through
    /// a lock, which is never taken from a living transaction. Or else it runs through our position in the queue,
    /// behind which waits somebody who could share the row with its holder.
    fn give_way_late(&self, key: &Key, chain: &[TransactionId], lock_wait: &mut LockWait) -> Result<()> {
        self.database.set_chain(self.id(), Vec::new());
        lock_wait.suspicious_from = Some(lock_wait.waited);
        let since = *lock_wait.gave_way_at.get_or_insert(lock_wait.waited);
        if !self.leave_all_but_locks_and_keep_waiting(&mut self.state(), key) {
            let mut others = chain.iter().take_while(|&&other| other != self.id());
            let steps = others.clone().count() + 1;
            let has_locks = self.state().queue_entries.has_locks();
            // A needless 40001 now and then costs less than to hold up everybody in the cycle.
            let is_seen_again = has_locks && lock_wait.follows_deltas && lock_wait.waited > since;
            if !is_seen_again && !lock_wait.has_outlasted_hearsay(since, steps) {
                return Ok(());
            }
            if is_seen_again && others.any(|&other| other > self.id()) {
                lock_wait.grace = Some((lock_wait.waited + ELDERS_GRACE, chain[0]));
                return Ok(());
            } else if has_locks {
                return Err(self.give_up_in_cycle(key));
            }
            self.leave_queue(key);
        }
        lock_wait.gave_way_at = Some(lock_wait.waited);
        self.count_giving_way(key)
    }

    fn give_up_in_cycle(&self, key: &Key) -> Error {
        if self.state().writes.get(key).is_none() {
            self.note_cycle_after_deltas();
        }
        Error::Conflict(key.clone())
    }

    fn count_giving_way(&self, key: &Key) -> Result<()> {
        let times = &mut self.state().queue_entries.times_given_way;
        *times += 1;
        if *times > MOST_TIMES_TO_GIVE_WAY { Err(Error::Conflict(key.clone())) } else { Ok(()) }
    }

    /// Fails if it is no use. Otherwise those who wait for this transaction will hear of the chain.
    fn wait_behind(&self, key: Key, chain: Vec<TransactionId>, lock_wait: &mut LockWait) -> Result<()> {
        // The checker may be as cut off as we are, and our other locks hold up the rest.
        if !self.database.hears_the_cluster() {
            return Err(Error::Unavailable("the stream"));
        }
        let since = lock_wait.suspicious_from.unwrap_or(lock_wait.waited);
        lock_wait.suspicious_from = chain.contains(&self.id()).then_some(since);
        // Only a real cycle comes round twice.
        let is_in_deadlock = chain.iter().filter(|&&other| other == self.id()).count() > 1;
        self.state().queue_entries.has_met_deadlock |= is_in_deadlock;
        if cycle_to_break(self.id(), &chain)
            .is_some_and(|steps| lock_wait.has_outlasted_hearsay(since, steps))
        {
            return Err(Error::Deadlock(key));
        }
        self.show_presence();
        match lock_wait.follows_deltas {
            true => self.database.announce_chain(self.id(), chain),
            false => self.database.set_chain(self.id(), chain),
        }
        Ok(())
    }
}

/// Whether a wait for `key` is that of a child which comes to its [parent's lock](super::parents) only now.
fn is_child_at_commit(key: &Key, statement: &[Key]) -> bool {
    key.is_parent_lock() && statement.is_empty()
}

/// Everyone in a cycle finds it. Only the youngest gives up, and gets its length here.
///
/// Chains are hearsay, so to be in one's own proves nothing: those ahead may have waited for us before we
/// lost our queue entry. But only a real cycle can pass on that chain in turn, and bring it round again.
fn cycle_to_break(me: TransactionId, chain: &[TransactionId]) -> Option<usize> {
    let (cycle, beyond) = chain.split_at(chain.iter().position(|&other| other >= me)? + 1);
    // A full chain has lost members, so its two rounds may differ.
    let is_long =
        chain.len() >= limits::LONGEST_CHAIN && beyond.iter().find(|&&other| other >= me) == Some(&me);
    (cycle.last() == Some(&me) && (is_long || beyond.starts_with(cycle))).then_some(cycle.len())
}
