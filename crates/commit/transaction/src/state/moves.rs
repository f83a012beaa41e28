//! Rows that a transaction gives another key, and how its commit tells those who [follow](super::following) them.
//!
//! A move is stored as a deletion and an insertion. The commit also has a note at the old key, which names the new one.
//! Checkers remember the notes, and storage keeps them in its change log. A commit with no room for all of its notes
//! has one at a [marker](marker_of_untold) of the table.
//!
//! A transaction may put a [copy](super::copies) in the place of a table. It then tells of that as of a move, from the
//! [handover](handover_of) of the one to that of the other, and names all rows by their keys in the original.
//!
//! Invariant: a row that has moved is never taken for one that was deleted.

use super::buffer::{Write, Writes};
use super::copies::key_in;
use super::existence_key;
use crate::Transaction;
use protocol::{Key, TableId};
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
    /// Those of the tables in which the rows began whose moves go untold.
    markers: BTreeSet<Key>,
    /// The storage that the rows were in, and the copy that takes its place.
    handover: Option<[TableId; 2]>,
}

struct Departure {
    from: Key,
    /// `None` if the row is deleted, or its move goes untold.
    to: Option<Key>,
    /// Its key before the transaction. `None` if the row is known to be new, or an earlier move of it is untold.
    origin: Option<Key>,
}

/// A row's move to another table, such as another partition. The two tables are written one after the other.
pub struct Crossing {
    from: Key,
    pub to: Key,
    /// See [`Departure::origin`].
    origin: Option<Key>,
}

impl Departures {
    pub fn has_moves(&self) -> bool {
        self.bytes > 0
    }

    /// The rows that remain in `original` are from now on in `copy`.
    pub fn with_handover(self, original: TableId, copy: TableId) -> Departures {
        Departures { handover: Some([original, copy]), ..self }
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
    /// The tables from which it has deleted rows, and those in which it has given rows new keys. No undo takes one out.
    thinned: BTreeSet<TableId>,
    filled: BTreeSet<TableId>,
}

impl protocol::Vacant for Moves {
    const VACANT: &'static Moves = &Moves {
        origins: BTreeMap::new(),
        undo: Vec::new(),
        told_bytes: 0,
        told_before: Vec::new(),
        thinned: BTreeSet::new(),
        filled: BTreeSet::new(),
    };
}

impl Moves {
    pub fn is_empty(&self) -> bool {
        self.undo.is_empty() && self.told_before.is_empty()
    }

    fn set(&mut self, mark: usize, key: &Key, origin: Option<Key>) {
        let previous = self.origins.insert(key.clone(), origin);
        self.undo.push((mark, key.clone(), previous));
    }

    /// The key by which others know the row that is at `key`, which may be in a copy.
    fn in_original(&self, key: &Key) -> Key {
        let handover = key.table().filter(|_| !self.origins.is_empty()).map(handover_of);
        let original = handover.and_then(|it| self.origins.get(&it)?.as_ref()?.table());
        original.map_or_else(|| key.clone(), |original| key_in(original, key))
    }

    pub(super) fn note_new_row(&mut self, key: &Key) {
        self.filled.extend(self.in_original(key).table());
    }

    fn count(&mut self, mark: usize, bytes: usize) {
        if bytes > 0 && self.told_bytes <= MOST_TOLD_BYTES {
            self.told_before.push((mark, self.told_bytes));
            self.told_bytes += bytes;
        }
    }

    fn leave_untold(&mut self, mark: usize, marker: Key) {
        if !self.origins.contains_key(&marker.successor()) {
            self.set(mark, &marker.successor(), Some(marker));
        }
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
        let has_room = self.told_bytes.min(MOST_TOLD_BYTES) <= RESERVED_BYTES + spare_bytes;
        let (mut notes, mut markers) = (Vec::new(), BTreeSet::new());
        for (origin, now) in told {
            let table = origin.table().expect("a row is in a table");
            let is_handover = origin == handover_of(table);
            // In a copy, nothing shows that a row has taken the key of one that was deleted.
            let hides_rows = is_handover && self.thinned.contains(&table) && self.filled.contains(&table);
            if hides_rows || origin == marker_of_untold(&origin) || !has_room && !is_handover {
                markers.insert(marker_of_untold(&origin));
            } else if !is_handover {
                notes.push((origin, now));
                continue;
            }
            notes.extend(is_handover.then_some((origin, now)));
        }
        notes.extend(markers.into_iter().map(|marker| (marker.clone(), marker.successor())));
        notes
    }
}

