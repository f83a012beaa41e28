//! `ledgerline up`: a whole cluster on loopback.
//!
//! Its processes fail one by one, so each gets a pretend machine of its own, with its own address.

use crate::cluster_file::{ClusterFile, Machine, Ports};
use crate::credentials::Credentials;
use crate::directory::{Directory, Place, Site, Tuning};
use crate::plan::Counts;
use crate::{machine, node, ports, scale};
use anyhow::{Result, ensure};
use console::{Monitor, Scope};
use protocol::{Node, Role, Topology};
use std::net::{Ipv4Addr, TcpListener};

/// In a cluster of up to so many nodes, the console has a history ready for its first visitor. To ask more than that
/// every second would be much of an idle cluster's work.
const MOST_ALWAYS_WATCHED: usize = 64;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    pub directory: Directory,
    /// The first gateway's port
    #[arg(long, default_value_t = Ports::DEFAULT.clients)]
    pub port: u16,
    #[command(flatten)]
    pub counts: Counts,
    /// Use TLS and passwords, from this directory of `ledgerline certificates` [default: neither]
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<Credentials>,
    #[command(flatten)]
    pub tuning: Tuning,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let directory = &arguments.directory;
    let is_whole = !directory.unfinished_restore().exists();
    ensure!(is_whole, "a restore into {} did not finish; run it again", directory.path().display());
    serve(arguments, async |directory, monitor| {
        if monitor.topology().nodes.len() > MOST_ALWAYS_WATCHED {
            monitor.set_idle_scope(Scope::Topology);
        }
        let running = directory.running()?;
        println!("ready {}", running.urls.into_values().collect::<Vec<_>>().join(" "));
        eprintln!("The console is at {}", running.console);
        std::future::pending().await
    })
}

/// Runs the cluster until it is told to stop, or `when_ready` returns.
pub fn serve(
    arguments: Arguments,
    when_ready: impl AsyncFnOnce(&Directory, &Monitor) -> Result<()>,
) -> Result<()> {
    let Arguments { directory, port, counts, credentials, tuning } = arguments;
    let _lock = directory.lock()?;
    drop(ports::listen(&format!("127.0.0.1:{port}"))?);
    directory.ensure_no_machines()?;
    let is_reopened = directory.has_cluster();
    if !is_reopened {
        directory.ensure_unused()?;
        let topology = first_topology(counts)?;
        node::format(&directory, &topology, |_| true)?;
        directory.save_topology(&topology)?;
    }
    directory.convert_if_outdated()?;
    let loopback = ports::free_loopback(&*directory.topology()?, Ports::DEFAULT.first_node)?;
    let site = Site { place: Place::Loopback(loopback), credentials, tuning, removed_hosts: None };
    let usual_console = (port == Ports::DEFAULT.clients)
        .then(|| TcpListener::bind((Ipv4Addr::LOCALHOST, Ports::DEFAULT.console)).ok());
    let console = usual_console.flatten().map_or_else(|| ports::listen_on_spare(port), Ok)?;
    machine::supervise(&directory, site, port, console, async |monitor| {
        machine::await_health(monitor).await;
        if is_reopened && counts != Counts::default() {
            scale::resize(monitor, &directory.running()?.site.access()?, counts).await?;
        }
        when_ready(&directory, monitor).await
    })
}

pub fn first_topology(counts: Counts) -> Result<Topology> {
    let processes = counts.processes_for(node::cores());
    let roles = processes.into_iter().flat_map(|(role, count)| std::iter::repeat_n(role, count));
    let machines = roles.zip(1..).map(|(role, number)| pretend_machine(number, role)).collect();
    ClusterFile::new(Ports::DEFAULT, machines).found()
}

pub fn pretend_machine(number: u16, role: Role) -> Machine {
    let [high, low] = number.to_be_bytes();
    Machine {
        host: Ipv4Addr::new(127, 0, high, low).to_string(),
        run: [(role, 1)].into(),
        ..Machine::default()
    }
}
