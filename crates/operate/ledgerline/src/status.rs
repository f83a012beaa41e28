//! `ledgerline status`: the cluster at a glance.

use crate::directory::{Directory, Place};
use crate::machine;
use anyhow::{Result, ensure};
use console::{Condition, Monitor, Process, Scope, Status};
use protocol::Role;
use runtime::Endpoint;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const MAX_PROBLEMS_SHOWN: usize = 12;
const MAX_SINGLE_POINTS_SHOWN: usize = 3;
/// When every node is silent at once, it is more likely that this machine has stalled than that they are gone.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    /// Print every process and its metrics, as JSON. Without --wait it then exits with 0, healthy or not
    #[arg(long)]
    json: bool,
    /// First wait this long for the cluster to be healthy, and fail if it is not [default: no wait]
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
}

pub fn run(Arguments { directory, json, wait }: Arguments) -> Result<()> {
    let deadline = Instant::now() + Duration::from_secs(wait.unwrap_or(0).into());
    while directory.running().is_err() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(100));
    }
    // Each `up` of a directory has other addresses, and the file may still be the last one's.
    let route = || directory.running().ok().map(|running| running.site.route().locate("127.0.0.1:1"));
    let mut status = loop {
        let first_route = route();
        let status = observe(&directory, async |monitor| {
            while Instant::now() < deadline && !monitor.status().healthy && route() == first_route {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Ok(monitor.status())
        })?;
        if route() == first_route {
            break status;
        }
    };
    add_local_knowledge(&mut status, &directory)?;
    crate::say(if json { serde_json::to_string_pretty(&status)? } else { summary(&status).join("\n") })?;
    ensure!(status.healthy || (json && wait.is_none()), "the cluster is not healthy");
    Ok(())
}

/// Runs `task` with a monitor that has heard from every node, and goes on listening.
pub fn observe<T>(directory: &Directory, task: impl AsyncFnOnce(&Monitor) -> Result<T>) -> Result<T> {
    let monitor = Monitor::new(directory.topology()?, Scope::Everyone);
    let endpoint = Endpoint::visitor(directory.running()?.site.access()?);
    let work = async {
        monitor.hear_everyone().await;
        task(&monitor).await
    };
    runtime::block_on(async {
        tokio::select! {
            outcome = work => outcome,
            fatal = runtime::drive(monitor.clone(), endpoint) => Err(fatal.into()),
        }
    })
}

pub async fn ensure_running(monitor: &Monitor) -> Result<()> {
    let answers = tokio::time::timeout(STALL_TIMEOUT, monitor.hear_anyone()).await.unwrap_or(false);
    ensure!(answers, "the cluster is not running, or none of it can be reached");
    Ok(())
}

/// The supervisor knows the id of a process that is too frozen to tell it.
fn add_local_knowledge(status: &mut Status, directory: &Directory) -> Result<()> {
    let mut running = directory.running()?;
    if !directory.is_supervised() {
        // It was killed, and the ids may by now be strangers'.
        running.pids.clear();
    }
    let route = running.site.route();
    for process in &mut status.processes {
        process.address = route.locate(&process.address);
        if running.site.runs(&process.machine) {
            process.pid = running.pids.get(&process.node.0).copied().or(process.pid);
            process.data_dir = Some(directory.node(process.role, process.node).display().to_string());
        }
        process.url = match running.site.place {
            _ if process.role != Role::Gateway => None,
            Place::Loopback(_) => running.urls.get(&process.node.0).cloned(),
            Place::Machine { client_port, .. } => Some(machine::url(&process.machine, client_port)),
        };
    }
    if matches!(running.site.place, Place::Loopback(_)) {
        // Its machines are only pretended, and all of them are lost with this one.
        status.single_points.clear();
    }
    status.console = Some(running.console);
    Ok(())
}

fn summary(status: &Status) -> Vec<String> {
    let mut lines =
        vec![format!("The cluster is {}.", if status.healthy { "healthy" } else { "NOT healthy" })];
    lines.extend(status.problems.iter().take(MAX_PROBLEMS_SHOWN).map(|problem| format!("  ! {problem}")));
    if status.problems.len() > MAX_PROBLEMS_SHOWN {
        lines.push(format!("  ! and {} more", status.problems.len() - MAX_PROBLEMS_SHOWN));
    }
    lines.extend(status.starved.iter().take(MAX_PROBLEMS_SHOWN).map(|line| format!("  ~ {line}")));
    if status.starved.len() > MAX_PROBLEMS_SHOWN {
        lines
            .push(format!("  ~ and {} more are starved or stall", status.starved.len() - MAX_PROBLEMS_SHOWN));
    }
    lines.extend(status.warnings.iter().map(|line| format!("  ~ {line}")));
    lines.extend(status.single_points.iter().take(MAX_SINGLE_POINTS_SHOWN).map(|line| format!("  ~ {line}")));
    if status.single_points.len() > MAX_SINGLE_POINTS_SHOWN {
        lines.push(format!("  ~ nor that of {} more", status.single_points.len() - MAX_SINGLE_POINTS_SHOWN));
    }
    if status.healthy {
        let absent = status.processes.iter().filter(|process| process.pid.is_none());
        let machines: BTreeSet<_> = absent.map(|process| &process.machine).collect();
        lines.extend(
            machines.iter().map(|it| format!("  Processes on {it} do not answer. Nothing depends on them.")),
        );
    }
    let mut by_role = BTreeMap::<Role, Vec<&Process>>::new();
    for process in status.processes.iter().filter(|process| process.state != Condition::Spare) {
        by_role.entry(process.role).or_default().push(process);
    }
    lines.push(String::new());
    for (role, processes) in by_role {
        let ready = processes.iter().filter(|process| process.ready).count();
        lines.push(format!(
            "{role:<10} {ready:>3} of {:<3} ready{}",
            processes.len(),
            detail(role, &processes)
        ));
    }
    lines.push(String::new());
    // In full, unlike the problems, because `force-rejoin` may need them all.
    let rejoining = status.processes.iter().filter(|process| process.state == Condition::Rejoining);
    let (forgetful, sound): (Vec<_>, Vec<_>) = rejoining.partition(|process| process.has_forgotten());
    for (heading, replicas, note) in
        [("rejoining", sound, ""), ("rebuilding", forgetful, " (on empty or old disks)")]
    {
        let names: Vec<_> = replicas.iter().map(|process| process.node.to_string()).collect();
        lines.extend((!names.is_empty()).then(|| format!("{heading:<10} {}{note}", names.join(" "))));
    }
    lines.extend(
        status.processes.iter().flat_map(|process| &process.url).map(|url| format!("connect    {url}")),
    );
    lines.extend(status.console.iter().map(|console| format!("console    {console}")));
    lines
}

fn detail(role: Role, processes: &[&Process]) -> String {
    let count = |names: BTreeSet<&String>, noun| {
        format!(", {} {noun}{}", names.len(), if names.len() == 1 { "" } else { "s" })
    };
    let mut detail = match role {
        Role::Journal => count(processes.iter().flat_map(|process| &process.group).collect(), "journal"),
        Role::Storage => count(processes.iter().flat_map(|process| &process.ranges).collect(), "range"),
        _ => String::new(),
    };
    if let Some(lag_ms) =
        processes.iter().filter_map(|process| process.lag_ms).max().filter(|lag| *lag >= 500)
    {
        detail += &format!(", the slowest {lag_ms} ms behind");
    }
    match processes.iter().filter(|process| process.draining).count() {
        0 => detail,
        draining => format!("{detail}, {draining} draining"),
    }
}
