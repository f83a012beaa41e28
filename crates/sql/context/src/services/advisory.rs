//! Advisory locks, which migration tools take so that only one of them runs.
//!
//! Everybody queues for the lock's key. A transaction's lock is a lock on that key and a write of it, and a shared
//! one is a write that passes others of its kind. A session's lock is a row beside the key that names the session,
//! with a heartbeat that its gateway renews. Whoever has been granted the key waits there until that row is gone,
//! or its heartbeat has stopped.
//!
//! Invariant: no write commits under a lock that has been lost, however long its gateway was paused,
//! because each commit requires the row to name its session still. And whoever gets a lock sees all
//! that was committed under it before.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use catalog::{ADVISORY_LOCKS, Oid};
use planner::expression::AdvisoryRequest as Request;
use protocol::row::{self, Columns};
use protocol::{Epoch, Key, Time, timing};
use transaction::{LockMode, Reading, Transaction, Wait};
use types::{Error, Value, code};

use super::Services;
use crate::failure::{Failure, Outcome};

/// How long a gateway may be out of touch.
const LONGEST_SILENCE: Duration = Duration::from_secs(15);
const HEARTBEAT_EVERY: Duration = Duration::from_secs(3);
/// It counts from the last heartbeat, and has room for the next one's commit.
const LEASE: Duration = LONGEST_SILENCE.saturating_add(HEARTBEAT_EVERY).saturating_add(timing::STALL);
/// An epoch is about a millisecond.
const LEASE_EPOCHS: i128 = LEASE.as_millis() as i128;
/// How often a waiter looks again, and a gateway looks for locks to give up.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// To hold one more is an error.
const MOST_LOCKS: usize = 1024;
/// A transaction that holds this many locks on names, tables and numbers gets an error for another advisory one.
const MOST_LOCKS_OF_A_TRANSACTION: usize = 32_768;

/// A statement that has given locks up before its end may find them changed in every run, so it fails after this many.
const MOST_RUNS: u32 = 16;

/// One session's locks.
#[derive(Default)]
pub struct Locks {
    /// Names the session in its rows.
    token: u64,
    /// Each lock whose row may name the session.
    entries: RefCell<BTreeMap<Key, Entry>>,
    /// The locks that it has given up, and whose rows a failure may have left. Each has the time by which it would lapse.
    leftovers: RefCell<BTreeMap<Key, Time>>,
    /// What the running statement does to the counts, once it is sure not to be run again.
    tally: RefCell<Vec<(Key, i64)>>,
    /// The locks that it has taken and then had to give up before its end, each with the epoch at which that was done.
    freed: RefCell<BTreeMap<Key, Epoch>>,
    /// How often it has been run again since it first did so.
    runs: Cell<u32>,
    /// The session has ended. Until then it gives up its rows itself.
    is_abandoned: Cell<bool>,
    /// The last transaction changed a count, which no rollback undoes, so it cannot be run again.
    pub have_changed: Cell<bool>,
    /// The lock that the running statement is trying to get.
    awaited: RefCell<Option<Key>>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    /// How often it is held.
    count: i64,
    /// The sum of its changes in the tally.
    pending: i64,
    /// Its row is known to have been written for the session.
    is_taken: bool,
    /// A removal of that row has begun, and may yet commit.
    is_in_doubt: bool,
    /// The session has unlocked it, and has not learnt whether its own removal of the row committed.
    may_be_removed: bool,
    /// Whatever the count, the open transaction commits only under this lock.
    is_kept: bool,
    /// The same, for as long as the transaction [says so](Transaction::has_borrowed).
    is_borrowed: bool,
}

impl Entry {
    fn binds_transaction(&self) -> bool {
        self.is_kept || self.is_borrowed
    }

