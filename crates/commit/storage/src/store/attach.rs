//! Puts the rows of [attached](protocol::Attachment) files in place, just before the other changes of their epoch.
//!
//! The engine takes a file in at once and for good, whatever epoch the store has reached on disk. So a flush comes first, which
//! does two things. It records the keys as [`Unsettled`], so that a start deletes whatever they have.
//! And it moves every earlier epoch to the index's history, which reads the engine as it was without the file.
//!
//! Invariant: a commit that is from before a file's epoch, and may have its rows, lists their keys as unsettled.

use super::Store;
use crate::engine::{Engine, Result, Snapshot};
use crate::record::Record;
use protocol::{Attachment, Epoch, FileId, KeyRange, KeySet};
use serde::{Deserialize, Serialize};

/// The suffix of [`Record::Held`] under which they are kept, while there are any.
const UNSETTLED: &[u8] = b"unsettled";

/// The keys of attachments whose epoch has begun and not ended.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Unsettled {
    /// They had no rows, so they stay held.
    were_empty: KeySet,
    /// The others are recorded as not held, since their old rows are gone.
    pub(super) replaced: KeySet,
}

/// What an epoch attaches, until the engine has taken it in.
pub struct Attaching {
    epoch: Epoch,
    files: Vec<(KeyRange, FileId)>,
    /// The keys whose files have not come.
    lacking: KeySet,
    /// How many of the store's commits must be durable before the files go in.
    pub commits: u64,
}

impl Unsettled {
    pub fn read(rows: &impl Snapshot) -> Result<Unsettled> {
        Ok(Record::Held.read(UNSETTLED, rows)?.unwrap_or_default())
    }

    pub fn keys(&self) -> KeySet {
        self.were_empty.union(&self.replaced)
    }

    /// Deletes what files have left among keys that count as held, before anybody reads them. Returns the rows afterwards.
    pub fn clear<E: Engine>(&self, rows: E::Snapshot, engine: &mut E) -> Result<E::Snapshot> {
        if self.were_empty.is_empty() {
            return Ok(rows);
        }
        self.were_empty.ranges().iter().for_each(|keys| engine.delete_range(keys));
        let rows = engine.commit()?;
        engine.flush_and_wait().map(|()| rows)
    }
}

impl<E: Engine> Store<E> {
    /// Begins `epoch`, by taking away all that the attachments replace.
    pub fn begin_attaching(
        &mut self,
        epoch: Epoch,
        attachments: Vec<Attachment>,
        mut has_file: impl FnMut(FileId) -> bool,
    ) -> Result<()> {
        let (last_without, assigned) = (Epoch(epoch.0 - 1), self.assigned());
        if self.applied < last_without {
            self.index.enter(last_without);
            self.index.commit();
        }
        let (mut files, mut lacking, mut unsettled) = (Vec::new(), KeySet::default(), Unsettled::default());
        for Attachment { keys, file } in attachments {
            let file = file.map(|id| (id, has_file(id)));
            if !assigned.overlaps(&keys) {
                continue;
            }
            // A needless deletion would keep the file from the engine's last level.
            if self.index.has_entries(&keys) || !self.index.newest().first_keys(&keys, 1)?.is_empty() {
                self.index.delete_range(&keys);
            } else {
                unsettled.were_empty = unsettled.were_empty.union(&self.held.within(Some(keys.clone())));
            }
            unsettled.replaced = unsettled.replaced.with(keys.clone()).without(&unsettled.were_empty);
            match file {
                Some((id, true)) => files.push((keys, id)),
                Some((_, false)) => lacking = lacking.with(keys),
                None => {}
            }
        }
        self.is_amid_epoch = true;
        self.set_gaps(self.gaps.without(&unsettled.keys()));
        self.set_unsettled(unsettled);
        self.commit(epoch);
        let commits = if files.is_empty() && lacking.is_empty() { 0 } else { self.commits };
        self.attaching = Some(Attaching { epoch, files, lacking, commits });
        Ok(())
    }

    /// Returns false if it has to wait: for the engine, or because only the first `durable_commits` would survive a crash.
    pub fn finish_attaching(&mut self, durable_commits: u64) -> Result<bool> {
        let it = self.attaching.as_mut().expect("an epoch has begun to attach");
        // The rows of a file that has not come may be copied as a file too, which earlier epochs must not see either.
        if it.files.is_empty() && durable_commits < it.commits {
            return Ok(false);
        }
        if !it.files.is_empty() {
            if !self.index.is_ingesting() {
                if it.commits <= durable_commits
                    && it.files.iter().all(|(keys, _)| self.index.can_ingest(keys))
                {
                    self.index
                        .start_ingesting(it.files.iter().map(|(_, id)| *id).collect(), &mut self.engine)?;
                }
                return Ok(false);
            }
            let keys = KeySet::from_iter(it.files.iter().map(|(keys, _)| keys.clone()));
            match self.index.poll_ingesting(&keys, &mut self.engine)? {
                None => return Ok(false),
                Some(Ok(())) => self.attached_files += it.files.len() as u64,
                // The files themselves may have been damaged. If the store is, others will find that out.
                Some(Err(error)) => {
                    tracing::error!(%error, "cannot take in attached files");
                    keys.ranges().iter().for_each(|keys| self.index.delete_range(keys));
                    it.lacking = it.lacking.union(&keys);
                }
            }
        }
        let Attaching { epoch, lacking, .. } = self.attaching.take().expect("it has just been looked at");
        // A range may have been split, and a part moved away, since the file was sent.
        let (assigned, attached) = (self.assigned(), self.unsettled.keys());
        attached.without(&assigned).ranges().iter().for_each(|keys| self.index.delete_range(keys));
        if !lacking.is_empty() {
            tracing::warn!(keys = ?lacking.ranges(), "a file has not come, so its rows are copied from other replicas");
        }
        self.empty_ranges.forget_all();
        self.forget_unsettled(&lacking);
        self.set_held(self.held.union(&attached.intersection(&assigned)).without(&lacking));
        self.publish(epoch)?;
        Ok(true)
    }

    /// Whether the epoch that is being applied attaches any of these keys.
    pub fn is_attaching(&self, keys: &KeyRange) -> bool {
        self.unsettled.keys().overlaps(keys)
    }

    /// For keys that have got their rows, or must get them in some other way.
    pub(super) fn forget_unsettled(&mut self, keys: &KeySet) {
        let Unsettled { were_empty, replaced } = &self.unsettled;
        self.set_unsettled(Unsettled {
            were_empty: were_empty.without(keys),
            replaced: replaced.without(keys),
        });
    }

    /// To be called in the commit that ends an epoch, and when epochs are skipped.
    pub(super) fn settle_attached(&mut self) {
        self.set_unsettled(Unsettled::default());
    }

    fn set_unsettled(&mut self, unsettled: Unsettled) {
        if self.unsettled == unsettled {
            return;
        }
        match unsettled == Unsettled::default() {
            true => self.index.delete(&Record::Held.key(UNSETTLED)),
            false => Record::Held.write(UNSETTLED, &unsettled, &mut self.index),
        }
        self.unsettled = unsettled;
        self.record_held();
    }
}
