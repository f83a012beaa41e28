//! Loads a backup into a cluster that may already be serving.
//!
//! Invariant: nothing is written to a cluster that holds any other row. And no client sees or writes part of a backup:
//! the first transaction puts a marker at [`Key::unfinished_restore`], under which gateways refuse every statement,
//! and the last removes it. Both are changes of schema, so no gateway can go on with the catalog that it had.
//!
//! The same two transactions create and remove a *cursor* row in each bucket: all of the backup's rows before it have
//! been written. Each transaction in between moves the cursor of the one bucket that it writes. So any run can resume
//! any bucket, the cluster opens only when all are done, and a late run cannot overwrite what clients did since.
//!
//! Only the rows of a small bucket travel in those transactions. The others go straight to their replicas, as [files].
//! Rows that are [generated](mod@generate) go the same way, with a cursor for each of several [`Span`]s of a bucket.

mod files;
mod generate;

pub(crate) use files::Source;
pub use generate::{Filler, Filling, SPAN_BYTES, awaits_closing, generate};

use crate::archive::{Archive, Store};
use crate::cluster::{Cluster, persist};
use crate::format::Rows;
use crate::share::{Share, bucket_at};
use crate::snapshot::Snapshot;
use crate::standby::replace_standing;
use crate::take::{POLL_INTERVAL, keys_of, mark};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use files::{Builder, REPLICAS_TIME, bytes_of, settle};
use futures_util::future::try_join_all;
use protocol::message::read::Scan;
use protocol::row::{self, Cell, Columns};
use protocol::{
    AttemptId, Change, Changes, ClusterVersion, Epoch, Key, KeyRange, Operation, Standing, TableId,
};
use std::collections::BTreeMap;
use storage::engine::SortedFile;
use storage::rocks::RocksFile;
use transaction::{Database, Isolation, Reading, Transaction};

/// The size of each transaction, which should not hold up the stream for long.
pub(crate) const RUN_BYTES: usize = 1 << 20;
const BUILDER: Builder<RocksFile> =
    Builder { new_file: RocksFile::for_sending, least_bytes: RUN_BYTES / 4, most_bytes: 64 << 20 };
const UNFINISHED: &str = "the restore is unfinished; once the cluster is healthy and has room, run it again";
pub(crate) const REQUIRED: Reading = Reading::Required(Columns::ALL);

/// Loads the share's buckets, which [`Snapshot::check`] has passed, and returns once all shares are loaded.
pub fn restore(cluster: &Cluster, snapshot: &Snapshot, share: Share) -> Result<()> {
    let marker = Marker { backup: snapshot.manifest.identity(), epoch: snapshot.epoch };
    ensure_is_new_enough(cluster, &snapshot.archive)?;
    cluster.visit(async |database| marker.close_cluster(database).await)?;
    load(cluster, snapshot, share)?;
    cluster.visit(async |database| {
        let mut has_waited = false;
        while !open_cluster(database, &Span::buckets()).await? {
            if !std::mem::replace(&mut has_waited, true) {
                tracing::warn!("this part is done, and waits for the others");
            }
            database.sleep(POLL_INTERVAL).await;
        }
        Ok(())
    })
}

pub(crate) fn ensure_is_new_enough(cluster: &Cluster, archive: &Archive) -> Result<()> {
    if cluster.topology.cluster_version == ClusterVersion::NEWEST {
        return Ok(());
    }
    cluster.visit(async |database| {
        let topology = crate::switch::fresh_topology(database).await?;
        archive.open()?.ensure_all_fits(&topology).await
    })
}

/// Loads what is missing of the share's buckets into a closed cluster.
pub(crate) fn load(cluster: &Cluster, snapshot: &Snapshot, share: Share) -> Result<()> {
    let progress = crate::progress("restoring", share.positions().len());
    let builder = takes_files(cluster)?.then_some(&BUILDER);
    for pass in snapshot.passes(share.positions()) {
        let folded =
            runtime::block_on(async { snapshot.fold(&snapshot.archive.open()?, pass.clone(), None).await })?;
        let buckets: Vec<_> = pass.map(bucket_at).collect();
        cluster.for_each(&snapshot.archive, &progress, &buckets, async |database, store, bucket| {
            let open = async |keys: KeyRange| snapshot.read(store, &folded, keys).await;
            load_span(database, &Span::bucket(*bucket), open, builder).await.context(UNFINISHED)
        })?;
    }
    progress.finish_and_clear();
    Ok(())
}

