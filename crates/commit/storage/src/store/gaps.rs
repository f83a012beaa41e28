//! Lets a node that has fallen behind the journals keep its rows, and fetch only those that changed meanwhile.
//!
//! The node skips to the present, which leaves a *gap* in its stream. It applies the live stream to its old rows,
//! but answers no read from them. Meanwhile it walks a peer's change log through the gap, and takes the peer's
//! present row for each key that is named there. The tables that a peer [lends](crate::lender) are caught up in the same way.
//!
//! Invariant: a row in a gap's keys is right, unless the change log names its key between the gap's `from` and
//! `through`. So when `from` passes `through`, they all are, and the keys are held again.

use super::Store;
use crate::change_log;
use crate::engine::{Engine, Result, Snapshot};
use crate::fold::bring_up_to_date;
use crate::record::Record;
use protocol::message::probe::{Changed, Finding, LogPosition};
use protocol::{Attachment, Changes, Epoch, HashSet, Key, KeyRange, KeySet, Report, Topology};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::ControlFlow;

/// Looking at a key in the log costs about this many times less than fetching its row.
const LOG_KEYS_PER_ROW: usize = 32;
/// To empty a table takes a key in every bucket, none of which has a row to fetch. An answer has room for one table's.
const FREE_EMPTYINGS: usize = 256;
/// A report names no more ranges than this. Those that a peer can fill soon make room for the rest.
const MOST_REPORTED: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gap {
    pub keys: KeySet,
    pub from: LogPosition,
    pub through: Epoch,
}

/// They share no key with each other, nor with what is held.
#[derive(Default)]
pub struct Gaps {
    all: Vec<Gap>,
    keys: KeySet,
}

impl Gaps {
    pub fn new(mut all: Vec<Gap>) -> Gaps {
        all.retain(|gap| !gap.keys.is_empty());
        Gaps { keys: all.iter().flat_map(|gap| gap.keys.ranges()).cloned().collect(), all }
    }

    pub fn keys(&self) -> &KeySet {
        &self.keys
    }

    pub fn around(&self, key: &[u8]) -> Option<&Gap> {
        self.all.iter().find(|gap| gap.keys.around(key).is_some())
    }

    pub(super) fn without(&self, keys: &KeySet) -> Vec<Gap> {
        self.all.iter().map(|gap| Gap { keys: gap.keys.without(keys), ..gap.clone() }).collect()
    }
}

impl<E: Engine> Store<E> {
    pub fn gaps(&self) -> &Gaps {
        &self.gaps
    }

    /// Names the ranges whose first keys are not held. If all replicas lack those, there is nobody to fetch them from.
    pub fn missing_ranges(&self, topology: &Topology) -> impl Iterator<Item = (String, u64)> {
        let starts = self.replicas.iter().map(|replica| &replica.keys.start);
        let missing = starts.filter(|start| self.held.around(start).is_none()).take(MOST_REPORTED);
        missing.map(|start| (Report::missing_range(topology.ranges.get(start).1.id), 1))
    }

    pub(super) fn set_gaps(&mut self, gaps: Vec<Gap>) {
        self.gaps = Gaps::new(gaps);
        Record::Gaps.write(&[], &self.gaps.all, &mut self.index);
    }

    /// Goes on from `present` without having seen the epochs up to it.
    pub fn skip_to(&mut self, present: Epoch) -> Result<()> {
        assert!(self.applied < present, "a store at {} cannot skip to {present}", self.applied);
        let first_missed = Epoch(self.applied.0 + 1);
        let mut gaps = self.gaps.all.clone();
        gaps.iter_mut().for_each(|earlier| earlier.through = present);
        let keys = KeySet::clone(&self.held);
        gaps.push(Gap { keys, from: LogPosition::start_of(first_missed), through: present });
        self.set_gaps(gaps);
        self.settle_attached();
        self.stop_logging(&self.row_log.logged().clone());
        self.set_held(KeySet::default());
        for replica in &mut self.replicas {
            replica.digest = (present <= replica.since).then_some(0);
            replica.save(&mut self.index);
        }
        self.log.forget_through(present, &mut self.index);
        self.empty_ranges.forget_all();
        self.applied = present;
        self.index.enter(present);
        // Or the last version before the gap would pass for those within it.
        self.publish(first_missed)
    }

