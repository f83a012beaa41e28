//! Transactions that are sent whole commit in groups on a hot row.
//!
//! A row that is locked until its commit changes hands once in several round trips. So only one of a thread's transactions
//! queues for such a row, as the *leader*, and the others [wait beside it](gathering). Once it has the row they run one after
//! another as its *followers*. Each takes over all that those before it have read, written and locked, which is the *baton*,
//! and the last commits that as one transaction. Checkers and journals cannot tell it from any other.
//!
//! Invariant: a member is told that it has committed only once the group has. Any other member has left nothing behind, unless
//! the outcome is unknown. The caller lets nothing that a follower has seen reach its client before then.
//!
//! A follower sees the group's snapshot with the earlier members' writes on top, and those take effect only at the commit. That
//! is a state of the database only if nothing that was read has changed by then. So the first follower makes it serializable.

mod gathering;
mod numbers;

pub(crate) use gathering::Groups;

use crate::commit::Stop;
use crate::oneshot::{self, Receiver, Sender};
use crate::state::{Savepoint, State};
use crate::{Error, Result, Transaction, Wait};
use futures_util::future::{Either, select};
use gathering::{Call, Gathering};
use protocol::message::read::Answer;
use protocol::message::sequence::Numbers;
use protocol::{Epoch, Generation, Key, Node, Time, timing};
use std::cell::Cell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Waker;

/// A group that has run for this long takes no further follower, so that other gateways get their turns.
const LONGEST_RUN: std::time::Duration = timing::HEARTBEAT;
/// Nor does one that has written this much.
const MOST_BYTES: usize = 256 << 10;
/// A follower that takes longer is stopped and run again alone, since those before it wait for their commit.
const LONGEST_TURN: std::time::Duration = timing::FAILURE_TIMEOUT;

/// What a transaction's session has said of it, and its part in a group. It does not go with the baton.
#[derive(Default)]
pub(crate) struct Membership {
    /// All of its statements have arrived, and it can be run again unseen.
    is_whole: bool,
    /// The first of them has not ended. A later one cannot begin again in a group, whatever those before it have done.
    is_opening: bool,
    /// A counter's row that it has locked [first](Grouping::locks_first), if it has drawn no number since.
    locked_in_vain: Option<Box<Key>>,
    has_drawn: bool,
    /// A later statement that has arrived will draw an ordered number.
    expects_draw: bool,
    /// Its statement is about to wait for a leader, and will then read at another snapshot.
    pub expects_to_follow: bool,
    role: Option<Box<Role>>,
}

enum Role {
    /// It is to lead those who wait for the row, once it has that.
    Gathering(Gathering),
    /// It waits for the leader at this row.
    Waiting(Key),
    /// Its group at this row has not committed. What it has in its hands is not its own work.
    Spent(Key),
    /// It has the baton. A follower's own work begins at this place.
    Running(Group, Option<Savepoint>),
}

/// Dropping it tells all of its other members to go on without it.
struct Group {
    row: Key,
    /// That of every member's catalog.
    schema_version: Epoch,
    began: Time,
    /// When the present member got the baton.
    turn_began: Time,
    waiting: VecDeque<Sender<Call>>,
    /// Those who have come to their commits.
    finished: Vec<Sender<Word>>,
    progress: Rc<Progress>,
    numbers: Box<numbers::Pool>,
    /// Those that a member has started, and left for later ones.
    rows: Lookups,
}

/// Some that are under way, and the snapshot of them all.
type Lookups = (Epoch, Vec<(Key, Receiver<Result<Answer>>)>);

/// What all members know of their group.
#[derive(Default)]
struct Progress {
    phase: Cell<Phase>,
    /// The follower that has the baton, while it waits for something.
    runner: Cell<Option<Waker>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Running,
    /// It will not commit.
    Broken,
    Committing,
}

/// Dropping it rolls the group back. The members are told only after its locks have been given back.
struct Baton(Transaction, Group);

