//! `ledgerline restore` and `ledgerline export`, and the way to the cluster that they share with `ledgerline backup`.

pub mod standby;
mod take;

pub use take::{Backup, backup};

use crate::credentials::Credentials;
use crate::directory::{Directory, Place};
use crate::plan::Counts;
use crate::{node, status, up};
use anyhow::{Result, ensure};
use backup::{Archive, Cluster, LegacyBackup, Share, Snapshot, Until};
use protocol::Node;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Instant;

/// The cluster, and how hard to work on it.
#[derive(Clone, clap::Args)]
struct Target {
    #[command(flatten)]
    directory: Directory,
    /// More finish sooner, and take more from the cluster's other work [default: a quarter of the cores]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
pub struct Restore {
    /// A new directory, for `up` to serve afterwards, or that of a machine in a new cluster. With --table, that of
    /// any running cluster [default: none, which is only for --check]
    #[arg(long, required_unless_present = "check", value_parser = |text: &str| std::path::absolute(text))]
    dir: Option<PathBuf>,
    /// Restore nothing. Read the backup, and say whether it is whole up to that moment
    #[arg(long, conflicts_with_all = ["dir", "table"])]
    check: bool,
    /// Be a standby: keep a new, running cluster up with a continuous backup, and closed, until `promote`
    #[arg(long, conflicts_with_all = ["check", "table", "until", "part", "Counts"])]
    follow: bool,
    /// More finish sooner [default: one for each core, or with --table for a quarter of them]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "PATH")]
    from: String,
    /// The moment to restore, such as '2027-03-05 14:30:00+01', or an epoch [default: the latest in the backup]
    #[arg(long, value_name = "TIME")]
    until: Option<Until>,
    /// Be part I of N, counted from 0. Run each on another of the new cluster's machines
    #[arg(long, value_name = "I/N", default_value_t = Share::ALL)]
    part: Share,
    /// Restore only this table, as a new table of a running cluster [default: everything, into a new cluster]
    #[arg(long, value_name = "NAME", conflicts_with_all = ["part", "Counts"])]
    table: Option<String>,
    /// The new table's name [default: NAME_restored]
    #[arg(long = "as", value_name = "NEW_NAME", requires = "table")]
    new_name: Option<String>,
    /// The database of both tables
    #[arg(long, default_value = "ledgerline", requires = "table")]
    database: String,
    #[command(flatten)]
    counts: Counts,
}

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    target: Target,
    /// An empty directory, or s3://BUCKET/PREFIX with the usual AWS_* variables
    #[arg(long, value_name = "PATH")]
    to: String,
    /// The database whose tables are written
    #[arg(long, default_value = "ledgerline")]
    database: String,
    /// Only this table. Give it once for each [default: all]
    #[arg(long = "table", value_name = "NAME")]
    tables: Vec<String>,
    /// Only the rows that differ from this backup, such as an old primary's late commits [default: all rows]
    #[arg(long, value_name = "PATH")]
    missing_from: Option<String>,
}

/// Loads a backup that has been checked.
type Load = Box<dyn FnOnce(&Cluster) -> Result<()> + Send>;

/// The running cluster that `directory` is a part of.
pub fn reach(directory: &Directory) -> Result<Cluster> {
    Target { directory: directory.clone(), threads: None }.reach()
}

impl Target {
    fn reach(&self) -> Result<Cluster> {
        let topology = status::observe(&self.directory, async |monitor| {
            status::ensure_running(monitor).await?;
            Ok(monitor.topology())
        })?;
        let threads = self.threads.map_or(node::cores().div_ceil(4), usize::from);
        Ok(Cluster { topology, access: self.directory.running()?.site.access()?, threads })
    }

    /// Whether it is one machine of many, as opposed to a whole cluster of `ledgerline up`.
    fn is_machine(&self) -> bool {
        self.directory.running().is_ok_and(|running| matches!(running.site.place, Place::Machine { .. }))
    }

    fn ensure_restorable(&self, part: Share) -> Result<()> {
        if !self.is_machine() {
            let is_new = !self.directory.has_cluster() || self.directory.unfinished_restore().exists();
            ensure!(is_new, "{} already holds a cluster", self.directory.path().display());
            ensure!(part == Share::ALL, "--part is for a cluster on many machines");
        }
        Ok(())
    }

