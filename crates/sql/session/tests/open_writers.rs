//! `pg_locks` shows a writer for as long as a number that it has drawn may yet appear.

use std::time::Duration;

use futures_util::future::{Either, join, join3, select};
use protocol::{ClusterVersion, NodeId, NodeSpec, Role, Time, Topology};
use simulator::{Cluster, Disturbance, Effect};

use crate::support::{Connection, Transcript, World};

const SHOP: &str = "CREATE TABLE outbox (id bigserial PRIMARY KEY);
                    CREATE TABLE wallets (id int PRIMARY KEY, balance int); INSERT INTO wallets VALUES (1, 100)";
const WRITERS: &str =
    "SELECT count(*) FROM pg_locks WHERE relation = 'outbox'::regclass AND mode = 'RowExclusiveLock'";

#[test]
fn a_writer_is_shown_from_its_draw_until_its_commit_is_visible_even_if_it_is_run_again() {
    let mut world = World::new();
    let (mut rival, mut writer, mut poller) = (world.set_up(SHOP), world.connect(), world.connect());
    // The rival makes it lose at the update. Its second run sleeps again before it comes to the insert.
    let script = "SELECT balance, pg_sleep(0.3) IS NULL FROM wallets WHERE id = 1; INSERT INTO outbox DEFAULT VALUES RETURNING id;
                  SELECT pg_sleep(0.1) IS NULL; UPDATE wallets SET balance = balance * 2 WHERE id = 1";
    let interfere = async {
        rival.wait(100).await;
        rival.run("UPDATE wallets SET balance = 150 WHERE id = 1").await.unwrap();
    };
    let poll = async {
        poller.wait(350).await;
        let mut polls = 0;
        while poller.ask(WRITERS).await == "1" {
            polls += 1;
        }
        (polls, poller.ask("SELECT count(*) FROM outbox").await)
    };
    let (answer, (), (polls, messages)) = world.cluster.block_on(join3(writer.ask(script), interfere, poll));
    assert!(answer.starts_with("150"), "it has not been run again: {answer}");
    assert!(polls > 0);
    assert_eq!(messages, "1");
}

#[test]
fn open_writers_are_asked_for_only_once_every_gateway_knows_the_question() {
    let mut world = World::on(Cluster::start_at(ClusterVersion::V9));
    let _writer = world.set_up(&format!("{SHOP}; COMMIT; BEGIN; INSERT INTO outbox DEFAULT VALUES"));
    let mut poller = world.connect();
    assert_eq!(world.ask(&mut poller, WRITERS), "0");
    world.cluster.rearrange(|topology| topology.cluster_version = ClusterVersion::V10);
    let mut poller = world.connect();
    assert_eq!(world.ask(&mut poller, WRITERS), "1");
}

#[test]
fn nobody_is_told_that_a_silent_gateway_has_no_writers() {
    let mut world = World::new();
    let (writer, mut poller) = (world.set_up(SHOP), world.connect());
    world.ask(&mut poller, &format!("CREATE VIEW writers AS {WRITERS}"));
    let gateway = world.gateway_of(&writer);
    world.silent_gateways.borrow_mut().push(gateway);
    let questions = [
        WRITERS,
        "SELECT * FROM writers",
        "SELECT count(*) FROM (SELECT * FROM pg_locks) l WHERE NOT granted",
    ];
    assert_eq!(questions.map(|it| world.ask(&mut poller, it)), ["ERROR 40001", "ERROR 40001", "0"]);
    world.silent_gateways.borrow_mut().clear();
    assert_eq!(world.ask(&mut poller, WRITERS), "0");
}

#[test]
fn a_pipeline_takes_no_number_for_an_insert_that_has_not_begun() {
    let mut world = World::new();
    let mut writer = world.set_up(&format!("{SHOP}; CREATE TABLE lines (id serial PRIMARY KEY, note text)"));
    let mut other = world.connect();
    let (line, event) =
        ("INSERT INTO lines (note) VALUES (pg_sleep($1::int)::text)", "INSERT INTO outbox DEFAULT VALUES");
    let mut send = async |seconds: &str| {
        writer
            .pipeline(&[(line, &[seconds.to_owned()]), (event, &[])], &mut Transcript::default())
            .await
            .unwrap()
    };
    (0..3).for_each(|_| world.cluster.block_on(send("0")));
    let draw = async {
        other.wait(500).await;
        other.ask(&format!("{event} RETURNING id")).await
    };
    assert_eq!(world.cluster.block_on(join(send("1"), draw)).1, "4");
}

/// A writer's commit of the first id is on its way to a journal for another 130 ms, and its session is gone.
fn beside_forgotten_commit() -> (World, Connection) {
    let mut world = World::on(Cluster::start_adjusted(|settings| {
        settings.gateway.least_deadline = Duration::from_secs(1);
    }));
    let (mut other, mut writer) = (world.set_up(SHOP), world.connect());
    world.ask(&mut writer, "BEGIN; INSERT INTO outbox DEFAULT VALUES");
    world.ask(&mut other, "INSERT INTO outbox DEFAULT VALUES");
    hold_entries(&mut world, &writer, 150);
    let ended = world.cluster.block_on(select(Box::pin(writer.ask("COMMIT")), Box::pin(other.wait(20))));
    assert!(matches!(ended, Either::Right(_)), "it has committed already");
    drop(ended);
    (world, other)
}

