//! The commands for many machines, with loopback addresses for hosts.

use crate::harness::*;
use rustix::process::Signal;
use serde_json::Value;
use std::fs;
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use tempfile::{TempDir, tempdir};

pub struct Fleet {
    pub directory: TempDir,
    network: String,
    /// For clients. The one below is for balancers.
    pub port: u16,
}

impl Fleet {
    /// Three machines, each with a gateway.
    pub fn start() -> (Fleet, [Process; 3]) {
        let (network, port) =
            (format!("127.255.{}", rand::random::<u8>()), rand::random_range(20_000..32_000));
        let fleet = Fleet { directory: tempdir().unwrap(), network, port };
        let ports = format!(
            "--client-port {port} --balancer-port {} --console-port {} --first-node-port {}",
            port - 1,
            port + 1,
            port + 3
        );
        let hosts = [1, 2, 3].map(|number| fleet.host(number)).join(" ");
        let plan = ledgerline(&format!("plan {hosts} --gateways 3 --journals 2 {ports}")).succeeds();
        fs::write(fleet.directory.path().join("cluster.toml"), plan).unwrap();
        (1..=3).for_each(|number| drop(fleet.on_machine("init", number).succeeds()));
        let machines = [1, 2, 3].map(|number| fleet.run(number));
        fleet.verify_from(1);
        (fleet, machines)
    }

    pub fn url(&self, number: u8) -> String {
        format!("postgres://ledgerline@{}:{}/ledgerline", self.host(number), self.port)
    }

    pub fn host(&self, number: u8) -> String {
        format!("{}.{number}", self.network)
    }

    pub fn command(&self, line: &str, number: u8) -> Command {
        let mut command = ledgerline(&format!("{line} --dir machine-{number}"));
        command.current_dir(&self.directory);
        command
    }

    fn on_machine(&self, verb: &str, number: u8) -> Command {
        self.command(&format!("{verb} --file cluster.toml --host {}", self.host(number)), number)
    }

    fn run(&self, number: u8) -> Process {
        Process(self.on_machine("run", number).spawn().unwrap())
    }

    fn verify_from(&self, number: u8) {
        self.command("status --wait 180", number).succeeds();
        self.command("verify", number).succeeds();
    }
}

const TABLE: &str = "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)";

#[test]
fn a_machine_is_replaced_under_its_own_name_and_then_under_another() {
    let (fleet, [_first, second, third]) = Fleet::start();
    let file = fleet.directory.path().join("cluster.toml");
    let plan = fs::read_to_string(&file).unwrap();
    query(&fleet.url(2), TABLE);

    drop(second);
    fs::rename(fleet.directory.path().join("machine-2"), fleet.directory.path().join("lost")).unwrap();
    fleet.on_machine("init", 2).fails_with("already running");
    let _second = fleet.run(2);
    fleet.verify_from(2);

    drop(third);
    fs::write(&file, plan.replace(&fleet.host(3), &fleet.host(4))).unwrap();
    let _fourth = fleet.run(4);
    fleet.command("scale --file cluster.toml", 1).succeeds();
    fleet.verify_from(4);
    assert!(!fleet.command("status --json", 4).succeeds().contains(&fleet.host(3)));
    assert_eq!(query(&fleet.url(4), "SELECT sum(n) FROM t"), "500500");
}

#[test]
fn with_one_machine_gone_and_another_restarted_an_operator_restores_the_quorum() {
    let (fleet, [_first, second, third]) = Fleet::start();
    query(&fleet.url(1), TABLE);
    let mut earlier = psql(&fleet.url(1), "SELECT 1");
    earlier.args(["-f", "-"]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut earlier = earlier.spawn().unwrap();
    earlier.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    drop((third, second));
    let _second = fleet.run(2);

    let waiting = eventually("a sequencer and two journal replicas to wait for their peers", || {
        let status: Value = serde_json::from_str(&fleet.command("status --json", 1).succeeds()).unwrap();
        let rejoining =
            status["processes"].as_array()?.iter().filter(|process| process["state"] == "rejoining");
        Some(rejoining.map(|process| process["node"].clone()).collect::<Vec<_>>()).filter(|it| it.len() == 3)
    });
    earlier.stdin.take().unwrap().write_all(b"INSERT INTO t VALUES (0);").unwrap();
    let complaint = String::from_utf8(earlier.wait_with_output().unwrap().stderr).unwrap();
    assert!(complaint.contains("40001"), "{complaint}");
    // For a new session it is the login that fails, and psql prints no code for that. This is the text of its 40001.
    psql(&fleet.url(1), "INSERT INTO t VALUES (0)").fails_with("timed out waiting for a snapshot");
    let nodes = waiting.iter().map(|node| format!("n{node}")).collect::<Vec<_>>().join(" ");
    fleet.command("status", 1).fails_with(&format!("rejoining  {nodes}"));
    fleet.command(&format!("force-rejoin {nodes}"), 1).succeeds();
    assert_eq!(query(&fleet.url(1), "DELETE FROM t WHERE n = 1000; SELECT count(*) FROM t"), "999");
}

#[test]
fn a_rolling_restart_passes_over_a_dead_process_that_nothing_depends_on() {
    let (fleet, _machines) = Fleet::start();
    let file = fleet.directory.path().join("cluster.toml");
    let absent = format!("machine = [\n{{ host = \"{}\", run = {{ storage = 1 }} }},", fleet.host(4));
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("machine = [", &absent)).unwrap();
    let mut scale = Process(fleet.command("scale --file cluster.toml", 1).spawn().unwrap());
    eventually("the new process", || {
        fleet.command("status --json", 1).succeeds().contains(&fleet.host(4)).then_some(())
    });
    assert!(fleet.command("status --wait 180", 1).succeeds().contains("Nothing depends on them"));
    fleet.command(&format!("restart --host {}", fleet.host(4)), 1).succeeds();
    assert!(scale.0.try_wait().unwrap().is_none(), "`scale` waits for a machine that has never run");
}

