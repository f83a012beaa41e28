//! How a machine without a topology comes by one: it finds the cluster, is handed it by `scale`, or founds it.
//! One whose topology is too old to lead to the cluster finds it in the same way.
//!
//! Invariant: each founding has an id of its own, so no disk of an earlier cluster from the same file passes for one of
//! ours. The first of the sequencer's machines draws it, and only when all three have been through `init` and hold no cluster.

use crate::cluster_file::{ClusterFile, Ports};
use crate::ports;
use anyhow::Result;
use console::Monitor;
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Role, Time, Topology};
use rand::seq::{IndexedRandom, IteratorRandom};
use runtime::{Access, Call, Endpoint};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::Path;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;
use tokio::time::timeout;

const DISCOVERY_TIME: Duration = Duration::from_secs(2);
/// A machine is asked on its first so many ports, and on as many later ones, since its first nodes may have been drained.
const DISCOVERY_PORTS: usize = 3;
/// How many are asked at a time, besides the sequencer's. If all asked all, a large fleet could not start.
const DISCOVERY_MACHINES: usize = 16;
/// The pause between two searches grows from the first to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(500));
/// How long to wait before saying what for.
const QUIET_WAIT: Duration = Duration::from_secs(3);

/// Stands at the machine's first port meanwhile. It calls itself ready if the machine has been through `init`.
struct Applicant {
    /// Has the cluster's name, and no nodes.
    blank: Arc<Topology>,
    is_founder: bool,
    invitation: Option<oneshot::Sender<Arc<Topology>>>,
}

impl Node for Applicant {
    fn receive(&mut self, _: NodeId, message: Message, _: &mut Context) {
        if let Message::Admin(Admin::Topology(topology)) = message
            && Topology::name_of(topology.cluster) == self.blank.cluster
            && let Some(invitation) = self.invitation.take()
        {
            let _ = invitation.send(topology);
        }
    }

    fn tick(&mut self, _: &mut Context) -> Result<Time, Fatal> {
        Ok(Time::NEVER)
    }

    fn topology(&self) -> Arc<Topology> {
        self.blank.clone()
    }

    fn report(&self) -> Report {
        Report { ready: self.is_founder, ..Report::default() }
    }
}

enum Answer {
    Runs(Arc<Topology>),
    Waits { is_founder: bool },
}

/// What the machines of a file have answered.
#[derive(Default)]
pub struct Findings {
    /// For each founding: its newest topology, and the machines that run it.
    clusters: BTreeMap<u64, (Arc<Topology>, BTreeSet<String>)>,
    /// Those that have been through `init`, and wait.
    founders: BTreeSet<String>,
}

impl Findings {
    pub fn has_running_cluster(&self) -> bool {
        self.clusters.values().any(|(topology, _)| topology.version > 0)
    }

    /// The topology to start from, or else what is being waited for.
    fn decide(&self, file: &ClusterFile, host: &str) -> Result<Result<Arc<Topology>, String>> {
        let sequencers = file.machines.iter().filter(|it| it.count(Role::Sequencer) > 0).map(|it| &*it.host);
        let sequencers: Vec<_> = sequencers.collect();
        let among = |hosts: &BTreeSet<String>| sequencers.iter().filter(|it| hosts.contains(**it)).count();
        if among(&self.founders) == sequencers.len() && sequencers[0] == host {
            let mut topology = file.found()?;
            // So their machines may start at any time, with or without `init`.
            topology.journals.values_mut().for_each(|journal| journal.founding = true);
            return Ok(Ok(Arc::new(topology)));
        }
        // If most of the sequencer's machines wait for a founding, a cluster that has run is an earlier one.
        let is_founding = 2 * among(&self.founders) > sequencers.len();
        let mut ranked: Vec<_> =
            self.clusters.values().filter(|it| !is_founding || it.0.version == 0).collect();
        let rank = |hosts: &BTreeSet<String>| (among(hosts), hosts.len());
        ranked.sort_by_key(|(_, hosts)| rank(hosts));
        let hosts = Vec::from_iter(self.clusters.values().flat_map(|(_, hosts)| hosts).cloned()).join(", ");
        Ok(match ranked[..] {
            [.., other, best] if rank(&other.1) == rank(&best.1) => Err(format!(
                "{hosts} hold different clusters from this file; stop those with the earlier one"
            )),
            [.., best] => Ok(best.0.clone()),
            [] if self.clusters.is_empty() => Err(format!(
                "waiting for another machine to answer; a new cluster needs `ledgerline init` and `run` on {}",
                sequencers.join(", ")
            )),
            [] => Err(format!(
                "a new cluster is waiting to be founded from this file, but an earlier one runs on {hosts}"
            )),
        })
    }
}

