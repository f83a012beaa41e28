//! Which entries the cuts have covered, beyond their positions.
//!
//! A journal that has gone back in time may fill the same positions again, in the same term. So each cut is stored with
//! the digest of every journal's last covered batch. A router that starts is given those, and shows them in its tails.
//! With each later cut it is sent the new ones, and merges only entries that match them.
//!
//! Invariant: a stored digest is that of a batch which a cut covers. So a journal that has another there has lost commits.

use protocol::message::cut::{Cut, DigestedCut};
use protocol::message::tail::BatchDigest;
use protocol::{JournalId, Position, limits};
use std::collections::BTreeMap;
use std::sync::Arc;

/// By journal.
pub type CoveredDigests = Vec<(JournalId, BatchDigest)>;

/// `cut` follows `last`, and is stored with `covered`.
pub fn for_routers(cut: Arc<Cut>, covered: &CoveredDigests, last: &Cut) -> DigestedCut {
    let new =
        covered.iter().filter(|(journal, digest)| digest.position.index > last.position(*journal).index);
    DigestedCut { cut, digests: new.copied().collect() }
}

pub struct Digests {
    /// As of the last cut that we proposed.
    covered: BTreeMap<JournalId, BatchDigest>,
    /// Those that the journals have reported since. When a journal's are too many, the newest makes way.
    reported: BTreeMap<JournalId, BTreeMap<Position, u32>>,
}

impl Digests {
    pub fn new(covered: &CoveredDigests) -> Digests {
        Digests { covered: covered.iter().copied().collect(), reported: BTreeMap::new() }
    }

    pub fn last_covered(&self, journal: JournalId) -> Option<BatchDigest> {
        self.covered.get(&journal).copied()
    }

    /// Returns false if a cut has covered another batch at that position.
    pub fn hear(&mut self, journal: JournalId, shown: BatchDigest) -> bool {
        match self.covered.get(&journal) {
            Some(covered) if covered.position == shown.position => return *covered == shown,
            Some(covered) if covered.position.index >= shown.position.index => {}
            _ => {
                let reported = self.reported.entry(journal).or_default();
                if reported.len() == limits::SHORT_QUEUE {
                    reported.pop_last();
                }
                reported.insert(shown.position, shown.digest);
            }
        }
        true
    }

    /// Returns what to store with `cut`.
    pub fn cover(&mut self, cut: &Cut) -> CoveredDigests {
        self.reported.retain(|journal, reported| {
            let end = cut.position(*journal);
            while let Some(first) = reported.first_entry().filter(|it| it.key().index <= end.index) {
                let (position, digest) = first.remove_entry();
                // One of another term may be from a replica that slept through an override.
                if position.term == end.term {
                    self.covered.insert(*journal, BatchDigest { position, digest });
                }
            }
            !reported.is_empty() && cut.positions.binary_search_by_key(journal, |(id, _)| *id).is_ok()
        });
        self.covered.retain(|journal, digest| digest.position.index <= cut.position(*journal).index);
        self.covered.iter().map(|(journal, digest)| (*journal, *digest)).collect()
    }
}
