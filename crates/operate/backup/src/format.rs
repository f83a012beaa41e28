//! A backup as stored.
//!
//! ```text
//! id.json               tells this archive from others that have had its path
//! beginning.json        the snapshot that is being copied
//! EPOCH/BUCKET-PART     a few megabytes of one bucket's rows, in order
//! EPOCH/BUCKET.index    that bucket's parts, with their checksums
//! EPOCH.origin          the last start of the whole cluster before that snapshot
//! EPOCH.outcome         that this snapshot is the backup's, or else which has taken its place
//! manifest.json         the checksum of every index
//! EPOCH.stream/AFTER    a segment: the changes of some epochs after AFTER, and what time it was at them
//! EPOCH.pieces/CHECKSUM the first changes of a segment that is too large for memory, in a segment's layout
//! EPOCH.reach           how far the segments go, so that a loss of the last ones is noticed
//! EPOCH.question        the last `promote` asks whether the primary can hand over
//! EPOCH.answer          what the primary has said to that
//! EPOCH.claim           that the primary is to stop, and to hand over
//! EPOCH.handover        that the primary has stopped, and the segments have all of its commits
//! EPOCH.heir            which standby has taken over, or that none may
//! EPOCH.starts/TIMELINE that the segments follow this start of the whole cluster
//! ```
//!
//! Invariant: a file is written only once all that it names is durable. So a backup that has its manifest was
//! whole when it got that. Each segment begins where the one before it ends.
//!
//! A segment of no epochs is the *seal*. It takes the name of the next segment, so nothing can be added after it.
//!
//! Invariant: a snapshot's outcome is written once, and before either its manifest or the deletion of its files. So of
//! a run that finishes a backup and one that gives it up, only one goes on.
//!
//! Every later release must read what this one writes. So these types are the backup's own, and shared with no
//! message. `tests/backups` holds a backup of each release, which a test restores.

mod envelope;
mod history;
mod switch;
mod v7;

use self::envelope::{Contents, Envelope};
pub(crate) use self::switch::{Answer, Heir};
use crate::archive::{FailedRequest, Store};
use crate::share::position_of;
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use protocol::codec;
use protocol::format::FORMAT_VERSION;
use protocol::{BUCKETS, Epoch, Key, Topology};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::ops::Range;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

pub(crate) const ID: &str = "id.json";
pub(crate) const BEGINNING: &str = "beginning.json";
pub(crate) const MANIFEST: &str = "manifest.json";
pub(crate) const SUPERSEDED: &str = "another run has started this backup afresh";
pub(crate) const READS_AT_ONCE: usize = 16;
/// That of release 0.3. The backups of 0.1 and 0.2 have another layout, which `legacy` reads.
const OLDEST_FORMAT: u16 = 6;
/// That of release 0.4.0. A standby is upgraded before its primary, which must still be able to read the seal and the heir.
pub(crate) const OLDEST_WRITTEN_FORMAT: u16 = 8;
/// From this format on, a continuous backup always says how far its segments go.
const FIRST_FORMAT_WITH_REACH: u16 = 7;
/// From this format on, a segment names its own. So a standby of release 0.4.0, which reads only segments, stops there.
const FIRST_FORMAT_IN_HEADS: u16 = 9;
/// A segment starts with the length of its head, and the head's checksum.
const PREAMBLE_BYTES: usize = 16;
/// The first read of a segment takes this much, which holds the head and often all the rest.
const FIRST_READ_BYTES: u64 = 64 << 10;

/// Keys with their stored rows, in order.
pub type Rows = Vec<(Key, Bytes)>;

/// A row as an epoch left it. `None` if it was deleted.
pub(crate) type Change = (Epoch, Key, Option<Bytes>);

/// Ties an epoch to the time of day: a fresh snapshot, and when it was asked for and answered, in microseconds since
/// 1970. It holds every commit that was acknowledged before the first, and none that began after the second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    pub asked: i64,
    pub answered: i64,
}

