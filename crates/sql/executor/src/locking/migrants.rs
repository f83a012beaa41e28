//! Rows that have moved to another partition since a statement's [first run](super::first_run) found them.
//!
//! The old leaf gives such a row as it was, so it keeps its place in the order. It is then tested as it is now, by the
//! plan of its new leaf.
//!
//! Invariant: no operator above the leaves sees it as it was.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use context::failure::Outcome;
use planner::plan::{Family, Partitions, Plan};
use protocol::{HashMap, Key};

use super::row_in_turn::Retested;
use crate::Execution;

#[derive(Clone)]
pub(super) struct Migrant {
    pub as_found: Bytes,
    /// Where it is now, and what is stored there.
    pub key: Key,
    pub now: Bytes,
}

/// By the keys at which they were found.
pub(super) type Migrants = Rc<RefCell<HashMap<Key, Migrant>>>;

/// For a row that has gone from `found_at` to `key`: the place of its new leaf, and how that would have stored it
/// `as_found`. `None` if it has left the `family`.
fn in_new_leaf(
    family: &Family,
    found_at: &Key,
    key: &Key,
    as_found: &[u8],
) -> Outcome<Option<(usize, Bytes)>> {
    let Some(place) = family.place_at(key) else { return Ok(None) };
    let (from, to) = (family.leaf_at(found_at), &family.leaves[place]);
    let row = to.own_row(&family.shared_row(from, &from.layout.decode_all(as_found)?));
    Ok(Some((place, to.layout.encode(&row, &mut Vec::new()))))
}

impl Execution<'_> {
    #[inline]
    pub(crate) fn has_migrants(&self) -> bool {
        self.runs.migrants.get().is_some_and(|it| !it.borrow().is_empty()) && !self.is_testing_again()
    }

    /// Brings the row that a leaf has put in the frame up to date, if it has left that leaf. False if it matches no more.
    pub(crate) async fn follow_to_partition(&self, node: &Partitions, inputs: &[Plan]) -> Outcome<bool> {
        if !self.is_target(node.first) {
            return Ok(true);
        }
        let found_at = node.layout.row_key(&self.frame.borrow()[node.first..], &mut Vec::new());
        let migrant = self.runs.migrants.get().and_then(|it| it.borrow().get(&found_at).cloned());
        // Another row may have been given its old key, and only the stored row tells the two apart.
        let Some(Migrant { as_found, key, now }) =
            migrant.filter(|it| it.as_found == *self.runs.last_row.borrow())
        else {
            return Ok(true);
        };
        let Some((place, as_found)) = in_new_leaf(&node.family, &found_at, &key, &as_found)? else {
            return Ok(false);
        };
        let (to, frame) = (&node.family.leaves[place], self.frame.borrow().clone());
        let mut changed = self.swap_rows_as_found(HashMap::default());
        changed.insert(key.clone(), as_found);
        self.swap_rows_as_found(changed);

        // As it was, it has passed already, and the new leaf's indexes may have no entry for that.
        self.retested.replace(vec![Retested { first: node.first, key, as_found: now.clone(), now }]);
        let (join_filters, rescans) = (self.join_filters.take(), self.rescans.take());
        let matches = self.next_in_leaf(node, to, &mut self.open(&inputs[place])).await;
        self.retested.take();
        self.join_filters.replace(join_filters);
        self.rescans.replace(rescans);
        if !matches!(matches, Ok(true)) {
            self.frame.replace(frame);
        }
        matches
    }
}
