//! Each batch wakes its subscriber, which is wasted on one whose owner nobody asks anything. So such a subscription
//! takes longer strides. If it brings no changes either, it *dozes*: it is sent a batch only a few times a second, and
//! does its chores in the turns that those bring. Either way, the next request waits for one round trip to the router.

use crate::{Subscriber, SubscriptionId};
use protocol::message::stream::{Batch, Stride};
use protocol::{Epoch, Time, limits};

/// After so many batches that nobody needed, the strides grow. Going back costs as much as three batches.
const MOST_UNNEEDED_BATCHES: u32 = 8;
const UNNEEDED_STRIDE: Stride = Stride(64);
/// With the wait for an idle cluster's next cut, this is still within the lag at which a replica counts as behind.
const DOZING_STRIDE: Stride = Stride(375);

pub struct Doze {
    subscription: SubscriptionId,
    stride: Stride,
    /// Since the last request. Those of several shards up to one epoch count as one.
    unneeded_batches: u32,
    counted_through: Epoch,
    /// When the last request or change came. `None` if that was in this turn.
    idle_since: Option<Time>,
}

impl Subscriber {
    /// Lets this subscription doze, in place of any other.
    pub fn let_doze(&mut self, subscription: SubscriptionId) {
        let (stride, unneeded_batches, counted_through, idle_since) = Default::default();
        self.doze = Some(Doze { subscription, stride, unneeded_batches, counted_through, idle_since });
    }

    /// Somebody may be waiting for the stream.
    pub fn rouse(&mut self) {
        self.doze.iter_mut().for_each(|doze| (doze.unneeded_batches, doze.idle_since) = (0, None));
    }

    pub fn is_dozing(&self) -> bool {
        self.doze.as_ref().is_some_and(|doze| doze.stride == DOZING_STRIDE)
    }

    pub(crate) fn count_batch(&mut self, batch: &Batch) {
        if self.is_dozing() {
            self.report_soon();
        }
        // Several of this size in one would keep a request waiting.
        if batch.cost_bytes() >= limits::FULL_BUFFER_BYTES as u64 {
            return self.rouse();
        }
        let Some(doze) = &mut self.doze else { return };
        doze.idle_since.take_if(|_| !batch.epochs.is_empty());
        if batch.through > doze.counted_through {
            (doze.unneeded_batches, doze.counted_through) =
                (doze.unneeded_batches.saturating_add(1), batch.through);
        }
    }

    pub(crate) fn review_dozing(&mut self, now: Time) {
        let (Some(doze), config) = (&mut self.doze, &self.routers.config) else { return };
        let Some(subscription) = self.subscriptions.get_mut(&doze.subscription) else {
            return self.doze = None;
        };
        let stride = match now - *doze.idle_since.get_or_insert(now) >= config.doze_after {
            true => DOZING_STRIDE,
            false if doze.unneeded_batches > MOST_UNNEEDED_BATCHES => UNNEEDED_STRIDE,
            false => Stride::EVERY_CUT,
        };
        if std::mem::replace(&mut doze.stride, stride) != stride {
            subscription.set_stride(stride);
            if stride == Stride::EVERY_CUT {
                // The router may have failed since its last batch.
                subscription.feeds().iter_mut().for_each(|feed| feed.expect_batch(config, now));
            }
        }
    }
}
