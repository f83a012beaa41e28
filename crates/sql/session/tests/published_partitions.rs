//! What `pgoutput` sends of partitioned and filtered tables.

use crate::support::{Transcript, World};

const ORDERS: &str = "CREATE TABLE orders (fan text PRIMARY KEY, card text) PARTITION BY RANGE (fan);
    CREATE TABLE early PARTITION OF orders FOR VALUES FROM ('a') TO ('m'); CREATE TABLE late PARTITION OF orders DEFAULT";
const VIA_ROOT: &str = "WITH (publish_via_partition_root)";

/// The changes that a publication `of` some tables sends for `script`: each one's letter, and the words in its rows.
fn sent(of: &str, script: &str) -> String {
    let mut world = World::new();
    let mut writer = world.set_up(&format!("{ORDERS}; CREATE PUBLICATION p FOR {of}"));
    for statement in ["SELECT pg_create_logical_replication_slot('s', 'pgoutput')", script] {
        assert!(!world.ask(&mut writer, statement).contains("ERROR"), "{statement}");
    }
    let mut consumer = world.connect_for_replication();
    let end = world.ask(&mut consumer, "SELECT pg_current_wal_lsn()");
    let mut transcript = Transcript::consuming_until(end.parse().unwrap());
    let start = "START_REPLICATION SLOT s LOGICAL 0/0 (proto_version '1', publication_names 'p')";
    world.cluster.block_on(consumer.session.replicate(start, &mut transcript)).unwrap();
    let change = |message: &String| {
        let words = message.split(|it: char| !it.is_ascii_lowercase()).filter(|word| word.len() > 2);
        // Each value is announced by a `t` or an `n`, which sticks to the one before.
        format!(
            "{} {}",
            &message[..1],
            Vec::from_iter(words.map(|it| it.trim_end_matches(['t', 'n']))).join(" ")
        )
    };
    Vec::from_iter(transcript.lines.iter().filter(|it| it.starts_with(['I', 'U', 'D'])).map(change))
        .join(", ")
}

#[test]
fn a_change_goes_by_the_root_and_the_publication_of_its_moment() {
    let insert = "INSERT INTO orders VALUES ('ada', 'visa')";
    let renamed = format!("{insert}; ALTER TABLE orders RENAME card TO payment");
    assert_eq!(sent(&format!("TABLE orders {VIA_ROOT}"), &renamed), "I ada visa");
    assert_eq!(
        sent(&format!("TABLE orders (fan) {VIA_ROOT}"), &format!("{insert}; DROP TABLE orders")),
        "I ada"
    );
    let detached =
        format!("{insert}; ALTER TABLE orders DETACH PARTITION early; ALTER PUBLICATION p DROP TABLE orders");
    assert_eq!(sent("TABLE orders", &detached), "I ada visa");
}

#[test]
fn an_update_has_its_old_row_if_the_root_or_the_partition_has_a_full_identity() {
    for table in ["orders", "early"] {
        let script = format!(
            "ALTER TABLE {table} REPLICA IDENTITY FULL; INSERT INTO orders VALUES ('ada', 'visa'); UPDATE orders SET card = 'amex'"
        );
        assert_eq!(sent(&format!("TABLE orders {VIA_ROOT}"), &script), "I ada visa, U ada visa ada amex");
    }
}

#[test]
fn a_statements_rows_keep_their_order_across_partitions() {
    let script = "INSERT INTO orders VALUES ('ada'), ('zoe'), ('bob'); DELETE FROM orders WHERE fan = 'bob';
        UPDATE orders SET fan = CASE fan WHEN 'ada' THEN 'sue' ELSE 'eve' END";
    assert_eq!(sent("TABLE orders", script), "I ada, I zoe, I bob, D bob, D ada, I sue, D zoe, I eve");
}

#[test]
fn a_cascade_is_refused_if_a_consumer_could_not_follow_it() {
    let mut world = World::new();
    let mut writer = world.set_up(
        "CREATE TABLE fans (id int PRIMARY KEY); CREATE TABLE seats (id int PRIMARY KEY, fan int REFERENCES fans ON DELETE CASCADE);
         INSERT INTO fans VALUES (1), (2); INSERT INTO seats VALUES (1, 1); CREATE PUBLICATION p FOR TABLE seats (fan)",
    );
    assert_eq!(world.ask(&mut writer, "DELETE FROM fans WHERE id = 1"), "ERROR 42P10");
    assert_eq!(world.ask(&mut writer, "DELETE FROM fans WHERE id = 2"), "DELETE 1");
}