/// What a member that has finished is told.
enum Word {
    Verdict(Result<Option<Epoch>>),
    /// Those after it have left, so it has to go on with the baton.
    Resume(Box<Baton>),
}

/// A transaction's dealings with groups.
pub struct Grouping<'a>(&'a Transaction);

impl Grouping<'_> {
    /// Says before the first statement that the transaction has been sent whole. The caller must be able to run
    /// it again unseen after [`Error::Conflict`], and must [leave](Self::leave) before it does what that would not undo.
    #[inline]
    pub fn allow(&self) {
        let membership = &mut self.0.state().membership;
        (membership.is_whole, membership.is_opening) = (true, true);
    }

    /// It takes no further part in any group. A follower fails, and so would its commit.
    #[inline]
    pub fn leave(&self) -> Result<()> {
        let loss = self.loss();
        let membership = &mut self.0.state().membership;
        membership.is_whole = false;
        membership.role.take_if(|_| loss.is_none());
        loss.map_or(Ok(()), Err)
    }

    /// Present for a follower, which has seen what may never commit. Any failure of one must be replaced with this.
    #[inline]
    pub fn loss(&self) -> Option<Error> {
        self.0.state().membership.followed_row().map(|row| Error::Conflict(row.clone()))
    }

    /// Whether it is a follower whose time is up, or whose group is broken. It can no longer commit. This may be asked at any checkpoint.
    #[inline]
    pub fn is_overdue(&self) -> bool {
        let Some(state) = self.0.try_state() else { return false };
        let Some(Role::Running(group, Some(_))) = state.membership.role.as_deref() else { return false };
        group.progress.phase.get() == Phase::Broken || self.0.database.now() - group.turn_began > LONGEST_TURN
    }

    /// The same, for a statement that is about to wait. It is woken if its group breaks.
    #[inline]
    pub fn is_overdue_or_will_wake(&self, waker: &Waker) -> bool {
        if let Some(Role::Running(group, Some(_))) = self.0.state().membership.role.as_deref() {
            group.progress.runner.set(Some(waker.clone()));
        }
        self.is_overdue()
    }

    /// Whether others may make it fail, so that its answers must stay where they can be taken back.
    pub fn is_member(&self) -> bool {
        let membership = &self.0.state().membership;
        membership.is_whole && membership.role.is_some()
    }

    /// The numbers that the next draws from the sequence at `key` will get, if those are at hand.
    pub fn numbers_at_hand(&self, key: &Key) -> Option<Numbers> {
        self.0.state().membership.group()?.numbers.left_of(key)
    }
}

impl Membership {
    fn group(&mut self) -> Option<&mut Group> {
        if let Role::Running(group, _) = self.role.as_deref_mut()? { Some(group) } else { None }
    }

    #[inline]
    fn followed_row(&self) -> Option<&Key> {
        match self.role.as_deref()? {
            Role::Running(Group { row, .. }, Some(_)) | Role::Spent(row) => Some(row),
            _ => None,
        }
    }

    pub fn awaited_row(&self) -> Option<&Key> {
        if let Role::Waiting(row) = self.role.as_deref()? { Some(row) } else { None }
    }

    #[inline]
    pub fn is_follower(&self) -> bool {
        self.followed_row().is_some()
    }

    /// Whether it had come to its commit in a group that has failed, and whose locks were its own too.
    #[inline]
    pub fn has_lost_its_group(&self) -> bool {
        matches!(self.role.as_deref(), Some(Role::Spent(_)))
    }

    /// Where a follower's own work begins.
    #[inline]
    pub fn start(&self) -> Option<Savepoint> {
        if let Role::Running(_, start) = self.role.as_deref()? { *start } else { None }
    }

    #[inline]
    pub fn has_role(&self) -> bool {
        self.role.is_some()
    }

    /// Whether its commit will have more than the transaction's own keys.
    #[inline]
    pub fn has_company(&mut self) -> bool {
        self.is_follower() || self.group().is_some_and(|group| !group.waiting.is_empty())
    }

