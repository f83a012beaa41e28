//! A position that the client was told, and that lies beyond its transaction's snapshot.
//!
//! A client at READ COMMITTED counts on its later statements to see every commit before that position. Here that level
//! also promises one snapshot for all statements.
//!
//! Invariant: once the position is heeded, a lookup gives only what is the same at both. Otherwise it fails.

use crate::{Error, Result, Transaction};
use protocol::message::read::{Answer, Lookup};
use protocol::{Epoch, Key, TableId};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct Told {
    newest: Option<Epoch>,
    /// The newest that was told before the running statement began.
    heeded: Option<Epoch>,
}

/// When this is dropped, the transaction again heeds only the position that it heeded before.
pub struct Heeding<'a>(&'a Transaction, Option<Epoch>);

impl Drop for Heeding<'_> {
    fn drop(&mut self) {
        self.0.state().told.heeded = self.1;
    }
}

impl Transaction {
    /// A position after every acknowledged commit. Each later statement must [heed](Self::heed_told_position) it.
    pub async fn tell_position(&self) -> Result<Epoch> {
        let position = self.snapshot().await?.max(self.present().await?);
        self.state().told.newest = Some(position);
        Ok(position)
    }

    #[inline]
    pub fn was_told_position(&self) -> bool {
        self.state().told.newest.is_some()
    }

    pub fn has_unheeded_position(&self) -> bool {
        let told = &self.state().told;
        told.newest > told.heeded
    }

    #[inline]
    pub fn heed_told_position(&self) {
        let told = &mut self.state().told;
        told.heeded = told.newest;
    }

    /// For the call of a routine. What its statements heed does not bind the rest of the statement that calls it.
    pub fn heeding(&self) -> Heeding<'_> {
        Heeding(self, self.state().told.heeded)
    }

    /// Moves the snapshot to the position, unless what has been read has changed. No cursor may have rows yet to make.
    pub async fn try_to_reach_told_position(&self) -> Result<()> {
        let (snapshot, position) = (self.snapshot().await?, self.state().told.newest);
        let Some(position) = position.filter(|&it| it > snapshot && self.state().can_refresh()) else {
            return Ok(());
        };
        match self.refresh(Key::default(), position).await {
            Err(Error::Conflict(_) | Error::SchemaChanged | Error::SnapshotTooOld) => Ok(()),
            moved => moved,
        }
    }

    /// The heeded position, unless the snapshot has reached it.
    #[inline]
    pub(super) fn position_ahead(&self) -> Option<Epoch> {
        let state = self.state();
        state.told.heeded.filter(|&position| Some(position) > state.snapshot())
    }

    /// Due before a statement that reads. An older catalog would not even look for some of the position's rows.
    #[inline]
    pub fn check_schema_at_told_position(&self) -> Result<()> {
        let Some(epochs) = self.position_ahead().zip(self.state().snapshot()) else { return Ok(()) };
        let is_same = self.database.schema_log(|log| log.version(epochs.0) == log.version(epochs.1));
        is_same.then_some(()).ok_or(Error::BehindToldPosition)
    }

    /// Fails unless each lookup of a user's rows has the same answer at `position`.
    pub(super) async fn check_same_at(
        &self,
        position: Epoch,
        answered: Vec<(Lookup, &Answer)>,
    ) -> Result<()> {
        let ask = |(lookup, answer): (Lookup, _)| {
            let first = match &lookup {
                Lookup::Key(key) => key,
                Lookup::Scan(scan) => &scan.range.start,
                Lookup::Merge(merge) => &merge.scan.range.start,
                Lookup::Size(_) | Lookup::Departures(_) | Lookup::Writes(_) => return None,
            };
            first.table().filter(|&table| table >= TableId::FIRST_FOR_USERS)?;
            let state = self.state();
            let epoch = state.staged.epoch_for(&lookup, position);
            Some((answer, self.database.read(epoch, lookup, Duration::ZERO, false, &state.inflow)))
        };
        for (old, new) in Vec::from_iter(answered.into_iter().filter_map(ask)) {
            let is_same = match (old, new.await?) {
                (Answer::Row(old), Answer::Row(new)) => *old == new,
                (Answer::Page(old), Answer::Page(new)) => {
                    (&old.rows, &old.groups, &old.rest) == (&new.rows, &new.groups, &new.rest)
                }
                _ => false,
            };
            if !is_same {
                return Err(Error::BehindToldPosition);
            }
        }
        Ok(())
    }
}
