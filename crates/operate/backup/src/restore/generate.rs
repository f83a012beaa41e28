//! Fills empty tables with rows that are made up, in a closed cluster, as a restore would.
//!
//! Each bucket is divided into spans, so any number of machines can work at once. A part loads its own spans from the first,
//! and then those of the next part from the last. So a slow part is helped, and a lost one is made up for.

use super::files::bytes_of;
use super::{BUILDER, Cursor, Marker, Source, Span, UNFINISHED, load_span, open_cluster, takes_files};
use crate::cluster::{Cluster, TIMEOUT, persist};
use crate::format::Rows;
use crate::take::keys_of;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use protocol::{Epoch, Key, KeyRange, timing};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use transaction::{Database, Isolation, Reading};

/// Spans that one thread has under way, so that it builds a file while others are attached.
const SPANS_PER_THREAD: usize = 3;
/// A part that has not moved a cursor for this long, or has not closed the cluster, is taken to be lost.
const PATIENCE: Duration = Duration::from_secs(20);
/// A thousand parts may be waiting, all for the same rows.
const POLL_INTERVAL: Duration = timing::RENEWAL_INTERVAL;

pub type Filling<'a> = Box<dyn Iterator<Item = Result<(Key, Bytes)>> + 'a>;

/// Gives the same answers on every machine.
pub trait Filler: Sync {
    /// Differs if the rows do, so that a load cannot go on with others than it began with.
    fn identity(&self) -> u64;
    /// Rising keys of bucket 0, which divide every bucket's rows into even spans. No row comes before the first.
    fn span_starts(&self) -> Result<Vec<Key>>;
    /// The rows of a bucket from this key on, in order.
    fn rows_from(&self, start: &Key) -> Result<Filling<'_>>;
}

struct Filled<'a> {
    filling: Filling<'a>,
    /// The keys that may still come.
    rest: KeyRange,
}

impl Source for Filled<'_> {
    async fn next_run(&mut self, run_bytes: usize) -> Result<Option<Rows>> {
        let (mut run, mut bytes) = (Rows::new(), 0);
        while bytes < run_bytes
            && let Some(row) = self.filling.next().transpose()?.filter(|(key, _)| *key < self.rest.end)
        {
            ensure!(self.rest.start <= row.0, "the generated row {:?} is out of order", row.0);
            self.rest.start = row.0.successor();
            bytes += bytes_of(std::slice::from_ref(&row));
            run.push(row);
        }
        Ok((!run.is_empty()).then_some(run))
    }
}

/// Waits for the first part to close the cluster. False if it is this part's turn to do that.
pub fn awaits_closing(cluster: &Cluster, part: usize) -> Result<bool> {
    let patience = (PATIENCE * part as u32).min(TIMEOUT);
    cluster.visit(async |database| {
        let began = std::time::Instant::now();
        while persist(database, async || Marker::read(&database.begin(Isolation::Snapshot)).await)
            .await?
            .is_none()
        {
            if began.elapsed() >= patience {
                return Ok(false);
            }
            database.sleep(POLL_INTERVAL).await;
        }
        Ok(true)
    })
}

