//! Copies every row at one epoch to a directory or an S3-compatible store, and back.
//!
//! Both directions are ordinary transactions, below SQL. The catalog and the indexes are rows like
//! any other, and a backup knows nothing of ranges, so it fits a cluster of any size.

mod archive;
mod cluster;
mod restore;
mod take;

pub use archive::{Archive, Manifest};
pub use cluster::Cluster;
pub use restore::{check, restore};
pub use take::take;

use indicatif::{ProgressBar, ProgressStyle};

fn progress(doing: &'static str, steps: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>10} {wide_bar} {percent:>3}% {eta} left");
    ProgressBar::new(steps as u64).with_style(style.expect("a valid template")).with_prefix(doing)
}
