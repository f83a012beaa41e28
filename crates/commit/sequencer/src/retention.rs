//! What storage's progress means for trimming and for throttling.
//!
//! Invariant: history is unneeded only once two replicas of every range have made it durable. Both
//! rules look at a range's second best replica, so no single laggard holds anybody back.

use crate::Config;
use protocol::message::stream::RangeReport;
use protocol::{Epoch, KeyRange, NodeId, Throttled, Topology};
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
    lag: Duration,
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
}

pub struct Retention {
    /// When this leader began to listen.
    since: Epoch,
    reports: BTreeMap<NodeId, Report>,
}

impl Retention {
    pub fn new(since: Epoch) -> Retention {
        Retention { since, reports: BTreeMap::new() }
    }

    pub fn hear(&mut self, node: NodeId, mut ranges: Vec<RangeReport>, config: &Config, now: Epoch) {
        ranges.sort_by(|left, right| left.keys.cmp(&right.keys));
        let is_behind = ranges.iter().any(|range| now.since(range.applied) > config.most_storage_lag);
        let kept_up = self.reports.get(&node).filter(|_| is_behind).map_or(now, |last| last.kept_up);
        self.reports.insert(node, Report { heard: now, ranges, kept_up });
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
            if replicas[(last / 2).min(1)].lag > config.most_storage_lag {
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

    /// A joiner that has not reported the range may have finished its copy a moment ago.
    fn durable_when_copied(&self, node: NodeId, keys: &KeyRange, config: &Config, now: Epoch) -> Epoch {
        let progress = self.reports.get(&node).and_then(|report| least_progress(&report.ranges, keys));
        progress.map_or(now.before(config.least_retention + config.most_storage_lag), |(_, durable)| durable)
    }

    fn replica(&self, node: NodeId, keys: &KeyRange, config: &Config, now: Epoch) -> Replica {
        // Reports are rare, so some silence is not yet lag.
        let overdue = |heard: Epoch| now.since(heard).saturating_sub(config.most_storage_lag);
        let known = self.reports.get(&node).and_then(|Report { heard, ranges, kept_up }| {
            let (applied, durable) = least_progress(ranges, keys)?;
            // One that is a little slower than the writes would take far longer to fall that far behind.
            let is_given_up = now.since(*kept_up) > config.most_retention;
            Some(Replica { lag: heard.since(applied) + overdue(*heard), durable, is_given_up })
        });
        known.unwrap_or(Replica { lag: overdue(self.since), durable: Epoch(0), is_given_up: false })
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
