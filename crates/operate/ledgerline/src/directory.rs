//! The directory of one supervisor: a machine's, or that of a whole cluster on one host.
//!
//! ```text
//! lock                 held by the supervisor
//! topology             the newest that was seen, from which every process starts, and the format of the directory
//! topology.spare       the same again, in case one is damaged
//! machine.json         which machine of many this is
//! founder              only from `init` until the cluster is founded
//! replaced             only once the cluster has gone on without this directory
//! pledge               while `upgrade` has this machine refuse the older release
//! removed-hosts        the machines whose keys are refused, once there are any
//! running.json         what the supervisor runs, for its children and for the other commands
//! running.spare        the same as of the last start, synced, in case a loss of power has emptied the other
//! unfinished-restore   only while a backup is being loaded
//! restore-keys/        the credentials of the cluster that loads it
//! .s.PGSQL.5432        a gateway's Unix socket
//! journal-7/ …         one directory for each node, with a label that says whose it is
//! ```
//!
//! Invariant: `topology` is written last when a cluster is created, and replaced atomically. A
//! directory that has it is never bootstrapped again.

mod ownership;
mod pledge;
mod topology_file;

pub use self::topology_file::WAYS_TO_UPGRADE;
pub use ownership::{MachineAddress, Mark};

use crate::credentials::Credentials;
use crate::{durable, privacy};
use anyhow::{Context, Result, bail, ensure};
use protocol::{NodeId, Role};
use runtime::{Access, Loopback, Route, SwitchAddress};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// How long a supervisor that was just killed may take to let go of its lock and its ports.
const HANDOVER_TIME: Duration = Duration::from_secs(2);
const TOPOLOGY_FILES: [&str; 2] = ["topology", "topology.spare"];

#[derive(Clone, clap::Args)]
pub struct Directory {
    /// The directory that holds the cluster's data, or this machine's share of it
    #[arg(long = "dir", value_name = "DIR", value_parser = |text: &str| std::path::absolute(text))]
    root: PathBuf,
}

/// Which nodes a supervisor runs, and how they are reached.
#[derive(Clone, Serialize, Deserialize)]
pub struct Site {
    pub place: Place,
    pub credentials: Option<Credentials>,
    #[serde(default)]
    pub tuning: Tuning,
    /// The file of [`crate::removals`]. A cluster on one host has none.
    #[serde(default)]
    pub removed_hosts: Option<PathBuf>,
}

