//! The times that an update sets beside its deltas, as in `SET n = n - 1, updated_at = now()`.

use context::failure::{Failure, Outcome};
use planner::plan::{Update, Write};
use protocol::Key;
use types::Value;

use super::number;
use crate::Execution;

impl Execution<'_> {
    /// The [stamps](protocol::row::STAMP) that make `new` of the row `old`. Where there are none that would, it fails
    /// so that the update is made in the ordinary way.
    pub(super) async fn stamps(
        &self,
        write: &Write,
        update: &Update,
        key: &Key,
        old: &[Value],
        new: &[Value],
    ) -> Outcome<Box<[(u16, i128)]>> {
        let mut stamps = Vec::with_capacity(update.stamps().len());
        for &(place, _) in update.stamps() {
            let may_be_missing =
                old[place].is_null() || write.layout.table.columns[place].missing_value.is_some();
            match number(&new[place]) {
                Some((value, 0)) if !may_be_missing || self.is_stored(key, place).await? => {
                    stamps.push((place as u16, value));
                }
                _ => return Err(Failure::CounterMatters),
            }
        }
        Ok(stamps.into())
    }
}
