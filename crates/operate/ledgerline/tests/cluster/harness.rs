//! Starting clusters, and talking to them. Nothing here judges how long anything takes.

use rustix::process::{Pid, Signal};
use serde_json::Value;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Only a hang takes this long.
pub const TIMEOUT: Duration = Duration::from_secs(180);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(600);
pub const SMALL: &str = "--gateways 2 --journals 2 --subscribers 6";

pub fn ledgerline(line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    command.args(line.split_whitespace());
    // No process is to reach a real object store, or to ask a real machine for its role.
    for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
        command.env_remove(name);
    }
    command
}

pub fn psql(url: &str, sql: &str) -> Command {
    let mut command = Command::new("psql");
    command.args(["-qAtwX", "-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", url, "-c", sql]);
    command
}

pub fn onsale(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../benchmarks/onsale").join(name)
}

pub trait Outcome {
    /// Standard output if it succeeds, and standard error if not.
    fn outcome(&mut self) -> Result<String, String>;

    #[track_caller]
    fn succeeds(&mut self) -> String {
        self.outcome().unwrap_or_else(|complaint| panic!("{complaint}"))
    }

    #[track_caller]
    fn fails_with(&mut self, words: &str) {
        let complaint = self.outcome().expect_err("it should fail");
        assert!(complaint.contains(words), "expected {words:?} in {complaint:?}");
    }
}

impl Outcome for Command {
    fn outcome(&mut self) -> Result<String, String> {
        let child = self.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let (pid, (sender, receiver)) = (Pid::from_child(&child), std::sync::mpsc::channel());
        std::thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
        let output = receiver.recv_timeout(COMMAND_TIMEOUT).unwrap_or_else(|_| {
            let _ = rustix::process::kill_process(pid, Signal::KILL);
            panic!("{self:?} hangs")
        });
        let [out, error] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
        if output.status.success() { Ok(out.trim().to_owned()) } else { Err(format!("{out}{error}")) }
    }
}

/// Runs one transaction as a client should: again, for as long as it is told 40001.
#[track_caller]
pub fn query(url: &str, sql: &str) -> String {
    retrying(&mut psql(url, sql)).unwrap()
}

pub fn retrying(psql: &mut Command) -> Result<String, String> {
    eventually("an answer other than 40001", || {
        Some(psql.outcome()).filter(|outcome| !outcome.as_ref().is_err_and(|error| error.contains("40001")))
    })
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(started.elapsed() < TIMEOUT, "waited in vain for {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[track_caller]
pub fn audit(url: &str) {
    let findings = query(url, &std::fs::read_to_string(onsale("audit.sql")).unwrap());
    assert_eq!(findings.lines().filter(|line| line.ends_with("|0")).count(), 4, "{findings}");
}

/// Waits until two databases have the same rows in each of `tables`.
#[track_caller]
pub fn await_same_rows(urls: [&str; 2], tables: &[&str]) {
    let rows = |url, table| {
        let text = query(url, &format!("SET TimeZone = UTC; COPY (TABLE {table}) TO STDOUT"));
        let mut lines: Vec<_> = text.lines().map(|line| line.trim().to_owned()).collect();
        lines.sort();
        lines
    };
    for table in tables {
        eventually(&format!("the same rows in {table}"), || {
            (rows(urls[0], table) == rows(urls[1], table)).then_some(())
        });
    }
}

pub fn signal(pid: &Value, signal: Signal) {
    let pid = Pid::from_raw(pid.as_i64().unwrap() as i32).unwrap();
    let _ = rustix::process::kill_process(pid, signal);
}

/// The whole response, from its status line on.
pub fn http_get(address: &str, path: &str) -> String {
    let mut socket = TcpStream::connect(address.trim_start_matches("http://")).unwrap();
    write!(socket, "GET {path} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n").unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).unwrap();
    response
}

/// A process that is killed when the test ends, however it ends.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub struct Cluster {
    pub supervisor: Process,
    pub urls: Vec<String>,
    directory: PathBuf,
}

impl Cluster {
    pub fn up(directory: &Path, options: &str) -> Cluster {
        Cluster::up_logging_to(directory, options, Stdio::inherit())
    }

