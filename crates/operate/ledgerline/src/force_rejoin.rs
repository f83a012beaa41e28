//! `ledgerline force-rejoin`: has restarted replicas, or a whole restarted cluster, go on without a machine that is gone.

mod evidence;

use crate::directory::Directory;
use crate::{scale, status};
use anyhow::{Context, Result, ensure};
use console::{Condition, Monitor, Process};
use evidence::{Evidence, Risks};
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::message::cut::{Cut, FromSequencer, ToSequencer};
use protocol::{Epoch, Message, Node, NodeId, Topology, timing};
use runtime::{Access, Call};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;
use tokio::time::timeout;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    /// The replicas that are waiting, such as n7 [default: none, for a cluster that waits only for a missing machine]
    #[arg(required_unless_present = "trust_disks", value_parser = |text: &str| text.trim_start_matches('n').parse().map(NodeId))]
    nodes: Vec<NodeId>,
    #[command(flatten)]
    risks: Risks,
}

pub fn run(Arguments { directory, nodes, risks }: Arguments) -> Result<()> {
    let access = directory.running()?.site.access()?;
    status::observe(&directory, async |monitor| {
        let (topology, processes) = (monitor.topology(), monitor.status().processes);
        let find = |node: &NodeId| {
            processes.iter().find(|it| it.node == *node).with_context(|| format!("there is no node {node}"))
        };
        let chosen = nodes.iter().map(find).collect::<Result<Vec<_>>>()?;
        // After the reports, so that no report is ahead of a sequencer that is running.
        let cuts = last_cuts(&topology, &access).await;
        Evidence { processes: &processes, cuts, topology_since: topology.since }.permits(&chosen, risks)?;
        for &&Process { node, state, .. } in &chosen {
            let mut call =
                Call::dial(&topology, node, &access).await.with_context(|| format!("cannot reach {node}"))?;
            if state != Condition::Rejoining {
                println!("{node} is {state}, not rejoining, and is left alone.");
                continue;
            }
            call.send(Admin::StopWaitingForPeers).await?;
            timeout(timing::LEASE, call.ask(Admin::Inspect)).await??;
            println!(
                "{node} now rejoins on the word of the peers that answer, if they and it are a majority."
            );
        }
        let is_forced = |it: &Process| {
            chosen
                .iter()
                .any(|one| one.state == Condition::Rejoining && one.group.is_some() && one.group == it.group)
        };
        let given_up = processes.iter().filter(|it| it.pid.is_none() && (risks.trust_disks || is_forced(it)));
        stop_awaiting(given_up.map(|it| it.node).collect(), monitor, &access).await
    })
}

/// Has a cluster that has restarted as a whole go on without word from these `nodes`.
async fn stop_awaiting(nodes: BTreeSet<NodeId>, monitor: &Monitor, access: &Access) -> Result<()> {
    let still_awaited =
        || &console::awaited_by(&monitor.topology(), &monitor.status().processes).nodes & &nodes;
    let (started, awaited) = (Instant::now(), still_awaited());
    tell_the_leader(&nodes, &monitor.topology(), access).await;
    while !still_awaited().is_empty() {
        ensure!(
            started.elapsed() < scale::PROPOSAL_TIME,
            "the cluster goes on waiting; see `ledgerline status`"
        );
        let current = monitor.topology();
        if current.awaited.is_disjoint(&nodes) {
            tokio::time::sleep(timing::REVIEW_INTERVAL).await;
            tell_the_leader(&nodes, &current, access).await;
            continue;
        }
        scale::propose(
            &current,
            Topology { awaited: &current.awaited - &nodes, ..Topology::clone(&current) },
            access,
        )
        .await?;
    }
    awaited.iter().for_each(|node| println!("The cluster no longer waits for {node}."));
    Ok(())
}

/// From version 10 on, only the sequencer's leader has the list of those that are awaited.
async fn tell_the_leader(nodes: &BTreeSet<NodeId>, topology: &Topology, access: &Access) {
    let tell = async |replica: &NodeId| {
        let mut call = Call::dial(topology, *replica, access).await?;
        call.send(Admin::StopWaitingFor(nodes.iter().copied().collect())).await?;
        call.ask(Admin::Inspect).await
    };
    if topology.cluster_version >= protocol::ClusterVersion::V10 && !nodes.is_empty() {
        let others = topology.sequencer.iter().filter(|replica| !nodes.contains(replica));
        join_all(others.map(|replica| timeout(timing::LEASE, tell(replica)))).await;
    }
}

/// The last in the log of each replica of the sequencer.
async fn last_cuts(topology: &Topology, access: &Access) -> BTreeMap<NodeId, Arc<Cut>> {
    let ask = async |node: &NodeId| {
        let question = ToSequencer::GetCuts { request: 0, after: Epoch(u64::MAX) };
        let answer = async { Call::dial(topology, *node, access).await?.ask(question).await };
        match timeout(timing::LEASE, answer).await {
            Ok(Ok(Message::FromSequencer(FromSequencer::Cuts { mut cuts, .. }))) => {
                Some((*node, cuts.pop()?))
            }
            _ => None,
        }
    };
    // One that is being replaced is no longer listed as a member, and may still be a voter.
    let replicas = Vec::from_iter(topology.nodes_in(protocol::Role::Sequencer));
    join_all(replicas.iter().map(ask)).await.into_iter().flatten().collect()
}
