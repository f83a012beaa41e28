//! Sorts a large load on the gateway's disk.
//!
//! Each full buffer becomes one sorted *run* for each bucket, in compressed [blocks](runs). A bucket's runs are merged
//! in the end, and so duplicate keys meet without any lookup.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use context::Context;
use context::client::BulkSizes;
use context::temporary::TemporaryFile;
use protocol::{BUCKETS, Key};
use transaction::runs::{self, Record};
use types::{Error, code};

use super::buffer::{Buffer, in_order};
use super::pipeline::Fault;

/// So many blocks make a batch.
const BLOCKS_PER_BATCH: usize = 4;
/// A thread that makes a file may take so many times the size of the buffer: for its runs, the file, and a copy of that.
pub const BUFFERS_PER_THREAD: usize = 3;

/// A [`Fault`] that any thread may have.
pub enum Trouble {
    Duplicate(Key),
    Disk(io::Error),
}

impl From<Trouble> for Fault {
    fn from(trouble: Trouble) -> Fault {
        match trouble {
            Trouble::Duplicate(key) => Fault::Duplicate(key),
            Trouble::Disk(error) => {
                Error::new(code::IO_ERROR, format!("could not sort the rows of a load: {error}")).into()
            }
        }
    }
}

#[derive(Clone)]
pub enum Block {
    Stored(Arc<dyn TemporaryFile>, Range<u64>),
    /// The disk had no room.
    Held(Bytes),
}

impl Block {
    pub fn read(&self) -> Result<Bytes, Trouble> {
        match self {
            Block::Held(packed) => Ok(packed.clone()),
            Block::Stored(file, place) => {
                let mut packed = vec![0; (place.end - place.start) as usize];
                file.read_at(place.start, &mut packed).map(|()| packed.into()).map_err(Trouble::Disk)
            }
        }
    }
}

/// Its keys rise.
#[derive(Clone, Default)]
pub struct Run {
    pub blocks: Vec<Block>,
    /// Of its records, unpacked.
    pub bytes: usize,
}

/// A temporary file, to which several threads add runs.
struct Scratch {
    /// With its length. `None` once it has refused a block.
    file: Mutex<Option<(Arc<dyn TemporaryFile>, u64)>>,
    most_bytes: u64,
    block_bytes: usize,
}

impl Scratch {
    fn new(context: &Context) -> Arc<Scratch> {
        Arc::new(Scratch {
            file: Mutex::new(context.services.host.temporary_file().ok().map(|file| (file, 0))),
            most_bytes: context.settings().temporary_file_bytes,
            block_bytes: block_bytes(&context.services.bulk),
        })
    }

    fn file(&self) -> MutexGuard<'_, Option<(Arc<dyn TemporaryFile>, u64)>> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// `next` writes one more record, or says that there is none.
    fn write_run(&self, mut next: impl FnMut(&mut Vec<u8>) -> Result<bool, Trouble>) -> Result<Run, Trouble> {
        let (mut run, mut records, mut goes_on) = (Run::default(), Vec::new(), true);
        while goes_on {
            governor::work(1);
            goes_on = next(&mut records)?;
            if records.len() >= self.block_bytes || !goes_on && !records.is_empty() {
                run.blocks.push(self.store(runs::pack(&records)));
                run.bytes += records.len();
                records.clear();
            }
        }
        Ok(run)
    }

    fn store(&self, packed: Vec<u8>) -> Block {
        let mut state = self.file();
        if let Some((file, length)) = &mut *state
            && let place = (*length..*length + packed.len() as u64)
            && place.end <= self.most_bytes
            && file.append(&packed).is_ok()
        {
            *length = place.end;
            return Block::Stored(file.clone(), place);
        }
        *state = None;
        Block::Held(packed.into())
    }
}

fn block_bytes(sizes: &BulkSizes) -> usize {
    sizes.stride.batch_bytes.div_ceil(BLOCKS_PER_BATCH)
}

/// How many threads a load may use just now.
pub fn threads(context: &Context) -> usize {
    let services = &context.services;
    let affordable = governor::memory_left() / (BUFFERS_PER_THREAD * services.bulk.buffer_bytes);
    if services.must_be_gentle() { 1 } else { services.bulk.threads.min(affordable).max(1) }
}

pub struct Spool {
    scratch: Arc<Scratch>,
    /// Those of each bucket.
    pub runs: Vec<Vec<Run>>,
}

impl Spool {
    pub fn new(context: &Context) -> Spool {
        Spool { scratch: Scratch::new(context), runs: vec![Vec::new(); BUCKETS] }
    }

    /// Of its records, unpacked.
    pub fn bytes(&self) -> usize {
        self.runs.iter().flatten().map(|run| run.bytes).sum()
    }

