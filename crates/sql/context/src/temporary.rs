//! Files in which a statement sets aside the rows that do not fit its memory.

use std::io;
use std::sync::{Mutex, PoisonError};

pub use transaction::TemporaryFile;

/// The most that an in-memory file holds, so that a simulated disk fills up before the real memory does.
const IN_MEMORY_BYTES: usize = 64 << 20;

/// The file of a host that has no disk.
#[derive(Default)]
pub struct InMemory(Mutex<Vec<u8>>);

impl TemporaryFile for InMemory {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut contents = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if contents.len() + bytes.len() > IN_MEMORY_BYTES {
            return Err(io::ErrorKind::StorageFull.into());
        }
        contents.extend_from_slice(bytes);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        io::Read::read_exact(&mut &contents[offset as usize..], buffer)
    }
}