/// Another key of `storage` that no row has.
pub(super) fn handover_of(storage: TableId) -> Key {
    Key::new(1, storage, &[])
}

/// A key in the table of `row` that no row has. A commit tells of a move from it if it leaves real moves untold.
pub(super) fn marker_of_untold(row: &Key) -> Key {
    Key::new(0, row.table().expect("a row is in a table"), &[])
}

/// What the note of a move takes.
fn note_bytes(origin: &Key, to: &Key) -> usize {
    const OVERHEAD: usize = 32;
    OVERHEAD + origin.len() + to.len()
}

/// The [origin](Departure::origin) of the row that is at `key`.
fn origin_of(writes: &Writes, key: &Key) -> Option<Key> {
    let is_replaced = || matches!(writes.get(&existence_key(key)), Some(Write::Delete));
    let key = writes.moves.in_original(key);
    writes.moves.origins.get(&key).cloned().unwrap_or_else(|| (!is_replaced()).then_some(key))
}

impl Transaction {
    /// Must come before a row is deleted at `from`, be it to be put at another key.
    pub fn add_departure(&self, departures: &mut Departures, from: &Key, to: Option<&Key>) {
        let writes = &mut self.state().writes;
        let (present, from) = (from, &writes.moves.in_original(from));
        let to = to.map(|to| writes.moves.in_original(to));
        let (moves, to) = (&mut *writes.moves, to.as_ref());
        if to.is_some() { &mut moves.filled } else { &mut moves.thinned }.extend(from.table());
        let first = writes.moves.origins.get(from).and_then(Option::as_ref);
        departures.bytes += to.map_or(0, |to| note_bytes(first.unwrap_or(from), to));
        let has_room = writes.moves.told_bytes + departures.bytes <= MOST_TOLD_BYTES;
        if to.is_some() && !has_room {
            departures.markers.insert(marker_of_untold(first.unwrap_or(from)));
        }
        let to = to.filter(|_| has_room).cloned();
        if to.is_some() || first.is_some() {
            departures.rows.push(Departure { from: from.clone(), to, origin: origin_of(writes, present) });
        }
    }

    /// Must come after all the writes of those rows, or an undo of the writes would leave the notes.
    pub fn note_departures(&self, Departures { rows, bytes, markers, handover }: Departures) {
        if rows.is_empty() && bytes == 0 && handover.is_none() {
            return;
        }
        let writes = &mut self.state().writes;
        let (mark, moves) = (writes.mark(), &mut *writes.moves);
        rows.iter().for_each(|row| moves.set(mark, &row.from, None));
        for Departure { to, origin, .. } in rows {
            to.inspect(|to| moves.set(mark, to, origin));
        }
        moves.count(mark, bytes);
        markers.into_iter().for_each(|marker| moves.leave_untold(mark, marker));
        if let Some([from, to]) = handover.map(|storages| storages.map(handover_of)) {
            let origin = moves.in_original(&from);
            moves.set(mark, &from, None);
            moves.set(mark, &to, Some(origin));
        }
    }

    /// Must come before either table is written, since another row may then take the place of this one.
    pub fn begin_crossing(&self, from: Key, to: Key) -> Crossing {
        Crossing { origin: origin_of(&self.state().writes, &from), from, to }
    }

    /// Must come once the row has been put in its new table, and after that table's [departures](Self::note_departures).
    /// It leaves its old table as a deleted row does.
    pub fn end_crossing(&self, Crossing { from, to, origin }: Crossing) {
        let writes = &mut self.state().writes;
        let [from, to] = [from, to].map(|key| writes.moves.in_original(&key));
        let (mark, moves, first) = (writes.mark(), &mut *writes.moves, origin.as_ref().unwrap_or(&from));
        moves.count(mark, note_bytes(first, &to));
        if moves.told_bytes <= MOST_TOLD_BYTES {
            moves.set(mark, &to, origin);
        } else {
            moves.leave_untold(mark, marker_of_untold(first));
        }
    }
}