    /// Any lock that it has not got by its statement's end, it does not want.
    #[inline]
    pub fn end_statement(&mut self) {
        (self.is_opening, self.expects_to_follow, self.expects_draw) = (false, false, false);
        self.role.take_if(|role| matches!(**role, Role::Gathering(_) | Role::Waiting(_)));
    }
}

impl Group {
    /// `holder` has the baton.
    fn next_follower(&mut self, holder: &Transaction) -> Option<Sender<Call>> {
        let (database, state) = (&holder.database, holder.state());
        let has_room = database.now() - self.began < LONGEST_RUN
            && state.writes.bytes() < MOST_BYTES
            && state.writes.change_list.has_room();
        let version = state.snapshot().map(|snapshot| database.schema_log(|log| log.version(snapshot)));
        let may_go_on =
            has_room && version == Some(self.schema_version) && self.progress.phase.get() == Phase::Running;
        std::iter::from_fn(|| self.waiting.pop_front_if(|_| may_go_on)).find(|next| !next.is_abandoned())
    }

    fn dismiss_waiting(&mut self) {
        self.waiting.drain(..).for_each(|next| next.send(Call::Regather));
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.dismiss_waiting();
        let is_in_doubt = self.progress.phase.get() == Phase::Committing;
        let error = if is_in_doubt { Error::OutcomeUnknown } else { Error::Conflict(self.row.clone()) };
        self.finished.drain(..).for_each(|member| member.send(Word::Verdict(Err(error.clone()))));
    }
}

impl State {
    /// Whether it has done nothing but read, write and lock rows, so that one commit can stand for it and for others.
    fn is_plain(&self) -> bool {
        self.can_refresh()
            && self.check_may_go_on().is_ok()
            && self.public_id.is_none()
            && !self.schema.has_own_changes
            && self.staged.is_empty()
            && self.loaded.is_empty()
            && self.loaded_parents.is_empty()
            && self.writes.change_list.is_unwatched()
    }
}

