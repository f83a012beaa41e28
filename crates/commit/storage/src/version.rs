//! The store as of one epoch, and how a later copy of the store is taken back to it.

use crate::change_log::{self, ChangeLog};
use crate::engine::{Engine, Error, Result, Snapshot, Walk};
use crate::record::Record;
use crate::store::Unsettled;
use protocol::message::probe::LogPosition;
use protocol::{Attachment, Epoch, HashMap, HashSet, Key, KeyRange, KeySet, limits};
use std::collections::BTreeSet;
use std::ops::ControlFlow::{Break, Continue};

/// So many different keys are gathered from the log at once. A row that keeps changing is read once for all of them.
const GATHERED_KEYS: usize = limits::LONG_QUEUE;
/// Rewinding commits after about this much, which bounds its memory.
const REWOUND_BYTES_PER_COMMIT: usize = limits::BYTES_PER_TURN;

/// The store as of one epoch, for any thread.
pub struct Version<S> {
    pub rows: S,
    pub held: KeySet,
}

impl<S: Snapshot> Version<S> {
    /// Makes `fork`, which is a copy of the store at some later time, the same as this version for every key
    /// that this version holds. The work is in proportion to what has changed since `epoch`.
    ///
    /// Where a table's bucket was empty, no more than `most_deleted_singly` of its rows are deleted one by one. Every
    /// bulk load needs that, since its own transaction keeps a snapshot from before it.
    pub fn rewind(&self, epoch: Epoch, most_deleted_singly: usize, fork: &mut impl Engine) -> Result<()> {
        let later = fork.commit()?;
        let log = ChangeLog::load(&later)?;
        if log.start() >= epoch {
            return Err(Error::Failed(format!("the change log no longer reaches back to {epoch}")));
        }
        // The log does not tell of the deletion of a range that has moved away.
        let moved = self.held.without(&log.covered(epoch));
        moved.ranges().iter().try_for_each(|keys| self.restore(keys, &later, fork))?;
        // Nor does it yet tell of files whose epoch had begun.
        let unsettled = self.held.without(&moved).intersection(&Unsettled::read(&later)?.keys());
        unsettled.ranges().iter().try_for_each(|keys| self.restore(keys, &later, fork))?;

        let (mut deletions, mut wiped) = (HashMap::<Key, usize>::default(), HashSet::<Key>::default());
        // The buckets of tables in which this version has no row, so that none is looked for.
        let mut empty = HashSet::<Key>::default();
        let mut next = Some(LogPosition::start_of(Epoch(epoch.0 + 1)));
        while let Some(from) = next.take() {
            let (mut changed, mut key_bytes) = (BTreeSet::new(), 0);
            change_log::walk(&later, &from, Epoch(u64::MAX), |epoch, key| {
                if changed.len() == GATHERED_KEYS || key_bytes >= REWOUND_BYTES_PER_COMMIT {
                    next = Some(LogPosition { epoch, key: key.into() });
                    return Break(());
                }
                if !wiped.contains(table_prefix(key)) && changed.insert(Key::from(key)) {
                    key_bytes += key.len();
                }
                Continue(())
            })?;
            let mut bytes = 0;
            for key in changed {
                if wiped.contains(table_prefix(&key)) {
                    continue;
                }
                for table in self.held.within(KeyRange::emptied_by(&key)).ranges() {
                    self.restore(table, &later, fork)?;
                }
                if let Some(attached) = Attachment::named_by(&key) {
                    let replaced = self.held.within(Some(attached.keys));
                    replaced.ranges().iter().try_for_each(|keys| self.restore(keys, &later, fork))?;
                    continue;
                }
                if !empty.contains(table_prefix(&key))
                    && let Some(row) = self.rows.get(&key)?
                {
                    fork.put(&key, &row);
                    bytes += row.len();
                    if bytes >= REWOUND_BYTES_PER_COMMIT {
                        fork.commit()?;
                        bytes = 0;
                    }
                    continue;
                }
                fork.delete(&key);
                let prefix = Key::from(table_prefix(&key));
                let count = deletions.entry(prefix.clone()).or_default();
                *count += 1;
                let table = KeyRange::with_prefix(prefix.clone());
                if *count == most_deleted_singly.min(1) + 1 && self.rows.first_keys(&table, 1)?.is_empty() {
                    empty.insert(prefix.clone());
                }
                if *count > most_deleted_singly
                    && empty.contains(&prefix)
                    && KeyRange::emptied_by(&key).is_none()
                {
                    fork.delete_range(&table);
                    wiped.insert(prefix);
                }
            }
            fork.commit()?;
        }
        self.restore(&Record::all_but_log(), &later, fork)?;
        fork.commit().map(drop)
    }

    /// Gives `fork` this version's rows for `keys`, in place of those that it had `later`. The caller commits.
    fn restore(&self, keys: &KeyRange, later: &impl Snapshot, fork: &mut impl Engine) -> Result<()> {
        if !later.first_keys(keys, 1)?.is_empty() {
            fork.delete_range(keys);
        }
        let mut next = Some(keys.start.clone());
        while let Some(start) = next.take() {
            let (rest, mut bytes) = (KeyRange { start, end: keys.end.clone() }, 0);
            self.rows.scan(&rest, Walk::BULK, |key, row| {
                if bytes >= REWOUND_BYTES_PER_COMMIT {
                    next = Some(key.into());
                    return Break(());
                }
                bytes += key.len() + row.len();
                fork.put(key, row);
                Continue(())
            })?;
            if bytes > 0 {
                fork.commit()?;
            }
        }
        Ok(())
    }
}

/// What all keys of the same table and bucket begin with.
pub fn table_prefix(key: &[u8]) -> &[u8] {
    key.get(..Key::PREFIX_LENGTH).unwrap_or(key)
}
