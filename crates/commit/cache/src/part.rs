//! What is cached of one table in one bucket.
//!
//! Invariant: each key in `rows` is `covered`, and has every version from its own epoch `since` on. Any other key that
//! is covered has had no row from the part's `since` on. So the part can answer a scan, and an old snapshot goes to
//! storage only for the rows that have changed.

use crate::Budget;
use crate::reader::Copier;
use bytes::Bytes;
use protocol::message::read::{Page, Scan};
use protocol::reduce::{Fate, Reducer};
use protocol::row::Filter;
use protocol::{Epoch, Key, KeyRange, KeySet, Operation, limits};
use smallvec::{SmallVec, smallvec};
use std::collections::BTreeMap;

/// A scan that begins with this many rows that fail its filters is left to storage, which remembers such stretches.
const MOST_LEADING_FAILURES: usize = limits::KEYS_PER_TURN;

/// What a version takes besides its row's bytes, with a short key and its share of the tree.
pub const OVERHEAD_BYTES: usize = 160;

#[derive(Default)]
pub struct Part {
    covered: KeySet,
    since: Epoch,
    rows: BTreeMap<Key, Versions>,
    pub size_bytes: usize,
}

struct Versions {
    /// What the key held before this epoch is not known.
    since: Epoch,
    /// Oldest first, and never empty. Before the first there was no row. A key that was only locked gets a version
    /// too, since that conflicts as a write does.
    list: SmallVec<[(Epoch, Option<Row>); 1]>,
}

/// An index entry is as a rule short enough to lie in the tree itself.
type Row = SmallVec<[u8; 24]>;

impl Versions {
    fn at(&self, snapshot: Epoch) -> Result<Option<&[u8]>, Lack> {
        check_remembered(snapshot, self.since)?;
        // Nearly every snapshot is recent.
        Ok(self.list.iter().rfind(|(epoch, _)| *epoch <= snapshot).and_then(|(_, row)| row.as_deref()))
    }

    fn changed_between(&self, from: Epoch, to: Epoch) -> bool {
        let later = self.list.partition_point(|(epoch, _)| *epoch <= from);
        self.list.get(later).is_some_and(|(epoch, _)| *epoch <= to)
    }
}

/// Why a part gives no answer.
pub enum Lack {
    /// It does not cover the keys on one side of this place.
    Rows(Key),
    /// More rows would not help.
    Unsuitable,
}

fn check_remembered(snapshot: Epoch, since: Epoch) -> Result<(), Lack> {
    if snapshot >= since { Ok(()) } else { Err(Lack::Unsuitable) }
}

/// A long key counts twice, since it is in the tree, and in the queue of what is to be trimmed.
fn size_of_version(key: &[u8], row: Option<&[u8]>) -> usize {
    OVERHEAD_BYTES + 2 * key.len().saturating_sub(size_of::<Key>()) + row.map_or(0, <[u8]>::len)
}

impl Part {
    pub fn covers(&self, key: &[u8]) -> bool {
        self.covered.around(key).is_some()
    }

    pub fn get(&self, key: &Key, snapshot: Epoch) -> Result<Option<&[u8]>, Lack> {
        if let Some(versions) = self.rows.get(key) {
            return versions.at(snapshot);
        }
        self.covered.around(key).ok_or_else(|| Lack::Rows(key.clone()))?;
        check_remembered(snapshot, self.since).map(|()| None)
    }

    /// The page ends at the scan's limit, or with the budget. One that would end at a gap is not made, since storage
    /// would have to be asked for the rest anyway.
    pub fn scan(
        &self,
        scan: &Scan,
        snapshot: Epoch,
        budget: &mut Budget,
        copier: &mut Copier,
    ) -> Result<Page, Lack> {
        let KeyRange { start, end } = &scan.range;
        let run = if scan.reverse { self.covered.leading_to(end) } else { self.covered.around(start) };
        let run = run.ok_or_else(|| Lack::Rows(if scan.reverse { end } else { start }.clone()))?;
        check_remembered(snapshot, self.since)?;
        let rows = self.rows.range::<Key, _>(start.max(&run.start)..end.min(&run.end));
        let (mut page, last) = match scan.reverse {
            true => fill_page(rows.rev(), scan, snapshot, budget, copier)?,
            false => fill_page(rows, scan, snapshot, budget, copier)?,
        };
        let rest = match last {
            Some(last) if scan.reverse => KeyRange { start: start.clone(), end: last.clone() },
            Some(last) => KeyRange { start: last.successor(), end: end.clone() },
            None if run.covers(&scan.range) => return Ok(page),
            None => return Err(Lack::Rows(if scan.reverse { &run.start } else { &run.end }.clone())),
        };
        page.rest = Some(rest).filter(|rest| !rest.is_empty());
        Ok(page)
    }

