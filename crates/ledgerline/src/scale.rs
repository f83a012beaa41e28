//! `ledgerline scale`: adds nodes to a running cluster, or marks them as draining, and waits while
//! placement does the rest.

use crate::cluster_file::{self, ClusterFile, Machine, Ports};
use crate::directory::{Directory, Place};
use crate::plan::Counts;
use crate::{status, up};
use anyhow::{Context, Result, bail, ensure};
use console::{Condition, Monitor};
use protocol::message::stream::ToRouter;
use protocol::{Node, NodeId, NodeSpec, REPLICAS, ROUTERS_PER_SHARD, Role, Topology};
use rand::seq::IteratorRandom;
use runtime::{Access, Call};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The cluster is given up on if it takes no proposal in this time. Moving data may take any time.
const PROPOSAL_TIME: Duration = Duration::from_secs(60);
const REPORT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    #[command(flatten)]
    counts: Counts,
    /// On many machines: make the cluster what this changed cluster file says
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
            (Place::Machine { .. }, Some(file)) => {
                let file = ClusterFile::read(&file)?;
                ensure!(file.cluster()? == monitor.topology().cluster, "the file is of another cluster");
                change(monitor, &access, |topology| reconcile(topology, &file.machines, file.ports)).await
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

/// Brings a cluster on loopback to `counts`.
pub async fn resize(monitor: &Monitor, access: &Access, counts: Counts) -> Result<()> {
    let edit =
        |topology: &Topology| reconcile(topology, &pretend_machines(topology, counts)?, Ports::DEFAULT);
    change(monitor, access, edit).await
}

async fn change(
    monitor: &Monitor,
    access: &Access,
    edit: impl Fn(&Topology) -> Result<Topology>,
) -> Result<()> {
    let started = Instant::now();
    loop {
        let current = monitor.topology();
        let next = edit(&current)?;
        if next == *current {
            break;
        }
        ensure!(
            started.elapsed() < PROPOSAL_TIME,
            "the cluster does not accept the change; see `ledgerline status`"
        );
        let router =
            *current.shards.values().flatten().choose(&mut rand::rng()).context("there is no router")?;
        let proposal = ToRouter::Propose(Arc::new(Topology { version: current.version + 1, ..next }));
        // Whether it arrived shows in the next topology.
        let _ = async { Call::dial(&current, router, access).await?.send(proposal).await }.await;
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
    let mut reported = Instant::now();
    while let Some(work) = unfinished(monitor) {
        if reported.elapsed() > REPORT_INTERVAL {
            eprintln!("after {} s: {work}", started.elapsed().as_secs());
            reported = Instant::now();
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

fn unfinished(monitor: &Monitor) -> Option<String> {
    let topology = monitor.topology();
    let draining = topology.nodes.values().filter(|spec| spec.draining).count();
    let copies: usize = topology.ranges.values().map(|range| range.joining.len()).sum();
    let status = monitor.status();
    let is_up = |node| {
        status.processes.iter().any(|process| {
            process.node == node && !matches!(process.state, Condition::Down | Condition::NotAnswering)
        })
    };
    let moving = (!placement::is_settled(&topology, is_up))
        .then(|| format!("{draining} processes are draining, and {copies} ranges are being copied"));
    moving.or(status.problems.into_iter().next())
}

/// The groups of `role` that work together, and so come and go together.
fn groups(topology: &Topology, role: Role) -> Vec<Vec<NodeId>> {
    let all: Vec<_> = match role {
        Role::Journal => topology.journals.values().map(|journal| journal.replicas.clone()).collect(),
        Role::Router => topology.shards.values().cloned().collect(),
        _ => topology.nodes_in(role).map(|node| vec![node]).collect(),
    };
    all.into_iter().filter(|group| group.iter().any(|node| !topology.nodes[node].draining)).collect()
}

fn staying(topology: &Topology) -> impl DoubleEndedIterator<Item = (NodeId, &NodeSpec)> {
    topology.nodes.iter().filter(|(_, spec)| !spec.draining).map(|(node, spec)| (*node, spec))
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
        let new = || Machine { host: spec.machine.clone(), zone: None, run: BTreeMap::new() };
        *machines.entry(&spec.machine).or_insert_with(new).run.entry(spec.role).or_default() += 1;
    }
    let added = added.into_iter().zip(topology.highest_ids().0.0 + 1..).map(|(role, number)| {
        Ok(up::pretend_machine(u16::try_from(number).context("the loopback addresses are used up")?, role))
    });
    machines.into_values().map(Ok).chain(added).collect()
}

/// `topology`, with nodes added and drained until those that stay are what `machines` say.
fn reconcile(topology: &Topology, machines: &[Machine], ports: Ports) -> Result<Topology> {
    let mut next = topology.clone();
    let wanted: BTreeMap<_, _> = machines.iter().map(|machine| (&machine.host[..], machine)).collect();
    let wanted =
        |spec: &NodeSpec| wanted.get(&spec.machine[..]).map_or(0, |machine| machine.count(spec.role));
    let surplus = |topology: &Topology, spec: &NodeSpec| {
        let alike = staying(topology).filter(|(_, it)| it.machine == spec.machine && it.role == spec.role);
        alike.count().saturating_sub(wanted(spec))
    };
    let total = |role| machines.iter().map(|machine| machine.count(role)).sum::<usize>();

    // Whole groups go first: those that have the most members on machines with too many.
    for (role, size) in [(Role::Journal, REPLICAS), (Role::Router, ROUTERS_PER_SHARD)] {
        while groups(&next, role).len() > total(role) / size {
            let unwanted =
                |group: &Vec<NodeId>| group.iter().filter(|it| surplus(&next, &next.nodes[it]) > 0).count();
            let group = groups(&next, role).into_iter().max_by_key(unwanted).expect("there are too many");
            group.iter().for_each(|node| next.drain(*node));
        }
    }
    for (node, spec) in staying(topology).rev() {
        if surplus(&next, spec) > 0 {
            next.drain(node);
        }
    }
    let mut added = BTreeMap::new();
    for machine in machines {
        for (&role, &count) in &machine.run {
            let present =
                staying(&next).filter(|(_, it)| it.machine == machine.host && it.role == role).count();
            for _ in present..count {
                let spec = machine.node(role, free_port(&next, &machine.host, ports)?);
                added.insert(next.add_node(spec.clone()), spec);
            }
        }
    }
    let new_journals = (total(Role::Journal) / REPLICAS).saturating_sub(groups(&next, Role::Journal).len());
    make_room_for_journals(&mut next, &mut added, new_journals, ports)?;
    for replicas in cluster_file::group(&added, Role::Journal, REPLICAS, new_journals)? {
        next.found_journal(replicas);
    }
    Ok(next)
}

/// A machine whose replicas were rebuilt elsewhere may be due more processes than there are new
/// journals. Each one too many then takes over an old journal's replica, whose machine gives its
/// place to a new journal.
fn make_room_for_journals(
    topology: &mut Topology,
    added: &mut BTreeMap<NodeId, NodeSpec>,
    journals: usize,
    ports: Ports,
) -> Result<()> {
    loop {
        let mut due = BTreeMap::<&str, usize>::new();
        for spec in added.values().filter(|spec| spec.role == Role::Journal) {
            *due.entry(&spec.machine).or_default() += 1;
        }
        let usable: usize = due.values().map(|&count| count.min(journals)).sum();
        let crowded = due.iter().max_by_key(|(_, count)| **count).filter(|(_, count)| **count > journals);
        let Some((&crowded, _)) = crowded.filter(|_| usable < journals * REPLICAS) else { return Ok(()) };
        let can_move_there = |replicas: &Vec<NodeId>| {
            replicas.iter().map(|node| &topology.nodes[node]).all(|it| !it.draining && it.machine != crowded)
        };
        let has_room =
            |node: &NodeId| due.get(&topology.nodes[node].machine[..]).is_none_or(|count| *count < journals);
        let Some(leaver) =
            groups(topology, Role::Journal).into_iter().filter(can_move_there).flatten().find(has_room)
        else {
            return Ok(());
        };
        let mut spec = topology.nodes[&leaver].clone();
        spec.address = format!("{}:{}", spec.machine, free_port(topology, &spec.machine, ports)?);
        topology.drain(leaver);
        added.insert(topology.add_node(spec.clone()), spec);
    }
}

fn free_port(topology: &Topology, host: &str, ports: Ports) -> Result<u16> {
    let is_free = |port: &u16| {
        let address = format!("{host}:{port}");
        ![ports.clients, ports.console].contains(port)
            && topology.nodes.values().all(|it| it.address != address)
    };
    (ports.first_node..u16::MAX).find(is_free).with_context(|| format!("{host} has no port left"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(journals: usize, subscribers: usize) -> Counts {
        Counts { journals: Some(journals), subscribers: Some(subscribers), ..Counts::default() }
    }

    fn resized(topology: &Topology, counts: Counts) -> Topology {
        reconcile(topology, &pretend_machines(topology, counts).unwrap(), Ports::DEFAULT).unwrap()
    }

    #[test]
    fn growing_and_shrinking_back_drains_exactly_what_was_added() {
        let small = up::first_topology(counts(3, 6)).unwrap();
        let large = resized(&small, counts(12, 24));
        assert_eq!(large.journals.values().filter(|journal| journal.founding).count(), 9);
        assert_eq!(large.nodes_in(Role::Storage).count(), 24);
        assert_eq!(resized(&large, counts(12, 24)), large);

        let shrunk = resized(&large, counts(3, 6));
        assert!(staying(&shrunk).eq(staying(&small)));
        assert_eq!(resized(&shrunk, counts(3, 6)), shrunk);
    }

    #[test]
    fn journals_can_be_added_after_a_machine_has_lost_its_replicas_to_the_others() {
        let mut before = Topology::empty(1);
        for hosts in [["b", "c", "d"], ["b", "c", "e"]] {
            let replicas = hosts.map(|host| before.add_node(NodeSpec::new(Role::Journal, "", host)));
            before.found_journal(replicas.to_vec());
        }
        let machines = [("a", 3), ("b", 2), ("c", 3), ("d", 2), ("e", 2)].map(|(host, count)| Machine {
            host: host.into(),
            zone: None,
            run: BTreeMap::from([(Role::Journal, count)]),
        });

        let after = reconcile(&before, &machines, Ports::DEFAULT).unwrap();
        assert_eq!(after.journals.len(), 4);
        assert_eq!(after.nodes.values().filter(|spec| spec.draining).count(), 1);
        assert_eq!(reconcile(&after, &machines, Ports::DEFAULT).unwrap(), after);
    }

    #[test]
    fn a_machine_that_takes_anothers_place_founds_no_journal() {
        let before = up::first_topology(counts(2, 3)).unwrap();
        let mut machines = pretend_machines(&before, Counts::default()).unwrap();
        let moved = machines.iter_mut().find(|machine| machine.count(Role::Journal) == 1).unwrap();
        let old_host = std::mem::replace(&mut moved.host, "new".to_owned());

        let after = reconcile(&before, &machines, Ports::DEFAULT).unwrap();
        assert_eq!(after.journals, before.journals);
        assert!(after.nodes.values().all(|spec| spec.draining == (spec.machine == old_host)));
        assert_eq!(after.nodes.len(), before.nodes.len() + 1);
    }
}
