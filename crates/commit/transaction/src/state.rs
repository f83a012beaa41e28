//! Reading at a snapshot, and buffering writes.
//!
//! Invariant: everything that a transaction has read, bar [`Reading::Untracked`] and
//! [`Reading::Schema`], is what it would read at its present snapshot. A refresh moves the snapshot only
//! after checkers confirm that. READ COMMITTED gives this up: see [`read_committed`].

mod absence;
pub(crate) mod buffer;
pub(crate) mod change_list;
pub(crate) mod copies;
pub(crate) mod departures;
pub(crate) mod fetched;
mod few_rows;
mod following;
pub(crate) mod found_rows;
pub(crate) mod gaps;
pub(crate) mod head_start;
mod held_by_others;
mod left_behind;
mod long_holders;
mod merge;
pub(crate) mod moves;
pub(crate) mod nesting;
pub(crate) mod past;
pub(crate) mod precision;
mod read_committed;
mod redefined;
mod refresh;
mod reread;
mod retraction;
mod row_sizes;
pub(crate) mod schema;
mod searches;
mod short_read;
pub(crate) mod snapshot;
pub(crate) mod staged;
mod summary;
mod tentative;
mod told;
mod turns;
pub(crate) mod versions;
mod vouching;

use crate::admission::Class;
use crate::admission::limiter::{Limiter, Parked, Permit};
use crate::locks::Skipping;
use crate::locks::intention::Intentions;
use crate::locks::loaded_parents::LoadedParents;
use crate::locks::queue_entries::{Locked, QueueEntries};
use crate::predict::Predictor;
use crate::read::inflow::SharedInflow;
use crate::read::lookups::STORAGE_IS_SLOW;
use crate::read::prefetch::{self, Nearby};
use crate::state::buffer::{Addition, Read, ReadSet, Target, Write, Writes};
use crate::state::fetched::Fetched;
use crate::state::gaps::Gaps;
use crate::state::held_by_others::HeldByOthers;
use crate::state::left_behind::LeftBehind;
use crate::state::past::Past;
use crate::state::precision::Selection;
use crate::state::read_committed::Statements;
use crate::state::redefined::Redefined;
use crate::state::retraction::Retraction;
use crate::state::row_sizes::RowSizes;
use crate::state::schema::SchemaUse;
use crate::state::searches::Searches;
use crate::state::short_read::ShortRead;
use crate::state::snapshot::{Grounds, Snapshot};
use crate::state::staged::Staged;
use crate::state::tentative::Tentative;
use crate::{Cost, Database, Error, Reading, Result, Trace};
use bytes::Bytes;
use cache::{Budget, Found};
use protocol::codec::{MAX_ROW_BYTES, MAX_WRITE_SET_BYTES};
use protocol::message::read::{Answer, Lookup, Page, Scan};
use protocol::row::{Columns, Filter};
use protocol::{AttemptId, Changes, Epoch, Key, KeyRange, Seldom, Time, TransactionId, limits, rarely};
use smallvec::SmallVec;
use std::cell::{RefCell, RefMut};
use std::time::Duration;

/// The most lookups that one transaction has in flight.
const LOOKUPS_AT_ONCE: usize = limits::KEYS_PER_TURN;

/// So many at once count towards making a statement long.
const WIDE_LOOKUPS: usize = 64;

/// What fits in an entry, with room for the receipt, the marks and the outcome.
pub(crate) const MOST_WRITTEN_BYTES: usize = MAX_WRITE_SET_BYTES - (1 << 20);

/// One for each item that was looked up. `None` if it needed no lookup, or has no answer yet.
type Answers = SmallVec<[Option<Answer>; 2]>;
/// Lookups, each with the place of its item.
type Unanswered = SmallVec<[(usize, Lookup); 1]>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    Snapshot,
    /// Every read is validated at commit, so the transaction is as if run at its commit epoch.
    Serializable,
    /// PostgreSQL's default level: [`Transaction::renew_snapshot`] forgets what earlier statements have read.
    ReadCommitted,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Savepoint {
    writes: usize,
    reads: usize,
    locks: Locked,
    /// How many guards were required.
    guards: u32,
    /// The epoch of the caller's catalog. `None` if the transaction had no snapshot yet.
    catalog_epoch: Option<Epoch>,
}

/// Dropping a transaction rolls it back. Dropping any of its futures is harmless.
pub struct Transaction {
    pub(crate) database: Database,
    state: RefCell<State>,
}

#[derive(Default)]
pub(crate) struct State {
    pub isolation: Isolation,
    pub permit: Option<Permit>,
    /// Present between statements, while that still counts.
    parked: Option<Parked>,
    /// Where it waits for that.
    class: Class,
    /// It is the gateway's own, and a client's transaction may be waiting for it.
    pub is_internal: bool,
    /// See [`Transaction::note_freeing_room`].
    pub frees_room: bool,
    /// See [`Transaction::commit_only_in`].
    pub last_generation: Option<protocol::Generation>,
    /// See [`Transaction::take_over_numbers`].
    pub numbers_since: Option<Epoch>,
    snapshot: Snapshot,
    pub tentative: Option<Tentative>,
    told: told::Told,
    /// The attempt about which checkers have been asked before COMMIT.
    pub early_attempt: Option<AttemptId>,
    /// Set with the first snapshot, which gives the transaction its age.
    pub id: TransactionId,
    /// Others use this snapshot too, so it must not move.
    pub pinned: bool,
    tracking_stopped: bool,
    has_made_savepoint: bool,
    /// Set if it is read-only: how many reads it remembers.
    most_reads: Option<usize>,
    /// How much of the statement's timeout its snapshot has used up.
    pub waited: Duration,
    /// Present while a statement runs that has read little so far.
    short_read: Option<ShortRead>,
    pub inflow: SharedInflow,
    exchanges: u64,
    /// It waited long for admission, so its thread is overloaded. To save a round trip by a tentative snapshot, or by a
    /// check with its first lock, would then only add work, and lengthen the queues for contested rows.
    pub was_held_back: bool,
    /// See [`Transaction::expect_writes`].
    statement_is_writing: bool,
    /// See [`Transaction::read_patiently`].
    reads_patiently: bool,
    /// Of the rows that such a statement has read.
    row_sizes: RowSizes,
    fetched: Fetched,
    pub reads: ReadSet,
    searches: Searches,
    held_by_others: HeldByOthers,
    gaps: Gaps,
    retraction: Option<Box<Retraction>>,
    /// See [`Error::Doomed`].
    is_doomed: bool,
    pub writes: Writes,
    /// See [`Transaction::load`].
    pub loaded: Changes,
    pub nearby: Nearby,
    pub far: Vec<crate::read::far::FarRow>,
    pub counted: Vec<head_start::Counted>,
    pub predictor: Predictor,
    pub trace: Trace,
    pub schema: SchemaUse,
    pub loaded_parents: LoadedParents,
    redefined: Redefined,
    left_behind: LeftBehind,
    pub queue_entries: QueueEntries,
    pub skipping: Skipping,
    pub staged: Staged,
    pub copies: copies::Copies,
    pub intentions: Intentions,
    pub membership: crate::group::Membership,
    pub retry: Option<Box<crate::locks::turn::Retry>>,
    pub public_id: Option<u64>,
    pub statements: Statements,
    pub notifications: Seldom<crate::stream::notifications::Sent>,
    /// The two marks below are those of a statement that has ended.
    pub is_between_statements: bool,
    /// The statement has begun, and is no [short read](short_read) any more.
    has_outgrown_short_read: bool,
    statement_reads: usize,
    statement_writes: usize,
    /// What the write set took when the last statement ended.
    earlier_bytes: usize,
    /// The writes between these marks may [stand for reads](Transaction::fold_reads_into_writes).
    folded: std::ops::Range<usize>,
}

