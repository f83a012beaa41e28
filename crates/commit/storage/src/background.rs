//! Runs reads on other threads: the pages of bulk scans, and short reads that have to wait for the disk.
//!
//! They read what has been flushed, which never changes, and a copy of the rest. So they share nothing with the node's
//! own thread, which neither computes for them nor waits for the disk on their account.

use crate::engine::{Delay, Effort, Result, Snapshot};
use crate::index::{Excerpt, Stored};
use crate::reader::Asker;
use crate::row_log::PageReader;
use crate::scan::Cursor;
use crate::store::{PageLimit, View};
use bytes::Bytes;
use protocol::Key;
use protocol::message::probe::Finding;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Waker;

/// What one job is to read.
pub enum Work<S> {
    Row(Key, Stored<S>),
    RowLog(Box<PageReader>, Excerpt<S>),
    Page { cursor: Box<Cursor>, rows: Excerpt<S>, most: PageLimit, effort: Effort },
}

impl<S: Snapshot> Work<S> {
    /// The `view` must hold the keys that `cursor` comes to next.
    pub fn page(cursor: Box<Cursor>, view: &View<S>, most: PageLimit, effort: Effort) -> Work<S> {
        Work::Page { rows: cursor.excerpt(view, most), cursor, most, effort }
    }
}

/// What a job has read.
pub enum Done {
    Row(Option<Bytes>),
    Finding(Option<Finding>),
    /// With the reason, if it has stopped short.
    Page(Box<Cursor>, Option<Delay>),
}

type Outcome = (Asker, Result<Done>);

/// The jobs that are under way. The reader starts no more than the threads will soon get to.
pub struct Background {
    running: Vec<Asker>,
    outcomes: (Sender<Outcome>, Receiver<Outcome>),
}

impl Default for Background {
    fn default() -> Background {
        Background { running: Vec::new(), outcomes: channel() }
    }
}

impl Background {
    pub fn running(&self) -> &[Asker] {
        &self.running
    }

    /// A job that must be run, and which wakes the node when it has ended.
    pub fn job<S: Snapshot>(&mut self, asker: Asker, work: Work<S>, waker: Waker) -> impl FnOnce() + use<S> {
        self.running.push(asker);
        let outcomes = self.outcomes.0.clone();
        move || {
            // The rows are dropped first, because whoever has the outcome may close the engine.
            let done = match work {
                Work::Row(key, rows) => rows.get(&key).map(Done::Row),
                Work::RowLog(reader, rows) => reader
                    .read(&rows, &rows.keys.end, Effort::Any)
                    .map(|page| Done::Finding(page.map(Finding::RowLog))),
                Work::Page { mut cursor, rows, most, effort } => {
                    cursor.advance_through(&rows, most, effort).map(|delay| Done::Page(cursor, delay))
                }
            };
            _ = outcomes.send((asker, done));
            waker.wake();
        }
    }

    pub fn poll(&mut self) -> Option<Outcome> {
        self.running.first()?;
        let outcome = self.outcomes.1.try_recv().ok()?;
        let place = self.running.iter().position(|asker| *asker == outcome.0);
        self.running.remove(place.expect("an outcome is of a job that was running"));
        Some(outcome)
    }

    /// Waits until no job has a version open. Their readers will ask again.
    pub fn abandon_all(&mut self) {
        self.outcomes.1.iter().take(self.running.drain(..).len()).for_each(drop);
    }
}
