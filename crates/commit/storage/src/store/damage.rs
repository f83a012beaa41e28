//! The store's part in the repair of a damaged file.
//!
//! It takes two steps. The first gives up only the keys that cannot be read, so it destroys nothing. The second
//! deletes the rest of the file, and waits until the [quarantine](crate::quarantine) has found another copy.
//! After each step the store has to be loaded again, and all that it then finds is durable.

use super::Store;
use super::salvage::Salvage;
use crate::engine::{Complaint, Engine, Error, Result};
use crate::record::Record;
use protocol::{Epoch, Key, KeyRange, KeySet};
use std::collections::BTreeSet;

impl<E: Engine> Store<E> {
    /// Stops holding the keys that `complaint` shows to be unreadable. Returns the keys of the damaged file, unless that
    /// was a saved snapshot's. Fails as corrupt if the bookkeeping is unreadable too.
    pub fn fence_off(&mut self, complaint: &Complaint) -> Result<Option<KeyRange>> {
        let unflushed = self.unload();
        let damage = self.engine.locate_damage(complaint)?;
        unflushed.salvage(self.engine.batch_writer())?;
        if let Some(damage) = &damage {
            if !self.load()? {
                return Err(Error::corrupt("its bookkeeping is missing"));
            }
            damage.fences.iter().try_for_each(|keys| self.put_up_fence(keys, &damage.seams))?;
            self.unload().salvage(self.engine.batch_writer())?;
        }
        self.engine.flush_and_wait()?;
        Ok(damage.map(|damage| damage.file))
    }

    /// Whether all of the store has to go with the file that has these keys.
    pub fn is_lost_with(file: &KeyRange) -> bool {
        file.intersection(&Record::all_but_log()).is_some()
    }

    /// Whether any of the row log has to go with the file that has these keys.
    pub fn loses_row_log_with(file: &KeyRange) -> bool {
        Self::is_lost_with(file) || Record::RowLog.epochs_among(file).is_some()
    }

    /// The keys whose rows or row log would be lost with these files.
    pub fn keys_lost_with(&self, files: &[KeyRange]) -> KeySet {
        let stored = self.held.union(self.gaps.keys());
        let has_row_log = |file| self.row_log.is_wanted() && Self::loses_row_log_with(file);
        match files.iter().any(|file| Self::is_lost_with(file) || has_row_log(file)) {
            true => stored,
            false => stored.intersection(&files.iter().cloned().collect()),
        }
    }

    /// Deletes these damaged files, with the rows that are still readable in them.
    pub fn discard_files(&mut self, files: &[KeyRange]) -> Result<()> {
        if files.iter().any(Self::is_lost_with) {
            return self.erase();
        }
        for file in files {
            self.index.delete_range(file);
            self.give_up(file);
        }
        self.index.commit();
        self.unload().salvage(self.engine.batch_writer())?;
        self.engine.excise(files)
    }

    /// Starts again with an empty store, and keeps the old one's files.
    pub fn set_aside(&mut self) -> Result<()> {
        self.unload();
        self.lost_before = Epoch(0);
        self.engine.set_aside()
    }

    /// Deletes `keys`, so that reads pass over the damage among them, and writes again all that could be read there.
    fn put_up_fence(&mut self, keys: &KeyRange, seams: &BTreeSet<Key>) -> Result<()> {
        let Salvage { rows, unreadable } = Salvage::of(&self.index.newest(), keys, seams)?;
        if unreadable.iter().any(Self::is_lost_with) {
            return Err(Error::corrupt("its bookkeeping is unreadable"));
        }
        self.index.delete_range(keys);
        rows.into_iter().for_each(|(key, row)| self.index.put_uncached(&key, row));
        unreadable.iter().for_each(|keys| self.give_up(keys));
        self.index.commit();
        Ok(())
    }

    /// Records that it no longer has the rows and the entries of logs among `keys`.
    fn give_up(&mut self, keys: &KeyRange) {
        let rows = KeySet::from_iter([keys.clone()]);
        self.set_held(self.held.without(&rows));
        self.set_gaps(self.gaps.without(&rows));
        if let Some(epochs) = Record::Log.epochs_among(keys) {
            self.log.forget_through(self.applied.min(*epochs.end()), &mut self.index);
        }
        self.row_log.discard(keys, self.applied, &mut self.index);
    }
}
