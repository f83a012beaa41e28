//! The port on which a gateway tells load balancers how many clients it should have.
//!
//! Nothing inside the cluster can go around a slow gateway, so a balancer has to. It may ask in these ways:
//!
//! | it sends | the answer |
//! |---|---|
//! | `GET /ready` | 200 with the weight, from 0 to 100, or 503 if this gateway cannot serve |
//! | `GET /weights` | the same, and after a space the weight for a pool that only writes |
//! | `writers`, as HAProxy's agent check does | the weight for such a pool, as `100%` |
//! | any other line | the weight, as `100%` |
//!
//! A weight only steers new connections, and a pool keeps its old ones. So if an HTTP check also says how the
//! balancer's connections are spread, the gateway closes the idle ones that are beyond its share.
//!
//! Invariant: a caller can close only connections that come from its own address, and none in a transaction.

mod load;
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
    let [percent, for_writers] = Clients::BOTH.map(|clients| weight.borrow_mut().publish(clients));
    if !first_line.starts_with(b"GET ") {
        let percent = if first_line.trim_ascii() == b"writers" { for_writers } else { percent };
        return socket.write_all(format!("{percent}%\n").as_bytes()).await;
    }
    http::answer(&first_line, socket, |request| {
        let header = request.headers().get(ServerState::HEADER).and_then(|value| value.to_str().ok());
        let is_ready = crew.is_ready() && !crew.is_stopping() && !reach.borrow().is_cut_off();
        let excess = header.and_then(ServerState::from_header).map_or(0, |state| state.excess(is_ready));
        if excess > 0 {
            crew.shed(balancer, excess.min(MAX_SHED_PER_CHECK));
        }
        match request.uri().path() {
            "/ready" if is_ready => Page::text(StatusCode::OK, percent),
            "/weights" if is_ready => Page::text(StatusCode::OK, format!("{percent} {for_writers}")),
            "/ready" | "/weights" => Page::text(StatusCode::SERVICE_UNAVAILABLE, 0),
            _ => Page::text(StatusCode::NOT_FOUND, "try /ready"),
        }
    })
    .await
}
