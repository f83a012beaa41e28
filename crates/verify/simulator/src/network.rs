//! Decides what becomes of each write from one process to another.
//!
//! Left alone, a link delivers everything once and in order, like a connection. Each
//! [`Disturbance`] makes some links worse until it is lifted.

use crate::dice::Dice;
use protocol::{HashMap, NodeId, Time};
use smallvec::{SmallVec, smallvec};
use std::time::Duration;

/// Afflicts whatever a node in `from` sends to a node in `to`.
#[derive(Clone, Debug)]
pub struct Disturbance {
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    pub effect: Effect,
    pub until: Time,
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    /// Nothing gets through, and nobody is told.
    Cut,
    /// Everything arrives in order once the disturbance is over, as when a connection outlives it.
    Hold,
    Lose {
        percent: u32,
    },
    /// A copy arrives up to `within` later.
    Repeat {
        percent: u32,
        within: Duration,
    },
    /// Later messages pass this one.
    Reorder {
        percent: u32,
        within: Duration,
    },
    Slow {
        by: Duration,
    },
}

const WITHIN_A_MACHINE: Duration = Duration::from_micros(50);

pub struct Network {
    /// Their hosts are short of processors, so whatever passes through them takes 3 to 8 ms longer.
    pub starved: Vec<NodeId>,
    /// Every link takes twice as long.
    pub is_in_slow_spell: bool,
    /// A visitor's requests to these nodes leave on these beats, as they do from a busy switch.
    pub beats: HashMap<NodeId, Duration>,
    /// What these nodes send to other machines leaves on the multiples of these periods, as in a switch's rounds.
    pub rounds: HashMap<NodeId, Duration>,
    /// Pairs of nodes that run on one machine, and so reach each other at once.
    pub neighbours: protocol::HashSet<[NodeId; 2]>,
    /// Where each node is, and how much longer the way between two regions takes.
    pub regions: (HashMap<NodeId, String>, Duration),
    dice: Dice,
    latency_micros: u64,
    disturbances: Vec<Disturbance>,
    last_arrival: HashMap<(NodeId, NodeId), Time>,
    /// When each link's newest packet of requests left, or will.
    last_packet: HashMap<(NodeId, NodeId), Time>,
}

impl Network {
    pub fn new(dice: Dice, latency_micros: u64) -> Network {
        let (starved, neighbours, disturbances, is_in_slow_spell, beats, last_arrival, last_packet) =
            Default::default();
        Network {
            starved,
            neighbours,
            dice,
            latency_micros,
            disturbances,
            is_in_slow_spell,
            beats,
            last_arrival,
            last_packet,
            rounds: HashMap::default(),
            regions: Default::default(),
        }
    }

    pub fn disturb(&mut self, disturbance: Disturbance) {
        self.disturbances.push(disturbance);
    }

    pub fn mend(&mut self) {
        self.disturbances.clear();
    }

    /// Whether messages on this link meet their fates one by one, instead of a write at a time.
    pub fn is_disturbed(&mut self, now: Time, from: NodeId, to: NodeId) -> bool {
        self.disturbances.retain(|disturbance| disturbance.until > now);
        self.disturbances.iter().any(|disturbance| disturbance.afflicts(from, to))
    }

    /// When something that is sent now arrives: never, once or several times.
    pub fn arrivals(&mut self, now: Time, from: NodeId, to: NodeId) -> SmallVec<[Time; 2]> {
        if self.neighbours.contains(&[from, to]) || self.neighbours.contains(&[to, from]) {
            return smallvec![now + WITHIN_A_MACHINE];
        }
        let dice = &mut self.dice;
        let next_round =
            |period: &Duration| Time { micros: now.micros.next_multiple_of(period.as_micros() as u64) };
        let mut departure = self.rounds.get(&from).map_or(now, next_round);
        if let Some(&beat) = self.beats.get(&to).filter(|_| from.is_visitor()) {
            let packet = self.last_packet.entry((from, to)).or_default();
            if *packet < now {
                // The real link is kept busy by traffic that is not simulated, so it is anywhere in its beat.
                *packet = now + dice.between(Duration::ZERO..=beat);
            }
            departure = *packet;
        }
        let wire_micros = dice.between(self.latency_micros..=2 * self.latency_micros);
        let mut arrival = departure + Duration::from_micros(wire_micros << u8::from(self.is_in_slow_spell));
        let (regions, distance) = &self.regions;
        if !distance.is_zero() && regions.get(&from) != regions.get(&to) {
            arrival = arrival + *distance;
        }
        for _ in self.starved.iter().filter(|node| [from, to].contains(node)) {
            arrival = arrival + Duration::from_micros(dice.between(1_500..=4_000));
        }
        let (mut arrivals, mut in_order) = (smallvec![], true);
        for disturbance in self.disturbances.iter().filter(|it| it.until > now && it.afflicts(from, to)) {
            let mut delay = |within: Duration| dice.micros(100..=within.as_micros() as u64);
            match disturbance.effect {
                Effect::Cut => return smallvec![],
                Effect::Hold => arrival = arrival.max(disturbance.until),
                Effect::Slow { by } => arrival = arrival + by,
                Effect::Repeat { percent, within } => {
                    let later = arrival + delay(within);
                    arrivals.extend(dice.percent(percent).then_some(later));
                }
                Effect::Reorder { percent, within } => {
                    let later = arrival + delay(within);
                    if dice.percent(percent) {
                        (arrival, in_order) = (later, false);
                    }
                }
                Effect::Lose { percent } if dice.percent(percent) => return smallvec![],
                Effect::Lose { .. } => {}
            }
        }
        if in_order {
            let last = self.last_arrival.entry((from, to)).or_default();
            arrival = arrival.max(*last);
            *last = arrival;
        }
        arrivals.push(arrival);
        arrivals
    }
}

impl Disturbance {
    fn afflicts(&self, from: NodeId, to: NodeId) -> bool {
        self.from.contains(&from) && self.to.contains(&to)
    }
}
