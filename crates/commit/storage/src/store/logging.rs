//! The store's side of the [row log](crate::row_log): which keys are logged, and the rows that an epoch finds.

use super::Store;
use crate::engine::{Engine, Result, Snapshot};
use protocol::message::row_log::{LogPage, ReadLog};
use protocol::{Changes, Epoch};

impl<E: Engine> Store<E> {
    /// Only rows that are held are right. A range that is being copied is logged once all of it is there.
    pub(super) fn review_logged_keys(&mut self) {
        if self.row_log.is_wanted() {
            let ranges = self.replicas.iter().map(|replica| replica.keys.clone());
            let keys = ranges.filter(|keys| self.held.covers(keys)).collect();
            self.row_log.follow(keys, self.applied, &mut self.engine);
        }
    }

    /// Must come before the epoch's first write.
    pub(super) fn log_rows(&mut self, epoch: Epoch, changes: &Changes) -> Result<()> {
        let logged = changes.iter().filter(|change| self.row_log.takes(change));
        let uncached = logged.filter(|change| !self.cache.knows(change.key));
        self.engine.prefetch(uncached.map(|change| change.key));
        let rows = self.cache.over(self.newest(), epoch);
        for (key, entry) in self.row_log.entries(epoch, changes, |key| rows.get(key))? {
            self.engine.put(&key, entry.as_bytes());
        }
        Ok(())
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
