//! `ledgerline promote`, `ledgerline demote`, and what keeps the two commands with `--follow` going.

use super::Target;
use anyhow::Result;
use backup::{Archive, Cluster, Promotion};
use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use protocol::timing;

#[derive(clap::Args)]
pub struct Promote {
    #[command(flatten)]
    target: Target,
    /// The backup that the standby follows
    #[arg(long, value_name = "PATH")]
    from: String,
    /// Leave the backup unsealed, so that its cluster goes on. This one then follows it no longer
    #[arg(long)]
    drill: bool,
    /// Do not ask the primary to stop. Only if you have shut it off: commits that have not reached the backup are left behind
    #[arg(long, conflicts_with = "drill")]
    primary_is_down: bool,
}

#[derive(clap::Args)]
pub struct Demote {
    #[command(flatten)]
    target: Target,
    /// The continuous backup that the standby follows [default: none, which is only for --undo]
    #[arg(long, value_name = "PATH", required_unless_present = "undo")]
    to: Option<String>,
    /// Take commits again, unless a standby has been promoted
    #[arg(long, conflicts_with = "to")]
    undo: bool,
    /// Undo although a standby has been promoted, or the backup is out of reach. Only if no standby takes commits
    #[arg(long, requires = "undo", conflicts_with = "to")]
    force: bool,
}

pub fn promote(Promote { target, from, drill, primary_is_down }: Promote) -> Result<()> {
    let archive = Archive::at(&from);
    let promotion = match (drill, primary_is_down) {
        (true, _) => Promotion::Drill,
        (_, true) => Promotion::PrimaryIsDown,
        _ => Promotion::Proven,
    };
    match backup::promote(&target.reach()?, &archive, promotion)? {
        Some(epoch) => {
            crate::say(format_args!("The cluster takes commits. It has all of {archive} through {epoch}."))
        }
        None => crate::say("The cluster has been promoted already."),
    }
}

pub fn demote(Demote { target, to, undo: _, force }: Demote) -> Result<()> {
    let cluster = target.reach()?;
    let Some(archive) = to.as_deref().map(Archive::at) else {
        backup::undo_demotion(&cluster, force)?;
        return crate::say(
            "The cluster takes commits again. If its `backup --follow` says that the backup has been stopped, begin another.",
        );
    };
    let epoch = backup::demote(&cluster, &archive)?;
    crate::say(format_args!(
        "The cluster takes no more commits, and {archive} has them all, through {epoch}."
    ))
}

impl Target {
    /// Runs `work` again after each failure that may pass. It is also handed a future, which ends when the cluster has
    /// to be reached in another way, as after a renewal of this machine's key.
    pub(super) fn outlast<T>(
        &self,
        work: impl Fn(&Cluster, LocalBoxFuture<anyhow::Error>) -> Result<T>,
    ) -> Result<T> {
        let (mut way_in, mut cluster) = (self.way_in(), self.reach()?);
        loop {
            let change = async {
                while self.way_in().is_none_or(|now| Some(now) == way_in) {
                    tokio::time::sleep(timing::RENEWAL_INTERVAL).await;
                }
                anyhow::anyhow!("the cluster's addresses or this machine's credentials have changed")
            };
            let mut error = match work(&cluster, change.boxed_local()) {
                Ok(outcome) => return Ok(outcome),
                Err(error) => error,
            };
            if !backup::may_pass(&error) && self.way_in() == way_in {
                return Err(error);
            }
            cluster = loop {
                tracing::warn!("{error:#}; trying again");
                std::thread::sleep(timing::RENEWAL_INTERVAL);
                way_in = self.way_in();
                match self.reach() {
                    Ok(cluster) => break cluster,
                    Err(next) => error = next,
                }
            };
        }
    }

    /// An address of the cluster, and the files of our credentials. `None` while those do not work together.
    fn way_in(&self) -> Option<(String, Option<runtime::Pem>)> {
        let site = self.directory.running().ok()?.site;
        let pem = site.credentials.as_ref().map(|it| it.pem()).transpose().ok()?;
        let works = |pem| runtime::Tls::new(pem).is_ok_and(|tls| tls.flaw.is_none());
        pem.as_ref().is_none_or(works).then(|| (site.route().locate("127.0.0.1:1"), pem))
    }
}
