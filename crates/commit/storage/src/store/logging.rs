//! The store's side of the [row log](crate::row_log): which keys are logged, and the rows that an epoch finds.

use super::Store;
use crate::engine::{Engine, Result, Snapshot};
use crate::record::Record;
use protocol::message::row_log::{LogPage, ReadLog};
use protocol::{Changes, Epoch, Key, KeySet};

impl<E: Engine> Store<E> {
    /// Only rows that are held are right. A range that is being copied is logged once all of it is there.
    /// Damage to a few keys must not end the logging of their range, since each replica may have some.
    pub(super) fn review_logged_keys(&mut self) {
        if self.row_log.is_wanted() {
            let ranges = self.replicas.iter().map(|replica| replica.keys.clone());
            let whole: KeySet = ranges.filter(|keys| self.held.covers(keys)).collect();
            let keys = whole.union(&self.row_log.logged().intersection(&self.held));
            self.row_log.follow(keys, self.applied, &mut self.engine);
        }
    }

    /// Must come before the epoch's first write.
    ///
    /// A deletion is a few bytes, however long its row, so nothing bounds the rows that an epoch finds. They are
    /// therefore committed in parts, ahead of the epoch. Nobody reads the log beyond what has been applied.
    pub(super) fn log_rows(&mut self, epoch: Epoch, changes: &Changes) -> Result<()> {
        let logged = changes.iter().filter(|change| self.row_log.takes(change));
        let uncached = logged.filter(|change| !self.cache.knows(change.key));
        self.engine.prefetch(uncached.map(|change| change.key));
        let newest = self.versions.back().expect("a store is loaded before it is used");
        let (rows, mut staged_bytes) = (self.cache.over(&newest.rows, epoch), 0);
        let write = |key: Key, entry: Changes| {
            self.engine.put(&key, entry.as_bytes());
            staged_bytes += entry.as_bytes().len();
            if staged_bytes >= self.logged_bytes_per_commit {
                Record::Applied.write(&[], &self.applied, &mut self.engine);
                self.engine.commit()?;
                staged_bytes = 0;
            }
            Ok(())
        };
        self.row_log.entries(epoch, changes, |key| rows.get(key), write)
    }

    /// Takes in a page of another node's log, which begins in epoch `first`.
    pub fn fill_row_log(&mut self, first: Epoch, page: &LogPage) -> Result<()> {
        if !self.row_log.is_wanted() {
            return Ok(());
        }
        let rows = self.commit()?;
        self.row_log.fill(first, page, &rows, &mut self.engine)?;
        self.publish_between_epochs()
    }

    /// `None` if this node has yet to get to where the question begins.
    pub fn read_row_log(
        &self,
        question: &ReadLog,
        through: Epoch,
        most_bytes: usize,
    ) -> Result<Option<LogPage>> {
        let through = through.min(self.applied);
        let rows = self.versions.back().filter(|_| question.from.epoch <= through);
        rows.map(|newest| self.row_log.read(&newest.rows, question, through, most_bytes)).transpose()
    }
}
