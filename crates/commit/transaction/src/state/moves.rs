//! Rows that are given another key, and how a statement at READ COMMITTED follows those that it has found.
//!
//! A move is stored as a deletion and an insertion. The commit also has a note at the old key, which names the new one
//! and which only checkers keep. And it touches a *marker* of its table. So whoever cannot learn where its rows have
//! gone still knows that some may have, and starts afresh.
//!
//! Invariant: a row that has moved is never taken for one that was deleted.

use super::buffer::Write;
use super::{existence_key, row_beside};
use crate::locks::queue_entries::MOST_KEYS_AT_ONCE;
use crate::{Error, Result, Transaction};
use protocol::message::check::{Fate, Question, Reply};
use protocol::{Epoch, Key, Node};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A transaction's further moves go untold. The notes fit in the room that an entry has beside the largest write set.
const MOST_TOLD_BYTES: usize = 512 << 10;

/// The rows of one table that leave their keys at once, by moves or deletions.
#[derive(Default)]
pub struct Departures {
    /// Only those that there is something to note of.
    rows: Vec<Departure>,
    /// What the notes of all their moves would take.
    bytes: usize,
}

struct Departure {
    from: Key,
    /// `None` if the row is deleted, or its move goes untold.
    to: Option<Key>,
    /// Its key before the transaction. `None` if the row is known to be new, or an earlier move of it is untold.
    origin: Option<Key>,
}

impl Departures {
    pub fn has_moves(&self) -> bool {
        self.bytes > 0
    }
}

/// A transaction's own.
#[derive(Default)]
pub(crate) struct Moves {
    /// For the keys that rows have moved from or to: the [origin](Departure::origin) of whatever row is there now.
    origins: BTreeMap<Key, Option<Key>>,
    /// What each change of those has replaced, oldest first, with a mark of the writes that only an undo of it goes behind.
    undo: Vec<(usize, Key, Option<Option<Key>>)>,
    /// What the notes of all its moves would take. It is counted no further once it is too much.
    told_bytes: usize,
    /// The earlier values of that, with marks as in `undo`.
    told_before: Vec<(usize, usize)>,
}

impl Moves {
    fn set(&mut self, mark: usize, key: &Key, origin: Option<Key>) {
        let previous = self.origins.insert(key.clone(), origin);
        self.undo.push((mark, key.clone(), previous));
    }

    pub fn undo_to(&mut self, mark: usize) {
        while let Some((_, key, previous)) = self.undo.pop_if(|undo| undo.0 > mark) {
            match previous {
                Some(origin) => self.origins.insert(key, origin),
                None => self.origins.remove(&key),
            };
        }
        while let Some((_, bytes)) = self.told_before.pop_if(|before| before.0 > mark) {
            self.told_bytes = bytes;
        }
    }

    /// The key that each row had before the transaction, and the one that it has now.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &Key)> {
        self.origins.iter().filter_map(|(now, origin)| Some((origin.as_ref()?, now)))
    }
}

/// What the checkers say of some rows.
struct Traced {
    keys: Vec<Option<Key>>,
    /// None of them can have made a move that went untold.
    is_sure: bool,
}

/// What is touched beside a table's marker of moves, where one has no note.
fn marker_of_untold(marker: &Key) -> Key {
    marker.successor()
}

impl Transaction {
    /// Must come before a row is deleted at `from`, be it to be put at another key.
    pub fn add_departure(&self, departures: &mut Departures, from: &Key, to: Option<&Key>) {
        const OVERHEAD: usize = 32;
        let writes = &self.state().writes;
        let known = writes.moves.origins.get(from);
        let first = known.and_then(Option::as_ref);
        departures.bytes += to.map_or(0, |to| OVERHEAD + first.unwrap_or(from).len() + to.len());
        let to = to.filter(|_| writes.moves.told_bytes + departures.bytes <= MOST_TOLD_BYTES).cloned();
        if to.is_some() || first.is_some() {
            let is_replaced = || matches!(writes.get(&existence_key(from)), Some(Write::Delete));
            let origin = known.cloned().unwrap_or_else(|| (!is_replaced()).then(|| from.clone()));
            departures.rows.push(Departure { from: from.clone(), to, origin });
        }
    }

    /// Must come after all the writes of those rows. `marker` is that of their table.
    pub fn note_departures(&self, Departures { rows, bytes }: Departures, marker: impl FnOnce() -> Key) {
        let writes = &mut self.state().writes;
        let (mark, moves) = (writes.mark(), &mut writes.moves);
        rows.iter().for_each(|row| moves.set(mark, &row.from, None));
        for Departure { to, origin, .. } in rows {
            to.inspect(|to| moves.set(mark, to, origin));
        }
        if bytes > 0 && moves.told_bytes <= MOST_TOLD_BYTES {
            moves.told_before.push((mark, moves.told_bytes));
            moves.told_bytes += bytes;
        }
        if bytes > 0 && moves.told_bytes > MOST_TOLD_BYTES {
            writes.touch_shared(&marker_of_untold(&marker()));
        }
    }

