//! The cluster under test, handled as an operator would: by `plan`, `init`, `run`, `status`, `scale` and the like.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::Url;
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};
use serde::Deserialize;

use super::network;

#[derive(Deserialize)]
pub struct Status {
    pub processes: Vec<Process>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Process {
    pub node: u64,
    pub role: String,
    pub group: Option<String>,
    pub ranges: Vec<String>,
    pub leader: bool,
    pub machine: String,
    pub pid: Option<i32>,
    pub url: Option<String>,
}

impl Status {
    pub fn urls(&self) -> Vec<String> {
        self.processes.iter().filter_map(|process| process.url.clone()).collect()
    }
}

pub struct Cluster {
    root: PathBuf,
    /// The cluster file in force, and the one that it takes turns with.
    files: [String; 2],
    /// Each leads a process group, which is the whole machine.
    supervisors: Vec<Child>,
}

impl Cluster {
    pub fn create(root: &Path, machines: usize, plans: [&str; 2]) -> Result<Cluster> {
        fs::create_dir_all(root).with_context(|| format!("creating {}", root.display()))?;
        let [first, second] = plans.map(|plan| {
            let mut planning = ledgerline("plan")?;
            planning
                .args(["--cluster", "fa17"])
                .args(plan.split_whitespace())
                .args((0..machines).map(network::host));
            output(planning)
        });
        let mut cluster =
            Cluster { root: root.to_owned(), files: [first?, second?], supervisors: Vec::new() };
        fs::write(cluster.file(), &cluster.files[0])?;
        (0..machines).try_for_each(network::plug_in)?;
        (0..machines).try_for_each(|machine| output(cluster.command(machine, "init")?).map(drop))?;
        cluster.supervisors = (0..machines).map(|machine| cluster.spawn(machine)).collect::<Result<_>>()?;
        Ok(cluster)
    }

    pub fn machines(&self) -> usize {
        self.supervisors.len()
    }

    pub fn machine_of(&self, process: &Process) -> usize {
        let machine = (0..self.machines()).find(|&machine| network::host(machine) == process.machine);
        machine.expect("status names only the machines of the cluster file")
    }

    pub fn disk(&self, machine: usize) -> PathBuf {
        self.root.join(network::host(machine))
    }

    pub fn data_of(&self, process: &Process) -> PathBuf {
        self.disk(self.machine_of(process)).join(format!("{}-{}", process.role, process.node))
    }

    /// A gateway's Unix socket, unless its path would be too long for one.
    pub fn socket(&self, gateway: &Url) -> Url {
        let (mut url, directory) = (gateway.clone(), self.root.join(&gateway.host).display().to_string());
        if directory.len() < 90 {
            url.host = directory;
        }
        url
    }

    /// The machine's switch, which `status` does not list. Its gateway has no other way out.
    pub fn switch(&self, machine: usize, status: &Status) -> Result<Process> {
        let is_switch = |pid: &i32| {
            let line = fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            line.split(|byte| *byte == 0).nth(1) == Some(b"switch")
        };
        let pid = network::processes(machine)?.iter().map(|pid| pid.as_raw_nonzero().get()).find(is_switch);
        ensure!(pid.is_some(), "{} has no switch", network::host(machine));
        let mut neighbours = status.processes.iter().filter(|process| self.machine_of(process) == machine);
        let url = neighbours.find_map(|process| process.url.clone());
        Ok(Process { role: "switch".into(), machine: network::host(machine), pid, url, ..Process::default() })
    }

    /// Where a copy of a disk may be kept.
    pub fn shelf(&self) -> PathBuf {
        self.root.join("shelf")
    }

    pub fn supervisor(&self, machine: usize) -> Pid {
        Pid::from_child(&self.supervisors[machine])
    }

