//! Whom a start of the whole cluster waits for, and how the sequencer's leader tells an operator.
//!
//! No cut is made meanwhile, so this cannot be in the topology.

use crate::{JournalId, NodeId};
use std::collections::BTreeSet;

const NODE: &str = "sequencer_awaited_node{node=\"";
const JOURNAL: &str = "sequencer_awaited_journal{journal=\"";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Awaited {
    /// Those that have yet to show their newest cut.
    pub nodes: BTreeSet<NodeId>,
    /// Those whose leaders have yet to say what they have beyond the last cut.
    pub journals: BTreeSet<JournalId>,
}

impl Awaited {
    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty() && self.journals.is_empty()
    }

    /// As they appear in a [`crate::Report`].
    pub fn metrics(self) -> impl Iterator<Item = (String, u64)> {
        let nodes = self.nodes.into_iter().map(|node| format!("{NODE}{}\"}}", node.0));
        let journals = self.journals.into_iter().map(|journal| format!("{JOURNAL}{}\"}}", journal.0));
        nodes.chain(journals).map(|name| (name, 1))
    }

    /// Reads [`Self::metrics`] back from their `names`, and ignores any others.
    pub fn from_metrics<'a>(names: impl IntoIterator<Item = &'a String>) -> Awaited {
        let mut awaited = Awaited::default();
        for name in names {
            let label = |prefix| name.strip_prefix(prefix)?.strip_suffix("\"}");
            awaited.nodes.extend(label(NODE).and_then(|it| it.parse().ok()).map(NodeId));
            awaited.journals.extend(label(JOURNAL).and_then(|it| it.parse().ok()).map(JournalId));
        }
        awaited
    }
}
