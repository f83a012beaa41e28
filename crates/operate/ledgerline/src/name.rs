//! Whether this machine is still the one that is found under its name.
//!
//! A machine that hangs may be replaced, and then wake. Tenures keep its replicas from doing harm, but each group
//! judges alone, and the other roles have none. The name decides for the whole machine, and alike for both rivals.

use crate::directory::Site;
use crate::ports;
use anyhow::Result;
use console::Monitor;
use protocol::message::admin::Admin;
use protocol::{Message, Node, Topology, timing};
use runtime::{Access, Call};
use std::cell::Cell;
use std::time::Duration;
use tokio::time::timeout;

const CHECK_INTERVAL: Duration = timing::MAX_DELAY;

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
        let nodes = topology.nodes.values().filter(|it| it.machine == self.host);
        // Two machines cannot share a name that is on loopback.
        for spec in nodes.rev().filter(|_| !ports::is_loopback(&self.host)) {
            let local = format!("127.0.0.1:{}", spec.address.rsplit_once(':')?.1);
            let Some(ours) = self.life_at(&local, topology).await else { continue };
            let named = self.life_at(&spec.address, topology).await;
            if named == Some(ours) {
                self.has_led_here.set(true);
                return Some(Holder::ThisMachine);
            }
            // Ours may have restarted in between.
            if self.life_at(&local, topology).await == Some(ours) {
                return Some(if named.is_some() { Holder::Another } else { Holder::Nobody });
            }
        }
        None
    }

    async fn life_at(&self, address: &str, topology: &Topology) -> Option<u64> {
        let question = async {
            Call::dial_address(topology.cluster, address, &self.access).await?.ask(Admin::GetLife).await
        };
        match timeout(timing::STEP_TIMEOUT, question).await {
            Ok(Ok(Message::Admin(Admin::Life { cluster, life }))) if cluster == topology.cluster => {
                Some(life)
            }
            _ => None,
        }
    }
}
