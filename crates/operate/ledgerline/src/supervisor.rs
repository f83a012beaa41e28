//! Runs the processes that the current topology assigns to this site, and restarts those that die.
//!
//! Invariant: no child outlives the supervisor. Every role survives being killed at any moment, so
//! killing is also how a child is stopped.

use crate::audit::Relay;
use crate::directory::{Directory, Mark, Place, Running, Site};
use crate::name::Name;
use crate::{machine, origin, ports, restart};
use anyhow::{Context, Result, bail, ensure};
use console::Monitor;
use futures_util::FutureExt;
use futures_util::future::{FusedFuture, join_all};
use futures_util::stream::{FuturesUnordered, StreamExt};
use protocol::{ClusterVersion, Fatal, Node, NodeId, Report, Role, Topology, timing};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal};
use std::collections::BTreeMap;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::pin::pin;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};

/// How often the topology is looked at, and overdue restarts are made.
const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BACK_OFF: Duration = Duration::from_secs(5);
/// A child that has lived this long is restarted at once.
const STABLE_TIME: Duration = Duration::from_secs(3);
/// The exit code of a replica that has found its cluster in another history.
const FORKED: i32 = 3;
/// That of one which has heard of a later process, which may be over.
const SUPERSEDED: i32 = 4;
/// That of one which has found another machine running in its place.
const REPLACED: i32 = 5;

pub struct Supervisor {
    directory: Directory,
    running: Running,
    topology: Arc<Topology>,
    /// The directory has an older topology, or some of this one's nodes are not among the children.
    is_behind: bool,
    /// The format that the directory's topology is known to have.
    saved_format: Option<u16>,
    /// They are to be restarted, once the directory has the topology.
    has_stranded_children: bool,
    children: BTreeMap<NodeId, Child>,
    /// The nodes that have just left the topology. Their data is still here.
    retired: Vec<(Role, NodeId)>,
    /// The first gateway's port. On loopback the others get spare ones.
    client_port: u16,
}

struct Child {
    role: Role,
    process: Option<std::process::Child>,
    /// When it was last started, or is next to be.
    start: Instant,
    back_off: Duration,
    /// The codes with which its last two processes ended, the latest first.
    exits: [Option<i32>; 2],
    /// How many of its processes in a row have ended unasked, with no settled one between them.
    crashes: u32,
    /// A gateway's port stays open while it restarts, so that clients wait and are not refused.
    /// A journal or a sequencer is given memory instead, for the [`consensus::Witness`] that it leaves its next process.
    inheritance: Option<OwnedFd>,
}

impl Drop for Child {
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}

impl Supervisor {
    /// Opens the ports for clients, and starts nothing yet.
    pub fn new(
        directory: Directory,
        site: Site,
        client_port: u16,
        console: String,
        audit: Option<Relay>,
    ) -> Result<Supervisor> {
        let running = Running { site, console, pids: BTreeMap::new(), urls: BTreeMap::new(), audit };
        let topology = directory.topology()?;
        let saved_format =
            Some(topology.cluster_version.format()).filter(|&it| directory.has_only_format(it));
        let mut supervisor = Supervisor {
            saved_format,
            directory,
            running,
            topology,
            is_behind: false,
            has_stranded_children: false,
            children: BTreeMap::new(),
            retired: Vec::new(),
            client_port,
        };
        supervisor.adopt_assigned()?;
        match supervisor.directory.save_running(&supervisor.running) {
            // A full disk is freed only by a supervisor that runs, and a machine's last file will do for its children.
            Err(error)
                if supervisor.running.site.switch().is_some() && supervisor.directory.running().is_ok() =>
            {
                tracing::error!("{error:#}")
            }
            saved => saved?,
        }
        if supervisor.running.site.switch().is_some()
            && let Err(error) = supervisor.directory.save_spare_of_running(&supervisor.running)
        {
            tracing::warn!("{error:#}");
        }
        Ok(supervisor)
    }

