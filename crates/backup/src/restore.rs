//! Invariant: nothing is written before the whole backup has been checked, nor to a cluster that
//! holds any row.

use crate::archive::{Archive, Manifest, Rows};
use crate::cluster::{Cluster, persist};
use crate::take::scan_of;
use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use protocol::TableId;
use protocol::message::read::Scan;
use transaction::{Database, Isolation, Reading};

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

/// Loads a backup that [`check`] has passed. Clients must keep away until it returns.
pub fn restore(cluster: &Cluster, archive: &Archive, manifest: &Manifest) -> Result<()> {
    ensure!(
        cluster.visit(is_empty)?,
        "the cluster already holds data, and only a new one can be restored into"
    );
    let progress = crate::progress("restoring", manifest.parts.len());
    cluster.for_each(archive, progress, &manifest.parts, async |database, store, part| {
        put_all(database, &store.rows(part).await?).await
    })?;
    cluster.visit(announce_schema)
}

async fn put_all(database: &Database, rows: &Rows) -> Result<()> {
    let put = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.snapshot().await?;
        rows.iter().try_for_each(|(key, row)| transaction.put(key.clone(), row.clone()))?;
        transaction.commit().await
    };
    persist(database, put).await.map(drop)
}

async fn is_empty(database: &Database) -> Result<bool> {
    persist(database, async || {
        let transaction = database.begin(Isolation::Snapshot);
        let mut scans: Vec<_> = (0..=u8::MAX).map(|bucket| scan_of(bucket, 1)).collect();
        while !scans.is_empty() {
            let pages = transaction.scan(&scans, Reading::Untracked).await?;
            if pages.iter().any(|page| !page.rows.is_empty()) {
                return Ok(false);
            }
            let rests = scans.into_iter().zip(pages);
            scans = rests.filter_map(|(scan, page)| Some(Scan { range: page.rest?, ..scan })).collect();
        }
        Ok(true)
    })
    .await
}

/// Makes the gateways forget the empty catalog.
async fn announce_schema(database: &Database) -> Result<()> {
    let announce = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.snapshot().await?;
        transaction.change_schema(TableId::FIRST_FOR_SQL);
        transaction.commit().await
    };
    persist(database, announce).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::select;
    use protocol::{Key, Role};
    use std::pin::pin;
    use std::time::Duration;

    /// The new checker's history begins after the snapshot of the transaction that was under way.
    #[test]
    fn a_part_is_restored_although_its_checker_is_replaced_meanwhile() {
        let mut cluster = simulator::Cluster::start();
        let database = cluster.add_gateway();
        let rows = vec![(Key::new(0, TableId::FIRST_FOR_SQL, b"a"), "row".into())];
        let mut put = pin!(put_all(&database, &rows));
        cluster.pause(Role::Checker);
        cluster.block_on(select(put.as_mut(), pin!(database.sleep(Duration::from_secs(2)))));
        cluster.restart(Role::Checker);
        cluster.block_on(put).unwrap();
        assert!(!cluster.block_on(is_empty(&database)).unwrap());
    }
}
