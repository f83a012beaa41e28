//! What a replica knows of another, and which of its messages it may believe.
//!
//! Invariant: once we have seen a peer's new process, we believe nothing from its earlier processes, and
//! the new process believes nothing that we said before we saw it. An acknowledgement for a disk that
//! is gone, or a commit index that relied on one, may be delayed for any time and do no harm.
//!
//! Process nonces are random and so have no order. Instead, we change our own stamp whenever the peer's process nonce
//! changes, and believe only messages that repeat our current stamp. A dead process cannot learn it.

use protocol::Position;
use protocol::message::replication::Stamp;

#[derive(Default)]
pub struct Peer {
    /// The last stamp seen from it.
    pub stamp: Option<Stamp>,
    /// Our half of our own stamp: how often we have seen its process nonce change.
    pub changes: u64,
    /// For a follower: how far it says that its log is synced, in this process.
    pub synced: Position,
    /// For a leader: the heartbeats sent since it last answered as a follower. Counting them, and
    /// not time, means that the leader's own stalls are not held against it.
    pub unanswered: u32,
    /// For a leader: for how many more heartbeats its last two long silences are remembered, the latest first.
    pub lapses: [u32; 2],
    /// For a leader: for how many heartbeats in a row it has been less than one behind.
    pub steady: u32,
    /// The sum of the incarnations that it knows, in this process.
    pub roll_sum: Option<u64>,
    /// The last process that came with an outdated incarnation, and whether the holder of the latest has spoken since.
    pub outsider: Option<(u64, bool)>,
}

impl Peer {
    /// Returns whether the stamp is from another process than the last one seen.
    pub fn observe(&mut self, stamp: Stamp) -> bool {
        let changed = self.stamp.is_some_and(|known| known.process_nonce != stamp.process_nonce);
        self.changes += u64::from(changed);
        if changed || self.stamp.is_none_or(|known| known.changes < stamp.changes) {
            self.stamp = Some(stamp);
        }
        changed
    }
}
