//! Loads a span of a closed cluster as sorted files, which pass no journal.
//!
//! Each file takes two transactions. The first [attaches](Attachment) it, and leaves a *claim* in the span's cursor. The second
//! moves the cursor, once the rows are safe, and only if no other run has made a claim since.
//!
//! To attach keys again costs each replica a compaction, so a slow one would fall ever further behind. A run that finds
//! a claim therefore waits for those rows, whoever attached them, and replaces them only if they are lost.
//!
//! Invariant: nothing is attached before the cursor, and all the rows there would outlast the loss of any machine.

use super::{Cursor, RUN_BYTES, Span, is_restored};
use crate::cluster::{persist, persist_for};
use crate::format::Rows;
use crate::take::mark;
use anyhow::Result;
use bytes::Bytes;
use protocol::{Attachment, Epoch, Key, KeyRange, Node};
use std::time::Duration;
use storage::engine::{self, SortedFile};
use transaction::{Database, Error, FileSender, Isolation};

/// A span's replicas may take this long over one file. Each may have a hundred others to take in first.
pub(super) const REPLICAS_TIME: Duration = Duration::from_secs(300);

/// The rows of some keys of one bucket, in order. It gives the same rows whenever it is opened.
pub(crate) trait Source {
    /// The next rows, up to the one that makes them `run_bytes`. `None` at the end.
    async fn next_run(&mut self, run_bytes: usize) -> Result<Option<Rows>>;
}

/// Makes files for the cluster's engine.
pub(crate) struct Builder<F> {
    pub new_file: fn() -> engine::Result<F>,
    /// A bucket with less goes through the journals, since each file costs its replicas two flushes.
    pub least_bytes: usize,
    /// A file ends once its rows take this much. It is in memory while it is sent.
    pub most_bytes: usize,
}

impl<F: SortedFile> Builder<F> {
    /// Loads the rest of a span from `cursor` on, whose rows are `run` and then the source's. Returns false if it has to be
    /// tried again, from wherever the cursor then is. The claim there must be empty, or be that of a file which is lost.
    pub async fn load(
        &self,
        database: &Database,
        span: &Span,
        mut cursor: Cursor,
        mut run: Rows,
        source: &mut impl Source,
    ) -> Result<bool> {
        let (end, sender) = (span.keys.end.clone(), FileSender::patient(database));
        while cursor.next < end {
            let start = cursor.next.clone().max(Key::unfinished_restore().successor());
            let limit = database.topology().ranges.get(&start).0.end.clone().min(end.clone());
            let (keys, packed) =
                self.build(database, KeyRange { start, end: limit }, &mut run, source).await?;
            // A file that is never attached takes room at its replicas for minutes.
            if !Cursor::look(database, span).await?.is_some_and(|now| now.is_open_to(&cursor)) {
                return Ok(false);
            }
            let attachment = match packed {
                Some(packed) => match sender.send(&keys, &packed).await {
                    Err(Error::Unavailable(_)) => return Ok(false),
                    sent => sent?,
                },
                None => Attachment { keys: keys.clone(), file: None },
            };
            sender.await_room_for(std::slice::from_ref(&attachment), Epoch(0)).await;
            let Some(epoch) = attach(database, span, &cursor, &attachment).await? else { return Ok(false) };
            if !settle(database, span, &attachment, epoch).await? {
                return Ok(false);
            }
            cursor = Cursor::at(&keys.end);
        }
        Ok(true)
    }

    /// Packs the first of `keys`, unless they have no rows. Returns which those were, and leaves any later rows in `run`.
    async fn build(
        &self,
        database: &Database,
        mut keys: KeyRange,
        run: &mut Rows,
        source: &mut impl Source,
    ) -> Result<(KeyRange, Option<Bytes>)> {
        let (mut file, mut bytes) = ((self.new_file)()?, 0);
        loop {
            let later = run.split_off(run.partition_point(|(key, _)| *key < keys.end));
            let mut rows = std::mem::replace(run, later);
            rows.retain(|(key, _)| is_restored(key));
            bytes += bytes_of(&rows);
            file.append(&rows)?;
            if !run.is_empty() {
                break;
            }
            let Some(next) = source.next_run(RUN_BYTES.min(self.most_bytes)).await? else { break };
            *run = next;
            if bytes >= self.most_bytes {
                keys.end = keys.end.min(run[0].0.clone());
                break;
            }
            // The thread's other buckets have messages to answer.
            database.sleep(Duration::ZERO).await;
        }
        Ok((keys, (bytes > 0).then(|| file.pack()).transpose()?))
    }
}

pub(super) fn bytes_of(rows: &[(Key, Bytes)]) -> usize {
    rows.iter().map(|(key, row)| key.len() + row.len()).sum()
}

impl Cursor {
    /// The one that it claims.
    pub(super) fn attachment(&self) -> Option<Attachment> {
        Attachment::named_by(self.claim.as_ref()?)
    }

    /// Whether a run that has `seen` the cursor may attach a file, because no other has since.
    fn is_open_to(&self, seen: &Cursor) -> bool {
        self.next == seen.next && (self.claim == seen.claim || self.attachment().is_none())
    }
}

/// Returns an epoch by which it was attached. `None` if another run has got further than the cursor that was `seen`.
pub(super) async fn attach(
    database: &Database,
    span: &Span,
    seen: &Cursor,
    attachment: &Attachment,
) -> Result<Option<Epoch>> {
    let claimed = Cursor { next: seen.next.clone(), claim: Some(attachment.key()) };
    let commit = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.expect_writes();
        match Cursor::read(&transaction, span).await? {
            // We did not hear the outcome of that commit. A second would find the file gone.
            Some(cursor) if cursor == claimed => return Ok(Some(mark(database).await?.epoch)),
            Some(cursor) if cursor.is_open_to(seen) => {}
            _ => return Ok(None),
        }
        transaction.delete(attachment.key())?;
        claimed.write(&transaction, span)?;
        transaction.commit().await
    };
    persist(database, commit).await
}

/// Moves the cursor past an attachment. Returns false if that is not the last one, since a later one may have lost the rows again.
pub(super) async fn advance(database: &Database, span: &Span, attachment: &Attachment) -> Result<bool> {
    let moved = Cursor { next: attachment.keys.end.clone(), claim: Some(Key::default()) };
    let commit = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.expect_writes();
        match Cursor::read(&transaction, span).await? {
            Some(cursor) if cursor.claim == Some(attachment.key()) => moved.write(&transaction, span)?,
            cursor => return Ok(cursor.is_some_and(|cursor| cursor == moved)),
        }
        transaction.commit().await.map(|_| true)
    };
    persist(database, commit).await
}

/// Waits until the rows that were attached by `epoch` are safe, and moves the cursor past them. False if they are lost or
/// the claim has gone.
pub(super) async fn settle(
    database: &Database,
    span: &Span,
    attachment: &Attachment,
    epoch: Epoch,
) -> Result<bool> {
    let sender = FileSender::patient(database);
    let ask = async || sender.is_attached_safely(&attachment.keys, epoch).await;
    let is_safe = persist_for(REPLICAS_TIME, database, ask).await?;
    Ok(is_safe && advance(database, span, attachment).await?)
}

#[cfg(test)]
mod tests;
