//! The faults, and what they may be aimed at.
//!
//! Invariant: a fault is over when `inflict` returns, and it damages the disk of at most one replica of anything.

use std::fmt;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use rand::{Rng, RngCore};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use super::cluster::{Cluster, Process, Status, output};
use super::network;

const SCALING_SECONDS: u32 = 10;
const FLURRY_BLOWS: usize = 60;
const BLOCK_BYTES: usize = 4096;
/// Long enough for the cluster to give a machine up for dead, and start replacing it.
const LONG_OUTAGE: Duration = Duration::from_secs(45);
/// Long enough for a gateway's sessions to lose their advisory locks.
const EXILE: Duration = Duration::from_secs(20);
/// Long enough for placement to relieve a starved machine.
const FAMINE: Duration = Duration::from_secs(15);
/// When, after `scale` is called, the groups' voters tend to change.
const MOVING_MS: Range<u64> = 500..4000;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// Nothing at all, for comparison
    Calm,
    /// SIGKILL, and back at once
    Restart,
    /// SIGKILL, and down for a while
    Kill,
    /// SIGSTOP
    Freeze,
    /// Killed, and its peers are not told that their connections are gone
    PowerOff,
    /// The same, for long enough to be given up on
    LongOutage,
    /// Powered off, and its clients are not told either
    Unplug,
    /// Runs for only half of every few milliseconds
    Starve,
    /// Each process keeps pausing by itself, so that any message may be overtaken
    Stutter,
    /// Cut off from the other machines, both ways
    Isolate,
    /// The same, for long enough to lose its advisory locks
    Exile,
    /// Hears nothing, but is heard
    Deafen,
    /// Hears everything, but is not heard
    Mute,
    /// Cut off from one other machine
    CutLink,
    /// Loses a fifth of its packets
    Lossy,
    /// Comes back with nothing
    EmptyDisk,
    /// Comes back with an earlier copy of its disk
    OldDisk,
    /// One replica falls behind, a second loses its disk, and the only one that remembers pauses
    Amnesia,
    /// Comes back with a block of one file overwritten
    Corrupt,
    /// Runs out of space
    FullDisk,
    /// Dozens of kills, pauses and cuts anywhere, each landing in the recovery from the last
    Flurry,
    /// A flurry while the cluster grows or shrinks
    Reshape,
    /// Loses its disk while the cluster grows or shrinks
    ReshapeAndForget,
    /// Loses its disk while its Raft groups each replace another voter
    MoveAndForget,
    /// `ledgerline restart`, which drains each gateway
    RollingRestart,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Target {
    SequencerLeader,
    SequencerFollower,
    JournalLeader,
    JournalFollower,
    Router,
    Checker,
    Storage,
    Gateway,
    Switch,
    /// The switch of the sequencer's leader
    LeaderSwitch,
    Machine,
    /// A machine with a gateway
    GatewayMachine,
    /// The machine of the sequencer's leader
    LeaderMachine,
    /// More than the promises of availability cover, like all that follow. The answers must still be right
    TwoMachines,
    WholeSequencer,
    WholeJournal,
    WholeRange,
    Everything,
}

/// Either some processes, or whole machines with all of theirs.
pub struct Victim {
    pub processes: Vec<Process>,
    machines: Vec<usize>,
}

impl fmt::Display for Victim {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let names: Vec<_> = match self.machines.is_empty() {
            true => self
                .processes
                .iter()
                .map(|one| format!("{} {} on {}", one.role, one.node, one.machine))
                .collect(),
            false => self.machines.iter().map(|&machine| network::host(machine)).collect(),
        };
        formatter.write_str(&names.join(", "))
    }
}

impl Target {
    /// Whether it is no more than one machine.
    pub fn is_single(self) -> bool {
        use Target::*;
        !matches!(self, TwoMachines | WholeSequencer | WholeJournal | WholeRange | Everything)
    }

