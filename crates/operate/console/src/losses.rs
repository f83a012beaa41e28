//! Puts into words what the sequencer knows to have been forgotten.

use crate::Process;
use protocol::NodeId;
use protocol::message::cut::Losses;
use std::collections::BTreeMap;

const ADVICE: &str = "Erase nothing, and see \"Commits have been forgotten\" in docs/runbook.md";

/// Every node with a lost cut is named, however many there are, because the operator has to deal with each.
pub fn losses(processes: &BTreeMap<NodeId, Process>) -> Vec<String> {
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
