//! Tells long statements from short ones, by the work that they have done.
//!
//! Invariant: a statement rests only in proportion to its own work, however much other long work is waiting.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use crate::Governor;
use crate::checkpoint::SLICE_MICROS;
use crate::fiber::{self, Break, Running};

/// A statement is long once it has worked for as long as anybody should have to wait for it.
const MICROS_OF_A_SHORT_STATEMENT: u64 = 10_000;
/// A read of so few rows is promised an answer within two seconds, so it never rests…
const ROWS_WITHOUT_RESTS: u64 = 1000;
/// …unless it has worked for this long. Slices go by the clock, so this leaves room for a starved thread.
const MICROS_WITHOUT_RESTS: u64 = 100_000;
/// Beyond those, its rests together may last some hundred times as long as its work.
const REST_MICROS_PER_ROW: u64 = 400;
const REST_MICROS_PER_MICRO: u64 = 100;
/// So a read that takes under [`MICROS_WITHOUT_RESTS`] is still answered within two seconds, however many rows it has.
const MOST_REST_MICROS_BY_ROWS: u64 = 1_000_000;

/// What a statement has cost so far, here and in other processes, but for any last part of a slice.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effort {
    micros: u64,
    rows: u64,
    rested_micros: u64,
}

impl Effort {
    fn plus(self, time: Duration, rows: usize) -> Effort {
        Effort { micros: self.micros + time.as_micros() as u64, rows: self.rows + rows as u64, ..self }
    }

    fn rest_left(self) -> Duration {
        let by_rows = REST_MICROS_PER_ROW * self.rows.saturating_sub(ROWS_WITHOUT_RESTS);
        let by_rows = by_rows.min(MOST_REST_MICROS_BY_ROWS);
        let by_time = REST_MICROS_PER_MICRO * self.micros.saturating_sub(MICROS_WITHOUT_RESTS);
        Duration::from_micros(by_rows.max(by_time).saturating_sub(self.rested_micros))
    }
}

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
        self.effort.get().micros > MICROS_OF_A_SHORT_STATEMENT || self.priority.get() == Priority::Background
    }

    fn rest_left(&self) -> Duration {
        if self.priority.get() == Priority::Background {
            Duration::MAX
        } else {
            self.effort.get().rest_left()
        }
    }

    fn count_rest(&self, micros: u64) {
        self.effort.update(|effort| Effort { rested_micros: effort.rested_micros + micros, ..effort });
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
        let slice = Duration::from_micros(SLICE_MICROS.unsigned_abs());
        self.governor.effort.update(|effort| effort.plus(slice, 0));
        if !self.governor.gives_way() {
            return self.suspend(Break::For(Duration::ZERO));
        }
        let began = self.governor.host.now_micros();
        self.suspend(Break::After { slice, longest: self.governor.rest_left() });
        self.governor.count_rest(u64::try_from(self.governor.host.now_micros() - began).unwrap_or(0));
    }
}

/// Counts work that other processes have done for the running statement, on so many `rows`.
pub fn count_work_elsewhere(time: Duration, rows: usize) {
    fiber::with_running(|running| running.governor.effort.update(|effort| effort.plus(time, rows)));
}

/// For how much longer the running statement may be held back. Whoever does that must [count](count_rest) it.
pub fn rest_left() -> Duration {
    fiber::with_running(|running| running.governor.rest_left()).unwrap_or(Duration::MAX)
}

pub fn count_rest(time: Duration) {
    fiber::with_running(|running| running.governor.count_rest(time.as_micros() as u64));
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
    struct Before(bool, Effort);
    impl Drop for Before {
        fn drop(&mut self) {
            fiber::with_running(|Running { governor, .. }| {
                governor.takes_no_rests.set(self.0);
                governor.effort.set(self.1);
            });
        }
    }
    let mut work = pin!(work);
    poll_fn(|task| {
        let _before = fiber::with_running(|Running { governor, .. }| {
            Before(governor.takes_no_rests.replace(true), governor.effort.take())
        });
        work.as_mut().poll(task)
    })
    .await
}
