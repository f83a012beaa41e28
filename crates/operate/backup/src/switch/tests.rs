//! The orders of a switch's steps, on a simulated cluster and a real directory.

use super::*;
use crate::claim::{Call, claim};
use crate::format::{Answer, Slices};
use bytes::Bytes;
use std::time::Duration;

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

/// Returns the place of a second backup, which is still empty, and the name of its slot.
async fn second_slot(database: &Database, stream: &Stream<'_>) -> (Archive, String) {
    let other = Archive::at(&format!("{}-other", stream.archive));
    let slot = format!("{}1", slot_prefix(&other));
    database.create_slot(&slot, Bytes::new()).await.unwrap();
    (other, slot)
}

async fn lacks_nothing() -> Result<()> {
    panic!("the archive lacks commits")
}

fn complaint<T>(outcome: Result<T>) -> String {
    format!("{:#}", outcome.map(drop).unwrap_err())
}

#[test]
fn a_switch_is_not_made_once_it_has_been_undone() {
    with_backup(async |database, stream| {
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        undo(database, false).await.unwrap();
        assert!(complaint(hand_over(database, stream, SLOT, lacks_nothing).await).contains("undone"));
        assert!(!stream.open().await.unwrap().end(stream.beginning).await.unwrap().1);
    });
}

