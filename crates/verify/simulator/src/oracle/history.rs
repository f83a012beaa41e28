//! Every version that each key has had, in the one true order. Nothing is ever forgotten.

use bytes::Bytes;
use protocol::message::read::{Page, Scan};
use protocol::row::{self, Columns};
use protocol::{Change, Changes, Epoch, Key, KeyRange, Operation, TableId};
use std::collections::BTreeMap;
use transaction::RowChange;

/// Later than any epoch: the state after everything that has been ordered so far.
pub const NOW: Epoch = Epoch(u64::MAX);

pub struct Version {
    pub epoch: Epoch,
    pub is_delta: bool,
    /// It only tells that a holder of a shared lock has committed.
    pub is_shared: bool,
    is_load: bool,
    row: Option<Bytes>,
}

impl Version {
    /// Whether `later` may be ordered after this version without having seen it. Checkers know nothing of loads,
    /// so one may meet an unseen write, but only of the same row. Or it is an index entry that its row's writer deletes.
    pub fn may_be_passed_by(&self, later: Operation) -> bool {
        match later {
            Operation::Add(_) | Operation::SharedTouch => self.is_delta,
            Operation::Load(row) => self.row.as_deref() == Some(row),
            Operation::Put(row) => self.is_load && self.row.as_deref() == Some(row),
            Operation::Delete => self.is_load,
            _ => false,
        }
    }

    /// Whether it is a loaded index entry, and `later` gives it other included columns in the `commit` that writes its row.
    /// That write is held to the usual rule.
    pub fn is_entry_renewed_by(&self, later: Operation, commit: &Changes) -> bool {
        fn row_key(entry: &[u8]) -> Option<&[u8]> {
            if let Ok(row::Cell::Bytes(key)) = row::cells(entry).next()? { Some(key) } else { None }
        }
        let (Operation::Put(new), Some(key)) = (later, self.row.as_deref().and_then(row_key)) else {
            return false;
        };
        self.is_load
            && row_key(new) == Some(key)
            && commit.iter().any(|it| it.key == key && matches!(it.operation, Operation::Put(_)))
    }
}

#[derive(Default)]
pub struct History {
    keys: BTreeMap<Key, Vec<Version>>,
}

impl History {
    pub fn apply(&mut self, epoch: Epoch, changes: &Changes, is_mark: impl Fn(&Change) -> bool) {
        for change in changes.iter() {
            if let (Operation::Delete, Some(table)) = (change.operation, KeyRange::emptied_by(change.key)) {
                self.replace(epoch, &table, Vec::new());
            }
            let before = self.row(change.key, NOW);
            let row = match change.operation {
                Operation::Mark | Operation::Note(_) => continue,
                Operation::Put(row) | Operation::Load(row) => Some(Bytes::copy_from_slice(row)),
                Operation::Extend(piece) => {
                    Some([before.expect("half a transaction: a row has no beginning"), piece].concat().into())
                }
                Operation::Delete => None,
                Operation::Touch | Operation::SharedTouch => before.cloned(),
                Operation::Add(delta) => match before.map(|row| delta.apply(row)) {
                    Some(Ok(sum)) => Some(sum.into()),
                    _ => panic!("lost update: a delta to {:?} found no number", Key::from(change.key)),
                },
            };
            let is_delta = matches!(change.operation, Operation::Add(_) | Operation::SharedTouch);
            let is_load = matches!(change.operation, Operation::Load(_));
            let is_shared = is_mark(&change);
            self.keys.entry(change.key.into()).or_default().push(Version {
                epoch,
                is_delta,
                is_shared,
                is_load,
                row,
            });
        }
    }

    /// Leaves `keys` with these rows and no others.
    pub fn replace(&mut self, epoch: Epoch, keys: &KeyRange, rows: Vec<(Key, Bytes)>) {
        let version = |row| Version { epoch, is_delta: false, is_shared: false, is_load: false, row };
        self.keys
            .range_mut::<Key, _>(&keys.start..&keys.end)
            .for_each(|(_, versions)| versions.push(version(None)));
        rows.into_iter().for_each(|(key, row)| self.keys.entry(key).or_default().push(version(Some(row))));
    }

    pub fn row(&self, key: &[u8], at: Epoch) -> Option<&Bytes> {
        visible(self.keys.get(key)?, at)
    }

    pub fn rows(&self, range: &KeyRange, at: Epoch) -> impl Iterator<Item = (&Key, &Bytes)> {
        self.within(range).filter_map(move |(key, versions)| Some((key, visible(versions, at)?)))
    }

