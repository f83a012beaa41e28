//! Brings a session's memory into the processor's cache all at once, when it wakes.
//!
//! A thread has hundreds of sessions, so the one that wakes seldom has anything left in the cache. A processor can wait
//! for many lines at a time, but only if it is told of them: running into them one by one costs a hundred misses in a row.

#![expect(unsafe_code, reason = "a prefetch is an intrinsic")]

use std::future::poll_fn;
use std::pin::Pin;

const CACHE_LINE_BYTES: usize = 64;
/// Further parts of a working set are left out.
const MOST_PARTS: usize = 12;

/// The addresses of what a session touches in nearly every statement. They are only hints, so they may go stale.
#[derive(Clone, Default)]
pub struct WorkingSet {
    /// Each with its size. They are held in place, since a list on the heap would itself have to be waited for.
    parts: [(usize, usize); MOST_PARTS],
}

impl WorkingSet {
    /// Adds `value` itself, and not what it points to.
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        self.add_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    pub fn add_bytes(&mut self, start: *const u8, bytes: usize) {
        if let Some(unused) = self.parts.iter_mut().find(|part| part.1 == 0) {
            *unused = (start.addr(), bytes);
        }
    }

    /// Asks for all of it, and does not wait.
    #[inline]
    pub fn prefetch(&self) {
        self.parts.iter().for_each(|&(address, bytes)| prefetch_at(address, bytes));
    }
}

/// Asks for `value` itself, and does not wait.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_at(std::ptr::from_ref(value).addr(), size_of_val(value));
}

#[inline]
pub(crate) fn prefetch_at(address: usize, bytes: usize) {
    let mut line = address & !(CACHE_LINE_BYTES - 1);
    while line < address.wrapping_add(bytes) {
        // SAFETY: a prefetch reads nothing and never faults.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(line as *const i8)
        };
        line = line.wrapping_add(CACHE_LINE_BYTES);
    }
}

/// Puts a large future on the heap, so that its caller's stays small. Unlike with `Box::pin`, it is made in place, and
/// not copied there with all the room for states that it has yet to reach.
#[inline]
pub fn pinned<F: Future>(make: impl FnOnce() -> F) -> Pin<Box<F>> {
    let room = Box::new_uninit();
    Box::into_pin(Box::write(room, make()))
}

/// The same for one that is likely to wait. It is prefetched when it goes on.
#[inline]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> impl Future<Output = F::Output> {
    let (mut future, mut has_waited) = (pinned(make), false);
    poll_fn(move |task| {
        if std::mem::replace(&mut has_waited, true) {
            prefetch(&*future);
        }
        future.as_mut().poll(task)
    })
}
