//! Holds each statement to its share of time, memory and stack, so that one client cannot hurt the others.
//!
//! Many sessions share a thread, and most of what a statement does is ordinary synchronous code: binding,
//! planning, functions. That code has one duty, which is to call [`work`] wherever a client decides how
//! often it loops or how deep it recurses. It needs no handle, no `async` and no `Result`, and the call costs
//! a subtraction. After enough work, or enough allocation, the call becomes a *checkpoint*:
//!
//! - If the statement has had the thread for a time slice, it is **preempted**. [`Governor::run`] polls
//!   it on a fiber, which is a stack of its own, so it can be set aside in the middle of any call. A [long](is_long) one then
//!   rests for a while, if there are other clients.
//! - If it is cancelled, late, too large or too deep, it is **stopped**: the stack unwinds to the nearest
//!   [`stoppable`], which returns the reason. Outside a `stoppable`, as in a commit, nothing is ever stopped.
//!
//! | to | use |
//! |---|---|
//! | loop or recurse as often as a client says | [`work`], [`work_on_bytes`], or [`paced`] on an iterator |
//! | allocate much at once | [`reserve`], first |
//! | call a library that may run long, and has no checkpoints | [`offload`] |
//! | go through millions of keys outside a statement | [`in_turns`] |
//! | go through them where a statement must not be stopped | [`Pace::giving_way`], or [`give_way`] |
//! | free a tree of many megabytes | [`discard`] |
//! | decide whether to spill, or to take more in | [`memory_left`], [`process_has_room`] |
//!
//! The one rule: **other sessions may run at any checkpoint**, just as at an `await`. So never reach one
//! while holding a lock, or a borrow of something that sessions share. Comparing, hashing and printing
//! values all have checkpoints.
//!
//! Memory is measured by [`Allocator`]. A program that does not install it, such as the simulator, has no
//! memory limits. There, too, time comes from the [`Host`] and no thread is started, so a run repeats exactly.

mod checkpoint;
mod fiber;
mod helper;
mod memory;
mod priority;
mod turns;
mod working_set;

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::sync::Weak;
use std::time::Duration;

pub use checkpoint::{
    contained, crowd_has_room, is_governed, measured, memory_left, paced, reserve, stoppable, uncharged,
    work, work_on_bytes,
};
pub use fiber::STACK_BYTES;
pub use helper::{allow_helper_threads, discard, offload, offload_all};
pub use memory::{
    Allocator, Earmark, process_bytes, process_has_room, process_is_half_full, recycle_small_blocks,
    release_free_memory, set_process_limit,
};
pub use priority::{
    Priority, count_rest, count_work_elsewhere, is_beside_traffic, is_long, is_urgent, rest_left,
    without_rests,
};
pub use turns::{Pace, STEPS_PER_SLICE, STEPS_PER_TURN, give_way, in_turns};
pub use working_set::{WorkingSet, boxed, pinned, prefetch};

/// A wait that the [`Host`] provides.
pub type Pause = Pin<Box<dyn Future<Output = ()>>>;

/// What a governor needs from the thread that runs its session.
pub trait Host {
    /// Microseconds on the clock of [`Limits::deadline_micros`].
    fn now_micros(&self) -> i64;

    /// Waits for `duration`, and in any case until the thread's other work has had a turn.
    fn pause(&self, duration: Duration) -> Pause;

    /// Whether other clients are at work, so that a long statement should go in small steps.
    fn has_clients(&self) -> bool {
        false
    }

    /// Waits until a long statement, which has had the thread for `slice`, may have it again. That takes the `longest` time at most.
    fn rest_after(&self, _slice: Duration, _longest: Duration) -> Pause {
        self.pause(Duration::ZERO)
    }

    /// Whether another transaction is waiting for this session.
    fn is_awaited(&self) -> bool {
        false
    }

    /// Whether somebody has asked for the running statement to end.
    fn is_cancelled(&self) -> bool;
}

/// What one statement may use.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// When it must have ended, by [`Host::now_micros`].
    pub deadline_micros: Option<i64>,
    /// How much more it may have allocated than freed.
    pub memory_bytes: usize,
}