/// A slot's reader would not see attached rows. A backup that makes its slot after this finds the cluster closed.
fn takes_files(cluster: &Cluster) -> Result<bool> {
    let topology = cluster.visit(crate::switch::fresh_topology)?;
    Ok(topology.cluster_version >= ClusterVersion::V10 && topology.slots.is_empty())
}

/// Rows for one transaction, in any order.
#[derive(Default)]
pub struct Batch {
    pub rows: Rows,
    /// Rows whose keys must not be given any other value, by this batch or another.
    pub unique: Rows,
}

/// Loads `first`, and the batch that is `read` for each of `parts`. The cursors move only once all are written.
pub(crate) fn restore_unordered<P: Sync>(
    cluster: &Cluster,
    archive: &Archive,
    (backup, epoch): (u64, Epoch),
    first: Rows,
    parts: &[P],
    read: impl AsyncFn(&Store, &P) -> Result<Batch> + Sync,
) -> Result<()> {
    cluster.visit(async |database| {
        Marker { backup, epoch }.close_cluster(database).await?;
        write_batch(database, &Batch { rows: first, ..Batch::default() }).await
    })?;
    let progress = crate::progress("restoring", parts.len());
    cluster.for_each(archive, &progress, parts, async |database, store, part| {
        write_batch(database, &read(store, part).await?).await
    })?;
    progress.finish_and_clear();
    cluster.visit(async |database| {
        let (nothing, spans) = (Rows::new(), Span::buckets());
        try_join_all(spans.iter().map(|span| write_run(database, span, &nothing, &span.keys.end))).await?;
        ensure!(open_cluster(database, &spans).await?, UNFINISHED);
        Ok(())
    })
}

/// Writes nothing once the cluster is open.
async fn write_batch(database: &Database, batch: &Batch) -> Result<()> {
    let keys: Vec<_> = batch.unique.iter().map(|(key, _)| key.clone()).collect();
    let write = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.expect_writes();
        if Cursor::read(&transaction, &Span::bucket(0)).await?.is_none() {
            return Ok(None);
        }
        let (stored, mut own) = (transaction.get(&keys, REQUIRED).await?, BTreeMap::new());
        for ((key, row), stored) in batch.unique.iter().zip(stored) {
            if own.insert(key, row).or(stored.as_ref()).is_some_and(|other| other != row) {
                return Ok(Some(key));
            }
        }
        let mut rows = batch.rows.iter().chain(&batch.unique);
        rows.try_for_each(|(key, row)| transaction.put(key.clone(), row.clone()))?;
        transaction.commit().await.map(|_| None)
    };
    match persist(database, write).await.context(UNFINISHED)? {
        Some(key) => bail!("as this release computes a unique index, two rows have its key {key:?}"),
        None => Ok(()),
    }
}

/// Loads what is missing of a span, from the sources that `open` gives for its keys.
async fn load_span<S: Source>(
    database: &Database,
    span: &Span,
    open: impl AsyncFn(KeyRange) -> Result<S>,
    builder: Option<&Builder<impl SortedFile>>,
) -> Result<()> {
    let (bucket, end, mut last_progress) = (span.keys.start.bucket(), span.keys.end.clone(), None);
    loop {
        let Some(cursor) = Cursor::look(database, span).await?.filter(|it| it.next < end) else {
            return Ok(());
        };
        if let Some(attachment) = cursor.attachment() {
            let epoch = persist(database, async || mark(database).await).await?.epoch;
            settle(database, span, &attachment, epoch).await?;
            if Cursor::look(database, span).await?.as_ref() != Some(&cursor) {
                continue;
            }
        }
        last_progress.take_if(|(next, _)| *next != cursor.next);
        let &mut (_, since) = last_progress.get_or_insert((cursor.next.clone(), database.now()));
        ensure!(
            database.now() - since < REPLICAS_TIME,
            "too few replicas take or keep the rows of bucket {bucket}"
        );

        let mut source = open(KeyRange { start: cursor.next.clone(), end: end.clone() }).await?;
        let run = source.next_run(RUN_BYTES).await?.unwrap_or_default();
        let is_marked = run.first().is_some_and(|(key, _)| *key == Key::unfinished_restore());
        ensure!(!is_marked, "at that moment the cluster of the backup was itself being restored");
        let is_done = match builder {
            Some(builder) if cursor.claim.is_some() || bytes_of(&run) >= builder.least_bytes => {
                builder.load(database, span, cursor, run, &mut source).await?
            }
            None if cursor.claim.is_some() => {
                bail!("it cannot go on while the cluster has a replication slot")
            }
            _ => write_runs(database, span, run, &mut source).await.map(|()| true)?,
        };
        if is_done {
            return Ok(());
        }
        database.sleep(POLL_INTERVAL).await;
    }
}