impl State {
    fn may_block_others(&self) -> bool {
        self.statement_is_writing || !self.queue_entries.is_empty()
    }

    pub fn note(&mut self, reading: Reading, target: impl FnOnce() -> Target) {
        if !matches!(reading, Reading::Schema) {
            self.fetched.note(self.snapshot.epoch());
        }
        if self.redefined.is_empty() {
            self.note_as_asked(reading, target);
        } else if let Some(target) = self.note_if_redefined(reading, target()) {
            self.note_as_asked(reading, || target);
        }
    }

    fn note_as_asked(&mut self, reading: Reading, target: impl FnOnce() -> Target) {
        let (columns, required) = match reading {
            Reading::Required(columns) | Reading::RequiredMatches(columns) => (columns, true),
            Reading::Schema => return,
            Reading::Earlier(snapshot) => return self.left_behind.note(snapshot, target()),
            _ if self.isolation == Isolation::ReadCommitted => {
                if let Some(snapshot) = self.snapshot().filter(|_| !self.tracking_stopped) {
                    self.left_behind.note(snapshot, target());
                }
                return;
            }
            _ if self.tracking_stopped => return self.reads.give_up(),
            Reading::Columns(columns) => (columns, false),
            Reading::Untracked | Reading::Candidates(_) if self.isolation == Isolation::Serializable => {
                (Columns::ALL, false)
            }
            Reading::Candidates(columns) => return self.searches.push(Read::new(target(), columns, false)),
            Reading::Untracked => return,
        };
        self.reads.push(Read::new(target(), columns, required));
        self.tracking_stopped |= self.most_reads.is_some_and(|most| self.reads.mark() >= most);
    }

    /// Whether checkers could confirm that the snapshot may move.
    pub fn can_refresh(&self) -> bool {
        let tracks_reads = !self.tracking_stopped && self.isolation != Isolation::ReadCommitted;
        !self.pinned && tracks_reads && self.reads.is_complete()
    }

    /// Comes before every lookup, every move of the snapshot, and the commit.
    pub fn check_may_go_on(&self) -> Result<()> {
        if self.is_doomed { Err(Error::Doomed) } else { self.schema.check_current() }
    }

    pub fn is_read_only(&self) -> bool {
        self.most_reads.is_some()
    }

    /// Whether the running statement has been undone more often than a wait or two would explain.
    pub fn keeps_starting_again(&self) -> bool {
        !self.is_between_statements && self.statements.reruns > 2
    }

    /// Whether it has written nothing, and earlier statements have read nothing.
    pub fn is_first_statement(&self) -> bool {
        self.statement_reads == 0 && self.writes.mark() == 0
    }

    /// Whether to undo the running statement would leave nothing.
    pub fn is_in_first_statement(&self) -> bool {
        self.statement_reads + self.statement_writes == 0 && !self.is_between_statements
    }

    /// Swaps all that the two have read, written and locked, for a [group](crate::group). Each keeps what belongs to its
    /// session, or to its running statement.
    pub fn exchange_work(&mut self, other: &mut State) {
        std::mem::swap(self, other);
        macro_rules! swap_back {
            ($($field:ident),*) => { $(std::mem::swap(&mut self.$field, &mut other.$field);)* };
        }
        swap_back!(membership, permit, class, trace, predictor, intentions, waited, inflow, exchanges);
        swap_back!(was_held_back, statement_is_writing, reads_patiently, has_made_savepoint, fetched);
        self.predictor.forget_lesson();
    }

    /// The rows to which it has added without a lock, in order. Those of a group's earlier members are none of its business.
    pub fn own_unlocked_deltas(&self) -> Vec<Key> {
        let Some(start) = self.membership.start() else { return self.writes.unlocked_deltas() };
        let own = self.writes.since(start.writes).filter(|(_, write)| write.is_unlocked_delta());
        own.map(|(key, _)| key.clone()).collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }

    /// What a rollback to the present would keep.
    pub fn place(&self) -> Savepoint {
        Savepoint {
            writes: self.writes.mark(),
            reads: self.reads.mark(),
            locks: self.queue_entries.savepoint(),
            guards: self.schema.required,
            catalog_epoch: self.schema.catalog_epoch.or(self.snapshot()),
        }
    }

