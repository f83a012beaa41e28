//! Once anyone has been told that a transaction aborted, it never commits.

use protocol::{Key, Node, Role, TableId};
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
