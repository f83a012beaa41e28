//! The routers and proxies to which a replica pushes each cut, as soon as it knows that the cut is committed.
//!
//! A gateway needs only the first word of a cut, and the leader's is never the first, so only followers push to those.
//! In a [wide](protocol::limits::FEW_GATEWAYS) cluster, a gateway that only reads is sent no cuts, and a router is sent them by
//! the leader and by one follower.
//!
//! Invariant: a gateway that starts to listen takes nothing from those that already do, but a little of the cuts' pace. Once
//! the audience is full, the others get their cuts and snapshots from routers.

use protocol::message::cut::{DigestedCut, FromSequencer};
use protocol::{ClusterVersion, Context, NodeId, Role, Time, Topology, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// A listener that has been silent for longer is sent no cuts, so that none pile up for it.
const PUSH_TIME: Duration = timing::LINGER;

/// The audience has room for so many times the few gateways.
const LISTENERS_PER_FEW: usize = 12;
/// A cut costs a follower two packets for each gateway: the cut with an answer, and the next request. This holds those
/// to 16,000 a second. An answer that travels alone costs two more, since TCP acknowledges it.
const TICK_PER_LISTENER: Duration = Duration::from_micros(125);

#[derive(Default)]
pub struct Audience {
    /// When each was last heard. Only members are listed, so these cannot outgrow the topology.
    gateways: BTreeMap<NodeId, Time>,
    routers: BTreeMap<NodeId, Time>,
    few_gateways: usize,
    pub is_wide: bool,
    /// The topology's.
    tick: Duration,
    /// Whether every router can read them.
    pub sends_digests: bool,
    /// Each router's index among those of its shard.
    ranks: BTreeMap<NodeId, usize>,
}

impl Audience {
    pub fn adopt(&mut self, topology: &Topology, few_gateways: usize) {
        (self.few_gateways, self.tick) = (few_gateways, topology.tick());
        self.sends_digests = topology.cluster_version >= ClusterVersion::V10;
        self.is_wide = topology.nodes_in(Role::Gateway).count() > few_gateways;
        self.ranks = topology.shards.values().flat_map(|routers| routers.iter().copied().zip(0..)).collect();
    }

    /// `asks_for_cuts` says that the message was for nothing else.
    pub fn hear(&mut self, node: NodeId, role: Role, asks_for_cuts: bool, now: Time) {
        match role {
            Role::Gateway if self.is_wide && !asks_for_cuts => {}
            Role::Gateway if self.is_full() && !self.gateways.contains_key(&node) => {}
            Role::Gateway => _ = self.gateways.insert(node, now),
            // A spare that relays snapshots needs no more than its answers.
            Role::Sequencer => {}
            _ => _ = self.routers.insert(node, now),
        }
    }

    fn is_full(&self) -> bool {
        self.gateways.len() >= LISTENERS_PER_FEW * self.few_gateways
    }

    /// Whether the answers to `node` have to share the cuts' packets. As many travel alone as the tick has room for.
    pub fn is_one_of_many(&self, node: NodeId) -> bool {
        let room = self.tick.saturating_sub(self.least_tick()).div_duration_f64(TICK_PER_LISTENER) as usize;
        self.gateways.keys().skip(room).any(|it| *it == node)
    }

    pub fn has_router(&self, node: NodeId) -> bool {
        self.routers.contains_key(&node)
    }

    /// Cuts that came any sooner would cost the followers too many packets.
    pub fn least_tick(&self) -> Duration {
        TICK_PER_LISTENER * self.gateways.len() as u32
    }

    /// `followers` are the replicas other than the leader, or none while no leader is known.
    pub fn publish(&mut self, cut: &DigestedCut, followers: &[NodeId], leads: bool, context: &mut Context) {
        for listeners in [&mut self.gateways, &mut self.routers] {
            listeners.retain(|_, heard| context.now - *heard <= PUSH_TIME);
        }
        let own_rank = followers.iter().position(|it| *it == context.me).filter(|_| self.is_wide);
        let is_ours = |router: &&NodeId| {
            own_rank.zip(self.ranks.get(router)).is_none_or(|(own, rank)| rank % followers.len() == own)
        };
        let plain = || FromSequencer::Cut(cut.cut.clone());
        self.gateways.keys().filter(|_| !leads).for_each(|gateway| context.send(*gateway, plain()));
        for router in self.routers.keys().filter(is_ours) {
            let has_digests = self.sends_digests && !cut.digests.is_empty();
            context.send(
                *router,
                if has_digests { FromSequencer::CutWithDigests(cut.clone()) } else { plain() },
            );
        }
    }
}
