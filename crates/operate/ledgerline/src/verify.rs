//! `ledgerline verify`: whether every range's replicas agree at one epoch.

use crate::directory::Directory;
use crate::status;
use anyhow::{Result, ensure};
use protocol::Node;
use runtime::Endpoint;
use storage::Verifier;

pub fn run(directory: &Directory) -> Result<()> {
    let endpoint = Endpoint::visitor(directory.running()?.site.access()?);
    let verdict = status::observe(directory, async |monitor| {
        status::ensure_running(monitor).await?;
        let losses = monitor.status().losses;
        ensure!(losses.is_empty(), "{}", losses.join("\n"));
        let (sender, verdict) = tokio::sync::oneshot::channel();
        let verifier = Verifier::new(monitor.topology(), |verdict| drop(sender.send(verdict)));
        tokio::select! {
            verdict = verdict => Ok(verdict?),
            fatal = runtime::drive(verifier, endpoint) => Err(fatal.into()),
        }
    })?;
    crate::say(&verdict)?;
    ensure!(verdict.agrees(), "the replicas could not be shown to agree");
    Ok(())
}
