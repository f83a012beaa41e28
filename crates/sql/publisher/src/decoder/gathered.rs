//! The changes of one epoch, taken as they arrive. Its catalog is not known before it is whole.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use catalog::{CATALOG, LEASES};
use executor::client::Host;
use protocol::{AttemptId, HashSet, Key, TableId};
use serde::{Deserialize, Serialize};
use transaction::{Arrival, Gather, RowChange};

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
    /// A step of its trail `leaves` a row there, or changes the one that it `finds`, or both.
    Step { finds: Option<Finds>, leaves: bool },
}

/// A [`transaction::Found`] whose row need not be in memory.
#[derive(Serialize, Deserialize)]
pub enum Finds {
    Committed(Vec<(u16, i128)>),
    Own(Image),
}

/// By transaction and key, and then by position in the trail, last first.
pub type FactKey = (AttemptId, Key, Reverse<u64>);
pub type Facts<'a> = Sorter<'a, FactKey, Fact>;

pub(super) fn held_bytes(rows: [&Option<Image>; 2]) -> usize {
    rows.into_iter().flatten().map(Image::held_bytes).sum()
}

pub struct Gathered<'a> {
    pub(super) overflow: Rc<Overflow<'a>>,
    /// The changes of the catalog and of leases, by key.
    pub(super) schema: Vec<RowChange>,
    /// The pieces of each, by their keys.
    pub(super) trails: BTreeMap<AttemptId, BTreeMap<Key, Image>>,
    pub(super) facts: Facts<'a>,
    pub(super) order: Order,
    /// The storages in which a change has found a row.
    pub(super) had_rows: HashSet<TableId>,
}

impl<'a> Gathered<'a> {
    pub fn new(host: &'a dyn Host) -> Gathered<'a> {
        let (overflow, (schema, trails, order, had_rows)) =
            (Rc::new(Overflow::new(host)), Default::default());
        Gathered { facts: Sorter::new(&overflow), overflow, schema, trails, order, had_rows }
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
            Some(TableId::TRAILS) => {
                self.trails.entry(attempt).or_default().extend(after.map(|it| (key, it)))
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