/// Does the work of one of several `parts`. The first two return only once all are done and the cluster is open again.
pub fn generate(cluster: &Cluster, filler: &dyn Filler, part: usize, parts: usize) -> Result<()> {
    let (marker, spans) = (Marker { backup: filler.identity(), epoch: Epoch(0) }, spans_of(filler)?);
    cluster.visit(async |database| marker.close_spans(database, &spans).await)?;
    let opens = part < 2;
    let builder = takes_files(cluster)?.then_some(&BUILDER);
    let mut wanted = share_of(&spans, part, parts);
    wanted.extend(share_of(&spans, (part + 1) % parts, parts).into_iter().rev().filter(|_| parts > 1));
    let load = async |database: &Database, span: &Span| {
        let open = async |rest: KeyRange| Ok(Filled { filling: filler.rows_from(&rest.start)?, rest });
        load_span(database, span, open, builder).await.context(UNFINISHED)
    };

    for_each(cluster, &wanted, async |database, span| {
        match take(database, span, builder.is_some()).await? {
            true => load(database, span).await,
            false => Ok(()),
        }
    })?;
    // What is left is in other hands, or was begun by an earlier run. Those who wait for the end look after all of it.
    let watched = if opens { Vec::from_iter(&spans) } else { wanted };
    let (began, cursors) =
        (std::time::Instant::now(), Vec::from_iter(watched.iter().map(|it| it.cursor.clone())));
    let rows = cluster.visit(async |database| {
        persist(database, async || {
            database.begin(Isolation::Snapshot).get(&cursors, Reading::Untracked).await
        })
        .await
    })?;
    let mut begun = Vec::from_iter(
        watched.into_iter().zip(rows).filter_map(|(span, row)| Some((span, Cursor::from_row(&row?).next))),
    );
    begun.retain(|(span, next)| *next < span.keys.end);
    for_each(cluster, &begun, async |database, (span, next)| {
        let (mut last, mut since) = (next.clone(), began);
        while let Some(next) = progress(database, span).await? {
            if next != last {
                (last, since) = (next, std::time::Instant::now());
            } else if parts == 1 || since.elapsed() >= PATIENCE {
                return load(database, span).await;
            }
            database.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })?;
    cluster.visit(async |database| {
        while opens && !open_cluster(database, &spans).await? {
            database.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })
}

/// In the order of their keys, so that a part has few stores to talk to.
fn spans_of(filler: &dyn Filler) -> Result<Vec<Span>> {
    let starts = filler.span_starts()?;
    let of_bucket = |bucket: u8| {
        let ends = starts[1..].iter().map(move |key| key.in_bucket(bucket)).chain([keys_of(bucket).end]);
        (0u32..).zip(starts.iter().zip(ends)).map(move |(number, (start, end))| {
            Span::new(KeyRange { start: start.in_bucket(bucket), end }, &number.to_be_bytes())
        })
    };
    Ok((0..=u8::MAX).flat_map(of_bucket).collect())
}

/// In a scattered order, so that all buckets fill at one pace, and placement sees no reason to move any.
fn share_of(spans: &[Span], part: usize, parts: usize) -> Vec<&Span> {
    let mut share =
        Vec::from_iter((0u32..).zip(&spans[spans.len() * part / parts..spans.len() * (part + 1) / parts]));
    share.sort_by_key(|(place, _)| place.reverse_bits());
    share.into_iter().map(|(_, span)| span).collect()
}

/// Whether nobody has begun it. If it is to be loaded as files, an empty claim then tells the others that somebody has.
async fn take(database: &Database, span: &Span, takes_files: bool) -> Result<bool> {
    let take = async || {
        let (transaction, first) = (database.begin(Isolation::Snapshot), Cursor::at(&span.keys.start));
        let is_free = Cursor::read(&transaction, span).await?.as_ref() == Some(&first);
        if is_free && takes_files {
            Cursor { claim: Some(Key::default()), ..first }.write(&transaction, span)?;
        }
        transaction.commit().await.map(|_| is_free)
    };
    persist(database, take).await
}

/// Where its cursor is, unless it has been loaded.
async fn progress(database: &Database, span: &Span) -> Result<Option<Key>> {
    let cursor = persist(database, async || Cursor::read(&database.begin(Isolation::Snapshot), span).await);
    Ok(cursor.await?.map(|it| it.next).filter(|next| *next < span.keys.end))
}

fn for_each<I: Sync>(
    cluster: &Cluster,
    items: &[I],
    job: impl AsyncFn(&Database, &I) -> Result<()> + Sync,
) -> Result<()> {
    let next = AtomicUsize::new(0);
    let lane = async |database: &Database, number: u32| {
        // Or the first thread would take all of a few items.
        database.sleep(timing::STALL * number).await;
        while let Some(item) = items.get(next.fetch_add(1, Ordering::Relaxed)) {
            job(database, item).await.inspect_err(|_| next.store(items.len(), Ordering::Relaxed))?;
        }
        anyhow::Ok(())
    };
    let lanes = async |database: &Database| {
        try_join_all((0..SPANS_PER_THREAD as u32).map(|it| lane(database, it))).await
    };
    cluster.on_threads(items.len(), lanes).map(drop)
}
