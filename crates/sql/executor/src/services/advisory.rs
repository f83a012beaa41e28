//! Advisory locks, which migration tools take so that only one of them runs.
//!
//! A transaction's lock is a write of the lock's key, and a shared one is a write that passes others of its kind. A session's lock is a row there that names the
//! session, with a pulse beside it that its gateway renews. A lock whose pulse has stopped is free.
//!
//! Invariant: no write commits under a lock that has been lost, however long its gateway was paused,
//! because each commit requires the row to name its session still. And whoever gets a lock sees all
//! that was committed under it before.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::time::Duration;

use catalog::{ADVISORY_LOCKS, Oid};
use planner::expression::AdvisoryRequest as Request;
use protocol::row::{self, Columns};
use protocol::{Key, Time};
use transaction::{LockMode, Reading, Transaction, Wait};
use types::{Error, Value, code};

use super::Services;
use crate::failure::{Failure, Outcome};

/// An epoch is about a millisecond.
const LEASE_EPOCHS: i128 = 15_000;
const PULSE_EVERY: Duration = Duration::from_secs(3);
/// How often a waiter looks again, and a gateway looks for locks to give up.
const LOOK_EVERY: Duration = Duration::from_millis(50);
/// One more is an error.
const MOST_LOCKS: usize = 1024;
/// A transaction that holds this many locks on names, tables and numbers gets an error for another advisory one.
const MOST_LOCKS_OF_A_TRANSACTION: usize = 32_768;

/// What a statement will do to its session's counts if it succeeds. It may be run more than once.
pub type Tally = RefCell<Vec<(Key, i64)>>;

/// One session's locks.
#[derive(Default)]
pub struct Locks {
    /// Names the session in its rows.
    token: u64,
    /// Each lock whose row may name the session, and how often it is held. At zero it is to be given up.
    counts: RefCell<BTreeMap<Key, i64>>,
    /// The open transaction has locked or unlocked, so nothing is given up before it ends.
    pub in_use: Cell<bool>,
    /// The last transaction changed a count, which no rollback undoes, so it cannot be run again.
    pub have_changed: Cell<bool>,
    /// The lock that the running statement is trying to get.
    awaited: RefCell<Option<Key>>,
    /// Keeps taking a row and giving it up apart.
    turn: futures_util::lock::Mutex<()>,
}

#[derive(PartialEq)]
enum Holder {
    Nobody,
    Lapsed,
    Us,
    Another,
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

/// Apart from the lock's row, so that renewing it disturbs no commit.
fn pulse_key(lock: &Key) -> Key {
    Key::from(&[&lock[..], &[0]].concat()[..])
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
    transaction.delete(pulse_key(key))?;
    Ok(transaction.delete(key.clone())?)
}

/// False if another transaction has the key and `wait` has run out.
async fn claim(transaction: &Transaction, key: &Key, mode: LockMode, wait: Wait) -> Outcome<bool> {
    let keys = std::slice::from_ref(key);
    // A session's lock is its row, and the turn at its key only orders those who take it.
    let claimed = match mode {
        LockMode::Write | LockMode::Share => transaction.hint(keys, mode, wait).await,
        _ => transaction.lock(keys, mode, wait).await,
    };
    match claimed {
        Err(transaction::Error::LockNotAvailable(_)) => Ok(false),
        locked => Ok(locked.map(|()| true)?),
    }
}

/// The session that calls an advisory lock function.
pub struct Caller<'a> {
    pub services: &'a Services,
    pub locks: &'a Rc<Locks>,
    pub database: Oid,
    pub lock_timeout: Option<Duration>,
}

pub async fn call(
    caller: &Caller<'_>,
    transaction: &Transaction,
    request: Request,
    arguments: &[Value],
    tally: &Tally,
) -> Outcome<Value> {
    let (locks, key) = (caller.locks, lock_key(caller.database, arguments));
    locks.in_use.set(true);
    transaction.note_lock_is_asked_for();
    let count = |key: &Key| {
        let changes: i64 =
            tally.borrow().iter().filter(|change| change.0 == *key).map(|change| change.1).sum();
        locks.counts.borrow().get(key).unwrap_or(&0) + changes
    };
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
        Request::Unlock if count(&key) > 0 => (vec![(key, -1)], true.into()),
        Request::Unlock => (Vec::new(), false.into()),
        Request::UnlockAll => {
            (locks.counts.borrow().keys().map(|key| (key.clone(), -count(key))).collect(), "".into())
        }
    };
    tally.borrow_mut().extend(changes.into_iter().filter(|change| change.1 != 0));
    Ok(answer)
}

