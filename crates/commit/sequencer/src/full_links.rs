//! Finds a checker that gateways reach only through a long queue of others' rows.
//!
//! The leader's own [pings](crate::paths) have a connection to themselves. Gateways' requests share the one between two
//! switches with all that a store there sends, and so wait far longer once its link is full. So the leader also pings the
//! checkers in *rounds*, by way of a journal beside a gateway. There are none while no owner has a store beside it.
//!
//! Invariant: a checker is found only if it is late in two rounds running, and did answer the first. In both, a checker on
//! another machine was prompt by way of the same journal. So a cut link, a stall or a slow journal blames nobody.

use crate::paths::LAPSE;
use protocol::message::detour::Detour;
use protocol::{Context, NodeId, Role, Time, Topology, timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const BETWEEN_ROUNDS: Duration = timing::REVIEW_INTERVAL;
const LONGEST_ROUND: Duration = timing::MAX_DELAY;

#[derive(Default)]
pub struct FullLinks {
    relay: Option<NodeId>,
    began: Time,
    /// Those that have been pinged in this round, each with how long it has taken to answer.
    delays: BTreeMap<NodeId, Option<Duration>>,
    /// Those that answered the last round late. This one then goes the same way.
    suspects: Vec<NodeId>,
    rounds: usize,
}

impl FullLinks {
    pub fn hear(&mut self, checker: NodeId, relay: NodeId, now: Time) {
        if let Some(delay @ None) = self.delays.get_mut(&checker).filter(|_| self.relay == Some(relay)) {
            *delay = Some(now - self.began);
        }
    }

    /// Returns those that are found. Only the `well` are pinged, and only while there are commits.
    pub fn review(
        &mut self,
        well: &[NodeId],
        topology: &Topology,
        now: Time,
        context: &mut Context,
    ) -> Vec<NodeId> {
        self.delays.retain(|checker, _| well.contains(checker));
        let (late, age) = (self.late(topology, now), now - self.began);
        let found = late.iter().copied().filter(|checker| self.suspects.contains(checker)).collect();
        if age >= LONGEST_ROUND || age >= BETWEEN_ROUNDS && self.delays.values().all(Option::is_some) {
            self.suspects = late.into_iter().filter(|checker| self.delays[checker].is_some()).collect();
            self.begin_round(well, topology, now, context);
        }
        found
    }

    fn late(&self, topology: &Topology, now: Time) -> Vec<NodeId> {
        let machine = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine);
        let with_distance = |time| time + 2 * topology.distance;
        let is_outdone = |checker: &NodeId| {
            let mut others = self.delays.iter().filter(|(other, _)| machine(other) != machine(checker));
            others.any(|(_, delay)| delay.is_some_and(|it| it < with_distance(LAPSE / 3)))
        };
        let slow =
            self.delays.iter().filter(|(_, delay)| delay.unwrap_or(now - self.began) >= with_distance(LAPSE));
        slow.map(|(checker, _)| *checker).filter(is_outdone).collect()
    }

    fn begin_round(&mut self, well: &[NodeId], topology: &Topology, now: Time, context: &mut Context) {
        let machine = |node: &NodeId| topology.nodes.get(node).map(|spec| &spec.machine);
        let machines_of = |role| BTreeSet::from_iter(topology.nodes_in(role).map(|node| machine(&node)));
        (self.began, self.rounds) = (now, self.rounds + 1);
        self.delays.clear();
        if well.is_empty() {
            return;
        }
        let (with_stores, with_gateways) = (machines_of(Role::Storage), machines_of(Role::Gateway));
        if !topology.checkers.values().flatten().any(|owner| with_stores.contains(&machine(&owner.node))) {
            return;
        }
        if self.suspects.is_empty() {
            let replicas = topology.journals.values().flat_map(|journal| &journal.replicas);
            let relays = BTreeMap::from_iter(replicas.map(|replica| (machine(replica), *replica)));
            let relays = Vec::from_iter(relays.into_iter().filter(|(it, _)| with_gateways.contains(it)));
            self.relay = self.rounds.checked_rem(relays.len()).map(|place| relays[place].1);
        }
        let Some(relay) = self.relay else { return };
        for &checker in well.iter().filter(|checker| machine(checker) != machine(&relay)) {
            self.delays.insert(checker, None);
            context.send(relay, Detour::pass(checker, Detour::Ping));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{JournalId, JournalSpec, Message, NodeSpec, PartitionOwner, RangeMap};

    /// When the owner is found, if a ping that is sent at some millisecond is answered after what `delays` gives for it and
    /// for its twin.
    fn found_after(has_store: bool, delays: impl Fn(u64) -> [u64; 2]) -> Option<u64> {
        let (mut topology, mut links) = (Topology::empty(1), FullLinks::default());
        let mut add = |role, machine| topology.add_node(NodeSpec::new(role, "", machine));
        let checkers = ["a", "b"].map(|machine| add(Role::Checker, machine));
        let [relay, _] = [Role::Journal, Role::Gateway].map(|role| add(role, "c"));
        add(Role::Storage, if has_store { "a" } else { "d" });
        topology.checkers = RangeMap::even(vec![Some(PartitionOwner { node: checkers[0], incarnation: 1 })]);
        topology
            .journals
            .insert(JournalId(0), JournalSpec { replicas: vec![relay], open: true, founding: false });
        let mut context = Context::new(NodeId(99), 0, std::task::Waker::noop().clone());
        let mut pongs = Vec::new();
        (0..10_000).find(|&millis| {
            let now = Time::ZERO + Duration::from_millis(millis);
            pongs
                .extract_if(.., |(at, _)| *at <= millis)
                .for_each(|(_, checker)| links.hear(checker, relay, now));
            let found = links.review(&checkers, &topology, now, &mut context);
            for (_, ping) in context.outbox.drain(..) {
                let Message::Detour(Detour::Pass { to, .. }) = ping else { panic!("{ping:?}") };
                pongs.push((millis + delays(millis)[usize::from(to == checkers[1])], to));
            }
            found == [checkers[0]]
        })
    }

    #[test]
    fn a_checker_behind_a_standing_queue_is_found_in_its_second_round() {
        assert_eq!(found_after(true, |_| [300, 2]), Some(550));
    }

    #[test]
    fn but_not_for_a_stall_a_cut_link_or_a_slow_journal_nor_on_a_machine_without_a_store() {
        assert_eq!(found_after(true, |at| [400_u64.saturating_sub(at % 1_000), 2]), None);
        assert_eq!(found_after(true, |_| [100_000, 2]), None);
        assert_eq!(found_after(true, |_| [300, 200]), None);
        assert_eq!(found_after(false, |_| [300, 2]), None);
    }
}
