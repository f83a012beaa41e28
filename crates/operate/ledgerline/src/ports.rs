//! Choosing ports and listening on them.

use crate::directory::after_handover;
use anyhow::{Context, Result};
use protocol::Topology;
use runtime::{Loopback, Route};
use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::path::Path;

/// Above the ports of well-known services, and below those of outgoing connections.
const SPARE: Range<u16> = 20_000..32_000;

/// Listens for callers of `host:port`: on every interface, unless the host is a loopback one.
pub fn listen(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').with_context(|| format!("{address} has no port"))?;
    let interface = if is_loopback(host) { host } else { "0.0.0.0" };
    after_handover(|| TcpListener::bind(format!("{interface}:{port}")))
        .with_context(|| format!("cannot listen on port {port}"))
}

/// Listens on the Unix socket that PostgreSQL's clients look for when their host is `directory`.
/// The directory's mode decides who can reach it, and it is for the gateway to ask who they are.
pub fn listen_locally(directory: &Path, port: u16) -> Result<UnixListener> {
    let path = directory.join(format!(".s.PGSQL.{port}"));
    let _ = fs::remove_file(&path);
    let open_to_all = |listener| fs::set_permissions(&path, Permissions::from_mode(0o777)).map(|()| listener);
    UnixListener::bind(&path).and_then(open_to_all).with_context(|| format!("cannot listen at {path:?}"))
}

pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse().is_ok_and(|address: Ipv4Addr| address.is_loopback())
}

/// Listens on a spare port of 127.0.0.1. One `seed` leads to the same ports while they are free,
/// so a reopened cluster keeps its URLs, and neighbouring seeds lead far apart. Zero leaves it to the kernel.
pub fn listen_on_spare(seed: u16) -> Result<TcpListener> {
    if seed == 0 {
        return Ok(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
    }
    let first = usize::from(seed) * 4099 % SPARE.len();
    let mut ports = SPARE.cycle().skip(first).take(SPARE.len());
    ports.find_map(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok()).context("no port is free")
}

/// Finds a corner of the loopback network where all the addresses of `topology` are free.
pub fn free_loopback(topology: &Topology, first_port: u16) -> Result<Loopback> {
    let draw = |_| Loopback {
        second_octet: rand::random_range(1..u8::MAX),
        port_offset: rand::random_range(SPARE).wrapping_sub(first_port),
    };
    let is_free = |loopback: &Loopback| {
        let route = Route::Loopback(*loopback);
        topology.nodes.values().all(|spec| TcpListener::bind(route.locate(&spec.address)).is_ok())
    };
    (0..100).map(draw).find(is_free).context("cannot find free ports on the loopback network 127.0.0.0/8")
}