/// What only the operator knows about a machine.
#[derive(Clone, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Tuning {
    /// How many packets a second, in and out together, this machine can take before they queue
    #[arg(long, value_name = "N", default_value_t = Tuning::default().packets, value_parser = clap::value_parser!(u32).range(1..))]
    pub packets: u32,
    /// Keep the switch and each of a gateway's threads to a core, even in a container or beside storage [default: on a
    /// machine of a cluster that has four cores or more]
    #[arg(long)]
    pub pin: bool,
    /// Keep no thread to a core, for a machine that runs much else
    #[arg(long, conflicts_with = "pin")]
    pub no_pin: bool,
    // It sends under half of a load's bytes, for about 1.5 ms a MB of the sender's thread. It is off because on a fast network
    // that costs more than it saves. Turn it on where a machine carries less than about 5 Gbit/s: journal/three-terabytes.md.
    /// Compress large messages to other machines, which makes loads quicker on a slow network
    #[arg(long)]
    pub compress: bool,
    /// The threads that run each gateway's sessions. Fewer and busier ones take less processor time for the same work [default: half of the cores beside storage, and three quarters otherwise]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub gateway_threads: Option<u16>,
    /// The most memory that each gateway may use [default: they share half of the machine's]
    #[arg(long, value_name = "MB", value_parser = clap::value_parser!(u32).range(256..))]
    pub gateway_memory: Option<u32>,
    /// The memory that each gateway may fill with rows of the tables that it reads most. With 0 it keeps none [default: an eighth of its memory, up to 2048]
    #[arg(long, value_name = "MB")]
    pub gateway_cache: Option<u32>,
    /// The longest that a busy gateway lets a commit wait for others to share its syncs. A read waits half as long [default: 8 on one machine, 3 on several]
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u32).range(..=16))]
    pub beat: Option<u32>,
    /// The longest that a thread of a busy gateway sleeps through its clients' messages, to take them in together [default: 700 on one machine, 0 on several]
    // Naps save processor time at moderate load, and lengthen each step of a transaction. Between machines the network
    // has used up the time for that, so turn them on there only if latency is ample. See journal/the-beat.md.
    #[arg(long, value_name = "MICROSECONDS", value_parser = clap::value_parser!(u32).range(..=4000))]
    pub nap: Option<u32>,
    /// The memory that each storage process uses for caches and write buffers [default: they share a third of the machine's]
    #[arg(long, value_name = "MB", value_parser = clap::value_parser!(u32).range(32..))]
    pub storage_memory: Option<u32>,
    /// The memory for each router's buffers. A quarter holds the newest changes, which should last for two seconds of a load
    #[arg(long, value_name = "MB", default_value_t = Tuning::default().router_memory, value_parser = clap::value_parser!(u32).range(256..))]
    pub router_memory: u32,
    /// How fast each storage process may copy ranges from others, in MB a second
    #[arg(long, value_name = "MB", default_value_t = Tuning::default().copy_rate, value_parser = clap::value_parser!(u32).range(1..))]
    pub copy_rate: u32,
    /// A range that takes more disk than this is split. Give the sequencer's machines the same
    #[arg(long, value_name = "MB", default_value_t = Tuning::default().range_size, value_parser = clap::value_parser!(u32).range(1..))]
    pub range_size: u32,
    /// How old a snapshot that is in use may get, such as that of a pg_dump or a backup
    #[arg(long, value_name = "MINUTES", default_value_t = Tuning::default().snapshot_lifetime, value_parser = clap::value_parser!(u32).range(5..))]
    pub snapshot_lifetime: u32,
    /// The most disk that each storage process spends on changes that a replication slot's consumer has yet to take
    #[arg(long, value_name = "MB", default_value_t = Tuning::default().slot_disk, value_parser = clap::value_parser!(u32).range(1..))]
    pub slot_disk: u32,
    /// The most sessions that each gateway keeps. The last three are for superusers
    #[arg(long, value_name = "N", default_value_t = Tuning::default().max_connections, value_parser = clap::value_parser!(u16).range(1..=i64::from(gateway::MOST_SESSIONS)))]
    pub max_connections: u16,
    /// Who may log in from where, in the format of pg_hba.conf. Changes to the file count within a second [default: anybody, with a password]
    #[arg(long, value_name = "FILE", requires = "credentials", value_parser = |text: &str| std::path::absolute(text))]
    pub host_rules: Option<PathBuf>,
    /// The addresses or networks of load balancers that name their clients by the PROXY protocol. They then must [default: none]
    #[arg(long, value_name = "NETWORK,…", value_delimiter = ',')]
    pub proxy_from: Vec<login::Network>,
}

