//! Old orphans, which a foreign key that is not valid may have.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{ForeignKey, Validity};
use context::Context;
use context::failure::Outcome;
use planner::plan::Layout;
use protocol::Key;
use protocol::row::Columns;
use transaction::{Reading, Transaction};
use types::Value;

use super::{Keys, key_of_child, keys_in};
use crate::{Change, Changes};

/// Those of the `keys` that may have had a parent when its table had the `former` layout.
pub async fn with_former_parents(
    context: &Context,
    transaction: &Transaction,
    key: &ForeignKey,
    former: &Rc<Layout>,
    mut keys: Keys,
) -> Outcome<Keys> {
    keys.retain(|values| !values.iter().any(Value::is_null));
    let (catalog, parents) = (context.catalog(), keys_in(former.clone(), context, key, &keys)?);
    // What a dropped partition had may no longer be readable.
    let leaves = former.family.iter().flat_map(|family| &family.leaves);
    let dropped = leaves.filter(|leaf| catalog.get(leaf.layout.table.oid).is_none());
    let dropped =
        BTreeSet::from_iter(dropped.flat_map(|leaf| &leaf.layout.indexes).map(|it| Some(it.storage)));
    let found = transaction.get(&parents, Reading::Untracked).await?;
    let had_parent =
        parents.iter().zip(found).map(|(at, row)| row.is_some() || dropped.contains(&at.table()));
    Ok(keys.into_iter().zip(had_parent).filter_map(|(values, had)| had.then_some(values)).collect())
}

/// The values of `key` in the rows of `changes` that were [written before](super::written_before), if any may be an orphan.
pub async fn written_again(
    transaction: &Transaction,
    changes: &Changes,
    key: &ForeignKey,
    written_before: &BTreeSet<Key>,
) -> Outcome<Keys> {
    let (mut keys, mut counters, mut scratch) = (Keys::new(), Vec::new(), Vec::new());
    if key.validity != Validity::NotValid || written_before.is_empty() {
        return Ok(keys);
    }
    for change in governor::paced(&changes.rows) {
        match change {
            Change::Row { new: Some(new), .. }
                if written_before.contains(&changes.layout.row_key(new, &mut scratch)) =>
            {
                keys.insert(key_of_child(key, new));
            }
            Change::Add { key: row, .. } if written_before.contains(row) => counters.push(row.clone()),
            _ => {}
        }
    }
    if !counters.is_empty() {
        let columns: Columns = key.columns.iter().map(|&place| place as u16).collect();
        for stored in Box::pin(transaction.get(&counters, columns)).await?.into_iter().flatten() {
            keys.insert(key_of_child(key, &changes.layout.decode_all(&stored)?));
        }
    }
    Ok(keys)
}
