//! Loads a span of a closed cluster as sorted files, which pass no journal.
//!
//! Each file takes two transactions. The first [attaches](Attachment) it, and leaves a *claim* in the span's cursor. The second
//! moves the cursor, once the rows are safe, and only if no other run has made a claim since.
//!
//! Invariant: nothing is attached before the cursor, and all the rows there would outlast the loss of any machine.

use super::{Cursor, RUN_BYTES, Span, is_restored};
use crate::cluster::persist;
use crate::format::Rows;
use crate::take::{POLL_INTERVAL, mark};
use anyhow::Result;
use bytes::Bytes;
use protocol::{Attachment, Epoch, Key, KeyRange, Node};
use std::time::Duration;
use storage::engine::{self, SortedFile};
use transaction::{Database, Error, FileSender, Isolation};

/// For how long a run that has been overtaken waits for its rival, who may have died.
const RIVALS_TIME: Duration = Duration::from_secs(30);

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
    /// tried again, from wherever the cursor then is.
    pub async fn load(
        &self,
        database: &Database,
        span: &Span,
        mut cursor: Key,
        mut run: Rows,
        source: &mut impl Source,
    ) -> Result<bool> {
        let (end, sender) = (span.keys.end.clone(), FileSender::patient(database));
        while cursor < end {
            let start = cursor.clone().max(Key::unfinished_restore().successor());
            let limit = database.topology().ranges.get(&start).0.end.clone().min(end.clone());
            let (keys, packed) =
                self.build(database, KeyRange { start, end: limit }, &mut run, source).await?;
            let attachment = match packed {
                Some(packed) => match sender.send(&keys, &packed).await {
                    Err(Error::Unavailable(_)) => return Ok(false),
                    sent => sent?,
                },
                None => Attachment { keys: keys.clone(), file: None },
            };
            let Some(epoch) = attach(database, span, &cursor, &attachment).await? else { return Ok(false) };
            let is_safe = persist(database, async || database.is_attached_safely(&keys, epoch).await).await?;
            if !is_safe || !advance(database, span, &attachment).await? {
                return give_way(database, span, &cursor, &attachment).await.map(|()| false);
            }
            cursor = keys.end;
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

/// Returns an epoch by which it was attached. `None` if the cursor is no longer at `next`.
pub(super) async fn attach(
    database: &Database,
    span: &Span,
    next: &Key,
    attachment: &Attachment,
) -> Result<Option<Epoch>> {
    let claimed = Cursor { next: next.clone(), claim: Some(attachment.key()) };
    let commit = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.expect_writes();
        match Cursor::read(&transaction, span).await? {
            // We did not hear the outcome of that commit. A second would find the file gone.
            Some(cursor) if cursor == claimed => return Ok(Some(mark(database).await?.epoch)),
            Some(cursor) if cursor.next == *next => {}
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

/// Waits while another run has the last claim at `next`. To attach again would spoil that claim, and so on in turn for ever.
async fn give_way(database: &Database, span: &Span, next: &Key, own: &Attachment) -> Result<()> {
    let (until, own) = (database.now() + RIVALS_TIME, Some(own.key()));
    let look = async || Cursor::read(&database.begin(Isolation::Snapshot), span).await;
    while database.now() < until
        && persist(database, look).await?.is_some_and(|it| it.next == *next && it.claim != own)
    {
        database.sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