    /// Follows `monitor`'s topology until SIGINT or SIGTERM.
    pub async fn run(mut self, monitor: &Monitor) -> Result<()> {
        let mut interrupts = signal(SignalKind::interrupt())?;
        let mut terminations = signal(SignalKind::terminate())?;
        let mut deaths = signal(SignalKind::child())?;
        let name = Name::of(&self.running.site, &self.directory)?;
        let mut rival = pin!(name.await_rival(monitor));
        let access = self.running.site.access()?;
        // The topology from our disk may be all that is left of a history that the sequencer has forgotten.
        let witness = self.children.keys().next().copied();
        let mut testimony = pin!(origin::check(self.topology.origin(), witness, monitor, &access).fuse());
        let site = self.running.site.clone();
        let mut lookouts = pin!(crate::lookouts::keep(&site, &access, monitor));
        let mut retirements = FuturesUnordered::new();
        let mut review_at = Instant::now();
        loop {
            // A full disk or a taken port must not bring down the children that are well.
            if Instant::now() >= review_at
                && let Err(error) = self.review(monitor.topology())
            {
                tracing::error!("{error:#}");
                review_at = Instant::now() + Duration::from_secs(1);
            }
            // Until our disk's topology has been judged, a retired store may be the last trace of a lost history.
            if !self.retired.is_empty() && testimony.is_terminated() {
                let nodes = std::mem::take(&mut self.retired);
                let check = origin::check(self.topology.origin(), None, monitor, &access);
                retirements.push(check.map(|is_kept| if is_kept { nodes } else { Vec::new() }));
            }
            tokio::select! {
                // Ctrl-C also kills the children, and they should not be restarted for it.
                biased;
                _ = interrupts.recv() => break,
                _ = terminations.recv() => break,
                _ = deaths.recv() => self.reap(&name).await?,
                // A new machine may start before its name has moved, and should be able to try again.
                () = &mut rival => return self.give_way(name.has_led_here()),
                _ = &mut testimony => {}
                never = &mut lookouts => match never {},
                Some(nodes) = retirements.next() => self.discard(nodes),
                () = tokio::time::sleep(REVIEW_INTERVAL) => {}
            }
        }
        if matches!(self.running.site.place, Place::Machine { .. }) {
            // The rest of the cluster goes on, and should not have to wait for elections.
            let access = self.running.site.access()?;
            join_all(self.children.keys().map(|node| restart::stop(&self.topology, *node, &access))).await;
        }
        self.kill_children();
        self.running.pids.clear();
        self.directory.save_running(&self.running)
    }

    /// Fails if the way in which a child has ended shows that the whole machine is outdated.
    async fn reap(&mut self, name: &Name) -> Result<()> {
        let ended = self
            .children
            .iter_mut()
            .filter_map(|(node, child)| child.reap(*node).then_some((*node, child.role, child.exits)));
        for (node, role, exits) in Vec::from_iter(ended) {
            let is_outdated = match exits {
                // On loopback the others are on pretend machines of their own. Such a replica only goes on failing there.
                _ if matches!(self.running.site.place, Place::Loopback(_)) => false,
                [Some(FORKED), _] => {
                    self.children.clear();
                    self.directory.mark_forked(role, node)?;
                    return self.directory.ensure_nothing_is_forked();
                }
                [Some(REPLACED), Some(REPLACED)] => true,
                [Some(SUPERSEDED | REPLACED), _] => name.is_lost(&self.topology).await,
                _ => false,
            };
            if is_outdated {
                return self.give_way(true);
            }
        }
        Ok(())
    }

    /// Stops all processes, which would disturb their successors.
    fn give_way(&mut self, is_for_good: bool) -> Result<()> {
        self.children.clear();
        let host = self.running.site.host();
        ensure!(is_for_good, "the name {host} leads to another machine of this cluster, so this one stops");
        self.directory.set_mark(Mark::Replaced)?;
        bail!("the cluster has gone on without this {host}, so it stops")
    }

