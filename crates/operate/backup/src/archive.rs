//! Where backups and exports are kept: files that are written once, whole, and durably.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

const RETRY_PAUSES: [Duration; 3] =
    [Duration::from_millis(50), Duration::from_millis(250), Duration::from_secs(1)];

/// How long an object store may say nothing.
const SILENCE: Duration = Duration::from_secs(30);
/// How a write is getting on cannot be seen. So it gets as long as its bytes take at this many a second, at first.
const SLOWEST_WRITE: u64 = 16 << 10;

/// Each says where an object store is, or who we are to it. An instance's IAM role needs no more than the region.
const STORE_VARIABLES: [&str; 9] = [
    "AWS_REGION",
    "AWS_DEFAULT_REGION",
    "AWS_ENDPOINT",
    "AWS_ENDPOINT_URL",
    "AWS_ENDPOINT_URL_S3",
    "AWS_ACCESS_KEY_ID",
    "AWS_ROLE_ARN",
    "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
    "AWS_CONTAINER_CREDENTIALS_FULL_URI",
];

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
    /// The same, with a checksum in each request. It is made once the store asks for that, as one with Object Lock does.
    objects_for_locked_writes: Arc<OnceLock<Arc<dyn ObjectStore>>>,
    /// A local archive is reached through this and not by its path, so it is never made anew, or in another volume.
    directory: Option<Arc<File>>,
    pub(crate) archive: &'a Archive,
    /// What the files that it writes are labelled with: the highest of the cluster's version and all labels read so far.
    /// So the release before this one can restore a backup, or carry it on, until `ledgerline upgrade`.
    pub(crate) format: Cell<u16>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Entry {
    File,
    Folder,
    /// A symbolic one, whatever it leads to.
    Link,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct FailedRequest(pub String);

impl fmt::Display for Archive {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.location)
    }
}

/// A bucket whose address is mistyped, such as `s3:/bucket`, must not become a folder on this machine.
fn is_directory(location: &str) -> bool {
    !location.contains("://") && !location.get(..3).is_some_and(|start| start.eq_ignore_ascii_case("s3:"))
}

fn in_directory(directory: &File, name: &str) -> String {
    format!("/proc/self/fd/{}/{name}", directory.as_raw_fd())
}

/// A loss of power must not take a new backup's folder, once older ones have been deleted for it.
fn create_durably(folder: &std::path::Path) -> std::io::Result<()> {
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    std::fs::create_dir_all(folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}

impl Archive {
    pub fn at(location: &str) -> Archive {
        let absolute = std::path::absolute(location).ok().filter(|_| is_directory(location));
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
        is_directory(&self.location)
    }

    /// False for a bucket, if this process has been told of no object store. The defaults could lead to a stranger's.
    pub(crate) fn is_configured(&self) -> bool {
        self.is_local() || STORE_VARIABLES.iter().any(|name| std::env::var_os(name).is_some())
    }

    /// False for a directory that nobody has made yet.
    pub(crate) fn may_exist(&self) -> bool {
        !self.is_local() || std::path::Path::new(&self.location).exists()
    }

    pub fn create(&self) -> Result<Store<'_>> {
        if self.is_local() {
            create_durably(self.location.as_ref()).with_context(|| format!("cannot create {self}"))?;
        }
        self.open()
    }

    pub fn open(&self) -> Result<Store<'_>> {
        let (objects, objects_for_writes, directory) = match self.location.split_once("://") {
            None if self.is_local() => {
                let directory = File::open(&self.location).map_err(|error| match error.kind() {
                    std::io::ErrorKind::NotFound => FailedRequest(format!("there is no directory {self}")),
                    _ => FailedRequest(format!("cannot open {self}: {error}")),
                })?;
                let handle = in_directory(&directory, "");
                let files: Arc<dyn ObjectStore> =
                    Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), handle));
                (files.clone(), files, Some(Arc::new(directory)))
            }
            Some(("s3", path)) => {
                (self.bucket(path, Some(SILENCE), None)?, self.bucket(path, None, None)?, None)
            }
            _ => bail!("{self} is neither a directory nor s3://BUCKET/PREFIX"),
        };
        let format = crate::format::OLDEST_WRITTEN_FORMAT.into();
        Ok(Store {
            objects,
            objects_for_writes,
            objects_for_locked_writes: Arc::default(),
            directory,
            archive: self,
            format,
        })
    }

    fn bucket(
        &self,
        path: &str,
        silence: Option<Duration>,
        checksum: Option<Checksum>,
    ) -> Result<Arc<dyn ObjectStore>> {
        #[allow(deprecated, reason = "it is the one provider that is built in")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let prefix = if self.is_prefix_literal { Path::parse(prefix)? } else { Path::from(prefix) };
        // The library's own limit is for a whole request, however well its bytes are moving.
        let mut builder = AmazonS3Builder::from_env()
            .with_bucket_name(bucket)
            // Not every store can delete several objects by one request.
            .with_disable_bulk_delete(true)
            .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1day");
        let endpoint = builder.get_config_value(&AmazonS3ConfigKey::Endpoint).unwrap_or_default();
        anyhow::ensure!(
            !endpoint.starts_with("http://") || std::env::var_os("AWS_ALLOW_HTTP").is_some(),
            "{endpoint} is not encrypted. To use it all the same, set AWS_ALLOW_HTTP=true"
        );
        // The library has another name for it than Amazon's tools do.
        if let Ok(metadata) = std::env::var("AWS_EC2_METADATA_SERVICE_ENDPOINT") {
            builder = builder.with_metadata_endpoint(metadata.trim_end_matches('/'));
        }
        if let Some(checksum) = checksum {
            builder = builder.with_checksum_algorithm(checksum);
        }
        if let Some(silence) = silence {
            let key = AmazonS3ConfigKey::Client(ClientConfigKey::ReadTimeout);
            builder = builder.with_config(key, format!("{}s", silence.as_secs()));
        }
        Ok(Arc::new(PrefixStore::new(builder.build()?, prefix)))
    }
}

