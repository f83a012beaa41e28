//! Bad statements, bytes and commands get errors, and nothing dies.

use crate::harness::*;
use rustix::process::Signal;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;
use tempfile::tempdir;

/// What comes back for `bytes`, until the other side hangs up.
fn provoke(address: &str, bytes: &[u8]) -> String {
    let mut socket = TcpStream::connect(address).unwrap();
    let _ = socket.write_all(bytes);
    let _ = socket.shutdown(Shutdown::Write);
    let mut answer = Vec::new();
    let _ = socket.read_to_end(&mut answer);
    String::from_utf8_lossy(&answer).into_owned()
}

#[test]
fn bad_statements_and_bad_bytes_get_errors_and_no_process_dies() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SMALL);
    let (url, pids) = (&cluster.urls[0], cluster.pids());
    query(url, "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (0, 'kept')");

    let too_deep = format!("SELECT {}1{}", "(1 + ".repeat(20_000), ")".repeat(20_000));
    // Without RETURNING it would be a bulk load, which has no limit.
    let too_large =
        "INSERT INTO notes SELECT n, repeat('x', 1000000) FROM generate_series(1, 300) AS n RETURNING id";
    for (sql, complaint) in [("SELEC 1", "42601"), (&too_deep, "ERROR"), (too_large, "54000")] {
        let error = retrying(&mut psql(url, sql)).unwrap_err();
        assert!(error.contains(complaint), "{error:.200}");
    }

    let gateway = url.split(['@', '/']).nth(3).unwrap();
    let startup = b"\0\0\0\x19\0\x03\0\0user\0ledgerline\0\0";
    for bytes in [&b"Q\x7f\xff\xff\xff"[..], b"?\0\0\0\x04", b"B\0\0\0\x06\xff\xff"] {
        let answer = provoke(gateway, &[startup, bytes].concat());
        assert!(answer.contains("C08P01") || answer.contains("C54000"), "{bytes:?} got {answer:?}");
    }
    let noise: Vec<u8> = (0..4096u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 13) as u8).collect();
    provoke(gateway, &noise);
    for process in cluster.processes() {
        provoke(process["address"].as_str().unwrap(), &noise);
    }

    assert_eq!(query(url, "SELECT body FROM notes"), "kept");
    assert_eq!(cluster.pids(), pids);
    cluster.command("up --port 0").fails_with("is in use by another ledgerline");
}

#[test]
fn a_port_in_use_is_named() {
    let (directory, taken) = (tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = taken.local_addr().unwrap().port();
    let mut up = ledgerline(&format!("up --port {port} --dir"));
    up.arg(directory.path()).fails_with(&format!("cannot listen on port {port}: Address already in use"));
}

#[test]
fn mistaken_commands_say_what_is_wrong() {
    let directory = tempdir().unwrap();
    let plan = ledgerline("plan a b c").succeeds();
    std::fs::write(directory.path().join("good.toml"), &plan).unwrap();
    std::fs::write(directory.path().join("bad.toml"), plan.replace("storage", "storgae")).unwrap();
    for (line, complaint) in [
        ("run --file missing.toml --dir d", "cannot use the cluster file missing.toml"),
        ("run --file bad.toml --dir d", "unknown variant `storgae`"),
        ("run --file good.toml --host z --dir d", "no machine with the host \"z\""),
        ("run --file good.toml --host a --dir d", "--insecure"),
        ("run --file good.toml --host a --credentials nowhere --dir d", "nowhere/authority.pem"),
        ("status --dir nowhere", "there is no cluster in"),
        ("up --dir d --subscribers 2", "--subscribers"),
    ] {
        ledgerline(line).current_dir(&directory).fails_with(complaint);
    }
}

#[test]
fn a_command_does_not_take_a_stalled_cluster_for_a_stopped_one() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), "--journals 1 --subscribers 3");
    let pids = cluster.pids();
    pids.iter().for_each(|pid| signal(pid, Signal::STOP));
    let mut verify = cluster.command("verify");
    let verdict = std::thread::spawn(move || verify.outcome());
    std::thread::sleep(Duration::from_secs(2));
    pids.iter().for_each(|pid| signal(pid, Signal::CONT));
    verdict.join().unwrap().unwrap();
}
