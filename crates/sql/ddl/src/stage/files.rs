//! Gives storage the rows of a [`Spool`] as sorted files, and the journals its blocks.
//!
//! The buckets go in *waves*. A wave's files are built, sent to their replicas and [attached](Attachment) under the lease.
//! Once its rows are safe there, its blocks are [noted](runs). If they are not, the wave is built again.
//!
//! Invariant: a bucket's runs are kept until its rows would outlast the loss of any machine, and nothing is attached there afterwards.

use std::collections::VecDeque;

use bytes::Bytes;
use context::Context;
use context::failure::{Failure, Outcome};
use context::services::retries::Retries;
use futures_util::future::try_join_all;
use protocol::{
    Attachment, AttemptId, Change, ChangesBuilder, Epoch, Key, KeyRange, KeySet, Operation, TableId, timing,
};
use transaction::{FileSender, PackFile, STORAGE_IS_SLOW, Transaction, runs};

use super::buffer::Batch;
use super::pipeline::{Fault, Pipeline};
use super::spool::{BUFFERS_PER_THREAD, Block, Merge, Run, Spool, Trouble, threads};

/// Each commit costs its stores two flushes. But more files might congest a store that cannot put them in its last level.
const FILES_PER_COMMIT: usize = 16;
/// Whoever reads the row log unpacks a whole commit. So its blocks stand for no more than so many batches.
const MOST_BATCHES_PER_NOTE: usize = 16;

/// The keys of some storages in one bucket.
pub fn keys_of(storages: &[u32], bucket: u8) -> KeySet {
    let start_of = |storage| Key::new(bucket, TableId(storage), &[]);
    storages.iter().map(|&it| KeyRange { start: start_of(it), end: start_of(it + 1) }).collect()
}

struct Wave {
    buckets: Vec<u8>,
    attached: Vec<(KeyRange, Epoch)>,
}

pub struct Builder<'a, 'b> {
    context: &'a Context,
    pipeline: &'b mut Pipeline<'a>,
    spool: Spool,
    pack: PackFile,
    sender: FileSender<'a>,
    /// A commit may be on its way, which must not replace the rows of a later one.
    is_in_doubt: bool,
    last_attached_at: Epoch,
}

impl<'a, 'b> Builder<'a, 'b> {
    pub fn new(context: &'a Context, pipeline: &'b mut Pipeline<'a>, spool: Spool) -> Builder<'a, 'b> {
        let pack = context.services.host.file_packer().expect("only then is there a spool");
        let sender = FileSender::new(&context.services.database);
        Builder { context, pipeline, spool, pack, sender, is_in_doubt: false, last_attached_at: Epoch(0) }
    }

    pub async fn run(mut self) -> Result<(), Fault> {
        let database = &self.context.services.database;
        let mut waiting = VecDeque::from_iter((0..=u8::MAX).filter(|it| !self.runs(*it).is_empty()));
        let (mut unconfirmed, mut retries) = (None, Retries::default());
        while !waiting.is_empty() || unconfirmed.is_some() {
            let mut wave = Wave { buckets: self.next_wave(&mut waiting), attached: Vec::new() };
            let mut failures = Vec::new();
            let attached = match self.attach_wave(&mut wave).await {
                Ok(()) => Some(wave).filter(|wave| !wave.buckets.is_empty()),
                Err(fault) => {
                    failures.push((wave, fault));
                    None
                }
            };
            // The stores have flushed the last wave while this one was built.
            if let Some(wave) = std::mem::replace(&mut unconfirmed, attached) {
                match self.confirm(&wave).await {
                    Ok(()) => {
                        self.note_blocks(&wave).await?;
                        retries = Retries::default();
                    }
                    Err(failure) => failures.push((wave, Fault::Other(failure))),
                }
            }
            for (wave, fault) in failures {
                if !matches!(&fault, Fault::Other(it) if it.is_timeout() && retries.allow_another(database)) {
                    return Err(fault);
                }
                waiting.extend(wave.buckets);
                database.sleep(timing::STALL).await;
            }
        }
        Ok(())
    }

