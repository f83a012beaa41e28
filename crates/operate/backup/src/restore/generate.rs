//! Fills empty tables with rows that are made up, in a closed cluster, as a restore would.
//!
//! Each bucket is divided into spans of about one file, so any number of machines can work at once. They are dealt to the
//! parts in turn, so that each part's lie in all buckets, and all stores fill at one pace. A part that has done its own
//! takes those that others have yet to begin. One that has been begun is taken over only once its builder is silent.

use super::files::{Builder, bytes_of};
use super::{
    BUILDER, Cursor, Marker, REQUIRED, Source, Span, UNFINISHED, load_span, open_cluster, takes_files,
};
use crate::cluster::{Cluster, TIMEOUT, persist};
use crate::format::Rows;
use crate::share::position_of;
use crate::switch::change_topology;
use crate::take::keys_of;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::lock::{Mutex as Turn, MutexGuard};
use protocol::row::{self, Cell};
use protocol::{BUCKETS, Epoch, Key, KeyRange, Node, TableId, Tier, TierEdges, Topology, timing};
use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use storage::rocks::RocksFile;
use transaction::{Database, Isolation, Reading};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// About how many bytes of rows make one span, which is a few seconds of work.
pub const SPAN_BYTES: u64 = 128 << 20;
/// A store takes in only a few files a second, whatever their size. So a span is one file.
const SPANS_BUILDER: Builder<RocksFile> = Builder { most_bytes: 2 * SPAN_BYTES as usize, ..BUILDER };
/// Spans that one thread has under way, so that it builds a file while others are sent and attached.
const SPANS_PER_THREAD: usize = 4;
/// Each part helps so many others.
const HELPED_PARTS: usize = 16;
/// Builders share their machines with the stores that they wait for. This gives them no more than compaction has.
const NICENESS: i32 = 10;
/// How often a builder shows that it is still at work on a span.
const HEARTBEAT: Duration = Duration::from_secs(5);
/// A part that has not done so for this long, or has not closed the cluster, is taken to be lost.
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
    /// About how large each table and index will be, in the order of their ids.
    fn table_bytes(&self) -> Result<Vec<(TableId, u64)>>;
    /// The rows of a bucket from this key on, in order.
    fn rows_from(&self, start: &Key) -> Result<Filling<'_>>;
}

struct Filled<'a> {
    filling: Filling<'a>,
    /// The keys that may still come.
    rest: KeyRange,
    /// Held until the last row has been made. If a thread's files were built side by side, they would also wait together.
    turn: Option<MutexGuard<'a, ()>>,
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
        self.turn.take_if(|_| run.is_empty());
        Ok((!run.is_empty()).then_some(run))
    }
}

