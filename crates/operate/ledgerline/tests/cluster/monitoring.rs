//! What an operator learns from SQL, from the log and from Prometheus.

use crate::harness::*;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::tempdir;

#[test]
fn statements_are_counted_over_all_gateways_and_slow_ones_are_logged_without_their_literals() {
    let directory = tempdir().unwrap();
    let log = directory.path().join("log");
    let options = "--gateways 2 --journals 1 --subscribers 3";
    let cluster =
        Cluster::up_logging_to(&directory.path().join("data"), options, File::create(&log).unwrap().into());
    let [first, second] = &cluster.urls[..] else { panic!("there are two gateways") };
    query(first, "CREATE EXTENSION pg_stat_statements; CREATE ROLE clerk LOGIN");
    query(first, "ALTER ROLE clerk SET log_min_duration_statement = '50ms'");
    let clerk = second.replace("ledgerline@", "clerk@");

    query(first, "SELECT generate_series(1, 2), 'a'");
    query(second, "SELECT generate_series(1,  3), 'b'");
    psql(second, "SELECT generate_series(1, 'x'), 'c'").fails_with("22P02");
    let look =
        "SELECT query, calls, rows, min_exec_time <= max_exec_time FROM pg_stat_statements WHERE rows = 5";
    assert_eq!(query(first, look), "SELECT generate_series($1, $2), $3|2|5|t");
    assert_eq!(query(&clerk, look), "<insufficient privilege>|2|5|t");
    assert!(retrying(&mut psql(&clerk, "SELECT pg_stat_statements_reset()")).unwrap_err().contains("42501"));
    query(second, "SELECT pg_stat_statements_reset()");
    assert_eq!(query(first, look), "");

    query(first, "SELECT pg_sleep(0.06) AS unlogged");
    query(&clerk, "SELECT pg_sleep(0.06), 'sesame'");
    assert!(
        retrying(&mut psql(&clerk, "SET log_min_duration_statement = -1")).unwrap_err().contains("42501")
    );
    let log = fs::read_to_string(log).unwrap();
    let line = log.lines().find(|line| line.contains("SELECT pg_sleep($1), $2")).expect(&log);
    assert!(line.contains("slow statement") && line.contains(r#"user="clerk""#), "{line}");
    assert!(!log.contains("sesame") && !log.contains("unlogged"), "{log}");
}

fn monitoring(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy/monitoring").join(name)
}

#[test]
fn the_alerts_pass_their_tests_and_they_and_the_dashboard_name_only_metrics_that_there_are() {
    Command::new("promtool").args(["test", "rules"]).arg(monitoring("alerts-test.yml")).succeeds();

    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), "--journals 1 --subscribers 3");
    query(&cluster.urls[0], "SELECT 1");
    let backup = tempdir().unwrap();
    let _slot = Process(cluster.command("backup --follow").arg("--to").arg(backup.path()).spawn().unwrap());
    let console = cluster.status()["console"].as_str().unwrap().to_owned();
    let text =
        ["alerts.yml", "dashboard.json"].map(|name| fs::read_to_string(monitoring(name)).unwrap()).concat();
    let words = text.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    for name in words.filter(|word| word.starts_with("ledgerline_")) {
        eventually(name, || {
            let page = http_get(&console, "/metrics");
            ["{", " "].iter().any(|next| page.contains(&format!("\n{name}{next}"))).then_some(())
        });
    }
}

#[test]
fn every_metric_has_a_help_text_and_the_list_in_the_documents_is_current() {
    let directory = tempdir().unwrap();
    let cluster = Cluster::up(directory.path(), "--journals 1 --subscribers 3");
    query(&cluster.urls[0], "SELECT 1");
    let page = http_get(cluster.status()["console"].as_str().unwrap(), "/metrics");
    let helps = Vec::from_iter(page.lines().filter_map(|line| line.strip_prefix("# HELP ")));
    let bare = Vec::from_iter(helps.iter().filter(|help| !help.trim_end().contains(' ')));
    assert!(!helps.is_empty() && bare.is_empty(), "add these to help.txt: {bare:?}");

    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let listed = fs::read_to_string(root.join("docs/metrics.md")).unwrap();
    let is_current = Command::new(root.join("scripts/list-metrics")).succeeds() == listed.trim();
    assert!(is_current, "run scripts/list-metrics > docs/metrics.md");
}