    /// Takes in a peer's tables, which have `keys` as they were at some epochs from `after` to the applied one. That
    /// makes a gap of them. Returns false if the engine would not take the tables.
    pub fn install_loan(&mut self, keys: KeyRange, file: E::File, after: Epoch) -> Result<bool> {
        let is_new = !self.held.overlaps(&keys) && !self.gaps.keys.overlaps(&keys);
        assert!(is_new && self.index.can_ingest(&keys), "the tables of {keys:?} come at the wrong time");
        if !self.engine.ingest_lent(file)? {
            return Ok(false);
        }
        self.index.note_ingested(std::slice::from_ref(&keys), &mut self.engine)?;
        let (keys, from) = (KeySet::from_iter([keys]), LogPosition::start_of(after.next()));
        self.set_gaps(
            self.gaps.all.iter().cloned().chain([Gap { keys, from, through: self.applied }]).collect(),
        );
        self.publish_between_epochs().map(|()| true)
    }

    /// Takes in a peer's answer about `gap`, given all that was applied after the epoch of that answer.
    pub fn narrow_gap(&mut self, gap: Gap, changed: Changed, missed: &[(Epoch, Changes)]) -> Result<()> {
        let keys = KeySet::from_iter(changed.keys).intersection(&gap.keys);
        assert!(gap.through <= self.applied, "{gap:?} ends after {}", self.applied);
        assert!(keys.without(self.gaps.keys()).is_empty(), "{keys:?} are caught up, and were in no gap");
        let emptied = KeySet::from_iter(changed.emptied).intersection(&keys);
        let named: HashSet<Key> = changed.rows.iter().map(|(key, _)| key.clone()).collect();
        let is_answered =
            |key: &[u8]| keys.around(key).is_some() && (named.contains(key) || emptied.around(key).is_some());
        let mut rows: BTreeMap<_, _> = changed.rows.into_iter().collect();
        bring_up_to_date(&mut rows, is_answered, missed)?;
        let stamp = self.index.next_stamp();
        emptied.ranges().iter().try_for_each(|keys| self.empty(keys, stamp))?;
        for (key, row) in rows.iter().filter(|(key, _)| is_answered(key)) {
            match row {
                Some(row) => self.index.put(key, row),
                None => self.index.delete(key),
            }
        }
        let mut gaps = self.gaps.without(&keys);
        match changed.rest {
            Some(from) => gaps.push(Gap { keys, from, through: gap.through }),
            None => self.set_held(self.held.union(&keys)),
        }
        self.set_gaps(gaps);
        self.publish_between_epochs()
    }

    /// Throws away the rows of these keys of a gap, which leaves them to be copied in full.
    pub fn abandon_gap(&mut self, keys: &KeySet) -> Result<()> {
        let abandoned = keys.intersection(self.gaps.keys());
        abandoned.ranges().iter().for_each(|keys| self.index.delete_range(keys));
        self.set_gaps(self.gaps.without(&abandoned));
        self.publish_between_epochs()
    }

    /// Answers a peer that has `gap`, with the rows as of `snapshot`. `None` if this node cannot say just now.
    pub fn changes_in(&self, gap: Gap, snapshot: Epoch, limit: PageLimit) -> Result<Option<Finding>> {
        let Some(version) = self.at(snapshot) else { return Ok(None) };
        let held = gap.keys.intersection(version.held);
        if held.is_empty() || snapshot < gap.through {
            return Ok(None);
        }
        let keys = held.intersection(&self.log.covered(gap.from.epoch));
        if keys.is_empty() {
            return Ok(Some(Finding::Forgotten(held.ranges().to_vec())));
        }
        let (named, rest) = named_in_log(&self.index.newest(), &gap, &keys, limit.rows)?;
        self.engine.prefetch(named.iter().map(|position| &position.key[..]));

        let mut changed = Changed { keys: keys.ranges().to_vec(), rest, ..Changed::default() };
        let (mut bytes, mut forgotten) = (0, Vec::new());
        for position in named {
            if bytes >= limit.bytes {
                changed.rest = Some(position);
                break;
            }
            if let Some(attached) = Attachment::named_by(&position.key) {
                forgotten.extend_from_slice(keys.within(Some(attached.keys)).ranges());
                continue;
            }
            for table in keys.within(KeyRange::emptied_by(&position.key)).ranges() {
                // A table that has been written since it was emptied is beyond this way of catching up.
                if !version.rows.first_keys(table, 1)?.is_empty() {
                    forgotten.push(table.clone());
                }
                changed.emptied.push(table.clone());
            }
            if keys.around(&position.key).is_some() && KeyRange::emptied_by(&position.key).is_none() {
                let row = version.rows.get(&position.key)?;
                bytes += position.key.len() + row.as_ref().map_or(0, |row| row.len());
                changed.rows.push((position.key, row));
            }
        }
        // A table has keys in every bucket, and each such answer costs the asker a pause.
        Ok(Some(if forgotten.is_empty() { Finding::Changed(changed) } else { Finding::Forgotten(forgotten) }))
    }
}

