//! Lets storage vouch for long work whose beginning the checkers no longer know of.
//!
//! A checker that has just been given keys knows only their last second. Storage keeps a snapshot for as long as it is
//! in use. So all that the commit depends on is read at both ends, and the checkers answer from the later one on.
//!
//! Invariant: this is used only where it is the rows that matter, and not what happened to them on the way. A copy of a
//! table is as good as one made later, if the table is the same then. A client's lock says more: that its holder has seen all that
//! earlier holders did. So it is vouched for only if the transaction writes nothing, and would see the same now.

use super::buffer::{Read, Target, Write};
use super::refresh::seen;
use super::reread::{COMPARED_AT_ONCE, compare_range};
use super::row_beside;
use crate::{Error, Isolation, Result, Transaction};
use futures_util::future::{try_join, try_join_all};
use protocol::message::check::{Counter, RangeRead, ReadWriteSet};
use protocol::row::{self, Cell, Columns};
use protocol::{Epoch, HashSet, Key, NodeId, TableId};

impl Transaction {
    /// As [`Self::confirm_earlier_statements`], where the checkers have forgotten.
    pub async fn vouch_for_earlier_statements(&self) -> Result<()> {
        let (topology, to) = (self.database.assigned_topology().await?, self.working_snapshot().await?);
        let read_write_sets = self.go_through(|state, pace| state.earlier_read_write_sets(&topology, pace));
        self.compare_read_write_sets(&read_write_sets, to).await?;
        self.state().statements.forget_bases();
        Ok(())
    }

    /// The same, for a transaction that writes nothing and has just left `snapshot`. Whether its locks have lasted is
    /// another question.
    pub(crate) async fn vouch_for_locked_rows(&self, snapshot: Epoch) -> Result<()> {
        assert!(!self.changes_anything(), "values alone cannot vouch for a write under a lock");
        let (topology, to) = (self.database.assigned_topology().await?, self.working_snapshot().await?);
        // There, each statement has seen all that came before its own snapshot, and is promised no more.
        if self.isolation() != Isolation::ReadCommitted {
            self.compare_reads(snapshot, to).await?;
        }
        let mut read_write_sets =
            self.go_through(|state, pace| state.earlier_read_write_sets(&topology, pace));
        read_write_sets.iter_mut().for_each(|(_, read_write_set)| keep_only(read_write_set, is_users));
        self.compare_rows(&read_write_sets, to).await?;
        self.confirm_part_of_earlier_statements(|read_write_set| {
            keep_only(read_write_set, |key| !is_users(key))
        })
        .await
    }

    /// Fails unless all that the transaction has read at `from` would be read the same at `to`.
    async fn compare_reads(&self, from: Epoch, to: Epoch) -> Result<()> {
        if !self.state().can_refresh() {
            return Err(Error::SnapshotTooOld);
        }
        self.check_guards(from, to)?;
        let [before, after] = [from, to].map(|epoch| self.database.begin_reading_at(epoch));
        before.expect_writes();
        after.expect_writes();
        let (of_keys, of_ranges): (Vec<Read>, Vec<Read>) =
            self.state().reads.iter().cloned().partition(|read| matches!(read.target, Target::Key(_)));
        for reads in of_keys.chunks(COMPARED_AT_ONCE) {
            let keys: Vec<Key> = reads.iter().map(|read| read.target.start().clone()).collect();
            let (old, new) =
                try_join(before.get(&keys, Columns::ALL), after.get(&keys, Columns::ALL)).await?;
            let is_same = |(place, read): (usize, &Read)| match (&old[place], &new[place]) {
                (Some(old), Some(new)) => seen(old, read.columns).eq(seen(new, read.columns)),
                (old, new) => old == new,
            };
            if !reads.iter().enumerate().all(is_same) {
                return Err(Error::SnapshotTooOld);
            }
        }
        for reads in of_ranges.chunks(COMPARED_AT_ONCE.isqrt()) {
            let compare = |read| compare_range(read, &before, &after, |_| Error::SnapshotTooOld);
            try_join_all(reads.iter().map(compare)).await?;
        }
        Ok(())
    }

    /// Fails unless each read and write set covers the same rows at `to` as at its own snapshot.
    pub(super) async fn compare_read_write_sets(
        &self,
        read_write_sets: &[(NodeId, ReadWriteSet)],
        to: Epoch,
    ) -> Result<()> {
        if !read_write_sets.iter().all(|(_, read_write_set)| self.is_only_about_rows(read_write_set)) {
            return Err(Error::SnapshotTooOld);
        }
        self.compare_rows(read_write_sets, to).await
    }