/// Returns the time until which nothing gets from the writer's gateway to a journal.
fn hold_entries(world: &mut World, writer: &Connection, millis: u64) -> Time {
    let (from, to) =
        (vec![world.gateway_of(writer)], world.cluster.topology().nodes_in(Role::Journal).collect());
    let until = world.cluster.clock().now() + Duration::from_millis(millis);
    world.cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Hold, until });
    until
}

#[test]
fn a_writer_whose_session_is_gone_has_its_outcome_before_it_is_left_out() {
    let (mut world, mut poller) = beside_forgotten_commit();
    assert_eq!(world.ask(&mut poller, WRITERS), "0");
    assert_eq!(world.ask(&mut poller, "SELECT count(*) FROM outbox"), "2");
}

#[test]
fn a_concurrent_build_misses_no_commit_whose_session_is_gone() {
    let (mut world, mut builder) = beside_forgotten_commit();
    assert_eq!(
        world.ask(&mut builder, "CREATE INDEX CONCURRENTLY negated ON outbox ((-id))"),
        "CREATE INDEX"
    );
    let search = "SELECT id FROM outbox WHERE -id = -1";
    assert!(world.ask(&mut builder, &format!("EXPLAIN {search}")).contains("negated"));
    assert_eq!(world.ask(&mut builder, search), "1");
}

const GATEWAY: NodeId = NodeId(9000);

/// All connections are to `GATEWAY`.
fn world_with_gateway() -> World {
    let mut world = World::on(Cluster::start_adjusted(|settings| {
        settings.gateway.least_deadline = Duration::from_secs(1);
        settings.gateway.subscriber.host = Some(GATEWAY);
    }));
    world.cluster.rearrange(|topology| {
        let spec = topology.nodes.values().next().unwrap().clone();
        topology.nodes.insert(GATEWAY, NodeSpec { role: Role::Gateway, ..spec });
    });
    world
}

/// One connection's entry is on its way during the `change`, and fails. Returns another whose insert is open.
fn beside_change_of_gateway(change: impl FnOnce(&mut Topology)) -> (World, Connection) {
    let mut world = world_with_gateway();
    let (mut idle, mut committing) = (world.set_up(SHOP), world.connect());
    for writer in [&mut idle, &mut committing] {
        world.ask(writer, "BEGIN; INSERT INTO outbox DEFAULT VALUES");
    }
    let until = hold_entries(&mut world, &committing, 200);
    let mut commit = Box::pin(committing.ask("COMMIT"));
    world.cluster.block_on(select(&mut commit, Box::pin(idle.wait(20))));
    world.cluster.rearrange(change);
    assert!(world.cluster.clock().now() < until, "its entry has arrived before the change");
    assert_eq!(world.cluster.block_on(commit), "ERROR 40001");
    assert_eq!(
        world.cluster.block_on(idle.database.gateways_that_may_commit()).map(|it| it.contains(&GATEWAY)),
        Ok(false)
    );
    (world, idle)
}

#[test]
fn a_gateway_that_has_left_the_cluster_commits_nothing() {
    let (mut world, mut idle) = beside_change_of_gateway(|topology| drop(topology.nodes.remove(&GATEWAY)));
    assert_eq!(world.ask(&mut idle, "COMMIT"), "ERROR 40001");
    assert_eq!(world.ask(&mut idle, "SELECT count(*) FROM outbox"), "0");
}

#[test]
fn a_gateway_that_was_absent_commits_only_what_begins_after_its_return() {
    let (mut world, mut idle) =
        beside_change_of_gateway(|topology| _ = topology.absent_gateways.insert(GATEWAY));
    world.cluster.block_on(select(Box::pin(idle.database.clone().stay_present()), Box::pin(idle.wait(500))));
    assert_eq!(world.ask(&mut idle, "COMMIT"), "ERROR 40001");
    assert_eq!(world.ask(&mut idle, "INSERT INTO outbox DEFAULT VALUES"), "INSERT 0 1");
    assert_eq!(world.ask(&mut idle, "SELECT count(*) FROM outbox"), "1");
}

#[test]
fn a_retry_uses_no_number_from_before_its_gateways_absence() {
    let reserve = "SELECT setval('outbox_id_seq', nextval('outbox_id_seq') + 9);";
    for (reservation, is_retried) in [("", true), (reserve, false)] {
        let mut world = world_with_gateway();
        let (mut writer, mut other) = (world.set_up(SHOP), world.connect());
        let query = format!("INSERT INTO outbox DEFAULT VALUES; {reservation} SELECT pg_sleep(3)");
        let mut writing = Box::pin(writer.ask(&query));
        world.cluster.block_on(select(&mut writing, Box::pin(other.wait(500))));
        world.cluster.rearrange(|topology| _ = topology.absent_gateways.insert(GATEWAY));
        world
            .cluster
            .block_on(select(Box::pin(other.database.clone().stay_present()), Box::pin(other.wait(500))));
        let answer = world.cluster.block_on(writing);
        assert_eq!(answer != "ERROR 40001", is_retried, "{query}: {answer}");
        assert_eq!(world.ask(&mut other, "SELECT count(*) FROM outbox WHERE id = 1"), "0", "{query}");
    }
}
