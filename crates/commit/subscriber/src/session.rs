//! A feed's connection to one router, and the credit that the router has been given.

use crate::routers::Routers;
use protocol::message::stream::{Place, Subscribe, ToRouter};
use protocol::{Context, KeyRange, NodeId, Time};

pub struct Session {
    pub router: NodeId,
    pub number: u64,
    pub may_replay: bool,
    pub received_bytes: u64,
    /// The router has said that it waits for credit.
    pub exhausted: bool,
    /// Something was lost, so its credit cannot be trusted and it must be replaced.
    pub broken: bool,
    /// What the router was last told that we have consumed.
    acknowledged_bytes: u64,
    renew_at: Time,
}

impl Session {
    pub fn open(router: NodeId, context: &mut Context) -> Session {
        let number = Routers::fresh_number(context);
        Session {
            router,
            number,
            may_replay: true,
            received_bytes: 0,
            exhausted: false,
            broken: false,
            acknowledged_bytes: 0,
            renew_at: Time::ZERO,
        }
    }

    pub fn allow_replay(&mut self) {
        (self.may_replay, self.renew_at) = (true, Time::ZERO);
    }

    /// Speaks only when the lease or the credit needs it, and returns when the lease next does.
    pub fn renew(
        &mut self,
        ranges: &[KeyRange],
        after: Place,
        buffered_bytes: u64,
        routers: &Routers,
        context: &mut Context,
    ) -> Time {
        let consumed_bytes = self.received_bytes.saturating_sub(buffered_bytes);
        let worth_telling = if self.exhausted { 0 } else { routers.config.window_bytes / 4 };
        if context.now >= self.renew_at || consumed_bytes > self.acknowledged_bytes + worth_telling {
            // Or each fresh session would add a window to what the owner has not polled.
            let from_other_sessions = buffered_bytes.saturating_sub(self.received_bytes);
            let subscribe = Subscribe {
                session: self.number,
                ranges: ranges.to_vec(),
                after,
                consumed_bytes,
                window_bytes: routers.config.window_bytes.saturating_sub(from_other_sessions),
                may_replay: self.may_replay,
                topology_version: routers.topology.version,
            };
            context.send(self.router, ToRouter::Subscribe(subscribe));
            self.acknowledged_bytes = consumed_bytes;
            self.renew_at = context.now + routers.config.renew_interval;
        }
        self.renew_at
    }
}
