//! Seeing, stopping and limiting sessions, across gateways.

use crate::harness::*;
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

/// A psql that stays connected, and that the test types into.
struct Terminal(Process);

impl Terminal {
    fn open(url: &str, name: &str) -> Terminal {
        let mut psql = Command::new("psql");
        psql.args(["-qAtwX", "-v", "VERBOSITY=sqlstate", url]).env("PGAPPNAME", name);
        psql.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
        let terminal = Terminal(Process(psql.spawn().unwrap()));
        await_answer(url, &activity_of(name, "state"), "idle");
        terminal
    }

    fn send(&mut self, sql: &str) {
        writeln!(self.0.0.stdin.as_mut().unwrap(), "{sql};").unwrap();
    }

    fn next_complaint(&mut self) -> String {
        BufReader::new(self.0.0.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap()
    }
}

fn activity_of(name: &str, columns: &str) -> String {
    format!("SELECT {columns} FROM pg_stat_activity WHERE application_name = '{name}'")
}

#[track_caller]
fn await_answer(url: &str, sql: &str, wanted: &str) {
    eventually(sql, || psql(url, sql).outcome().ok().filter(|answer| answer == wanted));
}

#[test]
fn an_operator_finds_a_blocker_on_another_gateway_and_ends_it() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), "--gateways 3 --journals 1 --subscribers 3");
    let [first, second, operator] = &cluster.urls[..] else { panic!("there are three gateways") };
    query(first, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 0)");

    let (mut holder, mut waiter) = (Terminal::open(first, "holder"), Terminal::open(second, "waiter"));
    // A session's advisory lock, unlike an idle transaction's row lock, does not lapse on a slow machine.
    holder.send("SELECT pg_advisory_lock(7)");
    await_answer(operator, "SELECT objid, granted FROM pg_locks", "7|t");
    let blockers = "SELECT blocker.application_name, blocked.wait_event, blocked.query, host(blocked.client_addr) LIKE '127.%'
                    FROM pg_stat_activity blocked JOIN pg_stat_activity blocker ON blocker.pid = ANY (pg_blocking_pids(blocked.pid))";
    waiter.send("SELECT pg_advisory_lock(7)");
    await_answer(operator, blockers, "holder|advisory|SELECT pg_advisory_lock(7);|t");
    await_answer(operator, &activity_of("waiter", "pg_cancel_backend(pid)"), "t");
    assert!(waiter.next_complaint().contains("57014"));

    waiter.send("SELECT pg_advisory_lock(7); UPDATE t SET n = n + 1");
    holder.send("BEGIN; INSERT INTO t VALUES (2, 0)");
    await_answer(operator, &activity_of("holder", "state, left(query, 6)"), "idle in transaction|INSERT");
    query(operator, &activity_of("holder", "pg_terminate_backend(pid, 60000)"));
    await_answer(operator, "TABLE t", "1|1");
    holder.send("COMMIT");
    assert!(holder.next_complaint().contains("57P01"));

    waiter.send("SELECT pg_sleep(3600)");
    await_answer(operator, &activity_of("waiter", "state"), "active");
    query(operator, &activity_of("waiter", "pg_terminate_backend(pid)"));
    assert!(waiter.next_complaint().contains("57P01"));

    // A frozen gateway is named, and the others are still heard.
    let gateways: Vec<_> = cluster.processes().into_iter().filter(|it| it["role"] == "gateway").collect();
    signal(&gateways[0]["pid"], Signal::STOP);
    let own = "SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid()";
    let output =
        eventually("a survey", || psql(operator, own).output().ok().filter(|it| it.stdout == b"active\n"));
    signal(&gateways[0]["pid"], Signal::CONT);
    assert!(String::from_utf8_lossy(&output.stderr).contains("did not answer"));
}

#[test]
fn a_superuser_gets_in_however_full_the_gateway_is() {
    let directory = tempfile::tempdir().unwrap();
    let (data, log) = (directory.path().join("data"), directory.path().join("log"));
    let options = "--journals 1 --subscribers 3 --max-connections 5";
    let cluster = Cluster::up_logging_to(&data, options, std::fs::File::create(&log).unwrap().into());
    let (root, clerk) = (&cluster.urls[0], &cluster.urls[0].replace("ledgerline@", "clerk@"));
    query(root, "CREATE USER clerk");
    let _sessions = ["first", "second"].map(|name| Terminal::open(root, name));
    let is_reserved = |complaint: &String| complaint.contains("reserved for superusers");
    eventually("a refusal", || psql(clerk, "SELECT 1").outcome().err().filter(is_reserved));

    let address = root.split(['@', '/']).nth(3).unwrap();
    let mut silent: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();
    await_answer(root, "SELECT count(*) FROM pg_stat_activity", "3");
    assert_eq!(silent[0].read(&mut [0]).unwrap(), 0, "the oldest has made room");

    let is_refusal =
        |line: &&str| line.contains("refused a login") && line.contains("reserved for superusers");
    let log = std::fs::read_to_string(log).unwrap();
    assert!(
        log.lines().find(is_refusal).is_some_and(|line| line.contains("clerk") && line.contains("127.")),
        "{log}"
    );
}
