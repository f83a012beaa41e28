//! `ledgerline init` and `ledgerline run`: one machine of many.
//!
//! Invariant: only `init` creates replicas that may vote without having heard from their peers.
//! `run` on an empty directory learns the topology from the cluster, and its replicas catch up.

use crate::cluster_file::ClusterFile;
use crate::console_password::ConsolePassword;
use crate::credentials::Credentials;
use crate::directory::{Directory, Place, Site, Tuning};
use crate::supervisor::Supervisor;
use crate::{node, ports, switch};
use anyhow::{Result, bail, ensure};
use console::{Monitor, Scope};
use futures_util::future::join_all;
use protocol::message::admin::Admin;
use protocol::{Message, Role, Topology};
use rand::seq::IndexedRandom;
use runtime::{Access, Call, Endpoint};
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

/// How long to wait for something before saying what it is.
const QUIET_WAIT: Duration = Duration::from_secs(20);
const DISCOVERY_TIME: Duration = Duration::from_secs(2);
/// More than one, since a machine's first node may have been drained.
const DISCOVERY_PORTS: usize = 3;
/// How many are asked at a time, besides the sequencer's. If all asked all, a large fleet could not start.
const DISCOVERY_MACHINES: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file
    #[arg(long)]
    file: PathBuf,
    /// This machine's host, as the cluster file has it [default: its host name]
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    directory: Directory,
    /// The directory that `ledgerline certificates` made [default: none, which needs --insecure beyond loopback]
    #[arg(long, value_name = "DIR")]
    credentials: Option<Credentials>,
    /// Go without credentials. Whoever can reach the machines can then read and change everything
    #[arg(long, conflicts_with = "credentials")]
    insecure: bool,
}

impl Arguments {
    fn open(&self) -> Result<(ClusterFile, String, Site)> {
        let file = ClusterFile::read(&self.file)?;
        let own_name = || rustix::system::uname().nodename().to_string_lossy().into_owned();
        let host = self.host.clone().unwrap_or_else(own_name);
        file.machine(&host)?;
        ensure!(
            self.credentials.is_some() || self.insecure || ports::is_loopback(&host),
            "refusing to listen beyond loopback without --credentials (see `ledgerline certificates`) or --insecure"
        );
        let place = Place::Machine {
            host: host.clone(),
            client_port: file.ports.clients,
            balancer_port: Some(file.ports.balancer),
            switch_port: file.ports.switch(),
        };
        let credentials = self.credentials.as_ref().map(|credentials| credentials.of_machine(&host));
        let site = Site { place, credentials, tuning: Tuning::default() };
        site.access()?;
        Ok((file, host, site))
    }
}

pub fn init(arguments: Arguments) -> Result<()> {
    let (file, host, site) = arguments.open()?;
    let _lock = arguments.directory.lock()?;
    let found = runtime::block_on(discover(&file, &site.access()?))?;
    if found.is_some_and(|topology| topology.version > 0) {
        bail!("this cluster is already running, so `ledgerline run` alone will bring this machine into it");
    }
    node::bootstrap(&arguments.directory, &file.first_topology()?, |machine| machine == host)
}

pub fn run(arguments: Arguments, tuning: Tuning) -> Result<()> {
    let (file, host, site) = arguments.open()?;
    let site = Site { tuning, ..site };
    let directory = &arguments.directory;
    let _lock = directory.lock()?;
    let console = ports::listen(&format!("{host}:{}", file.ports.console))?;
    if let Err(error) = directory.topology() {
        if directory.has_cluster() {
            tracing::warn!("{error:#}; asking the other machines for it");
        }
        directory.save_topology(&*runtime::block_on(join(&file, &site.access()?))?)?;
    }
    let is_ours = directory.topology()?.cluster == file.cluster()?;
    ensure!(is_ours, "{} belongs to another cluster than the file's", directory.path().display());
    let (home, port) = (directory.clone(), ports::listen(&format!("{host}:{}", file.ports.switch()))?);
    let switch = crate::on_thread(move || switch::supervise(&home, &port));
    supervise(directory, site, file.ports.clients, console, async |_| switch.await)
}

