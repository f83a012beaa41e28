//! What the sequencer knows to have been forgotten, and how it tells an operator.

use crate::{Epoch, JournalId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const LOST_EPOCH: &str = "sequencer_lost_epoch{seen_by=\"";
const LOST_INDEX: &str = "sequencer_lost_index{journal=\"";

/// Proof that a majority of some Raft group has forgotten what it had committed. It cannot outgrow the topology.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Each node that has seen a cut which the sequencer lacks, with the cut's epoch.
    pub cuts: BTreeMap<NodeId, Epoch>,
    /// Each journal that lacks an entry which a cut covers, with the entry's index.
    pub entries: BTreeMap<JournalId, u64>,
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty() && self.entries.is_empty()
    }

    /// Visitors come and go, so all of them count as one. Returns whether this is news.
    pub fn note_cut(&mut self, seen_by: NodeId, epoch: Epoch) -> bool {
        let node = if seen_by.is_visitor() { NodeId::visitor(0) } else { seen_by };
        !self.cuts.contains_key(&node) && self.cuts.insert(node, epoch).is_none()
    }

    /// Returns whether this is news.
    pub fn note_entry(&mut self, journal: JournalId, index: u64) -> bool {
        !self.entries.contains_key(&journal) && self.entries.insert(journal, index).is_none()
    }

    pub fn merge(&mut self, other: Losses) {
        other.cuts.into_iter().for_each(|(node, epoch)| _ = self.note_cut(node, epoch));
        other.entries.into_iter().for_each(|(journal, index)| _ = self.note_entry(journal, index));
    }

    /// As they appear in a [`crate::Report`].
    pub fn metrics(&self) -> impl Iterator<Item = (String, u64)> {
        let cuts = self.cuts.iter().map(|(node, epoch)| (format!("{LOST_EPOCH}{}\"}}", node.0), epoch.0));
        let entries = self.entries.iter().map(|(id, index)| (format!("{LOST_INDEX}{}\"}}", id.0), *index));
        cuts.chain(entries).chain([("sequencer_history_lost".to_owned(), u64::from(!self.is_empty()))])
    }

    /// Takes in one of [`Self::metrics`], and ignores any other.
    pub fn note_metric(&mut self, name: &str, value: u64) {
        let label = |prefix| name.strip_prefix(prefix)?.strip_suffix("\"}");
        if let Some(Ok(node)) = label(LOST_EPOCH).map(str::parse) {
            self.note_cut(NodeId(node), Epoch(value));
        } else if let Some(Ok(journal)) = label(LOST_INDEX).map(str::parse) {
            self.note_entry(JournalId(journal), value);
        }
    }
}
