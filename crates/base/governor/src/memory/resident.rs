//! The size of the process as the system counts it: with its code, its stacks and the allocator's waste.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::{PROCESS_LIMIT, process_bytes};

/// It is measured again when the process's count has moved by one part in this many of the limit. Steps up and down
/// both count, since a block that one thread frees need not serve another.
const STEPS: usize = 256;

static MEASURE: OnceLock<fn() -> usize> = OnceLock::new();
/// How far the process's count has moved since the last measurement, and how much more the system counted then.
static MOVED_BYTES: AtomicUsize = AtomicUsize::new(0);
static UNCOUNTED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub(super) fn measure_with(resident_bytes: fn() -> usize) {
    MEASURE.get_or_init(|| resident_bytes);
}

pub(super) fn note_change(bytes: isize) {
    MOVED_BYTES.fetch_add(bytes.unsigned_abs(), Ordering::Relaxed);
}

/// Asks the system, which takes some microseconds.
#[cold]
pub(super) fn measure() -> usize {
    MOVED_BYTES.store(0, Ordering::Relaxed);
    let (resident, counted) = (MEASURE.get().map_or(0, |measure| measure()), process_bytes());
    UNCOUNTED_BYTES.store(resident.saturating_sub(counted), Ordering::Relaxed);
    resident
}

/// Never less than the process's count.
pub(super) fn estimate() -> usize {
    if MOVED_BYTES.load(Ordering::Relaxed) > PROCESS_LIMIT.load(Ordering::Relaxed) / STEPS {
        measure();
    }
    process_bytes() + UNCOUNTED_BYTES.load(Ordering::Relaxed)
}
