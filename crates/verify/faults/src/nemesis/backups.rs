//! Takes backups while the faults strike, and afterwards restores each into a new cluster that is already serving.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use client::{Connection, Url, within};
use jiff::Timestamp;
use rustix::process::{Pid, Signal, kill_process_group};

use super::RECOVERY_SECONDS;
use super::cluster::{Status, ledgerline, output};
use crate::check::{Promise, Violation};
use crate::history::{Backup, Event, Span, Tables, Writer};
use crate::recorder::read_tables;

/// A run takes one backup for each time that it lasts this long, up to [`MOST_BACKUPS`].
const SECONDS_PER_BACKUP: u32 = 30;
const MOST_BACKUPS: u32 = 4;
/// `restore --until` may also give what was committed up to this much later.
const OVERSHOOT_MICROS: u64 = 1_000_000;
const RECOVERY: Duration = Duration::from_secs(RECOVERY_SECONDS as u64);
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// A backup whose command has succeeded.
pub struct Taken {
    number: u32,
    directory: PathBuf,
    span: Span,
    /// The moment to restore, of a continuous backup.
    until: Option<Timestamp>,
}

/// Spreads the backups over a run of `seconds`. A fault may fail one, which is then begun again.
pub fn take(disk: &Path, root: &Path, seconds: u32, writer: &Writer) -> Result<Vec<Taken>> {
    let (began, duration) = (Instant::now(), Duration::from_secs(seconds.into()));
    let (count, mut taken) = ((seconds / SECONDS_PER_BACKUP).min(MOST_BACKUPS), Vec::new());
    for number in 1..=count {
        std::thread::sleep((duration * number / (count + 1)).saturating_sub(began.elapsed()));
        let directory = root.join(format!("backup-{number}"));
        loop {
            let mut command = ledgerline("backup")?;
            command.args(["--threads", "1", "--dir"]).arg(disk).arg("--to").arg(&directory);
            let start = writer.now();
            match output(command) {
                Ok(_) => {
                    break taken.push(Taken { number, directory, span: start..writer.now(), until: None });
                }
                Err(error) if began.elapsed() > duration + RECOVERY => {
                    let evidence = format!("no backup succeeds, long after the last fault: {error:#}");
                    break writer
                        .write(&Event::Violation(Violation { promise: Promise::Recovers, evidence }))?;
                }
                Err(_) => _ = fs::remove_dir_all(&directory),
            }
            std::thread::sleep(RETRY_PAUSE);
        }
    }
    Ok(taken)
}

/// Keeps a continuous backup for a run of `seconds`, and picks moments in it. The command is killed after each of them,
/// and started again whenever it has ended.
pub fn follow(disk: &Path, root: &Path, seconds: u32, writer: &Writer) -> Result<Vec<Taken>> {
    let (began, duration, directory) =
        (Instant::now(), Duration::from_secs(seconds.into()), root.join("continuous"));
    let start = || {
        let mut command = ledgerline("backup")?;
        command.args(["--follow", "--threads", "1", "--dir"]).arg(disk).arg("--to").arg(&directory);
        anyhow::Ok(command.stdout(Stdio::null()).spawn()?)
    };
    let (mut follower, mut taken) = (start()?, Vec::new());
    for number in 1..=MOST_BACKUPS {
        let mut moment = None;
        // First it is to be that time, and then the backup is to get past it.
        let is_stored = loop {
            std::thread::sleep(RETRY_PAUSE);
            if follower.try_wait()?.is_some() {
                follower = start()?;
            }
            match moment {
                _ if began.elapsed() > duration + RECOVERY => break false,
                None if began.elapsed() >= duration * number / (MOST_BACKUPS + 1) => {
                    moment = Some((writer.now(), Timestamp::now()));
                }
                Some((_, time)) => match can_restore(&directory, time) {
                    Ok(()) => break true,
                    // It says that it cannot tell that moment, which it may. Another is picked.
                    Err(error) if ["stood still", "begins only"].iter().any(|it| error.contains(it)) => {
                        moment = None
                    }
                    Err(_) => {}
                },
                None => {}
            }
        };
        _ = follower.kill();
        follower.wait()?;
        let Some((start, time)) = moment.filter(|_| is_stored) else {
            let evidence = "the continuous backup does not go on, long after the last fault".to_owned();
            writer.write(&Event::Violation(Violation { promise: Promise::Recovers, evidence }))?;
            break;
        };
        let (number, span) = (MOST_BACKUPS + number, start..start + OVERSHOOT_MICROS);
        taken.push(Taken { number, directory: directory.clone(), span, until: Some(time) });
    }
    let mut stop = ledgerline("backup")?;
    stop.args(["--stop", "--dir"]).arg(disk).arg("--to").arg(&directory);
    // A fault may be under way, and a slot that is left costs only disk.
    _ = output(stop);
    Ok(taken)
}