#[test]
fn a_switch_is_not_made_by_a_seal_that_came_before_a_commit() {
    with_backup(async |database, stream| {
        stream.open().await.unwrap().put_seal(stream.beginning).await.unwrap();
        commit(database).await.unwrap();
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        assert!(
            complaint(hand_over(database, stream, SLOT, lacks_nothing).await).contains("lacks later commits")
        );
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
        hand_over(database, stream, SLOT, lacks_nothing).await.unwrap();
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
        let (other, slot) = second_slot(database, stream).await;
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

#[test]
fn a_snapshot_is_of_the_histories_that_have_the_same_last_start_before_it() {
    with_backup(async |database, stream| {
        let (store, snapshot) = (stream.open().await.unwrap(), stream.beginning.epoch().0);
        let with = |starts: &[(u64, u32)]| {
            let starts = starts.iter().map(|&(since, nonce)| protocol::Timeline {
                term: 2,
                since: Epoch(since),
                nonce,
            });
            Topology { cold_starts: starts.collect(), ..Topology::clone(&database.topology()) }
        };
        store.put_origin(stream.beginning, &with(&[(0, 1)])).await.unwrap();
        let later = (snapshot + 1, 3);
        for (starts, is_same) in [
            (&[(0, 1), later][..], true),
            (&[(0, 1), (snapshot, 2)], false),
            (&[(0, 1), (snapshot, 2), later], false),
            (&[(0, 2)], false),
            (&[later; protocol::limits::SHORT_LIST], false),
        ] {
            assert_eq!(
                store.is_of_history(stream.beginning, &with(starts)).await.unwrap(),
                is_same,
                "{starts:?}"
            );
        }
    });
}

/// Runs `promote`'s side of a claim, beside a `primary` that only writes to the archive.
fn claim_beside(stream: &Stream<'_>, primary: impl AsyncFnOnce(&Store<'_>, u64)) -> Result<()> {
    runtime::block_on(async {
        let store = stream.open().await?;
        let earlier = store.question(stream.beginning).await?;
        let primary = async {
            loop {
                if let Some(question) =
                    store.question(stream.beginning).await?.filter(|it| Some(*it) != earlier)
                {
                    primary(&store, question).await;
                    return std::future::pending().await;
                }
            }
        };
        tokio::select! {
            outcome = claim(&store, stream.beginning, 7, Duration::from_secs(2)) => outcome,
            failure = primary => failure,
        }
    })
}

async fn pending_call(stream: &Stream<'_>) -> Option<Call> {
    Call::find(&stream.open().await.unwrap(), stream.beginning).await.unwrap()
}

/// Leaves the archive as a `promote` does that has just made its claim.
async fn make_claim(stream: &Stream<'_>) -> Call {
    let store = stream.open().await.unwrap();
    store.put_question(stream.beginning, 1).await.unwrap();
    store.put_claim(stream.beginning, 7).await.unwrap();
    pending_call(stream).await.unwrap()
}

async fn has_proof(stream: &Stream<'_>) -> bool {
    stream.open().await.unwrap().is_handed_over(stream.beginning).await.unwrap()
}

#[test]
fn an_answer_that_comes_too_late_stops_nothing_then_or_later() {
    with_backup(async |database, stream| {
        assert!(complaint(claim_beside(stream, async |_, _| {})).contains("Nothing has been changed"));
        let late = pending_call(stream).await.unwrap();
        assert!(!late.is_claim);
        late.answer(database, stream).await.unwrap();
        assert!(complaint(claim_beside(stream, async |_, _| {})).contains("Nothing has been changed"));
        assert!(!pending_call(stream).await.unwrap().is_claim);
        commit(database).await.unwrap();
    });
}

#[test]
fn neither_an_answer_nor_a_seal_is_proof() {
    with_backup(async |_, stream| {
        let outcome = claim_beside(stream, async |store, question| {
            store.put_answer(stream.beginning, &Answer { question, obstacle: None }).await.unwrap();
            store.put_seal(stream.beginning).await.unwrap();
        });
        assert!(complaint(outcome).contains("may have stopped"));
    });
}

#[test]
fn a_primary_that_could_not_hand_over_says_so_and_goes_on() {
    with_backup(async |database, stream| {
        let lost = catch_up(database, stream).await;
        catch_up(database, stream).await;
        std::fs::remove_file(&lost).unwrap();
        let store = stream.open().await.unwrap();
        let obstacle = Some(complaint(ensure_can_hand_over(database, stream).await));
        let outcome = claim_beside(stream, async |store, question| {
            store.put_answer(stream.beginning, &Answer { question, obstacle }).await.unwrap()
        });
        assert!(complaint(outcome).contains(&lost));
        assert!(!store.is_claimed(stream.beginning).await.unwrap());
        // The same if the file is lost between the answer and the claim.
        assert!(
            complaint(make_claim(stream).await.obey(database, stream, lacks_nothing).await).contains(&lost)
        );
        assert!(pending_call(stream).await.is_none());
        commit(database).await.unwrap();
    });
}

#[test]
fn the_proof_comes_only_after_the_last_commit_is_stored() {
    with_backup(async |database, stream| {
        commit(database).await.unwrap();
        let was_stored = Cell::new(false);
        let store_rest = async || {
            assert!(matches!(commit(database).await, Err(Error::Sealed)) && !has_proof(stream).await);
            catch_up(database, stream).await;
            was_stored.set(true);
            Ok(())
        };
        make_claim(stream).await.obey(database, stream, store_rest).await.unwrap();
        assert!(was_stored.get() && pending_call(stream).await.is_none());
        claim_beside(stream, async |_, _| {}).unwrap();
    });
}

#[test]
fn an_undo_that_a_handover_has_overtaken_opens_nothing() {
    with_backup(async |database, stream| {
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        let seen = fresh_topology(database).await.unwrap();
        let ended = call_all_off(&seen, false).await.unwrap();
        assert!(ended.is_empty());
        catch_up(database, stream).await;
        hand_over(database, stream, SLOT, lacks_nothing).await.unwrap();
        assert_eq!(open_if_unchanged(database, &seen, &ended).await.unwrap().standing, Standing::Sealed);
    });
}

#[test]
fn an_undo_before_version_10_ends_the_backup() {
    with_backup(async |database, stream| {
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        let seen = Topology { cluster_version: ClusterVersion::V9, ..Topology::clone(&database.topology()) };
        assert_eq!(call_all_off(&seen, false).await.unwrap(), [SLOT]);
    });
}

#[test]
fn a_claim_that_has_been_undone_stops_the_primary_no_more() {
    with_backup(async |database, stream| {
        let slow = make_claim(stream).await;
        seal_cluster(database, stream.archive, SLOT).await.unwrap();
        undo(database, false).await.unwrap();
        assert!(slow.obey(database, stream, lacks_nothing).await.is_err());
        assert!(pending_call(stream).await.is_none() && !has_proof(stream).await);
        commit(database).await.unwrap();
    });
}

#[test]
fn a_claim_can_be_undone_before_it_is_met() {
    with_backup(async |database, stream| {
        let (other, slot) = second_slot(database, stream).await;
        let beginning = Beginning { slot: Some(slot), ..stream.beginning.clone() };
        assert!(other.create().unwrap().put_beginning(&beginning, None).await.unwrap());
        assert!(complaint(undo(database, false).await).contains("not sealed"));
        let stream = Stream::new(&other, &beginning).unwrap();
        make_claim(&stream).await;
        undo(database, false).await.unwrap();
        assert!(pending_call(&stream).await.is_none());
        commit(database).await.unwrap();
    });
}

#[test]
fn a_primary_hands_over_to_one_backup_only() {
    with_backup(async |database, stream| {
        let (other, slot) = second_slot(database, stream).await;
        seal_cluster(database, &other, &slot).await.unwrap();
        catch_up(database, stream).await;
        let outcome = make_claim(stream).await.obey(database, stream, lacks_nothing).await;
        assert!(complaint(outcome).contains("another backup") && !has_proof(stream).await);
    });
}
