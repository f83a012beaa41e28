//! Network namespaces as machines, joined by a bridge.
//!
//! Invariant: nothing outlives the test or touches the host's network. It all happens inside private namespaces for
//! processes, mounts and the network, which the kernel takes down when the test ends, however it ends.
//!
//! Clients live on the bridge, and no partition cuts them off. A gateway that has lost the rest of the cluster
//! keeps being asked, which is when it might answer wrongly.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::Pid;

use super::cluster::output;

const INSIDE: &str = "LEDGERLINE_FAULTS_SANDBOX";

/// Replaces this process with the same command in new namespaces, unless that is where it is.
pub fn enter_sandbox() -> Result<()> {
    if std::env::var_os(INSIDE).is_some() {
        return shell(
            "mount -t tmpfs none /run && ip link set lo up && ip link add name fleet address 02:00:00:00:01:00 type bridge && \
             ip address add 10.99.0.254/24 dev fleet && ip link set fleet up",
        );
    }
    let mut command = Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        command.arg("--map-root-user");
    }
    command.args(["--net", "--mount", "--pid", "--mount-proc", "--kill-child"]);
    // The shell stays as the first process, to reap those whose supervisor was killed.
    command
        .args(["sh", "-c", "\"$@\"; exit $?", "sh"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1));
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    Err(command.env(INSIDE, "1").env("PATH", path).exec()).context("running unshare, from util-linux")
}

pub fn host(machine: usize) -> String {
    format!("10.99.0.{}", machine + 1)
}

pub fn plug_in(machine: usize) -> Result<()> {
    shell(&format!(
        "ip netns add m{machine} && ip link add name port{machine} type veth \
         peer name wire address 02:00:00:00:00:{machine:02x} netns m{machine} && \
         ip link set port{machine} master fleet up"
    ))?;
    let host = host(machine);
    shell_on(
        machine,
        &format!("ip link set lo up && ip address add {host}/24 dev wire && ip link set wire up"),
    )
}

/// From now on the machine sends nothing, not even to its clients.
pub fn unplug(machine: usize) -> Result<()> {
    shell(&format!("ip link delete port{machine}"))
}

/// Gives an unplugged machine, on which nothing runs, a network that remembers no connection.
pub fn plug_in_afresh(machine: usize) -> Result<()> {
    shell(&format!("ip netns delete m{machine}")).and_then(|()| plug_in(machine))
}

/// A command that will run on the machine. Add the program and its arguments.
pub fn on(machine: usize) -> Command {
    let mut command = Command::new("nsenter");
    command.arg(format!("--net=/run/netns/m{machine}"));
    command
}

pub fn processes(machine: usize) -> Result<Vec<Pid>> {
    let mut command = Command::new("ip");
    command.args(["netns", "pids", &format!("m{machine}")]);
    Ok(output(command)?.lines().filter_map(|line| Pid::from_raw(line.parse().ok()?)).collect())
}

/// Silently drops this share of the packets that `senders` send to `receivers`.
pub fn drop_packets(senders: &[usize], receivers: &[usize], percent: u8) -> Result<()> {
    let senders = senders.iter().map(|&machine| host(machine)).collect::<Vec<_>>().join(", ");
    let chance = if percent < 100 { format!("numgen random mod 100 < {percent}") } else { String::new() };
    let rules = format!(
        "nft 'add table ip faults; add chain ip faults input {{ type filter hook input priority 0; }}; \
         add rule ip faults input ip saddr {{ {senders} }} {chance} drop'"
    );
    receivers.iter().try_for_each(|&machine| shell_on(machine, &rules))
}

pub fn heal(machines: usize) -> Result<()> {
    (0..machines).try_for_each(|machine| shell_on(machine, "nft flush ruleset"))
}

fn shell(line: &str) -> Result<()> {
    let mut command = Command::new("sh");
    command.args(["-c", line]);
    output(command).map(drop)
}

fn shell_on(machine: usize, line: &str) -> Result<()> {
    let mut command = on(machine);
    command.args(["sh", "-c", line]);
    output(command).map(drop)
}
