//! Runs many seeds on many cores, or tells the story of one.

use clap::Parser;
use simulator::{Scenario, Summary, Verbosity, simulate_like};
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a simulated cluster under faults, and checks every promise. A seed replays exactly.
#[derive(Parser)]
struct Arguments {
    /// The first seed [default: at random]
    seed: Option<u64>,
    /// How many seeds to run
    #[arg(long, short = 'n', default_value_t = 1)]
    seeds: u64,
    /// [default: all cores]
    #[arg(long, short = 'j')]
    threads: Option<usize>,
    /// Stop after this many seeds have failed
    #[arg(long, default_value_t = 20)]
    failures: usize,
    /// Tell the story: faults and clients, and with -vv every message
    #[arg(short, action = clap::ArgAction::Count)]
    verbose: u8,
    #[arg(long, short, value_enum, default_value_t)]
    scenario: Scenario,
    /// Keep this seed's cluster, settings and workload, and vary only the faults and the timing
    #[arg(long)]
    like: Option<u64>,
    /// Show how often each path was taken
    #[arg(long)]
    paths: bool,
}

#[derive(Default)]
struct Totals {
    passed: u64,
    failed: usize,
    /// For each path, how often it was taken, and in how many seeds.
    paths: BTreeMap<String, (u64, u64)>,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let first = arguments.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let verbosity =
        [Verbosity::Silent, Verbosity::Story, Verbosity::Messages][arguments.verbose.min(2) as usize];
    if arguments.seeds > 1 {
        std::panic::set_hook(Box::new(|_| {}));
    }
    let (started, taken, totals) = (Instant::now(), AtomicU64::new(0), Mutex::new(Totals::default()));
    let work = || {
        let offsets = std::iter::repeat_with(|| taken.fetch_add(1, Ordering::Relaxed));
        for offset in offsets.take_while(|offset| *offset < arguments.seeds) {
            let result = simulate_or_give_up(arguments.like, arguments.scenario, first + offset, verbosity);
            let mut totals = totals.lock().expect("counting does not panic");
            totals.add(first + offset, result);
            if totals.failed >= arguments.failures {
                return;
            }
        }
    };
    let threads = arguments.threads.or(std::thread::available_parallelism().ok().map(usize::from));
    std::thread::scope(|scope| (0..threads.unwrap_or(1)).for_each(|_| drop(scope.spawn(work))));

    let Totals { passed, failed, paths } = totals.into_inner().expect("counting does not panic");
    for (name, (count, seeds)) in paths.iter().filter(|_| arguments.paths) {
        println!("{name:50} {count:14} times in {:5.1}% of seeds", 100.0 * *seeds as f64 / passed as f64);
    }
    println!("{passed} seeds passed and {failed} failed, from seed {first}, in {:.1?}", started.elapsed());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// A node that loops within one turn stops simulated time, so only real time can notice.
fn simulate_or_give_up(
    model: Option<u64>,
    scenario: Scenario,
    seed: u64,
    verbosity: Verbosity,
) -> Result<Summary, String> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(simulate_like(model.unwrap_or(seed), scenario, seed, verbosity)));
    let limit = if verbosity == Verbosity::Silent { Duration::from_secs(300) } else { Duration::MAX };
    receiver.recv_timeout(limit).unwrap_or_else(|_| Err(format!("endless: still running after {limit:?}")))
}

impl Totals {
    fn add(&mut self, seed: u64, result: Result<Summary, String>) {
        match result {
            Ok(summary) => {
                self.passed += 1;
                for (name, count) in summary.counters {
                    let path = self.paths.entry(name).or_default();
                    *path = (path.0 + count, path.1 + u64::from(count > 0));
                }
            }
            Err(failure) => {
                self.failed += 1;
                println!("seed {seed}: {:.400}", failure.replace('\n', " "));
            }
        }
    }
}
