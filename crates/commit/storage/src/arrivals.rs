//! Keeps the sorted files that builders send, until the stream has [attached](protocol::Attachment) them.
//!
//! Invariant: the sender of a file's last piece is answered only once the whole file has passed its checksum and is durable.
//! It then stays until no crash can make the store apply its attachment again, unless none comes in time.

use crate::engine::{Engine, Error, Result, SortedFile};
use protocol::message::probe::{FilePiece, Finding, ProbeReply};
use protocol::{Context, Epoch, FileId, NodeId, Time, limits, timing};
use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::Duration;
use xxhash_rust::xxh3::Xxh3;

/// Further files are refused.
const MOST_FILES: usize = limits::BACKLOG;
/// A file that has not been attached by then is thrown away…
const LIFETIME: Duration = Duration::from_secs(600);
/// …or by then, if its room is needed. A load that has failed on a full disk leaves such files.
const LIFETIME_WITHOUT_ROOM: Duration = timing::IDLE_TIMEOUT;

struct Partial<F> {
    file: F,
    hasher: Box<Xxh3>,
    bytes: u64,
}

enum State<F> {
    Partial(Partial<F>),
    /// A job has the file, and will send it back. Then the sender of this probe is answered.
    Busy(Receiver<Result<State<F>>>, NodeId, u64),
    Whole,
    AttachedAt(Epoch),
}

pub struct Arrivals<F> {
    /// Each with the time at which its last piece came.
    files: BTreeMap<FileId, (State<F>, Time)>,
}

impl<F: SortedFile> Arrivals<F> {
    pub fn new() -> Arrivals<F> {
        Arrivals { files: BTreeMap::new() }
    }

    /// Takes on what an earlier process has kept.
    pub fn load(&mut self, engine: &impl Engine, now: Time) {
        for id in engine.kept_files() {
            self.files.entry(id).or_insert((State::Whole, now));
        }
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
            None => Partial { file: engine.new_kept_file(id), hasher: Box::default(), bytes: 0 },
        };
        let ((sender, receiver), waker) = (channel(), context.waker.clone());
        self.files.insert(id, (State::Busy(receiver, from, probe), context.now));
        engine.run_in_background(move || {
            _ = sender.send(partial.add(piece));
            waker.wake();
        });
        true
    }

    /// Answers for the pieces that have been written, and throws away the files that are no longer needed.
    pub fn tick(
        &mut self,
        durable: Epoch,
        needs_room: bool,
        engine: &mut impl Engine,
        context: &mut Context,
    ) -> Time {
        let (mut wake, lifetime) = (Time::NEVER, if needs_room { LIFETIME_WITHOUT_ROOM } else { LIFETIME });
        self.files.retain(|id, (state, came)| {
            let expiry = *came + lifetime;
            let is_needed = match *state {
                State::Busy(..) => state.poll(*id, context),
                State::AttachedAt(epoch) => durable < epoch,
                State::Partial(_) | State::Whole => context.now < expiry,
            };
            if !is_needed {
                engine.discard_kept_file(*id);
            } else if matches!(state, State::Partial(_) | State::Whole) {
                wake = wake.min(expiry);
            }
            is_needed
        });
        wake
    }

    /// Notes that `epoch` attaches a file. Returns whether that has come whole.
    pub fn attach(&mut self, id: FileId, epoch: Epoch) -> bool {
        let whole = self.files.get_mut(&id).filter(|it| matches!(it.0, State::Whole | State::AttachedAt(_)));
        whole.map(|(state, _)| *state = State::AttachedAt(epoch)).is_some()
    }
}

impl<F> State<F> {
    /// Moves on if its job has ended. Returns false if that has failed.
    fn poll(&mut self, id: FileId, context: &mut Context) -> bool {
        let &mut State::Busy(ref receiver, asker, probe) = self else { return true };
        let outcome = match receiver.try_recv() {
            Ok(outcome) => outcome,
            Err(TryRecvError::Empty) => return true,
            Err(TryRecvError::Disconnected) => Err(Error::Failed("writing a file panicked".into())),
        };
        context.send(asker, ProbeReply { id: probe, finding: outcome.is_ok().then_some(Finding::Received) });
        let outcome = outcome.inspect_err(|error| tracing::warn!(?id, %error, "cannot take a file"));
        outcome.map(|next| *self = next).is_ok()
    }
}

impl<F: SortedFile> Partial<F> {
    fn add(mut self, FilePiece { bytes, checksum, .. }: FilePiece) -> Result<State<F>> {
        self.file.append_packed(&bytes)?;
        self.hasher.update(&bytes);
        self.bytes += bytes.len() as u64;
        match checksum {
            None => Ok(State::Partial(self)),
            Some(sum) if sum == self.hasher.digest() => self.file.finish_packed().map(|()| State::Whole),
            Some(_) => Err(Error::Failed("it fails its checksum".into())),
        }
    }
}
