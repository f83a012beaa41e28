//! The values of each sequence that this thread has taken and not yet handed out, and how many to take next.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use catalog::Sequence;
use futures_util::lock::Mutex;
use protocol::message::sequence::Shortage;
use protocol::{Epoch, Generation, HashMap, timing};

use super::next_number::RecentDraws;
use crate::client::Signal;

/// A block is sized to last this long…
const BLOCK_MICROS: i64 = 5_000_000;
/// …and is not used for longer than this.
pub const LIFE_MICROS: i64 = 2 * BLOCK_MICROS;
/// Blocks are drawn from only for this long after the thread has asked for the present schema, which shows any recall.
pub const TRUST_MICROS: i64 = 400_000;
const SMALLEST_BLOCK: i64 = 32;
pub const LARGEST_BLOCK: i64 = 65_536;
/// A block holds at most this many times what was used of the last.
const GROWTH: i64 = 8;
/// So many values in a row must be taken briskly before blocks are: each this soon after the cluster's last…
const BRISK_STREAK: i64 = 16;
const BRISK_IN_CLUSTER_MICROS: i64 = 100_000;
/// …or, on average, within this many times as long after its own thread's last.
const BRISK_IN_THREAD: i64 = 5;
/// Taking a value lasts up to this many times as long as the wait for the sequence's row does. None of that is a lull.
const WAITS_PER_TAKE: i64 = 3;
/// The next block is fetched when one part in this many is left of a block, or of its life.
const RESERVE_SHARE: i64 = 8;

#[derive(Default)]
pub struct SequenceBlocks {
    /// By the sequence's incarnation.
    pub stocks: RefCell<HashMap<u64, Rc<Stock>>>,
    /// The blocks that are running low. Each is here at most once.
    pub low: RefCell<Vec<(Sequence, Rc<Stock>)>>,
    pub has_low: Signal,
    pub last_look: Cell<Look>,
    /// That look is half way to being too old.
    pub is_look_due: Signal,
}

/// A look at the present, which has shown all that was committed before it was asked for.
#[derive(Clone, Copy, Default)]
pub struct Look {
    pub asked_at: i64,
    pub schema_version: Epoch,
}

#[derive(Default)]
pub struct Stock {
    pub block: Cell<Block>,
    /// Held by whoever is supplying the owner or replacing the block. Meanwhile what is left of it may still be drawn.
    pub replacing: Mutex<()>,
    /// For a sequence without blocks: how often this thread has supplied its owner.
    pub supplies: Cell<u64>,
    /// That owner's call for more numbers, with its generation, until it is answered in the background.
    pub shortage: Cell<Option<(Generation, Shortage)>>,
    /// What that owner has lately given this thread.
    pub recent: Cell<RecentDraws>,
    pub habits: Cell<crate::sequence::Habits>,
    /// Blocks of this turn or an earlier one are void, even if they have yet to arrive.
    recalled_turn: Cell<u64>,
    /// Once this incarnation has been replaced, the newest that is known.
    pub successor: RefCell<Option<Rc<Sequence>>>,
}

#[derive(Clone, Copy, Default)]
pub struct Block {
    /// The last value handed out, and the last that is ours.
    pub range: Option<(i64, i64)>,
    /// That of the stored position, once the block had been taken.
    pub turn: u64,
    pub taken_at: i64,
    /// The schema version up to which the sequence is known to have been neither altered nor set.
    pub version: Epoch,
    pub size: i64,
    pub used: i64,
    /// Its successor has been asked for.
    pub is_low: bool,
}

/// How briskly a sequence is used. It is stored with the sequence, so that all threads count together.
#[derive(Clone, Copy, Default)]
pub struct Pace {
    /// How many values have been used since the last lull.
    pub streak: i64,
    /// When a thread last took any. Clocks that differ can only make blocks start or stop too soon.
    pub taken_at: i64,
}

impl SequenceBlocks {
    pub fn stock(&self, incarnation: u64) -> Rc<Stock> {
        self.stocks.borrow_mut().entry(incarnation).or_default().clone()
    }

    /// Has more values fetched in the background.
    pub fn note_low(&self, sequence: &Sequence, stock: &Rc<Stock>) {
        self.low.borrow_mut().push((sequence.clone(), stock.clone()));
        self.has_low.raise();
    }