impl Mark {
    pub fn time(self) -> Timestamp {
        Timestamp::from_millisecond(self.asked / 1000).unwrap_or_default()
    }
}

/// What all who work on one backup agree on before they start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beginning {
    pub(crate) cluster: u64,
    pub(crate) snapshot: Mark,
    /// Where the cluster keeps the changes after the snapshot, if the backup is continuous.
    pub(crate) slot: Option<String>,
}

/// What has become of a [`Beginning`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// Every bucket has its index.
    Whole,
    /// It was given up for this one, which has a later snapshot.
    Replaced(Beginning),
}

/// Says that a full backup is whole.
#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub(crate) beginning: Beginning,
    /// Index entries count as rows.
    pub rows: u64,
    /// As stored, which is compressed.
    pub bytes: u64,
    /// The checksum of each bucket's index.
    pub(crate) indexes: Vec<u64>,
}

/// A bucket whose index and parts are all there.
pub(crate) struct StoredBucket {
    /// That of its index.
    checksum: u64,
    rows: u64,
    bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub name: String,
    pub last: Key,
    pub rows: u64,
    pub bytes: u64,
    checksum: u64,
}

/// The file of a segment, or of a piece of one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub name: String,
    bytes: u64,
}

/// What a segment holds. A compressed slice for each bucket follows, in the order of their positions.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Head {
    pub after: Epoch,
    pub through: Epoch,
    pub marks: Vec<Mark>,
    /// Of all slices and pieces, before compression.
    pub change_bytes: u64,
    /// The length and the checksum of each.
    slices: Vec<(u64, u64)>,
    /// Their changes come before those of the slices. If there are any, they are stored after the other fields.
    #[serde(skip)]
    pub pieces: Vec<Segment>,
    /// It is stored last, from [`FIRST_FORMAT_IN_HEADS`] on.
    #[serde(skip)]
    pub format: Option<u16>,
}

/// Changes that have been stored ahead of their segment.
pub(crate) struct Piece {
    file: Segment,
    change_bytes: u64,
}

/// The changes of a segment or a piece, compressed by bucket.
pub(crate) struct Slices {
    /// The length and the checksum of each.
    extents: Vec<(u64, u64)>,
    body: Vec<u8>,
    change_bytes: u64,
}

impl Slices {
    /// The `changes` are in commit order.
    pub fn pack(changes: Vec<Change>) -> Slices {
        let change_bytes = changes.iter().map(change_bytes).sum::<usize>() as u64;
        let (mut by_position, mut extents, mut body) = (vec![Vec::new(); BUCKETS], Vec::new(), Vec::new());
        changes.iter().for_each(|change| by_position[position_of(change.1.bucket())].push(change));
        for changes in by_position {
            let slice = if changes.is_empty() { Vec::new() } else { pack(&changes) };
            extents.push((slice.len() as u64, xxh3_64(&slice)));
            body.extend(slice);
        }
        Slices { extents, body, change_bytes }
    }
}

impl Head {
    pub fn is_seal(&self) -> bool {
        self.after == self.through
    }

    fn pack(&self) -> Vec<u8> {
        match self.format {
            Some(format) => pack(&(self, &self.pieces, format)),
            None if self.pieces.is_empty() => pack(self),
            None => pack(&(self, &self.pieces)),
        }
    }

    fn unpack(bytes: &[u8]) -> Result<Head> {
        unpack(bytes).or_else(|_| unpack(bytes).map(|(head, pieces)| Head { pieces, ..head })).or_else(|_| {
            unpack(bytes).map(|(head, pieces, format)| Head { pieces, format: Some(format), ..head })
        })
    }

    /// The file that has this head and these slices.
    fn file_with(self, Slices { extents, body, change_bytes }: Slices) -> Vec<u8> {
        let head = Head { slices: extents, change_bytes: self.change_bytes + change_bytes, ..self }.pack();
        [&(head.len() as u64).to_le_bytes()[..], &xxh3_64(&head).to_le_bytes(), &head, &body].concat()
    }
}

