//! Finding the transactions that will share a turn at a hot row.
//!
//! Only a first statement waits for a leader, and only if it holds nothing. So it is in no cycle of waits, and all that it
//! has done can be undone when the baton comes.
//!
//! Invariant: a follower reads at a snapshot that is no older than its own, and that has the same schema.

use super::{Baton, Group, Grouping, Lookups, Phase, Role};
use crate::oneshot::{self, Receiver, Sender};
use crate::state::State;
use crate::{Database, Error, Isolation, Result, Transaction, Wait};
use futures_util::future::{Either, select};
use protocol::message::check::QueueMode;
use protocol::{Epoch, HashMap, Key, TableId, Time, limits, timing};
use std::cell::Cell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

/// The rest wait for the next group.
const MOST_FOLLOWERS: usize = limits::SHORT_LIST;
/// Behind a holder that takes longer, they queue at the checker, where operators see them. A queue that is only long is
/// no reason to, or it would never get shorter.
const LONGEST_WAIT: Duration = timing::STEP_TIMEOUT;
/// A row is no longer hot once the thread has had no contested turn at it for this long.
const COOLS_AFTER: Duration = timing::STEP_TIMEOUT;

/// What a thread knows of its hot rows. A map that is full starts afresh.
#[derive(Default)]
pub(crate) struct Groups {
    /// How many contested turns its whole transactions have had at each, and when the last was.
    turns: HashMap<Key, (u32, Time)>,
    /// Who waits for each row's leader. Each has a session, which bounds them.
    waiting: HashMap<Key, Vec<Waiter>>,
    /// When each counter's row was last held for a draw, since it was contested for one. See [`Grouping::locks_first`].
    drawn_under: HashMap<Key, Time>,
}

struct Waiter {
    snapshot: Epoch,
    schema_version: Epoch,
    isolation: Isolation,
    call: Sender<Call>,
}

/// What a transaction that waits for a leader is told.
pub(super) enum Call {
    /// It is in a group that reads at this snapshot. The next call comes here.
    Prepare(Epoch, Receiver<Call>),
    Go(Box<Baton>),
    /// It has to wait for another group, or lead one.
    Regather,
    /// The leader has not wanted the row after all, so it probably will not either.
    GoAlone,
}

/// A leader's entry among [`Groups::waiting`].
pub(super) struct Gathering {
    database: Database,
    row: Key,
}

impl Gathering {
    fn take_waiters(&self) -> Vec<Waiter> {
        self.database.groups(|groups| groups.waiting.remove(&self.row)).unwrap_or_default()
    }
}

impl Drop for Gathering {
    fn drop(&mut self) {
        self.take_waiters().into_iter().for_each(|waiter| waiter.call.send(Call::GoAlone));
    }
}

impl Groups {
    pub(super) fn note_turn(&mut self, row: &Key, now: Time) {
        if self.turns.len() >= limits::HINTS {
            self.turns.clear();
        }
        let (count, last) = self.turns.entry(row.clone()).or_default();
        (*count, *last) = (if now - *last < COOLS_AFTER { count.saturating_add(1) } else { 1 }, now);
    }

    pub(super) fn forget(&mut self, row: &Key) {
        self.turns.remove(row);
    }

    fn is_hot(&self, row: &Key, least_turns: u32, now: Time) -> bool {
        self.turns.get(row).is_some_and(|&(count, last)| count >= least_turns && now - last < COOLS_AFTER)
    }
}

impl Grouping<'_> {
    /// Whether to lock `row` at once, and not add to it. The thread's transactions have just had to queue for it
    /// [before a draw](Transaction::lock_rows_of_deltas). A lock changes hands sooner, and can be shared by a group.
    #[inline]
    pub fn locks_first(&self, row: &Key) -> bool {
        let database = &self.0.database;
        let last = database.groups(|groups| groups.drawn_under.get(row).copied());
        let is_so = last.is_some_and(|last| database.now() - last < COOLS_AFTER);
        if is_so {
            self.0.state().membership.locked_in_vain = Some(Box::new(row.clone()));
        }
        is_so
    }
}

