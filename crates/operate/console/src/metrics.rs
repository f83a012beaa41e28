//! The whole cluster's page for Prometheus: every node's own metrics, and what only an onlooker can tell.

use crate::warnings::{slow_disks, standby_lag};
use crate::{Monitor, Process, keys};
use protocol::{NodeId, Report, Role, Standing, Topology};
use runtime::Exposition;
use std::collections::BTreeSet;

impl Monitor {
    /// A node that does not answer shows only as not answering and not ready.
    pub(crate) fn metrics(&self, may_see_keys: bool) -> String {
        let status = self.status();
        let (state, silent, mut page) = (self.0.borrow(), Report::default(), Exposition::default());
        page.add(&Vec::new(), "cluster_healthy", status.healthy.into());
        page.add(&Vec::new(), "cluster_losses", status.losses.len() as u64);
        page.add(&Vec::new(), "cluster_single_points", status.single_points.len() as u64);
        page.add(&Vec::new(), "cluster_slow_disks", slow_disks(&status.processes).len() as u64);
        page.add(&Vec::new(), "cluster_sealed", (state.topology.standing == Standing::Sealed).into());
        let backups = state.topology.slots.keys().filter(|name| name.starts_with("backup:"));
        page.add(&Vec::new(), "cluster_continuous_backups", backups.count() as u64);
        let lag = standby_lag(&state.topology).unwrap_or_default();
        page.add(&Vec::new(), "standby_lag_milliseconds", lag.as_millis() as u64);
        for (role, ready) in fewest_ready_replicas(&state.topology, &status.processes) {
            page.add(&vec![("role", role.to_string())], "cluster_ready_replicas", ready as u64);
        }
        for (name, slot) in &state.topology.slots {
            let lag = status.epoch.unwrap_or_default().since(slot.after);
            page.add(&vec![("slot", name.clone())], "slot_lag_seconds", lag.as_secs());
        }
        for process in &status.processes {
            let labels = vec![
                ("node", process.node.to_string()),
                ("role", process.role.to_string()),
                ("machine", process.machine.clone()),
            ];
            let report = state.report(process.node);
            page.add_report(&labels, report.unwrap_or(&silent), |name| {
                may_see_keys || !keys::is_in_metric(name)
            });
            page.add(&labels, "answering", report.is_some().into());
            page.add(&labels, "needed", (!process.is_spare(&state.topology)).into());
            process.lag_ms.into_iter().for_each(|lag_ms| page.add(&labels, "lag_milliseconds", lag_ms));
        }
        page.into_text()
    }
}

/// For each role whose processes keep data, the ready replicas of its weakest group or range.
fn fewest_ready_replicas(topology: &Topology, processes: &[Process]) -> [(Role, usize); 3] {
    let ready: BTreeSet<_> = processes.iter().filter(|it| it.ready).map(|it| it.node).collect();
    let count = |replicas: &[NodeId]| replicas.iter().filter(|node| ready.contains(node)).count();
    [
        (Role::Sequencer, count(&topology.sequencer)),
        (Role::Journal, topology.journals.values().map(|it| count(&it.replicas)).min().unwrap_or(0)),
        (Role::Storage, topology.ranges.values().map(|it| count(&it.replicas)).min().unwrap_or(0)),
    ]
}
