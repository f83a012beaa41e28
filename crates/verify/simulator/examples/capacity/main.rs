//! What each role does at a rate that no test machine reaches, and how much of a core that takes.
//!
//!     cargo run --release -p simulator --example capacity -- --rate 150000
//!
//! 1. The simulator runs the benchmark's peak on the customer's fleet, with every request and every process. The
//!    real time that each process's code takes is measured, and its messages are recorded.
//! 2. For each role that more machines do not relieve, the machine of its busiest process is replayed in real time,
//!    with real threads, switches and sockets. Each of its threads is kept busy for as long as its code was.

mod recording;
mod replay;

use clap::Parser;
use protocol::Role;
use recording::Recording;
use simulator::Contention;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures the load of each role on the customer's fleet.
#[derive(Parser)]
struct Arguments {
    /// Commits a second, each with ten reads
    #[arg(long, default_value_t = 150_000)]
    rate: u32,
    /// In simulated time. Placement draws the seats after four, and a checker's history is full after five
    #[arg(long, default_value_t = 6)]
    warm_up_seconds: u64,
    /// The switches' port on loopback. The processes take the next twenty
    #[arg(long, default_value_t = 15_432)]
    port: u16,
}

fn main() {
    let Arguments { rate, warm_up_seconds, port } = Arguments::parse();
    let mut recording = None;
    let latencies = Contention::on_fleet(rate, warm_up_seconds, |cluster| {
        recording = Some(Recording::of_one_second(cluster));
    });
    let recording = recording.expect("the sale has run");
    println!("{latencies}\n\n{}", recording.summary());
    for role in [Role::Sequencer, Role::Router, Role::Checker] {
        println!("{role}: {}", replay::machine_of(recording.busiest(role), &recording, port));
    }
}