async fn acquire(
    caller: &Caller<'_>,
    transaction: &Transaction,
    key: &Key,
    kind: Kind,
    waits: bool,
) -> Outcome<bool> {
    if transaction.system_locks_held() >= MOST_LOCKS_OF_A_TRANSACTION {
        return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "too many advisory locks").into());
    }
    let (services, locks) = (caller.services, caller.locks);
    let limit = if waits { caller.lock_timeout } else { Some(Duration::ZERO) };
    let deadline = limit.map_or(Time::NEVER, |limit| services.database.now() + limit);
    locks.awaited.replace(Some(key.clone()));
    let _awaiting = Awaiting(locks);
    loop {
        let holder = match kind {
            Kind::Session => locks.take(services, key).await?,
            _ => services.aside(async |look| locks.evict_lapsed(look, key).await).await?,
        };
        // The claim moves our snapshot past the last holder's commits, and has the statement run again.
        let mode = match kind {
            Kind::Session => LockMode::Share,
            Kind::SharedTransaction if holder != Holder::Us => LockMode::SharedUpdate,
            _ => LockMode::Update,
        };
        let wait =
            limit.map_or(Wait::Forever, |limit| if limit.is_zero() { Wait::No } else { Wait::For(limit) });
        if holder != Holder::Another && claim(transaction, key, mode, wait).await? {
            // But a claim proves nothing: a new checker gives turns before it has heard of any change.
            // So a transaction's lock is a real write, judged even if the transaction makes no other.
            if holder != Holder::Us && kind == Kind::Transaction {
                remove(transaction, key)?;
            } else if kind == Kind::Session
                && locks.holder(transaction, key, Reading::Untracked).await? != Holder::Us
            {
                return Err(transaction::Error::Conflict(key.clone()).into());
            }
            return Ok(true);
        }
        match services.database.now() >= deadline {
            true if waits => {
                return Err(
                    Error::new(code::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout").into()
                );
            }
            true => return Ok(false),
            false => {
                transaction.withdraw_claims();
                services.database.sleep(LOOK_EVERY).await;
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
        self.counts.borrow().is_empty()
    }

    /// The session's locks for `pg_locks`, each with whether it is held or else waited for.
    pub(crate) fn report(&self) -> Vec<(Key, bool)> {
        let held = self.keys(true);
        let awaited = self.awaited.borrow().clone().filter(|key| !held.contains(key));
        held.into_iter().map(|key| (key, true)).chain(awaited.map(|key| (key, false))).collect()
    }

    pub(crate) fn settle(&self, tally: &Tally) {
        for (key, change) in tally.take() {
            *self.counts.borrow_mut().entry(key).or_default() += change;
            self.have_changed.set(true);
        }
    }

    pub fn unlock_all(&self) {
        self.counts.borrow_mut().values_mut().for_each(|count| *count = 0);
    }

    async fn holder(&self, transaction: &Transaction, key: &Key, reading: Reading) -> Outcome<Holder> {
        let named = number(&transaction.get(std::slice::from_ref(key), reading).await?[0]);
        if named.is_none_or(|token| token == self.token.into()) {
            return Ok(named.map_or(Holder::Nobody, |_| Holder::Us));
        }
        let pulse = number(&transaction.get(&[pulse_key(key)], Reading::Untracked).await?[0]).unwrap_or(0);
        // A pulse from the future came with a backup.
        let is_alive = (pulse..pulse + LEASE_EPOCHS).contains(&transaction.snapshot().await?.0.into());
        Ok(if is_alive { Holder::Another } else { Holder::Lapsed })
    }

    /// Removes the row of a session whose pulse has stopped, so that it commits nothing more under the lock.
    async fn evict_lapsed(&self, transaction: &Transaction, key: &Key) -> Outcome<Holder> {
        match self.holder(transaction, key, Reading::Untracked).await? {
            Holder::Lapsed if claim(transaction, key, LockMode::Write, Wait::No).await? => {
                remove(transaction, key).map(|()| Holder::Nobody)
            }
            Holder::Lapsed => Ok(Holder::Another),
            holder => Ok(holder),
        }
    }

    /// Makes the lock's row name this session, unless another holds it.
    async fn take(self: &Rc<Locks>, services: &Services, key: &Key) -> Outcome<Holder> {
        let _turn = self.turn.lock().await;
        if self.counts.borrow().len() >= MOST_LOCKS {
            return Err(Error::new(code::PROGRAM_LIMIT_EXCEEDED, "too many advisory locks").into());
        }
        // Noted first, since the row may be written even if we never hear that it was.
        self.counts.borrow_mut().entry(key.clone()).or_default();
        services.lock_holders.borrow_mut().insert(self.token, self.clone());
        services.has_lock_holders.raise();
        let take = services.aside(async |transaction| {
            match self.holder(transaction, key, Reading::Untracked).await? {
                Holder::Nobody | Holder::Lapsed
                    if claim(transaction, key, LockMode::Write, Wait::No).await? =>
                {
                    put_number(transaction, key.clone(), self.token)?;
                    put_number(transaction, pulse_key(key), transaction.snapshot().await?.0)
                        .map(|()| Holder::Us)
                }
                Holder::Us => Ok(Holder::Us),
                _ => Ok(Holder::Another),
            }
        });
        take.await
    }

    fn keys(&self, held: bool) -> Vec<Key> {
        self.counts
            .borrow()
            .iter()
            .filter(|(_, count)| (**count > 0) == held)
            .map(|(key, _)| key.clone())
            .collect()
    }

    /// Makes the commit depend on every lock that the session believes it has.
    pub async fn fence(&self, transaction: &Transaction) -> Outcome<()> {
        for key in self.keys(true) {
            if self.holder(transaction, &key, Reading::Required(Columns::ALL)).await? != Holder::Us {
                self.counts.borrow_mut().remove(&key);
                let message = "an advisory lock was lost while this gateway was out of touch";
                return Err(Failure::Sql(Error::new(code::OBJECT_NOT_IN_PREREQUISITE_STATE, message)));
            }
        }
        Ok(())
    }

    /// Removes the rows of the locks that are no longer held. After a failure, they lapse.
    pub async fn give_up(&self, services: &Services) {
        let _turn = self.turn.lock().await;
        let keys = if self.in_use.get() { Vec::new() } else { self.keys(false) };
        self.counts.borrow_mut().retain(|key, _| !keys.contains(key));
        self.change_ours(services, &keys, async |transaction, key| remove(transaction, key)).await;
    }

    async fn change_ours(
        &self,
        services: &Services,
        keys: &[Key],
        change: impl AsyncFn(&Transaction, &Key) -> Outcome<()>,
    ) {
        let _ = services
            .aside(async |transaction| {
                for key in keys {
                    if self.holder(transaction, key, Reading::Untracked).await? == Holder::Us {
                        change(transaction, key).await?;
                    }
                }
                Ok(())
            })
            .await;
    }
}

impl Services {
    /// Renews the locks of living sessions, and gives up the rest. Never returns.
    pub async fn tend_locks(&self) {
        let mut last_pulse = self.database.now();
        loop {
            poll_fn(|task| self.has_lock_holders.poll(task)).await;
            self.database.sleep(LOOK_EVERY).await;
            let is_due = self.database.now() >= last_pulse + PULSE_EVERY;
            last_pulse = if is_due { self.database.now() } else { last_pulse };
            let holders: Vec<_> = self.lock_holders.borrow().values().cloned().collect();
            futures_util::future::join_all(holders.iter().map(|locks| self.tend(locks, is_due))).await;
            self.lock_holders.borrow_mut().retain(|_, locks| !locks.are_none());
            if self.lock_holders.borrow().is_empty() {
                self.has_lock_holders.lower();
            }
        }
    }

    async fn tend(&self, locks: &Locks, renew: bool) {
        locks.give_up(self).await;
        if renew {
            let keys: Vec<_> = locks.counts.borrow().keys().cloned().collect();
            let pulse = async |transaction: &Transaction, key: &Key| {
                put_number(transaction, pulse_key(key), transaction.snapshot().await?.0)
            };
            locks.change_ours(self, &keys, pulse).await;
        }
    }
}
