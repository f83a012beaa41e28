//! Has a storage node that would take long to catch up from the stream skip to the present.
//!
//! It then fetches from its peers the rows that it has missed. That is a fixed amount of work, whereas a replay is of
//! every store's changes, and chases the writes. Trimming does not make it skip: routers keep more than journals, and a
//! node may have all that it lacks in its own backlog.
//!
//! Invariant: a node that skips has no whole range for a while, so it is told to only if two others are current in each
//! of its ranges, and have made durable all that it has and all that may be trimmed. They are past the epoch of any
//! earlier word to them, however late that arrives.

use super::{Report, Retention};
use crate::Config;
use protocol::message::admin::{Admin, FLUSH_REQUEST_INTERVAL};
use protocol::{Epoch, KeyRange, NodeId, RangeSpec, Topology, timing};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A replay is watched for this long before its pace is judged…
const TRIAL: Duration = Duration::from_millis(750);
/// …and goes on if at that pace it ends within this. It keeps the old versions and the logs, which a skip does not.
const LONGEST_REPLAY: Duration = timing::MAX_DELAY;
/// A replay of which no router has spoken for this long has ended.
const LONGEST_PAUSE: Duration = timing::STEP_TIMEOUT;

#[derive(Default)]
pub struct Stragglers {
    replays: BTreeMap<NodeId, Replay>,
    /// The epoch of the last word to each node.
    told: BTreeMap<NodeId, Epoch>,
    /// When peers were last asked to flush.
    hurried_at: Epoch,
}

/// That of a node which has fallen off some router's ring.
struct Replay {
    began: Epoch,
    heard: Epoch,
    /// When the node first reported after that, and how far behind it was.
    first_report: Option<(Epoch, Duration)>,
}

impl Report {
    fn applied(&self) -> Option<Epoch> {
        self.ranges.iter().map(|range| range.applied).min()
    }
}

impl Replay {
    fn is_too_slow(&mut self, report: &Report) -> bool {
        let Some(applied) = report.applied().filter(|_| report.heard >= self.began) else { return false };
        let behind = report.heard.since(applied);
        let (first_heard, first_behind) = *self.first_report.get_or_insert((report.heard, behind));
        let (elapsed, gained) = (report.heard.since(first_heard), first_behind.saturating_sub(behind));
        elapsed >= TRIAL && behind.div_duration_f64(LONGEST_REPLAY) > gained.div_duration_f64(elapsed)
    }
}

impl Retention {
    pub fn hear_replayed(&mut self, node: NodeId, now: Epoch) {
        let first = Replay { began: now, heard: now, first_report: None };
        self.stragglers.replays.entry(node).or_insert(first).heard = now;
    }

    /// What to tell the nodes whose replay is too slow, and those that have long failed to gain on the writes. If only
    /// their peers' next flush is wanting, those are asked for it.
    pub fn tend_stragglers(
        &mut self,
        topology: &Topology,
        unneeded: Epoch,
        config: &Config,
        now: Epoch,
    ) -> Vec<(NodeId, Admin)> {
        let (latest, Stragglers { replays, told, .. }) =
            (now.before(timing::MAX_DELAY), &mut self.stragglers);
        replays.retain(|_, replay| now.since(replay.heard) <= LONGEST_PAUSE);
        told.retain(|node, _| topology.nodes.contains_key(node));
        let patience = config.most_retention.max(timing::MAX_DELAY);
        let stuck = self.reports.iter().filter_map(|(&node, report)| {
            let is_stuck = replays.get_mut(&node).is_some_and(|replay| replay.is_too_slow(report))
                || report.heard.since(report.gained.0) > patience;
            let applied = report.applied().filter(|_| is_stuck && !report.is_silent(config, now))?;
            (applied < latest).then_some((node, applied))
        });
        let (mut words, mut hurried) = (Vec::new(), BTreeSet::new());
        for (node, applied) in Vec::from_iter(stuck) {
            let own =
                topology.ranges.pieces().iter().filter(|(_, it)| it.all_replicas().any(|it| it == node));
            let peers = Vec::from_iter(own.map(|(keys, spec)| self.current_peers(keys, spec, config, now)));
            let second_best = |peers: &Vec<(Epoch, NodeId)>| peers.get(1).map(|(durable, _)| *durable);
            let Some(bound) = peers.iter().map(second_best).min().flatten() else { continue };
            let needed = applied.next().max(unneeded.min(latest));
            if bound >= needed {
                words.push((node, Admin::SkipIfBefore(bound.min(latest))));
                self.stragglers.told.insert(node, bound.min(latest));
                self.stragglers.replays.remove(&node);
                self.reports.entry(node).and_modify(|report| report.gained.0 = report.heard);
            } else {
                hurried.extend(peers.into_iter().flatten().filter(|it| it.0 < needed).map(|(_, peer)| peer));
            }
        }
        if !hurried.is_empty() && now.since(self.stragglers.hurried_at) >= FLUSH_REQUEST_INTERVAL / 2 {
            self.stragglers.hurried_at = now;
            words.extend(hurried.into_iter().map(|peer| (peer, Admin::Flush)));
        }
        words
    }

