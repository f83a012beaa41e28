//! Once anyone has been told that a transaction aborted, it never commits.

use protocol::{Key, Node, Role, TableId, row};
use simulator::{Cluster, Disturbance, Effect};
use std::time::Duration;
use transaction::{Database, Error, Isolation, LockMode, Outcome, Transaction, Wait};

/// Another transaction changes the row, and then `transaction` wants it.
async fn lock_a_changed_row(
    database: &Database,
    transaction: &Transaction,
    name: &[u8],
) -> Result<(), Error> {
    let key = Key::new(0, TableId::FIRST_FOR_SQL, name);
    let rival = database.begin(Isolation::Snapshot);
    rival.put(key.clone(), Default::default())?;
    rival.commit().await?;
    transaction.lock(&[key], LockMode::Write, Wait::Forever).await
}

#[test]
fn a_rerun_statement_does_not_make_a_transaction_forget_its_id() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let transaction = database.begin(Isolation::Snapshot);
    let id = cluster.block_on(async {
        transaction.begin_statement();
        let id = transaction.public_id().await.unwrap();
        assert!(matches!(lock_a_changed_row(&database, &transaction, b"a").await, Err(Error::Rerun)));
        transaction.end_statement();
        id
    });

    let asker = cluster.add_gateway();
    cluster.block_on(clock.sleep(Duration::from_secs(6)));
    // Its renewals are lost and its locks lapse, so whoever asks meanwhile may declare it aborted.
    let (from, to) = (vec![transaction.id().gateway], database.topology().nodes_in(Role::Checker).collect());
    let (effect, until) = (Effect::Lose { percent: 100 }, clock.now() + Duration::from_secs(1));
    cluster.world.network.disturb(Disturbance { from, to, effect, until });
    cluster.block_on(async {
        clock.sleep(Duration::from_millis(700)).await;
        assert_eq!(asker.outcome(id).await.unwrap(), Some(Outcome::Aborted));
        clock.sleep(Duration::from_millis(300)).await;

        transaction.begin_statement();
        let refreshed = lock_a_changed_row(&database, &transaction, b"b").await;
        assert!(matches!(refreshed, Err(Error::Conflict(_))), "{refreshed:?}");
        assert!(transaction.commit().await.is_err());
    });
}

#[test]
fn an_id_of_another_cluster_has_no_outcome() {
    const DAY: u64 = 86_400_000 << 22;
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    cluster.block_on(async {
        let id = database.begin(Isolation::Snapshot).public_id().await.unwrap();
        assert!(matches!(database.outcome(id + DAY / 2).await, Err(Error::InTheFuture(_))));
        assert_eq!(database.outcome(id + 2 * DAY).await, Ok(None));
    });
}

#[test]
fn an_id_of_a_cluster_with_nearly_the_same_origin_has_no_outcome() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    cluster.block_on(async {
        let id = database.begin(Isolation::Snapshot).public_id().await.unwrap();
        clock.sleep(Duration::from_secs(1)).await;
        assert_eq!(database.outcome(id).await, Ok(Some(Outcome::Aborted)));
        let (of_another_block, of_the_same_block) = (id + (100 << 22), id ^ 1 << 21);
        assert_eq!(database.outcome(of_another_block).await, Ok(None));
        assert_eq!(database.outcome(of_the_same_block).await, Ok(None));
    });
}

/// A directory of that release has its outcomes, and a backup has none.
#[test]
fn an_id_of_release_0_3_is_aborted_only_if_its_block_has_a_commit() {
    let mut cluster = Cluster::start();
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    let (own, foreign) = (100u64 << 22, 101u64 << 22);
    cluster.block_on(async {
        clock.sleep(Duration::from_secs(1)).await;
        assert_eq!(database.outcome(own).await, Ok(None));
        let old_release = database.begin(Isolation::Snapshot);
        for (id, has_committed) in [(own.to_be_bytes(), 1), (foreign.to_be_bytes(), 0)] {
            let key = Key::new(Key::bucket_for(&id), TableId::OUTCOMES, &id);
            old_release.put(key, row::from_cells([row::Cell::integer(has_committed)])).unwrap();
        }
        old_release.commit().await.unwrap();
        assert_eq!(database.outcome(own).await, Ok(Some(Outcome::Committed)));
        assert_eq!(database.outcome(own + 1).await, Ok(Some(Outcome::Aborted)));
        assert_eq!(database.outcome(foreign).await, Ok(None));
        assert_eq!(database.outcome(foreign + 1).await, Ok(None));
    });
}

#[test]
fn no_outcome_is_told_until_a_journal_has_its_cut() {
    let mut cluster = Cluster::start();
    let (database, asker) = (cluster.add_gateway(), cluster.add_gateway());
    let id = cluster.block_on(async {
        let transaction = database.begin(Isolation::Snapshot);
        let id = transaction.public_id().await.unwrap();
        transaction.put(Key::new(0, TableId::FIRST_FOR_SQL, b"a"), Default::default()).unwrap();
        transaction.commit().await.unwrap();
        assert_eq!(database.outcome(id + 1).await, Ok(Some(Outcome::Aborted)));
        id
    });
    cluster.pause(Role::Journal);
    for id in [id, id + 1] {
        assert_eq!(cluster.block_on(asker.outcome(id)), Err(Error::Unavailable("a journal")));
    }
    cluster.resume(Role::Journal);
    for idle_seconds in [0, 30] {
        cluster.block_on(cluster.clock().sleep(Duration::from_secs(idle_seconds)));
        assert_eq!(cluster.block_on(asker.outcome(id)), Ok(Some(Outcome::Committed)));
        assert_eq!(cluster.block_on(asker.outcome(id + 1)), Ok(Some(Outcome::Aborted)));
    }
}
