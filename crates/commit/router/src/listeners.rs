//! Passes committed cuts on: from a proxy to its gateway's threads, and from a router to the proxies for which the
//! sequencer has no room.

use protocol::message::cut::{Cut, FromSequencer, Snapshot};
use protocol::{Context, NodeId, Time, timing};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A listener is sent the cuts for this long after it was last heard.
pub(crate) const LISTENING_TIME: Duration = timing::LINGER;

#[derive(Default)]
pub struct Listeners {
    /// When each was last heard. They are one process's threads, or members of the topology.
    heard: BTreeMap<NodeId, Time>,
    /// The newest cut that has been passed on. Each replica of the sequencer sends its own copy.
    forwarded: Snapshot,
}

impl Listeners {
    pub fn add(&mut self, listener: NodeId, now: Time) {
        self.heard.insert(listener, now);
    }

    pub fn remove(&mut self, listener: NodeId) {
        self.heard.remove(&listener);
    }

    /// False if the cut is no news.
    pub fn forward(&mut self, cut: &Arc<Cut>, context: &mut Context) -> bool {
        if cut.snapshot() <= self.forwarded {
            return false;
        }
        self.forwarded = cut.snapshot();
        self.heard.retain(|_, heard| context.now - *heard <= LISTENING_TIME);
        self.heard.keys().for_each(|listener| context.send(*listener, FromSequencer::Cut(cut.clone())));
        true
    }
}
