//! Short runs of `ledgerline faults`. They share the machine with other tests, so the strict verdicts on time are left
//! to `tests/bugs/cluster/no_single_fault_gives_a_gap_of_a_second.py`, which runs alone.

use crate::harness::{Outcome, ledgerline, query};
use crate::peer::Postgres;
use std::process::Command;

fn no_promise_is_broken_by(mut test: Command, faults: &str) {
    let namespaces = ["--map-root-user", "--net", "--mount", "--pid", "--mount-proc", "--fork", "true"];
    if let Err(refusal) = Command::new("unshare").args(namespaces).outcome() {
        return eprintln!("SKIPPED, because this machine allows no namespaces: {refusal}");
    }
    let directory = tempfile::tempdir().unwrap();
    test.args(format!("faults run --untimed --machines 3 --clients 6 {faults}").split(' '));
    test.args(["--plan", "--gateways 2 --journals 2 --subscribers 3 --checkers 2"]);
    let report = test.arg("--dir").arg(directory.path().join("run")).succeeds();
    let published = report.lines().find_map(|line| line.strip_prefix("transactions published and checked: "));
    assert!(published.is_some_and(|count| count != "0"), "logical replication was not recorded: {report}");
}

#[test]
fn no_promise_is_broken_while_machines_fail() {
    let mut test = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/clients/with-drivers"));
    test.arg(ledgerline("").get_program());
    no_promise_is_broken_by(
        test,
        "--seconds 30 --only kill,freeze,isolate,deafen,old-disk --at leader-machine",
    );
}

#[test]
fn no_promise_is_broken_when_every_process_is_killed_in_mid_sale() {
    no_promise_is_broken_by(ledgerline(""), "--seconds 8 --only restart --at everything --rate 20");
}

#[test]
fn the_checker_fails_postgresql_at_read_committed_and_passes_it_at_repeatable_read() {
    let postgres = Postgres::start();
    let mut record = ledgerline("faults record --seconds 4 --pause-ms 0 --history");
    record.arg(postgres.directory.path().join("history")).arg(&postgres.url);
    query(&postgres.url, "ALTER ROLE postgres SET deadlock_timeout = '10ms'");
    record.fails_with("BROKEN: WholeSnapshots");
    query(&postgres.url, "ALTER ROLE postgres SET default_transaction_isolation = 'repeatable read'");
    record.succeeds();
}
