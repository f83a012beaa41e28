//! Names in the log whatever keeps a thread from its other work.
//!
//! A turn is measured by its thread's processor time, which a starved machine does not inflate. That clock takes a system
//! call to read. So it is read only after a turn that was long by the wall clock, and now and then for a starting point.

use protocol::timing;
use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;

const LONG_TURN: Duration = Duration::from_millis(20);
/// A turn may seem up to this much shorter than it was.
const READING_INTERVAL: Duration = timing::JITTER;
/// For this long after a line in the log, a thread names only a turn that is twice as long.
const QUIET_TIME: Duration = timing::IDLE_TIMEOUT;

static IS_WANTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// When the thread's processor time was last read, and what it was.
    static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    /// When a turn was last named, and its length.
    static NAMED: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// For a process that serves others. A tool may keep its threads for as long as it likes.
pub fn log_long_turns() {
    IS_WANTED.store(true, Relaxed);
}

/// Runs `work` as one turn, and names its `task` if it was long.
#[inline]
pub fn turn<T>(task: &'static str, work: impl FnOnce() -> T) -> T {
    let (result, length) = measure(work);
    if let Some(length) = length
        && IS_WANTED.load(Relaxed)
        && is_news(length, Instant::now())
    {
        tracing::warn!(task, milliseconds = length.as_millis() as u64, "a long turn has held up its thread");
    }
    result
}

/// Starts a task on this thread. Each of its polls is a [`turn`].
pub fn spawn<T: 'static>(task: &'static str, future: impl Future<Output = T> + 'static) -> JoinHandle<T> {
    tokio::task::spawn_local(async move {
        let mut future = pin!(future);
        poll_fn(|context| turn(task, || future.as_mut().poll(context))).await
    })
}

/// With the result comes the least processor time that `work` can have taken, if that was long.
#[inline]
fn measure<T>(work: impl FnOnce() -> T) -> (T, Option<Duration>) {
    let began = Instant::now();
    let (read_at, used) = reading(began);
    let result = work();
    // The thread may have been running all the while between that reading and this turn.
    let length = || processor_time().saturating_sub(used + (began - read_at));
    (result, (began.elapsed() > LONG_TURN).then(length).filter(|length| *length > LONG_TURN))
}

fn is_news(length: Duration, now: Instant) -> bool {
    let is_news = NAMED.get().is_none_or(|(at, named)| now - at >= QUIET_TIME || length >= 2 * named);
    if is_news {
        NAMED.set(Some((now, length)));
    }
    is_news
}

#[inline]
fn reading(now: Instant) -> (Instant, Duration) {
    READING.get().filter(|(read_at, _)| now - *read_at < READING_INTERVAL).unwrap_or_else(|| {
        let reading = (now, processor_time());
        READING.set(Some(reading));
        reading
    })
}

pub(crate) fn processor_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_for(time: Duration) {
        let end = processor_time() + time;
        while processor_time() < end {}
    }

    #[test]
    fn only_a_turns_own_processor_time_counts() {
        assert_eq!(measure(|| std::thread::sleep(2 * LONG_TURN)).1, None);
        assert!(measure(|| compute_for(2 * LONG_TURN)).1.is_some());
        compute_for(2 * LONG_TURN);
        assert_eq!(measure(|| std::thread::sleep(2 * LONG_TURN)).1, None);
    }

    #[test]
    fn a_turn_is_named_only_now_and_then_unless_it_is_far_longer() {
        let start = Instant::now();
        let turns = [(0, 30), (1, 59), (2, 60), (3, 30), (12, 30)].map(|(seconds, millis)| {
            is_news(Duration::from_millis(millis), start + Duration::from_secs(seconds))
        });
        assert_eq!(turns, [true, false, true, false, true]);
    }
}
