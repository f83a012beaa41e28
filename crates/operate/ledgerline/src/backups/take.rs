//! `ledgerline backup`.

use super::Target;
use anyhow::{Result, anyhow, ensure};
use backup::{Archive, Beginning, Cluster, Deleted, Series, Share, SnapshotLost};
use futures_util::FutureExt;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};
use tokio::sync::watch;

/// Each takes a fault of its own, such as a restart of the stores. So more of them mean that the snapshot cannot be kept at all.
const MOST_FRESH_STARTS: usize = 5;

#[derive(clap::Args)]
pub struct Backup {
    #[command(flatten)]
    target: Target,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_* variables. An unfinished backup there is resumed
    #[arg(long, value_name = "PATH")]
    to: String,
    /// Be part I of N, counted from 0. Run each on another machine, with the same PATH
    #[arg(long, value_name = "I/N", default_value_t = Share::ALL)]
    part: Share,
    /// Go on adding every later commit to the backup, so that it can be restored to any moment. Part 0 does this
    #[arg(long)]
    follow: bool,
    /// With --follow, how often new commits are stored. A disaster loses about this much
    #[arg(long, value_name = "SECONDS", default_value_t = 1, requires = "follow", value_parser = clap::value_parser!(u16).range(1..))]
    interval: u16,
    /// End an earlier --follow for good, so that the cluster keeps no more changes for it
    #[arg(long, conflicts_with_all = ["follow", "part"])]
    stop: bool,
    /// Put the backup in a new folder of PATH, named by the time, and then delete all but the newest N there [default: write to PATH itself]
    #[arg(long, value_name = "N", conflicts_with_all = ["follow", "part", "stop"])]
    keep: Option<NonZeroUsize>,
}

/// The copy of one snapshot.
#[derive(Clone)]
struct Attempt {
    cluster: Cluster,
    archive: Archive,
    beginning: Beginning,
    part: Share,
    started: Instant,
}

pub fn backup(Backup { target, to, part, follow, interval, stop, keep }: Backup) -> Result<()> {
    let (started, cluster, archive) = (Instant::now(), target.reach()?, Archive::at(&to));
    if stop {
        ensure!(backup::stop_following(&cluster, &archive)?, "the cluster keeps no changes for {archive}");
        return crate::say(format_args!("The cluster keeps no more changes for {archive}."));
    }
    let series =
        keep.map(|keep| (Series { cluster: cluster.topology.cluster, folder: archive.clone() }, keep));
    let archive = series.as_ref().map_or(Ok(archive), |(series, _)| series.next(&cluster))?;
    let beginning = backup::begin(&cluster, &archive, part, follow)?;
    let mut attempt = Attempt { cluster: cluster.clone(), archive, beginning, part, started };
    for fresh_starts in 0.. {
        let outcome = match follow && part.is_first() {
            true => attempt.take_and_follow(target.clone(), Duration::from_secs(interval.into())),
            false => attempt.take(),
        };
        // The first part to find the snapshot lost chooses the next for all.
        let is_given_up = || part != Share::ALL && backup::is_replaced(&attempt.archive, &attempt.beginning);
        match outcome {
            Err(error)
                if (error.is::<SnapshotLost>() || is_given_up()) && fresh_starts < MOST_FRESH_STARTS =>
            {
                attempt.beginning = backup::begin_again(&cluster, &attempt.archive, &attempt.beginning)?
            }
            Err(error) => return Err(error),
            Ok(()) => break,
        }
    }
    let deleted = series.map_or(Ok(Vec::new()), |(series, keep)| series.trim(&attempt.archive, keep))?;
    deleted.iter().try_for_each(|Deleted { archive, strangers }| match strangers.is_empty() {
        true => crate::say(format_args!("Deleted {archive}.")),
        false => {
            crate::say(format_args!("Deleted the backup in {archive}, and left {}.", strangers.join(", ")))
        }
    })
}

impl Attempt {
    fn take(&self) -> Result<()> {
        let Attempt { cluster, archive, beginning, part, started } = self;
        let manifest = backup::take(cluster, archive, beginning, *part)?;
        let (rows, megabytes, time) = (manifest.rows, manifest.bytes as f64 / 1e6, beginning.time());
        crate::say(format_args!(
            "Backed up {rows} rows and index entries ({megabytes:.1} MB, as of {time}) to {archive} in {:.1?}.",
            started.elapsed()
        ))
    }

    /// The stream is stored while the full backup is taken, which may last longer than the cluster keeps changes.
    fn take_and_follow(&self, target: Target, interval: Duration) -> Result<()> {
        let (this, Attempt { archive, beginning, .. }) = (self.clone(), self.clone());
        // The stream is followed only while this function runs.
        let (_running, ended) = watch::channel(());
        let follow = move || {
            let following = backup::Following::default();
            let end = target.outlast(|cluster, change| {
                let mut ended = ended.clone();
                let given_up = ended.changed().map(|_| anyhow!("the backup has been given up"));
                let interruption = async {
                    tokio::select! { error = change => error, error = given_up => error }
                };
                backup::follow(cluster, &archive, &beginning, interval, &following, interruption)
            })?;
            crate::say(format_args!(
                "{archive} has been sealed at {end}, so this cluster takes no more commits."
            ))
        };
        let take = async {
            crate::on_thread(move || this.take()).await?;
            crate::say("Later commits are added to it for as long as this runs.")
        };
        runtime::block_on(async { tokio::try_join!(take, crate::on_thread(follow)) }).map(drop)
    }
}
