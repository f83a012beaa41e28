//! The port on which a gateway tells load balancers how many clients it should have.
//!
//! Nothing inside the cluster can go around a slow gateway, so a balancer has to. It may ask in two ways:
//!
//! | it sends | the answer |
//! |---|---|
//! | `GET /ready` | 200 with the weight, from 0 to 100, or 503 if this gateway cannot serve |
//! | any other line, as HAProxy's agent check does | the weight, as `100%` |
//!
//! A weight only steers new connections, and a pool keeps its old ones. So if an HTTP check also says how the
//! balancer's connections are spread, the gateway closes the idle ones that are beyond its share.
//!
//! Invariant: a caller can close only connections that come from its own address, and none in a transaction.

mod probe;
mod share;
mod weight;

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::sync::Arc;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::worker::Crew;
use share::ServerState;
pub use weight::Weight;

const MAX_REQUEST_BYTES: u64 = 8 << 10;
/// The most connections that one check may close, so that their logins elsewhere are spread over time.
const MAX_SHED_PER_CHECK: usize = 256;

/// Answers checks until the process ends.
pub async fn serve(
    listener: Option<std::net::TcpListener>,
    crew: &Arc<Crew>,
    weight: Rc<RefCell<Weight>>,
) -> io::Result<()> {
    let Some(listener) = listener else { return Ok(()) };
    runtime::listen(runtime::register(listener)?, |socket| answer(socket, crew, &weight)).await;
    Ok(())
}

async fn answer(mut socket: TcpStream, crew: &Crew, weight: &RefCell<Weight>) -> io::Result<()> {
    let balancer = socket.peer_addr()?.ip();
    let mut lines = BufReader::new((&mut socket).take(MAX_REQUEST_BYTES)).lines();
    let request = lines.next_line().await?.unwrap_or_default();
    let percent = weight.borrow_mut().publish();
    let Some(target) = request.strip_prefix("GET ") else {
        return socket.write_all(format!("{percent}%\n").as_bytes()).await;
    };
    let mut state = None;
    while let Some(header) = lines.next_line().await?.filter(|header| !header.is_empty()) {
        state = state.or(ServerState::from_header(&header));
    }
    let is_ready = crew.is_ready() && !crew.is_stopping();
    let excess = state.map_or(0, |state| state.excess(is_ready));
    if excess > 0 {
        crew.shed(balancer, excess.min(MAX_SHED_PER_CHECK));
    }
    let (status, body) = match target.split([' ', '?']).next() {
        Some("/ready") if is_ready => ("200 OK", format!("{percent}\n")),
        Some("/ready") => ("503 Service Unavailable", "0\n".to_owned()),
        _ => ("404 Not Found", "try /ready\n".to_owned()),
    };
    let headers = format!("Content-Type: text/plain\r\nConnection: close\r\nContent-Length: {}", body.len());
    socket.write_all(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n{body}").as_bytes()).await
}
