//! Scratch files, which have no name and so vanish with the process.

use crate::engine::{Delay, Effort, Error, Result, Scratch};
use bytes::Bytes;
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub struct ScratchFile {
    file: File,
    size_bytes: AtomicU64,
}

impl ScratchFile {
    pub fn create_in(directory: &Path) -> Result<ScratchFile> {
        Ok(ScratchFile { file: tempfile::tempfile_in(directory)?, size_bytes: 0.into() })
    }

    /// A file that is only read. It lasts even if it loses its name.
    pub fn open(path: &Path) -> Result<ScratchFile> {
        let file = File::open(path)?;
        Ok(ScratchFile { size_bytes: file.metadata()?.len().into(), file })
    }
}

impl Scratch for ScratchFile {
    fn append(&self, bytes: &[u8]) -> Result<()> {
        Ok(self.file.write_all_at(bytes, self.size_bytes.fetch_add(bytes.len() as u64, Relaxed))?)
    }

    fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Relaxed)
    }

    fn read(&self, offset: u64, length: usize, effort: Effort) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        if effort == Effort::Memory {
            match preadv2(&self.file, &mut [IoSliceMut::new(&mut bytes)], offset, ReadWriteFlags::NOWAIT) {
                Ok(read) if read == length => return Ok(bytes.into()),
                Ok(_) | Err(Errno::AGAIN) => return Err(Error::Slow(Delay::Disk)),
                // Not every file system can tell.
                Err(_) => {}
            }
        }
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }
}
