//! What statements cost, in simulated time.

mod support;

use futures_util::future::{join_all, select};
use std::collections::BTreeSet;
use std::pin::pin;
use support::{Connection, World};

#[test]
fn a_sequence_that_is_busy_only_across_the_cluster_is_taken_in_blocks() {
    let mut world = World::new();
    world.set_up("CREATE SEQUENCE s");
    let mut gateways: Vec<Connection> = (0..8).map(|_| world.connect()).collect();
    let clock = world.cluster.clock();
    let draw = async |(number, gateway): (u64, &mut Connection)| {
        let (mut values, mut waits) = (Vec::new(), 0);
        gateway.wait(80 * number).await;
        for _ in 0..10 {
            gateway.ask("BEGIN; SELECT 1").await;
            let began = clock.now();
            values.push(gateway.ask("SELECT nextval('s')").await);
            waits += usize::from(clock.now() > began);
            gateway.ask("COMMIT").await;
            gateway.wait(640).await;
        }
        (values, waits)
    };
    let (values, waits): (Vec<_>, Vec<_>) =
        world.cluster.block_on(join_all((0..).zip(&mut gateways).map(draw))).into_iter().unzip();
    assert_eq!(values.into_iter().flatten().collect::<BTreeSet<_>>().len(), 80);
    assert!(
        waits.iter().sum::<usize>() <= 16 + 8,
        "of ten values each, these many were waited for: {waits:?}"
    );
}

#[test]
fn a_busy_sequence_is_restocked_before_it_runs_out() {
    let mut world = World::new();
    let mut gateway = world.set_up("CREATE SEQUENCE s");
    let (clock, upkeep) = (world.cluster.clock(), gateway.engine.clone().tidy());
    let draw = async {
        gateway.ask("BEGIN").await;
        for expected in 1..=400 {
            let began = clock.now();
            assert_eq!(gateway.ask("SELECT nextval('s')").await, expected.to_string());
            assert!(expected <= 20 || clock.now() == began, "value {expected} was waited for");
            gateway.wait(50).await;
        }
        gateway.ask("SELECT setval('s', 1000)").await;
        gateway.wait(50).await;
        assert_eq!(gateway.ask("SELECT nextval('s')").await, "1001");
    };
    world.cluster.block_on(select(pin!(draw), pin!(upkeep)));
}
