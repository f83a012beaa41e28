//! Counts the times that this process has lately stood still. One that does so again and again never seems silent.

use protocol::timing;
use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// When each ended, oldest first. They are at least a stall apart, which bounds them.
static STALLS: Mutex<VecDeque<Instant>> = Mutex::new(VecDeque::new());

fn recent() -> MutexGuard<'static, VecDeque<Instant>> {
    let mut stalls = STALLS.lock().expect("a panic ends the process");
    stalls.retain(|end| end.elapsed() < timing::IDLE_TIMEOUT);
    stalls
}

/// A thread's turn has come this late. Threads that stall together count once.
pub fn note(lateness: Duration) {
    if lateness > timing::STALL {
        let mut stalls = recent();
        if stalls.back().is_none_or(|last| last.elapsed() > timing::STALL) {
            stalls.push_back(Instant::now());
        }
    }
}

pub fn count() -> u64 {
    recent().len() as u64
}