fn can_restore(backup: &Path, time: Timestamp) -> Result<(), String> {
    let check = || {
        let mut command = ledgerline("restore")?;
        command.args(["--check", "--until", &time.to_string(), "--from"]).arg(backup);
        output(command)
    };
    check().map(drop).map_err(|error| format!("{error:#}"))
}

impl Taken {
    /// Writes into the history what a cluster holds once this backup is restored into it.
    pub fn restore(&self, writer: &Writer) -> Result<()> {
        writer.write(&match self.restored_tables() {
            Ok(tables) => Event::Backup(Backup { span: self.span.clone(), tables }),
            Err(error) => {
                let evidence =
                    format!("{} could not be restored and read: {error:#}", self.directory.display());
                Event::Violation(Violation { promise: Promise::Backups, evidence })
            }
        })
    }

    fn restored_tables(&self) -> Result<Tables> {
        let cluster = NewCluster::start(
            self.directory.with_extension(format!("restored-{}", self.number)),
            self.number,
        )?;
        let url = cluster.await_gateway()?;
        // The gateway now has the empty catalog at hand, and must let go of it.
        persist(async || Connection::open(&url).await?.run("SELECT 1").await)?;
        let mut restore = cluster.command("restore", 0)?;
        restore.arg("--from").arg(&self.directory);
        restore.args(self.until.iter().flat_map(|time| ["--until".to_owned(), time.to_string()]));
        output(restore)?;
        persist(async || read_tables(&url).await)
    }
}

/// Repeats `ask` while it is told to retry.
fn persist<T>(ask: impl AsyncFn() -> client::Result<T>) -> Result<T> {
    let (runtime, began) =
        (tokio::runtime::Builder::new_current_thread().enable_all().build()?, Instant::now());
    loop {
        match runtime.block_on(within(RECOVERY, ask())) {
            Err(error) if error.is_retryable() && began.elapsed() < RECOVERY => {}
            answer => return Ok(answer?),
        }
    }
}

/// Three machines on loopback addresses, which no fault reaches. Dropping it ends and deletes them.
struct NewCluster {
    root: PathBuf,
    supervisors: Vec<Child>,
}

impl NewCluster {
    fn start(root: PathBuf, network: u32) -> Result<NewCluster> {
        fs::create_dir(&root)?;
        let hosts = [1, 2, 3].map(|number| format!("127.0.{network}.{number}"));
        let (mut planning, file) = (ledgerline("plan")?, root.join("cluster.toml"));
        planning.args(["--gateways", "1", "--journals", "1"]).args(&hosts);
        fs::write(&file, output(planning)?)?;
        let mut cluster = NewCluster { root, supervisors: Vec::new() };
        for verb in ["init", "run"] {
            for (machine, host) in hosts.iter().enumerate() {
                let mut command = cluster.command(verb, machine)?;
                command.args(["--host", host, "--file"]).arg(&file);
                match verb {
                    "init" => drop(output(command)?),
                    _ => cluster.supervisors.push(command.process_group(0).spawn()?),
                }
            }
        }
        Ok(cluster)
    }

    fn await_gateway(&self) -> Result<Url> {
        let mut command = self.command("status", 0)?;
        command.args(["--json", "--wait", &RECOVERY_SECONDS.to_string()]);
        let status: Status = serde_json::from_str(&output(command)?)?;
        status.urls().first().context("it has no gateway")?.parse().map_err(anyhow::Error::msg)
    }

    fn command(&self, verb: &str, machine: usize) -> Result<Command> {
        let mut command = ledgerline(verb)?;
        command.arg("--dir").arg(self.root.join(machine.to_string()));
        Ok(command)
    }
}

impl Drop for NewCluster {
    fn drop(&mut self) {
        for supervisor in &mut self.supervisors {
            _ = kill_process_group(Pid::from_child(supervisor), Signal::KILL);
            _ = supervisor.wait();
        }
        _ = fs::remove_dir_all(&self.root);
    }
}
