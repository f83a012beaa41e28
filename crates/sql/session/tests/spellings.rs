//! The checkouts of `benchmarks/spellings` across a simulated network, where every round trip shows in the rate.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::future::{join_all, select};
use simulator::{Cluster, Dice};

use crate::support::{Connection, Transcript, World};

const SCHEMA: &str = include_str!("../../../../benchmarks/spellings/schema.sql");
const AUDIT: &str = include_str!("../../../../benchmarks/spellings/audit.sql");
const FANS: u64 = 20_000;
const THREADS: usize = 6;
/// The simulator adds about 0.15 ms to each round trip.
const ONE_WAY: Duration = Duration::from_micros(1425);

const ORDER: &str = "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, 'plain')";
const TICKETED: &str = "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, 'tickets')";
const RECEIPT: &str = r#"INSERT INTO receipts ("order") VALUES ($1)"#;
const PAY: &str = "UPDATE fans SET credit = credit - $1 WHERE id = $2";
const TAKE: &str = "UPDATE blocks SET free = free - $1 WHERE id = $2";

const LOCKING_PAY: &str = "UPDATE fans SET credit = credit - $1 WHERE id = $2 RETURNING credit";
const SELL: &str =
    "CREATE OR REPLACE FUNCTION sell(id bigint, fan int, block int, places int, total bigint) RETURNS void
    LANGUAGE sql AS $$ UPDATE fans SET credit = credit - total WHERE id = fan RETURNING credit;
        INSERT INTO orders VALUES (id, fan, block, places, total, 'plain');
        UPDATE blocks SET free = free - places WHERE id = block $$";

type Step<'a> = (&'a str, &'a [u64]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Spelling {
    Serial,
    Pipeline,
    Together,
    Locked,
    Ordered,
    OrderedSteps,
    /// These lock a row that nobody else wants, and all their keys follow from their parameters.
    Call,
    Keyed,
}

struct Buyer {
    connection: Connection,
    dice: Dice,
    /// What the last checkout was told.
    transcript: Transcript,
}

