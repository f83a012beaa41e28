//! Measures the time that a gateway's thread spends inside sessions for each statement of the on-sale.
//! The cluster is simulated, and its time is not counted. Many sessions take turns, as they do in a
//! gateway, so their state is as cold as it would be there.

#[path = "../tests/support/mod.rs"]
mod support;

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use session::{Formats, Session};
use support::{Transcript, World};

#[global_allocator]
static ALLOCATOR: governor::Allocator = governor::Allocator;

const SESSIONS: usize = 1000;
const ROUNDS: usize = 40;

const SCHEMA: &str = "
    CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL CHECK (balance >= 0));
    CREATE TABLE seats (event int, seat int, price int, order_id bigint, PRIMARY KEY (event, seat));
    CREATE TABLE orders (id bigint PRIMARY KEY, account bigint, status text, at timestamptz DEFAULT now());
    CREATE INDEX ON orders (account);
    INSERT INTO wallets SELECT n, 1000000 FROM generate_series(0, 999) n;
    INSERT INTO seats SELECT 0, n, 100 FROM generate_series(0, 9999) n;
    INSERT INTO orders SELECT -1 - n, n, 'paid' FROM generate_series(0, 999) n";

/// `$1` is the session's number, which `{}` also stands for where the text is not prepared.
const STATEMENTS: &[(&str, &str)] = &[
    ("point read", "SELECT balance FROM wallets WHERE id = $1"),
    (
        "ten rows",
        "SELECT seat, price, order_id IS NULL FROM seats WHERE event = 0 AND seat BETWEEN $1 AND $1 + 9 ORDER BY seat",
    ),
    ("index read", "SELECT id, status FROM orders WHERE account = $1"),
    ("delta", "UPDATE wallets SET balance = balance - 1 WHERE id = $1"),
    ("update", "UPDATE seats SET order_id = 7 WHERE event = 0 AND seat = $1 RETURNING price"),
    ("insert", "INSERT INTO orders VALUES (random() * 1e18, $1, 'paid')"),
    ("unprepared", "SELECT balance FROM wallets WHERE id = {} AND balance > -{round}"),
];

fn main() {
    let mut world = World::new();
    let engine = world.set_up(SCHEMA).engine;
    for (name, text) in STATEMENTS {
        let turns = Cell::new(Vec::new());
        let sessions = (0..SESSIONS).map(async |number| {
            let session = Session::new(engine.clone(), 1, &[("user".into(), "ledgerline".into())]);
            run(session.unwrap(), text, number, &turns).await;
        });
        world.cluster.block_on(sessions.collect::<FuturesUnordered<_>>().collect::<()>());
        // The median is not moved by the times that the thread lost its core.
        let mut turns = turns.take();
        turns.sort();
        println!("{name:12}{:6.2} µs", turns[turns.len() / 2].as_secs_f64() * 1e6);
    }
}

async fn run(mut session: Session, text: &str, number: usize, times: &Cell<Vec<Duration>>) {
    let (mut client, formats, parameter) = (Transcript::discarding(), Formats::default(), number.to_string());
    let is_prepared = text.contains("$1");
    if is_prepared {
        session.prepare("statement", text, &[]).await.unwrap();
        session.sync(&mut client).await.unwrap();
    }
    for round in 0..ROUNDS {
        let text = text.replace("{}", &parameter).replace("{round}", &round.to_string());
        let mut statement = pin!(async {
            if !is_prepared {
                return session.simple(&text, &mut client).await;
            }
            session.bind("", "statement", &[Some(parameter.as_bytes())], &formats, formats.clone()).await?;
            session.execute("", 0, true, &mut client).await?;
            session.sync(&mut client).await
        });
        let mut spent = Duration::ZERO;
        let timed = poll_fn(|task| {
            let started = Instant::now();
            let polled = statement.as_mut().poll(task);
            spent += started.elapsed();
            polled
        });
        timed.await.unwrap();
        let mut all = times.take();
        all.push(spent);
        times.set(all);
    }
}
