//! Restores through files on the simulated cluster, with a fault at each step.

use super::super::{Marker, load_span};
use super::*;
use crate::TableScan;
use crate::take::keys_of;
use futures_util::future::{Either, join, select};
use protocol::{NodeId, Role, TableId};
use simulator::Cluster;
use std::pin::pin;
use storage::engine::{Engine, Snapshot, Walk};
use storage::memory::MemoryFile;

const BUILDER: Builder<MemoryFile> =
    Builder { new_file: || Ok(MemoryFile::default()), least_bytes: 100, most_bytes: 1000 };

struct Listed(Rows);

impl Source for Listed {
    async fn next_run(&mut self, _run_bytes: usize) -> Result<Option<Rows>> {
        Ok(Some(Rows::from_iter(self.0.drain(..self.0.len().min(20)))).filter(|run| !run.is_empty()))
    }
}

/// They make four files, in bucket 0.
fn rows() -> Rows {
    (0..=159u8)
        .map(|id| (Key::new(0, TableId(30 + u32::from(id / 50)), &[id]), vec![id; 20].into()))
        .collect()
}

fn span() -> KeyRange {
    KeyRange { start: Key::unfinished_restore().successor(), end: keys_of(0).end }
}

async fn load(database: &Database) {
    let open =
        async |keys: KeyRange| Ok(Listed(rows().into_iter().filter(|it| keys.contains(&it.0)).collect()));
    load_span(database, &Span::bucket(0), open, Some(&BUILDER)).await.unwrap()
}

fn at_first() -> Cursor {
    Cursor::at(&keys_of(0).start)
}

/// The cursor as a run sees it that takes this attachment for lost.
fn claiming(attachment: &Attachment) -> Cursor {
    Cursor { claim: Some(attachment.key()), ..at_first() }
}

fn closed() -> (Cluster, Database, Vec<NodeId>) {
    let mut cluster = Cluster::start_wide(|_| {});
    let database = cluster.add_gateway();
    cluster.block_on(Marker { backup: 1, epoch: Epoch(5) }.close_cluster(&database)).unwrap();
    let replicas = cluster.topology().ranges.get(&span().start).1.replicas.clone();
    assert_eq!(replicas.len(), 3);
    (cluster, database, replicas)
}

async fn read(database: &Database, epoch: Epoch) -> Rows {
    let (mut scan, mut rows) = (TableScan::new(database, epoch, span()).await.unwrap(), Rows::new());
    while let Some(page) = scan.next_page().await.unwrap() {
        rows.extend(page);
    }
    rows
}

async fn read_now(database: &Database) -> Rows {
    read(database, persist(database, async || mark(database).await).await.unwrap().epoch).await
}

/// How many of these nodes would have exactly the rows after a loss of power.
fn durable_copies(cluster: &Cluster, nodes: &[NodeId]) -> usize {
    let has_all = |node: &&NodeId| {
        let (disk, mut found) = (cluster.rows_of(**node).copy().open().commit().unwrap(), Rows::new());
        let visit = |key: &[u8], row: &[u8]| {
            found.push((key.into(), row.to_vec().into()));
            std::ops::ControlFlow::Continue(())
        };
        disk.scan(&span(), Walk::BULK, visit).unwrap();
        found == rows()
    };
    nodes.iter().filter(has_all).count()
}

async fn send_all(database: &Database) -> Attachment {
    let mut file = MemoryFile::default();
    file.append(&rows()).unwrap();
    FileSender::new(database).send(&span(), &file.pack().unwrap()).await.unwrap()
}