    pub fn choose(self, status: &Status, cluster: &Cluster, random: &mut SmallRng) -> Result<Victim> {
        let (role, leader) = match self {
            Target::SequencerLeader
            | Target::LeaderSwitch
            | Target::LeaderMachine
            | Target::WholeSequencer => ("sequencer", Some(true)),
            Target::SequencerFollower => ("sequencer", Some(false)),
            Target::JournalLeader | Target::WholeJournal => ("journal", Some(true)),
            Target::JournalFollower => ("journal", Some(false)),
            Target::Router => ("router", None),
            Target::Checker => ("checker", None),
            Target::Storage | Target::WholeRange => ("storage", None),
            _ => ("gateway", None),
        };
        let fits = |one: &&Process| one.role == role && leader.is_none_or(|leader| one.leader == leader);
        let chosen =
            status.processes.iter().filter(fits).choose(random).with_context(|| format!("no {self:?}"))?;
        let everywhere = 0..cluster.machines();
        let machines = match self {
            Target::Machine | Target::Switch => everywhere.choose_multiple(random, 1),
            Target::TwoMachines => everywhere.choose_multiple(random, 2),
            Target::Everything => everywhere.collect(),
            Target::LeaderMachine | Target::LeaderSwitch | Target::GatewayMachine => {
                vec![cluster.machine_of(chosen)]
            }
            _ => Vec::new(),
        };
        if matches!(self, Target::Switch | Target::LeaderSwitch) {
            return Ok(Victim {
                processes: vec![cluster.switch(machines[0], status)?],
                machines: Vec::new(),
            });
        }
        let range = chosen.ranges.choose(random);
        let is_hit = |one: &&Process| match self {
            _ if !machines.is_empty() => machines.contains(&cluster.machine_of(one)),
            Target::WholeSequencer | Target::WholeJournal => one.group == chosen.group,
            Target::WholeRange if range.is_some() => range.is_some_and(|range| one.ranges.contains(range)),
            _ => one.node == chosen.node,
        };
        Ok(Victim { processes: status.processes.iter().filter(is_hit).cloned().collect(), machines })
    }
}

impl Kind {
    pub fn targets(self) -> Vec<Target> {
        use Target::*;
        let with_disks = [SequencerLeader, SequencerFollower, JournalLeader, JournalFollower, Storage];
        match self {
            Kind::Restart | Kind::Kill | Kind::Freeze => Target::value_variants().to_vec(),
            Kind::Calm | Kind::LongOutage => vec![Machine],
            Kind::Exile | Kind::Unplug => vec![GatewayMachine],
            Kind::Starve => vec![SequencerFollower, Router, Checker, Machine, LeaderMachine],
            Kind::Stutter => vec![WholeSequencer, Everything],
            Kind::Amnesia => vec![WholeSequencer, WholeJournal, WholeRange],
            Kind::ReshapeAndForget | Kind::MoveAndForget => vec![Machine, LeaderMachine],
            Kind::Isolate | Kind::PowerOff => vec![Machine, LeaderMachine, TwoMachines],
            Kind::Deafen | Kind::Mute | Kind::CutLink | Kind::Lossy | Kind::FullDisk => {
                vec![Machine, LeaderMachine]
            }
            Kind::EmptyDisk | Kind::OldDisk => {
                with_disks.into_iter().chain([Machine, LeaderMachine]).collect()
            }
            Kind::Corrupt => with_disks.to_vec(),
            Kind::Flurry | Kind::Reshape | Kind::RollingRestart => vec![Everything],
        }
    }

