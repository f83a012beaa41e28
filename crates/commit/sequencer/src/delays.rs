//! Finds a checker whose host has begun to starve it badly, by how long it takes over the leader's [pings](crate::paths).
//!
//! Each answer that is later than the *allowance* adds the difference to its checker's *debt*, and each earlier one takes
//! it off. The allowance follows the other checkers, so a day on which all hosts are bad, or a leader that is slow itself,
//! puts nobody in debt. A host that withholds 40% of its time in stalls of up to 40 ms delays an answer by 5 ms on
//! average, which is within the allowance. Placement relieves such a machine, if there is a clearly better one.

use protocol::{NodeId, Time, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// No answer adds more to a debt than this, so it takes three to go beyond [`MOST_DEBT`].
const MOST_DEBT_OF_ONE: Duration = Duration::from_millis(35);
const MOST_DEBT: Duration = Duration::from_millis(80);
/// Each answer makes up one part in this many of a mean, which thus reaches back about two seconds.
const SMOOTHING: u32 = 64;
/// It may be its own work that slows a checker, and then its heir is soon as slow. So the time from one flight to the
/// next doubles, from the first of these to the second, unless there has been a long calm between them.
const FIRST_STAY: Duration = timing::RENEWAL_INTERVAL;
const LONGEST_STAY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Delays {
    peers: BTreeMap<NodeId, Peer>,
    /// The median of the peers' means.
    usual: Duration,
    /// When partitions last fled, and how long they must then stay.
    last_flight: Option<(Time, Duration)>,
}

#[derive(Default)]
struct Peer {
    answers: u32,
    mean: Duration,
    debt: Duration,
    /// It is starved, or has lately been far slower than the others.
    is_slow: bool,
}

impl Delays {
    /// A checker that `is_behind` with its own work would be no quicker elsewhere. `distance` is allowed for on top.
    pub fn hear(&mut self, from: NodeId, delay: Duration, is_behind: bool, distance: Duration) {
        let allowance = timing::JITTER + 2 * self.usual + distance;
        let peer = self.peers.entry(from).or_default();
        let delay = delay.min(allowance + MOST_DEBT_OF_ONE);
        peer.answers = (peer.answers + 1).min(SMOOTHING);
        peer.mean = (peer.mean * (peer.answers - 1) + delay) / peer.answers;
        let debt = (peer.debt + delay).saturating_sub(allowance).min(2 * MOST_DEBT);
        peer.debt = if is_behind { Duration::ZERO } else { debt };
        let most_mean = if peer.is_slow { self.usual * 3 / 2 } else { 2 * self.usual };
        peer.is_slow = peer.debt > MOST_DEBT || peer.mean > most_mean + distance + timing::RESOLUTION;
    }

    /// Forgets all but these.
    pub fn review(&mut self, peers: &[NodeId]) {
        self.peers.retain(|peer, _| peers.contains(peer));
        let mut means = Vec::from_iter(self.peers.values().map(|peer| peer.mean));
        means.sort();
        self.usual = means.get(means.len().saturating_sub(1) / 2).copied().unwrap_or_default();
    }

    pub fn is_starved(&self, checker: NodeId) -> bool {
        self.peers.get(&checker).is_some_and(|peer| peer.debt > MOST_DEBT)
    }

    pub fn is_slow(&self, checker: NodeId) -> bool {
        self.peers.get(&checker).is_some_and(|peer| peer.is_slow)
    }

    /// Whether a starved checker's partition would do far better here. Standbys gather on the machines that placement has
    /// relieved, and those are prompt for many a moment.
    pub fn is_refuge(&self, checker: NodeId) -> bool {
        let most_mean = self.usual + self.usual / 4 + timing::RESOLUTION;
        self.peers.get(&checker).is_some_and(|peer| peer.debt < MOST_DEBT_OF_ONE && peer.mean <= most_mean)
    }

    pub fn may_flee(&self, now: Time) -> bool {
        self.last_flight.is_none_or(|(at, stay)| now - at >= stay)
    }

    pub fn note_flight(&mut self, now: Time) {
        let recent = self.last_flight.filter(|(at, stay)| now - *at < timing::IDLE_TIMEOUT.max(2 * *stay));
        self.last_flight = Some((now, recent.map_or(FIRST_STAY, |(_, stay)| LONGEST_STAY.min(2 * stay))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many answers the first of five checkers counts as starved. `millis` is given a checker's number and
    /// an answer's. A hundred usual answers come first.
    fn starved_after(usual: u64, is_behind: bool, millis: impl Fn(u64, u64) -> u64) -> Option<u64> {
        let (mut delays, peers) = (Delays::default(), Vec::from_iter((0..5).map(NodeId)));
        let is_starved = |answer: &u64| {
            for &peer in &peers {
                let delay = answer.checked_sub(101).map_or(usual, |answer| millis(peer.0, answer));
                delays.hear(peer, Duration::from_millis(delay), is_behind, Duration::ZERO);
            }
            delays.review(&peers);
            delays.is_starved(peers[0]) && delays.is_refuge(peers[1])
        };
        (1..1_000).find(is_starved).map(|answers| answers - 100)
    }

    #[test]
    fn three_very_late_answers_are_enough_and_two_are_not() {
        assert_eq!(starved_after(2, false, |peer, _| if peer == 0 { 50 } else { 2 }), Some(3));
        assert_eq!(starved_after(2, false, |peer, at| if peer == 0 && at % 10 < 2 { 200 } else { 2 }), None);
    }

    #[test]
    fn nobody_flees_its_own_work_a_slow_leader_or_a_bad_day() {
        assert_eq!(starved_after(2, true, |peer, _| if peer == 0 { 50 } else { 2 }), None);
        assert_eq!(starved_after(2, false, |_, _| 50), None);
        assert_eq!(starved_after(8, false, |peer, _| if peer == 0 { 25 } else { 8 }), None);
    }

    #[test]
    fn nobody_flees_to_a_machine_that_stalls_often() {
        let millis = |peer, answer| match peer {
            0 if answer >= 200 => 80,
            1 if answer % 4 == 0 => 30,
            _ => 5,
        };
        assert_eq!(starved_after(5, false, millis), None);
    }

    #[test]
    fn flights_come_ever_more_seldom() {
        let mut delays = Delays::default();
        let flees = |second: &u64| {
            let now = Time::ZERO + Duration::from_secs(*second);
            delays.may_flee(now).then(|| delays.note_flight(now)).is_some()
        };
        assert_eq!(Vec::from_iter((0..200).filter(flees)), [0, 1, 3, 7, 15, 31, 63, 123, 183]);
    }
}