#[test]
fn rows_appear_at_the_epoch_of_their_attachment_and_the_marker_stays() {
    let (mut cluster, database, replicas) = closed();
    cluster.block_on(async {
        let attachment = send_all(&database).await;
        assert_eq!(read_now(&database).await, []);
        let epoch = attach(&database, &Span::bucket(0), &at_first(), &attachment).await.unwrap().unwrap();
        assert_eq!(read(&database, epoch).await, rows());
        assert_eq!(read(&database, Epoch(epoch.0 - 1)).await, []);
        assert!(database.is_attached_safely(&span(), epoch).await.unwrap());
        assert!(Marker::read(&database.begin(Isolation::Snapshot)).await.unwrap().is_some());
    });
    assert!(durable_copies(&cluster, &replicas) >= 2);
}

#[test]
fn a_file_that_every_replica_has_forgotten_is_built_again() {
    let (mut cluster, database, replicas) = closed();
    let attachment = cluster.block_on(send_all(&database));
    replicas.iter().for_each(|node| cluster.rows_of(*node).lose_kept_files());
    cluster.restart(Role::Storage);
    cluster.block_on(async {
        let epoch = attach(&database, &Span::bucket(0), &at_first(), &attachment).await.unwrap().unwrap();
        assert!(!database.is_attached_safely(&span(), epoch).await.unwrap());
        load(&database).await;
        assert_eq!(read_now(&database).await, rows());
    });
    assert!(durable_copies(&cluster, &replicas) >= 2);
}

#[test]
fn several_files_mend_a_range_whose_writes_are_held_back() {
    let (mut cluster, database, replicas) = closed();
    let lost = cluster.block_on(send_all(&database));
    replicas.iter().for_each(|node| cluster.rows_of(*node).lose_kept_files());
    cluster.restart(Role::Storage);
    cluster.block_on(async {
        attach(&database, &Span::bucket(0), &at_first(), &lost).await.unwrap().unwrap();
        database.sleep(Duration::from_secs(10)).await;
        load(&database).await;
        assert_eq!(read_now(&database).await, rows());
    });
}

#[test]
fn a_range_whose_writes_are_held_back_for_a_lost_file_takes_another() {
    let (mut cluster, database, replicas) = closed();
    let (start, lost) = (at_first(), cluster.block_on(send_all(&database)));
    replicas.iter().for_each(|node| cluster.rows_of(*node).lose_kept_files());
    cluster.restart(Role::Storage);
    cluster.block_on(async {
        attach(&database, &Span::bucket(0), &start, &lost).await.unwrap().unwrap();
        database.sleep(Duration::from_secs(10)).await;
        let again = send_all(&database).await;
        attach(&database, &Span::bucket(0), &claiming(&lost), &again).await.unwrap().unwrap();
        assert!(advance(&database, &Span::bucket(0), &again).await.unwrap());
        assert_eq!(read_now(&database).await, rows());
    });
}

#[test]
fn a_run_that_was_overtaken_neither_moves_the_cursor_nor_attaches_behind_it() {
    let (mut cluster, database, _) = closed();
    cluster.block_on(async {
        let (start, first, second) = (at_first(), send_all(&database).await, send_all(&database).await);
        attach(&database, &Span::bucket(0), &start, &first).await.unwrap().unwrap();
        assert_eq!(attach(&database, &Span::bucket(0), &start, &second).await.unwrap(), None);
        attach(&database, &Span::bucket(0), &claiming(&first), &second).await.unwrap().unwrap();
        assert!(!advance(&database, &Span::bucket(0), &first).await.unwrap());
        assert!(advance(&database, &Span::bucket(0), &second).await.unwrap());
        assert_eq!(attach(&database, &Span::bucket(0), &start, &first).await.unwrap(), None);
        assert_eq!(read_now(&database).await, rows());
    });
}

#[test]
fn two_runs_of_one_bucket_both_end() {
    let (mut cluster, database, _) = closed();
    let other = cluster.add_gateway();
    cluster.block_on(join(load(&database), load(&other)));
    assert_eq!(cluster.block_on(read_now(&database)), rows());
}