impl Limits {
    /// Only the process's own limits apply.
    pub const NONE: Limits = Limits { deadline_micros: None, memory_bytes: usize::MAX };
}

/// Why a statement was stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// See [`Host::is_cancelled`].
    Cancelled,
    /// Its deadline has passed.
    TimedOut,
    /// It needs more than [`Limits::memory_bytes`].
    StatementMemory { limit_bytes: usize },
    /// The process is short of memory, and this statement or its session holds much of it.
    ProcessMemory,
    /// It has recursed too deeply.
    Stack,
}

/// One session's limits, and what it has used.
pub struct Governor {
    host: Box<dyn Host>,
    limits: Cell<Limits>,
    account: memory::Account,
    /// The session is within a [`stoppable`].
    is_stoppable: Cell<bool>,
    running_micros: Cell<u64>,
    /// While that is being counted: when the latest poll began, or the counting if that was later.
    counted_from: Cell<Option<i64>>,
    /// That of the present statement.
    effort: Cell<priority::Effort>,
    priority: Cell<Priority>,
    /// The session is within [`without_rests`].
    takes_no_rests: Cell<bool>,
    /// What the session last gave to a helper.
    last_job: RefCell<Weak<helper::Job>>,
}

impl Governor {
    /// It has no limits until [`Self::begin_statement`].
    pub fn new(host: impl Host + 'static) -> Governor {
        Governor {
            host: Box::new(host),
            limits: Cell::new(Limits::NONE),
            account: memory::Account::default(),
            is_stoppable: Cell::new(false),
            running_micros: Cell::new(0),
            counted_from: Cell::new(None),
            effort: Cell::default(),
            priority: Cell::default(),
            takes_no_rests: Cell::new(false),
            last_job: RefCell::default(),
        }
    }

    /// From now on, what the session holds counts together with the other sessions of `role`.
    pub fn log_in(&self, role: u32) {
        self.account.crowd.join(role);
    }

    /// Whether there is memory for this session, which has just [logged in](Self::log_in).
    pub fn has_room_for_login(&self) -> bool {
        self.account.may_log_in()
    }

    /// Lets the session run small statements, however much its role's other sessions hold.
    pub fn spare(&self) {
        self.account.is_spared.set(true);
    }

    /// Sets the limits of the session's next statement, whose memory is counted from here.
    #[inline]
    pub fn begin_statement(&self, limits: Limits) {
        self.limits.set(limits);
        self.effort.take();
        self.account.begin_statement();
    }

    /// Forgets what the session has allocated so far. Whatever outlives a transaction is for [`Self::count_kept`].
    #[inline]
    pub fn end_transaction(&self) {
        self.account.end_transaction();
        self.counted_from.set(None);
    }

    /// Call this before each statement, and after the last of a request. `kept_bytes` says how much the session keeps from earlier transactions,
    /// and is called only while memory is scarce.
    #[inline]
    pub fn count_kept(&self, kept_bytes: impl FnOnce() -> usize) {
        self.account.set_kept(if memory::is_scarce() { kept_bytes() } else { 0 });
    }

    /// Those of the statement that began last.
    #[inline]
    pub fn limits(&self) -> Limits {
        self.limits.get()
    }

    /// Counts the [running time](Self::running_time) from now until the transaction ends. That costs two readings of
    /// the clock for each poll.
    #[inline]
    pub fn start_clock(&self, now_micros: i64) {
        self.counted_from.set(Some(now_micros));
    }

    /// Adds itself, with what it points to.
    pub fn add_to(&self, working_set: &mut WorkingSet) {
        working_set.add(self);
        working_set.add(&*self.host);
    }

    /// For how long the session's transactions have had its thread, up to the last time that it gave it back.
    #[inline]
    pub fn running_time(&self) -> Duration {
        Duration::from_micros(self.running_micros.get())
    }

    /// Runs `future` so that its checkpoints take effect. Within another `run` it adds nothing.
    pub fn run<'a, F: Future>(&'a self, future: Pin<&'a mut F>) -> impl Future<Output = F::Output> {
        fiber::Governed::new(self, future)
    }
}
