//! `ledgerline node`: one process in one role, as the supervisor starts it.

use crate::directory::{Directory, Place, Site};
use crate::ports;
use anyhow::{Context, Result};
use consensus::{Disk, FileDisk};
use protocol::{Fatal, Node, NodeId, NodeSpec, Role, Topology};
use runtime::{Access, Endpoint, Route};
use std::net::TcpListener;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

#[derive(clap::Args)]
pub struct Arguments {
    /// Only so that a list of processes shows it
    role: String,
    node: u64,
    #[arg(long)]
    supervisor: i32,
    /// How many of its processes in a row have just ended unasked
    #[arg(long, default_value_t = 0)]
    crashes: u32,
    #[command(flatten)]
    directory: Directory,
}

pub fn run(Arguments { role, node, supervisor, crashes, directory }: Arguments) -> Result<()> {
    crate::supervisor::depend_on(supervisor)?;
    runtime::note_crashes(crashes);
    let me = NodeId(node);
    let _span = tracing::error_span!("node", id = %me, %role).entered();
    let fatal = serve(me, &directory).with_context(|| format!("{role} {me} cannot start"))?;
    // Other threads may be stuck on the same broken disk, so nothing is unwound.
    tracing::error!("stopping: {fatal}");
    std::process::exit(crate::supervisor::exit_code(&fatal))
}

/// A gateway that ran out of file descriptors could let no superuser in, whatever it had reserved.
fn within_file_limit(max_connections: u16) -> u16 {
    /// For the sockets that have not logged in, and those to other nodes.
    const OTHER_FILES: u64 = 3072;
    let files = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    let room = files.saturating_sub(OTHER_FILES).max(files / 4).try_into().unwrap_or(u16::MAX);
    if room < max_connections {
        tracing::info!(files, room, "the limit on open files lowers the limit on connections");
    }
    max_connections.min(room)
}

