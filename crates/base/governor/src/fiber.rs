//! Polls a future on a stack of its own, so that the poll can be set aside halfway and taken up again.
//!
//! A fiber lasts for one poll. Nearly every poll ends without being preempted and gives its stack straight
//! back, so all of a thread's sessions share one, which stays in the processor's cache.

#![expect(unsafe_code, reason = "a fiber borrows from the future that owns it")]

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::pin::Pin;
use std::ptr::{self, NonNull};
use std::task::{Context, Poll};
use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

use crate::checkpoint::Slice;
use crate::{Governor, Pause, Stop, memory};

/// The size of a fiber's stack, which takes memory only as it is used. A thread that runs sessions needs
/// as much, since it may be the one to drop what they have built.
pub const STACK_BYTES: usize = 256 << 20;
/// A checkpoint that is deeper than this stops the statement. The rest is for recursion between
/// checkpoints, and for passes that have none, such as cloning and dropping.
const DEEPEST_BYTES: usize = STACK_BYTES / 8;
/// A stack that has been deeper than this counts as memory, and is not used again.
const SHALLOW_BYTES: usize = 1 << 20;
/// For each thread. Further stacks go back to the system.
const SPARE_STACKS: usize = 4;

thread_local! {
    static RUNNING: Cell<*const Running<'static>> = const { Cell::new(ptr::null()) };
    static SPARES: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// How long a poll is set aside.
#[derive(Clone, Copy)]
pub(crate) enum Break {
    For(Duration),
    /// For as long as the host wants a long statement to rest after this slice, up to the longest.
    After {
        slice: Duration,
        longest: Duration,
    },
}

/// A poll in progress, as its checkpoints see it. It lies at the base of the fiber's stack.
pub(crate) struct Running<'a> {
    pub governor: &'a Governor,
    pub slice: Slice,
    pub waker: &'a std::task::Waker,
    /// `None` if the system had no stack to give. The poll can then be stopped, but not preempted.
    yielder: Option<&'a Yielder<(), Break>>,
    /// How much of the stack has been counted as memory.
    charged_bytes: Cell<usize>,
}

/// Calls `visit` with the poll that this code is part of, if there is one.
#[inline]
pub(crate) fn with_running<T>(visit: impl FnOnce(&Running) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while its target is on the stack that is running, below this call.
    unsafe { RUNNING.get().as_ref() }.map(visit)
}

impl Running<'_> {
    #[inline]
    fn enter(&self) {
        RUNNING.set(ptr::from_ref(self).cast());
        self.governor.account.open();
    }

    #[inline]
    fn leave(&self) {
        self.governor.account.close();
        RUNNING.set(ptr::null());
    }

    /// Gives the thread to others for that break, or until the session's task is woken.
    pub fn suspend(&self, length: Break) {
        /// A fiber that is dropped while suspended unwinds, and its destructors are part of the poll too.
        struct Reenter<'a>(&'a Running<'a>);
        impl Drop for Reenter<'_> {
            fn drop(&mut self) {
                self.0.enter();
                self.0.slice.restart();
            }
        }
        let yielder = match (self.yielder, length) {
            (Some(yielder), _) => yielder,
            (None, Break::For(duration)) => return std::thread::sleep(duration),
            (None, Break::After { .. }) => return,
        };
        self.leave();
        let _reenter = Reenter(self);
        yielder.suspend(length);
    }

    pub fn check_stack(&self) -> Result<(), Stop> {
        let here = 0u8;
        let depth = ptr::from_ref(self).addr().abs_diff(ptr::from_ref(&here).addr());
        if depth > self.charged_bytes.get().max(SHALLOW_BYTES) {
            memory::charge(depth - self.charged_bytes.replace(depth));
        }
        if depth > DEEPEST_BYTES { Err(Stop::Stack) } else { Ok(()) }
    }
}

impl Drop for Running<'_> {
    #[inline]
    fn drop(&mut self) {
        memory::refund(self.charged_bytes.get());
        self.leave();
    }
}

/// How a poll ended.
struct Polled<T> {
    poll: Poll<T>,
    went_deep: bool,
}

type Fiber<T> = Coroutine<(), Break, Polled<T>, DefaultStack>;