impl Beginning {
    pub fn epoch(&self) -> Epoch {
        self.snapshot.epoch
    }

    /// When the snapshot was taken.
    pub fn time(&self) -> Timestamp {
        self.snapshot.time()
    }

    pub(crate) fn rows_folder(&self) -> String {
        self.epoch().0.to_string()
    }

    pub(crate) fn stream_folder(&self) -> String {
        format!("{}.stream", self.epoch().0)
    }

    fn outcome_name(&self) -> String {
        format!("{}.outcome", self.epoch().0)
    }

    fn reach_name(&self) -> String {
        format!("{}.reach", self.epoch().0)
    }

    pub(crate) fn segment_name(&self, after: Epoch) -> String {
        format!("{}/{:020}", self.stream_folder(), after.0)
    }

    pub(crate) fn index_name(&self, bucket: u8) -> String {
        format!("{}/{bucket:03}.index", self.rows_folder())
    }
}

impl Manifest {
    /// Tells this backup from any other.
    pub(crate) fn identity(&self) -> u64 {
        xxh3_64(&codec::encode(self))
    }
}

fn pack(value: &impl Serialize) -> Vec<u8> {
    lz4_flex::compress_prepend_size(&codec::encode(value))
}

pub(crate) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(codec::decode(&lz4_flex::decompress_size_prepended(bytes)?)?)
}