    /// Whether more runs would stay in memory.
    pub fn is_full(&self) -> bool {
        self.scratch.file().is_none()
    }

    /// Makes runs of all that is in `buffer`.
    pub fn add(&mut self, context: &Context, buffer: &mut Buffer) -> Result<(), Trouble> {
        let (threads, mut buckets) = (threads(context), buffer.take_buckets());
        let sort_share = |_| {
            let (share, scratch) =
                (Vec::from_iter(buckets.by_ref().take(BUCKETS.div_ceil(threads))), self.scratch.clone());
            move || share.into_iter().map(|written| sort(&written, &scratch)).collect::<Result<Vec<_>, _>>()
        };
        let shares = governor::offload_all(0, (0..threads).map(sort_share).collect());
        let sorted = shares.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
        sorted.zip(&mut self.runs).filter(|(run, _)| run.bytes > 0).for_each(|(run, runs)| runs.push(run));
        Ok(())
    }

    /// Merges some runs of `bucket`, until a block of each fits in a buffer.
    pub fn shorten(&mut self, context: &Context, bucket: u8) -> Result<(), Trouble> {
        let (sizes, runs) = (&context.services.bulk, &mut self.runs[usize::from(bucket)]);
        let (most_runs, mut scratch) = ((sizes.buffer_bytes / block_bytes(sizes)).max(2), None);
        while runs.len() > most_runs {
            // A file of their own is freed with the bucket.
            let scratch = scratch.get_or_insert_with(|| Scratch::new(context)).clone();
            let some = Vec::from_iter(runs.drain(..most_runs.min(runs.len() + 1 - most_runs)));
            runs.push(governor::offload(0, move || {
                let mut merge = Merge::of(some)?;
                scratch.write_run(|out| Ok(merge.next()?.map(|head| head.record().write(out)).is_some()))
            })?);
        }
        Ok(())
    }
}

fn sort(written: &[u8], scratch: &Scratch) -> Result<Run, Trouble> {
    let records = Vec::from_iter(Record::all_in(written));
    let mut sorted = in_order(&records).map_err(Trouble::Duplicate)?.into_iter();
    scratch.write_run(|out| Ok(sorted.next().map(|record| record.write(out)).is_some()))
}

/// A record, and those that follow it in its block.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Head {
    pub key: Bytes,
    run: usize,
    pub written: Bytes,
}

impl Head {
    fn of(written: Bytes, run: usize) -> Head {
        let key = Record::take(&mut &written[..]).expect("a block has whole records").key;
        Head { key: written.slice_ref(key), run, written }
    }

    pub fn record(&self) -> Record<'_> {
        Record::take(&mut &self.written[..]).expect("it has been read before")
    }
}

/// The records of some runs, in the order of their keys, and each key once.
pub struct Merge {
    unread: Vec<std::vec::IntoIter<Block>>,
    heads: BinaryHeap<Reverse<Head>>,
}

impl Merge {
    pub fn of(runs: Vec<Run>) -> Result<Merge, Trouble> {
        let unread = Vec::from_iter(runs.into_iter().map(|run| run.blocks.into_iter()));
        let mut merge = Merge { unread, heads: BinaryHeap::new() };
        (0..merge.unread.len()).try_for_each(|run| merge.read_block(run)).map(|()| merge)
    }

    pub fn next_key(&self) -> Option<&[u8]> {
        self.heads.peek().map(|head| &head.0.key[..])
    }

    pub fn next(&mut self) -> Result<Option<Head>, Trouble> {
        let Some(head) = self.pop()? else { return Ok(None) };
        while self.next_key() == Some(&head.key) {
            if head.record().is_unique {
                return Err(Trouble::Duplicate(head.key[..].into()));
            }
            // Their rows have one primary key, which some bucket will report.
            self.pop()?;
        }
        Ok(Some(head))
    }

    fn pop(&mut self) -> Result<Option<Head>, Trouble> {
        let Some(Reverse(head)) = self.heads.pop() else { return Ok(None) };
        let mut rest = &head.written[..];
        Record::take(&mut rest);
        match rest.is_empty() {
            true => self.read_block(head.run)?,
            false => self.heads.push(Reverse(Head::of(head.written.slice_ref(rest), head.run))),
        }
        Ok(Some(head))
    }

    fn read_block(&mut self, run: usize) -> Result<(), Trouble> {
        if let Some(block) = self.unread[run].next() {
            let damaged = |_| Trouble::Disk(io::Error::other("a temporary file is damaged"));
            self.heads.push(Reverse(Head::of(runs::unpack(&block.read()?).map_err(damaged)?, run)));
        }
        Ok(())
    }
}