pub async fn join(
    file: &ClusterFile,
    host: &str,
    is_founder: bool,
    access: &Access,
) -> Result<Arc<Topology>> {
    let (invitation, invited) = oneshot::channel();
    let applicant = Applicant {
        blank: Arc::new(Topology::empty(file.name()?)),
        is_founder,
        invitation: Some(invitation),
    };
    let listener = ports::listen(&format!("{host}:{}", file.ports.first_node))?;
    let search = async {
        let (started, mut pause, mut said) = (Instant::now(), PAUSES.0, String::new());
        loop {
            let mut findings = discover(file, host, access).await?;
            findings.founders.extend(is_founder.then(|| host.to_owned()));
            match findings.decide(file, host)? {
                Ok(topology) => return Ok(topology),
                Err(wait) if wait != said && started.elapsed() > QUIET_WAIT => {
                    tracing::warn!("{wait}");
                    said = wait;
                }
                Err(_) => {}
            }
            tokio::time::sleep(pause).await;
            pause = (pause * 3 / 2).min(PAUSES.1);
        }
    };
    tokio::select! {
        found = search => found,
        Ok(topology) = invited => Ok(topology),
        fatal = runtime::drive(applicant, Endpoint::member(NodeId(0), listener, access.clone())) => Err(fatal.into()),
    }
}

/// All the nodes that `monitor` knows may have been replaced while this machine was away. So for as long as it finds no
/// leader of the sequencer, the machines of the cluster file at `path` are asked too. That file may be mended meanwhile.
pub async fn keep_in_touch(
    monitor: &Monitor,
    path: &Path,
    mut file: ClusterFile,
    host: &str,
    access: &Access,
) -> Infallible {
    loop {
        tokio::time::sleep(QUIET_WAIT).await;
        if monitor.sequencer_leaders().is_empty() {
            file = ClusterFile::read(path).unwrap_or(file);
            let findings = discover(&file, host, access).await.unwrap_or_default();
            findings.clusters.into_values().for_each(|(topology, _)| monitor.learn(topology));
        }
    }
}

/// Hands `topology` to the machine at `address`, if that is waiting for one. Its own file may name no machine that has it.
pub async fn invite(address: &str, topology: Arc<Topology>, access: &Access) {
    let invitation = async {
        let mut call = Call::dial_address(topology.cluster, address, access).await?;
        if matches!(call.ask(Admin::GetTopology).await?, Message::Admin(Admin::Topology(it)) if it.nodes.is_empty())
        {
            call.ask(Admin::Topology(topology)).await?;
        }
        std::io::Result::Ok(())
    };
    let _ = timeout(DISCOVERY_TIME, invitation).await;
}

/// Asks a few nodes on some of the other machines in `file`.
pub async fn discover(file: &ClusterFile, own_host: &str, access: &Access) -> Result<Findings> {
    let others = file.machines.iter().filter(|it| it.host != own_host);
    let (mut machines, others): (Vec<_>, Vec<_>) = others.partition(|it| it.count(Role::Sequencer) > 0);
    machines.extend(others.choose_multiple(&mut rand::rng(), DISCOVERY_MACHINES));
    let name = file.name()?;
    let places: Vec<_> =
        ports_to_ask(file).flat_map(|port| machines.iter().map(move |it| (&it.host, port))).collect();
    let answers =
        join_all(places.iter().map(|(host, port)| ask(name, format!("{host}:{port}"), access))).await;
    let mut findings = Findings::default();
    for ((host, _), answer) in places.into_iter().zip(answers) {
        match answer {
            Some(Answer::Runs(topology)) => {
                let known = findings.clusters.entry(topology.cluster);
                let (newest, hosts) = known.or_insert_with(|| (topology.clone(), BTreeSet::new()));
                hosts.insert(host.clone());
                if topology.version > newest.version {
                    *newest = topology;
                }
            }
            Some(Answer::Waits { is_founder: true }) => _ = findings.founders.insert(host.clone()),
            _ => {}
        }
    }
    Ok(findings)
}

