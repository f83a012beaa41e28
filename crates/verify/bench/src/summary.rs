//! The figures of a run, worked out from the records of its rounds, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::audit::Findings;
use crate::course::Verdict;
use crate::histogram::Histogram;
use crate::plan::Scenario;
use crate::record::{Gateway, Pulse, Record, Second};

const P99_MS_MAX: f64 = 100.0;
/// A round may serve this much less than it offers, beyond what chance explains.
const SHORTFALL_MAX: f64 = 0.02;
const SLOWEST_SHOWN: usize = 3;
/// With this many fans for each seat, the odds that nobody asks for some pair are below one in a million.
const FANS_PER_SEAT_TO_SELL_OUT: u64 = 7;

#[derive(Clone, Copy, Serialize)]
pub struct Latency {
    p50: f64,
    p95: f64,
    p99: f64,
    p999: f64,
    max: f64,
}

impl Latency {
    fn of(histogram: &Histogram) -> Option<Latency> {
        let [p50, p95, p99, p999, max] =
            [0.5, 0.95, 0.99, 0.999, 1.0].map(|rank| histogram.quantile_ms(rank));
        Some(Latency { p50: p50?, p95: p95?, p99: p99?, p999: p999?, max: max? })
    }
}

/// The figures of a stretch of time.
#[derive(Clone, Serialize)]
pub struct Figures {
    /// Counted from the start of its round.
    from_second: u32,
    from_unix_ms: u64,
    seconds: f64,
    /// Commits, or fans in a rush. Absent in a closed loop.
    offered_per_s: Option<f64>,
    commits_per_s: f64,
    checkouts_per_s: f64,
    refusals_per_s: f64,
    reads_per_s: f64,
    retries_per_commit: f64,
    failed: u64,
    commit_ms: Option<Latency>,
    refusal_ms: Option<Latency>,
    read_ms: Option<Latency>,
    /// Commits and refusals together: a fan's wait for a yes or a no.
    decision_ms: Option<Latency>,
    /// Only an open loop that ran to the end of the stretch can pass.
    p99_within_100_ms: bool,
    /// Steering can drop arrivals, and those that never came have no latency. So a round needs this too.
    served_what_was_offered: bool,
}

/// Arrivals and their outcomes are random, so a count may be a few standard deviations short.
fn is_enough(served: u64, offered: f64) -> bool {
    served as f64 >= offered * (1.0 - SHORTFALL_MAX) - 5.0 * offered.sqrt()
}

impl Figures {
    fn of(record: &Record, window: Range<u32>, seconds: f64) -> Figures {
        let sum = record.sum(window.clone());
        let per_second = |count: u64| (count as f64 / seconds * 10.0).round() / 10.0;
        let offered = window.clone().map(|second| {
            record.plan.steps.iter().find(|step| step.seconds.contains(&second)).and_then(|step| step.rate())
        });
        let (offered, mix) = (offered.sum::<Option<f64>>(), record.plan.scenario.mix());
        // A refusal is an answer too. A stadium that has sold out is asked for nothing more.
        let served_what_was_offered = offered.filter(|_| record.plan.seats.is_none()).is_none_or(|offered| {
            is_enough(sum.commits() + sum.refusals, offered * (mix.checkouts + mix.refunds))
                && is_enough(sum.reads, offered * mix.reads)
        });
        let offered_per_s = offered.map(|offered| per_second(offered.round() as u64));
        let latencies = [&sum.commit_latency, &sum.refusal_latency, &sum.read_latency].map(Latency::of);
        let mut decisions = sum.commit_latency.clone();
        decisions.absorb(&sum.refusal_latency);
        Figures {
            from_second: window.start,
            from_unix_ms: record.started_at_ms + u64::from(window.start) * 1000,
            seconds,
            offered_per_s,
            commits_per_s: per_second(sum.commits()),
            checkouts_per_s: per_second(sum.checkouts),
            refusals_per_s: per_second(sum.refusals),
            reads_per_s: per_second(sum.reads),
            retries_per_commit: sum.retries as f64 / sum.commits().max(1) as f64,
            failed: sum.failed_writes + sum.failed_reads,
            commit_ms: latencies[0],
            refusal_ms: latencies[1],
            read_ms: latencies[2],
            decision_ms: Latency::of(&decisions),
            p99_within_100_ms: offered_per_s.is_some()
                && record.stopped_at_ms.is_none_or(|stopped| stopped >= u64::from(window.end) * 1000)
                && latencies.iter().flatten().all(|latency| latency.p99 <= P99_MS_MAX),
            served_what_was_offered,
        }
    }

