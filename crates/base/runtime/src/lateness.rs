//! Measures how starved the machine is, by how late its host wakes a thread that sleeps.
//!
//! Unlike steal time, this does not depend on how busy the machine is, so an idle one can be
//! compared with a busy one. Time spent in our own kernel's queue is left out for the same reason.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Once;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(20);
/// The mean is of about this many naps.
const MEMORY: u32 = 100;

static MEAN_MICROS: AtomicU64 = AtomicU64::new(0);

/// A process needs only one such thread, however many nodes it drives.
pub fn start_watching() {
    static STARTED: Once = Once::new();
    STARTED.call_once(|| {
        if let Err(error) = std::thread::Builder::new().name("lateness".into()).spawn(watch) {
            tracing::warn!(%error, "cannot measure how starved this machine is");
        }
    });
}

/// The recent mean.
pub fn micros() -> u64 {
    MEAN_MICROS.load(Relaxed)
}

fn watch() {
    let statistics = File::open("/proc/thread-self/schedstat").ok();
    let clocks = || (statistics.as_ref().and_then(time_queued).unwrap_or_default(), Instant::now());
    let (mut mean, mut before) = (Duration::ZERO, clocks());
    loop {
        std::thread::sleep(NAP);
        let after = clocks();
        let late = (after.1 - before.1).saturating_sub(NAP + after.0.saturating_sub(before.0));
        // One long pause is not starvation.
        mean = (mean * (MEMORY - 1) + late.min(NAP)) / MEMORY;
        MEAN_MICROS.store(mean.as_micros() as u64, Relaxed);
        before = after;
    }
}

/// For how long the thread has been ready to run, and found no processor free.
fn time_queued(statistics: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let length = statistics.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..length]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}
