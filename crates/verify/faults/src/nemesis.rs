//! Runs a cluster of pretend machines on this one, and breaks it while clients are recorded.
//!
//! Invariant: a fault starts only on a cluster that says it is healthy, and nothing but the end of the fault helps
//! it recover. So a cluster that does not come back has broken a promise, and has no second fault to blame.

mod backups;
mod cluster;
mod faults;
mod network;

use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::check::{Promise, Violation};
use crate::history::{Event, Fault, Writer};
use crate::recorder::{self, Clients};
use cluster::Cluster;
use faults::{Kind, Target};

const CALM_BETWEEN_FAULTS: Duration = Duration::from_secs(1);
const RECOVERY_SECONDS: u32 = 90;
/// The most checkouts of peak that one event's worth of stock is good for.
const COMMITS_PER_EVENT: u32 = 12_000;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// A new directory for the machines' disks, their logs and the history
    #[arg(long, value_parser = |text: &str| std::path::absolute(text))]
    pub dir: PathBuf,
    /// Start faults for this long. One takes about five seconds
    #[arg(long, default_value_t = 300)]
    seconds: u32,
    /// Only faults of these kinds [default: all]
    #[arg(long, value_delimiter = ',')]
    only: Vec<Kind>,
    /// Only faults aimed at these [default: all]
    #[arg(long, value_delimiter = ',')]
    at: Vec<Target>,
    /// Decides the order of the faults and their victims [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Also run the on-sale's peak at this many commits a second, and audit it [default: no on-sale]
    #[arg(long)]
    rate: Option<u32>,
    /// Also run this shell command, with the gateways in $URLS, and require it to succeed [default: none]
    #[arg(long, value_name = "COMMAND")]
    alongside: Vec<String>,
    /// Also keep a continuous backup through the faults, and restore it to a few moments among them
    #[arg(long)]
    continuous_backup: bool,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=200))]
    machines: u8,
    /// The size of the cluster, as `ledgerline plan` takes it
    #[arg(long, allow_hyphen_values = true)]
    #[arg(default_value = "--gateways 3 --journals 3 --subscribers 6 --checkers 2 --shards 2")]
    plan: String,
    /// The size to which `reshape` takes it, and from which it takes it back. Keep the gateways as they are
    #[arg(long, allow_hyphen_values = true)]
    #[arg(default_value = "--gateways 3 --journals 5 --subscribers 10 --checkers 3 --shards 3")]
    other_plan: String,
    #[command(flatten)]
    clients: Clients,
}

impl Arguments {
    pub fn history(&self) -> PathBuf {
        self.dir.join("history.jsonl")
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    network::enter_sandbox()?;
    ensure!(!arguments.dir.exists(), "{} exists already", arguments.dir.display());
    let cluster =
        Cluster::create(&arguments.dir, arguments.machines.into(), [&arguments.plan, &arguments.other_plan])?;
    let urls = cluster.await_health(RECOVERY_SECONDS).context("the new cluster did not start")?.urls();
    let writer = Writer::create(&arguments.history())?;
    let mut nemesis = Nemesis { arguments, cluster, urls: &urls, writer: &writer };
    if let Some(rate) = arguments.rate {
        let events = (2 + rate * arguments.seconds / COMMITS_PER_EVENT).max(10).to_string();
        cluster::output(nemesis.bench(&["load", "--accounts", "100000", "--events", &events])?)?;
    }
    let parsed =
        urls.iter().map(|url| url.parse().map_err(anyhow::Error::msg)).collect::<Result<Vec<_>>>()?;
    let sockets: Vec<_> = parsed.iter().map(|url| nemesis.cluster.socket(url)).collect();
    let expected = Duration::from_secs(arguments.seconds.into());
    let (disk, mut taken) = (nemesis.cluster.disk(0), Vec::new());
    let rampage = || {
        std::thread::scope(|scope| {
            let taking = scope.spawn(|| backups::take(&disk, &arguments.dir, arguments.seconds, &writer));
            let follow = || backups::follow(&disk, &arguments.dir, arguments.seconds, &writer);
            let following = arguments.continuous_backup.then(|| scope.spawn(follow));
            nemesis.rampage(expected)?;
            for thread in [taking].into_iter().chain(following) {
                taken.extend(thread.join().expect("it does not panic")?);
            }
            Ok(())
        })
    };
    recorder::record(&parsed, &sockets, &arguments.clients, expected, &writer, rampage)?;
    taken.iter().try_for_each(|backup| backup.restore(&writer))?;
    nemesis.inspect()
}

struct Nemesis<'a> {
    arguments: &'a Arguments,
    cluster: Cluster,
    urls: &'a [String],
    writer: &'a Writer,
}

