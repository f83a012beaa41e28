//! Tells long statements from short ones, by the work that they have done.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use crate::Governor;
use crate::checkpoint::SLICE_MICROS;
use crate::fiber::{self, Break, Running};

/// A statement is long once it has worked for as long as anybody should have to wait for it.
const MICROS_OF_A_SHORT_STATEMENT: u64 = 10_000;

/// Which of a session's statements give way to others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Priority {
    /// Those that turn out to be long.
    #[default]
    Auto,
    Foreground,
    Background,
}

impl Governor {
    #[inline]
    pub fn set_priority(&self, priority: Priority) {
        self.priority.set(priority);
    }

    /// Whether the statement that began last is background work, or has worked so much that its time says nothing of others'.
    #[inline]
    pub fn is_long(&self) -> bool {
        self.work_micros.get() > MICROS_OF_A_SHORT_STATEMENT || self.priority.get() == Priority::Background
    }

    fn is_urgent(&self) -> bool {
        self.priority.get() == Priority::Foreground || self.host.is_awaited()
    }

    fn gives_way(&self) -> bool {
        self.is_long() && !self.takes_no_rests.get() && self.host.has_clients() && !self.is_urgent()
    }
}

impl Running<'_> {
    pub(crate) fn end_slice(&self) {
        let micros = SLICE_MICROS.unsigned_abs();
        self.governor.work_micros.update(|sum| sum + micros);
        self.suspend(match self.governor.gives_way() {
            true => Break::After(Duration::from_micros(micros)),
            false => Break::For(Duration::ZERO),
        });
    }
}

/// Counts work that other processes have done for the running statement.
pub fn count_time_elsewhere(time: Duration) {
    fiber::with_running(|running| running.governor.work_micros.update(|sum| sum + time.as_micros() as u64));
}

/// See [`Governor::is_long`]. False outside a statement, and within [`without_rests`].
#[inline]
pub fn is_long() -> bool {
    fiber::with_running(|Running { governor, .. }| governor.is_long() && !governor.takes_no_rests.get())
        .unwrap_or(false)
}

/// Whether the running statement must not be held back, however long it is.
pub fn is_urgent() -> bool {
    fiber::with_running(|running| running.governor.is_urgent()).unwrap_or(false)
}

/// Whether the running statement is giving way to other clients, and so should go in small steps.
pub fn is_beside_traffic() -> bool {
    fiber::with_running(|running| running.governor.gives_way()).unwrap_or(false)
}

/// Runs `work` with no rests after its slices, and without making its statement long. Either other sessions are waiting
/// for it, or it keeps its own pace.
pub async fn without_rests<T>(work: impl Future<Output = T>) -> T {
    /// What the governor had before, which it gets back even if the statement is stopped.
    struct Before(bool, u64);
    impl Drop for Before {
        fn drop(&mut self) {
            fiber::with_running(|Running { governor, .. }| {
                governor.takes_no_rests.set(self.0);
                governor.work_micros.set(self.1);
            });
        }
    }
    let mut work = pin!(work);
    poll_fn(|task| {
        let _before = fiber::with_running(|Running { governor, .. }| {
            Before(governor.takes_no_rests.replace(true), governor.work_micros.take())
        });
        work.as_mut().poll(task)
    })
    .await
}
