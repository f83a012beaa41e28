//! A call or a pipeline that has been seen waits once before its append, and what it has not foreseen changes no answer.

use std::time::Duration;

use futures_util::future::join;
use protocol::Node;
use simulator::{Disturbance, Effect};
use transaction::Isolation;

use crate::support::{Connection, Transcript, World};

const SHOP: &str = "
    CREATE TABLE seats (number int PRIMARY KEY, price int, sold_to int);
    CREATE TABLE wallets (account int PRIMARY KEY, balance int CHECK (balance >= 0));
    CREATE TABLE orders (id int PRIMARY KEY, account int);
    CREATE INDEX ON orders (account);
    CREATE TABLE stock (event int PRIMARY KEY, remaining int CHECK (remaining >= 0), note int);
    INSERT INTO seats SELECT n, 10 FROM generate_series(100, 299) n;
    INSERT INTO wallets SELECT n, 50 FROM generate_series(1100, 1299) n;
    INSERT INTO stock VALUES (7, 1000);
    CREATE FUNCTION buy(seat int, payer int, new_order int, way text) RETURNS int LANGUAGE plpgsql AS $$
    DECLARE due int; found_left int := -1;
    BEGIN
        IF way = 'idle' THEN PERFORM pg_sleep(2); RETURN -4; END IF;
        UPDATE seats SET sold_to = new_order WHERE number = seat AND sold_to IS NULL RETURNING price INTO due;
        IF NOT FOUND THEN RETURN 0; END IF;
        IF way = 'slow' THEN PERFORM pg_sleep(2); END IF;
        UPDATE wallets SET balance = balance - due WHERE account = payer;
        INSERT INTO orders VALUES (new_order, payer);
        IF way = 'look' THEN SELECT remaining INTO found_left FROM stock WHERE event = 7; END IF;
        IF way = 'note' THEN UPDATE stock SET note = seat WHERE event = 7; END IF;
        IF way = 'try' THEN
            BEGIN
                UPDATE stock SET remaining = remaining - 600 WHERE event = 7;
                RAISE division_by_zero;
            EXCEPTION WHEN check_violation THEN RETURN -2; WHEN division_by_zero THEN RETURN -3;
            END;
        END IF;
        UPDATE stock SET remaining = remaining - CASE way WHEN 'double' THEN 2 ELSE 1 END WHERE event = 7;
        RETURN found_left;
    END $$";
const LEFT: &str = "SELECT remaining FROM stock WHERE event = 7";

struct Shop {
    world: World,
    fan: Connection,
    rival: Connection,
    seat: u32,
}

impl Shop {
    /// Twenty seats have been sold.
    fn practised(checkout: impl Fn(&mut Shop)) -> Shop {
        let mut world = World::new();
        let (fan, rival) = (world.set_up(SHOP), world.connect());
        let mut shop = Shop { world, fan, rival, seat: 99 };
        (0..20).for_each(|_| checkout(&mut shop));
        shop
    }

    fn next_keys(&mut self) -> [String; 3] {
        self.seat += 1;
        [0, 1000, 5000].map(|offset| (self.seat + offset).to_string())
    }

    fn call(&mut self, way: &str) -> String {
        let [seat, payer, order] = self.next_keys();
        self.world.ask(&mut self.fan, &format!("SELECT buy({seat}, {payer}, {order}, '{way}')"))
    }

    /// As a gateway runs one that has arrived whole.
    fn pipeline(&mut self) {
        let [seat, payer, order] = self.next_keys();
        let steps: [(&str, &[String]); 4] = [
            ("UPDATE seats SET sold_to = 1 WHERE number = $1 AND sold_to IS NULL", &[seat]),
            ("UPDATE wallets SET balance = balance - 10 WHERE account = $1", std::slice::from_ref(&payer)),
            ("INSERT INTO orders VALUES ($1, $2)", &[order, payer.clone()]),
            ("UPDATE stock SET remaining = remaining - 1 WHERE event = 7", &[]),
        ];
        self.world.cluster.block_on(self.fan.pipeline(&steps, &mut Transcript::default())).unwrap();
    }

    fn rival(&mut self, text: &str) -> String {
        self.world.ask(&mut self.rival, text)
    }

