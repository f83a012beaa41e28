//! The values of each sequence that this thread has taken and not yet handed out.

use std::cell::RefCell;
use std::rc::Rc;

use futures_util::lock::Mutex;
use protocol::{Epoch, HashMap};

/// A block is sized to last this long, and is not used for more than twice that.
pub(crate) const BLOCK_MICROS: i64 = 5_000_000;
const LARGEST_BLOCK: i64 = 65_536;
/// A block holds at most this many times what was used of the last.
const GROWTH: i64 = 8;
/// So many values must be taken, at most `BRISK_MICROS` apart on average, before blocks start to grow.
const PATIENCE: i64 = 16;
const BRISK_MICROS: i64 = 500_000;

/// By the sequence's incarnation. One session refills a block while the thread's others wait.
#[derive(Default)]
pub struct SequenceBlocks(pub RefCell<HashMap<u64, Rc<Mutex<Block>>>>);

#[derive(Default)]
pub struct Block {
    /// The last value handed out, and the last that is ours.
    pub range: Option<(i64, i64)>,
    pub taken_at: i64,
    /// The schema version up to which the sequence is known to have been neither altered nor set.
    pub version: Epoch,
    pub used: i64,
    /// How many values have been used briskly, in earlier blocks.
    pub streak: i64,
}

impl Block {
    pub fn draw(&mut self, increment: i64) -> Option<i64> {
        let (last, end) = self.range.filter(|(last, end)| last != end)?;
        let value =
            last.checked_add(increment).filter(|&value| (value < end) == (last < end) || value == end)?;
        (self.range, self.used) = (Some((value, end)), self.used + 1);
        Some(value)
    }

    pub(crate) fn next_size(&mut self, age_micros: i64) -> i64 {
        self.streak = if age_micros < self.used * BRISK_MICROS { self.streak + self.used } else { 0 };
        let demand = self.used * BLOCK_MICROS / age_micros.max(1);
        if self.streak < PATIENCE { 1 } else { demand.min(self.used * GROWTH).clamp(1, LARGEST_BLOCK) }
    }
}