impl Nemesis<'_> {
    fn rampage(&mut self, duration: Duration) -> Result<()> {
        let seed = self.arguments.seed.unwrap_or_else(rand::random);
        eprintln!("The seed is {seed}.");
        let mut random = SmallRng::seed_from_u64(seed);
        let companions = self.start_companions()?;
        if self.arguments.rate.is_some() {
            self.await_first_order().context("the sale did not begin, with no fault")?;
        }
        let (began, mut deck) = (Instant::now(), Vec::new());
        while began.elapsed() < duration {
            if deck.is_empty() {
                deck = self.deck()?;
                deck.shuffle(&mut random);
            }
            std::thread::sleep(CALM_BETWEEN_FAULTS);
            let (kind, target) = deck.pop().expect("just dealt");
            // A generator of its own, so that what one fault draws never shifts the next.
            if !self.strike(kind, target, &mut SmallRng::seed_from_u64(random.random()))? {
                companions.into_iter().try_for_each(|(_, mut child)| child.kill())?;
                return Ok(());
            }
        }
        for (name, mut child) in companions {
            if !child.wait()?.success() {
                self.accuse(Promise::Outside, format!("failed: {name}"))?;
            }
        }
        Ok(())
    }

    /// Every fault that was asked for, once. Each is dealt before any is dealt again.
    fn deck(&self) -> Result<Vec<(Kind, Target)>> {
        let Arguments { only, at, .. } = self.arguments;
        let kinds = Kind::value_variants().iter().filter(|kind| only.is_empty() || only.contains(kind));
        let pairs = kinds.flat_map(|&kind| kind.targets().into_iter().map(move |target| (kind, target)));
        let deck: Vec<_> = pairs.filter(|(_, target)| at.is_empty() || at.contains(target)).collect();
        ensure!(!deck.is_empty(), "no fault of those kinds can be aimed at those targets");
        Ok(deck)
    }

    /// Returns whether the cluster recovered.
    fn strike(&mut self, kind: Kind, target: Target, random: &mut SmallRng) -> Result<bool> {
        let status = match self.cluster.await_health(RECOVERY_SECONDS) {
            Ok(status) => status,
            Err(error) => {
                return self.accuse(Promise::Recovers, format!("with no fault: {error:#}")).map(|()| false);
            }
        };
        let victim = target.choose(&status, &self.cluster, random)?;
        let (kind_name, target_name, detail) = (name(kind), name(target), victim.to_string());
        let began = self.writer.now();
        eprint!("{:>8.3} s  {kind_name} {target_name}: {detail}", began as f64 / 1e6);
        kind.inflict(&victim, &mut self.cluster, random)?;
        let ended = self.writer.now();
        let recovery = self.recover(kind);
        let span = began..self.writer.now();
        eprintln!(", for {} ms; well {} ms later", (ended - began) / 1000, (span.end - ended) / 1000);
        if let Err(error) = &recovery {
            self.accuse(Promise::Recovers, format!("after {kind_name} of {detail}: {error:#}"))?;
        }
        // A cut link is gone around, so it is no excuse even for the gateways at its ends.
        let hit = victim.processes.iter().filter(|_| kind != Kind::CutLink);
        let urls = hit.filter_map(|process| process.url.as_ref());
        let gateways_hit = urls.filter_map(|url| self.urls.iter().position(|known| known == url)).collect();
        self.writer.write(&Event::Fault(Fault {
            kind: kind_name,
            target: target_name,
            detail,
            span,
            gateways_hit,
            is_single: target.is_single(),
        }))?;
        Ok(recovery.is_ok())
    }

    fn recover(&self, kind: Kind) -> Result<()> {
        match kind {
            Kind::Reshape | Kind::ReshapeAndForget | Kind::MoveAndForget => {
                _ = cluster::output(self.cluster.scale(2 * RECOVERY_SECONDS)?)?
            }
            Kind::RollingRestart => self.cluster.restart(2 * RECOVERY_SECONDS)?,
            _ => {}
        }
        self.cluster.await_health(RECOVERY_SECONDS)?;
        // A bad block lies unnoticed until it is read. This reads them all, and the replica then has to mend itself.
        if kind == Kind::Corrupt && self.cluster.verify().is_err() {
            std::thread::sleep(CALM_BETWEEN_FAULTS);
            self.cluster.await_health(RECOVERY_SECONDS)?;
            self.cluster.verify()?;
        }
        Ok(())
    }

    fn start_companions(&self) -> Result<Vec<(String, Child)>> {
        let mut commands = Vec::new();
        if let Some(rate) = self.arguments.rate {
            let (threads, connections) = (1 + rate / 1000, (rate / 4).max(200));
            let sale = format!(
                "peak --rate {rate} --seconds {} --threads {threads} --connections {connections} --quiet --no-audit",
                self.arguments.seconds
            );
            commands.push((format!("bench {sale}"), self.bench(&sale.split(' ').collect::<Vec<_>>())?));
        }
        for line in &self.arguments.alongside {
            let mut command = Command::new("sh");
            command.args(["-c", line]).env("URLS", self.urls.join(" "));
            commands.push((line.clone(), command));
        }
        commands.into_iter().map(|(name, mut command)| Ok((name, command.spawn()?))).collect()
    }

    /// Faults are to strike in mid-sale. A benchmark that is still connecting would just give up.
    fn await_first_order(&self) -> Result<()> {
        let url = self.urls[0].parse().map_err(anyhow::Error::msg)?;
        let watch = async {
            let mut connection = client::Connection::open(&url).await?;
            loop {
                match connection.run("SELECT 1 FROM orders LIMIT 1").await {
                    Ok(1..) => return Ok(()),
                    Err(error) if !error.is_retryable() => return Err(error),
                    _ => tokio::time::sleep(Duration::from_millis(50)).await,
                }
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(client::within(Duration::from_secs(RECOVERY_SECONDS.into()), watch))?)
    }

    /// What only the cluster's own tools and logs can tell.
    fn inspect(&self) -> Result<()> {
        match self.cluster.await_health(RECOVERY_SECONDS).and_then(|_| self.cluster.verify()) {
            Ok(verdict) => print!("verify: {verdict}"),
            Err(error) => self.accuse(Promise::OneOrder, format!("{error:#}"))?,
        }
        if self.arguments.rate.is_some() {
            match cluster::output(self.bench(&["audit"])?) {
                Ok(findings) => print!("audit: {findings}"),
                Err(error) => self.accuse(Promise::Outside, format!("{error:#}"))?,
            }
        }
        self.cluster.panics()?.into_iter().try_for_each(|panic| self.accuse(Promise::NoPanic, panic))
    }

    fn bench(&self, arguments: &[&str]) -> Result<Command> {
        let mut command = cluster::ledgerline("bench")?;
        command.args(arguments).args(self.urls);
        Ok(command)
    }

    fn accuse(&self, promise: Promise, evidence: String) -> Result<()> {
        self.writer.write(&Event::Violation(Violation { promise, evidence }))
    }
}

fn name(value: impl ValueEnum) -> String {
    value.to_possible_value().map_or_else(String::new, |value| value.get_name().to_owned())
}
