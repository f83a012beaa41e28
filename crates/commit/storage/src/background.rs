//! Runs the pages of bulk scans on other threads: those of reports, dumps, index builds and copies.
//!
//! They read a version of the engine, which never changes, and not the cache. So they share nothing with the node's
//! own thread, which neither computes for them nor waits for the disk on their account.

use crate::engine::{Result, Snapshot};
use crate::reader::Asker;
use crate::scan::Cursor;
use crate::version::Version;
use protocol::KeyRange;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Waker;

/// What one job is to do.
pub struct PageWork<S> {
    pub asker: Asker,
    pub cursor: Cursor,
    pub version: Arc<Version<S>>,
    /// The version holds them all.
    pub keys: KeyRange,
    pub most_rows: usize,
    pub most_bytes: usize,
}

type Outcome = (Asker, Result<Cursor>);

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
    pub fn job<S: Snapshot>(&mut self, work: PageWork<S>, waker: Waker) -> impl FnOnce() + use<S> {
        self.running.push(work.asker);
        let outcomes = self.outcomes.0.clone();
        move || {
            let PageWork { asker, mut cursor, version, keys, most_rows, most_bytes } = work;
            let scanned = cursor.advance(&version.rows, &keys, most_rows, most_bytes, None);
            // Whoever has the outcome may close the engine.
            drop(version);
            _ = outcomes.send((asker, scanned.map(|()| cursor)));
            waker.wake();
        }
    }

    pub fn poll(&mut self) -> Option<Outcome> {
        self.running.first()?;
        let outcome = self.outcomes.1.try_recv().ok()?;
        self.running.retain(|asker| *asker != outcome.0);
        Some(outcome)
    }

    /// Waits until no job has a version open. Their readers will ask again.
    pub fn abandon_all(&mut self) {
        self.outcomes.1.iter().take(self.running.drain(..).len()).for_each(drop);
    }
}
