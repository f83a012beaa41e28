//! The messages that a thread's clients have begun to send, and have not finished.
//!
//! Invariant: together they take a bounded part of the gateway's memory. The oldest makes way for a newer one, so
//! those who send slowly, or never finish, cannot keep out a client whose message arrives at once.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tokio::sync::watch;

/// They may take one part in this many of the thread's memory…
const MEMORY_SHARE: usize = 4;
/// …and in this many, while memory is scarce.
const SCARCE_MEMORY_SHARE: usize = 32;

pub struct Unfinished {
    thread_bytes: usize,
    used_bytes: Cell<usize>,
    last_number: Cell<u64>,
    /// Oldest first, each with its size. Dropping the sender evicts one.
    messages: RefCell<BTreeMap<u64, (usize, watch::Sender<()>)>>,
}

/// One message's place among them, which is free again when this is dropped.
pub struct Place {
    all: Rc<Unfinished>,
    number: u64,
    eviction: watch::Receiver<()>,
}

impl Unfinished {
    pub fn new(thread_bytes: usize) -> Rc<Unfinished> {
        let (used_bytes, last_number, messages) = Default::default();
        Rc::new(Unfinished { thread_bytes, used_bytes, last_number, messages })
    }

    pub fn join(self: &Rc<Self>) -> Place {
        let ((sender, eviction), number) = (watch::channel(()), self.last_number.get() + 1);
        self.last_number.set(number);
        self.messages.borrow_mut().insert(number, (0, sender));
        Place { all: self.clone(), number, eviction }
    }

    fn remove(&self, number: u64) {
        if let Some((bytes, _)) = self.messages.borrow_mut().remove(&number) {
            self.used_bytes.update(|used| used - bytes);
        }
    }

    /// The only one may always stay.
    fn oldest_to_evict(&self) -> Option<u64> {
        let share = if governor::process_has_room(0) { MEMORY_SHARE } else { SCARCE_MEMORY_SHARE };
        let messages = self.messages.borrow();
        let is_over = self.used_bytes.get() > self.thread_bytes / share && messages.len() > 1;
        messages.keys().next().copied().filter(|_| is_over)
    }
}

impl Place {
    /// Notes what the message takes now, and makes room for that. False if it has been evicted itself.
    pub fn resize(&self, bytes: usize) -> bool {
        if let Some((counted, _)) = self.all.messages.borrow_mut().get_mut(&self.number) {
            self.all.used_bytes.update(|used| used + bytes - std::mem::replace(counted, bytes));
        }
        while let Some(oldest) = self.all.oldest_to_evict() {
            self.all.remove(oldest);
        }
        self.all.messages.borrow().contains_key(&self.number)
    }

    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        let mut eviction = self.eviction.clone();
        async move { _ = eviction.changed().await }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.all.remove(self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_message_makes_way_and_a_finished_one_leaves_room() {
        let all = Unfinished::new(100 * MEMORY_SHARE);
        let [first, second, third] = [(); 3].map(|()| all.join());
        assert!(first.resize(40) && second.resize(40) && third.resize(40));
        assert!(!first.resize(40) && second.resize(60));
        drop(second);
        assert!(third.resize(1000));
    }
}