    pub fn up_logging_to(directory: &Path, options: &str, log: Stdio) -> Cluster {
        let mut up = ledgerline(&format!("up --port 0 {options}"));
        up.stderr(log);
        let mut supervisor = Process(up.arg("--dir").arg(directory).stdout(Stdio::piped()).spawn().unwrap());
        let mut output = BufReader::new(supervisor.0.stdout.take().unwrap()).lines();
        let first_line = std::thread::spawn(move || output.next());
        eventually("the cluster to be ready", || first_line.is_finished().then_some(()));
        let ready = first_line.join().unwrap().expect("`up` has failed").unwrap();
        let urls = ready.strip_prefix("ready ").unwrap().split(' ').map(String::from).collect();
        Cluster { supervisor, urls, directory: directory.to_owned() }
    }

    /// With the benchmark's tables, and a little in them.
    pub fn stocked(directory: &Path, options: &str) -> Cluster {
        let cluster = Cluster::up(directory, options);
        Command::new(onsale("load.sh")).args([&cluster.urls[0], "2000", "3"]).succeeds();
        cluster
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = ledgerline(line);
        command.arg("--dir").arg(&self.directory);
        command
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&self.command("status --json").succeeds()).unwrap()
    }

    pub fn processes(&self) -> Vec<Value> {
        self.status()["processes"].as_array().unwrap().clone()
    }

    pub fn pids(&self) -> Vec<Value> {
        self.processes().iter().map(|process| process["pid"].clone()).collect()
    }

    pub fn audit(&self) {
        audit(&self.urls[0]);
    }

    pub fn verify(&self) {
        self.command("status --wait 180").succeeds();
        self.command("verify").succeeds();
    }

    #[track_caller]
    pub fn assert_has_orders(&self, orders: &[u64]) {
        let found = query(&self.urls[0], "SELECT order_id FROM orders");
        let found: std::collections::HashSet<u64> = found.lines().map(|line| line.parse().unwrap()).collect();
        let lost: Vec<_> = orders.iter().filter(|order| !found.contains(order)).collect();
        assert!(lost.is_empty(), "acknowledged orders were lost: {lost:?}");
    }
}

/// Fans who keep buying one seat each, and remember which orders were acknowledged.
pub struct Sale {
    acknowledged: Arc<std::sync::Mutex<Vec<u64>>>,
    over: Arc<AtomicBool>,
    buyers: Vec<JoinHandle<()>>,
}

impl Sale {
    const BUYERS: u64 = 4;

    pub fn start(urls: &[String]) -> Sale {
        let mut sale = Sale { acknowledged: Arc::default(), over: Arc::default(), buyers: Vec::new() };
        for (buyer, url) in (0..Self::BUYERS).zip(urls.iter().cycle()) {
            let (acknowledged, over, url) =
                (sale.acknowledged.clone(), sale.over.clone(), url.parse().unwrap());
            let buy = async move || {
                let mut connection = None;
                for order in (buyer..150_000).step_by(Self::BUYERS as usize) {
                    if over.load(Ordering::Relaxed) {
                        break;
                    }
                    if connection.is_none() {
                        connection = client::Connection::open(&url).await.ok();
                    }
                    let Some(open) = &mut connection else { continue };
                    match open.run(&checkout(order)).await {
                        Ok(_) => acknowledged.lock().unwrap().push(order),
                        Err(_) => connection = None,
                    }
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
            };
            sale.buyers.push(std::thread::spawn(move || runtime::block_on(buy())));
        }
        sale.sell_more();
        sale
    }

    pub fn acknowledged(&self) -> Vec<u64> {
        self.acknowledged.lock().unwrap().clone()
    }

    pub fn sell_more(&self) {
        let target = self.acknowledged().len() + 100;
        eventually("more orders", || (self.acknowledged().len() >= target).then_some(()));
    }

    pub fn finish(mut self) -> Vec<u64> {
        self.over.store(true, Ordering::Relaxed);
        self.buyers.drain(..).for_each(|buyer| buyer.join().unwrap());
        self.acknowledged()
    }
}

impl Drop for Sale {
    fn drop(&mut self) {
        self.over.store(true, Ordering::Relaxed);
    }
}

fn checkout(order: u64) -> String {
    let (account, event, seat) = (order % 2000, order % 3, order / 3);
    format!(
        "UPDATE seats SET order_id = {order} WHERE event_id = {event} AND seat_no = {seat};
         UPDATE wallets SET balance = balance - 10 WHERE account_id = {account};
         UPDATE inventory SET remaining = remaining - 1 WHERE event_id = {event};
         INSERT INTO orders (order_id, account_id, event_id, quantity, total, status)
         VALUES ({order}, {account}, {event}, 1, 10, 'paid')"
    )
}
