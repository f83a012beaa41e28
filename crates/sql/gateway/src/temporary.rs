//! The files of statements that spill. They are in `$TMPDIR`, or else in `/var/tmp`, since `/tmp` is often memory.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

/// A journal may be on the same disk. So statements leave a tenth of it free, or this much if that is less.
const MOST_RESERVED_BYTES: u64 = 8 << 30;

pub struct OnDisk(File);

impl OnDisk {
    pub fn new() -> io::Result<OnDisk> {
        tempfile::tempfile_in(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into())).map(OnDisk)
    }
}

impl session::TemporaryFile for OnDisk {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let disk = rustix::fs::fstatvfs(&self.0)?;
        if disk.f_bavail * disk.f_frsize < (disk.f_blocks * disk.f_frsize / 10).min(MOST_RESERVED_BYTES) {
            return Err(io::Error::new(io::ErrorKind::StorageFull, "the disk is nearly full"));
        }
        (&self.0).write_all(bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }
}
