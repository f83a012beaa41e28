//! What each role does at a rate that no test machine reaches, and how much of a core that takes.
//!
//!     cargo run --release -p simulator --example capacity -- --rate 150000
//!
//! 1. The simulator runs the benchmark's peak on the target's fleet, with every request and every process. The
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

/// Measures the load of each role on the target's fleet.
#[derive(Parser)]
struct Arguments {
    /// Commits a second, each with ten reads
    #[arg(long, default_value_t = 150_000)]
    rate: u32,
    /// The switches' port on loopback. The processes take the next twenty
    #[arg(long, default_value_t = 15_432)]
    port: u16,
}

fn main() {
    let Arguments { rate, port } = Arguments::parse();
    let mut recording = None;
    let latencies = Contention::on_fleet(rate, recording::LENGTH, |cluster| {
        recording = Some(Recording::of(cluster));
    });
    let recording = recording.expect("the sale has run");
    println!("{latencies}\n\n{}", recording.summary());
    // The simulation is slow, so several may run side by side. Replays must not.
    let turn = std::fs::File::create(std::env::temp_dir().join(format!("ledgerline-capacity-{port}.lock")));
    let _turn = turn.and_then(|file| file.lock().map(|()| file)).expect("the lock can be had");
    for role in [Role::Sequencer, Role::Router, Role::Checker] {
        let busiest = recording.busiest(role);
        println!("{role}: {}\n  {}", recording.kinds(busiest), replay::machine_of(busiest, &recording, port));
    }
}
