//! Estimates how much the unflushed writes have added to each table and bucket, which the engine's sizes leave out.

use super::Index;
use crate::engine::Engine;
use crate::version::table_prefix;
use protocol::{Key, KeyRange, KeySet};
use std::collections::BTreeMap;

/// Bytes are booked in lots of this many, to whichever table the last of them went to. That spares most writes a search.
const LOT_BYTES: i64 = 1024;
/// Of more wiped runs of keys than this, only a sample is measured.
const MOST_ESTIMATES: usize = protocol::BUCKETS;

#[derive(Default)]
pub struct Growth {
    unbooked: i64,
    /// By table prefix: of the flush that is under way, and of what came after it.
    flushing: BTreeMap<Key, i64>,
    later: BTreeMap<Key, i64>,
}

impl Growth {
    #[inline]
    pub fn add(&mut self, key: &[u8], bytes: i64) {
        self.unbooked += bytes;
        if self.unbooked.abs() >= LOT_BYTES {
            *self.later.entry(table_prefix(key).into()).or_default() += std::mem::take(&mut self.unbooked);
        }
    }

    pub fn forget(&mut self, keys: &KeyRange) {
        for tables in [&mut self.flushing, &mut self.later] {
            tables.range_mut::<Key, _>(&keys.start..&keys.end).for_each(|(_, bytes)| *bytes = 0);
        }
    }

    pub fn note_flush_started(&mut self) {
        self.flushing = std::mem::take(&mut self.later);
    }

    pub fn note_flush_ended(&mut self) {
        self.flushing.clear();
    }
}

impl<S> Index<S> {
    /// About how much disk `keys` will take, once all is flushed.
    pub fn size_bytes(&self, keys: &KeyRange, engine: &impl Engine) -> u64 {
        let wiped = self.wipes.hidden(keys, self.flushed, self.now);
        let size_bytes = |keys| engine.size_bytes(keys);
        // Each estimate seeks in every file, and a dropped table of many partitions leaves tens of thousands of wipes.
        let stored: u64 = match wiped.ranges().len().div_ceil(MOST_ESTIMATES) {
            0 | 1 => KeySet::from_iter([keys.clone()])
                .without(&wiped)
                .ranges()
                .iter()
                .map(|keys| engine.size_bytes(keys))
                .sum(),
            stride => {
                let sample: u64 = wiped.ranges().iter().step_by(stride).map(size_bytes).sum();
                size_bytes(keys).saturating_sub(sample * stride as u64)
            }
        };
        let Growth { flushing, later, .. } = &self.growth;
        let grown = [flushing, later].into_iter().flat_map(|it| it.range::<Key, _>(&keys.start..&keys.end));
        stored.saturating_add_signed(grown.map(|(_, bytes)| bytes).sum())
    }
}