fn serve(me: NodeId, directory: &Directory) -> Result<Fatal> {
    governor::recycle_small_blocks();
    let seed = directory.topology()?;
    // A supervisor starts its children from whichever binary is now at its path, so this may refuse.
    let site = directory.running()?.site;
    let switch = site.switch();
    let access = Access { route: switch.clone().map_or(site.route(), Route::Switch), ..site.access()? };
    let spec = seed.nodes.get(&me).context("it is not in the topology")?.clone();
    let listener = ports::listen(&access.route.locate(&spec.address))?;
    let data = directory.take_node(spec.role, me, seed.cluster)?;
    let pledging = directory.clone();
    runtime::keep_pledges(move |is_wanted| pledging.ask_for_pledge(is_wanted));
    runtime::log_long_turns();
    let share = Share::of(&seed, &site);
    let endpoint = Endpoint::member(me, listener, access).dialling_directly(runtime::direct_peers(spec.role));
    Ok(match spec.role {
        Role::Gateway => {
            // The supervisor keeps the port open across our restarts.
            let client_listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
            let local_listener =
                ports::listen_locally(directory.path(), client_listener.local_addr()?.port());
            let balancer_listener = site.balancer_address().and_then(|address| {
                ports::listen(&address)
                    .inspect_err(|error| tracing::warn!("for load balancers: {error:#}"))
                    .ok()
            });
            // On one machine no time goes to a network, and all roles compete for the same processors.
            let (beat_ms, nap_micros) = if switch.is_none() { (8, 700) } else { (3, 0) };
            let mut transactions = transaction::Config {
                machine: switch.map(|it| it.host),
                gateway: Some(me),
                proxy: Some(me),
                has_room: Some(governor::process_has_room),
                most_patience: Duration::from_millis(site.tuning.beat.unwrap_or(beat_ms).into()),
                longest_nap: Duration::from_micros(site.tuning.nap.unwrap_or(nap_micros).into()),
                ..Default::default()
            };
            transactions.subscriber.host = Some(me);
            let pins = site.tuning.pin || share.is_gateways && site.pins();
            gateway::run(gateway::Config {
                seat: match site.place {
                    // A copy of this directory is a cluster of its own.
                    Place::Loopback(_) => 0,
                    _ => crate::seat::seat(
                        &data,
                        Path::new("/"),
                        std::env::var(crate::seat::NAME_VARIABLE).ok(),
                    ),
                },
                guard: site
                    .credentials
                    .as_ref()
                    .map(|it| it.gateway_guard(site.host_rules()?, &seed))
                    .transpose()?,
                proxies: site.tuning.proxy_from.clone(),
                seed,
                endpoint,
                client_listener,
                balancer_listener,
                local_listener: local_listener.inspect_err(|error| tracing::info!("{error:#}")).ok(),
                workers: site.tuning.gateway_threads.map_or(share.gateway_workers, usize::from),
                memory_bytes: site
                    .tuning
                    .gateway_memory
                    .map_or(share.gateway_memory_bytes, |megabytes| (megabytes as usize) << 20),
                cache_bytes: site.tuning.gateway_cache.map(|megabytes| (megabytes as usize) << 20),
                max_sessions: within_file_limit(site.tuning.max_connections),
                // The switch has the first.
                first_core: pins.then_some(1),
                transactions,
                pack_file: storage::rocks::pack_file,
            })
        }
        Role::Checker => drive(
            checker::Checker::new(seed, rand::random(), Default::default()),
            endpoint.with_stand_in_for(Role::Sequencer)?,
        ),
        Role::Journal => {
            let disk = open_log(&data)?;
            drive(journal::Journal::open(me, seed, disk, Default::default())?, endpoint)
        }
        Role::Sequencer => {
            let disk = open_log(&data)?;
            let config = placement::Config::with_range_bytes(u64::from(site.tuning.range_size) << 20);
            let config = placement::Config { other_ports: site.other_ports(), ..config };
            let placement = placement::Placement::new(me, seed.clone(), config);
            let visitor = endpoint.reporting_visitor();
            // On a thread of its own, so that no cut waits for a plan.
            std::thread::Builder::new().name("placement".into()).spawn(|| drive(placement, visitor))?;
            let calls_roll = matches!(site.place, Place::Machine { .. });
            let config = sequencer::Config { calls_roll, ..Default::default() };
            let replica = sequencer::Sequencer::open(me, seed, disk, config)?;
            drive(router::Spare::new(replica, Default::default()), endpoint)
        }
        Role::Router => {
            let memory_bytes = u64::from(site.tuning.router_memory) << 20;
            let config =
                router::Config { memory_bytes, run_aside: run_on_replay_thread, ..Default::default() };
            drive(router::Router::new(me, seed, config), endpoint)
        }
        Role::Storage => {
            let tuning = &site.tuning;
            let memory_bytes = tuning
                .storage_memory
                .map_or(share.storage_memory_bytes, |megabytes| (megabytes as usize) << 20);
            let config = storage::Config {
                cache_bytes: memory_bytes / 2,
                write_buffer_bytes: storage::rocks::write_buffer_bytes(memory_bytes / 2),
                copy_bytes_per_second: u64::from(tuning.copy_rate) << 20,
                row_log_bytes: u64::from(tuning.slot_disk) << 20,
                snapshot_lifetime: Duration::from_secs(60 * u64::from(tuning.snapshot_lifetime)),
                ..Default::default()
            };
            let engine = storage::rocks::Rocks::open(&data, memory_bytes - config.cache_bytes)?;
            let (was_damaged, engine) = (engine.was_damaged, engine.with_scanners(share.storage_scanners));
            drive(
                storage::Storage::new(me, seed, engine, config).after_corruptions(was_damaged.into()),
                endpoint,
            )
        }
    })
}

fn open_log(data: &Path) -> Result<Box<FileDisk>> {
    runtime::watch_disk(data.to_owned())?;
    let (disk, memory) = (FileDisk::open(data)?, std::io::stdin().as_fd().try_clone_to_owned()?);
    // Only a file in memory has seals. A supervisor of an earlier version passes none.
    let is_memory = rustix::fs::fcntl_get_seals(&memory).is_ok();
    Ok(Box::new(if is_memory { disk.witnessed_in(memory.into()) } else { disk }))
}

