//! Lets one of a thread's sessions load each version of the catalog, while the others that need it wait.
//!
//! Those are all woken together. A mutex would pass from one to the next, one in each turn of a busy thread, and beside
//! frequent changes of schema its queue would never end.

use std::cell::{Cell, RefCell};
use std::task::{Context, Poll, Waker};

use catalog::Oid;
use protocol::Epoch;

#[derive(Default)]
pub(super) struct CatalogLoads {
    /// The version and the database of each.
    running: RefCell<Vec<(Epoch, Oid)>>,
    /// How many more may run beside one. Each holds all of the catalog's rows.
    pub most_besides: Cell<usize>,
    /// Emptied whenever a load ends, which a read's time limit sees to.
    waiters: RefCell<Vec<Waker>>,
}

/// A load is under way until this is dropped.
pub(super) struct Load<'a>(&'a CatalogLoads, (Epoch, Oid));

impl CatalogLoads {
    /// Pending while that catalog is being loaded, or too many others are. The task is woken when any load ends.
    pub fn poll_begin(&self, catalog: (Epoch, Oid), task: &Context) -> Poll<Load<'_>> {
        let mut running = self.running.borrow_mut();
        if running.contains(&catalog) || running.len() > self.most_besides.get() {
            self.waiters.borrow_mut().push(task.waker().clone());
            return Poll::Pending;
        }
        running.push(catalog);
        Poll::Ready(Load(self, catalog))
    }
}

impl Drop for Load<'_> {
    fn drop(&mut self) {
        let Load(loads, catalog) = self;
        loads.running.borrow_mut().retain(|other| other != catalog);
        loads.waiters.take().into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[derive(Default)]
    struct WakeUps(AtomicUsize);

    impl std::task::Wake for WakeUps {
        fn wake(self: Arc<Self>) {
            self.0.fetch_add(1, Relaxed);
        }
    }

    #[test]
    fn versions_are_loaded_side_by_side_and_all_waiters_wake_at_once() {
        let (loads, wake_ups) = (CatalogLoads::default(), Arc::new(WakeUps::default()));
        let waker = Waker::from(wake_ups.clone());
        let begin = |version| loads.poll_begin((Epoch(version), 1), &Context::from_waker(&waker));
        loads.most_besides.set(1);
        let first = begin(1);
        assert!((0..100).all(|_| begin(1).is_pending()));
        let second = begin(2);
        assert!(first.is_ready() && second.is_ready() && begin(3).is_pending());
        drop(first);
        assert_eq!(wake_ups.0.load(Relaxed), 101);
        assert!(begin(1).is_ready(), "a waiter takes over from a load that was given up");
    }
}
