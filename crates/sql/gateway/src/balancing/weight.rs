//! A gateway's weight, which falls when its round trips are delayed far more than other gateways' are.
//!
//! Invariant: a gateway that is delayed no more than the median of those it hears heads for full weight. So where
//! all are starved alike nobody moves, and about half of the gateways always keep their clients.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::message::admin::Admin;
use protocol::{Context, NodeId, Report, Role, Time, Topology, timing};

use super::probe::Prober;

const DELAY_METRIC: &str = "gateway_probe_delay_microseconds";
/// How many other gateways one compares itself with, however many there are.
const PEERS: usize = 8;
const ASK_EVERY: Duration = timing::RENEWAL_INTERVAL;
/// A peer's answer counts for this long.
const MEMORY: Duration = timing::LEASE;
/// A gateway probes and asks its peers only for this long after a balancer has wanted its weight.
const ATTENTION_SPAN: Duration = Duration::from_secs(60);
/// A delay of twice the median is tolerated, or this if it is more. At one and a half times that, the weight is nil.
const HARMLESS_DELAY: Duration = Duration::from_millis(1);
/// From no weight to all. It may have been its clients that starved a gateway, so they return slowly.
const RISE_TIME: Duration = Duration::from_secs(20);

/// Works out the weight, on the gateway's first thread.
#[derive(Default)]
pub struct Weight {
    prober: Prober,
    /// The delay of each peer that was ready, and when it said so.
    peers: BTreeMap<NodeId, (Duration, Time)>,
    ask_at: Time,
    /// A balancer has asked since the last turn.
    is_wanted: bool,
    wanted_until: Time,
    /// The part of the full weight that is withheld, from 0 to 1.
    penalty: f64,
    reviewed_at: Time,
}

impl Weight {
    /// The weight in per cent, for a balancer.
    pub fn publish(&mut self) -> u8 {
        self.is_wanted = true;
        self.percent()
    }

    /// Returns when it wants its next turn.
    pub fn tick(&mut self, topology: &Topology, context: &mut Context) -> Time {
        if std::mem::take(&mut self.is_wanted) {
            self.wanted_until = context.now + ATTENTION_SPAN;
        }
        if context.now >= self.wanted_until {
            *self = Weight::default();
            return Time::NEVER;
        }
        if context.now >= self.ask_at {
            self.ask_at = context.now + ASK_EVERY;
            peers(topology, context.me).for_each(|peer| context.send(peer, Admin::Inspect));
        }
        self.prober.tick(topology, context).min(self.ask_at)
    }

    /// Takes an answer to a probe.
    pub fn hear_pong(&mut self, ping: u64, context: &mut Context) {
        self.prober.hear(ping, context);
        if let Some(delay) = self.prober.delay() {
            self.review(delay, context.now);
        }
    }

    /// Takes what another gateway says of itself.
    pub fn hear_peer(&mut self, peer: NodeId, report: &Report, now: Time) {
        self.peers.remove(&peer);
        if let Some(micros) = report.metric(DELAY_METRIC).filter(|_| report.ready) {
            self.peers.insert(peer, (Duration::from_micros(micros), now));
        }
    }

    pub fn metrics(&self) -> impl Iterator<Item = (String, u64)> {
        let delay = self.prober.delay().map(|delay| (DELAY_METRIC.to_owned(), delay.as_micros() as u64));
        delay.into_iter().chain([("gateway_weight_percent".to_owned(), self.percent().into())])
    }

    fn percent(&self) -> u8 {
        ((1.0 - self.penalty) * 100.0).round() as u8
    }

    fn review(&mut self, delay: Duration, now: Time) {
        self.peers.retain(|_, (_, heard)| now - *heard < MEMORY);
        let mut delays: Vec<_> = self.peers.values().map(|(delay, _)| *delay).chain([delay]).collect();
        delays.sort_unstable();
        let median = delays[(delays.len() - 1) / 2];
        let tolerated = (median * 2).max(HARMLESS_DELAY);
        let deserved = (2.0 * (delay.div_duration_f64(tolerated) - 1.0)).clamp(0.0, 1.0);
        let penalty = deserved.max(self.penalty - (now - self.reviewed_at).div_duration_f64(RISE_TIME));
        if penalty > 0.0 && self.penalty == 0.0 {
            tracing::info!(
                ?delay,
                ?median,
                "lowering the gateway's weight, since others are delayed far less"
            );
        } else if penalty == 0.0 && self.penalty > 0.0 {
            tracing::info!(?delay, ?median, "the gateway has its full weight again");
        }
        (self.penalty, self.reviewed_at) = (penalty, now);
    }
}

/// The gateways with which `me` compares itself.
pub fn peers(topology: &Topology, me: NodeId) -> impl Iterator<Item = NodeId> + use<> {
    let mut peers: Vec<_> = topology.nodes_in(Role::Gateway).filter(|it| *it != me).collect();
    peers.sort_by_key(|peer| (*peer < me, *peer));
    peers.into_iter().take(PEERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn among(peers_micros: &[u64]) -> Weight {
        let mut weight = Weight::default();
        for (peer, &micros) in (1..).zip(peers_micros) {
            let metrics = vec![(DELAY_METRIC.to_owned(), micros)];
            weight.hear_peer(NodeId(peer), &Report { ready: true, metrics, ..Report::default() }, Time::ZERO);
        }
        weight
    }

    #[test]
    fn a_gateway_loses_weight_only_if_others_are_much_calmer() {
        for (own, peers, expected) in [
            (900, &[50, 50, 50, 50][..], 100),
            (2500, &[900, 900, 1000, 1100], 50),
            (3000, &[900, 900, 1000, 1100], 0),
            (3000, &[100], 0),
            (3000, &[100, 2000, 2000, 4000], 100),
            (3000, &[], 100),
        ] {
            let mut weight = among(peers);
            weight.review(Duration::from_micros(own), Time::ZERO);
            assert_eq!(weight.publish(), expected, "{own} among {peers:?}");
        }
    }

    #[test]
    fn weight_returns_slowly_and_also_when_the_calm_peers_fall_silent() {
        let mut weight = among(&[100, 100]);
        let weights = [0, 2, 4, 12, 30].map(|second| {
            weight.review(Duration::from_millis(5), Time::ZERO + Duration::from_secs(second));
            weight.publish()
        });
        assert_eq!(weights, [0, 0, 10, 50, 100]);
    }
}
