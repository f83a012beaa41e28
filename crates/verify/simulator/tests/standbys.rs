//! How soon a standby checker takes over, and when it does not.

use bytes::Bytes;
use protocol::row::Columns;
use protocol::{Key, NodeId, Role, TableId};
use simulator::{Cluster, Dice};
use std::time::Duration;
use transaction::{Database, Isolation};

fn key(name: u8) -> Key {
    Key::new(0, TableId::FIRST_FOR_SQL, &[name])
}

/// It has one partition and a standby, and commits all the time.
fn busy_cluster() -> (Cluster, Database) {
    let mut cluster = Cluster::start_with_gateways(1, 1, |_| {});
    let (database, clock) = (cluster.add_gateway(), cluster.clock());
    cluster.add_thread("gateway0", |database| {
        let database = database.clone();
        vec![Box::pin(async move {
            loop {
                let transaction = database.begin(Isolation::Snapshot);
                transaction.put(key(0), Bytes::new()).unwrap();
                _ = transaction.commit().await;
                clock.sleep(Duration::from_millis(10)).await;
            }
        })]
    });
    pass(&mut cluster, 2_000);
    (cluster, database)
}

fn pass(cluster: &mut Cluster, millis: u64) {
    cluster.block_on(cluster.clock().sleep(Duration::from_millis(millis)));
}

fn owner(cluster: &Cluster) -> NodeId {
    cluster.topology().checkers.get(&key(0)).1.unwrap().node
}

fn stall(cluster: &mut Cluster, node: NodeId, millis: u64) {
    cluster.world.pause(node, true);
    pass(cluster, millis);
    cluster.world.pause(node, false);
}

#[test]
fn a_standby_takes_over_from_a_silent_checker_with_its_history() {
    let (mut cluster, database) = busy_cluster();
    let [loser, winner] = [1, 2].map(|name| {
        let transaction = database.begin(Isolation::Serializable);
        cluster.block_on(transaction.get(&[key(name)], Columns::ALL)).unwrap();
        transaction.put(key(name), Bytes::new()).unwrap();
        transaction
    });
    let rival = database.begin(Isolation::Snapshot);
    rival.put(key(1), Bytes::new()).unwrap();
    cluster.block_on(rival.commit()).unwrap();
    pass(&mut cluster, 3_000);

    let (silent, began) = (owner(&cluster), cluster.world.now());
    cluster.world.pause(silent, true);
    cluster.block_on(winner.commit()).unwrap();
    let taken = cluster.world.now() - began;
    assert!(taken < Duration::from_millis(300), "{taken:?}");
    assert_eq!(cluster.block_on(loser.commit()), Err(transaction::Error::Conflict(key(1))));
    let heir = cluster.world.report(owner(&cluster)).unwrap();
    assert_eq!(heir.metric("checker_warm_takeovers_total"), Some(1));
}

#[test]
fn a_badly_starved_checker_is_relieved_at_once() {
    let (mut cluster, _) = busy_cluster();
    let (starved, began) = (owner(&cluster), cluster.world.now());
    while owner(&cluster) == starved {
        assert!(cluster.world.now() - began < Duration::from_millis(300));
        stall(&mut cluster, starved, 55);
        pass(&mut cluster, 2);
    }
}

#[test]
fn nothing_moves_among_hosts_that_all_stall() {
    for percent in [15, 40] {
        let ((mut cluster, _), mut dice) = (busy_cluster(), Dice::new(percent));
        let topology = cluster.topology();
        let mut hosts = Vec::from_iter(topology.nodes_in(Role::Checker).map(|node| (node, false, 0)));
        for millis in 0..30_000 {
            for (node, is_stalled, changes_at) in hosts.iter_mut().filter(|host| host.2 <= millis) {
                let stall = dice.between(1..=40);
                *is_stalled = !*is_stalled;
                *changes_at = millis + if *is_stalled { stall } else { stall * (100 - percent) / percent };
                cluster.world.pause(*node, *is_stalled);
            }
            pass(&mut cluster, 1);
        }
        assert_eq!(cluster.topology().generation, topology.generation, "at {percent}%");
    }
}
