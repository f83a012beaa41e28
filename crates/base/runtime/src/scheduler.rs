//! Runs a set of tasks inside one of Tokio's, in an order that we choose.
//!
//! Tokio has one queue for each thread, and a task that is woken goes to the back of it. On a busy gateway that
//! queue holds milliseconds of sessions. A request that is passed from task to task would wait for all of them at
//! each step, and a transaction that holds locks would wait behind every new read.
//!
//! Invariant: no task starves. Tasks run in the order in which they were woken, except that an urgent one counts
//! as having been woken [`HEAD_START`] sooner.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

/// How long an urgent task may make others wait. It is a small part of the time that a read is allowed.
const HEAD_START: Duration = Duration::from_millis(10);
/// How long tasks run before the rest of the thread, and its sockets, get a turn.
const SLICE: Duration = Duration::from_micros(500);
/// A task that last ran for this long has no head start, so a long statement cannot crowd out short ones.
const LONG_POLL: Duration = Duration::from_micros(200);

/// A set of tasks for one thread. They make progress only during [`Scheduler::run_ready`].
pub struct Scheduler {
    /// By id. A task is taken out while it is polled, so that it can spawn others.
    tasks: RefCell<slab::Slab<Option<Task>>>,
    queues: Arc<Queues>,
}

struct Task {
    future: Pin<Box<dyn Future<Output = ()>>>,
    handle: Arc<Handle>,
    waker: Waker,
}

/// The part of a task that any thread may hold.
struct Handle {
    id: usize,
    queues: Arc<Queues>,
    is_queued: AtomicBool,
    is_urgent: AtomicBool,
    ran_long: AtomicBool,
}

struct Queues(Mutex<Ready>);

/// The tasks that have been woken, with when. Each is here once at most.
struct Ready {
    urgent: VecDeque<(Instant, usize)>,
    ordinary: VecDeque<(Instant, usize)>,
    /// When the last poll ended, which is near enough and spares each wake-up a look at the clock.
    now: Instant,
    /// The task that calls [`Scheduler::run_ready`], while it is not doing so.
    owner: Option<Waker>,
}

/// Lets a task say whether it is urgent.
pub struct Priority(Arc<Handle>);

impl Priority {
    /// Takes effect when the task is next woken.
    pub fn set_urgent(&self, is_urgent: bool) {
        self.0.is_urgent.store(is_urgent, Relaxed);
    }
}

impl Default for Scheduler {
    fn default() -> Scheduler {
        let ready =
            Ready { urgent: VecDeque::new(), ordinary: VecDeque::new(), now: Instant::now(), owner: None };
        Scheduler { tasks: RefCell::default(), queues: Arc::new(Queues(Mutex::new(ready))) }
    }
}

impl Scheduler {
    /// Adds the task that `start` makes. It is not urgent until it says so.
    pub fn spawn<F: Future<Output = ()> + 'static>(&self, start: impl FnOnce(Priority) -> F) {
        let id = self.tasks.borrow_mut().insert(None);
        let (is_queued, is_urgent, ran_long) = Default::default();
        let handle = Arc::new(Handle { id, queues: self.queues.clone(), is_queued, is_urgent, ran_long });
        let future = Box::pin(start(Priority(handle.clone())));
        handle.wake_by_ref();
        self.tasks.borrow_mut()[id] = Some(Task { future, waker: handle.clone().into(), handle });
    }

    /// Runs the tasks for ever.
    pub async fn run(&self) {
        std::future::poll_fn(|owner| {
            self.run_ready(owner);
            std::task::Poll::Pending
        })
        .await
    }

    /// Polls the tasks that have been woken, for one slice at most. The calling task is woken when there are more.
    pub fn run_ready(&self, owner: &mut Context) {
        let began = Instant::now();
        let mut ready = self.queues.lock();
        (ready.now, ready.owner) = (began, None);
        while ready.now - began < SLICE && tokio::task::coop::has_budget_remaining() {
            let Some(id) = ready.take_next() else {
                ready.owner = Some(owner.waker().clone());
                return;
            };
            let before = ready.now;
            drop(ready);
            let after = self.poll(id, before);
            ready = self.queues.lock();
            ready.now = after;
        }
        drop(ready);
        wake_after_sockets(owner);
    }

    /// Keeps tasks that are woken from waking the owner, which promises to call [`Self::run_ready`] before it rests.
    pub fn hold_wake_ups(&self) {
        self.queues.lock().owner = None;
    }

    /// Returns when the poll ended.
    fn poll(&self, id: usize, began: Instant) -> Instant {
        // A waker may outlive its task. It then does nothing, or gives the id's next task a harmless poll.
        let task = self.tasks.borrow_mut().get_mut(id).and_then(Option::take);
        let Some(mut task) = task else { return began };
        task.handle.is_queued.store(false, std::sync::atomic::Ordering::SeqCst);
        let has_ended = task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready();
        let ended = Instant::now();
        if has_ended {
            self.tasks.borrow_mut().remove(id);
        } else {
            task.handle.ran_long.store(ended - began >= LONG_POLL, Relaxed);
            self.tasks.borrow_mut()[id] = Some(task);
        }
        ended
    }

    /// Drops every task. None of them may be the caller.
    pub fn clear(&self) {
        drop(self.tasks.take());
    }
}

