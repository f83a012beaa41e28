//! Runs code that has few checkpoints or none on a thread of its own, where the system preempts it.
//!
//! The statement waits on its fiber, so it can be stopped at once. Its helper is then abandoned, and ends at
//! its next checkpoint or when it is done. So the caller must still bound the work, to some seconds.
//!
//! Invariant: a session has the helpers of one call at a time, counting those that it has abandoned.

use std::cell::OnceCell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use crate::fiber::{self, Running};
use crate::memory::{self, Usage};
use crate::{STACK_BYTES, Stop, checkpoint};

/// How often a statement that waits for a helper looks at its limits.
const WAIT: Duration = Duration::from_millis(10);

/// How many more helpers may start. While there is none, statements wait.
static VACANCIES: AtomicUsize = AtomicUsize::new(0);
static IS_ALLOWED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static JOB: OnceCell<Arc<Job>> = const { OnceCell::new() };
}

/// What a helper knows of the statement that it works for.
pub(crate) struct Job {
    /// How many of its helpers have started, and not ended.
    running: AtomicUsize,
    is_abandoned: AtomicBool,
    is_stoppable: bool,
    /// When the helper started.
    usage: Usage,
    limit_bytes: usize,
}

/// Lets [`offload`] use up to `most` threads at once. Until then it runs its code in place.
pub fn allow_helper_threads(most: usize) {
    VACANCIES.store(most, Ordering::Relaxed);
    IS_ALLOWED.store(true, Ordering::Relaxed);
}

/// Returns what `code` returns, while this thread serves other sessions. That costs some tens of microseconds.
/// `unseen_bytes` is what the code may take with no checkpoint to see it. That counts as taken while it runs.
pub fn offload<T: Send + 'static>(unseen_bytes: usize, code: impl FnOnce() -> T + Send + 'static) -> T {
    if !has_helpers() {
        checkpoint::reserve(unseen_bytes);
        return code();
    }
    offload_all(unseen_bytes, vec![code]).pop().expect("each piece of code has a result")
}

/// As [`offload`], for several pieces of code, which run side by side if enough helpers are free. Each may take `unseen_bytes`.
pub fn offload_all<T: Send + 'static>(
    unseen_bytes: usize,
    codes: Vec<impl FnOnce() -> T + Send + 'static>,
) -> Vec<T> {
    if !has_helpers() {
        return codes.into_iter().map(|code| offload(unseen_bytes, code)).collect();
    }
    fiber::with_running(|running| run_on_helpers(running, unseen_bytes, codes))
        .expect("it was running just now")
}

fn has_helpers() -> bool {
    IS_ALLOWED.load(Ordering::Relaxed) && fiber::with_running(|_| ()).is_some()
}

/// Drops a value that holds about `bytes`. Freeing has no checkpoints, so a large value is left to a helper if one is
/// free. Nobody waits for that, and so this may be called anywhere, even in a destructor.
#[inline]
pub fn discard<T: Send + 'static>(bytes: usize, value: T) {
    if bytes > memory::LARGE_STATEMENT_BYTES
        && let Some(vacancy) = Vacancy::take(0)
    {
        // If no thread starts, the closure is dropped here, and the value with it.
        drop(spawn_helper(move || {
            drop(value);
            memory::stop_batching();
            drop(vacancy);
        }));
    }
}

fn spawn_helper(work: impl FnOnce() + Send + 'static) -> std::io::Result<std::thread::JoinHandle<()>> {
    std::thread::Builder::new().name("helper".into()).stack_size(STACK_BYTES).spawn(|| {
        leave_parents_core();
        work()
    })
}

/// A thread that keeps to one core passes that on to those that it starts. This one may use all the process's.
fn leave_parents_core() {
    let cores = rustix::thread::sched_getaffinity(Some(rustix::process::getpid()));
    _ = cores.and_then(|cores| rustix::thread::sched_setaffinity(None, &cores));
}