    fn take(&mut self, count: u32) {
        assert_eq!(
            self.rival(&format!("UPDATE stock SET remaining = remaining - {count} WHERE event = 7")),
            "UPDATE 1"
        );
    }

    /// The fan's gateway hears of this commit only after its next statement has begun, whose early rows thus lack it.
    fn add_unheard(&mut self, count: i32) {
        let (cluster, probe) = (&mut self.world.cluster, self.fan.database.begin(Isolation::Snapshot));
        cluster.block_on(probe.snapshot()).unwrap();
        let (from, to) = (cluster.topology().nodes.keys().copied().collect(), vec![probe.id().gateway]);
        let until = cluster.clock().now() + Duration::from_millis(20);
        cluster.world.network.disturb(Disturbance { from, to, effect: Effect::Hold, until });
        let update = format!("UPDATE stock SET remaining = remaining + {count} WHERE event = 7");
        assert_eq!(self.rival(&update), "UPDATE 1");
        assert!(self.world.cluster.clock().now() < until, "the fan's gateway has heard of it");
    }

    fn count(&self, name: &str) -> u64 {
        let metrics = self.fan.database.report().metrics;
        metrics.into_iter().find(|it| it.0 == format!("gateway_{name}")).expect(name).1
    }

    /// A call with a head start, whose early rows lack the rival's last delta of `count`. Returns its answer.
    fn call_behind(count: i32, way: &str) -> (Shop, String) {
        let mut shop = Shop::practised(|shop| {
            shop.take(1);
            shop.call("");
        });
        let before = shop.count("head_starts_total");
        shop.add_unheard(-count);
        let answer = shop.call(way);
        assert_eq!(shop.count("head_starts_total"), before + 1, "{way}");
        (shop, answer)
    }
}

#[test]
fn a_learned_call_or_pipeline_sends_all_of_its_lookups_and_checks_at_once() {
    for checkout in [|shop: &mut Shop| assert_eq!(shop.call(""), "-1"), Shop::pipeline] {
        let mut shop = Shop::practised(checkout);
        let names =
            ["head_starts_total", "waits_total{stage=\"lookup\"}", "checks_total", "checks_sent_early_total"];
        let before = names.map(|name| shop.count(name));
        for _ in 0..30 {
            shop.take(1);
            checkout(&mut shop);
        }
        let [head_starts, lookups, checks, early] = [0, 1, 2, 3].map(|it| shop.count(names[it]) - before[it]);
        assert_eq!((head_starts, lookups, checks), (30, 4 * 30, early));
        assert_eq!(shop.rival(LEFT), "920");
    }
}

#[test]
fn a_counter_that_is_read_after_all_is_current() {
    assert_eq!(Shop::call_behind(100, "look").1, "860");
}

#[test]
fn a_row_that_is_replaced_after_all_keeps_every_delta() {
    assert_eq!(Shop::call_behind(100, "note").0.rival(LEFT), "859");
}

#[test]
fn a_larger_delta_than_was_foreseen_is_judged_by_the_present_count() {
    assert_eq!(Shop::call_behind(500, "try").1, "-2");
    let (mut shop, answer) = Shop::call_behind(959, "double");
    assert_eq!((&*answer, &*shop.rival(LEFT)), ("ERROR 23514", "1"));
}

#[test]
fn nobody_is_told_sold_out_by_an_early_row() {
    let (mut shop, _) = Shop::call_behind(959, "");
    let before = shop.count("head_starts_total");
    shop.world.cluster.block_on(shop.fan.wait(50));
    shop.add_unheard(10);
    assert_eq!(shop.call(""), "-1");
    assert_eq!((shop.count("head_starts_total") - before, &*shop.rival(LEFT)), (1, "9"));
}

#[test]
fn a_delta_counts_from_the_epoch_of_its_early_row() {
    let begin = |shop: &mut Shop, count: i32| {
        shop.world.ask(&mut shop.fan, "BEGIN");
        shop.add_unheard(-count);
        assert_eq!(shop.call(""), "-1");
    };
    let mut shop = Shop::practised(|shop| {
        begin(shop, 1);
        shop.world.ask(&mut shop.fan, "COMMIT");
    });
    begin(&mut shop, 900);
    // Its early grant runs out, so the checker works the count out from what the commit says it has seen.
    shop.world.cluster.block_on(shop.fan.wait(1000));
    shop.take(60);
    assert_eq!(shop.world.ask(&mut shop.fan, "COMMIT"), "ERROR 40001");
    assert_eq!(shop.rival(LEFT), "0");
}

