//! Whether this machine is still the one that is found under its name.
//!
//! A machine that hangs may be replaced, and then wake. Incarnations keep its replicas from doing harm, but each group
//! judges alone, and the other roles have none. The name decides for the whole machine, and alike for both rivals.
//!
//! Rivals may even have one address on one network. The neighbours then talk with one, and the other hears nothing, as if
//! it were cut off. So a machine that hears nothing asks on its own link whether the neighbours find another there.
//!
//! Invariant: a machine stops only for a rival that is running, and has just been found under the name.

use crate::directory::{Directory, Site};
use crate::ports;
use anyhow::Result;
use console::Monitor;
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::{Message, Node, NodeId, Role, Topology, timing};
use rand::seq::IteratorRandom;
use runtime::{Access, Call, Nearby};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

const CHECK_INTERVAL: Duration = timing::MAX_DELAY;
/// How many other machines are asked where the name leads.
const NEIGHBOURS: usize = 3;
/// An address that two machines hold changes sides every half minute or so, and it is the replaced one that should stop.
/// So a machine yields to a rival at its own address that is no newer only after so many checks, which take five minutes.
const MOST_LOST_CHECKS: u32 = 100;

#[derive(Clone, Copy, PartialEq)]
enum Holder {
    ThisMachine(Witness),
    Another,
    Nobody,
}

/// Who has found that the name leads here.
#[derive(Clone, Copy, PartialEq)]
enum Witness {
    Neighbours,
    Ourselves,
}

pub struct Name {
    host: String,
    /// The switch's port, on which rivals at one address meet. Absent on loopback.
    meeting_port: Option<u16>,
    /// It only decides which of two rivals is patient, so a wrong clock stops no machine that the neighbours find.
    address_saved_at: u64,
    access: Access,
    /// Behind some kinds of address translation it never does.
    has_led_here: Cell<bool>,
}

impl Name {
    pub fn of(site: &Site, directory: &Directory) -> Result<Name> {
        let (host, access) = (site.host().to_owned(), site.access()?);
        let meeting_port = site.switch().filter(|_| !ports::is_loopback(&host)).map(|switch| switch.port);
        let address_saved_at = directory.address_saved_at().unwrap_or_default();
        Ok(Name { host, meeting_port, address_saved_at, access, has_led_here: Cell::new(false) })
    }

    pub fn has_led_here(&self) -> bool {
        self.has_led_here.get()
    }

    /// Whether it once led here, and now does not.
    pub async fn is_lost(&self, topology: &Topology) -> bool {
        self.has_led_here() && matches!(self.holder(topology).await, Some(Holder::Another | Holder::Nobody))
    }

    /// Returns once another machine answers under it.
    pub async fn await_rival(&self, monitor: &Monitor) {
        tokio::select! {
            () = self.look_for_rival(monitor) => {}
            never = self.repeat_for_rivals(monitor) => match never {},
        }
    }

