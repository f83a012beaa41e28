//! Who has to be heard after a start of the whole cluster.
//!
//! All the disks that answer may be old images, and then agree with each other. Only a machine that is away could tell.
//!
//! Invariant: no entry is covered, and no snapshot given, until each node that may know a later cut has shown its newest,
//! or an operator has given up on it. A node that keeps nothing on disk is excused once its machine reports that it has
//! restarted. From version 10 on, that is part of a [recovery](crate::recovery), and each leader calls the roll anew.
//! Otherwise the [list](Topology::awaited) is in the topology, so it outlasts elections and restarts.

use protocol::message::cut::FromSequencer;
use protocol::{ClusterVersion, Context, NodeId, NodeSpec, Role, Time, Topology, timing};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct RollCall {
    /// The members that have shown this leader cuts of its own history, or can have no others.
    heard: BTreeSet<NodeId>,
    call_at: Time,
}

pub fn witnesses(topology: &Topology) -> BTreeSet<NodeId> {
    let mut witnesses = nodes_with_data(topology);
    // Before that, gateways and checkers do not answer.
    if topology.cluster_version >= ClusterVersion::V10 {
        // One that is leaving, or waits for its zone, has as a rule been dead for long.
        let is_at_work = |node: NodeId, spec: &NodeSpec| !spec.draining && !topology.is_relief(node);
        let diskless =
            topology.nodes.iter().filter(|(node, spec)| is_diskless(spec) && is_at_work(**node, spec));
        witnesses.extend(diskless.map(|(node, _)| *node));
    }
    witnesses
}

fn is_diskless(spec: &NodeSpec) -> bool {
    matches!(spec.role, Role::Gateway | Role::Checker | Role::Router)
}

fn nodes_with_data(topology: &Topology) -> BTreeSet<NodeId> {
    let journals =
        topology.journals.values().filter(|it| it.open && !it.founding).flat_map(|it| &it.replicas);
    topology.ranges.values().flat_map(|range| &range.replicas).chain(journals).copied().collect()
}

impl RollCall {
    pub fn hear(&mut self, node: NodeId, topology: &Topology) {
        self.heard.extend(topology.nodes.contains_key(&node).then_some(node));
    }

    pub fn missing(&self, awaited: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        awaited - &self.heard
    }

    /// The supervisor of `node` has started afresh, and with it every process of that machine. It says so only once,
    /// perhaps before the list is made.
    pub fn hear_restart(&mut self, node: NodeId, topology: &Topology) {
        let machine = topology.nodes.get(&node).map(|spec| &spec.machine);
        let emptied =
            topology.nodes.iter().filter(|(_, spec)| is_diskless(spec) && Some(&spec.machine) == machine);
        self.heard.extend(emptied.map(|(node, _)| *node));
    }

    /// Calls those that are missing, and returns them if they are fewer than the `topology` says.
    pub fn call(
        &mut self,
        topology: &Topology,
        term: u64,
        context: &mut Context,
    ) -> Option<BTreeSet<NodeId>> {
        let missing = self.missing(&topology.awaited);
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
