//! `ledgerline restart` and `ledgerline force-rejoin`: an operator's orders to single processes.
//!
//! Invariant: a process is restarted only while the cluster is healthy, so every group and range has
//! all its other replicas.

use crate::directory::Directory;
use crate::{machine, status};
use anyhow::{Context, Result, bail, ensure};
use console::{Condition, Monitor, Process};
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::message::cut::{Cut, FromSequencer, ToSequencer};
use protocol::{Epoch, Message, Node, NodeId, Role, Topology};
use runtime::{Access, Call};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::timeout;

/// More than a process takes to hand over what it leads.
const STOP_TIME: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Restart {
    #[command(flatten)]
    directory: Directory,
    /// Only this machine's processes [default: every machine's]
    #[arg(long)]
    host: Option<String>,
    /// Leave the gateways running, and with them the clients' connections
    #[arg(long)]
    keep_gateways: bool,
}

#[derive(clap::Args)]
pub struct ForceRejoin {
    #[command(flatten)]
    directory: Directory,
    /// The replicas that are waiting, such as n7
    #[arg(required = true, value_parser = |text: &str| text.trim_start_matches('n').parse().map(NodeId))]
    nodes: Vec<NodeId>,
}

pub fn restart(Restart { directory, host, keep_gateways }: Restart) -> Result<()> {
    let access = directory.running()?.site.access()?;
    status::observe(&directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let mut nodes = monitor.topology().nodes.clone();
        nodes.retain(|_, spec| host.as_ref().is_none_or(|host| spec.machine == *host));
        ensure!(!nodes.is_empty(), "no process runs on that host");
        nodes.retain(|_, spec| !(keep_gateways && spec.role == Role::Gateway));
        for (count, (node, spec)) in (1..).zip(&nodes) {
            machine::await_health(monitor).await;
            let (step, what) =
                (format!("[{count}/{}]", nodes.len()), format!("{} {node} on {}", spec.role, spec.machine));
            // A healthy cluster may still list processes of a dead machine, which it has relieved.
            let Some(old) = pid(monitor, *node) else {
                eprintln!("{step} skipping {what}, which does not answer");
                continue;
            };
            eprintln!("{step} restarting {what}");
            while pid(monitor, *node) == Some(old) {
                stop(&monitor.topology(), *node, &access).await;
                // Unless the monitor has seen it go, its old report would pass for the new process's.
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        machine::await_health(monitor).await;
        Ok(())
    })
}

fn pid(monitor: &Monitor, node: NodeId) -> Option<u32> {
    monitor.status().processes.iter().find(|process| process.node == node)?.pid
}

/// Asks a process to hand over what it leads and exit, and waits a while for that.
pub async fn stop(topology: &Topology, node: NodeId, access: &Access) {
    let _ =
        timeout(STOP_TIME, async { Call::dial(topology, node, access).await?.ask(Admin::Stop).await }).await;
}

pub fn force_rejoin(ForceRejoin { directory, nodes }: ForceRejoin) -> Result<()> {
    let access = directory.running()?.site.access()?;
    status::observe(&directory, async |monitor| {
        let (topology, processes) = (monitor.topology(), monitor.status().processes);
        let find = |node: &NodeId| {
            processes.iter().find(|it| it.node == *node).with_context(|| format!("there is no node {node}"))
        };
        let chosen = nodes.iter().map(find).collect::<Result<Vec<_>>>()?;
        if let Some(Process { node, machine, .. }) = chosen.iter().find(|process| process.has_forgotten()) {
            bail!(
                "{node} on {machine} has an empty or old disk, so commits that only its missing peer has would be lost. \
                 Bring that peer back, or restore a backup. Nothing was changed"
            );
        }
        let mut waiting = chosen.iter().filter(|process| process.state == Condition::Rejoining);
        let cuts = last_cuts(&topology, &access).await;
        waiting.try_for_each(|replica| ensure_nothing_is_ahead(replica, &processes, &cuts))?;
        for &Process { node, state, .. } in chosen {
            let mut call =
                Call::dial(&topology, node, &access).await.with_context(|| format!("cannot reach {node}"))?;
            if state != Condition::Rejoining {
                println!("{node} is {state}, not rejoining, and is left alone.");
                continue;
            }
            call.send(Admin::StopWaitingForPeers).await?;
            timeout(STOP_TIME, call.ask(Admin::Inspect)).await??;
            println!("{node} now rejoins on the word of the peers that answer.");
        }
        Ok(())
    })
}

/// The last in the log of each replica of the sequencer. Committed or not, a cut covers only entries that are. That of a
/// deposed leader may have the latest epoch, and yet not cover the most.
async fn last_cuts(topology: &Topology, access: &Access) -> Vec<Arc<Cut>> {
    let ask = async |node: &NodeId| {
        let question = ToSequencer::GetCuts { request: 0, after: Epoch(u64::MAX) };
        match timeout(STOP_TIME, async { Call::dial(topology, *node, access).await?.ask(question).await })
            .await
        {
            Ok(Ok(Message::FromSequencer(FromSequencer::Cuts { mut cuts, .. }))) => cuts.pop(),
            _ => None,
        }
    };
    join_all(topology.sequencer.iter().map(ask)).await.into_iter().flatten().collect()
}

/// A disk may be old without knowing it. It shows if the cluster has built on more than the group's logs still have.
fn ensure_nothing_is_ahead(replica: &Process, processes: &[Process], cuts: &[Arc<Cut>]) -> Result<()> {
    let Some(group) = &replica.group else { return Ok(()) };
    let fellows = || processes.iter().filter(|process| process.group == replica.group);
    let best =
        |metric| fellows().filter_map(|process| process.metrics.get(metric).copied()).max().unwrap_or(0);
    let is_behind = match replica.role {
        Role::Sequencer => {
            let others = processes.iter().filter(|process| process.role != Role::Sequencer);
            others.filter_map(|process| process.epoch).any(|epoch| epoch.0 > best("sequencer_synced_epoch"))
        }
        _ => most_covered(cuts, group) > best("raft_last_index"),
    };
    ensure!(
        !is_behind,
        "the replicas of {group} that answer lack commits that others have seen, so one of their disks is old. \
         Bring the missing one back, or restore a backup. Nothing was changed"
    );
    Ok(())
}

/// The highest index of the journal with this name that any of the cuts covers.
fn most_covered(cuts: &[Arc<Cut>], name: &str) -> u64 {
    let positions = cuts.iter().flat_map(|cut| &cut.positions);
    positions.filter(|(journal, _)| journal.to_string() == name).map(|(_, it)| it.index).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{JournalId, Position};

    fn cut(epoch: u64, indexes: [u64; 2]) -> Arc<Cut> {
        Arc::new(Cut {
            previous: Epoch(0),
            epoch: Epoch(epoch),
            era: Default::default(),
            link: Default::default(),
            generation: Default::default(),
            positions: (0..).map(JournalId).zip(indexes.map(|index| Position { index, term: 1 })).collect(),
            schema_changed: Epoch(0),
            topology: None,
            throttled: Default::default(),
            unwanted: Epoch(0),
        })
    }

    #[test]
    fn a_deposed_leaders_later_cut_does_not_hide_what_its_successor_has_ordered() {
        let (deposed, successor) = (cut(500, [7, 4]), cut(120, [9, 3]));
        for cuts in [[deposed.clone(), successor.clone()], [successor, deposed]] {
            assert_eq!(["j0", "j1", "j2"].map(|name| most_covered(&cuts, name)), [9, 4, 0]);
        }
    }
}
