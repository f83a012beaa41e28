//! Takes a full backup.
//!
//! Invariant: every part is read at one snapshot of one history, taken after the backup first began. So the backup has
//! every commit acknowledged before then, and no part of any transaction without the rest.
//!
//! Where a part ends depends only on the rows. So two runs that copy the same bucket write the same files.

use crate::archive::{Archive, Store};
use crate::cluster::{Cluster, TableScan, persist};
use crate::format::{BEGINNING, Beginning, Manifest, Mark, Rows, SUPERSEDED};
use crate::share::{Share, bucket_at};
use crate::switch::fresh_topology;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use jiff::Timestamp;
use protocol::{Key, KeyRange, Node, TableId};
use std::time::Duration;
use transaction::{Database, Error, Isolation, Reading};

const PART_BYTES: usize = 4 << 20;
/// A new snapshot must be later than the one that it replaces. It waits for so many epochs at most, or about a minute.
const LONGEST_WAIT_EPOCHS: u64 = 60_000;
/// How often one machine looks whether the others have done their share.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Chooses the snapshot, or finds the one that an earlier run or another machine has chosen.
pub fn begin(cluster: &Cluster, archive: &Archive, share: Share, is_continuous: bool) -> Result<Beginning> {
    let beginning = choose_beginning(cluster, archive, share, is_continuous)?;
    runtime::block_on(async { archive.open()?.ensure_writes_once(BEGINNING).await }).map(|()| beginning)
}

/// The copy cannot be finished at its snapshot, so the backup has to [start over](begin_again).
#[derive(Debug, thiserror::Error)]
#[error("the cluster no longer has the backup's snapshot")]
pub struct SnapshotLost;

/// Whether another run has given `beginning` up for a later snapshot.
pub fn is_replaced(archive: &Archive, beginning: &Beginning) -> bool {
    let found = runtime::block_on(async { archive.open()?.beginning().await });
    matches!(found, Ok(Some((found, _))) if found.cluster == beginning.cluster && found.epoch() > beginning.epoch())
}

/// Gives up a snapshot that is [lost](SnapshotLost) for a new one, unless another part has done so.
pub fn begin_again(cluster: &Cluster, archive: &Archive, lost: &Beginning) -> Result<Beginning> {
    cluster.visit(async |database| {
        let store = archive.open()?;
        let (found, is_whole) = store.beginning().await?.with_context(|| store.missing(BEGINNING))?;
        if found != *lost {
            return Ok(found);
        } else if is_whole {
            return store.first_gap(lost).await?.map_or(Ok(found), |gap| Err(anyhow::Error::msg(gap)));
        }
        match begin_afresh(database, &store, lost.slot.is_some(), Some(found)).await? {
            Some(beginning) => Ok(beginning),
            None => Ok(store.beginning().await?.with_context(|| store.missing(BEGINNING))?.0),
        }
    })
}

fn choose_beginning(
    cluster: &Cluster,
    archive: &Archive,
    share: Share,
    is_continuous: bool,
) -> Result<Beginning> {
    cluster.visit(async |database| {
        let store = archive.create()?;
        let is_ours = |beginning: &Beginning| beginning.cluster == cluster.topology.cluster;
        let mut has_waited = false;
        loop {
            if let Some(Manifest { beginning, .. }) = store.manifest_if_whole().await? {
                let can_go_on = is_continuous && beginning.slot.is_some() && is_ours(&beginning);
                ensure!(can_go_on, "{archive} already holds a backup");
                return Ok(beginning);
            }
            let found = store.beginning().await?;
            if let Some((beginning, is_whole)) = &found {
                ensure!(is_ours(beginning), "{archive} holds part of a backup of another cluster");
                let is_fit = beginning.slot.is_some() || !is_continuous;
                ensure!(is_fit || !is_whole, "{archive} already holds a backup");
                if is_fit && (*is_whole || can_resume(database, &store, beginning).await?) {
                    return Ok(beginning.clone());
                }
            }
            if share.is_first() {
                let abandoned = found.map(|(beginning, _)| beginning);
                if let Some(beginning) = begin_afresh(database, &store, is_continuous, abandoned).await? {
                    warn_of_other_slots(database, archive, &beginning);
                    return Ok(beginning);
                }
            } else if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!("waiting for part 0 to choose the snapshot");
            }
            database.sleep(POLL_INTERVAL).await;
        }
    })
}

