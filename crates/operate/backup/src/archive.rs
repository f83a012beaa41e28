//! A backup as stored: parts of a few megabytes, and a manifest with the checksum of each.
//!
//! Invariant: the manifest is written once every part is durable, so a backup that has one is whole.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt};
use protocol::codec::{self, FORMAT_VERSION};
use protocol::{Epoch, Key};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

const MANIFEST: &str = "manifest.json";

pub(crate) type Rows = Vec<(Key, Bytes)>;

/// A directory, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables.
pub struct Archive {
    location: String,
}

/// A connection to an archive. Each thread has its own.
pub(crate) struct Store<'a> {
    objects: Arc<dyn ObjectStore>,
    location: &'a str,
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    format: u16,
    pub epoch: Epoch,
    /// Of the other fields.
    pub(crate) checksum: u64,
    pub(crate) parts: Vec<Part>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    name: String,
    rows: u64,
    bytes: u64,
    checksum: u64,
}

impl Manifest {
    pub(crate) fn new(epoch: Epoch, mut parts: Vec<Part>) -> Manifest {
        parts.sort_by(|a, b| a.name.cmp(&b.name));
        let manifest = Manifest { format: FORMAT_VERSION, epoch, checksum: 0, parts };
        Manifest { checksum: manifest.expected_checksum(), ..manifest }
    }

    pub fn rows(&self) -> u64 {
        self.parts.iter().map(|part| part.rows).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.bytes).sum()
    }

    fn expected_checksum(&self) -> u64 {
        xxh3_64(&codec::encode(&(self.format, self.epoch, &self.parts)))
    }
}

impl Archive {
    pub fn at(location: &str) -> Archive {
        Archive { location: location.trim_end_matches('/').to_owned() }
    }

    pub(crate) fn create(&self) -> Result<Store<'_>> {
        if !self.location.contains("://") {
            std::fs::create_dir_all(&self.location)
                .with_context(|| format!("cannot create {}", self.location))?;
        }
        self.open()
    }

    pub(crate) fn open(&self) -> Result<Store<'_>> {
        let location = &self.location;
        let objects: Arc<dyn ObjectStore> = match location.split_once("://") {
            None => {
                let files = LocalFileSystem::new_with_prefix(location);
                Arc::new(
                    files.ok().with_context(|| format!("there is no directory {location}"))?.with_fsync(true),
                )
            }
            Some(("s3", path)) => {
                #[allow(deprecated, reason = "it is the one provider that is built in")]
                let _ = rustls::crypto::ring::default_provider().install_default();
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Arc::new(PrefixStore::new(
                    AmazonS3Builder::from_env().with_bucket_name(bucket).build()?,
                    prefix,
                ))
            }
            Some(_) => bail!("{location} is neither a directory nor s3://BUCKET/PREFIX"),
        };
        Ok(Store { objects, location })
    }
}

impl Store<'_> {
    pub async fn ensure_unused(&self) -> Result<()> {
        ensure!(self.get(MANIFEST).await?.is_none(), "{} already holds a backup", self.location);
        Ok(())
    }

    pub async fn put_part(&self, name: String, rows: &Rows) -> Result<Part> {
        let bytes = lz4_flex::compress_prepend_size(&codec::encode(rows));
        let part =
            Part { name, rows: rows.len() as u64, bytes: bytes.len() as u64, checksum: xxh3_64(&bytes) };
        self.put(&part.name, bytes).await?;
        Ok(part)
    }

    pub async fn checked_bytes(&self, part: &Part) -> Result<Bytes> {
        let (location, name) = (self.location, &part.name);
        let bytes = self.get(name).await?;
        let bytes =
            bytes.with_context(|| format!("the backup is incomplete: {location}/{name} is missing"))?;
        ensure!(
            xxh3_64(&bytes) == part.checksum,
            "the backup is damaged: {location}/{name} fails its checksum"
        );
        Ok(bytes)
    }

    pub async fn rows(&self, part: &Part) -> Result<Rows> {
        Ok(codec::decode(&lz4_flex::decompress_size_prepended(&self.checked_bytes(part).await?)?)?)
    }

    pub async fn put_manifest(&self, manifest: &Manifest) -> Result<()> {
        self.put(MANIFEST, serde_json::to_vec_pretty(manifest)?).await
    }

    pub async fn manifest(&self) -> Result<Manifest> {
        let path = format!("{}/{MANIFEST}", self.location);
        let bytes = self.get(MANIFEST).await?;
        let bytes = bytes.with_context(|| format!("the backup is incomplete: {path} is missing"))?;
        let manifest =
            serde_json::from_slice(&bytes).ok().filter(|it: &Manifest| it.checksum == it.expected_checksum());
        let manifest =
            manifest.with_context(|| format!("the backup is damaged: {path} fails its checksum"))?;
        let format = manifest.format;
        ensure!(
            format == FORMAT_VERSION,
            "{path} has format {format}, and this version reads {FORMAT_VERSION}"
        );
        Ok(manifest)
    }

    async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let put = self.objects.put(&name.into(), bytes.into()).await;
        put.map(drop).with_context(|| format!("cannot write {}/{name}", self.location))
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.objects.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            read => read.map(Some).with_context(|| format!("cannot read {}/{name}", self.location)),
        }
    }
}