    /// The replicas of `keys` that are current, each with what it has made durable, the furthest first.
    fn current_peers(
        &self,
        keys: &KeyRange,
        spec: &RangeSpec,
        config: &Config,
        now: Epoch,
    ) -> Vec<(Epoch, NodeId)> {
        let mut peers = Vec::from_iter(spec.replicas.iter().filter_map(|&node| {
            let replica = self.replica(node, keys, config, now);
            // After a crash it might yet obey the last word to it.
            let is_past_word = self.stragglers.told.get(&node).is_none_or(|told| replica.durable >= *told);
            replica.is_current.then_some((if is_past_word { replica.durable } else { Epoch(0) }, node))
        }));
        peers.sort_by(|left, right| right.cmp(left));
        peers
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::with_replicas;
    use super::*;
    use protocol::message::stream::RangeReport;

    /// The seconds, of a hundred, in which the third replica is told to skip. `lags` has each one's in milliseconds, by
    /// the second, unless it is silent. A replica flushes every 50 s, and whenever it is asked to.
    fn skips(is_replayed: bool, lags: impl Fn(u64) -> [Option<u64>; 3]) -> Vec<u64> {
        let (mut retention, config, topology) =
            (Retention::new(Epoch(0)), Config::default(), with_replicas(3));
        let (mut durable, mut asked) = ([Epoch(10_000); 3], [false; 3]);
        let is_told = |&second: &u64| {
            let now = Epoch(100_000 + 1_000 * second);
            for (node, lag) in
                lags(second).into_iter().enumerate().filter_map(|(node, lag)| Some((node, lag?)))
            {
                let applied = Epoch(now.0 - lag);
                if std::mem::take(&mut asked[node]) || second % 50 == 49 {
                    durable[node] = applied;
                }
                let report = RangeReport { keys: KeyRange::all(), applied, durable: durable[node] };
                retention.hear(NodeId(node as u64), vec![report], &config, now);
            }
            if is_replayed {
                retention.hear_replayed(NodeId(2), now);
            }
            let unneeded = retention.judge(&topology, &config, now).unneeded;
            let mut words = retention.tend_stragglers(&topology, unneeded, &config, now);
            let flushes = words.extract_if(.., |(_, word)| matches!(word, Admin::Flush));
            flushes.for_each(|(node, _)| asked[node.0 as usize] = true);
            assert!(words.iter().all(|(node, _)| *node == NodeId(2)), "{words:?}");
            !words.is_empty()
        };
        (0..100).filter(is_told).collect()
    }

    #[test]
    fn a_laggard_on_the_ring_skips_only_if_it_does_not_gain() {
        assert_eq!(skips(false, |_| [Some(0), Some(0), Some(8_000)]), [62]);
        assert_eq!(skips(false, |second| [Some(0), Some(0), Some(9_000 - 50 * second)]), []);
        assert_eq!(skips(false, |_| [Some(0), Some(0), Some(1_500)]), []);
    }

    #[test]
    fn one_that_is_off_the_ring_skips_once_its_peers_have_flushed_unless_it_is_nearly_there() {
        let gaining =
            |pace: u64| move |second: u64| [0, 0, 30_000u64.saturating_sub(pace * second)].map(Some);
        assert_eq!(skips(true, gaining(1_000))[0], 2);
        assert_eq!(skips(true, gaining(12_000)), []);
    }

    #[test]
    fn a_laggard_skips_only_if_two_others_are_current() {
        for is_replayed in [false, true] {
            assert_eq!(skips(is_replayed, |_| [Some(0), Some(1_900), Some(8_000)]), []);
            assert_eq!(skips(is_replayed, |_| [Some(0), None, Some(8_000)]), []);
        }
        assert_eq!(skips(false, |_| [Some(0), Some(4_000), Some(8_000)]), []);
        assert_eq!(skips(false, |second| [Some(0), (second < 57).then_some(0), Some(8_000)]), []);
    }
}
