//! Brings a session's memory into the processor's cache all at once, when it wakes.
//!
//! A thread has hundreds of sessions, so the one that wakes seldom has anything left in the cache. A processor can wait
//! for many lines at a time, but only if it is told of them: running into them one by one costs a hundred misses in a row.

#![expect(unsafe_code, reason = "a prefetch is an intrinsic")]

use std::ops::Range;

const CACHE_LINE_BYTES: usize = 64;

/// The addresses of what a session touches in nearly every statement. They are only hints, so they may go stale.
#[derive(Default)]
pub struct WorkingSet(Vec<Range<usize>>);

impl WorkingSet {
    /// Adds `value` itself, and not what it points to.
    pub fn add<T: ?Sized>(&mut self, value: &T) {
        let start = std::ptr::from_ref(value).addr();
        self.0.push(start - start % CACHE_LINE_BYTES..start + size_of_val(value));
    }

    /// Asks for all of it, and does not wait.
    #[inline]
    pub fn prefetch(&self) {
        for _line in self.0.iter().flat_map(|bytes| bytes.clone().step_by(CACHE_LINE_BYTES)) {
            // SAFETY: a prefetch reads nothing and never faults.
            #[cfg(target_arch = "x86_64")]
            unsafe {
                std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line as *const i8)
            };
        }
    }
}

/// Puts a large future on the heap, so that its caller's stays small. Unlike with `Box::pin`, it is made in place, and
/// not copied there with all the room for states that it has yet to reach.
#[inline]
pub fn boxed<F: Future>(make: impl FnOnce() -> F) -> std::pin::Pin<Box<F>> {
    let room = Box::new_uninit();
    Box::into_pin(Box::write(room, make()))
}
