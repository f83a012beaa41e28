//! A *gap* is a stretch of an index that was read only to see that nothing there clashes with the transaction's own entries.
//! It ends with a neighbour, which keeps out whatever begins beyond it.
//!
//! Checkers know nothing of clashes, so they object to any change there. A commit or a refresh then judges that entry itself.
//!
//! Invariant: a change in a gap is passed only if its entry clashes with none of the transaction's own. If the entry may
//! have been a neighbour, the gap first grows to the next ones whose changes have not been passed.

use super::buffer::{Read, Target, Write};
use super::{State, past};
use crate::{Reading, Result, Transaction};
use futures_util::future::try_join3;
use protocol::message::read::Scan;
use protocol::row::Columns;
use protocol::{Key, KeyRange, Seldom, TableId};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// What the entries of one index mean.
pub trait Clashes {
    /// Where those are that might clash with `entry`, with one range for each bucket. Empty if that cannot be told.
    fn group_of(&self, entry: &Key) -> Vec<KeyRange>;
    fn may_clash(&self, one: &Key, other: &Key) -> bool;
}

#[derive(Default)]
pub(super) struct Gaps {
    rules: Seldom<BTreeMap<TableId, Rc<dyn Clashes>>>,
    /// The entries for which they were read. Even of one that has been undone, the client knows whether it clashed.
    claimed: Seldom<BTreeSet<Key>>,
    /// The entries that the commit has cut out of all gaps.
    tolerated: Seldom<BTreeSet<Key>>,
}

impl State {
    pub(super) fn is_in_gap(&self, key: &Key) -> bool {
        self.reads.iter().any(|read| read.is_gap && read.target.contains(key))
    }

    /// Past claims count unless it is `only_for_writes`.
    fn may_clash_with_own(&self, rule: &dyn Clashes, entry: &Key, only_for_writes: bool) -> bool {
        let group = rule.group_of(entry);
        let counts = |own: &&Key| !only_for_writes || matches!(self.writes.get(own), Some(Write::Put(_)));
        let claimed = group.iter().flat_map(|part| self.gaps.claimed.range::<Key, _>(past::bounds(part)));
        group.is_empty() || claimed.filter(counts).any(|own| rule.may_clash(own, entry))
    }
}

impl Transaction {
    /// Runs `search`, whose required reads of `index` are the gaps around these `entries`.
    pub async fn read_gaps<T>(
        &self,
        index: TableId,
        entries: impl Iterator<Item = Key>,
        rule: impl FnOnce() -> Rc<dyn Clashes>,
        search: impl Future<Output = T>,
    ) -> T {
        let first = self.state().reads.mark();
        let found = search.await;
        let state = &mut *self.state();
        state.gaps.rules.entry(index).or_insert_with(rule);
        state.gaps.claimed.extend(entries);
        for read in state.reads.since_mut(first).filter(|read| read.target.start().table() == Some(index)) {
            read.is_gap = read.required && read.columns == Columns::NONE;
        }
        found
    }

    /// For a commit that was refused for a change of `key`. True if it has been cut out of a gap, so that another try may succeed.
    pub async fn tolerate_in_gaps(&self, key: &Key) -> Result<bool> {
        let may_cut = self.state().statements.are_all_confirmed() && self.state().is_in_gap(key);
        let only_for_writes = !self.state().validation().covers_reads();
        if !(may_cut && self.pass_in_gaps(key, &BTreeSet::new(), only_for_writes).await?) {
            return Ok(false);
        }
        let State { gaps, reads, .. } = &mut *self.state();
        gaps.tolerated.insert(key.clone());
        // A gap that has grown may have the earlier ones again.
        reads.cut_out(&gaps.tolerated, |read| read.is_gap);
        Ok(true)
    }

    /// Whether the gaps can do without knowing what has become of `key`, as of those that a refresh has `compared`.
    pub(super) async fn pass_in_gaps(
        &self,
        key: &Key,
        compared: &BTreeSet<&Key>,
        only_for_writes: bool,
    ) -> Result<bool> {
        let rule = key.table().and_then(|index| self.state().gaps.rules.get(&index).cloned());
        let Some(rule) = rule else { return Ok(false) };
        let may_clash = |entry| self.state().may_clash_with_own(&*rule, entry, only_for_writes);
        if may_clash(key) {
            return Ok(false);
        }
        let Some(group) = rule.group_of(key).into_iter().find(|part| part.contains(key)) else {
            return Ok(false);
        };
        let stored = self.database.begin_reading_at(self.working_snapshot().await?);
        stored.expect_writes();
        let is_passed = |key: &Key| compared.contains(key) || self.state().gaps.tolerated.contains(key);
        let (old, before, after) = try_join3(
            stored.get(std::slice::from_ref(key), Reading::Untracked),
            stored.first_key(KeyRange { start: group.start.clone(), end: key.clone() }, true, &is_passed),
            stored.first_key(KeyRange { start: key.successor(), end: group.end.clone() }, false, &is_passed),
        )
        .await?;
        if old[0].is_none() {
            return Ok(true);
        }
        let wider = KeyRange {
            start: before.unwrap_or(group.start),
            end: after.map_or(group.end, |it| it.successor()),
        };
        for read in self.state().reads.since_mut(0) {
            if let Read { is_gap: true, target: Target::Range(gap), .. } = read
                && gap.contains(key)
            {
                gap.start = (&gap.start).min(&wider.start).clone();
                gap.end = (&gap.end).max(&wider.end).clone();
            }
        }
        // Some of those may have lain in no gap when they were compared.
        Ok(!compared.iter().any(|other| wider.contains(other) && may_clash(other)))
    }

    async fn first_key(
        &self,
        range: KeyRange,
        reverse: bool,
        is_passed: &impl Fn(&Key) -> bool,
    ) -> Result<Option<Key>> {
        let (mut rest, mut limit) = (Some(range), 1u32);
        while let Some(range) = rest {
            let scan = Scan { reverse, limit, bulk: false, ..Scan::whole(range) };
            let page = self.scan(&[scan], Reading::Untracked).await?.remove(0);
            if let Some((key, _)) = page.rows.into_iter().find(|(key, _)| !is_passed(key)) {
                return Ok(Some(key));
            }
            (rest, limit) = (page.rest, limit.saturating_mul(16));
        }
        Ok(None)
    }
}
