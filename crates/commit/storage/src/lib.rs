//! Applies whole epochs to a multi-version store, and answers reads.
//!
//! Invariant: a node answers for a key at an epoch only if it has applied, in order, every change to
//! that key up to that epoch. Otherwise it sends the reader elsewhere.
//!
//! A node has one subscription and one applied epoch, however many ranges it keeps. A split or a
//! merge therefore moves no data. A move and a repair are one mechanism: the node copies whatever it
//! is assigned and does not hold. One that has only been away keeps its rows, and copies those that changed.
//!
//! ```text
//! stream ──▶ Store ◀── Copier ──▶ replicas     Store = Index over Engine, with its ChangeLog, RowLog and Holds
//!            │  │
//!      Flusher  Reader ◀── gateways, other replicas, the Verifier
//! ```

mod arrivals;
mod background;
mod bisect;
mod change_log;
mod copier;
mod empty_ranges;
pub mod engine;
mod flusher;
mod fold;
mod holds;
mod index;
mod lender;
mod load;
mod log_copier;
mod long_rows;
mod merge;
mod node;
mod pace;
mod pressure;
mod quarantine;
mod reader;
mod record;
mod relay;
mod row_log;
mod scan;
mod store;
mod verifier;
mod version;

pub use engine::memory;
#[cfg(feature = "rocksdb")]
pub use engine::rocks;
pub use node::Storage;
pub use verifier::{Progress, RangeVerdict, Verdict, Verifier};

use protocol::{limits, timing};
use std::time::Duration;

/// The change log and the row log divide a large epoch into entries of about this size.
const LOG_ENTRY_BYTES: usize = 16 << 10;
/// For about how long a short transaction uses its snapshot.
const SHORT_TRANSACTION: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct Config {
    pub subscriber: subscriber::Config,
    /// How far back a snapshot can be read.
    pub retention: Duration,
    /// How far back a snapshot can be read while its reader holds it.
    pub snapshot_lifetime: Duration,
    /// A hold lapses if it is not renewed for this long.
    pub hold_lease: Duration,
    /// How long a peer may be away, and still fetch only what it has missed…
    pub change_log_retention: Duration,
    /// …unless remembering that takes more disk than this.
    pub change_log_bytes: u64,
    /// How far behind a slot's reader may fall…
    pub row_log_retention: Duration,
    /// …unless keeping that takes more disk than this.
    pub row_log_bytes: u64,
    /// Each trimming of the row log is a range deletion, which the engine does not want many of.
    pub row_log_trim_interval: Duration,
    /// About the most that is applied between two short rounds of reads. An epoch is divided only into far larger parts.
    pub apply_bytes_per_turn: usize,
    /// A larger one takes many turns. Meanwhile the node looks ahead, and answers for the keys that it leaves alone…
    pub large_epoch_bytes: usize,
    /// …and for those of a table and bucket in which an epoch changes no more keys than this…
    pub most_foreseen_keys: usize,
    /// …until those rows, or the epochs that wait, take this much.
    pub most_foreseen_bytes: usize,
    /// For the newest rows, besides what the engine uses.
    pub cache_bytes: usize,
    pub cache_block_bytes: usize,
    /// Writes are flushed once they take this much. The stream waits if as much again comes before that has ended.
    pub write_buffer_bytes: usize,
    /// Of those with deleted rows. Freeing all at once would keep readers waiting for tens of milliseconds.
    pub swept_blocks_per_turn: usize,
    /// When a table is emptied, more rows than this go by a range deletion. Each of those slows reads a little
    /// until it has been compacted away, and a test suite may drop thousands of tiny tables.
    pub most_rows_deleted_singly: usize,

    /// How long changes may stay in memory only: what a restart replays, and journals must keep.
    pub flush_interval: Duration,
    /// The same, when only the epoch has moved.
    pub idle_flush_interval: Duration,

    /// A read that is further ahead than this, or has waited this long for the stream, is sent elsewhere. One that does not say
    /// how long it can wait has this long in any other queue too.
    pub most_lag: Duration,
    /// So is one that would have to wait with this many others.
    pub most_waiting_reads: usize,
    /// How many short reads other threads may be making from the disk. More wait.
    pub most_disk_reads: usize,
    /// Beyond this many they are shed. A scan of a table is a lookup for each bucket at once, and if those
    /// do not fit it may never finish.
    pub most_queued_disk_reads: usize,
    /// Once a turn has sent one reader this much in long answers, its other reads are told to come again.
    pub reader_bytes_per_turn: usize,
    /// A scan looks at this many rows at once. If it needs more, it is a long one.
    pub short_scan_rows: usize,
    /// Long scans, all together, look at this many rows between two rounds of reads, and at as many again as the short ones of
    /// the round. Bulk scans run in the background.
    pub long_scan_rows_per_turn: usize,
    /// Beyond this many, a long scan is answered with its short beginning.
    pub most_long_scans: usize,
    /// A page ends once this many rows, or bytes, have been looked at. Here and above, a row that
    /// is filtered out counts for an eighth.
    pub page_rows: usize,
    pub page_bytes: usize,
    /// A verifier that has the cluster to itself gets one answer for up to this many pages.
    pub sweep_pages: usize,
    /// A run of this many rows that scans keep filtering out is worth remembering.
    pub least_empty_range_rows: usize,

    pub copy_bytes_per_second: u64,
    /// A peer replica that takes longer over a page is passed over.
    pub copy_timeout: Duration,
    /// So is one that has not answered by the time this much of the stream has gone by.
    pub copy_buffer_bytes: usize,
    /// A long copy is gathered into files with this many bytes of rows. A peer lends half as many bytes of its tables at once.
    pub copy_file_bytes: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            subscriber: subscriber::Config::default(),
            retention: Duration::from_secs(300),
            snapshot_lifetime: timing::CLIENT_ABSENCE,
            hold_lease: Duration::from_secs(60),
            change_log_retention: Duration::from_secs(6 * 3600),
            change_log_bytes: 1 << 30,
            row_log_retention: timing::CLIENT_ABSENCE,
            row_log_bytes: 16 << 30,
            row_log_trim_interval: timing::IDLE_TIMEOUT,
            apply_bytes_per_turn: 16 << 10,
            large_epoch_bytes: 4 << 20,
            most_foreseen_keys: limits::SHORT_LIST,
            most_foreseen_bytes: 32 << 20,
            cache_bytes: 64 << 20,
            cache_block_bytes: 4096,
            write_buffer_bytes: 8 << 20,
            swept_blocks_per_turn: 128,
            most_rows_deleted_singly: 64,
            flush_interval: Duration::from_secs(20),
            idle_flush_interval: Duration::from_secs(60),
            most_lag: Duration::from_millis(500),
            most_waiting_reads: limits::LONG_QUEUE,
            most_disk_reads: limits::SHORT_QUEUE,
            most_queued_disk_reads: limits::LONG_QUEUE,
            reader_bytes_per_turn: 2 << 20,
            short_scan_rows: 64,
            long_scan_rows_per_turn: 512,
            most_long_scans: limits::SHORT_QUEUE,
            page_rows: limits::KEYS_PER_TURN,
            page_bytes: 256 << 10,
            sweep_pages: 1024,
            least_empty_range_rows: 16,
            copy_bytes_per_second: 192 << 20,
            copy_timeout: timing::STEP_TIMEOUT,
            copy_buffer_bytes: 16 << 20,
            copy_file_bytes: 128 << 20,
        }
    }
}
