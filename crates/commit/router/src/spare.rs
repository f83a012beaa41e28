//! Has a spare of the sequencer relay snapshots to the gateways that only read.
//!
//! Its machine is idle, and gateways reach it without their switches. A router could do the same, but every commit waits
//! for a router's thread and for its machine's packets.
//!
//! Invariant: a spare vouches for nothing itself. It asks the voters, by the rule of any other [relay](crate::relays).

use crate::Config;
use crate::snapshots::{Snapshots, Standing};
use protocol::message::cut::FromSequencer;
use protocol::message::stream::{FromRouter, ToRouter};
use protocol::{Context, Fatal, Message, Node, NodeId, Report, Role, Time, Topology, timing};
use rand::seq::IteratorRandom;
use std::sync::Arc;
use std::time::Duration;

/// Its askers have waited for their cycles already. Each request costs the voters about six packets.
const LONGEST_WAIT: Duration = timing::RESOLUTION.saturating_mul(2);

/// Wraps a process of the sequencer, which may become a voter at any time.
pub struct Spare<N> {
    replica: N,
    config: Config,
    /// The replica learns of no later topology until it has joined.
    topology: Arc<Topology>,
    snapshots: Snapshots,
    /// When an asker next makes it look for a later topology.
    look_at: Time,
}

impl<N: Node> Spare<N> {
    pub fn new(replica: N, config: Config) -> Spare<N> {
        let topology = replica.topology();
        Spare { replica, config, topology, snapshots: Snapshots::default(), look_at: Time::ZERO }
    }

    fn look_for_topology(&mut self, context: &mut Context) {
        if context.now < self.look_at {
            return;
        }
        self.look_at = context.now + timing::FAILURE_TIMEOUT;
        let topology = self.topology();
        let informants = topology.nodes_in(Role::Router).chain(topology.sequencer.iter().copied());
        if let Some(informant) = informants.choose(&mut context.random) {
            context.send(informant, ToRouter::GetTopology { known: topology.version });
        }
    }
}

impl<N: Node> Node for Spare<N> {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            // Its asker will hear of that, and turns to another relay meanwhile.
            Message::ToRouter(ToRouter::GetSnapshot { .. })
                if self.topology().sequencer.contains(&context.me) => {}
            Message::ToRouter(ToRouter::GetSnapshot { request, patience }) => {
                self.snapshots.note_patience(patience.min(LONGEST_WAIT), context.now);
                self.snapshots.ask(from, request);
                self.look_for_topology(context);
            }
            Message::FromSequencer(FromSequencer::ReadIndex { request, reply }) => {
                self.snapshots.hear(from, request, reply, context.now)
            }
            Message::FromRouter(FromRouter::Topology(update)) => {
                update.apply(&self.topology()).into_iter().for_each(|topology| self.topology = topology)
            }
            message => self.replica.receive(from, message, context),
        }
    }

    fn tick(&mut self, context: &mut Context) -> Result<Time, Fatal> {
        let next = self.replica.tick(context)?;
        if self.look_at == Time::ZERO {
            return Ok(next);
        }
        self.snapshots.answer(context);
        let topology = self.topology();
        Ok(next.min(self.snapshots.tick(Standing::default(), &topology, &self.config, context)))
    }

    fn disconnected(&mut self, peer: NodeId, context: &mut Context) {
        self.replica.disconnected(peer, context);
    }

    fn topology(&self) -> Arc<Topology> {
        let own = self.replica.topology();
        if own.version >= self.topology.version { own } else { self.topology.clone() }
    }

    fn report(&self) -> Report {
        self.replica.report()
    }

    fn may_stop(&self) -> bool {
        self.replica.may_stop()
    }
}
