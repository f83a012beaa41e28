//! Whether this gateway reaches all that its statements need: a replica of each range, and of some open journal.
//!
//! It asks them by the way that statements take, so it finds out with or without clients. Checkers need no question of
//! their own, since the journals' replicas pass messages on to them.
//!
//! Invariant: a gateway that misses only some of those is *cut off* unless the other gateways do no better. So a range
//! that is down does not empty the balancer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use protocol::message::admin::Admin;
use protocol::{Context, NodeId, Report, Standing, Time, Topology};

use super::weight::peers;

const MISSED_METRIC: &str = "gateway_unreached_groups";
const ROUND: Duration = Duration::from_millis(500);
/// Silence is counted in rounds, so that our own pause counts for nothing. After this many, peers are told and asked.
const ROUNDS_UNTIL_DOUBT: u32 = 2;
/// By now a read would have failed, and a peer with the same trouble has said so.
const ROUNDS_UNTIL_MISSED: u32 = 5;
/// No probe of the delay has this number.
const PING: Admin = Admin::Ping(u64::MAX);

#[derive(Default)]
pub struct Reach {
    /// Sets of nodes of which any one will do: the journals' replicas, and those of each range. For each, the rounds
    /// that have begun since one of them answered.
    groups: BTreeMap<Vec<NodeId>, u32>,
    journals: Vec<NodeId>,
    /// Those that have answered in this round.
    heard: BTreeSet<NodeId>,
    /// The gateways that are being asked, with the age of each one's answer and what it misses, if it serves.
    peers: BTreeMap<NodeId, Option<(u32, Option<u64>)>>,
    next_round: Time,
    /// The cluster is a standby, so it refuses every login, however much this gateway reaches.
    pub is_standby: bool,
}

impl Reach {
    /// Returns when it wants its next turn.
    pub fn tick(&mut self, topology: &Topology, context: &mut Context) -> Time {
        self.is_standby = matches!(topology.standing, Standing::Standby { .. });
        if context.now >= self.next_round {
            self.next_round = context.now + ROUND;
            self.follow(topology);
            self.ping(context);
            self.ask_peers(topology, context);
        }
        self.next_round
    }

    /// A group that is new starts with the benefit of the doubt.
    fn follow(&mut self, topology: &Topology) {
        let open = topology.journals.values().filter(|journal| journal.open);
        self.journals = open.flat_map(|journal| journal.replicas.iter().copied()).collect();
        let groups = topology.ranges.values().map(|range| &range.replicas).chain([&self.journals]);
        let aged =
            |group: &Vec<_>| (group.clone(), self.groups.get(group).map_or(1, |it| it.saturating_add(1)));
        self.groups = groups.filter(|group| !group.is_empty()).map(aged).collect();
    }

    /// One node of each group is enough, for as long as it answers.
    fn ping(&mut self, context: &mut Context) {
        let (heard, mut targets) = (std::mem::take(&mut self.heard), BTreeSet::new());
        for group in self.groups.keys() {
            let answering: Vec<_> = group.iter().copied().filter(|node| heard.contains(node)).collect();
            match (context.me.0 as usize).checked_rem(answering.len()) {
                Some(place) => _ = targets.insert(answering[place]),
                None => targets.extend(group),
            }
        }
        targets.into_iter().for_each(|node| context.send(node, PING));
    }

    fn ask_peers(&mut self, topology: &Topology, context: &mut Context) {
        let mut known = std::mem::take(&mut self.peers);
        if self.silent_for(ROUNDS_UNTIL_DOUBT).next().is_none() {
            return;
        }
        for peer in peers(topology, context.me) {
            let answer = known.remove(&peer).flatten().map(|(age, missed)| (age + 1, missed));
            self.peers.insert(peer, answer.filter(|(age, _)| *age <= ROUNDS_UNTIL_DOUBT));
            context.send(peer, Admin::Inspect);
        }
    }

    /// Takes an answer to any ping.
    pub fn hear_pong(&mut self, from: NodeId) {
        if self.heard.insert(from) {
            self.groups
                .iter_mut()
                .filter(|(group, _)| group.contains(&from))
                .for_each(|(_, rounds)| *rounds = 0);
        }
    }

    /// Takes what another gateway says of itself.
    pub fn hear_peer(&mut self, peer: NodeId, report: &Report) {
        let missed = report.metric(MISSED_METRIC).filter(|_| report.ready);
        self.peers.entry(peer).and_modify(|answer| *answer = Some((0, missed)));
    }

