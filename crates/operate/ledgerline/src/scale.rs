//! `ledgerline scale`: adds nodes to a running cluster, or marks them as draining, and waits while
//! placement does the rest. Then it looks again, until the cluster is what was asked for.

mod reconcile;
#[cfg(test)]
mod tests;

use crate::cluster_file::{ClusterFile, Machine, Ports};
use crate::directory::{Directory, Place};
use crate::plan::Counts;
use crate::{joining, removals, status, up};
use anyhow::{Context, Result, bail, ensure};
use console::{Condition, Monitor};
use futures_util::future::join_all;
use protocol::message::stream::ToRouter;
use protocol::{Node, NodeId, NodeSpec, Role, Topology};
use rand::seq::IteratorRandom;
use reconcile::{groups, reconcile_around_outages, staying};
use runtime::{Access, Call};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The cluster is given up on if it takes no proposal in this time. Moving data may take any time.
pub const PROPOSAL_TIME: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    #[command(flatten)]
    counts: Counts,
    /// On many machines: make the cluster what this changed cluster file says [default: go by the counts]
    #[arg(long, conflicts_with = "Counts")]
    file: Option<PathBuf>,
}

pub fn run(Arguments { directory, counts, file }: Arguments) -> Result<()> {
    let site = directory.running()?.site;
    let access = site.access()?;
    status::observe(&directory, async |monitor| {
        status::ensure_running(monitor).await?;
        match (site.place, file) {
            (Place::Loopback(_), None) => resize(monitor, &access, counts).await,
            (Place::Machine { switch_port, .. }, Some(file)) => {
                let file = ClusterFile::read(&file)?;
                ensure!(file.describes(&monitor.topology())?, "the file is of another cluster");
                ensure!(
                    file.ports.switch() == switch_port,
                    "a cluster's `first_node` port cannot be changed"
                );
                let has_keys = site.credentials.is_some();
                // First, since the processes that are drained may be the last trace of their machine.
                if has_keys {
                    note_removals(monitor, &access, &file, false).await?;
                }
                tokio::select! {
                    outcome = change(monitor, &access, file.ports, |_| Ok(file.machines.clone())) => outcome?,
                    never = invite_the_silent(monitor, &access, &file) => match never {},
                }
                if has_keys && note_removals(monitor, &access, &file, true).await? {
                    tokio::time::sleep(removals::TAKES_EFFECT_IN).await;
                    eprintln!(
                        "This cluster refuses the removed machines' keys. `ledgerline certificates --revoke` also replaces the passwords that they knew."
                    );
                }
                for host in monitor.topology().removals.keys() {
                    if let Some(sharer) = removals::sharer_of(host, monitor) {
                        eprintln!(
                            "The key of {host} still works, since {sharer} uses it. Give each machine a key of its own, and run this again."
                        );
                    }
                }
                Ok(())
            }
            (Place::Loopback(_), Some(_)) => {
                bail!("a cluster on one host is scaled by counts, not by a file")
            }
            (Place::Machine { .. }, None) => {
                bail!("on many machines, change the cluster file and give --file")
            }
        }
    })
}

/// Returns whether that has changed anything.
async fn note_removals(
    monitor: &Monitor,
    access: &Access,
    file: &ClusterFile,
    is_settled: bool,
) -> Result<bool> {
    let (started, mut has_proposed) = (Instant::now(), false);
    loop {
        let current = monitor.topology();
        let mut next = Topology::clone(&current);
        removals::note(&mut next, &file.machines, |host| {
            is_settled && removals::sharer_of(host, monitor).is_none()
        });
        if next.removals == current.removals {
            return Ok(has_proposed);
        }
        ensure!(
            started.elapsed() < PROPOSAL_TIME,
            "the cluster does not accept the change; see `ledgerline status`"
        );
        propose(&current, next, access).await?;
        has_proposed = true;
    }
}

