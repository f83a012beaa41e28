//! Which rows an `UPDATE` or a `DELETE` is about, when it has had to wait and is run again at a newer snapshot.
//!
//! Under READ COMMITTED it keeps to those that it found first, as in PostgreSQL. But a row that was given another key
//! meanwhile cannot be told from a new one. So whoever moves a row touches a marker, and after that every row counts.
//!
//! Invariant: a statement does not go on finding new rows without end.

use crate::{Error, Isolation, Result, Transaction};
use protocol::{Epoch, Key};
use std::collections::BTreeSet;

/// A statement that has found new rows in this many runs is up against a stream of them, and fails.
const MOST_GROWTHS: u32 = 32;

/// The rows of a statement's earlier run.
pub(crate) struct FoundRows {
    keys: BTreeSet<Key>,
    snapshot: Epoch,
    /// Whether the present run takes other rows too, once that is known.
    takes_newcomers: Option<bool>,
    growths: u32,
}

impl Transaction {
    /// Must go with giving a row another key, for those who wait for it. No two of these conflict.
    pub fn note_move(&self, marker: &Key) {
        self.state().writes.touch_shared(marker);
    }

    /// Says that the statement had found these rows at `snapshot`, and is to be run again.
    pub fn note_found_rows(&self, keys: Vec<Key>, snapshot: Epoch) {
        let found = &mut self.state().statements.found;
        let growths = found.as_ref().map_or(0, |found| found.growths);
        *found =
            Some(FoundRows { keys: keys.into_iter().collect(), snapshot, takes_newcomers: None, growths });
    }

    /// Whether the statement is being run again, and did not find this row before.
    #[inline]
    pub fn is_newcomer(&self, key: &Key) -> bool {
        self.state().statements.found.as_ref().is_some_and(|found| !found.keys.contains(key))
    }

    /// Whether the statement is to change such a row. `marker` is that of its table.
    pub async fn takes_newcomer(&self, key: &Key, marker: Key) -> Result<bool> {
        let known =
            self.state().statements.found.as_ref().map(|found| (found.snapshot, found.takes_newcomers));
        let from = match known {
            Some((from, None)) => from,
            known => return Ok(known.is_none_or(|(_, takes)| takes == Some(true))),
        };
        let takes = self.isolation() != Isolation::ReadCommitted
            || self.may_have_changed(&[marker], from, self.snapshot().await?).await?;
        let state = &mut *self.state();
        let found = state.statements.found.as_mut().expect("it was there before the question");
        (found.takes_newcomers, found.growths) = (Some(takes), found.growths + u32::from(takes));
        if found.growths > MOST_GROWTHS { Err(Error::Conflict(key.clone())) } else { Ok(takes) }
    }
}
