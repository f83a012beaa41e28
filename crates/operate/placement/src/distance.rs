//! Measures the round trip to the furthest zone, by the first answer from each in every round.
//!
//! Only the quickest of a zone's nodes counts, in the best of several rounds. So no slow machine or busy moment passes
//! for distance, which would make every failover slower.

use protocol::{NodeId, Time, Topology, timing};
use std::collections::BTreeMap;
use std::time::Duration;

/// This many make one measurement.
const ROUNDS: u32 = 3;
/// Round trips are rounded down to a multiple of this.
const STEP: Duration = timing::JITTER;
/// No two places on Earth are further apart.
const LONGEST: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Distance {
    asked_at: Time,
    rounds: u32,
    /// The quickest answer from each zone in those rounds.
    quickest: BTreeMap<String, Duration>,
}

impl Distance {
    pub fn open_round(&mut self, now: Time) {
        (self.asked_at, self.rounds) = (now, self.rounds.saturating_add(1));
    }

    /// `node` has answered the question of this round.
    pub fn hear(&mut self, node: NodeId, topology: &Topology, now: Time) {
        if let Some(zone) = topology.zone_of(node) {
            let quickest = self.quickest.entry(zone.to_owned()).or_insert(LONGEST);
            *quickest = (now - self.asked_at).min(*quickest);
        }
    }

    /// Changes the topology's distance if a measurement is complete, and differs by more than a step.
    pub fn plan(&mut self, topology: &mut Topology) {
        if self.rounds < ROUNDS {
            return;
        }
        let (quickest, known) = (std::mem::take(&mut self.quickest), topology.distance);
        self.rounds = 0;
        let furthest = quickest.values().copied().max().unwrap_or_default();
        // A silent zone may be the furthest.
        let zones = || topology.nodes_in(protocol::Role::Storage).filter_map(|node| topology.zone_of(node));
        let has_shrunk = furthest + STEP / 2 < known && zones().all(|zone| quickest.contains_key(zone));
        if has_shrunk || furthest >= known + STEP {
            topology.distance = STEP * furthest.div_duration_f64(STEP) as u32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::{NodeSpec, Role};

    #[test]
    fn only_a_whole_zones_lasting_delay_counts_and_silence_changes_nothing() {
        let (mut topology, mut distance) = (Topology::empty(1), Distance::default());
        let nodes = ["a", "b", "b"].map(|zone| {
            topology.add_node(NodeSpec { zone: Some(zone.into()), ..NodeSpec::new(Role::Storage, "", "") })
        });
        let mut measure = |rounds: [&[u64]; 3]| {
            for delays in rounds {
                distance.open_round(Time::ZERO);
                for (node, millis) in nodes.iter().zip(delays) {
                    distance.hear(*node, &topology, Time::ZERO + Duration::from_millis(*millis));
                }
                distance.plan(&mut topology);
            }
            topology.distance.as_millis()
        };
        assert_eq!(measure([&[1, 90, 90], &[1, 2, 90], &[1, 90, 90]]), 0);
        assert_eq!(measure([&[1, 72, 90]; 3]), 70);
        assert_eq!(measure([&[1, 68, 90]; 3]), 70);
        assert_eq!(measure([&[1]; 3]), 70);
        assert_eq!(measure([&[1, 2, 2]; 3]), 0);
    }
}