    /// Whether `is_harmless` passes each of `keys` that has a change after `from` and up to `to`, given its row at
    /// those two epochs.
    pub fn all_changes_pass(
        &self,
        keys: &KeyRange,
        (from, to): (Epoch, Epoch),
        budget: &mut Budget,
        mut is_harmless: impl FnMut(&Key, Option<&[u8]>, Option<&[u8]>) -> bool,
    ) -> Result<bool, Lack> {
        let run = self.covered.around(&keys.start).ok_or_else(|| Lack::Rows(keys.start.clone()))?;
        if !run.covers(keys) {
            return Err(Lack::Rows(run.end.clone()));
        }
        check_remembered(from, self.since)?;
        for (key, versions) in self.rows.range::<Key, _>(&keys.start..(&keys.end).max(&keys.start)) {
            check_remembered(from, versions.since)?;
            let has_changed = versions.changed_between(from, to);
            if !budget.spend(0) || has_changed && !is_harmless(key, versions.at(from)?, versions.at(to)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The keys of `whole` that are not covered.
    pub fn gaps(&self, whole: KeyRange) -> KeySet {
        KeySet::from_iter([whole]).without(&self.covered)
    }

    /// Takes in `keys`, of which it has none, given all their rows at `epoch`. The changes after that must follow.
    pub fn cover(&mut self, keys: KeyRange, rows: Vec<(Key, Bytes)>, epoch: Epoch) {
        assert!(!self.covered.overlaps(&keys), "{keys:?} overlaps {:?}", self.covered);
        for (key, row) in rows.into_iter().filter(|(key, _)| keys.contains(key)) {
            let row = Some(Row::from_slice(&row));
            self.size_bytes += size_of_version(&key, row.as_deref());
            self.rows.insert(key, Versions { since: epoch, list: smallvec![(Epoch(0), row)] });
        }
        self.covered = self.covered.with(keys);
        self.since = self.since.max(epoch);
    }

    /// Returns whether that leaves something for [`Self::trim`] to free.
    pub fn apply(&mut self, epoch: Epoch, key: &[u8], operation: Operation) -> bool {
        if !self.covers(key) {
            return false;
        }
        let versions = self.rows.get_mut(key);
        let old = versions.as_ref().and_then(|versions| versions.list.last()?.1.as_deref());
        let row = match operation {
            Operation::Mark | Operation::Note(_) => return false,
            Operation::Put(row) | Operation::Load(row) => Some(Row::from_slice(row)),
            Operation::Delete => None,
            Operation::Touch | Operation::SharedTouch => old.map(Row::from_slice),
            Operation::Add(delta) if let Some(Ok(sum)) = old.map(|old| delta.apply(old)) => {
                Some(Row::from_slice(&sum))
            }
            // A row that comes in pieces is too long to be worth keeping. Storage raises the alarm over a bad delta.
            Operation::Extend(_) | Operation::Add(_) => {
                *self = Part::default();
                return false;
            }
        };
        self.size_bytes += size_of_version(key, row.as_deref());
        let Some(Versions { list: versions, .. }) = versions else {
            let is_absent = row.is_none();
            self.rows.insert(key.into(), Versions { since: self.since, list: smallvec![(epoch, row)] });
            return is_absent;
        };
        if versions.last().is_some_and(|(last, _)| *last == epoch) {
            self.size_bytes -=
                versions.pop().map_or(0, |(_, replaced)| size_of_version(key, replaced.as_deref()));
        }
        versions.push((epoch, row));
        true
    }

    /// Forgets what `key` held before `epoch`.
    pub fn trim(&mut self, key: &Key, epoch: Epoch) {
        let Some(Versions { since, list: versions }) = self.rows.get_mut(key) else { return };
        *since = epoch.max(*since);
        let later = versions.partition_point(|(written, _)| *written <= epoch);
        let has_row = versions[..later].last().is_some_and(|(_, row)| row.is_some());
        let forgotten = versions.drain(..later - usize::from(has_row));
        self.size_bytes -= forgotten.map(|(_, row)| size_of_version(key, row.as_deref())).sum::<usize>();
        match versions.len() {
            0 => {
                self.rows.remove(key);
                self.since = self.since.max(epoch);
            }
            1 => versions.shrink_to_fit(),
            _ => {}
        }
    }
}

/// Also returns the last key that it looked at, if it stopped before the end of `rows`.
fn fill_page<'a>(
    rows: impl Iterator<Item = (&'a Key, &'a Versions)>,
    scan: &Scan,
    snapshot: Epoch,
    budget: &mut Budget,
    copier: &mut Copier,
) -> Result<(Page, Option<&'a Key>), Lack> {
    let (mut page, mut last) = (Page::default(), None);
    let mut reducer = scan.reduction.as_ref().map(|reduction| (Reducer::default(), reduction));
    let (mut room, mut leading_failures) = (scan.limit.max(1), Some(0));
    for (key, versions) in rows {
        let row = versions.at(snapshot)?.filter(|row| Filter::all_may_pass(&scan.filters, row));
        match (row, &mut reducer) {
            (None, _) => {}
            (Some(row), Some((reducer, reduction))) => {
                room -= u32::from(reducer.add(reduction, key, row) == Fate::Added);
            }
            (Some(row), None) => {
                page.rows.push((key.clone(), copier.copy(row)));
                room -= 1;
            }
        }
        leading_failures = leading_failures.filter(|_| row.is_none()).map(|count| count + 1);
        if leading_failures == Some(MOST_LEADING_FAILURES) && !scan.filters.is_empty() {
            return Err(Lack::Unsuitable);
        }
        if !budget.spend(row.map_or(0, <[u8]>::len)) || room == 0 {
            last = Some(key);
            break;
        }
    }
    if let Some((reducer, _)) = reducer {
        (page.rows, page.groups) = reducer.finish();
    }
    Ok((page, last))
}

#[cfg(test)]
mod tests {
    use super::*;
    use protocol::TableId;

    fn key(name: &str) -> Key {
        Key::new(0, TableId::FIRST_FOR_SQL, name.as_bytes())
    }

    /// The rows at the keys a to e, with "-" for none and "?" where the part cannot tell.
    fn rows_at(part: &Part, snapshot: u64) -> String {
        let show = |name| match part.get(&key(name), Epoch(snapshot)) {
            Ok(row) => str::from_utf8(row.unwrap_or(b"-")).unwrap(),
            Err(_) => "?",
        };
        ["a", "b", "c", "d", "e"].map(show).join(" ")
    }

    #[test]
    fn a_long_key_counts_for_as_long_as_it_is_kept() {
        let (mut part, long) = (Part::default(), key(&"x".repeat(8000)));
        part.cover(KeyRange::with_prefix(key("")), Vec::new(), Epoch(10));
        part.apply(Epoch(20), &long, Operation::Put(b""));
        assert!(part.size_bytes > 8000, "{} bytes", part.size_bytes);
        part.apply(Epoch(30), &long, Operation::Delete);
        part.trim(&long, Epoch(30));
        assert_eq!(part.size_bytes, 0);
    }

    #[test]
    fn an_old_snapshot_loses_only_the_rows_whose_versions_are_forgotten() {
        let mut part = Part::default();
        let rows = ["a", "b", "c"].map(|name| (key(name), Bytes::from("old")));
        part.cover(KeyRange::with_prefix(key("")), rows.into(), Epoch(10));
        part.apply(Epoch(20), &key("b"), Operation::Put(b"new"));
        part.apply(Epoch(30), &key("c"), Operation::Delete);
        part.apply(Epoch(40), &key("d"), Operation::Put(b"new"));
        assert_eq!(rows_at(&part, 9), "? ? ? ? ?");
        assert_eq!(rows_at(&part, 10), "old old old - -");
        part.trim(&key("b"), Epoch(20));
        assert_eq!(rows_at(&part, 10), "old ? old - -");
        part.trim(&key("c"), Epoch(30));
        assert_eq!(rows_at(&part, 20), "old new ? - ?");
        part.apply(Epoch(50), &key("c"), Operation::Put(b"again"));
        assert_eq!(rows_at(&part, 20), "old new ? - ?");
        assert_eq!(rows_at(&part, 30), "old new - - -");
        assert_eq!(rows_at(&part, 50), "old new again new -");
    }
}
