//! The order in which a statement has changed rows. They are written table by table, but a consumer is sent them in this order.

use std::cell::RefCell;

use catalog::Oid;
use protocol::{HashMap, Seldom};

use super::apply::Changes;

/// Each element is a table, and how many of its rows had been gathered when the statement turned to another.
/// A statement that writes one table has none.
#[derive(Default)]
pub(crate) struct RowOrder(RefCell<Seldom<Vec<(Oid, u32)>>>);

impl RowOrder {
    /// Notes that the rows which `changes` has by now come before any that are gathered later.
    #[cold]
    pub(super) fn note(&self, changes: &Changes) {
        let (mut runs, table) = (self.0.borrow_mut(), changes.layout.table.oid);
        runs.pop_if(|last| last.0 == table);
        runs.push((table, changes.rows.len() as u32));
    }

    /// Forgets the tables of `taken`. Returns their elements, with places in `taken` for tables. These cover every row.
    pub(super) fn take(&self, taken: &[Changes]) -> Vec<(usize, usize)> {
        let places = HashMap::from_iter(taken.iter().map(|it| it.layout.table.oid).zip(0..));
        let mut runs = self.0.borrow_mut();
        let noted = runs.extract_if(.., |run| places.contains_key(&run.0));
        let rests = taken.iter().map(|it| it.rows.len()).enumerate();
        governor::paced(noted).map(|(table, end)| (places[&table], end as usize)).chain(rests).collect()
    }

    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }
}
