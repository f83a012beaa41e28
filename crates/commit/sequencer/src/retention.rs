//! What storage's progress means for trimming and for throttling.
//!
//! Invariant: history is unneeded only once two replicas of every range have made it durable. Both
//! rules look at a range's second best replica, so no single laggard holds anybody back. A range with
//! extra replicas gives one up only once two of those that stay have made all that history durable.
//!
//! Throttling lets busy replicas catch up, and does nothing for those that are away. So a range that has lost two goes
//! on at the pace of the third, until the journals, which keep all that the two have missed, are full.

mod stragglers;

use crate::{Config, proposal};
use protocol::message::stream::RangeReport;
use protocol::{Epoch, KeyRange, NodeId, RangeSpec, Throttled, Topology};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verdict {
    pub throttled: Throttled,
    pub unwanted: Epoch,
    pub unneeded: Epoch,
}

#[derive(Clone, Copy)]
struct Replica {
    /// `None` if it is silent, or has yet to copy the range.
    lag: Option<Duration>,
    /// It reports, and has applied enough to answer fresh reads.
    is_current: bool,
    durable: Epoch,
    /// It has been behind for so long that it had better fetch what it missed from another replica.
    is_given_up: bool,
}

/// A storage node's latest word.
struct Report {
    heard: Epoch,
    /// In key order.
    ranges: Vec<RangeReport>,
    /// When it was last heard to keep up.
    kept_up: Epoch,
    /// The least that it has been behind since it was last away. Only what it loses beyond that counts as lag.
    backlog: Duration,
    /// When it last kept up, was away, or had clearly gained on the writes, and how far behind it was then.
    gained: (Epoch, Duration),
}

impl Report {
    /// Reports are rare, so this takes a while.
    fn is_silent(&self, config: &Config, now: Epoch) -> bool {
        now.since(self.heard) > 2 * config.most_storage_lag
    }
}

pub struct Retention {
    /// When this leader began to listen.
    since: Epoch,
    reports: BTreeMap<NodeId, Report>,
    stragglers: stragglers::Stragglers,
}

impl Retention {
    pub fn new(since: Epoch) -> Retention {
        Retention { since, reports: BTreeMap::new(), stragglers: Default::default() }
    }

    pub fn hear(&mut self, node: NodeId, mut ranges: Vec<RangeReport>, config: &Config, now: Epoch) {
        ranges.sort_by(|left, right| left.keys.cmp(&right.keys));
        let is_behind = ranges.iter().any(|range| now.since(range.applied) > config.most_storage_lag);
        let kept_up = self.reports.get(&node).filter(|_| is_behind).map_or(now, |last| last.kept_up);
        let behind = ranges.iter().map(|range| now.since(range.applied)).max().unwrap_or_default();
        let last = self.reports.get(&node).filter(|last| !last.is_silent(config, now));
        let backlog = last.map_or(behind, |last| last.backlog.min(behind));
        let still_stands = |(_, then): &(Epoch, Duration)| {
            behind > config.most_storage_lag && behind + config.most_storage_lag > *then
        };
        let gained = last.map(|last| last.gained).filter(still_stands).unwrap_or((now, behind));
        self.reports.insert(node, Report { heard: now, ranges, kept_up, backlog, gained });
    }

    pub fn judge(&self, topology: &Topology, config: &Config, now: Epoch) -> Verdict {
        let (mut lagging, mut unneeded, mut slowest) = (Vec::new(), now, now);
        for (keys, spec) in topology.ranges.pieces().iter().filter(|(_, spec)| !spec.replicas.is_empty()) {
            let replica = |node: &NodeId| {
                let replica = self.replica(*node, keys, config, now);
                // What counts on a replica must still hold once another has taken its place.
                let heirs = spec.joining.iter().filter(|join| join.replaces == Some(*node));
                let durable = heirs.map(|join| self.durable_when_copied(join.node, keys, config, now));
                Replica { durable: durable.fold(replica.durable, Epoch::min), ..replica }
            };
            let mut replicas: Vec<_> = spec.replicas.iter().map(replica).collect();
            let last = replicas.len() - 1;
            replicas.sort_by_key(|replica| replica.lag);
            // Of only two replicas, the second best is the lone laggard.
            let pace = replicas.iter().filter_map(|replica| replica.lag).take((last / 2).min(1) + 1).last();
            // Replicas that are starved fall silent now and then, and their lag would be forgiven each time.
            let is_unreadable = pace.is_some() && !replicas.iter().any(|replica| replica.is_current);
            // A new leader may have heard from none yet.
            if is_unreadable || pace.unwrap_or(now.since(self.since) / 2) > config.most_storage_lag {
                lagging.push(keys.clone());
            }
            replicas.sort_by_key(|replica| Reverse(replica.durable));
            unneeded = unneeded.min(replicas[last.min(1)].durable);
            let awaited = replicas.iter().filter(|replica| !replica.is_given_up);
            slowest = awaited.map(|replica| replica.durable).fold(slowest, Epoch::min);
        }
        let wanted = slowest.max(now.before(config.most_retention)).min(now.before(config.least_retention));
        Verdict { throttled: Throttled::new(lagging), unwanted: wanted.min(unneeded), unneeded }
    }

