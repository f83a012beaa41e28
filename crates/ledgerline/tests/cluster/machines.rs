//! The commands for many machines, with loopback addresses for hosts.

use crate::harness::*;
use std::fs;
use std::process::Command;
use tempfile::{TempDir, tempdir};

struct Fleet {
    directory: TempDir,
    network: String,
}

impl Fleet {
    fn host(&self, number: u8) -> String {
        format!("{}.{number}", self.network)
    }

    fn command(&self, line: &str, number: u8) -> Command {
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

#[test]
fn a_machine_is_replaced_under_its_own_name_and_then_under_another() {
    let network = format!("127.255.{}", rand::random::<u8>());
    let fleet = Fleet { directory: tempdir().unwrap(), network };
    let port = rand::random_range(20_000..32_000);
    let ports = format!("--client-port {port} --console-port {} --first-node-port {}", port + 1, port + 2);
    let hosts = [1, 2, 3].map(|number| fleet.host(number)).join(" ");
    let plan = ledgerline(&format!("plan {hosts} --gateways 3 --journals 2 {ports}")).succeeds();
    let file = fleet.directory.path().join("cluster.toml");
    fs::write(&file, &plan).unwrap();
    (1..=3).for_each(|number| drop(fleet.on_machine("init", number).succeeds()));
    let [_first, second, third] = [1, 2, 3].map(|number| fleet.run(number));
    fleet.verify_from(1);
    let url = |number| format!("postgres://ledgerline@{}:{port}/ledgerline", fleet.host(number));
    query(&url(2), "CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 1000)");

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
    assert_eq!(query(&url(4), "SELECT sum(n) FROM t"), "500500");
}