    /// Runs a cluster in the directory for as long as `load` takes. `up` refuses the directory until that succeeds.
    fn load_new_cluster(self, counts: Counts, what: &str, load: Load) -> Result<()> {
        let (directory, unfinished) = (self.directory.clone(), self.directory.unfinished_restore());
        let lock = directory.lock()?;
        // Another run may have finished since this one looked.
        self.ensure_restorable(Share::ALL)?;
        // The mark says what every run so far was to restore, or nothing if they differ.
        let is_as_before = !directory.has_cluster() || std::fs::read(&unfinished)? == what.as_bytes();
        if !directory.has_cluster() {
            // The mark is made only in an unused directory, so whatever is beside it is from an interrupted start.
            if unfinished.exists() {
                directory.remove_nodes()?;
            }
            directory.ensure_unused()?;
        }
        crate::durable::write(&unfinished, if is_as_before { what.as_bytes() } else { &[] })?;
        drop(lock);
        let mut was_loaded = false;
        // Other users of the machine can reach loopback too.
        let credentials = Some(Credentials::for_one_use(directory.restore_keys())?);
        up::serve(
            up::Arguments {
                directory: directory.clone(),
                port: 0,
                counts,
                credentials,
                tuning: Default::default(),
            },
            async |_, _| {
                match crate::on_thread(move || load(&self.reach()?)).await {
                    // Only a restore writes here, so an earlier one was ended just after its last commit.
                    Err(error) if error.is::<backup::HoldsData>() => was_loaded = true,
                    outcome => outcome?,
                }
                Ok(crate::durable::remove_file(&unfinished)?)
            },
        )?;
        directory.forget_restore_keys()?;
        ensure!(!unfinished.exists(), "the restore was interrupted; the same command resumes it");
        ensure!(
            is_as_before || !was_loaded,
            "an earlier restore into {} had finished, perhaps of another backup or moment. `up` serves that one",
            directory.path().display()
        );
        Ok(())
    }
}

pub fn restore(arguments: Restore) -> Result<()> {
    let Restore { dir, check: _, follow, threads, from, until, part, table, new_name, database, counts } =
        arguments;
    let (started, archive) = (Instant::now(), Archive::at(&from));
    // A closed cluster has nothing else to do.
    let threads = threads.or(NonZeroUsize::new(node::cores()).filter(|_| table.is_none()));
    let target = dir.map(|dir| Target { directory: Directory::new(dir), threads });
    if let Some(target) = target.as_ref().filter(|_| follow) {
        target.outlast(|cluster, change| backup::stand_by(cluster, &archive, change))?;
        return crate::say(format_args!(
            "{archive} has been sealed. The rest is up to `ledgerline promote`."
        ));
    }
    if let Some(target) = target.as_ref().filter(|_| table.is_none()) {
        target.ensure_restorable(part)?;
    }
    let mut format = 0;
    let (what, load): (_, Load) = if let Some(old) = LegacyBackup::open(&archive)? {
        let (what, is_whole) = (old.to_string(), until.is_none() && table.is_none() && part == Share::ALL);
        ensure!(is_whole, "{what} can be restored only without --until, --table and --part");
        let upgrade = extract::Upgrade::check(old)?;
        (what, Box::new(move |cluster| upgrade.restore(cluster)))
    } else {
        let snapshot = Snapshot::open(&archive, until)?;
        if let Some((target, table)) = target.as_ref().zip(table) {
            let (name, rows) =
                extract::restore_table(&target.reach()?, &snapshot, &database, &table, new_name.as_deref())?;
            let time = started.elapsed();
            return crate::say(format_args!(
                "Restored {rows} rows from {snapshot} into {name} in {time:.1?}."
            ));
        }
        snapshot.check(part)?;
        format = snapshot.format;
        (snapshot.to_string(), Box::new(move |cluster| backup::restore(cluster, &snapshot, part)))
    };
    let load: Load = Box::new(move |cluster| {
        load(cluster)?;
        // Each part returns once all are loaded, and one is enough for the rest.
        if !part.is_first() {
            return Ok(());
        }
        // The data is whole in any case.
        crate::upgrade::finish_restore(cluster, format)
            .or_else(|error| crate::say(format_args!("Warning: {error:#}")))
    });
    match target {
        None => {
            let share = if part == Share::ALL { String::new() } else { format!("part {part} of ") };
            return crate::say(format_args!("Nothing is missing or damaged in {share}{what}."));
        }
        Some(target) if target.is_machine() => load(&target.reach()?)?,
        Some(target) => target.load_new_cluster(counts, &what, load)?,
    }
    crate::say(format_args!("Restored {what} in {:.1?}.", started.elapsed()))
}

pub fn export(Export { target, to, database, tables, missing_from }: Export) -> Result<()> {
    let (started, archive) = (Instant::now(), Archive::exactly_at(&to));
    let backup = missing_from.map(|path| Snapshot::open(&Archive::at(&path), None)).transpose()?;
    let extract::Exported { time, rows, other_changes } =
        extract::export(&target.reach()?, &archive, &database, &tables, backup.as_ref())?;
    let tables = rows.keys().filter(|folder| !folder.contains('.')).count();
    rows.iter()
        .try_for_each(|(folder, rows)| crate::say(format_args!("{rows:>12} rows in {archive}/{folder}")))?;
    other_changes.iter().try_for_each(|change| crate::say(format_args!("Since the backup, {change}.")))?;
    crate::say(format_args!("Exported {tables} tables as of {time} in {:.1?}.", started.elapsed()))
}
