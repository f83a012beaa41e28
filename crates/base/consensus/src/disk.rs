//! The few things that a log asks of files.

mod file;
mod memory;

pub use file::FileDisk;
pub use memory::MemoryDisk;

use std::io;
use std::task::Waker;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FileId(pub u64);

#[derive(Clone, Debug)]
pub enum Operation {
    /// Creates the file if need be. A crash may keep any part of a batch's writes.
    Write { file: FileId, offset: u64, bytes: Vec<u8> },
    /// Durable before the next operation starts.
    Remove { file: FileId },
}

/// How far a log was durable: its tenure, the sequence number of its last segment, and that segment's length.
///
/// It is kept in memory that outlasts the process and not the machine, so no copy of a disk has one. A log that reaches
/// its witness has forgotten nothing.
pub type Witness = [u64; 3];

/// A directory of numbered files. One batch of operations is under way at a time, so whatever
/// gathers during a sync shares the next one. After an error, a disk must not be used again.
pub trait Disk: Send {
    /// Every file, with its length.
    fn files(&self) -> io::Result<Vec<(FileId, u64)>>;

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Returns once the batch is durable.
    fn execute(&mut self, batch: Vec<Operation>) -> io::Result<()>;

    /// Returns at once, and wakes `waker` when the batch is durable or has failed.
    fn submit(&mut self, batch: Vec<Operation>, waker: &Waker);

    /// Whether the batch submitted last has become durable. Says so once.
    fn take_completion(&mut self) -> io::Result<bool>;

    fn witness(&self) -> Option<Witness>;

    fn set_witness(&mut self, witness: Option<Witness>) -> io::Result<()>;
}
