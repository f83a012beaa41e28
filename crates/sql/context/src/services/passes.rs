//! Passes, by which a busy role's statements need not ask whether a right has been revoked.
//!
//! Once a gateway asks often for one role, each thread that has to ask commits a row with the [`Terms`] on which it relies. From then on it is the
//! author of a REVOKE who [waits](recall), until no row is left that gives more than the catalog does.
//!
//! Invariant: a statement goes by a pass only while its row exists, only if the row has all the rights of its transaction's
//! catalog, and only if that transaction knows every change of schema up to the row's commit. So a REVOKE is either known
//! to the statement, or later than the row, which its author then finds. Clocks decide only who has a pass.

mod demand;
mod recall;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use catalog::pass::Terms;
use catalog::{Catalog, Oid};
use futures_util::future::select;
use protocol::{ClusterVersion, Epoch, Key, Node, NodeId, TableId, Time, codec, timing};
use transaction::Transaction;

pub use self::demand::Demand;
use super::Services;
use crate::client::Signal;
use crate::failure::Outcome;

/// A pass is earned by this many questions of one gateway within a [`PERIOD`].
pub const QUESTIONS_FOR_A_PASS: u32 = 128;
/// It is given back after a whole period in which its thread has not used it, or its gateway has had less than an eighth
/// of that many statements.
const PERIOD: Duration = Duration::from_secs(5);
/// Further users of one thread, and further objects of one pass, ask every time.
const MOST_USERS: usize = 256;
const MOST_OBJECTS: usize = 4096;

/// Who holds a thread's passes.
#[derive(Clone, Copy, Debug)]
pub struct PassHolder {
    pub gateway: NodeId,
    /// Processes of one gateway have the same seat only if each has ended before the next began.
    pub seat: u64,
    /// Drawn when the process starts.
    pub process: u64,
    /// One thread of a process clears away what earlier processes in its seat have left.
    pub clears_seat: bool,
    /// [`QUESTIONS_FOR_A_PASS`], but in simulations.
    pub questions: u32,
}

/// A database, and the roles that a session has logged in as, is authorized as, and acts as.
pub(crate) type User = (Oid, [Oid; 3]);

/// Those of one thread.
#[derive(Default)]
pub struct Passes {
    accounts: RefCell<BTreeMap<User, Rc<Account>>>,
    has_work: Signal,
    has_cleared_seat: Cell<bool>,
    /// When the thread was told that its process is about to stop.
    retired_at: Cell<Option<Time>>,
    /// The rows for which a REVOKE of this thread has waited long, as they were then.
    overdue: RefCell<BTreeMap<Key, Bytes>>,
    pub(crate) statements: Cell<u64>,
}

struct Account {
    /// Never used for another account, so nothing that is late can disturb a later pass.
    key: Key,
    period_began: Cell<Time>,
    /// It has had a statement in this period.
    is_used: Cell<bool>,
    /// The statements that have gone by its pass, and that the [`Demand`] has yet to hear of.
    uncounted: Cell<u32>,
    /// What that last said.
    demand: Cell<u32>,
    /// The objects that those which asked have needed.
    wanted: RefCell<BTreeSet<Oid>>,
    pass: RefCell<Option<Rc<Pass>>>,
    may_have_row: Cell<bool>,
    is_closing: Cell<bool>,
}

pub(crate) struct Pass {
    pub terms: Terms,
    /// Its row has not begun to be replaced or deleted.
    pub is_held: Cell<bool>,
    /// The epoch of its row's commit.
    since: Epoch,
    /// The newest schema version that is known to give these very terms.
    confirmed: Cell<Epoch>,
    /// The schema version that a statement last had, and whether that gives these very terms.
    last_fit: Cell<(Epoch, bool)>,
}

/// What a transaction knows of the rights.
pub(crate) struct Knowledge<'a> {
    /// That of its snapshot, and the schema version there.
    pub catalog: &'a Catalog,
    pub version: Epoch,
    /// No right has been lost up to here.
    pub until: Epoch,
}

impl PassHolder {
    /// The keys of all passes begin so. Other keys of their table begin with a later byte.
    fn prefix(parts: &[u64]) -> Key {
        let bytes = parts.iter().flat_map(|part| part.to_be_bytes());
        Key::new(0, TableId::PASSES, &Vec::from_iter([0].into_iter().chain(bytes)))
    }

    /// The gateway and the process in the key of a pass.
    fn named_in(key: &Key) -> Option<(NodeId, u64)> {
        match key.get(Key::PREFIX_LENGTH + 1..)?.as_chunks().0 {
            &[gateway, _, process, _] => {
                Some((NodeId(u64::from_be_bytes(gateway)), u64::from_be_bytes(process)))
            }
            _ => None,
        }
    }
}

impl Account {
    fn drop_pass(&self) {
        self.pass.take().inspect(|pass| pass.is_held.set(false));
    }

