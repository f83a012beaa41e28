//! Finding the transactions that will share a turn at a hot row.
//!
//! Only a first statement waits for a leader, and only if it holds nothing, not even a place in the row's queue. So it is in no cycle of waits, and all that it
//! has done can be undone when the baton comes.
//!
//! Invariant: a follower reads at a snapshot that is no older than its own, and that has the same schema.

use super::{Baton, Group, Grouping, Lookups, Role};
use crate::locks::queue_entries::Ahead;
use crate::oneshot::{self, Receiver, Sender};
use crate::state::State;
use crate::{Database, Error, Expected, Isolation, Result, Transaction, Wait};
use protocol::message::check::QueueMode;
use protocol::{Epoch, HashMap, Key, TableId, Time, limits, timing};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// The rest wait for the next group.
const MOST_FOLLOWERS: usize = limits::SHORT_LIST;
/// A row is no longer hot once the thread has had no contested turn at it for this long.
const COOLS_AFTER: Duration = timing::STEP_TIMEOUT;

/// What a thread knows of its hot rows. A map that is full starts afresh.
#[derive(Default)]
pub(crate) struct Groups {
    /// How often its whole transactions have had a contested turn at each, or have gone on waiting for one, and when the last was.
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
    /// All that it is likely to do in its turn.
    expected: Option<Expected>,
    call: Sender<Call>,
}

/// What a transaction that waits for a leader is told.
pub(super) enum Call {
    /// It is in a group that reads at this snapshot. The next call comes here.
    Prepare(Epoch, Receiver<Call>),
    Go(Box<Baton>),
    /// It has to wait for another group, or lead one.
    Regather,
    /// The leader has not wanted the row after all, so it probably will not either. It asks the checker itself.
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
    /// Says that the rows of the next statement's deltas would be locked by a draw that is known to follow.
    pub fn expect_draw(&self) {
        let state = &mut *self.0.state();
        state.membership.expects_draw = state.membership.is_whole && state.writes.mark() == 0;
    }