/// The later ones differ from one search to the next. While a machine's nodes are being replaced it has twice as many.
fn ports_to_ask(file: &ClusterFile) -> impl Iterator<Item = u16> {
    let Ports { first_node, clients, console, balancer } = file.ports;
    let most_nodes = file.machines.iter().map(|machine| machine.roles().count()).max().unwrap_or(0);
    let ports = (first_node..=u16::MAX).filter(move |port| ![clients, console, balancer].contains(port));
    let later = ports.clone().take(2 * most_nodes).skip(DISCOVERY_PORTS);
    ports.take(DISCOVERY_PORTS).chain(later.choose_multiple(&mut rand::rng(), DISCOVERY_PORTS))
}

async fn ask(name: u64, address: String, access: &Access) -> Option<Answer> {
    let answer = async {
        let mut call = Call::dial_address(name, &address, access).await?;
        Ok::<_, std::io::Error>(match call.ask(Admin::GetTopology).await? {
            Message::Admin(Admin::Topology(topology)) if !topology.nodes.is_empty() => Answer::Runs(topology),
            _ => {
                let answer = call.ask(Admin::Inspect).await?;
                let is_founder =
                    matches!(answer, Message::Admin(Admin::Report { report, .. }) if report.ready);
                Answer::Waits { is_founder }
            }
        })
    };
    let answer = timeout(DISCOVERY_TIME, answer).await.ok()?;
    if let Some(error) = answer.as_ref().err().filter(|error| error.kind() == std::io::ErrorKind::InvalidData)
    {
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            tracing::warn!(%address, %error, "a machine has other credentials, another cluster or another version");
        });
    }
    answer.ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cluster_file::Machine;

    /// What `host` starts from, if `founders` wait and each of `running` is a host, its founding and its version.
    fn outcome(host: &str, founders: &[&str], running: &[(&str, u64, u64)]) -> Option<u64> {
        let machine = |host: &str| {
            let roles = match host {
                "d" => &[Role::Gateway, Role::Checker, Role::Router][..],
                "c" => &[Role::Sequencer, Role::Journal, Role::Storage, Role::Router],
                _ => &[Role::Sequencer, Role::Journal, Role::Storage],
            };
            Machine {
                host: host.to_owned(),
                run: roles.iter().map(|role| (*role, 1)).collect(),
                ..Machine::default()
            }
        };
        let file = ClusterFile {
            cluster: "c0ffee".into(),
            ..ClusterFile::new(Ports::DEFAULT, ["a", "b", "c", "d"].map(machine).into())
        };
        let mut findings =
            Findings { founders: founders.iter().map(|it| it.to_string()).collect(), ..Findings::default() };
        for &(host, cluster, version) in running {
            let topology = Arc::new(Topology { version, ..Topology::empty(cluster) });
            findings.clusters.entry(cluster).or_insert((topology, BTreeSet::new())).1.insert(host.to_owned());
        }
        findings.decide(&file, host).unwrap().ok().map(|topology| topology.cluster)
    }

    #[test]
    fn one_machine_founds_and_no_two_foundings_are_alike() {
        let found = |host| outcome(host, &["a", "b", "c"], &[]);
        assert!(found("a").is_some() && found("a") != found("a"));
        assert_eq!(found("b"), None);
        assert_eq!(outcome("a", &["a", "b", "d"], &[]), None);
    }

    #[test]
    fn a_machine_of_an_earlier_cluster_wins_nobody_over() {
        assert_eq!(outcome("b", &["a", "b"], &[("c", 1, 90)]), None);
        assert_eq!(outcome("b", &["b", "c"], &[("a", 2, 0), ("d", 1, 90)]), Some(2));
        assert_eq!(outcome("d", &[], &[("a", 2, 3), ("b", 2, 3), ("c", 1, 90)]), Some(2));
        assert_eq!(outcome("a", &[], &[("b", 2, 3), ("c", 1, 90)]), None);
    }

    #[test]
    fn a_needless_init_founds_nothing() {
        assert_eq!(outcome("a", &["a"], &[("b", 2, 3)]), Some(2));
    }
}
