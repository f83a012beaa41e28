//! Keeps the sorted files that builders send, until the stream [attaches](protocol::Attachment) them.
//!
//! Invariant: only a whole file that has passed its checksum is handed on. None outlasts the process, and none has to:
//! its builder keeps the source until enough replicas have the attached rows on disk.

use crate::engine::{Engine, Error, Result, SortedFile};
use protocol::message::probe::{FilePiece, Finding, ProbeReply};
use protocol::{Context, FileId, NodeId, Time, limits};
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::Duration;
use xxhash_rust::xxh3::Xxh3;

/// Further files are refused.
const MOST_FILES: usize = limits::SHORT_QUEUE;

struct Partial<F> {
    file: F,
    hasher: Box<Xxh3>,
    bytes: u64,
}

enum State<F> {
    Partial(Partial<F>),
    /// A job has the file, and will send it back. Then the sender of this probe is answered.
    Busy(Receiver<Result<State<F>>>, NodeId, u64),
    Whole(F),
}

pub struct Arrivals<F> {
    /// Each with the time at which it is thrown away.
    files: BTreeMap<FileId, (State<F>, Time)>,
    lifetime: Duration,
}

impl<F: SortedFile> Arrivals<F> {
    pub fn new(lifetime: Duration) -> Arrivals<F> {
        Arrivals { files: BTreeMap::new(), lifetime }
    }

    /// Starts to write a piece. Returns false if it does not come next, or there is no place for its file.
    pub fn receive(
        &mut self,
        (from, probe): (NodeId, u64),
        piece: FilePiece,
        engine: &mut impl Engine<File = F>,
        context: &Context,
    ) -> bool {
        let id = piece.file;
        let partial = match self.files.remove(&id) {
            Some((State::Partial(partial), _)) if partial.bytes == piece.offset => partial,
            Some(other) => {
                self.files.insert(id, other);
                return false;
            }
            None if piece.offset > 0 || self.files.len() >= MOST_FILES => return false,
            None => Partial { file: engine.new_file(), hasher: Box::default(), bytes: 0 },
        };
        let ((sender, receiver), waker) = (channel(), context.waker.clone());
        self.files.insert(id, (State::Busy(receiver, from, probe), context.now + self.lifetime));
        engine.run_in_background(move || {
            _ = sender.send(partial.add(piece));
            waker.wake();
        });
        true
    }

    /// Answers for the pieces that have been written, and throws away the files that nobody has attached.
    pub fn tick(&mut self, context: &mut Context) -> Time {
        self.files.retain(|id, (state, expiry)| {
            let &mut State::Busy(ref receiver, asker, probe) = state else { return context.now < *expiry };
            let outcome = match receiver.try_recv() {
                Ok(outcome) => outcome,
                Err(TryRecvError::Empty) => return true,
                Err(TryRecvError::Disconnected) => Err(Error::Failed("writing a file panicked".into())),
            };
            context
                .send(asker, ProbeReply { id: probe, finding: outcome.is_ok().then_some(Finding::Received) });
            let outcome = outcome.inspect_err(|error| tracing::warn!(?id, %error, "cannot take a file"));
            outcome.map(|next| *state = next).is_ok()
        });
        let idle = self.files.values().filter(|(state, _)| !matches!(state, State::Busy(..)));
        idle.map(|(_, expiry)| *expiry).min().unwrap_or(Time::NEVER)
    }

    /// `None` if it has not come whole.
    pub fn take(&mut self, id: FileId) -> Option<F> {
        match self.files.remove(&id)? {
            (State::Whole(file), _) => Some(file),
            _ => None,
        }
    }
}

impl<F: SortedFile> Partial<F> {
    fn add(mut self, FilePiece { bytes, checksum, .. }: FilePiece) -> Result<State<F>> {
        self.file.append_packed(&bytes)?;
        self.hasher.update(&bytes);
        self.bytes += bytes.len() as u64;
        match checksum {
            None => Ok(State::Partial(self)),
            Some(sum) if sum == self.hasher.digest() => {
                self.file.finish_packed().map(|()| State::Whole(self.file))
            }
            Some(_) => Err(Error::Failed("it fails its checksum".into())),
        }
    }
}