    /// Nobody has seen what the statement read, so its reads go with its writes.
    pub fn undo_statement(&mut self) {
        if self.is_between_statements {
            // The marks would take an earlier statement away, which its client has been told is done.
            self.is_doomed = true;
            return;
        }
        let (writes, reads) = (self.statement_writes, self.statement_reads);
        let locks = self.queue_entries.start_of_statement();
        self.undo_unseen(Savepoint { writes, reads, locks, ..Savepoint::default() });
        self.fetched.forget();
        self.searches.undo_statement();
        self.held_by_others.undo_statement();
        self.predictor.undo_statement();
        // The next run may keep to the rows that this one has found.
        if self.statements.found.is_none() && self.statements.first_run.is_none() {
            self.left_behind.undo_statement();
        }
        self.queue_entries.undo_statement();
        self.statements.reruns += 1;
    }

    /// Makes reads again of those for which the writes since `mark` stand.
    fn unfold_reads_since(&mut self, mark: usize) {
        let undone = self.folded.start.max(mark)..self.folded.end;
        if !undone.is_empty() {
            self.folded.end = undone.start;
            for (key, _) in self.writes.accesses_between(undone) {
                self.reads.push(Read::new(Target::Key(key), Columns::NONE, false));
            }
        }
    }

    fn undo_unseen(&mut self, start: Savepoint) {
        self.reads.forget_since(start.reads);
        self.writes.undo_to(start.writes);
        self.held_by_others.undo_to(start.writes);
        self.statements.undo_to(start);
    }

    /// A statement may write as much as fits in an entry, whatever earlier ones have. Its caller then has to make
    /// room before the next, and before the commit: see [`Transaction::check_size`].
    pub fn check_size(&self) -> Result<()> {
        if self.writes.bytes() > self.earlier_bytes.min(MOST_WRITTEN_BYTES) + MOST_WRITTEN_BYTES {
            return Err(Error::TOO_MANY_WRITES);
        }
        Ok(())
    }
}

impl Transaction {
    #[inline]
    pub(crate) fn new(database: Database, isolation: Isolation) -> Transaction {
        Transaction { database, state: RefCell::new(State { isolation, ..State::default() }) }
    }

    /// One that has been admitted as a reader, and given a fresh `snapshot`.
    pub(crate) fn of_reader(
        database: &Database,
        permit: Permit,
        snapshot: Epoch,
        waited: Duration,
    ) -> Transaction {
        let transaction = database.begin(Isolation::Snapshot);
        let mut state = transaction.state();
        (state.permit, state.class) = (Some(permit), Class::Reader);
        transaction.take_first_snapshot(&mut state, snapshot, waited);
        drop(state);
        transaction
    }

    fn take_first_snapshot(&self, state: &mut State, epoch: Epoch, waited: Duration) {
        (state.id, state.waited) = (self.database.transaction_id(epoch), waited);
        state.move_snapshot(epoch, Grounds::First(&self.database));
    }

