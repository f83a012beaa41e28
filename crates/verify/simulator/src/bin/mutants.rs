//! Plants the bugs of `mutants/` in a scratch copy of the workspace, switches them on one at a time, and
//! expects the simulator to catch each, with a seed that passes without the bug.

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use simulator::Mutant;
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

/// The first seed that fails under a mutant.
struct Catch {
    seed: u64,
    failure: String,
    /// The file and line, under `crates/`, that noticed.
    place: String,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut mutants = Mutant::all();
    build(&mutants, &arguments.scratch)?;
    let names = &arguments.names;
    mutants.retain(|mutant| names.is_empty() || names.iter().any(|name| mutant.name.contains(name)));
    let (mut missed, mut by_assertions) = (0, 0);
    for mutant in &mutants {
        let catch = match mutant.tested_by {
            Some(package) => test(mutant, package, &arguments.scratch),
            None => hunt(mutant, &arguments),
        };
        match catch {
            Ok(Catch { seed, failure, place }) => {
                by_assertions += usize::from(mutant.tested_by.is_none() && !place.starts_with("verify/"));
                println!("{:82} seed {seed:5}  {failure:30.30}  {place}", mutant.name);
            }
            Err(error) => {
                missed += 1;
                println!("{:82} NOT CAUGHT: {error}", mutant.name);
            }
        }
    }
    let caught = mutants.len() - missed;
    println!(
        "{caught} mutants were caught, {by_assertions} of them first by an assertion in production code"
    );
    ensure!(missed == 0, "{missed} mutants were not caught");
    Ok(())
}

fn build(mutants: &[Mutant], scratch: &Path) -> Result<()> {
    let (workspace, crates) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.."), scratch.join("crates"));
    std::fs::create_dir_all(scratch)?;
    _ = std::fs::remove_dir_all(&crates);
    let sources = ["Cargo.toml", "Cargo.lock", "crates", "benchmarks"].map(|name| workspace.join(name));
    run(Command::new("cp").arg("-R").args(sources).arg(scratch))?;
    for (file, source) in Mutant::plant(mutants, &crates).map_err(|error| anyhow!(error))? {
        std::fs::write(crates.join(file), source)?;
    }
    let cargo = "build --quiet --release --offline --package simulator --bin simulator --target-dir target";
    run(Command::new(env!("CARGO")).args(cargo.split(' ')).current_dir(scratch))
}

fn hunt(mutant: &Mutant, arguments: &Arguments) -> Result<Catch> {
    let simulator = |planted: &str, first_seed: u64| {
        let mut simulator = Command::new(arguments.scratch.join("target/release/simulator"));
        simulator.env(Mutant::VARIABLE, planted).arg(first_seed.to_string());
        simulator.arg(format!("--scenario={}", mutant.scenario));
        simulator
    };
    let mut search = simulator(mutant.name, 0);
    search.args(["--failures", "1", "--seeds", &arguments.seeds.to_string()]);
    search.args(arguments.threads.map(|threads| format!("--threads={threads}")));
    let output = String::from_utf8(search.output()?.stdout)?;
    let failures = output.lines().filter_map(|line| line.strip_prefix("seed ")?.split_once(": "));
    let failures = failures.filter_map(|(seed, failure)| Some((seed.parse().ok()?, failure)));
    let (seed, failure) = failures.min().with_context(|| output.trim().to_owned())?;
    ensure!(simulator("", seed).output()?.status.success(), "seed {seed} fails without it too");
    // A seed that is run alone says where it panicked.
    let story = String::from_utf8(simulator(mutant.name, seed).output()?.stderr)?;
    let place = story.split_once("panicked at crates/").and_then(|(_, rest)| rest.lines().next());
    let place = place.unwrap_or("verify/").trim_end_matches(':').to_owned();
    Ok(Catch { seed, failure: failure.split(':').next().unwrap_or(failure).to_owned(), place })
}

/// Runs a crate's tests, which must pass without the mutant. They have no seed.
fn test(mutant: &Mutant, package: &str, scratch: &Path) -> Result<Catch> {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args("test --tests --release --offline --target-dir target --package".split(' ')).arg(package);
    run(cargo.current_dir(scratch))?;
    let output = String::from_utf8(cargo.env(Mutant::VARIABLE, mutant.name).output()?.stdout)?;
    let failed = output.lines().find_map(|line| line.strip_prefix("test ")?.strip_suffix(" ... FAILED"));
    let place = failed.context("every test passes")?.to_owned();
    Ok(Catch { seed: 0, failure: format!("a test of {package}"), place })
}

fn run(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
