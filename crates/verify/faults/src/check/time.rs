//! The strict verdicts on time: no gap of a second after a single fault, and no slow read at a gateway that was spared.
//!
//! Invariant: a wait is held against the cluster only for as long as the machine that it ran on had no stall. If that
//! is not long enough, the verdict is that we could not tell, which is no pass.

use super::report::Probes;
use super::{Promise, READ_LIMIT_MICROSECONDS, Violation};
use crate::history::{Fault, History, Span};

const GAP_LIMIT_MICROSECONDS: u64 = 1_000_000;

#[derive(Default)]
pub struct Verdicts {
    pub violations: Vec<Violation>,
    /// The waits that were too long, and that stalls of the machine may explain.
    pub doubts: Vec<String>,
}

/// A history that names no faults gets no verdict, since somebody else may have aimed some at any gateway.
pub fn check(history: &History) -> Verdicts {
    let mut verdicts = Verdicts::default();
    if !history.faults.is_empty() {
        verdicts.check_gaps(history);
        verdicts.check_reads(history);
    }
    verdicts
}

impl Verdicts {
    fn check_gaps(&mut self, history: &History) {
        for (gateway, what, mut gap) in
            Probes::of(history).gaps().filter(|it| length(&it.2) >= GAP_LIMIT_MICROSECONDS)
        {
            // A client whose gateway was hit may take its time to notice that it is back.
            let is_excuse = |fault: &&Fault| !fault.is_single || fault.gateways_hit.contains(&gateway);
            if let Some(excuse) = during(history, &gap).find(is_excuse) {
                gap.end = excuse.span.start.max(gap.start);
            }
            if let Some(Fault { kind, target, detail, .. }) = during(history, &gap).last() {
                let (millis, from) = (length(&gap) / 1000, gap.start as f64 / 1e6);
                let evidence = format!(
                    "no {what} at gateway {gateway} for {millis} ms from {from:.3} s, in {kind} of {target} ({detail})"
                );
                self.weigh(Promise::Gap, &gap, GAP_LIMIT_MICROSECONDS, evidence, history);
            }
        }
    }

    fn check_reads(&mut self, history: &History) {
        for operation in &history.operations {
            if let Some(read) =
                operation.slowest_read.as_ref().filter(|read| length(read) > READ_LIMIT_MICROSECONDS)
                && !during(history, read).any(|fault| fault.gateways_hit.contains(&operation.gateway))
            {
                let evidence =
                    format!("a read waited {} ms at a spared gateway: {operation}", length(read) / 1000);
                self.weigh(Promise::ReadLimit, read, READ_LIMIT_MICROSECONDS, evidence, history);
            }
        }
    }

    fn weigh(&mut self, promise: Promise, wait: &Span, limit: u64, evidence: String, history: &History) {
        if longest_without(&history.stalls, wait) >= limit {
            self.violations.push(Violation { promise, evidence });
        } else if length(wait) >= limit {
            self.doubts.push(evidence);
        }
    }
}

/// The faults that overlap `span`, the earliest first.
fn during<'a>(history: &'a History, span: &Span) -> impl Iterator<Item = &'a Fault> + use<'a> {
    let span = span.clone();
    history.faults.iter().filter(move |fault| overlap(&fault.span, &span))
}

/// The length of the longest part of `wait` that has none of the `stalls`.
fn longest_without(stalls: &[Span], wait: &Span) -> u64 {
    let mut stalls: Vec<_> = stalls.iter().filter(|stall| overlap(stall, wait)).collect();
    stalls.sort_by_key(|stall| stall.start);
    let (mut longest, mut calm_since) = (0, wait.start);
    for stall in stalls {
        longest = longest.max(stall.start.saturating_sub(calm_since));
        calm_since = calm_since.max(stall.end);
    }
    longest.max(wait.end.saturating_sub(calm_since))
}

fn overlap(one: &Span, other: &Span) -> bool {
    one.start < other.end && other.start < one.end
}

fn length(span: &Span) -> u64 {
    span.end - span.start
}
