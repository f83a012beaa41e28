//! Stock consumers of logical replication: a PostgreSQL subscriber, and `pg_recvlogical`.

use crate::harness::*;
use crate::peer::Postgres;
use rustix::process::Signal;
use std::process::Command;
use tempfile::tempdir;

/// Subscribes `postgres` to all tables, at whichever gateway answers, and waits for the first copy.
fn subscribe(postgres: &Postgres, cluster: &Cluster, options: &str) {
    query(&cluster.urls[0], "CREATE PUBLICATION everything FOR ALL TABLES");
    let gateways: Vec<_> =
        cluster.urls.iter().map(|url| url.parse::<client::Url>().unwrap().to_string()).collect();
    let url = format!("postgres://ledgerline@{}/ledgerline", gateways.join(","));
    query(
        &postgres.url,
        &format!("CREATE SUBSCRIPTION shop CONNECTION '{url}' PUBLICATION everything {options}"),
    );
    let is_ready =
        || query(&postgres.url, "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel") == "t";
    eventually("the first copy", || is_ready().then_some(()));
}

#[test]
fn a_subscriber_follows_a_sale_through_the_loss_of_each_role() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::stocked(directory.path(), SMALL);
    let sale = Sale::start(&cluster.urls);
    query(&postgres.url, &std::fs::read_to_string(onsale("schema.sql")).unwrap());
    subscribe(&postgres, &cluster, "");
    for role in ["gateway", "checker", "journal", "sequencer", "router", "storage"] {
        let in_role = cluster.processes().into_iter().filter(|process| process["role"] == role);
        // Both gateways go, so that one of them is the subscriber's.
        let victims = in_role.filter(|it| it["leader"] == true || !["journal", "sequencer"].contains(&role));
        for pid in victims.take(if role == "gateway" { 2 } else { 1 }).map(|process| process["pid"].clone()) {
            signal(&pid, Signal::KILL);
            eventually("a restart", || (!cluster.pids().contains(&pid)).then_some(()));
        }
        sale.sell_more();
        let newest = sale.acknowledged().pop().unwrap();
        eventually("the subscriber to catch up", || {
            audit(&postgres.url);
            (query(&postgres.url, &format!("SELECT count(*) FROM orders WHERE order_id = {newest}")) == "1")
                .then_some(())
        });
    }
    sale.finish();
    await_same_rows([&cluster.urls[0], &postgres.url], &["wallets", "inventory", "seats", "orders"]);
    query(&postgres.url, "DROP SUBSCRIPTION shop");
    let has_no_slot = || query(&cluster.urls[0], "SELECT count(*) FROM pg_replication_slots") == "0";
    eventually("the slots to go", || has_no_slot().then_some(()));
}

const AWKWARD_TABLES: &str = "
    CREATE TYPE mood AS ENUM ('calm', 'keen');
    CREATE TABLE fans (id int PRIMARY KEY, name text UNIQUE, mood mood, tags text[], seen timestamptz, details jsonb,
                       credit numeric(8, 2) DEFAULT 0, twice numeric GENERATED ALWAYS AS (2 * credit) STORED);
    CREATE TYPE seat AS (block text, place int);
    CREATE DOMAIN rating AS int CHECK (VALUE < 6);
    CREATE TABLE notes (body text, stars rating, seat seat DEFAULT ROW('a \"b\"', 1), flags varbit DEFAULT '101');
    CREATE TABLE archive (id int PRIMARY KEY, filler text)";