    async fn compare_rows(&self, read_write_sets: &[(NodeId, ReadWriteSet)], to: Epoch) -> Result<()> {
        let parents: HashSet<Key> = {
            let state = self.state();
            state
                .reads
                .iter()
                .filter(|read| read.is_existence)
                .map(|read| read.target.start().clone())
                .collect()
        };
        for (_, ReadWriteSet { snapshot, keys, ranges, .. }) in read_write_sets {
            let [before, after] = [*snapshot, to].map(|epoch| self.database.begin_reading_at(epoch));
            before.expect_writes();
            after.expect_writes();
            for keys in keys.chunks(COMPARED_AT_ONCE) {
                let row_of = |key: &Key| if parents.contains(key) { row_beside(key) } else { key.clone() };
                let rows: Vec<Key> = keys.iter().map(|(key, _)| row_of(key)).collect();
                let (old, new) =
                    try_join(before.get(&rows, Columns::ALL), after.get(&rows, Columns::ALL)).await?;
                let differs = |&place: &usize| match parents.contains(&keys[place].0) {
                    true => old[place].is_some() != new[place].is_some(),
                    false => old[place] != new[place],
                };
                if let Some(place) = (0..rows.len()).find(differs) {
                    return Err(Error::Conflict(rows[place].clone()));
                }
            }
            let whole = |read: &RangeRead| Read::new(Target::Range(read.range.clone()), Columns::ALL, true);
            for ranges in ranges.chunks(COMPARED_AT_ONCE.isqrt()) {
                let reads: Vec<Read> = ranges.iter().map(whole).collect();
                try_join_all(reads.iter().map(|read| compare_range(read, &before, &after, Error::Conflict)))
                    .await?;
            }
        }
        let counted = read_write_sets
            .iter()
            .flat_map(|(_, read_write_set)| &read_write_set.counters)
            .map(|(key, _)| key.clone());
        self.rebase_counters(&Vec::from_iter(counted), to).await?;
        self.database.count(|counters| counters.rereads += 1);
        Ok(())
    }

    /// The keys of the system's own tables may conflict without holding anything, but for outcomes, which are written once.
    fn is_only_about_rows(&self, read_write_set: &ReadWriteSet) -> bool {
        let state = self.state();
        let is_outcome = |key: &Key| key.table() == Some(TableId::OUTCOMES);
        // The keys that a write locks by itself promise its client no more than the rows do.
        let is_lock = |key: &Key| {
            state.queue_entries.is_any_asked_for
                && matches!(state.writes.get(key), Some(Write::Touch | Write::SharedTouch))
        };
        read_write_set.keys.iter().all(|(key, _)| (is_users(key) || is_outcome(key)) && !is_lock(key))
            && read_write_set.ranges.iter().all(|read| is_users(&read.range.start))
    }

    /// Has the deltas to these rows count from their values at `to`, which the checkers will remember.
    async fn rebase_counters(&self, keys: &[Key], to: Epoch) -> Result<()> {
        let reader = self.database.begin_reading_at(to);
        reader.expect_writes();
        for keys in keys.chunks(COMPARED_AT_ONCE) {
            for (key, stored) in keys.iter().zip(reader.get(keys, Columns::ALL).await?) {
                let writes = &mut self.state().writes;
                let Some(Write::Add { counters, .. }) = writes.get(key) else { continue };
                let rebased = |counter: &Counter| match row::cells(stored.as_ref()?)
                    .nth(counter.column.into())?
                {
                    Ok(Cell::Number { mantissa, .. }) if (counter.low..=counter.high).contains(&mantissa) => {
                        Some(Counter { base: mantissa, as_of: to, ..*counter })
                    }
                    _ => None,
                };
                let counters = counters.iter().map(rebased).collect::<Option<_>>();
                writes.rebase(key, counters.ok_or_else(|| Error::Conflict(key.clone()))?);
            }
        }
        Ok(())
    }
}

fn is_users(key: &Key) -> bool {
    key.table().is_some_and(|table| table >= TableId::FIRST_FOR_USERS) || key.is_parent_lock()
}

fn keep_only(read_write_set: &mut ReadWriteSet, is_kept: fn(&Key) -> bool) {
    read_write_set.keys.retain(|(key, _)| is_kept(key));
    read_write_set.ranges.retain(|read| is_kept(&read.range.start));
}