    pub fn inflict(self, victim: &Victim, cluster: &mut Cluster, random: &mut SmallRng) -> Result<()> {
        // From well under to well over the two seconds that a read may wait, and now and then beyond the five
        // after which a commit is in doubt.
        let time_ms = if random.random_bool(0.2) { 6000..8000 } else { 1200..4000 };
        let time = Duration::from_millis(random.random_range(time_ms));
        let wait = || {
            sleep(time);
            Ok(())
        };
        let inside = &victim.machines[..];
        let outside: Vec<_> = (0..cluster.machines()).filter(|machine| !inside.contains(machine)).collect();
        let sever = |others: &[usize], percent| {
            network::drop_packets(inside, others, percent)?;
            network::drop_packets(others, inside, percent)
        };
        let (data, shelf, machines) = (victim.data(cluster), cluster.shelf(), cluster.machines());
        match self {
            Kind::Calm => wait()?,
            Kind::Restart => victim.while_down(cluster, || Ok(()))?,
            Kind::Kill => victim.while_down(cluster, wait)?,
            Kind::Freeze => victim.while_frozen(cluster, wait)?,
            Kind::PowerOff | Kind::LongOutage => {
                sever(&outside, 100)?;
                victim.while_down(cluster, || {
                    sleep(if self == Kind::LongOutage { LONG_OUTAGE } else { time });
                    network::heal(machines)
                })?;
            }
            Kind::Unplug => {
                // Its kernel has then acknowledged some requests, so that their clients only listen.
                victim.while_frozen(cluster, || network::unplug(inside[0]))?;
                victim.while_down(cluster, || wait().and_then(|()| network::plug_in_afresh(inside[0])))?;
            }
            Kind::Starve => {
                let time = if inside.is_empty() { time } else { FAMINE };
                let [stop, resume] = [Signal::STOP, Signal::CONT];
                flicker(time, 2..12, random, |is_on, _| {
                    victim.signal(cluster, if is_on { stop } else { resume })
                });
            }
            Kind::Stutter => flicker(time, 1..40, random, |is_on, random| match is_on {
                true => victim
                    .pids()
                    .filter(|_| random.random())
                    .for_each(|pid| _ = kill_process(pid, Signal::STOP)),
                false => victim.signal(cluster, Signal::CONT),
            }),
            Kind::Isolate => sever(&outside, 100).and_then(|()| wait())?,
            Kind::Exile => sever(&outside, 100).map(|()| sleep(EXILE))?,
            Kind::Deafen => network::drop_packets(&outside, inside, 100).and_then(|()| wait())?,
            Kind::Mute => network::drop_packets(inside, &outside, 100).and_then(|()| wait())?,
            Kind::CutLink => {
                let other = outside[random.random_range(..outside.len())];
                eprint!(" from {}", network::host(other));
                sever(&[other], 100).and_then(|()| wait())?;
            }
            Kind::Lossy => sever(&outside, 20).and_then(|()| wait())?,
            Kind::EmptyDisk => victim.forget(cluster, None)?,
            Kind::OldDisk => {
                victim.while_frozen(cluster, || copy(&data, &shelf))?;
                wait()?;
                victim.forget(cluster, Some(shelf))?;
            }
            Kind::Amnesia => amnesia(victim, cluster, time, random)?,
            Kind::Corrupt => victim.while_down(cluster, || corrupt(&data, random))?,
            Kind::FullDisk => fill_disk(victim, cluster, 2 * time)?,
            Kind::Flurry => flurry(victim, cluster, random)?,
            Kind::Reshape => {
                cluster.swap_files()?;
                let mut scaling = cluster.scale(SCALING_SECONDS)?.stderr(Stdio::null()).spawn()?;
                flurry(victim, cluster, random)?;
                network::heal(machines)?;
                scaling.wait()?;
            }
            Kind::ReshapeAndForget | Kind::MoveAndForget => {
                match self {
                    Kind::ReshapeAndForget => cluster.swap_files()?,
                    _ => move_voters(victim, cluster, random)?,
                }
                let kept = victim.keep_copy_or_not(cluster, random)?;
                let mut scaling = cluster.scale(SCALING_SECONDS)?.stderr(Stdio::null()).spawn()?;
                sleep(Duration::from_millis(random.random_range(MOVING_MS)));
                victim.forget(cluster, kept)?;
                scaling.wait()?;
            }
            // It is run as the recovery, since it breaks a promise if it fails.
            Kind::RollingRestart => {}
        }
        network::heal(machines)
    }
}

impl Victim {
    /// The directory of a victim that is one process or one machine.
    fn data(&self, cluster: &Cluster) -> PathBuf {
        self.machines
            .first()
            .map_or_else(|| cluster.data_of(&self.processes[0]), |&machine| cluster.disk(machine))
    }

    /// Decides whether it will come back with its disk as it is now, or with none.
    fn keep_copy_or_not(&self, cluster: &Cluster, random: &mut SmallRng) -> Result<Option<PathBuf>> {
        let kept = random.random::<bool>().then(|| cluster.shelf());
        eprint!(" ({} disk)", if kept.is_some() { "old" } else { "empty" });
        kept.iter().try_for_each(|shelf| self.while_frozen(cluster, || copy(&self.data(cluster), shelf)))?;
        Ok(kept)
    }