    fn silent_for(&self, least_rounds: u32) -> impl Iterator<Item = &Vec<NodeId>> {
        self.groups.iter().filter(move |(_, rounds)| **rounds >= least_rounds).map(|(group, _)| group)
    }

    /// Whether its clients would be better off elsewhere, or can read nothing here.
    pub fn is_cut_off(&self) -> bool {
        let missed = self.silent_for(ROUNDS_UNTIL_MISSED).count() as u64;
        if missed == 0 {
            return false;
        }
        let reaches_storage = self
            .groups
            .iter()
            .any(|(group, rounds)| *group != self.journals && *rounds < ROUNDS_UNTIL_MISSED);
        let is_alone = !self.peers.is_empty() && self.peers.values().all(Option::is_none);
        let is_outdone =
            self.peers.values().flatten().any(|(_, theirs)| theirs.is_some_and(|it| it < missed));
        !reaches_storage || is_alone || is_outdone
    }

    pub fn metric(&self) -> (String, u64) {
        (MISSED_METRIC.to_owned(), self.silent_for(ROUNDS_UNTIL_DOUBT).count() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{Epoch, Message, NodeSpec, RangeId, RangeMap, RangeSpec, Role};
    use std::task::Waker;

    /// Whether each of two gateways is cut off after each round, if `is_cut` says which machines it cannot reach then.
    /// The journal is on "j0" to "j2", one range on "a0" to "a2", and another on "b0" to "b2".
    fn verdicts(is_cut: impl Fn(usize, &str, u32) -> bool) -> [String; 2] {
        let mut topology = Topology::empty(1);
        let mut trio = |role, name| -> Vec<_> {
            (0..3).map(|it| topology.add_node(NodeSpec::new(role, "", format!("{name}{it}")))).collect()
        };
        let (journal, ranges) = (trio(Role::Journal, "j"), ["a", "b"].map(|name| trio(Role::Storage, name)));
        let range =
            |(id, replicas)| RangeSpec { id: RangeId(id), since: Epoch(0), replicas, joining: Vec::new() };
        topology.ranges = RangeMap::even((0..).zip(ranges).map(range).collect());
        topology.found_journal(journal);
        topology.journals.values_mut().for_each(|journal| journal.open = true);
        let ids = ["g0", "g1"].map(|machine| topology.add_node(NodeSpec::new(Role::Gateway, "", machine)));
        let (mut gateways, mut verdicts) = <([Reach; 2], [String; 2])>::default();
        for (round, me) in (0..10).flat_map(|round| [(round, 0), (round, 1)]) {
            let mut context = Context::new(ids[me], 0, Waker::noop().clone());
            context.now = Time::ZERO + ROUND * round;
            let (ready, metrics) = (!gateways[1 - me].is_cut_off(), vec![gateways[1 - me].metric()]);
            gateways[me].tick(&topology, &mut context);
            for (to, message) in context.outbox {
                match message {
                    _ if is_cut(me, &topology.nodes[&to].machine, round) => {}
                    Message::Admin(Admin::Ping(_)) => gateways[me].hear_pong(to),
                    _ => gateways[me]
                        .hear_peer(to, &Report { ready, metrics: metrics.clone(), ..Report::default() }),
                }
            }
            verdicts[me].push(if gateways[me].is_cut_off() { 'x' } else { '.' });
        }
        verdicts
    }

    const NEVER: &str = "..........";

    #[test]
    fn a_gateway_is_cut_off_while_it_alone_misses_a_range_or_all_journals() {
        for lost in ["a", "j", "ab", "ag"] {
            let is_cut =
                |me, machine: &str, round| me == 0 && lost.contains(&machine[..1]) && (1..8).contains(&round);
            assert_eq!(verdicts(is_cut), [".....xxx..", NEVER], "{lost}");
        }
    }

    #[test]
    fn one_replica_of_each_is_enough() {
        assert_eq!(verdicts(|_, machine, round| round > 2 && !machine.ends_with('1')), [NEVER; 2]);
    }

    #[test]
    fn a_fault_that_all_share_empties_the_balancer_only_if_nothing_can_be_read() {
        assert_eq!(verdicts(|_, machine, _| machine.starts_with(['a', 'j'])), [NEVER; 2]);
        assert_eq!(verdicts(|_, machine, _| machine.starts_with(['a', 'b'])), ["....xxxxxx"; 2]);
    }
}
