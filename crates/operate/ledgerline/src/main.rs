//! The one binary: every command, and every role.

mod audit;
mod backups;
mod cluster_file;
mod console_accounts;
mod credentials;
mod demo;
mod directory;
mod durable;
mod force_rejoin;
mod generate;
mod joining;
mod log;
mod lookouts;
mod machine;
mod maintenance;
mod name;
mod node;
mod origin;
mod plan;
mod ports;
mod privacy;
mod removals;
mod restart;
mod scale;
mod seat;
mod status;
mod supervisor;
mod switch;
mod up;
mod upgrade;
mod verify;

use clap::{CommandFactory, FromArgMatches, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::Write;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: governor::Allocator = governor::Allocator;

/// A PostgreSQL-compatible database whose reads and writes scale out, without two-phase commit.
///
/// LEDGERLINE_LOG sets how much is logged (warn, info, debug), and LEDGERLINE_LOG_FORMAT=json how.
#[derive(Parser)]
#[command(name = "ledgerline", version)]
enum Command {
    /// Run a sale on a small cluster, break parts of it meanwhile, and audit the result
    Demo(demo::Arguments),
    /// Run a whole cluster on this machine, in the foreground
    Up(up::Arguments),
    /// Show the cluster at a glance, and exit with 1 unless it is healthy
    Status(status::Arguments),
    /// Check that every range's replicas agree, in their order of commits and in their contents
    Verify(directory::Directory),
    /// Grow or shrink a running cluster, and return when that is done
    Scale(scale::Arguments),
    /// Restart every process, one at a time, while the cluster goes on serving
    Restart(restart::Restart),
    /// Finish a rolling upgrade: let the cluster use this release's new forms. The older release cannot come back afterwards
    Upgrade(upgrade::Arguments),
    /// Say that a machine will be down on purpose, so that nothing of it is rebuilt elsewhere
    Maintenance(maintenance::Arguments),
    /// Let a restarted replica vote although a peer is gone for good. Read docs/runbook.md first
    ForceRejoin(force_rejoin::Arguments),
    /// Copy all the data to a directory or an S3-compatible store, once or continuously
    Backup(backups::Backup),
    /// Load a backup, as of any moment, into a new cluster, or one of its tables into a running one
    Restore(backups::Restore),
    /// Have the primary stop and hand over all of its commits, and then let its standby take commits
    Promote(backups::standby::Promote),
    /// Stop a primary's commits, and wait until its backup has them all, so that a standby takes over with no loss
    Demote(backups::standby::Demote),
    /// Write tables as Parquet files, all at one snapshot
    Export(backups::Export),
    /// Move a PostgreSQL database into the cluster, also while it is in use
    Import(Box<import::Arguments>),
    /// Print a cluster file that spreads a cluster over many machines
    Plan(plan::Arguments),
    /// Make, renew or revoke the keys that protect a cluster
    Certificates(credentials::Arguments),
    /// Prepare this machine's disk for a cluster that has never run. Needed once on each machine
    Init(machine::Arguments),
    /// Run and supervise this machine's processes, in the foreground
    Run {
        #[command(flatten)]
        arguments: machine::Arguments,
        #[command(flatten)]
        tuning: directory::Tuning,
    },
    /// Load, run and audit the on-sale benchmark, on any server that speaks PostgreSQL's protocol
    Bench(Box<bench::Arguments>),
    /// Fill a new cluster as `bench load` does, but with sorted files that all its machines build
    Generate(generate::Arguments),
    /// Check the promises, from what clients send and get back while nodes fail
    Faults(Box<faults::Arguments>),
    #[command(hide = true)]
    Node(node::Arguments),
    #[command(hide = true)]
    Switch(switch::Arguments),
}

impl Command {
    /// Whether it changes a running cluster, or copies its data, without logging in.
    fn is_audited(&self) -> bool {
        use Command::*;
        match self {
            Scale(_) | Restart(_) | Upgrade(_) | Maintenance(_) | ForceRejoin(_) => true,
            Backup(_) | Restore(_) | Promote(_) | Demote(_) | Export(_) => true,
            Status(_) | Verify(_) | Import(_) | Plan(_) | Certificates(_) | Bench(_) | Faults(_) => false,
            Generate(_) => true,
            Demo(_) | Up(_) | Init(_) | Run { .. } | Node(_) | Switch(_) => false,
        }
    }
}

fn main() -> ExitCode {
    refuse_huge_pages();
    let matches = Command::command().get_matches();
    let command = Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    let audited =
        command.is_audited().then(|| directory::Directory::named_in(matches.subcommand()?.1)).flatten();
    log::start(audited.as_ref().and_then(audit::Relay::of));
    raise_file_limit();
    // A benchmark writes nothing but its results.
    if !matches!(command, Command::Bench(_)) {
        privacy::create_files_privately();
    }
    let outcome = if audited.is_some() { audit::record(|| run(command)) } else { run(command) };
    let outcome = outcome.inspect_err(log::last_words);
    runtime::log::drain();
    outcome.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS)
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Up(arguments) => up::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Verify(directory) => verify::run(&directory),
        Command::Scale(arguments) => scale::run(arguments),
        Command::Restart(arguments) => restart::restart(arguments),
        Command::Upgrade(arguments) => upgrade::run(&arguments),
        Command::Maintenance(arguments) => maintenance::run(arguments),
        Command::ForceRejoin(arguments) => force_rejoin::run(arguments),
        Command::Backup(arguments) => backups::backup(arguments),
        Command::Restore(arguments) => backups::restore(arguments),
        Command::Promote(arguments) => backups::standby::promote(arguments),
        Command::Demote(arguments) => backups::standby::demote(arguments),
        Command::Export(arguments) => backups::export(arguments),
        Command::Import(arguments) => import::run(*arguments),
        Command::Plan(arguments) => plan::run(arguments),
        Command::Certificates(arguments) => credentials::run(arguments),
        Command::Init(arguments) => machine::init(arguments),
        Command::Run { arguments, tuning } => machine::run(arguments, tuning),
        Command::Bench(arguments) => bench::run(*arguments),
        Command::Generate(arguments) => generate::run(arguments),
        Command::Faults(arguments) => faults::run(*arguments),
        Command::Node(arguments) => node::run(arguments),
        Command::Switch(arguments) => switch::run(arguments),
    }
}

