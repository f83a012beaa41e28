//! Which checker guards which keys.
//!
//! Any change here starts a generation, which voids every attempt in flight. That is always safe,
//! so a wrong suspicion costs only time. Still, a partition is left alone unless there is a reason.
//!
//! The partition of a checker that has failed, or is [badly starved](crate::delays), goes to its [heir](crate::heirs).
//! Placement may name a partition's next checker. It gets the partition if it is fit, like any that has one.
//!
//! A checker drops its locks if it misses a generation, and cannot pass on those that have yet to reach it. So only
//! a fault begins a generation right after the last.

use crate::Config;
use crate::full_links::FullLinks;
use crate::heirs::{Heirs, Standby};
use crate::paths::{Paths, blame_time};
use protocol::message::cut::Cut;
use protocol::{
    ClusterVersion, Context, Epoch, NodeId, PartitionOwner, RangeMap, Role, Succession, Time, Topology,
    timing,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// For this long a checker waits for the locks of keys that it has gained, unless grace was asked for.
const HAND_OVER_TIME: Duration =
    timing::STALL.saturating_add(timing::FAILURE_TIMEOUT).saturating_add(timing::HEARTBEAT);

/// While checkers are behind with their work, a silent one is probably only busy, and its successor would meet the same crowd
/// and all the retries. So each has this much longer, and a dead one is replaced that much later, but still within a second.
const PATIENCE_IN_A_CROWD: Duration = timing::FAILURE_TIMEOUT.saturating_mul(2);

/// Before version 11, a checker in a long turn gives no sign of life.
fn longest_silence(topology: &Topology, config: &Config) -> Duration {
    match topology.cluster_version >= ClusterVersion::V11 {
        true => config.checker_timeout + PATIENCE_IN_A_CROWD,
        false => Duration::MAX,
    }
}

struct Checker {
    incarnation: u64,
    epoch: Option<Epoch>,
    /// What it had received of a huge epoch.
    arriving_bytes: u64,
    /// It counts as stalled after this, unless it is seen to keep up first.
    healthy_until: Time,
    /// When it was last seen to keep up.
    kept_up_at: Time,
    /// How much later than that it loses its partitions, at its own request.
    grace: Duration,
    /// When its process last showed that it is neither dead nor frozen.
    alive_at: Time,
    /// The same for [`PATIENCE_IN_A_CROWD`].
    patience: Duration,
    /// From when it may take partitions off others who are doing well.
    trusted_at: Time,
}

/// The replica that led before an election.
#[derive(Clone, Copy)]
pub struct LastLeader {
    pub node: NodeId,
    /// For how long it had said nothing when its successor took office.
    pub silence: Duration,
}

pub struct PartitionAssignment {
    checkers: BTreeMap<NodeId, Checker>,
    /// That of the newest cut when this leader took office.
    first_epoch: Epoch,
    /// No partition has moved since.
    pub moved_at: Epoch,
    pub paths: Paths,
    pub full_links: FullLinks,
    heirs: Heirs,
    /// Some checker has lately been behind with its own work.
    is_crowded_until: Time,
    /// For each checker, the last of its processes that has said that it is about to stop.
    leaving: BTreeMap<NodeId, u64>,
    /// Grace ends this long after a checker's last sign of life.
    longest_silence: Duration,
}

impl PartitionAssignment {
    /// Whoever has a partition starts with the benefit of the doubt. But only half of it, since it may
    /// have failed together with the last leader, an election ago.
    ///
    /// A checker on that leader's machine most likely has. Its time has run for as long as the leader has been
    /// silent, and it is left at least enough for one report.
    pub fn new(
        topology: &Topology,
        first_epoch: Epoch,
        last_leader: Option<LastLeader>,
        config: &Config,
    ) -> PartitionAssignment {
        let machine = |node| topology.nodes.get(&node).map(|spec| &spec.machine);
        let benefit = |checker| {
            let beside = last_leader.filter(|leader| machine(leader.node) == machine(checker));
            let left = config.checker_timeout.saturating_sub(beside.map_or(Duration::ZERO, |it| it.silence));
            left.max(timing::HEARTBEAT + timing::JITTER).min(config.checker_timeout / 2)
        };
        let is_beside =
            |checker: &NodeId| last_leader.is_some_and(|it| machine(it.node) == machine(*checker));
        let checker = |owner: &PartitionOwner| Checker {
            incarnation: owner.incarnation,
            epoch: None,
            arriving_bytes: 0,
            // It has to hear of the election before it can report.
            healthy_until: Time::ZERO + benefit(owner.node) + topology.distance.saturating_mul(2),
            kept_up_at: Time::ZERO,
            alive_at: Time::ZERO,
            grace: Duration::ZERO,
            patience: Duration::ZERO,
            trusted_at: Time::ZERO,
        };
        let mut paths = Paths::new(topology.nodes_in(Role::Checker).filter(is_beside));
        let left = blame_time(config).saturating_sub(first_epoch.since(topology.generation.first_epoch()));
        topology.succession.hard_to_reach.iter().for_each(|owner| paths.go_on_blaming(owner.node, left));
        PartitionAssignment {
            checkers: topology
                .checkers
                .values()
                .flatten()
                .map(|owner| (owner.node, checker(owner)))
                .collect(),
            first_epoch,
            moved_at: topology.generation.first_epoch(),
            paths,
            full_links: FullLinks::default(),
            heirs: Heirs::default(),
            is_crowded_until: Time::ZERO,
            leaving: BTreeMap::new(),
            longest_silence: longest_silence(topology, config),
        }
    }

    /// `streamed` is as far as the routers could have taken it.
    pub fn hear(
        &mut self,
        owner: PartitionOwner,
        epoch: Option<Epoch>,
        arriving_bytes: u64,
        streamed: Epoch,
        config: &Config,
        now: Time,
    ) {
        // Newcomers tend to arrive together, and one generation can give partitions to them all.
        let trusted_at = now + Cut::IDLE_INTERVAL;
        let healthy_until = now + config.checker_timeout;
        let newcomer = || Checker {
            incarnation: owner.incarnation,
            epoch: None,
            arriving_bytes: 0,
            healthy_until,
            kept_up_at: now,
            alive_at: now,
            grace: Duration::ZERO,
            patience: Duration::ZERO,
            trusted_at,
        };
        let checker = self.checkers.entry(owner.node).or_insert_with(newcomer);
        if checker.incarnation != owner.incarnation {
            *checker = newcomer();
        }
        // It also moves back, when it is given a partition and replays that partition's recent history. A first
        // report shows no movement, and may come from a machine that can still send but has heard nothing since
        // before the election.
        let has_moved = match checker.epoch {
            Some(_) => epoch != checker.epoch,
            None => epoch >= Some(self.first_epoch),
        };
        let is_level = epoch.unwrap_or_default() >= streamed.max(self.first_epoch);
        if is_level || has_moved || arriving_bytes > checker.arriving_bytes {
            if now > checker.healthy_until {
                checker.trusted_at = now + config.checker_probation;
            }
            (checker.healthy_until, checker.kept_up_at) = (healthy_until, now);
        } else if self.paths.is_behind(owner.node, now) && now - checker.kept_up_at <= config.checker_timeout
        {
            // A report is as old as the turn that made it. After a short turn and a long one it may show no movement.
            checker.healthy_until = healthy_until;
        }
        checker.epoch = epoch;
        checker.arriving_bytes = arriving_bytes;
        checker.alive_at = now;
    }

    pub fn note_busy(&mut self, node: NodeId, now: Time) {
        self.checkers.entry(node).and_modify(|checker| checker.alive_at = now);
    }

    /// Until when a checker counts as alive, with the grace that it has asked for.
    fn excused_until(&self, checker: &Checker) -> Time {
        let Checker { healthy_until, grace, alive_at, .. } = *checker;
        (alive_at + self.longest_silence).clamp(healthy_until, healthy_until + grace)
    }

    pub fn note_leaving(&mut self, PartitionOwner { node, incarnation }: PartitionOwner) {
        if self.checkers.contains_key(&node) {
            self.leaving.insert(node, incarnation);
        }
    }

    pub fn allow(&mut self, node: NodeId, grace: Duration) {
        self.checkers.entry(node).and_modify(|checker| checker.grace = grace);
    }

    /// Nobody is to blame for a stream that the routers cannot carry.
    pub fn excuse_the_healthy(&mut self, config: &Config, now: Time) {
        for checker in self.checkers.values_mut().filter(|checker| now <= checker.healthy_until) {
            checker.healthy_until = now + config.checker_timeout;
        }
    }

    /// Pings the checkers that seem well. One that has asked for grace is expected to be late.
    pub fn review_paths(&mut self, topology: &Topology, config: &Config, now: Time, context: &mut Context) {
        self.longest_silence = longest_silence(topology, config);
        if self.checkers.keys().any(|node| self.paths.is_behind(*node, now)) {
            self.is_crowded_until = now + timing::STEP_TIMEOUT;
        }
        let patience = if now < self.is_crowded_until { PATIENCE_IN_A_CROWD } else { Duration::ZERO };
        self.checkers.values_mut().filter(|it| now <= it.healthy_until).for_each(|it| it.patience = patience);
        let well = self.checkers.iter().filter(|(_, it)| now <= it.healthy_until && it.grace.is_zero());
        self.paths.review(well.map(|(node, _)| *node).collect(), topology, config, now, context);
    }

    /// Blames the checkers behind full links. In a crowd, the queue may be a checker's own.
    pub fn review_links(
        &mut self,
        has_commits: bool,
        topology: &Topology,
        config: &Config,
        now: Time,
        context: &mut Context,
    ) {
        let is_calm = now >= self.is_crowded_until && self.checkers.values().all(|it| it.grace.is_zero());
        let well = self.checkers.iter().filter(|(_, it)| has_commits && is_calm && now <= it.healthy_until);
        let well = Vec::from_iter(well.map(|(node, _)| *node));
        for checker in self.full_links.review(&well, topology, now, context) {
            self.paths.blame(checker, config, now);
        }
    }

    /// Names the heirs, and tells them of their keys.
    pub fn review_heirs(&mut self, topology: &Topology, config: &Config, now: Time, context: &mut Context) {
        if !config.names_heirs {
            return;
        }
        let mut heirs = std::mem::take(&mut self.heirs);
        heirs.review(topology, |node| match self.checkers.contains_key(&node) {
            // It has had no time to report to this leader.
            false => (now - Time::ZERO < config.checker_timeout).then_some(Standby::Prompt),
            true if !self.is_fit(node, topology, now) || !self.stays(node) => None,
            true if self.paths.is_blamed(node, now) => None,
            true => Some(if self.paths.delays.is_slow(node) { Standby::Slow } else { Standby::Prompt }),
        });
        heirs.tell(topology, now, context);
        self.heirs = heirs;
    }

    fn is_fit(&self, node: NodeId, topology: &Topology, now: Time) -> bool {
        let is_wanted = topology.nodes.get(&node).is_some_and(|it| it.role == Role::Checker && !it.draining);
        let is_in_time = |it: &Checker| now <= self.excused_until(it).max(it.healthy_until + it.patience);
        is_wanted && self.checkers.get(&node).is_some_and(is_in_time)
    }

    fn stays(&self, node: NodeId) -> bool {
        self.leaving.get(&node) != Some(&self.checkers[&node].incarnation)
    }

    /// Gives the partitions of each machine that has a starved checker to their heirs, where those do far better.
    /// It is a move by plan, so their locks go with them.
    pub fn flee(&mut self, topology: &Topology, now: Time) -> Option<RangeMap<Option<PartitionOwner>>> {
        let (delays, machine) = (&self.paths.delays, |node| topology.nodes.get(&node).map(|it| &it.machine));
        let owners = topology.checkers.values().flatten().map(|owner| owner.node);
        let starved = Vec::from_iter(owners.filter(|node| delays.is_starved(*node)).map(machine));
        if starved.is_empty() || now < self.is_crowded_until || !delays.may_flee(now) {
            return None;
        }
        let (mut partitions, mut taken) = (topology.checkers.clone(), Vec::new());
        for (place, owner) in partitions.values_mut().enumerate() {
            if owner.is_some_and(|owner| starved.contains(&machine(owner.node)))
                && let Some(heir) = self.heirs.of(place).filter(|heir| !taken.contains(heir))
                && delays.is_refuge(heir)
                && !starved.contains(&machine(heir))
                && let Some(checker) = self.checkers.get(&heir)
            {
                *owner = Some(PartitionOwner { node: heir, incarnation: checker.incarnation });
                taken.push(heir);
            }
        }
        (!taken.is_empty()).then(|| self.paths.delays.note_flight(now)).map(|()| partitions)
    }

    /// The partitions as they should be, if that is not as they are.
    pub fn review(&self, topology: &Topology, now: Time) -> Option<RangeMap<Option<PartitionOwner>>> {
        let fit = self.checkers.keys().copied().filter(|node| self.is_fit(*node, topology, now));
        let mut loads: BTreeMap<NodeId, usize> = fit.map(|node| (node, 0)).collect();
        // One that is about to stop, or hard to reach, is still better than none.
        if loads.keys().any(|node| self.stays(*node)) {
            loads.retain(|node, _| self.stays(*node));
        }
        if !loads.keys().all(|node| self.paths.is_blamed(*node, now)) {
            loads.retain(|node, _| !self.paths.is_blamed(*node, now));
        }
        let mut owners: Vec<_> =
            topology.checkers.values().map(|owner| owner.map(|owner| owner.node)).collect();
        owners.iter().flatten().for_each(|owner| _ = loads.entry(*owner).and_modify(|load| *load += 1));

        for (place, owner) in owners.iter_mut().enumerate() {
            let heir = self.heirs.of(place).filter(|heir| loads.get(heir) == Some(&0));
            if owner.is_none_or(|owner| !loads.contains_key(&owner))
                && let Some(next) = heir.or_else(|| idlest(loads.keys().copied(), &loads, topology))
            {
                loads.entry(next).and_modify(|load| *load += 1);
                *owner = Some(next);
            }
        }
        while let Some((busiest, idlest)) = self.imbalance(&loads, topology, now) {
            *owners.iter_mut().rfind(|owner| **owner == Some(busiest))? = Some(idlest);
            loads.entry(busiest).and_modify(|load| *load -= 1);
            loads.entry(idlest).and_modify(|load| *load += 1);
        }

        let mut partitions = topology.checkers.clone();
        for (partition, owner) in partitions.values_mut().zip(owners) {
            if let Some((&node, checker)) = owner.and_then(|owner| self.checkers.get_key_value(&owner)) {
                *partition = Some(PartitionOwner { node, incarnation: checker.incarnation });
            }
        }
        (partitions != topology.checkers).then_some(partitions)
    }

    /// What `next` is to say of how its partitions came about.
    pub fn succession(&self, current: &Topology, next: &Topology, now: Time) -> Succession {
        if next.generation == current.generation {
            return current.succession.clone();
        }
        // One that answers nothing, and is about to count as dead, cannot hear. Its locks would be awaited in vain.
        let is_alive = |owner: &PartitionOwner| match self.paths.is_mute(owner.node, now) {
            true => self.is_alive(*owner, now + timing::STALL),
            false => self.is_alive(*owner, now),
        };
        let mut well: Vec<_> = current.checkers.values().flatten().copied().filter(is_alive).collect();
        well.sort_by_key(|owner| owner.node);
        well.dedup();
        let hard_to_reach = well.extract_if(.., |owner| self.paths.is_blamed(owner.node, now)).collect();
        let grace = well.iter().map(|owner| self.checkers[&owner.node].grace).max().unwrap_or_default();
        Succession { from: current.generation, well, hard_to_reach, grace }
    }

    /// Whether no fault calls for a new generation at `epoch`, and one could still cost locks.
    pub fn is_too_soon(&self, current: &Topology, moves_partitions: bool, epoch: Epoch, now: Time) -> bool {
        let is_handing_over = epoch.since(self.moved_at) < HAND_OVER_TIME + current.succession.grace;
        let is_well =
            |owner: PartitionOwner| self.is_alive(owner, now) && !self.paths.is_blamed(owner.node, now);
        (epoch.since(current.generation.first_epoch()) < timing::STALL || moves_partitions && is_handing_over)
            && !current.succession.well.is_empty()
            && current.checkers.values().all(|owner| owner.is_some_and(is_well))
    }

    fn is_alive(&self, owner: PartitionOwner, now: Time) -> bool {
        let checker = self.checkers.get(&owner.node).filter(|it| it.incarnation == owner.incarnation);
        checker.is_some_and(|checker| now <= self.excused_until(checker))
    }

    fn imbalance(
        &self,
        loads: &BTreeMap<NodeId, usize>,
        topology: &Topology,
        now: Time,
    ) -> Option<(NodeId, NodeId)> {
        let (busiest, most) = loads.iter().max_by_key(|(_, load)| **load).filter(|(_, most)| **most > 1)?;
        let trusted = loads.keys().copied().filter(|node| now >= self.checkers[node].trusted_at);
        let idlest = idlest(trusted, loads, topology)?;
        (*most > loads[&idlest] + 1).then_some((*busiest, idlest))
    }
}

/// The candidate with the fewest partitions, and of those, the one whose machine has the fewest.
fn idlest(
    candidates: impl Iterator<Item = NodeId>,
    loads: &BTreeMap<NodeId, usize>,
    topology: &Topology,
) -> Option<NodeId> {
    let machine = |node: &NodeId| &topology.nodes[node].machine;
    let mut machines = BTreeMap::<_, usize>::new();
    loads.iter().for_each(|(node, load)| *machines.entry(machine(node)).or_default() += load);
    candidates.min_by_key(|node| (loads[node], machines[machine(node)]))
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::NodeSpec;

    const FIRST_EPOCH: Epoch = Epoch(1_000);

    /// For how many milliseconds after an election a checker on machine "a" keeps its partition, if the last
    /// leader was on `machine` and had been `silent` for so many, and the checker goes on reporting `stuck_at`.
    fn millis_assigned(machine: &str, silent: u64, stuck_at: Option<Epoch>) -> u64 {
        let (mut topology, config) = (Topology::empty(1), Config::default());
        let mut add = |role, machine| topology.add_node(NodeSpec::new(role, "", machine));
        let [owner, standby] =
            ["a", "c"].map(|it| PartitionOwner { node: add(Role::Checker, it), incarnation: 1 });
        let leader =
            LastLeader { node: add(Role::Sequencer, machine), silence: Duration::from_millis(silent) };
        topology.checkers = RangeMap::even(vec![Some(owner)]);
        let mut assignment = PartitionAssignment::new(&topology, FIRST_EPOCH, Some(leader), &config);
        let is_assigned = |millis: &u64| {
            let now = Time::ZERO + Duration::from_millis(*millis);
            assignment.hear(standby, Some(FIRST_EPOCH), 0, Epoch(0), &config, now);
            stuck_at
                .into_iter()
                .for_each(|epoch| assignment.hear(owner, Some(epoch), 0, Epoch(0), &config, now));
            assignment.review(&topology, now).is_none()
        };
        (1..=1_000).take_while(is_assigned).count() as u64
    }

    #[test]
    fn a_checker_is_given_less_time_only_if_its_machine_has_already_been_silent() {
        assert_eq!(millis_assigned("a", 200, None), 60);
        assert_eq!(millis_assigned("a", 5, None), 125, "the leader has handed over");
        assert_eq!(millis_assigned("b", 200, None), 125);
    }

    #[test]
    fn a_new_leader_gives_no_partition_to_a_checker_that_the_last_has_just_found_hard_to_reach() {
        let (mut topology, config) = (Topology::empty(1), Config::default());
        let [owner, lossy] = ["a", "b"].map(|it| PartitionOwner {
            node: topology.add_node(NodeSpec::new(Role::Checker, "", it)),
            incarnation: 1,
        });
        topology.checkers = RangeMap::even(vec![Some(owner); 2]);
        topology.succession.hard_to_reach = vec![lossy];
        let mut assignment = PartitionAssignment::new(&topology, FIRST_EPOCH, None, &config);
        let moves_a_partition = |millis: &u64| {
            let now = Time::ZERO + Duration::from_millis(*millis);
            [owner, lossy]
                .into_iter()
                .for_each(|it| assignment.hear(it, Some(FIRST_EPOCH), 0, Epoch(0), &config, now));
            assignment.review(&topology, now).is_some()
        };
        assert_eq!((0..5_000).find(moves_a_partition), Some(1_000));
    }

    #[test]
    fn a_silent_checker_keeps_its_partition_half_a_second_longer_while_another_is_behind() {
        let millis_kept = |is_crowded| {
            let (mut topology, config) = (Topology::empty(1), Config::default());
            let [silent, busy] = ["a", "b"].map(|it| PartitionOwner {
                node: topology.add_node(NodeSpec::new(Role::Checker, "", it)),
                incarnation: 1,
            });
            topology.checkers = RangeMap::even(vec![Some(silent), Some(busy)]);
            let mut assignment = PartitionAssignment::new(&topology, FIRST_EPOCH, None, &config);
            assignment.hear(silent, Some(FIRST_EPOCH), 0, Epoch(0), &config, Time::ZERO);
            let mut context = Context::new(NodeId(9), 0, std::task::Waker::noop().clone());
            (0..5_000).find(|millis| {
                let now = Time::ZERO + Duration::from_millis(*millis);
                assignment.hear(busy, Some(FIRST_EPOCH), 0, Epoch(0), &config, now);
                assignment.paths.hear_pong(busy.node, is_crowded, now);
                assignment.review_paths(&topology, &config, now, &mut context);
                assignment.review(&topology, now).is_some()
            })
        };
        assert_eq!([false, true].map(millis_kept), [Some(251), Some(751)]);
    }

    #[test]
    fn grace_excuses_only_a_checker_that_shows_signs_of_life() {
        let millis_kept = |cluster_version, busy_millis| {
            let (mut topology, config) =
                (Topology { cluster_version, ..Topology::empty(1) }, Config::default());
            let [owner, standby] = ["a", "b"].map(|it| PartitionOwner {
                node: topology.add_node(NodeSpec::new(Role::Checker, "", it)),
                incarnation: 1,
            });
            topology.checkers = RangeMap::even(vec![Some(owner)]);
            let mut assignment = PartitionAssignment::new(&topology, FIRST_EPOCH, None, &config);
            assignment.hear(owner, Some(FIRST_EPOCH), 0, Epoch(0), &config, Time::ZERO);
            assignment.allow(owner.node, Duration::from_secs(8));
            (0..10_000).find(|millis| {
                let now = Time::ZERO + Duration::from_millis(*millis);
                assignment.hear(standby, Some(FIRST_EPOCH), 0, Epoch(0), &config, now);
                if *millis <= busy_millis {
                    assignment.note_busy(owner.node, now);
                }
                assignment.review(&topology, now).is_some()
            })
        };
        let kept = [0, 3_000, 10_000].map(|busy_millis| millis_kept(ClusterVersion::V11, busy_millis));
        assert_eq!(kept, [Some(751), Some(3_751), Some(8_251)]);
        assert_eq!(millis_kept(ClusterVersion::V10, 0), Some(8_251));
    }

    #[test]
    fn a_checker_that_is_behind_is_excused_only_for_a_while() {
        let (mut topology, config) = (Topology::empty(1), Config::default());
        let node = topology.add_node(NodeSpec::new(Role::Checker, "", "a"));
        let owner = PartitionOwner { node, incarnation: 1 };
        let mut assignment = PartitionAssignment::new(&topology, FIRST_EPOCH, None, &config);
        assignment.paths = Paths::new([node].into_iter());
        let is_stalled = |millis: &u64| {
            let now = Time::ZERO + Duration::from_millis(*millis);
            assignment.paths.hear_pong(node, true, now);
            assignment.hear(owner, Some(FIRST_EPOCH), 0, FIRST_EPOCH.next(), &config, now);
            !assignment.is_alive(owner, now)
        };
        assert_eq!((0..5_000).find(is_stalled), Some(501));
    }

    #[test]
    fn a_checker_that_can_send_but_not_hear_gains_no_time_by_an_election() {
        assert_eq!(millis_assigned("b", 200, Some(Epoch(800))), 125);
        assert_eq!(millis_assigned("b", 200, Some(FIRST_EPOCH)), 1_000);
    }
}
