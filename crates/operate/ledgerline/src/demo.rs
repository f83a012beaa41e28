//! `ledgerline demo`: a sale on a small cluster that lasts as long as the command, with two faults in the middle.

use crate::cluster_file::Ports;
use crate::directory::Directory;
use crate::plan::Counts;
use crate::{node, ports, up};
use anyhow::{Context, Result};
use clap::Parser;
use console::{Monitor, Process};
use protocol::Role;
use rustix::process::{Pid, Signal, kill_process};
use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpListener};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// One is frozen, and the sale needs another.
const JOURNALS: usize = 2;
const ACCOUNTS: u32 = 20_000;
/// Of 50,000 seats each, which is enough for the longest sale at the highest rate.
const EVENTS: u32 = 3;
/// A light load for any laptop, since the point is what the faults do to it. `ledgerline bench` finds the limit.
const COMMITS_PER_CORE: usize = 25;
const FEWEST_COMMITS: usize = 10;
const MOST_COMMITS: usize = 500;
/// A machine that is busy with other work gets a lighter sale still: this many checkouts in the time that it took
/// to open the wallets, which is less than half of what it could do.
const COMMITS_PER_LOAD_TIME: f64 = 300.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// The port for psql [default: 5432, or a free one]
    #[arg(long)]
    port: Option<u16>,
    /// How long the sale lasts
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(4..=30))]
    seconds: u32,
    /// Stop after the sale. Without a terminal, it always does
    #[arg(long)]
    exit: bool,
}

pub fn run(Arguments { port, seconds, exit }: Arguments) -> Result<()> {
    let usual = Ports::DEFAULT.clients;
    let port = match port {
        Some(port) => port,
        None if TcpListener::bind((Ipv4Addr::LOCALHOST, usual)).is_ok() => usual,
        None => ports::listen_on_spare(usual)?.local_addr()?.port(),
    };
    let scratch = tempfile::Builder::new().prefix("ledgerline-demo-").tempdir()?;
    let directory = Directory::new(scratch.path().to_owned());
    let stay = !exit && std::io::stdin().is_terminal();
    let counts = Counts { journals: Some(JOURNALS), ..Counts::default() };
    println!("Starting a cluster, with one process for each node…");
    up::serve(
        up::Arguments { directory, port, counts, credentials: None, tuning: Default::default() },
        async |directory, monitor| {
            let running = directory.running()?;
            let url = running.urls.into_values().next().expect("a cluster has a gateway");
            println!(
                "{} processes are up. Watch them in the console, at {}",
                running.pids.len(),
                running.console
            );
            sell(&url, seconds, monitor).await?;
            if stay {
                println!("\nLook around:\n\n    psql {url}\n    {}\n", running.console);
                println!("Ctrl-C stops the cluster and deletes its data.");
                std::future::pending::<()>().await;
            }
            println!(
                "\nFor a cluster that stays, and psql on it:\n\n    ledgerline up --dir data --port {port}"
            );
            println!("    psql {url}");
            Ok(())
        },
    )
}

async fn sell(url: &str, seconds: u32, monitor: &Monitor) -> Result<()> {
    println!("\nOpening {ACCOUNTS} wallets, and {EVENTS} stadiums…");
    let began = Instant::now();
    bench(format!("load --accounts {ACCOUNTS} --events {EVENTS} {url}")).await?;
    let bearable = (COMMITS_PER_LOAD_TIME / began.elapsed().as_secs_f64()) as usize;
    let rate = bearable.min(node::cores() * COMMITS_PER_CORE).clamp(FEWEST_COMMITS, MOST_COMMITS);
    println!("\nThe sale opens: {rate} checkouts a second, with ten reads beside each, for {seconds} s.");
    println!("Each checkout changes two seats, a wallet, an order and a stadium's inventory, atomically.\n");
    let sale = bench(format!("peak --rate {rate} --seconds {seconds} --warm-up 0 --connections 50 {url}"));
    tokio::try_join!(sale, disturb(monitor, Duration::from_secs(seconds.into())))?;
    Ok(())
}

/// Freezes a journal for the second fifth of the sale, and later kills the sequencer's leader.
async fn disturb(monitor: &Monitor, sale: Duration) -> Result<()> {
    sleep(sale / 5).await;
    let processes = monitor.status().processes;
    let journals = || processes.iter().filter(|process| process.role == Role::Journal);
    let busiest = journals().max_by_key(|process| process.metrics.get("journal_appends_total"));
    let group = &busiest.context("a cluster has a journal")?.group;
    let replicas: Vec<_> = journals().filter(|process| process.group == *group).collect();
    let name = group.as_deref().unwrap_or_default();
    println!("  ▶ Freezing all three replicas of the busiest journal, {name}. Commits go to the other one.");
    signal(&replicas, Signal::STOP);
    sleep(sale / 5).await;
    println!("  ▶ Waking {name}. Whatever it held has missed its deadline, so nothing commits twice.");
    signal(&replicas, Signal::CONT);

    sleep(sale / 4).await;
    let processes = monitor.status().processes;
    if let Some(leader) = processes.iter().find(|process| process.role == Role::Sequencer && process.leader) {
        println!("  ▶ Killing the sequencer's leader, which orders every commit. Another takes over.");
        signal(&[leader], Signal::KILL);
    }
    Ok(())
}

fn signal(processes: &[&Process], signal: Signal) {
    for pid in processes.iter().filter_map(|process| Pid::from_raw(process.pid? as i32)) {
        // It fails only if the process has ended by itself.
        let _ = kill_process(pid, signal);
    }
}

async fn bench(line: String) -> Result<()> {
    let arguments = bench::Arguments::try_parse_from(["bench"].into_iter().chain(line.split(' ')))?;
    crate::on_thread(|| bench::run(arguments)).await
}
