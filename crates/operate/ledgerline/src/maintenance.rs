//! `ledgerline maintenance`: tells placement that a machine is about to be down on purpose.

use crate::directory::Directory;
use crate::{scale, status};
use anyhow::{Context, Result, ensure};
use protocol::{Node, Topology};
use std::time::{Duration, Instant};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    /// The machine, as the cluster file names it
    host: String,
    /// If it is still down after this long, it is taken for dead after all
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(1..))]
    minutes: u16,
    /// End its maintenance now
    #[arg(long, conflicts_with = "minutes")]
    end: bool,
}

pub fn run(Arguments { directory, host, minutes, end }: Arguments) -> Result<()> {
    let access = directory.running()?.site.access()?;
    status::observe(&directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let is_known = monitor.topology().nodes.values().any(|spec| spec.machine == host);
        ensure!(is_known || end, "no process runs on that host");
        let now = monitor.status().epoch.context("no process says what the epoch is")?;
        let until = (!end).then(|| now.after(Duration::from_secs(60 * u64::from(minutes))));
        let started = Instant::now();
        loop {
            let current = monitor.topology();
            if current.maintenance.get(&host) == until.as_ref() {
                return Ok(());
            }
            ensure!(
                started.elapsed() < scale::PROPOSAL_TIME,
                "the cluster does not accept the change; see `ledgerline status`"
            );
            let mut next = Topology::clone(&current);
            match until {
                Some(until) => next.maintenance.insert(host.clone(), until),
                None => next.maintenance.remove(&host),
            };
            scale::propose(&current, next, &access).await?;
        }
    })?;
    crate::say(match end {
        true => format!("{host} is no longer under maintenance."),
        false => format!("For {minutes} minutes, nothing on {host} will be rebuilt elsewhere."),
    })
}