/// Runs a site's processes and its console, until it is told to stop or `meanwhile` returns.
pub fn supervise(
    directory: &Directory,
    site: Site,
    client_port: u16,
    console: TcpListener,
    meanwhile: impl AsyncFnOnce(&Monitor) -> Result<()>,
) -> Result<()> {
    let scope = if matches!(site.place, Place::Loopback(_)) { Scope::Everyone } else { Scope::Topology };
    let scheme = if site.credentials.is_some() { "https" } else { "http" };
    let console_url = format!("{scheme}://{}:{}", site.host(), console.local_addr()?.port());
    let monitor = Monitor::new(directory.topology()?, scope);
    let endpoint = Endpoint::visitor(site.access()?);
    let secrets = site.credentials.as_ref().zip(ConsolePassword::of(&site, &monitor)?);
    let guard = secrets.map(|(credentials, password)| credentials.console_guard(password)).transpose()?;
    let supervisor = Supervisor::new(directory.clone(), site, client_port, console_url)?;
    runtime::block_on(async {
        tokio::select! {
            outcome = supervisor.run(&monitor) => outcome,
            outcome = meanwhile(&monitor) => outcome,
            outcome = console::serve(monitor.clone(), console, guard) => Ok(outcome?),
            fatal = runtime::drive(monitor.clone(), endpoint) => Err(fatal.into()),
        }
    })
}

pub async fn await_health(monitor: &Monitor) {
    let mut quiet_since = Instant::now();
    loop {
        let problems = monitor.status().problems;
        let Some(first) = problems.first() else { return };
        if quiet_since.elapsed() > QUIET_WAIT {
            tracing::warn!(problems = problems.len(), "still waiting: {first}");
            quiet_since = Instant::now();
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub fn url(host: &str, port: u16) -> String {
    format!("postgres://ledgerline@{host}:{port}/ledgerline")
}

async fn join(file: &ClusterFile, access: &Access) -> Result<Arc<Topology>> {
    let mut warned = false;
    loop {
        if let Some(topology) = discover(file, access).await? {
            return Ok(topology);
        }
        if !std::mem::replace(&mut warned, true) {
            tracing::warn!(
                "waiting for another machine to answer; a new cluster needs `ledgerline init` first"
            );
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// The newest topology that one of the first nodes of some machines in `file` knows.
async fn discover(file: &ClusterFile, access: &Access) -> Result<Option<Arc<Topology>>> {
    let cluster = file.cluster()?;
    let ask = async |address: String| {
        let answer =
            async { Call::dial_address(cluster, &address, access).await?.ask(Admin::GetTopology).await };
        match tokio::time::timeout(DISCOVERY_TIME, answer).await {
            Ok(Ok(Message::Admin(Admin::Topology(topology)))) => Some(topology),
            Ok(Err(error)) if error.kind() == std::io::ErrorKind::InvalidData => {
                static WARNING: Once = Once::new();
                WARNING.call_once(|| {
                    tracing::warn!(%address, %error, "a machine has other credentials, another cluster or another version");
                });
                None
            }
            _ => None,
        }
    };
    let ports = (file.ports.first_node..=u16::MAX).take(DISCOVERY_PORTS);
    let (mut machines, others): (Vec<_>, Vec<_>) =
        file.machines.iter().partition(|it| it.count(Role::Sequencer) > 0);
    machines.extend(others.choose_multiple(&mut rand::rng(), DISCOVERY_MACHINES));
    let addresses = ports.flat_map(|port| machines.iter().map(move |it| format!("{}:{port}", it.host)));
    Ok(join_all(addresses.map(ask)).await.into_iter().flatten().max_by_key(|topology| topology.version))
}