    fn want(&self, needs: &[Oid]) {
        let (pass, wanted) = (self.pass.borrow(), &mut *self.wanted.borrow_mut());
        if pass.as_ref().map_or(0, |it| it.terms.objects().len()) + wanted.len() + needs.len() <= MOST_OBJECTS
        {
            wanted.extend(needs.iter().filter(|&&it| pass.as_ref().is_none_or(|pass| !pass.terms.cover(it))));
        }
    }
}

impl Passes {
    /// The next pass of `user`, if it gets one, is to cover these objects too.
    pub(crate) fn want(&self, user: &User, needs: &[Oid]) {
        self.account(user).inspect(|account| account.want(needs));
    }

    fn account(&self, user: &User) -> Option<Rc<Account>> {
        self.accounts.borrow().get(user).cloned()
    }

    pub(crate) fn of(&self, user: &User) -> Option<Rc<Pass>> {
        self.accounts.borrow().get(user)?.pass.borrow().clone()
    }

    /// The pass by which a statement that `needs` these objects may run without asking.
    pub(crate) fn admit(&self, user: &User, needs: &[Oid], known: Knowledge) -> Option<Rc<Pass>> {
        let account = self.account(user)?;
        let pass = account.pass.borrow().clone()?;
        if known.until < pass.since || !needs.iter().all(|&object| pass.terms.cover(object)) {
            return None;
        }
        // After a GRANT the catalog has a right that the row lacks, and whose loss nobody would wait for.
        let fits = match pass.last_fit.get() {
            (version, fits) if version == known.version => fits,
            _ => Terms::new(known.catalog, user.1, pass.terms.objects()).as_ref() == Some(&pass.terms),
        };
        pass.last_fit.set((known.version, fits));
        // Other work may have run meanwhile.
        let admits = fits && pass.is_held.get();
        account.uncounted.update(|count| count.saturating_add(admits.into()));
        self.statements.update(|count| count + u64::from(admits));
        admits.then_some(pass)
    }

    /// Somebody has changed the schema, and may be waiting for a pass.
    pub fn heed(&self) {
        self.has_cleared_seat.set(false);
        self.has_work.raise();
    }

    pub fn metrics(&self) -> Vec<(String, u64)> {
        let held = self.accounts.borrow().values().filter(|it| it.may_have_row.get()).count();
        let overdue = BTreeSet::from_iter(self.overdue.borrow().keys().filter_map(PassHolder::named_in));
        let overdue = overdue.into_iter().map(|(gateway, process)| {
            (format!("gateway_overdue_passes{{holder=\"{gateway}/{process:016x}\"}}"), 1)
        });
        [("gateway_passes", held as u64), ("gateway_passed_statements_total", self.statements.get())]
            .map(|(name, value)| (name.to_owned(), value))
            .into_iter()
            .chain(overdue)
            .collect()
    }
}

impl Services {
    /// Counts a question that a pass for `needs` would have saved.
    pub(crate) fn count_question(&self, user: User, needs: &[Oid]) {
        let (passes, Some(holder)) = (&self.passes, self.host.holder()) else { return };
        let account = match passes.account(&user) {
            Some(account) => account,
            None if passes.accounts.borrow().len() >= MOST_USERS || !self.may_hold_passes(holder) => return,
            None => {
                let account = Rc::new(Account {
                    key: PassHolder::prefix(&[
                        holder.gateway.0,
                        holder.seat,
                        holder.process,
                        self.host.random(),
                    ]),
                    period_began: self.database.now().into(),
                    is_used: Cell::new(false),
                    uncounted: Cell::new(0),
                    demand: Cell::new(0),
                    wanted: RefCell::default(),
                    pass: RefCell::default(),
                    may_have_row: Cell::new(false),
                    is_closing: Cell::new(false),
                });
                passes.accounts.borrow_mut().insert(user, account.clone());
                passes.has_work.raise();
                account
            }
        };
        account.want(needs);
        let demand_before = account.demand.get();
        self.count_statements(user, &account, 1);
        if (demand_before + 1..=account.demand.get()).contains(&holder.questions) {
            passes.has_work.raise();
        }
    }

    fn count_statements(&self, user: User, account: &Account, statements: u32) {
        account.is_used.update(|it| it || statements > 0);
        account.demand.set(self.demand.add(user, statements, self.host.now_micros()));
    }

    /// A pass is of no use to a role that keeps losing rights, and only holds up those who take them. So it counts anew.
    pub(crate) fn note_loss(&self, user: &User) {
        if self.passes.account(user).is_some_and(|it| !it.may_have_row.get()) {
            self.demand.forget(user);
        }
    }

    fn may_hold_passes(&self, holder: PassHolder) -> bool {
        let topology = self.database.topology();
        // A gateway of an earlier version would not wait for a pass.
        topology.cluster_version >= ClusterVersion::V10
            && !topology.nodes.get(&holder.gateway).is_some_and(|it| it.draining)
            && self.passes.retired_at.get().is_none()
            && !self.is_sealed()
    }

