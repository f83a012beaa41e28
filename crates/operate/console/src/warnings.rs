//! What an operator should know about a cluster that may be healthy all the same.

use crate::Process;
use protocol::{Epoch, Report, Standing, Topology};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

/// A disk is warned of once less than this share of it is free.
const LOW_DISK_PERCENT: u64 = 10;
/// A snapshot is warned of once it has outlasted what storage keeps anyway.
const OLD_SNAPSHOT_SECONDS: u64 = 300;
/// A slot is warned of once it is this far behind. Readers that keep up move theirs several times a minute.
const SLOT_BEHIND_MINUTES: u64 = 5;
/// A certificate is warned of once it has less time left.
const EXPIRY_DAYS: u64 = 14;

pub fn warnings(topology: &Topology, epoch: Epoch, processes: &[Process]) -> Vec<String> {
    let maintenance = topology.maintenance.iter().map(|(machine, until)| {
        let minutes = until.since(epoch).as_secs().div_ceil(60);
        format!("{machine} is under maintenance, and will not be replaced for another {minutes} min")
    });
    let slots = topology.slots.iter().filter_map(|(name, slot)| {
        let minutes = epoch.since(slot.after).as_secs() / 60;
        (minutes >= SLOT_BEHIND_MINUTES)
            .then(|| format!("the slot {name} is {minutes} min behind, and storage keeps changes for it"))
    });
    let upgrade = mixed_releases(processes).or_else(|| unraised_version(topology, processes));
    let rest =
        old_snapshot(processes).into_iter().chain(upgrade).chain(standing(topology)).chain(expiry(processes));
    let misplaced = Some(topology.misplaced_ranges()).filter(|count| *count > 0);
    maintenance
        .chain(low_disks(processes))
        .chain(misplaced.map(|count| {
            format!("{count} ranges have yet to move between the hot machines and the cold ones")
        }))
        .chain(slow_disks(processes))
        .chain(failing_logs(processes))
        .chain(overdue_passes(processes))
        .chain(slots)
        .chain(rest)
        .collect()
}

fn overdue_passes(processes: &[Process]) -> impl Iterator<Item = String> {
    let names = processes.iter().flat_map(|process| process.metrics.keys());
    let holders = names.filter_map(|name| {
        name.strip_prefix("gateway_overdue_passes{holder=\"")?.strip_suffix("\"}")?.split_once('/')
    });
    BTreeSet::from_iter(holders).into_iter().map(|(gateway, process)| {
        let holder = processes.iter().find(|it| it.node.to_string() == gateway);
        let place = holder.map_or("which has left the cluster".to_owned(), |it| format!("on {}", it.machine));
        format!(
            "a REVOKE waits for a pass of gateway {gateway}, {place}: if its machine is gone for good, run SELECT ledgerline_release_passes('{process}')"
        )
    })
}

fn failing_logs(processes: &[Process]) -> impl Iterator<Item = String> {
    let failing = processes.iter().filter(|it| it.metrics.get(Report::IS_LOG_FAILING) == Some(&1));
    BTreeSet::from_iter(failing.map(|it| &it.machine)).into_iter().map(|machine| {
        format!("the log of {machine} is stalled, or has lately lost lines: check the reader of its standard error, and that reader's disk")
    })
}

/// One line for each replica of a log whose disk is far slower than those of its peers.
pub fn slow_disks(processes: &[Process]) -> Vec<String> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for process in processes {
        if let Some((group, micros)) = process.group.as_ref().zip(process.metrics.get(Report::SYNC_TIME)) {
            groups.entry(group).or_default().push((process, *micros));
        }
    }
    let line = |mut replicas: Vec<(&Process, u64)>| {
        replicas.sort_by_key(|(_, micros)| *micros);
        let (Process { role, node, machine, .. }, micros) = replicas.pop()?;
        Report::is_disk_slow(micros, replicas.iter().map(|(_, micros)| *micros)).then(|| {
            format!(
                "{role} {node} on {machine} has a slow disk: a sync takes {} ms, and commits would wait for it if a peer failed",
                micros / 1000
            )
        })
    };
    groups.into_values().filter_map(line).collect()
}

