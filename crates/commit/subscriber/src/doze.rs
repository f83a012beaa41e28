//! A subscription that brings no changes, and whose owner nobody asks anything, *dozes*: it is sent a batch only a few
//! times a second, and does its chores in the turns that those bring. The first request after that waits for one round
//! trip to the router.

use crate::{Subscriber, SubscriptionId};
use protocol::Time;
use protocol::message::stream::Stride;

/// Well within the lag at which a replica counts as behind.
const STRIDE: Stride = Stride(300);

pub struct Doze {
    subscription: SubscriptionId,
    /// `None` if it has been roused in this turn.
    idle_since: Option<Time>,
    is_dozing: bool,
}

impl Subscriber {
    /// Lets this subscription doze, in place of any other.
    pub fn let_doze(&mut self, subscription: SubscriptionId) {
        self.doze = Some(Doze { subscription, idle_since: None, is_dozing: false });
    }

    /// Somebody may be waiting for the stream.
    pub fn rouse(&mut self) {
        self.doze.iter_mut().for_each(|doze| doze.idle_since = None);
    }

    pub(crate) fn is_dozing(&self) -> bool {
        self.doze.as_ref().is_some_and(|doze| doze.is_dozing)
    }

    pub(crate) fn review_dozing(&mut self, now: Time) {
        let (Some(doze), config) = (&mut self.doze, &self.routers.config) else { return };
        let Some(subscription) = self.subscriptions.get_mut(&doze.subscription) else {
            return self.doze = None;
        };
        let is_idle = now - *doze.idle_since.get_or_insert(now) >= config.doze_after;
        if std::mem::replace(&mut doze.is_dozing, is_idle) != is_idle {
            subscription.set_stride(if is_idle { STRIDE } else { Stride::EVERY_CUT });
            if !is_idle {
                // The router may have failed since its last batch.
                subscription
                    .feeds()
                    .iter_mut()
                    .for_each(|feed| feed.expect_overdue_cut(config.min_timeout, now));
            }
        }
    }
}
