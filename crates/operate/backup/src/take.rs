//! Invariant: every part is read at one snapshot, taken after the backup began. So the backup has
//! every commit acknowledged before then, and no part of any transaction without the rest.

use crate::archive::{Archive, Manifest, Part, Rows, Store};
use crate::cluster::{Cluster, persist};
use anyhow::{Context, Result};
use futures_util::future::join_all;
use protocol::message::read::{Hold, Scan};
use protocol::{Epoch, Key, KeyRange, Node, Role, TableId};
use runtime::Call;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::timeout;
use transaction::{Database, Error, Isolation, Reading};

/// A part is restored by one transaction, which should not hold up the stream for long.
const PART_BYTES: usize = 1 << 20;
const PAGE_ROWS: u32 = 4096;
const HOLD_INTERVAL: Duration = Duration::from_secs(10);

pub fn take(cluster: &Cluster, archive: &Archive) -> Result<Manifest> {
    let epoch = cluster.visit(async |database| {
        archive.create()?.ensure_unused().await?;
        choose_epoch(database).await
    })?;
    let buckets: Vec<u8> = (0..=u8::MAX).collect();
    let progress = crate::progress("backing up", buckets.len());
    let parts = std::thread::scope(|scope| {
        let (_copying, copied) = oneshot::channel();
        scope.spawn(|| cluster.visit(async |database| hold(cluster, database, epoch, copied).await));
        cluster.for_each(archive, progress, &buckets, async |database, store, bucket| {
            copy_bucket(database, store, epoch, *bucket).await
        })
    })?;
    let manifest = Manifest::new(epoch, parts.into_iter().flatten().collect());
    runtime::block_on(async { archive.open()?.put_manifest(&manifest).await })?;
    Ok(manifest)
}

/// A fresh snapshot of a cluster that is not halfway through a restore.
async fn choose_epoch(database: &Database) -> Result<Epoch> {
    let look = async || {
        let transaction = database.begin(Isolation::Snapshot);
        let marker = transaction.get(&[Key::unfinished_restore()], Reading::Untracked).await?.remove(0);
        Ok(Some(transaction.snapshot().await?).filter(|_| marker.is_none()))
    };
    persist(database, look).await?.context("the cluster is being restored, so it holds only part of its data")
}

/// Has storage keep the versions of `snapshot`, however old it gets, until `done`.
async fn hold(
    cluster: &Cluster,
    database: &Database,
    snapshot: Epoch,
    mut done: oneshot::Receiver<()>,
) -> Result<()> {
    while timeout(HOLD_INTERVAL, &mut done).await.is_err() {
        let topology = database.topology();
        let tell =
            async |node| Call::dial(&topology, node, &cluster.access).await?.send(Hold { snapshot }).await;
        // A node that misses one is told again next time.
        let _ = timeout(HOLD_INTERVAL, join_all(topology.nodes_in(Role::Storage).map(tell))).await;
    }
    Ok(())
}

/// All of SQL's rows in `bucket`. The keys before them are about this cluster's own transactions.
pub(crate) fn scan_of(bucket: u8, limit: u32) -> Scan {
    let start = Key::new(bucket, TableId::FIRST_FOR_SQL, &[]);
    let range = KeyRange { start, end: Key::new(bucket, TableId(u32::MAX), &[]) };
    Scan { limit, ..Scan::whole(range) }
}

async fn copy_bucket(database: &Database, store: &Store<'_>, epoch: Epoch, bucket: u8) -> Result<Vec<Part>> {
    let (mut parts, mut rows, mut bytes) = (Vec::new(), Rows::new(), 0);
    let mut next = Some(scan_of(bucket, PAGE_ROWS));
    let transaction = persist(database, async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.stop_tracking();
        transaction.import_snapshot(epoch).await.map(|()| transaction)
    })
    .await?;
    while let Some(scan) = next {
        let read = async || {
            transaction.end_statement();
            match transaction.scan(std::slice::from_ref(&scan), Reading::Untracked).await {
                // We cannot move to a newer snapshot, so there is no point in trying again.
                Err(error @ Error::SnapshotTooOld) => Ok(Err(error)),
                outcome => outcome.map(Ok),
            }
        };
        let page = persist(database, read).await??.remove(0);
        bytes += page.rows.iter().map(|(key, row)| key.len() + row.len()).sum::<usize>();
        rows.extend(page.rows);
        next = page.rest.map(|range| Scan { range, ..scan });
        if bytes >= PART_BYTES || (next.is_none() && bytes > 0) {
            let name = format!("{}/{bucket:03}-{:06}", epoch, parts.len());
            parts.push(store.put_part(name, &rows).await?);
            (rows, bytes) = (Rows::new(), 0);
        }
    }
    Ok(parts)
}