    fn forget(&self, cluster: &mut Cluster, kept: Option<PathBuf>) -> Result<()> {
        let data = self.data(cluster);
        self.while_down(cluster, || match kept {
            Some(copy) => replace(&data, &copy),
            None => Ok(fs::remove_dir_all(&data)?),
        })
    }

    fn while_down(&self, cluster: &mut Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        if !self.machines.is_empty() {
            cluster.switch_off(&self.machines)?;
            meanwhile()?;
            return cluster.switch_on(&self.machines);
        }
        // A supervisor that is stopped cannot restart its child.
        let supervisors = || self.processes.iter().map(|one| cluster.supervisor(cluster.machine_of(one)));
        supervisors().try_for_each(|supervisor| kill_process(supervisor, Signal::STOP))?;
        self.signal(cluster, Signal::KILL);
        while self.pids().any(is_running) {
            sleep(Duration::from_millis(2));
        }
        meanwhile()?;
        Ok(supervisors().try_for_each(|supervisor| kill_process(supervisor, Signal::CONT))?)
    }

    fn while_frozen(&self, cluster: &Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        self.signal(cluster, Signal::STOP);
        // A thread in the middle of a system call finishes it first.
        sleep(Duration::from_millis(50));
        meanwhile()?;
        self.signal(cluster, Signal::CONT);
        Ok(())
    }

    /// A process that has died by itself in the meantime is no reason to stop the test.
    fn signal(&self, cluster: &Cluster, signal: Signal) {
        match self.machines.is_empty() {
            true => self.pids().for_each(|pid| _ = kill_process(pid, signal)),
            false => {
                self.machines.iter().for_each(|&one| _ = kill_process_group(cluster.supervisor(one), signal))
            }
        }
    }

    fn pids(&self) -> impl Iterator<Item = Pid> {
        self.processes.iter().filter_map(|process| Pid::from_raw(process.pid?))
    }
}

fn flurry(everything: &Victim, cluster: &Cluster, random: &mut SmallRng) -> Result<()> {
    for _ in 0..FLURRY_BLOWS {
        let [one, other] = [(); 2].map(|()| random.random_range(0..cluster.machines()));
        let processes = network::processes(one)?.into_iter().filter(|pid| *pid != cluster.supervisor(one));
        let process = processes.choose(random);
        match random.random_range(0..10) {
            0..3 => _ = process.map(|pid| kill_process(pid, Signal::KILL)),
            3..5 => _ = process.map(|pid| kill_process(pid, Signal::STOP)),
            5..7 => network::drop_packets(&[one], &[other], 100)?,
            7..9 => everything.signal(cluster, Signal::CONT),
            _ => network::heal(cluster.machines())?,
        }
        sleep(Duration::from_millis(random.random_range(0..200)));
    }
    everything.signal(cluster, Signal::CONT);
    Ok(())
}

/// Turns something on and off for `time`, and leaves it off.
fn flicker(
    time: Duration,
    step_ms: Range<u64>,
    random: &mut SmallRng,
    mut turn: impl FnMut(bool, &mut SmallRng),
) {
    let began = Instant::now();
    while began.elapsed() < time {
        for is_on in [true, false] {
            turn(is_on, random);
            sleep(Duration::from_millis(random.random_range(step_ms.clone())));
        }
    }
}

/// Leaves a majority that knows nothing of the latest commits. It must neither elect a leader nor answer for them.
fn amnesia(group: &Victim, cluster: &mut Cluster, time: Duration, random: &mut SmallRng) -> Result<()> {
    let mut processes = group.processes.clone();
    processes.shuffle(random);
    let mut take = |count: usize| Victim {
        processes: processes.drain(..count.min(processes.len())).collect(),
        machines: Vec::new(),
    };
    let (forgetful, laggard, witnesses) = (take(1), take(1), take(usize::MAX));
    let kept = forgetful.keep_copy_or_not(cluster, random)?;
    laggard.signal(cluster, Signal::STOP);
    sleep(time);
    witnesses.signal(cluster, Signal::STOP);
    forgetful.forget(cluster, kept)?;
    // Thawed, it would find all that it had missed waiting in its socket.
    laggard.signal(cluster, Signal::KILL);
    sleep(time);
    witnesses.signal(cluster, Signal::CONT);
    Ok(())
}

