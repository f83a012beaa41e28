//! Finds the checkers that are alive, and yet hard to reach.
//!
//! A checker's reports go by two routers, so they still arrive when its machine loses many packets. But whoever asks it
//! something waits for TCP, which repeats a lost packet only after 200 ms. So the leader pings each checker, one ping at
//! a time and on a connection that carries nothing else. A later packet would show TCP the loss, and so hide it from us.
//!
//! Invariant: a checker elsewhere is blamed only while a third machine answers promptly. If most of the others lapse,
//! the leader's own network is at fault, and only the checkers beside it are blamed. If that goes on, it hands over.
//! None is blamed that says that it is behind with its work, for its successor would be too.

use crate::Config;
use crate::delays::Delays;
use protocol::message::detour::Detour;
use protocol::{Context, NodeId, Time, Topology, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// A ping that takes this long is a *lapse*. It is more than a stall, and less than TCP's first repetition.
pub const LAPSE: Duration = timing::STALL.saturating_add(timing::HEARTBEAT);
/// One ping lapses again after this much more.
const FURTHER_LAPSE: Duration = timing::FAILURE_TIMEOUT;
/// The leader has no packets to spare, so among many peers each is pinged less often: by this much for each.
const PING_SPACING: Duration = timing::RESOLUTION;
/// Two lapses within this time are no accident.
const MEMORY: Duration = timing::STEP_TIMEOUT;

/// It must last until the next lapse, or a checker behind a cut link would be given partitions again each time.
pub fn blame_time(config: &Config) -> Duration {
    config.checker_probation.max(MEMORY)
}

#[derive(Default)]
pub struct Paths {
    paths: BTreeMap<NodeId, Path>,
    /// Our own network has been at fault more than once, so until then we look for an heir.
    leaves_until: Time,
    /// Each ping may take this much longer.
    pub distance: Duration,
    pub delays: Delays,
}

#[derive(Default)]
struct Path {
    /// When the unanswered ping lapses, if there is one.
    lapses_at: Option<Time>,
    pinged_at: Time,
    /// The same for the first ping since its last answer.
    first_pinged_at: Time,
    answered_at: Option<Time>,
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
        self.answered_at.is_some() && !self.has_lapsed_lately(now)
    }

    /// One that has long been silent is dead, which says nothing of our own network.
    fn is_faltering(&self, now: Time) -> bool {
        self.has_lapsed_lately(now) && self.answered_at.is_some_and(|at| now - at < MEMORY)
    }
}

impl Paths {
    /// The last leader may have left for lapses of its own, so the checkers `beside` it start with one.
    pub fn new(beside: impl Iterator<Item = NodeId>) -> Paths {
        let paths = beside.map(|checker| (checker, Path { last_lapse: Some(Time::ZERO), ..Path::default() }));
        Paths { paths: paths.collect(), ..Paths::default() }
    }

    /// Takes over the last leader's blame, of which so much is `left`.
    pub fn go_on_blaming(&mut self, checker: NodeId, left: Duration) {
        self.paths.entry(checker).or_default().blamed_until = Time::ZERO + left;
    }

    pub fn blame(&mut self, checker: NodeId, config: &Config, now: Time) {
        self.paths.entry(checker).or_default().blamed_until = now + blame_time(config);
    }

