//! The backups of releases 0.1 and 0.2: parts of rows, and a manifest that lists them all.
//!
//! Their rows have to be converted, which may move them to any bucket. So no cursor can say how far a restore has got,
//! and one that is run again writes every part again. The cluster is closed meanwhile, as in any restore.

use crate::archive::{Archive, Store};
use crate::cluster::Cluster;
use crate::format::{MANIFEST, Rows, unpack};
use crate::restore::{Batch, restore_unordered};
use anyhow::{Result, ensure};
use protocol::{Epoch, TableId, codec};
use serde::{Deserialize, Serialize};
use std::fmt;
use xxhash_rust::xxh3::xxh3_64;

/// A release whose backups have the old layout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Release {
    V0_1,
    V0_2,
}

/// A backup of release 0.1 or 0.2.
pub struct LegacyBackup {
    pub release: Release,
    archive: Archive,
    manifest: Manifest,
}

#[derive(Deserialize)]
struct Manifest {
    format: u16,
    epoch: Epoch,
    /// Of the other fields.
    checksum: u64,
    /// In the order of their keys.
    parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
struct Part {
    name: String,
    rows: u64,
    bytes: u64,
    checksum: u64,
}

impl fmt::Display for LegacyBackup {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} (of release 0.{})", self.archive, self.manifest.format)
    }
}

impl LegacyBackup {
    /// `None` unless the archive has a manifest of the old layout.
    pub fn open(archive: &Archive) -> Result<Option<LegacyBackup>> {
        let store = archive.open()?;
        let bytes = runtime::block_on(store.get(MANIFEST))?.unwrap_or_default();
        let Ok(manifest) = serde_json::from_slice::<Manifest>(&bytes) else { return Ok(None) };
        let Manifest { format, epoch, checksum, parts } = &manifest;
        ensure!(xxh3_64(&codec::encode(&(format, epoch, parts))) == *checksum, store.damaged(MANIFEST));
        let release = match format {
            1 => Release::V0_1,
            2 => Release::V0_2,
            _ => return Ok(None),
        };
        Ok(Some(LegacyBackup { release, archive: archive.clone(), manifest }))
    }

    /// Reads every part, and names the first that is missing or damaged.
    pub fn check(&self) -> Result<()> {
        runtime::block_on(async {
            let store = self.archive.open()?;
            for part in &self.manifest.parts {
                store.checked(&part.name, part.checksum).await?;
            }
            Ok(())
        })
    }

    /// The rows of SQL's first table in the first bucket, which is where the catalog is.
    pub fn catalog_rows(&self) -> Result<Rows> {
        runtime::block_on(async {
            let (store, mut found) = (self.archive.open()?, Rows::new());
            for part in &self.manifest.parts {
                for (key, row) in part.read(&store).await? {
                    if (key.bucket(), key.table()) != (0, Some(TableId::FIRST_FOR_SQL)) {
                        return Ok(found);
                    }
                    found.push((key, row));
                }
            }
            Ok(found)
        })
    }

    /// Loads `catalog`, and whatever `convert` makes of each part, into a new cluster.
    pub fn restore(
        &self,
        cluster: &Cluster,
        catalog: Rows,
        convert: impl Fn(Rows) -> Result<Batch> + Sync,
    ) -> Result<()> {
        let Manifest { checksum, epoch, parts, .. } = &self.manifest;
        let read = async |store: &Store<'_>, part: &Part| convert(part.read(store).await?);
        restore_unordered(cluster, &self.archive, (*checksum, *epoch), catalog, parts, read)
    }
}

impl Part {
    async fn read(&self, store: &Store<'_>) -> Result<Rows> {
        unpack(&store.checked(&self.name, self.checksum).await?)
    }
}