    /// Kills all their processes at once, and returns when the last is gone.
    pub fn switch_off(&mut self, machines: &[usize]) -> Result<()> {
        machines
            .iter()
            .try_for_each(|&machine| kill_process_group(self.supervisor(machine), Signal::KILL))?;
        for &machine in machines {
            self.supervisors[machine].wait()?;
            // A dying process leaves its network before its last thread has closed its files.
            while test_kill_process_group(self.supervisor(machine)).is_ok()
                || !network::processes(machine)?.is_empty()
            {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    pub fn switch_on(&mut self, machines: &[usize]) -> Result<()> {
        for &machine in machines {
            self.supervisors[machine] = self.spawn(machine)?;
        }
        Ok(())
    }

    pub fn await_health(&self, seconds: u32) -> Result<Status> {
        let status = |arguments: &[&str]| {
            let mut command = ledgerline("status")?;
            command.args(arguments).arg("--dir").arg(self.disk(0));
            output(command)
        };
        match status(&["--json", "--wait", &seconds.to_string()]) {
            Ok(json) => Ok(serde_json::from_str(&json)?),
            Err(_) => anyhow::bail!(
                "not healthy after {seconds} s: {}",
                status(&[]).unwrap_or_else(|error| format!("{error:#}"))
            ),
        }
    }

    pub fn swap_files(&mut self) -> Result<()> {
        self.files.reverse();
        Ok(fs::write(self.file(), &self.files[0])?)
    }

    /// Writes a cluster file that asks for just these processes.
    pub fn ask_for(&self, processes: &[Process]) -> Result<()> {
        let line = |host| {
            let mut counts = BTreeMap::<_, usize>::new();
            let there = processes.iter().filter(|process| process.machine == host);
            there.for_each(|process| *counts.entry(&process.role).or_default() += 1);
            let counts = Vec::from_iter(counts.iter().map(|(role, count)| format!("{role} = {count}")));
            format!("  {{ host = {host:?}, run = {{ {} }} }},\n", counts.join(", "))
        };
        let (preamble, _) = self.files[0].split_once("machine = [").context("the plan names no machines")?;
        let lines: String = (0..self.machines()).map(network::host).map(line).collect();
        Ok(fs::write(self.file(), format!("{preamble}machine = [\n{lines}]\n"))?)
    }

    /// A command that makes the cluster what its file says, and fails if that takes longer than `seconds`.
    pub fn scale(&self, seconds: u32) -> Result<Command> {
        let mut command = Command::new("timeout");
        command.arg(seconds.to_string()).arg(std::env::current_exe()?).arg("scale");
        command.arg("--file").arg(self.file()).arg("--dir").arg(self.disk(0));
        Ok(command)
    }

    pub fn restart(&self, seconds: u32) -> Result<()> {
        let mut command = Command::new("timeout");
        command.arg(seconds.to_string()).arg(std::env::current_exe()?).arg("restart");
        command.arg("--dir").arg(self.disk(0));
        output(command).map(drop)
    }

    pub fn verify(&self) -> Result<String> {
        let mut command = ledgerline("verify")?;
        command.arg("--dir").arg(self.disk(0));
        output(command)
    }

    /// Every panic in the machines' logs. One means that the database itself found an invariant broken.
    pub fn panics(&self) -> Result<Vec<String>> {
        let mut panics = Vec::new();
        for machine in 0..self.machines() {
            let log = String::from_utf8_lossy(&fs::read(self.log(machine))?).into_owned();
            let lines: Vec<_> = log.lines().chain([""]).collect();
            let found = lines.windows(2).filter(|pair| pair[0].contains("panicked at"));
            panics.extend(found.map(|pair| format!("{}: {}", self.log(machine).display(), pair.join(" "))));
        }
        Ok(panics)
    }

    fn file(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    fn log(&self, machine: usize) -> PathBuf {
        self.root.join(format!("{}.log", network::host(machine)))
    }

    fn spawn(&self, machine: usize) -> Result<Child> {
        let log = File::options().create(true).append(true).open(self.log(machine))?;
        let mut command = self.command(machine, "run")?;
        Ok(command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0).spawn()?)
    }

    fn command(&self, machine: usize, verb: &str) -> Result<Command> {
        let mut command = network::on(machine);
        command.arg(std::env::current_exe()?).args([verb, "--insecure", "--host", &network::host(machine)]);
        command.arg("--file").arg(self.file()).arg("--dir").arg(self.disk(machine));
        Ok(command)
    }
}

pub fn ledgerline(verb: &str) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg(verb);
    Ok(command)
}

/// What the command printed. If it fails, all that it said is the error.
pub fn output(mut command: Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output().with_context(|| format!("starting {command:?}"))?;
    let [printed, complaint] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
    ensure!(output.status.success(), "{command:?} failed: {printed}{complaint}");
    Ok(printed)
}
