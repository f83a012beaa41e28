//! `ledgerline upgrade`, the last step of a rolling upgrade, and the wait that guards an upgrade that cannot roll.
//!
//! Invariant: a rise of the cluster's version is proposed only when every node has said that it can follow, and that
//! everybody who is connected to it can, and when every machine has pledged not to start the older release.

use crate::directory::{Directory, WAYS_TO_UPGRADE};
use crate::{scale, status};
use anyhow::{Context, Result, bail, ensure};
use console::{Monitor, Process};
use futures_util::{StreamExt, stream};
use protocol::message::admin::Admin;
use protocol::{ClusterVersion, Message, Node, Report, Standing, Topology};
use runtime::{Access, Call, NoCommonProtocol};
use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const TARGET: ClusterVersion = ClusterVersion::NEWEST;
/// No cluster rises to this version before [its rights](extract::rights_to_review) have been reviewed.
const REVIEWED: ClusterVersion = ClusterVersion::V10;
/// Long enough for a process that has just been restarted to answer, and for news to reach every node.
const SETTLING_TIME: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PLEDGE_POLL_INTERVAL: Duration = Duration::from_millis(20);
const CALL_TIME: Duration = Duration::from_secs(2);
const CALLS_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    /// Go on although roles hold rights on columns that a former owner may have kept. Say so once you have revoked those that nobody gave
    #[arg(long)]
    rights_reviewed: bool,
}

pub fn run(Arguments { directory, rights_reviewed }: &Arguments) -> Result<()> {
    directory.topology()?;
    let access = directory.running()?.site.access()?;
    if !rights_reviewed {
        require_no_rights_to_review(directory)?;
    }
    let before = status::observe(directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let before = monitor.topology().cluster_version;
        raise(monitor, &access).await?;
        let is_saved = || directory.topology().is_ok_and(|saved| saved.cluster_version == TARGET);
        let unaware = || {
            first_process(monitor, has_not_heard)
                .or_else(|| (!is_saved()).then(|| "this machine's supervisor has not heard of it".to_owned()))
        };
        match outlasting(unaware).await {
            None => Ok(before),
            Some(who) => bail!("the cluster has version {TARGET}, but {who}; see `ledgerline status`"),
        }
    })?;
    crate::say(match before == TARGET {
        true => format!("The cluster already has version {TARGET}, the newest that this release knows."),
        false => format!(
            "The cluster's version has risen from {before} to {TARGET}. Older releases are now refused."
        ),
    })?;
    renew_outdated(&crate::backups::reach(directory)?)
}

/// A standby gets its schema and its rights from its primary.
fn is_closed(topology: &Topology) -> bool {
    matches!(topology.standing, Standing::Standby { .. } | Standing::Sealed)
}

fn require_no_rights_to_review(directory: &Directory) -> Result<()> {
    let is_due = status::observe(directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let is_due = monitor.topology().cluster_version < REVIEWED && !is_closed(&monitor.topology());
        // The catalog may be out of reach for the same reason.
        if is_due {
            require_all_to_follow(monitor).await?;
        }
        Ok(is_due)
    })?;
    let rights = if is_due { rights_to_review(&crate::backups::reach(directory)?)? } else { None };
    rights.map_or(Ok(()), |rights| {
        bail!("{rights}\nThen run `ledgerline upgrade --rights-reviewed`. Nothing has been changed")
    })
}

fn rights_to_review(cluster: &backup::Cluster) -> Result<Option<String>> {
    let revocations = extract::rights_to_review(cluster)?;
    Ok((!revocations.is_empty()).then(|| {
        format!(
            "up to 0.4.0, a table's former owner kept the rights on columns that it had granted to itself. \
             They look like any others, so review these, and revoke those that nobody meant to give:\n{}",
            revocations.join("\n")
        )
    }))
}

/// For a cluster that has been restored from a backup of this `format`. A restore is urgent, and so waits for no review.
pub fn finish_restore(cluster: &backup::Cluster, format: u16) -> Result<()> {
    if format < REVIEWED.format()
        && !is_closed(&cluster.topology)
        && let Some(rights) = rights_to_review(cluster)?
    {
        crate::say(format_args!("Warning: {rights}"))?;
    }
    renew_outdated(cluster)
}

/// For a cluster that may have got its schema from an older release.
fn renew_outdated(cluster: &backup::Cluster) -> Result<()> {
    if is_closed(&cluster.topology) || cluster.topology.cluster_version < TARGET {
        return Ok(());
    }
    extract::renew_outdated(cluster, crate::say).with_context(|| {
        format!("the cluster has version {TARGET}, but some indexes or checks may keep their old meaning")
    })
}

async fn raise(monitor: &Monitor, access: &Access) -> Result<()> {
    let raised = raise_under_pledges(monitor, access).await;
    // Where the version has risen, a machine that has yet to hear of that must stay pledged.
    if raised.is_err() && monitor.topology().cluster_version < TARGET {
        ask_for_pledges(&monitor.topology(), false, access).await;
    }
    raised
}

async fn raise_under_pledges(monitor: &Monitor, access: &Access) -> Result<()> {
    let started = Instant::now();
    while monitor.topology().cluster_version < TARGET {
        require_all_to_follow(monitor).await?;
        ensure!(
            started.elapsed() < SETTLING_TIME + scale::PROPOSAL_TIME,
            "the cluster does not accept the change; see `ledgerline status`"
        );
        // The proposal follows the very topology whose nodes have answered, so it fails if one has been added since.
        let current = monitor.topology();
        if let Some(machine) = ask_for_pledges(&current, true, access).await {
            bail!(
                "cannot raise the cluster's version to {TARGET}: {machine} has stopped, has gone back to an older release, \
                 or cannot write to its directory. Nothing has been changed"
            );
        }
        scale::propose(&current, Topology { cluster_version: TARGET, ..Topology::clone(&current) }, access)
            .await?;
    }
    Ok(())
}

