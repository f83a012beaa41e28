//! Invariant: every part is read at one snapshot, taken after the backup began. So the backup has
//! every commit acknowledged before then, and no part of any transaction without the rest.

use crate::archive::{Archive, Manifest, Part, Rows, Store};
use crate::cluster::{Cluster, persist};
use anyhow::{Context, Result};
use protocol::message::read::Scan;
use protocol::{Epoch, Key, KeyRange, TableId};
use tokio::sync::oneshot;
use transaction::{Database, Error, Isolation, Reading, Transaction};

/// A part is restored by one transaction, which should not hold up the stream for long.
const PART_BYTES: usize = 1 << 20;
const PAGE_ROWS: u32 = 4096;

pub fn take(cluster: &Cluster, archive: &Archive) -> Result<Manifest> {
    let (chosen, choice) = std::sync::mpsc::channel();
    let (epoch, parts) = std::thread::scope(|scope| {
        let (_copying, copied) = oneshot::channel::<()>();
        // The transaction that chose the snapshot stays open, so storage holds it however long the copying takes.
        let holder = scope.spawn(move || {
            cluster.visit(async move |database| {
                archive.create()?.ensure_unused().await?;
                let transaction = choose_snapshot(database).await?;
                chosen.send(transaction.snapshot().await?)?;
                _ = copied.await;
                Ok(())
            })
        });
        let Ok(epoch) = choice.recv() else {
            return Err(holder.join().expect("choosing does not panic").expect_err("it chose no snapshot"));
        };
        let buckets: Vec<u8> = (0..=u8::MAX).collect();
        let progress = crate::progress("backing up", buckets.len());
        let parts = cluster.for_each(archive, progress, &buckets, async |database, store, bucket| {
            copy_bucket(database, store, epoch, *bucket).await
        })?;
        Ok((epoch, parts))
    })?;
    let manifest = Manifest::new(epoch, parts.into_iter().flatten().collect());
    runtime::block_on(async { archive.open()?.put_manifest(&manifest).await })?;
    Ok(manifest)
}

/// A transaction at a fresh snapshot of a cluster that is not halfway through a restore.
async fn choose_snapshot(database: &Database) -> Result<Transaction> {
    let look = async || {
        let transaction = database.begin(Isolation::Snapshot);
        let marker = transaction.get(&[Key::unfinished_restore()], Reading::Untracked).await?.remove(0);
        Ok(marker.is_none().then_some(transaction))
    };
    persist(database, look).await?.context("the cluster is being restored, so it holds only part of its data")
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
