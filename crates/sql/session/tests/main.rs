//! SQL's tests, on a simulated cluster. They are one program, so that an edit is compiled and linked once.

mod advisory_locks;
mod after_waits;
mod allocations;
mod background;
mod contention;
mod covering_indexes;
mod crowds;
mod databases;
mod delta_oracle;
mod delta_order;
mod delta_statements;
mod deltas;
mod exclusions;
mod groups;
mod head_starts;
mod inverted_indexes;
mod isolation;
mod loaded_children;
mod loads;
mod lock_holders;
mod lock_marks;
mod lock_oracle;
mod locks;
mod lowering;
mod migrations;
mod moved_keys;
mod notifications;
mod oids;
mod online_builds;
mod open_writers;
mod outcome_oracle;
mod outcomes;
mod partitions;
mod passes;
mod plans;
mod published_partitions;
mod read_committed;
mod replication;
mod reports;
mod roles;
mod round_trips;
mod routines;
mod schema_changes;
mod sequences;
mod serials;
mod session;
mod set_functions;
mod shares;
mod sizes;
mod snapshot_moves;
mod sorted_files;
mod spellings;
mod statement_costs;
mod support;
mod tenants;
mod timeouts;
mod turns;
mod upgrades;
mod waiting_builds;

#[test]
fn every_file_of_tests_is_a_module() {
    for entry in std::fs::read_dir("tests").unwrap() {
        let file = entry.unwrap().file_name().into_string().unwrap();
        if let Some(name) = file.strip_suffix(".rs").filter(|&name| name != "main") {
            assert!(
                include_str!("main.rs").contains(&format!("mod {name};")),
                "tests/main.rs lacks `mod {name};`"
            );
        }
    }
}