    fn measured(record: &Record) -> Figures {
        match record.plan.scenario {
            Scenario::BestAvailable => {
                let seconds = record.last_commit_at_ms.max(1) as f64 / 1e3;
                Figures::of(record, 0..record.timeline.len() as u32, seconds)
            }
            _ => Figures::over(record, record.plan.warm_up_seconds..record.plan.seconds()),
        }
    }

    /// Of commits, refusals and reads.
    fn p99s(&self) -> [f64; 3] {
        [self.commit_ms, self.refusal_ms, self.read_ms].map(|latency| latency.map_or(0.0, |ms| ms.p99))
    }

    fn over(record: &Record, window: Range<u32>) -> Figures {
        Figures::of(record, window.clone(), window.len().max(1) as f64)
    }
}

/// One stretch of traffic, by all parts.
pub struct Round {
    pub record: Record,
    /// After the warm-up.
    figures: Figures,
    /// The parts' hosts, and the highest p99 of any kind at each, slowest first.
    slowest: Vec<(String, f64)>,
}

impl Round {
    pub const HEADING: &str =
        "offered/s commits/s   reads/s | commit p50     p99 | p99 refusal    read | errors failed";

    pub fn of(parts: Vec<Record>) -> Round {
        let p99 = |part| Figures::measured(part).p99s().into_iter().fold(0.0, f64::max);
        let mut slowest: Vec<_> = parts.iter().map(|part| (part.host.clone(), p99(part))).collect();
        slowest.sort_by(|one, other| other.1.total_cmp(&one.1));
        slowest.retain(|_| parts.len() > 1);
        let record = Record::merged(parts);
        Round { figures: Figures::measured(&record), record, slowest }
    }

    pub fn verdict(&self) -> Verdict {
        Verdict {
            rate: self.record.plan.rate().unwrap_or(0.0),
            is_hold: !self.record.plan.is_trial,
            passed: self.figures.p99_within_100_ms && self.figures.served_what_was_offered,
            overwhelmed: self.record.stopped_at_ms.is_some(),
        }
    }
}

impl fmt::Display for Round {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Figures { offered_per_s, commits_per_s, reads_per_s, commit_ms, failed, .. } = self.figures;
        let (offered, p50) = (offered_per_s.unwrap_or(0.0), commit_ms.map_or(0.0, |ms| ms.p50));
        let ([commit, refusal, read], errors) =
            (self.figures.p99s(), self.record.errors.values().sum::<u64>());
        write!(
            formatter,
            "{offered:>9.0}{commits_per_s:>10.0}{reads_per_s:>10.0} |{p50:>11.1}{commit:>8.1} |"
        )?;
        write!(formatter, "{refusal:>12.1}{read:>8.1} |{errors:>7}{failed:>7}")?;
        match self.verdict() {
            Verdict { overwhelmed: true, .. } => write!(formatter, "  cut short")?,
            _ if !self.figures.served_what_was_offered => write!(formatter, "  served too little")?,
            Verdict { passed: false, .. } if offered_per_s.is_some() => write!(formatter, "  too slow")?,
            _ => {}
        }
        if !self.record.is_whole() {
            write!(formatter, "  ONLY {} OF {} PARTS", self.record.parts.len(), self.record.plan.parts)?;
        }
        self.slowest
            .iter()
            .take(SLOWEST_SHOWN)
            .try_for_each(|(host, p99)| write!(formatter, "  {host}:{p99:.0}"))
    }
}

/// The longest time without a success.
#[derive(Clone, Copy, Serialize)]
pub struct Gap {
    ms: u64,
    at_ms: u64,
}

#[derive(Clone, Copy, Serialize)]
pub struct Gaps {
    commits: Gap,
    reads: Option<Gap>,
}

impl Gaps {
    fn of(gateway: &Gateway, record: &Record, window_ms: &Range<u64>) -> Gaps {
        let gap = |pulse: &Pulse, end_ms: u64| {
            let silence = pulse.longest_gap_ms(window_ms.start..end_ms);
            Gap { ms: silence.end - silence.start, at_ms: silence.start }
        };
        let plan = &record.plan;
        // Once a stadium is sold out, no commit is due.
        let commits_end_ms = if plan.seats.is_some() { record.last_commit_at_ms } else { window_ms.end };
        let has_reads = plan.scenario.mix().reads > 0.0 || plan.scenario == Scenario::Rush;
        Gaps {
            commits: gap(&gateway.commits, commits_end_ms),
            reads: has_reads.then(|| gap(&gateway.reads, window_ms.end)),
        }
    }
}

