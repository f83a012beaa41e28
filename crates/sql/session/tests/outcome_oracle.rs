//! Random deposits by every way of writing, while the checkers lag, fail and change.
//!
//! Each deposit leaves a mark. At the end exactly those marks must be there that the answers speak for, and each wallet
//! must hold one coin for each of its marks.

use crate::support::{Connection, Transcript, World};
use futures_util::future::{Either, join, join_all, select};
use protocol::{RangeMap, Role};
use simulator::{Dice, Disturbance, Effect};
use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

const SEEDS: u64 = 12;
const CLIENTS: u32 = 5;
const TRANSACTIONS: u32 = 40;
const WALLETS: u32 = 3;

const SCHEMA: &str = "
    CREATE TABLE wallets (id int PRIMARY KEY, balance int, note int);
    CREATE TABLE marks (id int PRIMARY KEY, wallet int);
    CREATE TABLE receipts (id int PRIMARY KEY, wallet int REFERENCES wallets);
    CREATE TABLE slips (id int PRIMARY KEY, wallet int);
    CREATE FUNCTION marked(mark int, wallet int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_sleep(0.01); INSERT INTO marks VALUES (mark, wallet) ON CONFLICT DO NOTHING; RETURN mark;
    END $$;
    CREATE FUNCTION pay_slip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE wallets SET balance = balance + 1, note = marked(NEW.id, id) WHERE id = NEW.wallet; RETURN NEW;
    END $$;
    CREATE TRIGGER pay BEFORE INSERT OR UPDATE ON slips FOR EACH ROW EXECUTE FUNCTION pay_slip();
    CREATE PROCEDURE twice(mark int, wallet int) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO slips VALUES (mark, wallet); COMMIT;
        IF mark % 3 = 0 THEN RAISE serialization_failure; END IF;
        INSERT INTO slips VALUES (-mark, wallet);
    END $$";

/// The marks that a client has been told are there, and those of which it has been told that nobody knows.
#[derive(Default)]
struct Told {
    committed: Vec<i32>,
    unknown: Vec<i32>,
}

struct Client {
    connection: Connection,
    dice: Dice,
    /// A plain read does not keep an update from being lost.
    is_postgresqls_level: bool,
    last_mark: i32,
    told: Told,
}

impl Client {
    async fn run(mut self) -> Told {
        for _ in 0..TRANSACTIONS {
            let mut marks = Vec::new();
            let ended = if self.dice.percent(15) {
                self.call(&mut marks).await
            } else {
                self.block(&mut marks).await
            };
            match ended.as_ref().map_err(String::as_str) {
                Ok(()) => self.told.committed.extend(marks),
                Err("40003") => self.told.unknown.extend(marks),
                Err(_) => {}
            }
            self.say("ROLLBACK").await.unwrap();
        }
        self.told
    }

    async fn say(&mut self, statement: &str) -> Result<Option<i32>, String> {
        self.copy(statement, String::new()).await
    }

    /// The last number in the answer, or the SQLSTATE.
    async fn copy(&mut self, statement: &str, data: String) -> Result<Option<i32>, String> {
        let mut transcript = Transcript::default();
        transcript.copy_input.push(data.into());
        self.connection.session.simple(statement, &mut transcript).await.map_err(|error| {
            assert!(
                ["40001", "40003", "40P01", "55P03"].contains(&error.code.as_str()),
                "{statement}: {error:?}"
            );
            error.code.as_str().to_owned()
        })?;
        Ok(transcript.lines.iter().rev().find_map(|line| line.parse().ok()))
    }

    fn next_deposit(&mut self) -> (i32, u32) {
        self.last_mark += 1;
        (self.last_mark, self.dice.between(1..=WALLETS))
    }

    async fn call(&mut self, marks: &mut Vec<i32>) -> Result<(), String> {
        let (mark, wallet) = self.next_deposit();
        marks.extend([mark, -mark]);
        self.say(&format!("CALL twice({mark}, {wallet})")).await.map(drop)
    }

    async fn block(&mut self, marks: &mut Vec<i32>) -> Result<(), String> {
        let timeout = if self.dice.percent(50) { 30 } else { 0 };
        self.say(&format!("BEGIN; SET LOCAL lock_timeout = {timeout}")).await?;
        for _ in 0..self.dice.between(1..=3) {
            let (mark, wallet) = self.next_deposit();
            self.say("SAVEPOINT step").await?;
            match self.deposit(mark, wallet).await {
                Ok(has_marked) => marks.extend(has_marked.then_some(mark)),
                Err(_) => _ = self.say("ROLLBACK TO step").await?,
            }
            self.connection.wait(self.dice.spread(1..=20)).await;
        }
        self.say("COMMIT").await.map(drop)
    }

    /// Returns whether it has left the mark.
    async fn deposit(&mut self, mark: i32, wallet: u32) -> Result<bool, String> {
        let (own, row) = (format!("WHERE id = {wallet}"), format!("{mark}\t{wallet}\n"));
        let statement = match self.dice.between(0..=9) {
            0 => format!(
                "UPDATE wallets SET balance = balance + 1 {own}; INSERT INTO marks VALUES ({mark}, {wallet})"
            ),
            1 => format!("UPDATE wallets SET balance = balance + 1, note = marked({mark}, id) {own}"),
            2 => format!("UPDATE wallets SET balance = balance + 1 {own} RETURNING marked({mark}, id)"),
            3 => format!("UPDATE wallets SET balance = balance + 1 {own} AND marked({mark}, id) > 0"),
            4 => format!(
                "INSERT INTO slips VALUES ({mark}); UPDATE slips SET wallet = {wallet} WHERE id = {mark}"
            ),
            5 => "COPY slips FROM STDIN".into(),
            6 => "COPY receipts FROM STDIN".into(),
            _ => {
                let Some(balance) = self.read_balance(mark, wallet).await? else { return Ok(false) };
                format!(
                    "UPDATE wallets SET balance = {balance} + 1 {own}; INSERT INTO marks VALUES ({mark}, {wallet})"
                )
            }
        };
        self.copy(&statement, row).await.map(|_| true)
    }

    /// Reads it in a way that lets it be written back. `None` if the wallet was skipped.
    async fn read_balance(&mut self, mark: i32, wallet: u32) -> Result<Option<i32>, String> {
        if self.dice.percent(40) {
            return self
                .say(&format!("SELECT balance FROM wallets WHERE id = {wallet} FOR UPDATE SKIP LOCKED"))
                .await;
        }
        let (locked, fetch) =
            (if self.is_postgresqls_level { "own" } else { "other" }, format!("FETCH c{mark}"));
        self.say(&format!(
            "DECLARE c{mark} CURSOR FOR SELECT own.balance FROM wallets own, wallets other
            WHERE own.id = {wallet} AND other.id <> own.id ORDER BY other.id FOR UPDATE OF {locked}"
        ))
        .await?;
        let balance = self.say(&fetch).await?;
        self.connection.wait(self.dice.spread(1..=100)).await;
        self.say("SAVEPOINT second").await?;
        _ = self.say(&fetch).await;
        self.say("ROLLBACK TO second").await.map(|_| balance)
    }
}

fn judge(world: &mut World, told: &[Told], seed: u64) {
    let mut auditor = world.connect();
    let lost = "SELECT count(*) FROM wallets WHERE balance <> (SELECT count(*) FROM marks WHERE wallet = wallets.id)";
    assert_eq!(world.ask(&mut auditor, lost), "0", "seed {seed}: so many wallets have lost an update");
    let stored = world.ask(&mut auditor, "SELECT id FROM marks UNION ALL SELECT id FROM receipts");
    let mut stored = BTreeSet::from_iter(stored.split("; ").map(|mark| mark.parse::<i32>().unwrap()));
    told.iter().flat_map(|it| &it.unknown).for_each(|mark| _ = stored.remove(mark));
    let committed = BTreeSet::from_iter(told.iter().flat_map(|it| &it.committed).copied());
    let wrong = Vec::from_iter(stored.symmetric_difference(&committed));
    assert!(wrong.is_empty(), "seed {seed}: the answers were wrong about the marks {wrong:?}");
    assert!(committed.len() > TRANSACTIONS as usize, "seed {seed}: only {} marks", committed.len());
}

fn run(seed: u64, is_postgresqls_level: bool) {
    let (mut world, mut dice) = (World::new(), Dice::new(seed));
    world.set_up(&format!("{SCHEMA}; INSERT INTO wallets SELECT generate_series(1, {WALLETS}), 0"));
    if is_postgresqls_level {
        world.set_up("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'");
    }
    let client = |number| {
        let (connection, last_mark) = (world.connect(), number as i32 * 10_000);
        Client { connection, dice: dice.fork(), is_postgresqls_level, last_mark, told: Told::default() }
    };
    let mut clients = pin!(join_all((0..CLIENTS).map(client).map(Client::run)));
    let (clock, mut is_lagging) = (world.cluster.clock(), false);
    let told = loop {
        let pause = pin!(clock.sleep(Duration::from_millis(if is_lagging { 60 } else { 300 })));
        let ran = world.cluster.block_on(select(&mut clients, pause));
        let has_lagged = std::mem::take(&mut is_lagging);
        [Role::Checker, Role::Router].into_iter().for_each(|role| world.cluster.resume(role));
        match (ran, dice.between(0..=9)) {
            (Either::Left((told, _)), _) => break told,
            _ if has_lagged => {}
            (_, 0) => world.cluster.restart(Role::Checker),
            (_, 1) => {
                let partitions = dice.between(1..=3);
                world
                    .cluster
                    .rearrange(|topology| topology.checkers = RangeMap::even(vec![None; partitions]));
            }
            (_, fault) => {
                world.cluster.pause(if fault < 6 { Role::Checker } else { Role::Router });
                is_lagging = true;
            }
        }
    };
    judge(&mut world, &told, seed);
}

#[test]
fn the_answers_tell_what_was_committed_under_snapshot_isolation() {
    (0..SEEDS).for_each(|seed| run(seed, false));
}

#[test]
fn the_answers_tell_what_was_committed_under_postgresqls_read_committed() {
    (0..SEEDS).for_each(|seed| run(seed, true));
}

/// A deposit that calls routines is overtaken by another, and then by a third, of which the checkers hear late.
fn deposit_behind_a_late_stream(failing_partition: Option<usize>, millis: u64) {
    let mut world = World::new();
    // The table's lock must outlast the row's checker. Its stripe goes by the number of the session.
    world.cluster.rearrange(|topology| topology.checkers = RangeMap::even(vec![None; 2]));
    if failing_partition == Some(0) {
        (0..3).for_each(|_| drop(world.connect()));
    }
    world.set_up(&format!(
        "{SCHEMA}; INSERT INTO wallets VALUES (1, 0);
        CREATE FUNCTION after(millis int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_sleep(millis / 1000.0); RETURN (SELECT balance FROM wallets WHERE id = 1);
        END $$;
        ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'"
    ));
    let deposit = "UPDATE wallets SET balance = balance + 1, note = 0 WHERE id = 1";
    let slow_deposit = format!("{deposit} AND after({millis}) >= 0 RETURNING after(0)");
    let (mut slow, mut rival, clock) = (world.connect(), world.connect(), world.cluster.clock());
    let mut slow = pin!(slow.run(&slow_deposit));
    let first = Box::pin(async {
        rival.wait(20).await;
        rival
            .run(&format!("BEGIN; {deposit}; END; BEGIN ISOLATION LEVEL REPEATABLE READ; {deposit}"))
            .await
            .unwrap();
        rival.wait(10).await;
    });
    assert!(matches!(world.cluster.block_on(select(&mut slow, first)), Either::Right(_)));
    let [from, to] =
        [Role::Router, Role::Checker].map(|role| world.cluster.topology().nodes_in(role).collect());
    let (effect, until) =
        (Effect::Slow { by: Duration::from_millis(80) }, clock.now() + Duration::from_secs(2));
    world.cluster.world.network.disturb(Disturbance { from, to, effect, until });
    assert_eq!(world.ask(&mut rival, "COMMIT"), "COMMIT");
    if let Some(place) = failing_partition {
        let owner = world.cluster.topology().checkers.pieces()[place].1.unwrap();
        world.cluster.restart_node(owner.node);
    }
    let (answer, ()) = world.cluster.block_on(join(slow, rival.wait(2000)));
    let balance = if answer.is_ok() { "3" } else { "2" };
    assert_eq!(world.ask(&mut rival, "SELECT balance FROM wallets"), balance, "after {millis} ms");
}

#[test]
fn a_checker_that_lags_loses_no_deposit() {
    [70, 90, 110].into_iter().for_each(|millis| deposit_behind_a_late_stream(None, millis));
}

#[test]
fn a_new_checker_that_lags_loses_no_deposit() {
    for place in 0..2 {
        (100..700).step_by(40).for_each(|millis| deposit_behind_a_late_stream(Some(place), millis));
    }
}
