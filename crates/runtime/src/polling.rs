//! Keeps a thread awake for a moment after it has had work, since waking a virtual processor can be slow.

use std::cell::Cell;
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

const POLLING_TIME: Duration = Duration::from_micros(300);

thread_local! {
    static WORKED: Cell<Option<Instant>> = Cell::default();
    static POLLER: Cell<Option<Waker>> = Cell::default();
}

pub fn note_work() {
    WORKED.set(Some(Instant::now()));
    POLLER.take().into_iter().for_each(Waker::wake);
}

pub async fn run() {
    loop {
        while WORKED.get().is_some_and(|at| at.elapsed() < POLLING_TIME) {
            tokio::task::yield_now().await;
            std::thread::yield_now();
        }
        WORKED.set(None);
        poll_fn(|task| {
            POLLER.set(Some(task.waker().clone()));
            if WORKED.get().is_some() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }
}