#[test]
fn a_call_sees_what_another_gateway_has_just_committed() {
    for (change, answer) in [
        ("UPDATE seats SET sold_to = 1 WHERE number = 120", "0"),
        ("UPDATE seats SET price = 51 WHERE number = 120", "ERROR 23514"),
        ("UPDATE wallets SET balance = balance - 41 WHERE account = 1120", "ERROR 23514"),
        ("INSERT INTO orders VALUES (5120)", "ERROR 23505"),
        ("UPDATE stock SET remaining = remaining - 980 WHERE event = 7", "ERROR 23514"),
        (
            "CREATE OR REPLACE FUNCTION buy(seat int, payer int, new_order int, way text) RETURNS int LANGUAGE sql AS 'SELECT 9'",
            "9",
        ),
    ] {
        let mut shop = Shop::practised(|shop| drop(shop.call("")));
        assert!(!shop.rival(change).contains("ERROR"));
        assert_eq!(shop.call(""), answer, "after {change}");
    }
}

/// What the rival is told about the next seat, so many microseconds after a call that has a head start. Also how long that took.
fn beside_call(way: &str, delay: u64, text: &str) -> (String, Duration) {
    let mut shop = Shop::practised(|shop| drop(shop.call("")));
    let (before, clock) = (shop.count("head_starts_total"), shop.world.cluster.clock());
    let call = format!("SELECT buy(120, 1120, 5120, '{way}')");
    let ask = async {
        clock.sleep(Duration::from_micros(delay)).await;
        let began = clock.now();
        (shop.rival.ask(text).await, clock.now() - began)
    };
    let told = shop.world.cluster.block_on(join(shop.fan.ask(&call), ask)).1;
    assert!(delay < 100_000 || shop.count("head_starts_total") == before + 1, "it has had no head start");
    told
}

const SKIPPING: &str = "SELECT number FROM seats WHERE number = 120 FOR UPDATE SKIP LOCKED";
const NOT_WAITING: &str = "SELECT number FROM seats WHERE number = 120 FOR UPDATE NOWAIT";

#[test]
fn nobody_notices_a_lock_that_is_only_foreseen() {
    for (text, answer) in [
        (SKIPPING, "120"),
        (NOT_WAITING, "120"),
        ("UPDATE seats SET price = 11 WHERE number = 120", "UPDATE 1"),
        ("UPDATE seats SET price = price + 1 WHERE number = 120", "UPDATE 1"),
        ("SELECT count(*) FROM pg_locks WHERE locktype = 'tuple'", "0"),
    ] {
        for delay in [0, 200, 500, 1000, 500_000] {
            let (told, time) = beside_call("idle", delay, text);
            assert_eq!(told, answer, "{text}, after {delay} µs");
            assert!(time < Duration::from_millis(250), "{text}, after {delay} µs, took {time:?}");
        }
    }
}

#[test]
fn a_foreseen_lock_is_a_real_one_once_it_is_wanted() {
    for (text, answer) in [(SKIPPING, ""), (NOT_WAITING, "ERROR 55P03")] {
        let (told, time) = beside_call("slow", 500_000, text);
        assert_eq!(told, answer);
        assert!(time < Duration::from_millis(50), "{text} took {time:?}");
    }
    let sell = "UPDATE seats SET sold_to = 1 WHERE number = 120 AND sold_to IS NULL";
    let (told, time) = beside_call("slow", 500_000, sell);
    assert!(told == "UPDATE 0" && time > Duration::from_secs(1), "{told} after {time:?}");
}

#[test]
fn nothing_is_foreseen_from_another_roles_calls_or_another_paths() {
    for change in ["SET ROLE clerk", "SET search_path = elsewhere, public"] {
        let mut shop = Shop::practised(|shop| drop(shop.call("")));
        shop.rival("CREATE ROLE clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk");
        (0..20).for_each(|_| drop(shop.call("")));
        assert_eq!(shop.world.ask(&mut shop.fan, change), "SET");
        let before = shop.count("head_starts_total");
        (0..3).for_each(|_| assert_eq!(shop.call(""), "-1"));
        assert_eq!(shop.count("head_starts_total"), before, "after {change}");
    }
}