    /// Whether blocks may be drawn from without another look. If so, it sees to it that the next comes in time.
    pub fn may_be_trusted(&self, now: i64) -> bool {
        let age = now - self.last_look.get().asked_at;
        if (TRUST_MICROS / 2..TRUST_MICROS).contains(&age) {
            self.is_look_due.raise();
        }
        (0..TRUST_MICROS).contains(&age)
    }

    /// Voids the blocks that were taken up to `turn`.
    pub fn recall(&self, incarnation: u64, turn: u64) {
        if let Some(stock) = self.stocks.borrow().get(&incarnation) {
            stock.recalled_turn.update(|known| known.max(turn));
        }
    }
}

impl Stock {
    pub fn is_recalled(&self, block: &Block) -> bool {
        block.turn <= self.recalled_turn.get()
    }
}

impl Block {
    pub fn has_values(&self) -> bool {
        self.range.is_some_and(|(last, end)| last != end)
    }

    pub fn is_alive(&self, now: i64) -> bool {
        now - self.taken_at < LIFE_MICROS
    }

    pub fn draw(&mut self, increment: i64, version: Epoch, now: i64) -> Option<i64> {
        let is_usable = version <= self.version && self.is_alive(now);
        let (last, end) = self.range.filter(|(last, end)| is_usable && last != end)?;
        let value =
            last.checked_add(increment).filter(|&value| (value < end) == (last < end) || value == end)?;
        (self.range, self.used) = (Some((value, end)), self.used + 1);
        Some(value)
    }

    /// True once in its life, when it is time to fetch its successor.
    pub fn runs_low(&mut self, now: i64) -> bool {
        let is_nearly_over = |spent: i64, whole: i64| whole - spent <= whole / RESERVE_SHARE;
        let is_low = is_nearly_over(self.used, self.size) || is_nearly_over(now - self.taken_at, LIFE_MICROS);
        is_low && !std::mem::replace(&mut self.is_low, true)
    }

    /// The size of its successor.
    pub fn next_size(&self, pace: Pace, now: i64) -> i64 {
        let demand = self.used * BLOCK_MICROS / (now - self.taken_at).max(1);
        match pace.streak {
            ..BRISK_STREAK => 1,
            _ => demand.min(self.used * GROWTH).clamp(SMALLEST_BLOCK, LARGEST_BLOCK),
        }
    }
}

impl Pace {
    /// Once a thread has come back for more, having `spent` its last block. It has `waited` for the sequence's
    /// row, which takes round trips and its rivals' commits, and so most of a second between regions.
    pub fn after(self, spent: &Block, waited: Duration, now: i64) -> Pace {
        let brisk = BRISK_IN_CLUSTER_MICROS + WAITS_PER_TAKE * waited.as_micros() as i64;
        // The longer each commit takes, the sooner blocks are worth their gaps.
        let weight = (1 + waited.div_duration_f64(timing::HEARTBEAT) as i64).min(BRISK_STREAK / 2);
        // Threads that hold blocks are silent for as long as those last.
        let lull = if self.streak < BRISK_STREAK { brisk } else { BLOCK_MICROS };
        let is_brisk =
            now - self.taken_at < lull || now - spent.taken_at < spent.used * BRISK_IN_THREAD * brisk;
        Pace {
            streak: if is_brisk { self.streak.saturating_add(spent.used.max(weight)) } else { 0 },
            taken_at: now,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many values are taken singly, `gap_millis` apart, before the first block. `None` if all are.
    fn singles(gap_millis: i64, waited_millis: u64) -> Option<usize> {
        let (mut pace, mut spent) = (Pace::default(), Block::default());
        (1000..1100).position(|turn| {
            let now = turn * gap_millis * 1000;
            pace = pace.after(&spent, Duration::from_millis(waited_millis), now);
            let size = spent.next_size(pace, now);
            spent = Block { taken_at: now, size, used: 1, ..Block::default() };
            size > 1
        })
    }

    #[test]
    fn blocks_begin_between_regions_although_each_draw_takes_a_second() {
        assert_eq!([singles(10, 0), singles(1000, 0)], [Some(16), None]);
        assert_eq!([singles(500, 150), singles(1000, 700), singles(10_000, 150)], [Some(4), Some(2), None]);
    }
}
