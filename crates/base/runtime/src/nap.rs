//! Lets a thread that has run out of work sleep through the next few events, and take them in together.
//!
//! To wake a thread costs more than a short query does, and costs whoever wakes it as much again. A thread that *naps*
//! wakes once in so long, by its own timer. Its node says in each turn [how long that may be](protocol::Context::nap).

use std::cell::Cell;
use std::time::{Duration, Instant};

/// A shorter one would gather too little to pay for its own wake-up.
const SHORTEST: Duration = Duration::from_micros(100);

thread_local! {
    static ALLOWED: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// Present while naps are allowed.
    static WOKE_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub fn allow(time: Duration) {
    ALLOWED.set(time);
}

pub fn before_parking() {
    let left = WOKE_AT.get().map(|woke_at| ALLOWED.get().saturating_sub(woke_at.elapsed()));
    left.filter(|left| *left >= SHORTEST).into_iter().for_each(std::thread::sleep);
}

pub fn after_parking() {
    WOKE_AT.set((!ALLOWED.get().is_zero()).then(Instant::now));
}
