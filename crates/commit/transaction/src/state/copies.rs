//! How a statement at READ COMMITTED keeps to its rows when a large rival has put a [copy](super::staged) in the place of their table.
//!
//! The rival's commit tells of that by a [note](super::moves::handover_of). The statement is planned again for the copy. What it
//! reads at its first snapshot is looked up in the original, and its rows are followed from there to the copy.
//!
//! Invariant: a row of the copy is taken for one of the original only if the rival has said that no other row can have its key.

use super::moves::{handover_of, marker_of_untold};
use crate::{Error, Result, Transaction};
use protocol::message::check::Access;
use protocol::message::read::{Answer, Lookup};
use protocol::row::Columns;
use protocol::{ClusterVersion, Epoch, Key, KeyRange, Seldom, TableId, limits};

/// The copies that have taken the place of one table's rows since some snapshot, one after another.
#[derive(Clone)]
pub struct Succession {
    since: Epoch,
    /// Oldest first, and never empty.
    handovers: Vec<Handover>,
}

#[derive(Clone, Copy)]
struct Handover {
    epoch: Epoch,
    original: TableId,
    copy: TableId,
    /// Every row that has a new key was told of, and no deleted row's key can have gone to another.
    is_told: bool,
}

/// The successions that a transaction's statements have met.
#[derive(Default)]
pub(crate) struct Copies {
    /// Each with the storage of every index: that in the last copy, and that in the original.
    known: Seldom<Vec<(Succession, Vec<[TableId; 2]>)>>,
}

impl Succession {
    /// For a `table` whose rows were in `storage` at `since`. `None` unless a copy has taken their place by `until`.
    pub async fn find(
        transaction: &Transaction,
        (table, storage): (TableId, TableId),
        (since, until): (Epoch, Epoch),
    ) -> Result<Option<Succession>> {
        let (database, mut original, mut handovers) = (&transaction.database, storage, Vec::new());
        if database.cluster_version() < ClusterVersion::V10 {
            // An older gateway's `LOCK TABLE` could not be told from the lock of a copy.
            return Ok(None);
        } else if let Some(known) = transaction.state().copies.find(storage, since) {
            handovers.clone_from(&known.handovers);
            original = known.last_storage();
        }
        let after = handovers.last().map_or(since, |last| last.epoch);
        database.know_schema_through(until).await?;
        for epoch in database.schema_log(|log| log.changes_of(table, after, until)) {
            let notes = [handover_of(original), marker_of_untold(&handover_of(original))];
            let now = transaction.trace_rows(&notes, Epoch(epoch.0 - 1), epoch).await?.keys;
            if let Some(copy) = now[0].as_ref().and_then(|key| key.table()).filter(|copy| *copy != original) {
                let is_told = now[1].as_ref() == Some(&notes[1]);
                handovers.push(Handover { epoch, original, copy, is_told });
                original = copy;
            }
        }
        Ok((!handovers.is_empty()).then_some(Succession { since, handovers }))
    }

    pub fn last_storage(&self) -> TableId {
        self.handovers[self.handovers.len() - 1].copy
    }

    /// The last epoch at which the rows were in the original.
    pub fn end_of_original(&self) -> Epoch {
        Epoch(self.handovers[0].epoch.0 - 1)
    }

    /// Whether another transaction has committed with a lock of `key`, between `since` and the snapshot.
    pub async fn was_locked(transaction: &Transaction, key: Key, since: Epoch) -> Result<bool> {
        let now = transaction.snapshot().await?;
        transaction.has_conflicted(&[key], Access::EXCLUSIVE, since, now).await?.ok_or(Error::RowsUntraceable)
    }

    /// From now on, the `transaction` reads and follows rows through it. `storages` has that of each index in the last
    /// copy, and that in the original.
    pub fn enter(self, transaction: &Transaction, storages: Vec<[TableId; 2]>) {
        let known = &mut *transaction.state().copies.known;
        known.retain(|(other, its_storages)| other.since != self.since || *its_storages != storages);
        known.push((self, storages));
    }
}

impl Copies {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    fn find(&self, original: TableId, since: Epoch) -> Option<&Succession> {
        let mut successions = self.known.iter().map(|(succession, _)| succession);
        successions.rfind(|it| it.since == since && it.handovers[0].original == original)
    }

    fn handovers(&self) -> impl Iterator<Item = Handover> {
        self.known.iter().flat_map(|(succession, _)| succession.handovers.iter().copied())
    }

    /// Whether one of these `keys` is in a copy that was handed over between the two epochs. No checker has seen its rows come.
    pub fn have_any_of(&self, keys: &[Key], from: Epoch, to: Epoch) -> bool {
        let mut between = self.handovers().filter(|it| from < it.epoch && it.epoch <= to);
        between.any(|it| keys.iter().any(|key| key.table() == Some(it.copy)))
    }

    /// The storage that had, at `epoch`, what is now at `key`. `None` if that is the same.
    fn original_at(&self, key: &Key, epoch: Epoch) -> Option<TableId> {
        let later = self.known.iter().filter(|(it, _)| (it.since..=it.end_of_original()).contains(&epoch));
        later.flat_map(|(_, storages)| storages).find(|it| Some(it[0]) == key.table()).map(|it| it[1])
    }

