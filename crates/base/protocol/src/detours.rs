//! Gets around a cut link to a node that has no replica to stand in for it: a checker, or the leader of a Raft group.
//!
//! Everyone else still hears both ends of such a link, so nobody is replaced. A [`Scout`] pings a peer
//! that does not answer. If that stays silent, it is also pinged by way of a Raft group's replicas.
//! They are on three machines, so one is at neither end of the link. The first to bring an answer is
//! used until one comes directly.
//!
//! A detour can only delay, lose or reorder messages, so no right answer depends on it.

use crate::message::check::ToChecker;
use crate::message::cut::ToSequencer;
use crate::message::detour::Detour;
use crate::{Context, HashMap, Message, NodeId, Time, Topology, timing};
use rand::seq::IteratorRandom;
use std::time::Duration;

/// The search for a peer ends after this many pings. The next question to it starts another.
const MOST_PINGS: u32 = (timing::STEP_TIMEOUT.as_millis() / timing::HEARTBEAT.as_millis()) as u32;
/// A detour on which nothing arrives for this long is forgotten.
const LIFETIME: Duration = timing::IDLE_TIMEOUT;

/// The part of a node that is asked. It holds the peers that are spoken to through a relay, each with
/// when it was last heard that way.
#[derive(Default)]
pub struct Detours(HashMap<NodeId, (NodeId, Time)>);

impl Detours {
    /// Passes letters on, and answers each asker the way that it last spoke.
    /// Returns what is for the node itself, with its true sender.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: Message,
        context: &mut Context,
    ) -> Option<(NodeId, Message)> {
        let Message::Detour(detour) = message else {
            self.leave(from);
            return Some((from, message));
        };
        match detour {
            Detour::Ping => context.send(from, Detour::Pong),
            Detour::Pong => {}
            Detour::Pass { to, letter } => context.send(to, Detour::Passed { from, letter }),
            Detour::Passed { from: asker, letter } => match Detour::open(asker, &letter)? {
                Message::Detour(_) => context.send(from, Detour::pass(asker, Detour::Pong)),
                message => {
                    self.take(asker, from, context.now);
                    return Some((asker, message));
                }
            },
        }
        None
    }

    fn take(&mut self, peer: NodeId, relay: NodeId, now: Time) {
        self.0.insert(peer, (relay, now));
    }

    fn leave(&mut self, peer: NodeId) {
        if !self.0.is_empty() {
            self.0.remove(&peer);
        }
    }

    fn relay(&self, peer: NodeId) -> Option<NodeId> {
        self.0.get(&peer).map(|(relay, _)| *relay)
    }

    /// To be called last in a turn.
    pub fn reroute(&mut self, context: &mut Context) {
        if self.0.is_empty() {
            return;
        }
        self.0.retain(|_, (_, heard)| context.now - *heard < LIFETIME);
        for (to, message) in context.outbox.iter_mut().filter(|(_, it)| !matches!(it, Message::Detour(_))) {
            if let Some(relay) = self.relay(*to) {
                let letter = std::mem::replace(message, Detour::Ping.into());
                (*to, *message) = (relay, Detour::pass(*to, letter).into());
            }
        }
    }
}

/// The part of a node that asks: a gateway, or a router.
#[derive(Default)]
pub struct Scout {
    detours: Detours,
    /// Those that have not answered since we asked them something, and for how many rounds of pings.
    silent: HashMap<NodeId, u32>,
    next_round: Time,
    has_just_rerouted: bool,
    pub detours_taken: u64,
}

impl Scout {
    /// Returns what is for the node itself, with its true sender.
    pub fn receive(&mut self, from: NodeId, message: Message, now: Time) -> Option<(NodeId, Message)> {
        if is_answer(&message) {
            self.silent.remove(&from);
        }
        self.has_just_rerouted = false;
        match message {
            Message::Detour(Detour::Pong) => {
                self.has_just_rerouted = self.goes_around(from);
                self.detours.leave(from);
            }
            Message::Detour(Detour::Passed { from: peer, letter }) => {
                let (message, relay) = (Detour::open(peer, &letter)?, self.detours.relay(peer));
                let was_silent = is_answer(&message) && self.silent.remove(&peer).is_some();
                let is_found = was_silent && matches!(message, Message::Detour(Detour::Pong));
                self.has_just_rerouted = is_found;
                if is_found || relay == Some(from) {
                    self.detours_taken += u64::from(relay != Some(from));
                    self.detours.take(peer, from, now);
                }
                return Some((peer, message));
            }
            _ => {}
        }
        Some((from, message))
    }

    /// Whether the last message has shown a new way to its sender. What went the old way may be lost.
    pub fn has_just_rerouted(&self) -> bool {
        self.has_just_rerouted
    }

    pub fn goes_around(&self, peer: NodeId) -> bool {
        self.detours.relay(peer).is_some()
    }

    /// To be called last in a turn.
    pub fn tick(&mut self, topology: &Topology, context: &mut Context) -> Time {
        if context.now >= self.next_round {
            self.next_round = context.now + timing::HEARTBEAT;
            self.ping(topology, context);
        }
        for (to, message) in &context.outbox {
            if is_question(message) {
                self.silent.entry(*to).or_default();
            }
        }
        self.detours.reroute(context);
        if self.silent.is_empty() { Time::NEVER } else { self.next_round }
    }

    fn ping(&mut self, topology: &Topology, context: &mut Context) {
        self.detours.0.keys().for_each(|peer| context.send(*peer, Detour::Ping));
        self.silent.retain(|&peer, rounds| {
            *rounds += 1;
            // The first round may come at once.
            if *rounds > 1 {
                context.send(peer, Detour::Ping);
            }
            if *rounds > 2 {
                // Its own group is connected to it already.
                let journals = || topology.journals.values().map(|journal| &journal.replicas);
                let own = journals().chain([&topology.sequencer]).find(|group| group.contains(&peer));
                let relays = own.or_else(|| journals().choose(&mut context.random));
                for &relay in relays.into_iter().flatten().filter(|relay| **relay != peer) {
                    context.send(relay, Detour::pass(peer, Detour::Ping));
                }
            }
            *rounds <= MOST_PINGS
        });
    }
}

fn is_question(message: &Message) -> bool {
    matches!(
        message,
        Message::Append(_)
            | Message::BasedAppend(_)
            | Message::KeepCut(_)
            | Message::ToChecker(ToChecker::Check(_) | ToChecker::Ask { .. } | ToChecker::Sequence(_))
            | Message::ToChecker(ToChecker::BasedSequence(..))
            | Message::ToSequencer(ToSequencer::Join { .. } | ToSequencer::Holdings(_))
    )
}

/// A cut is none. It would come even if the link were broken only on the way out.
fn is_answer(message: &Message) -> bool {
    matches!(message, Message::AppendReply(_) | Message::FromChecker(_) | Message::Detour(Detour::Pong))
}
