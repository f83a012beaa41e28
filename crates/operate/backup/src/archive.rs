//! Where backups and exports are kept: files that are written once, whole, and durably.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use protocol::ClusterVersion;
use std::cell::Cell;
use std::fmt;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

const RETRY_PAUSES: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(250), Duration::from_secs(1)];

/// How long an object store may say nothing.
const SILENCE: Duration = Duration::from_secs(30);
/// How a write is getting on cannot be seen. So it gets as long as its bytes take at this many a second, at first.
const SLOWEST_WRITE: u64 = 16 << 10;

/// A directory, or `s3://BUCKET/PREFIX` with the usual `AWS_*` variables.
#[derive(Clone)]
pub struct Archive {
    location: String,
    /// Otherwise the unusual characters of a prefix are percent-encoded, which is where existing backups are.
    is_prefix_literal: bool,
    /// Halved whenever a write runs out of time, so that no link is too slow.
    slowest_write: Arc<AtomicU64>,
}

/// A connection to an archive. Each thread has its own.
#[derive(Clone)]
pub struct Store<'a> {
    objects: Arc<dyn ObjectStore>,
    /// The same, with no limit on silence.
    objects_for_writes: Arc<dyn ObjectStore>,
    /// A local archive is reached through this and not by its path, so it is never made anew, or in another volume.
    directory: Option<Arc<File>>,
    pub(crate) archive: &'a Archive,
    /// What the files that it writes are labelled with: the highest of the cluster's version and all labels read so far.
    /// So the release before this one can restore a backup, or carry it on, until `ledgerline upgrade`.
    pub(crate) format: Cell<u16>,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct FailedRequest(pub String);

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
        Archive {
            location: location.trim_end_matches('/').to_owned(),
            is_prefix_literal: false,
            slowest_write: Arc::new(SLOWEST_WRITE.into()),
        }
    }

    /// For files that other programs look for.
    pub fn exactly_at(location: &str) -> Archive {
        Archive { is_prefix_literal: true, ..Archive::at(location) }
    }

    pub(crate) fn is_local(&self) -> bool {
        !self.location.contains("://")
    }

    /// False for a directory that nobody has made yet.
    pub(crate) fn may_exist(&self) -> bool {
        !self.is_local() || std::path::Path::new(&self.location).exists()
    }

    pub fn create(&self) -> Result<Store<'_>> {
        if self.is_local() {
            std::fs::create_dir_all(&self.location)
                .with_context(|| format!("cannot create {}", self.location))?;
        }
        self.open()
    }

    pub fn open(&self) -> Result<Store<'_>> {
        let (objects, objects_for_writes, directory) = match self.location.split_once("://") {
            None => {
                let directory = File::open(&self.location).map_err(|error| match error.kind() {
                    std::io::ErrorKind::NotFound => FailedRequest(format!("there is no directory {self}")),
                    _ => FailedRequest(format!("cannot open {self}: {error}")),
                })?;
                let handle = format!("proc/self/fd/{}", directory.as_raw_fd());
                let files: Arc<dyn ObjectStore> =
                    Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), handle));
                (files.clone(), files, Some(Arc::new(directory)))
            }
            Some(("s3", path)) => (self.bucket(path, Some(SILENCE))?, self.bucket(path, None)?, None),
            Some(_) => bail!("{self} is neither a directory nor s3://BUCKET/PREFIX"),
        };
        let format = ClusterVersion::OLDEST.format().into();
        Ok(Store { objects, objects_for_writes, directory, archive: self, format })
    }

    fn bucket(&self, path: &str, silence: Option<Duration>) -> Result<Arc<dyn ObjectStore>> {
        #[allow(deprecated, reason = "it is the one provider that is built in")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let prefix = if self.is_prefix_literal { Path::parse(prefix)? } else { Path::from(prefix) };
        // The library's own limit is for a whole request, however well its bytes are moving.
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
        let endpoint = builder.get_config_value(&AmazonS3ConfigKey::Endpoint).unwrap_or_default();
        anyhow::ensure!(
            !endpoint.starts_with("http://") || std::env::var_os("AWS_ALLOW_HTTP").is_some(),
            "{endpoint} is not encrypted. To use it all the same, set AWS_ALLOW_HTTP=true"
        );
        if let Some(silence) = silence {
            let key = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
            builder = builder.with_config(key, format!("{}s", silence.as_secs()));
        }
        Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
    }
}

impl Store<'_> {
    /// How a message names a file.
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.archive)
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

    async fn write(&self, name: &str, bytes: Bytes, mode: PutMode) -> object_store::Result<()> {
        let (objects, directory) = (self.objects_for_writes.clone(), self.directory.clone());
        let (path, length) = (Path::from(name), bytes.len() as u64);
        let write = async move {
            let _open = directory;
            objects.put_opts(&path, bytes.into(), mode.into()).await.map(drop)
        };
        if self.archive.is_local() {
            // The library's thread writes on if we are dropped, and the handle's number must be the directory's until it ends.
            return match tokio::runtime::Handle::try_current() {
                Ok(runtime) => runtime.spawn(write).await?,
                Err(_) => write.await,
            };
        }
        let rate = self.archive.slowest_write.load(Ordering::Relaxed);
        tokio::time::timeout(SILENCE + Duration::from_secs(length / rate), write).await.map_err(
            |elapsed| {
                // If its bytes were not what took long, the store is silent, and not slow.
                if length / rate >= SILENCE.as_secs() {
                    self.archive.slowest_write.store(rate.div_ceil(2), Ordering::Relaxed);
                }
                object_store::Error::Generic { store: "S3", source: elapsed.into() }
            },
        )?
    }

    pub async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let put = self.write(name, bytes.into(), PutMode::Overwrite).await;
        put.map_err(|error| self.failure("write", name, error))
    }

    /// It is no error if there is no such file.
    pub async fn delete(&self, name: &str) -> Result<()> {
        match self.objects.delete(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted.map_err(|error| self.failure("delete", name, error)),
        }
    }

    /// Returns false, and changes nothing, if there is such a file already, with other bytes. One with the same bytes
    /// may be from a request of ours whose answer was lost.
    pub async fn put_new(&self, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let (bytes, mut pauses) = (Bytes::from(bytes), RETRY_PAUSES.into_iter());
        loop {
            match self.write(name, bytes.clone(), PutMode::Create).await {
                Ok(()) => return Ok(true),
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
        // A bucket's console makes a folder by an empty object of that name.
        files.retain(|(name, _): &(String, u64)| name != folder);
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
