//! Room on a disk, which whoever runs the gateway's thread provides.

use std::io;

/// A file that has no name, and so is gone when it is dropped or its process dies. Its calls may block.
pub trait TemporaryFile: Send + Sync {
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` with what was appended from `offset` on.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
}