    fn review(&mut self, newest: Arc<Topology>) -> Result<()> {
        let started = self.start_due();
        if newest.version > self.topology.version {
            self.has_stranded_children |= self.is_out_of_reach(&newest);
            (self.topology, self.is_behind) = (newest, true);
            // First, because the disk may have no room for the topology until then.
            self.retire_unassigned();
        }
        let is_pledged =
            self.topology.cluster_version < ClusterVersion::NEWEST && self.directory.is_pledge_wanted();
        let format = if is_pledged { ClusterVersion::NEWEST } else { self.topology.cluster_version }.format();
        if self.is_behind || self.saved_format != Some(format) {
            self.saved_format = None;
            self.directory.save_topology_as(format, &self.topology)?;
            self.saved_format = Some(format);
            if self.topology.cluster_version == ClusterVersion::NEWEST && self.directory.is_pledge_wanted() {
                self.directory.ask_for_pledge(false);
            }
            if std::mem::take(&mut self.has_stranded_children) {
                self.kill_children();
            }
            self.adopt_assigned()?;
            self.is_behind = false;
        }
        started
    }

    /// Whether `newest` has none of the sequencer's replicas and routers that our children know on other machines.
    /// They would never hear of it, so they have to start from it.
    fn is_out_of_reach(&self, newest: &Topology) -> bool {
        let guides = self.topology.nodes.iter().filter(|(_, spec)| {
            matches!(spec.role, Role::Sequencer | Role::Router) && !self.running.site.runs(&spec.machine)
        });
        guides.map(|(node, _)| newest.nodes.contains_key(node)).max() == Some(false)
    }

    fn kill_children(&mut self) {
        for process in self.children.values_mut().filter_map(|child| child.process.as_mut()) {
            let _ = process.kill();
        }
    }

    fn adopt_assigned(&mut self) -> Result<()> {
        for (&node, spec) in &self.topology.clone().nodes {
            // A machine has one port for clients, so a gateway waits until the one before it has left.
            let waits = spec.role == Role::Gateway
                && self.running.site.switch().is_some()
                && !self.running.urls.is_empty();
            if self.running.site.runs(&spec.machine) && !self.children.contains_key(&node) && !waits {
                let inheritance = match spec.role {
                    Role::Gateway => Some(self.open_client_port(node)?.into()),
                    Role::Journal | Role::Sequencer => Some(memfd_create("witness", MemfdFlags::CLOEXEC)?),
                    _ => None,
                };
                let (start, back_off) = (Instant::now(), Duration::ZERO);
                self.children.insert(
                    node,
                    Child {
                        role: spec.role,
                        process: None,
                        start,
                        back_off,
                        exits: [None; 2],
                        crashes: 0,
                        inheritance,
                    },
                );
            }
        }
        Ok(())
    }

    fn open_client_port(&mut self, gateway: NodeId) -> Result<TcpListener> {
        let (host, is_first) = (self.running.site.host(), self.running.urls.is_empty());
        let listener = match is_first {
            true => ports::listen(&format!("{host}:{}", self.client_port))?,
            false => ports::listen_on_spare(self.client_port)?,
        };
        self.running.urls.insert(gateway.0, machine::url(host, listener.local_addr()?.port()));
        Ok(listener)
    }

    /// A node leaves the topology only once others hold all that it had, and its id is never used
    /// again. So its data can go, as soon as the sequencer has confirmed that this topology is of its history.
    fn retire_unassigned(&mut self) {
        let retired: Vec<_> =
            self.children.extract_if(.., |node, _| !self.topology.nodes.contains_key(node)).collect();
        for (node, child) in retired {
            self.retired.push((child.role, node));
            drop(child);
            self.running.pids.remove(&node.0);
            self.running.urls.remove(&node.0);
        }
        let _ = self.directory.save_running(&self.running);
    }

    fn discard(&self, nodes: Vec<(Role, NodeId)>) {
        for (role, node) in nodes {
            let (directory, cluster) = (self.directory.clone(), self.topology.cluster);
            std::thread::spawn(move || directory.discard_node(role, node, cluster));
        }
    }

