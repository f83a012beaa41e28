//! Shares the fans among the parts by their gateways' published weights, as a load balancer in front of the
//! application's machines would.
//!
//! Every part asks every gateway of its pool, and works out its own shares of the buyers and of the readers. If the
//! gateways choose their pools, each is in both, with a weight of nothing in the one that it does not serve.
//!
//! Invariant: a fan belongs to the part by the share
//! that was in force when he meant to arrive, so a part cannot shed a backlog. The parts learn of a change at
//! slightly different times, so the total offered is right only on average.

use std::sync::{Arc, Mutex, RwLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{MissedTickBehavior, interval_at};

use crate::arguments::Client;

/// The most that one part takes, in equal shares of its pool.
const MAX_SHARE: f64 = 3.0;
/// As often as `deploy/haproxy.cfg` asks.
const ASK_OWN_EVERY: Duration = Duration::from_millis(250);
/// Their weights count only in the mean, and every part asks all of them.
const ASK_OTHERS_EVERY: Duration = Duration::from_millis(500);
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
        Gateway::new(own, buyers_share)
            .weights()
            .await
            .with_context(|| format!("asking {own} for its weight"))?;
        let steering = Arc::new(Steering { buyers_share, ..Steering::default() });
        let pool = client.parts_for(client.part_for(true).is_some());
        let addresses = gateways[pool.start as usize..pool.end as usize].iter();
        let gateways = addresses.map(|address| Gateway::new(address, buyers_share)).collect();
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

async fn follow(steering: Weak<Steering>, gateways: Vec<Gateway>, own: usize) {
    let (count, steering) = (gateways.len(), &steering);
    let answers = &Mutex::new(vec![None; count]);
    let watch = |(index, mut gateway): (usize, Gateway)| async move {
        // The questions are spread over time, since a burst of them would hold up the sale's own packets.
        let first = tokio::time::Instant::now() + ASK_OTHERS_EVERY * index as u32 / count as u32;
        let mut turns = interval_at(first, if index == own { ASK_OWN_EVERY } else { ASK_OTHERS_EVERY });
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while let (_, Some(steering)) = (turns.tick().await, steering.upgrade()) {
            let weights = gateway.weights().await.unwrap_or_default();
            let mut answers = answers.lock().expect("no thread panics");
            answers[index] = Some(weights);
            if index == own
                && let Some(all) = answers.iter().copied().collect::<Option<Vec<[f64; 2]>>>()
            {
                let shares =
                    [0, 1].map(|kind| share(&Vec::from_iter(all.iter().map(|both| both[kind])), own));
                steering.shares.write().expect("no thread panics").push((Instant::now(), shares));
            }
        }
    };
    join_all(gateways.into_iter().enumerate().map(watch)).await;
}

fn share(weights: &[f64], own: usize) -> f64 {
    let mean = weights.iter().sum::<f64>() / weights.len() as f64;
    if mean > 0.0 { weights[own] / mean } else { 1.0 }
}

/// A gateway's port for balancers.
struct Gateway {
    address: String,
    request: String,
    /// A new one for each question would take three times the packets.
    connection: Option<BufReader<TcpStream>>,
}

impl Gateway {
    fn new(address: &str, buyers_share: Option<f64>) -> Gateway {
        let query = buyers_share.map_or(String::new(), |share| format!("?writers={}", 100.0 * share));
        let request = format!("GET /weights{query} HTTP/1.0\r\nConnection: keep-alive\r\n\r\n");
        Gateway { address: address.to_owned(), request, connection: None }
    }

    /// For readers, and for writers.
    async fn weights(&mut self) -> Result<[f64; 2]> {
        let ask = async {
            // The gateway hangs up after a few seconds.
            if let Some(connection) = self.connection.take()
                && let Ok(weights) = self.ask(connection).await
            {
                return Ok(weights);
            }
            self.ask(BufReader::new(TcpStream::connect(&self.address).await?)).await
        };
        tokio::time::timeout(TIMEOUT, ask).await?
    }

    async fn ask(&mut self, mut connection: BufReader<TcpStream>) -> Result<[f64; 2]> {
        connection.write_all(self.request.as_bytes()).await?;
        let mut response = String::new();
        // The body is one line.
        while !response.contains("\r\n\r\n") || response.ends_with("\r\n\r\n") {
            ensure!(connection.read_line(&mut response).await? > 0, "the answer is not HTTP");
        }
        let body = response.lines().last().unwrap_or_default();
        let (readers, writers) = body.split_once(' ').unwrap_or((body, body));
        self.connection = Some(connection);
        Ok([readers.parse::<u8>()?.into(), writers.parse::<u8>()?.into()])
    }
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
    fn a_connection_serves_until_the_gateway_hangs_up() {
        use runtime::http::{self, Page, StatusCode};
        runtime::block_on(async {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut gateway = Gateway::new(&listener.local_addr().unwrap().to_string(), None);
            for number in 1..=2u8 {
                let serve = async {
                    let page = |_: &_| Page::text(StatusCode::OK, format!("{number} 7"));
                    http::answer(b"", listener.accept().await.unwrap().0, page).await
                };
                tokio::select! {
                    _ = serve => panic!("the connection was closed"),
                    answers = async { [gateway.weights().await, gateway.weights().await] } => {
                        assert_eq!(answers.map(Result::unwrap), [[number.into(), 7.0]; 2])
                    }
                }
            }
        })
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
