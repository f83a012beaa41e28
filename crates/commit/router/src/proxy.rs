//! A gateway's own line to the sequencer, shared by all of its threads.
//!
//! It is the part of a router that needs no rows, run inside the gateway's process. It gets snapshots by the
//! same rule, and passes on each cut, from which a thread can tell that its entry has committed. Both reach
//! the gateway sooner than by way of a router: a snapshot by a round trip, and a commit by half of one.
//!
//! The sequencer cannot serve any number of gateways. It has room for so many with writers, and for the first few of the
//! others. The rest get their snapshots from [relays](crate::relays), and their cuts from routers if they have writers.
//!
//! While it is silent, the threads ask routers and wait for their receipts. Only a start of the whole cluster waits for
//! it, to hear which cuts they have seen.

use crate::Config;
use crate::listeners::{LISTENING_TIME, Listeners};
use crate::snapshots::{Snapshots, Standing};
use protocol::message::cut::{FromSequencer, ToSequencer};
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::{
    Context, Difference, Fatal, Message, Node, NodeId, Report, Role, SharedCutsSeen, Time, Topology,
    TopologyUpdate,
};
use std::sync::Arc;

/// So many times the few gateways ask the sequencer even without writers.
const DIRECT_PER_FEW: usize = 2;

/// Gets snapshots and cuts from the sequencer for the threads of one gateway.
pub struct Proxy {
    config: Config,
    topology: Arc<Topology>,
    /// How many gateways the topology has, and how many of them come before this one. `None` until they are counted.
    gateways: Option<(usize, usize)>,
    snapshots: Snapshots,
    /// The threads that ask for snapshots.
    listeners: Listeners,
    /// Until then, the sequencer need not be reminded that the threads want its cuts.
    listen_at: Time,
    seen: SharedCutsSeen,
}

impl Proxy {
    pub fn new(seed: Arc<Topology>, config: Config, seen: SharedCutsSeen) -> Proxy {
        Proxy {
            config,
            gateways: None,
            topology: seed,
            snapshots: Snapshots::default(),
            listeners: Listeners::default(),
            listen_at: Time::ZERO,
            seen,
        }
    }

    /// An idle proxy hears no cuts, so its owner tells it of the topologies that it sees.
    pub fn learn(&mut self, topology: &Arc<Topology>) {
        if topology.version > self.topology.version {
            (self.gateways, self.topology) = (None, topology.clone());
        }
    }

    fn has_writers(&self, now: Time) -> bool {
        self.listen_at > Time::ZERO && now < self.listen_at + LISTENING_TIME / 2
    }

    fn standing(&mut self, me: NodeId, now: Time) -> Standing {
        let (askers, rank) = *self.gateways.get_or_insert_with(|| {
            let gateways = || self.topology.nodes_in(Role::Gateway);
            let rank = gateways().filter(|it| *it < me).count();
            self.snapshots.relays.adopt(&self.topology, rank);
            (gateways().count(), rank)
        });
        let is_relayed = rank >= DIRECT_PER_FEW * self.config.few_gateways && !self.snapshots.hears_cuts(now);
        Standing { askers, is_patient: !self.has_writers(now), is_relayed }
    }

    /// Asks the sequencer for its cuts, and a router too if that has been in vain.
    fn listen(&mut self, context: &mut Context) {
        let is_turned_away = self.has_writers(context.now) && !self.snapshots.hears_cuts(context.now);
        let relay = self.snapshots.relays.best_router(context.now).filter(|_| is_turned_away);
        self.listen_at = context.now + LISTENING_TIME / 4;
        self.topology.sequencer.iter().chain(&relay).for_each(|it| context.send(*it, ToSequencer::Listen));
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
                self.listeners.add(from, context.now);
                self.snapshots.ask(from, request);
            }
            Message::FromSequencer(FromSequencer::ReadIndex { request, reply }) => {
                self.snapshots.hear(from, request, reply, context.now);
            }
            Message::ToSequencer(ToSequencer::Listen) if context.now >= self.listen_at => {
                self.listen(context)
            }
            Message::FromRouter(FromRouter::Snapshot { request, snapshot }) => {
                self.snapshots.hear_relay(from, request, snapshot, context.now)
            }
            Message::FromSequencer(FromSequencer::Cut(cut)) => {
                match self.topology.nodes.get(&from).is_some_and(|spec| spec.role == Role::Router) {
                    true => self.snapshots.note_cut(cut.snapshot()),
                    false => self.snapshots.hear_cut(from, cut.snapshot(), context.now),
                }
                if self.listeners.forward(&cut, context) {
                    cut.topology.iter().for_each(|difference| self.learn_from_cut(difference, from, context));
                }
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
        let standing = self.standing(context.me, context.now);
        Ok(self.snapshots.tick(standing, &self.topology, &self.config, context))
    }

    fn disconnected(&mut self, peer: NodeId, _: &mut Context) {
        self.listeners.remove(peer);
        self.snapshots.relays.selector.failed(peer);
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
