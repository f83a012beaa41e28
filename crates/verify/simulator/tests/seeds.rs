//! A little of what `make simulate` and `make mutants` do at length.

use clap::ValueEnum;
use simulator::{Mutant, Scenario, Verbosity, simulate, simulate_like};
use std::path::Path;

fn check(scenario: Scenario, seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        if let Err(failure) = simulate(scenario, seed, Verbosity::Silent) {
            panic!("{failure}\nto see how: cargo run --release -p simulator -- -s {scenario} {seed} -v");
        }
    }
}

#[test]
fn the_fixed_seeds_keep_every_promise() {
    check(Scenario::Storm, 0..300);
}

#[test]
fn roles_leave_starved_machines_among_the_other_faults() {
    let mut awaited =
        vec!["placement_seat_moves_total", "placement_leader_moves_total", "placement_seat_reshapes_total"];
    for seed in 0..300 {
        let counters = simulate(Scenario::Storm, seed, Verbosity::Silent).unwrap().counters;
        awaited.retain(|name| !counters.contains_key(*name));
        if awaited.is_empty() {
            return;
        }
    }
    panic!("no seed has {awaited:?}");
}

/// A failure here is a bug that nobody has seen before. Add its seed to the test below.
#[test]
fn fresh_seeds_keep_every_promise() {
    let first = u64::from(rand::random::<u32>());
    check(Scenario::Storm, first..first + 100);
}

/// A change to any role sends a seed down another path, but it keeps its cluster and its settings,
/// and those are what made most of these fail.
#[test]
fn seeds_that_once_failed_keep_every_promise() {
    check(Scenario::Storm, [382, 700, 1554, 3469, 3933, 4905, 8734, 8849, 8994, 10721, 10868, 15145]);
    check(
        Scenario::Storm,
        [215, 3935, 11585, 5_052_224, 5_089_537, 1_015_916, 1_018_132, 1_022_143, 1_026_938],
    );
    check(
        Scenario::Storm,
        [2_025_086, 2_043_168, 3_003_178, 3_079_737, 4_028_674, 8_002_154, 8_004_629, 8_016_062, 9_024_535],
    );
    check(
        Scenario::Storm,
        [205_083, 5_012_619, 5_015_398, 5_038_975, 5_057_547, 5_060_562, 6_000_440, 6_004_946],
    );
    check(Scenario::Storm, [1_460_141_807, 702, 11_359, 2_912_968_128, 32_000_454, 1_752_081_661]);
    check(
        Scenario::Loads,
        [2_943_363_980, 3_652_079_042, 671_698_468, 1_405_615_693, 708_888_716, 963_463_436],
    );
    check(
        Scenario::Storm,
        [6_001_735, 77_004_392, 77_005_965, 78_000_155, 78_000_362, 78_000_434, 78_000_998],
    );
    check(Scenario::Storm, [35_001_842, 52_003_588, 62_004_256, 64_020_496]);
    check(Scenario::Migrations, [1_337_910_562, 3_200_000_185, 3_200_001_953]);
    check(Scenario::Loads, [930_000_116, 3_100_000_114, 3_100_000_643, 3_100_000_891, 3_300_000_074]);
    check(Scenario::Loads, [3_300_000_572, 3_500_000_080, 3_500_000_168]);
    check(Scenario::Storm, [34_000_311]);
    check(Scenario::Failover, [3389, 545, 180, 2_411_688_190, 2_411_688_580]);
    check(Scenario::Nonsense, [116, 1253, 1691, 400_040]);
}

/// The seed itself shows an open bug: see tests/bugs/cluster/loads_finish_in_time_through_a_journal_of_four_kilobytes.py.
#[test]
fn a_journal_of_four_kilobytes_keeps_every_promise_under_other_faults() {
    for seed in 0..4 {
        simulate_like(286_173_569, Scenario::Loads, seed, Verbosity::Silent)
            .unwrap_or_else(|it| panic!("{it}"));
    }
}

#[test]
fn attached_files_keep_every_promise() {
    check(Scenario::Files, 0..40);
}

#[test]
fn stores_that_run_short_of_time_keep_every_promise() {
    let mut awaited = vec!["storage_congested_microseconds_total", "storage_reads_shed_total"];
    for seed in 0..40 {
        let run = simulate(Scenario::Congestion, seed, Verbosity::Silent)
            .unwrap_or_else(|it| panic!("seed {seed}: {it}"));
        awaited.retain(|name| run.counters.get(*name).is_none_or(|count| *count == 0));
    }
    assert!(awaited.is_empty(), "no seed has {awaited:?}");
}

#[test]
fn the_on_sale_keeps_its_books_through_every_fault() {
    check(Scenario::OnSale, (0..40).chain([1753, 966_592_051]));
}

#[test]
fn racing_changes_of_schema_leave_the_catalog_whole() {
    check(Scenario::Migrations, 0..18);
}

#[test]
fn overlapping_single_reads_are_never_stale() {
    check(Scenario::Scores, 0..12);
}