/// An answer ends once it has reached either.
#[derive(Clone, Copy)]
pub struct PageLimit {
    pub rows: usize,
    pub bytes: usize,
}

/// Where in the gap the log first names each of up to `most` rows that matter to `keys`, and where to go on.
fn named_in_log(
    log: &impl Snapshot,
    gap: &Gap,
    keys: &KeySet,
    most: usize,
) -> Result<(Vec<LogPosition>, Option<LogPosition>)> {
    let (mut named, mut distinct, mut seen, mut rest) = (Vec::new(), HashSet::<Key>::default(), 0, None);
    let mut emptyings = 0;
    change_log::walk(log, &gap.from, gap.through, |epoch, key| {
        if named.len() >= most + FREE_EMPTYINGS.min(emptyings) || seen >= most * LOG_KEYS_PER_ROW {
            rest = Some(LogPosition { epoch, key: key.into() });
            return ControlFlow::Break(());
        }
        seen += 1;
        let is_emptying = KeyRange::emptied_by(key).is_some();
        let is_attachment = Attachment::named_by(key).is_some();
        if (is_emptying || is_attachment || keys.around(key).is_some()) && distinct.insert(key.into()) {
            emptyings += usize::from(is_emptying);
            named.push(LogPosition { epoch, key: key.into() });
        }
        ControlFlow::Continue(())
    })?;
    Ok((named, rest))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::change_log::ChangeLog;
    use crate::engine::memory::{Disk, MemorySnapshot};
    use crate::index::{Index, Stamp};
    use protocol::{Change, Operation, TableId};
    use std::collections::BTreeSet;

    fn empty_index() -> Index<MemorySnapshot> {
        let mut index = Index::new(&crate::Config::default());
        index.open(Disk::default().open().commit().unwrap(), Stamp::default());
        index
    }

    #[test]
    fn an_emptied_table_fits_in_a_small_answer() {
        let keys =
            Vec::from_iter((0..=u8::MAX).map(|bucket| Key::to_empty(bucket, TableId::FIRST_FOR_USERS)));
        let delete = |key| Change { key, attempt: Default::default(), operation: Operation::Delete };
        let mut index = empty_index();
        ChangeLog::default().append(Epoch(1), &keys.iter().map(|key| delete(&key[..])).collect(), &mut index);
        let from = LogPosition { epoch: Epoch(1), key: Key::default() };
        let gap = Gap { keys: KeySet::from_iter([KeyRange::all()]), from, through: Epoch(1) };
        let (named, rest) = named_in_log(&index.at(Stamp::of(Epoch(1))), &gap, &gap.keys, 16).unwrap();
        assert_eq!((named.len(), rest.is_none()), (256, true));
    }

    #[test]
    fn pages_of_any_size_name_every_key_among_emptied_tables() {
        let (mut index, log, mut all) = (empty_index(), ChangeLog::default(), BTreeSet::new());
        for epoch in 1..=4 {
            let table = TableId(TableId::FIRST_FOR_USERS.0 + epoch);
            let emptyings = (0..=u8::MAX).map(|bucket| Key::to_empty(bucket, table));
            let rows = (0..=u8::MAX).step_by(7).map(|bucket| Key::new(bucket, TableId(table.0 + 1), b"row"));
            let keys = BTreeSet::from_iter(emptyings.chain(rows));
            let delete = |key| Change { key, attempt: Default::default(), operation: Operation::Delete };
            log.append(Epoch(epoch.into()), &keys.iter().map(|key| delete(&key[..])).collect(), &mut index);
            all.extend(keys);
        }
        let (log, keys) = (index.at(Stamp::of(Epoch(4))), KeySet::from_iter([KeyRange::all()]));
        for most in [1, 2, 16, 255, 256, 257, 512] {
            let (mut rest, mut found) = (Some(LogPosition::start_of(Epoch(1))), BTreeSet::new());
            while let Some(from) = rest {
                let gap = Gap { keys: keys.clone(), from, through: Epoch(4) };
                let (named, next) = named_in_log(&log, &gap, &keys, most).unwrap();
                assert!(named.iter().filter(|it| KeyRange::emptied_by(&it.key).is_none()).count() <= most);
                found.extend(named.into_iter().map(|position| position.key));
                rest = next;
            }
            assert!(found == all, "pages of {most} rows");
        }
    }
}