    /// Has the thread give back its passes for good. Returns whether its process need wait for that no longer.
    pub fn retire_passes(&self) -> bool {
        let (passes, now) = (&self.passes, self.database.now());
        let since = passes.retired_at.get().unwrap_or(now);
        passes.retired_at.set(Some(since));
        passes.has_work.raise();
        now - since > timing::STEP_TIMEOUT
            || !passes.accounts.borrow().values().any(|it| it.may_have_row.get())
    }

    /// Never returns. Whatever fails is tried again in the next round.
    pub async fn tend_passes(&self) {
        let (passes, Some(holder)) = (&self.passes, self.host.holder()) else {
            return std::future::pending().await;
        };
        loop {
            passes.has_work.lower();
            let accounts = passes.accounts.borrow().clone();
            for (user, account) in accounts {
                self.tend_account(holder, user, &account).await;
            }
            if holder.clears_seat && !passes.has_cleared_seat.replace(true) {
                // Whoever waits for such a pass tells us again.
                _ = self.clear_seat(holder).await;
            }
            _ = self.review_overdue_passes().await;
            let work = pin!(poll_fn(|task| passes.has_work.poll(task)));
            if passes.accounts.borrow().is_empty() && passes.overdue.borrow().is_empty() {
                work.await;
            } else {
                select(work, pin!(self.database.sleep(timing::STALL))).await;
            }
        }
    }

    async fn tend_account(&self, holder: PassHolder, user: User, account: &Account) {
        let now = self.database.now();
        self.count_statements(user, account, account.uncounted.take());
        let is_earned = account.is_used.get() && account.demand.get() >= holder.questions;
        if now - account.period_began.get() >= PERIOD {
            account.period_began.set(now);
            let is_busy = account.is_used.take() && account.demand.get() >= holder.questions.div_ceil(8);
            account.is_closing.update(|it| it || !(is_earned || is_busy && account.may_have_row.get()));
        }
        let is_due = match &*account.pass.borrow() {
            Some(pass) => {
                self.database.knows_change_after(pass.confirmed.get()) || !account.wanted.borrow().is_empty()
            }
            None => is_earned,
        };
        let stays = !account.is_closing.get()
            && self.may_hold_passes(holder)
            && (!is_due || self.renew_pass(user, account).await.unwrap_or(false));
        if stays {
            return;
        }
        account.is_closing.set(true);
        self.stop_using(user, account).await;
        // A commit of the row whose outcome is unknown conflicts with this one, and so cannot come after it.
        if !account.may_have_row.get() || self.delete_rows(std::slice::from_ref(&account.key)).await.is_ok() {
            self.passes.accounts.borrow_mut().remove(&user);
        }
    }

    /// Due before its row gives less. A machine that is resumed from an image would have forgotten that.
    async fn stop_using(&self, (_, [login, ..]): User, account: &Account) {
        account.drop_pass();
        if account.may_have_row.get() {
            self.host.outdate_images(login).await;
        }
    }

    /// Gives the account a pass on the terms of the present. False if its role is gone.
    async fn renew_pass(&self, (database, actors): User, account: &Account) -> Outcome<bool> {
        let (held, wanted) = (account.pass.borrow().clone(), account.wanted.borrow().clone());
        let look = async |reader: &Transaction| {
            let objects = held.iter().flat_map(|it| it.terms.objects()).chain(wanted.iter().copied());
            let catalog = self.catalog(reader, database).await?;
            let is_broken = held.as_ref().is_some_and(|it| it.terms.are_broken_in(&catalog));
            Ok((reader.schema_version().await?, Terms::new(&catalog, actors, objects), is_broken))
        };
        let (version, Some(terms), is_broken) = self.aside(look).await? else { return Ok(false) };
        if let Some(held) = held.filter(|held| held.terms == terms) {
            held.confirmed.set(version);
        } else {
            // To replace the row tells the author of a REVOKE that the old terms are no longer used.
            if is_broken {
                self.stop_using((database, actors), account).await;
            }
            account.drop_pass();
            account.may_have_row.set(true);
            let row = Bytes::from(codec::named::encode(&terms));
            let put = async |writer: &Transaction| Ok(writer.put(account.key.clone(), row.clone())?);
            let since = self.aside_with_epoch(put).await?.1.expect("it has written a row");
            let pass = Pass {
                terms,
                is_held: true.into(),
                since,
                confirmed: version.into(),
                last_fit: Cell::new((version, true)),
            };
            account.pass.replace(Some(Rc::new(pass)));
        }
        account.wanted.borrow_mut().retain(|object| !wanted.contains(object));
        Ok(true)
    }

    async fn delete_rows(&self, keys: &[Key]) -> Outcome<()> {
        let delete =
            async |writer: &Transaction| Ok(keys.iter().try_for_each(|it| writer.delete(it.clone()))?);
        if keys.is_empty() { Ok(()) } else { self.aside(delete).await }
    }
}
