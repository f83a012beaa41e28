//! Remembers which inserts with generated keys come together in a transaction, and the values set aside for them.
//!
//! An ORM saves an order, each of its lines and a payment in separate statements. Each must see that its new key is
//! free, which takes a round trip. But those keys come from sequences, so if those take blocks, the first insert can set their values
//! aside, and have them looked up beside its own.
//!
//! Invariant: a value that is set aside is the session's next from that sequence, in this transaction or a later one.
//! So a wrong guess wastes a lookup, and a session's values still rise without gaps of their own making.

use catalog::Oid;
use protocol::{HashMap, TableId};

use super::sequence_block::Block;

/// The most inserts that are foreseen after a transaction's first.
const MOST_FORESEEN: usize = 12;
/// A session keeps no more values than this between transactions. The oldest may be of sequences that are gone.
const MOST_SET_ASIDE: usize = 64;
/// Beyond this many kinds of first insert, all are forgotten and learned again.
const MOST_KINDS: usize = 1024;

/// A table whose primary key is drawn from a sequence.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Serial {
    pub sequence: Oid,
    pub storage: TableId,
}

/// For each first insert of a transaction, how many of each kind tend to follow. A thread's sessions share this.
#[derive(Default)]
pub struct Sequels(HashMap<Serial, Vec<(Serial, usize)>>);

/// One session's part.
#[derive(Default)]
pub struct Serials {
    /// The transaction's first few.
    inserted: Vec<Serial>,
    /// Blocks of one value, in the order in which they were drawn, each with its sequence's incarnation.
    pub set_aside: Vec<(u64, Block)>,
}

impl Serials {
    /// Notes an insert, and returns how many of each kind are still expected.
    pub fn note_insert(&mut self, serial: Serial, sequels: &Sequels) -> Vec<(Serial, usize)> {
        if self.inserted.len() > MOST_FORESEEN {
            return Vec::new();
        }
        self.inserted.push(serial);
        let expected = sequels.0.get(&self.inserted[0]).into_iter().flatten();
        expected.map(|&(kind, count)| (kind, count.saturating_sub(self.count_after_first(kind)))).collect()
    }

    /// A count rises at once to what this transaction did, and falls by one at a time, since loops vary in length.
    pub fn end_transaction(&mut self, sequels: &mut Sequels) {
        let Some((&first, later)) = self.inserted.split_first() else { return };
        if sequels.0.len() >= MOST_KINDS {
            sequels.0.clear();
        }
        let expected = sequels.0.entry(first).or_default();
        for &kind in later {
            if expected.iter().all(|(known, _)| *known != kind) {
                expected.push((kind, 0));
            }
        }
        let mut room = MOST_FORESEEN;
        expected.retain_mut(|(kind, count)| {
            *count = count.saturating_sub(1).max(self.count_after_first(*kind)).min(room);
            room -= *count;
            *count > 0
        });
        self.inserted.clear();
        self.set_aside.drain(..self.set_aside.len().saturating_sub(MOST_SET_ASIDE));
    }

    fn count_after_first(&self, kind: Serial) -> usize {
        self.inserted.iter().skip(1).filter(|other| **other == kind).count()
    }
}
