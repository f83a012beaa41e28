//! What a client did in one transaction, and whether that entitles it to commit at a given moment.
//!
//! This is the definition of our isolation levels. It is kept from the client's side, so it owes
//! nothing to what the gateway tells the checkers.

use super::history::{History, NOW, Version};
use super::locks::Told;
use bytes::Bytes;
use protocol::row::{self, Cell, Columns, Filter, Test};
use protocol::{Change, Changes, Epoch, Key, KeyRange, Operation, TableId};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

#[derive(Clone, Debug, Default)]
pub struct Conduct {
    pub serializable: bool,
    /// Each statement has a snapshot of its own, and only required reads are recorded.
    pub read_committed: bool,
    pub snapshot: Epoch,
    pub reads: Vec<Read>,
    pub writes: BTreeMap<Key, Write>,
    /// The rows that it has locked `FOR SHARE`, each with the snapshot under which it did.
    pub shared_rows: Vec<(Key, Epoch)>,
    pub locks: Vec<Told>,
    /// The places of the reads that are required on account of those in `shared_rows`.
    pub reads_of_shared_rows: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct Read {
    pub range: KeyRange,
    pub columns: Columns,
    /// The client ignored the rows that fail any of these.
    pub filters: Vec<Filter>,
    pub at: Epoch,
    /// It must still hold at commit, whatever the isolation level.
    pub required: bool,
}

impl Read {
    /// Worked out here, and not by the code that storage and checkers use.
    fn wants(&self, row: &[u8]) -> bool {
        self.filters.iter().all(|Filter { column, test }| match test {
            // A wide scan also meets the outcomes of transactions, which have no such column.
            _ if row::cells(row).count() <= usize::from(*column) => true,
            Test::Between { low, high, scale: 0 } => (*low..=*high).contains(&number(row, *column)),
            other => panic!("no story filters by {other:?}"),
        })
    }
}

#[derive(Clone, Debug)]
pub struct Write {
    /// The snapshot under which the key was first written.
    pub at: Epoch,
    /// The row, or its absence, that was put there whole.
    pub replacement: Option<Option<Bytes>>,
    pub steps: Vec<Step>,
    /// The snapshot under which it was first locked or replaced. From then on it passes no other write.
    pub exclusive_at: Option<Epoch>,
    /// It began as a shared lock, which passes others of its kind and nothing else.
    pub is_shared_lock: bool,
}

/// An amount added to a column, and the values to which the client would have added it.
#[derive(Clone, Debug)]
pub struct Step {
    pub column: u16,
    pub amount: i128,
    pub allowed: RangeInclusive<i128>,
}

impl Write {
    /// The row that this write makes of `stored`.
    pub fn over(&self, stored: Option<&Bytes>) -> Option<Bytes> {
        let mut row = self.replacement.clone().unwrap_or_else(|| stored.cloned())?;
        for Step { column, amount, allowed } in &self.steps {
            let value = number(&row, *column);
            assert!(
                allowed.contains(&value),
                "counter out of bounds: {amount} added to {value}, not in {allowed:?}"
            );
            row = row::add(&row, [(*column, *amount)].into_iter()).expect("the column is a number").into();
        }
        Some(row)
    }
}

pub fn number(row: &[u8], column: u16) -> i128 {
    match row::cells(row).nth(column.into()) {
        Some(Ok(Cell::Number { mantissa, .. })) => mantissa,
        other => panic!("column {column} holds {other:?}"),
    }
}

impl Conduct {
    pub fn write(&mut self, key: &Key) -> &mut Write {
        let blank = Write {
            at: self.snapshot,
            replacement: None,
            steps: Vec::new(),
            exclusive_at: None,
            is_shared_lock: false,
        };
        self.writes.entry(key.clone()).or_insert(blank)
    }

    pub fn write_exclusively(&mut self, key: &Key) -> &mut Write {
        let snapshot = self.snapshot;
        let write = self.write(key);
        write.exclusive_at.get_or_insert(snapshot);
        write
    }

    /// The rows that the transaction should see in `range`.
    pub fn view(&self, history: &History, range: &KeyRange) -> Vec<(Key, Bytes)> {
        let mut rows: BTreeMap<Key, Bytes> =
            history.rows(range, self.snapshot).map(|(key, row)| (key.clone(), row.clone())).collect();
        for (key, write) in self.writes.range::<Key, _>(&range.start..&range.end) {
            let stored = rows.remove(key);
            // The transaction's own bounds are checked at commit, against the value there.
            let steps =
                write.steps.iter().map(|step| Step { allowed: i128::MIN..=i128::MAX, ..*step }).collect();
            rows.extend(Write { steps, ..write.clone() }.over(stored.as_ref()).map(|row| (key.clone(), row)));
        }
        rows.into_iter().collect()
    }

