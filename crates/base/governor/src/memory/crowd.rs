//! What all the sessions of one role hold together, on all threads. They count it only while memory is scarce.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};

/// About what a session takes that holds nothing.
const IDLE_SESSION_BYTES: usize = 12 << 10;

static TOTALS: Mutex<BTreeMap<u32, Weak<AtomicUsize>>> = Mutex::new(BTreeMap::new());

/// A crowd as one of its sessions sees it.
#[derive(Default)]
pub(crate) struct Crowd {
    /// Unset until the session has logged in.
    total: OnceCell<Arc<AtomicUsize>>,
    part: Cell<usize>,
}

impl Crowd {
    pub fn join(&self, role: u32) {
        self.total.get_or_init(|| {
            let mut totals = TOTALS.lock().expect("nothing panics while it holds the totals");
            totals.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
                let total = Arc::default();
                totals.retain(|_, other| other.strong_count() > 0);
                totals.insert(role, Arc::downgrade(&total));
                total
            })
        });
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        self.total.get().map_or(0, |total| total.load(Ordering::Relaxed))
    }

    /// With the sessions themselves.
    pub fn bytes_with_sessions(&self) -> usize {
        self.bytes() + self.total.get().map_or(0, Arc::strong_count) * IDLE_SESSION_BYTES
    }

    /// The most that another role's sessions hold.
    #[cold]
    pub fn bytes_of_largest_other(&self) -> usize {
        let totals = TOTALS.lock().expect("nothing panics while it holds the totals");
        let is_other = |total: &Arc<_>| self.total.get().is_none_or(|own| !Arc::ptr_eq(own, total));
        totals
            .values()
            .filter_map(Weak::upgrade)
            .filter(is_other)
            .map(|other| other.load(Ordering::Relaxed))
            .max()
            .unwrap_or(0)
    }

    #[inline]
    pub fn part(&self) -> usize {
        self.part.get()
    }

    #[inline]
    pub fn set_part(&self, bytes: usize) {
        if bytes != self.part.get()
            && let Some(total) = self.total.get()
        {
            total.fetch_add(bytes.wrapping_sub(self.part.replace(bytes)), Ordering::Relaxed);
        }
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.set_part(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_holds_what_the_open_sessions_of_its_role_do() {
        let [first, second, stranger] = [1, 1, 2].map(|role| {
            let crowd = Crowd::default();
            crowd.join(role);
            crowd.set_part(10);
            crowd
        });
        first.set_part(3);
        assert_eq!([second.bytes(), stranger.bytes()], [13, 10]);
        assert_eq!(second.bytes_with_sessions(), 13 + 2 * IDLE_SESSION_BYTES);
        assert_eq!([second.bytes_of_largest_other(), stranger.bytes_of_largest_other()], [10, 13]);
        drop(second);
        assert_eq!([first.bytes(), first.bytes_with_sessions()], [3, 3 + IDLE_SESSION_BYTES]);
    }
}
