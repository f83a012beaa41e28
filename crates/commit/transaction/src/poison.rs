//! A `RefCell` that cannot be used again after a panic, as a `Mutex` cannot.
//!
//! A panic in a session ends only that session. But sessions also call into the node that commits for all of
//! them, and a panic there may leave it half changed. The node's next turn then panics too, outside any
//! session, and that stops the process.

use std::cell::{Cell, RefCell, RefMut};
use std::ops::{Deref, DerefMut};
use std::thread::panicking;

pub(crate) struct PoisonCell<T> {
    value: RefCell<T>,
    is_poisoned: Cell<bool>,
}

pub(crate) struct Guard<'a, T> {
    value: RefMut<'a, T>,
    /// `None` if it was taken by a destructor, during a panic that began elsewhere.
    is_poisoned: Option<&'a Cell<bool>>,
}

impl<T> PoisonCell<T> {
    pub fn new(value: T) -> Self {
        PoisonCell { value: RefCell::new(value), is_poisoned: Cell::new(false) }
    }

    #[inline]
    pub fn lock(&self) -> Guard<'_, T> {
        assert!(!self.is_poisoned.get(), "an earlier panic has left the commit path in an unknown state");
        Guard { value: self.value.borrow_mut(), is_poisoned: (!panicking()).then_some(&self.is_poisoned) }
    }
}

impl<T> Drop for Guard<'_, T> {
    #[inline]
    fn drop(&mut self) {
        if let Some(is_poisoned) = self.is_poisoned.filter(|_| panicking()) {
            is_poisoned.set(true);
        }
    }
}

impl<T> Deref for Guard<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Guard<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::panic::{AssertUnwindSafe, catch_unwind};

    fn panics(code: impl FnOnce()) -> bool {
        catch_unwind(AssertUnwindSafe(code)).is_err()
    }

    #[test]
    fn only_a_panic_that_begins_while_it_is_locked_poisons_it() {
        struct RollsBack<'a>(&'a PoisonCell<u8>);
        impl Drop for RollsBack<'_> {
            fn drop(&mut self) {
                *self.0.lock() += 1;
            }
        }
        let cell = PoisonCell::new(0);
        assert!(panics(|| {
            let _transaction = RollsBack(&cell);
            panic!("a bug in a statement");
        }));
        assert_eq!(*cell.lock(), 1);
        assert!(panics(|| assert_eq!(*cell.lock(), 0, "a broken invariant")));
        assert!(panics(|| drop(cell.lock())));
    }
}