/// Sends `run`, and the rest of its span, through the journals.
async fn write_runs(database: &Database, span: &Span, mut run: Rows, source: &mut impl Source) -> Result<()> {
    // The last run moves the cursor to the span's end, so each is written only once the next is known.
    while let Some(next) = source.next_run(RUN_BYTES).await? {
        write_run(database, span, &run, &next[0].0).await?;
        run = next;
    }
    write_run(database, span, &run, &span.keys.end).await
}

/// Writes `rows`, which follow on from the span's cursor, and moves that to `next`.
async fn write_run(database: &Database, span: &Span, rows: &Rows, next: &Key) -> Result<()> {
    // Checkers need not see the rows: only a restore writes in a closed cluster, and two of those meet at the cursor.
    let loads: Changes = rows
        .iter()
        .filter(|(key, _)| is_restored(key))
        .map(|(key, row)| Change { key, attempt: AttemptId::default(), operation: Operation::Load(row) })
        .collect();
    let write = async || {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.expect_writes();
        // Otherwise they have been written, by another run or by a commit whose outcome we did not hear.
        if let Some(cursor) = Cursor::read(&transaction, span).await?.filter(|cursor| cursor.next < *next) {
            if cursor.claim.is_some() {
                return Ok(false);
            }
            transaction.load(&loads)?;
            Cursor::at(next).write(&transaction, span)?;
        }
        transaction.commit().await.map(|_| true)
    };
    let bucket = next.bucket();
    ensure!(persist(database, write).await?, "another run has begun to load bucket {bucket} from files");
    Ok(())
}

/// The other keys are about the source's own transactions and sessions.
pub(crate) fn is_restored(key: &Key) -> bool {
    key.table().is_some_and(|table| table >= TableId::FIRST_FOR_SQL && table != TableId::ADVISORY_LOCKS)
}

/// Keys of one bucket that are loaded in order.
struct Span {
    keys: KeyRange,
    cursor: Key,
}

impl Span {
    /// No other span of its bucket may have that `name`.
    fn new(keys: KeyRange, name: &[u8]) -> Span {
        Span { cursor: Key::new(keys.start.bucket(), TableId::RESTORE_CURSORS, name), keys }
    }

    fn bucket(bucket: u8) -> Span {
        Span::new(keys_of(bucket), &[])
    }

    /// Those of a backup.
    fn buckets() -> Vec<Span> {
        (0..=u8::MAX).map(Span::bucket).collect()
    }
}

/// How far a span has got.
#[derive(PartialEq)]
struct Cursor {
    /// All of the backup's rows before this have been written.
    next: Key,
    /// Once a file has been attached, only [files] can finish the span, since one may have been lost. This is then the
    /// key of the last attachment at `next`, or is empty.
    claim: Option<Key>,
}

impl Cursor {
    fn at(next: &Key) -> Cursor {
        Cursor { next: next.clone(), claim: None }
    }

    fn from_row(row: &Bytes) -> Cursor {
        let mut cells = &row[..];
        let mut take = || match (!cells.is_empty()).then(|| Cell::take(&mut cells))? {
            Ok(Cell::Bytes(key)) => Some(Key::from(key)),
            _ => panic!("a cursor cannot be read: {row:?}"),
        };
        Cursor { next: take().expect("a cursor has a key"), claim: take() }
    }

    /// `None` once the cluster is open. The transaction cannot commit if the answer changes.
    async fn read(transaction: &Transaction, span: &Span) -> transaction::Result<Option<Cursor>> {
        Ok(transaction.get(std::slice::from_ref(&span.cursor), REQUIRED).await?[0]
            .as_ref()
            .map(Cursor::from_row))
    }

    async fn look(database: &Database, span: &Span) -> Result<Option<Cursor>> {
        persist(database, async || Cursor::read(&database.begin(Isolation::Snapshot), span).await).await
    }

    /// Any cell after a claim is ignored when the row is read.
    fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        [&self.next].into_iter().chain(&self.claim).map(|key| Cell::Bytes(key))
    }

    fn write(&self, transaction: &Transaction, span: &Span) -> transaction::Result<()> {
        transaction.put(span.cursor.clone(), row::from_cells(self.cells()))
    }
}

/// The row at [`Key::unfinished_restore`], which says what is being loaded.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Marker {
    pub backup: u64,
    pub epoch: Epoch,
}

/// What a restore finds in the cluster.
enum Contents {
    Restoring(Marker),
    Data,
}

pub(crate) fn row_of<const N: usize>(numbers: [u64; N]) -> Bytes {
    row::from_cells(numbers.map(|number| Cell::Number { mantissa: number.into(), scale: 0 }))
}

