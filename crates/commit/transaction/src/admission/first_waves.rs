//! Divides the first wave of a scan that has storage pass over many rows.
//!
//! A statement is known to be long only once it has done some work. But one wave, with a condition for each bucket, may
//! have storage look at half a million rows. So a thread remembers what such scans have cost. Beside clients it asks for
//! a part of the wave at a time, and the statement gives way after the first. A cheap wave is never divided twice.

use crate::admission::background::Cost;
use protocol::message::read::Scan;
use protocol::{HashMap, TableId, limits, timing};
use std::rc::Rc;
use std::time::Duration;

/// What one part should cost.
const PART: Duration = timing::JITTER;
/// So many scans show what a wave of an unknown kind costs.
const TRIAL_SCANS: usize = 8;

/// The table, the number of conditions, whether storage reduces the rows, and the limit.
type Kind = (Option<TableId>, usize, bool, u32);

#[derive(Default)]
pub(crate) struct FirstWaves {
    /// Of one scan. It starts afresh when it is full.
    costs: HashMap<Kind, Duration>,
    /// Each part that is under way has a clone.
    under_way: Rc<()>,
}

/// One that is under way.
pub(crate) struct Part {
    kind: Kind,
    pub scans: usize,
    _under_way: Rc<()>,
}

impl FirstWaves {
    /// The next part of `scans`, of which there must be one. A lone wave of an unknown kind goes whole, since most are cheap.
    pub fn begin(&mut self, scans: &[Scan], is_beside_clients: bool) -> Part {
        let Scan { range, filters, reduction, limit, .. } = &scans[0];
        let kind = (range.start.table(), filters.len(), reduction.is_some(), *limit);
        let most = match self.costs.get(&kind) {
            _ if !is_beside_clients => usize::MAX,
            Some(cost) => (PART.div_duration_f64(*cost) as usize).max(1),
            None if Rc::strong_count(&self.under_way) > 1 => TRIAL_SCANS,
            None => usize::MAX,
        };
        Part { kind, scans: scans.len().min(most), _under_way: self.under_way.clone() }
    }

    pub fn end(&mut self, part: Part, cost: Cost) {
        if self.costs.len() >= limits::HINTS {
            self.costs.clear();
        }
        self.costs.insert(part.kind, cost.time() / part.scans as u32);
    }
}
