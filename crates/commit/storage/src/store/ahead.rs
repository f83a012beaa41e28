//! Answers for the epochs that wait behind a large one, where the large one makes no difference.
//!
//! Invariant: for each key that is `known`, the rows here and then the store's own give its row at every epoch from the
//! applied one up to `through`. Nothing here is stored: the same epochs are applied in the usual way when their time comes.

use super::Store;
use crate::cache::Cached;
use crate::engine::{Engine, Result, Snapshot, Walk};
use crate::fold::{Outcome, by_key, emptied, fold};
use crate::version::table_prefix;
use bytes::Bytes;
use protocol::{Changes, Epoch, Key, KeyRange, KeySet, Topology, limits};
use std::collections::BTreeMap;
use std::ops::ControlFlow::{self, Continue};

/// What one version takes besides its key and its row, and one batch besides its changes.
const OVERHEAD_BYTES: usize = 128;

pub struct Ahead {
    pub through: Epoch,
    /// The keys that were held when it began, but for those whose changes were too many to follow.
    pub known: KeySet,
    /// What the epochs have made of each key that they changed, oldest first.
    rows: BTreeMap<Key, Vec<(Epoch, Option<Bytes>)>>,
    /// Of those rows. Beyond the most, any further key that changes is no longer known.
    row_bytes: usize,
    /// Of all the batches that it has been shown since the large epoch. Beyond the most, it closes.
    stream_bytes: usize,
    /// Whether it may be shown more, which ends too once `known` is in very many pieces. Then the stream waits, as it does behind any epoch.
    pub is_open: bool,
}

impl<E: Engine> Store<E> {
    pub fn look_ahead(&self) -> Ahead {
        let known = KeySet::clone(&self.held);
        Ahead {
            through: self.applied,
            known,
            rows: BTreeMap::new(),
            row_bytes: 0,
            stream_bytes: 0,
            is_open: true,
        }
    }

    /// The rows at `snapshot`, for the keys that `ahead` knows.
    pub fn rows_ahead<'a>(&'a self, ahead: &'a Ahead, snapshot: Epoch) -> RowsAhead<'a, E::Snapshot> {
        RowsAhead { ahead, snapshot, applied: self.cache.over(self.newest(), self.applied) }
    }

    /// Whether it could go on following the same stream.
    pub fn keeps_its_keys_in(&self, topology: &Topology) -> bool {
        let own = topology
            .ranges
            .pieces()
            .iter()
            .filter(|(_, spec)| spec.all_replicas().any(|it| it == self.owner.node));
        topology.era() == self.era()
            && own.map(|(keys, _)| keys.clone()).collect::<KeySet>() == self.assigned()
    }

    pub fn foresee_batch(
        &self,
        ahead: &mut Ahead,
        epochs: &[(Epoch, Changes)],
        through: Epoch,
    ) -> Result<()> {
        epochs.iter().try_for_each(|(epoch, changes)| self.foresee(ahead, *epoch, changes))?;
        ahead.through = through;
        ahead.stream_bytes +=
            OVERHEAD_BYTES + epochs.iter().map(|it| it.1.cost_bytes() as usize).sum::<usize>();
        ahead.is_open =
            ahead.stream_bytes < self.most_foreseen_bytes && ahead.known.ranges().len() < limits::HINTS;
        Ok(())
    }

    /// Shows `ahead` the next epoch. It follows a table's changes in a bucket only if they are to few keys.
    pub fn foresee(&self, ahead: &mut Ahead, epoch: Epoch, changes: &Changes) -> Result<()> {
        assert!(ahead.through < epoch, "{epoch} is foreseen after {}", ahead.through);
        let (mut keys, mut unknown) = (by_key(changes).peekable(), Vec::new());
        while let Some(first) = keys.next() {
            let (prefix, mut last) = (table_prefix(first.0), first.0);
            let mut run = vec![first];
            while let Some(next) = keys.next_if(|(key, _)| table_prefix(key) == prefix) {
                last = next.0;
                unknown.extend(emptied(next.0, &next.1));
                run.extend((run.len() <= self.most_foreseen_keys).then_some(next));
            }
            unknown.extend(emptied(run[0].0, &run[0].1));
            if run.len() > self.most_foreseen_keys {
                unknown.push(KeyRange { start: run[0].0.into(), end: Key::from(last).successor() });
                continue;
            }
            for (key, operations) in run.into_iter().filter(|(key, _)| ahead.known.around(key).is_some()) {
                if ahead.row_bytes > self.most_foreseen_bytes {
                    unknown.push(KeyRange::with_prefix(prefix.into()));
                    break;
                }
                let row = match fold(key, operations, || self.rows_ahead(ahead, epoch).get(key))? {
                    Outcome::Unchanged => continue,
                    Outcome::Deleted => None,
                    Outcome::Row(row) => Some(Bytes::from(row.into_owned())),
                };
                ahead.row_bytes += OVERHEAD_BYTES + key.len() + row.as_ref().map_or(0, Bytes::len);
                ahead.rows.entry(key.into()).or_default().push((epoch, row));
            }
        }
        if !unknown.is_empty() {
            ahead.known = ahead.known.without(&unknown.into_iter().collect());
        }
        ahead.through = epoch;
        Ok(())
    }
}

pub struct RowsAhead<'a, S> {
    ahead: &'a Ahead,
    snapshot: Epoch,
    applied: Cached<'a, S>,
}

/// `None` if none of these versions is as old as `snapshot`.
fn version_at(versions: &[(Epoch, Option<Bytes>)], snapshot: Epoch) -> Option<&Option<Bytes>> {
    versions.iter().rfind(|(epoch, _)| *epoch <= snapshot).map(|(_, row)| row)
}

impl<S: Snapshot> Snapshot for RowsAhead<'_, S> {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.ahead.rows.get(key).and_then(|versions| version_at(versions, self.snapshot)) {
            Some(row) => Ok(row.clone()),
            None => self.applied.get(key),
        }
    }

    fn scan(
        &self,
        keys: &KeyRange,
        walk: Walk,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) -> Result<()> {
        let mut versions = self.ahead.rows.range::<Key, _>(&keys.start..&keys.end);
        let mut changed =
            std::iter::from_fn(|| if walk.reverse { versions.next_back() } else { versions.next() })
                .filter_map(|(key, versions)| {
                    Some((&key[..], version_at(versions, self.snapshot)?.as_deref()))
                })
                .peekable();
        let mut show = |key: &[u8], row: Option<&[u8]>| row.map_or(Continue(()), |row| visit(key, row));
        let mut merge = |key: &[u8], row: &[u8]| {
            let comes_first =
                |(other, _): &(&[u8], _)| if walk.reverse { *other > key } else { *other < key };
            while let Some((other, row)) = changed.next_if(comes_first) {
                show(other, row)?;
            }
            show(key, changed.next_if(|(other, _)| *other == key).map_or(Some(row), |(_, newer)| newer))
        };
        let mut flow = Continue(());
        self.applied.scan(keys, walk, |key, row| {
            flow = merge(key, row);
            flow
        })?;
        if flow.is_continue() {
            _ = changed.try_for_each(|(key, row)| show(key, row));
        }
        Ok(())
    }
}
