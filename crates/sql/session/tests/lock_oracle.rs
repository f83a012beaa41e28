//! Random transactions of every kind of lock, with savepoints and handlers, while the checkers change.
//!
//! An oracle knows who was told of which lock, and when. Two conflicting holders that both commit never overlap. With no
//! fault no others do either, no lock is lost, and none is refused unless somebody else may have had it.

use crate::support::{Connection, Transcript, World};
use futures_util::future::{Either, join_all, select};
use protocol::{RangeMap, Role, Time};
use simulator::{Clock, Dice, Disturbance, Effect};
use std::cell::RefCell;
use std::pin::pin;
use std::time::Duration;

const SEEDS: u64 = 12;
const CLIENTS: usize = 4;
const TRANSACTIONS: usize = 25;
const NUMBERS: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Target {
    Row(u32),
    Advisory(u32),
}

/// One request for a lock.
#[derive(Clone, Debug)]
struct Request {
    client: usize,
    target: Target,
    is_shared: bool,
    statement: String,
    /// From its sending until the client heard that it no longer has the lock.
    asked: Time,
    ended: Option<Time>,
    /// From the answer until the sending of the last statement under which the lock was surely held.
    held: Option<(Time, Time)>,
    is_refused: bool,
    is_of_session: bool,
    is_committed: bool,
}

struct Client<'a> {
    number: usize,
    connection: Connection,
    dice: Dice,
    clock: Clock,
    has_faults: bool,
    /// It also locks rows by way of `COPY`, triggers and procedures.
    is_indirect: bool,
    /// Those of its open transaction, with how many there were at its savepoint.
    open: Vec<Request>,
    savepoint: Option<usize>,
    ended: &'a RefCell<Vec<Request>>,
}

