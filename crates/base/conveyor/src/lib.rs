//! Runs the tasks of a thread's connections in batches, and each batch one stage at a time.
//!
//! A request costs little to compute. What costs is bringing its code and its connection's memory into the processor's
//! caches, from which the kernel's own code drives them at every system call. So a [`Conveyor`] first reads all the sockets
//! that have something, then runs their tasks, those with the same kind of request together, and then sends all the answers.
//! While one task runs, the memory of the next is on its way. See journal/the-conveyor.md.
//!
//! When more tasks are ready than a batch takes, the [urgent](set_urgent) ones have a queue of their own. So a transaction
//! does not wait behind the whole crowd again for each statement, while it holds its locks. [Newcomers](Conveyor::push_newcomer)
//! have one too, with a small share of each batch, so no task waits behind a crowd that is logging in.
//!
//! A task notices none of this. It is an ordinary future, and its [`Port`] an ordinary stream.
//!
//! Invariant: what a task has written has been offered to the kernel before the conveyor lets the thread do anything else.

mod port;
mod sockets;
mod wakers;

use std::cell::Cell;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

pub use governor::WorkingSet;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub use crate::port::Port;
use crate::sockets::{Sockets, with_sockets};
use crate::wakers::{Class, Mark};

/// A batch takes up to so many newcomers, ordinary tasks and urgent ones. Each ordinary request may lead to a dozen urgent
/// steps, so with a smaller share for those the backlog would only move to their queue.
const BATCH_TASKS: [usize; 3] = [12, 48, 16 * 48];
/// A batch pauses once it has taken this long. Its answers so far are sent, and the thread's other work gets a turn.
const BATCH_TIME: Duration = Duration::from_millis(1);
/// Most of a larger one is room for states that it is seldom in.
const SMALL_FUTURE_BYTES: usize = 1536;

thread_local! {
    static EXISTS: Cell<bool> = const { Cell::new(false) };
    /// Left by the running task.
    static WORKING_SET: Cell<Option<Box<WorkingSet>>> = const { Cell::new(None) };
}

/// Whether this thread has a conveyor, and so can use [ports](Port).
pub fn exists() -> bool {
    EXISTS.get()
}

/// Has this memory prefetched each time before the calling task runs, and the task's future too if that is small.
pub fn set_working_set(set: WorkingSet) {
    WORKING_SET.set(Some(Box::new(set)));
}

/// Says whether the calling task is in the middle of something, from now on. It must be one of a conveyor's.
#[inline]
pub fn set_urgent(is_urgent: bool) {
    wakers::set_class(if is_urgent { Class::Urgent } else { Class::Ordinary })
}

/// A thread may have one at a time. It must be polled for as long as any of the thread's ports is in use.
pub struct Conveyor<'a> {
    tasks: slab::Slab<Task<'a>>,
    /// Tells Tokio when one of the thread's ports has news.
    bell: AsyncFd<OwnedFd>,
    kind_of: fn(&[u8]) -> u32,
    /// The kind and the id of each task of the present batch.
    batch: Vec<(u32, usize)>,
}

struct Task<'a> {
    future: Pin<Box<dyn Future<Output = ()> + 'a>>,
    working_set: WorkingSet,
}

impl<'a> Conveyor<'a> {
    /// `kind_of` is shown what has arrived at a port. It should give the same number for requests that run the same code.
    #[allow(deprecated, reason = "it is unsound only for types that do not own their descriptor")]
    pub fn new(kind_of: fn(&[u8]) -> u32) -> io::Result<Conveyor<'a>> {
        let epoll = with_sockets(|sockets| sockets.epoll()?.try_clone())?;
        let bell = AsyncFd::with_interest(epoll, Interest::READABLE)?;
        assert!(!EXISTS.replace(true), "this thread has a conveyor already");
        Ok(Conveyor { tasks: slab::Slab::new(), bell, kind_of, batch: Vec::new() })
    }

    pub fn push(&mut self, future: Pin<Box<dyn Future<Output = ()> + 'a>>) {
        self.start(future, Class::Ordinary);
    }

    /// The task counts as a newcomer until it first calls [`set_urgent`].
    pub fn push_newcomer(&mut self, future: Pin<Box<dyn Future<Output = ()> + 'a>>) {
        self.start(future, Class::Newcomer);
    }

    /// Half of their share is kept for the further steps of those that have begun.
    pub fn has_room_for_newcomer(&self) -> bool {
        wakers::count_woken(Class::Newcomer) < BATCH_TASKS[Class::Newcomer as usize] / 2
    }

    fn start(&mut self, future: Pin<Box<dyn Future<Output = ()> + 'a>>, class: Class) {
        wakers::start(self.tasks.insert(Task { future, working_set: WorkingSet::default() }), class);
    }

    /// Runs one batch. Ready once there are no tasks.
    pub fn poll(&mut self, owner: &mut Context) -> Poll<io::Result<()>> {
        wakers::begin_batch();
        while let Poll::Ready(ring) = self.bell.poll_read_ready(owner) {
            ring?.clear_ready();
            with_sockets(Sockets::take_news)?;
        }
        if self.batch.is_empty() {
            wakers::take_woken(BATCH_TASKS, |id, Mark { socket, kind, .. }| {
                if let Some(socket) = socket.take() {
                    *kind = with_sockets(|sockets| (self.kind_of)(sockets.read_ahead(socket as usize)));
                }
                self.batch.push((*kind, id));
            });
            // It is run from its end.
            self.batch.reverse();
            self.batch.sort_by_key(|&(kind, _)| kind);
        }
        self.run_batch();
        with_sockets(Sockets::send_all);
        if self.batch.is_empty() {
            with_sockets(Sockets::set_unread_aside);
        }
        if !self.batch.is_empty() || !wakers::rest(owner.waker()) {
            // Tokio then looks at its own sockets, and runs its other tasks, before it comes back.
            let _ = pin!(tokio::task::yield_now()).poll(owner);
        }
        if self.tasks.is_empty() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// The task that is to run after `places` others.
    fn ahead(&self, places: usize) -> Option<&Task<'a>> {
        self.tasks.get(self.batch.iter().nth_back(places)?.1)
    }

    fn run_batch(&mut self) {
        let began = Instant::now();
        self.ahead(0).inspect(|first| first.working_set.prefetch());
        while let Some((_, id)) = self.batch.pop() {
            self.ahead(1).inspect(|&task| governor::prefetch(task));
            self.ahead(0).inspect(|next| next.working_set.prefetch());
            let waker = wakers::begin_poll(id);
            // A waker may outlive its task. It then does nothing, or gives the id's next task a harmless poll.
            let Some(Task { future, working_set }) = self.tasks.get_mut(id) else { continue };
            let has_ended = future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready();
            if let Some(new) = WORKING_SET.take() {
                *working_set = *new;
                if size_of_val(&**future) <= SMALL_FUTURE_BYTES {
                    working_set.add(&**future);
                }
            }
            if has_ended {
                self.tasks.remove(id);
            }
            if self.batch.len() % 4 == 1 && began.elapsed() > BATCH_TIME {
                return;
            }
        }
    }
}

impl Drop for Conveyor<'_> {
    fn drop(&mut self) {
        // The thread's next conveyor uses the same ids.
        self.batch.iter().for_each(|&(_, id)| _ = wakers::begin_poll(id));
        with_sockets(Sockets::set_unread_aside);
        EXISTS.set(false);
    }
}