impl Buyer {
    /// Sends the steps at once, and returns the last one's answer. `None` after a conflict.
    async fn send(&mut self, steps: &[Step<'_>]) -> Option<Vec<u64>> {
        let texts = Vec::from_iter(steps.iter().map(|it| Vec::from_iter(it.1.iter().map(u64::to_string))));
        let sent = Vec::from_iter(steps.iter().zip(&texts).map(|(step, values)| (step.0, &values[..])));
        let start = self.transcript.lines.len();
        let done = self.connection.pipeline(&sent, &mut self.transcript).await;
        if let Err(error) = done {
            assert!(error.code.to_string().starts_with("40"), "{steps:?}: {error:?}");
            self.connection.ask("ROLLBACK").await;
            return None;
        }
        let numbers = |line: &String| line.split(" | ").map(|it| it.parse().ok()).collect::<Option<_>>();
        Some(self.transcript.lines[start..].iter().rev().find_map(numbers).unwrap_or_default())
    }

    async fn one_by_one(&mut self, steps: &[Step<'_>]) -> Option<()> {
        for step in steps {
            self.send(&[*step]).await?;
        }
        Some(())
    }

    async fn check_out(&mut self, spelling: Spelling) -> Option<()> {
        let blocks = if matches!(spelling, Spelling::Serial | Spelling::Locked) { 16 } else { 4 };
        let (block, fan) = (self.dice.between(1..=blocks), self.dice.between(1..=FANS));
        let (id, places) = (self.dice.number() >> 2, self.dice.between(1..=4));
        let places = match spelling {
            Spelling::Locked => 2,
            Spelling::Together => places.max(2),
            _ => places,
        };
        let total = places * (3000 + 50 * block);
        let order = [id, fan, block, places, total];
        let (pay, take): (Step, Step) = ((PAY, &[total, fan]), (TAKE, &[places, block]));
        match spelling {
            Spelling::Serial => {
                let tickets = r#"INSERT INTO tickets ("order") SELECT $1 FROM generate_series(1, $2)"#;
                self.send(&[(TICKETED, &order), (tickets, &[id, places]), (RECEIPT, &[id]), pay, take])
                    .await?;
            }
            Spelling::Pipeline => {
                let number =
                    "UPDATE blocks SET free = free - $1, last_order = $2 WHERE id = $3 AND free >= $4";
                let record = "INSERT INTO orders SELECT last_order, $1, id, $2, $3 * price, 'numbered', capacity - free
                    FROM blocks WHERE id = $4 AND last_order = $5";
                let pay = "UPDATE fans SET credit = credit - o.total FROM orders o WHERE o.id = $1 AND fans.id = o.fan";
                let block = if self.dice.percent(2) { 0 } else { block };
                let values = [fan, places, places, block, id];
                self.send(&[(number, &[places, id, block, places]), (record, &values), (pay, &[id])]).await?;
            }
            Spelling::Together => {
                let front = "SELECT coalesce(max(number), 0) FROM seats WHERE block = $1";
                let low = self.send(&[(front, &[block])]).await?[0]
                    + (0..2).map(|_| self.dice.between(1..=40)).min()?;
                let (high, open) =
                    (low + places - 1, "INSERT INTO orders VALUES ($1, $2, $3, $4, $5, 'seats')");
                let seats =
                    "INSERT INTO seats SELECT $1, number, $2 FROM generate_series($3::int, $4::int) number
                    ON CONFLICT DO NOTHING";
                self.send(&[("BEGIN", &[]), (open, &order), (seats, &[block, id, low, high]), pay]).await?;
                let count = r#"SELECT count(*) FROM seats WHERE block = $1 AND number BETWEEN $2 AND $3 AND "order" = $4"#;
                let has_all = self.send(&[(count, &[block, low, high, id])]).await?[0] == places;
                self.send(&[(if has_all { "COMMIT" } else { "ROLLBACK" }, &[])]).await?;
            }
            Spelling::Locked => {
                self.send(&[("BEGIN", &[])]).await?;
                let lock = "SELECT free, price FROM blocks WHERE id = $1 FOR UPDATE";
                let free = self.send(&[(lock, &[block])]).await?[0] - places;
                let had = "SELECT coalesce(sum(places), 0) FROM orders WHERE fan = $1 AND block = $2";
                let ticket: Step = (r#"INSERT INTO tickets ("order") VALUES ($1) RETURNING id"#, &[id]);
                let save: Step = ("UPDATE blocks SET free = $1 WHERE id = $2", &[free, block]);
                let steps = [
                    (had, &[fan, block][..]),
                    (TICKETED, &order),
                    ticket,
                    ticket,
                    pay,
                    save,
                    ("COMMIT", &[]),
                ];
                self.one_by_one(&steps).await?;
            }
            Spelling::Ordered => _ = self.send(&[take, (RECEIPT, &[id]), (ORDER, &order), pay]).await?,
            Spelling::Call => _ = self.send(&[("SELECT sell($1, $2, $3, $4, $5)", &order)]).await?,
            Spelling::Keyed => _ = self.send(&[(LOCKING_PAY, pay.1), (ORDER, &order), take]).await?,
            Spelling::OrderedSteps => {
                let steps =
                    [("BEGIN", &[][..]), take, (RECEIPT, &[id]), (ORDER, &order), pay, ("COMMIT", &[])];
                self.one_by_one(&steps).await?;
            }
        }
        Some(())
    }
}

/// Two gateways' threads, a round trip of 3 ms from every other role.
struct Shop {
    world: World,
    owner: Connection,
    threads: [Connection; THREADS],
}

impl Shop {
    fn new(adjust: impl FnOnce(&mut transaction::Config)) -> Shop {
        let mut world = World::on(Cluster::start_adjusted(|settings| {
            settings.cache = Some(Default::default());
            adjust(&mut settings.gateway);
        }));
        let (owner, threads) = (world.connect(), [(); THREADS].map(|()| world.connect()));
        let apart = world.cluster.topology().nodes.keys().map(|&node| (node, node.to_string())).collect();
        world.cluster.world.network.regions = (apart, ONE_WAY);
        Shop { world, owner, threads }
    }

    /// The orders a second of a closed loop on fresh tables. With `TRACE` set, it prints some late checkouts' waits.
    fn rate(&mut self, spelling: Spelling, clients: usize, millis: u64) -> f64 {
        let Shop { world, owner, threads } = self;
        let clock = world.cluster.clock();
        world.cluster.block_on(owner.run(&SCHEMA.replace("1, 50000)", &format!("1, {FANS})")))).unwrap();
        world.cluster.block_on(owner.run(SELL)).unwrap();
        world.cluster.block_on(owner.wait(100));
        let (dice, began, is_traced) =
            (RefCell::new(Dice::new(1)), clock.now(), std::env::var("TRACE").is_ok());
        world.cluster.block_on(join_all((0..clients).map(async |client| {
            let (connection, dice) = (threads[client % THREADS].neighbour(), dice.borrow_mut().fork());
            let (mut buyer, mut traces) =
                (Buyer { connection, dice, transcript: Transcript::default() }, Vec::new());
            if is_traced && client < 4 {
                buyer.connection.ask("SET ledgerline.trace = on").await;
            }
            while clock.now() - began < Duration::from_millis(millis) {
                buyer.check_out(spelling).await;
                let lines = std::mem::take(&mut buyer.transcript).lines;
                traces.push(String::from_iter(lines.iter().filter_map(|it| it.strip_prefix("trace"))));
            }
            traces.iter().rev().nth(1).filter(|it| !it.is_empty()).inspect(|it| println!("{it}"));
        })));
        let seconds = (clock.now() - began).as_secs_f64();
        let audit = world.cluster.block_on(owner.run(AUDIT)).unwrap();
        assert!(audit.iter().all(|line| line.contains(':') || line.ends_with("| 0")), "{audit:?}");
        let rate = world.ask(owner, "SELECT count(*) FROM orders").parse::<f64>().unwrap() / seconds;
        println!("{spelling:?}, {clients} clients: {rate:.0} a second");
        rate
    }
}

#[test]
fn waiters_whose_forecasts_name_dropped_tables_do_not_hold_up_their_row() {
    let mut shop = Shop::new(|_| {});
    let first = shop.rate(Spelling::Pipeline, 12, 2000);
    let second = shop.rate(Spelling::Pipeline, 48, 500);
    assert!(second > first / 3.0, "{second} a second, after {first} with fewer clients");
}

#[test]
fn whole_transactions_on_hot_rows_gain_from_their_crowd() {
    for spelling in [Spelling::Pipeline, Spelling::Ordered] {
        // One after another, four rows would serve 300 a second.
        let rate = Shop::new(|_| {}).rate(spelling, 144, 1500);
        assert!(rate > 600.0, "{spelling:?}: {rate} a second");
    }
}

#[test]
fn each_of_a_pipelines_inserts_draws_its_ids_in_one_round_trip() {
    let mut shop = Shop::new(|_| {});
    shop.rate(Spelling::Serial, 1, 1500);
    let (connection, dice) = (shop.threads[0].neighbour(), Dice::new(2));
    let mut buyer = Buyer { connection, dice, transcript: Transcript::default() };
    shop.world.ask(&mut buyer.connection, "SET ledgerline.trace = on");
    let checkouts = async {
        buyer.connection.wait(200).await;
        for _ in 0..10 {
            buyer.check_out(Spelling::Serial).await.unwrap();
            let traces = std::mem::take(&mut buyer.transcript).lines;
            assert_eq!(
                traces.iter().map(|it| it.matches("the sequence's owner").count()).sum::<usize>(),
                2,
                "{traces:?}"
            );
        }
    };
    // A gateway keeps the owners supplied in the background.
    let restock = shop.threads[0].engine.clone().tidy();
    shop.world.cluster.block_on(select(Box::pin(checkouts), Box::pin(restock)));
    let gaps = "SELECT (SELECT max(id) - count(*) FROM tickets), (SELECT max(id) - count(*) FROM receipts)";
    assert_eq!(shop.world.ask(&mut shop.owner, gaps), "0 | 0", "a lone client has left gaps");
}

/// Prints the rates of the `JOBS`, such as `pipeline:48:1000`: a spelling, its clients, and the milliseconds.
#[test]
#[ignore = "a measurement"]
fn measure() {
    use Spelling::*;
    let mut shop = Shop::new(|it| {
        if std::env::var("ALONE").is_ok() {
            it.turns_before_groups = u32::MAX
        }
    });
    for job in std::env::var("JOBS").unwrap().split(',') {
        let parts = Vec::from_iter(job.split(':'));
        let all = [Serial, Pipeline, Together, Locked, Ordered, OrderedSteps, Call, Keyed];
        let spelling = all.into_iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(parts[0])).unwrap();
        shop.rate(spelling, parts[1].parse().unwrap(), parts[2].parse().unwrap());
    }
}
