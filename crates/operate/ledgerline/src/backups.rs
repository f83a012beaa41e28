//! `ledgerline backup` and `ledgerline restore`.

use crate::directory::{Directory, Place};
use crate::plan::Counts;
use crate::{node, status, up};
use anyhow::{Result, ensure};
use backup::{Archive, Cluster, Manifest};
use protocol::Node;
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::time::Instant;

#[derive(clap::Args)]
pub struct Backup {
    #[command(flatten)]
    directory: Directory,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "PATH")]
    to: String,
    /// More finish sooner, and take more from the cluster's other work [default: a quarter of the cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
pub struct Restore {
    // A new directory, for `up` to serve afterwards, or that of a machine in a new cluster.
    #[command(flatten)]
    directory: Directory,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "PATH")]
    from: String,
    #[command(flatten)]
    counts: Counts,
}

pub fn backup(Backup { directory, to, threads }: Backup) -> Result<()> {
    let started = Instant::now();
    let cluster = reach(&directory, threads.map_or(node::cores().div_ceil(4), usize::from))?;
    let manifest = backup::take(&cluster, &Archive::at(&to))?;
    println!("Backed up {} to {to} in {:.1?}.", describe(&manifest), started.elapsed());
    Ok(())
}

pub fn restore(Restore { directory, from, counts }: Restore) -> Result<()> {
    let started = Instant::now();
    let archive = Archive::at(&from);
    let manifest = backup::check(&archive)?;
    let description = describe(&manifest);
    let target = directory.clone();
    let load = move || backup::restore(&reach(&target, node::cores().div_ceil(4))?, &archive, &manifest);
    if directory.running().is_ok_and(|running| matches!(running.site.place, Place::Machine { .. })) {
        load()?;
    } else {
        ensure!(!directory.has_cluster(), "{} already holds a cluster", directory.path().display());
        let unfinished = directory.unfinished_restore();
        drop(directory.lock()?);
        File::create(&unfinished)?.sync_all()?;
        up::serve(
            up::Arguments { directory, port: 0, counts, credentials: None, tuning: Default::default() },
            async |_, _| {
                crate::on_thread(load).await?;
                Ok(fs::remove_file(&unfinished)?)
            },
        )?;
        ensure!(!unfinished.exists(), "the restore was interrupted");
    }
    println!("Restored {description} in {:.1?}.", started.elapsed());
    Ok(())
}

fn reach(directory: &Directory, threads: usize) -> Result<Cluster> {
    let topology = status::observe(directory, async |monitor| {
        status::ensure_running(monitor).await?;
        Ok(monitor.topology())
    })?;
    Ok(Cluster { topology, access: directory.running()?.site.access()?, threads })
}

fn describe(manifest: &Manifest) -> String {
    let megabytes = manifest.bytes() as f64 / 1e6;
    format!("{} rows and index entries ({megabytes:.1} MB, as of {})", manifest.rows(), manifest.epoch)
}
