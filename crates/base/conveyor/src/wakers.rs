//! Wakers that are only numbers: that of a thread, and that of one of its tasks.
//!
//! So cloning or dropping one costs nothing, and waking a task touches none of its memory, which is seldom in the cache.

#![expect(unsafe_code, reason = "a waker without an allocation needs a table of its own")]

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::{RawWaker, RawWakerVTable, Waker};

/// The low bits of a waker's number are its task's id.
const ID_BITS: u32 = 24;

/// By the number of their thread. Each thread that ever ran a conveyor leaves one behind, since its wakers may outlive it.
static LETTERBOXES: Mutex<Vec<&'static Mutex<Letterbox>>> = Mutex::new(Vec::new());

thread_local! {
    static QUEUE: RefCell<Option<Queue>> = const { RefCell::new(None) };
}

struct Queue {
    thread: usize,
    letterbox: &'static Mutex<Letterbox>,
    /// The tasks of each [`Class`], in the order of their waking. Each is here or in the batch, once at most.
    woken: [VecDeque<usize>; 3],
    /// The task that was polled last.
    running: usize,
    /// By id.
    marks: Vec<Mark>,
    /// The task that polls the conveyor, while it rests.
    owner: Option<Waker>,
}

#[derive(Clone, Copy, Default)]
pub enum Class {
    Newcomer,
    #[default]
    Ordinary,
    Urgent,
}

#[derive(Clone, Copy, Default)]
pub struct Mark {
    is_woken: bool,
    class: Class,
    /// The one whose input it has been woken for.
    pub socket: Option<u32>,
    /// That of the task's latest request.
    pub kind: u32,
}

/// Where other threads leave their wake-ups.
#[derive(Default)]
struct Letterbox {
    woken: BTreeSet<usize>,
    owner: Option<Waker>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Queue {
    #[cold]
    fn new() -> Queue {
        let (mut all, letterbox) = (lock(&LETTERBOXES), &*Box::leak(Box::default()));
        all.push(letterbox);
        Queue {
            thread: all.len() - 1,
            letterbox,
            woken: Default::default(),
            running: 0,
            marks: Vec::new(),
            owner: None,
        }
    }

    fn push(&mut self, id: usize) {
        if id >= self.marks.len() {
            self.marks.resize(id + 1, Mark::default());
        }
        if !std::mem::replace(&mut self.marks[id].is_woken, true) {
            self.woken[self.marks[id].class as usize].push_back(id);
        }
    }

    fn waker(&self, id: usize) -> Waker {
        assert!(id >> ID_BITS == 0, "a thread has {id} tasks");
        // SAFETY: the table's functions never follow the pointer, and may be called on any thread.
        unsafe { Waker::new(std::ptr::without_provenance(self.thread << ID_BITS | id), &TABLE) }
    }
}

fn with_queue<T>(work: impl FnOnce(&mut Queue) -> T) -> T {
    QUEUE.with_borrow_mut(|queue| work(queue.get_or_insert_with(Queue::new)))
}

static TABLE: RawWakerVTable = RawWakerVTable::new(|number| RawWaker::new(number, &TABLE), wake, wake, drop);

fn wake(number: *const ()) {
    wake_as(number.addr(), None)
}

fn wake_as(number: usize, socket: Option<u32>) {
    let (thread, id) = (number >> ID_BITS, number & ((1 << ID_BITS) - 1));
    let woken_here = QUEUE.try_with(|queue| {
        let mut queue = queue.borrow_mut();
        let queue = queue.as_mut().filter(|queue| queue.thread == thread)?;
        queue.push(id);
        queue.marks[id].socket = socket.or(queue.marks[id].socket);
        Some(queue.owner.take())
    });
    let owner = woken_here.ok().flatten().unwrap_or_else(|| {
        let mut letterbox = lock(lock(&LETTERBOXES)[thread]);
        letterbox.woken.insert(id);
        letterbox.owner.take()
    });
    owner.into_iter().for_each(Waker::wake);
}

/// Wakes a task for the input of this `socket`.
pub fn wake_for(waker: Waker, socket: u32) {
    if std::ptr::eq(waker.vtable(), &TABLE) {
        wake_as(waker.data().addr(), Some(socket))
    } else {
        waker.wake()
    }
}

/// Wakes a new task, whose id may have been another's.
pub fn start(id: usize, class: Class) {
    let waker = with_queue(|queue| {
        queue.marks.resize(queue.marks.len().max(id + 1), Mark::default());
        queue.marks[id].class = class;
        queue.waker(id)
    });
    waker.wake()
}

#[inline]
pub fn set_class(class: Class) {
    with_queue(|queue| queue.marks[queue.running].class = class)
}

pub fn count_woken(class: Class) -> usize {
    with_queue(|queue| queue.woken[class as usize].len())
}

/// The owner is not woken from now until it [rests](rest).
pub fn begin_batch() {
    with_queue(|queue| {
        queue.owner = None;
        let from_others = std::mem::take(&mut lock(queue.letterbox).woken);
        from_others.into_iter().for_each(|id| queue.push(id));
    })
}

/// Takes up to `most` tasks from each queue. `take` must wake none.
pub fn take_woken(most: [usize; 3], mut take: impl FnMut(usize, &mut Mark)) {
    with_queue(|Queue { woken, marks, .. }| {
        for (woken, most) in woken.iter_mut().zip(most).rev() {
            woken.drain(..most.min(woken.len())).for_each(|id| take(id, &mut marks[id]))
        }
    })
}

/// The task may be woken again from now on.
pub fn begin_poll(id: usize) -> Waker {
    with_queue(|queue| {
        (queue.marks[id].is_woken, queue.running) = (false, id);
        queue.waker(id)
    })
}

/// Has `owner` woken with the next task. False if one has been woken already.
pub fn rest(owner: &Waker) -> bool {
    with_queue(|queue| {
        let mut letterbox = lock(queue.letterbox);
        let may_rest = queue.woken.iter().all(VecDeque::is_empty) && letterbox.woken.is_empty();
        if may_rest {
            queue.owner = Some(owner.clone());
            letterbox.owner.get_or_insert_with(|| owner.clone()).clone_from(owner);
        }
        may_rest
    })
}
