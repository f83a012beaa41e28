//! How a table differs from its rows in a backup. For an old primary, that is what its late commits have changed.
//!
//! It compares the rows themselves. So it needs no log, which a primary that was long cut off has dropped.

use crate::schema::described;
use anyhow::Result;
use backup::{Rows, Snapshot, TableScan};
use bytes::Bytes;
use catalog::{Catalog, Object, Role, SEQUENCES};
use context::sequence::position_key;
use protocol::{Epoch, Key, KeyRange, TableId};
use std::collections::BTreeMap;
use transaction::Database;

/// Which of the two has a row that the other lacks. A row that was updated is in both, in different forms.
#[derive(Clone, Copy)]
pub enum Side {
    Cluster,
    Backup,
}

/// Hands `each` a table's rows that only the cluster has at `epoch`, and those that only `backup` has. The table is stored
/// as `table` in the first and as `old_table` in the second, if that has it. Those differ if it has been truncated or rewritten.
pub async fn compare(
    database: &Database,
    epoch: Epoch,
    backup: &Snapshot,
    (table, old_table): (TableId, Option<TableId>),
    mut each: impl AsyncFnMut(Side, &Bytes) -> Result<()>,
) -> Result<()> {
    if let Some(old_table) = old_table.filter(|it| *it != table) {
        let all_replaced = async |run: Rows| {
            for (_, row) in run {
                each(Side::Backup, &row).await?;
            }
            Ok(())
        };
        backup.scan(old_table, None, all_replaced).await?;
    }
    let mut compare_range = async |keys: KeyRange, old: Rows| {
        let (mut old, mut scan) = (BTreeMap::from_iter(old), TableScan::new(database, epoch, keys).await?);
        while let Some(page) = scan.next_page().await? {
            for (key, row) in page {
                if old.get(&key) == Some(&row) {
                    old.remove(&key);
                } else {
                    each(Side::Cluster, &row).await?;
                }
            }
        }
        for row in old.values() {
            each(Side::Backup, row).await?;
        }
        anyhow::Ok(())
    };
    let mut rest =
        Vec::from_iter((0..=u8::MAX).map(|bucket| KeyRange::with_prefix(Key::new(bucket, table, &[]))));
    let compare_run = async |run: Rows| {
        let Some((last, _)) = run.last() else { return Ok(()) };
        let end = KeyRange::only(last.clone()).end;
        let start = std::mem::replace(&mut rest[usize::from(last.bucket())].start, end.clone());
        compare_range(KeyRange { start, end }, run).await
    };
    if old_table == Some(table) {
        backup.scan(table, None, compare_run).await?;
    }
    for keys in rest {
        compare_range(keys, Rows::new()).await?;
    }
    Ok(())
}

/// Names the objects that have been created, changed or dropped since `backup`, and the sequences that have moved.
pub async fn changes_beside_rows(
    database: &Database,
    epoch: Epoch,
    backup: &Snapshot,
    [now, before]: [&Catalog; 2],
) -> Result<Vec<String>> {
    let mut positions = BTreeMap::new();
    let keep = async |rows: Rows| {
        positions.extend(rows);
        Ok(())
    };
    backup.scan(SEQUENCES, None, keep).await?;
    let is_lasting = |catalog: &Catalog, it: &Object| {
        !catalog.is_temporary(it.identity().1) && !catalog.is_temporary(it.oid())
    };
    // A role lists what it owns, so it changes with every object that comes or goes.
    let is_as_before = |old: &Object, new: &Object| {
        let (Object::Role(old), Object::Role(new)) = (old, new) else { return old == new };
        let [old, new] = [old, new].map(|role| {
            let mut role = Role::clone(role);
            role.owns.retain(|&oid| before.get(oid).is_some() && now.get(oid).is_some());
            role
        });
        old == new
    };
    let mut changes = Vec::new();
    for object in now.objects().filter(|it| is_lasting(now, it)) {
        let how = match (before.get(object.oid()), object) {
            (None, _) => "created",
            (Some(old), _) if !is_as_before(old, object) => "changed",
            (_, Object::Sequence(sequence)) => {
                let key = position_key(sequence.incarnation);
                let mut scan = TableScan::new(database, epoch, KeyRange::only(key.clone())).await?;
                let position = scan.next_page().await?.and_then(|mut rows| rows.pop());
                if position.as_ref().map(|(_, row)| row) == positions.get(&key) {
                    continue;
                }
                "used or set"
            }
            _ => continue,
        };
        changes.push(format!("{} has been {how}", described(now, object)));
    }
    let dropped = before.objects().filter(|it| is_lasting(before, it) && now.get(it.oid()).is_none());
    changes.extend(dropped.map(|object| format!("{} has been dropped", described(before, object))));
    Ok(changes)
}
