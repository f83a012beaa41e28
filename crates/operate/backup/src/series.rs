//! Scheduled full backups: a folder with one backup for each run, named by its time, of which only the newest are kept.
//!
//! Invariant: a backup is deleted only once enough newer ones are whole, and only if it is a full backup of this cluster
//! that a run has named. Whatever else is in the folder stays.

use crate::archive::Archive;
use crate::cluster::Cluster;
use crate::format::{BEGINNING, MANIFEST};
use anyhow::{Context, Result};
use jiff::Timestamp;
use jiff::civil::DateTime;
use std::num::NonZeroUsize;

/// In UTC. The names sort as their times do.
const NAME: &str = "%Y-%m-%dT%H%M%SZ";

pub struct Series<'a> {
    pub cluster: &'a Cluster,
    pub folder: Archive,
}

struct Member {
    archive: Archive,
    is_whole: bool,
}

impl Series<'_> {
    /// Where the next backup goes. If the last run was interrupted, this one finishes its backup.
    pub fn next(&self) -> Result<Archive> {
        let unfinished = runtime::block_on(self.members())?.pop().filter(|last| !last.is_whole);
        Ok(unfinished
            .map_or_else(|| self.member(&Timestamp::now().strftime(NAME).to_string()), |it| it.archive))
    }

    /// Keeps so many whole backups, and returns those that it has deleted. The `latest` stays whatever the clock has said.
    pub fn trim(&self, latest: &Archive, keep: NonZeroUsize) -> Result<Vec<Archive>> {
        runtime::block_on(async {
            let (mut kept, mut deleted) = (1, Vec::new());
            let others =
                self.members().await?.into_iter().filter(|it| it.archive.to_string() != latest.to_string());
            for Member { archive, is_whole } in others.rev() {
                if is_whole && kept < keep.get() {
                    kept += 1;
                } else if is_whole || archive.to_string() < latest.to_string() {
                    delete(&archive).await?;
                    deleted.push(archive);
                }
            }
            Ok(deleted)
        })
    }

    fn member(&self, name: &str) -> Archive {
        Archive::at(&format!("{}/{name}", self.folder))
    }

    /// Oldest first.
    async fn members(&self) -> Result<Vec<Member>> {
        let mut members = Vec::new();
        for name in
            self.folder.create()?.folders().await?.iter().filter(|it| DateTime::strptime(NAME, it).is_ok())
        {
            let archive = self.member(name);
            match self.is_whole(&archive).await {
                Ok(is_whole) => members.extend(is_whole.map(|is_whole| Member { archive, is_whole })),
                Err(error) => tracing::warn!("{error:#}; so {archive} is neither counted nor deleted"),
            }
        }
        Ok(members)
    }

    /// `None` if it is not a full backup of this cluster.
    async fn is_whole(&self, archive: &Archive) -> Result<Option<bool>> {
        let store = archive.open()?;
        let beginning = store.beginning().await?.map(|(beginning, _)| beginning);
        if !beginning.is_some_and(|it| it.cluster == self.cluster.topology.cluster && it.slot.is_none()) {
            return Ok(None);
        }
        Ok(Some(store.manifest_if_whole().await?.is_some()))
    }
}

/// If this is interrupted, what is left does not count as whole, and is still known to be this cluster's.
async fn delete(archive: &Archive) -> Result<()> {
    let store = archive.open()?;
    store.delete(MANIFEST).await?;
    for folder in store.folders().await? {
        store.clear(&folder).await?;
    }
    for (name, _) in store.list("").await?.iter().filter(|(name, _)| name != BEGINNING) {
        store.delete(name).await?;
    }
    match archive.is_local() {
        true => {
            std::fs::remove_dir_all(archive.to_string()).with_context(|| format!("cannot delete {archive}"))
        }
        false => store.delete(BEGINNING).await,
    }
}