#[derive(Serialize)]
pub struct Summary {
    scenario: Scenario,
    parts: usize,
    steered: bool,
    /// That of the fans' connections.
    role: String,
    /// Fans' orders were listed from an index that includes their columns, which the benchmark's own schema lacks.
    covering_index: bool,
    /// Each list of orders was followed by the lookup of one of them, and both count as one read.
    opened_orders: bool,
    /// How often a fan's event had nothing left at his part. Only at zero was each event as popular as the benchmark says.
    sold_out_draws: u64,
    seed: u64,
    started_at_ms: u64,
    /// The last round that was no trial. Failing that, the fastest that passed, or else the first.
    #[serde(flatten)]
    figures: Figures,
    /// Every round, if there were several.
    ramp: Vec<Figures>,
    slowest_hosts_p99_ms: Vec<(String, f64)>,
    /// Where the time went, for requests such as `commit_p99`.
    breakdown: BTreeMap<String, BTreeMap<&'static str, f64>>,
    /// Of all rounds, as is the timeline.
    errors: BTreeMap<String, u64>,
    longest_gap: Gaps,
    longest_gap_by_gateway: BTreeMap<String, Gaps>,
    seats: Option<i64>,
    seats_sold: Option<i64>,
    acknowledged_and_found: u64,
    acknowledged_and_lost: u64,
    audit: Option<Findings>,
    pub problems: Vec<String>,
    timeline: Vec<Figures>,
}

impl Summary {
    /// `closing` has what was found out after the `rounds`.
    pub fn of(
        rounds: &[Round],
        closing: Record,
        role: &str,
        covering_index: bool,
        opened_orders: bool,
    ) -> Summary {
        let passed = rounds.iter().filter(|round| round.verdict().passed);
        let Round { record, figures, slowest } = (rounds.iter().rfind(|round| round.verdict().is_hold))
            .or(passed.max_by_key(|round| round.verdict().rate as u64))
            .unwrap_or(&rounds[0]);
        let (plan, records) = (&record.plan, || rounds.iter().map(|round| &round.record));
        let end_ms = record.stopped_at_ms.unwrap_or(u64::MAX).min(u64::from(plan.seconds()) * 1000);
        let window_ms = u64::from(plan.warm_up_seconds) * 1000..end_ms;
        let mut errors = BTreeMap::new();
        for (code, count) in records().flat_map(|record| &record.errors) {
            *errors.entry(code.clone()).or_default() += count;
        }
        let timeline = records()
            .flat_map(|record| (0..record.timeline.len() as u32).map(|at| Figures::over(record, at..at + 1)));
        let complaints = records().chain([&closing]).flat_map(|record| record.problems.clone());
        let mut everywhere = Gateway::default();
        for gateway in &record.gateways {
            everywhere.commits.absorb(&gateway.commits);
            everywhere.reads.absorb(&gateway.reads);
        }
        let gaps = |gateway: &Gateway| Gaps::of(gateway, record, &window_ms);
        let kinds = ["commit", "refusal", "read"].into_iter().zip(&record.breakdowns);
        let breakdown = kinds.flat_map(|(kind, breakdown)| {
            [50, 99].map(|rank| (format!("{kind}_p{rank}"), breakdown.around(f64::from(rank) / 100.0)))
        });
        Summary {
            scenario: plan.scenario,
            parts: record.parts.len(),
            steered: record.is_steered,
            role: role.to_owned(),
            covering_index,
            opened_orders,
            sold_out_draws: closing.sold_out_draws,
            seed: record.seed,
            started_at_ms: record.started_at_ms,
            figures: figures.clone(),
            ramp: rounds.iter().filter(|_| rounds.len() > 1).map(|round| round.figures.clone()).collect(),
            slowest_hosts_p99_ms: slowest.clone(),
            breakdown: breakdown.filter_map(|(name, means)| Some((name, means?))).collect(),
            errors,
            longest_gap: gaps(&everywhere),
            longest_gap_by_gateway: record.gateways.iter().map(|one| (one.name.clone(), gaps(one))).collect(),
            seats: plan.seats,
            seats_sold: plan.seats.map(|_| closing.seats_sold),
            acknowledged_and_found: closing.confirmed,
            acknowledged_and_lost: closing.lost,
            audit: closing.audit.clone(),
            problems: complaints.chain(discrepancies(record, &closing)).collect(),
            timeline: timeline.collect(),
        }
    }
}

