//! The orders of a switch's steps, on a simulated cluster and a real directory.

use super::*;
use crate::format::Slices;
use bytes::Bytes;

const SLOT: &str = "backup:somewhere#1";

/// Runs `story` with a continuous backup that has just been begun.
fn with_backup(story: impl AsyncFnOnce(&Database, &Stream<'_>)) {
    let directory = tempfile::tempdir().unwrap();
    let archive = Archive::at(directory.path().join("archive").to_str().unwrap());
    let mut cluster = simulator::Cluster::start();
    let database = cluster.add_gateway();
    cluster.block_on(async {
        database.create_slot(SLOT, Bytes::new()).await.unwrap();
        let (cluster, snapshot) = (database.topology().cluster, mark(&database).await.unwrap());
        let beginning = Beginning { cluster, snapshot, slot: Some(SLOT.into()) };
        assert!(archive.create().unwrap().put_beginning(&beginning, None).await.unwrap());
        story(&database, &Stream::new(&archive, &beginning).unwrap()).await;
    });
}

async fn commit(database: &Database) -> transaction::Result<()> {
    let transaction = database.begin(transaction::Isolation::Snapshot);
    transaction.put(protocol::Key::new(0, protocol::TableId::FIRST_FOR_USERS, b"a"), "row".into())?;
    transaction.commit().await.map(drop)
}

/// Adds a segment that ends now, and returns the name of its file.
async fn catch_up(database: &Database, stream: &Stream<'_>) -> String {
    database.sleep(timing::LEASE).await;
    let store = stream.open().await.unwrap();
    let epochs = store.end(stream.beginning).await.unwrap().0..mark(database).await.unwrap().epoch;
    let name = store.path(&stream.beginning.segment_name(epochs.start));
    let put = store.put_segment(stream.beginning, epochs, Vec::new(), Vec::new(), Slices::pack(Vec::new()));
    assert!(put.await.unwrap());
    name
}

fn complaint<T>(outcome: Result<T>) -> String {
    format!("{:#}", outcome.map(drop).unwrap_err())
}

#[test]
fn a_switch_is_not_made_once_it_has_been_undone() {
    with_backup(async |database, stream| {
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        undo(database, false).await.unwrap();
        assert!(complaint(hand_over(database, stream, SLOT).await).contains("undone"));
        assert!(!stream.open().await.unwrap().end(stream.beginning).await.unwrap().1);
    });
}

#[test]
fn a_switch_is_not_made_by_a_seal_that_came_before_a_commit() {
    with_backup(async |database, stream| {
        stream.open().await.unwrap().put_seal(stream.beginning).await.unwrap();
        commit(database).await.unwrap();
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        assert!(complaint(hand_over(database, stream, SLOT).await).contains("lacks later commits"));
    });
}

#[test]
fn a_switch_is_not_made_over_a_lost_segment() {
    with_backup(async |database, stream| {
        let lost = catch_up(database, stream).await;
        catch_up(database, stream).await;
        std::fs::remove_file(&lost).unwrap();
        assert!(complaint(look(database, stream, SLOT).await).contains(&lost));
    });
}

#[test]
fn an_undo_leaves_no_heir_and_nobody_who_could_seal_again() {
    with_backup(async |database, stream| {
        commit(database).await.unwrap();
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        catch_up(database, stream).await;
        hand_over(database, stream, SLOT).await.unwrap();
        undo(database, false).await.unwrap();
        assert_eq!(complaint(seal_cluster(database, stream.archive, SLOT).await), STOPPED);
        commit(database).await.unwrap();
        let store = stream.open().await.unwrap();
        assert_eq!(store.settle_heir(stream.beginning, Heir::Standby(7)).await.unwrap(), Heir::Nobody);
    });
}

#[test]
fn a_primary_stays_sealed_beside_a_promoted_standby_unless_it_is_forced() {
    with_backup(async |database, stream| {
        let store = stream.open().await.unwrap();
        store.put_seal(stream.beginning).await.unwrap();
        store.settle_heir(stream.beginning, Heir::Standby(7)).await.unwrap();
        assert!(stop(database, stream.archive, &store, stream.beginning).await.unwrap());
        assert!(complaint(undo(database, false).await).contains("has been promoted"));
        assert!(matches!(commit(database).await, Err(Error::Sealed)));
        undo(database, true).await.unwrap();
        commit(database).await.unwrap();
    });
}

#[test]
fn a_backup_that_is_stopped_has_no_heir_unless_its_cluster_is_sealed() {
    for (is_sealed, heir) in [(false, Some(Heir::Nobody)), (true, None)] {
        with_backup(async |database, stream| {
            if is_sealed {
                seal_cluster(database, stream.archive, SLOT).await.unwrap();
            }
            let store = stream.open().await.unwrap();
            assert!(stop(database, stream.archive, &store, stream.beginning).await.unwrap());
            assert_eq!(store.heir(stream.beginning).await.unwrap(), heir);
        });
    }
}

#[test]
fn nothing_is_written_where_the_backup_used_to_be() {
    with_backup(async |_, stream| {
        let (path, store) = (stream.archive.to_string(), stream.open().await.unwrap());
        std::fs::rename(&path, format!("{path}.away")).unwrap();
        store.put("late", Vec::new()).await.unwrap();
        assert!(std::fs::exists(format!("{path}.away/late")).unwrap());
        assert!(stream.open().await.is_err_and(|error| crate::may_pass(&error)));
        std::fs::create_dir(&path).unwrap();
        assert!(stream.open().await.is_err_and(|error| crate::may_pass(&error)));
    });
}

#[test]
fn an_undo_heeds_the_heir_of_a_backup_that_was_not_demoted() {
    with_backup(async |database, stream| {
        let other = Archive::at(&format!("{}-other", stream.archive));
        let slot = format!("{}1", slot_prefix(&other));
        database.create_slot(&slot, Bytes::new()).await.unwrap();
        let (store, beginning) =
            (other.create().unwrap(), Beginning { slot: Some(slot), ..stream.beginning.clone() });
        assert!(store.put_beginning(&beginning, None).await.unwrap());
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        store.put_seal(&beginning).await.unwrap();
        store.settle_heir(&beginning, Heir::Standby(7)).await.unwrap();
        assert!(complaint(undo(database, false).await).contains("has been promoted"));
        assert!(matches!(commit(database).await, Err(Error::Sealed)));
    });
}

#[test]
fn what_a_sealed_cluster_calls_aborted_does_not_commit_after_an_undo() {
    with_backup(async |database, stream| {
        let open = database.begin(transaction::Isolation::Snapshot);
        let next = open.public_id().await.unwrap() + 1;
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        assert_eq!(database.outcome(next).await, Ok(Some(transaction::Outcome::Aborted)));
        let sealed = database.topology().generation;
        undo(database, false).await.unwrap();
        assert!(database.topology().generation > sealed, "entries that the seal held up may commit");
        assert!(matches!(open.commit().await, Err(transaction::Error::Conflict(_))));
        let later = database.begin(transaction::Isolation::Snapshot);
        assert_ne!(later.public_id().await.unwrap(), next);
        later.commit().await.unwrap();
        assert_eq!(database.outcome(next).await, Ok(Some(transaction::Outcome::Aborted)));
    });
}

#[test]
fn a_backup_of_another_history_is_refused() {
    with_backup(async |database, stream| {
        let (store, first) = (stream.open().await.unwrap(), stream.beginning.epoch());
        let (since, mut topology) = (Epoch(first.0 + 1), Topology::clone(&database.topology()));
        topology.cold_starts = vec![protocol::Timeline { term: 2, since, nonce: 1 }];
        for stored in [first, since] {
            store.keep_to_history(stream.beginning, &topology, stored, since).await.unwrap();
        }
        topology.cold_starts[0].nonce = 2;
        assert!(
            complaint(store.keep_to_history(stream.beginning, &topology, since, Epoch(since.0 + 1)).await)
                .contains("gone back")
        );
    });
}
