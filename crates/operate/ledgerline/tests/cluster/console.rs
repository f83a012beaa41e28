//! The console, in a real browser.

use crate::harness::*;
use rustix::process::Signal;
use std::process::{Command, Stdio};
use tempfile::tempdir;

/// Waits until the page, as a real browser builds it, has all these words.
#[track_caller]
fn shows(console: &str, words: &[&str]) {
    let profile = tempdir().unwrap();
    let mut browser = Command::new("chromium");
    browser.args(["--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]);
    browser.args(["--disable-component-update", "--virtual-time-budget=500", "--dump-dom", console]);
    browser.arg(format!("--user-data-dir={}", profile.path().display()));
    eventually(&format!("the console to show {words:?}"), || {
        let page = browser.succeeds();
        words.iter().all(|word| page.contains(word)).then_some(())
    });
}

#[test]
fn the_console_points_at_a_hot_row_and_at_a_paused_journal() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), SMALL);
    let console = cluster.status()["console"].as_str().unwrap().to_owned();
    shows(&console, &["Healthy", "Nothing is contended", "transactions under way", "% used"]);

    query(
        &cluster.urls[0],
        "CREATE TABLE prizes (id int PRIMARY KEY, holder int); INSERT INTO prizes VALUES (7, 0)",
    );
    let script = directory.path().join("grab.pgbench");
    std::fs::write(&script, "UPDATE prizes SET holder = :client_id WHERE id = 7").unwrap();
    let mut grab = Command::new("pgbench");
    grab.args(["-n", "-M", "prepared", "-c", "8", "-T", "600", "--max-tries", "0", &cluster.urls[0], "-f"]);
    let _grabbers = Process(grab.arg(&script).stdout(Stdio::null()).spawn().unwrap());
    shows(&console, &["prizes (id)=(7)", "UPDATE prizes SET holder"]);

    let journal = cluster.processes().into_iter().find(|process| process["group"] == "j1").unwrap();
    assert!(http_get(journal["address"].as_str().unwrap(), "/metrics").contains("ledgerline_raft_term{"));
    assert!(http_get(&console, "/metrics").contains("# TYPE ledgerline_gateway_commits counter"));
    signal(&journal["pid"], Signal::STOP);
    shows(&console, &["Not healthy", &format!("journal n{} of j1", journal["node"]), "is not answering"]);
    assert!(http_get(&console, "/problems").starts_with("HTTP/1.1 503"));
    eventually("a balancer to keep this machine", || http_get(&console, "/health").find("200 OK"));
    signal(&journal["pid"], Signal::CONT);
    shows(&console, &["Healthy"]);
}