/// The status is that of a missing file, and only the answer's body tells the two apart.
fn is_bucket_missing(error: &object_store::Error) -> bool {
    error.to_string().contains("<Code>NoSuchBucket<")
}

fn is_file_missing(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. }) && !is_bucket_missing(error)
}

impl Store<'_> {
    /// How a message names a file.
    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.archive)
    }

    /// Each of the library's errors repeats the text of its cause, so only the innermost is kept.
    fn failure(&self, verb: &str, name: &str, error: object_store::Error) -> anyhow::Error {
        let hint = match error {
            _ if is_bucket_missing(&error) => ". There is no such bucket",
            object_store::Error::PermissionDenied { .. } if verb == "read" && !self.archive.is_local() => {
                ". That takes s3:GetObject, and to learn that a file is not there, s3:ListBucket"
            }
            _ => "",
        };
        let error = anyhow::Error::new(error);
        FailedRequest(format!("cannot {verb} {}: {}{hint}", self.path(name), error.root_cause())).into()
    }

    async fn write(&self, name: &str, bytes: Bytes, mode: PutMode) -> object_store::Result<()> {
        if let Some(objects) = self.objects_for_locked_writes.get() {
            return self.write_to(objects.clone(), name, bytes, mode).await;
        }
        let outcome = self.write_to(self.objects_for_writes.clone(), name, bytes.clone(), mode.clone()).await;
        // Not every store takes a checksum, so none is sent unasked. Amazon's and MinIO's refusals both name Content-MD5.
        if outcome.as_ref().is_err_and(|error| error.to_string().to_lowercase().contains("content-md5"))
            && let Some(path) = self.archive.location.strip_prefix("s3://")
            && let Ok(objects) = self.archive.bucket(path, None, Some(Checksum::SHA256))
        {
            let objects = self.objects_for_locked_writes.get_or_init(|| objects).clone();
            return self.write_to(objects, name, bytes, mode).await;
        }
        outcome
    }

    async fn write_to(
        &self,
        objects: Arc<dyn ObjectStore>,
        name: &str,
        bytes: Bytes,
        mode: PutMode,
    ) -> object_store::Result<()> {
        let directory = self.directory.clone();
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

    fn removed(&self, name: &str, outcome: std::io::Result<()>) -> Result<()> {
        match outcome {
            Err(error) if error.kind() != std::io::ErrorKind::NotFound => {
                Err(FailedRequest(format!("cannot delete {}: {error}", self.path(name))).into())
            }
            _ => Ok(()),
        }
    }

    /// It is no error if there is no such file.
    pub async fn delete(&self, name: &str) -> Result<()> {
        // The library cannot name what an interrupted write has left.
        if let Some(directory) = &self.directory {
            return self.removed(name, std::fs::remove_file(in_directory(directory, name)));
        }
        match self.objects.delete(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted.map_err(|error| self.failure("delete", name, error)),
        }
    }

    /// Returns false, and changes nothing, if there is such a file already, with other bytes. One with the same bytes
    /// may be from a request of ours whose answer was lost.
    pub async fn put_new(&self, name: &str, bytes: Vec<u8>) -> Result<bool> {
        let bytes = Bytes::from(bytes);
        Ok(self.create(name, &bytes).await? || self.get(name).await? == Some(bytes))
    }

    /// Fails if the store lets `name`, which must exist, be created again. It is given its own bytes, so no harm is done.
    pub(crate) async fn ensure_writes_once(&self, name: &str) -> Result<()> {
        if self.archive.is_local() {
            return Ok(());
        }
        let bytes = self.get(name).await?.with_context(|| self.missing(name))?;
        anyhow::ensure!(
            !self.create(name, &bytes).await?,
            "the store of {} ignores conditional writes (If-None-Match), so two commands could overwrite each \
             other's files, and two clusters could both take commits. Use a store that supports them",
            self.archive
        );
        Ok(())
    }

    /// Fails unless it takes a small file just now.
    pub(crate) async fn ensure_has_room(&self) -> Result<()> {
        const NAME: &str = "trial";
        self.put(NAME, vec![0; 64 << 10]).await?;
        // A store may keep all that it has been given.
        _ = self.delete(NAME).await;
        Ok(())
    }

    /// Returns false if there is such a file already.
    async fn create(&self, name: &str, bytes: &Bytes) -> Result<bool> {
        let mut pauses = RETRY_PAUSES.into_iter();
        loop {
            match self.write(name, bytes.clone(), PutMode::Create).await {
                Ok(()) => return Ok(true),
                Err(object_store::Error::AlreadyExists { .. }) => return Ok(false),
                // The library does not repeat a conditional write whose connection broke.
                Err(error) => {
                    tokio::time::sleep(pauses.next().ok_or_else(|| self.failure("write", name, error))?).await
                }
            }
        }
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match async { self.objects.get(&name.into()).await?.bytes().await }.await {
            Err(error) if is_file_missing(&error) => Ok(None),
            read => read.map(Some).map_err(|error| self.failure("read", name, error)),
        }
    }

    /// `None` if there is no such file.
    pub(crate) async fn size(&self, name: &str) -> Result<Option<u64>> {
        let first_byte = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
        match self.objects.get_opts(&name.into(), first_byte).await {
            Err(error) if is_file_missing(&error) => Ok(None),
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

    /// What is at the top, in the order of the names.
    pub(crate) async fn entries(&self) -> Result<BTreeMap<String, Entry>> {
        if let Some(directory) = &self.directory {
            let entry = |found: std::io::Result<std::fs::DirEntry>| {
                let (name, kind) = found.and_then(|it| Ok((it.file_name(), it.file_type()?)))?;
                let entry = match () {
                    () if kind.is_symlink() => Entry::Link,
                    () if kind.is_dir() => Entry::Folder,
                    () => Entry::File,
                };
                Ok((name.to_string_lossy().into_owned(), entry))
            };
            let all: std::io::Result<_> =
                std::fs::read_dir(in_directory(directory, "")).and_then(|all| all.map(entry).collect());
            return Ok(all.map_err(|error| FailedRequest(format!("cannot list {}: {error}", self.archive)))?);
        }
        let top =
            self.objects.list_with_delimiter(None).await.map_err(|error| self.failure("list", "", error))?;
        let folders = top.common_prefixes.into_iter().map(|name| (name.into(), Entry::Folder));
        Ok(folders.chain(top.objects.into_iter().map(|file| (file.location.into(), Entry::File))).collect())
    }

    /// Deletes every file below `folder`. It follows no symbolic link, as the library's listing would.
    pub async fn clear(&self, folder: &str) -> Result<()> {
        if let Some(directory) = &self.directory {
            return self.removed(folder, std::fs::remove_dir_all(in_directory(directory, folder)));
        }
        let files = self.objects.list(Some(&Path::from(folder))).map_ok(|file| file.location);
        let cleared = self.objects.delete_stream(files.boxed()).try_for_each(async |_| Ok(())).await;
        cleared.map_err(|error| self.failure("clear", folder, error))
    }
}
