//! How long clients go unserved when one machine, process, link or switch is lost, with the settings as shipped.
//!
//! Simulated time is exact, so unlike a timed test this can hold a limit and never be flaky. It
//! sees what timeouts and elections cost, and nothing of what processors do.

use crate::run::Run;
use protocol::{NodeId, Time};
use std::time::Duration;

/// The longest gap after the loss of a machine or a process.
const FAILOVER_LIMIT: Duration = Duration::from_millis(500);
/// The longest after a link is cut, and how long the gateways are watched.
const LIMIT: Duration = Duration::from_secs(1);
/// Regions that are further apart than this, one way, miss [`LIMIT`]. That is a known issue, which
/// tests/bugs/cluster/a_lost_region_gives_no_gap_of_a_second.py shows. [`KNOWN_GAP`] only keeps it from growing.
const NEAR_REGIONS: Duration = Duration::from_millis(15);
const KNOWN_GAP: Duration = Duration::from_millis(1700);
const BUCKETS: [(u64, &str); 6] = [
    (100, "failovers_within_100_ms_total"),
    (300, "failovers_within_300_ms_total"),
    (400, "failovers_within_400_ms_total"),
    (500, "failovers_within_500_ms_total"),
    (1000, "failovers_within_1000_ms_total"),
    (1700, "failovers_within_1700_ms_total"),
];

impl Run {
    pub fn fail_over(&mut self) {
        self.get_busy();
        let machine = self.dice.pick(&self.cluster.plan.machines);
        let mut victims = self.on_machine(&machine);
        if self.dice.percent(40) {
            victims = Vec::from_iter(self.dice.pick_any(&victims));
        }
        self.take_away(&victims);
        self.time_recovery(&victims, FAILOVER_LIMIT);
    }

    /// Nobody is lost, so even the gateways at both ends of the link must go on.
    pub fn go_around(&mut self) {
        self.get_busy();
        self.cut_a_link();
        self.time_recovery(&[], LIMIT);
    }

    /// Even the gateway on that machine must go on, and it must when its links go back to the switch.
    pub fn do_without_a_switch(&mut self) {
        self.get_busy();
        self.strike_a_switch(Time::NEVER);
        self.time_recovery(&[], LIMIT);
        self.mend_everything();
        self.time_recovery(&[], LIMIT);
    }

    /// The gateways of the other zones must go on through the loss, the replacements, and the way back.
    pub fn lose_each_zone(&mut self) {
        self.get_busy();
        self.check_pace_of_epochs();
        for zone in 0..crate::nemesis::zones::ZONES {
            let mut victims = self.lose_zone(zone, Time::NEVER);
            (0..7).for_each(|_| self.watch(&victims));
            let topology = self.cluster.topology();
            let journals = topology.journals.values().map(|journal| &journal.replicas);
            for group in journals.chain(topology.shards.values()).chain([&topology.sequencer]) {
                assert!(
                    !group.iter().any(|id| victims.contains(id)),
                    "no progress: {group:?} has a lost member"
                );
            }
            let survivors = Vec::from_iter(self.gateways.keys().copied());
            self.mend_everything();
            victims.extend(self.gateways.keys().filter(|id| !survivors.contains(id)));
            while !self.unsettled().is_empty() {
                self.watch(&victims);
            }
            self.await_spread();
        }
    }

    /// Deadlines, leases and suspicions are counted in epochs, so those must keep up with time over any distance.
    fn check_pace_of_epochs(&mut self) {
        self.pass(5 * LIMIT);
        let first = self.cluster.oracle.borrow().newest_epoch();
        self.pass(LIMIT);
        let passed = self.cluster.oracle.borrow().newest_epoch().since(first);
        assert!(passed > LIMIT * 3 / 4, "slow failover: the epochs of {passed:?} take {LIMIT:?}");
    }

    fn watch(&mut self, victims: &[NodeId]) {
        assert!(self.now() < Time::ZERO + 120 * LIMIT, "no progress: {:?} never settle", self.unsettled());
        let is_near = self.cluster.world.network.regions.1 <= NEAR_REGIONS;
        self.time_recovery(victims, if is_near { LIMIT } else { KNOWN_GAP });
    }

    fn get_busy(&mut self) {
        self.open();
        self.recover();
        let settling = self.dice.millis(300..=600);
        self.pass(settling);
        self.stage.rush_until.set(Time::NEVER);
        self.pass(Duration::from_millis(100));
    }

    fn time_recovery(&mut self, victims: &[NodeId], limit: Duration) {
        let gap = self.longest_gap(victims);
        self.note(format_args!("the longest gap is {gap:?}"));
        assert!(gap < limit, "slow failover: a gateway commits nothing for {gap:?}");
        let bucket = BUCKETS.iter().find(|(millis, _)| gap < Duration::from_millis(*millis));
        self.stage.count(bucket.expect("the last bucket is the longest limit").1);
    }

    fn longest_gap(&mut self, victims: &[NodeId]) -> Duration {
        let (start, mut longest) = (self.now(), Duration::ZERO);
        loop {
            self.pass(Duration::from_millis(5));
            let survivors = self.gateways.iter().filter(|(id, _)| !victims.contains(id));
            let served =
                survivors.map(|(_, gateway)| gateway.times.served.get()).min().unwrap_or(Time::NEVER);
            longest = longest.max(self.now() - served.max(start));
            if served > start + LIMIT || longest > 5 * LIMIT {
                return longest;
            }
        }
    }
}