    fn runs(&self, bucket: u8) -> &[Run] {
        &self.spool.runs[usize::from(bucket)]
    }

    /// Enough buckets for one commit, and for all threads.
    fn next_wave(&self, waiting: &mut VecDeque<u8>) -> Vec<u8> {
        let (mut buckets, mut files, threads) = (Vec::new(), 0, threads(self.context));
        while let Some(bucket) = waiting.pop_front_if(|_| files < FILES_PER_COMMIT || buckets.len() < threads)
        {
            let bytes: usize = self.runs(bucket).iter().map(|run| run.bytes).sum();
            files += bytes.div_ceil(self.context.services.bulk.buffer_bytes);
            buckets.push(bucket);
        }
        buckets
    }

    async fn attach_wave(&mut self, wave: &mut Wave) -> Result<(), Fault> {
        let (context, services, lease) = (self.context, &*self.context.services, self.pipeline.lease.clone());
        if self.is_in_doubt {
            services.patiently(async |fence| lease.fence(fence).await).await?;
            self.is_in_doubt = false;
        }
        let (mut unbegun, mut begun, mut sent) = (wave.buckets.iter().copied(), Vec::new(), Vec::new());
        loop {
            for bucket in unbegun.by_ref().take(threads(context).saturating_sub(begun.len())) {
                self.spool.shorten(context, bucket)?;
                let (runs, keys) = (self.runs(bucket).to_vec(), keys_of(&lease.storages, bucket));
                begun.push(Bucket { runs, merge: None, keys });
            }
            if sent.len() >= FILES_PER_COMMIT || begun.is_empty() && !sent.is_empty() {
                let attachments = Vec::from_iter(sent.drain(..sent.len().min(FILES_PER_COMMIT)));
                let epoch = self.attach(&attachments).await?;
                wave.attached.extend(attachments.into_iter().map(|it| (it.keys, epoch)));
            } else if begun.is_empty() {
                return Ok(());
            } else {
                let _permit = services.database.await_step().await;
                sent.extend(self.build_and_send(&mut begun).await?);
            }
        }
    }

    /// Does so with the next file of each bucket, and leaves the buckets that have more.
    async fn build_and_send(&self, buckets: &mut Vec<Bucket>) -> Result<Vec<Attachment>, Fault> {
        let (pack, file_bytes) = (self.pack, self.context.services.bulk.buffer_bytes);
        let jobs =
            buckets.drain(..).map(|mut it| move || it.next_file(pack, file_bytes).map(|file| (file, it)));
        // The allocator sees neither the file nor what packs it.
        let built = governor::offload_all(file_bytes * (BUFFERS_PER_THREAD - 2), jobs.collect());
        let (files, rests): (Vec<_>, Vec<_>) = built.into_iter().collect::<Result<_, _>>()?;
        buckets.extend(rests.into_iter().filter(|it| it.merge.as_ref().and_then(Merge::next_key).is_some()));
        Ok(try_join_all(files.iter().map(|(keys, packed)| self.sender.send(keys, packed))).await?)
    }

    /// It is not repeated once it may have committed, since the stores may have let go of the files.
    async fn attach(&mut self, attachments: &[Attachment]) -> Outcome<Epoch> {
        self.sender.await_room_for(attachments, self.last_attached_at).await;
        let (services, lease) = (&self.context.services, &self.pipeline.lease);
        let attach = async |transaction: &Transaction| {
            transaction.expect_writes();
            lease.require(transaction).await?;
            Ok(attachments.iter().try_for_each(|attachment| transaction.delete(attachment.key()))?)
        };
        let ((), epoch) = services.aside_noting_doubt(attach, &mut self.is_in_doubt).await?;
        self.last_attached_at = epoch.expect("it has written");
        Ok(self.last_attached_at)
    }

