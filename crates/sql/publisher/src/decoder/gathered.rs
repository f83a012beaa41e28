//! The changes of one epoch, taken as they arrive. Its catalog is not known before it is whole.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use catalog::{CATALOG, LEASES, Oid};
use context::client::Host;
use context::replication::OpenLoad;
use protocol::{AttemptId, HashSet, Key, TableId};
use serde::{Deserialize, Serialize};
use transaction::{Arrival, Gather, RowChange};
use types::Result;

use super::order::Order;
use crate::overflow::{Image, Overflow};
use crate::sorter::Sorter;

/// Where the log's change stands among a transaction's steps: after all of them.
const LOGGED: u64 = u64::MAX;

/// Something that is known of what one transaction did to one key.
#[derive(Serialize, Deserialize)]
pub enum Fact {
    /// What the transaction found there, and what it left.
    Logged { before: Option<Image>, after: Option<Image> },
    /// Likewise for the earlier steps, whose writes have left the transaction.
    Settled { before: Option<Image>, after: Option<Image> },
    /// A step that was made in a copy of the table, and so has nothing to do with the others.
    Copied { before: Option<Image>, after: Option<Image>, is_moved: bool },
    /// A step of its change list `leaves` a row there, or changes the one that it `finds`, or both.
    Step { finds: Option<Finds>, leaves: bool },
}

/// A [`transaction::Found`] whose row need not be in memory.
#[derive(Serialize, Deserialize)]
pub enum Finds {
    Committed(Vec<(u16, i128)>),
    Own(Image),
}

/// By transaction and key, and then by position in the change list, last first.
pub type FactKey = (AttemptId, Key, Reverse<u64>);
pub type Facts<'a> = Sorter<'a, FactKey, Fact>;

/// The rows that hold [staged steps](transaction::Step::Staged), by their storage and number.
pub type StagedPieces = BTreeMap<(TableId, u32), Image>;

pub(super) fn held_bytes(rows: [&Option<Image>; 2]) -> usize {
    rows.into_iter().flatten().map(Image::held_bytes).sum()
}

pub struct Gathered<'a> {
    pub(super) overflow: Rc<Overflow<'a>>,
    /// The changes of the catalog and of leases, by key.
    pub(super) schema: Vec<RowChange>,
    /// The pieces of each, by their keys.
    pub(super) change_lists: BTreeMap<AttemptId, BTreeMap<Key, Image>>,
    pub(super) staged: StagedPieces,
    pub(super) facts: Facts<'a>,
    pub(super) order: Order,
    /// The storages in which a change has found a row.
    pub(super) had_rows: HashSet<TableId>,
}

impl<'a> Gathered<'a> {
    pub fn new(host: &'a dyn Host) -> Gathered<'a> {
        let (overflow, (schema, change_lists, staged, order, had_rows)) =
            (Rc::new(Overflow::new(host)), Default::default());
        Gathered { facts: Sorter::new(&overflow), overflow, schema, change_lists, staged, order, had_rows }
    }

    /// The storage in which the epoch's transactions in `database` have staged steps. Its rows must be
    /// [added](Self::add_staged) before the epoch is decoded.
    pub fn staged_change_lists(&self, database: Oid) -> Result<Vec<OpenLoad>> {
        let of_change_lists =
            self.schema.iter().filter(|change| self.change_lists.contains_key(&change.attempt));
        let ended = of_change_lists.filter_map(|change| super::load_ended_by(change, database).transpose());
        ended.filter(|load| load.as_ref().map_or(true, |load| load.is_change_list)).collect()
    }

    pub fn add_staged(&mut self, key: &Key, row: Bytes) {
        if let (Some(storage), Ok(number)) = (key.table(), key.columns().try_into()) {
            self.staged.insert((storage, u32::from_be_bytes(number)), self.overflow.take(row));
        }
    }
}

fn is_of_schema(key: &[u8]) -> bool {
    matches!(Key::from(&key[..Key::PREFIX_LENGTH]).table(), Some(CATALOG | LEASES))
}

impl Gather for Gathered<'_> {
    type Row = Image;

    fn keep(&mut self, Arrival { key, row, .. }: Arrival) -> Image {
        if is_of_schema(key) { Image::Held(row.to_vec().into()) } else { self.overflow.take(row) }
    }

    fn add(&mut self, RowChange { key, attempt, before, after }: RowChange<Image>) {
        self.order.add(&key, attempt);
        match key.table() {
            Some(CATALOG | LEASES) => {
                let read = |row| self.overflow.read(&row).expect("it is held");
                self.schema.push(RowChange {
                    key,
                    attempt,
                    before: before.map(read),
                    after: after.map(read),
                });
            }
            Some(TableId::CHANGE_LISTS) => {
                self.change_lists.entry(attempt).or_default().extend(after.map(|it| (key, it)))
            }
            Some(storage) if storage >= TableId::FIRST_FOR_USERS => {
                self.had_rows.extend(before.as_ref().map(|_| storage));
                let bytes = key.len() + held_bytes([&before, &after]);
                self.facts.push((attempt, key, Reverse(LOGGED)), Fact::Logged { before, after }, bytes);
            }
            _ => {}
        }
    }

    fn finish(&mut self) {
        self.schema.sort_by(|left, right| left.key.cmp(&right.key));
    }
}
