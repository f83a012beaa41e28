//! Who has to be heard after a start of the whole cluster.
//!
//! All the disks that answer may be old images, and then agree with each other. Only a machine that is away could tell.
//!
//! Invariant: no entry is covered, and no snapshot given, until each node with data has shown its newest cut, or an
//! operator has given up on it. The [list](Topology::awaited) is in the topology, so it outlasts elections and restarts.

use protocol::message::cut::FromSequencer;
use protocol::{Context, NodeId, Time, Topology, timing};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct RollCall {
    /// Those of the awaited that have shown this leader cuts of its own history.
    heard: BTreeSet<NodeId>,
    call_at: Time,
}

pub fn nodes_with_data(topology: &Topology) -> BTreeSet<NodeId> {
    let journals =
        topology.journals.values().filter(|it| it.open && !it.founding).flat_map(|it| &it.replicas);
    topology.ranges.values().flat_map(|range| &range.replicas).chain(journals).copied().collect()
}

impl RollCall {
    pub fn hear(&mut self, node: NodeId, topology: &Topology) {
        self.heard.extend(topology.awaited.get(&node));
    }

    /// Calls those that are missing, and returns them if they are fewer than the `topology` says.
    pub fn call(
        &mut self,
        topology: &Topology,
        term: u64,
        context: &mut Context,
    ) -> Option<BTreeSet<NodeId>> {
        let missing = &topology.awaited - &self.heard;
        if !missing.is_empty() {
            if context.now < self.call_at {
                return None;
            }
            self.call_at = context.now + timing::REVIEW_INTERVAL;
        }
        missing
            .iter()
            .for_each(|node| context.send(*node, FromSequencer::Leader { leader: context.me, term }));
        (missing != topology.awaited).then_some(missing)
    }
}