    /// Puts back the replicas that `proposed` drops too early: the journals may have been trimmed through `unneeded`
    /// on their word, and those that stay may have that history only in memory. Its proposer will ask again.
    /// Returns false if they cannot be put back, or if nothing else was proposed.
    pub fn keep_needed_replicas(&self, proposed: &mut Topology, current: &Topology, unneeded: Epoch) -> bool {
        let mut has_put_back = false;
        for (old_keys, old) in current.ranges.pieces() {
            for index in proposed.ranges.index_of(&old_keys.start).. {
                let Some((keys, new)) = proposed.ranges.pieces().get(index) else { break };
                let Some(common) = keys.intersection(old_keys) else { break };
                if self.may_change(&common, old, new, unneeded) {
                    continue;
                } else if common != *keys {
                    return false;
                }
                let new = proposed.ranges.values_mut().nth(index).expect("it was just looked at");
                (new.replicas, new.joining, has_put_back) = (old.replicas.clone(), old.joining.clone(), true);
            }
        }
        !has_put_back || proposal::changes_anything(proposed, current)
    }

    fn may_change(&self, keys: &KeyRange, old: &RangeSpec, new: &RangeSpec, unneeded: Epoch) -> bool {
        // `judge` has already allowed for a replica that another takes over from.
        let has_heir = |node: &NodeId| {
            old.joining.iter().any(|join| join.replaces == Some(*node) && new.replicas.contains(&join.node))
        };
        if old.replicas.iter().all(|node| new.replicas.contains(node) || has_heir(node)) {
            return true;
        }
        let second_best = |replicas: &[NodeId], if_unknown: Epoch| {
            let durable =
                |node| least_progress(&self.reports.get(node)?.ranges, keys).map(|(_, durable)| durable);
            let mut epochs = Vec::from_iter(replicas.iter().map(|node| durable(node).unwrap_or(if_unknown)));
            epochs.sort();
            epochs.get(epochs.len().saturating_sub(2)).copied().unwrap_or_default()
        };
        // What earlier leaders have told the journals is not known, but it cannot be beyond this.
        let told_earlier = second_best(&old.replicas, self.since).min(self.since);
        second_best(&new.replicas, Epoch(0)) >= unneeded.max(told_earlier)
    }

    /// A joiner that has not reported the range may have finished its copy a moment ago.
    fn durable_when_copied(&self, node: NodeId, keys: &KeyRange, config: &Config, now: Epoch) -> Epoch {
        let progress = self.reports.get(&node).and_then(|report| least_progress(&report.ranges, keys));
        progress.map_or(now.before(config.least_retention + config.most_storage_lag), |(_, durable)| durable)
    }

    fn replica(&self, node: NodeId, keys: &KeyRange, config: &Config, now: Epoch) -> Replica {
        let known =
            self.reports.get(&node).and_then(|report @ Report { heard, ranges, kept_up, backlog, .. }| {
                let (applied, durable) = least_progress(ranges, keys)?;
                // One that is a little slower than the writes would take far longer to fall that far behind.
                let is_given_up = now.since(*kept_up) > config.most_retention;
                let lag =
                    (!report.is_silent(config, now)).then(|| heard.since(applied).saturating_sub(*backlog));
                let is_current = lag.is_some() && heard.since(applied) <= config.most_storage_lag;
                Some(Replica { lag, is_current, durable, is_given_up })
            });
        known.unwrap_or(Replica { lag: None, is_current: false, durable: Epoch(0), is_given_up: false })
    }
}

