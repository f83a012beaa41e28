//! Spreads one long pass over many turns of its thread, where checkpoints will not do. A commit must not be stopped, and must not
//! rest for others' sake either, since its snapshot is growing old.

#![expect(unsafe_code, reason = "a fiber that borrows")]

use std::cell::Cell;
use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::fiber::{self, Break};

/// A few milliseconds, if each step misses the processor's cache.
pub const STEPS_PER_TURN: usize = 1 << 14;
/// The same for a pass that [gives way](give_way), which costs less than a pause.
pub const STEPS_PER_SLICE: usize = 1 << 11;
/// A comparison of a sort is much less than a step.
const COMPARISONS_PER_STEP: usize = 16;
const STACK_BYTES: usize = 1 << 20;

/// Counts the steps of a pass. The default never pauses.
#[derive(Default)]
pub struct Pace<'a> {
    steps: Cell<usize>,
    comparisons: Cell<usize>,
    pauses: Pauses<'a>,
}

#[derive(Default)]
enum Pauses<'a> {
    #[default]
    Never,
    InTurns(&'a Yielder<(), ()>),
    GivingWay,
}

/// Lets the thread's other work have a turn, if a session is running. Unlike at a checkpoint, that session is neither stopped nor
/// made to rest. So this suits a pass that must not be left half done, such as a rollback.
pub fn give_way() {
    if !std::thread::panicking() {
        fiber::with_running(|running| {
            // It may be within `uncharged`.
            let is_charged = running.governor.account.is_open();
            running.suspend(Break::For(Duration::ZERO));
            if !is_charged {
                running.governor.account.close();
            }
        });
    }
}

impl Pace<'_> {
    /// For a pass that [gives way](give_way) after each slice of its own steps, and so never if it is short.
    #[inline]
    pub fn giving_way() -> Pace<'static> {
        Pace { pauses: Pauses::GivingWay, ..Pace::default() }
    }

    /// Other tasks may run here, just as at an `await`.
    #[inline]
    pub fn step(&self) {
        self.steps.update(|steps| steps + 1);
        if self.steps.get().is_multiple_of(STEPS_PER_SLICE) {
            self.end_slice();
        }
    }

    #[cold]
    fn end_slice(&self) {
        match self.pauses {
            Pauses::InTurns(yielder) if self.steps.get().is_multiple_of(STEPS_PER_TURN) => {
                yielder.suspend(())
            }
            Pauses::InTurns(_) | Pauses::Never => {}
            Pauses::GivingWay => give_way(),
        }
    }

    /// For a sort.
    #[inline]
    pub fn compare<T: Ord + ?Sized>(&self, one: &T, other: &T) -> std::cmp::Ordering {
        self.comparisons.update(|count| count + 1);
        if self.comparisons.get().is_multiple_of(COMPARISONS_PER_STEP) {
            self.step();
        }
        one.cmp(other)
    }

    /// Takes a step with each item.
    #[inline]
    pub fn over<I: IntoIterator>(&self, items: I) -> impl Iterator<Item = I::Item> {
        items.into_iter().inspect(|_| self.step())
    }
}

/// Runs `pass`, and awaits a `pause` after each turn's steps. The pass must neither recurse deeply nor reach a checkpoint.
pub async fn in_turns<T, Pause: Future>(pause: impl Fn() -> Pause, pass: impl FnOnce(&Pace) -> T) -> T {
    let Ok(stack) = DefaultStack::new(STACK_BYTES) else { return pass(&Pace::default()) };
    let paced =
        |yielder: &Yielder<(), ()>, ()| pass(&Pace { pauses: Pauses::InTurns(yielder), ..Pace::default() });
    // SAFETY: the fiber borrows only what this future does, and dropping the future unwinds it. Nothing in this
    // workspace leaks a future that it has polled.
    let mut fiber = unsafe { Coroutine::with_stack_unchecked(stack, paced) };
    loop {
        if let CoroutineResult::Return(result) = fiber.resume(()) {
            return result;
        }
        pause().await;
    }
}
