//! Shows what contested seats would do to latency at a rate that no test machine reaches.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    println!("{}", simulator::Contention::parse().run());
}