/// A new machine looks for the cluster only on the machines of its file, and all of those may be new.
async fn invite_the_silent(monitor: &Monitor, access: &Access, file: &ClusterFile) -> Infallible {
    loop {
        let (topology, processes) = (monitor.topology(), monitor.status().processes);
        let silent: BTreeSet<_> =
            processes.iter().filter(|it| it.pid.is_none()).map(|it| &it.machine).collect();
        let hosts = file.machines.iter().map(|machine| &machine.host).filter(|host| silent.contains(host));
        let addresses: Vec<_> = hosts.map(|host| format!("{host}:{}", file.ports.first_node)).collect();
        join_all(addresses.iter().map(|address| joining::invite(address, topology.clone(), access))).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Brings a cluster on loopback to `counts`.
pub async fn resize(monitor: &Monitor, access: &Access, counts: Counts) -> Result<()> {
    change(monitor, access, Ports::DEFAULT, |topology| pretend_machines(topology, counts)).await
}

async fn change(
    monitor: &Monitor,
    access: &Access,
    ports: Ports,
    machines: impl Fn(&Topology) -> Result<Vec<Machine>>,
) -> Result<()> {
    let started = Instant::now();
    let (mut waited, mut reported) = (None, started);
    loop {
        let (current, status) = (monitor.topology(), monitor.status());
        let is_up = |node| {
            status.processes.iter().any(|process| {
                process.node == node && !matches!(process.state, Condition::Down | Condition::NotAnswering)
            })
        };
        let is_heard = |node| status.processes.iter().any(|it| it.node == node && it.pid.is_some());
        let machines = machines(&current)?;
        let next = reconcile_around_outages(&current, &machines, ports, is_heard)?;
        let is_listed = |spec: &NodeSpec| machines.iter().any(|machine| machine.host == spec.machine);
        let silent = staying(&current).find(|(node, spec)| is_listed(spec) && !is_up(*node));
        let work = match silent {
            Some((node, _)) if next == *current => Some(format!("{} does not answer", name(&current, node))),
            None if next == *current => {
                unfinished(&current, is_up).or_else(|| status.problems.first().cloned()).or_else(|| {
                    let unheard =
                        status.processes.iter().find(|it| it.state == Condition::NotHeardFromYet)?;
                    Some(format!("{} has not been heard from yet", name(&current, unheard.node)))
                })
            }
            // Placement may be repairing what it had, and another step would undo that.
            Some((node, _)) if waited.is_some() => Some(format!("{} does not answer", name(&current, node))),
            _ => {
                ensure!(
                    waited.unwrap_or(started).elapsed() < PROPOSAL_TIME,
                    "the cluster does not accept the change; see `ledgerline status`"
                );
                propose(&current, next, access).await?;
                continue;
            }
        };
        let Some(work) = work else { return Ok(()) };
        if reported.elapsed() > REPORT_INTERVAL {
            eprintln!("after {} s: {work}", started.elapsed().as_secs());
            reported = Instant::now();
        }
        waited = Some(Instant::now());
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

pub async fn propose(current: &Topology, next: Topology, access: &Access) -> Result<()> {
    let router = *current.shards.values().flatten().choose(&mut rand::rng()).context("there is no router")?;
    let proposal = ToRouter::Propose(Arc::new(Topology { version: current.version + 1, ..next }));
    // Whether it arrived shows in the next topology.
    let _ = async { Call::dial(current, router, access).await?.send(proposal).await }.await;
    tokio::time::sleep(Duration::from_millis(300)).await;
    Ok(())
}

/// What placement has yet to do.
fn unfinished(topology: &Topology, is_up: impl Fn(NodeId) -> bool) -> Option<String> {
    if placement::is_settled(topology, is_up) {
        return None;
    }
    let draining = topology.nodes.iter().filter(|(_, spec)| spec.draining).map(|(node, _)| *node);
    let founding = topology.journals.values().filter(|it| it.founding).flat_map(|it| it.replicas.clone());
    let closed = topology.journals.values().filter(|it| !it.founding && !it.open);
    let copying = topology.ranges.values().flat_map(|range| &range.joining).map(|join| join.node);
    let idle = [Role::Router, Role::Storage].into_iter().flat_map(|role| placement::spares(topology, role));
    let waits: [(_, BTreeSet<_>); 5] = [
        ("draining", draining.collect()),
        ("founding a journal", founding.collect()),
        ("keeping a closed journal until it is trimmed", closed.flat_map(|it| it.replicas.clone()).collect()),
        ("copying ranges", copying.collect()),
        ("without work yet", idle.collect()),
    ];
    let waits = waits.iter().filter_map(|(what, nodes)| {
        let others = if nodes.len() > 1 { format!(" and {} more", nodes.len() - 1) } else { String::new() };
        Some(format!("{what}: {}{others}", name(topology, *nodes.first()?)))
    });
    waits
        .reduce(|all, wait| format!("{all}; {wait}"))
        .or(Some("the checkers' partitions are moving".to_owned()))
}

fn name(topology: &Topology, node: NodeId) -> String {
    let spec = &topology.nodes[&node];
    format!("{} {node} on {}", spec.role, spec.machine)
}

/// The machines of a loopback cluster once it has `counts`. The newest processes are the first to go.
fn pretend_machines(topology: &Topology, counts: Counts) -> Result<Vec<Machine>> {
    let mut kept: BTreeMap<_, _> = staying(topology).collect();
    let mut added = Vec::new();
    for (role, wanted) in counts.processes() {
        let present = |kept: &BTreeMap<_, &NodeSpec>| kept.values().filter(|spec| spec.role == role).count();
        let mut groups = groups(topology, role);
        let in_groups = groups.concat();
        let spares = topology.nodes_in(role).filter(|node| !in_groups.contains(node));
        groups.extend(spares.map(|node| vec![node]));
        while present(&kept) > wanted {
            let leaving = groups.pop().expect("every node is in a group");
            kept.retain(|node, _| !leaving.contains(node));
        }
        added.extend(std::iter::repeat_n(role, wanted - present(&kept)));
    }
    let mut machines = BTreeMap::<&str, Machine>::new();
    for spec in kept.values() {
        let new = || Machine { host: spec.machine.clone(), zone: spec.zone.clone(), ..Machine::default() };
        *machines.entry(&spec.machine).or_insert_with(new).run.entry(spec.role).or_default() += 1;
    }
    let added = added.into_iter().zip(topology.highest_ids().0.0 + 1..).map(|(role, number)| {
        Ok(up::pretend_machine(u16::try_from(number).context("the loopback addresses are used up")?, role))
    });
    machines.into_values().map(Ok).chain(added).collect()
}
