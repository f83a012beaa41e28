//! The keys whose storage is falling behind, so that commits which write them should wait.

use crate::{Attachment, Changes, Key, KeyRange, TableId, limits};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// It travels with every cut and every batch. So beyond this many spans, neighbours are joined, and writes
/// to the keys between them wait too.
const MOST_SPANS: usize = limits::SHORT_LIST;

/// Spans in key order. Nearly always there are none, which costs one byte and no allocation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Throttled(Option<Arc<[KeyRange]>>);

impl Throttled {
    pub fn new(ranges: Vec<KeyRange>) -> Throttled {
        let spans = KeyRange::coalesce(ranges);
        if spans.is_empty() {
            return Throttled(None);
        }
        let join =
            |run: &[KeyRange]| KeyRange { start: run[0].start.clone(), end: run[run.len() - 1].end.clone() };
        Throttled(Some(spans.chunks(spans.len().div_ceil(MOST_SPANS)).map(join).collect()))
    }

    pub fn spans(&self) -> &[KeyRange] {
        self.0.as_deref().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.spans().is_empty()
    }

    /// Whether `changes` would give that storage more to do. Receipts and locks store nothing.
    ///
    /// A commit with an attachment passes. A range whose replicas have all lost a file counts as behind until another
    /// is attached, and builders wait for the replicas in any case. A restore's cursors pass too, since it may take several files.
    pub fn holds_back(&self, changes: &Changes) -> bool {
        let spans = self.spans();
        let is_within = |key: &[u8]| {
            spans
                .get(spans.partition_point(|span| &span.end[..] <= key))
                .is_some_and(|span| span.contains(key))
        };
        let is_held = |key: &[u8]| is_within(key) && Key::from(key).table() != Some(TableId::RESTORE_CURSORS);
        !spans.is_empty()
            && changes.iter().any(|change| change.operation.is_stored() && is_held(change.key))
            && Attachment::all_in(changes).next().is_none()
    }
}
