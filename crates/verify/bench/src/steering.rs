//! Shares the fans among the parts by their gateways' published weights, as a load balancer in front of the
//! application's machines would.
//!
//! Every part asks every gateway of its pool, and works out its own shares of the buyers and of the readers. If the
//! gateways choose their pools, each is in both, with a weight of nothing in the one that it does not serve.
//!
//! Invariant: a fan belongs to the part by the share
//! that was in force when he meant to arrive, so a part cannot shed a backlog. The parts learn of a change at
//! slightly different times, so the total offered is right only on average.

use std::sync::{Arc, RwLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::arguments::Client;

/// The most that one part takes, in equal shares of its pool.
const MAX_SHARE: f64 = 2.0;
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A gateway that takes longer to answer has no weight.
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Steering {
    /// This part's shares of the readers and of the buyers from each moment on, oldest first. An equal share is 1.
    shares: RwLock<Vec<(Instant, [f64; 2])>>,
    /// See [`Client::buyers_share`].
    buyers_share: Option<f64>,
}

impl Steering {
    /// `None` without `--steer`. The gateways are asked for as long as the result is kept.
    pub async fn start(client: &Client) -> Result<Option<Arc<Steering>>> {
        let (gateways, part) = (client.steer.clone(), client.company.part);
        if gateways.is_empty() {
            return Ok(None);
        }
        ensure!(
            gateways.len() == part.count as usize && client.urls.len() == 1,
            "--steer takes one gateway for each part, and each part one URL"
        );
        let own = &gateways[part.index as usize];
        let buyers_share = client.buyers_share();
        weights(own, buyers_share).await.with_context(|| format!("asking {own} for its weight"))?;
        let steering = Arc::new(Steering { buyers_share, ..Steering::default() });
        let pool = client.parts_for(client.part_for(true).is_some());
        let gateways = gateways[pool.start as usize..pool.end as usize].to_vec();
        tokio::spawn(follow(Arc::downgrade(&steering), gateways, (part.index - pool.start) as usize));
        Ok(Some(steering))
    }

    /// The part draws this many times its equal share of the arrivals, and keeps some.
    pub fn most_shares(&self, reads: bool) -> f64 {
        MAX_SHARE / self.buyers_share.map_or(1.0, |share| if reads { 1.0 - share } else { share })
    }

    /// The chance that an arrival which was drawn for this moment is kept.
    pub fn chance(&self, reads: bool, arrival: Instant) -> f64 {
        let shares = self.shares.read().expect("no thread panics");
        let earlier = &shares[..shares.partition_point(|(since, _)| *since <= arrival)];
        (earlier.last().map_or(1.0, |(_, shares)| shares[usize::from(!reads)]) / self.most_shares(reads))
            .min(1.0)
    }
}

async fn follow(steering: Weak<Steering>, gateways: Vec<String>, own: usize) {
    while let Some(steering) = steering.upgrade() {
        // The questions are spread over time, since a burst of connections would hold up the sale's own packets.
        let ask = async |(index, gateway): (usize, &String)| {
            tokio::time::sleep(ASK_EVERY * (index as u32 + 1) / gateways.len() as u32).await;
            weights(gateway, steering.buyers_share).await.unwrap_or_default()
        };
        let answers = join_all(gateways.iter().enumerate().map(ask)).await;
        let shares = [0, 1].map(|kind| share(&Vec::from_iter(answers.iter().map(|both| both[kind])), own));
        steering.shares.write().expect("no thread panics").push((Instant::now(), shares));
    }
}

fn share(weights: &[f64], own: usize) -> f64 {
    let mean = weights.iter().sum::<f64>() / weights.len() as f64;
    if mean > 0.0 { weights[own] / mean } else { 1.0 }
}

/// For readers, and for writers.
async fn weights(gateway: &str, buyers_share: Option<f64>) -> Result<[f64; 2]> {
    let query = buyers_share.map_or(String::new(), |share| format!("?writers={}", 100.0 * share));
    let ask = async {
        let (mut socket, mut response) = (TcpStream::connect(gateway).await?, String::new());
        socket.write_all(format!("GET /weights{query} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        socket.read_to_string(&mut response).await?;
        let (_, body) = response.split_once("\r\n\r\n").context("the answer is not HTTP")?;
        let (readers, writers) = body.trim().split_once(' ').unwrap_or((body.trim(), body.trim()));
        Ok([readers.parse::<u8>()?.into(), writers.parse::<u8>()?.into()])
    };
    tokio::time::timeout(TIMEOUT, ask).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shares_add_up_to_all_the_fans() {
        for weights in [[100.0; 5], [100.0, 0.0, 100.0, 40.0, 100.0], [0.0; 5]] {
            let total: f64 = (0..5).map(|own| share(&weights, own)).sum();
            assert!((total - 5.0).abs() < 1e-9, "{weights:?} make {total}");
        }
    }

    #[test]
    fn a_fan_who_has_arrived_is_not_steered_away_later() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let shares = RwLock::new(vec![(start + second, [1.0, 2.0]), (start + 3 * second, [1.0, 0.0])]);
        let steering = Steering { shares, buyers_share: None };
        assert_eq!(
            [0, 2, 4].map(|at| steering.chance(false, start + at * second) * MAX_SHARE),
            [1.0, 2.0, 0.0]
        );
    }
}