    /// As the running statement has left it so far.
    fn is_held(&self) -> bool {
        self.count + self.pending > 0 || self.binds_transaction()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Holder {
    Nobody,
    Lapsed,
    Us,
    /// With its token.
    Another(u64),
}

/// What is done to a session's row.
#[derive(Clone, Copy)]
enum Change {
    Renew,
    Remove,
    /// Unless the session has begun to take the lock again.
    RemoveLeftover,
}

/// Whose a lock is.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Session,
    Transaction,
    SharedTransaction,
}

fn lock_key(database: Oid, arguments: &[Value]) -> Key {
    let mut name = [&database.to_be_bytes()[..], &[arguments.len() as u8]].concat();
    arguments.iter().for_each(|argument| types::key::encode(argument, &mut name));
    Key::new(Key::bucket_for(&name), ADVISORY_LOCKS, &name)
}

/// The numbers that [`lock_key`] made this key of, if it is a lock's.
pub fn arguments(key: &Key) -> Option<Vec<i64>> {
    let name = key.table().filter(|&table| table == ADVISORY_LOCKS).map(|_| key.columns())?;
    let (&count, mut rest) = name.get(size_of::<Oid>()..)?.split_first()?;
    (0..count).map(|_| Some(types::key::decode(types::Type::INT8, &mut rest).ok()?.int())).collect()
}

/// Shows a session as waiting until it is dropped.
struct Awaiting<'a>(&'a Locks);

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        self.0.awaited.take();
    }
}

/// Apart from the lock's key, so that those who queue there hold up no change of the row.
fn row_key(lock: &Key) -> Key {
    Key::from(&[&lock[..], &[1]].concat()[..])
}

/// Apart from the lock's row, so that renewing it disturbs no commit.
fn heartbeat_key(lock: &Key) -> Key {
    Key::from(&[&lock[..], &[0]].concat()[..])
}

/// No database has the oid with which its name begins.
fn presence_of(token: u64) -> Key {
    let name = [&Oid::MIN.to_be_bytes()[..], &token.to_be_bytes()].concat();
    Key::new(Key::bucket_for(&name), ADVISORY_LOCKS, &name)
}

/// Whether the key stands for a session, and not for a lock.
pub(crate) fn is_presence(key: &Key) -> bool {
    key.table() == Some(ADVISORY_LOCKS) && key.columns().starts_with(&Oid::MIN.to_be_bytes())
}

fn number(stored: &Option<bytes::Bytes>) -> Option<i128> {
    match row::Cell::take(&mut stored.as_deref()?) {
        Ok(row::Cell::Number { mantissa, .. }) => Some(mantissa),
        _ => None,
    }
}

fn put_number(transaction: &Transaction, key: Key, number: u64) -> Outcome<()> {
    Ok(transaction.put(key, row::from_cells([row::Cell::Number { mantissa: number.into(), scale: 0 }]))?)
}

fn remove(transaction: &Transaction, key: &Key) -> Outcome<()> {
    transaction.delete(heartbeat_key(key))?;
    Ok(transaction.delete(row_key(key))?)
}

fn lost(entry: Entry) -> Failure {
    // The session no longer counts on the lock. Only this transaction cannot show that it had it.
    if entry.may_be_removed {
        let message = "could not confirm an advisory lock that this transaction has unlocked";
        return Error::new(code::SERIALIZATION_FAILURE, message).into();
    }
    let message = "an advisory lock was lost while this gateway was out of touch";
    Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into()
}

fn too_many() -> Failure {
    Error::new(code::PROGRAM_LIMIT_EXCEEDED, "too many advisory locks").into()
}

/// The session that calls an advisory lock function.
pub struct Caller<'a> {
    pub services: &'a Services,
    pub locks: &'a Rc<Locks>,
    pub database: Oid,
    pub lock_timeout: Option<Duration>,
    /// Its statement has waited for a row, and reads the others at this snapshot, which the transaction has left.
    pub reads_at: Option<Epoch>,
    /// Present for a routine's statement that can start afresh while the client's stands. It is set if that is due.
    pub starts_afresh: Option<&'a Cell<bool>>,
}

