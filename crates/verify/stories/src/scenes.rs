//! Makes up scenes of concurrent transactions, runs them on the simulator, and judges them by what they do one at a time.
//!
//! Invariant: a seed decides everything, so a scene repeats exactly.
//!
//! ```text
//! seed ──▶ invention ──▶ scene ──▶ performance ──▶ history ──▶ rules, judge ◀──▶ reference
//!                          ▲                                        │ a complaint
//!                          └──────────────── shrinking ◀────────────┴──▶ writing: a story
//! ```

mod connection;
mod history;
mod invention;
mod judge;
mod meetings;
mod migrations;
mod performance;
mod reference;
mod rules;
mod scene;
mod shrinking;
mod statements;
mod steps;
mod tables;
mod writing;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;

use self::history::History;
use self::judge::Verdict;
use self::meetings::Meetings;
use self::performance::Performance;
use self::reference::Reference;
use self::scene::{Reading, Scene};
use self::tables::State;

#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many scenes to run.
    #[arg(long, default_value_t = 120)]
    count: u64,
    /// Begin no scene after so many seconds.
    #[arg(long)]
    seconds: Option<u64>,
    #[arg(long, default_value_t = 6)]
    threads: usize,
    /// Do not shrink the scenes whose complaint has this word, such as `index`.
    #[arg(long)]
    unshrunk: Vec<String>,
    /// Write each failure's story into this folder, and print only a line for it.
    #[arg(long)]
    stories: Option<PathBuf>,
}

struct Complaint {
    /// Shrinking keeps this the same.
    kind: &'static str,
    details: String,
}

enum Finding {
    Nothing,
    NoVerdict,
    Fault(Complaint),
}

/// Runs the scenes that the command line asks for.
pub fn run() -> Result<ExitCode> {
    let options = Options::parse();
    options.stories.iter().try_for_each(std::fs::create_dir_all)?;
    let (next, began, totals) = (AtomicU64::new(0), Instant::now(), Mutex::new(BTreeMap::<_, u64>::new()));
    let meetings = Mutex::default();
    let is_over = || options.seconds.is_some_and(|it| began.elapsed() > Duration::from_secs(it));
    let work = || -> Result<()> {
        loop {
            let place = next.fetch_add(1, Ordering::Relaxed);
            if place >= options.count || is_over() {
                return Ok(());
            }
            let outcome = examine(options.seed + place, &options, &meetings)?;
            *totals.lock().expect("no thread panics").entry(outcome).or_default() += 1;
        }
    };
    std::thread::scope(|scope| {
        let start =
            |_| std::thread::Builder::new().stack_size(session::STACK_BYTES).spawn_scoped(scope, work);
        let threads = (0..options.threads).map(start).collect::<Result<Vec<_>, _>>()?;
        threads.into_iter().try_for_each(|it| it.join().expect("a scene's panic is caught"))
    })?;
    let totals = totals.into_inner()?;
    println!("{}\nIn {:.0} s: {totals:?}", meetings.into_inner()?, began.elapsed().as_secs_f64());
    Ok(if totals.keys().all(|it| ["right", "undecided"].contains(it)) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// Returns what to count the scene as.
fn examine(seed: u64, options: &Options, meetings: &Mutex<Meetings>) -> Result<&'static str> {
    let (mut scene, reference) = (invention::invent(seed), &mut None);
    let (finding, performance) = try_scene(&scene, reference);
    if let Some(records) = performance.and_then(|it| it.records) {
        meetings.lock().expect("no thread panics").note(&scene, &records);
    }
    let kind = match finding {
        Finding::Nothing => return Ok("right"),
        Finding::NoVerdict => return Ok("undecided"),
        Finding::Fault(complaint) => complaint.kind,
    };
    if !options.unshrunk.iter().any(|it| kind.contains(it.as_str())) {
        scene = shrinking::shrink(
            scene,
            |it| matches!(try_scene(it, reference).0, Finding::Fault(it) if it.kind == kind),
        );
    }
    let (Finding::Fault(complaint), performance) = try_scene(&scene, reference) else {
        println!("seed {seed}: it had {kind}, and does not repeat");
        return Ok("unrepeatable");
    };
    let story =
        performance.map_or(complaint.details.clone(), |it| writing::story(seed, &scene, &it, &complaint));
    println!("seed {seed}: {kind}: {}", Vec::from_iter(writing::ingredients(&scene)).join(", "));
    match &options.stories {
        Some(folder) => std::fs::write(folder.join(format!("{seed}.story")), story)?,
        None => println!("{story}"),
    }
    Ok(kind)
}

fn try_scene(scene: &Scene, reference: &mut Option<Reference>) -> (Finding, Option<Performance>) {
    let mut performance = None;
    let attempt = || assess(scene, performance.insert(performance::perform(scene)?), reference);
    let (kind, details) = match catch_unwind(AssertUnwindSafe(attempt)) {
        Ok(Ok(finding)) => return (finding, performance),
        Ok(Err(error)) => ("a failure outside the scene", format!("{error:#}")),
        Err(panic) => ("a panic", panic.downcast_ref::<String>().cloned().unwrap_or_default()),
    };
    *reference = None;
    (Finding::Fault(Complaint { kind, details }), performance)
}

fn assess(
    scene: &Scene,
    performance: &mut Performance,
    reference: &mut Option<Reference>,
) -> Result<Finding> {
    let fault = |kind, details| Ok(Finding::Fault(Complaint { kind, details }));
    let mut refusals = performance.exchanges.iter().filter_map(|it| it.told.as_ref()?.as_ref().err());
    if let Some(refusal) =
        refusals.find(|it| ["XX", "08", "40003"].iter().any(|class| it.code.starts_with(class)))
    {
        return fault("an internal error", refusal.to_string());
    }
    let Some(records) = &performance.records else {
        return fault("an endless wait", "A client is never answered.".into());
    };
    let (last, ids) = State::read(&connection::must(
        &mut performance.server,
        &mut performance.keeper,
        &State::query(Reading::Tested),
    )?);
    let history = History { scene, records, last, ids };
    if let Some(complaint) = rules::failed_audit(&history, &mut performance.server, &mut performance.keeper)?
    {
        return Ok(Finding::Fault(complaint));
    }
    Ok(
        match (
            judge::judge(&history, Reference::for_scene(scene, reference)?)?,
            rules::first_breach(&history),
        ) {
            (Verdict::Wrong(details), _) => return fault("a wrong answer", details),
            (_, Some(complaint)) => Finding::Fault(complaint),
            (Verdict::Undecided, None) => Finding::NoVerdict,
            (Verdict::Explained, None) => Finding::Nothing,
        },
    )
}

#[cfg(test)]
mod tests;
