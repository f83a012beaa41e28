//! `ledgerline restart`: restarts processes one at a time.
//!
//! Invariant: a process is restarted only while the cluster is healthy, so every group and range has
//! all its other replicas.

use crate::directory::Directory;
use crate::{machine, status};
use anyhow::{Result, ensure};
use console::Monitor;
use protocol::message::admin::Admin;
use protocol::{Node, NodeId, Role, Topology};
use runtime::{Access, Call};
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
