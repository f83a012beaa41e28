//! Backups, in a directory or an S3-compatible store: every row at one epoch, and the stream of changes after it.
//!
//! All of it happens below SQL, as ordinary transactions. The catalog and the indexes are rows like any other, and a
//! backup knows nothing of ranges, so it fits a cluster of any size. The work is divided by buckets, among threads and
//! among machines, and whatever is interrupted can be run again.
//!
//! `take` makes the full backup and `follow` adds the stream, in the `format` that an `archive` holds. A `snapshot`
//! merges the two into the rows at one moment, and `restore` loads those into a new cluster. A `standby` goes on
//! to apply each new segment, until a `switch` hands over to it, for which it makes a `claim`.
//! A `series` keeps the newest of scheduled backups. `legacy` reads the backups of releases 0.1 and 0.2.

mod archive;
mod claim;
mod cluster;
mod follow;
mod format;
mod legacy;
mod lookout;
mod restore;
mod series;
mod share;
mod snapshot;
mod standby;
mod stream;
mod switch;
mod take;

pub use archive::{Archive, Store};
pub use cluster::{Cluster, TIMEOUT, TableScan, may_pass, persist};
pub use follow::{Following, follow};
pub use format::{Beginning, Manifest, Mark, Rows};
pub use legacy::{LegacyBackup, Release};
pub use lookout::Lookout;
pub use restore::{Batch, Filler, Filling, HoldsData, SPAN_BYTES, awaits_closing, generate, restore};
pub use series::{Deleted, Series};
pub use share::Share;
pub use snapshot::{Snapshot, Until};
pub use standby::{Promotion, promote, stand_by};
pub use switch::{demote, stop_following, undo_demotion};
pub use take::{SnapshotLost, begin, begin_again, is_replaced, mark, take};

use indicatif::{ProgressBar, ProgressStyle};

/// A bar on the terminal, if there is one.
pub fn progress(doing: &'static str, steps: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>10} {wide_bar} {percent:>3}% {eta} left");
    ProgressBar::new(steps as u64).with_style(style.expect("a valid template")).with_prefix(doing)
}
