//! Reading from the gateway's cache, and waiting for it when it is a moment behind.
//!
//! A snapshot comes straight from the sequencer, and the cache's stream by way of a router. So a first statement
//! often finds the cache just short of its snapshot. Storage is then as far behind, and a round trip further away.

use crate::Config;
use crate::oneshot::Sender;
use protocol::{Context, Epoch, Time};

/// One thread's use of the cache.
pub struct Cached {
    pub reader: cache::Reader,
    /// Each with the epoch that it waits for, and when it gives up. At most one for each transaction.
    waiters: Vec<(Epoch, Option<Time>, Sender<()>)>,
    /// The cache did not get here in time. Nobody waits for it again until it has.
    overdue: Epoch,
    waits: u64,
}

impl Cached {
    pub fn new(cache: cache::Cache) -> Cached {
        Cached { reader: cache::Reader::new(cache), waiters: Vec::new(), overdue: Epoch(0), waits: 0 }
    }

    pub fn is_worth_waiting_for(&self) -> bool {
        self.reader.has_reached(self.overdue)
    }

    /// Tells `sender` when the cache has reached `epoch`, or has taken too long.
    pub fn wait(&mut self, epoch: Epoch, sender: Sender<()>) {
        self.waits += 1;
        self.waiters.push((epoch, None, sender));
    }

    pub fn tick(&mut self, config: &Config, context: &Context) -> Time {
        self.reader.report(context.now);
        let mut next = Time::NEVER;
        if let Some(first) = self.waiters.iter().map(|(epoch, ..)| *epoch).min() {
            self.reader.wake_at(first, &context.waker);
        }
        let waited_before = self.waiters.len();
        for (epoch, give_up, sender) in std::mem::take(&mut self.waiters) {
            let give_up = give_up.unwrap_or(context.now + config.hedge_after);
            if self.reader.has_reached(epoch) {
                sender.send(());
            } else if context.now >= give_up {
                self.overdue = self.overdue.max(epoch);
                sender.send(());
            } else {
                next = next.min(give_up);
                self.waiters.push((epoch, Some(give_up), sender));
            }
        }
        // The wake-up that was asked for above may have been for one who has just left.
        if (1..waited_before).contains(&self.waiters.len()) { context.now } else { next }
    }

    pub fn metrics(&self) -> [(&'static str, u64); 2] {
        [("gateway_cache_hits_total", self.reader.hits), ("gateway_cache_waits_total", self.waits)]
    }
}
