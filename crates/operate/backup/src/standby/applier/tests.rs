//! A standby's rules, on a simulated cluster.

use super::*;
use crate::archive::Archive;
use crate::format::Slices;
use crate::snapshot::Folded;
use crate::standby::set_standing;
use bytes::Bytes;
use futures_util::future::{Either, select};
use protocol::{Role, Standing};
use std::pin::pin;
use std::time::Duration;
use transaction::Reading;

const MARKER: Marker = Marker { backup: 1, epoch: Epoch(5) };
const TABLE: TableId = TableId::FIRST_FOR_USERS;

fn key(name: &str) -> Key {
    if name == "*" { Key::to_empty(0, TABLE) } else { Key::new(0, TABLE, name.as_bytes()) }
}

fn folded(changes: &[(&str, Option<&'static str>)]) -> [Writes; 1] {
    let mut folded = Folded::default();
    changes.iter().for_each(|(name, row)| folded.apply((Epoch(6), key(name), row.map(Bytes::from)), None));
    [Writes::of(folded).unwrap()]
}

#[test]
fn a_deposed_applier_writes_nothing_and_its_successor_goes_on_from_the_last_whole_epoch() {
    let mut cluster = simulator::Cluster::start();
    let database = cluster.add_gateway();
    cluster.block_on(async {
        MARKER.close_cluster(&database).await.unwrap();
        let mut first = Applier::take_over(&database, MARKER, 1).await.unwrap();
        first.apply(&folded(&[("a", Some("old")), ("b", Some("old"))]), Epoch(7)).await.unwrap();
        let mut second = Applier::take_over(&database, MARKER, 2).await.unwrap();
        assert_eq!(second.epoch(), Epoch(7));
        second
            .apply(&folded(&[("c", Some("lost")), ("*", None), ("b", Some("new"))]), Epoch(9))
            .await
            .unwrap();
        assert!(first.apply(&folded(&[("a", Some("late"))]), Epoch(8)).await.unwrap_err().is::<Deposed>());
        second.open_cluster().await.unwrap();
        assert!(first.apply(&folded(&[("b", None)]), Epoch(8)).await.unwrap_err().is::<Deposed>());
        assert!(Applier::take_over(&database, MARKER, 3).await.is_err());
        let rows =
            database.begin(Isolation::Snapshot).get(&["a", "b", "c"].map(key), Reading::Untracked).await;
        assert_eq!(rows.unwrap()[..], [None, Some("new".into()), None]);
    });
}

async fn stored(database: &Database, name: &str) -> Option<Bytes> {
    database.begin(Isolation::Snapshot).get(&[key(name)], Reading::Untracked).await.unwrap().remove(0)
}

/// Runs `work` for so many tenths of a millisecond. Returns whether it has ended.
async fn run_for(tenths: u64, work: impl Future + Unpin, database: &Database) -> bool {
    matches!(select(work, pin!(database.sleep(Duration::from_micros(100 * tenths)))).await, Either::Left(_))
}

#[test]
fn an_applier_that_is_frozen_at_any_moment_overwrites_nothing_of_its_successors() {
    let mut cluster = simulator::Cluster::start();
    let (frozen, other) = (cluster.add_gateway(), cluster.add_gateway());
    cluster.block_on(async {
        MARKER.close_cluster(&other).await.unwrap();
        let (old, new) = (folded(&[("a", Some("old"))]), folded(&[("a", Some("new"))]));
        for tenths in 0.. {
            let mut first = Applier::take_over(&frozen, MARKER, 2 * tenths).await.unwrap();
            let mut late = pin!(first.apply(&old, Epoch(7)));
            if run_for(tenths, late.as_mut(), &frozen).await {
                break;
            }
            let mut second = Applier::take_over(&other, MARKER, 2 * tenths + 1).await.unwrap();
            second.apply(&new, Epoch(8)).await.unwrap();
            _ = late.await;
            assert_eq!(stored(&other, "a").await.unwrap(), "new", "frozen after {tenths}");
        }
    });
}

fn beginning() -> Beginning {
    Beginning { cluster: 1, snapshot: Mark { epoch: MARKER.epoch, asked: 0, answered: 0 }, slot: None }
}

/// Stores a segment whose every piece sets one row to the next of `values`. Returns false if its name is taken.
async fn put_segment(store: &Store<'_>, after: u64, values: &[&'static str]) -> bool {
    let (epoch, mut pieces) = (Epoch(after + 1), Vec::new());
    for value in values {
        let slices = Slices::pack(vec![(epoch, key("a"), Some(Bytes::from(*value)))]);
        pieces.push(store.put_piece(&beginning(), slices).await.unwrap());
    }
    store
        .put_segment(&beginning(), Epoch(after)..epoch, Vec::new(), pieces, Slices::pack(Vec::new()))
        .await
        .unwrap()
}

#[test]
fn a_segment_that_is_interrupted_at_any_moment_is_finished_by_the_next_applier() {
    let (mut cluster, directory) = (simulator::Cluster::start(), tempfile::tempdir().unwrap());
    let (database, archive) = (cluster.add_gateway(), Archive::at(directory.path().to_str().unwrap()));
    cluster.block_on(async {
        let (store, beginning) = (archive.open().unwrap(), beginning());
        let values = [&["early"; FILES_AT_ONCE][..], &["last"]].concat();
        MARKER.close_cluster(&database).await.unwrap();
        for round in 0.. {
            assert!(put_segment(&store, MARKER.epoch.0 + round, &values).await);
            let mut first = Applier::take_over(&database, MARKER, 2 * round).await.unwrap();
            let has_ended =
                run_for(20 * round, pin!(first.apply_next(&store, &beginning, 1)), &database).await;
            let mut second = Applier::take_over(&database, MARKER, 2 * round + 1).await.unwrap();
            second.apply_next(&store, &beginning, 1).await.unwrap();
            assert_eq!(stored(&database, "a").await.unwrap(), "last", "in round {round}");
            if has_ended {
                break;
            }
        }
    });
}

#[test]
fn nothing_is_added_to_a_sealed_archive() {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::at(directory.path().to_str().unwrap());
    runtime::block_on(async {
        let store = archive.open().unwrap();
        assert!(put_segment(&store, 5, &["kept"]).await);
        assert_eq!(store.put_seal(&beginning()).await.unwrap(), Epoch(6));
        assert!(!put_segment(&store, 6, &["late"]).await);
        assert_eq!(store.end(&beginning()).await.unwrap(), (Epoch(6), true));
    });
}

#[test]
fn a_commit_that_is_under_way_when_its_cluster_is_sealed_fails() {
    let mut cluster = simulator::Cluster::start();
    let database = cluster.add_gateway();
    let write = async |name| {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.put(key(name), "row".into())?;
        transaction.commit().await
    };
    // A gateway appends only to a journal that has lately answered.
    cluster.block_on(write("b")).unwrap();
    let mut commit = pin!(write("a"));
    cluster.pause(Role::Journal);
    assert!(!cluster.block_on(run_for(30, commit.as_mut(), &database)));
    cluster.block_on(set_standing(&database, Standing::Sealed)).unwrap();
    cluster.resume(Role::Journal);
    let outcome = cluster.block_on(commit);
    assert!(matches!(outcome, Err(transaction::Error::Sealed)), "{outcome:?}");
    assert_eq!(cluster.block_on(stored(&database, "a")), None);
}
