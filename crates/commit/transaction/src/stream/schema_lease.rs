//! What one thread knows of whether it has heard each change of schema in time. See [`crate::state::lease`].

use protocol::{Epoch, limits};
use std::collections::VecDeque;
use std::time::Duration;

/// How far beyond its stream's position a gateway may rely on the schema. It is counted in epochs, and not by a clock.
/// A change that has to be heeded waits this long for a gateway that does not answer.
pub const LEASE: Duration = Duration::from_millis(500);

/// Beyond this many, the oldest counts as heard too late.
const MOST_UNDATED: usize = limits::SHORT_QUEUE;

#[derive(Default)]
pub struct SchemaLease {
    /// The newest change that this thread has promised to heed. Its stream may not have got there yet.
    pub announced: Epoch,
    /// The newest change that may have been heard only after its author had stopped waiting.
    last_late: Epoch,
    /// Changes that have been heard, oldest first. Each has the ticket of the snapshot that will tell when that was.
    undated: VecDeque<(Epoch, u64)>,
}

impl SchemaLease {
    /// The stream starts after `epoch`, so the changes up to there have not been heard at all.
    pub fn start_after(&mut self, epoch: Epoch) {
        self.last_late = self.last_late.max(epoch);
    }

    pub fn hear(&mut self, change: Epoch, request_snapshot: impl FnOnce() -> u64) {
        if self.undated.back().is_some_and(|(newest, _)| *newest == change) {
            return;
        }
        if self.undated.len() == MOST_UNDATED
            && let Some((oldest, _)) = self.undated.pop_front()
        {
            self.last_late = self.last_late.max(oldest);
        }
        self.undated.push_back((change, request_snapshot()));
    }

    /// `snapshot` answers every ticket up to this one.
    pub fn date(&mut self, ticket: u64, snapshot: Epoch) {
        while let Some((change, _)) = self.undated.pop_front_if(|(_, own)| *own <= ticket) {
            if !is_awaited(change, snapshot) {
                self.last_late = self.last_late.max(change);
            }
        }
    }

    /// Whether every change after `version` was heard while its author still waited. `present` is a fresh snapshot.
    pub fn has_held(&self, version: Epoch, present: Epoch) -> bool {
        let mut undated = self.undated.iter().filter(|(change, _)| *change > version);
        self.last_late <= version && undated.all(|(change, _)| is_awaited(*change, present))
    }
}

fn is_awaited(change: Epoch, present: Epoch) -> bool {
    present < change.after(LEASE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_late_unless_a_later_snapshot_shows_otherwise() {
        let mut lease = SchemaLease::default();
        lease.start_after(Epoch(10));
        assert!(!lease.has_held(Epoch(9), Epoch(11)));
        lease.hear(Epoch(100), || 1);
        assert!(lease.has_held(Epoch(10), Epoch(599)) && !lease.has_held(Epoch(10), Epoch(600)));
        lease.hear(Epoch(200), || 2);
        lease.date(1, Epoch(599));
        lease.date(2, Epoch(699));
        assert!(lease.has_held(Epoch(10), Epoch(9_000)));
        lease.hear(Epoch(300), || 3);
        lease.date(3, Epoch(800));
        assert!(!lease.has_held(Epoch(200), Epoch(800)) && lease.has_held(Epoch(300), Epoch(800)));
    }
}
