//! The command line.

use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;

use clap::{Args, Parser, Subcommand, value_parser};
use client::Url;

/// Run the on-sale benchmark against Ledgerline or PostgreSQL
#[derive(Debug, Parser)]
pub struct Arguments {
    #[command(subcommand)]
    pub(crate) command: Command,
}

#[derive(Debug, Subcommand)]
pub(crate) enum Command {
    /// Create the tables, and fill them with wallets and unsold seats
    Load(Load),
    /// The marketplace at its busiest: a quarter of the traffic on one event, ten reads for each commit
    Peak(Sale),
    /// Only the contested quarter of peak, without reads
    Hot(Sale),
    /// Peak without the event on sale
    Cold(Sale),
    /// One stadium goes on sale
    Rush(Rush),
    /// Buyers take the best two seats left in one stadium, with SKIP LOCKED
    BestAvailable(BestAvailable),
    /// Check at one snapshot that wallets, orders, seats and inventory agree
    Audit(Audit),
}

/// The tables, and how many rows they begin with.
#[derive(Debug, Args)]
pub struct Size {
    #[arg(long, default_value_t = 1_000_000, value_parser = value_parser!(i64).range(1..1 << 40))]
    pub accounts: i64,
    /// Events of 50,000 seats. A hundred last for about a million checkouts
    #[arg(long, default_value_t = 100, value_parser = value_parser!(i64).range(0..crate::stock::FIRST_STADIUM))]
    pub events: i64,
    /// Orders of past years, which fans see among their own. Each is a line of 80 bytes, and its details
    #[arg(long, default_value_t = 0, value_name = "ORDERS", value_parser = value_parser!(i64).range(0..1 << 40))]
    pub history: i64,
    /// Text that each past order has in a further column: a barcode, an address, notes, and beyond 150 bytes its tickets as JSON
    #[arg(long, default_value_t = 150, value_name = "BYTES")]
    pub details: u16,
    /// Have the index of a fan's orders include all that her list shows. Every sale's summary then says so
    #[arg(long)]
    pub covering_index: bool,
}

#[derive(Debug, Args)]
pub(crate) struct Load {
    #[command(flatten)]
    pub size: Size,
    /// Drop the benchmark's four tables first
    #[arg(long)]
    pub replace: bool,
    /// Go on with a history whose load was interrupted. Give the same accounts, history and details as before
    #[arg(long, conflicts_with_all = ["replace", "covering_index"])]
    pub resume: bool,
    /// Connections to each URL
    #[arg(long, default_value = "4")]
    pub connections: NonZeroUsize,
    #[command(flatten)]
    pub company: Company,
    #[arg(required = true)]
    pub urls: Vec<Url>,
}

#[derive(Debug, Args)]
pub(crate) struct Sale {
    /// Commits a second to offer, by all parts together. A list makes a round of each [default: a closed
    /// loop, which measures only throughput]
    #[arg(long, value_delimiter = ',')]
    pub rate: Vec<NonZeroU32>,
    /// Search from --rate for the highest rate with every p99 within 100 ms, and then hold it this long [default: no search]
    #[arg(long, value_name = "SECONDS", requires = "rate", value_parser = value_parser!(u32).range(1..1 << 20))]
    pub hold: Option<u32>,
    /// The most tries at holding, each a tenth lower than the last
    #[arg(long, default_value_t = 2, requires = "hold")]
    pub holds: u8,
    /// Raise the rate in steps up to this, and report the highest with every p99 within 100 ms [default: no ramp]
    #[arg(long, requires = "rate", conflicts_with = "hold")]
    pub ramp_to: Option<NonZeroU32>,
    /// Steps of the ramp, each the same multiple of the last
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(2..=1000))]
    pub steps: u32,
    /// How long to measure, or how long each round of several lasts
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..1 << 20))]
    pub seconds: u32,
    /// Seconds of traffic before measuring starts. Later rounds have one at most
    #[arg(long, default_value_t = 2)]
    pub warm_up: u16,
    #[command(flatten)]
    pub client: Client,
}

#[derive(Debug, Args)]
pub(crate) struct Rush {
    /// Fans of all parts together. Half of them arrive in the first sixth of the time
    #[arg(long, default_value = "400000")]
    pub fans: NonZeroU32,
    #[arg(long, default_value_t = 120, value_parser = value_parser!(u32).range(2..1 << 20))]
    pub seconds: u32,
    #[arg(long, default_value_t = 50_000, value_parser = stadium_size)]
    pub seats: i64,
    #[command(flatten)]
    pub client: Client,
}

#[derive(Debug, Args)]
pub(crate) struct BestAvailable {
    /// The run ends sooner if the stadium sells out
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(1..1 << 20))]
    pub seconds: u32,
    #[arg(long, default_value_t = 50_000, value_parser = stadium_size)]
    pub seats: i64,
    #[command(flatten)]
    pub client: Client,
}