    /// What to ask storage at `epoch` in place of `lookup`.
    pub fn redirect(&self, mut lookup: Lookup, epoch: Epoch) -> Lookup {
        let range = match &mut lookup {
            Lookup::Key(key) => {
                self.original_at(key, epoch).inspect(|&original| *key = key_in(original, key));
                return lookup;
            }
            Lookup::Scan(scan) => &mut scan.range,
            Lookup::Merge(merge) => &mut merge.scan.range,
            Lookup::Size(_) | Lookup::Departures(_) | Lookup::Writes(_) => return lookup,
        };
        self.original_at(&range.start, epoch).inspect(|&original| *range = range_in(original, range));
        lookup
    }

    /// Gives the `answer` to a [redirected](Self::redirect) `lookup` the keys that were asked about.
    pub fn restore(&self, lookup: &Lookup, epoch: Epoch, answer: &mut Answer) {
        let (start, page) = match (lookup, answer) {
            (Lookup::Scan(scan), Answer::Page(page)) => (&scan.range.start, page),
            (Lookup::Merge(merge), Answer::Page(page)) => (&merge.scan.range.start, page),
            _ => return,
        };
        if let Some(copy) = self.original_at(start, epoch).and(start.table()) {
            page.rows.iter_mut().for_each(|(key, _)| *key = key_in(copy, key));
            page.rest = page.rest.as_ref().map(|rest| range_in(copy, rest));
        }
    }
}

pub(super) fn key_in(storage: TableId, key: &Key) -> Key {
    Key::new(key.bucket(), storage, key.columns())
}

/// For a `range` within one bucket of one table.
fn range_in(storage: TableId, KeyRange { start, end }: &KeyRange) -> KeyRange {
    let end = match end.starts_with(&start[..Key::PREFIX_LENGTH]) {
        true => key_in(storage, end),
        false => KeyRange::with_prefix(Key::new(start.bucket(), storage, &[])).end,
    };
    KeyRange { start: key_in(storage, start), end }
}

impl Transaction {
    /// As [`Self::follow_rows`], for `rows` that may be named by their keys in a copy that came after `from`.
    pub(super) async fn follow_through_copies(
        &self,
        rows: &[Key],
        (mut from, to): (Epoch, Epoch),
    ) -> Result<Vec<Option<Key>>> {
        let mut handovers = Vec::from_iter(self.state().copies.handovers());
        handovers.retain(|it| from < it.epoch && it.epoch <= to);
        handovers.sort_unstable_by_key(|it| (it.epoch, it.copy));
        handovers.dedup_by_key(|it| it.copy);
        // Each row that is left, after its index among `rows`.
        let mut left = Vec::from_iter(rows.iter().cloned().enumerate());
        for Handover { original, copy, .. } in handovers.iter().rev() {
            let keys = left.iter_mut().map(|(_, key)| key).filter(|key| key.table() == Some(*copy));
            keys.for_each(|key| *key = key_in(*original, key));
        }
        for together in handovers.chunk_by(|a, b| a.epoch == b.epoch) {
            left = self.follow_those_left(left, from, together[0].epoch).await?;
            from = together[0].epoch;
            for handover in together {
                left = self.hand_over(left, handover).await?;
            }
        }
        let mut keys = vec![None; rows.len()];
        self.follow_those_left(left, from, to)
            .await?
            .into_iter()
            .for_each(|(index, key)| keys[index] = Some(key));
        Ok(keys)
    }

    async fn follow_those_left(
        &self,
        rows: Vec<(usize, Key)>,
        from: Epoch,
        to: Epoch,
    ) -> Result<Vec<(usize, Key)>> {
        let (indexes, keys): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let now = indexes.into_iter().zip(self.follow_between(&keys, from, to).await?);
        Ok(now.filter_map(|(index, key)| Some((index, key?))).collect())
    }

    /// Gives those `rows` that are in the original their keys in the copy, and leaves out the ones that this lacks.
    async fn hand_over(&self, rows: Vec<(usize, Key)>, handover: &Handover) -> Result<Vec<(usize, Key)>> {
        let (copied, mut left): (Vec<_>, Vec<_>) =
            rows.into_iter().partition(|(_, key)| key.table() == Some(handover.original));
        if !handover.is_told && !copied.is_empty() {
            return Err(Error::RowsUntraceable);
        }
        let reader = self.database.begin_reading_at(handover.epoch);
        reader.expect_writes();
        for rows in copied.chunks(limits::KEYS_PER_TURN) {
            let keys = Vec::from_iter(rows.iter().map(|(_, key)| key_in(handover.copy, key)));
            let stored = match reader.get(&keys, Columns::NONE).await {
                Err(Error::SnapshotTooOld) => return Err(Error::RowsUntraceable),
                stored => stored?,
            };
            let rows = rows.iter().map(|(index, _)| *index).zip(keys).zip(stored);
            left.extend(rows.filter_map(|(row, stored)| stored.map(|_| row)));
        }
        Ok(left)
    }
}
