//! Looks up the names of other machines.
//!
//! A dead name server makes every lookup take seconds, which is longer than anybody waits for a connection. So a lookup
//! outlives whoever asked for it, and while one is slow, the last answer serves.

use protocol::timing;
use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use tokio::sync::watch;
use tokio::time::timeout;

/// By host, so it is no larger than the cluster has ever been.
static HOSTS: Mutex<BTreeMap<String, watch::Sender<Host>>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Host {
    is_being_looked_up: bool,
    answer: Option<Result<Vec<SocketAddr>, String>>,
}

/// `address` is a `host:port`.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let (name, port) = address.rsplit_once(':').ok_or(io::ErrorKind::InvalidInput)?;
    let port = port.parse().map_err(io::Error::other)?;
    let host =
        HOSTS.lock().unwrap_or_else(PoisonError::into_inner).entry(name.to_owned()).or_default().clone();
    let mut news = host.subscribe();
    if host.send_if_modified(|host| !std::mem::replace(&mut host.is_being_looked_up, true)) {
        let (name, asked) = (name.to_owned(), host.clone());
        let look_up = move || {
            let answer = (&*name, 0).to_socket_addrs().map(Vec::from_iter).map_err(|error| error.to_string());
            asked.send_replace(Host { is_being_looked_up: false, answer: Some(answer) });
        };
        let thread = std::thread::Builder::new().name("resolver".into()).spawn(look_up);
        thread.inspect_err(|_| host.send_modify(|host| host.is_being_looked_up = false))?;
    }
    _ = timeout(timing::STALL, news.wait_for(|host| !host.is_being_looked_up)).await;
    let answer = news.wait_for(|host| host.answer.is_some()).await.map_err(io::Error::other)?.answer.clone();
    let mut addresses = answer.expect("it was awaited").map_err(io::Error::other)?;
    addresses.iter_mut().for_each(|address| address.set_port(port));
    Ok(addresses)
}
