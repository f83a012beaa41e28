//! Which history of its cluster a backup is of. A cluster that is started from old disks uses its epochs again.
//!
//! Invariant: a backup has rows and changes of one history only. Two histories are the same up to an epoch if they have
//! the same last start before it.

use super::Beginning;
use crate::archive::Store;
use anyhow::{Result, ensure};
use protocol::limits::SHORT_LIST;
use protocol::{Epoch, Timeline, Topology};

/// Whether a start of the whole cluster at `epoch` would still be in its list.
fn is_listed(topology: &Topology, epoch: Epoch) -> bool {
    topology.cold_starts.len() < SHORT_LIST || topology.cold_starts[0].since <= epoch
}

/// Tells the last start up to the snapshot from any other.
fn origin(beginning: &Beginning, topology: &Topology) -> Option<u64> {
    let start = topology.cold_starts.iter().rfind(|start| start.since <= beginning.epoch())?;
    Some(xxhash_rust::xxh3::xxh3_64(&protocol::codec::encode(start)))
}

impl Beginning {
    fn origin_name(&self) -> String {
        format!("{}.origin", self.epoch().0)
    }

    fn start_name(&self, start: &Timeline) -> String {
        format!("{}/{}-{}", self.starts_folder(), start.since.0, start.nonce)
    }

    fn starts_folder(&self) -> String {
        format!("{}.starts", self.epoch().0)
    }
}

impl Store<'_> {
    /// To be called before the beginning is stored, with a topology that is no older than its snapshot.
    pub(crate) async fn put_origin(&self, beginning: &Beginning, topology: &Topology) -> Result<()> {
        let Some(origin) = origin(beginning, topology) else { return Ok(()) };
        self.put(&beginning.origin_name(), self.sealed(&origin)?).await
    }

    /// Whether the snapshot is of the history that `topology` is.
    pub(crate) async fn is_of_history(&self, beginning: &Beginning, topology: &Topology) -> Result<bool> {
        let recorded = self.unsealed::<u64>(&beginning.origin_name()).await?;
        Ok(is_listed(topology, beginning.epoch()) && recorded == origin(beginning, topology))
    }

    /// Fails unless the epochs up to `stored` are of the history that `topology` is. Notes that for those up to `through`,
    /// which are about to be stored.
    pub(crate) async fn keep_to_history(
        &self,
        beginning: &Beginning,
        topology: &Topology,
        stored: Epoch,
        through: Epoch,
    ) -> Result<()> {
        const FORKED: &str = "the cluster has gone back to an earlier moment, and this backup is of the history that it left. \
            It can be restored up to where it ends. Release it with --stop, and begin a new backup elsewhere";
        let Some(slot) = beginning.slot.as_ref().and_then(|name| topology.slots.get(name)) else {
            return Ok(());
        };
        let is_open = |since: Epoch| slot.after.max(beginning.epoch()) < since && since <= through;
        let mut names = Vec::new();
        for start in topology.cold_starts.iter().filter(|it| is_open(it.since)) {
            let name = beginning.start_name(start);
            if start.since > stored {
                self.settle(&name, &start.since).await?;
            } else {
                ensure!(self.unsealed::<Epoch>(&name).await?.is_some(), FORKED);
            }
            names.push(name);
        }
        if stored == through {
            for (name, _) in self.list(&beginning.starts_folder()).await? {
                let since = name.rsplit(['/', '-']).nth(1).and_then(|it| it.parse().ok()).map(Epoch);
                ensure!(
                    names.contains(&name) || !since.is_some_and(|it| is_open(it) && is_listed(topology, it)),
                    FORKED
                );
            }
        }
        Ok(())
    }
}
