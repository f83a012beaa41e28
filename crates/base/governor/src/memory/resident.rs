//! The size of the process as the system counts it: with its code, its stacks and the allocator's waste.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use super::{PROCESS_LIMIT, process_bytes};

/// It is measured again when the process's count has moved by one part in this many of the limit.
const STEPS: usize = 256;

static MEASURE: OnceLock<fn() -> usize> = OnceLock::new();
/// The process's count at the last measurement, and how much more the system counted.
static COUNTED_BYTES: AtomicUsize = AtomicUsize::new(0);
static UNCOUNTED_BYTES: AtomicUsize = AtomicUsize::new(0);

pub(super) fn measure_with(resident_bytes: fn() -> usize) {
    MEASURE.get_or_init(|| resident_bytes);
}

/// Asks the system, which takes some microseconds.
pub(super) fn measure() -> usize {
    let (resident, counted) = (MEASURE.get().map_or(0, |measure| measure()), process_bytes());
    COUNTED_BYTES.store(counted, Ordering::Relaxed);
    UNCOUNTED_BYTES.store(resident.saturating_sub(counted), Ordering::Relaxed);
    resident
}

/// Never less than the process's count.
#[cold]
pub(super) fn estimate() -> usize {
    let counted = process_bytes();
    if counted.abs_diff(COUNTED_BYTES.load(Ordering::Relaxed)) > PROCESS_LIMIT.load(Ordering::Relaxed) / STEPS
    {
        measure();
    }
    counted + UNCOUNTED_BYTES.load(Ordering::Relaxed)
}
