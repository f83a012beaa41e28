//! Where keys are locked, no conflict may fail a commit. So writers whose entries might clash take turns.
//!
//! If a clash needs two ranges to overlap, the values are divided into *slots*. A writer then shares the lock of its group,
//! and locks each slot that its range touches. Any other writer locks the whole group.
//!
//! Invariant: of two entries that clash, one's writer leaves a mark at a key where the other's leaves an exclusive one.
//! So the later has seen the earlier's commit or fails, even if a lock was lost or never taken.

use std::collections::{BTreeMap, BTreeSet};

use context::failure::Outcome;
use protocol::{ClusterVersion, Key};
use transaction::{LockMode, Wait};
use types::Type;

use super::Excluder;
use super::entries::Claim;
use crate::locking::lock_rows;

/// A quarter of an hour, in microseconds. Bookings seldom begin or end within one.
const SLOT_OF_TIMES: i64 = 15 * 60 * 1_000_000;
/// A transaction that would hold more keys than this locks whole groups. It covers ten days of times.
const MOST_KEYS: usize = 1024;

impl Excluder<'_> {
    /// The place of a key whose ranges must overlap for a clash, and how many of its values make a slot.
    pub(super) fn slotted_key(self) -> Option<(usize, i64)> {
        // A session may lock keys in a database that has ceased to. Its rivals then leave no marks.
        if !self.context.database_locks_keys()
            || self.context.services.database.cluster_version() < ClusterVersion::V10
        {
            return None;
        }
        let place = self.rule.operators.iter().position(|operator| operator == "&&")?;
        match self.layout.indexes[self.index].keys[place].ty.subtype()? {
            Type::INT4 | Type::INT8 | Type::DATE => Some((place, 1)),
            Type::TIMESTAMP | Type::TIMESTAMPTZ => Some((place, SLOT_OF_TIMES)),
            _ => None,
        }
    }

    /// For a writer that adds or removes these entries. Without a `wait` it only leaves its marks.
    pub(super) async fn take_turn(self, claims: &[Claim], wait: Option<Wait>) -> Outcome<()> {
        let transaction = self.transaction;
        let mut room = wait.map_or(0, |_| MOST_KEYS.saturating_sub(transaction.locks_held()));
        let mut groups = BTreeMap::<&Key, Option<BTreeSet<Key>>>::new();
        for claim in governor::paced(claims) {
            let slots = groups.entry(&claim.group).or_insert(Some(BTreeSet::new()));
            match slots.as_mut().and_then(|slots| Some((slots, self.slots_of(claim, room)?))) {
                Some((slots, own)) => {
                    room -= own.len();
                    slots.extend(own);
                }
                None => *slots = None,
            }
        }
        let shared = Vec::from_iter(groups.iter().filter(|it| it.1.is_some()).map(|it| (*it.0).clone()));
        let own =
            groups.into_iter().flat_map(|(group, slots)| slots.unwrap_or_else(|| [group.clone()].into()));
        let own = Vec::from_iter(own);
        if let Some(wait) = wait {
            if !shared.is_empty() {
                lock_rows(transaction, &shared, LockMode::SharedUpdate, wait).await?;
            }
            lock_rows(transaction, &own, LockMode::Write, wait).await?;
        }
        own.iter().for_each(|key| transaction.touch(key));
        Ok(())
    }

    /// `None` if it has none, or more than `most`. They are in a bucket in which nobody searches for the group's entries.
    fn slots_of(self, claim: &Claim, most: usize) -> Option<Vec<Key>> {
        let (place, width) = self.slotted_key()?;
        let (first, last) = types::extent_of_range(&claim.values[place])?.into_inner();
        let (first, last) = (first.div_euclid(width), last.div_euclid(width));
        if last.abs_diff(first) >= most as u64 {
            return None;
        }
        let searched = self.entries().buckets_of(claim);
        let bucket =
            (0..=u8::MAX).map(|step| claim.group.bucket() ^ step).find(|it| !searched.contains(it))?;
        let key_of = |slot: i64| {
            let mut key = claim.group.in_bucket(bucket);
            key.extend(&slot.to_be_bytes());
            key
        };
        Some((first..=last).map(key_of).collect())
    }
}
