//! Plants the bugs of `mutants/` in a scratch copy of the workspace, switches them on one at a time, and
//! expects the simulator to catch each, with a seed that passes without the bug.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Parser;
use simulator::Mutant;
use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Mutex, mpsc};

/// Most mutants fail within this many seeds, so for those each gets one thread. The others then get all threads in turn.
const FIRST_SEEDS: u64 = 100;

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

/// A program of tests, and the folder of their crate.
struct Suite {
    program: PathBuf,
    folder: PathBuf,
}

/// No seed failed. It holds what the simulator said.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Survival(String);

fn main() -> Result<()> {
    let Arguments { names, seeds, threads, scratch } = Arguments::parse();
    let mut mutants = Mutant::all();
    let suites = build(&mutants, &scratch)?;
    mutants.retain(|mutant| names.is_empty() || names.iter().any(|name| mutant.name.contains(name)));
    let (mut missed, mut by_assertions) = (0, 0);
    let mut report = |mutant: &Mutant, catch: Result<Catch>| match catch {
        Ok(Catch { seed, failure, place }) => {
            by_assertions += usize::from(mutant.tested_by.is_none() && !place.starts_with("verify/"));
            println!("{:82} seed {seed:5}  {failure:30.30}  {place}", mutant.name);
        }
        Err(error) => {
            missed += 1;
            println!("{:82} NOT CAUGHT: {error}", mutant.name);
        }
    };
    let (tested, simulated): (Vec<_>, Vec<_>) = mutants.iter().partition(|mutant| mutant.tested_by.is_some());
    let threads = threads.unwrap_or(std::thread::available_parallelism()?.get());
    let (first_seeds, mut elusive) = (seeds.min(FIRST_SEEDS), Vec::new());
    let (scratch, first_hunt) = (&scratch, |mutant: &Mutant| hunt(mutant, 0..first_seeds, 1, &scratch));
    in_parallel(simulated, threads, first_hunt, |mutant, catch| match catch {
        Err(error) if error.is::<Survival>() && seeds > first_seeds + 1 => elusive.push(mutant),
        catch => report(mutant, catch),
    });
    // A program of tests has threads of its own.
    in_parallel(tested, threads.div_ceil(2), |mutant| test(mutant, &suites), &mut report);
    elusive.into_iter().for_each(|mutant| report(mutant, hunt(mutant, first_seeds..seeds, threads, scratch)));
    let caught = mutants.len() - missed;
    println!(
        "{caught} mutants were caught, {by_assertions} of them first by an assertion in production code"
    );
    ensure!(missed == 0, "{missed} mutants were not caught");
    Ok(())
}

/// Reports each mutant as soon as its trial ends.
fn in_parallel<'a>(
    mutants: Vec<&'a Mutant>,
    threads: usize,
    trial: impl Fn(&Mutant) -> Result<Catch> + Sync,
    mut report: impl FnMut(&'a Mutant, Result<Catch>),
) {
    let (queue, (sender, catches)) = (Mutex::new(mutants.into_iter()), mpsc::channel());
    let (next, trial) = (|| queue.lock().expect("no thread panics").next(), &trial);
    std::thread::scope(|scope| {
        for sender in vec![sender; threads] {
            let send = move |mutant| sender.send((mutant, trial(mutant))).ok();
            scope.spawn(move || std::iter::from_fn(next).try_for_each(send));
        }
        catches.into_iter().for_each(|(mutant, catch)| report(mutant, catch));
    });
}

/// Moves the folder `new` to `place`. Files that were there and have not changed keep their times, so Cargo builds only the rest.
fn replace(place: &Path, new: &Path) -> Result<()> {
    fn keep_times(old: &Path, new: &Path) -> Result<()> {
        for entry in std::fs::read_dir(new)? {
            let entry = entry?;
            let (old, new, kind) = (old.join(entry.file_name()), entry.path(), entry.file_type()?);
            if kind.is_dir() {
                keep_times(&old, &new)?;
            } else if kind.is_file() && std::fs::read(&old).ok() == Some(std::fs::read(&new)?) {
                std::fs::rename(old, new)?;
            }
        }
        Ok(())
    }
    keep_times(place, new)?;
    _ = std::fs::remove_dir_all(place);
    Ok(std::fs::rename(new, place)?)
}

