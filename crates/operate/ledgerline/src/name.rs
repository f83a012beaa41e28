//! Whether this machine is still the one that is found under its name.
//!
//! A machine that hangs may be replaced, and then wake. Tenures keep its replicas from doing harm, but each group
//! judges alone, and the other roles have none. The name decides for the whole machine, and alike for both rivals.

use crate::directory::Site;
use crate::ports;
use anyhow::Result;
use console::Monitor;
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::{Message, Node, NodeId, Role, Topology, timing};
use runtime::{Access, Call};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;
use tokio::time::timeout;

const CHECK_INTERVAL: Duration = timing::MAX_DELAY;
/// How many other machines are asked where the name leads.
const NEIGHBOURS: usize = 3;

#[derive(PartialEq)]
enum Holder {
    ThisMachine,
    Another,
    Nobody,
}

pub struct Name {
    host: String,
    access: Access,
    /// Behind some kinds of address translation it never does.
    has_led_here: Cell<bool>,
}

impl Name {
    pub fn of(site: &Site) -> Result<Name> {
        Ok(Name { host: site.host().to_owned(), access: site.access()?, has_led_here: Cell::new(false) })
    }

    pub fn has_led_here(&self) -> bool {
        self.has_led_here.get()
    }

    /// Whether it once led here, and now does not.
    pub async fn is_lost(&self, topology: &Topology) -> bool {
        self.has_led_here() && self.holder(topology).await.is_some_and(|it| it != Holder::ThisMachine)
    }

    /// Returns once another machine answers under it.
    pub async fn await_rival(&self, monitor: &Monitor) {
        while self.holder(&monitor.topology()).await != Some(Holder::Another) {
            tokio::time::sleep(if self.has_led_here() { CHECK_INTERVAL } else { CHECK_INTERVAL / 4 }).await;
        }
    }

    /// Calls one of our nodes on loopback and by the name. `None` if no node here answers.
    async fn holder(&self, topology: &Topology) -> Option<Holder> {
        let nodes = topology.nodes.iter().filter(|(_, it)| it.machine == self.host);
        // Two machines cannot share a name that is on loopback.
        for (node, spec) in nodes.rev().filter(|_| !ports::is_loopback(&self.host)) {
            let local = format!("127.0.0.1:{}", spec.address.rsplit_once(':')?.1);
            let local_life =
                || life(Call::dial_address(topology.cluster, &local, &self.access), Admin::GetLife, topology);
            let Some(ours) = local_life().await else { continue };
            let named = match self.life_for_neighbours(*node, topology).await {
                // Only the same node is a rival. A name may also stray to a machine that has another at that port.
                None => life(Call::dial(topology, *node, &self.access), Admin::GetLife, topology).await,
                agreed => agreed,
            };
            if named == Some(ours) {
                self.has_led_here.set(true);
                return Some(Holder::ThisMachine);
            }
            // Ours may have restarted in between.
            if local_life().await == Some(ours) {
                return Some(if named.is_some() { Holder::Another } else { Holder::Nobody });
            }
        }
        None
    }

    /// The life of `node` that most of our neighbours find. Our own name may lead us here, wherever it leads them.
    /// A machine with a log does not ask, since its replicas decide that case, and might decide otherwise.
    async fn life_for_neighbours(&self, node: NodeId, topology: &Topology) -> Option<u64> {
        let mut here = topology.nodes.values().filter(|it| it.machine == self.host);
        if here.any(|it| matches!(it.role, Role::Journal | Role::Sequencer)) {
            return None;
        }
        let ask = |other| life(Call::dial(topology, other, &self.access), Admin::GetLifeOf(node), topology);
        let lives = join_all(self.neighbours(topology).into_iter().map(ask)).await;
        let votes = |life: &u64| lives.iter().filter(|it| **it == Some(*life)).count();
        lives.iter().flatten().copied().find(|life| 2 * votes(life) > NEIGHBOURS)
    }

    /// A node on each of the machines whose names follow ours. So two rivals ask the same, and nobody is asked by many.
    fn neighbours(&self, topology: &Topology) -> Vec<NodeId> {
        let others = topology.nodes.iter().filter(|(_, it)| it.machine != self.host);
        let machines = others.map(|(node, it)| ((it.machine < self.host, &it.machine), *node));
        BTreeMap::from_iter(machines).into_values().take(NEIGHBOURS).collect()
    }
}

async fn life(
    call: impl Future<Output = io::Result<Call>>,
    question: Admin,
    topology: &Topology,
) -> Option<u64> {
    match timeout(timing::STEP_TIMEOUT, async { call.await?.ask(question).await }).await {
        Ok(Ok(Message::Admin(Admin::Life { cluster, life }))) if cluster == topology.cluster => Some(life),
        _ => None,
    }
}
