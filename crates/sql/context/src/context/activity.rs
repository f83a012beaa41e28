//! What a session keeps so that others can see it or end it.
//!
//! Invariant: a session is never ended in the middle of a commit, and its client is told 57P01 only if nothing
//! has been committed since the last ReadyForQuery.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::{Rc, Weak};
use std::task::Poll;

use catalog::Oid;
use transaction::Transaction;
use types::{Error, code};

use super::Context;
use crate::client::Signal;
use crate::survey::{Progress, Status, Work};

/// The part of a session that is kept only so that others can see it or stop it.
#[derive(Default)]
pub struct Activity {
    /// None for a Unix socket.
    pub client: Cell<Option<SocketAddr>>,
    /// The statement that is running, or else the last.
    pub(crate) query: RefCell<Option<Rc<str>>>,
    /// While it waits for the client's next exchange: in which state, and since when.
    pub(crate) idle: Cell<Option<(Status, i64)>>,
    /// It waits for its client with no transaction and no cursor, so its catalog may be taken from it.
    pub is_at_rest: Cell<bool>,
    pub(crate) progress: Cell<Option<Progress>>,
    /// Its change of schema waits for a table's writers, in no lock's queue.
    pub(crate) awaits_writers: Cell<bool>,
    /// The replication slots that it uses, each with [its progress](crate::survey::SlotUse::progress).
    pub(crate) slots: RefCell<BTreeMap<String, Option<(u64, u64)>>>,
    pub transaction: Rc<RefCell<Weak<Transaction>>>,
    pub relations: super::relations::UsedRelations,
    /// When the open transaction began, in microseconds.
    pub transaction_began: Cell<Option<i64>>,
    /// A write has been committed since the last ReadyForQuery.
    pub owes_news_of_commit: Cell<bool>,
    pub(crate) terminated: Signal,
    /// How many pieces of work are under way that must not be dropped. See [`Termination`].
    pub(crate) uninterruptible: Cell<u32>,
}

impl Activity {
    #[inline]
    pub fn begin_statement(&self, query: Option<Rc<str>>) {
        self.query.replace(query);
        self.idle.set(None);
    }

    pub fn query(&self) -> Option<Rc<str>> {
        self.query.borrow().clone()
    }

    /// A block that has failed is still open if a savepoint can save it.
    #[inline]
    pub fn await_client(&self, status: Status, is_open: bool, now_micros: i64) {
        self.idle.set(Some((status, now_micros)));
        if !is_open {
            self.transaction_began.set(None);
        }
    }
}

/// Tells whoever runs a session when to drop it, in whatever call it may be.
pub struct Termination(pub Rc<Context>);

impl Termination {
    /// Poll it each time after the session, in the same task. It gives the error for the client.
    #[inline]
    pub fn poll(&self, task: &std::task::Context) -> Poll<Error> {
        std::task::ready!(self.0.activity.terminated.poll(task));
        self.end_with(Error::new(code::ADMIN_SHUTDOWN, "terminating connection due to administrator command"))
    }

    /// Pending for as long as the session must not be dropped.
    pub fn end_with(&self, error: Error) -> Poll<Error> {
        let activity = &self.0.activity;
        if activity.uninterruptible.get() > 0 {
            return Poll::Pending;
        }
        Poll::Ready(if activity.owes_news_of_commit.get() {
            crate::failure::after_commit(error)
        } else {
            error
        })
    }
}

/// Holds a termination back until it is dropped.
pub struct Uninterruptible(Rc<Context>);

impl Drop for Uninterruptible {
    fn drop(&mut self) {
        self.0.activity.uninterruptible.update(|count| count - 1);
    }
}

/// Shows a statement's progress to others until it is dropped.
pub struct ShownProgress<'a>(&'a Activity);

impl Drop for ShownProgress<'_> {
    fn drop(&mut self) {
        self.0.progress.set(None);
    }
}

struct ShownWait<'a>(&'a Activity);

impl Drop for ShownWait<'_> {
    fn drop(&mut self) {
        self.0.awaits_writers.set(false);
    }
}

impl Context {
    /// Others see the session wait for a lock until the result is dropped.
    pub fn show_wait_for_writers(&self) -> impl Drop {
        self.activity.awaits_writers.set(true);
        ShownWait(&self.activity)
    }

    pub fn show_progress(&self, table: Oid, work: Work) -> ShownProgress<'_> {
        self.activity.progress.set(Some(Progress { table, work, rows: 0, bytes: 0 }));
        ShownProgress(&self.activity)
    }

    /// Adds to the progress that is being shown, if any is.
    pub fn count_progress(&self, rows: usize, bytes: usize) {
        let add = |so_far: Progress| Progress {
            rows: so_far.rows + rows as u64,
            bytes: so_far.bytes + bytes as u64,
            ..so_far
        };
        self.activity.progress.update(|progress| progress.map(add));
    }

    #[inline]
    pub fn defer_termination(self: &Rc<Context>) -> Uninterruptible {
        self.activity.uninterruptible.update(|count| count + 1);
        Uninterruptible(self.clone())
    }
}