/// Has every machine give its pledge, or take it back. Returns one that has not.
async fn ask_for_pledges(topology: &Topology, is_wanted: bool, access: &Access) -> Option<String> {
    let ask = async |node| {
        let mut call = Call::dial(topology, node, access).await.ok()?;
        let Message::Admin(Admin::Report { report, .. }) = call.ask(Admin::Inspect).await.ok()? else {
            return None;
        };
        let is_new = |(name, value): &(String, u64)| {
            name == Report::NEWEST_VERSION && *value >= TARGET.format().into()
        };
        report.metrics.iter().any(is_new).then_some(())?;
        while !matches!(call.ask(Admin::Pledge(is_wanted)).await.ok()?, Message::Admin(Admin::Pledged(is)) if is == is_wanted)
        {
            sleep(PLEDGE_POLL_INTERVAL).await;
        }
        Some(())
    };
    let one_of_each: BTreeMap<_, _> =
        topology.nodes.iter().map(|(node, spec)| (&*spec.machine, *node)).collect();
    let unless_done = async |(machine, node): (&str, _)| {
        timeout(SETTLING_TIME, ask(node)).await.ok().flatten().is_none().then(|| machine.to_owned())
    };
    let answers = stream::iter(one_of_each).map(unless_done).buffer_unordered(CALLS_AT_ONCE);
    answers.filter_map(ready).collect::<BTreeSet<_>>().await.pop_first()
}

async fn require_all_to_follow(monitor: &Monitor) -> Result<()> {
    let obstacle = outlasting(|| first_process(monitor, cannot_follow)).await;
    obstacle.map_or(Ok(()), |obstacle| bail!("cannot raise the cluster's version to {TARGET}: {obstacle}"))
}

/// A process's metrics. It has none unless it answers.
type Metrics = BTreeMap<String, u64>;

fn cannot_follow(metrics: &Metrics) -> Option<&'static str> {
    match metrics.get(Report::NEWEST_VERSION) {
        None => Some("does not answer; bring it back, or remove its machine with `ledgerline scale`"),
        Some(newest) if *newest < TARGET.format().into() => Some("runs an older release"),
        _ if metrics.get(Report::OLDER_PEERS) != Some(&0) => {
            Some("serves a program of an older release, such as a supervisor or `backup --follow`")
        }
        _ => None,
    }
}

fn has_not_heard(metrics: &Metrics) -> Option<&'static str> {
    (metrics.get(Report::CLUSTER_VERSION) != Some(&TARGET.format().into())).then_some("has not confirmed it")
}

/// Names a process of which `complaint` has something to say. The oldest release comes first, since it is also why its
/// peers have older callers.
fn first_process(monitor: &Monitor, complaint: fn(&Metrics) -> Option<&'static str>) -> Option<String> {
    let mut processes = monitor.status().processes;
    processes.sort_by_key(|process| process.metrics.get(Report::NEWEST_VERSION).copied());
    processes.iter().find_map(|Process { role, node, machine, metrics, .. }| {
        Some(format!("{role} {node} on {machine} {}", complaint(metrics)?))
    })
}

/// Waits for `obstacle` to go away, and returns it if it has not after [`SETTLING_TIME`].
async fn outlasting(obstacle: impl Fn() -> Option<String>) -> Option<String> {
    let started = Instant::now();
    while started.elapsed() < SETTLING_TIME {
        obstacle()?;
        sleep(POLL_INTERVAL).await;
    }
    obstacle()
}

/// Returns once no machine is seen to run at a version that this release cannot run beside. Until then the
/// directory is not converted, so an operator who has tried a rolling upgrade can put the old binary back.
pub async fn await_stop_of_old_release(topology: &Topology, access: &Access) {
    let machine_if_old = async |node| {
        let refusal = timeout(CALL_TIME, Call::dial(topology, node, access)).await.ok()?.err()?;
        NoCommonProtocol::is_peer_older(&refusal).then(|| &*topology.nodes[&node].machine)
    };
    let one_of_each: BTreeMap<_, _> =
        topology.nodes.iter().map(|(node, spec)| (&spec.machine, node)).collect();
    let nodes: BTreeSet<_> = one_of_each.into_values().chain(&topology.sequencer).collect();
    let mut said = Vec::new();
    loop {
        let answers = stream::iter(&nodes).map(|node| machine_if_old(**node)).buffer_unordered(CALLS_AT_ONCE);
        let machines: BTreeSet<_> = answers.filter_map(ready).collect().await;
        let machines = Vec::from_iter(machines);
        if machines.is_empty() {
            return;
        }
        if machines != said {
            tracing::warn!(
                "waiting for the older release to stop on {}; \
                 until then this directory stays as it is, and the older one can come back. {WAYS_TO_UPGRADE}",
                machines.join(", ")
            );
            said = machines;
        }
        sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_is_new_and_has_no_older_callers_can_follow() {
        let target = u64::from(TARGET.format());
        let verdict = |newest, older_peers| {
            let metrics = [(Report::NEWEST_VERSION, newest), (Report::OLDER_PEERS, older_peers)];
            cannot_follow(&metrics.map(|(name, value)| (name.to_owned(), value)).into())
        };
        assert_eq!([verdict(target, 0), verdict(target + 1, 0)], [None, None]);
        assert_eq!(verdict(target - 1, 0), Some("runs an older release"));
        assert!(verdict(target, 1).unwrap().contains("supervisor"));
        assert!(cannot_follow(&Metrics::new()).unwrap().contains("does not answer"));
    }
}
