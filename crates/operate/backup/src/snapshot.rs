//! The rows of a backup at one moment.
//!
//! The stream is not replayed. It is folded into the last state of each key that it changed, and that is merged with
//! the full backup as both are read. So a restore writes each row once, in order, however often it had changed.
//!
//! Invariant: the moment is the end of an epoch, up to which the segments have no gap. So the rows are exactly those
//! that a transaction would have read at that snapshot.

use crate::archive::{Archive, Store};
use crate::format::{Change, Manifest, Mark, Part, READS_AT_ONCE, Rows, Segment, changes_in};
use crate::restore::Source;
use crate::share::{Share, bucket_at, position_of};
use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use jiff::Timestamp;
use protocol::{BUCKETS, Epoch, Key, KeyRange, TableId};
use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map};
use std::fmt;
use std::iter::Peekable;
use std::ops::Range;
use std::str::FromStr;
use std::time::Duration;

/// The stream is folded for as many buckets at a time as have about this much of it, and for one at least.
const FOLD_BYTES: u64 = 1 << 30;
/// A time is refused if the nearest snapshot may hold commits from this much later.
const MOST_OVERSHOOT: Duration = Duration::from_secs(1);

/// The moment to restore, as an operator names it.
#[derive(Clone, Copy, Debug)]
pub enum Until {
    Time(Timestamp),
    Epoch(Epoch),
}

impl FromStr for Until {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Until, Self::Err> {
        let epoch = text.strip_prefix('e').and_then(|number| number.parse().ok()).map(Epoch);
        let until = epoch.map(Until::Epoch).or_else(|| text.parse().ok().map(Until::Time));
        until.ok_or(
            "expected a time with its offset, such as '2027-03-05 14:30:00+01', or an epoch, such as e123456",
        )
    }
}

/// A backup, and the moment in it that is to be read.
pub struct Snapshot {
    pub(crate) archive: Archive,
    pub(crate) manifest: Manifest,
    /// The version that the cluster had when the backup began.
    pub format: u16,
    pub(crate) epoch: Epoch,
    /// Unknown if the moment was named by its epoch.
    time: Option<Timestamp>,
    /// Those that hold changes up to `epoch`.
    segments: Vec<Segment>,
    change_bytes: u64,
}

impl fmt::Display for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.time {
            Some(time) => write!(formatter, "{} as of {time} ({})", self.archive, self.epoch),
            None => write!(formatter, "{} as of {}", self.archive, self.epoch),
        }
    }
}

/// Looks for the moment that was asked for, among marks that come in order.
struct Search {
    until: Option<Until>,
    /// The last mark before that moment, or the first of all.
    before: Mark,
}

impl Search {
    /// The epoch to restore, if it is among `marks` or no later than `through`.
    fn look(&mut self, marks: &[Mark], through: Epoch) -> Result<Option<(Epoch, Option<Timestamp>)>> {
        for &mark in marks {
            if let Some(Until::Time(time)) = self.until
                && mark.asked >= time.as_microsecond()
            {
                let before = self.before;
                ensure!(
                    mark.answered - time.as_microsecond() <= MOST_OVERSHOOT.as_micros() as i64,
                    "the backup cannot tell what had been committed by {time}, because it or the cluster stood still \
                     from {} ({}) to {} ({}). Give either time, or an epoch between: they rise by about 1000 a second",
                    before.time(),
                    before.epoch,
                    mark.time(),
                    mark.epoch
                );
                return Ok(Some((mark.epoch, Some(mark.time()))));
            }
            self.before = mark;
        }
        Ok(match self.until {
            Some(Until::Epoch(epoch)) if epoch <= through => Some((epoch, None)),
            _ => None,
        })
    }
}

