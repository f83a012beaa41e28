//! Committing an insert whose snapshot is older than its checkers remember.
//!
//! A checker forgets after some millions of changes, and one that has just taken over knows only the last
//! second. Storage remembers for minutes. So the gateway reads all that the transaction depends on at both its
//! snapshot and a new one, and moves to the new one if they agree.
//!
//! Invariant: as with a refresh, the transaction would have done just the same had it begun at the new snapshot.
//! Values are the only evidence here, so a transaction that depends on more than values is not moved: one that
//! has locked, changed or deleted a row, or required a range, or an absent key that it does not insert.

use super::buffer::{Read, Target, Write};
use super::refresh::seen;
use super::{State, covered, row_beside};
use crate::locks::loaded_parents::is_parents_guard;
use crate::state::snapshot::Grounds;
use crate::{Database, Error, Result, Transaction};
use futures_util::future::{try_join, try_join_all};
use protocol::message::read::Scan;
use protocol::row::Columns;
use protocol::{Epoch, Key, KeyRange, limits};
use std::time::Duration;

/// Bounds the rows that are in memory at once.
pub(super) const COMPARED_AT_ONCE: usize = limits::KEYS_PER_TURN;

/// How the transaction depends on one key.
#[derive(Clone, Copy)]
enum Dependence {
    /// It puts a row there, where there must be none.
    Vacancy,
    /// It only needs to know whether there is a row.
    Existence,
    /// It has read these columns of a row, which must be there.
    Row(Columns),
}

impl Transaction {
    /// Moves to a fresh snapshot, or fails with [`Error::SnapshotTooOld`] if storage cannot vouch for that.
    pub(crate) async fn reread_at_new_snapshot(&self) -> Result<()> {
        let (keys, dependences): (Vec<Key>, Vec<Dependence>) =
            self.in_turns(State::dependences).await.ok_or(Error::SnapshotTooOld)?.into_iter().unzip();
        let old_snapshot = self.snapshot().await?;
        let (new_snapshot, _) = self.database.fresh_epoch(Duration::ZERO).await?;
        self.check_guards(old_snapshot, new_snapshot)?;
        let [before, after] = [old_snapshot, new_snapshot].map(|epoch| self.database.begin_reading_at(epoch));
        before.expect_writes();
        after.expect_writes();
        for (keys, dependences) in keys.chunks(COMPARED_AT_ONCE).zip(dependences.chunks(COMPARED_AT_ONCE)) {
            let (old, new) = try_join(before.get(keys, Columns::ALL), after.get(keys, Columns::ALL)).await?;
            for (index, dependence) in dependences.iter().enumerate() {
                let is_same = match (dependence, &old[index], &new[index]) {
                    (Dependence::Vacancy, Some(_), _) | (Dependence::Row(_), None, _) => {
                        return Err(Error::SnapshotTooOld);
                    }
                    (Dependence::Vacancy | Dependence::Existence, old, new) => old.is_some() == new.is_some(),
                    (Dependence::Row(columns), Some(old), new) => {
                        new.as_ref().is_some_and(|new| seen(old, *columns).eq(seen(new, *columns)))
                    }
                };
                if !is_same {
                    return Err(Error::Conflict(keys[index].clone()));
                }
            }
        }
        let is_of_range = |read: &&Read| matches!(read.target, Target::Range(_));
        let ranges: Vec<Read> = self.state().reads.iter().filter(is_of_range).cloned().collect();
        for reads in ranges.chunks(COMPARED_AT_ONCE.isqrt()) {
            try_join_all(
                reads.iter().map(|read| compare_range(read, &before, &after, |_| Error::SnapshotTooOld)),
            )
            .await?;
        }
        self.state().move_snapshot(new_snapshot, Grounds::Reread);
        self.database.count(|counters| counters.rereads += 1);
        Ok(())
    }
}

/// Fails unless the `read` of a range, such as the source of an `INSERT … SELECT`, goes the same in both transactions.
/// `difference` makes the error, of a key where it does not.
pub(super) async fn compare_range(
    read: &Read,
    before: &Transaction,
    after: &Transaction,
    difference: fn(Key) -> Error,
) -> Result<()> {
    // A filter may have looked at any column.
    let columns = if read.selection.is_some() { Columns::ALL } else { read.columns };
    let first_page = async |reader: &Transaction, range: KeyRange| {
        let scan = [Scan { limit: COMPARED_AT_ONCE as u32, ..Scan::whole(range) }];
        let page = reader.scan(&scan, Columns::ALL).await?.remove(0);
        Ok::<_, Error>((covered(&scan[0], &page), page))
    };
    let mut rest = Some(read.target.range().into_owned());
    while let Some(range) = rest {
        let (keys, old) = first_page(before, range).await?;
        let (mut unseen, mut old_rows) = (Some(keys), old.rows.iter());
        while let Some(range) = unseen {
            let (_, new) = first_page(after, range).await?;
            for (key, row) in &new.rows {
                let same = old_rows
                    .next()
                    .filter(|old| old.0 == *key && seen(&old.1, columns).eq(seen(row, columns)));
                same.ok_or_else(|| difference(key.clone()))?;
            }
            unseen = new.rest;
        }
        if let Some((key, _)) = old_rows.next() {
            return Err(difference(key.clone()));
        }
        rest = old.rest;
    }
    Ok(())
}

impl Database {
    /// A transaction that only reads, at an epoch that this gateway's stream has reached. It keeps that in use.
    pub fn begin_reading_at(&self, snapshot: Epoch) -> Transaction {
        let reader = self.begin_internal();
        reader.state().move_snapshot(snapshot, Grounds::First(self));
        reader.stop_tracking();
        reader
    }
}

impl State {
    /// `None` unless the transaction has only put rows, and read them. The ranges that it has read are left out.
    fn dependences(&self, pace: &governor::Pace) -> Option<Vec<(Key, Dependence)>> {
        if self.pinned || !self.reads.is_complete() {
            return None;
        }
        let mut dependences = Vec::new();
        for (key, write) in pace.over(self.writes.iter()).filter(|(key, _)| !is_parents_guard(key)) {
            let Write::Put(_) = write else { return None };
            dependences.push((key.clone(), Dependence::Vacancy));
        }
        for read in pace.over(self.reads.iter()).filter(|read| !read.is_of_parent_lock()) {
            let key = match &read.target {
                Target::Key(key) => key,
                Target::Range(_) if read.required => return None,
                Target::Range(_) => continue,
            };
            if read.is_existence {
                dependences.push((row_beside(key), Dependence::Existence));
            } else if self.writes.get(key).is_none() {
                dependences.push((key.clone(), Dependence::Row(read.columns)));
            }
        }
        Some(dependences)
    }
}