pub async fn call(
    caller: &Caller<'_>,
    transaction: &Transaction,
    request: Request,
    arguments: &[Value],
) -> Outcome<Value> {
    let (locks, key) = (caller.locks, lock_key(caller.database, arguments));
    let (changes, answer) = match request {
        Request::Lock { for_session, waits } => {
            let kind = if for_session { Kind::Session } else { Kind::Transaction };
            let got = acquire(caller, transaction, &key, kind, waits).await?;
            (vec![(key, i64::from(got && for_session))], if waits { "".into() } else { got.into() })
        }
        Request::Share { waits } => {
            let got = acquire(caller, transaction, &key, Kind::SharedTransaction, waits).await?;
            (Vec::new(), if waits { "".into() } else { got.into() })
        }
        Request::Unlock if locks.count(&key) > 0 => (vec![(key, -1)], true.into()),
        Request::Unlock => (Vec::new(), false.into()),
        Request::UnlockAll => {
            (locks.entries.borrow().keys().map(|key| (key.clone(), -locks.count(key))).collect(), "".into())
        }
    };
    for (key, change) in changes.into_iter().filter(|change| change.1 != 0) {
        locks.edit(&key, |entry| entry.pending += change);
        locks.tally.borrow_mut().push((key, change));
    }
    Ok(answer)
}