/// The start of the names of the slots of all the backups that were begun at this path.
pub(crate) fn slot_prefix(archive: &Archive) -> String {
    format!("backup:{archive}#")
}

/// Where the backup that has `slot` was begun. `None` for a slot of another kind.
pub(crate) fn location_in(slot: &str) -> Option<&str> {
    Some(slot.strip_prefix("backup:")?.rsplit_once('#')?.0)
}

/// No two backups share it. But a run that is killed before it has recorded its slot leaves that to the next.
fn slot_name(archive: &Archive, id: u64, abandoned: Option<&Beginning>) -> String {
    format!("{}{:x}", slot_prefix(archive), id + abandoned.map_or(0, |it| it.epoch().0))
}

fn warn_of_other_slots(database: &Database, archive: &Archive, own: &Beginning) {
    let (topology, prefix) = (database.topology(), slot_prefix(archive));
    for slot in topology.slots.keys().filter(|it| it.starts_with(&prefix) && own.slot.as_ref() != Some(it)) {
        let name = slot.trim_start_matches("backup:");
        tracing::warn!(
            "the cluster also keeps changes for an earlier backup at this path; `--stop --to '{name}'` ends that"
        );
    }
}

/// `None` if another run was first, and has begun or finished a backup.
async fn begin_afresh(
    database: &Database,
    store: &Store<'_>,
    is_continuous: bool,
    abandoned: Option<Beginning>,
) -> Result<Option<Beginning>> {
    let slot = match is_continuous {
        true => Some(slot_name(store.archive, store.id().await?, abandoned.as_ref())),
        false => None,
    };
    // The slot comes first, so that it keeps all that follows the snapshot.
    if let Some(slot) = &slot {
        persist(database, async || database.create_slot(slot, Bytes::new()).await).await?;
    }
    let begin = async {
        let snapshot = loop {
            let snapshot = persist(database, async || mark(database).await).await?;
            let gap = abandoned.as_ref().and_then(|it| it.epoch().0.checked_sub(snapshot.epoch.0));
            let Some(gap) = gap else { break snapshot };
            ensure!(
                gap < LONGEST_WAIT_EPOCHS,
                "{} holds part of a backup of a history that the cluster has left. Delete it, or name another place",
                store.archive
            );
            database.sleep(POLL_INTERVAL).await;
        };
        let marker = KeyRange::only(Key::unfinished_restore());
        let marker = TableScan::new(database, snapshot.epoch, marker).await?.next_page().await?;
        ensure!(
            marker.is_none_or(|rows| rows.is_empty()),
            "the cluster is being restored, so it holds only part of its data"
        );
        let topology = fresh_topology(database).await?;
        let beginning = Beginning { cluster: topology.cluster, snapshot, slot: slot.clone() };
        store.raise_format(topology.cluster_version.format());
        store.put_origin(&beginning, &topology).await?;
        Ok(store.put_beginning(&beginning, abandoned.as_ref()).await?.then_some(beginning))
    };
    let begun = begin.await;
    if !matches!(begun, Ok(Some(_))) {
        // The run that was first may have chosen the same slot.
        let recorded = store.beginning().await?.and_then(|(beginning, _)| beginning.slot);
        drop_slot(database, slot.filter(|slot| recorded.as_ref() != Some(slot))).await?;
    } else if let Some(abandoned) = abandoned {
        drop_slot(database, abandoned.slot.clone()).await?;
        store.clear(&abandoned.rows_folder()).await?;
        store.clear(&abandoned.stream_folder()).await?;
        tracing::warn!(
            "the backup that was begun at {} cannot be resumed; starting afresh",
            abandoned.time()
        );
    }
    begun
}

/// Returns false if there is no such slot.
pub(crate) async fn drop_slot(database: &Database, slot: Option<String>) -> Result<bool> {
    let Some(slot) = slot else { return Ok(false) };
    persist(database, async || database.drop_slot(&slot).await).await
}

/// A fresh snapshot, and when it was taken.
pub async fn mark(database: &Database) -> transaction::Result<Mark> {
    let asked = Timestamp::now().as_microsecond();
    let epoch = database.begin_internal().snapshot().await?;
    Ok(Mark { epoch, asked, answered: Timestamp::now().as_microsecond() })
}

