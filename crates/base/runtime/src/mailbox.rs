//! Messages between two nodes in one process, which need no encoding and no socket.

use protocol::{Message, NodeId, limits};
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

/// While this many wait for a thread that is stuck, more are dropped, as a network might.
const MOST_WAITING: usize = limits::LONG_QUEUE;

/// Where other threads leave messages for one node.
#[derive(Default)]
pub struct Mailbox(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    messages: Vec<(NodeId, Message)>,
    /// Present while the node wants to be woken for the next message.
    waker: Option<Waker>,
}

impl Mailbox {
    pub fn post(&self, from: NodeId, message: Message) {
        let mut contents = self.contents();
        if contents.messages.len() < MOST_WAITING {
            contents.messages.push((from, message));
        }
        let waker = contents.waker.take();
        drop(contents);
        waker.into_iter().for_each(Waker::wake);
    }

    /// Moves the messages into the empty `messages`. Later ones wake nobody, until [`Self::wake_for_next`].
    pub fn collect(&self, messages: &mut Vec<(NodeId, Message)>) {
        let mut contents = self.contents();
        contents.waker = None;
        std::mem::swap(&mut contents.messages, messages);
    }

    /// Wakes the task at once if a message is waiting, and else when one comes.
    pub fn wake_for_next(&self, waker: &Waker) {
        let mut contents = self.contents();
        if contents.messages.is_empty() {
            contents.waker = Some(waker.clone());
        } else {
            waker.wake_by_ref();
        }
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("nothing panics while it holds a mailbox")
    }
}
