//! A router's part in the textbook rule that no cut is made until every journal has reported.

use protocol::message::cut::ToSequencer;
use protocol::{Context, Epoch, JournalId, NodeId, Topology};
use std::collections::BTreeSet;

pub struct RollCall {
    caller: NodeId,
    pub epoch: Epoch,
    absent: BTreeSet<JournalId>,
}

impl RollCall {
    pub fn new(caller: NodeId, epoch: Epoch, topology: &Topology) -> RollCall {
        RollCall { caller, epoch, absent: topology.journals.keys().copied().collect() }
    }

    pub fn heard(&mut self, journal: JournalId, context: &mut Context) {
        if self.absent.remove(&journal) && self.absent.is_empty() {
            context.send(self.caller, ToSequencer::AllPresent(self.epoch));
        }
    }

    pub fn is_over(&self) -> bool {
        self.absent.is_empty()
    }
}
