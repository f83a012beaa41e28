//! Where backups and exports are kept: files that are written once, whole, and durably.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use protocol::ClusterVersion;
use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const RETRY_PAUSES: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(250), Duration::from_secs(1)];

/// A directory, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables.
#[derive(Clone)]
pub struct Archive {
    location: String,
}

/// A connection to an archive. Each thread has its own.
pub struct Store<'a> {
    objects: Arc<dyn ObjectStore>,
    location: &'a str,
    /// What the files that it writes are labelled with: the highest of the cluster's version and all labels read so far.
    /// So the release before this one can restore a backup, or carry it on, until `ledgerline upgrade`.
    pub(crate) format: Cell<u16>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct FailedRequest(String);

impl fmt::Display for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}

impl Archive {
    pub fn at(location: &str) -> Archive {
        let is_local = !location.contains("://");
        let absolute = std::path::absolute(location).ok().filter(|_| is_local);
        let location = absolute.map_or(location.to_owned(), |path| path.display().to_string());
        Archive { location: location.trim_end_matches('/').to_owned() }
    }

    /// False for a directory that nobody has made yet.
    pub(crate) fn may_exist(&self) -> bool {
        self.location.contains("://") || std::path::Path::new(&self.location).exists()
    }

    pub fn create(&self) -> Result<Store<'_>> {
        if !self.location.contains("://") {
            std::fs::create_dir_all(&self.location)
                .with_context(|| format!("cannot create {}", self.location))?;
        }
        self.open()
    }

    pub fn open(&self) -> Result<Store<'_>> {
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
        Ok(Store { objects, location, format: ClusterVersion::OLDEST.format().into() })
    }
}

impl Store<'_> {
    /// How a message names a file.
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.location)
    }

    /// Each of the library's errors repeats the text of its cause, so only the innermost is kept.
    fn failure(&self, verb: &str, name: &str, error: object_store::Error) -> anyhow::Error {
        FailedRequest(format!(
            "cannot {verb} {}: {}",
            self.path(name),
            anyhow::Error::new(error).root_cause()
        ))
        .into()
    }

    pub async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let put = self.objects.put(&name.into(), bytes.into()).await;
        put.map(drop).map_err(|error| self.failure("write", name, error))
    }

    /// Returns false, and changes nothing, if there is such a file already, with other bytes. One with the same bytes
    /// may be from a request of ours whose answer was lost.
    pub(crate) async fn put_new(&self, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let (bytes, mut pauses) = (Bytes::from(bytes), RETRY_PAUSES.into_iter());
        loop {
            match self.objects.put_opts(&name.into(), bytes.clone().into(), PutMode::Create.into()).await {
                Ok(_) => return Ok(true),
                Err(object_store::Error::AlreadyExists { .. }) => {
                    return Ok(self.get(name).await? == Some(bytes));
                }
                // The library does not repeat a conditional write whose connection broke.
                Err(error) => {
                    tokio::time::sleep(pauses.next().ok_or_else(|| self.failure("write", name, error))?).await
                }
            }
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.objects.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            read => read.map(Some).map_err(|error| self.failure("read", name, error)),
        }
    }

    /// `None` if there is no such file.
    pub(crate) async fn size(&self, name: &str) -> Result<Option<u64>> {
        let first_byte = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
        match self.objects.get_opts(&name.into(), first_byte).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => {
                found.map(|file| Some(file.meta.size)).map_err(|error| self.failure("read", name, error))
            }
        }
    }

    pub(crate) async fn get_range(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let read = self.objects.get_range(&name.into(), range).await;
        read.map_err(|error| self.failure("read", name, error))
    }

    /// The name and the size of every file below `folder`, in the order of their names.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        let files = self.objects.list(Some(&folder.into())).map_ok(|file| (file.location.into(), file.size));
        let mut files: Vec<_> =
            files.try_collect().await.map_err(|error| self.failure("list", folder, error))?;
        files.sort();
        Ok(files)
    }

    /// Deletes every file below `folder`.
    pub async fn clear(&self, folder: &str) -> Result<()> {
        let files = self.objects.list(Some(&Path::from(folder))).map_ok(|file| file.location);
        let cleared = self.objects.delete_stream(files.boxed()).try_for_each(async |_| Ok(())).await;
        cleared.map_err(|error| self.failure("clear", folder, error))
    }
}
