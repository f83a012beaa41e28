//! The routers and proxies to which a replica pushes each cut, as soon as it knows that the cut is committed.

use protocol::message::cut::{Cut, FromSequencer};
use protocol::{Context, NodeId, Time, timing};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A router that has been silent for longer is sent no cuts, so that none pile up for it.
const PUSH_TIME: Duration = timing::LINGER;

/// When each was last heard. Only members are listed, so it cannot outgrow the topology.
#[derive(Default)]
pub struct Audience(BTreeMap<NodeId, Time>);

impl Audience {
    pub fn hear(&mut self, router: NodeId, now: Time) {
        self.0.insert(router, now);
    }

    pub fn publish(&mut self, cut: &Arc<Cut>, context: &mut Context) {
        self.0.retain(|_, heard| context.now - *heard <= PUSH_TIME);
        self.0.keys().for_each(|router| context.send(*router, FromSequencer::Cut(cut.clone())));
    }
}