#[test]
fn calls_with_head_starts_keep_their_books() {
    let head_starts = |seed| {
        let run = simulate(Scenario::Calls, seed, Verbosity::Silent).unwrap_or_else(|it| panic!("{it}"));
        run.counters.get("gateway_head_starts_total").copied().unwrap_or(0)
    };
    let head_starts: u64 = (0..6).map(head_starts).sum();
    assert!(head_starts > 100, "only {head_starts} calls had a head start");
}

#[test]
fn rows_that_are_fetched_early_from_cold_machines_are_never_stale() {
    let mut awaited =
        vec!["gateway_far_rows_used_total", "gateway_far_rows_wasted_total", "storage_reads_relayed_total"];
    for seed in 0..8 {
        let run = simulate(Scenario::Tiers, seed, Verbosity::Silent).unwrap_or_else(|it| panic!("{it}"));
        awaited.retain(|name| run.counters.get(*name).is_none_or(|count| *count == 0));
    }
    assert!(awaited.is_empty(), "no seed has {awaited:?}");
}

#[test]
fn transactions_that_commit_in_groups_keep_their_books() {
    let shared = |seed| {
        let run = simulate(Scenario::Groups, seed, Verbosity::Silent).unwrap_or_else(|it| panic!("{it}"));
        run.counters.get("gateway_grouped_commits_total").copied().unwrap_or(0)
    };
    // A seed that has a logical slot has no groups.
    let mut sum: u64 = (0..4).map(shared).sum();
    for seed in 4..24 {
        sum += if sum > 50 { 0 } else { shared(seed) };
    }
    assert!(sum > 50, "only {sum} commits were shared");
}

#[test]
fn serial_ids_rise_in_real_time() {
    check(Scenario::Serials, 0..12);
}

#[test]
fn a_revoked_right_stops_working_under_any_fault() {
    check(Scenario::Rights, 0..20);
}

#[test]
fn policies_hold_while_rows_change_hands() {
    check(Scenario::Tenants, 0..6);
}

#[test]
fn no_deposit_is_lost_and_every_answer_is_true() {
    check(Scenario::Deposits, 0..6);
}

#[test]
fn stamps_and_rival_indexes_keep_the_books() {
    check(Scenario::Gates, 0..12);
}

#[test]
fn loads_are_whole_or_leave_nothing() {
    check(Scenario::Loads, 0..10);
}

#[test]
fn garbled_sql_gets_rows_or_an_sqlstate() {
    check(Scenario::Gibberish, (0..40).chain([65]));
}

#[test]
fn indexes_and_rewrites_change_no_answer() {
    check(Scenario::Twins, 0..30);
}

#[test]
fn commits_resume_within_a_second_of_any_one_loss() {
    check(Scenario::Failover, 0..50);
}

#[test]
fn commits_resume_within_a_second_of_any_one_cut_link() {
    check(Scenario::CutLink, (0..50).chain([113, 942, 1493]));
}

#[test]
fn commits_resume_within_a_second_of_any_one_lost_switch() {
    check(Scenario::LostSwitch, 0..50);
}

#[test]
fn zones_slow_disks_and_slow_gateways_break_no_promise() {
    check(Scenario::Zones, (0..30).chain([110]));
}

#[test]
fn placement_ends_at_three_replicas_in_three_zones_after_any_upkeep() {
    check(Scenario::Upkeep, 0..30);
}

#[test]
fn commits_resume_within_a_second_while_each_zone_is_lost_in_turn() {
    check(Scenario::LostZone, 0..4);
    check(Scenario::LostRegion, 0..6);
}

#[test]
fn a_second_history_stops_the_cluster() {
    check(Scenario::SecondHistory, (0..40).chain([51, 147, 216, 321, 368, 413, 637, 9_100_043]));
}

#[test]
fn a_start_from_images_recovers_exactly_what_had_committed_or_stops() {
    check(Scenario::Recovery, 0..100);
}

#[test]
fn a_replica_that_was_out_of_touch_waits_for_both_its_peers() {
    check(Scenario::OutOfTouch, 0..60);
}

#[test]
fn no_node_panics_at_nonsense() {
    check(Scenario::Nonsense, 0..60);
}

#[test]
fn a_seed_replays_exactly_and_no_two_are_alike() {
    let replay = |scenario: Scenario| {
        let run = |seed| simulate(scenario, seed, Verbosity::Silent);
        for seed in 0..6 {
            assert_eq!(run(seed), run(seed), "{scenario:?}, seed {seed}");
        }
        assert_ne!(run(0).unwrap().fingerprint, run(1).unwrap().fingerprint);
    };
    std::thread::scope(|scope| {
        for &scenario in Scenario::value_variants() {
            scope.spawn(move || replay(scenario));
        }
    });
}

#[test]
fn every_mutant_still_applies() {
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let stale = |mutant| Mutant::plant(&[mutant], &crates).err();
    let stale: Vec<String> = Mutant::all().into_iter().filter_map(stale).collect();
    assert!(stale.is_empty(), "bring crates/verify/simulator/mutants up to date: {stale:#?}");
}
