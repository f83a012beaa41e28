//! A read waits for two seconds in all, whatever it waits for.

mod support;

use std::time::Duration;

use futures_util::future::join_all;
use protocol::Role;
use support::World;

#[test]
fn sessions_that_queue_for_the_catalog_do_not_each_wait_afresh() {
    let mut world = World::new();
    world.set_up("CREATE TABLE t (a int PRIMARY KEY)");
    let first = world.connect();
    let connections = [first.neighbour(), first.neighbour(), first];
    world.cluster.pause(Role::Storage);

    let clock = world.cluster.clock();
    let reads = connections.into_iter().zip(0..).map(async |(mut connection, place)| {
        connection.wait(300 * place).await;
        let began = clock.now();
        (connection.ask("SELECT * FROM t").await, clock.now() - began)
    });
    for (answer, waited) in world.cluster.block_on(join_all(reads)) {
        assert_eq!(answer, "ERROR 40001");
        assert!(waited <= Duration::from_secs(2), "it waited {waited:?}");
    }
}
