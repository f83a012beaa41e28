//! What a transaction still has to have confirmed after it has gone back to a savepoint.

use bytes::Bytes;
use protocol::{Key, TableId};
use simulator::Cluster;
use transaction::{Error, Isolation};

fn key(number: u8) -> Key {
    Key::new(number, TableId::FIRST_FOR_SQL, &[])
}

/// The writer takes no lock, which is how one that has lost its lock stands.
#[test]
fn a_write_from_before_a_savepoint_still_rests_on_its_own_snapshot() {
    let mut cluster = Cluster::start();
    let database = cluster.add_gateway();
    let [writer, rival] = [Isolation::ReadCommitted, Isolation::Snapshot].map(|level| database.begin(level));
    let outcome = cluster.block_on(async {
        writer.snapshot().await?;
        writer.put(key(1), Bytes::from("stale"))?;
        let savepoint = writer.savepoint();
        writer.put(key(2), Bytes::from("undone"))?;
        rival.put(key(1), Bytes::from("newer"))?;
        rival.commit().await.unwrap();
        writer.renew_snapshot().await.unwrap();
        writer.rollback_to(savepoint);
        writer.commit().await
    });
    assert_eq!(outcome, Err(Error::Conflict(key(1))));
}