impl Transaction {
    #[inline]
    pub fn grouping(&self) -> Grouping<'_> {
        Grouping(self)
    }

    /// Gives up all that it has done, and is left as if it had not begun.
    fn make_baton(&self, group: Group) -> Box<Baton> {
        let carrier = self.database.begin(self.isolation());
        // They are good only for what its own head start has covered.
        self.state().counted.clear();
        self.state().exchange_work(&mut carrier.state());
        Box::new(Baton(carrier, group))
    }

    /// Returns the group, and a transaction with what this one had done.
    fn take_baton(&self, Baton(carrier, group): Baton) -> (Group, Transaction) {
        self.state().exchange_work(&mut carrier.state());
        (group, carrier)
    }

    /// [`Self::commit_unless`], for a transaction that has a role.
    pub(crate) async fn commit_in_group(&self, stop: Stop<'_>, wait: Wait) -> Result<Option<Epoch>> {
        let topology = self.database.topology();
        let is_fit = !self.grouping().is_overdue() && {
            let state = self.state();
            // A consumer is owed each transaction by itself.
            state.membership.is_whole
                && !state.membership.has_lost_its_group()
                && state.is_plain()
                && topology.slot_scopes().next().is_none()
        };
        if let Some(loss) = self.grouping().loss().filter(|_| !is_fit) {
            return Err(loss);
        }
        let role = self.state().membership.role.take().map(|role| *role);
        let Some(Role::Running(group, start)) = role.filter(|_| is_fit) else {
            return self.commit_alone(&mut None, stop, wait).await;
        };
        let now = self.database.now();
        self.database.groups(|groups| groups.note_turn(&group.row, now));
        let spent = Box::new(Role::Spent(group.row.clone()));
        if start.is_none() && group.waiting.is_empty() {
            drop(group);
            return self.commit_alone(&mut None, stop, wait).await;
        }
        let verdict = self.commit_with_others(group, start.is_none(), topology.generation, stop, wait).await;
        if verdict.as_ref().is_err_and(|error| *error != Error::OutcomeUnknown) {
            self.state().membership.role = Some(spent);
        }
        verdict
    }

    async fn commit_with_others(
        &self,
        mut group: Group,
        is_leader: bool,
        generation: Generation,
        stop: Stop<'_>,
        wait: Wait,
    ) -> Result<Option<Epoch>> {
        while let Some(next) = group.next_follower(self) {
            self.learn(&mut self.state(), true);
            let ((sender, word), progress) = (oneshot::channel(), group.progress.clone());
            group.finished.push(sender);
            next.send(Call::Go(self.make_baton(group)));
            match await_word(word, &progress, stop).await {
                Word::Verdict(verdict) => return verdict,
                Word::Resume(baton) => group = self.take_baton(*baton).0,
            }
        }
        group.dismiss_waiting();
        group.numbers.give_back_all(&self.database);
        // Whoever has stopped waiting is going to tell its client of a failure.
        if group.progress.phase.get() == Phase::Broken || group.finished.iter().any(Sender::is_abandoned) {
            return Err(self.roll_back(group));
        } else if is_leader && group.finished.is_empty() {
            drop(group);
            return self.commit_alone(&mut None, stop, wait).await;
        }
        group.progress.phase.set(Phase::Committing);
        // A first slot begins a new generation.
        self.commit_only_in(generation);
        // One member's delta may meet a lock. The others must not wait long for that, since they can no longer give up.
        let outcome = self.commit_alone(&mut None, stop, Wait::For(LONGEST_RUN)).await;
        if let Err(error) = &outcome
            && *error != Error::OutcomeUnknown
        {
            // Each finds out by itself whether the failure was its own.
            let loss = self.roll_back(group);
            return if *error == Error::Interrupted { outcome } else { Err(loss) };
        }
        let spared = if outcome.is_ok() { group.finished.len() as u64 } else { 0 };
        self.database.count(|counters| counters.grouped_commits += spared);
        group.finished.drain(..).for_each(|member| member.send(Word::Verdict(outcome.clone())));
        outcome
    }

    /// Ends a group that has not committed, and returns the error that the other members get.
    fn roll_back(&self, group: Group) -> Error {
        let loss = Error::Conflict(group.row.clone());
        group.progress.phase.set(Phase::Broken);
        drop(self.make_baton(group));
        loss
    }

    /// For a transaction that ends before its commit. If it is a follower, the group goes on without what it has done.
    #[cold]
    pub(crate) fn drop_out(&self) {
        let role = self.state().membership.role.take().map(|role| *role);
        let Some(Role::Running(mut group, Some(start))) = role else { return };
        // To give back many locks would let other sessions run, which a destructor must not.
        if !self.state().is_plain() || self.state().has_locked_much_since(start) {
            return self.database.groups(|groups| groups.forget(&group.row));
        }
        self.undo_since(start);
        // It may not have found out whether their owner was current.
        group.numbers.lose_member();
        if let Some(next) = group.next_follower(self) {
            next.send(Call::Go(self.make_baton(group)));
        } else if let Some(last) = group.finished.pop() {
            last.send(Word::Resume(self.make_baton(group)));
        }
    }
}

/// A member may give up for as long as no attempt has begun, and the whole group then fails.
async fn await_word(mut word: Receiver<Word>, progress: &Progress, stop: Stop<'_>) -> Word {
    match select(&mut word, poll_fn(stop)).await {
        Either::Left((word, _)) => word,
        Either::Right(_) if progress.phase.get() == Phase::Committing => word.await,
        Either::Right(_) => {
            progress.phase.set(Phase::Broken);
            // Its locks are in the baton. That is dropped before any verdict is sent, or comes back to be dropped here.
            progress.runner.take().into_iter().for_each(Waker::wake);
            drop(word.await);
            Word::Verdict(Err(Error::Interrupted))
        }
    }
}