pub(crate) fn numbers_in<const N: usize>(mut row: &[u8]) -> Option<[u64; N]> {
    let number = |_| match Cell::take(&mut row) {
        Ok(Cell::Number { mantissa, .. }) => u64::try_from(mantissa).ok(),
        _ => None,
    };
    (0..N).map(number).collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// The cluster is open, and not new.
#[derive(Debug, thiserror::Error)]
#[error("the cluster already holds data, and only a new one can be restored into")]
pub struct HoldsData;

impl Marker {
    /// That of a standby whose backup is not whole yet. Nothing is loaded under it, so any other may take its place.
    pub const WAITING: Marker = Marker { backup: 0, epoch: Epoch(0) };

    fn to_row(self) -> Bytes {
        row_of([self.backup, self.epoch.0])
    }

    fn from_row(row: &[u8]) -> Option<Marker> {
        numbers_in(row).map(|[backup, epoch]| Marker { backup, epoch: Epoch(epoch) })
    }

    pub async fn read(transaction: &Transaction) -> transaction::Result<Option<Marker>> {
        Ok(transaction.get(&[Key::unfinished_restore()], REQUIRED).await?[0]
            .as_deref()
            .and_then(Marker::from_row))
    }

    /// Fails unless the cluster can commit. It changes nothing.
    pub async fn write_again(self, database: &Database) -> Result<()> {
        // This commit needs no room, and the last of the backup's will.
        let topology = crate::switch::fresh_topology(database).await?;
        if let Some(machines) =
            topology.ranges.pieces().iter().find_map(|(keys, _)| topology.machines_too_full_for(&keys.start))
        {
            bail!(transaction::Error::DisksFull(machines.join(", ").into()));
        }
        let write = async || {
            let transaction = database.begin(Isolation::Snapshot);
            if Marker::read(&transaction).await? == Some(self) {
                transaction.put(Key::unfinished_restore(), self.to_row())?;
            }
            transaction.commit().await.map(drop)
        };
        persist(database, write).await
    }

    pub async fn close_cluster(self, database: &Database) -> Result<()> {
        self.close_spans(database, &Span::buckets()).await
    }

    /// Only the keys of `spans` must have no rows.
    async fn close_spans(self, database: &Database, spans: &[Span]) -> Result<()> {
        let close = async || {
            let transaction = database.begin(Isolation::Snapshot);
            match Marker::read(&transaction).await? {
                Some(Marker::WAITING) if self != Marker::WAITING => {}
                Some(marker) => return Ok(Contents::Restoring(marker)),
                None if !is_empty(&transaction, spans).await? => return Ok(Contents::Data),
                None => {}
            }
            transaction.put(Key::unfinished_restore(), self.to_row())?;
            spans.iter().try_for_each(|span| Cursor::at(&span.keys.start).write(&transaction, span))?;
            transaction.change_schema(TableId::FIRST_FOR_SQL);
            transaction.commit().await.map(|_| Contents::Restoring(self))
        };
        match persist(database, close).await? {
            Contents::Restoring(_) if self == Marker::WAITING => Ok(()),
            Contents::Restoring(marker) if marker == self => {
                replace_standing(database, Standing::WAITING, Standing::Primary).await
            }
            Contents::Restoring(Marker { backup, epoch }) if backup == self.backup => {
                bail!(
                    "this backup is already being restored to another moment; to go on, say --until {epoch}"
                )
            }
            Contents::Restoring(_) => bail!("another backup is being restored into the cluster"),
            Contents::Data => bail!(HoldsData),
        }
    }
}

/// Returns false, and changes nothing, while any span is unfinished.
async fn open_cluster(database: &Database, spans: &[Span]) -> Result<bool> {
    let open = async || {
        let transaction = database.begin(Isolation::Snapshot);
        if !are_loaded(&transaction, spans).await? {
            return Ok(false);
        }
        if Cursor::read(&transaction, &spans[0]).await?.is_some() {
            remove_cursors_and_marker(&transaction, spans)?;
        }
        transaction.commit().await.map(|_| true)
    };
    persist(database, open).await
}

pub(crate) async fn is_loaded(transaction: &Transaction) -> transaction::Result<bool> {
    are_loaded(transaction, &Span::buckets()).await
}

async fn are_loaded(transaction: &Transaction, spans: &[Span]) -> transaction::Result<bool> {
    let rows = transaction.get(&Vec::from_iter(spans.iter().map(|it| it.cursor.clone())), REQUIRED).await?;
    Ok(spans
        .iter()
        .zip(rows)
        .all(|(span, row)| row.is_none_or(|row| Cursor::from_row(&row).next >= span.keys.end)))
}

/// Has the commit open the cluster.
pub(crate) fn remove_marker(transaction: &Transaction) -> transaction::Result<()> {
    remove_cursors_and_marker(transaction, &Span::buckets())
}

fn remove_cursors_and_marker(transaction: &Transaction, spans: &[Span]) -> transaction::Result<()> {
    spans.iter().try_for_each(|span| transaction.delete(span.cursor.clone()))?;
    transaction.change_schema(TableId::FIRST_FOR_SQL);
    transaction.delete(Key::unfinished_restore())
}

/// Whether `spans` have no rows. The transaction cannot commit once they do.
async fn is_empty(transaction: &Transaction, spans: &[Span]) -> transaction::Result<bool> {
    let keys = KeyRange::coalesce(spans.iter().map(|span| span.keys.clone()).collect());
    let mut scans = Vec::from_iter(keys.into_iter().map(|keys| Scan { limit: 1, ..Scan::whole(keys) }));
    while !scans.is_empty() {
        let pages = transaction.scan(&scans, REQUIRED).await?;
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
    use protocol::Role;
    use std::pin::pin;
    use std::time::Duration;

    const MARKER: Marker = Marker { backup: 1, epoch: Epoch(5) };

    fn key() -> Key {
        Key::new(0, TableId(20), b"a")
    }

    async fn finish_bucket(database: &Database, bucket: u8, row: &'static str) -> Result<()> {
        let rows = Rows::from_iter((bucket == 0).then(|| (key(), row.into())));
        write_run(database, &Span::bucket(bucket), &rows, &keys_of(bucket).end).await
    }

    async fn stored(database: &Database) -> Option<Bytes> {
        database.begin(Isolation::Snapshot).get(&[key()], Reading::Untracked).await.unwrap().remove(0)
    }

    /// The new checker's history begins after the snapshot of the transaction that was under way.
    #[test]
    fn a_run_is_restored_although_its_checker_is_replaced_meanwhile() {
        let mut cluster = simulator::Cluster::start();
        let database = cluster.add_gateway();
        cluster.block_on(MARKER.close_cluster(&database)).unwrap();
        let mut load = pin!(finish_bucket(&database, 0, "row"));
        cluster.pause(Role::Checker);
        cluster.block_on(select(load.as_mut(), pin!(database.sleep(Duration::from_secs(2)))));
        cluster.restart(Role::Checker);
        cluster.block_on(load).unwrap();
        assert_eq!(cluster.block_on(stored(&database)).unwrap(), "row");
    }

    #[test]
    fn a_batch_may_be_repeated_but_gives_no_unique_key_a_second_row() {
        let mut cluster = simulator::Cluster::start();
        let database = cluster.add_gateway();
        cluster.block_on(async {
            let write = async |rows: &[&'static str]| {
                let unique = rows.iter().map(|row| (key(), Bytes::from(*row))).collect();
                write_batch(&database, &Batch { unique, ..Batch::default() }).await
            };
            MARKER.close_cluster(&database).await.unwrap();
            write(&["one", "two"]).await.unwrap_err();
            write(&["one"]).await.unwrap();
            write(&["one"]).await.unwrap();
            write(&["two"]).await.unwrap_err();
            assert_eq!(stored(&database).await.unwrap(), "one");
        });
    }

    #[test]
    fn only_the_same_moment_resumes_a_restore_and_a_late_run_changes_nothing() {
        let mut cluster = simulator::Cluster::start();
        let database = cluster.add_gateway();
        cluster.block_on(async {
            MARKER.close_cluster(&database).await.unwrap();
            Marker { backup: 2, ..MARKER }.close_cluster(&database).await.unwrap_err();
            let error = Marker { epoch: Epoch(6), ..MARKER }.close_cluster(&database).await.unwrap_err();
            assert!(error.to_string().ends_with("--until e5"));
            MARKER.close_cluster(&database).await.unwrap();
            for bucket in 0..u8::MAX {
                finish_bucket(&database, bucket, "row").await.unwrap();
            }
            assert!(!open_cluster(&database, &Span::buckets()).await.unwrap());
            finish_bucket(&database, u8::MAX, "").await.unwrap();
            assert!(open_cluster(&database, &Span::buckets()).await.unwrap());

            finish_bucket(&database, 0, "late").await.unwrap();
            assert_eq!(stored(&database).await.unwrap(), "row");
            assert!(open_cluster(&database, &Span::buckets()).await.unwrap());
            MARKER.close_cluster(&database).await.unwrap_err();
        });
    }
}