#[test]
fn a_subscriber_ends_equal_after_transactions_that_are_awkward_to_publish() {
    let (directory, postgres) = (tempdir().unwrap(), Postgres::for_replication());
    let cluster = Cluster::up(directory.path(), SMALL);
    let sides = [cluster.urls[1].as_str(), &postgres.url];
    sides.iter().for_each(|url| _ = query(url, AWKWARD_TABLES));
    let mut bystander = Command::new("psql");
    bystander.args([sides[0], "-qc", "CREATE TEMP TABLE own AS SELECT 1 AS n", "-c", "SELECT pg_sleep(600)"]);
    let _bystander = Process(bystander.spawn().unwrap());
    eventually("a temporary table", || {
        (query(sides[0], "SELECT count(*) FROM pg_class WHERE relname = 'own'") == "1").then_some(())
    });
    subscribe(&postgres, &cluster, "");
    let load = "INSERT INTO archive SELECT n, repeat('x', 100) FROM generate_series(1, 20000) n";
    let rewrite = "ALTER TABLE archive ALTER filler TYPE text USING filler || '!'";
    let steps = [
        "INSERT INTO fans SELECT n, 'fan ' || n, 'calm', ARRAY['a,b', NULL], now(), '{\"a\": [1]}' FROM generate_series(1, 9) n",
        "UPDATE fans SET credit = credit + 1.5",
        // The two rows' last states alone would not get the subscriber's unique index from one state to the other.
        "UPDATE fans SET name = NULL WHERE id = 1; UPDATE fans SET name = 'fan 1' WHERE id = 2; UPDATE fans SET name = 'fan 2' WHERE id = 1",
        "UPDATE fans SET id = id + 1",
        "DELETE FROM fans WHERE id = 5; INSERT INTO fans (id, name) VALUES (0, 'fan 4'), (99, 'gone'); DELETE FROM fans WHERE id = 99",
        "UPDATE fans SET name = repeat('long ', 400), details = to_jsonb(repeat('x', 300000)) WHERE id = 3",
        "INSERT INTO notes VALUES ('same', 1), ('same', 1), (NULL, 2); ",
        "UPDATE notes SET stars = 3 WHERE body IS NULL; DELETE FROM notes WHERE stars = 1; INSERT INTO notes VALUES ('same', 1)",
        &format!(
            "TRUNCATE archive; {load}; DELETE FROM archive WHERE id < 10; UPDATE archive SET filler = '' WHERE id = 10"
        ),
        rewrite,
        "UPDATE archive SET filler = filler || '?' WHERE id < 20",
        "TRUNCATE archive, notes; INSERT INTO notes VALUES ('after', 0)",
    ];
    for step in steps {
        query(sides[0], step);
        // As between two PostgreSQL servers, a change of schema is made on each side.
        if step == rewrite {
            query(sides[1], step);
        }
        await_same_rows(sides, &["fans", "notes", "archive"]);
    }
    let swap = "UPDATE fans SET name = CASE name WHEN 'fan 6' THEN 'fan 7' ELSE 'fan 6' END WHERE name IN ('fan 6', 'fan 7')";
    for url in sides {
        assert!(retrying(&mut psql(url, swap)).unwrap_err().contains("23505"));
    }
    query(sides[1], "ALTER SUBSCRIPTION shop SET (binary = true)");
    for change in ["ALTER TYPE mood ADD VALUE 'wild'", "ALTER TABLE fans ADD shoe int, DROP tags"] {
        sides.iter().rev().for_each(|url| _ = query(url, change));
    }
    query(sides[0], "UPDATE fans SET mood = 'wild', shoe = id; INSERT INTO notes VALUES ('binary', 5)");
    await_same_rows(sides, &["fans", "notes"]);
}

#[test]
fn pg_recvlogical_resumes_at_another_gateway_from_what_it_confirmed() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SMALL);
    let recvlogical = |gateway: usize, options: &str| {
        let mut command = Command::new("pg_recvlogical");
        command.args(["--no-loop", "--slot=log", "-d", &cluster.urls[gateway]]).args(options.split(' '));
        command
    };
    let read = |gateway| {
        let end = query(&cluster.urls[0], "SELECT pg_current_wal_lsn()");
        recvlogical(gateway, &format!("--start --file=- -o include-xids=0 --endpos={end}")).succeeds()
    };
    query(&cluster.urls[0], "CREATE TABLE stock (id int PRIMARY KEY, name text, remaining int)");
    recvlogical(0, "--create-slot").succeeds();
    recvlogical(1, "--create-slot").fails_with("already exists");
    query(&cluster.urls[0], "INSERT INTO stock VALUES (1, 'it''s', 10)");
    assert_eq!(
        read(0),
        "BEGIN\ntable public.stock: INSERT: id[integer]:1 name[text]:'it''s' remaining[integer]:10\nCOMMIT"
    );
    query(&cluster.urls[0], "UPDATE stock SET remaining = remaining - 3");
    query(&cluster.urls[0], "DELETE FROM stock");
    let update = "table public.stock: UPDATE: id[integer]:1 name[text]:'it''s' remaining[integer]:7";
    assert_eq!(
        read(1),
        format!("BEGIN\n{update}\nCOMMIT\nBEGIN\ntable public.stock: DELETE: id[integer]:1\nCOMMIT")
    );

    let consumer = Process(recvlogical(0, "--start --file=/dev/null").spawn().unwrap());
    let is_streaming = || query(&cluster.urls[1], "SELECT state FROM pg_stat_replication") == "streaming";
    eventually("the stream to begin", || is_streaming().then_some(()));
    recvlogical(1, "--start --file=-").fails_with("is active for PID");
    recvlogical(1, "--drop-slot").fails_with("is active for PID");
    drop(consumer);
    eventually("the slot to be free", || recvlogical(1, "--drop-slot").outcome().ok());
    recvlogical(0, "--start --file=-").fails_with("does not exist");
}