/// The first touch of one stops the thread while it is cleared, which in a virtual machine can take 8 ms.
fn refuse_huge_pages() {
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// The usual soft limit of 1,024 is less than one router's peers, or one gateway's clients.
fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Runs blocking work on a plain thread, for which Ctrl-C does not have to wait.
async fn on_thread(work: impl FnOnce() -> anyhow::Result<()> + Send + 'static) -> anyhow::Result<()> {
    let (done, outcome) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || done.send(work()));
    outcome.await?
}

/// Prints a command's result. A reader that has stopped listening, such as `head`, is no failure.
fn say(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    fn options_without_a_default(command: &clap::Command, found: &mut Vec<String>) {
        for option in command.get_arguments().filter(|it| it.get_action().takes_values()) {
            let says_default = option.get_help().is_some_and(|help| help.to_string().contains("[default: "));
            if !(option.is_required_set() || says_default || !option.get_default_values().is_empty()) {
                found.push(format!("{} {}", command.get_name(), option.get_id()));
            }
        }
        let shown = command.get_subcommands().filter(|it| !it.is_hide_set());
        shown.for_each(|subcommand| options_without_a_default(subcommand, found));
    }

    #[test]
    fn the_help_of_every_option_that_may_be_left_out_gives_its_default() {
        let mut found = Vec::new();
        options_without_a_default(&super::Command::command(), &mut found);
        assert_eq!(found, [""; 0]);
    }
}
