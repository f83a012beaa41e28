//! How long a thread has waited for a processor. It grows at every thread of a machine whose processors are full.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// The kernel's account of the thread that has opened it.
pub struct RunQueue(Option<File>);

impl RunQueue {
    pub fn of_this_thread() -> RunQueue {
        RunQueue(File::open("/proc/thread-self/schedstat").ok())
    }

    /// `None` if the kernel does not say.
    pub fn total_wait(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let length = self.0.as_ref()?.read_at(&mut line, 0).ok()?;
        str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
    }
}