fn discrepancies(record: &Record, closing: &Record) -> Vec<String> {
    let mut problems = Vec::new();
    if closing.audit.as_ref().is_some_and(|findings| !findings.is_clean()) {
        problems.push("the audit failed".into());
    }
    if let Some(seats) = record.plan.seats.filter(|_| record.is_whole()) {
        let Second { checkouts, failed_writes, .. } = record.sum(0..u32::MAX);
        let sold = closing.seats_sold;
        if sold > seats || !(2 * checkouts..=2 * (checkouts + failed_writes)).contains(&(sold as u64)) {
            problems.push(format!("{sold} of {seats} seats are sold, after {checkouts} checkouts of two"));
        }
        if sold < seats && record.plan.offered() >= FANS_PER_SEAT_TO_SELL_OUT * seats as u64 {
            problems.push(format!("only {sold} of {seats} seats were sold"));
        }
    }
    problems
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.write_figures(formatter)?;
        let mut line = |label: &str, text: String| write!(formatter, "\n  {label:<14}{text}");
        let Figures { retries_per_commit, failed, .. } = self.figures;
        line(
            "retries",
            format!("{:.2} for each 100 commits; {failed} requests failed", retries_per_commit * 100.0),
        )?;
        let errors: Vec<_> = self.errors.iter().map(|(code, count)| format!("{count} of {code}")).collect();
        line("errors seen", if errors.is_empty() { "none".into() } else { errors.join(", ") })?;
        let Gaps { commits, reads } = self.longest_gap;
        let reads = reads.map_or(String::new(), |reads| format!(", {} ms without a read", reads.ms));
        line("longest gap", format!("{} ms without a commit{reads}", commits.ms))?;
        if let Some((sold, seats)) = self.seats_sold.zip(self.seats) {
            line("seats sold", format!("{sold} of {seats}"))?;
        }
        if let draws @ 1.. = self.sold_out_draws {
            line("stock", format!("ran low: fans drew a sold-out event {draws} times"))?;
        }
        if self.opened_orders {
            line("orders", "each list was followed by the lookup of one of them".into())?;
        }
        let (found, lost) = (self.acknowledged_and_found, self.acknowledged_and_lost);
        line("acknowledged", format!("{found} commits found in the database, {lost} lost"))?;
        line("audit", self.audit.as_ref().map_or("not run".into(), Findings::to_string))
    }
}

impl Summary {
    fn write_figures(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let figures = &self.figures;
        let verdict = match (figures.offered_per_s, figures.p99_within_100_ms) {
            (None, _) => "in a closed loop",
            (Some(_), true) if !figures.served_what_was_offered => "which is LESS than was offered",
            (Some(_), true) => "with every p99 within 100 ms",
            (Some(_), false) => "with a p99 ABOVE 100 ms",
        };
        let Figures { commits_per_s, checkouts_per_s, seconds, .. } = figures;
        write!(
            formatter,
            "\n{}: {commits_per_s:.0} commits/s ({checkouts_per_s:.0} checkouts)",
            self.scenario.name()
        )?;
        let steering = if self.steered { ", and fans steered by the gateways' weights" } else { "" };
        writeln!(formatter, " for {seconds:.0} s, {verdict}{steering}\n")?;
        writeln!(formatter, "                a second    p50 ms    p95 ms    p99 ms  p99.9 ms    max ms")?;
        let decisions = figures.decision_ms.filter(|_| self.scenario == Scenario::Rush);
        for (name, rate, latency) in [
            ("commits", figures.commits_per_s, figures.commit_ms),
            ("refusals", figures.refusals_per_s, figures.refusal_ms),
            ("yes or no", figures.commits_per_s + figures.refusals_per_s, decisions),
            ("reads", figures.reads_per_s, figures.read_ms),
        ] {
            if let Some(Latency { p50, p95, p99, p999, max }) = latency {
                write!(formatter, "  {name:<12}{rate:>10.0}")?;
                writeln!(formatter, "{p50:>10.1}{p95:>10.1}{p99:>10.1}{p999:>10.1}{max:>10.1}")?;
            }
        }
        Ok(())
    }
}

#[test]
fn a_round_fails_if_it_serves_less_than_it_offers_however_quickly() {
    let passes = |checkouts, reads| {
        let plan = crate::plan::Plan::steady(Scenario::Cold, Some(100_000.0), 0, 1, true, 1);
        let mut record = Record::new(plan, 0, 0, std::iter::empty());
        *record.second(std::time::Duration::ZERO) = Second { checkouts, reads, ..Second::default() };
        Round::of(vec![record]).verdict().passed
    };
    assert!(passes(99_000, 995_000));
    assert!(!passes(90_000, 1_000_000));
    assert!(!passes(100_000, 900_000));
}