    /// Without IPv6, two others at one address hear each other only through a third machine on their link.
    async fn repeat_for_rivals(&self, monitor: &Monitor) -> Infallible {
        let Some(port) = self.meeting_port else { return std::future::pending().await };
        loop {
            Nearby::repeat_as(&full_name(&monitor.topology(), &self.host), &self.host, port).await;
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Any other machine. One that is cut off cannot look up which of them share its link.
    fn choose_repeater(&self, topology: &Topology) -> String {
        let others = topology.nodes.values().filter(|it| it.machine != self.host);
        full_name(topology, others.choose(&mut rand::rng()).map_or("", |it| &it.machine))
    }

    async fn look_for_rival(&self, monitor: &Monitor) {
        let (mut checks_lost, mut nearby) = (0, None);
        loop {
            let topology = monitor.topology();
            let holder = self.holder(&topology).await;
            let next = Instant::now() + if self.has_led_here() { CHECK_INTERVAL } else { CHECK_INTERVAL / 4 };
            nearby = nearby.filter(Nearby::is_current);
            // The name may come to lead here only later.
            if nearby.is_none() && holder != Some(Holder::Another) {
                nearby = timeout_at(next, self.open_nearby(&topology)).await.ok().flatten();
            }
            // A copy of the cluster may have the same number and names at other addresses.
            let subject =
                |nearby: &Nearby| format!("{} {}", full_name(&topology, &self.host), nearby.address);
            // A machine that asks gives no answers meanwhile, so two cannot yield to each other.
            match (holder, &nearby) {
                (Some(Holder::Another), _) => return,
                (Some(Holder::ThisMachine(Witness::Neighbours)), Some(nearby)) => {
                    checks_lost = 0;
                    let answer =
                        async || (self.holder(&topology).await == holder).then_some(self.address_saved_at);
                    nearby.serve(&subject(nearby), next, answer).await;
                }
                (Some(_), Some(nearby)) if self.asks_neighbours(&topology) => {
                    let repeater = self.choose_repeater(&topology);
                    if let Ok(Some(rival_saved_at)) =
                        timeout_at(next, nearby.ask(&subject(nearby), repeater)).await
                    {
                        checks_lost += 1;
                        if rival_saved_at > self.address_saved_at || checks_lost > MOST_LOST_CHECKS {
                            return;
                        }
                    }
                }
                _ => {}
            }
            sleep_until(next).await;
        }
    }

    async fn open_nearby(&self, topology: &Topology) -> Option<Nearby> {
        let port = self.meeting_port.filter(|_| self.asks_neighbours(topology))?;
        Nearby::open(&self.host, port, self.access.security.clone()).await
    }

    /// Calls one of our nodes on loopback and by the name. `None` if no node here answers.
    async fn holder(&self, topology: &Topology) -> Option<Holder> {
        let nodes = topology.nodes.iter().filter(|(_, it)| it.machine == self.host);
        // Two machines cannot share a name that is on loopback.
        for (node, spec) in nodes.rev().filter(|_| !ports::is_loopback(&self.host)) {
            let local = format!("127.0.0.1:{}", spec.address.rsplit_once(':')?.1);
            let local_nonce = || {
                ask_for_nonce(
                    Call::dial_address(topology.cluster, &local, &self.access),
                    Admin::GetProcessNonce,
                    topology,
                )
            };
            let Some(ours) = local_nonce().await else { continue };
            let agreed = self.nonce_for_neighbours(*node, topology).await;
            let witness = if agreed.is_some() { Witness::Neighbours } else { Witness::Ourselves };
            let named = match agreed {
                // Only the same node is a rival. A name may also stray to a machine that has another at that port.
                None => {
                    ask_for_nonce(Call::dial(topology, *node, &self.access), Admin::GetProcessNonce, topology)
                        .await
                }
                agreed => agreed,
            };
            if named == Some(ours) {
                self.has_led_here.set(true);
                return Some(Holder::ThisMachine(witness));
            }
            // Ours may have restarted in between.
            if local_nonce().await == Some(ours) {
                return Some(if named.is_some() { Holder::Another } else { Holder::Nobody });
            }
        }
        None
    }

    /// The process nonce of `node` that most of our neighbours find. Our own name may lead us here, wherever it leads them.
    async fn nonce_for_neighbours(&self, node: NodeId, topology: &Topology) -> Option<u64> {
        if !self.asks_neighbours(topology) {
            return None;
        }
        let ask = |other| {
            ask_for_nonce(Call::dial(topology, other, &self.access), Admin::GetProcessNonceOf(node), topology)
        };
        let process_nonces = join_all(self.neighbours(topology).into_iter().map(ask)).await;
        let votes =
            |process_nonce: &u64| process_nonces.iter().filter(|it| **it == Some(*process_nonce)).count();
        process_nonces.iter().flatten().copied().find(|process_nonce| 2 * votes(process_nonce) > NEIGHBOURS)
    }

    /// A machine with a log does not, since its replicas decide that case, and might decide otherwise.
    fn asks_neighbours(&self, topology: &Topology) -> bool {
        let mut here = topology.nodes.values().filter(|it| it.machine == self.host);
        !here.any(|it| matches!(it.role, Role::Journal | Role::Sequencer))
            && 2 * self.neighbours(topology).len() > NEIGHBOURS
    }

    /// A node on each of the machines whose names follow ours. So two rivals ask the same, and nobody is asked by many.
    fn neighbours(&self, topology: &Topology) -> Vec<NodeId> {
        let others = topology.nodes.iter().filter(|(_, it)| it.machine != self.host);
        let machines = others.map(|(node, it)| ((it.machine < self.host, &it.machine), *node));
        BTreeMap::from_iter(machines).into_values().take(NEIGHBOURS).collect()
    }
}

fn full_name(topology: &Topology, host: &str) -> String {
    format!("{:016x} {host}", topology.cluster)
}

async fn ask_for_nonce(
    call: impl Future<Output = io::Result<Call>>,
    question: Admin,
    topology: &Topology,
) -> Option<u64> {
    match timeout(timing::STEP_TIMEOUT, async { call.await?.ask(question).await }).await {
        Ok(Ok(Message::Admin(Admin::ProcessNonce { cluster, process_nonce })))
            if cluster == topology.cluster =>
        {
            Some(process_nonce)
        }
        _ => None,
    }
}
