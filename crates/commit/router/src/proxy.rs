//! A gateway's own line to the sequencer, shared by all of its threads.
//!
//! It is the part of a router that needs no rows, run inside the gateway's process. It gets snapshots by the
//! same rule, and passes on each cut, from which a thread can tell that its entry has committed. Both reach
//! the gateway sooner than by way of a router: a snapshot by a round trip, and a commit by half of one.
//!
//! While it is silent, the threads ask routers and wait for their receipts. Only a start of the whole cluster waits for
//! it, to hear which cuts they have seen.

use crate::Config;
use crate::snapshots::Snapshots;
use protocol::message::cut::{FromSequencer, Snapshot, ToSequencer};
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::{
    Context, Difference, Fatal, Message, Node, NodeId, Report, Role, SharedCutsSeen, Time, Topology,
    TopologyUpdate, timing,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A thread is sent the cuts for this long after it last asked for a snapshot.
pub(crate) const LISTENING_TIME: Duration = timing::LINGER;

/// Gets snapshots and cuts from the sequencer for the threads of one gateway.
pub struct Proxy {
    config: Config,
    topology: Arc<Topology>,
    /// How many gateways the topology has.
    gateways: usize,
    snapshots: Snapshots,
    /// When each thread last asked for a snapshot.
    listeners: BTreeMap<NodeId, Time>,
    /// The newest cut that has been passed on. Each replica of the sequencer sends its own copy.
    forwarded: Snapshot,
    /// Until then, the sequencer need not be reminded that the threads want its cuts.
    listen_at: Time,
    seen: SharedCutsSeen,
}

impl Proxy {
    pub fn new(seed: Arc<Topology>, config: Config, seen: SharedCutsSeen) -> Proxy {
        Proxy {
            config,
            gateways: seed.nodes_in(Role::Gateway).count(),
            topology: seed,
            snapshots: Snapshots::default(),
            listeners: BTreeMap::new(),
            forwarded: Snapshot::default(),
            listen_at: Time::ZERO,
            seen,
        }
    }

    /// An idle proxy hears no cuts, so its owner tells it of the topologies that it sees.
    pub fn learn(&mut self, topology: &Arc<Topology>) {
        if topology.version > self.topology.version {
            self.gateways = topology.nodes_in(Role::Gateway).count();
            self.topology = topology.clone();
        }
    }

    fn learn_from_cut(&mut self, difference: &Arc<Difference>, sequencer: NodeId, context: &mut Context) {
        TopologyUpdate::from(difference)
            .apply(&self.topology)
            .iter()
            .for_each(|topology| self.learn(topology));
        if self.topology.version < difference.version() {
            context.send(sequencer, ToRouter::GetTopology { known: self.topology.version });
        }
    }
}

impl Node for Proxy {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            Message::ToRouter(ToRouter::GetSnapshot { request, patience }) => {
                self.snapshots.note_patience(patience, context.now);
                self.listeners.insert(from, context.now);
                self.snapshots.ask(from, request);
            }
            Message::FromSequencer(FromSequencer::ReadIndex { request, reply }) => {
                self.snapshots.hear(from, request, reply, context.now);
            }
            Message::ToSequencer(ToSequencer::Listen) if context.now >= self.listen_at => {
                self.listen_at = context.now + LISTENING_TIME / 4;
                self.topology
                    .sequencer
                    .iter()
                    .for_each(|replica| context.send(*replica, ToSequencer::Listen));
            }
            Message::FromSequencer(FromSequencer::Cut(cut)) => {
                self.snapshots.hear_cut(from, cut.snapshot(), context.now);
                if cut.snapshot() <= self.forwarded {
                    return;
                }
                self.forwarded = cut.snapshot();
                cut.topology.iter().for_each(|difference| self.learn_from_cut(difference, from, context));
                self.listeners.retain(|_, asked| context.now - *asked <= LISTENING_TIME);
                self.listeners
                    .keys()
                    .for_each(|thread| context.send(*thread, FromSequencer::Cut(cut.clone())));
            }
            Message::FromSequencer(FromSequencer::Leader { .. }) => {
                context.send(from, self.seen.lock().message())
            }
            Message::FromRouter(FromRouter::Topology(update)) => {
                update.apply(&self.topology).iter().for_each(|topology| self.learn(topology));
            }
            _ => {}
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        self.snapshots.answer(context);
        Ok(self.snapshots.tick(self.gateways, &self.topology, &self.config, context))
    }

    fn disconnected(&mut self, peer: NodeId, _: &mut Context) {
        self.listeners.remove(&peer);
    }

    fn ignores_siblings_until(&self) -> Time {
        self.snapshots.next_request_at
    }

    fn topology(&self) -> Arc<Topology> {
        self.topology.clone()
    }

    fn report(&self) -> Report {
        let metrics = vec![("gateway_proxy_snapshot_requests_total".to_owned(), self.snapshots.requests)];
        Report { ready: true, metrics, ..Report::default() }
    }
}
