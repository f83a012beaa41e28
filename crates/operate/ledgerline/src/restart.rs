//! `ledgerline restart`: restarts processes one at a time.
//!
//! Invariant: a process is restarted only while the cluster is healthy, so every group and range has
//! all its other replicas. A store has first saved the snapshots that are in use.

use crate::directory::Directory;
use crate::{machine, status};
use anyhow::{Result, ensure};
use console::Monitor;
use protocol::message::admin::Admin;
use protocol::{Message, Node, NodeId, Role, Topology, timing};
use runtime::{Access, Call};
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// More than a process takes to hand over what it leads.
const STOP_TIME: Duration = Duration::from_secs(3);
/// More than a gateway takes to ask storage to hold a snapshot.
const HOLD_TIME: Duration = timing::IDLE_TIMEOUT.saturating_mul(3);
const POLL: Duration = Duration::from_millis(100);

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

pub fn restart(Restart { directory, host, keep_gateways }: Restart) -> Result<()> {
    let access = directory.running()?.site.access()?;
    status::observe(&directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let mut nodes = monitor.topology().nodes.clone();
        nodes.retain(|_, spec| host.as_ref().is_none_or(|host| spec.machine == *host));
        ensure!(!nodes.is_empty(), "no process runs on that host");
        nodes.retain(|_, spec| !(keep_gateways && spec.role == Role::Gateway));
        for (count, (node, spec)) in (1..).zip(&nodes) {
            if spec.role == Role::Storage {
                machine::await_health(monitor).await;
                save_snapshots(monitor, *node, &access).await;
            }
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
                tokio::time::sleep(POLL).await;
            }
        }
        machine::await_health(monitor).await;
        Ok(())
    })
}

/// Returns once `store` has saved the snapshots of the transactions that are open now, or those have ended.
async fn save_snapshots(monitor: &Monitor, store: NodeId, access: &Access) {
    let Some(present) = monitor.status().processes.iter().filter_map(|it| it.epoch).max() else { return };
    let has_unheld = || {
        let mut running = monitor.status().processes.into_iter().filter(|process| process.ready);
        running.any(|it| {
            it.metrics.get("gateway_snapshots_held_before_epoch").is_some_and(|it| *it <= present.0)
        })
    };
    let mut quiet_since = Instant::now();
    while has_unheld() && quiet_since.elapsed() < HOLD_TIME {
        tokio::time::sleep(POLL).await;
    }
    while pid(monitor, store).is_some() {
        let ask = async {
            Call::dial(&monitor.topology(), store, access).await?.ask(Admin::SaveSnapshots(present)).await
        };
        let unsaved = match timeout(STOP_TIME, ask).await {
            Ok(Ok(Message::Admin(Admin::UnsavedSnapshots(0)))) => return,
            Ok(Ok(Message::Admin(Admin::UnsavedSnapshots(unsaved)))) => Some(unsaved),
            _ => None,
        };
        if quiet_since.elapsed() > HOLD_TIME {
            tracing::warn!(
                unsaved,
                "still waiting: storage {store} has yet to save the snapshots of open transactions"
            );
            quiet_since = Instant::now();
        }
        tokio::time::sleep(POLL).await;
    }
}

fn pid(monitor: &Monitor, node: NodeId) -> Option<u32> {
    monitor.status().processes.iter().find(|process| process.node == node)?.pid
}

/// Asks a process to hand over what it leads and exit, and waits a while for that.
pub async fn stop(topology: &Topology, node: NodeId, access: &Access) {
    let _ =
        timeout(STOP_TIME, async { Call::dial(topology, node, access).await?.ask(Admin::Stop).await }).await;
}
