//! One client cannot hurt the others. `scripts/hostile-statements` tries far more, and also judges how soon each ends.

use crate::harness::*;
use std::time::{Duration, Instant};
use tempfile::tempdir;

const SHAPE: &str = "--gateways 1 --journals 1 --subscribers 3";

/// The SQLSTATE with which a script fails.
async fn failure(connection: &mut client::Connection, script: &str) -> String {
    connection.run(script).await.map_or_else(|error| error.code().to_owned(), |_| "none".to_owned())
}

async fn connect(cluster: &Cluster) -> client::Connection {
    client::Connection::open(&cluster.urls[0].parse().unwrap()).await.unwrap()
}

#[test]
fn hostile_statements_and_bugs_cost_only_their_own_session() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SHAPE);
    let (url, pids) = (&cluster.urls[0], cluster.pids());
    let nested = |depth| format!("{}g{}", "row(".repeat(depth), ")".repeat(depth));
    let chained: String = (1..30_000).map(|n| format!(", c{n} AS (SELECT v FROM c{})", n - 1)).collect();
    let many = |word| [word; 50_000].join(",");
    let (timeout, memory) = ("SET statement_timeout = 100", "SET statement_memory_limit = '32MB'");
    // Left alone, each of those with a timeout would take hours.
    let stories = [
        (timeout, "SELECT regexp_replace(repeat('a', 20000000), 'a*b|a', '', 'g')", "57014"),
        (timeout, "SELECT repeat('a', 4000000) LIKE '%' || repeat('a', 2000000) || 'b'", "57014"),
        (timeout, "SELECT count(md5(repeat('x', 20000000 + g))) FROM generate_series(1, 400000) g", "57014"),
        (
            timeout,
            "WITH RECURSIVE r(v) AS (SELECT row(1) UNION SELECT row(v, v) FROM r) SELECT count(*) FROM r",
            "57014",
        ),
        // The limit is long enough for the statement to be parsed.
        (
            "SET statement_timeout = 1500",
            &format!("GRANT USAGE ON SCHEMA {} TO {}", many("public"), many("public")),
            "57014",
        ),
        (memory, "WITH RECURSIVE r(v) AS (SELECT row(1) UNION ALL SELECT row(v, v) FROM r) TABLE r", "53200"),
        (memory, "SELECT cardinality(string_to_array(repeat('a', 5000000), NULL))", "53200"),
        (memory, "SELECT ('[' || repeat('1,', 3000000) || '1]')::jsonb IS NULL", "53200"),
        (memory, &format!("SELECT {}::text FROM generate_series(1, 2) g", nested(64)), "53200"),
        (memory, &format!("WITH c0 AS (SELECT 1 v){chained} TABLE c29999"), "53200"),
        (memory, &format!("SELECT {} FROM generate_series(1, 2) g ORDER BY 1 OFFSET 2", nested(64)), "none"),
        (
            memory,
            "WITH RECURSIVE r(v) AS (SELECT row(1) UNION ALL SELECT row(v) FROM r) SELECT count(*) FROM r",
            "54001",
        ),
        (memory, &format!("SELECT 1 {}", "/*".repeat(1_000_000)), "54001"),
        (memory, "SELECT 'a' ~ repeat('a.', 1000000)", "2201B"),
    ];
    runtime::block_on(async {
        let mut connection = connect(&cluster).await;
        for (setting, statement, expected) in stories {
            connection.run(&format!("RESET ALL; {setting}")).await.unwrap();
            assert_eq!(failure(&mut connection, statement).await, expected, "{statement:.100}");
        }
        connection.run("RESET ALL; BEGIN; CREATE TABLE kept (n int)").await.unwrap();
        psql(url, "SELECT ledgerline_force_panic()").fails_with("FATAL:  XX000");
        connection.run("COMMIT").await.unwrap();
    });
    assert_eq!(query(url, "SELECT count(*) FROM kept"), "0");
    assert_eq!(cluster.pids(), pids);
}

#[test]
fn a_gateway_that_is_short_of_memory_refuses_those_who_hold_it() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), &format!("{SHAPE} --gateway-memory 256"));
    runtime::block_on(async {
        let (mut hoarder, mut bystander) = (connect(&cluster).await, connect(&cluster).await);
        // What these transactions allocate is freed by the commit path, and must not be held against their session.
        bystander.run("CREATE TABLE orders (note text)").await.unwrap();
        for _ in 0..40 {
            bystander.run("INSERT INTO orders VALUES (repeat('x', 200000))").await.unwrap();
        }
        assert_eq!(failure(&mut hoarder, "SELECT length(repeat('x', 200000000))").await, "53200");
        // None of these statements is large, but together they would come to 400 MB.
        let mut outcome = String::new();
        for number in 0..1000 {
            let hoard = format!("DECLARE c{number} CURSOR WITH HOLD FOR SELECT repeat('x', 400000)");
            outcome = failure(&mut hoarder, &hoard).await;
            if outcome != "none" {
                break;
            }
        }
        assert_eq!(outcome, "53200");
        assert_eq!(failure(&mut bystander, "SELECT count(*) FROM generate_series(1, 100000)").await, "none");
        let long_message = format!("SELECT 1{}", " ".repeat(20 << 20));
        assert_eq!(failure(&mut bystander, &long_message).await, "53200");
        assert_eq!(failure(&mut bystander, "SELECT 1").await, "none");
        hoarder.run("CLOSE ALL").await.unwrap();
        assert_eq!(failure(&mut hoarder, "SELECT length(repeat('x', 3000000))").await, "none");
        // A large statement must also wait until the allocator has given the memory back.
        let give_up_at = Instant::now() + TIMEOUT;
        while failure(&mut hoarder, "SELECT length(repeat('x', 20000000))").await != "none" {
            assert!(Instant::now() < give_up_at, "a large statement is still refused");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        for number in 0..1000 {
            outcome =
                failure(&mut hoarder, &format!("PREPARE p{number} AS SELECT repeat('x', 400000)")).await;
            if outcome != "none" {
                break;
            }
        }
        assert_eq!(outcome, "53200");
        assert_eq!(failure(&mut bystander, "INSERT INTO orders VALUES ('small')").await, "none");
    });
}
