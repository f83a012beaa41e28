//! Once anyone has been told that a transaction aborted, it never commits.

use protocol::{Key, TableId};
use simulator::Cluster;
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
    cluster.block_on(async {
        let transaction = database.begin(Isolation::Snapshot);
        transaction.begin_statement();
        let id = transaction.public_id().await.unwrap();
        assert!(matches!(lock_a_changed_row(&database, &transaction, b"a").await, Err(Error::Rerun)));
        transaction.end_statement();

        // Its claims lapse, so whoever asks may declare it aborted.
        clock.sleep(Duration::from_secs(7)).await;
        assert_eq!(database.outcome(id).await.unwrap(), Some(Outcome::Aborted));

        transaction.begin_statement();
        let refreshed = lock_a_changed_row(&database, &transaction, b"b").await;
        assert!(matches!(refreshed, Err(Error::Conflict(_))), "{refreshed:?}");
        assert!(transaction.commit().await.is_err());
    });
}