/// How old a standby's data is, by this machine's clock and that of the one which runs the backup.
pub fn standby_lag(topology: &Topology) -> Option<Duration> {
    let Standing::Standby { as_of } = topology.standing else { return None };
    Some(
        (SystemTime::UNIX_EPOCH + Duration::from_micros(as_of.try_into().ok()?))
            .elapsed()
            .unwrap_or_default(),
    )
}

fn standing(topology: &Topology) -> Option<String> {
    if topology.standing == Standing::Sealed {
        return Some(
            "the cluster is sealed: it has handed over to its standby, and takes no commits".to_owned(),
        );
    }
    if topology.standing == Standing::WAITING {
        return Some(
            "the cluster waits for the backup that it is to follow, and lets no client in".to_owned(),
        );
    }
    let seconds = standby_lag(topology)?.as_secs_f64();
    Some(format!("the cluster is a standby, {seconds:.1} s behind its source, and lets no client in"))
}

fn expiry(processes: &[Process]) -> Option<String> {
    let hours_left = |it: &Process| Some(it.metrics.get(Report::CERTIFICATE_TIME_LEFT)? / 3600);
    let all = processes.iter().filter_map(|it| Some((hours_left(it)?, &it.machine)));
    let due = BTreeSet::from_iter(all.filter(|(hours, _)| *hours < 24 * EXPIRY_DAYS));
    let (hours, machine) = due.first()?;
    let line = format!("the certificate of {machine} expires within {} h", hours + 1);
    Some(match BTreeSet::from_iter(due.iter().map(|(_, machine)| machine)).len() {
        1 => line,
        count => format!("{line}, and those of {count} machines in all within {EXPIRY_DAYS} days"),
    })
}

fn mixed_releases(processes: &[Process]) -> Option<String> {
    let names = processes.iter().flat_map(|process| process.metrics.keys());
    let releases: BTreeSet<_> =
        names.filter_map(|name| name.strip_prefix("release{version=\"")?.strip_suffix("\"}")).collect();
    (releases.len() > 1).then(|| {
        format!("an upgrade is unfinished: processes run {}", Vec::from_iter(releases).join(" and "))
    })
}

fn unraised_version(topology: &Topology, processes: &[Process]) -> Option<String> {
    let newest = *processes.iter().filter_map(|process| process.metrics.get(Report::NEWEST_VERSION)).max()?;
    let version = topology.cluster_version;
    (newest > version.format().into()).then(|| {
        format!(
            "an upgrade is unfinished: `ledgerline upgrade` has yet to raise version {version} to {newest}"
        )
    })
}

/// One line, about the worst.
fn low_disks(processes: &[Process]) -> Option<String> {
    let low = processes.iter().filter_map(|it| Some((low_disk(it)?, &it.machine)));
    let (((.., line), _), count) =
        (low.clone().min()?, BTreeSet::from_iter(low.map(|(_, machine)| machine)).len());
    Some(if count == 1 { line } else { format!("{line}. In all, {count} machines are short of disk") })
}

/// Whether it still has room for ranges, how much is free, and what to say.
fn low_disk(process: &Process) -> Option<(bool, u64, String)> {
    let metric = |name| process.metrics.get(name).copied();
    let free = metric("storage_disk_free_bytes").or(metric("log_disk_free_bytes"))?;
    let total = metric("storage_disk_total_bytes").or(metric("log_disk_total_bytes"))?;
    let line = format!("{} has only {} of {} free", process.machine, gigabytes(free), gigabytes(total));
    match metric("storage_disk_room_bytes") {
        Some(0) => {
            Some((false, free, format!("{line}, so it is given no more ranges, and ends long snapshots")))
        }
        _ => (free < total / 100 * LOW_DISK_PERCENT).then_some((true, free, line)),
    }
}

fn old_snapshot(processes: &[Process]) -> Option<String> {
    let all = |name| processes.iter().filter_map(move |process| process.metrics.get(name).copied());
    let seconds = all("storage_oldest_snapshot_seconds").max().filter(|age| *age >= OLD_SNAPSHOT_SECONDS)?;
    let kept = gigabytes(all("storage_saved_snapshot_bytes").sum());
    Some(format!(
        "a snapshot has been in use for {} min, and long snapshots keep {kept} of disk",
        seconds / 60
    ))
}

fn gigabytes(bytes: u64) -> String {
    format!("{:.1} GB", bytes as f64 / 1e9)
}
