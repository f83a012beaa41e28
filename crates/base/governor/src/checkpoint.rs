//! Counts work, and decides at each checkpoint whether a statement goes on, waits or stops.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::fiber::{self, Running};
use crate::{Stop, helper, memory};

/// Some tens of microseconds, so that reading the clock at each checkpoint costs next to nothing.
const UNITS_BETWEEN_CHECKPOINTS: usize = 1024;
/// Reading or writing this many bytes is one unit of work.
const BYTES_PER_UNIT: usize = 32;
/// How long a statement keeps the thread, counted from its first checkpoint.
pub(crate) const SLICE_MICROS: i64 = 250;
/// A simulated clock stands still during work. There, a slice is this many checkpoints.
const CHECKPOINTS_PER_SIMULATED_SLICE: u32 = 64;

thread_local! {
    /// The work that is left until the next checkpoint.
    static UNITS_LEFT: Cell<usize> = const { Cell::new(UNITS_BETWEEN_CHECKPOINTS) };
}

/// Accounts for `units` of work, each about as much as visiting one node of a tree. The count need only be
/// right to within a factor of ten or so. May let other sessions run, and may unwind to a [`stoppable`].
#[inline]
pub fn work(units: usize) {
    match UNITS_LEFT.get().checked_sub(units) {
        Some(left) => UNITS_LEFT.set(left),
        None => checkpoint(0),
    }
}

/// As [`work`], for one pass over `bytes` bytes.
#[inline]
pub fn work_on_bytes(bytes: usize) {
    work(1 + bytes / BYTES_PER_UNIT);
}

/// Accounts for a unit of [`work`] with each item.
#[inline]
pub fn paced<I: IntoIterator>(items: I) -> std::iter::Inspect<I::IntoIter, impl FnMut(&I::Item) + Clone> {
    items.into_iter().inspect(|_| work(1))
}

/// Stops the statement now if it could not afford `bytes` more. Also counts the [`work`] of filling them.
#[inline]
pub fn reserve(bytes: usize) {
    if bytes < UNITS_BETWEEN_CHECKPOINTS * BYTES_PER_UNIT { work_on_bytes(bytes) } else { checkpoint(bytes) }
}

/// How much more the running statement may allocate under its own limit.
pub fn memory_left() -> usize {
    let left = |running: &Running| {
        let governor = running.governor;
        governor.limits().memory_bytes.saturating_sub(governor.account.usage().statement_bytes)
    };
    fiber::with_running(left).unwrap_or(usize::MAX)
}

/// False if the running session is one of a crowd that has nearly filled the process, and must not take `bytes`.
/// This is for what it would hold before it reaches any checkpoint.
pub fn crowd_has_room(bytes: usize) -> bool {
    fiber::with_running(|running| running.governor.account.allows(bytes)).unwrap_or(true)
}

/// Returns what `code` returns, and about how much memory that holds.
pub fn measured<T>(code: impl FnOnce() -> T) -> (T, usize) {
    let before = memory_left();
    let result = code();
    (result, before.saturating_sub(memory_left()))
}

/// Runs `code` without counting what it allocates and frees against the session. That is for work whose size is
/// bounded, and whose memory is freed by somebody else.
pub fn uncharged<T>(code: impl FnOnce() -> T) -> T {
    fiber::with_running(|running| running.governor.account.close());
    let result = code();
    fiber::with_running(|running| running.governor.account.open());
    result
}

/// Whether this code runs for one session alone, so that a panic here need not end the process.
pub fn is_governed() -> bool {
    fiber::with_running(|_| ()).is_some() || helper::is_helping() || IS_CONTAINED.get()
}

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `code` on what clients have chosen, but for no session. `None` if it panics, so it must change nothing.
pub fn contained<T>(code: impl FnOnce() -> T) -> Option<T> {
    // A statement has its own way out, and may be stopped or set aside in the middle.
    if is_governed() {
        return Some(code());
    }
    IS_CONTAINED.set(true);
    let ended = catch_unwind(AssertUnwindSafe(code));
    IS_CONTAINED.set(false);
    ended.ok()
}

/// Runs `code`, unless a checkpoint within it stops the statement. That drops all that `code` holds, as
/// an early return would. For a future, wrap each call of `poll`. A real panic passes through.
#[inline]
pub fn stoppable<T>(code: impl FnOnce() -> T) -> Result<T, Stop> {
    let set =
        |is_stoppable| fiber::with_running(|running| running.governor.is_stoppable.replace(is_stoppable));
    let Some(was_stoppable) = set(true) else { return Ok(code()) };
    if memory::is_scarce() {
        // A session could otherwise grow without end, by statements too short to have a checkpoint.
        hasten();
    }
    let ended = catch_unwind(AssertUnwindSafe(code));
    set(was_stoppable);
    ended.map_err(|payload| *payload.downcast().unwrap_or_else(|panic| resume_unwind(panic)))
}

/// Makes the next [`work`] a checkpoint.
#[inline]
pub(crate) fn hasten() {
    UNITS_LEFT.set(0);
}

/// Unlike a panic, this is not reported.
pub(crate) fn unwind(stop: Stop) -> ! {
    resume_unwind(Box::new(stop))
}

#[cold]
#[inline(never)]
fn checkpoint(more_bytes: usize) {
    UNITS_LEFT.set(UNITS_BETWEEN_CHECKPOINTS);
    // A destructor that runs during unwinding can neither unwind again nor let another session run.
    if std::thread::panicking() {
        return;
    }
    helper::checkpoint(more_bytes);
    fiber::with_running(|running| {
        let now_micros = running.governor.host.now_micros();
        if running.slice.has_ended(now_micros) {
            running.end_slice();
        }
        running.enforce_limits(more_bytes);
    });
}

impl Running<'_> {
    /// Stops the statement if it has passed a limit, or would with `more_bytes`.
    pub(crate) fn enforce_limits(&self, more_bytes: usize) {
        if self.governor.is_stoppable.get()
            && let Err(stop) = self.check_limits(more_bytes)
        {
            unwind(stop);
        }
    }

    fn check_limits(&self, more_bytes: usize) -> Result<(), Stop> {
        let (host, limits) = (&self.governor.host, self.governor.limits());
        if host.is_cancelled() {
            return Err(Stop::Cancelled);
        }
        if limits.deadline_micros.is_some_and(|deadline| host.now_micros() >= deadline) {
            return Err(Stop::TimedOut);
        }
        self.check_stack()?;
        self.governor.account.check(more_bytes, limits.memory_bytes)
    }
}

/// How long a statement has had the thread without a break.
#[derive(Default)]
pub(crate) struct Slice {
    began_micros: Cell<i64>,
    checkpoints: Cell<u32>,
}

impl Slice {
    pub fn restart(&self) {
        self.checkpoints.set(0);
    }

    fn has_ended(&self, now_micros: i64) -> bool {
        if self.checkpoints.replace(self.checkpoints.get() + 1) == 0 {
            self.began_micros.set(now_micros);
        }
        match now_micros - self.began_micros.get() {
            0 => self.checkpoints.get() >= CHECKPOINTS_PER_SIMULATED_SLICE,
            // A clock that was set back also ends the slice.
            elapsed => !(0..SLICE_MICROS).contains(&elapsed),
        }
    }
}
