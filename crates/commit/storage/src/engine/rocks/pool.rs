//! Threads that take jobs in order, and sleep as soon as there is none.
//!
//! A work-stealing pool spins for a while after each job, which costs more than a read from the disk does.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

type Job = Box<dyn FnOnce() + Send>;

/// Its users bound the number of jobs. Once it is dropped, its threads finish those that are left and end.
pub struct Pool {
    shared: Arc<Shared>,
    name: &'static str,
    threads: usize,
    niceness: i32,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    started_threads: usize,
    idle_threads: usize,
    is_closed: bool,
}

impl Pool {
    /// Up to `threads` are started as jobs find none idle. Each adds `niceness` to its own.
    pub fn new(name: &'static str, threads: usize, niceness: i32) -> Pool {
        Pool { shared: Arc::default(), name, threads, niceness }
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.shared.lock();
        queue.jobs.push_back(Box::new(job));
        if queue.jobs.len() > queue.idle_threads && queue.started_threads < self.threads {
            let (shared, niceness) = (self.shared.clone(), self.niceness);
            let started = std::thread::Builder::new().name(self.name.into()).spawn(move || {
                // On Linux this changes only the calling thread.
                _ = rustix::process::nice(niceness);
                std::iter::from_fn(|| shared.next_job()).for_each(|job| job());
            });
            queue.started_threads += usize::from(started.is_ok());
            assert!(queue.started_threads > 0, "cannot start a {} thread: {started:?}", self.name);
        }
        drop(queue);
        self.shared.has_changed.notify_one();
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.lock().is_closed = true;
        self.shared.has_changed.notify_all();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no job runs under the lock")
    }

    fn next_job(&self) -> Option<Job> {
        let mut queue = self.lock();
        queue.idle_threads += 1;
        let woken = self.has_changed.wait_while(queue, |queue| queue.jobs.is_empty() && !queue.is_closed);
        let mut queue = woken.expect("no job runs under the lock");
        queue.idle_threads -= 1;
        queue.jobs.pop_front()
    }
}
