//! However many clients want the same rows, those rows go on changing hands as often as with few.
//!
//! Time is simulated and processors are infinitely fast, so the figures are the same on every machine.

use crate::support::{Connection, World};
use futures_util::future::join_all;
use std::cell::Cell;
use std::hash::BuildHasher;
use std::time::Duration;

const SCHEMA: &str = "
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts SELECT n, 0 FROM generate_series(0, 99) n;
";
const GATEWAYS: usize = 4;
const WARM_UP: Duration = Duration::from_secs(3);
const MEASURED: Duration = Duration::from_secs(2);

/// The statements of a transaction, given a random number. `?` stands for the answer to the last query.
type Script = fn(u64) -> Vec<String>;

#[derive(Debug, Default, Clone, Copy)]
struct Counts {
    commits: u64,
    failures: u64,
}

/// Each client takes `think_ms` over every answer, and tries again at once after an error.
fn run(script: Script, clients: usize, think_ms: u64) -> Counts {
    let mut world = World::on(simulator::Cluster::start_adjusted(|settings| {
        settings.cache = Some(Default::default());
    }));
    world.set_up(SCHEMA);
    let gateways: Vec<Connection> = (0..GATEWAYS).map(|_| world.connect()).collect();
    let (clock, counts) = (world.cluster.clock(), Cell::new(Counts::default()));
    let measured = clock.now() + WARM_UP..clock.now() + WARM_UP + MEASURED;
    let client = async |number: usize| {
        let (mut connection, mut done) = (gateways[number % GATEWAYS].neighbour(), 0);
        while clock.now() < measured.end {
            let statements = script(foldhash::quality::FixedState::default().hash_one((number, done)));
            let has_committed = transact(&mut connection, &statements, think_ms).await;
            done += u64::from(has_committed);
            counts.update(|Counts { commits, failures }| match measured.contains(&clock.now()) {
                true if has_committed => Counts { commits: commits + 1, failures },
                true => Counts { commits, failures: failures + 1 },
                false => Counts { commits, failures },
            });
        }
    };
    world.cluster.block_on(join_all((0..clients).map(client)));
    counts.get()
}

async fn transact(connection: &mut Connection, statements: &[String], think_ms: u64) -> bool {
    let mut last_row = String::new();
    for statement in statements {
        let answer = connection.ask(&statement.replace('?', &last_row)).await;
        if answer.starts_with("ERROR") {
            assert_eq!(answer, "ERROR 40001", "{statement}");
            break;
        }
        if statement.starts_with("SELECT") {
            last_row = answer;
        }
        connection.wait(think_ms).await;
    }
    connection.ask("COMMIT").await == "COMMIT"
}

fn check(script: Script, few: usize, many: usize, think_ms: u64) {
    let [few, many] = [few, many].map(|clients| run(script, clients, think_ms));
    println!("few: {few:?}, many: {many:?}");
    assert!(10 * many.commits >= 9 * few.commits, "few: {few:?}, many: {many:?}");
}

#[test]
fn a_turn_takes_no_longer_for_having_been_waited_for() {
    let script = |_| {
        let read = "SELECT id FROM accounts WHERE id = 1";
        let update = "UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance";
        ["BEGIN", read, update].map(String::from).into()
    };
    check(script, 8, 400, 1);
}

#[test]
fn a_queue_of_readers_may_be_longer_than_a_query_waits() {
    let script = |_| {
        let read = "SELECT balance FROM accounts WHERE id = 1";
        ["BEGIN", read, "UPDATE accounts SET balance = ? + 1 WHERE id = 1"].map(String::from).into()
    };
    check(script, 8, 400, 2);
}

#[test]
fn those_who_hold_one_hot_row_do_not_sit_out_the_whole_queue_of_another() {
    let script = |random: u64| {
        let first = random % 32;
        let second = first + 1 + (random >> 8) % 31;
        let lock =
            |id| format!("UPDATE accounts SET balance = balance + 1 WHERE id = {id} RETURNING balance");
        ["BEGIN".into(), lock(first), lock(second)].into()
    };
    check(script, 64, 640, 1);
}
