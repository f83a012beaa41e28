//! Puts the rows of [attached](protocol::Attachment) files in place, just before the other changes of their epoch.
//!
//! The engine takes a file in at once and for good, whatever epoch the store has reached on disk. So a flush comes first, which
//! does two things. It records the keys as not held, and a crash therefore leaves only stray rows, which are deleted.
//! And it moves every earlier epoch to the index's history, which reads the engine as it was without the file.
//!
//! Invariant: no commit that may have a file's rows, and is from before its epoch, says that their keys are held.

use super::Store;
use crate::engine::{Engine, Result, Snapshot};
use protocol::{Attachment, Epoch, FileId, KeyRange, KeySet};

/// What an epoch attaches, while it waits for that flush.
pub struct Attaching<F> {
    epoch: Epoch,
    files: Vec<(KeyRange, F)>,
    /// The keys whose files have not come.
    lacking: KeySet,
    /// How many of the store's commits must be durable before the files go in.
    pub commits: u64,
}

impl<E: Engine> Store<E> {
    /// Begins `epoch`, by taking away all that the attachments replace.
    pub fn begin_attaching(
        &mut self,
        epoch: Epoch,
        attachments: Vec<Attachment>,
        mut take_file: impl FnMut(FileId) -> Option<E::File>,
    ) -> Result<()> {
        let (last_without, assigned) = (Epoch(epoch.0 - 1), self.assigned());
        if self.applied < last_without {
            self.index.enter(last_without);
            self.index.commit();
        }
        let (mut files, mut lacking) = (Vec::new(), KeySet::default());
        for Attachment { keys, file } in attachments {
            let file = file.map(&mut take_file);
            if !assigned.overlaps(&keys) {
                continue;
            }
            // A needless deletion would keep the file from the engine's last level.
            if self.index.has_entries(&keys) || !self.index.newest().first_keys(&keys, 1)?.is_empty() {
                self.index.delete_range(&keys);
            }
            self.unsettled = self.unsettled.with(keys.clone());
            match file {
                Some(Some(file)) => files.push((keys, file)),
                Some(None) => lacking = lacking.with(keys),
                None => {}
            }
        }
        self.is_amid_epoch = true;
        self.record_held();
        self.set_gaps(self.gaps.without(&self.unsettled));
        self.commit(epoch);
        let commits = if files.is_empty() { 0 } else { self.commits };
        self.attaching = Some(Attaching { epoch, files, lacking, commits });
        Ok(())
    }

    /// Returns false if it has to wait, since only the first `durable_commits` would survive a crash.
    pub fn finish_attaching(&mut self, durable_commits: u64) -> Result<bool> {
        let index = &self.index;
        let is_ready = |it: &mut Attaching<_>| {
            it.commits <= durable_commits && it.files.iter().all(|(keys, _)| index.can_ingest(keys))
        };
        let Some(Attaching { epoch, files, lacking, .. }) = self.attaching.take_if(is_ready) else {
            return Ok(false);
        };
        for (keys, file) in files {
            self.index.ingest(&keys, file, &mut self.engine)?;
            self.attached_files += 1;
        }
        // A range may have been split, and a part moved away, since the file was sent.
        let assigned = self.assigned();
        self.unsettled.without(&assigned).ranges().iter().for_each(|keys| self.index.delete_range(keys));
        if !lacking.is_empty() {
            tracing::warn!(keys = ?lacking.ranges(), "a file has not come, so its rows are copied from other replicas");
        }
        self.empty_ranges.forget_all();
        self.set_held(self.held.union(&self.unsettled.intersection(&assigned)).without(&lacking));
        self.publish(epoch)?;
        Ok(true)
    }

    /// To be called in the commit that ends an epoch.
    pub(super) fn settle_attached(&mut self) {
        if !std::mem::take(&mut self.unsettled).is_empty() {
            self.record_held();
        }
    }
}
