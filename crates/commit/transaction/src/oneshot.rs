//! Hands one value from the node to a waiting task on the same thread.

use std::cell::Cell;
use std::future::Future;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

struct Slot<T> {
    value: Cell<Option<T>>,
    waker: Cell<Option<Waker>>,
}

/// Dropping a sender unused leaves its receiver waiting for ever, so every path must send.
pub struct Sender<T>(Rc<Slot<T>>);
pub struct Receiver<T>(Rc<Slot<T>>);

pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let slot = Rc::new(Slot { value: Cell::new(None), waker: Cell::new(None) });
    (Sender(slot.clone()), Receiver(slot))
}

pub fn ready<T>(value: T) -> Receiver<T> {
    let (sender, receiver) = channel();
    sender.send(value);
    receiver
}

impl<T> Sender<T> {
    pub fn send(self, value: T) {
        self.0.value.set(Some(value));
        if let Some(waker) = self.0.waker.take() {
            waker.wake();
        }
    }

    pub fn is_abandoned(&self) -> bool {
        Rc::strong_count(&self.0) == 1
    }
}

impl<T> Receiver<T> {
    /// A copy of the value, which stays here.
    pub fn poll_copy(&self, context: &Context<'_>) -> Poll<T>
    where
        T: Clone,
    {
        let value = self.0.value.take();
        self.0.value.set(value.clone());
        value.map_or_else(
            || {
                self.0.waker.set(Some(context.waker().clone()));
                Poll::Pending
            },
            Poll::Ready,
        )
    }

    /// The value, if it has arrived.
    pub fn try_take(&mut self) -> Option<T> {
        self.0.value.take()
    }

    /// Whether a value has arrived that passes `test`.
    pub fn holds(&self, test: impl FnOnce(&T) -> bool) -> bool {
        self.peek(test) == Some(true)
    }

    /// What `look` makes of the value, if that has arrived.
    pub fn peek<R>(&self, look: impl FnOnce(&T) -> R) -> Option<R> {
        let value = self.0.value.take();
        let seen = value.as_ref().map(look);
        self.0.value.set(value);
        seen
    }
}

impl<T> Future for Receiver<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        if let Some(value) = self.0.value.take() {
            return Poll::Ready(value);
        }
        self.0.waker.set(Some(context.waker().clone()));
        Poll::Pending
    }
}
