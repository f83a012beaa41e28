//! Gathers the pages of a long copy into a sorted file, on a background thread.
//!
//! The engine takes such a file in whole, as a rule at its last level. So the rows pass neither the node's own thread,
//! nor a write buffer, nor the compactions that would follow.

use crate::engine::{Engine, Error, Result, SortedFile};
use bytes::Bytes;
use protocol::{Key, KeyRange};
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::task::Waker;

/// A file in the making. It has all the rows from its first key up to `end`, as of one epoch.
pub struct Gathering<F> {
    pub end: Key,
    pub rows_bytes: usize,
    /// No more will be added.
    pub is_closed: bool,
    state: State<F>,
}

enum State<F> {
    Idle(F),
    /// A job has the file, and will send it back.
    Busy(Receiver<Result<F>>),
}

impl<F: SortedFile> Gathering<F> {
    pub fn new(file: F, start: Key) -> Gathering<F> {
        Gathering { end: start, rows_bytes: 0, is_closed: false, state: State::Idle(file) }
    }

    pub fn is_busy(&self) -> bool {
        matches!(self.state, State::Busy(_))
    }

    /// Adds all the rows of `keys`, which come next, unless they make no sense. It must not be busy.
    pub fn add(&mut self, rows: Vec<(Key, Bytes)>, keys: KeyRange, engine: &impl Engine, waker: &Waker) {
        let are_inside = [rows.first(), rows.last()].into_iter().flatten().all(|(key, _)| keys.contains(key));
        if keys.is_empty() || !are_inside || !rows.is_sorted_by(|left, right| left.0 < right.0) {
            return;
        }
        self.end = keys.end;
        self.rows_bytes += rows.iter().map(|(key, row)| key.len() + row.len()).sum::<usize>();
        if !rows.is_empty() {
            self.start_job(move |file| file.append(&rows), engine, waker);
        }
    }

    /// Starts to make the file complete and durable. It must not be busy.
    pub fn close(&mut self, engine: &impl Engine, waker: &Waker) {
        self.is_closed = true;
        if self.rows_bytes > 0 {
            self.start_job(F::finish, engine, waker);
        }
    }

    fn start_job(
        &mut self,
        work: impl FnOnce(&mut F) -> Result<()> + Send + 'static,
        engine: &impl Engine,
        waker: &Waker,
    ) {
        let ((sender, receiver), waker) = (channel(), waker.clone());
        let State::Idle(mut file) = std::mem::replace(&mut self.state, State::Busy(receiver)) else {
            panic!("a second job for the file that ends at {:?}", self.end);
        };
        engine.run_in_background(move || {
            _ = sender.send(work(&mut file).map(|()| file));
            waker.wake();
        });
    }

    /// Takes the file back if its job has ended.
    pub fn poll(&mut self) -> Result<()> {
        let State::Busy(receiver) = &self.state else { return Ok(()) };
        match receiver.try_recv() {
            Ok(file) => self.state = State::Idle(file?),
            Err(TryRecvError::Empty) => {}
            Err(TryRecvError::Disconnected) => return Err(Error::Failed("writing a file panicked".into())),
        }
        Ok(())
    }

    /// The file, which must be closed and not busy. `None` if it got no rows.
    pub fn into_file(self) -> Option<F> {
        let (State::Idle(file), true) = (self.state, self.is_closed) else {
            panic!("the file that ends at {:?} is not finished", self.end);
        };
        (self.rows_bytes > 0).then_some(file)
    }
}
