//! A gateway's copy of the rows that it reads most, so that reading them takes no round trip.
//!
//! Invariant: the cache gives the answer that storage would give at the same snapshot, or none. It is a
//! subscriber like any other, so it is never stale, only behind, and a reader can tell that from its position.
//! Nothing depends on it: while it is behind, cut off or empty, reads go to storage.
//!
//! ```text
//!              changes to the followed parts             rows around the misses
//!    routers ─────────────────────────────────▶ Feeder ◀──────────────────────── storage
//!                                               │    ▲
//!                                        writes ▼    │ misses, and counts for each part
//!                                             Cache ─▶ Reader, one for each thread of the gateway
//! ```

mod choice;
mod feeder;
mod hot_parts;
mod part;
mod policy;
mod reader;
mod repeats;

pub use feeder::Feeder;
pub use reader::{Budget, Found, Reader};

use part::Part;
use protocol::{BUCKETS, Epoch, HashMap, Key, KeyRange, TableId, limits, timing};
use repeats::Repeats;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::task::Waker;
use std::time::Duration;

/// The most misses that wait for the feeder. Further ones are forgotten, and will come again if they matter.
const MOST_MISSES: usize = limits::BACKLOG;

/// The cache's settings.
#[derive(Clone, Debug)]
pub struct Config {
    pub subscriber: subscriber::Config,
    /// When the rows take more than this, the table that is least worth its memory is dropped.
    pub capacity_bytes: usize,
    /// How long a row's older versions are kept. An older snapshot reads what has changed from storage.
    pub retention: Duration,
    /// How often the choice of tables is reviewed. A count fades over about eight reviews.
    pub review_interval: Duration,
    /// A table is followed once it has lately had this many lookups.
    pub least_lookups: u64,
    /// The most tables that are followed whole. Each is 256 ranges in a subscription.
    pub most_tables: usize,
    /// A part of another table is followed once all gateways together have lately had this many lookups that would have hit.
    pub hot_lookups: u64,
    /// A miss brings in up to this many rows on each side of it.
    pub fill_rows: u32,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            subscriber: subscriber::Config::default(),
            capacity_bytes: 256 << 20,
            retention: Duration::from_millis(500),
            review_interval: timing::REVIEW_INTERVAL,
            least_lookups: 32,
            most_tables: 128,
            hot_lookups: 2_000,
            fill_rows: 256,
        }
    }
}

/// A handle. One [`Feeder`] writes through it, and any number of [`Reader`]s read.
#[derive(Clone)]
pub struct Cache(Arc<Shared>);

struct Shared {
    config: Config,
    /// Every part has all the changes up to this epoch, and may have later ones.
    position: AtomicU64,
    /// The parts that are followed.
    buckets: Vec<RwLock<Bucket>>,
    /// For each bucket, whether any of those is a hot part.
    has_hot_part: Vec<AtomicBool>,
    repeats: Repeats,
    demand: Mutex<Demand>,
    /// Threads that wait for the position to reach an epoch. Each is listed at most once for each epoch.
    waiters: Mutex<Vec<(Epoch, Waker)>>,
}

type Bucket = HashMap<TableId, Part>;

/// The keys that one table has in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct PartId {
    table: TableId,
    bucket: u8,
}

impl PartId {
    fn of(key: &[u8]) -> Option<PartId> {
        table_of(key).map(|table| PartId { table, bucket: key[0] })
    }

    fn keys(self) -> KeyRange {
        KeyRange::with_prefix(Key::new(self.bucket, self.table, &[]))
    }
}

/// What readers have to tell the feeder.
#[derive(Default)]
struct Demand {
    usage: Tally,
    /// Places in followed parts at which rows were wanted and not there.
    misses: Vec<Miss>,
    /// The newest snapshot that has been read at, from which a subscription can begin.
    newest: Epoch,
    feeder: Option<Waker>,
    /// The feeder will come by itself, for its next review.
    is_awaited: bool,
}

/// Only repeated misses and the hits of hot parts have a bucket, since most other lookups are in a different one each.
type Tally = HashMap<(TableId, Option<u8>), Usage>;

/// How a part or a table has been used.
#[derive(Clone, Copy, Default)]
struct Usage {
    hits: u64,
    misses: u64,
    /// Those of the misses that had lately happened before.
    repeats: u64,
    /// The keys that this gateway's own commits have written.
    writes: u64,
}

impl Usage {
    fn add(&mut self, more: Usage) {
        self.hits += more.hits;
        self.misses += more.misses;
        self.repeats += more.repeats;
        self.writes += more.writes;
    }

    fn fade(&mut self) {
        [&mut self.hits, &mut self.misses, &mut self.repeats, &mut self.writes].into_iter().for_each(fade);
    }

    fn lookups(&self) -> u64 {
        self.hits + self.misses
    }

    /// The lookups that have hit, or would have.
    fn wanted(&self) -> u64 {
        self.hits + self.repeats
    }
}

/// Takes an eighth off a count. If each review does that, it is of about the last second.
fn fade(count: &mut u64) {
    *count -= count.div_ceil(8);
}

/// The rows just before `place`, or from it on, were wanted.
struct Miss {
    part: PartId,
    place: Key,
    is_repeat: bool,
}

impl Cache {
    pub fn new(config: Config) -> Cache {
        let (position, repeats, demand, waiters) = Default::default();
        let buckets = (0..BUCKETS).map(|_| RwLock::default()).collect();
        let has_hot_part = (0..BUCKETS).map(|_| AtomicBool::default()).collect();
        Cache(Arc::new(Shared { config, position, buckets, has_hot_part, repeats, demand, waiters }))
    }

    fn config(&self) -> &Config {
        &self.0.config
    }

    /// A reader must look at this before it looks at a bucket.
    fn position(&self) -> Epoch {
        Epoch(self.0.position.load(Ordering::Acquire))
    }

    fn advance(&self, to: Epoch) {
        self.0.position.fetch_max(to.0, Ordering::Release);
        let due: Vec<_> = self.waiters().extract_if(.., |(epoch, _)| *epoch <= to).collect();
        due.into_iter().for_each(|(_, waker)| waker.wake());
    }

    fn has_hot_part(&self, bucket: u8) -> &AtomicBool {
        &self.0.has_hot_part[usize::from(bucket)]
    }

    fn bucket(&self, bucket: u8) -> RwLockReadGuard<'_, Bucket> {
        self.0.buckets[usize::from(bucket)].read().expect("the feeder's panic ends the process")
    }

    fn bucket_mut(&self, bucket: u8) -> RwLockWriteGuard<'_, Bucket> {
        self.0.buckets[usize::from(bucket)].write().expect("the feeder's panic ends the process")
    }

    fn demand(&self) -> MutexGuard<'_, Demand> {
        self.0.demand.lock().expect("nothing panics while it holds the demand")
    }

    fn waiters(&self) -> MutexGuard<'_, Vec<(Epoch, Waker)>> {
        self.0.waiters.lock().expect("nothing panics while it holds the waiters")
    }
}

impl std::fmt::Debug for Cache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Cache at {}", self.position())
    }
}

/// The table of a key, if it is one that SQL keeps rows in.
fn table_of(key: &[u8]) -> Option<TableId> {
    let table = TableId(u32::from_be_bytes(*key.get(1..)?.first_chunk()?));
    (TableId::FIRST_FOR_SQL..TableId(u32::MAX)).contains(&table).then_some(table)
}

fn every_bucket() -> RangeInclusive<u8> {
    0..=u8::MAX
}
