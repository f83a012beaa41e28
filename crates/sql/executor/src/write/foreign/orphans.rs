//! Old orphans. They are older than their foreign key, or were made while it was turned off.

use std::collections::BTreeSet;
use std::rc::Rc;

use catalog::{ForeignKey, Oid, Table, Validity};
use context::failure::Outcome;
use context::{Context, Side};
use planner::plan::Layout;
use protocol::row::Columns;
use protocol::{Key, TableId};
use transaction::{Reading, Transaction};
use types::Value;

use super::{
    Keys, is_mixed, key_of, key_of_child, keys_in, parent_keys, require_unmixed, seen_by, violation,
};
use crate::{Change, Changes, Execution};

/// Whether `key` may have orphans that the transaction could know of. Those that others have left under a valid key do not
/// count, or every second update of a row would have to read its parents.
pub fn may_exist(context: &Context, key: &ForeignKey) -> bool {
    key.validity == Validity::NotValid || context.has_skipped_keys()
}

/// Those among the rows that a load copies, each by its foreign key and its primary key. The load is not to blame for them.
#[derive(Default)]
pub struct CopiedOrphans(BTreeSet<(Oid, Vec<Value>)>);

impl CopiedOrphans {
    /// Due before the table has its new storage.
    pub async fn note(
        &mut self,
        context: &Context,
        transaction: &Transaction,
        layout: &Layout,
        rows: &[Vec<Value>],
    ) -> Outcome<()> {
        for key in
            layout.table.foreign_keys.iter().filter(|key| context.enforces(&layout.table, key, Side::Child))
        {
            let mut keys: Keys = governor::paced(rows).map(|row| key_of_child(key, row)).collect();
            let mut broken: Keys = keys.extract_if(.., |values| values.iter().any(Value::is_null)).collect();
            broken.retain(|values| key.match_full && is_mixed(values));
            let found = transaction.get(&parent_keys(context, key, &keys)?, Reading::Schema).await?;
            broken.extend(keys.into_iter().zip(found).filter(|it| it.1.is_none()).map(|it| it.0));
            let orphans =
                rows.iter().filter(|row| !broken.is_empty() && broken.contains(&key_of_child(key, row)));
            self.0.extend(orphans.map(|row| (key.oid, key_of(&layout.key, row))));
        }
        Ok(())
    }

    pub(super) fn has(&self, key: &ForeignKey, layout: &Layout, row: &[Value]) -> bool {
        !self.0.is_empty() && self.0.contains(&(key.oid, key_of(&layout.key, row)))
    }
}

/// Fails if one of these `rows` has no parent by this `reading`. Nothing requires the parents to stay.
pub async fn require_parents_at(
    context: &Context,
    transaction: &Transaction,
    (child, key): (&Table, &ForeignKey),
    rows: &[Vec<Value>],
    reading: Reading,
) -> Outcome<()> {
    let mut keys: Keys = governor::paced(rows).map(|row| key_of_child(key, row)).collect();
    require_unmixed(context, child, key, &keys)?;
    keys.retain(|values| !values.iter().any(Value::is_null));
    transaction.guard_schema(TableId(key.parent));
    let found = transaction.get(&parent_keys(context, key, &keys)?, reading).await?;
    let Some((values, _)) = keys.iter().zip(found).find(|it| it.1.is_none()) else { return Ok(()) };
    // The error tells that there is no such parent, and a savepoint lets the transaction act on that.
    transaction.get(&parent_keys(context, key, [values])?, Columns::NONE).await?;
    Err(violation(context, &context.catalog(), child, key, Side::Child, values).into())
}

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
    statement: &Execution<'_>,
    changes: &Changes,
    key: &ForeignKey,
    written_before: &BTreeSet<Key>,
) -> Outcome<Keys> {
    let (mut keys, mut counters, mut scratch) = (Keys::new(), Vec::new(), Vec::new());
    let Execution { context, transaction, .. } = *statement;
    if written_before.is_empty() || !may_exist(context, key) {
        return Ok(keys);
    }
    for change in governor::paced(seen_by(context, changes, key, Side::Child)) {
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
