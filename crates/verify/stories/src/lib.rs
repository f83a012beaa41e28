//! Runs the stories in `tests/stories`, whose README describes their format.
//!
//! A story is a list of statements by several sessions, each with its recorded answer. Each story is one test, which
//! passes if every answer is the recorded one in every [configuration](configuration). The same code drives the simulated
//! cluster and a real server, which may be PostgreSQL.

mod configuration;
mod driver;
mod metering;
mod recording;
mod remote;
mod reply;
pub mod scenes;
mod server;
mod simulated;
mod story;
mod telling;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use libtest_mimic::{Arguments, Trial};

use crate::configuration::{Configuration, Target, Word};
use crate::recording::Recording;
use crate::remote::Remote;
use crate::simulated::Simulated;
use crate::story::Story;
use crate::telling::Mismatch;

/// Later ones tend to follow from the first.
const MOST_MISMATCHES_SHOWN: usize = 8;

#[derive(Parser)]
struct Options {
    /// Run on this scratch server, as a superuser, and not on the simulator. Give it once for each gateway.
    #[arg(long)]
    url: Vec<client::Url>,
    /// Run in one configuration: the plain one with these changes, such as `prepared,ordinary`.
    #[arg(long, value_delimiter = ',')]
    configuration: Vec<Word>,
    /// Write the answers of one configuration into the files. With `=WORDS`, write those that differ as variants.
    #[arg(long, num_args = 0..=1, require_equals = true, value_delimiter = ',')]
    record: Option<Vec<Word>>,
    /// How many seconds a statement may take, unless its story says that it waits.
    #[arg(long, default_value_t = 30)]
    patience: u64,
    /// Take the stories from another folder.
    #[arg(long)]
    folder: Option<PathBuf>,
    #[command(flatten)]
    harness: Arguments,
}

struct Runner {
    target: Target,
    urls: Vec<client::Url>,
    patience: Duration,
    /// If present, the only one to run in.
    configuration: Option<Configuration>,
    recording: Option<Recording>,
}

/// Runs the stories in `folder`, as the command line says.
pub fn run(folder: &Path) -> Result<ExitCode> {
    let Options { url: urls, configuration, record, patience, folder: other_folder, mut harness } =
        Options::parse();
    let target = urls.first().map_or(Ok(Target::Simulator), remote::identify)?;
    if target != Target::Simulator {
        // All of a server's databases share its roles.
        harness.test_threads = Some(1);
    }
    let is_single = record.is_some() || !configuration.is_empty();
    let configuration = is_single.then(|| Configuration::plain(target).with(&configuration));
    let patience = Duration::from_secs(patience);
    let runner =
        Arc::new(Runner { target, urls, patience, configuration, recording: record.map(Recording::new) });
    let mut trials = Vec::new();
    for (name, path, story) in read_all(other_folder.as_deref().unwrap_or(folder))? {
        let (runner, configurations) = (runner.clone(), runner.configurations(&story));
        let is_exempt = configurations.is_empty();
        let test =
            move || Ok(runner.check(&path, &story, &configurations).map_err(|it| format!("{it:#}"))?);
        trials.push(Trial::test(name, test).with_ignored_flag(is_exempt));
    }
    let conclusion = libtest_mimic::run(&harness, trials);
    runner.recording.iter().try_for_each(Recording::save)?;
    Ok(conclusion.exit_code())
}

/// Each story, with its file and its name as a test: `topic/file::story`.
fn read_all(folder: &Path) -> Result<Vec<(String, PathBuf, Story)>> {
    let list =
        |folder: &Path| std::fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>();
    let (folder, mut found) = (folder.canonicalize().context("there is no folder of stories")?, Vec::new());
    for topic in list(&folder)?.iter().filter(|path| path.is_dir()) {
        for path in list(topic)? {
            ensure!(path.extension().is_some_and(|it| it == "story"), "{} is no .story", path.display());
            let file = path.strip_prefix(&folder)?.with_extension("");
            let stories = story::parse(&std::fs::read_to_string(&path)?);
            for story in stories.with_context(|| path.display().to_string())? {
                found.push((format!("{}::{}", file.display(), story.name), path.clone(), story));
            }
        }
    }
    found.sort_by(|left, right| left.0.cmp(&right.0));
    let twins = found.windows(2).find(|pair| pair[0].0 == pair[1].0);
    twins.map_or(Ok(()), |pair| Err(anyhow!("two stories are named {}", pair[0].0)))?;
    Ok(found)
}

impl Runner {
    fn configurations(&self, story: &Story) -> Vec<Configuration> {
        let wanted = self.configuration.map_or_else(|| Configuration::pairwise(self.target), |it| vec![it]);
        let mut allowed = Vec::new();
        for configuration in wanted.into_iter().filter_map(|it| it.without(&story.exemptions)) {
            if !allowed.contains(&configuration) {
                allowed.push(configuration);
            }
        }
        allowed
    }

    fn tell(&self, story: &Story, configuration: Configuration) -> Result<Vec<Mismatch>> {
        if self.target == Target::Simulator {
            return telling::tell(story, configuration, self.patience, &mut Simulated::start(configuration));
        }
        Remote::borrow(&self.urls, configuration, |server| {
            telling::tell(story, configuration, self.patience, server)
        })
    }

    fn check(&self, path: &Path, story: &Story, configurations: &[Configuration]) -> Result<()> {
        // Configurations that go wrong in the same way are reported together.
        let mut failures = Vec::<(String, String)>::new();
        for &configuration in configurations {
            let mismatches =
                self.tell(story, configuration).with_context(|| format!("in {configuration}"))?;
            if let Some(recording) = &self.recording {
                recording.note(path, &mismatches);
            } else if !mismatches.is_empty() {
                let shown = mismatches.iter().take(MOST_MISMATCHES_SHOWN);
                let text = String::from_iter(shown.map(|it| format!("{}:{it}", path.display())));
                let heading = format!("in {configuration}: {} wrong\n", mismatches.len());
                match failures.iter_mut().find(|(_, known)| *known == text) {
                    Some((headings, _)) => headings.push_str(&heading),
                    None => failures.push((heading, text)),
                }
            }
        }
        ensure!(failures.is_empty(), String::from_iter(failures.into_iter().map(|(it, text)| it + &text)));
        Ok(())
    }
}

#[cfg(test)]
mod tests;
