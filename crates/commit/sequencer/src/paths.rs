//! Finds the checkers that are alive, and yet hard to reach.
//!
//! A checker's reports go by two routers, so they still arrive when its machine loses many packets. But whoever asks it
//! something waits for TCP, which repeats a lost packet only after 200 ms. So the leader pings each checker the way
//! that gateways ask it, through the switches and one question at a time.
//!
//! Invariant: a checker is blamed only while a third machine answers promptly. So the leader's own network blames nobody.
//! Nor is one blamed that says that it is behind with its work, for its successor would be too.

use crate::Config;
use protocol::message::detour::Detour;
use protocol::{Context, NodeId, Time, Topology, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// A ping that takes this long is a *lapse*. It is more than a stall, and less than TCP's first repetition.
const LAPSE: Duration = timing::STALL.saturating_add(timing::HEARTBEAT);
/// One ping lapses again after this much more. By then a silent switch has been gone around.
const FURTHER_LAPSE: Duration = timing::FAILURE_TIMEOUT;
/// Two lapses within this time are no accident.
const MEMORY: Duration = timing::STEP_TIMEOUT;

pub struct Paths(BTreeMap<NodeId, Path>);

#[derive(Default)]
struct Path {
    /// When the unanswered ping lapses, if there is one.
    lapses_at: Option<Time>,
    pinged_at: Time,
    has_answered: bool,
    /// By its last answer.
    is_behind: bool,
    last_lapse: Option<Time>,
    /// It has lapsed twice, and has yet to be compared with the others.
    is_suspect: bool,
    blamed_until: Time,
}

impl Path {
    fn note_lapse(&mut self, now: Time) {
        if self.lapses_at.is_some_and(|at| now >= at) && !self.is_behind {
            self.is_suspect |= self.has_lapsed_lately(now);
            (self.last_lapse, self.lapses_at) = (Some(now), Some(now + FURTHER_LAPSE));
        }
    }

    fn has_lapsed_lately(&self, now: Time) -> bool {
        self.last_lapse.is_some_and(|at| now - at < MEMORY)
    }

    fn is_prompt(&self, now: Time) -> bool {
        self.has_answered && !self.has_lapsed_lately(now)
    }
}

impl Paths {
    /// The last leader may have left for lapses of its own, so the checkers `beside` it start with one.
    pub fn new(beside: impl Iterator<Item = NodeId>) -> Paths {
        Paths(
            beside
                .map(|checker| (checker, Path { last_lapse: Some(Time::ZERO), ..Path::default() }))
                .collect(),
        )
    }

    pub fn hear_pong(&mut self, from: NodeId, is_behind: bool, now: Time) {
        if let Some(path) = self.0.get_mut(&from) {
            path.note_lapse(now);
            (path.lapses_at, path.has_answered) = (None, true);
            if is_behind {
                (path.last_lapse, path.is_suspect) = (None, false);
            }
            path.is_behind = is_behind;
        }
    }

    /// Judges the pings so far, and sends more. The sequencer's other replicas are pinged for comparison.
    pub fn review(
        &mut self,
        mut peers: Vec<NodeId>,
        topology: &Topology,
        config: &Config,
        now: Time,
        context: &mut Context,
    ) {
        peers.extend(topology.sequencer.iter().filter(|replica| **replica != context.me));
        self.0.retain(|peer, _| peers.contains(peer));
        for peer in peers {
            let path = self.0.entry(peer).or_default();
            path.note_lapse(now);
            // A ping is lost with its connection.
            if path.lapses_at.is_none() || now - path.pinged_at >= timing::STALL {
                context.send(peer, Detour::Ping);
                path.lapses_at.get_or_insert(now + LAPSE);
                path.pinged_at = now;
            }
        }
        self.blame_suspects(context.me, topology, config, now);
    }

    fn blame_suspects(&mut self, me: NodeId, topology: &Topology, config: &Config, now: Time) {
        let machine = |node: NodeId| topology.nodes.get(&node).map(|spec| &spec.machine);
        let prompt = self.0.iter().filter(|(_, path)| path.is_prompt(now)).map(|(peer, _)| machine(*peer));
        let elsewhere: Vec<_> = prompt.filter(|other| *other != machine(me)).collect();
        for (&peer, path) in &mut self.0 {
            if std::mem::take(&mut path.is_suspect) && elsewhere.iter().any(|other| *other != machine(peer)) {
                // It must last until the next lapse, or a checker behind a cut link would be seated again each time.
                path.blamed_until = now + config.checker_probation.max(MEMORY);
            }
        }
    }

    pub fn is_blamed(&self, checker: NodeId, now: Time) -> bool {
        self.0.get(&checker).is_some_and(|path| now < path.blamed_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{NodeSpec, Role};
    use std::task::Waker;

    /// After how many milliseconds the checker on "a" is blamed, if the leader is on "b". `answer` says when a ping
    /// that is sent to a machine at some millisecond is answered.
    fn blamed_after(answer: impl Fn(&str, u64) -> u64) -> Option<u64> {
        let mut topology = Topology::empty(1);
        let mut add = |role, machine| topology.add_node(NodeSpec::new(role, "", machine));
        let checkers = ["a", "b"].map(|machine| add(Role::Checker, machine));
        topology.sequencer = ["b", "a", "c"].map(|machine| add(Role::Sequencer, machine)).into();
        let mut context = Context::new(topology.sequencer[0], 0, Waker::noop().clone());
        let (mut paths, mut pongs) = (Paths::new([].into_iter()), Vec::new());
        (0..5_000).find(|&millis| {
            let now = Time::ZERO + Duration::from_millis(millis);
            pongs
                .extract_if(.., |(at, _)| *at <= millis)
                .for_each(|(_, peer)| paths.hear_pong(peer, false, now));
            if millis % 25 == 0 {
                paths.review(checkers.into(), &topology, &Config::default(), now, &mut context);
            }
            let pings = context.outbox.drain(..);
            pongs.extend(pings.map(|(peer, _)| (answer(&topology.nodes[&peer].machine, millis), peer)));
            paths.is_blamed(checkers[0], now)
        })
    }

    fn lossy(millis: u64) -> u64 {
        (millis + 1).next_multiple_of(200)
    }

    #[test]
    fn a_checker_whose_answers_keep_waiting_for_tcp_is_blamed() {
        assert_eq!(blamed_after(|machine, at| if machine == "a" { lossy(at) } else { at }), Some(350));
        assert_eq!(blamed_after(|machine, at| if machine == "a" { u64::MAX } else { at }), Some(400));
    }

    #[test]
    fn blame_lasts_from_one_lapse_to_the_next_however_short_the_probation() {
        let mut topology = Topology::empty(1);
        let [me, checker, third] =
            ["a", "b", "c"].map(|it| topology.add_node(NodeSpec::new(Role::Checker, "", it)));
        let suspect = Path { is_suspect: true, ..Path::default() };
        let mut paths =
            Paths([(checker, suspect), (third, Path { has_answered: true, ..Path::default() })].into());
        let config = Config { checker_probation: Duration::ZERO, ..Config::default() };
        paths.blame_suspects(me, &topology, &config, Time::ZERO);
        assert!(paths.is_blamed(checker, Time::ZERO + FURTHER_LAPSE));
    }

    #[test]
    fn a_pause_now_and_then_is_forgiven() {
        let pausing = |at: u64| at.max(at / 1_500 * 1_500 + 300);
        assert_eq!(blamed_after(|machine, at| if machine == "a" { pausing(at) } else { at }), None);
    }

    #[test]
    fn a_leader_that_loses_packets_itself_blames_nobody() {
        assert_eq!(blamed_after(|machine, at| if machine == "b" { at } else { lossy(at) }), None);
    }
}
