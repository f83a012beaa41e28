//! `ledgerline generate`: the benchmark's starting state, as sorted files. That makes terabytes without a source of that size.

use crate::directory::Directory;
use anyhow::Result;
use backup::Cluster;
use bench::{History, OPENING_BALANCE, Part, SEATS_PER_EVENT, Size, price_of};
use extract::Generator;
use std::fmt::Write;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::time::Instant;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    directory: Directory,
    #[command(flatten)]
    size: Size,
    /// Be part I of N, counted from 0. Run each on another of the cluster's machines
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    part: Part,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run(Arguments { directory, size, part, threads }: Arguments) -> Result<()> {
    let (started, threads) = (Instant::now(), threads.map_or(crate::node::cores(), usize::from));
    // To ask every node how it is, as other commands do, would be a million connections for a thousand parts.
    let cluster =
        Cluster { topology: directory.topology()?, access: directory.running()?.site.access()?, threads };
    let generators: [&dyn Generator; 4] = [
        &Stock {
            table: "wallets",
            groups: size.accounts,
            rows_each: 1,
            write: |account, _, line| write!(line, "{account}\t{OPENING_BALANCE}"),
        },
        &Stock {
            table: "inventory",
            groups: size.events,
            rows_each: 1,
            write: |event, _, line| write!(line, "{event}\t{SEATS_PER_EVENT}\t{SEATS_PER_EVENT}"),
        },
        &Stock {
            table: "seats",
            groups: size.events,
            rows_each: SEATS_PER_EVENT,
            write: |event, seat, line| write!(line, "{event}\t{seat}\t{}", price_of(seat)),
        },
        &Orders(History::new(&size)),
    ];
    let (script, parts) = (size.schema().join("; "), (part.index as usize, part.count as usize));
    extract::generate(&cluster, "ledgerline", &script, &generators, parts)?;
    crate::say(format_args!("Generated part {} of {} in {:.1?}.", part.index, part.count, started.elapsed()))
}

/// A table that has as many rows for each value of its first column.
struct Stock {
    table: &'static str,
    groups: i64,
    rows_each: i64,
    write: fn(i64, i64, &mut String) -> std::fmt::Result,
}

impl Generator for Stock {
    fn table(&self) -> &str {
        self.table
    }

    fn rows(&self) -> i64 {
        self.groups * self.rows_each
    }

    fn groups(&self) -> i64 {
        self.groups
    }

    fn numbers_in(&self, group: i64) -> Range<i64> {
        group * self.rows_each..(group + 1) * self.rows_each
    }

    fn write_row(&self, number: i64, _: i64, _: bool, line: &mut String) {
        (self.write)(number / self.rows_each, number % self.rows_each, line).expect("a string takes any text")
    }
}

struct Orders(History);

impl Generator for Orders {
    fn table(&self) -> &str {
        "orders"
    }

    fn rows(&self) -> i64 {
        self.0.orders
    }

    fn groups(&self) -> i64 {
        self.0.accounts
    }

    fn numbers_in(&self, account: i64) -> Range<i64> {
        self.0.orders_of(account)
    }

    fn least_id(&self, number: i64) -> Option<i64> {
        Some(self.0.least_id(number))
    }

    fn write_row(&self, number: i64, id: i64, is_whole: bool, line: &mut String) {
        self.0.write_single(number, id, is_whole, line)
    }
}