/// Each can attach again before the other's rows are safe.
#[test]
fn two_runs_of_one_bucket_both_end_on_slow_disks() {
    let (mut cluster, database, replicas) = closed();
    let other = cluster.add_gateway();
    let mut loading = pin!(join(load(&database), load(&other)));
    for is_held in [true, false].into_iter().cycle() {
        replicas.iter().for_each(|node| cluster.rows_of(*node).hold_flushes(is_held));
        let sleep = pin!(database.sleep(Duration::from_millis(if is_held { 1_000 } else { 2 })));
        if let Either::Left(_) = cluster.block_on(select(loading.as_mut(), sleep)) {
            break;
        }
    }
    replicas.iter().for_each(|node| cluster.rows_of(*node).hold_flushes(false));
    assert_eq!(cluster.block_on(read_now(&database)), rows());
}

/// The second run finds rows that have been attached and are not safe yet, as one does that takes over from a silent part.
#[test]
fn a_run_waits_for_slow_replicas_to_take_in_the_file_of_another() {
    let (mut cluster, database, replicas) = closed();
    let first = cluster.block_on(send_all(&database));
    replicas.iter().for_each(|node| cluster.rows_of(*node).hold_flushes(true));
    let bucket = Span::bucket(0);
    cluster.block_on(attach(&database, &bucket, &at_first(), &first)).unwrap().unwrap();
    let open = async |_| -> Result<Listed> { panic!("the rows are built again") };
    let mut loading = pin!(load_span(&database, &bucket, open, Some(&BUILDER)));
    let sleep = pin!(database.sleep(Duration::from_secs(25)));
    assert!(matches!(cluster.block_on(select(loading.as_mut(), sleep)), Either::Right(_)));
    replicas.iter().for_each(|node| cluster.rows_of(*node).hold_flushes(false));
    cluster.block_on(loading).unwrap();
    assert_eq!(cluster.block_on(read_now(&database)), rows());
}

/// Strikes at one moment after another, until the load has ended before that.
fn at_every_moment(fault: impl Fn(&mut Cluster, &[NodeId])) {
    for moment in (0..).step_by(7) {
        let (mut cluster, database, replicas) = closed();
        let mut loading = pin!(load(&database));
        let sleep = pin!(database.sleep(Duration::from_millis(moment)));
        if let Either::Left(_) = cluster.block_on(select(loading.as_mut(), sleep)) {
            return assert!(moment > 70, "the load took only {moment} ms");
        }
        fault(&mut cluster, &replicas);
        cluster.block_on(loading);
        assert!(durable_copies(&cluster, &replicas) >= 2, "at {moment} ms");
        assert_eq!(cluster.block_on(read_now(&database)), rows(), "at {moment} ms");
        cluster.block_on(database.sleep(Duration::from_secs(5)));
        assert_eq!(durable_copies(&cluster, &replicas), 3, "at {moment} ms");
    }
}

#[test]
fn a_replica_may_restart_at_any_moment() {
    at_every_moment(|cluster, replicas| cluster.restart_node(replicas[0]));
}

#[test]
fn a_replica_may_lose_its_disk_at_any_moment() {
    at_every_moment(|cluster, replicas| cluster.replace_disk(replicas[1]));
}

#[test]
fn all_replicas_may_restart_at_any_moment() {
    at_every_moment(|cluster, _| cluster.restart(Role::Storage));
}

#[test]
fn all_replicas_may_forget_their_files_at_any_moment() {
    at_every_moment(|cluster, replicas| {
        replicas.iter().for_each(|node| cluster.rows_of(*node).lose_kept_files());
        cluster.restart(Role::Storage);
    });
}

#[test]
fn the_builder_may_die_at_any_moment() {
    for moment in (0..500).step_by(11) {
        let (mut cluster, database, _) = closed();
        cluster.block_on(select(pin!(load(&database)), pin!(database.sleep(Duration::from_millis(moment)))));
        let next = cluster.add_gateway();
        cluster.block_on(load(&next));
        assert_eq!(cluster.block_on(read_now(&next)), rows(), "at {moment} ms");
    }
}
