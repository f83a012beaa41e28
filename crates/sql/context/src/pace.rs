//! Tells the governor about work that is done on rows.

/// What the governor is told that a row costs, apart from its expressions.
const UNITS_PER_ROW: usize = 16;

/// Every loop over rows calls this. Other sessions may then run, and the statement may be stopped.
#[inline]
pub fn pace(rows: usize) {
    governor::work(UNITS_PER_ROW * rows);
}