#[test]
fn a_switch_is_restarted_and_needs_nothing_more_of_its_supervisor() {
    let (fleet, machines) = Fleet::start();
    let supervisors = machines.each_ref().map(|machine| machine.0.id());
    for supervisor in supervisors {
        let old = eventually("a switch", || switch_of(supervisor));
        signal(&old.into(), Signal::KILL);
        eventually("a new switch", || switch_of(supervisor).filter(|new| *new != old));
        signal(&supervisor.into(), Signal::STOP);
    }
    fleet.verify_from(1);
    query(&fleet.url(1), TABLE);
    let page = http_get(&format!("{}:{}", fleet.host(1), fleet.port + 2), "/metrics");
    let sent = page.lines().find(|line| line.starts_with("ledgerline_switch_packets_sent_total"));
    assert!(sent.is_some_and(|line| !line.ends_with(" 0")), "{page}");
}

fn switch_of(supervisor: u32) -> Option<u32> {
    let wanted = format!("\0switch\0--supervisor\0{supervisor}\0");
    let mut pids =
        fs::read_dir("/proc").ok()?.flatten().filter_map(|it| it.file_name().to_str()?.parse().ok());
    pids.find(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).is_ok_and(|it| it.contains(&wanted)))
}

/// Backs up a cluster that has `orders`, a sequence and a role, and returns the command's `--from`.
fn back_up_a_shop(directory: &std::path::Path) -> String {
    let (shop, backup) = (Cluster::up(&directory.join("shop"), ""), directory.join("backup"));
    let orders = "CREATE TABLE orders (id serial PRIMARY KEY, words text); CREATE USER clerk;
        GRANT SELECT ON orders TO clerk; INSERT INTO orders (words) SELECT n FROM generate_series(1, 5000) n";
    query(&shop.urls[0], orders);
    shop.command("backup").arg("--to").arg(&backup).succeeds();
    format!("--from {}", backup.display())
}

#[test]
fn gateways_that_served_before_a_restore_serve_all_of_it_or_nothing() {
    let (fleet, _machines) = Fleet::start();
    let restore = format!("restore {}", back_up_a_shop(fleet.directory.path()));
    let url = fleet.url(2).parse().unwrap();
    runtime::block_on(async {
        let mut migration = client::Connection::open(&url).await.unwrap();
        let count_orders = async || client::Connection::open(&url).await?.run("SELECT FROM orders").await;
        migration.run("BEGIN; COMMENT ON SCHEMA public IS 'early'").await.unwrap();
        (1..=3).for_each(|number| drop(query(&fleet.url(number), "SELECT 1")));

        let mut restore = fleet.command(&restore, 1);
        let restoring = std::thread::spawn(move || restore.succeeds());
        while !restoring.is_finished() {
            match count_orders().await {
                Ok(rows) => assert_eq!(rows, 5000),
                Err(error) => assert!(["42P01", "57P03", "40001"].contains(&error.code()), "{error}"),
            }
        }
        restoring.join().unwrap();
        assert_eq!(migration.run("COMMIT").await.unwrap_err().code(), "40001");
    });

    query(&fleet.url(2), "CREATE TABLE late (n int); INSERT INTO orders DEFAULT VALUES");
    for number in 1..=3 {
        let clerk = fleet.url(number).replace("ledgerline@", "clerk@");
        assert_eq!(query(&clerk, "SELECT count(DISTINCT id) FROM orders"), "5001");
    }
    fleet.command(&restore, 1).fails_with("already holds data");
}
