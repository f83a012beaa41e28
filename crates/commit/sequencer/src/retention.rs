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
}

pub struct Retention {
    /// When this leader began to listen.
    since: Epoch,
    /// Each node's ranges in key order, and when they were heard.
    reports: BTreeMap<NodeId, (Epoch, Vec<RangeReport>)>,
}

impl Retention {
    pub fn new(since: Epoch) -> Retention {
        Retention { since, reports: BTreeMap::new() }
    }

    pub fn hear(&mut self, node: NodeId, mut ranges: Vec<RangeReport>, now: Epoch) {
        ranges.sort_by(|left, right| left.keys.cmp(&right.keys));
        self.reports.insert(node, (now, ranges));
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
            slowest = slowest.min(replicas[last].durable);
        }
        let wanted = slowest.max(now.before(config.most_retention)).min(now.before(config.least_retention));
        Verdict { throttled: Throttled::new(lagging), unwanted: wanted.min(unneeded), unneeded }
    }

    /// A joiner that has not reported the range may have finished its copy a moment ago.
    fn durable_when_copied(&self, node: NodeId, keys: &KeyRange, config: &Config, now: Epoch) -> Epoch {
        let progress = self.reports.get(&node).and_then(|(_, ranges)| least_progress(ranges, keys));
        progress.map_or(now.before(config.least_retention + config.most_storage_lag), |(_, durable)| durable)
    }

    fn replica(&self, node: NodeId, keys: &KeyRange, config: &Config, now: Epoch) -> Replica {
        // Reports are rare, so some silence is not yet lag.
        let overdue = |heard: Epoch| now.since(heard).saturating_sub(config.most_storage_lag);
        let known = self.reports.get(&node).and_then(|(heard, ranges)| {
            let (applied, durable) = least_progress(ranges, keys)?;
            Some(Replica { lag: heard.since(applied) + overdue(*heard), durable })
        });
        known.unwrap_or(Replica { lag: overdue(self.since), durable: Epoch(0) })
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