    /// What the `changes` of `epoch`, which has been applied, did to SQL's rows.
    pub fn row_changes(&self, epoch: Epoch, changes: &Changes) -> Vec<RowChange> {
        let mut resolved: Vec<RowChange> = Vec::new();
        for change in changes.iter() {
            let key = Key::from(change.key);
            if key.table() < Some(TableId::FIRST_FOR_SQL)
                && KeyRange::emptied_by(&key).is_none()
                && !key.table().is_some_and(TableId::has_only_notes)
            {
                continue;
            }
            let before = match resolved.last().filter(|last| last.key == key) {
                Some(last) => last.after.clone(),
                None => self.row(&key, Epoch(epoch.0 - 1)).cloned(),
            };
            let after = match change.operation {
                Operation::Mark | Operation::Touch | Operation::SharedTouch => continue,
                Operation::Extend(piece) => {
                    let begun =
                        resolved.last_mut().and_then(|last| last.after.as_mut()).expect("it was applied");
                    *begun = [begun, piece].concat().into();
                    continue;
                }
                Operation::Put(row) | Operation::Load(row) | Operation::Note(row) => {
                    Some(Bytes::copy_from_slice(row))
                }
                Operation::Add(delta) => {
                    before.as_ref().and_then(|row| delta.apply(row).ok()).map(Bytes::from)
                }
                Operation::Delete => None,
            };
            resolved.push(RowChange { key, attempt: change.attempt, before, after });
        }
        resolved
    }

    pub fn versions_after(&self, key: &[u8], epoch: Epoch) -> &[Version] {
        let versions = self.keys.get(key).map_or(&[][..], Vec::as_slice);
        &versions[versions.partition_point(|version| version.epoch <= epoch)..]
    }

    /// The epochs after `epoch` in which some commit left `key` without a row.
    pub fn deletions_after(&self, key: &[u8], epoch: Epoch) -> impl Iterator<Item = Epoch> {
        self.versions_after(key, epoch)
            .iter()
            .filter(|version| version.row.is_none())
            .map(|version| version.epoch)
    }

    /// A key in `range` that a reader of `columns` would see differently at the two epochs. The reader
    /// sees only the rows that it `wants`.
    pub fn difference(
        &self,
        range: &KeyRange,
        columns: Columns,
        wants: impl Fn(&[u8]) -> bool,
        epochs: [Epoch; 2],
    ) -> Option<&Key> {
        let seen = |versions, at| visible(versions, at).filter(|row| wants(row));
        let differs = |versions| match (seen(versions, epochs[0]), seen(versions, epochs[1])) {
            (Some(one), Some(other)) => one != other && !project(one, columns).eq(project(other, columns)),
            (one, other) => one != other,
        };
        self.within(range).find(|(_, versions)| differs(versions)).map(|(key, _)| key)
    }

    fn within(&self, range: &KeyRange) -> impl Iterator<Item = (&Key, &Vec<Version>)> {
        self.keys.range::<Key, _>(&range.start..(&range.end).max(&range.start))
    }
}

fn visible(versions: &[Version], at: Epoch) -> Option<&Bytes> {
    versions[..versions.partition_point(|version| version.epoch <= at)].last()?.row.as_ref()
}

fn project(row: &[u8], columns: Columns) -> impl Iterator<Item = row::Cell<'_>> {
    let wanted = move |(place, cell)| columns.overlaps(Columns::only(place)).then_some(cell);
    (0..).zip(row::cells(row).flatten()).filter_map(wanted)
}

/// The part of a scan that a page accounts for.
pub fn covered(scan: &Scan, page: &Page) -> KeyRange {
    let Some(rest) = &page.rest else { return scan.range.clone() };
    let KeyRange { start, end } = scan.range.clone();
    let (covered, keeps_far_end) = match scan.reverse {
        false => (KeyRange { start, end: rest.start.clone() }, rest.end == end),
        true => (KeyRange { start: rest.end.clone(), end }, rest.start == start),
    };
    assert!(keeps_far_end && !covered.is_empty(), "wrong read: {scan:?} leaves {rest:?} to be scanned");
    covered
}

/// A page must hold, in order, the true rows that pass the filters, and may hold other true rows.
pub fn check_page(scan: &Scan, page: &Page, mut truth: Vec<(Key, Bytes)>) -> Result<(), String> {
    if scan.reverse {
        truth.reverse();
    }
    let mut given = page.rows.iter().peekable();
    for row in &truth {
        if given.next_if_eq(&row).is_none() && scan.filters.iter().all(|filter| filter.may_pass(&row.1)) {
            return Err(format!("{row:?} is missing, and in its place is {:?}", given.peek()));
        }
    }
    given.next().map_or(Ok(()), |row| Err(format!("{row:?} should not be there")))
}
