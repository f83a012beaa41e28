//! A scan that names a few rows by their keys, as nearly every write and every locking read does.
//!
//! It needs no [`Reader`](super::reader::Reader): there are no pages, and all of its rows come at once.

use catalog::corrupt;
use context::failure::Outcome;
use context::pace;
use futures_util::FutureExt;
use governor::boxed;
use planner::plan::{Layout, Scan};
use protocol::Key;
use smallvec::SmallVec;

use super::inverted::in_full;
use super::reader::{MOST_REQUESTED_AHEAD, request_locks_beside_read};
use super::scan::{Bounding, Keys};
use crate::Execution;

impl Execution<'_> {
    pub(crate) async fn scan_by_key(&self, scan: &Scan) -> Outcome<()> {
        let Some(mut keys) = self.few_keys(scan) else { return boxed(|| self.scan(scan, None)).await };
        self.use_definitions(&scan.layout);
        let (reading, is_indirect) = (scan.reading, scan.access.index != 0);
        self.take_join_filters(scan, None);
        let locks = self.locks_to_request_ahead(scan, keys.len() == 1, is_indirect);
        if is_indirect {
            let entries = self.transaction.get(&keys, in_full(reading)).await?;
            keys = entries
                .iter()
                .flatten()
                .map(|entry| Layout::decode_entry(entry))
                .collect::<Result<_, _>>()?;
        }
        request_locks_beside_read(self.transaction, &keys, locks);
        for row in self.transaction.get(&keys, reading).await? {
            pace(1);
            match row {
                Some(stored) => self.decode(scan, &stored)?,
                None if is_indirect => return Err(corrupt("an index entry leads to no row").into()),
                None => continue,
            }
            if self.passes(&scan.filter).await? {
                self.show_first_row(&self.frame.borrow()[scan.slots()]);
                self.emit().await;
            }
        }
        Ok(())
    }

    /// The scan's keys in the order of its rows. `None` if it needs a reader after all.
    fn few_keys(&self, scan: &Scan) -> Option<SmallVec<[Key; 1]>> {
        let is_plain = self.past.is_none()
            && self.profile.is_none()
            && self.repeated_statement().is_none()
            && !self.program.is_index_only(scan, scan.access.index);
        is_plain.then(|| few_keys(self, scan))?
    }
}

/// The keys that a scan names, in the order of its rows, if they are few.
pub(crate) fn few_keys(frame: &impl Bounding, scan: &Scan) -> Option<SmallVec<[Key; 1]>> {
    let mut keys = Keys::default();
    for bounds in &scan.access.ranges {
        std::pin::pin!(frame.add_bounds(scan, scan.access.index, bounds, &mut keys)).now_or_never()?.ok()?;
    }
    if !keys.ranges.is_empty() || !(1..=MOST_REQUESTED_AHEAD).contains(&keys.points.len()) {
        return None;
    }
    keys.remove_overlaps();
    keys.points.sort_unstable_by(|left, right| left.columns().cmp(right.columns()));
    if scan.access.ordered && scan.access.reverse {
        keys.points.reverse();
    }
    Some(keys.points)
}
