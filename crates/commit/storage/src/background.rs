//! Runs reads on other threads: the pages of bulk scans, and short reads that have to wait for the disk.
//!
//! They read a version of the engine, which never changes, and not the cache. So they share nothing with the node's
//! own thread, which neither computes for them nor waits for the disk on their account.

use crate::engine::{Result, Snapshot};
use crate::reader::Asker;
use crate::scan::Cursor;
use crate::version::Version;
use bytes::Bytes;
use protocol::{Key, KeyRange};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::Waker;

/// What one job is to read. Its version holds all the keys.
pub enum Work {
    Row(Key),
    Page { cursor: Box<Cursor>, keys: KeyRange, most_rows: usize, most_bytes: usize },
}

/// What a job has read.
pub enum Done {
    Row(Option<Bytes>),
    Page(Cursor),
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
    pub fn job<S: Snapshot>(
        &mut self,
        asker: Asker,
        work: Work,
        version: Arc<Version<S>>,
        waker: Waker,
    ) -> impl FnOnce() + use<S> {
        self.running.push(asker);
        let outcomes = self.outcomes.0.clone();
        move || {
            let done = match work {
                Work::Row(key) => version.rows.get(&key).map(Done::Row),
                Work::Page { mut cursor, keys, most_rows, most_bytes } => cursor
                    .advance(&version.rows, &keys, most_rows, most_bytes, None)
                    .map(|()| Done::Page(*cursor)),
            };
            // Whoever has the outcome may close the engine.
            drop(version);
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