impl Transaction {
    /// To be called before each draw whose order could be seen, and again with any `contested` row that it has locked for that.
    pub(crate) fn note_ordered_draw(&self, contested: Option<&Key>) {
        let membership = &mut self.state().membership;
        membership.has_drawn = true;
        let Some(row) = contested.cloned().or(membership.locked_in_vain.take().map(|row| *row)) else {
            return;
        };
        let now = self.database.now();
        self.database.groups(|Groups { drawn_under, .. }| {
            if drawn_under.len() >= limits::HINTS {
                drawn_under.clear();
            }
            drawn_under.insert(row, now);
        });
    }

    /// To be called at the commit. If it has drawn nothing under such a lock, the row gets deltas again.
    #[inline]
    pub(crate) fn review_early_locks(&self) {
        if let Some(row) = self.state().membership.locked_in_vain.take() {
            self.database.groups(|groups| groups.drawn_under.remove(&*row));
        }
    }

    /// The row, if these are keys for which it could wait in a group.
    #[inline]
    fn row_for_group<'k>(&self, keys: &'k [Key], mode: QueueMode) -> Option<&'k Key> {
        let (state, [row]) = (self.state(), keys) else { return None };
        let is_possible = state.membership.is_whole && mode == QueueMode::Exclusive && state.retry.is_none();
        (is_possible && row.table() >= Some(TableId::FIRST_FOR_USERS)).then_some(row)
    }

    /// Whether it would only have to take a request for these `keys` back.
    #[inline]
    pub(crate) fn will_wait_for_leader(&self, keys: &[Key], mode: QueueMode) -> bool {
        let has_leader = |row: &Key| self.database.groups(|groups| groups.waiting.contains_key(row));
        self.row_for_group(keys, mode).is_some_and(has_leader) && !self.state().membership.has_role()
    }

    /// The row, if it has to [gather](Self::gather_at) there before it queues for these `keys`.
    #[inline]
    pub(crate) fn hot_row<'k>(&self, keys: &'k [Key], mode: QueueMode, wait: Wait) -> Option<&'k Key> {
        let (least_turns, now) = (self.database.config().turns_before_groups, self.database.now());
        let row = self.row_for_group(keys, mode).filter(|_| wait == Wait::Forever)?;
        self.database.groups(|groups| groups.is_hot(row, least_turns, now)).then_some(row)
    }

    /// Returns if it is to queue for `row` itself, as a leader or alone. Fails with [`Error::Rerun`] once it has the baton.
    pub(crate) async fn gather_at(&self, row: &Key) -> Result<()> {
        while self.state().may_follow(row) {
            if !self.database.groups(|groups| groups.waiting.contains_key(row)) {
                self.database.groups(|groups| groups.waiting.insert(row.clone(), Vec::new()));
                let gathering = Gathering { database: self.database.clone(), row: row.clone() };
                self.state().membership.role = Some(Box::new(Role::Gathering(gathering)));
                break;
            }
            self.leave_unwanted_queues(&mut self.state());
            self.abandon_early_checks(&mut self.state());
            let (snapshot, schema_version) = (self.snapshot().await?, self.schema_version().await?);
            let (call, answer) = oneshot::channel();
            let waiter = Waiter { snapshot, schema_version, isolation: self.isolation(), call };
            let is_listed =
                self.database.groups(|it| it.waiting.get_mut(row).map(|it| it.push(waiter)).is_some());
            if is_listed && !self.await_call(row, answer).await? {
                return self.grouping().leave();
            }
        }
        Ok(())
    }

    /// Returns whether it is to gather again.
    async fn await_call(&self, row: &Key, mut answer: Receiver<Call>) -> Result<bool> {
        self.stand_aside();
        let is_moving = |now| self.database.groups(|groups| groups.is_hot(row, 1, now));
        let (mut timeout, mut rows) =
            (pin!(self.database.sleep(LONGEST_WAIT)), (Epoch::default(), Vec::new()));
        loop {
            match select(&mut answer, timeout.as_mut()).await {
                Either::Left((Call::Prepare(snapshot, next), _)) => {
                    // All the followers wait for their rows at once, and then need no round trip in their turns.
                    let state = self.state();
                    let start = |key: &Key| (key.clone(), self.start_lookup(&state, key, snapshot));
                    let wanted = state.nearby.keys().filter(|key| !self.is_cached(key));
                    (rows, answer) = ((snapshot, wanted.map(start).collect()), next);
                }
                Either::Left((Call::Go(baton), _)) => {
                    self.follow(*baton, rows);
                    return Err(Error::Rerun);
                }
                Either::Left((Call::Regather, _)) => return Ok(true),
                Either::Right(_) if is_moving(self.database.now()) => {
                    timeout.set(self.database.sleep(LONGEST_WAIT))
                }
                Either::Left((Call::GoAlone, _)) | Either::Right(_) => return Ok(false),
            }
        }
    }

    fn follow(&self, baton: Baton, (snapshot, rows): Lookups) {
        self.state().undo_statement();
        let (group, undone) = self.take_baton(baton);
        self.begin_statement();
        let state = &mut *self.state();
        let start = state.place();
        // The caller has said which tables it uses, and will not say all of that again.
        state.schema.absorb(&undone.state().schema);
        if state.snapshot() == Some(snapshot) {
            rows.into_iter().for_each(|(key, answer)| state.nearby.expect(key, answer));
        }
        // Numbers that it has drawn before must not be used, and the first draw under the lock has to prove its owner.
        state.queue_entries.has_news = state.membership.has_drawn || group.numbers.is_empty();
        state.trace.note(format_args!("it follows {} others in a group", group.finished.len()));
        state.membership.role = Some(Box::new(Role::Running(group, Some(start))));
    }

    /// To be called once it holds `keys`. If it has had to queue for a single row, it leads whoever waits for that.
    #[inline]
    pub(crate) fn lead_at(&self, keys: &[Key], mode: QueueMode) {
        let is_due = {
            let state = self.state();
            state.queue_entries.holds_contested_row || state.membership.has_role()
        };
        if let Some(row) = self.row_for_group(keys, mode).filter(|_| is_due) {
            self.lead(row);
        }
    }

    fn lead(&self, row: &Key) {
        let state = &mut *self.state();
        let waiters = match state.membership.role.as_deref() {
            None if state.is_in_first_statement() && state.queue_entries.held() == 1 => Vec::new(),
            Some(Role::Gathering(gathering)) if gathering.row == *row => gathering.take_waiters(),
            _ => return,
        };
        state.membership.role = None;
        let snapshot = state.snapshot().expect("it holds a row");
        let version_at = |epoch| self.database.schema_log(|log| log.version(epoch));
        let (schema_version, mut waiting) =
            (version_at(state.schema.catalog_epoch.unwrap_or(snapshot)), VecDeque::new());
        for Waiter { snapshot: least, schema_version: version, isolation, call } in waiters {
            let fits = least <= snapshot && (version, isolation) == (schema_version, state.isolation);
            if fits && waiting.len() < MOST_FOLLOWERS {
                let (sender, next) = oneshot::channel();
                call.send(Call::Prepare(snapshot, next));
                waiting.push_back(sender);
            } else {
                call.send(Call::Regather);
            }
        }
        let (began, phase) = (self.database.now(), Rc::new(Cell::new(Phase::Running)));
        let (finished, numbers, rows) = Default::default();
        let group =
            Group { row: row.clone(), schema_version, began, waiting, finished, phase, numbers, rows };
        state.membership.role = Some(Box::new(Role::Running(group, None)));
    }
}

impl State {
    fn may_follow(&self, row: &Key) -> bool {
        !self.membership.has_role()
            && self.queue_entries.changes_seen(row) == 0
            && self.is_in_first_statement()
            && self.queue_entries.held() == 0
            && !self.schema.has_conditional_guards()
            && self.is_plain()
    }
}
