//! Scheduled full backups: a folder with one backup for each run, named by its time, of which only the newest are kept.
//!
//! Invariant: a run deletes a backup only if its snapshot is older than the run's own, and only once it has found all the
//! files of its own and of the others that it keeps. So the newest whole backup outlasts any runs that overlap, and any clock.
//!
//! Invariant: a run deletes only files that a full backup of this cluster has written, and follows no link.

use crate::archive::{Archive, Entry};
use crate::cluster::Cluster;
use crate::format::{BEGINNING, Beginning, ID, MANIFEST};
use crate::take::is_of_history;
use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use jiff::civil::DateTime;
use std::io::ErrorKind;
use std::num::NonZeroUsize;

/// In UTC.
const NAME: &str = "%Y-%m-%dT%H%M%SZ";
/// What follows a snapshot's epoch in the names of its files and folders, but for the folder of its rows.
const ENDINGS: [&str; 6] = ["origin", "outcome", "stream", "pieces", "starts", "reach"];

pub struct Series {
    /// The id of the cluster whose backups these are.
    pub cluster: u64,
    pub folder: Archive,
}

/// A backup that has been deleted.
pub struct Deleted {
    pub archive: Archive,
    /// The names of what else was in its folder, and still is.
    pub strangers: Vec<String>,
}

struct Member {
    archive: Archive,
    beginning: Beginning,
    /// Every bucket has once been copied, so it can take no other snapshot.
    was_copied: bool,
    has_manifest: bool,
}

impl Member {
    /// A complaint about the first file that it lacks.
    async fn first_gap(&self) -> Result<Option<String>> {
        let store = self.archive.open()?;
        if self.has_manifest {
            store.first_gap(&self.beginning).await
        } else {
            Ok(Some(store.missing(MANIFEST)))
        }
    }
}

impl Series {
    /// Where the next backup goes. If the last run was interrupted, this one finishes its backup.
    pub fn next(&self, cluster: &Cluster) -> Result<Archive> {
        cluster.visit(async |database| {
            if let Some(Member { archive, beginning, was_copied, has_manifest: false }) =
                self.members().await?.pop()
            {
                let store = archive.open()?;
                if is_of_history(database, &store, &beginning).await?
                    && (!was_copied || store.first_gap(&beginning).await?.is_none())
                {
                    return Ok(archive);
                }
            }
            Ok(self.member(&Timestamp::now().strftime(NAME).to_string()))
        })
    }

    /// Keeps so many whole backups up to `own`, which this run has taken, and deletes the other older ones.
    pub fn trim(&self, own: &Archive, keep: NonZeroUsize) -> Result<Vec<Deleted>> {
        runtime::block_on(async {
            let mut members = self.members().await?;
            // A later run may have deleted it, and the older ones too.
            let Some(place) = members.iter().position(|it| it.archive.to_string() == own.to_string()) else {
                return Ok(Vec::new());
            };
            if let Some(gap) = members[place].first_gap().await? {
                if members[place + 1..].iter().any(|later| later.has_manifest) {
                    return Ok(Vec::new());
                }
                bail!("{gap}. So no older backup has been deleted");
            }
            let snapshot = members[place].beginning.epoch();
            members.retain(|it| it.beginning.epoch() < snapshot);
            let (mut kept, mut deleted) = (1, Vec::new());
            for member in members.into_iter().rev() {
                if kept == keep.get() || !member.has_manifest {
                    deleted.push(delete(member).await?);
                } else if let Some(gap) = member.first_gap().await? {
                    tracing::warn!("{gap}; so an older backup is kept in its place");
                } else {
                    kept += 1;
                }
            }
            Ok(deleted)
        })
    }

    fn member(&self, name: &str) -> Archive {
        Archive::at(&format!("{}/{name}", self.folder))
    }

    /// The oldest snapshot first, whatever the clock has said.
    async fn members(&self) -> Result<Vec<Member>> {
        let mut members = Vec::new();
        for (name, entry) in self.folder.create()?.entries().await? {
            if entry == Entry::Folder && DateTime::strptime(NAME, &name).is_ok() {
                let archive = self.member(&name);
                match self.identify(&archive).await {
                    Ok(member) => members.extend(member),
                    Err(error) => tracing::warn!("{error:#}; so {archive} is neither counted nor deleted"),
                }
            }
        }
        members.sort_by_key(|it| it.beginning.epoch());
        Ok(members)
    }

    /// `None` if it is not a full backup of this cluster.
    async fn identify(&self, archive: &Archive) -> Result<Option<Member>> {
        let store = archive.open()?;
        let is_ours = |it: &Beginning| it.cluster == self.cluster && it.slot.is_none();
        let Some((beginning, was_copied)) = store.beginning().await?.filter(|it| is_ours(&it.0)) else {
            return Ok(None);
        };
        let has_manifest = store.manifest_if_whole().await?.is_some();
        Ok(Some(Member { archive: archive.clone(), beginning, was_copied, has_manifest }))
    }
}

/// If this is interrupted, what is left has no manifest, and is still known to be this cluster's.
async fn delete(Member { archive, beginning, .. }: Member) -> Result<Deleted> {
    // Another run may be deleting it too.
    let store = match archive.open() {
        Err(_) if !archive.may_exist() => return Ok(Deleted { archive, strangers: Vec::new() }),
        store => store?,
    };
    store.delete(MANIFEST).await?;
    let entries = store.entries().await?;
    let is_epoch = |text: &str| {
        text == beginning.rows_folder()
            || text.parse::<u64>().is_ok() && entries.contains_key(&format!("{text}.outcome"))
    };
    let is_own = |name: &str| {
        // An interrupted write leaves NAME#1.
        let name = name.split_once('#').map_or(name, |(name, _)| name);
        let has_ending =
            |(epoch, ending): (&str, &str)| epoch.parse::<u64>().is_ok() && ENDINGS.contains(&ending);
        [ID, BEGINNING, MANIFEST].contains(&name)
            || is_epoch(name)
            || name.split_once('.').is_some_and(has_ending)
    };
    let (mut own, strangers): (Vec<_>, Vec<_>) =
        entries.iter().partition(|(name, entry)| is_own(name) || **entry == Entry::Link);
    own.sort_by_key(|(name, entry)| (*name == BEGINNING, **entry != Entry::Folder));
    for (name, entry) in own {
        match entry {
            Entry::Folder => store.clear(name).await?,
            Entry::File | Entry::Link => store.delete(name).await?,
        }
    }
    let strangers = Vec::from_iter(strangers.into_iter().map(|(name, _)| name.clone()));
    if archive.is_local()
        && strangers.is_empty()
        && let Err(error) = std::fs::remove_dir(archive.to_string())
        && error.kind() != ErrorKind::NotFound
    {
        return Err(error).with_context(|| format!("cannot delete {archive}"));
    }
    Ok(Deleted { archive, strangers })
}

#[cfg(test)]
mod tests;