/// A poll that has been set aside.
struct Preempted<T> {
    fiber: Fiber<T>,
    /// Kept only so that it wakes the task.
    _pause: Pause,
}

/// See [`Governor::run`].
pub(crate) struct Governed<'a, F: Future> {
    governor: &'a Governor,
    /// A pointer, because a preempted fiber holds the one reference.
    future: NonNull<F>,
    preempted: Option<Box<Preempted<F::Output>>>,
    borrow: PhantomData<Pin<&'a mut F>>,
}

impl<'a, F: Future> Governed<'a, F> {
    #[inline]
    pub fn new(governor: &'a Governor, future: Pin<&'a mut F>) -> Self {
        // SAFETY: the future is only ever used pinned again.
        let future = NonNull::from(unsafe { future.get_unchecked_mut() });
        Governed { governor, future, preempted: None, borrow: PhantomData }
    }

    /// Never inlined, to keep it off the path of a `run` within a `run`.
    #[inline(never)]
    fn poll_on_fiber(&mut self, task: &mut Context) -> Poll<F::Output> {
        let was_preempted = self.preempted.is_some();
        let mut fiber = match self.preempted.take() {
            Some(preempted) => preempted.fiber,
            None => {
                let (governor, mut future, waker) = (self.governor, self.future, task.waker().clone());
                let poll_once = move |yielder: Option<&Yielder<(), Break>>| {
                    let (slice, charged_bytes) = Default::default();
                    let running = Running { governor, slice, waker: &waker, yielder, charged_bytes };
                    running.enter();
                    // SAFETY: it was pinned when it was lent to us, and there is one poll at a time.
                    let future = unsafe { Pin::new_unchecked(future.as_mut()) };
                    let poll = future.poll(&mut Context::from_waker(&waker));
                    Polled { poll, went_deep: running.charged_bytes.get() > 0 }
                };
                let spare = SPARES.with_borrow_mut(Vec::pop);
                let Some(stack) = spare.or_else(|| DefaultStack::new(STACK_BYTES).ok()) else {
                    return { poll_once }(None).poll;
                };
                // SAFETY: the fiber borrows only for `'a`. It ends within this call, or is kept in `self`,
                // whose drop unwinds it. Nothing in this workspace leaks a future that it has polled.
                unsafe { Fiber::with_stack_unchecked(stack, |yielder, ()| { poll_once }(Some(yielder))) }
            }
        };
        let Governor { host, counted_from, running_micros, .. } = self.governor;
        counted_from.update(|from| from.map(|_| host.now_micros()));
        let result = fiber.resume(());
        if let Some(began) = counted_from.get() {
            running_micros.update(|sum| sum + u64::try_from(host.now_micros() - began).unwrap_or(0));
        }
        match result {
            CoroutineResult::Yield(length) => {
                let mut pause = match length {
                    Break::For(duration) => host.pause(duration),
                    Break::After { slice, longest } => host.rest_after(slice, longest),
                };
                if pause.as_mut().poll(task).is_ready() {
                    task.waker().wake_by_ref();
                }
                self.preempted = Some(Box::new(Preempted { fiber, _pause: pause }));
                Poll::Pending
            }
            CoroutineResult::Return(Polled { poll, went_deep }) => {
                SPARES.with_borrow_mut(|spares| {
                    if !went_deep && spares.len() < SPARE_STACKS {
                        spares.push(fiber.into_stack());
                    }
                });
                // A wake-up that was meant for the future may have been spent on resuming the fiber.
                if was_preempted && poll.is_pending() {
                    task.waker().wake_by_ref();
                }
                poll
            }
        }
    }
}

impl<F: Future> Future for Governed<'_, F> {
    type Output = F::Output;

    #[inline]
    fn poll(self: Pin<&mut Self>, task: &mut Context) -> Poll<F::Output> {
        let this = self.get_mut();
        if RUNNING.get().is_null() {
            return this.poll_on_fiber(task);
        }
        assert!(this.preempted.is_none(), "a preempted future has moved into another's poll");
        // SAFETY: it was pinned when it was lent to us, and no fiber is in the middle of polling it.
        unsafe { Pin::new_unchecked(this.future.as_mut()) }.poll(task)
    }
}
