//! The recent changes of schema, as the gateway's stream reported them.

use protocol::{Epoch, Key, TableId};
use std::collections::{BTreeSet, VecDeque};

/// Past this many changes, the oldest are forgotten.
const CHANGES_KEPT: usize = 16_384;
/// And past this many of the catalog's rows.
const ROWS_KEPT: usize = 1024;

#[derive(Default)]
pub struct SchemaLog {
    /// Every change after this epoch is in `changes`.
    start: Epoch,
    /// Oldest first.
    changes: VecDeque<SchemaChange>,
    /// Every row of the catalog that a change after this epoch has written is in `rows`.
    rows_start: Epoch,
    /// Oldest first.
    rows: VecDeque<(Epoch, Key)>,
}

struct SchemaChange {
    epoch: Epoch,
    /// `None` for a change that disturbs the users of no table.
    table: Option<TableId>,
}

impl SchemaLog {
    pub fn starting_after(start: Epoch) -> SchemaLog {
        SchemaLog { start, rows_start: start, ..SchemaLog::default() }
    }

    pub fn record(&mut self, epoch: Epoch, table: Option<TableId>) {
        if self.changes.len() == CHANGES_KEPT
            && let Some(forgotten) = self.changes.pop_front()
        {
            self.start = forgotten.epoch;
        }
        self.changes.push_back(SchemaChange { epoch, table });
    }

    /// For each commit that changes the schema. `None` if it has not said which `rows` it writes.
    pub fn record_rows(&mut self, epoch: Epoch, rows: Option<Vec<Key>>) {
        let Some(rows) = rows else {
            self.rows_start = epoch;
            return self.rows.clear();
        };
        self.rows.extend(rows.into_iter().map(|key| (epoch, key)));
        for (forgotten, _) in self.rows.drain(..self.rows.len().saturating_sub(ROWS_KEPT)) {
            self.rows_start = self.rows_start.max(forgotten);
        }
    }

    /// The rows of the catalog that were written after `from` and no later than `to`, if the log can tell.
    pub fn rows_changed(&self, from: Epoch, to: Epoch) -> Option<BTreeSet<Key>> {
        let since = self.rows.iter().rev().take_while(|(epoch, _)| *epoch > from);
        let rows = since.filter(|(epoch, _)| *epoch <= to).map(|(_, key)| key.clone());
        (self.rows_start..=to).contains(&from).then(|| rows.collect())
    }

    /// The epoch of the last change that `snapshot` sees. A snapshot from before the log is its own version.
    pub fn version(&self, snapshot: Epoch) -> Epoch {
        let last = self.changes.iter().rfind(|change| change.epoch <= snapshot);
        last.map_or(self.start.min(snapshot), |change| change.epoch)
    }

    /// The epochs after `from` and no later than `to` at which `table` is known to have changed, oldest first.
    pub fn changes_of(&self, table: TableId, from: Epoch, to: Epoch) -> BTreeSet<Epoch> {
        let since = self.changes.iter().rev().take_while(|change| change.epoch > from);
        since.filter(|change| change.epoch <= to && change.table == Some(table)).map(|it| it.epoch).collect()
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
    fn rows_are_named_only_if_every_change_has_announced_its_own() {
        let row = |number: u8| Key::new(0, TableId::CATALOG, &[number]);
        let mut log = SchemaLog::starting_after(Epoch(10));
        let count = |log: &SchemaLog, from, to| log.rows_changed(Epoch(from), Epoch(to)).map(|it| it.len());
        log.record_rows(Epoch(20), Some(vec![row(1), row(2)]));
        log.record_rows(Epoch(30), Some(vec![row(2), row(3)]));
        let spans = [(10, 20), (10, 30), (20, 30), (30, 30), (9, 30), (30, 20)];
        assert_eq!(
            spans.map(|(from, to)| count(&log, from, to)),
            [Some(2), Some(3), Some(2), Some(0), None, None]
        );
        log.record_rows(Epoch(40), None);
        log.record_rows(Epoch(40), Some(vec![row(4)]));
        assert_eq!([count(&log, 30, 40), count(&log, 40, 50)], [None, Some(0)]);
        (0..=ROWS_KEPT).for_each(|_| log.record_rows(Epoch(50), Some(vec![row(5)])));
        assert_eq!([count(&log, 40, 50), count(&log, 50, 60)], [None, Some(0)]);
    }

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
