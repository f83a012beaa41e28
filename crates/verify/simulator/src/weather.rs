//! What busy hosts do to virtual machines, without any fault: starvation that wanders, and spells in which all is slow.
//!
//! The figures are those of journal/two-questions-for-real-machines.md. Each process counts as a machine of its own.

use crate::dice::Dice;
use crate::world::World;
use protocol::{NodeId, Report, Time};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

const STARVED_PERCENT: u32 = 20;
const STOLEN_PERCENT: std::ops::RangeInclusive<u64> = 15..=40;
/// For how long a machine stays starved, or calm.
const MOOD_MILLIS: std::ops::RangeInclusive<u64> = 2_000..=30_000;
const SLOW_SPELL_PERCENT: u32 = 10;
const SPELL: Duration = Duration::from_millis(500);

pub struct Weather {
    dice: Dice,
    machines: BTreeMap<NodeId, Machine>,
    spell_ends: Time,
    spares_gateways: bool,
    longest_stall_millis: u64,
    /// If given, no other process is starved, and there are no slow spells.
    only: Option<Vec<NodeId>>,
}

#[derive(Default)]
struct Machine {
    stolen_percent: u64,
    mood_ends: Time,
    is_stalled: bool,
    /// When it next stalls or resumes.
    changes_at: Time,
}

impl Weather {
    pub fn new(
        dice: Dice,
        spares_gateways: bool,
        longest_stall_millis: u64,
        only: Option<Vec<NodeId>>,
    ) -> Weather {
        Weather {
            dice,
            machines: BTreeMap::new(),
            spell_ends: Time::ZERO,
            spares_gateways,
            longest_stall_millis,
            only,
        }
    }

    /// To be called every millisecond. It leaves alone a process that `is_frozen` for another reason.
    pub fn act(&mut self, world: &mut World, is_frozen: impl Fn(NodeId) -> bool) {
        let (now, dice) = (world.now(), &mut self.dice);
        if now >= self.spell_ends && self.only.is_none() {
            self.spell_ends = now + SPELL;
            world.network.is_in_slow_spell = dice.percent(SLOW_SPELL_PERCENT);
        }
        let is_spared = |id: &NodeId| {
            (self.spares_gateways && id.is_visitor()) || self.only.as_ref().is_some_and(|it| !it.contains(id))
        };
        for id in world.running().into_iter().filter(|id| !is_spared(id)) {
            let machine = self.machines.entry(id).or_default();
            if now >= machine.mood_ends {
                machine.mood_ends = now + dice.millis(MOOD_MILLIS);
                machine.stolen_percent =
                    if dice.percent(STARVED_PERCENT) { dice.between(STOLEN_PERCENT) } else { 0 };
            }
            if now >= machine.changes_at && (machine.is_stalled || machine.stolen_percent > 0) {
                machine.is_stalled = !machine.is_stalled;
                let (stall, stolen) =
                    (dice.between(1..=self.longest_stall_millis), machine.stolen_percent.max(1));
                let millis = if machine.is_stalled { stall } else { stall * (100 - stolen) / stolen };
                machine.changes_at = now + Duration::from_millis(millis);
                world.pause(id, machine.is_stalled || is_frozen(id));
            }
        }
    }

    pub fn clear(self, world: &mut World) {
        world.network.is_in_slow_spell = false;
        self.machines.into_keys().for_each(|id| world.pause(id, false));
    }
}

/// The worst day on record: the median host withholds 15% of its time and one in nine over 40%, in stalls of up to 40 ms.
/// A stall stops all the processes of a machine, and which machines are the bad ones changes.
pub struct BadDay {
    dice: Dice,
    hosts: Vec<Host>,
    /// A host that withholds this much counts as just [starved](Report::STARVED).
    pub starving_percent: u32,
}

struct Host {
    processes: Vec<NodeId>,
    /// What it tells placement.
    lateness: Rc<Cell<Duration>>,
    /// It is always among the calmest this many per cent of the hosts.
    worst_rank: f64,
    state: Machine,
}

/// The percentage of its time that a host withholds, by the percentage of the hosts that are calmer.
const STOLEN_BY_RANK: [(f64, f64); 5] = [(0.0, 1.0), (25.0, 7.0), (50.0, 15.0), (89.0, 40.0), (100.0, 65.0)];

impl BadDay {
    /// Takes the processes and the lateness of each machine. Those of `steered` machines meet only the calmer half of the hosts, as
    /// gateways with writers do.
    pub fn new(
        dice: Dice,
        machines: impl IntoIterator<Item = (Vec<NodeId>, Rc<Cell<Duration>>, bool)>,
    ) -> BadDay {
        let host = |(processes, lateness, steered)| Host {
            processes,
            lateness,
            worst_rank: if steered { 50.0 } else { 100.0 },
            state: Machine::default(),
        };
        BadDay { dice, starving_percent: 25, hosts: machines.into_iter().map(host).collect() }
    }

    /// To be called every millisecond. It leaves alone a process that `is_frozen` for another reason.
    pub fn act(&mut self, world: &mut World, is_frozen: impl Fn(NodeId) -> bool) {
        let (now, dice) = (world.now(), &mut self.dice);
        for Host { processes, lateness, worst_rank, state } in &mut self.hosts {
            if now >= state.mood_ends {
                state.mood_ends = now + dice.millis(MOOD_MILLIS);
                state.stolen_percent = stolen_percent(dice.between(0.0..=*worst_rank));
                lateness.set(Report::STARVED * state.stolen_percent as u32 / self.starving_percent);
                // Or else all hosts would stall together at the start.
                state.is_stalled |= state.changes_at == Time::ZERO;
            }
            if now >= state.changes_at {
                state.is_stalled = !state.is_stalled;
                // Calm hosts stall briefly.
                let (stolen, longest) = (state.stolen_percent, (4 + state.stolen_percent).min(40));
                let stall = dice.spread(1..=longest);
                let millis = if state.is_stalled { stall } else { stall * (100 - stolen) / stolen };
                state.changes_at = now + Duration::from_millis(millis);
                processes.iter().for_each(|id| world.pause(*id, state.is_stalled || is_frozen(*id)));
            }
        }
    }

    pub fn clear(self, world: &mut World) {
        self.hosts.into_iter().flat_map(|host| host.processes).for_each(|id| world.pause(id, false));
    }
}

fn stolen_percent(rank: f64) -> u64 {
    let above = STOLEN_BY_RANK.iter().position(|(it, _)| rank <= *it).expect("ranks end at 100").max(1);
    let [(low, least), (high, most)] = [STOLEN_BY_RANK[above - 1], STOLEN_BY_RANK[above]];
    (least + (most - least) * (rank - low) / (high - low)).round() as u64
}
