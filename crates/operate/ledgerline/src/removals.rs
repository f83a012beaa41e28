//! How the key of a machine stops working once `scale` has removed it.
//!
//! `scale` notes the removal in the topology. Each supervisor copies the removed hosts to a file, which its processes read
//! as they do the revocation lists. So the switch, which has no topology, refuses those keys too.

use crate::cluster_file::Machine;
use crate::durable;
use console::Monitor;
use protocol::{ClusterVersion, Node, Removal, Topology};
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// In this time a removed machine learns that its last nodes have left, and so deletes their data.
const PARTING_TIME: Duration = Duration::from_secs(3);
/// From the end of a removal until open connections have been closed too.
pub const TAKES_EFFECT_IN: Duration = PARTING_TIME.saturating_add(Duration::from_secs(3));

/// Brings `next` in line with the cluster file. A removal is done once that host `may_be_refused`.
pub fn note(next: &mut Topology, machines: &[Machine], may_be_refused: impl Fn(&str) -> bool) {
    if next.cluster_version < ClusterVersion::V10 {
        return;
    }
    let is_listed = |host: &str| machines.iter().any(|machine| machine.host == host);
    next.removals.retain(|host, _| !is_listed(host));
    next.removals.iter_mut().filter(|(host, _)| may_be_refused(host)).for_each(|(_, it)| *it = Removal::Done);
    let leaving = next.nodes.values().filter(|spec| !is_listed(&spec.machine));
    next.removals.extend(leaving.map(|spec| (spec.machine.clone(), Removal::Begun)));
}

/// A machine that is in the cluster, and whose certificate has the name of `host`. To refuse that name would lock it out.
pub fn sharer_of(host: &str, monitor: &Monitor) -> Option<String> {
    let metric = runtime::Security::metric_for(host);
    monitor.status().processes.into_iter().find(|it| it.metrics.contains_key(&metric)).map(|it| it.machine)
}

fn list(topology: &Topology) -> String {
    let has_nodes = |host: &str| topology.nodes.values().any(|spec| spec.machine == host);
    let removed =
        topology.removals.iter().filter(|(host, removal)| **removal == Removal::Done && !has_nodes(host));
    removed.map(|(host, _)| format!("{host}\n")).collect()
}

/// Keeps the list at `path` as the topology has it.
pub async fn keep(path: &Path, monitor: &Monitor) -> Infallible {
    loop {
        let written = std::fs::read_to_string(path).unwrap_or_default();
        if list(&monitor.topology()).lines().any(|host| !written.lines().any(|it| it == host)) {
            tokio::time::sleep(PARTING_TIME).await;
        }
        let wanted = list(&monitor.topology());
        if wanted != written
            && let Err(error) = durable::write(path, wanted.as_bytes())
        {
            tracing::error!(%error, "cannot write {}", path.display());
        }
        tokio::time::sleep(REVIEW_INTERVAL).await;
    }
}