impl Snapshot {
    /// Finds the moment, which by default is the latest that the backup has.
    pub fn open(archive: &Archive, until: Option<Until>) -> Result<Snapshot> {
        runtime::block_on(async {
            let store = archive.open()?;
            let manifest = store.manifest().await?;
            let format = store.format.get();
            let first = manifest.beginning.snapshot;
            let is_too_early = match until {
                Some(Until::Time(time)) => time < first.time(),
                Some(Until::Epoch(epoch)) => epoch < first.epoch,
                None => false,
            };
            ensure!(!is_too_early, "the backup begins only at {} ({})", first.time(), first.epoch);

            // This comes first, since a backup that goes on has more segments by the time that they are listed.
            let reach = store.reach(&manifest.beginning).await?;
            let listed = store.segments(&manifest.beginning).await?;
            let mut heads =
                stream::iter(&listed).map(|it| store.read_segment(it, 0..0)).buffered(READS_AT_ONCE);
            let (mut search, mut through) = (Search { until, before: first }, first.epoch);
            let (mut segments, mut change_bytes) = (Vec::new(), 0);
            let mut found = search.look(&[first], through)?;
            for segment in &listed {
                if found.is_some() {
                    break;
                }
                let (head, _) = heads.next().await.expect("each segment has a head")?;
                // A listing may lack some of the files that were added while it was made. It is whole up to the first.
                if head.after > through && store.segment_after(&manifest.beginning, through).await?.is_some()
                {
                    break;
                }
                let Mark { epoch: last, .. } = search.before;
                ensure!(
                    head.after == through,
                    "the backup is incomplete: the segment before {} is missing. It can be restored until {} ({last})",
                    store.path(&segment.name),
                    search.before.time()
                );
                through = head.through;
                change_bytes += head.change_bytes;
                segments.extend(head.pieces);
                segments.extend((head.change_bytes > 0).then(|| segment.clone()));
                found = search.look(&head.marks, through)?;
            }
            let last = search.before;
            let lost = match reach {
                Ok(reach) => {
                    (through < reach).then(|| store.missing(&manifest.beginning.segment_name(through)))
                }
                Err(missing) => Some(missing),
            };
            if let (None, Some(lost)) = (found, lost) {
                bail!("{lost}. It can be restored until {} ({through})", last.time());
            }
            let (epoch, time) = match (found, until) {
                (Some(found), _) => found,
                (None, None) => (through, (last.epoch == through).then(|| last.time())),
                (None, Some(_)) => {
                    bail!("the backup reaches only from {} to {} ({through})", first.time(), last.time())
                }
            };
            Ok(Snapshot { archive: archive.clone(), manifest, format, epoch, time, segments, change_bytes })
        })
    }

    /// The id of the cluster that was backed up.
    pub fn cluster(&self) -> u64 {
        self.manifest.beginning.cluster
    }

    /// Reads all that `share` needs, and names the first file that is missing or damaged.
    pub fn check(&self, share: Share) -> Result<()> {
        runtime::block_on(async {
            let store = self.archive.open()?;
            let progress = crate::progress("checking", share.positions().len());
            for bucket in share.positions().map(bucket_at) {
                let parts = store.parts(&self.manifest, bucket).await?;
                let checks = stream::iter(&parts).map(|part| store.check_part(part));
                checks.buffered(READS_AT_ONCE).try_collect::<()>().await?;
                progress.inc(1);
            }
            store.check_files(&self.segments, share).await?;
            progress.finish_and_clear();
            Ok(())
        })
    }

    /// Divides `positions` into runs whose changes fit in memory.
    pub(crate) fn passes(&self, positions: Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
        let length =
            (BUCKETS as u64 * FOLD_BYTES / self.change_bytes.max(1)).clamp(1, BUCKETS as u64) as usize;
        positions.clone().step_by(length).map(move |start| start..positions.end.min(start + length))
    }

    /// What the stream did to the buckets at `positions`: to one table there, or to all.
    pub(crate) async fn fold(
        &self,
        store: &Store<'_>,
        positions: Range<usize>,
        table: Option<TableId>,
    ) -> Result<Folded> {
        let mut folded = Folded::default();
        let reads =
            stream::iter(&self.segments).map(|segment| store.read_segment(segment, positions.clone()));
        let mut reads = reads.buffered(READS_AT_ONCE);
        while let Some((_, slices)) = reads.try_next().await? {
            for slice in slices {
                let changes = changes_in(&slice)?.into_iter().take_while(|(epoch, ..)| *epoch <= self.epoch);
                changes.for_each(|change| folded.apply(change, table));
            }
        }
        Ok(folded)
    }

