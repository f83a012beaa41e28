//! `pg_locks` shows a writer for as long as a number that it has drawn may yet appear.

use futures_util::future::join3;
use protocol::ClusterVersion;
use simulator::Cluster;

use crate::support::World;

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
