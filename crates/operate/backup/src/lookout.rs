//! An old primary's own watch on its backup, so that it learns of a promotion even if no `backup --follow` is running.
//!
//! Invariant: it only reads the archive, and no commit waits for it. An archive that cannot be read says nothing.

use crate::archive::Archive;
use crate::cluster::Cluster;
use crate::follow::SEAL_INTERVAL;
use crate::format::Heir;
use crate::stream::Stream;
use crate::switch::{beginning_with, seal_cluster};
use crate::take::location_in;
use anyhow::Result;

/// Only a machine that has been given a key for the object store asks it.
const KEY_VARIABLE: &str = "AWS_ACCESS_KEY_ID";

pub struct Lookout {
    archive: Archive,
    slot: String,
}

impl Lookout {
    /// `None` unless `slot` is that of a backup which this process may look at. The slot's `state` says where that was last followed.
    pub fn of(slot: &str, state: &[u8]) -> Option<Lookout> {
        let followed_at = std::str::from_utf8(state).ok().filter(|place| !place.is_empty());
        let archive = Archive::at(followed_at.unwrap_or(location_in(slot)?));
        let may_look = archive.is_local() || std::env::var_os(KEY_VARIABLE).is_some();
        may_look.then(|| Lookout { archive, slot: slot.to_owned() })
    }

    /// Seals the cluster once the backup has an heir. Returns when `cluster` gives `None`.
    pub fn keep(&self, cluster: impl Fn() -> Option<Cluster>) {
        while cluster().is_some() {
            if let Ok(()) = runtime::block_on(self.await_heir(|| cluster().is_some()))
                && let Some(cluster) = cluster()
                && cluster
                    .visit(async |database| seal_cluster(database, &self.archive, &self.slot).await)
                    .is_ok()
            {
                tracing::warn!(
                    "a standby of {} has been promoted, so this cluster takes no more commits",
                    self.archive
                );
            }
            std::thread::sleep(SEAL_INTERVAL);
        }
    }

    async fn await_heir(&self, is_wanted: impl Fn() -> bool) -> Result<()> {
        let beginning = beginning_with(&self.archive.open()?, &self.slot).await?;
        let stream = Stream::new(&self.archive, &beginning)?;
        loop {
            if let Some(Heir::Standby(_)) = stream.glance()?.heir(&beginning).await? {
                return Ok(());
            }
            anyhow::ensure!(is_wanted(), "nobody waits for the heir any more");
            tokio::time::sleep(SEAL_INTERVAL).await;
        }
    }
}