fn build(mutants: &[Mutant], scratch: &Path) -> Result<Vec<Suite>> {
    let (workspace, copy) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.."), scratch.join("copy"));
    let (files, folders) = (["Cargo.toml", "Cargo.lock"], ["crates", "benchmarks", "deploy", "tests"]);
    _ = std::fs::remove_dir_all(&copy);
    std::fs::create_dir_all(&copy)?;
    run(Command::new("cp").args(files.map(|name| workspace.join(name))).arg(scratch))?;
    run(Command::new("cp").arg("-R").args(folders.map(|name| workspace.join(name))).arg(&copy))?;
    let crates = copy.join("crates");
    for (file, source) in Mutant::plant(mutants, &crates).map_err(|error| anyhow!(error))? {
        std::fs::write(crates.join(file), source)?;
    }
    folders.iter().try_for_each(|name| replace(&scratch.join(name), &copy.join(name)))?;
    // In one command, or each crate would have its dependencies built again with other features. Without RocksDB.
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(
        "build --quiet --release --offline --bins --tests --no-default-features --target-dir target"
            .split(' '),
    );
    cargo.arg("--message-format=json-render-diagnostics").current_dir(scratch);
    let packages = BTreeSet::from_iter(mutants.iter().map(|mutant| mutant.tested_by.unwrap_or("simulator")));
    let messages = run(cargo.args(packages.iter().map(|package| format!("--package={package}"))))?;
    let suite = |line| {
        let message: serde_json::Value = serde_json::from_str(line).ok()?;
        let program = message["executable"].as_str().filter(|_| message["profile"]["test"] == true)?.into();
        Some(Suite { program, folder: Path::new(message["manifest_path"].as_str()?).parent()?.into() })
    };
    Ok(messages.lines().filter_map(suite).collect())
}

fn hunt(mutant: &Mutant, seeds: Range<u64>, threads: usize, scratch: &Path) -> Result<Catch> {
    let simulator = |planted: &str, first_seed: u64| {
        let mut simulator = Command::new(scratch.join("target/release/simulator"));
        simulator.env(Mutant::VARIABLE, planted).arg(first_seed.to_string());
        simulator.arg(format!("--scenario={}", mutant.scenario));
        simulator
    };
    let mut search = simulator(mutant.name, seeds.start);
    search.args([
        "--failures",
        "1",
        "--seeds",
        &seeds.count().to_string(),
        "--threads",
        &threads.to_string(),
    ]);
    let output = String::from_utf8(search.output()?.stdout)?;
    let failures = output.lines().filter_map(|line| line.strip_prefix("seed ")?.split_once(": "));
    let failures = failures.filter_map(|(seed, failure)| Some((seed.parse().ok()?, failure)));
    let (seed, failure) = failures.min().ok_or_else(|| Survival(output.trim().to_owned()))?;
    ensure!(simulator("", seed).output()?.status.success(), "seed {seed} fails without it too");
    // A seed that is run alone says where it panicked.
    let story = String::from_utf8(simulator(mutant.name, seed).output()?.stderr)?;
    let place = story.split_once("panicked at crates/").and_then(|(_, rest)| rest.lines().next());
    let place = place.unwrap_or("verify/").trim_end_matches(':').to_owned();
    Ok(Catch { seed, failure: failure.split(':').next().unwrap_or(failure).to_owned(), place })
}

/// Runs a crate's tests until one fails, which must pass without the mutant. They have no seed.
fn test(mutant: &Mutant, suites: &[Suite]) -> Result<Catch> {
    let (package, mut has_run) = (mutant.tested_by.context("it names no crate")?, false);
    for Suite { program, folder } in suites.iter().filter(|suite| suite.folder.ends_with(package)) {
        let mut tests = Command::new(program);
        tests.current_dir(folder).env(Mutant::VARIABLE, mutant.name).args(mutant.test_filter);
        let output = String::from_utf8(tests.output()?.stdout)?;
        has_run |= output.lines().any(|line| line.ends_with(" ... ok"));
        let failed = output.lines().find_map(|line| line.strip_prefix("test ")?.strip_suffix(" ... FAILED"));
        if let Some(name) = failed.map(str::trim_end) {
            run(Command::new(program).current_dir(folder).args(["--exact", name]))?;
            return Ok(Catch { seed: 0, failure: format!("a test of {package}"), place: name.to_owned() });
        }
    }
    bail!(if has_run { "every test passes" } else { "no test was run" })
}

/// Returns what it has printed.
fn run(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
