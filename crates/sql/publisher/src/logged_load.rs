//! Finds the rows of a load in the row log.
//!
//! The log has a batch of rows by key, after a note of their places. Rows that were attached as files are in [blocks](runs).

use protocol::{Epoch, HashMap, HashSet, Key, TableId, codec};
use transaction::RowChange;
use transaction::runs::{self, Record};

pub struct LoggedLoad {
    storage: TableId,
    /// If the table's old rows were copied too: the last epoch with a batch of new ones.
    copied_after: Option<Epoch>,
    /// A commit whose outcome was unknown has been made a second time.
    blocks: HashSet<Key>,
}

impl LoggedLoad {
    pub fn new(storage: TableId, copied_after: Option<Epoch>) -> LoggedLoad {
        LoggedLoad { storage, copied_after, blocks: HashSet::default() }
    }

    /// Those whose log it needs.
    pub fn tables(&self) -> Vec<TableId> {
        vec![self.storage, TableId::PLACES, TableId::RUNS]
    }

    /// Gives `each` the place of a row in the load, if it has one, and that row before and after.
    pub fn take(
        &mut self,
        epoch: Epoch,
        changes: Vec<RowChange>,
        mut each: impl FnMut(Option<u64>, [Option<&[u8]>; 2]),
    ) {
        let notes = changes.iter().filter(|it| it.key.table() == Some(TableId::PLACES));
        let mut places: HashMap<_, _> =
            notes.filter_map(|it| Some((it.attempt, it.after.as_deref()?))).collect();
        for RowChange { key, attempt, before, after } in governor::paced(&changes) {
            if key.table() == Some(self.storage) && self.copied_after.is_none_or(|last| epoch <= last) {
                let place = places.get_mut(attempt).and_then(|it| codec::take_varint(it).ok());
                // A batch that is committed a second time changes nothing.
                if before != after {
                    each(place, [before.as_deref(), after.as_deref()]);
                }
            } else if runs::load_of(key) == Some(self.storage) && self.blocks.insert(key.clone()) {
                let records =
                    after.as_deref().and_then(|it| runs::unpack(it).ok()).expect("the row log has checksums");
                let is_row = |it: &Record| it.key[1..].starts_with(&self.storage.0.to_be_bytes());
                let is_sent = |it: &Record| it.place.is_some() || self.copied_after.is_none();
                for record in governor::paced(Record::all_in(&records)).filter(is_row).filter(is_sent) {
                    each(record.place, [None, Some(record.value)]);
                }
            }
        }
    }
}
