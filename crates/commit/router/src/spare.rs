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
    /// When to look for a later one.
    look_at: Time,
}

pub(crate) fn is_spare(node: NodeId, topology: &Topology) -> bool {
    !topology.sequencer.contains(&node)
        && topology.nodes.get(&node).is_some_and(|spec| spec.role == Role::Sequencer && !spec.draining)
}

impl<N: Node> Spare<N> {
    pub fn new(replica: N, config: Config) -> Spare<N> {
        let topology = replica.topology();
        Spare { replica, config, topology, snapshots: Snapshots::default(), look_at: Time::ZERO }
    }

    /// `upgrade` also waits until each spare has the new topology. Returns when to call again.
    fn look_for_topology(&mut self, topology: &Topology, context: &mut Context) -> Time {
        if context.now >= self.look_at {
            self.look_at = context.now + timing::RENEWAL_INTERVAL / 2;
            let informants = topology.nodes_in(Role::Router).chain(topology.sequencer.iter().copied());
            if let Some(informant) = informants.choose(&mut context.random) {
                context.send(informant, ToRouter::GetTopology { known: topology.version });
            }
        }
        self.look_at
    }
}

impl<N: Node> Node for Spare<N> {
    fn receive(&mut self, from: NodeId, message: Message, context: &mut Context) {
        match message {
            // Its asker turns to another relay.
            Message::ToRouter(ToRouter::GetSnapshot { .. }) if !is_spare(context.me, &self.topology()) => {}
            Message::ToRouter(ToRouter::GetSnapshot { request, patience }) => {
                self.snapshots.note_patience(patience.min(LONGEST_WAIT), context.now);
                self.snapshots.ask(from, request);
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
        let topology = self.topology();
        if !is_spare(context.me, &topology) {
            return Ok(next);
        }
        self.snapshots.answer(context);
        let relaying = self.snapshots.tick(Standing::default(), &topology, &self.config, context);
        Ok(next.min(relaying).min(self.look_for_topology(&topology, context)))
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
