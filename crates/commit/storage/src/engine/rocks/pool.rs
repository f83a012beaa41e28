//! Threads that take jobs in order, and sleep as soon as there is none.
//!
//! A work-stealing pool spins for a while after each job, which costs more than a read from the disk does.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

type Job = Box<dyn FnOnce() + Send>;

/// Its users bound the number of jobs. Once it is dropped, its threads finish those that are left and end.
pub struct Pool {
    shared: Arc<Shared>,
    threads: usize,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    is_closed: bool,
}

impl Pool {
    /// Each thread adds `niceness` to its own.
    pub fn start(name: &str, threads: usize, niceness: i32) -> std::io::Result<Pool> {
        let pool = Pool { shared: Arc::default(), threads };
        for _ in 0..threads {
            let shared = pool.shared.clone();
            std::thread::Builder::new().name(name.into()).spawn(move || {
                // On Linux this changes only the calling thread.
                _ = rustix::process::nice(niceness);
                std::iter::from_fn(|| shared.next_job()).for_each(|job| job());
            })?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.threads
    }

    pub fn run(&self, job: impl FnOnce() + Send + 'static) {
        self.shared.lock().jobs.push_back(Box::new(job));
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
        let woken =
            self.has_changed.wait_while(self.lock(), |queue| queue.jobs.is_empty() && !queue.is_closed);
        woken.expect("no job runs under the lock").jobs.pop_front()
    }
}