impl Client<'_> {
    async fn run(mut self) {
        for _ in 0..TRANSACTIONS {
            if self.is_indirect && self.dice.percent(20) {
                self.call_procedure().await;
            }
            let mut goes_on = self.say("BEGIN").await.is_ok();
            for _ in 0..self.dice.between(1..=5) {
                goes_on = goes_on && self.step().await;
                self.connection.wait(self.dice.spread(1..=40)).await;
            }
            self.finish(goes_on).await;
        }
    }

    /// The lines of the answer, or the SQLSTATE. A `COPY` has its data in a comment.
    async fn say(&mut self, statement: &str) -> Result<Vec<String>, String> {
        let sent = self.clock.now();
        self.open.iter_mut().flat_map(|it| &mut it.held).for_each(|held| held.1 = sent);
        let mut transcript = Transcript::default();
        transcript.copy_input.extend(statement.split_once("-- ").map(|(_, data)| format!("{data}\n").into()));
        let done = self.connection.session.simple(statement, &mut transcript).await;
        done.map(|()| transcript.lines).map_err(|error| {
            let is_known = ["40001", "40P01", "55P03"].contains(&error.code.as_str())
                || error.code == "40003" && statement.starts_with("CALL");
            assert!(
                is_known && (self.has_faults || !error.message.contains("lost")),
                "{statement}: {error:?}"
            );
            error.code.as_str().into()
        })
    }

    /// False once the transaction has failed.
    async fn step(&mut self) -> bool {
        let number = self.dice.between(1..=NUMBERS);
        let (row, advisory) = (Target::Row(number), Target::Advisory(number));
        let select = |clause| format!("SELECT true FROM jobs WHERE id = {number} {clause}");
        let call = |function| format!("SELECT {function}({number})::text <> 'false'");
        match self.dice.between(0..=if self.is_indirect { 18 } else { 12 }) {
            0 => self.lock(row, select("FOR UPDATE")).await,
            1 => self.lock(row, select("FOR SHARE")).await,
            2 => self.lock(row, select("FOR UPDATE NOWAIT")).await,
            3 => self.lock(row, select("FOR UPDATE SKIP LOCKED")).await,
            4 => {
                self.lock(row, format!("UPDATE jobs SET note = 'x' WHERE id = {number} RETURNING true")).await
            }
            5 => self.lock(advisory, call("pg_advisory_xact_lock")).await,
            6 => self.lock(advisory, call("pg_advisory_xact_lock_shared")).await,
            7 => self.lock(advisory, call("pg_try_advisory_xact_lock")).await,
            8 => self.lock(advisory, call("pg_advisory_lock")).await,
            9 => {
                let query = format!("SELECT true FROM jobs WHERE id >= {number} ORDER BY id FOR UPDATE");
                self.lock(row, format!("DECLARE c CURSOR FOR {query}; FETCH c; CLOSE c")).await
            }
            10 => self.lock_beside_handler(number).await,
            11 | 12 => self.use_savepoint().await,
            13 | 14 => self.lock(row, format!("COPY claims (job) FROM STDIN; SELECT true -- {number}")).await,
            15 | 16 => {
                let update =
                    format!("UPDATE claims SET job = {number} WHERE client = {} RETURNING true", self.number);
                self.lock(row, update).await
            }
            _ => {
                self.lock(row, format!("UPDATE jobs SET note = slowly() WHERE id = {number} RETURNING true"))
                    .await
            }
        }
    }

    /// Each of its two transactions locks a row. It must leave both free, even if it fails.
    async fn call_procedure(&mut self) {
        let rows = [(); 2].map(|()| self.dice.between(1..=NUMBERS));
        let Ok(now) = self.say("SELECT clock_timestamp()").await else { return };
        let statement = format!("CALL one_by_one({}, {}, '{}')", rows[0], rows[1], now[1]);
        let requests = rows.map(|row| self.request(Target::Row(row), &statement));
        let answer = self.say(&statement).await.unwrap_or_default();
        // It tells how long after its start it was granted each, which it then held for 10 ms.
        let ages = answer.iter().find_map(|line| {
            let (first, second) = line.split_once(" | ")?;
            Some([first.parse().ok()?, second.parse().ok()?].map(Duration::from_micros))
        });
        assert!(ages.is_some() || answer.is_empty(), "{answer:?}");
        for (place, request) in requests.into_iter().enumerate() {
            let granted = ages.map(|ages| request.asked + ages[place]);
            let held = granted.map(|granted| (granted, granted + Duration::from_millis(10)));
            self.end(Request { held, is_committed: held.is_some(), ..request });
        }
    }

    fn request(&self, target: Target, statement: &str) -> Request {
        Request {
            client: self.number,
            target,
            is_shared: statement.to_lowercase().contains("share"),
            statement: statement.into(),
            asked: self.clock.now(),
            ended: None,
            held: None,
            is_refused: false,
            is_of_session: statement.contains("pg_advisory_lock"),
            is_committed: false,
        }
    }

    /// The statement gives true if it has got the lock.
    async fn lock(&mut self, target: Target, statement: String) -> bool {
        let mut request = self.request(target, &statement);
        let (answer, now) = (self.say(&statement).await, self.clock.now());
        if answer.as_ref().is_ok_and(|lines| lines.iter().any(|line| line == "t")) {
            request.held = Some((now, now));
            self.open.push(request);
        } else {
            request.is_refused = answer.as_ref().err().is_none_or(|code| code == "55P03");
            self.end(request);
        }
        answer.is_ok()
    }

    async fn lock_beside_handler(&mut self, kept: u32) -> bool {
        let undone = self.dice.between(1..=NUMBERS);
        let statement = format!("SELECT keep_first({kept}, {undone})");
        let request = self.request(Target::Row(undone), &statement);
        let goes_on = self.lock(Target::Row(kept), statement).await;
        self.end(request);
        goes_on
    }

    async fn use_savepoint(&mut self) -> bool {
        let Some(count) = self.savepoint.take() else {
            self.savepoint = Some(self.open.len());
            return self.say("SAVEPOINT s").await.is_ok();
        };
        let goes_on = self.say("ROLLBACK TO s").await.is_ok();
        let undone = Vec::from_iter(self.open.extract_if(count.., |it| !it.is_of_session));
        undone.into_iter().for_each(|request| self.end(request));
        goes_on
    }

    async fn finish(&mut self, may_commit: bool) {
        let is_committed = may_commit && self.say("COMMIT").await.is_ok();
        let (of_session, others) = self.open.drain(..).partition::<Vec<_>, _>(|it| it.is_of_session);
        self.say("ROLLBACK").await.unwrap();
        others.into_iter().for_each(|request| self.end(Request { is_committed, ..request }));
        while self.connection.run("SELECT pg_advisory_unlock_all()").await.is_err() {}
        of_session.into_iter().for_each(|request| self.end(Request { is_committed, ..request }));
        self.savepoint = None;
    }

    fn end(&self, request: Request) {
        self.ended.borrow_mut().push(Request { ended: Some(self.clock.now()), ..request });
    }
}

