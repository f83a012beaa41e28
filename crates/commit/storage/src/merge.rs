//! Answers a [`Merge`]: the first rows of a scan over many buckets.
//!
//! It is done in one turn, from memory, and looks at only a few rows of each bucket. Once enough rows are known, later
//! buckets are read only up to the last of them, so most give none.
//!
//! Invariant: every bucket has been read at least up to the page's rest.

use crate::empty_ranges::passes;
use crate::engine::{Effort, Error, Result, Snapshot, Walk};
use bytes::Bytes;
use protocol::message::read::{Merge, Page};
use protocol::{BUCKETS, Key, KeyRange, KeySet};
use std::ops::ControlFlow;

/// The first rows are spread over the buckets by a hash, so one seldom has more than twice its share and this many.
const SPARE_ROWS_OF_A_BUCKET: usize = 5;
const MOST_ROWS_OF_A_BUCKET: usize = 16;

/// Gives up, with a page that covers nothing, on rows that take more than `most_bytes` or have to come from the disk.
pub fn first_rows(merge: &Merge, rows: &impl Snapshot, held: &KeySet, most_bytes: usize) -> Result<Page> {
    let (scan, mut page, mut bytes) = (&merge.scan, Page::default(), 0);
    let share = (2 * scan.limit as usize / BUCKETS + SPARE_ROWS_OF_A_BUCKET).min(MOST_ROWS_OF_A_BUCKET);
    let walk = Walk { reverse: scan.reverse, effort: Effort::Memory, ..Walk::default() };
    for bucket in merge.buckets() {
        let KeyRange { mut start, mut end } = scan.range.in_bucket(bucket);
        match &page.rest {
            Some(rest) if scan.reverse => start = rest.end.in_bucket(bucket),
            Some(rest) => end = rest.start.in_bucket(bucket),
            None => {}
        }
        let wanted = KeyRange { start, end };
        let run = if scan.reverse { held.leading_to(&wanted.end) } else { held.around(&wanted.start) };
        let Some(keys) = run.and_then(|run| run.intersection(&wanted)).filter(|_| bytes <= most_bytes) else {
            page.rest = Some(scan.range.clone());
            break;
        };
        if keys != wanted {
            // A range of the topology ends within this bucket's keys.
            let range = scan.range.clone();
            let elsewhere = match scan.reverse {
                true => KeyRange { end: keys.start.clone(), ..range },
                false => KeyRange { start: keys.end.clone(), ..range },
            };
            page.leave(&elsewhere, scan);
        }
        let mut seen = 0;
        let outcome = rows.scan(&keys, walk, |key, row| {
            if seen == share || bytes > most_bytes {
                page.leave(&scan.rest_from(&Key::from(key)), scan);
                return ControlFlow::Break(());
            }
            seen += 1;
            if passes(&scan.filters, row) {
                bytes += key.len() + row.len();
                page.rows.push((key.into(), Bytes::copy_from_slice(row)));
            }
            ControlFlow::Continue(())
        });
        match outcome {
            Err(Error::Slow(_)) => page.rest = Some(scan.range.clone()),
            outcome => outcome?,
        }
        page.examined += seen;
        if page.rows.len() > scan.limit as usize * 3 / 2 {
            page.settle(scan);
        }
    }
    page.settle(scan);
    Ok(page)
}
