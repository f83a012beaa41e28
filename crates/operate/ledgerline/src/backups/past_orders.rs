//! The benchmark's history, as rows that a restore generates. That makes terabytes without a source of that size.

use anyhow::Result;
use backup::Snapshot;
use bench::History;
use clap::value_parser;
use extract::{Generated, Generator};
use std::ops::Range;

/// Hidden, since they are only for trials. They mean what they do for `bench load`.
#[derive(clap::Args)]
pub struct PastOrders {
    /// Add so many past orders to a backup of the benchmark's tables [default: none]
    #[arg(long, hide = true, requires = "accounts", conflicts_with_all = ["table", "follow"], value_parser = value_parser!(i64).range(1..1 << 40))]
    history: Option<i64>,
    /// How many accounts the backup has [default: none, which is only without --history]
    #[arg(long, hide = true, requires = "history", value_parser = value_parser!(i64).range(1..1 << 40))]
    accounts: Option<i64>,
    /// Unless this is 0, `orders` needs a last column `details`
    #[arg(long, hide = true, requires = "history", default_value_t = 0)]
    details: u16,
}

impl PastOrders {
    pub fn are_wanted(&self) -> bool {
        self.history.is_some()
    }

    pub fn beside(&self, snapshot: &Snapshot, database: &str) -> Result<Option<Generated<Orders>>> {
        let orders = |(orders, accounts)| Orders(History::of(orders, accounts, self.details));
        let generated = |orders| Generated::new(snapshot, database, "orders", orders);
        self.history.zip(self.accounts).map(orders).map(generated).transpose()
    }
}

pub struct Orders(History);

impl Generator for Orders {
    fn identity(&self) -> u64 {
        let History { orders, accounts, details_bytes, .. } = self.0;
        crc32c::crc32c(&protocol::codec::encode(&(orders, accounts, details_bytes))).into()
    }

    fn rows(&self) -> i64 {
        self.0.orders
    }

    fn least_id(&self, number: i64) -> i64 {
        self.0.least_id(number)
    }

    fn groups(&self) -> i64 {
        self.0.accounts
    }

    fn numbers_in(&self, account: i64) -> Range<i64> {
        self.0.orders_of(account)
    }

    fn write_row(&self, number: i64, id: i64, is_whole: bool, line: &mut String) {
        self.0.write_single(number, id, is_whole, line)
    }
}