fn run_on_helpers<T: Send + 'static>(
    running: &Running,
    unseen_bytes: usize,
    codes: Vec<impl FnOnce() -> T + Send + 'static>,
) -> Vec<T> {
    let governor = running.governor;
    while governor.last_job.borrow().upgrade().is_some_and(|job| job.running.load(Ordering::Relaxed) > 0) {
        running.enforce_limits(unseen_bytes);
        running.suspend(fiber::Break::For(WAIT));
    }
    let job = Arc::new(Job {
        running: AtomicUsize::new(0),
        is_abandoned: AtomicBool::new(false),
        is_stoppable: governor.is_stoppable.get(),
        usage: governor.account.usage(),
        limit_bytes: governor.limits().memory_bytes,
    });
    governor.last_job.replace(Arc::downgrade(&job));
    let _abandon = AbandonOnDrop(job.clone());
    let receivers =
        Vec::from_iter(codes.into_iter().map(|code| start_helper(running, &job, unseen_bytes, code)));
    let await_result = |receiver: Ending<T>| loop {
        if let Ok((ended, bytes)) = receiver.try_recv() {
            memory::adopt(bytes);
            return ended.unwrap_or_else(|payload| resume_unwind(payload));
        }
        running.enforce_limits(0);
        running.suspend(fiber::Break::For(WAIT));
    };
    running.suspend(fiber::Break::For(WAIT));
    receivers.into_iter().map(await_result).collect()
}

/// How a helper's code has ended, and by how much its memory has grown.
type Ending<T> = mpsc::Receiver<(std::thread::Result<T>, isize)>;

fn start_helper<T: Send + 'static>(
    running: &Running,
    job: &Arc<Job>,
    unseen_bytes: usize,
    code: impl FnOnce() -> T + Send + 'static,
) -> Ending<T> {
    let vacancy = loop {
        running.enforce_limits(unseen_bytes);
        match Vacancy::take(unseen_bytes) {
            Some(vacancy) => break vacancy,
            None => running.suspend(fiber::Break::For(WAIT)),
        }
    };
    let ((sender, receiver), waker, own) = (mpsc::sync_channel(1), running.waker.clone(), job.clone());
    let help = move || {
        JOB.with(|job| drop(job.set(own.clone())));
        let ended = catch_unwind(AssertUnwindSafe(code));
        own.running.fetch_sub(1, Ordering::Relaxed);
        memory::stop_batching();
        // If the statement has gone, the result is freed here.
        drop(sender.send((ended, memory::thread_bytes())));
        drop((sender, vacancy));
        waker.wake();
    };
    job.running.fetch_add(1, Ordering::Relaxed);
    if spawn_helper(help).is_err() {
        job.running.fetch_sub(1, Ordering::Relaxed);
        assert!(job.is_stoppable, "the system cannot start a thread");
        checkpoint::unwind(Stop::ProcessMemory);
    }
    receiver
}

pub(crate) fn is_helping() -> bool {
    JOB.try_with(|job| job.get().is_some()).unwrap_or(false)
}

/// On a helper's thread, stops the code if the statement has gone or has too much memory.
pub(crate) fn checkpoint(more_bytes: usize) {
    let check = |job: &Arc<Job>| match job.is_abandoned.load(Ordering::Relaxed) {
        true => Err(Stop::Cancelled),
        false if job.is_stoppable => {
            job.usage.plus(memory::thread_bytes()).check(more_bytes, job.limit_bytes)
        }
        false => Ok(()),
    };
    if let Ok(Some(Err(stop))) = JOB.try_with(|job| job.get().map(check)) {
        checkpoint::unwind(stop);
    }
}

struct AbandonOnDrop(Arc<Job>);

impl Drop for AbandonOnDrop {
    fn drop(&mut self) {
        self.0.is_abandoned.store(true, Ordering::Relaxed);
    }
}

/// The right to run one helper. Until it is dropped, the helper's unseen memory counts for the process.
struct Vacancy {
    unseen_bytes: usize,
}

impl Vacancy {
    fn take(unseen_bytes: usize) -> Option<Vacancy> {
        VACANCIES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1)).ok()?;
        memory::count_for_process(unseen_bytes as isize);
        Some(Vacancy { unseen_bytes })
    }
}

impl Drop for Vacancy {
    fn drop(&mut self) {
        memory::release_after_helper(self.unseen_bytes);
        memory::count_for_process(-(self.unseen_bytes as isize));
        VACANCIES.fetch_add(1, Ordering::Relaxed);
    }
}
