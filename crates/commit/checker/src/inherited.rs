//! What was known of some keys before this checker's history of them begins, as handed over after their locks.
//!
//! Invariant: each part is a fact about the stream. So it holds whoever has had the keys since, and however late it comes.

use crate::keys::{Prefix, Slot};
use protocol::message::check::LastChanges;
use protocol::{Epoch, KeyRange, limits};

/// What one summary of a history may spend on single keys. That is about 25,000 short ones, and takes a few milliseconds.
pub const MOST_SUMMED_BYTES: usize = limits::BYTES_PER_TURN;
/// Past either of these, the oldest parts go.
const MOST_BYTES: usize = 4 * MOST_SUMMED_BYTES;
const MOST_PARTS: usize = limits::SHORT_QUEUE;
/// What a key or a table takes, beside the key's own bytes.
pub const ENTRY_BYTES: usize = 28;

/// Its parts, oldest first.
#[derive(Default)]
pub struct InheritedHistory(Vec<LastChanges>);

fn size(part: &LastChanges) -> usize {
    ENTRY_BYTES * (part.keys.len() + part.tables.len()) + part.keys.keys().map(|key| key.len()).sum::<usize>()
}

impl InheritedHistory {
    pub fn add(&mut self, parts: Vec<LastChanges>) {
        self.0.extend(parts);
        self.0.sort_by_key(|part| part.through);
        let mut bytes = 0;
        let fits = |part: &&LastChanges| {
            bytes += size(part);
            bytes <= MOST_BYTES
        };
        let kept = self.0.iter().rev().take(MOST_PARTS).take_while(fits).count();
        self.0.drain(..self.0.len() - kept);
    }

    /// The last epoch through which the key is known to have stayed as it was at `snapshot`.
    pub fn unchanged_through(&self, slot: &Slot, snapshot: Epoch) -> Epoch {
        self.0.iter().fold(snapshot, |epoch, part| {
            let last_change = || {
                let own = part.keys.get(&slot.key).or_else(|| part.tables.get(&slot.table.prefix.number()));
                own.map_or(part.start, |own| part.start.max(*own))
            };
            let is_unchanged =
                epoch < part.through && part.range.contains(&slot.key) && last_change() <= epoch;
            if is_unchanged { part.through } else { epoch }
        })
    }

    /// What it says of the keys in `range`.
    pub fn of<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = LastChanges> + 'a {
        self.0.iter().filter_map(|part| {
            let range = part.range.intersection(range)?;
            let keys = part.keys.iter().filter(|(key, _)| range.contains(key));
            let tables = part.tables.iter().filter(|(table, _)| Prefix::numbers_in(&range).contains(table));
            Some(LastChanges {
                keys: keys.map(|(key, epoch)| (key.clone(), *epoch)).collect(),
                tables: tables.map(|(table, epoch)| (*table, *epoch)).collect(),
                range,
                through: part.through,
                start: part.start,
            })
        })
    }
}