/// Waits for the first part to close the cluster. False if it is this part's turn to do that.
pub fn awaits_closing(cluster: &Cluster, part: usize) -> Result<bool> {
    let patience = (PATIENCE * part as u32).min(TIMEOUT);
    cluster.visit(async |database| {
        let began = Instant::now();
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
    let starts = filler.span_starts()?;
    // Cursors mean something else among other spans.
    let backup = starts.iter().fold(filler.identity(), |seed, key| xxh3_64_with_seed(key, seed));
    let first_cold = placement::first_cold_table(&cluster.topology, &filler.table_bytes()?);
    let (spans, opens) = (spans_of(&starts, first_cold), part < 2);
    cluster.visit(async |database| {
        Marker { backup, epoch: Epoch(0) }.close_spans(database, &spans).await?;
        // The small tables' ranges then move while they are empty, and their files go straight to the hot machines.
        if let Some(edge) = first_cold.filter(|_| opens) {
            let edit = |topology: &mut Topology| {
                if topology.tier_edges.0 == [TableId::FIRST_FOR_USERS] {
                    topology.tier_edges = TierEdges(vec![edge]);
                }
            };
            change_topology(database, edit).await?;
        }
        Ok(())
    })?;
    let of_parts = |is_wanted: &dyn Fn(usize) -> bool| {
        let wanted = spans.iter().enumerate().filter(|(place, _)| is_wanted(owner_of(*place, parts)));
        Vec::from_iter(wanted.map(|(_, span)| Offer::untouched(span)))
    };
    let work = Work {
        filler,
        builder: takes_files(cluster)?.then_some(&SPANS_BUILDER),
        queue: Mutex::new(of_parts(&|owner| owner == part).into()),
        is_over: AtomicBool::new(false),
    };
    // Neighbours tend to be machines of one size, so those that it helps lie far apart.
    let stride = parts.div_ceil(HELPED_PARTS);
    let watched = of_parts(&|owner| opens || ((owner + parts - part) % parts).is_multiple_of(stride));
    std::thread::scope(|scope| {
        let builders = scope.spawn(|| cluster.on_threads(spans.len(), async |it| work.build(it).await));
        let watch = cluster.visit(async |it| work.watch(it, watched, part, cluster.threads).await);
        work.is_over.store(true, Ordering::Relaxed);
        builders.join().expect("a builder panicked").and(watch)
    })?;
    cluster.visit(async |database| {
        while opens && !open_cluster(database, &spans).await? {
            database.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })
}

/// In the order in which to load them: a span of every bucket, and then another. All tables grow throughout, so placement
/// takes no large one for small. The hot ones come once their ranges have had time to move, and leave time to warm the stores.
fn spans_of(starts: &[Key], first_cold: Option<TableId>) -> Vec<Span> {
    let mut order =
        Vec::from_iter((0..starts.len()).flat_map(|it| (0..=u8::MAX).map(move |bucket| (it, bucket))));
    order.sort_by_key(|&(number, bucket)| {
        let is_hot = first_cold.is_some_and(|edge| starts[number].first_table() < edge);
        (if is_hot { usize::MAX / 2 + 2 } else { number.reverse_bits() }, number, position_of(bucket))
    });
    let span = |(number, bucket): (usize, u8)| {
        let end = starts.get(number + 1).map_or(keys_of(bucket).end, |key| key.in_bucket(bucket));
        Span::new(KeyRange { start: starts[number].in_bucket(bucket), end }, &(number as u32).to_be_bytes())
    };
    order.into_iter().map(span).collect()
}

/// Each round of the buckets begins one part further on, so no part keeps to the same stores.
fn owner_of(place: usize, parts: usize) -> usize {
    (place % BUCKETS + place / BUCKETS * (BUCKETS + 1)) % parts
}

/// Waits a while for a span's range to leave the cold machines, if it should. Its rows would have to be copied and deleted there.
async fn await_tier(database: &Database, span: &Span) {
    let is_misplaced = |topology: &Topology| {
        let mut replicas = topology.ranges.get(&span.keys.start).1.replicas.iter();
        topology.tier_edges.tier_at(&span.keys.start) == Tier::Hot
            && replicas.any(|it| topology.is_cold(*it))
            && topology.has_tiers()
    };
    let until = database.now() + PATIENCE;
    while is_misplaced(&database.topology()) && database.now() < until {
        database.sleep(timing::STALL).await;
    }
}

/// A span that may be taken, as long as its cursor still has this row.
#[derive(Clone)]
struct Offer<'a> {
    span: &'a Span,
    row: Bytes,
}

impl Offer<'_> {
    fn untouched(span: &Span) -> Offer<'_> {
        Offer { span, row: row::from_cells(Cursor::at(&span.keys.start).cells()) }
    }

    fn is_untouched(&self) -> bool {
        self.row == Offer::untouched(self.span).row
    }
}

/// What one part's threads share.
struct Work<'a> {
    filler: &'a dyn Filler,
    builder: Option<&'a Builder<RocksFile>>,
    /// It has no span twice.
    queue: Mutex<VecDeque<Offer<'a>>>,
    /// All that the part watches is loaded, or something has failed.
    is_over: AtomicBool,
}

impl<'a> Work<'a> {
    fn queue(&self) -> std::sync::MutexGuard<'_, VecDeque<Offer<'a>>> {
        self.queue.lock().expect("no thread panics with the queue")
    }

    /// Refills the queue whenever it has fewer than `least`, until all of `watched` is loaded.
    async fn watch(
        &self,
        database: &Database,
        watched: Vec<Offer<'a>>,
        part: usize,
        least: usize,
    ) -> Result<()> {
        let mut watched = Vec::from_iter(watched.into_iter().map(|offer| (offer, Instant::now())));
        // In an order of its own, so that helpers seldom want the same span.
        watched.sort_by_cached_key(|(offer, _)| xxh3_64_with_seed(&offer.span.cursor, part as u64));
        while !watched.is_empty() && !self.is_over.load(Ordering::Relaxed) {
            database.sleep(POLL_INTERVAL / 2).await;
            if self.queue().len() >= least {
                continue;
            }
            let cursors = Vec::from_iter(watched.iter().map(|(offer, _)| offer.span.cursor.clone()));
            let read = async || database.begin(Isolation::Snapshot).get(&cursors, Reading::Untracked).await;
            let (asked, mut rows) = (Instant::now(), persist(database, read).await?.into_iter());
            watched.retain_mut(|(offer, since)| {
                let Some(row) = rows.next().flatten() else { return false };
                if row != offer.row {
                    (offer.row, *since) = (row, Instant::now());
                }
                Cursor::from_row(&offer.row).next < offer.span.keys.end
            });
            let free =
                watched.iter().filter(|(offer, since)| offer.is_untouched() || asked >= *since + PATIENCE);
            *self.queue() = free.map(|(offer, _)| offer.clone()).collect();
        }
        Ok(())
    }

