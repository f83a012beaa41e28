//! Taking calls on a port, from strangers who may say nothing.

use crate::connection::GREETING_TIME;
use futures_util::stream::{FuturesUnordered, StreamExt};
use protocol::{limits, timing};
use std::io;
use tokio::net::{TcpListener, TcpStream};

/// Callers that have yet to say who they are. Any more wait in the kernel's backlog.
const MAX_STRANGERS: usize = limits::BACKLOG;

/// Also deepens the backlog as far as the system allows: a caller that finds it full waits a second.
pub fn register(listener: std::net::TcpListener) -> io::Result<TcpListener> {
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    listener.set_nonblocking(true)?;
    TcpListener::from_std(listener)
}

/// Has `greet` deal with each caller, for a limited time. It never returns.
pub async fn listen<F: Future<Output = io::Result<()>>>(
    listener: TcpListener,
    greet: impl Fn(TcpStream) -> F,
) {
    let mut greetings = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(()) = greetings.next() => {}
            accepted = listener.accept(), if greetings.len() < MAX_STRANGERS => match accepted {
                Ok((socket, address)) => {
                    let greeting = tokio::time::timeout(GREETING_TIME, greet(socket));
                    greetings.push(async move {
                        if let Ok(Err(error)) = greeting.await {
                            crate::complain(&error, format_args!("refused a caller from {address}"));
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(timing::STALL).await;
                }
            }
        }
    }
}
