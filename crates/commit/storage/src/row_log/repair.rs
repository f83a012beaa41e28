//! Makes holes where the row log is damaged, and fills holes with pages of other nodes' logs.
//!
//! Every node logs the same for a key and an epoch. So a page may be taken in twice, or overlap what is there.

use super::holes::{Hole, cut_out};
use super::{ENTRY_BYTES, RowLog, Span, end_of, entry_key, into_vec};
use crate::engine::{Result, Snapshot, Walk};
use crate::index::Index;
use crate::record::Record;
use bytes::Bytes;
use protocol::codec::Malformed;
use protocol::message::row_log::LogPage;
use protocol::{Change, Changes, ChangesBuilder, Epoch, HashSet, Key, KeyRange, KeySet};
use std::ops::ControlFlow::Break;

impl RowLog {
    /// The epoch after which it should have every change to the keys that it logs.
    pub fn owed_after(&self) -> Epoch {
        self.wanted_after.unwrap_or_default().max(self.start)
    }

    /// What a slot needs of the logged keys, and is yet to be fetched.
    pub fn awaited(&self) -> impl Iterator<Item = Hole> {
        let needed = |hole: &Hole| {
            Hole::new(hole.keys.intersection(&self.logged), hole.after.max(self.owed_after()), hole.through)
        };
        self.holes.iter().filter(|hole| !hole.is_lost).map(needed).filter(|hole| !hole.is_empty())
    }

    /// The keys of which anything is [awaited](Self::awaited), or only that `epoch`.
    pub fn awaited_keys(&self, epoch: Option<Epoch>) -> KeySet {
        let holes = self.awaited().filter(|hole| epoch.is_none_or(|epoch| hole.is_open_at(epoch)));
        holes.flat_map(|hole| hole.keys.ranges().to_vec()).collect()
    }

    /// Throws away the entries with these `names`, which may be damaged. That leaves holes, which are no larger than need be,
    /// since the other nodes may have lost other parts of the same epoch.
    pub fn discard(&mut self, names: &KeyRange, applied: Epoch, index: &mut Index<impl Snapshot>) {
        let Some((first, last)) = Record::RowLog.epochs_among(names).map(|it| it.into_inner()) else {
            return;
        };
        let last = last.min(applied);
        let hole_in = |span: &Span| {
            let after = span.after.max(Epoch(first.0.saturating_sub(1)));
            Hole::new(span.keys.clone(), after, span.through.map_or(last, |through| through.min(last)))
        };
        let mut holes = Vec::from_iter(self.spans.iter().map(hole_in).filter(|hole| !hole.is_empty()));
        let key_in = |epoch, name: &[u8]| name.strip_prefix(&entry_key(epoch, &[])[..]).map(Key::from);
        let (earlier, mut sound_until) =
            (KeyRange { start: entry_key(first, &[]), end: names.start.clone() }, None);
        if !earlier.is_empty() {
            // If this fails too, no earlier key is known to be sound.
            _ = index.newest().scan(
                &earlier,
                Walk { reverse: true, keys_only: true, ..Walk::BULK },
                |name, _| {
                    sound_until = key_in(first, name).map(|last| last.successor());
                    Break(())
                },
            );
        }
        let before = sound_until.map(|end| (first, KeyRange { end, ..KeyRange::all() }));
        let after = key_in(last, &names.end).map(|start| (last, KeyRange { start, ..KeyRange::all() }));
        for (epoch, sound) in before.into_iter().chain(after).filter(|(_, sound)| !sound.is_empty()) {
            cut_out(
                &mut holes,
                &Hole::new(KeySet::from_iter([sound]), Epoch(epoch.0.saturating_sub(1)), epoch),
            );
        }
        self.holes.append(&mut holes);
        names.intersection(&Record::RowLog.all()).inspect(|entries| index.delete_range(entries));
        Record::RowLogCoverage.write(&[], self, index);
    }

    pub fn give_up(&mut self, part: &Hole) {
        let lost = cut_out(&mut self.holes, part);
        self.holes.extend(lost.into_iter().map(|hole| Hole { is_lost: true, ..hole }));
    }

    /// Takes in a page that begins in epoch `first`. Unless it begins with that epoch, the earlier pages must have
    /// been taken in.
    pub fn fill(&mut self, first: Epoch, page: &LogPage, index: &mut Index<impl Snapshot>) -> Result<()> {
        for parts in page.changes.chunk_by(|left, right| left.0 == right.0) {
            let changes: Vec<_> = parts.iter().flat_map(|(_, changes)| changes.iter()).collect();
            if parts[0].0 > self.start {
                merge(parts[0].0, &changes, index)?;
            }
        }
        let whole = Hole::new(page.keys.clone(), Epoch(first.0 - 1), Epoch(page.rest.epoch.0 - 1));
        cut_out(&mut self.holes, &whole);
        Record::RowLogCoverage.write(&[], self, index);
        Ok(())
    }
}

/// Puts each of an epoch's changes into the entry where a reader looks for it, or into a new one after the last.
fn merge(epoch: Epoch, mut changes: &[Change], index: &mut Index<impl Snapshot>) -> Result<()> {
    while let Some(first) = changes.first() {
        let mut entry = Changes::default();
        let rest_of_epoch = KeyRange { start: entry_key(epoch, first.key), end: end_of(epoch) };
        index.newest().scan_and_decode(&rest_of_epoch, |_, stored| {
            entry = Changes::try_from(Bytes::copy_from_slice(stored))?;
            Ok::<_, Malformed>(Break(()))
        })?;
        let last = entry.iter().last().map(|change| change.key);
        let count = changes.partition_point(|change| last.is_none_or(|last| change.key <= last));
        assert!(count > 0, "an entry of {epoch} is not filed under its last key");
        let (new, later) = changes.split_at(count);
        let keys: HashSet<_> = new.iter().map(|change| change.key).collect();
        let mut merged: Vec<_> =
            entry.iter().filter(|it| !keys.contains(it.key)).chain(new.iter().copied()).collect();
        merged.sort_by_key(|change| change.key);

        // The last piece has the old entry's name, and so replaces it.
        let (mut merged, mut piece) = (merged.into_iter().peekable(), ChangesBuilder::default());
        while let Some(change) = merged.next() {
            piece.push(change);
            if merged.peek().is_none_or(|next| next.key != change.key && piece.offset() >= ENTRY_BYTES) {
                index.put_uncached(&entry_key(epoch, change.key), into_vec(std::mem::take(&mut piece)));
            }
        }
        changes = later;
    }
    Ok(())
}
