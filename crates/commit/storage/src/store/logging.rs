//! The store's side of the [row log](crate::row_log): which keys are logged, and the rows that an epoch finds.

use super::Store;
use super::job::{Job, Made};
use crate::engine::{Effort, Engine, Error, Result, Snapshot};
use crate::fold::runs;
use crate::row_log::PageReader;
use protocol::message::row_log::{LogPage, ReadLog};
use protocol::{Changes, Epoch, Key, KeySet, limits};

impl<E: Engine> Store<E> {
    /// A range that is being copied is logged once all of it is there. Keys that are logged stay so when their rows are
    /// missing, as after damage or a file that has not come, since every replica may be missing them.
    pub(super) fn review_logged_keys(&mut self) {
        if self.row_log.is_wanted() {
            let ranges = self.replicas.iter().map(|replica| replica.keys.clone());
            let whole: KeySet = ranges.filter(|keys| self.held.covers(keys)).collect();
            let keys = whole.union(&self.row_log.logged().intersection(&self.assigned()));
            self.row_log.follow(keys, self.applied, &mut self.index);
        }
        self.logged_without_rows = self.row_log.logged().without(&self.held);
    }

    /// Ends the log of `keys` with the epoch that has been applied.
    pub(super) fn stop_logging(&mut self, keys: &KeySet) {
        self.row_log.follow(self.row_log.logged().without(keys), self.applied, &mut self.index);
        self.logged_without_rows = self.logged_without_rows.without(keys);
    }

    /// A change is logged with the row that it finds, and only rows that are held are right.
    fn stop_logging_where_rows_are_needed(&mut self, changes: &Changes) {
        if !self.logged_without_rows.is_empty() {
            let taken = changes.iter().filter(|change| self.row_log.takes(change));
            let needed = taken.filter_map(|change| self.logged_without_rows.around(change.key).cloned());
            self.stop_logging(&needed.collect());
        }
    }

    /// Logs the first of these changes of the next epoch. Returns the offset of the first that is left.
    ///
    /// A deletion is a few bytes, however long its row, so nothing bounds the rows that an epoch finds. They are
    /// therefore committed in parts, ahead of the epoch. Nobody reads the log beyond what has been applied.
    pub(super) fn log_rows(&mut self, epoch: Epoch, changes: &Changes) -> Result<usize> {
        self.stop_logging_where_rows_are_needed(changes);
        let logged = changes.iter().filter(|change| self.row_log.takes(change)).take(limits::KEYS_PER_TURN);
        let uncached = logged.filter(|change| !self.index.knows(change.key));
        self.engine.prefetch(uncached.map(|change| change.key));
        let logged = self.row_log.append(epoch, changes, self.config.page_bytes, &mut self.index)?;
        self.index.commit();
        let Some((offsets, key, _)) = runs(changes, |key| key).next().filter(|_| logged == 0) else {
            return Ok(logged);
        };
        let (rows, make) =
            (self.index.newest(), self.row_log.long_entry(epoch, changes.between(offsets.clone())));
        let (found, stored, key) = (rows.get_with(key, Effort::Disk), rows.stored(), Key::from(key));
        self.job = Some(Job::start(&self.engine, move || {
            let (name, entry) =
                make(if let Err(Error::Slow(_)) = found { stored.get(&key)? } else { found? });
            Ok(Made::RowLogEntry(name, entry))
        }));
        Ok(offsets.end)
    }

    /// Takes in a page of another node's log, which begins in epoch `first`.
    pub fn fill_row_log(&mut self, first: Epoch, page: &LogPage) -> Result<()> {
        if !self.row_log.is_wanted() {
            return Ok(());
        }
        self.row_log.fill(first, page, &mut self.index)?;
        self.publish_between_epochs()
    }

    /// `None` if this node has yet to get to where the question begins.
    pub fn row_log_reader(
        &self,
        question: &ReadLog,
        through: Epoch,
        most_bytes: usize,
    ) -> Option<PageReader> {
        let through = through.min(self.applied);
        let has_reached = self.has_begun() && question.from.epoch <= through;
        has_reached.then(|| self.row_log.reader(question, through, most_bytes))
    }
}
