//! Fetches the epochs of which the node's stream has brought only an outline, because they have very long rows.
//!
//! They come by a second subscription. Meanwhile the first goes on, and the store [looks ahead](crate::store::Ahead).

use protocol::{Changes, Epoch, KeySet};
use std::collections::VecDeque;
use subscriber::{Event, Subscriber, SubscriptionId};

pub enum Fetched {
    Whole(Changes),
    NotYet,
    /// The journals no longer have the epoch.
    Trimmed,
}

#[derive(Default)]
pub struct LongRows {
    subscription: Option<SubscriptionId>,
    /// The rest of its last batch.
    epochs: VecDeque<(Epoch, Changes)>,
}

impl LongRows {
    /// All of `epoch`'s changes to `keys`. Until [`Self::close`], the keys must stay the same and the epochs must rise.
    pub fn fetch(&mut self, epoch: Epoch, keys: &KeySet, subscriber: &mut Subscriber) -> Fetched {
        let subscribe = || subscriber.subscribe_aside(keys.ranges().to_vec(), Epoch(epoch.0 - 1));
        let subscription = *self.subscription.get_or_insert_with(subscribe);
        loop {
            match self.epochs.pop_front() {
                Some((fetched, _)) if fetched < epoch => {}
                Some((fetched, changes)) => {
                    assert_eq!(fetched, epoch, "the stream lacks an epoch that its outline has");
                    return Fetched::Whole(changes);
                }
                None => match subscriber.poll_aside(subscription) {
                    Some(Event::Batch { epochs, .. }) => self.epochs = epochs.into(),
                    Some(_) => return Fetched::Trimmed,
                    None => return Fetched::NotYet,
                },
            }
        }
    }

    pub fn close(&mut self, subscriber: &mut Subscriber) {
        std::mem::take(self).subscription.into_iter().for_each(|id| subscriber.unsubscribe(id));
    }
}