fn drive(node: impl Node, endpoint: Endpoint) -> Fatal {
    runtime::block_on(runtime::drive(node, endpoint))
}

/// Gives the Raft replicas that are `here` their first state. A replica that never
/// got it, or has lost it, takes part in nothing until it has caught up with its peers.
pub fn format(directory: &Directory, topology: &Topology, here: impl Fn(&NodeSpec) -> bool) -> Result<()> {
    let has_log = |spec: &NodeSpec| matches!(spec.role, Role::Journal | Role::Sequencer);
    for (&node, spec) in topology.nodes.iter().filter(|(_, spec)| has_log(spec) && here(spec)) {
        let mut disk = FileDisk::open(directory.take_node(spec.role, node, topology.cluster)?)?;
        match spec.role {
            // An earlier try was interrupted after this one.
            _ if !disk.files()?.is_empty() => {}
            Role::Journal => journal::format(&mut disk, topology, node)?,
            _ if topology.sequencer.contains(&node) => sequencer::format(&mut disk, topology, node)?,
            // A spare starts empty.
            _ => {}
        }
    }
    Ok(())
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// What one process may use of a host that it shares with others.
struct Share {
    /// The host runs nothing that needs a whole core but its gateway.
    is_gateways: bool,
    gateway_workers: usize,
    gateway_memory_bytes: usize,
    storage_memory_bytes: usize,
    storage_scanners: usize,
}

impl Share {
    fn of(topology: &Topology, site: &Site) -> Share {
        let roles: Vec<_> =
            topology.nodes.values().filter(|it| site.runs(&it.machine)).map(|it| it.role).collect();
        let count = |role| roles.iter().filter(|it| **it == role).count().max(1);
        // Even on a machine of their own, the rest goes to the network and to clients beside them.
        let gateway_cores = if roles.contains(&Role::Storage) { cores() / 2 } else { cores() * 3 / 4 };
        Share {
            is_gateways: roles.iter().all(|role| matches!(role, Role::Gateway | Role::Journal)),
            gateway_workers: (gateway_cores / count(Role::Gateway)).max(1),
            gateway_memory_bytes: (memory_bytes() / 2 / count(Role::Gateway)).max(512 << 20),
            storage_memory_bytes: (memory_bytes() / 3 / count(Role::Storage)).max(32 << 20),
            // Two even on one core, since one may be waiting for the disk.
            storage_scanners: (cores() / count(Role::Storage)).clamp(2, 8),
        }
    }
}

/// The host's memory, or the lowest limit of our control groups.
fn memory_bytes() -> usize {
    let system = rustix::system::sysinfo();
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let versions = [("0::/", "", "memory.max"), (":memory:/", "memory", "memory.limit_in_bytes")];
    let limits = versions.into_iter().flat_map(|(marker, hierarchy, file)| {
        let group = groups.lines().find_map(|line| Some(line.split_once(marker)?.1)).unwrap_or_default();
        Path::new(group).ancestors().filter_map(move |group| {
            let path = Path::new("/sys/fs/cgroup").join(hierarchy).join(group).join(file);
            std::fs::read_to_string(path).ok()?.trim().parse().ok()
        })
    });
    limits.fold(system.totalram as usize * system.mem_unit as usize, usize::min)
}

/// The thread starts with the first job. A router has only one job at a time, which bounds the queue.
fn run_on_replay_thread(job: Box<dyn FnOnce() + Send>) {
    type Jobs = mpsc::Sender<Box<dyn FnOnce() + Send>>;
    static JOBS: LazyLock<Jobs> = LazyLock::new(|| {
        let (sender, jobs): (Jobs, _) = mpsc::channel();
        _ = std::thread::Builder::new()
            .name("replay".into())
            .spawn(|| jobs.into_iter().for_each(|job| job()));
        sender
    });
    // With no thread to be had, it is better late than never.
    if let Err(mpsc::SendError(job)) = JOBS.send(job) {
        job();
    }
}
