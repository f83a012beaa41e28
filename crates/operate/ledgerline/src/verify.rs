//! `ledgerline verify`: whether every range's replicas agree at one epoch.

use crate::directory::Directory;
use crate::status;
use anyhow::{Result, ensure};
use protocol::Node;
use runtime::Endpoint;
use std::time::{Duration, Instant};
use storage::{Progress, Verifier};

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// On standard error, and not before the first interval has passed.
fn show_progress() -> impl FnMut(Progress) {
    let (began, mut shown) = (Instant::now(), Instant::now());
    move |Progress { agreeing_ranges, ranges, rows_read, awaited }| {
        if shown.elapsed() >= PROGRESS_INTERVAL {
            shown = Instant::now();
            let waiting =
                awaited.first().map(|node| format!("; waiting for {} stores, such as {node}", awaited.len()));
            let (seconds, waiting) = (began.elapsed().as_secs(), waiting.unwrap_or_default());
            eprintln!(
                "{seconds:>4} s  {agreeing_ranges} of {ranges} ranges agree; {rows_read} rows read at all replicas{waiting}"
            );
        }
    }
}

pub fn run(directory: &Directory) -> Result<()> {
    let endpoint = Endpoint::visitor(directory.running()?.site.access()?);
    let verdict = status::observe(directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let losses = monitor.status().losses;
        ensure!(losses.is_empty(), "{}", losses.join("\n"));
        let (sender, verdict) = tokio::sync::oneshot::channel();
        let verifier = Verifier::new(monitor.topology(), |verdict| drop(sender.send(verdict)))
            .reporting(show_progress());
        tokio::select! {
            verdict = verdict => Ok(verdict?),
            fatal = runtime::drive(verifier, endpoint) => Err(fatal.into()),
        }
    })?;
    crate::say(&verdict)?;
    ensure!(verdict.agrees(), "the replicas could not be shown to agree");
    Ok(())
}
