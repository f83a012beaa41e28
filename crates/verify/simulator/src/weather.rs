//! What busy hosts do to virtual machines, without any fault: starvation that wanders, and spells in which all is slow.
//!
//! The figures are those of journal/two-questions-for-real-machines.md. Each process counts as a machine of its own.

use crate::dice::Dice;
use crate::world::World;
use protocol::{NodeId, Time};
use std::collections::BTreeMap;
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