    /// False if it is known that rows which were found at `from` cannot be [followed](Self::follow_rows).
    pub async fn may_follow_rows(&self, from: Epoch, markers: &[Key]) -> Result<bool> {
        let (untold, now) = (Vec::from_iter(markers.iter().map(marker_of_untold)), self.snapshot().await?);
        let has_lost_track = Some(from) <= self.state().statements.lost_track_at;
        Ok(!has_lost_track && !self.may_have_changed(&untold, from, now).await?)
    }

    /// The present key of each row that was at one of these at `from`, unless it has been deleted. `markers` are those
    /// of their tables. `None` if some may have moved, and nobody knows where to.
    pub async fn follow_rows(
        &self,
        rows: &[Key],
        from: Epoch,
        markers: &[Key],
    ) -> Result<Option<Vec<Option<Key>>>> {
        if let Some(Traced { keys, is_sure }) = self.trace_rows(rows, from).await?
            && (is_sure || self.may_follow_rows(from, markers).await?)
        {
            return Ok(Some(keys));
        }
        if self.may_have_changed(markers, from, self.snapshot().await?).await? {
            let lost_at = &mut self.state().statements.lost_track_at;
            *lost_at = Some(from).max(*lost_at);
            return Ok(None);
        }
        let mut lasting = BTreeSet::from_iter(rows.iter().cloned());
        self.leave_out_deleted(&mut lasting, from).await?;
        Ok(Some(Vec::from_iter(rows.iter().map(|key| lasting.get(key).cloned()))))
    }

    /// What to lock now in place of `keys`, which were of rows at `from`, or beside them. `None` unless some row has moved.
    pub(crate) async fn keys_after_moves(&self, keys: &[Key], from: Epoch) -> Result<Option<Vec<Key>>> {
        let may_be_beside = |key: &&Key| key.columns().last() == Some(&0);
        let rows =
            Vec::from_iter(keys.iter().cloned().chain(keys.iter().filter(may_be_beside).map(row_beside)));
        let Some(Traced { keys: traced, .. }) = self.trace_rows(&rows, from).await? else { return Ok(None) };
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

    /// As [`Self::follow_rows`], by the checkers' word alone. To them, a move that went untold was a deletion.
    async fn trace_rows(&self, rows: &[Key], from: Epoch) -> Result<Option<Traced>> {
        let (to, mut paused, mut is_sure) = (self.snapshot().await?, Duration::ZERO, true);
        let mut traced = Vec::from_iter(rows.iter().cloned().map(Some));
        // Each row that may have gone further: where it was, when, and its place among `rows`.
        let mut open = Vec::from_iter(rows.iter().enumerate().map(|(place, key)| (key.clone(), from, place)));
        while from < to && !open.is_empty() {
            open.sort_unstable();
            let asked = std::mem::take(&mut open);
            let mut rest = &asked[..];
            while let Some((first, ..)) = rest.first() {
                let topology = self.database.assigned_topology().await?;
                let (range, owner) = topology.checkers.get(first);
                let count = rest.partition_point(|it| range.contains(&it.0)).min(MOST_KEYS_AT_ONCE);
                let (keys, from) = rest[..count].iter().map(|it| (it.0.clone(), it.1)).unzip();
                let checker = owner.expect("every partition has a checker").node;
                match self.database.ask_checker(checker, Question::Fates { keys, from, to }).await {
                    Some(Reply::Fates(fates)) if fates.len() == count => {
                        for (fate, &(.., place)) in fates.into_iter().zip(rest) {
                            match fate {
                                Fate::Stays => {}
                                Fate::SeemsToStay => is_sure = false,
                                Fate::Deleted => (traced[place], is_sure) = (None, false),
                                Fate::Moved(key, epoch) => {
                                    self.state().statements.has_met_move = true;
                                    open.extend((epoch < to).then(|| (key.clone(), epoch, place)));
                                    traced[place] = Some(key);
                                }
                                Fate::Unknown => return Ok(None),
                            }
                        }
                        rest = &rest[count..];
                    }
                    None if self.database.topology().generation == topology.generation => {
                        return Err(Error::Unavailable("a checker"));
                    }
                    _ => self.database.pause_for_move(&mut paused).await?,
                }
            }
        }
        Ok(Some(Traced { keys: traced, is_sure }))
    }
}
