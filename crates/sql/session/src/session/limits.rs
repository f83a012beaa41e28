//! Holds a session's statements to their limits, by way of the `governor` crate.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::rc::{Rc, Weak};
use std::task::Poll;
use std::time::Duration;

use context::Context;
use context::failure::{Failure, Outcome};
use context::services::Services;
use futures_util::future::{Either, select};
use governor::{Governor, Limits, Pause, Stop, WorkingSet};
use protocol::{Epoch, HashMap, rarely};
use transaction::Transaction;

use super::Session;
use super::portal::Portal;
use crate::Canceller;

/// Each that has come beside a transaction's own, under an exclusion constraint, costs its commit another attempt.
const MOST_RIVAL_ENTRIES: u32 = 256;

/// A session's thread, as its governor sees it.
struct Thread {
    services: Rc<Services>,
    /// The session's present one.
    transaction: Rc<RefCell<Weak<Transaction>>>,
    canceller: Canceller,
}

impl governor::Host for Thread {
    fn now_micros(&self) -> i64 {
        self.services.host.now_micros()
    }

    fn pause(&self, duration: Duration) -> Pause {
        let turn = duration.is_zero().then(|| self.services.host.yield_now()).flatten();
        turn.unwrap_or_else(|| rarely(|| self.services.database.sleep(duration)))
    }

    fn has_clients(&self) -> bool {
        self.services.database.is_beside_clients()
    }

    fn rest_after(&self, slice: Duration, longest: Duration) -> Pause {
        Box::pin(self.services.database.await_slice(slice, longest))
    }

    fn is_awaited(&self) -> bool {
        self.transaction.borrow().upgrade().is_some_and(|it| self.services.database.is_awaited(&it))
    }

    fn is_cancelled(&self) -> bool {
        let transaction = || self.transaction.try_borrow().ok()?.upgrade();
        self.canceller.0.is_raised() || transaction().is_some_and(|it| it.grouping().is_overdue())
    }
}

pub(super) fn new_governor(context: &Context, canceller: &Canceller) -> Rc<Governor> {
    let (services, transaction) = (context.services.clone(), context.activity.transaction.clone());
    Rc::new(Governor::new(Thread { services, transaction, canceller: canceller.clone() }))
}

/// About what it takes to listen on one.
const CHANNEL_BYTES: usize = 384;
/// Without it, sessions whose timeout is shorter than a load of the catalog would each begin one, and none would finish.
const CATALOG_GRACE: Duration = Duration::from_millis(900);

impl Session {
    /// Execution is always governed. Run all of the session's calls under this, and parsing and planning are too.
    pub fn governor(&self) -> Rc<Governor> {
        self.governor.clone()
    }

    /// Tells background work that a statement was answered after `time`.
    #[inline]
    pub fn count_answer(&self, time: Duration) {
        if !self.governor.is_long() {
            self.context.services.database.count_answer(time);
        }
    }

    /// Adds what nearly every statement touches, apart from this struct itself.
    pub fn add_to(&self, set: &mut WorkingSet) {
        set.add(&*self.context);
        set.add(&*self.context.locks);
        self.governor.add_to(set);
        set.add(&*self.canceller.0);
        if self.prepared.capacity() < 32 {
            // The table's tags lie just behind its entries, one byte for each.
            let entries = || self.prepared.keys().map(|name| std::ptr::from_ref(name).cast::<u8>());
            if let Some((first, last)) = entries().min().zip(entries().max()) {
                set.add_bytes(first, last.addr() - first.addr() + 128);
            }
        }
    }

    /// For each message that asks for work. A cancel that came before it is forgotten.
    pub(super) fn begin_request(&self) {
        self.canceller.0.lower();
        self.context.activity.is_at_rest.set(false);
        self.begin_limits();
    }

    /// Starts the time and the memory of a statement afresh.
    pub(super) fn begin_limits(&self) {
        let settings = self.context.settings();
        let timeout = settings.statement_timeout.into_iter().chain(settings.statement_time_limit).min();
        self.governor.set_priority(settings.priority);
        self.resume_limits(timeout.map(|time| time.as_micros() as i64));
    }

    /// How long the statement may yet take. Its clock stops while earlier statements are run again, each under its own.
    pub(super) fn micros_left(&self) -> Option<i64> {
        Some(self.governor.limits().deadline_micros? - self.context.services.host.now_micros())
    }

    pub(super) fn resume_limits(&self, micros_left: Option<i64>) {
        self.governor.begin_statement(Limits {
            deadline_micros: micros_left.map(|left| self.context.services.host.now_micros() + left),
            memory_bytes: self.context.settings().statement_memory_bytes,
        });
        self.count_kept();
    }

    /// Call this when a request has been answered. Otherwise what it has freed would count against the session's role.
    pub fn count_kept(&self) {
        self.governor.count_kept(|| self.kept_bytes());
    }

    /// About how much the session holds that outlives a transaction: prepared statements, held cursors, settings and channels.
    #[cold]
    fn kept_bytes(&self) -> usize {
        let cursors = || self.portals.iter().filter(|portal| portal.committed);
        let prepared = || self.prepared.values().chain(cursors().map(|portal| &portal.prepared));
        // Sessions that have prepared the same text share one copy.
        let statements =
            prepared().filter_map(|it| Some(it.statement.as_ref()?.bytes() / Rc::strong_count(it)));
        let lasting_settings = self.context.state.borrow().lasting_settings.clone();
        let all_settings = prepared()
            .filter_map(|it| Some(it.literals.borrow().as_ref()?.settings.clone()))
            .chain([lasting_settings]);
        let distinct_settings: HashMap<_, _> = all_settings.map(|it| (Rc::as_ptr(&it), it)).collect();
        let settings = distinct_settings.into_values().map(|it| it.bytes());
        let channels = self.listener.iter().map(|listener| listener.channels().len() * CHANNEL_BYTES);
        statements.chain(settings).chain(channels).chain(cursors().map(Portal::stored_bytes)).sum()
    }

