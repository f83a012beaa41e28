//! What all of a subscriber's streams share: which routers there are, and the numbering of sessions.

use crate::{Config, Seen};
use protocol::message::stream::ToRouter;
use protocol::{Context, NodeId, ROUTERS_PER_SHARD, Role, Topology};
use rand::Rng;
use std::sync::Arc;

pub struct Routers {
    pub config: Config,
    pub topology: Arc<Topology>,
    pub seen: Seen,
    /// Sessions to be closed at the end of this turn.
    farewells: Vec<(NodeId, u64)>,
    pub switches: u64,
    pub gaps: u64,
    pub received_bytes: u64,
}

impl Routers {
    pub fn new(topology: Arc<Topology>, config: Config) -> Routers {
        Routers {
            config,
            topology,
            seen: Seen::default(),
            farewells: Vec::new(),
            switches: 0,
            gaps: 0,
            received_bytes: 0,
        }
    }

    pub fn all(&self) -> impl Iterator<Item = NodeId> {
        self.topology.shards.values().flatten().copied()
    }

    pub fn of_shard(&self, key: &[u8]) -> &[NodeId] {
        &self.topology.shards.get(key).1
    }

    /// Those of `key` that are not being drained.
    pub fn staying(&self, key: &[u8]) -> impl Iterator<Item = NodeId> + Clone {
        let stays = |router: &NodeId| self.topology.nodes.get(router).is_some_and(|spec| !spec.draining);
        self.of_shard(key).iter().copied().filter(stays)
    }

    /// The router of `key` that `me` uses when all is well: one in its own zone, if there is any. Otherwise
    /// neighbours, such as the replicas of one range, get different ones.
    pub fn home(&self, key: &[u8], me: NodeId) -> Option<NodeId> {
        let zone = self.topology.zone_of(self.config.host.unwrap_or(me));
        let is_near = |router: &NodeId| zone.is_some() && self.topology.zone_of(*router) == zone;
        let has_near = self.staying(key).any(|router| is_near(&router));
        let mut staying = self.staying(key).filter(|router| !has_near || is_near(router));
        match staying.clone().count() as u64 {
            0 => self.of_shard(key).first().copied(),
            count => staying.nth((self.rank(me) % count) as usize),
        }
    }

    /// The stores of a machine count as one, so that one packet has the batches of all. With fewer than two machines
    /// for each of a shard's routers, that would load those unevenly.
    fn rank(&self, me: NodeId) -> u64 {
        let Some(store) = self.topology.nodes.get(&me).filter(|spec| spec.role == Role::Storage) else {
            return me.0;
        };
        let machines = self.topology.storage_machines();
        let rank = machines.iter().position(|machine| *machine == store.machine);
        rank.filter(|_| machines.len() >= 2 * ROUTERS_PER_SHARD).map_or(me.0, |rank| rank as u64)
    }

    /// Random, so that nothing meant for an earlier process of this node is taken for ours.
    pub fn fresh_number(context: &mut Context) -> u64 {
        context.random.random::<u64>() >> 8
    }

    pub fn close(&mut self, router: NodeId, session: u64) {
        self.farewells.push((router, session));
    }

    pub fn send_farewells(&mut self, context: &mut Context) {
        for (router, session) in self.farewells.drain(..) {
            context.send(router, ToRouter::Unsubscribe { session });
        }
    }
}
