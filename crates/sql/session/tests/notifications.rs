//! LISTEN and NOTIFY, between sessions on different gateways.

use crate::support::{Connection, World};
use futures_util::future::join_all;

/// What has come to a session by the end of its next statement, as `channel=payload`.
fn heard(world: &mut World, listener: &mut Connection) -> String {
    world.ask(listener, "SELECT 1");
    let notifications = std::iter::from_fn(|| listener.session.take_notification().unwrap());
    notifications.map(|it| format!("{}={}", it.channel, it.payload)).collect::<Vec<_>>().join(" ")
}

#[test]
fn only_what_commits_is_heard_once_and_in_order() {
    let mut world = World::new();
    let (mut listener, mut sender) = (world.set_up("NOTIFY a, 'early'"), world.connect());
    world.ask(&mut listener, "LISTEN a; LISTEN b");
    world.ask(
        &mut sender,
        "BEGIN; NOTIFY b, '2'; SAVEPOINT s; NOTIFY a, 'undone'; NOTIFY a, '1'; ROLLBACK TO s",
    );
    world.ask(
        &mut sender,
        "SELECT pg_notify('a', n::text) FROM generate_series(3, 1, -1) n; NOTIFY b, '2'; NOTIFY c",
    );
    assert_eq!(heard(&mut world, &mut listener), "");
    world.ask(&mut sender, "COMMIT; BEGIN; NOTIFY a, 'rolled back'; ROLLBACK");
    world.ask(&mut sender, "BEGIN READ ONLY; SELECT pg_notify('b', NULL); NOTIFY b, '2'; COMMIT");
    assert_eq!(heard(&mut world, &mut listener), "b=2 a=3 a=2 a=1 b= b=2");
}

#[test]
fn a_serializable_reader_may_notify() {
    let mut world = World::new();
    let (mut listener, mut sender) = (world.set_up("CREATE TABLE t (id int PRIMARY KEY)"), world.connect());
    world.ask(&mut listener, "LISTEN a");
    world.ask(&mut sender, "BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; TABLE t");
    world.ask(&mut sender, "NOTIFY a, '1'");
    assert_eq!(world.ask(&mut sender, "COMMIT"), "COMMIT");
    assert_eq!(heard(&mut world, &mut listener), "a=1");
}

#[test]
fn listening_changes_with_a_commit_and_nothing_comes_within_a_transaction() {
    let mut world = World::new();
    let (mut listener, mut sender) = (world.connect(), world.connect());
    world.ask(
        &mut listener,
        "BEGIN; LISTEN lost; ROLLBACK; BEGIN; NOTIFY a, 'own'; LISTEN a; LISTEN b; COMMIT",
    );
    assert_eq!(listener.session.take_notification().unwrap().unwrap().payload, "own");
    assert_eq!(
        world.ask(&mut listener, "BEGIN; UNLISTEN b; SELECT pg_listening_channels()"),
        "BEGIN; UNLISTEN; pg_listening_channels:text; a; b"
    );
    world.ask(&mut sender, "NOTIFY lost; NOTIFY a; NOTIFY b");
    assert_eq!(heard(&mut world, &mut listener), "");
    world.ask(&mut listener, "COMMIT");
    assert_eq!(heard(&mut world, &mut listener), "a=");
    world.ask(&mut listener, "DISCARD ALL");
    assert!(!listener.session.is_listening());
}

#[test]
fn a_trigger_notifies_its_own_database_only() {
    let mut world = World::new();
    let mut sender = world.set_up(
        "CREATE TABLE jobs (id int PRIMARY KEY);
         CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS
           $$ BEGIN PERFORM pg_notify('jobs', NEW.id::text); NOTIFY jobs; RETURN NEW; END $$;
         CREATE TRIGGER announce AFTER INSERT ON jobs FOR EACH ROW EXECUTE FUNCTION announce()",
    );
    world.ask(&mut sender, "CREATE DATABASE other");
    let mut listeners = [world.connect(), world.connect_to("other", "ledgerline").unwrap()];
    listeners.iter_mut().for_each(|listener| _ = world.ask(listener, "LISTEN jobs"));
    world.ask(&mut sender, "INSERT INTO jobs VALUES (1), (2)");
    assert_eq!(world.ask(&mut sender, "INSERT INTO jobs VALUES (3), (1)"), "ERROR 23505");
    assert_eq!(listeners.each_mut().map(|listener| heard(&mut world, listener)), ["jobs=1 jobs= jobs=2", ""]);
}

#[test]
fn payloads_and_channels_have_postgresqls_limits() {
    let mut world = World::new();
    let mut session = world.set_up("LISTEN a");
    assert_eq!(world.ask(&mut session, "SELECT pg_notify('a', repeat('x', 8000))"), "ERROR 22023");
    assert_eq!(world.ask(&mut session, "SELECT pg_notify('', '')"), "ERROR 22023");
    world.ask(&mut session, "SELECT pg_notify('a', repeat('x', 7999))");
    assert_eq!(heard(&mut world, &mut session).len(), 2 + 7999);
}

#[test]
fn nothing_is_missed_or_repeated_while_routers_restart() {
    let mut world = World::new();
    let (mut listener, mut sender) = (world.set_up("LISTEN a"), world.connect());
    for number in 1..=3 {
        assert_eq!(world.ask(&mut sender, &format!("NOTIFY a, '{number}'")), "NOTIFY");
        world.cluster.restart(protocol::Role::Router);
        world.cluster.block_on(sender.wait(1000));
    }
    assert_eq!(heard(&mut world, &mut listener), "a=1 a=2 a=3");
}

#[test]
fn commits_that_share_an_epoch_are_heard_and_published_in_the_order_in_which_they_were_applied() {
    let mut world = World::new();
    let mut listener = world.set_up(
        "CREATE TABLE sold (id int PRIMARY KEY, n int); INSERT INTO sold VALUES (1, 0); CREATE TABLE orders (id int PRIMARY KEY); LISTEN a",
    );
    world.ask(&mut listener, "SELECT pg_create_logical_replication_slot('s', 'test_decoding')");
    let mut sellers = [(); 8].map(|()| world.connect());
    for round in 0..10 {
        // The sellers commit in the opposite order to that in which they began. Half of them share no row with anybody.
        for (order, seller) in (round * 8..).zip(&mut sellers) {
            let count = if order % 2 == 0 { "UPDATE sold SET n = n + 1 WHERE id = 1;" } else { "" };
            world.ask(
                seller,
                &format!("BEGIN; INSERT INTO orders VALUES ({order}); {count} NOTIFY a, '{order}'"),
            );
        }
        world.cluster.block_on(join_all(sellers.iter_mut().rev().map(|seller| seller.ask("COMMIT"))));
    }
    let sent = crate::replication::consume(&mut world).unwrap();
    let orders = Vec::from_iter(
        sent.iter().filter_map(|line| Some(format!("a={}", line.strip_prefix("orders: INSERT: id:")?))),
    );
    assert_eq!((orders.len(), heard(&mut world, &mut listener)), (80, orders.join(" ")));
}
