//! A feed's connection to one router, and the credit that the router has been given.

use crate::Config;
use crate::routers::Routers;
use flow::credit;
use protocol::message::stream::{Place, Stride, Subscribe, ToRouter};
use protocol::{Context, KeyRange, NodeId, Time};

pub struct Session {
    pub router: NodeId,
    pub number: u64,
    pub may_replay: bool,
    pub credit: credit::Receiver,
    /// Something was lost, so its credit cannot be trusted and it must be replaced.
    pub broken: bool,
}

impl Session {
    pub fn open(router: NodeId, context: &mut Context) -> Session {
        let number = Routers::fresh_number(context);
        Session { router, number, may_replay: true, credit: credit::Receiver::default(), broken: false }
    }

    /// Speaks only when the lease or the credit needs it, and returns when the lease next does.
    pub fn renew(
        &mut self,
        ranges: &[KeyRange],
        after: Place,
        (stride, wants_outlines): (Stride, bool),
        buffered_bytes: u64,
        routers: &Routers,
        context: &mut Context,
    ) -> Time {
        let Config { window_bytes, renew_interval, .. } = routers.config;
        if let Some(credit) = self.credit.renew(buffered_bytes, window_bytes, renew_interval, context.now) {
            let subscribe = Subscribe {
                session: self.number,
                ranges: ranges.to_vec(),
                after,
                credit,
                may_replay: self.may_replay,
                topology_version: routers.topology.version,
                stride,
                wants_outlines,
                seen: routers.seen.cut(),
            };
            context.send(self.router, ToRouter::Subscribe(subscribe));
        }
        self.credit.renew_at
    }
}