impl Store<'_> {
    pub(crate) fn damaged(&self, name: &str) -> String {
        format!("the backup is damaged: {} fails its checksum", self.path(name))
    }

    pub(crate) fn missing(&self, name: &str) -> String {
        format!("the backup is incomplete: {} is missing", self.path(name))
    }

    pub(crate) async fn checked(&self, name: &str, checksum: u64) -> Result<Bytes> {
        let bytes = self.get(name).await?.with_context(|| self.missing(name))?;
        ensure!(xxh3_64(&bytes) == checksum, self.damaged(name));
        Ok(bytes)
    }

    /// To be called with the cluster's version, before writing a file that makes its rows or changes part of the backup.
    pub(crate) fn raise_format(&self, format: u16) {
        self.format.update(|known| known.max(format));
    }

    fn sealed(&self, contents: &impl Serialize) -> Result<Vec<u8>> {
        Ok(envelope::seal(self.format.get(), contents)?)
    }

    async fn unsealed<T: Contents>(&self, name: &str) -> Result<Option<T>> {
        let contents = self.envelope::<T>(name).await?.map(|envelope| envelope.contents()).transpose();
        contents.with_context(|| format!("{} holds something that {}", self.path(name), codec::TOO_NEW))
    }

    async fn envelope<T: Contents>(&self, name: &str) -> Result<Option<Envelope>> {
        #[derive(Deserialize)]
        struct Label {
            format: u16,
        }
        let Some(bytes) = self.get(name).await? else { return Ok(None) };
        let Label { format } = serde_json::from_slice(&bytes).ok().with_context(|| self.damaged(name))?;
        self.ensure_known(name, format)?;
        self.raise_format(format);
        let envelope = serde_json::from_slice(&bytes).ok().filter(|it: &Envelope| it.is_whole::<T>(&bytes));
        Ok(Some(envelope.with_context(|| self.damaged(name))?))
    }

    fn ensure_known(&self, name: &str, format: u16) -> Result<()> {
        ensure!(
            (OLDEST_FORMAT..=FORMAT_VERSION).contains(&format),
            "{} has format {format}, and this release reads {OLDEST_FORMAT} to {FORMAT_VERSION}",
            self.path(name)
        );
        Ok(())
    }

    /// A cluster takes no rows that are newer than its version, since the release before could not read them.
    pub(crate) fn ensure_fits(&self, format: u16, topology: &Topology) -> Result<()> {
        let (archive, version) = (self.archive, topology.cluster_version);
        ensure!(
            format <= version.format(),
            "{archive} has format {format}, and this cluster has version {version}; run `ledgerline upgrade` on it first"
        );
        Ok(())
    }

    /// The same for all that the backup has so far.
    pub(crate) async fn ensure_all_fits(&self, topology: &Topology) -> Result<()> {
        // Both are read for their labels.
        _ = self.reach(&self.manifest().await?.beginning).await?;
        self.ensure_fits(self.format.get(), topology)
    }

    /// Writes a file unless somebody else has, and returns what it then holds.
    async fn settle<T: Contents>(&self, name: &str, proposal: &T) -> Result<T> {
        self.put_new(name, self.sealed(proposal)?).await?;
        self.unsealed(name).await?.with_context(|| self.missing(name))
    }

    pub(crate) async fn id(&self) -> Result<u64> {
        let id = self.settle(ID, &(Timestamp::now().as_microsecond() as u64)).await?;
        self.ensure_writes_once(ID).await.map(|()| id)
    }

    /// The newest, and whether its copy is whole. A slow run may have written an older one over it.
    pub(crate) async fn beginning(&self) -> Result<Option<(Beginning, bool)>> {
        let Some(mut beginning) = self.unsealed::<Beginning>(BEGINNING).await? else { return Ok(None) };
        loop {
            match self.unsealed(&beginning.outcome_name()).await? {
                Some(Outcome::Replaced(next)) if next.epoch() > beginning.epoch() => beginning = next,
                Some(Outcome::Replaced(_)) => bail!(self.damaged(&beginning.outcome_name())),
                outcome => return Ok(Some((beginning, outcome.is_some()))),
            }
        }
    }

    /// A place that holds no backup at all may be the mount point of a volume that comes back.
    pub(crate) async fn ensure_holds(&self, beginning: &Beginning) -> Result<()> {
        let (found, _) = self.beginning().await?.ok_or_else(|| FailedRequest(self.missing(BEGINNING)))?;
        ensure!(found == *beginning, SUPERSEDED);
        Ok(())
    }

    /// Makes `new` the first beginning, or the one after `abandoned`. Returns false, and changes nothing, if another
    /// run has begun first, or has finished the one that was to be abandoned.
    pub(crate) async fn put_beginning(&self, new: &Beginning, abandoned: Option<&Beginning>) -> Result<bool> {
        let Some(abandoned) = abandoned else { return Ok(self.settle(BEGINNING, new).await? == *new) };
        assert!(abandoned.epoch() < new.epoch(), "{new:?} would share the files of {abandoned:?}");
        let replaced = Outcome::Replaced(new.clone());
        if self.settle(&abandoned.outcome_name(), &replaced).await? != replaced {
            return Ok(false);
        }
        self.put(BEGINNING, self.sealed(new)?).await.map(|()| true)
    }

    pub(crate) async fn manifest_if_whole(&self) -> Result<Option<Manifest>> {
        self.unsealed(MANIFEST).await
    }

    pub(crate) async fn manifest(&self) -> Result<Manifest> {
        let manifest = self.manifest_if_whole().await?.with_context(|| self.missing(MANIFEST))?;
        ensure!(manifest.indexes.len() == BUCKETS, self.damaged(MANIFEST));
        Ok(manifest)
    }

    /// For each bucket, what it has, or else a complaint about a file that it lacks. It reads no rows.
    pub(crate) async fn survey(
        &self,
        beginning: &Beginning,
        buckets: impl Iterator<Item = u8>,
    ) -> Result<Vec<Result<StoredBucket, String>>> {
        // The indexes come first, since each is written after its parts.
        let read = async |name: String| anyhow::Ok((self.get(&name).await?, name));
        let indexes = stream::iter(buckets).map(|bucket| read(beginning.index_name(bucket)));
        let indexes: Vec<_> = indexes.buffered(READS_AT_ONCE).try_collect().await?;
        let sizes = HashMap::<_, _>::from_iter(self.list(&beginning.rows_folder()).await?);
        let judge = |(index, name): (Option<Bytes>, String)| {
            let index = index.ok_or_else(|| self.missing(&name))?;
            let mut bucket = StoredBucket { checksum: xxh3_64(&index), rows: 0, bytes: 0 };
            for part in self.parts_in(&name, &index).map_err(|error| error.to_string())? {
                if *sizes.get(&part.name).ok_or_else(|| self.missing(&part.name))? != part.bytes {
                    return Err(self.damaged(&part.name));
                }
                (bucket.rows, bucket.bytes) = (bucket.rows + part.rows, bucket.bytes + part.bytes);
            }
            Ok(bucket)
        };
        Ok(indexes.into_iter().map(judge).collect())
    }

    /// A complaint about the first file of rows that the backup lacks.
    pub(crate) async fn first_gap(&self, beginning: &Beginning) -> Result<Option<String>> {
        Ok(self.survey(beginning, 0..=u8::MAX).await?.into_iter().find_map(Result::err))
    }

    /// Fails unless every bucket has all of its files. Whoever does this writes the same bytes.
    pub(crate) async fn put_manifest(&self, beginning: &Beginning) -> Result<Manifest> {
        // For its label, which has the cluster's version at the snapshot.
        self.beginning().await?;
        let mut manifest = Manifest { beginning: beginning.clone(), rows: 0, bytes: 0, indexes: Vec::new() };
        for bucket in self.survey(beginning, 0..=u8::MAX).await? {
            let StoredBucket { checksum, rows, bytes } = bucket.map_err(anyhow::Error::msg)?;
            (manifest.rows, manifest.bytes) = (manifest.rows + rows, manifest.bytes + bytes);
            manifest.indexes.push(checksum);
        }
        let outcome = self.settle(&beginning.outcome_name(), &Outcome::Whole).await?;
        ensure!(outcome == Outcome::Whole, SUPERSEDED);
        if beginning.slot.is_some() {
            self.put_new(&beginning.reach_name(), self.sealed(&beginning.epoch())?).await?;
        }
        self.put(MANIFEST, self.sealed(&manifest)?).await?;
        Ok(manifest)
    }

    /// An index has a checksum of its own too, since the manifest may be made from it much later.
    pub(crate) async fn put_index(&self, name: &str, parts: &[Part]) -> Result<()> {
        let mut bytes = codec::encode(&parts);
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.put(name, bytes).await
    }

    fn parts_in(&self, name: &str, index: &[u8]) -> Result<Vec<Part>> {
        let whole = index.split_last_chunk().filter(|(body, sum)| xxh3_64(body) == u64::from_le_bytes(**sum));
        Ok(codec::decode(whole.with_context(|| self.damaged(name))?.0)?)
    }

    pub(crate) async fn parts(&self, manifest: &Manifest, bucket: u8) -> Result<Vec<Part>> {
        let name = manifest.beginning.index_name(bucket);
        self.parts_in(&name, &self.checked(&name, manifest.indexes[usize::from(bucket)]).await?)
    }

    pub(crate) async fn put_part(&self, name: String, rows: &Rows) -> Result<Part> {
        let (bytes, (last, _)) = (pack(rows), rows.last().expect("a part has a row"));
        let (rows, checksum) = (rows.len() as u64, xxh3_64(&bytes));
        let part = Part { name, last: last.clone(), rows, bytes: bytes.len() as u64, checksum };
        self.put(&part.name, bytes).await?;
        Ok(part)
    }

    pub(crate) async fn check_part(&self, part: &Part) -> Result<()> {
        self.checked(&part.name, part.checksum).await.map(drop)
    }

    pub(crate) async fn rows(&self, part: &Part) -> Result<Rows> {
        unpack(&self.checked(&part.name, part.checksum).await?)
    }

    /// It counts only once a segment names it. No two different ones have the same name, whichever run writes them.
    pub(crate) async fn put_piece(&self, beginning: &Beginning, changes: Slices) -> Result<Piece> {
        let change_bytes = changes.change_bytes;
        let bytes = Head::default().file_with(changes);
        let name = format!("{}.pieces/{:032x}", beginning.epoch().0, xxh3_128(&bytes));
        let file = Segment { name, bytes: bytes.len() as u64 };
        self.put(&file.name, bytes).await.map(|()| Piece { file, change_bytes })
    }

    /// The `pieces`, and then the `changes`, are in commit order. Returns false if a segment already begins at `after`.
    pub(crate) async fn put_segment(
        &self,
        beginning: &Beginning,
        Range { start: after, end: through }: Range<Epoch>,
        marks: Vec<Mark>,
        pieces: Vec<Piece>,
        changes: Slices,
    ) -> Result<bool> {
        let change_bytes = pieces.iter().map(|piece| piece.change_bytes).sum();
        let pieces = pieces.into_iter().map(|piece| piece.file).collect();
        let format = Some(self.format.get()).filter(|format| *format >= FIRST_FORMAT_IN_HEADS);
        let bytes = Head { after, through, marks, change_bytes, slices: Vec::new(), pieces, format }
            .file_with(changes);
        let is_new = self.put_new(&beginning.segment_name(after), bytes).await?;
        if is_new {
            self.put(&beginning.reach_name(), self.sealed(&through)?).await?;
        }
        Ok(is_new)
    }

    /// An epoch that the segments of a whole backup have reached. The inner error says that the file is missing or damaged.
    pub(crate) async fn reach(&self, beginning: &Beginning) -> Result<Result<Epoch, String>> {
        let name = beginning.reach_name();
        match self.unsealed(&name).await {
            Ok(Some(reach)) => return Ok(Ok(reach)),
            Ok(None) => {}
            Err(error) if error.downcast_ref() == Some(&self.damaged(&name)) => {
                return Ok(Err(self.damaged(&name)));
            }
            Err(error) => return Err(error),
        }
        let format = self.envelope::<Manifest>(MANIFEST).await?.map(|manifest| manifest.format);
        let is_missing = beginning.slot.is_some() && format >= Some(FIRST_FORMAT_WITH_REACH);
        Ok(if is_missing { Err(self.missing(&name)) } else { Ok(beginning.epoch()) })
    }

    pub(crate) async fn segment_after(&self, beginning: &Beginning, after: Epoch) -> Result<Option<Segment>> {
        let name = beginning.segment_name(after);
        Ok(self.size(&name).await?.map(|bytes| Segment { name, bytes }))
    }

    /// The epoch at which the segments end, and whether the seal follows.
    pub(crate) async fn end(&self, beginning: &Beginning) -> Result<(Epoch, bool)> {
        let mut end = match self.reach(beginning).await? {
            Ok(reach) => reach,
            Err(_) => match self.segments(beginning).await?.last() {
                Some(last) => self.read_segment(last, 0..0).await?.0.after,
                None => beginning.epoch(),
            },
        };
        while let Some(segment) = self.segment_after(beginning, end).await? {
            match self.read_segment(&segment, 0..0).await?.0 {
                head if head.is_seal() => return Ok((end, true)),
                head => end = head.through,
            }
        }
        Ok((end, false))
    }

    /// The segments that hold `epochs`, each after its pieces. Fails if one is missing.
    pub(crate) async fn files_of(&self, beginning: &Beginning, epochs: Range<Epoch>) -> Result<Vec<Segment>> {
        let (mut files, mut after) = (Vec::new(), epochs.start);
        while after < epochs.end {
            let segment = self.segment_after(beginning, after).await?;
            let segment = segment.with_context(|| self.missing(&beginning.segment_name(after)))?;
            let (head, _) = self.read_segment(&segment, 0..0).await?;
            ensure!(head.after == after && !head.is_seal(), self.damaged(&segment.name));
            for piece in &head.pieces {
                ensure!(self.size(&piece.name).await?.is_some(), self.missing(&piece.name));
            }
            after = head.through;
            files.extend(head.pieces.into_iter().chain([segment]));
        }
        Ok(files)
    }

    pub(crate) async fn ensure_unbroken(&self, beginning: &Beginning, epochs: Range<Epoch>) -> Result<()> {
        self.files_of(beginning, epochs).await.map(drop)
    }

    /// Returns false, and changes nothing, if the stream goes on after `end`.
    pub(crate) async fn put_seal_at(&self, beginning: &Beginning, end: Epoch) -> Result<bool> {
        self.put_segment(beginning, end..end, Vec::new(), Vec::new(), Slices::pack(Vec::new())).await
    }

    /// Ends the stream for good, and returns its last epoch.
    pub(crate) async fn put_seal(&self, beginning: &Beginning) -> Result<Epoch> {
        loop {
            let (end, is_sealed) = self.end(beginning).await?;
            if is_sealed || self.put_seal_at(beginning, end).await? {
                return Ok(end);
            }
        }
    }

    /// Oldest first.
    pub(crate) async fn segments(&self, beginning: &Beginning) -> Result<Vec<Segment>> {
        let files = self.list(&beginning.stream_folder()).await?;
        Ok(files.into_iter().map(|(name, bytes)| Segment { name, bytes }).collect())
    }

    /// The head of a segment, and the checked slices at `positions`.
    pub(crate) async fn read_segment(
        &self,
        segment: &Segment,
        positions: Range<usize>,
    ) -> Result<(Head, Vec<Bytes>)> {
        let Segment { name, bytes: size } = segment;
        ensure!(*size >= PREAMBLE_BYTES as u64, self.damaged(name));
        let first = self.get_range(name, 0..FIRST_READ_BYTES.min(*size)).await?;
        let read = async |start: u64, length: u64| {
            let end =
                start.checked_add(length).filter(|end| end <= size).with_context(|| self.damaged(name))?;
            match (length, end <= first.len() as u64) {
                (0, _) => Ok(Bytes::new()),
                (_, true) => Ok(first.slice(start as usize..end as usize)),
                (_, false) => self.get_range(name, start..end).await,
            }
        };
        let preamble = read(0, PREAMBLE_BYTES as u64).await?;
        let [length, checksum] = [0, 1].map(|word| u64::from_le_bytes(preamble.as_chunks().0[word]));
        let head = read(PREAMBLE_BYTES as u64, length).await?;
        ensure!(xxh3_64(&head) == checksum, self.damaged(name));
        let head = Head::unpack(&head)?;
        head.format.map_or(Ok(()), |format| self.ensure_known(name, format))?;

        let bytes_of =
            |positions: Range<usize>| head.slices[positions].iter().map(|slice| slice.0).sum::<u64>();
        let start = PREAMBLE_BYTES as u64 + length + bytes_of(0..positions.start);
        let mut body = read(start, bytes_of(positions.clone())).await?;
        let mut slices = Vec::new();
        for &(length, checksum) in head.slices[positions].iter().filter(|(length, _)| *length > 0) {
            let slice = body.split_to(length as usize);
            ensure!(xxh3_64(&slice) == checksum, self.damaged(name));
            slices.push(slice);
        }
        Ok((head, slices))
    }
}

/// One bucket's changes in one segment, in commit order.
pub(crate) fn changes_in(slice: &[u8]) -> Result<Vec<Change>> {
    unpack(slice)
}

/// About how much memory a change takes.
pub(crate) fn change_bytes((_, key, row): &Change) -> usize {
    size_of::<Change>() + key.len() + row.as_ref().map_or(0, Bytes::len)
}
