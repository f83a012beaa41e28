//! How long work that can wait, such as a change of schema, is tried again after timeouts.
//!
//! Such loops nest and follow each other: a statement repeats a rewrite, which repeats a batch, and then cleans up. So
//! each also goes by how long the gateway has been cut off, which ends them all together.

use std::time::Duration;

use protocol::Time;
use transaction::Database;

const MOST_TIMEOUTS: u32 = 15;
/// No try begins later than this after the first timeout.
const LONGEST_RETRYING: Duration = Duration::from_secs(30);
/// Nor once the gateway has heard nothing from the cluster for this long. Its client is then better off at another.
const LONGEST_SILENCE: Duration = Duration::from_secs(20);

/// The timeouts that one piece of work has met.
#[derive(Default)]
pub struct Retries {
    timeouts: u32,
    give_up: Option<Time>,
}

impl Retries {
    /// Counts a timeout, and says whether to try again.
    pub fn allow_another(&mut self, database: &Database) -> bool {
        let now = database.now();
        self.timeouts += 1;
        self.timeouts <= MOST_TIMEOUTS
            && now < *self.give_up.get_or_insert(now + LONGEST_RETRYING)
            && database.silence_of_cluster() < LONGEST_SILENCE
    }
}
