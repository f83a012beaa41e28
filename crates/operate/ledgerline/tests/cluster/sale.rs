//! The on-sale through real processes, while they are killed, restarted, added and drained.

use crate::harness::*;
use rustix::process::Signal;
use std::process::Command;
use tempfile::tempdir;

#[test]
fn the_demo_sells_through_its_faults_and_passes_its_audit() {
    let story = ledgerline("demo --port 0 --seconds 4").succeeds();
    for words in ["console, at http://", "Freezing all three replicas", ", 0 lost", "psql postgres://"] {
        assert!(story.contains(words), "expected {words:?} in {story}");
    }
}

#[test]
fn the_customers_scripts_run_unchanged_and_the_audit_is_clean_throughout() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::stocked(directory.path(), SMALL);
    for mix in ["peak", "hot", "cold"] {
        let mut run = Command::new(onsale("run.sh"));
        run.args([mix, "2000", "3", "2", "4"]).args(&cluster.urls).env("THREADS", "2");
        let sale = std::thread::spawn(move || run.succeeds());
        while !sale.is_finished() {
            cluster.audit();
        }
        sale.join().unwrap();
    }
    assert_ne!(query(&cluster.urls[1], "SELECT count(*) FROM orders"), "0");
    cluster.verify();
}

#[test]
fn killing_every_process_in_mid_sale_loses_no_acknowledged_order() {
    let directory = tempdir().unwrap();
    let mut cluster = Cluster::stocked(directory.path(), SMALL);
    let sale = Sale::start(&cluster.urls);
    let pids = cluster.pids();
    cluster.supervisor.0.kill().unwrap();
    let is_running =
        |pid| std::fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| !it.is_empty());
    eventually("the children to die with their supervisor", || (!pids.iter().any(is_running)).then_some(()));
    let acknowledged = sale.finish();

    let cluster = Cluster::up(directory.path(), "");
    cluster.assert_has_orders(&acknowledged);
    cluster.audit();
    cluster.verify();
}

#[test]
fn a_process_of_each_role_is_killed_and_comes_back() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::stocked(directory.path(), SMALL);
    let sale = Sale::start(&cluster.urls);
    for role in ["gateway", "checker", "journal", "sequencer", "router", "storage"] {
        let in_role = cluster.processes().into_iter().filter(|process| process["role"] == role);
        let pid = in_role.max_by_key(|process| process["leader"].as_bool()).unwrap()["pid"].clone();
        signal(&pid, Signal::KILL);
        eventually("a restart", || (!cluster.pids().contains(&pid)).then_some(()));
        cluster.command("status --wait 180").succeeds();
        sale.sell_more();
    }
    cluster.assert_has_orders(&sale.finish());
    cluster.audit();
    cluster.verify();
}

#[test]
fn a_rolling_restart_in_mid_sale_replaces_every_process_and_loses_nothing() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::stocked(directory.path(), SMALL);
    let (before, sale) = (cluster.pids(), Sale::start(&cluster.urls));
    cluster.command("restart").succeeds();
    assert!(cluster.pids().iter().all(|pid| !before.contains(pid)));
    sale.sell_more();
    cluster.assert_has_orders(&sale.finish());
    cluster.audit();
    cluster.verify();
}

#[test]
fn the_cluster_grows_and_shrinks_in_mid_sale() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::stocked(directory.path(), SMALL);
    let sale = Sale::start(&cluster.urls[..1]);
    for (counts, processes) in [
        ("--gateways 3 --journals 4 --subscribers 9 --checkers 2 --shards 2", 3 + 12 + 9 + 3 + 4 + 3),
        ("--gateways 1 --journals 1 --subscribers 3 --checkers 1 --shards 1", 1 + 3 + 3 + 2 + 2 + 3),
    ] {
        cluster.command(&format!("scale {counts}")).succeeds();
        assert_eq!(cluster.processes().len(), processes);
        sale.sell_more();
    }
    cluster.assert_has_orders(&sale.finish());
    cluster.audit();
    cluster.verify();
}

#[test]
fn forty_eight_journals_and_three_hundred_subscribers_sell_tickets_on_one_machine() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::stocked(directory.path(), "--journals 48 --subscribers 300");
    cluster.assert_has_orders(&Sale::start(&cluster.urls).finish());
    cluster.audit();
    cluster.verify();
}
