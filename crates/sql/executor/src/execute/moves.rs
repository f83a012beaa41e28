//! Finding the new keys of a locking cursor's rows.
//!
//! No commit stores a row's former key. But a move touches a marker for its two keys, which checkers remember for a
//! while. So a guess at the new key can be checked.

use std::collections::BTreeSet;

use protocol::{Epoch, HashMap, Key};
use transaction::Reading;

use super::{Candidate, Execution, LockingQuery};
use crate::failure::Outcome;
use crate::table_locks::{marker_of_move, marker_of_moves_from};

/// If it would take more guesses, no row is followed.
const MOST_GUESSES: usize = 16_384;
const ROWS_AT_ONCE: usize = 1024;

impl Execution<'_> {
    /// The new key of each of `rows` that has been moved once since `snapshot`, if `query` still finds it.
    pub async fn follow_moves(
        &self,
        query: LockingQuery<'_>,
        rows: &[Candidate],
        snapshot: Epoch,
    ) -> Outcome<HashMap<Key, Key>> {
        let mut new_keys = HashMap::default();
        let keys = Vec::from_iter(BTreeSet::from_iter(rows.iter().flat_map(|row| &row.keys).cloned()));
        let (changed, mut origins) = (self.those_changed(&keys, snapshot).await?, Vec::new());
        if changed.len() > MOST_GUESSES.isqrt() {
            return Ok(new_keys);
        }
        for key in changed {
            // No row moves to its own key. A checker that says otherwise has forgotten.
            if self.is_touched([marker_of_moves_from(&key)], snapshot).await?
                && !self.is_touched([marker_of_move(&key, &key)], snapshot).await?
            {
                origins.push(key);
            }
        }
        let Some(most) = MOST_GUESSES.checked_div(origins.len()) else { return Ok(new_keys) };
        let Some(guesses) = self.changed_keys_of(query, snapshot, most).await? else { return Ok(new_keys) };
        for origin in origins {
            if let Some(destination) = self.destination(&origin, &guesses, snapshot).await? {
                new_keys.insert(origin, destination.clone());
            }
        }
        Ok(new_keys)
    }

    /// Those of `keys` whose rows were different or absent at `snapshot`.
    async fn those_changed(&self, keys: &[Key], snapshot: Epoch) -> Outcome<Vec<Key>> {
        let (mut changed, now) = (Vec::new(), self.transaction.snapshot().await?);
        for keys in keys.chunks(ROWS_AT_ONCE) {
            let rows_at =
                |at| self.transaction.get_as_of(self.past.as_ref(), keys, &[], Reading::Earlier(at));
            let versions = rows_at(snapshot).await?.into_iter().zip(rows_at(now).await?);
            let differing = keys.iter().zip(versions).filter(|(_, (before, after))| before != after);
            changed.extend(differing.map(|(key, _)| key.clone()));
        }
        Ok(changed)
    }

    /// The same of all the rows that `query` would lock without its `LIMIT`, unless they are more than `most`.
    async fn changed_keys_of(
        &self,
        query: LockingQuery<'_>,
        snapshot: Epoch,
        most: usize,
    ) -> Outcome<Option<Vec<Key>>> {
        let (mut cursor, mut changed) = (self.open(self.begin_locking(query).0), BTreeSet::new());
        let (mut keys, mut has_more) = (Vec::new(), true);
        self.makes_candidates.set(true);
        while has_more {
            has_more = cursor.next().await?;
            if has_more {
                keys.extend(self.locked_keys(query.lock));
            }
            if keys.len() >= ROWS_AT_ONCE || !has_more {
                changed.extend(self.those_changed(&std::mem::take(&mut keys), snapshot).await?);
                if changed.len() > most {
                    return Ok(None);
                }
            }
        }
        Ok(Some(Vec::from_iter(changed)))
    }

    /// That of the `guesses` to which the row at `origin` has been moved.
    async fn destination<'k>(
        &self,
        origin: &Key,
        mut guesses: &'k [Key],
        snapshot: Epoch,
    ) -> Outcome<Option<&'k Key>> {
        let markers = |keys: &'k [Key]| keys.iter().map(|key| marker_of_move(origin, key));
        while guesses.len() > 1 {
            let (first, second) = guesses.split_at(guesses.len() / 2);
            guesses = if self.is_touched(markers(first), snapshot).await? { first } else { second };
        }
        let is_right = self.is_touched(markers(guesses), snapshot).await?;
        Ok(guesses.first().filter(|_| is_right))
    }

    async fn is_touched(&self, markers: impl IntoIterator<Item = Key>, since: Epoch) -> Outcome<bool> {
        let (markers, now) =
            (Vec::from_iter(BTreeSet::from_iter(markers)), self.transaction.snapshot().await?);
        Ok(self.transaction.may_have_changed(&markers, since, now).await?)
    }
}
