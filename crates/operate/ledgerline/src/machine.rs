//! `ledgerline init` and `ledgerline run`: one machine of many.
//!
//! Invariant: a cluster is founded only by machines that have been through `init`.
//! `run` on an empty directory learns the topology from the cluster, and its replicas catch up.

use crate::cluster_file::ClusterFile;
use crate::console_accounts::ConsoleAccounts;
use crate::credentials::Credentials;
use crate::directory::{Directory, MachineAddress, Mark, Place, Site, Tuning};
use crate::supervisor::Supervisor;
use crate::{audit, joining, node, ports, removals, switch, upgrade};
use anyhow::{Result, bail, ensure};
use console::{Monitor, Scope};
use protocol::{Role, Topology};
use runtime::Endpoint;
use std::net::TcpListener;
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// How long to wait for something before saying what it is.
const QUIET_WAIT: Duration = Duration::from_secs(20);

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
            console_port: Some(file.ports.console),
            switch_port: file.ports.switch(),
        };
        let credentials = self.credentials.as_ref().map(|credentials| credentials.of_machine(&host));
        let site = Site {
            place,
            credentials,
            tuning: Tuning::default(),
            removed_hosts: Some(self.directory.removed_hosts()),
        };
        site.access()?;
        Ok((file, host, site))
    }
}

pub fn init(arguments: Arguments) -> Result<()> {
    let (file, host, site) = arguments.open()?;
    let _lock = arguments.directory.lock()?;
    if runtime::block_on(joining::discover(&file, &host, &site.access()?))?.has_running_cluster() {
        bail!("this cluster is already running, so `ledgerline run` alone will bring this machine into it");
    }
    arguments.directory.ensure_unused()?;
    arguments.directory.set_mark(Mark::Founder)
}

pub fn run(arguments: Arguments, tuning: Tuning) -> Result<()> {
    let (file, host, site) = arguments.open()?;
    let site = Site { tuning, ..site };
    site.host_rules()?;
    let directory = &arguments.directory;
    let _lock = directory.lock()?;
    let console = ports::listen(&format!("{host}:{}", file.ports.console))?;
    take_directory(directory, &file, &host, &site)?;
    let (home, port) = (directory.clone(), ports::listen(&format!("{host}:{}", file.ports.switch()))?);
    let switch = crate::on_thread(move || switch::supervise(&home, &port));
    let (access, removed_hosts) = (site.access()?, directory.removed_hosts());
    supervise(directory, site, file.ports.clients, console, async |monitor| {
        tokio::select! {
            outcome = switch => outcome,
            never = removals::keep(&removed_hosts, monitor) => match never {},
            never = joining::keep_in_touch(monitor, &arguments.file, file, &host, &access) => match never {},
        }
    })
}

/// Sees to it that the directory has this cluster's topology. One that is anybody else's is left as it is.
fn take_directory(directory: &Directory, file: &ClusterFile, host: &str, site: &Site) -> Result<()> {
    let (path, address) = (
        directory.path().display(),
        MachineAddress { host: host.to_owned(), first_port: file.ports.first_node },
    );
    directory.ensure_our_format()?;
    directory.ensure_address(&address)?;
    ensure!(
        !directory.has_mark(Mark::Replaced),
        "{path} was replaced; to use this machine again, move the directory aside, and keep it until the cluster is healthy"
    );
    directory.ensure_nothing_is_forked()?;
    if let Err(error) = directory.topology() {
        if directory.has_cluster() {
            tracing::warn!("{error:#}; asking the other machines for it");
        }
        directory.ensure_data_is_of(|cluster| Some(Topology::name_of(cluster)) == file.name().ok())?;
        let is_founder = directory.has_mark(Mark::Founder);
        let topology = runtime::block_on(joining::join(file, host, is_founder, &site.access()?))?;
        directory.ensure_data_is_of(|cluster| cluster == topology.cluster)?;
        directory.save_topology(&topology)?;
    }
    let topology = directory.topology()?;
    ensure!(file.describes(&topology)?, "{path} belongs to another cluster than the file's");
    if directory.is_outdated() {
        runtime::block_on(upgrade::await_stop_of_old_release(&topology, &site.access()?));
    }
    directory.convert_if_outdated()?;
    if directory.has_mark(Mark::Founder) {
        if topology.version == 0 {
            node::format(directory, &topology, |spec| spec.machine == host && spec.role == Role::Sequencer)?;
        }
        directory.clear_mark(Mark::Founder)?;
    }
    directory.save_address(&address)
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
    let secrets = site.credentials.as_ref().zip(ConsoleAccounts::of(&site, &monitor)?);
    let guard = secrets
        .map(|(credentials, accounts)| credentials.console_guard(accounts, site.host_rules()?))
        .transpose()?;
    let (relay, audit_lines) = audit::Relay::open()?.unzip();
    let supervisor = Supervisor::new(directory.clone(), site, client_port, console_url, relay)?;
    runtime::block_on(async {
        tokio::select! {
            outcome = supervisor.run(&monitor) => outcome,
            never = audit::serve(audit_lines) => match never {},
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
