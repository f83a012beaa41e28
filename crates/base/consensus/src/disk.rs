//! The few things that a log asks of files.

mod file;
mod memory;

pub use file::FileDisk;
pub use memory::{Bit, MemoryDisk};

use protocol::NodeId;
use std::io;
use std::task::Waker;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId(pub u64);

#[derive(Clone, Debug)]
pub enum Operation {
    /// Creates the file if need be. A crash may keep any part of a batch's writes.
    Write { file: FileId, offset: u64, bytes: Vec<u8> },
    /// Durable before the next operation starts.
    Remove { file: FileId },
    /// Like `Remove`, but the bytes stay on the disk under another name, for an operator.
    SetAside { file: FileId },
}

/// What a process leaves to the next.
///
/// It is kept in memory that outlasts the process and not the machine, so no copy of a disk has one. A log that reaches
/// its witness has forgotten nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness {
    pub incarnation: u64,
    /// How far the log was durable: the sequence number of its last segment, and that segment's length.
    pub end: (u64, u64),
    /// Its own and the other voters', and zeros after those.
    pub rollback_counters: [(NodeId, u64); Witness::ROLLBACK_COUNTERS],
    /// All the other voters were there when the last was heard. It comes last, since release 0.4 leaves it out.
    pub had_every_peer: bool,
}

impl Witness {
    /// A group has one voter more while it changes, and the replica may not be among them.
    const ROLLBACK_COUNTERS: usize = protocol::REPLICAS + 2;
    const WORDS: usize = 4 + 2 * Witness::ROLLBACK_COUNTERS;

    fn to_words(self) -> [u64; Witness::WORDS] {
        let rollback_counters = self
            .rollback_counters
            .into_iter()
            .flat_map(|(replica, rollback_counter)| [replica.0, rollback_counter]);
        let words = [self.incarnation, self.end.0, self.end.1].into_iter().chain(rollback_counters);
        let mut words = words.chain([self.had_every_peer.into()]);
        std::array::from_fn(|_| words.next().expect("they were counted"))
    }

    fn from_words(words: [u64; Witness::WORDS]) -> Witness {
        let [incarnation, sequence, length, rollback_counters @ .., had_every_peer] = words;
        let rollback_counters = std::array::from_fn(|place| {
            (NodeId(rollback_counters[2 * place]), rollback_counters[2 * place + 1])
        });
        Witness {
            incarnation,
            end: (sequence, length),
            rollback_counters,
            had_every_peer: had_every_peer != 0,
        }
    }
}

/// A directory of numbered files. One batch of operations is under way at a time, so whatever
/// gathers during a sync shares the next one. After an error, a disk must not be used again.
pub trait Disk: Send {
    /// Every file, with its length.
    fn files(&self) -> io::Result<Vec<(FileId, u64)>>;

    /// Reads through the page cache. Only for bytes that are known to be durable.
    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// The first `length` bytes of a file, as a reboot would find them. After a failed sync Linux keeps the pages that
    /// it could not write and marks them clean, so the cache shows bytes that no later sync will ever write.
    fn read_durable(&self, file: FileId, length: usize) -> io::Result<Vec<u8>>;

    /// Returns once the batch is durable.
    fn execute(&mut self, batch: Vec<Operation>) -> io::Result<()>;

    /// Returns at once, and wakes `waker` when the batch is durable or has failed.
    fn submit(&mut self, batch: Vec<Operation>, waker: &Waker);

    /// Whether the batch submitted last has become durable. Says so once.
    fn take_completion(&mut self) -> io::Result<bool>;

    fn witness(&self) -> Option<Witness>;

    /// How long ago the witness was last set, by this process or an earlier one.
    fn witness_age(&self) -> Duration;

    fn set_witness(&mut self, witness: Option<Witness>) -> io::Result<()>;
}
