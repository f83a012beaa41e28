//! State that nearly always stays empty.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

/// A `T` that takes one word, and costs nothing to make, copy or drop, until it is first borrowed mutably.
#[derive(Clone)]
pub struct Seldom<T>(Option<Box<T>>);

/// A type whose default value is a constant.
pub trait Vacant: Default + 'static {
    const VACANT: &'static Self;
}

impl<T> Default for Seldom<T> {
    #[inline]
    fn default() -> Self {
        Seldom(None)
    }
}

impl<T: Vacant> Deref for Seldom<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or(T::VACANT)
    }
}

impl<T: Vacant> DerefMut for Seldom<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}

impl<T: 'static> Vacant for Vec<T> {
    const VACANT: &'static Self = &Vec::new();
}

impl<T: 'static> Vacant for BTreeSet<T> {
    const VACANT: &'static Self = &BTreeSet::new();
}

impl<K: 'static, V: 'static> Vacant for BTreeMap<K, V> {
    const VACANT: &'static Self = &BTreeMap::new();
}

/// Makes the future of a branch that is seldom taken. It is made and polled out of line, so that its caller's future,
/// stack frame and code all stay small.
#[cold]
#[inline(never)]
pub fn rarely<'a, F: Future + 'a>(
    make: impl FnOnce() -> F,
) -> std::pin::Pin<Box<dyn Future<Output = F::Output> + 'a>> {
    Box::pin(make())
}
