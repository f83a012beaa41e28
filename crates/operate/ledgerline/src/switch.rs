//! `ledgerline switch`: a machine's [`Switch`], and the supervisor's care of it.
//!
//! It is a process of its own, so that a supervisor that is stuck costs no traffic, and a switch that
//! fails is started again.

use crate::directory::{Directory, after_handover};
use crate::supervisor;
use anyhow::{Context, Result};
use runtime::Switch;
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Stdio;
use std::time::Duration;

const RESTART_PAUSE: Duration = Duration::from_millis(50);
/// After an exit that it chose itself, since the cause is likely to be there still.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    supervisor: i32,
    #[command(flatten)]
    directory: Directory,
}

pub fn run(Arguments { supervisor, directory }: Arguments) -> Result<()> {
    supervisor::depend_on(supervisor)?;
    let (cluster, site) = (directory.topology()?.cluster, directory.running()?.site);
    let (address, access) = (site.switch().context("this site has no switch")?, site.access()?);
    let switch = after_handover(|| {
        let listener = TcpListener::from(std::io::stdin().as_fd().try_clone_to_owned()?);
        Switch::new(cluster, address.clone(), listener, access.clone(), site.tuning.packets)
    });
    let switch = switch.context("the switch cannot start")?;
    runtime::log_long_turns();
    let Err(error) = runtime::block_on(async {
        site.pins().then(|| tokio::task::spawn_local(runtime::keep_to_core(0)));
        switch.run().await
    });
    Err(error).context("the switch has failed")
}

/// Keeps a switch running on `listener` for as long as this thread lives.
pub fn supervise(directory: &Directory, listener: &TcpListener) -> Result<()> {
    loop {
        let port = Stdio::from(OwnedFd::from(listener.try_clone()?));
        let exit = supervisor::command(&["switch"], directory)?.stdin(port).status();
        let was_killed = exit.as_ref().is_ok_and(|exit| exit.code().is_none());
        std::thread::sleep(if was_killed { RESTART_PAUSE } else { FAILURE_PAUSE });
        let exit = exit.map_or_else(|error| error.to_string(), |exit| exit.to_string());
        tracing::warn!(%exit, "restarting the switch");
    }
}
