//! How a table differs from its rows in a backup. For an old primary, that is what its late commits have changed.
//!
//! It compares the rows themselves. So it needs no log, which a primary that was long cut off has dropped.

use anyhow::Result;
use backup::{Rows, Snapshot, TableScan};
use bytes::Bytes;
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
/// as `table` in the first and as `old_table` in the second. Those differ if it has been truncated or rewritten.
pub async fn compare(
    database: &Database,
    epoch: Epoch,
    backup: &Snapshot,
    [table, old_table]: [TableId; 2],
    mut each: impl AsyncFnMut(Side, &Bytes) -> Result<()>,
) -> Result<()> {
    if old_table != table {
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
    if old_table == table {
        backup.scan(table, None, compare_run).await?;
    }
    for keys in rest {
        compare_range(keys, Rows::new()).await?;
    }
    Ok(())
}
