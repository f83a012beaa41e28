//! The idle connections of one lane, as an application's pool keeps them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::{Notify, oneshot};

use crate::arguments::PoolOrder;

pub struct Pool {
    order: PoolOrder,
    /// Each takes the time at which its next fan arrived. `None` once there are no more fans.
    idle: RefCell<Option<VecDeque<oneshot::Sender<Duration>>>>,
    returned: Notify,
}

impl Pool {
    pub fn new(order: PoolOrder) -> Pool {
        Pool { order, idle: RefCell::new(Some(VecDeque::new())), returned: Notify::new() }
    }

    /// For a connection: waits for a fan, and returns when he arrived.
    pub async fn next_fan(&self) -> Option<Duration> {
        let (sender, fan) = oneshot::channel();
        self.idle.borrow_mut().as_mut()?.push_back(sender);
        self.returned.notify_waiters();
        fan.await.ok()
    }

    /// Returns whether a connection was idle, and so has taken the fan.
    pub fn hand_over(&self, arrival: Duration) -> bool {
        let connection = self.idle.borrow_mut().as_mut().and_then(|idle| match self.order {
            PoolOrder::Fifo => idle.pop_front(),
            PoolOrder::Lifo => idle.pop_back(),
        });
        connection.is_some_and(|connection| connection.send(arrival).is_ok())
    }

    pub async fn until_one_returns(&self) {
        self.returned.notified().await;
    }

    pub fn close(&self) {
        self.idle.take();
    }

    pub fn is_open(&self) -> bool {
        self.idle.borrow().is_some()
    }
}