impl Default for Tuning {
    /// For a small virtual machine.
    fn default() -> Tuning {
        let storage = storage::Config::default();
        Tuning {
            storage_memory: None,
            copy_rate: (storage.copy_bytes_per_second >> 20) as u32,
            range_size: (placement::Config::default().most_range_bytes >> 20) as u32,
            snapshot_lifetime: (storage.snapshot_lifetime.as_secs() / 60) as u32,
            slot_disk: (storage.row_log_bytes >> 20) as u32,
            packets: 21_000,
            router_memory: (router::Config::default().memory_bytes >> 20) as u32,
            pin: false,
            no_pin: false,
            compress: false,
            gateway_threads: None,
            gateway_memory: None,
            gateway_cache: None,
            beat: None,
            nap: None,
            max_connections: 30_000,
            host_rules: None,
            proxy_from: Vec::new(),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Place {
    /// All the nodes, each on a pretend machine of its own.
    Loopback(Loopback),
    Machine {
        host: String,
        client_port: u16,
        /// Absent if the supervisor is of an older version than this process.
        balancer_port: Option<u16>,
        /// Likewise.
        console_port: Option<u16>,
        switch_port: u16,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Running {
    pub site: Site,
    pub console: String,
    pub pids: BTreeMap<u64, u32>,
    pub urls: BTreeMap<u64, String>,
    #[serde(default)]
    pub audit: Option<crate::audit::Relay>,
}

impl Site {
    /// Whether busy threads keep to their cores.
    pub fn pins(&self) -> bool {
        let is_apart = matches!(&self.place, Place::Machine { host, .. } if !crate::ports::is_loopback(host));
        self.tuning.pin || !self.tuning.no_pin && is_apart && runtime::has_own_cores()
    }

    pub fn runs(&self, machine: &str) -> bool {
        match &self.place {
            Place::Loopback(_) => true,
            Place::Machine { host, .. } => host == machine,
        }
    }

    /// Where clients and browsers find it.
    pub fn host(&self) -> &str {
        match &self.place {
            Place::Loopback(_) => "127.0.0.1",
            Place::Machine { host, .. } => host,
        }
    }

    /// Those that every machine uses for something other than nodes.
    pub fn other_ports(&self) -> Vec<u16> {
        let Place::Machine { client_port, balancer_port, console_port, .. } = self.place else {
            return Vec::new();
        };
        [Some(client_port), balancer_port, console_port].into_iter().flatten().collect()
    }

    /// Where its gateway answers load balancers. On loopback all gateways share one host, so there is no such place.
    pub fn balancer_address(&self) -> Option<String> {
        let Place::Machine { host, balancer_port: Some(port), .. } = &self.place else { return None };
        Some(format!("{host}:{port}"))
    }

    /// Processes that share a host with all the others need none.
    pub fn switch(&self) -> Option<SwitchAddress> {
        let Place::Machine { host, switch_port, .. } = &self.place else { return None };
        Some(SwitchAddress { host: host.clone(), port: *switch_port })
    }

    /// Never through the switch, so that commands work when it does not.
    pub fn route(&self) -> Route {
        match self.place {
            Place::Loopback(loopback) => Route::Loopback(loopback),
            Place::Machine { .. } => Route::Direct,
        }
    }

    pub fn host_rules(&self) -> Result<Option<login::HostRules>> {
        Ok(self.tuning.host_rules.as_deref().map(login::HostRules::open).transpose()?)
    }

    pub fn access(&self) -> Result<Access> {
        let security = self.credentials.as_ref().map(|it| it.security(self.removed_hosts.clone()));
        let security = security.transpose()?.unwrap_or_default();
        Ok(Access { route: self.route(), security, compresses: self.tuning.compress })
    }
}

impl Directory {
    pub fn new(root: PathBuf) -> Directory {
        Directory { root }
    }

    /// The one that a command's `--dir` names.
    pub fn named_in(options: &clap::ArgMatches) -> Option<Directory> {
        ["root", "dir"].into_iter().find_map(|id| options.try_get_one(id).ok()?).cloned().map(Directory::new)
    }

    pub fn path(&self) -> &Path {
        &self.root
    }

    pub fn node(&self, role: Role, node: NodeId) -> PathBuf {
        self.root.join(format!("{role}-{}", node.0))
    }

    /// Creates the directory if need be, and keeps other supervisors out until the file is dropped.
    pub fn lock(&self) -> Result<File> {
        let create =
            || durable::create_dir_all(&self.root).and_then(|()| File::create(self.root.join("lock")));
        let file = create().with_context(|| format!("cannot write in {}", self.root.display()))?;
        if after_handover(|| file.try_lock()).is_err() {
            bail!("{} is in use by another ledgerline", self.root.display());
        }
        self.close_to_other_users()?;
        Ok(file)
    }

    /// Closes each of our entries, and with it all that is below. The directory itself is left alone if it is
    /// shared with other files, or if the operator lets others through to the socket without letting them look.
    fn close_to_other_users(&self) -> Result<()> {
        const LIST_OR_WRITE: u32 = 0o066;
        let mut is_shared = false;
        for entry in fs::read_dir(&self.root)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if is_our_entry(&name) {
                privacy::withhold(&self.root.join(name), privacy::ALL_BUT_OWNER);
            } else {
                is_shared |= name != "lost+found" && !name.starts_with(".s.PGSQL.");
            }
        }
        if !is_shared && privacy::mode_of(&self.root) & LIST_OR_WRITE != 0 {
            privacy::withhold(&self.root, privacy::ALL_BUT_OWNER);
        }
        Ok(())
    }

    pub fn is_supervised(&self) -> bool {
        File::open(self.root.join("lock")).is_ok_and(|file| file.try_lock_shared().is_err())
    }

    /// While this file exists, the cluster holds only part of a backup.
    pub fn unfinished_restore(&self) -> PathBuf {
        self.root.join("unfinished-restore")
    }

    pub fn removed_hosts(&self) -> PathBuf {
        self.root.join("removed-hosts")
    }

    pub fn restore_keys(&self) -> PathBuf {
        self.root.join("restore-keys")
    }

    /// Removes them, and the record of the run that used them.
    pub fn forget_restore_keys(&self) -> Result<()> {
        fs::remove_dir_all(self.restore_keys())?;
        Ok(fs::remove_file(self.root.join("running.json"))?)
    }

    pub fn has_cluster(&self) -> bool {
        TOPOLOGY_FILES.iter().any(|name| self.root.join(name).exists())
    }

    /// Deletes the disks of all nodes. The directory must have no cluster.
    pub fn remove_nodes(&self) -> Result<()> {
        assert!(!self.has_cluster(), "{} holds a cluster", self.root.display());
        for entry in fs::read_dir(&self.root)? {
            let entry = entry?;
            if is_data(&entry.file_name().to_string_lossy()) {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }

    /// Refuses a directory with files that might be someone's data.
    pub fn ensure_unused(&self) -> Result<()> {
        ensure!(
            !self.has_cluster() && !self.has_mark(Mark::Founder),
            "{} already holds a cluster",
            self.root.display()
        );
        for entry in fs::read_dir(&self.root)? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            ensure!(
                !is_data(&name),
                "{} holds {name} but no topology; empty it to start afresh",
                self.root.display()
            );
        }
        Ok(())
    }

    pub fn running(&self) -> Result<Running> {
        ensure!(
            !self.is_outdated(),
            "{} is still an older release's. {WAYS_TO_UPGRADE}",
            self.root.display()
        );
        let spare = || anyhow::Ok(serde_json::from_slice(&fs::read(self.root.join("running.spare"))?)?);
        let read = || serde_json::from_slice(&fs::read(self.root.join("running.json"))?).or_else(|_| spare());
        read().with_context(|| format!("no cluster has been started in {}", self.root.display()))
    }

    pub fn save_running(&self, running: &Running) -> Result<()> {
        self.replace("running.json", &serde_json::to_vec_pretty(running)?, |_| Ok(()))
    }

    pub fn save_spare_of_running(&self, running: &Running) -> Result<()> {
        self.replace("running.spare", &serde_json::to_vec_pretty(running)?, File::sync_all)
    }

    fn replace(&self, name: &str, bytes: &[u8], sync: fn(&File) -> std::io::Result<()>) -> Result<()> {
        let (draft, path) = (self.root.join(format!("{name}.new")), self.root.join(name));
        let write = || {
            durable::create_dir_all(&self.root)?;
            let mut file = File::create(&draft)?;
            file.write_all(bytes)?;
            sync(&file)?;
            fs::rename(&draft, &path)?;
            sync(&File::open(&self.root)?)
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn is_data(name: &str) -> bool {
    ["journal-", "sequencer-", "storage-"].iter().any(|role| name.starts_with(role))
}

/// Whether `name` is one of the files, or a node's directory, at the head of this module.
fn is_our_entry(name: &str) -> bool {
    let is_role = |text| ["gateway", "checker", "journal", "sequencer", "router", "storage"].contains(&text);
    let is_node = name.rsplit_once('-').is_some_and(|(role, id)| is_role(role) && id.parse::<u64>().is_ok());
    let files = [
        "lock",
        "machine.json",
        "founder",
        "replaced",
        pledge::FILE,
        "removed-hosts",
        "running.json",
        "running.spare",
        "unfinished-restore",
        "restore-keys",
    ];
    is_node || files.iter().chain(&TOPOLOGY_FILES).any(|file| *file == name.trim_end_matches(".new"))
}

/// Tries to take something for as long as a dying predecessor might still hold it.
pub fn after_handover<T, E>(mut take: impl FnMut() -> Result<T, E>) -> Result<T, E> {
    let started = Instant::now();
    loop {
        match take() {
            Err(_) if started.elapsed() < HANDOVER_TIME => std::thread::sleep(Duration::from_millis(20)),
            outcome => return outcome,
        }
    }
}
