//! Plants each bug of `mutants.txt` in a scratch copy of the workspace, and expects the simulator
//! to catch it, with a seed that passes without the bug.

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use simulator::{Mutant, Scenario, Verbosity, simulate};
use std::path::{Path, PathBuf};
use std::process::Command;

/// Shows that the simulator catches planted bugs.
#[derive(Parser)]
struct Arguments {
    /// Only the mutants whose names contain one of these
    names: Vec<String>,
    /// How many seeds a mutant may survive
    #[arg(long, short = 'n', default_value_t = 50_000)]
    seeds: u64,
    /// [default: all cores]
    #[arg(long, short = 'j')]
    threads: Option<usize>,
    /// Where to make the copy
    #[arg(long, default_value = "target/mutants")]
    scratch: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let workspace = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    std::fs::create_dir_all(&arguments.scratch)?;
    _ = std::fs::remove_dir_all(arguments.scratch.join("crates"));
    let sources = ["Cargo.toml", "Cargo.lock", "crates", "benchmarks"].map(|name| workspace.join(name));
    run(Command::new("cp").arg("-R").args(sources).arg(&arguments.scratch))?;

    let is_chosen = |mutant: &Mutant| {
        arguments.names.is_empty() || arguments.names.iter().any(|name| mutant.name.contains(name))
    };
    let mut missed = 0;
    for mutant in Mutant::all().into_iter().filter(is_chosen) {
        let verdict = build(&mutant, &arguments.scratch).and_then(|()| hunt(mutant.scenario, &arguments));
        missed += usize::from(verdict.is_err());
        println!("{:58} {}", mutant.name, verdict.unwrap_or_else(|error| format!("NOT CAUGHT: {error}")));
    }
    ensure!(missed == 0, "{missed} mutants were not caught");
    Ok(())
}

fn build(mutant: &Mutant, scratch: &Path) -> Result<()> {
    let crates = scratch.join("crates");
    let files = mutant.apply(&crates).map_err(|error| anyhow!(error))?;
    files.iter().try_for_each(|(file, _, mutated)| std::fs::write(crates.join(file), mutated))?;
    let cargo = "build --quiet --release --offline --package simulator --bin simulator --target-dir target";
    let built = run(Command::new(env!("CARGO")).args(cargo.split(' ')).current_dir(scratch));
    files.iter().try_for_each(|(file, original, _)| std::fs::write(crates.join(file), original))?;
    built
}

fn hunt(scenario: Scenario, arguments: &Arguments) -> Result<String> {
    let mut simulator = Command::new(arguments.scratch.join("target/release/simulator"));
    simulator.args(["0", "--failures", "1", "--seeds", &arguments.seeds.to_string()]);
    simulator.arg(format!("--scenario={scenario}"));
    simulator.args(arguments.threads.map(|threads| format!("--threads={threads}")));
    let output = String::from_utf8(simulator.output()?.stdout)?;
    let failures = output.lines().filter_map(|line| line.strip_prefix("seed ")?.split_once(": "));
    let failures = failures.filter_map(|(seed, failure)| Some((seed.parse().ok()?, failure)));
    let (seed, failure) = failures.min().with_context(|| output.trim().to_owned())?;
    ensure!(simulate(scenario, seed, Verbosity::Silent).is_ok(), "seed {seed} fails without it too");
    Ok(format!("seed {seed:5}  {:.40}", failure.split(':').next().unwrap_or(failure)))
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