#[derive(Clone, Debug, Args)]
pub(crate) struct Client {
    /// Connections of this part, spread evenly over the URLs. In a closed loop, each is a client
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(2..))]
    pub connections: u32,
    /// [default: one for every four cores]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    #[command(flatten)]
    pub company: Company,
    /// Share the fans among the parts by their gateways' weights, as a load balancer would. It takes each
    /// part's gateway, in order, with its port for balancers [default: evenly]
    #[arg(long, value_name = "HOST:PORT,…", value_delimiter = ',')]
    pub steer: Vec<String>,
    /// Make two pools of gateways: N parts take all the buyers, and the others all the readers. With --steer those
    /// are the calmest, and otherwise the first [default: each part takes both]
    #[arg(long, value_name = "N")]
    pub buyers: Option<NonZeroU32>,
    /// Keep the buyers at the first parts even with --steer
    #[arg(long, requires = "buyers")]
    pub fixed_pools: bool,
    /// Which idle connection a fan gets
    #[arg(long, value_enum, default_value_t = PoolOrder::Fifo)]
    pub pool: PoolOrder,
    /// What the list of the slowest hosts calls this part [default: the host of its first URL]
    #[arg(long)]
    pub name: Option<String>,
    /// Connect now, and start at this Unix time in seconds. A part then meets no others, and only divides the stock
    /// [default: once all parts have met]
    #[arg(long)]
    pub start_at: Option<u32>,
    /// Have each fan who lists her orders open one of them, which over a history is a read of an old row
    #[arg(long)]
    pub open_orders: bool,
    /// Seconds after which a fan gives up
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    pub timeout: u16,
    /// [default: a fresh one]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Seconds to stay idle after the sale, before its orders are looked up, which is a load of its own
    #[arg(long, default_value_t = 0)]
    pub linger: u16,
    /// Sell as the URLs' user although it is a superuser [default: make the ordinary role bench_shop, and sell as that]
    #[arg(long)]
    pub as_superuser: bool,
    /// Skip the closing audit
    #[arg(long)]
    pub no_audit: bool,
    /// Append the summary to this file, as one line of JSON [default: none]
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// Print the summary, with its timeline, as one line of JSON
    #[arg(long)]
    pub json: bool,
    /// Show no progress
    #[arg(long)]
    pub quiet: bool,
    #[arg(required = true)]
    pub urls: Vec<Url>,
}

impl Client {
    /// The share of the parts that serves buyers, if the gateways choose which those are.
    pub fn buyers_share(&self) -> Option<f64> {
        let buyers = self.buyers.filter(|_| !self.steer.is_empty() && !self.fixed_pools)?;
        Some(f64::from(buyers.get()) / f64::from(self.company.part.count))
    }

    /// The indexes of the parts that may serve readers, or else of those that serve buyers.
    pub fn parts_for(&self, reads: bool) -> Range<u32> {
        match self.buyers.filter(|_| self.buyers_share().is_none()) {
            None => 0..self.company.part.count,
            Some(buyers) if reads => buyers.get()..self.company.part.count,
            Some(buyers) => 0..buyers.get(),
        }
    }

    /// This part among those, if it is one of them.
    pub fn part_for(&self, reads: bool) -> Option<Part> {
        let (parts, index) = (self.parts_for(reads), self.company.part.index);
        parts.contains(&index).then(|| Part { index: index - parts.start, count: parts.len() as u32 })
    }
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub(crate) enum PoolOrder {
    /// The one that has been idle for longest, so that every URL gets the same traffic
    Fifo,
    // It is off by default because at a low rate it leaves most URLs without traffic, and so hides their faults.
    // journal/two-weights.md has what it gains.
    /// The one that was used last, as most pools do. That saves processor time where a part has thousands, to one URL
    Lifo,
}

#[derive(Debug, Args)]
pub(crate) struct Audit {
    /// Connections of this part. All share one snapshot
    #[arg(long, default_value = "8")]
    pub connections: NonZeroUsize,
    /// When to give up. It reads every order, so a large history needs more
    #[arg(long, value_name = "SECONDS", default_value_t = crate::session::TIMEOUT.as_secs())]
    pub time_limit: u64,
    #[command(flatten)]
    pub company: Company,
    #[arg(long)]
    pub json: bool,
    #[arg(required = true)]
    pub urls: Vec<Url>,
}

#[derive(Clone, Copy, Debug, Args)]
pub(crate) struct Company {
    /// Be part I of N, counted from 0. The parts meet in the table bench_meeting, and part 0 prints the result
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub part: Part,
    /// Seconds to wait for a part that is overdue, before it is reported missing
    #[arg(long, default_value_t = 30)]
    pub patience: u16,
}

#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub index: u32,
    pub count: u32,
}

impl Part {
    pub const ONLY: Part = Part { index: 0, count: 1 };

    pub fn of<T>(self, items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
        items.skip(self.index as usize).step_by(self.count as usize)
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let part = numbers.map(|(index, count)| Part { index, count });
        part.filter(|part| part.index < part.count).ok_or("expected I/N, with I from 0 to N-1")
    }
}

fn stadium_size(text: &str) -> Result<i64, &'static str> {
    let seats = text.parse().ok().filter(|seats| (10..=60_000).contains(seats) && seats % 10 == 0);
    seats.ok_or("expected a multiple of 10, up to 60000")
}
