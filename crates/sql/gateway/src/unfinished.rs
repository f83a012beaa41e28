//! The messages that a thread's clients have begun to send, and have not finished.
//!
//! Invariant: once the gateway is half full, they take a bounded part of its memory. The role that has the most makes way,
//! with its oldest. So those who never finish cannot keep out another role, nor a client whose message arrives at once.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tokio::sync::watch;

/// They may take one part in this many of the thread's memory…
const MEMORY_SHARE: usize = 4;
/// …and in this many, while memory is scarce.
const SCARCE_MEMORY_SHARE: usize = 32;

pub struct Unfinished {
    thread_bytes: usize,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    used_bytes: usize,
    last_number: u64,
    /// None is without a message.
    roles: BTreeMap<u32, OfRole>,
}

#[derive(Default)]
struct OfRole {
    used_bytes: usize,
    /// Oldest first, each with its size. Dropping the sender evicts one.
    messages: BTreeMap<u64, (usize, watch::Sender<()>)>,
}

/// One message's place among them, which is free again when this is dropped.
pub struct Place {
    all: Rc<Unfinished>,
    role: u32,
    number: u64,
    eviction: watch::Receiver<()>,
}

impl Unfinished {
    pub fn new(thread_bytes: usize) -> Rc<Unfinished> {
        Rc::new(Unfinished { thread_bytes, state: RefCell::default() })
    }

    pub fn join(self: &Rc<Self>, role: u32) -> Place {
        let ((sender, eviction), state) = (watch::channel(()), &mut *self.state.borrow_mut());
        state.last_number += 1;
        state.roles.entry(role).or_default().messages.insert(state.last_number, (0, sender));
        Place { all: self.clone(), role, number: state.last_number, eviction }
    }

    fn most_bytes(&self) -> usize {
        if !governor::process_has_room(0) {
            return self.thread_bytes / SCARCE_MEMORY_SHARE;
        }
        if governor::process_is_half_full() { self.thread_bytes / MEMORY_SHARE } else { usize::MAX }
    }
}

impl State {
    fn resize(&mut self, role: u32, number: u64, bytes: usize) {
        let Some(of_role) = self.roles.get_mut(&role) else { return };
        let Some((counted, _)) = of_role.messages.get_mut(&number) else { return };
        let before = std::mem::replace(counted, bytes);
        of_role.used_bytes = of_role.used_bytes + bytes - before;
        self.used_bytes = self.used_bytes + bytes - before;
    }

    fn remove(&mut self, role: u32, number: u64) {
        self.resize(role, number, 0);
        let Some(of_role) = self.roles.get_mut(&role) else { return };
        of_role.messages.remove(&number);
        if of_role.messages.is_empty() {
            self.roles.remove(&role);
        }
    }

    /// A role's only message may always stay.
    fn next_to_evict(&self) -> Option<(u32, u64)> {
        let with_many = self.roles.iter().filter(|(_, of_role)| of_role.messages.len() > 1);
        let (role, of_role) = with_many.max_by_key(|(_, of_role)| of_role.used_bytes)?;
        Some((*role, *of_role.messages.keys().next()?))
    }
}

impl Place {
    /// Notes what the message takes now, and makes room for that. False if it has been evicted itself.
    pub fn resize(&self, bytes: usize) -> bool {
        self.resize_within(bytes, self.all.most_bytes())
    }

    fn resize_within(&self, bytes: usize, most_bytes: usize) -> bool {
        let mut state = self.all.state.borrow_mut();
        state.resize(self.role, self.number, bytes);
        while state.used_bytes > most_bytes
            && let Some((role, number)) = state.next_to_evict()
        {
            state.remove(role, number);
        }
        self.eviction.has_changed().is_ok()
    }

    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        let mut eviction = self.eviction.clone();
        async move { _ = eviction.changed().await }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.all.state.borrow_mut().remove(self.role, self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resize(place: &Place, bytes: usize) -> bool {
        place.resize_within(bytes, 100)
    }

    #[test]
    fn the_oldest_message_makes_way_and_a_finished_one_leaves_room() {
        let all = Unfinished::new(0);
        let [first, second, third] = [(); 3].map(|()| all.join(1));
        assert!(resize(&first, 40) && resize(&second, 40) && resize(&third, 40));
        assert!(!resize(&first, 40) && resize(&second, 60));
        drop(second);
        assert!(resize(&third, 1000));
    }

    #[test]
    fn the_role_that_has_the_most_makes_way() {
        let all = Unfinished::new(0);
        let places = [1, 1, 2, 2].map(|role| all.join(role));
        assert!(places.iter().zip([10, 10, 50, 50]).all(|(place, bytes)| resize(place, bytes)));
        assert_eq!(places.each_ref().map(|place| resize(place, 10)), [true, true, false, true]);
    }
}
