//! Rows that a transaction gives another key, and how its commit tells those who [follow](super::following) them.
//!
//! A move is stored as a deletion and an insertion. The commit also has a note at the old key, which names the new one.
//! Checkers remember the notes, and storage keeps them in its change log. A commit with no room for all of its notes
//! has one at a [marker](marker_of_untold) of the table.
//!
//! Invariant: a row that has moved is never taken for one that was deleted.

use super::buffer::Write;
use super::existence_key;
use crate::Transaction;
use protocol::Key;
use std::collections::{BTreeMap, BTreeSet};

/// A transaction's further moves go untold. This bounds its memory, and is enough for about 300,000 integer keys.
const MOST_TOLD_BYTES: usize = 16 << 20;
/// The room for notes that an entry has beside the largest write set.
const RESERVED_BYTES: usize = 512 << 10;

/// The rows of one table that leave their keys at once, by moves or deletions.
#[derive(Default)]
pub struct Departures {
    /// Only those that there is something to note of.
    rows: Vec<Departure>,
    /// What the notes of all their moves would take.
    bytes: usize,
    /// That of their table, if any of their moves goes untold.
    marker: Option<Key>,
}

struct Departure {
    from: Key,
    /// `None` if the row is deleted, or its move goes untold.
    to: Option<Key>,
    /// Its key before the transaction. `None` if the row is known to be new, or an earlier move of it is untold.
    origin: Option<Key>,
}

impl Departures {
    pub fn has_moves(&self) -> bool {
        self.bytes > 0
    }
}

/// A transaction's own.
#[derive(Default)]
pub(crate) struct Moves {
    /// For the keys that rows have moved from or to: the [origin](Departure::origin) of whatever row is there now.
    origins: BTreeMap<Key, Option<Key>>,
    /// What each change of those has replaced, oldest first, with a mark of the writes that only an undo of it goes behind.
    undo: Vec<(usize, Key, Option<Option<Key>>)>,
    /// What the notes of all its moves would take. It is counted no further once it is too much.
    told_bytes: usize,
    /// The earlier values of that, with marks as in `undo`.
    told_before: Vec<(usize, usize)>,
}

impl protocol::Vacant for Moves {
    const VACANT: &'static Moves =
        &Moves { origins: BTreeMap::new(), undo: Vec::new(), told_bytes: 0, told_before: Vec::new() };
}

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.undo.is_empty() && self.told_before.is_empty()
    }

    fn set(&mut self, mark: usize, key: &Key, origin: Option<Key>) {
        let previous = self.origins.insert(key.clone(), origin);
        self.undo.push((mark, key.clone(), previous));
    }

    pub fn undo_to(&mut self, mark: usize) {
        while let Some((_, key, previous)) = self.undo.pop_if(|undo| undo.0 > mark) {
            match previous {
                Some(origin) => self.origins.insert(key, origin),
                None => self.origins.remove(&key),
            };
        }
        while let Some((_, bytes)) = self.told_before.pop_if(|before| before.0 > mark) {
            self.told_bytes = bytes;
        }
    }

    /// The key that each row had before the transaction, and the one that it has now. If those do not fit in the
    /// `spare_bytes` of the entry, the markers of their tables take their place.
    pub fn notes(&self, spare_bytes: usize) -> Vec<(Key, Key)> {
        let told = self.origins.iter().filter_map(|(now, origin)| Some((origin.clone()?, now.clone())));
        if self.told_bytes.min(MOST_TOLD_BYTES) <= RESERVED_BYTES + spare_bytes {
            return told.collect();
        }
        let markers = BTreeSet::from_iter(told.map(|(origin, _)| marker_of_untold(&origin)));
        markers.into_iter().map(|marker| (marker.clone(), marker.successor())).collect()
    }
}

/// A key in the table of `row` that no row has. A commit tells of a move from it if it leaves real moves untold.
pub(super) fn marker_of_untold(row: &Key) -> Key {
    Key::new(0, row.table().expect("a row is in a table"), &[])
}

impl Transaction {
    /// Must come before a row is deleted at `from`, be it to be put at another key.
    pub fn add_departure(&self, departures: &mut Departures, from: &Key, to: Option<&Key>) {
        const OVERHEAD: usize = 32;
        let writes = &self.state().writes;
        let known = writes.moves.origins.get(from);
        let first = known.and_then(Option::as_ref);
        departures.bytes += to.map_or(0, |to| OVERHEAD + first.unwrap_or(from).len() + to.len());
        let has_room = writes.moves.told_bytes + departures.bytes <= MOST_TOLD_BYTES;
        if to.is_some() && !has_room {
            departures.marker.get_or_insert_with(|| marker_of_untold(from));
        }
        let to = to.filter(|_| has_room).cloned();
        if to.is_some() || first.is_some() {
            let is_replaced = || matches!(writes.get(&existence_key(from)), Some(Write::Delete));
            let origin = known.cloned().unwrap_or_else(|| (!is_replaced()).then(|| from.clone()));
            departures.rows.push(Departure { from: from.clone(), to, origin });
        }
    }

    /// Must come after all the writes of those rows.
    pub fn note_departures(&self, Departures { rows, bytes, marker }: Departures) {
        if rows.is_empty() && bytes == 0 && marker.is_none() {
            return;
        }
        let writes = &mut self.state().writes;
        let (mark, moves) = (writes.mark(), &mut *writes.moves);
        rows.iter().for_each(|row| moves.set(mark, &row.from, None));
        for Departure { to, origin, .. } in rows {
            to.inspect(|to| moves.set(mark, to, origin));
        }
        if bytes > 0 && moves.told_bytes <= MOST_TOLD_BYTES {
            moves.told_before.push((mark, moves.told_bytes));
            moves.told_bytes += bytes;
        }
        if let Some(marker) = marker {
            moves.set(mark, &marker.successor(), Some(marker));
        }
    }
}
