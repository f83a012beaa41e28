//! Tells storage which old snapshots this gateway's transactions still use, so that they stay readable.
//!
//! Nothing has to be released. A snapshot that is no longer named, because its transaction has ended or the gateway
//! has died, lapses at storage by itself.

use crate::Config;
use protocol::message::read::Hold;
use protocol::{Context, Epoch, NodeId, Role, Time, Topology};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::{Rc, Weak};
use std::time::Duration;

/// A storage node that is leaving is told of younger snapshots, and more often, since it stays only for those it holds.
const LEAVERS_HOLD_AFTER: Duration = Duration::from_secs(1);
const LEAVERS_INTERVAL: Duration = Duration::from_millis(250);

/// A transaction's snapshot, which counts as in use until this is dropped.
pub struct InUse(Rc<Cell<Epoch>>);

impl InUse {
    pub fn move_to(&self, snapshot: Epoch) {
        self.0.set(snapshot);
    }
}

#[derive(Default)]
pub struct Holds {
    /// One for each transaction. Those that have ended are swept out before the list would have to grow.
    in_use: Vec<Weak<Cell<Epoch>>>,
    next_renewal: Time,
    next_word_to_leavers: Time,
    /// Storage has been told of the snapshots up to here.
    told_through: Epoch,
}

impl Holds {
    pub fn track(&mut self, snapshot: Epoch) -> InUse {
        if self.in_use.len() == self.in_use.capacity() {
            self.in_use.retain(|snapshot| snapshot.strong_count() > 0);
            self.in_use.reserve(self.in_use.len());
        }
        let snapshot = Rc::new(Cell::new(snapshot));
        self.in_use.push(Rc::downgrade(&snapshot));
        InUse(snapshot)
    }

    /// The oldest snapshots in use, oldest first.
    pub fn oldest(&self) -> impl Iterator<Item = Epoch> + use<> {
        let all: BTreeSet<_> = self.in_use.iter().filter_map(|it| Some(it.upgrade()?.get())).collect();
        all.into_iter()
    }

    /// Storage has been told of every snapshot in use that is older than this.
    pub fn told_before(&self, present: Epoch) -> Epoch {
        let in_use = self.in_use.iter().filter_map(|it| Some(it.upgrade()?.get()));
        in_use.filter(|snapshot| *snapshot > self.told_through).fold(present, Epoch::min)
    }

    fn tell_leavers(&self, present: Epoch, topology: &Topology, context: &mut Context) {
        let is_relieved =
            |node: &NodeId| !topology.ranges.values().any(|range| range.replicas.contains(node));
        for node in topology
            .nodes
            .iter()
            .filter(|(_, it)| it.draining && it.role == Role::Storage)
            .map(|(node, _)| *node)
            .filter(is_relieved)
        {
            let old = self.oldest().take_while(|snapshot| present.since(*snapshot) >= LEAVERS_HOLD_AFTER);
            old.for_each(|snapshot| context.send(node, Hold { snapshot }));
        }
    }

    /// It asks for no turn, since the stream brings several every second. Every storage node is told, because
    /// one that has lost its ranges may be the only one to have their past.
    pub fn tick(&mut self, present: Epoch, topology: &Topology, config: &Config, context: &mut Context) {
        if context.now >= self.next_word_to_leavers {
            self.next_word_to_leavers = context.now + LEAVERS_INTERVAL;
            self.tell_leavers(present, topology, context);
        }
        if context.now < self.next_renewal {
            return;
        }
        self.next_renewal = context.now + config.renew_holds_every;
        self.told_through = present.before(config.hold_after);
        for snapshot in self.oldest().take_while(|snapshot| present.since(*snapshot) >= config.hold_after) {
            topology.nodes_in(Role::Storage).for_each(|node| context.send(node, Hold { snapshot }));
        }
    }
}
