//! The recent changes of schema, as the gateway's stream reported them.

use protocol::{Epoch, TableId};
use std::collections::VecDeque;

/// Past this many changes, the oldest are forgotten.
const CHANGES_KEPT: usize = 16_384;

#[derive(Default)]
pub struct SchemaLog {
    /// Every change after this epoch is in `changes`.
    start: Epoch,
    /// Oldest first.
    changes: VecDeque<SchemaChange>,
}

struct SchemaChange {
    epoch: Epoch,
    /// `None` for a change that disturbs the users of no table.
    table: Option<TableId>,
}

impl SchemaLog {
    pub fn starting_after(start: Epoch) -> SchemaLog {
        SchemaLog { start, changes: VecDeque::new() }
    }

    pub fn record(&mut self, epoch: Epoch, table: Option<TableId>) {
        if self.changes.len() == CHANGES_KEPT
            && let Some(forgotten) = self.changes.pop_front()
        {
            self.start = forgotten.epoch;
        }
        self.changes.push_back(SchemaChange { epoch, table });
    }

    /// The epoch of the last change that `snapshot` sees. A snapshot from before the log is its own version.
    pub fn version(&self, snapshot: Epoch) -> Epoch {
        let last = self.changes.iter().rfind(|change| change.epoch <= snapshot);
        last.map_or(self.start.min(snapshot), |change| change.epoch)
    }

    /// Whether `table` changed after `from` and no later than `to`. Also true if the log cannot tell.
    pub fn may_have_changed(&self, table: TableId, from: Epoch, to: Epoch) -> bool {
        let mut since = self.changes.iter().rev().take_while(|change| change.epoch > from);
        from < self.start.min(to) || since.any(|change| change.epoch <= to && change.table == Some(table))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_forgotten_counts_as_a_change() {
        let (quiet, busy) = (TableId(16), TableId(17));
        let mut log = SchemaLog::starting_after(Epoch(10));
        log.record(Epoch(20), Some(busy));
        assert_eq!([5, 10, 19, 20, 21].map(|at| log.version(Epoch(at)).0), [5, 10, 10, 20, 20]);
        assert!(log.may_have_changed(busy, Epoch(19), Epoch(20)));
        assert!(!log.may_have_changed(busy, Epoch(10), Epoch(19)));
        assert!(!log.may_have_changed(busy, Epoch(20), Epoch(40)));
        assert!(!log.may_have_changed(quiet, Epoch(10), Epoch(40)));

        (0..CHANGES_KEPT).for_each(|_| log.record(Epoch(30), None));
        assert_eq!([19, 20, 30].map(|at| log.version(Epoch(at)).0), [19, 20, 30]);
        assert!(log.may_have_changed(quiet, Epoch(19), Epoch(40)));
        assert!(!log.may_have_changed(quiet, Epoch(20), Epoch(40)));
    }
}