    /// Does one thread's work.
    async fn build(&self, database: &Database) -> Result<()> {
        _ = rustix::process::nice(NICENESS);
        let turn = Turn::new(());
        let lane = async || {
            while !self.is_over.load(Ordering::Relaxed) {
                let guard = turn.lock().await;
                let Some(offer) = self.queue().pop_front() else {
                    database.sleep(timing::STALL).await;
                    continue;
                };
                if self.mark(database, offer.span, |row| *row == offer.row).await? {
                    // One that is taken over may only have to be waited for.
                    let guard = offer.is_untouched().then_some(guard);
                    self.load(database, offer.span, guard).await?;
                }
            }
            anyhow::Ok(())
        };
        let outcome = try_join_all((0..SPANS_PER_THREAD).map(|_| lane())).await;
        self.is_over.store(true, Ordering::Relaxed);
        outcome.map(drop)
    }

    async fn load(&self, database: &Database, span: &Span, turn: Option<MutexGuard<'_, ()>>) -> Result<()> {
        let turn = std::cell::Cell::new(turn);
        let open = async |rest: KeyRange| {
            Ok(Filled { filling: self.filler.rows_from(&rest.start)?, rest, turn: turn.take() })
        };
        let load = async {
            await_tier(database, span).await;
            load_span(database, span, open, self.builder).await
        };
        let beat = async {
            loop {
                database.sleep(HEARTBEAT).await;
                self.mark(database, span, |_| true).await?;
            }
        };
        tokio::select! {
            outcome = load => outcome.context(UNFINISHED),
            outcome = beat => outcome,
        }
    }

    /// Changes the row of a span's cursor, if it `is_expected`, to show the other parts that somebody is at work there.
    /// Without files there is no need, since the cursor then moves all the time.
    async fn mark(
        &self,
        database: &Database,
        span: &Span,
        is_expected: impl Fn(&Bytes) -> bool,
    ) -> Result<bool> {
        let mark = async || {
            let transaction = database.begin(Isolation::Snapshot);
            let row = transaction.get(std::slice::from_ref(&span.cursor), REQUIRED).await?.remove(0);
            let Some(row) = row.filter(&is_expected) else { return Ok(false) };
            if self.builder.is_some() {
                let (mut cursor, sign) = (Cursor::from_row(&row), xxh3_64(&row).to_be_bytes());
                cursor.claim.get_or_insert_default();
                transaction
                    .put(span.cursor.clone(), row::from_cells(cursor.cells().chain([Cell::Bytes(&sign)])))?;
            }
            transaction.commit().await.map(|_| true)
        };
        persist(database, mark).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn the_spans_of_several_terabytes_close_and_open_a_cluster() {
        let starts = Vec::from_iter((0..200u8).map(|it| Key::new(0, TableId(30), &[it; 9])));
        let (spans, mut cluster) = (spans_of(&starts, None), simulator::Cluster::start());
        let database = cluster.add_gateway();
        cluster.block_on(async {
            Marker { backup: 1, epoch: Epoch(0) }.close_spans(&database, &spans).await.unwrap();
            assert!(!open_cluster(&database, &spans).await.unwrap());
            let transaction = database.begin(Isolation::Snapshot);
            spans.iter().for_each(|span| Cursor::at(&span.keys.end).write(&transaction, span).unwrap());
            transaction.commit().await.unwrap();
            assert!(open_cluster(&database, &spans).await.unwrap());
        });
    }

    #[test]
    fn the_first_parts_share_no_few_buckets_and_the_hot_tables_come_halfway() {
        let starts = Vec::from_iter((0..40u8).map(|it| Key::new(0, TableId(30 + u32::from(it > 1)), &[it])));
        let spans = spans_of(&starts, Some(TableId(31)));
        for parts in [64, 147, 256] {
            let own = spans.iter().enumerate().filter(|(place, _)| owner_of(*place, parts) == 0);
            let buckets = BTreeSet::from_iter(own.map(|(_, span)| span.keys.start.bucket()));
            assert!(buckets.len() >= 39, "{parts} parts: {buckets:?}");
        }
        let first_hot = spans.iter().position(|span| span.keys.start.first_table() == TableId(30));
        assert_eq!(first_hot, Some(19 * BUCKETS));
    }
}
