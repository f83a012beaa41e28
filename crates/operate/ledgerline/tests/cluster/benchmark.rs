//! `ledgerline bench`, and whether it notices a database that cheats.

use crate::harness::{Cluster, Outcome, SMALL, ledgerline, query};
use crate::peer::Postgres;

const LOAD: &str = "bench load --accounts 3000 --events 3";

#[test]
fn every_scenario_runs_and_no_seat_is_sold_twice() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SMALL);
    let bench = |line: &str| {
        ledgerline(&format!("bench {line} --timeout 120 --connections 16")).args(&cluster.urls).succeeds()
    };
    ledgerline(&format!("{LOAD} --history 25000")).args(&cluster.urls).succeeds();
    // As if the load had been interrupted before its last batch.
    let last_batch = "SELECT order_id FROM orders ORDER BY order_id DESC LIMIT 7000";
    query(&cluster.urls[0], &format!("DELETE FROM orders WHERE order_id IN ({last_batch})"));
    ledgerline("bench audit").args(&cluster.urls).fails_with("only 18000 of 25000 past orders");
    let resumed = ledgerline(&format!("{LOAD} --history 25000 --resume")).args(&cluster.urls).succeeds();
    assert!(resumed.contains("Loaded 7000 rows"), "{resumed}");
    assert!(ledgerline("bench audit").args(&cluster.urls).succeeds().contains("clean: 25000 orders"));
    bench("peak --rate 20 --ramp-to 40 --steps 2 --seconds 1 --warm-up 0");
    bench("hot --seconds 1 --warm-up 0");
    bench("best-available --seats 200");
    assert!(bench("rush --fans 800 --seats 60 --seconds 2").contains("60 of 60"));
    cluster.audit();
}

#[test]
fn parts_meet_in_the_database_and_one_that_never_comes_is_named() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SMALL);
    let part = |line: &str, part: &str| {
        let mut command = ledgerline(&format!("{line} --part {part}"));
        command.args(&cluster.urls);
        command
    };
    let together = |line: &str| {
        std::thread::scope(|scope| {
            let others = ["1/3", "2/3"].map(|other| scope.spawn(move || part(line, other).succeeds()));
            let result = part(line, "0/3").succeeds();
            assert!(others.into_iter().all(|other| other.join().unwrap().is_empty()));
            result
        })
    };
    together(LOAD);
    let sale = "bench cold --seconds 1 --warm-up 0 --timeout 120 --connections 4";
    let result = together(&format!("{sale} --rate 30,60"));
    assert!(
        result.contains("90 commits found") && result.contains("clean: 90 orders, 180 of 150000"),
        "{result}"
    );
    // A second run goes on where each part left off, so it finds no seat taken.
    assert!(together(&format!("{sale} --rate 90")).contains("clean: 180 orders"));
    part(&format!("{sale} --rate 30 --patience 1"), "0/2").fails_with("part 1 is MISSING");
}

#[test]
fn the_audit_finds_each_kind_of_damage() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SMALL);
    let sql = |text: &str| query(&cluster.urls[0], text);
    let mut audit = ledgerline("bench audit --connections 3");
    audit.args(&cluster.urls);
    ledgerline(LOAD).args(&cluster.urls).succeeds();
    sql("UPDATE seats SET order_id = 1 WHERE event_id = 1 AND seat_no < 2;
         INSERT INTO orders VALUES (1, 2500, 1, 2, 50000, 'paid');
         UPDATE wallets SET balance = balance - 50000 WHERE account_id = 2500;
         UPDATE inventory SET remaining = remaining - 2 WHERE event_id = 1");
    for (damage, repair, finding) in [
        // The sums stay right in the first two: only the wrong party has the money, or the seat.
        ("orders SET account_id = 2501", "orders SET account_id = 2500", "wallets disagree with orders"),
        (
            "seats SET order_id = 2 WHERE event_id = 1 AND seat_no = 1",
            "seats SET order_id = 1 WHERE event_id = 1 AND seat_no = 1",
            "orders disagree with seats",
        ),
        ("orders SET status = 'refunded'", "orders SET status = 'paid'", "orders disagree with seats"),
        (
            "wallets SET balance = balance + 1 WHERE account_id = 0",
            "wallets SET balance = balance - 1 WHERE account_id = 0",
            "wallets disagree with orders",
        ),
        (
            "inventory SET remaining = 49999 WHERE event_id = 2",
            "inventory SET remaining = 50000 WHERE event_id = 2",
            "inventory disagrees with seats in events [2]",
        ),
    ] {
        sql(&format!("UPDATE {damage}"));
        audit.fails_with(finding);
        sql(&format!("UPDATE {repair}"));
    }
    audit.succeeds();
}

#[test]
fn a_sale_fails_if_an_acknowledged_order_is_gone_or_the_stock_cannot_last() {
    let postgres = Postgres::start();
    ledgerline(LOAD).arg(&postgres.url).succeeds();
    let forget = "CREATE FUNCTION forget() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS
                    'BEGIN DELETE FROM orders WHERE order_id = NEW.order_id; RETURN NULL; END';
                  CREATE TRIGGER forget AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION forget()";
    query(&postgres.url, forget);
    let sale = "bench cold --rate 10 --seconds 1 --warm-up 0 --timeout 120 --connections 4 --no-audit";
    ledgerline(sale).arg(&postgres.url).fails_with("0 commits found in the database, 10 lost");
    ledgerline("bench cold --rate 1000 --seconds 60").arg(&postgres.url).fails_with("exhaust its stock");
}
