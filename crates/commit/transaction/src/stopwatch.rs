//! Where transactions spend their time.

use std::time::Duration;

/// The waits at one stage.
#[derive(Default)]
pub struct Stopwatch {
    waits: u64,
    microseconds: u64,
}

impl Stopwatch {
    pub fn add(&mut self, wait: Duration) {
        self.waits += 1;
        self.microseconds += wait.as_micros() as u64;
    }

    pub fn metrics(&self, stage: &str) -> [(String, u64); 2] {
        [
            (format!(r#"gateway_waits_total{{stage="{stage}"}}"#), self.waits),
            (format!(r#"gateway_wait_microseconds_total{{stage="{stage}"}}"#), self.microseconds),
        ]
    }
}
