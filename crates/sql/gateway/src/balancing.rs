//! The port on which a gateway tells load balancers how many clients it should have.
//!
//! Nothing inside the cluster can go around a slow gateway, so a balancer has to. It may ask in these ways:
//!
//! | it sends | the answer |
//! |---|---|
//! | `GET /ready` | 200 with the weight, from 0 to 100, or 503 if this gateway cannot serve |
//! | `GET /ready?or-standby` | the same, except that a standby counts as serving |
//! | `GET /ready?unready=404` | the same with 404 for 503, by which HAProxy tells a gateway that drains from one that is dead |
//! | `GET /weights` | the same, and after a space the weight for a pool that only writes |
//! | `writers`, as HAProxy's agent check does | the weight for such a pool, as `100%` |
//! | `GET /weights?writers=40`, `writers 40%` or `readers 60%` | the weights for [pools] of that share of the gateways |
//! | any other line | the weight, as `100%` |
//!
//! A weight only steers new connections, and a pool keeps its old ones. So if an HTTP check also says how the
//! balancer's connections are spread, the gateway closes the idle ones that are beyond its share.
//!
//! Invariant: a caller can close only connections that come from its own address, and none in a transaction.

mod fullness;
mod gathering;
mod load;
mod pools;
mod probe;
mod reach;
mod share;
mod weight;

use protocol::limits;
use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use runtime::http::{self, Page, StatusCode};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::worker::Crew;
pub use reach::Reach;
use share::ServerState;
use weight::Clients;
pub use weight::Weight;

const MAX_LINE_BYTES: u64 = limits::SHORT_MESSAGE_BYTES as u64;
/// The most connections that one check may close, so that their logins elsewhere are spread over time.
const MAX_SHED_PER_CHECK: usize = limits::SHORT_QUEUE;

const BAD_SHARE: &str = "a pool's share of the gateways is a percentage above 0 and below 100";

/// Whose weight an agent check asks for, and the writers' share of the gateways if it names one. `None` if that is malformed.
fn read_agent_check(line: &str) -> Option<(Clients, Option<f64>)> {
    let mut words = line.split_whitespace();
    Some(match (words.next(), words.next()) {
        (Some("writers"), None) => (Clients::Writers, None),
        (Some("writers"), Some(share)) => (Clients::Writers, Some(read_share(share)?)),
        (Some("readers"), Some(share)) => (Clients::Readers, Some(1.0 - read_share(share)?)),
        _ => (Clients::Readers, None),
    })
}

fn read_share(percent: &str) -> Option<f64> {
    let percent: f64 = percent.trim_end_matches('%').parse().ok()?;
    (0.0 < percent && percent < 100.0).then_some(percent / 100.0)
}

/// Answers checks until the process ends.
pub async fn serve(
    listener: Option<std::net::TcpListener>,
    crew: &Arc<Crew>,
    weight: Rc<RefCell<Weight>>,
    reach: Rc<RefCell<Reach>>,
) -> io::Result<()> {
    let Some(listener) = listener else { return Ok(()) };
    runtime::listen(runtime::register(listener)?, |socket| answer(socket, crew, &weight, &reach)).await;
    Ok(())
}

async fn answer(
    socket: TcpStream,
    crew: &Crew,
    weight: &RefCell<Weight>,
    reach: &RefCell<Reach>,
) -> io::Result<()> {
    let balancer = socket.peer_addr()?.ip();
    let (mut socket, mut first_line) = (BufReader::new(socket), Vec::new());
    (&mut socket).take(MAX_LINE_BYTES).read_until(b'\n', &mut first_line).await?;
    let publish = |clients, writers_share| match writers_share {
        Some(share) => weight.borrow_mut().publish_for_pool(clients, share),
        None => weight.borrow_mut().publish(clients),
    };
    if !first_line.starts_with(b"GET ") {
        let answer = match read_agent_check(&String::from_utf8_lossy(&first_line)) {
            Some((clients, writers_share)) => format!("{}%\n", publish(clients, writers_share)),
            // HAProxy keeps the weight, and shows what follows the sign.
            None => format!("# {BAD_SHARE}\n"),
        };
        return socket.write_all(answer.as_bytes()).await;
    }
    http::answer(&first_line, socket, |request| {
        let share = request.uri().query().and_then(|query| query.strip_prefix("writers=")).map(read_share);
        if share == Some(None) {
            return Page::text(StatusCode::BAD_REQUEST, BAD_SHARE);
        }
        let [percent, for_writers] = Clients::BOTH.map(|clients| publish(clients, share.flatten()));
        let header = request.headers().get(ServerState::HEADER).and_then(|value| value.to_str().ok());
        let is_closed = reach.borrow().is_standby && request.uri().query() != Some("or-standby");
        let is_ready = crew.is_ready() && !crew.is_stopping() && !reach.borrow().is_cut_off() && !is_closed;
        let excess = header.and_then(ServerState::from_header).map_or(0, |state| state.excess(is_ready));
        if excess > 0 {
            crew.shed(balancer, excess.min(MAX_SHED_PER_CHECK));
        }
        match request.uri().path() {
            "/ready" if is_ready => Page::text(StatusCode::OK, percent),
            "/weights" if is_ready => Page::text(StatusCode::OK, format!("{percent} {for_writers}")),
            "/ready" if request.uri().query() == Some("unready=404") => Page::text(StatusCode::NOT_FOUND, 0),
            "/ready" | "/weights" => Page::text(StatusCode::SERVICE_UNAVAILABLE, 0),
            _ => Page::text(StatusCode::NOT_FOUND, "try /ready"),
        }
    })
    .await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_pool_may_name_its_share_and_nonsense_is_refused() {
        let share = |line| read_agent_check(line).map(|(_, share)| share);
        assert_eq!(
            ["writers 25%\n", "readers 75", "writers\n", "weight\n"].map(share),
            [Some(0.25), Some(0.25), None, None].map(Some)
        );
        assert_eq!(["writers 0%", "readers 100%", "writers NaN", "writers some"].map(share), [None; 4]);
    }
}
