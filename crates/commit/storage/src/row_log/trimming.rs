//! Keeps the row log within its bounds, and asks again for what a full disk has made it drop, once there is room.

use super::{Hole, RowLog, Span, end_of};
use crate::Config;
use crate::engine::{Engine, Snapshot};
use crate::index::Index;
use crate::record::Record;
use protocol::{Epoch, KeyRange};

/// What this process remembers of trimming past a slot.
#[derive(Default)]
pub struct Trimmer {
    /// How much of what the slot needs it has dropped. `None` if an earlier process did that.
    dropped_bytes: Option<u64>,
}

impl Trimmer {
    /// Drops what no slot needs, and what is beyond the bounds. It takes effect with the next commit.
    /// `room_bytes` is what the disk has beyond its reserve.
    pub fn trim(
        &mut self,
        log: &mut RowLog,
        applied: Epoch,
        room_bytes: Option<u64>,
        config: &Config,
        engine: &impl Engine,
        index: &mut Index<impl Snapshot>,
    ) {
        let Some(wanted_after) = log.wanted_after else { return };
        let (unwanted, oldest) = (wanted_after.min(applied), applied.before(config.row_log_retention));
        let is_lacking =
            |hole: &Hole| hole.after < log.overrun_through && !hole.keys.intersection(&log.logged).is_empty();
        if log.start < log.overrun_through && !log.holes.iter().any(is_lacking) {
            log.overrun_through = log.start;
        }
        if log.overrun_through <= unwanted {
            self.dropped_bytes = Some(0);
        }
        let (length, bytes) = (applied.since(log.start.max(log.overrun_through)), log.size_bytes(engine));
        let (bound, reason) = if room_bytes == Some(0) {
            (applied.before(length / 2), "the disk is nearly full")
        } else if bytes > config.row_log_bytes {
            (applied.before(length * 7 / 8), "it has reached its largest size")
        } else {
            (oldest, "it has reached its greatest age")
        };
        if log.start <= unwanted && unwanted < bound {
            tracing::warn!(%wanted_after, reason, "trimming the row log past a slot");
        }
        if bound > unwanted.max(log.start) {
            log.overrun_through = log.overrun_through.max(bound);
            let dropped = KeyRange { start: end_of(unwanted.max(log.start)), end: end_of(bound) };
            self.dropped_bytes = self.dropped_bytes.map(|earlier| earlier + engine.size_bytes(&dropped));
        }
        let kept_after = bound.max(unwanted);
        // It must fit easily, or it would only be trimmed again.
        let needed_bytes = self.dropped_bytes.unwrap_or(config.row_log_bytes / 2);
        let would_fit = room_bytes.is_some_and(|room| room / 2 > needed_bytes)
            && bytes + needed_bytes < config.row_log_bytes / 4 * 3;
        if kept_after > log.start {
            log.forget_through(kept_after, index);
        } else if kept_after < log.start.min(log.overrun_through) && would_fit {
            tracing::info!(%wanted_after, "asking again for the row log that was trimmed past a slot");
            log.reach_back_to(kept_after, index);
        }
    }
}

impl RowLog {
    fn forget_through(&mut self, epoch: Epoch, index: &mut Index<impl Snapshot>) {
        self.start = self.start.max(epoch);
        self.spans.retain(|span| span.through.is_none_or(|through| through > self.start));
        self.holes.retain(|hole| hole.through > self.start);
        index.delete_range(&KeyRange { start: Record::RowLog.key(&[]), end: end_of(self.start) });
        Record::RowLogCoverage.write(&[], self, index);
    }

    /// Makes a hole of what has been trimmed after `epoch`.
    fn reach_back_to(&mut self, epoch: Epoch, index: &mut Index<impl Snapshot>) {
        let trimmed = std::mem::replace(&mut self.start, epoch);
        self.spans.iter_mut().for_each(|span| span.after = span.after.max(trimmed));
        self.holes.iter_mut().for_each(|hole| hole.after = hole.after.max(trimmed));
        if !self.logged.is_empty() {
            self.spans.push(Span { keys: self.logged.clone(), after: epoch, through: Some(trimmed) });
            self.holes.push(Hole::new(self.logged.clone(), epoch, trimmed));
        }
        Record::RowLogCoverage.write(&[], self, index);
    }
}