    /// For a statement that adds to what the session holds, and has no checkpoint of its own, or none before it waits for a snapshot.
    pub(super) fn check_may_grow(&self) -> Outcome<()> {
        if !governor::process_has_room(0) {
            governor::stoppable(|| governor::work(1)).map_err(types::stopped)?;
        }
        Ok(())
    }

    /// A script of many short statements can be preempted and cancelled too.
    pub(super) fn check_between_statements(&self) -> Outcome<()> {
        context::pace(1);
        if self.canceller.0.is_raised() { Err(types::stopped(Stop::Cancelled).into()) } else { Ok(()) }
    }

    /// Is ready once the client has cancelled the statement, or its time has run out.
    fn poll_stop(&self, task: &mut std::task::Context) -> Poll<()> {
        match (self.canceller.0.poll(task), self.governor.limits().deadline_micros) {
            (Poll::Pending, Some(at)) => self.alarm.poll(at, &self.context.services, task),
            (cancelled, _) => cancelled,
        }
    }

    /// Gives up a `wait` that comes before a statement's work, if the client cancels it or its time runs out.
    pub(super) async fn unless_stopped<T, E>(&self, wait: impl Future<Output = Result<T, E>>) -> Outcome<T>
    where
        Failure: From<E>,
    {
        self.race(pin!(wait), pin!(poll_fn(|task| self.poll_stop(task)))).await
    }

    /// The same for a `load` of the catalog, which gets [`CATALOG_GRACE`] more.
    pub(super) async fn unless_long_stopped<T>(&self, load: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let stop = async {
            poll_fn(|task| self.poll_stop(task)).await;
            rarely(|| self.context.services.database.sleep(CATALOG_GRACE)).await;
        };
        self.race(pin!(load), pin!(stop)).await
    }

    async fn race<T, E>(
        &self,
        wait: Pin<&mut impl Future<Output = Result<T, E>>>,
        stop: Pin<&mut impl Future<Output = ()>>,
    ) -> Outcome<T>
    where
        Failure: From<E>,
    {
        let stop = match select(wait, stop).await {
            Either::Left((done, _)) => return Ok(done?),
            Either::Right(_) if self.canceller.0.is_raised() => Stop::Cancelled,
            Either::Right(_) => Stop::TimedOut,
        };
        Err(Failure::Sql(types::stopped(stop)))
    }

    /// As [`Self::commit_within_limits`], in the way of a load.
    pub(super) async fn commit_load(&self, open: &super::Open) -> Outcome<()> {
        bulk::load::commit(&self.context, &open.transaction, &open.before.catalog, &|task| {
            self.poll_stop(task)
        })
        .await
    }

    /// Commits, unless the client cancels that or its time runs out while no attempt is under way.
    pub(super) async fn commit_within_limits(&self, transaction: &Transaction) -> Outcome<Option<Epoch>> {
        let (stop, services) = (|task: &mut std::task::Context| self.poll_stop(task), &self.context.services);
        if transaction.changes_anything() {
            services.database.note_commit(&self.cadence);
        }
        let wait = self.context.lock_wait();
        let committed = if self.context.state.borrow().staged.has_changed_shares() {
            rarely(|| ddl::commit_within_shares(&self.context, transaction, &stop, wait)).await?
        } else {
            let mut rivals = 0;
            loop {
                match transaction.commit_unless(&mut None, &stop, wait).await {
                    Err(transaction::Error::Conflict(key))
                        if rivals < MOST_RIVAL_ENTRIES
                            && rarely(|| {
                                self.interruptible(async { Ok(transaction.tolerate_in_gaps(&key).await?) })
                            })
                            .await? =>
                    {
                        rivals += 1
                    }
                    committed => break committed,
                }
            }
        };
        match committed {
            Err(transaction::Error::Interrupted) if !self.canceller.0.is_raised() => {
                Err(types::stopped(Stop::TimedOut).into())
            }
            committed => Ok(committed?),
        }
    }

    /// Gives `work` up if the client cancels it or it passes a limit, whether it is then waiting or computing.
    /// Never used for a commit.
    pub(super) async fn interruptible<T>(&self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        self.watch(pin!(work)).await
    }

    /// The same, without making a copy of `work`.
    pub(super) async fn watch<T>(&self, mut work: Pin<&mut impl Future<Output = Outcome<T>>>) -> Outcome<T> {
        let deadline = self.governor.limits().deadline_micros;
        let watched = pin!(poll_fn(|task| {
            let stop = match governor::stoppable(|| work.as_mut().poll(task)) {
                Err(stop) => stop,
                Ok(Poll::Pending) if self.canceller.0.poll(task).is_ready() => Stop::Cancelled,
                Ok(Poll::Pending) if self.poll_overdue_in_group(task) => Stop::Cancelled,
                Ok(Poll::Pending)
                    if deadline
                        .is_some_and(|at| self.alarm.poll(at, &self.context.services, task).is_ready()) =>
                {
                    Stop::TimedOut
                }
                Ok(polled) => return polled,
            };
            Poll::Ready(Err(types::stopped(stop).into()))
        }));
        self.governor.run(watched).await
    }
}
