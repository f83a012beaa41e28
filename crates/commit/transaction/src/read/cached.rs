//! Reading from the gateway's cache, and waiting for it when it is a moment behind.
//!
//! A snapshot comes straight from the sequencer, and the cache's stream by way of a router. So a first statement
//! often finds the cache just short of its snapshot. Storage is then as far behind, and a round trip further away.

use crate::oneshot::Sender;
use protocol::{Context, Epoch, Time};
use std::time::Duration;

/// One thread's use of the cache.
pub struct Cached {
    pub reader: cache::Reader,
    /// At most one for each transaction.
    waiters: Vec<Waiter>,
    /// The cache did not get here in time. Nobody waits for it again until it has.
    overdue: Epoch,
    waits: u64,
    vain_waits: u64,
}

struct Waiter {
    epoch: Epoch,
    patience: Duration,
    /// `None` until its first turn.
    give_up: Option<Time>,
    sender: Sender<()>,
}

impl Cached {
    pub fn new(cache: cache::Cache) -> Cached {
        Cached {
            reader: cache::Reader::new(cache),
            waiters: Vec::new(),
            overdue: Epoch(0),
            waits: 0,
            vain_waits: 0,
        }
    }

    pub fn is_worth_waiting_for(&self) -> bool {
        self.reader.has_reached(self.overdue)
    }

    /// Tells `sender` when the cache has reached `epoch`, or has taken longer than `patience`.
    pub fn wait(&mut self, epoch: Epoch, patience: Duration, sender: Sender<()>) {
        self.waits += 1;
        self.waiters.push(Waiter { epoch, patience, give_up: None, sender });
    }

    pub fn tick(&mut self, context: &Context) -> Time {
        self.reader.report(context.now);
        let mut next = Time::NEVER;
        if let Some(first) = self.waiters.iter().map(|waiter| waiter.epoch).min() {
            self.reader.wake_at(first, &context.waker);
        }
        let waited_before = self.waiters.len();
        for Waiter { epoch, patience, give_up, sender } in std::mem::take(&mut self.waiters) {
            let give_up = give_up.unwrap_or(context.now + patience);
            if self.reader.has_reached(epoch) {
                sender.send(());
            } else if context.now >= give_up {
                self.overdue = self.overdue.max(epoch);
                self.vain_waits += 1;
                sender.send(());
            } else {
                next = next.min(give_up);
                self.waiters.push(Waiter { epoch, patience, give_up: Some(give_up), sender });
            }
        }
        // The wake-up that was asked for above may have been for one who has just left.
        if (1..waited_before).contains(&self.waiters.len()) { context.now } else { next }
    }

    pub fn metrics(&self) -> [(&'static str, u64); 3] {
        [
            ("gateway_cache_hits_total", self.reader.hits),
            ("gateway_cache_waits_total", self.waits),
            ("gateway_cache_vain_waits_total", self.vain_waits),
        ]
    }
}
