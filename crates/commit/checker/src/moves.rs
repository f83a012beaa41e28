//! Where rows have gone that were given another key, for the statements that had found them under the old one.
//!
//! Invariant: every move that the stream has brought after `floor` is remembered.

use protocol::message::check::Fate;
use protocol::{Epoch, Key};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// Past this, the oldest are forgotten. It is enough for about 50,000 moves of short keys.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Moves {
    /// By the key that was left, and the epoch.
    known: BTreeMap<(Key, Epoch), Move>,
    oldest_first: VecDeque<(Key, Epoch)>,
    bytes: usize,
    floor: Epoch,
}

struct Move {
    to: Key,
    /// When a row had last been deleted at the old key before. Whoever found one there earlier means another.
    last_deletion: Epoch,
}

fn size(from: &Key, to: &Key) -> usize {
    const OVERHEAD: usize = 256;
    OVERHEAD + 2 * from.len() + to.len()
}

impl Moves {
    pub fn record(&mut self, epoch: Epoch, from: Key, to: Key, last_deletion: Epoch) {
        // Some of this epoch's moves are forgotten, so nobody can be told of the others.
        if epoch <= self.floor {
            return;
        }
        let (bytes, id) = (size(&from, &to), (from, epoch));
        if self.known.contains_key(&id) {
            // An epoch cannot tell which of two came first.
            self.floor = epoch;
            return;
        }
        self.bytes += bytes;
        self.known.insert(id.clone(), Move { to, last_deletion });
        self.oldest_first.push_back(id);
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.bytes > MOST_BYTES) {
            let forgotten = self.known.remove(&oldest).expect("each is in both");
            self.bytes -= size(&oldest.0, &forgotten.to);
            self.floor = self.floor.max(oldest.1);
        }
    }

    /// What first became of the row that was at `key` at `from`, by `to`. `None` if no row has moved from there.
    pub fn fate(&self, key: &Key, from: Epoch, to: Epoch) -> Option<Fate> {
        if from < self.floor {
            return Some(Fate::Unknown);
        }
        let mut later = self.known.range((Bound::Excluded((key.clone(), from)), Bound::Unbounded));
        let ((_, epoch), first) = later.next().filter(|((left, _), _)| left == key)?;
        match first.last_deletion {
            deleted if from < deleted => (deleted <= to).then_some(Fate::Deleted),
            _ => (*epoch <= to).then(|| Fate::Moved(first.to.clone(), *epoch)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(name: &str) -> Key {
        Key::from(name.as_bytes())
    }

    #[test]
    fn a_move_is_only_of_the_row_that_was_there() {
        let mut moves = Moves::default();
        moves.record(Epoch(10), key("a"), key("b"), Epoch(0));
        moves.record(Epoch(30), key("a"), key("c"), Epoch(20));
        let fate = |from, to| moves.fate(&key("a"), Epoch(from), Epoch(to));
        assert_eq!(fate(5, 9), None);
        assert_eq!(fate(5, 40), Some(Fate::Moved(key("b"), Epoch(10))));
        assert_eq!(fate(15, 40), Some(Fate::Deleted));
        assert_eq!(fate(25, 40), Some(Fate::Moved(key("c"), Epoch(30))));
        assert_eq!(fate(30, 40), None);
    }

    #[test]
    fn nothing_is_said_of_a_time_whose_moves_are_forgotten() {
        let mut moves = Moves::default();
        let long = key(&"x".repeat(8000));
        (1..=1000).for_each(|epoch| moves.record(Epoch(epoch), long.clone(), long.clone(), Epoch(0)));
        assert!(moves.bytes <= MOST_BYTES);
        assert_eq!(moves.fate(&key("a"), Epoch(5), Epoch(1000)), Some(Fate::Unknown));
        assert_eq!(moves.fate(&key("a"), Epoch(995), Epoch(1000)), None);
    }
}