/// Rewrites the cluster file, so that the sequencer and a journal each move a replica that is a peer of the victim's.
fn move_voters(victim: &Victim, cluster: &Cluster, random: &mut SmallRng) -> Result<()> {
    let all = cluster.await_health(super::RECOVERY_SECONDS)?.processes;
    let mut wanted = all.clone();
    for role in ["sequencer", "journal"] {
        let is_peer =
            |one: &Process| victim.processes.iter().any(|it| it.group == one.group && it.node != one.node);
        // The file only counts processes, and the newest of a kind is the one to go.
        let is_newest = |one: &Process| {
            !all.iter().any(|it| (&it.machine, &it.role) == (&one.machine, &one.role) && it.node > one.node)
        };
        let movers = wanted.iter_mut().filter(|one| one.role == role && is_peer(one) && is_newest(one));
        let Some(mover) = movers.choose(random) else { continue };
        let is_free = |host: &String| !all.iter().any(|it| it.machine == *host && it.group == mover.group);
        if let Some(host) = (0..cluster.machines()).map(network::host).filter(is_free).choose(random) {
            eprint!(" ({role} {} to {host})", mover.node);
            mover.machine = host;
        }
    }
    cluster.ask_for(&wanted)
}

/// A dead process that nobody has reaped is left with one thread, which is a zombie.
fn is_running(pid: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}

/// Moves the machine onto a file system in memory, shrinks that to what is in use, and later moves it back.
fn fill_disk(victim: &Victim, cluster: &mut Cluster, time: Duration) -> Result<()> {
    let (disk, shelf) = (victim.data(cluster), cluster.shelf());
    victim.while_down(cluster, || {
        fs::rename(&disk, &shelf)?;
        fs::create_dir(&disk)?;
        run("mount", &["-t", "tmpfs", "none"], &[&disk])?;
        copy(&shelf, &disk)?;
        Ok(fs::remove_dir_all(&shelf)?)
    })?;
    sleep(Duration::from_secs(1));
    victim.while_frozen(cluster, || {
        let used = run("df", &["--output=used", "--block-size=1"], &[&disk])?;
        let size = format!("remount,size={}", used.split_whitespace().last().unwrap_or_default());
        run("mount", &["-o", &size], &[&disk]).map(drop)
    })?;
    sleep(time);
    // With room again, the machine must come back by itself. Only then is it moved, which restarts it.
    run("mount", &["-o", "remount,size=50%"], &[&disk])?;
    if cluster.await_health(super::RECOVERY_SECONDS).is_err() {
        // Left as it is, so that the wait for recovery fails too, and says why.
        return Ok(());
    }
    victim.while_down(cluster, || {
        copy(&disk, &shelf)?;
        run("umount", &[], &[&disk])?;
        replace(&disk, &shelf)
    })
}

/// Overwrites one block that holds something, of a file that is not a log for people.
fn corrupt(directory: &Path, random: &mut SmallRng) -> Result<()> {
    let listing = run("find", &[], &[directory, "-type".as_ref(), "f".as_ref()])?;
    let mut blocks = Vec::new();
    for path in listing.lines().filter(|path| !path.contains("/LOG")) {
        let contents = fs::read(path)?;
        let in_use =
            (0..).zip(contents.chunks(BLOCK_BYTES)).filter(|(_, block)| block.iter().any(|byte| *byte != 0));
        // A few blocks of each file, so that the small files, which say what the large ones are, get their turn.
        blocks.extend(in_use.map(|(index, block)| (path, index, block.len())).choose_multiple(random, 4));
    }
    if let Some(&(path, index, length)) = blocks.choose(random) {
        let mut noise = vec![0; length];
        random.fill_bytes(&mut noise);
        eprint!(" (block {index} of {})", path.rsplit('/').next().unwrap_or(path));
        File::options().write(true).open(path)?.write_all_at(&noise, index * BLOCK_BYTES as u64)?;
    }
    Ok(())
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    run("cp", &["--archive", "--no-target-directory"], &[from, to]).map(drop)
}

fn replace(directory: &Path, replacement: &Path) -> Result<()> {
    fs::remove_dir_all(directory)?;
    Ok(fs::rename(replacement, directory)?)
}

fn run(program: &str, options: &[&str], paths: &[&Path]) -> Result<String> {
    let mut command = Command::new(program);
    command.args(options).args(paths);
    output(command)
}
