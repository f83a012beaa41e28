//! How a statement at READ COMMITTED follows the rows that it has found, through others' [moves](super::moves) and deletions.
//!
//! Checkers answer from memory. Where one does not remember, [storage's change log](super::departures) tells the same.
//!
//! Invariant: a row is never guessed at. If neither knows what became of it, the statement fails with
//! [`Error::RowsUntraceable`].

use super::moves::marker_of_untold;
use super::{existence_key, row_beside};
use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::{Error, Result, Transaction};
use protocol::message::check::{Fate, Question, Reply};
use protocol::{Epoch, Key, Node};
use std::collections::BTreeSet;
use std::time::Duration;

/// What has become of some rows, if every move was told.
pub(super) struct Traced {
    pub keys: Vec<Option<Key>>,
    /// The [markers](marker_of_untold) of the tables in which a deletion may have been a move.
    markers: BTreeSet<Key>,
}

impl Transaction {
    /// The present key of each row that was at one of these at `from`, unless it has been deleted.
    pub async fn follow_rows(&self, rows: &[Key], from: Epoch) -> Result<Vec<Option<Key>>> {
        let to = self.snapshot().await?;
        if self.state().copies.is_empty() {
            return self.follow_between(rows, from, to).await;
        }
        Box::pin(self.follow_through_copies(rows, (from, to))).await
    }

    pub(super) async fn follow_between(
        &self,
        rows: &[Key],
        from: Epoch,
        to: Epoch,
    ) -> Result<Vec<Option<Key>>> {
        let Traced { keys, markers } = self.trace_rows(rows, from, to).await?;
        let markers = Vec::from_iter(markers);
        let traced = self.trace_rows(&markers, from, to).await?.keys;
        if traced.iter().flatten().eq(&markers) { Ok(keys) } else { Err(Error::RowsUntraceable) }
    }

    /// What to lock now in place of `keys`, which were of rows at `from`, or beside them. `None` unless some row has moved.
    pub(crate) async fn keys_after_moves(&self, keys: &[Key], from: Epoch) -> Result<Option<Vec<Key>>> {
        let may_be_beside = |key: &&Key| key.columns().last() == Some(&0);
        let rows =
            Vec::from_iter(keys.iter().cloned().chain(keys.iter().filter(may_be_beside).map(row_beside)));
        let traced = self.trace_rows(&rows, from, self.snapshot().await?).await?.keys;
        let (own, mut of_rows_beside) = (&traced[..keys.len()], rows.iter().zip(&traced).skip(keys.len()));
        let now = Vec::from_iter(keys.iter().zip(own).filter_map(|(key, own)| {
            match may_be_beside(&key).then(|| of_rows_beside.next()).flatten() {
                Some((row, Some(now))) if row != now => Some(existence_key(now)),
                _ => own.clone(),
            }
        }));
        let has_moved = rows.iter().zip(&traced).any(|(row, now)| now.as_ref().is_some_and(|now| now != row));
        Ok(has_moved.then_some(now))
    }

    pub(super) async fn trace_rows(&self, rows: &[Key], from: Epoch, to: Epoch) -> Result<Traced> {
        let mut markers = BTreeSet::new();
        let mut keys = Vec::from_iter(rows.iter().cloned().map(Some));
        // Each row that may have gone further: where it was, when, and its index among `rows`.
        let mut open = Vec::from_iter(rows.iter().enumerate().map(|(index, key)| (key.clone(), from, index)));
        while from < to && !open.is_empty() {
            open.sort_unstable();
            let asked = std::mem::take(&mut open);
            let mut rest = &asked[..];
            while !rest.is_empty() {
                let fates = self.ask_checker_for_fates(rest, to).await?;
                let answered = rest.split_off(..fates.len()).expect("each fate is of one of them");
                for (mut fate, (key, since, index)) in fates.into_iter().zip(answered) {
                    if fate == Fate::Unknown {
                        fate = Box::pin(self.fate_in_storage(key, *since, to)).await?;
                    }
                    match fate {
                        Fate::Stays => {}
                        Fate::SeemsToStay => _ = markers.insert(marker_of_untold(key)),
                        Fate::Deleted => {
                            markers.insert(marker_of_untold(key));
                            keys[*index] = None;
                        }
                        Fate::Moved(key, epoch) => {
                            self.state().statements.has_met_move = true;
                            open.extend((epoch < to).then(|| (key.clone(), epoch, *index)));
                            keys[*index] = Some(key);
                        }
                        Fate::Unknown => return Err(Error::RowsUntraceable),
                    }
                }
            }
        }
        Ok(Traced { keys, markers })
    }

    /// The fates of the first of `rows`, which are sorted by key, as far as one question to one checker goes.
    async fn ask_checker_for_fates(&self, rows: &[(Key, Epoch, usize)], to: Epoch) -> Result<Vec<Fate>> {
        let mut paused = Duration::ZERO;
        loop {
            let topology = self.database.assigned_topology().await?;
            let (range, owner) = topology.checkers.get(&rows[0].0);
            let count = rows.partition_point(|it| range.contains(&it.0)).min(MOST_KEYS_AT_ONCE);
            let (keys, from) = rows[..count].iter().map(|it| (it.0.clone(), it.1)).unzip();
            let checker = owner.expect("every partition has a checker").node;
            match self.database.ask_checker(checker, Question::Fates { keys, from, to }).await {
                Some(Reply::Fates(fates)) if fates.len() == count => return Ok(fates),
                None if self.database.topology().generation == topology.generation => {
                    return Err(Error::Unavailable("a checker"));
                }
                _ => self.database.pause_for_move(&mut paused).await?,
            }
        }
    }
}
