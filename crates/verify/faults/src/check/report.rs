//! The verdict for people: how much was checked, how long each kind of fault interrupted service, what was broken.

use std::collections::BTreeMap;
use std::fmt::{self, Formatter};

use super::Violation;
use crate::history::{Fault, History, Outcome, Span};
use crate::recorder::OPERATION_LIMIT;
use crate::workloads::{Call, tallies};

const EXAMPLES_PER_PROMISE: usize = 3;

pub struct Report<'a> {
    pub history: &'a History,
    pub violations: &'a [Violation],
    /// Waits that were too long, on a machine that was starved.
    pub doubts: &'a [String],
}

impl fmt::Display for Report<'_> {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        self.write_operations(formatter)?;
        self.write_gaps(formatter)?;
        let mut by_promise = BTreeMap::<_, Vec<_>>::new();
        for violation in self.violations {
            by_promise.entry(violation.promise).or_default().push(&violation.evidence);
        }
        for (promise, evidence) in &by_promise {
            writeln!(formatter, "\nBROKEN: {promise:?}, {} times", evidence.len())?;
            evidence
                .iter()
                .take(EXAMPLES_PER_PROMISE)
                .try_for_each(|text| writeln!(formatter, "  - {text}"))?;
        }
        if !self.doubts.is_empty() {
            writeln!(
                formatter,
                "\nCOULD NOT TELL, since this machine was starved, {} times",
                self.doubts.len()
            )?;
            self.doubts
                .iter()
                .take(EXAMPLES_PER_PROMISE)
                .try_for_each(|text| writeln!(formatter, "  - {text}"))?;
        } else if by_promise.is_empty() {
            writeln!(formatter, "\nNo promise was broken in {} operations.", self.history.operations.len())?;
        }
        Ok(())
    }
}

impl Report<'_> {
    fn write_operations(&self, formatter: &mut Formatter) -> fmt::Result {
        let (mut workloads, mut errors) = (BTreeMap::<_, [u64; 5]>::new(), BTreeMap::<_, u64>::new());
        for operation in &self.history.operations {
            let workload = operation.driver.as_deref().unwrap_or(operation.call.workload());
            let counts = workloads.entry(workload).or_default();
            let (column, code) = match &operation.outcome {
                Outcome::Committed => (0, None),
                Outcome::RolledBack => (1, None),
                Outcome::Failed { code, .. } => (2, Some(code)),
                Outcome::InDoubt { code } => (3, Some(code)),
            };
            counts[column] += 1;
            counts[4] += u64::from(operation.status.is_some());
            code.into_iter().for_each(|code| *errors.entry(code).or_default() += 1);
        }
        writeln!(formatter, "\nworkload     committed  rolled back       failed     in doubt status asked")?;
        for (workload, counts) in workloads {
            writeln!(formatter, "{workload:<9}{}", counts.map(|count| format!("{count:>13}")).concat())?;
        }
        let limit = OPERATION_LIMIT.as_micros() as u64;
        let abandoned = self.history.operations.iter().filter(|one| one.span.end - one.span.start >= limit);
        writeln!(formatter, "given up after {} s: {}", OPERATION_LIMIT.as_secs(), abandoned.count())?;
        writeln!(formatter, "backups restored and checked: {}", self.history.backups.len())?;
        writeln!(formatter, "transactions published and checked: {}", self.history.published.len())?;
        writeln!(formatter, "stalls of this machine's processors or disk: {}", self.history.stalls.len())?;
        let errors: Vec<_> = errors.iter().map(|(code, count)| format!("{count} of {code}")).collect();
        writeln!(formatter, "errors: {}", if errors.is_empty() { "none".into() } else { errors.join(", ") })
    }

    fn write_gaps(&self, formatter: &mut Formatter) -> fmt::Result {
        let probes = Probes::of(self.history);
        if self.history.faults.is_empty() {
            writeln!(formatter, "\nlongest gap at                    commits     reads")?;
            for &gateway in probes.0.keys() {
                let [commits, reads] = probes.longest_gaps_ms(&(0..u64::MAX), |other| other == gateway);
                writeln!(formatter, "gateway {gateway:<23}{commits:>7} ms{reads:>7} ms")?;
            }
            return Ok(());
        }
        let mut kinds = BTreeMap::<_, Vec<[u64; 2]>>::new();
        for Fault { kind, target, span, gateways_hit, .. } in &self.history.faults {
            let gaps = probes.longest_gaps_ms(span, |gateway| !gateways_hit.contains(&gateway));
            kinds.entry((kind, target)).or_default().push(gaps);
        }
        writeln!(
            formatter,
            "\n{} faults. The longest gap at the gateways that they spared:",
            self.history.faults.len()
        )?;
        writeln!(formatter, "{:<46}times  commits: median   worst   reads: median   worst", "")?;
        for ((kind, target), gaps) in kinds {
            write!(formatter, "{kind:<20}{target:<26}{:>5}", gaps.len())?;
            for side in [0, 1] {
                let mut sorted: Vec<_> = gaps.iter().map(|gap| gap[side]).collect();
                sorted.sort();
                write!(formatter, "{:>14} ms{:>5} ms", sorted[sorted.len() / 2], sorted[sorted.len() - 1])?;
            }
            writeln!(formatter)?;
        }
        Ok(())
    }
}

/// For each gateway, when its probes succeeded: first the one that commits, then the one that reads. Each touches
/// many partitions, so it stops when any part of the cluster does, and not only when all of it does.
pub(super) struct Probes(BTreeMap<usize, [Vec<u64>; 2]>);

impl Probes {
    pub(super) fn of(history: &History) -> Probes {
        let mut gateways = BTreeMap::<usize, [Vec<u64>; 2]>::new();
        for operation in
            history.operations.iter().filter(|one| one.probe && one.outcome == Outcome::Committed)
        {
            let reads = matches!(operation.call, Call::Tallies(tallies::Call::Read { .. }));
            gateways.entry(operation.gateway).or_default()[usize::from(reads)].push(operation.span.end);
        }
        Probes(gateways)
    }

    /// Each time from one success to the next, with its gateway and what the probe does.
    pub(super) fn gaps(&self) -> impl Iterator<Item = (usize, &'static str, Span)> {
        self.0.iter().flat_map(|(&gateway, sides)| {
            ["commit", "read"].into_iter().zip(sides).flat_map(move |(what, successes)| {
                successes.windows(2).map(move |pair| (gateway, what, pair[0]..pair[1]))
            })
        })
    }

    /// Of the gaps that overlap `span`, at any chosen gateway.
    fn longest_gaps_ms(&self, span: &Span, is_chosen: impl Fn(usize) -> bool) -> [u64; 2] {
        [0, 1].map(|side| {
            let chosen = self.0.iter().filter(|(gateway, _)| is_chosen(**gateway));
            let gaps = chosen.flat_map(|(_, successes)| successes[side].windows(2));
            let overlapping = gaps.filter(|gap| gap[1] > span.start && gap[0] < span.end);
            overlapping.map(|gap| (gap[1] - gap[0]) / 1000).max().unwrap_or(0)
        })
    }
}