impl Queues {
    fn lock(&self) -> MutexGuard<'_, Ready> {
        self.0.lock().expect("nothing panics while it holds the queues")
    }
}

impl Ready {
    fn take_next(&mut self) -> Option<usize> {
        let queue = match (self.urgent.front(), self.ordinary.front()) {
            (Some((urgent, _)), Some((ordinary, _))) if *ordinary + HEAD_START < *urgent => {
                &mut self.ordinary
            }
            (Some(_), _) => &mut self.urgent,
            (None, _) => &mut self.ordinary,
        };
        queue.pop_front().map(|(_, id)| id)
    }
}

impl Wake for Handle {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_queued.swap(true, std::sync::atomic::Ordering::SeqCst) {
            return;
        }
        let mut ready = self.queues.lock();
        let entry = (ready.now, self.id);
        if self.is_urgent.load(Relaxed) && !self.ran_long.load(Relaxed) {
            ready.urgent.push_back(entry);
        } else {
            ready.ordinary.push_back(entry);
        }
        let owner = ready.owner.take();
        drop(ready);
        owner.into_iter().for_each(Waker::wake);
    }
}

/// Has the task polled again, once Tokio has run its other tasks and looked at the sockets.
pub fn wake_after_sockets(task: &mut Context) {
    let _ = pin!(tokio::task::yield_now()).poll(task);
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use std::rc::Rc;
    use std::task::Poll;

    /// Tasks that note their names whenever they are polled, and never end.
    #[derive(Default)]
    struct Stage {
        scheduler: Scheduler,
        polled: Rc<RefCell<String>>,
        handles: Vec<Arc<Handle>>,
    }

    impl Stage {
        /// A capital letter names an urgent task.
        fn with(names: &str) -> Stage {
            let mut stage = Stage::default();
            for name in names.chars() {
                let polled = stage.polled.clone();
                stage.scheduler.spawn(|priority| {
                    priority.set_urgent(name.is_uppercase());
                    stage.handles.push(priority.0);
                    poll_fn(move |_| {
                        polled.borrow_mut().push(name);
                        Poll::Pending
                    })
                });
            }
            stage.run();
            // On a busy machine any poll may take long.
            stage.handles.iter().for_each(|handle| handle.ran_long.store(false, Relaxed));
            stage
        }

        fn run(&self) -> String {
            while self.handles.iter().any(|handle| handle.is_queued.load(Relaxed)) {
                self.scheduler.run_ready(&mut Context::from_waker(Waker::noop()));
            }
            self.polled.take()
        }

        fn wake(&self, tasks: &[usize]) {
            tasks.iter().for_each(|&task| self.handles[task].wake_by_ref());
        }
    }

    #[test]
    fn urgent_tasks_go_first_and_each_runs_once_however_often_it_was_woken() {
        let stage = Stage::with("abCD");
        stage.wake(&[1, 3, 0, 1, 2, 3]);
        assert_eq!(stage.run(), "DCba");
    }

    #[test]
    fn a_task_that_has_waited_out_the_head_start_is_not_passed() {
        let stage = Stage::with("abC");
        stage.wake(&[0]);
        stage.scheduler.queues.lock().now += 2 * HEAD_START;
        stage.wake(&[1, 2]);
        assert_eq!(stage.run(), "aCb");
    }

    #[test]
    fn a_task_that_ran_long_has_no_head_start() {
        let stage = Stage::with("aB");
        stage.handles[1].ran_long.store(true, Relaxed);
        stage.wake(&[0, 1]);
        assert_eq!(stage.run(), "aB");
    }

    #[test]
    fn a_task_that_is_always_ready_leaves_the_thread_to_others_too() {
        crate::block_on(async {
            let scheduler = Scheduler::default();
            scheduler.spawn(|_| {
                poll_fn(|task| {
                    task.waker().wake_by_ref();
                    Poll::Pending
                })
            });
            tokio::select! {
                () = scheduler.run() => unreachable!("it never ends"),
                () = tokio::time::sleep(Duration::from_millis(1)) => {}
            }
        });
    }
}