async fn acquire(
    caller: &Caller<'_>,
    transaction: &Transaction,
    key: &Key,
    kind: Kind,
    waits: bool,
) -> Outcome<bool> {
    let (services, locks) = (caller.services, caller.locks);
    if transaction.system_locks_held() >= MOST_LOCKS_OF_A_TRANSACTION {
        return Err(too_many());
    }
    transaction.note_lock_is_asked_for();
    if locks.has_already(services, key).await? {
        // To queue would be to wait behind those who wait for the session.
        if kind == Kind::SharedTransaction && share_at_once(transaction, key).await? {
            // Another session may have had the lock just before that, if this one had lost it.
            if locks.has_already(services, key).await? {
                return Ok(true);
            }
            return Err(transaction::Error::LockLost(key.clone()).into());
        }
        if kind != Kind::Session {
            locks.edit(key, |entry| entry.is_borrowed = true);
            transaction.borrow_lock(key);
        }
        return Ok(true);
    }
    if kind == Kind::Session {
        locks.make_room(services, key).await?;
    }
    let limit = if waits { caller.lock_timeout } else { Some(Duration::ZERO) };
    let deadline = limit.map_or(Time::NEVER, |limit| services.database.now() + limit);
    let mode = if kind == Kind::SharedTransaction { LockMode::SharedUpdate } else { LockMode::Update };
    let free_at = match await_freedom(caller, transaction, key, mode, deadline).await {
        Err(failure) if failure.is_lock_not_available() => {
            transaction.give_back_grant(key);
            transaction.note_lock_is_refused();
            let timeout = Error::new(code::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
            return if waits { Err(timeout.into()) } else { Ok(false) };
        }
        free_at => free_at?,
    };
    // The snapshot must show what earlier holders did. A lock grant proves nothing of that, since a new checker
    // grants locks before it has heard of any change. And a session that has had the row since the snapshot may have
    // gone ahead of that grant.
    let keys = [row_key(key), key.clone()];
    // To run the statement again for what it has itself done to the row would never end.
    let freed_at = locks.freed.borrow().get(key).copied().unwrap_or_default();
    if let Some(earlier) = caller.reads_at {
        let keeping = transaction.start_afresh_if_held(&keys, mode, earlier.max(freed_at), free_at);
        let kept = match caller.starts_afresh {
            Some(is_due) => transaction
                .lock_apart(keeping)
                .await
                .inspect_err(|it| is_due.set(*it == transaction::Error::Rerun)),
            None => keeping.await,
        };
        // The next run may wait for a new row, whose holder has still to take this lock.
        kept.inspect_err(|_| transaction.give_back_grant(key))?;
    }
    if kind == Kind::Session {
        transaction.catch_up_if_changed_after(&keys, freed_at, free_at).await?;
        let taken = async {
            locks.take(services, key).await?;
            // Otherwise a transaction may have found the lock free before the row was there.
            Ok(transaction.confirm_grant(key).await?)
        };
        if let Err(failure) = taken.await {
            // Whoever has the lock grant now would wait for the row, and our next try would queue behind that one.
            locks.remove_rows(services, &keys[1..], false, Some(timing::FAILURE_TIMEOUT)).await;
            return Err(failure);
        }
        locks.edit(key, |entry| entry.is_taken = true);
        transaction.give_back_grant(key);
        transaction.set_presence(locks.presence());
    } else {
        transaction.catch_up_if_changed_after(&keys[..1], freed_at, free_at).await?;
        // It has the grant, but may first queue for the rows of its deltas.
        let wait = if waits { caller.lock_timeout.map_or(Wait::Forever, Wait::For) } else { Wait::No };
        transaction.lock(&keys[1..], mode, wait).await?;
        // It is a real write, which is judged, and which the next holder meets, even if the transaction makes no other.
        if kind == Kind::Transaction {
            transaction.delete(key.clone())?;
        }
    }
    Ok(true)
}

/// Gives the transaction a shared lock of its own, ahead of those who wait for its session. Unlike the session's lock,
/// which it would otherwise borrow, that keeps out no other sharer once the session has unlocked.
async fn share_at_once(transaction: &Transaction, key: &Key) -> Outcome<bool> {
    if !transaction.has_locked(key) {
        transaction.share_ahead_of_holder(key, LockMode::SharedUpdate).await?;
    }
    let locked = transaction.lock(std::slice::from_ref(key), LockMode::SharedUpdate, Wait::No).await;
    match locked.map_err(Failure::from) {
        Err(failure) if failure.is_lock_not_available() => {
            transaction.give_back_grant(key);
            Ok(false)
        }
        locked => locked.map(|()| true),
    }
}

/// Takes the lock grant at `key`, and waits until no other session has the lock. Returns an epoch at which that was so.
async fn await_freedom(
    caller: &Caller<'_>,
    transaction: &Transaction,
    key: &Key,
    mode: LockMode,
    deadline: Time,
) -> Outcome<Epoch> {
    let (services, locks) = (caller.services, caller.locks);
    let wait = || match services.database.now() {
        _ if deadline == Time::NEVER => Wait::Forever,
        now if now < deadline => Wait::For(deadline - now),
        _ => Wait::No,
    };
    locks.awaited.replace(Some(key.clone()));
    let _awaiting = Awaiting(locks);
    transaction.acquire_fresh_grant(key, mode, wait()).await?;
    loop {
        let look = services.aside(async |look| {
            let holder = locks.holder(look, key).await?;
            // The row goes, so that its session commits nothing more under the lock.
            if holder == Holder::Lapsed {
                remove(look, key)?;
            }
            Ok((holder, look.snapshot().await?))
        });
        match look.await? {
            (Holder::Nobody | Holder::Us, epoch) => return Ok(epoch),
            (Holder::Lapsed, _) => {}
            (Holder::Another(_), _) if wait() == Wait::No => {
                return Err(transaction::Error::LockNotAvailable(key.clone()).into());
            }
            (Holder::Another(token), _) => {
                transaction.withdraw_lock_requests();
                transaction.wait_behind_presence(&presence_of(token), wait()).await?;
                transaction.note_wait_for_lock();
                transaction.aside(services.database.sleep(LOOK_EVERY)).await;
            }
        }
    }
}

impl Locks {
    pub fn new(token: u64) -> Rc<Locks> {
        Rc::new(Locks { token, ..Locks::default() })
    }

    #[inline]
    pub fn are_none(&self) -> bool {
        self.entries.borrow().is_empty()
    }

    /// The key that the session's transactions lock while they wait.
    pub fn presence(&self) -> Key {
        presence_of(self.token)
    }

    /// The session's locks for `pg_locks`, each with whether it is held or else waited for.
    pub(crate) fn report(&self) -> Vec<(Key, bool)> {
        let held = self.keys(|entry| entry.count > 0 || entry.binds_transaction());
        let awaited = self.awaited.borrow().clone().filter(|key| !held.contains(key));
        held.into_iter().map(|key| (key, true)).chain(awaited.map(|key| (key, false))).collect()
    }

    fn keys(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<Key> {
        self.entries.borrow().iter().filter(|(_, entry)| is_wanted(entry)).map(|it| it.0.clone()).collect()
    }

    fn entry(&self, key: &Key) -> Entry {
        self.entries.borrow().get(key).copied().unwrap_or_default()
    }

    fn edit(&self, key: &Key, edit: impl FnOnce(&mut Entry)) {
        self.entries.borrow_mut().get_mut(key).map(edit);
    }

    /// How often the lock is held, as the running statement has left it so far.
    fn count(&self, key: &Key) -> i64 {
        let entry = self.entry(key);
        entry.count + entry.pending
    }

    #[inline]
    pub(crate) fn mark(&self) -> usize {
        self.tally.borrow().len()
    }

    pub(crate) fn go_back_to(&self, mark: usize) {
        let tally = &mut *self.tally.borrow_mut();
        for (key, change) in tally.drain(mark.min(tally.len())..) {
            self.edit(&key, |entry| entry.pending -= change);
        }
        self.runs.update(|runs| runs + u32::from(!self.freed.borrow().is_empty()));
    }

    /// The statement has ended, with an error or without. If it `is_undone`, only its unlocks count.
    pub fn settle(&self, transaction: Option<&Transaction>, is_undone: bool) {
        for (key, entry) in &mut *self.entries.borrow_mut() {
            (entry.pending, entry.is_borrowed) = (0, transaction.is_some_and(|it| it.has_borrowed(key)));
        }
        self.freed.take();
        self.runs.take();
        let mut changes = BTreeMap::<Key, i64>::new();
        self.tally.take().into_iter().for_each(|(key, change)| *changes.entry(key).or_default() += change);
        for (key, change) in changes.into_iter().filter(|(_, change)| !is_undone || *change < 0) {
            self.edit(&key, |entry| entry.count = (entry.count + change).max(0));
            self.have_changed.set(true);
        }
    }

    #[inline]
    pub fn end_transaction(&self) {
        self.entries
            .borrow_mut()
            .values_mut()
            .for_each(|entry| (entry.is_kept, entry.is_borrowed) = (false, false));
    }

    pub fn unlock_all(&self) {
        self.entries.borrow_mut().values_mut().for_each(|entry| entry.count = 0);
    }

    /// The session has ended, and leaves its rows for its gateway to remove.
    pub(crate) fn abandon(&self) {
        self.is_abandoned.set(true);
        self.unlock_all();
        self.end_transaction();
    }

    /// At the snapshot of `transaction`. The read binds it to nothing.
    async fn holder(&self, transaction: &Transaction, key: &Key) -> Outcome<Holder> {
        let read = async |key| Ok::<_, Failure>(number(&transaction.get(&[key], Reading::Schema).await?[0]));
        let token = match read(row_key(key)).await? {
            None => return Ok(Holder::Nobody),
            Some(token) if token == self.token.into() => return Ok(Holder::Us),
            Some(token) => token as u64,
        };
        let heartbeat = read(heartbeat_key(key)).await?.unwrap_or(0);
        // A heartbeat from the future came with a restore by 0.4.0.
        let is_alive =
            (heartbeat..heartbeat + LEASE_EPOCHS).contains(&transaction.snapshot().await?.0.into());
        Ok(if is_alive { Holder::Another(token) } else { Holder::Lapsed })
    }

    async fn is_ours_now(&self, services: &Services, key: &Key) -> Outcome<bool> {
        services.aside(async |look| Ok(self.holder(look, key).await? == Holder::Us)).await
    }

    /// Whether the session has the lock's row. Fails if it believes that it holds the lock, and does not.
    async fn has_already(&self, services: &Services, key: &Key) -> Outcome<bool> {
        let entry = self.entry(key);
        if entry.is_in_doubt {
            // Of this write and the removal, only one can commit.
            self.change_ours(services, std::slice::from_ref(key), Change::Renew).await?;
            self.edit(key, |entry| entry.is_in_doubt = false);
        }
        if !entry.is_taken || self.is_ours_now(services, key).await? {
            if entry.may_be_removed {
                self.edit(key, |entry| entry.may_be_removed = false);
            }
            return Ok(entry.is_taken);
        }
        if entry.is_held() {
            // The error may be caught, and the transaction must not commit even then.
            self.edit(key, |entry| (entry.count, entry.is_kept) = (0, true));
            return Err(lost(entry));
        }
        self.edit(key, |entry| (entry.is_taken, entry.may_be_removed) = (false, false));
        Ok(false)
    }

    /// Comes before the session takes another lock. If it has too many rows, it gives up those that the running statement
    /// has taken and unlocked again, which otherwise last until that ends.
    async fn make_room(&self, services: &Services, key: &Key) -> Outcome<()> {
        if self.runs.get() > MOST_RUNS {
            self.have_changed.set(true);
            return Err(transaction::Error::Conflict(key.clone()).into());
        }
        if self.entries.borrow().len() < MOST_LOCKS {
            return Ok(());
        }
        if self.entries.borrow().values().filter(|entry| entry.is_held()).count() >= MOST_LOCKS {
            return Err(too_many());
        }
        let spare = self.keys(|entry| entry.count == 0 && !entry.is_held());
        if let Some(epoch) = self.remove_rows(services, &spare, true, None).await {
            self.freed.borrow_mut().extend(spare.into_iter().map(|key| (key, epoch)));
        }
        Ok(())
    }

    /// Makes the lock's row name this session. The caller has been granted its key, and has found it free.
    async fn take(self: &Rc<Locks>, services: &Services, key: &Key) -> Outcome<()> {
        // Noted first, since the row may be written even if we never hear that it was.
        self.entries.borrow_mut().entry(key.clone()).or_default();
        self.leftovers.borrow_mut().remove(key);
        services.lock_holders.borrow_mut().insert(self.token, self.clone());
        services.has_lock_holders.raise();
        let take = services.aside(async |transaction| {
            let is_free = matches!(self.holder(transaction, key).await?, Holder::Nobody | Holder::Us);
            if is_free {
                put_number(transaction, row_key(key), self.token)?;
                put_number(transaction, heartbeat_key(key), transaction.snapshot().await?.0)?;
            }
            Ok(is_free)
        });
        if take.await? { Ok(()) } else { Err(transaction::Error::LockLost(key.clone()).into()) }
    }

    /// Makes the commit depend on every lock under which the transaction may have worked.
    pub async fn fence(&self, services: &Services, transaction: &Transaction) -> Outcome<()> {
        let writes = transaction.changes_anything();
        let tallied = BTreeSet::from_iter(self.tally.borrow().iter().map(|(key, _)| key.clone()));
        for key in self.keys(|entry| entry.is_taken) {
            let (entry, is_in_tally) = (self.entry(&key), tallied.contains(&key));
            // A statement that only locks or unlocks has done nothing under the lock.
            let is_needed = entry.binds_transaction() || if is_in_tally { writes } else { entry.count > 0 };
            if !is_needed {
                continue;
            }
            if self.holder(transaction, &key).await? == Holder::Us {
                transaction.require(row_key(&key), Columns::ALL);
                continue;
            }
            // The snapshot may be older than the row.
            if writes {
                transaction.freeze(&row_key(&key), Wait::Forever).await?;
            }
            if !self.is_ours_now(services, &key).await? {
                self.edit(&key, |entry| *entry = Entry::default());
                return Err(lost(entry));
            }
        }
        Ok(())
    }

    /// Removes the rows of the locks that are no longer held. After a failure, the gateway goes on trying.
    ///
    /// A transaction that `is_open` may have worked under them. It is let off only for those that have lasted until now.
    /// The caller waits for no longer than its `patience`.
    pub async fn give_up(&self, services: &Services, is_open: bool, patience: Option<Duration>) {
        let keys = self.keys(|entry| entry.count == 0 && !entry.binds_transaction());
        self.remove_rows(services, &keys, is_open, patience).await;
    }

    /// Returns the epoch of the removal, if there was one.
    async fn remove_rows(
        &self,
        services: &Services,
        keys: &[Key],
        is_open: bool,
        patience: Option<Duration>,
    ) -> Option<Epoch> {
        if keys.is_empty() {
            return None;
        }
        // A caller that is dropped meanwhile leaves them to the gateway.
        keys.iter().for_each(|key| self.edit(key, |entry| entry.is_in_doubt = true));
        let removal = self.change_ours(services, keys, Change::Remove);
        let changed = match patience {
            Some(patience) => services.within(patience, removal).await,
            None => removal.await,
        };
        let has_failed = changed.is_err();
        let (removed, epoch) = changed.unwrap_or_default();
        for key in keys {
            if is_open && self.entry(key).is_taken && !removed.contains(key) {
                self.edit(key, |entry| (entry.is_kept, entry.may_be_removed) = (true, has_failed));
            } else {
                let was_known = self.entries.borrow_mut().remove(key).is_some();
                if was_known && has_failed {
                    self.leftovers.borrow_mut().insert(key.clone(), services.database.now() + LEASE);
                }
            }
        }
        epoch
    }

    /// Runs beside the session, which may take one of the locks again.
    async fn remove_leftovers(&self, services: &Services) {
        let tried = self.leftovers.borrow().clone();
        if tried.is_empty() {
            return;
        }
        let keys = Vec::from_iter(tried.keys().cloned());
        let failure = self.change_ours(services, &keys, Change::RemoveLeftover).await.err();
        let now = services.database.now();
        // Epochs, and so leases, may stand still in an outage.
        let stays = |lapse| failure.as_ref().is_some_and(|it| it.is_timeout() || now < lapse);
        self.leftovers.borrow_mut().retain(|key, lapse| tried.get(key) != Some(lapse) || stays(*lapse));
    }

    /// Returns the keys for which it is known to have done so, and when.
    async fn change_ours(
        &self,
        services: &Services,
        keys: &[Key],
        change: Change,
    ) -> Outcome<(Vec<Key>, Option<Epoch>)> {
        let changed = services.aside_with_epoch(async |transaction| {
            let mut ours = Vec::new();
            for key in keys {
                let holder = self.holder(transaction, key).await?;
                match (holder, change) {
                    (Holder::Us, Change::Renew) => {
                        put_number(transaction, heartbeat_key(key), transaction.snapshot().await?.0)?
                    }
                    (Holder::Us, Change::Remove) => remove(transaction, key)?,
                    // The commit that takes it may still be under way. Of that and this write, only one can commit.
                    (Holder::Nobody, Change::Remove) if !self.entry(key).is_taken => {
                        remove(transaction, key)?
                    }
                    // A taking that begins after this look commits after the snapshot, and so meets this write.
                    (Holder::Us | Holder::Nobody, Change::RemoveLeftover)
                        if self.leftovers.borrow().contains_key(key) =>
                    {
                        remove(transaction, key)?
                    }
                    _ => {}
                }
                ours.extend((holder == Holder::Us).then(|| key.clone()));
            }
            Ok(ours)
        });
        changed.await
    }
}

impl Services {
    /// Renews the locks of living sessions, and gives up those of the others. Never returns.
    pub async fn tend_locks(&self) {
        let mut last_heartbeat = self.database.now();
        loop {
            poll_fn(|task| self.has_lock_holders.poll(task)).await;
            self.database.sleep(LOOK_EVERY).await;
            let is_due = self.database.now() >= last_heartbeat + HEARTBEAT_EVERY;
            last_heartbeat = if is_due { self.database.now() } else { last_heartbeat };
            let holders: Vec<_> = self.lock_holders.borrow().values().cloned().collect();
            futures_util::future::join_all(holders.iter().map(|locks| self.tend(locks, is_due))).await;
            self.lock_holders
                .borrow_mut()
                .retain(|_, locks| !locks.are_none() || !locks.leftovers.borrow().is_empty());
            if self.lock_holders.borrow().is_empty() {
                self.has_lock_holders.lower();
            }
        }
    }

    async fn tend(&self, locks: &Locks, renew: bool) {
        if locks.is_abandoned.get() {
            locks.give_up(self, false, None).await;
        }
        if renew {
            let keys: Vec<_> = locks.keys(|_| true);
            _ = locks.change_ours(self, &keys, Change::Renew).await;
        }
        locks.remove_leftovers(self).await;
    }
}
