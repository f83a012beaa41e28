//! Puts into words what has been forgotten: as the sequencer knows it, or as the replicas' reports show together.

use crate::Process;
use protocol::message::cut::Losses;
use protocol::{NodeId, RangeSpec, Report, Topology, timing};
use std::collections::BTreeMap;

const ADVICE: &str = "Erase nothing, and see \"Commits have been forgotten\" in docs/runbook.md";

/// The processes must have their groups.
pub fn losses(topology: &Topology, processes: &BTreeMap<NodeId, Process>) -> Vec<String> {
    let journals = topology.journals.values().filter(|it| !it.founding).map(|it| &it.replicas);
    let groups = [&topology.sequencer].into_iter().chain(journals);
    let of_groups = groups.filter_map(|replicas| forgetful_majority(replicas, processes));
    proved(processes).into_iter().chain(of_groups).chain(unheld_ranges(topology, processes)).collect()
}

/// Replicas on empty or old disks speak for nobody, and the rest cannot tell that their own disks are newer.
fn forgetful_majority(replicas: &[NodeId], processes: &BTreeMap<NodeId, Process>) -> Option<String> {
    let mut members = replicas.iter().filter_map(|node| processes.get(node));
    // A replica that its peers can help does not wait for their word for this long.
    let is_stuck = |it: &&Process| {
        it.has_forgotten()
            && it.metrics.get("raft_awaiting_peers_seconds") >= Some(&timing::IDLE_TIMEOUT.as_secs())
    };
    let stuck: Vec<_> = members.clone().filter(is_stuck).collect();
    if 2 * stuck.len() <= replicas.len() || members.any(|it| it.leader) {
        return None;
    }
    let machines = Vec::from_iter(stuck.iter().map(|it| format!("{} on {}", it.node, it.machine))).join(", ");
    Some(format!(
        "{} has forgotten commits on most of its replicas, and cannot start. The disks of {machines} are empty or old. {ADVICE}",
        stuck[0].group.as_ref()?
    ))
}

/// The ranges that every replica is waiting to fetch from another.
fn unheld_ranges(topology: &Topology, processes: &BTreeMap<NodeId, Process>) -> Option<String> {
    let is_lost = |range: &&RangeSpec| {
        let name = Report::missing_range(range.id);
        // Rows may yet be salvaged from damaged files.
        let lacks = |it: &Process| {
            it.metrics.contains_key(&name) && it.metrics.get("storage_keeps_damaged_files") != Some(&1)
        };
        range.all_replicas().all(|node| processes.get(&node).is_some_and(lacks))
    };
    let lost =
        Vec::from_iter(topology.ranges.values().filter(is_lost).map(|it| it.id.to_string())).join(", ");
    (!lost.is_empty()).then(|| {
        format!(
            "storage has forgotten commits that the journals no longer have, so those keys cannot be used: \
             no replica has {lost}. {ADVICE}"
        )
    })
}

/// Every node with a lost cut is named, however many there are, because the operator has to deal with each.
fn proved(processes: &BTreeMap<NodeId, Process>) -> Vec<String> {
    let mut losses = Losses::default();
    for (name, value) in processes.values().flat_map(|process| &process.metrics) {
        losses.note_metric(name, *value);
    }
    let name = |node| match processes.get(node) {
        Some(Process { role, machine, .. }) => format!("{role} {node} on {machine}"),
        None if node.is_visitor() => "a gateway or a running backup".to_owned(),
        None => format!("the former node {node}"),
    };
    let of_cuts = losses.cuts.values().max().map(|epoch| {
        let names = losses.cuts.keys().map(name).collect::<Vec<_>>().join(", ");
        format!(
            "the sequencer has forgotten commits, so nothing is read or committed. Another history, \
             up to epoch {}, was seen by {names}. {ADVICE}",
            epoch.0
        )
    });
    let of_entries = losses.entries.iter().map(|(journal, index)| {
        format!("{journal} has forgotten commits, up to its entry {index}, so nothing is committed. {ADVICE}")
    });
    of_cuts.into_iter().chain(of_entries).collect()
}