/// The epochs that are applied and durable for all of `keys`, whose bounds may have changed since
/// the report was made. `None` if part of them is missing.
fn least_progress(ranges: &[RangeReport], keys: &KeyRange) -> Option<(Epoch, Epoch)> {
    let (mut next, mut applied, mut durable) = (&keys.start, Epoch(u64::MAX), Epoch(u64::MAX));
    for range in &ranges[ranges.partition_point(|range| range.keys.end <= keys.start)..] {
        if !range.keys.contains(next) {
            break;
        }
        (next, applied, durable) = (&range.keys.end, applied.min(range.applied), durable.min(range.durable));
        if *next >= keys.end {
            return Some((applied, durable));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::RangeMap;

    pub fn with_replicas(count: u64) -> Topology {
        let (id, since, joining) = Default::default();
        let range = RangeSpec { id, since, joining, replicas: (0..count).map(NodeId).collect() };
        Topology { ranges: RangeMap::even(vec![range]), ..Topology::empty(1) }
    }

    /// How many replicas are left once the last two of five were to be dropped, under a leader of epoch `since`.
    fn narrow(durable: &[u64], since: u64, unneeded: u64) -> usize {
        let (mut retention, mut proposed) = (Retention::new(Epoch(since)), with_replicas(3));
        for (node, durable) in (0..).zip(durable) {
            let report = RangeReport { keys: KeyRange::all(), applied: Epoch(200), durable: Epoch(*durable) };
            retention.hear(NodeId(node), vec![report], &Config::default(), Epoch(200));
        }
        retention.keep_needed_replicas(&mut proposed, &with_replicas(5), Epoch(unneeded));
        proposed.ranges.pieces()[0].1.replicas.len()
    }

    #[test]
    fn extra_replicas_stay_until_two_others_have_flushed_what_may_be_trimmed() {
        assert_eq!(narrow(&[50, 50, 50, 100, 100], 0, 100), 5);
        assert_eq!(narrow(&[50, 50, 100, 100, 100], 0, 100), 5);
        assert_eq!(narrow(&[50, 100, 100, 150, 150], 0, 100), 3);
    }

    /// Whether writes are throttled after each of these steps of half a second. A step has each replica's lag in
    /// milliseconds, unless it is silent.
    fn throttles(steps: &[[Option<u64>; 3]]) -> Vec<bool> {
        let (mut retention, config) = (Retention::new(Epoch(0)), Config::default());
        let step = |(number, lags): (u64, &[Option<u64>; 3])| {
            let now = Epoch(100_000 + 500 * number);
            for (node, lag) in (0..).zip(lags).filter_map(|(node, lag)| Some((NodeId(node), (*lag)?))) {
                let report =
                    RangeReport { keys: KeyRange::all(), applied: Epoch(now.0 - lag), durable: Epoch(0) };
                retention.hear(node, vec![report], &config, now);
            }
            !retention.judge(&with_replicas(3), &config, now).throttled.is_empty()
        };
        (0..).zip(steps).map(step).collect()
    }

    #[test]
    fn two_busy_replicas_throttle_writes() {
        let (well, behind) = ([Some(0); 3], [Some(0), Some(1_500), Some(1_500)]);
        assert_eq!(throttles(&[well, behind, well]), [false, true, false]);
        assert_eq!(throttles(&[[Some(0), Some(0), None], [Some(0), Some(1_500), None]]), [false, true]);
    }

    #[test]
    fn two_that_have_been_away_do_so_only_if_they_fall_further_behind() {
        let mut steps = vec![[Some(0); 3]];
        steps.extend([[Some(0), None, None]; 20]);
        steps.extend([10_000, 6_000, 6_500, 7_500].map(|lag| [Some(0), Some(lag), Some(lag)]));
        assert_eq!(throttles(&steps).iter().position(|it| *it), Some(steps.len() - 1));
    }

    #[test]
    fn writes_wait_while_no_replica_is_current_although_all_have_been_away() {
        let mut steps = vec![[Some(0); 3]];
        steps.extend([[None; 3]; 6]);
        steps.extend([[Some(3_000); 3], [Some(3_000); 3], [Some(0), Some(3_000), Some(3_000)]]);
        assert_eq!(throttles(&steps)[7..], [true, true, false]);
    }

    #[test]
    fn journals_keep_all_that_two_silent_replicas_have_missed() {
        let (mut retention, config) = (Retention::new(Epoch(0)), Config::default());
        for (node, epoch) in
            [(0, 100), (1, 200), (2, 1_000_000)].map(|(node, epoch)| (NodeId(node), Epoch(epoch)))
        {
            let report = RangeReport { keys: KeyRange::all(), applied: epoch, durable: epoch };
            retention.hear(node, vec![report], &config, epoch);
        }
        let verdict = retention.judge(&with_replicas(3), &config, Epoch(1_000_000));
        assert_eq!((verdict.unneeded, verdict.throttled.is_empty()), (Epoch(200), true));
    }

    #[test]
    fn a_new_leader_assumes_that_silent_replicas_were_counted_on() {
        assert_eq!(narrow(&[50, 50, 50], 100, 0), 5);
        assert_eq!(narrow(&[50, 100, 100], 100, 0), 3);
        assert_eq!(narrow(&[50, 50, 50, 40, 40], 100, 0), 3);
    }
}
