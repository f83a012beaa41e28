//! Loads a backup into a cluster that may already be serving.
//!
//! Invariant: nothing is written before the whole backup has been checked, nor to a cluster that
//! holds any other row. And no client sees or writes part of a backup: the first transaction puts a
//! marker at [`Key::unfinished_restore`], under which gateways refuse every statement, and the last
//! removes it. Both are changes of schema, so no gateway can go on with the catalog that it had.

use crate::archive::{Archive, Manifest, Rows};
use crate::cluster::{Cluster, persist};
use crate::take::scan_of;
use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::message::read::Scan;
use protocol::row::{self, Cell, Columns};
use protocol::{Key, TableId};
use transaction::{Database, Isolation, Reading, Transaction};

const CHECKS_AT_ONCE: usize = 16;

/// Reads the whole backup, and names the first file that is missing or damaged.
pub fn check(archive: &Archive) -> Result<Manifest> {
    runtime::block_on(async {
        let store = archive.open()?;
        let manifest = store.manifest().await?;
        let progress = crate::progress("checking", manifest.parts.len());
        let checks =
            stream::iter(&manifest.parts).map(|part| store.checked_bytes(part)).buffered(CHECKS_AT_ONCE);
        checks.map_ok(|_| progress.inc(1)).try_collect::<()>().await?;
        progress.finish_and_clear();
        Ok(manifest)
    })
}

/// Loads a backup that [`check`] has passed. If it is interrupted, it can be run again with the same backup.
pub fn restore(cluster: &Cluster, archive: &Archive, manifest: &Manifest) -> Result<()> {
    let marker = Marker::of(manifest);
    cluster.visit(async |database| marker.close_cluster(database).await)?;
    let progress = crate::progress("restoring", manifest.parts.len());
    cluster.for_each(archive, progress, &manifest.parts, async |database, store, part| {
        marker.load(database, &store.rows(part).await?).await
    })?;
    cluster.visit(async |database| marker.open_cluster(database).await)
}

/// The row at [`Key::unfinished_restore`], which says which backup is being loaded.
struct Marker(Bytes);

impl Marker {
    fn of(manifest: &Manifest) -> Marker {
        Marker(row::from_cells([Cell::Bytes(&manifest.checksum.to_be_bytes())]))
    }

    /// The transaction cannot commit once the answer has changed.
    async fn is_in_place(&self, transaction: &Transaction) -> transaction::Result<bool> {
        let found = transaction.get(&[Key::unfinished_restore()], Reading::Required(Columns::ALL)).await?;
        Ok(found[0].as_ref() == Some(&self.0))
    }

    async fn close_cluster(&self, database: &Database) -> Result<()> {
        let close = async || {
            let transaction = database.begin(Isolation::Snapshot);
            if self.is_in_place(&transaction).await? {
                return Ok(true);
            }
            if !is_empty(&transaction).await? {
                return Ok(false);
            }
            transaction.put(Key::unfinished_restore(), self.0.clone())?;
            transaction.change_schema(TableId::FIRST_FOR_SQL);
            transaction.commit().await.map(|_| true)
        };
        let is_closed = persist(database, close).await?;
        ensure!(is_closed, "the cluster already holds data, and only a new one can be restored into");
        Ok(())
    }

    async fn load(&self, database: &Database, rows: &Rows) -> Result<()> {
        let load = async || {
            let transaction = database.begin(Isolation::Snapshot);
            // Once another run has opened the cluster, these rows would overwrite its clients' work.
            if !self.is_in_place(&transaction).await? {
                return Ok(false);
            }
            rows.iter().try_for_each(|(key, row)| transaction.put(key.clone(), row.clone()))?;
            transaction.commit().await.map(|_| true)
        };
        ensure!(persist(database, load).await?, "another run has finished restoring this backup");
        Ok(())
    }

    async fn open_cluster(&self, database: &Database) -> Result<()> {
        let open = async || {
            let transaction = database.begin(Isolation::Snapshot);
            if self.is_in_place(&transaction).await? {
                transaction.delete(Key::unfinished_restore())?;
                transaction.change_schema(TableId::FIRST_FOR_SQL);
            }
            transaction.commit().await
        };
        persist(database, open).await.map(drop)
    }
}

/// Whether the cluster holds none of SQL's rows. The transaction cannot commit once it does.
async fn is_empty(transaction: &Transaction) -> transaction::Result<bool> {
    let mut scans: Vec<_> = (0..=u8::MAX).map(|bucket| scan_of(bucket, 1)).collect();
    while !scans.is_empty() {
        let pages = transaction.scan(&scans, Reading::Required(Columns::ALL)).await?;
        if pages.iter().any(|page| !page.rows.is_empty()) {
            return Ok(false);
        }
        let rests = scans.into_iter().zip(pages);
        scans = rests.filter_map(|(scan, page)| Some(Scan { range: page.rest?, ..scan })).collect();
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::select;
    use protocol::{Epoch, Role};
    use std::pin::pin;
    use std::time::Duration;

    fn marker_of_backup_at(epoch: u64) -> Marker {
        Marker::of(&Manifest::new(Epoch(epoch), Vec::new()))
    }

    fn one_row() -> Rows {
        vec![(Key::new(0, TableId::FIRST_FOR_SQL, b"a"), "row".into())]
    }

    /// The new checker's history begins after the snapshot of the transaction that was under way.
    #[test]
    fn a_part_is_restored_although_its_checker_is_replaced_meanwhile() {
        let mut cluster = simulator::Cluster::start();
        let (database, marker, rows) = (cluster.add_gateway(), marker_of_backup_at(1), one_row());
        cluster.block_on(marker.close_cluster(&database)).unwrap();
        let mut load = pin!(marker.load(&database, &rows));
        cluster.pause(Role::Checker);
        cluster.block_on(select(load.as_mut(), pin!(database.sleep(Duration::from_secs(2)))));
        cluster.restart(Role::Checker);
        cluster.block_on(load).unwrap();
        cluster.block_on(marker.open_cluster(&database)).unwrap();
        assert!(!cluster.block_on(is_empty(&database.begin(Isolation::Snapshot))).unwrap());
    }

    #[test]
    fn only_the_same_backup_resumes_a_restore_and_only_until_it_is_finished() {
        let mut cluster = simulator::Cluster::start();
        let (database, marker) = (cluster.add_gateway(), marker_of_backup_at(1));
        cluster.block_on(async {
            marker.close_cluster(&database).await.unwrap();
            marker_of_backup_at(2).close_cluster(&database).await.unwrap_err();
            marker.load(&database, &one_row()).await.unwrap();
            marker.close_cluster(&database).await.unwrap();
            marker.open_cluster(&database).await.unwrap();
            marker.load(&database, &one_row()).await.unwrap_err();
            marker.close_cluster(&database).await.unwrap_err();
        });
    }
}
