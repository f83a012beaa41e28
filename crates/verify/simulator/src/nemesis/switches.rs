//! Faults of the switches. They draw on dice of their own, and come on top of a storm's other faults.

use crate::run::Run;
use crate::switches::Trouble;
use protocol::Time;

impl Run {
    /// Kills, pauses or cuts one switch, for a time that is often about as long as its peers' timeout.
    pub(super) fn perhaps_strike_a_switch(&mut self, percent: u32) {
        let (now, dice) = (self.now(), &mut self.cluster.world.switches.dice);
        if dice.percent(percent) {
            let until = now + dice.millis(100..=3_000);
            self.strike_a_switch(until);
        }
    }

    /// Nothing depends on a switch, so this may come beside the loss of a machine or a link.
    pub fn perhaps_lose_a_switch(&mut self) {
        if self.cluster.world.switches.dice.percent(20) {
            self.strike_a_switch(Time::NEVER);
        }
    }

    pub fn strike_a_switch(&mut self, until: Time) {
        let (switches, mut machines) = (&mut self.cluster.world.switches, self.cluster.plan.machines.clone());
        switches.dice.shuffle(&mut machines);
        let [victim, other] = [0, 1].map(|place| switches.machine(&machines[place]));
        let trouble = switches.dice.pick(&[Trouble::Killed, Trouble::Paused, Trouble::CutFrom(other)]);
        let what = match trouble {
            Trouble::Killed => "killed".to_owned(),
            Trouble::Paused => "paused".to_owned(),
            Trouble::CutFrom(_) => format!("cut from that of {}", machines[1]),
        };
        self.note(format_args!(
            "FAULT the switch of {} is {what} until {} ms",
            machines[0],
            until.micros / 1000
        ));
        self.stage.count("switches_struck_total");
        self.cluster.world.afflict_switch(victim, trouble, until);
    }
}