    pub fn hear_pong(&mut self, from: NodeId, is_behind: bool, now: Time) {
        if let Some(path) = self.paths.get_mut(&from) {
            path.note_lapse(now);
            if path.lapses_at.is_some() {
                self.delays.hear(from, now - path.first_pinged_at, is_behind, self.distance);
            }
            (path.lapses_at, path.answered_at) = (None, Some(now));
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
        // Blame outlasts a gap in a checker's reports.
        self.paths.retain(|peer, path| {
            if !peers.contains(peer) {
                *path = Path { blamed_until: path.blamed_until, ..Path::default() };
            }
            peers.contains(peer) || now < path.blamed_until
        });
        self.delays.review(&peers);
        let least_gap = (PING_SPACING * peers.len() as u32).min(timing::HEARTBEAT);
        for peer in peers {
            let path = self.paths.entry(peer).or_default();
            path.note_lapse(now);
            // A ping is lost with its connection.
            if now - path.pinged_at >= if path.lapses_at.is_none() { least_gap } else { LAPSE }
                || path.answered_at.or(path.lapses_at).is_none()
            {
                context.send(peer, Detour::Ping);
                if path.lapses_at.is_none() {
                    (path.lapses_at, path.first_pinged_at) = (Some(now + LAPSE + self.distance), now);
                }
                path.pinged_at = now;
            }
        }
        self.blame_suspects(context.me, topology, config, now);
    }

    fn blame_suspects(&mut self, me: NodeId, topology: &Topology, config: &Config, now: Time) {
        let machine = |node: NodeId| topology.nodes.get(&node).map(|spec| &spec.machine);
        let prompt =
            self.paths.iter().filter(|(_, path)| path.is_prompt(now)).map(|(peer, _)| machine(*peer));
        let elsewhere: Vec<_> = prompt.filter(|other| *other != machine(me)).collect();
        let is_our_fault = self.is_our_fault(me, topology, now);
        for (&peer, path) in &mut self.paths {
            let is_suspect = std::mem::take(&mut path.is_suspect);
            if is_suspect && is_our_fault {
                self.leaves_until = now + FURTHER_LAPSE;
            }
            let is_at_fault = match is_our_fault {
                true => machine(peer) == machine(me) && !path.is_behind,
                false => is_suspect && elsewhere.iter().any(|other| *other != machine(peer)),
            };
            if is_at_fault {
                path.blamed_until = now + blame_time(config);
            } else if is_our_fault {
                path.blamed_until = Time::ZERO;
            }
        }
    }

    /// Whether most of the peers on other machines have lately lapsed, and not all on the same one.
    fn is_our_fault(&self, me: NodeId, topology: &Topology, now: Time) -> bool {
        let machine = |node: NodeId| topology.nodes.get(&node).map(|spec| &spec.machine);
        let others = self.paths.iter().filter(|(peer, _)| machine(**peer) != machine(me));
        let faltering = others.clone().filter(|(_, path)| path.is_faltering(now));
        let machines: Vec<_> = faltering.map(|(peer, _)| machine(*peer)).collect();
        2 * machines.len() > others.count() && machines.iter().any(|it| *it != machines[0])
    }

    /// The replica that should lead in our place, if any.
    pub fn heir(&self, topology: &Topology, now: Time) -> Option<NodeId> {
        let followers = self.paths.iter().filter(|(peer, _)| topology.sequencer.contains(peer));
        let last_heard = followers.max_by_key(|(_, path)| path.answered_at);
        last_heard.map(|(peer, _)| *peer).filter(|_| now < self.leaves_until)
    }

    /// Whether one ping has lapsed twice.
    pub fn is_mute(&self, checker: NodeId, now: Time) -> bool {
        let answered_at = self.paths.get(&checker).and_then(|path| path.answered_at);
        answered_at.is_some_and(|at| now - at >= LAPSE + FURTHER_LAPSE)
    }

    /// Whether it has lately said that it is behind with its work.
    pub fn is_behind(&self, checker: NodeId, now: Time) -> bool {
        let answered_at =
            self.paths.get(&checker).filter(|path| path.is_behind).and_then(|path| path.answered_at);
        answered_at.is_some_and(|at| now - at < FURTHER_LAPSE)
    }

    pub fn is_blamed(&self, checker: NodeId, now: Time) -> bool {
        self.paths.get(&checker).is_some_and(|path| now < path.blamed_until)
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
        nth_blamed_after(0, answer)
    }

    /// The same for either checker. The second is beside the leader.
    fn nth_blamed_after(nth: usize, answer: impl Fn(&str, u64) -> u64) -> Option<u64> {
        millis_until(answer, |paths, topology, now| {
            paths.is_blamed(topology.nodes_in(Role::Checker).nth(nth).unwrap(), now)
        })
    }

    fn millis_until(
        answer: impl Fn(&str, u64) -> u64,
        holds: impl Fn(&Paths, &Topology, Time) -> bool,
    ) -> Option<u64> {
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
            holds(&paths, &topology, now)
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
        let paths =
            [(checker, suspect), (third, Path { answered_at: Some(Time::ZERO), ..Path::default() })].into();
        let mut paths = Paths { paths, ..Paths::default() };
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
    fn a_leader_that_loses_packets_itself_blames_nobody_elsewhere() {
        assert_eq!(blamed_after(|machine, at| if machine == "b" { at } else { lossy(at) }), None);
    }

    #[test]
    fn it_blames_the_checker_beside_it() {
        let answer = |machine: &str, at| if machine == "b" || at < 200 { at } else { lossy(at) };
        assert_eq!(nth_blamed_after(1, answer), Some(350));
    }

    #[test]
    fn but_not_for_one_other_machine_or_for_a_stall_beside_a_dead_one() {
        assert_eq!(nth_blamed_after(1, |machine, at| if machine == "a" { lossy(at) } else { at }), None);
        let answer = |machine: &str, at| match (machine, at) {
            ("a", 100..) => u64::MAX,
            ("c", 2_000..2_200) => 2_200,
            _ => at,
        };
        assert_eq!(nth_blamed_after(1, answer), None);
    }

    #[test]
    fn a_leader_that_is_at_fault_hands_over_after_a_second_lapse() {
        let has_heir = |paths: &Paths, topology: &Topology, now| paths.heir(topology, now).is_some();
        assert_eq!(
            millis_until(|machine, at| if machine == "b" { at } else { lossy(at) }, has_heir),
            Some(350)
        );
        assert_eq!(millis_until(|_, at| if (500..700).contains(&at) { 700 } else { at }, has_heir), None);
        assert_eq!(millis_until(|machine, at| if machine == "a" { lossy(at) } else { at }, has_heir), None);
    }
}
