//! Spreads one long pass over many turns of its thread, where checkpoints will not do. A commit must not be stopped, and must not
//! rest for others' sake either, since its snapshot is growing old.

#![expect(unsafe_code, reason = "a fiber that borrows")]

use std::cell::Cell;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

/// A few milliseconds, if each step misses the processor's cache.
pub const STEPS_PER_TURN: usize = 1 << 14;
const STACK_BYTES: usize = 1 << 20;

/// Counts the steps of a pass. The default never pauses.
#[derive(Default)]
pub struct Pace<'a> {
    steps: Cell<usize>,
    yielder: Option<&'a Yielder<(), ()>>,
}

impl Pace<'_> {
    /// Other tasks may run here, just as at an `await`.
    #[inline]
    pub fn step(&self) {
        let Some(yielder) = self.yielder else { return };
        self.steps.update(|steps| steps + 1);
        if self.steps.get().is_multiple_of(STEPS_PER_TURN) {
            yielder.suspend(());
        }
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
    let paced = |yielder: &Yielder<(), ()>, ()| pass(&Pace { steps: Cell::new(0), yielder: Some(yielder) });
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
