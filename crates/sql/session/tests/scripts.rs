//! Runs each file in `scripts/`, with and without lowering. A statement is followed by its answer, on lines that start with `--> `.
//!
//! The answers are PostgreSQL's, written by `scripts/record-sql-answers`, except in the files named
//! `own_*.sql`, which are about what differs. Rows are compared in order only under ORDER BY.
//! If the variable `SCRIPT` is set, only the files whose names contain it are run.

use std::path::Path;

use crate::support::World;

/// Describes each answer that is not the one in the file.
fn mismatches(path: &Path, lowers: bool) -> Vec<String> {
    let (script, mut world) = (std::fs::read_to_string(path).unwrap(), World::new());
    world.lowers = lowers;
    let (mut connection, mut mismatches, mut statement) = (world.connect(), Vec::new(), String::new());
    let mut lines = script.lines().enumerate().peekable();
    while let Some((number, line)) = lines.next() {
        if !line.starts_with("--") {
            statement = format!("{statement}\n{line}");
        }
        if line.starts_with("--") || !line.ends_with(';') || statement.matches("$$").count() % 2 == 1 {
            continue;
        }
        let recorded = std::iter::from_fn(|| lines.next_if(|(_, line)| line.starts_with("-->")));
        let expected: Vec<_> = recorded.map(|(_, line)| line.get(4..).unwrap_or_default()).collect();
        let answer = world.cluster.block_on(connection.run(&statement));
        let mut actual = answer.clone().unwrap_or_else(|error| vec![format!("ERROR {}", error.code)]);
        if !statement.contains("ORDER BY") && !statement.contains("EXPLAIN") {
            actual[1..].sort();
        }
        if !actual.iter().map(|line| line.trim_end()).eq(expected.iter().copied()) {
            let actual = answer.map_or_else(|error| error.to_string(), |_| actual.join("\n"));
            let place = format!("{}:{}, lowering {lowers}", path.display(), number + 1);
            mismatches
                .push(format!("{place}{statement}\nexpected:\n{}\nactual:\n{actual}\n", expected.join("\n")));
        }
        statement.clear();
    }
    mismatches
}

#[test]
fn every_statement_gets_its_recorded_answer() {
    let paths = std::fs::read_dir("tests/scripts").unwrap().map(|entry| entry.unwrap().path());
    let wanted = std::env::var("SCRIPT").unwrap_or_default();
    let paths = paths.filter(|path| path.file_name().unwrap().to_string_lossy().contains(&wanted));
    let both_ways = |path: &Path| [true, false].map(|lowers| mismatches(path, lowers)).concat();
    let runs: Vec<_> = paths.map(|path| std::thread::spawn(move || both_ways(&path))).collect();
    assert!(!runs.is_empty(), "no script's name contains {wanted:?}");
    let mismatches: Vec<_> = runs.into_iter().flat_map(|run| run.join().unwrap()).collect();
    assert!(mismatches.is_empty(), "{} wrong answers\n\n{}", mismatches.len(), mismatches.join("\n"));
}