    /// The first read, among those chosen, that would have gone differently at `epoch`.
    pub fn stale_read<'a>(&self, history: &'a History, epoch: Epoch, all: bool) -> Option<&'a Key> {
        let mut reads = self.reads.iter().filter(|read| all || read.required);
        reads.find_map(|read| {
            history.difference(&read.range, read.columns, |row| read.wants(row), [read.at, epoch])
        })
    }

    /// `history` holds everything that is ordered before the entry. The commit may have refreshed the
    /// snapshot to `last_snapshot`, and a delta passes a replacement only by way of a refresh.
    pub fn check_commit(
        &self,
        history: &History,
        last_snapshot: Epoch,
        was_too_old: bool,
        entry: &Changes,
    ) -> Result<(), String> {
        let mut passes_a_write = false;
        // A transaction that only puts rows where there were none, and at its last snapshot are none, overwrites
        // nothing. It alone may be moved to that snapshot by comparing values, past rows that came and went, and only
        // once a checker has said that it cannot tell.
        let only_inserts = self.writes.iter().all(|(key, write)| {
            matches!(write.replacement, Some(Some(_)))
                && [write.at, last_snapshot].iter().all(|&epoch| history.row(key, epoch).is_none())
        });
        for (key, write) in &self.writes {
            if was_too_old && only_inserts && history.versions_after(key, last_snapshot).is_empty() {
                continue;
            }
            let mut unseen = history.versions_after(key, write.at).iter();
            let may_pass = |epoch| write.exclusive_at.is_none_or(|exclusive| epoch <= exclusive);
            let is_known = |version: &Version| {
                version.is_delta || version.epoch <= last_snapshot && !write.is_shared_lock
            };
            if let Some(lost) = unseen.find(|version| !(is_known(version) && may_pass(version.epoch))) {
                return Err(format!(
                    "lost update: {key:?} was written at {} and unseen at {}",
                    lost.epoch, write.at
                ));
            }
            passes_a_write |= !write.is_shared_lock && !history.versions_after(key, self.snapshot).is_empty();
        }
        if let Some(key) = self.stale_read(history, NOW, self.serializable || passes_a_write) {
            return Err(format!("stale read: {key:?} changed before the commit"));
        }
        if let Some(key) =
            self.stale_read(history, last_snapshot, true).filter(|_| last_snapshot > self.snapshot)
        {
            return Err(format!("torn snapshot: {key:?} differs after a refresh to {last_snapshot}"));
        }
        self.check_write_set(history, entry)
    }

    /// With nothing to write, a transaction commits only if nobody had written under its locks by `epoch`.
    pub fn check_locks(&self, history: &History, epoch: Epoch) -> Result<(), String> {
        let exclusive = self.writes.iter().map(|(key, write)| (key, write.at, false));
        for (key, at, is_shared) in exclusive.chain(self.shared_rows.iter().map(|(key, at)| (key, *at, true)))
        {
            let rival = history.versions_after(key, at).iter().find(|it| !(is_shared && it.is_shared));
            if let Some(rival) = rival.filter(|it| it.epoch <= epoch) {
                return Err(format!("lost lock: {key:?} was locked at {at} and written at {}", rival.epoch));
            }
        }
        // Among these are the definitions of the locked rows' tables.
        let has_locks = !self.writes.is_empty() || !self.shared_rows.is_empty();
        match self.stale_read(history, epoch.max(self.snapshot), false).filter(|_| has_locks) {
            Some(key) => Err(format!("lost lock: {key:?} was required, and changed by {epoch}")),
            None => Ok(()),
        }
    }

    /// The entry must do to the database what the client did, no more and no less.
    fn check_write_set(&self, history: &History, entry: &Changes) -> Result<(), String> {
        let is_the_clients = |key: &[u8]| Key::from(key).table() != Some(TableId::OUTCOMES);
        // Whoever locks one of these rows next learns of the commit only from its mark.
        let shared = self.shared_rows.iter().map(|(key, _)| key).filter(|_| !self.read_committed);
        let marked = Vec::from_iter(shared.filter(|key| !self.writes.contains_key(*key)));
        let is_mark =
            |change: &Change, key: &Key| change.key == &key[..] && change.operation == Operation::SharedTouch;
        if let Some(key) = marked.iter().find(|key| !entry.iter().any(|change| is_mark(&change, key))) {
            return Err(format!("unseen lock: the entry leaves no mark at {key:?}"));
        }
        let mut changes = entry
            .iter()
            .filter(|change| change.operation != Operation::Mark && is_the_clients(change.key))
            .filter(|change| !marked.iter().any(|key| is_mark(change, key)))
            .peekable();
        for (key, write) in &self.writes {
            let stored = history.row(key, NOW);
            let made =
                match changes.next().filter(|change| change.key == &key[..]).map(|change| change.operation) {
                    Some(Operation::Put(beginning)) => {
                        let mut row = beginning.to_vec();
                        while let Some(next) = changes.peek().filter(|next| next.key == &key[..])
                            && let Operation::Extend(piece) = next.operation
                        {
                            row.extend_from_slice(piece);
                            changes.next();
                        }
                        Some(row.into())
                    }
                    Some(Operation::Add(delta)) => {
                        stored.and_then(|row| delta.apply(row).ok()).map(Bytes::from)
                    }
                    Some(Operation::Touch | Operation::SharedTouch) => stored.cloned(),
                    Some(_) => None,
                    None => return Err(format!("half a transaction: the entry lacks {key:?}")),
                };
            if made != write.over(stored) {
                return Err(format!("half a transaction: the entry makes {key:?} {made:?}, not {write:?}"));
            }
        }
        changes.next().map_or(Ok(()), |extra| Err(format!("half a transaction: nobody wrote {extra:?}")))
    }
}