    async fn confirm(&self, wave: &Wave) -> Outcome<()> {
        let database = &self.context.services.database;
        let asked = wave.attached.iter().map(|(keys, epoch)| database.is_attached_safely(keys, *epoch));
        let are_safe = try_join_all(asked).await?.into_iter().all(|is_safe| is_safe);
        if are_safe { Ok(()) } else { Err(Failure::from(STORAGE_IS_SLOW)) }
    }

    /// Leaves no commit in flight, since nothing would drive it while files are built.
    async fn note_blocks(&mut self, wave: &Wave) -> Result<(), Fault> {
        let load = TableId(self.pipeline.lease.storages[0]);
        for &bucket in &wave.buckets {
            let runs = std::mem::take(&mut self.spool.runs[usize::from(bucket)]);
            let mut blocks =
                (0..).zip(Vec::from_iter(runs.into_iter().flat_map(|run| run.blocks))).peekable();
            while blocks.peek().is_some() {
                let (batch_bytes, batch) = (self.context.services.stride().batch_bytes, &mut blocks);
                self.pipeline
                    .send(next_notes(batch, |it| runs::key_of(bucket, load, it), batch_bytes)?)
                    .await?;
            }
        }
        self.pipeline.drain_to(0).await
    }
}

fn next_notes(
    blocks: &mut impl Iterator<Item = (u32, Block)>,
    key_of: impl Fn(u32) -> Key,
    batch_bytes: usize,
) -> Result<Batch, Trouble> {
    let (mut notes, mut unpacked_bytes) = (ChangesBuilder::default(), 0);
    while notes.offset() < batch_bytes
        && unpacked_bytes < MOST_BATCHES_PER_NOTE * batch_bytes
        && let Some((number, block)) = blocks.next()
    {
        // Its bucket has just been merged, so it is in the page cache.
        let packed = block.read()?;
        governor::work_on_bytes(packed.len());
        unpacked_bytes += runs::unpacked_bytes(&packed);
        notes.push(Change {
            key: &key_of(number),
            attempt: AttemptId::default(),
            operation: Operation::Note(&packed),
        });
    }
    Ok(Batch::of_notes(notes.finish()))
}

/// One whose files are being built.
struct Bucket {
    runs: Vec<Run>,
    /// Of those, once it has been begun.
    merge: Option<Merge>,
    /// Those that no file has covered yet. The files leave no gap, so they cover whatever an earlier try has lost.
    keys: KeySet,
}

impl Bucket {
    /// Packs the next rows, until they take `most_bytes`. Returns the keys that they stand for.
    fn next_file(&mut self, pack: PackFile, most_bytes: usize) -> Result<(KeyRange, Bytes), Trouble> {
        let merge = match &mut self.merge {
            Some(merge) => merge,
            none => none.insert(Merge::of(std::mem::take(&mut self.runs))?),
        };
        let first = merge.next_key().expect("it has rows left");
        let mut keys = self.keys.around(first).expect("every record is in the leased storage").clone();
        let (mut bytes, mut last, mut trouble) = (0, Bytes::new(), None);
        let mut rows = std::iter::from_fn(|| {
            governor::work(1);
            merge.next_key().filter(|key| bytes < most_bytes && keys.contains(key))?;
            let head = merge.next().map_err(|it| trouble = Some(it)).ok()??;
            let (key, value) = (Key::from(&head.key[..]), head.written.slice_ref(head.record().value));
            (bytes, last) = (bytes + key.len() + value.len(), head.key);
            Some((key, value))
        })
        .peekable();
        let packed = rows.peek().is_some().then(|| pack(&mut rows));
        drop(rows);
        trouble.map_or(Ok(()), Err)?;
        if let Some(next) = merge.next_key().filter(|key| keys.contains(key)) {
            let common = last.iter().zip(next).take_while(|(left, right)| left == right).count();
            keys.end = next[..next.len().min(Key::PREFIX_LENGTH.max(common + 1))].into();
        }
        self.keys = self.keys.without(&KeySet::from_iter([keys.clone()]));
        Ok((keys, packed.expect("it has had a row").map_err(Trouble::Disk)?))
    }
}