pub(crate) async fn is_of_history(
    database: &Database,
    store: &Store<'_>,
    beginning: &Beginning,
) -> Result<bool> {
    store.is_of_history(beginning, &*fresh_topology(database).await?).await
}

/// Whether the snapshot is of this history, and storage seems to have it still. Only the copy can tell that of every key.
async fn can_resume(database: &Database, store: &Store<'_>, beginning: &Beginning) -> Result<bool> {
    if !is_of_history(database, store, beginning).await? {
        return Ok(false);
    }
    let keys: Vec<_> = (0..=u8::MAX).map(|bucket| keys_of(bucket).start).collect();
    let probe = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.import_snapshot(beginning.epoch()).await?;
        match transaction.get(&keys, Reading::Untracked).await {
            Err(Error::SnapshotTooOld) => Ok(false),
            outcome => outcome.map(|_| true),
        }
    };
    persist(database, probe).await
}

/// Copies those of the share's buckets that are not there yet, and returns once the whole backup is.
pub fn take(cluster: &Cluster, archive: &Archive, beginning: &Beginning, share: Share) -> Result<Manifest> {
    if let Some(manifest) = runtime::block_on(async { archive.open()?.manifest_if_whole().await })? {
        ensure!(manifest.beginning == *beginning, SUPERSEDED);
        return Ok(manifest);
    }
    // A machine that has done its share goes on holding the snapshot, for one that has to be started again.
    let outcome = cluster.holding(beginning.epoch(), || {
        let own = share.positions().map(bucket_at);
        let stored = runtime::block_on(async { archive.open()?.survey(beginning, own.clone()).await })?;
        let buckets =
            Vec::from_iter(own.zip(stored).filter_map(|(bucket, it)| it.is_err().then_some(bucket)));
        let progress = crate::progress("backing up", buckets.len());
        let copy = async |database: &Database, store: &Store, bucket: &u8| {
            copy_bucket(database, store, beginning, *bucket).await
        };
        cluster
            .for_each(archive, &progress, &buckets, copy)
            .context("the backup is unfinished; the same command resumes it")?;
        progress.finish_and_clear();
        runtime::block_on(async { finish(&archive.open()?, beginning).await })
    });
    outcome.map_err(|error| match error.downcast_ref() {
        Some(Error::SnapshotTooOld) => SnapshotLost.into(),
        _ => error,
    })
}

async fn finish(store: &Store<'_>, beginning: &Beginning) -> Result<Manifest> {
    let mut has_waited = false;
    for bucket in 0..=u8::MAX {
        while store.get(&beginning.index_name(bucket)).await?.is_none() {
            store.ensure_holds(beginning).await?;
            if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!("this part is done, and waits for the others");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
    store.put_manifest(beginning).await
}

/// All of SQL's keys in `bucket`. The keys before them are about this cluster's own transactions.
pub(crate) fn keys_of(bucket: u8) -> KeyRange {
    KeyRange {
        start: Key::new(bucket, TableId::FIRST_FOR_SQL, &[]),
        end: Key::new(bucket, TableId(u32::MAX), &[]),
    }
}

async fn copy_bucket(
    database: &Database,
    store: &Store<'_>,
    beginning: &Beginning,
    bucket: u8,
) -> Result<()> {
    store.ensure_holds(beginning).await?;
    ensure!(is_of_history(database, store, beginning).await?, SnapshotLost);
    let name = |number: usize| format!("{}/{bucket:03}-{number:06}", beginning.rows_folder());
    let (mut parts, mut rows, mut bytes) = (Vec::new(), Rows::new(), 0);
    let mut scan = TableScan::new(database, beginning.epoch(), keys_of(bucket)).await?;
    while let Some(page) = scan.next_page().await? {
        for (key, row) in page {
            bytes += key.len() + row.len();
            rows.push((key, row));
            if bytes >= PART_BYTES {
                parts.push(store.put_part(name(parts.len()), &rows).await?);
                (rows, bytes) = (Rows::new(), 0);
            }
        }
    }
    if !rows.is_empty() {
        parts.push(store.put_part(name(parts.len()), &rows).await?);
    }
    // The copy waits through a restart of the cluster, which may have been from old disks.
    ensure!(is_of_history(database, store, beginning).await?, SnapshotLost);
    store.put_index(&beginning.index_name(bucket), &parts).await
}
