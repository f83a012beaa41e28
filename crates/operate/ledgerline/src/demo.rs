//! `ledgerline demo`: a stadium goes on sale, on a small cluster that lasts as long as the command.

use crate::cluster_file::Ports;
use crate::directory::Directory;
use crate::plan::Counts;
use crate::{node, ports, up};
use anyhow::Result;
use clap::Parser;
use std::io::IsTerminal;
use std::net::{Ipv4Addr, TcpListener};

#[derive(clap::Args)]
pub struct Arguments {
    /// The port for psql [default: 5432, or a free one]
    #[arg(long)]
    port: Option<u16>,
    /// Stop after the sale. Without a terminal, it always does
    #[arg(long)]
    exit: bool,
}

pub fn run(Arguments { port, exit }: Arguments) -> Result<()> {
    let usual = Ports::DEFAULT.clients;
    let port = match port {
        Some(port) => port,
        None if TcpListener::bind((Ipv4Addr::LOCALHOST, usual)).is_ok() => usual,
        None => ports::listen_on_spare(usual)?.local_addr()?.port(),
    };
    let scratch = tempfile::Builder::new().prefix("ledgerline-demo-").tempdir()?;
    let directory = Directory::new(scratch.path().to_owned());
    let stay = !exit && std::io::stdin().is_terminal();
    println!("Starting a cluster, with one process for each node…");
    up::serve(
        up::Arguments {
            directory,
            port,
            counts: Counts::default(),
            credentials: None,
            tuning: Default::default(),
        },
        async |directory| {
            let running = directory.running()?;
            let url = running.urls.into_values().next().expect("a cluster has a gateway");
            println!("{} processes are up. Watch them at {}", running.pids.len(), running.console);
            sell(&url).await?;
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

async fn sell(url: &str) -> Result<()> {
    let seats = (node::cores() * 100).clamp(400, 2000);
    let fans = seats * 8;
    println!("\nOpening {fans} wallets…");
    bench(format!("load --accounts {fans} --events 0 {url}")).await?;
    println!("\n{seats} seats go on sale, and {fans} fans want them…");
    bench(format!("rush --fans {fans} --seats {seats} --seconds 15 {url}")).await
}

async fn bench(line: String) -> Result<()> {
    let arguments = bench::Arguments::try_parse_from(["bench"].into_iter().chain(line.split(' ')))?;
    crate::on_thread(|| bench::run(arguments)).await
}