    /// `None` if it has been preempted in the middle of a change.
    #[inline]
    pub(crate) fn try_state(&self) -> Option<std::cell::Ref<'_, State>> {
        self.state.try_borrow().ok()
    }

    /// Never held across an await.
    #[inline]
    pub(crate) fn state(&self) -> RefMut<'_, State> {
        self.state.borrow_mut()
    }

    /// Only before the first read, or once all have been undone.
    #[inline]
    pub fn set_isolation(&self, isolation: Isolation) {
        self.state().isolation = isolation;
    }

    /// Adds the end of a wait to its trace, if it has one.
    pub fn trace(&self, what: std::fmt::Arguments<'_>) {
        self.state().trace.note(what);
    }

    /// From now on records its waits there.
    pub fn set_trace(&self, trace: Trace) {
        let state = &mut *self.state();
        state.schema.guards.iter().for_each(|guard| trace.note_table(guard.table));
        state.trace = trace;
    }

    #[inline]
    pub fn isolation(&self) -> Isolation {
        self.state().isolation
    }

    /// Saves the work of remembering reads, for a transaction that is not going to write or lock.
    pub fn stop_tracking(&self) {
        self.state().tracking_stopped = true;
    }

    /// For a transaction that will change no row. It may yet take an advisory lock, and its snapshot must then
    /// move past the last holder's commit. So it remembers its reads, but only while they are few.
    pub fn declare_read_only(&self) {
        self.state().most_reads = Some(self.database.config().most_exact_reads);
    }

    /// Known once the transaction has a snapshot.
    pub fn id(&self) -> TransactionId {
        self.observed_state().id
    }

    /// `None` in the middle of a change of its state.
    pub(crate) fn try_id(&self) -> Option<TransactionId> {
        self.state.try_borrow().ok().map(|state| state.id)
    }

    /// Whether it is the gateway's own, so that a client's transaction may be waiting for it.
    pub fn is_internal(&self) -> bool {
        self.state().is_internal
    }

    /// By the clock of its gateway.
    pub fn now(&self) -> Time {
        self.database.now()
    }

    /// How often it has waited for storage.
    pub fn round_trips(&self) -> u64 {
        self.state().exchanges
    }

    #[inline]
    pub fn has_snapshot(&self) -> bool {
        self.state().snapshot().is_some()
    }

    /// Taken on first use, and no older than any commit acknowledged before then.
    pub async fn snapshot(&self) -> Result<Epoch> {
        self.confirm_snapshot().await?;
        if let Some(snapshot) = self.state().snapshot() {
            return Ok(snapshot);
        }
        let waited = self.gain_admission().await?;
        let (epoch, waited) = self.database.first_epoch(waited).await?;
        self.trace(format_args!("the snapshot {epoch} has come"));
        if !self.has_snapshot() {
            self.take_first_snapshot(&mut self.state(), epoch, waited);
            if self.state().retry.is_some() {
                rarely(|| self.await_turn()).await?;
            }
        }
        Ok(self.state().snapshot().expect("it has just been taken"))
    }

    /// Tells admission control that a client's statement begins. Before the transaction has been admitted, `class`
    /// says where it is to wait.
    pub fn announce_statement(&self, class: Class) {
        let mut state = self.state();
        self.unpark_permit(&mut state);
        match state.permit {
            Some(_) => self.database.limiter(state.class, Limiter::note_step),
            None => state.class = class,
        }
    }

    /// The transaction may now be waiting for its client, and must then take nobody's place.
    fn park_permit(&self, state: &mut State) {
        if let Some(permit) = state.permit.as_mut().filter(|_| state.parked.is_none()) {
            state.parked = self.database.limiter(state.class, |limiter| limiter.park(permit));
        }
    }

    /// Its session waits for the client's next message. Not every kind of statement [ends](Self::end_statement) here.
    pub fn note_idle(&self) {
        self.park_permit(&mut self.state());
    }

    /// For a wait for the client within a statement, which counts as one between two statements does.
    pub async fn await_client<T>(&self, waits: impl Future<Output = T>) -> T {
        let was_parked = self.state().parked.is_some();
        self.park_permit(&mut self.state());
        let outcome = waits.await;
        if !was_parked {
            self.unpark_permit(&mut self.state());
        }
        outcome
    }

    pub(crate) fn unpark_permit(&self, state: &mut State) {
        if let Some((parked, permit)) = state.parked.take().zip(state.permit.as_mut()) {
            self.database.limiter(state.class, |limiter| limiter.unpark(permit, parked));
        }
    }

    /// Returns how long the statement has waited so far.
    async fn gain_admission(&self) -> Result<Duration> {
        let (own, class) = {
            let state = self.state();
            (state.permit.clone(), state.class)
        };
        let (permit, waited) = match own {
            Some(permit) => (permit, Duration::ZERO),
            None => {
                if governor::is_long() {
                    drop(rarely(|| self.database.await_step_of_read()).await);
                    self.database.charge_step(Cost::of_reading(0, 0));
                }
                self.database.admit(class, self.count_wait(Duration::ZERO)).await?
            }
        };
        let mut state = self.state();
        state.permit = Some(permit);
        state.was_held_back |= waited > protocol::timing::STALL;
        if !waited.is_zero() {
            state.trace.note(format_args!("admitted"));
        }
        Ok(waited + state.waited)
    }

    pub async fn export_snapshot(&self) -> Result<Epoch> {
        let snapshot = self.snapshot().await?;
        self.state().pinned = true;
        Ok(snapshot)
    }

    /// Only before the first read. It may have locked tables.
    pub async fn import_snapshot(&self, snapshot: Epoch) -> Result<()> {
        if self.has_locks() {
            // The export may be newer than the locks.
            rarely(|| self.renew_first_snapshot()).await?;
        }
        if snapshot > self.export_snapshot().await? {
            return Err(Error::InTheFuture("the snapshot"));
        }
        let state = &mut *self.state();
        state.move_snapshot(snapshot, Grounds::NothingRead);
        state.skipping = Skipping::Stale;
        Ok(())
    }

    /// Marks the place to which [`Error::Rerun`] goes back.
    pub fn begin_statement(&self) {
        let mut state = self.state();
        (state.statement_reads, state.statement_writes) = (state.reads.mark(), state.writes.mark());
        state.is_between_statements = false;
        self.unpark_permit(&mut state);
        state.fetched.forget();
        state.searches.begin_statement();
        state.held_by_others.begin_statement();
        state.left_behind.begin_statement();
        state.short_read = Some(ShortRead::begin(self.database.now()));
        state.has_outgrown_short_read = false;
        state.statements.begin();
        state.schema.begin_statement();
        self.settle_queue_entries(&mut state);
    }

    /// Says that the statement reads in order to write, as an insert does to see that its key is free. Only a
    /// query is promised an answer within two seconds, so until the statement ends its lookups wait for as
    /// long as a commit would. Its deltas count as the whole rows that they change.
    #[inline]
    pub fn expect_writes(&self) {
        self.state().statement_is_writing = true;
    }

    /// From now on all of its lookups wait as long as [a writer's](Self::expect_writes). Only a client may ask for that.
    pub fn read_patiently(&self) {
        self.state().reads_patiently = true;
    }

    /// Undoes the statement so far, and returns the error that has it run again.
    pub fn restart_statement(&self) -> Error {
        self.undo_statement();
        Error::Rerun
    }

    /// How often the client's statement, or a part of it, has had to start again.
    pub fn reruns(&self) -> u32 {
        self.state().statements.reruns
    }

    /// How much of its timeout for reads the statement has used up.
    pub fn waited(&self) -> Duration {
        self.state().waited
    }

    /// And how much is left.
    pub fn time_left(&self) -> Duration {
        self.count_wait(Duration::ZERO)
    }

    /// Counts `time` against the statement's timeout for reads, and returns what is left of that.
    pub fn count_wait(&self, time: Duration) -> Duration {
        let mut state = self.state();
        state.waited += time;
        self.database.config().read_timeout.saturating_sub(state.waited)
    }

    /// Runs `work` in `helper`, on behalf of this transaction's statement. The two share one time limit for reads.
    pub async fn delegate<T>(&self, helper: Transaction, work: impl AsyncFnOnce(&Transaction) -> T) -> T {
        let began = self.database.now();
        helper.count_wait(self.state().waited);
        let done = work(&helper).await;
        self.count_wait(self.database.now() - began);
        done
    }

    /// Leaves the queues that a rerun statement turned out not to need.
    pub fn end_statement(&self) {
        let mut state = self.state();
        state.waited = Duration::ZERO;
        (state.short_read, state.has_outgrown_short_read) = (None, false);
        state.membership.end_statement();
        state.is_between_statements = true;
        state.fetched.forget();
        self.park_permit(&mut state);
        state.take_retraction_back();
        state.statement_is_writing = false;
        state.earlier_bytes = state.writes.bytes();
        state.row_sizes.forget();
        state.counted.iter_mut().for_each(head_start::Counted::end_statement);
        state.end_query();
        state.go_on_to_newest_snapshot();
        state.skipping = Skipping::Stale;
        if state.queue_entries.has_much_to_settle() {
            drop(state);
            self.settle_most_queue_entries();
            state = self.state();
        }
        self.settle_queue_entries(&mut state);
    }

    /// The places in the read set of what the running statement has read so far.
    pub fn reads_of_statement(&self) -> std::ops::Range<usize> {
        let state = self.state();
        state.statement_reads..state.reads.mark()
    }

    /// Runs `insert`, and forgets its reads if they only saw whether the keys that it then put were free. A write is
    /// checked more strictly than that, so it stands for the read until it is rolled back.
    pub async fn fold_reads_into_writes<T>(&self, insert: impl Future<Output = T>) -> T {
        let (first_read, first_write) = {
            let state = self.state();
            (state.reads.mark(), state.writes.mark())
        };
        let done = insert.await;
        let state = &mut *self.state();
        let is_folded = |read: &Read| {
            !read.required
                && read.columns == Columns::NONE
                && matches!(&read.target, Target::Key(key) if matches!(state.writes.get(key), Some(Write::Put(_))))
        };
        if state.reads.mark() > first_read && state.reads.iter().skip(first_read).all(is_folded) {
            state.reads.forget_since(first_read);
            let start =
                if state.folded.is_empty() { first_write } else { state.folded.start.min(first_write) };
            state.folded = start..state.writes.mark();
        }
        done
    }

    /// Whether the transaction might go on after one of its writes has failed or has been undone.
    #[inline]
    pub fn has_made_savepoint(&self) -> bool {
        self.state().has_made_savepoint
    }

    /// Counts all of a row as read, of which the statement has asked for only some columns.
    pub fn note_whole_row(&self, key: Key) {
        self.state().note(Reading::Columns(Columns::ALL), || Target::Key(key));
    }

    pub fn savepoint(&self) -> Savepoint {
        let mut state = self.state();
        state.has_made_savepoint = true;
        state.place()
    }

    /// Undoes all since `start`, of which its client has seen nothing.
    pub(crate) fn undo_since(&self, start: Savepoint) {
        let mut state = self.state();
        state.undo_unseen(start);
        state.folded.end = state.folded.end.min(start.writes);
        state.is_between_statements = true;
        drop(state);
        self.leave_queues_since(start.locks);
        self.settle_queue_entries(&mut self.state());
    }

    /// Whether a rollback to `savepoint` would undo any write.
    pub fn has_written_since(&self, savepoint: Savepoint) -> bool {
        self.state().writes.mark() != savepoint.writes
    }

    /// The size of the write set.
    #[inline]
    pub fn written_bytes(&self) -> usize {
        let writes = &self.state().writes;
        writes.bytes() - writes.change_list.bytes()
    }

    /// How much more would fit in one entry of a journal.
    pub fn spare_bytes(&self) -> usize {
        MOST_WRITTEN_BYTES.saturating_sub(self.state().writes.bytes())
    }

    /// Fails if the write set would not fit in one entry of a journal.
    pub fn check_size(&self) -> Result<()> {
        if self.state().writes.bytes() > MOST_WRITTEN_BYTES { Err(Error::TOO_MANY_WRITES) } else { Ok(()) }
    }

    /// Undoes writes. Reads still count, since the client may have seen them, except under READ COMMITTED.
    pub fn rollback_to(&self, savepoint: Savepoint) {
        let mut state = self.state();
        // Writes from before the savepoint have been undone, so the rest must not commit.
        state.is_doomed |= savepoint.writes > state.writes.mark();
        state.rely_on_wait_given_up();
        state.unfold_reads_since(savepoint.writes);
        state.held_by_others.undo_to(savepoint.writes);
        drop(state);
        // That the delta was allowed told the client something about the counter.
        let note_counted =
            |state: &mut State, key| state.note(Reading::Columns(Columns::ALL), || Target::Key(key));
        self.undo_most_writes(savepoint.writes, note_counted);
        let mut state = self.state();
        for key in state.writes.undo_to(savepoint.writes) {
            note_counted(&mut state, key);
        }
        state.statement_writes = state.statement_writes.min(savepoint.writes);
        state.earlier_bytes = state.writes.bytes();
        // A statement that gave up before it began has not ended either.
        state.waited = Duration::ZERO;
        // An imported snapshot is older than the one that the transaction began with.
        let first_snapshot = state.snapshot().map(|snapshot| snapshot.min(state.id.began));
        state.schema.catalog_epoch = savepoint.catalog_epoch.max(first_snapshot);
        drop(state);
        self.leave_queues_since(savepoint.locks);
        let mut state = self.state();
        if state.isolation == Isolation::ReadCommitted {
            state.reads.forget_since(savepoint.reads);
            state.schema.require_only_first(savepoint.guards);
            state.statements.undo_to(savepoint);
        } else {
            state.statements.undo_to(Savepoint { reads: usize::MAX, ..savepoint });
            state.reads.forget_locks_since(savepoint.reads);
        }
    }

    /// The row at each key, with this transaction's own writes.
    pub fn get(
        &self,
        keys: &[Key],
        reading: impl Into<Reading>,
    ) -> impl Future<Output = Result<Vec<Option<Bytes>>>> {
        self.get_as_of(None, keys, &[], reading.into())
    }

    /// As [`Self::get`], but without the transaction's writes since `past`, and for a caller that treats a row which fails
    /// any of the `filters` as if it were absent.
    pub async fn get_as_of(
        &self,
        past: Option<&Past>,
        keys: &[Key],
        filters: &[Filter],
        reading: Reading,
    ) -> Result<Vec<Option<Bytes>>> {
        if self.intends_to_write(keys.iter()) {
            rarely(|| self.take_intention_locks(keys, true)).await?;
        }
        self.state().require_one_version(keys, reading, filters)?;
        let is_plain = past.is_none() && filters.is_empty() && earlier_snapshot(reading).is_none();
        if keys.is_empty() {
            Ok(Vec::new())
        } else if is_plain && keys.len() < prefetch::MOST_ROWS && self.position_ahead().is_none() {
            self.get_few(keys, reading).await
        } else {
            rarely(|| self.get_any(past, keys, filters, reading)).await
        }
    }

    async fn get_any(
        &self,
        past: Option<&Past>,
        keys: &[Key],
        filters: &[Filter],
        reading: Reading,
    ) -> Result<Vec<Option<Bytes>>> {
        let (no_match, earlier) = (Selection::of(filters, &[]), earlier_snapshot(reading));
        let mut rows = Vec::with_capacity(keys.len());
        for keys in keys.chunks(LOOKUPS_AT_ONCE) {
            let tested = Filter::columns(filters);
            let lookup = |state: &State, key: &Key| {
                let is_known = state.writes.visible(past, key).overwrites(key)
                    || state.has_counted_row_for(key, reading, tested);
                (!is_known).then(|| Lookup::Key(key.clone()))
            };
            let answers = match keys.len() >= WIDE_LOOKUPS {
                true => rarely(|| self.look_up_as_step(keys, lookup, earlier)).await?,
                false => self.look_up(keys, lookup, earlier).await?,
            };
            let mut state = self.state();
            for (key, answer) in keys.iter().zip(answers) {
                let stored = match answer {
                    Some(Answer::Row(row)) if earlier.is_some() => row,
                    Some(Answer::Row(row)) if keys.len() < prefetch::MOST_ROWS && !state.tracking_stopped => {
                        state.nearby.keep(key.clone(), row.clone());
                        row
                    }
                    Some(Answer::Row(row)) => row,
                    _ if state.writes.visible(past, key).overwrites(key) => None,
                    _ => match state.use_counted_row(key, reading, tested) {
                        Some(row) => row,
                        None => return Err(state.do_without_counted_rows()),
                    },
                };
                let is_rejected = |_: &_| {
                    state.writes.get(key).is_none()
                        && stored.as_ref().is_some_and(|row| !Filter::all_may_pass(filters, row))
                };
                let selection = no_match.clone().filter(is_rejected);
                state.note_filtered(reading, filters, selection, || Target::Key(key.clone()));
                if let Some(row) = stored.as_ref().filter(|_| state.statement_is_writing) {
                    state.row_sizes.note(key, row);
                }
                rows.push(state.writes.visible(past, key).over_row(key, stored));
            }
        }
        Ok(rows)
    }

    /// Whether a lookup at `key` is likely to be answered by the gateway's cache, with no round trip.
    pub fn is_cached(&self, key: &Key) -> bool {
        self.database.cache(|cache| cache.has(key)) == Some(true)
    }

    /// Starts to fetch a row that a later statement may [`Self::get`]. It does not count as a read.
    pub fn read_ahead(&self, key: Key) {
        let mut state = self.state();
        let is_known = state.nearby.contains(&key)
            || state.has_counted_row(&key)
            || state.writes.visible(None, &key).overwrites(&key)
            || self.is_cached(&key);
        if let Some(snapshot) = state.snapshot().filter(|_| !is_known) {
            let started = state.membership.take_lookup(snapshot, &key);
            let answer = started.unwrap_or_else(|| self.start_lookup(&state, &key, snapshot));
            state.nearby.expect(key, answer);
        }
    }

    /// Makes room for other rows than this one, which was [read ahead](Self::read_ahead) in vain.
    pub fn forget_read_ahead(&self, key: &Key) {
        let state = &mut *self.state();
        if let Some((answer, snapshot)) = state.nearby.take(key).zip(state.snapshot()) {
            state.membership.leave_lookup(snapshot, key, answer);
        }
    }

    /// The first page of each scan, with this transaction's own writes, which may take a page over
    /// its limit. Scan each [`Page::rest`] to go on. The caller must ignore any row that fails a filter.
    pub fn scan(
        &self,
        scans: &[Scan],
        reading: impl Into<Reading>,
    ) -> impl Future<Output = Result<Vec<Page>>> {
        self.scan_as_of(None, scans, reading.into())
    }

    /// As [`Self::scan`], but without the transaction's writes since `past`.
    pub async fn scan_as_of(
        &self,
        past: Option<&Past>,
        scans: &[Scan],
        reading: Reading,
    ) -> Result<Vec<Page>> {
        let mut pages = Vec::with_capacity(scans.len());
        let is_wide = scans.len() >= WIDE_LOOKUPS;
        let passes_over_rows = |it: &Scan| !it.bulk && (it.reduction.is_some() || !it.filters.is_empty());
        let may_divide = is_wide && passes_over_rows(&scans[0]) && !self.is_internal();
        while pages.len() < scans.len() {
            let rest = &scans[pages.len()..scans.len().min(pages.len() + LOOKUPS_AT_ONCE)];
            let part = may_divide.then(|| self.database.begin_part_of_wave(rest));
            let scans = &rest[..part.as_ref().map_or(rest.len(), |part| part.scans)];
            let lookup = |state: &State, scan: &Scan| {
                let writes = state.writes.visible(past, &scan.range.start);
                let filters = if writes.adds_within(&scan.range) { Vec::new() } else { scan.filters.clone() };
                // Our own writes can be laid only over whole rows.
                let reduction = scan.reduction.clone().filter(|_| !writes.any_within(&scan.range));
                let scan =
                    Scan { range: scan.range.clone(), limit: scan.limit.max(1), filters, reduction, ..*scan };
                (!scan.range.is_empty()).then_some(Lookup::Scan(scan))
            };
            let earlier = earlier_snapshot(reading);
            let answers = match scans[0].bulk || is_wide {
                true => rarely(|| self.look_up_as_step(scans, lookup, earlier)).await?,
                false => self.look_up(scans, lookup, earlier).await?,
            };
            let mut state = self.state();
            if let Some(part) = part {
                let cost = Cost::of_answers(answers.iter().flatten());
                self.database.background(|background, _, _| background.first_waves.end(part, cost));
                if scans.len() < rest.len() {
                    state.count_rows_passed_over(cost.rows());
                }
            }
            for (scan, answer) in scans.iter().zip(answers) {
                let Some(Answer::Page(mut page)) = answer else {
                    pages.push(Page::default());
                    continue;
                };
                state.count_page(scan, &page);
                state.writes.visible(past, &scan.range.start).shorten(scan, &mut page);
                let covered = covered(scan, &page);
                if state.statement_is_writing {
                    page.rows.iter().for_each(|(key, row)| state.row_sizes.note(key, row));
                }
                // Whether a row matches after this transaction's own delta cannot be told from what is stored.
                let is_selective = !state.tracking_stopped
                    && !state.writes.visible(past, &scan.range.start).adds_within(&covered);
                let selection = is_selective.then(|| Selection::of_page(scan, &page)).flatten();
                state.writes.visible(past, &scan.range.start).over_page(scan, &covered, &mut page);
                state.note_filtered(reading, &scan.filters, selection, || Target::Range(covered));
                pages.push(page);
            }
        }
        if let [Page { rows, .. }] = &pages[..]
            && matches!(reading, Reading::Columns(_))
            && scans[0].reduction.is_none()
            && self.intends_to_write(rows.iter().map(|(key, _)| key))
        {
            let keys = Vec::from_iter(rows.iter().map(|(key, _)| key.clone()));
            rarely(|| self.take_intention_locks(&keys, false)).await?;
        }
        Ok(pages)
    }

    /// About how much disk one replica of these keys takes. It does not count as a read.
    pub async fn size_bytes(&self, mut ranges: Vec<KeyRange>) -> Result<u64> {
        let mut total = 0;
        while !ranges.is_empty() {
            let asked = ranges.split_off(ranges.len().saturating_sub(LOOKUPS_AT_ONCE));
            for answer in self.look_up(&asked, |_, keys| Some(Lookup::Size(keys.clone())), None).await? {
                if let Some(Answer::Size { bytes, rest }) = answer {
                    total += bytes;
                    ranges.extend(rest);
                }
            }
        }
        Ok(total)
    }

    /// As [`Self::look_up`], for much at once. Once that has made its statement long, it goes in the background.
    async fn look_up_as_step<T>(
        &self,
        items: &[T],
        lookup: impl Fn(&State, &T) -> Option<Lookup>,
        earlier: Option<Epoch>,
    ) -> Result<Answers> {
        // The gateway's own transaction is either awaited, or part of a step that has had its turn.
        let is_step = governor::is_long() && !self.is_internal();
        let _permit = if is_step { Some(self.database.await_step_of_read().await) } else { None };
        let answers = self.look_up(items, lookup, earlier).await?;
        let cost = Cost::of_answers(answers.iter().flatten());
        if governor::is_long() {
            self.database.charge_step(cost);
        }
        cost.count_for_statement();
        Ok(answers)
    }

    /// Asks the cache, and then storage, about all the items at once, but for those that need no lookup. Only storage
    /// is asked about an `earlier` snapshot.
    async fn look_up<T>(
        &self,
        items: &[T],
        lookup: impl Fn(&State, &T) -> Option<Lookup>,
        earlier: Option<Epoch>,
    ) -> Result<Answers> {
        self.state().check_may_go_on()?;
        let (mut give_up, mut may_await_cache) = (None, true);
        'lookups: loop {
            if self.is_tentative() {
                let lookups: SmallVec<[_; 2]> = {
                    let state = self.state();
                    items.iter().filter_map(|item| lookup(&state, item)).collect()
                };
                let keys = lookups.iter().map(|it| if let Lookup::Key(key) = it { Some(key) } else { None });
                if !self.may_look_up(keys.clone()) {
                    self.read_ahead_if_quiet(keys);
                    self.confirm_snapshot().await?;
                }
            }
            let snapshot = self.working_snapshot().await?;
            let mark = self.state().writes.mark();
            let ahead = self.position_ahead().filter(|_| earlier.is_none());
            // The cache may end a page elsewhere than storage does, so its pages cannot be compared.
            let cached = (earlier.is_none() && ahead.is_none()).then_some(snapshot);
            let Some((mut answers, missing)) = self.look_in_cache(items, &lookup, cached, may_await_cache)
            else {
                may_await_cache = false;
                self.database.await_cache(snapshot).await;
                continue;
            };
            let (asked, began) = (missing.len(), self.database.now());
            let inflow_time_before = self.state().inflow.borrow().time;
            let pending: SmallVec<[_; 2]> = {
                let blocks_others = self.state().may_block_others();
                let State { nearby, waited, staged, copies, inflow, .. } = &mut *self.state();
                let mut read = |mut lookup| {
                    if let Some(earlier) = earlier.filter(|_| !copies.is_empty()) {
                        lookup = copies.redirect(lookup, earlier);
                    }
                    let known = match &lookup {
                        Lookup::Key(key) if items.len() <= prefetch::MOST_ROWS && earlier.is_none() => {
                            nearby.take(key)
                        }
                        _ => None,
                    };
                    known.unwrap_or_else(|| {
                        let epoch = staged.epoch_for(&lookup, earlier.unwrap_or(snapshot));
                        self.database.read(epoch, lookup, *waited, blocks_others, inflow)
                    })
                };
                missing.into_iter().map(|(place, lookup)| (place, read(lookup))).collect()
            };
            for (place, answer) in pending {
                match answer.await {
                    Err(error) if error == STORAGE_IS_SLOW && self.may_wait_longer(&mut give_up) => {
                        continue 'lookups;
                    }
                    answer => answers[place] = Some(answer?),
                }
            }
            self.confirm_catalog().await?;
            if let Some(position) = ahead {
                let answered =
                    |(item, answer): (_, _)| lookup(&self.state(), item).zip(Option::as_ref(answer));
                let answered = items.iter().zip(&answers).filter_map(answered).collect();
                rarely(|| self.check_same_at(position, answered)).await?;
            }
            // A cursor may have been left waiting here while later statements ran.
            let mut state = self.state();
            if let Some(earlier) = earlier.filter(|_| !state.copies.is_empty()) {
                for (item, answer) in items.iter().zip(&mut answers) {
                    if let Some((lookup, answer)) = lookup(&state, item).zip(answer.as_mut()) {
                        state.copies.restore(&lookup, earlier, answer);
                    }
                }
            }
            if asked > 0 {
                let arriving = state.inflow.borrow().time - inflow_time_before;
                state.count_exchange(began..self.database.now(), arriving, short_read::rows_in(&answers));
            }
            let source = if asked == 0 { "the gateway" } else { "storage" };
            state.trace.note(format_args!("{source} has answered {} lookups at {snapshot}", items.len()));
            if state.snapshot() == Some(snapshot) && state.writes.mark() == mark {
                return Ok(answers);
            }
        }
    }

    /// `None` if the cache would answer once it has caught up, and the caller `may_wait` for that.
    fn look_in_cache<T>(
        &self,
        items: &[T],
        lookup: impl Fn(&State, &T) -> Option<Lookup>,
        snapshot: Option<Epoch>,
        may_wait: bool,
    ) -> Option<(Answers, Unanswered)> {
        let (state, mut budget) = (self.state(), Budget::default());
        let (mut answers, mut missing) = (Answers::with_capacity(items.len()), Unanswered::new());
        for (place, item) in items.iter().enumerate() {
            answers.push(None);
            let Some(lookup) = lookup(&state, item) else { continue };
            let snapshot = snapshot.filter(|&snapshot| state.staged.epoch_for(&lookup, snapshot) == snapshot);
            let is_at_hand = |lookup: &_| matches!(lookup, Lookup::Key(key) if state.nearby.contains(key));
            let look = |snapshot| self.database.cache(|cache| cache.look_up(snapshot, &lookup, &mut budget));
            match snapshot.and_then(look) {
                Some(Found::Answer(answer)) => answers[place] = Some(answer),
                Some(Found::Behind) if may_wait && !is_at_hand(&lookup) => return None,
                _ => missing.push((place, lookup)),
            }
        }
        Some((answers, missing))
    }

    /// Whether lookups that have timed out are to be made again. The first call sets the time to `give_up`.
    fn may_wait_longer(&self, give_up: &mut Option<Time>) -> bool {
        let (now, config, mut state) = (self.database.now(), self.database.config(), self.state());
        if !state.statement_is_writing && !state.reads_patiently {
            return false;
        }
        let give_up = *give_up.get_or_insert(now + config.commit_timeout + config.read_timeout / 2);
        // The last try gets only what is left.
        state.waited =
            if now < give_up { config.read_timeout.saturating_sub(give_up - now) } else { Duration::ZERO };
        now < give_up
    }

    /// The commit fails, at any isolation level, if the row at `key` is [retired](Self::retire) first. Any other
    /// change of the row is free to pass: for the parent of a foreign key.
    pub fn require_existence(&self, key: &Key) {
        let target = Target::Key(existence_key(key));
        self.state().reads.push(Read { is_existence: true, ..Read::new(target, Columns::ALL, true) });
    }

    /// Must go with the removal of a row whose [existence](Self::require_existence) others may require.
    pub fn retire(&self, key: &Key) -> Result<()> {
        self.delete(existence_key(key))
    }

    /// The commit fails, at any isolation level, if these columns of this row change first.
    pub fn require(&self, key: Key, columns: Columns) {
        self.state().note(Reading::Required(columns), || Target::Key(key));
    }

    /// The same, for as long as the shared lock on `key` lasts.
    pub(crate) fn require_while_locked(&self, key: Key, sharing: Option<buffer::Sharing>) {
        let read = Read { is_of_lock: true, sharing, ..Read::new(Target::Key(key), Columns::ALL, true) };
        self.state().reads.push(read);
    }

    /// The commit fails, at any isolation level, if any key in this range is written or touched first.
    pub fn require_range(&self, range: KeyRange) {
        self.state().note(Reading::Required(Columns::ALL), || Target::Range(range));
    }

    /// Conflicts as a write of `key` would, but leaves whatever is stored there.
    pub fn touch(&self, key: &Key) {
        self.state().writes.touch(key);
    }

    pub fn put(&self, key: Key, row: Bytes) -> Result<()> {
        if row.len() > MAX_ROW_BYTES {
            return Err(Error::TooLarge("writes a row of more than 64 MiB"));
        }
        self.write(key, Write::Put(row))
    }

    pub fn delete(&self, key: Key) -> Result<()> {
        self.write(key, Write::Delete)
    }

    fn write(&self, key: Key, write: Write) -> Result<()> {
        let mut state = self.state();
        state.require_whole_rows(std::slice::from_ref(&key))?;
        state.writes.set(key, write);
        state.check_size()
    }

    /// Adds to a row that the transaction has just read, and needs no lock. If that read left the
    /// counters' columns out, other transactions may add to them at the same time.
    pub fn add(&self, key: Key, additions: &[Addition]) -> Result<()> {
        let mut state = self.state();
        assert_ne!(state.isolation, Isolation::ReadCommitted, "a delta to {key:?} could fail at commit");
        state.require_no_old_rows()?;
        let snapshot = state.snapshot().expect("the row has been read");
        let row_bytes = state.row_sizes.bytes_of(&key);
        let counted = (!state.counted.is_empty()).then(|| key.clone());
        state.writes.add(key, additions, snapshot, row_bytes);
        counted.map_or(Ok(()), |key| state.settle_delta(&key))?;
        state.check_size()
    }

    /// Sets columns of a row to which it has just [added](Self::add), still without a lock. They must be stored in
    /// the row, and be of a type that no counter has. Of several transactions' stamps, the last to commit stays.
    #[inline]
    pub fn stamp(&self, key: &Key, values: &[(u16, i128)]) {
        if !values.is_empty() {
            self.state().writes.stamp(key, values);
        }
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        if self.state().membership.has_role() {
            self.drop_out();
        }
        let state = &mut *self.state();
        state.retry.iter().for_each(|retry| retry.end(self.database.now()));
        self.learn(state, false);
        self.abandon_early_checks(state);
        self.leave_all_queues(state);
        for &table in &state.queue_entries.locked_tables {
            self.database.lockers(|lockers| lockers.leave(table, state.queue_entries.committed));
        }
        self.leave_litter(state);
    }
}

fn earlier_snapshot(reading: Reading) -> Option<Epoch> {
    if let Reading::Earlier(snapshot) = reading { Some(snapshot) } else { None }
}

/// The part of the scan's range that the page accounts for.
fn covered(scan: &Scan, page: &Page) -> KeyRange {
    let KeyRange { start, end } = &scan.range;
    let (start, end) = match &page.rest {
        None => (start, end),
        Some(rest) if scan.reverse => (&rest.end, end),
        Some(rest) => (start, &rest.start),
    };
    KeyRange { start: start.clone(), end: end.clone() }
}

/// A key beside the row's that holds nothing, and is written only when the row goes away. To lock it keeps
/// the row in existence, or keeps out those who would, and leaves the row free to be updated.
pub fn existence_key(row: &Key) -> Key {
    row.successor()
}

/// The inverse of [`existence_key`].
fn row_beside(existence_key: &Key) -> Key {
    Key::from(&existence_key[..existence_key.len() - 1])
}