    fn start_due(&mut self) -> Result<()> {
        let now = Instant::now();
        let is_due = |child: &Child| child.process.is_none() && child.start <= now;
        if !self.children.values().any(is_due) {
            return Ok(());
        }
        // The disk may have been emptied or damaged under us, and a child needs nothing but these files.
        if self.directory.running().is_err() {
            self.directory.save_running(&self.running)?;
        }
        if !self.directory.has_whole_topology() {
            self.directory.ensure_our_format()?;
            self.is_behind = true;
        }
        if self.directory.topology().is_err() {
            self.directory.save_topology(&self.topology)?;
            self.saved_format = None;
        }
        for (&node, child) in self.children.iter_mut().filter(|(_, child)| is_due(child)) {
            let pid = child.spawn(node, &self.directory).with_context(|| format!("cannot start {node}"))?;
            self.running.pids.insert(node.0, pid);
        }
        self.directory.save_running(&self.running)
    }
}

impl Child {
    fn spawn(&mut self, node: NodeId, directory: &Directory) -> std::io::Result<u32> {
        let inheritance = match &self.inheritance {
            Some(file) => Stdio::from(file.try_clone()?),
            None => Stdio::null(),
        };
        let arguments = ["node", &self.role.to_string(), &node.0.to_string()];
        let crashes = format!("--crashes={}", self.crashes);
        let process = command(&arguments, directory)?.arg(crashes).stdin(inheritance).spawn()?;
        self.start = Instant::now();
        Ok(self.process.insert(process).id())
    }

    /// Returns whether its process has ended.
    fn reap(&mut self, node: NodeId) -> bool {
        let Some(Ok(Some(exit))) = self.process.as_mut().map(std::process::Child::try_wait) else {
            return false;
        };
        let has_lasted = self.start.elapsed() > timing::IDLE_TIMEOUT;
        self.exits = [exit.code(), self.exits[0].filter(|_| !has_lasted)];
        // A child that exits by itself is failing. One that was killed may be perfectly well.
        let was_stopped = exit.signal() == Some(Signal::TERM.as_raw());
        if self.start.elapsed() >= STABLE_TIME || was_stopped || exit.signal() == Some(Signal::KILL.as_raw())
        {
            self.back_off = Duration::ZERO;
        }
        if exit.code() == Some(REPLACED) {
            // Its rival may be about to stop, for its name or for another group. Both must not.
            self.back_off = MAX_BACK_OFF.mul_f64(rand::random_range(1.0..1.5));
        }
        if !was_stopped {
            tracing::warn!(%node, role = %self.role, %exit, "restarting a process in {:?}", self.back_off);
        }
        let earlier = if self.start.elapsed() < Report::SETTLING_TIME { self.crashes } else { 0 };
        self.crashes = if was_stopped { 0 } else { earlier.saturating_add(1) };
        self.process = None;
        self.start = Instant::now() + self.back_off;
        self.back_off = (self.back_off * 2).clamp(REVIEW_INTERVAL, MAX_BACK_OFF);
        true
    }
}

/// How a child tells why it has stopped.
pub fn exit_code(fatal: &Fatal) -> i32 {
    match &*fatal.0 {
        protocol::FORKED => FORKED,
        consensus::SUPERSEDED | consensus::PUT_BACK => SUPERSEDED,
        consensus::REPLACED => REPLACED,
        _ => 1,
    }
}

/// How to start a child. It dies with the thread that does so.
pub fn command(arguments: &[&str], directory: &Directory) -> std::io::Result<Command> {
    // The path that we were started by, so that a restart picks up a new version.
    let mut command = Command::new(std::env::current_exe()?.to_string_lossy().trim_end_matches(" (deleted)"));
    command.args(arguments).args(["--supervisor", &std::process::id().to_string()]);
    command.arg("--dir").arg(directory.path()).stdout(Stdio::null());
    Ok(command)
}

/// What a child does first.
pub fn depend_on(supervisor: i32) -> Result<()> {
    runtime::abort_on_panic(governor::is_governed);
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(rustix::process::getppid() == Pid::from_raw(supervisor), "the supervisor is gone");
    Ok(())
}
