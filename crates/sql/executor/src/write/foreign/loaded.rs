//! Checks a foreign key for millions of new rows before they are written, and keeps nothing for each row.
//!
//! Invariant: each parent that the rows name is one of them, or is required to stay, or is left to a deferred check.

use std::collections::BTreeSet;

use catalog::{ForeignKey, Table};
use context::failure::Outcome;
use context::{Context, PackedKeys, Side};
use protocol::{Key, TableId};
use transaction::{Reading, Transaction};
use types::Value;

use super::padded::{key_of_child, type_of_part};
use super::{
    Keys, MOST_REQUIRED_PARENTS, is_mixed, key_of, parent_keys, parents_without_nulls, put_off_children,
    require_all_parents,
};

/// What a transaction takes to remember one read, beside a long key.
const MEMORY_PER_READ: usize = 104;

/// Those that some new rows name by one foreign key.
pub struct Parents {
    /// `None` if they are so many that their whole index is to be required.
    found: Option<BTreeSet<Key>>,
    /// The bytes of those keys.
    found_bytes: usize,
    /// The constraint is deferred, so these may yet come.
    missing: PackedKeys,
}

impl Parents {
    /// Looks for the parents of `rows`, which come in batches, and leaves the transaction as it was. `None` if one is
    /// missing for good.
    pub async fn find<Batches: Iterator<Item = types::Result<Vec<Vec<Value>>>>>(
        context: &Context,
        transaction: &Transaction,
        child: &Table,
        key: &ForeignKey,
        rows: impl Fn() -> Batches,
    ) -> Outcome<Option<Parents>> {
        let keys_of = |rows: Vec<Vec<Value>>, key_of: &dyn Fn(&[Value]) -> Vec<Value>| -> Keys {
            governor::paced(rows).map(|row| key_of(&row)).collect()
        };
        let is_enforced = context.enforces(child, key, Side::Child);
        let rows = || is_enforced.then(&rows).into_iter().flatten();
        let mut own = BTreeSet::new();
        if key.parent == child.oid {
            for rows in rows() {
                own.extend(governor::paced(parents_without_nulls(
                    context,
                    key,
                    keys_of(rows?, &|row| key_of(&key.parent_columns, row)),
                )?));
            }
        }
        let types = (0..key.columns.len()).map(|part| type_of_part(child, key, part)).collect();
        let missing = PackedKeys::new(types);
        let mut parents = Parents { found: Some(BTreeSet::new()), found_bytes: 0, missing };
        for rows in rows() {
            let (partial, whole): (Vec<_>, Vec<_>) = keys_of(rows?, &|row| key_of_child(key, row))
                .into_iter()
                .partition(|values| values.iter().any(Value::is_null));
            partial
                .into_iter()
                .filter(|values| key.match_full && is_mixed(values))
                .for_each(|it| parents.missing.push(&it));
            let is_new = |parent: &Key| {
                !own.contains(parent) && parents.found.as_ref().is_none_or(|it| !it.contains(parent))
            };
            let (unknown, values): (Vec<_>, Vec<_>) = governor::paced(parent_keys(context, key, &whole)?)
                .zip(whole)
                .filter(|it| is_new(&it.0))
                .unzip();
            let stored = transaction.get(&unknown, Reading::Schema).await?;
            for ((parent, values), stored) in governor::paced(unknown).zip(values).zip(stored) {
                match (stored, &mut parents.found) {
                    (None, _) => parents.missing.push(&values),
                    (Some(_), Some(found)) => {
                        parents.found_bytes += parent.len();
                        found.insert(parent);
                    }
                    (Some(_), None) => {}
                }
            }
            parents.found.take_if(|found| found.len() > MOST_REQUIRED_PARENTS);
            if !parents.missing.is_empty() && !context.is_deferred(key) {
                return Ok(None);
            }
        }
        parents.missing.shrink_to_fit();
        Ok(Some(parents))
    }

    /// The room that `find_room` gives for the memory of `all` of them. If they are very many together, or if they
    /// `must_fit`, whole indexes may come to be required in their place.
    pub fn make_fit<T>(
        all: &mut [Parents],
        must_fit: bool,
        find_room: impl Fn(usize) -> Option<T>,
    ) -> Option<T> {
        let few = if must_fit { 0 } else { MOST_REQUIRED_PARENTS };
        loop {
            let room = find_room(all.iter().map(Parents::memory).sum());
            if room.is_some() || all.iter().map(Parents::count).sum::<usize>() <= few {
                return room;
            }
            all.iter_mut().max_by_key(|it| it.count()).expect("there are many").found = None;
        }
    }

    /// How many are to be required one by one.
    fn count(&self) -> usize {
        self.found.as_ref().map_or(0, BTreeSet::len)
    }

    fn memory(&self) -> usize {
        let of_reads = self.found.as_ref().map_or(0, |_| self.count() * MEMORY_PER_READ + self.found_bytes);
        of_reads + self.missing.memory_bytes()
    }

    /// Has the commit fail if one has gone. The snapshot must still be that at which they were found.
    pub fn require(self, context: &Context, transaction: &Transaction, child: &Table, key: &ForeignKey) {
        transaction.guard_schema(TableId(key.parent));
        if !self.missing.is_empty() {
            put_off_children(context, child, key, Keys::new(), Some(self.missing.into()));
        }
        let Some(found) = self.found else { return require_all_parents(context, transaction, key) };
        for parent in governor::paced(found) {
            transaction.require_existence(&parent);
            // If the constraint is the transaction's own, others do not know to retire a parent that they delete.
            transaction.require_if_redefined(parent);
        }
    }
}
