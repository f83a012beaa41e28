//! Runs a set of tasks inside one of Tokio's, at moments that their owner chooses.
//!
//! Tokio has one queue for each thread, and a task that is woken goes to the back of it. On a busy gateway that
//! queue holds milliseconds of sessions. A message that went from a node to its link, and from there to the socket,
//! would wait for all of them at each step. So the driver owns the links' tasks, and runs them around each turn.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Wake, Waker};

/// How many polls there may be in one call, beyond one for each task, before the rest of the thread gets a turn.
const SPARE_POLLS: usize = 16;

/// A set of tasks for one thread. They make progress only during [`Tasks::run_ready`].
#[derive(Default)]
pub struct Tasks {
    /// By id. A task is taken out while it is polled, so that it can spawn others.
    tasks: RefCell<slab::Slab<Option<Task>>>,
    queue: Arc<Queue>,
}

struct Task {
    future: Pin<Box<dyn Future<Output = ()>>>,
    handle: Arc<Handle>,
    waker: Waker,
}

/// The part of a task that any thread may hold.
struct Handle {
    id: usize,
    queue: Arc<Queue>,
    is_queued: AtomicBool,
}

#[derive(Default)]
struct Queue(Mutex<Ready>);

#[derive(Default)]
struct Ready {
    /// The tasks that have been woken, in that order. Each is here once at most.
    ids: VecDeque<usize>,
    /// The task that calls [`Tasks::run_ready`], while it rests.
    owner: Option<Waker>,
}

impl Tasks {
    pub fn spawn(&self, future: impl Future<Output = ()> + 'static) {
        let mut tasks = self.tasks.borrow_mut();
        let entry = tasks.vacant_entry();
        let handle = Arc::new(Handle { id: entry.key(), queue: self.queue.clone(), is_queued: false.into() });
        handle.wake_by_ref();
        entry.insert(Some(Task { future: Box::pin(future), waker: handle.clone().into(), handle }));
    }

    /// Polls the tasks that have been woken. The calling task is woken when there are more.
    pub fn run_ready(&self, owner: &mut Context) {
        self.hold_wake_ups();
        let most_polls = self.tasks.borrow().len() + SPARE_POLLS;
        for _ in (0..most_polls).take_while(|_| tokio::task::coop::has_budget_remaining()) {
            let mut ready = self.queue.lock();
            let Some(id) = ready.ids.pop_front() else {
                ready.owner = Some(owner.waker().clone());
                return;
            };
            drop(ready);
            self.poll(id);
        }
        wake_after_sockets(owner);
    }

    /// Keeps tasks that are woken from waking the owner, which promises to call [`Self::run_ready`] before it rests.
    pub fn hold_wake_ups(&self) {
        self.queue.lock().owner = None;
    }

    fn poll(&self, id: usize) {
        // A waker may outlive its task. It then does nothing, or gives the id's next task a harmless poll.
        let task = self.tasks.borrow_mut().get_mut(id).and_then(Option::take);
        let Some(mut task) = task else { return };
        task.handle.is_queued.store(false, SeqCst);
        if task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready() {
            self.tasks.borrow_mut().remove(id);
        } else {
            self.tasks.borrow_mut()[id] = Some(task);
        }
    }

    /// Drops every task. None of them may be the caller.
    pub fn clear(&self) {
        drop(self.tasks.take());
    }
}

impl Queue {
    fn lock(&self) -> MutexGuard<'_, Ready> {
        self.0.lock().expect("nothing panics while it holds the queue")
    }
}

impl Wake for Handle {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.is_queued.swap(true, SeqCst) {
            return;
        }
        let mut ready = self.queue.lock();
        ready.ids.push_back(self.id);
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

    #[test]
    fn tasks_run_in_the_order_of_their_waking_and_once_for_many_wake_ups() {
        let (tasks, polls) = (Tasks::default(), Rc::new(RefCell::new(Vec::new())));
        for name in ['a', 'b', 'c'] {
            let polls = polls.clone();
            tasks.spawn(poll_fn(move |task| {
                polls.borrow_mut().push((name, task.waker().clone()));
                Poll::Pending
            }));
        }
        let run = || {
            tasks.run_ready(&mut Context::from_waker(Waker::noop()));
            polls.take().into_iter().unzip::<_, _, String, Vec<_>>()
        };
        let (names, wakers) = run();
        assert_eq!(names, "abc");
        [2, 0, 2].iter().for_each(|&task| wakers[task].wake_by_ref());
        assert_eq!(run().0, "ca");
    }

    #[test]
    fn a_task_that_is_always_ready_leaves_the_thread_to_others_too() {
        let tasks = Tasks::default();
        tasks.spawn(poll_fn(|task| {
            task.waker().wake_by_ref();
            Poll::Pending
        }));
        crate::block_on(async {
            let mut timer = pin!(tokio::time::sleep(std::time::Duration::from_millis(1)));
            poll_fn(|owner| {
                tasks.run_ready(owner);
                timer.as_mut().poll(owner)
            })
            .await
        });
    }
}
