//! Notes when the recorder's own machine is starved of processors or of its disk. A cluster that shares it is too.

use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;

use super::Recorder;
use crate::history::Event;

/// The cluster is meant to sit out anything shorter.
const STALL_MICROSECONDS: u64 = 100_000;
/// Their lateness is added up, which shows one long stall as well as a crowd of rivals.
const NAPS: usize = 20;
const NAP: Duration = Duration::from_millis(5);
const SYNC_PAUSE: Duration = Duration::from_millis(50);

impl Recorder<'_> {
    /// It naps on the clients' thread, so it also notices when they cannot keep time.
    pub(super) async fn watch_processors(&self) -> Result<()> {
        while self.stopped_at.get().is_none() {
            let began = self.writer.now();
            for _ in 0..NAPS {
                sleep(NAP).await;
            }
            self.note_stall(began, NAP * NAPS as u32)?;
        }
        Ok(())
    }

    /// It syncs a file beside the history.
    pub(super) async fn watch_disk(&self) -> Result<()> {
        let path = self.writer.path.with_extension("sync");
        while self.stopped_at.get().is_none() {
            let (began, path) = (self.writer.now(), path.clone());
            let sync = move || {
                let mut file = std::fs::File::options().create(true).append(true).open(path)?;
                file.write_all(b".").and_then(|()| file.sync_data())
            };
            tokio::task::spawn_blocking(sync).await??;
            self.note_stall(began, Duration::ZERO)?;
            sleep(SYNC_PAUSE).await;
        }
        _ = std::fs::remove_file(path);
        Ok(())
    }

    fn note_stall(&self, began: u64, expected: Duration) -> Result<()> {
        let span = began..self.writer.now();
        let is_stall = span.end - span.start >= expected.as_micros() as u64 + STALL_MICROSECONDS;
        if is_stall { self.writer.write(&Event::Stall(span)) } else { Ok(()) }
    }
}