    /// Whether to lock `row` at once, and not add to it. It expects a draw, or the thread's transactions have just had to queue for it
    /// [before a draw](Transaction::lock_rows_of_deltas). A lock changes hands sooner, and can be shared by a group.
    #[inline]
    pub fn locks_first(&self, row: &Key) -> bool {
        let database = &self.0.database;
        let last = database.groups(|groups| groups.drawn_under.get(row).copied());
        let is_so = last.is_some_and(|last| database.now() - last < COOLS_AFTER);
        if is_so {
            self.0.state().membership.locked_in_vain = Some(Box::new(row.clone()));
        }
        is_so || self.0.state().membership.expects_draw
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

    /// Whether it would only have to take a request for these `keys` back. It then acts on no forecast either.
    #[inline]
    pub(crate) fn will_wait_for_leader(&self, keys: &[Key], mode: QueueMode) -> bool {
        let has_leader = |row: &Key| self.database.groups(|groups| groups.waiting.contains_key(row));
        let will_wait =
            self.row_for_group(keys, mode).is_some_and(|row| has_leader(row) && self.state().may_follow());
        self.state().membership.expects_to_follow = will_wait;
        will_wait
    }

    /// The row, if it has to [gather](Self::gather_at) there before it queues for these `keys`.
    #[inline]
    pub(crate) fn hot_row<'k>(&self, keys: &'k [Key], mode: QueueMode, wait: Wait) -> Option<&'k Key> {
        let (least_turns, now) = (self.database.config().turns_before_groups, self.database.now());
        let row = self.row_for_group(keys, mode).filter(|_| wait == Wait::Forever)?;
        // A crowd that comes to an idle row is all in its queue before any has had a turn.
        let still_wants_it = self.state().queue_entries.changes_seen(row) == 1;
        let is_hot = self.database.groups(|groups| {
            if still_wants_it {
                groups.note_turn(row, now);
            }
            groups.waiting.contains_key(row) || groups.is_hot(row, least_turns, now)
        });
        is_hot.then_some(row)
    }

    /// Returns if it is to queue for `row` itself, as a leader or alone. Fails with [`Error::Rerun`] once it has the baton.
    pub(crate) async fn gather_at(&self, row: &Key) -> Result<()> {
        while self.state().may_follow() {
            if !self.database.groups(|groups| groups.waiting.contains_key(row)) {
                self.database.groups(|groups| groups.waiting.insert(row.clone(), Vec::new()));
                let gathering = Gathering { database: self.database.clone(), row: row.clone() };
                self.state().membership.role = Some(Box::new(Role::Gathering(gathering)));
                break;
            }
            self.state().membership.expects_to_follow = true;
            let (snapshot, schema_version) = (self.snapshot().await?, self.schema_version().await?);
            self.leave_unwanted_queues(&mut self.state());
            self.abandon_early_checks(&mut self.state());
            let ((call, answer), expected) = (oneshot::channel(), self.state().predictor.foreseen_rest());
            let waiter = Waiter { snapshot, schema_version, isolation: self.isolation(), expected, call };
            let is_listed =
                self.database.groups(|it| it.waiting.get_mut(row).map(|it| it.push(waiter)).is_some());
            if is_listed {
                self.state().membership.role = Some(Box::new(Role::Waiting(row.clone())));
                let gathers_again = self.await_call(answer).await?;
                self.state().membership.role = None;
                if !gathers_again {
                    break;
                }
            }
        }
        self.state().membership.expects_to_follow = false;
        Ok(())
    }

    /// Returns whether it is to gather again.
    async fn await_call(&self, mut answer: Receiver<Call>) -> Result<bool> {
        let mut rows = (Epoch::default(), Vec::new());
        loop {
            match self.aside(answer).await {
                Call::Prepare(snapshot, next) => {
                    // All the followers wait for their rows at once, and then need no round trip in their turns.
                    let state = self.state();
                    let start = |key: &Key| (key.clone(), self.start_lookup(&state, key, snapshot));
                    let wanted = BTreeSet::from_iter(state.nearby.keys().chain(state.predictor.due_reads()));
                    let wanted = wanted.into_iter().filter(|key| !self.is_cached(key));
                    (rows, answer) = ((snapshot, wanted.map(start).collect()), next);
                }
                Call::Go(baton) => {
                    self.follow(*baton, rows);
                    return Err(Error::Rerun);
                }
                Call::Regather => return Ok(true),
                Call::GoAlone => return Ok(false),
            }
        }
    }

    fn follow(&self, baton: Baton, (snapshot, rows): Lookups) {
        self.state().undo_statement();
        let (mut group, undone) = self.take_baton(baton);
        group.turn_began = self.database.now();
        self.begin_statement();
        let state = &mut *self.state();
        let start = state.place();
        state.isolation = Isolation::Serializable;
        // The caller has said which tables it uses, and will not say all of that again.
        state.schema.absorb(&undone.state().schema);
        if state.snapshot() == Some(snapshot) {
            rows.into_iter().for_each(|(key, answer)| state.nearby.expect(key, answer));
        }
        // Numbers that it has drawn before must not be used, and the first draw under the lock has to prove its owner.
        state.queue_entries.has_news = state.membership.has_drawn || group.numbers.is_empty();
        state.trace.note(format_args!("it follows {} others in a group", group.finished.len()));
        state.membership.expects_to_follow = false;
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
            // The check of the whole group travels beside its members' lookups.
            self.lead(row).inspect(|expected| self.ask_for_all(expected));
        }
    }

    /// Returns all that the members are likely to do, if there are several and each can tell.
    fn lead(&self, row: &Key) -> Option<Expected> {
        let state = &mut *self.state();
        let waiters = match state.membership.role.as_deref() {
            None if state.is_opening() && state.queue_entries.held() == 1 => Vec::new(),
            Some(Role::Gathering(gathering)) if gathering.row == *row => gathering.take_waiters(),
            _ => return None,
        };
        state.membership.role = None;
        let snapshot = state.snapshot().expect("it holds a row");
        let version_at = |epoch| self.database.schema_log(|log| log.version(epoch));
        let (schema_version, mut waiting) =
            (version_at(state.schema.catalog_epoch.unwrap_or(snapshot)), VecDeque::new());
        let mut of_all = state.predictor.foreseen_rest();
        for Waiter { snapshot: least, schema_version: version, isolation, expected, call } in waiters {
            if call.is_abandoned() {
                continue;
            }
            let fits = least <= snapshot && (version, isolation) == (schema_version, state.isolation);
            if fits && waiting.len() < MOST_FOLLOWERS {
                let (sender, next) = oneshot::channel();
                call.send(Call::Prepare(snapshot, next));
                waiting.push_back(sender);
                of_all = of_all.zip(expected).map(|(of_all, expected)| of_all.and(expected));
            } else {
                call.send(Call::Regather);
            }
        }
        let began = self.database.now();
        let (finished, progress, numbers, rows) = Default::default();
        let (row, turn_began, has_company) = (row.clone(), began, !waiting.is_empty());
        let group =
            Group { row, schema_version, began, turn_began, waiting, finished, progress, numbers, rows };
        state.membership.role = Some(Box::new(Role::Running(group, None)));
        of_all.filter(|_| has_company)
    }
}

impl State {
    /// Whether to undo the running statement would leave nothing, and no earlier one has been answered.
    fn is_opening(&self) -> bool {
        self.membership.is_opening && self.is_in_first_statement()
    }

    fn may_follow(&self) -> bool {
        !self.membership.has_role()
            && !self.queue_entries.ahead.as_ref().is_some_and(Ahead::is_granted)
            && self.is_opening()
            && self.queue_entries.held() == 0
            && !self.schema.has_conditional_guards()
            && self.is_plain()
    }
}
