//! What EXPLAIN ANALYZE measures of each operator.

use context::failure::Outcome;
use planner::plan::{Plan, Scan};
use protocol::HashMap;

use crate::Execution;
use crate::execution::Cursor;

/// By the addresses of operators and scans. A scan that a join looks up, or that storage folds, has no operator of its own.
#[derive(Default)]
pub struct Profile {
    pub operators: HashMap<*const Plan, OperatorMeasures>,
    pub scans: HashMap<*const Scan, ScanMeasures>,
    /// The places of the partitions that were not pruned.
    pub leaves: HashMap<*const planner::plan::Partitions, std::collections::BTreeSet<usize>>,
}

/// Totals over all loops, which include the operator's inputs.
#[derive(Default)]
pub struct OperatorMeasures {
    pub loops: u64,
    pub rows: u64,
    pub round_trips: u64,
    pub micros: i64,
}

#[derive(Default)]
pub struct ScanMeasures {
    /// Counted only where it has no operator.
    pub loops: u64,
    /// The rows that the gateway has tested, and those of them that failed.
    pub read: u64,
    pub removed: u64,
    /// The place of the rival path that won last.
    pub path: Option<usize>,
}

impl Execution<'_> {
    #[inline]
    pub(crate) fn measure(&self, scan: &Scan, note: impl FnOnce(&mut ScanMeasures)) {
        if let Some(profile) = &self.profile {
            note(profile.borrow_mut().scans.entry(scan).or_default());
        }
    }

    /// Passes on the rows of `cursor`, which is that of `plan`.
    pub(crate) async fn measure_operator(&self, mut cursor: Cursor<'_>, plan: &Plan) -> Outcome<()> {
        let profile = self.profile.as_ref().expect("only a profiled statement is measured");
        let readings = || (self.context.services.host.now_micros(), self.transaction.round_trips());
        profile.borrow_mut().operators.entry(plan).or_default().loops += 1;
        loop {
            let before = readings();
            let has_row = cursor.next().await?;
            let after = readings();
            profile.borrow_mut().operators.entry(plan).and_modify(|measures| {
                measures.rows += u64::from(has_row);
                measures.micros += after.0 - before.0;
                measures.round_trips += after.1 - before.1;
            });
            if !has_row {
                return Ok(());
            }
            self.emit().await;
        }
    }
}