    /// The rows of `keys`, which lie in one of the buckets that are `folded`.
    pub(crate) async fn read<'a>(
        &self,
        store: &'a Store<'a>,
        folded: &'a Folded,
        keys: KeyRange,
    ) -> Result<Merge<'a>> {
        let mut parts = VecDeque::from(store.parts(&self.manifest, keys.start.bucket()).await?);
        parts.retain(|part| part.last >= keys.start);
        parts.truncate(parts.partition_point(|part| part.last < keys.end) + 1);
        let changes = folded.rows.range::<Key, _>(&keys.start..&keys.end).peekable();
        Ok(Merge {
            store,
            parts,
            stored: Vec::new().into_iter().peekable(),
            changes,
            emptied: &folded.emptied,
            keys,
        })
    }

    /// Hands the rows of one table to `each`, some at a time. `only` limits that to one bucket.
    pub async fn scan(
        &self,
        table: TableId,
        only: Option<u8>,
        mut each: impl AsyncFnMut(Rows) -> Result<()>,
    ) -> Result<()> {
        const RUN_BYTES: usize = 256 << 10;
        let store = self.archive.open()?;
        let positions = only.map(position_of).map_or(0..BUCKETS, |position| position..position + 1);
        for pass in self.passes(positions) {
            let folded = self.fold(&store, pass.clone(), Some(table)).await?;
            for bucket in pass.map(bucket_at) {
                let mut merge =
                    self.read(&store, &folded, KeyRange::with_prefix(Key::new(bucket, table, &[]))).await?;
                while let Some(rows) = merge.next_run(RUN_BYTES).await? {
                    each(rows).await?;
                }
            }
        }
        Ok(())
    }
}

impl Store<'_> {
    /// Reads all that `share` needs of these segments and pieces.
    pub(crate) async fn check_files(&self, files: &[Segment], share: Share) -> Result<()> {
        let checks = stream::iter(files).map(|it| self.read_segment(it, share.positions()));
        checks.buffered(READS_AT_ONCE).map_ok(drop).try_collect().await
    }
}

/// The outcome of a stream of changes.
#[derive(Default)]
pub(crate) struct Folded {
    /// `None` for a row that is gone.
    pub rows: BTreeMap<Key, Option<Bytes>>,
    /// The tables, in each bucket, that have lost every row which the full backup has of them.
    pub emptied: BTreeSet<(u8, Option<TableId>)>,
}

impl Folded {
    pub fn apply(&mut self, (_, key, row): Change, wanted: Option<TableId>) {
        if let Some(KeyRange { start, end }) = KeyRange::emptied_by(&key) {
            self.emptied.insert((start.bucket(), start.table()));
            self.rows.extract_if(start..end, |_, _| true).for_each(drop);
        } else if wanted.is_none() || key.table() == wanted {
            self.rows.insert(key, row);
        }
    }
}

/// Some keys of a full backup, overlaid with their changes.
pub(crate) struct Merge<'a> {
    store: &'a Store<'a>,
    keys: KeyRange,
    parts: VecDeque<Part>,
    /// What is left of the last part that was read.
    stored: Peekable<std::vec::IntoIter<(Key, Bytes)>>,
    changes: Peekable<btree_map::Range<'a, Key, Option<Bytes>>>,
    emptied: &'a BTreeSet<(u8, Option<TableId>)>,
}

impl Source for Merge<'_> {
    async fn next_run(&mut self, run_bytes: usize) -> Result<Option<Rows>> {
        let (mut run, mut bytes) = (Rows::new(), 0);
        while bytes < run_bytes {
            if self.stored.peek().is_none()
                && let Some(part) = self.parts.pop_front()
            {
                let mut rows = self.store.rows(&part).await?;
                rows.retain(|(key, _)| {
                    self.keys.contains(key) && !self.emptied.contains(&(key.bucket(), key.table()))
                });
                self.stored = rows.into_iter().peekable();
                continue;
            }
            let next_stored = self.stored.peek().map(|(key, _)| key);
            let (key, row) =
                match self.changes.next_if(|(key, _)| next_stored.is_none_or(|stored| *key <= stored)) {
                    Some((key, row)) => {
                        self.stored.next_if(|(stored, _)| stored == key);
                        let Some(row) = row else { continue };
                        (key.clone(), row.clone())
                    }
                    None if let Some(stored) = self.stored.next() => stored,
                    None => break,
                };
            bytes += key.len() + row.len();
            run.push((key, row));
        }
        Ok((!run.is_empty()).then_some(run))
    }
}

#[cfg(test)]
mod tests;
