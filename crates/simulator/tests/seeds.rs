//! A little of what `make simulate` and `make mutants` do at length.

use simulator::{Mutant, Verbosity, fuzz_nodes, simulate};
use std::ops::Range;
use std::path::Path;

fn check(seeds: Range<u64>) {
    let share = |parity| {
        for seed in seeds.clone().filter(|seed| seed % 2 == parity) {
            if let Err(failure) = simulate(seed, Verbosity::Silent) {
                panic!("{failure}\nto see how: cargo run --release -p simulator -- {seed} -v");
            }
        }
    };
    std::thread::scope(|scope| [0, 1].map(|parity| drop(scope.spawn(move || share(parity)))));
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    check(0..400);
}

/// A failure here is a bug that nobody has seen before. Add its seed to the test below.
#[test]
fn fresh_seeds_keep_every_promise() {
    let first = u64::from(rand::random::<u32>());
    check(first..first + 100);
}

/// A change to any role sends a seed down another path, but it keeps its cluster and its settings,
/// and those are what made most of these fail.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    for seed in [382, 700, 1554, 3469, 3933, 4905, 8734, 8849, 8994, 10721, 10868] {
        check(seed..seed + 1);
    }
}

#[test]
fn no_node_panics_at_nonsense() {
    for seed in (0..60).chain([116, 1253, 1691]) {
        assert_eq!(fuzz_nodes(seed, Verbosity::Silent).err(), None, "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly_and_no_two_are_alike() {
    let run = |seed| std::thread::spawn(move || simulate(seed, Verbosity::Silent)).join().unwrap();
    for seed in 0..40 {
        assert_eq!(run(seed), run(seed), "seed {seed}");
    }
    assert_ne!(run(0).unwrap().fingerprint, run(1).unwrap().fingerprint);
}

#[test]
fn every_mutant_still_applies() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let stale =
        |mutant: &Mutant| mutant.apply(&crates).err().map(|error| format!("{}: {error}", mutant.name));
    let stale: Vec<String> = Mutant::all().iter().filter_map(stale).collect();
    assert!(stale.is_empty(), "bring crates/simulator/mutants.txt up to date: {stale:#?}");
}
