//! Work on one huge row, which another thread does while its epoch waits. To copy 40 MB takes tens of milliseconds.

use crate::engine::{Engine, Error, Result};
use protocol::Key;
use std::sync::mpsc::{Receiver, TryRecvError, sync_channel};

/// What is to be written.
pub enum Made {
    Row(Key, Option<Vec<u8>>),
    RowLogEntry(Key, Vec<u8>),
}

pub struct Job(Receiver<Result<Made>>);

impl Job {
    /// `make` must have dropped every snapshot by the time that it returns.
    pub fn start(engine: &impl Engine, make: impl FnOnce() -> Result<Made> + Send + 'static) -> Job {
        let (sender, receiver) = sync_channel(1);
        engine.read_from_disk(move || _ = sender.send(make()));
        Job(receiver)
    }

    pub fn poll(&self) -> Result<Option<Made>> {
        match self.0.try_recv() {
            Ok(made) => made.map(Some),
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Error::Failed("work on a huge row panicked".into())),
        }
    }

    /// Waits until it no longer reads the engine.
    pub fn abandon(self) {
        _ = self.0.recv();
    }
}