fn judge(requests: &[Request], has_faults: bool, seed: u64) {
    let counts = |request: &&Request| request.is_committed || !has_faults;
    for one in requests.iter().filter(counts) {
        let is_rival = |other: &&Request| other.client != one.client && other.target == one.target;
        let mut rivals = requests.iter().filter(counts).filter(is_rival);
        if let Some((from, to)) = one.held {
            let overlaps = |other: &Request| other.held.is_some_and(|held| held.0 < to && from < held.1);
            let other = rivals.find(|other| overlaps(other) && !(one.is_shared && other.is_shared));
            assert!(other.is_none(), "seed {seed}, two holders: {one:?} and {other:?}");
        } else if one.is_refused {
            let is_explained =
                rivals.any(|other| Some(other.asked) <= one.ended && Some(one.asked) <= other.ended);
            assert!(
                is_explained,
                "seed {seed}, nobody had the lock that was refused: {}, {one:?}",
                one.statement
            );
        }
    }
    let granted = requests.iter().filter(|request| request.is_committed).count();
    assert!(granted > TRANSACTIONS, "seed {seed}: only {granted} locks were held to a commit");
}

const INDIRECT_WAYS: &str = "
    CREATE TABLE claims (client int UNIQUE, job int); INSERT INTO claims SELECT generate_series(0, 9);
    CREATE FUNCTION slowly() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_sleep(0.01); RETURN (SELECT 'x' FROM claims WHERE client = 9);
    END $$;
    CREATE FUNCTION claim() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        UPDATE jobs SET note = slowly() WHERE id = NEW.job; RETURN NEW;
    END $$;
    CREATE TRIGGER claim BEFORE INSERT OR UPDATE ON claims FOR EACH ROW EXECUTE FUNCTION claim();
    CREATE FUNCTION hold(job int, began timestamptz) RETURNS int LANGUAGE plpgsql AS $$ DECLARE age interval; BEGIN
        UPDATE jobs SET note = 'y' WHERE id = job; age := clock_timestamp() - began;
        PERFORM pg_sleep(0.01); RETURN extract(epoch FROM age) * 1000000;
    END $$;
    CREATE PROCEDURE one_by_one(INOUT one int, INOUT other int, began timestamptz) LANGUAGE plpgsql AS $$ BEGIN
        one := hold(one, began); COMMIT; other := hold(other, began);
    END $$";

/// Where locks are also taken indirectly, the checkers' stream lags too.
fn run(seed: u64, has_faults: bool, is_indirect: bool) {
    let (mut world, mut dice, ended) = (World::new(), Dice::new(seed), RefCell::default());
    world.set_up(&format!(
        "CREATE TABLE jobs (id int PRIMARY KEY, note text);
        INSERT INTO jobs SELECT generate_series(1, {NUMBERS}), '';
        CREATE FUNCTION keep_first(kept int, undone int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
            PERFORM FROM jobs WHERE id = kept FOR UPDATE;
            BEGIN PERFORM FROM jobs WHERE id = undone FOR UPDATE; RAISE 'no'; EXCEPTION WHEN raise_exception THEN END;
            RETURN true;
        END $$"
    ));
    if is_indirect {
        world.set_up(INDIRECT_WAYS);
    }
    if seed.is_multiple_of(2) {
        world.set_up("ALTER DATABASE ledgerline SET ledgerline.read_committed = 'postgresql'");
    }
    let clock = world.cluster.clock();
    let client = |number| {
        let (connection, dice, clock) = (world.connect(), dice.fork(), clock.clone());
        Client {
            number,
            connection,
            dice,
            clock,
            has_faults,
            is_indirect,
            open: Vec::new(),
            savepoint: None,
            ended: &ended,
        }
    };
    let mut clients = pin!(join_all((0..CLIENTS).map(client).map(Client::run)));
    let pause = Duration::from_millis(700);
    while let Either::Right(_) = world.cluster.block_on(select(&mut clients, pin!(clock.sleep(pause)))) {
        if is_indirect && dice.percent(50) {
            let [from, to] =
                [Role::Router, Role::Checker].map(|role| world.cluster.topology().nodes_in(role).collect());
            let effect = Effect::Slow { by: Duration::from_millis(60) };
            world.cluster.world.network.disturb(Disturbance {
                from,
                to,
                effect,
                until: clock.now() + pause / 2,
            });
        } else if has_faults && dice.percent(50) {
            world.cluster.restart(Role::Checker);
        } else {
            let partitions = dice.between(1..=3);
            world.cluster.rearrange(|topology| topology.checkers = RangeMap::even(vec![None; partitions]));
        }
    }
    judge(&ended.borrow(), has_faults, seed);
}

#[test]
fn with_no_fault_a_lock_has_one_holder_and_a_free_one_is_granted() {
    (0..SEEDS).for_each(|seed| run(seed, false, false));
}

#[test]
fn two_holders_do_not_both_commit_while_checkers_fail() {
    (0..SEEDS).for_each(|seed| run(seed, true, false));
}

#[test]
fn the_locks_of_copies_triggers_and_procedures_have_one_holder_while_checkers_lag_and_fail() {
    for has_faults in [false, true] {
        (0..SEEDS).for_each(|seed| run(seed, has_faults, true));
    }
}
